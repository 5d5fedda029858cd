//! The SDK's changes of validator (L6).

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures::future::{self, BoxFuture};
use kiravale_client::{ClientConfig, Connector, Error, TcpConnector, Transport};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{RequestContent, Timestamp, ValidatorIndex};

use super::cluster::{
    Cluster, LaneBehavior, RESPONSE_TIMEOUT, TEST_TIMEOUT, build_config, wait_for, wait_until,
};

/// A connection to validator 0 never completes, as when that validator is paused.
struct PausedHomeConnector;

impl Connector for PausedHomeConnector {
    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        match validator {
            ValidatorIndex(0) => Box::pin(future::pending()),
            _ => TcpConnector.connect(validator, address),
        }
    }
}

#[tokio::test]
async fn requests_in_flight_at_a_crash_are_recorded_once() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client_without_timeout(0);
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let crash = async {
        wait_until(|| cluster.get_lane_request_counts()[0] == 50).await;
        cluster.crash_validator(0).await;
        wait_until(|| cluster.get_lane_request_counts().iter().sum::<usize>() == 100).await;
        cluster.is_stalled.store(false, Ordering::Relaxed);
    };
    tokio::join!(cluster.submit_records(&client, 50), crash);
    assert_eq!(cluster.get_entry_count(), 50);
}

#[tokio::test]
async fn unresponsive_home_validator_is_bypassed() {
    let cluster = Cluster::start().await;
    let config = ClientConfig { connector: Arc::new(PausedHomeConnector), ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    cluster.submit_records(&client, 20).await;
    assert_ne!(client.get_status().await.unwrap().validator, ValidatorIndex(0));
}

#[tokio::test]
async fn ordered_records_keep_their_order_through_dropping_and_refusing_validators() {
    let cluster = Cluster::start().await;
    *cluster.validators[0].behavior.lock() = LaneBehavior::Drop;
    *cluster.validators[1].behavior.lock() = LaneBehavior::Refuse;
    let config = ClientConfig { is_ordered: true, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let certificates = cluster.submit_records(&client, 100).await;
    for (position, pair) in (1..).zip(certificates.windows(2)) {
        let previous = &pair[0].entry.request;
        let after =
            if position == 1 { previous.get_key().request_id } else { previous.compute_link() };
        assert_eq!(pair[1].entry.position.0, position);
        assert_eq!(pair[1].entry.request.get_after(), Some(after));
    }
}

#[tokio::test]
async fn sequential_client_leaves_a_validator_that_drops_requests() {
    let cluster = Cluster::start().await;
    *cluster.validators[0].behavior.lock() = LaneBehavior::Drop;
    let client = cluster.create_client(0);
    for _ in 0..10 {
        cluster.submit_records(&client, 1).await;
    }
    assert!(cluster.get_lane_request_counts()[0] < 10);
}

#[tokio::test]
async fn stall_of_the_whole_ledger_costs_one_duplicate_per_timeout() {
    let cluster = Cluster::start().await;
    let (client, started_at) = (cluster.create_client(0), Instant::now());
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let resume = async {
        wait_until(|| cluster.get_lane_request_counts()[1..].iter().sum::<usize>() >= 3).await;
        tokio::time::sleep(2 * RESPONSE_TIMEOUT).await;
        let duplicate_count: usize = cluster.get_lane_request_counts()[1..].iter().sum();
        let timeout_count = started_at.elapsed().div_duration_f64(RESPONSE_TIMEOUT) as usize;
        assert!(duplicate_count <= timeout_count, "{duplicate_count} duplicates");
        cluster.is_stalled.store(false, Ordering::Relaxed);
    };
    tokio::join!(cluster.submit_records(&client, 200), resume);
    assert_eq!(cluster.get_entry_count(), 200);
}

#[tokio::test]
async fn refused_client_follows_the_hint_and_returns_home() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client_without_timeout(0);
    cluster.validators[0].update_status(|status| {
        status.refusal = Some(kiravale_consensus::RefusalReason::NoQuorum);
        status.peers[1].is_alive = false;
        status.peers[3].is_alive = false;
    });
    cluster.submit_records(&client, 10).await;
    assert_eq!(cluster.get_lane_request_counts(), [0, 0, 10, 0]);
    cluster.validators[0].update_status(|status| status.refusal = None);
    wait_for(async {
        while cluster.get_lane_request_counts()[0] == 0 {
            cluster.submit_records(&client, 1).await;
        }
    })
    .await;
}

#[tokio::test]
async fn refusal_leaves_admitted_requests_where_they_are() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client_without_timeout(0);
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let submit_more = async {
        wait_until(|| cluster.get_lane_request_counts()[0] == 10).await;
        cluster.validators[0].update_status(|status| {
            status.refusal = Some(kiravale_consensus::RefusalReason::NoQuorum)
        });
        cluster.submit_records(&client, 5).await
    };
    let resume = async {
        wait_until(|| cluster.get_lane_request_counts().iter().sum::<usize>() >= 15).await;
        cluster.is_stalled.store(false, Ordering::Relaxed);
    };
    tokio::join!(cluster.submit_records(&client, 10), submit_more, resume);
    assert_eq!(cluster.get_lane_request_counts().iter().sum::<usize>(), 15);
}

