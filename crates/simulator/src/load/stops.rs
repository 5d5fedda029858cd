//! Lost processor time: the faults that stop a process, and the steal time of a virtual machine.
//!
//! A stopped process runs no thread and no timer, and its uplink's scheduler releases nothing. Its
//! socket still receives, until it is full.

use std::time::Duration;

use kiravale_consensus::Event;
use kiravale_types::ValidatorIndex;
use kiravale_workload::SecondsRange;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::faults::HANDSHAKE_DELAY_COUNT;
use super::processors::ProcessId;
use super::{Simulation, Task};

/// The silence after which a peer closes its connections (`docs/links.md`).
const SILENCE_TIMEOUT: Duration = Duration::from_millis(3500);
/// From the worst machine to the best, the steal time falls by the factor e to this power.
const STEAL_DECAY: f64 = 5.0;
/// As in `kiravale bench`: how long a throttled validator runs before its processor time is read.
const THROTTLE_INTERVAL: Duration = Duration::from_millis(10);
/// The period of the unused processor time that a throttled validator may accumulate.
const THROTTLE_PERIOD: Duration = Duration::from_millis(100);

pub(super) struct Stop {
    pub(super) end: Duration,
    /// The tasks that wait for the process.
    pub(super) tasks: Vec<Task>,
    /// Whether the peers have closed their connections.
    pub(super) is_disconnected: bool,
    start: Duration,
}

pub(super) enum StopTask {
    Resume(ProcessId),
    /// Closes the connections to the process, if it has been stopped for [`SILENCE_TIMEOUT`].
    Disconnect(ProcessId),
    /// Starts the next stop of a series, which ends at this time.
    Repeat(ValidatorIndex, Box<StopPattern>, Duration),
}

pub(super) enum StopPattern {
    Flap {
        down_s: SecondsRange,
        up_s: SecondsRange,
    },
    /// The host takes `fraction` of the time, in bursts of exponentially distributed length.
    Steal {
        fraction: f64,
    },
    /// `allowed_time` is the value that the validator's processor time may have reached by now.
    Throttle {
        allowed_cores: f64,
        allowed_time: Duration,
    },
}

impl Simulation {
    /// Gives each machine its steal time, in an order that the seed determines.
    pub(super) fn start_steal_time(&mut self) {
        let max_fraction = f64::from(self.env.settings.steal_percent) / 100.0;
        if max_fraction == 0.0 {
            return;
        }
        let mut validators = Vec::from_iter(self.env.workload.topology.iter_validators());
        validators.shuffle(&mut self.env.scheduler.rng);
        for (rank, &validator) in validators.iter().enumerate() {
            let exponent = -STEAL_DECAY * rank as f64 / validators.len() as f64;
            let pattern = StopPattern::Steal { fraction: max_fraction * exponent.exp() };
            self.repeat_stops(validator, Box::new(pattern), Duration::MAX);
        }
    }

    pub(super) fn run_stop_task(&mut self, task: StopTask) -> anyhow::Result<()> {
        match task {
            StopTask::Resume(id) => return self.resume_process(id),
            StopTask::Disconnect(id) => {
                let now = self.env.get_now();
                if let Some(stop) = self.find_stop(id)
                    && stop.start + SILENCE_TIMEOUT <= now
                {
                    stop.is_disconnected = true;
                    self.close_connections(id.validator);
                }
            }
            StopTask::Repeat(validator, pattern, end) => self.repeat_stops(validator, pattern, end),
        }
        Ok(())
    }

