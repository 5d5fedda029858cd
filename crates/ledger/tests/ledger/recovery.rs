//! Opening a ledger after a crash, a disk fault or damage to its derived files.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use kiravale_ledger::{DiskFaults, Ledger, LedgerOptions, emulate_power_loss};
use kiravale_types::encoding::encode;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, Proposal, SetChange};
use kiravale_types::{ChainState, EntryKind, Position, Request, RequestContent, VrfProof};

use crate::repair::repair_ledger;
use crate::support::*;

fn truncate_file(path: &Path, length: u64) {
    fs::OpenOptions::new().write(true).open(path).unwrap().set_len(length).unwrap();
}

/// Shortens each segment to each length, and expects the last whole certified block as the head.
fn assert_recovery_from_every_cut(checkpoint_interval_bytes: u64, keeps_later_segments: bool) {
    let options = LedgerOptions {
        segment_bytes: 1024,
        certificate_interval_bytes: 1,
        checkpoint_interval_bytes,
        ..build_options()
    };
    let mut test = TestLedger::with_options(0, options.clone());
    let mut end_offsets = Vec::new();
    for _ in 0..3 {
        test.commit_blocks(1);
        end_offsets.push(test.ledger.get_reader().get_byte_count());
    }
    let (directory, blocks) = test.close_ledger();
    let stream = read_stream(directory.path());
    for length in 0..stream.len() as u64 {
        let copy = copy_directory(directory.path());
        truncate_file(&get_segment_path(copy.path(), length / 1024), length % 1024);
        if !keeps_later_segments {
            for index in length / 1024 + 1..stream.len().div_ceil(1024) as u64 {
                fs::remove_file(get_segment_path(copy.path(), index)).unwrap();
            }
        }
        let mut ledger = open_ledger(copy.path(), options.clone());
        let kept_count = end_offsets.partition_point(|&end| end <= length);
        assert_contents(&ledger, &blocks[..kept_count]);
        if length % 37 == 0 {
            commit_blocks(&mut ledger, (blocks.len() - kept_count) as u64);
            drop(ledger);
            assert_contents(&open_ledger(copy.path(), options.clone()), &blocks);
            assert_eq!(read_stream(copy.path()), stream);
        }
    }
}

#[test]
fn stream_cut_at_every_byte_recovers_even_below_the_checkpoint() {
    assert_recovery_from_every_cut(1000, false);
}

#[test]
fn gap_at_every_byte_above_the_checkpoint_recovers() {
    assert_recovery_from_every_cut(1 << 20, true);
}

/// Opening does not read what the checkpoint covers (D2), so it may keep the head. The check (S1)
/// and the reads must then find the gap.
#[test]
fn gap_at_every_byte_below_the_checkpoint_is_recovered_or_reported() {
    let options = LedgerOptions {
        segment_bytes: 1024,
        certificate_interval_bytes: 1,
        checkpoint_interval_bytes: 1000,
        ..build_options()
    };
    let (directory, blocks) = TestLedger::with_options(4, options.clone()).close_ledger();
    let mut reported_count = 0;
    for length in 0..read_stream(directory.path()).len() as u64 {
        let copy = copy_directory(directory.path());
        truncate_file(&get_segment_path(copy.path(), length / 1024), length % 1024);
        let ledger = open_ledger(copy.path(), options.clone());
        let kept_count = ledger.get_chain_state().header.height.0 as usize;
        if kept_count < blocks.len() {
            assert_contents(&ledger, &blocks[..kept_count]);
            continue;
        }
        reported_count += 1;
        let (reader, head) = (ledger.get_reader(), ledger.get_head().unwrap());
        assert!(reader.check_ledger().is_err(), "length {length}");
        for entry in blocks.iter().flat_map(|block| block.iter_entries()) {
            if let Ok(position) = reader.find_request(&entry.request.get_key(), &head.header) {
                assert_eq!(position, Some(entry.position), "length {length}");
            }
            if let Ok(certificate) = reader.read_certificate(entry.position, &head) {
                assert_eq!(certificate.unwrap().entry, entry, "length {length}");
            }
        }
    }
    assert!(reported_count > 0);
}

