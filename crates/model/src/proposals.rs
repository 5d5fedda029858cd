//! B1, C1, C2: every proposal with every justification, and the votes and attestations that follow.

use std::borrow::Cow;
use std::sync::Arc;

use indexmap::IndexMap;
use itertools::iproduct;
use kiravale_kernel::{
    BftProposal, CertifiedViews, InitHistory, JustifiedHeader, JustifiedProposal, Parent, Verified,
    Voter,
};
use kiravale_types::{View, Vote, VoteKind};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::certificates::{Certificate, SignedCertificates, State, Statement, iter_optional};
use crate::policy::{Output, SyncedLog, decode_statement};
use crate::tree::{BlockIndex, Tree};

/// An index into [`Proposals::checks`].
pub type CheckIndex = usize;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Proposal {
    pub parent_view: View,
    pub view: View,
    pub head: BlockIndex,
    pub has_block: bool,
}

/// A request for a signature. The number is an index of the kernel's approval in [`Proposals`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum SigningRequest {
    HeaderVote(usize),
    NotarizeVote(usize),
    Attestation(usize),
}

#[derive(Default)]
pub struct Proposals {
    signed: FxHashMap<Proposal, Verified<BftProposal>>,
    checks: IndexMap<(Proposal, Vec<Certificate>), Check, FxBuildHasher>,
    header_approvals: Approvals<JustifiedHeader>,
    full_approvals: Approvals<JustifiedProposal>,
}

/// The arguments with which the kernel checks one proposal.
struct Check {
    signed: Verified<BftProposal>,
    views: CertifiedViews,
    init_head: Option<BlockIndex>,
}

/// The distinct results of successful checks.
struct Approvals<T> {
    values: Vec<(Proposal, T)>,
    indexes: FxHashMap<Proposal, Vec<usize>>,
}

impl Proposals {
    /// Returns the index of the check of `proposal` by a validator that holds `certificates`.
    pub fn insert_check(
        &mut self,
        tree: &Tree,
        signed_certificates: &mut SignedCertificates,
        (proposal, certificates): (Proposal, Vec<Certificate>),
    ) -> CheckIndex {
        let entry = self.checks.entry((proposal, certificates));
        let index = entry.index();
        entry.or_insert_with_key(|(_, certificates)| Check {
            signed: self.signed.entry(proposal).or_insert_with(|| proposal.sign(tree)).clone(),
            views: signed_certificates.collect_views(tree, proposal.head, certificates),
            init_head: certificates.iter().find_map(|certificate| certificate.get_init_head()),
        });
        index
    }

    /// Runs the header check and the full check, and returns the requests that their results permit.
    pub fn run_check(
        &mut self,
        (tree, init_histories): (&Tree, &[InitHistory]),
        voter: &Voter,
        index: CheckIndex,
    ) -> [Option<SigningRequest>; 3] {
        let (&(proposal, _), Check { signed, views, init_head }) =
            self.checks.get_index(index).expect("`insert_check` returned `index`");
        let init_history = init_head.map(|block| &init_histories[block]);
        let check_on = |parent: BlockIndex| {
            let state = &tree.nodes[tree.find_built_ancestor(parent)].state;
            voter.check_proposal(views, signed, state, init_history).ok()
        };
        // The policy passes the state that the proposal extends, or the one that the kernel expects.
        let named_parent = proposal.get_parent(tree);
        let full_approval = check_on(named_parent).or_else(|| {
            let expected_parent =
                match voter.find_attested_parent(views, signed.get_views()).ok()? {
                    Parent::Block(hash) => tree.find_block(&hash),
                    Parent::InitHistory => *init_head,
                };
            expected_parent.filter(|&parent| parent != named_parent).and_then(check_on)
        });
        let full_approval = full_approval.map(|it| self.full_approvals.insert(proposal, it));
        let notarize_vote = full_approval.map(SigningRequest::NotarizeVote);
        if !tree.bounds.votes_on_headers {
            return [notarize_vote, None, None];
        }
        let header_approval = voter.check_header(views, signed, init_history).ok();
        let header_approval = header_approval.map(|it| self.header_approvals.insert(proposal, it));
        [
            notarize_vote,
            full_approval.map(SigningRequest::Attestation),
            header_approval.map(SigningRequest::HeaderVote),
        ]
    }

