//! F3, F6 and F7 on one core, whose peers fill a lane or report extreme values.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{
    Action, Announcement, Backlogs, BftProposal, Config, Event, FetchItem, FlowReport, Heartbeat,
    LinkRates, Message, Now, Parameters, Recipient, Record, RecoveredState, RelayHeader,
    StateRecord, Validator,
};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::limits::DEFAULT_LANE_QUOTA_BYTES;
use kiravale_types::{
    Batch, BatchHeader, BatchId, Block, BlockInputs, CertifiedHead, ChainState, Digest, Epoch,
    Header, Height, Incarnation, MemberId, RelayAssignment, Timestamp, ValidatorIndex, View, Vote,
    VoteKind,
};

const NONCE: [u8; 16] = [1; 16];
const OWNER: ValidatorIndex = ValidatorIndex(1);
/// More than a lane and its reserve hold.
const FULL_LANE_BATCH_COUNT: usize = 1100;

#[test]
fn restored_batches_of_no_block_are_evicted_for_a_proposal() {
    let consortium = TestConsortium::new(4, 0);
    let batches = sign_chain(&consortium, 9, FULL_LANE_BATCH_COUNT);
    let mut core = Core::start(consortium, None, batches.into_iter().map(Record::Batch).collect());
    let parent = core.genesis.header;
    assert!(core.is_proposed_batch_admitted(parent, View(1)));
}

#[test]
fn batches_of_a_built_block_are_evicted_only_after_a_conflicting_commit() {
    let consortium = TestConsortium::new(4, 0);
    let genesis = ChainState::new_genesis(&consortium.committee);
    let batches = sign_chain(&consortium, 9, FULL_LANE_BATCH_COUNT);
    let block = build_block(genesis.header, &batches[FULL_LANE_BATCH_COUNT - 1]);
    let header = Header { inputs_digest: Digest::ZERO, ..block.header };
    let records = batches.into_iter().map(Record::Batch);
    let records = records.chain([Record::State(StateRecord::Block(block))]);
    let mut core = Core::start(consortium, None, records.collect());
    assert!(!core.is_proposed_batch_admitted(genesis.header, View(1)));
    assert!(!core.validator.get_diagnostics().branch_counts.contains_key("batch_evicted"));

    let head = core.consortium.certify_header(header);
    let state = ChainState { header, head: header.compute_hash(), ..genesis };
    core.run_step([Event::CaughtUp(head.into(), state.into())]);
    assert!(core.is_proposed_batch_admitted(header, View(2)));
}

/// The built block has failed, and no conflicting one can commit without this validator.
#[test]
fn full_reserve_admits_a_limited_part_of_the_next_block() {
    let consortium = TestConsortium::new(4, 0);
    let genesis = ChainState::new_genesis(&consortium.committee).header;
    let [held, needed] = [9, 1].map(|it| sign_chain(&consortium, it, FULL_LANE_BATCH_COUNT));
    let [built_block, block] = [&held, &needed].map(|it| build_block(genesis, it.last().unwrap()));
    let records = held.into_iter().map(Record::Batch);
    let records = records.chain([Record::State(StateRecord::Block(built_block))]);
    let mut core = Core::start(consortium, None, records.collect());
    let head = Message::Head(core.consortium.certify_header(block.header).into());
    for message in [head, Message::Block(block)] {
        core.run_step([Event::Message(OWNER, message)]);
    }
    let actions = core.run_step(needed.into_iter().rev().map(|it| Event::Batch(OWNER, it)));
    let admitted_count = list_logged_batches(actions).len();
    assert!((64..200).contains(&admitted_count), "admitted_count is {admitted_count}");
}

#[test]
fn ids_that_f_peers_invent_take_at_most_one_full_lane() {
    let mut core = Core::start(TestConsortium::new(31, 0), None, Vec::new());
    let id = *sign_chain(&core.consortium, 1, 1)[0].get_id();
    let item_count = core.validator.count_buffered_items();
    core.run_step((2..12).map(|peer: u16| {
        let sequences = (u64::from(peer) << 16..).take(2 * FULL_LANE_BATCH_COUNT);
        let announce =
            |sequence| Announcement { id: BatchId { sequence, ..id }, is_verified: true };
        Event::Message(
            ValidatorIndex(peer),
            Message::Announcements(sequences.map(announce).collect()),
        )
    }));
    let added_count = core.validator.count_buffered_items() - item_count;
    assert!((1..=FULL_LANE_BATCH_COUNT).contains(&added_count), "added_count is {added_count}");
}

#[test]
fn fetches_of_one_or_f_peers_get_up_to_half_of_a_slow_uplink() {
    for peer_count in [1, 10] {
        let consortium = TestConsortium::new(31, 0);
        let batches = sign_chain(&consortium, 1, 64);
        let fetch = Message::Fetch(vec![FetchItem::Chain(*batches[63].get_id(), 63)]);
        let records = batches.into_iter().map(Record::Batch).collect();
        let mut core = Core::start(consortium, NonZeroU32::new(1), records);
        let events = (1..=peer_count).map(|it| Event::Message(ValidatorIndex(it), fetch.clone()));
        let get_sent_bytes = |action| match action {
            Action::SendBatch(_, batch, ..) => batch.as_bytes().len(),
            _ => 0,
        };
        let actions = (0..80).flat_map(|_| core.run_step(events.clone()));
        // The uplink carries 1,000,000 bytes in these 8 s.
        let sent_bytes: usize = actions.map(get_sent_bytes).sum();
        assert!((250_000..500_000).contains(&sent_bytes), "sent_bytes is {sent_bytes}");
    }
}

