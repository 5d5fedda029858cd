//! The block stream, cut into files of one fixed length. An offset in the stream is the same on
//! every validator, and names its file without a directory listing.

use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::discarded::DiscardedFiles;
use super::fingerprints::Fingerprint;
use super::layout::{SEGMENT_DIRECTORY, ignore_damage, new_damage_error};
use crate::file_system::{disable_read_ahead, read_available, read_from_device};
use crate::{AppendFile, Disk, DiskFile, FileSystem};

/// Reads segments. It opens them by name for each read, so it sees a replaced file (S1).
#[derive(Debug, Clone)]
pub struct Segments {
    pub directory: PathBuf,
    disk: Disk,
    discarded: DiscardedFiles,
    segment_bytes: u64,
    access: Access,
    /// Whether a segment without read permission counts as missing, so that a repair replaces it.
    is_repairable: bool,
    /// Held during a read that bypasses the page cache. The vote log's fsync then queues behind one
    /// read of a check, however many threads hash.
    device_lock: Arc<Mutex<()>>,
    /// An offset, and the bytes that replace those of the stream there.
    substitute: Option<(u64, Bytes)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Access {
    Random,
    Sequential,
    Device,
}

impl Segments {
    pub fn new(ledger_directory: &Path, segment_bytes: u64) -> Self {
        let directory = ledger_directory.join(SEGMENT_DIRECTORY);
        let discarded = DiscardedFiles::new(ledger_directory);
        Self {
            directory,
            disk: Disk::default(),
            discarded,
            segment_bytes,
            access: Access::Random,
            is_repairable: true,
            device_lock: Arc::default(),
            substitute: None,
        }
    }

    /// Returns a reader of the directory that `disk` pins, which never reads a substitute of that.
    pub fn bind_to_disk(self, disk: Disk) -> Self {
        Self { disk, ..self }
    }

    /// Returns a reader for a scan at full speed. Other readers turn off the kernel's read-ahead,
    /// because look-ups would queue at the disk behind its megabytes.
    pub fn with_read_ahead(&self) -> Self {
        Self { access: Access::Sequential, ..self.clone() }
    }

    /// Returns a reader for checks, which bypasses the page cache.
    pub fn without_cache(&self) -> Self {
        Self { access: Access::Device, ..self.clone() }
    }

    /// Returns a reader for tools, which fails on a segment without read permission.
    pub fn without_repair(&self) -> Self {
        Self { is_repairable: false, ..self.clone() }
    }

    /// Returns a reader whose stream has `bytes` at `offset`, whatever the files hold there.
    pub fn with_substitute(&self, offset: u64, bytes: Bytes) -> Self {
        Self { substitute: Some((offset, bytes)), ..self.clone() }
    }

    /// Power loss can leave a gap in the names, so every name is examined.
    pub fn list_indexes(&self) -> io::Result<Vec<u64>> {
        let names = Disk::default().list_files(&self.directory)?;
        Ok(names.iter().filter_map(|name| Self::parse_name(name)).collect())
    }

    /// Returns the index of the segment that has exactly the file name `name`.
    pub fn parse_name(name: &str) -> Option<u64> {
        name.strip_suffix(".segment")?.parse().ok().filter(|&index| format_name(index) == name)
    }

    /// Returns the offset after the last stored byte.
    pub fn find_stored_end(&self) -> io::Result<u64> {
        let Some(index) = self.list_indexes()?.into_iter().max() else { return Ok(0) };
        let length = Fingerprint::read(&self.get_path(index))?.length.min(self.segment_bytes);
        Ok(index.saturating_mul(self.segment_bytes).saturating_add(length))
    }

    pub fn get_segment_bytes(&self) -> u64 {
        self.segment_bytes
    }

    pub fn get_path(&self, index: u64) -> PathBuf {
        self.directory.join(format_name(index))
    }

    /// Returns the bytes at `offsets`, up to the first one that is missing.
    pub fn read_available(&self, offsets: Range<u64>) -> io::Result<Bytes> {
        let Some((offset, bytes)) = &self.substitute else { return self.read_stored(offsets) };
        let (start, end) =
            (offsets.start.max(*offset), offsets.end.min(offset + bytes.len() as u64));
        if start >= end {
            return self.read_stored(offsets);
        }
        let before = self.read_stored(offsets.start..start)?;
        if offsets.start + (before.len() as u64) < start {
            return Ok(before);
        }
        let substitute = bytes.slice((start - offset) as usize..(end - offset) as usize);
        Ok([before, substitute, self.read_stored(end..offsets.end)?].concat().into())
    }

