//! The choice of one block's governance entries, and the roles that they change within it (R1).

use std::io;
use std::sync::Arc;

use ahash::AHashMap;
use bytes::Bytes;
use kiravale_types::governance::{EntryLocation, GovernanceError, RegistryIndex, RuleVersion};
use kiravale_types::quota::{BucketId, QuotaMeter};
use kiravale_types::stream::{StreamId, StreamState};
use kiravale_types::{Position, PublicKey, Registry, Request, Role};

use crate::SkipReason;
use crate::key_table::KeyTable;

/// The most governance entries of one signer that a block evaluates. Each may cost a signature
/// verification on the thread that builds blocks.
const MAX_EVALUATION_COUNT: usize = 32;

/// The roles of one registry, in a table whose look-ups are batched.
#[derive(Debug)]
pub struct RoleCache {
    registry: Arc<Registry>,
    table: KeyTable<Signer>,
}

/// What the registry says about the key that signed a request.
#[derive(Debug, Clone, Copy)]
pub struct Signer {
    pub role: Option<Role>,
    /// See [`crate::IdQuery::member`].
    pub member: Option<RegistryIndex>,
}

/// The registry at the next position of the block under construction.
pub struct GovernanceFilter<'a> {
    cache: &'a RoleCache,
    pub rules: RuleVersion,
    pub registry: Arc<Registry>,
    /// Its `position` is that of the last evaluated entry.
    location: EntryLocation,
    /// A faulty validator cannot exhaust a signer's limit with copies of one refused entry.
    refused: AHashMap<Bytes, GovernanceError>,
    evaluation_counts: AHashMap<PublicKey, usize>,
}

impl RoleCache {
    pub fn new(registry: &Arc<Registry>) -> Self {
        let signers = registry.iter_roles().map(|(key, _)| (key, Signer::new(&key, registry)));
        Self { table: KeyTable::new(signers), registry: registry.clone() }
    }

    /// Rebuilds the table unless it has the roles of `registry`.
    pub fn refresh_roles(&mut self, registry: &Arc<Registry>) {
        if !self.registry.shares_roles(registry) {
            *self = Self::new(registry);
        }
    }

    /// Charges the `entries` of a certified block, after which the registry is `registry`.
    pub fn charge_entries(
        &self,
        entries: &[Request],
        registry: &Registry,
        quotas: &mut QuotaMeter,
    ) {
        let keys: Vec<_> = entries.iter().map(Request::get_client).collect();
        for (entry, number) in entries.iter().zip(self.find_numbers(keys.iter())) {
            let member = match number {
                Some(number) => self.table.get_value(number).member,
                None => registry.find_client_member(&entry.get_client()),
            };
            if let Some(id) = BucketId::find_bucket(entry, member, registry) {
                quotas.charge_entry(id, entry);
            }
        }
    }

    /// Returns, for each of `keys`, the argument of [`GovernanceFilter::get_signer`].
    pub fn find_numbers<'a>(
        &self,
        keys: impl Iterator<Item = &'a PublicKey> + Clone,
    ) -> Vec<Option<u32>> {
        self.table.find_numbers(keys)
    }
}

impl Signer {
    fn new(key: &PublicKey, registry: &Registry) -> Self {
        Self { role: registry.get_role(key), member: registry.find_client_member(key) }
    }
}

impl<'a> GovernanceFilter<'a> {
    pub(super) fn new(
        cache: &'a RoleCache,
        registry: Arc<Registry>,
        location: EntryLocation,
        rules: RuleVersion,
    ) -> Self {
        let (refused, evaluation_counts) = Default::default();
        Self { cache, rules, registry, location, refused, evaluation_counts }
    }

    pub fn get_signer(&self, key: &PublicKey, cached_number: Option<u32>) -> Signer {
        let signer = match cached_number {
            Some(number) if self.registry.shares_roles(&self.cache.registry) => {
                *self.cache.table.get_value(number)
            }
            _ => Signer::new(key, &self.registry),
        };
        Signer { member: signer.member.filter(|_| self.rules != RuleVersion::First), ..signer }
    }

    /// Applies `entry`, a governance entry that no other rule of R1 skips, at `position`. `find_stream`
    /// returns the state of a stream there.
    pub fn admit_entry(
        &mut self,
        entry: &Request,
        position: Position,
        find_stream: impl FnOnce(&StreamId) -> io::Result<Option<StreamState>>,
    ) -> io::Result<Result<(), SkipReason>> {
        if let Some(&error) = self.refused.get(entry.as_bytes()) {
            return Ok(Err(SkipReason::Governance(error)));
        }
        let count = self.evaluation_counts.entry(entry.get_client()).or_default();
        if *count == MAX_EVALUATION_COUNT {
            return Ok(Err(SkipReason::GovernanceLimit));
        }
        *count += 1;
        self.location.position = position;
        let mut result = self.registry.check_versioned_rules(entry, &self.location, self.rules);
        // The registry keeps one grant per stream, so one without an effect must not replace another.
        if self.rules >= RuleVersion::Fifth
            && let Some((id, grant)) = self.registry.find_executed_grant(entry, &self.location)
        {
            result = match find_stream(&id)? {
                None => Err(GovernanceError::AbsentStream),
                Some(state) if grant.matches_state(&state) => result,
                Some(_) => Err(GovernanceError::StaleReassignment),
            };
        }
        let registry = Arc::make_mut(&mut self.registry);
        Ok(result.and_then(|()| registry.apply_entry(entry, &self.location)).map_err(|error| {
            self.refused.insert(entry.as_bytes().clone(), error);
            SkipReason::Governance(error)
        }))
    }
}
