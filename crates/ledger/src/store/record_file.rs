//! Files of fixed-size records, each followed by a checksum or a MAC of its content and its index.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::RwLock;

use super::fingerprints::Fingerprint;
use super::layout::new_damage_error;
use crate::checksum::{CHECKSUM_BYTES, append_checksum, verify_checksum};
use crate::file_system::WRITE_BACK_BYTES;
use crate::{AppendFile, Disk, DiskFile, MAC_BYTES, StorageKey};

const CHECK_READ_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub struct RecordFile {
    file: RwLock<DiskFile>,
    path: PathBuf,
    content_bytes: usize,
    /// Without a key, records have a checksum. That reveals only a torn write, so the reader must
    /// verify their content against a certificate.
    key: Option<StorageKey>,
}

/// Writes consecutive records.
pub struct RecordWriter<'a> {
    file: &'a RecordFile,
    buffer: Vec<u8>,
    next_index: u64,
}

impl RecordFile {
    pub fn new(file: DiskFile, path: &Path, content_bytes: usize) -> Self {
        Self { file: RwLock::new(file), path: path.to_owned(), content_bytes, key: None }
    }

    /// Makes each record end in a MAC under `key`, which must be this file's alone.
    pub fn with_key(self, key: StorageKey) -> Self {
        Self { key: Some(key), ..self }
    }

