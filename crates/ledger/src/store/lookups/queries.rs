//! Look-ups that span the memtables and the runs, on the calling thread.

use std::io;
use std::sync::Arc;

use ahash::AHashMap;
use kiravale_types::governance::RegistryIndex;
use kiravale_types::stream::{StreamId, StreamState};
use kiravale_types::{Position, RequestId};

use crate::store::index::{IndexKey, Memtable, ReadMode, RequestRecord};
use crate::store::layout::new_damage_error;
use crate::store::shared::{Shared, State};
use crate::{IdEntries, IdQuery};

/// The results of earlier look-ups. Each covers at least the first `entry_count` entries.
///
/// Those entries are committed, and a merge or a new key changes no run's content, so a result stays true
/// of them. It is *current* while the memtables hold all later entries: then the two together cover the
/// whole ledger.
#[derive(Debug, Default)]
pub struct Answers {
    pub entry_count: u64,
    /// By [`IdQuery::member`] too, because a result may lack the entries of other members.
    pub ids: AHashMap<(RequestId, Option<RegistryIndex>), Vec<RequestRecord>>,
    pub streams: AHashMap<StreamId, Option<StreamState>>,
}

impl State {
    pub fn get_entry_count(&self) -> u64 {
        self.chain_state.header.entry_count
    }

    /// Returns whether the memtables hold every entry after the first `entry_count`. If that was the
    /// ledger's length, it stays true for at least one checkpoint interval.
    pub fn has_entries_after(&self, entry_count: u64) -> bool {
        self.has_proof_in_memory(Position(entry_count))
    }

    /// Returns the predecessor of the active memtable, if it has an entry after the first `entry_count`.
    fn find_previous_memtable(&self, entry_count: u64) -> Option<&Arc<Memtable>> {
        let is_needed = entry_count < self.active.records.parent.entry_count;
        self.frozen.as_ref().or(self.flushed.as_ref()).filter(|_| is_needed)
    }
}

impl Shared {
    /// Returns the records that [`crate::RequestIndex::find_entries`] requires, maybe some twice. The
    /// runs are not searched for an id with a current result in `answers`.
    pub fn find_id_records(
        &self,
        queries: &[IdQuery],
        answers: &Answers,
        mode: ReadMode,
    ) -> io::Result<Vec<Vec<RequestRecord>>> {
        let ids: Vec<_> = queries.iter().map(|query| query.key.request_id).collect();
        let state = self.state.read();
        let mut records = state.active.find_records(&ids);
        let is_old = |&index: &usize| state.member_bounds.may_contain(&queries[index]);
        let old_indexes: Vec<_> = (0..queries.len()).filter(is_old).collect();
        let (frozen, runs) = (state.frozen.clone(), state.runs.clone());
        let is_current = state.has_entries_after(answers.entry_count);
        let previous = state.find_previous_memtable(answers.entry_count).cloned();
        drop(state);
        let mut unanswered_indexes = Vec::new();
        for index in old_indexes {
            let (id, member) = (ids[index], queries[index].member);
            let answer = answers.ids.get(&(id, member)).filter(|_| is_current);
            let memtable = if answer.is_some() { &previous } else { &frozen };
            if let Some(memtable) = memtable.as_ref().filter(|it| it.contains_id(&id)) {
                records[index].append(&mut memtable.find_records(&[id])[0]);
            }
            match answer {
                Some(answer) => records[index].extend(answer),
                None if runs.may_contain_id(&id) => unanswered_indexes.push(index),
                None => {}
            }
        }
        let ids = Vec::from_iter(unanswered_indexes.iter().map(|&index| ids[index]));
        let stored = self.check_derived(runs.find_ids(&self.run_directory.hasher, &ids, mode))?;
        for (index, mut stored) in unanswered_indexes.into_iter().zip(stored) {
            records[index].append(&mut stored);
        }
        Ok(records)
    }

    /// Replaces the client numbers in a result of [`Shared::find_id_records`] by their keys.
    pub fn resolve_clients(&self, records: Vec<Vec<RequestRecord>>) -> io::Result<Vec<IdEntries>> {
        let state = self.state.read();
        let get_entry = |(IndexKey { client_number: number, .. }, position)| {
            let record = state.clients.get_records().get(number as usize);
            let build_error = || new_damage_error(format!("the index has no client {number}"));
            Ok((record.ok_or_else(build_error)?.0, position))
        };
        let entries =
            records.into_iter().map(|it| it.into_iter().map(get_entry).collect()).collect();
        drop(state);
        self.check_derived(entries)
    }

    /// Returns the result of [`crate::RequestIndex::find_stream`] for each of `ids`. The runs are not
    /// searched for a stream with a current result in `answers`.
    pub fn find_streams(
        &self,
        ids: &[StreamId],
        answers: &Answers,
        mode: ReadMode,
    ) -> io::Result<Vec<Option<StreamState>>> {
        let state = self.state.read();
        let is_current = state.has_entries_after(answers.entry_count);
        let previous = state.find_previous_memtable(answers.entry_count);
        let mut unanswered_indexes = Vec::new();
        let find_in_memory = |(index, id)| {
            let answer = answers.streams.get(id).filter(|_| is_current);
            let memtable = if answer.is_some() { previous } else { state.frozen.as_ref() };
            let recent = state.active.streams.get(id).or_else(|| memtable?.streams.get(id));
            if recent.is_none() && answer.is_none() {
                unanswered_indexes.push(index);
            }
            recent.copied().or(answer.copied().flatten())
        };
        let mut states: Vec<_> = ids.iter().enumerate().map(find_in_memory).collect();
        if unanswered_indexes.is_empty() {
            return Ok(states);
        }
        let runs = state.runs.clone();
        drop(state);
        let ids = Vec::from_iter(unanswered_indexes.iter().map(|&index| ids[index]));
        let stored = runs.find_streams(&self.run_directory.hasher, &ids, mode);
        for (index, stored) in unanswered_indexes.into_iter().zip(self.check_derived(stored)?) {
            states[index] = stored;
        }
        Ok(states)
    }

    /// See [`crate::RequestIndex::find_link_hash`].
    pub fn find_link_hash(&self, request_id: RequestId, position: Position) -> io::Result<[u8; 8]> {
        let state = self.state.read();
        if let Some(key) = state.search_memtables(|table| table.get_key(position)) {
            return Ok(key.link_hash);
        }
        let runs = state.runs.clone();
        drop(state);
        let records = runs.find_ids(&self.run_directory.hasher, &[request_id], ReadMode::Blocking);
        self.check_derived(records.and_then(|records| {
            let record = records[0].iter().find(|record| record.1 == position);
            let build_error = || new_damage_error(format!("the index has no position {position}"));
            record.map(|(key, _)| key.link_hash).ok_or_else(build_error)
        }))
    }
}
