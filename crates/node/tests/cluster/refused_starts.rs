//! A refused start changes no file, so the next correct start votes with the old vote log.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use kiravale_consensus::{Record, StateRecord, decode_log};
use kiravale_ledger::{Disk, Ledger, UnauthenticatedLog};
use kiravale_node::{DataDirectory, DirectoryLock, NodeConfig, replace_storage_secret};
use kiravale_types::SecretKey;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::key_file::write_key_file;

use crate::fixture::Cluster;

/// The validator whose starts are refused.
const SUBJECT: usize = 3;

/// The file `name` has `content` during a start, or is absent. The error contains `expected_text`.
struct RefusalCase {
    name: String,
    content: Option<Vec<u8>>,
    expected_text: &'static str,
}

fn build_case(name: &str, content: impl Into<Vec<u8>>, expected_text: &'static str) -> RefusalCase {
    RefusalCase { name: name.to_owned(), content: Some(content.into()), expected_text }
}

fn build_key_case(key: &SecretKey) -> RefusalCase {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(DataDirectory::KEY_FILE);
    write_key_file(&path, key).unwrap();
    build_case(DataDirectory::KEY_FILE, fs::read(path).unwrap(), "belong to another key")
}

/// Returns the files of the keys and the genesis that do not belong to the directory.
fn list_identity_cases(cluster: &Cluster) -> Vec<RefusalCase> {
    let TestConsortium { genesis, validator_keys, .. } = &cluster.consortium;
    let mut other_genesis = genesis.clone();
    other_genesis.members[0].name.push('x');
    vec![
        build_key_case(&SecretKey::generate()),
        build_key_case(&validator_keys[0]),
        build_case(DataDirectory::GENESIS_FILE, other_genesis.to_json(), "genesis.json"),
    ]
}

/// Returns the modification time and the content of every file below `path`.
fn read_files(path: &Path) -> BTreeMap<PathBuf, (SystemTime, Vec<u8>)> {
    let mut files = BTreeMap::new();
    for path in fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            files.extend(read_files(&path));
        } else if path.is_file() {
            let modified_at = path.metadata().unwrap().modified().unwrap();
            files.insert(path.clone(), (modified_at, fs::read(path).unwrap()));
        }
    }
    files
}

#[track_caller]
fn assert_start_changes_no_file(cluster: &mut Cluster, label: &str, expected_text: &str) {
    let before = read_files(&cluster.get_path(SUBJECT));
    let result = cluster.try_start_node(SUBJECT);
    let message = format!("{:#}", result.expect_err(label));
    assert!(message.contains(expected_text), "{label}: {message}");
    let after = read_files(&cluster.get_path(SUBJECT));
    let paths = before.keys().chain(after.keys());
    let changed_paths = Vec::from_iter(paths.filter(|&it| before.get(it) != after.get(it)));
    assert!(changed_paths.is_empty(), "{label}: {message}: it changed {changed_paths:?}");
}

fn run_cases(cluster: &mut Cluster, cases: Vec<RefusalCase>) {
    for RefusalCase { name, content, expected_text } in cases {
        let path = cluster.get_path(SUBJECT).join(&name);
        let saved_path = cluster.get_path(SUBJECT).with_file_name("saved-file");
        let has_file = fs::rename(&path, &saved_path).is_ok();
        if let Some(content) = content {
            fs::write(&path, content).unwrap();
            fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
        }
        assert_start_changes_no_file(cluster, &name, expected_text);
        let result = if has_file { fs::rename(&saved_path, &path) } else { fs::remove_file(&path) };
        result.unwrap();
    }
}

fn read_log_records(cluster: &Cluster) -> Vec<Record> {
    let path = cluster.get_path(SUBJECT).join(DataDirectory::VOTE_LOG_DIRECTORY);
    let log = UnauthenticatedLog::read(Disk::default(), &path).unwrap().unwrap();
    decode_log(log.records, &cluster.consortium.committee).unwrap()
}

