//! Recovery removes no synced block, certificate or vote that it cannot read or explain.

use std::fs;
use std::path::{Path, PathBuf};

use kiravale_ledger::{
    Disk, FileFault, FileFaultGuard, FileOperation, Ledger, LedgerOptions, MissingSetChange,
    Recovery, StorageKey, VoteLog, emulate_unreadable_block, store_committee,
};
use kiravale_types::encoding::encode;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{Addresses, GovernanceAction, GovernanceEntry};
use kiravale_types::{Digest, Header};

use crate::recovery::{commit_seal, commit_set_change};
use crate::repair::{Peer, catch_up, repair_ledger, scan_directory};
use crate::support::*;

const BLOCK_COUNT: u64 = 120;

fn fail_reads(path: PathBuf) -> FileFaultGuard {
    FileFault { path, operation: FileOperation::Read, call_indexes: 0..u64::MAX }.inject_fault()
}

fn try_open(directory: &Path, options: LedgerOptions) -> std::io::Result<Ledger> {
    Ledger::open(directory, CONSORTIUM.committee.clone(), options)
}

/// Returns whether the scrubber stops `ledger`, which is idle, so that it is reopened.
fn is_reopening_requested(ledger: &Ledger, source: &TestLedger) -> bool {
    let mut checker = ledger.get_reader().create_checker(Peer::new(source));
    (0..2).any(|_| checker.check_changes().is_err())
}

#[test]
fn outage_of_the_device_fails_the_recovery_and_changes_no_file() {
    let (directory, _) = TestLedger::new(BLOCK_COUNT).close_ledger();
    let read_files = || -> Vec<_> {
        let names = list_files(directory.path()).into_iter();
        names.map(|name| (fs::read(directory.path().join(&name)).unwrap(), name)).collect()
    };
    let (files, options) = (read_files(), build_options());
    let _fault = fail_reads(directory.path().to_owned());
    assert!(try_open(directory.path(), options.clone()).is_err());
    assert!(read_files() == files);
    assert_eq!(options.damage_log.take_record(), None);
}

#[test]
fn outage_of_the_device_is_no_damage_of_an_open_ledger() {
    let test = TestLedger::new(BLOCK_COUNT).reopen_ledger();
    let (reader, head) = (test.ledger.get_reader(), test.ledger.get_head().unwrap());
    let fault = fail_reads(test.directory.path().to_owned());
    assert!(reader.read_outcome(&sign_request_at(0).get_key(), &head).is_err());
    assert!(reader.check_ledger().is_err());
    drop(fault);
    assert_eq!(reader.get_damage_log().take_record(), None);
    assert_contents(&test.ledger, &test.blocks);
}

#[test]
fn starts_while_any_file_is_unreadable_or_absent_lose_no_block() {
    let (original, blocks) = TestLedger::new(BLOCK_COUNT).reopen_ledger().close_ledger();
    let names =
        ["certificates", "manifest", "format", "index", "segments", "segments/00000003.segment"];
    for (name, is_absent, is_rebuilt) in itertools::iproduct!(names, [false, true], [false, true]) {
        println!("{name}: is_absent {is_absent}, is_rebuilt {is_rebuilt}");
        let directory = copy_directory(original.path());
        let (path, moved_path) = (directory.path().join(name), directory.path().join("moved"));
        if is_rebuilt {
            fs::remove_file(directory.path().join("index/checkpoint")).unwrap();
        }
        let fault = (!is_absent).then(|| fail_reads(path.clone()));
        if is_absent {
            fs::rename(&path, &moved_path).unwrap();
        }
        (0..2).for_each(|_| drop(try_open(directory.path(), build_options())));
        drop(fault);
        if is_absent {
            _ = fs::remove_dir_all(&path);
            fs::rename(&moved_path, &path).unwrap();
        }
        assert_contents(&open_ledger(directory.path(), build_options()), &blocks);
        scan_directory(directory.path()).unwrap();
    }
}

#[test]
fn open_ledger_recovers_the_blocks_of_a_segment_that_becomes_readable() {
    let source = TestLedger::new(BLOCK_COUNT);
    let (directory, blocks) = TestLedger::new(BLOCK_COUNT).reopen_ledger().close_ledger();
    fs::remove_dir_all(directory.path().join("index")).unwrap();
    let fault = fail_reads(get_segment_path(directory.path(), 3));
    let ledger = open_ledger(directory.path(), build_options());
    assert!(!is_reopening_requested(&ledger, &source));
    assert_eq!(repair_ledger(&ledger, &source), 0);
    drop(fault);
    assert!(is_reopening_requested(&ledger, &source));
    drop(ledger);
    let ledger = open_ledger(directory.path(), build_options());
    assert_contents(&ledger, &blocks);
    ledger.get_reader().check_ledger().unwrap();
}

