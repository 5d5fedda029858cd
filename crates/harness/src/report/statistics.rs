//! Exact counts and percentiles over the distinct valid requests of a run.

use std::ops::Range;
use std::time::Duration;

use kiravale_types::ValidatorIndex;
use rayon::prelude::*;

use super::{ScheduleLag, convert_to_milliseconds};
use crate::history::{Outcome, Submission, Time};

/// The times of one distinct valid request, since time 0.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct RequestSample {
    /// The index of its client's member.
    pub member: ValidatorIndex,
    /// When the schedule called for it.
    pub scheduled_at: Duration,
    /// When the SDK received it.
    pub sent_at: Duration,
    /// When it ended, with or without a certificate.
    pub completed_at: Duration,
    /// Whether the client verified a certificate.
    pub is_certified: bool,
    /// Whether the client learned that it will never commit.
    pub is_rejected: bool,
}

/// Request samples, sorted for queries by time.
#[derive(Debug)]
pub struct RequestStatistics {
    /// Sorted by `scheduled_at`.
    samples: Vec<RequestSample>,
    /// Sorted.
    certificate_times: Vec<Duration>,
}

impl RequestSample {
    /// Returns `None` for a duplicate and for the submissions of a fault's additional clients.
    pub fn from_submission(
        submission: &Submission,
        member: ValidatorIndex,
        start: Time,
    ) -> Option<Self> {
        submission.purpose.is_new_request().then(|| Self {
            member,
            scheduled_at: submission.scheduled_at.duration_since(start),
            sent_at: submission.sent_at.duration_since(start),
            completed_at: submission.completed_at.duration_since(start),
            is_certified: matches!(submission.outcome, Outcome::Certified(_)),
            is_rejected: matches!(submission.outcome, Outcome::Rejected { .. }),
        })
    }
}

impl RequestStatistics {
    /// Sorts `samples`.
    pub fn new(mut samples: Vec<RequestSample>) -> Self {
        samples.par_sort_unstable_by_key(|sample| sample.scheduled_at);
        let certified = samples.iter().filter(|sample| sample.is_certified);
        let mut certificate_times: Vec<_> = certified.map(|sample| sample.completed_at).collect();
        certificate_times.par_sort_unstable();
        Self { samples, certificate_times }
    }

    /// Counts the requests that were scheduled in `interval` by the selected members.
    pub fn count_scheduled(
        &self,
        interval: Range<Duration>,
        is_selected: impl Fn(ValidatorIndex) -> bool,
    ) -> usize {
        self.find_scheduled(interval).iter().filter(|it| is_selected(it.member)).count()
    }

    /// Counts the requests whose certificate was verified in `interval`.
    pub fn count_certified(&self, interval: Range<Duration>) -> usize {
        let count_before = |end| self.certificate_times.partition_point(|&time| time < end);
        count_before(interval.end) - count_before(interval.start)
    }

    /// Counts the requests that will never commit.
    pub fn count_rejected(&self) -> usize {
        self.samples.iter().filter(|sample| sample.is_rejected).count()
    }

    /// Counts the requests that were sent and had not ended at `time`.
    pub fn count_in_flight(&self, time: Duration) -> usize {
        let samples = self.samples.iter();
        samples.filter(|sample| (sample.sent_at..sample.completed_at).contains(&time)).count()
    }

    /// Computes latency quantiles of the requests that were scheduled in `interval` by the selected
    /// members. A request without a certificate has an infinite latency, for which the
    /// result is `None`.
    pub fn compute_latencies_ms<const N: usize>(
        &self,
        interval: Range<Duration>,
        is_selected: impl Fn(ValidatorIndex) -> bool,
        per_milles: [usize; N],
    ) -> [Option<f64>; N] {
        let samples = self.find_scheduled(interval).iter();
        let latencies = samples.filter(|it| is_selected(it.member)).map(|sample| {
            let latency = sample.completed_at.saturating_sub(sample.scheduled_at);
            if sample.is_certified { latency } else { Duration::MAX }
        });
        select_quantiles(latencies.collect(), per_milles)
            .map(|latency| latency.filter(|&it| it < Duration::MAX).map(convert_to_milliseconds))
    }

    /// Computes how late the requests were sent.
    pub fn compute_schedule_lag(&self) -> ScheduleLag {
        let samples = self.samples.iter();
        let lags = samples.map(|sample| sample.sent_at.saturating_sub(sample.scheduled_at));
        let [p50_ms, p99_ms, max_ms] = select_quantiles(lags.collect(), [500, 990, 1000])
            .map(|lag| convert_to_milliseconds(lag.unwrap_or_default()));
        ScheduleLag { p50_ms, p99_ms, max_ms }
    }

    pub(super) fn find_scheduled(&self, interval: Range<Duration>) -> &[RequestSample] {
        let count_before = |end| self.samples.partition_point(|sample| sample.scheduled_at < end);
        &self.samples[count_before(interval.start)..count_before(interval.end)]
    }
}

/// Applies the nearest-rank method. The results are `None` if `values` is empty.
pub(crate) fn select_quantiles<const N: usize>(
    mut values: Vec<Duration>,
    per_milles: [usize; N],
) -> [Option<Duration>; N] {
    per_milles.map(|per_mille| {
        let index = (values.len() * per_mille).div_ceil(1000).checked_sub(1)?;
        Some(*values.select_nth_unstable(index).1)
    })
}
