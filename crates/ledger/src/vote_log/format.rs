//! The encoding of one vote log file, and the distinction between a torn tail and corruption (D1).

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::encoding::{decode, encode};

use super::parity::{LastGroup, PARITY_AREA_BYTES};
use super::reader::FileReader;
use crate::checksum::{CHECKSUM_BYTES, append_checksum, verify_checksum};

const MAGIC: [u8; 7] = *b"KVVOTES";
/// Version 2 has no parity area. Version 1 has neither MACs nor padding either, and is only read.
pub const VERSION: u8 = 3;
/// The unit that a power loss can destroy while the disk writes any part of it.
pub const SECTOR_BYTES: usize = 4096;
pub const FILE_HEADER_BYTES: usize = 40 + CHECKSUM_BYTES;
pub const RECORD_HEADER_BYTES: usize = 24 + CHECKSUM_BYTES;
pub const SYNC_MARK_BYTES: u64 = 16 + CHECKSUM_BYTES as u64;
/// The `length` of the record that ends a file which has a successor. It has no payload.
pub const END_OF_FILE: u32 = u32::MAX;
/// The bytes after the valid prefix are searched for records in parts of this length.
const SEARCH_BYTES: usize = 1 << 20;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct FileHeader {
    pub version: u8,
    /// The number in the file name.
    pub sequence: u64,
    /// Starts every record. It is random, so a client cannot forge a record inside a payload.
    pub marker: [u8; 8],
    /// The length that was durable before the file got its name.
    pub initial_length: u64,
    /// The length of the previous file without its end-of-file record, or 0 if this starts a log.
    pub previous_length: u64,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct RecordHeader {
    pub marker: [u8; 8],
    /// The length of the file that was durable when the record was appended.
    pub synced_offset: u64,
    pub length: u32,
    pub payload_checksum: u32,
}

/// States that `synced_length` bytes of the file with `marker` were durable.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct SyncMark {
    pub marker: [u8; 8],
    pub synced_length: u64,
    /// Whether its writer syncs every mark before it sends a vote. Release 0.4.0 and earlier do not.
    pub is_exact: bool,
}

/// The valid prefix of a file.
pub struct ParsedFile<P> {
    pub header: FileHeader,
    /// Each with the offset of its record.
    pub payloads: P,
    /// The offset after the last of `payloads`.
    pub length: u64,
    /// Whether an end-of-file record follows.
    pub has_successor: bool,
    pub last_group: LastGroup,
}

impl FileHeader {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode(&(MAGIC, self));
        append_checksum(&mut bytes, 0, 0);
        bytes
    }

    /// Returns the offsets of the parity slots, which follow the records of the file's creation.
    pub fn get_parity_area(&self) -> Option<Range<u64>> {
        let start = self.initial_length.checked_sub(PARITY_AREA_BYTES as u64)?;
        (self.version >= 3).then_some(start..self.initial_length)
    }

    /// Returns `None` for a damaged header, and an error for an intact one of another version.
    pub fn decode(file: &[u8]) -> io::Result<Option<Self>> {
        let content = file.get(..FILE_HEADER_BYTES).and_then(|bytes| verify_checksum(bytes, 0));
        match content.and_then(|content| decode::<([u8; 7], Self)>(content).ok()) {
            Some((MAGIC, header @ Self { version: 1..=VERSION, .. })) => Ok(Some(header)),
            Some((MAGIC, Self { version, .. })) => {
                let message = format!("vote log has version {version}, expected {VERSION}");
                Err(io::Error::new(io::ErrorKind::Unsupported, message))
            }
            _ => Ok(None),
        }
    }
}

impl RecordHeader {
    /// Encodes the header of a record that starts at `offset`.
    pub fn encode(&self, offset: u64) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(RECORD_HEADER_BYTES);
        self.serialize(&mut bytes).expect("writing to a Vec cannot fail");
        append_checksum(&mut bytes, 0, offset);
        bytes
    }

    fn decode(bytes: &[u8], offset: usize, marker: &[u8; 8]) -> Option<Self> {
        let content = verify_checksum(bytes.get(..RECORD_HEADER_BYTES)?, offset as u64)?;
        decode::<Self>(content).ok().filter(|header| header.marker == *marker)
    }
}

