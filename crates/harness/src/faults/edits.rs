//! `edit_history`: the edit of a validator's files, the first read of it, and its repair.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::future::try_join_all;
use kiravale_client::{Client, ClientConfig};
use kiravale_ledger::{EditKind, HistoryEdit, LedgerScanner, edit_history};
use kiravale_node::DataDirectory;
use kiravale_types::{Committee, Position, ValidatorIndex};

use super::{ActiveFault, Injector, run_for_each, sleep_until};
use crate::bench::PROGRESS_TIMEOUT;
use crate::workload::{self, FaultKind};

const DEFAULT_INDEX_FRACTION: f64 = 0.5;
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const SCAN_INTERVAL: Duration = Duration::from_secs(1);

impl Injector<'_> {
    /// Edits the ledgers of the targets. Their repair is their own task.
    pub(super) async fn hold_edit(&self, active: &ActiveFault<'_>) -> Result<()> {
        let FaultKind::EditHistory {
            edit,
            record_count,
            index_fraction,
            recompute_hashes,
            while_stopped,
            first_read_after_s,
        } = active.fault.kind
        else {
            bail!("{} is no edit", active.fault.kind.get_name());
        };
        let edit = HistoryEdit {
            kind: convert_edit_kind(edit),
            record_count: record_count.unwrap_or(1),
            index_fraction: index_fraction.map_or(DEFAULT_INDEX_FRACTION, |fraction| fraction.0),
            recomputes_hashes: recompute_hashes,
        };
        let (environment, targets) = (self.setup.environment, &active.targets);
        if while_stopped {
            environment.stop_validators(targets).await?;
        }
        let create_job = |validator| {
            let (path, committee) = self.get_ledger(validator);
            move || edit_history(&path, &committee, &edit)
        };
        let edited_ranges = run_for_each(targets, create_job).await;
        if while_stopped {
            targets.iter().try_for_each(|&target| environment.restart_validator(target))?;
        }
        let reads = targets.iter().zip(edited_ranges?);
        if let Some(delay) = first_read_after_s {
            sleep_until(self.end.min(Instant::now() + delay.0)).await;
            try_join_all(reads.map(|(&target, range)| self.read_edited_range(target, range)))
                .await?;
        }
        sleep_until(active.end).await;
        Ok(())
    }

    /// From the end of the run, waits until the files of `validator` hold certified history again.
    pub(super) async fn wait_for_repair(&self, validator: ValidatorIndex) -> Result<()> {
        sleep_until(self.end).await;
        let (mut progress_bytes, mut progress_time) = (0, Instant::now());
        loop {
            let (path, committee) = self.get_ledger(validator);
            let scan_ledger = move || -> Result<_> {
                let mut scanner = LedgerScanner::open(&path, committee)?;
                Ok((scanner.find_map(Result::err), scanner.get_verified_bytes()))
            };
            let (Some(error), byte_count) = tokio::task::spawn_blocking(scan_ledger).await?? else {
                return Ok(());
            };
            if byte_count > progress_bytes {
                (progress_bytes, progress_time) = (byte_count, Instant::now());
            } else if progress_time.elapsed() > PROGRESS_TIMEOUT {
                let error = format!("validator {validator} did not repair its ledger: {error}");
                self.log.lock().errors.push(error);
                return Ok(());
            }
            tokio::time::sleep(SCAN_INTERVAL).await;
        }
    }

    /// The SDK verifies the response, and submits evidence of a false one. A refusal is expected.
    async fn read_edited_range(
        &self,
        validator: ValidatorIndex,
        range: Range<Position>,
    ) -> Result<()> {
        let cluster = self.setup.environment.get_cluster();
        let key = Arc::new(cluster.get_directory().get_monitor_key().clone());
        let connector = self.setup.environment.create_connector(validator, None);
        let config = ClientConfig { connector, ..ClientConfig::default() };
        let client = Client::new(cluster.get_consortium().clone(), key, config)?;
        let (reader, count) = (client.select_validator(validator), range.end.0 - range.start.0);
        let read = reader.read_range(range.start, count.try_into().unwrap_or(u32::MAX));
        if let Ok(Ok(range)) = tokio::time::timeout(READ_TIMEOUT, read).await {
            let auditor_index = self.setup.workload.auditors.count as u32;
            self.setup.recorder.record_read(auditor_index, &range.entries, range.head.as_ref());
        }
        Ok(())
    }

    fn get_ledger(&self, validator: ValidatorIndex) -> (PathBuf, Arc<Committee>) {
        let genesis = self.setup.environment.get_cluster().get_directory().get_genesis();
        let path = self.get_data_directory(validator).join(DataDirectory::LEDGER_DIRECTORY);
        (path, Arc::new(Committee::new(genesis)))
    }
}

pub(crate) fn convert_edit_kind(edit: workload::HistoryEdit) -> EditKind {
    match edit {
        workload::HistoryEdit::ModifyPayload => EditKind::ModifyPayload,
        workload::HistoryEdit::SwapRecords => EditKind::SwapRecords,
        workload::HistoryEdit::DeleteRecords => EditKind::DeleteRecords,
        workload::HistoryEdit::TruncateSuffix => EditKind::TruncateSuffix,
    }
}
