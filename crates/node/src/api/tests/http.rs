//! The HTTP/JSON API over HTTP/1.1, and the standard gRPC services.

use std::time::Duration;

use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper::header::{AUTHORIZATION, HOST, RETRY_AFTER};
use hyper::{HeaderMap, Method, Response};
use hyper_util::rt::TokioIo;
use kiravale_consensus::{Phase, RefusalReason};
use kiravale_network::tls;
use kiravale_proto::{AccessClaims, v1};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{CommitCertificate, Height, RequestContent, SecretKey, Timestamp};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tonic::Code;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_types::StatusExt;

use super::authentication::{build_claims, open_channel, sign_token};
use super::cluster::{Cluster, wait_for};
use crate::common::membership::OwnMembership;

const ORIGIN: &str = "https://validator";

/// Calls validator 0, on a new connection each time.
struct HttpClient<'a> {
    cluster: &'a Cluster,
    token: Option<String>,
}

impl<'a> HttpClient<'a> {
    fn new(cluster: &'a Cluster) -> Self {
        Self::with_claims(cluster, build_claims(cluster), &cluster.fixture.client_keys[0])
    }

    fn with_claims(cluster: &'a Cluster, claims: AccessClaims, key: &SecretKey) -> Self {
        let token = sign_token(claims, key, cluster.fixture.committee.get_ledger_id());
        Self { cluster, token: Some(token) }
    }

    async fn open_stream(&self) -> TlsStream<TcpStream> {
        let descriptor = &self.cluster.fixture.genesis.members[0].validator;
        let mut config = (*tls::build_api_client_config(descriptor.public_key)).clone();
        config.alpn_protocols = vec![b"http/1.1".to_vec()];
        let stream = TcpStream::connect(&descriptor.api_address).await.unwrap();
        let connector = TlsConnector::from(std::sync::Arc::new(config));
        connector.connect(tls::get_server_name(), stream).await.unwrap()
    }

    async fn send_request(&self, method: Method, path: &str, body: String) -> Response<Incoming> {
        let stream = self.open_stream().await;
        let (mut sender, driver) = http1::handshake(TokioIo::new(stream)).await.unwrap();
        tokio::spawn(driver);
        let mut request = hyper::Request::builder().method(method).uri(path).header(HOST, "test");
        if let Some(token) = &self.token {
            request = request.header(AUTHORIZATION, token);
        }
        wait_for(sender.send_request(request.body(body).unwrap())).await.unwrap()
    }

    async fn call_json(&self, method: Method, path: &str, body: String) -> (u16, Value, HeaderMap) {
        let (parts, body) = self.send_request(method, path, body).await.into_parts();
        let body = serde_json::from_slice(&body.collect().await.unwrap().to_bytes()).unwrap();
        (parts.status.as_u16(), body, parts.headers)
    }

    async fn get_json(&self, path: &str) -> (u16, Value, HeaderMap) {
        self.call_json(Method::GET, path, String::new()).await
    }

    async fn post_json(&self, path: &str, body: Value) -> (u16, Value, HeaderMap) {
        self.call_json(Method::POST, path, body.to_string()).await
    }

    fn build_call<T>(&self, message: T) -> tonic::Request<T> {
        let mut call = tonic::Request::new(message);
        call.metadata_mut().insert("authorization", self.token.as_ref().unwrap().parse().unwrap());
        call
    }
}

