//! The queueing delay and the loss of each direction of a session, for the uplink's rate estimate.
//!
//! Each datagram has its sender's time. The clocks differ by an unknown offset, which cancels when
//! the lowest recent one-way delay is subtracted, as in LEDBAT (RFC 6817).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// The unit of times and delays on the wire. They wrap after 16 s.
const TIME_UNIT_US: u64 = 250;
/// The base delay is the lowest of one to two periods of this length, so it follows clock drift.
const BASE_PERIOD_TICK_COUNT: u32 = 300;

/// What a receiver tells the sender of its datagrams.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PathReport {
    /// One more than the lowest queueing delay since the last report, or 0 if no datagram arrived.
    queueing_delay: u16,
    /// The datagrams that arrived since the last report, and those that were lost. The sender's own count
    /// describes a later round trip, so after a fall of its rate it would overstate the loss.
    received_count: u8,
    lost_count: u8,
}

/// One direction of a session during one tick.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PathMeasurement {
    /// The lowest one-way delay, less the base delay.
    pub queueing_delay: Duration,
    /// The datagrams that arrived.
    pub received_count: u32,
    /// The datagrams that the path lost.
    pub lost_count: u32,
    /// With all headers. It is 0 for the outbound direction.
    pub received_bytes: u64,
}

#[derive(Default)]
pub(super) struct PathMeter {
    time: u16,
    /// The lowest difference of arrival and send time, of the previous and of the current period.
    base_delays: [Option<u16>; 2],
    period_tick_count: u32,
    unreported: Totals,
    inbound: Totals,
    outbound: Totals,
}

#[derive(Default)]
struct Totals {
    queueing_delay: Option<u16>,
    received_count: u32,
    lost_count: u32,
    wire_bytes: u64,
}

impl PathMeter {
    pub fn set_time(&mut self, now: Duration) {
        self.time = (now.as_micros() as u64 / TIME_UNIT_US) as u16;
    }

    pub fn get_time(&self) -> u16 {
        self.time
    }

    pub fn record_arrival(&mut self, send_time: u16, lost_count: u16, wire_bytes: usize) {
        let delay = self.time.wrapping_sub(send_time);
        let current_base = select_lower(self.base_delays[1], delay);
        self.base_delays[1] = Some(current_base);
        let queueing_delay = delay.wrapping_sub(select_lower(self.base_delays[0], current_base));
        self.unreported.add_datagrams(queueing_delay, 1, lost_count.into());
        self.inbound.add_datagrams(queueing_delay, 1, lost_count.into());
        self.inbound.wire_bytes += wire_bytes as u64;
    }

    /// Counts above 255 keep only their ratio.
    pub fn take_report(&mut self) -> PathReport {
        let Totals { queueing_delay, received_count, lost_count, .. } =
            std::mem::take(&mut self.unreported);
        let divisor = received_count.max(lost_count).div_ceil(u8::MAX.into()).max(1);
        PathReport {
            queueing_delay: queueing_delay.map_or(0, |it| it.saturating_add(1)),
            received_count: (received_count / divisor) as u8,
            lost_count: (lost_count / divisor) as u8,
        }
    }

    pub fn handle_report(&mut self, report: PathReport) {
        if let Some(queueing_delay) = report.queueing_delay.checked_sub(1) {
            let (received_count, lost_count) = (report.received_count, report.lost_count);
            self.outbound.add_datagrams(queueing_delay, received_count.into(), lost_count.into());
        }
    }

    pub fn handle_tick(&mut self) {
        self.period_tick_count = self.period_tick_count.saturating_add(1);
        if self.period_tick_count >= BASE_PERIOD_TICK_COUNT && self.base_delays[1].is_some() {
            (self.period_tick_count, self.base_delays) = (0, [self.base_delays[1], None]);
        }
    }

    pub fn take_measurements(&mut self) -> [Option<PathMeasurement>; 2] {
        [&mut self.outbound, &mut self.inbound].map(|totals| {
            let queueing_delay = u64::from(totals.queueing_delay?);
            let Totals { received_count, lost_count, wire_bytes, .. } = std::mem::take(totals);
            Some(PathMeasurement {
                queueing_delay: Duration::from_micros(queueing_delay * TIME_UNIT_US),
                received_count,
                lost_count,
                received_bytes: wire_bytes,
            })
        })
    }
}

impl Totals {
    fn add_datagrams(&mut self, queueing_delay: u16, received_count: u32, lost_count: u32) {
        let lowest_delay = self.queueing_delay.map_or(queueing_delay, |it| it.min(queueing_delay));
        self.queueing_delay = Some(lowest_delay);
        self.received_count = self.received_count.saturating_add(received_count);
        self.lost_count = self.lost_count.saturating_add(lost_count);
    }
}

/// Compares modulo 2^16.
fn select_lower(first: Option<u16>, second: u16) -> u16 {
    first.filter(|&first| second.wrapping_sub(first).cast_signed() >= 0).unwrap_or(second)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_sides_measure_the_queueing_delay_and_the_loss_at_any_clock_offset() {
        for offset_ms in (0..20_000).step_by(777) {
            let (mut sender, mut receiver) = (PathMeter::default(), PathMeter::default());
            for tick in 0..1000 {
                let (queueing_ms, lost_count) = (tick % 100, tick as u16 % 200);
                sender.set_time(Duration::from_millis(50 * tick));
                receiver.set_time(Duration::from_millis(50 * tick + offset_ms + queueing_ms));
                receiver.record_arrival(sender.get_time(), lost_count, 100);
                receiver.handle_tick();
                sender.handle_report(receiver.take_report());
                let outbound = PathMeasurement {
                    queueing_delay: Duration::from_millis(queueing_ms),
                    received_count: 1,
                    lost_count: lost_count.into(),
                    received_bytes: 0,
                };
                let inbound = PathMeasurement { received_bytes: 100, ..outbound };
                assert_eq!(sender.take_measurements(), [Some(outbound), None]);
                assert_eq!(receiver.take_measurements(), [None, Some(inbound)]);
            }
            sender.handle_report(receiver.take_report());
            assert_eq!(sender.take_measurements(), [None, None]);
        }
    }

    /// K620: the sender has stopped its datagrams when the report of their loss arrives.
    #[test]
    fn outbound_loss_fraction_is_that_of_the_reported_datagrams() {
        for received_count in [30, 255, 256, 90_000] {
            let (mut sender, mut receiver) = (PathMeter::default(), PathMeter::default());
            for index in 0..received_count {
                receiver.record_arrival(0, u16::from(index % 2 == 0), 100);
            }
            sender.handle_report(receiver.take_report());
            let outbound = sender.take_measurements()[0].unwrap();
            let fraction = f64::from(outbound.lost_count)
                / f64::from(outbound.lost_count + outbound.received_count);
            assert!((fraction - 1.0 / 3.0).abs() < 0.01, "fraction is {fraction} in {outbound:?}");
        }
    }
}
