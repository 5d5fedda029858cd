//! An immutable part of the request index (R2) or of the streams (R6): a static hash table with a
//! blocked Bloom filter.
//!
//! Records are sorted by a keyed hash, so runs merge sequentially, and a key's page and filter
//! block follow from its hash without any index in memory. `journal/deduplication-index.md` has
//! the alternatives.
//!
//! No proof covers an absence, so each page and filter block ends in a MAC.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use kiravale_types::{Position, RequestId};
use parking_lot::{Mutex, RwLock};
use siphasher::sip::SipHasher13;

use super::streams::StreamRecord;
use super::{IdTimes, IndexKey, Memtable};
use crate::store::fingerprints::{Fingerprint, read_fingerprints};
use crate::store::layout::new_damage_error;
use crate::store::record_file::RecordFile;
use crate::{Disk, FileSystem, StorageKey};

/// The mean number of keys in a bucket. A bucket has one filter block and starts in one page.
const BUCKET_SIZE: u64 = 32;
/// A full page overflows into the next one.
const PAGE_CAPACITY: usize = 36;
const FILTER_BLOCK_BYTES: usize = 60;
const FILTER_PROBE_COUNT: usize = 8;
const PAGES_PER_READ: u64 = 128;
/// A merge reports its progress after this many keys.
pub const MERGE_STEP_KEY_COUNT: u64 = 4096;
const KEYS_EXTENSION: &str = "keys";
const STREAMS_EXTENSION: &str = "streams";
const FILTER_EXTENSION: &str = "filter";

/// A secret hash function, so that a client cannot choose ids that share a bucket.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct KeyHasher([u8; 16]);

/// What a checkpoint stores about a run.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct RunDescriptor {
    pub id: u64,
    pub key_count: u64,
    page_count: u64,
    /// Part of the MAC keys. A crash or a rebuild reuses an id for a run with other records.
    nonce: [u8; 16],
    pub kind: RunKind,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum RunKind {
    Requests(IdTimes),
    /// It holds the highest `last_position` of the run.
    Streams(Position),
}

/// The record of one [`RunKind`].
pub trait RunRecord: Copy + BorshSerialize + BorshDeserialize {
    /// The length of each encoded record.
    const MAX_BYTES: usize;
    /// Where [`RunRecord::get_key`] starts in it.
    const KEY_OFFSET: usize;
    const PAGE_BYTES: usize = size_of::<u32>() + PAGE_CAPACITY * Self::MAX_BYTES;

    /// Returns the bytes by which it is looked up.
    fn get_key(&self) -> &[u8];

    /// Returns whether the look-up of `key` must search `run`, after later runs have yielded `found`.
    fn is_run_relevant(key: &[u8], run: &RunDescriptor, found: &[Self]) -> bool;

    /// Returns the record that replaces both in a merge, or `None` if both stay.
    fn coalesce_records(self, _next: Self) -> Option<Self> {
        None
    }
}

/// Creates, opens and deletes runs.
#[derive(Debug)]
pub struct RunDirectory {
    pub disk: Disk,
    pub path: PathBuf,
    /// The key of new runs.
    pub key: RwLock<StorageKey>,
    pub hasher: KeyHasher,
    /// Filters up to this size stay in memory.
    pub max_resident_filter_bytes: u64,
}

#[derive(Debug)]
pub struct Run {
    pub descriptor: RunDescriptor,
    /// The source of the keys of its MACs.
    pub key: StorageKey,
    pages: RecordFile,
    filter: RecordFile,
    resident_filter: Option<Vec<FilterBlock>>,
    /// Those of `pages` and `filter`, when they were opened or last seen to change.
    fingerprints: Mutex<Vec<Fingerprint>>,
}

/// One cache line.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
#[repr(align(64))]
struct FilterBlock([u8; FILTER_BLOCK_BYTES]);

pub type RequestRecord = (IndexKey, Position);

/// One read of a look-up, with the index of its record.
#[derive(Debug, Clone, Copy)]
pub(super) enum RunRead {
    FilterBlock(u64),
    Page(u64),
}

/// Reads a run in hash order.
struct RunCursor<'a, Record> {
    run: &'a Run,
    next_page: u64,
    /// Empty only at the end of the run.
    records: VecDeque<(u64, Record)>,
}

