//! What the ledger records about misbehavior: convictions, flags and their clearance (T2).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::evidence::OffenseKind;
use crate::{
    BatchHeader, Digest, Epoch, Header, Height, Position, PositionRange, PublicKey, Timestamp,
    ValidatorIndex,
};

/// A key with this many convictions must be rotated before a seal (S3).
const ROTATION_CONVICTION_COUNT: u32 = 2;

/// The convictions of one validator key.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ConductRecord {
    /// The last conviction, until a seal clears it.
    pub flag: Option<Conviction>,
    /// How often the key has been flagged.
    pub conviction_count: u32,
    /// The block that cleared the last flag.
    pub clearance: Option<Clearance>,
}

/// A committed evidence entry.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
pub struct Conviction {
    /// The validator that it flagged.
    pub validator: ValidatorIndex,
    /// That validator's key at the time.
    pub accused: PublicKey,
    /// What the evidence proves.
    pub offense: OffenseKind,
    /// The position of the entry.
    pub position: Position,
    /// The height of its block.
    pub height: Height,
    /// The timestamp of its block.
    pub timestamp: Timestamp,
    /// The positions that the validator served falsely. Empty for other offenses.
    pub disputed: PositionRange,
}

/// A committed evidence entry against a replica. It flags an auditor's key permanently, and has no
/// effect on consensus.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
pub struct ReplicaConviction {
    /// The position of the entry.
    pub position: Position,
    /// The timestamp of its block.
    pub timestamp: Timestamp,
    /// The key that signed a false response.
    pub accused: PublicKey,
}

/// A block that cleared a flag. Evidence that is dated before it is not new.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Clearance {
    /// [`Header::epoch`].
    pub epoch: Epoch,
    /// [`Header::height`].
    pub height: Height,
    /// The header hash.
    pub head: Digest,
}

impl ConductRecord {
    /// Clears the flag, if there is one, in the block with `header`.
    pub(crate) fn clear_flag(&mut self, header: &Header) {
        if self.flag.take().is_some() {
            let (epoch, height, head) = (header.epoch, header.height, header.compute_hash());
            self.clearance = Some(Clearance { epoch, height, head });
        }
    }

    /// Returns whether the key's convictions forbid a seal (S3).
    pub fn is_rotation_required(&self) -> bool {
        self.conviction_count >= ROTATION_CONVICTION_COUNT
    }

    /// Returns whether the batch with `header` was signed after the last clearance.
    pub fn is_batch_current(&self, header: &BatchHeader) -> bool {
        self.clearance.is_none_or(|clearance| header.clearance_head == clearance.head)
    }

    /// Returns the hash that dates the validator's batches (L1): that of the last clearance, or zero.
    pub fn get_clearance_head(&self) -> Digest {
        self.clearance.map_or(Digest::ZERO, |clearance| clearance.head)
    }
}