#[test]
fn torn_certificates_fall_back_to_an_earlier_one_and_keep_the_discarded_blocks() {
    let options = LedgerOptions { segment_bytes: SEGMENT_BYTES, ..LedgerOptions::default() };
    let mut test = TestLedger::with_options(2, options.clone());
    test.ledger.get_syncer().sync().unwrap();
    let synced_bytes = test.ledger.get_reader().get_byte_count() as usize;
    test.commit_blocks(1);
    let (directory, blocks) = test.close_ledger();
    let mut head_bytes = 0;
    edit_head_slot(directory.path(), 1, false, |content| head_bytes = content.len());
    assert!(head_bytes > 0);
    for length in (0..head_bytes).step_by(13) {
        let copy = copy_directory(directory.path());
        edit_head_slot(copy.path(), 1, false, |content| content[length..].fill(0xff));
        assert_contents(&open_ledger(copy.path(), options.clone()), &blocks[..2]);
        let discarded = copy.path().join("discarded");
        let discarded = fs::read(discarded.join(&list_files(&discarded)[0])).unwrap();
        assert_eq!(discarded, read_stream(directory.path())[synced_bytes..]);
    }
}

#[test]
fn power_loss_keeps_everything_up_to_the_last_sync() {
    let mut test = TestLedger::new(0);
    let mut lost_count = 0;
    for round in 0..24 {
        test.commit_blocks(round);
        test.ledger.get_syncer().sync().unwrap();
        let synced_count = test.blocks.len();
        test.commit_blocks(round % 4);
        let (directory, mut blocks) = test.close_ledger();
        emulate_power_loss(directory.path()).unwrap();
        let ledger = open_ledger(directory.path(), build_options());
        let kept_count = ledger.get_chain_state().header.height.0 as usize;
        assert!(kept_count >= synced_count);
        assert_eq!(ledger.get_lost_positions(), None);
        lost_count += blocks.drain(kept_count..).count();
        assert_contents(&ledger, &blocks);
        test = TestLedger { ledger, directory, blocks };
    }
    assert!(lost_count > 0);
}

/// The appends after a sync rewrite the last synced sector of each file.
#[test]
fn torn_last_sectors_lose_no_synced_block() {
    const SECTOR_BYTES: usize = 4096;
    let options = LedgerOptions { segment_bytes: 1 << 20, ..build_options() };
    for (block_count, fill_byte) in [(1, 0), (7, 0xff), (40, 0), (41, 0x55), (150, 0)] {
        // Opening syncs the ledger after the last checkpoint has ended.
        let (directory, mut blocks) =
            TestLedger::with_options(block_count, options.clone()).close_ledger();
        let options = LedgerOptions { checkpoint_interval_bytes: 1 << 20, ..options.clone() };
        let mut ledger = open_ledger(directory.path(), options.clone());
        if block_count % 2 == 1 {
            blocks.extend(commit_blocks(&mut ledger, 2));
            ledger.get_syncer().sync().unwrap();
        }
        drop(ledger);
        let names = ["certificates", "index/blocks", "index/entries", "index/tree-00"];
        let paths = names.map(|name| directory.path().join(name));
        for path in paths.into_iter().chain([get_segment_path(directory.path(), 0)]) {
            let mut bytes = fs::read(&path).unwrap();
            bytes.as_chunks_mut::<SECTOR_BYTES>().1.fill(fill_byte);
            fs::write(path, bytes).unwrap();
        }
        // Each commit also rewrites a head slot.
        let manifest_path = directory.path().join("manifest");
        let mut manifest = fs::read(&manifest_path).unwrap();
        manifest[..2 * SLOT_BYTES].fill(fill_byte);
        fs::write(manifest_path, manifest).unwrap();

        let ledger = open_ledger(directory.path(), options);
        assert_contents(&ledger, &blocks);
        ledger.get_reader().check_ledger().unwrap();
        let record = ledger.get_reader().get_damage_log().take_record().unwrap();
        assert_eq!(record.positions, None);
        assert!(record.files.contains(&"00000000.segment".to_owned()), "{record:?}");
    }
}

