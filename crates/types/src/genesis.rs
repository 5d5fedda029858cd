//! The genesis file: the members, their keys and the ledger's fixed parameters.

use std::collections::HashSet;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::governance::is_name_valid;
use crate::limits::{
    MAX_BATCH_BYTES, MAX_LANE_QUOTA_BYTES, MAX_NAME_BYTES, MAX_REGISTERED_KEY_COUNT,
    MAX_VALIDATOR_COUNT, MIN_VALIDATOR_COUNT,
};
use crate::{Digest, PublicKey, SecretKey, VrfPublicKey};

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
    /// The key that signs its governance entries.
    pub governance_key: PublicKey,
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
    /// The key of the verifiable random function (C8).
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
    #[error("name {0:?} is not 1 to {MAX_NAME_BYTES} bytes without control characters")]
    InvalidName(String),
    #[error("two members or two auditors have the name {0:?}")]
    DuplicateName(String),
}

impl ValidatorDescriptor {
    /// Returns the public keys of `key`, with empty addresses.
    pub fn derive(key: &SecretKey) -> Self {
        Self {
            public_key: key.get_public_key(),
            vrf_key: key.get_vrf_public_key(),
            peer_address: String::new(),
            api_address: String::new(),
        }
    }
}

impl Genesis {
    /// The current format version.
    pub const VERSION: u8 = 1;

    /// Parses and validates the text of a genesis file.
    pub fn from_json(text: &str) -> Result<Self, GenesisError> {
        let genesis: Self = crate::encoding::parse_strict_json(text)?;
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
        let key_count = self.iter_keys().count() - 2 * self.members.len();
        if key_count > MAX_REGISTERED_KEY_COUNT {
            return Err(GenesisError::KeyCount(key_count));
        }
        check_names(self.members.iter().map(|member| &member.name))?;
        check_names(self.auditors.iter().map(|auditor| &auditor.name))?;
        let mut keys = HashSet::new();
        for key in self.iter_keys() {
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

    fn iter_keys(&self) -> impl Iterator<Item = PublicKey> {
        let member_keys = self.members.iter().flat_map(|member| {
            [member.validator.public_key, member.governance_key]
                .into_iter()
                .chain(member.clients.iter().copied())
        });
        member_keys.chain(self.auditors.iter().map(|auditor| auditor.public_key))
    }
}

fn check_names<'a>(names: impl Iterator<Item = &'a String>) -> Result<(), GenesisError> {
    let mut seen = HashSet::new();
    for name in names {
        if !is_name_valid(name) {
            return Err(GenesisError::InvalidName(name.clone()));
        }
        if !seen.insert(name) {
            return Err(GenesisError::DuplicateName(name.clone()));
        }
    }
    Ok(())
}
