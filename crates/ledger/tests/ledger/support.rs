//! A ledger with sizes so small that a few blocks span segments, checkpoints and merges.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use kiravale_ledger::{
    Corruption, Ledger, LedgerBlock, LedgerOptions, LedgerSource, RangeHeader, StorageKey,
    VerifiedRange,
};
use kiravale_types::fixtures::{TestConsortium, verify_range_proof};
use kiravale_types::{
    Batch, BatchHeader, BlockDraft, BlockInputs, CertifiedHead, ChainState, Digest, Entry, Epoch,
    Header, Incarnation, MemberId, Position, Request, Timestamp,
};
use tempfile::TempDir;

pub use crate::file_editor::list_files;

pub const SEGMENT_BYTES: u64 = 4096;
/// The manifest begins with two head slots of this length.
pub const SLOT_BYTES: usize = 20_480;
pub const CLIENT_COUNT: usize = 3;

pub static CONSORTIUM: LazyLock<TestConsortium> =
    LazyLock::new(|| TestConsortium::new(4, CLIENT_COUNT));

pub struct TestLedger {
    pub ledger: Ledger,
    pub directory: TempDir,
    /// Every block that [`TestLedger::commit_blocks`] committed.
    pub blocks: Vec<Arc<LedgerBlock>>,
}

pub fn build_options() -> LedgerOptions {
    LedgerOptions {
        key: StorageKey::new(&CONSORTIUM.validator_keys[0], CONSORTIUM.committee.get_ledger_id()),
        segment_bytes: SEGMENT_BYTES,
        certificate_interval_bytes: 2000,
        checkpoint_interval_bytes: 5000,
        cache_bytes: 3000,
        // One-block filters stay in memory, and larger ones are read from disk.
        filter_cache_bytes: 256,
        ..LedgerOptions::default()
    }
}

/// Uses tmpfs where there is one, because the tests call fsync thousands of times.
pub fn create_directory() -> TempDir {
    TempDir::with_prefix_in("ledger-test-", "/dev/shm").or_else(|_| TempDir::new()).unwrap()
}

pub fn open_ledger(directory: &Path, options: LedgerOptions) -> Ledger {
    Ledger::open(directory, CONSORTIUM.committee.clone(), options).unwrap()
}

pub fn open_source(directory: &Path) -> LedgerSource {
    LedgerSource::open(directory, CONSORTIUM.committee.clone()).unwrap()
}

/// Edits the content of a head slot of the manifest and, with `has_checksum`, recomputes its checksum.
pub fn edit_head_slot(
    directory: &Path,
    index: usize,
    has_checksum: bool,
    edit: impl FnOnce(&mut [u8]),
) {
    let mut bytes = fs::read(directory.join("manifest")).unwrap();
    let slot = &mut bytes[index * SLOT_BYTES..];
    let end = 4 + u32::from_le_bytes(*slot.first_chunk().unwrap()) as usize;
    edit(&mut slot[4..end]);
    if has_checksum {
        let checksum = crc32fast::hash(&slot[..end]) ^ index as u32;
        slot[end..][..4].copy_from_slice(&checksum.to_le_bytes());
    }
    fs::write(directory.join("manifest"), bytes).unwrap();
}

/// Replaces the manifest by the authentic one of an empty ledger, which has no copy of any sector.
pub fn reset_manifest(directory: &Path) {
    let (empty, _) = TestLedger::new(0).close_ledger();
    fs::copy(empty.path().join("manifest"), directory.join("manifest")).unwrap();
}

pub fn sign_record(client_index: usize, number: u128) -> Request {
    CONSORTIUM.sign_request(client_index, &TestConsortium::build_content(number, b"payload"))
}

