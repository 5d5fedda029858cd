//! The state of the streams (R6). A run holds the state of each stream that some blocks changed, so a
//! stream may be in several runs, and its newest state counts.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::Position;
use kiravale_types::stream::{StreamId, StreamState};

use super::run::{RunKind, RunRecord};
use super::{KeyHasher, Memtable, Run, RunDirectory};

/// The state stays encoded and padded, so a look-up decodes only one record of its page.
pub(super) type StreamRecord = (StreamId, [u8; StreamState::MAX_BYTES]);

impl RunRecord for StreamRecord {
    const MAX_BYTES: usize = size_of::<StreamId>() + StreamState::MAX_BYTES;

    fn get_key(&self) -> &[u8] {
        &self.0.0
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

/// Returns the newest state of the stream `id` in `runs`, which are sorted by kind.
pub fn search_stream_runs(
    runs: &[Arc<Run>],
    hasher: &KeyHasher,
    id: &StreamId,
) -> io::Result<Option<StreamState>> {
    let (hash, mut records) = (hasher.hash_bytes(&id.0), Vec::<StreamRecord>::new());
    for run in runs.iter().rev() {
        let may_be_newer =
            |max: Position| records.iter().all(|it| decode_state(it).last_position < max);
        match run.descriptor.kind {
            RunKind::Streams(max_position) if may_be_newer(max_position) => {
                run.find_records(&id.0, hash, hasher, &mut records)?
            }
            _ => break,
        }
    }
    Ok(records.iter().map(decode_state).max_by_key(|state| state.version))
}

fn decode_state((_, bytes): &StreamRecord) -> StreamState {
    StreamState::deserialize(&mut &bytes[..]).expect("its page has this validator's MAC")
}
