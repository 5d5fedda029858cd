//! S5: the sequencer with the lowest predicted latency.

use kiravale_types::{ChainState, Committee, LedgerMatch, Signed, ValidatorIndex};

/// Chooses among the validators with the fewest convictions, then the fewest recent aborts.
/// `matches` holds one statement per candidate,
/// in order, each with one round trip per validator.
pub(super) fn choose_sequencer(
    committee: &Committee,
    parent: &ChainState,
    matches: &[Signed<LedgerMatch>],
) -> ValidatorIndex {
    let size = matches.len();
    let round_trips = LedgerMatch::combine_round_trips(matches);
    let get_rank = |&candidate: &usize| {
        let record = &parent.validators[matches[candidate].signer.as_usize()];
        let latency = predict_latency(&round_trips, candidate, committee.get_quorum());
        (
            record.conduct.conviction_count,
            record.abort_backoff.get_level(parent.header.timestamp),
            latency,
        )
    };
    matches[(0..size).min_by_key(get_rank).expect("a seal has a quorum of statements")].signer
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
