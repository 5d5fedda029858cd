//! The operating system's file system.

use std::fs::{self, File};
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use rustix::fs::OFlags;

use super::device::{
    BLOCK_BYTES, change_blocks, check_file_readable, has_content, read_available,
    read_file_from_device, read_from_device, write_all,
};
#[cfg(feature = "fault-injection")]
use super::faults::{DiskFaults, SyncMarker};
use super::open::DirectoryEntry;
use super::pinned_directory::PinnedDirectory;
use super::timing::OperationTimer;
use super::{AppendFile, FileOperation, FileSystem, WRITE_BACK_BYTES, begin_operation, holes};

/// The real file system. Every write and fsync of this crate goes through it.
#[derive(Debug, Default, Clone)]
#[non_exhaustive]
pub struct Disk {
    #[cfg(feature = "fault-injection")]
    faults: Arc<parking_lot::Mutex<DiskFaults>>,
    pinned_directories: Arc<RwLock<Vec<Arc<PinnedDirectory>>>>,
}

/// An open file of a [`Disk`].
#[derive(Debug)]
pub struct DiskFile {
    file: File,
    path: PathBuf,
    disk: Disk,
    #[cfg(feature = "fault-injection")]
    marker: Option<SyncMarker>,
    /// Whether old content follows the appended bytes, so that the length is not their number.
    #[cfg(feature = "fault-injection")]
    is_overwritten: bool,
}

impl Disk {
    /// Binds this disk and its clones to `directories`. While a path names another directory, they
    /// fail to create, open for writing, rename, remove or sync any file. Those calls are relative to
    /// the descriptors of `directories`, so a replacement after that check receives no write either.
    pub fn bind_directories(&self, directories: Vec<Arc<PinnedDirectory>>) {
        *self.pinned_directories.write() = directories;
    }

    /// Returns a disk that is bound only to the directories which `paths` name now. It fails if a
    /// directory of this disk has been replaced.
    pub fn pin_directories(&self, paths: &[&Path]) -> io::Result<Self> {
        let pins = paths.iter().map(|path| self.open_directory(path));
        let mut disk = self.clone();
        disk.pinned_directories = Arc::new(RwLock::new(pins.collect::<io::Result<_>>()?));
        self.check_directories().map(|()| disk)
    }

    /// Fails if a directory to which this disk is bound has been replaced.
    pub fn check_directories(&self) -> io::Result<()> {
        self.pinned_directories.read().iter().try_for_each(|pin| pin.check_identity())?;
        #[cfg(test)]
        tests::run_check_hook();
        Ok(())
    }

    /// Replaces the faults of this disk, its clones and their open files.
    #[cfg(feature = "fault-injection")]
    pub fn set_faults(&self, faults: DiskFaults) {
        *self.faults.lock() = faults;
    }

