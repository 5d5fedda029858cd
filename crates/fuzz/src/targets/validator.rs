//! The listeners of a real validator. Validators 1 to 3 run in this process on loopback, and the
//! targets connect to validator 1 with the key of validator 0 or of a client.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http2::{self, SendRequest};
use hyper::header::HeaderValue;
use hyper_util::rt::{TokioExecutor, TokioIo};
use kiravale_client::{Client, ClientConfig, Consortium, Record};
use kiravale_cluster::PortReservation;
use kiravale_network::Channel;
use kiravale_network::session::{self, MAX_CHUNK_BYTES};
use kiravale_network::tls::{self, Identity};
use kiravale_node::{Node, NodeConfig, init_data_directory};
use kiravale_proto::{AUTHORIZATION_HEADER, AccessClaims, v1};
use kiravale_types::encoding::encode;
use kiravale_types::{EntryKind, Genesis, Signable, Timestamp, ValidatorDescriptor};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt, WriteHalf};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::client::{METHODS, build_runtime, encode_grpc_frame};
use crate::Target;
use crate::samples::{self, CONSORTIUM, SIGNER};

const TARGET_INDEX: usize = 1;
const HELLO_BYTES: usize = 45;
/// Only bounds an input that would otherwise hang.
const TIMEOUT: Duration = Duration::from_secs(50);
/// How long an input waits for a response that a valid call may never get.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(20);

/// The input is all that a peer sends after TLS: the hello, and frames with their lengths.
pub struct PeerStreamTarget(Cluster);

/// The input is a channel code and one frame.
pub struct PeerFrameTarget {
    /// By channel code, the connection and the number of its next chunk.
    connections: Vec<(WriteHalf<TlsStream<TcpStream>>, u64)>,
    cluster: Cluster,
}

/// The input is a method index, the length of a token, that token (or none for a valid one), and
/// the body of a call.
pub struct ApiTarget {
    sender: SendRequest<Full<Bytes>>,
    cluster: Cluster,
}

/// Dropping it asserts that it still commits.
pub(super) struct Cluster {
    genesis: Genesis,
    runtime: Runtime,
    _nodes: Vec<Node>,
    _directory: TempDir,
    _ports: PortReservation,
}

impl PeerStreamTarget {
    pub fn new() -> Self {
        Self(Cluster::start())
    }
}

impl Target for PeerStreamTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let keepalive = u32::MAX.to_le_bytes().to_vec();
        let frames = [keepalive, encode(&encode(&samples::build_messages(1)[0]))].concat();
        let build_seed =
            |channel| [encode_hello(channel), encode_stream(channel, &mut 0, &frames)].concat();
        // The outgoing set has not signed this change, so the cluster stays in its set.
        let (_, mut change) =
            CONSORTIUM.change_validator_set(kiravale_types::Height(1), &[0, 1, 2, 3]);
        change.entry.timestamp.0 += 1;
        let mut later_hello = encode_hello(Channel::Bulk);
        later_hello[HELLO_BYTES - size_of::<u64>()] = 1;
        let change_seed = [later_hello, encode(&encode(&change))].concat();
        Channel::ALL.map(build_seed).into_iter().chain([change_seed]).collect()
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        self.0.run_with_timeout(async {
            let mut stream = self.0.connect_as_peer().await;
            let _ = stream.write_all(input).await;
            let _ = stream.shutdown().await;
            let mut reply = Vec::new();
            let _ = stream.read_to_end(&mut reply).await;
            reply.len() >= HELLO_BYTES
        })
    }
}

impl PeerFrameTarget {
    pub fn new() -> Self {
        let cluster = Cluster::start();
        let connections = Channel::ALL.map(|channel| (cluster.open_channel(channel), 0)).into();
        Self { connections, cluster }
    }
}