#[tokio::test]
async fn submitted_request_is_certified_once_and_can_be_read() {
    let cluster = Cluster::start().await;
    let client = HttpClient::new(&cluster);
    let request = cluster.sign_request(1, b"<b>issued</b>");
    let (status_code, body, _) = client.post_json("/v1/requests", json!(request)).await;
    assert_eq!(status_code, 200, "{body}");
    let certificate: CommitCertificate = serde_json::from_value(body.clone()).unwrap();
    certificate.verify(&cluster.fixture.committee).unwrap();
    assert_eq!(certificate.entry.request, request);

    assert_eq!(client.post_json("/v1/requests", json!(request)).await.1, body);
    let key = request.get_key();
    assert_eq!(
        client.get_json(&format!("/v1/requests/{}/{}", key.client, key.request_id)).await.1,
        body
    );
    assert_eq!(client.get_json("/v1/entries/0").await.1, body);
    let range = client.get_json("/v1/entries?start_position=0&max_count=5").await.1;
    assert_eq!((&range["entries"], &range["head"]), (&json!([body["entry"]]), &body["head"]));
    let (status_code, absent, _) = client.get_json("/v1/entries/1").await;
    assert_eq!((status_code, &absent["absent_at_head"]), (404, &body["head"]));
    assert_eq!(client.get_json("/v1/status").await.1["phase"], "voting");

    let other_content = json!(cluster.sign_request(1, b"other"));
    let (status_code, conflict, _) = client.post_json("/v1/requests", other_content).await;
    assert_eq!((status_code, &conflict["conflict"]), (409, &body));
    assert_eq!(cluster.get_entry_count(), 1);
}

#[tokio::test]
async fn batch_keeps_its_order_and_is_streamed_to_a_follower() {
    let cluster = Cluster::start().await;
    let client = HttpClient::new(&cluster);
    let follow_path = "/v1/follow?start_position=0";
    let mut lines = client.send_request(Method::GET, follow_path, String::new()).await;
    let mut requests: Vec<_> = (0..50).map(|id| json!(cluster.sign_request(id, b"x"))).collect();
    requests[49]["envelope"]["trade_id"] = json!("altered");
    let outcomes = client.post_json("/v1/batches", json!(requests)).await.1;
    for (index, request) in requests[..49].iter().enumerate() {
        let entry = &outcomes[index]["committed"]["entry"];
        assert_eq!((&entry["position"], &entry["request"]), (&json!(index), request));
    }
    assert_eq!(outcomes[49]["rejected"]["reason"], "bad_signature");

    let (mut buffer, mut followed_requests) = (Vec::new(), Vec::new());
    while followed_requests.len() < 49 {
        buffer.extend(wait_for(lines.frame()).await.unwrap().unwrap().into_data().unwrap());
        while let Some(end) = buffer.iter().position(|&byte| byte == b'\n') {
            let range: Value = serde_json::from_slice(buffer.drain(..=end).as_slice()).unwrap();
            let entries = range["entries"].as_array().unwrap();
            followed_requests.extend(entries.iter().map(|entry| entry["request"].clone()));
        }
    }
    assert_eq!(followed_requests, requests[..49]);
}

#[tokio::test]
async fn a_set_change_ends_each_stream_that_did_not_ask_for_changes() {
    let cluster = Cluster::start().await;
    let client = HttpClient::new(&cluster);
    let mut stub = v1::ledger_client::LedgerClient::with_origin(
        open_channel(&cluster).await,
        ORIGIN.parse().unwrap(),
    );
    let mut lines = client.send_request(Method::GET, "/v1/follow", String::new()).await;
    wait_for(lines.frame()).await.unwrap().unwrap();
    let mut call = client.build_call(v1::FollowRequest::default());
    call.metadata_mut().insert(kiravale_proto::SET_CHANGES_HEADER, 1.into());
    let mut continuing = stub.follow(call).await.unwrap().into_inner();
    let mut ranges =
        stub.follow(client.build_call(v1::FollowRequest::default())).await.unwrap().into_inner();
    for stream in [&mut continuing, &mut ranges] {
        assert!(wait_for(stream.message()).await.unwrap().unwrap().set_changes.is_empty());
    }
    let (requests, receiver) = futures::channel::mpsc::unbounded();
    let mut outcomes = stub.submit_stream(client.build_call(receiver)).await.unwrap().into_inner();

    let committee = cluster.fixture.change_validator_set(Height(9), &[0, 1, 2, 3]).0.committee;
    let membership = OwnMembership::create_receiver(&committee, &cluster.fixture.validator_keys[0]);
    cluster.validators[0].membership.send_replace(membership.borrow().clone());
    let request = cluster.sign_request(1, b"x").as_bytes().clone();
    requests.unbounded_send(v1::SubmitRequest { request, ..Default::default() }).unwrap();

    assert_eq!(wait_for(outcomes.message()).await.unwrap_err().code(), Code::Unavailable);
    assert_eq!(wait_for(ranges.message()).await.unwrap_err().code(), Code::Unavailable);
    let rest = wait_for(lines.collect()).await.unwrap().to_bytes();
    let last_line: Value = serde_json::from_slice(&rest).unwrap();
    assert_eq!(last_line["error"], "the validator set has changed; repeat the call");
    assert_eq!(wait_for(continuing.message()).await.unwrap().unwrap().set_changes.len(), 1);
}

