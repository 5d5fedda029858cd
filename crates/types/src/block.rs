//! Block headers, the inputs from which a block is built, and ledger entries.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::governance::{INITIAL_PROTOCOL, PROTOCOL_VERSION};
use crate::{
    Batch, BatchId, Committee, Digest, Epoch, Height, Position, Request, Timestamp, ValidatorIndex,
    merkle,
};

/// A link of the hash chain. It commits to every entry up to and including its block.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Header {
    /// The parent's height plus one.
    pub height: Height,
    /// The parent's hash, or the ledger id in the genesis header.
    pub parent: Digest,
    /// The epoch in which the block was proposed.
    pub epoch: Epoch,
    /// At least the parent's timestamp (R5).
    pub timestamp: Timestamp,
    /// The digest of the [`BlockInputs`].
    pub inputs_digest: Digest,
    /// The number of entries in the ledger after this block.
    #[serde(with = "crate::encoding::json_integer")]
    pub entry_count: u64,
    /// The root of the Merkle tree over those entries.
    pub tree_root: Digest,
    /// The hash of the validator set that votes on the block.
    pub validator_set_hash: Digest,
}

/// What a proposer chooses for a block, besides its timestamp (R1).
#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockInputs {
    /// The new tips of the lanes that advance, in strictly increasing order of owner.
    pub tips: Vec<BatchId>,
    /// The slot leader of the first term that has failed since the parent proposal (C8).
    pub failed_leader: Option<ValidatorIndex>,
    /// A handover, which becomes the block's first entry, or a seal, which becomes its last.
    pub system_entry: Option<Request>,
}

/// A block as validators exchange it. The batches that it names expand to its entries.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// The header.
    pub header: Header,
    /// The inputs, which must match [`Header::inputs_digest`].
    pub inputs: BlockInputs,
}

/// The arguments of block building (R1).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockDraft {
    /// The hash of the parent: the committed head, or a block built since.
    pub parent: Digest,
    /// [`Header::epoch`].
    pub epoch: Epoch,
    /// [`Header::timestamp`].
    pub timestamp: Timestamp,
    /// The proposer's choices.
    pub inputs: BlockInputs,
    /// The batches between the parent's cut and the new tips, in order of lane and sequence.
    pub batches: Vec<Batch>,
    /// The hash of the block, if an honest validator has built it before. Only such a block may
    /// follow the rules of release 0.1.0, whose vote logs outlive an upgrade (R2).
    pub voted_hash: Option<Digest>,
}

/// The last ordered batch of each lane (L2).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut(Vec<Option<BatchId>>);

/// A request at its position in the ledger.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// The index of its leaf.
    pub position: Position,
    /// The height of its block.
    pub height: Height,
    /// The timestamp of its block.
    pub timestamp: Timestamp,
    /// The signed request.
    pub request: Request,
}

impl Header {
    /// Returns the header at height 0, which needs no certificate.
    pub fn new_genesis(committee: &Committee) -> Self {
        Self {
            height: Height(0),
            parent: *committee.get_ledger_id(),
            epoch: Epoch(0),
            timestamp: Timestamp(0),
            inputs_digest: Digest::ZERO,
            entry_count: 0,
            tree_root: merkle::Frontier::default().compute_root(),
            validator_set_hash: committee.get_set_at_height(Height(0)).get_hash(),
        }
    }

    /// Computes the hash that votes and children name.
    pub fn compute_hash(&self) -> Digest {
        Digest::hash_value("kiravale/header/v1", self)
    }
}

impl BlockInputs {
    /// Computes the value of [`Header::inputs_digest`] for a block of [`PROTOCOL_VERSION`].
    pub fn compute_digest(&self) -> Digest {
        self.compute_protocol_digest(PROTOCOL_VERSION)
    }

    /// Computes that value for a block of `protocol`, which is at least [`INITIAL_PROTOCOL`].
    pub fn compute_protocol_digest(&self, protocol: u16) -> Digest {
        match protocol {
            INITIAL_PROTOCOL => Digest::hash_value("kiravale/block-inputs/v2", self),
            _ => Digest::hash_value("kiravale/block-inputs/v3", &(protocol, self)),
        }
    }

    /// Computes that value for a block of a release before 0.4.0.
    pub fn compute_earlier_digest(&self) -> Digest {
        Digest::hash_value("kiravale/block-inputs/v1", self)
    }

    /// Returns whether these are the inputs of `header`.
    pub fn matches_header(&self, header: &Header) -> bool {
        self.find_protocol(header).is_some()
            || self.compute_earlier_digest() == header.inputs_digest
    }

