//! A3 and H2: converts the model's abort histories to real ones and calls the real rules.

use std::sync::Arc;

use kiravale_kernel::{AbortHistory, select_init_head};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    Committee, Digest, Epoch, Header, Height, Timestamp, Vote, VoteCertificate, VoteKind,
};
use rustc_hash::FxHashMap;

use crate::tree::{Block, BlockSet, Tree};
use crate::{HONEST_COUNT, Mutation};

/// The rules only compare epochs and heights, so every optimistic epoch maps to these values.
const EPOCH: Epoch = Epoch(3);
const EARLIER_EPOCH: Epoch = Epoch(1);
const SEAL_HEIGHT: u64 = 100;

/// An abort history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct History {
    pub commit: Certificate,
    pub prepare: Certificate,
    /// The accepted headers are those above `.0` on the path to `.1`.
    pub accepted: (Block, Block),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Certificate {
    /// Of this epoch. [`Block::SEAL`] stands for no certificate.
    Current(Block),
    /// Of an earlier epoch, at this height relative to the seal.
    Earlier(i8),
}

/// Everything that the proposer of a handover can draw on.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct HandoverInputs {
    pub honest_histories: [Option<History>; HONEST_COUNT],
    pub committed: BlockSet,
    pub prepared: BlockSet,
    pub earlier_certificate_height: Option<i8>,
}

/// The results of H2 over all quorums of valid histories.
#[derive(Debug, Default, Clone, Copy)]
pub struct InitHeads {
    pub blocks: BlockSet,
    /// Whether a result is not a descendant of the seal.
    pub has_earlier_block: bool,
}

/// The real rules, with their results cached.
pub struct HandoverRules {
    mutation: Option<Mutation>,
    consortium: TestConsortium,
    /// H2 takes only its threshold from the committee, so another size plants another threshold.
    threshold_committee: Arc<Committee>,
    headers: Vec<Header>,
    /// The real form of each history, or `None` if it is invalid.
    histories: FxHashMap<History, Option<AbortHistory>>,
    selections: FxHashMap<[History; 3], Option<Block>>,
    init_heads: FxHashMap<HandoverInputs, InitHeads>,
}

impl HandoverRules {
    pub fn new(tree: &Tree, mutation: Option<Mutation>) -> Self {
        let consortium = TestConsortium::new(HONEST_COUNT + 1, 0);
        let threshold_committee = match mutation {
            Some(Mutation::LowInitThreshold) => TestConsortium::new(1, 0).committee,
            Some(Mutation::HighInitThreshold) => TestConsortium::new(5, 0).committee,
            _ => consortium.committee.clone(),
        };
        let genesis = Header::new_genesis(&consortium.committee);
        let mut headers = vec![Header { height: Height(SEAL_HEIGHT), epoch: Epoch(2), ..genesis }];
        for block in tree.iter_blocks().skip(1) {
            let parent = headers[usize::from(tree.get_parent(block).0)];
            headers.push(Header {
                height: parent.height.next(),
                parent: parent.compute_hash(),
                epoch: EPOCH,
                timestamp: Timestamp(block.0.into()),
                ..parent
            });
        }
        Self {
            mutation,
            consortium,
            threshold_committee,
            headers,
            histories: FxHashMap::default(),
            selections: FxHashMap::default(),
            init_heads: FxHashMap::default(),
        }
    }

    /// Evaluates H2 on the three honest histories, and on any two with any Byzantine one.
    pub fn compute_init_heads(&mut self, tree: &Tree, inputs: HandoverInputs) -> InitHeads {
        if let Some(&init_heads) = self.init_heads.get(&inputs) {
            return init_heads;
        }
        let honest_histories: Vec<_> = inputs.honest_histories.iter().flatten().copied().collect();
        for &history in &honest_histories {
            assert!(self.is_valid(tree, history), "honest {history:?} is invalid");
        }
        let mut quorums = Vec::from_iter(<[History; 3]>::try_from(&honest_histories[..]).ok());
        for byzantine in iter_byzantine_histories(tree, &inputs) {
            if self.is_valid(tree, byzantine) {
                for (index, &first) in honest_histories.iter().enumerate() {
                    let others = honest_histories[index + 1..].iter();
                    quorums.extend(others.map(|&second| [first, second, byzantine]));
                }
            }
        }
        let mut init_heads = InitHeads::default();
        for quorum in quorums {
            match self.select_init_head(quorum) {
                Some(block) => init_heads.blocks.insert(block),
                None => init_heads.has_earlier_block = true,
            }
        }
        self.init_heads.insert(inputs, init_heads);
        init_heads
    }

