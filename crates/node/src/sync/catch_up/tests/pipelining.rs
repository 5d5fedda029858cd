//! How many ranges a client downloads ahead of its import.

use super::*;

#[tokio::test]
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
    network.nodes[3].1.send_replace(CatchUpGoal {
        target_height,
        is_target_final: false,
        sources: vec![SOURCES[0]],
    });
    wait_for_count(&HEADER_COUNT, 8).await;
}

/// Nothing imports, so the first range stays in flight.
#[tokio::test]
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
        let goal = CatchUpGoal {
            target_height: Height(height),
            is_target_final: false,
            sources: vec![SOURCES[0]],
        };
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

/// No chunk arrives. The ledger then gets the range's block, as it does from the core.
#[tokio::test]
async fn a_range_that_the_core_commits_first_is_cancelled() {
    static CHUNK_COUNT: AtomicU64 = AtomicU64::new(0);
    let drop_chunks: ResponseFilter = |response| match response {
        Response::Header { header, head, .. } => {
            Some(Response::Header { header, chunk: None, head })
        }
        _ => {
            CHUNK_COUNT.fetch_add(1, Ordering::Relaxed);
            None
        }
    };
    let fixture = TestConsortium::new(4, 1);
    let mut ledgers = [(); 3].map(|()| open_temporary_ledger(&fixture));
    let draft = build_draft(&fixture, &ledgers[0].0, 1, 10);
    commit_draft(&fixture, &mut ledgers[0].0, &draft);
    let readers = [0, 1, 1, 2].map(|index| ledgers[index].0.get_reader());
    let network = connect_nodes(&fixture, readers, drop_chunks, false).await;
    let (_, goal, requester) = &network.nodes[3];
    let sources = vec![SOURCES[0]];
    goal.send_replace(CatchUpGoal { target_height: Height(1), is_target_final: true, sources });
    wait_for_count(&CHUNK_COUNT, 1).await;
    commit_draft(&fixture, &mut ledgers[2].0, &draft);
    wait_for_idle_requester(requester).await;
}

/// Only the first header arrives, so the request for the next is in flight when the core commits its range.
#[tokio::test]
async fn a_cancelled_session_does_not_wait_for_its_next_range() {
    static RESPONSE_COUNT: AtomicU64 = AtomicU64::new(0);
    let keep_first_header: ResponseFilter =
        |response| match (RESPONSE_COUNT.fetch_add(1, Ordering::Relaxed), response) {
            (0, Response::Header { header, head, .. }) => {
                Some(Response::Header { header, chunk: None, head })
            }
            _ => None,
        };
    let fixture = TestConsortium::new(4, 1);
    let mut ledgers = [(); 3].map(|()| open_temporary_ledger(&fixture));
    let draft = build_draft(&fixture, &ledgers[0].0, 1, 10);
    commit_draft(&fixture, &mut ledgers[0].0, &draft);
    let readers = [0, 1, 1, 2].map(|index| ledgers[index].0.get_reader());
    let network = connect_nodes(&fixture, readers, keep_first_header, false).await;
    let (_, goal, requester) = &network.nodes[3];
    let sources = vec![SOURCES[0]];
    goal.send_replace(CatchUpGoal { target_height: Height(2), is_target_final: true, sources });
    // The header, its chunk, and the answer to the request for the next header.
    wait_for_count(&RESPONSE_COUNT, 3).await;
    commit_draft(&fixture, &mut ledgers[2].0, &draft);
    wait_for_idle_requester(requester).await;
}

async fn wait_for_idle_requester(requester: &Requester) {
    let poll_requests = async {
        while requester.lock_selector().count_requests() > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll_requests).await.expect("the download continues");
}

async fn wait_for_count(counter: &AtomicU64, min_count: u64) {
    let poll_counter = async |min_count| {
        while counter.load(Ordering::Relaxed) < min_count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll_counter(1)).await.expect("no range is requested");
    let result = tokio::time::timeout(TEST_TIMEOUT, poll_counter(min_count)).await;
    result.expect("no further range is requested");
}
