//! The damage that a validator has found in its files and not yet reported (T3).

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use kiravale_types::governance::DamageRecord;
use kiravale_types::{Position, Timestamp};
use parking_lot::Mutex;

use crate::Disk;

/// Clones share it, so it can outlive a ledger that the damage has stopped.
#[derive(Default, Clone)]
pub struct DamageLog {
    state: Arc<Mutex<State>>,
    store_record: Option<Arc<dyn Fn(DamageRecord) + Send + Sync>>,
    /// See [`DamageLog::bind_to_disk`].
    disks: Vec<Disk>,
}

#[derive(Debug, Default)]
struct State {
    unreported: Option<DamageRecord>,
    finding_count: u64,
}

impl DamageLog {
    /// Returns a log that passes each finding to `store_record`, instead of keeping it for
    /// [`DamageLog::take_record`]. The repair that removes the signs of the damage waits for that call.
    pub fn with_handler(store_record: impl Fn(DamageRecord) + Send + Sync + 'static) -> Self {
        Self { store_record: Some(Arc::new(store_record)), ..Self::default() }
    }

    /// Returns a clone that also ignores each finding while a directory of `disk` is replaced. That is an
    /// outage, in which nothing is repaired, so the checks find any real damage again.
    pub fn bind_to_disk(mut self, disk: Disk) -> Self {
        self.disks.push(disk);
        self
    }

    /// Records that the file at `path` was not what the validator had written.
    pub fn record_file(&self, path: &Path) {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        self.add_finding(vec![name.into_owned()], None);
    }

    /// Records that the stored blocks, certificates or tables of `positions` were damaged.
    pub fn record_positions(&self, positions: &Range<Position>) {
        self.add_finding(Vec::new(), Some(positions.start.0..positions.end.0));
    }

    /// Returns the number of findings since the log was created.
    pub fn get_finding_count(&self) -> u64 {
        self.state.lock().finding_count
    }

    /// Returns the findings since the last call, as one record.
    pub fn take_record(&self) -> Option<DamageRecord> {
        self.state.lock().unreported.take()
    }

    fn add_finding(&self, files: Vec<String>, positions: Option<Range<u64>>) {
        if self.disks.iter().any(|disk| disk.check_directories().is_err()) {
            return;
        }
        let (found_at, positions) = (Timestamp::read_system_clock(), positions.map(Into::into));
        let record = DamageRecord { found_at, files, positions };
        self.state.lock().finding_count += 1;
        match &self.store_record {
            Some(store_record) => store_record(record),
            None => record.merge_into(&mut self.state.lock().unreported),
        }
    }
}

impl std::fmt::Debug for DamageLog {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("DamageLog").field(&self.state).finish_non_exhaustive()
    }
}
