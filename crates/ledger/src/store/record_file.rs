//! Files of fixed-size records, each followed by a checksum of its content and its index.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use super::layout::new_damage_error;
use crate::checksum::{CHECKSUM_BYTES, append_checksum, verify_checksum};
use crate::{AppendFile, Disk, DiskFile};

const WRITE_BUFFER_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub struct RecordFile {
    file: DiskFile,
    path: PathBuf,
    /// The size of a record with its checksum.
    record_bytes: usize,
}

/// Writes consecutive records.
pub struct RecordWriter<'a> {
    file: &'a RecordFile,
    buffer: Vec<u8>,
    next_index: u64,
}

impl RecordFile {
    pub fn new(file: DiskFile, path: &Path, content_bytes: usize) -> Self {
        Self { file, path: path.to_owned(), record_bytes: content_bytes + CHECKSUM_BYTES }
    }

    /// Opens or creates a file for reading and writing.
    pub fn open(disk: &Disk, path: &Path, content_bytes: usize) -> io::Result<Self> {
        Ok(Self::new(disk.open_random_access(path)?, path, content_bytes))
    }

    pub fn open_read_only(path: &Path, content_bytes: usize) -> io::Result<Self> {
        Ok(Self::new(Disk::default().open_read_only(path)?, path, content_bytes))
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn count_records(&self) -> io::Result<u64> {
        Ok(self.file.get_length()? / self.record_bytes as u64)
    }

    /// Removes the records from index `count`. It fails if the file has fewer.
    pub fn truncate_records(&self, count: u64) -> io::Result<()> {
        let found = self.count_records()?;
        if found < count {
            let path = self.path.display();
            return Err(new_damage_error(format!("{path} has {found} records, expected {count}")));
        }
        self.file.set_length(count * self.record_bytes as u64)
    }

    /// Reads the records at `indexes` with one system call, and passes each content to `visit`.
    fn visit_records(
        &self,
        indexes: Range<u64>,
        mut visit: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut bytes = vec![0; (indexes.end - indexes.start) as usize * self.record_bytes];
        self.file.read_at(&mut bytes, indexes.start * self.record_bytes as u64)?;
        for (index, record) in indexes.zip(bytes.chunks(self.record_bytes)) {
            visit(verify_checksum(record, index).ok_or_else(|| {
                new_damage_error(format!("record {index} of {} is corrupt", self.path.display()))
            })?)?;
        }
        Ok(())
    }

    /// Starts to read the records at `indexes` into the page cache, and does not wait.
    pub fn prefetch_records(&self, indexes: Range<u64>) {
        let record_bytes = self.record_bytes as u64;
        self.file.prefetch_bytes(indexes.start * record_bytes..indexes.end * record_bytes);
    }

    pub fn read_values<T: BorshDeserialize>(&self, indexes: Range<u64>) -> io::Result<Vec<T>> {
        let mut values = Vec::with_capacity((indexes.end - indexes.start) as usize);
        self.visit_records(indexes, |mut content| {
            values.push(T::deserialize(&mut content)?);
            Ok(())
        })?;
        Ok(values)
    }

    pub fn read_value<T: BorshDeserialize>(&self, index: u64) -> io::Result<T> {
        Ok(self.read_values(index..index + 1)?.remove(0))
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

    /// Makes the record at `index` invalid.
    pub fn erase_record(&self, index: u64) -> io::Result<()> {
        let mut record = vec![0; self.record_bytes - CHECKSUM_BYTES];
        append_checksum(&mut record, 0, !index);
        self.file.write_at(&record, index * self.record_bytes as u64)
    }

    pub fn get_metadata(&self) -> io::Result<std::fs::Metadata> {
        self.file.get_metadata()
    }

    pub fn new_writer(&self, first_index: u64) -> RecordWriter<'_> {
        RecordWriter { file: self, buffer: Vec::new(), next_index: first_index }
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

impl RecordWriter<'_> {
    pub fn get_next_index(&self) -> u64 {
        self.next_index
    }

    /// Adds `value`, padded with zeros.
    pub fn push_value(&mut self, value: &impl BorshSerialize) -> io::Result<()> {
        let start = self.buffer.len();
        let end = start + self.file.record_bytes - CHECKSUM_BYTES;
        value.serialize(&mut self.buffer)?;
        if self.buffer.len() > end {
            let message = format!("value exceeds a record of {}", self.file.path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        self.buffer.resize(end, 0);
        append_checksum(&mut self.buffer, start, self.next_index);
        self.next_index += 1;
        if self.buffer.len() >= WRITE_BUFFER_BYTES { self.write_buffer() } else { Ok(()) }
    }

    pub fn write_buffer(&mut self) -> io::Result<()> {
        let end_offset = self.next_index * self.file.record_bytes as u64;
        self.file.file.write_at(&self.buffer, end_offset - self.buffer.len() as u64)?;
        self.buffer.clear();
        Ok(())
    }
}
