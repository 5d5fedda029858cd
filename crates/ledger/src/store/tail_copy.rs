//! A durable copy of the last, partial sector of each file that grows.
//!
//! An append rewrites that sector, so a power loss can destroy its synced bytes, on all validators at
//! once. Padding is not possible, because the files have the same bytes on every validator.
//!
//! The copy of `certificates` holds its whole last record, which authenticates every synced block.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::Committee;
use kiravale_types::encoding::{decode, encode};

use super::certificates::{SparseFile, StoredHead, get_content_bytes};
use super::discarded::DiscardedFiles;
use super::fingerprints::Fingerprint;
use super::layout::{
    CERTIFICATE_FILE, INDEX_DIRECTORY, SEGMENT_DIRECTORY, TAIL_COPY_FILE, ignore_damage,
    read_durable_length,
};
use super::shared::{Shared, SyncState};
use crate::checksum::CHECKSUM_BYTES;
use crate::file_system::{BLOCK_BYTES, read_from_device};
use crate::{AppendFile, LedgerOptions, StorageKey};

const KEY_DOMAIN: &str = "kiravale/tail-copy/v2";
const MAX_FILE_BYTES: u64 = 1 << 20;

/// The synced bytes of a file's last sector.
#[derive(BorshSerialize, BorshDeserialize)]
struct Tail {
    /// Relative to the ledger directory.
    path: String,
    offset: u64,
    bytes: Bytes,
}

/// The end of the ledger at its last sync.
pub struct SyncedEnd {
    pub head: StoredHead,
    /// The last bytes of the block stream. Only `head` authenticates them.
    pub stream_bytes: Bytes,
}

/// Reads the copy without the storage key. It returns `None` unless that has a valid certificate.
pub fn read_synced_end(directory: &Path, committee: &Committee) -> io::Result<Option<SyncedEnd>> {
    let tails = read_unauthenticated_tails(directory)?;
    for Tail { path, offset, bytes } in tails.iter().filter(|tail| !tail.is_table()) {
        let length = directory.join(path).metadata().map_or(0, |metadata| metadata.len());
        // As in recovery, a cut file counts as edited and not as torn.
        if length < offset.saturating_add(bytes.len() as u64) {
            return Ok(None);
        }
    }
    decode_synced_end(directory, committee, &tails)
}

/// Returns the length of the block stream at the copy's certificate, even if the files are truncated.
/// With a `key`, it ignores a copy whose MAC is invalid.
pub fn read_synced_length(
    directory: &Path,
    committee: &Committee,
    key: Option<&StorageKey>,
) -> io::Result<Option<u64>> {
    let tails = match key {
        Some(key) => read_tails(directory, key)?,
        None => read_unauthenticated_tails(directory)?,
    };
    Ok(decode_synced_end(directory, committee, &tails)?.map(|end| end.head.end_offset))
}

fn read_unauthenticated_tails(directory: &Path) -> io::Result<Vec<Tail>> {
    let file = read_from_device(&directory.join(TAIL_COPY_FILE), 0..MAX_FILE_BYTES)?;
    Ok(Vec::deserialize(&mut &file[..]).unwrap_or_default())
}

fn decode_synced_end(
    directory: &Path,
    committee: &Committee,
    tails: &[Tail],
) -> io::Result<Option<SyncedEnd>> {
    let find_bytes = |name: &str| {
        let tail = tails.iter().find(|tail| Path::new(&tail.path).starts_with(name));
        tail.map(|tail| tail.bytes.clone()).unwrap_or_default()
    };
    let records = find_bytes(CERTIFICATE_FILE);
    let record = records.rchunks_exact(get_content_bytes(committee) + CHECKSUM_BYTES).next();
    let head = match (record, read_durable_length(directory)?) {
        (Some(mut record), _) => StoredHead::deserialize(&mut record).ok(),
        // Version 2 copies only the last sector of the record.
        (None, Some(length)) => ignore_damage(SparseFile::open_read_only(directory, committee))?
            .map_or(Ok(None), |file| file.iter_from(length)?.next().transpose())?
            .map(|(_, head)| head),
        (None, None) => None,
    };
    let head = head.filter(|head| head.is_valid(committee));
    Ok(head.map(|head| SyncedEnd { head, stream_bytes: find_bytes(SEGMENT_DIRECTORY) }))
}

