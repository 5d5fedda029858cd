//! Turns peers' frames into events, on the thread that receives them.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ahash::AHashMap;
use bytes::Bytes;
use kiravale_consensus::{Event, LinkEvent};
use kiravale_network::{Channel, FrameHandler, Peer};
use kiravale_types::{DecodeError, PublicKey};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::batch_parser::{self, BatchParser};
use crate::common::core_handle::{CoreHandle, InputPermit};
use crate::common::metrics::Stage;
use crate::sync::catch_up::CatchUp;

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
    core: CoreHandle,
    catch_up: Arc<CatchUp>,
    message_limit: InputLimit,
    batch_limit: InputLimit,
    batch_parser: BatchParser,
}

/// A frame takes one permit, plus one per `bytes_per_permit`.
#[derive(Clone, Copy)]
struct Quota {
    permit_count: usize,
    bytes_per_permit: usize,
}

/// The permits of each peer's connection on one channel.
struct InputLimit {
    /// Only keys that a quorum has approved get a link.
    semaphores: Mutex<AHashMap<PublicKey, Arc<Semaphore>>>,
    quota: Quota,
}

impl PeerInput {
    pub fn new(core: CoreHandle, catch_up: Arc<CatchUp>) -> io::Result<Self> {
        let [message_limit, batch_limit] = [MESSAGE_QUOTA, BATCH_QUOTA].map(InputLimit::new);
        let batch_parser = BatchParser::start_threads(&core)?;
        Ok(Self { core, catch_up, message_limit, batch_limit, batch_parser })
    }

    async fn handle_frame(
        &self,
        peer: Peer,
        channel: Channel,
        frame: Bytes,
    ) -> Result<(), DecodeError> {
        let frame_bytes = frame.len();
        let event = match channel {
            Channel::Control => LinkEvent::decode_control_frame(&frame)?,
            // A shorter batch may pass it, as it may pass a lost one.
            Channel::Lane if frame_bytes >= batch_parser::MIN_FRAME_BYTES => {
                let permit = self.acquire_permit(peer, channel, frame_bytes).await;
                self.batch_parser.queue_frame(peer, frame, permit);
                return Ok(());
            }
            Channel::Lane => LinkEvent::decode_lane_frame(frame)?,
            Channel::Bulk => {
                return peer.member.map_or(Ok(()), |it| self.catch_up.route_frame(it, &frame));
            }
        };
        let permit = self.acquire_permit(peer, channel, frame_bytes).await;
        self.core.queue_event(Event::Link(peer.key, event), Some(permit));
        Ok(())
    }

    async fn acquire_permit(
        &self,
        peer: Peer,
        channel: Channel,
        frame_bytes: usize,
    ) -> InputPermit {
        let is_batch = channel == Channel::Lane;
        let measurement = is_batch.then(|| (Instant::now(), self.core.input_backlog.clone()));
        let limit = if is_batch { &self.batch_limit } else { &self.message_limit };
        InputPermit { _permit: limit.acquire_permits(peer.key, frame_bytes).await, measurement }
    }
}

impl FrameHandler for PeerInput {
    async fn handle_frames(&self, peer: Peer, channel: Channel, frames: Vec<Bytes>) {
        for frame in frames {
            if let Err(error) = self.handle_frame(peer, channel, frame).await {
                // A higher level would let a faulty peer fill the log.
                tracing::debug!(%peer.key, ?channel, %error, "dropped a malformed frame");
                tokio::time::sleep(MALFORMED_FRAME_PAUSE).await;
            }
        }
    }

    fn handle_connected(&self, peer: Peer, channel: Channel) {
        if channel == Channel::Bulk {
            peer.member.inspect(|&it| self.catch_up.fail_requests(it));
        } else {
            self.core.push_event(Event::Link(peer.key, LinkEvent::Connected));
        }
    }

    fn handle_disconnected(&self, peer: Peer, channel: Channel) {
        if channel == Channel::Control {
            self.core.push_event(Event::Link(peer.key, LinkEvent::Disconnected));
        } else if channel == Channel::Bulk {
            peer.member.inspect(|&it| self.catch_up.fail_requests(it));
        }
    }

    fn handle_delayed_frames(&self, peer: Peer, channel: Channel) {
        if channel == Channel::Control {
            self.core.push_event(Event::Link(peer.key, LinkEvent::Delayed));
        }
    }

    fn record_send_delay(&self, channel: Channel, delay: Duration) {
        let stage = if channel == Channel::Control { Stage::ControlSend } else { Stage::LaneSend };
        self.core.metrics.stages.record_stage(stage, delay);
    }
}

impl InputLimit {
    fn new(quota: Quota) -> Self {
        Self { semaphores: Mutex::default(), quota }
    }

    async fn acquire_permits(&self, peer: PublicKey, frame_bytes: usize) -> OwnedSemaphorePermit {
        let permit_count =
            (1 + frame_bytes / self.quota.bytes_per_permit).min(self.quota.permit_count);
        let create_semaphore = || Semaphore::new(self.quota.permit_count).into();
        let semaphore = self.semaphores.lock().entry(peer).or_insert_with(create_semaphore).clone();
        semaphore.acquire_many_owned(permit_count as u32).await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use kiravale_consensus::Message;

    use super::*;

    #[test]
    fn a_flooding_peer_waits_without_delaying_another() {
        let limit = InputLimit::new(MESSAGE_QUOTA);
        let try_acquire =
            |peer, bytes| limit.acquire_permits(PublicKey([peer; 32]), bytes).now_or_never();
        let queued: Vec<_> = std::iter::from_fn(|| try_acquire(0, 100)).collect();
        assert_eq!(queued.len(), MESSAGE_QUOTA.permit_count);
        assert!(try_acquire(1, Message::MAX_BYTES).is_some());
        drop(queued);
        assert!(try_acquire(0, Message::MAX_BYTES).is_some());
    }
}
