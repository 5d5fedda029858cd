//! Every field of the files that a start, a backup or a restore reads, edited without the secret and
//! with its checksum recomputed. The result is a repair or a refusal, and no file outside is accessed.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use itertools::{Itertools, iproduct};
use kiravale_ledger::{
    Ledger, LedgerEnd, LedgerOptions, LedgerSource, MAC_BYTES, PlannedReopening, ScanError,
    StorageKey,
};
use kiravale_types::Height;
use kiravale_types::encoding::encode;
use rayon::prelude::*;
use tempfile::TempDir;

use crate::file_editor::{
    find_record_bytes, has_access_time, list_stored_files, overwrite_bytes, reset_access_time,
};
use crate::repair::{Peer, catch_up, repair_ledger, scan_directory};
use crate::support::*;

pub const STORED_BLOCK_COUNT: u64 = 30;
pub const STATEMENT_OFFSET: usize = 2 * SLOT_BYTES;
pub const CHECKSUM_BYTES: usize = 4;
pub const TAIL_COPY_KEY_DOMAIN: &str = "kiravale/tail-copy/v2";
const MAX_START_COUNT: usize = 4;
const OUTSIDE_CONTENT: &[u8] = b"the content of a file outside the ledger directory";

/// Replaces `offsets` of the file `name`.
#[derive(Debug, Clone)]
pub struct FieldEdit {
    pub name: PathBuf,
    pub offsets: Range<usize>,
    pub bytes: Vec<u8>,
}

/// A further edit, which removes what would refute a [`FieldEdit`] or makes it plausible.
#[derive(Debug, Clone, Copy)]
pub enum SecondEdit {
    None,
    RemoveManifest,
    /// The files that formats 1 to 3 have instead of the manifest.
    RemoveEarlierFiles,
    EmptyCertificates,
    AddDistantSegment,
}

/// Walks the fields of one file in order, and collects their edits.
struct FieldCursor<'a> {
    name: &'a Path,
    content: &'a [u8],
    offset: usize,
    edits: Vec<FieldEdit>,
    /// Those of the stream offsets, which no vote covers.
    offset_edits: Vec<FieldEdit>,
}