#[test]
fn a_copy_takes_torn_sectors_of_its_source_from_the_manifest() {
    const SECTOR_BYTES: usize = 4096;
    let options = LedgerOptions {
        segment_bytes: 1 << 20,
        checkpoint_interval_bytes: 1 << 20,
        ..build_options()
    };
    let names = ["certificates", "segments/00000000.segment", "manifest"];
    for (torn_names, fill_byte, unsynced_count) in itertools::iproduct!(
        [&names[..1], &names[1..2], &names[..2], &names[2..]],
        [0, 0x55],
        [0, 1, 20]
    ) {
        let mut source = TestLedger::with_options(40, options.clone());
        source.ledger.get_syncer().sync().unwrap();
        let paths = torn_names.iter().map(|name| source.directory.path().join(name));
        let lengths: Vec<_> = paths.map(|path| (fs::read(&path).unwrap().len(), path)).collect();
        source.commit_blocks(unsynced_count);
        let (directory, blocks) = source.close_ledger();
        for (synced_bytes, path) in lengths {
            let mut bytes = fs::read(&path).unwrap();
            bytes
                .chunks_mut(SECTOR_BYTES)
                .nth(synced_bytes / SECTOR_BYTES)
                .unwrap()
                .fill(fill_byte);
            fs::write(path, bytes).unwrap();
        }
        let mut copy = TestLedger::new(0);
        copy.ledger
            .copy_blocks(&open_source(directory.path()).accept_torn_writes(), |_| {})
            .unwrap();
        let block_count = copy.ledger.get_chain_state().header.height.0 as usize;
        assert!(block_count >= 40, "{torn_names:?}: {block_count}");
        assert_contents(&copy.ledger, &blocks[..block_count]);
    }
}

#[test]
fn a_long_set_history_is_read_if_its_valid_changes_explain_its_length() {
    let (consortium, directory) = (TestConsortium::new(5, 0), create_directory());
    let committee = &consortium.committee;
    let mut ledger = Ledger::open(directory.path(), committee.clone(), build_options()).unwrap();
    commit_set_change(&mut ledger, &consortium);
    let (path, padding) = (directory.path().join("validator-sets.json"), " ".repeat(3 << 20));
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, format!("\u{feff}{padding}{text}{padding}")).unwrap();
    let loaded = kiravale_ledger::load_committee(directory.path(), committee.clone());
    assert_eq!(loaded.get_number(), 1);
}

/// Commits the removal of the last of five validators, and returns the state after the seal.
pub fn commit_set_change(ledger: &mut Ledger, consortium: &TestConsortium) -> Arc<ChainState> {
    let committee = &consortium.committee;
    let member = committee.get_validators()[4].name.clone();
    let action = GovernanceAction::RemoveValidator { member };
    let approval = GovernanceEntry::Approve(Proposal::compute_id(Position(0), &action));
    let entries = [&GovernanceEntry::Propose(action), &approval, &approval, &approval];
    let requests: Vec<_> = (consortium.governance_keys.iter().zip(entries))
        .map(|(key, entry)| consortium.sign_governance_entry(key, 0, entry))
        .collect();
    let parent = ledger.build(&build_draft(&ledger.get_chain_state(), &requests)).unwrap().unwrap();
    commit_seal(ledger, consortium, &parent)
}

/// Commits the seal that starts set 1 after `parent`, and returns the state after it.
pub fn commit_seal(
    ledger: &mut Ledger,
    consortium: &TestConsortium,
    parent: &ChainState,
) -> Arc<ChainState> {
    let committee = &consortium.committee;
    let validators = parent.registry.compute_next_set();
    let change = SetChange { number: 1, validators, seed_proof: VrfProof([0; 48]) };
    let content = TestConsortium::build_content(0, &encode(&change));
    let content = RequestContent { kind: EntryKind::SetChange, ..content };
    let seal = Request::sign(*committee.get_ledger_id(), &consortium.validator_keys[0], &content);
    let mut draft = build_draft(parent, &[]);
    (draft.inputs.system_entry, draft.inputs.tips) = (Some(seal.unwrap()), Vec::new());
    draft.batches.clear();
    let sealed = ledger.build(&draft).unwrap().unwrap();
    ledger.commit(&Arc::new(consortium.certify_header(sealed.header))).unwrap();
    sealed
}

