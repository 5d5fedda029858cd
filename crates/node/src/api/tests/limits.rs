//! Callers that stall their uploads, leave responses unread or hold connections open.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::{Request, Response, StatusCode};
use kiravale_flow::Read;
use kiravale_proto::AUTHORIZATION_HEADER;
use kiravale_proto::v1::{self, submit_response::Outcome};
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::{Role, ValidatorIndex};
use tokio::net::TcpStream;
use tonic::body::Body;
use tonic::codegen::Service;

use super::authentication::{build_call, build_claims, open_channel, open_stub, sign_token};
use super::cluster::{Cluster, build_config, wait_for, wait_until};
use crate::api::authentication::Caller;
use crate::api::limits::{
    Call, ConnectionTable, IDLE_TIMEOUT, MAX_KEY_BYTES, MAX_UNAUTHENTICATED_COUNT, STALL_TIMEOUT,
};
use crate::api::session::{self, Session};

const UPLOAD_BYTES: usize = 1_000_000;

fn build_token(cluster: &Cluster) -> String {
    let fixture = &cluster.fixture;
    sign_token(build_claims(cluster), &fixture.client_keys[0], fixture.committee.get_ledger_id())
}

fn start_request(cluster: &Cluster, path: &str) -> hyper::http::request::Builder {
    let builder = Request::builder().uri(format!("https://validator{path}"));
    builder.header(AUTHORIZATION_HEADER, build_token(cluster))
}

pub fn open_session(cluster: &Cluster) -> Session {
    let (key, role) = (
        cluster.fixture.client_keys[0].get_public_key(),
        Role::Client { member: ValidatorIndex(0) },
    );
    Session::new(
        cluster.validators[0].api.0.clone(),
        Caller { key, role, member: Some(kiravale_types::MemberId(0)), deadline: Instant::now() },
    )
}

fn is_refused(response: &Response<Incoming>) -> bool {
    let grpc_code = tonic::Status::from_header_map(response.headers()).map(|it| it.code());
    response.status() == StatusCode::TOO_MANY_REQUESTS
        || grpc_code == Some(tonic::Code::ResourceExhausted)
}

/// Advances Tokio's clock in steps, between which the connections answer their pings.
async fn skip_time(duration: Duration) {
    tokio::time::pause();
    for _ in 0..duration.as_secs() + 2 {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    tokio::time::resume();
}

#[tokio::test]
async fn stalled_uploads_are_limited_per_key_and_time_out() {
    let cluster = Cluster::start().await;
    let grpc_start = Bytes::from([&[0][..], &(UPLOAD_BYTES as u32).to_be_bytes(), b"x"].concat());
    for is_grpc in [true, false] {
        let mut calls = FuturesUnordered::new();
        for _ in 0..4 {
            let mut channel = open_channel(&cluster).await;
            for _ in 0..50 {
                let request = match is_grpc {
                    true => start_request(&cluster, "/kiravale.v1.Ledger/Submit")
                        .header("content-type", "application/grpc"),
                    false => start_request(&cluster, "/v1/batches")
                        .header("content-length", UPLOAD_BYTES),
                };
                let frames = stream::iter([Ok::<_, Infallible>(Frame::data(grpc_start.clone()))]);
                let body = Body::new(StreamBody::new(frames.chain(stream::pending())));
                calls.push(channel.call(request.method("POST").body(body).unwrap()));
            }
        }
        while calls.len() > MAX_KEY_BYTES / UPLOAD_BYTES {
            let response = wait_for(calls.next()).await.unwrap().unwrap();
            assert!(is_refused(&response), "{response:?}");
        }
        cluster.create_client(1).select_validator(ValidatorIndex(0)).get_status().await.unwrap();
        skip_time(STALL_TIMEOUT).await;
        let results: Vec<_> = wait_for(calls.collect()).await;
        assert!(results.iter().filter(|result| result.is_err()).count() >= 60);
    }
    cluster.create_client(0).connect().await.unwrap();
}

#[tokio::test]
async fn unread_followers_are_limited_per_key_and_time_out() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client_without_timeout(1);
    let record = || kiravale_client::Record {
        payload: vec![7; 250_000].into(),
        ..super::cluster::build_record(0)
    };
    wait_for(futures::future::try_join_all((0..32).map(|_| client.submit(record()))))
        .await
        .unwrap();
    let build_request =
        || start_request(&cluster, "/v1/follow?start_position=0").body(Body::empty()).unwrap();

    let unread = open_channel(&cluster).await.call(build_request()).await.unwrap();
    let (mut channel, mut responses) = (open_channel(&cluster).await, Vec::new());
    while let Ok(response) = wait_for(channel.call(build_request())).await
        && !is_refused(&response)
    {
        responses.push(response);
        assert!(responses.len() < MAX_KEY_BYTES >> 20);
    }
    assert!(responses.len() >= 16, "{} followers", responses.len());
    skip_time(STALL_TIMEOUT).await;
    assert!(wait_for(unread.into_body().collect()).await.is_err());
    cluster.create_client(0).connect().await.unwrap();
}

