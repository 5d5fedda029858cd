//! The lasting record of damage that a validator has found in its own files (T3).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{GovernanceError, Registry, is_name_valid};
use crate::{PositionRange, PublicKey, Role, Timestamp};

/// It bounds what a faulty validator can add to the governance entries. Later findings wait.
const MIN_RECORD_INTERVAL: Duration = Duration::from_secs(600);
const MAX_FILE_COUNT: usize = 32;

/// What a validator has found and repaired since its last record. Only its own signature backs it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DamageRecord {
    /// The validator's clock at the first finding.
    pub found_at: Timestamp,
    /// The names of the first 32 files that it rewrote or rebuilt by itself.
    pub files: Vec<String>,
    /// A range that contains all entries that it fetched from its peers again.
    pub positions: Option<PositionRange>,
}

/// The damage records of one member's validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DamageSummary {
    /// Their number.
    pub record_count: u64,
    /// The timestamp of the last one's block.
    pub recorded_at: Timestamp,
}

impl DamageRecord {
    /// Returns whether the ledger accepts its file names.
    pub fn is_valid(&self) -> bool {
        self.files.len() <= MAX_FILE_COUNT && self.files.iter().all(|name| is_name_valid(name))
    }

    /// Adds these findings to those of `earlier`.
    pub fn merge_into(self, earlier: &mut Option<Self>) {
        let Some(earlier) = earlier else { return *earlier = Some(self) };
        for name in self.files {
            if earlier.files.len() < MAX_FILE_COUNT && !earlier.files.contains(&name) {
                earlier.files.push(name);
            }
        }
        earlier.positions =
            (earlier.positions.into_iter().chain(self.positions)).reduce(|first, second| {
                (first.start.min(second.start)..first.end.max(second.end)).into()
            });
    }
}

impl std::fmt::Display for DamageRecord {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let positions = (self.positions.iter())
            .map(|range| format!("positions {} to {}", range.start, range.end.saturating_sub(1)));
        let files = self.files.iter().map(|name| format!("file {name:?}"));
        formatter.write_str(&positions.chain(files).collect::<Vec<_>>().join(", "))
    }
}

impl Registry {
    /// Returns `None` if the validator of `member` has never recorded damage.
    pub fn get_damage_summary(&self, member: &str) -> Option<DamageSummary> {
        self.damage_summaries.get(member).copied()
    }

    /// Returns the member for which the validator key `signer` may record damage at `now`.
    pub fn find_damage_reporter(&self, signer: &PublicKey, now: Timestamp) -> Option<&str> {
        let Some(Role::Validator(index)) = self.get_role(signer) else { return None };
        let name = &self.members.iter().find(|member| member.index == Some(index))?.validator.name;
        let is_old =
            |last: DamageSummary| now.duration_since(last.recorded_at) >= MIN_RECORD_INTERVAL;
        self.get_damage_summary(name).is_none_or(is_old).then_some(name)
    }

    pub(super) fn apply_damage_record(
        &mut self,
        signer: &PublicKey,
        member: String,
        record: &DamageRecord,
        recorded_at: Timestamp,
    ) -> Result<(), GovernanceError> {
        if !record.is_valid() {
            return Err(GovernanceError::Malformed);
        }
        if self.find_damage_reporter(signer, recorded_at) != Some(&member) {
            return Err(GovernanceError::UnexpectedDamageRecord);
        }
        let record_count = self.get_damage_summary(&member).map_or(0, |last| last.record_count) + 1;
        self.damage_summaries.insert(member, DamageSummary { record_count, recorded_at });
        Ok(())
    }
}
