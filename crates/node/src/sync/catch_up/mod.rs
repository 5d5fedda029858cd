//! Catch-up (D5): the transfer of certified blocks over [`Channel::Bulk`].
//!
//! The stream of blocks has the same bytes on every validator (D2). So a client asks one peer for
//! the header of the range at a byte offset, and any peers for the entries of that range, in chunks
//! with read receipts (T1). Each range ends at a certificate and verifies without its predecessors.
//! Where the certificates are lost, block headers link it to the next one.

mod ancestry;
mod chunk;
mod client;
mod download;
mod first_request;
mod followers;
mod hedging;
mod height_polling;
mod pacing;
mod progress;
mod repair;
mod requests;
mod server;
mod sharing;
#[cfg(test)]
pub(crate) mod tests;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
pub use kiravale_flow::download::CatchUpGoal;
use kiravale_flow::download::{CHUNK_BYTES, RANGE_BYTES};
use kiravale_ledger::{LedgerReader, RangeHeader};
use kiravale_network::{Channel, Transport};
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{CertifiedHead, DecodeError, Digest, Header, Height, MemberId, Position};
use tokio::runtime::Handle;
use tokio::sync::watch;

use self::chunk::EncodedChunk;
use self::client::Client;
pub use self::height_polling::poll_heights;
pub use self::repair::{RepairClient, RepairSource};
use self::requests::Requester;
pub use self::server::Responder;
use self::server::Server;
use crate::common::core_handle::CoreHandle;
#[cfg(feature = "fault-injection")]
use crate::common::faults::FaultSettings;
use crate::common::membership::MembershipReceiver;
use crate::storage::ledger_thread::LedgerQueue;

/// A client knows only the mean length of a range's entries, so a chunk may be longer.
const MAX_CHUNK_BYTES: u64 = 2 * CHUNK_BYTES;
/// The most block headers in one response.
const MAX_ANCESTOR_COUNT: u64 = 512;

/// What the client and the server work with.
#[derive(Clone)]
pub struct CatchUpContext {
    pub runtime: Handle,
    pub membership: MembershipReceiver,
    pub core: CoreHandle,
    pub transport: Transport,
    pub reader: LedgerReader,
    pub ledger_queue: Arc<LedgerQueue>,
    #[cfg(feature = "fault-injection")]
    pub faults: watch::Receiver<FaultSettings>,
}

/// Passes each frame of [`Channel::Bulk`] to the server or to the request that awaits it.
pub struct CatchUp {
    context: CatchUpContext,
    server: Server,
    /// It belongs to one validator set, in which it names sources and verifies certificates.
    requester: watch::Sender<Arc<Requester>>,
}

/// A frame. Its format is frozen: see [`kiravale_network::SYNC_PROTOCOL_VERSION`].
#[derive(BorshSerialize, BorshDeserialize)]
enum BulkMessage {
    Request(Request),
    Response { request_id: u64, response: Response },
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Request {
    /// If it is not the server's, a range ends at every seal, because any may activate another protocol.
    protocol_version: u16,
    /// The newest set that the client knows. It gets no block of a later one.
    set_number: u64,
    request_id: u64,
    /// The server discards a request that has been queued for this long.
    timeout_ms: u32,
    /// The hash of the highest certified header that the client knows. It dates a receipt.
    recent_head: Digest,
    query: Query,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Query {
    /// Asks for the result of [`LedgerReader::export_range`].
    Header { start_offset: u64, byte_count: u64 },
    /// Asks for entries, of at most [`MAX_CHUNK_BYTES`].
    Chunk { start: Position, count: u64 },
    /// Asks for the height of the server's ledger.
    Height,
    /// Asks for the headers of consecutive blocks, at most [`MAX_ANCESTOR_COUNT`].
    Ancestors { start: Height, count: u64 },
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Response {
    Header {
        header: Box<RangeHeader>,
        /// The entries of a short range, so that a small gap takes one round trip.
        chunk: Option<EncodedChunk>,
        /// The server's own head.
        head: Arc<CertifiedHead>,
    },
    Chunk(EncodedChunk),
    /// The server's ledger ends before the range, or it cannot serve the range now.
    Unavailable,
    Height(Height),
    Ancestors(Vec<Header>),
}

impl CatchUp {
    pub fn new(context: CatchUpContext) -> Self {
        let requester = watch::Sender::new(Arc::new(Requester::new(&context, None)));
        Self { server: Server::new(&context, requester.subscribe()), requester, context }
    }

    /// Directs all requests to the current validator set, and returns the task that pursues `goal`.
    /// A follower may have no links, and sends its requests through the API with `follower_client`.
    pub fn start_downloads(
        &self,
        follower_client: Option<kiravale_client::Client>,
        goal: watch::Receiver<CatchUpGoal>,
    ) -> impl Future<Output = ()> + use<> {
        let requester = Arc::new(Requester::new(&self.context, follower_client));
        self.requester.send_replace(requester.clone());
        Client { context: self.context.clone(), goal, requester }.run()
    }

    pub fn get_repair_source(&self) -> RepairSource {
        RepairSource(self.requester.subscribe())
    }

    pub fn get_responder(&self) -> Arc<Responder> {
        self.server.responder.clone()
    }

    /// Fails the requests to `peer`, whose frames may have been lost.
    pub fn fail_requests(&self, peer: MemberId) {
        let requester = self.requester.borrow();
        if let Some(peer) = requester.committee.find_member_index(peer) {
            requester.fail_requests(peer);
        }
    }

    pub fn route_frame(&self, peer: MemberId, frame: &[u8]) -> Result<(), DecodeError> {
        match decode(frame)? {
            BulkMessage::Request(request) => self.server.queue_request(peer, request),
            BulkMessage::Response { request_id, response } => {
                let requester = self.requester.borrow();
                if let Some(peer) = requester.committee.find_member_index(peer) {
                    requester.deliver_response(peer, request_id, response);
                }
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

const _: () = assert!((MAX_CHUNK_BYTES as usize) < Channel::Bulk.get_max_frame_bytes());
