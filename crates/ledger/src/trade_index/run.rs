//! One immutable file of the trade index: a record for each of a range of positions, sorted.
//!
//! An omitted record would make the validator sign an incomplete timeline, and no proof covers an
//! absence. So each page ends in a MAC, which an editor without the validator's key cannot recompute.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::file_system::{WRITE_BACK_BYTES, read_from_device};
use crate::{Disk, DiskFile, MAC_BYTES, StorageKey};

const RECORD_BYTES: usize = 16;
const PAGE_RECORD_COUNT: u64 = 255;
const PAGE_BYTES: u64 = PAGE_RECORD_COUNT * RECORD_BYTES as u64 + MAC_BYTES as u64;
const CHECK_READ_PAGE_COUNT: u64 = 256;
/// It names the format version.
const EXTENSION: &str = "trades1";

/// The hash of a trade id, and a position.
pub(super) type Record = (u64, u64);

#[derive(Debug)]
pub(super) struct Run {
    pub positions: Range<u64>,
    pub path: PathBuf,
    file: DiskFile,
    key: StorageKey,
}

impl Run {
    /// Returns the positions that the name of `path` states, if it is a run of this version.
    pub fn parse_path(path: &Path) -> Option<Range<u64>> {
        let name = path.file_name()?.to_str()?.strip_suffix(EXTENSION)?.strip_suffix('.')?;
        let (start, end) = name.split_once('-')?;
        Some(start.parse().ok()?..end.parse().ok()?).filter(|positions| !positions.is_empty())
    }