/// The other holders are nearer, and may be the faulty relays that dropped the batch.
#[test]
fn owner_is_the_second_holder_that_is_asked() {
    let mut core = Core::start(TestConsortium::new(31, 0), None, Vec::new());
    let id = *sign_chain(&core.consortium, 1, 1)[0].get_id();
    let message = Message::Announcements(vec![Announcement { id, is_verified: false }]);
    let events = (1..=11).map(|peer| Event::Message(ValidatorIndex(peer), message.clone()));
    let get_holder = |action| match action {
        Action::Send(Recipient::One(holder), Message::Fetch(_)) => Some(holder),
        _ => None,
    };
    let mut holders = (0..100).flat_map(|_| core.run_step(events.clone())).filter_map(get_holder);
    assert_eq!(holders.position(|holder| holder == OWNER), Some(1));
}

#[test]
fn extreme_reports_and_configurations_cause_no_panic() {
    for (size, uplink_mbit_s) in [(4, 1), (4, u32::MAX), (31, 100), (256, 1), (256, 1000)] {
        let consortium = TestConsortium::new(size, 1);
        let batch = sign_chain(&consortium, u64::MAX, 1).remove(0);
        let request = consortium.sign_request(0, &TestConsortium::build_content(0, &[0; 2000]));
        let header = sign_relay_header(&consortium, &batch, ValidatorIndex(0));
        let mut core = Core::start(consortium, NonZeroU32::new(uplink_mbit_s), Vec::new());
        let mut own_batch_count = 0;
        for step in 0..40u8 {
            let mut events = vec![
                Event::Requests(vec![request.clone(); 16]),
                Event::Demand(if step % 2 == 0 { u64::MAX } else { 0 }),
                Event::RelayedBatch(OWNER, batch.clone(), header),
            ];
            for peer in (1..size as u16).map(ValidatorIndex) {
                let choices = Digest::hash_value("test", &(step, peer)).0;
                let values = choices.map(|it| [0, 1, u64::MAX - 1, u64::MAX][usize::from(it % 4)]);
                let messages = [
                    Message::RecoveryAnswer {
                        nonce: NONCE,
                        head: None,
                        votes: Vec::new(),
                        log_identity: None,
                        barrier_vote: None,
                    },
                    Message::Heartbeat(build_heartbeat(values)),
                    Message::RoundTrips(vec![values[20] as u16; size]),
                    Message::Fetch(vec![FetchItem::Chain(*batch.get_id(), values[21] as u8)]),
                ];
                events.extend(messages.map(|message| Event::Message(peer, message)));
            }
            let logged = list_logged_batches(core.run_step(events));
            own_batch_count += logged.iter().filter(|it| it.get_id().owner != OWNER).count();
        }
        assert!(own_batch_count > 0, "size {size}, uplink_mbit_s {uplink_mbit_s}");
    }
}

#[test]
fn relayed_lane_is_refused_only_for_two_assignments_of_its_owner() {
    let mut core = Core::start(TestConsortium::new(7, 0), None, Vec::new());
    let batch = sign_chain(&core.consortium, 1, 1).remove(0);
    let relays = [2, 3].map(ValidatorIndex);
    let headers = relays.map(|relay| sign_relay_header(&core.consortium, &batch, relay));
    let build_copy = |relay, header| Event::RelayedBatch(relay, batch.clone(), header);
    assert!(!core.is_lane_refused_after(vec![build_copy(relays[0], headers[0]); 2]));
    assert!(!core.is_lane_refused_after(vec![build_copy(relays[1], headers[0])]));
    assert!(core.is_lane_refused_after(vec![build_copy(relays[1], headers[1])]));
}

/// Each batch is the first of its incarnation, so no relay can tell that the others exist.
#[test]
fn relayed_lane_is_refused_while_its_forks_exceed_the_grant() {
    let mut core = Core::start(TestConsortium::new(7, 0), NonZeroU32::new(1), Vec::new());
    let build_copy = |start_counter: u16| {
        let batch = sign_chain(&core.consortium, start_counter.into(), 1).remove(0);
        let relay = ValidatorIndex(2 + start_counter % 5);
        let header = sign_relay_header(&core.consortium, &batch, relay);
        Event::RelayedBatch(relay, batch, header)
    };
    let copies = (0..400).map(build_copy).collect();
    assert!(core.is_lane_refused_after(copies));
    assert!((0..20).any(|_| !core.is_lane_refused_after(Vec::new())));
}

/// Validator 0.
struct Core {
    consortium: TestConsortium,
    genesis: Arc<ChainState>,
    validator: Validator,
    now: Now,
}

impl Core {
    fn start(
        consortium: TestConsortium,
        uplink_mbit_s: Option<NonZeroU32>,
        records: Vec<Record>,
    ) -> Self {
        let config = Config {
            parameters: Parameters { uplink_mbit_s, ..Parameters::default() },
            start_nonce: NONCE,
            own_index: ValidatorIndex(0),
            key: consortium.validator_keys[0].clone().into(),
            committee: consortium.committee.clone(),
            lane_quota_bytes: DEFAULT_LANE_QUOTA_BYTES as usize,
        };
        let genesis = Arc::new(ChainState::new_genesis(&consortium.committee));
        let recovered =
            RecoveredState { chain_state: genesis.clone(), head: None, records: Some(records) };
        let now = Now { monotonic: Duration::ZERO, wall: Timestamp(1) };
        Self { consortium, genesis, validator: Validator::new(config, recovered, now), now }
    }

