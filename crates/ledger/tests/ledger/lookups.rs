//! Look-ups that start before a build, against a builder with a serial index in memory.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use kiravale_ledger::{
    BlockBuilder, FileFault, FileFaultGuard, FileOperation, IdQuery, LedgerBlock, LedgerReader,
    MemoryIndex, PendingCommit, RequestIndex, RequestLookup, SkipReason, StorageKey,
};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, ProvenKey};
use kiravale_types::stream::{StreamUpdate, Writers};
use kiravale_types::{
    Batch, BlockDraft, ChainState, Position, Request, RequestContent, RequestKey, SecretKey,
    Timestamp,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::repair::repair_ledger;
use crate::support::*;

const BUILDER_THREAD: &str = "test-builder";
const STEP_COUNT: usize = 700;

/// A ledger, and the reference that it must agree with.
struct Scenario {
    random: StdRng,
    test: TestLedger,
    key: StorageKey,
    /// It follows the commits, and is the source of repairs.
    peer: TestLedger,
    reference: (BlockBuilder, MemoryIndex),
    requests: Vec<Request>,
    batches: Vec<Batch>,
    /// The head and the uncommitted blocks, each with the drafts that lead to it.
    tree: Vec<(Arc<ChainState>, Vec<BlockDraft>)>,
    /// Each with the blocks of the reference.
    unappended: VecDeque<(PendingCommit, Vec<Arc<LedgerBlock>>)>,
    build_count: u64,
    lookups: Vec<(RequestKey, RequestLookup)>,
}

fn run_on_builder_thread(run: impl FnOnce() + Send + 'static) {
    thread::Builder::new().name(BUILDER_THREAD.to_owned()).spawn(run).unwrap().join().unwrap();
}

fn fail_index_reads(test: &TestLedger, thread_names: &'static [&'static str]) -> FileFaultGuard {
    let (path, operation) = (test.directory.path().join("index"), FileOperation::Read);
    FileFault { path, operation, call_indexes: 0..u64::MAX }.inject_in_threads(thread_names)
}

fn wait_for_lookups(reader: &LedgerReader, batch: &Batch) {
    let (sender, receiver) = mpsc::channel();
    if let Some(lookups) = reader.find_pending_lookups(batch) {
        lookups.add_callback(move || sender.send(()).unwrap());
        receiver.recv().unwrap();
    }
}

fn look_up_key(reader: &LedgerReader, key: RequestKey) -> RequestLookup {
    let (sender, receiver) = mpsc::channel();
    reader.start_request_lookups(vec![key], move |result| sender.send(result).unwrap());
    receiver.recv().unwrap().unwrap()[0]
}

fn append_commit((commit, expected): (PendingCommit, Vec<Arc<LedgerBlock>>)) {
    for (block, expected) in commit.append_blocks().unwrap().blocks.iter().zip(expected) {
        assert!(block.skipped == expected.skipped, "block {}", block.get_header().height);
    }
}

