//! The reassignment of a stream by a quorum.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::{AppliedUpdate, EnvelopeUpdate, StreamCondition, StreamState, WriterSet};
use crate::{MemberId, StreamVersion};

/// While the stream has `expected_version`, its only valid update is one that sets `writers`. So the
/// reassignment is a version with an ordinary record, which every proof of the stream shows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct StreamGrant {
    /// At any other version, and for a new stream, the grant has no effect.
    pub expected_version: StreamVersion,
    /// One of these makes the update. Any member makes one that sets [`WriterSet::Nobody`].
    pub writers: WriterSet,
}

impl StreamGrant {
    /// Like [`EnvelopeUpdate::check_conditions`], for a stream with this grant.
    pub fn check_conditions(
        &self,
        update: &EnvelopeUpdate,
        writer: MemberId,
        state: Option<&StreamState>,
    ) -> Result<AppliedUpdate, StreamCondition> {
        let Some(state) = state.filter(|state| state.version == self.expected_version) else {
            return update.check_conditions(writer, state);
        };
        let is_granted = update.next_writers == Some(self.writers)
            && (self.writers == WriterSet::Nobody || self.writers.contains(writer));
        let writers = if is_granted { WriterSet::Anyone } else { WriterSet::Nobody };
        let effect = update.check_conditions(writer, Some(&StreamState { writers, ..*state }))?;
        Ok(AppliedUpdate { previous_writers: state.writers, ..effect })
    }
}
