//! A validator or a reader that stops reading must cost the others neither memory nor progress.

use std::fs;

use anyhow::{Context, Result};
use futures::StreamExt;
use kiravale_client::ValidatorClient;
use kiravale_cluster::ModeKind;
use kiravale_types::{Position, ValidatorIndex};
use tokio::task::JoinSet;

use crate::loaded_cluster::{AFFECTED, LARGE_PAYLOAD_BYTES, LoadedCluster, VALIDATORS};
use crate::support::TIMEOUT;

/// 10 MB, which fits a lane's window.
const BURST_RECORD_COUNT: usize = 40;

#[tokio::test]
async fn a_paused_validator_keeps_memory_bounded_everywhere() -> Result<()> {
    const WARM_UP_BURST_COUNT: usize = 15;
    const BURST_COUNT: usize = 34;
    const MAX_GROWTH_BYTES: usize = 100_000_000;
    let mut cluster = LoadedCluster::start(ModeKind::Bft).await?;
    cluster.processes.pause_validators(&[AFFECTED])?;
    // The warm-up fills every cache and send queue.
    submit_bursts(&mut cluster, WARM_UP_BURST_COUNT).await?;
    let warm_bytes = read_peak_memory(&cluster, &VALIDATORS)?;
    submit_bursts(&mut cluster, BURST_COUNT).await?;
    cluster.processes.resume_validators(&[AFFECTED])?;
    cluster.require_votes_of_affected().await?;

    // Any copy of the data that a validator kept would add 340 MB.
    let peak_bytes = read_peak_memory(&cluster, &VALIDATORS[1..])?;
    assert!(peak_bytes < warm_bytes + MAX_GROWTH_BYTES, "{warm_bytes} grew to {peak_bytes}");
    cluster.stop_and_check().await.map(drop)
}

#[tokio::test]
async fn stalled_readers_and_full_scans_cause_no_mode_switch() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    let epoch = cluster.processes.get_status(AFFECTED).await?.epoch;
    // This exceeds a stream's receive window and the ledger's cache.
    submit_bursts(&mut cluster, 2).await?;
    let auditor_key = &cluster.processes.get_directory().get_auditor_keys()[0];
    let (mut stalled_streams, mut scans) = (Vec::new(), JoinSet::new());
    for validator in VALIDATORS.repeat(2) {
        let connect = || -> Result<_> {
            Ok(cluster.processes.create_client(auditor_key)?.select_validator(validator))
        };
        let mut stream = connect()?.follow(Some(Position(0)));
        stream.next().await.context("the stream ended")??;
        stalled_streams.push(stream);
        scans.spawn(scan_ledger(connect()?, 5));
    }
    let scan_results = tokio::time::timeout(TIMEOUT, scans.join_all()).await?;
    scan_results.into_iter().collect::<Result<()>>()?;
    cluster.require_progress().await?;
    for validator in VALIDATORS {
        assert_eq!(cluster.processes.get_status(validator).await?.epoch, epoch);
    }
    drop(stalled_streams);
    cluster.stop_and_check().await.map(drop)
}

async fn submit_bursts(cluster: &mut LoadedCluster, burst_count: usize) -> Result<()> {
    for _ in 0..burst_count {
        cluster.submit_records(BURST_RECORD_COUNT, LARGE_PAYLOAD_BYTES).await?;
    }
    Ok(())
}

async fn scan_ledger(validator: ValidatorClient, scan_count: usize) -> Result<()> {
    let head = validator.get_head().await?.context("the ledger is empty")?;
    for _ in 0..scan_count {
        let mut position = 0;
        while position < head.header.entry_count {
            position +=
                validator.read_range(Position(position), u32::MAX).await?.entries.len() as u64;
        }
    }
    Ok(())
}

/// Returns the largest resident size that any of `validators` has had.
fn read_peak_memory(cluster: &LoadedCluster, validators: &[ValidatorIndex]) -> Result<usize> {
    validators.iter().try_fold(0, |maximum, &validator| {
        let process_id = cluster.processes.get_process_id(validator).context("it is stopped")?;
        let status = fs::read_to_string(format!("/proc/{process_id}/status"))?;
        let field = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        let kibibytes: usize = field.context("the status has no VmHWM")?.trim().parse()?;
        Ok(maximum.max(kibibytes << 10))
    })
}
