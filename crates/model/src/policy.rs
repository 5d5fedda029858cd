//! The nondeterministic policy: every call that it can make, and the kernel's response.

use std::borrow::Cow;
use std::sync::Arc;

use itertools::iproduct;
use kiravale_kernel::{
    BftProposal, CertifiedViews, OptimisticProposal, Parent, SyncTicket, Verified, VoteLog,
    VoteMessage, Voter,
};
use kiravale_types::{View, Vote, VoteCertificate, VoteKind};
use rustc_hash::FxHashMap;

use crate::Mutation;
use crate::certificates::{
    Certificate, SignedCertificates, State, Statement, is_canonical, iter_optional,
    iter_vote_certificates,
};
use crate::handover::{Handovers, HistoryIndex};
use crate::tree::{BlockIndex, Node, ROOT, SIGNER, Tree};

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Call {
    VoteAccept(BlockIndex),
    SequenceBlock(BlockIndex),
    InsertPrepare(Certificate),
    VoteCommit,
    CommitBlock(Certificate),
    AbortEpoch,
    SignAbortHistory {
        commit: Option<Certificate>,
    },
    VoteNotarize {
        proposal: Proposal,
        certificates: Vec<Certificate>,
    },
    VoteFinalize(Certificate),
    VoteNullify(View),
    InsertFinalization(Certificate),
    /// D4: loses all state, and rejoins at the block that the certificate commits.
    Rejoin(Certificate),
    /// G4: enters the set that this seal opens.
    EnterNextSet(BlockIndex),
    /// Keeps the votes. It loses the ledger since its set began,
    /// all certificates, and unless `has_blocks`, all blocks.
    Restart {
        has_blocks: bool,
    },
}

/// What a call makes the validator send.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Output {
    Vote(Statement),
    History(HistoryIndex),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Proposal {
    pub parent_view: View,
    pub view: View,
    pub head: BlockIndex,
    pub has_block: bool,
}

pub struct Policy<'a> {
    pub tree: &'a Tree,
    pub mutation: Option<Mutation>,
    pub certificates: SignedCertificates,
    pub handovers: Handovers,
    sequenced_blocks: FxHashMap<BlockIndex, OptimisticProposal>,
    proposals: FxHashMap<Proposal, Verified<BftProposal>>,
}

/// A log in which each record is durable at once. A vote that is lost before its sync was never sent.
struct SyncedLog;

impl VoteLog for SyncedLog {
    fn append_certificate(&mut self, _: &Verified<VoteCertificate>) {}

    fn append_vote(&mut self, _: &VoteMessage) -> SyncTicket {
        SyncTicket(0)
    }

    fn is_synced(&self, _: SyncTicket) -> bool {
        true
    }
}

impl<'a> Policy<'a> {
    pub fn new(tree: &'a Tree, mutation: Option<Mutation>) -> Self {
        Self {
            tree,
            mutation,
            certificates: SignedCertificates::default(),
            handovers: Handovers::new(tree),
            sequenced_blocks: FxHashMap::default(),
            proposals: FxHashMap::default(),
        }
    }