#[test]
fn rebuild_past_a_damaged_block_needs_only_its_range_and_discards_only_the_damage() {
    const OFFSET: u64 = 2 * SEGMENT_BYTES + 7;
    let source = TestLedger::new(BLOCK_COUNT);
    let options = LedgerOptions { key: StorageKey::PUBLIC, ..build_options() };
    for (is_unreadable, fetches_all) in itertools::iproduct!([false, true], [false, true]) {
        let (directory, blocks) = TestLedger::new(BLOCK_COUNT).reopen_ledger().close_ledger();
        let directory = directory.path();
        match is_unreadable {
            true => emulate_unreadable_block(&get_segment_path(directory, 2), 0).unwrap(),
            false => flip_stream_byte(directory, OFFSET),
        }
        let mut ledger = open_ledger(directory, options.clone());
        assert!(ledger.get_lost_positions().is_some());
        if fetches_all {
            catch_up(&mut ledger, &source);
        } else {
            let offset = ledger.get_reader().get_byte_count();
            ledger.import_range(fetch_range(&source, offset, 3 * SEGMENT_BYTES - offset)).unwrap();
            assert!(is_reopening_requested(&ledger, &source));
            drop(ledger);
            ledger = open_ledger(directory, options.clone());
        }
        assert_contents(&ledger, &blocks);
        ledger.get_reader().check_ledger().unwrap();
        assert!(!directory.join("retained-certificates").exists());
        assert!(count_discarded_bytes(directory) <= if is_unreadable { SEGMENT_BYTES } else { 1 });
    }
}

#[test]
fn repair_keeps_at_most_one_segment_of_an_oversized_file() {
    let (source, test) =
        (TestLedger::new(BLOCK_COUNT), TestLedger::new(BLOCK_COUNT).reopen_ledger());
    let path = get_segment_path(test.directory.path(), 1);
    fs::File::options().write(true).open(&path).unwrap().set_len(32 << 20).unwrap();
    repair_ledger(&test.ledger, &source);
    assert_eq!(path.metadata().unwrap().len(), SEGMENT_BYTES);
    assert_eq!(count_discarded_bytes(test.directory.path()), SEGMENT_BYTES);
}

fn count_discarded_bytes(directory: &Path) -> u64 {
    let names = list_files(directory).into_iter().filter(|name| name.starts_with("discarded"));
    names.map(|name| directory.join(name).metadata().unwrap().len()).sum()
}

#[test]
fn repair_erases_no_certificate_while_their_file_is_unreadable() {
    let (source, test) =
        (TestLedger::new(BLOCK_COUNT), TestLedger::new(BLOCK_COUNT).reopen_ledger());
    let path = test.directory.path().join("certificates");
    let (content, _fault) = (fs::read(&path).unwrap(), fail_reads(path.clone()));
    assert!(
        test.ledger.get_reader().create_checker(Peer::new(&source)).check_ledger(None).is_err()
    );
    assert!(fs::read(&path).unwrap() == content);
}

#[test]
fn vote_log_is_not_lost_during_an_outage() {
    let (directory, key) = (create_directory(), build_options().key);
    let mut log = VoteLog::create(Disk::default(), directory.path(), &key).unwrap();
    log.append(["vote".into()]).and_then(|()| log.sync()).unwrap();
    let open_log = || VoteLog::open(Disk::default(), directory.path(), &key).map(|it| it.1);
    let paths = [directory.path().to_owned(), directory.path().join("000000000001.log")];
    for (path, operation) in itertools::iproduct!(paths, [FileOperation::Open, FileOperation::Read])
    {
        let _fault = FileFault { path, operation, call_indexes: 0..u64::MAX }.inject_fault();
        open_log().unwrap_err();
    }
    assert_eq!(open_log().unwrap(), Recovery::Records(vec!["vote".into()]));
}

