//! Derives the stages of consensus from the core's events and actions.
//!
//! An event counts from when it was queued, and an action from the end of its round, so the wait
//! for the core and its work belong to the stage that the action ends. Nothing here affects the core.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Instant;

use ahash::AHashMap;
use kiravale_consensus::{Action, BuildId, Event, Message, Record, StateRecord};
use kiravale_types::{
    Batch, BatchId, BlockDraft, Digest, Header, Height, Timestamp, ValidatorIndex, Vote, VoteKind,
};

use crate::common::core_handle::QueuedEvent;
use crate::common::metrics::{Stage, StageMetrics};

/// The most traced blocks, and the most traced batches of one lane. The oldest is dropped.
const MAX_TRACE_COUNT: usize = 256;

pub(super) struct StageTrace<'a> {
    metrics: &'a StageMetrics,
    own_index: ValidatorIndex,
    /// The count and arrival of each group of requests that waits for a batch, oldest first.
    queued_requests: VecDeque<(usize, Instant)>,
    /// The batches of this round's events. Only those that the core logs are traced.
    arrivals: AHashMap<Digest, Instant>,
    /// The batches that no build has used, by owner.
    lanes: AHashMap<ValidatorIndex, VecDeque<BatchTrace>>,
    blocks: VecDeque<BlockTrace>,
}

struct BatchTrace {
    id: BatchId,
    held_at: Instant,
    verified_at: Option<Instant>,
}

struct BlockTrace {
    /// The parent and the timestamp, which match a draft to its proposal.
    key: (Digest, Timestamp),
    /// Unknown for an own proposal until it is built.
    height: Option<Height>,
    build_id: Option<BuildId>,
    /// Unknown for an own proposal until it is built.
    hash: Option<Digest>,
    /// The arrival of its proposal or, at its leader, the start of its build.
    proposed_at: Instant,
    own_batch_count: usize,
    has_header_vote: bool,
    /// The stage in progress, and its start.
    stage: Option<(Stage, Instant)>,
}

impl<'a> StageTrace<'a> {
    pub fn new(metrics: &'a StageMetrics, own_index: ValidatorIndex) -> Self {
        Self {
            metrics,
            own_index,
            queued_requests: VecDeque::new(),
            arrivals: AHashMap::new(),
            lanes: AHashMap::new(),
            blocks: VecDeque::new(),
        }
    }

    /// Takes the events of the round that starts at `started_at`.
    pub fn observe_events(&mut self, events: &[QueuedEvent], started_at: Instant) {
        if let Some(oldest) = events.iter().find(|queued| !queued.is_deferred) {
            self.metrics.record_stage(Stage::CoreQueue, started_at - oldest.queued_at);
        }
        events.iter().for_each(|queued| self.observe_event(&queued.event, queued.queued_at));
    }

    fn observe_event(&mut self, event: &Event, queued_at: Instant) {
        match event {
            Event::Requests(requests) if !requests.is_empty() => {
                self.queued_requests.push_back((requests.len(), queued_at));
            }
            Event::Batch(_, batch) | Event::RelayedBatch(_, batch, _) => {
                self.arrivals.entry(batch.get_id().digest).or_insert(queued_at);
            }
            Event::BatchVerified { id, .. } => {
                let mut lane = self.lanes.get_mut(&id.owner).into_iter().flatten();
                if let Some(batch) = lane.rfind(|batch| batch.id == *id) {
                    batch.verified_at = Some(queued_at);
                }
            }
            Event::Message(_, Message::OptimisticProposal(proposal)) => {
                self.insert_proposal(&proposal.block.header, queued_at);
            }
            Event::Message(_, Message::BftProposal(proposal)) => {
                if let Some(block) = &proposal.block {
                    self.insert_proposal(&block.header, queued_at);
                }
            }
            Event::BlockBuilt(id, Some(state)) => {
                let Some(block) = self.blocks.iter_mut().rfind(|it| it.build_id == Some(*id))
                else {
                    return;
                };
                (block.height, block.hash) = (Some(state.header.height), Some(state.head));
                let transitions = [
                    (Stage::LeaderBuild, Some(Stage::LeaderSync)),
                    (Stage::VoterBuild, Some(Stage::VoterSync)),
                ];
                block.advance_stage(self.metrics, &transitions, queued_at);
            }
            Event::BlockBuilt(id, None) => self.blocks.retain(|it| it.build_id != Some(*id)),
            _ => {}
        }
    }

