//! Commits and reads (D2, R2).

use std::io::ErrorKind;
use std::sync::atomic::{AtomicBool, Ordering};

use kiravale_ledger::{FileFault, FileOperation, Ledger, LedgerOptions, PendingCommit, SkipReason};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{Digest, Envelope, Position, Request, RequestId, Signature};

use crate::support::*;

#[test]
fn reads_agree_from_cache_memtables_and_merged_runs_and_after_reopening() {
    let mut test = TestLedger::new(0);
    for block_count in [0, 1, 6, 30, 400] {
        test.commit_blocks(block_count);
        assert_contents(&test.ledger, &test.blocks);
        let state = test.ledger.get_chain_state();
        test = test.reopen_ledger();
        assert_eq!(test.ledger.get_chain_state(), state);
        assert_contents(&test.ledger, &test.blocks);
    }
    let files = list_files(test.directory.path());
    let run_count = files.iter().filter(|path| path.extension() == Some("keys".as_ref())).count();
    assert!((1..25).contains(&run_count), "about 60 checkpoints left {run_count} runs");
}

#[test]
fn retries_of_entries_of_any_age_are_duplicates_and_new_ids_are_not() {
    let mut ledger = TestLedger::new(300).reopen_ledger();
    let parent = ledger.ledger.get_chain_state();
    let entry_count = parent.header.entry_count;
    let requests: Vec<_> = (0..2 * entry_count).map(sign_request_at).collect();
    let state = ledger.ledger.build(&build_draft(&parent, &requests)).unwrap().unwrap();
    let block = ledger.ledger.commit(&certify_state(&state)).unwrap().remove(0);
    assert_eq!(block.entries, requests[entry_count as usize..]);
    let reasons = block.skipped.iter().map(|skipped| skipped.reason);
    assert!(reasons.eq((0..entry_count).map(|position| SkipReason::Duplicate(Position(position)))));
    ledger.blocks.push(block);
    let ledger = ledger.reopen_ledger();
    assert_contents(&ledger.ledger, &ledger.blocks);
}

#[test]
fn builds_find_duplicates_however_far_the_appends_lag() {
    let TestLedger { mut ledger, directory: _directory, .. } = TestLedger::new(0);
    let (sender, receiver) = std::sync::mpsc::sync_channel::<Vec<PendingCommit>>(0);
    let append = |commit: PendingCommit| commit.append_blocks().unwrap().blocks;
    let thread = std::thread::spawn(move || receiver.iter().flatten().flat_map(append).collect());
    let requests: Vec<_> = (0..330).map(sign_request_at).collect();
    for lag in 1..=10 {
        let start_commit = |_| {
            let parent = ledger.get_chain_state();
            let entry_count = parent.header.entry_count + 6;
            let draft = build_draft(&parent, &requests[..entry_count as usize]);
            let state = ledger.build(&draft).unwrap().unwrap();
            assert_eq!(state.header.entry_count, entry_count);
            ledger.start_commit(&certify_state(&state)).unwrap().unwrap()
        };
        sender.send((0..lag).map(start_commit).collect()).unwrap();
    }
    drop(sender);
    let blocks: Vec<_> = thread.join().unwrap();
    assert_contents(&ledger, &blocks);
    for block in blocks {
        let expected = (0..block.get_first_position().0).map(Position).map(SkipReason::Duplicate);
        assert!(block.skipped.iter().map(|skipped| skipped.reason).eq(expected));
    }
}

#[test]
fn append_out_of_order_fails_and_stores_nothing() {
    let mut test = TestLedger::new(2);
    let [first, second] = [(); 2].map(|()| {
        let parent = test.ledger.get_chain_state();
        let state = build_next_block(&mut test.ledger, &parent);
        test.ledger.start_commit(&certify_state(&state)).unwrap().unwrap()
    });
    assert!(second.append_blocks().unwrap_err().to_string().contains("before its parent"));
    assert!(first.append_blocks().is_err());
    let test = test.reopen_ledger();
    assert_contents(&test.ledger, &test.blocks);
}

