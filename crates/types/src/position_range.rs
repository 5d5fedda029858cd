//! A range of ledger positions that can be encoded.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The positions from `start` up to, and not including, `end`.
#[derive(
    Debug,
    Default,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct PositionRange {
    #[serde(with = "crate::encoding::json_integer")]
    pub start: u64,
    #[serde(with = "crate::encoding::json_integer")]
    pub end: u64,
}

impl PositionRange {
    /// Returns whether the range holds no position.
    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }
}

impl From<Range<u64>> for PositionRange {
    fn from(Range { start, end }: Range<u64>) -> Self {
        Self { start, end }
    }
}