    /// Opens or creates a file for positional reads and writes. One that this process may only read
    /// is first replaced by a copy.
    pub(crate) fn open_random_access(&self, path: &Path) -> io::Result<DiskFile> {
        match self.open_writable(path) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && path.exists() => {
                self.replace_by_copy(path, u64::MAX)?;
                self.open_writable(path)
            }
            result => result,
        }
    }

    /// Opens or creates a file for positional reads and writes.
    pub(crate) fn open_writable(&self, path: &Path) -> io::Result<DiskFile> {
        self.check_directories()?;
        self.resolve_entry(path)?.remove_irregular_file()?;
        let file = self.open_with(path, OFlags::RDWR | OFlags::CREATE, 0o666);
        // A replacement may have happened since the first check.
        self.check_directories().and(file)
    }

    /// Opens an existing file for positional reads.
    pub(crate) fn open_read_only(&self, path: &Path) -> io::Result<DiskFile> {
        self.open_with(path, OFlags::RDONLY, 0)
    }

    /// Like [`super::open_regular_file`] for reading, in the pinned directory.
    pub(crate) fn open_for_reading(&self, path: &Path) -> io::Result<File> {
        self.resolve_entry(path)?.open_file(OFlags::RDONLY, 0)
    }

    /// Like [`read_from_device`], in the pinned directory. A check that read a substitute of that directory
    /// would take an outage for damage.
    pub fn read_from_device(&self, path: &Path, offsets: Range<u64>) -> io::Result<Bytes> {
        read_file_from_device(self.open_for_reading(path), path, offsets)
    }

    /// Like [`has_content`], in the pinned directory.
    pub fn has_content(&self, path: &Path, content: &[u8]) -> io::Result<bool> {
        Ok(self.read_from_device(path, 0..content.len() as u64 + 1)? == content)
    }

    /// Opens or creates a file whose appends start at `offset`. The bytes after that stay, up to a
    /// length of `kept_length`, until appends overwrite them.
    pub(crate) fn open_at_offset(
        &self,
        path: &Path,
        offset: u64,
        kept_length: u64,
    ) -> io::Result<DiskFile> {
        let file = self.open_random_access(path)?;
        let old_length = file.get_length()?;
        let length = old_length.min(kept_length).max(offset);
        // Truncation changes the ctime even if it removes nothing, which the scrubber would notice.
        if length != old_length {
            file.set_length(length)?;
        }
        file.start_appending(offset)
    }

    /// Atomically and durably replaces the content of `path`.
    pub fn replace_file(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        self.replace_file_with(path, |file| file.write_at(content, 0))
    }

    /// Atomically and durably replaces `path` by a new file that `write` fills.
    pub(crate) fn replace_file_with(
        &self,
        path: &Path,
        write: impl FnOnce(&DiskFile) -> io::Result<()>,
    ) -> io::Result<()> {
        self.create_file(path, 0o666, write)
    }

    /// Like [`Disk::replace_file_with`], with the permissions `mode` less the umask.
    pub(crate) fn create_file(
        &self,
        path: &Path,
        mode: u32,
        write: impl FnOnce(&DiskFile) -> io::Result<()>,
    ) -> io::Result<()> {
        let temporary_path = path.with_extension("tmp");
        // An existing file of that name may be a hard link to any other.
        self.remove_file(&temporary_path)?;
        let file =
            self.open_with(&temporary_path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL, mode)?;
        write(&file)
            .and_then(|()| file.sync_data())
            .and_then(|()| self.rename_file(&temporary_path, path))
            .inspect_err(|_| {
                drop(self.resolve_entry(&temporary_path).and_then(|it| it.remove_file()))
            })?;
        self.sync_parent(path)
    }

    /// Atomically and durably replaces `path` by a copy of its first `max_length` bytes, with the
    /// same read permissions. Unreadable blocks become zeros.
    pub(crate) fn replace_by_copy(&self, path: &Path, max_length: u64) -> io::Result<()> {
        check_file_readable(path)?;
        let metadata = path.symlink_metadata()?;
        let length = metadata.len().min(max_length);
        let ranges = self.open_read_only(path)?.list_data_ranges(0..length);
        self.create_file(path, 0o600 | (metadata.mode() & 0o044), |copy| {
            for Range { start: mut offset, end } in ranges {
                while offset < end {
                    let bytes = read_from_device(path, offset..end.min(offset + WRITE_BACK_BYTES))?;
                    // A sparse file stays sparse.
                    if bytes.iter().any(|&byte| byte != 0) {
                        copy.write_at(&bytes, offset)?;
                    }
                    offset += bytes.len().max(BLOCK_BYTES) as u64;
                }
            }
            copy.set_length(length)
        })
    }

    /// Durably replaces `path` by a copy of the file of that name in `source`, which a mount may hide.
    pub(crate) fn copy_file(&self, source: &Arc<PinnedDirectory>, path: &Path) -> io::Result<()> {
        let entry = DirectoryEntry { directory: Some(source.clone()), path };
        let mut original = entry.open_file(OFlags::RDONLY, 0)?;
        self.replace_file_with(path, |copy| io::copy(&mut original, &mut &copy.file).map(drop))
    }

    /// Makes a small file of another program durable, with its directory entry. It follows links.
    pub fn sync_foreign_file(&self, path: &Path) -> io::Result<()> {
        use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
        // A secret store's file system may have no fsync, and its directory no read permission.
        let ignore_refusal = |error: io::Error| match error.kind() {
            InvalidInput | PermissionDenied | ReadOnlyFilesystem => Ok(()),
            _ => Err(error),
        };
        let path = path.canonicalize()?;
        let content = fs::read(&path)?;
        let timer = begin_operation(FileOperation::Sync, &path)?;
        // A failure must not evict the pages, which may be the only copy.
        File::open(&path)?.sync_all().or_else(ignore_refusal)?;
        drop(timer);
        // Only the first fsync after a failed write-back reports it.
        if !has_content(&path, &content)? {
            return Err(io::Error::other(format!(
                "the device does not hold the content of {path:?}"
            )));
        }
        self.sync_parent(&path).or_else(ignore_refusal)
    }

    /// Makes the directory entry of `path` durable.
    pub(crate) fn sync_parent(&self, path: &Path) -> io::Result<()> {
        self.sync_directory(get_parent(path))
    }

    /// Returns `directory` if it is pinned, or is opened from a pinned one above it.
    fn find_directory(&self, directory: &Path) -> io::Result<Option<Arc<PinnedDirectory>>> {
        let pin =
            self.pinned_directories.read().iter().find(|it| it.get_path() == directory).cloned();
        let (None, Some(parent)) = (&pin, directory.parent()) else { return Ok(pin) };
        let parent = self.find_directory(parent)?;
        parent.map(|parent| parent.open_subdirectory(directory).map(Arc::new)).transpose()
    }

    fn open_directory(&self, directory: &Path) -> io::Result<Arc<PinnedDirectory>> {
        let pin = self.find_directory(directory)?;
        pin.map_or_else(|| PinnedDirectory::open(directory).map(Arc::new), Ok)
    }

    fn resolve_entry<'a>(&self, path: &'a Path) -> io::Result<DirectoryEntry<'a>> {
        Ok(DirectoryEntry { directory: self.find_directory(get_parent(path))?, path })
    }

    /// Creates `directory` and its missing parents.
    fn create_directories(&self, directory: &Path) -> io::Result<()> {
        if directory.is_dir() {
            return Ok(());
        }
        let parent = directory.parent().filter(|it| !it.as_os_str().is_empty());
        parent.map_or(Ok(()), |parent| self.create_directories(parent))?;
        let result = self.resolve_entry(directory)?.create_directory();
        // Another process may have created it meanwhile.
        result.or_else(|error| if directory.is_dir() { Ok(()) } else { Err(error) })
    }

    fn open_with(&self, path: &Path, flags: OFlags, mode: u32) -> io::Result<DiskFile> {
        Ok(DiskFile {
            file: self.resolve_entry(path)?.open_file(flags, mode)?,
            path: path.to_owned(),
            disk: self.clone(),
            #[cfg(feature = "fault-injection")]
            marker: None,
            #[cfg(feature = "fault-injection")]
            is_overwritten: false,
        })
    }

    fn check_write(&self) -> io::Result<()> {
        #[cfg(feature = "fault-injection")]
        self.faults.lock().check_write()?;
        Ok(())
    }

    fn check_sync(&self) -> io::Result<()> {
        #[cfg(feature = "fault-injection")]
        {
            let faults = *self.faults.lock();
            std::thread::sleep(faults.fsync_delay);
            faults.check_sync()?;
        }
        self.check_directories()
    }
}

