//! Certificates outlive a crash of the whole cluster.

use std::path::Path;

use anyhow::{Result, ensure};
use kiravale_client::ValidatorClient;
use kiravale_cluster::{
    BackgroundLoad, ClusterDirectory, ClusterOptions, LocalCluster, ModeKind, check_ledgers,
};
use kiravale_types::{Entry, Position};

use crate::support::{EXECUTABLE, TIMEOUT, lock_cluster_tests};

const REQUESTS_PER_SECOND: u32 = 300;
const REQUESTS_PER_STAGE: usize = 300;

#[tokio::test]
async fn certificates_keep_their_positions_after_sigkill_of_all_31_validators() -> Result<()> {
    let _lock = lock_cluster_tests();
    let mut path = tempfile::TempDir::new()?;
    let directory = ClusterDirectory::create(path.path(), &ClusterOptions::new(31))?;
    // A failed test keeps its ledgers and logs.
    path.disable_cleanup(true);
    println!("cluster directory: {:?}", path.path());
    let cluster = LocalCluster::new(directory, Path::new(EXECUTABLE))?;
    let validators: Vec<_> = cluster.get_directory().iter_validators().collect();
    cluster.start_all()?;
    cluster.wait_for_mode(ModeKind::Optimistic, TIMEOUT).await?;

    // The second crash hits the cluster soon after it has recovered from the first.
    let mut load = BackgroundLoad::start(&cluster, REQUESTS_PER_SECOND)?;
    let mut crash_times = Vec::new();
    for _ in 0..2 {
        load.wait_for_certificates(REQUESTS_PER_STAGE, TIMEOUT).await?;
        cluster.kill_validators(&validators).await?;
        crash_times.push(tokio::time::Instant::now());
        cluster.start_all()?;
        cluster.wait_for_all_voting(TIMEOUT, |_, _| true).await?;
    }
    load.wait_for_certificates(REQUESTS_PER_STAGE, TIMEOUT).await?;
    let mut requests = load.drain_requests(TIMEOUT).await?;
    for crashed_at in crash_times {
        let mut later_requests =
            requests.iter().filter(|request| request.certified_at > crashed_at);
        assert!(later_requests.any(|request| request.submitted_at < crashed_at), "none in flight");
    }

    let reader = cluster.create_client(&cluster.get_directory().get_auditor_keys()[0])?;
    requests.sort_by_key(|request| request.certificate.entry.position);
    let certificates: Vec<_> = requests.into_iter().map(|request| request.certificate).collect();
    let expected: Vec<_> =
        certificates.iter().map(|certificate| certificate.entry.clone()).collect();
    let entry_count = expected.last().unwrap().position.0 + 1;
    let status = cluster.wait_for_equal_heights(entry_count, TIMEOUT).await?;
    for validator in validators {
        let mut records =
            read_entries(&reader.select_validator(validator), status.entry_count).await?;
        records.retain(|entry| !entry.request.get_kind().is_system());
        let difference = records.iter().zip(&expected).find(|(record, entry)| record != entry);
        assert_eq!((difference, records.len()), (None, expected.len()), "validator {validator}");
    }
    cluster.stop_all().await?;
    cluster.check_processes()?;
    check_ledgers(cluster.get_directory(), &certificates)?;
    path.disable_cleanup(false);
    Ok(())
}

/// Reads at least `entry_count` entries from position 0.
async fn read_entries(validator: &ValidatorClient, entry_count: u64) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    while (entries.len() as u64) < entry_count {
        let range = validator.read_range(Position(entries.len() as u64), 1_000).await?;
        ensure!(!range.entries.is_empty(), "the ledger ends after {} entries", entries.len());
        entries.extend(range.entries);
    }
    Ok(entries)
}
