//! Edits with and without recomputed hashes, and their repair from another ledger (T3).

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use kiravale_ledger::{
    CheckHandler, Damage, EditKind, HistoryEdit, Ledger, LedgerScanner, ScanError, VerifiedHeader,
    VerifiedRange, edit_history,
};
use kiravale_types::Position;

use crate::support::*;

const BLOCK_COUNT: u64 = 120;

pub struct Peer<'a> {
    source: &'a TestLedger,
    fetched_bytes: u64,
}

impl<'a> Peer<'a> {
    pub fn new(source: &'a TestLedger) -> Self {
        Self { source, fetched_bytes: 0 }
    }
}

impl CheckHandler for Peer<'_> {
    fn handle_progress(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn fetch_range(&mut self, Damage { offsets, .. }: &Damage) -> Result<VerifiedRange, ScanError> {
        let range = fetch_range(self.source, offsets.start, offsets.end - offsets.start);
        self.fetched_bytes += range.get_offsets().count() as u64;
        Ok(range)
    }

    fn fetch_header(
        &mut self,
        Damage { offsets, .. }: &Damage,
    ) -> Result<Arc<VerifiedHeader>, ScanError> {
        let reader = self.source.ledger.get_reader();
        let range = reader.export_range(offsets.start, offsets.end - offsets.start)?.unwrap();
        self.fetched_bytes += borsh::object_length(&range.get_header().heads)? as u64;
        Ok(range.into())
    }
}

/// Checks and repairs until a check finds nothing, and returns the number of bytes fetched.
pub fn repair_ledger(ledger: &Ledger, source: &TestLedger) -> u64 {
    let mut checker = ledger.get_reader().create_checker(Peer::new(source));
    assert!((0..3).any(|_| checker.check_ledger(None).unwrap().is_some()));
    checker.get_handler().fetched_bytes
}

fn list_edits() -> impl Iterator<Item = HistoryEdit> {
    use EditKind::{DeleteRecords, ModifyPayload, SwapRecords, TruncateSuffix};
    let kinds = [ModifyPayload, SwapRecords, DeleteRecords, TruncateSuffix].into_iter();
    let sizes = [(1, 0.0), (3, 0.3), (40, 0.5), (1, 1.0)];
    kinds.flat_map(move |kind| sizes.map(|size| (kind, size))).flat_map(|(kind, size)| {
        let (record_count, index_fraction) = size;
        [false, true].map(|recomputes_hashes| HistoryEdit {
            kind,
            record_count,
            index_fraction,
            recomputes_hashes,
        })
    })
}

fn apply_edit(directory: &Path, edit: &HistoryEdit) -> Position {
    edit_history(directory, &CONSORTIUM.committee, edit).unwrap().start
}

pub fn scan_directory(directory: &Path) -> Result<(), ScanError> {
    LedgerScanner::open(directory, CONSORTIUM.committee.clone())?.try_for_each(|it| it.map(drop))
}

/// Returns a ledger with no checkpoint or merge in progress, that has passed a full check.
fn create_settled_ledger() -> TestLedger {
    let test = TestLedger::new(BLOCK_COUNT).reopen_ledger();
    test.ledger.get_reader().check_ledger().unwrap();
    test
}

/// Every read must fail or be right.
pub fn assert_no_wrong_answer(ledger: &Ledger, source: &TestLedger) {
    let (reader, Some(head)) = (ledger.get_reader(), ledger.get_head()) else { return };
    let entries = source.blocks.iter().flat_map(|block| block.iter_entries());
    for entry in entries.take(head.header.entry_count as usize) {
        let key = entry.request.get_key();
        let results =
            [reader.read_certificate(entry.position, &head), reader.read_outcome(&key, &head)];
        for certificate in results.into_iter().flatten() {
            assert_eq!(certificate.unwrap().entry, entry);
        }
    }
}

pub fn catch_up(ledger: &mut Ledger, source: &TestLedger) {
    while let Some(range) = download_range(source, ledger.get_reader().get_byte_count(), 5000) {
        ledger.import_range(verify_range(range).unwrap()).unwrap();
    }
}

