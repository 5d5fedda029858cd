//! One client and three servers on loopback, with blocks larger than a range.

mod certificate_gaps;
mod frozen_format;
mod later_sets;
mod pipelining;
mod sharing;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use kiravale_consensus::Event;
use kiravale_consensus::Status;
use kiravale_ledger::{Ledger, LedgerOptions, RangeHeader, VerifiedRange};
use kiravale_network::{FrameHandler, Membership, PROTOCOL_VERSION, Peer};
use kiravale_types::ValidatorIndex;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::GovernanceEntry;
use kiravale_types::merkle::Frontier;
use kiravale_types::{
    Batch, BatchHeader, Block, BlockDraft, BlockInputs, Committee, Digest, Entry, Epoch, Header,
    Incarnation, MemberId, PublicKey, SecretKey, Timestamp,
};
use tokio::net::TcpListener;

use super::chunk::{ChunkContent, ChunkVerdict};
use super::*;
use crate::common::core_handle::QueuedEvent;
use crate::common::membership::OwnMembership;
use crate::storage::ledger_thread::LedgerCommand;

/// It only turns a hang into a failure.
pub(crate) const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const PAYLOAD_BYTES: usize = 100_000;
/// The entries of each block. The large blocks exceed [`RANGE_BYTES`].
const ENTRY_COUNTS: [u64; 5] = [1, 400, 2, 400, 1];
const SOURCES: [ValidatorIndex; 3] = [ValidatorIndex(0), ValidatorIndex(1), ValidatorIndex(2)];

/// Rewrites a response of the nearest source, or drops it.
type ResponseFilter = fn(Response) -> Option<Response>;

struct CountingHandler {
    router: CatchUp,
    /// By sender.
    received_bytes: Arc<[AtomicU64; 4]>,
    filter: ResponseFilter,
}

struct TestNetwork {
    nodes: Vec<(Transport, watch::Sender<CatchUpGoal>, Arc<Requester>)>,
    core: CoreHandle,
    ledger_queue: Arc<LedgerQueue>,
    received_bytes: Arc<[AtomicU64; 4]>,
}

struct Transfer {
    ledger_bytes: u64,
    sent_bytes: [u64; 3],
    excluded_sources: Vec<ValidatorIndex>,
    convicted_sources: BTreeSet<ValidatorIndex>,
}

impl FrameHandler for CountingHandler {
    async fn handle_frames(&self, peer: Peer, _: Channel, frames: Vec<Bytes>) {
        let peer = ValidatorIndex(peer.member.unwrap().0);
        for mut frame in frames {
            self.received_bytes[peer.as_usize()].fetch_add(frame.len() as u64, Ordering::Relaxed);
            if peer == SOURCES[0]
                && let BulkMessage::Response { request_id, response } = decode(&frame).unwrap()
            {
                let Some(response) = (self.filter)(response) else { continue };
                frame = response.encode_frame(request_id);
            }
            self.router.route_frame(MemberId(peer.0), &frame).unwrap();
        }
    }

    fn handle_connected(&self, _: Peer, _: Channel) {}
}

fn commit_block(
    fixture: &TestConsortium,
    ledger: &mut Ledger,
    entry_count: u64,
    payload_bytes: usize,
) {
    let draft = build_draft(fixture, ledger, entry_count, payload_bytes);
    commit_draft(fixture, ledger, &draft);
}

