//! The threads that build blocks, append them, and prune the vote log behind them.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use kiravale_consensus::{BuildId, CheckRequest, Event};
use kiravale_ledger::{
    ImportError, Ledger, LedgerBlock, LedgerSyncer, LogPruner, PendingCommit, VerifiedRange,
};
use kiravale_types::{BlockDraft, CertifiedHead, ChainState, Committee, Digest};
use tokio::sync::oneshot;

use crate::common::core_handle::CoreHandle;
use crate::common::membership::MembershipReceiver;
use crate::common::metrics::{Stage, StageMetrics};
use crate::common::queue::WorkQueue;

/// Imports that follow one another within this time share an fsync.
const IMPORT_GAP: Duration = Duration::from_millis(2);
/// The core hears of an import after at most this long.
const MAX_REPORT_DELAY: Duration = Duration::from_millis(500);
/// Builds, and therefore votes, wait for the disk once this many jobs do.
const MAX_APPEND_JOB_COUNT: usize = 16;

/// The core's windows bound its length: the core waits for the result of each build.
pub type LedgerQueue = WorkQueue<LedgerCommand>;
/// Each request has the generation of its core, which is replaced only after its last ledger command.
pub type CheckQueue = WorkQueue<(u64, CheckRequest)>;

/// Hears of each change of the ledger's head, after readers see it. No method may block.
pub trait LedgerObserver: Send + Sync {
    /// `state` is that of the new head.
    fn notify_state(&self, state: Arc<ChainState>);
    /// The head is the seal that starts `committee`.
    fn notify_next_set(&self, committee: Arc<Committee>);
    /// The core has committed `blocks`, which `head` covers.
    fn notify_committed(&self, head: &Arc<CertifiedHead>, blocks: &[Arc<LedgerBlock>]);
    /// Catch-up has advanced the head.
    fn notify_caught_up(&self);
}

/// Work that is ordered with respect to the ledger's commits.
pub enum LedgerCommand {
    Build(BuildId, BlockDraft),
    /// Appends the blocks up to a head, which the core committed at this time.
    Commit(Arc<CertifiedHead>, Instant),
    /// Forgets these uncommitted blocks.
    Discard(Vec<Digest>),
    /// Appends a downloaded range, and replies whether it connects to the head.
    Import(Box<VerifiedRange>, oneshot::Sender<bool>),
    Check(CheckRequest),
    /// Syncs the ledger, stores a validator set and the one that a seal at the head starts, and replies
    /// with the newest.
    AdoptCommittee(Arc<Committee>, oneshot::Sender<Arc<Committee>>),
    /// Deletes old vote log files once the earlier commits are durable.
    PruneLog(Pruning),
}

/// The deletion of the vote log files before one rotation.
pub struct Pruning {
    pub pruner: LogPruner,
    /// They are notified after it.
    pub waiters: Vec<oneshot::Sender<()>>,
}

/// The work of the thread `ledger-append`, in the order of the commands.
pub enum AppendJob {
    Append(PendingCommit, Arc<CertifiedHead>, Instant),
    /// Runs once the earlier commits are appended.
    Notify(Box<dyn FnOnce() + Send>),
}

/// The thread that builds and imports blocks. A second one appends the commits, so that a vote does
/// not wait for their writes (`journal/ledger-pipeline.md`).
pub struct LedgerThread {
    pub ledger: Ledger,
    pub core: CoreHandle,
    pub observer: Arc<dyn LedgerObserver>,
    pub append_jobs: Arc<WorkQueue<AppendJob>>,
    pub log_pruners: Arc<WorkQueue<Pruning>>,
    pub checks: Arc<CheckQueue>,
    pub membership: MembershipReceiver,
}

impl LedgerThread {
    /// Performs the commands of `queue` in order until it is closed.
    pub fn run(self, queue: &LedgerQueue) -> io::Result<()> {
        let result = self.perform_commands(queue);
        // Dropping the remaining commands ends the waits for their replies.
        queue.close();
        queue.clear_items();
        match result {
            // The thread `ledger-append` has failed, and reports the cause.
            Err(error) if error.get_ref().is_some_and(|it| it.is::<mpsc::RecvError>()) => Ok(()),
            result => result,
        }
    }

    fn perform_commands(mut self, queue: &LedgerQueue) -> io::Result<()> {
        // The time of the first import that the core has not heard of.
        let mut imported_at: Option<Instant> = None;
        loop {
            let command = queue.take_first(imported_at.map(|_| Instant::now() + IMPORT_GAP));
            let is_import = matches!(command, Some(LedgerCommand::Import(..)));
            if imported_at.take_if(|at| !is_import || at.elapsed() >= MAX_REPORT_DELAY).is_some() {
                self.report_imports()?;
            }
            match command {
                Some(command) => self.perform_command(command, &mut imported_at)?,
                None if queue.is_closed() => break,
                None => {}
            }
        }
        self.wait_for_appends()?;
        self.ledger.get_syncer().sync()
    }

