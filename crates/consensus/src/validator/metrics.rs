//! The core's rates, backlogs and counters, for monitoring.

use std::collections::BTreeMap;

use super::Validator;
use crate::policy::BUSY_BYTES_PER_S;

/// A snapshot. No rule reads it.
#[derive(Debug, Default, Clone)]
pub struct CoreMetrics {
    /// The name, description and value of each gauge.
    pub gauges: Vec<(&'static str, &'static str, f64)>,
    /// How often each complaint, nullification, fallback and penalty has occurred.
    pub event_counts: BTreeMap<&'static str, u64>,
    /// D5: the bytes per second at which the driver may serve downloads, or `None` for no limit.
    pub catch_up_rate_limit: Option<u64>,
}

impl Validator {
    /// D5: while live traffic queues, downloads get the rate of the lanes. So q sources give each of f
    /// peers twice the ledger's growth. Without commits, the quorum may wait for a download.
    fn get_catch_up_rate_limit(&self) -> Option<u64> {
        let (env, committed_at) = (&self.context.env, self.context.chain.get_committed_at());
        let is_congested = env.get_congestion() > env.config.get_min_pacing_interval() / 4;
        let is_committing = env.get_time() < committed_at + env.timing.commit_timeout
            && !env.peers.is_behind(env.config.own_index);
        let rate = env.grants.get_total_rate();
        (is_congested && is_committing && rate > BUSY_BYTES_PER_S).then_some(rate)
    }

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
            catch_up_rate_limit: self.get_catch_up_rate_limit(),
        }
    }
}
