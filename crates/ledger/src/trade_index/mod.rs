//! The index from `trade_id` to positions. It is derived from certified entries, apart from the
//! write path, and covers a prefix of the ledger.
//!
//! The newest entries are in memory. Older ones are in sorted runs, which are merged eight at a
//! time. The index stores a 64-bit hash of each trade id, so callers check the entries that it finds.

mod run;

use std::cmp::Reverse;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use itertools::Itertools;
use kiravale_types::{Digest, Entry, EntryKind, Position, Request};
use parking_lot::{Mutex, RwLock};

use self::run::Run;
use crate::store::{IndexRun, is_damage};
use crate::{DamageLog, Disk, FileSystem, PinnedDirectory, StorageKey};

/// The entries in memory are read again after a restart, so their bytes are bounded too.
const MAX_RECENT_BYTES: u64 = 128 << 20;
const MERGE_RUN_COUNT: usize = 8;
/// Smaller merges wait for one of this size, which writes 1 GiB.
const MAX_RUN_ENTRY_COUNT: u64 = 64 << 20;

/// The trade index in one directory. Every method may block on the disk.
pub struct TradeIndex {
    directory: PathBuf,
    /// The directory that holds the runs.
    pin: Mutex<PinnedDirectory>,
    disk: Disk,
    /// The source of the keys of new runs' MACs.
    key: RwLock<StorageKey>,
    max_recent_count: usize,
    state: RwLock<State>,
    /// Held while the index is changed.
    write_lock: Mutex<()>,
    /// Held during a merge.
    merge_lock: Mutex<()>,
}

#[derive(Debug, Default)]
struct State {
    /// They cover consecutive positions from 0.
    runs: Vec<Arc<Run>>,
    /// Those of the entries after the runs, in ledger order. Appends far outnumber queries.
    recent_hashes: Vec<u64>,
    recent_bytes: u64,
}

impl TradeIndex {
    /// The key of the entries that change the registry. It is not UTF-8, so it is no trade id.
    pub const GOVERNANCE_KEY: &[u8] = b"\xffgovernance";
    /// A suitable `max_recent_count`: 1 MiB of memory.
    pub const DEFAULT_RECENT_COUNT: usize = 1 << 17;

