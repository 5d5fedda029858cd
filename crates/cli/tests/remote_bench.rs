//! Runs the steps of a benchmark on many machines, on loopback.
#![cfg(feature = "fault-injection")]

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, SystemTime};

use kiravale_cluster::{ClusterDirectory, ClusterOptions, LocalCluster, ModeKind, PortReservation};
use kiravale_harness::history::read_histories;
use kiravale_node::DataDirectory;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, Proposal, ValidatorKeys};
use kiravale_types::key_file::write_key_file;
use kiravale_types::{SecretKey, ValidatorIndex};
use serde_json::{Value, json};

/// The time for the validators to reach optimistic mode, on a busy machine.
const START_DELAY_S: u64 = 15;
const WORKLOAD: &str = r#"
name = "remote"
seed = 1
duration_s = 2
load = [{ duration_s = 2, rate = 100 }]
payload = [{ bytes = 300, weight = 1 }]
clients = { count = 12, member_skew = 1.0, trade_count = 100, dependent_percent = 5 }
auditors = { count = 3, mode = "tail", read_mbit_s = 100 }
topology = { sites = ["east", "west"], validators_per_site = [2, 2], round_trip_ms = [[0, 0], [0, 0]] }
"#;
const FAULTS: &str =
    "[[fault]]\nkind = 'none'\nclass = 'benign'\nvalidators = [3]\nat_s = 1\nduration_s = 1";

/// Starts `kiravale` with the words of `arguments`.
fn spawn_command(directory: &Path, arguments: &str) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kiravale"));
    command.current_dir(directory).args(arguments.split_whitespace()).env("RUST_LOG", "error");
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

#[track_caller]
fn wait_for_success(child: Child) {
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[track_caller]
fn assert_failure(output: &Output, expected: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(expected), "{output:?}");
}

#[test]
fn merges_and_checks_the_results_of_several_machines() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let spawn = |arguments: &str| spawn_command(directory, arguments);
    fs::write(directory.join("workload.toml"), WORKLOAD).unwrap();
    fs::write(directory.join("faults.toml"), FAULTS).unwrap();
    let ports = PortReservation::reserve(8, None).unwrap();
    let addresses: Vec<_> = ports.get_addresses().iter().map(ToString::to_string).collect();
    let (peers, apis) = (addresses[..4].join(","), addresses[4..].join(","));
    wait_for_success(spawn(&format!(
        "bench prepare workload.toml --cluster-directory cluster --peer-addresses {peers} \
         --api-addresses {apis}"
    )));

    let data_arguments = [0, 1, 2, 3].map(|it| format!("--data-directory cluster/validator-{it}"));
    let validators =
        data_arguments.each_ref().map(|it| spawn(&format!("run --exit-on-stdin-close {it}")));
    let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + START_DELAY_S;
    let recording = format!("--start-time {start_time} --results-directory results");
    let sampler = spawn(&format!("bench sample {} {recording}", validators[0].id()));
    let drive = format!(
        "bench drive workload.toml --cluster-directory cluster --keep-raw-bytes {recording}"
    );
    let shares = ["0,1", "2,3 --share-count 2", "2,3 --share-count 2 --share-index 1"];
    let drivers = shares.map(|share| spawn(&format!("{drive} --members {share}")));
    drivers.into_iter().for_each(wait_for_success);
    // `--history` needs the longest ledger, so validator 0 stops last.
    validators.into_iter().rev().chain([sampler]).for_each(wait_for_success);

    let build_arguments = |index: usize| {
        format!("--validator {index} {} --results-directory results", data_arguments[index])
    };
    let check = format!(
        "bench check workload.toml {} --faults faults.toml --report report.json --history history",
        build_arguments(0)
    );
    let run_check = || spawn(&check).wait_with_output().unwrap();
    assert_failure(&run_check(), "no history holds the ledger of honest validator 1");
    (1..4).for_each(|it| wait_for_success(spawn(&format!("bench scan {}", build_arguments(it)))));
    let output = run_check();
    let text = fs::read_to_string(directory.join("report.json"));
    let report: Value =
        serde_json::from_str(&text.unwrap_or_else(|_| panic!("{output:?}"))).unwrap();
    assert_eq!((&report["violations"], &report["errors"]), (&json!([]), &json!([])));
    assert!(report["offered_count"].as_u64() > Some(150));
    assert_eq!(report["certified_count"], report["offered_count"]);
    assert_eq!(report["auditors"].as_array().unwrap().len(), 3);
    assert_eq!(report["faults"][0]["validators"], json!([3]));
    let phase = &report["phases"][0];
    assert!(phase["validator_cpu_cores"].as_f64() > Some(0.0));
    assert!(phase["sites"][1]["site"] == "west" && phase["sites"][1]["p50_ms"].is_number());

    let histories = read_histories(&directory.join("history")).unwrap();
    assert_eq!((histories.len(), histories[0].ledgers.len(), histories[0].faults.len()), (3, 4, 1));
    assert!(histories[2].submissions.iter().all(|submission| submission.raw.is_some()));

    let edit = format!("bench edit modify_payload {}", data_arguments[1]);
    assert_failure(
        &spawn(&format!("{edit} --index-fraction 2")).wait_with_output().unwrap(),
        "expected 0 to 1",
    );
    wait_for_success(spawn(&edit));
    wait_for_success(spawn(&format!("bench scan {}", build_arguments(1))));
    assert_failure(&run_check(), "LedgerIntegrity");

    let ledger_path = directory.join("results/ledger-2.json");
    let mut ledger: Value = serde_json::from_slice(&fs::read(&ledger_path).unwrap()).unwrap();
    ledger["header_hashes"].as_array_mut().unwrap().swap(0, 1);
    fs::write(ledger_path, ledger.to_string()).unwrap();
    let check = check.replace("--history history", "");
    assert_failure(&spawn(&check).wait_with_output().unwrap(), "LedgerPrefix");
    fs::remove_dir_all(directory.join("results/share-2")).unwrap();
    assert_failure(&run_check(), "ran 9 clients, expected each of 12 once");
    assert_failure(
        &spawn(&format!("{drive} --members 2,3")).wait_with_output().unwrap(),
        "has passed",
    );
}

