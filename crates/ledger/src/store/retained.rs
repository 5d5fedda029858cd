//! The synced blocks and certificates that follow damage which recovery has found.
//!
//! The indexes and the chain state cannot pass a damaged block, so the ledger ends before it. What
//! follows may be the only copy, so it is *retained*: the blocks stay in the segments, where only
//! certified blocks overwrite them, and the certificates move to a file of their own. Once the
//! damage is overwritten or readable again, reopening the ledger recovers the rest.

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use kiravale_types::merkle::Frontier;
use kiravale_types::{Committee, Height};

use super::block_codec::count_block_bytes;
use super::certificate_file::CertificateFile;
use super::certificates::StoredHead;
use super::failure::PlannedReopening;
use super::fingerprints::Fingerprint;
use super::layout::{CERTIFICATE_FILE, RETAINED_CERTIFICATE_FILE, ignore_damage};
use super::manifest::Manifest;
use super::scan::{BlockScan, HeadCursor, ScanStart};
use super::shared::Shared;
use super::workers::Workers;
use crate::file_system::check_file_readable;
use crate::{Disk, FileSystem, LedgerOptions, ScanError};

/// Cuts the certificate file at a long hole that no certificate follows. Recovery would otherwise
/// take the hole for missing records, and write each of them.
pub fn remove_trailing_hole(
    directory: &Path,
    committee: &Committee,
    options: &LedgerOptions,
) -> io::Result<()> {
    let path = directory.join(CERTIFICATE_FILE);
    let Some(file) = ignore_damage(CertificateFile::open_read_only(&path, committee))? else {
        return Ok(());
    };
    if file.records.find_long_hole(0)?.is_none() {
        return Ok(());
    }
    let last = find_last_record(&file, Height(u64::MAX), committee)?;
    if let Some(index) = file.records.find_long_hole(last.map_or(0, |(index, _)| index + 1))? {
        options.damage_log.record_file(&path);
        CertificateFile::open(&options.disk, &path, committee)?.records.truncate_records(index)?;
    }
    Ok(())
}

/// Durably appends to the certificate file the retained certificates that are above all of its own.
pub fn restore_certificates(
    directory: &Path,
    committee: &Committee,
    disk: &Disk,
) -> io::Result<()> {
    let Some(retained) = open_retained_file(directory, committee)? else { return Ok(()) };
    check_file_readable(retained.records.get_path())?;
    let path = directory.join(CERTIFICATE_FILE);
    let file = CertificateFile::open(disk, &path, committee)?;
    let height = find_last_height(&file, committee)?;
    let records = iter_records_above(&retained, height, committee)?;
    let first_index = file.records.count_records()?;
    for record in records {
        let (index, stored) = record?;
        file.write_head(first_index + index, &stored)?;
    }
    file.sync_data()?;
    disk.sync_directory(directory)
}

impl Shared {
    /// Durably copies the certificates above `height`, which recovery then removes from their files.
    pub fn retain_certificates(&self, manifest: &Manifest, height: Height) -> io::Result<()> {
        let sparse_file = self.certificates.get_file();
        let last_height = find_last_height(sparse_file, &self.get_committee())?.max(height);
        let head = (manifest.list_heads().into_iter())
            .filter(|it| it.head.header.height > last_height && it.is_valid(&self.get_committee()))
            .max_by_key(|stored| stored.head.header.height);
        let mut records =
            iter_records_above(sparse_file, height, &self.get_committee())?.peekable();
        if records.peek().is_none() && head.is_none() {
            return Ok(());
        }
        let path = self.directory.join(RETAINED_CERTIFICATE_FILE);
        let next_index = std::cell::Cell::new(0);
        let records = records.map_ok(|record| {
            next_index.set(record.0 + 1);
            record
        });
        let head = head.into_iter().map(|head| Ok((next_index.get(), head)));
        sparse_file.write_other_file(&path, records.chain(head))
    }

