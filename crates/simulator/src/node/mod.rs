//! One simulated machine: a disk, a clock and at most one validator process.

mod actions;
mod disk;
mod ledger;
mod log_writer;
mod process;

use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{Action, Behavior, Event, Now, Status};
use kiravale_types::{BlockDraft, ChainState, Position, RequestKey, Timestamp, ValidatorIndex};
use rand::RngExt;

pub use self::disk::Disk;
pub(crate) use self::disk::StoredBlock;
use self::ledger::{Ledger, LedgerOperation};
use self::process::Process;
use crate::validator_sets::Membership;
use crate::world::{BranchCounts, World, add_branch_counts};
use crate::{NodeId, Violation};

/// The wall clock at the start of every run: 2027-01-01.
pub(crate) const WALL_CLOCK_ORIGIN: Timestamp = Timestamp(1_798_761_600_000);

pub(crate) struct Node {
    pub(crate) id: NodeId,
    /// Its member number.
    pub(crate) index: ValidatorIndex,
    /// Whether it is up without a process, because it cannot vote in the newest set that it knows.
    pub(crate) is_following: bool,
    /// G5: the number of a later set that a peer revealed.
    pub(crate) learned_set: Option<u64>,
    pub(crate) disk: Disk,
    pub(crate) clock_offset_ms: i64,
    /// Whether the disk was replaced and the validator has not voted since.
    pub(crate) is_state_lost: bool,
    pub(crate) is_serving_false_history: bool,
    pub(crate) crash_trigger: Option<CrashTrigger>,
    behavior: Option<Behavior>,
    start_count: u64,
    process: Option<Box<Process>>,
}

/// Selects the action before which a node loses power.
pub(crate) type CrashTrigger = Box<dyn FnMut(&Action) -> bool>;

/// Deferred work of a process.
pub(crate) enum Job {
    Poll,
    /// Performs this many queued log operations.
    WriteLog(usize),
    RunLedgerOperation,
    SyncLedger,
    Report(Box<Event>),
    /// Downloads blocks from the first of these members that serves any (D5).
    Download(Vec<ValidatorIndex>),
}

impl Node {
    pub(crate) fn new(id: NodeId, index: ValidatorIndex, disk: Disk) -> Self {
        Self {
            id,
            index,
            disk,
            clock_offset_ms: 0,
            is_following: false,
            learned_set: None,
            is_state_lost: false,
            is_serving_false_history: false,
            crash_trigger: None,
            behavior: None,
            start_count: 0,
            process: None,
        }
    }

    pub(crate) fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub(crate) fn is_responsive(&self) -> bool {
        self.process.as_ref().is_some_and(|process| !process.is_paused)
    }

    pub(crate) fn is_serving_api(&self) -> bool {
        self.is_following || self.is_responsive()
    }

    pub(crate) fn get_membership(&self) -> Option<&Membership> {
        Some(&self.process.as_ref()?.membership)
    }

