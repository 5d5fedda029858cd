//! The file operations of the vote log, on the real disk or in memory.

mod cached_reads;
mod device;
mod disk;
#[cfg(feature = "fault-injection")]
mod faults;
mod holes;
#[cfg(feature = "fault-injection")]
mod memory;
mod open;
mod pinned_directory;
mod timing;

use std::io::{self, IoSlice};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
pub(crate) use cached_reads::run_with_cached_reads;
pub use device::read_from_device;
pub(crate) use device::{BLOCK_BYTES, check_file_readable, read_available};
pub use disk::{Disk, DiskFile};
pub(crate) use disk::{disable_read_ahead, ignore_not_found};
#[cfg(feature = "fault-injection")]
pub use faults::{
    DiskFaults, FileFault, FileFaultGuard, emulate_power_loss, emulate_unreadable_block,
};
pub(crate) use holes::measure_content_length;
#[cfg(feature = "fault-injection")]
pub use memory::{MemoryFile, MemoryFileSystem};
pub use open::{is_irregular_file, open_regular_file};
pub use pinned_directory::PinnedDirectory;
use timing::OperationTimer;
pub use timing::measure_pending_file_operation;

/// A long write is synced after each this many bytes. The vote log's fsync queues at the disk behind
/// whatever is written back at once (`journal/write-back.md`).
pub(crate) const WRITE_BACK_BYTES: u64 = 1 << 20;

/// A kind of system call on a stored file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FileOperation {
    /// Opening or creating a file.
    Open,
    /// Reading from a file.
    Read,
    /// Writing to a file, or setting its length.
    Write,
    /// An fsync of a file or a directory.
    Sync,
    /// Renaming a file.
    Rename,
}

#[cfg(feature = "fault-injection")]
use faults::check_operation;

#[cfg(not(feature = "fault-injection"))]
fn check_operation(_: FileOperation, _: &Path) -> io::Result<()> {
    Ok(())
}

/// Precedes a system call on `path`, which is timed until the result is dropped.
fn begin_operation(operation: FileOperation, path: &Path) -> io::Result<OperationTimer> {
    check_operation(operation, path).map(|()| OperationTimer::new())
}

/// Returns the metadata of `path`, without following a symbolic link.
pub(crate) fn read_metadata(path: &Path) -> io::Result<std::fs::Metadata> {
    let _timer = OperationTimer::new();
    path.symlink_metadata()
}

/// A file system. Clones share it. A change to a directory is durable only after
/// [`FileSystem::sync_directory`].
pub trait FileSystem: Clone {
    /// An open file.
    type File: AppendFile;
    /// How long the recovery of the vote log retries an unreadable sector. No peer has a copy of it.
    const UNREADABLE_SECTOR_TIMEOUT: Duration;

    /// Durably creates `directory` unless it exists.
    fn create_directory(&self, directory: &Path) -> io::Result<()>;
    /// Returns the file names in `directory`: none if it does not exist.
    fn list_files(&self, directory: &Path) -> io::Result<Vec<String>>;
    /// Returns the number of bytes that [`FileSystem::read_file`] would read.
    fn measure_file(&self, path: &Path) -> io::Result<u64>;
    /// Reads `offsets` up to the first byte that is missing or in an unreadable sector. An outage of
    /// the whole file or device is an error.
    fn read_prefix(&self, path: &Path, offsets: Range<u64>) -> io::Result<Bytes>;
    /// Reads a whole file. An unreadable sector is [`io::ErrorKind::UnexpectedEof`].
    fn read_file(&self, path: &Path) -> io::Result<Bytes> {
        let length = self.measure_file(path)?;
        let bytes = self.read_prefix(path, 0..length)?;
        (bytes.len() as u64 == length).then_some(bytes).ok_or(io::ErrorKind::UnexpectedEof.into())
    }
    /// Opens or creates a file, and truncates it to `length` bytes.
    fn open_file(&self, path: &Path, length: u64) -> io::Result<Self::File>;
    /// Opens or creates a file whose appends start at offset 0 and overwrite the old content. At
    /// most `max_length` bytes of that are kept, and those beyond the appended ones stay readable.
    fn overwrite_file(&self, path: &Path, max_length: u64) -> io::Result<Self::File>;
    /// Atomically renames a file within its directory.
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()>;
    /// Removes a file unless it is already absent.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Makes the changes to `directory` durable.
    fn sync_directory(&self, directory: &Path) -> io::Result<()>;
}

/// A file that is open for appending.
pub trait AppendFile {
    /// Appends all of `slices`. After an error any prefix of them may have been written.
    fn append_slices(&self, slices: &mut [IoSlice<'_>]) -> io::Result<()>;
    /// Overwrites the start of a file that [`FileSystem::overwrite_file`] opened.
    fn overwrite_start(&self, bytes: &[u8]) -> io::Result<()>;
    /// Overwrites durable bytes at `offset`. It does not move the end at which appends continue.
    fn overwrite_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Truncates the file to `length` bytes. No append may follow.
    fn truncate_file(&self, length: u64) -> io::Result<()>;
    /// Makes the content and the length durable.
    fn sync_data(&self) -> io::Result<()>;
}