#[tokio::test]
async fn client_backs_off_while_every_validator_refuses() {
    let cluster = Cluster::start().await;
    let (client, started_at) = (cluster.create_client(0), Instant::now());
    cluster.validators.iter().for_each(|it| *it.behavior.lock() = LaneBehavior::Refuse);
    let resume = async {
        tokio::time::sleep(Duration::from_millis(1500)).await;
        let attempt_count: usize = cluster.get_lane_request_counts().iter().sum();
        let expected_limit = 10 + 4 * started_at.elapsed().as_secs() as usize;
        assert!(attempt_count <= expected_limit, "{attempt_count} attempts");
        cluster.validators.iter().for_each(|it| *it.behavior.lock() = LaneBehavior::Order);
    };
    tokio::join!(cluster.submit_records(&client, 1), resume);
}

#[derive(Default)]
struct CountingConnector(AtomicUsize);

impl Connector for CountingConnector {
    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        self.0.fetch_add(1, Ordering::Relaxed);
        TcpConnector.connect(validator, address)
    }
}

#[tokio::test]
async fn consecutive_expired_requests_reuse_their_connections() {
    let cluster = Cluster::start().await;
    let connector = Arc::new(CountingConnector::default());
    let response_timeout = Duration::from_secs(60);
    let config = ClientConfig { connector: connector.clone(), response_timeout, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    for number in 0..10 {
        let content = TestConsortium::build_content(number, b"a");
        let content = RequestContent { expires_at: Timestamp(1), ..content };
        let submission = client.submit_signed(cluster.fixture.sign_request(0, &content));
        assert!(matches!(wait_for(submission).await, Err(Error::Expired)));
    }
    assert_eq!(connector.0.load(Ordering::Relaxed), 2, "expected one to each of f + 1 validators");
}

/// The client has no timeout that could end its wait, so only the redirect moves it.
#[tokio::test]
async fn ordered_records_follow_a_redirect_in_order_and_once() {
    let cluster = Cluster::start().await;
    let home = &cluster.validators[0];
    *home.behavior.lock() = LaneBehavior::Drop;
    let peer_client =
        cluster.create_configured_client(&cluster.fixture.validator_keys[0], build_config());
    let advance_height = async {
        loop {
            home.update_status(|status| status.height.0 += 1);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let config =
        ClientConfig { is_ordered: true, response_timeout: TEST_TIMEOUT, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let certificates = tokio::select! {
        certificates = cluster.submit_records(&client, 100) => certificates,
        _ = future::join(home.api.clone().query_peer_statuses(peer_client), advance_height) => unreachable!(),
    };
    assert!(certificates.iter().map(|it| it.entry.position.0).eq(0..100));
    assert_eq!(cluster.get_entry_count(), 100);
    assert_eq!(home.api.get_admission_statistics().redirect_count, 1);
    assert!(
        client.get_last_failure().is_none(),
        "expected no refusal: {:?}",
        client.get_last_failure()
    );
}