    pub(crate) fn has_storage_failed(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.has_storage_failed)
    }

    pub(crate) fn is_current(&self, start_count: u64) -> bool {
        self.is_running() && self.start_count == start_count
    }

    /// Starts a process unless one is running or the disk fails during recovery.
    pub(crate) fn start(&mut self, world: &mut World) -> Result<(), Violation> {
        if self.is_running() {
            return Ok(());
        }
        self.start_count += 1;
        self.is_following = false;
        let wall = self.read_wall_clock(world);
        self.process = Process::start(self, wall, world)?.map(Box::new);
        self.set_behavior(self.behavior.clone(), world);
        Ok(())
    }

    /// G4: takes the process into the set that its ledger's last block opens, and returns whether it did.
    pub(crate) fn enter_next_set(&mut self, world: &mut World) -> bool {
        let Some(mut process) = self.process.take() else { return false };
        let set = world.invariants.sets[self.disk.set_number as usize].clone();
        let (keys, now) =
            (&world.validator_keys[self.index.as_usize()], self.read_clocks(&process, world));
        let has_entered = process.enter_set(set, keys, now);
        if has_entered {
            process.ledger = Ledger::open(&process.membership.set, &self.disk);
            self.learned_set = None;
            process.request_poll(world);
        }
        self.process = Some(process);
        has_entered
    }

    /// Returns whether the core has committed a seal of a set change, and the ledger has synced it.
    pub(crate) fn is_at_seal(&self) -> bool {
        self.process.as_ref().is_some_and(|process| {
            let state = process.ledger.get_chain_state();
            state.is_set_retired && process.validator.get_status().height == state.header.height
        })
    }

    pub(crate) fn is_ready_to_stop(&self) -> bool {
        self.process.as_ref().is_none_or(|process| process.validator.is_ready_to_stop())
    }

    /// Ends the process. Its queued log writes are interrupted at a random file operation.
    pub(crate) fn kill(&mut self, world: &mut World) {
        (self.is_following, self.learned_set) = (false, None);
        if let Some(process) = self.process.take() {
            add_branch_counts(
                &mut world.branch_counts,
                &process.validator.get_diagnostics().branch_counts,
            );
            let operation_count = world.scheduler.rng.random_range(0..24u64).saturating_sub(8) / 2;
            process.log.interrupt(&self.disk, operation_count);
        }
    }

    pub(crate) fn lose_power(&mut self, world: &mut World) {
        self.kill(world);
        self.disk.lose_power(&mut world.scheduler.rng);
    }

    pub(crate) fn set_paused(&mut self, is_paused: bool, world: &mut World) {
        if let Some(process) = &mut self.process {
            process.is_paused = is_paused;
            process.request_poll(world);
        }
    }

    pub(crate) fn set_build_delay(&mut self, build_delay: Duration) {
        if let Some(process) = &mut self.process {
            process.build_delay = build_delay;
        }
    }

    pub(crate) fn set_verification_delay(&mut self, delay: Duration) {
        if let Some(process) = &mut self.process {
            process.verification_delay = delay;
        }
    }

    pub(crate) fn set_behavior(&mut self, behavior: Option<Behavior>, world: &mut World) {
        if let Some(process) = &mut self.process {
            process.adversary.set_behavior(behavior.clone());
            process.request_poll(world);
        }
        self.behavior = behavior;
    }

    /// Returns false if no process receives the event.
    pub(crate) fn push_event(&mut self, event: Event, world: &mut World) -> bool {
        self.process.as_mut().map(|process| process.push_event(event, world)).is_some()
    }

    pub(crate) fn get_status(&self) -> Option<Status> {
        Some(self.process.as_ref()?.validator.get_status())
    }

    pub(crate) fn get_chain_state(&self) -> Option<&Arc<ChainState>> {
        Some(self.process.as_ref()?.ledger.get_chain_state())
    }

    pub(crate) fn get_branch_counts(&self) -> Option<&BranchCounts> {
        Some(&self.process.as_ref()?.validator.get_diagnostics().branch_counts)
    }

    pub(crate) fn are_seen_offenders_convicted(&self) -> bool {
        self.process.as_ref().is_none_or(|process| {
            process.seen_offenses.are_offenders_convicted(process.ledger.get_chain_state())
        })
    }

    pub(crate) fn count_buffered_items(&self) -> usize {
        self.process.as_deref().map_or(0, Process::count_buffered_items)
    }

    pub(crate) fn find_position(&self, key: &RequestKey) -> Option<Position> {
        self.process.as_ref()?.ledger.find_position(key)
    }

    pub(crate) fn build_block(
        &mut self,
        draft: &BlockDraft,
        world: &mut World,
    ) -> Option<Arc<ChainState>> {
        self.process.as_mut()?.ledger.build_block(draft, &mut world.invariants)
    }

    /// Ends a download, whose result is `blocks`.
    pub(crate) fn finish_download(&mut self, blocks: Vec<StoredBlock>, world: &mut World) {
        if let Some(process) = &mut self.process {
            process.is_downloading = false;
            if !blocks.is_empty() {
                process.push_ledger_operation(LedgerOperation::Import(blocks), world);
            }
        }
    }

    /// Runs any job but [`Job::Download`], which needs other nodes.
    pub(crate) fn run_job(&mut self, job: Job, world: &mut World) -> Result<(), Violation> {
        let Some(process) = &mut self.process else { return Ok(()) };
        match job {
            Job::Poll => return self.poll_process(world),
            Job::WriteLog(count) => process.write_log(count, &self.disk, world),
            Job::RunLedgerOperation => process.run_ledger_operation(&mut self.disk, world)?,
            Job::SyncLedger => process.sync_ledger(&mut self.disk),
            Job::Report(event) => process.push_event(*event, world),
            Job::Download(_) => unreachable!("the cluster runs downloads"),
        }
        Ok(())
    }

    pub(crate) fn read_wall_clock(&self, world: &World) -> Timestamp {
        let origin = Timestamp(WALL_CLOCK_ORIGIN.0.saturating_add_signed(self.clock_offset_ms));
        origin.saturating_add(world.scheduler.get_now())
    }

    fn read_clocks(&self, process: &Process, world: &World) -> Now {
        let monotonic: Duration = world.scheduler.get_now() - process.started_at;
        Now { monotonic, wall: self.read_wall_clock(world) }
    }
}
