//! The histograms of `stage_seconds`, which divide a request's latency among the steps of its path.

use std::time::Duration;

use prometheus::{Histogram, HistogramVec, Registry, histogram_opts};
use strum::{EnumIter, IntoEnumIterator, IntoStaticStr};

/// Dense where local work (1 to 50 ms) and intercontinental rounds (200 to 600 ms) take their time.
const BOUNDS_MS: [f64; 40] = [
    0.1, 0.25, 0.5, 1., 1.5, 2., 3., 4., 6., 8., 10., 12.5, 15., 20., 25., 30., 40., 50., 65., 80.,
    100., 125., 150., 175., 200., 225., 250., 275., 300., 325., 350., 400., 450., 500., 550., 600.,
    800., 1000., 2000., 5000.,
];

/// `docs/monitoring.md` defines the start and end of each stage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Stage {
    IngressQueue,
    IngressVerification,
    IngressBatch,
    IngressProposal,
    IngressCommit,
    IngressAppend,
    IngressReply,
    LeaderVerification,
    LeaderPacing,
    LeaderBuild,
    LeaderSync,
    VoterHeader,
    VoterData,
    VoterValidity,
    VoterBuild,
    VoterSync,
    VoterQuorum,
    VoterSecondSync,
    CoreQueue,
    CoreRound,
    ControlSend,
    LaneSend,
}

pub(crate) struct StageMetrics {
    family: HistogramVec,
    /// The children of `family`, by stage.
    histograms: Vec<Histogram>,
}

impl Default for StageMetrics {
    fn default() -> Self {
        let bounds = BOUNDS_MS.iter().map(|bound| bound / 1000.0).collect();
        let help = "The duration of each step from admission to reply.";
        let family = HistogramVec::new(histogram_opts!("stage_seconds", help, bounds), &["stage"])
            .expect("the names are valid");
        let histograms = Stage::iter().map(|it| family.with_label_values(&[<&str>::from(it)]));
        Self { histograms: histograms.collect(), family }
    }
}

impl StageMetrics {
    pub fn record_stage(&self, stage: Stage, duration: Duration) {
        self.histograms[stage as usize].observe(duration.as_secs_f64());
    }

    /// Returns each stage that has samples, with their count and their sum in milliseconds.
    #[cfg(test)]
    pub fn list_totals(&self) -> Vec<(Stage, u64, u64)> {
        let totals = Stage::iter().zip(&self.histograms).map(|(stage, histogram)| {
            (stage, histogram.get_sample_count(), (histogram.get_sample_sum() * 1e3).round() as u64)
        });
        totals.filter(|&(_, sample_count, _)| sample_count > 0).collect()
    }

    pub fn register_metrics(&self, registry: &Registry) -> prometheus::Result<()> {
        registry.register(Box::new(self.family.clone()))
    }
}
