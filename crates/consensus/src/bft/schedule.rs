//! C8: the leader of each term.
//!
//! The terms rotate through a few slots. Each slot has its own list of candidates, and its leader is the
//! first one that the ledger does not mark. Colluders therefore cannot wait for a position in the rotation
//! at which they lead many terms in a row, and a mark that only some voters have built affects one slot.

use kiravale_types::{ChainState, Committee, Digest, Epoch, Mode, ValidatorIndex, View};

use super::TermLength;
use crate::Status;

/// The number of leaders that take turns. That many terms that each last a deadline fit into 5 s.
const SLOT_COUNT: usize = 3;

/// Returns the permutation from which `epoch` takes its leaders. `seed` is that of the last seal.
///
/// In the first epoch of a set, the proposer of its seal comes first, because batches and announcements
/// are already routed to it. New keys come last, because they may still be connecting.
pub fn get_leader_order(committee: &Committee, epoch: Epoch, seed: Digest) -> Vec<ValidatorIndex> {
    let mut order: Vec<_> = committee.iter_validators().collect();
    let seal = committee.get_opening_seal().filter(|_| epoch == committee.get_first_epoch());
    order.sort_by_cached_key(|validator| {
        let key = &committee.get_validators()[validator.as_usize()].validator.public_key;
        let rank = seal.zip(committee.get_previous_set()).map(|(seal, previous)| {
            (seal.entry.request.get_client() != *key, previous.find_validator(key).is_none())
        });
        (rank, Digest::hash_value("kiravale/leader-order/v2", &(seed, epoch, validator)))
    });
    order
}

/// Returns all validators in the order in which they lead the terms of `epoch` from that of `view`, if
/// each is replaced after one term. The distant ones and the sequencer come last.
pub fn predict_leaders(
    committee: &Committee,
    status: &Status,
    (epoch, view): (Epoch, View),
) -> Vec<ValidatorIndex> {
    let (distant, near): (Vec<_>, Vec<_>) = get_leader_order(committee, epoch, status.seed)
        .into_iter()
        .partition(|leader| status.peers.get(leader.as_usize()).is_some_and(|it| it.is_distant));
    let first_slot = get_slot(TermLength::DEFAULT.get_term(view), near.len());
    let (order, mut leaders) = ([near.clone(), distant].concat(), Vec::new());
    for slot in (first_slot..).take(order.len()).map(|slot| slot % near.len().clamp(1, SLOT_COUNT))
    {
        let candidates = iter_candidates(&near, &order, slot).filter(|it| !leaders.contains(it));
        let is_sequencer =
            |&sequencer: &ValidatorIndex| status.mode == Mode::Optimistic { sequencer };
        leaders.extend(candidates.min_by_key(is_sequencer));
    }
    leaders
}

/// Iterates over the candidates of `slot`, the preferred one first. `near` is a subsequence of `order`.
fn iter_candidates<'a>(
    near: &'a [ValidatorIndex],
    order: &'a [ValidatorIndex],
    slot: usize,
) -> impl Iterator<Item = ValidatorIndex> {
    // From the end, so that the leaders of the other slots come last.
    near.iter().skip(slot).step_by(SLOT_COUNT).chain(near.iter().rev()).chain(order).copied()
}

/// Term 1 has slot 0.
fn get_slot(term: u64, near_count: usize) -> usize {
    (term.saturating_sub(1) % near_count.clamp(1, SLOT_COUNT) as u64) as usize
}

pub(super) struct LeaderSchedule {
    order: Vec<ValidatorIndex>,
    /// The same without the distant validators.
    near: Vec<ValidatorIndex>,
    /// An independent permutation, for the terms after the failure of all slots.
    fallback_order: Vec<ValidatorIndex>,
    terms: TermLength,
}