fn start_cluster_without_subject() -> Cluster {
    let mut cluster = Cluster::start(NodeConfig { pin_bft_mode: true, ..NodeConfig::default() });
    // Every quorum needs the subject, so its log holds votes.
    cluster.stop_node(0);
    cluster.submit_records(4, 512);
    cluster.stop_node(SUBJECT);
    cluster
}

fn assert_subject_votes_with_its_log(mut cluster: Cluster) {
    let earlier_records = read_log_records(&cluster);
    cluster.start_node(SUBJECT);
    cluster.submit_records(4, 512);
    cluster.assert_ledgers_match_certificates();
    cluster.stop_node(SUBJECT);
    let records = read_log_records(&cluster);
    assert!(records.starts_with(&earlier_records));
    assert!(!records.contains(&Record::State(StateRecord::StateLost)));
}

#[test]
fn start_with_a_wrong_key_or_genesis_changes_no_file() {
    let mut cluster = start_cluster_without_subject();
    let cases = list_identity_cases(&cluster);
    run_cases(&mut cluster, cases);
    replace_storage_secret(&cluster.get_path(SUBJECT)).unwrap();
    let cases = list_identity_cases(&cluster);
    run_cases(&mut cluster, cases);
    fs::remove_dir_all(cluster.get_path(SUBJECT).join(DataDirectory::LEDGER_DIRECTORY)).unwrap();
    let cases = list_identity_cases(&cluster);
    run_cases(&mut cluster, cases);
    assert_subject_votes_with_its_log(cluster);
}

/// Returns the file `name` with 99 at `offset`, and with the checksum of the first `length` bytes.
fn build_version_case(
    cluster: &Cluster,
    name: &str,
    offset: usize,
    length: Option<usize>,
) -> RefusalCase {
    let mut content = fs::read(cluster.get_path(SUBJECT).join(name)).unwrap();
    let length = length.unwrap_or(content.len() - 4);
    content[offset] = 99;
    let checksum = crc32fast::hash(&content[..length]);
    content[length..][..4].copy_from_slice(&checksum.to_le_bytes());
    build_case(name, content, if offset == 7 { "version 99" } else { "protocol 99" })
}

