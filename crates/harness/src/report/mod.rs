//! The report of a run. `docs/benchmarks.md` defines every key. Times are relative to time 0.

mod goodput;
mod resources;
mod statistics;
mod summary;
#[cfg(test)]
mod tests;
mod trend;

use std::time::Duration;

use kiravale_types::evidence::OffenseKind;
use kiravale_types::status::Blocker;
use kiravale_types::{Epoch, ValidatorIndex};
use serde::{Deserialize, Serialize};

pub use goodput::GoodputWindow;
pub use resources::{Hardware, ResourceSample, ResourceSampler, ResourceSeries, read_cpu_time};
pub(crate) use statistics::select_quantiles;
pub use statistics::{RequestSample, RequestStatistics};
pub use trend::TrendWindow;

use crate::bench::BenchMode;
use crate::checker::Verdict;
use crate::load::AuditorProgress;
use crate::workload::{LoadPhase, Workload};

/// A run is invalid if more than 1% of its requests leave this long after their scheduled time.
/// Smaller lags only add to the measured latency.
const MAX_SCHEDULE_LAG: Duration = Duration::from_millis(250);

/// The content of the `--report` file.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs)]
pub struct Report {
    pub version: u8,
    pub workload: String,
    pub seed: u64,
    pub mode: BenchMode,
    pub load_scale: f64,
    pub has_random_request_ids: bool,
    pub hardware: Hardware,
    /// Why the run did not execute its workload as specified.
    pub invalid_reasons: Vec<String>,
    /// What the cluster failed to do, besides `violations`.
    pub errors: Vec<String>,
    pub offered_count: u64,
    pub certified_count: u64,
    /// Requests that were proven absent after `request_deadline_s`.
    pub expired_count: u64,
    pub phases: Vec<IntervalReport>,
    pub mode_switches: Vec<ModeSwitchReport>,
    pub convictions: Vec<ConvictionReport>,
    /// What blocked optimistic mode at the end.
    pub blockers: Vec<Blocker>,
    pub catch_ups: Vec<CatchUp>,
    #[serde(flatten)]
    pub verdict: Verdict,
    pub faults: Vec<Injection>,
    pub schedule_lag: ScheduleLag,
    pub auditors: Vec<AuditorProgress>,
    pub trend: Vec<TrendWindow>,
    pub timeline: Vec<IntervalReport>,
}

/// The figures of one load phase or one second.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct IntervalReport {
    pub start_s: f64,
    pub duration_s: f64,
    pub offered_tx_s: f64,
    pub goodput_tx_s: f64,
    /// Of the windows that end in this phase. `None` in the timeline.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_goodput_window: Option<GoodputWindow>,
    /// `None` if the latency is infinite or the interval has no request.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub validator_cpu_cores: f64,
    pub generator_cpu_cores: f64,
    pub max_validator_rss_mb: f64,
    pub max_validator_file_descriptor_count: usize,
    /// Empty in the timeline.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<SiteLatency>,
    /// Empty in the timeline.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub members: Vec<MemberLatency>,
}

/// The number and the latency of the requests of one member's clients.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct MemberLatency {
    pub member: ValidatorIndex,
    pub count: usize,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

/// The latency of the requests of one site's clients.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct SiteLatency {
    pub site: String,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

/// The cluster's entry into an epoch.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct ModeSwitchReport {
    pub at_s: f64,
    pub to: &'static str,
    pub epoch: Epoch,
    /// The cause of the abort, for a switch to BFT mode.
    pub cause: Option<String>,
    pub in_flight_count: usize,
}

/// A committed evidence entry.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ConvictionReport {
    pub validator: ValidatorIndex,
    pub offense: OffenseKind,
    pub at_s: f64,
    pub cleared_at_s: Option<f64>,
}

/// One validator's return to the cluster's head after a fault.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct CatchUp {
    pub validator: ValidatorIndex,
    pub at_s: f64,
    pub bytes: u64,
    pub entry_count: u64,
    pub duration_s: f64,
}

/// One injection of a fault, with its resolved target.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Injection {
    /// The index of the `[[fault]]` table.
    pub fault_index: usize,
    pub kind: String,
    pub at_s: f64,
    pub validators: Vec<ValidatorIndex>,
    /// For a fault with a `clients:K` target, the number of operations that it started.
    pub operation_count: Option<u64>,
}

