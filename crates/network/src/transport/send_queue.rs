//! The byte-bounded queue between senders and one connection's writer.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Channel;
use super::coalescing::Coalescer;
use super::framing::{HEADER_BYTES, encode_length};

/// Counted for each frame in addition to its length, which bounds a queue of empty frames.
const FRAME_OVERHEAD_BYTES: usize = 64;

/// When a frame gets the uplink.
#[derive(Debug, Clone, Copy)]
pub enum Priority {
    /// Before every other frame of its channel.
    Urgent,
    /// As if it were queued this much later. It may wait for the next frame meanwhile. The frames
    /// to one peer keep their order.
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

/// What a session does next.
pub(super) enum ChunkStep {
    Send(ChunkInfo),
    WindowFull,
    /// The queued frames wait for the next one until this time.
    WaitUntil(Instant),
    /// See [`WriterStep::ReportRecovery`].
    ReportRecovery,
    Empty,
}

#[derive(Clone, Copy)]
pub(super) struct ChunkInfo {
    pub chunk_bytes: usize,
    /// When its last frame was queued, plus that frame's slack.
    pub queued_at: Instant,
    pub is_urgent: bool,
    pub has_whole_frames: bool,
    /// Whether the queue has not been empty since the peer's window was full.
    pub has_window_backlog: bool,
    /// Whether the next step would be [`ChunkStep::Empty`].
    pub is_last: bool,
}

/// Keeps a queue open. Dropping it discards the queued frames and refuses new ones.
pub(super) struct OpenQueue<'a>(&'a SendQueue);

#[derive(Default)]
struct State {
    writer: Option<Waker>,
    /// Set from a wake-up of the writer until the queue is empty, so that an outbox is not split.
    is_flush_requested: bool,
    /// What the writer has not taken of the frame that it has started.
    remainder: Bytes,
    is_remainder_urgent: bool,
    last_queue_time: Option<Instant>,
    coalescer: Coalescer,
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
        if state.coalescer.deadline.is_some() {
            return 0;
        }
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
            let now = Instant::now();
            state.coalescer.record_frame(now, slack, state.get_queued_bytes(), frame.len());
            state.get_frames(is_urgent).append_frame(frame, now + slack);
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
                    state.ordinary.append_frame(frame, Instant::now());
                    break;
                }
            }
            capacity_changed.await;
        }
        self.wake_writer();
        true
    }

    pub(super) fn wake_writer(&self) {
        let mut state = self.state.lock();
        state.is_flush_requested = true;
        state.writer.iter().for_each(Waker::wake_by_ref);
    }

    /// Sets what [`SendQueue::wake_writer`] wakes, until the queue closes.
    pub(super) fn set_writer(&self, writer: Waker) {
        self.state.lock().writer = Some(writer);
    }

    /// Returns whether an urgent frame, or a part of one, is queued.
    pub(super) fn is_urgent(&self) -> bool {
        self.state.lock().is_urgent()
    }

    /// Moves a chunk of up to `capacity` bytes to the empty `parts`, like [`OpenQueue::take_chunk`].
    /// `capacity` is `None` while the peer's window is full.
    pub(super) fn take_next_chunk(
        &self,
        capacity: Option<usize>,
        parts: &mut Vec<Bytes>,
    ) -> ChunkStep {
        let state = &mut *self.state.lock();
        match state.take_step() {
            Some(WriterStep::WriteFrames) if state.is_flush_requested => {}
            Some(WriterStep::ReportRecovery) => return ChunkStep::ReportRecovery,
            _ => return ChunkStep::Empty,
        }
        let Some(max_bytes) = capacity else {
            state.window_blocked_bytes = usize::MAX;
            return ChunkStep::WindowFull;
        };
        if let Some(deadline) = state.coalescer.deadline.filter(|&it| it > Instant::now()) {
            return ChunkStep::WaitUntil(deadline);
        }
        state.coalescer.deadline = None;
        let (is_urgent, is_frame_start) = (state.is_urgent(), state.remainder.is_empty());
        let has_window_backlog = state.window_blocked_bytes > 0;
        state.take_chunk(max_bytes, self.tracks_sent_frames, parts);
        state.is_flush_requested = state.get_queued_bytes() > 0;
        ChunkStep::Send(ChunkInfo {
            chunk_bytes: parts.iter().map(Bytes::len).sum(),
            queued_at: state.last_queue_time.expect("a frame has started"),
            is_urgent,
            has_whole_frames: is_frame_start && state.remainder.is_empty(),
            has_window_backlog,
            is_last: !state.is_flush_requested && !state.is_overflowed,
        })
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
        poll_fn(|context| {
            let mut state = self.0.state.lock();
            state.writer = Some(context.waker().clone());
            state.take_step().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    pub(super) fn set_standby(&self, is_standby: bool) {
        self.0.state.lock().is_standby = is_standby;
    }

    /// Removes up to `max_bytes` of the stream of frames and their length prefixes.
    ///
    /// A frame is split only if it exceeds `max_bytes` by itself. So most chunks may pass a lost one.
    pub(super) fn take_chunk(&self, max_bytes: usize) -> Vec<Bytes> {
        let mut parts = Vec::new();
        self.0.state.lock().take_chunk(max_bytes, self.0.tracks_sent_frames, &mut parts);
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

    fn is_urgent(&self) -> bool {
        !self.urgent.frames.is_empty() || self.is_remainder_urgent && !self.remainder.is_empty()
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

    fn take_chunk(&mut self, max_bytes: usize, tracks_sent_frames: bool, parts: &mut Vec<Bytes>) {
        let mut free_bytes = max_bytes;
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
                parts.push(encode_length(frame.len()));
                free_bytes -= HEADER_BYTES;
                (self.remainder, self.is_remainder_urgent) = (frame, is_urgent);
            }
            let part = self.remainder.split_to(self.remainder.len().min(free_bytes));
            free_bytes -= part.len();
            parts.push(part);
        }
        self.window_blocked_bytes = self.window_blocked_bytes.min(self.get_queued_bytes());
    }
}

impl Frames {
    fn get_memory_bytes(&self) -> usize {
        self.wire_bytes + self.frames.len() * FRAME_OVERHEAD_BYTES
    }

    fn append_frame(&mut self, frame: Bytes, queued_at: Instant) {
        self.wire_bytes += HEADER_BYTES + frame.len();
        self.frames.push_back((frame, queued_at));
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
        assert!(!queue.is_urgent());
        queue.push("urgent".into(), Priority::Urgent);
        assert!(queue.is_urgent());
        assert_eq!(open_queue.take_chunk(20).concat(), b"ed\x06\0\0\0urgent");
        assert!(!queue.is_urgent());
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
        queue.wake_writer();
        assert!(matches!(queue.take_next_chunk(None, &mut Vec::new()), ChunkStep::WindowFull));
        push_frame();
        assert_eq!(queue.get_backlog_bytes(), 0);
        queue.take_next_chunk(Some(100), &mut Vec::new());
        push_frame();
        assert_eq!(queue.get_backlog_bytes(), 1000);
        open_queue.take_chunk(3000);
        push_frame();
        assert_eq!(queue.get_backlog_bytes(), 1000);
    }
}
