//! The ledger's files, and the ranges that catch-up imports.

use std::fs;
use std::path::{Path, PathBuf};

use arbitrary::Arbitrary;
use kiravale_ledger::{BlockBoundary, Ledger, LedgerSource, RangeHeader, VerifiedRange};
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{Entry, Position, Request};

use super::vote_log::start_core;
use crate::Target;
use crate::mutation::{IntegerEdit, generate_programs, parse_program};
use crate::samples::{self, CONSORTIUM};

const CHECKSUM_BYTES: usize = 4;
const MANIFEST_SLOT_BYTES: usize = 20_480;
const STORED_BLOCK_COUNT: usize = 14;

/// Edits the files of a ledger, then opens, reads, checks and extends it, and starts a core on it.
pub struct LedgerFileTarget(Vec<StoredFile>);

/// The input is an encoded [`RangeHeader`] and the requests of its range.
pub struct RangeTarget;

/// The input is a pack from an object store.
pub struct PackTarget;

#[derive(Clone)]
struct StoredFile {
    path: PathBuf,
    bytes: Vec<u8>,
    /// The length of a record with its checksum, or `None` in a file without checksums.
    record_bytes: Option<usize>,
}

#[derive(Debug, Arbitrary)]
struct FileEdit {
    file_index: u8,
    offset: u16,
    change: FileChange,
}

#[derive(Debug, Arbitrary)]
enum FileChange {
    Truncate,
    Overwrite(u8),
    /// These also repair the checksum, so that the value reaches the code behind it.
    EditByte(IntegerEdit),
    EditInteger(IntegerEdit),
    EditAlignedInteger(IntegerEdit),
}

impl LedgerFileTarget {
    pub fn new() -> Self {
        let (ledger, directory) = samples::create_ledger(STORED_BLOCK_COUNT);
        drop(ledger);
        let mut files = Vec::new();
        read_files(directory.path(), Path::new(""), &mut files);
        files.sort_by(|first, second| first.path.cmp(&second.path));
        Self(files)
    }
}

impl Target for LedgerFileTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        // Bytes of 0xff select the last variants, which set an aligned integer to its maximum.
        let set_maximum = |index, offset| [[index, offset, 0].as_slice(), &[0xff; 8]].concat();
        let file_indexes = 0..self.0.len() as u8;
        let extremes = file_indexes.flat_map(|index| [0, 8, 40].map(|at| set_maximum(index, at)));
        let manifest_index =
            self.0.iter().position(|file| file.path == Path::new("manifest")).unwrap() as u8;
        // The lengths and offsets at the start of each slot and of the statement.
        let manifest_offsets = [0, 4, 20_480, 20_484, 40_962, 41_002, 41_011].map(u16::to_le_bytes);
        let set_integer =
            |offset: [u8; 2]| [&[manifest_index][..], &offset, &[0xb0; 4], &[0xff; 4]].concat();
        extremes
            .chain(manifest_offsets.map(set_integer))
            .chain(generate_programs(200, 14))
            .collect()
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let mut files = self.0.clone();
        for edit in parse_program::<FileEdit>(input) {
            files[usize::from(edit.file_index) % self.0.len()].apply_edit(&edit);
        }
        let directory = samples::create_directory();
        for file in files {
            let path = directory.path().join(file.path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, file.bytes).unwrap();
        }
        if let Ok(source) = LedgerSource::open(directory.path(), CONSORTIUM.committee.clone()) {
            let scanners = [source.scan_blocks(), source.accept_torn_writes().scan_blocks()];
            scanners.into_iter().flatten().flatten().for_each(drop);
        }
        if let Ok(mut ledger) = samples::open_ledger(directory.path()) {
            read_ledger(&ledger);
            start_core(ledger.get_chain_state(), Vec::new());
            let _ = samples::commit_blocks(&mut ledger, 4);
        }
        true
    }
}

impl Target for RangeTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let (ledger, _directory) = samples::create_ledger(5);
        let reader = ledger.get_reader();
        let export_range = |(offset, length)| {
            let header = reader.export_range(offset, length).unwrap().unwrap();
            let (start, head) = (header.get_positions().start, header.get_head().header);
            let entries = reader.read_range(start, u64::MAX, u64::MAX, &head).unwrap().entries;
            let requests: Vec<_> = entries.into_iter().map(|entry| entry.request).collect();
            encode(&(header.into_header(), requests))
        };
        [(0, 1), (1000, u64::MAX)].map(export_range).into()
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let Ok((header, requests)) = decode::<(RangeHeader, Vec<Request>)>(input) else {
            return false;
        };
        let header = header.verify(&CONSORTIUM.committee);
        let Ok(range) = header.and_then(|header| header.attach_entries(requests.into_iter()))
        else {
            return false;
        };
        let (mut ledger, _directory) = samples::create_ledger(1);
        let is_imported = ledger.import_range(range).is_ok();
        assert!(read_ledger(&ledger), "a read fails after an import");
        is_imported
    }
}

