//! The nondeterministic policy: every call that it can make, and the kernel's response.

use std::borrow::Cow;

use itertools::iproduct;
use kiravale_kernel::{
    CertifiedViews, OptimisticProposal, SyncTicket, Verified, ViewCertificate, VoteLog,
    VoteMessage, Voter,
};
use kiravale_types::{View, Vote, VoteCertificate, VoteKind};
use rustc_hash::FxHashMap;

use crate::Mutation;
use crate::certificates::{
    Certificate, Endorsement, SignedCertificates, State, Statement, is_canonical, iter_optional,
    iter_vote_certificates,
};
use crate::handover::{Handovers, HistoryIndex};
use crate::proposals::{CheckIndex, Proposal, Proposals, SigningRequest, list_justified_proposals};
use crate::tree::{BlockIndex, Node, ROOT, SIGNER, Tree};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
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
    /// Changes no state, but permits further calls: [`Policy::expand_call`].
    CheckProposal(CheckIndex),
    Sign(SigningRequest),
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
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Output {
    /// Any vote but a notarize vote. The statement of a header vote has the kind `Notarize`.
    Vote(Statement),
    /// A notarize vote if `is_vote`. `checks_block` is false for an empty proposal.
    Attestation {
        statement: Statement,
        is_vote: bool,
        checks_block: bool,
    },
    History(HistoryIndex),
}

pub struct Policy<'a> {
    pub tree: &'a Tree,
    pub mutation: Option<Mutation>,
    pub certificates: SignedCertificates,
    pub handovers: Handovers,
    sequenced_blocks: FxHashMap<BlockIndex, OptimisticProposal>,
    proposals: Proposals,
}

/// A log in which each record is durable at once. A vote that is lost before its sync was never sent.
pub struct SyncedLog;

impl Call {
    fn can_change_epoch(self) -> bool {
        matches!(
            self,
            Self::CommitBlock(_)
                | Self::AbortEpoch
                | Self::Rejoin(_)
                | Self::EnterNextSet(_)
                | Self::Restart { .. }
        )
    }
}

impl Output {
    pub fn iter_endorsements(self) -> impl Iterator<Item = Endorsement> {
        let endorsements = match self {
            Self::Vote(statement) => [Some(Endorsement::Vote(statement)), None],
            Self::Attestation { statement, is_vote, .. } => [
                is_vote.then_some(Endorsement::Vote(statement)),
                Some(Endorsement::Attestation(statement)),
            ],
            Self::History(_) => [None, None],
        };
        endorsements.into_iter().flatten()
    }
}

impl VoteLog for SyncedLog {
    fn append_certificate(&mut self, _: &ViewCertificate) {}

    fn append_vote(&mut self, _: &VoteMessage) -> SyncTicket {
        SyncTicket(0)
    }

    fn request_sync(&mut self) -> SyncTicket {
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
            proposals: Proposals::default(),
        }
    }

    /// Lists the groups of calls that are searched together. The first has the proposals.
    pub fn list_call_groups(&mut self, state: &State) -> Vec<Vec<Call>> {
        let calls = self.list_calls(state);
        if !self.tree.bounds.separates_proposals {
            return vec![calls];
        }
        let is_proposal = |call: &Call| matches!(call, Call::CheckProposal(_));
        let proposal_calls =
            calls.iter().filter(|call| is_proposal(call) || call.can_change_epoch());
        let other_calls = calls.iter().filter(|call| !is_proposal(call));
        vec![proposal_calls.copied().collect(), other_calls.copied().collect()]
    }

    /// Lists the calls whose arguments exist in `state`, whether or not the kernel permits them.
    fn list_calls(&mut self, state: &State) -> Vec<Call> {
        let (tree, certificates) = (self.tree, iter_vote_certificates(state));
        // Abort histories tell blocks of the first epoch apart even without a certificate.
        let blocks = (1..tree.nodes.len()).filter(|&block| {
            block < tree.first_epoch_block_count || is_canonical(tree, state, block)
        });
        let (bft_blocks, optimistic_blocks): (Vec<_>, Vec<_>) =
            blocks.partition(|&block| tree.is_bft_block(block));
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
        let views = (1..=u64::from(tree.bounds.view_count)).map(View);
        calls.extend(views.map(Call::VoteNullify));
        // An empty proposal can also name a block of the first epoch.
        let earlier_blocks =
            (0..tree.first_epoch_block_count).filter(|_| tree.bounds.votes_on_headers);
        let heads = Vec::from_iter(earlier_blocks.chain(bft_blocks));
        let proposals = list_justified_proposals(tree, state, &heads);
        calls.extend(proposals.into_iter().map(|proposal| self.build_check(proposal)));
        calls
    }

    /// Returns the call that checks a proposal with the given certificates.
    pub fn build_check(&mut self, proposal: (Proposal, Vec<Certificate>)) -> Call {
        Call::CheckProposal(self.proposals.insert_check(
            self.tree,
            &mut self.certificates,
            proposal,
        ))
    }

    /// Returns the requests that a check permits, or any other `call` itself. Many checks permit the
    /// same request, which the search then makes once.
    pub fn expand_call(&mut self, voter: &Voter, call: Call) -> [Option<Call>; 3] {
        let Call::CheckProposal(index) = call else { return [Some(call), None, None] };
        let arguments = (self.tree, &self.handovers.init_histories[..]);
        self.proposals.run_check(arguments, voter, index).map(|request| request.map(Call::Sign))
    }

    /// Makes `call`, and returns what `voter` then releases.
    pub fn run_call(&mut self, voter: &mut Cow<Voter>, call: Call) -> Option<Output> {
        if let Call::Sign(request) = call {
            return self.proposals.run_request(self.tree, voter, request);
        }
        let message = self.apply_call(voter, call)?;
        if let VoteMessage::AbortHistory(signed) = message {
            let index = self.handovers.insert_history(self.tree, signed.history.clone());
            return Some(Output::History(index.expect("an honest abort history is valid")));
        }
        Some(Output::Vote(decode_statement(self.tree, &message.get_vote().body)))
    }

    fn apply_call(&mut self, voter: &mut Cow<Voter>, call: Call) -> Option<VoteMessage> {
        let (nodes, log) = (&self.tree.nodes, &mut SyncedLog);
        match call {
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
            Call::CheckProposal(_) | Call::Sign(_) => return None,
            Call::VoteFinalize(certificate) => {
                let views = self.certificates.collect_views(
                    self.tree,
                    certificate.get_block(),
                    &[certificate],
                );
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
            Some(Mutation::ForgottenHeaderVote) => Some(VoteKind::Header),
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
}

/// Returns the compact form of `vote`.
pub fn decode_statement(tree: &Tree, vote: &Vote) -> Statement {
    let block = tree.find_block(&vote.digest).unwrap_or(ROOT);
    Statement { kind: vote.kind, round: vote.round, block }
}