impl FieldCursor<'_> {
    fn build_edits(&mut self, length: usize, values: Vec<Vec<u8>>) -> Vec<FieldEdit> {
        let offsets = self.offset..self.offset + length;
        self.offset += length;
        let values = values.into_iter().unique().filter(|it| *it != self.content[offsets.clone()]);
        values
            .map(|bytes| FieldEdit { name: self.name.into(), offsets: offsets.clone(), bytes })
            .collect()
    }

    fn peek_integer(&self, length: usize) -> u64 {
        let bytes = self.content[self.offset..][..length].iter().rev();
        bytes.fold(0, |value, &byte| value << 8 | u64::from(byte))
    }

    fn edit_integer(&mut self, length: usize) -> u64 {
        let value = self.peek_integer(length);
        let values = [0, 1, value.wrapping_sub(1), value.wrapping_add(1), 1 << 40, u64::MAX];
        let edits =
            self.build_edits(length, values.map(|it| it.to_le_bytes()[..length].to_vec()).into());
        self.edits.extend(edits);
        value
    }

    fn edit_stream_offset(&mut self) {
        let edit_count = self.edits.len();
        self.edit_integer(8);
        self.offset_edits.extend_from_slice(&self.edits[edit_count..]);
    }

    /// Sets the bytes up to `end` to their maximum, `step` at a time.
    fn edit_bytes(&mut self, end: usize, step: usize) {
        while self.offset < end {
            let length = step.min(end - self.offset);
            let edits = self.build_edits(length, vec![vec![u8::MAX; length]]);
            self.edits.extend(edits);
        }
    }

    fn edit_certificate(&mut self, head_bytes: usize) {
        self.edit_stream_offset();
        self.edit_bytes(self.offset + head_bytes, 32);
    }

    fn edit_manifest(&mut self, head_bytes: usize) {
        for offset in [0, SLOT_BYTES] {
            self.offset = offset;
            if self.edit_integer(4) > 0 {
                self.edit_certificate(head_bytes);
            }
        }
        self.offset = STATEMENT_OFFSET;
        // The state, and the tag of `durable_bytes`.
        (0..2).for_each(|_| _ = self.edit_integer(1));
        self.edit_stream_offset();
        self.edit_bytes(self.offset + 32, 32);
        // The segment length, and the tag of the head.
        [8, 1].into_iter().for_each(|length| _ = self.edit_integer(length));
        self.edit_certificate(head_bytes);
        self.edit_tails(None);
        assert_eq!(self.offset + MAC_BYTES + CHECKSUM_BYTES, self.content.len());
    }

    /// With `head_bytes`, a tail of `certificates` starts with a record, whose fields are edited too.
    fn edit_tails(&mut self, head_bytes: Option<usize>) {
        for _ in 0..self.edit_integer(4) {
            let is_certificate = self.content[self.offset..].starts_with(&encode(&"certificates"));
            let paths = ["../outside", "index/../../outside", "format", "certificates"];
            let edits = self
                .build_edits(4 + self.peek_integer(4) as usize, paths.map(|it| encode(&it)).into());
            self.edits.extend(edits);
            self.edit_integer(8);
            let end = self.edit_integer(4) as usize + self.offset;
            if let Some(head_bytes) = head_bytes.filter(|_| is_certificate) {
                self.edit_certificate(head_bytes);
            }
            self.edit_bytes(end, 2048);
        }
    }

    fn edit_certificates(&mut self, head_bytes: usize) {
        let (record_bytes, length) = (find_record_bytes(self.content).unwrap(), self.content.len());
        for offset in (0..length).step_by(record_bytes) {
            self.offset = offset;
            self.edit_certificate(head_bytes);
            for stream_offset in [1, 5000, 1_u64 << 40] {
                let mut bytes = self.content[offset..][..record_bytes].to_vec();
                bytes[..8].copy_from_slice(&stream_offset.to_le_bytes());
                let edit = FieldEdit { name: self.name.into(), offsets: length..length, bytes };
                self.edits.push(edit.clone());
                self.offset_edits.push(edit);
            }
        }
    }
}

impl FieldEdit {
    /// Also recomputes the MACs that have the public key.
    fn edit_file(&self, directory: &Path) {
        let path = directory.join(&self.name);
        let Ok(mut content) = fs::read(&path) else { return };
        let (start, record_bytes) = (self.offsets.start, find_record_bytes(&content));
        let replace_mac = |content: &mut Vec<u8>, start, domain| {
            content.truncate(content.len() - MAC_BYTES);
            StorageKey::PUBLIC.derive_key(domain, &()).append_mac(content, start, 0);
        };
        content.splice(self.offsets.clone(), self.bytes.iter().copied());
        match self.name.to_str().unwrap() {
            "manifest" if start < STATEMENT_OFFSET => {
                fs::write(&path, content).unwrap();
                // A wrong length leaves no place for a checksum.
                if !start.is_multiple_of(SLOT_BYTES) {
                    edit_head_slot(directory, start / SLOT_BYTES, true, |_| {});
                }
                return;
            }
            "manifest" => {
                content.truncate(content.len() - CHECKSUM_BYTES);
                replace_mac(&mut content, STATEMENT_OFFSET, "kiravale/ledger-manifest/v4");
                content.extend(crc32fast::hash(&content[STATEMENT_OFFSET..]).to_le_bytes());
            }
            "tail-copy" => replace_mac(&mut content, 0, TAIL_COPY_KEY_DOMAIN),
            "index/checkpoint" => replace_mac(&mut content, 0, "kiravale/ledger-checkpoint/v4"),
            _ => {
                if let Some(length) = record_bytes {
                    let record = &mut content[start / length * length..][..length];
                    let (fields, checksum) = record.split_last_chunk_mut().unwrap();
                    *checksum = (crc32fast::hash(fields) ^ (start / length) as u32).to_le_bytes();
                }
            }
        }
        fs::write(path, content).unwrap();
    }
}