    /// Returns the number of retained bytes after the head.
    pub fn count_retained_bytes(&self) -> u64 {
        self.segment_writer.get_retained_end().saturating_sub(self.get_byte_count())
    }

    /// Returns the offset after the stored blocks that continue the hash chain from `head`.
    pub fn find_chain_end(&self, head: Option<&StoredHead>) -> io::Result<u64> {
        let (start, stored_end) = (self.load_scan_start(head)?, self.segments.find_stored_end()?);
        let (segments, mut end_offset) = (self.segments.with_read_ahead(), start.offset);
        for block in
            BlockScan::new(segments, &self.get_committee(), start, stored_end, Workers::default())
        {
            match block {
                Ok(block) => end_offset += count_block_bytes(&block),
                Err(ScanError::Corrupt(_)) => break,
                Err(ScanError::Io(error)) => return Err(error),
            }
        }
        Ok(end_offset)
    }

    /// Stops the ledger if another program has stored blocks or certificates beyond its head. It first
    /// extends the durable length over them, so that recovery retains them even if they are incomplete.
    /// The caller holds `repair_lock`.
    pub fn retain_foreign_history(&self) -> io::Result<()> {
        let height = self.state.read().chain_state.header.height;
        let certified_end =
            self.certificates.find_foreign_end(&self.directory, &self.get_committee(), height)?;
        let Some(end_offset) = certified_end.max(self.find_foreign_block_end()?) else {
            return Ok(());
        };
        self.run_sync(|synced| {
            let key = self.run_directory.get_key();
            let stored = Manifest::read_file(&self.directory, &self.get_committee(), Some(&key))?;
            let stored_length = stored.get_durable_bytes().filter(|_| stored.is_authentic);
            self.segment_writer.extend_retained_end(end_offset.max(stored_length.unwrap_or(0)));
            self.update_manifest(synced)?;
            Err(self.record_reopening("another program has stored later blocks or certificates"))
        })
    }

    /// Returns the end of the blocks that continue the chain beyond the appended and retained bytes.
    fn find_foreign_block_end(&self) -> io::Result<Option<u64>> {
        let (index, length) = self.segments.split_offset(self.segment_writer.get_known_end());
        if Fingerprint::read(&self.segments.get_path(index))?.length <= length {
            return Ok(None);
        }
        let head = self.state.read().head.clone();
        let chain_end = ignore_damage(self.find_chain_end(head.as_ref()))?;
        // Commits may have appended blocks meanwhile.
        Ok(chain_end.filter(|&offset| offset > self.segment_writer.get_known_end()))
    }

    /// Stops the ledger if reopening it would recover retained blocks.
    pub fn check_retained_blocks(&self) -> io::Result<()> {
        if self.is_reopening_useless.load(Ordering::SeqCst) || !self.has_intact_retained_blocks()? {
            return Ok(());
        }
        self.sync_head()?;
        Err(self.record_reopening("the retained blocks after the head are intact"))
    }

    /// Returns whether the blocks from the head to the next retained certificate verify.
    pub fn has_intact_retained_blocks(&self) -> io::Result<bool> {
        let Some(file) = open_retained_file(&self.directory, &self.get_committee())? else {
            return Ok(false);
        };
        let head = self.state.read().head.clone();
        let Some(start) = ignore_damage(self.load_scan_start(head.as_ref()))? else {
            return Ok(false);
        };
        let mut records = iter_records(&file, 0)?.filter_map(|record| Some(record.ok()?.1));
        let next = records.find(|it| {
            it.head.header.height > start.parent.height && it.is_valid(&self.get_committee())
        });
        let Some(next) = next else { return Ok(false) };
        match self.verify_blocks(start, next) {
            Ok(()) => Ok(true),
            Err(ScanError::Corrupt(_)) => Ok(false),
            Err(ScanError::Io(error)) => Err(error),
        }
    }

