//! The Prometheus metrics, which `docs/gateway.md` lists.

use std::time::Duration;

use axum::http::StatusCode;
use prometheus::core::Collector;
use prometheus::{
    HistogramOpts, HistogramVec, IntGauge, IntGaugeVec, Opts, Registry, TextEncoder,
    exponential_buckets,
};

use crate::capacity::Capacity;

pub(crate) struct Metrics {
    registry: Registry,
    call_durations: HistogramVec,
    usages: IntGaugeVec,
    limits: IntGaugeVec,
    ready: IntGauge,
}

impl Metrics {
    pub fn new() -> Self {
        let registry = Registry::new();
        let describe = |name: &str, help: &str| Opts::new(name, help).namespace("kiravale_gateway");
        let register_gauges = |name, help| {
            register_metric(&registry, IntGaugeVec::new(describe(name, help), &["resource"]))
        };
        let durations = describe("call_duration_seconds", "From a call's headers to its status");
        let buckets = exponential_buckets(0.001, 2.0, 17).expect("the constants are valid");
        let durations = HistogramOpts::from(durations).buckets(buckets);
        let ready = IntGauge::with_opts(describe("ready", "1 while /readyz succeeds"));
        #[cfg(target_os = "linux")]
        let _ = registry
            .register(Box::new(prometheus::process_collector::ProcessCollector::for_self()));
        Self {
            call_durations: register_metric(
                &registry,
                HistogramVec::new(durations, &["route", "status"]),
            ),
            usages: register_gauges("resource_usage", "The used part of a limit"),
            limits: register_gauges("resource_limit", "The most that resource_usage can be"),
            ready: register_metric(&registry, ready),
            registry,
        }
    }

    pub fn record_call(&self, route: &str, status: StatusCode, duration: Duration) {
        let histogram = self.call_durations.with_label_values(&[route, status.as_str()]);
        histogram.observe(duration.as_secs_f64());
    }

    pub fn encode_text(&self, capacity: &Capacity, is_ready: bool) -> String {
        self.ready.set(is_ready.into());
        for limit in capacity.list_limits() {
            self.usages.with_label_values(&[limit.name]).set(limit.get_usage() as i64);
            self.limits.with_label_values(&[limit.name]).set(limit.maximum as i64);
        }
        TextEncoder.encode_to_string(&self.registry.gather()).expect("every family has a metric")
    }
}

fn register_metric<T: Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<T>,
) -> T {
    let metric = metric.expect("the name and the labels are valid");
    registry.register(Box::new(metric.clone())).expect("the name is unique");
    metric
}
