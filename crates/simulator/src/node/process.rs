//! One lifetime of a validator, and the queues through which its events and jobs flow.

use std::collections::VecDeque;
use std::time::Duration;

use kiravale_consensus::{Action, Adversary, Config, Event, Now, RecoveredState, Validator};
use kiravale_types::{Height, SecretKey, Timestamp};
use rand::RngExt;

use super::ledger::{Ledger, LedgerOperation};
use super::log_writer::{LogOperation, LogWriter};
use super::{Disk, Job, Node};
use crate::invariants::SeenOffenses;
use crate::scheduler::Task;
use crate::trace::describe_event;
use crate::validator_sets::{MemberSet, Membership};
use crate::world::World;
use crate::{NodeId, Violation};

/// How often a validator may ask for a poll at the present instant before it counts as spinning.
const MAX_IMMEDIATE_POLL_COUNT: u32 = 100;

pub(super) struct Process {
    pub(super) validator: Validator,
    pub(super) membership: Membership,
    pub(super) adversary: Adversary,
    pub(super) log: LogWriter,
    pub(super) ledger: Ledger,
    /// The origin of its monotonic clock.
    pub(super) started_at: Duration,
    pub(super) is_paused: bool,
    /// Added to the latency of each block build.
    pub(super) build_delay: Duration,
    /// Added to the latency of each batch verification.
    pub(super) verification_delay: Duration,
    pub(super) is_downloading: bool,
    /// After a failed write the process runs on, but nothing becomes durable again (D1).
    pub(super) has_storage_failed: bool,
    /// The highest height of an `Action::Commit`.
    pub(super) commit_height: Height,
    /// The records since the last rotation or request for one.
    pub(super) record_count: usize,
    pub(super) seen_offenses: SeenOffenses,
    /// Whether the core has been told of damage, and not of its repair.
    pub(super) is_damage_known: bool,
    node: NodeId,
    start_count: u64,
    events: Vec<Event>,
    /// The time of the one `Job::Poll` that is valid.
    poll_at: Option<Duration>,
    is_poll_requested: bool,
    immediate_poll_count: u32,
    is_writing_log: bool,
    is_syncing_ledger: bool,
    ledger_operations: VecDeque<LedgerOperation>,
}

impl Process {
    /// Returns `None` if the node must follow, or the disk fails during recovery.
    pub(super) fn start(
        node: &mut Node,
        wall: Timestamp,
        world: &mut World,
    ) -> Result<Option<Self>, Violation> {
        let set = world.invariants.sets[node.disk.set_number as usize].clone();
        let ledger = Ledger::open(&set, &node.disk);
        let is_ledger_current =
            ledger.get_chain_state().registry.get_set_number() == set.get_number();
        let keys = world.validator_keys[node.index.as_usize()].iter().filter(|_| is_ledger_current);
        let mut identities = keys.filter_map(|key| {
            Some((set.committee.find_validator(&key.get_public_key())?, key.clone()))
        });
        let Some((own_index, key)) = identities.next() else {
            node.is_following = true;
            return Ok(None);
        };
        let cut = &ledger.get_chain_state().cut;
        let Ok((log, records)) = LogWriter::open(&node.disk, &set.committee, cut) else {
            return Ok(None);
        };
        if records.is_none() && !node.is_state_lost {
            return Err(Violation::FalseStateLoss(node.index));
        }
        node.disk.synced_block_count = node.disk.blocks.len();
        let config = Config {
            committee: set.committee.clone(),
            own_index,
            key: key.into(),
            lane_quota_bytes: world.settings.lane_quota_bytes,
            start_nonce: world.scheduler.rng.random(),
            parameters: world.settings.parameters.clone(),
        };
        let head = node.disk.blocks.last().and_then(|stored| stored.head.clone());
        let recovered =
            RecoveredState { chain_state: ledger.get_chain_state().clone(), head, records };
        Ok(Some(Self {
            membership: Membership { set, own_index },
            adversary: Adversary::new(&config),
            validator: Validator::new(config, recovered, Now { monotonic: Duration::ZERO, wall }),
            log,
            ledger,
            started_at: world.scheduler.get_now(),
            is_paused: false,
            build_delay: Duration::ZERO,
            verification_delay: Duration::ZERO,
            is_downloading: false,
            has_storage_failed: false,
            commit_height: Height(0),
            record_count: 0,
            seen_offenses: SeenOffenses::default(),
            is_damage_known: false,
            node: node.id,
            start_count: node.start_count,
            events: Vec::new(),
            poll_at: None,
            is_poll_requested: false,
            immediate_poll_count: 0,
            is_writing_log: false,
            is_syncing_ledger: false,
            ledger_operations: VecDeque::new(),
        }))
    }

