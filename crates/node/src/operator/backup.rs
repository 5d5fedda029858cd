//! Online backups to a directory.
//!
//! A backup is a ledger of its own, with the genesis and the configuration. It holds neither the
//! key nor the vote log: an old vote log looks valid, and would let its validator vote twice (D3).
//! Its indexes serve only the next extension.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use kiravale_ledger::{
    CertificateGap, DISCARDED_DIRECTORY, Disk, FileSystem, INDEX_DIRECTORY, Ledger, LedgerOptions,
    PinnedDirectory, SEGMENT_DIRECTORY, StorageKey, TornWrites, is_irregular_file,
    is_ledger_of_key, read_from_device,
};
use kiravale_types::key_file::read_key_file;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Committee, Digest, Genesis, Header, PublicKey};

use super::stored_ledger::{BACKUP_VERSION_FILE, FINISHED_FILE, INCOMPLETE_FILE, StoredLedger};
use crate::storage::data_directory::{check_layout_version, write_layout_version};
use crate::storage::key_check::{OWNER_FILE, read_owner};
use crate::storage::key_replacement::{load_key_succession, store_key_succession};
use crate::storage::state_replacement::check_restore_complete;
use crate::storage::volumes::{
    check_operator_files, create_private_directory, deny_access_to_others, is_unused_directory,
    parse_regular_file,
};
use crate::{DataDirectory, DirectoryLock, NodeConfig};

/// Holds [`hash_file_metadata`] as of the end of the last complete run.
const VERIFIED_FILE: &str = "backup-verified";

/// The options of a backup.
#[derive(Debug, Default, Clone, Copy)]
pub struct BackupOptions {
    /// See [`StoredLedger::open`].
    pub accepts_prefix: bool,
    /// Whether to verify the blocks of earlier runs too, although no file time shows a change.
    pub verifies_all: bool,
}

/// The result of a backup.
#[derive(Debug)]
pub struct BackupReport {
    /// The last block of the backup.
    pub header: Header,
    /// Why the source may lack certified entries.
    pub warnings: Vec<String>,
}

