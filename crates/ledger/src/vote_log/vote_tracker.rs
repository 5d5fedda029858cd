//! What a process knows of the votes that it has synced, after their log has been closed.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::authentication::Tag;
use super::{LogDirectory, SYNC_MARK_FILE, VoteLog};
use crate::{Disk, FileSystem, PinnedDirectory, read_from_device};

/// Holds the last synced record of a log, from this process's first vote on. Clones share it.
#[derive(Debug, Default, Clone)]
pub struct VoteTracker(Arc<Mutex<Option<SyncedRecord>>>);

/// The tag covers every earlier record, so it identifies the log up to this one.
#[derive(Debug, Clone, Copy)]
struct SyncedRecord {
    sequence: u64,
    tag_offset: u64,
    tag: Tag,
}

pub(super) type VoteFilter = Box<dyn Fn(&[Bytes]) -> bool + Send + Sync>;

impl VoteTracker {
    /// Returns whether this process may have sent a vote that the log in `directory` lacks.
    pub fn has_missing_vote(&self, directory: &Path) -> io::Result<bool> {
        let Some(SyncedRecord { sequence, tag_offset, tag }) = *self.0.lock() else {
            return Ok(false);
        };
        let directory = LogDirectory { file_system: Disk::default(), path: directory.to_owned() };
        let offsets = tag_offset..tag_offset + tag.len() as u64;
        Ok(*read_from_device(&directory.get_path(sequence), offsets)? != tag)
    }

    /// Turns the log in `directory` into a lost one (D4) if it lacks a vote of this process.
    pub fn discard_outdated_log(&self, disk: Disk, directory: &Path) -> io::Result<()> {
        if self.has_missing_vote(directory)? {
            tracing::error!(?directory, "discarding a vote log that lacks this process's votes");
            LogDirectory { file_system: disk, path: directory.to_owned() }
                .rename_damaged_files(u64::MAX)?;
            *self.0.lock() = None;
        }
        Ok(())
    }

    /// Returns whether this process has synced a vote.
    pub fn has_vote(&self) -> bool {
        self.0.lock().is_some()
    }
}

impl VoteLog {
    /// Sets the log in `directory` aside, and moves the later one in `source` there. The newest file holds
    /// every vote that still matters and is copied first, so a crash leaves a lost log or a valid one.
    /// `source` stays intact until `record_copy` has succeeded, which is called once the copy is durable.
    pub fn copy_later_log(
        disk: Disk,
        source: &Arc<PinnedDirectory>,
        directory: &Path,
        record_copy: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut names = source.list_names()?;
        names.retain(|name| name.ends_with(".log") || name == SYNC_MARK_FILE);
        if names.iter().all(|name| name == SYNC_MARK_FILE) {
            return Ok(());
        }
        names.sort_unstable_by(|first, second| second.cmp(first));
        let log_directory = LogDirectory { file_system: disk.clone(), path: directory.to_owned() };
        log_directory.rename_damaged_files(u64::MAX)?;
        // It may be torn, or state a greater length of an earlier copy of the same file.
        disk.remove_file(&directory.join(SYNC_MARK_FILE))?;
        names.iter().try_for_each(|name| disk.copy_file(source, &directory.join(name)))?;
        record_copy()?;
        // At the next outage the source would be an older copy of the log.
        names.retain(|name| name != SYNC_MARK_FILE);
        if let Err(error) = source.rename_files(&names, "damaged") {
            tracing::warn!(%error, "cannot rename the vote log files that were copied");
        }
        Ok(())
    }
}

impl<F: FileSystem> VoteLog<F> {
    /// Keeps `tracker` current, once it has a vote or `is_vote` holds for an appended record.
    pub fn track_votes(
        &mut self,
        tracker: VoteTracker,
        is_vote: impl Fn(&[Bytes]) -> bool + Send + Sync + 'static,
    ) {
        self.first_vote_filter = if tracker.has_vote() { None } else { Some(Box::new(is_vote)) };
        self.tracker = tracker;
    }

    /// Returns whether its tracker has a synced vote.
    pub fn has_tracked_vote(&self) -> bool {
        self.tracker.has_vote()
    }

    /// Every appended record must be durable.
    pub(super) fn update_tracker(&self) {
        if let (None, Some(writer)) = (&self.first_vote_filter, &self.writer)
            && let Some(tag_offset) = writer.last_tag_offset
        {
            let record = SyncedRecord { sequence: self.sequence, tag_offset, tag: writer.last_tag };
            *self.tracker.0.lock() = Some(record);
        }
    }
}
