//! Tests of calls to servers that complete a TLS handshake and serve nothing.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use kiravale_network::tls::Identity;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{EntryKind, Epoch, SecretKey, ValidatorIndex};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::submission::SET_PROBE_INTERVAL;
use crate::{Client, ClientConfig, Connector, Consortium, Record, Transport};

struct TlsServer {
    acceptor: TlsAcceptor,
    delay: Duration,
    handshake_completed: Arc<Notify>,
}

impl Connector for TlsServer {
    fn connect<'a>(
        &'a self,
        _validator: ValidatorIndex,
        _address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        let (client, server) = tokio::io::duplex(1 << 16);
        let (completed, delay) = (self.handshake_completed.clone(), self.delay);
        let handshake = self.acceptor.accept(server);
        tokio::spawn(async move {
            sleep(delay).await;
            handshake.await.map(|_| completed.notify_one())
        });
        Box::pin(async { Ok(Box::new(client) as _) })
    }
}

/// Every address proves `server_key` after `delay`. Each complete handshake signals the `Notify`.
fn create_client(
    fixture: &TestConsortium,
    server_key: &SecretKey,
    delay: Duration,
) -> (Client, Arc<Notify>) {
    let acceptor = Identity::new(server_key).build_api_server_config(None).into();
    let server = Arc::new(TlsServer { acceptor, delay, handshake_completed: Arc::default() });
    let config = ClientConfig { connector: server.clone(), ..Default::default() };
    let key = Arc::new(fixture.client_keys[0].clone());
    let client = Client::new(Consortium::new(fixture.genesis.clone()), key, config).unwrap();
    (client, server.handshake_completed.clone())
}

/// Only the unpinned handshake of a set query completes with a key that is in no set.
#[tokio::test(start_paused = true)]
async fn an_unknown_server_key_starts_a_set_query_before_the_first_probe() {
    let fixture = TestConsortium::new(4, 2);
    let (client, completed) = create_client(&fixture, &fixture.client_keys[1], Duration::ZERO);
    let record = Record::new(EntryKind::LetterOfCredit, "LC-1", "x");
    let _submission = client.start_submission(record).await.unwrap();
    timeout(SET_PROBE_INTERVAL / 2, completed.notified()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_read_queries_distant_servers_with_unknown_keys_for_their_set() {
    let (fixture, delay) = (TestConsortium::new(4, 2), Duration::from_secs(3));
    let (client, completed) = create_client(&fixture, &fixture.client_keys[1], delay);
    client.get_head().await.unwrap_err();
    timeout(delay, completed.notified()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_evidence_submission_reaches_a_distant_validator() {
    let (fixture, delay) = (TestConsortium::new(4, 1), Duration::from_secs(4));
    let (client, completed) = create_client(&fixture, &fixture.validator_keys[0], delay);
    let evidence = fixture.sign_conflicting_votes(ValidatorIndex(3), Epoch(1));
    client.submit_evidence(&evidence).await.unwrap_err();
    timeout(delay, completed.notified()).await.unwrap();
}
