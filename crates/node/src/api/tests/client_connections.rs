//! Which connections the SDK opens.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, TryStreamExt};
use kiravale_client::{Client, ClientConfig, Connector, ReadObserver, TcpConnector, Transport};
use kiravale_types::receipt::SignedReceipt;
use kiravale_types::{Position, ValidatorIndex};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional, duplex, sink, split};
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use super::cluster::{Cluster, build_config, build_record, wait_for, wait_until};
use crate::api::limits::MAX_KEY_CONNECTION_COUNT;

/// Relays each connection in a task that ends when the client closes it.
#[derive(Default)]
struct Gateway {
    relays: Mutex<Vec<JoinHandle<()>>>,
    /// Makes the open connections discard their data.
    state_loss: Arc<Notify>,
}

impl Connector for Gateway {
    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        Box::pin(async move {
            let mut socket = TcpConnector.connect(validator, address).await?;
            let (transport, mut client_side) = duplex(1 << 16);
            let state_loss = self.state_loss.clone().notified_owned();
            self.relays.lock().push(tokio::spawn(async move {
                tokio::select! {
                    _ = copy_bidirectional(&mut client_side, &mut socket) => {}
                    () = state_loss => drop(copy(&mut client_side, &mut sink()).await),
                }
            }));
            Ok(Box::new(transport) as Box<dyn Transport>)
        })
    }
}

/// Takes longer for each connection than the timeout of a first attempt.
struct DistantConnector;

impl Connector for DistantConnector {
    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        let delay = tokio::time::sleep(Duration::from_millis(5500));
        Box::pin(delay.then(move |()| TcpConnector.connect(validator, address)))
    }
}

#[tokio::test]
async fn repeated_calls_connect_although_each_attempt_outlasts_a_call() {
    let cluster = Cluster::start().await;
    let config = ClientConfig { connector: Arc::new(DistantConnector), ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let validator = client.select_validator(ValidatorIndex(0));
    wait_for(async { while validator.get_head().await.is_err() {} }).await;
}

/// Its TCP handshakes take longer than the timeout of a first attempt.
struct SlowTcpConnector;

impl Connector for SlowTcpConnector {
    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        let delay = tokio::time::sleep(Duration::from_millis(4800));
        Box::pin(delay.then(move |()| TcpConnector.connect(validator, address)))
    }

    fn connect_within<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
        connect_timeout: Duration,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        let attempt = tokio::time::timeout(connect_timeout, self.connect(validator, address));
        Box::pin(async { attempt.await? })
    }
}

