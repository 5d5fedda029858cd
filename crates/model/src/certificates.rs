//! Votes and certificates in the search's compact form, and their signed form.

use std::collections::BTreeSet;

use kiravale_kernel::Verified;
use kiravale_types::{Digest, Epoch, Vote, VoteCertificate, VoteKind};
use rustc_hash::FxHashMap;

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

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Certificate {
    /// q votes.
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
pub struct SignedCertificates(FxHashMap<Certificate, Verified<VoteCertificate>>);

impl Statement {
    pub fn to_vote(self, tree: &Tree) -> Vote {
        let (Self { kind, round, .. }, state) = (self, &tree.nodes[self.block].state);
        match kind {
            VoteKind::Nullify => {
                Vote { kind, epoch: tree.get_bft_epoch(), round, digest: Digest::ZERO }
            }
            _ => Vote { kind, epoch: state.header.epoch, round, digest: state.head },
        }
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
        let signed = self.0.entry(certificate).or_insert_with(|| {
            let is_unanimous = matches!(certificate, Certificate::Unanimous(_));
            let consortium = tree.get_consortium(vote.epoch);
            let committee = &consortium.committee;
            let count = if is_unanimous { committee.get_size() } else { committee.get_quorum() };
            let votes = consortium.sign_by_many(vote, count);
            Verified::verify_certificate(committee, votes.into()).expect("a quorum signed `vote`")
        });
        Some(signed.clone())
    }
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

/// Iterates over `None` and each of `values`.
pub fn iter_optional<T: Clone>(
    values: impl Iterator<Item = T> + Clone,
) -> impl Iterator<Item = Option<T>> + Clone {
    std::iter::once(None).chain(values.map(Some))
}
