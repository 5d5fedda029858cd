//! A3, H1, H2: the init histories that the kernel derives from honest and Byzantine abort histories.

use std::collections::BTreeSet;
use std::sync::Arc;

use indexmap::IndexMap;
use itertools::{Itertools, iproduct};
use kiravale_kernel::{AbortHistory, AbortedEpoch, InitHistory, SignedHistory, Verified};
use kiravale_types::{Digest, Handover, ValidatorIndex, Vote, VoteKind};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::certificates::{SignedCertificates, State, iter_optional, iter_vote_certificates};
use crate::policy::Policy;
use crate::tree::{BlockIndex, Tree};

/// Identifies a valid abort history.
pub type HistoryIndex = usize;
/// The last block of an init history, or `None` if that is not in the tree.
pub type InitHead = Option<BlockIndex>;

pub struct Handovers {
    pub aborted: AbortedEpoch,
    /// For each block of the first epoch, the init history of the handover block on it.
    pub init_histories: Vec<InitHistory>,
    /// By digest: the index of each history, or `None` if it is invalid.
    indexes: FxHashMap<Digest, Option<HistoryIndex>>,
    /// Each valid history, as each validator of a quorum signs it. H2 reads only the blocks that a
    /// history names, so those are its key.
    histories: IndexMap<Digest, Vec<Verified<SignedHistory>>, FxBuildHasher>,
    init_heads: FxHashMap<Vec<HistoryIndex>, InitHead>,
}

/// The results of H2 in one state of the search.
pub struct InitHeads {
    byzantine_histories: BTreeSet<HistoryIndex>,
    by_honest_quorum: FxHashMap<Vec<HistoryIndex>, BTreeSet<InitHead>>,
}

impl InitHeads {
    pub fn new(Policy { tree, handovers, certificates, .. }: &mut Policy, state: &State) -> Self {
        let byzantine_histories = handovers.list_byzantine_histories(tree, certificates, state);
        Self { byzantine_histories, by_honest_quorum: FxHashMap::default() }
    }

    /// Returns the result for the q - f histories of `honest_quorum` and any f others. A Byzantine
    /// validator can copy any valid history, so this covers the quorums with more honest ones too.
    pub fn find_all(
        &mut self,
        Policy { tree, handovers, .. }: &mut Policy,
        honest_quorum: &[HistoryIndex],
    ) -> &BTreeSet<InitHead> {
        if !self.by_honest_quorum.contains_key(honest_quorum) {
            let fault_limit = tree.consortium.committee.get_fault_limit();
            let others = self.byzantine_histories.iter().copied();
            let init_heads = others.combinations_with_replacement(fault_limit).map(|mut quorum| {
                quorum.extend(honest_quorum);
                handovers.find_init_head(tree, quorum)
            });
            self.by_honest_quorum.insert(honest_quorum.to_vec(), init_heads.collect());
        }
        &self.by_honest_quorum[honest_quorum]
    }
}

/// Iterates over the sorted selections of q - f of the honest validators' `histories`.
pub fn iter_honest_quorums(
    tree: &Tree,
    histories: &[HistoryIndex],
) -> impl Iterator<Item = Vec<HistoryIndex>> + use<> {
    histories.iter().copied().sorted_unstable().combinations(tree.get_honest_quorum())
}

impl Handovers {
    pub fn new(tree: &Tree) -> Self {
        let aborted = Verified::verify_abort(
            &tree.consortium.committee,
            tree.sign_abort_certificate().into(),
        )
        .and_then(|certificate| tree.create_optimistic_voter().abort_epoch(certificate));
        let mut handovers = Self {
            aborted: aborted.expect("a fault report aborts the first epoch"),
            init_histories: Vec::new(),
            indexes: FxHashMap::default(),
            histories: IndexMap::default(),
            init_heads: FxHashMap::default(),
        };
        for block in 0..tree.first_epoch_block_count {
            let index = handovers.insert_history(tree, tree.build_history(block));
            let index = index.expect("a path from the root is a valid history");
            let quorum = vec![index; tree.consortium.committee.get_quorum()];
            handovers.init_histories.push(handovers.compute_init_history(&quorum));
        }
        handovers
    }

