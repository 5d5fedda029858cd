//! The names of the files in a ledger directory, and the file that identifies their format.

use std::io;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use kiravale_types::encoding::encode;
use kiravale_types::governance::{INITIAL_PROTOCOL, PROTOCOL_VERSION};
use kiravale_types::{Committee, Digest, ValidatorSetHistory};
use rustix::io::Errno;

use super::certificates::read_newest_heads;
use super::manifest::{EARLIER_FILES, Manifest};
use crate::checksum::{append_checksum, verify_checksum};
use crate::file_system::read_from_device;
use crate::{DirectoryKind, Disk, FileSystem, LedgerOptions, MAC_BYTES, StorageKey};

/// The subdirectory of a ledger that holds its blocks.
pub const SEGMENT_DIRECTORY: &str = "segments";
/// The subdirectory of a ledger that holds its derived files.
pub const INDEX_DIRECTORY: &str = "index";
/// The subdirectory of a ledger that holds replaced bytes.
pub const DISCARDED_DIRECTORY: &str = "discarded";
pub const CERTIFICATE_FILE: &str = "certificates";
pub const MANIFEST_FILE: &str = "manifest";
pub const RETAINED_CERTIFICATE_FILE: &str = "retained-certificates";
pub const CHECKPOINT_FILE: &str = "index/checkpoint";
pub const VERIFICATION_FILE: &str = "index/verification";
/// Files that only version 1 has.
const OBSOLETE_FILES: [&str; 2] = ["index/fingerprints", "unverified"];
const FORMAT_FILE: &str = "format";
/// The fixed names of all versions.
pub const ROOT_FILES: [&str; 9] = [
    CERTIFICATE_FILE,
    FORMAT_FILE,
    MANIFEST_FILE,
    RETAINED_CERTIFICATE_FILE,
    ValidatorSetHistory::FILE_NAME,
    EARLIER_FILES[0],
    EARLIER_FILES[1],
    EARLIER_FILES[2],
    "unverified",
];
pub const INDEX_FILES: [&str; 5] =
    ["blocks", "checkpoint", "entries", "fingerprints", "verification"];
const MAX_CHECKED_FILE_BYTES: u64 = 4096;
const MAGIC: [u8; 7] = *b"KVCHAIN";
/// The version of every file in the directory. Versions 1 to 3 have no manifest. The checkpoint and
/// the request index of versions 1 and 2 are rebuilt.
///
/// A validator opens its ledger before its vote log. A new kind of vote log record therefore raises
/// this version too, so that an earlier release refuses to start instead of declaring the log lost.
const VERSION: u8 = 4;
/// Like [`VERSION`], with the highest protocol of the blocks in the format file. A release that lacks a
/// protocol takes its blocks for damage, so it must refuse the ledger. Only such a ledger has this version.
const PROTOCOL_FORMAT_VERSION: u8 = 5;
const MIN_INDEX_VERSION: u8 = 3;

/// The fields of the format file that need no key.
struct Format {
    ledger_id: Digest,
    segment_bytes: NonZeroU64,
    protocol: u16,
}

/// Fails if `directory` holds another ledger, or has a later version.
pub fn check_ledger_id(directory: &Path, committee: &Committee) -> io::Result<()> {
    let Some(Format { ledger_id, .. }) = read_format(directory)? else { return Ok(()) };
    let (path, expected) = (directory.display(), committee.get_ledger_id());
    // Only certificates prove which ledger the directory holds.
    if ledger_id == *expected
        || read_newest_heads(
            directory,
            &Manifest::read_file(directory, committee, None)?,
            committee,
        )?
        .iter()
        .any(|stored| stored.is_valid(committee))
    {
        return Ok(());
    }
    let message = format!("{path} holds ledger {ledger_id}, expected {expected}");
    Err(io::Error::new(io::ErrorKind::InvalidInput, message))
}

