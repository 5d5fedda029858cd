//! Turns peers' frames into events, on the task of each connection.

use std::sync::Arc;

use bytes::Bytes;
use kiravale_consensus::{Event, Message};
use kiravale_network::{Channel, FrameHandler};
use kiravale_types::encoding::decode;
use kiravale_types::{Batch, DecodeError, ValidatorIndex};
use tokio::sync::Semaphore;

use crate::catch_up::BulkRouter;
use crate::core_handle::{CoreHandle, QueuedEvent};

/// The input that one connection may have waiting for the core. Past it the connection is not
/// read, so a flooding peer gets a bounded share of each of the core's rounds.
const PERMITS_PER_CONNECTION: usize = 64;
/// A frame takes one permit, plus one per this many bytes.
const MESSAGE_BYTES_PER_PERMIT: usize = 1 << 10;
const BATCH_BYTES_PER_PERMIT: usize = 32 << 10;

/// The receiver of every frame.
pub struct PeerInput {
    core: CoreHandle,
    bulk_router: BulkRouter,
    /// By validator index.
    message_permits: Vec<Arc<Semaphore>>,
    batch_permits: Vec<Arc<Semaphore>>,
}

impl PeerInput {
    pub fn new(core: CoreHandle, bulk_router: BulkRouter, validator_count: usize) -> Self {
        let create_semaphores = || {
            (0..validator_count).map(|_| Arc::new(Semaphore::new(PERMITS_PER_CONNECTION))).collect()
        };
        let (message_permits, batch_permits) = (create_semaphores(), create_semaphores());
        Self { core, bulk_router, message_permits, batch_permits }
    }

    async fn handle_frame(
        &self,
        peer: ValidatorIndex,
        channel: Channel,
        frame: Bytes,
    ) -> Result<(), DecodeError> {
        let frame_bytes = frame.len();
        let (event, semaphores, bytes_per_permit) = match channel {
            Channel::Control => {
                let event = Event::Message(peer, decode_message(&frame)?);
                (event, &self.message_permits, MESSAGE_BYTES_PER_PERMIT)
            }
            Channel::Lane => {
                let event = Event::Batch(peer, Batch::parse(frame)?);
                (event, &self.batch_permits, BATCH_BYTES_PER_PERMIT)
            }
            Channel::Bulk => return self.bulk_router.route_frame(peer, &frame).await,
        };
        let permit_count = (1 + frame_bytes / bytes_per_permit).min(PERMITS_PER_CONNECTION);
        let semaphore = semaphores[peer.as_usize()].clone();
        let permit = semaphore.acquire_many_owned(permit_count as u32).await.ok();
        self.core.inbox.push(QueuedEvent { event, _permit: permit });
        Ok(())
    }
}

impl FrameHandler for PeerInput {
    async fn handle_frames(&self, peer: ValidatorIndex, channel: Channel, frames: Vec<Bytes>) {
        for frame in frames {
            if let Err(error) = self.handle_frame(peer, channel, frame).await {
                // A higher level would let a faulty peer fill the log.
                tracing::debug!(%peer, ?channel, %error, "dropped a malformed frame");
            }
        }
    }

    fn handle_connected(&self, peer: ValidatorIndex, channel: Channel) {
        if channel != Channel::Bulk {
            self.core.push_event(Event::PeerConnected(peer));
        }
    }
}

fn decode_message(frame: &[u8]) -> Result<Message, DecodeError> {
    let (length, limit) = (frame.len(), Message::MAX_BYTES);
    if length > limit {
        return Err(DecodeError(format!("message has {length} bytes, expected at most {limit}")));
    }
    decode(frame)
}
