//! Lets a small frame wait for the next one of its link, as far as its slack allows.
//!
//! Each chunk costs both sides a system call, and the link a parity symbol and half a packet
//! (`journal/transport-cost.md`).

use std::time::Duration;

use tokio::time::Instant;

/// The part of a frame's slack that is left for queues and for the recipient's work.
const RESERVED_SLACK: Duration = Duration::from_millis(10);
/// Later chunks restore a burst of loss, so they must follow within about this time.
const MAX_DELAY: Duration = Duration::from_millis(25);
/// From this length, a chunk's bytes cost more than the chunk itself.
const MAX_DELAYED_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Coalescer {
    last_frame_time: Option<Instant>,
    /// Until when the queued frames may wait for the next one.
    pub deadline: Option<Instant>,
}

impl Coalescer {
    /// `earlier_bytes` were queued before this frame of `frame_bytes`. The next frame is expected after
    /// the same interval as this one, so a link with little traffic delays nothing.
    pub fn record_frame(
        &mut self,
        now: Instant,
        slack: Duration,
        earlier_bytes: usize,
        frame_bytes: usize,
    ) {
        let next_time = self.last_frame_time.replace(now).map(|last_time| now + (now - last_time));
        let own_deadline = now + slack.saturating_sub(RESERVED_SLACK).min(MAX_DELAY);
        let deadline = match earlier_bytes {
            0 => Some(own_deadline),
            _ => self.deadline.map(|deadline| deadline.min(own_deadline)),
        };
        let is_small = earlier_bytes + frame_bytes < MAX_DELAYED_BYTES;
        self.deadline = deadline.filter(|&it| is_small && next_time.is_some_and(|time| time < it));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_share_a_chunk_only_if_they_are_small_frequent_and_have_slack() {
        for (interval_ms, slack_ms, frame_bytes, expected_count) in [
            (10, 0, 100, 1),
            (10, 20, 100, 1),
            (10, 25, 100, 2),
            (10, 60, 100, 3),
            (10, 60, 20_000, 2),
            (10, 60, 40_000, 1),
            (30, 60, 100, 1),
        ] {
            let (mut coalescer, mut now) = (Coalescer::default(), Instant::now());
            let (mut queued_count, mut max_count) = (0, 0);
            for _ in 0..20 {
                now += Duration::from_millis(interval_ms);
                let slack = Duration::from_millis(slack_ms);
                coalescer.record_frame(now, slack, queued_count * frame_bytes, frame_bytes);
                max_count = max_count.max(queued_count + 1);
                queued_count = if coalescer.deadline.is_some() { queued_count + 1 } else { 0 };
            }
            assert_eq!(
                max_count, expected_count,
                "{interval_ms} ms, {slack_ms} ms, {frame_bytes} B"
            );
        }
    }
}