fn build_draft(
    fixture: &TestConsortium,
    ledger: &Ledger,
    entry_count: u64,
    payload_bytes: usize,
) -> BlockDraft {
    let parent = ledger.get_chain_state();
    let sign_batch = |position: u64| {
        let content = TestConsortium::build_content(position.into(), &vec![7; payload_bytes]);
        let header = BatchHeader {
            owner: MemberId(0),
            incarnation: Incarnation::default(),
            sequence: position,
            parent: Digest::ZERO,
            clearance_head: Digest::ZERO,
        };
        let (ledger_id, key) = (fixture.committee.get_ledger_id(), &fixture.validator_keys[0]);
        Batch::sign(header, &[fixture.sign_request(0, &content)], ledger_id, key)
    };
    let first_position = parent.header.entry_count;
    let batches: Vec<_> = (first_position..first_position + entry_count).map(sign_batch).collect();
    let tips = vec![*batches[batches.len() - 1].get_id()];
    BlockDraft {
        parent: parent.head,
        epoch: Epoch(0),
        timestamp: Timestamp(1000 + parent.header.height.0),
        inputs: BlockInputs { tips, ..BlockInputs::default() },
        batches,
        voted_hash: None,
    }
}

fn commit_draft(fixture: &TestConsortium, ledger: &mut Ledger, draft: &BlockDraft) {
    let state = ledger.build(draft).unwrap().unwrap();
    ledger.commit(&Arc::new(fixture.certify_header(state.header))).unwrap();
}

fn open_temporary_ledger(fixture: &TestConsortium) -> (Ledger, tempfile::TempDir) {
    let (directory, committee) = (tempfile::tempdir().unwrap(), fixture.committee.clone());
    (Ledger::open(directory.path(), committee, LedgerOptions::default()).unwrap(), directory)
}

fn falsify_chunk(response: Response) -> Option<Response> {
    match response {
        Response::Chunk(chunk) => {
            let mut bytes = encode(&chunk);
            bytes[PAYLOAD_BYTES / 2] ^= 1;
            Some(Response::Chunk(decode(&bytes).unwrap()))
        }
        other => Some(other),
    }
}

fn create_transport(committee: Arc<Committee>, key: &SecretKey) -> Transport {
    let membership = Membership { committee, key: key.clone(), is_voter: true };
    Transport::new(membership, std::num::NonZeroU32::MAX)
}

/// Returns once all validators are connected.
async fn connect_nodes(
    fixture: &TestConsortium,
    readers: [LedgerReader; 4],
    filter: ResponseFilter,
    #[cfg_attr(not(feature = "fault-injection"), expect(unused_variables))] is_lying: bool,
) -> TestNetwork {
    let (mut listeners, mut genesis) = (Vec::new(), fixture.genesis.clone());
    for member in &mut genesis.members {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        member.validator.peer_address = listener.local_addr().unwrap().to_string();
        listeners.push(listener);
    }
    let received_bytes = Arc::<[AtomicU64; 4]>::default();
    let ledger_queue = Arc::new(LedgerQueue::default());
    let (mut nodes, core) = (Vec::new(), CoreHandle::new(Default::default()));
    for (own_index, listener) in fixture.committee.iter_validators().zip(listeners) {
        let transport = create_transport(
            Arc::new(Committee::new(&genesis)),
            &fixture.validator_keys[own_index.as_usize()],
        );
        transport.set_listener(Some(listener));
        let goal = watch::Sender::new(CatchUpGoal::default());
        let router = CatchUp::new(CatchUpContext {
            runtime: tokio::runtime::Handle::current(),
            membership: OwnMembership::create_receiver(
                &fixture.committee,
                &fixture.validator_keys[own_index.as_usize()],
            ),
            core: core.clone(),
            transport: transport.clone(),
            reader: readers[own_index.as_usize()].clone(),
            ledger_queue: ledger_queue.clone(),
            #[cfg(feature = "fault-injection")]
            faults: watch::channel(FaultSettings {
                corrupt_catch_up_percent: if is_lying && own_index == SOURCES[0] {
                    100.0
                } else {
                    0.0
                },
                ..Default::default()
            })
            .1,
        });
        tokio::spawn(router.start_downloads(None, goal.subscribe()));
        nodes.push((transport.clone(), goal, router.requester.borrow().clone()));
        let handler = CountingHandler { router, received_bytes: received_bytes.clone(), filter };
        tokio::spawn(transport.run(handler));
    }
    let is_connected = |transport: &Transport| {
        transport.get_connected_peers(Channel::Bulk, &fixture.committee).len() == SOURCES.len()
    };
    let connect = async {
        while !nodes.iter().all(|(transport, ..)| is_connected(transport)) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, connect).await.unwrap();
    TestNetwork { nodes, core, ledger_queue, received_bytes }
}

