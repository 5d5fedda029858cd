//! The verification pool: rounds of client signatures, for admission and for peers' batches.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kiravale_consensus::Event;
use kiravale_types::{Batch, ValidatorIndex};

use super::{Process, Work};
use crate::load::Environment;
use crate::load::api::Submission;
use crate::load::processors::{MAX_VERIFIER_COUNT, Thread};

/// A round takes jobs up to this many signatures.
const ROUND_SIGNATURE_COUNT: usize = 384;
/// The longest time for which jobs accumulate, unless they are urgent or fill a round.
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(6);
/// Below that limit, the interval is this multiple of the last round's duration.
const INTERVAL_PER_ROUND_DURATION: u32 = 12;
/// The signatures that may pass a queued admission job, before a round starts with that.
const MAX_BYPASS_COUNT: usize = 4096;

pub(in crate::load) struct VerificationPool {
    /// By priority, then by the signatures of the job's source before it, then by arrival.
    jobs: BTreeMap<(Priority, usize, u64), VerificationJob>,
    /// The second element of the key of the last job that left, by priority.
    served_counts: [usize; 3],
    /// The least second element of the key of a source's next job.
    source_counts: BTreeMap<(Priority, Option<ValidatorIndex>), usize>,
    job_count: u64,
    signature_count: usize,
    /// The signatures of the rounds since admission was last first or had no job.
    bypass_count: usize,
    /// Only worker 0 takes a round that is not full.
    idle_workers: BTreeSet<usize>,
    /// Of the first worker.
    round_started_at: Duration,
    next_round_at: Duration,
    is_timer_set: bool,
}

pub(in crate::load) enum VerificationJob {
    Batch { batch: Batch, is_urgent: bool },
    Admission(Submission),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    Urgent,
    Batch,
    Admission,
}

impl VerificationPool {
    pub(super) fn new(core_count: usize) -> Self {
        let worker_count = core_count.min(MAX_VERIFIER_COUNT);
        Self {
            jobs: BTreeMap::new(),
            served_counts: [0; 3],
            source_counts: BTreeMap::new(),
            job_count: 0,
            signature_count: 0,
            bypass_count: 0,
            idle_workers: (0..worker_count).collect(),
            round_started_at: Duration::ZERO,
            next_round_at: Duration::ZERO,
            is_timer_set: false,
        }
    }

    pub(super) fn push_batch(&mut self, batch: Batch, is_urgent: bool) {
        self.push_job(VerificationJob::Batch { batch, is_urgent });
    }

    pub(in crate::load) fn push_submission(&mut self, submission: Submission) {
        self.push_job(VerificationJob::Admission(submission));
    }

    fn find_first_admission(&self) -> Option<(Priority, usize, u64)> {
        self.jobs.range((Priority::Admission, 0, 0)..).next().map(|(&key, _)| key)
    }

    fn push_job(&mut self, job: VerificationJob) {
        self.signature_count += job.get_size().0;
        let (priority, lane) = match &job {
            VerificationJob::Batch { batch, is_urgent: true } => {
                (Priority::Urgent, Some(batch.get_id().owner))
            }
            VerificationJob::Batch { batch, .. } => (Priority::Batch, Some(batch.get_id().owner)),
            VerificationJob::Admission(_) => (Priority::Admission, None),
        };
        let source_count = self.source_counts.entry((priority, lane)).or_default();
        let start = self.served_counts[priority as usize].max(*source_count);
        *source_count = start + job.get_size().0;
        self.job_count += 1;
        self.jobs.insert((priority, start, self.job_count), job);
    }
}

impl VerificationJob {
    /// Returns the number of signatures and of bytes.
    fn get_size(&self) -> (usize, usize) {
        match self {
            Self::Batch { batch, .. } => (1 + batch.get_requests().len(), batch.as_bytes().len()),
            Self::Admission(submission) => (1, submission.request.byte_count),
        }
    }
}

impl Process {
    pub(in crate::load) fn start_verification(&mut self, env: &mut Environment) {
        let (pool, now) = (&mut self.verification, env.get_now());
        while let Some(&(priority, ..)) = pool.jobs.keys().next() {
            if pool.signature_count < ROUND_SIGNATURE_COUNT {
                if !pool.idle_workers.contains(&0) {
                    return;
                }
                if priority != Priority::Urgent && now < pool.next_round_at {
                    if !std::mem::replace(&mut pool.is_timer_set, true) {
                        self.set_timer(
                            self.verification.next_round_at,
                            Work::StartVerification,
                            env,
                        );
                    }
                    return;
                }
            }
            let Some(worker) = pool.idle_workers.pop_first() else { return };
            let (mut jobs, mut signature_count, mut byte_count) = (Vec::new(), 0, 0);
            let is_admission_first = pool.bypass_count >= MAX_BYPASS_COUNT;
            if is_admission_first {
                pool.bypass_count = 0;
            }
            while signature_count < ROUND_SIGNATURE_COUNT
                && let Some(((priority, start, _), job)) = match pool.find_first_admission() {
                    Some(key) if is_admission_first => pool.jobs.remove_entry(&key),
                    _ => pool.jobs.pop_first(),
                }
            {
                pool.served_counts[priority as usize] = start;
                signature_count += job.get_size().0;
                byte_count += job.get_size().1;
                jobs.push(job);
            }
            pool.signature_count -= signature_count;
            pool.bypass_count =
                pool.find_first_admission().map_or(0, |_| pool.bypass_count + signature_count);
            if worker == 0 {
                pool.round_started_at = now;
            }
            let cost = env.settings.processor.get_verification_cost();
            env.processors.push_work(
                self.id,
                (Thread::Verification, worker),
                cost.compute_time(signature_count, byte_count),
                Work::FinishVerification(worker, jobs),
                &mut env.scheduler,
            );
        }
    }

    pub(super) fn handle_verification_timer(&mut self, env: &mut Environment) {
        self.verification.is_timer_set = false;
        self.start_verification(env);
    }

    pub(super) fn finish_verification(
        &mut self,
        worker: usize,
        jobs: Vec<VerificationJob>,
        env: &mut Environment,
    ) {
        let pool = &mut self.verification;
        pool.idle_workers.insert(worker);
        if worker == 0 {
            let interval = (env.get_now() - pool.round_started_at) * INTERVAL_PER_ROUND_DURATION;
            pool.next_round_at = pool.round_started_at + interval.min(MAX_ROUND_INTERVAL);
        }
        for job in jobs {
            match job {
                VerificationJob::Batch { batch, is_urgent } => {
                    let (id, is_valid) = (*batch.get_id(), env.verify_batch(&batch));
                    self.push_event(Event::BatchVerified { id, is_valid }, env);
                    if is_urgent {
                        self.schedule_round(env.get_now(), env);
                    }
                }
                VerificationJob::Admission(submission) => self.forward_submission(submission, env),
            }
        }
        self.start_verification(env);
    }
}
