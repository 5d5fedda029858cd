//! The metrics of flow control between this validator and its clients (F1, F2).

use std::time::Instant;

use kiravale_flow::AdmissionStatistics;
use prometheus::{
    Gauge, Histogram, HistogramVec, IntCounter, IntCounterVec, Registry, Result,
    exponential_buckets, histogram_opts, opts,
};

const STAGE_LABELS: [&str; 3] = ["queue", "verification", "reply"];
const OUTCOME_LABELS: [&str; 6] = [
    "verified",
    "pending_duplicate",
    "recorded_duplicate",
    "over_credit",
    "queue_full",
    "queue_timeout",
];

/// What admission did with a well-formed request, in the order of [`OUTCOME_LABELS`].
#[derive(Clone, Copy)]
pub(crate) enum AdmissionOutcome {
    Verified,
    PendingDuplicate,
    RecordedDuplicate,
    OverCredit,
    QueueFull,
    QueueTimeout,
}

/// The parts of a request's latency outside consensus, in the order of [`STAGE_LABELS`].
#[derive(Clone, Copy)]
pub(crate) enum Stage {
    Queue,
    Verification,
    Reply,
}

pub(crate) struct AdmissionMetrics {
    stages: HistogramVec,
    /// The children of `stages`.
    stage_histograms: [Histogram; STAGE_LABELS.len()],
    outcomes: IntCounterVec,
    /// The children of `outcomes`.
    outcome_counters: [IntCounter; OUTCOME_LABELS.len()],
}

impl Default for AdmissionMetrics {
    fn default() -> Self {
        let options =
            opts!("admission_requests_total", "Requests, by what admission did with them.");
        let outcomes = IntCounterVec::new(options, &["outcome"]).expect("the names are valid");
        let bounds = exponential_buckets(0.00025, 2.0, 14).expect("the factor exceeds 1");
        let options =
            histogram_opts!("request_stage_seconds", "A request's time outside consensus.", bounds);
        let stages = HistogramVec::new(options, &["stage"]).expect("the names are valid");
        Self {
            stage_histograms: STAGE_LABELS.map(|it| stages.with_label_values(&[it])),
            stages,
            outcome_counters: OUTCOME_LABELS.map(|it| outcomes.with_label_values(&[it])),
            outcomes,
        }
    }
}

impl AdmissionMetrics {
    pub fn record_stage(&self, stage: Stage, started_at: Instant) {
        self.stage_histograms[stage as usize].observe(started_at.elapsed().as_secs_f64());
    }

    pub fn count_outcome(&self, outcome: AdmissionOutcome) {
        self.outcome_counters[outcome as usize].inc();
    }

    #[cfg(test)]
    pub fn get_count(&self, outcome: AdmissionOutcome) -> u64 {
        self.outcome_counters[outcome as usize].get()
    }

    pub(super) fn register_metrics(
        &self,
        state: AdmissionStatistics,
        registry: &Registry,
    ) -> Result<()> {
        let add_gauge = |name: &str, help: &str, value: f64| {
            let gauge = Gauge::new(format!("admission_{name}"), help)?;
            gauge.set(value);
            registry.register(Box::new(gauge))
        };
        add_gauge("queued_bytes", "Requests that wait for the lane.", state.queued_bytes as f64)?;
        let help = "How long the oldest queued request has waited.";
        add_gauge("queue_delay_seconds", help, state.queue_delay.as_secs_f64())?;
        let help = "How long a ready connection waits for the API thread.";
        add_gauge("input_delay_seconds", help, state.input_delay.as_secs_f64())?;
        add_gauge("window_bytes", "What may be queued or granted.", state.window_bytes as f64)?;
        add_gauge("streams", "Streams that have negotiated credit.", state.stream_count as f64)?;
        let help = "Streams that wait for a grant.";
        add_gauge("waiting_streams", help, state.waiting_stream_count as f64)?;
        let help = "The requests that wait at those clients.";
        add_gauge("client_backlog_bytes", help, state.client_backlog_bytes as f64)?;
        add_gauge("granted_bytes", "Grants that are not used yet.", state.granted_bytes as f64)?;
        let help = "Members whose streams have no standing allowance.";
        add_gauge("congested_members", help, state.congested_member_count as f64)?;
        let help = "The demand that it declares to its peers.";
        add_gauge("demand_bytes_per_second", help, state.demand_bytes_s as f64)?;
        registry.register(Box::new(self.stages.clone()))?;
        registry.register(Box::new(self.outcomes.clone()))
    }
}