/// Durably rewrites each sector that differs from its copy, and returns the paths of their files.
/// It fails if a rewritten sector is unreadable, which shows an outage of its file.
pub fn restore_tails(directory: &Path, options: &LedgerOptions) -> io::Result<Vec<PathBuf>> {
    let mut restored_paths = Vec::new();
    for Tail { path, offset, bytes } in read_tails(directory, &options.key)? {
        let is_segment = Path::new(&path).starts_with(SEGMENT_DIRECTORY);
        let (path, end_offset) = (directory.join(path), offset + bytes.len() as u64);
        let found = match read_from_device(&path, offset..end_offset) {
            // Such a segment counts as missing, and is fetched.
            Err(error) if is_segment && error.kind() == io::ErrorKind::PermissionDenied => continue,
            found => found?,
        };
        // No power loss makes a file shorter than its synced length.
        if found != bytes && Fingerprint::read(&path)?.length >= end_offset {
            options.damage_log.record_file(&path);
            DiscardedFiles::new(directory).keep_bytes(&path, offset, &found);
            let file = options.disk.open_random_access(&path)?;
            file.write_at(&bytes, offset)?;
            file.sync_data()?;
            if read_from_device(&path, offset..end_offset)? != bytes {
                return Err(io::Error::other(format!("cannot read {}", path.display())));
            }
            restored_paths.push(path);
        }
    }
    Ok(restored_paths)
}

/// Returns whether the copy holds any sector under `key`.
pub fn has_tails_of_key(directory: &Path, key: &StorageKey) -> io::Result<bool> {
    Ok(ignore_damage(read_tails(directory, key))?.is_some_and(|tails| !tails.is_empty()))
}

/// Returns whether the copy holds a sector of a table, which it does only after a checkpoint.
pub fn has_table_tails(directory: &Path, key: &StorageKey) -> io::Result<bool> {
    Ok(read_tails(directory, key)?.iter().any(Tail::is_table))
}

/// Durably removes the sectors of the tables from the copy, before those are rebuilt.
pub fn remove_table_tails(directory: &Path, options: &LedgerOptions) -> io::Result<()> {
    let mut tails = read_tails(directory, &options.key)?;
    if tails.extract_if(.., |tail| tail.is_table()).count() == 0 {
        return Ok(());
    }
    options.disk.replace_file(&directory.join(TAIL_COPY_FILE), &encode_tails(&tails, &options.key))
}

fn read_tails(directory: &Path, key: &StorageKey) -> io::Result<Vec<Tail>> {
    decode_tails(&read_from_device(&directory.join(TAIL_COPY_FILE), 0..MAX_FILE_BYTES)?, key)
}

fn decode_tails(file: &[u8], key: &StorageKey) -> io::Result<Vec<Tail>> {
    let content = key.derive_key(KEY_DOMAIN, &()).verify_mac(file, 0);
    Ok(content.map(decode).transpose()?.unwrap_or_default())
}

fn encode_tails(tails: &[Tail], key: &StorageKey) -> Vec<u8> {
    let mut content = encode(&tails);
    key.derive_key(KEY_DOMAIN, &()).append_mac(&mut content, 0, 0);
    content
}

impl Tail {
    fn is_table(&self) -> bool {
        Path::new(&self.path).starts_with(INDEX_DIRECTORY)
    }
}

impl Shared {
    /// Durably copies the sectors in which `synced` and the tables of the last checkpoint end.
    pub fn update_tail_copy(&self, synced: &mut SyncState) -> io::Result<()> {
        let table_header = *self.state.read().get_table_header();
        let (certificates, count) = (self.certificates.list_files()[0], synced.certificate_count);
        let records = (self.tables.iter_counts(&table_header))
            .map(|(file, count)| (file, count..count))
            .chain([(certificates, count.saturating_sub(1)..count)]);
        let (segment_index, segment_length) = self.segments.split_offset(synced.durable_bytes);
        let ranges = records
            .map(|(file, indexes)| (file.get_path().to_owned(), file.get_offsets(&indexes)))
            .chain([(self.segments.get_path(segment_index), segment_length..segment_length)]);
        let mut previous_tails = decode_tails(&synced.tail_copy, &self.options.key)?;
        let mut tails = Vec::new();
        for (path, Range { start, end }) in ranges {
            let offset = start - start % BLOCK_BYTES as u64;
            if offset == end {
                continue;
            }
            let bytes = ignore_damage(self.read_bytes(&path, offset..end))?;
            let path = path.strip_prefix(&self.directory).map_err(io::Error::other)?;
            let path = path.to_string_lossy().into_owned();
            match bytes {
                Some(bytes) => tails.push(Tail { path, offset, bytes }),
                // The checks repair a file that is cut, removed or unreadable.
                None => tails.extend(previous_tails.extract_if(.., |tail| tail.path == path)),
            }
        }
        let content = encode_tails(&tails, &self.options.key);
        if content != synced.tail_copy {
            self.options.disk.replace_file(&self.directory.join(TAIL_COPY_FILE), &content)?;
            synced.tail_copy = content;
        }
        Ok(())
    }

    fn read_bytes(&self, path: &Path, offsets: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
        self.options.disk.open_read_only(path)?.read_at(&mut bytes, offsets.start)?;
        Ok(bytes.into())
    }
}