    fn select_init_head(&mut self, quorum: [History; 3]) -> Option<Block> {
        let seal = self.get_reference(Block::SEAL);
        *self.selections.entry(quorum).or_insert_with(|| {
            let histories = quorum.map(|history| self.histories[&history].as_ref().expect("valid"));
            let (_, hash) = select_init_head(&self.threshold_committee, seal, &histories);
            let index = self.headers.iter().position(|header| header.compute_hash() == hash)?;
            Some(Block(index as u8))
        })
    }

    fn is_valid(&mut self, tree: &Tree, history: History) -> bool {
        if let Some(real_history) = self.histories.get(&history) {
            return real_history.is_some();
        }
        let mut checked = history;
        match (self.mutation, history.prepare) {
            (Some(Mutation::UnverifiedParentLinks), _) => checked.accepted.0 = checked.accepted.1,
            (Some(Mutation::EarlierEpochCertificate), Certificate::Earlier(_)) => {
                checked.prepare = Certificate::Current(Block::SEAL);
            }
            _ => {}
        }
        let seal = self.get_reference(Block::SEAL);
        let is_valid =
            self.build_history(tree, checked).is_valid(&self.consortium.committee, EPOCH, seal);
        self.histories.insert(history, is_valid.then(|| self.build_history(tree, history)));
        is_valid
    }

    fn build_history(&self, tree: &Tree, history: History) -> AbortHistory {
        let (base, tip) = history.accepted;
        let accepted = &tree.get_path(tip)[usize::from(tree.get_height(base)) + 1..];
        AbortHistory {
            commit: self.sign_certificate(VoteKind::Commit, history.commit),
            prepare: self.sign_certificate(VoteKind::Accept, history.prepare),
            accepted: accepted.iter().map(|block| self.headers[usize::from(block.0)]).collect(),
        }
    }

    fn sign_certificate(
        &self,
        kind: VoteKind,
        certificate: Certificate,
    ) -> Option<Arc<VoteCertificate>> {
        let (epoch, (height, digest)) = match certificate {
            Certificate::Current(Block::SEAL) => return None,
            Certificate::Current(block) => (EPOCH, self.get_reference(block)),
            Certificate::Earlier(offset) => {
                let height = Height(SEAL_HEIGHT.saturating_add_signed(offset.into()));
                (EARLIER_EPOCH, (height, Digest::hash_bytes(b"block of an earlier epoch")))
            }
        };
        let vote = Vote { kind, epoch, round: height.0, digest };
        Some(Arc::new(self.consortium.sign_by_many(vote, self.consortium.committee.get_quorum())))
    }

    fn get_reference(&self, block: Block) -> (Height, Digest) {
        let header = &self.headers[usize::from(block.0)];
        (header.height, header.compute_hash())
    }
}

/// Iterates over every combination of existing certificates with a path segment of the tree,
/// whether or not the segment starts at the commit certificate.
fn iter_byzantine_histories(tree: &Tree, inputs: &HandoverInputs) -> impl Iterator<Item = History> {
    let iter_certificates = |blocks: BlockSet| {
        let current = [Block::SEAL].into_iter().chain(blocks.iter()).map(Certificate::Current);
        current.chain(inputs.earlier_certificate_height.map(Certificate::Earlier))
    };
    let segments = tree.iter_blocks().flat_map(|tip| {
        let bases =
            tree.get_path(tip).iter().filter(move |&&base| base != tip || tip == Block::SEAL);
        bases.map(move |&base| (base, tip))
    });
    segments.flat_map(move |accepted| {
        iter_certificates(inputs.committed).flat_map(move |commit| {
            iter_certificates(inputs.prepared).map(move |prepare| History {
                commit,
                prepare,
                accepted,
            })
        })
    })
}
