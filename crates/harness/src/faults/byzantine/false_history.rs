//! The behaviors `serve_false_history` and `split_view`.

use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use futures::future::join_all;
use kiravale_client::Client;
use kiravale_node::{FalseHistorySettings, FaultSettings};
use kiravale_types::{Position, PublicKey, ValidatorIndex};

use crate::faults::kinds::build_settings_effect;
use crate::faults::{ActiveFault, FaultSetup, Injector};
use crate::history::{DivergentResponse, Time};
use crate::load::{Auditor, Participant, assign_auditor_validators};

const LOG_FILE: &str = "false-responses.log";
const READ_INTERVAL: Duration = Duration::from_millis(250);
const READ_ENTRY_COUNT: u32 = 16;

impl Injector<'_> {
    /// Every reader gets a history that diverges at `index_fraction` of the present ledger.
    pub(super) async fn hold_false_history(
        &self,
        active: &ActiveFault<'_>,
        index_fraction: f64,
    ) -> Result<()> {
        let start = Position((self.get_entry_count() as f64 * index_fraction) as u64);
        self.hold_divergence(active, start, None).await
    }

    /// Only `auditor_count` auditors get a false history: first those whose validator is a target.
    /// Each also reads from every target, as one that compares validators does.
    pub(super) async fn hold_split_view(
        &self,
        active: &ActiveFault<'_>,
        auditor_count: usize,
    ) -> Result<()> {
        let FaultSetup { workload, environment, recorder, .. } = self.setup;
        let cluster = environment.get_cluster();
        let homes = assign_auditor_validators(workload, workload.auditors.count);
        let mut indexes: Vec<_> = (0..homes.len()).collect();
        indexes.sort_by_key(|&index| !active.targets.contains(&homes[index]));
        let (mut keys, mut readers) = (Vec::new(), Vec::new());
        for &index in &indexes[..auditor_count] {
            let (key, home) =
                (cluster.get_directory().get_auditor_keys()[index].clone(), homes[index]);
            keys.push(key.get_public_key());
            let participant =
                Participant { key, home, connector: environment.create_connector(home, None) };
            let auditor = Auditor::new(index as u32, recorder.clone());
            readers.push((auditor.create_client(&participant, cluster.get_consortium())?, auditor));
        }
        let pairs =
            readers.iter().flat_map(|reader| active.targets.iter().map(move |it| (reader, *it)));
        let reads =
            pairs.map(|((client, auditor), target)| self.read_repeatedly(client, auditor, target));
        let reads = async {
            join_all(reads).await;
            std::future::pending().await
        };
        tokio::select! {
            result = self.hold_divergence(active, Position(0), Some(keys)) => result,
            result = reads => result,
        }
    }

    async fn read_repeatedly(&self, client: &Client, auditor: &Auditor, target: ValidatorIndex) {
        let validator = client.select_validator(target);
        loop {
            tokio::time::sleep(READ_INTERVAL).await;
            let start = Position(self.get_entry_count() / 2);
            if let Ok(range) = validator.read_range(start, READ_ENTRY_COUNT).await {
                auditor.record_entries(&range.entries, range.head.as_ref());
            }
        }
    }

    /// Holds the behavior, and then records the times at which the targets say that they lied.
    async fn hold_divergence(
        &self,
        active: &ActiveFault<'_>,
        start: Position,
        readers: Option<Vec<PublicKey>>,
    ) -> Result<()> {
        let get_log_path =
            |&target: &ValidatorIndex| self.get_data_directory(target).join(LOG_FILE);
        let log_paths: Vec<_> = active.targets.iter().map(get_log_path).collect();
        let edit_paths = log_paths.clone();
        let edit = move |index: usize, settings: &mut FaultSettings| {
            let (readers, log_path) = (readers.clone(), Some(edit_paths[index].clone()));
            settings.false_history = Some(FalseHistorySettings { start, readers, log_path });
        };
        self.hold_effect(build_settings_effect(active.targets.clone(), edit), active.end).await?;
        for (&validator, path) in active.targets.iter().zip(log_paths) {
            let text = match fs::read_to_string(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                text => text.with_context(|| format!("cannot read {path:?}"))?,
            };
            let times = text.lines().filter_map(|line| line.parse().ok()).map(Time);
            let responses = times.map(|served_at| DivergentResponse { validator, served_at });
            self.setup
                .recorder
                .update_history(|history| history.divergent_responses.extend(responses));
        }
        Ok(())
    }

    fn get_entry_count(&self) -> u64 {
        self.setup.monitor.read_view(|view| view.get_entry_count(Duration::ZERO))
    }
}