    /// G4: returns whether the core has entered `set`, for which its member has `keys`.
    pub(super) fn enter_set(&mut self, set: MemberSet, keys: &[SecretKey], now: Now) -> bool {
        let key =
            keys.iter().find(|key| set.committee.find_validator(&key.get_public_key()).is_some());
        if !key.is_some_and(|key| {
            self.validator.enter_next_set(set.committee.clone(), key.clone().into(), now)
        }) {
            return false;
        }
        self.adversary.enter_next_set(self.validator.get_config());
        self.membership = Membership { set, own_index: self.validator.get_config().own_index };
        self.seen_offenses = SeenOffenses::default();
        true
    }

    pub(super) fn push_event(&mut self, event: Event, world: &mut World) {
        self.events.push(event);
        if !self.is_poll_requested {
            self.request_poll(world);
        }
    }

    pub(super) fn request_poll(&mut self, world: &mut World) {
        self.is_poll_requested = true;
        let latency = world.scheduler.draw_duration(world.settings.max_poll_latency);
        self.schedule_poll(world.scheduler.get_now() + latency, world);
    }

    /// Passes the queued events and returns the actions, unless this poll is superseded or paused.
    pub(super) fn poll_validator(
        &mut self,
        now: Now,
        is_byzantine: bool,
        world: &mut World,
    ) -> Result<Option<Vec<Action>>, Violation> {
        let time = world.scheduler.get_now();
        if self.poll_at.take_if(|poll_at| *poll_at <= time).is_none() || self.is_paused {
            return Ok(None);
        }
        self.is_poll_requested = false;
        for event in self.events.drain(..) {
            let event = self.validator.resolve_event(event);
            world.record(Some(self.node), || describe_event(&event));
            let set = &self.membership.set;
            self.seen_offenses.record_event(
                &event,
                &set.committee,
                || set.find_indexes(world.invariants.faulty),
                || self.validator.get_status(),
            );
            match event {
                Event::DamageFound(_) => self.is_damage_known = true,
                Event::DamageRepaired => self.is_damage_known = false,
                _ => {}
            }
            if let Some(event) = self.adversary.filter_event(event, now) {
                self.validator.handle_event(event, now);
            }
        }
        if self.record_count >= world.settings.rotation_record_count {
            self.record_count = 0;
            self.validator.request_log_rotation();
        }
        let mut actions = self.validator.poll_actions(now);
        if is_byzantine {
            actions = self.adversary.filter_actions(actions, &self.validator.get_status(), now);
        }
        let deadline = self.validator.get_deadline();
        self.immediate_poll_count =
            if deadline <= now.monotonic { self.immediate_poll_count + 1 } else { 0 };
        if self.immediate_poll_count > MAX_IMMEDIATE_POLL_COUNT {
            return Err(Violation::Contract(format!("deadline {deadline:?} stays in the past")));
        }
        let deadline = deadline.min(self.adversary.get_deadline().unwrap_or(Duration::MAX));
        self.schedule_poll(self.started_at + deadline, world);
        Ok(Some(actions))
    }