#[test]
fn reads_under_an_earlier_head_ignore_later_entries() {
    let mut test = TestLedger::new(21);
    let (reader, head) = (test.ledger.get_reader(), test.ledger.get_head().unwrap());
    test.commit_blocks(40);
    let entry_count = head.header.entry_count;
    for position in (0..entry_count + 3).map(Position) {
        let is_covered = position.0 < entry_count;
        let certificate = reader.read_certificate(position, &head).unwrap();
        let result = certificate.map(|certificate| certificate.verify(&CONSORTIUM.committee));
        assert_eq!(result, is_covered.then_some(Ok(())));
        let key = sign_request_at(position.0).get_key();
        assert_eq!(
            reader.find_request(&key, &head.header).unwrap(),
            is_covered.then_some(position)
        );
        let range = reader.read_range(position, 100, 1 << 20, &head.header).unwrap();
        assert_eq!(range.entries.len() as u64, entry_count.saturating_sub(position.0));
    }
    let behind = TestLedger::new(3);
    let error = behind.ledger.get_reader().read_certificate(Position(0), &head).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::InvalidInput);
}

#[test]
fn range_respects_its_limits_and_holds_at_least_one_entry() {
    let test = TestLedger::new(40);
    let (reader, head) = (test.ledger.get_reader(), test.ledger.get_head().unwrap());
    let entry_bytes = sign_request_at(0).as_bytes().len() as u64;
    let limits = [
        (9, 0, 1),
        (0, 9999, 1),
        (3, 9999, 3),
        (9, 5 * entry_bytes, 5),
        (9, 5 * entry_bytes - 1, 4),
    ];
    for start in (0..head.header.entry_count).map(Position) {
        for (max_count, max_bytes, expected_count) in limits {
            let range = reader.read_range(start, max_count, max_bytes, &head.header).unwrap();
            let expected_count = (head.header.entry_count - start.0).min(expected_count);
            assert_eq!(
                (range.entries[0].position, range.entries.len() as u64),
                (start, expected_count)
            );
            assert_range_proof(&range.entries, &range.proof, &head);
        }
    }
}

#[test]
fn reads_and_syncs_are_correct_during_commits_checkpoints_and_merges() {
    let mut test = TestLedger::new(1);
    let (reader, syncer) = (test.ledger.get_reader(), test.ledger.get_syncer());
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for step in (0u64..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                let head = reader.get_head().unwrap();
                let entry_count = head.header.entry_count;
                let position = Position(entry_count - 1 - step % 40 * step % 50 % entry_count);
                let certificate = reader.read_certificate(position, &head).unwrap().unwrap();
                certificate.verify_inclusion().unwrap();
                let key = certificate.entry.request.get_key();
                assert_eq!(reader.find_request(&key, &head.header).unwrap(), Some(position));
                if step % 64 == 0 {
                    syncer.sync().unwrap();
                    reader.check_ledger().unwrap();
                }
            }
        });
        let writer = scope.spawn(|| test.commit_blocks(500)).join();
        is_done.store(true, Ordering::Relaxed);
        writer.unwrap();
    });
}

#[test]
fn segments_do_not_depend_on_commit_grouping_and_keep_their_format() {
    let grouped = TestLedger::new(0);
    let (directory, _) = grouped.close_ledger();
    let mut ledger = open_ledger(directory.path(), LedgerOptions::default());
    let state =
        (0..20).fold(ledger.get_chain_state(), |state, _| build_next_block(&mut ledger, &state));
    ledger.commit(&certify_state(&state)).unwrap();
    let stream = read_stream(directory.path());
    assert_eq!(stream, read_stream(TestLedger::new(20).directory.path()));
    assert_eq!(stream.len() as u64, ledger.get_reader().get_byte_count());
    assert_eq!(
        Digest::hash_bytes(&stream).to_string(),
        "6e11bb7bfc3a9be49b830644ffecfefab27947e4499c20a3e044ebc68654584d"
    );
}

