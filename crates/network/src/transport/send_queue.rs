//! The byte-bounded queue between senders and one connection's writer.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Channel;

/// Counted for each frame in addition to its length, which bounds a queue of empty frames.
const FRAME_OVERHEAD_BYTES: usize = 64;
/// The writer stops taking frames at this size, so that it holds little outside the queue's limit.
const WRITE_BATCH_BYTES: usize = 256 << 10;

pub(super) struct SendQueue {
    limit_bytes: usize,
    state: Mutex<State>,
    writer_notify: Notify,
    capacity_notify: Notify,
}

/// What the writer does next.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum WriterStep {
    WriteFrames,
    WriteKeepalive,
    /// Frames were dropped, and the queue accepts new ones again.
    ReportRecovery,
}

/// Keeps a queue open. Dropping it discards the queued frames and refuses new ones.
pub(super) struct OpenQueue<'a>(&'a SendQueue);

#[derive(Default)]
struct State {
    frames: VecDeque<Bytes>,
    queued_bytes: usize,
    is_connected: bool,
    /// Set from the first dropped frame until the queue is empty: one overload is one gap.
    is_overflowed: bool,
    has_written_since_tick: bool,
    is_keepalive_due: bool,
}

impl SendQueue {
    pub(super) fn new(channel: Channel) -> Self {
        Self {
            limit_bytes: channel.get_queue_limit_bytes(),
            state: Mutex::default(),
            writer_notify: Notify::new(),
            capacity_notify: Notify::new(),
        }
    }

    pub(super) fn open(&self) -> OpenQueue<'_> {
        self.state.lock().is_connected = true;
        OpenQueue(self)
    }

    pub(super) fn is_connected(&self) -> bool {
        self.state.lock().is_connected
    }

    /// Returns whether `frame` was queued, in which case the caller must wake the writer.
    pub(super) fn push(&self, frame: Bytes) -> bool {
        let mut state = self.state.lock();
        state.is_overflowed |= state.queued_bytes >= self.limit_bytes;
        let is_accepted = state.is_connected && !state.is_overflowed;
        if is_accepted {
            state.append_frame(frame);
        }
        is_accepted
    }

    /// Waits for capacity and queues `frame`. Returns `false` if there is no connection.
    pub(super) async fn push_when_ready(&self, frame: Bytes) -> bool {
        loop {
            let capacity_changed = self.capacity_notify.notified();
            {
                let mut state = self.state.lock();
                if !state.is_connected {
                    return false;
                }
                // The other half stays free for senders that cannot wait.
                if state.queued_bytes < self.limit_bytes / 2 {
                    state.append_frame(frame);
                    break;
                }
            }
            capacity_changed.await;
        }
        self.wake_writer();
        true
    }

    pub(super) fn wake_writer(&self) {
        self.writer_notify.notify_one();
    }

    /// Requests a keepalive if the writer took no frame since the previous call.
    pub(super) fn handle_keepalive_tick(&self) {
        let mut state = self.state.lock();
        if state.is_connected && !std::mem::take(&mut state.has_written_since_tick) {
            state.is_keepalive_due = true;
            drop(state);
            self.wake_writer();
        }
    }
}

impl OpenQueue<'_> {
    /// Waits for work. For [`WriterStep::WriteFrames`], it moves the frames to `frames`.
    pub(super) async fn wait_for_step(&self, frames: &mut Vec<Bytes>) -> WriterStep {
        loop {
            let step = self.0.state.lock().take_step(frames);
            if let Some(step) = step {
                self.0.capacity_notify.notify_waiters();
                return step;
            }
            self.0.writer_notify.notified().await;
        }
    }
}

impl Drop for OpenQueue<'_> {
    fn drop(&mut self) {
        let discarded_state = std::mem::take(&mut *self.0.state.lock());
        drop(discarded_state);
        self.0.capacity_notify.notify_waiters();
    }
}

impl State {
    fn append_frame(&mut self, frame: Bytes) {
        self.queued_bytes += frame.len() + FRAME_OVERHEAD_BYTES;
        self.frames.push_back(frame);
    }

    fn take_step(&mut self, frames: &mut Vec<Bytes>) -> Option<WriterStep> {
        let is_keepalive_due = std::mem::take(&mut self.is_keepalive_due);
        let mut taken_bytes = 0;
        while taken_bytes < WRITE_BATCH_BYTES
            && let Some(frame) = self.frames.pop_front()
        {
            taken_bytes += frame.len() + FRAME_OVERHEAD_BYTES;
            frames.push(frame);
        }
        self.queued_bytes -= taken_bytes;
        if taken_bytes > 0 {
            self.has_written_since_tick = true;
            Some(WriterStep::WriteFrames)
        } else if std::mem::take(&mut self.is_overflowed) {
            Some(WriterStep::ReportRecovery)
        } else {
            is_keepalive_due.then_some(WriterStep::WriteKeepalive)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overflow_drops_frames_until_the_queue_is_empty_and_is_reported_once() {
        let queue = SendQueue::new(Channel::Control);
        let _open_queue = queue.open();
        let frame = Bytes::from(vec![0; WRITE_BATCH_BYTES]);
        let take_step = || queue.state.lock().take_step(&mut Vec::new());
        let queued_count = (0..100).filter(|_| queue.push(frame.clone())).count();
        assert_eq!(queued_count, queue.limit_bytes / frame.len());
        for _ in 0..queued_count {
            assert_eq!(take_step(), Some(WriterStep::WriteFrames));
            assert!(!queue.push(Bytes::new()));
        }
        assert_eq!(take_step(), Some(WriterStep::ReportRecovery));
        assert_eq!(take_step(), None);
        assert!(queue.push(frame));
    }
}
