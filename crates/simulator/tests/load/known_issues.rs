//! Open bugs. Each test asserts the promised behavior, and is expected to fail with its message.
//!
//! A change of timing changes which seeds fail, so a test runs several and ends at the first failure.

use kiravale_simulator::COMMIT_RESUME_TIMEOUT;
use kiravale_simulator::load::LoadReport;

use crate::coalitions::run_strategy;
use crate::read_workload;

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

fn assert_bounded_wait(report: &LoadReport) {
    let wait_ms = report.total.latencies.max_ms;
    assert!(wait_ms <= MAX_WAIT_MS, "an honest request waits over 5 s: {wait_ms} ms");
}