/// Releases 0.4.0 and 0.5.0 wrote the streams with these digests.
#[test]
fn a_ledger_of_an_earlier_protocol_gets_the_segments_that_its_release_writes() {
    for (protocol, expected_digest) in [
        (4, "45530de693ca6c2aadce9708c719e21720236f647d6908de3a36b483ad92c9cb"),
        (5, "914975ebda4b5d2f174632bb5532d4f208652e518dd475fc21009498dacaabdc"),
    ] {
        let mut test = TestLedger::new(0);
        let draft = build_draft(&test.ledger.get_chain_state(), &[sign_request_at(0)]);
        let header = test.ledger.build(&draft).unwrap().unwrap().header;
        let state = test.ledger.build(&force_protocol(draft, header, protocol)).unwrap().unwrap();
        test.ledger.commit(&certify_state(&state)).unwrap();
        test.commit_blocks(19);
        let stream = read_stream(test.directory.path());
        assert_eq!(Digest::hash_bytes(&stream).to_string(), expected_digest);
    }
}

#[test]
fn commit_of_an_unbuilt_head_changes_nothing() {
    let mut test = TestLedger::new(2);
    let error = test.ledger.commit(&TestLedger::new(4).ledger.get_head().unwrap()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::NotFound);
    assert!(test.ledger.commit(&TestLedger::new(1).ledger.get_head().unwrap()).unwrap().is_empty());
    test.commit_blocks(1);
    assert_contents(&test.ledger, &test.blocks);
}

#[test]
fn directory_of_another_ledger_is_refused_and_left_intact() {
    let (directory, blocks) = TestLedger::new(3).close_ledger();
    let other = TestConsortium::new(5, 1);
    let error = Ledger::open(directory.path(), other.committee, build_options());
    assert!(error.unwrap_err().to_string().contains("holds ledger"));
    assert_contents(&open_ledger(directory.path(), build_options()), &blocks);
}

#[test]
fn commit_larger_than_the_cache_stays_in_memory_until_cache_bytes_follow_it() {
    let mut test = TestLedger::new(0);
    let parent = test.ledger.get_chain_state();
    let state = (0..20).fold(parent, |state, _| build_next_block(&mut test.ledger, &state));
    let head = certify_state(&state);
    test.ledger.commit(&head).unwrap();
    let reader = test.ledger.get_reader();
    assert!(reader.get_byte_count() > 3 * build_options().cache_bytes);
    let eviction_offset = reader.get_byte_count() + build_options().cache_bytes;
    std::fs::write(get_segment_path(test.directory.path(), 0), []).unwrap();
    while reader.get_byte_count() < eviction_offset {
        reader.read_certificate(Position(0), &head).unwrap().unwrap().verify_inclusion().unwrap();
        test.commit_blocks(1);
    }
    assert!(reader.read_certificate(Position(0), &head).is_err());
}

#[test]
fn cached_blocks_keep_no_batch_alive() {
    let mut test = TestLedger::with_options(0, LedgerOptions::default());
    let large = CONSORTIUM.sign_request(0, &TestConsortium::build_content(1, &[0; 200_000]));
    let small = sign_record(0, 2);
    // Each block skips a repetition of `large`.
    let batch_slices = [&large, &small, &large].map(|request| {
        let draft = build_draft(&test.ledger.get_chain_state(), &[request.clone(), large.clone()]);
        let state = test.ledger.build(&draft).unwrap().unwrap();
        test.ledger.commit(&certify_state(&state)).unwrap();
        draft.batches[0].get_requests()[0].as_bytes().clone()
    });
    test.commit_blocks(1);
    assert_eq!(batch_slices.map(|bytes| bytes.is_unique()), [true; 3]);
}

