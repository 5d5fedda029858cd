//! The ledger's single writer, and the two threads that do its slow work.

use std::io;
use std::sync::Arc;

use kiravale_consensus::{BuildId, Event};
use kiravale_ledger::{
    CheckReport, ImportError, Ledger, LedgerReader, LedgerSyncer, LogPruner, VerifiedRange,
};
use kiravale_types::{BlockDraft, CertifiedHead};
use tokio::sync::oneshot;

use crate::api::Api;
use crate::core_handle::CoreHandle;
use crate::queue::WorkQueue;

/// The core's windows bound its length: the core waits for the result of each build.
pub type LedgerQueue = WorkQueue<LedgerCommand>;

/// Work that is ordered with respect to the ledger's commits.
pub enum LedgerCommand {
    Build(BuildId, BlockDraft),
    Commit(Arc<CertifiedHead>),
    /// Appends a downloaded range, and replies whether it connects to the head.
    Import(VerifiedRange, oneshot::Sender<bool>),
    Check {
        is_full: bool,
    },
    /// Deletes old vote log files once the earlier commits are durable.
    PruneLog(LogPruner),
}

/// The thread that builds, commits and imports blocks.
pub struct LedgerThread {
    pub ledger: Ledger,
    pub core: CoreHandle,
    pub api: Api,
    pub log_pruners: Arc<WorkQueue<LogPruner>>,
    /// The `is_full` of each requested check.
    pub checks: Arc<WorkQueue<bool>>,
}

impl LedgerThread {
    /// Performs the commands of `queue` in order until it is closed.
    pub fn run(mut self, queue: &LedgerQueue) -> io::Result<()> {
        while let Some(command) = queue.take_first(None) {
            self.perform_command(command)?;
        }
        self.ledger.get_syncer().sync()
    }

    fn perform_command(&mut self, command: LedgerCommand) -> io::Result<()> {
        match command {
            LedgerCommand::Build(id, draft) => {
                self.core.push_event(Event::BlockBuilt(id, self.ledger.build(&draft)?));
            }
            LedgerCommand::Commit(head) => {
                let blocks = self.ledger.commit(&head)?;
                if !blocks.is_empty() {
                    self.api.notify_committed(&head, &blocks);
                }
            }
            LedgerCommand::Import(range, reply) => {
                let _ = reply.send(self.import_range(range)?);
            }
            LedgerCommand::Check { is_full } => self.checks.push(is_full),
            LedgerCommand::PruneLog(pruner) => self.log_pruners.push(pruner),
        }
        Ok(())
    }

    fn import_range(&mut self, range: VerifiedRange) -> io::Result<bool> {
        let head = range.get_head().clone();
        let blocks = match self.ledger.import(range) {
            Ok(blocks) => blocks,
            Err(ImportError::Disconnected(_)) => return Ok(false),
            Err(ImportError::Io(error)) => return Err(error),
        };
        if !blocks.is_empty() {
            // The vote log holds no copy of these blocks, and later votes will vouch for them (D1).
            self.ledger.get_syncer().sync()?;
            self.core.push_event(Event::CaughtUp(head, self.ledger.get_chain_state()));
            self.api.notify_caught_up();
        }
        Ok(true)
    }
}

/// Syncs the ledger and deletes the vote log files that it makes redundant.
pub fn run_pruner_thread(pruners: &WorkQueue<LogPruner>, syncer: LedgerSyncer) -> io::Result<()> {
    while let Some(mut pruners) = pruners.take_all(None) {
        // The last rotation's pruner also deletes the files of the earlier ones.
        if let Some(pruner) = pruners.pop() {
            syncer.sync()?;
            pruner.prune()?;
        }
    }
    Ok(())
}

/// Re-reads the ledger (S1). One check answers all the requests that precede its start.
pub fn run_check_thread(checks: &WorkQueue<bool>, reader: LedgerReader, core: CoreHandle) {
    super::lower_thread_priority();
    while let Some(requests) = checks.take_all(None) {
        let is_full = requests.contains(&true);
        match reader.check_ledger(is_full) {
            Ok(CheckReport { height, head, read_bytes }) => {
                tracing::debug!(is_full, %height, read_bytes, "the stored ledger is intact");
                core.push_event(Event::LedgerChecked { height, head });
            }
            Err(_) if core.inbox.is_closed() => return,
            Err(error) => {
                tracing::error!(
                    %error,
                    "the stored ledger failed its check; this validator signs no Match until it is repaired"
                );
                core.push_event(Event::LedgerCheckFailed);
            }
        }
    }
}
