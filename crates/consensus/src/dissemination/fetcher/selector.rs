//! F6: which holders a request goes to.

use std::time::Duration;

use kiravale_types::{ValidatorIndex, ValidatorSet};

use crate::dissemination::peers::Peers;
use crate::policy::{
    CHAIN_FAN_OUT, FETCH_MARGIN, HOLDER_PENALTY_DECAY_FACTOR, MAX_ROUND_TRIP, OWNER_FETCH_DELAY,
};
use crate::{Config, FetchItem};

pub(crate) struct HolderSelector {
    pub leader: Option<ValidatorIndex>,
    /// Whether commits have stopped until a quorum, which may need this validator, has voted.
    pub is_urgent: bool,
    /// D5: whether catch-up shares the link with the answers.
    pub is_downloading: bool,
    /// What queues on narrow links add to the wait for an answer with batches.
    pub link_backlog: Duration,
    own_index: ValidatorIndex,
    weak_quorum: usize,
    /// By peer, when the penalty for its unanswered requests has decayed to zero.
    penalties_expire_at: Vec<Duration>,
}

impl HolderSelector {
    pub fn new(Config { committee, own_index, .. }: &Config) -> Self {
        Self {
            leader: None,
            is_urgent: false,
            is_downloading: false,
            link_backlog: Duration::ZERO,
            own_index: *own_index,
            weak_quorum: committee.get_weak_quorum(),
            penalties_expire_at: vec![Duration::ZERO; committee.get_size()],
        }
    }

    /// Makes each of `holders` count as farther away. Near holders that never answer would otherwise
    /// delay every fetch.
    pub(super) fn record_timeouts(&mut self, peers: &Peers, holders: ValidatorSet, now: Duration) {
        for holder in holders.iter() {
            let penalty =
                2 * self.get_penalty(holder, now) + peers.get_round_trip(holder) + FETCH_MARGIN;
            self.penalties_expire_at[holder.as_usize()] =
                now + HOLDER_PENALTY_DECAY_FACTOR * penalty.min(MAX_ROUND_TRIP);
        }
    }

    /// Returns those of `candidates` to ask for `item` after `request_count` unanswered requests.
    ///
    /// The first two requests go to one holder each. A small item is then asked of f + 1, so of an
    /// honest one. That many copies of batches would fill the link and make every later answer late.
    /// While `is_urgent` holds, a small item is asked of f + 1 at once. A leader skips the first two
    /// requests for what its parent needs, because a holder that does not answer would cost its term.
    pub(super) fn select_holders(
        &self,
        peers: &Peers,
        item: &FetchItem,
        candidates: ValidatorSet,
        request_count: u32,
        now: Duration,
    ) -> Vec<ValidatorIndex> {
        let is_leading =
            self.leader == Some(self.own_index) && !matches!(item, FetchItem::Batch(_));
        let request_count = request_count + 2 * u32::from(is_leading);
        let (owner, leader, fan_out) = match item {
            FetchItem::Batch(id) => (Some(id.owner), None, 1),
            FetchItem::Chain(id, _) if self.is_downloading => (Some(id.owner), self.leader, 1),
            FetchItem::Chain(id, _) => (Some(id.owner), self.leader, CHAIN_FAN_OUT),
            _ => (None, None, self.weak_quorum),
        };
        let mut holders = peers.sort_by_distance(candidates);
        // D5: a background fetch would take bandwidth from that holder's download.
        holders.retain(|&it| !(matches!(item, FetchItem::Batch(_)) && peers.is_far_behind(it)));
        holders.sort_by_key(|&holder| {
            let (penalty, is_owner) = (self.get_penalty(holder, now), Some(holder) == owner);
            let is_usable = peers.get_alive().contains(holder) && !peers.is_ignored(holder);
            // An honest leader or owner may be the only honest holder.
            let is_source = ((is_owner || Some(holder) == leader) && penalty.is_zero())
                || (is_owner && request_count > 1);
            // A batch is often late because its owner's uplink is full.
            let distance =
                peers.get_round_trip(holder) + penalty + OWNER_FETCH_DELAY * u32::from(is_owner);
            (!is_usable, !(is_source && request_count > 0), distance)
        });
        let is_single = request_count < 2 && (owner.is_some() || !self.is_urgent);
        holders.truncate(if is_single { 1 } else { fan_out });
        holders
    }

    fn get_penalty(&self, holder: ValidatorIndex, now: Duration) -> Duration {
        self.penalties_expire_at[holder.as_usize()].saturating_sub(now)
            / HOLDER_PENALTY_DECAY_FACTOR
    }
}