    /// Returns the protocol of the block with these inputs and `header`. It is `None` for a block of a
    /// release before 0.4.0, or of a protocol above [`PROTOCOL_VERSION`].
    pub fn find_protocol(&self, header: &Header) -> Option<u16> {
        let mut protocols = INITIAL_PROTOCOL..=PROTOCOL_VERSION;
        protocols.rfind(|&protocol| self.compute_protocol_digest(protocol) == header.inputs_digest)
    }
}

impl Block {
    /// Returns whether release 0.4.0 or later chose the entries, so that quotas pay for them (R7).
    pub fn has_quotas(&self) -> bool {
        self.inputs.find_protocol(&self.header).is_some()
    }

    /// Returns whether the inputs are those that the header names, with indexes in range and tips
    /// in order.
    pub fn is_well_formed(&self, committee: &Committee) -> bool {
        let BlockInputs { tips, failed_leader, .. } = &self.inputs;
        let mut validators = tips.iter().map(|tip| tip.owner).chain(*failed_leader);
        validators.all(|validator| committee.contains(validator))
            && tips.is_sorted_by(|first, second| first.owner < second.owner)
            && self.inputs.matches_header(&self.header)
    }
}

impl Cut {
    /// Returns the cut in which no lane has an ordered batch.
    pub fn new(lane_count: usize) -> Self {
        Self(vec![None; lane_count])
    }

    /// Returns the last ordered batch of `owner`.
    pub fn get_tip(&self, owner: ValidatorIndex) -> Option<&BatchId> {
        self.0.get(owner.as_usize())?.as_ref()
    }

    /// Returns whether `id` is later in its lane than the lane's tip.
    pub fn is_below(&self, id: &BatchId) -> bool {
        self.get_tip(id.owner).is_none_or(|tip| tip.get_slot() < id.get_slot())
    }

    /// Returns the cut whose lanes are those at `previous_indexes`, and empty for `None`.
    pub(crate) fn reorder_lanes(&self, previous_indexes: &[Option<ValidatorIndex>]) -> Self {
        let lanes = (0..).map(ValidatorIndex).zip(previous_indexes);
        Self(
            lanes
                .map(|(owner, &previous)| Some(BatchId { owner, ..*self.get_tip(previous?)? }))
                .collect(),
        )
    }

    /// Returns `None` if the owner of `tip` is out of range.
    pub(crate) fn set_tip(&mut self, tip: BatchId) -> Option<()> {
        *self.0.get_mut(tip.owner.as_usize())? = Some(tip);
        Some(())
    }
}

impl Entry {
    /// Computes the hash of the entry's leaf.
    pub fn compute_leaf_hash(&self) -> Digest {
        Self::hash_leaf(self.height, self.timestamp, &self.request)
    }

    /// Computes the leaf hash of `request` in a block with the given height and timestamp. A leaf
    /// covers the payload through the digest in the envelope.
    pub fn hash_leaf(height: Height, timestamp: Timestamp, request: &Request) -> Digest {
        Self::hash_envelope(height, timestamp, request.get_signed_envelope())
    }

    /// Computes [`Entry::hash_leaf`] from [`Request::get_signed_envelope`].
    pub fn hash_envelope(height: Height, timestamp: Timestamp, signed_envelope: &[u8]) -> Digest {
        Digest::hash_parts(&[&encode_leaf_prefix(height, timestamp), signed_envelope])
    }

    /// Computes [`Entry::compute_leaf_hash`] for each of `entries`.
    pub fn compute_leaf_hashes(entries: &[Self]) -> Vec<Digest> {
        let prefixes: Vec<_> =
            entries.iter().map(|entry| encode_leaf_prefix(entry.height, entry.timestamp)).collect();
        let pairs = prefixes.iter().zip(entries);
        Digest::hash_messages(
            pairs.map(|(prefix, entry)| [prefix, entry.request.get_signed_envelope()]),
        )
    }

    /// Computes [`Entry::hash_leaf`] for each of `requests`.
    pub fn hash_leaves(height: Height, timestamp: Timestamp, requests: &[Request]) -> Vec<Digest> {
        let prefix = encode_leaf_prefix(height, timestamp);
        Digest::hash_messages(
            requests.iter().map(|request| [&prefix, request.get_signed_envelope()]),
        )
    }
}

fn encode_leaf_prefix(height: Height, timestamp: Timestamp) -> [u8; 17] {
    let mut prefix = [merkle::LEAF_PREFIX; 17];
    prefix[1..9].copy_from_slice(&height.0.to_le_bytes());
    prefix[9..].copy_from_slice(&timestamp.0.to_le_bytes());
    prefix
}
