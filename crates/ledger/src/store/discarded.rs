//! The bytes that recovery or a repair has replaced, which are kept for forensics.

use std::path::{Path, PathBuf};
use std::{fs, io};

use kiravale_types::Timestamp;

use super::layout::{DISCARDED_DIRECTORY, remove_invalid_link};
use crate::{Disk, FileSystem};

/// The disk must have room for the whole directory this many times, so that it cannot fill the disk.
const MIN_FREE_FACTOR: u64 = 16;

#[derive(Debug, Clone)]
pub struct DiscardedFiles(PathBuf);

impl DiscardedFiles {
    pub fn new(ledger_directory: &Path) -> Self {
        Self(ledger_directory.join(DISCARDED_DIRECTORY))
    }

    /// Keeps `bytes`, which the file `source` held from `offset`, if the disk has room.
    pub fn keep_bytes(&self, disk: &Disk, source: &Path, offset: u64, bytes: &[u8]) {
        if bytes.is_empty() {
            return;
        }
        let write_file = || {
            let path = self.prepare_path(disk, source, offset)?;
            self.check_free_space(bytes.len() as u64)?;
            disk.create_file(&path, 0o600, |file| file.write_at(bytes, 0)).map(|()| path)
        };
        match write_file() {
            Ok(path) => tracing::warn!(?path, "kept stored bytes that are not certified history"),
            Err(error) => tracing::warn!(%error, ?source, "cannot keep the discarded bytes"),
        }
    }

    /// Moves the file `source` here without opening it, unless the directory is over its limit.
    pub fn move_file(&self, disk: &Disk, source: &Path) -> io::Result<()> {
        let path = self.prepare_path(disk, source, 0)?;
        self.check_free_space(0).and_then(|()| disk.rename_file(source, &path)).map_err(|error| {
            let source = source.display();
            io::Error::other(format!("no permission to read {source}, and cannot move it: {error}"))
        })
    }

    fn prepare_path(&self, disk: &Disk, source: &Path, offset: u64) -> io::Result<PathBuf> {
        remove_invalid_link(&self.0)?;
        disk.create_directory(&self.0)?;
        let (now, name) = (Timestamp::read_system_clock(), source.file_name().unwrap_or_default());
        Ok(self.0.join(format!("{now}-{}-from-{offset}", name.display())))
    }

    fn check_free_space(&self, added_bytes: u64) -> io::Result<()> {
        let mut total_bytes = added_bytes;
        for entry in fs::read_dir(&self.0)? {
            total_bytes = total_bytes.saturating_add(entry?.metadata()?.len());
        }
        let space = rustix::fs::statvfs(&self.0)?;
        if space.f_bavail.saturating_mul(space.f_frsize) / MIN_FREE_FACTOR < total_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }
}