/// Reopens and catches up as a validator would, and compares everything with `source`.
fn assert_recovery(mut test: TestLedger, source: &TestLedger, edit: &HistoryEdit) {
    for _ in 0..2 {
        test = test.reopen_ledger();
        assert_no_wrong_answer(&test.ledger, source);
        catch_up(&mut test.ledger, source);
        // A damaged request index fails the check, and the next open rebuilds it.
        let mut checker = test.ledger.get_reader().create_checker(Peer::new(source));
        _ = checker.check_ledger(None).and_then(|_| checker.check_ledger(None));
    }
    assert_eq!(repair_ledger(&test.ledger, source), 0, "{edit:?}");
    assert_contents(&test.ledger, &source.blocks);
    let (directory, _) = test.close_ledger();
    assert!(read_stream(directory.path()) == read_stream(source.directory.path()), "{edit:?}");
    scan_directory(directory.path()).unwrap();
}

#[test]
fn every_edit_of_a_running_ledger_is_found_and_repaired_in_place() {
    let source = TestLedger::new(BLOCK_COUNT + 5);
    for edit in list_edits() {
        let mut test = create_settled_ledger();
        apply_edit(test.directory.path(), &edit);
        let reader = test.ledger.get_reader();
        let mut checker = reader.create_checker(Peer::new(&source));
        checker.check_changes().unwrap();
        assert!(checker.get_handler().fetched_bytes > 0, "{edit:?}");
        let stream = read_stream(test.directory.path());
        assert!(read_stream(source.directory.path()).starts_with(&stream), "{edit:?}");
        assert_eq!(stream.len() as u64, reader.get_byte_count(), "{edit:?}");
        assert_no_wrong_answer(&test.ledger, &source);
        test.ledger.get_syncer().sync().ok();
        let height = test.ledger.get_chain_state().header.height;
        test = test.reopen_ledger();
        assert_eq!(test.ledger.get_chain_state().header.height, height, "{edit:?}");
        assert_recovery(test, &source, &edit);
    }
}

#[test]
fn every_edit_of_a_stopped_ledger_is_reported_offline_and_recovered() {
    let source = TestLedger::new(BLOCK_COUNT);
    for edit in list_edits() {
        let (directory, blocks) = create_settled_ledger().close_ledger();
        let position = apply_edit(directory.path(), &edit);
        let Err(ScanError::Corrupt(corruption)) = scan_directory(directory.path()) else {
            panic!("the scanner accepted {edit:?}");
        };
        let max_distance = if edit.kind == EditKind::ModifyPayload { 0 } else { 16 };
        let distance = position.0.checked_sub(corruption.position.0);
        assert!(distance.is_some_and(|it| it <= max_distance), "{edit:?}: {corruption}");
        let ledger = open_ledger(directory.path(), build_options());
        let record = ledger.get_reader().get_damage_log().take_record();
        let is_restored = record.iter().flat_map(|it| &it.files).any(|it| it.ends_with(".segment"));
        let is_reported = is_restored || ledger.get_lost_positions().is_some();
        assert!(is_reported || ledger.get_reader().check_ledger().is_err(), "{edit:?}");
        assert_recovery(TestLedger { ledger, directory, blocks }, &source, &edit);
    }
}

#[test]
fn repair_fetches_only_the_damaged_range_and_keeps_the_damaged_bytes() {
    let (source, test) = (TestLedger::new(BLOCK_COUNT), create_settled_ledger());
    let (directory, offset) = (test.directory.path(), 5 * SEGMENT_BYTES + 7);
    let snapshot = directory.join("snapshot");
    flip_stream_byte(directory, offset);
    fs::hard_link(get_segment_path(directory, 5), &snapshot).unwrap();
    let damaged_byte = read_stream(directory)[offset as usize];
    assert!((1..2 * SEGMENT_BYTES).contains(&repair_ledger(&test.ledger, &source)));
    assert_contents(&test.ledger, &source.blocks);
    let kept_paths = list_files(&directory.join("discarded"));
    let [kept_path] = &kept_paths[..] else { panic!("expected one file: {kept_paths:?}") };
    assert!(kept_path.to_str().unwrap().ends_with("00000005.segment-from-7"));
    assert_eq!(fs::read(directory.join("discarded").join(kept_path)).unwrap(), [damaged_byte]);
    assert_eq!(fs::read(snapshot).unwrap()[7], damaged_byte);
}

