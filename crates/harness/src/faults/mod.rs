//! Injects a workload's faults into a local cluster.
//!
//! Each `[[fault]]` table is one task: it waits for its time and trigger, resolves its target,
//! holds the fault until its end, and then waits until the validators have recovered.

mod backups;
mod byzantine;
mod clients;
pub(crate) mod edits;
mod environment;
mod kinds;
mod leadership;
mod links;
mod pauses;
mod recovery;
mod set_changes;
mod storage;
mod support;
mod triggers;

use std::collections::{BTreeSet, HashMap};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use futures::future::{join_all, try_join_all};
use kiravale_types::ValidatorIndex;
use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use tokio::sync::{broadcast, mpsc};
use tokio::time::timeout_at;

use backups::Backups;
use clients::FaultClients;
pub use environment::Environment;
use kiravale_workload::TargetContext;
pub use links::create_limited_connector;
pub use support::check_support;

use crate::bench::{Monitor, PROGRESS_TIMEOUT};
use crate::history::Recorder;
use crate::load::Participant;
use crate::report::{CatchUp, Injection};
use crate::workload::{Fault, FaultKind, Selector, Workload};

/// The progress reports of all catch-ups that a trigger can miss before it reads them.
const PROGRESS_QUEUE_LENGTH: usize = 1024;

/// What fault injection needs from a run.
#[allow(missing_docs)]
pub struct FaultSetup<'a> {
    pub workload: &'a Workload,
    pub environment: &'a Environment<'a>,
    pub monitor: &'a Monitor,
    pub recorder: &'a Recorder,
    /// The clients of all `clients:K` targets, in the order of the faults.
    pub additional_clients: &'a [Participant],
    /// Time 0.
    pub start: Instant,
}

/// What happened to the faults of a run.
#[derive(Debug, Default)]
pub struct FaultLog {
    /// Every injection, in the order of time.
    pub injections: Vec<Injection>,
    /// Every completed catch-up.
    pub catch_ups: Vec<CatchUp>,
    /// The faults that could not be injected as specified.
    pub invalid_reasons: Vec<String>,
    /// The validators that did not recover.
    pub errors: Vec<String>,
    /// The validators that were Byzantine at some time.
    pub byzantine: BTreeSet<ValidatorIndex>,
}

struct Injector<'a> {
    setup: FaultSetup<'a>,
    /// The time at which every fault ends at the latest.
    end: Instant,
    /// The targets of the active injections. A validator occurs once for each.
    faulty: Mutex<Vec<ValidatorIndex>>,
    labels: Mutex<HashMap<String, Vec<ValidatorIndex>>>,
    /// The fraction, from 0 to 1, that some catch-up has reached.
    catch_up_progress: broadcast::Sender<f64>,
    /// Orders the additions and removals of validators.
    set_size_lock: tokio::sync::Mutex<()>,
    log: Mutex<FaultLog>,
}

/// One injection of a fault.
struct ActiveFault<'a> {
    fault: &'a Fault,
    targets: Vec<ValidatorIndex>,
    end: Instant,
    rng: ChaCha8Rng,
}

/// Runs all faults, and returns once each has ended and its validators have recovered.
pub async fn run_faults(setup: FaultSetup<'_>) -> FaultLog {
    let injector = Injector {
        end: setup.start + setup.workload.duration_s.0,
        setup,
        faulty: Mutex::default(),
        labels: Mutex::default(),
        catch_up_progress: broadcast::Sender::new(PROGRESS_QUEUE_LENGTH),
        set_size_lock: tokio::sync::Mutex::default(),
        log: Mutex::default(),
    };
    let run_fault = async |(index, fault): (usize, &Fault)| {
        let (sender, backups) = mpsc::unbounded_channel();
        let (backup_result, result) = tokio::join!(
            injector.create_backups(index, fault, sender),
            injector.run_fault(index, fault, backups)
        );
        if let Err(error) = backup_result.and(result) {
            let reason = format!("fault[{index}] ({}): {error:#}", fault.kind.get_name());
            injector.log.lock().invalid_reasons.push(reason);
        }
    };
    join_all(injector.setup.workload.faults.iter().enumerate().map(run_fault)).await;
    let mut log = injector.log.into_inner();
    log.injections.sort_by(|first, second| first.at_s.total_cmp(&second.at_s));
    log
}

