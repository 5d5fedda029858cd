//! The SDK against a server in memory that answers every call with the input.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use http_body_util::{BodyExt, Full};
use hyper::HeaderMap;
use hyper::server::conn::http2::Builder;
use hyper_util::rt::{TokioExecutor, TokioIo};
use kiravale_client::{
    Client, ClientConfig, Connector, Consortium, Error, RequestOutcome, Transport, ValidatorClient,
};
use kiravale_network::tls::Identity;
use kiravale_proto::encode_digests;
use kiravale_proto::v1::{self, lookup_response, submit_response::Outcome};
use kiravale_types::encoding::encode;
use kiravale_types::receipt::{
    ReadReceipt, SearchQuery, ServedContent, ServedEntry, ServedRange, ServedSearch,
};
use kiravale_types::{CommitCertificate, Entry, Position, ValidatorIndex};
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio_rustls::TlsAcceptor;

use crate::Target;
use crate::samples::{self, CONSORTIUM, SIGNER};

/// The methods of `kiravale.v1.Ledger`.
pub const METHODS: [&str; 9] = [
    "Submit",
    "SubmitStream",
    "GetOutcome",
    "GetEntry",
    "ReadRange",
    "Follow",
    "GetStatus",
    "GetLatestHead",
    "GetTimeline",
];
/// The entry that every call asks for.
const POSITION: Position = Position(2);
/// A submission retries without limit. This is long enough for it to act on a response.
const SUBMISSION_TIMEOUT: Duration = Duration::from_millis(10);

/// The input is an index into [`METHODS`] and the body of the response.
pub struct ResponseTarget {
    server: Arc<Server>,
    validator: ValidatorClient,
    runtime: Runtime,
}

#[derive(Default)]
struct Server(Arc<Mutex<Bytes>>);

pub fn build_runtime() -> Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

pub fn encode_grpc_frame(message: &impl prost::Message) -> Vec<u8> {
    let bytes = message.encode_to_vec();
    [&[0], &(bytes.len() as u32).to_be_bytes()[..], &bytes].concat()
}

impl ResponseTarget {
    pub fn new() -> Self {
        let (runtime, server) = (build_runtime(), Arc::<Server>::default());
        let validator = runtime.block_on(async { create_client(&server).select_validator(SIGNER) });
        let mut target = Self { server, validator, runtime };
        // From here on the client knows the head, which dates the receipts of the seeds.
        assert!(target.process_input(&target.build_seeds()[0]));
        target
    }

    /// Returns the entries that the SDK accepts.
    async fn call_method(&self, method: &str) -> Result<Vec<Entry>, Error> {
        let (validator, request) = (&self.validator, samples::sign_request(POSITION.0));
        Ok(match method {
            "Submit" => vec![validator.submit_signed(&request).await?.entry],
            "SubmitStream" => {
                let client = create_client(&self.server);
                let result =
                    tokio::time::timeout(SUBMISSION_TIMEOUT, client.submit_signed(request));
                result.await.into_iter().flatten().map(|certificate| certificate.entry).collect()
            }
            "GetOutcome" => match validator.get_outcome(request.get_key()).await? {
                RequestOutcome::Committed(certificate) => vec![certificate.entry],
                RequestOutcome::Absent(_) => Vec::new(),
            },
            "GetEntry" => {
                let certificate = validator.get_entry(POSITION).await?;
                certificate.into_iter().map(|certificate| certificate.entry).collect()
            }
            "ReadRange" => validator.read_range(POSITION, 10).await?.entries,
            "Follow" => {
                let ranges: Vec<_> = validator.follow(Some(POSITION)).collect().await;
                ranges[0].clone()?;
                ranges.into_iter().flatten().flat_map(|range| range.entries).collect()
            }
            "GetTimeline" => {
                let page = validator.get_timeline_page(request.get_trade_id(), POSITION).await?;
                page.entries.into_iter().map(|certificate| certificate.entry).collect()
            }
            "GetLatestHead" => validator.get_latest_head().await.map(|_| Vec::new())?,
            _ => validator.get_status().await.map(|_| Vec::new())?,
        })
    }
}

