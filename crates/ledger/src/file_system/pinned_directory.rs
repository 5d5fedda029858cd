//! Detects that a mount, a rename or a link has given the path of a directory to another one.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Dir, Mode, OFlags, openat, renameat};

/// A path, and the directory that it named when it was opened.
#[derive(Debug)]
pub struct PinnedDirectory {
    path: PathBuf,
    id: (u64, u64),
    /// Prevents the reuse of the inode number.
    file: File,
    /// Whether a subdirectory, at any depth, may be a symbolic link.
    follows_links: bool,
}

impl PinnedDirectory {
    /// Pins the directory that `path` names now.
    pub fn open(path: &Path) -> io::Result<Self> {
        // The last component makes the call fail for a FIFO, instead of blocking.
        let file = File::open(path.join("."))?;
        Self::new(path, file, true)
    }

    /// Like [`Self::open`], for a directory below which no symbolic link is followed.
    pub fn open_without_links(path: &Path) -> io::Result<Self> {
        Ok(Self { follows_links: false, ..Self::open(path)? })
    }

    /// Pins the subdirectory whose name is the last component of `path`.
    pub(super) fn open_subdirectory(&self, path: &Path) -> io::Result<Self> {
        let name = path.file_name().ok_or(io::ErrorKind::InvalidFilename)?;
        let mut flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        flags.set(OFlags::NOFOLLOW, !self.follows_links);
        match openat(self, name, flags, Mode::empty()) {
            Err(_) if !self.follows_links && path.is_symlink() => Err(io::Error::other(format!(
                "{path:?} is a symbolic link, expected a directory or a mount point"
            ))),
            file => Self::new(path, file?.into(), self.follows_links),
        }
    }

    fn new(path: &Path, file: File, follows_links: bool) -> io::Result<Self> {
        Ok(Self { path: path.to_owned(), id: get_file_id(&file.metadata()?), file, follows_links })
    }

    pub(super) fn sync_entries(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    /// Returns the names of the entries, even if a mount hides the directory.
    pub(crate) fn list_names(&self) -> io::Result<Vec<String>> {
        let entries = Dir::read_from(self)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    /// Durably gives the files `names` the `extension`, in order, even if a mount hides the directory.
    pub(crate) fn rename_files(&self, names: &[String], extension: &str) -> io::Result<()> {
        for name in names {
            renameat(self, name, self, Path::new(name).with_extension(extension))?;
            self.sync_entries()?;
        }
        Ok(())
    }

    /// Returns the path, which may name another directory by now.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns whether the directory is known to have no name any more.
    pub fn is_deleted(&self) -> bool {
        self.file.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
    }

    /// Fails unless the path still names this directory. The error never counts as damage of a file.
    pub fn check_identity(&self) -> io::Result<()> {
        let reason = match self.path.metadata() {
            Ok(metadata) if get_file_id(&metadata) == self.id => return Ok(()),
            Ok(_) => "was mounted, unmounted or replaced while in use".to_owned(),
            Err(error) => format!("is no longer accessible: {error}"),
        };
        Err(io::Error::other(format!("directory {} {reason}", self.path.display())))
    }
}

impl AsFd for PinnedDirectory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

fn get_file_id(metadata: &Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}