impl FileSystem for Disk {
    type File = DiskFile;
    const UNREADABLE_SECTOR_TIMEOUT: Duration = Duration::from_secs(10);

    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        let _timer = OperationTimer::new();
        self.check_directories()?;
        self.create_directories(directory)?;
        self.sync_directory(get_parent(directory))
    }

    fn list_files(&self, directory: &Path) -> io::Result<Vec<String>> {
        let _timer = OperationTimer::new();
        match fs::read_dir(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect(),
        }
    }

    fn measure_file(&self, path: &Path) -> io::Result<u64> {
        holes::measure_content_length(path)
    }

    /// It reads the device, because the page cache may hold bytes whose write has failed.
    fn read_prefix(&self, path: &Path, offsets: Range<u64>) -> io::Result<Bytes> {
        let bytes = read_from_device(path, offsets.clone())?;
        if offsets.start + (bytes.len() as u64) < offsets.end {
            self.check_directories()?;
            check_file_readable(path)?;
        }
        Ok(bytes)
    }

    fn open_file(&self, path: &Path, length: u64) -> io::Result<DiskFile> {
        self.open_at_offset(path, length, 0)
    }

    fn overwrite_file(&self, path: &Path, max_length: u64) -> io::Result<DiskFile> {
        let file = self.open_random_access(path)?;
        file.set_length(file.get_length()?.min(max_length))?;
        file.start_appending(0)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let _timer = begin_operation(FileOperation::Rename, destination)?;
        self.check_directories()?;
        let destination_entry = self.resolve_entry(destination)?;
        destination_entry.remove_irregular_file()?;
        #[cfg(feature = "fault-injection")]
        SyncMarker::rename(source, destination)?;
        self.resolve_entry(source)?.rename_file(&destination_entry)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let _timer = OperationTimer::new();
        self.check_directories()?;
        #[cfg(feature = "fault-injection")]
        SyncMarker::remove(path)?;
        ignore_not_found(
            self.resolve_entry(path)
                .and_then(|entry| entry.remove_irregular_file().and_then(|()| entry.remove_file())),
        )
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let _timer = begin_operation(FileOperation::Sync, directory)?;
        self.check_sync()?;
        self.open_directory(directory)?.sync_entries()
    }
}

impl DiskFile {
    pub(crate) fn get_disk(&self) -> &Disk {
        &self.disk
    }

    /// Replaces the descriptor of a random-access file with one of the file that `path` names now.
    pub(crate) fn reopen_path(&mut self, path: &Path) -> io::Result<()> {
        self.file = self.disk.open_random_access(path)?.file;
        Ok(())
    }