#[tokio::test]
async fn callers_that_keep_no_connection_reach_a_distant_validator() {
    let cluster = Cluster::start().await;
    let config = ClientConfig { connector: Arc::new(SlowTcpConnector), ..ClientConfig::default() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    cluster.submit_records(&client, 1).await;
    let read_head = async || client.select_validator(ValidatorIndex(1)).get_head().await;
    wait_for(async { while read_head().await.is_err() {} }).await;
}

fn create_client(cluster: &Cluster, config: ClientConfig) -> (Client, Arc<Gateway>) {
    let gateway = Arc::new(Gateway::default());
    let config = ClientConfig { connector: gateway.clone(), ..config };
    (cluster.create_configured_client(&cluster.fixture.client_keys[0], config), gateway)
}

#[tokio::test]
async fn clones_with_other_homes_share_one_connection_per_validator() {
    let cluster = Cluster::start().await;
    let config = ClientConfig { response_timeout: Duration::from_secs(60), ..build_config() };
    let (client, gateway) = create_client(&cluster, config);
    let homes = (0..16).map(|index| Some(ValidatorIndex(index % 4)));
    for clone in &Vec::from_iter(homes.map(|home| client.clone_with_home(home).unwrap())) {
        cluster.submit_records(clone, 1).await;
    }
    assert_eq!(gateway.relays.lock().len(), 4);
}

#[tokio::test]
async fn client_whose_connections_are_all_dead_commits_before_their_keepalive_timeout() {
    let cluster = Cluster::start().await;
    let (client, gateway) = create_client(&cluster, ClientConfig::default());
    wait_for(client.connect()).await.unwrap();
    let validators = [0, 1, 2, 3].map(|index| client.select_validator(ValidatorIndex(index)));
    wait_for(try_join_all(validators.iter().map(|it| it.get_head()))).await.unwrap();
    gateway.state_loss.notify_waiters();
    cluster.submit_records(&client, 1).await;
    assert!(!gateway.relays.lock()[0].is_finished(), "the home connection has timed out");
}

#[tokio::test]
async fn reads_replace_dead_connections_before_their_keepalive_timeout() {
    let cluster = Cluster::start().await;
    for is_linearizable in [false, true] {
        let (client, gateway) = create_client(&cluster, build_config());
        let validators = [0, 1, 2, 3].map(|index| client.select_validator(ValidatorIndex(index)));
        // Each stream keeps its socket open until the keepalive closes it.
        let mut streams = validators.each_ref().map(|it| it.follow(None));
        wait_for(try_join_all(streams.iter_mut().map(|it| it.try_next()))).await.unwrap();
        gateway.state_loss.notify_waiters();
        match is_linearizable {
            true => wait_for(client.get_latest_head()).await.unwrap(),
            false => wait_for(client.get_head()).await.unwrap(),
        };
        assert!(!gateway.relays.lock()[..4].iter().any(JoinHandle::is_finished));
    }
}

/// Connections to the validators from this index on hang.
struct PartitionedConnector(u16);

impl Connector for PartitionedConnector {
    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        match validator.0 < self.0 {
            true => TcpConnector.connect(validator, address),
            false => Box::pin(std::future::pending()),
        }
    }
}

