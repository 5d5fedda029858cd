//! The counters and histograms that the validator's threads update.

mod admission;
mod stages;

use std::time::{Duration, Instant};

use kiravale_consensus::CoreMetrics;
use kiravale_proto::COMMIT_LATENCY_BOUNDS_MS;
use kiravale_proto::v1::RefusalReason;
use parking_lot::Mutex;
use prometheus::core::Metric;
use prometheus::{Histogram, IntCounter, IntCounterVec, Registry, histogram_opts, opts};

use self::admission::AdmissionMetrics;
pub(crate) use self::admission::AdmissionOutcome;
pub(crate) use self::stages::{Stage, StageMetrics};

const SYNC_BOUNDS_MS: [u32; 11] = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 5000];
const ROUND_SIGNATURE_BOUNDS: [f64; 5] = [4.0, 16.0, 64.0, 256.0, 1024.0];
/// The cost of the latency histogram grows with blocks, not with requests.
const MAX_BLOCK_SAMPLE_COUNT: usize = 4;

/// They restart from zero after a disk failure.
pub(crate) struct EventMetrics {
    pub admission: AdmissionMetrics,
    pub core: Mutex<CoreMetrics>,
    pub ledger_growth: Mutex<kiravale_ledger::DailyGrowth>,
    pub stages: StageMetrics,
    commit_latency: Histogram,
    vote_log_sync: Histogram,
    verification_rounds: Histogram,
    refusals: IntCounterVec,
    /// The children of `refusals`, so that counting needs no look-up by label.
    refusals_by_reason: Vec<(RefusalReason, IntCounter)>,
}

impl Default for EventMetrics {
    fn default() -> Self {
        let create_histogram = |name: &str, help: &str, bounds_ms: &[u32]| {
            let bounds = bounds_ms.iter().map(|&bound| f64::from(bound) / 1000.0).collect();
            Histogram::with_opts(histogram_opts!(name, help, bounds)).expect("the bounds increase")
        };
        let options = opts!("refusals_total", "Submissions that were refused with a retry hint.");
        let refusals = IntCounterVec::new(options, &["reason"]).expect("the names are valid");
        let reasons = (1..).map_while(|number| RefusalReason::try_from(number).ok());
        let refusals_by_reason = reasons.map(|reason| {
            let label = reason.as_str_name().trim_start_matches("REFUSAL_REASON_").to_lowercase();
            (reason, refusals.with_label_values(&[label]))
        });
        Self {
            admission: AdmissionMetrics::default(),
            core: Mutex::default(),
            ledger_growth: Mutex::default(),
            stages: StageMetrics::default(),
            commit_latency: create_histogram(
                "commit_latency_seconds",
                "From admission at this validator to commit, for up to 4 requests per block.",
                &COMMIT_LATENCY_BOUNDS_MS,
            ),
            vote_log_sync: create_histogram(
                "vote_log_sync_seconds",
                "The duration of each fsync of the vote log.",
                &SYNC_BOUNDS_MS,
            ),
            verification_rounds: Histogram::with_opts(histogram_opts!(
                "verification_round_signatures",
                "The signatures of each round of verification.",
                ROUND_SIGNATURE_BOUNDS.into()
            ))
            .expect("the bounds increase"),
            refusals_by_reason: refusals_by_reason.collect(),
            refusals,
        }
    }
}

impl EventMetrics {
    /// Records an evenly spaced sample of one block's `requests`, which have just committed.
    pub fn sample_commit_latency<T>(&self, requests: &[T], get_admission_time: fn(&T) -> Instant) {
        let stride = requests.len().div_ceil(MAX_BLOCK_SAMPLE_COUNT).max(1);
        for request in requests.iter().skip(stride / 2).step_by(stride) {
            self.commit_latency.observe(get_admission_time(request).elapsed().as_secs_f64());
        }
    }

    pub fn record_vote_log_sync(&self, duration: Duration) {
        self.vote_log_sync.observe(duration.as_secs_f64());
    }

    pub fn record_verification_round(&self, signature_count: usize) {
        self.verification_rounds.observe(signature_count as f64);
    }

    pub fn count_refusal(&self, reason: RefusalReason) {
        if let Some((_, counter)) = self.refusals_by_reason.iter().find(|item| item.0 == reason) {
            counter.inc();
        }
    }

    /// Returns `ValidatorStatus.commit_latency_counts`.
    pub fn get_commit_latency_counts(&self) -> Vec<u64> {
        let metric = self.commit_latency.metric();
        let histogram = metric.get_histogram();
        let counts = histogram.get_bucket().iter().map(|bucket| bucket.cumulative_count());
        counts.chain([histogram.get_sample_count()]).collect()
    }

    pub fn register_metrics(&self, registry: &Registry) -> prometheus::Result<()> {
        self.stages.register_metrics(registry)?;
        registry.register(Box::new(self.commit_latency.clone()))?;
        registry.register(Box::new(self.vote_log_sync.clone()))?;
        registry.register(Box::new(self.verification_rounds.clone()))?;
        registry.register(Box::new(self.refusals.clone()))
    }
}
