//! Replaces the storage key of an open ledger, without delaying a commit or a read.
//!
//! New runs get the new key at once, and a thread copies the others. The holder of the retired key may
//! have forged those, so the copied requests are compared with the certified entries. The remaining
//! files follow, and the format file is the last. Opening the ledger with the new key before that
//! rebuilds the indexes, so no start needs or trusts the retired key.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use kiravale_types::encoding::encode;
use kiravale_types::{Position, PublicKey, RequestId};

use super::index::KeyHasher;
use super::layout::{ignore_damage, new_damage_error, restore_format};
use super::reader::LedgerReader;
use super::shared::Shared;
use crate::{LedgerOptions, LedgerSyncer, StorageKey};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const READ_BYTES: u64 = 1 << 20;
/// The time between two reads of entries that await a repair.
const REPAIR_WAIT_INTERVAL: Duration = Duration::from_millis(200);
/// Closing the ledger waits this long for a replacement, which spares the next start a rebuild.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);

/// An order-independent hash of index records. Its key is random, so a forger cannot make two collide.
#[derive(Clone, Copy)]
struct RecordSum {
    hasher: KeyHasher,
    value: u64,
}

impl RecordSum {
    fn add_record(&mut self, record: (PublicKey, RequestId, [u8; 8], Position)) {
        self.value = self.value.wrapping_add(self.hasher.hash_bytes(&encode(&record)));
    }
}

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

    /// Rewrites the format file, and returns its path, if it has another content. The caller holds
    /// `repair_lock`.
    pub fn restore_format_file(&self) -> io::Result<Option<PathBuf>> {
        let options = LedgerOptions { key: self.get_key(), ..self.options.clone() };
        restore_format(&self.directory, &self.get_committee(), &options)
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
        self.check_derived(self.verify_request_runs())?;
        let _guard = self.repair_lock.lock();
        if is_superseded() {
            return Ok(());
        }
        self.certificates.replace_key(key, || self.check_usable())?;
        self.replace_checkpoint_key(key)?;
        self.restore_format_file()?;
        tracing::info!("authenticated the ledger's files with the new storage secret");
        Ok(())
    }

    /// Fails with a damage error unless a look-up in the runs finds exactly the certified entries.
    fn verify_request_runs(self: &Arc<Self>) -> io::Result<()> {
        let state = self.state.read();
        let (runs, entry_count) = (state.runs.to_vec(), state.get_table_header().entry_count);
        let clients = state.clients.get_records().to_vec();
        drop(state);
        let build_error =
            || new_damage_error("the request index differs from the certified entries".to_owned());
        let [mut stored, mut expected] = [RecordSum { hasher: KeyHasher::generate(), value: 0 }; 2];
        for run in runs.into_iter().filter(|run| run.descriptor.get_id_times().is_some()) {
            let mut previous_hash = 0;
            for record in self.run_directory.iter_requests(&run, || self.check_usable())? {
                let (hash, (key, position)) = record?;
                let (client, bounds) =
                    clients.get(key.client_number as usize).ok_or_else(build_error)?;
                // A look-up relies on the order and on both bounds.
                let is_reachable = std::mem::replace(&mut previous_hash, hash) <= hash
                    && bounds.may_contain(key.request_id)
                    && run.descriptor.may_contain_id(&key.request_id);
                if !is_reachable {
                    return Err(build_error());
                }
                stored.add_record((*client, key.request_id, key.link_hash, position));
            }
        }
        let (reader, mut start) = (LedgerReader(self.clone()), 0);
        while let Some(head) = reader.get_head().filter(|_| start < entry_count) {
            self.check_usable()?;
            let range =
                reader.read_range(Position(start), entry_count - start, READ_BYTES, &head.header);
            let Some(range) = ignore_damage(range)? else {
                thread::sleep(REPAIR_WAIT_INTERVAL);
                continue;
            };
            for entry in range.entries {
                let (key, link_hash) =
                    (entry.request.get_key(), entry.request.compute_link().get_link_hash());
                expected.add_record((key.client, key.request_id, link_hash, entry.position));
                start += 1;
            }
        }
        if stored.value == expected.value { Ok(()) } else { Err(build_error()) }
    }
}
