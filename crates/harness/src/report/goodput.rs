//! The lowest goodput of any short window, which the mean of a phase hides.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use serde::Serialize;

use super::RequestStatistics;

const WINDOW_DURATION: Duration = Duration::from_secs(5);
const WINDOW_STEP: Duration = Duration::from_millis(100);

/// The rates of one window of 5 s.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct GoodputWindow {
    pub start_s: f64,
    pub offered_tx_s: f64,
    pub goodput_tx_s: f64,
}

impl GoodputWindow {
    /// Returns the one with the lowest ratio of goodput to offered load among the windows that have
    /// requests, start at or after `rate_start`, and end after `start` and by `end`. In a window across
    /// a change of the rate, the requests in flight would count as lost goodput.
    pub(super) fn find_minimum(
        requests: &RequestStatistics,
        rate_start: Duration,
        start: Duration,
        end: Duration,
    ) -> Option<Self> {
        let ends = (1..).map(|index| start + index * WINDOW_STEP).take_while(|&time| time <= end);
        let compute_rate = |count| count as f64 / WINDOW_DURATION.as_secs_f64();
        let windows = ends.filter_map(|end| {
            let start = end.checked_sub(WINDOW_DURATION).filter(|&start| start >= rate_start)?;
            Some(Self {
                start_s: start.as_secs_f64(),
                offered_tx_s: compute_rate(requests.find_scheduled(start..end).len()),
                goodput_tx_s: compute_rate(requests.count_certified(start..end)),
            })
        });
        let windows = windows.filter(|window| window.offered_tx_s > 0.0);
        windows.min_by(|left, right| left.compute_percent().total_cmp(&right.compute_percent()))
    }

    fn compute_percent(&self) -> f64 {
        100.0 * self.goodput_tx_s / self.offered_tx_s
    }
}

impl Display for GoodputWindow {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.0}% from {:.1} s", self.compute_percent(), self.start_s)
    }
}