    /// Takes the actions of the round from `started_at` to `ended_at`.
    pub fn observe_actions(&mut self, actions: &[Action], started_at: Instant, ended_at: Instant) {
        for action in actions {
            match action {
                Action::Log(Record::Batch(batch)) => self.insert_batch(batch, ended_at),
                Action::Refuse(requests, _) => self.remove_refused(requests.len()),
                Action::Build(id, draft) => self.start_build(*id, draft, ended_at),
                // The round has verified the quorum's signatures, which is local work.
                Action::Log(Record::State(StateRecord::Message(Message::Vote(vote))))
                    if matches!(vote.body.kind, VoteKind::Commit | VoteKind::Finalize) =>
                {
                    let transitions = [(Stage::VoterQuorum, Some(Stage::VoterSecondSync))];
                    self.advance_block(vote.body.digest, &transitions, started_at);
                }
                Action::Send(_, Message::BftProposal(proposal)) => {
                    let transitions = [(Stage::LeaderSync, Some(Stage::VoterQuorum))];
                    self.advance_block(proposal.head, &transitions, ended_at);
                }
                Action::Send(_, Message::Attestation(attestation)) => {
                    let transitions = [(Stage::VoterSync, Some(Stage::VoterQuorum))];
                    self.advance_block(attestation.body.head, &transitions, ended_at);
                }
                Action::Send(_, message) => {
                    if let Some(vote) = message.get_vote().filter(|it| it.signer == self.own_index)
                    {
                        self.finish_sync(&vote.body, ended_at);
                    }
                }
                Action::Commit(head) => self.commit_blocks(head.header.height, ended_at),
                _ => {}
            }
        }
        self.arrivals.clear();
    }

    fn insert_batch(&mut self, batch: &Batch, now: Instant) {
        let id = *batch.get_id();
        let arrived_at = self.arrivals.get(&id.digest).copied();
        if arrived_at.is_none() && id.owner == self.own_index {
            // The core's own entries were never queued here. Their error ends with an empty queue.
            let mut request_count = batch.get_requests().len();
            while let Some((_, queued_at)) =
                self.queued_requests.pop_front_if(|group| drain_group(group, &mut request_count))
            {
                self.metrics.record_stage(Stage::IngressBatch, now - queued_at);
            }
        }
        let trace = BatchTrace { id, held_at: arrived_at.unwrap_or(now), verified_at: None };
        push_bounded(self.lanes.entry(id.owner).or_default(), trace);
    }

    fn remove_refused(&mut self, mut request_count: usize) {
        while self.queued_requests.pop_back_if(|it| drain_group(it, &mut request_count)).is_some() {
        }
    }

    fn insert_proposal(&mut self, header: &Header, now: Instant) {
        let key = (header.parent, header.timestamp);
        if self.blocks.iter().all(|block| block.key != key) {
            let mut block = BlockTrace::new(key, Some(header.height), Stage::VoterData, now);
            block.hash = Some(header.compute_hash());
            push_bounded(&mut self.blocks, block);
        }
    }

