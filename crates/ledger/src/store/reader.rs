//! Reads of entries, proofs and request outcomes.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use kiravale_types::merkle::PathBuilder;
use kiravale_types::receipt::hash_served_entries;
use kiravale_types::stream::{StreamId, StreamState};
use kiravale_types::{
    CertifiedHead, ChainState, CommitCertificate, Digest, Entry, Header, Position, Request,
    RequestId, RequestKey, merkle,
};

use super::index::{EntryLocation, ReadMode};
use super::layout::new_damage_error;
use super::lookups::Answers;
use super::shared::Shared;
use crate::file_system::run_with_cached_reads;
use crate::{IdEntries, IdQuery, RequestIndex};

/// The size of a request with no `after`, `trade_id` or payload.
pub const MIN_ENTRY_BYTES: u64 = 192;
/// Bounds the memory of one read.
const MAX_READ_BYTES: u64 = 16 << 20;

/// Reads a ledger from any thread. Recent entries and their proofs come from memory; older ones
/// block on the disk, and are checked against the head's root before they are returned (T3). A
/// read that finds damage fails, and directs [`crate::LedgerChecker::check_changes`] to it.
///
/// Each `head` argument must be a head that this ledger has reached.
#[derive(Debug, Clone)]
pub struct LedgerReader(pub(super) Arc<Shared>);

/// Consecutive entries with their proof under one head.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct EntryRange {
    /// The entries.
    pub entries: Vec<Entry>,
    /// The hashes of the subtrees of [`merkle::split_range`] over the entries, for a receipt.
    pub subtree_hashes: Vec<Digest>,
    /// The result of [`merkle::build_range_proof`].
    pub proof: Vec<Digest>,
}

/// Admits the first entry, and further ones up to a total size.
struct ByteBudget {
    remaining_bytes: u64,
    is_first: bool,
}

impl LedgerReader {
    /// Returns the certificate of the last block, or `None` at height 0.
    pub fn get_head(&self) -> Option<Arc<CertifiedHead>> {
        self.0.state.read().head.as_ref().map(|stored| stored.head.clone())
    }

    /// Returns the state after the last block. It is at least as recent as any head read before.
    pub fn get_chain_state(&self) -> Arc<ChainState> {
        self.0.state.read().chain_state.clone()
    }

    /// Returns the length of the block stream, which is the same on every validator at one height.
    pub fn get_byte_count(&self) -> u64 {
        self.0.get_byte_count()
    }

    /// Returns the entry at `position` with its proof under `head`, or `None` if `head` does not
    /// cover it.
    pub fn read_certificate(
        &self,
        position: Position,
        head: &Arc<CertifiedHead>,
    ) -> io::Result<Option<CommitCertificate>> {
        if let Some(certificate) =
            self.build_cached_certificate(position, head, &mut PathBuilder::default())
        {
            return Ok(Some(certificate));
        }
        let Some(positions) = self.clamp_range(position, 1, &head.header)? else { return Ok(None) };
        let read_certificate = || {
            let (mut entries, _) = self.read_entries(positions, 0)?;
            let (leaf_count, get_hash) =
                (head.header.entry_count, |it| self.0.get_subtree_hash(it));
            let path = merkle::build_inclusion_proof(position.0, leaf_count, get_hash)?;
            let certificate = CommitCertificate::new(entries.remove(0), path, head.clone());
            let result = certificate.entry.request.verify_payload().map_err(Into::into);
            let result = result.and_then(|()| certificate.verify_inclusion());
            result.map_err(|error| report_damage(position.0, error))?;
            Ok(Some(certificate))
        };
        self.watch_read(position.0, read_certificate())
    }

    /// Like [`LedgerReader::read_certificate`], but it fails with [`io::ErrorKind::WouldBlock`] instead of
    /// waiting for the disk.
    pub fn try_read_certificate(
        &self,
        position: Position,
        head: &Arc<CertifiedHead>,
    ) -> io::Result<Option<CommitCertificate>> {
        run_with_cached_reads(|| self.read_certificate(position, head))
    }

