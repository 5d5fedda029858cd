//! The registered encryption keys of members and auditors (G1), and the retired ones (G8).

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::MontgomeryPoint;
use serde::Serialize;

use super::proposals::Subject;
use super::{EntryLocation, GovernanceAction, Registry, RuleVersion};
use crate::encoding::define_byte_array;
use crate::encrypted_payload::{EncryptedFields, KeyId};
use crate::{Digest, Position, Timestamp};

/// For this long after a key's retirement, blocks still record payloads for it, because a sender
/// may use its copy of the registry for as long.
pub const KEY_GRACE_PERIOD: Duration = Duration::from_secs(10);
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

#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub(super) struct EncryptionKeys {
    registrations: Arc<BTreeMap<KeyHolder, Registration>>,
    /// The members whose governance key was replaced after their registration, which therefore only
    /// counts toward the daily limit.
    revoked_members: BTreeSet<String>,
    /// When the last current key with each id was retired.
    retirements: Arc<BTreeMap<KeyId, Timestamp>>,
}

/// One item of the encoding of [`EncryptionKeys`]. Protocol 4 has only the first two kinds, with which
/// it is the map that release 0.4.0 stores.
#[derive(BorshSerialize, BorshDeserialize)]
enum StoredItem {
    Member(String, Registration),
    Auditor(String, Registration),
    RevokedMember(String),
    Retirement(KeyId, Timestamp),
}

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

    /// Returns the id by which a slot of a payload names the key.
    pub fn compute_id(&self) -> KeyId {
        let digest = Digest::hash_value("kiravale/encryption-key-id/v1", self);
        *digest.0.first_chunk().expect("a digest is longer than a key id")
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

impl Registry {
    /// Returns whether a block at time `now` skips a record with `payload`, because that is encrypted
    /// for a retired key (G8). No key is retired under protocol 4.
    pub fn has_retired_recipient(&self, payload: &[u8], now: Timestamp) -> bool {
        let retirements = &self.encryption_keys.retirements;
        let is_retired =
            |id| retirements.get(id).is_some_and(|&it| now.duration_since(it) > KEY_GRACE_PERIOD);
        !retirements.is_empty()
            && EncryptedFields::parse_payload(payload)
                .is_some_and(|fields| fields.iter_key_ids().any(is_retired))
    }
}

impl EncryptionKeys {
    pub fn list_keys(&self) -> Vec<RegisteredEncryptionKey> {
        let keys = self.iter_current_keys().map(|(holder, registration)| RegisteredEncryptionKey {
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
        rules: RuleVersion,
    ) {
        let daily_count = self.get_daily_count(&holder, timestamp).saturating_add(1);
        self.remove_key(&holder, timestamp, rules);
        let registration = Registration { key, position, timestamp, daily_count };
        Arc::make_mut(&mut self.registrations).insert(holder, registration);
        Arc::make_mut(&mut self.retirements).remove(&key.compute_id());
    }

    /// A later member or auditor with the name of `holder` must not inherit its key.
    pub fn remove_key(&mut self, holder: &KeyHolder, now: Timestamp, rules: RuleVersion) {
        let key = self.find_current_key(holder);
        Arc::make_mut(&mut self.registrations).remove(holder);
        if let KeyHolder::Member(name) = holder {
            self.revoked_members.remove(name);
        }
        if let Some(key) = key.filter(|_| rules >= RuleVersion::Fifth) {
            self.retire_key(key, now);
        }
    }

    /// Ends the key of the member `name`, which a thief of its previous governance key may have
    /// registered. The daily count stays, because clients apply entries by the rules of protocol 4.
    pub fn revoke_key(&mut self, name: String, now: Timestamp, rules: RuleVersion) {
        let key = self.find_current_key(&KeyHolder::Member(name.clone()));
        if let Some(key) = key.filter(|_| rules >= RuleVersion::Fifth) {
            self.revoked_members.insert(name);
            self.retire_key(key, now);
        }
    }

    /// A member can register a key with any id, and must not retire that of another's current key.
    fn retire_key(&mut self, key: EncryptionPublicKey, now: Timestamp) {
        let id = key.compute_id();
        if self.iter_current_keys().all(|(_, it)| it.key.compute_id() != id) {
            Arc::make_mut(&mut self.retirements).insert(id, now);
        }
    }

    fn find_current_key(&self, holder: &KeyHolder) -> Option<EncryptionPublicKey> {
        self.iter_current_keys().find(|it| it.0 == holder).map(|(_, it)| it.key)
    }

    fn iter_current_keys(&self) -> impl Iterator<Item = (&KeyHolder, &Registration)> {
        self.registrations.iter().filter(|(holder, _)| {
            !matches!(holder, KeyHolder::Member(name) if self.revoked_members.contains(name))
        })
    }

    fn get_daily_count(&self, holder: &KeyHolder, now: Timestamp) -> u8 {
        let latest = self.registrations.get(holder);
        latest.filter(|it| it.timestamp.0 / DAY_MS == now.0 / DAY_MS).map_or(0, |it| it.daily_count)
    }
}

impl BorshSerialize for EncryptionKeys {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let registrations = self.registrations.iter().map(|(holder, it)| match holder.clone() {
            KeyHolder::Member(name) => StoredItem::Member(name, it.clone()),
            KeyHolder::Auditor(name) => StoredItem::Auditor(name, it.clone()),
        });
        let items = registrations
            .chain(self.revoked_members.iter().cloned().map(StoredItem::RevokedMember))
            .chain(self.retirements.iter().map(|(&id, &time)| StoredItem::Retirement(id, time)));
        Vec::from_iter(items).serialize(writer)
    }
}

impl BorshDeserialize for EncryptionKeys {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut registrations, mut revoked_members, mut retirements) =
            (BTreeMap::new(), BTreeSet::new(), BTreeMap::new());
        for item in Vec::<StoredItem>::deserialize_reader(reader)? {
            match item {
                StoredItem::Member(name, it) => {
                    _ = registrations.insert(KeyHolder::Member(name), it)
                }
                StoredItem::Auditor(name, it) => {
                    _ = registrations.insert(KeyHolder::Auditor(name), it)
                }
                StoredItem::RevokedMember(name) => _ = revoked_members.insert(name),
                StoredItem::Retirement(id, time) => _ = retirements.insert(id, time),
            }
        }
        Ok(Self {
            registrations: registrations.into(),
            revoked_members,
            retirements: retirements.into(),
        })
    }
}