    /// Advances the time by 100 ms, handles `events`, and polls once.
    fn run_step(&mut self, events: impl IntoIterator<Item = Event>) -> Vec<Action> {
        self.now.monotonic += Duration::from_millis(100);
        events.into_iter().for_each(|event| self.validator.handle_event(event, self.now));
        let actions = self.validator.poll_actions(self.now);
        for action in &actions {
            if let Action::Sync(ticket) = action {
                self.validator.handle_event(Event::Synced(*ticket), self.now);
            }
        }
        actions
    }

    /// Handles `events`, and returns whether the next heartbeats refuse the lane of [`OWNER`].
    fn is_lane_refused_after(&mut self, events: Vec<Event>) -> bool {
        let heartbeat = Heartbeat { is_voting: true, ..build_heartbeat([0; 32]) };
        let peers = self.consortium.committee.iter_validators().skip(1);
        let heartbeats = peers.map(|peer| Event::Message(peer, Message::Heartbeat(heartbeat)));
        let actions = [self.run_step(heartbeats.chain(events)), self.run_step([])];
        actions.iter().flatten().any(|action| {
            matches!(action, Action::Send(_, Message::Heartbeat(it)) if it.flow.refused_lanes.contains(OWNER))
        })
    }

    /// Waits until the held batches are old enough for eviction. Then the leader proposes a batch of
    /// [`OWNER`], and answers the fetch.
    fn is_proposed_batch_admitted(&mut self, parent: Header, view: View) -> bool {
        (0..11).for_each(|_| drop(self.run_step([])));
        let proposer = self.validator.get_status().leader.unwrap();
        let batch = sign_chain(&self.consortium, 1, 1).remove(0);
        let block = build_block(parent, &batch);
        let (parent_view, head) = (View(0), block.header.compute_hash());
        let digest = BftProposal::compute_digest(parent_view, head, true, None);
        let vote = Vote { kind: VoteKind::Propose, epoch: Epoch(0), round: view.0, digest };
        let vote = self.consortium.sign(vote, proposer);
        let proposal = BftProposal { parent_view, head, block: Some(block), vrf_proof: None, vote };
        let message = Message::BftProposal(proposal.into());
        let events = [Event::Message(proposer, message), Event::Batch(proposer, batch.clone())];
        list_logged_batches(self.run_step(events)).contains(&batch)
    }
}

fn sign_relay_header(
    consortium: &TestConsortium,
    batch: &Batch,
    relay: ValidatorIndex,
) -> RelayHeader {
    let recipients = (0..256).map(ValidatorIndex).collect();
    let assignment = RelayAssignment { set_number: 0, batch: *batch.get_id(), relay, recipients };
    let key = consortium.validator_keys[OWNER.as_usize()].clone().into();
    RelayHeader::sign_assignment(assignment, &consortium.committee, &key)
}

fn list_logged_batches(actions: Vec<Action>) -> Vec<Batch> {
    let get_batch = |action| match action {
        Action::Log(Record::Batch(batch)) => Some(batch),
        _ => None,
    };
    actions.into_iter().filter_map(get_batch).collect()
}

/// Returns the first `batch_count` batches of an incarnation of [`OWNER`].
fn sign_chain(consortium: &TestConsortium, start_counter: u64, batch_count: usize) -> Vec<Batch> {
    let (key, mut parent) = (&consortium.validator_keys[OWNER.as_usize()], Digest::ZERO);
    let incarnation = Incarnation { rejoin_position: None, start_counter };
    let sign_batch = |sequence| {
        let clearance_head = Digest::ZERO;
        let header =
            BatchHeader { owner: MemberId(OWNER.0), incarnation, sequence, parent, clearance_head };
        let batch = Batch::sign(header, &[], consortium.committee.get_ledger_id(), key);
        parent = batch.get_id().digest;
        batch
    };
    (0..batch_count as u64).map(sign_batch).collect()
}

fn build_block(parent: Header, tip: &Batch) -> Arc<Block> {
    let inputs = BlockInputs { tips: vec![*tip.get_id()], ..BlockInputs::default() };
    let (height, inputs_digest) = (parent.height.next(), inputs.compute_digest());
    let header = Header { height, parent: parent.compute_hash(), inputs_digest, ..parent };
    Arc::new(Block { header, inputs })
}

fn build_heartbeat(values: [u64; 32]) -> Heartbeat {
    let incarnation = Incarnation { rejoin_position: None, start_counter: values[0] };
    Heartbeat {
        epoch: Epoch(values[1]),
        view: View(values[2]),
        height: Height(values[3]),
        head_timestamp: Timestamp(values[28]),
        receiver_lag_ms: values[29] as u32,
        is_behind: values[30] > 0,
        is_voting: values[4] > 0,
        flow: FlowReport {
            demand_bytes_s: values[5] as u32,
            grant_bytes_s: values[6] as u32,
            relay_quota_bytes_s: values[7] as u32,
            relay_delay_ms: values[8] as u16,
            refused_lanes: (0..u16::from(values[17] as u8)).map(ValidatorIndex).collect(),
            fetched_lanes: (0..u16::from(values[18] as u8)).map(ValidatorIndex).collect(),
            received_slot: Some((incarnation, values[9])),
            is_lane_dominant: false,
            unprocessed_count: values[8] as u16,
            needs_statements: values[10] > 1,
            is_subscribed: values[11] > 0,
            is_downloading: values[23] > 0,
        },
        verifier_round_trip_us: values[12] as u32,
        quorum_round_trip_us: values[13] as u32,
        sync_duration_ms: values[19] as u32,
        build_duration_ms: values[22] as u32,
        lost_percent: values[31] as u8,
        is_stopping: !values[31].is_multiple_of(8),
        can_seal: values[22] % 2 == 1,
        needs_all_votes: values[22] % 3 == 1,
        is_link_quiet: values[22] % 5 == 1,
        pacing_interval_ms: values[13] as u8,
        wall_clock: Timestamp(values[14]),
        sent_at_us: values[15],
        echo_us: Some(values[16]),
    }
}

