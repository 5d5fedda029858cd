//! The byte-bounded queue between senders and one connection's writer.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Channel;
use super::framing::HEADER_BYTES;

/// Counted for each frame in addition to its length, which bounds a queue of empty frames.
const FRAME_OVERHEAD_BYTES: usize = 64;

/// When a frame gets the uplink.
#[derive(Debug, Clone, Copy)]
pub enum Priority {
    /// Before every other frame of its channel.
    Urgent,
    /// As if it were queued this much later. The frames to one peer keep their order.
    Slack(Duration),
}

impl Priority {
    /// In the order of queueing.
    pub const NORMAL: Self = Self::Slack(Duration::ZERO);
}

pub(super) struct SendQueue {
    limit_bytes: usize,
    tracks_sent_frames: bool,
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
    /// What the writer has not taken of the frame that it has started.
    remainder: Bytes,
    is_remainder_urgent: bool,
    last_queue_time: Option<Instant>,
    urgent: Frames,
    ordinary: Frames,
    /// The addresses of the frames that the writer has started, oldest first. The session holds a
    /// frame's parts until the peer has acknowledged them.
    sent_frames: VecDeque<(Range<usize>, Weak<Bytes>)>,
    /// The bytes that have accumulated while the peer's window was full, or `usize::MAX` meanwhile.
    window_blocked_bytes: usize,
    is_connected: bool,
    /// The peer would discard new frames.
    is_standby: bool,
    opened_at: Option<Instant>,
    /// Set from the first dropped frame until the queue is empty: one overload is one gap.
    is_overflowed: bool,
    has_written_since_tick: bool,
    is_keepalive_due: bool,
}

#[derive(Default)]
struct Frames {
    /// Each with the time when it was queued, plus its slack.
    frames: VecDeque<(Bytes, Instant)>,
    /// With the length prefixes.
    wire_bytes: usize,
}

/// Keeps the weak reference in `State::sent_frames` alive while a part of the frame exists.
struct FrameOwner(Arc<Bytes>);

impl AsRef<[u8]> for FrameOwner {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

fn get_addresses(frame: &Bytes) -> Range<usize> {
    frame.as_ptr().addr()..frame.as_ptr().addr() + frame.len()
}

impl SendQueue {
    pub(super) fn new(channel: Channel) -> Self {
        Self {
            limit_bytes: channel.get_queue_limit_bytes(),
            tracks_sent_frames: channel == Channel::Lane,
            state: Mutex::default(),
            writer_notify: Notify::new(),
            capacity_notify: Notify::new(),
        }
    }

    pub(super) fn open(&self) -> OpenQueue<'_> {
        let mut state = self.state.lock();
        (state.is_connected, state.opened_at) = (true, Some(Instant::now()));
        OpenQueue(self)
    }

    pub(super) fn is_connected(&self) -> bool {
        self.state.lock().is_connected
    }

    /// Returns for how long the current connection has been open.
    pub(super) fn get_connection_age(&self) -> Option<Duration> {
        let state = self.state.lock();
        state.opened_at.filter(|_| state.is_connected).map(|time| time.elapsed())
    }

    /// Returns the bytes that wait for the uplink. Those that the peer has held back do not count,
    /// even after it opens its window: otherwise one peer could raise the backlog at will.
    pub(super) fn get_backlog_bytes(&self) -> usize {
        let state = self.state.lock();
        state.get_queued_bytes().saturating_sub(state.window_blocked_bytes)
    }

    /// Returns whether `frame` was queued, in which case the caller must wake the writer. Urgent
    /// frames have a limit of their own, a quarter of the channel's.
    pub(super) fn push(&self, frame: Bytes, priority: Priority) -> bool {
        let (is_urgent, slack) = match priority {
            Priority::Urgent => (true, Duration::ZERO),
            Priority::Slack(slack) => (false, slack),
        };
        let state = &mut *self.state.lock();
        let is_full = match is_urgent {
            true => state.urgent.get_memory_bytes() >= self.limit_bytes / 4,
            false => state.is_overflowed || state.ordinary.get_memory_bytes() >= self.limit_bytes,
        };
        state.is_overflowed |= is_full;
        let is_accepted = state.is_connected && !state.is_standby && !is_full;
        if is_accepted {
            state.get_frames(is_urgent).append_frame(frame, slack);
        }
        is_accepted
    }

