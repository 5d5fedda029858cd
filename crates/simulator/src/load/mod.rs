//! Runs a workload file on real consensus cores with finite processors, disks and links.
//!
//! [`crate::Cluster`] checks safety at every step, with unlimited resources. This simulation
//! measures time instead: it builds each block and verifies each signature at most once, and
//! charges every validator the cost of doing so. It checks only that all commits lie on one chain.

mod api;
mod clients;
pub mod coalition;
mod costs;
mod fault_search;
mod faults;
mod item;
mod ledger;
mod links;
mod processors;
mod recorder;
mod report;
mod requests;
mod resource;
mod rotation;
mod settings;
mod stops;
mod validator;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use kiravale_consensus::Phase;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    Batch, CheckLog, Committee, Digest, Mode, SecretKey, ValidatorIndex, ValidatorSet,
};
use kiravale_workload::{Arrival, FaultKind, Schedule, Workload};

use self::clients::{Client, ClientTask};
use self::coalition::{Coalition, Strategy};
pub use self::costs::Processor;
pub use self::fault_search::FaultScenario;
use self::faults::{FaultTask, Faults};
pub use self::item::Kind;
use self::ledger::SharedLedger;
use self::links::{ClientId, Content, Endpoint, Frame, LinkId, Links, MAX_BUFFER_DELAY};
pub use self::processors::Thread;
use self::processors::{ProcessId, Processors};
use self::recorder::Recorder;
pub use self::report::{
    ControlRates, FailedTerm, IntervalReport, Latencies, LoadReport, ModeSwitch, Table,
};
use self::requests::RequestFactory;
pub use self::settings::LoadSettings;
use self::stops::StopTask;
use self::validator::{Process, Work};
use crate::scheduler::Scheduler;
use crate::world::{add_branch_counts, get_consortium};

/// The longest time from the start of the validators to their normal mode.
const START_TIMEOUT: Duration = Duration::from_secs(60);
/// How often the start and the drain test whether they have ended.
const CONDITION_INTERVAL: Duration = Duration::from_millis(100);

type LoadScheduler = Scheduler<Task>;

enum Task {
    PollMachine(usize),
    PollLink(LinkId),
    EnterLink(LinkId, Frame),
    Deliver(Frame),
    /// The frames before this one, which an emulated downlink has dropped, have arrived.
    Drop(Frame),
    Finish(ProcessId, Work),
    Client(ClientId, ClientTask),
    Fault(FaultTask),
    Stop(StopTask),
    TakeSample,
}

struct Simulation {
    env: Environment,
    /// By validator. `None` while it is down.
    processes: Vec<Option<Process>>,
    clients: Vec<Client>,
    faults: Faults,
}

/// Everything outside the validators and the clients.
struct Environment {
    workload: Workload,
    settings: LoadSettings,
    arrivals: Vec<Arrival>,
    consortium: Arc<TestConsortium>,
    scheduler: LoadScheduler,
    processors: Processors,
    links: Links,
    /// By validator: when its disk has written all queued bytes.
    disk_idle_times: Vec<Duration>,
    ledger: SharedLedger,
    requests: RequestFactory,
    recorder: Recorder,
    coalition: Coalition,
    /// The keys that rotations have introduced.
    rotated_keys: Vec<SecretKey>,
    /// The colluders that fill the pipeline.
    eager_proposers: Vec<ValidatorIndex>,
    /// The validators that may sign invalid batches.
    forgers: ValidatorSet,
    /// Of their batches, by digest.
    batch_validity: HashMap<Digest, bool>,
    /// The signatures that the running core has had verified.
    check_log: CheckLog,
    /// The sender and the bytes of each batch that the running work has taken from its session.
    consumed_batches: Vec<(ValidatorIndex, usize)>,
}

/// Runs `workload` from the time at which the cluster is in its normal mode until every request
/// has a certificate, or the drain times out. With a `strategy`, f validators collude throughout.
pub fn run_workload(
    workload: &Workload,
    settings: &LoadSettings,
    strategy: Option<&Strategy>,
) -> Result<LoadReport> {
    let mut simulation = Simulation::start(workload, settings, Vec::new())?;
    if let Some(strategy) = strategy {
        let status = &simulation.processes[0].as_ref().expect("all validators run").core.status;
        let members =
            strategy.members.select_validators(&simulation.env.consortium.committee, status);
        // A core's parameters are fixed at its start, when the sequencer is not yet known.
        if strategy.fills_pipeline {
            simulation = Simulation::start(workload, settings, members.clone())?;
        }
        simulation.start_coalition(strategy, members);
    }
    simulation.start_steal_time();
    let Simulation { env, faults, .. } = &mut simulation;
    let end = env.get_now() + env.workload.duration_s.0;
    env.start_recording();
    env.schedule_arrival(0);
    faults.schedule_faults(env)?;
    simulation.run_until(end, |_| false)?;
    let deadline = end + Duration::from_secs(settings.drain_timeout_s.into());
    simulation.run_until(deadline, |simulation| simulation.env.recorder.is_complete())?;
    Ok(simulation.build_report())
}

