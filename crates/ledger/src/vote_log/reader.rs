//! Reads one vote log file without holding it in memory.

use std::io;

use bytes::Bytes;

use super::authentication::{TagChain, extract_data};
use super::format::FileHeader;
use crate::StorageKey;

/// Holds only the part of a file that is being parsed.
pub struct FileReader<R> {
    /// Returns some bytes from an offset, and none at the end of the file.
    read_part: R,
    offset: usize,
    /// Some bytes from `offset`.
    buffer: Bytes,
}

/// Verifies the payloads of one file in order, and keeps the records for which `is_needed` holds.
pub struct FileRecords<S> {
    pub chain: TagChain,
    pub records: Vec<Bytes>,
    is_needed: S,
}

impl<R: FnMut(u64) -> io::Result<Bytes>> FileReader<R> {
    pub fn new(read_part: R) -> Self {
        Self { read_part, offset: 0, buffer: Bytes::new() }
    }

    /// Returns `byte_count` bytes from `offset`, or fewer at the end of the file. `offset` is within
    /// the result of the previous call, or at its end.
    pub fn read_bytes(&mut self, offset: usize, byte_count: usize) -> io::Result<Bytes> {
        (self.buffer, self.offset) = (self.buffer.slice(offset - self.offset..), offset);
        if self.buffer.len() < byte_count {
            let mut bytes = std::mem::take(&mut self.buffer).to_vec();
            while bytes.len() < byte_count {
                match (self.read_part)((offset + bytes.len()) as u64)? {
                    part if part.is_empty() => break,
                    part => bytes.extend_from_slice(&part),
                }
            }
            self.buffer = bytes.into();
        }
        Ok(self.buffer.slice(..self.buffer.len().min(byte_count)))
    }
}

impl<S> FileRecords<S> {
    pub fn new(key: &StorageKey, header: &FileHeader, is_needed: S) -> Self {
        Self { chain: TagChain::new(key, header), records: Vec::new(), is_needed }
    }
}

impl<S: FnMut(&Bytes) -> bool> Extend<(u64, Bytes)> for FileRecords<S> {
    fn extend<I: IntoIterator<Item = (u64, Bytes)>>(&mut self, payloads: I) {
        for (offset, payload) in payloads {
            let record = match self.chain.header.version {
                1 => Some(payload.clone()),
                _ => extract_data(&payload),
            };
            // A slice would keep the whole buffer of the reader.
            let record = record.filter(&mut self.is_needed).map(|it| Bytes::copy_from_slice(&it));
            self.records.extend(record);
            self.chain.extend([(offset, payload)]);
        }
    }
}
