//! The clients that have entries, and the highest request ids of each client and member (R2).

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::{PublicKey, Registry, Request, RequestId, RequestKey};

use super::IndexKey;
use crate::IdQuery;
use crate::key_table::KeyTable;
use crate::prefetch::{CHUNK_LENGTH, prefetch_slices};

/// The bytes of an envelope from its client key to the start of `after`.
const KEY_OFFSETS: std::ops::Range<usize> = 33..128;

/// A client and its highest request ids.
pub type ClientRecord = (PublicKey, IdBounds);

/// Numbers clients in the order of their first entries.
#[derive(Debug)]
pub struct ClientTable(KeyTable<IdBounds>);

/// The highest UUIDv7 and the highest other id of a set. They are separate so that one system's
/// random ids do not raise the bound for the UUIDv7 of its member's other systems.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IdBounds([u128; 2]);

/// The bounds of each member's ids in a prefix of the ledger, by member id.
#[derive(Debug)]
pub struct MemberBounds(Vec<IdBounds>);

/// What the index takes from an entry.
pub struct EntryKey {
    client: PublicKey,
    request_id: RequestId,
    link_hash: [u8; 8],
}

/// Returns the key of each of `entries`. It is most of the work of indexing, and needs no lock.
pub fn compute_entry_keys(entries: &[Request]) -> Vec<EntryKey> {
    let mut keys = Vec::with_capacity(entries.len());
    for entries in entries.chunks(CHUNK_LENGTH) {
        prefetch_slices(entries.iter().map(|entry| &entry.as_bytes()[KEY_OFFSETS]));
        keys.extend(entries.iter().map(|entry| {
            let RequestKey { client, request_id } = entry.get_key();
            EntryKey { client, request_id, link_hash: entry.compute_link().get_link_hash() }
        }));
    }
    keys
}

impl ClientTable {
    pub fn new(records: Vec<ClientRecord>) -> Self {
        Self(KeyTable::new(records))
    }

    pub fn get_records(&self) -> &[ClientRecord] {
        self.0.get_records()
    }

    /// Inserts `keys` in order, and appends their index keys to `output`.
    pub fn insert_keys(&mut self, keys: &[EntryKey], output: &mut Vec<IndexKey>) {
        let numbers = self.0.find_numbers(keys.iter().map(|key| &key.client));
        for (number, &EntryKey { client, request_id, link_hash }) in numbers.into_iter().zip(keys) {
            // An earlier element of `keys` may have added the client.
            let client_number = (number.or_else(|| self.0.find_number(&client)))
                .unwrap_or_else(|| self.0.append_record(client, IdBounds::default()));
            let (class, value) = classify_id(request_id);
            let bound = &mut self.0.get_value_mut(client_number).0[class];
            *bound = value.max(*bound);
            output.push(IndexKey { client_number, request_id, link_hash });
        }
    }
}

impl IdBounds {
    pub fn get_highest_uuid_v7(&self) -> RequestId {
        RequestId(self.0[1].to_be_bytes())
    }

    pub fn may_contain(&self, id: RequestId) -> bool {
        let (class, value) = classify_id(id);
        value <= self.0[class]
    }
}

impl MemberBounds {
    /// `registry` must be at least as recent as `clients`.
    pub fn new(clients: &[ClientRecord], registry: &Registry) -> Self {
        let mut members = vec![IdBounds::default(); registry.get_members().len()];
        for (client, bounds) in clients {
            if let Some(member) = registry.find_client_member(client) {
                let highest = &mut members[member.0 as usize].0;
                *highest = [0, 1].map(|class| highest[class].max(bounds.0[class]));
            }
        }
        Self(members)
    }

    /// Returns `false` only if no entry of the prefix answers `query`.
    pub fn may_contain(&self, query: &IdQuery) -> bool {
        query.member.is_none_or(|member| {
            self.0.get(member.0 as usize).is_some_and(|it| it.may_contain(query.key.request_id))
        })
    }
}

/// Returns the index of the bound for `id`, and its value.
fn classify_id(id: RequestId) -> (usize, u128) {
    (usize::from(id.0[6] >> 4 == 7), u128::from_be_bytes(id.0))
}