    /// Opens or creates the index, and deletes its own obsolete files, but no others. It writes a
    /// run once `max_recent_count` entries are in memory.
    pub fn open(directory: &Path, key: StorageKey, max_recent_count: usize) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let mut files = Vec::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let positions = Run::parse_path(&path);
            // The directory may be the root of a volume, with any other files.
            if positions.is_some() || Run::is_temporary_path(&path) {
                files.push((positions, path));
            }
        }
        // An interrupted merge leaves its output beside its inputs.
        files
            .sort_by_key(|(positions, _)| positions.as_ref().map(|it| (it.start, Reverse(it.end))));
        let mut state = State::default();
        for (positions, path) in files {
            let positions = positions.filter(|it| it.start == state.get_recent_start());
            match positions.map(|positions| Run::open(&path, positions, &key)) {
                Some(Ok(run)) => state.runs.push(Arc::new(run)),
                Some(Err(error))
                    if !is_damage(&error) && error.kind() != io::ErrorKind::PermissionDenied =>
                {
                    return Err(error);
                }
                Some(Err(error)) => {
                    tracing::warn!(%error, "rebuilding the trade index, which is damaged or has another key");
                    Disk::default().remove_file(&path)?;
                }
                None => Disk::default().remove_file(&path)?,
            }
        }
        let (directory, state) = (directory.to_owned(), RwLock::new(state));
        Ok(Self {
            pin: PinnedDirectory::open(&directory)?.into(),
            directory,
            disk: Disk::default(),
            key: RwLock::new(key),
            max_recent_count,
            state,
            write_lock: Mutex::default(),
            merge_lock: Mutex::default(),
        })
    }

    /// Makes the index change no file while a directory to which `disk` is bound is replaced.
    pub fn bind_to_disk(self, disk: Disk) -> Self {
        Self { disk, ..self }
    }

    /// Returns the number of entries that the index covers. It does not block on the disk.
    pub fn get_entry_count(&self) -> u64 {
        self.state.read().get_entry_count()
    }

    /// Adds consecutive `entries`, unless they do not start at [`TradeIndex::get_entry_count`].
    /// Returns whether it has written a run, after which [`TradeIndex::merge_runs`] is due.
    pub fn append_entries(&self, entries: &[Entry]) -> io::Result<bool> {
        let _guard = self.write_lock.lock();
        if entries.first().is_none_or(|entry| entry.position.0 != self.get_entry_count()) {
            return Ok(false);
        }
        let hashes = hash_keys(entries.iter().map(|entry| get_key(&entry.request)));
        let byte_count: usize = entries.iter().map(|entry| entry.request.as_bytes().len()).sum();
        let mut state = self.state.write();
        state.recent_hashes.extend(hashes);
        state.recent_bytes += byte_count as u64;
        if state.recent_hashes.len() < self.max_recent_count
            && state.recent_bytes < MAX_RECENT_BYTES
        {
            return Ok(false);
        }
        let positions = state.get_recent_start()..state.get_entry_count();
        let mut records =
            Vec::from_iter(state.recent_hashes.iter().copied().zip(positions.clone()));
        drop(state);
        records.sort_unstable_by_key(|&(hash, position)| {
            u128::from(hash) << 64 | u128::from(position)
        });
        let run = Run::create(
            &self.disk,
            &self.directory,
            positions,
            &self.get_storage_key(),
            records.into_iter().map(Ok),
        )?;
        let mut state = self.state.write();
        state.runs.push(Arc::new(run));
        state.recent_hashes.clear();
        state.recent_bytes = 0;
        Ok(true)
    }

    /// Merges runs, unless another thread does. Appends and queries continue meanwhile.
    pub fn merge_runs(&self) -> io::Result<()> {
        let Some(_guard) = self.merge_lock.try_lock() else { return Ok(()) };
        while let Some(inputs) = self.choose_merge_inputs() {
            self.merge_inputs(&inputs)?;
        }
        Ok(())
    }

    /// Empties the index, so that it is built again under `key`. The holder of the previous key may have
    /// forged any run.
    pub fn replace_key(&self, key: &StorageKey) -> io::Result<()> {
        *self.key.write() = key.clone();
        self.clear_entries()
    }

    /// Returns, in order, the first `max_count` of `positions` whose key has the hash of
    /// `key`, a trade id or [`TradeIndex::GOVERNANCE_KEY`], or `None` if the index does not cover them all.
    pub fn find_positions(
        &self,
        key: &[u8],
        positions: Range<u64>,
        max_count: usize,
    ) -> io::Result<Option<Vec<Position>>> {
        let hash = hash_keys(std::iter::once(key))[0];
        let state = self.state.read();
        if positions.end > state.get_entry_count() {
            return Ok(None);
        }
        let recent = state.recent_hashes.iter().positions(|&other| other == hash);
        let recent = recent.map(|index| state.get_recent_start() + index as u64);
        let recent: Vec<_> = match positions.end > state.get_recent_start() {
            true => {
                recent.filter(|it| positions.contains(it)).map(Position).take(max_count).collect()
            }
            false => Vec::new(),
        };
        let runs = state.runs.clone();
        drop(state);
        let mut found = Vec::new();
        for run in runs.iter().filter(|run| run.positions.end > positions.start) {
            if found.len() == max_count || run.positions.start >= positions.end {
                break;
            }
            for record in run.iter_from((hash, positions.start))?.take(max_count - found.len()) {
                match record? {
                    record if record >= (hash, positions.end) => break,
                    (_, position) => found.push(Position(position)),
                }
            }
        }
        found.extend(recent);
        found.truncate(max_count);
        Ok(Some(found))
    }

    /// Lists the runs for a check. Damage in one empties the index, and is recorded in `damage_log`.
    pub(crate) fn list_runs(self: &Arc<Self>, damage_log: &DamageLog) -> Vec<IndexRun> {
        let describe_run = |run: &Arc<Run>| {
            let (index, weak_run, damage_log) =
                (self.clone(), Arc::downgrade(run), damage_log.clone());
            IndexRun {
                paths: vec![run.path.clone()],
                verify_files: Box::new(move |mut handle_progress| {
                    let Some(run) = weak_run.upgrade() else { return Ok(()) };
                    match run.verify_file(&mut handle_progress) {
                        Err(error) if is_damage(&error) => {
                            index.handle_damage(&run, &error, &damage_log)
                        }
                        result => result,
                    }
                }),
            }
        };
        self.state.read().runs.iter().map(describe_run).collect()
    }

    fn handle_damage(
        &self,
        run: &Arc<Run>,
        error: &io::Error,
        damage_log: &DamageLog,
    ) -> io::Result<()> {
        // A merge retires its inputs before it deletes their files.
        if !self.state.read().runs.iter().any(|current| Arc::ptr_eq(current, run)) {
            return Ok(());
        }
        self.disk.check_directories()?;
        let mut pin = self.pin.lock();
        // The index is derived, so the validator need not wait for its volume.
        if pin.check_identity().is_err() && !pin.is_deleted() {
            tracing::warn!(%error, "the trade index was unmounted or replaced; rebuilding it");
        } else {
            tracing::error!(%error, "the trade index is damaged; rebuilding it");
            damage_log.record_file(&self.directory);
        }
        if let Ok(current) = PinnedDirectory::open(&self.directory) {
            *pin = current;
        }
        self.clear_entries()
    }

    /// Empties the index, so that it is built again.
    pub fn clear_entries(&self) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        let runs = std::mem::take(&mut *self.state.write()).runs;
        runs.iter().try_for_each(|run| self.disk.remove_file(&run.path))
    }

    fn get_storage_key(&self) -> StorageKey {
        self.key.read().clone()
    }

    /// Returns the first consecutive runs that have similar sizes.
    fn choose_merge_inputs(&self) -> Option<Vec<Arc<Run>>> {
        let is_mergeable = |runs: &&[Arc<Run>]| {
            let (first, last) = (&runs[0].positions, &runs[MERGE_RUN_COUNT - 1].positions);
            let entry_count = last.end - first.start;
            entry_count <= MAX_RUN_ENTRY_COUNT && 4 * (first.end - first.start) <= entry_count
        };
        self.state.read().runs.windows(MERGE_RUN_COUNT).find(is_mergeable).map(<[_]>::to_vec)
    }

    fn merge_inputs(&self, inputs: &[Arc<Run>]) -> io::Result<()> {
        let positions = inputs[0].positions.start..inputs[inputs.len() - 1].positions.end;
        let sources: Vec<_> = inputs.iter().map(|run| run.iter_from((0, 0))).try_collect()?;
        // An error sorts first, and ends the merge.
        let records =
            sources.into_iter().kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok());
        let output =
            Run::create(&self.disk, &self.directory, positions, &self.get_storage_key(), records)?;
        let _guard = self.write_lock.lock();
        let first_index = self.state.read().runs.iter().position(|it| Arc::ptr_eq(it, &inputs[0]));
        // The index may have been emptied meanwhile.
        let Some(index) = first_index else { return self.disk.remove_file(&output.path) };
        self.state.write().runs.splice(index..index + inputs.len(), [Arc::new(output)]);
        inputs.iter().try_for_each(|run| self.disk.remove_file(&run.path))
    }
}

impl State {
    fn get_recent_start(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.positions.end)
    }

    fn get_entry_count(&self) -> u64 {
        self.get_recent_start().saturating_add(self.recent_hashes.len() as u64)
    }
}

fn get_key(request: &Request) -> &[u8] {
    match request.get_kind() {
        EntryKind::Governance | EntryKind::SetChange => TradeIndex::GOVERNANCE_KEY,
        kind if kind.is_system() => b"\xffsystem",
        _ => request.get_trade_id().as_bytes(),
    }
}

/// The hash resists preimages, so nobody can fill another trade's results with collisions.
fn hash_keys<'a>(keys: impl ExactSizeIterator<Item = &'a [u8]>) -> Vec<u64> {
    let digests = Digest::hash_messages(keys.map(|key| [key]));
    let truncate = |digest: Digest| u64::from_le_bytes(*digest.0.first_chunk().expect("32 bytes"));
    digests.into_iter().map(truncate).collect()
}
