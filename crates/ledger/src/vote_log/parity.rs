//! The parity of a file's last group of records (`journal/bugs/bug-k339-unreadable-unsynced-sector.md`).
//!
//! Each fsync also covers the XOR of its group's sectors, in one of two alternating slots near the
//! start of the file. That restores one bad sector of the last group. If more are bad, the sync mark
//! states whether a vote of the group may have been sent.

use std::io::{self, Read};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::encoding::encode;

use super::format::{FILE_HEADER_BYTES, FileHeader, SECTOR_BYTES, SyncMark};
use super::sector_reader::SectorReader;
use crate::FileSystem;
use crate::checksum::{CHECKSUM_BYTES, append_checksum, verify_checksum};

pub const SLOT_BYTES: usize = 2 * SECTOR_BYTES;
pub const PARITY_AREA_BYTES: usize = 2 * SLOT_BYTES;
/// The number of empty groups with which a file starts.
pub const INITIAL_GROUP_COUNT: u64 = 2;

type Sector = [u8; SECTOR_BYTES];

/// The content of a slot. It describes the bytes of one fsync.
#[derive(BorshSerialize, BorshDeserialize)]
struct GroupParity {
    /// Counts the groups of a file. Its lowest bit selects the slot.
    number: u64,
    /// Multiples of [`SECTOR_BYTES`]. Every earlier byte was durable when the slot was written.
    offsets: Range<u64>,
    /// The sum of [`weigh_checksum`] over the sectors, which locates a wrong one.
    checksum: u64,
    xor: Sector,
}

/// Computes a [`GroupParity`] from parts of any length.
pub struct ParityEncoder {
    group: GroupParity,
    /// Of the incomplete last sector.
    hasher: crc32fast::Hasher,
}

/// What the slots of a file say about its last group.
#[derive(Default)]
pub struct LastGroup {
    pub number: u64,
    /// A lower bound of the file's durable length.
    pub synced_length: u64,
    /// The offset after the group.
    pub end_offset: u64,
    /// The offset and the written content of a sector that is unreadable or wrong.
    pub restored_sector: Option<(u64, Bytes)>,
    /// Whether a slot has been written and is invalid, so that it may have described a later group.
    pub has_lost_slot: bool,
    /// Whether the sync mark exists and is invalid.
    pub has_lost_mark: bool,
}

impl ParityEncoder {
    pub fn new(number: u64, offset: u64) -> Self {
        let (offsets, xor) = (offset..offset, [0; SECTOR_BYTES]);
        Self { group: GroupParity { number, offsets, checksum: 0, xor }, hasher: <_>::default() }
    }

    pub fn append_bytes(&mut self, mut bytes: &[u8]) {
        let GroupParity { offsets, checksum, xor, .. } = &mut self.group;
        while !bytes.is_empty() {
            let start = (offsets.end % SECTOR_BYTES as u64) as usize;
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(SECTOR_BYTES - start));
            xor_bytes(&mut xor[start..], part);
            self.hasher.update(part);
            offsets.end += part.len() as u64;
            if start + part.len() == SECTOR_BYTES {
                let sector_checksum = std::mem::take(&mut self.hasher).finalize();
                let offset = offsets.end - SECTOR_BYTES as u64;
                *checksum = checksum.wrapping_add(weigh_checksum(offset, sector_checksum));
            }
        }
    }

    /// Begins the next group. Returns this one's slot, with its offset in the parity area.
    pub fn finish_group(&mut self) -> (u64, Vec<u8>) {
        let next = Self::new(self.group.number.wrapping_add(1), self.group.offsets.end);
        let group = std::mem::replace(self, next).group;
        let mut slot = encode(&group);
        // The kernel would have to read a sector to write a part of it. At a low load most groups are
        // one sector that ends in padding, whose zeros need no second sector here.
        let is_short = slot[SECTOR_BYTES - CHECKSUM_BYTES..].iter().all(|&byte| byte == 0);
        slot.resize(if is_short { SECTOR_BYTES } else { SLOT_BYTES } - CHECKSUM_BYTES, 0);
        append_checksum(&mut slot, 0, 0);
        (group.number % 2 * SLOT_BYTES as u64, slot)
    }
}

impl GroupParity {
    fn decode(slot: &[u8]) -> Option<Self> {
        let content =
            verify_checksum(slot, 0).or_else(|| verify_checksum(&slot[..SECTOR_BYTES], 0))?;
        let group = Self::deserialize_reader(&mut content.chain(io::repeat(0))).ok()?;
        let is_aligned = |offset: u64| offset.is_multiple_of(SECTOR_BYTES as u64);
        (is_aligned(group.offsets.start) && is_aligned(group.offsets.end)).then_some(group)
    }

