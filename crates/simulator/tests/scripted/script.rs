//! A cluster that records every packet, and the steps that several scripts share.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{
    AbortHistory, BftProposal, Message, OptimisticProposal, Phase, SignedHistory, Status,
    TermLength, get_leader_order, predict_leaders,
};
use kiravale_simulator::{
    COMMIT_RESUME_TIMEOUT, Cluster, NodeId, Packet, Payload, Settings, Verdict, Violation,
};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    AbortCertificate, Batch, BatchHeader, Block, BlockDraft, BlockInputs, ChainState, Digest,
    EntryKind, Epoch, FaultReport, Incarnation, MemberId, Request, RequestContent, Signable,
    Signed, Timestamp, ValidatorIndex, View, Vote, VoteKind,
};

pub type Outcome = Result<(), Violation>;

/// With one view per term, each view has another leader.
pub const TERM_LENGTHS: [TermLength; 2] = [TermLength::new(1), TermLength::DEFAULT];
/// Every script runs with each of these seeds, which vary its latencies.
pub const SEEDS: std::ops::Range<u64> = 0..4;
/// The timeout of a step whose duration is not under test.
const STEP_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Script {
    cluster: Cluster,
    seed: u64,
    sent: Rc<RefCell<Vec<Packet>>>,
}

/// Runs `script` on four validators, once all are in optimistic mode.
pub fn run_optimistic(script: impl Fn(&mut Script) -> Outcome) {
    run_with_settings(
        4,
        |_| {},
        |cluster| {
            cluster.wait_for_optimistic_mode()?;
            script(cluster)
        },
    );
}

/// Runs `script` on four validators that are pinned to BFT mode.
pub fn run_bft(script: impl Fn(&mut Script) -> Outcome) {
    run_with_settings(4, |settings| settings.parameters.pin_bft_mode = true, script);
}

/// Runs `script` once all validators vote and have heard each other.
pub fn run_with_settings(
    validator_count: usize,
    edit_settings: impl Fn(&mut Settings),
    script: impl Fn(&mut Script) -> Outcome,
) {
    SEEDS.for_each(|seed| run_with_seed(validator_count, seed, &edit_settings, &script));
}

/// Like [`run_with_settings`], for a script that is too long to run with every seed.
pub fn run_with_seed(
    validator_count: usize,
    seed: u64,
    edit_settings: impl Fn(&mut Settings),
    script: impl Fn(&mut Script) -> Outcome,
) {
    let mut settings = Settings::new(validator_count, seed);
    edit_settings(&mut settings);
    let mut cluster =
        Script { cluster: Cluster::new(settings).unwrap(), seed, sent: Rc::default() };
    cluster.deliver_all();
    let outcome = cluster.wait_for_start().and_then(|()| script(&mut cluster));
    outcome.unwrap_or_else(|violation| panic!("{violation}"));
}

/// Returns whether `packet` carries a vote, proposal or certificate of `kind`. `Notarize` includes
/// header votes and attestations.
pub fn has_kind(packet: &Packet, kind: VoteKind) -> bool {
    packet.get_vote().is_some_and(|vote| is_of_kind(&vote, kind))
}

fn is_of_kind(vote: &Vote, kind: VoteKind) -> bool {
    vote.kind == kind || vote.kind.get_mark_kind() == kind
}

/// Returns whether `packet` is from `node` and is not a heartbeat. Dropping these leaves the script
/// as the only author of that node's messages, while its peers still count it as alive.
pub fn is_protocol_packet_from(packet: &Packet, node: NodeId) -> bool {
    packet.source == node && !matches!(packet.get_message(), Some(Message::Heartbeat(_)))
}

pub fn is_first_proposal(packet: &Packet) -> bool {
    packet.get_vote().is_some_and(|vote| (vote.kind, vote.round) == (VoteKind::Propose, 1))
}

/// Returns whether `packet` carries evidence or a complaint.
pub fn is_accusation(packet: &Packet) -> bool {
    matches!(packet.get_message(), Some(Message::Evidence(_) | Message::Complaint(_)))
}

pub fn build_vote(kind: VoteKind, block: &Block) -> Vote {
    let header = &block.header;
    Vote { kind, epoch: header.epoch, round: header.height.0, digest: header.compute_hash() }
}

