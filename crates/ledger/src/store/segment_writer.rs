//! Appends to the block stream, and tells its own changes from those of other programs.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::fingerprints::{Fingerprint, SegmentFingerprints};
use super::segments::Segments;
use crate::file_system::read_metadata;
use crate::{AppendFile, Disk, DiskFile, FileSystem};

/// Appends to the stream on one thread, and syncs it on another.
#[derive(Debug)]
pub struct SegmentWriter {
    segments: Segments,
    disk: Disk,
    /// The files that may have unsynced bytes, by segment index in increasing order.
    unsynced: Mutex<Vec<(u64, Arc<DiskFile>)>>,
    /// Held during an append, so that it agrees with the files outside the lock.
    written: Mutex<Written>,
    /// The end of the retained bytes (`retained.rs`), which are overwritten but never cut.
    retained_end: AtomicU64,
    /// That of the directory when [`SegmentWriter::has_new_stray_segment`] last listed it.
    directory_fingerprint: Mutex<Fingerprint>,
}

#[derive(Debug)]
struct Written {
    fingerprints: SegmentFingerprints,
    end_offset: u64,
}

impl SegmentWriter {
    pub fn new(segments: Segments, disk: Disk, fingerprints: SegmentFingerprints) -> Self {
        let written = Mutex::new(Written { fingerprints, end_offset: 0 });
        Self {
            segments,
            disk,
            unsynced: Mutex::default(),
            written,
            retained_end: 0.into(),
            directory_fingerprint: Mutex::default(),
        }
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
            self.get_file(index, Fingerprint::read(&self.segments.get_path(index))?.length)?;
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

    /// Syncs only the last segment's bytes. It must not overlap with [`SegmentWriter::sync_files`].
    pub fn sync_last_file(&self) -> io::Result<()> {
        let last = self.unsynced.lock().last().cloned();
        last.map_or(Ok(()), |(_, file)| file.sync_data())
    }

    /// Durably ends the stream at `length` bytes, and retains the stored bytes up to `retained_end`.
    /// With `keeps_excess` the rest is kept aside for forensics if the disk has room.
    pub fn truncate_stream(
        &self,
        length: u64,
        retained_end: u64,
        keeps_excess: bool,
    ) -> io::Result<()> {
        self.written.lock().end_offset = length;
        self.retained_end.store(retained_end, Ordering::Relaxed);
        self.unsynced.lock().clear();
        let (last_index, last_length) = self.segments.split_offset(retained_end.max(length));
        for index in self.segments.list_indexes()?.into_iter().filter(|&index| index >= last_index)
        {
            let path = self.segments.get_path(index);
            let kept_bytes = if index == last_index { last_length } else { 0 };
            let has_excess = Fingerprint::read(&path)?.length > kept_bytes;
            if has_excess && keeps_excess {
                self.segments.keep_suffix(&self.disk, index, kept_bytes);
            }
            if kept_bytes == 0 {
                self.disk.remove_file(&path)?;
            } else if has_excess {
                let file = self.segments.open_private_file(&self.disk, index)?;
                file.set_length(kept_bytes)?;
                file.sync_data()?;
            }
        }
        if let (index, length @ 1..) = self.segments.split_offset(length) {
            self.get_file(index, length)?.sync_data()?;
        }
        self.disk.sync_directory(&self.segments.directory)
    }

    /// Makes the bytes before `offset` count as retained.
    pub fn extend_retained_end(&self, offset: u64) {
        self.retained_end.fetch_max(offset, Ordering::Relaxed);
    }

    /// Ends the retention, unless it reaches beyond `offset`.
    pub fn release_retained_bytes(&self, offset: u64) {
        if self.get_retained_end() <= offset {
            self.retained_end.store(0, Ordering::Relaxed);
        }
    }

    pub fn get_retained_end(&self) -> u64 {
        self.retained_end.load(Ordering::Relaxed)
    }

    /// Returns the offset after the appended and the retained bytes.
    pub fn get_known_end(&self) -> u64 {
        self.written.lock().end_offset.max(self.get_retained_end())
    }

    /// Removes the bytes and the segments that follow the stream, and returns the path of a segment
    /// if there were any.
    pub fn remove_excess(&self) -> io::Result<Option<PathBuf>> {
        let mut excess_path = None;
        for index in self.segments.list_indexes()? {
            let written = self.written.lock();
            let (last_index, length) =
                self.segments.split_offset(written.end_offset.max(self.get_retained_end()));
            let path = self.segments.get_path(index);
            if index > last_index {
                self.segments.discard_file(&self.disk, index)?;
            } else if index == last_index && Fingerprint::read(&path)?.length > length {
                self.segments.keep_suffix(&self.disk, index, length);
                self.segments.open_private_file(&self.disk, index)?.set_length(length)?;
            } else {
                continue;
            }
            excess_path = Some(path);
        }
        Ok(excess_path)
    }

    /// Returns whether the directory has changed since the last call, and has a segment beyond the stream.
    pub fn has_new_stray_segment(&self) -> io::Result<bool> {
        // The last component follows a linked directory.
        let current = Fingerprint::new(&read_metadata(&self.segments.directory.join("."))?);
        let is_changed =
            std::mem::replace(&mut *self.directory_fingerprint.lock(), current) != current;
        // The known end is read last, so it covers the appends during the listing.
        Ok(is_changed && self.segments.find_stored_end()? > self.get_known_end())
    }

    /// Returns whether the metadata of segment `index` shows a change by another program.
    pub fn has_foreign_change(&self, index: u64) -> io::Result<bool> {
        let read_current = || Fingerprint::read(&self.segments.get_path(index));
        let current = read_current()?;
        // Only the lock excludes an append, and appends should rarely wait for a system call.
        let fingerprints = &self.written.lock().fingerprints;
        Ok(!fingerprints.is_expected(index, current)
            && !fingerprints.is_expected(index, read_current()?))
    }

    /// Takes the fingerprint of a segment that is about to be read, so that a later change shows.
    pub fn begin_check(&self, index: u64) -> io::Result<Fingerprint> {
        let mut written = self.written.lock();
        let current = Fingerprint::read(&self.segments.get_path(index))?;
        written.fingerprints.set_fingerprint(index, Some(current));
        Ok(current)
    }

    /// Makes a segment whose check did not complete count as changed.
    pub fn abandon_check(&self, index: u64) {
        self.written.lock().fingerprints.set_fingerprint(index, None);
    }

    fn append_slices(&self, offset: u64, slices: &mut Vec<IoSlice<'_>>) -> io::Result<()> {
        if slices.is_empty() {
            return Ok(());
        }
        if offset < self.get_retained_end() {
            // It keeps the damaged bytes for forensics, and replaces unreadable blocks.
            let bytes = slices.iter().map(|slice| &**slice).collect::<Vec<_>>().concat();
            self.segments.without_cache().overwrite_bytes(&self.disk, offset, &bytes, true)?;
        }
        let (index, length) = self.segments.split_offset(offset);
        let Written { fingerprints, end_offset } = &mut *self.written.lock();
        *end_offset = offset + slices.iter().map(|slice| slice.len() as u64).sum::<u64>();
        let mut file = self.get_file(index, length)?;
        let before = Fingerprint::new(&file.get_metadata()?);
        let is_known = length == 0 || fingerprints.is_expected(index, before);
        if !is_known {
            // The open file may have lost its name.
            self.unsynced.lock().pop();
            match self.get_file(index, length) {
                // The checks replace that file once they have fetched its blocks.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    self.unsynced.lock().push((index, file.clone()));
                }
                reopened => file = reopened?,
            }
        }
        file.append_slices(slices)?;
        slices.clear();
        let after = Fingerprint::new(&file.get_metadata()?);
        fingerprints.set_fingerprint(index, is_known.then_some(after));
        Ok(())
    }

    /// Returns the open file of segment `index`, or opens it for appends after `length` bytes. Any
    /// later bytes may be certified history, so they are left to the checks.
    fn get_file(&self, index: u64, length: u64) -> io::Result<Arc<DiskFile>> {
        let mut unsynced = self.unsynced.lock();
        if let Some((_, file)) = unsynced.last().filter(|(last_index, _)| *last_index == index) {
            return Ok(file.clone());
        }
        let (path, segment_bytes) =
            (self.segments.get_path(index), self.segments.get_segment_bytes());
        let file = Arc::new(self.disk.open_at_offset(&path, length, segment_bytes)?);
        unsynced.push((index, file.clone()));
        Ok(file)
    }
}
