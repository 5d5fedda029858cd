//! Keeps the manifest of an open ledger current.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use kiravale_types::Height;
use kiravale_types::encoding::encode;
use parking_lot::Mutex;

use super::{
    LedgerState, SLOT_BYTES, SLOT_COUNT, STATEMENT_OFFSET, Statement, encode_slot, write_slot,
};
use crate::store::certificates::StoredHead;
use crate::store::layout::MANIFEST_FILE;
use crate::store::shared::{Shared, SyncState};
use crate::{Disk, DiskFile, open_regular_file};

/// Returns whether the file at a path has exactly some bytes.
type ContentCheck = fn(&Disk, &Path, &[u8]) -> io::Result<bool>;

#[derive(Debug)]
pub struct ManifestWriter {
    path: PathBuf,
    /// No fsync or rename happens under this lock, because commits take it.
    content: Mutex<Content>,
    /// See [`crate::LedgerSyncer::confirm_height`].
    pub confirmed_height: Mutex<Option<Height>>,
}

#[derive(Debug, Default)]
struct Content {
    /// The manifest and, during a sync, its successor. Commits write to both.
    files: Vec<LockedFile>,
    /// The `end_offset` of each slot's head, and the bytes that were written to the slot.
    slots: [(u64, Vec<u8>); SLOT_COUNT],
    next_slot_index: usize,
    statement: Vec<u8>,
}

#[derive(Debug)]
struct LockedFile {
    file: DiskFile,
    /// Shows offline readers that the process which wrote this manifest still has the ledger open.
    _lock: File,
}

impl ManifestWriter {
    pub fn new(directory: &Path) -> Self {
        let path = directory.join(MANIFEST_FILE);
        Self { path, content: Mutex::default(), confirmed_height: Mutex::default() }
    }

    /// Overwrites the older head slot, without fsync.
    pub fn store_head(&self, head: &StoredHead) -> io::Result<()> {
        let content = &mut *self.content.lock();
        let index = content.next_slot_index;
        let mut record = encode_slot(index, &encode(head));
        record.resize(record.len().max(content.slots[index].1.len()), 0);
        content.files.iter().try_for_each(|it| write_slot(&it.file, index, &record))?;
        content.slots[index] = (head.end_offset, record);
        content.next_slot_index = (index + 1) % SLOT_COUNT;
        Ok(())
    }

    pub fn release_lock(&self) {
        self.content.lock().files.clear();
    }

    /// Durably replaces the file. The new one has only the heads after `synced_offset`.
    fn replace_file(&self, disk: &Disk, statement: Vec<u8>, synced_offset: u64) -> io::Result<()> {
        disk.replace_file_with(&self.path, |file| {
            file.write_at(&statement, STATEMENT_OFFSET)?;
            let path = self.path.with_extension("tmp");
            let lock = open_regular_file(&path, File::options().write(true))?;
            lock.lock()?;
            let locked = LockedFile { file: disk.open_writable(&path)?, _lock: lock };
            let content = &mut *self.content.lock();
            for (index, (end_offset, record)) in content.slots.iter_mut().enumerate() {
                match *end_offset > synced_offset {
                    true => write_slot(file, index, record)?,
                    false => record.clear(),
                }
            }
            content.files.push(locked);
            Ok(())
        })?;
        let mut content = self.content.lock();
        content.statement = statement;
        let replaced_count = content.files.len() - 1;
        let replaced_files: Vec<_> = content.files.drain(..replaced_count).collect();
        // Closing the replaced file frees its blocks, for which commits should not wait.
        drop(content);
        drop(replaced_files);
        Ok(())
    }

    /// Returns whether `has_content` finds what was written. The caller holds `sync_lock`.
    fn is_intact(&self, disk: &Disk, has_content: ContentCheck) -> io::Result<bool> {
        let earlier = self.content.lock().encode_file();
        if has_content(disk, &self.path, &earlier)? {
            return Ok(true);
        }
        // Commits should not wait for the device, to which their dirty pages are written anyway.
        let content = self.content.lock();
        let current = content.encode_file();
        Ok(current != earlier && has_cached_content(disk, &self.path, &current)?)
    }
}

