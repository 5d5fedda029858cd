//! Downloads the peers' copy of a damaged range (T3).

use std::ops::Range;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_ledger::VerifiedRange;
use kiravale_types::{Header, ValidatorIndex};

use super::download::download_range;
use super::requests::{RangeOffer, Requester};

/// Fetches ranges that the ledger should already hold.
#[derive(Clone)]
pub struct RepairClient(pub(super) Arc<Requester>);

impl RepairClient {
    /// Returns the blocks from the one that contains `offsets.start`, or `None` if this attempt
    /// fails. The local files cannot confirm their offset, so f + 1 peers must agree on it.
    pub async fn fetch_range(&self, offsets: Range<u64>) -> Option<VerifiedRange> {
        let requester = &self.0;
        requester.lock_selector().start_session();
        let peers = requester.list_connected_peers();
        let (start, witnesses) = self.confirm_start(offsets.start, &peers).await?;
        let source = requester.lock_selector().select_source(witnesses)?;
        let offer =
            requester.fetch_offer(source, offsets.start, offsets.end - offsets.start).await?;
        if get_start(&offer) == start
            && let Ok(range) = download_range(requester.clone(), offer, peers).await
        {
            return Some(range);
        }
        requester.lock_selector().exclude_source(source);
        None
    }

    /// Returns the start of the block that contains `offset`, and the f + 1 peers that state it.
    async fn confirm_start(
        &self,
        offset: u64,
        peers: &[ValidatorIndex],
    ) -> Option<((u64, Header), Vec<ValidatorIndex>)> {
        let mut offers: FuturesUnordered<_> =
            peers.iter().map(|&peer| self.0.fetch_offer(peer, offset, 1)).collect();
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
