//! Optimistic mode: one sequencer, no view change.
//!
//! - The sequencer has new batches: it proposes a block with its accept vote (O1).
//! - The next proposal builds to the same header: vote accept (O2).
//! - q accept votes, a prepare certificate: vote commit (O2).
//! - n accept votes or q commit votes: commit (O3).
//! - An abort certificate: end the epoch (A2).

mod complaints;
mod sequencer;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{
    AbortCertificate, Digest, Epoch, Height, Mode, Signed, ValidatorIndex, View, Vote,
    VoteCertificate, VoteKind,
};

use self::complaints::Complaints;
use self::sequencer::Sequencer;
use crate::instance::{Abort, Context, Instance, InstanceSummary};
use crate::tally::Tally;
use crate::voter::Attachment;
use crate::{FetchItem, Message, OptimisticProposal, Parameters};

pub(crate) struct Optimistic {
    epoch: Epoch,
    sequencer: ValidatorIndex,
    /// The first verified proposal for each uncommitted height.
    proposals: BTreeMap<Height, OptimisticProposal>,
    accept_votes: Tally,
    commit_votes: Tally,
    /// The highest prepare certificate. It is logged before the commit vote that it justifies.
    prepare: Option<Arc<VoteCertificate>>,
    /// Since when a batch or a proposal has been waiting, without a break.
    pending_since: Option<Duration>,
    own_sequencer: Sequencer,
    complaints: Complaints,
    abort: Option<Arc<AbortCertificate>>,
}

impl Optimistic {
    pub fn new(epoch: Epoch, sequencer: ValidatorIndex) -> Self {
        Self {
            epoch,
            sequencer,
            proposals: BTreeMap::new(),
            accept_votes: Tally::default(),
            commit_votes: Tally::default(),
            prepare: None,
            pending_since: None,
            own_sequencer: Sequencer::default(),
            complaints: Complaints::default(),
            abort: None,
        }
    }

    fn handle_proposal(
        &mut self,
        context: &mut Context,
        from: ValidatorIndex,
        proposal: OptimisticProposal,
    ) {
        let Context { env, lanes, chain, .. } = context;
        let OptimisticProposal { block, vote } = &proposal;
        let height = block.header.height;
        let known_vote = self.proposals.get(&height).map(|known| known.vote.body);
        if !chain.tree.is_within_depth(height) || known_vote == Some(vote.body) {
            return;
        }
        let is_valid = vote.signer == self.sequencer
            && vote.body == build_accept_vote(self.epoch, height, block.header.compute_hash())
            && block.header.epoch == self.epoch
            && block.inputs.system_entry.is_none()
            && block.inputs.failed_leader.is_none()
            && block.is_well_formed(env.get_committee())
            && env.get_committee().verify(vote);
        if !env.require_valid(from, is_valid) {
            return;
        }
        env.fetcher.complete(&FetchItem::Proposal(vote.body));
        if known_vote.is_some() {
            env.count_branch("sequencer_equivocated");
            env.report_faulty(self.sequencer);
            return;
        }
        chain.tree.insert_block(env, vote.body.digest, block);
        if height.0 - chain.get_height().0 <= env.config.parameters.proposal_window {
            lanes.prefetch_tips(env, &block.inputs.tips, [self.sequencer].into_iter().collect());
        }
        self.accept_votes.insert(vote);
        self.proposals.insert(height, proposal);
    }

