//! Votes and certificates in the search's compact form, and their signed form.

use std::collections::BTreeSet;

use kiravale_kernel::{Attestation, CertifiedViews, Notarization, Verified, ViewCertificate};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{Digest, Epoch, Signable, SignedByMany, Vote, VoteCertificate, VoteKind};
use rustc_hash::FxHashMap;

use crate::policy::SyncedLog;
use crate::thresholds::Contribution;
use crate::tree::{BlockIndex, ROOT, Tree};

/// A state of the search: the certificates that exist.
pub type State = BTreeSet<Certificate>;

/// A vote that can be part of a certificate. A nullify vote names the root.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Statement {
    pub kind: VoteKind,
    pub round: u64,
    pub block: BlockIndex,
}

/// What an honest validator contributes to a certificate. A notarize vote is one of each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Endorsement {
    /// The statement of a header vote has the kind `Notarize`.
    Vote(Statement),
    Attestation(Statement),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Certificate {
    /// q votes, and in a notarization also m attestations.
    Quorum(Statement),
    /// n accept votes.
    Unanimous(Statement),
    /// A quorum of abort histories whose init history ends at this block.
    InitHistory(BlockIndex),
    /// q votes of an earlier epoch, for a discarded block above every block of the tree.
    EarlierEpoch(VoteKind),
}

/// The signed form of each certificate that was used.
#[derive(Default)]
pub struct SignedCertificates {
    uniform: FxHashMap<Certificate, Verified<VoteCertificate>>,
    mixed: FxHashMap<Vote, ViewCertificate>,
}

impl Statement {
    pub fn to_vote(self, tree: &Tree) -> Vote {
        let (Self { kind, round, block }, state) = (self, &tree.nodes[self.block].state);
        let (epoch, digest) = match kind {
            VoteKind::Nullify => (tree.get_bft_epoch(), Digest::ZERO),
            VoteKind::Accept | VoteKind::Commit => (state.header.epoch, state.head),
            _ => (tree.get_voting_epoch(block), state.head),
        };
        Vote { kind, epoch, round, digest }
    }
}

impl Certificate {
    pub fn get_statement(self) -> Option<Statement> {
        match self {
            Self::Quorum(statement) | Self::Unanimous(statement) => Some(statement),
            Self::InitHistory(_) | Self::EarlierEpoch(_) => None,
        }
    }

    pub fn get_init_head(self) -> Option<BlockIndex> {
        if let Self::InitHistory(block) = self { Some(block) } else { None }
    }

    pub fn get_block(self) -> BlockIndex {
        self.get_statement()
            .map(|statement| statement.block)
            .or(self.get_init_head())
            .unwrap_or(ROOT)
    }

    pub fn format_description(self, tree: &Tree) -> String {
        let name = &tree.nodes[self.get_block()].name;
        match self {
            Self::Quorum(Statement { kind: VoteKind::Nullify, round, .. }) => {
                format!("q Nullify votes in round {round}")
            }
            Self::Quorum(Statement { kind: VoteKind::Notarize, round, .. }) => {
                format!("a notarization in view {round} of {name}")
            }
            Self::Quorum(Statement { kind, round, .. }) => {
                format!("q {kind:?} votes in round {round} for {name}")
            }
            Self::Unanimous(_) => format!("n Accept votes for {name}"),
            Self::InitHistory(_) => format!("q abort histories that yield {name}"),
            Self::EarlierEpoch(kind) => format!("q {kind:?} votes of an earlier epoch"),
        }
    }
}

impl SignedCertificates {
    /// Returns `None` for an init history.
    pub fn get_signed(
        &mut self,
        tree: &Tree,
        certificate: Certificate,
    ) -> Option<Verified<VoteCertificate>> {
        let vote = match certificate {
            Certificate::InitHistory(_) => return None,
            Certificate::EarlierEpoch(kind) => Vote {
                kind,
                epoch: Epoch(tree.get_first_epoch().0 - 2),
                round: 200,
                digest: Digest::ZERO,
            },
            Certificate::Quorum(statement) | Certificate::Unanimous(statement) => {
                statement.to_vote(tree)
            }
        };
        let signed = self.uniform.entry(certificate).or_insert_with(|| {
            let is_unanimous = matches!(certificate, Certificate::Unanimous(_));
            let consortium = tree.get_consortium(vote.epoch);
            let committee = &consortium.committee;
            let count = if is_unanimous { committee.get_size() } else { committee.get_quorum() };
            let votes = consortium.sign_by_many(vote, count);
            Verified::verify_certificate(committee, votes.into()).expect("a quorum signed `vote`")
        });
        Some(signed.clone())
    }

