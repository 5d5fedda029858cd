//! Optimistic mode: one sequencer, no view change.
//!
//! - The sequencer has new batches: it proposes a block with its accept vote (O1).
//! - The next proposal builds to the same header: vote accept (O2).
//! - q accept votes, a prepare certificate: vote commit (O2), where that gains time (O4).
//! - n accept votes or q commit votes: commit (O3).
//! - An abort certificate: end the epoch (A2).

mod complaints;
mod sequencer;
mod vote_planner;
mod vote_routing;

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_kernel::{AbortedEpoch, Verified};
use kiravale_types::{
    AbortCertificate, BatchId, Epoch, Height, Mode, Signed, ValidatorIndex, ValidatorSet, View,
    Vote, VoteKind,
};

use self::complaints::{Complaints, PendingWork};
use self::sequencer::Sequencer;
use self::vote_routing::VoteRouting;
use crate::dissemination::Environment;
use crate::instance::{Abort, AwaitedVotes, Context, Instance, InstanceSummary};
use crate::policy::PROCESSING_MARGIN;
use crate::tally::Tally;
use crate::{FetchItem, Message, OptimisticProposal};

pub(crate) struct Optimistic {
    epoch: Epoch,
    sequencer: ValidatorIndex,
    /// The first verified proposal for each uncommitted height, and its arrival time.
    proposals: BTreeMap<Height, (Verified<OptimisticProposal>, Duration)>,
    /// The last tip that a proposal has named for each lane.
    proposed_tips: BTreeMap<ValidatorIndex, BatchId>,
    accept_votes: Tally,
    commit_votes: Tally,
    routing: VoteRouting,
    started_at: Duration,
    pending_work: PendingWork,
    own_sequencer: Sequencer,
    complaints: Complaints,
    abort: Option<Verified<AbortCertificate>>,
}

impl Optimistic {
    pub fn new(Context { env, chain, .. }: &Context, sequencer: ValidatorIndex) -> Self {
        Self {
            epoch: chain.get_committed().epoch,
            sequencer,
            proposals: BTreeMap::new(),
            proposed_tips: BTreeMap::new(),
            accept_votes: Tally::default(),
            commit_votes: Tally::default(),
            routing: VoteRouting::default(),
            started_at: env.get_time(),
            pending_work: PendingWork::default(),
            own_sequencer: Sequencer::default(),
            complaints: Complaints::new(chain),
            abort: None,
        }
    }

    fn handle_proposal(
        &mut self,
        context: &mut Context,
        from: ValidatorIndex,
        proposal: OptimisticProposal,
    ) {
        let height = proposal.block.header.height;
        let known_vote = self.get_proposal(height).map(|known| known.vote.body);
        if !is_height_relevant(context, from, height) || known_vote == Some(proposal.vote.body) {
            return;
        }
        let Context { env, lanes, chain, voter, .. } = context;
        let Some(proposal) = env.require_verified(from, voter.verify_sequenced_block(proposal))
        else {
            return;
        };
        let OptimisticProposal { block, vote } = &*proposal;
        env.fetcher.complete(&FetchItem::Proposal(vote.body));
        if known_vote.is_some() {
            env.count_branch("sequencer_equivocated");
            env.report_faulty(self.sequencer);
            return;
        }
        chain.tree.insert_block(env, vote.body.digest, block);
        self.routing.insert_block(env, self.sequencer, block);
        lanes.votes_expected_until =
            (env.get_time() + env.timing.block_interval + PROCESSING_MARGIN)
                * u32::from(self.routing.are_all_votes_expected(height));
        if height.0 - chain.get_height().0 <= env.config.parameters.proposal_window {
            lanes.prefetch_tips(env, &block.inputs.tips, [self.sequencer].into_iter().collect());
        }
        self.proposed_tips.extend(block.inputs.tips.iter().map(|tip| (tip.owner, *tip)));
        self.accept_votes.insert(vote);
        self.proposals.insert(height, (proposal, env.get_time()));
    }

    fn handle_vote(&mut self, context: &mut Context, vote: &Signed<Vote>) {
        let height = Height(vote.body.round);
        if !is_height_relevant(context, vote.signer, height) {
            return;
        }
        match vote.body.kind {
            VoteKind::Accept => {
                let known_vote = self.get_proposal(height).map(|known| known.vote.body);
                if self.accept_votes.insert(vote) && known_vote != Some(vote.body) {
                    context
                        .env
                        .fetch(FetchItem::Proposal(vote.body), [vote.signer].into_iter().collect());
                }
            }
            VoteKind::Commit => _ = self.commit_votes.insert(vote),
            _ => context.env.report_faulty(vote.signer),
        }
    }