    /// Starts a stop of `pattern`, and schedules the next unless that would follow `end`.
    pub(super) fn repeat_stops(
        &mut self,
        validator: ValidatorIndex,
        mut pattern: Box<StopPattern>,
        end: Duration,
    ) {
        let (now, env) = (self.env.get_now(), &mut self.env);
        let rng = &mut env.scheduler.rng;
        let (stop_duration, run_duration) = match &mut *pattern {
            StopPattern::Flap { down_s, up_s } => {
                (down_s.sample_duration(rng), up_s.sample_duration(rng))
            }
            StopPattern::Steal { fraction } => {
                let mean = Duration::from_millis(env.settings.steal_burst_ms.get().into());
                let mut draw_factor = || -(1.0 - rng.random::<f64>()).ln();
                (mean.mul_f64(draw_factor()), mean.mul_f64(draw_factor() * (1.0 / *fraction - 1.0)))
            }
            StopPattern::Throttle { allowed_cores, allowed_time } => {
                let used_time = env.processors.get_process_time(validator);
                let excess_s = used_time.saturating_sub(*allowed_time).as_secs_f64();
                let saved_time = THROTTLE_PERIOD.mul_f64(*allowed_cores);
                *allowed_time = (*allowed_time).clamp(used_time, used_time + saved_time)
                    + THROTTLE_INTERVAL.mul_f64(*allowed_cores);
                let duration = Duration::try_from_secs_f64(excess_s / *allowed_cores);
                (duration.unwrap_or(Duration::MAX), THROTTLE_INTERVAL)
            }
        };
        let stop_end = end.min(now.saturating_add(stop_duration));
        self.stop_process(validator, stop_end);
        if stop_end + run_duration < end {
            let task = Task::Stop(StopTask::Repeat(validator, pattern, end));
            self.env.scheduler.schedule_at(stop_end + run_duration, task);
        }
    }

    /// Stops the process of `validator`, if it has one, until at least `end`.
    pub(super) fn stop_process(&mut self, validator: ValidatorIndex, end: Duration) {
        let (start, env) = (self.env.get_now(), &mut self.env);
        let process = self.processes[validator.as_usize()].as_mut();
        let Some(process) = process.filter(|_| start < end) else { return };
        let stop = process.stop.get_or_insert_with(|| {
            env.set_suspended(validator, true);
            Stop { start, end: start, tasks: Vec::new(), is_disconnected: false }
        });
        let disconnect_at = stop.start + SILENCE_TIMEOUT;
        if (stop.end..end).contains(&disconnect_at) {
            env.scheduler.schedule_at(disconnect_at, Task::Stop(StopTask::Disconnect(process.id)));
        }
        stop.end = stop.end.max(end);
        env.scheduler.schedule_at(stop.end, Task::Stop(StopTask::Resume(process.id)));
    }

    fn find_stop(&mut self, id: ProcessId) -> Option<&mut Stop> {
        self.processes[id.validator.as_usize()].as_mut().filter(|it| it.id == id)?.stop.as_mut()
    }

    fn resume_process(&mut self, id: ProcessId) -> anyhow::Result<()> {
        let now = self.env.get_now();
        let process = self.processes[id.validator.as_usize()].as_mut().filter(|it| it.id == id);
        let Some(stop) = process.and_then(|it| it.stop.take_if(|stop| stop.end <= now)) else {
            return Ok(());
        };
        self.env.set_suspended(id.validator, false);
        stop.tasks.into_iter().try_for_each(|task| self.run_task(task))?;
        if stop.is_disconnected {
            self.open_connections(id.validator);
        }
        Ok(())
    }

    /// Reports to both sides the new connections between `validator` and the processes that can answer.
    pub(super) fn open_connections(&mut self, validator: ValidatorIndex) {
        let Some(process) = &self.processes[validator.as_usize()] else { return };
        let peers = self.processes.iter().flatten();
        for peer in peers.filter(|peer| peer.id != process.id && peer.is_connected()) {
            for (receiver, other) in [(peer, validator), (process, peer.id.validator)] {
                let env = &mut self.env;
                receiver.report_connection(other, HANDSHAKE_DELAY_COUNT, Event::PeerConnected, env);
            }
        }
    }

    /// Reports to both sides that the connections of `validator` have closed.
    pub(super) fn close_connections(&mut self, validator: ValidatorIndex) {
        let process = self.processes[validator.as_usize()].as_ref();
        for peer in self.processes.iter().flatten().filter(|it| it.id.validator != validator) {
            peer.report_connection(validator, 1, Event::PeerDisconnected, &mut self.env);
            if let Some(process) = process {
                let other = peer.id.validator;
                process.report_connection(other, 1, Event::PeerDisconnected, &mut self.env);
            }
        }
    }
}