    fn handle_vote(&mut self, context: &mut Context, vote: &Signed<Vote>) {
        let height = Height(vote.body.round);
        if !context.chain.tree.is_within_depth(height) {
            return;
        }
        match vote.body.kind {
            VoteKind::Accept => {
                let known_vote = self.proposals.get(&height).map(|known| known.vote.body);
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

    /// Returns the block that the next accepted block must extend (O2): the last accepted block, or
    /// the committed head once that is at least as high.
    fn get_tip(&self, context: &Context) -> (Height, Digest) {
        let committed = context.chain.get_committed();
        match context.voter.get_last_vote(VoteKind::Accept, self.epoch) {
            Some(vote) if vote.round > committed.header.height.0 => {
                (Height(vote.round), vote.digest)
            }
            _ => (committed.header.height, committed.head),
        }
    }

    /// O2. It returns `None` when the next block cannot be accepted yet.
    fn accept_next_block(&self, context: &mut Context) -> Option<()> {
        let (tip_height, tip) = self.get_tip(context);
        let Context { env, lanes, chain, voter, .. } = context;
        let OptimisticProposal { block, vote } = self.proposals.get(&tip_height.next())?;
        // The committed head's certificate is logged, so the abort history fits the window.
        let is_in_window = vote.body.round - chain.get_height().0 <= Parameters::ACCEPT_WINDOW;
        let can_vote = voter.can_cast(VoteKind::Accept, self.epoch, vote.body.round);
        if block.header.parent != tip || !is_in_window || !can_vote {
            return None;
        }
        let mut holders = self.accept_votes.get_voters(vote.body.round);
        holders.insert(self.sequencer);
        chain.tree.resolve_block(env, lanes, vote.body.digest, holders, false).ok()?;
        let parent_timestamp = chain.tree.get_state(&tip)?.header.timestamp;
        let is_current = env.is_timestamp_current(block.header.timestamp, parent_timestamp);
        (is_current && voter.cast(env, vote.body, Attachment::None)).then_some(())
    }

    /// O2: votes commit for each new prepare certificate. It skips none, because validators that
    /// skipped different heights would form no quorum.
    fn prepare_blocks(&mut self, context: &mut Context) {
        let quorum = context.env.get_committee().get_quorum();
        let prepared_height = self.prepare.as_ref().map_or(0, |prepare| prepare.body.round);
        let heights: Vec<_> =
            self.accept_votes.iter_rounds_above(prepared_height, quorum).collect();
        for height in heights {
            if let Some(certificate) = self.accept_votes.certify(&mut context.env, height, quorum) {
                context.env.log(Message::Certificate(certificate.clone()));
                if context.env.aggregator.is_some() {
                    context
                        .env
                        .send(crate::Recipient::All, Message::Certificate(certificate.clone()));
                }
                self.prepare = Some(certificate);
                self.vote_commit(context);
            }
        }
        self.vote_commit(context);
    }

    fn vote_commit(&self, context: &mut Context) {
        if let Some(prepare) = &self.prepare {
            let vote = Vote { kind: VoteKind::Commit, ..prepare.body };
            context.voter.cast(&mut context.env, vote, Attachment::None);
        }
    }

    fn handle_prepare(
        &mut self,
        context: &mut Context,
        from: ValidatorIndex,
        certificate: Arc<VoteCertificate>,
    ) {
        let is_higher =
            self.prepare.as_ref().is_none_or(|known| known.body.round < certificate.body.round);
        if certificate.body.kind == VoteKind::Accept
            && is_higher
            && context.env.verify_certificate(from, &certificate)
        {
            context.env.log(Message::Certificate(certificate.clone()));
            self.prepare = Some(certificate);
            if context.env.aggregator.is_some() {
                self.vote_commit(context);
            }
        }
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
                if env.aggregator.is_some() {
                    env.send(crate::Recipient::All, Message::Certificate(certificate.clone()));
                }
                chain.insert_certificate(env, certificate);
            }
        }
    }

    fn prune(&mut self, context: &mut Context) {
        let height = context.chain.get_height();
        self.accept_votes.prune(height.0);
        self.commit_votes.prune(height.0);
        while self.proposals.first_key_value().is_some_and(|(&first, _)| first <= height) {
            self.proposals.pop_first();
        }
    }
}

impl Instance for Optimistic {
    fn get_summary(&self) -> InstanceSummary {
        let mode = Mode::Optimistic { sequencer: self.sequencer };
        InstanceSummary { epoch: self.epoch, mode, view: View(0), leader: Some(self.sequencer) }
    }

    fn handle_message(&mut self, context: &mut Context, from: ValidatorIndex, message: Message) {
        match message {
            Message::OptimisticProposal(proposal) => self.handle_proposal(context, from, proposal),
            Message::Vote(vote) => self.handle_vote(context, &vote),
            Message::Certificate(certificate) => self.handle_prepare(context, from, certificate),
            Message::Complaint(complaint) => {
                self.complaints.insert(&mut context.env, from, complaint)
            }
            Message::Abort(certificate) if self.abort.is_none() => {
                let is_valid = certificate.verify(context.env.get_committee());
                // S6.
                let is_exempt = matches!(&*certificate, AbortCertificate::FaultReport(report)
                    if context.chain.get_committed().get_exempt().contains(report.signer));
                self.abort = (context.env.require_valid(from, is_valid) && !is_exempt)
                    .then_some(certificate);
            }
            _ => {}
        }
    }

    fn poll(&mut self, context: &mut Context) -> Option<Abort> {
        context.env.aggregator =
            kiravale_types::prototype::SWITCHES.aggregates_votes.then_some(self.sequencer);
        self.prune(context);
        self.certify_commits(context);
        if let Some(certificate) =
            self.abort.take().or_else(|| self.complaints.combine(&mut context.env, self.epoch))
        {
            return Some(Abort { certificate, prepare: self.prepare.take() });
        }
        if self.sequencer == context.env.config.own_index {
            let tip = self.get_tip(context);
            self.own_sequencer.poll(context, self.epoch, tip);
        } else {
            while self.accept_next_block(context).is_some() {}
        }
        self.prepare_blocks(context);

        let committed_cut = &context.chain.get_committed().cut;
        let is_pending = !self.proposals.is_empty()
            || context.lanes.get_oldest_pending_time(committed_cut).is_some();
        self.pending_since =
            is_pending.then(|| self.pending_since.unwrap_or(context.env.get_time()));
        let (_, tip) = self.get_tip(context);
        self.complaints.poll(context, self.epoch, self.sequencer, tip, self.pending_since);
        None
    }

    fn get_fetched(&self, item: &FetchItem) -> Vec<Message> {
        let FetchItem::Proposal(vote) = item else { return Vec::new() };
        let proposal =
            self.proposals.get(&Height(vote.round)).filter(|known| known.vote.body == *vote);
        proposal.cloned().map(Message::OptimisticProposal).into_iter().collect()
    }

    fn count_items(&self) -> usize {
        self.proposals.len() + self.accept_votes.count_items() + self.commit_votes.count_items()
    }

    fn is_work_pending(&self) -> bool {
        self.pending_since.is_some()
    }

    fn get_retained_messages(&self, context: &Context) -> Vec<Message> {
        let is_sequencer = self.sequencer == context.env.config.own_index;
        let own_proposals = self.proposals.values().filter(|_| is_sequencer).cloned();
        let prepare = self.prepare.clone().map(Message::Certificate);
        own_proposals.map(Message::OptimisticProposal).chain(prepare).collect()
    }
}

fn build_accept_vote(epoch: Epoch, height: Height, digest: Digest) -> Vote {
    Vote { kind: VoteKind::Accept, epoch, round: height.0, digest }
}
