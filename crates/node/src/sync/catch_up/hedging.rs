//! Repeats an overdue request at further sources, and keeps waiting for the earlier ones.

use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kiravale_flow::download::HEDGE_CHECK_INTERVAL;
use kiravale_types::{ValidatorIndex, ValidatorSet};
use tokio::time::{sleep, timeout};

use super::requests::{PendingRequest, Requester};

/// When and where a request is repeated.
pub(super) struct HedgePolicy {
    pub sources: Vec<ValidatorIndex>,
    /// The age at which the latest copy of the request is overdue.
    pub delay: Duration,
    /// The number of further sources that are then asked.
    pub fan_out: usize,
}

/// Returns the first result of `fetch`, or `None` once every source is in `failed_sources`.
///
/// The argument of `get_policy` says that the request is overdue and no source is left to ask. The
/// failed sources are then asked again, so that a source cannot hold the request by not answering.
pub(super) async fn fetch_hedged<'a, T, F: Future<Output = Option<T>>>(
    requester: &'a Requester,
    failed_sources: &mut ValidatorSet,
    get_policy: impl Fn(bool) -> HedgePolicy,
    mut fetch: impl FnMut(PendingRequest<'a>) -> F,
) -> Option<T> {
    let (mut requests, mut pending_sources) = (FuturesUnordered::new(), ValidatorSet::default());
    let (mut started_at, mut start_count, mut is_stalled) = (Instant::now(), 1, false);
    loop {
        let HedgePolicy { sources, delay, fan_out } = get_policy(is_stalled);
        is_stalled = started_at.elapsed() >= delay;
        for _ in 0..if is_stalled { fan_out } else { start_count } {
            let candidates = sources.iter().copied();
            let candidates = candidates
                .filter(|&it| !failed_sources.contains(it) && !pending_sources.contains(it));
            let Some(source) = requester.lock_selector().select_source(candidates) else { break };
            pending_sources.insert(source);
            requests.push(fetch(requester.start_request(source)).map(move |it| (source, it)));
            (started_at, is_stalled) = (Instant::now(), false);
        }
        if is_stalled {
            *failed_sources = ValidatorSet::default();
        }
        start_count = 0;
        let Ok(outcome) = timeout(HEDGE_CHECK_INTERVAL, requests.next()).await else { continue };
        let (source, result) = outcome?;
        if result.is_some() {
            return result;
        }
        requester.lock_selector().record_failure(source);
        pending_sources.remove(source);
        failed_sources.insert(source);
        start_count = 1;
    }
}

/// Waits until requests that have just been sent to `sources` are overdue.
pub(super) async fn wait_until_overdue(
    requester: &Requester,
    sources: &[ValidatorIndex],
    factor: u32,
) {
    let started_at = Instant::now();
    let get_delay = || requester.lock_selector().get_hedge_delay(sources, factor);
    while started_at.elapsed() < get_delay() {
        sleep(HEDGE_CHECK_INTERVAL).await;
    }
}
