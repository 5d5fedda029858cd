//! Checks that valid requests get an answer.

use std::time::Duration;

use super::fault_timeline::FaultTimeline;
use super::iter_submissions;
use super::progress::{MAX_COMMIT_GAP, get_duration};
use super::verdict::{ViolationLog, report_violation};
use crate::history::{History, Outcome, Purpose, RequestSummary, Submission, Time};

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