impl RunRecord for RequestRecord {
    const MAX_BYTES: usize = size_of::<IndexKey>() + size_of::<Position>();
    const KEY_OFFSET: usize = size_of::<u32>();

    /// The records of one id have one hash, whichever keys signed them (R2).
    fn get_key(&self) -> &[u8] {
        &self.0.request_id.0
    }

    fn is_run_relevant(key: &[u8], run: &RunDescriptor, _: &[Self]) -> bool {
        run.may_contain_id(&RequestId(key.try_into().expect("the key is a request id")))
    }
}

impl KeyHasher {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    pub fn hash_bytes(&self, key: &[u8]) -> u64 {
        SipHasher13::new_with_key(&self.0).hash(key)
    }
}

impl RunDirectory {
    pub fn get_key(&self) -> StorageKey {
        self.key.read().clone()
    }

    pub fn open_run(&self, descriptor: RunDescriptor, key: StorageKey) -> io::Result<Run> {
        let open_file =
            |path: &Path, size| Ok(RecordFile::new(self.disk.open_read_only(path)?, path, size));
        let [pages, filter] = self.open_files(&descriptor, &key, open_file)?;
        let bucket_count = descriptor.get_bucket_count();
        if (pages.count_records()?, filter.count_records()?)
            != (descriptor.page_count, bucket_count)
        {
            return Err(new_damage_error(format!("run {} has the wrong length", descriptor.id)));
        }
        let filter_bytes = bucket_count * size_of::<FilterBlock>() as u64;
        let fingerprints = Mutex::new(read_fingerprints([&pages, &filter])?);
        let is_resident = filter_bytes <= self.max_resident_filter_bytes;
        let resident_filter =
            is_resident.then(|| filter.read_values(0..bucket_count)).transpose()?;
        Ok(Run { descriptor, key, pages, filter, resident_filter, fingerprints })
    }

    /// Durably writes the keys of `memtable`, which has at least one, as run `id`.
    pub fn write_memtable(&self, id: u64, memtable: &Memtable) -> io::Result<Run> {
        let positions = (memtable.records.parent.entry_count..).map(Position);
        self.write_records(
            id,
            RunKind::Requests(memtable.id_times),
            memtable.keys.iter().copied().zip(positions),
        )
    }

    pub(super) fn write_records<Record: RunRecord>(
        &self,
        id: u64,
        kind: RunKind,
        records: impl Iterator<Item = Record>,
    ) -> io::Result<Run> {
        let mut records =
            Vec::from_iter(records.map(|it| (self.hasher.hash_bytes(it.get_key()), it)));
        records.sort_unstable_by_key(|record| record.0);
        self.write_run(id, kind, records.len() as u64, records.into_iter().map(Ok))
    }

    /// Durably writes the union of `inputs`, which all hold requests or all streams, as run `id`. It
    /// calls `handle_step` after each [`MERGE_STEP_KEY_COUNT`] keys.
    pub fn merge_runs(
        &self,
        id: u64,
        inputs: &[Arc<Run>],
        mut handle_step: impl FnMut() -> io::Result<()>,
    ) -> io::Result<Run> {
        let kind = inputs.iter().map(|run| run.descriptor.kind).max().expect("a merge has inputs");
        let id_times = inputs.iter().filter_map(|run| run.descriptor.get_id_times().copied());
        if let Some(kind) = id_times.reduce(IdTimes::compute_union).map(RunKind::Requests) {
            let key_count = inputs.iter().map(|run| run.descriptor.key_count).sum();
            let records = self.merge_records::<RequestRecord>(inputs, 1, handle_step)?;
            return self.write_run(id, kind, key_count, records);
        }
        // The layout depends on the number of distinct streams, so a first pass counts them.
        let records = self.merge_records::<StreamRecord>(inputs, 2, &mut handle_step)?;
        let key_count = records.process_results(|records| records.count() as u64)?;
        let records = self.merge_records::<StreamRecord>(inputs, 2, handle_step)?;
        self.write_run(id, kind, key_count, records)
    }

    /// Returns the records of a run of requests with the hashes of their ids, in the stored order.
    pub fn iter_requests(
        &self,
        run: &Arc<Run>,
        handle_step: impl FnMut() -> io::Result<()>,
    ) -> io::Result<impl Iterator<Item = io::Result<(u64, RequestRecord)>>> {
        self.merge_records(std::slice::from_ref(run), 1, handle_step)
    }