impl Script {
    /// Returns the three validators that do not lead, and then the leader or sequencer.
    pub fn assign_roles(&self) -> [NodeId; 4] {
        let leader = self.read_status(0).leader.expect("the leader is known").as_usize();
        [1, 2, 3, 0].map(|offset| (leader + offset) % 4)
    }

    /// Returns the three validators that do not lead view 2 of epoch 0, and then its leader.
    pub fn assign_second_view_roles(&self, terms: TermLength) -> ([NodeId; 3], NodeId) {
        let leader = self.list_leader_order(Epoch(0))[terms.get_term(View(2)) as usize - 1];
        ([1, 2, 3].map(|offset| (leader + offset) % 4), leader)
    }

    /// Returns the permutation of `epoch`, which must be the current or the next BFT epoch (C8).
    pub fn list_leader_order(&self, epoch: Epoch) -> Vec<NodeId> {
        let seed = self.iter_nodes().find_map(|node| self.get_status(node)).unwrap().seed;
        let order = get_leader_order(&self.get_consortium().committee, epoch, seed);
        order.into_iter().map(ValidatorIndex::as_usize).collect()
    }

    /// Returns the leader of the second term of epoch 0, if the first one fails.
    pub fn predict_recovery_leader(&self) -> NodeId {
        let (status, committee) = (self.read_status(0), &self.get_consortium().committee);
        predict_leaders(committee, &status, (Epoch(0), View(1)))[1].as_usize()
    }

    /// Returns the leader of the first term after an abort of the current optimistic epoch.
    pub fn predict_handover_leader(&self) -> NodeId {
        let (status, committee) = (self.read_status(0), &self.get_consortium().committee);
        predict_leaders(committee, &status, (status.epoch.next(), View(1)))[0].as_usize()
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.iter_nodes().collect()
    }

    pub fn read_status(&self, node: NodeId) -> Status {
        self.get_status(node).expect("the node is running")
    }

    pub fn read_state(&self, node: NodeId) -> Arc<ChainState> {
        self.get_chain_state(node).expect("the node is running").clone()
    }

    pub fn count_branch(&self, name: &str) -> u64 {
        self.get_branch_counts().get(name).copied().unwrap_or(0)
    }

    pub fn drop_packets(&mut self, is_dropped: impl Fn(&Packet) -> bool + 'static) {
        self.filter_packets(
            move |packet| if is_dropped(packet) { Verdict::Drop } else { Verdict::Deliver },
        );
    }

    pub fn hold_packets(&mut self, is_held: impl Fn(&Packet) -> bool + 'static) {
        self.filter_packets(
            move |packet| if is_held(packet) { Verdict::Hold } else { Verdict::Deliver },
        );
    }

    /// Ends the current rule and reconnects every link.
    pub fn deliver_all(&mut self) {
        self.remove_filter();
        self.drop_packets(|_| false);
    }

    pub fn filter_packets(&mut self, decide: impl Fn(&Packet) -> Verdict + 'static) {
        let sent = self.sent.clone();
        self.set_filter(move |packet| {
            if !matches!(packet.get_message(), Some(Message::Heartbeat(_)) | None) {
                sent.borrow_mut().push(packet.clone());
            }
            decide(packet)
        });
    }

    /// Returns the last message of `kind` that `node` signed and sent, delivered or not. `Notarize` includes
    /// header votes.
    pub fn find_own_message(&self, node: NodeId, kind: VoteKind) -> Option<Message> {
        let is_own = |message: &&Message| {
            message
                .get_vote()
                .is_some_and(|vote| vote.signer.as_usize() == node && is_of_kind(&vote.body, kind))
        };
        let sent = self.sent.borrow();
        let packets = sent.iter().rev().filter(|packet| packet.source == node);
        packets.filter_map(Packet::get_message).find(is_own).cloned()
    }

    pub fn find_last_vote(&self, node: NodeId, kind: VoteKind) -> Option<Vote> {
        Some(self.find_own_message(node, kind)?.get_vote()?.body)
    }

    pub fn get_last_history(&self, node: NodeId) -> AbortHistory {
        match self.find_own_message(node, VoteKind::Abort) {
            Some(Message::AbortHistory(signed)) => signed.history.clone(),
            _ => panic!("node {node} has sent no abort history"),
        }
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) -> Outcome {
        self.run_for(Duration::from_millis(duration_ms))
    }