impl LeaderSchedule {
    /// `state` is any state since the last seal.
    pub fn new(committee: &Committee, state: &ChainState, epoch: Epoch, terms: TermLength) -> Self {
        let order = get_leader_order(committee, epoch, state.seed);
        let is_near =
            |validator: &ValidatorIndex| !state.validators[validator.as_usize()].is_distant;
        let mut fallback_order = order.clone();
        fallback_order.sort_by_cached_key(|validator| {
            Digest::hash_value("kiravale/fallback-order/v1", &(state.seed, epoch, validator))
        });
        Self { near: order.iter().copied().filter(is_near).collect(), order, fallback_order, terms }
    }

    /// Returns the leader of `view`, if `block_view` is the last view that has added a block.
    ///
    /// Once every slot has failed, the terms rotate through all validators. That order depends on no
    /// state, so it reaches an honest leader whatever the voters have built.
    pub fn get_leader(&self, state: &ChainState, block_view: View, view: View) -> ValidatorIndex {
        let (term, first_failed_term) =
            (self.terms.get_term(view), self.terms.get_term(block_view.next()));
        if term < first_failed_term + self.near.len().min(SLOT_COUNT) as u64 {
            return self.get_slot_leader(state, view);
        }
        self.fallback_order[(term % self.order.len() as u64) as usize]
    }

    /// Returns the leader of the slot of `view`. If every validator is marked, that is the one whose
    /// failure is oldest.
    pub fn get_slot_leader(&self, state: &ChainState, view: View) -> ValidatorIndex {
        let slot = get_slot(self.terms.get_term(view), self.near.len());
        let suspended = state.registry.get_suspended();
        let get_rank = |&validator: &ValidatorIndex| {
            let record = &state.validators[validator.as_usize()];
            (
                record.conduct.flag.is_some() || suspended.contains(validator),
                // No handover has recorded the cause of the abort yet.
                state.mode == Mode::Optimistic { sequencer: validator },
                record.is_skipped.then(|| record.leader_backoff.get_raised_at()),
            )
        };
        iter_candidates(&self.near, &self.order, slot)
            .min_by_key(get_rank)
            .expect("a set has validators")
    }
}

#[cfg(test)]
mod tests {
    use kiravale_types::ValidatorSet;
    use kiravale_types::fixtures::TestConsortium;

    use super::*;

    /// Yields a schedule and its state for each of 200 seeds, with marks that derive from the seed.
    fn iter_schedules(size: usize) -> impl Iterator<Item = (LeaderSchedule, ChainState)> {
        let committee = TestConsortium::new(size, 0).committee;
        (0..200_u32).map(move |number| {
            let mut state = ChainState::new_genesis(&committee);
            state.seed = Digest::hash_value("test", &number);
            let max_distant_count = size - committee.get_weak_quorum();
            for (index, (record, byte)) in state.validators.iter_mut().zip(state.seed.0).enumerate()
            {
                record.is_distant = byte % 2 == 0 && index < max_distant_count;
                record.is_skipped = byte % 3 == 0;
            }
            (LeaderSchedule::new(&committee, &state, Epoch(0), TermLength::new(1)), state)
        })
    }

    #[test]
    fn every_validator_leads_while_terms_fail() {
        for size in [4, 7, 31] {
            for (schedule, state) in iter_schedules(size) {
                let views = (10..10 + (SLOT_COUNT + size) as u64).map(View);
                let leaders = views.map(|view| schedule.get_leader(&state, View(9), view));
                assert_eq!(ValidatorSet::from_iter(leaders).len(), size);
            }
        }
    }

    #[test]
    fn mark_replaces_only_the_marked_leader() {
        for (schedule, mut state) in iter_schedules(31) {
            let list_leaders = |state: &ChainState| {
                [1, 2, 3].map(|view| schedule.get_slot_leader(state, View(view)))
            };
            let previous = list_leaders(&state);
            assert!(previous.iter().all(|it| !state.validators[it.as_usize()].is_skipped));
            state.validators[previous[0].as_usize()].is_skipped = true;
            for (before, after) in previous.into_iter().zip(list_leaders(&state)) {
                assert_eq!(before != after, before == previous[0]);
            }
        }
    }
}