    /// Lists the calls whose arguments exist in `state`, whether or not the kernel permits them.
    pub fn list_calls(&self, state: &State) -> Vec<Call> {
        let (tree, certificates) = (self.tree, iter_vote_certificates(state));
        // Abort histories tell blocks of the first epoch apart even without a certificate.
        let blocks = (1..tree.nodes.len()).filter(|&block| {
            block < tree.first_epoch_block_count || is_canonical(tree, state, block)
        });
        let (bft_blocks, optimistic_blocks): (Vec<_>, Vec<_>) = blocks.partition(|&block| {
            tree.nodes[block].block.header.epoch == tree.get_voting_epoch(block)
        });
        let mut calls = vec![Call::VoteCommit, Call::AbortEpoch];
        calls.extend([false, true].map(|has_blocks| Call::Restart { has_blocks }));
        let seals = bft_blocks.iter().filter(|&&block| tree.nodes[block].next_set.is_some());
        calls.extend(seals.copied().map(Call::EnterNextSet));
        for block in optimistic_blocks {
            calls.extend([Call::VoteAccept(block), Call::SequenceBlock(block)]);
        }
        let uses =
            [Call::InsertPrepare, Call::CommitBlock, Call::VoteFinalize, Call::InsertFinalization];
        calls.extend(iproduct!(uses, certificates.clone()).map(|(build_call, it)| build_call(it)));
        calls.extend(
            iter_optional(certificates.clone()).map(|commit| Call::SignAbortHistory { commit }),
        );
        calls.extend(certificates.clone().filter(|_| tree.bounds.loses_state).map(Call::Rejoin));
        if tree.bounds.epoch_count == 1 {
            return calls;
        }
        let has_kind = |certificate: &Certificate, kind| {
            certificate.get_statement().is_some_and(|it| it.kind == kind)
        };
        let nullifications = certificates.filter(|it| has_kind(it, VoteKind::Nullify));
        let view_count = u64::from(tree.bounds.view_count);
        calls.extend((1..=view_count).map(View).map(Call::VoteNullify));
        for parent_view in 0..view_count {
            // One certificate, or none, justifies the parent. That of view 0 is an init history.
            let justifications = state.iter().copied().filter(|it| {
                let round = it.get_statement().map(|statement| statement.round);
                round.or(it.get_init_head().map(|_| 0)) == Some(parent_view)
                    && !has_kind(it, VoteKind::Nullify)
            });
            for (view, &head, has_block, justification) in iproduct!(
                parent_view + 1..=view_count,
                &bft_blocks,
                [false, true],
                iter_optional(justifications)
            ) {
                if view > 1 && tree.get_voting_epoch(head) > tree.get_bft_epoch() {
                    continue;
                }
                let proposal =
                    Proposal { parent_view: View(parent_view), view: View(view), head, has_block };
                let certificates = nullifications.clone().chain(justification).collect();
                calls.push(Call::VoteNotarize { proposal, certificates });
            }
        }
        calls
    }

    /// Makes `call`, and returns what `voter` then releases.
    pub fn run_call(&mut self, voter: &mut Cow<Voter>, call: &Call) -> Option<Output> {
        let message = self.apply_call(voter, call)?;
        if let VoteMessage::AbortHistory(signed) = message {
            let index = self.handovers.insert_history(self.tree, signed.history.clone());
            return Some(Output::History(index.expect("an honest abort history is valid")));
        }
        let Vote { kind, round, digest, .. } = message.get_vote().body;
        let block = self.tree.find_block(&digest).unwrap_or(ROOT);
        Some(Output::Vote(Statement { kind, round, block }))
    }