#[tokio::test]
async fn checks_certificates_of_a_later_validator_set() -> anyhow::Result<()> {
    let temporary_directory = tempfile::tempdir()?;
    let path = temporary_directory.path();
    let spawn = |arguments: &str| spawn_command(path, arguments);
    fs::write(path.join("workload.toml"), WORKLOAD)?;
    let client_members = (0..12).map(|index| ValidatorIndex(index % 4)).collect();
    let options = ClusterOptions { client_members, auditor_count: 3, ..ClusterOptions::new(4) };
    let directory = ClusterDirectory::create(&path.join("cluster"), &options)?;
    let cluster = LocalCluster::new(directory, Path::new(env!("CARGO_BIN_EXE_kiravale")))?;
    cluster.start_all()?;
    cluster.wait_for_mode(ModeKind::Optimistic, Duration::from_secs(60)).await?;

    let key = SecretKey::generate();
    write_key_file(&path.join("cluster/validator-3").join(DataDirectory::NEXT_KEY_FILE), &key)?;
    let member = ClusterDirectory::get_member_name(ValidatorIndex(3));
    let action = GovernanceAction::RotateValidatorKey { member, keys: ValidatorKeys::derive(&key) };
    let mut entry = GovernanceEntry::Propose(action.clone());
    for index in 0..3 {
        let key = cluster.get_directory().read_governance_key(ValidatorIndex(index))?;
        let position = cluster.create_client(&key)?.submit_governance(&entry).await?.entry.position;
        if index == 0 {
            entry = GovernanceEntry::Approve(Proposal::compute_id(position, &action));
        }
    }
    let is_rotated = || cluster.get_consortium().get_set_number() == 1;
    cluster.wait_for_all_voting(Duration::from_secs(60), |_, _| is_rotated()).await?;

    let start_time = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + START_DELAY_S;
    wait_for_success(spawn(&format!(
        "bench drive workload.toml --cluster-directory cluster --start-time {start_time} \
         --results-directory results"
    )));
    cluster.stop_all().await?;
    let build_arguments = |index| {
        format!(
            "--validator {index} --data-directory cluster/validator-{index} --results-directory results"
        )
    };
    (1..4).for_each(|it| wait_for_success(spawn(&format!("bench scan {}", build_arguments(it)))));
    let check = format!("bench check workload.toml {} --report report.json", build_arguments(0));
    let output = spawn(&check).wait_with_output()?;
    let report: Value = serde_json::from_slice(&fs::read(path.join("report.json"))?)?;
    assert_eq!(report["violations"], json!([]), "{output:?}");
    assert_eq!(report["certified_count"], report["offered_count"]);
    Ok(())
}
