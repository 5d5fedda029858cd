//! When TCP delivers each byte of a stream, as a pure function of a seed and the writes.
//!
//! | Case | Retransmission, after the original transmission |
//! |---|---|
//! | A later packet arrives | When that is acknowledged, and at least 1.25 round trips (RACK) |
//! | No later packet | A round trip plus 200 ms (tail loss probe, capped by the RTO) |
//! | The retransmission is lost | 1.25 round trips more under RACK, otherwise a doubled timeout |
//! | The link is blocked | At doubling timeouts, until the link is open |
//!
//! Bytes are delivered in order, so everything behind a lost packet waits for it.

use std::collections::VecDeque;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::LinkConditions;
use crate::uplink::TCP_PAYLOAD_BYTES;

/// Linux's `TCP_RTO_MIN`, the floor of the variance term of the retransmission timeout.
const MIN_TIMEOUT_MARGIN: Duration = Duration::from_millis(200);
/// Bounds the wait after a partition. The transport replaces a connection that is blocked for
/// longer, and a new one retransmits its SYN at this interval.
const MAX_BLOCKED_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_REPEATED_LOSS_COUNT: u32 = 6;
/// Once per interval, a recovery takes one more round trip. This term is fitted to real BBR
/// connections, whose p99 delay is about two round trips at both 0.1% and 1% loss.
const SLOW_RECOVERY_INTERVAL: Duration = Duration::from_secs(10);
const MAX_DELAY_MS: f64 = 3_600_000.0;

/// One direction of a connection. Times count from an arbitrary origin.
#[derive(Debug)]
pub struct TcpModel {
    random: ChaCha8Rng,
    /// Undelivered data, in stream order.
    segments: VecDeque<Segment>,
    next_slow_recovery_time: Duration,
}

#[derive(Debug)]
struct Segment {
    byte_count: usize,
    /// The arrival time or, if the segment is blocked, the time of its next retransmission.
    due_time: Duration,
    state: SegmentState,
}

#[derive(Debug, Clone, Copy)]
enum SegmentState {
    /// `due_time` is final.
    InFlight,
    /// `due_time` assumes a timeout; a later packet that arrives can bring it forward.
    Lost { sent_time: Duration, repeated_loss_count: u32 },
    /// `timeout` is the interval that ends at `due_time`.
    Blocked { timeout: Duration },
}

/// [`LinkConditions`] with every value in its valid range.
pub(super) struct Path {
    pub delay: Duration,
    pub jitter: Duration,
    pub loss_probability: f64,
    pub is_blocked: bool,
}

