//! Turns peers' frames into events, on the task of each connection.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kiravale_consensus::{Event, Message, decode_lane_frame};
use kiravale_network::{Channel, FrameHandler, Peer};
use kiravale_types::encoding::decode;
use kiravale_types::{Committee, DecodeError, ValidatorIndex};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::common::core_handle::{CoreHandle, InputPermit};
use crate::common::metrics::Stage;
use crate::sync::catch_up::BulkRouter;

/// The input that one connection may have waiting for the core. Past it the connection is not
/// read, so a flooding peer gets a bounded share of each of the core's rounds.
const MESSAGE_QUOTA: Quota = Quota { permit_count: 64, bytes_per_permit: 1 << 10 };
/// The quota of batches is separate, so that they never hold back a vote. It is smaller, because a
/// vote waits for the batches of its round.
const BATCH_QUOTA: Quota = Quota { permit_count: 32, bytes_per_permit: 64 << 10 };
/// A malformed frame takes no permit, so its connection is not read for this long.
const MALFORMED_FRAME_PAUSE: Duration = Duration::from_millis(1);

/// The receiver of every frame.
pub struct PeerInput {
    committee: Arc<Committee>,
    core: CoreHandle,
    bulk_router: BulkRouter,
    message_limit: InputLimit,
    batch_limit: InputLimit,
}

/// A frame takes one permit, plus one per `bytes_per_permit`.
#[derive(Clone, Copy)]
struct Quota {
    permit_count: usize,
    bytes_per_permit: usize,
}

/// The permits of each peer's connection on one channel.
struct InputLimit {
    /// By validator index.
    semaphores: Vec<Arc<Semaphore>>,
    quota: Quota,
}

impl PeerInput {
    pub fn new(core: CoreHandle, bulk_router: BulkRouter, committee: Arc<Committee>) -> Self {
        let validator_count = committee.get_size();
        let message_limit = InputLimit::new(validator_count, MESSAGE_QUOTA);
        let batch_limit = InputLimit::new(validator_count, BATCH_QUOTA);
        Self { committee, core, bulk_router, message_limit, batch_limit }
    }

    async fn handle_frame(
        &self,
        peer: ValidatorIndex,
        channel: Channel,
        frame: Bytes,
    ) -> Result<(), DecodeError> {
        let frame_bytes = frame.len();
        let (event, limit) = match channel {
            Channel::Control => {
                (Event::Message(peer, decode_message(&frame)?), &self.message_limit)
            }
            Channel::Lane => (decode_lane_frame(peer, frame)?, &self.batch_limit),
            Channel::Bulk => return self.bulk_router.route_frame(peer, &frame),
        };
        let measurement =
            (channel == Channel::Lane).then(|| (Instant::now(), self.core.input_backlog.clone()));
        let permit = limit.acquire_permits(peer, frame_bytes).await;
        self.core.queue_event(event, Some(InputPermit { _permit: permit, measurement }));
        Ok(())
    }
}

impl FrameHandler for PeerInput {
    async fn handle_frames(&self, peer: Peer, channel: Channel, frames: Vec<Bytes>) {
        let Some(peer) = self.committee.find_validator(&peer.key) else { return };
        for frame in frames {
            if let Err(error) = self.handle_frame(peer, channel, frame).await {
                // A higher level would let a faulty peer fill the log.
                tracing::debug!(%peer, ?channel, %error, "dropped a malformed frame");
                tokio::time::sleep(MALFORMED_FRAME_PAUSE).await;
            }
        }
    }

    fn handle_connected(&self, peer: Peer, channel: Channel) {
        let Some(peer) = self.committee.find_validator(&peer.key) else { return };
        if channel == Channel::Bulk {
            self.bulk_router.fail_requests(peer);
        } else {
            self.core.push_event(Event::PeerConnected(peer));
        }
    }

    fn handle_disconnected(&self, peer: Peer, channel: Channel) {
        let Some(peer) = self.committee.find_validator(&peer.key) else { return };
        if channel == Channel::Control {
            self.core.push_event(Event::PeerDisconnected(peer));
        } else if channel == Channel::Bulk {
            self.bulk_router.fail_requests(peer);
        }
    }

    fn handle_delayed_frames(&self, peer: Peer, channel: Channel) {
        let Some(peer) = self.committee.find_validator(&peer.key) else { return };
        if channel == Channel::Control {
            self.core.push_event(Event::MessagesDelayed(peer));
        }
    }

    fn record_send_delay(&self, channel: Channel, delay: Duration) {
        let stage = if channel == Channel::Control { Stage::ControlSend } else { Stage::LaneSend };
        self.core.metrics.stages.record_stage(stage, delay);
    }
}

impl InputLimit {
    fn new(validator_count: usize, quota: Quota) -> Self {
        let semaphores = (0..validator_count).map(|_| Semaphore::new(quota.permit_count).into());
        Self { semaphores: semaphores.collect(), quota }
    }

    async fn acquire_permits(
        &self,
        peer: ValidatorIndex,
        frame_bytes: usize,
    ) -> OwnedSemaphorePermit {
        let permit_count =
            (1 + frame_bytes / self.quota.bytes_per_permit).min(self.quota.permit_count);
        let semaphore = self.semaphores[peer.as_usize()].clone();
        semaphore.acquire_many_owned(permit_count as u32).await.expect("it is never closed")
    }
}

fn decode_message(frame: &[u8]) -> Result<Message, DecodeError> {
    let (length, limit) = (frame.len(), Message::MAX_BYTES);
    if length > limit {
        return Err(DecodeError(format!("message has {length} bytes, expected at most {limit}")));
    }
    decode(frame)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_flooding_peer_waits_without_delaying_another() {
        let limit = InputLimit::new(2, MESSAGE_QUOTA);
        let try_acquire =
            |peer, bytes| limit.acquire_permits(ValidatorIndex(peer), bytes).now_or_never();
        let queued: Vec<_> = std::iter::from_fn(|| try_acquire(0, 100)).collect();
        assert_eq!(queued.len(), MESSAGE_QUOTA.permit_count);
        assert!(try_acquire(1, Message::MAX_BYTES).is_some());
        drop(queued);
        assert!(try_acquire(0, Message::MAX_BYTES).is_some());
    }
}
