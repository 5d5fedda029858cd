//! Failing disks, slow links and overload, injected through `faults.json`.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use kiravale_client::{Error, Record};
use kiravale_cluster::ModeKind;
use kiravale_consensus::Behavior;
use kiravale_ledger::DiskFaults;
use kiravale_node::FaultSettings;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{EntryKind, Request, RequestContent, RequestId, ValidatorIndex};

use crate::loaded_cluster::{AFFECTED, LARGE_PAYLOAD_BYTES, LoadedCluster, VALIDATORS};
use crate::support::{TIMEOUT, poll_until};

const DISK_FAILURE_LINE: &str = "stopped voting after a disk failure";
const CATCH_UP_LINE: &str = "catch-up session ended";

#[derive(PartialEq)]
enum RepairOrder {
    AfterEachReport,
    Simultaneous,
}

#[tokio::test]
async fn service_resumes_when_full_disks_have_space() -> Result<()> {
    let disk = DiskFaults { is_full: true, ..DiskFaults::default() };
    fail_one_disk_then_all(disk, RepairOrder::AfterEachReport).await
}

#[tokio::test]
async fn service_resumes_when_failing_fsyncs_succeed() -> Result<()> {
    let disk = DiskFaults { is_fsync_failing: true, ..DiskFaults::default() };
    fail_one_disk_then_all(disk, RepairOrder::AfterEachReport).await
}

#[tokio::test]
async fn a_disk_that_fills_without_a_quorum_stops_its_validator_at_the_next_vote() -> Result<()> {
    let cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    let disk = DiskFaults { is_full: true, ..DiskFaults::default() };
    let failing = FaultSettings { disk, ..FaultSettings::default() };
    fail_and_repair_all_disks(cluster, &failing, &VALIDATORS[..2], RepairOrder::AfterEachReport)
        .await
}

#[tokio::test]
async fn service_resumes_when_all_full_disks_have_space_at_once() -> Result<()> {
    let disk = DiskFaults { is_full: true, ..DiskFaults::default() };
    fail_one_disk_then_all(disk, RepairOrder::Simultaneous).await
}

#[tokio::test]
async fn service_resumes_when_all_failing_fsyncs_succeed_at_once() -> Result<()> {
    let disk = DiskFaults { is_fsync_failing: true, ..DiskFaults::default() };
    fail_one_disk_then_all(disk, RepairOrder::Simultaneous).await
}

#[tokio::test]
async fn a_throttled_validator_catches_up_each_time_despite_false_heights() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Bft).await?;
    let behavior = Some(Behavior::FalseHeights);
    cluster
        .set_faults(&VALIDATORS[..1], &FaultSettings { behavior, ..FaultSettings::default() })?;
    let mut throttled = FaultSettings::default();
    throttled.network.bandwidth_mbit_s = Some(1.0);
    for _ in 0..2 {
        cluster.set_faults(&[AFFECTED], &throttled)?;
        // Twice the 40 MiB that a lane's link buffers, so that the live path cannot deliver it.
        cluster.submit_records(320, LARGE_PAYLOAD_BYTES).await?;
        let session_count = cluster.count_log_lines(AFFECTED, CATCH_UP_LINE);
        cluster.set_faults(&[AFFECTED], &FaultSettings::default())?;
        cluster.wait_for_log_line(AFFECTED, CATCH_UP_LINE, session_count).await;
    }
    cluster.require_votes_of_affected().await?;
    assert_eq!(cluster.count_log_lines(AFFECTED, "validator started"), 1);
    cluster.stop_and_check().await.map(drop)
}

