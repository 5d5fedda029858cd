//! Slow disks and narrow links: a pause lasts no longer than its cause requires.

use std::path::Path;

use kiravale_simulator::load::{LoadReport, LoadSettings};
use kiravale_workload::Workload;

use crate::{replace_load, run_to_completion};

const ALL_VALIDATORS: &str = r#"["validator:0", "validator:1", "validator:2", "validator:3"]"#;

/// Runs `phases` of `(duration_s, rate)` on one site. `faults` is the text of the `[[fault]]` tables.
fn run_phases(
    (validator_count, link_mbit_s): (usize, u32),
    payload_bytes: usize,
    phases: &[(u64, u32)],
    faults: &str,
) -> LoadReport {
    let text = format!(
        r#"name = "stalls"
        description = "A test."
        seed = 1
        duration_s = 60
        load = [{{ duration_s = 60, rate = 1 }}]
        payload = [{{ bytes = {payload_bytes}, weight = 1 }}]
        clients = {{ count = {}, trade_count = 100 }}
        [topology]
        sites = ["everywhere"]
        validators_per_site = [{validator_count}]
        round_trip_ms = [[20]]
        loss_percent = 0.1
        validator_mbit_s = {link_mbit_s}
        {faults}"#,
        2 * validator_count
    );
    let workload = replace_load(Workload::parse(&text, Path::new("")).unwrap(), phases);
    run_to_completion(&workload, &LoadSettings::default(), None)
}

fn format_fault(kind: &str, target: &str, at_s: u64, duration_s: u64) -> String {
    format!(
        "[[fault]]\nkind = \"{kind}\"\ntarget = {target}\nat_s = {at_s}\nduration_s = {duration_s}\n"
    )
}

/// Returns the longest commit gap after one of four validators, whose fsyncs all take `fsync_ms`, is paused.
fn measure_abort_gap_s(fsync_ms: u32, paused_index: usize) -> f64 {
    let faults = format_fault("slow_disk", ALL_VALIDATORS, 1, 59)
        + &format!("fsync_delay_ms = {fsync_ms}\n")
        + &format_fault("pause", &format!("[\"validator:{paused_index}\"]"), 40, 20);
    let report = run_phases((4, 1000), 200, &[(40, 5), (20, 5)], &faults);
    assert!(report.mode_switches.iter().any(|switch| switch.at_s > 40.0));
    report.phases[1].max_commit_gap_s
}

/// K968. The histories, the proposal and both votes take one sync each, after the running one.
#[test]
fn abort_on_slow_disks_pauses_commits_for_at_most_five_syncs() {
    for (fsync_ms, paused_index) in [400, 700].into_iter().flat_map(|it| [(it, 2), (it, 3)]) {
        let (gap_s, sync_s) =
            (measure_abort_gap_s(fsync_ms, paused_index), f64::from(fsync_ms) / 500.0);
        assert!(gap_s <= 5.0 * sync_s + 0.1, "gap_s is {gap_s}, sync_s is {sync_s}");
    }
}

/// L35. One sync of every validator takes from 2 to 12 s.
#[test]
fn backlog_of_a_disk_stall_commits_at_once() {
    let faults = format_fault("slow_disk", ALL_VALIDATORS, 2, 1) + "fsync_delay_ms = 5000";
    let report = run_phases((4, 1000), 4000, &[(12, 300), (3, 300)], &faults);
    assert!(report.total.max_commit_gap_s > 9.0);
    let latency_ms = report.phases[1].latencies.max_ms;
    assert!(latency_ms < 1000.0, "latency_ms is {latency_ms} after the stall");
}

/// K650. At 50 blocks per second, the sequencer's proposals and certificates alone would fill its uplink.
#[test]
fn control_messages_leave_room_for_batches_on_narrow_links() {
    let report = run_phases((16, 4), 200, &[(5, 60)], "");
    assert_eq!(report.mode_switches, [], "the mode switches with no faulty validator");
}

/// K69. Five syncs in series take 7 s.
#[test]
#[should_panic(expected = "commits pause for over 5 s")]
fn commits_resume_within_5_s_of_an_abort_on_slow_disks() {
    let gap_s = measure_abort_gap_s(700, 3);
    assert!(gap_s <= 5.0, "commits pause for over 5 s: gap_s is {gap_s}");
}
