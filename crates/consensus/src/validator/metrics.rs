//! The core's rates, backlogs and counters, for monitoring.

use std::collections::BTreeMap;

use super::Validator;

/// A snapshot. No rule reads it.
#[derive(Debug, Default, Clone)]
pub struct CoreMetrics {
    /// The name, description and value of each gauge.
    pub gauges: Vec<(&'static str, &'static str, f64)>,
    /// How often each complaint, nullification, fallback and penalty has occurred.
    pub event_counts: BTreeMap<&'static str, u64>,
}

impl Validator {
    /// Returns the metrics at the last poll.
    pub fn collect_metrics(&self) -> CoreMetrics {
        let env = &self.context.env;
        let (grants, timing) = (&env.grants, &env.timing);
        let rates = [
            (
                "lane_demand_bytes_per_second",
                "The rate that its lane would use.",
                self.uplink.own_demand,
            ),
            ("lane_rate_bytes_per_second", "The rate that its lane may use.", grants.send_rate),
            ("grant_bytes_per_second", "The rate that it grants to each lane.", grants.own_grant),
            (
                "processor_capacity_bytes_per_second",
                "The total that it can process.",
                grants.capacity.get_rate(),
            ),
            (
                "lane_window_bytes",
                "How much of its lane its peers may have left to process.",
                self.uplink.own_lane.send_window.get_limit(),
            ),
        ];
        let durations = [
            ("processor_backlog_seconds", "How long its own work waits.", env.backlog.mean),
            (
                "delivery_backlog_seconds",
                "How long its batches wait until its peers have processed them.",
                self.uplink.own_lane.send_window.get_backlog(),
            ),
            ("pacing_interval_seconds", "The time between its proposals.", timing.pacing_interval),
            (
                "commit_timeout_seconds",
                "How long work may stay uncommitted.",
                timing.commit_timeout,
            ),
        ];
        let rates = rates.map(|(name, help, rate)| (name, help, rate as f64));
        let durations = durations.map(|(name, help, value)| (name, help, value.as_secs_f64()));
        CoreMetrics {
            gauges: rates.into_iter().chain(durations).collect(),
            event_counts: env.diagnostics.branch_counts.clone(),
        }
    }
}
