//! Estimates the rate of one direction of a link (`journal/link-estimate.md`). It has no clock.
//!
//! A link shows its rate only while it is overloaded: it then delivers exactly that rate, and the rest
//! of the traffic lengthens its queue or is lost.
//!
//! | Event | Reaction |
//! |---|---|
//! | In two successive intervals the queue grows, or over 10% are lost | The estimate becomes the delivered rate, and the queue drains |
//! | That continues until the lower rate shows in the samples | The lowest of those measurements counts |
//! | Delay and loss are normal again | The measurement is confirmed |
//! | They do not fall | The rate is measured again. After that the cause is not this traffic: the measurement is discarded, and they count as normal |
//! | The link delivers much less than it recently did | The queue is a peer's or a processor's, and nothing is measured. If the overload lasts, the link has slowed down |
//! | Time passes | The estimate grows to the configured rate: slowly at first, then faster |
//!
//! A route change or a pause raises the delay in one interval only, and random loss adds no delay.

use std::time::Duration;

use super::delivery::DeliveredRate;
use super::path_samples::LinkSignal;

/// A shorter queue is the result of bursts and jitter.
const MIN_QUEUEING_DELAY: Duration = Duration::from_millis(30);
/// The least growth of the queueing delay, per unit of time, that shows an overload.
const MIN_DELAY_GRADIENT: f64 = 0.02;
/// Less loss may be random.
const MIN_LOSS_FRACTION: f64 = 0.1;
/// An overload has a similar excess in successive intervals, unlike a step of the delay beside jitter.
const MAX_EXCESS_RATIO: f64 = 5.0;
/// The time in which a lower rate shows in the samples: a round trip and two intervals.
const RESPONSE_TIME: Duration = Duration::from_millis(500);
/// The measurements of one overload after which an unchanged signal has another cause.
const MAX_MEASUREMENT_COUNT: u32 = 2;
/// A measurement of this age has doubled. Each overload loses datagrams, so it grows little before that.
const DOUBLING_AGE: Duration = Duration::from_secs(15);
/// Traffic below this fraction of the configured rate is not taken for the cause of a queue.
const MIN_RATE_FRACTION: f64 = 0.05;
/// An overloaded link delivers at least this fraction of its recent peak, given the error of both.
const MIN_PEAK_FRACTION: f64 = 0.9;
/// An overload that continues for this long shows that the link has slowed down since that peak.
const SLOWDOWN_DURATION: Duration = Duration::from_millis(300);

pub(super) struct RateEstimator {
    pub delivered_rate: DeliveredRate,
    /// All rates are in bytes per second, with packet headers.
    configured_rate: f64,
    measurement: Measurement,
    overload: Option<Overload>,
    /// The delay and loss that do not depend on this validator's traffic.
    baseline: LinkSignal,
    /// The queueing delay and the excess of the previous interval, if that had a signal.
    previous_interval: Option<(Duration, f64)>,
}

#[derive(Clone, Copy)]
struct Measurement {
    rate: f64,
    age: Duration,
}

struct Overload {
    confirmed_measurement: Measurement,
    measurement_count: u32,
    /// For how long the queue has grown, or the loss has lasted, in every interval.
    unbroken_duration: Duration,
    /// The highest queueing delay since the last check, and the time since then.
    checked_delay: Duration,
    unchecked_duration: Duration,
    /// The fraction of the traffic that the link did not deliver at the last check.
    checked_excess: f64,
}

impl RateEstimator {
    pub fn new(configured_rate: f64) -> Self {
        Self {
            delivered_rate: DeliveredRate::default(),
            configured_rate,
            measurement: Measurement { rate: configured_rate, age: Duration::ZERO },
            overload: None,
            baseline: LinkSignal::default(),
            previous_interval: None,
        }
    }

    pub fn get_rate(&self) -> f64 {
        let Measurement { rate, age } = self.measurement;
        let age = age.div_duration_f64(DOUBLING_AGE);
        (rate * (1.0 + age / 10.0 + age.powi(5))).min(self.configured_rate)
    }

    /// Returns whether the queue of an overload has yet to drain.
    pub fn is_draining(&self) -> bool {
        self.overload.is_some()
    }

    /// Returns whether `signal` has more delay or loss than normal.
    pub fn is_congested(&self, signal: LinkSignal) -> bool {
        signal.queueing_delay >= self.baseline.queueing_delay + MIN_QUEUEING_DELAY
            || signal.loss_fraction >= self.baseline.loss_fraction + MIN_LOSS_FRACTION
    }

