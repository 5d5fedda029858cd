//! Certificates of any length, addressed by index.
//!
//! A record of the file `NAME` has one size. A longer certificate continues in the slot with the same
//! index in an overflow file, `NAME.NNNNNNNN`. Slots share no sector, so a write tears no other slot.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use kiravale_types::Committee;
use kiravale_types::encoding::encode;
use kiravale_types::limits::MAX_VALIDATOR_COUNT;
use parking_lot::Mutex;

use super::block_codec::HEADER_BYTES;
use super::certificates::StoredHead;
use super::fingerprints::Fingerprint;
use super::layout::{ignore_damage, new_damage_error};
use super::record_file::RecordFile;
use crate::checksum::{CHECKSUM_BYTES, append_checksum, verify_checksum};
use crate::file_system::{BLOCK_BYTES, read_from_device};
use crate::{AppendFile, Disk, DiskFile, FileSystem};

const VOTE_BYTES: usize = 49;
const SIGNER_BYTES: usize = 66;
/// In the encoding of a [`StoredHead`], the signers follow their number, a `u32`.
const SIGNER_COUNT_OFFSET: usize = size_of::<u64>() + HEADER_BYTES + VOTE_BYTES;
const MIN_RECORD_SIGNER_COUNT: usize = 64;
const SLOT_BYTES: usize = ((MAX_VALIDATOR_COUNT - MIN_RECORD_SIGNER_COUNT) * SIGNER_BYTES
    + CHECKSUM_BYTES)
    .next_multiple_of(BLOCK_BYTES);
const SLOTS_PER_FILE: u64 = 4096;

#[derive(Debug)]
pub struct CertificateFile {
    /// Only this type writes to it.
    pub records: RecordFile,
    disk: Disk,
    /// The overflow files that were written since the last sync.
    unsynced_files: Mutex<BTreeMap<PathBuf, DiskFile>>,
    sync_lock: Mutex<()>,
    /// That of `records` after the last write, unless another program had changed it before.
    fingerprint: Mutex<Fingerprint>,
}

/// Returns the size of a record without its checksum. It fits twice the validators of the genesis file.
pub fn get_content_bytes(committee: &Committee) -> usize {
    let genesis_size = committee.get_genesis_registry().get_members().len();
    count_head_bytes((2 * genesis_size).clamp(MIN_RECORD_SIGNER_COUNT, MAX_VALIDATOR_COUNT))
}

fn count_head_bytes(signer_count: usize) -> usize {
    SIGNER_COUNT_OFFSET + size_of::<u32>() + SIGNER_BYTES * signer_count
}

impl CertificateFile {
    /// Opens or creates the file for reading and writing.
    pub fn open(disk: &Disk, path: &Path, committee: &Committee) -> io::Result<Self> {
        let file = disk.open_file(path, Fingerprint::read(path)?.length)?;
        Self::new(file, disk.clone(), path, committee)
    }

    pub fn open_read_only(path: &Path, committee: &Committee) -> io::Result<Self> {
        Self::new(Disk::default().open_read_only(path)?, Disk::default(), path, committee)
    }

    fn new(file: DiskFile, disk: Disk, path: &Path, committee: &Committee) -> io::Result<Self> {
        Ok(Self {
            fingerprint: Fingerprint::new(&file.get_metadata()?).into(),
            records: RecordFile::new(file, path, get_content_bytes(committee)),
            disk,
            unsynced_files: Mutex::default(),
            sync_lock: Mutex::default(),
        })
    }

    /// Durably replaces the file at `path` by one with records like those of this file, and `heads` at
    /// their indexes. A crash may damage the long certificates of the replaced file.
    pub fn write_other_file(
        &self,
        path: &Path,
        heads: impl Iterator<Item = io::Result<(u64, StoredHead)>>,
    ) -> io::Result<()> {
        self.disk.replace_file_with(path, |file| {
            for head in heads {
                let (index, head) = head?;
                let (record, overflow) = self.encode_head(index, &head);
                self.write_overflow(path, index, &overflow)?;
                file.write_at(&record, self.records.get_offset(index))?;
            }
            self.sync_overflow_files()
        })
    }

    /// Removes the file with its overflow files.
    pub fn remove_files(&self, disk: &Disk) -> io::Result<()> {
        let (path, file_count) =
            (self.records.get_path(), self.records.count_records()?.div_ceil(SLOTS_PER_FILE));
        disk.remove_file(path)?;
        (0..file_count)
            .try_for_each(|it| disk.remove_file(&locate_slot(path, it * SLOTS_PER_FILE).0))
    }

    /// Returns the certificate at `index`, or `None` if it is damaged or erased.
    pub fn read_head(&self, index: u64) -> io::Result<Option<StoredHead>> {
        let content = self.read_content(index)?;
        Ok(content.and_then(|content| StoredHead::deserialize(&mut &content[..]).ok()))
    }

