//! Polls every validator's status, over links without emulation, and its CPU time.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use kiravale_client::{Client, Phase, ValidatorClient, ValidatorStatus};
use kiravale_types::{AbortCause, Epoch, Mode, ValidatorIndex};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval_at, timeout};

use super::FlagLog;
use crate::report::read_cpu_time;
use crate::workload::Topology;

/// Per validator. The polls are staggered, so a change of epoch is seen much sooner.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The readings of the last 10 s.
const CPU_READING_COUNT: usize = 51;
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// The polling tasks. Dropping it stops them.
pub struct Monitor {
    view: watch::Receiver<ClusterView>,
    _tasks: JoinSet<()>,
}

/// What the validators have reported.
#[derive(Debug, Default)]
pub struct ClusterView {
    validators: Vec<ValidatorView>,
    /// Each increase of the highest epoch.
    pub epochs: Vec<EpochEntry>,
    /// The flags.
    pub flags: FlagLog,
    /// Each increase of the highest entry count.
    entry_counts: Vec<(Instant, u64)>,
}

#[derive(Debug, Default, Clone)]
struct ValidatorView {
    /// The time of the last query and its answer, unless it failed.
    status: Option<(Instant, ValidatorStatus)>,
    /// The entry count in the last answer.
    entry_count: u64,
    /// The recent readings of its current process's CPU time.
    cpu_times: VecDeque<(Instant, Duration)>,
}

/// The first observation of an epoch.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs)]
pub struct EpochEntry {
    pub observed_at: Instant,
    pub epoch: Epoch,
    pub mode: Mode,
    /// The cause of the abort that started the epoch, once a validator reports it.
    pub cause: Option<AbortCause>,
}

impl Monitor {
    /// Starts polling every validator through `client`. `get_process_id` returns the process of a
    /// validator, if that runs on this machine.
    pub fn start(
        client: &Client,
        topology: &Topology,
        get_process_id: impl Fn(ValidatorIndex) -> Option<u32> + Clone + Send + 'static,
    ) -> Self {
        let validator_count = topology.get_validator_count();
        let validators = vec![ValidatorView::default(); validator_count];
        let (sender, view) = watch::channel(ClusterView { validators, ..ClusterView::default() });
        let mut tasks = JoinSet::new();
        for validator in topology.iter_validators() {
            let offset = POLL_INTERVAL.mul_f64(f64::from(validator.0) / validator_count as f64);
            let client = client.select_validator(validator);
            tasks.spawn(poll_validator(get_process_id.clone(), client, offset, sender.clone()));
        }
        Self { view, _tasks: tasks }
    }

    /// Applies `read` to the current view.
    pub fn read_view<T>(&self, read: impl FnOnce(&ClusterView) -> T) -> T {
        read(&self.view.borrow())
    }

    /// Applies `read` to the current view and after each poll, until it returns a value.
    pub async fn wait_until<T>(&self, mut read: impl FnMut(&ClusterView) -> Option<T>) -> T {
        let mut view = self.view.clone();
        loop {
            if let Some(value) = read(&view.borrow_and_update()) {
                return value;
            }
            view.changed().await.expect("the polling tasks run as long as the monitor exists");
        }
    }
}

impl ClusterView {
    /// Returns the status of `validator`, if it answered a query that started after `since`.
    pub fn get_status(
        &self,
        validator: ValidatorIndex,
        since: Instant,
    ) -> Option<&ValidatorStatus> {
        let (queried_at, status) = self.validators[validator.as_usize()].status.as_ref()?;
        (*queried_at >= since).then_some(status)
    }

    /// Iterates over the last status of each validator that answers and votes.
    pub fn iter_voting(&self) -> impl Iterator<Item = &ValidatorStatus> {
        let statuses = self.validators.iter().filter_map(|view| Some(&view.status.as_ref()?.1));
        statuses.filter(|status| status.phase == Phase::Voting)
    }

    /// Returns the highest entry count that any validator had reported `age` ago.
    pub fn get_entry_count(&self, age: Duration) -> u64 {
        let now = Instant::now();
        let length = self.entry_counts.partition_point(|&(time, _)| time + age <= now);
        self.entry_counts[..length].last().map_or(0, |&(_, count)| count)
    }

    /// Returns the entry count that `validator` last reported.
    pub fn get_last_entry_count(&self, validator: ValidatorIndex) -> u64 {
        self.validators[validator.as_usize()].entry_count
    }

    /// Returns the mean number of cores that `validator` used during the last 10 s.
    pub fn compute_cpu_cores(&self, validator: ValidatorIndex) -> f64 {
        let readings = &self.validators[validator.as_usize()].cpu_times;
        match readings.front().zip(readings.back()).filter(|(first, last)| first.0 < last.0) {
            Some((first, last)) => (last.1 - first.1).div_duration_f64(last.0 - first.0),
            None => 0.0,
        }
    }

    fn record_status(&mut self, status: &ValidatorStatus) {
        let observed_at = Instant::now();
        self.flags.record_status(status, observed_at);
        if self.entry_counts.last().is_none_or(|&(_, count)| count < status.entry_count) {
            self.entry_counts.push((observed_at, status.entry_count));
        }
        let (epoch, mode) = (status.epoch, status.mode);
        if self.epochs.last().is_none_or(|entry| entry.epoch < epoch) {
            self.epochs.push(EpochEntry { observed_at, epoch, mode, cause: None });
        }
        if let Some(entry) = self.epochs.last_mut().filter(|entry| entry.epoch == epoch) {
            entry.cause = status.last_abort.filter(|_| mode == Mode::Bft);
        }
    }
}

impl ValidatorView {
    fn record_cpu_time(&mut self, cpu_time: Duration) {
        let has_restarted = self.cpu_times.back().is_some_and(|&(_, last)| cpu_time < last);
        if has_restarted {
            self.cpu_times.clear();
        } else if self.cpu_times.len() == CPU_READING_COUNT {
            self.cpu_times.pop_front();
        }
        self.cpu_times.push_back((Instant::now(), cpu_time));
    }
}

async fn poll_validator(
    get_process_id: impl Fn(ValidatorIndex) -> Option<u32>,
    client: ValidatorClient,
    offset: Duration,
    view: watch::Sender<ClusterView>,
) {
    let validator = client.get_validator();
    let mut ticks = interval_at((Instant::now() + offset).into(), POLL_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        let queried_at = Instant::now();
        let status = timeout(STATUS_TIMEOUT, client.get_status()).await.ok().and_then(Result::ok);
        let cpu_time = get_process_id(validator).and_then(read_cpu_time);
        view.send_modify(|view| {
            status.iter().for_each(|status| view.record_status(status));
            let own_view = &mut view.validators[validator.as_usize()];
            cpu_time.into_iter().for_each(|cpu_time| own_view.record_cpu_time(cpu_time));
            own_view.entry_count =
                status.as_ref().map_or(own_view.entry_count, |it| it.entry_count);
            own_view.status = status.map(|status| (queried_at, status));
        });
    }
}