    /// Opens or creates a file for reading and writing.
    pub fn open(disk: &Disk, path: &Path, content_bytes: usize) -> io::Result<Self> {
        Ok(Self::new(disk.open_random_access(path)?, path, content_bytes))
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the size of a record with its checksum or MAC.
    pub fn get_record_bytes(&self) -> usize {
        self.content_bytes + if self.key.is_some() { MAC_BYTES } else { CHECKSUM_BYTES }
    }

    pub fn count_records(&self) -> io::Result<u64> {
        Ok(self.file.read().get_length()? / self.get_record_bytes() as u64)
    }

    /// Removes the records from index `count`. It fails if the file has fewer.
    pub fn truncate_records(&self, count: u64) -> io::Result<()> {
        let found = self.count_records()?;
        if found < count {
            let path = self.path.display();
            return Err(new_damage_error(format!("{path} has {found} records, expected {count}")));
        }
        self.file.read().set_length(self.get_offset(count))
    }

    /// Removes the bytes after the first `count` records, and returns the path if there were any.
    pub fn remove_excess(&self, count: u64) -> io::Result<Option<PathBuf>> {
        let has_excess = self.file.read().get_length()? > self.get_offset(count);
        has_excess.then(|| self.truncate_records(count).map(|()| self.path.clone())).transpose()
    }

    /// Opens or creates the file that the path names, unless it is open. Returns whether it did.
    pub fn reopen_if_replaced(&self) -> io::Result<bool> {
        let open_inode = Fingerprint::new(&self.file.read().get_metadata()?).inode;
        let is_replaced = Fingerprint::read(&self.path)?.inode != open_inode;
        if is_replaced {
            self.file.write().reopen_path(&self.path)?;
        }
        Ok(is_replaced)
    }

    /// Starts to read the records at `indexes` into the page cache, and does not wait.
    pub fn prefetch_records(&self, indexes: Range<u64>) {
        self.file.read().prefetch_bytes(self.get_offsets(&indexes));
    }

    /// Reads the records at `indexes` with one system call.
    pub fn read_values<T: BorshDeserialize>(&self, indexes: Range<u64>) -> io::Result<Vec<T>> {
        let mut bytes = vec![0; self.get_offset(indexes.end - indexes.start) as usize];
        self.file.read().read_at(&mut bytes, self.get_offset(indexes.start))?;
        let mut values = Vec::with_capacity((indexes.end - indexes.start) as usize);
        for (index, record) in indexes.zip(bytes.chunks(self.get_record_bytes())) {
            values.push(T::deserialize(&mut self.verify_record(index, record)?)?);
        }
        Ok(values)
    }

    /// Returns the bytes of the records at `indexes` as a restart would read them, maybe too few.
    pub fn read_from_device(&self, indexes: Range<u64>) -> io::Result<Bytes> {
        let disk = self.file.read().get_disk().clone();
        disk.read_from_device(&self.path, self.get_offsets(&indexes))
    }

    /// Returns the content of `record`, which is at `index`, if its checksum or MAC is valid.
    pub fn verify_record<'a>(&self, index: u64, record: &'a [u8]) -> io::Result<&'a [u8]> {
        let content = match &self.key {
            Some(key) => key.verify_mac(record, index),
            None => verify_checksum(record, index),
        };
        content.ok_or_else(|| {
            new_damage_error(format!("record {index} of {} is corrupt", self.path.display()))
        })
    }

    /// Fails unless the device holds exactly `count` valid records.
    pub fn verify_records(
        &self,
        count: u64,
        handle_progress: &mut impl FnMut(u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let (step, mut length) = (CHECK_READ_BYTES / self.get_record_bytes(), 0);
        for start in (0..=count).step_by(step) {
            let bytes = self.read_from_device(start..start + step as u64)?;
            for (index, record) in (start..).zip(bytes.chunks(self.get_record_bytes())) {
                self.verify_record(index, record)?;
            }
            length += bytes.len() as u64;
            handle_progress(bytes.len() as u64)?;
        }
        let (path, expected) = (self.path.display(), self.get_offset(count));
        match length == expected {
            true => Ok(()),
            false => {
                Err(new_damage_error(format!("{path} has {length} bytes, expected {expected}")))
            }
        }
    }

    /// Returns whether the device holds `values` as the records from `first_index`.
    pub fn contains_values(
        &self,
        first_index: u64,
        values: &[impl BorshSerialize],
    ) -> io::Result<bool> {
        let indexes = first_index..first_index + values.len() as u64;
        Ok(values.is_empty()
            || self.read_from_device(indexes)? == self.encode_values(first_index, values)?)
    }

    /// Returns the records that hold `values` from `first_index`.
    pub fn encode_values(
        &self,
        first_index: u64,
        values: &[impl BorshSerialize],
    ) -> io::Result<Vec<u8>> {
        let mut buffer = Vec::with_capacity(values.len() * self.get_record_bytes());
        for (index, value) in (first_index..).zip(values) {
            self.append_record(&mut buffer, index, value)?;
        }
        Ok(buffer)
    }

    pub fn read_value<T: BorshDeserialize>(&self, index: u64) -> io::Result<T> {
        Ok(self.read_values(index..index + 1)?.remove(0))
    }

    /// Returns the content of the record at `index`, if its checksum or MAC is valid.
    pub fn read_content(&self, index: u64) -> io::Result<Vec<u8>> {
        let mut record = vec![0; self.get_record_bytes()];
        self.file.read().read_at(&mut record, self.get_offset(index))?;
        self.verify_record(index, &record)?;
        record.truncate(self.content_bytes);
        Ok(record)
    }

    /// Iterates over `indexes`, without the records that lie wholly in a hole.
    pub fn skip_holes(&self, indexes: Range<u64>) -> impl DoubleEndedIterator<Item = u64> + use<> {
        let (record_bytes, mut next_index) = (self.get_record_bytes() as u64, indexes.start);
        let mut ranges = self.file.read().list_data_ranges(self.get_offsets(&indexes));
        for range in &mut ranges {
            *range = next_index.max(range.start / record_bytes)..range.end.div_ceil(record_bytes);
            next_index = range.end;
        }
        ranges.into_iter().flatten()
    }

    /// Returns the index of the first record in a hole, from `first_index`, that no valid file has.
    pub fn find_long_hole(&self, first_index: u64) -> io::Result<Option<u64>> {
        let offset = self.file.read().find_long_hole(self.get_offset(first_index))?;
        Ok(offset.map(|offset| offset / self.get_record_bytes() as u64))
    }

    pub fn write_values<T: BorshSerialize>(
        &self,
        first_index: u64,
        values: &[T],
    ) -> io::Result<()> {
        let mut writer = self.new_writer(first_index);
        values.iter().try_for_each(|value| writer.push_value(value))?;
        writer.write_buffer()
    }

    pub fn new_writer(&self, first_index: u64) -> RecordWriter<'_> {
        RecordWriter { file: self, buffer: Vec::new(), next_index: first_index }
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.file.read().sync_data()
    }

    /// Overwrites the record at `index` with `record`, whose checksum need not be valid.
    pub fn write_record(&self, index: u64, record: &[u8]) -> io::Result<()> {
        self.file.read().write_at(record, self.get_offset(index))
    }

    /// Appends `value`, padded with zeros, and its checksum or MAC.
    fn append_record(
        &self,
        buffer: &mut Vec<u8>,
        index: u64,
        value: &impl BorshSerialize,
    ) -> io::Result<()> {
        let start = buffer.len();
        value.serialize(buffer)?;
        if buffer.len() > start + self.content_bytes {
            let message = format!("value exceeds a record of {}", self.path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        buffer.resize(start + self.content_bytes, 0);
        match &self.key {
            Some(key) => key.append_mac(buffer, start, index),
            None => append_checksum(buffer, start, index),
        }
        Ok(())
    }

    pub fn get_offset(&self, index: u64) -> u64 {
        index.saturating_mul(self.get_record_bytes() as u64)
    }

    pub fn get_offsets(&self, indexes: &Range<u64>) -> Range<u64> {
        self.get_offset(indexes.start)..self.get_offset(indexes.end)
    }
}

impl RecordWriter<'_> {
    pub fn get_next_index(&self) -> u64 {
        self.next_index
    }

    pub fn push_value(&mut self, value: &impl BorshSerialize) -> io::Result<()> {
        self.file.append_record(&mut self.buffer, self.next_index, value)?;
        self.next_index += 1;
        if self.buffer.len() as u64 >= WRITE_BACK_BYTES {
            self.write_buffer()?;
            self.file.file.read().start_write_back()?;
        }
        Ok(())
    }

    pub fn write_buffer(&mut self) -> io::Result<()> {
        let end_offset = self.file.get_offset(self.next_index);
        self.file.file.read().write_at(&self.buffer, end_offset - self.buffer.len() as u64)?;
        self.buffer.clear();
        Ok(())
    }
}
