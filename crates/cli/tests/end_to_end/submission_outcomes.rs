//! Submissions of the Rust SDK end although validators reject them or they have expired.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use kiravale_client::{Client, ClientConfig, Consortium, Error, Record, RejectionReason, Signer};
use kiravale_types::key_file::read_key_file;
use kiravale_types::{
    EntryKind, Genesis, PublicKey, Request, RequestContent, SecretKey, Signature, Timestamp,
};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};

use crate::devnet::start_devnet;
use crate::support::{TIMEOUT, Workspace, lock_cluster_tests};

const RESPONSE_TIMEOUT: Duration = Duration::from_millis(300);

/// Each signature takes twice [`RESPONSE_TIMEOUT`].
struct SlowSigner(SecretKey);

impl Signer for SlowSigner {
    fn get_public_key(&self) -> PublicKey {
        self.0.get_public_key()
    }

    fn sign_message<'a>(&'a self, message: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>> {
        Box::pin(async {
            sleep(2 * RESPONSE_TIMEOUT).await;
            Ok(self.0.sign(message))
        })
    }
}

fn read_client_key(workspace: &Workspace, index: usize) -> SecretKey {
    read_key_file(&workspace.get_path(&format!("kiravale-devnet/keys/client-{index}.key"))).unwrap()
}

fn create_client(workspace: &Workspace, signer: impl Signer + 'static) -> Client {
    let genesis = Genesis::from_json(&workspace.read_file("kiravale-devnet/genesis.json")).unwrap();
    let config = ClientConfig { response_timeout: RESPONSE_TIMEOUT, ..ClientConfig::default() };
    Client::new(Consortium::new(genesis), Arc::new(signer), config).unwrap()
}

fn sign_request(client: &Client, key: &SecretKey, expires_at: Timestamp) -> Request {
    let Record { request_id, kind, trade_id, payload, .. } =
        Record::new(EntryKind::PaymentRelease, "LC-1", "paid");
    let content = RequestContent { request_id, expires_at, after: None, kind, trade_id, payload };
    let ledger_id = *client.get_consortium().get_committee().get_ledger_id();
    Request::sign(ledger_id, key, &content).unwrap()
}

/// Returns once no validator accepts the key of client 0.
async fn revoke_first_client(workspace: &Workspace) {
    workspace.run_command(
        "governance --genesis kiravale-devnet/genesis.json --key kiravale-devnet/keys/governance-0.key \
         revoke-client kiravale-devnet/keys/client-0.key",
    );
    let client = create_client(workspace, read_client_key(workspace, 0));
    for validator in client.get_consortium().get_committee().iter_validators() {
        let validator = client.select_validator(validator);
        let refusal = async {
            while !matches!(validator.get_head().await, Err(Error::Unauthenticated { .. })) {
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(TIMEOUT, refusal).await.unwrap();
    }
}

#[tokio::test]
async fn relayed_requests_of_a_revoked_key_end_and_block_no_other() {
    let _lock = lock_cluster_tests();
    let workspace = Workspace::new();
    let _devnet = start_devnet(&workspace, "--validators 4");
    let gateway = create_client(&workspace, read_client_key(&workspace, 1));
    let expires_at = Timestamp::read_system_clock().saturating_add(5 * TIMEOUT);
    let [recorded, unrecorded] =
        [(); 2].map(|()| sign_request(&gateway, &read_client_key(&workspace, 0), expires_at));
    let original = timeout(TIMEOUT, gateway.submit_signed(recorded.clone())).await.unwrap();
    revoke_first_client(&workspace).await;

    let (retry, rejected) = (gateway.submit_signed(recorded), gateway.submit_signed(unrecorded));
    let later = gateway.submit(Record::new(EntryKind::PaymentRelease, "LC-1", "paid"));
    let outcomes = timeout(TIMEOUT, async { tokio::join!(retry, rejected, later) });
    let (retry, rejected, later) = outcomes.await.unwrap();
    assert_eq!(retry.unwrap().entry, original.unwrap().entry);
    assert!(matches!(rejected, Err(Error::Rejected { reason: RejectionReason::Unauthorized, .. })));
    later.unwrap();
}

#[tokio::test]
async fn an_expired_request_of_a_revoked_key_ends() {
    let _lock = lock_cluster_tests();
    let workspace = Workspace::new();
    let _devnet = start_devnet(&workspace, "--validators 4");
    revoke_first_client(&workspace).await;
    let key = read_client_key(&workspace, 0);
    let client = create_client(&workspace, key.clone());
    let submission = client.submit_signed(sign_request(&client, &key, Timestamp(1)));
    let outcome = timeout(TIMEOUT, submission).await.unwrap();
    assert!(matches!(outcome, Err(Error::Unauthenticated { .. })), "{outcome:?}");
}

#[tokio::test]
async fn an_expiry_is_proven_with_a_signer_slower_than_the_response_timeout() {
    let _lock = lock_cluster_tests();
    let workspace = Workspace::new();
    let _devnet = start_devnet(&workspace, "--validators 4");
    let key = read_client_key(&workspace, 0);
    let client = create_client(&workspace, SlowSigner(key.clone()));
    // The stream to the home validator would otherwise open a connection for the look-up.
    let is_home = |process_id: &Pid| {
        let path = format!("/proc/{}/cmdline", process_id.as_raw_nonzero());
        std::fs::read_to_string(path).unwrap().contains("validator-0")
    };
    let home = workspace.find_processes().into_iter().find(is_home).unwrap();
    kill_process(home, Signal::STOP).unwrap();
    let submission = client.submit_signed(sign_request(&client, &key, Timestamp(1)));
    let outcome = timeout(TIMEOUT, submission).await;
    kill_process(home, Signal::CONT).unwrap();
    assert!(matches!(outcome, Ok(Err(Error::Expired))), "{outcome:?}");
}
