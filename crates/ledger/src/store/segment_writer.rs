//! Appends to the block stream, and tells its own changes from those of other programs.

use std::fs;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::fingerprints::{Fingerprint, SegmentFingerprints, SegmentRecord};
use super::segments::Segments;
use crate::{AppendFile, Disk, DiskFile, FileSystem};

/// Appends to the stream on one thread, and syncs it on another.
#[derive(Debug)]
pub struct SegmentWriter {
    segments: Segments,
    disk: Disk,
    /// The files that may have unsynced bytes, by segment index in increasing order.
    unsynced: Mutex<Vec<(u64, Arc<DiskFile>)>>,
    /// Held during an append, so that a file and its record agree outside the lock.
    fingerprints: Mutex<SegmentFingerprints>,
}

impl SegmentWriter {
    pub fn new(segments: Segments, disk: Disk, fingerprints: SegmentFingerprints) -> Self {
        Self { segments, disk, unsynced: Mutex::default(), fingerprints: Mutex::new(fingerprints) }
    }

    /// Appends `parts` to the stream, which has `offset` bytes.
    pub fn append_parts<'a>(
        &self,
        mut offset: u64,
        parts: impl Iterator<Item = &'a [u8]>,
    ) -> io::Result<()> {
        let mut slices = Vec::new();
        let mut start_offset = offset;
        for mut part in parts {
            loop {
                let free_bytes =
                    self.segments.get_segment_bytes() - self.segments.split_offset(offset).1;
                let Some((front, back)) = part.split_at_checked(free_bytes as usize) else { break };
                slices.push(IoSlice::new(front));
                self.append_slices(start_offset, &mut slices)?;
                offset += free_bytes;
                (start_offset, part) = (offset, back);
            }
            if !part.is_empty() {
                slices.push(IoSlice::new(part));
                offset += part.len() as u64;
            }
        }
        self.append_slices(start_offset, &mut slices)
    }

    /// Makes the next sync cover `offsets`, which an earlier process wrote.
    pub fn mark_unsynced(&self, offsets: Range<u64>) -> io::Result<()> {
        let segment_bytes = self.segments.get_segment_bytes();
        for index in offsets.start / segment_bytes..offsets.end.div_ceil(segment_bytes) {
            self.get_file(index, fs::metadata(self.segments.get_path(index))?.len())?;
        }
        Ok(())
    }

    /// Makes every completed append durable. Calls must not overlap.
    pub fn sync_files(&self) -> io::Result<()> {
        let files = self.unsynced.lock().clone();
        let Some(&(last_index, _)) = files.last() else { return Ok(()) };
        files.iter().try_for_each(|(_, file)| file.sync_data())?;
        self.disk.sync_directory(&self.segments.directory)?;
        self.unsynced.lock().retain(|(index, _)| *index >= last_index);
        Ok(())
    }

    /// Durably cuts the stream to `length` bytes. The rest is kept aside for forensics if the disk
    /// has room.
    pub fn truncate_stream(&self, length: u64) -> io::Result<()> {
        let (last_index, last_length) = self.segments.split_offset(length);
        self.unsynced.lock().clear();
        // Power loss can leave a gap in the names, so every name is examined.
        for name in self.disk.list_files(&self.segments.directory)? {
            let index = name.strip_suffix(".segment").and_then(|index| index.parse::<u64>().ok());
            let Some(index) = index.filter(|&index| index >= last_index) else { continue };
            let path = self.segments.directory.join(&name);
            let kept_bytes = if index == last_index { last_length } else { 0 };
            if fs::metadata(&path)?.len() > kept_bytes {
                self.segments.keep_suffix(index, kept_bytes);
            }
            if kept_bytes == 0 {
                self.disk.remove_file(&path)?;
            } else {
                if fs::metadata(&path)?.len() != kept_bytes {
                    self.segments.open_private_file(&self.disk, index)?;
                }
                self.get_file(index, kept_bytes)?.sync_data()?;
            }
        }
        self.disk.sync_directory(&self.segments.directory)
    }

    /// Returns whether segment `index` has passed a check and has not changed since.
    pub fn is_verified(&self, index: u64) -> io::Result<bool> {
        let current = Fingerprint::read(&self.segments.get_path(index))?;
        let expected = SegmentRecord { fingerprint: current, is_verified: true };
        Ok(self.fingerprints.lock().get_record(index) == Some(expected))
    }

    /// Returns whether segment `index` differs from what this validator last wrote or checked.
    pub fn has_foreign_change(&self, index: u64) -> io::Result<bool> {
        let read_current = || Fingerprint::read(&self.segments.get_path(index)).map(Some);
        let expected = self.fingerprints.lock().get_fingerprint(index);
        if expected == read_current()? {
            return Ok(false);
        }
        // Only the lock excludes an append, and appends should rarely wait for it.
        let fingerprints = self.fingerprints.lock();
        Ok(fingerprints.get_fingerprint(index) != read_current()?)
    }

    /// Takes the fingerprint of a segment that is about to be read, so that any later change shows.
    pub fn begin_check(&self, index: u64) -> io::Result<Fingerprint> {
        let mut fingerprints = self.fingerprints.lock();
        let current = Fingerprint::read(&self.segments.get_path(index))?;
        if fingerprints.get_fingerprint(index) != Some(current) {
            fingerprints.set_record(index, Some(SegmentRecord::new_unverified(current)));
        }
        Ok(current)
    }

    /// `record` has the result of [`SegmentWriter::begin_check`], or is `None` after a failure.
    pub fn end_check(&self, index: u64, record: Option<SegmentRecord>) -> io::Result<()> {
        let mut fingerprints = self.fingerprints.lock();
        let current = fingerprints.get_fingerprint(index);
        if record.is_none_or(|it| it.is_verified && Some(it.fingerprint) == current) {
            fingerprints.set_record(index, record);
            fingerprints.store_record(index)?;
        }
        Ok(())
    }

    /// Makes the next check of S1 re-read every segment, even after a restart.
    pub fn forget_checks(&self) -> io::Result<()> {
        self.fingerprints.lock().forget_checks()
    }

    fn append_slices(&self, offset: u64, slices: &mut Vec<IoSlice<'_>>) -> io::Result<()> {
        if slices.is_empty() {
            return Ok(());
        }
        let (index, length) = self.segments.split_offset(offset);
        let mut fingerprints = self.fingerprints.lock();
        let mut file = self.get_file(index, length)?;
        let before = Fingerprint::new(&file.get_metadata()?);
        let is_known = length == 0 || fingerprints.get_fingerprint(index) == Some(before);
        if !is_known {
            // The open file may have lost its name.
            self.unsynced.lock().pop();
            file = self.get_file(index, length)?;
        }
        file.append_slices(slices)?;
        slices.clear();
        let after = Fingerprint::new(&file.get_metadata()?);
        fingerprints.set_record(index, is_known.then_some(SegmentRecord::new_unverified(after)));
        if after.length == self.segments.get_segment_bytes() {
            fingerprints.store_record(index)?;
        }
        Ok(())
    }

    /// Returns the open file of segment `index`, or opens it with `length` bytes.
    fn get_file(&self, index: u64, length: u64) -> io::Result<Arc<DiskFile>> {
        let mut unsynced = self.unsynced.lock();
        if let Some((_, file)) = unsynced.last().filter(|(last_index, _)| *last_index == index) {
            return Ok(file.clone());
        }
        let file = Arc::new(self.disk.open_file(&self.segments.get_path(index), length)?);
        unsynced.push((index, file.clone()));
        Ok(file)
    }
}
