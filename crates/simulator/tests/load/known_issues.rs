//! Open bugs. Each test asserts the promised behavior, and is expected to fail with its message.
//!
//! A change of timing changes which seeds fail, so a test runs several and ends at the first failure.

use kiravale_simulator::COMMIT_RESUME_TIMEOUT;
use kiravale_simulator::load::LoadSettings;
use kiravale_simulator::load::coalition::Members;

use crate::coalitions::read_strategy;
use crate::{read_workload, replace_load, run_to_completion};

/// K5. The colluders are the sequencer and nine validators of London and Frankfurt.
#[test]
#[should_panic(expected = "a request waits over 5 s")]
fn consecutive_colluding_leaders_cause_no_stall() {
    let mut strategy = read_strategy("starved_voters");
    strategy.members = Members { includes_leader: true, ..Members::default() };
    for seed in 1..=200 {
        let mut workload = replace_load(read_workload("search/world"), &[(3, 0), (4, 15)]);
        workload.apply_seed(seed).unwrap();
        let report = run_to_completion(&workload, &LoadSettings::default(), Some(&strategy));
        let wait_ms = report.total.latencies.max_ms;
        assert!(
            wait_ms <= COMMIT_RESUME_TIMEOUT.as_millis() as f64,
            "a request waits over 5 s: {wait_ms} ms"
        );
    }
}

/// K10. The load takes about 70% of the capacity, so the backlog alone needs over 5 s.
#[test]
#[should_panic(expected = "a request that follows the outage waits over 5 s")]
fn requests_after_a_long_outage_commit_within_5_s() {
    let mut workload = replace_load(read_workload("link_overload"), &[(19, 8000)]);
    let outage = "at_s = 1\nkind = 'crash'\ntarget = ['all']\nduration_s = 16";
    workload.faults.push(toml::from_str(outage).unwrap());
    let report = run_to_completion(&workload, &LoadSettings::default(), None);
    let wait_ms = report.timeline[18].latencies.max_ms;
    assert!(
        wait_ms <= COMMIT_RESUME_TIMEOUT.as_millis() as f64,
        "a request that follows the outage waits over 5 s: {wait_ms} ms"
    );
}

/// K10. Seven and four validators have full links of 2 Mbit/s.
#[test]
#[should_panic(expected = "a request after the recovery takes")]
fn requests_on_full_links_commit_within_5_s_after_a_fault() {
    [224, 456].into_iter().for_each(crate::fault_search::assert_no_stall);
}
