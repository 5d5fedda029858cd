//! Four validator processes under a light load, and the checks that end every fault test.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use futures::TryStreamExt;
use futures::stream::FuturesOrdered;
use kiravale_client::{Client, Record};
use kiravale_cluster::{
    BackgroundLoad, ClusterDirectory, ClusterOptions, LocalCluster, ModeKind, check_ledgers,
};
use kiravale_types::{CommitCertificate, EntryKind, ValidatorIndex};

use crate::support::{EXECUTABLE, TIMEOUT, Workspace, lock_cluster_tests, poll_until};

pub const VALIDATORS: [ValidatorIndex; 4] =
    [ValidatorIndex(0), ValidatorIndex(1), ValidatorIndex(2), ValidatorIndex(3)];
/// The validator that a test with one fault applies it to.
pub const AFFECTED: ValidatorIndex = VALIDATORS[3];
pub const LARGE_PAYLOAD_BYTES: usize = 250_000;
const PRINTED_LINE_COUNT: usize = 12;
const REQUESTS_PER_SECOND: u32 = 100;

pub struct LoadedCluster {
    load: BackgroundLoad,
    /// Of the records that are not from `load`.
    pub certificates: Vec<CommitCertificate>,
    pub processes: LocalCluster,
    _logs: LogPrinter,
    pub workspace: Workspace,
    _lock: File,
}

/// Prints the end of each log before the workspace is deleted. Only a failed test shows its output.
struct LogPrinter([PathBuf; VALIDATORS.len()]);

impl Drop for LogPrinter {
    fn drop(&mut self) {
        for path in &self.0 {
            let text = fs::read_to_string(path).unwrap_or_default();
            let lines = Vec::from_iter(text.lines());
            let last_lines = lines.rchunks(PRINTED_LINE_COUNT).next().unwrap_or_default();
            println!("{path:?}:\n{}", last_lines.join("\n"));
        }
    }
}

impl LoadedCluster {
    /// Returns once the cluster has certified requests in `mode`. BFT mode is pinned.
    pub async fn start(mode: ModeKind) -> Result<Self> {
        Self::start_in(Workspace::new(), mode).await
    }

    pub async fn start_in(workspace: Workspace, mode: ModeKind) -> Result<Self> {
        let lock = lock_cluster_tests();
        let options =
            ClusterOptions { pin_bft_mode: mode == ModeKind::Bft, ..ClusterOptions::new(4) };
        let directory = ClusterDirectory::create(&workspace.get_path("cluster"), &options)?;
        let logs = LogPrinter(VALIDATORS.map(|validator| directory.get_log_path(validator)));
        let processes = LocalCluster::new(directory, Path::new(EXECUTABLE))?;
        processes.start_all()?;
        processes.wait_for_mode(mode, TIMEOUT).await?;
        let load = BackgroundLoad::start(&processes, REQUESTS_PER_SECOND)?;
        let certificates = Vec::new();
        let mut cluster =
            Self { load, certificates, processes, _logs: logs, workspace, _lock: lock };
        cluster.require_progress().await?;
        Ok(cluster)
    }

    pub fn get_path(&self, validator: ValidatorIndex, name: &str) -> PathBuf {
        self.processes.get_directory().get_data_directory(validator).join(name)
    }

    /// Returns a client whose home is `validator`.
    pub fn create_client(&self, validator: ValidatorIndex) -> Result<Client> {
        let keys = self.processes.get_directory().get_client_keys();
        self.processes.create_client(&keys[validator.as_usize()])
    }

    /// Waits for the certificates of requests that are submitted after the call.
    pub async fn require_progress(&mut self) -> Result<()> {
        self.submit_records(1, 0).await?;
        self.load.wait_for_certificates(20, TIMEOUT).await
    }

    /// Submits records concurrently, and waits for their certificates.
    pub async fn submit_records(
        &mut self,
        record_count: usize,
        payload_bytes: usize,
    ) -> Result<()> {
        let client = self.create_client(VALIDATORS[1])?;
        let build_record =
            || Record::new(EntryKind::LetterOfCredit, "LC-1", vec![7; payload_bytes]);
        let mut submissions =
            FuturesOrdered::from_iter((0..record_count).map(|_| client.submit(build_record())));
        let collect_certificates = async {
            while let Some(certificate) = submissions.try_next().await? {
                self.certificates.push(certificate);
            }
            Ok(())
        };
        if let Ok(result) = tokio::time::timeout(TIMEOUT, collect_certificates).await {
            return result;
        }
        let (pending_count, statuses) = (submissions.len(), self.processes.get_statuses().await);
        bail!(
            "{pending_count} of {record_count} records are pending after {TIMEOUT:?}: {statuses:?}"
        )
    }

    /// Requires progress while another validator is down, so that every quorum needs [`AFFECTED`].
    pub async fn require_votes_of_affected(&mut self) -> Result<()> {
        self.processes.wait_for_all_voting(TIMEOUT, |_, _| true).await?;
        self.processes.kill_validators(&VALIDATORS[..1]).await?;
        self.require_progress().await?;
        self.processes.start_all()
    }

    pub fn count_log_lines(&self, validator: ValidatorIndex, text: &str) -> usize {
        let log_path = self.processes.get_directory().get_log_path(validator);
        fs::read_to_string(log_path).unwrap().matches(text).count()
    }

    /// Waits until `text` is in the log of `validator` more than `earlier_count` times.
    pub async fn wait_for_log_line(
        &self,
        validator: ValidatorIndex,
        text: &str,
        earlier_count: usize,
    ) {
        let is_logged = || self.count_log_lines(validator, text) > earlier_count;
        poll_until(&format!("validator {validator} logs {text:?}"), is_logged).await;
    }

    /// Replaces the injected faults of `validators`.
    #[cfg(feature = "fault-injection")]
    pub fn set_faults(
        &self,
        validators: &[ValidatorIndex],
        settings: &kiravale_node::FaultSettings,
    ) -> Result<()> {
        for &validator in validators {
            settings.write_file(&self.get_path(validator, ""))?;
        }
        self.processes.signal_validators(validators, kiravale_cluster::Signal::USR1)
    }

    /// Requires a certificate for every request, stops the validators, and checks that each ledger
    /// holds exactly the certified records. Returns the directory that holds the cluster's files.
    pub async fn stop_and_check(mut self) -> Result<Workspace> {
        let requests = self.load.drain_requests(TIMEOUT).await?;
        self.certificates.extend(requests.into_iter().map(|request| request.certificate));
        let positions = self.certificates.iter().map(|certificate| certificate.entry.position.0);
        self.processes.wait_for_equal_heights(positions.max().unwrap_or(0) + 1, TIMEOUT).await?;
        self.processes.stop_all().await?;
        self.processes.check_processes()?;
        check_ledgers(self.processes.get_directory(), &self.certificates)?;
        Ok(self.workspace)
    }
}
