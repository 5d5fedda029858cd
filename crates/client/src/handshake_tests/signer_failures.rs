//! Tests of calls whose signer cannot sign their access tokens.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{self, BoxFuture};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{Epoch, PublicKey, Signature, ValidatorIndex};
use tokio::time::{Instant, timeout};

use crate::false_reads::submit_with_retries;
use crate::handshake_tests::create_client_with_signer;
use crate::{Client, Error, Signer};

struct FailingSigner(PublicKey);

impl Signer for FailingSigner {
    fn get_public_key(&self) -> PublicKey {
        self.0
    }

    fn sign_message<'a>(&'a self, _: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>> {
        Box::pin(future::err(Error::Signer("injected".to_owned())))
    }
}

/// If `has_valid_servers`, each handshake succeeds and each call fails for its token.
fn create_client(fixture: &TestConsortium, has_valid_servers: bool) -> Client {
    let signer = Arc::new(FailingSigner(fixture.client_keys[0].get_public_key()));
    let offset = usize::from(!has_valid_servers);
    let keys = [0, 1, 2, 3].map(|index| &fixture.validator_keys[(index + offset) % 4]);
    create_client_with_signer(fixture, signer, keys, [Duration::ZERO; 4]).0
}

#[tokio::test(start_paused = true)]
async fn a_follower_ends_once_it_has_needed_a_token_for_a_minute() {
    let (client, started_at) = (create_client(&TestConsortium::new(4, 1), true), Instant::now());
    let item = timeout(Duration::from_secs(70), client.follow(None).next()).await.unwrap();
    assert!(matches!(item, Some(Err(Error::Signer(_)))), "{item:?}");
    assert!(started_at.elapsed() >= Duration::from_secs(60));
}

#[tokio::test(start_paused = true)]
async fn evidence_is_retried_through_nine_minutes_without_validators_or_signatures() {
    let fixture = TestConsortium::new(4, 1);
    let evidence = fixture.sign_conflicting_votes(ValidatorIndex(3), Epoch(1));
    for has_valid_servers in [false, true] {
        let client = create_client(&fixture, has_valid_servers);
        let submission =
            submit_with_retries(&client.get_reader().pool.identity, &evidence, |_, _| {});
        timeout(Duration::from_secs(540), submission).await.unwrap_err();
    }
}