impl Target for PeerFrameTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let messages = samples::build_messages(1).into_iter();
        let messages = messages.map(|message| {
            (Channel::Control, message.encode_frame(&samples::CONSORTIUM.committee).to_vec())
        });
        let batch = samples::sign_batch(0, &[samples::sign_request(0)]).as_bytes().to_vec();
        let (ledger, _directory) = samples::create_ledger(1);
        let range = ledger.get_reader().export_range(0, 1).unwrap().unwrap();
        let (head, hash) = (range.get_head().clone(), range.get_head().votes.body.digest);
        // The requests for a range header and for a chunk, and two kinds of response.
        let bulk_frames = [
            encode(&(
                0u8,
                kiravale_network::PROTOCOL_VERSION,
                0u64,
                7u64,
                1000u32,
                hash,
                0u8,
                0u64,
                1000u64,
            )),
            encode(&(
                0u8,
                kiravale_network::PROTOCOL_VERSION,
                0u64,
                7u64,
                1000u32,
                hash,
                1u8,
                0u64,
                10u64,
            )),
            encode(&(1u8, 7u64, 0u8, range.into_header(), 0u8, head)),
            encode(&(1u8, 7u64, 2u8)),
        ];
        let frames = messages.chain([(Channel::Lane, batch)]);
        let frames = frames.chain(bulk_frames.map(|frame| (Channel::Bulk, frame)));
        frames.map(|(channel, frame)| [vec![channel as u8], frame].concat()).collect()
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let Some((&code, frame)) = input.split_first() else { return false };
        let index = usize::from(code) % Channel::ALL.len();
        let (connection, sequence) = &mut self.connections[index];
        let bytes = encode_stream(Channel::ALL[index], sequence, &encode(frame));
        let result = self.cluster.run_with_timeout(async {
            connection.write_all(&bytes).await?;
            connection.flush().await
        });
        // The validator closes a connection that stays silent.
        if result.is_err() {
            self.connections[index] = (self.cluster.open_channel(Channel::ALL[index]), 0);
        }
        true
    }
}

impl ApiTarget {
    pub fn new() -> Self {
        let cluster = Cluster::start();
        Self { sender: cluster.connect_as_client(), cluster }
    }
}

impl Target for ApiTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let request = samples::sign_request(0);
        let submission =
            v1::SubmitRequest { tag: 1, request: request.as_bytes().clone(), ..Default::default() };
        let outcome = v1::GetOutcomeRequest {
            allow_stale: true,
            recent_head: Default::default(),
            client: request.get_client().0.to_vec().into(),
            request_id: request.get_key().request_id.0.to_vec().into(),
            expires_at_ms: Some(1),
            member: Some("member-0".to_owned()),
        };
        let bodies = [
            encode_grpc_frame(&submission),
            encode_grpc_frame(&submission).repeat(2),
            encode_grpc_frame(&outcome),
            encode_grpc_frame(&v1::GetEntryRequest {
                allow_stale: true,
                position: 1,
                recent_head: vec![1; 32].into(),
            }),
            encode_grpc_frame(&v1::ReadRangeRequest {
                start_position: 1,
                max_count: 2,
                ..Default::default()
            }),
            encode_grpc_frame(&v1::FollowRequest {
                start_position: Some(1),
                filter: Some(v1::PayloadFilter {
                    kinds: vec![1, 3].into(),
                    clients: Some(vec![1; 64].into()),
                    stream_writer: Some(1),
                }),
                ..Default::default()
            }),
            encode_grpc_frame(&v1::GetStatusRequest {}),
            encode_grpc_frame(&v1::GetLatestHeadRequest::default()),
            encode_grpc_frame(&v1::GetTimelineRequest {
                query: Some(v1::get_timeline_request::Query::TradeId("LC-1".to_owned())),
                known_positions: vec![1],
                ..Default::default()
            }),
        ];
        let token = self.cluster.sign_token();
        let status_method = 6;
        let with_token =
            [&[status_method, token.len() as u8], token.as_bytes(), &bodies[6]].concat();
        let calls = (0..).zip(bodies).map(|(method, body)| [vec![method, 0], body].concat());
        calls.chain([with_token]).collect()
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let [method, token_length, remainder @ ..] = input else { return false };
        let (token, body) = remainder.split_at(remainder.len().min((*token_length).into()));
        let method = METHODS[usize::from(*method) % METHODS.len()];
        // A connection refuses every new token after a few invalid ones.
        let (mut sender, token) = match token {
            [] => (self.sender.clone(), HeaderValue::try_from(self.cluster.sign_token())),
            token => (self.cluster.connect_as_client(), HeaderValue::try_from(token)),
        };
        let Ok(token) = token else { return false };
        let call = hyper::Request::post(format!("https://validator/kiravale.v1.Ledger/{method}"))
            .header("content-type", "application/grpc")
            .header(AUTHORIZATION_HEADER, token)
            .body(Full::new(Bytes::copy_from_slice(body)));
        let exchange = async {
            let mut response = sender.send_request(call.unwrap()).await.ok()?;
            response.frame().await?.ok().filter(|frame| frame.is_data())
        };
        let response =
            self.cluster.run_with_timeout(async { timeout(RESPONSE_TIMEOUT, exchange).await });
        if self.sender.is_closed() {
            self.sender = self.cluster.connect_as_client();
        }
        !matches!(response, Ok(None))
    }
}

