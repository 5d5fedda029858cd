//! The background work: writing a frozen memtable with its checkpoint, and merging runs.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use itertools::Itertools;
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{ChainState, Committee};

use super::fingerprints::Fingerprint;
use super::index::{
    ClientRecord, IdTimes, KeyHasher, MERGE_STEP_KEY_COUNT, Memtable, Run, RunDescriptor, RunKind,
    RunSet,
};
use super::layout::{CHECKPOINT_FILE, INDEX_DIRECTORY, new_damage_error, restore_file};
use super::manifest::Manifest;
use super::shared::Shared;
use crate::file_system::read_from_device;
use crate::{FileSystem, LedgerOptions, MAC_BYTES, StorageKey};

/// This many runs of one tier merge into a run of the next.
pub const MERGE_WIDTH: usize = 8;
/// The speed of a merge that is not behind: one and a half times the peak load. Validators merge at
/// the same ledger positions, and bursts on all of them at once would show in the latency.
const MERGE_KEYS_PER_S: f64 = 60_000.0;
/// With this many runs in its tier, a merge is behind and runs at full speed.
const BACKLOG_RUN_COUNT: usize = MERGE_WIDTH * 7 / 4;
/// The domain of its MAC states a checkpoint's version.
const KEY_DOMAIN: &str = "kiravale/ledger-checkpoint/v4";
const FORMAT_3_KEY_DOMAIN: &str = "kiravale/ledger-checkpoint/v3";
/// A checkpoint of this version lacks parts of the chain state that have no default.
const FORMAT_2_KEY_DOMAIN: &str = "kiravale/ledger-checkpoint/v2";
/// Bounds the time that an edited file takes. Ten million client keys fit.
const MAX_FILE_BYTES: u64 = 2 << 30;
/// Bounds the memory that an edited file takes.
const READ_BYTES: u64 = 4 << 20;

/// States that the segments and the derived files are durable up to one block.
///
/// Its MAC shows that this validator computed it from the blocks that lead to its header. Opening
/// links that header to a certificate, so an older copy is as true as the newest.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub chain_state: Arc<ChainState>,
    pub end_offset: u64,
    /// The number of sparse certificates before `end_offset`.
    pub certificate_count: u64,
    pub hasher: KeyHasher,
    pub clients: Vec<ClientRecord>,
    pub runs: Vec<RunDescriptor>,
}

/// The stored checkpoint and the merges in progress. Its lock serializes changes to the runs.
#[derive(Debug)]
pub struct Catalog {
    checkpoint: Checkpoint,
    next_run_id: u64,
    /// A tier has at most one merge, so that a long merge does not hold up the short ones.
    merging_tiers: Vec<Tier>,
    merge_threads: Vec<JoinHandle<()>>,
    is_discarded: bool,
}

impl Checkpoint {
    pub fn new_genesis(committee: &Committee) -> Self {
        Self {
            chain_state: Arc::new(ChainState::new_genesis(committee)),
            end_offset: 0,
            certificate_count: 0,
            hasher: KeyHasher::generate(),
            clients: Vec::new(),
            runs: Vec::new(),
        }
    }

    /// Returns `None` if the ledger in `directory` has had no usable checkpoint. It durably converts
    /// one of format 3.
    pub fn load_file(
        directory: &Path,
        manifest: &Manifest,
        options: &LedgerOptions,
    ) -> io::Result<Option<Self>> {
        let LedgerOptions { key, disk, .. } = options;
        let path = directory.join(CHECKPOINT_FILE);
        let read_content = |domain| read_authentic_file(&path, &key.derive_key(domain, &()));
        if let Some(content) = read_content(KEY_DOMAIN)? {
            return Ok(Some(decode(&content)?));
        }
        match read_content(FORMAT_3_KEY_DOMAIN)? {
            Some(content) => {
                let checkpoint = Self::decode_format_3(&content)?;
                disk.replace_file(&path, &checkpoint.encode_file(key))?;
                Ok(Some(checkpoint))
            }
            None if read_content(FORMAT_2_KEY_DOMAIN)?.is_some() => Ok(None),
            None if read_from_device(&path, 0..1)?.is_empty() => match manifest.has_table_tails() {
                true => Err(new_damage_error("the checkpoint is missing".to_owned())),
                false => Ok(None),
            },
            None => Err(new_damage_error("the checkpoint has no MAC of this key".to_owned())),
        }
    }