/// Returns the request that [`TestLedger`] records at `position`. The ids are in no order.
pub fn sign_request_at(position: u64) -> Request {
    let number = u128::from(position.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    sign_record(position as usize % CLIENT_COUNT, number)
}

pub fn build_draft(parent: &ChainState, requests: &[Request]) -> BlockDraft {
    let header = BatchHeader {
        owner: MemberId(0),
        incarnation: Incarnation::default(),
        sequence: parent.header.height.0,
        parent: Digest::ZERO,
        clearance_head: Digest::ZERO,
    };
    let ledger_id = CONSORTIUM.committee.get_ledger_id();
    let batch = Batch::sign(header, requests, ledger_id, &CONSORTIUM.validator_keys[0]);
    BlockDraft {
        parent: parent.head,
        epoch: Epoch(0),
        timestamp: Timestamp(1000 + parent.header.height.0),
        inputs: BlockInputs { tips: vec![*batch.get_id()], ..BlockInputs::default() },
        batches: vec![batch],
        voted_hash: None,
    }
}

/// Returns `draft`, a first block that has `header` under the newest rules, as voted under `protocol`.
pub fn force_protocol(draft: BlockDraft, header: Header, protocol: u16) -> BlockDraft {
    let inputs_digest = draft.inputs.compute_protocol_digest(protocol);
    BlockDraft { voted_hash: Some(Header { inputs_digest, ..header }.compute_hash()), ..draft }
}

pub fn certify_state(state: &ChainState) -> Arc<CertifiedHead> {
    Arc::new(CONSORTIUM.certify_header(state.header))
}

/// Builds the next block of the one chain that all tests share. It has 0 to 4 entries.
pub fn build_next_block(ledger: &mut Ledger, parent: &ChainState) -> Arc<ChainState> {
    let first = parent.header.entry_count;
    let positions = first..first + (parent.header.height.0 + 1) % 5;
    let requests: Vec<_> = positions.map(sign_request_at).collect();
    ledger.build(&build_draft(parent, &requests)).unwrap().unwrap()
}

/// Commits `block_count` blocks, most of them alone and some in pairs.
pub fn commit_blocks(ledger: &mut Ledger, block_count: u64) -> Vec<Arc<LedgerBlock>> {
    let mut state = ledger.get_chain_state();
    let mut blocks = Vec::new();
    for remaining_count in (0..block_count).rev() {
        state = build_next_block(ledger, &state);
        if remaining_count % 3 != 1 {
            blocks.extend(ledger.commit(&certify_state(&state)).unwrap());
        }
    }
    blocks
}

/// Checks every read of `ledger` against `blocks`, which must be exactly its blocks.
pub fn assert_contents(ledger: &Ledger, blocks: &[Arc<LedgerBlock>]) {
    let reader = ledger.get_reader();
    let Some(last) = blocks.last() else { return assert_eq!(reader.get_head(), None) };
    let head = reader.get_head().unwrap();
    assert_eq!(head.header, *last.get_header());
    assert_eq!(ledger.get_chain_state().head, last.hash);
    head.verify(&CONSORTIUM.committee).unwrap();
    let entries: Vec<_> = blocks.iter().flat_map(|block| block.iter_entries()).collect();
    for entry in &entries {
        let certificate = reader.read_certificate(entry.position, &head).unwrap().unwrap();
        assert_eq!(certificate.entry, *entry);
        certificate.verify_inclusion().unwrap();
        let position = reader.find_request(&entry.request.get_key(), &head.header).unwrap();
        assert_eq!(position, Some(entry.position));
    }
    let range = reader.read_range(Position(0), u64::MAX, u64::MAX, &head.header).unwrap();
    assert_eq!(range.entries, entries);
    assert_range_proof(&range.entries, &range.proof, &head);
}

pub fn assert_range_proof(entries: &[Entry], proof: &[Digest], head: &CertifiedHead) {
    let leaves: Vec<_> = entries.iter().map(Entry::compute_leaf_hash).collect();
    let (start, header) = (entries[0].position.0, &head.header);
    assert!(verify_range_proof(&leaves, start, proof, header.entry_count, &header.tree_root));
}

pub fn download_range(
    source: &TestLedger,
    offset: u64,
    length: u64,
) -> Option<(RangeHeader, Vec<Request>)> {
    let reader = source.ledger.get_reader();
    let header = reader.export_range(offset, length).unwrap()?;
    let (positions, head) = (header.get_positions(), header.get_head().header);
    let count = positions.end.0 - positions.start.0;
    let entries = reader.read_range(positions.start, count, u64::MAX, &head).unwrap().entries;
    Some((header.into_header(), entries.into_iter().map(|entry| entry.request).collect()))
}

pub fn verify_range(
    (header, requests): (RangeHeader, Vec<Request>),
) -> Result<VerifiedRange, Corruption> {
    header.verify(&CONSORTIUM.committee)?.attach_entries(requests.into_iter())
}

pub fn fetch_range(source: &TestLedger, offset: u64, length: u64) -> VerifiedRange {
    let (header, requests) = download_range(source, offset, length).unwrap();
    let header = header.verify(source.ledger.get_committee()).unwrap();
    header.attach_entries(requests.into_iter()).unwrap()
}

pub fn copy_directory(source: &Path) -> TempDir {
    let copy = create_directory();
    for path in list_files(source) {
        fs::create_dir_all(copy.path().join(&path).parent().unwrap()).unwrap();
        fs::copy(source.join(&path), copy.path().join(&path)).unwrap();
    }
    copy
}

pub fn get_segment_path(directory: &Path, index: u64) -> PathBuf {
    directory.join(format!("segments/{index:08}.segment"))
}

pub fn read_stream(directory: &Path) -> Vec<u8> {
    (0..).map_while(|index| fs::read(get_segment_path(directory, index)).ok()).flatten().collect()
}

pub fn flip_byte(path: &Path, offset: u64) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset as usize] ^= 1;
    fs::write(path, bytes).unwrap();
}

pub fn flip_stream_byte(directory: &Path, offset: u64) {
    flip_byte(&get_segment_path(directory, offset / SEGMENT_BYTES), offset % SEGMENT_BYTES);
}

impl TestLedger {
    pub fn new(block_count: u64) -> Self {
        Self::with_options(block_count, build_options())
    }

    pub fn with_options(block_count: u64, options: LedgerOptions) -> Self {
        let directory = create_directory();
        let ledger = open_ledger(directory.path(), options);
        let mut test = Self { ledger, directory, blocks: Vec::new() };
        test.commit_blocks(block_count);
        test
    }

    pub fn commit_blocks(&mut self, block_count: u64) {
        self.blocks.extend(commit_blocks(&mut self.ledger, block_count));
    }

    /// Drops the ledger without a sync, which leaves the files as SIGKILL does.
    pub fn close_ledger(self) -> (TempDir, Vec<Arc<LedgerBlock>>) {
        drop(self.ledger);
        (self.directory, self.blocks)
    }

    pub fn reopen_ledger(self) -> Self {
        let (directory, blocks) = self.close_ledger();
        Self { ledger: open_ledger(directory.path(), build_options()), directory, blocks }
    }
}
