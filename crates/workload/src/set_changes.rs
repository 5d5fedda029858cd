//! The validators that `add_validator` and `remove_validator` name.
//!
//! They are the last of the topology, so no index changes during a run, and each equals its member id.

use anyhow::{Result, ensure};
use kiravale_types::ValidatorIndex;
use kiravale_types::limits::MIN_VALIDATOR_COUNT;

use crate::{FaultKind, Selector, Workload};

impl Workload {
    /// Returns the number of validators that are not in the genesis file.
    pub fn count_added_validators(&self) -> usize {
        self.faults.iter().filter(|it| it.kind == FaultKind::AddValidator {}).count()
    }

    /// Returns the size of the last validator set.
    pub fn count_final_validators(&self) -> usize {
        let removals = self.faults.iter().filter(|it| it.kind == FaultKind::RemoveValidator {});
        self.topology.get_validator_count().saturating_sub(removals.count())
    }

    /// Returns the number of validators that are in every set. Only they have clients and auditors.
    pub fn count_permanent_validators(&self) -> usize {
        let count = self.topology.get_validator_count();
        count.saturating_sub(self.count_added_validators()).min(self.count_final_validators())
    }

    /// Iterates over the validators that are in every set.
    pub fn iter_permanent_validators(
        &self,
    ) -> impl Iterator<Item = ValidatorIndex> + Clone + use<> {
        self.topology.iter_validators().take(self.count_permanent_validators())
    }

    pub(super) fn validate_set_changes(&self) -> Result<()> {
        let count = self.topology.get_validator_count();
        let permanent_count = self.count_permanent_validators();
        // They approve every change, so they must be a quorum of the largest set.
        let min_count = MIN_VALIDATOR_COUNT.max(count - (count - 1) / 3);
        ensure!(
            permanent_count >= min_count,
            "{permanent_count} validators are in every set, expected at least {min_count}"
        );
        let (mut set_size, mut previous_time) = (count - self.count_added_validators(), None);
        let mut has_removal = false;
        for (index, fault) in self.faults.iter().enumerate() {
            let expected = match fault.kind {
                FaultKind::AddValidator {} => {
                    ensure!(!has_removal, "fault[{index}]: add_validator follows remove_validator");
                    set_size += 1;
                    set_size - 1
                }
                FaultKind::RemoveValidator {} => {
                    has_removal = true;
                    set_size -= 1;
                    set_size
                }
                _ => continue,
            };
            let name = fault.kind.get_name();
            ensure!(
                fault.target == [Selector::Validator(ValidatorIndex(expected as u16))],
                "fault[{index}]: {name} needs the last index of the set, as target = \
                 [\"validator:{expected}\"]"
            );
            ensure!(
                fault.trigger.is_none() && fault.repeat_count.is_none(),
                "fault[{index}]: {name} takes no trigger or repeat_count"
            );
            ensure!(
                previous_time.replace(fault.at_s.0) < Some(fault.at_s.0),
                "fault[{index}]: at_s must exceed that of the previous change of the set"
            );
        }
        Ok(())
    }
}