    fn decode_format_3(mut content: &[u8]) -> io::Result<Self> {
        let chain_state = Arc::new(ChainState::deserialize_format_3(&mut content)?);
        let (end_offset, certificate_count, hasher, clients, runs): (
            _,
            _,
            _,
            Vec<ClientRecord>,
            Vec<_>,
        ) = decode(content)?;
        let highest_id = clients.iter().map(|(_, bounds)| bounds.get_highest_uuid_v7()).max();
        let id_times = highest_id.map_or(IdTimes::EMPTY, IdTimes::new_prefix);
        let runs = runs.into_iter().map(|it| RunDescriptor::from_format_3(it, id_times)).collect();
        Ok(Self { chain_state, end_offset, certificate_count, hasher, clients, runs })
    }

    /// Fails unless the runs hold one key for each entry.
    pub fn verify_key_count(&self) -> io::Result<()> {
        let key_count: u64 =
            (self.runs.iter().filter(|run| matches!(run.kind, RunKind::Requests(_))))
                .map(|run| run.key_count)
                .sum();
        let entry_count = self.chain_state.header.entry_count;
        if key_count != entry_count {
            let message = format!("the request index has {key_count} keys, expected {entry_count}");
            return Err(new_damage_error(message));
        }
        Ok(())
    }

    /// The file of the genesis checkpoint is absent or empty.
    fn encode_file(&self, key: &StorageKey) -> Vec<u8> {
        if self.end_offset == 0 {
            return Vec::new();
        }
        let mut bytes = encode(self);
        key.derive_key(KEY_DOMAIN, &()).append_mac(&mut bytes, 0, 0);
        bytes
    }
}

/// Returns the content of a file that ends in its MAC under `key`.
pub fn read_authentic_file(path: &Path, key: &StorageKey) -> io::Result<Option<Bytes>> {
    let length = Fingerprint::read(path)?.length;
    if length > MAX_FILE_BYTES {
        return Ok(None);
    }
    if length > READ_BYTES {
        let end = length - MAC_BYTES as u64;
        let starts = (0..end).step_by(READ_BYTES as usize);
        let parts = starts.map(|start| read_from_device(path, start..end.min(start + READ_BYTES)));
        let mac = parts.process_results(|parts| key.compute_long_mac(0, parts))?;
        if read_from_device(path, end..length)? != mac[..] {
            return Ok(None);
        }
    }
    let bytes = read_from_device(path, 0..length)?;
    Ok(key.verify_mac(&bytes, 0).map(|content| bytes.slice_ref(content)))
}

impl Catalog {
    pub fn new(checkpoint: Checkpoint) -> Self {
        let next_run_id = checkpoint.runs.iter().map(|run| run.id + 1).max().unwrap_or(0);
        Self {
            checkpoint,
            next_run_id,
            merging_tiers: Vec::new(),
            merge_threads: Vec::new(),
            is_discarded: false,
        }
    }

    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Makes closing the ledger wait for `thread`.
    pub fn add_thread(&mut self, thread: JoinHandle<()>) {
        self.merge_threads.push(thread);
    }

    fn allocate_run_id(&mut self) -> u64 {
        self.next_run_id += 1;
        self.next_run_id - 1
    }
}

impl Shared {
    /// Starts a thread that moves `memtable`, which is frozen, to disk. `chain_state` and `clients`
    /// are those after its last block.
    pub fn start_checkpoint(
        self: &Arc<Self>,
        memtable: Arc<Memtable>,
        chain_state: Arc<ChainState>,
        clients: Vec<ClientRecord>,
    ) -> io::Result<JoinHandle<()>> {
        let certificate_count = self.certificates.count_before(memtable.records.end_offset)?;
        self.spawn_task("ledger-flush", move |shared| {
            shared.write_checkpoint(&memtable, chain_state, clients, certificate_count)
        })
    }

    fn write_checkpoint(
        self: &Arc<Self>,
        memtable: &Memtable,
        chain_state: Arc<ChainState>,
        clients: Vec<ClientRecord>,
        certificate_count: u64,
    ) -> io::Result<()> {
        self.sync_head()?;
        self.tables.write_records(&memtable.records)?;
        let id = self.catalog.lock().allocate_run_id();
        let run = (!memtable.keys.is_empty())
            .then(|| self.run_directory.write_memtable(id, memtable).map(Arc::new))
            .transpose()?;
        let stream_run = match memtable.streams.is_empty() {
            true => None,
            false => {
                let id = self.catalog.lock().allocate_run_id();
                Some(Arc::new(self.run_directory.write_streams(id, memtable)?))
            }
        };

        let mut catalog = self.catalog.lock();
        let is_first = catalog.checkpoint.end_offset == 0;
        let runs = RunSet::new(self.state.read().runs.iter().cloned().chain(run).chain(stream_run));
        let checkpoint = Checkpoint {
            chain_state,
            end_offset: memtable.records.end_offset,
            certificate_count,
            hasher: catalog.checkpoint.hasher,
            clients,
            runs: list_descriptors(&runs),
        };
        self.store_checkpoint(&mut catalog, checkpoint)?;
        let mut state = self.state.write();
        (state.runs, state.flushed) = (runs, state.frozen.take());
        drop(state);
        self.start_merges(&mut catalog)?;
        drop(catalog);
        // Only the tables' sectors in the manifest show a start that a checkpoint has existed.
        if is_first { self.sync_head() } else { Ok(()) }
    }

