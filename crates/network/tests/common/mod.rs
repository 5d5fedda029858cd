//! Transports on loopback, and a peer that speaks the wire protocol by hand.

#![allow(dead_code, reason = "each test binary uses a subset")]

use std::io;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kiravale_network::session::{MAX_CHUNK_BYTES, Record};
use kiravale_network::tls::{self, Identity};
use kiravale_network::{
    Channel, FrameHandler, Membership, PROTOCOL_VERSION, Peer, Transport, socket,
};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{Committee, Digest, MemberId, SecretKey};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

pub const FIRST: MemberId = MemberId(0);
pub const SECOND: MemberId = MemberId(1);
pub const THIRD: MemberId = MemberId(2);
pub const VERSIONS: [u16; 2] = [PROTOCOL_VERSION; 2];
pub const HELLO_BYTES: usize = 45;

/// Validators with bound ports, none of them started.
pub struct Cluster {
    pub consortium: TestConsortium,
    pub uplink_mbit_s: NonZeroU32,
    listeners: Vec<std::net::TcpListener>,
}

pub struct Node {
    pub transport: Transport,
    /// By peer. Each has capacity 1, so a test that does not receive applies backpressure.
    frames: Vec<mpsc::Receiver<(Channel, Vec<Bytes>)>>,
    pub connections: mpsc::UnboundedReceiver<(MemberId, Channel)>,
    task: JoinHandle<()>,
}

struct Recorder {
    frames: Vec<mpsc::Sender<(Channel, Vec<Bytes>)>>,
    connections: mpsc::UnboundedSender<(MemberId, Channel)>,
}

impl Cluster {
    pub fn new(validator_count: usize) -> Self {
        let mut consortium = TestConsortium::new(validator_count, 0);
        let listeners = consortium.genesis.members.iter_mut().map(|member| {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            listener.set_nonblocking(true).unwrap();
            member.validator.peer_address = listener.local_addr().unwrap().to_string();
            listener
        });
        let listeners = listeners.collect();
        consortium.committee = Arc::new(Committee::new(&consortium.genesis));
        Self { listeners, consortium, uplink_mbit_s: NonZeroU32::MAX }
    }

    pub fn get_ledger_id(&self) -> Digest {
        *self.consortium.committee.get_ledger_id()
    }

    pub fn get_key(&self, index: MemberId) -> &SecretKey {
        &self.consortium.validator_keys[index.as_usize()]
    }

    pub fn get_address(&self, index: MemberId) -> &str {
        &self.consortium.genesis.members[index.as_usize()].validator.peer_address
    }

    pub fn get_listener(&self, index: MemberId) -> TcpListener {
        TcpListener::from_std(self.listeners[index.as_usize()].try_clone().unwrap()).unwrap()
    }

    pub fn start_node(&self, index: MemberId) -> Node {
        self.start_node_with_key(index, self.get_key(index).clone())
    }

    pub fn start_node_with_key(&self, index: MemberId, key: SecretKey) -> Node {
        let (frame_senders, frames) = self.listeners.iter().map(|_| mpsc::channel(1)).unzip();
        let (connection_sender, connections) = mpsc::unbounded_channel();
        let recorder = Recorder { frames: frame_senders, connections: connection_sender };
        let membership =
            Membership { committee: self.consortium.committee.clone(), key, is_voter: true };
        let transport = Transport::new(membership, self.uplink_mbit_s);
        transport.set_listener(Some(self.get_listener(index)));
        let task = tokio::spawn(transport.clone().run(recorder));
        Node { transport, frames, connections, task }
    }

    /// Starts every validator, and waits for all links.
    pub async fn start_nodes<const COUNT: usize>(&self) -> [Node; COUNT] {
        let mut nodes = std::array::from_fn(|index| self.start_node(MemberId(index as u16)));
        for node in &mut nodes {
            node.wait_for_connections((COUNT - 1) * Channel::ALL.len()).await;
        }
        nodes
    }