impl Target for PackTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let (ledger, directory) = samples::create_ledger(5);
        drop(ledger);
        let source = LedgerSource::open(directory.path(), CONSORTIUM.committee.clone()).unwrap();
        let start = BlockBoundary::new_genesis(&CONSORTIUM.committee);
        let read_packs = |target_bytes| {
            let mut scanner = source.scan_packs(&start, target_bytes).unwrap();
            std::iter::from_fn(move || Some(scanner.read_pack(&mut |_| {}).unwrap()?.bytes.into()))
        };
        [1, 1 << 20].into_iter().flat_map(read_packs).collect()
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let start = BlockBoundary::new_genesis(&CONSORTIUM.committee);
        let range = VerifiedRange::decode_pack(input.to_vec().into(), &CONSORTIUM.committee);
        let Ok(range) = range else { return false };
        if let Some(range) = range.resume_at(&start) {
            let (mut ledger, _directory) = samples::create_ledger(1);
            let _ = ledger.import_and_reopen(range);
            assert!(read_ledger(&ledger), "a read fails after an import");
        }
        true
    }
}

impl StoredFile {
    fn apply_edit(&mut self, FileEdit { offset, change, .. }: &FileEdit) {
        let Some(offset) = usize::from(*offset).checked_rem(self.bytes.len()) else { return };
        let (edit, offset, width) = match *change {
            FileChange::Truncate => return self.bytes.truncate(offset),
            FileChange::Overwrite(byte) => return self.bytes[offset] = byte,
            FileChange::EditByte(edit) => (edit, offset, 1),
            FileChange::EditInteger(edit) => (edit, offset, 8),
            FileChange::EditAlignedInteger(edit) => {
                (edit, offset - offset % self.record_bytes.unwrap_or(usize::MAX) % 8, 8)
            }
        };
        let end = self.bytes.len().min(offset + width);
        edit.apply_to(&mut self.bytes[offset..end]);
        if self.path == Path::new("manifest") {
            return repair_manifest_checksums(&mut self.bytes);
        }
        let Some(record_bytes) = self.record_bytes else { return };
        let index = offset / record_bytes;
        if let Some(record) = self.bytes.chunks_exact_mut(record_bytes).nth(index) {
            repair_checksum(record, index);
        }
    }
}

fn repair_manifest_checksums(bytes: &mut [u8]) {
    let Some((slots, statement)) = bytes.split_at_mut_checked(2 * MANIFEST_SLOT_BYTES) else {
        return;
    };
    for (index, slot) in slots.chunks_mut(MANIFEST_SLOT_BYTES).enumerate() {
        let length = u32::from_le_bytes(*slot.first_chunk().unwrap()) as usize;
        if let Some(record) = slot.get_mut(..4 + length + CHECKSUM_BYTES).filter(|_| length > 0) {
            repair_checksum(record, index);
        }
    }
    if statement.len() > CHECKSUM_BYTES {
        repair_checksum(statement, 0);
    }
}

/// Overwrites the CRC-32 at the end of `record`, which is at `address` (`docs/formats.md`).
pub fn repair_checksum(record: &mut [u8], address: usize) {
    let (content, checksum) = record.split_last_chunk_mut().expect("a record has a checksum");
    *checksum = (crc32fast::hash(content) ^ address as u32).to_le_bytes();
}

/// Performs every kind of read, and returns whether all succeed. None may return a wrong entry.
fn read_ledger(ledger: &Ledger) -> bool {
    let reader = ledger.get_reader();
    let Some(head) = reader.get_head() else { return true };
    let assert_original = |entry: &Entry| {
        assert_eq!(entry.request.get_key().request_id.0, u128::from(entry.position.0).to_be_bytes())
    };
    let mut results = Vec::new();
    for position in (0..head.header.entry_count).map(Position) {
        let certificate = reader.read_certificate(position, &head);
        results.push(certificate.is_ok());
        if let Ok(Some(certificate)) = certificate {
            certificate.verify_inclusion().unwrap();
            assert_original(&certificate.entry);
            let key = certificate.entry.request.get_key();
            let outcome = reader.read_outcome(&key, &head);
            results.push(outcome.is_ok());
            assert!(outcome.into_iter().all(|outcome| outcome == Some(certificate.clone())));
        }
    }
    let range = reader.read_range(Position(0), u64::MAX, u64::MAX, &head.header);
    results.push(range.map(|range| range.entries.iter().for_each(assert_original)).is_ok());
    for offset in (0..16).map(|index| index * 1000) {
        results.push(reader.export_range(offset, 2000).is_ok());
    }
    results.push(reader.check_ledger().is_ok());
    !results.contains(&false)
}

fn read_files(root: &Path, directory: &Path, files: &mut Vec<StoredFile>) {
    for entry in fs::read_dir(root.join(directory)).unwrap().map(Result::unwrap) {
        let path = directory.join(entry.file_name());
        if entry.path().is_dir() {
            read_files(root, &path, files);
        } else if let bytes = fs::read(entry.path()).unwrap()
            && !bytes.is_empty()
            && path.extension().is_none_or(|extension| extension != "synced")
        {
            let is_record = |&length: &usize| {
                let mut record = bytes[..length].to_vec();
                repair_checksum(&mut record, 0);
                bytes.len().is_multiple_of(length) && bytes.starts_with(&record)
            };
            let record_bytes = (CHECKSUM_BYTES + 1..=bytes.len()).find(is_record);
            files.push(StoredFile { path, bytes, record_bytes });
        }
    }
}
