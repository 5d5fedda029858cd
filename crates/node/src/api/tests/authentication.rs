//! Access tokens and connection limits, and the stream protocol as a client without the SDK sees it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use kiravale_client::{Client, Consortium, Error};
use kiravale_network::tls;
use kiravale_proto::v1::ledger_client::LedgerClient;
use kiravale_proto::v1::submit_response::Outcome;
use kiravale_proto::v1::{self, RejectionReason};
use kiravale_proto::{AUTHORIZATION_HEADER, AccessClaims};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::{
    Digest, EntryKind, Request, RequestContent, SecretKey, Signable, Timestamp, ValidatorIndex,
};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tonic::Code;
use tonic::body::Body;

use super::cluster::{Cluster, build_config, wait_for, wait_until};
use crate::api::limits::MAX_KEY_CONNECTION_COUNT;

type Stub = LedgerClient<RawChannel>;

pub struct RawChannel(http2::SendRequest<Body>);

impl tonic::codegen::Service<hyper::Request<Body>> for RawChannel {
    type Response = hyper::Response<hyper::body::Incoming>;
    type Error = hyper::Error;
    type Future = tonic::codegen::BoxFuture<Self::Response, Self::Error>;

    fn poll_ready(
        &mut self,
        context: &mut std::task::Context<'_>,
    ) -> std::task::Poll<hyper::Result<()>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: hyper::Request<Body>) -> Self::Future {
        Box::pin(self.0.send_request(request))
    }
}

async fn open_tls_stream(cluster: &Cluster) -> tokio_rustls::client::TlsStream<TcpStream> {
    let descriptor = &cluster.fixture.genesis.members[0].validator;
    let stream = TcpStream::connect(&descriptor.api_address).await.unwrap();
    let connector = TlsConnector::from(tls::build_api_client_config(descriptor.public_key));
    connector.connect(tls::get_server_name(), stream).await.unwrap()
}

pub async fn open_channel(cluster: &Cluster) -> RawChannel {
    let stream = TokioIo::new(open_tls_stream(cluster).await);
    let (sender, driver) = http2::handshake(TokioExecutor::new(), stream).await.unwrap();
    tokio::spawn(driver);
    RawChannel(sender)
}

pub async fn open_stub(cluster: &Cluster) -> Stub {
    LedgerClient::with_origin(
        open_channel(cluster).await,
        hyper::Uri::from_static("https://validator"),
    )
}

pub fn build_claims(cluster: &Cluster) -> AccessClaims {
    AccessClaims {
        validator: cluster.fixture.validator_keys[0].get_public_key(),
        caller: cluster.fixture.client_keys[0].get_public_key(),
        expires_at: Timestamp::read_system_clock().saturating_add(Duration::from_secs(600)),
    }
}

pub fn sign_token(claims: AccessClaims, key: &SecretKey, ledger_id: &Digest) -> String {
    claims.encode_header(&key.sign(&claims.get_signing_message(ledger_id)))
}

pub fn build_call<T>(message: T, token: &str) -> tonic::Request<T> {
    let mut call = tonic::Request::new(message);
    call.metadata_mut().insert(AUTHORIZATION_HEADER, token.parse().unwrap());
    call
}

/// Sends `requests` on one stream as client 0, and returns the outcomes in the order of `requests`.
async fn submit_on_stream(cluster: &Cluster, requests: Vec<Bytes>) -> Vec<Outcome> {
    let TestConsortium { client_keys, committee, .. } = &cluster.fixture;
    let token = sign_token(build_claims(cluster), &client_keys[0], committee.get_ledger_id());
    let messages = (0..).zip(requests).map(|(tag, request)| v1::SubmitRequest {
        tag,
        request,
        ..Default::default()
    });
    let call = build_call(stream::iter(messages), &token);
    let responses = open_stub(cluster).await.submit_stream(call).await.unwrap().into_inner();
    let mut responses: Vec<_> = wait_for(responses.try_collect()).await.unwrap();
    responses.sort_by_key(|response| response.tag);
    responses.into_iter().map(|response| response.outcome.unwrap()).collect()
}

#[tokio::test]
async fn an_earlier_sdk_is_told_to_upgrade() {
    let cluster = Cluster::start().await;
    let TestConsortium { client_keys, committee, .. } = &cluster.fixture;
    let token = sign_token(build_claims(&cluster), &client_keys[0], committee.get_ledger_id());
    let origin = hyper::Uri::from_static("https://kiravale");
    let mut stub = LedgerClient::with_origin(open_channel(&cluster).await, origin);
    let mut follow_call = build_call(v1::FollowRequest::default(), &token);
    follow_call.metadata_mut().insert("user-agent", "kiravale-client/0.3.0".parse().unwrap());
    let follow_error = stub.follow(follow_call).await.unwrap_err();
    let submit_error = stub.submit_stream(build_call(stream::empty(), &token)).await.unwrap_err();
    for status in [follow_error, submit_error] {
        assert!(status.code() == Code::Unauthenticated && status.message().contains("upgrade"));
    }
}