impl Content {
    fn encode_file(&self) -> Vec<u8> {
        let mut bytes = vec![0; STATEMENT_OFFSET as usize];
        for (slot, (_, record)) in bytes.chunks_mut(SLOT_BYTES).zip(&self.slots) {
            slot[..record.len()].copy_from_slice(record);
        }
        bytes.extend_from_slice(&self.statement);
        bytes
    }
}

impl Shared {
    /// Durably makes the manifest state `synced`.
    pub fn update_manifest(&self, synced: &mut SyncState) -> io::Result<()> {
        let end_offset = synced.get_end_offset();
        let statement = Statement {
            state: self.compute_state(synced),
            // It covers the retained bytes, so that every recovery retains them.
            durable_bytes: Some(end_offset.max(self.segment_writer.get_retained_end())),
            head: synced.head.clone(),
            tails: self.read_tails(synced)?,
            ..Statement::new(&self.get_committee(), self.options.segment_bytes)
        };
        let record = statement.encode_record(&self.run_directory.get_key());
        if record != self.manifest.content.lock().statement {
            self.manifest.replace_file(&self.options.disk, record, end_offset)?;
        }
        synced.statement = Some(statement);
        Ok(())
    }

    /// Rewrites the manifest, and returns its path, if the device holds anything else.
    pub fn restore_manifest(&self) -> io::Result<Option<PathBuf>> {
        self.restore_manifest_with(&self.sync_lock.lock(), Disk::has_content)
    }

    /// Rewrites the manifest if another program has changed it, or if the head has reached the
    /// confirmed height or the end of the retained bytes. Offline readers wait for that.
    pub fn watch_manifest(&self) -> io::Result<()> {
        let Some(synced) = self.sync_lock.try_lock() else { return Ok(()) };
        self.check_usable()?;
        if let Some(path) = self.restore_manifest_with(&synced, has_cached_content)? {
            self.record_restored_file(&path);
        }
        let state = self.compute_state(&synced);
        let has_overwritten_retained_bytes = self.count_retained_bytes() == 0
            && synced.get_end_offset() < self.segment_writer.get_retained_end();
        let has_state_changed = synced.statement.as_ref().is_some_and(|it| it.state != state);
        drop(synced);
        match (has_overwritten_retained_bytes, has_state_changed) {
            (true, _) => self.sync_head(),
            (false, true) => self.run_sync(|synced| self.update_manifest(synced)),
            (false, false) => Ok(()),
        }
    }

    fn restore_manifest_with(
        &self,
        synced: &SyncState,
        has_content: ContentCheck,
    ) -> io::Result<Option<PathBuf>> {
        if self.manifest.is_intact(&self.options.disk, has_content)? {
            return Ok(None);
        }
        let statement = self.manifest.content.lock().statement.clone();
        self.manifest.replace_file(&self.options.disk, statement, synced.get_end_offset())?;
        Ok(Some(self.manifest.path.clone()))
    }

    /// An open ledger claims no durable end, so its confirmed height need not be synced.
    fn compute_state(&self, synced: &SyncState) -> LedgerState {
        let head = self.state.read().head.clone().filter(|_| !synced.is_final);
        let height =
            head.as_ref().or(synced.head.as_ref()).map_or(Height(0), |it| it.head.header.height);
        let is_confirmed = self.manifest.confirmed_height.lock().is_some_and(|it| it <= height)
            && synced.get_end_offset() >= self.segment_writer.get_retained_end();
        match (is_confirmed, synced.is_final) {
            (false, _) => LedgerState::Unconfirmed,
            (true, false) => LedgerState::Open,
            (true, true) if synced.is_prefix => LedgerState::ClosedPrefix,
            (true, true) => LedgerState::Closed,
        }
    }
}

fn has_cached_content(disk: &Disk, path: &Path, content: &[u8]) -> io::Result<bool> {
    let compare_content = || {
        let (file, mut bytes) = (disk.open_read_only(path)?, vec![0; content.len()]);
        file.read_at(&mut bytes, 0)?;
        Ok(bytes == content && file.get_length()? == content.len() as u64)
    };
    Ok(crate::store::ignore_damage(compare_content())? == Some(true))
}
