//! The trade index against a linear search.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kiravale_ledger::{StorageKey, TradeIndex};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{Digest, Entry, Height, Position, RequestContent, SecretKey, Timestamp};

use crate::repair::Peer;
use crate::support::{TestLedger, copy_directory, create_directory, flip_byte, list_files};

const LEDGER_ID: Digest = Digest([1; 32]);
const ENTRY_COUNT: u64 = 9000;

/// Trade `k` has about one entry in 2^(k + 1).
fn get_trade_number(position: u64) -> u32 {
    (position * 7919 % 10_007).trailing_ones()
}

fn open_index(directory: &Path) -> Arc<TradeIndex> {
    TradeIndex::open(directory, StorageKey::new(&SecretKey::from_seed([1; 32]), &LEDGER_ID), 64)
        .unwrap()
        .into()
}

fn passes_check(index: &Arc<TradeIndex>) -> bool {
    let test = TestLedger::new(0);
    let checker = test.ledger.get_reader().create_checker(Peer::new(&test));
    checker.with_trade_index(index.clone()).check_ledger(None).unwrap().is_some()
}

fn fill_index(index: &TradeIndex) {
    fill_index_with(index, get_trade_number);
}

fn fill_index_with(index: &TradeIndex, get_trade_number: fn(u64) -> u32) {
    let consortium = TestConsortium::new(4, 1);
    let sign_request = |number: u32| {
        let content = TestConsortium::build_content(0, b"");
        consortium.sign_request(0, &RequestContent { trade_id: format!("LC-{number}"), ..content })
    };
    let requests: Vec<_> = (0..16).map(sign_request).collect();
    let build_entry = |position| Entry {
        position: Position(position),
        height: Height(1),
        timestamp: Timestamp(0),
        request: requests[get_trade_number(position) as usize].clone(),
    };
    while let start @ ..ENTRY_COUNT = index.get_entry_count() {
        let end = ENTRY_COUNT.min(start + 1 + start % 50);
        index.append_entries(&(start..end).map(build_entry).collect::<Vec<_>>()).unwrap();
        index.merge_runs().unwrap();
    }
}

fn assert_complete(index: &TradeIndex) {
    for number in [0, 1, 5, 12, 15] {
        for (start, end, max_count) in
            [(0, ENTRY_COUNT, 9999), (1234, 8990, 300), (700, 701, 5), (5, 5, 5)]
        {
            let expected = (start..end).filter(|&position| get_trade_number(position) == number);
            let expected = expected.map(Position).take(max_count).collect();
            let found =
                index.find_positions(format!("LC-{number}").as_bytes(), start..end, max_count);
            assert_eq!(found.unwrap(), Some(expected), "trade {number} from {start} to {end}");
        }
    }
}

#[test]
fn finds_every_position_across_merges_and_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path());
    fill_index(&index);
    assert_complete(&index);
    assert_eq!(index.find_positions(b"LC-0", 0..ENTRY_COUNT + 1, 1).unwrap(), None);
    assert!(directory.path().read_dir().unwrap().count() < 24, "the runs are not merged");

    // The remains of an interrupted merge and of an interrupted write.
    fs::write(directory.path().join("0-1.trades1"), "").unwrap();
    fs::write(directory.path().join("0.tmp"), "").unwrap();
    let index = open_index(directory.path());
    assert!(index.get_entry_count() > ENTRY_COUNT - 64);
    fill_index(&index);
    assert_complete(&index);
}

#[test]
fn damage_gives_an_error_or_a_shorter_index_and_never_a_wrong_result() {
    let damages: [fn(&Path); 3] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, &fs::read(path).unwrap()[..100]).unwrap(),
        |path| fs::write(path, vec![0; fs::read(path).unwrap().len()]).unwrap(),
    ];
    for damage in damages {
        let directory = tempfile::tempdir().unwrap();
        fill_index(&open_index(directory.path()));
        damage(&directory.path().read_dir().unwrap().next().unwrap().unwrap().path());
        let index = open_index(directory.path());
        if index.find_positions(b"LC-0", 0..index.get_entry_count(), usize::MAX).is_err() {
            index.clear_entries().unwrap();
        }
        fill_index(&index);
        assert_complete(&index);
    }
}

