//! Catch-up (D5): the transfer of certified blocks over [`Channel::Bulk`].
//!
//! The stream of blocks has the same bytes on every validator (D2), so a client names a range by
//! its byte offset. A server answers with a [`Response::Header`] and then the range in chunks. Each
//! range ends at a certificate and verifies without its predecessors.

mod client;
mod download;
mod server;
mod sources;

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_ledger::{LedgerReader, RangeHeader};
use kiravale_network::{Channel, Transport};
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{Committee, DecodeError, Height, ValidatorIndex};
use tokio::sync::watch;

use self::client::Client;
use self::download::Downloader;
use self::server::Server;
use crate::driver::ledger_thread::LedgerQueue;
#[cfg(feature = "fault-injection")]
use crate::faults::FaultSettings;

/// The nominal length of a range. A server extends it to block and certificate boundaries.
const RANGE_BYTES: u64 = 4 << 20;

/// The last [`kiravale_consensus::Action::CatchUp`].
#[derive(Debug, Default, Clone)]
pub struct CatchUpGoal {
    pub target_height: Height,
    /// Nearest first.
    pub sources: Vec<ValidatorIndex>,
}

/// What the client and the server work with.
pub struct CatchUpContext {
    pub committee: Arc<Committee>,
    pub transport: Transport,
    pub reader: LedgerReader,
    pub ledger_queue: Arc<LedgerQueue>,
    pub goal: watch::Receiver<CatchUpGoal>,
    #[cfg(feature = "fault-injection")]
    pub faults: watch::Receiver<FaultSettings>,
}

/// Passes each frame of [`Channel::Bulk`] to the server or to the download that awaits it.
pub struct BulkRouter {
    server: Server,
    downloader: Arc<Downloader>,
}

/// A frame. The transport's handshake carries the version of this format.
#[derive(BorshSerialize, BorshDeserialize)]
enum BulkMessage {
    Request(RangeRequest),
    Response { request_id: u64, response: Response },
}

/// Asks for the [`RANGE_BYTES`] at `start_offset`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct RangeRequest {
    request_id: u64,
    start_offset: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Response {
    Header(Box<RangeHeader>),
    Chunk(Bytes),
    /// The server's ledger ends before the range, or it cannot serve the range now.
    Unavailable,
}

/// Spawns the client and the server on the current tokio runtime.
pub fn spawn_catch_up(context: CatchUpContext) -> io::Result<BulkRouter> {
    let server = Server::spawn(&context)?;
    let downloader =
        Arc::new(Downloader::new(context.transport.clone(), context.committee.clone()));
    tokio::spawn(Client::new(context, downloader.clone()).run());
    Ok(BulkRouter { server, downloader })
}

impl BulkRouter {
    pub async fn route_frame(&self, peer: ValidatorIndex, frame: &[u8]) -> Result<(), DecodeError> {
        match decode(frame)? {
            BulkMessage::Request(request) => self.server.queue_request(peer, request),
            BulkMessage::Response { request_id, response } => {
                self.downloader.deliver_response(peer, request_id, response).await;
            }
        }
        Ok(())
    }
}

impl Response {
    fn encode_frame(self, request_id: u64) -> Bytes {
        encode(&BulkMessage::Response { request_id, response: self }).into()
    }
}

const _: () = assert!((server::CHUNK_BYTES as usize) < Channel::Bulk.get_max_frame_bytes());