impl Simulation {
    /// Runs the validators until they are in their normal mode.
    fn start(
        workload: &Workload,
        settings: &LoadSettings,
        eager_proposers: Vec<ValidatorIndex>,
    ) -> Result<Self> {
        let workload = settings.truncate_workload(workload);
        let validator_count = workload.topology.get_validator_count();
        let mut consortium =
            Arc::unwrap_or_clone(get_consortium(validator_count, workload.clients.count));
        // The ledger id determines the leaders.
        consortium.genesis.name = format!("seed {}", workload.seed);
        let mut committee = Committee::new(&consortium.genesis);
        let check_log = committee.start_check_log();
        consortium.committee = Arc::new(committee);
        let consortium = Arc::new(consortium);
        let arrivals = Schedule::generate(&workload)?.arrivals;
        let mut env = Environment {
            scheduler: Scheduler::new(workload.seed),
            processors: Processors::new(settings, validator_count),
            links: Links::new(&workload, settings.shared_machine),
            disk_idle_times: vec![Duration::ZERO; validator_count],
            ledger: SharedLedger::new(consortium.committee.clone(), arrivals.len()),
            requests: RequestFactory::new(consortium.clone()),
            recorder: Recorder::new(validator_count),
            coalition: Coalition::default(),
            rotated_keys: Vec::new(),
            eager_proposers,
            forgers: ValidatorSet::default(),
            batch_validity: HashMap::new(),
            check_log,
            consumed_batches: Vec::new(),
            settings: settings.clone(),
            workload,
            arrivals,
            consortium,
        };
        let has_rotation =
            env.workload.faults.iter().any(|it| matches!(it.kind, FaultKind::RotateKey {}));
        env.ledger.frontier = has_rotation.then(Default::default);
        let mut simulation = Self {
            processes: (0..validator_count).map(|_| None).collect(),
            clients: (0..env.workload.clients.count as ClientId)
                .map(|id| Client::new(id, &mut env))
                .collect(),
            faults: Faults::new(validator_count),
            env,
        };
        for validator in simulation.env.workload.topology.iter_validators() {
            simulation.start_validator(validator);
        }
        let is_started = simulation.run_until(START_TIMEOUT, Self::is_in_normal_mode)?;
        ensure!(is_started, "the validators did not reach their normal mode in {START_TIMEOUT:?}");
        Ok(simulation)
    }

    /// Runs until `condition` holds or the time is `deadline`, and returns whether it holds.
    fn run_until(&mut self, deadline: Duration, condition: impl Fn(&Self) -> bool) -> Result<bool> {
        while !condition(self) && self.env.get_now() < deadline {
            let time = deadline.min(self.env.get_now() + CONDITION_INTERVAL);
            while let Some(task) = self.env.scheduler.pop_task(time) {
                self.run_task(task)?;
            }
        }
        Ok(condition(self))
    }

    fn is_in_normal_mode(&self) -> bool {
        self.processes.iter().flatten().map(|process| &process.core.status).all(|status| {
            status.phase == Phase::Voting
                && (status.mode != Mode::Bft || self.env.settings.pin_bft_mode)
        })
    }

    fn run_task(&mut self, task: Task) -> Result<()> {
        let env = &mut self.env;
        match task {
            Task::PollMachine(index) => {
                while let Some((id, work)) =
                    self.env.processors.pop_finished(index, &mut self.env.scheduler)
                {
                    self.run_task(Task::Finish(id, work))?;
                }
            }
            Task::PollLink(link) => env.links.poll_link(link, &mut env.scheduler),
            Task::EnterLink(link, frame) => self.enter_downlink(link, frame),
            Task::Drop(frame) => self.drop_frame(frame),
            Task::Deliver(frame) => self.deliver_frame(frame),
            Task::Finish(id, work) => self.finish_work(id, work)?,
            Task::Client(id, task) => self.run_client_task(id, task),
            Task::Fault(task) => self.run_fault_task(task)?,
            Task::Stop(task) => self.run_stop_task(task)?,
            Task::TakeSample => env.take_sample(),
        }
        Ok(())
    }

