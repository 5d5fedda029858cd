//! The payload of a governance entry.

use std::net::Ipv6Addr;
use std::num::NonZeroU16;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{DamageRecord, EncryptionPublicKey, KeyHolder};
use crate::encoding::{decode, encode};
use crate::limits::MAX_ADDRESS_BYTES;
use crate::quota::Quota;
use crate::{DecodeError, Digest, Height, PublicKey, SecretKey, Signable, Signature, VrfPublicKey};

const VERSION: u8 = 1;

/// The payload of an entry of kind [`crate::EntryKind::Governance`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "no collection holds entries")]
pub enum GovernanceEntry {
    /// A member acts on its own keys or addresses, which takes effect at once, or opens a proposal
    /// with its own approval.
    Propose(GovernanceAction),
    /// A member approves the open proposal with this id.
    Approve(Digest),
    /// A member retracts its approval of the open proposal with this id.
    Withdraw(Digest),
    /// An added or reinstated validator states that it has re-read its whole ledger up to a block
    /// that contains the approval (S1, S2). Its validator key signs the entry.
    Match {
        /// The height of the block.
        height: Height,
        /// Its header hash.
        head: Digest,
    },
    /// A validator states that it has found damage in its files (T3). Its validator key signs the entry.
    Damage {
        /// The validator's member.
        member: String,
        /// The findings.
        record: DamageRecord,
    },
    /// It changes nothing. It takes the request id of a rejected entry of its signer, which can then
    /// never be recorded (R2).
    Cancel,
    /// A validator states that it can execute a binary of this protocol, or of none (G7). Its
    /// validator key signs the entry.
    StageProtocol(Option<u16>),
}

/// A change to the registry. `member` and `auditor` are names.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case", tag = "action")]
#[allow(missing_docs)]
pub enum GovernanceAction {
    RegisterClient {
        member: String,
        key: ProvenKey,
    },
    RevokeClient {
        member: String,
        public_key: PublicKey,
    },
    ReplaceGovernanceKey {
        member: String,
        key: ProvenKey,
    },
    ChangeAddresses {
        member: String,
        addresses: Addresses,
    },
    /// The addition of releases before 0.4.0. No new block proposes or approves one.
    #[serde(rename = "add_validator")]
    AddValidatorWithoutProof {
        member: String,
        governance_key: PublicKey,
        keys: ValidatorKeys,
        addresses: Addresses,
    },
    RemoveValidator {
        member: String,
    },
    SuspendValidator {
        member: String,
    },
    ReinstateValidator {
        member: String,
    },
    RotateValidatorKey {
        member: String,
        keys: ValidatorKeys,
    },
    AddAuditor {
        auditor: String,
        public_key: PublicKey,
    },
    RemoveAuditor {
        auditor: String,
    },
    SuspendAuditor {
        auditor: String,
    },
    ReinstateAuditor {
        auditor: String,
    },
    AddValidator {
        member: String,
        governance_key: PublicKey,
        /// From [`ProvenKey::prove_descriptor_possession`] or [`ProvenKey::prove_governance_possession`].
        governance_proof: Signature,
        keys: ValidatorKeys,
        addresses: Addresses,
    },
    ActivateProtocol {
        protocol: u16,
    },
    /// Without a member it sets the default.
    SetQuota {
        member: Option<String>,
        quota: Quota,
    },
    /// It replaces the holder's previous key.
    RegisterEncryptionKey {
        #[serde(flatten)]
        holder: KeyHolder,
        encryption_key: EncryptionPublicKey,
    },
    RegisterReadOnlyClient {
        member: String,
        key: ProvenKey,
    },
    /// An empty `label` removes it. No registration holds a label, because a member proof would show
    /// it to every holder of a certificate.
    LabelClient {
        member: String,
        public_key: PublicKey,
        label: String,
    },
    /// See [`crate::stream::StreamGrant`].
    ReassignStream {
        stream_id: crate::stream::StreamId,
        #[serde(flatten)]
        grant: crate::stream::StreamGrant,
    },
}

/// A key with its holder's consent to its registration by one member. Without that proof, a member
/// could block another's registrations by registering each key first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ProvenKey {
    /// The key.
    pub public_key: PublicKey,
    /// Its signature of the member's name, under the domain tag of its role.
    pub proof: Signature,
}

/// The public keys of a validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ValidatorKeys {
    /// The key that signs votes and TLS handshakes.
    pub public_key: PublicKey,
    /// The key of the verifiable random function (C8).
    pub vrf_key: VrfPublicKey,
}

/// The addresses of a validator, each `host:port`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Addresses {
    /// For other validators.
    pub peer_address: String,
    /// For clients.
    pub api_address: String,
}

#[derive(BorshSerialize)]
struct KeyPossession<'a> {
    member: &'a str,
}

impl Signable for KeyPossession<'_> {
    const DOMAIN: &'static str = "kiravale/key-possession/v1";
}

#[derive(BorshSerialize)]
struct GovernanceKeyPossession<'a> {
    member: &'a str,
}

impl Signable for GovernanceKeyPossession<'_> {
    const DOMAIN: &'static str = "kiravale/governance-key-possession/v1";
}

impl GovernanceEntry {
    /// Returns the payload: a version byte and the canonical encoding.
    pub fn encode(&self) -> Vec<u8> {
        encode(&(VERSION, self))
    }

