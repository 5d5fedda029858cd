//! F7: divides the recipients of one batch among a limited number of copies.

use std::time::Duration;

use kiravale_types::{ValidatorIndex, ValidatorSet};

use crate::policy::{HIDDEN_DETOUR, RELAY_CANDIDATE_COUNT, RELAY_GROUP_SIZE};

/// One copy that the owner sends. With no `members` it is a direct one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Group {
    pub relay: ValidatorIndex,
    pub members: ValidatorSet,
}

/// Returns a bound of the members of a group, if its owner has `copy_count` copies for `peer_count` peers.
pub(super) fn compute_max_member_count(peer_count: usize, copy_count: usize) -> usize {
    // The leader takes one copy, and further direct ones leave a copy for each full group.
    compute_max_forced_size(peer_count, copy_count - 1)
        .max(compute_max_forced_size(RELAY_GROUP_SIZE, 1))
        - 1
}

fn compute_max_forced_size(recipient_count: usize, copy_count: usize) -> usize {
    (3 * recipient_count).div_ceil(2 * copy_count.max(1))
}

/// Covers `recipients`, which are ordered farthest first, with `copy_count` groups. There are more if
/// too few relays have quota left.
///
/// Each group serves the farthest remaining recipient. The validators near the owner therefore
/// remain for the last groups, and are no detour for whoever is left. `get_detour` is the delay that
/// a relay adds for a member. `get_queue_delay` is the time in which a relay can send a number of
/// further copies, or `None` if it is no relay now.
pub(super) fn select_groups(
    mut recipients: Vec<ValidatorIndex>,
    copy_count: usize,
    get_detour: impl Fn(ValidatorIndex, ValidatorIndex) -> Duration,
    get_queue_delay: impl Fn(ValidatorIndex, usize) -> Option<Duration>,
) -> Vec<Group> {
    let max_forced_size = compute_max_forced_size(recipients.len(), copy_count);
    let max_size = max_forced_size.max(RELAY_GROUP_SIZE);
    let mut groups = Vec::new();
    while let Some(&farthest) = recipients.first() {
        let later_count = copy_count.saturating_sub(groups.len() + 1);
        let forced_size = recipients.len().saturating_sub(later_count * max_forced_size);
        let useful_size = recipients.len().saturating_sub(later_count).min(max_size);
        let mut candidates: Vec<_> = (recipients.iter().filter(|_| useful_size > 1))
            .filter(|&&relay| forced_size > 1 || get_detour(relay, farthest) <= HIDDEN_DETOUR)
            .filter_map(|&relay| Some((get_queue_delay(relay, useful_size - 1)?, relay)))
            .collect();
        candidates.sort_by_cached_key(|&(delay, relay)| delay + get_detour(relay, farthest));
        let build_group = |&(queue_delay, relay): &(Duration, ValidatorIndex)| {
            let others = recipients.iter().filter(|&&member| member != relay);
            let mut others: Vec<_> = others.map(|&it| (get_detour(relay, it), it)).collect();
            others.sort_by_key(|&(detour, member)| (member != farthest, detour.max(HIDDEN_DETOUR)));
            let near_count = others.iter().filter(|(detour, _)| *detour <= HIDDEN_DETOUR).count();
            others.truncate((near_count + 1).max(forced_size).min(useful_size) - 1);
            let detour = others.iter().map(|&(detour, _)| detour).max()?.max(HIDDEN_DETOUR);
            let members = others.iter().map(|&(_, member)| member).collect();
            // A small group leaves its share to the later ones.
            let equal_size = recipients.len() as f64 / (later_count + 1) as f64;
            let shortfall = (equal_size / (others.len() + 1) as f64).max(1.0);
            Some(((detour + queue_delay).mul_f64(shortfall), Group { relay, members }))
        };
        let options = candidates.iter().take(RELAY_CANDIDATE_COUNT).filter_map(build_group);
        let direct = Group { relay: farthest, members: ValidatorSet::default() };
        let group = options.min_by_key(|&(delay, _)| delay).map_or(direct, |(_, group)| group);
        recipients.retain(|&peer| peer != group.relay && !group.members.contains(peer));
        groups.push(group);
    }
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three sites of four validators, 100 ms from one another and from the owner.
    fn select_for_sites(copy_count: usize, has_quota: bool) -> Vec<Group> {
        let get_detour = |relay: ValidatorIndex, member: ValidatorIndex| {
            Duration::from_millis(if relay.0 / 4 == member.0 / 4 { 1 } else { 100 })
        };
        let recipients = (0..12).map(ValidatorIndex).collect();
        let get_queue_delay = |_, _| has_quota.then_some(Duration::ZERO);
        let groups = select_groups(recipients, copy_count, get_detour, get_queue_delay);
        let mut served: Vec<_> =
            groups.iter().flat_map(|it| it.members.iter().chain([it.relay])).collect();
        served.sort();
        assert!(served.into_iter().eq((0..12).map(ValidatorIndex)));
        groups
    }

    #[test]
    fn each_recipient_is_served_once_from_its_own_site() {
        for copy_count in [3, 4, 6, 9, 12] {
            let groups = select_for_sites(copy_count, true);
            assert_eq!(groups.len(), copy_count);
            assert!(groups.iter().all(|it| it.members.iter().all(|to| to.0 / 4 == it.relay.0 / 4)));
        }
    }

    #[test]
    fn no_group_exceeds_the_size_that_relays_accept() {
        for (peer_count, detour_ms) in (3..100).flat_map(|count| [(count, 0), (count, 100)]) {
            for copy_count in 3..8 {
                let recipients = (0..peer_count).map(ValidatorIndex).collect();
                let get_detour = |_, _| Duration::from_millis(detour_ms);
                let groups = select_groups(recipients, copy_count - 1, get_detour, |_, _| {
                    Some(Duration::ZERO)
                });
                let max_count = compute_max_member_count(peer_count.into(), copy_count);
                assert!(groups.iter().all(|group| group.members.len() <= max_count));
            }
        }
    }

    #[test]
    fn copies_are_direct_if_no_relay_has_quota() {
        assert_eq!(select_for_sites(3, false).len(), 12);
    }
}
