//! The reassignment of a stream by a quorum.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{AppliedUpdate, EnvelopeUpdate, StreamCondition, StreamState, WriterSet};
use crate::{MemberId, Position, StreamVersion};

/// After the last approval, the next record of an existing stream must set `writers`. So the
/// reassignment is a version with an ordinary record, which every proof of the stream shows.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct StreamGrant {
    /// If present, the version that the stream must have at the last approval.
    pub expected_version: Option<StreamVersion>,
    /// One of these makes the update. Any member makes one that sets [`WriterSet::Nobody`].
    pub writers: WriterSet,
}

impl StreamGrant {
    /// Returns whether the grant takes effect on a stream that is in `state` at the last approval.
    pub fn matches_state(&self, state: &StreamState) -> bool {
        self.expected_version.is_none_or(|version| version == state.version)
    }

    /// Returns whether the grant decides the next update of a stream in `state`.
    pub fn is_pending(&self, approval_position: Position, state: &StreamState) -> bool {
        state.last_position < approval_position && self.matches_state(state)
    }

    /// Like [`EnvelopeUpdate::check_conditions`], for a stream with this grant.
    pub fn check_conditions(
        &self,
        approval_position: Position,
        update: &EnvelopeUpdate,
        writer: MemberId,
        state: Option<&StreamState>,
    ) -> Result<AppliedUpdate, StreamCondition> {
        let Some(state) = state.filter(|state| self.is_pending(approval_position, state)) else {
            return update.check_conditions(writer, state);
        };
        let is_granted = update.next_writers == Some(self.writers)
            && (self.writers == WriterSet::Nobody || self.writers.contains(writer));
        let writers = if is_granted { WriterSet::Anyone } else { WriterSet::Nobody };
        let effect = update.check_conditions(writer, Some(&StreamState { writers, ..*state }))?;
        Ok(AppliedUpdate { previous_writers: state.writers, ..effect })
    }
}
