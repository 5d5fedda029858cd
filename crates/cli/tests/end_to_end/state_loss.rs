//! Validators that return with an empty, old or damaged disk (D2, D3, D4, D6).

use std::fs;
use std::path::Path;

use anyhow::{Error, Result};
use kiravale_cluster::ModeKind;
use kiravale_consensus::{Record, StateRecord};
use kiravale_ledger::{Disk, UnauthenticatedLog};
use kiravale_node::DataDirectory;
use kiravale_types::{Committee, Epoch, ValidatorIndex};

use crate::loaded_cluster::{AFFECTED, LARGE_PAYLOAD_BYTES, LoadedCluster, VALIDATORS};
use crate::support::{TIMEOUT, assert_contains};

const LEDGER: &str = DataDirectory::LEDGER_DIRECTORY;
const VOTE_LOG: &str = DataDirectory::VOTE_LOG_DIRECTORY;

#[tokio::test]
async fn a_validator_with_an_empty_disk_rejoins_above_its_earlier_votes() -> Result<()> {
    let cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    restart_with_backup(cluster, None).await
}

#[tokio::test]
async fn a_validator_with_an_old_backup_detects_it_and_rejoins_above_its_earlier_votes()
-> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    let backup = cluster.workspace.get_path("backup");
    cluster.processes.pause_validators(&[AFFECTED])?;
    copy_directory(&cluster.get_path(AFFECTED, ""), &backup)?;
    cluster.processes.resume_validators(&[AFFECTED])?;
    cluster.require_votes_of_affected().await?;
    restart_with_backup(cluster, Some(&backup)).await
}

#[tokio::test]
async fn a_validator_rejoins_after_a_second_init_and_a_restart_of_its_peers() -> Result<()> {
    let cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    cluster.processes.stop_all().await?;
    cluster.processes.start_all()?;
    let [genesis, key] = [DataDirectory::GENESIS_FILE, DataDirectory::KEY_FILE]
        .map(|name| cluster.get_path(AFFECTED, name).display().to_string());
    let arguments = format!("init --data-directory second --genesis {genesis} --key {key}");
    cluster.workspace.run_command(&arguments);
    let second = cluster.workspace.get_path("second");
    fs::create_dir_all(second.join(LEDGER))?;
    restart_with_backup(cluster, Some(&second)).await
}

#[tokio::test]
async fn reconstructed_logs_resume_a_ledger_that_lost_more_than_f() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    let lost = &VALIDATORS[2..];
    cluster.processes.kill_validators(lost).await?;
    fs::remove_dir_all(cluster.get_path(lost[0], LEDGER))?;
    for &validator in lost {
        fs::remove_dir_all(cluster.get_path(validator, VOTE_LOG))?;
    }
    cluster.processes.start_all()?;
    for &validator in lost {
        cluster.wait_for_log_line(validator, "phase=Rejoining", 0).await;
    }
    cluster.processes.stop_all().await?;

    for validator in VALIDATORS {
        let copy = cluster.workspace.get_path(&format!("log-{validator}"));
        copy_directory(&cluster.get_path(validator, VOTE_LOG), &copy)?;
    }
    let build_arguments = |validator: ValidatorIndex, donors: &str| {
        let path = cluster.get_path(validator, "");
        let path = path.display();
        format!(
            "reconstruct-log --all-validators-stopped --data-directory {path} --donor-logs {donors}"
        )
    };
    for (validator, donors, cause) in [
        (lost[0], "log-0 log-0", "votes of 1 distinct validators, expected at least 2"),
        (lost[0], "log-0 log-0", "start and stop each such donor once"),
        (lost[0], "log-0 log-1 log-3", "donor log 2 records a state loss"),
        (lost[0], "log-0 log-1 absent", "absent holds no intact vote log"),
        (VALIDATORS[0], "log-0 log-1", "records no state loss"),
    ] {
        let message = cluster.workspace.run_failing_command(&build_arguments(validator, donors));
        assert_contains(&message, cause);
    }
    for &validator in lost {
        cluster.workspace.run_command(&build_arguments(validator, "log-0 log-1"));
    }
    cluster.processes.start_all()?;
    cluster.require_votes_of_affected().await?;
    cluster.stop_and_check().await.map(drop)
}

