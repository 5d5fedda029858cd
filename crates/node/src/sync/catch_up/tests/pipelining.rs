//! How many ranges a client downloads ahead of its import.

use super::super::client::MAX_QUEUED_RANGE_COUNT;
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
    for _ in 0..=MAX_QUEUED_RANGE_COUNT {
        commit_block(&fixture, &mut ledgers[0].0, 90, PAYLOAD_BYTES);
    }
    let readers = [0, 1, 1, 1].map(|index| ledgers[index].0.get_reader());
    let target_height = readers[0].get_stream_end().1;
    let network = connect_nodes(&fixture, readers, drop_chunks, false).await;
    network.nodes[3].1.send_replace(CatchUpGoal { target_height, sources: vec![SOURCES[0]] });
    let wait_for_headers = async {
        while HEADER_COUNT.load(Ordering::Relaxed) < 8 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, wait_for_headers).await.unwrap();
}