    /// Returns at most `max_count` entries from `start`, whose requests total at most `max_bytes`
    /// and 16 MiB, but at least one. The result is empty if `head` does not cover `start`.
    pub fn read_range(
        &self,
        start: Position,
        max_count: u64,
        max_bytes: u64,
        head: &Header,
    ) -> io::Result<EntryRange> {
        let max_bytes = max_bytes.min(MAX_READ_BYTES);
        let max_count = max_count.min(max_bytes / MIN_ENTRY_BYTES).max(1);
        let Some(positions) = self.clamp_range(start, max_count, head)? else {
            return Ok(EntryRange::default());
        };
        let read_range = || {
            let (entries, is_cached) = self.read_entries(positions, max_bytes)?;
            let (end, leaf_count) = (start.0 + entries.len() as u64, head.entry_count);
            let get_hash = |subtree| self.0.get_subtree_hash(subtree);
            let proof = merkle::build_range_proof(start.0, end, leaf_count, get_hash)?;
            let subtree_hashes = match is_cached {
                true => {
                    merkle::split_range(start.0, end).map(get_hash).collect::<io::Result<_>>()?
                }
                false => merkle::hash_subtrees(&hash_served_entries(&entries), start.0),
            };
            let root = &head.tree_root;
            if !merkle::verify_subtrees(start.0..end, &subtree_hashes, &proof, leaf_count, root) {
                let reason = format!("the entries before position {end} do not match tree_root");
                return Err(report_damage(start.0, reason));
            }
            Ok(EntryRange { entries, subtree_hashes, proof })
        };
        self.watch_read(start.0, read_range())
    }

    /// Returns the position of `key` among the entries that `head` covers, as the index states it.
    /// Another client key of the same member may have signed that entry (R2).
    pub fn find_request(&self, key: &RequestKey, head: &Header) -> io::Result<Option<Position>> {
        self.check_reached(head)?;
        let registry = &self.get_chain_state().registry;
        let position = self.find_position(IdQuery::new(*key, registry), registry)?;
        Ok(position.filter(|position| position.0 < head.entry_count))
    }

    /// Returns the certificate of the request with `key`, or `None` if `head` covers none.
    pub fn read_outcome(
        &self,
        key: &RequestKey,
        head: &Arc<CertifiedHead>,
    ) -> io::Result<Option<CommitCertificate>> {
        let position = self.find_request(key, &head.header)?;
        let certificate = position.map(|position| self.read_certificate(position, head));
        let Some(certificate) = certificate.transpose()?.flatten() else {
            return self.0.check_usable().map(|()| None);
        };
        if !self
            .get_chain_state()
            .registry
            .is_same_request(key, &certificate.entry.request.get_key())
        {
            let error = report_damage(certificate.entry.position.0, "it has another request id");
            return self.0.check_derived(Err(error));
        }
        Ok(Some(certificate))
    }

    /// Returns `None` unless `head` covers `position`, and the entry and its proof are in memory. It
    /// takes the lock once, because every reply to a submission passes here. `path_builder` must serve
    /// only this ledger.
    pub fn build_cached_certificate(
        &self,
        position: Position,
        head: &Arc<CertifiedHead>,
        path_builder: &mut PathBuilder,
    ) -> Option<CommitCertificate> {
        let (state, leaf_count) = (self.0.state.read(), head.header.entry_count);
        if position.0 >= leaf_count || !state.has_proof_in_memory(position) {
            return None;
        }
        let cache = &state.cache;
        let index =
            cache.partition_point(|(block, _)| block.get_header().entry_count <= position.0);
        let entry = cache.get(index)?.0.iter_entries_from(position).next();
        let entry = entry.filter(|entry| entry.position == position)?;
        let get_hash = |subtree| state.get_subtree_hash(subtree).ok_or(());
        let path = path_builder.build_path(position.0, leaf_count, get_hash).ok()?;
        Some(CommitCertificate::new(entry, path, head.clone()))
    }

    /// Passes on the result of a read at `position`, and reports damage to the scrubber.
    fn watch_read<T>(&self, position: u64, result: io::Result<T>) -> io::Result<T> {
        let get_offset = || Some(self.0.get_locations(position..position + 1).ok()?[0].offset);
        self.0.watch_read(result, get_offset)
    }

