//! Ten of 31 validators follow a strategy that defeats a weaker version of F3 or F5.

use kiravale_simulator::COMMIT_RESUME_TIMEOUT;
use kiravale_simulator::load::coalition::Strategy;
use kiravale_simulator::load::{LoadReport, LoadSettings, Processor};
use kiravale_workload::Workload;

use crate::{get_path, read_workload, replace_load, run_to_completion};

/// A budget that follows the commit delay would shrink.
#[test]
fn leader_that_adds_400_ms_costs_no_goodput() {
    require_peak_goodput("slow_leader");
}

#[test]
fn ten_silent_validators_cost_no_goodput() {
    require_peak_goodput("silence");
}

#[test]
fn ten_full_lanes_cost_no_goodput() {
    require_peak_goodput("full_lanes");
}

/// The busiest member sends six times its reservation.
#[test]
fn validator_that_grants_nothing_does_not_limit_a_busy_member() {
    require_peak_goodput("zero_grants");
}

#[test]
fn demand_that_is_not_used_does_not_limit_a_busy_member() {
    require_peak_goodput("false_demand");
}

/// A deadline that restarted with each leader would last ten times as long.
#[test]
fn ten_consecutive_leaders_that_propose_nothing_cost_no_goodput() {
    require_peak_goodput("stalling_leaders");
}

#[test]
fn withholding_causes_no_stall_at_peak_load() {
    assert_no_stall(&run_strategy(read_peak_workload(7), "withholding", 2));
}

#[test]
fn batches_for_the_leader_alone_cause_no_stall_at_peak_load() {
    for seed in 2..=5 {
        assert_no_stall(&run_strategy(read_peak_workload(10), "leader_only", seed));
    }
}

/// A backlog that does not drain needs this duration to delay a request by over 5 s.
#[test]
fn batches_for_the_leader_alone_cause_no_stall_in_18_s_of_peak_load() {
    assert_no_stall(&run_strategy(read_peak_workload(18), "leader_only", 2));
}

#[test]
fn relayed_empty_batches_cause_no_stall() {
    for seed in 1..=3 {
        let workload = read_workload("search/world");
        assert_no_stall(&run_strategy(workload, "relayed_empty_batches", seed));
    }
}

/// The owners use the whole relay quota of one honest validator after another.
#[test]
fn forwarded_copies_do_not_stop_the_lane_of_their_relay() {
    let workload = read_workload("search/world");
    assert_no_stall(&run_strategy(workload, "relayed_chains_with_full_pipeline", 1));
}

/// The previous test runs seed 1.
#[test]
fn relayed_chains_with_a_full_pipeline_cause_no_stall() {
    for seed in 2..=12 {
        let workload = read_workload("search/world");
        assert_no_stall(&run_strategy(workload, "relayed_chains_with_full_pipeline", seed));
    }
}

/// On these processors the colluders' lanes keep a batch queued for verification at all times.
#[test]
fn signature_flood_does_not_starve_admission() {
    assert_no_stall(&run_on_slow_processors(read_workload("search/seven"), "signature_flood"));
}

/// L4: saturated voters lack f + 1 statements, so each verifies the honest batches of a proposal itself.
/// Those must not wait behind the colluders' batches.
#[test]
fn signature_flood_does_not_delay_the_votes_after_an_abort() {
    for seed in [5, 19, 35, 61, 83] {
        let mut workload = read_workload("search/seven");
        workload.apply_seed(seed).unwrap();
        assert_no_stall(&run_on_slow_processors(workload, "signature_flood_with_stall"));
    }
}

fn run_on_slow_processors(workload: Workload, strategy_name: &str) -> LoadReport {
    let settings = LoadSettings {
        cores: 2.try_into().unwrap(),
        processor: Processor::Avx2,
        cost_scale: 2.0,
        ..LoadSettings::default()
    };
    run_to_completion(&workload, &settings, Some(&read_strategy(strategy_name)))
}

#[test]
fn colluders_that_fill_a_downlink_cause_no_stall() {
    let workload = replace_load(read_workload("search/world"), &[(7, 15)]);
    assert_no_stall(&run_strategy(workload, "downlink_flood", 1));
}

#[test]
fn leaders_that_omit_the_same_lanes_cause_no_stall() {
    for seed in (1..=12).chain([28, 32, 35]) {
        assert_no_stall(&run_strategy(read_workload("search/world"), "omitted_lanes", seed));
    }
}