    /// On a shared machine the network is emulated inside the processes, as in `kiravale bench`. A stopped
    /// one then holds the frames that it has in flight, and its downlink carries nothing new. It then gets all that
    /// has arrived at once, and drops the datagrams that exceed its queue.
    fn enter_downlink(&mut self, link: LinkId, frame: Frame) {
        for endpoint in [frame.source, frame.destination] {
            if let Endpoint::Validator(validator) = endpoint
                && self.env.settings.shared_machine
                && let Some(Process { stop: Some(stop), .. }) =
                    &mut self.processes[validator.as_usize()]
                && !stop.is_disconnected
            {
                return stop.tasks.push(Task::EnterLink(link, frame));
            }
        }
        let (now, env) = (self.env.get_now(), &mut self.env);
        if env.settings.shared_machine
            && frame.is_datagram()
            && env.links.get_datagram_queue(link, now) > MAX_BUFFER_DELAY
        {
            return env.scheduler.schedule_at(now + MAX_BUFFER_DELAY, Task::Drop(frame));
        }
        env.links.enter_link(link, frame, &mut env.scheduler);
    }

    fn drop_frame(&mut self, frame: Frame) {
        if let (Endpoint::Validator(sender), Endpoint::Validator(receiver)) =
            (frame.source, frame.destination)
            && let Some(process) =
                self.processes[receiver.as_usize()].as_ref().filter(|it| it.is_connected())
        {
            process.drop_frame(sender, frame, &mut self.env);
        }
    }

    fn finish_work(&mut self, id: ProcessId, work: Work) -> Result<()> {
        match self.processes[id.validator.as_usize()].as_mut().filter(|it| it.id == id) {
            Some(Process { stop: Some(stop), .. }) => stop.tasks.push(Task::Finish(id, work)),
            Some(process) => process.finish_work(work, &mut self.env)?,
            None => {}
        }
        while let Some((sender, byte_count)) = self.env.consumed_batches.pop() {
            self.env.recorder.batch_bytes[id.validator.as_usize()] += byte_count as u64;
            if let Some(sender) = &mut self.processes[sender.as_usize()] {
                sender.acknowledge_batch(id.validator, byte_count, &mut self.env);
            }
        }
        Ok(())
    }

    fn deliver_frame(&mut self, frame: Frame) {
        let env = &mut self.env;
        let Endpoint::Validator(receiver) = frame.destination else {
            if let Content::ToClient(stream, message) = frame.content {
                self.clients[stream.client as usize].receive_message(&stream, message, env);
            }
            return;
        };
        let process = self.processes[receiver.as_usize()].as_mut();
        if let Endpoint::Validator(sender) = frame.source {
            if let Some(process) = process.filter(|process| process.is_connected()) {
                process.receive_frame(sender, frame, env);
            }
            return;
        }
        let is_refused = env.coalition.refuses_clients && env.coalition.contains(receiver);
        match (process, frame.content) {
            (Some(Process { stop: Some(stop), .. }), content) => {
                stop.tasks.push(Task::Deliver(Frame { content, ..frame }))
            }
            (Some(process), Content::FromClient(stream, upload)) if !is_refused => {
                process.receive_upload(stream, upload, env)
            }
            (_, Content::FromClient(stream, _)) => env.reset_stream(stream),
            _ => {}
        }
    }

    fn build_report(mut self) -> LoadReport {
        let processes = self.processes.iter().flatten();
        for process in processes.filter(|it| !self.env.coalition.contains(it.id.validator)) {
            let counts = &process.core.validator.get_diagnostics().branch_counts;
            add_branch_counts(&mut self.env.recorder.branch_counts, counts);
        }
        self.env.take_sample();
        self.env.build_report()
    }
}

impl Environment {
    fn get_now(&self) -> Duration {
        self.scheduler.get_now()
    }

    fn set_suspended(&mut self, validator: ValidatorIndex, is_suspended: bool) {
        self.processors.set_suspended(validator, is_suspended, &mut self.scheduler);
        self.links.set_suspended(validator, is_suspended, &mut self.scheduler);
    }

    /// Queues `byte_count` bytes for the disk of `validator`, and returns when they are written.
    fn write_to_disk(&mut self, validator: ValidatorIndex, byte_count: usize) -> Duration {
        let (now, idle_at) = (self.get_now(), &mut self.disk_idle_times[validator.as_usize()]);
        let duration_us = byte_count as u64 / u64::from(self.settings.disk_mb_s.get());
        *idle_at = now.max(*idle_at) + Duration::from_micros(duration_us);
        *idle_at
    }

    /// Any other batch than a forger's holds only requests that the simulator has signed.
    fn verify_batch(&mut self, batch: &Batch) -> bool {
        let verify =
            || Batch::verify_each(std::slice::from_ref(batch), &self.consortium.committee)[0];
        !self.forgers.contains(batch.get_id().owner)
            || *self.batch_validity.entry(batch.get_id().digest).or_insert_with(verify)
    }
}
