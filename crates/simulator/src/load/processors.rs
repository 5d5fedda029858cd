//! The threads of `docs/architecture.md`, on the cores of one machine or of one machine each.

use std::time::Duration;

use kiravale_types::ValidatorIndex;
use serde::Serialize;

use super::resource::SharedResource;
use super::validator::Work;
use super::{LoadScheduler, LoadSettings, Task, costs};

pub(super) const MAX_VERIFIER_COUNT: usize = 4;
/// The threads of one validator.
const WORKER_COUNT: usize = Thread::Verification as usize + MAX_VERIFIER_COUNT;

/// A kind of thread.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Thread {
    Transport,
    Core,
    VoteLog,
    Ledger,
    Api,
    /// The clients of one member. It runs only on a machine that all validators share.
    Generator,
    /// The kernel and the network's tunnel, for the packets that arrive.
    KernelInput,
    /// The same for those that leave.
    KernelOutput,
    /// The only kind with several workers, whose queues follow its own.
    Verification,
}

impl Thread {
    pub(super) const ALL: [Self; 9] = [
        Self::Transport,
        Self::Core,
        Self::VoteLog,
        Self::Ledger,
        Self::Api,
        Self::Generator,
        Self::KernelInput,
        Self::KernelOutput,
        Self::Verification,
    ];

    /// Returns whether it is a thread of the validator's process.
    pub(super) fn is_in_process(self) -> bool {
        !matches!(self, Self::Generator | Self::KernelInput | Self::KernelOutput)
    }
}

/// Names one lifetime of a validator. Its work is void after a crash.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct ProcessId {
    pub(super) validator: ValidatorIndex,
    pub(super) start_count: u32,
}

pub(super) struct Processors {
    machines: Vec<SharedResource<(usize, ProcessId, Work)>>,
    /// By worker: when its last work ended. One that continues at once needs no wake-up.
    finish_times: Vec<Duration>,
    /// The processor time so far, by validator and thread.
    pub(super) times: Vec<[Duration; Thread::ALL.len()]>,
    cost_scale: f64,
}

impl Processors {
    pub(super) fn new(settings: &LoadSettings, validator_count: usize) -> Self {
        let machine_count = if settings.shared_machine { 1 } else { validator_count };
        let create_machine = |_| SharedResource::new(settings.cores.get().into(), Vec::new());
        Self {
            machines: (0..machine_count).map(create_machine).collect(),
            times: vec![Default::default(); validator_count],
            finish_times: vec![Duration::ZERO; validator_count * WORKER_COUNT],
            cost_scale: settings.cost_scale,
        }
    }

    /// Queues `work` on worker `worker_index` of `thread`. It takes effect once `cost` is spent.
    pub(super) fn push_work(
        &mut self,
        process: ProcessId,
        (thread, worker_index): (Thread, usize),
        cost: Duration,
        work: Work,
        scheduler: &mut LoadScheduler,
    ) {
        let validator = process.validator.as_usize();
        let machine_index = validator % self.machines.len();
        let worker = validator * WORKER_COUNT + thread as usize + worker_index;
        let (machine, now) = (&mut self.machines[machine_index], scheduler.get_now());
        let is_asleep = machine.is_idle(worker) && self.finish_times[worker] < now;
        let cost = cost + if is_asleep { costs::WAKE_UP } else { Duration::ZERO };
        let cost = Duration::from_nanos((cost.as_nanos() as u64 as f64 * self.cost_scale) as u64);
        self.times[validator][thread as usize] += cost;
        machine.push_item(worker, cost, (worker, process, work), now);
        self.schedule_wake_up(machine_index, scheduler);
    }

    /// Stops or resumes the threads of `validator`. The load generator goes on.
    pub(super) fn set_suspended(
        &mut self,
        validator: ValidatorIndex,
        is_suspended: bool,
        scheduler: &mut LoadScheduler,
    ) {
        let machine_index = validator.as_usize() % self.machines.len();
        let (first, generator) = (validator.as_usize() * WORKER_COUNT, Thread::Generator as usize);
        for workers in [first..first + generator, first + generator + 1..first + WORKER_COUNT] {
            self.machines[machine_index].set_suspended(workers, is_suspended, scheduler.get_now());
        }
        self.schedule_wake_up(machine_index, scheduler);
    }

    /// Returns the processor time that the processes of `validator` have been charged.
    pub(super) fn get_process_time(&self, validator: ValidatorIndex) -> Duration {
        sum_process_time(&self.times[validator.as_usize()])
    }

    /// Removes finished work. After the last, it schedules the machine's next wake-up.
    pub(super) fn pop_finished(
        &mut self,
        machine_index: usize,
        scheduler: &mut LoadScheduler,
    ) -> Option<(ProcessId, Work)> {
        let now = scheduler.get_now();
        let Some((worker, process, work)) =
            self.machines[machine_index].pop_finished(now, |_| false)
        else {
            self.schedule_wake_up(machine_index, scheduler);
            return None;
        };
        self.finish_times[worker] = now;
        Some((process, work))
    }

    fn schedule_wake_up(&mut self, machine_index: usize, scheduler: &mut LoadScheduler) {
        if let Some(time) = self.machines[machine_index].take_wake_time() {
            scheduler.schedule_at(time, Task::PollMachine(machine_index));
        }
    }
}

/// Sums those of `times`, which is by thread, that belong to the validator's process.
pub(super) fn sum_process_time(times: &[Duration; Thread::ALL.len()]) -> Duration {
    Thread::ALL.into_iter().filter(|it| it.is_in_process()).map(|it| times[it as usize]).sum()
}