/// Creates or extends the backup at `backup_path`, and verifies what has changed.
/// The validator of `data_path` may run. The copy and the verification each have a progress
/// handler, which gets the offsets of the block stream that remain.
pub fn create_backup<Handler: FnMut(Range<u64>)>(
    data_path: &Path,
    backup_path: &Path,
    BackupOptions { accepts_prefix, verifies_all }: BackupOptions,
    create_progress_handler: impl Fn() -> Handler,
) -> Result<BackupReport> {
    let (genesis, source) = open_source_ledger(data_path, accepts_prefix)?;
    let source_ledger = data_path.join(DataDirectory::LEDGER_DIRECTORY);
    let first_set = Arc::new(Committee::new(&genesis));
    let version_path = backup_path.join(BACKUP_VERSION_FILE);
    // A full volume or a crash during the first run leaves the file empty.
    if version_path.metadata().is_ok_and(|metadata| metadata.len() == 0) {
        let _lock = DirectoryLock::acquire_without_writing(backup_path)?;
        fs::remove_file(&version_path)?;
    }
    if !version_path.try_exists()? {
        create_private_directory(backup_path)
            .with_context(|| format!("cannot create {backup_path:?}"))?;
        ensure!(is_unused_directory(backup_path)?, "{backup_path:?} is neither empty nor a backup");
        let _lock = DirectoryLock::acquire_without_writing(backup_path)?;
        deny_access_to_others(backup_path)?;
        write_layout_version(&version_path)?;
    }
    parse_regular_file(&version_path, check_layout_version)?;
    let disk = bind_backup_directory(backup_path)?;
    let _lock = DirectoryLock::acquire(backup_path)?;
    let ledger_path = backup_path.join(DataDirectory::LEDGER_DIRECTORY);
    let verified_path = backup_path.join(VERIFIED_FILE);
    let is_unchanged =
        read_from_device(&verified_path, 0..64)? == hash_file_metadata(&ledger_path)?.0[..];
    let is_usable = StoredLedger::open(&ledger_path, first_set, false)
        .is_ok_and(|backup| backup.check_end(&TornWrites::default()).is_ok());
    // Opening the ledger refuses the backup of another one, before any file is replaced.
    let options = LedgerOptions {
        key: derive_backup_key(data_path, &genesis),
        disk: disk.clone(),
        is_complete_copy: is_usable,
        ..Default::default()
    };
    let mut ledger = open_ledger(backup_path, &genesis, options)?;
    let verified_bytes =
        if is_unchanged && !verifies_all { ledger.get_reader().get_byte_count() } else { 0 };
    // A failed extension leaves the backup usable.
    if is_usable {
        ledger.get_syncer().confirm_height(ledger.get_chain_state().header.height);
        ledger.get_syncer().sync().with_context(|| format!("cannot sync {ledger_path:?}"))?;
    }
    for path in [INCOMPLETE_FILE, FINISHED_FILE].map(|name| backup_path.join(name)) {
        disk.remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?;
    }
    copy_text_file(&disk, data_path, backup_path, DataDirectory::GENESIS_FILE, Genesis::from_json)?;
    copy_text_file(
        &disk,
        data_path,
        backup_path,
        DataDirectory::CONFIG_FILE,
        NodeConfig::from_toml,
    )?;
    if let Some(owner) = find_source_owner(data_path) {
        let content = owner.map_or(String::new(), |owner| format!("{owner}\n"));
        disk.replace_file(&backup_path.join(OWNER_FILE), content.as_bytes())
            .with_context(|| format!("cannot write {OWNER_FILE} in {backup_path:?}"))?;
    }
    let succession = load_key_succession(data_path);
    if succession != Default::default() {
        store_key_succession(backup_path, &succession)
            .with_context(|| format!("cannot copy the key succession to {backup_path:?}"))?;
    }
    let report = copy_ledger(&source, &source_ledger, &mut ledger, create_progress_handler())?;
    let header = report.header;
    // A restore that began meanwhile may have moved the blocks before they were listed.
    check_restore_complete(data_path)?;
    let verify_backup = || {
        verify_ledger(&ledger, verified_bytes, create_progress_handler()).with_context(
            || format!("{backup_path:?} does not verify; keep it, and make a new backup in an empty directory"),
        )
    };
    let gaps = verify_backup()?;
    // Otherwise the readers of a new backup must accept a prefix too.
    if source.is_usable() {
        ledger.get_syncer().confirm_height(header.height);
    }
    if !gaps.is_empty() {
        tracing::warn!(
            gap_count = gaps.len(),
            "the backup has lost certificates; copying them again"
        );
        ledger
            .copy_certificates(&source_ledger, &gaps)
            .with_context(|| format!("cannot copy the certificates of {source_ledger:?}"))?;
        if let Some(CertificateGap { positions: Range { start, end }, .. }) =
            verify_backup()?.first()
        {
            bail!(
                "{backup_path:?} restores all {} entries, but has lost certificates between positions {start} and {end} \
                 that {data_path:?} cannot replace. Once that passes `kiravale audit verify`, repeat the \
                 backup, in an empty directory if this error remains",
                header.entry_count
            );
        }
    }
    ledger
        .close_copy(!report.warnings.is_empty())
        .with_context(|| format!("cannot close {ledger_path:?}"))?;
    (disk.replace_file(&verified_path, &hash_file_metadata(&ledger_path)?.0))
        .with_context(|| format!("cannot write {verified_path:?}"))?;
    Ok(report)
}

/// Returns the genesis and the ledger of the data directory that a backup copies.
pub(super) fn open_source_ledger(
    data_path: &Path,
    accepts_prefix: bool,
) -> Result<(Genesis, StoredLedger)> {
    let (genesis, path) =
        (read_genesis(data_path)?, data_path.join(DataDirectory::LEDGER_DIRECTORY));
    let source = StoredLedger::open(&path, Arc::new(Committee::new(&genesis)), accepts_prefix)?;
    source.check_stated_end()?;
    Ok((genesis, source))
}

/// Returns a disk that follows no symbolic link below `backup_path`, and fails if a directory of the
/// ledger is one. Whoever can write to the backup's volume could otherwise redirect its writes.
fn bind_backup_directory(backup_path: &Path) -> Result<Disk> {
    let disk = Disk::default();
    disk.bind_directories(vec![PinnedDirectory::open_without_links(backup_path)?.into()]);
    for name in [SEGMENT_DIRECTORY, INDEX_DIRECTORY, DISCARDED_DIRECTORY] {
        let path = backup_path.join(DataDirectory::LEDGER_DIRECTORY).join(name);
        match disk.pin_directories(&[&path]) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            result => _ = result.with_context(|| format!("cannot open {path:?}"))?,
        }
    }
    Ok(disk)
}

/// Returns the key of a backup's checkpoint and indexes, which whoever can write to its volume must
/// not know. Without access to the validator's key it is random, so that each run rebuilds them.
fn derive_backup_key(data_path: &Path, genesis: &Genesis) -> StorageKey {
    match read_key_file(&data_path.join(DataDirectory::KEY_FILE)) {
        Ok(key) => StorageKey::new(&key, &genesis.compute_ledger_id())
            .derive_key("kiravale/backup/v1", &()),
        Err(_) => StorageKey::generate(),
    }
}