/// A validator that knows the next set can only download the seal, so some ledger must keep it.
#[test]
fn power_loss_keeps_the_seal_that_the_history_file_names() {
    let (consortium, directory) = (TestConsortium::new(5, 0), create_directory());
    let committee = &consortium.committee;
    let open = || Ledger::open(directory.path(), committee.clone(), LedgerOptions::default());
    let mut ledger = open().unwrap();
    let sealed = commit_set_change(&mut ledger, &consortium);
    drop(ledger);
    emulate_power_loss(directory.path()).unwrap();
    let ledger = open().unwrap();
    assert_eq!(ledger.get_committee().get_number(), 1);
    assert_eq!(ledger.get_chain_state().header, sealed.header);
}

#[test]
fn open_ledger_and_its_handles_follow_a_set_change() {
    let consortium = TestConsortium::new(5, 0);
    let open = |path: &Path| Ledger::open(path, consortium.committee.clone(), build_options());
    let (directory, follower_directory) = (create_directory(), create_directory());
    let mut ledger = open(directory.path()).unwrap();
    let reader = ledger.get_reader();
    let sealed = commit_set_change(&mut ledger, &consortium);
    assert_eq!(ledger.build(&build_draft(&sealed, &[])).unwrap(), None);
    let next_set = ledger.find_next_set().unwrap().unwrap();
    ledger.adopt_committee(next_set.clone()).unwrap();
    ledger.adopt_committee(consortium.committee.clone()).unwrap();
    assert_eq!(reader.get_committee().get_number(), 1);
    let copy = copy_directory(directory.path());
    let expected_state = open(copy.path()).unwrap().get_chain_state();
    assert_eq!(ledger.get_chain_state(), expected_state);
    assert_eq!(reader.get_chain_state(), expected_state);

    let (incoming, _) = consortium.change_validator_set(sealed.header.height, &[0, 1, 2, 3]);
    let state = ledger.build(&build_draft(&expected_state, &[])).unwrap().unwrap();
    ledger.commit(&incoming.certify_header(state.header).into()).unwrap();
    reader.check_ledger().unwrap();

    // A follower learns the set before it has the seal.
    let mut follower = open(follower_directory.path()).unwrap();
    follower.adopt_committee(next_set).unwrap();
    let header = reader.export_range(0, u64::MAX).unwrap().unwrap();
    let range = reader.read_range(Position(0), u64::MAX, u64::MAX, &state.header).unwrap();
    let requests = range.entries.into_iter().map(|entry| entry.request);
    follower.import_range(header.attach_entries(requests).unwrap()).unwrap();
    assert_eq!(follower.get_chain_state(), state);
    drop(follower);
    let follower = open(follower_directory.path()).unwrap();
    assert_eq!(follower.get_chain_state(), state);
    assert_eq!(follower.get_reader().get_damage_log().take_record(), None);
}

#[test]
fn open_makes_the_recovered_head_durable() {
    let (directory, blocks) = TestLedger::new(13).reopen_ledger().close_ledger();
    emulate_power_loss(directory.path()).unwrap();
    assert_contents(&open_ledger(directory.path(), build_options()), &blocks);
}

#[test]
fn open_reads_no_segment_that_the_checkpoint_covers() {
    let (directory, blocks) = TestLedger::new(60).close_ledger();
    fs::remove_file(get_segment_path(directory.path(), 0)).unwrap();
    let ledger = open_ledger(directory.path(), build_options());
    assert_eq!(ledger.get_chain_state().head, blocks[59].hash);
    assert!(ledger.get_reader().check_ledger().is_err());
}

#[test]
fn deleted_or_truncated_derived_file_is_rebuilt_at_open() {
    let (directory, blocks) = TestLedger::new(80).reopen_ledger().close_ledger();
    let paths = list_files(directory.path()).into_iter().filter(|path| path.starts_with("index"));
    for path in paths.chain(["format".into(), "manifest".into()]) {
        for is_deleted in [true, false] {
            let copy = copy_directory(directory.path());
            let path = copy.path().join(&path);
            truncate_file(&path, fs::metadata(&path).unwrap().len() / 2);
            if is_deleted {
                fs::remove_file(&path).unwrap();
            }
            assert_contents(&open_ledger(copy.path(), build_options()), &blocks);
        }
    }
    fs::remove_dir_all(directory.path().join("index")).unwrap();
    assert_contents(&open_ledger(directory.path(), build_options()), &blocks);
}

