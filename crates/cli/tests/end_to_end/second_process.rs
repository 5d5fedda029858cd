//! Commands that would write to the files of a running validator.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::Result;
use kiravale_cluster::ModeKind;

use crate::loaded_cluster::{AFFECTED, LoadedCluster};
use crate::support::{TIMEOUT, assert_contains, wait_until};

const LIVE: &str = "cluster/validator-3";
const INIT: &str =
    "init --genesis cluster/genesis.json --key cluster/validator-3/validator.key --data-directory";
const RECONSTRUCT: &str = "reconstruct-log --all-validators-stopped --donor-logs";

/// Returns the inode number, the change time and the content of everything below `path`.
fn read_tree(path: &Path) -> BTreeMap<PathBuf, (u64, i64, i64, Vec<u8>)> {
    let metadata = path.metadata().unwrap();
    let content = fs::read(path).unwrap_or_default();
    let state = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec(), content);
    let entries = fs::read_dir(path).into_iter().flatten();
    let descendants = entries.flat_map(|entry| read_tree(&entry.unwrap().path()));
    descendants.chain([(path.to_owned(), state)]).collect()
}

fn list_writing_commands(data_directory: &str) -> Vec<String> {
    let commands = ["run", "restore --backup backup", &format!("{RECONSTRUCT} absent")];
    commands.map(|command| format!("{command} --data-directory {data_directory}")).into()
}

/// Pauses [`AFFECTED`], and waits until none of its threads can write.
fn pause_affected(cluster: &LoadedCluster) -> Result<()> {
    cluster.processes.pause_validators(&[AFFECTED])?;
    let process_id = cluster.processes.get_process_id(AFFECTED).unwrap();
    wait_until("every thread is stopped", || {
        fs::read_dir(format!("/proc/{process_id}/task")).unwrap().all(|task| {
            let status = fs::read_to_string(task.unwrap().path().join("status"));
            status.is_ok_and(|status| status.contains("(stopped)"))
        })
    });
    Ok(())
}

#[tokio::test]
async fn a_second_process_changes_nothing_whatever_became_of_the_lock_file() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Bft).await?;
    cluster.processes.wait_for_all_voting(TIMEOUT, |_, _| true).await?;
    let (workspace, live_path) = (&cluster.workspace, cluster.get_path(AFFECTED, ""));
    workspace.run_command(&format!("backup --data-directory {LIVE} --output backup"));
    pause_affected(&cluster)?;
    let assert_refused = |commands: &[String]| {
        let expected_tree = read_tree(&live_path);
        for command in commands {
            let message = workspace.run_failing_command(command);
            assert!(read_tree(&live_path) == expected_tree, "`{command}` changed a file");
            assert_contains(&message, "locked by another process");
        }
    };

    let mut commands = list_writing_commands(LIVE);
    commands.extend([
        format!("{INIT} {LIVE}"),
        format!("{INIT} {LIVE}/trade-index"),
        format!("backup --data-directory cluster/validator-0 --output {LIVE}/trade-index"),
    ]);
    fs::remove_file(live_path.join("lock"))?;
    assert_refused(&commands);
    fs::write(live_path.join("lock"), "")?;
    assert_refused(&commands);

    for name in ["ledger", "ledger/segments", "ledger/index", "vote-log", "trade-index"] {
        workspace.run_command(&format!("{INIT} other"));
        let link_path = workspace.get_path("other").join(name);
        fs::create_dir_all(&link_path)?;
        fs::remove_dir_all(&link_path)?;
        symlink(live_path.join(name), link_path)?;
        assert_refused(&list_writing_commands("other"));
        fs::remove_dir_all(workspace.get_path("other"))?;
    }

    workspace.run_command(&format!("{INIT} other"));
    fs::remove_dir_all(workspace.get_path("other/vote-log"))?;
    assert_refused(&[format!("{RECONSTRUCT} {LIVE}/vote-log --data-directory other")]);

    cluster.processes.resume_validators(&[AFFECTED])?;
    cluster.require_votes_of_affected().await?;
    cluster.stop_and_check().await.map(drop)
}