impl SecondEdit {
    fn edit_directory(self, directory: &Path) {
        match self {
            Self::None => {}
            Self::RemoveManifest => fs::remove_file(directory.join("manifest")).unwrap(),
            Self::RemoveEarlierFiles => ["head", "durable-length", "tail-copy"]
                .into_iter()
                .for_each(|name| _ = fs::remove_file(directory.join(name))),
            Self::EmptyCertificates => fs::write(directory.join("certificates"), "").unwrap(),
            Self::AddDistantSegment => {
                fs::write(get_segment_path(directory, 1 << 30), "x").unwrap()
            }
        }
    }
}

/// Returns the edits of every file of `directory`, each with its second edits.
pub fn list_edits(directory: &Path, source: &TestLedger) -> Vec<(FieldEdit, Vec<SecondEdit>)> {
    let (head_bytes, mut edits) = (encode(&source.ledger.get_head().unwrap()).len(), Vec::new());
    let version = fs::read(directory.join("format")).unwrap()[7];
    for name in &list_stored_files(directory) {
        let content = &fs::read(directory.join(name)).unwrap();
        let mut cursor =
            FieldCursor { name, content, offset: 0, edits: Vec::new(), offset_edits: Vec::new() };
        match name.to_str().unwrap() {
            "manifest" => cursor.edit_manifest(head_bytes),
            "certificates" | "retained-certificates" | "head" => {
                cursor.edit_certificates(head_bytes)
            }
            "durable-length" => cursor.edit_stream_offset(),
            "tail-copy" => {
                cursor.edit_tails((version == 3).then_some(head_bytes));
                assert_eq!(cursor.offset + MAC_BYTES, content.len());
            }
            "format" => {
                cursor.edit_bytes(7, 7);
                cursor.edit_integer(1);
                cursor.edit_bytes(40, 32);
                // The segment length, the protocol and the key id.
                let lengths: &[_] = match version {
                    1 => &[8],
                    2..=4 => &[8, 8],
                    _ => &[8, 2, 8],
                };
                lengths.iter().for_each(|&length| _ = cursor.edit_integer(length));
                assert_eq!(cursor.offset + CHECKSUM_BYTES, content.len());
            }
            "index/checkpoint" => cursor.edit_bytes(content.len() - MAC_BYTES, 8),
            // `edited_records.rs` edits the other records.
            "segments/00000000.segment" => cursor.edit_bytes(400, 8),
            _ => cursor.edit_bytes(content.len().min(32), 8),
        }
        edits.extend(cursor.edits.into_iter().map(|edit| (edit, vec![SecondEdit::None])));
        let hiding_edit = match name.to_str().unwrap() {
            "manifest" | "head" | "durable-length" | "tail-copy" => SecondEdit::EmptyCertificates,
            _ if version < 4 => SecondEdit::RemoveEarlierFiles,
            _ => SecondEdit::RemoveManifest,
        };
        let second_edits = [vec![hiding_edit], vec![hiding_edit, SecondEdit::AddDistantSegment]];
        edits.extend(iproduct!(cursor.offset_edits, second_edits));
    }
    edits
}

/// Runs `check` on a copy of `original` for each edit.
fn check_every_edit(original: &Path, source: &TestLedger, check: impl Fn(&Path) + Sync) {
    check_edits(original, &list_edits(original, source), check);
}

