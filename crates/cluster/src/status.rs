//! Observation of a cluster through the public API.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use kiravale_client::{Client, ClientConfig, Consortium, Phase, ValidatorStatus};
use kiravale_types::{Mode, SecretKey, ValidatorIndex};
use tokio::time::Instant;

use crate::{LocalCluster, ProcessState};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A [`Mode`] without its sequencer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum ModeKind {
    Bft,
    Optimistic,
}

impl From<Mode> for ModeKind {
    fn from(mode: Mode) -> Self {
        match mode {
            Mode::Bft => Self::Bft,
            Mode::Optimistic { .. } => Self::Optimistic,
        }
    }
}

impl LocalCluster {
    /// Returns the genesis and the verification cache that this cluster's clients share.
    pub fn get_consortium(&self) -> &Arc<Consortium> {
        &self.consortium
    }

    /// Creates an SDK client with the default configuration. It needs a tokio context.
    pub fn create_client(&self, key: &SecretKey) -> Result<Client> {
        Ok(Client::new(self.consortium.clone(), Arc::new(key.clone()), ClientConfig::default())?)
    }

    /// Asks one validator for its status, and waits at most 3 s.
    pub async fn get_status(&self, validator: ValidatorIndex) -> Result<ValidatorStatus> {
        let create_monitors = async || -> Result<Vec<_>> {
            let client = self.create_client(self.directory.get_monitor_key())?;
            Ok(self
                .directory
                .iter_validators()
                .map(|index| client.select_validator(index))
                .collect())
        };
        let monitor = &self.monitors.get_or_try_init(create_monitors).await?[validator.as_usize()];
        let response = tokio::time::timeout(STATUS_TIMEOUT, monitor.get_status()).await;
        Ok(response.with_context(|| format!("validator {validator} sent no status"))??)
    }

    /// Returns the index, in the newest known set, of the validator at `genesis_index` of the
    /// genesis, or `None` if its member is not in that set.
    pub fn find_current_index(&self, genesis_index: ValidatorIndex) -> Option<ValidatorIndex> {
        let committee = self.consortium.get_committee();
        let members = committee.get_validators();
        committee.iter_validators().find(|index| members[index.as_usize()].id.0 == genesis_index.0)
    }

    /// Asks all validators that are not stopped, paused or removed for their status, concurrently.
    pub async fn get_statuses(&self) -> Vec<Result<ValidatorStatus>> {
        let validators = self.iter_validators_in(ProcessState::Running);
        let validators = validators.filter_map(|validator| self.find_current_index(validator));
        join_all(validators.map(|validator| self.get_status(validator))).await
    }

    /// Waits until all running validators vote in one epoch of `mode`, and returns the status of
    /// the first.
    pub async fn wait_for_mode(
        &self,
        mode: ModeKind,
        timeout: Duration,
    ) -> Result<ValidatorStatus> {
        let is_reached = |first: &ValidatorStatus, status: &ValidatorStatus| {
            ModeKind::from(status.mode) == mode && status.epoch == first.epoch
        };
        let result = self.wait_for_all_voting(timeout, is_reached).await;
        result.with_context(|| format!("the cluster did not reach {mode:?} mode"))
    }

    /// Waits until all running validators vote and have one height, with at least `entry_count`
    /// entries. Returns the status of the first.
    pub async fn wait_for_equal_heights(
        &self,
        entry_count: u64,
        timeout: Duration,
    ) -> Result<ValidatorStatus> {
        let is_reached = |first: &ValidatorStatus, status: &ValidatorStatus| {
            status.height == first.height && status.entry_count >= entry_count
        };
        let result = self.wait_for_all_voting(timeout, is_reached).await;
        result.with_context(|| {
            format!("the ledgers did not reach one height with {entry_count} entries")
        })
    }

    /// Waits until every running validator votes and `is_reached(first_status, its_status)` holds.
    /// It fails at once if a validator exits unexpectedly.
    pub async fn wait_for_all_voting(
        &self,
        timeout: Duration,
        is_reached: impl Fn(&ValidatorStatus, &ValidatorStatus) -> bool,
    ) -> Result<ValidatorStatus> {
        let deadline = Instant::now() + timeout;
        loop {
            self.check_processes()?;
            let obstacle = match self.get_statuses().await.into_iter().collect::<Result<Vec<_>>>() {
                Err(error) => format!("{error:#}"),
                Ok(mut statuses) => {
                    let first = statuses.first().context("no validator is running")?;
                    let is_pending = |status: &&ValidatorStatus| {
                        status.phase != Phase::Voting || !is_reached(first, status)
                    };
                    match statuses.iter().find(is_pending) {
                        Some(status) => describe_status(status),
                        None => return Ok(statuses.swap_remove(0)),
                    }
                }
            };
            if Instant::now() >= deadline {
                bail!("timeout after {timeout:?}: {obstacle}");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn describe_status(status: &ValidatorStatus) -> String {
    let ValidatorStatus { validator, core, .. } = status;
    let kiravale_types::status::Status { phase, mode, epoch, view, height, last_abort, .. } = core;
    format!(
        "validator {validator} is {phase:?} in {mode:?} mode at epoch {epoch}, view {view}, \
         height {height}; last abort: {last_abort:?}"
    )
}
