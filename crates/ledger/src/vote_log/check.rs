//! S1: whether the device holds everything that the open vote log has synced.

use std::io;
use std::path::PathBuf;

use bytes::Bytes;

use super::authentication::{Tag, TagChain};
use super::format::{FileHeader, parse_file};
use super::parity::LastGroup;
use super::{LogDirectory, VoteLog};
use crate::file_system::measure_content_length;
use crate::store::ignore_damage;
use crate::{Disk, StorageKey};

/// The kernel holds up appends to a file during each direct read of it.
const READ_BYTES: u64 = 256 << 10;

/// A log as of one sync. It may be checked on another thread while the log grows.
pub struct LogChecker {
    directory: LogDirectory<Disk>,
    key: StorageKey,
    sequence: u64,
    length: u64,
    last_tag: Option<Tag>,
}

/// The result of [`LogChecker::check_files`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum LogCheck {
    /// A restart would recover every record up to the sync.
    Intact,
    /// It would not, for this reason.
    Damaged(String),
    /// Files were added or removed, as they are by a rotation.
    Inconclusive,
}

impl VoteLog {
    /// Syncs the log, and returns a checker of its present records.
    pub fn create_checker(&mut self) -> io::Result<LogChecker> {
        // Another program may have replaced the mark's file, so the sync opens it by name.
        self.sync_mark_file = None;
        self.sync()?;
        Ok(LogChecker {
            directory: self.directory.clone(),
            key: self.key.clone(),
            sequence: self.sequence,
            length: self.get_file_bytes(),
            last_tag: self.writer.as_ref().map(|writer| writer.last_tag),
        })
    }
}

impl LogChecker {
    /// Reads the files by path and from the device, one record at a time.
    pub fn check_files(&self) -> io::Result<LogCheck> {
        let sequences = self.directory.list_sequences()?;
        let create_chain = |header: &FileHeader| TagChain::new(&self.key, header);
        let files = self.directory.parse_files(|path| {
            parse_file(self.open_file(path.to_owned())?, LastGroup::default(), None, create_chain)
        });
        let files = match files {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => Err(error.to_string()),
            files => files?,
        };
        let last_tag = files
            .and_then(|files| self.directory.join_chains(files.iter().map(|file| &file.payloads)));
        let reason = match last_tag {
            Ok(tag) if Some(tag) == self.last_tag => return Ok(LogCheck::Intact),
            Ok(_) => "its last records are missing".to_owned(),
            Err(reason) => reason,
        };
        self.directory.file_system.check_directories()?;
        let is_unchanged = sequences.last() <= Some(&self.sequence)
            && sequences == self.directory.list_sequences()?;
        Ok(if is_unchanged { LogCheck::Damaged(reason) } else { LogCheck::Inconclusive })
    }

    fn open_file(&self, path: PathBuf) -> io::Result<impl Fn(u64) -> io::Result<Bytes>> {
        let is_open = path == self.directory.get_path(self.sequence);
        let end = match is_open {
            true => self.length,
            false => ignore_damage(measure_content_length(&path))?.unwrap_or(0),
        };
        let disk = self.directory.file_system.clone();
        Ok(move |offset| disk.read_from_device(&path, offset..end.min(offset + READ_BYTES)))
    }
}