#[test]
fn start_without_the_history_of_an_address_change_is_refused() {
    // With the shorter interval, a checkpoint follows the seal.
    for checkpoint_interval_bytes in [1 << 20, 5000] {
        let options = LedgerOptions { checkpoint_interval_bytes, ..build_options() };
        let directory = create_directory();
        let mut ledger = open_ledger(directory.path(), options.clone());
        let (peer_address, api_address) = ("127.0.0.1:1".to_owned(), "127.0.0.1:2".to_owned());
        let entry = GovernanceEntry::Propose(GovernanceAction::ChangeAddresses {
            member: CONSORTIUM.genesis.members[0].name.clone(),
            addresses: Addresses { peer_address, api_address },
        });
        let request = CONSORTIUM.sign_governance_entry(&CONSORTIUM.governance_keys[0], 0, &entry);
        let parent = ledger.build(&build_draft(&ledger.get_chain_state(), &[request]));
        commit_seal(&mut ledger, &CONSORTIUM, &parent.unwrap().unwrap());
        drop(ledger);
        let blocks = commit_blocks(&mut open_ledger(directory.path(), options.clone()), 20);

        let path = directory.path().join("validator-sets.json");
        let history = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        let error = try_open(directory.path(), options.clone()).map(drop).unwrap_err();
        assert!(error.get_ref().unwrap().is::<MissingSetChange>(), "{error}");

        // The validator then stores what its peers know, which may be nothing.
        fs::write(&path, &history[1..]).unwrap();
        store_committee(&Disk::default(), directory.path(), CONSORTIUM.committee.clone()).unwrap();
        assert_eq!(fs::read(&path).unwrap(), history[1..]);

        fs::write(&path, history).unwrap();
        assert_eq!(open_ledger(directory.path(), options).get_chain_state().head, blocks[19].hash);
    }
}

#[test]
fn head_of_an_unknown_set_refuses_the_start_only_after_a_signed_seal() {
    let consortium = TestConsortium::new(5, 0);
    for has_seal in [true, false] {
        let directory = create_directory();
        let open = || Ledger::open(directory.path(), consortium.committee.clone(), build_options());
        if has_seal {
            commit_set_change(&mut open().unwrap(), &consortium);
        }
        let mut ledger = open().unwrap();
        let state = ledger.build(&build_draft(&ledger.get_chain_state(), &[])).unwrap().unwrap();
        ledger.commit(&consortium.certify_header(state.header).into()).unwrap();
        drop(ledger);
        if has_seal {
            fs::remove_file(directory.path().join("validator-sets.json")).unwrap();
            assert!(open().map(drop).unwrap_err().get_ref().unwrap().is::<MissingSetChange>());
        } else {
            let forged = Header { validator_set_hash: Digest::ZERO, ..state.header };
            let head = encode(&consortium.certify_header(forged));
            edit_head_slot(directory.path(), 0, true, |it| {
                it[size_of::<u64>()..].copy_from_slice(&head)
            });
            assert!(open().unwrap().get_lost_positions().is_some());
        }
    }
}

#[test]
fn missing_history_is_a_finding_once_the_ledger_has_a_block_of_the_next_set() {
    let consortium = TestConsortium::new(5, 0);
    for has_block in [false, true] {
        let (directory, options) = (create_directory(), build_options());
        let open = |committee| Ledger::open(directory.path(), committee, options.clone()).unwrap();
        commit_set_change(&mut open(consortium.committee.clone()), &consortium);
        let mut ledger = open(consortium.committee.clone());
        let next_set = ledger.get_committee().clone();
        if has_block {
            let height = ledger.get_chain_state().header.height;
            let (incoming, _) = consortium.change_validator_set(height, &[0, 1, 2, 3]);
            let draft = build_draft(&ledger.get_chain_state(), &[]);
            let state = ledger.build(&draft).unwrap().unwrap();
            ledger.commit(&incoming.certify_header(state.header).into()).unwrap();
        }
        drop(ledger);
        drop(open(next_set.clone()));
        assert_eq!(options.damage_log.take_record(), None);
        fs::remove_file(directory.path().join("validator-sets.json")).unwrap();
        drop(open(next_set));
        let files = options.damage_log.take_record().map(|record| record.files);
        assert_eq!(files, has_block.then(|| vec!["validator-sets.json".to_owned()]));
    }
}