    /// Returns one of `pass_count` passes, which share the calls of `handle_step`, in hash order.
    pub(super) fn merge_records<'a, Record: RunRecord>(
        &self,
        inputs: impl IntoIterator<Item = &'a Arc<Run>>,
        pass_count: u64,
        mut handle_step: impl FnMut() -> io::Result<()>,
    ) -> io::Result<impl Iterator<Item = io::Result<(u64, Record)>>> {
        let cursors = inputs.into_iter().map(|run| RunCursor::<Record>::new(run, &self.hasher));
        let mut cursors = cursors.collect::<io::Result<Vec<_>>>()?;
        cursors.retain(|cursor| !cursor.records.is_empty());
        let mut hashes: Vec<_> = cursors.iter().map(|cursor| cursor.records[0].0).collect();
        let records = (1..).map_while(move |key_count: u64| {
            let (index, _) = hashes.iter().enumerate().min_by_key(|(_, hash)| **hash)?;
            let record = cursors[index].records.pop_front()?;
            let mut result = cursors[index].refill_records(&self.hasher);
            match cursors[index].records.front() {
                Some(next) => hashes[index] = next.0,
                None => drop((cursors.swap_remove(index), hashes.swap_remove(index))),
            }
            if key_count.is_multiple_of(pass_count * MERGE_STEP_KEY_COUNT) {
                result = result.and_then(|()| handle_step());
            }
            Some(result.map(|()| record))
        });
        Ok(records.coalesce(|first, second| {
            if let (Ok((hash, record)), Ok((_, next))) = (&first, &second)
                && let Some(record) = record.coalesce_records(*next)
            {
                return Ok(Ok((*hash, record)));
            }
            Err((first, second))
        }))
    }

    pub fn remove_run(&self, id: u64) -> io::Result<()> {
        let mut extensions = [KEYS_EXTENSION, STREAMS_EXTENSION, FILTER_EXTENSION].into_iter();
        extensions.try_for_each(|extension| self.disk.remove_file(&self.get_path(id, extension)))
    }

    /// Removes the runs that a crash left behind.
    pub fn remove_other_runs(&self, kept: &[RunDescriptor]) -> io::Result<()> {
        for name in self.disk.list_files(&self.path)? {
            let id = Path::new(&name).file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            if let Some(id) = id.filter(|&id| kept.iter().all(|run| run.id != id)) {
                self.remove_run(id)?;
            }
        }
        Ok(())
    }

    fn get_path(&self, id: u64, extension: &str) -> PathBuf {
        self.path.join(format!("{id:08}.{extension}"))
    }

    /// Returns the files of the pages and of the filter.
    fn open_files(
        &self,
        RunDescriptor { id, nonce, kind, .. }: &RunDescriptor,
        key: &StorageKey,
        open: impl Fn(&Path, usize) -> io::Result<RecordFile>,
    ) -> io::Result<[RecordFile; 2]> {
        let open_file = |extension, content_bytes| {
            let key = key.derive_key("kiravale/request-index/v2", &(nonce, extension));
            open(&self.get_path(*id, extension), content_bytes).map(|file| file.with_key(key))
        };
        Ok([
            match kind {
                RunKind::Requests(_) => open_file(KEYS_EXTENSION, RequestRecord::PAGE_BYTES)?,
                RunKind::Streams(_) => open_file(STREAMS_EXTENSION, StreamRecord::PAGE_BYTES)?,
            },
            open_file(FILTER_EXTENSION, FILTER_BLOCK_BYTES)?,
        ])
    }

    fn write_run<Record: RunRecord>(
        &self,
        id: u64,
        kind: RunKind,
        key_count: u64,
        records: impl Iterator<Item = io::Result<(u64, Record)>>,
    ) -> io::Result<Run> {
        let mut descriptor =
            RunDescriptor { id, key_count, page_count: 0, nonce: rand::random(), kind };
        let key = self.get_key();
        let [page_file, filter_file] = self
            .open_files(&descriptor, &key, |path, size| RecordFile::open(&self.disk, path, size))?;
        let (mut pages, mut filter) = (page_file.new_writer(0), filter_file.new_writer(0));
        let (mut page, mut block) = (Vec::new(), FilterBlock::EMPTY);
        // Writes the blocks and pages before `bucket`, and a page that is full.
        let mut advance_to = |bucket: u64, page: &mut Vec<Record>, block: &mut FilterBlock| {
            while filter.get_next_index() < bucket {
                filter.push_value(&std::mem::replace(block, FilterBlock::EMPTY))?;
            }
            while pages.get_next_index() < bucket || page.len() == PAGE_CAPACITY {
                pages.push_value(page)?;
                page.clear();
            }
            io::Result::Ok(())
        };
        for record in records {
            let (hash, record) = record?;
            advance_to(descriptor.find_bucket(hash), &mut page, &mut block)?;
            page.push(record);
            block.insert_hash(hash);
        }
        advance_to(descriptor.get_bucket_count(), &mut page, &mut block)?;
        // The last page is never full, which ends every look-up.
        pages.push_value(&page)?;
        descriptor.page_count = pages.get_next_index();
        pages.write_buffer()?;
        filter.write_buffer()?;
        page_file.truncate_records(descriptor.page_count)?;
        filter_file.truncate_records(descriptor.get_bucket_count())?;
        page_file.sync_data()?;
        filter_file.sync_data()?;
        self.disk.sync_directory(&self.path)?;
        self.open_run(descriptor, key)
    }
}