fn sign_append(number: u128, stream_number: u32) -> Request {
    let update = StreamUpdate::new(format!("@member-0/{stream_number}")).with_may_create();
    CONSORTIUM.sign_updates(0, &TestConsortium::build_content(number, b""), &[update])
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let test = TestLedger::new(0);
        Self {
            random: StdRng::seed_from_u64(seed),
            key: build_options().key,
            peer: TestLedger::new(0),
            reference: (BlockBuilder::new(CONSORTIUM.committee.clone()), MemoryIndex::default()),
            requests: vec![sign_record(0, 1)],
            batches: Vec::new(),
            tree: vec![(test.ledger.get_chain_state(), Vec::new())],
            unappended: VecDeque::new(),
            build_count: 0,
            lookups: Vec::new(),
            test,
        }
    }

    fn draw_request(&mut self) -> Request {
        let random = &mut self.random;
        let earlier = self.requests.choose(random).unwrap();
        let serial = self.requests.len() as u128;
        let number = match random.random_range(0..5) {
            0 => u128::from_be_bytes(earlier.get_key().request_id.0),
            1 => serial,
            2 => (serial + random.random_range(0..40)) << 80 | 7 << 76,
            _ => random.random::<u64>().into(),
        };
        let content = TestConsortium::build_content(number, b"");
        // Member 0 registers these keys at some point, so their member changes after a look-up.
        let new_key = SecretKey::from_seed([random.random_range(1..=serial / 150 + 1) as u8; 32]);
        let (ledger_id, client) = (CONSORTIUM.committee.get_ledger_id(), random.random_range(0..2));
        match random.random_range(0..24) {
            0 => {
                let member = "member-0".to_owned();
                let key = ProvenKey::prove_possession(&new_key, ledger_id, &member);
                let entry =
                    GovernanceEntry::Propose(GovernanceAction::RegisterClient { member, key });
                CONSORTIUM.sign_governance_entry(&CONSORTIUM.governance_keys[0], number, &entry)
            }
            1..4 => Request::sign(*ledger_id, &new_key, &content).unwrap(),
            4..6 => {
                let after = Some(earlier.get_key().request_id);
                CONSORTIUM.sign_request(client, &RequestContent { after, ..content })
            }
            6..9 => {
                let content = RequestContent { after: Some(earlier.compute_link()), ..content };
                CONSORTIUM.sign_request(client, &content).add_hint(earlier.get_key().request_id)
            }
            9..20 => {
                let name = format!("@member-0/{}", random.random_range(0..10 + serial / 10));
                let mut update = StreamUpdate::new(name).with_may_create();
                update.expected_version =
                    random.random_bool(0.2).then(|| random.random_range(0..4));
                update.writers = random.random_bool(0.3).then_some(Writers::Anyone);
                CONSORTIUM.sign_updates(client, &content, &[update])
            }
            _ => CONSORTIUM.sign_request(client, &content),
        }
    }

    fn receive_batch(&mut self) {
        let count = *[1, 2, 3, 5, 8].choose(&mut self.random).unwrap();
        // Some batches take several tasks.
        let count = if self.random.random_bool(0.02) { 140 } else { count };
        let requests = Vec::from_iter((0..count).map(|_| self.draw_request()));
        let batch = build_draft(&self.tree[0].0, &requests).batches.remove(0);
        let reader = self.test.ledger.get_reader();
        if self.random.random_bool(0.85) {
            reader.prefetch_batch(&batch);
        }
        if self.random.random_bool(0.7) {
            wait_for_lookups(&reader, &batch);
        }
        self.lookups.push((requests[0].get_key(), look_up_key(&reader, requests[0].get_key())));
        self.requests.extend(requests);
        self.batches.push(batch);
    }

    /// Builds on any block, from batches of any age, while another thread may append earlier commits.
    fn build_block(&mut self) {
        let (parent, mut drafts) = self.tree.choose(&mut self.random).unwrap().clone();
        let max_age = *[3, 10, 30, usize::MAX].choose(&mut self.random).unwrap();
        let batches = &self.batches[self.batches.len().saturating_sub(max_age)..];
        let batches = batches.sample(&mut self.random, 2).cloned().collect();
        // The inputs do not name these batches, so only the timestamp tells all drafts apart.
        self.build_count += 1;
        let timestamp = Timestamp(self.build_count);
        let draft = BlockDraft { batches, timestamp, ..build_draft(&parent, &[]) };
        let commits = self.unappended.drain(..self.random.random_range(0..=self.unappended.len()));
        let fault = fail_index_reads(&self.test, &[BUILDER_THREAD]);
        let state = thread::scope(|scope| {
            scope.spawn(|| commits.for_each(append_commit));
            self.test.ledger.build(&draft).unwrap().unwrap()
        });
        assert!(!fault.has_failed_call());
        let expected = self.reference.0.build(&draft, &self.reference.1).unwrap().unwrap();
        assert_eq!(state.header, expected.header);
        drafts.push(draft);
        self.tree.push((state, drafts));
    }

    fn commit_block(&mut self) {
        let (state, drafts) = self.tree.choose(&mut self.random).unwrap().clone();
        if drafts.is_empty() {
            return;
        }
        let head = certify_state(&state);
        drafts.iter().for_each(|draft| drop(self.peer.ledger.build(draft).unwrap()));
        self.peer.ledger.commit(&head).unwrap();
        let expected = self.reference.0.commit(&state.header).unwrap();
        expected.iter().for_each(|block| self.reference.1.insert_block(block));
        let commit = self.test.ledger.start_commit(&head).unwrap().unwrap();
        self.unappended.push_back((commit, expected));
        self.tree.retain(|(other, other_drafts)| {
            let next = other_drafts.get(drafts.len());
            other.head == state.head || next.is_some_and(|draft| draft.parent == state.head)
        });
        self.tree.iter_mut().for_each(|(_, other)| drop(other.drain(..drafts.len())));
    }

    fn append_commits(&mut self) {
        self.unappended.drain(..).for_each(append_commit);
    }

    /// An earlier result either gives the present answer, or none.
    fn resume_lookups(&mut self) {
        self.append_commits();
        let (reader, state) = (self.test.ledger.get_reader(), self.test.ledger.get_chain_state());
        let fault = fail_index_reads(&self.test, &[BUILDER_THREAD]);
        for (key, earlier) in &self.lookups {
            let query = IdQuery::new(*key, &state.registry);
            let expected = self.reference.1.find_position(query, &state.registry).unwrap();
            let lookup = reader.find_request_in_memory(key, Some(*earlier));
            assert_eq!(
                lookup.unwrap_or_else(|| look_up_key(&reader, *key)).get_position(),
                expected
            );
        }
        assert!(!fault.has_failed_call());
    }

    fn repair_segment(&mut self) {
        self.append_commits();
        let byte_count = self.test.ledger.get_reader().get_byte_count();
        if byte_count > 0 {
            self.test.ledger.get_syncer().sync().unwrap();
            flip_stream_byte(self.test.directory.path(), self.random.random_range(0..byte_count));
            assert!(repair_ledger(&self.test.ledger, &self.peer) > 0);
        }
    }

    fn replace_key(&mut self) {
        self.append_commits();
        self.key = self.key.derive_key("next", &());
        self.test.ledger.get_syncer().replace_key(&self.key).unwrap();
    }

    fn run_step(&mut self) {
        match self.random.random_range(0..200) {
            0 => self.repair_segment(),
            1 => self.replace_key(),
            2..10 => self.resume_lookups(),
            10..80 => self.receive_batch(),
            80..150 => self.build_block(),
            _ => self.commit_block(),
        }
    }
}

