//! F1 for clients that know no credit: the rate at which a validator reads their requests.
//!
//! A refusal follows the upload, so it cannot keep such clients from filling the downlink.

use std::collections::VecDeque;
use std::time::Duration;

use kiravale_types::{MemberId, TokenBucket};

use super::fair_queue::{Class, FairQueue};

/// It exceeds what one lane can carry, and leaves room for the batches of all other lanes.
const LINK_PERCENT: u64 = 30;
const BURST_DURATION: Duration = Duration::from_millis(100);
/// It bounds the queue, whose callers may have cancelled.
const MAX_BACKLOG_S: u64 = 120;
/// An upload pays for unpaced input of up to this multiple of its size, so uploads never stop.
const MAX_SURCHARGE_FACTOR: usize = 3;
/// Throttling ends this long after the last wait, because each change costs a frame per connection.
const THROTTLE_HOLD_DURATION: Duration = Duration::from_secs(1);

/// Members share its fixed rate as they share the lane. `T` is the driver's handle of a [`Read`].
pub struct UploadPacer<T> {
    starts: FairQueue<(usize, T)>,
    start_budget: TokenBucket,
    /// Slow clients accumulate started messages, whose data must not arrive all at once.
    continuations: VecDeque<(usize, T)>,
    continuation_budget: TokenBucket,
    throttled_until: Option<Duration>,
    /// The unpaced input that later uploads have not paid for yet. It is at most the rate of 1 s.
    unpaced_bytes: usize,
}

/// What a request body is about to read. Each byte count is positive.
#[derive(Debug, Clone, Copy)]
pub enum Read {
    /// The start of messages with this total length.
    Start(usize),
    /// This many bytes of a message that has started.
    Continuation(usize),
}

impl<T> UploadPacer<T> {
    /// Returns the pacer of the validator of `own_member`.
    pub fn new(own_member: MemberId, member_count: usize, link_bytes_s: u64) -> Self {
        let rate_bytes_s = link_bytes_s * LINK_PERCENT / 100;
        Self {
            starts: FairQueue::new(own_member, member_count, MAX_BACKLOG_S * rate_bytes_s),
            start_budget: TokenBucket::new(rate_bytes_s, BURST_DURATION),
            continuations: VecDeque::new(),
            continuation_budget: TokenBucket::new(rate_bytes_s, BURST_DURATION),
            throttled_until: None,
            unpaced_bytes: 0,
        }
    }

    /// Replaces `own_member`, which a new member knows only from its first validator set on.
    pub fn set_own_member(&mut self, member: MemberId) {
        self.starts.set_own_member(member);
    }

    /// Counts `read` if it may proceed at once, and returns whether it may.
    pub fn try_permit_read(&mut self, read: Read, now: Duration) -> bool {
        self.continuations.is_empty()
            && match read {
                Read::Start(byte_count) => {
                    self.starts.get_byte_count() == 0
                        && self.start_budget.try_take_tokens(byte_count, now)
                }
                Read::Continuation(byte_count) => {
                    self.continuation_budget.try_take_tokens(byte_count, now)
                }
            }
    }

    /// Counts input that no window could prevent, if clients are throttled.
    pub fn record_unpaced_input(&mut self, byte_count: usize, now: Duration) {
        if self.throttled_until > Some(now) {
            self.unpaced_bytes =
                (self.unpaced_bytes + byte_count).min(self.start_budget.get_rate() as usize);
        }
    }

    /// Queues `read`, or returns its handle if the queue is at its limit.
    pub fn push_read(
        &mut self,
        member: MemberId,
        read: Read,
        handle: T,
        now: Duration,
    ) -> Result<(), T> {
        match read {
            Read::Start(byte_count) => self
                .starts
                .push_request(
                    member,
                    Class::Uncredited,
                    byte_count as u64,
                    (byte_count, handle),
                    now,
                )
                .map_err(|(_, handle)| handle)?,
            Read::Continuation(byte_count) => self.continuations.push_back((byte_count, handle)),
        }
        Ok(())
    }

    /// Passes the reads that are due to `permit_read`, which returns `false` for a cancelled one.
    /// Returns when to poll again, or `None` once clients need not be throttled.
    pub fn poll_reads(
        &mut self,
        now: Duration,
        mut permit_read: impl FnMut(T) -> bool,
    ) -> Option<Duration> {
        while self.starts.get_byte_count() > 0 || !self.continuations.is_empty() {
            self.throttled_until = Some(now + THROTTLE_HOLD_DURATION);
            let is_start = self.continuations.is_empty();
            let budget =
                if is_start { &mut self.start_budget } else { &mut self.continuation_budget };
            if now < budget.get_ready_time() {
                return Some(budget.get_ready_time());
            }
            let (byte_count, handle) =
                self.continuations.pop_front().or_else(|| self.starts.pop_requests(1).pop())?;
            if permit_read(handle) {
                let surcharge_bytes = self.unpaced_bytes.min(MAX_SURCHARGE_FACTOR * byte_count);
                self.unpaced_bytes -= surcharge_bytes;
                budget.take_tokens(byte_count + surcharge_bytes, now);
            }
        }
        self.throttled_until.filter(|&time| now < time)
    }
}
