//! Auditors in `tail` mode. The SDK verifies what they download.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use kiravale_client::{Client, Consortium, EntryRange};
use kiravale_types::{Position, ValidatorIndex};
use serde::Serialize;
use tokio::sync::watch;

use super::Participant;
use super::worker::Workers;
use crate::history::Recorder;
use crate::workload::Topology;

const AUDITORS_PER_THREAD: usize = 2;

/// Auditors that download every new entry.
pub struct TailAuditors {
    workers: Workers,
    progress: Vec<watch::Receiver<AuditorProgress>>,
}

/// How far one auditor has read.
#[derive(Debug, Default, Clone, PartialEq, Serialize)]
pub struct AuditorProgress {
    /// The position after the last entry that it verified.
    pub entry_count: u64,
    /// The number of errors that the SDK returned to it.
    pub error_count: u64,
    /// The last of those errors.
    pub last_error: Option<String>,
}

/// Returns the validator of each of `auditor_count` auditors, spread evenly over the sites and
/// over the validators of each site.
pub fn assign_auditor_validators(topology: &Topology, auditor_count: usize) -> Vec<ValidatorIndex> {
    let validators: Vec<_> = topology.iter_validators().collect();
    let sites: Vec<_> = validators
        .chunk_by(|&first, &second| topology.get_site(first) == topology.get_site(second))
        .collect();
    let assign_validator = |index: usize| {
        let site = sites[index % sites.len()];
        site[index / sites.len() % site.len()]
    };
    (0..auditor_count).map(assign_validator).collect()
}

impl TailAuditors {
    /// Starts one auditor per element of `auditors`, at position `start`.
    pub fn start(
        consortium: &Arc<Consortium>,
        auditors: &[Participant],
        recorder: &Recorder,
        start: Position,
    ) -> Result<Self> {
        let workers = Workers::start("auditor", auditors.len().div_ceil(AUDITORS_PER_THREAD))?;
        let mut progress = Vec::new();
        for (index, auditor) in auditors.iter().enumerate() {
            let _runtime_guard = workers.get_handle(index).enter();
            let client = auditor.create_client(consortium)?;
            let (sender, receiver) =
                watch::channel(AuditorProgress { entry_count: start.0, ..Default::default() });
            tokio::spawn(follow_ledger(client, index as u32, start, recorder.clone(), sender));
            progress.push(receiver);
        }
        Ok(Self { workers, progress })
    }

    /// Waits up to `timeout` until every auditor has read `entry_count` entries, and stops them.
    pub async fn stop(mut self, entry_count: u64, timeout: Duration) -> Vec<AuditorProgress> {
        let wait_for_all = async {
            for receiver in &mut self.progress {
                _ = receiver.wait_for(|progress| progress.entry_count >= entry_count).await;
            }
        };
        _ = tokio::time::timeout(timeout, wait_for_all).await;
        self.workers.stop().await;
        self.progress.iter().map(|receiver| receiver.borrow().clone()).collect()
    }
}

async fn follow_ledger(
    client: Client,
    auditor_index: u32,
    start: Position,
    recorder: Recorder,
    progress: watch::Sender<AuditorProgress>,
) {
    let mut ranges = client.follow(Some(start));
    while let Some(result) = ranges.next().await {
        match result {
            Ok(EntryRange { entries, head }) => {
                recorder.record_read(auditor_index, &entries, head.as_ref());
                progress.send_modify(|progress| progress.entry_count += entries.len() as u64);
            }
            Err(error) => progress.send_modify(|progress| {
                progress.error_count += 1;
                progress.last_error = Some(error.to_string());
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    #[test]
    fn spreads_auditors_over_sites_and_then_validators() {
        let validators = assign_auditor_validators(&Workload::build_example().topology, 7);
        assert_eq!(validators, [0, 3, 6, 1, 4, 6, 2].map(ValidatorIndex));
    }
}