impl Injector<'_> {
    async fn run_fault(
        &self,
        fault_index: usize,
        fault: &Fault,
        backups: mpsc::UnboundedReceiver<Backups>,
    ) -> Result<()> {
        let mut rng = self.setup.workload.derive_rng("fault", fault_index);
        sleep_until(self.setup.start + fault.at_s.0).await;
        // A flap applies its trigger to each of its pauses.
        let has_trigger = fault.trigger.is_some() && !matches!(fault.kind, FaultKind::Flap { .. });
        let first_time = if has_trigger {
            self.wait_for_required_trigger(fault, &mut rng).await?;
            Instant::now()
        } else {
            self.setup.start + fault.at_s.0
        };
        let end = self.end.min(first_time + fault.duration_s.0);

        // Injections start in turn, and the lock is released when one has its backups, if any.
        let backups = tokio::sync::Mutex::new(backups);
        let run_injection = async |repeat_index: u32| {
            let stream_name = format!("fault {fault_index} injection");
            let mut rng = self.setup.workload.derive_rng(&stream_name, repeat_index as usize);
            let mut turn = backups.lock().await;
            let next_time = async {
                match fault.repeat_interval_s {
                    _ if repeat_index == 0 => {}
                    Some(interval) => sleep_until(first_time + interval.0 * repeat_index).await,
                    None => self.wait_for_trigger(fault, &mut rng).await,
                }
            };
            if timeout_at(end.into(), next_time).await.is_err() {
                return Ok(());
            }
            let backups = turn.recv().await;
            drop(turn);
            if fault.kind.has_client_target() {
                return self.run_client_fault(fault_index, end, rng).await;
            }
            let targets = match &backups {
                Some(backups) => backups.keys().copied().collect(),
                None if matches!(fault.kind, FaultKind::OldDisk { .. }) => {
                    bail!("no backup was made")
                }
                None => self.resolve_target(fault, &[], &mut rng)?,
            };
            self.record_injection(fault_index, Instant::now(), targets.clone(), None);
            self.run_injection(ActiveFault { fault, targets, end, rng }, backups.as_ref()).await
        };
        // A failed injection does not cancel the others, which must still be undone.
        let injections = (0..fault.repeat_count.unwrap_or(1)).map(run_injection);
        join_all(injections).await.into_iter().collect()
    }

    async fn run_client_fault(
        &self,
        fault_index: usize,
        end: Instant,
        rng: ChaCha8Rng,
    ) -> Result<()> {
        let FaultSetup { workload, environment, monitor, recorder, .. } = self.setup;
        let fault = &workload.faults[fault_index];
        let first_index = workload.faults[..fault_index].iter().map(Fault::get_client_count).sum();
        let participants =
            &self.setup.additional_clients[first_index..][..fault.get_client_count()];
        let consortium = environment.get_cluster().get_consortium();
        let started_at = Instant::now();
        let clients = FaultClients::new(participants, consortium, recorder, monitor)?;
        let operation_count =
            clients.run_fault(&fault.kind, end, self.end + PROGRESS_TIMEOUT, rng).await?;
        self.record_injection(fault_index, started_at, Vec::new(), Some(operation_count));
        Ok(())
    }

    fn record_injection(
        &self,
        fault_index: usize,
        time: Instant,
        validators: Vec<ValidatorIndex>,
        operation_count: Option<u64>,
    ) {
        let fault = &self.setup.workload.faults[fault_index];
        if let Some(label) = &fault.label {
            self.labels.lock().entry(label.clone()).or_default().extend(&validators);
        }
        let (kind, at_s) = (fault.kind.get_name(), (time - self.setup.start).as_secs_f64());
        let injection =
            Injection { fault_index, kind: kind.to_owned(), at_s, validators, operation_count };
        self.log.lock().injections.push(injection);
    }

    fn resolve_target(
        &self,
        fault: &Fault,
        excluded: &[ValidatorIndex],
        rng: &mut ChaCha8Rng,
    ) -> Result<Vec<ValidatorIndex>> {
        self.resolve_selectors(fault, &fault.target, excluded, rng)
    }

    fn resolve_selectors(
        &self,
        fault: &Fault,
        selectors: &[Selector],
        excluded: &[ValidatorIndex],
        rng: &mut ChaCha8Rng,
    ) -> Result<Vec<ValidatorIndex>> {
        // The links of a whole site fail whatever the state of its validators.
        let includes_whole_sites = matches!(
            fault.kind,
            FaultKind::Partition { .. } | FaultKind::DegradeLinks { .. } | FaultKind::BlockUdp {}
        );
        let faulty = self.faulty.lock().iter().chain(excluded).copied().collect();
        let context = TargetContext {
            workload: self.setup.workload,
            leadership: self.predict_leadership(&faulty),
            faulty,
            includes_whole_sites,
            labels: &self.labels.lock(),
        };
        context.resolve_selectors(selectors, rng)
    }
}

async fn sleep_until(time: Instant) {
    tokio::time::sleep_until(time.into()).await;
}

/// Runs blocking file operations for each of `validators`, concurrently.
async fn run_for_each<T: Send + 'static, F: FnOnce() -> std::io::Result<T> + Send + 'static>(
    validators: &[ValidatorIndex],
    create_job: impl Fn(ValidatorIndex) -> F,
) -> Result<Vec<T>> {
    let run_job = async |&validator: &ValidatorIndex| {
        let result = tokio::task::spawn_blocking(create_job(validator)).await?;
        result.with_context(|| format!("cannot access the files of validator {validator}"))
    };
    try_join_all(validators.iter().map(run_job)).await
}
