//! F3: how long work waits on this validator.

use std::collections::VecDeque;
use std::time::Duration;

use kiravale_types::BatchId;

use crate::policy::{
    MAX_REQUEST_BUILD_TIME, NORMAL_SYNC_DURATION, SLOW_BUILD_RETENTION_FACTOR, SLOW_JOB_RETENTION,
    SYNCS_PER_COMMIT, TARGET_BACKLOG,
};
use crate::{Backlogs, BuildId, SyncTicket};

/// Work that the core has handed to its driver.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Job {
    Verification(BatchId),
    Build(BuildId),
    Sync(SyncTicket),
}

/// Only a sync shows that a disk has recovered, and the timeouts stay long until then.
const MAX_OPTIONAL_SYNC_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct BacklogMeter {
    verifications: JobQueue,
    builds: JobQueue,
    /// The same builds, each from the time by which its size lets it end.
    late_builds: JobQueue,
    syncs: JobQueue,
    last_sync_duration: Duration,
    /// The duration that the last two syncs have both reached.
    repeated_sync_duration: Duration,
    last_sync_ended_at: Duration,
    /// Whether work was pending at the last heartbeat, so that an own vote will soon need a sync.
    pub is_vote_expected: bool,
    last_build_duration: Duration,
    last_build_lateness: Duration,
    last_build_ended_at: Duration,
    /// The duration that the last build and one which ended before its start have both reached. A single
    /// stall delays only builds that overlap.
    repeated_build_duration: Duration,
    /// The last [`crate::Event::Backlog`].
    pub reported: Backlogs,
    /// The highest recent backlog of the own lane.
    pub lane_backlog: Duration,
    /// The sum of the samples, each weighted by its duration in seconds.
    sum: Duration,
    /// The result of the last [`BacklogMeter::update_mean`].
    pub mean: Duration,
    sampled_duration: Duration,
}

/// The unfinished jobs of one kind, and since when each has waited.
#[derive(Default)]
struct JobQueue(VecDeque<(Job, Duration)>);

impl BacklogMeter {
    pub fn start_job(&mut self, job: Job, waiting_since: Duration) {
        self.get_queue(job).0.push_back((job, waiting_since));
    }

    /// Starts the build of a block with `request_count` requests.
    pub fn start_build(
        &mut self,
        id: BuildId,
        request_count: usize,
        waiting_since: Duration,
        now: Duration,
    ) {
        let expected_duration = TARGET_BACKLOG + MAX_REQUEST_BUILD_TIME * request_count as u32;
        self.late_builds.0.push_back((Job::Build(id), now + expected_duration));
        self.start_job(Job::Build(id), waiting_since);
    }

    /// A sync also finishes the earlier ones.
    pub fn finish_job(&mut self, job: Job) {
        let is_cumulative = matches!(job, Job::Sync(_));
        self.get_queue(job).0.retain(|&(other, _)| other > job || (other < job && !is_cumulative));
    }

    pub fn finish_sync(&mut self, ticket: SyncTicket, now: Duration) {
        let duration = self.syncs.get_age(now);
        // Syncs that one stall has delayed end together.
        let own_duration = duration.min(now.saturating_sub(self.last_sync_ended_at));
        self.repeated_sync_duration = self.last_sync_duration.min(own_duration);
        self.last_sync_duration = duration;
        self.last_sync_ended_at = now;
        self.finish_job(Job::Sync(ticket));
    }

    pub fn finish_build(&mut self, id: BuildId, now: Duration) {
        let duration = self.builds.get_age(now);
        if self.last_build_ended_at + duration <= now {
            self.repeated_build_duration = self.last_build_duration;
        }
        self.repeated_build_duration = self.repeated_build_duration.min(duration);
        (self.last_build_duration, self.last_build_ended_at) = (duration, now);
        self.last_build_lateness = self.late_builds.get_age(now);
        self.late_builds.0.retain(|&(job, _)| job != Job::Build(id));
        self.finish_job(Job::Build(id));
    }

    /// Like [`BacklogMeter::get_sync_duration`], for builds. An idle validator has no build to repeat,
    /// so the last one expires.
    pub fn get_build_duration(&self, now: Duration) -> Duration {
        let retention =
            SLOW_JOB_RETENTION + SLOW_BUILD_RETENTION_FACTOR * self.repeated_build_duration;
        let is_current = now < self.last_build_ended_at + retention;
        (self.last_build_duration * u32::from(is_current)).max(self.builds.get_age(now))
    }

    /// F5: returns how much longer than its size explains the running or a recent build has taken. A
    /// proposer controls only the size and number of its blocks.
    pub fn get_build_lateness(&self, now: Duration) -> Duration {
        let is_recent = now < self.last_build_ended_at + SLOW_JOB_RETENTION;
        (self.last_build_lateness * u32::from(is_recent)).max(self.late_builds.get_age(now))
    }

