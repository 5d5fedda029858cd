//! Backups of a running validator, restores, and offline verification.

use std::fs;

use anyhow::Result;
use kiravale_cluster::ModeKind;
use kiravale_node::DataDirectory;

use crate::loaded_cluster::{AFFECTED, LoadedCluster, VALIDATORS};
use crate::support::assert_contains;

const VERIFY: &str = "audit verify --genesis cluster/genesis.json";
const BACKUP: &str = "backup --data-directory cluster/validator-3 --output";
const RESTORE: &str = "restore --backup backup --data-directory cluster/validator-3";

fn parse_entry_count(output: &str) -> u64 {
    output.split_whitespace().find_map(|word| word.parse().ok()).unwrap()
}

#[tokio::test]
async fn a_backup_under_load_restores_and_forces_a_rejoin() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Bft).await?;
    let first_count =
        parse_entry_count(&cluster.workspace.run_command(&format!("{BACKUP} backup")));
    cluster.submit_records(20, 100_000).await?;
    cluster.require_votes_of_affected().await?;
    let count = parse_entry_count(&cluster.workspace.run_command(&format!("{BACKUP} backup")));
    assert!(first_count > 0 && count > first_count + 20, "{first_count}, {count}");
    assert_eq!(
        parse_entry_count(&cluster.workspace.run_command(&format!("{VERIFY} backup"))),
        count
    );
    for name in [DataDirectory::KEY_FILE, DataDirectory::VOTE_LOG_DIRECTORY] {
        assert!(!cluster.workspace.get_path("backup").join(name).exists());
    }
    for (arguments, cause) in [
        (RESTORE, "locked by another process"),
        (&format!("{BACKUP} cluster"), "neither empty nor a backup"),
        ("run --data-directory backup", "not a data directory"),
        ("restore --backup cluster/validator-0 --data-directory new", "is not a backup"),
        ("restore --backup backup --data-directory new", "--key is required"),
    ] {
        assert_contains(&cluster.workspace.run_failing_command(arguments), cause);
    }

    // The first restore replaces an intact vote log, and the second a lost data directory.
    for (rejoin_count, options) in ["", "--key old/validator.key"].into_iter().enumerate() {
        cluster.processes.kill_validators(&[AFFECTED]).await?;
        if !options.is_empty() {
            fs::rename(cluster.get_path(AFFECTED, ""), cluster.workspace.get_path("old"))?;
        }
        let output = cluster.workspace.run_command(format!("{RESTORE} {options}").trim_end());
        assert_contains(&output, &format!("Restored {count} verified entries"));
        assert!(!cluster.get_path(AFFECTED, DataDirectory::VOTE_LOG_DIRECTORY).exists());
        cluster.processes.start_all()?;
        cluster.wait_for_log_line(AFFECTED, "phase=Rejoining", rejoin_count).await;
        cluster.require_votes_of_affected().await?;
    }

    let certificate = cluster.certificates[5].clone();
    let segment_path = cluster.get_path(VALIDATORS[3], "ledger/segments/00000000.segment");
    let workspace = cluster.stop_and_check().await?;
    let (mut bytes, request) = (fs::read(&segment_path)?, certificate.entry.request.as_bytes());
    let offset = bytes.windows(256).position(|window| *window == request[..256]).unwrap();
    bytes[offset + request.len() - 1] ^= 1;
    fs::write(segment_path, bytes)?;
    let position = certificate.entry.position;
    let message = workspace.run_failing_command(&format!("{VERIFY} cluster/validator-3"));
    assert_contains(&message, &format!("the first bad position is {position},"));
    let message = workspace.run_failing_command(&format!("{BACKUP} other"));
    assert_contains(&message, &format!("position {position}:"));
    Ok(())
}