#[tokio::test]
async fn a_token_with_a_false_signature_does_not_show_whether_its_key_is_registered() {
    let cluster = Cluster::start().await;
    let (claims, signer) = (build_claims(&cluster), SecretKey::generate());
    let mut messages = Vec::new();
    for caller in [claims.caller, SecretKey::generate().get_public_key()] {
        let ledger_id = cluster.fixture.committee.get_ledger_id();
        let token = sign_token(AccessClaims { caller, ..claims }, &signer, ledger_id);
        let call = build_call(v1::FollowRequest::default(), &token);
        let status = open_stub(&cluster).await.follow(call).await.unwrap_err();
        messages.push((status.code(), status.message().to_owned()));
    }
    assert_eq!(messages[0], messages[1]);
}

#[tokio::test]
async fn only_a_current_token_of_a_registered_key_for_this_validator_is_accepted() {
    let cluster = Cluster::start().await;
    let TestConsortium { client_keys, validator_keys, committee, .. } = &cluster.fixture;
    let (claims, key, ledger_id) =
        (build_claims(&cluster), &client_keys[0], committee.get_ledger_id());
    let unknown_key = SecretKey::generate();
    let other_validator = validator_keys[1].get_public_key();
    let invalid_tokens = [
        "Bearer AAAA".to_owned(),
        sign_token(claims, &client_keys[1], ledger_id),
        sign_token(claims, key, &Digest::ZERO),
        sign_token(AccessClaims { validator: other_validator, ..claims }, key, ledger_id),
        sign_token(AccessClaims { expires_at: Timestamp(1), ..claims }, key, ledger_id),
        sign_token(AccessClaims { expires_at: Timestamp(u64::MAX), ..claims }, key, ledger_id),
        sign_token(
            AccessClaims { caller: unknown_key.get_public_key(), ..claims },
            &unknown_key,
            ledger_id,
        ),
    ];
    let (mut stub, message) = (open_stub(&cluster).await, v1::GetStatusRequest {});
    stub.get_status(build_call(message, &sign_token(claims, key, ledger_id))).await.unwrap();
    assert_eq!(stub.get_status(message).await.unwrap_err().code(), Code::Unauthenticated);
    for token in invalid_tokens {
        let status = stub.get_status(build_call(message, &token)).await.unwrap_err();
        assert_eq!(status.code(), Code::Unauthenticated, "{token}");
    }
}

#[tokio::test]
async fn server_with_another_key_is_refused() {
    let cluster = Cluster::start().await;
    let mut genesis = cluster.fixture.genesis.clone();
    genesis.members[0].validator.api_address = genesis.members[1].validator.api_address.clone();
    let key = Arc::new(cluster.fixture.client_keys[0].clone());
    let client = Client::new(Consortium::new(genesis), key, build_config()).unwrap();
    assert!(matches!(client.connect().await, Err(Error::Unavailable { .. })));
}

#[tokio::test]
async fn connection_without_a_token_is_closed() {
    let cluster = Cluster::start().await;
    let mut stream = open_tls_stream(&cluster).await;
    // The read ends only when the server closes the connection, with or without `close_notify`.
    let result = wait_for(stream.read_to_end(&mut Vec::new())).await;
    assert!(result.err().is_none_or(|error| error.kind() == std::io::ErrorKind::UnexpectedEof));
}

#[tokio::test]
async fn connections_are_limited_per_key() {
    let cluster = Cluster::start().await;
    let (fixture, mut clients) = (&cluster.fixture, Vec::new());
    let token = sign_token(
        build_claims(&cluster),
        &fixture.client_keys[0],
        fixture.committee.get_ledger_id(),
    );
    for _ in 0..MAX_KEY_CONNECTION_COUNT {
        let call = build_call(v1::FollowRequest::default(), &token);
        clients.push(open_stub(&cluster).await.follow(call).await.unwrap());
    }
    let excess_client = cluster.create_client(0);
    assert!(excess_client.connect().await.unwrap_err().to_string().contains("connections"));
    cluster.create_client(1).select_validator(ValidatorIndex(0)).get_status().await.unwrap();
    drop(clients);
    wait_for(async { while cluster.create_client(0).connect().await.is_err() {} }).await;
}