#[test]
fn early_lookups_build_the_blocks_of_a_serial_index() {
    for seed in 0..6 {
        run_on_builder_thread(move || {
            println!("seed {seed}");
            let mut scenario = Scenario::new(seed);
            scenario.receive_batch();
            (0..STEP_COUNT).for_each(|_| scenario.run_step());
            scenario.resume_lookups();
            // Eight checkpoints start a merge.
            let byte_count = scenario.test.ledger.get_reader().get_byte_count();
            assert!(byte_count > 12 * build_options().checkpoint_interval_bytes, "{byte_count}");
        });
    }
}

/// Returns a ledger whose streams `0..100` and ids `1..=100` are all in runs.
fn create_stored_streams() -> TestLedger {
    let mut test = TestLedger::new(0);
    let requests = Vec::from_iter((0..100).map(|index| sign_append(u128::from(index) + 1, index)));
    let state = test.ledger.build(&build_draft(&test.ledger.get_chain_state(), &requests));
    test.ledger.commit(&certify_state(&state.unwrap().unwrap())).unwrap();
    test.reopen_ledger()
}

#[test]
fn a_prefetched_batch_needs_no_read_after_a_checkpoint() {
    run_on_builder_thread(|| {
        let mut test = create_stored_streams();
        let requests = [sign_append(1000, 7), sign_append(8, 8), sign_append(1001, 99)];
        let batch = build_draft(&test.ledger.get_chain_state(), &requests).batches.remove(0);
        test.ledger.get_reader().prefetch_batch(&batch);
        wait_for_lookups(&test.ledger.get_reader(), &batch);
        // This block fills a memtable, and changes stream 7.
        let fillers = Vec::from_iter((2000..2030).map(|number| sign_append(number, 7)));
        let state = test.ledger.build(&build_draft(&test.ledger.get_chain_state(), &fillers));
        let state = state.unwrap().unwrap();
        test.ledger.commit(&certify_state(&state)).unwrap();

        let _fault = fail_index_reads(&test, &[BUILDER_THREAD, "ledger-lookup"]);
        let draft = BlockDraft { batches: vec![batch], ..build_draft(&state, &[]) };
        let state = test.ledger.build(&draft).unwrap().unwrap();
        let block = test.ledger.commit(&certify_state(&state)).unwrap().remove(0);
        let versions = Vec::from_iter(block.iter_stream_states().map(|(_, it)| it.version.0));
        assert_eq!(versions, [32, 2]);
        assert_eq!(block.skipped[0].reason, SkipReason::Duplicate(Position(7)));
    });
}

#[test]
fn a_failed_prefetch_is_no_absence() {
    let mut test = create_stored_streams();
    let draft = build_draft(&test.ledger.get_chain_state(), &[sign_append(8, 8)]);
    let fault = fail_index_reads(&test, &["ledger-lookup"]);
    test.ledger.get_reader().prefetch_batch(&draft.batches[0]);
    wait_for_lookups(&test.ledger.get_reader(), &draft.batches[0]);
    assert!(fault.has_failed_call());
    test.ledger.build(&draft).unwrap_err();
    drop(fault);
    let state = test.ledger.build(&draft).unwrap().unwrap();
    assert_eq!(state.header.entry_count, 100);
}

/// The device may deliver a page before the read that requested it returns, so one attempt proves nothing.
#[test]
#[cfg(target_os = "linux")]
fn a_cached_read_of_an_evicted_entry_would_block() {
    use rustix::io::{Errno, ReadWriteFlags, preadv2};
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut ledger = open_ledger(directory.path(), build_options());
    commit_blocks(&mut ledger, 20);
    ledger.get_syncer().sync().unwrap();
    let (reader, head) = (ledger.get_reader(), ledger.get_head().unwrap());
    let expected = reader.read_certificate(Position(0), &head).unwrap();
    let segment = std::fs::File::open(get_segment_path(directory.path(), 0)).unwrap();
    let probe = preadv2(&segment, &mut [io::IoSliceMut::new(&mut [0])], 0, ReadWriteFlags::NOWAIT);
    let is_refused = |_| {
        rustix::fs::fadvise(&segment, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        let result = reader.try_read_certificate(Position(0), &head);
        assert_eq!(reader.read_certificate(Position(0), &head).unwrap(), expected);
        let result = result.inspect(|certificate| assert_eq!(*certificate, expected));
        result.inspect_err(|error| assert_eq!(error.kind(), io::ErrorKind::WouldBlock)).is_err()
    };
    assert!((0..1000).any(is_refused) || probe == Err(Errno::OPNOTSUPP));
}
