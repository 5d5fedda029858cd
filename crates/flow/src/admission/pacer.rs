//! F1 for clients that know no credit: the rate at which a validator reads their requests.
//!
//! A refusal follows the upload, so it cannot keep such clients from filling the downlink.

use std::time::Duration;

use kiravale_types::{TokenBucket, ValidatorIndex};

use super::fair_queue::{Class, FairQueue};

/// It exceeds what one lane can carry, and leaves room for the batches of all other lanes.
const LINK_PERCENT: u64 = 30;
const BURST_DURATION: Duration = Duration::from_millis(100);
/// It bounds the queue, whose callers may have cancelled.
const MAX_BACKLOG_S: u64 = 120;
/// Throttling ends this long after the last wait, because each change costs a frame per connection.
const THROTTLE_HOLD_DURATION: Duration = Duration::from_secs(1);

/// Members share its fixed rate as they share the lane. `T` is the driver's handle of an upload.
pub struct UploadPacer<T> {
    queue: FairQueue<(usize, T)>,
    budget: TokenBucket,
    throttled_until: Option<Duration>,
}

impl<T> UploadPacer<T> {
    /// Returns the pacer of the validator of `own_member`.
    pub fn new(own_member: ValidatorIndex, member_count: usize, link_bytes_s: u64) -> Self {
        let rate_bytes_s = link_bytes_s * LINK_PERCENT / 100;
        Self {
            queue: FairQueue::new(own_member, member_count, MAX_BACKLOG_S * rate_bytes_s),
            budget: TokenBucket::new(rate_bytes_s, BURST_DURATION),
            throttled_until: None,
        }
    }

    /// Counts an upload if it may be read at once, and returns whether it may.
    pub fn try_start_upload(&mut self, byte_count: usize, now: Duration) -> bool {
        self.queue.get_byte_count() == 0 && self.budget.try_take_tokens(byte_count, now)
    }

    /// Queues an upload whose `byte_count` is positive, or returns it if the queue is at its limit.
    pub fn push_upload(
        &mut self,
        member: ValidatorIndex,
        byte_count: usize,
        upload: T,
        now: Duration,
    ) -> Result<(), T> {
        self.queue
            .push_request(member, Class::Uncredited, byte_count as u64, (byte_count, upload), now)
            .map_err(|(_, upload)| upload)
    }

    /// Passes the uploads that are due to `start_upload`, which returns `false` for a cancelled one.
    /// Returns when to poll again, or `None` once clients need not be throttled.
    pub fn poll_uploads(
        &mut self,
        now: Duration,
        mut start_upload: impl FnMut(T) -> bool,
    ) -> Option<Duration> {
        while self.queue.get_byte_count() > 0 {
            self.throttled_until = Some(now + THROTTLE_HOLD_DURATION);
            if now < self.budget.get_ready_time() {
                return Some(self.budget.get_ready_time());
            }
            for (byte_count, upload) in self.queue.pop_requests(1) {
                if start_upload(upload) {
                    self.budget.take_tokens(byte_count, now);
                }
            }
        }
        self.throttled_until.filter(|&time| now < time)
    }
}