    fn get_proposal(&self, height: Height) -> Option<&OptimisticProposal> {
        self.proposals.get(&height).map(|(proposal, _)| &**proposal)
    }

    /// O2. It returns `None` if the next block cannot be accepted yet.
    fn accept_next_block(&self, context: &mut Context) -> Option<()> {
        let (tip_height, tip) = context.voter.get_accepted_tip();
        let Context { env, lanes, chain, voter, .. } = context;
        let (proposal, _) = self.proposals.get(&tip_height.next())?;
        let OptimisticProposal { block, vote } = &**proposal;
        if !voter.can_accept(&block.header) {
            return None;
        }
        let mut holders = self.accept_votes.get_voters(vote.body.round);
        holders.insert(self.sequencer);
        let is_voted = self.accept_votes.has_honest_vote(env, &vote.body);
        let built =
            chain.tree.resolve_block(env, lanes, vote.body.digest, holders, is_voted).ok()?;
        let parent_timestamp = chain.tree.get_state(&tip)?.header.timestamp;
        let is_current = env.check_timestamp(block.header.timestamp, parent_timestamp).is_ok();
        (is_current && voter.vote_accept(env, proposal, &built)).then_some(())
    }

    /// O2: votes commit for each new prepare certificate. It skips none, because validators that
    /// skipped different heights would form no quorum.
    fn prepare_blocks(&mut self, Context { env, voter, .. }: &mut Context) {
        let quorum = env.get_committee().get_quorum();
        let prepared_height = voter.get_prepare(self.epoch).map_or(0, |prepare| prepare.body.round);
        let heights: Vec<_> =
            self.accept_votes.iter_rounds_above(prepared_height, quorum).collect();
        for height in heights {
            if self.routing.is_commit_vote_due(env, Height(height))
                && let Some(certificate) = self.accept_votes.certify(env, height, quorum)
            {
                self.routing.forward_certificate(env, &certificate);
                voter.insert_prepare(env, certificate);
                voter.vote_commit(env);
            }
        }
        voter.vote_commit(env);
    }

    /// O3.
    fn certify_commits(&mut self, context: &mut Context) {
        let Context { env, chain, .. } = context;
        let (size, quorum) = (env.get_committee().get_size(), env.get_committee().get_quorum());
        let rules = [
            (&mut self.accept_votes, size, "commit_unanimous"),
            (&mut self.commit_votes, quorum, "commit_quorum"),
        ];
        for (tally, threshold, branch) in rules {
            let highest = chain.get_highest_certificate(self.epoch);
            let certified_height = highest.map_or(0, |certificate| certificate.body.round);
            if let Some(certificate) = tally.certify_highest(env, certified_height, threshold) {
                env.count_branch(branch);
                self.routing.forward_certificate(env, &certificate);
                chain.insert_certificate(env, certificate);
            }
        }
    }

    fn build_abort(&mut self, epoch: AbortedEpoch) -> Abort {
        Abort { epoch, commit_votes: std::mem::take(&mut self.commit_votes) }
    }

    fn prune(&mut self, context: &mut Context) {
        let height = context.chain.get_height();
        self.accept_votes.prune(height.0);
        self.commit_votes.prune(height.0);
        self.routing.prune_routes(height);
        while self.proposals.first_key_value().is_some_and(|(&first, _)| first <= height) {
            self.proposals.pop_first();
        }
    }
}

/// This validator's own messages have no upper limit, because after a power loss they are replayed
/// before the blocks below them commit again, and no peer sends them again.
fn is_height_relevant(context: &Context, from: ValidatorIndex, height: Height) -> bool {
    context.chain.tree.is_within_depth(height)
        || (from == context.env.config.own_index && height > get_certified_height(context))
}

fn get_certified_height(Context { chain, .. }: &Context) -> Height {
    let certificate = chain.get_highest_certificate(chain.get_committed().epoch);
    Height(certificate.map_or(0, |certificate| certificate.body.round)).max(chain.get_height())
}

impl Instance for Optimistic {
    fn get_summary(&self) -> InstanceSummary {
        let mode = Mode::Optimistic { sequencer: self.sequencer };
        InstanceSummary {
            epoch: self.epoch,
            mode,
            view: View(0),
            has_failed: false,
            leader: self.sequencer,
            proposers: [self.sequencer].into_iter().collect(),
        }
    }