#[tokio::test]
async fn filters_of_open_followers_count_toward_the_limit_of_their_key() {
    let cluster = Cluster::start().await;
    let token = build_token(&cluster);
    let numbers = 0..kiravale_proto::MAX_FILTER_CLIENT_COUNT as u64 * 4;
    let clients = Bytes::from_iter(numbers.flat_map(u64::to_be_bytes));
    let max_count = MAX_KEY_BYTES / clients.len();
    let filter = Some(v1::PayloadFilter { clients: Some(clients), ..Default::default() });
    let request = v1::FollowRequest { filter, ..Default::default() };
    let (mut stubs, mut streams) =
        ([open_stub(&cluster).await, open_stub(&cluster).await], Vec::new());
    let refusal = loop {
        match wait_for(stubs[streams.len() % 2].follow(build_call(request.clone(), &token))).await {
            Ok(stream) => streams.push(stream),
            Err(status) => break status,
        }
        assert!(streams.len() <= max_count, "{} filters are retained", streams.len());
    };
    assert_eq!(refusal.code(), tonic::Code::ResourceExhausted, "{refusal}");
    assert!(streams.len() > max_count * 9 / 10, "{} followers", streams.len());
}

#[tokio::test]
async fn unread_decisions_count_toward_the_limit_of_their_connection() {
    let cluster = Cluster::start().await;
    let request = cluster.sign_request(0, &[1; MAX_PAYLOAD_BYTES]);
    let client = cluster.create_client_without_timeout(0);
    wait_for(client.submit_signed(request.clone())).await.unwrap();
    let registration = Arc::<ConnectionTable>::default().add_connection([127, 0, 0, 1].into());
    let mut session = open_session(&cluster);
    let call = Call::open_anonymous(registration.0.clone(), None);
    session.charge_decisions(Arc::downgrade(&call));
    while session.has_capacity() {
        session.submit_request(0, request.as_bytes().clone());
    }
    wait_for(registration.0.wait_until_closed()).await;
}

#[tokio::test]
async fn idle_connection_is_closed_and_idle_submission_stream_is_not() {
    let cluster = Cluster::start().await;
    let token = build_token(&cluster);
    let mut idle_stub = open_stub(&cluster).await;
    idle_stub.get_status(build_call(v1::GetStatusRequest {}, &token)).await.unwrap();
    let (sender, requests) = futures::channel::mpsc::unbounded();
    let call = open_stub(&cluster).await.submit_stream(build_call(requests, &token)).await;
    let mut responses = call.unwrap().into_inner();
    for tag in 0..2 {
        skip_time(IDLE_TIMEOUT).await;
        let request = cluster.sign_request(tag.into(), b"record").as_bytes().clone();
        sender.unbounded_send(v1::SubmitRequest { tag, request, ..Default::default() }).unwrap();
        let outcome = wait_for(responses.next()).await.unwrap().unwrap().outcome;
        assert!(matches!(outcome, Some(Outcome::Committed(_))), "{outcome:?}");
    }
    assert!(idle_stub.get_status(build_call(v1::GetStatusRequest {}, &token)).await.is_err());
}