#[tokio::test]
async fn follower_gets_only_the_payloads_that_match_its_filter() {
    let cluster = Cluster::start().await;
    let client = HttpClient::new(&cluster);
    let request = json!(cluster.sign_request(1, b"x"));
    client.post_json("/v1/requests", request.clone()).await;
    let other_client = cluster.fixture.client_keys[1].get_public_key();
    for (filter, is_match) in [
        ("kinds=payment_release,letter_of_credit".to_owned(), true),
        ("kinds=payment_release".to_owned(), false),
        (format!("clients={}", cluster.fixture.client_keys[0].get_public_key()), true),
        (format!("kinds=letter_of_credit&clients={other_client}"), false),
    ] {
        let path = format!("/v1/follow?start_position=0&{filter}");
        let mut lines = client.send_request(Method::GET, &path, String::new()).await;
        let mut line = Vec::new();
        while !line.ends_with(b"\n") {
            line.extend(wait_for(lines.frame()).await.unwrap().unwrap().into_data().unwrap());
        }
        let served = &serde_json::from_slice::<Value>(&line).unwrap()["entries"][0]["request"];
        assert_eq!(served["envelope"], request["envelope"]);
        assert_eq!(served.get("payload_base64").is_some(), is_match, "{filter}");
    }
}

#[tokio::test]
async fn refusals_carry_retry_hints() {
    let cluster = Cluster::start().await;
    let client = HttpClient::new(&cluster);
    let request = json!(cluster.sign_request(1, b"x"));
    for (refusal, expected_code, expected_reason, expected_seconds) in [
        (RefusalReason::WindowFull, 429, "overloaded", "1"),
        (RefusalReason::NoQuorum, 503, "no_quorum", "2"),
    ] {
        cluster.validators[0].update_status(|status| status.refusal = Some(refusal));
        let (status_code, body, headers) = client.post_json("/v1/requests", request.clone()).await;
        assert_eq!(
            (status_code, &body["refused"]["reason"]),
            (expected_code, &json!(expected_reason))
        );
        assert_eq!(headers[RETRY_AFTER], expected_seconds);
    }

    cluster.validators[0].update_status(|status| status.phase = Phase::Starting);
    for path in ["/v1/entries/0", "/v1/follow"] {
        let (status_code, _, headers) = client.get_json(path).await;
        assert_eq!((status_code, headers[RETRY_AFTER].to_str().unwrap()), (503, "2"));
    }
    let mut stub = v1::ledger_client::LedgerClient::with_origin(
        open_channel(&cluster).await,
        ORIGIN.parse().unwrap(),
    );
    let status =
        stub.get_entry(client.build_call(v1::GetEntryRequest::default())).await.unwrap_err();
    assert_eq!(status.get_details_retry_info().unwrap().retry_delay, Some(Duration::from_secs(2)));
}

#[tokio::test]
async fn a_link_is_rejected_unless_its_request_is_recorded() {
    let cluster = Cluster::start().await;
    let (client, first) = (HttpClient::new(&cluster), cluster.sign_request(1, b"x"));
    assert_eq!(client.post_json("/v1/requests", json!(first)).await.0, 200);
    let after = Some(first.compute_link());
    let content = RequestContent { after, ..TestConsortium::build_content(2, b"x") };
    let linked = json!(cluster.fixture.sign_request(0, &content));
    let (status_code, body, _) = client.post_json("/v1/requests", linked.clone()).await;
    assert_eq!(status_code, 422, "{body}");
    assert!(body["rejected"]["message"].as_str().unwrap().contains("predecessor's request_id"));
    for request in [json!(cluster.sign_request(2, b"x")), linked] {
        assert_eq!(client.post_json("/v1/requests", request).await.0, 200);
    }
}