    /// Returns whether a validator key signs it, and not a governance key.
    pub fn is_validator_entry(&self) -> bool {
        matches!(self, Self::Match { .. } | Self::Damage { .. } | Self::StageProtocol(_))
    }

    /// Decodes a payload.
    pub fn decode(payload: &[u8]) -> Result<Self, DecodeError> {
        match payload.split_first() {
            Some((&VERSION, body)) => decode(body),
            _ => Err(DecodeError(format!("expected a governance entry of version {VERSION}"))),
        }
    }
}

impl GovernanceAction {
    /// Returns the action that adds `member`, whose own private key is `governance_key`.
    pub fn new_addition(
        member: String,
        governance_key: &SecretKey,
        keys: ValidatorKeys,
        addresses: Addresses,
    ) -> Self {
        let ProvenKey { public_key: governance_key, proof: governance_proof } =
            ProvenKey::prove_descriptor_possession(governance_key, &member);
        Self::AddValidator { member, governance_key, governance_proof, keys, addresses }
    }

    /// Returns the name of the action, and the member, auditor or protocol that it concerns.
    pub fn summarize_action(&self) -> String {
        let fields = serde_json::json!(self);
        let values = ["action", "member", "auditor", "protocol"].map(|name| &fields[name]);
        let values = values.into_iter().filter(|value| !value.is_null());
        let words =
            values.map(|value| value.as_str().map_or_else(|| value.to_string(), str::to_owned));
        words.collect::<Vec<_>>().join(" ")
    }

    /// Returns the member that may perform the action without a quorum, within its limits.
    pub fn get_self_governing_member(&self) -> Option<&String> {
        match self {
            Self::RegisterClient { member, .. }
            | Self::RegisterReadOnlyClient { member, .. }
            | Self::LabelClient { member, .. }
            | Self::RevokeClient { member, .. }
            | Self::ReplaceGovernanceKey { member, .. }
            | Self::RegisterEncryptionKey { holder: KeyHolder::Member(member), .. }
            | Self::ChangeAddresses { member, .. } => Some(member),
            _ => None,
        }
    }
}

impl ProvenKey {
    /// Returns what [`Self::prove_possession`] signs.
    pub fn build_client_consent(ledger_id: &Digest, member: &str) -> Vec<u8> {
        KeyPossession { member }.get_signing_message(ledger_id)
    }

    /// Returns what [`Self::prove_governance_possession`] signs.
    pub fn build_governance_consent(ledger_id: &Digest, member: &str) -> Vec<u8> {
        GovernanceKeyPossession { member }.get_signing_message(ledger_id)
    }

    /// Signs the consent of `key` to its registration as a client key of `member`.
    pub fn prove_possession(key: &SecretKey, ledger_id: &Digest, member: &str) -> Self {
        let proof = key.sign(&Self::build_client_consent(ledger_id, member));
        Self { public_key: key.get_public_key(), proof }
    }

    /// Signs the consent of `key` to become the governance key of `member`. The proof registers no
    /// client key.
    pub fn prove_governance_possession(key: &SecretKey, ledger_id: &Digest, member: &str) -> Self {
        let proof = key.sign(&Self::build_governance_consent(ledger_id, member));
        Self { public_key: key.get_public_key(), proof }
    }

    /// Signs the consent of `key` to be the first governance key of `member` in any ledger. A
    /// descriptor precedes the genesis file, so the ledger id is zero. Only an addition accepts it.
    pub fn prove_descriptor_possession(key: &SecretKey, member: &str) -> Self {
        Self::prove_governance_possession(key, &Digest::ZERO, member)
    }

    /// Returns whether the proof is for the governance key of `member`.
    pub fn verify_governance_possession(&self, ledger_id: &Digest, member: &str) -> bool {
        let message = Self::build_governance_consent(ledger_id, member);
        self.public_key.verify(&message, &self.proof)
    }

    /// Returns whether the proof is for a client key of `member`.
    pub(super) fn verify_possession(&self, ledger_id: &Digest, member: &str) -> bool {
        let message = Self::build_client_consent(ledger_id, member);
        self.public_key.verify(&message, &self.proof)
    }
}

impl ValidatorKeys {
    /// Returns the public keys of `key`.
    pub fn derive(key: &SecretKey) -> Self {
        Self { public_key: key.get_public_key(), vrf_key: key.get_vrf_public_key() }
    }
}

impl Addresses {
    /// Parses `HOST:PORT` or `[IPV6]:PORT`.
    pub fn parse_address(address: &str) -> Option<(&str, NonZeroU16)> {
        let (host, port) = address.rsplit_once(':')?;
        let is_host_character = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
        let is_valid_host = match host.strip_prefix('[') {
            Some(rest) => rest.strip_suffix(']')?.parse::<Ipv6Addr>().is_ok(),
            None => !host.is_empty() && host.chars().all(is_host_character),
        };
        (is_valid_host && address.len() <= MAX_ADDRESS_BYTES).then_some((host, port.parse().ok()?))
    }

    pub(super) fn is_well_formed(&self) -> bool {
        [&self.peer_address, &self.api_address]
            .iter()
            .all(|address| Self::parse_address(address).is_some())
    }
}
