//! Downloads the peers' copy of a damaged range (T3).

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_flow::download::HEADER_HEDGE_FACTOR;
use kiravale_ledger::{VerifiedHeader, VerifiedRange};
use kiravale_types::{Header, ValidatorIndex};
use tokio::sync::watch;

use super::download::download_range;
use super::hedging::{HedgePolicy, fetch_hedged, wait_until_overdue};
use super::requests::{RangeOffer, Requester};

/// An intact ledger can skip this many due certificates, because a commit may have several blocks.
const MAX_ORDINARY_SKIPPED_COUNT: u64 = 1;

/// Fetches ranges that the ledger should already hold.
#[derive(Clone)]
pub struct RepairClient(pub(super) Arc<Requester>);

/// Yields the [`RepairClient`] of the current validator set.
pub struct RepairSource(pub(super) watch::Receiver<Arc<Requester>>);

impl RepairSource {
    /// Returns the result of `fetch`, or `None` as soon as the set changes.
    pub async fn run_attempt<T>(
        &self,
        fetch: impl AsyncFn(RepairClient) -> Option<T>,
    ) -> Option<T> {
        let mut requester = self.0.clone();
        let client = RepairClient(requester.borrow_and_update().clone());
        tokio::select! {
            result = fetch(client) => result,
            Ok(()) = requester.changed() => None,
        }
    }
}

impl RepairClient {
    /// Returns the blocks from the one that contains `offsets.start`, or `None` if this attempt
    /// fails. The local files cannot confirm their offset, so f + 1 peers must agree on it.
    pub async fn fetch_range(&self, offsets: Range<u64>) -> Option<VerifiedRange> {
        let (offer, peers) = self.fetch_confirmed_offer(offsets).await?;
        let source = offer.source;
        let range = download_range(self.0.clone(), offer, move || peers.clone(), Vec::new()).await;
        range.inspect_err(|_| self.0.lock_selector().exclude_source(source)).ok()
    }

    /// Like [`RepairClient::fetch_range`], without the entries.
    pub async fn fetch_header(&self, offsets: Range<u64>) -> Option<Arc<VerifiedHeader>> {
        Some(self.fetch_confirmed_offer(offsets).await?.0.header)
    }

    /// Also returns the peers that were connected.
    async fn fetch_confirmed_offer(
        &self,
        offsets: Range<u64>,
    ) -> Option<(RangeOffer, Vec<ValidatorIndex>)> {
        let requester = &self.0;
        requester.lock_selector().start_session();
        let peers = requester.list_connected_peers();
        let (start, witnesses) = self.confirm_start(offsets.start, &peers).await?;
        let get_policy = |_| {
            let delay = requester.lock_selector().get_hedge_delay(&witnesses, HEADER_HEDGE_FACTOR);
            HedgePolicy { sources: witnesses.clone(), delay, fan_out: 1 }
        };
        let fetch =
            |request| requester.request_offer(request, offsets.start, offsets.end - offsets.start);
        let offer = fetch_hedged(requester, &mut Default::default(), get_policy, fetch).await?;
        if get_start(&offer) != start {
            requester.lock_selector().exclude_source(offer.source);
            return None;
        }
        Some((self.find_densest_offer(offer, offsets, &peers).await, peers))
    }

    /// Replaces an `offer` that skips certificates by the one that skips the fewest. A repair keeps only
    /// its source's certificates, so it hears f + 1 sources, and all that are not overdue.
    pub(super) async fn find_densest_offer(
        &self,
        offer: RangeOffer,
        offsets: Range<u64>,
        peers: &[ValidatorIndex],
    ) -> RangeOffer {
        let requester = &self.0;
        // The tables may be the damaged part.
        let count_skipped = |RangeOffer { header, .. }: &RangeOffer| {
            requester.reader.count_skipped_certificates(header).unwrap_or(header.has_tail().into())
        };
        let mut requests: FuturesUnordered<_> = (peers
            .iter()
            .filter(|&&peer| peer != offer.source))
        .map(|&peer| requester.fetch_offer(peer, offsets.start, offsets.end - offsets.start))
        .collect();
        let mut overdue = pin!(wait_until_overdue(requester, peers, HEADER_HEDGE_FACTOR));
        let (mut skipped_count, mut best, mut offer_count) = (count_skipped(&offer), offer, 1);
        while skipped_count > MAX_ORDINARY_SKIPPED_COUNT {
            let response = tokio::select! {
                response = requests.next() => response,
                () = &mut overdue, if offer_count >= requester.committee.get_weak_quorum() => None,
            };
            let Some(other) = response else { break };
            let Some(other) = other.filter(|it| get_start(it) == get_start(&best)) else {
                continue;
            };
            offer_count += 1;
            if let count = count_skipped(&other)
                && count < skipped_count
            {
                (skipped_count, best) = (count, other);
            }
        }
        best
    }

    /// Returns the start of the block that contains `offset`, and the f + 1 peers that state it.
    async fn confirm_start(
        &self,
        offset: u64,
        peers: &[ValidatorIndex],
    ) -> Option<((u64, Header), Vec<ValidatorIndex>)> {
        let offers: FuturesUnordered<_> =
            peers.iter().map(|&peer| self.0.fetch_offer(peer, offset, 1)).collect();
        let mut offers =
            pin!(offers.take_until(wait_until_overdue(&self.0, peers, HEADER_HEDGE_FACTOR)));
        let mut claims = Vec::new();
        while let Some(offer) = offers.next().await {
            let Some(offer) = offer else { continue };
            let start = get_start(&offer);
            claims.push((start, offer.source));
            let witnesses = claims.iter().filter(|(other, _)| *other == start);
            let witnesses: Vec<_> = witnesses.map(|&(_, source)| source).collect();
            if witnesses.len() >= self.0.committee.get_weak_quorum() {
                return Some((start, witnesses));
            }
        }
        None
    }
}

fn get_start(offer: &RangeOffer) -> (u64, Header) {
    let header = offer.header.get_header();
    (header.start_offset, header.parent)
}