pub fn check_edits(
    original: &Path,
    edits: &[(FieldEdit, Vec<SecondEdit>)],
    check: impl Fn(&Path) + Sync,
) {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(4).build().unwrap();
    let run_case = |(edit, second_edits): &(FieldEdit, Vec<SecondEdit>)| {
        let root = create_directory();
        let [directory, outside_path] = ["ledger", "outside"].map(|name| root.path().join(name));
        fs::rename(copy_directory(original).path(), &directory).unwrap();
        let outside_content = OUTSIDE_CONTENT.repeat(1000);
        fs::write(&outside_path, &outside_content).unwrap();
        edit.edit_file(&directory);
        second_edits.iter().for_each(|it| it.edit_directory(&directory));
        reset_access_time(&outside_path);
        check(&directory);
        assert!(!has_access_time(&outside_path), "{outside_path:?} was read");
        assert!(fs::read(outside_path).unwrap() == outside_content);
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 2);
    };
    let find_failure = |case: &(FieldEdit, Vec<SecondEdit>)| {
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| run_case(case)));
        let (FieldEdit { name, offsets, bytes }, second_edits) = case;
        let bytes = &bytes[..bytes.len().min(8)];
        result.err().map(|_| format!("{name:?} at {offsets:?}: {bytes:?}, {second_edits:?}"))
    };
    let failures: Vec<_> = pool.install(|| edits.par_iter().filter_map(find_failure).collect());
    assert!(
        failures.is_empty(),
        "of {} edits, these failed:\n{}",
        edits.len(),
        failures.join("\n")
    );
}

/// No checkpoint is due, so that every run has the same files.
pub fn build_idle_options(options: LedgerOptions) -> LedgerOptions {
    LedgerOptions { checkpoint_interval_bytes: 1 << 20, ..options }
}

pub fn build_copy_options() -> LedgerOptions {
    LedgerOptions { is_copy: true, ..build_options() }
}

/// Returns a ledger with a checkpoint, and with several certificates after that.
pub fn create_ledger(options: &LedgerOptions, is_closed: bool) -> TempDir {
    let (directory, _) =
        TestLedger::with_options(STORED_BLOCK_COUNT / 2, options.clone()).close_ledger();
    let mut ledger = open_ledger(directory.path(), build_idle_options(options.clone()));
    ledger.get_syncer().confirm_height(Height(0));
    commit_blocks(&mut ledger, STORED_BLOCK_COUNT / 2 - 1);
    ledger.get_syncer().sync().unwrap();
    commit_blocks(&mut ledger, 1);
    if is_closed {
        ledger.close().unwrap();
    }
    copy_directory(directory.path())
}

pub fn create_source() -> TestLedger {
    let source =
        TestLedger::with_options(STORED_BLOCK_COUNT + 2, build_idle_options(build_options()));
    source.ledger.get_syncer().confirm_height(Height(0));
    source.ledger.get_syncer().sync().unwrap();
    source
}

/// Starts, watches, catches up and checks as a validator does. Returns whether it would sign a Match.
fn run_validator(ledger: &mut Ledger, source: &TestLedger) -> bool {
    let mut checker = ledger.get_reader().create_checker(Peer::new(source));
    // The scrubber may run before catch-up, and then must not restart the validator for ever.
    if let Err(error) = checker.check_changes().and_then(|()| checker.check_changes()) {
        let is_planned = |it| PlannedReopening::find_cause(it).is_some();
        assert!(matches!(&error, ScanError::Io(it) if is_planned(it)), "{error}");
        return false;
    }
    catch_up(ledger, source);
    ledger.get_syncer().confirm_height(Height(0));
    (0..4).find_map(|_| checker.check_ledger(None).transpose()).expect("no check passes").is_ok()
}

pub fn assert_validator_repairs(directory: &Path, source: &TestLedger) {
    let mut ledgers = (0..MAX_START_COUNT).map(|_| {
        Ledger::open(directory, CONSORTIUM.committee.clone(), build_idle_options(build_options()))
    });
    let ledger = loop {
        let mut ledger = match ledgers.next().expect("the validator restarts for ever") {
            // The format file names a later version.
            Err(error) if error.kind() == std::io::ErrorKind::Unsupported => return,
            ledger => ledger.unwrap(),
        };
        if run_validator(&mut ledger, source) {
            break ledger;
        }
    };
    assert_eq!(ledger.get_head().unwrap().header, source.ledger.get_head().unwrap().header);
    ledger.close().unwrap();
    assert_eq!(open_source(directory).get_end(), LedgerEnd::Closed);
    assert_scan_is_complete(directory);
    assert!(read_stream(directory) == read_stream(source.directory.path()));
}

