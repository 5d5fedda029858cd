//! The meter in a closed loop with a model of one drop-tail link.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use kiravale_types::MemberId;

const CONFIGURED_RATE: f64 = 12.5e6;
const INTERVAL_S: f64 = 0.1;
const PEER_COUNT: usize = 6;
const FAULT_LIMIT: usize = 2;
const DATAGRAM_BYTES: f64 = 1500.0;

struct Model {
    meter: LinkMeter,
    random: SmallRng,
    /// The direction of the bottleneck. The other direction is idle.
    direction: Direction,
    link_rate: f64,
    offered_rate: f64,
    max_queue_s: f64,
    queue_s: f64,
    /// By peer, the delay and loss that do not depend on the traffic.
    added_signals: [LinkSignal; PEER_COUNT],
    thread_backlog: Duration,
    /// The queue, the loss and the sent bytes of each interval, newest first.
    history: VecDeque<(f64, f64, f64)>,
}

/// Means, except for `min_estimate`.
#[derive(Debug, Default)]
struct Statistics {
    utilization: f64,
    queue_s: f64,
    loss_fraction: f64,
    min_estimate: f64,
}

impl Model {
    fn new(seed: u64, link_fraction: f64, offered_fraction: f64) -> Self {
        Self {
            meter: LinkMeter::new(CONFIGURED_RATE),
            random: SmallRng::seed_from_u64(seed),
            direction: Direction::Outbound,
            link_rate: link_fraction * CONFIGURED_RATE,
            offered_rate: offered_fraction * CONFIGURED_RATE,
            max_queue_s: 0.1,
            queue_s: 0.0,
            added_signals: Default::default(),
            thread_backlog: Duration::ZERO,
            history: VecDeque::from([(0.0, 0.0, 0.0); 3]),
        }
    }

    fn run_intervals(&mut self, count: u32) -> Statistics {
        let mut statistics = Statistics { min_estimate: f64::MAX, ..Statistics::default() };
        for _ in 0..count {
            self.run_interval();
            let (queue_s, loss_fraction, sent_bytes) = self.history[0];
            let delivered_rate = sent_bytes * (1.0 - loss_fraction) / INTERVAL_S;
            statistics.utilization += delivered_rate / self.link_rate / f64::from(count);
            statistics.queue_s += queue_s / f64::from(count);
            statistics.loss_fraction += loss_fraction / f64::from(count);
            let LinkRates { uplink, downlink, .. } = self.meter.get_rates();
            statistics.min_estimate = statistics.min_estimate.min(uplink.min(downlink) as f64);
        }
        statistics
    }

    fn run_interval(&mut self) {
        let is_outbound = self.direction == Direction::Outbound;
        let max_rate = match self.direction {
            Direction::Outbound => self.meter.get_pace(),
            Direction::Inbound => 0.85 * self.meter.get_rates().downlink as f64,
        };
        let sent_bytes = self.offered_rate.min(max_rate) * INTERVAL_S;
        let queue_s = (self.queue_s + sent_bytes / self.link_rate - INTERVAL_S).max(0.0);
        self.queue_s = queue_s.min(self.max_queue_s);
        let loss_fraction = (queue_s - self.queue_s) * self.link_rate / sent_bytes;
        self.history.truncate(3);
        self.history.push_front((self.queue_s, loss_fraction, sent_bytes));
        for (index, added) in self.added_signals.into_iter().enumerate() {
            // The round trips are 100 to 300 ms.
            let (queue_s, loss_fraction, sent_bytes) = self.history[1 + index % 3];
            let datagram_count = (sent_bytes / DATAGRAM_BYTES / PEER_COUNT as f64).ceil() as u32;
            let arrival_probability = (1.0 - loss_fraction) * (1.0 - added.loss_fraction);
            let received_count = (0..datagram_count)
                .map(|_| u32::from(self.random.random_bool(arrival_probability)))
                .sum();
            let jitter_s = self.random.random_range(0.0..0.004);
            self.meter.add_sample(&PathSample {
                peer: MemberId(index.try_into().unwrap()),
                direction: self.direction,
                queueing_delay: added.queueing_delay + Duration::from_secs_f64(queue_s + jitter_s),
                received_count,
                lost_count: datagram_count - received_count,
                received_bytes: (f64::from(received_count) * DATAGRAM_BYTES)
                    .min(self.link_rate * INTERVAL_S / PEER_COUNT as f64)
                    as u64,
            });
        }
        let sent = SentTraffic {
            duration: Duration::from_secs_f64(INTERVAL_S),
            total_bytes: sent_bytes as u64 * u64::from(is_outbound),
            control_bytes: 0,
            reply_bytes: 0,
            thread_backlog: self.thread_backlog,
        };
        self.meter.end_interval(sent, FAULT_LIMIT);
    }