/// Copies the ledger of the sources to validator 3.
async fn run_transfer(filter: ResponseFilter, is_lying: bool) -> Transfer {
    let fixture = TestConsortium::new(4, 1);
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [mut source, mut destination] = directories.each_ref().map(|directory| {
        let (committee, options) = (fixture.committee.clone(), LedgerOptions::default());
        Ledger::open(directory.path(), committee, options).unwrap()
    });
    ENTRY_COUNTS
        .into_iter()
        .for_each(|count| commit_block(&fixture, &mut source, count, PAYLOAD_BYTES));
    let (ledger_bytes, target_height) = source.get_reader().get_stream_end();
    assert!(ledger_bytes > 2 * RANGE_BYTES);

    let readers = [&source, &source, &source, &destination].map(Ledger::get_reader);
    let TestNetwork { nodes, core, ledger_queue, received_bytes } =
        connect_nodes(&fixture, readers, filter, is_lying).await;
    let (_, goal, requester) = &nodes[3];
    goal.send_replace(CatchUpGoal {
        target_height,
        is_target_final: false,
        sources: SOURCES.to_vec(),
    });

    let import = tokio::task::spawn_blocking(move || {
        while destination.get_reader().get_byte_count() < ledger_bytes {
            let deadline = std::time::Instant::now() + TEST_TIMEOUT;
            let Some(LedgerCommand::Import(range, reply)) = ledger_queue.take_first(Some(deadline))
            else {
                panic!("no import within {TEST_TIMEOUT:?}");
            };
            let _ = reply.send(destination.import_range(*range).is_ok());
        }
        destination.get_chain_state()
    });
    assert_eq!(import.await.unwrap(), source.get_chain_state());
    let is_excluded = |source: &ValidatorIndex| requester.lock_selector().is_excluded(*source);
    let events = core.inbox.take_all(Some(std::time::Instant::now())).unwrap().into_iter();
    let (progress_events, events): (Vec<_>, Vec<_>) =
        events.partition(|queued| matches!(queued.event, Event::DownloadAdvanced));
    assert!(!progress_events.is_empty());
    let convict_source = |queued: QueuedEvent| match queued.event {
        Event::Evidence(evidence) => {
            let key = evidence.verify(&fixture.committee).map(|_| evidence.accused).unwrap();
            fixture.committee.find_validator(&key).unwrap()
        }
        event => panic!("unexpected {event:?}"),
    };
    Transfer {
        convicted_sources: events.into_iter().map(convict_source).collect(),
        ledger_bytes,
        sent_bytes: SOURCES.map(|source| received_bytes[source.as_usize()].load(Ordering::Relaxed)),
        excluded_sources: SOURCES.into_iter().filter(is_excluded).collect(),
    }
}