#[tokio::test]
async fn uploads_beyond_the_rate_wait_at_a_client_without_credit_and_delay_none_with_it() {
    const DOCUMENT_COUNT: usize = 16;
    let cluster = Cluster::start().await;
    let (token, taken_count) = (build_token(&cluster), Arc::new(AtomicUsize::new(0)));
    let (sender, requests) = futures::channel::mpsc::unbounded();
    let counter = taken_count.clone();
    let requests = requests.inspect(move |_| _ = counter.fetch_add(1, Ordering::Relaxed));
    let mut stub = open_stub(&cluster).await;
    let responses = stub.submit_stream(build_call(requests, &token)).await.unwrap().into_inner();

    // The first upload takes the rate of 80 s, and the second starts the throttling.
    let uploads = &cluster.validators[0].api.0.uploads;
    let _permits = [3_000_000_000, 1]
        .map(|it| uploads.request_permit(kiravale_types::MemberId(1), Read::Start(it)));
    wait_until(|| *uploads.watch_throttling().borrow()).await;
    stub.get_status(build_call(v1::GetStatusRequest {}, &token)).await.unwrap();
    let sign_document = |number: u64| cluster.sign_request(number.into(), &[1; MAX_PAYLOAD_BYTES]);
    for tag in 0..DOCUMENT_COUNT as u64 {
        let request = sign_document(tag).as_bytes().clone();
        sender.unbounded_send(v1::SubmitRequest { tag, request, ..Default::default() }).unwrap();
    }
    let client = cluster.create_client_without_timeout(0);
    wait_for(client.submit_signed(sign_document(u64::MAX))).await.unwrap();
    assert_eq!(cluster.get_entry_count(), 1);
    assert!(taken_count.load(Ordering::Relaxed) <= 3, "{taken_count:?} documents left the client");

    skip_time(Duration::from_secs(80)).await;
    let responses: Vec<_> = wait_for(responses.take(DOCUMENT_COUNT).collect()).await;
    assert!(responses.into_iter().all(|it| it.unwrap().outcome.is_some()));
    wait_until(|| !*uploads.watch_throttling().borrow()).await;
}

#[tokio::test]
async fn validator_is_served_while_idle_connections_hold_every_slot() {
    crate::raise_open_file_limit();
    let cluster = Cluster::start().await;
    let address = &cluster.fixture.genesis.members[0].validator.api_address;
    let mut streams = Vec::new();
    for _ in 0..MAX_UNAUTHENTICATED_COUNT + 100 {
        streams.push(TcpStream::connect(address).await.unwrap());
    }
    let peer = cluster.create_configured_client(&cluster.fixture.validator_keys[1], build_config());
    peer.select_validator(ValidatorIndex(0)).get_status().await.unwrap();
    assert!(streams.last().unwrap().readable().now_or_never().is_none(), "it waited for a timeout");
    wait_for(streams[0].readable()).await.unwrap();
}

#[tokio::test]
async fn lookups_and_conflicts_of_a_document_are_paced_by_the_read_budget() {
    const REPLY_COUNT: u32 = 400;
    let cluster = Cluster::start().await;
    let document = cluster.sign_request(0, &[1; MAX_PAYLOAD_BYTES]);
    let client = cluster.create_client_without_timeout(0);
    wait_for(client.submit_signed(document.clone())).await.unwrap();
    let (mut session, handlers) = (open_session(&cluster), &cluster.validators[0].api.0);
    let bytes_per_s = f64::from(handlers.context.read_limits.total_mbit_s) * 125_000.0;
    let min_duration =
        Duration::from_secs_f64(MAX_PAYLOAD_BYTES as f64 / bytes_per_s) * REPLY_COUNT / 2;
    // A paused clock advances only while every task waits.
    tokio::time::pause();
    let start = tokio::time::Instant::now();
    for _ in 0..REPLY_COUNT {
        session.look_up_request(0, &document.get_key(), document.get_signature());
        assert!(matches!(session.receive_outcome().await.1, session::Outcome::Recorded { .. }));
    }
    assert!(start.elapsed() > min_duration, "{:?}", start.elapsed());

    let (start, conflict) = (tokio::time::Instant::now(), cluster.sign_request(0, b"other"));
    for _ in 0..REPLY_COUNT {
        let mut session = open_session(&cluster);
        session.submit_request(0, conflict.as_bytes().clone());
        let notice = session.receive_notice().await;
        session.build_outcome(notice).await;
        tokio::task::yield_now().await;
    }
    assert!(start.elapsed() > min_duration, "{:?}", start.elapsed());
}

