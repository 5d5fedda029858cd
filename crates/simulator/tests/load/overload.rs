//! Overload with no faulty validator: goodput holds, and the mode does not change.

use kiravale_simulator::COMMIT_RESUME_TIMEOUT;
use kiravale_simulator::load::{LoadReport, LoadSettings, Processor, run_workload};

use crate::{read_workload, replace_load, run_to_completion};

#[test]
fn full_links_keep_their_goodput() {
    let phases = [(2, 8000), (4, 32_000), (8, 100), (2, 500)];
    require_stable_overload("link_overload", phases, &LoadSettings::default());
}

/// The configured speed does not limit the grants, so only send windows and declared demands prevent
/// a switch.
#[test]
fn links_with_half_the_configured_speed_keep_their_goodput() {
    let settings =
        LoadSettings { configured_mbit_s: 200.try_into().ok(), ..LoadSettings::default() };
    let phases = [(3, 8000), (4, 32_000), (8, 100), (2, 500)];
    require_stable_overload("link_overload", phases, &settings);
}

#[test]
fn load_step_on_links_with_a_third_of_the_configured_speed_causes_no_switch() {
    let settings =
        LoadSettings { configured_mbit_s: 300.try_into().ok(), ..LoadSettings::default() };
    for seed in 14..=20 {
        let mut workload = replace_load(read_workload("link_overload"), &[(3, 8000), (4, 32_000)]);
        workload.apply_seed(seed).unwrap();
        let report = run_to_completion(&workload, &settings, None);
        assert_eq!(report.mode_switches, [], "the mode switches with no faulty validator");
    }
}

/// The grants after an idle time are four times what these processors carry.
#[test]
fn peak_load_on_too_few_processors_causes_no_switch() {
    let settings = LoadSettings {
        cores: 12.try_into().unwrap(),
        shared_machine: true,
        processor: Processor::Avx2,
        ..LoadSettings::default()
    };
    let workload = replace_load(read_workload("peak"), &[(1, 10), (2, 40_000)]);
    let report = run_to_completion(&workload, &settings, None);
    assert_eq!(report.mode_switches, []);
    assert!(report.phases[1].goodput_tx_s < 0.5 * report.phases[1].offered_tx_s);
}

/// F3: if the capacity estimate stayed, blocks would grow until their builds alone took seconds.
#[test]
fn overloaded_processors_pause_commits_for_under_5_s() {
    let settings = LoadSettings {
        cores: 6.try_into().unwrap(),
        shared_machine: true,
        processor: Processor::Avx2,
        cost_scale: 24.0,
        pin_bft_mode: true,
        ..LoadSettings::default()
    };
    [5, 6].into_iter().for_each(|seed| assert_overload_causes_no_stall(1500, &settings, seed));
}

/// F3: each sync would otherwise write more than the previous one.
#[test]
fn overloaded_disks_pause_commits_for_under_5_s() {
    let settings = LoadSettings { disk_mb_s: 1.try_into().unwrap(), ..LoadSettings::default() };
    assert_overload_causes_no_stall(3000, &settings, 1);
}

/// Offers seven validators `rate` requests per second for 15 s, which must be over twice their capacity.
fn assert_overload_causes_no_stall(rate: u32, settings: &LoadSettings, seed: u64) {
    let mut workload = replace_load(read_workload("search/seven"), &[(15, rate)]);
    workload.clients.count = 70;
    workload.apply_seed(seed).unwrap();
    let settings = LoadSettings { drain_timeout_s: 8, ..settings.clone() };
    let report = run_workload(&workload, &settings, None).unwrap();
    assert!(report.total.goodput_tx_s < 0.5 * report.phases[0].offered_tx_s);
    let gap_s = report.total.max_commit_gap_s;
    assert!(gap_s <= COMMIT_RESUME_TIMEOUT.as_secs_f64(), "gap_s is {gap_s} in seed {seed}");
}

#[test]
fn burst_of_documents_does_not_stop_commits() {
    let phases = [(2, 200), (3, 1000), (8, 2), (2, 10)];
    require_stable_overload("document_overload", phases, &LoadSettings::default());
}

/// Each byte is written to the vote log and to the ledger, so these disks carry 190 documents per second.
#[test]
fn saturated_disks_keep_their_goodput() {
    let settings = LoadSettings { disk_mb_s: 100.try_into().unwrap(), ..LoadSettings::default() };
    let phases = [(2, 100), (4, 400), (9, 2), (2, 10)];
    require_stable_overload("document_overload", phases, &settings);
}

#[test]
fn burst_of_documents_on_disks_of_30_mb_s_causes_no_switch() {
    let disk_mb_s = 30.try_into().unwrap();
    let settings = LoadSettings { disk_mb_s, drain_timeout_s: 200, ..LoadSettings::default() };
    let workload = replace_load(read_workload("document_overload"), &[(2, 20), (6, 1000)]);
    assert_eq!(run_to_completion(&workload, &settings, None).mode_switches, []);
}

#[test]
fn backlog_on_one_core_drains_at_the_goodput_of_the_overload() {
    let settings = LoadSettings {
        cores: 1.try_into().unwrap(),
        shared_machine: true,
        separate_generator: true,
        ..LoadSettings::default()
    };
    let phases = [(2, 3000), (6, 15_000), (16, 10), (2, 100)];
    let report = require_stable_overload("one_core_overload", phases, &settings);
    let overload = &report.phases[1];
    let expected_drain_ms = 6e3 * (overload.offered_tx_s / overload.goodput_tx_s - 1.0);
    assert!(overload.latencies.max_ms <= 1.25 * expected_drain_ms);
}

/// K10. Commits resume within 1 s of the restart. The requests of later seconds queue behind the backlog.
#[test]
fn requests_after_an_outage_at_peak_load_commit_within_5_s() {
    let mut workload = replace_load(read_workload("search/peak"), &[(13, 40_000)]);
    let outage = "at_s = 1\nkind = 'crash'\ntarget = ['all']\nduration_s = 6";
    workload.faults.push(toml::from_str(outage).unwrap());
    let report = run_to_completion(&workload, &LoadSettings::default(), None);
    for second in &report.timeline[8..] {
        let wait_ms = second.latencies.max_ms;
        assert!(
            wait_ms <= COMMIT_RESUME_TIMEOUT.as_millis() as f64,
            "a request that follows the outage waits over 5 s: {wait_ms} ms"
        );
    }
}

#[test]
fn seed_determines_the_report() {
    let mut workload = replace_load(read_workload("link_overload"), &[(1, 2000)]);
    let report = run_to_completion(&workload, &LoadSettings::default(), None);
    assert!(report == run_to_completion(&workload, &LoadSettings::default(), None));
    workload.seed += 1;
    assert!(report != run_to_completion(&workload, &LoadSettings::default(), None));
}

/// The `phases` are a load within the capacity, the overload, the drain and a low load.
fn require_stable_overload(
    name: &str,
    phases: [(u64, u32); 4],
    settings: &LoadSettings,
) -> LoadReport {
    let report = run_to_completion(&replace_load(read_workload(name), &phases), settings, None);
    let [first, overload, _, last, ..] = &report.phases[..] else { panic!("expected four phases") };
    assert_eq!(report.mode_switches, []);
    assert!(report.total.max_commit_gap_s <= 1.5);
    assert!((first.offered_tx_s..overload.offered_tx_s * 0.6).contains(&overload.goodput_tx_s));
    assert!(last.latencies.p50_ms < 1000.0);
    report
}
