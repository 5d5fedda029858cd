//! One immutable file of the trade index: a record for each of a range of positions, sorted.
//!
//! An omitted record would make the validator sign an incomplete timeline, and no proof covers an
//! absence. So each page ends in a MAC, which an editor without the validator's key cannot recompute.

use std::fs::{self, File};
use std::hash::Hasher;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use kiravale_types::Digest;
use siphasher::sip::SipHasher24;

const MAC_BYTES: usize = 8;
const RECORD_BYTES: usize = 16;
const PAGE_RECORD_COUNT: u64 = 255;
const PAGE_BYTES: u64 = PAGE_RECORD_COUNT * RECORD_BYTES as u64 + MAC_BYTES as u64;
/// It names the format version.
const EXTENSION: &str = "trades1";

/// The hash of a trade id, and a position.
pub(super) type Record = (u64, u64);

#[derive(Debug)]
pub(super) struct Run {
    pub positions: Range<u64>,
    pub path: PathBuf,
    file: File,
    authenticator: PageAuthenticator,
}

/// Has the key of one run, so that a page of another run, ledger or validator is invalid.
#[derive(Debug)]
struct PageAuthenticator(SipHasher24);

impl Run {
    /// Returns the positions that the name of `path` states, if it is a run of this version.
    pub fn parse_path(path: &Path) -> Option<Range<u64>> {
        let name = path.file_name()?.to_str()?.strip_suffix(EXTENSION)?.strip_suffix('.')?;
        let (start, end) = name.split_once('-')?;
        Some(start.parse().ok()?..end.parse().ok()?).filter(|positions| !positions.is_empty())
    }

    /// Fails unless the first page is valid, which it is not after a change of `secret`.
    pub fn open(path: &Path, positions: Range<u64>, secret: &Digest) -> io::Result<Self> {
        let authenticator = PageAuthenticator::new(&positions, secret);
        let run = Self { file: File::open(path)?, positions, path: path.to_owned(), authenticator };
        run.read_page(0).map(|_| run)
    }

    /// Durably writes `records`, which are sorted and name each of `positions` once.
    pub fn create(
        directory: &Path,
        positions: Range<u64>,
        secret: &Digest,
        records: impl Iterator<Item = io::Result<Record>>,
    ) -> io::Result<Self> {
        let temporary_path = directory.join(format!("{:016x}.tmp", rand::random::<u64>()));
        let write_file = || {
            let mut writer = BufWriter::with_capacity(1 << 18, File::create(&temporary_path)?);
            let (mut records, mut page) = (records.peekable(), Vec::new());
            let (authenticator, mut index) = (PageAuthenticator::new(&positions, secret), 0);
            while records.peek().is_some() {
                page.clear();
                for record in records.by_ref().take(PAGE_RECORD_COUNT as usize) {
                    let (hash, position) = record?;
                    page.extend_from_slice(
                        [hash.to_le_bytes(), position.to_le_bytes()].as_flattened(),
                    );
                }
                page.extend(authenticator.compute_mac(index, &page));
                writer.write_all(&page)?;
                index += 1;
            }
            writer.into_inner()?.sync_data()
        };
        write_file().inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
        let path = directory.join(format!("{}-{}.{EXTENSION}", positions.start, positions.end));
        fs::rename(temporary_path, &path)?;
        Self::open(&path, positions, secret)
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
        let mut page = vec![0; record_count * RECORD_BYTES + MAC_BYTES];
        let offset = index.checked_mul(PAGE_BYTES).ok_or(io::ErrorKind::UnexpectedEof)?;
        self.file.read_exact_at(&mut page, offset)?;
        let (content, mac) = page.split_at(record_count * RECORD_BYTES);
        if self.authenticator.compute_mac(index, content) != mac {
            let message = format!("page {index} of {} has an invalid MAC", self.path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let words = content.as_chunks().0.as_chunks().0.iter();
        Ok(words
            .map(|[hash, position]| (u64::from_le_bytes(*hash), u64::from_le_bytes(*position)))
            .collect())
    }
}

impl PageAuthenticator {
    fn new(positions: &Range<u64>, secret: &Digest) -> Self {
        let key = Digest::hash_value(
            "kiravale/trade-index/v1",
            &(secret, positions.start, positions.end),
        );
        Self(SipHasher24::new_with_key(key.0.first_chunk().expect("a digest has 32 bytes")))
    }

    fn compute_mac(&self, page_index: u64, content: &[u8]) -> [u8; MAC_BYTES] {
        let mut hasher = self.0;
        hasher.write(&page_index.to_le_bytes());
        hasher.write(content);
        hasher.finish().to_le_bytes()
    }
}