#[test]
fn start_that_is_refused_for_any_other_reason_changes_no_file() {
    let mut cluster = start_cluster_without_subject();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let mut cases = vec![
        build_case(DataDirectory::VERSION_FILE, "99\n", "unsupported layout version"),
        build_case(DataDirectory::CONFIG_FILE, "unknown_setting = 1", "unknown_setting"),
        build_case(DataDirectory::CONFIG_FILE, "is_replica = true", "is_replica"),
        build_case(DataDirectory::GENESIS_FILE, "{", DataDirectory::GENESIS_FILE),
        build_case(DataDirectory::KEY_FILE, "no key", DataDirectory::KEY_FILE),
        build_version_case(&cluster, "ledger/format", 7, None),
        build_version_case(&cluster, "ledger/format", 48, None),
        build_version_case(&cluster, "vote-log/000000000001.log", 7, Some(40)),
    ];
    for name in ["version", "config.toml", "genesis.json", "validator.key"] {
        cases.push(RefusalCase { name: name.to_owned(), content: None, expected_text: name });
    }
    for port in ["metrics", "peer", "api"] {
        let config = format!("{port}_listen_address = \"{address}\"");
        cases.push(build_case(DataDirectory::CONFIG_FILE, config, "in use"));
    }
    run_cases(&mut cluster, cases);

    let path = cluster.get_path(SUBJECT);
    let directory = DataDirectory::open(&path).unwrap();
    assert_start_changes_no_file(&mut cluster, "lock", "locked by another process");
    drop(directory);
    let key_path = path.join(DataDirectory::KEY_FILE);
    fs::set_permissions(&key_path, PermissionsExt::from_mode(0o644)).unwrap();
    assert_start_changes_no_file(&mut cluster, "exposed key", DataDirectory::KEY_FILE);
    fs::set_permissions(&key_path, PermissionsExt::from_mode(0o600)).unwrap();
    let fifo_path = path.join(DataDirectory::NEXT_KEY_FILE);
    assert!(Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    assert_start_changes_no_file(&mut cluster, "FIFO", "is a FIFO");
    fs::remove_file(fifo_path).unwrap();
    let staged_path = path.join("ledger/segments/restoring-segments");
    fs::create_dir(&staged_path).unwrap();
    run_cases(&mut cluster, vec![build_case("restore-moving", "x", "the restore is incomplete")]);
    fs::remove_dir(staged_path).unwrap();
    fs::write(path.join("damage.json"), r#"{"version": 1, "last": null, "unrecorded": null}"#)
        .unwrap();
    #[cfg(feature = "fault-injection")]
    for name in ["storage-secret", "damage.json", "ledger/format", "ledger/certificates"] {
        use kiravale_ledger::{FileFault, FileOperation};
        let (path, operation) = (path.join(name), FileOperation::Open);
        let _fault = FileFault { path, operation, call_indexes: 0..u64::MAX }.inject_fault();
        assert_start_changes_no_file(&mut cluster, name, "cannot");
    }
    assert_subject_votes_with_its_log(cluster);
}

#[test]
fn start_that_is_refused_for_a_subdirectory_changes_no_file() {
    let mut cluster = start_cluster_without_subject();
    let path = cluster.get_path(SUBJECT);
    for name in ["ledger", "ledger/segments", "ledger/index", "vote-log", "trade-index"] {
        let _lock = DirectoryLock::acquire_without_writing(&path.join(name)).unwrap();
        assert_start_changes_no_file(&mut cluster, name, "locked by another process");
    }

    let staged_path = path.join("ledger/segments/restoring-segments");
    fs::create_dir(&staged_path).unwrap();
    std::os::unix::fs::symlink(path.join("version"), staged_path.join("link")).unwrap();
    run_cases(&mut cluster, vec![build_case("restore-installing", "", "contains a symbolic link")]);
    fs::remove_dir_all(staged_path).unwrap();

    let (ledger_path, saved_path) = (path.join("ledger"), path.with_file_name("saved-ledger"));
    fs::rename(&ledger_path, &saved_path).unwrap();
    Ledger::open(&ledger_path, TestConsortium::new(5, 0).committee, Default::default()).unwrap();
    assert_start_changes_no_file(&mut cluster, "another ledger", "holds ledger");
    fs::remove_dir_all(&ledger_path).and_then(|()| fs::rename(saved_path, ledger_path)).unwrap();
    assert_subject_votes_with_its_log(cluster);
}

/// Fails `operation` from each of its calls on, until a start succeeds. Such a start may have begun to
/// recover the ledger, so only the records of the vote log must be unchanged.
#[cfg(feature = "fault-injection")]
fn fail_start_at_each_call(operation: kiravale_ledger::FileOperation) {
    let mut cluster = start_cluster_without_subject();
    let earlier_records = read_log_records(&cluster);
    for call_index in 0.. {
        let (path, call_indexes) = (cluster.get_path(SUBJECT), call_index..u64::MAX);
        let fault = kiravale_ledger::FileFault { path, operation, call_indexes }.inject_fault();
        let result = cluster.try_start_node(SUBJECT);
        drop(fault);
        cluster.stop_node(SUBJECT);
        assert!(read_log_records(&cluster).starts_with(&earlier_records), "call {call_index}");
        if result.is_ok() {
            assert!(call_index > 0);
            break;
        }
    }
    assert_subject_votes_with_its_log(cluster);
}

#[cfg(feature = "fault-injection")]
#[test]
fn start_that_a_failed_open_refuses_keeps_the_vote_log() {
    fail_start_at_each_call(kiravale_ledger::FileOperation::Open);
}

#[cfg(feature = "fault-injection")]
#[test]
fn start_that_a_failed_read_refuses_keeps_the_vote_log() {
    fail_start_at_each_call(kiravale_ledger::FileOperation::Read);
}

#[cfg(feature = "fault-injection")]
#[test]
fn start_that_a_failed_write_fsync_or_rename_refuses_keeps_the_vote_log() {
    use kiravale_ledger::FileOperation::{Rename, Sync, Write};
    [Write, Sync, Rename].into_iter().for_each(fail_start_at_each_call);
}

#[cfg(feature = "fault-injection")]
#[test]
fn start_that_is_refused_for_a_missing_set_change_keeps_the_vote_log() {
    let mut cluster = start_cluster_without_subject();
    cluster.start_node(SUBJECT);
    crate::set_change::change_validator_set(&cluster);
    cluster.wait_for_status(|status| status.epoch.0 >= 2);
    cluster.submit_records(4, 512);
    cluster.assert_ledgers_match_certificates();
    (1..=SUBJECT).for_each(|index| cluster.stop_node(index));
    let [ledger_path, log_path] =
        ["ledger", "vote-log"].map(|it| cluster.get_path(SUBJECT).join(it));
    for path in [&ledger_path, &log_path] {
        fs::remove_file(path.join("validator-sets.json")).unwrap();
    }
    let log_files = read_files(&log_path);
    let message = format!("{:#}", cluster.try_start_node(SUBJECT).unwrap_err());
    assert!(message.contains("validator-sets.json"), "{message}");
    assert!(read_files(&log_path) == log_files);
    // The peers supply the change. Without validator 0 no Rejoin could commit.
    (1..=SUBJECT).for_each(|index| cluster.start_node(index));
    cluster.submit_records(4, 512);
    cluster.assert_ledgers_match_certificates();
}

#[test]
fn owner_rejoins_after_the_loss_of_its_secret_file() {
    let mut cluster = start_cluster_without_subject();
    cluster.start_node(0);
    let path = cluster.get_path(SUBJECT);
    replace_storage_secret(&path).unwrap();
    fs::write(path.join("storage-secret"), [7; 60]).unwrap();
    cluster.start_node(SUBJECT);
    cluster.wait_until_voting();
    assert!(path.join("storage-secret.damaged").exists());
}

#[test]
fn start_with_a_wrong_key_and_no_vote_log_changes_no_file() {
    let mut cluster = start_cluster_without_subject();
    let log_path = cluster.get_path(SUBJECT).join(DataDirectory::VOTE_LOG_DIRECTORY);
    let saved_path = cluster.get_path(SUBJECT).with_file_name("saved-log");
    fs::rename(&log_path, &saved_path).unwrap();
    let keys = [&SecretKey::generate(), &cluster.consortium.validator_keys[0]];
    let cases = Vec::from(keys.map(build_key_case));
    run_cases(&mut cluster, cases);
    let ledger_path = cluster.get_path(SUBJECT).join(DataDirectory::LEDGER_DIRECTORY);
    fs::remove_dir_all(ledger_path).unwrap();
    let case = build_key_case(&cluster.consortium.validator_keys[0]);
    run_cases(&mut cluster, vec![case]);
    fs::rename(saved_path, log_path).unwrap();
    assert_subject_votes_with_its_log(cluster);
}

/// The other key is a new one of the operator, or an editor's, whose MACs a rotation would trust.
#[test]
fn start_with_swapped_key_files_changes_no_file() {
    let mut cluster = start_cluster_without_subject();
    let [key_path, next_path] = [DataDirectory::KEY_FILE, DataDirectory::NEXT_KEY_FILE]
        .map(|name| cluster.get_path(SUBJECT).join(name));
    fs::rename(&key_path, &next_path).unwrap();
    let expected_text = "no earlier key of that member";
    let case = RefusalCase { expected_text, ..build_key_case(&SecretKey::generate()) };
    run_cases(&mut cluster, vec![case]);
    fs::rename(next_path, key_path).unwrap();
    assert_subject_votes_with_its_log(cluster);
}
