//! Checks that valid requests get an answer and that commits resume in time.

use std::ops::Range;
use std::time::Duration;

use rayon::prelude::*;

use super::fault_timeline::FaultTimeline;
use super::iter_submissions;
use super::verdict::{ViolationLog, report_violation};
use crate::history::{History, Outcome, Purpose, RequestSummary, Submission, Time};

const MAX_COMMIT_GAP: Duration = Duration::from_secs(5);
/// An honest validator's clock error (R5).
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(5);

/// Checks that refusals carry a retry hint, that no valid request is rejected before its expiry,
/// and that none stays without an answer while the ledger has to be live.
pub fn check_answers(histories: &[History], timeline: &FaultTimeline, log: &mut ViolationLog) {
    for submission in iter_submissions(histories) {
        let &Submission { sent_at, completed_at, .. } = submission;
        let sent_at_s = timeline.get_offset_s(sent_at);
        if submission.outcome == (Outcome::Refused { retry_after_ms: None }) {
            report_violation!(
                log,
                RetryHint,
                "the refusal of a request sent at {sent_at_s:.3} s has no retry hint"
            );
        }
        let valid_request = submission.request.filter(|_| submission.purpose != Purpose::Invalid);
        let Some(RequestSummary { key, expires_at, .. }) = valid_request else { continue };
        let expiry_time = Time(expires_at.0.saturating_mul(1000));
        match &submission.outcome {
            Outcome::Rejected { reason }
                if completed_at.saturating_add(MAX_CLOCK_ERROR) < expiry_time =>
            {
                report_violation!(
                    log,
                    NoSilentDrop,
                    "valid {key:?} was rejected before it expired: {reason}"
                );
            }
            Outcome::Unanswered => {
                let durations = timeline.iter_stable_parts(sent_at..completed_at).map(get_duration);
                if let Some(duration) =
                    durations.max().filter(|&duration| duration > MAX_COMMIT_GAP)
                {
                    report_violation!(
                        log,
                        NoSilentDrop,
                        "{key:?}, sent at {sent_at_s:.3} s, got no answer in {duration:.3?} with at \
                         most f faults and a stable network"
                    );
                }
            }
            _ => {}
        }
    }
}

/// Returns the longest time with a new request pending, at most f faults, a stable network and no
/// new certificate, and reports each such time above the limit.
pub fn check_commit_gaps(
    histories: &[History],
    timeline: &FaultTimeline,
    log: &mut ViolationLog,
) -> Duration {
    let certificate_times = collect_certificate_times(histories);
    let pending_intervals = collect_pending_intervals(histories).into_iter();
    let mut max_gap = Duration::ZERO;
    for interval in pending_intervals.flat_map(|interval| timeline.iter_stable_parts(interval)) {
        let first_index = certificate_times.partition_point(|&time| time <= interval.start);
        let times = certificate_times[first_index..].iter().copied();
        let mut gap_start = interval.start;
        for gap_end in times.take_while(|&time| time < interval.end).chain([interval.end]) {
            let gap = get_duration(gap_start..gap_end);
            if gap > MAX_COMMIT_GAP {
                let start_s = timeline.get_offset_s(gap_start);
                report_violation!(
                    log,
                    CommitGap,
                    "no new certificate for {gap:.3?} from {start_s:.3} s, expected at most \
                     {MAX_COMMIT_GAP:?}"
                );
            }
            max_gap = max_gap.max(gap);
            gap_start = gap_end;
        }
    }
    max_gap
}

/// Returns when each position was first certified to a client, in order of time. A retry that
/// returns an old certificate is no progress.
fn collect_certificate_times(histories: &[History]) -> Vec<Time> {
    let mut certificates: Vec<_> = iter_submissions(histories)
        .filter_map(|submission| {
            Some((submission.outcome.get_inclusion()?.position, submission.completed_at))
        })
        .collect();
    certificates.par_sort_unstable();
    certificates.dedup_by_key(|&mut (position, _)| position);
    let mut times: Vec<_> = certificates.into_iter().map(|(_, time)| time).collect();
    times.par_sort_unstable();
    times
}

/// Returns the maximal intervals during which a new valid request was in flight, in order.
fn collect_pending_intervals(histories: &[History]) -> Vec<Range<Time>> {
    let mut intervals: Vec<_> = iter_submissions(histories)
        .filter(|submission| {
            matches!(submission.purpose, Purpose::Original | Purpose::Dependent(_))
        })
        .map(|submission| submission.sent_at..submission.completed_at)
        .collect();
    intervals.par_sort_unstable_by_key(|interval| interval.start);
    intervals.dedup_by(|interval, previous_interval| {
        let is_overlapping = interval.start <= previous_interval.end;
        if is_overlapping {
            previous_interval.end = previous_interval.end.max(interval.end);
        }
        is_overlapping
    });
    intervals
}

fn get_duration(range: Range<Time>) -> Duration {
    range.end.duration_since(range.start)
}
