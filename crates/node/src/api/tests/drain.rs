//! The graceful stop.

use std::sync::atomic::Ordering;

use kiravale_client::{Error, RefusalReason};
use kiravale_types::ValidatorIndex;

use super::cluster::{Cluster, wait_for, wait_until};

#[tokio::test]
async fn drain_refuses_new_requests_and_waits_for_admitted_ones() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(0).select_validator(ValidatorIndex(0));
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let (admitted_client, admitted_request) = (client.clone(), cluster.sign_request(1, b"first"));
    let admitted =
        tokio::spawn(async move { admitted_client.submit_signed(&admitted_request).await });
    wait_until(|| cluster.get_lane_request_counts()[0] == 1).await;

    let api = cluster.validators[0].api.clone();
    let core = api.get_context().core.clone();
    let drain = tokio::task::spawn_blocking(move || api.drain_requests());
    wait_until(|| core.get_status().refusal.is_some()).await;
    // The core's next status does not end the refusals.
    cluster.validators[0].update_status(|status| status.refusal = None);
    let refusal = client.submit_signed(&cluster.sign_request(2, b"second")).await.unwrap_err();
    assert!(matches!(refusal, Error::Refused { reason: RefusalReason::NotReady, .. }), "{refusal}");
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    assert!(!drain.is_finished());

    cluster.is_stalled.store(false, Ordering::Relaxed);
    wait_for(drain).await.unwrap();
    cluster.crash_validator(0).await;
    admitted.await.unwrap().unwrap();
}
