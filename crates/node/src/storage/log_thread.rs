//! The vote log's thread: group commit and rotation (D1).

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kiravale_consensus::{Event, SyncTicket};
use kiravale_ledger::{LogChecker, StorageKey, VoteLog};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::ledger_thread::{LedgerCommand, LedgerQueue, Pruning};
use crate::common::core_handle::CoreHandle;
use crate::common::queue::WorkQueue;

/// A file is rotated once it has grown by at least this much. It bounds the time of recovery.
const ROTATION_BYTES: u64 = 64 << 20;
/// Appended records wake the thread only at this total, or with a sync.
const WAKE_BYTES: usize = 1 << 20;
/// The core stops taking input while more than this waits for the disk.
const MAX_BACKLOG_BYTES: usize = 256 << 20;
/// The core has this long to rotate the log for a new key.
const KEY_REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(30);
const FAILURE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The log actions, with each record encoded.
pub enum LogCommand {
    Append([Bytes; 2]),
    Sync(SyncTicket),
    Rotate(Vec<[Bytes; 2]>),
    CreateChecker(oneshot::Sender<LogChecker>),
    /// Requests a rotation that starts a log of this key, and replies once that is durable.
    ReplaceKey(StorageKey, mpsc::Sender<()>),
}

/// The state that the core's thread shares with the log's.
#[derive(Default)]
pub struct LogQueue {
    pub(crate) commands: Arc<WorkQueue<LogCommand>>,
    backlog_bytes: AtomicUsize,
    is_rotation_due: AtomicBool,
    renewal_waiters: Mutex<Vec<oneshot::Sender<()>>>,
}

/// Performs the commands of `queue` until it is stopped. After an error it reports no further sync.
/// Once the log has a durable vote of this process, it calls `handle_votes` before it reports each sync.
/// It calls `handle_new_file` at its start and after each rotation, before it reports another sync.
pub fn run_log_thread(
    mut log: VoteLog,
    queue: Arc<LogQueue>,
    core: CoreHandle,
    ledger_queue: Arc<LedgerQueue>,
    mut handle_votes: impl FnMut() -> io::Result<()>,
    handle_new_file: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    handle_new_file()?;
    // `None` from the request of a rotation until the core performs it.
    let mut rotation_bytes = Some(if log.has_outdated_format() { 0 } else { ROTATION_BYTES });
    let mut next_key = None;
    while let Some(commands) = queue.commands.take_all(None) {
        let command_bytes = commands.iter().map(LogCommand::count_bytes).sum();
        let mut last_ticket = None;
        for command in commands {
            match command {
                LogCommand::Append(parts) => log.append(parts)?,
                LogCommand::Sync(ticket) => last_ticket = Some(ticket),
                LogCommand::CreateChecker(reply) => _ = reply.send(log.create_checker()?),
                LogCommand::ReplaceKey(key, reply) => {
                    next_key = Some((key, reply));
                    core.push_event(Event::SealedLogRotationRequested);
                }
                LogCommand::Rotate(records) => {
                    let waiters = std::mem::take(&mut *queue.renewal_waiters.lock());
                    let pruner = match next_key.take() {
                        Some((key, reply)) => {
                            log.rotate_with_key(&key, &records).inspect(|_| _ = reply.send(()))
                        }
                        None => log.rotate(records),
                    };
                    let pruning = Pruning { pruner: pruner?, waiters };
                    handle_new_file()?;
                    ledger_queue.push(LedgerCommand::PruneLog(pruning));
                    // A rotation rewrites everything uncommitted. With a large backlog it must be
                    // rare, or the rewriting keeps the backlog large.
                    let snapshot_bytes = log.get_file_bytes();
                    rotation_bytes = Some(snapshot_bytes + ROTATION_BYTES.max(4 * snapshot_bytes));
                }
            }
        }
        if let Some(ticket) = last_ticket {
            let started_at = Instant::now();
            log.sync()?;
            core.metrics.record_vote_log_sync(started_at.elapsed());
            if log.has_tracked_vote() {
                handle_votes()?;
            }
            core.push_event(Event::Synced(ticket));
        }
        queue.backlog_bytes.fetch_sub(command_bytes, Ordering::Relaxed);
        if rotation_bytes.take_if(|limit| log.get_file_bytes() >= *limit).is_some() {
            queue.is_rotation_due.store(true, Ordering::Relaxed);
        }
    }
    log.sync()
}

impl LogQueue {
    pub fn push_commands(&self, commands: Vec<LogCommand>) {
        let command_bytes: usize = commands.iter().map(LogCommand::count_bytes).sum();
        let earlier_bytes = self.backlog_bytes.fetch_add(command_bytes, Ordering::Relaxed);
        let is_urgent = earlier_bytes + command_bytes >= WAKE_BYTES
            || commands.iter().any(|command| !matches!(command, LogCommand::Append(_)));
        self.commands.extend(commands, is_urgent);
    }

    pub fn is_full(&self) -> bool {
        self.backlog_bytes.load(Ordering::Relaxed) > MAX_BACKLOG_BYTES
    }

    /// Returns a checker of the records that have been appended (S1).
    pub async fn create_checker(&self) -> io::Result<LogChecker> {
        let (sender, receiver) = oneshot::channel();
        self.push_commands(vec![LogCommand::CreateChecker(sender)]);
        receiver.await.map_err(io::Error::other)
    }

    /// Returns once the log consists of files that were written from memory after the call (S1).
    pub async fn renew_files(&self) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.renewal_waiters.lock().push(sender);
        self.is_rotation_due.store(true, Ordering::Relaxed);
        receiver.await.map_err(io::Error::other)
    }

    /// Returns once the log is one file that `key` authenticates, written from the memory of `core`. The
    /// ledger must be synced up to a seal, the log's directory must name the next set, and `core` must run.
    pub fn replace_key(&self, key: &StorageKey, core: &CoreHandle) -> io::Result<()> {
        let ((sender, reply), deadline) =
            (mpsc::channel(), Instant::now() + KEY_REPLACEMENT_TIMEOUT);
        self.push_commands(vec![LogCommand::ReplaceKey(key.clone(), sender)]);
        loop {
            match reply.recv_timeout(FAILURE_POLL_INTERVAL) {
                Ok(()) => return Ok(()),
                Err(mpsc::RecvTimeoutError::Timeout)
                    if !core.inbox.is_closed() && Instant::now() < deadline => {}
                Err(_) => {
                    return Err(io::Error::other("the vote log was not rotated for the new key"));
                }
            }
        }
    }

    /// Returns `true` once for each file that has become large, and for each renewal.
    pub fn take_rotation_request(&self) -> bool {
        self.is_rotation_due.swap(false, Ordering::Relaxed)
    }
}

impl LogCommand {
    fn count_bytes(&self) -> usize {
        match self {
            Self::Append(parts) => parts.iter().map(Bytes::len).sum(),
            Self::Sync(_) | Self::CreateChecker(_) | Self::ReplaceKey(..) => 0,
            Self::Rotate(records) => records.iter().flatten().map(Bytes::len).sum(),
        }
    }
}
