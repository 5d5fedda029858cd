//! Appends to one vote log file.

use std::io::{self, IoSlice};

use bytes::Bytes;

use super::authentication::{CONTENT_OFFSET, FileKey, RecordKind, TAG_OFFSET, Tag};
use super::format::{
    END_OF_FILE, FILE_HEADER_BYTES, FileHeader, RECORD_HEADER_BYTES, RecordHeader, SECTOR_BYTES,
    SyncMark,
};
use super::parity::{
    INITIAL_GROUP_COUNT, PARITY_AREA_BYTES, ParityEncoder, SLOT_BYTES, encode_initial_area,
};
use crate::{AppendFile, StorageKey};

/// Appends are written without waiting for a sync once this many bytes are buffered.
const MAX_BUFFERED_BYTES: usize = 1 << 20;
const MAX_RECORD_BYTES: usize = 64 << 20;
const RECORD_OVERHEAD_BYTES: usize = RECORD_HEADER_BYTES + CONTENT_OFFSET;

pub struct FileWriter<A> {
    file: A,
    key: FileKey,
    header: FileHeader,
    pub last_tag: Tag,
    /// The offset of `last_tag` in the file, once this writer has appended a record.
    pub last_tag_offset: Option<u64>,
    buffer: Vec<u8>,
    written_length: u64,
    /// A multiple of [`SECTOR_BYTES`] after every sync, so that no append rewrites a synced vote.
    synced_length: u64,
    /// The offset of the parity area, and the parity of the bytes written since the last sync.
    parity: Option<(u64, Box<ParityEncoder>)>,
}

impl<A: AppendFile> FileWriter<A> {
    /// `file` must have `length` bytes, all durable. If it has none, `header` is appended.
    pub fn new(file: A, key: &StorageKey, header: &FileHeader, length: u64, last_tag: Tag) -> Self {
        Self {
            file,
            key: FileKey::new(key, header),
            header: *header,
            last_tag,
            last_tag_offset: None,
            buffer: if length == 0 { header.encode() } else { Vec::new() },
            written_length: length,
            synced_length: length,
            parity: None,
        }
    }

    /// Durably writes a new file's `records` and its parity area.
    pub fn initialize_file(&mut self, records: &[impl AsRef<[Bytes]>]) -> io::Result<()> {
        records.iter().try_for_each(|parts| self.append_record(parts.as_ref()))?;
        self.push_padding();
        self.buffer.extend(encode_initial_area(self.header.initial_length));
        self.sync_buffer()?;
        self.start_parity(INITIAL_GROUP_COUNT);
        Ok(())
    }

    /// Prepares a recovered file for appends. Its votes may be sent again, so a slot first states
    /// that all are durable. That slot also supersedes the one of a torn group.
    pub fn resume_file(&mut self, last_group_number: u64) -> io::Result<()> {
        self.sync_file()?;
        self.start_parity(last_group_number);
        // The power loss may have left either sector of that slot unreadable.
        self.write_parity(SLOT_BYTES)?;
        self.file.sync_data()
    }

    pub fn has_parity(&self) -> bool {
        self.parity.is_some()
    }

    /// Returns the length of the file with the buffered records.
    pub fn get_length(&self) -> u64 {
        self.written_length + self.buffer.len() as u64
    }

    pub fn get_sync_mark(&self) -> SyncMark {
        SyncMark { marker: self.header.marker, synced_length: self.synced_length, is_exact: true }
    }

