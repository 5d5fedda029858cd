//! Combines what the sessions of an endpoint know about a firewall that has started to drop UDP.
//!
//! The nearest peer reports a blockage first. A distant one would take two more round trips.

/// For this long after one link's blockage, all control chunks are announced.
const ALERT_TICK_COUNT: u32 = 40;
/// After this many consecutive busy ticks, datagrams are expected for as many more.
const BUSY_TICK_COUNT: u32 = 20;
/// Their absence for this long, during an alert, counts as a blockage of every link.
const SILENT_TICK_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct BlockageDetector {
    /// What remains of [`ALERT_TICK_COUNT`] and of the time in which datagrams are expected.
    alert_tick_count: u32,
    expectation_tick_count: u32,
    /// The lengths of the current runs.
    busy_tick_count: u32,
    silent_tick_count: u32,
}

impl BlockageDetector {
    /// `session_count` sessions have received a chunk's datagram in this tick. A peer has two, so
    /// `fault_limit` peers cannot make it a busy one.
    pub fn handle_tick(&mut self, has_report: bool, session_count: usize, fault_limit: usize) {
        let extend_run =
            |count: u32, is_continued| if is_continued { count.saturating_add(1) } else { 0 };
        self.busy_tick_count = extend_run(self.busy_tick_count, session_count > 2 * fault_limit);
        self.silent_tick_count = extend_run(self.silent_tick_count, session_count == 0);
        self.expectation_tick_count = match self.busy_tick_count >= BUSY_TICK_COUNT {
            true => BUSY_TICK_COUNT,
            false => self.expectation_tick_count.saturating_sub(1),
        };
        self.alert_tick_count =
            if has_report { ALERT_TICK_COUNT } else { self.alert_tick_count.saturating_sub(1) };
    }

    pub fn is_alert_active(&self) -> bool {
        self.alert_tick_count > 0
    }

    /// Returns, once, that every link should fall back to TCP.
    pub fn take_total_blockage(&mut self) -> bool {
        self.is_alert_active()
            && self.silent_tick_count >= SILENT_TICK_COUNT
            && std::mem::take(&mut self.expectation_tick_count) > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAULT_LIMIT: usize = 10;

    #[test]
    fn total_blockage_needs_a_report_and_the_silence_of_a_busy_socket() {
        for (earlier_session_count, has_report, session_count, expected_ticks) in [
            (60, true, 0, &[2][..]),
            (60, false, 0, &[]),
            (60, true, 1, &[]),
            (2 * FAULT_LIMIT, true, 0, &[]),
        ] {
            let mut detector = BlockageDetector::default();
            (0..100).for_each(|_| detector.handle_tick(false, earlier_session_count, FAULT_LIMIT));
            let ticks = (1..100).filter(|_| {
                detector.handle_tick(has_report, session_count, FAULT_LIMIT);
                detector.take_total_blockage()
            });
            assert_eq!(ticks.collect::<Vec<_>>(), expected_ticks);
        }
    }
}
