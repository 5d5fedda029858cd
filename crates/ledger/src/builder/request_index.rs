//! The look-up of request ids among the committed entries (R2).

use std::collections::BTreeMap;
use std::io;

use ahash::AHashMap;
use kiravale_types::governance::RegistryIndex;
use kiravale_types::stream::{StreamId, StreamState};
use kiravale_types::{EntryKind, Position, PublicKey, Registry, RequestId, RequestKey};

use super::StreamChanges;
use crate::LedgerBlock;

/// The requests (R2) and the streams (R6) in the committed ledger.
pub trait RequestIndex {
    /// Returns, for each of `queries`, the entries with its request id. If a query names a member,
    /// those of other members may be missing. A failed look-up is an error, never an empty list.
    fn find_entries(&self, queries: &[IdQuery]) -> io::Result<Vec<IdEntries>>;

    /// Returns [`RequestId::get_link_hash`] of the link to the entry at `position`, which a look-up of
    /// `request_id` has returned. It reads no stored entry, so a damaged one stops no build.
    fn find_link_hash(&self, request_id: RequestId, position: Position) -> io::Result<[u8; 8]>;

    /// Returns the state of the stream `id`, or `None` if it does not exist. A failed look-up is an error.
    fn find_stream(&self, id: &StreamId) -> io::Result<Option<StreamState>>;

    /// Returns the result of [`IdQuery::choose_position`] for one query.
    fn find_position(&self, query: IdQuery, registry: &Registry) -> io::Result<Option<Position>> {
        Ok(query.choose_position(&self.find_entries(&[query])?[0], registry))
    }
}

/// The signer and the position of entries that have one request id.
pub type IdEntries = Vec<(PublicKey, Position)>;

/// A request id, and the signers among which it is unique.
#[derive(Debug, Clone, Copy)]
pub struct IdQuery {
    /// The id and one signer.
    pub key: RequestKey,
    /// The member whose client keys share the id, or `None` if it is that signer's alone.
    pub member: Option<RegistryIndex>,
}

/// A [`RequestIndex`] in memory.
#[derive(Debug, Default, Clone)]
pub struct MemoryIndex {
    entries: AHashMap<RequestId, IdEntries>,
    /// The id and the `after` of the entries of each block, by its first position. A rejection has none.
    link_inputs: BTreeMap<Position, Vec<Option<LinkInputs>>>,
    streams: StreamChanges,
}

type LinkInputs = (RequestId, Option<RequestId>);

impl IdQuery {
    /// Returns the query that R2 defines for `key`.
    pub fn new(key: RequestKey, registry: &Registry) -> Self {
        Self { key, member: registry.find_client_member(&key.client) }
    }

    /// Returns whether an entry of `signer` with the same id answers the query.
    pub fn matches_signer(&self, signer: &PublicKey, registry: &Registry) -> bool {
        *signer == self.key.client
            || (self.member.is_some() && self.member == registry.find_client_member(signer))
    }

    /// Returns the position of the key's own entry, or else of its member's first. Release 0.1.0
    /// recorded an id once per key, so a member may have several.
    pub fn choose_position(&self, entries: &IdEntries, registry: &Registry) -> Option<Position> {
        let matches = entries.iter().filter(|(signer, _)| self.matches_signer(signer, registry));
        Some(matches.map(|&(signer, position)| (signer != self.key.client, position)).min()?.1)
    }
}

impl MemoryIndex {
    /// Adds the entries of a committed block.
    pub fn insert_block(&mut self, block: &LedgerBlock) {
        for entry in block.iter_entries() {
            let RequestKey { client, request_id } = entry.request.get_key();
            let entries = self.entries.entry(request_id).or_insert_with(|| Vec::with_capacity(1));
            entries.push((client, entry.position));
        }
        let inputs = block.entries.iter().map(|it| {
            (it.get_kind() != EntryKind::Rejection)
                .then(|| (it.get_key().request_id, it.get_after()))
        });
        self.link_inputs.insert(block.get_first_position(), inputs.collect());
        self.streams.extend(block.iter_stream_states());
    }
}

impl RequestIndex for MemoryIndex {
    fn find_entries(&self, queries: &[IdQuery]) -> io::Result<Vec<IdEntries>> {
        let entries = queries.iter().map(|query| self.entries.get(&query.key.request_id));
        Ok(entries.map(|entries| entries.cloned().unwrap_or_default()).collect())
    }

    fn find_link_hash(&self, _: RequestId, position: Position) -> io::Result<[u8; 8]> {
        let block = self.link_inputs.range(..=position).next_back();
        let (start, inputs) = block.expect("a look-up returned `position`");
        let link = inputs[(position.0 - start.0) as usize]
            .map(|(id, after)| RequestId::new_link(id, after));
        Ok(link.map_or(RequestId::REJECTION_LINK_HASH, |link| link.get_link_hash()))
    }

    fn find_stream(&self, id: &StreamId) -> io::Result<Option<StreamState>> {
        Ok(self.streams.get(id).copied())
    }
}