/// D5: f + 1 ledgers have the block, and no answer arrives in time, as on a slow link. One peer alone
/// may be lying about its ledger.
#[test]
fn batch_fetches_back_off_while_an_honest_peer_can_serve_the_block() {
    for (ahead_count, expected_counts) in [(1, 100..usize::MAX), (2, 2..3)] {
        let mut core = Core::start(TestConsortium::new(4, 0), None, Vec::new());
        let block = build_block(core.genesis.header, &sign_chain(&core.consortium, 1, 1)[0]);
        let head = Message::Head(core.consortium.certify_header(block.header).into());
        for message in [head, Message::Block(block)] {
            core.run_step([Event::Message(OWNER, message)]);
        }
        let heartbeats = (1..4).map(|peer| {
            let height = Height((peer <= ahead_count).into());
            let heartbeat = Heartbeat { height, echo_us: None, ..build_heartbeat([0; 32]) };
            Event::Message(ValidatorIndex(peer), Message::Heartbeat(heartbeat))
        });
        let actions = (0..600).flat_map(|_| core.run_step(heartbeats.clone()));
        let fetch_count =
            actions.filter(|it| matches!(it, Action::Send(_, Message::Fetch(_)))).count();
        assert!(expected_counts.contains(&fetch_count), "fetch_count is {fetch_count}");
    }
}

/// D5: in the first case no quorum has connected. In the second, the first import takes over 60 s.
#[test]
fn no_batch_is_fetched_while_the_download_connects_or_receives_entries() {
    for (peer_count, is_receiving, step_count) in [(1, false, 90), (3, true, 600)] {
        let mut core = Core::start(TestConsortium::new(4, 0), None, Vec::new());
        let block = build_block(core.genesis.header, &sign_chain(&core.consortium, 1, 1)[0]);
        let head = Message::Head(core.consortium.certify_header(block.header).into());
        let heartbeat = Heartbeat { height: Height(1), echo_us: None, ..build_heartbeat([0; 32]) };
        let heartbeats = (1..=peer_count)
            .map(|peer| Event::Message(ValidatorIndex(peer), Message::Heartbeat(heartbeat)));
        core.run_step([Event::Message(OWNER, head)]);
        for step in 1..=step_count {
            let message =
                (step == 10).then(|| Event::Message(OWNER, Message::Block(block.clone())));
            let progress = (is_receiving && step % 50 == 0).then_some(Event::DownloadAdvanced);
            for action in core.run_step(heartbeats.clone().chain(message).chain(progress)) {
                let Action::Send(_, Message::Fetch(items)) = action else { continue };
                assert!(
                    matches!(items[..], [FetchItem::Block(_)]),
                    "step {step} fetches {items:?}"
                );
            }
        }
    }
}

/// D5: the first case is beyond the block tree's depth. In the second, catch-up imports a block every 5 s.
#[test]
fn download_that_is_far_behind_or_advances_is_not_duplicated_by_fetches() {
    for (target_height, import_count) in [(1000, 0), (200, 12)] {
        let mut core = Core::start(TestConsortium::new(4, 0), None, Vec::new());
        let parent = Header { height: Height(target_height - 1), ..core.genesis.header };
        let block = build_block(parent, &sign_chain(&core.consortium, 1, 1)[0]);
        let heartbeat =
            Heartbeat { height: Height(target_height), echo_us: None, ..build_heartbeat([0; 32]) };
        let heartbeats =
            (1..4).map(|peer| Event::Message(ValidatorIndex(peer), Message::Heartbeat(heartbeat)));
        let head = Message::Head(core.consortium.certify_header(block.header).into());
        let mut messages = [head, Message::Block(block)].into_iter();
        for step in 1..=600 {
            let import = (step % 50 == 0 && step / 50 <= import_count).then(|| {
                let header = Header { height: Height(step / 50), ..core.genesis.header };
                let state =
                    ChainState { header, head: header.compute_hash(), ..(*core.genesis).clone() };
                Event::CaughtUp(core.consortium.certify_header(header).into(), state.into())
            });
            let message = messages.next().map(|message| Event::Message(OWNER, message));
            for action in core.run_step(heartbeats.clone().chain(message).chain(import)) {
                let Action::Send(_, Message::Fetch(items)) = action else { continue };
                let is_permitted = |item| import_count > 0 && matches!(item, &FetchItem::Block(_));
                assert!(items.iter().all(is_permitted), "step {step} fetches {items:?}");
            }
        }
    }
}

/// Returns a heartbeat of each peer at `height`.
fn build_heartbeats_at(height: u64) -> impl Iterator<Item = Event> {
    let heartbeat = Heartbeat {
        height: Height(height),
        is_voting: true,
        echo_us: None,
        ..build_heartbeat([0; 32])
    };
    (1..4).map(move |peer| Event::Message(ValidatorIndex(peer), Message::Heartbeat(heartbeat)))
}

