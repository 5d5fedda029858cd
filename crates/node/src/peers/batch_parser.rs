//! Threads that parse and hash large batches, which would take half of the transport thread's time.

use std::io;
use std::sync::mpsc;
use std::thread;

use bytes::Bytes;
use kiravale_consensus::{Event, LinkEvent};
use kiravale_network::Peer;

use crate::common::core_handle::{CoreHandle, InputPermit};

/// A shorter frame takes less time than about five wake-ups of another thread.
pub(super) const MIN_FRAME_BYTES: usize = 128 << 10;
const THREAD_COUNT: usize = 4;

/// The frames' permits bound its queues. Dropping it ends the threads.
pub(super) struct BatchParser(Vec<mpsc::Sender<(Peer, Bytes, InputPermit)>>);

impl BatchParser {
    pub fn start_threads(core: &CoreHandle) -> io::Result<Self> {
        let start_thread = |_| {
            let ((sender, receiver), core) = (mpsc::channel(), core.clone());
            let run = move || {
                for (Peer { key, .. }, frame, permit) in receiver {
                    match LinkEvent::decode_lane_frame(frame) {
                        Ok(event) => core.queue_event(Event::Link(key, event), Some(permit)),
                        Err(error) => tracing::debug!(%key, %error, "dropped a malformed batch"),
                    }
                }
            };
            thread::Builder::new().name("batch-parser".to_owned()).spawn(run).map(|_| sender)
        };
        (0..THREAD_COUNT).map(start_thread).collect::<io::Result<_>>().map(Self)
    }

    /// The frames of one peer reach the core in the order of these calls.
    pub fn queue_frame(&self, peer: Peer, frame: Bytes, permit: InputPermit) {
        let index = peer.member.map_or(0, |member| member.as_usize() % THREAD_COUNT);
        self.0[index].send((peer, frame, permit)).expect("a batch-parser thread has panicked");
    }
}
