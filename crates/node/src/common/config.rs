//! The settings in `config.toml`.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Too low a value wastes capacity. Too high a one lets votes wait in the queue of the link.
const DEFAULT_UPLINK_MBIT_S: NonZeroU32 = NonZeroU32::new(1000).unwrap();
/// Twice what a follower needs at 40,000 records per second.
const DEFAULT_READ_KEY_MBIT_S: u32 = 500;
const DEFAULT_READ_LEASE_S: u32 = 60;

/// One validator's local settings. Every key is optional, and an unknown key is an error.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// Where to listen for validators. The default is this validator's registered `peer_address`.
    pub peer_listen_address: Option<SocketAddr>,
    /// Where to listen for clients. The default is this validator's registered `api_address`.
    pub api_listen_address: Option<SocketAddr>,
    /// Where to serve `/metrics`, `/healthz` and `/readyz`, which need no credential. The default is
    /// `127.0.0.1:7300`, or any free loopback port if that one is taken.
    pub metrics_listen_address: Option<SocketAddr>,
    /// See [`kiravale_consensus::Parameters::pin_bft_mode`].
    pub pin_bft_mode: bool,
    /// Whether this is a read replica: it has an auditor's key, follows the ledger, and serves reads.
    pub is_replica: bool,
    /// The speed of its link, in Mbit/s, which limits all that it sends. The default is 1,000.
    pub uplink_mbit_s: Option<NonZeroU32>,
    /// The rate at which the stored ledger is continuously re-read, in MB/s. The default completes a
    /// pass a day, and is at least 4.
    pub scrub_mb_s: Option<NonZeroU32>,
    /// The rate at which one key may read, in Mbit/s. The default is 500.
    pub read_key_mbit_s: Option<NonZeroU32>,
    /// The rate at which all auditors and member systems together may read, in Mbit/s. The default
    /// is half of `uplink_mbit_s`, which leaves the other half to consensus.
    pub read_total_mbit_s: Option<NonZeroU32>,
    /// How long it serves entries after a quorum last confirmed its ledger, in seconds. The default is
    /// 60. With 0 there is no limit, which keeps reads available in an outage. That is off by default
    /// because a server that is cut off then serves revoked keys (`journal/linearizable-reads.md`).
    pub read_lease_s: Option<u32>,
    /// Added to the clock for the timestamps of blocks, in seconds. It restarts a ledger time that is
    /// too far ahead to wait for. It is off by default because it makes every later timestamp wrong
    /// by as much (`journal/ledger-time.md`).
    pub ledger_time_offset_s: Option<u32>,
}

/// The rates of the budget, both positive.
#[derive(Debug, Clone, Copy)]
pub struct ReadLimits {
    /// For one key.
    pub key_mbit_s: u32,
    /// For all bulk reads together.
    pub total_mbit_s: u32,
    /// How long entries are served after a quorum has confirmed the ledger. `None` is forever.
    pub lease_duration: Option<Duration>,
}

impl NodeConfig {
    pub(crate) fn get_ledger_time_offset(&self) -> Duration {
        Duration::from_secs(self.ledger_time_offset_s.unwrap_or(0).into())
    }

    pub(crate) fn get_read_limits(&self) -> ReadLimits {
        let half_uplink_mbit_s = self.get_uplink_mbit_s().get().div_ceil(2);
        let lease_s = NonZeroU32::new(self.read_lease_s.unwrap_or(DEFAULT_READ_LEASE_S));
        ReadLimits {
            lease_duration: lease_s.map(|it| Duration::from_secs(it.get().into())),
            key_mbit_s: self.read_key_mbit_s.map_or(DEFAULT_READ_KEY_MBIT_S, NonZeroU32::get),
            total_mbit_s: self.read_total_mbit_s.map_or(half_uplink_mbit_s, NonZeroU32::get),
        }
    }

    pub(crate) fn get_uplink_mbit_s(&self) -> NonZeroU32 {
        self.uplink_mbit_s.unwrap_or(DEFAULT_UPLINK_MBIT_S)
    }

    pub(crate) fn get_scrub_bytes_per_s(&self) -> Option<f64> {
        self.scrub_mb_s.map(|rate| 1e6 * f64::from(rate.get()))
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
