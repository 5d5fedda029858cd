//! B5: the order of leaders.

use std::cmp::Reverse;

use kiravale_types::{
    ChainState, Committee, Digest, Epoch, Timestamp, ValidatorIndex, ValidatorSet, View,
};

use crate::Status;
use crate::dissemination::peers::Peers;
use crate::policy::{BASE_SKIP_DURATION, MAX_SKIP_DURATION};

use super::TermLength;

/// Returns the permutation through which the terms of `epoch` rotate, before any is skipped.
///
/// In the first epoch of a set, the proposer of its seal leads first, because batches and announcements
/// are already routed to it. New keys lead last, because they may still be connecting.
pub fn get_leader_order(committee: &Committee, epoch: Epoch) -> Vec<ValidatorIndex> {
    let mut order: Vec<_> = committee.iter_validators().collect();
    let seal = committee.get_opening_seal().filter(|_| epoch == committee.get_first_epoch());
    order.sort_by_cached_key(|validator| {
        let key = &committee.get_validators()[validator.as_usize()].validator.public_key;
        let rank = seal.zip(committee.get_previous_set()).map(|(seal, previous)| {
            (seal.entry.request.get_client() != *key, previous.find_validator(key).is_none())
        });
        let input = (committee.get_ledger_id(), epoch, validator);
        (rank, Digest::hash_value("kiravale/leader-order/v1", &input))
    });
    order
}

/// Returns all validators in the order in which they lead the terms of `epoch` from that of `view`,
/// if none fails. The distant ones come last.
pub fn predict_leaders(
    committee: &Committee,
    status: &Status,
    (epoch, view): (Epoch, View),
) -> Vec<ValidatorIndex> {
    let (distant, mut leaders): (Vec<_>, Vec<_>) = (get_leader_order(committee, epoch).into_iter())
        .partition(|leader| status.peers.get(leader.as_usize()).is_some_and(|it| it.is_distant));
    let term = TermLength::DEFAULT.get_term(view).saturating_sub(get_first_term(committee, epoch));
    let offset = term % leaders.len().max(1) as u64;
    leaders.rotate_left(offset as usize);
    [leaders, distant].concat()
}

/// Returns the term that the first validator of [`get_leader_order`] leads. View 1 is in term 1.
fn get_first_term(committee: &Committee, epoch: Epoch) -> u64 {
    u64::from(committee.get_number() > 0 && epoch == committee.get_first_epoch())
}

pub(super) struct LeaderSchedule {
    first_term: u64,
    order: Vec<ValidatorIndex>,
    max_skipped_count: usize,
    terms: TermLength,
}

impl LeaderSchedule {
    pub fn new(committee: &Committee, epoch: Epoch, terms: TermLength) -> Self {
        Self {
            first_term: get_first_term(committee, epoch),
            order: get_leader_order(committee, epoch),
            max_skipped_count: committee.get_fault_limit(),
            terms,
        }
    }

    /// Returns the leader of `view`, or if that is stalled (A1) or far behind (D5), the next one that is not.
    /// Both last for seconds, so voters rarely disagree on it, and then lose one term.
    pub fn find_live_leader(
        &self,
        peers: &Peers,
        parent: &ChainState,
        view: View,
    ) -> ValidatorIndex {
        let is_down = |&it: &ValidatorIndex| {
            peers.has_stable_quorum()
                && (peers.is_stalled(it) || peers.is_far_behind(it) || peers.is_lagging(it))
                && peers.get_successor(it).is_none()
        };
        let views =
            std::iter::successors(Some(view), |&it| Some(self.terms.get_last_view(it).next()));
        (views.take(self.max_skipped_count + 1).map(|it| self.get_leader(parent, it)))
            .find(|it| !is_down(it))
            .unwrap_or_else(|| {
                self.select_leader(
                    parent,
                    view,
                    self.order.iter().copied().filter(is_down).collect(),
                )
            })
    }

    /// Returns the leader of `view`. `parent` is the state that its proposal extends, on which
    /// all validators agree even if they have finalized different prefixes.
    pub fn get_leader(&self, parent: &ChainState, view: View) -> ValidatorIndex {
        self.select_leader(parent, view, ValidatorSet::default())
    }

    /// `down_validators` are the first of the f that are skipped, which ends the backoff of as many others.
    fn select_leader(
        &self,
        parent: &ChainState,
        view: View,
        down_validators: ValidatorSet,
    ) -> ValidatorIndex {
        let now = parent.header.timestamp;
        let absent = parent.registry.get_suspended().union(down_validators);
        let mut skip_ends: Vec<_> = (self.order.iter())
            .filter_map(|&validator| {
                let record = &parent.validators[validator.as_usize()];
                if record.conduct.flag.is_some() || absent.contains(validator) {
                    return Some((Reverse(Timestamp(u64::MAX)), validator));
                }
                let backoff = record.leader_backoff;
                let duration = backoff.scale_duration(BASE_SKIP_DURATION, MAX_SKIP_DURATION, now);
                let end = backoff.get_raised_at().saturating_add(duration);
                (backoff.get_level(now) > 0 && now < end).then_some((Reverse(end), validator))
            })
            .collect();
        skip_ends.sort_unstable();
        let skipped =
            skip_ends.iter().take(self.max_skipped_count).map(|&(_, validator)| validator);
        let skipped: ValidatorSet = skipped.collect();
        let is_eligible = |&&leader: &&ValidatorIndex| {
            !skipped.contains(leader) && !parent.validators[leader.as_usize()].is_distant
        };
        let leaders: Vec<_> = self.order.iter().filter(is_eligible).collect();
        let term = self.terms.get_term(view).saturating_sub(self.first_term);
        *leaders[(term % leaders.len() as u64) as usize]
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kiravale_types::encoding::{decode, encode};
    use kiravale_types::fixtures::TestConsortium;

    use super::*;
    use crate::{Config, Parameters};

    /// Validator 3 is down, 2 has just failed a term, and the others are distant.
    #[test]
    fn leader_in_backoff_is_preferred_to_one_that_is_down() {
        let consortium = TestConsortium::new(4, 0);
        let config = Config {
            parameters: Parameters::default(),
            start_nonce: [1; 16],
            own_index: ValidatorIndex(0),
            key: consortium.validator_keys[0].clone().into(),
            committee: consortium.committee.clone(),
            lane_quota_bytes: 0,
        };
        let mut peers = Peers::new(&config, Duration::ZERO);
        for now in [Duration::ZERO, Duration::from_secs(3)] {
            [1, 2].into_iter().for_each(|peer| peers.set_heard(ValidatorIndex(peer), now));
            peers.refresh_liveness(Duration::ZERO, now);
        }
        let mut state = ChainState::new_genesis(&config.committee);
        state.validators[..2].iter_mut().for_each(|record| record.is_distant = true);
        let (level, raised_at) = (1_u8, state.header.timestamp);
        state.validators[2].leader_backoff = decode(&encode(&(level, raised_at))).unwrap();
        let schedule = LeaderSchedule::new(&config.committee, Epoch(0), TermLength::DEFAULT);
        assert_eq!(schedule.get_leader(&state, View(1)), ValidatorIndex(3));
        assert_eq!(schedule.find_live_leader(&peers, &state, View(1)), ValidatorIndex(2));
    }
}
