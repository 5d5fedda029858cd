//! F6: which holders a request goes to.

use kiravale_types::{Digest, ValidatorIndex, ValidatorSet};

use crate::peers::Peers;
use crate::policy::CHAIN_FAN_OUT;
use crate::{Config, FetchItem};

pub(crate) struct HolderSelector {
    pub leader: Option<ValidatorIndex>,
    weak_quorum: usize,
    /// The state of the random draws.
    seed: Digest,
}

impl HolderSelector {
    pub fn new(config: &Config) -> Self {
        let seed = Digest::hash_bytes(&config.start_nonce);
        Self { leader: None, weak_quorum: config.committee.get_weak_quorum(), seed }
    }

    /// Returns those of `candidates` to ask for `item` after `request_count` unanswered requests.
    ///
    /// The first two requests go to one holder each. A small item is then asked of f + 1, so of an
    /// honest one. That many copies of batches would fill the link and make every later answer late,
    /// so their holders are drawn at random, and over half of a quorum's are honest.
    pub(super) fn select_holders(
        &mut self,
        peers: &Peers,
        item: &FetchItem,
        candidates: ValidatorSet,
        request_count: u32,
    ) -> Vec<ValidatorIndex> {
        let mut holders = peers.sort_by_distance(candidates);
        let fan_out = match item {
            FetchItem::Batch(id) | FetchItem::Chain(id, _) => {
                if request_count == 0 {
                    // A batch is late because its owner is faulty, or because that uplink is full.
                    holders.sort_by_key(|&holder| holder == id.owner);
                } else {
                    self.shuffle_holders(peers, &mut holders);
                }
                if matches!(item, FetchItem::Chain(..)) { CHAIN_FAN_OUT } else { 1 }
            }
            _ => self.weak_quorum,
        };
        holders.truncate(if request_count < 2 { 1 } else { fan_out });
        holders
    }

    /// The leader comes first, because it holds all that it proposes. Peers see the start nonce, so the
    /// arrival times of their messages make the order unpredictable.
    fn shuffle_holders(&mut self, peers: &Peers, holders: &mut [ValidatorIndex]) {
        holders.sort_by_cached_key(|&holder| {
            let heard_at = peers.get_heard_at(holder).as_nanos().to_le_bytes();
            self.seed = Digest::hash_parts(&[&self.seed.0, &heard_at]);
            (!peers.get_alive().contains(holder), Some(holder) != self.leader, self.seed)
        });
    }
}
