//! Exclusive use of a data directory or a backup.
//!
//! A lock belongs to an inode, so a lock file protects nothing once it is deleted or replaced. The
//! directories themselves are therefore locked. That also covers every other path to them, through
//! a symbolic link, a mount or a rename.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use kiravale_ledger::{Disk, FileSystem, is_irregular_file, open_regular_file};
use parking_lot::Mutex;

use crate::DataDirectory;
use crate::storage::volumes::list_entries;

/// Version 0.1.0 locks only this file, and on NFS only a file's lock excludes other hosts.
const LOCK_FILE: &str = "lock";
const STATE_DIRECTORIES: [&str; 3] = [
    DataDirectory::LEDGER_DIRECTORY,
    DataDirectory::VOTE_LOG_DIRECTORY,
    DataDirectory::TRADE_INDEX_DIRECTORY,
];

/// The locks on a directory and on the state in it. Dropping it releases them.
#[derive(Debug)]
pub struct DirectoryLock {
    path: PathBuf,
    /// By device and inode number.
    locked_files: Mutex<HashMap<(u64, u64), File>>,
}

impl DirectoryLock {
    /// Locks the directory `path`, and then creates its lock file. A refusal changes nothing.
    pub(crate) fn acquire(path: &Path) -> Result<Self> {
        let lock = Self::acquire_without_writing(path)?;
        let lock_path = path.join(LOCK_FILE);
        if is_irregular_file(&lock_path) {
            (Disk::default().remove_file(&lock_path))
                .with_context(|| format!("cannot replace {}", lock_path.display()))?;
        }
        lock.lock_file(
            &lock_path,
            open_regular_file(&lock_path, File::options().create(true).append(true)),
        )?;
        Ok(lock)
    }

    /// Locks the directory `path` and what exists in it.
    pub fn acquire_without_writing(path: &Path) -> Result<Self> {
        let lock = Self { path: path.to_owned(), locked_files: Mutex::default() };
        lock.lock_file(path, File::open(path))?;
        let lock_path = path.join(LOCK_FILE);
        // Version 0.1.0 locks the target of a link. That file is not opened for writing.
        if lock_path.is_file() {
            let file = File::options().read(true).append(!lock_path.is_symlink()).open(&lock_path);
            lock.lock_file(&lock_path, file)?;
        }
        lock.lock_subdirectories()?;
        Ok(lock)
    }

    /// Locks the state directories and their subdirectories, also those that are new or replaced.
    pub(crate) fn lock_subdirectories(&self) -> Result<()> {
        let paths = STATE_DIRECTORIES.map(|name| self.path.join(name));
        for path in paths.iter().filter(|path| path.is_dir()) {
            self.lock_file(path, File::open(path))?;
            for path in list_entries(path)?.iter().filter(|path| path.is_dir()) {
                self.lock_file(path, File::open(path))?;
            }
        }
        Ok(())
    }

    fn lock_file(&self, path: &Path, file: io::Result<File>) -> Result<()> {
        let context = || format!("cannot lock {}", path.display());
        let file = file.with_context(context)?;
        let metadata = file.metadata().with_context(context)?;
        let mut locked_files = self.locked_files.lock();
        if let Entry::Vacant(entry) = locked_files.entry((metadata.dev(), metadata.ino())) {
            match file.try_lock() {
                Ok(()) => _ = entry.insert(file),
                Err(TryLockError::WouldBlock) => {
                    bail!("{} is locked by another process", path.display())
                }
                Err(TryLockError::Error(error)) => return Err(error).with_context(context),
            }
        }
        Ok(())
    }
}

impl Drop for DirectoryLock {
    /// Closing is not enough: a child that another thread is starting holds copies of the descriptors.
    fn drop(&mut self) {
        self.locked_files.get_mut().values().for_each(|file| drop(file.unlock()));
    }
}

/// Returns whether a process, normally a validator, has locked the directory `path`.
pub(crate) fn is_directory_locked(path: &Path) -> io::Result<bool> {
    let is_locked = |path: &Path| match File::open(path).map(|file| file.try_lock_shared()) {
        Ok(Ok(())) => Ok(false),
        Ok(Err(TryLockError::WouldBlock)) => Ok(true),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        Ok(Err(TryLockError::Error(error))) | Err(error) => Err(error),
    };
    let lock_path = path.join(LOCK_FILE);
    Ok(is_locked(path)? || lock_path.is_file() && is_locked(&lock_path)?)
}
