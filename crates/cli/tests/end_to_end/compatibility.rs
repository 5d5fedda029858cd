//! Opens the files that released versions wrote. `tests/fixtures/generate` shows what they hold.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use kiravale_cluster::{ClusterDirectory, LocalCluster, ModeKind};
use kiravale_consensus::{Record, StateRecord};
use kiravale_ledger::{Disk, LedgerScanner, UnauthenticatedLog};
use kiravale_node::DataDirectory;
use kiravale_types::governance::{INITIAL_PROTOCOL, PROTOCOL_VERSION};
use kiravale_types::{CommitCertificate, ValidatorIndex, VoteKind};

use crate::loaded_cluster::{AFFECTED, VALIDATORS};
use crate::state_loss::read_records;
use crate::support::{EXECUTABLE, TIMEOUT, Workspace, assert_contains, lock_cluster_tests};

pub const FIRST_RELEASE: &str = "0.1.0";
pub const SECOND_RELEASE: &str = "0.2.0";
pub const THIRD_RELEASE: &str = "0.3.0";
pub const FOURTH_RELEASE: &str = "0.4.0";
pub const FIFTH_RELEASE: &str = "0.5.0";
/// The cluster of the fourth release, after the fifth has activated protocol 5 on it.
const ACTIVATED_FIFTH_RELEASE: &str = "0.5.0-activated";
pub const GENESIS: &str = "--genesis cluster/genesis.json";
pub const SUBMIT: &str = "submit --kind payment_release --trade-id LC-1 --payload paid";
/// Submitted by two keys of one member. The first release recorded it for each.
const REQUEST_ID: &str = "eb6305c9-1f7f-49de-aed0-16487c27b42d";

