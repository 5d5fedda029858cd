//! A third of the validators is down, and some others lose processor time. The limits are the targets of
//! `journal/limits-of-0.5.md`.

use std::sync::LazyLock;

use clap::Parser;
use kiravale_simulator::load::{IntervalReport, LoadReport, LoadSettings, Table, run_workload};

use crate::read_workload;

const VIRTUAL_MACHINES: &str = "--virtual-machines --drain-timeout-s 2";
/// The steal time of the cluster of 100 came in longer bursts.
const NOISY_MACHINES: &str = "--virtual-machines --steal-burst-ms 90 --drain-timeout-s 2";
const ONE_MACHINE: &str = "--shared-machine --cores 32 --drain-timeout-s 2";

static ONE_SLOW: LazyLock<LoadReport> =
    LazyLock::new(|| run_scenario("machines_outage_with_slow", 1.0, VIRTUAL_MACHINES));

/// K650.
#[test]
#[ignore = "takes minutes, and up to 4 GB"]
#[should_panic(expected = "a target is missed")]
fn outage_of_33_of_100_causes_no_halt_at_20_000_tx_s() {
    assert_no_halt(&run_scenario("machines_hundred_outage", 0.5, NOISY_MACHINES));
}

/// K650.
#[test]
#[ignore = "takes minutes, and up to 4 GB"]
#[should_panic(expected = "a target is missed")]
fn outage_of_33_of_100_causes_no_halt_at_40_000_tx_s() {
    assert_no_halt(&run_scenario("machines_hundred_outage", 1.0, NOISY_MACHINES));
}

/// K631.
#[test]
#[ignore = "takes minutes, and up to 4 GB"]
#[should_panic(expected = "a target is missed")]
fn ten_down_and_one_slow_carry_the_load() {
    assert_full_goodput(&ONE_SLOW.phases[3]);
    assert_p99(&ONE_SLOW.phases[3], 1500.0);
}

/// K631. Phase 2 is healthy BFT mode.
#[test]
#[ignore = "takes minutes, and up to 4 GB"]
fn one_slow_validator_adds_at_most_half_to_the_control_traffic() {
    let [healthy, stalled] = [2, 3].map(|index| ONE_SLOW.phases[index].control);
    for (name, ratio) in [
        ("mbit_s", stalled.mbit_s / healthy.mbit_s),
        ("packets_per_s", stalled.packets_per_s / healthy.packets_per_s),
        ("checks_per_s", stalled.checks_per_s / healthy.checks_per_s),
    ] {
        assert!(ratio <= 1.5, "{name} is {ratio} times that of healthy BFT mode");
    }
}

/// K631.
#[test]
#[ignore = "takes minutes, and up to 4 GB"]
#[should_panic(expected = "a target is missed")]
fn ten_down_and_three_slow_carry_the_load() {
    let report = run_scenario("machines_outage_with_three_slow", 1.0, VIRTUAL_MACHINES);
    assert_full_goodput(&report.phases[3]);
    assert_p99(&report.phases[3], 1500.0);
}

/// K631.
#[test]
#[ignore = "takes minutes, and up to 4 GB"]
#[should_panic(expected = "a target is missed")]
fn hub_outage_with_two_slow_validators_keeps_its_latency() {
    let report = run_scenario("hub_outage_with_slow", 1.0, ONE_MACHINE);
    for (phase, max_p99_ms) in report.phases[2..].iter().zip([2000.0, 1500.0, 1500.0]) {
        assert_p99(phase, max_p99_ms);
    }
    report.phases[3..5].iter().for_each(assert_full_goodput);
}

fn run_scenario(name: &str, load_scale: f64, options: &str) -> LoadReport {
    let mut workload = read_workload(name);
    workload.scale_load(load_scale).unwrap();
    let settings = LoadSettings::parse_from([""].into_iter().chain(options.split(' ')));
    let report = run_workload(&workload, &settings, None).unwrap();
    println!("{}", report.format_tables(&[Table::Timeline]));
    report
}

/// Phases 1 and 2 are the outage.
fn assert_no_halt(report: &LoadReport) {
    let gap_s = report.total.max_commit_gap_s;
    assert!(gap_s <= 2.5, "a target is missed: commits pause for {gap_s} s, expected at most 2.5");
    assert_p99(&report.phases[2], 1500.0);
}

fn assert_full_goodput(phase: &IntervalReport) {
    let IntervalReport { goodput_tx_s, offered_tx_s, .. } = *phase;
    assert!(
        goodput_tx_s >= 0.95 * offered_tx_s,
        "a target is missed: goodput_tx_s is {goodput_tx_s} of {offered_tx_s}"
    );
}

fn assert_p99(phase: &IntervalReport, max_p99_ms: f64) {
    let (p99_ms, start_s) = (phase.latencies.p99_ms, phase.start_s);
    assert!(
        p99_ms <= max_p99_ms,
        "a target is missed: p99_ms is {p99_ms} from {start_s} s, expected at most {max_p99_ms}"
    );
}