    pub fn append_record(&mut self, parts: &[Bytes]) -> io::Result<()> {
        let length = count_bytes(parts);
        if length > MAX_RECORD_BYTES {
            let message = format!("record has {length} bytes, expected at most {MAX_RECORD_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        self.push_record(RecordKind::Data, parts);
        if self.buffer.len() >= MAX_BUFFERED_BYTES {
            self.write_buffer()?;
        }
        Ok(())
    }

    /// Records that a newer file exists, so that its loss does not go unnoticed.
    pub fn end_file(mut self) -> io::Result<()> {
        // The next file's header states this one's synced length.
        self.parity = None;
        self.buffer.extend(self.encode_header(self.get_length(), END_OF_FILE, 0));
        self.sync_buffer()
    }

    pub fn write_buffer(&mut self) -> io::Result<()> {
        if !self.buffer.is_empty() {
            let result = self.file.append_slices(&mut [IoSlice::new(&self.buffer)]);
            result.inspect_err(|_| self.remove_unsynced_bytes())?;
            self.written_length = self.get_length();
            self.parity.iter_mut().for_each(|(_, encoder)| encoder.append_bytes(&self.buffer));
            self.buffer.clear();
        }
        Ok(())
    }

    /// Pads the file to the end of a sector, and makes it durable.
    pub fn sync_file(&mut self) -> io::Result<()> {
        self.push_padding();
        self.sync_buffer()
    }

    fn push_padding(&mut self) {
        let used_bytes = (self.get_length() % SECTOR_BYTES as u64) as usize;
        if used_bytes != 0 {
            let start = used_bytes + RECORD_OVERHEAD_BYTES;
            let zeros = &[0; SECTOR_BYTES][..start.next_multiple_of(SECTOR_BYTES) - start];
            self.push_record(RecordKind::Padding, &[Bytes::from_static(zeros)]);
        }
    }

    fn start_parity(&mut self, last_group_number: u64) {
        let encoder = ParityEncoder::new(last_group_number.wrapping_add(1), self.synced_length);
        self.parity = self.header.get_parity_area().map(|area| (area.start, encoder.into()));
    }

    /// Writes the slot of the current group, with zeros up to `min_bytes`.
    fn write_parity(&mut self, min_bytes: usize) -> io::Result<()> {
        let Some((area_offset, encoder)) = &mut self.parity else { return Ok(()) };
        let (slot_offset, mut slot) = encoder.finish_group();
        slot.resize(slot.len().max(min_bytes), 0);
        self.file.overwrite_bytes(*area_offset + slot_offset, &slot)
    }

    fn sync_buffer(&mut self) -> io::Result<()> {
        if self.synced_length < self.get_length() {
            self.write_buffer()?;
            self.write_parity(0).inspect_err(|_| self.remove_unsynced_bytes())?;
            self.file.sync_data().inspect_err(|_| self.remove_unsynced_bytes())?;
            self.synced_length = self.written_length;
        }
        Ok(())
    }

    /// A failed write can leave its sectors unreadable, and recovery cannot tell those from synced ones.
    fn remove_unsynced_bytes(&self) {
        if let Err(error) = self.file.truncate_file(self.synced_length) {
            tracing::warn!(%error, "cannot truncate the vote log to its synced length");
        }
    }

    fn push_record(&mut self, kind: RecordKind, parts: &[Bytes]) {
        let (offset, start) = (self.get_length(), self.buffer.len());
        let payload_start = start + RECORD_HEADER_BYTES;
        self.buffer.resize(payload_start, 0);
        self.last_tag =
            self.key.append_payload(&mut self.buffer, offset, &self.last_tag, kind, parts);
        self.last_tag_offset = Some(offset + (RECORD_HEADER_BYTES + TAG_OFFSET) as u64);
        let payload = &self.buffer[payload_start..];
        let header = self.encode_header(offset, payload.len() as u32, crc32fast::hash(payload));
        self.buffer[start..payload_start].copy_from_slice(&header);
    }

    fn encode_header(&self, offset: u64, length: u32, payload_checksum: u32) -> Vec<u8> {
        let (marker, synced_offset) = (self.header.marker, self.synced_length);
        RecordHeader { marker, synced_offset, length, payload_checksum }.encode(offset)
    }
}

/// Returns the length of a new file with `records`, once it is synced.
pub fn compute_initial_length(records: &[impl AsRef<[Bytes]>]) -> u64 {
    let record_bytes = records.iter().map(|it| RECORD_OVERHEAD_BYTES + count_bytes(it.as_ref()));
    let length = FILE_HEADER_BYTES + record_bytes.sum::<usize>();
    let padding_bytes = if length.is_multiple_of(SECTOR_BYTES) { 0 } else { RECORD_OVERHEAD_BYTES };
    ((length + padding_bytes).next_multiple_of(SECTOR_BYTES) + PARITY_AREA_BYTES) as u64
}

fn count_bytes(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}