    /// Returns whether a clone of `frame` is unacknowledged, or is queued to leave no later than one
    /// with `priority` would. It removes an ordinary clone that an urgent one would pass.
    pub(super) fn deduplicate_frame(&self, frame: &Bytes, priority: Priority) -> bool {
        let state = &mut *self.state.lock();
        let is_clone =
            |(queued, _): &(Bytes, Instant)| queued.as_ptr_range() == frame.as_ptr_range();
        let addresses = get_addresses(frame);
        let mut sent = state.sent_frames.iter();
        let is_in_flight =
            sent.any(|(range, owner)| *range == addresses && owner.strong_count() > 0);
        if is_in_flight || state.urgent.frames.iter().any(is_clone) {
            return true;
        }
        let Some(index) = state.ordinary.frames.iter().position(is_clone) else { return false };
        let is_replaced = matches!(priority, Priority::Urgent)
            && state.urgent.get_memory_bytes() < self.limit_bytes / 4;
        if is_replaced {
            state.ordinary.frames.remove(index);
            state.ordinary.wire_bytes -= HEADER_BYTES + frame.len();
        }
        !is_replaced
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
                if state.ordinary.get_memory_bytes() < self.limit_bytes / 2 {
                    state.ordinary.append_frame(frame, Duration::ZERO);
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
    pub(super) async fn wait_for_step(&self) -> WriterStep {
        loop {
            if let Some(step) = self.0.state.lock().take_step() {
                return step;
            }
            self.0.writer_notify.notified().await;
        }
    }

    /// Returns whether an urgent frame, or a part of one, is queued.
    pub(super) fn is_urgent(&self) -> bool {
        let state = self.0.state.lock();
        !state.urgent.frames.is_empty() || state.is_remainder_urgent && !state.remainder.is_empty()
    }

    pub(super) fn is_between_frames(&self) -> bool {
        self.0.state.lock().remainder.is_empty()
    }

    /// Returns when the last frame that the writer has started was queued, plus its slack.
    pub(super) fn get_last_queue_time(&self) -> Instant {
        self.0.state.lock().last_queue_time.unwrap_or_else(Instant::now)
    }

    /// Returns whether the queue has not been empty since the peer's window was full.
    pub(super) fn has_window_backlog(&self) -> bool {
        self.0.state.lock().window_blocked_bytes > 0
    }

    pub(super) async fn wait_until_urgent(&self) {
        while !self.is_urgent() {
            self.0.writer_notify.notified().await;
        }
    }

    pub(super) fn set_standby(&self, is_standby: bool) {
        self.0.state.lock().is_standby = is_standby;
    }

    pub(super) fn set_window_full(&self, is_full: bool) {
        let mut state = self.0.state.lock();
        state.window_blocked_bytes = if is_full { usize::MAX } else { state.get_queued_bytes() };
    }

    /// Removes up to `max_bytes` of the stream of frames and their length prefixes.
    ///
    /// A frame is split only if it exceeds `max_bytes` by itself. So the peers of a broadcast mostly
    /// get the same chunks, which share their parity.
    pub(super) fn take_chunk(&self, max_bytes: usize) -> Vec<Bytes> {
        let parts = self.0.state.lock().take_chunk(max_bytes, self.0.tracks_sent_frames);
        self.0.capacity_notify.notify_waiters();
        parts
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
    fn get_frames(&mut self, is_urgent: bool) -> &mut Frames {
        if is_urgent { &mut self.urgent } else { &mut self.ordinary }
    }

    fn get_queued_bytes(&self) -> usize {
        self.remainder.len() + self.urgent.wire_bytes + self.ordinary.wire_bytes
    }

    fn take_step(&mut self) -> Option<WriterStep> {
        let is_keepalive_due = std::mem::take(&mut self.is_keepalive_due);
        if self.get_queued_bytes() > 0 {
            self.has_written_since_tick = true;
            Some(WriterStep::WriteFrames)
        } else if std::mem::take(&mut self.is_overflowed) {
            Some(WriterStep::ReportRecovery)
        } else {
            is_keepalive_due.then_some(WriterStep::WriteKeepalive)
        }
    }

    fn take_chunk(&mut self, max_bytes: usize, tracks_sent_frames: bool) -> Vec<Bytes> {
        let (mut parts, mut free_bytes) = (Vec::new(), max_bytes);
        while free_bytes > 0 {
            if self.remainder.is_empty() {
                let is_urgent = !self.urgent.frames.is_empty();
                let max_frame_bytes = if parts.is_empty() { usize::MAX } else { free_bytes };
                let frames = self.get_frames(is_urgent);
                let Some((mut frame, queued_at)) = frames.take_frame(max_frame_bytes) else {
                    break;
                };
                if tracks_sent_frames {
                    while self.sent_frames.pop_front_if(|it| it.1.strong_count() == 0).is_some() {}
                    let owner = Arc::new(frame);
                    self.sent_frames.push_back((get_addresses(&owner), Arc::downgrade(&owner)));
                    frame = Bytes::from_owner(FrameOwner(owner));
                }
                self.last_queue_time = Some(queued_at);
                parts.push(Bytes::copy_from_slice(&(frame.len() as u32).to_le_bytes()));
                free_bytes -= HEADER_BYTES;
                (self.remainder, self.is_remainder_urgent) = (frame, is_urgent);
            }
            let part = self.remainder.split_to(self.remainder.len().min(free_bytes));
            free_bytes -= part.len();
            parts.push(part);
        }
        self.window_blocked_bytes = self.window_blocked_bytes.min(self.get_queued_bytes());
        parts
    }
}

impl Frames {
    fn get_memory_bytes(&self) -> usize {
        self.wire_bytes + self.frames.len() * FRAME_OVERHEAD_BYTES
    }

    fn append_frame(&mut self, frame: Bytes, slack: Duration) {
        self.wire_bytes += HEADER_BYTES + frame.len();
        self.frames.push_back((frame, Instant::now() + slack));
    }

    fn take_frame(&mut self, max_wire_bytes: usize) -> Option<(Bytes, Instant)> {
        let (frame, queued_at) =
            self.frames.pop_front_if(|(it, _)| HEADER_BYTES + it.len() <= max_wire_bytes)?;
        self.wire_bytes -= HEADER_BYTES + frame.len();
        Some((frame, queued_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overflow_drops_frames_until_the_queue_is_empty_and_is_reported_once() {
        let queue = SendQueue::new(Channel::Control);
        let open_queue = queue.open();
        let frame = Bytes::from(vec![0; 256 << 10]);
        let take_step = || queue.state.lock().take_step();
        let queued_count = (0..100).filter(|_| queue.push(frame.clone(), Priority::NORMAL)).count();
        assert_eq!(queued_count, queue.limit_bytes / frame.len());
        let urgent_count = (0..100).filter(|_| queue.push(frame.clone(), Priority::Urgent)).count();
        assert_eq!(urgent_count, queued_count / 4);
        for _ in 0..queued_count + urgent_count {
            assert_eq!(take_step(), Some(WriterStep::WriteFrames));
            open_queue.take_chunk(HEADER_BYTES + frame.len());
            assert!(!queue.push(Bytes::new(), Priority::NORMAL));
        }
        assert_eq!(take_step(), Some(WriterStep::ReportRecovery));
        assert_eq!(take_step(), None);
        assert!(queue.push(frame, Priority::NORMAL));
    }

    #[test]
    fn urgent_frame_passes_every_frame_that_has_not_started() {
        let queue = SendQueue::new(Channel::Lane);
        let open_queue = queue.open();
        queue.push("started".into(), Priority::NORMAL);
        queue.push("ordinary".into(), Priority::NORMAL);
        assert_eq!(open_queue.take_chunk(9).concat(), b"\x07\0\0\0start");
        assert!(!open_queue.is_urgent());
        queue.push("urgent".into(), Priority::Urgent);
        assert!(open_queue.is_urgent());
        assert_eq!(open_queue.take_chunk(20).concat(), b"ed\x06\0\0\0urgent");
        assert!(!open_queue.is_urgent());
        assert_eq!(open_queue.take_chunk(20).concat(), b"\x08\0\0\0ordinary");
    }

    #[test]
    fn repeated_frame_is_queued_once_at_its_highest_priority() {
        let queue = SendQueue::new(Channel::Lane);
        let open_queue = queue.open();
        let [first, second] = ["first", "second"].map(Bytes::from);
        let push_frame = |frame: &Bytes, priority| {
            !queue.deduplicate_frame(frame, priority) && queue.push(frame.clone(), priority)
        };
        assert!(push_frame(&first, Priority::NORMAL) && push_frame(&second, Priority::NORMAL));
        assert!(!push_frame(&first, Priority::NORMAL));
        assert!(push_frame(&second, Priority::Urgent) && !push_frame(&second, Priority::Urgent));
        assert_eq!(open_queue.take_chunk(7).concat(), b"\x06\0\0\0sec");
        assert!(!push_frame(&second, Priority::Urgent));
        let unacknowledged_parts = open_queue.take_chunk(100);
        assert_eq!(unacknowledged_parts.concat(), b"ond\x05\0\0\0first");
        assert!(!push_frame(&first, Priority::Urgent));
        drop(unacknowledged_parts);
        assert!(push_frame(&second, Priority::NORMAL));
    }

    #[test]
    fn backlog_omits_what_accumulated_behind_a_full_window() {
        let queue = SendQueue::new(Channel::Lane);
        let open_queue = queue.open();
        let push_frame = || queue.push(vec![0; 1000 - HEADER_BYTES].into(), Priority::NORMAL);
        push_frame();
        assert_eq!(queue.get_backlog_bytes(), 1000);
        open_queue.set_window_full(true);
        push_frame();
        assert_eq!(queue.get_backlog_bytes(), 0);
        open_queue.set_window_full(false);
        push_frame();
        assert_eq!(queue.get_backlog_bytes(), 1000);
        open_queue.take_chunk(3000);
        push_frame();
        assert_eq!(queue.get_backlog_bytes(), 1000);
    }
}