    pub(super) fn count_buffered_items(&self) -> usize {
        self.validator.count_buffered_items() + self.ledger.get_built_count()
    }

    pub(super) fn schedule_job(&self, max_delay: Duration, job: Job, world: &mut World) {
        world.scheduler.schedule_within(max_delay, Task::Run(self.node, self.start_count, job));
    }

    pub(super) fn push_log_operation(&mut self, operation: LogOperation) {
        if !self.has_storage_failed {
            self.log.push_operation(operation);
        }
    }

    /// Starts the next write of the log if one is due and none is running.
    pub(super) fn schedule_log_write(&mut self, disk: &Disk, world: &mut World) {
        if self.is_writing_log || self.has_storage_failed {
            return;
        }
        let count = self.log.count_due_operations();
        if count > 0 {
            self.is_writing_log = true;
            let latency = world.scheduler.draw_duration(world.settings.max_sync_latency);
            let time = world.scheduler.get_now() + latency + disk.faults.fsync_delay;
            world
                .scheduler
                .schedule_at(time, Task::Run(self.node, self.start_count, Job::WriteLog(count)));
        }
    }

    pub(super) fn write_log(&mut self, count: usize, disk: &Disk, world: &mut World) {
        self.is_writing_log = false;
        match self.log.run_operations(count) {
            Ok(Some(ticket)) => self.push_event(Event::Synced(ticket), world),
            Ok(None) => {}
            Err(_) => self.has_storage_failed = true,
        }
        self.prune_log(disk);
        self.schedule_log_write(disk, world);
    }

    pub(super) fn push_ledger_operation(&mut self, operation: LedgerOperation, world: &mut World) {
        self.ledger_operations.push_back(operation);
        if self.ledger_operations.len() == 1 {
            self.schedule_ledger_operation(world);
        }
    }

    fn schedule_ledger_operation(&self, world: &mut World) {
        let Some(operation) = self.ledger_operations.front() else { return };
        let mut latency = world.scheduler.draw_duration(world.settings.max_compute_latency);
        if matches!(operation, LedgerOperation::Build(..)) {
            latency += self.build_delay;
        }
        let task = Task::Run(self.node, self.start_count, Job::RunLedgerOperation);
        world.scheduler.schedule_at(world.scheduler.get_now() + latency, task);
    }

    pub(super) fn run_ledger_operation(
        &mut self,
        disk: &mut Disk,
        world: &mut World,
    ) -> Result<(), Violation> {
        let Some(operation) = self.ledger_operations.pop_front() else { return Ok(()) };
        self.schedule_ledger_operation(world);
        if disk.is_failing() && matches!(operation, LedgerOperation::Import(_)) {
            self.has_storage_failed = true;
            return Ok(());
        }
        if let Some(event) = self.ledger.run_operation(operation, disk, &mut world.invariants)? {
            self.push_event(event, world);
        }
        if disk.synced_block_count < disk.blocks.len() && !self.is_syncing_ledger {
            self.is_syncing_ledger = true;
            self.schedule_job(world.settings.max_ledger_sync_latency, Job::SyncLedger, world);
        }
        Ok(())
    }

    pub(super) fn sync_ledger(&mut self, disk: &mut Disk) {
        self.has_storage_failed |= disk.is_failing();
        if !self.has_storage_failed {
            self.is_syncing_ledger = false;
            disk.synced_block_count = disk.blocks.len();
            self.prune_log(disk);
        }
    }

    fn prune_log(&mut self, disk: &Disk) {
        self.has_storage_failed =
            self.has_storage_failed || self.log.prune_files(disk.get_synced_height()).is_err();
    }

    fn schedule_poll(&mut self, time: Duration, world: &mut World) {
        if self.poll_at.is_none_or(|poll_at| time < poll_at) {
            self.poll_at = Some(time);
            world.scheduler.schedule_at(time, Task::Run(self.node, self.start_count, Job::Poll));
        }
    }
}
