//! Reads a vote log file that may have unreadable sectors.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::format::SECTOR_BYTES;
use crate::FileSystem;

/// The maximum length of one read. It is a multiple of [`SECTOR_BYTES`].
const READ_BYTES: u64 = 2 << 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Returns zeros for each sector that stays unreadable, and records its offset.
pub struct SectorReader<'a, F> {
    file_system: &'a F,
    path: &'a Path,
    length: u64,
    /// The end of the retries, which the first failed read sets for the whole file.
    retry_deadline: Option<Instant>,
    unreadable_offsets: BTreeSet<u64>,
}

impl<'a, F: FileSystem> SectorReader<'a, F> {
    pub fn open(file_system: &'a F, path: &'a Path) -> io::Result<Self> {
        let (length, unreadable_offsets) = (file_system.measure_file(path)?, BTreeSet::new());
        Ok(Self { file_system, path, length, retry_deadline: None, unreadable_offsets })
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Reads the first [`READ_BYTES`] of `offsets` that the file has. They start at a sector.
    pub fn read_part(&mut self, offsets: Range<u64>) -> io::Result<Bytes> {
        let end = offsets.end.min(self.length).min(offsets.start.saturating_add(READ_BYTES));
        let byte_count = end.saturating_sub(offsets.start) as usize;
        let mut bytes = Vec::new();
        while bytes.len() < byte_count {
            let start = offsets.start + bytes.len() as u64;
            let prefix = self.file_system.read_prefix(self.path, start..end)?;
            if prefix.len() == byte_count {
                return Ok(prefix);
            }
            bytes.extend_from_slice(&prefix);
            if bytes.len() < byte_count && !self.wait_for_retry() {
                self.unreadable_offsets.insert(offsets.start + bytes.len() as u64);
                bytes.resize(byte_count.min((bytes.len() + 1).next_multiple_of(SECTOR_BYTES)), 0);
            }
        }
        Ok(bytes.into())
    }

    /// Fails with [`io::ErrorKind::UnexpectedEof`] if the reads have met more than `max_count`
    /// unreadable sectors in `offsets`.
    pub fn limit_unreadable_sectors(
        &self,
        offsets: Range<u64>,
        max_count: usize,
    ) -> io::Result<()> {
        let mut unreadable = self.unreadable_offsets.iter().filter(|it| offsets.contains(it));
        unreadable.nth(max_count).map_or(Ok(()), |offset| {
            let message = format!("byte {offset} is unreadable");
            Err(io::Error::new(io::ErrorKind::UnexpectedEof, message))
        })
    }

    /// Returns whether a failed read is to be repeated.
    fn wait_for_retry(&mut self) -> bool {
        let now = Instant::now();
        let is_due = now < *self.retry_deadline.get_or_insert(now + F::UNREADABLE_SECTOR_TIMEOUT);
        if is_due {
            std::thread::sleep(RETRY_INTERVAL);
        }
        is_due
    }
}