impl Cluster {
    pub fn start() -> Self {
        let mut genesis = CONSORTIUM.genesis.clone();
        let ports = PortReservation::reserve(2 * genesis.members.len(), None).unwrap();
        for (member, addresses) in genesis.members.iter_mut().zip(ports.get_addresses().chunks(2)) {
            member.validator.peer_address = addresses[0].to_string();
            member.validator.api_address = addresses[1].to_string();
        }
        let directory = samples::create_directory();
        let nodes = CONSORTIUM.validator_keys.iter().enumerate().skip(1).map(|(index, key)| {
            let path = directory.path().join(index.to_string());
            init_data_directory(&path, &genesis, key, &NodeConfig::default()).unwrap();
            Node::start(&path).unwrap()
        });
        let (_nodes, runtime) = (nodes.collect(), build_runtime());
        let cluster = Self { genesis, runtime, _nodes, _directory: directory, _ports: ports };
        (0..3).for_each(|_| cluster.commit_record());
        cluster
    }

    fn commit_record(&self) {
        self.run_with_timeout(async {
            let key = Arc::new(CONSORTIUM.client_keys[TARGET_INDEX].clone());
            let consortium = Consortium::new(self.genesis.clone());
            let client = Client::new(consortium, key, ClientConfig::default()).unwrap();
            client.submit(Record::new(EntryKind::LetterOfCredit, "LC-1", "MT700")).await.unwrap();
        });
    }

    fn open_channel(&self, channel: Channel) -> WriteHalf<TlsStream<TcpStream>> {
        self.run_with_timeout(async {
            let (mut reader, mut writer) = tokio::io::split(self.connect_as_peer().await);
            writer.write_all(&encode_hello(channel)).await.unwrap();
            tokio::spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
            writer
        })
    }

    async fn connect_as_peer(&self) -> TlsStream<TcpStream> {
        let identity = Identity::new(&CONSORTIUM.validator_keys[SIGNER.as_usize()]);
        let ValidatorDescriptor { public_key, peer_address, .. } = self.get_target();
        connect_tls(identity.build_peer_client_config(*public_key).into(), peer_address).await
    }

    pub fn connect_as_client(&self) -> SendRequest<Full<Bytes>> {
        let ValidatorDescriptor { public_key, api_address, .. } = self.get_target();
        self.run_with_timeout(async {
            let stream = connect_tls(tls::build_api_client_config(*public_key).into(), api_address);
            let handshake = http2::handshake(TokioExecutor::new(), TokioIo::new(stream.await));
            let (sender, connection) = handshake.await.unwrap();
            tokio::spawn(connection);
            sender
        })
    }

    pub fn sign_token(&self) -> String {
        let key = &CONSORTIUM.client_keys[0];
        let claims = AccessClaims {
            validator: self.get_target().public_key,
            caller: key.get_public_key(),
            expires_at: Timestamp::read_system_clock().saturating_add(Duration::from_secs(1800)),
        };
        let message = claims.get_signing_message(CONSORTIUM.committee.get_ledger_id());
        claims.encode_header(&key.sign(&message))
    }

    fn get_target(&self) -> &ValidatorDescriptor {
        &self.genesis.members[TARGET_INDEX].validator
    }

    pub fn run_with_timeout<T>(&self, future: impl Future<Output = T>) -> T {
        let result = self.runtime.block_on(async { timeout(TIMEOUT, future).await });
        result.unwrap_or_else(|_| panic!("the cluster did not respond within {TIMEOUT:?}"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.commit_record();
        }
    }
}

async fn connect_tls(connector: TlsConnector, address: &str) -> TlsStream<TcpStream> {
    let stream = kiravale_network::socket::connect_stream(address).await.unwrap();
    connector.connect(tls::get_server_name(), stream).await.unwrap()
}

/// Wraps `frames` in chunks from `next_sequence`, if `channel` has a session.
fn encode_stream(channel: Channel, next_sequence: &mut u64, frames: &[u8]) -> Vec<u8> {
    if channel == Channel::Bulk {
        return frames.to_vec();
    }
    let encode_chunk = |bytes| {
        let (sequence, bytes) = (*next_sequence, Bytes::copy_from_slice(bytes));
        *next_sequence += 1;
        encode(&session::Record::Chunk { sequence, bytes: bytes.into() }.encode())
    };
    frames.chunks(MAX_CHUNK_BYTES).flat_map(encode_chunk).collect()
}

fn encode_hello(channel: Channel) -> Vec<u8> {
    let versions = [kiravale_network::SYNC_PROTOCOL_VERSION, kiravale_network::PROTOCOL_VERSION];
    encode(&(versions, CONSORTIUM.committee.get_ledger_id(), channel as u8, 0u64))
}
