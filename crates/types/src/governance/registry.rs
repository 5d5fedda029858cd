//! The members, the auditors and their keys, as the governance entries up to one position define
//! them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::encryption_keys::EncryptionKeys;
use super::member_proof::ProofIndex;
use super::{DamageSummary, Proposal, ProtocolState, SetMember, ValidatorKeys};
use crate::limits::MAX_VALIDATOR_COUNT;
use crate::quota::QuotaSettings;
use crate::stream::{StreamGrant, StreamId};
use crate::{
    Genesis, Height, Position, PublicKey, RequestKey, Timestamp, ValidatorIndex, ValidatorSet,
};

/// The state of governance. It is a pure function of the genesis file and the ledger.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Registry {
    pub(super) set_number: u64,
    /// The validator count to which the additions of releases before 0.4.0 are limited.
    pub(super) earlier_capacity: u16,
    /// Every member that the ledger has ever had, in order of admission.
    pub(super) members: Vec<MemberRecord>,
    pub(super) auditors: Vec<AuditorRecord>,
    /// Every key that was ever registered. It is shared until an entry changes it.
    pub(super) keys: Arc<BTreeMap<PublicKey, KeyRecord>>,
    pub(super) proposals: Vec<Proposal>,
    /// The positions of proposals about a member or auditor that was removed after they opened.
    /// Those stay in `proposals`, because earlier releases have recorded approvals of them.
    pub(super) obsolete_positions: BTreeSet<Position>,
    pub(super) proof_index: ProofIndex,
    /// By member name.
    pub(super) damage_summaries: BTreeMap<String, DamageSummary>,
    pub(super) protocol: ProtocolState,
    /// The last one of each stream.
    pub(super) stream_grants: Arc<BTreeMap<StreamId, (StreamGrant, Position)>>,
    pub(super) quotas: QuotaSettings,
    pub(super) encryption_keys: EncryptionKeys,
    pub(super) client_labels: Arc<BTreeMap<PublicKey, String>>,
}

/// The first index of a member's name in [`Registry::get_members`], which has candidates too. A member
/// that is removed and added again keeps it, and with it its request ids (R2).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct RegistryIndex(pub u32);

/// What the registry records about one member.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct MemberRecord {
    /// Its validator in the current set, or as approved if it is not in the set yet.
    #[serde(flatten)]
    pub validator: SetMember,
    /// Its validator in the next set, after an approved change of keys or addresses.
    pub next_validator: Option<SetMember>,
    /// Its validator's index in the current set.
    pub index: Option<ValidatorIndex>,
    /// The key that signs its governance entries.
    pub governance_key: PublicKey,
    /// Its relation to the current set and the next.
    pub status: MemberStatus,
    /// `None` unless its validator is suspended (S6).
    pub suspension: Option<Suspension>,
    /// The client and governance keys that it has registered by entries, revoked ones included.
    #[serde(skip)]
    pub(super) registration_count: u32,
    #[serde(skip)]
    pub(super) addresses_changed_at: Option<Timestamp>,
}

/// A member's relation to the current validator set and the next.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberStatus {
    /// A quorum added it in the block at this height, and its Match is outstanding.
    Candidate(Height),
    /// It is in the next set only.
    Joining,
    /// It is in both sets.
    Active,
    /// It is in the current set only.
    Leaving,
    /// It is in neither set.
    Removed,
}

/// The stages of a suspension (S6).
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Suspension {
    /// A quorum suspended the validator.
    Suspended,
    /// A quorum reinstated it in the block at this height, and its Match is outstanding.
    Reinstating(Height),
}

/// An auditor that has not been removed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[allow(missing_docs)]
pub struct AuditorRecord {
    pub name: String,
    pub public_key: PublicKey,
    pub is_suspended: bool,
}

/// What a registered key may do. Every key with a role may read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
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
    /// Submits a member's governance entries.
    Governance {
        /// The member.
        member: ValidatorIndex,
    },
    /// A validator key that is approved and not in the set yet. It catches up and submits its Match.
    Candidate,
    /// Reads as a client of its member does, and submits nothing.
    ReadOnlyClient {
        /// The member that the client belongs to.
        member: ValidatorIndex,
    },
}

/// The holder of a key. Numbers are indexes of [`Registry::members`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum KeyRecord {
    Validator(u32),
    Governance(u32),
    Client(u32),
    Auditor {
        is_suspended: bool,
    },
    /// It can never be registered again.
    Revoked {
        member: Option<u32>,
        is_client: bool,
    },
    ReadOnlyClient(u32),
}

