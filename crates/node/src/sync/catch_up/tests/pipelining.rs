//! How many ranges a client downloads ahead of its import.

use super::*;

/// It is short because these tests are expected to fail. Use [`TEST_TIMEOUT`] once they pass.
const LATER_RANGE_TIMEOUT: Duration = Duration::from_secs(2);

#[tokio::test]
#[should_panic(expected = "no further range is requested")]
async fn a_late_chunk_does_not_stop_the_download_of_later_ranges() {
    static HEADER_COUNT: AtomicU64 = AtomicU64::new(0);
    let drop_chunks: ResponseFilter = |response| match response {
        Response::Header { header, head, .. } => {
            HEADER_COUNT.fetch_add(1, Ordering::Relaxed);
            Some(Response::Header { header, chunk: None, head })
        }
        _ => None,
    };
    let fixture = TestConsortium::new(4, 1);
    let mut ledgers = [(); 2].map(|()| open_temporary_ledger(&fixture));
    for _ in 0..8 {
        commit_block(&fixture, &mut ledgers[0].0, 90, PAYLOAD_BYTES);
    }
    let readers = [0, 1, 1, 1].map(|index| ledgers[index].0.get_reader());
    let target_height = readers[0].get_stream_end().1;
    let network = connect_nodes(&fixture, readers, drop_chunks, false).await;
    network.nodes[3].1.send_replace(CatchUpGoal { target_height, sources: vec![SOURCES[0]] });
    wait_for_count(&HEADER_COUNT, 8).await;
}

/// Nothing imports, so the first range stays in flight.
#[tokio::test]
#[should_panic(expected = "no further range is requested")]
async fn a_raised_target_is_downloaded_before_the_import_of_earlier_ranges() {
    static HEADER_COUNT: AtomicU64 = AtomicU64::new(0);
    let count_headers: ResponseFilter = |response| {
        HEADER_COUNT
            .fetch_add(matches!(response, Response::Header { .. }).into(), Ordering::Relaxed);
        Some(response)
    };
    let fixture = TestConsortium::new(4, 1);
    let mut ledgers = [(); 2].map(|()| open_temporary_ledger(&fixture));
    let readers = [0, 1, 1, 1].map(|index| ledgers[index].0.get_reader());
    let network = connect_nodes(&fixture, readers, count_headers, false).await;
    let mut first_import = None;
    for height in 1..=3 {
        commit_block(&fixture, &mut ledgers[0].0, 1, 10);
        let goal = CatchUpGoal { target_height: Height(height), sources: vec![SOURCES[0]] };
        network.nodes[3].1.send_replace(goal);
        wait_for_count(&HEADER_COUNT, height).await;
        // The client has compared the first range with the target before it queues its import.
        if height == 1 {
            let (queue, deadline) =
                (network.ledger_queue.clone(), std::time::Instant::now() + TEST_TIMEOUT);
            first_import = tokio::task::spawn_blocking(move || queue.take_first(Some(deadline)))
                .await
                .unwrap();
        }
    }
    assert!(first_import.is_some());
}

async fn wait_for_count(counter: &AtomicU64, min_count: u64) {
    let poll_counter = async |min_count| {
        while counter.load(Ordering::Relaxed) < min_count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll_counter(1)).await.expect("no range is requested");
    let result = tokio::time::timeout(LATER_RANGE_TIMEOUT, poll_counter(min_count)).await;
    result.expect("no further range is requested");
}