    fn handle_message(&mut self, context: &mut Context, from: ValidatorIndex, message: Message) {
        match message {
            Message::OptimisticProposal(proposal) => self.handle_proposal(context, from, proposal),
            Message::VotePlan(plan) => {
                let is_valid =
                    from == self.sequencer && plan.is_well_formed(context.env.get_committee());
                if context.env.require_valid(from, is_valid) {
                    self.routing.next_plan = Some(plan);
                }
            }
            Message::Vote(vote) => self.handle_vote(context, &vote),
            Message::Certificate(votes) if context.voter.is_new_prepare(&votes.body) => {
                if let Some(certificate) = context.env.verify_certificate(from, votes) {
                    context.voter.insert_prepare(&mut context.env, certificate);
                }
            }
            Message::Complaint(complaint) => {
                self.complaints.insert(&mut context.env, from, complaint)
            }
            Message::Abort(certificate) if self.abort.is_none() => {
                // S6.
                let is_exempt = matches!(&*certificate, AbortCertificate::FaultReport(report)
                    if context.chain.get_committed().get_exempt().contains(report.signer));
                let verified = Verified::verify_abort(context.env.get_committee(), certificate);
                self.abort = context.env.require_verified(from, verified).filter(|_| !is_exempt);
            }
            _ => {}
        }
    }

    fn route_own_vote(&mut self, env: &mut Environment, message: &Message) -> Option<ValidatorSet> {
        match message {
            _ if message.get_epoch() != Some(self.epoch) => None,
            Message::Vote(vote) => self.routing.route_vote(vote),
            Message::OptimisticProposal(proposal) => {
                self.routing.send_plan(env, &proposal.block);
                None
            }
            _ => None,
        }
    }

    fn poll(&mut self, context: &mut Context) -> Option<Abort> {
        self.prune(context);
        self.certify_commits(context);
        if let Some(certificate) =
            self.abort.take().or_else(|| self.complaints.combine(&mut context.env, self.epoch))
        {
            let epoch = context.voter.abort_epoch(certificate)?;
            return Some(self.build_abort(epoch));
        }
        let tip = context.voter.get_accepted_tip();
        if self.sequencer == context.env.config.own_index {
            self.own_sequencer.poll(context, self.epoch, tip);
        } else {
            while self.accept_next_block(context).is_some() {}
        }
        if context.voter.get_accepted_tip() != tip {
            self.routing.record_accept(&context.env);
        }
        let certified_height = get_certified_height(context);
        self.routing.poll(&mut context.env, certified_height);
        self.prepare_blocks(context);

        // The wait for the seal is not the sequencer's doing.
        let cut = &context.chain.get_committed().cut;
        let batch_since = context.lanes.get_oldest_pending_time(cut);
        let unordered_since = context.lanes.get_oldest_unordered_time(cut, &self.proposed_tips);
        self.pending_work = PendingWork {
            batch_since: batch_since.map(|since| since.max(self.started_at)),
            unordered_since: unordered_since.map(|since| since.max(self.started_at)),
            proposal_since: self.proposals.values().map(|&(_, received_at)| received_at).min(),
        };
        self.complaints.poll(context, self.epoch, self.sequencer, self.pending_work);
        None
    }

    fn get_fetched(&self, item: &FetchItem) -> Vec<Message> {
        let FetchItem::Proposal(vote) = item else { return Vec::new() };
        let proposal =
            self.get_proposal(Height(vote.round)).filter(|known| known.vote.body == *vote);
        proposal.cloned().map(Message::OptimisticProposal).into_iter().collect()
    }

    fn count_items(&self) -> usize {
        self.proposals.len() + self.accept_votes.count_items() + self.commit_votes.count_items()
    }

    fn is_work_pending(&self) -> bool {
        self.pending_work.get_oldest().is_some()
    }

    fn get_next_voters(&self, context: &Context) -> AwaitedVotes {
        let height = context.chain.get_height().next();
        let threshold = context.env.get_committee().get_quorum();
        let (name, signers) = match self.accept_votes.get_voters(height.0) {
            voters if voters.len() < threshold => ("accept votes", voters),
            _ => ("commit votes", self.commit_votes.get_voters(height.0)),
        };
        AwaitedVotes { name, signers, threshold }
    }

    fn get_retained_messages(&self, context: &Context) -> Vec<Message> {
        let is_sequencer = self.sequencer == context.env.config.own_index;
        let own_proposals = self.proposals.values().filter(|_| is_sequencer);
        let prepare = context.voter.get_prepare(self.epoch).map(Message::from);
        own_proposals
            .map(|(own, _)| Message::OptimisticProposal(OptimisticProposal::clone(own)))
            .chain(prepare)
            .collect()
    }
}
