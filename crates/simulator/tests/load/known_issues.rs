//! Open bugs. Each test asserts the promised behavior, and is expected to fail with its message.
//!
//! A change of timing changes which seeds fail, so a test runs several and ends at the first failure.

use kiravale_simulator::COMMIT_RESUME_TIMEOUT;
use kiravale_simulator::load::{LoadReport, LoadSettings};

use crate::coalitions::run_strategy;
use crate::{read_workload, replace_load, run_to_completion};

const MAX_WAIT_MS: f64 = COMMIT_RESUME_TIMEOUT.as_millis() as f64;

#[test]
#[should_panic(expected = "an honest request waits over 5 s")]
fn consecutive_lost_draws_cause_no_stall() {
    for seed in [28, 32].into_iter().chain(1..=100) {
        let report = run_strategy(read_workload("search/world"), "lost_draws", seed);
        if report.count_lost_draws() >= 2 {
            assert_bounded_wait(&report);
        }
    }
}

/// Commits resume within 1 s of the restart. The requests of later seconds queue behind the backlog.
#[test]
#[should_panic(expected = "a request that follows the outage waits over 5 s")]
fn requests_after_an_outage_at_peak_load_commit_within_5_s() {
    let mut workload = replace_load(read_workload("search/peak"), &[(13, 40_000)]);
    let outage = "at_s = 1\nkind = 'crash'\ntarget = ['all']\nduration_s = 6";
    workload.faults.push(toml::from_str(outage).unwrap());
    let report = run_to_completion(&workload, &LoadSettings::default(), None);
    for second in &report.timeline[8..] {
        let wait_ms = second.latencies.max_ms;
        assert!(
            wait_ms <= MAX_WAIT_MS,
            "a request that follows the outage waits over 5 s: {wait_ms} ms"
        );
    }
}

fn assert_bounded_wait(report: &LoadReport) {
    let wait_ms = report.total.latencies.max_ms;
    assert!(wait_ms <= MAX_WAIT_MS, "an honest request waits over 5 s: {wait_ms} ms");
}
