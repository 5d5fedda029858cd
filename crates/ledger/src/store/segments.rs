//! The block stream, cut into files of one fixed length. An offset in the stream is the same on
//! every validator, and names its file without a directory listing.

use std::fs::{self, File};
use std::io::{self, IoSlice, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use kiravale_types::Timestamp;
use parking_lot::Mutex;

use super::layout::{DISCARDED_DIRECTORY, SEGMENT_DIRECTORY, ignore_damage, new_damage_error};
use crate::{AppendFile, Disk, DiskFile, FileSystem};

/// Reads segments. It opens them by name for each read, so it sees a replaced file (S1).
#[derive(Debug, Clone)]
pub struct Segments {
    directory: PathBuf,
    segment_bytes: u64,
}

/// Appends to the stream on one thread, and syncs it on another.
#[derive(Debug)]
pub struct SegmentWriter {
    segments: Segments,
    disk: Disk,
    /// The files that may have unsynced bytes, by segment index in increasing order.
    unsynced: Mutex<Vec<(u64, Arc<DiskFile>)>>,
}

impl Segments {
    pub fn new(ledger_directory: &Path, segment_bytes: u64) -> Self {
        Self { directory: ledger_directory.join(SEGMENT_DIRECTORY), segment_bytes }
    }

    pub fn get_segment_bytes(&self) -> u64 {
        self.segment_bytes
    }

    pub fn get_path(&self, index: u64) -> PathBuf {
        self.directory.join(format!("{index:08}.segment"))
    }

    /// Appends the bytes at `offsets` to `output`, up to the first one that is missing.
    pub fn read_available(&self, mut offsets: Range<u64>, output: &mut Vec<u8>) -> io::Result<()> {
        while !offsets.is_empty() {
            let (index, start) = self.split_offset(offsets.start);
            let length = (offsets.end - offsets.start).min(self.segment_bytes - start);
            let Some(mut file) = ignore_damage(File::open(self.get_path(index)))? else { break };
            file.seek(SeekFrom::Start(start))?;
            output.reserve(length as usize);
            if (file.take(length).read_to_end(output)? as u64) < length {
                break;
            }
            offsets.start += length;
        }
        Ok(())
    }

    pub fn read_exact(&self, offsets: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = Vec::new();
        self.read_available(offsets.clone(), &mut bytes)?;
        let end = offsets.start + bytes.len() as u64;
        if end < offsets.end {
            let (index, length) = self.split_offset(end);
            let path = self.get_path(index);
            return Err(new_damage_error(format!("{} has no byte {length}", path.display())));
        }
        Ok(bytes.into())
    }

    fn split_offset(&self, offset: u64) -> (u64, u64) {
        (offset / self.segment_bytes, offset % self.segment_bytes)
    }
}

impl SegmentWriter {
    pub fn new(segments: Segments, disk: Disk) -> Self {
        Self { segments, disk, unsynced: Mutex::default() }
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
                let free_bytes = self.segments.segment_bytes - self.segments.split_offset(offset).1;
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
        let segment_bytes = self.segments.segment_bytes;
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
            if fs::metadata(&path)?.len() > kept_bytes
                && let Err(error) = self.keep_discarded_bytes(&name, kept_bytes)
            {
                tracing::warn!(%error, name, "cannot keep the discarded bytes of a segment");
            }
            if kept_bytes == 0 {
                self.disk.remove_file(&path)?;
            } else {
                self.get_file(index, kept_bytes)?.sync_data()?;
            }
        }
        self.disk.sync_directory(&self.segments.directory)
    }

    fn keep_discarded_bytes(&self, name: &str, start: u64) -> io::Result<()> {
        let source = self.segments.directory.join(name);
        let directory = self.segments.directory.with_file_name(DISCARDED_DIRECTORY);
        let now = Timestamp::read_system_clock();
        let destination = directory.join(format!("{now}-{name}-from-{start}"));
        tracing::warn!(?destination, "discarding bytes beyond the last intact certified block");
        fs::create_dir_all(directory)?;
        if start == 0 {
            return fs::hard_link(source, destination);
        }
        let mut file = File::open(source)?;
        file.seek(SeekFrom::Start(start))?;
        io::copy(&mut file, &mut File::create(destination)?).map(drop)
    }

    fn append_slices(&self, offset: u64, slices: &mut Vec<IoSlice<'_>>) -> io::Result<()> {
        if !slices.is_empty() {
            let (index, length) = self.segments.split_offset(offset);
            self.get_file(index, length)?.append_slices(slices)?;
            slices.clear();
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
