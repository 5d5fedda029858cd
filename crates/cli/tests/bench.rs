//! Runs `kiravale bench` as a user does.
#![cfg(feature = "fault-injection")]

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use kiravale_harness::checker::check_histories;
use kiravale_harness::history::read_histories;
use serde_json::Value;

const WORKLOAD: &str = r#"
name = "test"
seed = 1
duration_s = 8
load = [{ duration_s = 2, rate = 50 }, { duration_s = 6, rate = 100 }]
payload = [{ bytes = 300, weight = 50 }, { bytes = 100_000, weight = 1 }]

[topology]
sites = ["east", "west"]
validators_per_site = [2, 2]
round_trip_ms = [[2, 40], [40, 2]]
jitter_ms = 1
loss_percent = 0.1

[clients]
count = 12
member_skew = 1.0
trade_count = 100
retry_duplicate_percent = 2
dependent_percent = 5

[auditors]
count = 1
mode = "tail"
"#;

fn run_bench(directory: &Path, faults: &str, arguments: &[&str]) -> Output {
    run_workload(directory, &format!("{WORKLOAD}\n{faults}"), arguments)
}

/// Runs `workload` in `directory`, and asserts that no validator data remains.
fn run_workload(directory: &Path, workload: &str, arguments: &[&str]) -> Output {
    fs::write(directory.join("workload.toml"), workload).unwrap();
    let data_directory = directory.join("data");
    fs::create_dir(&data_directory).unwrap();
    fs::write(data_directory.join("unrelated"), "").unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_kiravale"))
        .current_dir(directory)
        .args(["bench", "workload.toml", "--data-directory", "data", "--report", "report.json"])
        .args(["--log-directory", "logs"])
        .args(arguments)
        .output()
        .unwrap();
    let names = fs::read_dir(data_directory).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(names.collect::<Vec<_>>(), ["unrelated"]);
    output
}

/// Reads the report, and asserts that the run kept every promise and certified every request.
fn read_correct_report(directory: &Path, output: &Output) -> Value {
    let text = fs::read_to_string(directory.join("report.json"));
    let report: Value =
        serde_json::from_str(&text.unwrap_or_else(|_| panic!("{output:?}"))).unwrap();
    assert_eq!(report["violations"], Value::Array(Vec::new()));
    assert_eq!(report["errors"], Value::Array(Vec::new()));
    assert_eq!(report["certified_count"], report["offered_count"]);
    // An overloaded test machine can make the generator miss its schedule.
    let is_valid = report["invalid_reasons"] == Value::Array(Vec::new());
    assert_eq!(output.status.success(), is_valid, "{output:?}");
    report
}

#[test]
fn survives_a_crash_of_the_sequencer() {
    let directory = tempfile::tempdir().unwrap();
    let faults = r#"
        [[fault]]
        at_s = 2
        kind = "crash"
        target = ["leader"]
        duration_s = 4

        [[fault]]
        at_s = 1
        kind = "invalid_requests"
        target = ["clients:2"]
        duration_s = 2
        rate = 30

        [[fault]]
        at_s = 1
        kind = "conflicting_requests"
        target = ["clients:1"]
        duration_s = 2
        rate = 10
    "#;
    let arguments = ["--history", "history", "--data-directory", "3=data"];
    let output = run_bench(directory.path(), faults, &arguments);
    let report = read_correct_report(directory.path(), &output);

    let offered_count = report["offered_count"].as_u64().unwrap();
    assert!((600..800).contains(&offered_count));
    assert_eq!(report["phases"].as_array().unwrap().len(), 2);
    assert_eq!(report["mode_switches"][0]["to"], "bft");
    let faults = report["faults"].as_array().unwrap();
    let crash = faults.iter().find(|fault| fault["kind"] == "crash").unwrap();
    assert_eq!(report["catch_ups"][0]["validator"], crash["validators"][0]);
    assert!(report["catch_ups"][0]["bytes"].as_u64().unwrap() > 0);
    assert!(report["auditors"][0]["entry_count"].as_u64().unwrap() > offered_count);

    let histories = read_histories(&directory.path().join("history")).unwrap();
    assert_eq!(histories[0].ledgers.len(), 4);
    assert!(histories[0].submissions.len() as u64 > offered_count);
    assert_eq!(check_histories(&histories).unwrap().violations, []);
}

#[test]
fn flags_a_validator_that_serves_a_false_history() {
    let directory = tempfile::tempdir().unwrap();
    let faults = r#"
        [[fault]]
        at_s = 1
        kind = "byzantine"
        target = ["validator:1"]
        duration_s = 4
        behavior = "split_view"
    "#;
    let output = run_bench(directory.path(), faults, &[]);
    let report = read_correct_report(directory.path(), &output);
    assert_eq!(report["flags"][0]["validator"], 1);
    assert!(report["flags"][0]["delay_s"].is_number());
    assert_eq!(report["convictions"][0]["offense"], "false_response");
    assert_eq!(report["mode_switches"][0]["to"], "bft");
}

#[test]
fn a_preloaded_ledger_survives_an_edit_and_an_old_disk() {
    let directory = tempfile::tempdir().unwrap();
    let faults = r#"
        [[fault]]
        at_s = 0.5
        kind = "edit_history"
        target = ["validator:0"]
        duration_s = 1
        edit = "swap_records"
        index_fraction = 0.1
        while_stopped = true
        first_read_after_s = 0.5

        [[fault]]
        at_s = 4
        kind = "old_disk"
        target = ["validator:1"]
        duration_s = 1
        backup_age_bytes = 300_000
    "#;
    let workload = format!("preload_bytes = 3_000_000\n{WORKLOAD}\n{faults}");
    let output = run_workload(directory.path(), &workload, &["--mode", "bft"]);
    let report = read_correct_report(directory.path(), &output);
    assert_eq!(report["faults"].as_array().unwrap().len(), 2);
    let offered_count = report["offered_count"].as_u64().unwrap();
    assert!(report["auditors"][0]["entry_count"].as_u64().unwrap() > offered_count + 500);
    let log = fs::read_to_string(directory.path().join("logs/validator-0.log")).unwrap();
    assert!(log.contains("the stored ledger is damaged"), "{log}");
}

