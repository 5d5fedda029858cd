//! Downloads the peers' copy of a damaged range (T3).

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_ledger::{VerifiedHeader, VerifiedRange};
use kiravale_types::{Header, ValidatorIndex};

use super::download::download_range;
use super::hedging::{HEADER_HEDGE_FACTOR, HedgePolicy, fetch_hedged, wait_until_overdue};
use super::requests::{RangeOffer, Requester};

/// Fetches ranges that the ledger should already hold.
#[derive(Clone)]
pub struct RepairClient(pub(super) Arc<Requester>);

impl RepairClient {
    /// Returns the blocks from the one that contains `offsets.start`, or `None` if this attempt
    /// fails. The local files cannot confirm their offset, so f + 1 peers must agree on it.
    pub async fn fetch_range(&self, offsets: Range<u64>) -> Option<VerifiedRange> {
        let (offer, peers) = self.fetch_confirmed_offer(offsets).await?;
        let source = offer.source;
        let range = download_range(self.0.clone(), offer, peers).await;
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
        Some((offer, peers))
    }

    /// Returns the start of the block that contains `offset`, and the f + 1 peers that state it.
    async fn confirm_start(
        &self,
        offset: u64,
        peers: &[ValidatorIndex],
    ) -> Option<((u64, Header), Vec<ValidatorIndex>)> {
        let offers: FuturesUnordered<_> =
            peers.iter().map(|&peer| self.0.fetch_offer(peer, offset, 1)).collect();
        let mut offers = pin!(offers.take_until(wait_until_overdue(&self.0, peers)));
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
