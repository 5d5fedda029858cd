//! Every field of the files that ledger formats 1 to 3 have instead of a manifest, edited as in
//! `edited_fields.rs`. The end-to-end tests open the unedited files of the releases.

use std::fs;
use std::path::Path;

use borsh::BorshDeserialize;
use kiravale_ledger::{Ledger, LedgerOptions, MAC_BYTES, StorageKey};
use kiravale_types::encoding::encode;
use kiravale_types::{CertifiedHead, Digest, Height};
use tempfile::TempDir;

use crate::edited_fields::*;
use crate::file_editor::find_record_bytes;
use crate::support::*;

const SECTOR_BYTES: usize = 4096;
/// The magic, the version, the ledger id and the segment length.
const FIRST_FORMAT_BYTES: usize = 48;

type StoredHead = (u64, CertifiedHead);
/// The path, the offset and the bytes.
type Tail = (String, u64, Vec<u8>);
type Statement = (u8, Option<u64>, Digest, u64, Option<StoredHead>, Vec<Tail>);

fn encode_record(content: &[u8], index: u32) -> Vec<u8> {
    [content, &(crc32fast::hash(content) ^ index).to_le_bytes()].concat()
}

/// Returns the ledger of [`create_ledger`] with the files of format `version`.
fn create_earlier_ledger(version: u8, options: &LedgerOptions, is_closed: bool) -> TempDir {
    let directory = create_ledger(options, is_closed);
    let read_file = |name| fs::read(directory.path().join(name)).unwrap();
    let write_file = |name, bytes: &[u8]| fs::write(directory.path().join(name), bytes).unwrap();
    let (manifest, certificates) = (read_file("manifest"), read_file("certificates"));
    let (_, durable_bytes, .., head, mut tails) =
        Statement::deserialize(&mut &manifest[STATEMENT_OFFSET..]).unwrap();
    write_file("durable-length", &encode_record(&encode(&durable_bytes.unwrap()), 0));

    let record_bytes = find_record_bytes(&certificates).unwrap();
    let records = (0..2).flat_map(|index| {
        let mut content = Vec::deserialize(&mut &manifest[index * SLOT_BYTES..]).unwrap();
        // A sync has emptied the slot.
        if content.is_empty() {
            content = encode(head.as_ref().unwrap());
        }
        content.resize(record_bytes - CHECKSUM_BYTES, 0);
        encode_record(&content, index as u32)
    });
    write_file("head", &Vec::from_iter(records));

    // Format 2 copies the last sector of `certificates`, and format 3 its last record.
    let length = certificates.len();
    let offset = if version == 2 { length - length % SECTOR_BYTES } else { length - record_bytes };
    tails.retain(|(path, ..)| path != "certificates");
    tails.push(("certificates".to_owned(), offset as u64, certificates[offset..].to_vec()));
    if version > 1 {
        let mut content = encode(&tails);
        options.key.derive_key(TAIL_COPY_KEY_DOMAIN, &()).append_mac(&mut content, 0, 0);
        write_file("tail-copy", &content);
    }

    let format = read_file("format");
    let mut content = format[..FIRST_FORMAT_BYTES].to_vec();
    content[7] = version;
    if version > 1 {
        content.extend(&format[format.len() - CHECKSUM_BYTES - MAC_BYTES..][..MAC_BYTES]);
    }
    write_file("format", &encode_record(&content, 0));
    fs::remove_file(directory.path().join("manifest")).unwrap();

    let control = copy_directory(directory.path());
    let ledger = open_ledger(control.path(), build_idle_options(options.clone()));
    assert_eq!(ledger.get_chain_state().header.height, Height(STORED_BLOCK_COUNT));
    assert_eq!(ledger.get_reader().get_damage_log().take_record(), None);
    directory
}

/// Runs `check` for each edit of a file that differs from format 4, and of the last certificate.
fn check_earlier_files(original: &Path, source: &TestLedger, check: impl Fn(&Path) + Sync) {
    let certificates = fs::read(original.join("certificates")).unwrap();
    let last_record =
        certificates.len() - find_record_bytes(&certificates).unwrap()..certificates.len();
    let mut edits = list_edits(original, source);
    edits.retain(|(edit, _)| match edit.name.to_str().unwrap() {
        "certificates" => last_record.contains(&edit.offsets.start),
        name => ["format", "head", "durable-length", "tail-copy"].contains(&name),
    });
    check_edits(original, &edits, check);
}

fn check_start(version: u8) {
    let source = create_source();
    for is_closed in [false, true] {
        let original = create_earlier_ledger(version, &build_options(), is_closed);
        check_earlier_files(original.path(), &source, |it| assert_validator_repairs(it, &source));
    }
}

fn check_backup(version: u8) {
    let options = LedgerOptions { key: StorageKey::PUBLIC, ..build_copy_options() };
    let (original, source) = (create_earlier_ledger(version, &options, true), create_source());
    check_earlier_files(original.path(), &source, |directory| {
        // An extension takes the end of a backup that it finds usable for complete.
        let complete_copy = copy_directory(directory);
        let options =
            LedgerOptions { is_complete_copy: true, ..build_idle_options(build_copy_options()) };
        drop(Ledger::open(complete_copy.path(), CONSORTIUM.committee.clone(), options));
        for directory in [directory, complete_copy.path()] {
            assert_backup_is_refused_or_true(directory, &source, STORED_BLOCK_COUNT);
        }
    });
}

#[test]
fn start_repairs_every_edited_field_of_format_1() {
    check_start(1);
}

#[test]
fn start_repairs_every_edited_field_of_format_2() {
    check_start(2);
}

#[test]
fn start_repairs_every_edited_field_of_format_3() {
    check_start(3);
}

#[test]
fn restore_and_extension_refuse_or_pass_every_edited_field_of_formats_1_to_3() {
    (1..=3).for_each(check_backup);
}
