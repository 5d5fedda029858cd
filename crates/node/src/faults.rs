//! Injected faults, for tests and benchmarks.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use kiravale_consensus::Behavior;
use kiravale_ledger::DiskFaults;
use kiravale_network::emulation::NetworkConditions;
use kiravale_types::encoding::{format_json, parse_json};
use kiravale_types::text_file::parse_text_file;
use kiravale_types::ValidatorIndex;
use serde::{Deserialize, Serialize};

/// Every fault of one validator. It reads them from [`FaultSettings::FILE_NAME`] in its data
/// directory at start and on SIGUSR1. The default, like an absent file, has none.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultSettings {
    /// The conditions of the links to its peers, and its bandwidth.
    pub network: NetworkConditions,
    /// The `host:port` that it dials for a peer instead of the one in the genesis file, which
    /// directs it to a duplicated instance of that peer.
    pub peer_addresses: BTreeMap<ValidatorIndex, String>,
    /// The faults of the vote log's and the ledger's disk.
    pub disk: DiskFaults,
    /// Added to the wall clock.
    pub clock_offset_ms: i64,
    /// Its deviation from the consensus protocol.
    pub behavior: Option<Behavior>,
    /// The share of its catch-up responses that have a flipped bit.
    pub corrupt_catch_up_percent: f64,
    /// Whether it gives clients false replies.
    pub sends_false_replies: bool,
}

impl FaultSettings {
    /// The name of the file in the data directory.
    pub const FILE_NAME: &str = "faults.json";

    /// Reads the settings of `data_directory`.
    pub fn read_file(data_directory: &Path) -> Result<Self> {
        let path = data_directory.join(Self::FILE_NAME);
        Ok(if path.exists() { parse_text_file(&path, parse_json)? } else { Self::default() })
    }

    /// Atomically replaces the settings of `data_directory`.
    pub fn write_file(&self, data_directory: &Path) -> std::io::Result<()> {
        let path = data_directory.join(Self::FILE_NAME);
        let temporary_path = path.with_extension("tmp");
        std::fs::write(&temporary_path, format_json(self))?;
        std::fs::rename(temporary_path, path)
    }
}