impl Registry {
    /// Returns the registry before the first entry.
    pub fn new(genesis: &Genesis) -> Self {
        let mut keys = BTreeMap::new();
        let mut members = Vec::new();
        for (number, member) in (0..).zip(&genesis.members) {
            let (public_key, vrf_key) = (member.validator.public_key, member.validator.vrf_key);
            keys.insert(public_key, KeyRecord::Validator(number));
            keys.insert(member.governance_key, KeyRecord::Governance(number));
            keys.extend(member.clients.iter().map(|&key| (key, KeyRecord::Client(number))));
            let (name, keys) = (member.name.clone(), ValidatorKeys { public_key, vrf_key });
            let validator = SetMember { name, keys, addresses: None };
            members.push(MemberRecord {
                index: Some(ValidatorIndex(number as u16)),
                ..MemberRecord::new(validator, member.governance_key, MemberStatus::Active)
            });
        }
        let auditors = genesis.auditors.iter().map(|auditor| {
            keys.insert(auditor.public_key, KeyRecord::Auditor { is_suspended: false });
            let (name, public_key) = (auditor.name.clone(), auditor.public_key);
            AuditorRecord { name, public_key, is_suspended: false }
        });
        let auditors = auditors.collect();
        let earlier_capacity = (2 * members.len()).clamp(64, MAX_VALIDATOR_COUNT) as u16;
        Self {
            set_number: 0,
            earlier_capacity,
            members,
            auditors,
            keys: Arc::new(keys),
            proposals: Vec::new(),
            obsolete_positions: BTreeSet::new(),
            proof_index: ProofIndex::default(),
            damage_summaries: BTreeMap::new(),
            quotas: QuotaSettings::default(),
            stream_grants: Arc::default(),
            protocol: ProtocolState::default(),
            encryption_keys: EncryptionKeys::default(),
            client_labels: Arc::default(),
        }
    }

    /// See [`crate::ChainState::deserialize_format_3`].
    pub(crate) fn deserialize_format_3(reader: &mut impl io::Read) -> io::Result<Self> {
        let registry = Self {
            set_number: BorshDeserialize::deserialize_reader(reader)?,
            earlier_capacity: BorshDeserialize::deserialize_reader(reader)?,
            members: BorshDeserialize::deserialize_reader(reader)?,
            auditors: BorshDeserialize::deserialize_reader(reader)?,
            keys: BorshDeserialize::deserialize_reader(reader)?,
            proposals: BorshDeserialize::deserialize_reader(reader)?,
            obsolete_positions: BorshDeserialize::deserialize_reader(reader)?,
            proof_index: BorshDeserialize::deserialize_reader(reader)?,
            damage_summaries: BorshDeserialize::deserialize_reader(reader)?,
            quotas: QuotaSettings::default(),
            stream_grants: Arc::default(),
            protocol: ProtocolState::default(),
            encryption_keys: EncryptionKeys::default(),
            client_labels: Arc::default(),
        };
        // No rule reads the last field of that format.
        Option::<Position>::deserialize_reader(reader)?;
        Ok(registry)
    }

    /// Returns the last reassignment of the stream `id`, and the position of its last approval.
    pub fn get_stream_grant(&self, id: &StreamId) -> Option<&(StreamGrant, Position)> {
        self.stream_grants.get(id)
    }

    /// Returns the number of the current validator set.
    pub fn get_set_number(&self) -> u64 {
        self.set_number
    }

    /// Returns every member that the ledger has ever had, in order of admission.
    pub fn get_members(&self) -> &[MemberRecord] {
        &self.members
    }

    /// Returns the members' quotas for records.
    pub fn get_quotas(&self) -> &QuotaSettings {
        &self.quotas
    }

    /// Returns the auditors.
    pub(super) fn get_auditors(&self) -> &[AuditorRecord] {
        &self.auditors
    }

    /// Returns the name of the auditor that holds `key`, even if it is suspended.
    pub fn find_auditor_name(&self, key: &PublicKey) -> Option<&str> {
        self.auditors.iter().find(|auditor| auditor.public_key == *key).map(|it| &*it.name)
    }

    /// Returns the role of `key`, or `None` if it is unknown, revoked or suspended.
    pub fn get_role(&self, key: &PublicKey) -> Option<Role> {
        self.resolve_role(key, *self.keys.get(key)?)
    }