impl TcpModel {
    /// Creates an idle connection.
    pub fn new(seed: u64) -> Self {
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            segments: VecDeque::new(),
            next_slow_recovery_time: Duration::ZERO,
        }
    }

    /// Transmits `byte_count` bytes at `now`.
    pub fn send_bytes(&mut self, now: Duration, byte_count: usize, conditions: &LinkConditions) {
        let path = Path::new(conditions);
        if path.is_blocked {
            let timeout = path.compute_timeout();
            let state = SegmentState::Blocked { timeout };
            self.segments.push_back(Segment { byte_count, due_time: now + timeout, state });
            return;
        }
        let arrival_time = now + path.delay + path.jitter.mul_f64(self.random.random());
        for offset in (0..byte_count).step_by(TCP_PAYLOAD_BYTES) {
            let packet_bytes = TCP_PAYLOAD_BYTES.min(byte_count - offset);
            if self.random.random_bool(path.loss_probability) {
                self.add_lost_packet(now, packet_bytes, &path);
            } else {
                self.detect_losses(now, &path);
                self.add_packet(arrival_time, packet_bytes);
            }
        }
    }

    /// Returns the time of the next call to [`TcpModel::take_delivered_bytes`], if data is
    /// undelivered. [`TcpModel::send_bytes`] can bring it forward.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.segments.front().map(|segment| segment.due_time)
    }

    /// Returns the number of bytes that have become readable by `now`.
    pub fn take_delivered_bytes(&mut self, now: Duration, conditions: &LinkConditions) -> usize {
        let mut delivered_bytes = 0;
        while let Some(segment) = self.segments.front_mut()
            && segment.due_time <= now
        {
            if let SegmentState::Blocked { timeout } = &mut segment.state {
                let path = Path::new(conditions);
                if path.is_blocked {
                    *timeout = (*timeout * 2).min(MAX_BLOCKED_TIMEOUT);
                    segment.due_time = now + *timeout;
                } else {
                    self.retransmit_blocked_segments(now + path.delay);
                }
            } else {
                delivered_bytes += segment.byte_count;
                self.segments.pop_front();
            }
        }
        delivered_bytes
    }

    pub(super) fn set_seed(&mut self, seed: u64) {
        self.random = ChaCha8Rng::seed_from_u64(seed);
    }

    fn add_packet(&mut self, due_time: Duration, byte_count: usize) {
        match self.segments.back_mut() {
            Some(last)
                if matches!(last.state, SegmentState::InFlight) && last.due_time >= due_time =>
            {
                last.byte_count += byte_count;
            }
            _ => {
                let state = SegmentState::InFlight;
                self.segments.push_back(Segment { byte_count, due_time, state });
            }
        }
    }

    fn add_lost_packet(&mut self, now: Duration, byte_count: usize, path: &Path) {
        let repeated_loss_count = (0..MAX_REPEATED_LOSS_COUNT)
            .take_while(|_| self.random.random_bool(path.loss_probability))
            .count() as u32;
        let total_timeout = path.compute_timeout() * ((2 << repeated_loss_count) - 1);
        let state = SegmentState::Lost { sent_time: now, repeated_loss_count };
        let due_time = now + total_timeout + path.delay;
        self.segments.push_back(Segment { byte_count, due_time, state });
    }

    /// Applies the acknowledgement of a packet that is sent at `now`. Every packet that arrives
    /// does this, so the undetected losses are always the last segments.
    fn detect_losses(&mut self, now: Duration, path: &Path) {
        for segment in self.segments.iter_mut().rev() {
            let SegmentState::Lost { sent_time, repeated_loss_count } = segment.state else {
                return;
            };
            let round_trip = path.delay * 2;
            let detection_delay = round_trip + round_trip / 4;
            let retransmission_time = (now + round_trip).max(sent_time + detection_delay)
                + detection_delay * repeated_loss_count;
            segment.due_time = segment.due_time.min(retransmission_time + path.delay);
            if now >= self.next_slow_recovery_time {
                self.next_slow_recovery_time = now + SLOW_RECOVERY_INTERVAL;
                segment.due_time += round_trip;
            }
            segment.state = SegmentState::InFlight;
        }
    }

    fn retransmit_blocked_segments(&mut self, arrival_time: Duration) {
        for segment in &mut self.segments {
            if let SegmentState::Blocked { .. } = segment.state {
                (segment.due_time, segment.state) = (arrival_time, SegmentState::InFlight);
            }
        }
    }
}

impl Path {
    pub fn new(conditions: &LinkConditions) -> Self {
        // Unlike `clamp`, this maps NaN to zero.
        let limit_value = |value: f64, max: f64| if value > 0.0 { value.min(max) } else { 0.0 };
        let convert_ms = |ms| Duration::from_secs_f64(limit_value(ms, MAX_DELAY_MS) / 1e3);
        Self {
            delay: convert_ms(conditions.delay_ms),
            jitter: convert_ms(conditions.jitter_ms),
            loss_probability: limit_value(conditions.loss_percent, 100.0) / 100.0,
            is_blocked: conditions.is_blocked || conditions.loss_percent >= 100.0,
        }
    }

    fn compute_timeout(&self) -> Duration {
        self.delay * 2 + MIN_TIMEOUT_MARGIN
    }
}