    fn assert_full_link_with_short_queue(&mut self) {
        let statistics = self.run_intervals(300);
        assert!(statistics.utilization > 0.85, "{statistics:?} at {}", self.link_rate);
        assert!(statistics.queue_s < 0.03, "{statistics:?} at {}", self.link_rate);
        // With no queue, only a loss of 10% shows an overload.
        let max_loss_fraction = if self.max_queue_s < 0.02 { 0.1 } else { 0.001 };
        assert!(
            statistics.loss_fraction < max_loss_fraction,
            "{statistics:?} at {}",
            self.link_rate
        );
    }
}

fn build_signal(delay_ms: u64, loss_fraction: f64) -> LinkSignal {
    LinkSignal { queueing_delay: Duration::from_millis(delay_ms), loss_fraction }
}

#[test]
fn slow_link_is_filled_with_a_short_queue() {
    for seed in 0..120 {
        let mut model = Model::new(seed, 0.1 + 0.8 * seed as f64 / 120.0, 1.0);
        model.direction = [Direction::Outbound, Direction::Inbound][seed as usize % 2];
        // A policer, a router and an oversized buffer.
        model.max_queue_s = [0.002, 0.1, 1.0][seed as usize % 3];
        model.added_signals.fill(build_signal(0, 0.01));
        model.run_intervals(100);
        model.assert_full_link_with_short_queue();
    }
}

#[test]
fn loss_ends_within_a_second_of_an_overload() {
    for seed in 0..20 {
        let mut model = Model::new(seed, 0.6, 0.4);
        model.run_intervals(20);
        model.offered_rate = CONFIGURED_RATE;
        model.run_intervals(10);
        assert_eq!(model.run_intervals(30).loss_fraction, 0.0);
    }
}

#[test]
fn first_measurement_is_accurate_and_probing_keeps_the_queue_short() {
    for seed in 0..20 {
        let mut model = Model::new(seed, 0.6, 0.4);
        model.run_intervals(20);
        model.offered_rate = CONFIGURED_RATE;
        model.run_intervals(8);
        let estimate = model.meter.get_rates().uplink as f64;
        assert!(estimate < 1.05 * model.link_rate, "estimate is {estimate} for seed {seed}");
        model.run_intervals(7);
        for _ in 0..200 {
            let queue_s = model.run_intervals(1).queue_s;
            assert!(queue_s < 0.075, "queue_s is {queue_s} for seed {seed}");
        }
    }
}

#[test]
fn later_intervals_of_an_overload_correct_its_first_measurement_which_then_lasts() {
    let mut estimator = RateEstimator::new(100.0);
    let mut run_interval = |delay_ms, loss_fraction| {
        let signal = Some(build_signal(delay_ms, loss_fraction));
        let duration = Duration::from_secs_f64(INTERVAL_S);
        estimator.update_rate(signal, duration, Duration::ZERO, |fraction| 90.0 * fraction);
        estimator.get_rate().round()
    };
    let signals = [(10, 0.0), (20, 0.0), (45, 0.0), (95, 0.0), (100, 0.3)];
    let rates = signals.map(|(delay_ms, loss_fraction)| run_interval(delay_ms, loss_fraction));
    assert_eq!(rates, [100.0, 100.0, 77.0, 66.0, 60.0]);
    assert!((0..70).all(|_| run_interval(0, 0.0) <= 66.0));
}

#[test]
fn estimate_returns_to_the_configured_rate_within_30_s() {
    let mut model = Model::new(1, 0.06, 1.0);
    assert!(model.run_intervals(50).min_estimate < 0.1 * CONFIGURED_RATE);
    model.link_rate = CONFIGURED_RATE;
    model.run_intervals(300);
    assert_eq!(model.run_intervals(10).min_estimate, CONFIGURED_RATE);
}

#[test]
fn random_loss_and_a_route_change_do_not_lower_the_estimate() {
    for seed in 0..40 {
        let mut model = Model::new(seed, 1.0, [0.01, 0.05, 0.2, 1.0][seed as usize % 4]);
        for delay_ms in [0, 30 + 10 * seed, 0] {
            model.added_signals.fill(build_signal(delay_ms, 0.04));
            assert_eq!(model.run_intervals(200).min_estimate, CONFIGURED_RATE, "seed {seed}");
        }
    }
}

#[test]
fn reports_of_f_peers_neither_lower_the_estimate_nor_hide_an_overload() {
    let mut model = Model::new(1, 1.0, 0.5);
    for step in 0..100 {
        model.added_signals[..FAULT_LIMIT].fill(build_signal(20 * step, 0.5));
        assert_eq!(model.run_intervals(1).min_estimate, CONFIGURED_RATE);
    }
    let mut paths = PathSamples::default();
    for index in 0..PEER_COUNT {
        paths.add_sample(&PathSample {
            peer: MemberId(index.try_into().unwrap()),
            direction: Direction::Outbound,
            queueing_delay: Duration::from_millis(if index < FAULT_LIMIT { 0 } else { 80 }),
            received_count: 100,
            lost_count: 0,
            received_bytes: 0,
        });
    }
    assert_eq!(paths.take_signal(FAULT_LIMIT), Some(build_signal(80, 0.0)));
}