    fn check_reached(&self, head: &Header) -> io::Result<()> {
        let entry_count =
            self.0.state.read().head.as_ref().map_or(0, |own| own.head.header.entry_count);
        if head.entry_count > entry_count {
            let message =
                format!("head has {} entries, but the ledger has {entry_count}", head.entry_count);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        Ok(())
    }

    fn clamp_range(
        &self,
        start: Position,
        count: u64,
        head: &Header,
    ) -> io::Result<Option<Range<u64>>> {
        self.check_reached(head)?;
        let positions = start.0..start.0.saturating_add(count).min(head.entry_count);
        Ok((!positions.is_empty()).then_some(positions))
    }

    /// Returns a non-empty prefix of `positions`, and whether it came from the cache.
    fn read_entries(
        &self,
        positions: Range<u64>,
        max_bytes: u64,
    ) -> io::Result<(Vec<Entry>, bool)> {
        match self.read_cached_entries(&positions, max_bytes) {
            Some(entries) => Ok((entries, true)),
            None => Ok((self.read_stored_entries(positions, max_bytes)?, false)),
        }
    }

    fn read_cached_entries(&self, positions: &Range<u64>, max_bytes: u64) -> Option<Vec<Entry>> {
        let state = self.0.state.read();
        let cache = &state.cache;
        if positions.start < cache.front()?.0.get_first_position().0 {
            return None;
        }
        let first =
            cache.partition_point(|(block, _)| block.get_header().entry_count <= positions.start);
        let blocks = cache.range(first..).map(|(block, _)| block);
        let blocks = blocks.take_while(|block| block.get_first_position().0 < positions.end);
        let blocks: Vec<_> = blocks.cloned().collect();
        drop(state);
        let mut budget = ByteBudget::new(max_bytes);
        let entries =
            blocks.iter().flat_map(|block| block.iter_entries_from(Position(positions.start)));
        let entries = entries.take((positions.end - positions.start) as usize);
        Some(
            entries
                .take_while(|entry| budget.admit_entry(entry.request.as_bytes().len() as u64))
                .collect(),
        )
    }

    fn read_stored_entries(&self, positions: Range<u64>, max_bytes: u64) -> io::Result<Vec<Entry>> {
        let table_entry_count = self.0.state.read().get_table_header().entry_count;
        if positions.start < table_entry_count {
            self.0.tables.prefetch_proof(positions.start, table_entry_count);
        }
        let mut locations = Vec::new();
        while let start = positions.start + locations.len() as u64
            && start < positions.end
        {
            locations.append(&mut self.0.get_locations(start..positions.end)?);
        }
        let first_offset = locations[0].offset;
        let get_end = |location: &EntryLocation| {
            location.offset.saturating_add(location.length.into()).wrapping_sub(first_offset)
        };
        let mut budget = ByteBudget::new(max_bytes);
        // Headers and empty blocks lie between the entries, so the span has its own limit.
        let is_admitted = |location: &&EntryLocation| {
            budget.admit_entry(location.length.into()) && get_end(location) <= 2 * MAX_READ_BYTES
        };
        let count = locations.iter().take_while(is_admitted).count();
        let span = locations[..count].iter().map(get_end).max();
        let span = span.ok_or_else(|| report_damage(positions.start, "invalid entry length"))?;
        let bytes = self.0.segments.read_exact(first_offset..first_offset.saturating_add(span))?;
        let parse_entry = |(position, location): (u64, &EntryLocation)| {
            let end = (get_end(location) as usize).min(bytes.len());
            let request =
                Request::parse(bytes.slice(end.saturating_sub(location.length as usize)..end))
                    .map_err(|error| report_damage(position, error))?;
            let EntryLocation { height, timestamp, .. } = *location;
            Ok(Entry { position: Position(position), height, timestamp, request })
        };
        positions.zip(&locations[..count]).map(parse_entry).collect()
    }
}

impl RequestIndex for LedgerReader {
    fn find_entries(&self, queries: &[IdQuery]) -> io::Result<Vec<IdEntries>> {
        let records = self.0.find_id_records(queries, &Answers::default(), ReadMode::Blocking)?;
        self.0.resolve_clients(records)
    }

    fn find_stream(&self, id: &StreamId) -> io::Result<Option<StreamState>> {
        Ok(self.0.find_streams(&[*id], &Answers::default(), ReadMode::Blocking)?[0])
    }

    fn find_link_hash(&self, request_id: RequestId, position: Position) -> io::Result<[u8; 8]> {
        self.0.find_link_hash(request_id, position)
    }
}

impl ByteBudget {
    fn new(max_bytes: u64) -> Self {
        Self { remaining_bytes: max_bytes, is_first: true }
    }

    fn admit_entry(&mut self, byte_count: u64) -> bool {
        let is_admitted = std::mem::take(&mut self.is_first) || byte_count <= self.remaining_bytes;
        self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
        is_admitted
    }
}

fn report_damage(position: u64, reason: impl std::fmt::Display) -> io::Error {
    new_damage_error(format!("stored ledger is damaged from position {position}: {reason}"))
}