#[tokio::test]
async fn invalid_requests_get_specific_errors_and_affect_no_other_request() {
    let cluster = Cluster::start().await;
    let (fixture, content) = (&cluster.fixture, TestConsortium::build_content(1000, b"payload"));
    let (ledger_id, key) = (*fixture.committee.get_ledger_id(), &fixture.client_keys[0]);
    let sign = |ledger_id, key, content: &RequestContent| {
        Request::sign(ledger_id, key, content).unwrap().as_bytes().to_vec()
    };
    let valid = sign(ledger_id, key, &content);
    let flip_byte = |index: usize| {
        let mut bytes = valid.clone();
        bytes[index] ^= 1;
        bytes
    };
    let mut oversized = valid.clone();
    oversized[90..94].copy_from_slice(&(2 * MAX_PAYLOAD_BYTES as u32).to_le_bytes());
    oversized.resize(2 * MAX_PAYLOAD_BYTES + valid.len() - content.payload.len(), 0);
    let system_content = RequestContent { kind: EntryKind::Seal, ..content.clone() };
    let expired_content = RequestContent { expires_at: Timestamp(1), ..content.clone() };
    let unknown_key = SecretKey::generate();
    let cases = [
        (Vec::new(), RejectionReason::Malformed),
        (valid[..valid.len() - 1].to_vec(), RejectionReason::Malformed),
        (oversized, RejectionReason::Oversized),
        (sign(ledger_id, &unknown_key, &content), RejectionReason::Unauthorized),
        (sign(ledger_id, &cluster.auditor_key, &content), RejectionReason::Unauthorized),
        (sign(ledger_id, &fixture.validator_keys[0], &content), RejectionReason::Unauthorized),
        (sign(ledger_id, key, &system_content), RejectionReason::Unauthorized),
        (sign(Digest::ZERO, key, &content), RejectionReason::OtherLedger),
        (flip_byte(valid.len() - 1), RejectionReason::BadSignature),
        (flip_byte(valid.len() - 40), RejectionReason::BadSignature),
        (sign(ledger_id, key, &expired_content), RejectionReason::Expired),
    ];
    let requests = (0..).zip(&cases).flat_map(|(number, (invalid, _))| {
        [invalid.clone().into(), cluster.sign_request(number, b"valid").as_bytes().clone()]
    });
    let outcomes = submit_on_stream(&cluster, requests.collect()).await;
    assert_eq!(outcomes.len(), 2 * cases.len());
    for ((position, pair), (_, expected)) in (0..).zip(outcomes.chunks(2)).zip(cases) {
        assert!(matches!(&pair[0], Outcome::Rejected(it) if it.reason() == expected), "{pair:?}");
        assert!(matches!(&pair[1], Outcome::Committed(it) if it.position == position), "{pair:?}");
    }
}

#[tokio::test]
async fn stream_sends_a_head_once_and_no_payload() {
    let cluster = Cluster::start().await;
    cluster.is_stalled.store(true, std::sync::atomic::Ordering::Relaxed);
    let requests = (0..10).map(|number| cluster.sign_request(number, b"x").as_bytes().clone());
    let resume = async {
        wait_until(|| cluster.get_lane_request_counts()[0] == 10).await;
        cluster.is_stalled.store(false, std::sync::atomic::Ordering::Relaxed);
    };
    let (outcomes, ()) = tokio::join!(submit_on_stream(&cluster, requests.collect()), resume);
    for (index, outcome) in outcomes.iter().enumerate() {
        let Outcome::Committed(certificate) = outcome else { panic!("{outcome:?}") };
        assert!(certificate.request.is_empty());
        assert_eq!(certificate.head.is_empty(), index > 0);
    }
}

#[tokio::test]
async fn a_stream_delivers_no_entry_after_its_token_has_expired() {
    let cluster = Cluster::start().await;
    let TestConsortium { client_keys, committee, .. } = &cluster.fixture;
    let (mut stub, lifetime) = (open_stub(&cluster).await, Duration::from_secs(3));
    let expires_at = Timestamp::read_system_clock().saturating_add(lifetime);
    let claims = AccessClaims { expires_at, ..build_claims(&cluster) };
    let token = sign_token(claims, &client_keys[0], committee.get_ledger_id());
    let message = v1::FollowRequest { start_position: Some(0), ..Default::default() };
    let mut responses = stub.follow(build_call(message, &token)).await.unwrap().into_inner();
    assert!(wait_for(responses.message()).await.unwrap().is_some());
    tokio::time::sleep(lifetime + Duration::from_millis(10)).await;
    cluster.submit_records(&cluster.create_client(1), 1).await;
    assert_eq!(wait_for(responses.message()).await.unwrap(), None);
}
