//! The metrics of flow control between this validator and its clients (F1, F2).

use kiravale_flow::AdmissionStatistics;
use prometheus::{Gauge, IntCounter, IntCounterVec, Registry, Result, opts};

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

pub(crate) struct AdmissionMetrics {
    outcomes: IntCounterVec,
    /// The children of `outcomes`.
    outcome_counters: [IntCounter; OUTCOME_LABELS.len()],
}

impl Default for AdmissionMetrics {
    fn default() -> Self {
        let options =
            opts!("admission_requests_total", "Requests, by what admission did with them.");
        let outcomes = IntCounterVec::new(options, &["outcome"]).expect("the names are valid");
        Self {
            outcome_counters: OUTCOME_LABELS.map(|it| outcomes.with_label_values(&[it])),
            outcomes,
        }
    }
}

impl AdmissionMetrics {
    pub fn count_outcome(&self, outcome: AdmissionOutcome) {
        self.outcome_counters[outcome as usize].inc();
    }

    #[cfg(test)]
    pub fn get_count(&self, outcome: AdmissionOutcome) -> u64 {
        self.outcome_counters[outcome as usize].get()
    }

    pub fn register_metrics(&self, state: AdmissionStatistics, registry: &Registry) -> Result<()> {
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
        let help = "The time from a request's arrival to its certificate that it reports.";
        add_gauge("latency_seconds", help, state.latency.as_secs_f64())?;
        let help = "Streams that it asks to use another validator.";
        add_gauge("redirected_streams", help, state.redirected_stream_count as f64)?;
        let help = "How often it has asked a stream to use another validator.";
        let redirects = IntCounter::new("admission_redirects_total", help)?;
        redirects.inc_by(state.redirect_count);
        registry.register(Box::new(redirects))?;
        registry.register(Box::new(self.outcomes.clone()))
    }
}