fn assert_scan_is_complete(directory: &Path) {
    let mut scanner = open_source(directory).scan_blocks().unwrap();
    scanner.try_for_each(|block| block.map(drop)).unwrap();
    assert_eq!(scanner.get_certificate_gaps(), []);
}

/// Copies `source` as `backup` and `restore` do, and returns the height of the copy.
fn copy_ledger(source: &Path, directory: &Path) -> Result<Height, ScanError> {
    let source = LedgerSource::open(source, CONSORTIUM.committee.clone())?;
    let options = build_idle_options(build_copy_options());
    let mut ledger = Ledger::open(directory, CONSORTIUM.committee.clone(), options)?;
    ledger.copy_blocks(&source, |_| {})?;
    ledger.scan_stored_blocks(0)?.try_for_each(|block| block.map(drop))?;
    Ok(ledger.get_chain_state().header.height)
}

/// Restores and then extends the backup in `directory`, which had `block_count` blocks of `source`.
pub fn assert_backup_is_refused_or_true(directory: &Path, source: &TestLedger, block_count: u64) {
    let (stream, restored) = (read_stream(source.directory.path()), create_directory());
    if let Ok(height) = copy_ledger(directory, restored.path()) {
        assert!(stream.starts_with(&read_stream(restored.path())));
        let is_end_known = open_source(directory).get_end() == LedgerEnd::Closed;
        assert!(!is_end_known || height == Height(block_count));
    }
    if copy_ledger(source.directory.path(), directory).is_ok() {
        scan_directory(directory).unwrap();
        assert!(read_stream(directory) == stream);
    }
}

#[test]
fn start_repairs_every_edited_field_of_the_retained_certificates() {
    let (original, source) = (create_ledger(&build_options(), true), create_source());
    let (original, segment_path) = (original.path(), get_segment_path(original.path(), 1));
    let segment = fs::read(&segment_path).unwrap();
    fs::remove_file(&segment_path)
        .and_then(|()| fs::remove_dir_all(original.join("index")))
        .unwrap();
    drop(open_ledger(original, build_idle_options(build_options())));
    // The segment stays lost, or returns.
    for content in [None, Some(segment)] {
        content.inspect(|it| fs::write(&segment_path, it).unwrap());
        let mut edits = list_edits(original, &source);
        edits.retain(|(edit, _)| edit.name == Path::new("retained-certificates"));
        assert!(!edits.is_empty());
        check_edits(original, &edits, |it| assert_validator_repairs(it, &source));
    }
}

#[test]
fn start_after_a_stop_repairs_every_edited_field() {
    let (original, source) = (create_ledger(&build_options(), true), create_source());
    check_every_edit(original.path(), &source, |it| assert_validator_repairs(it, &source));
}

#[test]
fn start_after_a_kill_repairs_every_edited_field() {
    let (original, source) = (create_ledger(&build_options(), false), create_source());
    check_every_edit(original.path(), &source, |it| assert_validator_repairs(it, &source));
}

#[test]
fn restore_and_extension_of_a_backup_refuse_or_pass_every_edited_field() {
    let source = create_source();
    let check_backup =
        |it: &Path| assert_backup_is_refused_or_true(it, &source, STORED_BLOCK_COUNT);
    // The backups of earlier releases have the public key.
    for key in [build_options().key, StorageKey::PUBLIC] {
        let original = create_ledger(&LedgerOptions { key, ..build_copy_options() }, true);
        check_every_edit(original.path(), &source, check_backup);
    }
}

