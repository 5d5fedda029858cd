//! A running validator whose stored history is edited (T3).

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::Result;
use kiravale_cluster::ModeKind;
use kiravale_ledger::{EditKind, HistoryEdit, edit_history};
use kiravale_node::DataDirectory;
use kiravale_types::{
    AbortCause, Committee, EntryKind, Request, RequestContent, RequestId, Timestamp, ValidatorIndex,
};

use crate::loaded_cluster::{AFFECTED, LARGE_PAYLOAD_BYTES, LoadedCluster, VALIDATORS};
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

/// Signs a record with the client key of validator 0.
fn sign_record(cluster: &LoadedCluster, after: Option<RequestId>) -> Result<Request> {
    let directory = cluster.processes.get_directory();
    let content = RequestContent {
        request_id: RequestId::generate(),
        expires_at: Timestamp::read_system_clock().saturating_add(TIMEOUT),
        after,
        kind: EntryKind::PaymentRelease,
        trade_id: "LC-1".into(),
        payload: "paid".into(),
    };
    let ledger_id = directory.get_genesis().compute_ledger_id();
    Ok(Request::sign(ledger_id, &directory.get_client_keys()[0], &content)?)
}

async fn record_request(cluster: &mut LoadedCluster, request: Request) -> Result<()> {
    let client = cluster.create_client(VALIDATORS[0])?;
    cluster.certificates.push(tokio::time::timeout(TIMEOUT, client.submit_signed(request)).await??);
    Ok(())
}

/// Flips a bit of the last stored byte of `request`.
fn flip_stored_bit(
    cluster: &LoadedCluster,
    validator: ValidatorIndex,
    request: &Request,
) -> Result<()> {
    let path = cluster.get_path(validator, "ledger/segments/00000000.segment");
    let (bytes, (_, prefix)) = (fs::read(&path)?, request.as_bytes().split_last().unwrap());
    let offset = bytes.windows(prefix.len()).position(|it| it == prefix).unwrap() + prefix.len();
    Ok(File::options().write(true).open(path)?.write_all_at(&[bytes[offset] ^ 1], offset as u64)?)
}

/// While every copy is edited, no repair can precede the build.
#[tokio::test]
async fn a_link_to_an_edited_entry_commits() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    let predecessor = sign_record(&cluster, None)?;
    record_request(&mut cluster, predecessor.clone()).await?;
    // These evict it from the block cache.
    for _ in 0..4 {
        cluster.submit_records(20, LARGE_PAYLOAD_BYTES).await?;
    }
    for validators in [&VALIDATORS[..], &[AFFECTED]] {
        validators.iter().try_for_each(|&it| flip_stored_bit(&cluster, it, &predecessor))?;
        let successor = sign_record(&cluster, Some(predecessor.compute_link()))?;
        record_request(&mut cluster, successor.add_hint(predecessor.get_key().request_id)).await?;
        cluster.require_progress().await?;
        if validators == VALIDATORS {
            flip_stored_bit(&cluster, VALIDATORS[0], &predecessor)?;
        }
        let position = cluster
            .certificates
            .iter()
            .find(|it| it.entry.request == predecessor)
            .unwrap()
            .entry
            .position;
        let client = cluster.create_client(VALIDATORS[0])?;
        let wait_for_repairs = async {
            for &validator in validators {
                while client.select_validator(validator).get_entry(position).await.is_err() {
                    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                }
            }
        };
        tokio::time::timeout(TIMEOUT, wait_for_repairs).await?;
        cluster.processes.wait_for_mode(ModeKind::Optimistic, TIMEOUT).await?;
    }
    assert!(cluster.processes.get_status(VALIDATORS[0]).await?.convictions.is_empty());
    assert_eq!(VALIDATORS.map(|it| cluster.count_log_lines(it, "validator started")), [1; 4]);
    cluster.stop_and_check().await.map(drop)
}
