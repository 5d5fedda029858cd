//! Injected disk faults, and power loss on the real file system.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use rustix::io::Errno;

use super::FileOperation;
use super::device::BLOCK_BYTES;
use super::disk::ignore_not_found;

const MARKER_EXTENSION: &str = "synced";

/// The device, inode and offset of each unreadable block. Its file stays open, so the inode is not reused.
static UNREADABLE_BLOCKS: RwLock<BTreeMap<[u64; 3], File>> = RwLock::new(BTreeMap::new());

/// Each injected fault, with the number of calls that have matched it.
static FILE_FAULTS: RwLock<Vec<Arc<ActiveFault>>> = RwLock::new(Vec::new());

/// Calls that fail with EIO in this process, and change no stored byte.
#[derive(Debug, Clone)]
pub struct FileFault {
    /// The file that fails, or a directory whose files do.
    pub path: PathBuf,
    /// The kind of call.
    pub operation: FileOperation,
    /// Which of the matching calls fail, counted from 0.
    pub call_indexes: Range<u64>,
}

/// A fault, the names of the threads that it is limited to, if any, and its number of matching calls.
type ActiveFault = (FileFault, &'static [&'static str], AtomicU64);

/// Dropping it ends a [`FileFault`].
#[must_use]
pub struct FileFaultGuard(Arc<ActiveFault>);

/// The faults of a disk. The default has none.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiskFaults {
    /// Added to every fsync. The in-memory file system has no clock and ignores it.
    pub fsync_delay: Duration,
    /// Every write fails with ENOSPC.
    pub is_full: bool,
    /// Every fsync fails.
    pub is_fsync_failing: bool,
}

/// The file `PATH.synced`, which holds the durable length of the append-only file `PATH`.
#[derive(Debug)]
pub(super) struct SyncMarker(File);

/// Drops the unsynced bytes of the vote log and the ledger below `directory`, which is usually the
/// data directory. Its process must have been killed, and built with `fault-injection`.
pub fn emulate_power_loss(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let data_path = path.with_extension("");
        if path.is_dir() {
            emulate_power_loss(&path)?;
        } else if path.extension() == Some(MARKER_EXTENSION.as_ref()) && data_path.exists() {
            let length = fs::read(&path)?.try_into().map_or(0, u64::from_le_bytes);
            if length < fs::metadata(&data_path)?.len() {
                OpenOptions::new().write(true).open(data_path)?.set_len(length)?;
            }
        }
    }
    Ok(())
}

/// Makes the block at `offset` of a file fail with EIO in this process, as
/// a file system does after a checksum error: on reads and partial writes, until it is overwritten.
pub fn emulate_unreadable_block(path: &Path, offset: u64) -> io::Result<()> {
    let file = File::open(path)?;
    UNREADABLE_BLOCKS.write().insert(identify_block(&file, offset)?, file);
    Ok(())
}

impl FileFault {
    /// Starts the fault.
    pub fn inject_fault(self) -> FileFaultGuard {
        self.inject_in_threads(&[])
    }

    /// Starts the fault for the threads with one of `thread_names`, or for all if that is empty.
    pub fn inject_in_threads(self, thread_names: &'static [&'static str]) -> FileFaultGuard {
        let fault = Arc::new((self, thread_names, AtomicU64::new(0)));
        FILE_FAULTS.write().push(fault.clone());
        FileFaultGuard(fault)
    }
}

impl FileFaultGuard {
    /// Returns whether a call has failed.
    pub fn has_failed_call(&self) -> bool {
        let (fault, _, call_count) = &*self.0;
        call_count.load(Ordering::Relaxed) > fault.call_indexes.start
    }
}

impl Drop for FileFaultGuard {
    fn drop(&mut self) {
        FILE_FAULTS.write().retain(|fault| !Arc::ptr_eq(fault, &self.0));
    }
}

pub(super) fn check_operation(operation: FileOperation, path: &Path) -> io::Result<()> {
    let is_failing =
        FILE_FAULTS.read().iter().map(Arc::as_ref).any(|(fault, names, call_count)| {
            fault.operation == operation
                && (names.is_empty()
                    || names.contains(&std::thread::current().name().unwrap_or("")))
                && path.starts_with(&fault.path)
                && fault.call_indexes.contains(&call_count.fetch_add(1, Ordering::Relaxed))
        });
    if is_failing { Err(Errno::IO.into()) } else { Ok(()) }
}

pub(super) fn check_block_read(file: &File, offsets: Range<u64>) -> io::Result<()> {
    find_unreadable_block(file, &offsets)?.map_or(Ok(()), |_| Err(Errno::IO.into()))
}

pub(super) fn check_block_write(file: &File, offsets: Range<u64>) -> io::Result<()> {
    while let Some(block @ [.., start]) = find_unreadable_block(file, &offsets)? {
        let end = file.metadata()?.len().min(start + BLOCK_BYTES as u64);
        if start < end && (start < offsets.start || offsets.end < end) {
            return Err(Errno::IO.into());
        }
        UNREADABLE_BLOCKS.write().remove(&block);
    }
    Ok(())
}

fn find_unreadable_block(file: &File, offsets: &Range<u64>) -> io::Result<Option<[u64; 3]>> {
    let blocks = UNREADABLE_BLOCKS.read();
    if blocks.is_empty() || offsets.is_empty() {
        return Ok(None);
    }
    let first @ [device, inode, _] = identify_block(file, offsets.start)?;
    Ok(blocks.range(first..[device, inode, offsets.end]).next().map(|(block, _)| *block))
}

fn identify_block(file: &File, offset: u64) -> io::Result<[u64; 3]> {
    let metadata = file.metadata()?;
    Ok([metadata.dev(), metadata.ino(), offset - offset % BLOCK_BYTES as u64])
}

impl DiskFaults {
    pub(super) fn check_write(&self) -> io::Result<()> {
        if self.is_full {
            return Err(io::Error::new(io::ErrorKind::StorageFull, "injected ENOSPC"));
        }
        Ok(())
    }

    pub(super) fn check_sync(&self) -> io::Result<()> {
        if self.is_fsync_failing { Err(io::Error::other("injected fsync failure")) } else { Ok(()) }
    }
}

impl SyncMarker {
    /// Opens the marker of the file `path`, which has `length` bytes. A file without a marker was
    /// written by another program and counts as durable.
    pub fn open(path: &Path, length: u64) -> io::Result<Self> {
        let path = get_marker_path(path);
        let previous = fs::read(&path).ok().and_then(|bytes| bytes.try_into().ok());
        let marker = Self(OpenOptions::new().write(true).create(true).truncate(false).open(path)?);
        marker.set_length(previous.map_or(length, u64::from_le_bytes).min(length))?;
        Ok(marker)
    }

    pub fn rename(source: &Path, destination: &Path) -> io::Result<()> {
        ignore_not_found(fs::rename(get_marker_path(source), get_marker_path(destination)))
    }

    pub fn remove(path: &Path) -> io::Result<()> {
        ignore_not_found(fs::remove_file(get_marker_path(path)))
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.write_all_at(&length.to_le_bytes(), 0)
    }
}

fn get_marker_path(path: &Path) -> PathBuf {
    path.with_added_extension(MARKER_EXTENSION)
}
