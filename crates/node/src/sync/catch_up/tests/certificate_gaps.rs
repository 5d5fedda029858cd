//! Catch-up and repair from sources that have lost stored certificates.

use std::fs;
use std::time::Instant;

use kiravale_ledger::ImportError;
use tempfile::TempDir;

use super::super::download::{DownloadError, download_range};
use super::*;

/// Proving the first range takes several requests.
const BLOCK_COUNT: u64 = 2 * MAX_ANCESTOR_COUNT + 100;
const INTERVAL_BYTES: u64 = 8000;

fn open_ledger(fixture: &TestConsortium, directory: &TempDir) -> Ledger {
    let options =
        LedgerOptions { certificate_interval_bytes: INTERVAL_BYTES, ..Default::default() };
    Ledger::open(directory.path(), fixture.committee.clone(), options).unwrap()
}

/// With `has_gap` the ledger keeps only its first and last certificates.
fn create_source(fixture: &TestConsortium, block_count: u64, has_gap: bool) -> (Ledger, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let mut ledger = open_ledger(fixture, &directory);
    (0..block_count).for_each(|_| commit_block(fixture, &mut ledger, 1, 2000));
    ledger.get_syncer().sync().unwrap();
    if has_gap {
        erase_inner_certificates(&directory);
    }
    (ledger, directory)
}

fn erase_inner_certificates(directory: &TempDir) {
    let path = directory.path().join("certificates");
    let mut bytes = fs::read(&path).unwrap();
    let end = bytes.len() - 2000;
    bytes[2000..end].fill(0);
    fs::write(path, bytes).unwrap();
}

/// Imports downloaded ranges until the ledger reaches `target_height` or fails.
fn import_ranges(
    network: &TestNetwork,
    ledger: &mut Ledger,
    target_height: Height,
) -> Result<(), ImportError> {
    network.nodes[3].1.send_replace(CatchUpGoal {
        target_height,
        is_target_final: false,
        sources: SOURCES.to_vec(),
    });
    while ledger.get_chain_state().header.height < target_height {
        let command = network.ledger_queue.take_first(Some(Instant::now() + TEST_TIMEOUT));
        let Some(LedgerCommand::Import(range, reply)) = command else {
            panic!("no import within {TEST_TIMEOUT:?}");
        };
        ledger.import_range(*range)?;
        let _ = reply.send(true);
    }
    Ok(())
}

async fn download_first_range(network: &TestNetwork) -> Result<VerifiedRange, DownloadError> {
    let requester = &network.nodes[3].2;
    let offer = requester.fetch_offer(SOURCES[0], 0, CHUNK_BYTES).await.unwrap();
    assert!(offer.header.get_header().byte_count < CHUNK_BYTES + INTERVAL_BYTES);
    download_range(requester.clone(), offer, || SOURCES.to_vec(), Vec::new()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gap_of_all_sources_is_downloaded_in_ranges_of_the_requested_length() {
    let fixture = TestConsortium::new(4, 1);
    let (source, _source_directory) = create_source(&fixture, BLOCK_COUNT, true);
    let (mut ledger, directory) = create_source(&fixture, 0, false);
    let readers = [&source, &source, &source, &ledger].map(Ledger::get_reader);
    let forge_ancestor = |mut response| {
        if let Response::Ancestors(headers) = &mut response {
            headers[0].parent = Digest::ZERO;
        }
        Some(response)
    };
    let network = connect_nodes(&fixture, readers, forge_ancestor, false).await;
    ledger.import_range(download_first_range(&network).await.unwrap()).unwrap();
    let probes = crate::common::progress::ProgressProbes::default();
    probes.watch_ledger_thread(ledger.get_reader(), || Duration::MAX);
    assert_eq!(probes.measure_steps(), [("ledger", Duration::MAX)]);
    let error = import_ranges(&network, &mut ledger, Height(BLOCK_COUNT / 8)).unwrap_err();
    assert!(probes.measure_steps()[0].1 < Duration::MAX, "storing the gap counts as one step");
    assert!(error.to_string().contains("reopening the ledger recovers them"), "{error}");
    drop((ledger, probes));
    let ledger = open_ledger(&fixture, &directory);
    assert_eq!(ledger.get_lost_positions(), None);
    let range = source.get_reader().export_range(CHUNK_BYTES, 1).unwrap().unwrap();
    assert_eq!(ledger.get_chain_state().header, range.get_head().header);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tail_with_a_forged_last_block_is_refused() {
    let fixture = TestConsortium::new(4, 1);
    let (source, _directory) = create_source(&fixture, BLOCK_COUNT, true);
    let forge_last_block = |mut response| {
        if let Response::Header { header, .. } = &mut response {
            header.blocks.last_mut().unwrap().header.epoch = Epoch(7);
        }
        Some(response)
    };
    let readers = [&source; 4].map(Ledger::get_reader);
    let network = connect_nodes(&fixture, readers, forge_last_block, false).await;
    assert!(matches!(download_first_range(&network).await, Err(DownloadError::WrongTail)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn staged_blocks_do_not_hide_sources_that_end_among_them() {
    let fixture = TestConsortium::new(4, 1);
    let (source, _source_directory) = create_source(&fixture, BLOCK_COUNT, true);
    let (short, _short_directory) = create_source(&fixture, 100, false);
    let (mut ledger, _directory) = create_source(&fixture, 0, false);
    let network = connect_nodes(&fixture, [&source; 4].map(Ledger::get_reader), Some, false).await;
    ledger.import_range(download_first_range(&network).await.unwrap()).unwrap();
    assert!(ledger.get_reader().get_staged_end().unwrap().1 > Height(100));

    let readers = [&short, &short, &short, &ledger].map(Ledger::get_reader);
    let network = connect_nodes(&fixture, readers, Some, false).await;
    import_ranges(&network, &mut ledger, Height(100)).unwrap();
    assert_eq!(ledger.get_chain_state(), short.get_chain_state());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repair_takes_the_certificates_of_an_intact_source() {
    let fixture = TestConsortium::new(4, 1);
    // The shorter gap is served as one range.
    for block_count in [60, 400] {
        let [(intact, _intact_directory), (damaged, _damaged_directory)] =
            [false, true].map(|has_gap| create_source(&fixture, block_count, has_gap));
        let expected = intact.get_reader().export_range(0, 100_000).unwrap().unwrap().into_header();
        let readers = [&damaged, &intact, &intact, &damaged].map(Ledger::get_reader);
        let network = connect_nodes(&fixture, readers, Some, false).await;
        let requester = &network.nodes[3].2;
        let offer = requester.fetch_offer(SOURCES[0], 0, 100_000).await.unwrap();
        let client = RepairClient(requester.clone());
        let offer = client.find_densest_offer(offer, 0..100_000, &SOURCES).await;
        assert!(*offer.header.get_header() == expected);
        for _ in 0..20 {
            SOURCES[1..].iter().for_each(|&it| requester.lock_selector().record_failure(it));
            let header = client.fetch_header(0..100_000).await;
            assert!(header.is_none_or(|header| *header.get_header() == expected));
        }
    }
}