#[test]
fn busy_processor_does_not_lower_the_estimate() {
    let mut model = Model::new(1, 1.0, 0.5);
    model.direction = Direction::Inbound;
    for step in 0..50 {
        // A tick can be punctual while datagrams wait.
        model.thread_backlog = Duration::from_millis(6 * step * (step % 3 / 2));
        model.added_signals.fill(build_signal(10 * step, 0.0));
        assert_eq!(model.run_intervals(1).min_estimate, CONFIGURED_RATE);
    }
}

#[test]
fn measurement_is_discarded_if_a_lower_rate_does_not_end_the_loss() {
    let mut model = Model::new(1, 1.0, 0.5);
    model.added_signals.fill(build_signal(0, 0.3));
    model.run_intervals(20);
    assert_eq!(model.run_intervals(100).min_estimate, CONFIGURED_RATE);
}

/// K620: starved processors lower the traffic, and then delay its datagrams for a few intervals.
#[test]
fn short_delay_at_a_low_rate_does_not_lower_the_estimate_below_the_recent_rate() {
    for direction in [Direction::Outbound, Direction::Inbound] {
        let mut model = Model::new(1, 0.6, 0.55);
        model.direction = direction;
        model.run_intervals(30);
        model.offered_rate = 0.3 * CONFIGURED_RATE;
        model.run_intervals(10);
        for delay_ms in [20, 45, 70, 100, 40, 0, 0] {
            model.added_signals.fill(build_signal(delay_ms, 0.0));
            let estimate = model.run_intervals(1).min_estimate;
            assert!(estimate >= model.link_rate, "estimate is {estimate} for {direction:?}");
        }
    }
}

#[test]
fn link_that_slows_down_is_measured_below_its_recent_rate() {
    for seed in 0..40 {
        let mut model = Model::new(seed, 1.0, 0.8);
        model.direction = [Direction::Outbound, Direction::Inbound][seed as usize % 2];
        model.max_queue_s = [0.002, 0.1, 1.0][seed as usize % 3];
        model.run_intervals(30);
        model.link_rate = (0.2 + 0.01 * seed as f64) * CONFIGURED_RATE;
        let estimate = model.run_intervals(15).min_estimate;
        // `PRIOR_DATAGRAM_COUNT` understates a loss of 75%, which adds a quarter.
        assert!(estimate < 1.3 * model.link_rate, "estimate is {estimate} for seed {seed}");
        model.run_intervals(50);
        model.assert_full_link_with_short_queue();
    }
}

#[test]
fn downlink_that_delivers_more_than_its_measurement_returns_to_the_configured_rate() {
    let mut meter = LinkMeter::new(CONFIGURED_RATE);
    let mut run_interval = |delay_ms, rate_fraction: f64| {
        for index in 0..PEER_COUNT {
            meter.add_sample(&PathSample {
                peer: MemberId(index.try_into().unwrap()),
                direction: Direction::Inbound,
                queueing_delay: Duration::from_millis(delay_ms),
                received_count: 50,
                lost_count: 0,
                received_bytes: (rate_fraction * CONFIGURED_RATE * INTERVAL_S) as u64
                    / PEER_COUNT as u64,
            });
        }
        let sent = SentTraffic {
            duration: Duration::from_secs_f64(INTERVAL_S),
            total_bytes: 0,
            control_bytes: 0,
            reply_bytes: 0,
            thread_backlog: Duration::ZERO,
        };
        meter.end_interval(sent, FAULT_LIMIT);
        (100.0 * meter.get_rates().downlink as f64 / CONFIGURED_RATE).round()
    };
    assert_eq!([0, 20, 45].map(|delay_ms| run_interval(delay_ms, 0.3)), [100.0, 100.0, 30.0]);
    assert!((0..20).all(|_| run_interval(0, 0.3) <= 31.0));
    assert_eq!([0; 10].map(|delay_ms| run_interval(delay_ms, 0.4))[9], 100.0);
}

/// K1010: the end of the delay would confirm any measurement that was taken during it.
#[test]
fn standing_delay_at_a_low_rate_does_not_lower_the_estimate() {
    let mut model = Model::new(1, 1.0, 0.8);
    model.run_intervals(30);
    model.offered_rate = 0.4 * CONFIGURED_RATE;
    model.run_intervals(10);
    for (delay_ms, interval_count) in [(0, 1), (30, 1), (60, 18), (0, 50)] {
        model.added_signals.fill(build_signal(delay_ms, 0.0));
        assert_eq!(model.run_intervals(interval_count).min_estimate, CONFIGURED_RATE);
    }
}
