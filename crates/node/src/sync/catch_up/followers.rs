//! Serves the requests that followers send through the API.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use kiravale_network::SYNC_PROTOCOL_VERSION;
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{DecodeError, PublicKey};
use parking_lot::Mutex;

use super::server::Responder;
use super::{Request, Response};

/// Serializes the requests of each follower, so that it gets the share of one peer.
pub(super) type FollowerLocks = Mutex<HashMap<PublicKey, Arc<tokio::sync::Mutex<()>>>>;

impl Responder {
    /// Answers an encoded request that the follower with `key` sent through the API.
    pub async fn answer_follower(
        self: &Arc<Self>,
        key: PublicKey,
        frame: &[u8],
    ) -> Result<Bytes, DecodeError> {
        let Ok(request @ Request { protocol_version: SYNC_PROTOCOL_VERSION.., .. }) = decode(frame)
        else {
            let cause =
                format!("expected validator protocol version {SYNC_PROTOCOL_VERSION} or later");
            return Err(DecodeError(cause));
        };
        let received_at = Instant::now();
        let lock = self.follower_locks.lock().entry(key).or_default().clone();
        let _guard = lock.lock().await;
        let encode_frame = |response: Response| Bytes::from(encode(&response));
        let answer = self.answer_request(request, received_at, encode_frame).await;
        Ok(answer.unwrap_or_else(|| encode_frame(Response::Unavailable)))
    }
}
