//! How memory, file descriptors and latency change during a long run.

use serde::Serialize;

use super::IntervalReport;

const WINDOW_COUNT: usize = 12;
/// A run with shorter windows has no trend.
const MIN_WINDOW_S: usize = 10;

/// The medians of the timeline's values in one part of a run. A burst or a fault that fills under
/// half of the window does not move them, while a leak does.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct TrendWindow {
    pub start_s: f64,
    pub p50_ms: Option<f64>,
    pub validator_cpu_cores: f64,
    pub max_validator_rss_mb: f64,
    pub max_validator_file_descriptor_count: f64,
}

impl TrendWindow {
    /// Divides `seconds` into windows of equal length, and drops the remainder.
    pub fn summarize_timeline(seconds: &[IntervalReport]) -> Vec<Self> {
        match seconds.len() / WINDOW_COUNT {
            ..MIN_WINDOW_S => Vec::new(),
            length => seconds.chunks(length).take(WINDOW_COUNT).map(Self::summarize).collect(),
        }
    }

    fn summarize(seconds: &[IntervalReport]) -> Self {
        let compute_median = |get_value: fn(&IntervalReport) -> Option<f64>| {
            let mut values: Vec<_> = seconds.iter().filter_map(get_value).collect();
            values.sort_by(f64::total_cmp);
            values.get(values.len() / 2).copied()
        };
        Self {
            start_s: seconds[0].start_s,
            p50_ms: compute_median(|it| it.p50_ms),
            validator_cpu_cores: compute_median(|it| Some(it.validator_cpu_cores))
                .unwrap_or_default(),
            max_validator_rss_mb: compute_median(|it| Some(it.max_validator_rss_mb))
                .unwrap_or_default(),
            max_validator_file_descriptor_count: compute_median(|it| {
                Some(it.max_validator_file_descriptor_count as f64)
            })
            .unwrap_or_default(),
        }
    }
}