    fn read_stored(&self, mut offsets: Range<u64>) -> io::Result<Bytes> {
        let mut parts = Vec::new();
        while !offsets.is_empty() {
            let (index, start) = self.split_offset(offsets.start);
            let length = (offsets.end - offsets.start).min(self.segment_bytes - start);
            let part = match self.read_part(index, start, length) {
                // Another user's file has replaced the segment.
                Err(error)
                    if self.is_repairable && error.kind() == io::ErrorKind::PermissionDenied =>
                {
                    self.get_path(index).symlink_metadata().map(|_| Bytes::new()).or(Err(error))?
                }
                part => part?,
            };
            offsets.start =
                if part.len() as u64 == length { offsets.start + length } else { offsets.end };
            parts.push(part);
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }

    pub fn read_exact(&self, offsets: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.read_available(offsets.clone())?;
        let end = offsets.start + bytes.len() as u64;
        if end < offsets.end {
            let (index, length) = self.split_offset(end);
            let path = self.get_path(index);
            return Err(new_damage_error(format!("{} has no byte {length}", path.display())));
        }
        Ok(bytes)
    }

    /// Returns whether `offsets` has what a power loss leaves: missing bytes, or a sector of zeros.
    pub fn has_lost_writes(&self, offsets: Range<u64>) -> io::Result<bool> {
        const SECTOR_BYTES: usize = 512;
        const READ_BYTES: u64 = 1 << 20;
        let first_offset = offsets.start - offsets.start % SECTOR_BYTES as u64;
        for start in (first_offset..offsets.end).step_by(READ_BYTES as usize) {
            let bytes = ignore_damage(
                self.read_exact(start..offsets.end.min(start.saturating_add(READ_BYTES))),
            )?;
            // The zeros may also begin where the durable bytes end, inside a sector.
            let is_zero = |sector: &[u8]| sector.iter().rev().take(64).all(|&byte| byte == 0);
            if bytes.is_none_or(|bytes| bytes.chunks(SECTOR_BYTES).any(is_zero)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Durably makes the stream hold `bytes` from `offset`, and cuts a segment that is too long. It
    /// writes only from the first to the last byte that differs in each segment. With
    /// `keeps_replaced_bytes` those first go to `discarded/`.
    pub fn overwrite_bytes(
        &self,
        disk: &Disk,
        mut offset: u64,
        mut bytes: &[u8],
        keeps_replaced_bytes: bool,
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            let (index, start) = self.split_offset(offset);
            let length = (bytes.len() as u64).min(self.segment_bytes - start);
            let (expected, remainder) = bytes.split_at(length as usize);
            let found = self.read_available(offset..offset + length)?;
            let differs = |&at: &usize| found.get(at) != Some(&expected[at]);
            if let Some(first) = (0..expected.len()).find(differs) {
                let last = (first..expected.len()).rfind(differs).unwrap_or(first);
                if keeps_replaced_bytes {
                    let replaced = &found[first.min(found.len())..found.len().min(last + 1)];
                    self.discarded.keep_bytes(
                        disk,
                        &self.get_path(index),
                        start + first as u64,
                        replaced,
                    );
                }
                let file = self.open_private_file(disk, index)?;
                file.write_at(&expected[first..=last], start + first as u64)?;
                file.sync_data()?;
            }
            if Fingerprint::read(&self.get_path(index))?.length > self.segment_bytes {
                self.keep_suffix(disk, index, self.segment_bytes);
                self.open_private_file(disk, index)?.set_length(self.segment_bytes)?;
            }
            (offset, bytes) = (offset + length, remainder);
        }
        disk.sync_directory(&self.directory)
    }

    /// Removes the end of the stream, which lies at `offsets`.
    #[cfg(feature = "fault-injection")]
    pub fn cut_bytes(&self, disk: &Disk, offsets: Range<u64>) -> io::Result<()> {
        let (first_index, length) = self.split_offset(offsets.start);
        self.open_private_file(disk, first_index)?.set_length(length)?;
        let mut later_indexes = first_index + 1..offsets.end.div_ceil(self.segment_bytes);
        later_indexes.try_for_each(|index| std::fs::remove_file(self.get_path(index)))
    }

    /// Keeps, for forensics, at most a segment's length of the bytes of segment `index` from `start`.
    pub fn keep_suffix(&self, disk: &Disk, index: u64, start: u64) {
        let path = self.get_path(index);
        match read_from_device(&path, start..start + self.segment_bytes) {
            Ok(bytes) => self.discarded.keep_bytes(disk, &path, start, &bytes),
            Err(error) => tracing::warn!(%error, ?path, "cannot keep the discarded bytes"),
        }
    }

    /// Renames segment `index`, within its directory if `discarded/` cannot take it. That loses no byte,
    /// even of a file that another program is still writing.
    pub fn discard_file(&self, disk: &Disk, index: u64) -> io::Result<()> {
        let path = self.get_path(index);
        (self.discarded.move_file(disk, &path))
            .or_else(|_| disk.rename_file(&path, &path.with_added_extension("damaged")))
    }

    pub fn split_offset(&self, offset: u64) -> (u64, u64) {
        (offset / self.segment_bytes, offset % self.segment_bytes)
    }

    fn read_part(&self, index: u64, start: u64, length: u64) -> io::Result<Bytes> {
        let path = self.get_path(index);
        if self.access == Access::Device {
            let _guard = self.device_lock.lock();
            return self.disk.read_from_device(&path, start..start + length);
        }
        let Some(file) = ignore_damage(self.disk.open_for_reading(&path))? else {
            return Ok(Bytes::new());
        };
        if self.access == Access::Random {
            disable_read_ahead(&file);
        }
        let mut bytes = vec![0; length as usize];
        let read_bytes = read_available(&file, &path, &mut bytes, start, length as usize)?;
        bytes.truncate(read_bytes);
        Ok(bytes.into())
    }

    /// Opens or creates a segment for overwriting. A file with another link, such as a snapshot's,
    /// and one that this process may only read, is first replaced by a copy. One that it may not read
    /// goes to `discarded/`.
    pub fn open_private_file(&self, disk: &Disk, index: u64) -> io::Result<DiskFile> {
        let path = self.get_path(index);
        let is_denied = |file: io::Result<DiskFile>| {
            file.is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied)
        };
        if let Some(metadata) = ignore_damage(path.symlink_metadata())?.filter(|it| it.is_file())
            && (metadata.nlink() > 1 || is_denied(disk.open_writable(&path)))
        {
            match is_denied(disk.open_read_only(&path)) {
                true => self.discarded.move_file(disk, &path)?,
                false => disk.replace_by_copy(&path, self.segment_bytes)?,
            }
        }
        disk.open_writable(&path)
    }
}

fn format_name(index: u64) -> String {
    format!("{index:08}.segment")
}
