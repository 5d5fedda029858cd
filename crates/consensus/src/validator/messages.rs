//! Routes a peer's control messages and batches to the part of the core that handles them.

use std::cmp::Ordering;
use std::sync::Arc;

use kiravale_kernel::Verified;
use kiravale_types::evidence::Offense;
use kiravale_types::{
    Batch, Block, CertifiedHead, Header, Height, ReadBarrier, ValidatorIndex, ValidatorSet,
    VoteKind,
};

use super::Validator;
use crate::dissemination::fetcher::MAX_FETCH_ITEM_COUNT;
use crate::evidence::EvidenceSource;
use crate::instance::Context;
use crate::{Announcement, FetchItem, Message, Recipient, RelayHeader};

impl Validator {
    pub(super) fn handle_peer_message(&mut self, from: ValidatorIndex, message: Message) {
        let Context { env, lanes, chain, evidence, switch_policy, voter } = &mut self.context;
        // C1: the vote log of a set of an earlier protocol keeps that protocol's records.
        if message.needs_header_votes() && !voter.are_header_votes_permitted() {
            return;
        }
        let vote = message.get_vote().filter(|vote| vote.signer == from);
        vote.inspect(|vote| self.witness.record_vote(vote));
        let stored_head = match (&message, vote.map(|vote| vote.body)) {
            (Message::Attestation(attestation), _) => Some(attestation.body.head),
            (_, vote) => vote
                .filter(|it| !matches!(it.kind, VoteKind::Header | VoteKind::Finalize))
                .map(|it| it.digest),
        };
        if let Some(block) = stored_head.and_then(|head| chain.tree.get_block(&head)) {
            env.peers.record_vote(from, block.header.height);
        }
        for (signer, offense) in self.vote_history.inspect_message(env, from, &message) {
            evidence.insert_offense(env, chain.get_committed(), signer, offense);
        }
        match message {
            Message::Heartbeat(heartbeat) => self.handle_heartbeat(from, heartbeat),
            Message::RoundTrips(round_trips_ms) => {
                if env.require_valid(from, round_trips_ms.len() == env.get_committee().get_size()) {
                    env.peers.record_round_trips(from, round_trips_ms);
                }
            }
            Message::Announcements(announcements) => {
                for announcement @ Announcement { id, .. } in announcements {
                    // T2: neither validator fetches a batch that only the other one holds.
                    if lanes.get_batch(&id).is_none()
                        && let Some(held) = lanes.iter_conflicting_batches(&id).next()
                        && self.vote_history.try_start_comparison(env, from, id.owner)
                    {
                        let message = Message::ConflictingBatch(id, held.to_statement().into());
                        env.send(Recipient::One(from), message);
                    }
                    lanes.handle_announcement(env, from, announcement);
                }
            }
            Message::Fetch(items) => {
                if env.require_valid(from, items.len() <= MAX_FETCH_ITEM_COUNT) {
                    let block_count = MAX_ANSWER_BLOCK_COUNT.div_ceil(items.len().max(1));
                    let is_leader = self.instance.get_summary().leader == from;
                    self.uplink.send_fetched_batches(env, lanes, (from, is_leader), &items);
                    items.iter().for_each(|item| self.answer_fetch(from, item, block_count));
                }
            }
            Message::RecoveryQuery { nonce, log_identity } => {
                if env.require_valid(from, log_identity.signer == from) {
                    self.witness.handle_query(env, nonce, log_identity);
                    // D3: the answer cannot show the votes among these.
                    self.early_input.remove_sender(
                        &env.get_committee().get_validators()[from.as_usize()].validator.public_key,
                    );
                }
            }
            Message::DamageReport(report) => {
                switch_policy.handle_damage_report(chain, from, &report)
            }
            // The remaining messages cost signature verifications.
            _ if env.peers.is_ignored(from) => {}
            Message::Evidence(received) => {
                evidence.insert(env, chain.get_committed(), received, EvidenceSource::Peer(from))
            }
            Message::VoteReport(report) => self.vote_history.handle_report(env, from, &report),
            Message::ConflictingVote(_) => {}
            Message::ConflictingBatch(id, other) => {
                if let Some(held) = lanes.get_batch(&id)
                    && self.vote_history.try_start_comparison(env, from, id.owner)
                {
                    let offense = Offense::ConflictingBatches([held.to_statement(), *other]);
                    evidence.insert_offense(env, chain.get_committed(), id.owner, offense);
                }
            }
            Message::Block(block) => self.handle_block(from, &block),
            Message::Head(head) => self.handle_head(from, &head),
            Message::RecoveryAnswer { nonce, head, votes, log_identity, barrier_vote } => {
                if nonce == env.config.start_nonce {
                    self.replay.record_answer(
                        from,
                        ReadBarrier { height: Height(0), last_vote: barrier_vote },
                    );
                }
                let certified_vote =
                    head.as_ref().and_then(|head| head.votes.get_signed(env.config.own_index));
                let votes =
                    certified_vote.into_iter().chain(votes.into_iter().take(MAX_ANSWER_VOTE_COUNT));
                let Self { recovery, context, witness, .. } = self;
                recovery.handle_answer(context, witness, (from, nonce), log_identity, votes);
                head.inspect(|head| self.handle_head(from, head));
            }
            Message::Rejoin(entry) => {
                if self.witness.admit_rejoin(env, from, &entry) {
                    self.uplink.own_lane.admit_requests(env, vec![entry]);
                }
            }
            Message::Certificate(certificate) if certificate.is_committing(env.get_committee()) => {
                chain.handle_certificate(env, from, certificate);
            }
            Message::Vote(vote) if vote.signer != from => env.report_faulty(from),
            Message::Attestation(attestation) if attestation.signer != from => {
                env.report_faulty(from)
            }
            message => self.route_to_instance(from, message),
        }
    }