#[tokio::test]
async fn pending_copies_of_one_id_are_limited() {
    let cluster = Cluster::start().await;
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let (mut session, request) = (open_session(&cluster), cluster.sign_request(0, b"record"));
    (0..100).for_each(|tag| session.submit_request(tag, request.as_bytes().clone()));
    for _ in 64..100 {
        let (_, outcome) = wait_for(session.receive_outcome()).await;
        assert!(matches!(
            outcome,
            session::Outcome::Refused { cause: session::RefusalCause::Overloaded, .. }
        ));
    }
}

#[tokio::test]
async fn follower_of_an_idle_ledger_ends_when_its_token_expires() {
    let cluster = Cluster::start().await;
    let (fixture, mut claims) = (&cluster.fixture, build_claims(&cluster));
    claims.expires_at =
        kiravale_types::Timestamp::read_system_clock().saturating_add(STALL_TIMEOUT);
    let token = sign_token(claims, &fixture.client_keys[0], fixture.committee.get_ledger_id());
    let call =
        open_stub(&cluster).await.follow(build_call(v1::FollowRequest::default(), &token)).await;
    let mut ranges = call.unwrap().into_inner();
    wait_for(ranges.next()).await.unwrap().unwrap();
    skip_time(STALL_TIMEOUT).await;
    assert!(wait_for(ranges.next()).await.is_none());
}

#[tokio::test]
async fn outcome_reads_of_one_member_count_against_the_total() {
    const READ_COUNT: u32 = 200;
    let cluster = Cluster::start().await;
    let document = cluster.sign_request(0, &[1; MAX_PAYLOAD_BYTES]);
    wait_for(cluster.create_client_without_timeout(0).submit_signed(document.clone()))
        .await
        .unwrap();
    let (handlers, fixture) = (&cluster.validators[0].api.0, &cluster.fixture);
    let read_outcomes = async |key: &kiravale_types::SecretKey| {
        let key = key.get_public_key();
        let caller = Caller {
            key,
            role: handlers.authority.get_role(&key).unwrap(),
            member: handlers.find_member(&key).and_then(|it| fixture.committee.find_member_id(&it)),
            deadline: Instant::now(),
        };
        let call = crate::api::reads::ReadCall {
            allow_stale: true,
            caller,
            recent_head: kiravale_types::Digest::ZERO,
        };
        for _ in 0..READ_COUNT {
            handlers.get_outcome(call, document.get_key(), None, None).await.unwrap();
        }
    };
    let start = Instant::now();
    tokio::join!(read_outcomes(&fixture.client_keys[0]), read_outcomes(&fixture.validator_keys[0]));
    let mbit_s = f64::from(2 * READ_COUNT) * MAX_PAYLOAD_BYTES as f64
        / 125_000.0
        / start.elapsed().as_secs_f64();
    // The budget starts with a burst of 250 ms.
    assert!(
        mbit_s < 1.25 * f64::from(handlers.context.read_limits.total_mbit_s),
        "{mbit_s} Mbit/s"
    );
}

