//! C8: the leader of each term.
//!
//! - The previous term completed: a validator near a quorum leads. Three *slots* take turns, and the leader
//!   of each is the first of its candidates that the ledger does not mark.
//! - It failed, or an abort began the epoch: three *recovery leaders* take turns. They are fixed for the epoch and drawn from all
//!   validators, so colluders can neither choose them nor wait for a position at which they lead in a row.
//! - Those have failed too: the terms rotate through all validators, which reaches an honest one.

use kiravale_types::{ChainState, Committee, Digest, Epoch, Mode, ValidatorIndex, View};

use super::TermLength;
use crate::Status;

/// The number of slots and of recovery leaders. That many terms that each last a deadline fit into 5 s.
pub(super) const SLOT_COUNT: usize = 3;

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

/// Returns a permutation whose first validators are the recovery leaders.
fn get_recovery_order(committee: &Committee, epoch: Epoch, seed: Digest) -> Vec<ValidatorIndex> {
    let mut order: Vec<_> = committee.iter_validators().collect();
    order.sort_by_cached_key(|validator| {
        Digest::hash_value("kiravale/recovery-order/v1", &(seed, epoch, validator))
    });
    order
}

/// Returns all validators in the order of their chance to lead from `view` of `epoch`: its leader, the
/// one that follows its failure, and the other candidates of the slots in turn. The sequencer comes last.
pub fn predict_leaders(
    committee: &Committee,
    status: &Status,
    (epoch, view): (Epoch, View),
) -> Vec<ValidatorIndex> {
    let (distant, near): (Vec<_>, Vec<_>) = get_leader_order(committee, epoch, status.seed)
        .into_iter()
        .partition(|leader| status.peers.get(leader.as_usize()).is_some_and(|it| it.is_distant));
    let (order, mut leaders) = ([near.clone(), distant].concat(), Vec::new());
    let first_term = TermLength::DEFAULT.get_term(view);
    let is_sequencer = |&sequencer: &ValidatorIndex| status.mode == Mode::Optimistic { sequencer };
    for term in (first_term..).take(order.len()) {
        let candidates = iter_candidates(&near, &order, get_slot(term, near.len()));
        leaders.extend(candidates.filter(|it| !leaders.contains(it)).min_by_key(is_sequencer));
    }
    let recovery_order = get_recovery_order(committee, epoch, status.seed);
    let follows_abort = first_term == 1 && epoch != committee.get_first_epoch();
    let failed_leader = if follows_abort { get_sequencer(status.mode) } else { Some(leaders[0]) };
    for offset in usize::from(!follows_abort)..2 {
        let leader =
            select_recovery_leader(&recovery_order, first_term + offset as u64, failed_leader);
        if let Some(index) = leaders.iter().position(|it| *it == leader && !is_sequencer(it)) {
            leaders[offset..=index].rotate_right(1);
        }
    }
    leaders
}

fn get_sequencer(mode: Mode) -> Option<ValidatorIndex> {
    if let Mode::Optimistic { sequencer } = mode { Some(sequencer) } else { None }
}

/// The next validator of `recovery_order` stands in for `failed_leader`.
fn select_recovery_leader(
    recovery_order: &[ValidatorIndex],
    term: u64,
    failed_leader: Option<ValidatorIndex>,
) -> ValidatorIndex {
    let leader = recovery_order[get_slot(term, SLOT_COUNT)];
    if Some(leader) == failed_leader { recovery_order[SLOT_COUNT] } else { leader }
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

/// The terms that have failed since the last one whose last view is known to be notarized.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(super) struct Failures {
    count: u64,
    /// The slot leader of the first, if this validator has seen it fail.
    pub first_leader: Option<ValidatorIndex>,
}

impl Failures {
    /// Returns those that precede term 1 of `epoch`. An abort counts as the failure of its sequencer, whose
    /// neighbors are the slot leaders and may collude with it.
    pub fn new_initial(committee: &Committee, committed: &ChainState, epoch: Epoch) -> Self {
        let count = u64::from(epoch != committee.get_first_epoch());
        Self { count, first_leader: get_sequencer(committed.mode) }
    }

    /// Returns these failures and that of the next term. `leader` has led it, if that is known.
    pub fn add_failure(self, leader: Option<ValidatorIndex>) -> Self {
        let first_leader = if self.count == 0 { leader } else { self.first_leader };
        Self { count: self.count + 1, first_leader }
    }

    /// Returns whether they include the terms of all recovery leaders.
    fn has_recovery_failed(self) -> bool {
        self.count > SLOT_COUNT as u64
    }
}

pub(super) struct LeaderSchedule {
    order: Vec<ValidatorIndex>,
    /// The same without the distant validators.
    near: Vec<ValidatorIndex>,
    recovery_order: Vec<ValidatorIndex>,
    terms: TermLength,
}

impl LeaderSchedule {
    /// `state` is any state since the last seal.
    pub fn new(committee: &Committee, state: &ChainState, epoch: Epoch, terms: TermLength) -> Self {
        let order = get_leader_order(committee, epoch, state.seed);
        let is_near =
            |validator: &ValidatorIndex| !state.validators[validator.as_usize()].is_distant;
        let recovery_order = get_recovery_order(committee, epoch, state.seed);
        Self { near: order.iter().copied().filter(is_near).collect(), order, recovery_order, terms }
    }

    /// Returns the leader of `view` after `failures`. It then depends on no state, so the voters agree
    /// whatever they have built.
    pub fn get_leader(&self, state: &ChainState, failures: Failures, view: View) -> ValidatorIndex {
        let term = self.terms.get_term(view);
        match failures.count {
            0 => self.get_slot_leader(state, view),
            _ if failures.has_recovery_failed() => {
                self.recovery_order[(term % self.order.len() as u64) as usize]
            }
            _ => select_recovery_leader(&self.recovery_order, term, failures.first_leader),
        }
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
                let leaders = (0..=(SLOT_COUNT + size) as u64).map(|count| {
                    schedule.get_leader(
                        &state,
                        Failures { count, first_leader: None },
                        View(9 + count),
                    )
                });
                assert_eq!(ValidatorSet::from_iter(leaders).len(), size);
            }
        }
    }

    #[test]
    fn every_failure_is_followed_by_the_same_leaders() {
        for (schedule, state) in iter_schedules(31) {
            let list_leaders = |failed_view: u64| {
                let views = (1..=SLOT_COUNT as u64).map(|count| (count, View(failed_view + count)));
                ValidatorSet::from_iter(views.map(|(count, view)| {
                    schedule.get_leader(&state, Failures { count, first_leader: None }, view)
                }))
            };
            assert_eq!(list_leaders(1).len(), SLOT_COUNT);
            assert!((2..100).all(|failed_view| list_leaders(failed_view) == list_leaders(1)));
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