#[test]
fn corrupt_derived_file_gives_errors_but_no_wrong_answer_and_is_rebuilt() {
    let (directory, blocks) = TestLedger::new(80).reopen_ledger().close_ledger();
    let (source, mut failure_count) = (TestLedger::new(80), 0);
    for path in list_files(&directory.path().join("index")) {
        let path = Path::new("index").join(path);
        let length = fs::metadata(directory.path().join(&path)).unwrap().len();
        if length == 0 {
            continue;
        }
        let copy = copy_directory(directory.path());
        flip_byte(&copy.path().join(&path), length / 3);
        let ledger = open_ledger(copy.path(), build_options());
        let (reader, head) = (ledger.get_reader(), ledger.get_head().unwrap());
        let mut has_failed = reader.check_ledger().is_err();
        has_failed |= (0..reader.get_byte_count())
            .step_by(200)
            .any(|offset| reader.export_range(offset, 1).is_err());
        for entry in blocks.iter().flat_map(|block| block.iter_entries()) {
            match reader.find_request(&entry.request.get_key(), &head.header) {
                Ok(position) => assert_eq!(position, Some(entry.position)),
                Err(_) => has_failed = true,
            }
            match reader.read_certificate(entry.position, &head) {
                Ok(certificate) => assert_eq!(certificate.unwrap().entry, entry),
                Err(_) => has_failed = true,
            }
        }
        failure_count += usize::from(has_failed);
        // A damaged run stops the ledger for a rebuild. A damaged table is repaired in place.
        if has_failed && ledger.get_syncer().sync().is_ok() {
            assert!(repair_ledger(&ledger, &source) > 0, "{path:?}");
            assert_contents(&ledger, &blocks);
        }
        drop(ledger);
        assert_contents(&open_ledger(copy.path(), build_options()), &blocks);
    }
    assert!(failure_count >= 3);
}

#[test]
fn rebuild_stops_before_a_damaged_block() {
    let (directory, blocks) = TestLedger::new(120).close_ledger();
    let stream = read_stream(directory.path());
    flip_stream_byte(directory.path(), stream.len() as u64 / 2);
    fs::remove_dir_all(directory.path().join("index")).unwrap();
    let mut ledger = open_ledger(directory.path(), build_options());
    let kept_count = ledger.get_chain_state().header.height.0;
    assert!((50..=60).contains(&kept_count), "{kept_count}");
    commit_blocks(&mut ledger, 120 - kept_count);
    assert_contents(&ledger, &blocks);
    assert_eq!(read_stream(directory.path()), stream);
}

#[test]
fn disk_fault_stops_the_ledger_until_it_is_reopened() {
    let none = DiskFaults::default();
    for faults in
        [DiskFaults { is_full: true, ..none }, DiskFaults { is_fsync_failing: true, ..none }]
    {
        let options = build_options();
        let mut test = TestLedger::with_options(2, options.clone());
        let (reader, syncer) = (test.ledger.get_reader(), test.ledger.get_syncer());
        let parent = test.ledger.get_chain_state();
        let head = certify_state(&build_next_block(&mut test.ledger, &parent));
        options.disk.set_faults(faults);
        assert!(syncer.sync().is_err());
        options.disk.set_faults(none);
        assert!(syncer.sync().is_err() && test.ledger.commit(&head).is_err());
        assert!(
            reader.read_certificate(Position(0), &reader.get_head().unwrap()).unwrap().is_some()
        );
        let mut test = test.reopen_ledger();
        test.commit_blocks(2);
        assert_contents(&test.ledger, &test.blocks);
    }
}

#[test]
fn syncer_of_a_dropped_ledger_fails() {
    let test = TestLedger::new(2);
    let syncer = test.ledger.get_syncer();
    let _test = test.reopen_ledger();
    assert!(syncer.sync().is_err());
}