    fn apply_call(&mut self, voter: &mut Cow<Voter>, call: &Call) -> Option<VoteMessage> {
        let (nodes, log) = (&self.tree.nodes, &mut SyncedLog);
        match *call {
            Call::VoteAccept(block) => {
                let proposal = voter.verify_sequenced_block(self.sign_sequenced_block(block))?;
                voter.to_mut().vote_accept(log, &proposal, &nodes[block].state);
            }
            Call::SequenceBlock(block) => {
                _ = voter.to_mut().sequence_block(
                    log,
                    nodes[block].block.clone(),
                    &nodes[block].state,
                )
            }
            Call::InsertPrepare(certificate) => {
                voter.to_mut().insert_prepare(log, self.get_signed(certificate)?)
            }
            Call::VoteCommit => _ = voter.to_mut().vote_commit(log),
            Call::CommitBlock(certificate) => {
                voter.to_mut().commit_block(
                    &nodes[certificate.get_block()].state,
                    &self.get_signed(certificate)?,
                );
            }
            Call::AbortEpoch => {
                _ = voter.to_mut().abort_epoch(self.handovers.aborted.get_certificate().clone())
            }
            Call::SignAbortHistory { commit } => {
                let commit = commit.and_then(|commit| self.get_signed(commit));
                voter.to_mut().sign_abort_history(log, &self.handovers.aborted, commit.as_ref());
            }
            Call::VoteNotarize { proposal, ref certificates } => {
                self.request_notarize_vote(voter, proposal, certificates)?
            }
            Call::VoteFinalize(certificate) => {
                let views = self.collect_views(voter, certificate.get_block(), &[certificate]);
                voter.to_mut().vote_finalize(log, &views, View(certificate.get_statement()?.round));
            }
            Call::VoteNullify(view) => {
                _ = voter.to_mut().vote_nullify(log, self.tree.get_bft_epoch(), view)
            }
            Call::InsertFinalization(certificate) => {
                CertifiedViews::new(voter, self.tree.get_bft_epoch())
                    .insert_finalization(voter.to_mut(), &self.get_signed(certificate)?);
            }
            Call::EnterNextSet(seal) => {
                let committee = nodes[seal].next_set.as_ref()?;
                voter.to_mut().enter_next_set(committee.clone(), self.tree.find_signer(committee));
            }
            Call::Rejoin(certificate) => {
                *voter = Cow::Owned(self.rejoin_voter(voter, certificate)?)
            }
            Call::Restart { has_blocks } => {
                *voter = Cow::Owned(self.restart_voter(voter, has_blocks))
            }
        }
        let Cow::Owned(voter) = voter else { return None };
        voter.release_synced(log)
    }

    pub fn get_signed(&mut self, certificate: Certificate) -> Option<Verified<VoteCertificate>> {
        self.certificates.get_signed(self.tree, certificate)
    }

    fn request_notarize_vote(
        &mut self,
        voter: &mut Cow<Voter>,
        proposal: Proposal,
        certificates: &[Certificate],
    ) -> Option<()> {
        let (tree, views) = (self.tree, self.collect_views(voter, proposal.head, certificates));
        let init_head = certificates.iter().find_map(|certificate| certificate.get_init_head());
        // The policy passes the state that the proposal extends, or the one that the kernel expects.
        let named_parent =
            tree.nodes[proposal.head].path.iter().nth_back(proposal.has_block.into());
        let expected_parent =
            match voter.find_parent(&views, (proposal.parent_view, proposal.view)).ok()? {
                Parent::Block(hash) => tree.find_block(&hash),
                Parent::InitHistory => init_head,
            };
        let signed = self.sign_proposal(proposal);
        let init_history = init_head.map(|block| &self.handovers.init_histories[block]);
        let justified = named_parent.into_iter().chain(&expected_parent).find_map(|&parent| {
            voter.check_proposal(&views, &signed, &tree.nodes[parent].state, init_history).ok()
        })?;
        let built = &tree.nodes[proposal.head].state;
        voter.to_mut().vote_notarize(&mut SyncedLog, justified, built).then_some(())
    }

    /// A finalization among `certificates` does not change `voter`: that is a call of its own.
    fn collect_views(
        &mut self,
        voter: &Voter,
        block: BlockIndex,
        certificates: &[Certificate],
    ) -> CertifiedViews {
        let mut views = CertifiedViews::new(voter, self.tree.get_voting_epoch(block));
        for certificate in certificates.iter().filter_map(|&it| self.get_signed(it)) {
            if certificate.body.kind == VoteKind::Finalize {
                views.insert_finalization(&mut voter.clone(), &certificate);
            }
            views.insert_certificate(&mut SyncedLog, certificate);
        }
        views
    }