    /// Removes the retained certificates once the ledger is durable up to the last of them. The
    /// caller holds `repair_lock`.
    pub fn release_certificates(&self) -> io::Result<()> {
        let Some(file) = open_retained_file(&self.directory, &self.get_committee())? else {
            return Ok(());
        };
        let height = self.state.read().chain_state.header.height;
        if let Some((_, last)) = find_last_record(&file, Height(u64::MAX), &self.get_committee())? {
            if height < last.head.header.height {
                return Ok(());
            }
            // No vote covers its offset. The head has reached its block, so one beyond the head is false.
            if last.end_offset > self.get_byte_count() {
                self.segment_writer.release_retained_bytes(last.end_offset);
            }
        }
        if self.count_retained_bytes() > 0 {
            return Ok(());
        }
        self.sync_head()?;
        file.remove_files(&self.options.disk)
    }

    pub(super) fn load_scan_start(&self, head: Option<&StoredHead>) -> io::Result<ScanStart> {
        let Some(stored) = head else { return Ok(ScanStart::new_genesis(&self.get_committee())) };
        let parent = stored.head.header;
        let frontier = Frontier::load(parent.entry_count, |it| self.get_subtree_hash(it))?;
        Ok(ScanStart { offset: stored.end_offset, parent, frontier })
    }

    /// Stops the ledger, and returns the error that names `reason`.
    pub fn record_reopening(&self, reason: &'static str) -> io::Error {
        let error = io::Error::other(PlannedReopening(reason));
        self.record_failure(&error);
        error
    }

    fn verify_blocks(&self, start: ScanStart, end: StoredHead) -> Result<(), ScanError> {
        let (segments, end_offset) = (self.segments.clone(), end.end_offset);
        let mut cursor = HeadCursor::new(start.clone(), std::iter::once(end));
        for block in
            BlockScan::new(segments, &self.get_committee(), start, end_offset, Workers::default())
        {
            cursor.check_block(&block?)?;
        }
        Ok(cursor.finish()?)
    }
}

fn open_retained_file(
    directory: &Path,
    committee: &Committee,
) -> io::Result<Option<CertificateFile>> {
    let path = directory.join(RETAINED_CERTIFICATE_FILE);
    ignore_damage(CertificateFile::open_read_only(&path, committee))
}

/// Iterates over the well-formed records from `first_index`, with their indexes.
fn iter_records(
    file: &CertificateFile,
    first_index: u64,
) -> io::Result<impl DoubleEndedIterator<Item = io::Result<(u64, StoredHead)>>> {
    Ok(CertificateFile::iter_heads(file, first_index..file.records.count_records()?))
}

/// Iterates over the well-formed records after the last certificate up to `height`. Their indexes
/// count from there, so a damaged record leaves a gap for the checks to fill.
fn iter_records_above<'a>(
    file: &'a CertificateFile,
    height: Height,
    committee: &Committee,
) -> io::Result<impl Iterator<Item = io::Result<(u64, StoredHead)>> + use<'a>> {
    let first_index = find_last_record(file, height, committee)?.map_or(0, |(index, _)| index + 1);
    let records = iter_records(file, first_index)?;
    let records = records.filter_ok(move |(_, stored)| stored.head.header.height > height);
    Ok(records.map_ok(move |(index, stored)| (index - first_index, stored)))
}

fn find_last_height(file: &CertificateFile, committee: &Committee) -> io::Result<Height> {
    let last = find_last_record(file, Height(u64::MAX), committee)?;
    Ok(last.map_or(Height(0), |(_, stored)| stored.head.header.height))
}

/// Returns the last certificate that verifies and is not above `max_height`, with its index.
fn find_last_record(
    file: &CertificateFile,
    max_height: Height,
    committee: &Committee,
) -> io::Result<Option<(u64, StoredHead)>> {
    let is_match = |it: &StoredHead| it.head.header.height <= max_height && it.is_valid(committee);
    let mut records = iter_records(file, 0)?;
    records.rfind(|record| record.as_ref().map_or(true, |(_, stored)| is_match(stored))).transpose()
}
