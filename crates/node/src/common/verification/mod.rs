//! The signature verification pool, for peers' batches (L4) and for admission.
//!
//! A signature costs half as much in a large batch as alone, so the primary worker merges all
//! queued jobs into one round, and under steady load lets jobs accumulate between rounds. The other
//! workers wake only for a backlog that exceeds one round.

mod job_queue;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use kiravale_consensus::Event;
use kiravale_types::{Batch, Committee, Digest, Request, RequestError, SignatureBatch};
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};

use self::job_queue::{Job, JobQueue, estimate_cost};
use crate::common::core_handle::CoreHandle;
use crate::common::reorder_buffer::ReorderBuffer;

/// A round takes jobs up to this many signatures, and leaves the rest to the other workers.
const ROUND_SIGNATURE_COUNT: usize = 1024;
/// The longest that the primary worker lets jobs accumulate. A job that finds it idle starts at once.
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(6);
/// Below that limit, the interval is this multiple of the last round's duration. So it is negligible
/// at a low load (F8), and small rounds take at most a twelfth of a processor.
const INTERVAL_PER_ROUND_DURATION: u32 = 12;
/// The limit of unverified admission work, as [`estimate_cost`] counts it: about 16,000 requests.
const MAX_ADMISSION_BACKLOG: usize = 16_384;

/// A handle to the verification workers.
#[derive(Clone)]
pub struct VerificationPool(Arc<Shared>);

struct Shared {
    ledger_id: Digest,
    /// Locked for the whole of each round.
    committee: RwLock<Arc<Committee>>,
    core: CoreHandle,
    state: Mutex<State>,
    primary_signal: Condvar,
    overflow_signal: Condvar,
    admission_backlog: AtomicUsize,
    /// Of the admission jobs.
    reorder_buffer: ReorderBuffer,
}

struct State {
    jobs: JobQueue,
    /// Whether the primary worker lets jobs accumulate, so that a job must not wake it.
    is_accumulating: bool,
    is_closed: bool,
}

impl VerificationPool {
    /// Returns a pool that reports verified batches to `core`. It has no thread until one calls
    /// [`VerificationPool::run_primary_worker`].
    pub fn new(committee: Arc<Committee>, core: CoreHandle) -> Self {
        let jobs = JobQueue::new(committee.get_size());
        let state = State { jobs, is_accumulating: false, is_closed: false };
        Self(Arc::new(Shared {
            ledger_id: *committee.get_ledger_id(),
            committee: committee.into(),
            core,
            state: Mutex::new(state),
            primary_signal: Condvar::new(),
            overflow_signal: Condvar::new(),
            admission_backlog: AtomicUsize::new(0),
            reorder_buffer: ReorderBuffer::default(),
        }))
    }

    /// Replaces the keys of the batches' owners. On return, no result under the old keys is outstanding.
    pub fn set_committee(&self, committee: Arc<Committee>) {
        *self.0.committee.write() = committee;
    }

    /// Verifies `requests` like [`Request::verify`], then passes them and one result for each to
    /// `callback`. Callbacks run on a worker, one at a time, in the order of the calls. If the
    /// backlog is at its limit, this returns the requests instead.
    pub fn verify_requests(
        &self,
        requests: Vec<Request>,
        callback: impl FnOnce(Vec<Request>, Vec<Result<(), RequestError>>) + Send + 'static,
    ) -> Result<(), Vec<Request>> {
        let mut state = self.0.state.lock();
        if self.0.admission_backlog.load(Ordering::Relaxed) >= MAX_ADMISSION_BACKLOG {
            return Err(requests);
        }
        self.0.admission_backlog.fetch_add(estimate_cost(&requests), Ordering::Relaxed);
        let sequence = self.0.reorder_buffer.allocate_sequence();
        let job = Job::Admission { sequence, requests, callback: Box::new(callback) };
        self.0.push_jobs(&mut state, [job]);
        Ok(())
    }

    /// Verifies `batches`, and reports [`Event::BatchVerified`] for each. Urgent ones go first, and
    /// do not wait for other jobs to accumulate.
    pub fn verify_batches(&self, batches: impl IntoIterator<Item = Batch>, is_urgent: bool) {
        let jobs = batches.into_iter().map(|batch| Job::Batch { batch, is_urgent });
        self.0.push_jobs(&mut self.0.state.lock(), jobs);
    }

