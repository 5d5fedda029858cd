//! The auditor's commands, the read replica, and the flags that readers and challenges raise.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kiravale_client::{Client, ClientConfig, Replica};
use kiravale_cluster::{ModeKind, PortReservation};
use rustix::process::Signal;
use serde_json::Value;

use crate::loaded_cluster::LoadedCluster;
use crate::support::{TIMEOUT, assert_contains};

const AUDITOR: &str = "--genesis cluster/genesis.json --key cluster/keys/auditor-0.key";

fn parse_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_auditor_reads_from_validators_and_from_a_replica() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Bft).await?;
    let workspace = &cluster.workspace;
    let mut submit_record = |kind: &str, client_index: usize| {
        let key = format!("--key cluster/keys/client-{client_index}.key");
        let record = format!("--kind {kind} --trade-id T-9 --payload event");
        let command = format!("submit --genesis cluster/genesis.json {key} {record}");
        let certificate = workspace.run_json_command(&command);
        cluster.certificates.push(serde_json::from_value(certificate.clone()).unwrap());
        certificate["entry"].clone()
    };
    let entries = [submit_record("letter_of_credit", 0), submit_record("shipment_handoff", 2)];
    let read_timeline = |options: &str| {
        let output = workspace.run_command(&format!("timeline T-9 --json {AUDITOR} {options}"));
        parse_lines(&output).iter().map(|it| it["entry"].clone()).collect::<Vec<_>>()
    };
    assert_eq!(read_timeline("--linearizable"), entries);
    assert_contains(&workspace.run_command(&format!("timeline T-9 {AUDITOR}")), "2 entries of");

    let member = &cluster.processes.get_directory().get_genesis().members[2].name;
    let filter = format!("--kind shipment_handoff --member {member}");
    let mut subscription = workspace.start_command(&format!("subscribe {AUDITOR} {filter}"));
    subscription.wait_for_output("T-9");
    assert!(subscription.stop_with_signal(Signal::TERM).success());
    let mut delivered = parse_lines(&subscription.read_output());
    assert!(delivered.iter().all(|it| it["request"]["envelope"]["kind"] == "shipment_handoff"));
    delivered.retain(|entry| entry["request"]["envelope"]["trade_id"] == "T-9");
    let mut expected = entries[1].clone();
    expected["member"] = member.as_str().into();
    assert_eq!(delivered, [expected]);

    // The audit resumes from its state file, and notices a root that is not the ledger's.
    let audit = format!("audit follow --once {AUDITOR}");
    assert_contains(&workspace.run_command(&audit), "verified ");
    let mut state: Value = serde_json::from_str(&workspace.read_file("audit-state.json"))?;
    assert!(state["next_position"].as_u64() > entries[1]["position"].as_u64());
    workspace.run_command(&audit);
    state["tree_root"] = "00".repeat(32).into();
    workspace.write_file("audit-state.json", state.to_string());
    assert_contains(
        &workspace.run_failing_command(&audit),
        "is not the root that this audit verified",
    );
    assert_contains(
        &workspace.run_command(&format!("audit compare {AUDITOR}")),
        "no validator differs",
    );

    let ports = PortReservation::reserve(1, None)?;
    let address = ports.get_addresses()[0];
    let init =
        format!("init --data-directory replica --replica {address} --genesis cluster/genesis.json");
    let error = workspace.run_failing_command(&format!("{init} --key cluster/keys/client-0.key"));
    assert_contains(&error, "is not an auditor's key");
    workspace.run_command(&format!("{init} --key cluster/keys/monitor.key"));
    let _replica = workspace.start_command("run --data-directory replica --exit-on-stdin-close");
    let replica_key = cluster.processes.get_directory().get_monitor_key().get_public_key();
    let replica = format!("--replica {address} --replica-key {replica_key}");
    let late_entry = submit_record("payment_release", 1);
    let get = format!("get {AUDITOR} {replica} --position {} --json", late_entry["position"]);
    let config = ClientConfig {
        replica: Some(Replica { address: address.to_string(), public_key: replica_key }),
        ..Default::default()
    };
    let key = cluster.processes.get_directory().get_auditor_keys()[0].clone();
    let client = Client::new(cluster.processes.get_consortium().clone(), Arc::new(key), config)?;
    let replica_client = client.select_validator(Replica::INDEX);
    let get_entry_count = async || Some(replica_client.get_head().await.ok()??.header.entry_count);
    let catch_up = async {
        while get_entry_count().await <= late_entry["position"].as_u64() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, catch_up).await?;
    assert_eq!(
        read_timeline(&format!("{replica} --linearizable")),
        [&entries[..], std::slice::from_ref(&late_entry)].concat()
    );
    // With every validator stopped, only the replica can answer.
    let workspace = cluster.stop_and_check().await?;
    assert_eq!(serde_json::from_str::<Value>(&workspace.run_command(&get))?["entry"], late_entry);
    let position = late_entry["position"].as_u64().unwrap();
    let bounds = format!("--start-position {position} --end-position {}", position + 1);
    let row = workspace.run_command(&format!("export {AUDITOR} {replica} {bounds}"));
    assert_eq!(serde_json::from_str::<Value>(&row)?["position"], position);
    let reports = workspace.run_json_command(&format!("status {AUDITOR} {replica}"));
    assert_eq!(reports[0]["status"]["phase"], "replica");
    Ok(())
}

