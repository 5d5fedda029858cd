//! The genesis file: the members, their keys and the ledger's fixed parameters.

use std::collections::{HashMap, HashSet};

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::limits::{
    MAX_BATCH_BYTES, MAX_LANE_QUOTA_BYTES, MAX_REGISTERED_KEY_COUNT, MAX_VALIDATOR_COUNT,
    MIN_VALIDATOR_COUNT,
};
use crate::{Digest, PublicKey, ValidatorIndex, VrfPublicKey};

/// The founding configuration of a ledger. Its hash is the ledger id.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The format version, [`Genesis::VERSION`].
    pub version: u8,
    /// The name of the ledger.
    pub name: String,
    /// The batch bytes that one lane may contribute to one block (L5).
    pub lane_quota_bytes: u32,
    /// The members. A member's index is its validator's index.
    pub members: Vec<Member>,
    /// The keys that may read but not submit.
    pub auditors: Vec<Auditor>,
}

/// One member of the consortium.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// The member's name.
    pub name: String,
    /// Its validator.
    pub validator: ValidatorDescriptor,
    /// The keys of its member systems.
    pub clients: Vec<PublicKey>,
}

/// A validator's keys and addresses. Links are pinned to the keys, so the addresses are not part of
/// the ledger id and can be edited.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorDescriptor {
    /// The key that signs votes and TLS handshakes.
    pub public_key: PublicKey,
    /// The key of the verifiable random function (B6).
    pub vrf_key: VrfPublicKey,
    /// `host:port` for other validators.
    #[borsh(skip)]
    pub peer_address: String,
    /// `host:port` of the gRPC API.
    #[borsh(skip)]
    pub api_address: String,
}

/// A read-only key.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Auditor {
    /// The auditor's name.
    pub name: String,
    /// Its key.
    pub public_key: PublicKey,
}

/// What a registered key may do. Every registered key may read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Signs votes and system entries.
    Validator(ValidatorIndex),
    /// Submits records.
    Client {
        /// The member that the client belongs to.
        member: ValidatorIndex,
    },
    /// Only reads.
    Auditor,
}

/// Why a genesis file is refused.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum GenesisError {
    #[error("invalid genesis JSON")]
    Json(#[from] serde_json::Error),
    #[error("unsupported genesis version {0}, expected {expected}", expected = Genesis::VERSION)]
    Version(u8),
    #[error("{0} members, expected {MIN_VALIDATOR_COUNT} to {MAX_VALIDATOR_COUNT}")]
    MemberCount(usize),
    #[error("{0} registered keys, expected at most {MAX_REGISTERED_KEY_COUNT}")]
    KeyCount(usize),
    #[error("lane_quota_bytes is {0}, expected {MAX_BATCH_BYTES} to {MAX_LANE_QUOTA_BYTES}")]
    LaneQuota(u32),
    #[error("public key {0} is registered twice")]
    DuplicateKey(PublicKey),
    #[error("public key {0} is not a curve point or has small order")]
    WeakKey(PublicKey),
    #[error("vrf_key of member {0:?} is invalid or is registered twice")]
    VrfKey(String),
}

impl Genesis {
    /// The current format version.
    pub const VERSION: u8 = 1;

    /// Parses and validates the text of a genesis file.
    pub fn from_json(text: &str) -> Result<Self, GenesisError> {
        let genesis: Self = crate::encoding::parse_json(text)?;
        genesis.validate()?;
        Ok(genesis)
    }

    /// Returns the text of the genesis file.
    pub fn to_json(&self) -> String {
        crate::encoding::format_json(self)
    }

    /// Checks the version, the limits and every key.
    pub fn validate(&self) -> Result<(), GenesisError> {
        if self.version != Self::VERSION {
            return Err(GenesisError::Version(self.version));
        }
        if !(MIN_VALIDATOR_COUNT..=MAX_VALIDATOR_COUNT).contains(&self.members.len()) {
            return Err(GenesisError::MemberCount(self.members.len()));
        }
        if !(MAX_BATCH_BYTES as u32..=MAX_LANE_QUOTA_BYTES).contains(&self.lane_quota_bytes) {
            return Err(GenesisError::LaneQuota(self.lane_quota_bytes));
        }
        let key_count = self.iter_roles().count() - self.members.len();
        if key_count > MAX_REGISTERED_KEY_COUNT {
            return Err(GenesisError::KeyCount(key_count));
        }
        let mut keys = HashSet::new();
        for (key, _) in self.iter_roles() {
            if !key.is_registrable() {
                return Err(GenesisError::WeakKey(key));
            }
            if !keys.insert(key) {
                return Err(GenesisError::DuplicateKey(key));
            }
        }
        let mut vrf_keys = HashSet::new();
        for Member { name, validator, .. } in &self.members {
            if !validator.vrf_key.is_registrable() || !vrf_keys.insert(validator.vrf_key) {
                return Err(GenesisError::VrfKey(name.clone()));
            }
        }
        Ok(())
    }

    /// Computes the ledger id: the hash of everything except the addresses.
    pub fn compute_ledger_id(&self) -> Digest {
        Digest::hash_value("kiravale/genesis/v1", self)
    }

    /// Builds a map from each registered key to its role.
    pub fn build_role_map(&self) -> HashMap<PublicKey, Role> {
        self.iter_roles().collect()
    }

    fn iter_roles(&self) -> impl Iterator<Item = (PublicKey, Role)> {
        let member_roles =
            (0..).map(ValidatorIndex).zip(&self.members).flat_map(|(index, member)| {
                let clients =
                    member.clients.iter().map(move |&key| (key, Role::Client { member: index }));
                std::iter::once((member.validator.public_key, Role::Validator(index)))
                    .chain(clients)
            });
        member_roles.chain(self.auditors.iter().map(|auditor| (auditor.public_key, Role::Auditor)))
    }
}