#[test]
fn copy_ends_before_lost_blocks_only_if_they_were_never_synced() {
    let options = LedgerOptions { segment_bytes: 1 << 20, ..LedgerOptions::default() };
    let mut test = TestLedger::with_options(5, options.clone());
    test.ledger.get_syncer().sync().unwrap();
    let synced_bytes = test.ledger.get_reader().get_byte_count();
    test.commit_blocks(3);
    for length in [synced_bytes + 1, synced_bytes, synced_bytes - 1] {
        let snapshot = copy_directory(test.directory.path());
        let segment = fs::File::options().write(true).open(get_segment_path(snapshot.path(), 0));
        segment.unwrap().set_len(length).unwrap();
        let mut copy = TestLedger::with_options(0, options.clone());
        let source = open_source(snapshot.path());
        let result = copy.ledger.copy_blocks(&source.clone().accept_torn_writes(), |_| {});
        assert_eq!(result.is_ok(), length >= synced_bytes, "{result:?}");
        assert_contents(&copy.ledger, &test.blocks[..if result.is_ok() { 5 } else { 0 }]);
        let lost_count: usize = test.blocks[5..].iter().map(|block| block.entries.len()).sum();
        assert!(result.ok().is_none_or(|it| it.omitted_entry_count == lost_count as u64));
        copy.ledger.copy_blocks(&source, |_| {}).unwrap_err();
    }
}

#[test]
fn failed_opens_never_shorten_the_history_file() {
    let (consortium, source) = (TestConsortium::new(5, 0), create_directory());
    let open = |path: &Path| Ledger::open(path, consortium.committee.clone(), build_options());
    commit_set_change(&mut open(source.path()).unwrap(), &consortium);
    let history = fs::read(source.path().join("validator-sets.json")).unwrap();
    for call_indexes in [0..1, 1..2, 0..3] {
        // A follower knows the change before it has the seal.
        let directory = create_directory();
        let path = directory.path().join("validator-sets.json");
        fs::write(&path, &history).unwrap();
        let _fault = FileFault { path: path.clone(), operation: FileOperation::Open, call_indexes }
            .inject_fault();
        assert!(open(directory.path()).is_err());
        assert!(fs::read(path).unwrap() == history);
    }
}

#[test]
fn outage_of_the_certificates_during_a_key_rotation_loses_none() {
    let (directory, blocks) = TestLedger::new(BLOCK_COUNT).reopen_ledger().close_ledger();
    let options = LedgerOptions { key: StorageKey::PUBLIC, ..build_options() };
    let fault = fail_reads(directory.path().join("certificates"));
    drop(try_open(directory.path(), options.clone()));
    drop(fault);
    assert_contents(&open_ledger(directory.path(), options), &blocks);
}

#[test]
fn foreign_bytes_are_removed_without_a_durable_length() {
    let (original, blocks) = TestLedger::new(BLOCK_COUNT).reopen_ledger().close_ledger();
    let stream = read_stream(original.path());
    for index in [stream.len() as u64 / SEGMENT_BYTES, 999_999] {
        let directory = copy_directory(original.path());
        fs::remove_file(directory.path().join("manifest")).unwrap();
        let path = get_segment_path(directory.path(), index);
        fs::write(&path, [fs::read(&path).unwrap_or_default(), vec![7; 9]].concat()).unwrap();
        for _ in 0..2 {
            let ledger = open_ledger(directory.path(), build_options());
            assert_eq!(ledger.get_lost_positions(), None);
            assert_contents(&ledger, &blocks);
        }
        scan_directory(directory.path()).unwrap();
        assert!(read_stream(directory.path()) == stream);
    }
}

#[test]
fn blocks_are_retained_without_a_durable_length() {
    for has_certificates in [false, true] {
        let (directory, _) = TestLedger::new(BLOCK_COUNT).reopen_ledger().close_ledger();
        let directory = directory.path();
        fs::remove_file(directory.join("manifest")).unwrap();
        fs::remove_dir_all(directory.join("index")).unwrap();
        match has_certificates {
            true => flip_stream_byte(directory, SEGMENT_BYTES + 7),
            false => fs::remove_file(directory.join("certificates")).unwrap(),
        }
        let stream = read_stream(directory);
        drop(open_ledger(directory, build_options()));
        assert!(read_stream(directory) == stream);
    }
}

#[test]
fn ledger_opens_after_a_failed_write_leaves_only_unsynced_certificates_unreadable() {
    let options = LedgerOptions {
        segment_bytes: 1 << 24,
        checkpoint_interval_bytes: 1 << 24,
        ..build_options()
    };
    let (directory, _) = TestLedger::with_options(BLOCK_COUNT, options.clone()).close_ledger();
    let path = directory.path().join("certificates");
    for offset in (0..path.metadata().unwrap().len()).step_by(4096) {
        emulate_unreadable_block(&path, offset).unwrap();
    }
    try_open(directory.path(), options).unwrap();
}