    /// Returns the age of the oldest job that waits for a worker.
    pub fn get_backlog(&self) -> Duration {
        self.0.state.lock().jobs.get_oldest_time().map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Runs the one primary worker on the calling thread until the pool is closed.
    pub fn run_primary_worker(&self) {
        let mut next_round_at = Instant::now();
        loop {
            let (mut state, signal) = (self.0.state.lock(), &self.0.primary_signal);
            state.is_accumulating = true;
            signal.wait_while_until(&mut state, |state| !state.is_round_due(), next_round_at);
            state.is_accumulating = false;
            signal.wait_while(&mut state, |state| state.jobs.get_cost() == 0 && !state.is_closed);
            let started_at = Instant::now();
            let Some(jobs) = self.0.take_round(state) else { return };
            self.0.run_round(jobs);
            let interval = started_at.elapsed() * INTERVAL_PER_ROUND_DURATION;
            next_round_at = started_at + interval.min(MAX_ROUND_INTERVAL);
        }
    }

    /// Runs an additional worker on the calling thread until the pool is closed.
    pub fn run_overflow_worker(&self) {
        loop {
            let mut state = self.0.state.lock();
            let is_idle = |state: &mut State| !state.has_full_round() && !state.is_closed;
            self.0.overflow_signal.wait_while(&mut state, is_idle);
            let Some(jobs) = self.0.take_round(state) else { return };
            self.0.run_round(jobs);
        }
    }

    /// Refuses further jobs, and makes the workers return after the queued ones.
    pub fn close(&self) {
        self.0.state.lock().is_closed = true;
        self.0.primary_signal.notify_all();
        self.0.overflow_signal.notify_all();
    }
}

impl State {
    fn has_full_round(&self) -> bool {
        self.jobs.get_cost() >= ROUND_SIGNATURE_COUNT
    }

    fn is_round_due(&self) -> bool {
        self.jobs.has_urgent_job() || self.has_full_round() || self.is_closed
    }
}

impl Shared {
    fn push_jobs(&self, state: &mut State, jobs: impl IntoIterator<Item = Job>) {
        if state.is_closed {
            return;
        }
        jobs.into_iter().for_each(|job| state.jobs.push_job(job));
        let is_due = state.is_round_due() || !state.is_accumulating && state.jobs.get_cost() > 0;
        let has_woken_primary = is_due && self.primary_signal.notify_one();
        if !has_woken_primary && state.has_full_round() {
            self.overflow_signal.notify_one();
        }
    }

    /// Returns `None` if no job is queued.
    fn take_round(&self, mut state: MutexGuard<'_, State>) -> Option<Vec<Job>> {
        let jobs = state.jobs.take_round(ROUND_SIGNATURE_COUNT);
        if state.has_full_round() {
            self.overflow_signal.notify_one();
        }
        (!jobs.is_empty()).then_some(jobs)
    }

    fn run_round(&self, jobs: Vec<Job>) {
        let committee = self.committee.read();
        let mut signatures = SignatureBatch::default();
        let is_all_valid = jobs.iter().all(|job| self.queue_job(job, &committee, &mut signatures))
            && signatures.verify_all();
        self.core.metrics.record_verification_round(signatures.len());
        let is_urgent = jobs.iter().any(|job| matches!(job, Job::Batch { is_urgent: true, .. }));
        for job in jobs {
            let is_valid = is_all_valid || {
                let mut signatures = SignatureBatch::default();
                self.queue_job(&job, &committee, &mut signatures) && signatures.verify_all()
            };
            self.complete_job(job, is_valid);
        }
        if is_urgent {
            self.core.inbox.interrupt_pause();
        }
    }

    /// Adds the job's signatures, and returns whether everything else in it is valid.
    fn queue_job(&self, job: &Job, committee: &Committee, signatures: &mut SignatureBatch) -> bool {
        let ledger_id = &self.ledger_id;
        match job {
            Job::Batch { batch, .. } => batch.queue_verification(committee, signatures),
            Job::Admission { requests, .. } => requests
                .iter()
                .all(|request| request.queue_verification(ledger_id, signatures).is_ok()),
        }
    }

    fn complete_job(&self, job: Job, is_valid: bool) {
        match job {
            Job::Batch { batch, .. } => {
                self.core.push_event(Event::BatchVerified { id: *batch.get_id(), is_valid });
            }
            Job::Admission { sequence, requests, callback } => {
                let ledger_id = &self.ledger_id;
                let verify =
                    |request: &Request| if is_valid { Ok(()) } else { request.verify(ledger_id) };
                let results = requests.iter().map(verify).collect();
                self.admission_backlog.fetch_sub(estimate_cost(&requests), Ordering::Relaxed);
                self.reorder_buffer.deliver_in_order(sequence, move || callback(requests, results));
            }
        }
    }
}