fn count_messages(actions: &[Action], is_counted: impl Fn(&Message) -> bool) -> usize {
    let is_match = |action: &&Action| matches!(action, Action::Send(Recipient::One(OWNER), it) if is_counted(it));
    actions.iter().filter(is_match).count()
}

fn build_import(core: &Core, header: Header) -> Event {
    let state = ChainState { header, head: header.compute_hash(), ..(*core.genesis).clone() };
    Event::CaughtUp(certify_by_peers(core, header), state.into())
}

fn build_head_event(core: &Core, header: Header) -> Event {
    Event::Message(OWNER, Message::Head(certify_by_peers(core, header)))
}

/// A vote of the validator itself would show it a state loss (D4).
fn certify_by_peers(core: &Core, header: Header) -> Arc<CertifiedHead> {
    let mut head = core.consortium.certify_header(header);
    let sign_vote = |signer| (signer, core.consortium.sign(head.votes.body, signer).signature);
    head.votes.signatures = (1..4).map(ValidatorIndex).map(sign_vote).collect();
    head.into()
}

/// D5: the ledger grows during each download. The validator starts to vote after the first one.
/// K9: its link shows no queue, so it takes the late batches for lost, and fetches them between the downloads.
#[test]
#[should_panic(expected = "first_fetch_s is")]
fn no_batch_is_fetched_before_or_between_the_downloads_of_a_start() {
    let mut core = Core::start(TestConsortium::new(4, 0), None, Vec::new());
    let (mut parent, mut fetch_times) = (core.genesis.header, Vec::new());
    for tip in sign_chain(&core.consortium, 1, 40) {
        let block = build_block(parent, &tip);
        parent = block.header;
        let answer = Message::RecoveryAnswer {
            nonce: NONCE,
            head: None,
            votes: Vec::new(),
            log_identity: None,
            barrier_vote: None,
        };
        for step in 0..10 {
            let event = match step {
                0 => Some(build_head_event(&core, parent)),
                1 => Some(Event::Message(OWNER, Message::Block(block.clone()))),
                2 | 3 => Some(Event::Message(ValidatorIndex(step), answer.clone())),
                9 => Some(build_import(&core, parent)),
                _ => None,
            };
            let actions = core.run_step(build_heartbeats_at(parent.height.0 + 1).chain(event));
            let is_batch_fetch = |action: &Action| {
                matches!(action, Action::Send(_, Message::Fetch(items))
                    if items.iter().any(|item| matches!(item, FetchItem::Chain(..))))
            };
            fetch_times.extend(actions.iter().any(is_batch_fetch).then_some(core.now.monotonic));
        }
    }
    let first_fetch_s = fetch_times.first().expect("the fetches never resume").as_secs();
    assert!((30..33).contains(&first_fetch_s), "first_fetch_s is {first_fetch_s}");
}

/// Like [`build_heartbeats_at`], on a downlink that has had a queue of 150 ms since the third step.
fn build_queued_heartbeats(core: &Core, height: u64) -> Vec<Event> {
    let next_step_us = core.now.monotonic.as_micros() as u64 + 100_000;
    let echo_us = next_step_us - if next_step_us < 300_000 { 0 } else { 150_000 };
    let set_echo = |mut event| {
        if let Event::Message(_, Message::Heartbeat(heartbeat)) = &mut event {
            heartbeat.echo_us = Some(echo_us);
        }
        event
    };
    build_heartbeats_at(height).map(set_echo).collect()
}

fn is_chain_fetch(action: &Action) -> bool {
    matches!(action, Action::Send(_, Message::Fetch(items))
        if items.iter().any(|item| matches!(item, FetchItem::Chain(..))))
}

/// Downloads an empty first block for 2 s on a queued downlink, starts to vote, and returns that block.
fn start_with_download() -> (Core, Header) {
    let mut core = Core::start(TestConsortium::new(4, 0), None, Vec::new());
    let header = Header { height: Height(1), ..core.genesis.header };
    let answer = Message::RecoveryAnswer {
        nonce: NONCE,
        head: None,
        votes: Vec::new(),
        log_identity: None,
        barrier_vote: None,
    };
    for step in 0..=20 {
        let event = match step {
            0 => Some(build_head_event(&core, header)),
            2 | 3 => Some(Event::Message(ValidatorIndex(step), answer.clone())),
            20 => Some(build_import(&core, header)),
            _ => None,
        };
        let actions = core.run_step(build_queued_heartbeats(&core, 1).into_iter().chain(event));
        assert!(!actions.iter().any(is_chain_fetch), "step {step} fetches a batch");
    }
    (core, header)
}

/// D5: each block commits here 0.7 s late. A second copy of it would keep the downlink full.
#[test]
fn queued_batches_after_a_download_are_neither_fetched_nor_downloaded() {
    let (mut core, mut parent) = start_with_download();
    let mut duplicate_times = Vec::new();
    for tip in sign_chain(&core.consortium, 1, 15) {
        let block = build_block(parent, &tip);
        parent = block.header;
        for step in 0..8 {
            let event = match step {
                0 => Some(build_head_event(&core, parent)),
                1 => Some(Event::Message(OWNER, Message::Block(block.clone()))),
                7 => Some(build_import(&core, parent)),
                _ => None,
            };
            let heartbeats = build_queued_heartbeats(&core, parent.height.0);
            let actions = core.run_step(heartbeats.into_iter().chain(event));
            let is_duplicate = |it| is_chain_fetch(it) || matches!(it, &Action::CatchUp { .. });
            duplicate_times.extend(actions.iter().any(is_duplicate).then_some(core.now.monotonic));
        }
    }
    // The limit returns a validator to the live path while an owner withholds its batches.
    let first_s = duplicate_times.first().expect("the fetches never resume").as_secs();
    assert!((11..14).contains(&first_s), "first_s is {first_s}");
}