    /// Returns the content of the record at `index` with its overflow, if their checksums are valid.
    pub fn read_content(&self, index: u64) -> io::Result<Option<Vec<u8>>> {
        let Some(mut content) = ignore_damage(self.records.read_content(index))? else {
            return Ok(None);
        };
        let signer_count = u32::deserialize(&mut &content[SIGNER_COUNT_OFFSET..])? as usize;
        let (record_bytes, head_bytes) = (content.len(), count_head_bytes(signer_count));
        if head_bytes <= record_bytes || signer_count > MAX_VALIDATOR_COUNT {
            return Ok(Some(content));
        }
        let (path, offset) = locate_slot(self.records.get_path(), index);
        content.resize(head_bytes + CHECKSUM_BYTES, 0);
        ignore_damage(self.disk.open_read_only(&path).and_then(|file| {
            file.read_at(&mut content[record_bytes..], offset)?;
            let build_error = || new_damage_error(format!("slot {index} of {path:?} is corrupt"));
            verify_checksum(&content, index).map(<[u8]>::to_vec).ok_or_else(build_error)
        }))
    }

    /// Iterates over the well-formed certificates at `indexes`, with their indexes.
    pub fn iter_heads<File: std::ops::Deref<Target = Self>>(
        file: File,
        indexes: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = io::Result<(u64, StoredHead)>> {
        let indexes = file.records.skip_holes(indexes);
        indexes.filter_map(move |index| {
            Some(file.read_head(index).transpose()?.map(|head| (index, head)))
        })
    }

    /// Returns whether `record`, which is at `index`, and its overflow on the device are exactly `head`.
    pub fn is_head_on_device(
        &self,
        index: u64,
        record: &[u8],
        head: &StoredHead,
    ) -> io::Result<bool> {
        let (expected, overflow) = self.encode_head(index, head);
        let (path, offset) = locate_slot(self.records.get_path(), index);
        let offsets = offset..offset + overflow.len() as u64;
        Ok(record == expected
            && (offsets.is_empty() || read_from_device(&path, offsets)? == overflow))
    }

    /// Writes `head` at `index`, without fsync.
    pub fn write_head(&self, index: u64, head: &StoredHead) -> io::Result<()> {
        let (record, overflow) = self.encode_head(index, head);
        self.write_overflow(self.records.get_path(), index, &overflow)?;
        self.write_record(index, &record)
    }

    /// Overwrites the record at `index` with `record`, whose checksum need not be valid.
    pub fn write_record(&self, index: u64, record: &[u8]) -> io::Result<()> {
        self.change_records(|records| records.write_record(index, record))
    }

    /// Performs `change`, which [`Self::take_foreign_change`] then does not report.
    pub fn change_records<T>(
        &self,
        change: impl FnOnce(&RecordFile) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut known = self.fingerprint.lock();
        let is_known = *known == Fingerprint::read(self.records.get_path())?;
        let output = change(&self.records)?;
        if is_known {
            *known = Fingerprint::read(self.records.get_path())?;
        }
        Ok(output)
    }

    /// Returns whether the metadata shows a change by another program since the last call.
    pub fn take_foreign_change(&self) -> io::Result<bool> {
        let mut known = self.fingerprint.lock();
        Ok(std::mem::replace(&mut *known, Fingerprint::read(self.records.get_path())?) != *known)
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.sync_overflow_files().and_then(|()| self.records.sync_data())
    }

    fn sync_overflow_files(&self) -> io::Result<()> {
        // A concurrent call must not return before the files that this one takes are durable.
        let _guard = self.sync_lock.lock();
        let files = std::mem::take(&mut *self.unsynced_files.lock());
        files.values().try_for_each(DiskFile::sync_data)?;
        if files.is_empty() { Ok(()) } else { self.disk.sync_parent(self.records.get_path()) }
    }

    /// Returns the record and its overflow, which is empty if `head` fits. The overflow's checksum
    /// covers both, so the parts of two writes do not combine.
    fn encode_head(&self, index: u64, head: &StoredHead) -> (Vec<u8>, Vec<u8>) {
        let content_bytes = self.records.get_record_bytes() - CHECKSUM_BYTES;
        let (mut record, mut overflow) = (encode(head), Vec::new());
        if record.len() > content_bytes {
            append_checksum(&mut record, 0, index);
            overflow = record.split_off(content_bytes);
        }
        record.resize(content_bytes, 0);
        append_checksum(&mut record, 0, index);
        (record, overflow)
    }

    fn write_overflow(&self, record_path: &Path, index: u64, overflow: &[u8]) -> io::Result<()> {
        if overflow.is_empty() {
            return Ok(());
        }
        let (path, offset) = locate_slot(record_path, index);
        let file = self.disk.open_random_access(&path)?;
        file.write_at(overflow, offset)?;
        // The oldest descriptor reports every failed write-back since the last sync.
        self.unsynced_files.lock().entry(path).or_insert(file);
        Ok(())
    }
}

fn locate_slot(record_path: &Path, index: u64) -> (PathBuf, u64) {
    let path = record_path.with_extension(format!("{:08}", index / SLOTS_PER_FILE));
    (path, index % SLOTS_PER_FILE * SLOT_BYTES as u64)
}
