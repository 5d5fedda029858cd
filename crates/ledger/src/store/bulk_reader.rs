//! Reads many entries with their proofs. Neighbors share their reads and the upper part of their paths.

use std::io;
use std::sync::Arc;

use itertools::Itertools;
use kiravale_types::merkle::{PathCursor, Subtree};
use kiravale_types::receipt::hash_served_entries;
use kiravale_types::{CertifiedHead, CommitCertificate, Entry, Position, Request};

use super::index::EntryLocation;
use super::layout::new_damage_error;
use super::reader::LedgerReader;
use super::shared::Shared;

/// The entries of one read lie within this many positions, whose locations fill half a page.
const GROUP_POSITION_COUNT: u64 = 64;
/// Copying this many bytes between two entries costs about as much as another read.
const MAX_GAP_BYTES: u64 = 16 << 10;
/// It exceeds the length of any entry, and bounds the memory that an edited location takes.
const MAX_GROUP_BYTES: u64 = 1 << 20;

impl LedgerReader {
    /// Yields the certificates of `positions`, which must increase. Like
    /// [`LedgerReader::read_certificate`] it verifies them, and it ends after an error.
    pub fn iter_certificates<'a>(
        &'a self,
        mut positions: &'a [Position],
        head: &'a Arc<CertifiedHead>,
    ) -> impl Iterator<Item = io::Result<CommitCertificate>> + 'a {
        let shared = &*self.0;
        let mut cursor = PathCursor::new(head.header.entry_count, head.header.tree_root);
        let table_entry_count = shared.state.read().get_table_header().entry_count;
        let mut read_stored_hash = shared.tables.create_hash_reader(table_entry_count);
        let mut certify_entry = move |entry: Entry, leaf_hash| {
            let get_hash = |it: Subtree| match (it.index + 1) << it.level <= table_entry_count {
                true => read_stored_hash(it),
                false => shared.get_subtree_hash(it),
            };
            let path = cursor.build_path(entry.position.0, get_hash)?;
            match cursor.verify_path(leaf_hash, entry.position.0, &path) {
                true => Ok(CommitCertificate::new(entry, path, head.clone())),
                false => Err(report_damage(entry.position, "the entry does not match tree_root")),
            }
        };
        let entry_count = head.header.entry_count.min(self.get_chain_state().header.entry_count);
        let groups = std::iter::from_fn(move || {
            let remaining = std::mem::take(&mut positions);
            let (&Position(first), &last) = remaining.first().zip(remaining.last())?;
            if last.0 >= entry_count {
                let message = format!("position is {last}, expected below {entry_count}");
                return Some(Err(io::Error::new(io::ErrorKind::InvalidInput, message)));
            }
            let result = shared.read_group(remaining).and_then(|entries| {
                let leaf_hashes = hash_served_entries(&entries);
                let pairs = entries.into_iter().zip(leaf_hashes);
                pairs.map(|(entry, leaf_hash)| certify_entry(entry, leaf_hash)).try_collect()
            });
            let result = result.inspect(|group: &Vec<_>| positions = &remaining[group.len()..]);
            let get_offset = || Some(shared.get_locations(first..first + 1).ok()?[0].offset);
            Some(shared.watch_read(result, get_offset))
        });
        groups.flatten_ok()
    }
}

impl Shared {
    /// Reads the unverified entries of a non-empty prefix of `positions`.
    fn read_group(&self, positions: &[Position]) -> io::Result<Vec<Entry>> {
        let first = positions[0];
        let near_count = positions.partition_point(|it| it.0 < first.0 + GROUP_POSITION_COUNT);
        let locations = self.get_locations(first.0..positions[near_count - 1].0 + 1)?;
        let (start_offset, mut length, mut group) = (locations[0].offset, 0, Vec::new());
        for &position in positions {
            let Some(location) = locations.get((position.0 - first.0) as usize) else { break };
            let start = location.offset.wrapping_sub(start_offset);
            if !(length..=length + MAX_GAP_BYTES).contains(&start)
                || start + u64::from(location.length) > MAX_GROUP_BYTES
            {
                break;
            }
            length = start + u64::from(location.length);
            group.push((position, *location, start as usize..length as usize));
        }
        if group.is_empty() {
            return Err(report_damage(first, "invalid entry length"));
        }
        let bytes = self.segments.read_exact(start_offset..start_offset.saturating_add(length))?;
        let parse_entry = |(position, EntryLocation { height, timestamp, .. }, range)| {
            let request = Request::parse(bytes.slice(range));
            let request = request.map_err(|error| report_damage(position, error))?;
            Ok(Entry { position, height, timestamp, request })
        };
        group.into_iter().map(parse_entry).collect()
    }
}

fn report_damage(position: Position, reason: impl std::fmt::Display) -> io::Error {
    new_damage_error(format!("stored ledger is damaged from position {position}: {reason}"))
}