/// D5: a later batch of the lane has arrived, so the needed one is not queued. No holder answers.
#[test]
fn lost_batch_after_a_download_is_fetched_at_once_and_repeated_slowly() {
    let (mut core, parent) = start_with_download();
    let [lost_batch, later_batch] = sign_chain(&core.consortium, 1, 2).try_into().unwrap();
    let block = build_block(parent, &lost_batch);
    let head = build_head_event(&core, block.header);
    core.run_step([Event::Batch(OWNER, later_batch), head]);
    core.run_step([Event::Message(OWNER, Message::Block(block))]);
    let is_fetch_step =
        |_: &u32| core.run_step(build_queued_heartbeats(&core, 2)).iter().any(is_chain_fetch);
    let fetch_steps = Vec::from_iter((0..10).filter(is_fetch_step));
    assert!(matches!(fetch_steps[..], [0..4]), "fetch_steps is {fetch_steps:?}");
}

/// D5: f of the peers that report votes may be faulty, so the quorum may need this validator.
#[test]
fn batch_after_a_download_is_fetched_at_once_only_in_an_open_view() {
    for is_view_open in [false, true] {
        let (mut core, parent) = start_with_download();
        let nullify_vote =
            Vote { kind: VoteKind::Nullify, epoch: Epoch(0), round: 1, digest: Digest::ZERO };
        for signer in (1..4).map(ValidatorIndex).filter(|_| is_view_open) {
            let message = Message::Vote(core.consortium.sign(nullify_vote, signer));
            core.validator.handle_event(Event::Message(signer, message), core.now);
        }
        let block = build_block(parent, &sign_chain(&core.consortium, 1, 1)[0]);
        core.run_step([build_head_event(&core, block.header)]);
        let mut actions = core.run_step([Event::Message(OWNER, Message::Block(block))]);
        (0..3).for_each(|_| actions.extend(core.run_step(build_queued_heartbeats(&core, 2))));
        assert_eq!(actions.iter().any(is_chain_fetch), is_view_open);
    }
}

/// D5: the validator is 20 s behind, by fewer than 128 blocks. One of q peers has an old head.
#[test]
fn late_head_of_one_peer_causes_no_early_subscription() {
    let mut core = Core::start(TestConsortium::new(4, 0), None, Vec::new());
    let heartbeats = (1..4).map(|peer| {
        let heartbeat = Heartbeat {
            height: Height(100),
            is_voting: true,
            receiver_lag_ms: 20_000,
            head_timestamp: Timestamp(if peer == 1 { 17_000 } else { 20_000 }),
            wall_clock: Timestamp(20_000),
            echo_us: None,
            ..build_heartbeat([0; 32])
        };
        Event::Message(ValidatorIndex(peer), Message::Heartbeat(heartbeat))
    });
    let actions = Vec::from_iter((0..5).flat_map(|_| core.run_step(heartbeats.clone())));
    let count_heartbeats = |is_subscribed| {
        count_messages(
            &actions,
            |it| matches!(it, Message::Heartbeat(it) if it.flow.is_subscribed == is_subscribed),
        )
    };
    assert!(count_heartbeats(false) > 0 && count_heartbeats(true) == 0);
}

/// D5: the download keeps the validator 4 s behind, and the ledger grows by one block per step.
#[test]
fn steady_lag_ends_with_a_subscription_a_final_download_and_fetches() {
    let mut core = Core::start(TestConsortium::new(4, 0), None, Vec::new());
    let mut height = 1000;
    let mut run_steps = |core: &mut Core, step_count: usize, receiver_lag_ms: u32| {
        let mut run_step = |_| {
            height += 1;
            core.run_step(build_heartbeats_at(height).map(|mut event| {
                if let Event::Message(_, Message::Heartbeat(heartbeat)) = &mut event {
                    heartbeat.receiver_lag_ms = receiver_lag_ms;
                    heartbeat.head_timestamp = Timestamp(u64::MAX);
                }
                event
            }))
        };
        Vec::from_iter((0..step_count).flat_map(&mut run_step))
    };
    let list_targets = |actions: &[Action]| {
        let get_target = |action: &Action| match *action {
            Action::CatchUp { target_height, is_target_final, .. } => {
                Some(is_target_final.then_some(target_height))
            }
            _ => None,
        };
        Vec::from_iter(actions.iter().filter_map(get_target))
    };
    run_steps(&mut core, 10, 20_000);
    assert!(list_targets(&run_steps(&mut core, 70, 4000)).iter().all(Option::is_none));
    run_steps(&mut core, 30, 4000);
    let targets = list_targets(&run_steps(&mut core, 10, 4000));
    let final_height = targets[0].expect("the download has no final target");
    assert!(targets.iter().all(|&target| target == Some(final_height)), "{targets:?}");

    let parent = Header { height: final_height, ..core.genesis.header };
    let block = build_block(parent, &sign_chain(&core.consortium, 1, 1)[0]);
    let (import, head) = (build_import(&core, parent), build_head_event(&core, block.header));
    core.run_step([import, head]);
    core.run_step([Event::Message(OWNER, Message::Block(block))]);
    let actions = run_steps(&mut core, 10, 4000);
    assert!(actions.iter().any(is_chain_fetch), "the lost batch is not fetched");
    assert_eq!(list_targets(&actions), []);
    // No holder answers.
    let targets = list_targets(&run_steps(&mut core, 30, 4000));
    assert!(targets[0] > Some(final_height), "{targets:?}");
}

