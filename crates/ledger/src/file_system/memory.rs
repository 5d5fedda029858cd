//! A deterministic file system in memory that loses or tears unsynced writes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IoSlice};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::{AppendFile, BLOCK_BYTES, DiskFaults, FileSystem};

/// A [`FileSystem`] in memory. Clones share it.
#[derive(Debug, Default, Clone)]
pub struct MemoryFileSystem(Arc<Mutex<State>>);

/// An open file of a [`MemoryFileSystem`].
#[derive(Debug)]
pub struct MemoryFile {
    file_system: MemoryFileSystem,
    inode: Inode,
}

type Inode = Arc<Mutex<Content>>;

#[derive(Debug, Default)]
struct State {
    files: BTreeMap<PathBuf, Inode>,
    durable_files: BTreeMap<PathBuf, Inode>,
    /// The directory operations that turn `durable_files` into `files`, in order.
    unsynced_operations: Vec<Operation>,
    faults: DiskFaults,
    remaining_operation_count: Option<u64>,
}

#[derive(Debug, Clone)]
enum Operation {
    Create(PathBuf, Inode),
    Rename(PathBuf, PathBuf),
    Remove(PathBuf),
}

#[derive(Debug, Default)]
struct Content {
    bytes: Vec<u8>,
    synced_length: usize,
    /// The content before an unsynced truncation.
    untruncated: Option<Vec<u8>>,
    /// The old content, of which `bytes` has overwritten a prefix.
    overwritten: Vec<u8>,
    /// The offset and the previous bytes of each unsynced [`AppendFile::overwrite_bytes`].
    unsynced_overwrites: Vec<(usize, Vec<u8>)>,
    /// The offsets of the sectors that cannot be read until they are written.
    unreadable_offsets: BTreeSet<usize>,
}

impl MemoryFileSystem {
    /// Replaces the faults.
    pub fn set_faults(&self, faults: DiskFaults) {
        self.0.lock().faults = faults;
    }

    /// Lets `operation_count` more writes, syncs and directory changes succeed and fails all later
    /// ones, as if the process had died there. `None` and power loss remove the limit.
    pub fn set_operation_limit(&self, operation_count: Option<u64>) {
        self.0.lock().remaining_operation_count = operation_count;
    }

    /// Cuts the power. As `seed` decides, each unsynced directory change is kept or lost, and the
    /// unsynced bytes of each file are kept, lost, cut short or left with a hole of old bytes. Files
    /// that were open must not be used afterwards.
    pub fn lose_power(&self, seed: u64) {
        let mut random = SmallRng::seed_from_u64(seed);
        let state = &mut *self.0.lock();
        for operation in state.unsynced_operations.drain(..) {
            if random.random() {
                operation.apply_to(&mut state.durable_files);
            }
        }
        state.files = state.durable_files.clone();
        state.remaining_operation_count = None;
        for inode in state.files.values() {
            inode.lock().tear_unsynced_bytes(&mut random);
        }
    }

    /// Makes the sector at `offset` of the file `path` unreadable until it is written.
    pub fn set_unreadable_sector(&self, path: &Path, offset: usize) -> io::Result<()> {
        self.find_inode(path)?.lock().unreadable_offsets.insert(offset - offset % BLOCK_BYTES);
        Ok(())
    }

    /// Returns an independent, fully synced copy without faults: a backup.
    pub fn copy_files(&self) -> Self {
        let copy = Self::default();
        for (path, inode) in &self.0.lock().files {
            copy.write_file(path, &inode.lock().read_bytes());
        }
        copy
    }

    /// Durably replaces or creates a file, whatever the faults are.
    pub fn write_file(&self, path: &Path, bytes: &[u8]) {
        let content =
            Content { bytes: bytes.to_vec(), synced_length: bytes.len(), ..Content::default() };
        let operation = Operation::Create(path.to_owned(), Arc::new(Mutex::new(content)));
        let state = &mut *self.0.lock();
        operation.clone().apply_to(&mut state.files);
        operation.apply_to(&mut state.durable_files);
    }

    fn change_directory(&self, operation: Operation) -> io::Result<()> {
        let state = &mut *self.0.lock();
        state.count_operation()?;
        operation.clone().apply_to(&mut state.files);
        state.unsynced_operations.push(operation);
        Ok(())
    }

    fn open_inode(&self, path: &Path) -> io::Result<MemoryFile> {
        if self.find_inode(path).is_err() {
            self.change_directory(Operation::Create(path.to_owned(), Inode::default()))?;
        }
        self.0.lock().count_operation()?;
        Ok(MemoryFile { file_system: self.clone(), inode: self.find_inode(path)? })
    }

    fn find_inode(&self, path: &Path) -> io::Result<Inode> {
        Ok(self.0.lock().files.get(path).ok_or(io::ErrorKind::NotFound)?.clone())
    }
}

impl FileSystem for MemoryFileSystem {
    type File = MemoryFile;
    const UNREADABLE_SECTOR_TIMEOUT: Duration = Duration::ZERO;

    fn create_directory(&self, _: &Path) -> io::Result<()> {
        self.0.lock().count_operation().map(drop)
    }

    fn list_files(&self, directory: &Path) -> io::Result<Vec<String>> {
        let state = self.0.lock();
        let paths = state.files.keys().filter(|path| path.parent() == Some(directory));
        Ok(paths.filter_map(|path| Some(path.file_name()?.to_str()?.to_owned())).collect())
    }

    fn measure_file(&self, path: &Path) -> io::Result<u64> {
        Ok(self.find_inode(path)?.lock().read_bytes().len() as u64)
    }