    /// Returns the offset and the written content of the only sector that differs from the file.
    fn restore_sector(
        &self,
        file: &mut SectorReader<impl FileSystem>,
    ) -> io::Result<Option<(u64, Bytes)>> {
        let mut stored = ParityEncoder::new(0, self.offsets.start);
        let mut checksums = Vec::new();
        while stored.group.offsets.end < self.offsets.end {
            let part = file.read_part(stored.group.offsets.end..self.offsets.end)?;
            stored.append_bytes(&part);
            checksums.extend(part.chunks(SECTOR_BYTES).map(crc32fast::hash));
        }
        let mut difference = stored.group.xor;
        xor_bytes(&mut difference, &self.xor);
        if difference == [0; SECTOR_BYTES] {
            return Ok(None);
        }
        // CRC-32 is affine, so `difference` changes the checksum of any sector by the same bits.
        let changed_bits = crc32fast::hash(&difference) ^ crc32fast::hash(&[0; SECTOR_BYTES]);
        let expected_change = self.checksum.wrapping_sub(stored.group.checksum);
        let mut sectors = self.offsets.clone().step_by(SECTOR_BYTES).zip(checksums);
        let Some((offset, _)) = sectors.find(|&(offset, checksum)| {
            let restored = weigh_checksum(offset, checksum ^ changed_bits);
            restored.wrapping_sub(weigh_checksum(offset, checksum)) == expected_change
        }) else {
            return Ok(None);
        };
        xor_bytes(&mut difference, &file.read_part(offset..offset + SECTOR_BYTES as u64)?);
        Ok(Some((offset, Bytes::copy_from_slice(&difference))))
    }
}

impl LastGroup {
    /// It fails with [`io::ErrorKind::UnexpectedEof`] if the group may have been synced, and too many
    /// of its sectors are unreadable to restore it.
    pub fn read(
        file: &mut SectorReader<impl FileSystem>,
        sync_mark: Option<SyncMark>,
    ) -> io::Result<Self> {
        let header = FileHeader::decode(&file.read_part(0..FILE_HEADER_BYTES as u64)?)?;
        let Some((header, area)) = header.and_then(|it| Some((it, it.get_parity_area()?))) else {
            return Ok(Self::default());
        };
        let slots = file.read_part(area)?;
        let groups = slots.chunks_exact(SLOT_BYTES).filter_map(GroupParity::decode);
        let group = groups.max_by_key(|it| it.number);
        // The first group has the number 1. Releases before 0.5.0 created the slots as zeros.
        let has_used_both = group.as_ref().is_some_and(|group| group.number > 1);
        let has_lost_slot = slots.chunks_exact(SLOT_BYTES).any(|slot| {
            GroupParity::decode(slot).is_none() && (has_used_both || slot.iter().any(|&it| it != 0))
        });
        let Some(group) = group else { return Ok(Self { has_lost_slot, ..Self::default() }) };
        let mut restored_sector = None;
        // An fsync also makes the length durable, so a shorter file proves that it did not complete.
        if group.offsets.end <= file.get_length() {
            restored_sector = group.restore_sector(file)?;
            let is_unsent =
                sync_mark.is_some_and(|it| it.precedes_group(&header, group.offsets.start));
            if restored_sector.is_none() && !is_unsent {
                file.limit_unreadable_sectors(group.offsets.clone(), 1)?;
            }
        }
        let Range { start: synced_length, end: end_offset } = group.offsets;
        let (number, has_lost_mark) = (group.number, false);
        Ok(Self {
            number,
            synced_length,
            end_offset,
            restored_sector,
            has_lost_slot,
            has_lost_mark,
        })
    }

    /// Returns `part`, the stored bytes from `offset`, with the restored sector.
    pub fn restore_part(&self, offset: u64, part: Bytes) -> Bytes {
        match &self.restored_sector {
            Some((start, sector)) if (offset..offset + part.len() as u64).contains(start) => {
                let mut bytes = part.to_vec();
                bytes[(start - offset) as usize..][..SECTOR_BYTES].copy_from_slice(sector);
                bytes.into()
            }
            _ => part,
        }
    }
}

/// Returns the parity area of a new file of `initial_length` bytes. Both slots are valid, so that a
/// slot that later reads as zeros is known to be lost.
pub fn encode_initial_area(initial_length: u64) -> Vec<u8> {
    let (mut area, mut encoder) =
        (vec![0; PARITY_AREA_BYTES], ParityEncoder::new(1, initial_length));
    for _ in 0..INITIAL_GROUP_COUNT {
        let (offset, slot) = encoder.finish_group();
        area[offset as usize..][..slot.len()].copy_from_slice(&slot);
    }
    area
}

fn xor_bytes(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

fn weigh_checksum(sector_offset: u64, checksum: u32) -> u64 {
    (sector_offset / SECTOR_BYTES as u64).wrapping_mul(checksum.into())
}
