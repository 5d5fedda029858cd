//! Measures both directions of a validator's link. It has no clock.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use super::path_samples::{Direction, LinkSignal, PathSample, PathSamples};
use super::rate_estimator::RateEstimator;

/// The shortest interval. It spans two ticks of the sessions, also if the first one was late.
pub(super) const MIN_INTERVAL: Duration = Duration::from_millis(90);
/// The intervals for which the traffic is kept. A sample describes what was sent a round trip ago.
const TRAFFIC_INTERVAL_COUNT: usize = 5;
/// The rest of the link carries what the scheduler does not see, such as TCP acknowledgements.
const LINK_UTILIZATION: f64 = 0.95;
/// The same while a queue in the network drains.
const DRAINING_UTILIZATION: f64 = 0.8;

/// The estimated rates of a link, in bytes per second with packet headers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct LinkRates {
    pub uplink: u64,
    pub downlink: u64,
    /// The part of `uplink` that the replies to clients use.
    pub replies: u64,
}

/// What the scheduler has released in one interval.
#[derive(Clone, Copy)]
pub(super) struct SentTraffic {
    pub duration: Duration,
    pub total_bytes: u64,
    pub control_bytes: u64,
    pub reply_bytes: u64,
    /// The highest lateness of its thread.
    pub thread_backlog: Duration,
}

pub(super) struct LinkMeter {
    /// By [`Direction`].
    paths: [PathSamples; 2],
    uplink: RateEstimator,
    downlink: RateEstimator,
    /// The bytes that have arrived in this interval.
    received_bytes: u64,
    /// The last intervals, each with its `received_bytes`.
    traffic: VecDeque<(SentTraffic, u64)>,
}

impl LinkMeter {
    pub fn new(configured_rate: f64) -> Self {
        Self {
            paths: Default::default(),
            uplink: RateEstimator::new(configured_rate),
            downlink: RateEstimator::new(configured_rate),
            received_bytes: 0,
            traffic: VecDeque::new(),
        }
    }

    pub fn get_rates(&self) -> LinkRates {
        LinkRates {
            uplink: self.uplink.get_rate() as u64,
            downlink: self.downlink.get_rate() as u64,
            replies: self.compute_peak_rate(|(sent, _)| sent.reply_bytes) as u64,
        }
    }

    /// Returns the bytes per second that the scheduler may release.
    pub fn get_pace(&self) -> f64 {
        let is_draining = self.uplink.is_draining();
        self.uplink.get_rate() * if is_draining { DRAINING_UTILIZATION } else { LINK_UTILIZATION }
    }

    pub fn add_sample(&mut self, sample: &PathSample) {
        self.paths[sample.direction as usize].add_sample(sample);
        if sample.direction == Direction::Inbound {
            self.add_received_bytes(sample.received_bytes);
        }
    }

    pub fn add_received_bytes(&mut self, byte_count: u64) {
        self.received_bytes += byte_count;
    }

    pub fn end_interval(&mut self, sent: SentTraffic, fault_limit: usize) {
        self.traffic.truncate(TRAFFIC_INTERVAL_COUNT - 1);
        let received_bytes = std::mem::take(&mut self.received_bytes);
        self.traffic.push_front((sent, received_bytes));
        let sent_rate = self.compute_peak_rate(|(sent, _)| sent.total_bytes);
        let received_rate = self.compute_peak_rate(|&(_, received_bytes)| received_bytes);
        // No estimate lowers the control traffic, so one near its rate would only delay votes.
        let min_rate = 2.0 * self.compute_peak_rate(|(sent, _)| sent.control_bytes);
        let [outbound, inbound] = self.paths.each_mut().map(|paths| paths.take_signal(fault_limit));
        self.uplink.delivered_rate.add_interval(sent.duration, sent.total_bytes, outbound);
        // Received bytes have passed any queue and any loss.
        let no_congestion = Some(LinkSignal::default());
        self.downlink.delivered_rate.add_interval(sent.duration, received_bytes, no_congestion);
        self.downlink.discard_refuted_measurement();
        let backlogs = self.traffic.iter().map(|(sent, _)| sent.thread_backlog);
        // The peer's thread adds to a path's delay too, and carries a similar load.
        let processor_delay = 2 * backlogs.max().unwrap_or_default();
        // If most validators' links are overloaded in one direction, all paths show it in both. The
        // busier direction is then the overloaded one, and the other is at least as fast.
        let is_ambiguous = inbound.is_some_and(|signal| self.downlink.is_congested(signal));
        let min_uplink_rate = if is_ambiguous { received_rate.max(min_rate) } else { min_rate };
        self.uplink.update_rate(outbound, sent.duration, processor_delay, |delivered_fraction| {
            (sent_rate * delivered_fraction).max(min_uplink_rate)
        });
        self.downlink.update_rate(inbound, sent.duration, processor_delay, |_| {
            received_rate.max(sent_rate).max(min_rate)
        });
        let rates = self.get_rates();
        tracing::trace!(?outbound, ?inbound, sent_rate, received_rate, ?rates, "link interval");
    }

    /// Returns the highest rate of two successive intervals.
    fn compute_peak_rate(&self, get_bytes: fn(&(SentTraffic, u64)) -> u64) -> f64 {
        let pairs = self.traffic.iter().zip(self.traffic.iter().skip(1));
        let rates = pairs.map(|(newer, older)| {
            (get_bytes(newer) + get_bytes(older)) as f64
                / (newer.0.duration + older.0.duration).as_secs_f64()
        });
        rates.fold(0.0, f64::max)
    }
}
