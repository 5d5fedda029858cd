//! The manifest's copy of the last, partial sector of each file that grows.
//!
//! An append rewrites that sector, so a power loss can destroy its synced bytes, on all validators at
//! once. Padding is not possible, because the files have the same bytes on every validator.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::Manifest;
use crate::file_system::{BLOCK_BYTES, read_from_device};
use crate::store::discarded::DiscardedFiles;
use crate::store::fingerprints::Fingerprint;
use crate::store::index::Tables;
use crate::store::layout::{CERTIFICATE_FILE, INDEX_DIRECTORY, SEGMENT_DIRECTORY};
use crate::store::segments::Segments;
use crate::store::shared::{Shared, SyncState};
use crate::{AppendFile, LedgerOptions};

/// The synced bytes of a file's last sector.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Tail {
    /// Relative to the ledger directory. No MAC is required of a backup, so decoding
    /// accepts only the names of the files that grow.
    #[borsh(deserialize_with = "deserialize_path")]
    pub path: String,
    offset: u64,
    pub bytes: Bytes,
}

impl Manifest {
    /// Durably rewrites each sector that differs from its copy, and returns the paths of their files.
    /// It fails if a rewritten sector is unreadable, which shows an outage of its file.
    pub fn restore_tails(
        &self,
        directory: &Path,
        options: &LedgerOptions,
    ) -> io::Result<Vec<PathBuf>> {
        let mut restored_paths = Vec::new();
        for tail @ Tail { path, offset, bytes } in self.iter_tails() {
            let path = directory.join(path);
            let found = match read_from_device(&path, tail.get_offsets()) {
                // Such a segment counts as missing, and is fetched.
                Err(error)
                    if tail.is_in(SEGMENT_DIRECTORY)
                        && error.kind() == io::ErrorKind::PermissionDenied =>
                {
                    continue;
                }
                found => found?,
            };
            if found != bytes && tail.is_within_file(directory)? {
                options.damage_log.record_file(&path);
                DiscardedFiles::new(directory).keep_bytes(&options.disk, &path, *offset, &found);
                let file = options.disk.open_random_access(&path)?;
                file.write_at(bytes, *offset)?;
                file.sync_data()?;
                if read_from_device(&path, tail.get_offsets())? != bytes {
                    return Err(io::Error::other(format!("cannot read {}", path.display())));
                }
                restored_paths.push(path);
            }
        }
        Ok(restored_paths)
    }

    /// Returns whether a successful [`Manifest::restore_tails`] rules out an outage that hides synced
    /// certificates: it has read the last of them, or there is none.
    pub fn covers_certificate_file(&self, directory: &Path) -> io::Result<bool> {
        match self.iter_tails().find(|tail| tail.path == CERTIFICATE_FILE) {
            Some(tail) => tail.is_within_file(directory),
            None => Ok(self.get_durable_bytes() == Some(0)),
        }
    }

    /// Returns the last synced bytes of the block stream with their offset, unless their segment is cut.
    pub fn find_stream_tail(&self, directory: &Path) -> io::Result<Option<(u64, Bytes)>> {
        let tail = self.iter_tails().find(|tail| tail.is_in(SEGMENT_DIRECTORY));
        let Some((tail, head)) = tail.zip(self.get_synced_head()) else { return Ok(None) };
        let offset = head.end_offset.saturating_sub(tail.bytes.len() as u64);
        Ok(tail.is_within_file(directory)?.then(|| (offset, tail.bytes.clone())))
    }

    /// Returns whether it holds a sector of a table, which it does only after a checkpoint.
    pub fn has_table_tails(&self) -> bool {
        self.iter_tails().any(|tail| tail.is_in(INDEX_DIRECTORY))
    }

    /// The tables are about to be rebuilt.
    pub fn remove_table_tails(&mut self) {
        if let Some(statement) = &mut self.statement {
            statement.tails.retain(|tail| !tail.is_in(INDEX_DIRECTORY));
        }
    }

    fn iter_tails(&self) -> impl Iterator<Item = &Tail> {
        self.statement.iter().flat_map(|statement| &statement.tails)
    }
}

impl Tail {
    fn is_in(&self, subdirectory: &str) -> bool {
        Path::new(&self.path).starts_with(subdirectory)
    }

    fn get_offsets(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.bytes.len() as u64)
    }

    /// No power loss makes a file shorter than its synced length, so such a file is edited and not torn.
    fn is_within_file(&self, directory: &Path) -> io::Result<bool> {
        Ok(Fingerprint::read(&directory.join(&self.path))?.length >= self.get_offsets().end)
    }
}

fn deserialize_path(reader: &mut impl io::Read) -> io::Result<String> {
    let path = String::deserialize_reader(reader)?;
    let is_known = match path.split_once('/') {
        Some((SEGMENT_DIRECTORY, name)) => Segments::parse_name(name).is_some(),
        Some((INDEX_DIRECTORY, name)) => Tables::has_file_name(name),
        _ => path == CERTIFICATE_FILE,
    };
    is_known.then_some(path).ok_or(io::ErrorKind::InvalidData.into())
}

impl Shared {
    /// Reads the sectors in which `synced` and the tables of the last checkpoint end. Those of
    /// `certificates` hold its whole last record.
    pub(super) fn read_tails(&self, synced: &SyncState) -> io::Result<Vec<Tail>> {
        let table_header = *self.state.read().get_table_header();
        let (certificates, count) =
            (&self.certificates.get_file().records, synced.certificate_count);
        let records = (self.tables.iter_counts(&table_header))
            .map(|(file, count)| (file, count..count))
            .chain([(certificates, count.saturating_sub(1)..count)]);
        let (segment_index, segment_length) = self.segments.split_offset(synced.get_end_offset());
        let ranges = records
            .map(|(file, indexes)| (file.get_path().to_owned(), file.get_offsets(&indexes)))
            .chain([(self.segments.get_path(segment_index), segment_length..segment_length)]);
        let previous_tails = synced.statement.iter().flat_map(|statement| &statement.tails);
        let mut tails = Vec::new();
        for (path, Range { start, end }) in ranges {
            let offset = start - start % BLOCK_BYTES as u64;
            if offset == end {
                continue;
            }
            let bytes = crate::store::ignore_damage(self.read_bytes(&path, offset..end))?;
            let path = path.strip_prefix(&self.directory).map_err(io::Error::other)?;
            let path = path.to_string_lossy().into_owned();
            match bytes {
                Some(bytes) => tails.push(Tail { path, offset, bytes }),
                // The checks repair a file that is cut, removed or unreadable.
                None => tails.extend(previous_tails.clone().find(|it| it.path == path).cloned()),
            }
        }
        Ok(tails)
    }

    fn read_bytes(&self, path: &Path, offsets: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
        self.options.disk.open_read_only(path)?.read_at(&mut bytes, offsets.start)?;
        Ok(bytes.into())
    }
}