impl Transfer {
    #[track_caller]
    fn assert_total_below(&self, ledger_percent: u64) {
        let (total_bytes, ledger_bytes) = (self.sent_bytes.iter().sum::<u64>(), self.ledger_bytes);
        let limit = ledger_bytes * ledger_percent / 100;
        assert!(total_bytes < limit, "sent {total_bytes} bytes for a ledger of {ledger_bytes}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn downloads_large_blocks_once_from_several_sources() {
    let transfer = run_transfer(Some, false).await;
    transfer.assert_total_below(105);
    assert!(transfer.sent_bytes.iter().all(|&byte_count| byte_count >= CHUNK_BYTES));
    assert!(transfer.excluded_sources.is_empty() && transfer.convicted_sources.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stalled_source_costs_only_its_own_chunks() {
    let filter = |response| (!matches!(response, Response::Chunk(_))).then_some(response);
    run_transfer(filter, false).await.assert_total_below(150);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn does_not_download_an_inflated_range() {
    let filter = |mut response| {
        if let Response::Header { header, .. } = &mut response {
            header.byte_count = 1 << 30;
        }
        Some(response)
    };
    run_transfer(filter, false).await.assert_total_below(105);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn excludes_only_the_source_of_unsigned_false_chunks() {
    let transfer = run_transfer(falsify_chunk, false).await;
    assert_eq!(transfer.excluded_sources, [SOURCES[0]]);
    assert!(transfer.convicted_sources.is_empty());
}

#[cfg(feature = "fault-injection")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_false_chunk_with_a_receipt_is_evidence_against_its_source() {
    let transfer = run_transfer(Some, true).await;
    assert_eq!(transfer.excluded_sources, [SOURCES[0]]);
    assert_eq!(transfer.convicted_sources, [SOURCES[0]].into());
}

#[test]
fn no_changed_byte_of_a_chunk_is_certified_or_convicts_its_source() {
    let (fixture, directory) = (TestConsortium::new(4, 1), tempfile::tempdir().unwrap());
    let (committee, options) = (&fixture.committee, LedgerOptions::default());
    let mut ledger = Ledger::open(directory.path(), committee.clone(), options).unwrap();
    commit_block(&fixture, &mut ledger, 3, 10);
    let content =
        ChunkContent::read(&ledger.get_reader(), Position(1), 2, (0, Digest::ZERO)).unwrap();
    let bytes = encode(&content.sign(committee.get_ledger_id(), &fixture.validator_keys[0]));
    let judge_bytes = |bytes: &[u8]| {
        let chunk = decode::<EncodedChunk>(bytes).ok()?;
        Some(chunk.decode(SOURCES[0], Position(1)..Position(3), None)?.judge_source(committee))
    };
    assert!(matches!(judge_bytes(&bytes), Some(ChunkVerdict::Certified)));
    for (offset, mask) in (0..bytes.len()).flat_map(|offset| [(offset, 1), (offset, 0x80)]) {
        let mut changed = bytes.clone();
        changed[offset] ^= mask;
        let verdict = judge_bytes(&changed);
        assert!(matches!(verdict, None | Some(ChunkVerdict::Wrong(None))), "offset {offset}");
    }
}

/// Returns a governance entry that no block of this release can hold.
pub(crate) fn sign_refused_entry(fixture: &TestConsortium) -> kiravale_types::Request {
    let entry = GovernanceEntry::Match { height: Height(0), head: Digest::ZERO };
    fixture.sign_governance_entry(&SecretKey::generate(), 0, &entry)
}

/// Returns a ledger's first blocks, with one of `requests` in each and one certificate for all.
pub(crate) fn certify_range(
    fixture: &TestConsortium,
    requests: &[kiravale_types::Request],
) -> VerifiedRange {
    certify_blocks(fixture, &requests.iter().map(Some).collect::<Vec<_>>())
}

/// Like [`certify_range`], with an empty block for each `None` in `requests`.
fn certify_blocks(
    fixture: &TestConsortium,
    requests: &[Option<&kiravale_types::Request>],
) -> VerifiedRange {
    let (parent, inputs) = (Header::new_genesis(&fixture.committee), BlockInputs::default());
    let (mut header, mut frontier) = (parent, Frontier::default());
    let (mut blocks, mut byte_count) = (Vec::new(), 0);
    for request in requests {
        let height = header.height.next();
        let leaf = request.map(|request| Entry::hash_leaf(height, header.timestamp, request));
        frontier.append_leaves(Vec::from_iter(leaf));
        header = Header {
            height,
            parent: header.compute_hash(),
            inputs_digest: inputs.compute_digest(),
            entry_count: header.entry_count + u64::from(request.is_some()),
            tree_root: frontier.compute_root(),
            ..header
        };
        let block = Block { header, inputs: inputs.clone() };
        let request_bytes = request.map_or(0, |request| request.as_bytes().len());
        byte_count += (size_of::<u64>() + encode(&block).len() + request_bytes) as u64;
        blocks.push(block);
    }
    let (frontier_hashes, heads) = (Vec::new(), vec![Arc::new(fixture.certify_header(header))]);
    let range = RangeHeader { start_offset: 0, byte_count, parent, frontier_hashes, blocks, heads };
    range
        .verify(&fixture.committee)
        .unwrap()
        .attach_entries(requests.iter().flatten().copied().cloned())
        .unwrap()
}

#[tokio::test]
async fn a_follower_is_served_in_every_protocol_version_since_the_format_froze() {
    let (fixture, directory) = (TestConsortium::new(4, 1), tempfile::tempdir().unwrap());
    let (committee, key) = (fixture.committee.clone(), fixture.validator_keys[0].get_public_key());
    let mut ledger = Ledger::open(directory.path(), committee, LedgerOptions::default()).unwrap();
    ledger.import_range(certify_blocks(&fixture, &[None; 2])).unwrap();
    let responder = spawn_responder(&fixture, &ledger, &CoreHandle::new(Default::default()));
    let request = build_header_request(0);
    let count_blocks = |frame| count_served_blocks(&responder, key, frame);
    assert_eq!(count_blocks(encode(&request)[size_of::<u16>()..].to_vec()).await, None);
    for (version, expected) in (3..).zip([None, Some(2), Some(2)]) {
        assert_eq!(
            count_blocks(encode(&Request { protocol_version: version, ..request })).await,
            expected
        );
    }
}

fn spawn_responder(fixture: &TestConsortium, ledger: &Ledger, core: &CoreHandle) -> Arc<Responder> {
    let (committee, key) = (fixture.committee.clone(), &fixture.validator_keys[0]);
    let context = CatchUpContext {
        transport: create_transport(fixture.committee.clone(), &fixture.validator_keys[0]),
        membership: OwnMembership::create_receiver(&committee, key),
        core: core.clone(),
        runtime: tokio::runtime::Handle::current(),
        reader: ledger.get_reader(),
        ledger_queue: Arc::default(),
        #[cfg(feature = "fault-injection")]
        faults: watch::channel(FaultSettings::default()).1,
    };
    CatchUp::new(context).get_responder()
}

fn build_header_request(start_offset: u64) -> Request {
    let query = Query::Header { start_offset, byte_count: RANGE_BYTES };
    Request {
        protocol_version: PROTOCOL_VERSION,
        set_number: 0,
        request_id: 7,
        timeout_ms: u32::MAX,
        recent_head: Digest::ZERO,
        query,
    }
}

async fn count_served_blocks(
    responder: &Arc<Responder>,
    key: PublicKey,
    frame: Vec<u8>,
) -> Option<usize> {
    let answer = responder.answer_follower(key, &frame).await.ok()?;
    let Response::Header { header, .. } = decode(&answer).unwrap() else { return Some(0) };
    Some(header.blocks.len())
}

#[test]
fn a_peer_that_downloads_is_a_source_only_of_the_blocks_that_it_has() {
    let build_peer =
        |height| kiravale_consensus::PeerStatus { height: Height(height), ..Default::default() };
    let status = Status { peers: [300, 990, 1000].map(build_peer).into(), ..Status::default() };
    let goal = CatchUpGoal {
        target_height: Height(1000),
        is_target_final: false,
        sources: SOURCES.into(),
    };
    assert_eq!(goal.list_holders(&status, Height(300)), SOURCES);
    for height in [301, 1005] {
        assert_eq!(goal.list_holders(&status, Height(height)), SOURCES[1..]);
    }
}
