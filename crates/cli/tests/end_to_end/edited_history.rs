//! A running validator whose stored history is edited (T3).

use std::sync::Arc;

use anyhow::Result;
use kiravale_cluster::ModeKind;
use kiravale_ledger::{EditKind, HistoryEdit, edit_history};
use kiravale_node::DataDirectory;
use kiravale_types::{AbortCause, Committee};

use crate::loaded_cluster::{AFFECTED, LoadedCluster, VALIDATORS};
use crate::support::{TIMEOUT, assert_contains};

#[tokio::test]
async fn an_edit_that_nobody_reads_is_reported_and_repaired_before_the_switch_back() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    let committee = Arc::new(Committee::new(cluster.processes.get_directory().get_genesis()));
    let ledger_path = cluster.get_path(AFFECTED, DataDirectory::LEDGER_DIRECTORY);
    let kind = EditKind::DeleteRecords;
    let edit = HistoryEdit { kind, record_count: 2, index_fraction: 0.5, recomputes_hashes: true };
    let check_count = cluster.count_log_lines(AFFECTED, "the stored ledger is intact");
    edit_history(&ledger_path, &committee, &edit)?;

    cluster.wait_for_log_line(AFFECTED, "the stored ledger is intact", check_count).await;
    cluster.processes.wait_for_mode(ModeKind::Optimistic, TIMEOUT).await?;
    let status = cluster.processes.get_status(VALIDATORS[0]).await?;
    assert_eq!(status.last_abort, Some(AbortCause::FaultReport(AFFECTED)));
    assert!(status.convictions.is_empty());
    assert!(ledger_path.join("discarded").read_dir()?.count() > 0);
    cluster.wait_for_log_line(AFFECTED, "recorded the damage", 0).await;
    cluster.processes.kill_validators(&[AFFECTED]).await?;
    cluster.require_progress().await?;

    let auditor = "--genesis cluster/genesis.json --key cluster/keys/auditor-0.key";
    let records = cluster.workspace.run_command(&format!("audit damage {auditor}"));
    let member = &committee.get_validators()[AFFECTED.as_usize()].name;
    assert_contains(&records, &format!("{member}: positions "));
    assert_contains(&records, "1 damage records");
    let doctor =
        cluster.workspace.build_command("doctor --data-directory cluster/validator-3").output()?;
    assert_contains(&String::from_utf8(doctor.stdout)?, "found damage or an edit: positions ");
    cluster.processes.start_all()?;
    cluster.stop_and_check().await.map(drop)
}