#[tokio::test]
async fn deleted_corrupt_and_leftover_derived_files_do_not_block_a_start() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Bft).await?;
    // This exceeds the checkpoint interval, so every kind of derived file exists.
    cluster.submit_records(280, LARGE_PAYLOAD_BYTES).await?;
    let original = cluster.certificates[0].clone();
    let entry_count = cluster.processes.get_status(VALIDATORS[1]).await?.entry_count;
    cluster.processes.wait_for_all_voting(TIMEOUT, |_, own| own.entry_count >= entry_count).await?;
    cluster.processes.stop_all().await?;

    let get_index = |index: usize| cluster.get_path(VALIDATORS[index], LEDGER).join("index");
    assert!(get_index(0).join("checkpoint").exists());
    fs::remove_dir_all(get_index(0))?;
    fs::write(get_index(1).join("checkpoint"), "damaged")?;
    for name in ["entries", "00000000.keys"] {
        let length = fs::metadata(get_index(2).join(name))?.len();
        fs::write(get_index(2).join(name), vec![0xff; length as usize])?;
    }
    for path in ["ledger/index/00000009.keys", "ledger/index/checkpoint.tmp", "vote-log/next.tmp"] {
        fs::write(cluster.get_path(AFFECTED, path), "left over")?;
    }
    cluster.processes.start_all()?;
    for validator in VALIDATORS {
        let retry = cluster.create_client(validator)?.select_validator(validator);
        let retry_until_served = async {
            loop {
                match retry.submit_signed(&original.entry.request).await {
                    Ok(certificate) => break certificate.entry,
                    Err(_) => tokio::time::sleep(std::time::Duration::from_millis(50)).await,
                }
            }
        };
        assert_eq!(tokio::time::timeout(TIMEOUT, retry_until_served).await?, original.entry);
    }
    cluster.require_progress().await?;
    cluster.stop_and_check().await.map(drop)
}

/// Replaces the state of [`AFFECTED`]. Every vote is logged before it is sent (D1), so its logs
/// from before and after show all that it has signed.
async fn restart_with_backup(mut cluster: LoadedCluster, backup: Option<&Path>) -> Result<()> {
    let committee = cluster.processes.get_consortium().get_committee().clone();
    let log_path = cluster.get_path(AFFECTED, VOTE_LOG);
    cluster.processes.kill_validators(&[AFFECTED]).await?;
    let lost_records = read_records(&log_path, &committee)?;
    for name in [LEDGER, VOTE_LOG] {
        fs::remove_dir_all(cluster.get_path(AFFECTED, name))?;
        if let Some(backup) = backup {
            fs::rename(backup.join(name), cluster.get_path(AFFECTED, name))?;
        }
    }
    let restored_count =
        backup.map_or(Ok(Vec::new()), |_| read_records(&log_path, &committee))?.len();
    cluster.processes.start_all()?;
    cluster.require_votes_of_affected().await?;
    let _workspace = cluster.stop_and_check().await?;

    let new_records = &read_records(&log_path, &committee)?[restored_count..];
    assert!(new_records.contains(&Record::State(StateRecord::StateLost)));
    let last_lost_slot = iter_vote_slots(&lost_records).max().expect("it voted before");
    let first_new_slot = iter_vote_slots(new_records).min().expect("it voted afterwards");
    assert!(last_lost_slot < first_new_slot, "{last_lost_slot:?} >= {first_new_slot:?}");
    Ok(())
}

fn iter_vote_slots(records: &[Record]) -> impl Iterator<Item = (Epoch, u64)> {
    records.iter().filter_map(|record| match record {
        Record::State(StateRecord::Message(message)) => Some(message.get_vote()?.body.get_slot()),
        _ => None,
    })
}

pub fn read_records(log_path: &Path, committee: &Committee) -> Result<Vec<Record>> {
    let log = UnauthenticatedLog::read(Disk::default(), log_path)?.map_err(Error::msg)?;
    log.records.into_iter().map(|bytes| Ok(Record::decode(bytes, committee)?)).collect()
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let copy = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &copy)?;
        } else {
            fs::copy(entry.path(), copy)?;
        }
    }
    Ok(())
}