/// D5: the peers send one heartbeat per second, and their answers to the query are late.
#[test]
fn download_before_the_first_vote_needs_one_heartbeat_per_second() {
    let mut core = Core::start(TestConsortium::new(4, 0), None, Vec::new());
    let header = Header { height: Height(1), ..core.genesis.header };
    let is_alive = |core: &Core| core.validator.get_status().peers[OWNER.as_usize()].is_alive;
    let mut actions =
        core.run_step(build_heartbeats_at(1).chain([build_head_event(&core, header)]));
    for step in 1..=100 {
        actions.extend(core.run_step(build_heartbeats_at(1).filter(|_| step % 10 == 0)));
        assert!(is_alive(&core), "the source is silent at step {step}");
    }
    assert_eq!(count_messages(&actions, |it| matches!(it, Message::Heartbeat(_))), 11);
    assert_eq!(count_messages(&actions, |it| matches!(it, Message::RecoveryQuery { .. })), 1);

    let mut actions = core.run_step([build_import(&core, header)]);
    (0..9).for_each(|_| actions.extend(core.run_step(build_heartbeats_at(1))));
    assert_eq!(count_messages(&actions, |it| matches!(it, Message::Heartbeat(_))), 5);
    (0..5).for_each(|_| drop(core.run_step([])));
    assert!(!is_alive(&core), "the silence timeout stays long after the download");
}

/// D5: `OWNER` hangs after its first heartbeat. The download asks a second source after 2 s.
#[test]
fn download_of_a_start_begins_at_once_and_drops_a_silent_source() {
    let mut core = Core::start(TestConsortium::new(4, 0), None, Vec::new());
    let head = build_head_event(&core, Header { height: Height(1), ..core.genesis.header });
    let find_source = |action: Action| match action {
        Action::CatchUp { sources, .. } => Some(sources.contains(&OWNER)),
        _ => None,
    };
    let actions = core.run_step(build_heartbeats_at(1).chain([head]));
    assert_eq!(actions.into_iter().find_map(find_source), Some(true));
    let actions = (0..17).flat_map(|_| core.run_step(build_heartbeats_at(1).skip(1)));
    assert_eq!(actions.filter_map(find_source).last(), Some(false));
}

/// D5: fetches would duplicate the download. With two peers the quorum needs this validator, and with
/// three it does not.
#[test]
fn start_fetches_no_batch_of_its_gap_even_if_the_quorum_needs_it() {
    for peer_count in [2, 3] {
        let mut core = Core::start(TestConsortium::new(4, 0), None, Vec::new());
        let block = build_block(core.genesis.header, &sign_chain(&core.consortium, 1, 1)[0]);
        let mut events =
            [build_head_event(&core, block.header), Event::Message(OWNER, Message::Block(block))]
                .into_iter();
        let is_batch_fetch = |action: &Action| {
            matches!(action, Action::Send(_, Message::Fetch(items))
            if items.iter().any(|item| matches!(item, FetchItem::Chain(..))))
        };
        for step in 0..50 {
            let actions =
                core.run_step(build_heartbeats_at(1).take(peer_count).chain(events.next()));
            assert!(
                !actions.iter().any(is_batch_fetch),
                "step {step} with {peer_count} peers fetches a batch"
            );
        }
    }
}

/// A1, D5: a peer that votes needs frequent heartbeats to detect a silent sequencer.
#[test]
fn only_a_peer_that_downloads_and_does_not_vote_gets_fewer_heartbeats() {
    for (is_voting, is_downloading, expected_count) in
        [(false, true, 10), (true, true, 50), (false, false, 50)]
    {
        let mut core = Core::start(TestConsortium::new(4, 0), None, Vec::new());
        let mut heartbeat = Heartbeat { is_voting, echo_us: None, ..build_heartbeat([0; 32]) };
        heartbeat.flow.is_downloading = is_downloading;
        let run_step = |_| core.run_step([Event::Message(OWNER, Message::Heartbeat(heartbeat))]);
        let actions: Vec<_> = (0..100).flat_map(run_step).collect();
        assert_eq!(
            count_messages(&actions, |it| matches!(it, Message::Heartbeat(_))),
            expected_count
        );
    }
}

/// D1: the peer's connections fail repeatedly during its download.
#[test]
fn instance_messages_for_a_peer_that_only_downloads_are_resent_once_afterwards() {
    let mut core = Core::start(TestConsortium::new(4, 0), None, Vec::new());
    let vote = Vote { kind: VoteKind::Nullify, epoch: Epoch(0), round: 1, digest: Digest::ZERO };
    let certificate = Message::Certificate(core.consortium.sign_by_many(vote, 3).into());
    core.run_step([Event::Message(ValidatorIndex(2), certificate.clone())]);
    let mut heartbeat =
        Heartbeat { view: View(u64::MAX), echo_us: None, ..build_heartbeat([0; 32]) };
    for (is_downloading, expected_count) in [(true, 0), (false, 1)] {
        heartbeat.flow.is_downloading = is_downloading;
        let run_step = |_| {
            let connection = is_downloading.then_some(Event::PeerConnected(OWNER));
            core.run_step(
                [Event::Message(OWNER, Message::Heartbeat(heartbeat))]
                    .into_iter()
                    .chain(connection),
            )
        };
        let actions: Vec<_> = (0..10).flat_map(run_step).collect();
        assert_eq!(count_messages(&actions, |it| *it == certificate), expected_count);
    }
}

