//! The harness's process control, and the ledger check that the demo relies on.

use std::fs;
use std::path::Path;

use anyhow::Result;
use kiravale_client::Record;
use kiravale_cluster::{
    ClusterDirectory, ClusterOptions, LocalCluster, ModeKind, ProcessState, check_ledgers,
};
use kiravale_types::{CommitCertificate, EntryKind, Position, ValidatorIndex};

use crate::support::{EXECUTABLE, TIMEOUT, Workspace, assert_contains, lock_cluster_tests};

const LAST_VALIDATOR: ValidatorIndex = ValidatorIndex(3);

/// Creates four validators. The last one's data directory is outside the cluster directory.
fn create_cluster(workspace: &Workspace) -> Result<LocalCluster> {
    let data_directories = [(LAST_VALIDATOR, workspace.get_path("elsewhere"))].into();
    let options = ClusterOptions { data_directories, ..ClusterOptions::new(4) };
    let directory = ClusterDirectory::create(&workspace.get_path("cluster"), &options)?;
    LocalCluster::new(directory, Path::new(EXECUTABLE))
}

async fn submit_payload(
    cluster: &LocalCluster,
    payload: &'static str,
) -> Result<CommitCertificate> {
    let client = cluster.create_client(&cluster.get_directory().get_client_keys()[0])?;
    let submission = client.submit(Record::new(EntryKind::PaymentRelease, "LC-1", payload));
    Ok(tokio::time::timeout(TIMEOUT, submission).await??)
}

#[tokio::test]
async fn a_paused_validator_forces_bft_mode_catches_up_and_ends_with_the_cluster() -> Result<()> {
    let _lock = lock_cluster_tests();
    let workspace = Workspace::new();
    let cluster = create_cluster(&workspace)?;
    cluster.start_all()?;
    cluster.wait_for_mode(ModeKind::Optimistic, TIMEOUT).await?;

    cluster.pause_validators(&[LAST_VALIDATOR])?;
    assert_eq!(cluster.get_process_state(LAST_VALIDATOR), ProcessState::Paused);
    cluster.wait_for_mode(ModeKind::Bft, TIMEOUT).await?;
    let position = submit_payload(&cluster, "paid").await?.entry.position;
    cluster.resume_validators(&[LAST_VALIDATOR])?;
    cluster.wait_for_equal_heights(position.0 + 1, TIMEOUT).await?;
    assert!(cluster.get_status(LAST_VALIDATOR).await?.entry_count > position.0);

    cluster.pause_validators(&[LAST_VALIDATOR])?;
    assert_eq!(workspace.find_processes().len(), 4);
    drop(cluster);
    assert_eq!(workspace.find_processes(), []);
    Ok(())
}

#[tokio::test]
async fn a_validator_that_cannot_start_is_reported_with_its_log() -> Result<()> {
    let _lock = lock_cluster_tests();
    let workspace = Workspace::new();
    let cluster = create_cluster(&workspace)?;
    workspace.write_file("elsewhere/config.toml", "fsync = false\n");
    cluster.start_all()?;
    let error = format!("{:#}", cluster.wait_for_mode(ModeKind::Bft, TIMEOUT).await.unwrap_err());
    assert_contains(&error, "validator 3 exited unexpectedly");
    assert_contains(&error, "unknown field `fsync`");
    Ok(())
}

#[tokio::test]
async fn the_ledger_check_finds_extra_missing_moved_and_edited_records() -> Result<()> {
    let _lock = lock_cluster_tests();
    let workspace = Workspace::new();
    let cluster = create_cluster(&workspace)?;
    cluster.start_all()?;
    let first = submit_payload(&cluster, "pay 100 USD").await?;
    let second = submit_payload(&cluster, "pay 200 USD").await?;
    cluster.wait_for_equal_heights(second.entry.position.0 + 1, TIMEOUT).await?;
    cluster.stop_all().await?;
    cluster.check_processes()?;
    assert!(check_ledgers(cluster.get_directory(), &[first.clone(), second.clone()])? >= 2);

    let get_check_error = |certificates: &[&CommitCertificate]| {
        let certificates: Vec<_> = certificates.iter().copied().cloned().collect();
        format!("{:#}", check_ledgers(cluster.get_directory(), &certificates).unwrap_err())
    };
    let mut moved = second.clone();
    moved.entry.position = Position(1_000);
    assert_contains(&get_check_error(&[&first]), "no certificate matches");
    assert_contains(&get_check_error(&[&first, &moved]), "no certificate matches");
    assert_contains(&get_check_error(&[&first, &second, &moved]), "2 records, expected 3");

    for file in workspace.get_path("elsewhere/ledger/segments").read_dir()? {
        let path = file?.path();
        let mut bytes = fs::read(&path)?;
        if let Some(offset) = bytes.windows(7).position(|window| window == b"pay 100") {
            bytes[offset + 4] = b'9';
            fs::write(&path, bytes)?;
        }
    }
    assert_contains(&get_check_error(&[&first, &second]), "the ledger of validator 3 is wrong");
    Ok(())
}
