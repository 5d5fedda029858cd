//! Validators 2 and 3 download one range from validators 0 and 1.

use super::super::download::download_range;
use super::*;

struct SharedDownload {
    network: TestNetwork,
    ledger_bytes: u64,
    _ledgers: [(Ledger, tempfile::TempDir); 2],
}

impl SharedDownload {
    async fn connect(filter: ResponseFilter) -> Self {
        let fixture = TestConsortium::new(4, 1);
        let mut ledgers = [(); 2].map(|()| open_temporary_ledger(&fixture));
        commit_block(&fixture, &mut ledgers[0].0, 32, PAYLOAD_BYTES);
        let readers = [0, 0, 1, 1].map(|index| ledgers[index].0.get_reader());
        let ledger_bytes = readers[0].get_byte_count();
        let network = connect_nodes(&fixture, readers, filter, false).await;
        Self { network, ledger_bytes, _ledgers: ledgers }
    }

    /// Both validators know the range before either asks for a chunk.
    async fn download_ledger(&self, group: &[u16]) {
        let mut downloads = Vec::new();
        for (.., requester) in &self.network.nodes[2..] {
            let offer = requester.fetch_offer(SOURCES[1], 0, RANGE_BYTES).await.unwrap();
            let group = group.iter().copied().map(ValidatorIndex).collect();
            downloads.push(download_range(
                requester.clone(),
                offer,
                || SOURCES[..2].to_vec(),
                group,
            ));
        }
        let ranges = tokio::time::timeout(TEST_TIMEOUT, futures::future::join_all(downloads));
        for range in ranges.await.unwrap() {
            assert_eq!(range.unwrap().get_offsets(), 0..self.ledger_bytes);
        }
    }

    fn count_source_bytes(&self) -> u64 {
        self.network.received_bytes[..2].iter().map(|it| it.load(Ordering::Relaxed)).sum()
    }
}

#[tokio::test]
async fn sources_send_each_chunk_to_one_member_of_the_group() {
    for (group, expected_copy_count) in [(&[][..], 2), (&[2, 3], 1)] {
        let download = SharedDownload::connect(Some).await;
        download.download_ledger(group).await;
        assert_eq!(download.count_source_bytes() / download.ledger_bytes, expected_copy_count);
    }
}

#[tokio::test]
async fn a_member_that_hangs_is_replaced_by_a_source() {
    SharedDownload::connect(|_| None).await.download_ledger(&[0, 2, 3]).await;
}

#[tokio::test]
async fn a_member_passes_on_no_false_chunk() {
    let download = SharedDownload::connect(falsify_chunk).await;
    download.download_ledger(&[2, 3]).await;
    let is_excluded = |peer| {
        let mut requesters = download.network.nodes.iter().map(|(.., requester)| requester);
        requesters.any(|it| it.lock_selector().is_excluded(ValidatorIndex(peer)))
    };
    assert_eq!([0, 1, 2, 3].map(is_excluded), [true, false, false, false]);
}

#[tokio::test]
async fn a_member_fetches_only_the_chunks_that_it_needs_itself() {
    let download = SharedDownload::connect(Some).await;
    download.download_ledger(&[2, 3]).await;
    let requester = &download.network.nodes[3].2;
    for (start, end, is_served) in
        [(4, 8, true), (5, 9, false), (4, 7, false), (8, 4, false), (32, 36, false)]
    {
        let chunk = requester.fetch_chunk_for_group(Position(start)..Position(end)).await;
        assert_eq!(chunk.is_some(), is_served, "positions {start}..{end}");
    }
}