impl SyncMark {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode(&(self.marker, self.synced_length));
        append_checksum(&mut bytes, 0, self.is_exact.into());
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        [true, false].into_iter().find_map(|is_exact| {
            let (marker, synced_length) = decode(verify_checksum(bytes, is_exact.into())?).ok()?;
            Some(Self { marker, synced_length, is_exact })
        })
    }

    /// Returns whether no vote has been sent that the file with `header` holds from `offset`, the start
    /// of its last group: the mark is that of the sync directly before that group.
    pub fn precedes_group(&self, header: &FileHeader, offset: u64) -> bool {
        // A rotation leaves the previous file's last mark.
        let expected_length = match self.marker == header.marker {
            true => Some(offset),
            false => Some(header.previous_length).filter(|_| offset == header.initial_length),
        };
        self.is_exact && expected_length == Some(self.synced_length)
    }
}

/// Parses a file, and passes its payloads to the result of `create_payloads`. The inner error says
/// why it is corrupt.
pub fn parse_file<P: Extend<(u64, Bytes)>>(
    mut read_part: impl FnMut(u64) -> io::Result<Bytes>,
    last_group: LastGroup,
    sync_mark: Option<SyncMark>,
    create_payloads: impl Fn(&FileHeader) -> P,
) -> io::Result<Result<ParsedFile<P>, String>> {
    let mut file =
        FileReader::new(|offset| Ok(last_group.restore_part(offset, read_part(offset)?)));
    let Some(header) = FileHeader::decode(&file.read_bytes(0, FILE_HEADER_BYTES)?)? else {
        return Ok(Err("its header is invalid".to_owned()));
    };
    let decode_record = |bytes: &[u8], offset| RecordHeader::decode(bytes, offset, &header.marker);
    let mut payloads = create_payloads(&header);
    let mut offset = FILE_HEADER_BYTES;
    let mut has_successor = false;
    while let Some(record) = decode_record(&file.read_bytes(offset, RECORD_HEADER_BYTES)?, offset) {
        has_successor = record.length == END_OF_FILE;
        if has_successor {
            break;
        }
        let record_bytes = RECORD_HEADER_BYTES + record.length as usize;
        let bytes = file.read_bytes(offset, record_bytes)?;
        match bytes.get(RECORD_HEADER_BYTES..record_bytes) {
            Some(payload) if crc32fast::hash(payload) == record.payload_checksum => {
                payloads.extend([(offset as u64, bytes.slice_ref(payload))]);
                offset += record_bytes;
            }
            _ => break,
        }
        if header.get_parity_area().is_some_and(|area| area.start == offset as u64) {
            offset += file.read_bytes(offset, PARITY_AREA_BYTES)?.len();
        }
    }
    let mut synced_offset = header.initial_length.max(last_group.synced_length);
    for start in (offset..).step_by(SEARCH_BYTES) {
        let bytes = file.read_bytes(start, SEARCH_BYTES + RECORD_HEADER_BYTES)?;
        synced_offset = memchr::memmem::find_iter(&bytes, &header.marker)
            .filter_map(|distance| decode_record(&bytes[distance..], start + distance))
            .fold(synced_offset, |maximum, record| maximum.max(record.synced_offset));
        if bytes.len() <= SEARCH_BYTES {
            break;
        }
    }
    let sync_mark = sync_mark.filter(|mark| mark.marker == header.marker);
    let synced_offset = synced_offset.max(sync_mark.map_or(0, |mark| mark.synced_length));
    let length = offset as u64;
    Ok(if synced_offset > length {
        Err(format!(
            "the record at offset {length} is invalid, but {synced_offset} bytes were synced"
        ))
    } else {
        Ok(ParsedFile { header, payloads, length, has_successor, last_group })
    })
}
