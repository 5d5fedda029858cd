//! Opens stored files. Whoever can edit a directory can put a symbolic link to the validator's key
//! there, or a FIFO that blocks its reader, so only regular files are opened.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{
    AtFlags, CWD, FileType, Mode, OFlags, mkdirat, openat, renameat, statat, unlinkat,
};

use super::disk::ignore_not_found;
use super::{FileOperation, PinnedDirectory, begin_operation};

/// O_NONBLOCK has no effect on a regular file.
const OPEN_FLAGS: OFlags =
    OFlags::NOFOLLOW.union(OFlags::NONBLOCK).union(OFlags::NOCTTY).union(OFlags::CLOEXEC);

/// A name in a directory. Calls are relative to the descriptor of a pinned directory, so they reach
/// no other directory that `path` leads to meanwhile.
pub(super) struct DirectoryEntry<'a> {
    /// Without it, calls use `path`.
    pub directory: Option<Arc<PinnedDirectory>>,
    pub path: &'a Path,
}

/// Opens `path` if its last component is a regular file. Anything else counts as missing.
pub fn open_regular_file(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let _timer = begin_operation(FileOperation::Open, path)?;
    let file = options.custom_flags(OPEN_FLAGS.bits() as i32).open(path);
    DirectoryEntry { directory: None, path }.require_regular_file(file)
}

/// Returns whether `path` names a symbolic link, a directory, a FIFO, a socket or a device.
pub fn is_irregular_file(path: &Path) -> bool {
    DirectoryEntry { directory: None, path }.find_irregular_type().is_some()
}

impl DirectoryEntry<'_> {
    /// Like [`open_regular_file`]. A new file gets the permissions `mode` less the umask.
    pub fn open_file(&self, flags: OFlags, mode: u32) -> io::Result<File> {
        let _timer = begin_operation(FileOperation::Open, self.path)?;
        let (directory, name) = self.get_location();
        let file = rustix::io::retry_on_intr(|| {
            openat(directory, name, flags | OPEN_FLAGS, Mode::from_raw_mode(mode as _))
        });
        self.require_regular_file(file.map(File::from).map_err(Into::into))
    }

    pub fn create_directory(&self) -> io::Result<()> {
        let (directory, name) = self.get_location();
        Ok(mkdirat(directory, name, Mode::from_raw_mode(0o777))?)
    }

    pub fn rename_file(&self, destination: &DirectoryEntry) -> io::Result<()> {
        let ((directory, name), (new_directory, new_name)) =
            (self.get_location(), destination.get_location());
        Ok(renameat(directory, name, new_directory, new_name)?)
    }

    /// Removes the entry unless it is absent.
    pub fn remove_file(&self) -> io::Result<()> {
        let (directory, name) = self.get_location();
        ignore_not_found(unlinkat(directory, name, AtFlags::empty()).map_err(Into::into))
    }

    /// Frees the name unless a regular file has it. A directory is renamed, with its content.
    pub fn remove_irregular_file(&self) -> io::Result<()> {
        let Some(file_type) = self.find_irregular_type() else { return Ok(()) };
        tracing::error!(path = ?self.path, "replacing a directory entry that is not a regular file");
        if !file_type.is_dir() {
            return self.remove_file();
        }
        let path =
            &self.path.with_added_extension(format!("{:08x}.damaged", rand::random::<u32>()));
        ignore_not_found(
            self.rename_file(&DirectoryEntry { directory: self.directory.clone(), path }),
        )
    }

    fn get_location(&self) -> (BorrowedFd<'_>, &Path) {
        match self.directory.as_ref().zip(self.path.file_name()) {
            Some((directory, name)) => (directory.as_fd(), name.as_ref()),
            None => (CWD, self.path),
        }
    }

    fn find_irregular_type(&self) -> Option<FileType> {
        let (directory, name) = self.get_location();
        let status = statat(directory, name, AtFlags::SYMLINK_NOFOLLOW).ok()?;
        Some(FileType::from_raw_mode(status.st_mode)).filter(|it| !it.is_file())
    }

    fn require_regular_file(&self, file: io::Result<File>) -> io::Result<File> {
        let path = self.path.display();
        match file {
            Ok(file) if file.metadata()?.is_file() => Ok(file),
            Err(error) if self.find_irregular_type().is_none() => Err(match error.kind() {
                kind @ io::ErrorKind::PermissionDenied => {
                    io::Error::new(kind, format!("cannot open {path}: {error}"))
                }
                _ => error,
            }),
            _ => Err(io::Error::new(
                io::ErrorKind::NotFound,
                format!("{path} is not a regular file"),
            )),
        }
    }
}
