//! The stored certificates: sparse ones in an append-only file, and the newest in a file of two
//! records that commits overwrite in turn. Validators hold different votes for one block, so
//! certificates cannot be part of the segments.

use std::io;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::{CertifiedHead, Committee, Height};
use parking_lot::Mutex;

use super::block_codec::HEADER_BYTES;
use super::layout::{CERTIFICATE_FILE, HEAD_FILE, ignore_damage};
use super::record_file::RecordFile;
use crate::{FileSystem, LedgerOptions};

const HEAD_RECORD_COUNT: u64 = 2;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct StoredHead {
    /// The length of the block stream after the certified block.
    pub end_offset: u64,
    pub head: Arc<CertifiedHead>,
}

#[derive(Debug)]
pub struct Certificates {
    /// Heights increase. Power loss can leave invalid records, which readers skip.
    sparse_file: RecordFile,
    interval_bytes: u64,
    /// `None` until recovery ends.
    writer: Mutex<Option<Writer>>,
}

#[derive(Debug)]
struct Writer {
    head_file: RecordFile,
    next_head_index: u64,
    sparse_count: u64,
    sparse_end_offset: u64,
    /// The head, unless it is the last sparse certificate.
    unpinned_head: Option<StoredHead>,
}

/// Returns the highest certificate in `directory` that is below `height_limit` and verifies.
pub fn find_last_head(
    directory: &Path,
    committee: &Committee,
    height_limit: Height,
) -> io::Result<Option<StoredHead>> {
    let mut candidates = Vec::new();
    let is_usable = |stored: &StoredHead| {
        stored.head.header.height < height_limit && stored.head.verify(committee).is_ok()
    };
    for name in [CERTIFICATE_FILE, HEAD_FILE] {
        let file = RecordFile::open_read_only(&directory.join(name), get_content_bytes(committee));
        let Some(file) = ignore_damage(file)? else { continue };
        for index in (0..file.count_records()?).rev() {
            if let Some(stored) = ignore_damage(file.read_value(index))?.filter(is_usable) {
                candidates.push(stored);
                if name == CERTIFICATE_FILE {
                    break;
                }
            }
        }
    }
    Ok(candidates.into_iter().max_by_key(|stored| stored.head.header.height))
}

impl Certificates {
    pub fn open(
        directory: &Path,
        committee: &Committee,
        options: &LedgerOptions,
    ) -> io::Result<Self> {
        let path = directory.join(CERTIFICATE_FILE);
        let length = ignore_damage(path.metadata())?.map_or(0, |metadata| metadata.len());
        let file = options.disk.open_file(&path, length)?;
        Ok(Self {
            sparse_file: RecordFile::new(file, &path, get_content_bytes(committee)),
            interval_bytes: options.certificate_interval_bytes,
            writer: Mutex::new(None),
        })
    }

    /// Ends recovery: durably makes `head` the last certificate.
    pub fn reset_head(
        &self,
        head: Option<&StoredHead>,
        committee: &Committee,
        options: &LedgerOptions,
    ) -> io::Result<()> {
        let sparse_end_offset = head.map_or(0, |head| head.end_offset);
        let first_index = self.find_index(sparse_end_offset)?;
        let sparse_count = first_index + u64::from(head.is_some());
        if let Some(head) = head {
            // An equal certificate that is already there is left alone: overwriting could tear it.
            let existing = ignore_damage(self.sparse_file.read_value::<StoredHead>(first_index))?;
            let is_stored = existing.is_some_and(|existing| {
                existing.head.header == head.head.header && existing.head.verify(committee).is_ok()
            });
            if !is_stored {
                self.sparse_file.write_values(first_index, &[head])?;
            }
        }
        self.sparse_file.truncate_records(sparse_count)?;
        self.sparse_file.sync_data()?;
        let path = self.sparse_file.get_path().with_file_name(HEAD_FILE);
        let file = options.disk.open_file(&path, 0)?;
        *self.writer.lock() = Some(Writer {
            head_file: RecordFile::new(file, &path, get_content_bytes(committee)),
            next_head_index: 0,
            sparse_count,
            sparse_end_offset,
            unpinned_head: None,
        });
        Ok(())
    }

    /// Stores the new head, whose blocks are already in the segments, without fsync.
    pub fn store_head(&self, head: StoredHead) -> io::Result<()> {
        let mut writer = self.writer.lock();
        let writer = writer.as_mut().expect("recovery precedes every commit");
        if head.end_offset - writer.sparse_end_offset >= self.interval_bytes {
            return self.append_sparse(writer, &head);
        }
        writer.head_file.write_values(writer.next_head_index, &[&head])?;
        writer.next_head_index = (writer.next_head_index + 1) % HEAD_RECORD_COUNT;
        writer.unpinned_head = Some(head);
        Ok(())
    }

    /// Copies the head to the sparse file, where later commits do not overwrite it.
    pub fn pin_head(&self) -> io::Result<()> {
        if let Some(writer) = &mut *self.writer.lock()
            && let Some(head) = writer.unpinned_head.clone()
        {
            self.append_sparse(writer, &head)?;
        }
        Ok(())
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.sparse_file.sync_data()
    }

    /// Iterates over the sparse certificates whose `end_offset` is at least `offset`.
    pub fn iter_from(
        &self,
        offset: u64,
    ) -> io::Result<impl Iterator<Item = io::Result<StoredHead>>> {
        let indexes = self.find_index(offset)?..self.sparse_file.count_records()?;
        Ok(self.iter_valid(indexes).map(|result| result.map(|(_, stored)| stored)))
    }

    fn append_sparse(&self, writer: &mut Writer, head: &StoredHead) -> io::Result<()> {
        self.sparse_file.write_values(writer.sparse_count, &[head])?;
        writer.sparse_count += 1;
        writer.sparse_end_offset = head.end_offset;
        writer.unpinned_head = None;
        Ok(())
    }

    /// Returns the index of the first valid record whose `end_offset` is at least `offset`, or the
    /// number of records.
    fn find_index(&self, offset: u64) -> io::Result<u64> {
        let (mut low, mut high) = (0, self.sparse_file.count_records()?);
        let mut found = high;
        while low < high {
            let middle = low.midpoint(high);
            match self.iter_valid(middle..high).next().transpose()? {
                Some((index, stored)) if stored.end_offset < offset => low = index + 1,
                Some((index, _)) => (found, high) = (index, middle),
                None => high = middle,
            }
        }
        Ok(found)
    }

    fn iter_valid(
        &self,
        indexes: std::ops::Range<u64>,
    ) -> impl Iterator<Item = io::Result<(u64, StoredHead)>> {
        indexes.filter_map(|index| {
            ignore_damage(self.sparse_file.read_value(index).map(|stored| (index, stored)))
                .transpose()
        })
    }
}

/// Returns the size of a [`StoredHead`] with a vote of every validator.
fn get_content_bytes(committee: &Committee) -> usize {
    const VOTE_BYTES: usize = 49;
    const SIGNER_BYTES: usize = 66;
    size_of::<u64>()
        + HEADER_BYTES
        + VOTE_BYTES
        + size_of::<u32>()
        + SIGNER_BYTES * committee.get_size()
}