    /// Connects to `SECOND` with `key`, sends `hello` and reads the reply.
    pub async fn dial_second(
        &self,
        key: &SecretKey,
        hello: &[u8],
    ) -> io::Result<TlsStream<TcpStream>> {
        let config =
            Identity::new(key).build_peer_client_config(self.get_key(SECOND).get_public_key());
        let socket = socket::connect_stream(self.get_address(SECOND)).await?;
        let mut stream = TlsConnector::from(config).connect(tls::get_server_name(), socket).await?;
        stream.write_all(hello).await?;
        stream.read_exact(&mut [0; HELLO_BYTES]).await?;
        Ok(stream)
    }

    /// Opens the control channel from `FIRST` to `SECOND`.
    pub async fn open_control_channel(&self) -> TlsStream<TcpStream> {
        let hello = encode_hello(VERSIONS, self.consortium.genesis.compute_ledger_id(), 0);
        self.dial_second(self.get_key(FIRST), &hello).await.unwrap()
    }
}

impl Node {
    pub async fn wait_for_connections(&mut self, connection_count: usize) {
        for _ in 0..connection_count {
            run_with_timeout(self.connections.recv()).await.unwrap();
        }
    }

    /// Returns the frames of the next read from `peer`, which must be on `channel`.
    pub async fn receive_frames(&mut self, peer: MemberId, channel: Channel) -> Vec<Bytes> {
        let read = self.receive_read(peer).await;
        assert_eq!(read.0, channel);
        read.1
    }

    pub async fn receive_read(&mut self, peer: MemberId) -> (Channel, Vec<Bytes>) {
        run_with_timeout(self.frames[peer.as_usize()].recv()).await.unwrap()
    }

    pub fn has_frames(&self) -> bool {
        self.frames.iter().any(|receiver| !receiver.is_empty())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl FrameHandler for Recorder {
    async fn handle_frames(&self, peer: Peer, channel: Channel, frames: Vec<Bytes>) {
        let _ = self.frames[peer.member.unwrap().as_usize()].send((channel, frames)).await;
    }

    fn handle_connected(&self, peer: Peer, channel: Channel) {
        let _ = self.connections.send((peer.member.unwrap(), channel));
    }
}

pub fn count_connected_peers(transport: &Transport, channel: Channel) -> usize {
    transport.get_connected_peers(channel, &transport.get_set_exchange().get_committee()).len()
}

pub fn count_datagram_peers(transport: &Transport, channel: Channel) -> usize {
    transport.get_datagram_peers(channel, &transport.get_set_exchange().get_committee()).len()
}

pub fn encode_hello(versions: [u16; 2], ledger_id: Digest, channel_code: u8) -> Vec<u8> {
    [versions.map(u16::to_le_bytes).as_flattened(), &ledger_id.0, &[channel_code], &[0; 8]].concat()
}

pub fn encode_frame(frame: &[u8]) -> Vec<u8> {
    [&(frame.len() as u32).to_le_bytes(), frame].concat()
}

/// Encodes `frames` as the first chunks of a session.
pub fn encode_chunks(frames: &[&[u8]]) -> Vec<u8> {
    let stream: Vec<_> = frames.iter().flat_map(|frame| encode_frame(frame)).collect();
    let chunks = (0..).zip(stream.chunks(MAX_CHUNK_BYTES).map(Bytes::copy_from_slice));
    let records = chunks.map(|(sequence, bytes)| Record::Chunk { sequence, bytes: bytes.into() });
    records.flat_map(|record| encode_frame(&record.encode())).collect()
}

pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(30), future).await.expect("no result within 30 s")
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    run_with_timeout(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

/// Returns the bytes that arrive before the other side closes or resets the connection.
pub async fn read_until_closed(mut stream: impl AsyncRead + Unpin) -> Vec<u8> {
    let mut bytes = Vec::new();
    let _ = run_with_timeout(stream.read_to_end(&mut bytes)).await;
    bytes
}
