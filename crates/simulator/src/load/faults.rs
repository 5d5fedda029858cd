//! The `[[fault]]` tables that the simulation supports, and the start and end of processes.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use kiravale_consensus::{Behavior, Event, Record};
use kiravale_types::ValidatorIndex;
use kiravale_types::governance::GovernanceAction;
use kiravale_workload::{BehaviorName, ByzantineFault, FaultKind, Leadership, TargetContext};

use super::links::Endpoint;
use super::processors::ProcessId;
use super::stops::StopPattern;
use super::validator::{Process, Work};
use super::{Environment, Simulation, Task};
use crate::world::add_branch_counts;

/// The one-way delays of TCP's and TLS's handshakes and of the hellos.
pub(super) const HANDSHAKE_DELAY_COUNT: u32 = 6;

pub(super) struct Faults {
    /// By validator.
    disks: Vec<StoppedState>,
    faulty: BTreeSet<ValidatorIndex>,
    labels: HashMap<String, Vec<ValidatorIndex>>,
}

/// What the last process of a validator left.
#[derive(Default, Clone)]
struct StoppedState {
    start_count: u32,
    height: usize,
    records: Vec<Record>,
}

/// A fault is named by its index in the workload.
pub(super) enum FaultTask {
    Start(usize),
    End(usize, Vec<ValidatorIndex>),
    /// Approves the proposal of this action once it has committed.
    Approve(Box<GovernanceAction>),
}

impl Faults {
    pub(super) fn new(validator_count: usize) -> Self {
        let disks = vec![StoppedState::default(); validator_count];
        Self { disks, faulty: BTreeSet::new(), labels: HashMap::new() }
    }

    /// Schedules every fault from the present time, and fails if one cannot be honored.
    pub(super) fn schedule_faults(&self, env: &mut Environment) -> Result<()> {
        for (index, fault) in env.workload.faults.iter().enumerate() {
            ensure!(
                fault.trigger.is_none() && fault.repeat_count.is_none(),
                "fault[{index}]: the simulator supports neither trigger nor repeat_count"
            );
            let time = env.scheduler.get_now() + fault.at_s.0;
            env.scheduler.schedule_at(time, Task::Fault(FaultTask::Start(index)));
        }
        Ok(())
    }
}

impl Simulation {
    pub(super) fn run_fault_task(&mut self, task: FaultTask) -> Result<()> {
        let (index, targets, is_active) = match task {
            FaultTask::Start(index) => (index, self.select_targets(index)?, true),
            FaultTask::End(index, targets) => (index, targets, false),
            FaultTask::Approve(action) => {
                self.approve_proposal(action);
                return Ok(());
            }
        };
        let kind = self.env.workload.faults[index].kind.clone();
        let end = self.env.get_fault_end(index);
        for validator in targets {
            if !is_active {
                self.faults.faulty.remove(&validator);
            }
            self.set_fault(validator, &kind, is_active, end)?;
        }
        Ok(())
    }

    pub(super) fn start_validator(&mut self, validator: ValidatorIndex) {
        let (env, disk) = (&mut self.env, &mut self.faults.disks[validator.as_usize()]);
        if self.processes[validator.as_usize()].is_some() {
            return;
        }
        disk.start_count += 1;
        let id = ProcessId { validator, start_count: disk.start_count };
        let process = Process::start(id, disk.height, std::mem::take(&mut disk.records), env);
        self.processes[validator.as_usize()] = Some(process);
        self.open_connections(validator);
    }

    fn kill_validator(&mut self, validator: ValidatorIndex) {
        let Some(process) = self.processes[validator.as_usize()].take() else { return };
        let disk = &mut self.faults.disks[validator.as_usize()];
        (disk.height, disk.records) = (process.ledger.height, process.log.files.concat());
        let counts = &process.core.validator.get_diagnostics().branch_counts;
        add_branch_counts(&mut self.env.recorder.branch_counts, counts);
        for stream in self.clients.iter().filter_map(|client| client.find_stream(validator)) {
            self.env.reset_stream(stream);
        }
        if process.stop.is_some() {
            self.env.set_suspended(validator, false);
        }
        self.close_connections(validator);
    }

