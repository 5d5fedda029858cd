use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{Attestation, BftProposal, OptimisticProposal, Recipient, RefusalReason};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    BatchHeader, Block, BlockInputs, ChainState, MemberId, Request, Signed, View,
};

use super::*;

const OWN_INDEX: ValidatorIndex = ValidatorIndex(0);
const PEER: ValidatorIndex = ValidatorIndex(1);

/// One block at height 1, with a batch of this validator and one of a peer.
struct Fixture<'a> {
    trace: StageTrace<'a>,
    origin: Instant,
    consortium: TestConsortium,
    requests: Vec<Request>,
    batches: [Batch; 2],
    block: Arc<Block>,
    state: Arc<ChainState>,
}

impl<'a> Fixture<'a> {
    fn new(metrics: &'a StageMetrics) -> Self {
        let consortium = TestConsortium::new(4, 1);
        let requests = vec![consortium.sign_request(0, &TestConsortium::build_content(1, b""))];
        let batches = [OWN_INDEX, PEER].map(|owner| {
            let (incarnation, parent, clearance_head) = Default::default();
            let header = BatchHeader {
                owner: MemberId(owner.0),
                incarnation,
                sequence: 0,
                parent,
                clearance_head,
            };
            Batch::sign(header, &requests, &Digest::ZERO, &consortium.validator_keys[0])
        });
        let genesis = ChainState::new_genesis(&consortium.committee);
        let header = Header { height: Height(1), parent: genesis.head, ..genesis.header };
        let tips = batches.iter().map(|batch| *batch.get_id()).collect();
        Self {
            trace: StageTrace::new(metrics, OWN_INDEX),
            origin: Instant::now(),
            block: Arc::new(Block { header, inputs: BlockInputs { tips, ..Default::default() } }),
            state: Arc::new(ChainState { header, head: header.compute_hash(), ..genesis }),
            consortium,
            requests,
            batches,
        }
    }

    fn observe_event(&mut self, time_ms: u64, event: Event) {
        self.trace.observe_event(&event, self.origin + Duration::from_millis(time_ms));
    }

    /// The round takes 1 ms, and ends at `time_ms`.
    fn observe_action(&mut self, time_ms: u64, action: Action) {
        let ended_at = self.origin + Duration::from_millis(time_ms);
        self.trace.observe_actions(&[action], ended_at - Duration::from_millis(1), ended_at);
    }

    fn receive_batch(&mut self, time_ms: u64) {
        self.observe_event(time_ms, Event::Batch(PEER, self.batches[1].clone()));
        self.observe_action(time_ms + 1, Action::Log(Record::Batch(self.batches[1].clone())));
    }

    fn build_block(&mut self, start_ms: u64, end_ms: u64) {
        let Header { parent, epoch, timestamp, .. } = self.block.header;
        let (inputs, batches) = (self.block.inputs.clone(), self.batches.to_vec());
        let draft = BlockDraft { parent, epoch, timestamp, inputs, batches, voted_hash: None };
        self.observe_action(start_ms, Action::Build(BuildId(7), draft));
        self.observe_event(end_ms, Event::BlockBuilt(BuildId(7), Some(self.state.clone())));
    }

    fn sign_vote(&self, kind: VoteKind, signer: ValidatorIndex) -> Signed<Vote> {
        let vote = Vote { kind, epoch: self.state.epoch, round: 1, digest: self.state.head };
        self.consortium.sign(vote, signer)
    }

    fn send_vote(&mut self, time_ms: u64, kind: VoteKind) {
        let message = Message::Vote(self.sign_vote(kind, OWN_INDEX));
        self.observe_action(time_ms, Action::Send(Recipient::All, message));
    }

    fn receive_proposal(&mut self, time_ms: u64, block: Arc<Block>) {
        let proposal = OptimisticProposal { block, vote: self.sign_vote(VoteKind::Accept, PEER) };
        self.observe_event(time_ms, Event::Message(PEER, Message::OptimisticProposal(proposal)));
    }
}