#[tokio::test]
async fn starting_validator_rejects_no_request_of_an_unknown_key() {
    let cluster = Cluster::start().await;
    cluster.validators[0]
        .update_status(|status| status.phase = kiravale_consensus::Phase::Starting);
    let content = kiravale_types::fixtures::TestConsortium::build_content(0, b"record");
    let (ledger_id, key) =
        (*cluster.consortium.get_ledger_id(), kiravale_types::SecretKey::generate());
    let request = kiravale_types::Request::sign(ledger_id, &key, &content).unwrap();
    let mut session = open_session(&cluster);
    session.submit_request(0, request.as_bytes().clone());
    assert!(matches!(
        wait_for(session.receive_outcome()).await.1,
        session::Outcome::Refused { .. }
    ));
}

#[tokio::test]
async fn certificate_of_a_new_record_does_not_wait_for_the_debt_of_its_member() {
    assert_reply_passes_debt(1).await;
}

#[tokio::test]
async fn certificate_of_an_exact_retry_does_not_wait_for_the_debt_of_its_member() {
    assert_reply_passes_debt(2).await;
}

async fn assert_reply_passes_debt(submission_count: usize) {
    let cluster = Cluster::start().await;
    let document = cluster.sign_request(0, &[1; MAX_PAYLOAD_BYTES]);
    let [mut session, mut debtor] = [(); 2].map(|()| open_session(&cluster));
    for _ in 1..submission_count {
        session.submit_request(0, document.as_bytes().clone());
        wait_for(session.receive_outcome()).await;
    }
    session.submit_request(0, document.as_bytes().clone());
    let notice = wait_for(session.receive_notice()).await;
    tokio::time::pause();
    let look_up_document = |session: &mut Session| {
        session.look_up_request(0, &document.get_key(), document.get_signature());
        tokio::task::unconstrained(session.receive_outcome()).now_or_never()
    };
    assert!((0..1000).any(|_| look_up_document(&mut debtor).is_none()));
    assert!(session.build_outcome(notice).now_or_never().is_some(), "the reply waits for the debt");
}

#[tokio::test]
async fn a_retry_passes_the_waiting_lookups_of_its_stream() {
    const RETRY_TAG: u64 = 1;
    let cluster = Cluster::start().await;
    let document = cluster.sign_request(0, &[1; MAX_PAYLOAD_BYTES]);
    let mut session = open_session(&cluster);
    session.submit_request(0, document.as_bytes().clone());
    wait_for(session.receive_outcome()).await;
    tokio::time::pause();
    let poll_tag = |session: &mut Session| {
        Some(tokio::task::unconstrained(session.receive_outcome()).now_or_never()?.0)
    };
    assert!((0..1000).any(|_| {
        session.look_up_request(0, &document.get_key(), document.get_signature());
        poll_tag(&mut session).is_none()
    }));
    session.submit_request(RETRY_TAG, document.as_bytes().clone());
    assert_eq!(poll_tag(&mut session), Some(RETRY_TAG));
    tokio::time::resume();
    let outcome = wait_for(session.receive_outcome()).await;
    assert!(matches!(outcome, (0, session::Outcome::Recorded { .. })) && session.is_idle());
}

#[tokio::test]
async fn unread_followers_of_a_client_block_none_of_its_calls() {
    let cluster = Cluster::start().await;
    let (client, writer) =
        (cluster.create_client_without_timeout(0), cluster.create_client_without_timeout(1));
    let start = cluster.submit_records(&writer, 1).await[0].entry.position;
    let mut followers = Vec::from_iter((0..20).map(|_| client.follow(Some(start))));
    for follower in &mut followers {
        wait_for(follower.next()).await.unwrap().unwrap();
    }
    for _ in 0..60 {
        let record = super::cluster::build_record(0);
        let record = kiravale_client::Record { payload: vec![7; 200_000].into(), ..record };
        wait_for(writer.submit(record)).await.unwrap();
    }
    // No event shows that the followers have filled their windows.
    let home = client.select_validator(ValidatorIndex(0));
    // It ends long before `STALL_TIMEOUT`, at which the validator closes the connection.
    for _ in 0..50 {
        let result = tokio::time::timeout(Duration::from_secs(5), home.get_head()).await;
        assert!(matches!(result, Ok(Ok(_))), "L14: {result:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