impl Run {
    /// Returns the first read of the look-up of `hash`, or `None` if the resident filter excludes it.
    pub(super) fn find_first_read(&self, hash: u64) -> Option<RunRead> {
        let bucket = self.descriptor.find_bucket(hash);
        let Some(blocks) = &self.resident_filter else { return Some(RunRead::FilterBlock(bucket)) };
        blocks[bucket as usize].may_contain(hash).then_some(RunRead::Page(bucket))
    }

    /// Starts `read` in the kernel, and does not wait.
    pub(super) fn announce_read(&self, read: RunRead) {
        match read {
            RunRead::FilterBlock(index) => self.filter.prefetch_records(index..index + 1),
            RunRead::Page(index) => self.pages.prefetch_records(index..index + 1),
        }
    }

    /// Appends the records with `key` that `read` finds to `output`, and returns the next read in this
    /// run. `hash` is the hash of `key` under `hasher`.
    pub(super) fn perform_read<Record: RunRecord>(
        &self,
        read: RunRead,
        key: &[u8],
        hash: u64,
        hasher: &KeyHasher,
        output: &mut Vec<Record>,
    ) -> io::Result<Option<RunRead>> {
        Ok(match read {
            RunRead::FilterBlock(index) => (self.filter.read_value::<FilterBlock>(index)?)
                .may_contain(hash)
                .then_some(RunRead::Page(index)),
            RunRead::Page(index) => {
                // Decoding every record would take as long as the page's MAC.
                let page = self.pages.read_content(index)?;
                let mut content = &page[..];
                let count = u32::deserialize(&mut content)? as usize;
                let mut records = content.chunks(Record::MAX_BYTES).take(count);
                let key_range = Record::KEY_OFFSET..Record::KEY_OFFSET + key.len();
                for mut record in records.clone().filter(|it| it[key_range.clone()] == *key) {
                    output.push(Record::deserialize(&mut record)?);
                }
                let may_overflow = (records.nth(PAGE_CAPACITY - 1))
                    .is_some_and(|last| hasher.hash_bytes(&last[key_range]) <= hash);
                (may_overflow && index + 1 < self.descriptor.page_count)
                    .then_some(RunRead::Page(index + 1))
            }
        })
    }

    /// Loads the resident filter blocks of `hashes`, so that their cache misses overlap.
    pub(super) fn load_filter_blocks(&self, hashes: impl Iterator<Item = u64>) {
        if let Some(blocks) = &self.resident_filter {
            let get_byte = |hash| blocks[self.descriptor.find_bucket(hash) as usize].0[0];
            std::hint::black_box(hashes.map(get_byte).fold(0, |sum, byte| sum ^ byte));
        }
    }

    pub fn list_paths(&self) -> Vec<PathBuf> {
        vec![self.pages.get_path().to_owned(), self.filter.get_path().to_owned()]
    }

    /// Fails unless the device holds both files as they were written.
    pub fn verify_files(
        &self,
        handle_progress: &mut impl FnMut(u64) -> io::Result<()>,
    ) -> io::Result<()> {
        self.pages.verify_records(self.descriptor.page_count, handle_progress)?;
        self.filter.verify_records(self.descriptor.get_bucket_count(), handle_progress)
    }