#[tokio::test]
async fn invalid_input_gets_an_error_that_names_the_cause() {
    let cluster = Cluster::start().await;
    let client = HttpClient::new(&cluster);
    let request = json!(cluster.sign_request(1, b"x"));
    let long_batch = json!(vec![&request; 257]).to_string();
    for (method, path, body, expected_code, expected_text) in [
        (Method::POST, "/v1/requests", "{}".to_owned(), 400, "missing field `envelope`"),
        (Method::POST, "/v1/batches", "[".repeat(100_000), 400, "invalid body"),
        (Method::POST, "/v1/requests", " ".repeat((1 << 20) + 1), 413, "length limit"),
        (Method::POST, "/v1/batches", long_batch, 413, "at most 256"),
        (Method::GET, "/v1/entries/-1", String::new(), 400, "-1"),
        (Method::GET, "/v1/requests/00/1", String::new(), 400, "Invalid"),
        (Method::GET, "/v1/follow?start=1", String::new(), 400, "unknown field `start`"),
        (Method::GET, "/v1/requests", String::new(), 405, "no such method"),
        (Method::GET, "/v2/status", String::new(), 404, "no such path"),
    ] {
        let (status_code, body, _) = client.call_json(method, path, body).await;
        assert_eq!(status_code, expected_code, "{path}: {body}");
        assert!(body["error"].as_str().unwrap().contains(expected_text), "{path}: {body}");
    }
    let claims =
        AccessClaims { caller: cluster.auditor_key.get_public_key(), ..build_claims(&cluster) };
    let auditor = HttpClient::with_claims(&cluster, claims, &cluster.auditor_key);
    assert_eq!(auditor.post_json("/v1/requests", request).await.0, 403);
}

#[tokio::test]
async fn every_documented_path_refuses_an_invalid_token() {
    let cluster = Cluster::start().await;
    let anonymous = HttpClient { cluster: &cluster, token: None };
    let response = anonymous.send_request(Method::GET, "/openapi.yaml", String::new()).await;
    let document = response.collect().await.unwrap().to_bytes();
    let lines = str::from_utf8(&document).unwrap().lines();
    let paths = lines.filter_map(|line| line.strip_prefix("  /")?.strip_suffix(':'));
    let paths: Vec<_> = paths.map(|path| format!("/{}", path.replace(['{', '}'], ""))).collect();
    assert!(paths.len() >= 7, "{paths:?}");

    let (valid, key) = (build_claims(&cluster), &cluster.fixture.client_keys[0]);
    let other_validator = cluster.fixture.validator_keys[1].get_public_key();
    let unknown_key = SecretKey::from_seed([99; 32]);
    let build_client = |claims, key| HttpClient::with_claims(&cluster, claims, key);
    let clients = [
        anonymous,
        build_client(AccessClaims { expires_at: Timestamp(1), ..valid }, key),
        build_client(AccessClaims { validator: other_validator, ..valid }, key),
        build_client(AccessClaims { caller: unknown_key.get_public_key(), ..valid }, &unknown_key),
    ];
    for path in &paths {
        for (client, method) in
            clients.iter().flat_map(|it| [(it, Method::GET), (it, Method::POST)])
        {
            assert_eq!(client.call_json(method, path, String::new()).await.0, 401, "{path}");
        }
        let response =
            HttpClient::new(&cluster).call_json(Method::DELETE, path, String::new()).await;
        assert_eq!(response.0, 405, "{path} has no route");
    }
}

