//! Tests of calls to servers that complete a TLS handshake and serve nothing.

mod signer_failures;

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use kiravale_network::tls::Identity;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{EntryKind, Epoch, SecretKey, ValidatorIndex};
use tokio::io::AsyncReadExt;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::submission::SET_PROBE_INTERVAL;
use crate::{Client, ClientConfig, Connector, Consortium, Record, Signer, Transport};

struct TlsServer {
    /// By validator, like `delays`.
    acceptors: [TlsAcceptor; 4],
    delays: [Duration; 4],
    handshake_completed: Arc<Notify>,
}

impl Connector for TlsServer {
    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        _address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        let (client, server) = tokio::io::duplex(1 << 16);
        let (completed, delay) =
            (self.handshake_completed.clone(), self.delays[validator.as_usize()]);
        let handshake = self.acceptors[validator.as_usize()].accept(server);
        tokio::spawn(async move {
            sleep(delay).await;
            handshake.await.map(|_| completed.notify_one())
        });
        Box::pin(async { Ok(Box::new(client) as _) })
    }
}

/// Every address proves `server_key` after its item of `delays`. Each complete handshake signals the `Notify`.
fn create_client(
    fixture: &TestConsortium,
    server_key: &SecretKey,
    delays: [Duration; 4],
) -> (Client, Arc<Notify>) {
    let signer = Arc::new(fixture.client_keys[0].clone());
    create_client_with_signer(fixture, signer, [server_key; 4], delays)
}

fn create_client_with_signer(
    fixture: &TestConsortium,
    signer: Arc<dyn Signer>,
    server_keys: [&SecretKey; 4],
    delays: [Duration; 4],
) -> (Client, Arc<Notify>) {
    let acceptors = server_keys.map(|key| Identity::new(key).build_api_server_config(None).into());
    let server = Arc::new(TlsServer { acceptors, delays, handshake_completed: Arc::default() });
    let config = ClientConfig { connector: server.clone(), ..Default::default() };
    let mut genesis = fixture.genesis.clone();
    for member in &mut genesis.members {
        member.validator.api_address = format!("{}:1", member.name);
    }
    let client = Client::new(Consortium::new(genesis), signer, config).unwrap();
    (client, server.handshake_completed.clone())
}

