//! Stores the damage that a validator has found in a file, until the ledger records it (T3).

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use kiravale_ledger::{DamageLog, Disk, read_from_device};
use kiravale_types::Timestamp;
use kiravale_types::encoding::{format_json, parse_json};
use kiravale_types::governance::DamageRecord;
use kiravale_types::text_file::MAX_TEXT_FILE_BYTES;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "damage.json";
const VERSION: u8 = 1;
/// A record waits for this long without a finding, so that it holds all those of one edit.
pub(crate) const QUIET_INTERVAL: Duration = Duration::from_secs(2);

/// It outlives disk failures.
pub(crate) struct DamageReporter {
    pub log: DamageLog,
    pub file: Arc<HistoryFile>,
}

pub(crate) struct HistoryFile {
    disk: Disk,
    path: PathBuf,
    pub history: Mutex<DamageHistory>,
    /// The content of the file. Held while it is written.
    stored_history: Mutex<DamageHistory>,
}

/// The content of the file. It holds only notices, so no answer or vote depends on it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct DamageHistory {
    version: u8,
    /// The newest findings.
    pub last: Option<DamageRecord>,
    /// The findings that the ledger does not have yet.
    pub unrecorded: Option<DamageRecord>,
}

impl DamageHistory {
    const EMPTY: Self = Self { version: VERSION, last: None, unrecorded: None };

    pub fn read_file(data_directory: &Path) -> anyhow::Result<Self> {
        let path = data_directory.join(FILE_NAME);
        if !path.try_exists()? {
            return Ok(Self::EMPTY);
        }
        let read_history = || -> anyhow::Result<Self> {
            let bytes = read_from_device(&path, 0..MAX_TEXT_FILE_BYTES as u64)?;
            Ok(parse_json(str::from_utf8(&bytes)?)?)
        };
        let history = read_history().with_context(|| format!("cannot read {path:?}"))?;
        let is_valid =
            history.version == VERSION && history.unrecorded.iter().all(DamageRecord::is_valid);
        anyhow::ensure!(is_valid, "{path:?} is not a valid file of version {VERSION}");
        Ok(history)
    }
}

impl DamageReporter {
    /// Fails if the disk cannot read the file at present.
    pub fn open(disk: Disk, data_directory: &Path) -> anyhow::Result<Self> {
        let is_outage = |error: &io::Error| error.kind() != io::ErrorKind::PermissionDenied;
        let (history, damage) = match DamageHistory::read_file(data_directory) {
            Ok(history) => (history, None),
            Err(error) if error.downcast_ref().is_some_and(is_outage) => return Err(error),
            Err(error) => (DamageHistory::EMPTY, Some(error)),
        };
        let file = Arc::new(HistoryFile {
            disk,
            path: data_directory.join(FILE_NAME),
            stored_history: history.clone().into(),
            history: history.into(),
        });
        let log = DamageLog::with_handler({
            let file = file.clone();
            move |record| file.add_record(record)
        })
        .bind_to_disk(file.disk.clone());
        if let Some(error) = damage {
            tracing::error!(error = format!("{error:#}"), "replacing a damaged file");
            log.record_file(&file.path);
        }
        Ok(Self { log, file })
    }

    /// Returns when the validator last found damage, in this process or an earlier one.
    pub fn get_last_time(&self) -> Option<Timestamp> {
        self.file.history.lock().last.as_ref().map(|record| record.found_at)
    }
}

impl HistoryFile {
    /// Stores `record` before the caller repairs the damage. After an error the next poll stores it.
    fn add_record(&self, record: DamageRecord) {
        let mut history = self.history.lock();
        // The findings of one edit follow one another closely.
        history.last.take_if(|last| record.found_at.duration_since(last.found_at) > QUIET_INTERVAL);
        record.clone().merge_into(&mut history.last);
        record.merge_into(&mut history.unrecorded);
        drop(history);
        self.store_or_log_error();
    }

    fn store_or_log_error(&self) {
        if let Err(error) = self.store_history() {
            tracing::error!(%error, path = ?self.path, "cannot store the findings");
        }
    }

    pub fn store_history(&self) -> io::Result<()> {
        let mut stored = self.stored_history.lock();
        let history = self.history.lock().clone();
        if history != *stored {
            self.disk.replace_file(&self.path, format_json(&history).as_bytes())?;
            *stored = history;
        }
        Ok(())
    }
}

impl Drop for DamageReporter {
    fn drop(&mut self) {
        self.file.store_or_log_error();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finding_is_stored_without_a_running_instance_or_a_drop() {
        let directory = tempfile::tempdir().unwrap();
        let reporter = DamageReporter::open(Disk::default(), directory.path()).unwrap();
        reporter.log.record_file(Path::new("index"));
        let history = DamageHistory::read_file(directory.path()).unwrap();
        assert_eq!(history.unrecorded.unwrap().files, ["index"]);
    }
}
