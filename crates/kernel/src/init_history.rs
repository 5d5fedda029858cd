//! A3: which abort histories are valid. H2: the init history that a quorum of them defines.

use std::collections::BTreeMap;

use kiravale_types::{Committee, Digest, Epoch, Height, VoteCertificate, VoteKind};

use crate::{ACCEPT_WINDOW, AbortHistory};

/// A block, by height and header hash.
pub type BlockReference = (Height, Digest);

impl AbortHistory {
    /// A3: returns whether the certificates are of `epoch` and verify, and whether the accepted
    /// headers form a chain of bounded length from the commit certificate or from `seal`.
    pub fn is_valid(&self, committee: &Committee, epoch: Epoch, seal: BlockReference) -> bool {
        let is_certified = |certificate: &VoteCertificate| {
            certificate.body.epoch == epoch
                && committee.verify_threshold(certificate, committee.get_quorum())
        };
        let links = self.iter_chain(seal).zip(&self.accepted);
        self.accepted.len() as u64 <= ACCEPT_WINDOW
            && { links }.all(|((height, hash), header)| {
                (header.height, header.parent, header.epoch) == (height.next(), hash, epoch)
            })
            && self
                .commit
                .as_deref()
                .is_none_or(|commit| commit.is_committing(committee) && is_certified(commit))
            && self.prepare.as_deref().is_none_or(|prepare| {
                prepare.body.kind == VoteKind::Accept && is_certified(prepare)
            })
    }

    /// Iterates over the committed block, or with none, `seal`, and then the accepted blocks.
    pub fn iter_chain(&self, seal: BlockReference) -> impl Iterator<Item = BlockReference> {
        let base = self.commit.as_deref().map_or(seal, get_certified_block);
        let accepted = self.accepted.iter().map(|header| (header.height, header.compute_hash()));
        std::iter::once(base).chain(accepted)
    }
}

/// H2: returns the last block of the init history. `histories` are valid and from a quorum of
/// distinct validators, and `seal` opened the aborted epoch.
pub(crate) fn select_init_head(
    committee: &Committee,
    seal: BlockReference,
    histories: &[&AbortHistory],
) -> BlockReference {
    let start = find_start_block(seal, histories);
    // Parent links are verified, so histories that agree on a block agree on the whole extension.
    let mut support_counts = BTreeMap::<BlockReference, usize>::new();
    for history in histories {
        for block in history.iter_chain(seal).skip_while(|&block| block != start) {
            *support_counts.entry(block).or_default() += 1;
        }
    }
    // The threshold is over half of a quorum, so the blocks that reach it lie on one chain.
    let threshold = committee.get_quorum() - committee.get_fault_limit();
    let supported = support_counts.into_iter().rfind(|&(_, count)| count >= threshold);
    supported.map_or(start, |(block, _)| block)
}

/// H2: returns the highest block with a certificate in `histories`, or with none, `seal`.
pub(crate) fn find_start_block(
    seal: BlockReference,
    histories: &[&AbortHistory],
) -> BlockReference {
    let certificates =
        histories.iter().flat_map(|history| history.commit.iter().chain(&history.prepare));
    certificates.map(|certificate| get_certified_block(certificate)).max().unwrap_or(seal)
}

pub(crate) fn get_certified_block(certificate: &VoteCertificate) -> BlockReference {
    (Height(certificate.body.round), certificate.body.digest)
}
