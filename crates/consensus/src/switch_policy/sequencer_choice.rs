//! S5: the sequencer with the lowest predicted latency.

use std::time::Duration;

use kiravale_types::encoding::decode;
use kiravale_types::{ChainState, Committee, LedgerMatch, Seal, Signed, ValidatorIndex};

use crate::chain::Chain;
use crate::dissemination::peers::{is_round_trip_slow, select_lowest};

/// Chooses among the validators with the fewest convictions, then that are not slow, then with the
/// fewest recent aborts. `matches` holds one statement per candidate,
/// in order, each with one round trip per validator.
pub(super) fn choose_sequencer(
    committee: &Committee,
    parent: &ChainState,
    matches: &[Signed<LedgerMatch>],
) -> ValidatorIndex {
    let size = matches.len();
    let round_trips = LedgerMatch::combine_round_trips(matches);
    let has_slow_links =
        find_slow_candidates(&round_trips, committee.get_quorum(), committee.get_fault_limit());
    let get_rank = |&candidate: &usize| {
        let latency = predict_latency(&round_trips, candidate, committee.get_quorum());
        let is_slow =
            has_slow_links[candidate] || !get_declared_delay(&matches[candidate]).is_zero();
        (get_precedence(parent, matches[candidate].signer, is_slow), latency)
    };
    matches[(0..size).min_by_key(get_rank).expect("a seal has a quorum of statements")].signer
}

/// Returns the delay with which the signer declares itself slow, or zero. Its round trip to itself states
/// that. A false denial does not prevent its replacement (A1).
fn get_declared_delay(statement: &Signed<LedgerMatch>) -> Duration {
    let delay_ms = statement.body.round_trips_ms.get(statement.signer.as_usize());
    Duration::from_millis(delay_ms.map_or(0, |&ms| ms.into()))
}

/// A1: returns the delay that the sequencer declared in the seal that elected it, if that block is held.
pub(crate) fn find_elected_delay(chain: &Chain) -> Option<Duration> {
    let block = chain.tree.get_block(&chain.get_committed().epoch_start_head)?;
    let seal: Seal = decode(block.inputs.system_entry.as_ref()?.get_payload()).ok()?;
    seal.matches.iter().find(|it| it.signer == seal.sequencer).map(get_declared_delay)
}

/// A1: returns whether [`choose_sequencer`] would prefer another validator to a slow `sequencer`, if that
/// one is fast. It reads only committed state, so no false report prevents a complaint.
pub(crate) fn can_replace_slow_sequencer(state: &ChainState, sequencer: ValidatorIndex) -> bool {
    let precedence = get_precedence(state, sequencer, true);
    super::iter_unsuspended(state)
        .any(|other| other != sequencer && get_precedence(state, other, false) < precedence)
}

/// Returns the criteria that precede the predicted latency. The lowest value is preferred.
fn get_precedence(state: &ChainState, candidate: ValidatorIndex, is_slow: bool) -> impl Ord {
    let record = &state.validators[candidate.as_usize()];
    (
        record.conduct.conviction_count,
        is_slow,
        record.abort_backoff.get_level(state.header.timestamp),
    )
}

/// Returns, per candidate, whether A1 would replace it for slow links even if any f of them were fast.
/// False reports lengthen at most f links of an honest candidate, so they cannot exclude a fast one.
fn find_slow_candidates(round_trips: &[Vec<u32>], quorum: usize, fault_limit: usize) -> Vec<bool> {
    let select_round_trips = |rank| {
        round_trips.iter().map(move |links| {
            let round_trip_ms = select_lowest(links.iter().copied(), rank).unwrap_or_default();
            Duration::from_millis(round_trip_ms.into())
        })
    };
    let common = select_lowest(select_round_trips(quorum), quorum - 1);
    select_round_trips(quorum - fault_limit)
        .map(|round_trip| common.is_some_and(|common| is_round_trip_slow(round_trip, common)))
        .collect()
}

/// Returns the sum of the `quorum` lowest commit latencies (O3) over all ingress validators, in
/// round-trip units. The other f may be faulty.
fn predict_latency(round_trips: &[Vec<u32>], sequencer: usize, quorum: usize) -> u32 {
    let accepted = &round_trips[sequencer];
    let unanimous = compute_arrival_times(round_trips, accepted, round_trips.len());
    let prepared = compute_arrival_times(round_trips, accepted, quorum);
    let committed = compute_arrival_times(round_trips, &prepared, quorum);
    let mut latencies: Vec<_> = (0..round_trips.len())
        .map(|ingress| accepted[ingress] + unanimous[ingress].min(committed[ingress]))
        .collect();
    latencies.sort_unstable();
    latencies[..quorum].iter().sum()
}

/// Returns when each validator has `count` of the messages that are broadcast at `send_times`.
fn compute_arrival_times(round_trips: &[Vec<u32>], send_times: &[u32], count: usize) -> Vec<u32> {
    let compute_arrival = |links: &Vec<u32>| {
        let mut arrivals: Vec<_> =
            links.iter().zip(send_times).map(|(link, sent)| link + sent).collect();
        *arrivals.select_nth_unstable(count - 1).1
    };
    round_trips.iter().map(compute_arrival).collect()
}

#[cfg(test)]
mod tests {
    use super::find_slow_candidates;

    /// Of seven validators, 0 and 1 lengthen any subset of their links, and 6 is distant.
    #[test]
    fn false_reports_exclude_no_honest_candidate_with_fast_links() {
        for link_mask in 0..1_u32 << 14 {
            let get_round_trip = |from: usize, to: usize| {
                let (low, high) = (from.min(to), from.max(to));
                let is_lengthened = low < 2 && link_mask >> (7 * low + high) & 1 == 1;
                u32::from(low != high) * if is_lengthened || high == 6 { 200 } else { 10 }
            };
            let round_trips: Vec<Vec<_>> =
                (0..7).map(|from| (0..7).map(|to| get_round_trip(from, to)).collect()).collect();
            let has_slow_links = find_slow_candidates(&round_trips, 5, 2);
            assert_eq!(has_slow_links[2..6], [false; 4], "link_mask is {link_mask:#b}");
            assert!(has_slow_links[6] || link_mask != 0);
        }
    }
}
