//! Export, verification and import of ranges (D5).

use std::sync::Arc;

use kiravale_ledger::{ImportError, LedgerOptions, RangeHeader};
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{CertifiedHead, Digest, Header, Request};

use crate::support::*;

#[test]
fn ranges_from_sources_with_different_certificates_import_in_order() {
    let mut sources = [TestLedger::new(100), TestLedger::new(4).reopen_ledger()];
    sources[1].commit_blocks(96);
    let mut behind = TestLedger::new(7);
    let start = behind.ledger.get_reader().get_byte_count();
    let ranges = (0..)
        .map_while(|index| download_range(&sources[index % 2], start + 5000 * index as u64, 5000));
    for range in ranges.collect::<Vec<_>>() {
        assert!(range.0.byte_count < 5000 + 5000);
        behind.blocks.extend(behind.ledger.import_range(verify_range(range).unwrap()).unwrap());
    }
    assert_eq!(behind.blocks.len(), 100);
    assert_eq!(behind.ledger.get_chain_state(), sources[0].ledger.get_chain_state());
    assert_eq!(read_stream(behind.directory.path()), read_stream(sources[0].directory.path()));
    let behind = behind.reopen_ledger();
    assert_contents(&behind.ledger, &sources[0].blocks);
    assert!(download_range(&behind, 20_000, 1).unwrap().0.byte_count < 5000);
}

#[test]
fn block_delivered_by_consensus_and_by_catch_up_is_appended_once() {
    let source = TestLedger::new(6);
    let mut behind = TestLedger::new(3);
    let mut state = behind.ledger.get_chain_state();
    for _ in 3..8 {
        state = build_next_block(&mut behind.ledger, &state);
    }
    behind.blocks.extend(behind.ledger.import_range(fetch_range(&source, 0, u64::MAX)).unwrap());
    assert!(behind.ledger.commit(&source.ledger.get_head().unwrap()).unwrap().is_empty());
    behind.blocks.extend(behind.ledger.commit(&certify_state(&state)).unwrap());
    assert!(behind.ledger.import_range(fetch_range(&source, 0, u64::MAX)).unwrap().is_empty());
    assert_contents(&behind.ledger, &TestLedger::new(8).blocks);
    assert_eq!(behind.blocks.len(), 8);
}

#[test]
fn range_above_the_head_is_refused() {
    let (source, mut behind) = (TestLedger::new(30), TestLedger::new(2));
    let result = behind.ledger.import_range(fetch_range(&source, 8000, 1));
    assert!(matches!(result, Err(ImportError::Disconnected(_))));
    behind.commit_blocks(1);
    assert_contents(&behind.ledger, &behind.blocks);
}

#[test]
fn every_changed_or_missing_entry_is_refused() {
    let (header, requests) = download_range(&TestLedger::new(12), 3000, 1000).unwrap();
    verify_range((header.clone(), requests.clone())).unwrap();
    for (index, request) in requests.iter().enumerate() {
        assert!(verify_range((header.clone(), requests[..index].to_vec())).is_err());
        for offset in 0..request.as_bytes().len() {
            let (mut changed, mut bytes) = (requests.clone(), request.as_bytes().to_vec());
            bytes[offset] ^= 0x81;
            let Ok(request) = Request::parse(bytes.into()) else { continue };
            changed[index] = request;
            assert!(verify_range((header.clone(), changed)).is_err(), "{index}, offset {offset}");
        }
    }
    let inflated = RangeHeader { byte_count: header.byte_count + 1, ..header };
    assert!(verify_range((inflated, requests)).is_err());
}

#[test]
fn every_changed_byte_of_the_range_header_is_refused() {
    let (header, requests) = download_range(&TestLedger::new(12), 3000, 1000).unwrap();
    let encoded = encode(&header);
    // `start_offset` comes first. No certificate covers it, and import does not use it.
    for offset in size_of::<u64>()..encoded.len() {
        let mut changed = encoded.clone();
        changed[offset] ^= 0x81;
        if let Ok(header) = decode(&changed) {
            assert!(verify_range((header, requests.clone())).is_err(), "offset {offset}");
        }
    }
}

#[test]
fn blocks_without_a_committing_certificate_are_refused() {
    let (header, requests) = download_range(&TestLedger::new(12), 0, u64::MAX).unwrap();
    let edits: [fn(&mut Vec<Arc<CertifiedHead>>); 5] = [
        |heads| heads.clear(),
        |heads| drop(heads.pop()),
        |heads| heads.reverse(),
        |heads| Arc::make_mut(heads.last_mut().unwrap()).votes.signatures.truncate(2),
        |heads| {
            let header = Header { inputs_digest: Digest::ZERO, ..heads.pop().unwrap().header };
            heads.push(Arc::new(CONSORTIUM.certify_header(header)));
        },
    ];
    for edit in edits {
        let mut header = header.clone();
        edit(&mut header.heads);
        assert!(verify_range((header, requests.clone())).is_err());
    }
}

#[test]
fn export_ends_at_the_head_for_any_arguments() {
    assert!(TestLedger::new(0).ledger.get_reader().export_range(0, 1).unwrap().is_none());
    let source = TestLedger::new(3);
    let reader = source.ledger.get_reader();
    let byte_count = reader.get_byte_count();
    for offset in [byte_count, u64::MAX] {
        assert!(reader.export_range(offset, u64::MAX).unwrap().is_none());
    }
    assert_eq!(download_range(&source, 1, u64::MAX).unwrap().0.byte_count, byte_count);
}

#[test]
fn certificates_count_toward_the_size_of_a_range_header() {
    let options = LedgerOptions { certificate_interval_bytes: 1, ..LedgerOptions::default() };
    let mut source = TestLedger::with_options(0, options);
    for _ in 0..4000 {
        let state = source.ledger.build(&build_draft(&source.ledger.get_chain_state(), &[]));
        source.ledger.commit(&certify_state(&state.unwrap().unwrap())).unwrap();
    }
    let header = source.ledger.get_reader().export_range(0, u64::MAX).unwrap().unwrap();
    let byte_count = encode(&header.into_header()).len();
    assert!(byte_count.abs_diff(2 << 20) < 64 << 10, "{byte_count}");
}

#[test]
fn certificates_that_the_source_of_a_copy_has_lost_are_fetched() {
    let (peer, mut copy) = (TestLedger::new(400).reopen_ledger(), TestLedger::new(3));
    let source = copy_directory(peer.directory.path());
    let path = source.path().join("certificates");
    let mut bytes = std::fs::read(&path).unwrap();
    let length = bytes.len();
    bytes[length / 20..length - length / 20].fill(0);
    std::fs::write(path, bytes).unwrap();

    let edited_offset = peer.ledger.get_reader().get_byte_count() / 10 * 9;
    flip_stream_byte(source.path(), edited_offset);
    assert!(copy.ledger.copy_blocks(&open_source(source.path()), |_| {}).is_err());
    copy.ledger.get_reader().check_ledger().unwrap();
    flip_stream_byte(source.path(), edited_offset);
    copy.ledger.copy_blocks(&open_source(source.path()), |_| {}).unwrap();

    let copy = copy.reopen_ledger();
    assert_contents(&copy.ledger, &peer.blocks);
    crate::repair::repair_ledger(&copy.ledger, &peer);
    let (header, _) = download_range(&copy, edited_offset / 2, 1).unwrap();
    assert!(header.byte_count < 10_000, "{}", header.byte_count);
}
