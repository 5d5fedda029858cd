//! What the ledger decides about a request with updates, and the state that follows.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{CREATION_HINT, EnvelopeUpdate, WriterSet};
use crate::{MemberId, Position, StreamVersion};

/// The part of a request with updates that validators fill in. Its leaf covers it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamOutcome {
    /// The request is a submission. No entry has this outcome.
    Pending,
    /// The entry is a record, and has made a version of each of its streams.
    Applied(AppliedUpdates),
    /// The entry is no record: it has no payload, and has changed no stream.
    Rejected(StreamRejection),
}

/// The effect of a record's updates.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AppliedUpdates {
    /// The member of the record's signer.
    pub writer: MemberId,
    /// One for each update of the envelope.
    pub updates: Vec<AppliedUpdate>,
}

/// The effect of one update.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct AppliedUpdate {
    /// The version that it made, from 1.
    pub version: StreamVersion,
    /// The position of the record that made the previous version.
    pub previous_position: Option<Position>,
    /// The writers before it. For a new stream that is the creator.
    pub previous_writers: WriterSet,
}

/// The first update of a request that failed, and the state of its stream at that time.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct StreamRejection {
    /// The index of the update in the envelope.
    pub update_index: u8,
    /// The condition that failed.
    pub reason: StreamCondition,
    /// The version of the stream, or 0 if it did not exist.
    pub version: StreamVersion,
    /// The position of the record that made that version.
    pub last_position: Option<Position>,
    /// The member of that record.
    pub last_writer: Option<MemberId>,
}

/// The conditions of an update, in the order in which they are checked.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum StreamCondition {
    /// The stream has the expected version. Without one it exists, unless the update may create it.
    Version,
    /// The member is a writer, and may choose the next writers.
    Writer,
    /// Only its owner creates a stream that has one.
    Owner,
}

/// A stream that exists.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamState {
    /// The number of its records.
    pub version: StreamVersion,
    /// The position of the last one.
    pub last_position: Position,
    /// The member of the last one.
    pub last_writer: MemberId,
    /// The members that may add one.
    pub writers: WriterSet,
}

impl StreamOutcome {
    /// Returns whether an envelope with `update_count` updates can have this outcome.
    pub(crate) fn matches_update_count(&self, update_count: usize) -> bool {
        match self {
            Self::Pending => true,
            Self::Applied(applied) => applied.updates.len() == update_count,
            Self::Rejected(rejection) => usize::from(rejection.update_index) < update_count,
        }
    }
}

impl AppliedUpdate {
    /// Returns the state after this effect of `update`, in the record of `writer` at `position`.
    pub fn build_state(
        &self,
        update: &EnvelopeUpdate,
        writer: MemberId,
        position: Position,
    ) -> StreamState {
        let writers = update.next_writers.unwrap_or(self.previous_writers);
        StreamState { version: self.version, last_position: position, last_writer: writer, writers }
    }
}

impl StreamRejection {
    /// Returns the rejection of update `update_index`, whose stream is in `state`.
    pub fn new(update_index: u8, reason: StreamCondition, state: Option<&StreamState>) -> Self {
        Self {
            update_index,
            reason,
            version: state.map_or(StreamVersion(0), |state| state.version),
            last_position: state.map(|state| state.last_position),
            last_writer: state.map(|state| state.last_writer),
        }
    }
}

impl std::fmt::Display for StreamRejection {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if (self.reason, self.last_position) == (StreamCondition::Version, None) {
            return write!(formatter, "the stream does not exist; {CREATION_HINT}");
        }
        formatter.write_str(match self.reason {
            StreamCondition::Version => "the stream does not have the expected version",
            StreamCondition::Writer => "the stream's writers do not allow this member's update",
            StreamCondition::Owner => "only its owner can create the stream",
        })?;
        match self.last_position {
            Some(position) => {
                write!(formatter, "; it has version {}, from position {position}", self.version)
            }
            None => formatter.write_str("; it does not exist"),
        }
    }
}

impl StreamState {
    /// The longest encoding.
    pub const MAX_BYTES: usize = 18 + WriterSet::MAX_BYTES;
}