    pub(crate) fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// See [`holes::list_data_ranges`]. It must not be used between appends.
    pub(crate) fn list_data_ranges(&self, offsets: Range<u64>) -> Vec<Range<u64>> {
        holes::list_data_ranges(&self.file, offsets)
    }

    /// See [`holes::find_long_hole`]. It must not be used between appends.
    pub(crate) fn find_long_hole(&self, offset: u64) -> io::Result<Option<u64>> {
        Ok(holes::find_long_hole(&self.file, offset..self.get_length()?))
    }

    pub(crate) fn get_metadata(&self) -> io::Result<fs::Metadata> {
        self.file.metadata()
    }

    pub(crate) fn set_length(&self, length: u64) -> io::Result<()> {
        let _timer = begin_operation(FileOperation::Write, &self.path)?;
        change_blocks(&self.file, &self.path, [length], || self.file.set_len(length))
    }

    pub(crate) fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let read_bytes = read_available(&self.file, &self.path, buffer, offset, buffer.len())?;
        if read_bytes < buffer.len() {
            let message = format!("byte {} is missing or unreadable", offset + read_bytes as u64);
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        Ok(())
    }

    /// Starts to read `offsets` into the page cache. It is advice, so a failure costs only time.
    pub(crate) fn prefetch_bytes(&self, offsets: Range<u64>) {
        #[cfg(target_os = "linux")]
        if let Some(length) = std::num::NonZeroU64::new(offsets.end - offsets.start) {
            let advice = rustix::fs::Advice::WillNeed;
            _ = rustix::fs::fadvise(&self.file, offsets.start, Some(length), advice);
        }
    }

    pub(crate) fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.disk.check_write()?;
        let offsets = [offset, offset + bytes.len() as u64];
        let Self { file, path, .. } = self;
        change_blocks(file, path, offsets, || write_all(file, path, bytes, offset))
    }

    fn start_appending(mut self, offset: u64) -> io::Result<Self> {
        self.file.seek(SeekFrom::Start(offset))?;
        #[cfg(feature = "fault-injection")]
        {
            self.marker = Some(SyncMarker::open(&self.path, offset)?);
            self.is_overwritten = self.get_length()? > offset;
        }
        Ok(self)
    }

    /// Linux marks pages clean when their write-back fails. Evicting them keeps recovery from
    /// reading bytes that never reached the disk and taking them for durable.
    fn evict_after_failure(&self, sync_result: io::Result<()>) -> io::Result<()> {
        sync_result.inspect_err(|_| {
            #[cfg(target_os = "linux")]
            if let Err(error) =
                rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed)
            {
                tracing::error!(%error, "cannot evict cached pages after a failed fsync");
            }
        })
    }

    /// Waits for the previous write-back, and starts that of the pages modified since. Unlike an
    /// fsync it waits for no flush of the device, and so makes nothing durable.
    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "rustix has no sync_file_range")]
    pub(crate) fn start_write_back(&self) -> io::Result<()> {
        use std::os::fd::AsRawFd;
        let _timer = begin_operation(FileOperation::Write, &self.path)?;
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
        // SAFETY: the call takes no pointer, and `self.file` keeps the descriptor open.
        let status = unsafe { libc::sync_file_range(self.file.as_raw_fd(), 0, 0, flags) };
        self.evict_after_failure(if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) })
    }

    #[cfg(not(target_os = "linux"))]
    pub(crate) fn start_write_back(&self) -> io::Result<()> {
        self.sync_data()
    }
}

impl AppendFile for DiskFile {
    fn append_slices(&self, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        self.disk.check_write()?;
        let _timer = begin_operation(FileOperation::Write, &self.path)?;
        IoSlice::advance_slices(&mut slices, 0);
        while !slices.is_empty() {
            match (&self.file).write_vectored(slices) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(byte_count) => IoSlice::advance_slices(&mut slices, byte_count),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn overwrite_start(&self, bytes: &[u8]) -> io::Result<()> {
        self.write_at(bytes, 0)
    }

    fn overwrite_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_at(bytes, offset)
    }

    fn truncate_file(&self, length: u64) -> io::Result<()> {
        self.set_length(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        let _timer = begin_operation(FileOperation::Sync, &self.path)?;
        self.disk.check_sync()?;
        #[cfg(feature = "fault-injection")]
        if let Some(marker) = &self.marker {
            let length = if self.is_overwritten {
                (&self.file).stream_position()?
            } else {
                self.get_length()?
            };
            self.evict_after_failure(self.file.sync_data())?;
            return marker.set_length(length);
        }
        self.evict_after_failure(self.file.sync_data())
    }
}

/// Makes reads through `file` fetch only their own pages. It is advice, so a failure costs only time.
pub(crate) fn disable_read_ahead(file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random);
}

/// Treats the removal or renaming of an absent file as a success.
pub(crate) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub(super) fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests;