    /// Returns whether the metadata of the files has changed since the last call.
    pub fn take_change(&self) -> io::Result<bool> {
        let current = read_fingerprints([&self.pages, &self.filter])?;
        Ok(std::mem::replace(&mut *self.fingerprints.lock(), current.clone()) != current)
    }
}

impl RunDescriptor {
    pub fn from_format_3(
        (id, key_count, page_count, nonce): (u64, u64, u64, [u8; 16]),
        id_times: IdTimes,
    ) -> Self {
        Self { id, key_count, page_count, nonce, kind: RunKind::Requests(id_times) }
    }

    /// Returns `None` for a run of streams.
    pub fn get_id_times(&self) -> Option<&IdTimes> {
        if let RunKind::Requests(id_times) = &self.kind { Some(id_times) } else { None }
    }

    /// Returns `false` only if the run has no request with `id`.
    pub fn may_contain_id(&self, id: &RequestId) -> bool {
        self.get_id_times().is_some_and(|id_times| id_times.may_contain(id))
    }

    fn get_bucket_count(&self) -> u64 {
        self.key_count.div_ceil(BUCKET_SIZE).max(1)
    }

    fn find_bucket(&self, hash: u64) -> u64 {
        scale_hash(hash, self.get_bucket_count())
    }
}

impl FilterBlock {
    const EMPTY: Self = Self([0; FILTER_BLOCK_BYTES]);

    fn insert_hash(&mut self, hash: u64) {
        Self::iter_bits(hash).for_each(|bit| self.0[bit / 8] |= 1 << (bit % 8));
    }

    /// It has no data-dependent branch, so the cache misses of several runs overlap.
    fn may_contain(&self, hash: u64) -> bool {
        Self::iter_bits(hash).fold(1, |all, bit| all & (self.0[bit / 8] >> (bit % 8))) == 1
    }

    fn iter_bits(mut hash: u64) -> impl Iterator<Item = usize> {
        (0..FILTER_PROBE_COUNT).map(move |_| {
            // The keys of a bucket share their high bits; the product moves the low ones up.
            hash = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            scale_hash(hash, 8 * FILTER_BLOCK_BYTES as u64) as usize
        })
    }
}

impl<'a, Record: RunRecord> RunCursor<'a, Record> {
    fn new(run: &'a Run, hasher: &KeyHasher) -> io::Result<Self> {
        let mut cursor = Self { run, next_page: 0, records: VecDeque::new() };
        cursor.refill_records(hasher)?;
        Ok(cursor)
    }

    fn refill_records(&mut self, hasher: &KeyHasher) -> io::Result<()> {
        let page_count = self.run.descriptor.page_count;
        while self.records.is_empty() && self.next_page < page_count {
            let end = page_count.min(self.next_page + PAGES_PER_READ);
            let records =
                self.run.pages.read_values::<Vec<Record>>(self.next_page..end)?.into_iter();
            let records = records.flatten();
            self.records
                .extend(records.map(|record| (hasher.hash_bytes(record.get_key()), record)));
            self.next_page = end;
        }
        Ok(())
    }
}

/// Rewrites the pages in `directory` with other positions, and without the keys that get none. The
/// MACs stay as they are.
#[cfg(feature = "fault-injection")]
pub fn edit_runs(
    directory: &Path,
    edit_position: impl Fn(Position) -> Option<Position>,
) -> io::Result<()> {
    let disk = Disk::default();
    for name in disk.list_files(directory)?.iter().filter(|name| name.ends_with(KEYS_EXTENSION)) {
        // A running validator may have merged the run meanwhile.
        let Ok(mut bytes) = std::fs::read(directory.join(name)) else { continue };
        for record in bytes.as_chunks_mut::<{ RequestRecord::PAGE_BYTES + crate::MAC_BYTES }>().0 {
            let page = Vec::<RequestRecord>::deserialize(&mut &record[..])?.into_iter();
            let page: Vec<_> =
                page.filter_map(|(key, at)| Some((key, edit_position(at)?))).collect();
            page.serialize(&mut &mut record[..])?;
        }
        disk.open_random_access(&directory.join(name))?.write_at(&bytes, 0)?;
    }
    Ok(())
}

/// Maps `hash` to `0..bound`, preserving order.
fn scale_hash(hash: u64, bound: u64) -> u64 {
    ((u128::from(hash) * u128::from(bound)) >> 64) as u64
}
