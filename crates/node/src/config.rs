//! The settings in `config.toml`.

use std::net::SocketAddr;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

/// Under 1% of a core, and one pass over 2 TB in six days.
const DEFAULT_SCRUB_MB_S: u32 = 4;
/// Too low a value only sends clients to other validators. Too high a one lets the link queue.
const DEFAULT_UPLINK_MBIT_S: NonZeroU32 = NonZeroU32::new(1000).unwrap();

/// One validator's local settings. Every key is optional, and an unknown key is an error.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// Where to listen for validators. The default is this validator's `peer_address` in the
    /// genesis file.
    pub peer_listen_address: Option<SocketAddr>,
    /// Where to listen for clients. The default is this validator's `api_address` in the genesis
    /// file.
    pub api_listen_address: Option<SocketAddr>,
    /// Where to serve `/metrics`, `/healthz` and `/readyz`, which need no credential. The default is
    /// `127.0.0.1:7300`, or any free loopback port if that one is taken.
    pub metrics_listen_address: Option<SocketAddr>,
    /// See [`kiravale_consensus::Parameters::pin_bft_mode`].
    pub pin_bft_mode: bool,
    /// Whether this is a read replica: it has an auditor's key, follows the ledger, and serves reads.
    pub is_replica: bool,
    /// The speed of the link to the other validators, in Mbit/s. The default is 1,000.
    pub uplink_mbit_s: Option<NonZeroU32>,
    /// The rate at which the stored ledger is continuously re-read, in MB/s. The default is 4.
    pub scrub_mb_s: Option<NonZeroU32>,
    /// The table `[reads]`.
    pub reads: ReadLimits,
}

/// The rates at which a validator serves reads. Leave consensus enough of the uplink.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReadLimits {
    /// For one key. The default is twice what a follower needs at 40,000 records per second.
    pub key_mbit_s: NonZeroU32,
    /// For all auditors and member systems together.
    pub total_mbit_s: NonZeroU32,
}

impl Default for ReadLimits {
    fn default() -> Self {
        const {
            Self {
                key_mbit_s: NonZeroU32::new(500).unwrap(),
                total_mbit_s: NonZeroU32::new(1000).unwrap(),
            }
        }
    }
}

impl NodeConfig {
    pub(crate) fn get_uplink_mbit_s(&self) -> NonZeroU32 {
        self.uplink_mbit_s.unwrap_or(DEFAULT_UPLINK_MBIT_S)
    }

    pub(crate) fn get_scrub_bytes_per_s(&self) -> f64 {
        1e6 * f64::from(self.scrub_mb_s.map_or(DEFAULT_SCRUB_MB_S, NonZeroU32::get))
    }

    /// Parses the text of a configuration file.
    pub fn from_toml(text: &str) -> Result<Self, toml::de::Error> {
        toml::from_str(text)
    }

    /// Returns the text of the configuration file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML form")
    }
}
