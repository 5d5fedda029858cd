//! SubmitEvidence, and the SDK's submission of what its reads find.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kiravale_client::Error;
use kiravale_consensus::{Phase, RefusalReason};
use kiravale_types::evidence::{Evidence, MAX_EVIDENCE_BYTES, Offense, OffenseKind, Standing};
use kiravale_types::receipt::{ReadReceipt, ServedContent};
use kiravale_types::{Digest, Epoch, Header, Height, Position, ValidatorIndex};

use super::cluster::{Cluster, LaneBehavior, wait_until};
use crate::api::FalseHistorySettings;

const ACCUSED: ValidatorIndex = ValidatorIndex(0);

fn count_evidence(cluster: &Cluster) -> Vec<usize> {
    cluster.validators.iter().map(|validator| validator.evidence.lock().len()).collect()
}

#[tokio::test]
async fn false_response_is_submitted_to_f_plus_one_other_validators() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(1);
    cluster.submit_records(&client, 2).await;
    let settings = FalseHistorySettings { start: Position(0), readers: None, log_path: None };
    cluster.validators[0].api.set_false_history(Some(settings));
    cluster.validators[1].update_status(|status| status.phase = Phase::Starting);
    client.select_validator(ACCUSED).get_entry(Position(1)).await.unwrap_err();
    wait_until(|| count_evidence(&cluster) == [0, 0, 1, 1]).await;
    let evidence = cluster.validators[2].evidence.lock()[0].clone();
    assert_eq!(evidence.verify_in_ledger(&cluster.fixture.committee), Ok(ACCUSED));
    assert_eq!(evidence.get_kind(), OffenseKind::FalseResponse);
    assert_eq!(evidence.get_disputed_range(), (1..2).into());
}

#[tokio::test]
async fn invalid_and_oversized_evidence_is_rejected_before_the_core() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(1);
    for (run_bytes, expected) in [(1, "no offense"), (MAX_EVIDENCE_BYTES, "expected at most")] {
        let mut evidence = cluster.fixture.sign_invalid_batch(ACCUSED, Digest::ZERO);
        let Offense::InvalidBatch(invalid) = &mut evidence.offense else { unreachable!() };
        invalid.run.resize(run_bytes, 0);
        let error = client.submit_evidence(&evidence).await.unwrap_err();
        assert!(
            matches!(&error, Error::EvidenceRejected { message, .. } if message.contains(expected)),
            "{error}"
        );
    }
    assert_eq!(count_evidence(&cluster), [0; 4]);
}

#[tokio::test]
async fn flood_of_evidence_exhausts_only_its_own_keys_budget() {
    let cluster = Cluster::start().await;
    let evidence = cluster.fixture.sign_conflicting_votes(ACCUSED, Epoch(0));
    let [flooder, other] =
        [1, 2].map(|it| cluster.create_client(it).select_validator(ValidatorIndex(1)));
    let flood = join_all((0..60).map(|_| flooder.submit_evidence(&evidence)));
    let (results, other_result) = tokio::join!(flood, other.submit_evidence(&evidence));
    assert!(
        results.iter().any(|it| it.as_ref().is_err_and(|it| it.to_string().contains("budget")))
    );
    assert_eq!(other_result.unwrap(), Standing::New);
}

#[tokio::test]
async fn evidence_is_accepted_only_once_it_is_durable() {
    let cluster = Cluster::start().await;
    let evidence = cluster.fixture.sign_conflicting_votes(ACCUSED, Epoch(0));
    *cluster.validators[1].behavior.lock() = LaneBehavior::Drop;
    let client = cluster.create_client(1).select_validator(ValidatorIndex(1));
    let submission = tokio::spawn(async move { client.submit_evidence(&evidence).await });
    wait_until(|| count_evidence(&cluster) == [0, 1, 0, 0]).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(!submission.is_finished());
    cluster.validators[1].sync_evidence();
    assert_eq!(submission.await.unwrap().unwrap(), Standing::New);
}

#[tokio::test]
async fn false_response_is_submitted_after_an_outage_of_the_other_validators() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(1);
    cluster.submit_records(&client, 1).await;
    let settings = FalseHistorySettings { start: Position(0), readers: None, log_path: None };
    cluster.validators[0].api.set_false_history(Some(settings));
    let set_phases = |phase| {
        cluster.validators[1..]
            .iter()
            .for_each(|it| it.update_status(|status| status.phase = phase))
    };
    set_phases(Phase::Starting);
    client.select_validator(ACCUSED).get_entry(Position(0)).await.unwrap_err();
    // One submission tries each validator for 6 to 12 s.
    tokio::time::sleep(Duration::from_secs(15)).await;
    set_phases(Phase::Voting);
    wait_until(|| count_evidence(&cluster).iter().sum::<usize>() >= 2).await;
}

/// A validator without a quorum may have missed the seal that opens the head's set.
#[tokio::test]
async fn head_of_an_unknown_set_is_evidence_only_at_a_confirmed_ledger() {
    let cluster = Cluster::start().await;
    let committee = &cluster.fixture.committee;
    let (height, validator_set_hash) = (Height(9), Digest([9; 32]));
    let header = Header { height, validator_set_hash, ..Header::new_genesis(committee) };
    let head = Some(Arc::new(cluster.fixture.certify_header(header)));
    let receipt = ReadReceipt { recent_head: Digest::ZERO, head, content: ServedContent::Head };
    let receipt = receipt.sign(committee.get_ledger_id(), &cluster.fixture.validator_keys[0]);
    let evidence = Evidence::from_false_read(committee, receipt.into(), None);
    cluster.validators[1].update_status(|status| status.refusal = Some(RefusalReason::NoQuorum));
    let [isolated, current] =
        [1, 2].map(|it| cluster.create_client(1).select_validator(ValidatorIndex(it)));
    let result = isolated.submit_evidence(&evidence).await;
    assert!(matches!(result, Err(Error::Unavailable { .. })), "{result:?}");
    assert_eq!(current.submit_evidence(&evidence).await.unwrap(), Standing::New);
    assert_eq!(count_evidence(&cluster), [0, 0, 1, 0]);
}