/// The load and the disk are those of `workloads/slow_validator.toml`. Commits wait in memory once two
/// intervals of blocks follow a running checkpoint.
#[test]
fn checkpoints_on_a_slow_disk_sustain_the_peak_load() {
    const PEAK_BYTES_PER_MS: u64 = 28_000;
    const FSYNC_MS: u64 = 200;
    let checkpoint_interval_bytes = 2 * LedgerOptions::default().checkpoint_interval_bytes;
    let max_count = checkpoint_interval_bytes / PEAK_BYTES_PER_MS / FSYNC_MS;
    let directory = tempfile::tempdir().unwrap();
    let options = LedgerOptions { checkpoint_interval_bytes, ..LedgerOptions::default() };
    let mut ledger = open_ledger(directory.path(), options);
    // With an empty range it only counts the calls.
    let (path, call_indexes) = (directory.path().join("index"), max_count..max_count);
    let counter = FileFault { path, operation: FileOperation::Sync, call_indexes }.inject_fault();
    let content = TestConsortium::build_content(0, &[7; 500]);
    let client = CONSORTIUM.client_keys[0].get_public_key();
    let mut envelope =
        Envelope::new(*CONSORTIUM.committee.get_ledger_id(), client, &content).unwrap();
    // The store verifies no signature.
    let mut requests = (0u128..).map(|number| {
        envelope.request_id = RequestId(number.to_be_bytes());
        Request::assemble(&envelope, &Signature([0; 64]), &content.payload).unwrap()
    });
    while ledger.get_reader().get_byte_count() < checkpoint_interval_bytes {
        let requests: Vec<_> = requests.by_ref().take(560).collect();
        let state =
            ledger.build(&build_draft(&ledger.get_chain_state(), &requests)).unwrap().unwrap();
        ledger.commit(&certify_state(&state)).unwrap();
    }
    drop(ledger);
    assert!(directory.path().join("index/checkpoint").exists());
    assert!(!counter.has_failed_call(), "a checkpoint needs over {max_count} consecutive fsyncs");
}

#[test]
fn bulk_read_returns_the_certificates_of_single_reads_and_no_edited_entry() {
    let test = TestLedger::new(200);
    let (reader, head) = (test.ledger.get_reader(), test.ledger.get_head().unwrap());
    let list_positions =
        |step| Vec::from_iter((0..head.header.entry_count).step_by(step).map(Position));
    for positions in [1, 2, 7, 63, 150].map(list_positions) {
        let expected =
            positions.iter().map(|&it| reader.read_certificate(it, &head).unwrap().unwrap());
        assert!(reader.iter_certificates(&positions, &head).map(Result::unwrap).eq(expected));
    }
    let beyond_head = [Position(head.header.entry_count)];
    assert!(reader.iter_certificates(&beyond_head, &head).next().unwrap().is_err());
    assert!(!reader.is_full_check_due());
    let stream = read_stream(test.directory.path());
    let offset = stream.windows(7).position(|bytes| bytes == b"payload").unwrap();
    flip_stream_byte(test.directory.path(), offset as u64);
    let results: Vec<_> = reader.iter_certificates(&list_positions(1), &head).collect();
    assert!(matches!(results[..], [Err(_)]) && reader.is_full_check_due());
}

/// The block at height `h` has the timestamp `999 + h`.
#[test]
fn growth_is_the_mean_of_at_most_30_days() {
    const DAY_MS: u64 = 86_400_000;
    let (test, first_half) = (TestLedger::new(100), TestLedger::new(50));
    let [total_bytes, old_bytes] =
        [&test, &first_half].map(|it| it.ledger.get_reader().get_byte_count());
    for (now_ms, block_bytes, entry_count, day_count) in [
        (2000, total_bytes, 200, 1.0),
        (1000 + 4 * DAY_MS, total_bytes, 200, 4.0),
        (1049 + 30 * DAY_MS, total_bytes - old_bytes, 100, 30.0),
        (31 * DAY_MS, 0, 0, 30.0),
    ] {
        let growth =
            test.ledger.get_reader().measure_growth(kiravale_types::Timestamp(now_ms)).unwrap();
        let expected = [block_bytes, entry_count].map(|total| total as f64 / day_count);
        assert_eq!([growth.block_bytes, growth.entry_count], expected, "at {now_ms} ms");
    }
}