    /// Returns whether `path` names a run that was being written. Earlier releases used 16 random
    /// hexadecimal digits.
    pub fn is_temporary_path(path: &Path) -> bool {
        let stem = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".tmp"));
        stem.is_some_and(|stem| {
            Self::parse_path(&path.with_extension(EXTENSION)).is_some()
                || stem.len() == 16 && stem.bytes().all(|byte| byte.is_ascii_hexdigit())
        })
    }

    /// Fails for a file of another `storage_key`: one of the right length whose first and last pages
    /// are both invalid. Other damage is left to the reads and checks, which report it.
    pub fn open(path: &Path, positions: Range<u64>, storage_key: &StorageKey) -> io::Result<Self> {
        let key = derive_run_key(&positions, storage_key);
        let run = Self {
            file: Disk::default().open_read_only(path)?,
            positions,
            path: path.to_owned(),
            key,
        };
        let record_count = run.positions.end - run.positions.start;
        let page_count = record_count.div_ceil(PAGE_RECORD_COUNT);
        let expected_length = record_count
            .saturating_mul(RECORD_BYTES as u64)
            .saturating_add(page_count * MAC_BYTES as u64);
        if run.file.get_length()? == expected_length {
            run.read_page(0).or_else(|_| run.read_page(page_count - 1))?;
        }
        Ok(run)
    }

    /// Durably writes `records`, which are sorted and name each of `positions` once.
    pub fn create(
        disk: &Disk,
        directory: &Path,
        positions: Range<u64>,
        storage_key: &StorageKey,
        records: impl Iterator<Item = io::Result<Record>>,
    ) -> io::Result<Self> {
        disk.check_directories()?;
        // Another program may have removed the directory.
        fs::create_dir_all(directory)?;
        let path = directory.join(format!("{}-{}.{EXTENSION}", positions.start, positions.end));
        disk.replace_file_with(&path, |file| {
            let (mut records, mut buffer, mut offset) = (records.peekable(), Vec::new(), 0);
            let (key, mut index) = (derive_run_key(&positions, storage_key), 0);
            while records.peek().is_some() {
                let page_start = buffer.len();
                for record in records.by_ref().take(PAGE_RECORD_COUNT as usize) {
                    let (hash, position) = record?;
                    buffer.extend_from_slice(
                        [hash.to_le_bytes(), position.to_le_bytes()].as_flattened(),
                    );
                }
                key.append_mac(&mut buffer, page_start, index);
                index += 1;
                if buffer.len() as u64 >= WRITE_BACK_BYTES {
                    file.write_at(&buffer, offset)?;
                    file.start_write_back()?;
                    offset += buffer.len() as u64;
                    buffer.clear();
                }
            }
            file.write_at(&buffer, offset)
        })?;
        Self::open(&path, positions, storage_key)
    }

    /// Iterates over the records from the first that is at least `first`.
    pub fn iter_from(&self, first: Record) -> io::Result<impl Iterator<Item = io::Result<Record>>> {
        let page_count = (self.positions.end - self.positions.start).div_ceil(PAGE_RECORD_COUNT);
        let (mut low, mut high) = (0, page_count - 1);
        let (mut low_hash, mut high_hash, mut step_count) = (0, u64::MAX, 0);
        while low < high {
            // Hashes are uniform, except in a long trade, for which every third step bisects.
            step_count += 1;
            let fraction = (first.0 - low_hash) as f64 / (high_hash - low_hash) as f64;
            let estimate = low + (fraction * (high - low + 1) as f64) as u64;
            let index =
                if step_count % 3 == 0 { low.midpoint(high) } else { estimate.min(high - 1) };
            match self.read_page(index)?[..] {
                [.., last] if last < first => (low, low_hash) = (index + 1, last.0),
                [start, ..] if start > first => (high, high_hash) = (index, start.0),
                _ => (low, high) = (index, index),
            }
        }
        let records = (low..page_count).flat_map(|index| {
            let (records, error) = match self.read_page(index) {
                Ok(records) => (records, None),
                Err(error) => (Vec::new(), Some(Err(error))),
            };
            records.into_iter().map(Ok).chain(error)
        });
        Ok(records.skip_while(move |record| record.as_ref().is_ok_and(|record| *record < first)))
    }

    /// Fails unless the device holds the file as it was written.
    pub fn verify_file(
        &self,
        handle_progress: &mut impl FnMut(u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let record_count = self.positions.end - self.positions.start;
        let (page_count, mut length) = (record_count.div_ceil(PAGE_RECORD_COUNT), 0);
        for start in (0..=page_count).step_by(CHECK_READ_PAGE_COUNT as usize) {
            let offsets = start * PAGE_BYTES..(start + CHECK_READ_PAGE_COUNT) * PAGE_BYTES;
            let bytes = read_from_device(&self.path, offsets)?;
            for (index, page) in (start..).zip(bytes.chunks(PAGE_BYTES as usize)) {
                length += self.verify_page(index, page)?.len() as u64;
            }
            handle_progress(bytes.len() as u64)?;
        }
        if length != record_count * RECORD_BYTES as u64 {
            let message = format!("{} lacks pages", self.path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(())
    }

    fn verify_page<'a>(&self, index: u64, page: &'a [u8]) -> io::Result<&'a [u8]> {
        self.key.verify_mac(page, index).ok_or_else(|| {
            let message = format!("page {index} of {} has an invalid MAC", self.path.display());
            io::Error::new(io::ErrorKind::InvalidData, message)
        })
    }

    fn read_page(&self, index: u64) -> io::Result<Vec<Record>> {
        let remaining_count = self.positions.end - self.positions.start - index * PAGE_RECORD_COUNT;
        let record_count = remaining_count.min(PAGE_RECORD_COUNT) as usize;
        let mut page = vec![0; record_count * RECORD_BYTES + MAC_BYTES];
        let offset = index.checked_mul(PAGE_BYTES).ok_or(io::ErrorKind::UnexpectedEof)?;
        self.file.read_at(&mut page, offset)?;
        let content = self.verify_page(index, &page)?;
        let words = content.as_chunks().0.as_chunks().0.iter();
        Ok(words
            .map(|[hash, position]| (u64::from_le_bytes(*hash), u64::from_le_bytes(*position)))
            .collect())
    }
}

/// A page of another run, ledger or validator is invalid under this key.
fn derive_run_key(positions: &Range<u64>, storage_key: &StorageKey) -> StorageKey {
    storage_key.derive_key("kiravale/trade-index/v1", &(positions.start, positions.end))
}
