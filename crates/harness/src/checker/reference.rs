//! The index of the longest honest ledger, and the checks that need nothing but its entries.

use std::collections::hash_map::Entry as MapEntry;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::Context;
use kiravale_types::{
    Committee, Digest, Entry, EntryKind, Position, PublicKey, RequestError, RequestId, RequestKey,
    Role, SignatureBatch,
};
use kiravale_workload::StreamModel;
use rayon::prelude::*;

use super::verdict::{ViolationLog, report_violation};
use super::{count_preloaded_entries, iter_submissions};
use crate::history::{History, LedgerLog, RequestSummary, compute_entry_checksum};

/// The request bytes that are held in memory and verified in parallel at a time.
const BUFFER_BYTES: usize = 64 << 20;
const SIGNATURE_BATCH_LENGTH: usize = 512;

/// What the checks need to know about each entry.
pub struct ReferenceLedger {
    preloaded_count: u64,
    /// In order. A preloaded entry whose key no client sent has only a checksum.
    entries: Vec<IndexedEntry>,
    /// The index in `entries` of the first entry with each normalized key.
    indexes: HashMap<RequestKey, usize>,
    /// For each client key, one key that stands for all client keys of its member.
    member_keys: HashMap<PublicKey, PublicKey>,
    checksums: Vec<u32>,
    pub streams: StreamModel,
}

/// An entry without its bytes.
pub struct IndexedEntry {
    pub position: Position,
    pub key: RequestKey,
    pub content_digest: Digest,
    pub leaf_hash: Digest,
    pub after: Option<RequestId>,
    pub is_system: bool,
    pub is_preloaded: bool,
}

impl ReferenceLedger {
    /// Reads `ledger`, and reports its invalid entries and repeated keys.
    pub fn load(
        ledger: &LedgerLog,
        histories: &[History],
        committee: &Arc<Committee>,
        log: &mut ViolationLog,
    ) -> anyhow::Result<Self> {
        let preloaded_count = count_preloaded_entries(histories);
        let mut sent_keys = HashSet::new();
        if preloaded_count > 0 {
            sent_keys.extend(iter_submissions(histories).filter_map(|it| Some(it.request?.key)));
        }
        let mut reference = Self {
            preloaded_count,
            entries: Vec::new(),
            indexes: HashMap::new(),
            member_keys: HashMap::new(),
            checksums: Vec::new(),
            streams: StreamModel::default(),
        };
        let mut roles: HashMap<_, _> = committee.get_genesis_registry().iter_roles().collect();
        let mut first_keys = HashMap::new();
        for (&key, &role) in &roles {
            if let Role::Client { member } = role {
                reference.member_keys.insert(key, *first_keys.entry(member).or_insert(key));
            }
        }
        for set in committee.iter_sets() {
            let validators = set.iter_validators().zip(set.get_validators());
            roles.extend(
                validators.map(|(index, it)| (it.validator.public_key, Role::Validator(index))),
            );
        }
        let context = || format!("cannot read the ledger of validator {}", ledger.validator);
        let (mut buffer, mut buffered_bytes) = (Vec::new(), 0);
        let mut blocks = ledger.open_blocks(committee).with_context(context)?.peekable();
        while let Some(block) = blocks.next() {
            for entry in block.with_context(context)?.into_entries() {
                buffered_bytes += entry.request.as_bytes().len();
                if entry.request.has_updates() {
                    reference.replay_updates(&entry, committee, log);
                }
                buffer.push(entry);
            }
            if buffered_bytes >= BUFFER_BYTES || blocks.peek().is_none() {
                reference.append_entries(
                    &buffer,
                    committee.get_ledger_id(),
                    &roles,
                    &sent_keys,
                    log,
                );
                buffer.clear();
                buffered_bytes = 0;
            }
        }
        reference.index_keys(log);
        Ok(reference)
    }

    /// Returns the entries that were not preloaded or whose key a client sent, in order.
    pub fn get_entries(&self) -> &[IndexedEntry] {
        &self.entries
    }

    /// Returns the entry at `position`.
    pub fn get_entry(&self, position: Position) -> Option<&IndexedEntry> {
        let index = self.entries.binary_search_by_key(&position, |entry| entry.position).ok()?;
        Some(&self.entries[index])
    }

    /// Returns the same key for one request id under every client key of a member (R2).
    pub fn normalize_key(&self, key: &RequestKey) -> RequestKey {
        RequestKey { client: *self.member_keys.get(&key.client).unwrap_or(&key.client), ..*key }
    }

    /// Returns the first entry with the id and the member of `key`.
    pub fn find_entry(&self, key: &RequestKey) -> Option<&IndexedEntry> {
        self.indexes.get(&self.normalize_key(key)).map(|&index| &self.entries[index])
    }

    /// Returns the index in [`Self::get_entries`] of the entry with the key and content of `request`.
    pub fn find_content_index(&self, request: &RequestSummary) -> Option<usize> {
        let index = *self.indexes.get(&self.normalize_key(&request.key))?;
        (self.entries[index].content_digest == request.content_digest).then_some(index)
    }