    /// Rewrites the checkpoint file, and returns its path, if it differs from the catalog.
    pub fn restore_checkpoint_file(&self) -> io::Result<Option<PathBuf>> {
        let catalog = self.catalog.lock();
        self.check_usable()?;
        let content = catalog.checkpoint.encode_file(&self.get_key());
        restore_file(&self.options.disk, self.directory.join(CHECKPOINT_FILE), &content)
    }

    /// Durably authenticates the checkpoint with `key`.
    pub fn replace_checkpoint_key(&self, key: &StorageKey) -> io::Result<()> {
        let mut catalog = self.catalog.lock();
        *self.key.write() = key.clone();
        let checkpoint = catalog.checkpoint.clone();
        self.store_checkpoint(&mut catalog, checkpoint)
    }

    /// Returns whether every run has `key`. One that is being written may have another.
    pub fn has_only_runs_of_key(&self, key: &StorageKey) -> bool {
        let (catalog, state) = (self.catalog.lock(), self.state.read());
        catalog.merging_tiers.is_empty()
            && state.frozen.is_none()
            && state.runs.iter().all(|run| run.key == *key)
    }

    /// Replaces one run that lacks `key` by a copy. It returns `false` if each such run's tier is merging.
    pub fn rewrite_run_of_other_key(self: &Arc<Self>, key: &StorageKey) -> io::Result<bool> {
        let mut catalog = self.catalog.lock();
        let is_due =
            |run: &&Arc<Run>| run.key != *key && !catalog.merging_tiers.contains(&get_tier(run));
        let Some(run) = self.state.read().runs.iter().find(is_due).cloned() else {
            return Ok(false);
        };
        catalog.merging_tiers.push(get_tier(&run));
        let id = catalog.allocate_run_id();
        drop(catalog);
        self.merge_runs(id, &[run]).map(|()| true)
    }

    /// Stops the writer and makes the next open rebuild the derived files.
    pub fn discard_checkpoint(&self, cause: &io::Error) {
        let mut catalog = self.catalog.lock();
        if !self.is_closed.load(Ordering::SeqCst)
            && !std::mem::replace(&mut catalog.is_discarded, true)
        {
            self.record_failure(cause);
            self.options.damage_log.record_file(Path::new(INDEX_DIRECTORY));
            tracing::error!(%cause, "a derived file is damaged; reopening the ledger rebuilds it");
            if let Err(error) = self.options.disk.remove_file(&self.directory.join(CHECKPOINT_FILE))
            {
                tracing::error!(%error, "cannot remove the ledger's checkpoint");
            }
        }
    }

    /// Cancels the merges, and waits until no other thread writes to the files.
    pub fn close_files(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
        drop(self.repair_lock.lock());
        drop(self.sync_lock.lock());
        self.wait_for_verification_table();
        self.manifest.release_lock();
        let threads = std::mem::take(&mut self.catalog.lock().merge_threads);
        for thread in threads {
            self.join_task(thread);
        }
    }

    pub fn join_task(&self, thread: JoinHandle<()>) {
        if thread.join().is_err() {
            self.record_failure(&io::Error::other("a background thread panicked"));
        }
    }

    /// The catalog changes only once `checkpoint` is durable. After an error the file may be either
    /// checkpoint, so the failure is recorded before another thread gets the catalog.
    fn store_checkpoint(&self, catalog: &mut Catalog, checkpoint: Checkpoint) -> io::Result<()> {
        self.check_usable()?;
        let (path, content) =
            (self.directory.join(CHECKPOINT_FILE), checkpoint.encode_file(&self.get_key()));
        self.options
            .disk
            .replace_file(&path, &content)
            .inspect_err(|it| self.record_failure(it))?;
        catalog.checkpoint = checkpoint;
        Ok(())
    }

