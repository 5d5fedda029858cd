//! The settings in `config.toml`.

use std::net::SocketAddr;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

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
    /// See [`kiravale_consensus::Parameters::pin_bft_mode`].
    pub pin_bft_mode: bool,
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
    /// Parses the text of a configuration file.
    pub fn from_toml(text: &str) -> Result<Self, toml::de::Error> {
        toml::from_str(text)
    }

    /// Returns the text of the configuration file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML form")
    }
}