    /// Returns whether only a new sync can show that the disk is still slow.
    pub fn is_sync_duration_stale(&self, now: Duration) -> bool {
        self.syncs.0.is_empty()
            && self.last_sync_duration > NORMAL_SYNC_DURATION
            && self.last_sync_ended_at + SLOW_JOB_RETENTION <= now
    }

    /// B7: returns whether a sync that no vote needs may start. The next vote would wait for it, so on a
    /// slow disk it leaves the peers the time for their own syncs, which precede that vote.
    pub fn is_optional_sync_permitted(&self, now: Duration) -> bool {
        let excess = self.repeated_sync_duration.saturating_sub(NORMAL_SYNC_DURATION);
        let delay = (SYNCS_PER_COMMIT * excess).min(MAX_OPTIONAL_SYNC_DELAY);
        !self.is_vote_expected
            || excess.is_zero()
            || (self.syncs.0.is_empty() && self.last_sync_ended_at + delay <= now)
    }

    /// Returns the time from the request of the last sync to its end, or of the running one if longer.
    pub fn get_sync_duration(&self, now: Duration) -> Duration {
        self.last_sync_duration.max(self.syncs.get_age(now))
    }

    /// Accounts for the time from `start` to `end`, in which no job started or finished.
    pub fn record_interval(&mut self, start: Duration, end: Duration) {
        let Some(duration) = end.checked_sub(start).filter(|it| !it.is_zero()) else { return };
        let middle = start + duration / 2;
        self.sum += self.get_backlog(middle).mul_f64(duration.as_secs_f64());
        self.sampled_duration += duration;
    }

    /// Returns how long the oldest unfinished work has waited.
    pub fn get_backlog(&self, now: Duration) -> Duration {
        (self.verifications.get_age(now) + self.builds.get_age(now))
            .max(self.get_sync_backlog(now))
            .max(self.reported.processor)
    }

    /// Returns the backlog of the running sync, unless the previous one was slow too. On a saturated disk
    /// each sync writes what has arrived during the previous one, so slow ones follow each other.
    pub fn get_stall_backlog(&self, now: Duration) -> Duration {
        self.get_sync_backlog(now) * u32::from(self.last_sync_duration <= NORMAL_SYNC_DURATION)
    }

    fn get_sync_backlog(&self, now: Duration) -> Duration {
        SYNCS_PER_COMMIT * self.syncs.get_age(now).saturating_sub(NORMAL_SYNC_DURATION)
    }

    pub fn get_verification_backlog(&self, now: Duration) -> Duration {
        self.verifications.get_age(now)
    }

    /// Sets `mean` to that of the time since the last call, and returns that time.
    pub fn update_mean(&mut self) -> Duration {
        let duration = std::mem::take(&mut self.sampled_duration).max(Duration::from_micros(1));
        self.mean = std::mem::take(&mut self.sum).div_f64(duration.as_secs_f64());
        duration
    }

    fn get_queue(&mut self, job: Job) -> &mut JobQueue {
        match job {
            Job::Verification(_) => &mut self.verifications,
            Job::Build(_) => &mut self.builds,
            Job::Sync(_) => &mut self.syncs,
        }
    }

    /// Iterates over the batches whose verification the driver has not reported.
    pub fn iter_verifications(&self) -> impl Iterator<Item = BatchId> {
        self.verifications.0.iter().filter_map(|&(job, _)| match job {
            Job::Verification(id) => Some(id),
            _ => None,
        })
    }
}

impl JobQueue {
    fn get_age(&self, now: Duration) -> Duration {
        self.0.front().map_or(Duration::ZERO, |&(_, since)| now.saturating_sub(since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many seconds after the last of `syncs`, each a start and an end in seconds, an optional
    /// one may start while work is pending.
    fn measure_deferral_s(syncs: [(u64, u64); 2]) -> u64 {
        let mut meter = BacklogMeter { is_vote_expected: true, ..BacklogMeter::default() };
        for (number, (start_s, _)) in (0..).zip(syncs) {
            meter.start_job(Job::Sync(SyncTicket(number)), Duration::from_secs(start_s));
        }
        for (number, (_, end_s)) in (0..).zip(syncs) {
            meter.finish_sync(SyncTicket(number), Duration::from_secs(end_s));
        }
        let is_permitted = |delay_s: &u64| {
            meter.is_optional_sync_permitted(Duration::from_secs(syncs[1].1 + delay_s))
        };
        (0..).find(is_permitted).unwrap()
    }

    /// K1008.
    #[test]
    fn one_stall_defers_no_measuring_sync() {
        assert_eq!(measure_deferral_s([(1, 9), (2, 9)]), 0);
    }

    #[test]
    fn slow_syncs_defer_the_measuring_sync_for_a_limited_time() {
        assert_eq!(measure_deferral_s([(1, 9), (9, 17)]), MAX_OPTIONAL_SYNC_DELAY.as_secs());
    }
}
