//! The simulator's own models of lost processor time, of the socket and of catch-up.

use kiravale_simulator::load::{LoadReport, LoadSettings};

use crate::{read_workload, replace_load, run_to_completion};

/// Runs seven validators at 2,000 tx/s, with a fault of validator 3 in the second of three phases.
fn run_fault(keys: &str, duration_s: u64, settings: &LoadSettings) -> LoadReport {
    let phases = [(2, 2000), (duration_s, 2000), (3, 2000)];
    let mut workload = replace_load(read_workload("search/seven"), &phases);
    let fault = format!("at_s = 2\nduration_s = {duration_s}\ntarget = ['validator:3']\n{keys}");
    workload.faults = vec![toml::from_str(&fault).unwrap()];
    run_to_completion(&workload, settings, None)
}

fn get_traffic_mbit_s(report: &LoadReport, kind: &str) -> f64 {
    report.total.traffic.get(kind).map_or(0.0, |rates| rates[1])
}

#[test]
fn frames_that_a_full_socket_drops_are_resent_once() {
    let flap = "kind = 'flap'\ndown_s = [0.15, 0.15]\nup_s = [0.05, 0.05]";
    let report = run_fault(flap, 3, &LoadSettings::default());
    assert_eq!(get_traffic_mbit_s(&report, "lost"), 0.0);
    let report = run_fault(flap, 3, &LoadSettings { socket_buffer_kib: 64, ..Default::default() });
    assert!(get_traffic_mbit_s(&report, "lost") > 0.0);
    assert_eq!(get_traffic_mbit_s(&report, "resent"), get_traffic_mbit_s(&report, "lost"));
}

#[test]
fn slow_cpu_holds_a_validator_to_its_share() {
    let keys = "kind = 'slow_cpu'\ncpu_percent_of_normal_use = 20";
    let report = run_fault(keys, 5, &LoadSettings::default());
    let share = report.phases[1].validator_cores[3] / report.phases[0].validator_cores[3];
    assert!((0.15..0.3).contains(&share), "share is {share}");
}

#[test]
fn steal_time_lengthens_the_latency() {
    let workload = replace_load(read_workload("search/seven"), &[(3, 500)]);
    let [ideal_ms, stolen_ms] = [0, 60].map(|steal_percent| {
        let steal_burst_ms = 50.try_into().unwrap();
        let settings = LoadSettings { steal_percent, steal_burst_ms, ..Default::default() };
        run_to_completion(&workload, &settings, None).total.latencies.p99_ms
    });
    assert!(
        stolen_ms > ideal_ms + 50.0,
        "p99_ms is {stolen_ms}, and {ideal_ms} without steal time"
    );
}

/// The pause closes the connections, so the missed batches are not resent.
#[test]
fn validator_downloads_the_blocks_of_a_long_pause_about_once() {
    let report = run_fault("kind = 'pause'", 8, &LoadSettings::default());
    let mbit_s = report.phases[0].traffic["client request"][1];
    let downloaded_s = get_traffic_mbit_s(&report, "catch_up") * report.total.end_s / mbit_s;
    assert!((6.0..14.0).contains(&downloaded_s), "it downloads the load of {downloaded_s} s");
    assert_eq!(get_traffic_mbit_s(&report, "resent"), 0.0);
}