    /// Ends an interval of `duration`. `compute_rate` returns the delivered rate, given the fraction
    /// of the offered rate that the link delivers. Up to `processor_delay` of the delay may not be the link's.
    pub fn update_rate(
        &mut self,
        signal: Option<LinkSignal>,
        duration: Duration,
        processor_delay: Duration,
        compute_rate: impl Fn(f64) -> f64,
    ) {
        self.measurement.age += duration;
        let previous_interval = self.previous_interval.take();
        let Some(signal @ LinkSignal { queueing_delay, loss_fraction }) = signal else {
            // The loss has moved the paths to TCP, so the overload cannot be seen to last.
            if self.overload.take().is_some() {
                self.delivered_rate = DeliveredRate::default();
            }
            return;
        };
        self.baseline.queueing_delay = self.baseline.queueing_delay.min(queueing_delay);
        // The loss of one interval varies too much for a minimum.
        self.baseline.loss_fraction -= (self.baseline.loss_fraction - loss_fraction).max(0.0)
            * duration.div_duration_f64(DOUBLING_AGE).min(1.0);
        let (previous_delay, previous_excess) = previous_interval.unwrap_or((queueing_delay, 0.0));
        let gradient = queueing_delay.saturating_sub(previous_delay).div_duration_f64(duration);
        let added_loss = (loss_fraction - self.baseline.loss_fraction).max(0.0);
        let delivered_fraction = (1.0 - added_loss) / (1.0 + gradient);
        let has_excess = gradient >= MIN_DELAY_GRADIENT || added_loss >= MIN_LOSS_FRACTION;
        let excess = if has_excess { 1.0 - delivered_fraction } else { 0.0 };
        self.previous_interval = Some((queueing_delay, excess));
        if !self.is_congested(signal) {
            self.overload = None;
            return;
        }
        let is_sustained =
            excess.min(previous_excess) * MAX_EXCESS_RATIO > excess.max(previous_excess);
        // A sample can fall into either of two intervals, which makes the excess of one inexact.
        let rate = compute_rate(1.0 - excess.midpoint(previous_excess)).min(self.get_rate());
        let min_rate = self.configured_rate * MIN_RATE_FRACTION;
        let queueing_delay = queueing_delay.saturating_sub(processor_delay);
        let is_overloaded = is_sustained
            && rate >= min_rate
            && self.is_congested(LinkSignal { queueing_delay, ..signal });
        let should_measure = self.advance_overload(signal, excess, is_overloaded, duration);
        if self.overload.as_ref().is_some_and(|it| it.unbroken_duration >= SLOWDOWN_DURATION) {
            self.delivered_rate = DeliveredRate::default();
        }
        if should_measure && rate >= self.get_min_plausible_rate().min(self.get_rate()) {
            self.measurement = Measurement { rate: rate.max(min_rate), age: Duration::ZERO };
        }
    }

    /// Returns to the configured rate if the link has delivered clearly more than the estimate.
    pub fn discard_refuted_measurement(&mut self) {
        if self.get_rate() < self.get_min_plausible_rate() {
            self.measurement.rate = self.configured_rate;
        }
    }

    fn get_min_plausible_rate(&self) -> f64 {
        MIN_PEAK_FRACTION * self.delivered_rate.get_peak()
    }

    /// Handles a congested interval, and returns whether to measure the rate.
    fn advance_overload(
        &mut self,
        signal: LinkSignal,
        excess: f64,
        is_overloaded: bool,
        duration: Duration,
    ) -> bool {
        let Some(overload) = &mut self.overload else {
            self.overload = is_overloaded.then_some(Overload {
                confirmed_measurement: self.measurement,
                measurement_count: 1,
                unbroken_duration: Duration::ZERO,
                checked_delay: signal.queueing_delay,
                unchecked_duration: Duration::ZERO,
                checked_excess: excess,
            });
            return is_overloaded;
        };
        overload.unbroken_duration =
            (overload.unbroken_duration + duration) * u32::from(is_overloaded);
        overload.unchecked_duration += duration;
        overload.checked_delay = overload.checked_delay.max(signal.queueing_delay);
        if overload.unchecked_duration < RESPONSE_TIME {
            // These samples still describe the old rate, and the first ones saw only a part of its excess.
            return is_overloaded;
        }
        let is_falling = signal.queueing_delay + MIN_QUEUEING_DELAY / 3 <= overload.checked_delay
            || excess + MIN_LOSS_FRACTION <= overload.checked_excess;
        overload.checked_excess = excess;
        (overload.checked_delay, overload.unchecked_duration) =
            (signal.queueing_delay, Duration::ZERO);
        overload.measurement_count += u32::from(!is_falling);
        if overload.measurement_count > MAX_MEASUREMENT_COUNT {
            (self.measurement, self.baseline) = (overload.confirmed_measurement, signal);
            self.overload = None;
            return false;
        }
        !is_falling
    }
}