    /// Returns `None` if the kernel finds `history` invalid.
    pub fn insert_history(&mut self, tree: &Tree, history: AbortHistory) -> Option<HistoryIndex> {
        let digest = history.compute_digest();
        let sign_history = |signer| {
            let vote =
                Vote { kind: VoteKind::Abort, epoch: tree.get_first_epoch(), round: 0, digest };
            let vote = tree.consortium.sign(vote, ValidatorIndex(signer));
            self.aborted.verify_history(Arc::new(SignedHistory { history: history.clone(), vote }))
        };
        *self.indexes.entry(digest).or_insert_with(|| {
            let signers = 0..tree.consortium.committee.get_quorum() as u16;
            let signed = signers.map(sign_history).collect::<Option<_>>()?;
            let certified = [&history.commit, &history.prepare]
                .map(|votes| votes.as_ref().map(|votes| votes.body.digest));
            let key = Digest::hash_value("model history", &(certified, &history.accepted));
            Some(self.histories.insert_full(key, signed).0)
        })
    }

    /// Returns the valid ones among all combinations of two existing certificates with a segment of
    /// a path, whether or not the segment starts at the commit certificate.
    fn list_byzantine_histories(
        &mut self,
        tree: &Tree,
        signed: &mut SignedCertificates,
        state: &State,
    ) -> BTreeSet<HistoryIndex> {
        let certificates =
            iter_vote_certificates(state).filter_map(|it| signed.get_signed(tree, it));
        let certificates: Vec<_> =
            certificates.filter(|it| it.body.epoch <= tree.get_first_epoch()).collect();
        let certificates = iter_optional(certificates.iter().map(Verified::to_shared));
        let segments = (0..tree.first_epoch_block_count).flat_map(|tip| {
            let path = tree.build_history(tip).accepted;
            (0..path.len().max(1)).map(move |start| path[start..].to_vec())
        });
        iproduct!(segments, certificates.clone(), certificates)
            .filter_map(|(accepted, commit, prepare)| {
                self.insert_history(tree, AbortHistory { commit, prepare, accepted })
            })
            .collect()
    }

    fn find_init_head(&mut self, tree: &Tree, mut quorum: Vec<HistoryIndex>) -> InitHead {
        quorum.sort_unstable();
        if let Some(&init_head) = self.init_heads.get(&quorum) {
            return init_head;
        }
        let init_head = tree.find_block(&self.compute_init_history(&quorum).get_head().1);
        *self.init_heads.entry(quorum).or_insert(init_head)
    }

    /// Returns whether the accepted chain of the history at `index` has the block `hash`.
    pub fn has_block(&self, index: HistoryIndex, hash: Digest) -> bool {
        let history = &self.get_signed(index, ValidatorIndex(0)).history;
        history.iter_chain(self.aborted.get_seal()).any(|(_, accepted)| accepted == hash)
    }

    fn compute_init_history(&self, quorum: &[HistoryIndex]) -> InitHistory {
        let get_history =
            |signer: ValidatorIndex| self.get_signed(quorum[signer.as_usize()], signer);
        let signers = (0..quorum.len() as u16).map(ValidatorIndex);
        let handover = Handover {
            abort: (**self.aborted.get_certificate()).clone(),
            histories: signers
                .map(|signer| (signer, get_history(signer).vote.body.digest))
                .collect(),
        };
        let result = self.aborted.compute_init_history(&handover, |key| Some(get_history(key.0)));
        result.expect("`quorum` holds valid histories of distinct signers")
    }

    fn get_signed(&self, index: HistoryIndex, signer: ValidatorIndex) -> &Verified<SignedHistory> {
        &self.histories[index][signer.as_usize()]
    }
}