    /// Returns whether `key` is revoked, which is permanent.
    pub fn is_revoked(&self, key: &PublicKey) -> bool {
        matches!(self.keys.get(key), Some(KeyRecord::Revoked { .. }))
    }

    /// Returns the member of `key` if that is or was a client key. It never changes.
    pub fn find_client_member(&self, key: &PublicKey) -> Option<RegistryIndex> {
        self.keys
            .get(key)
            .filter(|record| record.is_client())
            .and_then(|_| self.find_member_index(key))
    }

    /// Returns the member that holds or held `key`.
    pub(crate) fn find_member_index(&self, key: &PublicKey) -> Option<RegistryIndex> {
        let name = self.find_member_name(key)?;
        Some(RegistryIndex(self.members.iter().position(|it| it.validator.name == *name)? as u32))
    }

    /// Returns the name of the member that holds or held `key`. It never changes.
    pub fn find_member_name(&self, key: &PublicKey) -> Option<&str> {
        Some(&self.members[self.keys.get(key)?.get_member()? as usize].validator.name)
    }

    /// Returns whether `key` is or was a client key of the member `name`.
    pub fn is_member_client(&self, name: &str, key: &PublicKey) -> bool {
        self.find_client_member(key).is_some() && self.find_member_name(key) == Some(name)
    }

    /// Iterates over every client key that the member `name` holds or held.
    pub fn iter_member_clients(&self, name: &str) -> impl Iterator<Item = PublicKey> {
        let clients =
            self.keys.iter().filter(|(_, record)| record.is_client()).map(|(&key, _)| key);
        clients.filter(move |key| self.find_member_name(key) == Some(name))
    }

    /// Returns whether [`Registry::start_next_set`] will revoke `key`.
    pub(crate) fn is_revoked_in_next_set(&self, key: &PublicKey) -> bool {
        self.keys.get(key).and_then(|record| record.get_member()).is_some_and(|number| {
            let member = &self.members[number as usize];
            member.status == MemberStatus::Leaving
                || (member.validator.keys.public_key == *key
                    && member.get_next_validator().keys.public_key != *key)
        })
    }

    /// Returns whether `first` and `second` identify one request (R2).
    pub fn is_same_request(&self, first: &RequestKey, second: &RequestKey) -> bool {
        let is_second_member = |member| self.find_client_member(&second.client) == Some(member);
        first == second
            || (first.request_id == second.request_id
                && self.find_client_member(&first.client).is_some_and(is_second_member))
    }

    /// Iterates over the keys that have a role.
    pub fn iter_roles(&self) -> impl Iterator<Item = (PublicKey, Role)> {
        self.keys.iter().filter_map(|(key, &record)| Some((*key, self.resolve_role(key, record)?)))
    }