/// Reads the file `name`. The target of a symbolic link may be a key, so `parse` must accept that.
pub(super) fn read_text_file<T, E: Into<anyhow::Error>>(
    data_path: &Path,
    name: &str,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<String> {
    let path = data_path.join(name);
    match path.is_symlink() {
        true => {
            parse_regular_file(&path.canonicalize()?, |text| parse(text).map(|_| text.to_owned()))
        }
        false => parse_regular_file(&path, |text| anyhow::Ok(text.to_owned())),
    }
}

fn copy_text_file<T, E: Into<anyhow::Error>>(
    disk: &Disk,
    data_path: &Path,
    backup_path: &Path,
    name: &str,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<()> {
    let copy_file = || {
        let text = read_text_file(data_path, name, parse)?;
        anyhow::Ok(disk.replace_file(&backup_path.join(name), text.as_bytes())?)
    };
    copy_file().with_context(|| format!("cannot copy {name} to {backup_path:?}"))
}

/// Hashes the name, the length and the change time of each file that a restore reads.
fn hash_file_metadata(ledger_path: &Path) -> Result<Digest> {
    let mut files = Vec::new();
    for directory in [ledger_path, &ledger_path.join(SEGMENT_DIRECTORY)] {
        let context = || format!("cannot list {directory:?}");
        for name in Disk::default().list_files(directory).with_context(context)? {
            let metadata = directory.join(&name).symlink_metadata().with_context(context)?;
            if !metadata.is_dir() {
                files.push((name, metadata.len(), metadata.ctime(), metadata.ctime_nsec()));
            }
        }
    }
    files.sort();
    Ok(Digest::hash_value("kiravale/backup-metadata/v1", &files))
}

/// Reads `ledger` from `start_offset` to its head, and returns where it has lost certificates.
pub(super) fn verify_ledger(
    ledger: &Ledger,
    start_offset: u64,
    mut handle_progress: impl FnMut(Range<u64>),
) -> Result<Vec<CertificateGap>> {
    let mut scanner = ledger.scan_stored_blocks(start_offset)?;
    while scanner.read_block(&mut handle_progress).transpose()?.is_some() {}
    let (byte_count, expected_count) =
        (scanner.get_byte_count(), ledger.get_reader().get_byte_count());
    ensure!(
        byte_count == expected_count,
        "it has {byte_count} certified bytes, expected {expected_count}"
    );
    Ok(scanner.get_certificate_gaps().to_vec())
}

/// Returns what the backup of `data_path` states about its validator, or `None` to keep that. The inner
/// `None` means that the key link of a snapshot leads to another validator's key.
pub(super) fn find_source_owner(data_path: &Path) -> Option<Option<PublicKey>> {
    let key_path = data_path.join(DataDirectory::KEY_FILE);
    // The user who makes the backup may have no access to the key.
    let Ok(key) = read_key_file(&key_path) else { return read_owner(data_path).map(Some) };
    let is_owner = !is_irregular_file(&key_path)
        || (DataDirectory::read_unlocked(data_path).and_then(|it| it.read_storage_keys()))
            .is_ok_and(|secrets| has_ledger_of_secrets(data_path, &secrets));
    Some(is_owner.then(|| key.get_public_key()))
}

pub(super) fn has_ledger_of_secrets(path: &Path, secrets: &[StorageKey]) -> bool {
    let ledger_path = path.join(DataDirectory::LEDGER_DIRECTORY);
    secrets.iter().any(|secret| is_ledger_of_key(&ledger_path, secret).unwrap_or(false))
}

fn read_genesis(path: &Path) -> Result<Genesis> {
    check_operator_files(path)?;
    let version_path = path.join(DataDirectory::VERSION_FILE);
    ensure!(version_path.try_exists()?, "{path:?} is not a data directory: it has no version file");
    parse_text_file(&version_path, check_layout_version)?;
    Ok(parse_text_file(&path.join(DataDirectory::GENESIS_FILE), Genesis::from_json)?)
}

pub(super) fn copy_ledger(
    source: &StoredLedger,
    source_path: &Path,
    ledger: &mut Ledger,
    handle_progress: impl FnMut(Range<u64>),
) -> Result<BackupReport> {
    let result = ledger.copy_blocks(&source.source, handle_progress);
    let header = ledger.get_chain_state().header;
    let torn_writes = result.with_context(|| {
        format!("cannot copy {source_path:?} beyond its first {} entries", header.entry_count)
    })?;
    Ok(BackupReport { header, warnings: source.check_end(&torn_writes)? })
}

pub(super) fn open_ledger(
    parent: &Path,
    genesis: &Genesis,
    options: LedgerOptions,
) -> Result<Ledger> {
    let path = parent.join(DataDirectory::LEDGER_DIRECTORY);
    Ledger::open(
        &path,
        Arc::new(Committee::new(genesis)),
        LedgerOptions { is_copy: true, ..options },
    )
    .with_context(|| format!("cannot open the ledger in {path:?}"))
}