    /// Makes `request`, and returns what `voter` then releases.
    pub fn run_request(
        &self,
        tree: &Tree,
        voter: &mut Cow<Voter>,
        request: SigningRequest,
    ) -> Option<Output> {
        let (next, log) = (voter.to_mut(), &mut SyncedLog);
        let get_built_state = |head| &tree.nodes[tree.find_built_ancestor(head)].state;
        let (proposal, is_signed) = match request {
            SigningRequest::HeaderVote(index) => {
                let (proposal, approval) = self.header_approvals.values[index].clone();
                (proposal, next.vote_header(log, approval))
            }
            SigningRequest::NotarizeVote(index) => {
                let (proposal, approval) = self.full_approvals.values[index].clone();
                (proposal, next.vote_notarize(log, approval, get_built_state(proposal.head)))
            }
            SigningRequest::Attestation(index) => {
                let (proposal, approval) = self.full_approvals.values[index].clone();
                (proposal, next.attest_proposal(log, approval, get_built_state(proposal.head)))
            }
        };
        let vote = next.release_synced(log).map(|message| message.get_vote().body);
        let attestation = next.release_attestation(log);
        let (vote, is_vote) = match (vote, attestation) {
            (Some(vote), None) => (vote, true),
            (None, Some(attestation)) => (attestation.body.to_vote(VoteKind::Notarize), false),
            (None, None) if !is_signed => return None,
            released => panic!("one request released {released:?}"),
        };
        let statement = Statement { kind: VoteKind::Notarize, ..decode_statement(tree, &vote) };
        if vote.kind == VoteKind::Header {
            return Some(Output::Vote(statement));
        }
        let is_fully_checked = !matches!(request, SigningRequest::HeaderVote(_));
        let checks_block = is_fully_checked && proposal.has_block;
        Some(Output::Attestation { statement, is_vote, checks_block })
    }
}

impl Proposal {
    /// Returns the block that it extends.
    fn get_parent(self, tree: &Tree) -> BlockIndex {
        let path = &tree.nodes[self.head].path;
        path[path.len() - 1 - usize::from(self.has_block)]
    }

    fn sign(self, tree: &Tree) -> Verified<BftProposal> {
        let Self { parent_view, view, head, has_block } = self;
        let epoch = tree.get_voting_epoch(head);
        let (node, consortium) = (&tree.nodes[head], tree.get_consortium(epoch));
        let (head, block) = (node.state.head, has_block.then(|| node.block.clone()));
        let digest = BftProposal::compute_digest(parent_view, head, has_block, None);
        let vote = Vote { kind: VoteKind::Propose, epoch, round: view.0, digest };
        let vote = consortium.sign(vote, tree.find_signer(&consortium.committee).0);
        let signed = Arc::new(BftProposal { parent_view, head, block, vrf_proof: None, vote });
        Verified::verify_proposal(&consortium.committee, signed).expect("`vote` covers the fields")
    }
}

impl<T: PartialEq> Approvals<T> {
    fn insert(&mut self, proposal: Proposal, approval: T) -> usize {
        let indexes = self.indexes.entry(proposal).or_default();
        indexes.iter().copied().find(|&index| self.values[index].1 == approval).unwrap_or_else(
            || {
                indexes.push(self.values.len());
                self.values.push((proposal, approval));
                self.values.len() - 1
            },
        )
    }
}

impl<T> Default for Approvals<T> {
    fn default() -> Self {
        Self { values: Vec::new(), indexes: FxHashMap::default() }
    }
}

/// Lists each proposal for one of `heads`, with each choice of the certificates in `state`.
pub fn list_justified_proposals(
    tree: &Tree,
    state: &State,
    heads: &[BlockIndex],
) -> Vec<(Proposal, Vec<Certificate>)> {
    let is_nullification = |certificate: &Certificate| {
        certificate.get_statement().is_some_and(|it| it.kind == VoteKind::Nullify)
    };
    let (view_count, mut proposals) = (u64::from(tree.bounds.view_count), Vec::new());
    for (parent_view, view, &head, has_block) in
        iproduct!(0..view_count, 1..=view_count, heads, [false, true])
    {
        if has_block && !tree.is_bft_block(head)
            || view <= parent_view
            || view > 1 && tree.get_voting_epoch(head) > tree.get_bft_epoch()
        {
            continue;
        }
        let proposal =
            Proposal { parent_view: View(parent_view), view: View(view), head, has_block };
        // One certificate, or none, justifies the parent. That of view 0 is an init history.
        let justifications = state.iter().copied().filter(|it| {
            let round = it.get_statement().map(|statement| statement.round);
            round.or(it.get_init_head().map(|_| 0)) == Some(parent_view) && !is_nullification(it)
        });
        // C4: q header votes justify nothing, so they may as well exist for every parent.
        let (kind, block) = (VoteKind::Header, proposal.get_parent(tree));
        let header_quorum = (tree.bounds.votes_on_headers && parent_view > 0)
            .then_some(Certificate::Quorum(Statement { kind, round: parent_view, block }));
        let nullifications =
            state.iter().copied().filter(|it| view > parent_view + 1 && is_nullification(it));
        for justification in iter_optional(justifications.chain(header_quorum)) {
            proposals.push((proposal, nullifications.clone().chain(justification).collect()));
        }
    }
    proposals
}