/// Returns the segment length of an existing ledger, or `None` if its format file is missing or damaged.
pub fn read_segment_bytes(directory: &Path) -> io::Result<Option<u64>> {
    Ok(read_format(directory)?.map(|format| format.segment_bytes.get()))
}

/// Returns the ledger id in the format file, unless that is missing or damaged.
pub fn read_ledger_id(directory: &Path) -> io::Result<Option<Digest>> {
    Ok(read_format(directory)?.map(|format| format.ledger_id))
}

/// Returns the highest protocol whose blocks the ledger in `directory` may have, as its format file states.
/// It fails if this release cannot open that ledger.
pub fn read_protocol(directory: &Path) -> io::Result<u16> {
    Ok(read_format(directory)?.map_or(INITIAL_PROTOCOL, |format| format.protocol))
}

fn read_format(directory: &Path) -> io::Result<Option<Format>> {
    let Some(content) = read_checked_file(&directory.join(FORMAT_FILE))? else { return Ok(None) };
    let Some([version, fields @ ..]) = content.strip_prefix(&MAGIC) else { return Ok(None) };
    let refuse = |message| Err(io::Error::new(io::ErrorKind::Unsupported, message));
    if !(1..=PROTOCOL_FORMAT_VERSION).contains(version) {
        return refuse(format!(
            "ledger has format version {version}, expected 1 to {PROTOCOL_FORMAT_VERSION}"
        ));
    }
    let fields = &mut &fields[..];
    let Ok((ledger_id, segment_bytes)) = BorshDeserialize::deserialize(fields) else {
        return Ok(None);
    };
    let protocol = match *version {
        PROTOCOL_FORMAT_VERSION => u16::deserialize(fields).ok(),
        _ => Some(INITIAL_PROTOCOL),
    };
    if let Some(protocol) = protocol.filter(|&it| it > PROTOCOL_VERSION) {
        return refuse(format!(
            "ledger has blocks of protocol {protocol}, expected at most {PROTOCOL_VERSION}"
        ));
    }
    Ok(protocol.map(|protocol| Format { ledger_id, segment_bytes, protocol }))
}

/// Returns the version in the format file, unless that is missing or damaged.
pub fn read_version(directory: &Path) -> io::Result<Option<u8>> {
    let content = read_checked_file(&directory.join(FORMAT_FILE))?.unwrap_or_default();
    Ok(content.strip_prefix(&MAGIC).and_then(|fields| fields.first().copied()))
}

/// Returns whether the ledger in `directory` has version 1, so that no later release has opened it.
pub fn has_first_format(directory: &Path) -> io::Result<bool> {
    Ok(read_version(directory)? == Some(1))
}

/// Durably writes the format file, and returns its path if it had another content.
pub fn restore_format(
    directory: &Path,
    committee: &Committee,
    LedgerOptions { key, disk, segment_bytes, .. }: &LedgerOptions,
    protocol: u16,
) -> io::Result<Option<PathBuf>> {
    let (fields, key_id) = ((committee.get_ledger_id(), segment_bytes), compute_key_id(key));
    let mut content = match protocol {
        ..=INITIAL_PROTOCOL => encode(&(MAGIC, VERSION, fields, key_id)),
        _ => encode(&(MAGIC, PROTOCOL_FORMAT_VERSION, fields, protocol, key_id)),
    };
    append_checksum(&mut content, 0, 0);
    restore_file(disk, directory.join(FORMAT_FILE), &content)
}

/// Returns whether the format file is intact and names another key, or a version with other indexes.
/// A rebuild is then no sign of damage.
pub fn has_outdated_indexes(directory: &Path, key: &StorageKey) -> io::Result<bool> {
    let content = read_checked_file(&directory.join(FORMAT_FILE))?;
    Ok(content.is_some_and(|content| {
        content.get(MAGIC.len()) < Some(&MIN_INDEX_VERSION)
            || !content.ends_with(&compute_key_id(key))
    }))
}

/// Returns whether the ledger in `directory` was last opened with `key`, by release 0.3.0 or later.
pub fn is_ledger_of_key(directory: &Path, key: &StorageKey) -> io::Result<bool> {
    Ok(read_version(directory)?.is_some() && !has_outdated_indexes(directory, key)?)
}