#[test]
fn times_each_stage_of_an_ingress_and_a_voter_once() {
    let metrics = StageMetrics::default();
    let mut fixture = Fixture::new(&metrics);
    fixture.observe_event(1, Event::Requests(fixture.requests.clone()));
    fixture.observe_action(2, Action::Refuse(fixture.requests.clone(), RefusalReason::NoQuorum));
    fixture.observe_event(3, Event::Requests(fixture.requests.clone()));
    fixture.observe_action(10, Action::Log(Record::Batch(fixture.batches[0].clone())));
    fixture.receive_proposal(100, fixture.block.clone());
    fixture.receive_proposal(105, fixture.block.clone());
    fixture.receive_batch(111);
    fixture.build_block(116, 119);
    fixture.send_vote(121, VoteKind::Accept);
    fixture.send_vote(150, VoteKind::Accept);
    let vote = Message::Vote(fixture.sign_vote(VoteKind::Commit, OWN_INDEX));
    fixture.observe_action(202, Action::Log(vote.into()));
    fixture.send_vote(205, VoteKind::Commit);
    let head = fixture.consortium.certify_header(fixture.block.header);
    fixture.observe_action(290, Action::Commit(Arc::new(head)));

    let expected = [
        (Stage::IngressBatch, 1, 7),
        (Stage::IngressProposal, 1, 90),
        (Stage::IngressCommit, 1, 190),
        (Stage::VoterData, 1, 11),
        (Stage::VoterValidity, 1, 5),
        (Stage::VoterBuild, 1, 3),
        (Stage::VoterSync, 1, 2),
        (Stage::VoterQuorum, 1, 80),
        (Stage::VoterSecondSync, 1, 4),
    ];
    assert_eq!(metrics.list_totals(), expected);
    assert!(fixture.trace.blocks.is_empty());
    assert!(fixture.trace.lanes.values().all(VecDeque::is_empty));
}

#[test]
fn times_a_header_vote_beside_the_stages_that_an_attestation_ends() {
    let metrics = StageMetrics::default();
    let mut fixture = Fixture::new(&metrics);
    fixture.receive_proposal(100, fixture.block.clone());
    fixture.send_vote(123, VoteKind::Header);
    fixture.send_vote(130, VoteKind::Header);
    fixture.receive_batch(140);
    fixture.build_block(145, 148);
    let attestation = Attestation::from_vote(&fixture.sign_vote(VoteKind::Header, OWN_INDEX).body);
    let message = Message::Attestation(fixture.consortium.sign(attestation, OWN_INDEX));
    fixture.observe_action(150, Action::Send(Recipient::All, message));
    let vote = Message::Vote(fixture.sign_vote(VoteKind::Finalize, OWN_INDEX));
    fixture.observe_action(211, Action::Log(vote.into()));
    fixture.send_vote(214, VoteKind::Finalize);

    let expected = [
        (Stage::VoterHeader, 1, 23),
        (Stage::VoterData, 1, 40),
        (Stage::VoterValidity, 1, 5),
        (Stage::VoterBuild, 1, 3),
        (Stage::VoterSync, 1, 2),
        (Stage::VoterQuorum, 1, 60),
        (Stage::VoterSecondSync, 1, 4),
    ];
    assert_eq!(metrics.list_totals(), expected);
}

#[test]
fn times_each_stage_of_a_leader() {
    let metrics = StageMetrics::default();
    let mut fixture = Fixture::new(&metrics);
    fixture.receive_batch(10);
    let id = *fixture.batches[1].get_id();
    fixture.observe_event(14, Event::BatchVerified { id, is_valid: true });
    fixture.build_block(25, 28);
    let proposal = BftProposal {
        parent_view: View(0),
        head: fixture.state.head,
        block: Some(fixture.block.clone()),
        vrf_proof: None,
        vote: fixture.sign_vote(VoteKind::Propose, OWN_INDEX),
    };
    fixture.observe_action(30, Action::Send(Recipient::All, Message::BftProposal(proposal.into())));

    let expected = [
        (Stage::LeaderVerification, 1, 4),
        (Stage::LeaderPacing, 1, 11),
        (Stage::LeaderBuild, 1, 3),
        (Stage::LeaderSync, 1, 2),
    ];
    assert_eq!(metrics.list_totals(), expected);
}

#[test]
fn bounds_the_traces_of_unverified_input() {
    let metrics = StageMetrics::default();
    let mut fixture = Fixture::new(&metrics);
    for number in 0..2 * MAX_TRACE_COUNT as u64 {
        let header = Header { timestamp: Timestamp(number), ..fixture.block.header };
        fixture.receive_proposal(1, Arc::new(Block { header, inputs: BlockInputs::default() }));
    }
    fixture.observe_event(1, Event::Batch(PEER, fixture.batches[1].clone()));
    fixture.send_vote(2, VoteKind::Nullify);
    assert_eq!(fixture.trace.blocks.len(), MAX_TRACE_COUNT);
    assert!(fixture.trace.arrivals.is_empty() && fixture.trace.lanes.is_empty());
}