    /// D3.
    pub(super) fn answer_recovery_queries(&mut self) {
        while let Some((peer, nonce)) = self.witness.take_query(&self.context.env) {
            let heads = self.replay.get_head().into_iter().chain(self.context.chain.get_head());
            let head = heads.max_by_key(|head| head.header.height).cloned();
            for message in self.instance.get_retained_messages(&self.context) {
                self.witness.record_held_vote(peer, &message);
            }
            let (votes, log_identity) =
                (self.witness.get_last_votes(peer), self.witness.get_log_identity(peer));
            let barrier_vote = self.context.voter.get_read_barrier(Height(0)).last_vote;
            self.uplink.send_answer(
                &mut self.context.env,
                peer,
                Message::RecoveryAnswer { nonce, head, votes, log_identity, barrier_vote },
            );
        }
    }

    /// Returns whether the batch is new and was stored. `is_assigned` states that its owner has made
    /// `from` its relay.
    pub(super) fn handle_batch(
        &mut self,
        from: ValidatorIndex,
        batch: &Batch,
        is_assigned: bool,
    ) -> bool {
        let Context { env, lanes, chain, evidence, .. } = &mut self.context;
        evidence.inspect_batch(env, chain.get_committed(), lanes, batch);
        lanes.handle_batch(env, from, batch, is_assigned)
    }

    /// F7: this validator is the relay if `from` is the owner, and otherwise a recipient.
    /// `header` is verified, and `recipients` are those that it names.
    pub(super) fn handle_assigned_batch(
        &mut self,
        from: ValidatorIndex,
        batch: &Batch,
        header: RelayHeader,
        recipients: ValidatorSet,
    ) {
        let Context { env, chain, .. } = &mut self.context;
        if from != batch.get_id().owner {
            self.uplink.forwarding.record_received_copy(
                env,
                &chain.get_committed().cut,
                from,
                batch,
            );
            self.handle_batch(from, batch, true);
        } else if self.handle_batch(from, batch, false) {
            // A repeated batch, or one beyond the grant, would use the uplink at no cost to its owner.
            self.uplink.forwarding.forward_batch(&mut self.context.env, batch, header, recipients);
        }
    }

    pub(super) fn route_to_instance(&mut self, from: ValidatorIndex, message: Message) {
        // G4: the kernel of a retired set has no epoch, and would find every proposal invalid.
        let is_set_retired = self.context.chain.get_committed().is_set_retired;
        let Some(epoch) = message.get_epoch().filter(|_| !is_set_retired) else { return };
        match epoch.cmp(&self.instance.get_summary().epoch) {
            Ordering::Less => {
                if let Some(aborted) = &mut self.pending_abort {
                    aborted.handle_late_message(&mut self.context, from, &message);
                }
            }
            Ordering::Equal => self.instance.handle_message(&mut self.context, from, message),
            Ordering::Greater => self.deferred.insert(epoch, from, message),
        }
    }

    /// The answer for a block holds up to `block_count`: it, then the ancestors that `peer` has not
    /// committed.
    fn answer_fetch(&mut self, peer: ValidatorIndex, item: &FetchItem, block_count: usize) {
        let Context { env, chain, .. } = &mut self.context;
        let messages = match item {
            FetchItem::Batch(_) | FetchItem::Chain(..) => return,
            FetchItem::Block(hash) => {
                let height = env.peers.get_heartbeat(peer).map(|heartbeat| heartbeat.height);
                let blocks = std::iter::successors(chain.tree.get_block(hash), |child| {
                    let parent = chain.tree.get_block(&child.header.parent);
                    parent.filter(|parent| Some(parent.header.height) > height)
                });
                blocks.take(block_count).cloned().map(Message::Block).collect()
            }
            FetchItem::Head(height) => {
                let head = chain.get_head().filter(|head| head.header.height >= *height);
                head.cloned().map(Message::Head).into_iter().collect()
            }
            _ => self.instance.get_fetched(item),
        };
        messages
            .into_iter()
            .for_each(|message| self.uplink.send_answer(&mut self.context.env, peer, message));
    }

    fn handle_block(&mut self, from: ValidatorIndex, block: &Arc<Block>) {
        let Context { env, lanes, chain, .. } = &mut self.context;
        let hash = block.header.compute_hash();
        if env.fetcher.is_requested(&FetchItem::Block(hash))
            && env.require_valid(from, block.is_well_formed(env.get_committee()))
        {
            env.count_branch("block_fetched");
            chain.tree.insert_block(env, hash, block);
            let (holders, Header { parent, height, .. }) =
                ([from].into_iter().collect(), block.header);
            if chain.tree.is_within_depth(height) {
                lanes.prefetch_tips(env, &block.inputs.tips, holders);
                // The parent is probably the next message of this answer.
                if height > chain.get_height().next() && chain.tree.get_block(&parent).is_none() {
                    env.fetch(FetchItem::Block(parent), holders);
                }
            }
        }
    }

    fn handle_head(&mut self, from: ValidatorIndex, head: &CertifiedHead) {
        let Context { env, chain, .. } = &mut self.context;
        let is_higher =
            head.header.height > self.catch_up.get_target_height().max(chain.get_height());
        if is_higher
            && let Some(certificate) =
                env.require_verified(from, Verified::verify_head(env.get_committee(), head))
        {
            self.catch_up.raise_target(head.header.height);
            chain.insert_certificate(env, certificate);
        }
    }
}

/// Parent links would reveal a missing chain one block per round trip.
const MAX_ANSWER_BLOCK_COUNT: usize = 16;
/// One vote per mark.
const MAX_ANSWER_VOTE_COUNT: usize = 7;