#[test]
fn edit_of_unsynced_blocks_is_not_taken_for_a_power_loss() {
    let (directory, _) = TestLedger::new(3).close_ledger();
    let edit = HistoryEdit { index_fraction: 0.5, ..list_edits().next().unwrap() };
    let position = apply_edit(directory.path(), &edit);
    let lost_positions = open_ledger(directory.path(), build_options()).get_lost_positions();
    assert!(lost_positions.unwrap().contains(&position));
}

#[test]
fn commits_continue_after_the_open_segment_is_deleted() {
    let (source, mut test) = (TestLedger::new(BLOCK_COUNT + 20), create_settled_ledger());
    let index = test.ledger.get_reader().get_byte_count() / SEGMENT_BYTES;
    fs::remove_file(get_segment_path(test.directory.path(), index)).unwrap();
    test.commit_blocks(20);
    assert!(repair_ledger(&test.ledger, &source) > 0);
    assert_eq!(read_stream(test.directory.path()), read_stream(source.directory.path()));
}

#[test]
fn own_appends_are_not_taken_for_changes() {
    let mut test = TestLedger::new(0);
    let mut checker = test.ledger.get_reader().create_checker(ProgressCounter(0));
    for _ in 0..20 {
        test.commit_blocks(3);
        checker.check_changes().unwrap();
    }
    assert_eq!(checker.get_handler().0, 0);
    assert!(!test.ledger.get_reader().is_full_check_due());
}

pub struct ProgressCounter(pub u64);

impl CheckHandler for ProgressCounter {
    fn handle_progress(&mut self, byte_count: u64) -> io::Result<()> {
        self.0 += byte_count;
        Ok(())
    }

    fn fetch_range(&mut self, damage: &Damage) -> Result<VerifiedRange, ScanError> {
        Err(damage.corruption.clone().into())
    }
}

/// The editor deletes one key from the request index, and leaves the blocks as they are.
#[test]
fn index_without_a_key_never_reports_it_absent() {
    let source = TestLedger::new(BLOCK_COUNT);
    for is_stopped in [false, true] {
        let mut test = create_settled_ledger();
        let (reader, head) = (test.ledger.get_reader(), test.ledger.get_head().unwrap());
        let absent_key = sign_request_at(u64::MAX).get_key();
        assert_eq!(reader.read_outcome(&absent_key, &head).unwrap(), None);

        let key = sign_request_at(9).get_key();
        replace_index_key(test.directory.path(), &key.request_id.0);
        if is_stopped {
            test = test.reopen_ledger();
        }
        let reader = test.ledger.get_reader();
        assert!(reader.find_request(&key, &head.header).is_err());
        assert!(reader.read_outcome(&key, &head).is_err());
        assert!(reader.check_ledger().is_err());
        test = test.reopen_ledger();
        let certificate = test.ledger.get_reader().read_outcome(&key, &head).unwrap();
        assert_eq!(certificate.unwrap().entry.position, Position(9));
        assert_no_wrong_answer(&test.ledger, &source);
    }
}

/// Zeroes `request_id` in its page.
fn replace_index_key(directory: &Path, request_id: &[u8]) {
    let paths = list_files(directory).into_iter().map(|path| directory.join(path));
    for path in paths.filter(|path| path.extension() == Some("keys".as_ref())) {
        let mut bytes = fs::read(&path).unwrap();
        let Some(offset) = bytes.windows(16).position(|it| it == request_id) else { continue };
        bytes[offset..offset + 16].fill(0);
        fs::write(path, bytes).unwrap();
    }
}