impl Target for ResponseTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let (ledger, _directory) = samples::create_ledger(4);
        let (reader, head) = (ledger.get_reader(), ledger.get_head().unwrap());
        let stored = reader.read_certificate(POSITION, &head).unwrap().unwrap();
        let served_head = head.clone();
        let sign_receipt = |content| {
            let (recent_head, head) = (served_head.votes.body.digest, Some(served_head.clone()));
            let key = &CONSORTIUM.validator_keys[SIGNER.as_usize()];
            let receipt = ReadReceipt { recent_head, head, content };
            let receipt = receipt.sign(CONSORTIUM.committee.get_ledger_id(), key);
            Bytes::copy_from_slice(&receipt.signature.0)
        };
        let found = ServedEntry::hash_entry(&stored.entry, stored.merkle_path.clone());
        let key = stored.entry.request.get_key();
        let member = CONSORTIUM.committee.find_member_name(&key.client).unwrap().to_owned();
        let query = SearchQuery::MemberRequest { member, request_id: key.request_id };
        let absent = ServedSearch::new_empty(query, Position(head.header.entry_count));
        let encode_certificate = |stored: &CommitCertificate| v1::Certificate {
            stream_outcome: Default::default(),
            shared_hash_count: 0,
            retry_client: Default::default(),
            position: stored.entry.position.0,
            height: stored.entry.height.0,
            timestamp_ms: stored.entry.timestamp.0,
            request: stored.entry.request.as_bytes().clone(),
            merkle_path: encode_digests(&stored.merkle_path),
            head: encode(&stored.head).into(),
        };
        let certificate = encode_certificate(&stored);
        let positions: Vec<_> = (POSITION.0..head.header.entry_count).map(Position).collect();
        let read_certificate =
            |&position| reader.read_certificate(position, &head).unwrap().unwrap();
        let trade: Vec<_> = positions.iter().map(read_certificate).collect();
        let hash_entry =
            |it: &CommitCertificate| ServedEntry::hash_entry(&it.entry, it.merkle_path.clone());
        let timeline = v1::Timeline {
            head: certificate.head.clone(),
            end_position: absent.end.0,
            positions: positions.iter().map(|position| position.0).collect(),
            entries: trade.iter().map(encode_certificate).collect(),
            reassignment_receipt: Default::default(),
            receipt_signature: sign_receipt(ServedContent::Search(ServedSearch {
                query: SearchQuery::Trade(stored.entry.request.get_trade_id().to_owned()),
                start: POSITION,
                end: absent.end,
                entries: trade.iter().map(hash_entry).collect(),
                positions,
            })),
        };
        let stored = reader.read_range(POSITION, 2, u64::MAX, &head.header).unwrap();
        let entries = stored.entries.iter().map(|entry| v1::Entry {
            height: entry.height.0,
            timestamp_ms: entry.timestamp.0,
            request: entry.request.as_bytes().clone(),
            is_payload_omitted: false,
        });
        let (head, range_proof) = (certificate.head.clone(), encode_digests(&stored.proof));
        let served = ServedRange::hash_entries(POSITION, &stored.entries, stored.proof.clone());
        let range = v1::EntryRange {
            set_changes: Vec::new(),
            head: head.clone(),
            entries: entries.collect(),
            range_proof,
            receipt_signature: sign_receipt(ServedContent::Range(served)),
        };
        let latest_head = v1::EntryRange {
            head: head.clone(),
            receipt_signature: sign_receipt(ServedContent::Head),
            ..Default::default()
        };
        let status = v1::ValidatorStatus {
            phase: v1::Phase::Voting.into(),
            sequencer: Some(1),
            seed: vec![0; 32].into(),
            last_abort: Some(v1::Abort { cause: 1, validator: 1 }),
            peers: vec![v1::PeerStatus { round_trip_ms: Some(1.0), ..Default::default() }],
            ..Default::default()
        };
        let encode_outcome = |outcome| {
            encode_grpc_frame(&v1::SubmitResponse {
                tag: 0,
                outcome: Some(outcome),
                ..Default::default()
            })
        };
        let encode_lookup = |result, content| {
            let receipt_signature = sign_receipt(content);
            encode_grpc_frame(&v1::LookupResponse { result: Some(result), receipt_signature })
        };
        let refusal = v1::Refusal { reason: 1, retry_after_ms: 1, alternatives: vec![1, 2] };
        let rejection = v1::Rejection { reason: 6, message: "expired".to_owned() };
        let committed = encode_outcome(Outcome::Committed(certificate.clone()));
        let responses = [
            (0, committed.clone()),
            (1, committed),
            (1, encode_outcome(Outcome::Refused(refusal))),
            (1, encode_outcome(Outcome::Rejected(rejection))),
            (
                2,
                encode_lookup(
                    lookup_response::Result::AbsentAtHead(head),
                    ServedContent::Search(absent),
                ),
            ),
            (
                3,
                encode_lookup(
                    lookup_response::Result::Found(certificate),
                    ServedContent::Entry(found),
                ),
            ),
            (4, encode_grpc_frame(&range)),
            (5, encode_grpc_frame(&range)),
            (6, encode_grpc_frame(&status)),
            (7, encode_grpc_frame(&latest_head)),
            (8, encode_grpc_frame(&timeline)),
        ];
        responses.map(|(method, body)| [vec![method], body].concat()).into()
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let Some((&method, body)) = input.split_first() else { return false };
        *self.server.0.lock() = Bytes::copy_from_slice(body);
        let method = METHODS[usize::from(method) % METHODS.len()];
        let Ok(entries) = self.runtime.block_on(self.call_method(method)) else { return false };
        for (position, entry) in (POSITION.0..).zip(entries) {
            let expected = (Position(position), samples::sign_request(position));
            assert_eq!((entry.position, entry.request), expected);
        }
        true
    }
}

impl Connector for Server {
    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        _address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        let identity = Identity::new(&CONSORTIUM.validator_keys[validator.as_usize()]);
        let body = self.0.clone();
        let service = hyper::service::service_fn(move |_| {
            let trailers = HeaderMap::from_iter([("grpc-status".parse().unwrap(), 0.into())]);
            let body = Full::new(body.lock().clone()).with_trailers(async { Some(Ok(trailers)) });
            async { Ok::<_, Infallible>(hyper::Response::new(body)) }
        });
        tokio::spawn(async move {
            let acceptor = TlsAcceptor::from(identity.build_api_server_config(None));
            let stream = TokioIo::new(acceptor.accept(server_stream).await.ok()?);
            Builder::new(TokioExecutor::new()).serve_connection(stream, service).await.ok()
        });
        Box::pin(async { Ok(Box::new(client_stream) as Box<dyn Transport>) })
    }
}

fn create_client(server: &Arc<Server>) -> Client {
    let config = ClientConfig { connector: server.clone(), ..ClientConfig::default() };
    let key = Arc::new(CONSORTIUM.client_keys[0].clone());
    Client::new(Consortium::new(CONSORTIUM.genesis.clone()), key, config).unwrap()
}