/// The time from the scheduled to the actual start of a submission.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct ScheduleLag {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Report {
    /// The current format version.
    pub const VERSION: u8 = 1;

    /// Lists why the run failed. The list is empty if it passed.
    pub fn list_failures(&self) -> Vec<String> {
        let invalid = self.invalid_reasons.iter().map(|reason| format!("invalid run: {reason}"));
        let violations = self.verdict.violations.iter().map(ToString::to_string);
        let missing_count = self.offered_count - self.certified_count - self.expired_count;
        let uncertified = (missing_count > 0).then(|| {
            format!("{missing_count} of {} requests have no certificate", self.offered_count)
        });
        violations.chain(uncertified).chain(self.errors.iter().cloned()).chain(invalid).collect()
    }
}

impl IntervalReport {
    /// Summarizes each load phase of `workload`.
    pub fn summarize_phases(
        workload: &Workload,
        requests: &RequestStatistics,
        resources: &[ResourceSeries],
    ) -> Vec<Self> {
        let (mut end, mut rate, mut rate_start) = (Duration::ZERO, None, Duration::ZERO);
        let summarize_phase = |phase: &LoadPhase| {
            let (start, topology) = (end, &workload.topology);
            end += phase.duration_s.0;
            if rate.replace(phase.rate) != Some(phase.rate) {
                rate_start = start;
            }
            let summarize_site = |(index, site): (usize, &String)| {
                let is_at_site = |member| topology.get_site(member) == index;
                let [p50_ms, p99_ms] =
                    requests.compute_latencies_ms(start..end, is_at_site, [500, 990]);
                SiteLatency { site: site.clone(), p50_ms, p99_ms }
            };
            let summarize_member = |member| {
                let is_member = |other| other == member;
                let count = requests.count_scheduled(start..end, is_member);
                let [p50_ms, p99_ms] =
                    requests.compute_latencies_ms(start..end, is_member, [500, 990]);
                MemberLatency { member, count, p50_ms, p99_ms }
            };
            Self {
                sites: topology.sites.iter().enumerate().map(summarize_site).collect(),
                members: topology.iter_validators().map(summarize_member).collect(),
                min_goodput_window: GoodputWindow::find_minimum(requests, rate_start, start, end),
                ..Self::summarize(start, end, requests, resources)
            }
        };
        workload.load.iter().map(summarize_phase).collect()
    }

    /// Summarizes each second that starts before `end`.
    pub fn summarize_seconds(
        end: Duration,
        requests: &RequestStatistics,
        resources: &[ResourceSeries],
    ) -> Vec<Self> {
        let starts = (0..).map(Duration::from_secs).take_while(|&start| start < end);
        let second = Duration::from_secs(1);
        starts.map(|start| Self::summarize(start, start + second, requests, resources)).collect()
    }

    fn summarize(
        start: Duration,
        end: Duration,
        requests: &RequestStatistics,
        resources: &[ResourceSeries],
    ) -> Self {
        let duration_s = (end - start).as_secs_f64();
        let [p50_ms, p99_ms, p999_ms] =
            requests.compute_latencies_ms(start..end, |_| true, [500, 990, 999]);
        let usages = resources.iter().map(|series| series.compute_usage(start..end));
        let usage = usages.fold(ResourceSample::default(), ResourceSample::combine);
        Self {
            start_s: start.as_secs_f64(),
            duration_s,
            offered_tx_s: requests.count_scheduled(start..end, |_| true) as f64 / duration_s,
            goodput_tx_s: requests.count_certified(start..end) as f64 / duration_s,
            p50_ms,
            p99_ms,
            p999_ms,
            validator_cpu_cores: usage.validator_cpu_s / duration_s,
            generator_cpu_cores: usage.generator_cpu_s / duration_s,
            max_validator_rss_mb: usage.max_validator_rss_bytes as f64 / 1e6,
            max_validator_file_descriptor_count: usage.max_validator_file_descriptor_count,
            min_goodput_window: None,
            sites: Vec::new(),
            members: Vec::new(),
        }
    }
}

impl ScheduleLag {
    /// Returns why the run is invalid, if the generator missed its schedule.
    pub fn describe_missed_schedule(&self) -> Option<String> {
        let limit_ms = convert_to_milliseconds(MAX_SCHEDULE_LAG);
        (self.p99_ms > limit_ms).then(|| {
            format!("the p99 schedule lag is {:.0} ms, expected at most {limit_ms} ms", self.p99_ms)
        })
    }
}

fn convert_to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}
