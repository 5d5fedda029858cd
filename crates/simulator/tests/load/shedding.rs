//! C7: validators that lose most of their processor time stop receiving batches, and keep voting.
//!
//! Of 16 validators a quorum is 11 and a majority 9, so at most two may do so.

use clap::Parser;
use kiravale_simulator::load::coalition::Strategy;
use kiravale_simulator::load::{IntervalReport, LoadReport, LoadSettings};
use kiravale_workload::Workload;

use crate::coalitions::assert_no_stall;
use crate::{read_workload, replace_load, run_to_completion};

const MAX_SHEDDING_COUNT: usize = 2;
const QUARTER_SPEED: &str = "kind = 'flap'\ndown_s = [0.15, 0.15]\nup_s = [0.05, 0.05]";

/// The first 13 s of `hub_outage_with_slow`'s faults, and then 7 s with only its outage.
#[test]
fn two_slow_validators_of_a_quorum_shed_until_they_are_fast_again() {
    let phases = [(1, 10), (9, 20_000), (5, 20_000), (5, 20_000), (2, 20_000)];
    let mut workload = build_workload(&phases);
    add_fault(&mut workload, QUARTER_SPEED, &[1, 10], (2, 13));
    add_fault(&mut workload, "kind = 'pause'", &[0, 2, 3, 4, 5], (5, 17));
    let settings = LoadSettings::parse_from(["", "--shared-machine", "--cores", "32"]);
    let report = run_to_completion(&workload, &settings, None);
    for second in &report.timeline[10..15] {
        assert_eq!(list_shedding(second, [1, 10]), [1, 10], "at {} s", second.start_s);
    }
    let IntervalReport { goodput_tx_s, offered_tx_s, latencies, .. } = report.phases[2];
    assert!(goodput_tx_s >= 0.9 * offered_tx_s, "goodput_tx_s is {goodput_tx_s}");
    assert!(latencies.p99_ms <= 2000.0, "p99_ms is {}", latencies.p99_ms);
    assert_eq!(list_shedding(&report.phases[4], [1, 10]), [0; 0]);
}

#[test]
fn a_majority_keeps_receiving_batches_if_more_validators_are_slow() {
    let slow = [1, 4, 7, 10, 13];
    let report = run_slow_validators(&slow, None);
    assert_eq!(list_shedding(&report.phases[2], slow).len(), MAX_SHEDDING_COUNT);
    assert_no_stall(&report);
}

#[test]
fn no_validator_sheds_if_all_are_slow() {
    let report = run_slow_validators(&Vec::from_iter(0..16), None);
    assert_eq!(list_shedding(&report.phases[2], 0..16), [0; 0]);
}

/// Every quorum needs the header votes of the two slow validators, or those of the colluders.
#[test]
fn colluders_that_never_attest_cause_no_stall_beside_slow_validators() {
    let strategy = "members = { start_percent = 65 }
        moves = [
          { effect.forge = 'header_vote' },
          { effect.withhold.kinds = ['attestation', 'certificate', 'second_vote', 'fetched_batch', 'catch_up'] },
        ]";
    let slow = [1, 4, 7];
    let report = run_slow_validators(&slow, Some(&toml::from_str(strategy).unwrap()));
    assert!(report.colluders.iter().all(|colluder| !slow.contains(&colluder.as_usize())));
    assert_eq!(list_shedding(&report.phases[2], slow).len(), MAX_SHEDDING_COUNT);
    assert_no_stall(&report);
}

/// Runs BFT mode at 5,000 tx/s. The validators with `indexes` are slow in phases 1 and 2.
fn run_slow_validators(indexes: &[usize], strategy: Option<&Strategy>) -> LoadReport {
    let mut workload = build_workload(&[(1, 5000), (5, 5000), (5, 5000)]);
    add_fault(&mut workload, QUARTER_SPEED, indexes, (1, 10));
    let settings = LoadSettings { pin_bft_mode: true, ..LoadSettings::default() };
    run_to_completion(&workload, &settings, strategy)
}

fn build_workload(phases: &[(u64, u32)]) -> Workload {
    let mut workload = replace_load(read_workload("hub_outage_with_slow"), phases);
    workload.faults.clear();
    workload
}

fn add_fault(
    workload: &mut Workload,
    keys: &str,
    indexes: &[usize],
    (at_s, duration_s): (u64, u64),
) {
    let target = Vec::from_iter(indexes.iter().map(|index| format!("validator:{index}")));
    let text = format!("at_s = {at_s}\nduration_s = {duration_s}\ntarget = {target:?}\n{keys}");
    workload.faults.push(toml::from_str(&text).unwrap());
}

/// Returns those of `indexes` that receive under a quarter of the batches of another validator.
fn list_shedding(
    interval: &IntervalReport,
    indexes: impl IntoIterator<Item = usize>,
) -> Vec<usize> {
    let max_mbit_s = interval.batch_mbit_s.iter().copied().fold(0.0, f64::max);
    assert!(max_mbit_s > 0.0, "no validator receives batches from {} s", interval.start_s);
    indexes.into_iter().filter(|&index| interval.batch_mbit_s[index] < max_mbit_s / 4.0).collect()
}
