//! The parameters of a new cluster.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use kiravale_types::ValidatorIndex;
use kiravale_types::limits::{MAX_VALIDATOR_COUNT, MIN_VALIDATOR_COUNT};

/// The parameters of a new cluster.
#[derive(Debug, Clone)]
pub struct ClusterOptions {
    /// The name in the genesis file.
    pub ledger_name: String,
    /// The number of members, each with one validator.
    pub validator_count: usize,
    /// How many of the last validators are left out of the genesis file, and wait to be added.
    pub candidate_count: usize,
    /// One element per client: the member that it belongs to.
    pub client_members: Vec<ValidatorIndex>,
    /// The number of auditor keys.
    pub auditor_count: usize,
    /// Whether the validators stay in BFT mode.
    pub pin_bft_mode: bool,
    /// The link speed in their configuration. The default suits loopback, which has no limit.
    pub uplink_mbit_s: NonZeroU32,
    /// The data directories that lie outside the cluster directory.
    pub data_directories: BTreeMap<ValidatorIndex, PathBuf>,
    /// The peer and the API address of each validator. If it is empty, loopback ports are used.
    pub addresses: Vec<(String, String)>,
}

impl ClusterOptions {
    /// Returns the options for one client per member and one auditor.
    pub fn new(validator_count: usize) -> Self {
        Self {
            ledger_name: "local".to_owned(),
            validator_count,
            client_members: (0..=u16::MAX).take(validator_count).map(ValidatorIndex).collect(),
            candidate_count: 0,
            auditor_count: 1,
            pin_bft_mode: false,
            uplink_mbit_s: NonZeroU32::MAX,
            data_directories: BTreeMap::new(),
            addresses: Vec::new(),
        }
    }

    pub(super) fn validate(&self) -> Result<()> {
        let count = self.validator_count;
        ensure!(
            (MIN_VALIDATOR_COUNT..=MAX_VALIDATOR_COUNT).contains(&count),
            "validator count is {count}, expected {MIN_VALIDATOR_COUNT} to {MAX_VALIDATOR_COUNT}"
        );
        let mut indexes = self.client_members.iter().chain(self.data_directories.keys());
        if let Some(index) = indexes.find(|index| index.as_usize() >= count) {
            bail!("validator index is {index}, expected 0 to {}", count - 1);
        }
        Ok(())
    }
}