    /// Returns `None` unless the block of `certificate` can hold a Rejoin that follows every vote of
    /// `previous`. A quorum had not aborted by then, so no init history existed and no view had ended.
    fn rejoin_voter(&mut self, previous: &Voter, certificate: Certificate) -> Option<Voter> {
        let (tree, block) = (self.tree, certificate.get_block());
        let is_earlier = |vote: Vote| match vote.kind {
            VoteKind::Accept | VoteKind::Commit => {
                tree.find_block(&vote.digest).is_some_and(|voted| !tree.is_extension(voted, block))
            }
            VoteKind::Nullify => vote.round == 1,
            kind => kind == VoteKind::Abort,
        };
        if block >= tree.first_epoch_block_count
            || previous.get_rejoin_block().is_some()
            || !previous.iter_retained_votes().all(|message| is_earlier(message.get_vote().body))
        {
            return None;
        }
        let (mut voter, state) = (tree.create_voter(), &tree.nodes[block].state);
        voter.commit_block(state, &self.get_signed(certificate)?)?;
        voter.set_rejoin_block(state.epoch, state.header.height);
        Some(voter)
    }

    fn restart_voter(&self, previous: &Voter, has_blocks: bool) -> Voter {
        let forgotten_kind = match self.mutation {
            Some(Mutation::ForgottenAcceptVote) => Some(VoteKind::Accept),
            Some(Mutation::ForgottenCommitVote) => Some(VoteKind::Commit),
            Some(Mutation::ForgottenNotarizeVote) => Some(VoteKind::Notarize),
            Some(Mutation::ForgottenFinalizeVote) => Some(VoteKind::Finalize),
            Some(Mutation::ForgottenNullifyVote) => Some(VoteKind::Nullify),
            Some(
                Mutation::LowUnanimousThreshold
                | Mutation::ForgottenRejoinBlock
                | Mutation::CountedRetiredKey
                | Mutation::UnsyncedSeal,
            )
            | None => None,
        };
        let seal = previous.get_committee().get_opening_seal();
        let seal = seal.filter(|_| self.mutation != Some(Mutation::UnsyncedSeal));
        let seal = seal.and_then(|seal| self.tree.find_block(&seal.head.header.compute_hash()));
        let mut voter = self.tree.create_voter_at(seal.unwrap_or(ROOT));
        for message in previous.iter_retained_votes() {
            if Some(message.get_vote().body.kind) != forgotten_kind {
                voter.restore_vote(message.clone());
            }
        }
        if let Some((epoch, height)) = previous.get_rejoin_block()
            && self.mutation != Some(Mutation::ForgottenRejoinBlock)
        {
            voter.set_rejoin_block(epoch, height);
        }
        voter.restore_accepted(|hash| {
            let block = self.tree.find_block(hash).filter(|_| has_blocks)?;
            Some(self.tree.nodes[block].block.header)
        });
        voter
    }

    fn sign_sequenced_block(&mut self, index: BlockIndex) -> OptimisticProposal {
        let sign_block = || {
            let Node { block, state, .. } = &self.tree.nodes[index];
            let (epoch, round) = (block.header.epoch, block.header.height.0);
            let vote = Vote { kind: VoteKind::Accept, epoch, round, digest: state.head };
            OptimisticProposal {
                block: block.clone(),
                vote: self.tree.consortium.sign(vote, SIGNER),
            }
        };
        self.sequenced_blocks.entry(index).or_insert_with(sign_block).clone()
    }

    fn sign_proposal(&mut self, proposal: Proposal) -> Verified<BftProposal> {
        let sign_fields = || {
            let Proposal { parent_view, view, head, has_block } = proposal;
            let epoch = self.tree.get_voting_epoch(head);
            let (node, consortium) = (&self.tree.nodes[head], self.tree.get_consortium(epoch));
            let (head, block) = (node.state.head, has_block.then(|| node.block.clone()));
            let digest = BftProposal::compute_digest(parent_view, head, has_block, None);
            let vote = Vote { kind: VoteKind::Propose, epoch, round: view.0, digest };
            let vote = consortium.sign(vote, self.tree.find_signer(&consortium.committee).0);
            let signed = Arc::new(BftProposal { parent_view, head, block, vrf_proof: None, vote });
            Verified::verify_proposal(&consortium.committee, signed)
                .expect("`vote` covers the fields")
        };
        self.proposals.entry(proposal).or_insert_with(sign_fields).clone()
    }
}