#[test]
fn start_authenticates_no_length_from_the_files_of_an_earlier_format() {
    let source = create_source();
    for second_edit in [SecondEdit::None, SecondEdit::AddDistantSegment] {
        let directory = create_ledger(&build_options(), true);
        let (directory, length) = (directory.path(), (1_u64 << 40).to_le_bytes());
        FieldEdit { name: "format".into(), offsets: 7..8, bytes: vec![3] }.edit_file(directory);
        let content = [&length[..], &crc32fast::hash(&length).to_le_bytes()].concat();
        fs::write(directory.join("durable-length"), content).unwrap();
        second_edit.edit_directory(directory);
        assert_validator_repairs(directory, &source);
    }
}

#[test]
fn open_ledger_drops_the_false_offset_of_a_later_certificate() {
    let (directory, source) = (create_ledger(&build_options(), true), create_source());
    let ledger = open_ledger(directory.path(), build_idle_options(build_options()));
    let path = directory.path().join("certificates");
    let mut content = fs::read(&path).unwrap();
    let (offset, record_bytes) = (content.len(), find_record_bytes(&content).unwrap());
    content.resize(offset + record_bytes, 0);
    overwrite_bytes(
        &mut content,
        offset,
        &encode(&(1_u64 << 40, source.ledger.get_head().unwrap())),
    );
    fs::write(path, content).unwrap();
    ledger.get_reader().check_ledger().unwrap_err();
    drop(ledger);
    assert_validator_repairs(directory.path(), &source);
}

#[test]
fn open_ledger_removes_a_stray_segment() {
    for (distance, content) in iproduct!([1, 5], ["", "not a block"]) {
        let source = create_source();
        let (directory, reader) = (source.directory.path(), source.ledger.get_reader());
        let mut checker = reader.create_checker(Peer::new(&source));
        let path = get_segment_path(directory, reader.get_byte_count() / SEGMENT_BYTES + distance);
        fs::write(&path, content).unwrap();
        checker.check_changes().unwrap();
        assert!(reader.is_full_check_due());
        assert_eq!(checker.check_ledger(None).unwrap(), None);
        let names = list_files(&directory.join("discarded"));
        assert_eq!(
            fs::read(directory.join("discarded").join(&names[0])).unwrap(),
            content.as_bytes()
        );
        assert!(!path.exists() && reader.get_damage_log().take_record().is_some());
        assert_eq!(open_source(directory).get_end(), LedgerEnd::Running);
        reader.check_ledger().unwrap();
    }
}

#[test]
fn ledger_fetches_the_certificates_that_a_peers_denser_file_displaces() {
    let options = build_idle_options(build_options());
    for (later_block_count, is_reopened) in iproduct!([0, 10], [false, true]) {
        let (mut peer, mut test) = (
            TestLedger::with_options(0, options.clone()),
            TestLedger::with_options(100, options.clone()),
        );
        for _ in 0..100 {
            peer.commit_blocks(1);
            peer.ledger.get_syncer().sync().unwrap();
        }
        test.ledger.get_syncer().sync().unwrap();
        let [peer_path, path] = [&peer, &test].map(|it| it.directory.path().join("certificates"));
        fs::copy(peer_path, path).unwrap();
        if is_reopened {
            let (directory, blocks) = test.close_ledger();
            test = TestLedger {
                ledger: open_ledger(directory.path(), options.clone()),
                directory,
                blocks,
            };
        }
        [&mut peer, &mut test].into_iter().for_each(|it| it.commit_blocks(later_block_count));
        repair_ledger(&test.ledger, &peer);
        assert_scan_is_complete(test.directory.path());
        let reader = test.ledger.get_reader();
        for offset in (0..reader.get_byte_count()).step_by(1000) {
            let byte_count =
                reader.export_range(offset, 1).unwrap().unwrap().get_header().byte_count;
            assert!(byte_count < 4 * options.certificate_interval_bytes, "{offset}: {byte_count}");
        }
    }
}