    /// Returns the checksums of `entry_count` entries from `start`, if the ledger holds them all.
    pub fn get_checksums(&self, start: Position, entry_count: u64) -> Option<&[u32]> {
        let suffix = self.checksums.get(usize::try_from(start.0).ok()?..)?;
        suffix.get(..usize::try_from(entry_count).ok()?)
    }

    fn replay_updates(&mut self, entry: &Entry, committee: &Committee, log: &mut ViolationLog) {
        let Entry { position, request, .. } = entry;
        let name = committee.get_genesis_registry().find_member_name(&request.get_client());
        // An entry without a member is a violation of `NoInvalidEntry`.
        if let Some(member) = name.and_then(|name| committee.find_member_id(name))
            && let Err(expected) = self.streams.replay_entry(request, *position, member)
        {
            let outcome = request.get_stream_outcome();
            report_violation!(
                log,
                StreamOutcome,
                "position {position} has the outcome {outcome:?}, expected {expected:?}"
            );
        }
    }

    fn append_entries(
        &mut self,
        entries: &[Entry],
        ledger_id: &Digest,
        roles: &HashMap<PublicKey, Role>,
        sent_keys: &HashSet<RequestKey>,
        log: &mut ViolationLog,
    ) {
        self.checksums.par_extend(entries.par_iter().map(compute_entry_checksum));
        let (preloaded_entries, entries) =
            entries.split_at(entries.partition_point(|it| it.position.0 < self.preloaded_count));
        let retried_entries =
            preloaded_entries.par_iter().filter(|it| sent_keys.contains(&it.request.get_key()));
        self.entries.par_extend(retried_entries.map(|entry| IndexedEntry::new(entry, true)));
        self.entries.par_extend(entries.par_iter().map(|entry| IndexedEntry::new(entry, false)));
        let chunks = entries.par_chunks(SIGNATURE_BATCH_LENGTH);
        let invalid_entries: Vec<_> =
            chunks.flat_map_iter(|chunk| find_invalid_entries(chunk, ledger_id, roles)).collect();
        for (position, reason) in invalid_entries {
            report_violation!(log, NoInvalidEntry, "entry at position {position}: {reason}");
        }
    }

    fn index_keys(&mut self, log: &mut ViolationLog) {
        self.indexes.reserve(self.entries.len());
        for (index, IndexedEntry { key, position, .. }) in self.entries.iter().enumerate() {
            match self.indexes.entry(self.normalize_key(key)) {
                MapEntry::Vacant(vacant) => _ = vacant.insert(index),
                MapEntry::Occupied(occupied) => {
                    let first = self.entries[*occupied.get()].position;
                    report_violation!(
                        log,
                        ExactlyOnce,
                        "{key:?} is at positions {first} and {position}"
                    );
                }
            }
        }
    }
}

impl IndexedEntry {
    fn new(entry: &Entry, is_preloaded: bool) -> Self {
        let RequestSummary { key, content_digest, .. } = RequestSummary::new(&entry.request);
        Self {
            position: entry.position,
            key,
            content_digest,
            leaf_hash: entry.compute_leaf_hash(),
            after: entry.request.get_after(),
            is_system: entry.request.get_envelope_kind().is_system(),
            is_preloaded,
        }
    }
}

fn find_invalid_entries(
    entries: &[Entry],
    ledger_id: &Digest,
    roles: &HashMap<PublicKey, Role>,
) -> Vec<(Position, String)> {
    let mut invalid_entries = Vec::new();
    let (mut signatures, mut signed_positions) = (SignatureBatch::default(), Vec::new());
    for Entry { position, timestamp, request, .. } in entries {
        let (client, kind, expires_at) =
            (request.get_client(), request.get_envelope_kind(), request.get_expires_at());
        let is_authorized = match roles.get(&client) {
            Some(Role::Validator(_)) => kind.is_system(),
            Some(Role::Client { .. }) => !kind.is_system(),
            Some(Role::Governance { .. } | Role::Candidate) => kind == EntryKind::Governance,
            Some(Role::Auditor | Role::ReadOnlyClient { .. }) | None => false,
        };
        let reason = if !is_authorized {
            format!("key {client} is not authorized for kind {kind:?}")
        } else if expires_at < *timestamp {
            format!("expires_at {expires_at} precedes the block timestamp {timestamp}")
        } else if let Err(error) = request.queue_verification(ledger_id, &mut signatures) {
            error.to_string()
        } else {
            signed_positions.push(*position);
            continue;
        };
        invalid_entries.push((*position, reason));
    }
    let results = signed_positions.into_iter().zip(signatures.verify_each());
    let forged_entries = results.filter(|(_, is_valid)| !is_valid);
    invalid_entries.extend(
        forged_entries.map(|(position, _)| (position, RequestError::Signature.to_string())),
    );
    invalid_entries
}
