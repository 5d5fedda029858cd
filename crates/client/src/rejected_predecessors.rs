//! Finds the requests whose `after` names a rejection (R6). That is final, so they can never commit, although
//! validators only report their predecessor as missing. The same look-up finds the predecessors that are recorded.

use std::collections::HashSet;
use std::sync::Arc;

use kiravale_types::{CertifiedHead, Position, Request, RequestId};
use tokio::time::sleep;

use crate::Error;
use crate::expiry::RETRY_DELAY;
use crate::reads::Reader;

/// A request of the client's own key whose `after` is a request id.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct WaitingRequest {
    request_id: RequestId,
    after: RequestId,
}

pub(crate) type WaitingRequests = HashSet<WaitingRequest>;

/// What the ledger holds of the predecessors of some requests.
#[derive(Default)]
pub(crate) struct PredecessorStates {
    pub recorded_ids: HashSet<RequestId>,
    /// The requests whose `after` is rejected and whose own id has no entry.
    pub failed_requests: WaitingRequests,
}

impl WaitingRequest {
    pub fn from_request(request: &Request, reader: &Reader) -> Option<Self> {
        let after = request.get_after().filter(|it| !it.is_label())?;
        // A bulk look-up finds only the requests of the caller's member.
        (request.get_client() == reader.pool.identity.signer.get_public_key())
            .then(|| Self { request_id: request.get_key().request_id, after })
    }
}

/// A result without failed requests takes at least [`RETRY_DELAY`], which limits the rate of look-ups.
pub(crate) async fn look_up_predecessors(
    reader: Arc<Reader>,
    requests: WaitingRequests,
) -> PredecessorStates {
    let states = read_states(&reader, Vec::from_iter(requests)).await.unwrap_or_default();
    if states.failed_requests.is_empty() {
        sleep(RETRY_DELAY).await;
    }
    states
}

async fn read_states(
    reader: &Arc<Reader>,
    mut requests: Vec<WaitingRequest>,
) -> Result<PredecessorStates, Error> {
    let get_end =
        |head: Option<Arc<CertifiedHead>>| Position(head.map_or(0, |head| head.header.entry_count));
    let end = get_end(reader.read_range(Position(0), 0).await?.head);
    let mut recorded_ids = HashSet::new();
    // A rejection is an entry, and no record.
    for include_rejections in [true, false] {
        let request_ids = Vec::from_iter(requests.iter().map(|it| it.after));
        let mut origins =
            reader.find_requests(&request_ids, end, include_rejections).await?.into_iter();
        requests.retain(|request| {
            let is_found = origins.next().flatten().is_some();
            recorded_ids.extend((is_found && !include_rejections).then_some(request.after));
            is_found == include_rejections
        });
    }
    if !requests.is_empty() {
        let end = get_end(reader.get_latest_head().await?);
        let request_ids = Vec::from_iter(requests.iter().map(|it| it.request_id));
        let mut origins = reader.find_requests(&request_ids, end, true).await?.into_iter();
        requests.retain(|_| origins.next() == Some(None));
    }
    Ok(PredecessorStates { recorded_ids, failed_requests: requests.into_iter().collect() })
}
