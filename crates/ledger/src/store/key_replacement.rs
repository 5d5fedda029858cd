//! Replaces the storage key of an open ledger, without delaying a commit or a read.
//!
//! New runs get the new key at once, and a thread copies the others. The holder of the retired key may
//! have forged those, so they and the checkpoint are compared with the certified blocks. The remaining
//! files follow, and the format file is the last. Opening the ledger with the new key before that
//! rebuilds the indexes, so no start needs or trusts the retired key.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use super::shared::Shared;
use crate::{LedgerSyncer, StorageKey};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Closing the ledger waits this long for a replacement, which spares the next start a rebuild.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);

impl LedgerSyncer {
    /// Starts to authenticate every file with `key`. The ledger must be opened with `key` from now on.
    pub fn replace_key(&self, key: &StorageKey) -> io::Result<()> {
        let (shared, key) = (&self.0, key.clone());
        let mut catalog = shared.catalog.lock();
        shared.check_usable()?;
        *shared.run_directory.key.write() = key.clone();
        let task = move |shared: &Arc<Shared>| shared.replace_file_keys(&key);
        catalog.add_thread(shared.spawn_task("ledger-merge", task)?);
        Ok(())
    }
}

impl Shared {
    /// Returns the key of all files but the runs and the manifest, which get a new key first.
    pub fn get_key(&self) -> StorageKey {
        self.key.read().clone()
    }

    pub fn is_replacing_key(&self) -> bool {
        self.get_key() != self.run_directory.get_key()
    }

    /// Returns once no replacement is running, the ledger has failed, or [`CLOSE_TIMEOUT`] has passed.
    pub fn wait_for_key_replacement(&self) {
        let deadline = Instant::now() + CLOSE_TIMEOUT;
        while self.is_replacing_key() && self.check_usable().is_ok() && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL);
        }
        // The last step holds this lock.
        drop(self.repair_lock.try_lock_until(deadline));
    }

    /// It leaves the remaining work to a later replacement, if one begins.
    fn replace_file_keys(self: &Arc<Self>, key: &StorageKey) -> io::Result<()> {
        // A start after a power loss needs an authentic durable length.
        self.run_sync(|synced| self.update_manifest(synced))?;
        let is_superseded = || self.run_directory.get_key() != *key;
        while !self.has_only_runs_of_key(key) {
            self.check_usable()?;
            if is_superseded() {
                return Ok(());
            }
            if !self.rewrite_run_of_other_key(key)? {
                thread::sleep(POLL_INTERVAL);
            }
        }
        self.check_derived(self.verify_derived_state())?;
        let _guard = self.repair_lock.lock();
        if is_superseded() {
            return Ok(());
        }
        self.certificates.replace_key(key, || self.check_usable())?;
        self.replace_checkpoint_key(key)?;
        self.store_format_key(key)?;
        tracing::info!("authenticated the ledger's files with the new storage secret");
        Ok(())
    }
}
