//! Checks that commits resume within 5 s, given at most f faults and a stable network, and that they
//! continue while an honest quorum is running and connected.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use rayon::prelude::*;

use super::fault_timeline::FaultTimeline;
use super::verdict::{ViolationLog, report_violation};
use super::{count_preloaded_entries, iter_submissions};
use crate::history::{History, Submission, Time};

pub const MAX_COMMIT_GAP: Duration = Duration::from_secs(5);
/// While over f validators are slow, a gap may be longer by this multiple of their added delay. A failed
/// view and the next commit take that many round trips and fsyncs in sequence.
const ADDED_DELAY_FACTOR: u32 = 6;
/// A request that has been pending this long at a fault belongs to a backlog that precedes it.
const MIN_BACKLOG_AGE: Duration = Duration::from_secs(1);

/// The new valid requests of a run, against which progress is measured.
pub struct ProgressCheck<'a> {
    histories: &'a [History],
    timeline: &'a FaultTimeline<'a>,
    /// Sorted by `sent_at`.
    requests: Vec<&'a Submission>,
    /// The maximal intervals during which one of `requests` was pending, in order.
    pending_intervals: Vec<Range<Time>>,
}

impl<'a> ProgressCheck<'a> {
    pub fn new(histories: &'a [History], timeline: &'a FaultTimeline<'a>) -> Self {
        let mut requests: Vec<_> =
            iter_submissions(histories).filter(|it| it.purpose.is_new_request()).collect();
        requests.par_sort_unstable_by_key(|request| request.sent_at);
        let mut pending_intervals: Vec<_> =
            requests.iter().map(|request| request.sent_at..request.completed_at).collect();
        pending_intervals.dedup_by(|interval, previous_interval| {
            let is_overlapping = interval.start <= previous_interval.end;
            if is_overlapping {
                previous_interval.end = previous_interval.end.max(interval.end);
            }
            is_overlapping
        });
        Self { histories, timeline, requests, pending_intervals }
    }

    /// Returns the longest time with a connected quorum, a request pending and no certificate for a new
    /// highest position, and reports each such time above the limit.
    pub fn check_commit_gaps(&self, log: &mut ViolationLog) -> Duration {
        let progress_times = self.collect_progress_times();
        let gaps = self.pending_intervals.iter().flat_map(|interval| {
            let first_index = progress_times.partition_point(|&time| time <= interval.start);
            let times = progress_times[first_index..].iter().copied();
            let ends = times.take_while(|&time| time < interval.end).chain([interval.end]);
            ends.scan(interval.start, |start, end| Some(std::mem::replace(start, end)..end))
        });
        let parts = gaps.flat_map(|gap| self.timeline.iter_connected_parts(gap));
        self.check_waits(parts, "a new highest position", log)
    }

    /// Returns the longest stable time from the first request that was sent after the start or the
    /// end of a fault to the first certificate for any such request, and reports each such time
    /// above the limit. Certificates for older requests prove no commit after the fault.
    ///
    /// Under overload a request waits behind those of its member by design, so one that is sent
    /// into a backlog from before the fault does not start that time.
    pub fn check_resume_times(&self, log: &mut ViolationLog) -> Duration {
        let members = self.histories[0].map_clients_to_members();
        let find_member = |request: &Submission| members.get(&request.request?.key.client);
        // By member: when its last request from before the fault's backlog limit ended.
        let mut backlog_ends = HashMap::new();
        let mut old_requests = self.requests.iter().peekable();
        let waits = self.timeline.get_fault_boundaries().iter().filter_map(|&boundary| {
            let backlog_limit = boundary.saturating_sub(MIN_BACKLOG_AGE);
            while let Some(request) = old_requests.next_if(|it| it.sent_at < backlog_limit) {
                let backlog_end = backlog_ends.entry(find_member(request)).or_default();
                *backlog_end = request.completed_at.max(*backlog_end);
            }
            let requests =
                &self.requests[self.requests.partition_point(|it| it.sent_at < boundary)..];
            let first_request = requests.iter().find(|request| {
                backlog_ends.get(&find_member(request)).is_none_or(|&end| end <= request.sent_at)
            })?;
            Some(self.find_wait(first_request.sent_at, requests))
        });
        let parts = waits.flat_map(|wait| self.timeline.iter_stable_parts(wait));
        self.check_waits(parts, "a request sent after a fault", log)
    }

    /// Returns the time from `start` until one of `requests` is certified or nothing is pending.
    fn find_wait(&self, start: Time, requests: &[&Submission]) -> Range<Time> {
        let index = self.pending_intervals.partition_point(|interval| interval.end < start);
        let mut end = self.pending_intervals.get(index).map_or(start, |interval| interval.end);
        for request in requests {
            if request.sent_at >= end {
                break;
            }
            if request.outcome.get_inclusion().is_some() {
                end = end.min(request.completed_at);
            }
        }
        start..end
    }

    /// Returns the longest of `waits`, and reports each one that exceeds its limit, or has a stable part
    /// above [`MAX_COMMIT_GAP`].
    fn check_waits(
        &self,
        waits: impl Iterator<Item = Range<Time>>,
        subject: &str,
        log: &mut ViolationLog,
    ) -> Duration {
        let mut max_duration = Duration::ZERO;
        for wait in waits {
            let max_wait =
                MAX_COMMIT_GAP + ADDED_DELAY_FACTOR * self.timeline.find_max_added_delay(&wait);
            let stable_parts = self.timeline.iter_stable_parts(wait.clone());
            let mut limits =
                stable_parts.map(|part| (part, MAX_COMMIT_GAP)).chain([(wait.clone(), max_wait)]);
            if let Some((part, limit)) =
                limits.find(|(part, limit)| get_duration(part.clone()) > *limit)
            {
                let (start_s, duration) =
                    (self.timeline.get_offset_s(part.start), get_duration(part));
                report_violation!(
                    log,
                    CommitGap,
                    "no certificate for {subject} in {duration:.3?} from {start_s:.3} s, expected \
                     at most {limit:?}"
                );
            }
            max_duration = max_duration.max(get_duration(wait));
        }
        max_duration
    }

    /// Returns the times at which the highest position that any client had a certificate for rose.
    fn collect_progress_times(&self) -> Vec<Time> {
        let preloaded_count = count_preloaded_entries(self.histories);
        let mut certificates: Vec<_> = iter_submissions(self.histories)
            .filter_map(|it| Some((it.completed_at, it.outcome.get_inclusion()?.position)))
            .filter(|(_, position)| position.0 >= preloaded_count)
            .collect();
        certificates.par_sort_unstable();
        certificates.dedup_by(|(_, position), (_, highest_position)| position <= highest_position);
        certificates.into_iter().map(|(time, _)| time).collect()
    }
}

pub fn get_duration(range: Range<Time>) -> Duration {
    range.end.duration_since(range.start)
}
