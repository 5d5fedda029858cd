//! What is known about damage that no check has yet ruled out (T3), and the checks of the files
//! whose content the validator has in memory.

use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use super::index::Run;
use super::layout::is_damage;
use super::shared::Shared;
use super::verification::IndexRun;

#[derive(Debug, Default)]
pub struct Integrity(Mutex<IntegrityState>);

#[derive(Debug, Default)]
struct IntegrityState {
    /// Counts the requests for a full check.
    generation: u64,
    /// The generation at the start of the last full check that found nothing.
    verified_generation: u64,
    /// The stream offset of the last read that failed.
    suspect_offset: Option<u64>,
}

impl Integrity {
    pub fn get_generation(&self) -> u64 {
        self.0.lock().generation
    }

    pub fn is_full_check_due(&self) -> bool {
        let state = self.0.lock();
        state.verified_generation < state.generation
    }

    pub fn take_suspect_offset(&self) -> Option<u64> {
        self.0.lock().suspect_offset.take()
    }

    /// Voids every check that has begun.
    pub fn request_full_check(&self) {
        self.0.lock().generation += 1;
    }

    /// Records that a full check, which began at `generation`, has ended.
    pub fn complete_full_check(&self, generation: u64) {
        let mut state = self.0.lock();
        state.verified_generation = generation.max(state.verified_generation);
    }
}

impl Shared {
    /// Passes on the result of a read. If it shows damage, the scrubber looks for that at
    /// `get_offset()` first, and then everywhere.
    pub fn watch_read<T>(
        &self,
        result: io::Result<T>,
        get_offset: impl FnOnce() -> Option<u64>,
    ) -> io::Result<T> {
        if result.as_ref().is_err_and(is_damage) {
            let offset = get_offset();
            self.integrity.request_full_check();
            self.integrity.0.lock().suspect_offset = offset;
        }
        result
    }

    /// Requests a full check if the metadata of a table, a run, the certificates or the directory of the
    /// segments shows a change by another program.
    pub fn watch_index_files(&self) -> io::Result<()> {
        let mut has_changed = self.tables.take_foreign_change()?;
        has_changed |= self.certificates.get_file().take_foreign_change()?;
        has_changed |= self.segment_writer.has_new_stray_segment()?;
        let runs = self.state.read().runs.clone();
        for run in runs.iter() {
            has_changed |= run.take_change()? && self.is_run_current(run);
        }
        if has_changed {
            tracing::warn!(
                "another program changed an index file or the certificates, or added a segment"
            );
            self.integrity.request_full_check();
        }
        Ok(())
    }

    /// Lists the runs of the request index. Damage in one stops the ledger for a rebuild.
    pub fn list_index_runs(self: &Arc<Self>) -> Vec<IndexRun> {
        let describe_run = |run: &Arc<Run>| {
            let (shared, weak_run) = (self.clone(), Arc::downgrade(run));
            IndexRun {
                paths: run.list_paths(),
                verify_files: Box::new(move |mut handle_progress| {
                    let Some(run) = weak_run.upgrade() else { return Ok(()) };
                    match run.verify_files(&mut handle_progress) {
                        Err(error) if is_damage(&error) && !shared.is_run_current(&run) => Ok(()),
                        result => shared.check_derived(result),
                    }
                }),
            }
        };
        self.state.read().runs.iter().map(describe_run).collect()
    }

    /// Directs later writes to the files that a restart would open, if another program has replaced
    /// or removed open ones. A full check then finds what they lack.
    pub fn reopen_replaced_files(&self) -> io::Result<()> {
        let _guard = self.repair_lock.lock();
        self.check_usable()?;
        self.options.disk.check_directories().inspect_err(|error| self.record_failure(error))?;
        self.retain_foreign_history()?;
        for file in self.tables.iter_files().chain([&self.certificates.get_file().records]) {
            if file.reopen_if_replaced()? {
                tracing::warn!(path = ?file.get_path(), "another program replaced an open file");
                self.options.disk.sync_parent(file.get_path())?;
                self.integrity.request_full_check();
                if self.count_retained_bytes() > 0 {
                    // It may hold the certificates of the retained blocks, which a repair would cut.
                    let error = io::Error::other(format!("{:?} was replaced", file.get_path()));
                    self.record_failure(&error);
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Rewrites each file that differs on the device from its content in memory, and removes what
    /// another program has appended to the growing ones.
    pub fn restore_known_files(&self) -> io::Result<()> {
        self.reopen_replaced_files()?;
        let _guard = self.repair_lock.lock();
        self.check_usable()?;
        self.release_certificates()?;
        let table_header = || self.state.read().active.records.parent;
        let displaced_path = self.certificates.unpin_displaced_head()?;
        if displaced_path.is_some() {
            self.sync_head()?;
        }
        let restored_paths = [
            displaced_path,
            self.restore_format_file()?,
            self.restore_manifest()?,
            self.restore_checkpoint_file()?,
            self.restore_set_history()?,
            self.certificates.remove_excess()?,
            self.tables.remove_excess(table_header)?,
            self.segment_writer.remove_excess()?,
        ];
        restored_paths.iter().flatten().for_each(|path| self.record_restored_file(path));
        Ok(())
    }

    pub fn record_restored_file(&self, path: &Path) {
        self.options.damage_log.record_file(path);
        tracing::error!(?path, "restored a file that another program or the disk had changed");
        self.integrity.request_full_check();
    }

    /// A merge retires its inputs before it deletes their files.
    fn is_run_current(&self, run: &Arc<Run>) -> bool {
        self.state.read().runs.iter().any(|current| Arc::ptr_eq(current, run))
    }
}