/// Returns whether this release has last opened the ledger in `directory` with another key than `key`.
pub fn is_ledger_of_other_key(directory: &Path, key: &StorageKey) -> io::Result<bool> {
    Ok(has_manifest_version(directory)? && has_outdated_indexes(directory, key)?)
}

fn has_manifest_version(directory: &Path) -> io::Result<bool> {
    Ok(matches!(read_version(directory)?, Some(VERSION | PROTOCOL_FORMAT_VERSION)))
}

fn compute_key_id(key: &StorageKey) -> [u8; MAC_BYTES] {
    key.derive_key("kiravale/storage-key-id/v2", &()).compute_mac(0, &[])
}

/// Removes `path` if it is a symbolic link to no directory. Operators may link each subdirectory of
/// a ledger, in which only regular files with the ledger's own names are used.
pub fn remove_invalid_link(path: &Path) -> io::Result<()> {
    if !path.is_symlink() {
        return Ok(());
    }
    match rustix::fs::stat(path.join(".")) {
        Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => {
            tracing::error!(?path, "replacing a symbolic link whose target is not a directory");
            std::fs::remove_file(path)
        }
        result => Ok(result.map(drop)?),
    }
}

/// Renames the files that this process may not read and that recovery can do without. It first fails
/// for those whose content is irreplaceable.
pub fn rename_denied_files(
    directory: &Path,
    LedgerOptions { disk, damage_log, .. }: &LedgerOptions,
) -> io::Result<()> {
    let find_denial = |path: &Path| {
        disk.open_read_only(path).err().filter(|it| it.kind() == io::ErrorKind::PermissionDenied)
    };
    for name in [FORMAT_FILE, CERTIFICATE_FILE, RETAINED_CERTIFICATE_FILE] {
        find_denial(&directory.join(name)).map_or(Ok(()), Err)?;
    }
    let index_directory = directory.join(INDEX_DIRECTORY);
    // Recovery replaces an invalid link there, and reports any other error.
    let mut index_names = disk.list_files(&index_directory).unwrap_or_default();
    index_names
        .retain(|name| DirectoryKind::Index.has_file_name(name) && !name.ends_with(".damaged"));
    let paths = EARLIER_FILES.iter().chain(&[MANIFEST_FILE]).map(|name| directory.join(name));
    for path in index_names.iter().map(|name| index_directory.join(name)).chain(paths) {
        if let Some(error) = find_denial(&path) {
            tracing::error!(%error, "replacing a file without read permission");
            damage_log.record_file(&path);
            disk.rename_file(&path, &path.with_added_extension("damaged"))?;
        }
    }
    Ok(())
}

pub fn remove_obsolete_files(disk: &Disk, directory: &Path) -> io::Result<()> {
    OBSOLETE_FILES
        .iter()
        .chain(&EARLIER_FILES)
        .try_for_each(|name| disk.remove_file(&directory.join(name)))
}

/// Atomically and durably replaces the file and returns `path`, unless the device holds `content`.
pub fn restore_file(disk: &Disk, path: PathBuf, content: &[u8]) -> io::Result<Option<PathBuf>> {
    if disk.has_content(&path, content)? {
        return Ok(None);
    }
    disk.replace_file(&path, content).map(|()| Some(path))
}

/// Reads a file that ends in a checksum. It returns `None` if the file is missing or damaged.
pub fn read_checked_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let bytes = read_from_device(path, 0..MAX_CHECKED_FILE_BYTES)?;
    Ok(verify_checksum(&bytes, 0).map(<[u8]>::to_vec))
}

/// Returns whether `error` means that a file is missing, short or invalid, as opposed to unreadable.
pub fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

/// Maps the errors of [`is_damage`] to `None`.
pub fn ignore_damage<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_damage(&error) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns an error for which [`is_damage`] holds.
pub fn new_damage_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}
