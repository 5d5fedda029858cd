//! The state of the streams (R6). A run holds the state of each stream that some blocks changed, so a
//! stream may be in several runs, and its newest state counts.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::stream::{StreamId, StreamState};

use super::run::{RunKind, RunRecord};
use super::{KeyHasher, Memtable, ReadMode, Run, RunDescriptor, RunDirectory, RunSet};

/// The state stays encoded and padded, so a look-up decodes only one record of its page.
pub(super) type StreamRecord = (StreamId, [u8; StreamState::MAX_BYTES]);

impl RunRecord for StreamRecord {
    const MAX_BYTES: usize = size_of::<StreamId>() + StreamState::MAX_BYTES;
    const KEY_OFFSET: usize = 0;

    fn get_key(&self) -> &[u8] {
        &self.0.0
    }

    fn is_run_relevant(_: &[u8], run: &RunDescriptor, found: &[Self]) -> bool {
        let RunKind::Streams(max_position) = run.kind else { return false };
        found.iter().all(|record| decode_state(record).last_position < max_position)
    }

    fn coalesce_records(self, next: Self) -> Option<Self> {
        (self.0 == next.0)
            .then(|| std::cmp::max_by_key(self, next, |record| decode_state(record).version))
    }
}

impl RunDirectory {
    /// Durably writes the streams of `memtable`, which has at least one, as run `id`.
    pub fn write_streams(&self, id: u64, memtable: &Memtable) -> io::Result<Run> {
        let max_position = memtable.streams.values().map(|state| state.last_position).max();
        let records = memtable.streams.iter().map(|(&id, state)| {
            let mut bytes = [0; StreamState::MAX_BYTES];
            state.serialize(&mut &mut bytes[..]).expect("a state has at most MAX_BYTES");
            (id, bytes)
        });
        self.write_records(id, RunKind::Streams(max_position.unwrap_or_default()), records)
    }

    /// Returns the newest state of each stream in the runs of streams among `runs`.
    pub fn iter_streams(
        &self,
        runs: &[Arc<Run>],
        handle_step: impl FnMut() -> io::Result<()>,
    ) -> io::Result<impl Iterator<Item = io::Result<(StreamId, StreamState)>>> {
        let runs = runs.iter().filter(|run| matches!(run.descriptor.kind, RunKind::Streams(_)));
        let records = self.merge_records::<StreamRecord>(runs, 1, handle_step)?;
        Ok(records.map(|record| record.map(|(_, record)| (record.0, decode_state(&record)))))
    }
}

impl RunSet {
    /// Returns the newest state of each of the streams `ids`.
    pub fn find_streams(
        &self,
        hasher: &KeyHasher,
        ids: &[StreamId],
        mode: ReadMode,
    ) -> io::Result<Vec<Option<StreamState>>> {
        let keys = Vec::from_iter(ids.iter().map(|id| &id.0[..]));
        let choose_newest = |records: Vec<StreamRecord>| {
            records.iter().map(decode_state).max_by_key(|state| state.version)
        };
        Ok(self.find_records(hasher, &keys, mode)?.into_iter().map(choose_newest).collect())
    }
}

fn decode_state((_, bytes): &StreamRecord) -> StreamState {
    StreamState::deserialize(&mut &bytes[..]).expect("its page has this validator's MAC")
}
