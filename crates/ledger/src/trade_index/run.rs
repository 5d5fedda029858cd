//! One immutable file of the trade index: a record for each of a range of positions, sorted.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use kiravale_types::Digest;

use crate::checksum::{CHECKSUM_BYTES, append_checksum, verify_checksum};

const RECORD_BYTES: usize = 16;
const PAGE_RECORD_COUNT: u64 = 255;
const PAGE_BYTES: u64 = PAGE_RECORD_COUNT * RECORD_BYTES as u64 + CHECKSUM_BYTES as u64;
/// It names the format version.
const EXTENSION: &str = "trades1";

/// The hash of a trade id, and a position.
pub(super) type Record = (u64, u64);

#[derive(Debug)]
pub(super) struct Run {
    pub positions: Range<u64>,
    pub path: PathBuf,
    file: File,
    /// Added to each page's number, so that a page of another run or ledger is invalid.
    base_address: u64,
}

impl Run {
    /// Returns the positions that the name of `path` states, if it is a run of this version.
    pub fn parse_path(path: &Path) -> Option<Range<u64>> {
        let name = path.file_name()?.to_str()?.strip_suffix(EXTENSION)?.strip_suffix('.')?;
        let (start, end) = name.split_once('-')?;
        Some(start.parse().ok()?..end.parse().ok()?).filter(|positions| !positions.is_empty())
    }

    pub fn open(path: PathBuf, positions: Range<u64>, ledger_id: &Digest) -> io::Result<Self> {
        let base_address = compute_base_address(&positions, ledger_id);
        Ok(Self { file: File::open(&path)?, positions, path, base_address })
    }

    /// Durably writes `records`, which are sorted and name each of `positions` once.
    pub fn create(
        directory: &Path,
        positions: Range<u64>,
        ledger_id: &Digest,
        records: impl Iterator<Item = io::Result<Record>>,
    ) -> io::Result<Self> {
        let temporary_path = directory.join(format!("{:016x}.tmp", rand::random::<u64>()));
        let write_file = || {
            let mut writer = BufWriter::with_capacity(1 << 18, File::create(&temporary_path)?);
            let (mut records, mut page) = (records.peekable(), Vec::new());
            let mut address = compute_base_address(&positions, ledger_id);
            while records.peek().is_some() {
                page.clear();
                for record in records.by_ref().take(PAGE_RECORD_COUNT as usize) {
                    let (hash, position) = record?;
                    page.extend_from_slice(
                        [hash.to_le_bytes(), position.to_le_bytes()].as_flattened(),
                    );
                }
                append_checksum(&mut page, 0, address);
                writer.write_all(&page)?;
                address += 1;
            }
            writer.into_inner()?.sync_data()
        };
        write_file().inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
        let path = directory.join(format!("{}-{}.{EXTENSION}", positions.start, positions.end));
        fs::rename(temporary_path, &path)?;
        Self::open(path, positions, ledger_id)
    }

    /// Iterates over the records from the first that is at least `first`.
    pub fn iter_from(&self, first: Record) -> io::Result<impl Iterator<Item = io::Result<Record>>> {
        let page_count = (self.positions.end - self.positions.start).div_ceil(PAGE_RECORD_COUNT);
        let (mut low, mut high) = (0, page_count - 1);
        while low < high {
            let middle = low.midpoint(high);
            match self.read_page(middle)?.last() {
                Some(last) if *last < first => low = middle + 1,
                _ => high = middle,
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

    fn read_page(&self, index: u64) -> io::Result<Vec<Record>> {
        let remaining_count = self.positions.end - self.positions.start - index * PAGE_RECORD_COUNT;
        let record_count = remaining_count.min(PAGE_RECORD_COUNT) as usize;
        let mut page = vec![0; record_count * RECORD_BYTES + CHECKSUM_BYTES];
        let offset = index.checked_mul(PAGE_BYTES).ok_or(io::ErrorKind::UnexpectedEof)?;
        self.file.read_exact_at(&mut page, offset)?;
        let content = verify_checksum(&page, self.base_address + index).ok_or_else(|| {
            let message = format!("page {index} of {} is damaged", self.path.display());
            io::Error::new(io::ErrorKind::InvalidData, message)
        })?;
        let words = content.as_chunks().0.as_chunks().0.iter();
        Ok(words
            .map(|[hash, position]| (u64::from_le_bytes(*hash), u64::from_le_bytes(*position)))
            .collect())
    }
}

fn compute_base_address(positions: &Range<u64>, ledger_id: &Digest) -> u64 {
    let digest =
        Digest::hash_value("kiravale/trade-index/v1", &(ledger_id, positions.start, positions.end));
    u32::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")).into()
}