    /// Resolves the targets of the fault with `index`, and schedules its end.
    fn select_targets(&mut self, index: usize) -> Result<Vec<ValidatorIndex>> {
        let (env, faults) = (&mut self.env, &mut self.faults);
        let fault = &env.workload.faults[index];
        let statuses = self.processes.iter().flatten().map(|process| &process.core.status);
        let newest = statuses.max_by_key(|status| (status.epoch, status.view));
        let context = TargetContext {
            workload: &env.workload,
            faulty: faults.faulty.clone(),
            includes_whole_sites: false,
            labels: &faults.labels,
            leadership: Leadership {
                leader: newest.and_then(|status| status.leader),
                ..Leadership::default()
            },
        };
        let targets = context.resolve_selectors(&fault.target, &mut env.scheduler.rng)?;
        faults.faulty.extend(&targets);
        faults.labels.extend(fault.label.clone().map(|label| (label, targets.clone())));
        let task = Task::Fault(FaultTask::End(index, targets.clone()));
        env.scheduler.schedule_at(env.get_fault_end(index), task);
        Ok(targets)
    }

    fn set_fault(
        &mut self,
        validator: ValidatorIndex,
        kind: &FaultKind,
        is_active: bool,
        end: Duration,
    ) -> Result<()> {
        let env = &mut self.env;
        let select_delay = |delay: Duration| if is_active { delay } else { Duration::ZERO };
        match (kind, &mut self.processes[validator.as_usize()]) {
            (FaultKind::Crash {}, _) if is_active => self.kill_validator(validator),
            (FaultKind::Crash {}, _) => self.start_validator(validator),
            (FaultKind::SlowNetwork { added_delay_ms, final_added_delay_ms: None, .. }, _) => {
                env.links.added_delays[validator.as_usize()] =
                    select_delay(added_delay_ms.as_milliseconds());
            }
            (FaultKind::RotateKey {}, _) if is_active => self.propose_rotation(validator),
            (FaultKind::Pause {}, _) if is_active => self.stop_process(validator, end),
            (&FaultKind::Flap { down_s, up_s: Some(up_s) }, _) if is_active => {
                self.repeat_stops(validator, Box::new(StopPattern::Flap { down_s, up_s }), end)
            }
            (FaultKind::SlowCpu { cpu_percent_of_normal_use: percent }, _) if is_active => {
                let allowed_cores = env.compute_recent_cores(validator) * percent.0 / 100.0;
                let allowed_time = env.processors.get_process_time(validator);
                self.repeat_stops(
                    validator,
                    Box::new(StopPattern::Throttle { allowed_cores, allowed_time }),
                    end,
                )
            }
            (
                FaultKind::RotateKey {}
                | FaultKind::Pause {}
                | FaultKind::Flap { .. }
                | FaultKind::SlowCpu { .. },
                _,
            )
            | (_, None) => {}
            (FaultKind::SlowDisk { fsync_delay_ms }, Some(process)) => {
                process.log.fsync_delay = select_delay(fsync_delay_ms.as_milliseconds());
            }
            (FaultKind::Byzantine(keys), Some(process)) => {
                process
                    .core
                    .adversary
                    .set_behavior(Some(convert_behavior(keys)?).filter(|_| is_active));
                process.schedule_round(env.get_now(), env);
            }
            _ => bail!("the simulator does not support the fault {kind:?}"),
        }
        Ok(())
    }
}

impl Environment {
    fn get_fault_end(&self, index: usize) -> Duration {
        let fault = &self.workload.faults[index];
        let offset =
            fault.at_s.0.saturating_add(fault.duration_s.0).min(self.workload.duration_s.0);
        self.get_now() - self.get_offset() + offset
    }
}

impl Process {
    /// Reports a change of the connection to `peer` after `delay_count` one-way delays.
    pub(super) fn report_connection(
        &self,
        peer: ValidatorIndex,
        delay_count: u32,
        build_event: fn(ValidatorIndex) -> Event,
        env: &mut Environment,
    ) {
        let [source, destination] = [peer, self.id.validator].map(Endpoint::Validator);
        let time = env.get_now() + delay_count * env.links.get_delay(source, destination);
        self.set_timer(time, Work::ReportConnection(Box::new(build_event(peer))), env);
    }
}

fn convert_behavior(keys: &ByzantineFault) -> Result<Behavior> {
    Ok(match (keys.behavior, keys.timeout_fraction) {
        (BehaviorName::StallWhenLeader, _) => Behavior::StallWhenLeader,
        (BehaviorName::DelayBelowTimeout, Some(fraction)) => {
            Behavior::DelayBelowTimeout { timeout_fraction: fraction.0 }
        }
        (name, _) => bail!("the simulator does not support the behavior {name}"),
    })
}