/// Only the unpinned handshake of a set query completes with a key that is in no set.
#[tokio::test(start_paused = true)]
async fn an_unknown_server_key_starts_a_set_query_before_the_first_probe() {
    let fixture = TestConsortium::new(4, 2);
    let (client, completed) = create_client(&fixture, &fixture.client_keys[1], [Duration::ZERO; 4]);
    let record = Record::new(EntryKind::LetterOfCredit, "LC-1", "x");
    let _submission = client.start_submission(record).await.unwrap();
    timeout(SET_PROBE_INTERVAL / 2, completed.notified()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_read_queries_a_server_with_an_unknown_key_while_another_hangs() {
    let (fixture, mut delays) = (TestConsortium::new(4, 2), [Duration::ZERO; 4]);
    delays[3] = Duration::MAX;
    let (client, completed) = create_client(&fixture, &fixture.client_keys[1], delays);
    let _read = tokio::spawn(async move { client.get_head().await });
    timeout(Duration::from_secs(1), completed.notified()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_read_queries_distant_servers_with_unknown_keys_for_their_set() {
    let (fixture, delay) = (TestConsortium::new(4, 2), Duration::from_secs(3));
    let (client, completed) = create_client(&fixture, &fixture.client_keys[1], [delay; 4]);
    client.get_head().await.unwrap_err();
    timeout(delay, completed.notified()).await.unwrap();
}

/// Only validator 3 completes a handshake, so no measurement extends the timeout of the discovery.
#[tokio::test(start_paused = true)]
async fn a_set_query_outlives_the_timeout_of_its_discovery() {
    let (fixture, delay) = (TestConsortium::new(4, 2), Duration::from_secs(3));
    let delays = [Duration::MAX, Duration::MAX, Duration::MAX, delay];
    let (client, completed) = create_client(&fixture, &fixture.client_keys[1], delays);
    client.get_reader().discover_validator_set().await;
    timeout(delay, completed.notified()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn neither_one_near_nor_one_slow_server_decides_the_timeout_of_a_discovery() {
    let (fixture, delays) = (TestConsortium::new(4, 2), [0, 2, 2, 3].map(Duration::from_secs));
    let (client, _) = create_client(&fixture, &fixture.client_keys[1], delays);
    client.get_reader().discover_validator_set().await;
    assert_eq!(client.get_reader().pool.identity.extend_timeout(Duration::ZERO), 3 * delays[2]);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_delays_its_handshake_does_not_extend_its_call_timeout() {
    let (fixture, delays) = (TestConsortium::new(4, 2), [0, 2, 2, 3].map(Duration::from_secs));
    let (client, _) = create_client(&fixture, &fixture.client_keys[1], delays);
    client.get_reader().discover_validator_set().await;
    let dialer = &client.get_reader().pool.identity.dialer;
    assert_eq!(dialer.get_quorum_duration(0), delays[3]);
    let (slow_server, started_at) = (client.select_validator(ValidatorIndex(3)), Instant::now());
    slow_server.limit_call(pending::<tonic::Result<()>>()).await.unwrap_err();
    assert_eq!(started_at.elapsed(), Duration::from_secs(20) + 3 * delays[2]);
}

#[tokio::test(start_paused = true)]
async fn an_evidence_submission_reaches_a_distant_validator() {
    let (fixture, delay) = (TestConsortium::new(4, 1), Duration::from_secs(4));
    let (client, completed) = create_client(&fixture, &fixture.validator_keys[0], [delay; 4]);
    let evidence = fixture.sign_conflicting_votes(ValidatorIndex(3), Epoch(1));
    client.submit_evidence(&evidence).await.unwrap_err();
    timeout(delay, completed.notified()).await.unwrap();
}

/// Delays each TLS handshake beyond a dial's timeout, and reports a HEADERS frame.
struct PausedServer(TlsAcceptor, Arc<Notify>);

impl Connector for PausedServer {
    fn connect<'a>(
        &'a self,
        _: ValidatorIndex,
        _: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        const PREFACE_BYTES: usize = 24;
        const HEADERS_FRAME_TYPE: u8 = 1;
        let (client, server) = tokio::io::duplex(1 << 16);
        let (handshake, call_started) = (self.0.accept(server), self.1.clone());
        tokio::spawn(async move {
            sleep(Duration::from_secs(25)).await;
            let (mut stream, mut header) = (handshake.await?, [0; 9]);
            stream.read_exact(&mut [0; PREFACE_BYTES]).await?;
            while header[3] != HEADERS_FRAME_TYPE {
                stream.read_exact(&mut header).await?;
                stream
                    .read_exact(&mut vec![0; u16::from_be_bytes([header[1], header[2]]).into()])
                    .await?;
            }
            call_started.notify_one();
            io::Result::Ok(())
        });
        Box::pin(async { Ok(Box::new(client) as _) })
    }
}

/// Every call has a token, for which the server refunds the handshake to the client's address.
#[tokio::test(start_paused = true)]
async fn a_handshake_that_outlasts_its_caller_is_followed_by_a_token() {
    let (fixture, call_started) = (TestConsortium::new(4, 1), Arc::<Notify>::default());
    let acceptor = Identity::new(&fixture.validator_keys[0]).build_api_server_config(None).into();
    let config = ClientConfig {
        connector: Arc::new(PausedServer(acceptor, call_started.clone())),
        ..Default::default()
    };
    let signer = Arc::new(fixture.client_keys[0].clone());
    let client = Client::new(Consortium::new(fixture.genesis), signer, config).unwrap();
    client.select_validator(ValidatorIndex(0)).get_status().await.unwrap_err();
    timeout(Duration::from_secs(60), call_started.notified()).await.unwrap();
}
