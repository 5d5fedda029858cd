//! What validators and replicas store, and which damage they report.

use std::fs;
use std::os::unix::fs::FileExt;

use kiravale_node::{
    BackupOptions, DataDirectory, Node, NodeConfig, RestoreOptions, create_backup,
    init_data_directory, restore_backup,
};
use kiravale_types::SecretKey;

use crate::fixture::{AUDITOR_SEED, Cluster};

fn build_restore_options(data_path: &std::path::Path) -> RestoreOptions<'_> {
    RestoreOptions { data_path, placement: None, genesis_path: None, accepts_prefix: false }
}

#[test]
fn start_reports_an_edited_vote_log_and_a_deleted_ledger() {
    let mut cluster = Cluster::start(NodeConfig::default());
    cluster.submit_records(4, 512);
    (0..3).for_each(|index| cluster.stop_node(index));
    let log_paths = cluster.get_path(0).join(DataDirectory::VOTE_LOG_DIRECTORY).read_dir().unwrap();
    let log_paths = log_paths.map(|entry| entry.unwrap().path());
    let log_path = log_paths.filter(|path| path.extension() == Some("log".as_ref())).max().unwrap();
    fs::File::options().write(true).open(log_path).unwrap().write_all_at(b"edit", 1000).unwrap();
    fs::remove_dir_all(cluster.get_path(1).join(DataDirectory::LEDGER_DIRECTORY)).unwrap();
    (0..3).for_each(|index| cluster.start_node(index));

    let read_findings = |index| fs::read_to_string(cluster.get_path(index).join("damage.json"));
    assert!(read_findings(0).unwrap().contains(r#""vote-log""#));
    assert!(read_findings(1).unwrap().contains(r#""ledger""#));
    assert!(read_findings(2).is_err());
}

#[test]
fn replica_stores_no_certificate_for_each_small_import() {
    let mut cluster = Cluster::start(NodeConfig::default());
    let (directory, key) = (tempfile::tempdir().unwrap(), SecretKey::from_seed(AUDITOR_SEED));
    let api_listen_address = Some("127.0.0.1:0".parse().unwrap());
    let config = NodeConfig { is_replica: true, api_listen_address, ..NodeConfig::default() };
    init_data_directory(directory.path(), &cluster.consortium.genesis, &key, &config).unwrap();
    let replica = Node::start(directory.path()).unwrap();
    for entry_count in 1..=5 {
        cluster.submit_records(1, 512);
        cluster.wait_until(|| replica.get_status().is_some_and(|it| it.entry_count >= entry_count));
    }
    assert_eq!(directory.path().join("ledger/certificates").metadata().unwrap().len(), 0);
}

#[test]
fn start_completes_an_interrupted_restore() {
    let mut cluster = Cluster::start(NodeConfig::default());
    cluster.submit_records(4, 512);
    // A file interrupts the move of the vote log, and a directory the installation of the ledger.
    for (index, name) in ["vote-log", "ledger/format"].into_iter().enumerate() {
        cluster.stop_node(index);
        let (path, backup) = (cluster.get_path(index), tempfile::tempdir().unwrap());
        create_backup(&path, backup.path(), Default::default(), || |_| {}).unwrap();
        let (blocked_path, moved_path) = (path.join(name), path.join("moved"));
        fs::rename(&blocked_path, &moved_path).unwrap();
        match name {
            "vote-log" => fs::write(&blocked_path, "").unwrap(),
            _ => fs::create_dir_all(blocked_path.join("lost+found")).unwrap(),
        }
        let error =
            restore_backup(backup.path(), build_restore_options(&path), |_| {}).unwrap_err();
        assert!(error.to_string().contains("the restore is incomplete"), "{error:#}");
        fs::rename(&blocked_path, path.join("unused")).unwrap();
        let error = create_backup(&path, &backup.path().join("new"), Default::default(), || |_| {})
            .unwrap_err();
        assert!(error.to_string().contains("is incomplete"), "{error:#}");

        cluster.start_node(index);
        assert!(!path.join("damage.json").exists(), "{name}");
        assert!(!path.join("ledger/segments/restoring").exists(), "{name}");
    }
}

#[test]
fn extension_of_a_backup_verifies_only_the_new_blocks_unless_a_file_has_changed() {
    let mut cluster = Cluster::start(NodeConfig::default());
    let (path, backup) = (cluster.get_path(0), tempfile::tempdir().unwrap());
    // Returns the height, and the number of blocks that the copy and the verification have read.
    let run_backup = |verifies_all| {
        let (options, block_count) =
            (BackupOptions { verifies_all, ..Default::default() }, std::cell::Cell::new(0));
        let report =
            create_backup(&path, backup.path(), options, || |_| block_count.update(|it| it + 1));
        (report.unwrap().header.height.0, block_count.get())
    };
    cluster.submit_records(4, 512);
    let (first_height, _) = run_backup(false);
    cluster.submit_records(4, 512);
    cluster.stop_node(0);
    let (height, block_count) = run_backup(false);
    assert!(0 < first_height && first_height < height);
    assert_eq!(block_count, 2 * (height - first_height));
    assert_eq!([false, true].map(run_backup), [(height, 0), (height, height)]);
    let segment_path = backup.path().join("ledger/segments/00000000.segment");
    fs::write(&segment_path, fs::read(&segment_path).unwrap()).unwrap();
    assert_eq!([false, false].map(run_backup), [(height, height), (height, 0)]);
}

#[test]
fn backup_fails_if_a_restore_begins_during_its_copy() {
    let mut cluster = Cluster::start(NodeConfig::default());
    cluster.submit_records(4, 512);
    let (path, backup) = (cluster.get_path(0), tempfile::tempdir().unwrap());
    let result = create_backup(&path, backup.path(), Default::default(), || {
        fs::write(path.join("restore-moving"), "replaced-1").unwrap();
        |_| {}
    });
    assert!(result.unwrap_err().to_string().contains("is incomplete"));
}

#[test]
fn restore_refuses_a_source_whose_linked_lock_is_held() {
    let mut cluster = Cluster::start(NodeConfig::default());
    (0..2).for_each(|index| cluster.stop_node(index));
    let (source, lock) = (cluster.get_path(0), tempfile::NamedTempFile::new().unwrap());
    fs::remove_file(source.join("lock")).unwrap();
    std::os::unix::fs::symlink(lock.path(), source.join("lock")).unwrap();
    lock.as_file().lock().unwrap();
    let error =
        restore_backup(&source, build_restore_options(&cluster.get_path(1)), |_| {}).unwrap_err();
    assert!(error.to_string().contains("another process uses it"), "{error:#}");
}