#[test]
#[ignore = "takes about 10 minutes"]
fn omitted_lanes_cause_no_stall_in_100_seeds() {
    for seed in 1..=100 {
        assert_no_stall(&run_strategy(read_workload("search/world"), "omitted_lanes", seed));
    }
}

#[test]
fn late_proposals_cause_no_stall() {
    for seed in 1..=100 {
        let report = run_strategy(read_workload("search/sixteen"), "late_proposals", seed);
        let gap_s = report.total.max_commit_gap_s;
        assert!(
            gap_s <= COMMIT_RESUME_TIMEOUT.as_secs_f64(),
            "commits pause for {gap_s} s: seed {seed}"
        );
    }
}

/// C1, C3.
#[test]
fn header_votes_without_attestations_cause_no_stall() {
    require_no_stall_in_both_modes("header_votes");
}

/// C2, C4.
#[test]
fn attesters_that_withhold_their_data_cause_no_stall() {
    require_no_stall_in_both_modes("withheld_data");
}

/// C3, C10.
#[test]
fn blocks_whose_data_no_honest_validator_holds_cause_no_stall() {
    require_no_stall_in_both_modes("unavailable_blocks");
}

/// C10.
#[test]
fn resignations_toward_some_voters_cause_no_stall() {
    require_no_stall_in_both_modes("false_resignations");
}

/// C8.
#[test]
fn blocks_that_name_a_false_failed_leader_cause_no_stall() {
    require_no_stall_in_both_modes("false_failed_leaders");
}

fn require_no_stall_in_both_modes(strategy_name: &str) {
    let strategy = read_strategy(strategy_name);
    for (workload_name, seed_count) in [("search/seven", 8), ("search/sixteen", 2)] {
        for (seed, pin_bft_mode) in (1..=seed_count).flat_map(|it| [(it, false), (it, true)]) {
            let mut workload = read_workload(workload_name);
            workload.apply_seed(seed).unwrap();
            let settings = LoadSettings { pin_bft_mode, ..LoadSettings::default() };
            assert_no_stall(&run_to_completion(&workload, &settings, Some(&strategy)));
        }
    }
}

#[test]
fn starved_voters_cause_no_stall_and_end_no_honest_term() {
    for seed in 1..=60 {
        assert_no_stall(&run_starved_voters("search/seven", seed));
    }
}

#[test]
fn starved_voters_end_no_honest_term_of_sixteen() {
    for seed in [3, 6, 9] {
        run_starved_voters("search/sixteen", seed);
    }
}

/// Asserts that only the terms of colluders fail during the longest wait.
fn run_starved_voters(workload_name: &str, seed: u64) -> LoadReport {
    let report = run_strategy(read_workload(workload_name), "starved_voters", seed);
    let honest_term = report.iter_stalled_terms().find(|term| !term.is_colluder);
    assert_eq!(honest_term, None, "the term of an honest leader fails: seed {seed}");
    report
}

/// Returns 40,000 tx/s for `duration_s`.
fn read_peak_workload(duration_s: u64) -> Workload {
    replace_load(read_workload("search/peak"), &[(3, 40_000), (duration_s - 3, 40_000)])
}

pub fn run_strategy(mut workload: Workload, strategy_name: &str, seed: u64) -> LoadReport {
    workload.apply_seed(seed).unwrap();
    run_to_completion(&workload, &LoadSettings::default(), Some(&read_strategy(strategy_name)))
}

pub fn read_strategy(name: &str) -> Strategy {
    let text = std::fs::read_to_string(get_path(&format!("strategies/{name}.toml"))).unwrap();
    toml::from_str(&text).unwrap()
}

pub fn assert_no_stall(report: &LoadReport) {
    assert!(report.total.latencies.max_ms <= 1e3 * COMMIT_RESUME_TIMEOUT.as_secs_f64());
}

fn require_peak_goodput(strategy_name: &str) {
    let workload = read_peak_workload(5);
    let strategy = read_strategy(strategy_name);
    let report = run_to_completion(&workload, &LoadSettings::default(), Some(&strategy));
    assert_eq!(report.colluders.len(), 10);
    assert!(report.phases[1].goodput_tx_s >= 0.9 * report.phases[1].offered_tx_s);
    assert_no_stall(&report);
}