/// D1: the peer stays behind for 60 s, as during a download on a slow link.
#[test]
fn head_for_a_lagging_peer_is_resent_at_growing_intervals() {
    for (is_subscribed, is_downloading, is_voting, expected_counts) in [
        (true, false, false, 35..42),
        (false, false, false, 6..10),
        (true, true, true, 6..10),
        (true, true, false, 2..4),
    ] {
        let mut core = Core::start(TestConsortium::new(4, 0), None, Vec::new());
        let header = Header { height: Height(1), ..core.genesis.header };
        let state = ChainState { header, head: header.compute_hash(), ..(*core.genesis).clone() };
        core.run_step([Event::CaughtUp(
            core.consortium.certify_header(header).into(),
            state.into(),
        )]);
        let mut heartbeat = Heartbeat { is_voting, echo_us: None, ..build_heartbeat([0; 32]) };
        heartbeat.flow.is_subscribed = is_subscribed;
        heartbeat.flow.is_downloading = is_downloading;
        let actions = (0..600)
            .flat_map(|_| core.run_step([Event::Message(OWNER, Message::Heartbeat(heartbeat))]));
        let head_count =
            actions.filter(|it| matches!(it, Action::Send(_, Message::Head(_)))).count();
        assert!(expected_counts.contains(&head_count), "head_count is {head_count}");
    }
}

/// Returns the bytes of a core's answers in 10 s on a slow link, and its last report.
fn answer_fetches_on_slow_link() -> (usize, FlowReport) {
    let consortium = TestConsortium::new(4, 0);
    let batches = sign_chain(&consortium, 1, 64);
    let fetch = Message::Fetch(vec![FetchItem::Chain(*batches[63].get_id(), 63)]);
    let records = batches.into_iter().map(Record::Batch).collect();
    let mut core = Core::start(consortium, NonZeroU32::new(1000), records);
    let link_rates = Some(LinkRates { uplink: 100_000, downlink: 30_000, replies: 0 });
    let mut events = vec![Event::Backlog(Backlogs { link_rates, ..Backlogs::default() })];
    let (mut answer_bytes, mut flow) = (0, FlowReport::default());
    // A verification that never ends would be a backlog, which lowers the grant to a quarter (F3).
    let mut run_step = |event: Option<Event>| {
        let actions = core.run_step(events.drain(..).chain(event));
        for action in &actions {
            if let Action::VerifyBatch { batch, .. } = action {
                events.push(Event::BatchVerified { id: *batch.get_id(), is_valid: true });
            }
        }
        actions
    };
    run_step(None);
    for action in (0..100).flat_map(|_| run_step(Some(Event::Message(OWNER, fetch.clone())))) {
        match action {
            Action::SendBatch(_, batch, ..) => answer_bytes += batch.get_packed_bytes().len(),
            Action::Send(_, Message::Heartbeat(heartbeat)) => flow = heartbeat.flow,
            _ => {}
        }
    }
    (answer_bytes, flow)
}

#[test]
fn idle_validator_grants_a_sixth_of_a_slow_downlink() {
    let grant_bytes_s = answer_fetches_on_slow_link().1.grant_bytes_s;
    assert!(grant_bytes_s >= 5000, "grant_bytes_s is {grant_bytes_s}");
}

#[test]
fn grants_relay_quotas_and_answers_follow_the_measured_link() {
    let (answer_bytes, flow) = answer_fetches_on_slow_link();
    // The uplink carries 1,000,000 bytes in these 10 s.
    assert!((250_000..500_000).contains(&answer_bytes), "answer_bytes is {answer_bytes}");
    assert!((1000..30_000).contains(&flow.grant_bytes_s), "{flow:?}");
    assert!((10_000..100_000).contains(&flow.relay_quota_bytes_s), "{flow:?}");
}

/// A quarter of 40 Mbit/s carries 12 batches of the assumed 32 KiB in a round trip. No holder answers.
#[test]
fn lanes_take_turns_in_a_fetch_window_of_one_round_trip() {
    let mut core = Core::start(TestConsortium::new(31, 0), NonZeroU32::new(40), Vec::new());
    let id = *sign_chain(&core.consortium, 1, 1)[0].get_id();
    let events = (1..31).map(ValidatorIndex).map(|owner| {
        let announce =
            |sequence| Announcement { id: BatchId { owner, sequence, ..id }, is_verified: false };
        Event::Message(owner, Message::Announcements((0..4).map(announce).collect()))
    });
    let get_holder = |action| match action {
        Action::Send(Recipient::One(holder), Message::Fetch(_)) => Some(holder),
        _ => None,
    };
    let mut asked_owners = BTreeSet::new();
    for _ in 0..60 {
        let owners =
            Vec::from_iter(core.run_step(events.clone()).into_iter().filter_map(get_holder));
        assert!(owners.len() <= 4, "{} lanes are fetched at once", owners.len());
        asked_owners.extend(owners);
    }
    assert_eq!(asked_owners.len(), 30);
}