/// Extracts `members` of the fixture of `release`, or all of it, into `workspace`.
pub fn extract_fixture(workspace: &Workspace, release: &str, members: &[&str]) {
    let path = format!("{}/tests/fixtures/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut command = Command::new("tar");
    command.args(["--extract", "--file", &path]).args(members);
    assert!(command.current_dir(workspace.get_path("")).status().unwrap().success());
}

/// The cluster gets other ports if the fixture's are in use.
pub fn open_cluster(workspace: &Workspace, release: &str) -> Result<LocalCluster> {
    extract_fixture(workspace, release, &[]);
    LocalCluster::new(
        ClusterDirectory::open(&workspace.get_path("cluster"))?,
        Path::new(EXECUTABLE),
    )
}

fn list_certificates(workspace: &Workspace) -> Vec<String> {
    let entries = fs::read_dir(workspace.get_path("certificates")).unwrap();
    let names = entries.map(|it| format!("certificates/{}", it.unwrap().file_name().display()));
    let names = Vec::from_iter(names);
    assert!(names.len() > 4, "{names:?}");
    names
}

pub fn add_connection(arguments: &str, key_name: &str) -> String {
    format!("{arguments} {GENESIS} --key cluster/keys/{key_name}.key")
}

fn assert_uncommitted_votes(cluster: &LocalCluster) -> Result<()> {
    let committee = cluster.get_consortium().get_committee();
    for validator in VALIDATORS {
        let path = cluster.get_directory().get_data_directory(validator);
        let ledger_path = path.join(DataDirectory::LEDGER_DIRECTORY);
        let height = LedgerScanner::open(&ledger_path, committee.clone())?.count() as u64;
        let records = read_records(&path.join(DataDirectory::VOTE_LOG_DIRECTORY), &committee)?;
        assert!(records.iter().any(|record| {
            let Record::State(StateRecord::Message(message)) = record else { return false };
            let vote = message.get_vote().map(|vote| vote.body);
            vote.is_some_and(|vote| vote.kind == VoteKind::Accept && vote.round > height)
        }));
    }
    Ok(())
}

pub async fn assert_certified_positions(
    workspace: &Workspace,
    cluster: &LocalCluster,
) -> Result<()> {
    let client = cluster.create_client(cluster.get_directory().get_monitor_key())?;
    for name in list_certificates(workspace) {
        let CommitCertificate { entry, .. } = serde_json::from_str(&workspace.read_file(&name))?;
        cluster.wait_for_all_voting(TIMEOUT, |_, own| own.entry_count > entry.position.0).await?;
        for validator in VALIDATORS {
            let stored = client.select_validator(validator).get_entry(entry.position).await?;
            assert_eq!(stored.map(|it| it.entry).as_ref(), Some(&entry), "{name}");
        }
    }
    Ok(())
}

pub fn list_rejoined_validators(cluster: &LocalCluster) -> Vec<u16> {
    let validators = VALIDATORS.into_iter().filter(|&validator| {
        let log_path = cluster.get_directory().get_log_path(validator);
        fs::read_to_string(log_path).unwrap().contains("phase=Rejoining")
    });
    validators.map(|validator| validator.0).collect()
}

#[test]
fn released_certificates_evidence_archive_and_ledgers_verify_offline() {
    [FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE, FOURTH_RELEASE, FIFTH_RELEASE]
        .into_iter()
        .for_each(verify_files_offline);
}

fn verify_files_offline(release: &str) {
    let workspace = Workspace::new();
    extract_fixture(&workspace, release, &[]);
    for name in list_certificates(&workspace) {
        let expected_code = if name == "certificates/rejection.json" { 5 } else { 0 };
        workspace.run_command_with_code(&format!("verify {name} {GENESIS}"), expected_code);
    }
    let name = if release == FIRST_RELEASE { "trailing-space" } else { "large-expiry" };
    assert_contains(
        &workspace.read_file(&format!("certificates/{name}.json")),
        "9223372036854775807",
    );
    let offense = workspace.run_json_command(&format!("verify evidence.json {GENESIS}"));
    assert_eq!(offense["member"], "member-2");
    // The validator was killed, and the formats from the fourth release on show that.
    let option = if release >= FOURTH_RELEASE { " --accept-prefix" } else { "" };
    for path in ["ledger.archive", "backup", &format!("cluster/validator-0{option}")] {
        workspace.run_command(&format!("audit verify {path} {GENESIS}"));
    }
}

#[tokio::test]
async fn released_validators_that_were_killed_under_load_resume_without_loss() -> Result<()> {
    resume_cluster(FIRST_RELEASE).await?;
    resume_cluster(SECOND_RELEASE).await?;
    resume_cluster(THIRD_RELEASE).await?;
    resume_cluster(FOURTH_RELEASE).await
}

#[tokio::test]
async fn validators_of_protocol_5_that_were_killed_under_load_resume_without_loss() -> Result<()> {
    resume_cluster(FIFTH_RELEASE).await?;
    resume_cluster(ACTIVATED_FIFTH_RELEASE).await
}

async fn resume_cluster(release: &str) -> Result<()> {
    let (_lock, workspace) = (lock_cluster_tests(), Workspace::new());
    let cluster = open_cluster(&workspace, release)?;
    assert_uncommitted_votes(&cluster)?;
    // The second start reads what the first has migrated.
    for _ in 0..2 {
        cluster.kill_validators(&VALIDATORS).await?;
        cluster.start_all()?;
        assert_certified_positions(&workspace, &cluster).await?;
        workspace.run_command(&add_connection(SUBMIT, "registered"));
    }
    // An earlier file has no parity slots, so the start rotates it.
    for validator in VALIDATORS {
        let path = cluster.get_directory().get_data_directory(validator);
        let path = path.join(DataDirectory::VOTE_LOG_DIRECTORY);
        let paths = fs::read_dir(path)?.map(|entry| entry.unwrap().path());
        let newest_path = paths.filter(|it| it.extension() == Some("log".as_ref())).max().unwrap();
        assert!(fs::read(newest_path)?.starts_with(b"KVVOTES\x03"));
    }

    let original_positions = ["genesis-key", "registered-key"].map(|name| {
        let arguments = format!("verify certificates/{name}.json {GENESIS}");
        workspace.run_json_command(&arguments)["entry"]["position"].as_u64().unwrap()
    });
    assert_eq!(original_positions[0] != original_positions[1], release == FIRST_RELEASE);
    for key_name in ["client-0", "registered"] {
        let retry = add_connection(&format!("{SUBMIT} --request-id {REQUEST_ID}"), key_name);
        let position = workspace.run_json_command(&retry)["entry"]["position"].as_u64().unwrap();
        assert!(original_positions.contains(&position), "{key_name} got position {position}");
    }
    workspace.run_command(&add_connection("status", "registered"));
    workspace.run_failing_command(&add_connection("status", "revoked"));
    let client = cluster.create_client(cluster.get_directory().get_monitor_key())?;
    let trade_id = if release == FIRST_RELEASE { "LC-9 " } else { "LC-9" };
    let timeline = client.get_timeline(trade_id).await?;
    let trade_ids = timeline.entries.iter().map(|it| it.entry.request.get_trade_id());
    assert_eq!(Vec::from_iter(trade_ids), [trade_id]);

    cluster.wait_for_mode(ModeKind::Optimistic, TIMEOUT).await?;
    let protocol = if release < FIFTH_RELEASE { INITIAL_PROTOCOL } else { 5 };
    activate_own_protocol(&workspace, &cluster, protocol).await?;
    assert_certified_positions(&workspace, &cluster).await?;
    assert_eq!(list_rejoined_validators(&cluster), [0; 0]);
    Ok(cluster.check_processes()?)
}

/// The validators run a later protocol than `ledger_protocol`, so a quorum's approval activates it.
pub async fn activate_own_protocol(
    workspace: &Workspace,
    cluster: &LocalCluster,
    ledger_protocol: u16,
) -> Result<()> {
    let run_governance = |member: usize, arguments: &str| {
        let key_name = format!("governance-{member}");
        workspace.run_json_command(&add_connection(&format!("governance {arguments}"), &key_name))
    };
    assert_eq!(run_governance(0, "list")["protocol"]["active"], ledger_protocol);
    let proposal = run_governance(0, &format!("propose activate-protocol {PROTOCOL_VERSION}"));
    for member in [1, 3] {
        run_governance(member, &format!("approve {}", proposal["proposal"].as_str().unwrap()));
    }
    let is_activated = || run_governance(0, "list")["protocol"]["active"] == PROTOCOL_VERSION;
    cluster.wait_for_all_voting(TIMEOUT, |_, _| is_activated()).await?;
    workspace.run_command(&add_connection(SUBMIT, "registered"));
    Ok(())
}

#[tokio::test]
async fn released_backup_restores_and_can_be_extended() -> Result<()> {
    restore_and_extend_backup(FIRST_RELEASE, 11).await?;
    restore_and_extend_backup(SECOND_RELEASE, 24).await?;
    restore_and_extend_backup(THIRD_RELEASE, 24).await?;
    restore_and_extend_backup(FOURTH_RELEASE, 39).await?;
    restore_and_extend_backup(FIFTH_RELEASE, 44).await
}

async fn restore_and_extend_backup(release: &str, entry_count: u64) -> Result<()> {
    let (_lock, workspace) = (lock_cluster_tests(), Workspace::new());
    let cluster = open_cluster(&workspace, release)?;
    let output =
        workspace.run_command("restore --backup backup --data-directory cluster/validator-3");
    assert_contains(&output, &format!("Restored {entry_count} verified entries"));
    cluster.start_all()?;
    assert_certified_positions(&workspace, &cluster).await?;
    assert_eq!(list_rejoined_validators(&cluster), [AFFECTED.0]);

    let verify_backup = || workspace.run_command(&format!("audit verify backup {GENESIS}"));
    let earlier_output = verify_backup();
    workspace.run_command("backup --data-directory cluster/validator-0 --output backup");
    assert_ne!(verify_backup(), earlier_output);
    Ok(())
}

/// Starts and kills `validator`, and returns whether it reported a lost vote log.
fn reports_lost_log(workspace: &Workspace, validator: ValidatorIndex) -> bool {
    let mut process =
        workspace.start_command(&format!("run --data-directory cluster/validator-{validator}"));
    process.wait_for_output("validator started");
    process.read_output().contains("the vote log is lost")
}

#[test]
fn released_vote_log_is_accepted_only_once_and_only_with_its_validators_votes() -> Result<()> {
    let workspace = Workspace::new();
    let _cluster = open_cluster(&workspace, FIRST_RELEASE)?;
    let get_log_path = |index| workspace.get_path(&format!("cluster/validator-{index}/vote-log"));
    assert!(!reports_lost_log(&workspace, VALIDATORS[0]));
    fs::remove_dir_all(get_log_path(0))?;
    extract_fixture(&workspace, FIRST_RELEASE, &["cluster/validator-0/vote-log"]);
    assert!(reports_lost_log(&workspace, VALIDATORS[0]));

    fs::remove_dir_all(get_log_path(1))?;
    fs::rename(get_log_path(2), get_log_path(1))?;
    // A start with the key of another validator finds the same files.
    let files = crate::backup::read_files(&get_log_path(1));
    let mut process = workspace.start_command("run --data-directory cluster/validator-1");
    process.wait_for_output("belong to another key");
    crate::support::wait_until("the start ends", || process.get_exit_status().is_some());
    assert_eq!(process.get_exit_status().and_then(|status| status.code()), Some(1));
    assert!(crate::backup::read_files(&get_log_path(1)) == files);
    assert!(!workspace.get_path("cluster/validator-1/vote-log-version").exists());
    fs::remove_dir_all(get_log_path(1))?;
    assert!(reports_lost_log(&workspace, VALIDATORS[1]));

    // The other files now show that the key is right, so only the log is foreign.
    fs::remove_dir_all(get_log_path(1))?;
    fs::remove_file(workspace.get_path("cluster/validator-1/vote-log-version"))?;
    extract_fixture(&workspace, FIRST_RELEASE, &["cluster/validator-2/vote-log"]);
    fs::rename(get_log_path(2), get_log_path(1))?;
    let mut process = workspace.start_command("run --data-directory cluster/validator-1");
    process.wait_for_output("validator started");
    assert_contains(&process.read_output(), "has a wrong signature");
    assert_contains(&process.read_output(), "the vote log is lost");
    drop(process);

    extract_fixture(&workspace, FIRST_RELEASE, &["cluster/validator-2/vote-log"]);
    workspace.run_command(
        "reconstruct-log --all-validators-stopped --data-directory cluster/validator-0 \
         --donor-logs cluster/validator-2/vote-log cluster/validator-3/vote-log",
    );
    assert!(!reports_lost_log(&workspace, VALIDATORS[0]));
    Ok(())
}

#[test]
fn released_history_with_set_changes_replays() {
    let workspace = Workspace::new();
    extract_fixture(&workspace, SECOND_RELEASE, &[]);
    for name in ["certificates/late-key-3", "later/certificates/second-set"] {
        assert_contains(
            &workspace.run_command(&format!("verify {name}.json {GENESIS}")),
            "member-3",
        );
    }
    workspace.run_command(&format!("audit verify later/ledger.archive {GENESIS}"));
    for name in ["backup", "data"] {
        // A restore applies the governance rules to every block.
        workspace.run_command(&format!(
            "restore --backup later/{name} --data-directory new-{name} --key later/data/validator.key"
        ));
        let read_timeline =
            |path: &str| workspace.run_command(&format!("timeline LC-1 --from {path} {GENESIS}"));
        assert_eq!(read_timeline(&format!("new-{name}")), read_timeline("later/data"));
    }
}

#[test]
fn released_history_with_streams_and_quotas_replays() {
    [FOURTH_RELEASE, FIFTH_RELEASE].into_iter().for_each(replay_stream_history);
}

fn replay_stream_history(release: &str) {
    let workspace = Workspace::new();
    extract_fixture(&workspace, release, &[]);
    let proof = workspace.run_json_command(&format!("verify stream-proof.json {GENESIS}"));
    assert_eq!(proof["version"], 3, "{proof}");
    let read_entries = |path: &str| {
        let timelines = ["LC-1", "BL-1"].map(|it| format!("timeline {it} --from {path} {GENESIS}"));
        timelines.map(|arguments| workspace.run_command(&arguments))
    };
    for name in ["backup", "data"] {
        // A restore applies the rules of that release's protocol to every block.
        workspace.run_command(&format!(
            "restore --backup later/{name} --data-directory new-{name} --key later/data/validator.key"
        ));
        assert_eq!(read_entries(&format!("new-{name}")), read_entries("later/data"));
    }
}

#[test]
fn released_encrypted_records_disclosure_and_pending_reassignment_verify() {
    let workspace = Workspace::new();
    extract_fixture(&workspace, FIFTH_RELEASE, &[]);
    let verify_file =
        |arguments: &str| workspace.run_json_command(&format!("verify {arguments} {GENESIS}"));
    for (record_name, key_name, expected_state) in [
        ("retired", "retired", "decrypted"),
        ("current", "current", "decrypted"),
        ("current", "retired", "encrypted"),
    ] {
        let output = verify_file(&format!(
            "certificates/encrypted-{record_name}.json --encryption-key cluster/keys/{key_name}.pem"
        ));
        assert_eq!(output["encryption"], expected_state, "{output}");
    }
    assert_contains(&workspace.run_command(&format!("verify disclosure.json {GENESIS}")), "paid");
    let proof = verify_file("pending-stream-proof.json");
    assert_eq!(proof["version"], 1, "{proof}");
    assert_contains(&proof["writers"].to_string(), "member-2");
}

#[tokio::test]
async fn released_keys_and_proofs_stay_usable() -> Result<()> {
    let (_lock, workspace) = (lock_cluster_tests(), Workspace::new());
    let cluster = open_cluster(&workspace, SECOND_RELEASE)?;
    cluster.start_all()?;
    assert_certified_positions(&workspace, &cluster).await?;
    let run_governance = |key_name: &str, arguments: &str| {
        workspace.run_command(&add_connection(&format!("governance {arguments}"), key_name))
    };
    let public_key =
        workspace.run_json_command("keygen --show cluster/keys/unused.key")["public_key"].clone();
    let (public_key, proof) = (public_key.as_str().unwrap(), workspace.read_file("unused-proof"));
    let proof = proof.split(|it: char| !it.is_ascii_hexdigit()).find(|it| it.len() == 128).unwrap();
    run_governance("governance-0", &format!("register-client {public_key} --proof {proof}"));
    let position =
        workspace.run_json_command(&add_connection(SUBMIT, "late-3"))["entry"]["position"].as_u64();
    cluster.wait_for_all_voting(TIMEOUT, |_, own| Some(own.entry_count) > position).await?;
    for key_name in ["unused", "late-1"] {
        workspace.run_command(&add_connection(SUBMIT, key_name));
    }
    run_governance("governance-3", "list");
    run_governance("late-auditor", "list");
    Ok(())
}

#[test]
fn follower_converts_its_released_vote_log_at_its_start() -> Result<()> {
    let workspace = Workspace::new();
    let _cluster = open_cluster(&workspace, FIRST_RELEASE)?;
    // The second release wrote the marker in a follower's directory, without converting the log.
    for (index, has_marker) in [false, true].into_iter().enumerate() {
        let path = format!("cluster/validator-{index}");
        fs::remove_file(workspace.get_path(&format!("{path}/validator.key")))?;
        fs::remove_dir_all(workspace.get_path(&format!("{path}/vote-log")))?;
        workspace.run_command(&format!("keygen {path}/validator.key"));
        extract_fixture(&workspace, "0.1.0-unused-vote-log", &[]);
        let log_path = workspace.get_path(&format!("{path}/vote-log"));
        fs::rename(workspace.get_path("vote-log"), &log_path)?;
        if has_marker {
            workspace.write_file(&format!("{path}/vote-log-version"), "2\n");
        }
        let mut process = workspace.start_command(&format!("run --data-directory {path}"));
        process.wait_for_output("following the ledger");
        assert_eq!(UnauthenticatedLog::read(Disk::default(), &log_path)?.unwrap().version, 3);
        // The scrub takes a missing marker for damage.
        assert!(workspace.get_path(&format!("{path}/vote-log-version")).exists());
    }
    Ok(())
}

#[test]
fn restored_follower_has_every_file_that_its_scrub_expects() -> Result<()> {
    let workspace = Workspace::new();
    let _cluster = open_cluster(&workspace, SECOND_RELEASE)?;
    workspace.run_command("keygen new.key");
    workspace.run_command("restore --backup backup --data-directory new --key new.key");
    let mut process = workspace.start_command("run --data-directory new");
    process.wait_for_output("following the ledger");
    assert!(workspace.get_path("new/vote-log-version").exists());
    Ok(())
}
