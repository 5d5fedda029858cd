//! Detects that a mount, a rename or a link has given the path of a directory to another one.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A path, and the directory that it named when it was opened.
#[derive(Debug)]
pub struct PinnedDirectory {
    path: PathBuf,
    id: (u64, u64),
    /// Prevents the reuse of the inode number.
    file: File,
}

impl PinnedDirectory {
    /// Pins the directory that `path` names now.
    pub fn open(path: &Path) -> io::Result<Self> {
        // The last component makes the call fail for a FIFO, instead of blocking.
        let file = File::open(path.join("."))?;
        Ok(Self { path: path.to_owned(), id: get_file_id(&file.metadata()?), file })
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

fn get_file_id(metadata: &Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}