#[tokio::test]
async fn health_needs_no_token_and_follows_readiness() {
    let cluster = Cluster::start().await;
    let mut health =
        HealthClient::with_origin(open_channel(&cluster).await, ORIGIN.parse().unwrap());
    let build_request = |service: &str| HealthCheckRequest { service: service.to_owned() };
    let response = health.check(build_request("kiravale.v1.Ledger")).await.unwrap();
    assert_eq!(response.get_ref().status(), ServingStatus::Serving);
    assert_eq!(health.check(build_request("other")).await.unwrap_err().code(), Code::NotFound);
    let oversized = build_request(&"x".repeat(2000));
    assert_eq!(health.check(oversized).await.unwrap_err().code(), Code::OutOfRange);

    let call = HttpClient::new(&cluster).build_call(build_request(""));
    let mut changes = health.watch(call).await.unwrap().into_inner();
    assert_eq!(wait_for(changes.next()).await.unwrap().unwrap().status(), ServingStatus::Serving);
    cluster.validators[0].update_status(|status| status.refusal = Some(RefusalReason::NoQuorum));
    assert_eq!(
        wait_for(changes.next()).await.unwrap().unwrap().status(),
        ServingStatus::NotServing
    );
}

#[tokio::test]
async fn reflection_lists_the_services_to_a_registered_key() {
    let cluster = Cluster::start().await;
    let mut reflection =
        ServerReflectionClient::with_origin(open_channel(&cluster).await, ORIGIN.parse().unwrap());
    let message_request = Some(MessageRequest::ListServices(String::new()));
    let requests = stream::iter([ServerReflectionRequest { host: String::new(), message_request }]);
    let status = reflection.server_reflection_info(requests.clone()).await.unwrap_err();
    assert_eq!(status.code(), Code::Unauthenticated);
    let call = HttpClient::new(&cluster).build_call(requests);
    let mut responses = reflection.server_reflection_info(call).await.unwrap().into_inner();
    let services = format!("{:?}", responses.message().await.unwrap());
    assert!(services.contains("kiravale.v1.Ledger") && services.contains("grpc.health.v1.Health"));
}

#[tokio::test]
async fn an_absence_and_a_timeline_need_a_quorum_or_allow_stale() {
    let cluster = Cluster::start().await;
    let (client, key) = (HttpClient::new(&cluster), cluster.sign_request(1, b"").get_key());
    cluster.validators[0].update_status(|status| status.refusal = Some(RefusalReason::NoQuorum));
    for (path, stale_status) in [
        ("/v1/entries/0?version=1", 404),
        (&format!("/v1/requests/{}/{}?version=1", key.client, key.request_id), 404),
        ("/v1/entries?start_position=0&max_count=1", 200),
        ("/v1/timeline?trade_id=LC-1", 200),
        (&format!("/v1/member-proofs/{}?", cluster.auditor_key.get_public_key()), 200),
    ] {
        let (status, _, headers) = client.get_json(path).await;
        assert!(status == 503 && headers.contains_key(RETRY_AFTER), "{path}: {status}");
        assert_eq!(client.get_json(&format!("{path}&allow_stale=true")).await.0, stale_status);
    }
}

/// The upload outlasts the time that a connection has for its first valid token.
#[tokio::test]
async fn a_client_that_reads_only_after_its_upload_gets_the_error_status() {
    let cluster = Cluster::start().await;
    let (client, chunk) = (HttpClient::new(&cluster), [b' '; 256 << 10]);
    let token = client.token.as_deref().unwrap();
    let cases = [
        ("requests", "Bearer AAAA", 401),
        ("absent", token, 404),
        ("status", token, 405),
        ("requests", token, 413),
    ];
    let uploads = cases.map(async |(path, token, expected_status)| {
        let (mut stream, length) = (client.open_stream().await, 8 * chunk.len());
        let head = format!(
            "POST /v1/{path} HTTP/1.1\r\nhost: test\r\nauthorization: {token}\r\n\
             connection: close\r\ncontent-length: {length}\r\n\r\n"
        );
        stream.write_all(head.as_bytes()).await.unwrap();
        for _ in 0..8 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            stream.write_all(&chunk).await.unwrap();
            stream.flush().await.unwrap();
        }
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with(&format!("HTTP/1.1 {expected_status}")), "{response}");
    });
    wait_for(futures::future::join_all(uploads)).await;
}