    /// Returns whether `other` is known to give every key the same role. It takes constant time.
    pub fn shares_roles(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.keys, &other.keys) && self.set_number == other.set_number
    }

    /// Returns the suspended validators (S6).
    pub fn get_suspended(&self) -> ValidatorSet {
        let suspended = self.members.iter().filter(|member| member.suspension.is_some());
        suspended.filter_map(|member| member.index).collect()
    }

    /// Returns the least height that a Match signed by `key` must name, if one is outstanding.
    pub fn find_match_height(&self, key: &PublicKey) -> Option<Height> {
        let KeyRecord::Validator(number) = *self.keys.get(key)? else { return None };
        let member = &self.members[number as usize];
        match (member.status, member.suspension) {
            _ if member.validator.keys.public_key != *key => None,
            (MemberStatus::Candidate(height), _) | (_, Some(Suspension::Reinstating(height))) => {
                Some(height)
            }
            _ => None,
        }
    }

    /// Returns whether the next seal must change the validator set (B8).
    pub fn is_set_change_due(&self) -> bool {
        self.protocol.is_activation_due
            || self.members.iter().any(|member| {
                matches!(member.status, MemberStatus::Joining | MemberStatus::Leaving)
                    || member.next_validator.is_some()
            })
    }

    /// Returns the set that results from the entries so far (B8).
    pub fn compute_next_set(&self) -> Vec<SetMember> {
        let members = self.members.iter().filter(|member| member.is_in_next_set());
        members.map(|member| member.get_next_validator().clone()).collect()
    }

    /// Starts the next set. For each new index it returns the validator's
    /// previous index, or `None` if its key is new.
    pub fn start_next_set(&mut self) -> Vec<Option<ValidatorIndex>> {
        self.set_number += 1;
        self.protocol.start_next_set();
        let members = self.members.iter().filter(|member| member.index.is_some());
        let previous_set: Vec<_> = members.map(|member| member.validator.clone()).collect();
        self.proof_index.start_next_set(&previous_set, &self.compute_next_set());
        let mut previous_indexes = Vec::new();
        for number in 0..self.members.len() {
            let member = &mut self.members[number];
            if member.status == MemberStatus::Leaving {
                self.retire_member(number);
            } else if member.is_in_next_set() {
                let old_key = member.validator.keys.public_key;
                if let Some(validator) = member.next_validator.take() {
                    member.validator = validator;
                }
                let is_rotated = member.validator.keys.public_key != old_key;
                let index = ValidatorIndex(previous_indexes.len() as u16);
                previous_indexes.push(member.index.replace(index).filter(|_| !is_rotated));
                member.status = MemberStatus::Active;
                if is_rotated {
                    self.revoke_key(&old_key);
                }
            }
        }
        previous_indexes
    }

    /// Removes a member and revokes all of its keys.
    pub(super) fn retire_member(&mut self, number: usize) {
        let member = &mut self.members[number];
        (member.status, member.index) = (MemberStatus::Removed, None);
        (member.next_validator, member.suspension) = (None, None);
        self.protocol.staged.remove(&member.validator.name);
        for record in Arc::make_mut(&mut self.keys).values_mut() {
            if record.get_member() == Some(number as u32) {
                record.mark_revoked();
            }
        }
    }

    pub(super) fn set_key(&mut self, key: PublicKey, record: KeyRecord) {
        Arc::make_mut(&mut self.keys).insert(key, record);
    }

    pub(super) fn revoke_key(&mut self, key: &PublicKey) {
        Arc::make_mut(&mut self.keys).get_mut(key).expect("the key is registered").mark_revoked();
    }

    fn resolve_role(&self, key: &PublicKey, record: KeyRecord) -> Option<Role> {
        let get_member = |number: u32| &self.members[number as usize];
        match record {
            KeyRecord::Validator(number) => {
                let member = get_member(number);
                let index = member.index.filter(|_| member.validator.keys.public_key == *key);
                Some(index.map_or(Role::Candidate, Role::Validator))
            }
            KeyRecord::Governance(number) => {
                Some(Role::Governance { member: get_member(number).index? })
            }
            KeyRecord::Client(number) => Some(Role::Client { member: get_member(number).index? }),
            KeyRecord::ReadOnlyClient(number) => {
                Some(Role::ReadOnlyClient { member: get_member(number).index? })
            }
            KeyRecord::Auditor { is_suspended } => (!is_suspended).then_some(Role::Auditor),
            KeyRecord::Revoked { .. } => None,
        }
    }
}

impl KeyRecord {
    fn get_member(self) -> Option<u32> {
        match self {
            Self::Validator(member)
            | Self::Governance(member)
            | Self::Client(member)
            | Self::ReadOnlyClient(member) => Some(member),
            Self::Auditor { .. } => None,
            Self::Revoked { member, .. } => member,
        }
    }

    fn is_client(self) -> bool {
        matches!(
            self,
            Self::Client(_) | Self::ReadOnlyClient(_) | Self::Revoked { is_client: true, .. }
        )
    }

    fn mark_revoked(&mut self) {
        *self = Self::Revoked { member: self.get_member(), is_client: self.is_client() };
    }
}

impl Role {
    /// Returns whether the role neither signs nor relays any entry.
    pub fn is_read_only(self) -> bool {
        matches!(self, Self::Auditor | Self::ReadOnlyClient { .. })
    }

    /// Returns whether the role signs governance entries: a member's, or a validator's Match.
    pub fn may_sign_governance(self) -> bool {
        matches!(self, Self::Governance { .. } | Self::Validator(_) | Self::Candidate)
    }
}

impl MemberRecord {
    pub(super) fn new(
        validator: SetMember,
        governance_key: PublicKey,
        status: MemberStatus,
    ) -> Self {
        Self {
            validator,
            next_validator: None,
            index: None,
            governance_key,
            status,
            suspension: None,
            registration_count: 0,
            addresses_changed_at: None,
        }
    }

    pub(super) fn is_in_next_set(&self) -> bool {
        matches!(self.status, MemberStatus::Joining | MemberStatus::Active)
    }

    pub(super) fn get_next_validator(&self) -> &SetMember {
        self.next_validator.as_ref().unwrap_or(&self.validator)
    }
}