    /// Returns `certificates` as those of the epoch that votes on `block`. A finalization among them
    /// changes no voter: that is a call of its own.
    pub fn collect_views(
        &mut self,
        tree: &Tree,
        block: BlockIndex,
        certificates: &[Certificate],
    ) -> CertifiedViews {
        let mut voter = tree.create_voter();
        let mut views = CertifiedViews::new(&voter, tree.get_voting_epoch(block));
        for &certificate in certificates {
            let Some(votes) = self.get_signed(tree, certificate) else { continue };
            views.insert_finalization(&mut voter, &votes);
            let is_mixed = tree.bounds.votes_on_headers && votes.body.kind == VoteKind::Notarize;
            let certificate = match is_mixed {
                true => self
                    .mixed
                    .entry(votes.body)
                    .or_insert_with_key(|it| sign_mixed(tree, it))
                    .clone(),
                false => votes.into(),
            };
            views.insert_certificate(&mut SyncedLog, certificate);
        }
        views
    }
}

/// Returns the signatures of `body` that `contributions` lists for each validator.
pub fn sign_notarization(
    consortium: &TestConsortium,
    body: Attestation,
    contributions: &[Contribution],
) -> Notarization {
    fn sign_list<T: Signable + Clone>(
        (consortium, contributions): (&TestConsortium, &[Contribution]),
        body: T,
        list: usize,
    ) -> SignedByMany<T> {
        let mut signed = consortium.sign_by_many(body, contributions.len());
        signed.signatures.retain(|(signer, _)| contributions[signer.as_usize()][list]);
        signed
    }
    let signers = (consortium, contributions);
    Notarization {
        notarize_signatures: sign_list(signers, body.to_vote(VoteKind::Notarize), 0).signatures,
        header_signatures: sign_list(signers, body.to_vote(VoteKind::Header), 1).signatures,
        attestations: sign_list(signers, body, 2),
    }
}

/// Returns a notarization of header votes and separate attestations.
fn sign_mixed(tree: &Tree, vote: &Vote) -> ViewCertificate {
    let consortium = tree.get_consortium(vote.epoch);
    let contributions = vec![[false, true, true]; consortium.committee.get_quorum()];
    let signed = sign_notarization(consortium, Attestation::from_vote(vote), &contributions);
    let verified = Verified::verify_notarization(&consortium.committee, signed.into());
    verified.expect("a quorum voted and attested").into()
}

/// Returns whether `block` is the first among the blocks that `state` does not tell apart from it.
pub fn is_canonical(tree: &Tree, state: &State, block: BlockIndex) -> bool {
    let is_named = |sibling| state.iter().any(|it| tree.is_extension(it.get_block(), sibling));
    let mut path = tree.nodes[block].path.iter();
    path.all(|&ancestor| tree.nodes[ancestor].previous_sibling.is_none_or(is_named))
}

/// Iterates over the certificates of `state` that consist of votes.
pub fn iter_vote_certificates(state: &State) -> impl Iterator<Item = Certificate> + Clone {
    state.iter().copied().filter(|certificate| certificate.get_init_head().is_none())
}

/// Iterates over the heads that `state` has a notarization of.
pub fn iter_notarized_blocks(state: &State) -> impl Iterator<Item = BlockIndex> + Clone {
    let statements = state.iter().filter_map(|certificate| certificate.get_statement());
    statements.filter(|it| it.kind == VoteKind::Notarize).map(|it| it.block)
}

/// Iterates over `None` and each of `values`.
pub fn iter_optional<T: Clone>(
    values: impl Iterator<Item = T> + Clone,
) -> impl Iterator<Item = Option<T>> + Clone {
    std::iter::once(None).chain(values.map(Some))
}