    fn perform_command(
        &mut self,
        command: LedgerCommand,
        imported_at: &mut Option<Instant>,
    ) -> io::Result<()> {
        match command {
            LedgerCommand::Build(id, draft) => {
                self.core.push_event(Event::BlockBuilt(id, self.ledger.build(&draft)?));
            }
            LedgerCommand::Commit(head, committed_at) => {
                if let Some(commit) = self.ledger.start_commit(&head)? {
                    self.append_jobs.push(AppendJob::Append(commit, head, committed_at));
                }
                if self.append_jobs.get_length() >= MAX_APPEND_JOB_COUNT {
                    self.wait_for_appends()?;
                }
            }
            LedgerCommand::Import(range, reply) => {
                self.wait_for_appends()?;
                let height = self.ledger.get_chain_state().header.height;
                let result = self.ledger.import_range(*range);
                let is_imported = result.is_ok();
                match result {
                    Err(ImportError::Io(error)) => return Err(error),
                    Err(error @ ImportError::Inapplicable(_)) => {
                        tracing::error!(%error, "stopped following the ledger");
                        self.core.report_inapplicable_block();
                    }
                    Ok(_) | Err(ImportError::Disconnected(_) | ImportError::UnknownSet(_)) => {}
                }
                let _ = reply.send(is_imported);
                if self.ledger.get_chain_state().header.height > height {
                    imported_at.get_or_insert_with(Instant::now);
                    // Readers see the blocks already, so revocations must not wait for the sync.
                    self.observer.notify_state(self.ledger.get_chain_state());
                }
            }
            LedgerCommand::AdoptCommittee(committee, reply) => {
                _ = reply.send(self.adopt_committee(committee)?)
            }
            LedgerCommand::Discard(hashes) => self.ledger.discard_blocks(&hashes),
            LedgerCommand::Check(request) => {
                let (checks, generation) = (self.checks.clone(), self.core.get_generation());
                self.run_after_appends(move || checks.push((generation, request)));
            }
            LedgerCommand::PruneLog(pruning) => {
                let pruners = self.log_pruners.clone();
                self.run_after_appends(move || pruners.push(pruning));
            }
        }
        Ok(())
    }

    fn adopt_committee(&mut self, committee: Arc<Committee>) -> io::Result<Arc<Committee>> {
        self.wait_for_appends()?;
        // No start replays the vote log of an earlier set, and a follower has synced no import (D1).
        self.ledger.get_syncer().sync()?;
        self.ledger.adopt_committee(committee)?;
        if let Some(next_set) = self.ledger.find_next_set()? {
            self.ledger.adopt_committee(next_set)?;
        }
        let committee = self.ledger.get_committee().clone();
        publish_registry(&*self.observer, self.ledger.get_chain_state(), Some(committee.clone()));
        Ok(committee)
    }

    fn report_imports(&self) -> io::Result<()> {
        // The vote log holds no copy of these blocks, and later votes will vouch for them (D1).
        // A follower has no votes, and each sync stores a certificate permanently.
        if self.membership.borrow().is_voter {
            self.ledger.get_syncer().sync()?;
        }
        let head = self.ledger.get_head().expect("an import has set the head");
        self.core.push_event(Event::CaughtUp(head, self.ledger.get_chain_state()));
        publish_registry(
            &*self.observer,
            self.ledger.get_chain_state(),
            self.ledger.find_next_set()?,
        );
        self.observer.notify_caught_up();
        Ok(())
    }

    fn run_after_appends(&self, callback: impl FnOnce() + Send + 'static) {
        self.append_jobs.push(AppendJob::Notify(Box::new(callback)));
    }

    fn wait_for_appends(&self) -> io::Result<()> {
        let (sender, receiver) = mpsc::channel();
        self.run_after_appends(move || _ = sender.send(()));
        receiver.recv().map_err(io::Error::other)
    }
}

/// Performs `jobs` in order until the queue is closed.
pub fn run_append_thread(
    jobs: &WorkQueue<AppendJob>,
    observer: &dyn LedgerObserver,
    stages: &StageMetrics,
) -> io::Result<()> {
    let result = perform_append_jobs(jobs, observer, stages);
    // Dropping the remaining callbacks ends `wait_for_appends`.
    jobs.close();
    jobs.take_all(None);
    result
}

fn perform_append_jobs(
    jobs: &WorkQueue<AppendJob>,
    observer: &dyn LedgerObserver,
    stages: &StageMetrics,
) -> io::Result<()> {
    while let Some(job) = jobs.take_first(None) {
        match job {
            AppendJob::Append(commit, head, committed_at) => {
                let appended = commit.append_blocks()?;
                publish_registry(observer, appended.chain_state, appended.next_set);
                observer.notify_committed(&head, &appended.blocks);
                stages.record_stage(Stage::IngressAppend, committed_at.elapsed());
            }
            AppendJob::Notify(callback) => callback(),
        }
    }
    Ok(())
}

fn publish_registry(
    observer: &dyn LedgerObserver,
    state: Arc<ChainState>,
    next_set: Option<Arc<Committee>>,
) {
    observer.notify_state(state);
    if let Some(next_set) = next_set {
        observer.notify_next_set(next_set);
    }
}

/// Syncs the ledger and deletes the vote log files that it makes redundant.
pub fn run_pruner_thread(pruners: &WorkQueue<Pruning>, syncer: LedgerSyncer) -> io::Result<()> {
    while let Some(mut pruners) = pruners.take_all(None) {
        // The last rotation's pruner also deletes the files of the earlier ones.
        if let Some(Pruning { pruner, waiters }) = pruners.pop() {
            syncer.sync()?;
            pruner.prune()?;
            let waiters = pruners.into_iter().flat_map(|earlier| earlier.waiters).chain(waiters);
            waiters.for_each(|waiter| _ = waiter.send(()));
        }
    }
    Ok(())
}
