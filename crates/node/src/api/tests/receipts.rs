//! Receipts, false history, linearizable reads and the read budget.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use kiravale_client::{Client, ClientConfig, Error, ReadObserver};
use kiravale_consensus::Phase;
use kiravale_types::evidence::Evidence;
use kiravale_types::receipt::{FalseRead, SignedReceipt, Verdict};
use kiravale_types::{Digest, Epoch, Position, ValidatorIndex};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::cluster::{Cluster, TEST_TIMEOUT, build_config, wait_for};
use crate::api::FalseHistorySettings;

#[derive(Default)]
pub struct Archive {
    pub evidence: Mutex<Vec<Evidence>>,
    pub receipts: Mutex<Vec<SignedReceipt>>,
}

impl ReadObserver for Archive {
    fn observe_receipt(&self, receipt: &SignedReceipt) {
        self.receipts.lock().push(receipt.clone());
    }

    fn observe_evidence(&self, _: ValidatorIndex, evidence: &Evidence, _is_proven: bool) {
        self.evidence.lock().push(evidence.clone());
    }
}

/// Returns an auditor whose home is validator 0.
pub fn create_auditor(cluster: &Cluster) -> (Client, Arc<Archive>) {
    create_configured_auditor(cluster, build_config())
}

/// Returns an auditor whose reads all receive the answer of validator 0. A reader leaves its home
/// validator if that is slow, or not in the first quorum that confirms the head. So this stops
/// validator 3, which leaves exactly one quorum, and disables hedging.
pub async fn create_pinned_auditor(cluster: &Cluster) -> (Client, Arc<Archive>) {
    cluster.crash_validator(3).await;
    let config = ClientConfig { response_timeout: TEST_TIMEOUT, ..build_config() };
    create_configured_auditor(cluster, config)
}

fn create_configured_auditor(cluster: &Cluster, config: ClientConfig) -> (Client, Arc<Archive>) {
    let archive = Arc::<Archive>::default();
    let (home, read_observer) = (Some(ValidatorIndex(0)), Some(archive.clone() as _));
    let config = ClientConfig { home, read_observer, ..config };
    (cluster.create_configured_client(&cluster.auditor_key, config), archive)
}

fn judge_receipts(cluster: &Cluster, archive: &Archive) -> Vec<Verdict> {
    let committee = &cluster.fixture.committee;
    let judge = |receipt| FalseRead::from(receipt).judge_receipt(committee);
    std::mem::take(&mut *archive.receipts.lock()).into_iter().map(judge).collect()
}

#[tokio::test]
async fn every_read_has_a_correct_receipt_dated_by_the_newest_head() {
    let cluster = Cluster::start().await;
    let certificates = cluster.submit_records(&cluster.create_client(1), 5).await;
    let (auditor, archive) = create_auditor(&cluster);
    let validator = auditor.select_validator(ValidatorIndex(0));
    validator.get_outcome(certificates[0].entry.request.get_key()).await.unwrap();
    validator.get_outcome(cluster.sign_request(1, b"absent").get_key()).await.unwrap();
    validator.get_entry(Position(2)).await.unwrap();
    validator.get_entry(Position(5)).await.unwrap();
    validator.read_range(Position(1), 3).await.unwrap();
    validator.get_latest_head().await.unwrap();
    validator.follow(Some(Position(0))).next().await.unwrap().unwrap();
    let head_hash = cluster.ledger.get_head().unwrap().header.compute_hash();
    assert!(archive.receipts.lock().iter().all(|receipt| receipt.body.recent_head == head_hash));
    assert_eq!(judge_receipts(&cluster, &archive), vec![Verdict::Correct; 7]);
}

#[tokio::test]
async fn false_history_is_proven_and_read_elsewhere() {
    let cluster = Cluster::start().await;
    let certificates = cluster.submit_records(&cluster.create_client_without_timeout(1), 6).await;
    let entries: Vec<_> = certificates.into_iter().map(|certificate| certificate.entry).collect();
    let readers = Some(vec![cluster.auditor_key.get_public_key()]);
    let settings = FalseHistorySettings { start: Position(3), readers, log_path: None };
    cluster.validators[0].api.set_false_history(Some(settings));
    let (auditor, archive) = create_auditor(&cluster);
    let faulty_validator = auditor.select_validator(ValidatorIndex(0));
    // Four calls in each round, against a cycle of three falsifications, cover every pair.
    for _ in 0..3 {
        let errors = [
            faulty_validator.get_entry(Position(3)).await.err(),
            faulty_validator.get_outcome(entries[4].request.get_key()).await.err(),
            faulty_validator.read_range(Position(1), 4).await.err(),
            faulty_validator.follow(Some(Position(0))).next().await.unwrap().err(),
        ];
        assert!(
            errors.iter().all(|it| matches!(it, Some(Error::FalseResponse { .. }))),
            "{errors:?}"
        );
    }
    let verdicts = judge_receipts(&cluster, &archive);
    assert!(verdicts.len() >= 12 && verdicts.iter().all(|it| matches!(it, Verdict::Faulty(_))));
    assert_eq!(faulty_validator.read_range(Position(0), 3).await.unwrap().entries, entries[..3]);
    assert_eq!(auditor.read_range(Position(0), 6).await.unwrap().entries, entries);
    let other_reader = cluster.create_client(0).select_validator(ValidatorIndex(0));
    assert_eq!(other_reader.read_range(Position(0), 6).await.unwrap().entries, entries);
}

#[tokio::test]
async fn latest_head_waits_for_the_votes_of_a_quorum() {
    let cluster = Cluster::start().await;
    let (writer, (auditor, _)) = (cluster.create_client(1), create_auditor(&cluster));
    assert_eq!(auditor.get_latest_head().await.unwrap(), None);
    cluster.submit_records(&writer, 1).await;
    let next_height = cluster.ledger.get_head().unwrap().header.height.next();
    let set_vote = |index: usize| {
        let last_vote = Some(((Epoch(0), next_height.0), Digest::ZERO));
        cluster.validators[index].update_status(|status| status.read_barrier.last_vote = last_vote);
    };
    cluster.is_stalled.store(true, std::sync::atomic::Ordering::Relaxed);
    set_vote(0);
    assert!(auditor.get_latest_head().await.unwrap().unwrap().header.height < next_height);
    set_vote(1);
    let mut read = std::pin::pin!(auditor.get_latest_head());
    assert!(timeout(Duration::from_millis(100), &mut read).await.is_err());
    // On an idle ledger the waiting validators ask for an empty block.
    cluster.is_stalled.store(false, std::sync::atomic::Ordering::Relaxed);
    assert!(wait_for(read).await.unwrap().unwrap().header.height >= next_height);
}

#[tokio::test]
async fn latest_head_fails_while_more_than_f_validators_have_lost_state() {
    let cluster = Cluster::start().await;
    let (auditor, _) = create_auditor(&cluster);
    for (index, expects_success) in [(0, true), (1, false)] {
        cluster.validators[index].update_status(|status| status.phase = Phase::Rejoining);
        assert_eq!(auditor.get_latest_head().await.is_ok(), expects_success);
    }
}