#[tokio::test]
async fn linearizable_reads_without_a_quorum_do_not_block_other_reads() {
    let cluster = Cluster::start().await;
    let config = ClientConfig { connector: Arc::new(PartitionedConnector(2)), ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let validators = [0, 1].map(|index| client.select_validator(ValidatorIndex(index)));
    wait_for(try_join_all(validators.iter().map(|it| it.get_head()))).await.unwrap();
    // They are polled only once, so none times out and returns its permit.
    let mut reads = Vec::from_iter((0..200).map(|_| Box::pin(client.get_latest_head())));
    for read in &mut reads {
        assert!(tokio::task::unconstrained(read).now_or_never().is_none());
    }
    wait_for(client.get_head()).await.unwrap();
}

/// Makes 6,000 reads outlast a `response_timeout` of 10 s on any machine.
struct SlowObserver;

impl ReadObserver for SlowObserver {
    fn observe_receipt(&self, _receipt: &SignedReceipt) {
        std::thread::sleep(Duration::from_millis(2));
    }
}

#[tokio::test]
async fn queued_reads_are_not_repeated_at_every_validator() {
    let cluster = Cluster::start().await;
    let config = ClientConfig {
        read_observer: Some(Arc::new(SlowObserver)),
        response_timeout: Duration::from_secs(10),
        ..build_config()
    };
    let (client, gateway) = create_client(&cluster, config);
    try_join_all((0..6000).map(|_| client.get_head())).await.unwrap();
    assert_eq!(gateway.relays.lock().len(), 1);
}

#[derive(Default)]
struct ReceiptCounter(AtomicUsize);

impl ReadObserver for ReceiptCounter {
    fn observe_receipt(&self, _receipt: &SignedReceipt) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

#[tokio::test]
async fn unconfirmed_absences_do_not_block_reads_that_one_validator_proves() {
    let (cluster, counter) = (Cluster::start().await, Arc::<ReceiptCounter>::default());
    let entry = cluster.submit_records(&cluster.create_client(0), 1).await.remove(0).entry;
    let config = ClientConfig {
        connector: Arc::new(PartitionedConnector(1)),
        read_observer: Some(counter.clone()),
        read_retry_period: Duration::MAX,
        ..build_config()
    };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let absent_key = cluster.sign_request(1, b"absent").get_key();
    let reads = async {
        wait_until(|| counter.0.load(Ordering::Relaxed) >= 400).await;
        assert!(client.get_entry(entry.position).await.unwrap().is_some());
        assert!(
            client.get_outcome(entry.request.get_key()).await.unwrap().into_certificate().is_some()
        );
    };
    tokio::select! {
        result = try_join_all((0..200).map(|_| client.get_outcome(absent_key))) => panic!("{result:?}"),
        result = try_join_all((0..200).map(|_| client.get_entry(Position(9)))) => panic!("{result:?}"),
        () = wait_for(reads) => {}
    }
}

/// Delivers at most 64 KiB/s to the client.
struct SlowConnector;

impl Connector for SlowConnector {
    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        Box::pin(async move {
            let (mut responses, mut server) =
                split(TcpConnector.connect(validator, address).await?);
            let (transport, client_side) = duplex(1 << 16);
            let (mut requests, mut client) = split(client_side);
            tokio::spawn(async move { copy(&mut requests, &mut server).await });
            tokio::spawn(async move {
                while let Ok(byte_count @ 1..) = forward_segment(&mut responses, &mut client).await
                {
                    tokio::time::sleep(Duration::from_secs(byte_count as u64) / (64 << 10)).await;
                }
            });
            Ok(Box::new(transport) as Box<dyn Transport>)
        })
    }
}

async fn forward_segment(
    source: &mut (impl AsyncReadExt + Unpin),
    destination: &mut (impl AsyncWriteExt + Unpin),
) -> io::Result<usize> {
    let mut segment = [0; 4096];
    let byte_count = source.read(&mut segment).await?;
    destination.write_all(&segment[..byte_count]).await.map(|()| byte_count)
}

/// The responses take 24 s together, and the call timeout is 20 s.
#[tokio::test]
async fn concurrent_reads_may_together_outlast_the_call_timeout() {
    let cluster = Cluster::start().await;
    let document = cluster.sign_request(0, &[1; 48 << 10]);
    wait_for(cluster.create_client(0).submit_signed(document)).await.unwrap();
    let config = ClientConfig { connector: Arc::new(SlowConnector), ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let validator = client.select_validator(ValidatorIndex(0));
    try_join_all((0..32).map(|_| validator.get_entry(Position(0)))).await.unwrap();
}

#[tokio::test]
async fn client_that_exceeds_the_connection_limit_of_its_key_names_that_cause() {
    let cluster = Cluster::start().await;
    let clients: Vec<_> =
        (0..=MAX_KEY_CONNECTION_COUNT).map(|_| cluster.create_client_without_timeout(0)).collect();
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let mut submissions = Vec::new();
    for client in &clients[1..] {
        submissions.push(client.start_submission(build_record(0)).await.unwrap());
        wait_until(|| cluster.get_lane_request_counts().iter().sum::<usize>() >= submissions.len())
            .await;
    }
    let _submission = clients[0].start_submission(build_record(0)).await.unwrap();
    wait_until(|| clients[0].get_last_failure().is_some()).await;
    let message = clients[0].get_last_failure().unwrap().to_string();
    assert!(message.contains("already has 32 connections"), "{message}");
}

/// K359.
#[tokio::test]
async fn idle_clients_of_one_key_leave_connections_for_further_ones() {
    let cluster = Cluster::start().await;
    let clients = Vec::from_iter(
        (0..5 * MAX_KEY_CONNECTION_COUNT).map(|_| cluster.create_client_without_timeout(0)),
    );
    for client in clients.iter().chain(&clients[..1]) {
        cluster.submit_records(client, 1).await;
    }
}

#[tokio::test]
async fn active_client_keeps_one_standby_connection() {
    let (cluster, gateway) = (Cluster::start().await, Arc::<Gateway>::default());
    let response_timeout = Duration::from_secs(600);
    let config = ClientConfig { connector: gateway.clone(), response_timeout, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    for _ in 0..40 {
        cluster.submit_records(&client, 1).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let relays = gateway.relays.lock();
    assert_eq!(Vec::from_iter(relays.iter().map(JoinHandle::is_finished)), [false, false]);
}