    fn start_build(&mut self, id: BuildId, draft: &BlockDraft, now: Instant) {
        let (metrics, key) = (self.metrics, (draft.parent, draft.timestamp));
        // A block that was fetched by its hash has no proposal, and is not traced.
        let is_own = draft.voted_hash.is_none() && self.blocks.iter().all(|it| it.key != key);
        if is_own {
            push_bounded(&mut self.blocks, BlockTrace::new(key, None, Stage::LeaderBuild, now));
        }
        let mut block = self.blocks.iter_mut().rfind(|it| it.key == key && it.build_id.is_none());
        let mut held_at = None;
        for tip in &draft.inputs.tips {
            let Some(lane) = self.lanes.get_mut(&tip.owner) else { continue };
            lane.retain(|batch| {
                let is_ordered = batch.id.get_slot() <= tip.get_slot();
                let Some(block) = block.as_mut().filter(|_| is_ordered) else { return !is_ordered };
                held_at = held_at.max(Some(batch.held_at));
                if tip.owner == self.own_index {
                    metrics.record_stage(Stage::IngressProposal, block.proposed_at - batch.held_at);
                    block.own_batch_count += 1;
                } else if is_own {
                    let verified_at = batch.verified_at.unwrap_or(batch.held_at);
                    metrics.record_stage(Stage::LeaderVerification, verified_at - batch.held_at);
                    metrics.record_stage(Stage::LeaderPacing, now - verified_at);
                }
                false
            });
        }
        let Some(block) = block else { return };
        block.build_id = Some(id);
        let held_at = held_at.map_or(block.proposed_at, |time| time.max(block.proposed_at));
        block.advance_stage(metrics, &[(Stage::VoterData, Some(Stage::VoterValidity))], held_at);
        block.advance_stage(metrics, &[(Stage::VoterValidity, Some(Stage::VoterBuild))], now);
    }

    fn finish_sync(&mut self, vote: &Vote, now: Instant) {
        let transitions: &[_] = match vote.kind {
            VoteKind::Accept | VoteKind::Notarize => &[
                (Stage::LeaderSync, Some(Stage::VoterQuorum)),
                (Stage::VoterSync, Some(Stage::VoterQuorum)),
            ],
            VoteKind::Commit | VoteKind::Finalize => &[(Stage::VoterSecondSync, None)],
            VoteKind::Header => return self.record_header_vote(vote.digest, now),
            _ => return,
        };
        self.advance_block(vote.digest, transitions, now);
    }

    /// A header vote waits for no other stage, so the stage in progress continues.
    fn record_header_vote(&mut self, hash: Digest, now: Instant) {
        if let Some(block) = self.blocks.iter_mut().rfind(|block| block.hash == Some(hash))
            && !std::mem::replace(&mut block.has_header_vote, true)
        {
            self.metrics.record_stage(Stage::VoterHeader, now - block.proposed_at);
        }
    }

    fn advance_block(&mut self, hash: Digest, transitions: &[Transition], now: Instant) {
        if let Some(block) = self.blocks.iter_mut().rfind(|block| block.hash == Some(hash)) {
            block.advance_stage(self.metrics, transitions, now);
        }
    }

    fn commit_blocks(&mut self, head_height: Height, now: Instant) {
        self.blocks.retain(|block| {
            let is_committed = block.height.is_some_and(|height| height <= head_height);
            if is_committed {
                for _ in 0..block.own_batch_count {
                    self.metrics.record_stage(Stage::IngressCommit, now - block.proposed_at);
                }
            }
            !is_committed
        });
    }
}

/// A stage and its successor.
type Transition = (Stage, Option<Stage>);

impl BlockTrace {
    fn new(key: (Digest, Timestamp), height: Option<Height>, stage: Stage, now: Instant) -> Self {
        let stage = Some((stage, now));
        Self {
            key,
            height,
            build_id: None,
            hash: None,
            proposed_at: now,
            own_batch_count: 0,
            has_header_vote: false,
            stage,
        }
    }

    /// Ends the stage in progress if one of `transitions` starts from it. A retransmission
    /// therefore records nothing.
    fn advance_stage(&mut self, metrics: &StageMetrics, transitions: &[Transition], now: Instant) {
        if let Some((stage, started_at)) = self.stage
            && let Some((_, next_stage)) = transitions.iter().find(|it| it.0 == stage)
        {
            metrics.record_stage(stage, now - started_at);
            self.stage = next_stage.map(|stage| (stage, now));
        }
    }
}

/// Removes up to `request_count` requests from `group`, and returns whether it is empty.
fn drain_group((group_count, _): &mut (usize, Instant), request_count: &mut usize) -> bool {
    let removed_count = (*group_count).min(*request_count);
    *request_count -= removed_count;
    *group_count -= removed_count;
    *group_count == 0
}

fn push_bounded<T>(traces: &mut VecDeque<T>, trace: T) {
    if traces.len() == MAX_TRACE_COUNT {
        traces.pop_front();
    }
    traces.push_back(trace);
}
