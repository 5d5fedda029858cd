//! The registered encryption keys of members and auditors (G1). No validator uses one.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::MontgomeryPoint;
use serde::Serialize;

use super::proposals::Subject;
use super::{EntryLocation, GovernanceAction};
use crate::encoding::define_byte_array;
use crate::{Position, Timestamp};

/// How many keys a member registers alone in one UTC day. Senders need f + 1 equal registries, which
/// a new key in every block would prevent.
pub(super) const MAX_DAILY_REGISTRATION_COUNT: u8 = 10;
const DAY_MS: u64 = 24 * 3600 * 1000;

define_byte_array!(
    /// An X25519 public key (RFC 7748).
    EncryptionPublicKey,
    32
);

/// The owner of an encryption key, by name.
#[derive(
    Debug, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum KeyHolder {
    Member(String),
    Auditor(String),
}

/// The current encryption key of a member or an auditor.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct RegisteredEncryptionKey {
    /// Its owner.
    #[serde(flatten)]
    pub holder: KeyHolder,
    /// The key.
    pub encryption_key: EncryptionPublicKey,
    /// The position of the entry that executed its registration.
    pub position: Position,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct EncryptionKeys(Arc<BTreeMap<KeyHolder, Registration>>);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Registration {
    key: EncryptionPublicKey,
    position: Position,
    timestamp: Timestamp,
    /// The holder's registrations on the day of `timestamp`.
    daily_count: u8,
}

impl EncryptionPublicKey {
    /// Returns whether the key is not of small order, for which every shared secret is zero.
    pub fn is_registrable(&self) -> bool {
        MontgomeryPoint(self.0).mul_clamped([0; 32]).0 != [0; 32]
    }
}

impl KeyHolder {
    pub(super) fn get_subject(&self) -> Subject<'_> {
        match self {
            Self::Member(name) => Subject::Member(name),
            Self::Auditor(name) => Subject::Auditor(name),
        }
    }
}

impl EncryptionKeys {
    pub fn list_keys(&self) -> Vec<RegisteredEncryptionKey> {
        let keys = self.0.iter().map(|(holder, registration)| RegisteredEncryptionKey {
            holder: holder.clone(),
            encryption_key: registration.key,
            position: registration.position,
        });
        keys.collect()
    }

    pub fn exceeds_daily_limit(&self, action: &GovernanceAction, now: Timestamp) -> bool {
        matches!(action, GovernanceAction::RegisterEncryptionKey { holder, .. }
            if self.get_daily_count(holder, now) >= MAX_DAILY_REGISTRATION_COUNT)
    }

    pub fn register_key(
        &mut self,
        holder: KeyHolder,
        key: EncryptionPublicKey,
        &EntryLocation { position, timestamp, .. }: &EntryLocation,
    ) {
        let daily_count = self.get_daily_count(&holder, timestamp).saturating_add(1);
        let registration = Registration { key, position, timestamp, daily_count };
        Arc::make_mut(&mut self.0).insert(holder, registration);
    }

    /// A later member or auditor with the name of `holder` must not inherit its key.
    pub fn remove_key(&mut self, holder: &KeyHolder) {
        Arc::make_mut(&mut self.0).remove(holder);
    }

    fn get_daily_count(&self, holder: &KeyHolder, now: Timestamp) -> u8 {
        let latest = self.0.get(holder).filter(|it| it.timestamp.0 / DAY_MS == now.0 / DAY_MS);
        latest.map_or(0, |registration| registration.daily_count)
    }
}