    pub fn wait_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) -> Outcome {
        let deadline = self.get_now() + STEP_TIMEOUT;
        while !condition(self) {
            if self.get_now() > deadline {
                return Err(Violation::Timeout(description.to_owned()));
            }
            self.run_for_ms(1)?;
        }
        Ok(())
    }

    /// Waits until each of `nodes` has sent a vote of `kind` in `epoch`.
    pub fn wait_for_votes(&mut self, nodes: &[NodeId], kind: VoteKind, epoch: Epoch) -> Outcome {
        self.wait_until(&format!("nodes {nodes:?} vote {kind:?}"), |script| {
            let has_voted =
                |&node| script.find_last_vote(node, kind).is_some_and(|vote| vote.epoch == epoch);
            nodes.iter().all(has_voted)
        })
    }

    pub fn wait_for_phase(&mut self, node: NodeId, phase: Phase) -> Outcome {
        self.wait_until(&format!("node {node} is {phase:?}"), |script| {
            script.read_status(node).phase == phase
        })
    }

    fn wait_for_start(&mut self) -> Outcome {
        self.iter_nodes().try_for_each(|node| self.wait_for_phase(node, Phase::Voting))?;
        self.run_for_ms(50)
    }

    pub fn wait_for_optimistic_mode(&mut self) -> Outcome {
        self.wait_until("all are in optimistic mode", |script| {
            script.iter_nodes().all(|node| script.get_sequencer(node).is_some())
        })
    }

    /// Submits a new request to `node` once.
    pub fn submit_new_request(&mut self, node: NodeId) -> Request {
        let request = self.create_request();
        self.submit_request(node, &request);
        request
    }

    /// Requires a commit among `nodes` within the promised time, and waits until all have it.
    pub fn require_progress(&mut self, nodes: &[NodeId]) -> Outcome {
        self.require_commit(nodes, COMMIT_RESUME_TIMEOUT)?;
        self.require_equal_ledgers(nodes, COMMIT_RESUME_TIMEOUT)
    }

    /// Stops the load, and waits until every client has its certificates.
    pub fn drain_clients(&mut self) -> Outcome {
        self.set_request_rate(0.0);
        self.wait_until("every request is certified", |script| script.get_pending_count() == 0)
    }

    pub fn has_committed(&self, node: NodeId, block: &Block) -> bool {
        self.get_header(node, block.header.height) == Some(&block.header)
    }

    pub fn restart_after_power_loss(&mut self, nodes: &[NodeId], outage: Duration) -> Outcome {
        nodes.iter().for_each(|&node| self.cut_power(node));
        self.run_for(outage)?;
        nodes.iter().try_for_each(|&node| self.start_node(node))
    }

    /// Restarts each of `nodes` after an outage that aborts optimistic mode, and waits for its return.
    pub fn restart_in_turn(&mut self, nodes: &[NodeId]) -> Outcome {
        nodes.iter().try_for_each(|&node| {
            self.restart_after_power_loss(&[node], Duration::from_secs(4))?;
            self.wait_for_optimistic_mode()
        })
    }

    /// Requires that the current optimistic epoch lasts for 10 s, and then drains the clients.
    pub fn require_stable_sequencer(&mut self) -> Outcome {
        let epoch = self.read_status(0).epoch;
        self.run_for(Duration::from_secs(10))?;
        assert_eq!(self.read_status(0).epoch, epoch, "the elected sequencer was replaced");
        self.drain_clients()
    }

    pub fn sign<T: Signable>(&self, signer: NodeId, body: T) -> Signed<T> {
        self.get_consortium().sign(body, ValidatorIndex(signer as u16))
    }

    pub fn inject_message(&mut self, source: NodeId, destinations: &[NodeId], message: Message) {
        self.inject_payload(source, destinations, Payload::Message(message));
    }

    /// Builds `count` empty blocks on the committed head of `builder`.
    pub fn build_chain(
        &mut self,
        builder: NodeId,
        timestamp: Timestamp,
        count: u64,
    ) -> Vec<Arc<Block>> {
        let ChainState { head: mut parent, epoch, .. } = *self.read_state(builder);
        let build_next = |_| {
            let (inputs, batches) = (BlockInputs::default(), Vec::new());
            let draft = BlockDraft { parent, epoch, timestamp, inputs, batches, voted_hash: None };
            let block = self.build_block(builder, &draft).expect("the parent is built");
            parent = block.header.compute_hash();
            block
        };
        (0..count).map(build_next).collect()
    }

    pub fn inject_proposals(
        &mut self,
        sequencer: NodeId,
        destinations: &[NodeId],
        blocks: &[Arc<Block>],
    ) {
        for block in blocks.iter().cloned() {
            let vote = self.sign(sequencer, build_vote(VoteKind::Accept, &block));
            let proposal = OptimisticProposal { block, vote };
            self.inject_message(sequencer, destinations, Message::OptimisticProposal(proposal));
        }
    }

    /// Returns the certificate by which `reporter` aborts the current epoch (A2).
    pub fn sign_abort(&self, reporter: NodeId) -> Message {
        let report = self.sign(reporter, FaultReport { epoch: self.read_state(reporter).epoch });
        Message::Abort(Arc::new(AbortCertificate::FaultReport(report)))
    }

    /// Aborts the current epoch at every other node.
    pub fn inject_abort(&mut self, reporter: NodeId) {
        self.inject_message(reporter, &self.list_peers(reporter), self.sign_abort(reporter));
    }

    pub fn inject_history(
        &mut self,
        signer: NodeId,
        destinations: &[NodeId],
        epoch: Epoch,
        history: AbortHistory,
    ) {
        let digest = history.compute_digest();
        let vote = self.sign(signer, Vote { kind: VoteKind::Abort, epoch, round: 0, digest });
        let message = Message::AbortHistory(Arc::new(SignedHistory { history, vote }));
        self.inject_message(signer, destinations, message);
    }

    pub fn sign_system_entry(&self, signer: NodeId, kind: EntryKind, payload: &[u8]) -> Request {
        let content = TestConsortium::build_content(u128::MAX, payload);
        let consortium = self.get_consortium();
        let (ledger_id, key) =
            (*consortium.committee.get_ledger_id(), &consortium.validator_keys[signer]);
        Request::sign(ledger_id, key, &RequestContent { kind, ..content }).unwrap()
    }

    /// Signs a batch of `owner` with a zero parent digest, which only sequence number 0 may have.
    pub fn sign_batch(&self, owner: NodeId, sequence: u64, requests: &[Request]) -> Payload {
        let header = BatchHeader {
            owner: MemberId(owner as u16),
            incarnation: Incarnation::default(),
            sequence,
            parent: Digest::ZERO,
            clearance_head: Digest::ZERO,
        };
        let TestConsortium { committee, validator_keys, .. } = &**self.get_consortium();
        Payload::Batch(Batch::sign(
            header,
            requests,
            committee.get_ledger_id(),
            &validator_keys[owner],
        ))
    }

    /// Proposes a block without batches as the first of the ledger, in `view` of epoch 0.
    pub fn inject_first_block(
        &mut self,
        leader: NodeId,
        (parent_view, view): (View, View),
        timestamp: Timestamp,
        inputs: BlockInputs,
    ) -> Arc<Block> {
        let ChainState { head: parent, epoch, .. } = *self.read_state(leader);
        let draft =
            BlockDraft { parent, epoch, timestamp, inputs, batches: Vec::new(), voted_hash: None };
        let block = self.build_block(leader, &draft).expect("the inputs decode");
        let head = block.header.compute_hash();
        let digest = BftProposal::compute_digest(parent_view, head, true, None);
        let vote =
            self.sign(leader, Vote { kind: VoteKind::Propose, epoch, round: view.0, digest });
        let proposal =
            BftProposal { parent_view, head, block: Some(block.clone()), vrf_proof: None, vote };
        self.inject_message(
            leader,
            &self.list_peers(leader),
            Message::BftProposal(Arc::new(proposal)),
        );
        block
    }

    fn list_peers(&self, node: NodeId) -> Vec<NodeId> {
        self.iter_nodes().filter(|&peer| peer != node).collect()
    }
}

impl Deref for Script {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Script {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Drop for Script {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}{:?}\nseed {}", self.format_trace(), self.get_branch_counts(), self.seed);
        }
    }
}