    fn start_merges(self: &Arc<Self>, catalog: &mut Catalog) -> io::Result<()> {
        self.check_usable()?;
        for thread in catalog.merge_threads.extract_if(.., |thread| thread.is_finished()) {
            self.join_task(thread);
        }
        let mut runs = self.state.read().runs.to_vec();
        runs.sort_by_key(|run| get_tier(run));
        for runs in runs.chunk_by(|first, second| get_tier(first) == get_tier(second)) {
            let tier = get_tier(&runs[0]);
            if runs.len() >= MERGE_WIDTH && !catalog.merging_tiers.contains(&tier) {
                let (id, inputs) = (catalog.allocate_run_id(), runs[..MERGE_WIDTH].to_vec());
                let merge = move |shared: &Arc<Self>| shared.merge_runs(id, &inputs);
                catalog.merge_threads.push(self.spawn_task("ledger-merge", merge)?);
                catalog.merging_tiers.push(tier);
            }
        }
        Ok(())
    }

    fn merge_runs(self: &Arc<Self>, id: u64, inputs: &[Arc<Run>]) -> io::Result<()> {
        let tier = get_tier(&inputs[0]);
        let handle_step = || {
            let run_count = self.state.read().runs.iter().filter(|it| get_tier(it) == tier).count();
            if run_count < BACKLOG_RUN_COUNT && !self.is_replacing_key() {
                thread::sleep(Duration::from_secs_f64(
                    MERGE_STEP_KEY_COUNT as f64 / MERGE_KEYS_PER_S,
                ));
            }
            self.check_usable()
        };
        let output = self.check_derived(self.run_directory.merge_runs(id, inputs, handle_step))?;
        let mut catalog = self.catalog.lock();
        let mut runs = self.state.read().runs.to_vec();
        runs.retain(|run| !inputs.iter().any(|input| Arc::ptr_eq(input, run)));
        let runs = RunSet::new(runs.into_iter().chain([Arc::new(output)]));
        let checkpoint = Checkpoint { runs: list_descriptors(&runs), ..catalog.checkpoint.clone() };
        self.store_checkpoint(&mut catalog, checkpoint)?;
        self.state.write().runs = runs;
        inputs.iter().try_for_each(|run| self.run_directory.remove_run(run.descriptor.id))?;
        catalog.merging_tiers.retain(|&other| other != tier);
        self.start_merges(&mut catalog)
    }

    pub fn spawn_task(
        self: &Arc<Self>,
        name: &str,
        task: impl FnOnce(&Arc<Self>) -> io::Result<()> + Send + 'static,
    ) -> io::Result<JoinHandle<()>> {
        let shared = self.clone();
        thread::Builder::new().name(name.to_owned()).spawn(move || {
            if let Err(error) = task(&shared) {
                shared.record_failure(&error);
            }
        })
    }
}

fn list_descriptors(runs: &[Arc<Run>]) -> Vec<RunDescriptor> {
    runs.iter().map(|run| run.descriptor).collect()
}

/// Whether a run holds streams, and the order of magnitude of its key count.
type Tier = (bool, u32);

fn get_tier(run: &Run) -> Tier {
    let RunDescriptor { kind, key_count, .. } = run.descriptor;
    (matches!(kind, RunKind::Streams(_)), key_count.max(1).ilog(MERGE_WIDTH as u64))
}

#[cfg(test)]
mod tests {
    use kiravale_types::fixtures::TestConsortium;

    use super::*;
    use crate::store::scan::ScanStart;
    use crate::{FileFault, FileOperation, Ledger};

    /// A merge that waits for the catalog runs before the failed thread's next instruction.
    #[test]
    fn failed_checkpoint_leaves_a_merge_nothing_to_store() {
        let (directory, committee) =
            (tempfile::tempdir().unwrap(), TestConsortium::new(4, 0).committee);
        let ledger =
            Ledger::open(directory.path(), committee.clone(), LedgerOptions::default()).unwrap();
        let memtable =
            Memtable::new(&ScanStart { offset: 1, ..ScanStart::new_genesis(&committee) }, 0);
        let path = directory.path().join("index/checkpoint.tmp");
        let _fault =
            FileFault { path, operation: FileOperation::Sync, call_indexes: 0..1 }.inject_fault();
        let shared = &ledger.shared;
        shared.write_checkpoint(&memtable, ledger.get_chain_state(), Vec::new(), 0).unwrap_err();
        assert_eq!(shared.catalog.lock().checkpoint.end_offset, 0);
        assert!(shared.check_usable().is_err());
    }

    #[test]
    fn an_authentic_file_of_several_reads_is_accepted() {
        let (file, key) = (tempfile::NamedTempFile::new().unwrap(), StorageKey::PUBLIC);
        let content = vec![7; 2 * READ_BYTES as usize + 1];
        let mut bytes = content.clone();
        key.append_mac(&mut bytes, 0, 0);
        std::fs::write(&file, bytes).unwrap();
        assert!(read_authentic_file(file.path(), &key).unwrap() == Some(content.into()));
    }
}
