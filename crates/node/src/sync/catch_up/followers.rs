//! Serves the requests that followers send through the API, and makes outdated followers fail visibly.
//!
//! A follower before protocol version 3 sends no version, ignores refusals, and stays ready if it
//! cannot apply the *first* new block of a range. At a later block of a range it logs an error and
//! stops being ready. So its ranges never end directly before a block with a system entry.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kiravale_ledger::LedgerReader;
use kiravale_network::PROTOCOL_VERSION;
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{DecodeError, Header, Height, Position, PublicKey};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::download::run_blocking;
use super::server::Responder;
use super::{CatchUpContext, MAX_CHUNK_BYTES, Query, Request, Response};
use crate::common::core_handle::CoreHandle;

const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// Half of the timeout of an outdated follower.
const NEXT_BLOCK_TIMEOUT: Duration = Duration::from_secs(1);
const HEAD_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// Empty blocks within this time are taken for those that outdated followers' ranges have requested.
const REQUESTED_BLOCKS_SPAN: Duration = Duration::from_secs(3);

/// The state that [`Responder`] keeps for followers.
pub(super) struct Followers {
    reader: LedgerReader,
    core: CoreHandle,
    locks: Mutex<HashMap<PublicKey, Arc<FollowerLock>>>,
    /// The height of each auditor's last linearizable read. A replica serves only from that height.
    read_heights: Mutex<HashMap<PublicKey, Height>>,
}

/// Serializes the requests of one follower, so that it gets the share of one peer. It holds the time
/// of the last warning about that follower.
type FollowerLock = tokio::sync::Mutex<Option<Instant>>;

/// Encodes `request` for the API, which has no handshake that carries the version.
pub(super) fn encode_follower_request(request: Request) -> Bytes {
    encode(&(PROTOCOL_VERSION, request)).into()
}

impl Responder {
    /// Records that a linearizable read of the auditor with `key` has returned `height`.
    pub fn record_head_read(&self, key: PublicKey, height: Height) {
        self.followers.read_heights.lock().insert(key, height);
    }

    /// At the first request of the auditor with `key`, assumes a linearizable read of the current
    /// height, because the reads before this instance's start are not stored.
    pub fn assume_head_read(&self, key: PublicKey) {
        let Followers { read_heights, reader, .. } = &self.followers;
        read_heights.lock().entry(key).or_insert_with(|| reader.get_stream_end().1);
    }

    /// Answers an encoded request that the follower with `key` sent through the API.
    pub async fn answer_follower(
        self: &Arc<Self>,
        key: PublicKey,
        frame: &[u8],
    ) -> Result<Bytes, DecodeError> {
        let (request, is_outdated) = match (decode(frame), decode(frame)) {
            (Ok((PROTOCOL_VERSION, request)), _) => (request, false),
            (_, Ok(request)) => (request, true),
            _ => {
                let cause = format!("expected validator protocol version {PROTOCOL_VERSION}");
                return Err(DecodeError(cause));
            }
        };
        let received_at = Instant::now();
        let lock = self.followers.locks.lock().entry(key).or_default().clone();
        let mut warned_at = lock.lock().await;
        let encode_frame = |response: Response| (Bytes::from(encode(&response)), response);
        let mut answer =
            self.answer_request(request, received_at, !is_outdated, encode_frame).await;
        if is_outdated {
            if warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
                *warned_at = Some(Instant::now());
                tracing::warn!(
                    %key,
                    "a replica or follower has a validator protocol version below \
                     {PROTOCOL_VERSION}, and stops at the first block that it cannot apply: upgrade it"
                );
            }
            if let Some((_, response)) = &answer
                && self.followers.is_withheld(key, request.query, response).await
            {
                answer = None;
            }
        }
        Ok(answer.unwrap_or_else(|| encode_frame(Response::Unavailable)).0)
    }
}

impl Followers {
    pub fn new(context: &CatchUpContext) -> Self {
        Self {
            reader: context.reader.clone(),
            core: context.core.clone(),
            locks: Mutex::default(),
            read_heights: Mutex::default(),
        }
    }

    /// Returns whether an outdated follower must wait for a longer range than that of `response`.
    async fn is_withheld(&self, key: PublicKey, query: Query, response: &Response) -> bool {
        let (Query::Header { byte_count, .. }, Response::Header { header, head, .. }) =
            (query, response)
        else {
            return false;
        };
        let Some(last) = header.blocks.last().map(|block| block.header) else { return false };
        // A repair, or a range of a long gap, would not become longer.
        if header.byte_count >= byte_count || head.header.height.0 > last.height.0 + 1 {
            return false;
        }
        // Serving the empty blocks that earlier ranges requested would request further ones forever.
        let is_awaited = self.read_heights.lock().get(&key) > Some(&header.parent.height);
        let span = last.timestamp.duration_since(header.blocks[0].header.timestamp);
        if last.entry_count == header.parent.entry_count
            && span < REQUESTED_BLOCKS_SPAN
            && !is_awaited
        {
            return true;
        }
        self.core.request_fresh_head();
        let deadline = Instant::now() + NEXT_BLOCK_TIMEOUT;
        while self.reader.get_stream_end().1 == last.height && Instant::now() < deadline {
            sleep(HEAD_CHECK_INTERVAL).await;
        }
        let reader = self.reader.clone();
        !matches!(run_blocking(move || has_system_successor(&reader, &last)).await, Ok(Ok(false)))
    }
}

/// Returns whether the block after `parent` is stored and has a system entry.
fn has_system_successor(reader: &LedgerReader, parent: &Header) -> io::Result<bool> {
    let head = reader.get_head().ok_or(io::ErrorKind::UnexpectedEof)?.header;
    let mut position = parent.entry_count;
    while position < head.entry_count {
        let count = head.entry_count - position;
        for entry in reader.read_range(Position(position), count, MAX_CHUNK_BYTES, &head)?.entries {
            if entry.height != parent.height.next() {
                return Ok(false);
            } else if entry.request.get_kind().is_system() {
                return Ok(true);
            }
            position += 1;
        }
    }
    Ok(false)
}
