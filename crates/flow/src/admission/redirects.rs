//! F2: a validator that is clearly slower than its neighbors redirects streams to them.
//!
//! A member's *delay* is the wait of its requests for the lane, plus the age of the oldest one in the
//! lane. So a slow validator and a full lane are one case. The validator asks its nearest peers for
//! their latency, and compares each answer with the delay that it had when it asked. A stall raises both,
//! and under an overload no peer has room, so neither redirects a stream.
//!
//! | Observation | Reaction |
//! |---|---|
//! | The ledger commits, and f + 1 peers with room, two of them nearby, are clearly faster | It redirects a share of the member's streams, which grows with the difference. |
//! | It has been about as fast as its peers for a second, and has room | It recalls one stream, then twice as many per second, up to an eighth. |
//! | It redirects again after a recall | The pause before the next recall doubles. |

use std::ops::RangeInclusive;
use std::time::Duration;

use kiravale_types::Height;
use kiravale_types::ValidatorIndex;
use kiravale_types::status::Status;

use super::Admission;
use super::peer_latencies::PeerLatencies;
use super::window::WINDOW_DURATION;
use crate::StatusReport;
use crate::latency::LATENCY_MARGIN;

const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// Redirected clients have moved after this long.
const REDIRECT_INTERVAL: Duration = Duration::from_millis(300);
/// The pause between a redirect and the first recall.
const RECALL_PAUSE: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(32);
/// The requests of recalled streams have shown their latency after this long.
const RECALL_INTERVAL: Duration = Duration::from_secs(1);
/// One recall takes back at most the streams divided by this.
const RECALL_DIVISOR: usize = 8;
/// No stream is recalled while the demand exceeds this part of the lane's rate.
const MAX_RECALL_UTILIZATION: f64 = 0.75;

#[derive(Default)]
pub(super) struct Redirects {
    /// What the credits of redirected streams name.
    pub targets: Vec<ValidatorIndex>,
    /// Present while a request is pending or a stream is redirected.
    tick_at: Option<Duration>,
    /// The committed height at the last tick.
    height: Height,
    peers: PeerLatencies,
    next_redirect_at: Duration,
    next_recall_at: Duration,
    recall_pause: Duration,
    /// The size and the time of the last recall, if one has followed the last redirect.
    last_recall: Option<(usize, Duration)>,
}

impl Redirects {
    fn record_redirect(&mut self, now: Duration) {
        let (shortest, longest) = RECALL_PAUSE.into_inner();
        let factor = match self.last_recall.take() {
            Some((_, time)) if now < time + longest => 2,
            Some(_) => 0,
            None => 1,
        };
        self.recall_pause = (self.recall_pause * factor).clamp(shortest, longest);
        self.next_redirect_at = now + REDIRECT_INTERVAL;
        self.next_recall_at = now + self.recall_pause;
    }

    /// Returns whether a new stream of a member with redirected ones is redirected too.
    pub fn is_recall_paused(&self) -> bool {
        self.last_recall.is_none()
    }
}