#[cfg(feature = "fault-injection")]
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_lie_to_one_auditor_and_a_lie_to_challengers_are_each_flagged() -> Result<()> {
    use kiravale_node::{FalseHistorySettings, FaultSettings};
    use kiravale_types::{Position, ValidatorIndex};

    use crate::support::wait_until;

    let cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    let (workspace, processes) = (&cluster.workspace, &cluster.processes);
    let set_lie = |validator, readers| {
        let false_history =
            Some(FalseHistorySettings { start: Position(7), readers, log_path: None });
        cluster.set_faults(&[validator], &FaultSettings { false_history, ..Default::default() })
    };
    let wait_for_convictions = async |expected: &[ValidatorIndex]| {
        let is_reached = |status: &kiravale_client::ValidatorStatus| {
            status.convictions.iter().map(|it| it.validator).eq(expected.iter().copied())
        };
        processes.wait_for_all_voting(TIMEOUT, |_, status| is_reached(status)).await.map(drop)
    };
    let liars = [ValidatorIndex(1), ValidatorIndex(3)];

    set_lie(
        liars[0],
        Some(vec![processes.get_directory().get_auditor_keys()[0].get_public_key()]),
    )?;
    let mut error = String::new();
    wait_until("the validator lies", || {
        let output = workspace.build_command(&format!("audit compare {AUDITOR}")).output().unwrap();
        error = String::from_utf8(output.stderr).unwrap();
        !output.status.success()
    });
    assert_contains(&error, "the first difference is at position 7, on validator 1");
    let path = workspace.get_path("evidence").read_dir()?.next().unwrap()?.path();
    workspace.run_command(&format!("verify {} --genesis cluster/genesis.json", path.display()));
    let error = workspace.run_failing_command(&format!("audit follow --once {AUDITOR}"));
    assert_contains(&error, "validators [1] signed false responses");
    wait_for_convictions(&liars[..1]).await?;
    cluster.set_faults(&liars[..1], &FaultSettings::default())?;

    // No auditor reads, so only challenges can find this lie. They also clear both flags.
    set_lie(liars[1], None)?;
    wait_for_convictions(&liars).await?;
    cluster.set_faults(&liars[1..], &FaultSettings::default())?;
    processes.wait_for_mode(ModeKind::Optimistic, TIMEOUT).await?;
    cluster.stop_and_check().await.map(drop)
}
