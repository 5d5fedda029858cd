//! Proves the tail of a range, backward along the hash chain from the next certificate.

use std::collections::BTreeMap;

use kiravale_flow::download::HEADER_HEDGE_FACTOR;
use kiravale_ledger::VerifiedHeader;
use kiravale_types::{Digest, Header, Height};
use tokio::sync::Mutex;

use super::download::DownloadError;
use super::hedging::{HedgePolicy, fetch_hedged};
use super::requests::{PendingRequest, Requester};
use super::{MAX_ANCESTOR_COUNT, Query, Response};

/// The proven parent hashes of the blocks at multiples of [`MAX_ANCESTOR_COUNT`]. With them only the
/// first range of a gap needs more than one request.
#[derive(Default)]
pub(super) struct ProvenHashes(Mutex<BTreeMap<Height, Digest>>);

/// Fails unless the last block of `range`, which has a tail, is certified history.
pub(super) async fn prove_tail(
    requester: &Requester,
    range: &VerifiedHeader,
) -> Result<(), DownloadError> {
    let (last, certified) = (range.get_last_header(), &range.get_head().header);
    let mut hashes = requester.proven_hashes.0.lock().await;
    let nearest = hashes.range(last.height.next()..certified.height).next();
    let (mut height, mut parent_hash) =
        nearest.map_or((certified.height, certified.parent), |(&height, &hash)| (height, hash));
    while height > last.height.next() {
        let multiple = Height((height.0 - 1) / MAX_ANCESTOR_COUNT * MAX_ANCESTOR_COUNT);
        let start = multiple.max(last.height.next());
        parent_hash = fetch_parent_hash(requester, start, height, parent_hash).await?;
        height = start;
        hashes.extend((height == multiple).then_some((height, parent_hash)));
    }
    (parent_hash == last.compute_hash()).then_some(()).ok_or(DownloadError::WrongTail)
}

/// Returns the parent hash of the block at `start`, given that of the block at `end`.
async fn fetch_parent_hash(
    requester: &Requester,
    start: Height,
    end: Height,
    end_parent_hash: Digest,
) -> Result<Digest, DownloadError> {
    let get_policy = |_| {
        let sources = requester.list_connected_peers();
        let delay = requester.lock_selector().get_hedge_delay(&sources, HEADER_HEDGE_FACTOR);
        HedgePolicy { sources, delay, fan_out: 1 }
    };
    let fetch = |request| request_parent_hash(requester, request, start, end, end_parent_hash);
    let hash = fetch_hedged(requester, &mut Default::default(), get_policy, fetch).await;
    hash.ok_or(DownloadError::Unavailable)
}

async fn request_parent_hash(
    requester: &Requester,
    request: PendingRequest<'_>,
    start: Height,
    end: Height,
    end_parent_hash: Digest,
) -> Option<Digest> {
    let count = end.0 - start.0;
    let Response::Ancestors(headers) =
        request.send_query(Query::Ancestors { start, count }).await?
    else {
        return None;
    };
    let get_parent =
        |hash, header: &Header| (header.compute_hash() == hash).then_some(header.parent);
    let headers = (headers.len() as u64 == count).then_some(headers)?;
    let hash = headers.iter().try_rfold(end_parent_hash, get_parent)?;
    requester.lock_selector().record_response(request.source, request.get_age());
    Some(hash)
}
