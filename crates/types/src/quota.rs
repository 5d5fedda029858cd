//! Storage quotas (R7): each member has token buckets for its records, its governance entries and its
//! Rejoins. A bucket admits an entry of any size unless it is empty, so small entries cannot starve a large one.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::governance::{GovernanceEntry, RegistryIndex, RuleVersion};
use crate::{ChainState, EntryKind, Registry, Request, Timestamp};

const DAY_MS: u128 = 24 * 3600 * 1000;
/// Two hours of the busiest member's peak.
const DEFAULT_QUOTA: Quota =
    Quota { capacity_bytes: 50_000_000_000, refill_bytes_per_day: 5_000_000_000 };
/// No quorum can change it, so none can lock the members out of governance.
const SYSTEM_QUOTA: Quota =
    Quota { capacity_bytes: 100_000_000, refill_bytes_per_day: 100_000_000 };
/// The state of one stream in the index.
const STREAM_STATE_BYTES: u64 = 96;

/// The limits of one bucket.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Quota {
    /// What a full bucket admits.
    pub capacity_bytes: u64,
    /// What it regains in a day of ledger time.
    pub refill_bytes_per_day: u64,
}

/// The quotas for records.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct QuotaSettings {
    /// That of each member that `members` lacks.
    pub default: Quota,
    /// By member name.
    pub members: BTreeMap<String, Quota>,
}

/// Identifies a bucket.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BucketId {
    member: RegistryIndex,
    kind: BucketKind,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum BucketKind {
    Records,
    Governance,
    Rejoins,
}

const BUCKET_KINDS: [BucketKind; 3] =
    [BucketKind::Records, BucketKind::Governance, BucketKind::Rejoins];

/// The last charge of each bucket.
#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StorageUsage(Vec<LastCharge>);

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct LastCharge {
    /// The bytes that the bucket lacked afterwards.
    used_bytes: u64,
    charged_at: Timestamp,
    /// The rate at that time. A lower one applies from the next charge, so it takes no refill back.
    refill_bytes_per_day: u64,
}

/// The buckets at the next position of one block. The quotas are those of its parent.
pub struct QuotaMeter<'a> {
    parent: &'a ChainState,
    now: Timestamp,
    /// The buckets that the block has used.
    buckets: Vec<Option<Bucket>>,
}

#[derive(Clone, Copy)]
struct Bucket {
    quota: Quota,
    used_bytes: u64,
    is_charged: bool,
}

impl Default for QuotaSettings {
    fn default() -> Self {
        Self { default: DEFAULT_QUOTA, members: BTreeMap::new() }
    }
}

impl QuotaSettings {
    /// Returns the quota of the member `name`.
    pub fn get_quota(&self, name: &str) -> Quota {
        *self.members.get(name).unwrap_or(&self.default)
    }

    /// Under protocol 4, a member whose quota is set to the default follows later changes of that.
    pub(crate) fn set_quota(&mut self, member: Option<String>, quota: Quota, rules: RuleVersion) {
        match member {
            None => self.default = quota,
            Some(name) if quota == self.default && rules < RuleVersion::Fifth => {
                _ = self.members.remove(&name)
            }
            Some(name) => _ = self.members.insert(name, quota),
        }
    }
}

impl BucketId {
    /// Returns the bucket that pays for `request`, or `None` if other rules bound its kind. `client_member` is
    /// [`Registry::find_client_member`] of its signer.
    pub fn find_bucket(
        request: &Request,
        client_member: Option<RegistryIndex>,
        registry: &Registry,
    ) -> Option<Self> {
        if let Some(member) = client_member {
            return Some(Self { member, kind: BucketKind::Records });
        }
        let is_member_entry = || {
            GovernanceEntry::decode(request.get_payload()).is_ok_and(|it| !it.is_validator_entry())
        };
        let kind = match request.get_kind() {
            EntryKind::Governance if is_member_entry() => BucketKind::Governance,
            EntryKind::Rejoin => BucketKind::Rejoins,
            _ => return None,
        };
        Some(Self { member: registry.find_member_index(&request.get_client())?, kind })
    }

    fn get_index(self) -> usize {
        BUCKET_KINDS.len() * self.member.0 as usize + self.kind as usize
    }
}

impl<'a> QuotaMeter<'a> {
    /// Returns the meter of a child of `parent` with the timestamp `now`.
    pub fn new(parent: &'a ChainState, now: Timestamp) -> Self {
        Self { parent, now, buckets: Vec::new() }
    }

    /// Returns whether the bucket `id` admits no entry.
    pub fn is_exhausted(&mut self, id: BucketId) -> bool {
        let bucket = self.get_bucket(id);
        bucket.used_bytes >= bucket.quota.capacity_bytes
    }

    /// Returns whether any bucket is exhausted, which spares the look-up of each signer otherwise.
    pub fn has_exhausted_bucket(&mut self) -> bool {
        let mut members =
            (0..self.parent.registry.get_members().len() as u32).rev().map(RegistryIndex);
        members.any(|member| {
            BUCKET_KINDS.into_iter().any(|kind| self.is_exhausted(BucketId { member, kind }))
        })
    }

    /// Takes the bytes of `entry`, which the block records, from the bucket `id`.
    pub fn charge_entry(&mut self, id: BucketId, entry: &Request) {
        let update_count =
            if entry.has_updates() { entry.iter_updates().count() as u64 } else { 0 };
        let byte_count = entry.as_bytes().len() as u64 + update_count * STREAM_STATE_BYTES;
        let bucket = self.get_bucket(id);
        (bucket.used_bytes, bucket.is_charged) =
            (bucket.used_bytes.saturating_add(byte_count), true);
    }

    /// Returns the state after the block. It depends on no skipped request.
    pub fn compute_usage(&self) -> StorageUsage {
        let mut usage = self.parent.storage_usage.0.clone();
        for (index, bucket) in self.buckets.iter().enumerate() {
            if let Some(bucket) = bucket.filter(|bucket| bucket.is_charged) {
                usage.resize(usage.len().max(index + 1), Default::default());
                usage[index] = LastCharge {
                    used_bytes: bucket.used_bytes,
                    charged_at: self.now,
                    refill_bytes_per_day: bucket.quota.refill_bytes_per_day,
                };
            }
        }
        StorageUsage(usage)
    }

    fn get_bucket(&mut self, id: BucketId) -> &mut Bucket {
        let (index, parent, now) = (id.get_index(), self.parent, self.now);
        self.buckets.resize(self.buckets.len().max(index + 1), None);
        self.buckets[index].get_or_insert_with(|| {
            let member = parent.registry.get_members().get(id.member.0 as usize);
            let quota = match id.kind {
                BucketKind::Governance | BucketKind::Rejoins => SYSTEM_QUOTA,
                BucketKind::Records => parent
                    .registry
                    .get_quotas()
                    .get_quota(member.map_or("", |it| &it.validator.name)),
            };
            let LastCharge { used_bytes, charged_at, refill_bytes_per_day } =
                parent.storage_usage.0.get(index).copied().unwrap_or_default();
            // A difference of totals loses no fraction of a byte, however short the interval is.
            let count_refill = |time: Timestamp| {
                u128::from(quota.refill_bytes_per_day.max(refill_bytes_per_day))
                    * u128::from(time.0)
                    / DAY_MS
            };
            let refill_bytes = count_refill(now).saturating_sub(count_refill(charged_at));
            let used_bytes = u128::from(used_bytes).saturating_sub(refill_bytes) as u64;
            Bucket { quota, used_bytes, is_charged: false }
        })
    }
}
