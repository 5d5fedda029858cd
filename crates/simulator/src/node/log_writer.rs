//! Performs the log actions on the real vote log. A sync covers nothing after its ticket, which is
//! the least that the driver contract promises.

use std::collections::VecDeque;
use std::io;
use std::path::Path;

use kiravale_consensus::{Record, SyncTicket, create_replay_filter, decode_log};
use kiravale_ledger::{LogPruner, MemoryFileSystem, Recovery, StorageKey, VoteLog};
use kiravale_types::{Committee, Cut, Height};

use super::disk::{Disk, LOG_DIRECTORY};
use crate::invariants::{LogIndex, SyncedVotes};

pub(super) struct LogWriter {
    log: VoteLog<MemoryFileSystem>,
    queue: VecDeque<LogOperation>,
    unsynced: Vec<Record>,
    synced_votes: SyncedVotes,
    /// One per rotation whose older file still exists, with the ledger height that it waits for.
    pruners: VecDeque<(Height, LogPruner<MemoryFileSystem>)>,
    /// The synced records of each existing file, oldest first. Never empty.
    pub(super) files: Vec<LogIndex>,
}

pub(super) enum LogOperation {
    Append(Record),
    Sync(SyncTicket),
    /// The records of the new file, and the highest height committed before the rotation.
    Rotate(Vec<Record>, Height),
}

impl LogWriter {
    /// Recovers the log. The records are `None` if it is lost.
    pub(super) fn open(
        disk: &Disk,
        committee: &Committee,
        committed_cut: &Cut,
    ) -> io::Result<(Self, Option<Vec<Record>>)> {
        let (log, recovery) = VoteLog::open_with_filter(
            disk.file_system.clone(),
            Path::new(LOG_DIRECTORY),
            &StorageKey::PUBLIC,
            || create_replay_filter(committee, committed_cut),
        )?;
        let records: Option<Vec<_>> = match recovery {
            Recovery::Records(records) => Some(
                decode_log(records, committee)
                    .expect("a recovered log is of this set or an earlier one"),
            ),
            Recovery::Lost(_) => None,
        };
        let files = vec![index_records(records.as_deref().unwrap_or_default())];
        let synced_votes = disk.synced_votes.clone();
        synced_votes.insert_records(records.as_deref().unwrap_or_default());
        let (queue, unsynced, pruners) = Default::default();
        Ok((Self { log, queue, unsynced, synced_votes, pruners, files }, records))
    }

    pub(super) fn push_operation(&mut self, operation: LogOperation) {
        self.queue.push_back(operation);
    }

    /// Returns how many queued operations lead up to the last sync or rotation.
    pub(super) fn count_due_operations(&self) -> usize {
        let is_due = |operation: &LogOperation| !matches!(operation, LogOperation::Append(_));
        self.queue.iter().rposition(is_due).map_or(0, |index| index + 1)
    }

    /// Performs the first `count` queued operations, and returns the last ticket among them.
    pub(super) fn run_operations(&mut self, count: usize) -> io::Result<Option<SyncTicket>> {
        let mut last_ticket = None;
        for operation in self.queue.drain(..count) {
            match operation {
                LogOperation::Append(record) => {
                    self.log.append(record.encode())?;
                    self.unsynced.push(record);
                    continue;
                }
                LogOperation::Sync(ticket) => {
                    self.log.sync()?;
                    last_ticket = Some(ticket);
                    self.synced_votes.insert_records(&self.unsynced);
                    index_synced(&mut self.files, &mut self.unsynced);
                }
                LogOperation::Rotate(records, height) => {
                    let pruner = self.log.rotate(records.iter().map(Record::encode))?;
                    self.synced_votes.insert_records(&self.unsynced);
                    self.synced_votes.insert_records(&records);
                    index_synced(&mut self.files, &mut self.unsynced);
                    self.pruners.push_back((height, pruner));
                    self.files.push(index_records(&records));
                }
            }
        }
        Ok(last_ticket)
    }

    /// Deletes the files that the ledger, durable up to `synced_height`, has made obsolete.
    pub(super) fn prune_files(&mut self, synced_height: Height) -> io::Result<()> {
        while let Some((_, pruner)) = self.pruners.pop_front_if(|entry| entry.0 <= synced_height) {
            self.files.remove(0);
            pruner.prune()?;
        }
        Ok(())
    }

    /// Continues the queued work for `operation_count` file operations, as a dying process does.
    pub(super) fn interrupt(mut self, disk: &Disk, operation_count: u64) {
        disk.file_system.set_operation_limit(Some(operation_count));
        // An error is the operation limit, which ends the process.
        let _ = self
            .run_operations(self.queue.len())
            .and_then(|_| self.log.flush())
            .and_then(|()| self.prune_files(disk.get_synced_height()));
        disk.file_system.set_operation_limit(None);
    }
}

fn index_records(records: &[Record]) -> LogIndex {
    let mut index = LogIndex::default();
    records.iter().for_each(|record| index.insert_record(record));
    index
}

fn index_synced(files: &mut [LogIndex], unsynced: &mut Vec<Record>) {
    let newest = files.last_mut().expect("`files` is never empty");
    unsynced.drain(..).for_each(|record| newest.insert_record(&record));
}
