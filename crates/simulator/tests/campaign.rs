//! Fixed seeds of the random scenario.

use kiravale_simulator::{
    COMMIT_RESUME_TIMEOUT, CampaignReport, FIRST_MAINTENANCE_SEED, FIRST_SET_CHANGE_SEED,
    STREAM_SEED_BIT, is_seed_overloaded, run_campaign, run_seed,
};

const TRACE_LINE_COUNT: usize = 300;

#[test]
fn fixed_seeds_pass_and_cross_epochs() {
    let seed_count = 300;
    let report = run_campaign(0..seed_count, None, 2);
    assert_no_failure(&report);
    assert!(report.three_epoch_run_count >= seed_count / 2, "{report}");
}

/// F6: in these runs an owner's lane is full while no peer has room for its new batches.
#[test]
fn full_lane_keeps_the_batches_of_its_owner() {
    for seed in [22_841, 43_872, 65_158, 80_636, 87_246] {
        assert_no_failure(&run_campaign(seed..seed + 1, None, 1));
    }
}

#[test]
fn first_new_request_of_fixed_overloaded_seeds_commits_within_5_s() {
    for seed in (0..).filter(|&seed| is_seed_overloaded(seed)).take(50) {
        let report = run_seed(seed, None, 0);
        assert_eq!(report.violation, None, "{report}");
        let wait = report.overload_wait.unwrap();
        assert!(wait <= COMMIT_RESUME_TIMEOUT, "overload_wait is {wait:?} in seed {seed}");
    }
}

#[test]
fn seed_reproduces_a_run() {
    for seed in 1..=20 {
        let traced = run_seed(seed, None, usize::MAX);
        // Another thread has other hash keys and an empty signature cache.
        let repeated = std::thread::spawn(move || run_seed(seed, None, usize::MAX)).join().unwrap();
        assert!(traced == repeated, "seed {seed} gave two different runs");
        let untraced = run_seed(seed, None, 0);
        assert_eq!((untraced.head, untraced.branch_counts), (traced.head, traced.branch_counts));
    }
}

#[test]
fn fixed_seeds_pass_with_set_changes() {
    let seed_count = 120;
    let report = run_campaign(FIRST_SET_CHANGE_SEED..FIRST_SET_CHANGE_SEED + seed_count, None, 2);
    assert_no_failure(&report);
    assert!(report.branch_run_counts["set_retired"] >= seed_count / 2, "{report}");
    assert!(report.branch_run_counts["set_learned_from_peer"] >= seed_count / 10, "{report}");
}

#[test]
fn fixed_seeds_pass_with_live_set_changes_and_planned_stops() {
    let seed_count = 60;
    let report = run_campaign(FIRST_MAINTENANCE_SEED..FIRST_MAINTENANCE_SEED + seed_count, None, 2);
    assert_no_failure(&report);
    for branch in
        ["set_entered", "retired_key_ignored", "next_set_input_deferred", "nullify_leader_resigned"]
    {
        assert!(report.branch_run_counts[branch] >= seed_count / 10, "{branch}: {report}");
    }
}

#[test]
fn stream_outcomes_follow_the_model_under_byzantine_leaders_and_set_changes() {
    for first_seed in [STREAM_SEED_BIT, FIRST_MAINTENANCE_SEED | STREAM_SEED_BIT] {
        let report = run_campaign(first_seed..first_seed + 40, None, 2);
        assert_no_failure(&report);
        assert!(report.branch_run_counts["stream_race_lost"] >= 20, "{report}");
    }
}

/// G4: in these runs a challenge or a connection is reported after the set has shrunk.
#[test]
fn queued_events_outlast_a_removal() {
    for seed in [4_294_967_443, 4_294_968_352, 8_589_935_210] {
        assert_no_failure(&run_campaign(seed..seed + 1, None, 1));
    }
}

#[test]
fn merged_reports_equal_the_report_of_one_campaign() {
    let mut merged = run_campaign(1..4, None, 1);
    let file = serde_json::to_vec(&run_campaign(4..8, None, 1)).unwrap();
    merged.merge_report(serde_json::from_slice(&file).unwrap());
    assert_eq!(merged, run_campaign(1..8, None, 2));
}

/// K345: a gap of over 200 blocks, with link delays of up to 150 ms.
#[test]
fn distant_validator_catches_up_within_5_s() {
    assert_no_failure(&run_campaign(61_178..61_179, None, 1));
}

fn assert_no_failure(report: &CampaignReport) {
    if let Some(&seed) = report.failures.keys().next() {
        panic!("{}\n{report}", run_seed(seed, None, TRACE_LINE_COUNT));
    }
}
