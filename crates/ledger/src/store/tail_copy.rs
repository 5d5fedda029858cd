//! A durable copy of the last, partial sector of each file that grows.
//!
//! An append rewrites that sector, so a power loss can destroy its synced bytes, on all validators at
//! once. Padding is not possible, because the files have the same bytes on every validator.

use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::encoding::{decode, encode};

use super::fingerprints::Fingerprint;
use super::layout::{TAIL_COPY_FILE, ignore_damage};
use super::segments::Segments;
use super::shared::{Shared, SyncState};
use crate::file_system::{BLOCK_BYTES, read_from_device};
use crate::{AppendFile, LedgerOptions};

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

/// Durably rewrites each sector that differs from its copy, and returns the paths of their files.
pub fn restore_tails(directory: &Path, options: &LedgerOptions) -> io::Result<Vec<PathBuf>> {
    let file = read_from_device(&directory.join(TAIL_COPY_FILE), 0..MAX_FILE_BYTES)?;
    let content = options.key.derive_key(KEY_DOMAIN, &()).verify_mac(&file, 0);
    let tails: Vec<Tail> = content.map(decode).transpose()?.unwrap_or_default();
    let mut restored_paths = Vec::new();
    for Tail { path, offset, bytes } in tails {
        let (path, end_offset) = (directory.join(path), offset + bytes.len() as u64);
        let found = read_from_device(&path, offset..end_offset)?;
        // No power loss makes a file shorter than its synced length.
        if found != bytes && Fingerprint::read(&path)?.length >= end_offset {
            Segments::new(directory, options.segment_bytes).keep_bytes(&path, offset, &found);
            let file = options.disk.open_random_access(&path)?;
            file.write_at(&bytes, offset)?;
            file.sync_data()?;
            restored_paths.push(path);
        }
    }
    Ok(restored_paths)
}

impl Shared {
    /// Durably copies the sectors in which `synced` and the tables of the last checkpoint end.
    pub fn update_tail_copy(&self, synced: &mut SyncState) -> io::Result<()> {
        let table_header = *self.state.read().get_table_header();
        let record_counts = (self.tables.iter_counts(&table_header))
            .chain([(self.certificates.list_files()[0], synced.certificate_count)]);
        let (segment_index, segment_length) = self.segments.split_offset(synced.durable_bytes);
        let lengths = record_counts
            .map(|(file, count)| (file.get_path().to_owned(), file.get_offset(count)))
            .chain([(self.segments.get_path(segment_index), segment_length)]);
        let mut tails = Vec::new();
        for (path, length) in lengths.filter(|(_, length)| length % BLOCK_BYTES as u64 != 0) {
            // The checks repair a file that another program has cut or removed.
            tails.extend(ignore_damage(self.read_tail(&path, length))?);
        }
        let mut content = encode(&tails);
        self.options.key.derive_key(KEY_DOMAIN, &()).append_mac(&mut content, 0, 0);
        if content != synced.tail_copy {
            self.options.disk.replace_file(&self.directory.join(TAIL_COPY_FILE), &content)?;
            synced.tail_copy = content;
        }
        Ok(())
    }

    fn read_tail(&self, path: &Path, length: u64) -> io::Result<Tail> {
        let mut bytes = vec![0; length as usize % BLOCK_BYTES];
        let offset = length - bytes.len() as u64;
        self.options.disk.open_read_only(path)?.read_at(&mut bytes, offset)?;
        let path = path.strip_prefix(&self.directory).map_err(io::Error::other)?;
        Ok(Tail { path: path.to_string_lossy().into_owned(), offset, bytes: bytes.into() })
    }
}