#[test]
fn an_unfired_trigger_makes_a_pinned_run_invalid() {
    let directory = tempfile::tempdir().unwrap();
    let faults = r#"
        [[fault]]
        at_s = 0
        kind = "pause"
        target = ["random:1"]
        duration_s = 1
        trigger = "optimistic_mode_entered"
    "#;
    let output = run_bench(directory.path(), faults, &["--mode", "bft", "--load-scale", "0.1"]);
    let report = read_correct_report(directory.path(), &output);
    assert!(report["offered_count"].as_u64().unwrap() < 120);
    assert_eq!(report["mode_switches"], Value::Array(Vec::new()));
    assert!(String::from_utf8_lossy(&output.stderr).contains("the trigger did not fire"));
}

#[test]
fn refuses_an_unsupported_fault_before_it_starts() {
    let directory = tempfile::tempdir().unwrap();
    let faults = r#"
        [[fault]]
        at_s = 1
        kind = "byzantine"
        target = ["random:1"]
        duration_s = 1
        behavior = "split_view"
        affected_auditor_count = 3
    "#;
    let output = run_bench(directory.path(), faults, &[]);
    assert!(!output.status.success());
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("affected_auditor_count is 3, but auditors.count is"), "{message}");
    assert!(!directory.path().join("logs").exists());
}

#[test]
fn link_capacity_percent_slows_the_links() {
    let directory = tempfile::tempdir().unwrap();
    let workload = WORKLOAD
        .replace("jitter_ms = 1", "validator_mbit_s = 1000")
        .replace("{ bytes = 300, weight = 50 }, { bytes = 100_000,", "{ bytes = 250_000,");
    let workload = format!("link_capacity_percent = 1\n{workload}");
    let output = run_workload(directory.path(), &workload, &["--load-scale", "0.005"]);
    let report = read_correct_report(directory.path(), &output);
    // A record takes 200 ms at 10 Mbit/s: to its validator, and from there to a peer.
    let latency_ms = report["phases"][1]["p50_ms"].as_f64().unwrap();
    assert!(latency_ms > 400.0, "p50_ms is {latency_ms}");
}

#[test]
fn a_stall_logs_one_line_that_names_the_silent_validators() {
    let directory = tempfile::tempdir().unwrap();
    let faults = r#"
        [[fault]]
        at_s = 1
        kind = "pause"
        target = ["validator:2", "validator:3"]
        duration_s = 6
    "#;
    let output = run_bench(directory.path(), faults, &[]);
    read_correct_report(directory.path(), &output);
    let log = fs::read_to_string(directory.path().join("logs/validator-0.log")).unwrap();
    let lines: Vec<_> = log.lines().filter(|line| line.contains(" stall")).collect();
    let cause = r#"waiting_for="a quorum: validators [2, 3] are silent""#;
    let index = lines.iter().position(|line| line.contains(cause)).expect(&log);
    assert!(lines[index + 1].contains("the stall has ended"), "{log}");
}

#[test]
fn adds_restarts_and_removes_validators() {
    let directory = tempfile::tempdir().unwrap();
    let faults = r#"fault = [
        { at_s = 0.5, kind = "add_validator", target = ["validator:4"], duration_s = 0 },
        { at_s = 3, kind = "restart", target = ["validator:3"], duration_s = 0 },
        { at_s = 5, kind = "remove_validator", target = ["validator:4"], duration_s = 0 },
    ]"#;
    let workload = format!("{faults}\n{}", WORKLOAD.replace("site = [2, 2]", "site = [2, 3]"));
    let output = run_workload(directory.path(), &workload, &["--history", "history"]);
    let report = read_correct_report(directory.path(), &output);
    assert_eq!(report["catch_ups"][0]["validator"], 3);
    let history = &read_histories(&directory.path().join("history")).unwrap()[0];
    let committee = history.set_history.build_committee(&history.genesis).unwrap();
    assert_eq!(committee.iter_sets().map(|set| set.get_size()).collect::<Vec<_>>(), [4, 5, 4]);
    let log = fs::read_to_string(directory.path().join("logs/validator-3.log")).unwrap();
    assert_eq!(log.matches("validator started").count(), 2, "{log}");
}

/// K357.
#[test]
fn goodput_holds_when_validators_return_to_slow_links() {
    let directory = tempfile::tempdir().unwrap();
    let workloads = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");
    let workload = fs::read_to_string(format!("{workloads}/slow_link_return.toml")).unwrap();
    let workload = workload.replace("topologies/", &format!("{workloads}/topologies/"));
    let output = run_workload(directory.path(), &workload, &[]);
    println!("{}", String::from_utf8_lossy(&output.stdout));
    let report: Value =
        serde_json::from_slice(&fs::read(directory.path().join("report.json")).unwrap()).unwrap();
    assert_eq!(report["violations"].as_array().unwrap().len(), 0);
    let [goodput, offered] =
        ["goodput_tx_s", "offered_tx_s"].map(|key| report["phases"][4][key].as_f64().unwrap());
    assert!(goodput > 0.9 * offered, "goodput collapses after the return: {goodput} tx/s");
}
