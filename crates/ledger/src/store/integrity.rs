//! What is known about damage that no check has yet ruled out (T3).

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::index::Run;
use super::layout::{UNVERIFIED_FILE, is_damage};
use super::shared::Shared;
use crate::FileSystem;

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
}

impl Shared {
    /// Distrusts the request index until a full check passes, even across a restart.
    pub fn request_full_check(&self) {
        let mut state = self.integrity.0.lock();
        if state.generation == state.verified_generation && self.check_usable().is_ok() {
            let path = self.directory.join(UNVERIFIED_FILE);
            if let Err(error) = self.options.disk.replace_file(&path, &[]) {
                tracing::error!(%error, ?path, "cannot record that the ledger needs a full check");
            }
        }
        state.generation += 1;
    }

    /// Records that a full check, which began at `generation`, found nothing.
    pub fn complete_full_check(&self, generation: u64) -> io::Result<()> {
        let mut state = self.integrity.0.lock();
        self.check_usable()?;
        state.verified_generation = generation.max(state.verified_generation);
        if state.verified_generation == state.generation {
            self.options.disk.remove_file(&self.directory.join(UNVERIFIED_FILE))?;
        }
        Ok(())
    }

    /// Passes on the result of a read. If it shows damage, the scrubber looks for that at
    /// `get_offset()` first, and then everywhere.
    pub fn watch_read<T>(
        &self,
        result: io::Result<T>,
        get_offset: impl FnOnce() -> Option<u64>,
    ) -> io::Result<T> {
        if result.as_ref().is_err_and(is_damage) {
            let offset = get_offset();
            self.request_full_check();
            self.integrity.0.lock().suspect_offset = offset;
        }
        result
    }

    /// Requests a full check if another program has changed a run.
    pub fn check_run_files(&self) -> io::Result<()> {
        let runs = self.state.read().runs.clone();
        for run in runs.iter() {
            if run.has_changed()? {
                // A merge deletes its inputs under this lock.
                let catalog = self.catalog.lock();
                let is_current = self.state.read().runs.iter().any(|it| Arc::ptr_eq(it, run));
                let result = if is_current { self.accept_run_change(run) } else { Ok(()) };
                drop(catalog);
                self.check_derived(result)?;
            }
        }
        Ok(())
    }

    /// The request precedes the update, so a concurrent look-up sees one or the other.
    pub fn accept_run_change(&self, run: &Run) -> io::Result<()> {
        run.update_fingerprints(|| {
            tracing::warn!(run = run.descriptor.id, "another program changed the request index");
            self.request_full_check();
        })
    }
}