impl<T, S: Clone> Admission<T, S> {
    /// Redirects and recalls streams. Call it at [`Admission::get_redirect_deadline`], and then
    /// [`Admission::poll_output`]. It returns the peers to ask for their status, whose answers go to [`Admission::handle_peer_status`].
    pub fn poll_redirects(
        &mut self,
        status: &Status,
        get_own_index: impl FnOnce() -> ValidatorIndex,
        now: Duration,
    ) -> Vec<ValidatorIndex> {
        let Some(tick_at) = self.redirects.tick_at.take_if(|time| *time <= now) else {
            return Vec::new();
        };
        let lane_delay = self.meter.get_oldest_age(now);
        let compute_delay = |(&member, credits): (_, &super::MemberCredits<S>)| {
            let window_bytes = self.window.get_byte_count() / self.queue.get_share_divisor(member);
            let window_count = credits.get_client_backlog_bytes() as f64 / window_bytes as f64;
            let queued_at = self.queue.get_oldest_credited_arrival(member).unwrap_or(now);
            let wait = self.input_delay + WINDOW_DURATION.mul_f64(window_count) + (now - queued_at);
            wait + lane_delay.unwrap_or_default()
        };
        let delays = Vec::from_iter(self.credits.iter().map(compute_delay));
        let Some(&max_delay) = delays.iter().max() else { return Vec::new() };
        if lane_delay.is_some() || self.has_queued_requests() || self.has_redirected_streams() {
            self.redirects.tick_at = Some(now + TICK_INTERVAL);
        }
        self.redirects.peers.update_peers(status, get_own_index(), now);
        // The lateness of this tick shows a lack of processors, also with no request to measure.
        let is_strained = now - tick_at > LATENCY_MARGIN / 2
            || (self.redirects.peers.get_reference())
                .is_some_and(|latency| max_delay.saturating_sub(latency) > LATENCY_MARGIN)
            || self.demand.get_declared_rate() as f64
                > MAX_RECALL_UTILIZATION * status.lane_rate_bytes_s as f64;
        self.recall_streams(is_strained, now);
        // During a stall an idle peer still reports its last latency.
        if std::mem::replace(&mut self.redirects.height, status.height) == status.height {
            return Vec::new();
        }
        if self.redirects.next_redirect_at <= now {
            self.redirect_streams(delays, now);
        }
        self.redirects.peers.start_queries(max_delay, now)
    }

    /// Returns when [`Admission::poll_redirects`] is due.
    pub fn get_redirect_deadline(&self) -> Option<Duration> {
        self.redirects.tick_at
    }

    /// Reports the answer to a query of [`Admission::poll_redirects`]. A failed one needs no call.
    pub fn handle_peer_status(&mut self, peer: ValidatorIndex, report: StatusReport) {
        self.redirects.peers.record_answer(peer, report);
    }

    pub(super) fn schedule_redirect_tick(&mut self, now: Duration) {
        self.redirects.tick_at.get_or_insert(now + TICK_INTERVAL);
    }

    pub(super) fn has_redirected_streams(&self) -> bool {
        self.credits.values().any(|credits| credits.get_redirected_count() > 0)
    }

    /// `delays` are in the order of `self.credits`.
    fn redirect_streams(&mut self, delays: Vec<Duration>, now: Duration) {
        let mut count = 0;
        for (credits, delay) in self.credits.values_mut().zip(delays) {
            if let Some(faster) = self.redirects.peers.find_faster_neighbors(delay) {
                // A few streams that stayed at twice the latency would be the member's whole tail.
                let share = (2.0 * (1.0 - faster.latency.div_duration_f64(delay))).min(1.0);
                self.redirects.targets = faster.validators;
                count += credits.redirect_streams(share, &mut self.notified_streams);
            }
        }
        if count > 0 {
            self.redirect_count += count as u64;
            self.redirects.record_redirect(now);
            self.schedule_redirect_tick(now);
        }
    }

    fn recall_streams(&mut self, is_strained: bool, now: Duration) {
        let is_due = self.redirects.next_recall_at <= now && self.has_redirected_streams();
        if is_strained || is_due {
            self.redirects.next_recall_at =
                self.redirects.next_recall_at.max(now + RECALL_INTERVAL);
        }
        if is_strained || !is_due {
            return;
        }
        let stream_count: usize = self.credits.values().map(|it| it.get_stream_count()).sum();
        let doubled_count = self.redirects.last_recall.map_or(1, |(count, _)| 2 * count);
        let mut count = doubled_count.min(stream_count.div_ceil(RECALL_DIVISOR));
        self.redirects.last_recall = Some((count, now));
        for credits in self.credits.values_mut() {
            count -= credits.recall_streams(count, &mut self.notified_streams);
        }
    }
}