    fn read_prefix(&self, path: &Path, offsets: Range<u64>) -> io::Result<Bytes> {
        let inode = self.find_inode(path)?;
        let content = inode.lock();
        let (bytes, start) = (Bytes::from(content.read_bytes()), offsets.start as usize);
        let unreadable = content.unreadable_offsets.range(start - start % BLOCK_BYTES..).next();
        let end = bytes.len().min(offsets.end as usize).min(*unreadable.unwrap_or(&usize::MAX));
        Ok(bytes.slice(start.min(end)..end))
    }

    fn open_file(&self, path: &Path, length: u64) -> io::Result<MemoryFile> {
        let file = self.open_inode(path)?;
        file.inode.lock().truncate_bytes(length as usize);
        Ok(file)
    }

    fn overwrite_file(&self, path: &Path, max_length: u64) -> io::Result<MemoryFile> {
        let file = self.open_inode(path)?;
        file.inode.lock().start_overwriting(max_length as usize);
        Ok(file)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.find_inode(source)?;
        self.change_directory(Operation::Rename(source.to_owned(), destination.to_owned()))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.change_directory(Operation::Remove(path.to_owned()))
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let state = &mut *self.0.lock();
        state.count_operation()?.check_sync()?;
        let is_inside = |operation: &mut Operation| {
            let (Operation::Create(path, _) | Operation::Rename(path, _) | Operation::Remove(path)) =
                operation;
            path.parent() == Some(directory)
        };
        for operation in state.unsynced_operations.extract_if(.., is_inside) {
            operation.apply_to(&mut state.durable_files);
        }
        Ok(())
    }
}

impl AppendFile for MemoryFile {
    fn append_slices(&self, slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        let result = self.file_system.0.lock().count_operation()?.check_write();
        let Content { bytes, unreadable_offsets, .. } = &mut *self.inode.lock();
        let old_length = bytes.len();
        for slice in slices {
            bytes.extend_from_slice(slice);
        }
        if result.is_err() {
            bytes.truncate(old_length.midpoint(bytes.len()));
        }
        unreadable_offsets.retain(|offset| !(old_length..bytes.len()).contains(offset));
        result
    }

    fn overwrite_start(&self, bytes: &[u8]) -> io::Result<()> {
        self.inode.lock().start_overwriting(usize::MAX);
        self.append_slices(&mut [IoSlice::new(bytes)])
    }

    fn overwrite_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file_system.0.lock().count_operation()?.check_write()?;
        let content = &mut *self.inode.lock();
        let offsets = offset as usize..offset as usize + bytes.len();
        content.unreadable_offsets.retain(|offset| !offsets.contains(offset));
        content.unsynced_overwrites.push((offsets.start, content.bytes[offsets.clone()].to_vec()));
        content.bytes[offsets].copy_from_slice(bytes);
        Ok(())
    }

    fn truncate_file(&self, length: u64) -> io::Result<()> {
        self.file_system.0.lock().count_operation()?;
        self.inode.lock().truncate_bytes(length as usize);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file_system.0.lock().count_operation()?.check_sync()?;
        self.inode.lock().mark_synced();
        Ok(())
    }
}

impl State {
    /// Returns the current faults, or an error past the operation limit.
    fn count_operation(&mut self) -> io::Result<DiskFaults> {
        if let Some(count) = &mut self.remaining_operation_count {
            *count = count.checked_sub(1).ok_or_else(|| io::Error::other("injected crash"))?;
        }
        Ok(self.faults)
    }
}

impl Operation {
    fn apply_to(self, files: &mut BTreeMap<PathBuf, Inode>) {
        match self {
            Self::Create(path, inode) => drop(files.insert(path, inode)),
            Self::Remove(path) => drop(files.remove(&path)),
            Self::Rename(source, destination) => {
                if let Some(inode) = files.remove(&source) {
                    files.insert(destination, inode);
                }
            }
        }
    }
}

impl Content {
    fn read_bytes(&self) -> Vec<u8> {
        [&self.bytes, self.overwritten.get(self.bytes.len()..).unwrap_or_default()].concat()
    }

    fn start_overwriting(&mut self, max_length: usize) {
        let mut overwritten = self.read_bytes();
        overwritten.truncate(max_length);
        *self = Self { overwritten, ..Self::default() };
    }

    fn truncate_bytes(&mut self, length: usize) {
        self.bytes = self.read_bytes();
        self.overwritten.clear();
        if length < self.synced_length {
            self.untruncated.get_or_insert_with(|| self.bytes[..self.synced_length].to_vec());
            self.synced_length = length;
        }
        self.bytes.resize(length, 0);
    }

    fn mark_synced(&mut self) {
        self.synced_length = self.bytes.len();
        self.untruncated = None;
        self.unsynced_overwrites.clear();
    }

    fn tear_unsynced_bytes(&mut self, random: &mut SmallRng) {
        let start = random.random_range(self.synced_length..=self.bytes.len());
        let end = random.random_range(start..=self.bytes.len());
        match random.random_range(0..4) {
            0 => {}
            1 => self.bytes.truncate(self.synced_length),
            2 => self.bytes.truncate(start),
            _ => (start..end).for_each(|index| {
                self.bytes[index] = self.overwritten.get(index).copied().unwrap_or(0);
            }),
        }
        if let Some(bytes) = self.untruncated.take().filter(|_| random.random()) {
            self.bytes = bytes;
        }
        for (offset, previous_bytes) in self.unsynced_overwrites.iter().rev() {
            let bytes = &mut self.bytes[*offset..][..previous_bytes.len()];
            match random.random_range(0..3) {
                0 => {}
                1 => bytes.copy_from_slice(previous_bytes),
                _ => bytes.fill(0),
            }
        }
        self.mark_synced();
    }
}
