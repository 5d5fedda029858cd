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
    /// The lost datagrams of the session, modulo 2^16.
    lost_count: u16,
}

/// One direction of a session during one tick.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PathMeasurement {
    /// The lowest one-way delay, less the base delay.
    pub queueing_delay: Duration,
    /// For the outbound direction, the sent datagrams less `lost_count`.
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
    unreported_delay: Option<u16>,
    lost_count: u16,
    peer_lost_count: u16,
    inbound: Totals,
    outbound: Totals,
}

#[derive(Default)]
struct Totals {
    queueing_delay: Option<u16>,
    datagram_count: u32,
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

    pub fn record_sent_datagrams(&mut self, count: usize) {
        self.outbound.datagram_count = self.outbound.datagram_count.saturating_add(count as u32);
    }

    pub fn record_arrival(&mut self, send_time: u16, lost_count: u16, wire_bytes: usize) {
        let delay = self.time.wrapping_sub(send_time);
        let current_base = select_lower(self.base_delays[1], delay);
        self.base_delays[1] = Some(current_base);
        let queueing_delay = delay.wrapping_sub(select_lower(self.base_delays[0], current_base));
        lower_minimum(&mut self.unreported_delay, queueing_delay);
        self.lost_count = self.lost_count.wrapping_add(lost_count);
        let totals = &mut self.inbound;
        lower_minimum(&mut totals.queueing_delay, queueing_delay);
        totals.datagram_count = totals.datagram_count.saturating_add(1 + u32::from(lost_count));
        totals.lost_count = totals.lost_count.saturating_add(lost_count.into());
        totals.wire_bytes += wire_bytes as u64;
    }

    pub fn take_report(&mut self) -> PathReport {
        let queueing_delay = self.unreported_delay.take().map_or(0, |it| it.saturating_add(1));
        PathReport { queueing_delay, lost_count: self.lost_count }
    }

    /// A report over TCP may be older than one in a datagram.
    pub fn handle_report(&mut self, report: PathReport) {
        let lost_count = report.lost_count.wrapping_sub(self.peer_lost_count);
        if let Some(queueing_delay) = report.queueing_delay.checked_sub(1)
            && lost_count.cast_signed() >= 0
        {
            self.peer_lost_count = report.lost_count;
            self.outbound.lost_count = self.outbound.lost_count.saturating_add(lost_count.into());
            lower_minimum(&mut self.outbound.queueing_delay, queueing_delay);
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
            let Totals { datagram_count, lost_count, wire_bytes, .. } = std::mem::take(totals);
            Some(PathMeasurement {
                queueing_delay: Duration::from_micros(queueing_delay * TIME_UNIT_US),
                received_count: datagram_count.saturating_sub(lost_count),
                lost_count,
                received_bytes: wire_bytes,
            })
        })
    }
}

/// Compares modulo 2^16.
fn select_lower(first: Option<u16>, second: u16) -> u16 {
    first.filter(|&first| second.wrapping_sub(first).cast_signed() >= 0).unwrap_or(second)
}

fn lower_minimum(minimum: &mut Option<u16>, value: u16) {
    *minimum = Some(minimum.map_or(value, |minimum| minimum.min(value)));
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
                sender.record_sent_datagrams(1 + usize::from(lost_count));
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
}