#[tokio::test]
async fn each_request_at_overload_gets_a_certificate_or_a_retry_hint() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Bft).await?;
    // With slow commits, the requests fill the lane's window three times over.
    let disk = DiskFaults { fsync_delay: Duration::from_millis(200), ..DiskFaults::default() };
    cluster.set_faults(&VALIDATORS, &FaultSettings { disk, ..FaultSettings::default() })?;
    let ledger_id = *cluster.processes.get_consortium().get_committee().get_ledger_id();
    let content = TestConsortium::build_content(0, &[7; LARGE_PAYLOAD_BYTES]);
    let mut calls = Vec::new();
    for member in VALIDATORS {
        let key = &cluster.processes.get_directory().get_client_keys()[member.as_usize()];
        let validator = cluster.create_client(member)?.select_validator(AFFECTED);
        for _ in 0..50 {
            let content = RequestContent { request_id: RequestId::generate(), ..content.clone() };
            calls.push((validator.clone(), Request::sign(ledger_id, key, &content)?));
        }
    }
    let results =
        join_all(calls.iter().map(|(validator, request)| validator.submit_signed(request)));
    let results = results.await;
    cluster.set_faults(&VALIDATORS, &FaultSettings::default())?;

    let (client, mut retries) = (cluster.create_client(AFFECTED)?, Vec::new());
    for ((_, request), result) in calls.iter().zip(results) {
        match result {
            Ok(certificate) => cluster.certificates.push(certificate),
            Err(Error::Refused { retry_after, .. }) if !retry_after.is_zero() => {
                retries.push(client.submit_signed(request.clone()));
            }
            Err(error) => bail!("a request got neither a certificate nor a retry hint: {error}"),
        }
    }
    assert!((1..calls.len()).contains(&retries.len()), "{} were refused", retries.len());
    for result in tokio::time::timeout(TIMEOUT, join_all(retries)).await? {
        cluster.certificates.push(result?);
    }
    cluster.stop_and_check().await.map(drop)
}

async fn fail_one_disk_then_all(disk: DiskFaults, repair_order: RepairOrder) -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    let failing = FaultSettings { disk, ..FaultSettings::default() };
    cluster.set_faults(&[AFFECTED], &failing)?;
    cluster.wait_for_log_line(AFFECTED, DISK_FAILURE_LINE, 0).await;
    cluster.require_progress().await?;
    cluster.set_faults(&[AFFECTED], &FaultSettings::default())?;
    cluster.require_votes_of_affected().await?;
    cluster.processes.wait_for_all_voting(TIMEOUT, |_, _| true).await?;

    fail_and_repair_all_disks(cluster, &failing, &VALIDATORS, repair_order).await
}

/// Fails the disks of `first_validators`, which are more than f, and the other disks once the
/// quorum is lost.
///
/// A validator that hears no quorum casts no vote, so it may not write to its failed disk until its
/// peers return. So only [`RepairOrder::AfterEachReport`] requires a report of each validator.
async fn fail_and_repair_all_disks(
    mut cluster: LoadedCluster,
    failing: &FaultSettings,
    first_validators: &[ValidatorIndex],
    repair_order: RepairOrder,
) -> Result<()> {
    let count_failures = |validator| cluster.count_log_lines(validator, DISK_FAILURE_LINE);
    let earlier_counts = VALIDATORS.map(count_failures);
    let has_failed = |it: &ValidatorIndex| count_failures(*it) > earlier_counts[it.as_usize()];
    cluster.set_faults(first_validators, failing)?;
    let is_quorum_lost = || VALIDATORS.into_iter().filter(has_failed).count() >= 2;
    poll_until("more than f validators report a disk failure", is_quorum_lost).await;
    cluster.set_faults(&VALIDATORS, failing)?;

    let client = cluster.create_client(AFFECTED)?;
    let mut submission =
        Box::pin(client.submit(Record::new(EntryKind::PaymentRelease, "LC-1", "paid")));
    // This spans several attempts of each validator to recover.
    let early_result = tokio::time::timeout(Duration::from_millis(2500), &mut submission).await;
    assert!(early_result.is_err(), "an outcome without a working disk: {early_result:?}");

    if repair_order == RepairOrder::Simultaneous {
        cluster.set_faults(&VALIDATORS, &FaultSettings::default())?;
    } else {
        let mut unrepaired = VALIDATORS.to_vec();
        while !unrepaired.is_empty() {
            let description = format!("one of {unrepaired:?} reports a disk failure");
            poll_until(&description, || unrepaired.iter().any(has_failed)).await;
            let failed: Vec<_> = unrepaired.extract_if(.., |it| has_failed(it)).collect();
            cluster.set_faults(&failed, &FaultSettings::default())?;
        }
    }
    cluster.certificates.push(tokio::time::timeout(TIMEOUT, submission).await??);
    for validator in VALIDATORS {
        assert_eq!(cluster.count_log_lines(validator, "Rejoining"), 0, "validator {validator}");
    }
    cluster.stop_and_check().await.map(drop)
}
