//! CRC-32 trailers that also cover a record's address, so that a misplaced record is invalid.

pub const CHECKSUM_BYTES: usize = 4;

/// Appends the checksum of `buffer[start..]`, a record at `address`.
pub fn append_checksum(buffer: &mut Vec<u8>, start: usize, address: u64) {
    let checksum = compute_checksum(&buffer[start..], address);
    buffer.extend_from_slice(&checksum);
}

/// Returns `record` without its checksum, or `None` if that does not match.
pub fn verify_checksum(record: &[u8], address: u64) -> Option<&[u8]> {
    let (content, checksum) = record.split_last_chunk()?;
    (compute_checksum(content, address) == *checksum).then_some(content)
}

fn compute_checksum(content: &[u8], address: u64) -> [u8; CHECKSUM_BYTES] {
    (crc32fast::hash(content) ^ address as u32).to_le_bytes()
}