#[test]
fn edit_of_any_field_of_a_file_or_of_its_name_gives_no_wrong_result() {
    let original = create_directory();
    fill_index(&open_index(original.path()));
    let read_file = |name: &PathBuf| fs::read(original.path().join(name)).unwrap();
    // The shortest file with two pages.
    let names = list_files(original.path()).into_iter();
    let names = names.filter(|name| read_file(name).len() > 256 * 16);
    let name = names.min_by_key(|name| read_file(name).len()).unwrap();
    let (start, end) = name.file_stem().unwrap().to_str().unwrap().split_once('-').unwrap();
    let [start, end] = [start, end].map(|text| text.parse::<u64>().unwrap());
    let ranges =
        [(0, end), (start + 1, end), (start, end - 1), (start, end + 1), (start, u64::MAX)];
    let renames = ranges.map(|(start, end)| (format!("{start}-{end}.trades1").into(), None));
    let offsets = (0..read_file(&name).len()).step_by(8);
    for (edited_name, offset) in offsets.map(|it| (name.clone(), Some(it))).chain(renames) {
        let directory = copy_directory(original.path());
        let path = directory.path().join(edited_name);
        fs::rename(directory.path().join(&name), &path).unwrap();
        offset.inspect(|&offset| flip_byte(&path, offset as u64));
        let index = open_index(directory.path());
        let positions = 0..index.get_entry_count();
        for number in 0..16 {
            let expected = positions.clone().filter(|&it| get_trade_number(it) == number);
            let key = format!("LC-{number}");
            if let Ok(found) = index.find_positions(key.as_bytes(), positions.clone(), usize::MAX) {
                assert!(found == Some(expected.map(Position).collect()), "{path:?} at {offset:?}");
            }
        }
    }
}

#[test]
fn the_files_of_another_ledger_or_key_are_discarded() {
    for (ledger_id, seed) in [(Digest::ZERO, [1; 32]), (LEDGER_ID, [2; 32])] {
        let directory = tempfile::tempdir().unwrap();
        fill_index(&open_index(directory.path()));
        let key = StorageKey::new(&SecretKey::from_seed(seed), &ledger_id);
        let index = TradeIndex::open(directory.path(), key, 64);
        assert_eq!(index.unwrap().get_entry_count(), 0);
    }
}

#[test]
fn an_omission_by_an_editor_without_the_key_is_an_error() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let editor_key = StorageKey::new(&SecretKey::from_seed([2; 32]), &LEDGER_ID);
    let forged = TradeIndex::open(directories[1].path(), editor_key, 64).unwrap();
    fill_index_with(&forged, |position| get_trade_number(position).max(1));
    assert_eq!(forged.find_positions(b"LC-0", 0..ENTRY_COUNT, 1).unwrap(), Some(Vec::new()));
    let index = open_index(directories[0].path());
    fill_index(&index);
    for entry in directories[1].path().read_dir().unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), directories[0].path().join(entry.file_name())).unwrap();
    }
    assert!(index.find_positions(b"LC-0", 0..ENTRY_COUNT, 1).is_err());
}

#[test]
fn opening_deletes_only_the_files_of_the_index() {
    let directory = tempfile::tempdir().unwrap();
    let foreign_names = ["000000000001.log", "certificates", "next.tmp", "notes.trades1"];
    for name in foreign_names.iter().chain(&["5-9.trades1", "5-9.tmp", "0123456789abcdef.tmp"]) {
        fs::write(directory.path().join(name), "content").unwrap();
    }
    open_index(directory.path());
    assert_eq!(list_files(directory.path()), foreign_names.map(Path::new));
}

#[test]
fn an_open_index_is_rebuilt_after_its_directory_is_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path());
    fill_index(&index);
    fs::remove_dir_all(directory.path()).unwrap();
    assert!(!passes_check(&index));
    fill_index(&index);
    assert_complete(&index);
}

#[test]
fn damage_before_the_start_is_left_for_the_check_to_report() {
    for is_truncated in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        fill_index(&open_index(directory.path()));
        let path = directory.path().join(&list_files(directory.path())[0]);
        match is_truncated {
            true => fs::write(&path, &fs::read(&path).unwrap()[..100]).unwrap(),
            false => crate::support::flip_byte(&path, 0),
        }
        assert!(!passes_check(&open_index(directory.path())));
    }
}

#[test]
fn outage_of_the_directory_is_no_finding_and_its_deletion_is_one() {
    for is_deleted in [false, true] {
        let (root, test) = (tempfile::tempdir().unwrap(), crate::support::TestLedger::new(0));
        let [path, hidden_path] = ["trade-index", "hidden"].map(|name| root.path().join(name));
        let index = open_index(&path);
        fill_index(&index);
        fs::rename(&path, &hidden_path).unwrap();
        fs::create_dir(&path).unwrap();
        if is_deleted {
            fs::remove_dir_all(hidden_path).unwrap();
        }
        let reader = test.ledger.get_reader();
        let checker = reader.create_checker(crate::repair::Peer::new(&test));
        checker.with_trade_index(index.clone()).check_ledger(None).unwrap();
        assert_eq!(reader.get_damage_log().take_record().is_some(), is_deleted);
        fill_index(&index);
        assert_complete(&index);
    }
}

#[test]
fn key_replacement_discards_the_runs_that_the_previous_key_has_forged() {
    let (directory, key) = (crate::support::create_directory(), StorageKey::generate());
    fill_index_with(&open_index(directory.path()), |_| 0);
    let index = open_index(directory.path());
    index.replace_key(&key).unwrap();
    fill_index(&index);
    assert_complete(&index);
    drop(index);
    let index = Arc::new(TradeIndex::open(directory.path(), key, 64).unwrap());
    // At most 64 entries were only in memory.
    assert!(index.get_entry_count() + 64 >= ENTRY_COUNT);
    assert!(passes_check(&index));
}
