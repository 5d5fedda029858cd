//! The signature verification pool, for peers' batches (L4) and for admission.
//!
//! A signature costs half as much in a large batch as alone, so the primary worker merges all
//! queued jobs into one round, and under steady load lets jobs accumulate between rounds. The other
//! workers wake only for a backlog that exceeds one round.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use kiravale_consensus::Event;
use kiravale_types::{Batch, Committee, Request, RequestError, SignatureBatch};
use parking_lot::Mutex;

use crate::core_handle::CoreHandle;
use crate::queue::WorkQueue;

/// A round takes jobs up to this many signatures, and leaves the rest to the other workers.
const ROUND_SIGNATURE_COUNT: usize = 384;
/// The shortest time between the starts of two rounds of the primary worker. A job that finds the
/// pool idle starts at once.
const ROUND_INTERVAL: Duration = Duration::from_millis(6);
/// The limit of unverified admission work, as [`estimate_cost`] counts it: about 4,000 requests.
/// It bounds how long admission can delay a peer's batch.
const MAX_ADMISSION_BACKLOG: usize = 4096;
/// Hashing this many bytes takes as long as verifying one signature.
const BYTES_PER_SIGNATURE: usize = 16 << 10;

/// A handle to the verification workers.
#[derive(Clone)]
pub struct VerificationPool(Arc<Shared>);

type Callback = Box<dyn FnOnce(Vec<Request>, Vec<Result<(), RequestError>>) + Send>;
type Completion = Box<dyn FnOnce() + Send>;

struct Shared {
    committee: Arc<Committee>,
    core: CoreHandle,
    jobs: WorkQueue<Job>,
    /// The rounds that the primary worker has left to the others.
    overflow_rounds: WorkQueue<Vec<Job>>,
    admission_backlog: AtomicUsize,
    next_sequence: Mutex<u64>,
    reorder_buffer: Mutex<ReorderBuffer>,
}

enum Job {
    /// The core's lane windows bound the number of these.
    Batch {
        batch: Batch,
        is_urgent: bool,
    },
    Admission {
        sequence: u64,
        requests: Vec<Request>,
        callback: Callback,
    },
}

/// Holds the results of admission jobs until those of all earlier jobs are delivered.
#[derive(Default)]
struct ReorderBuffer {
    next_sequence: u64,
    completions: BTreeMap<u64, Completion>,
}

impl VerificationPool {
    /// Returns a pool that reports verified batches to `core`. It has no thread until one calls
    /// [`VerificationPool::run_primary_worker`].
    pub fn new(committee: Arc<Committee>, core: CoreHandle) -> Self {
        Self(Arc::new(Shared {
            committee,
            core,
            jobs: WorkQueue::new(),
            overflow_rounds: WorkQueue::new(),
            admission_backlog: AtomicUsize::new(0),
            next_sequence: Mutex::new(0),
            reorder_buffer: Mutex::default(),
        }))
    }

    /// Verifies `requests` like [`Request::verify`], then passes them and one result for each to
    /// `callback`. Callbacks run on a worker, one at a time, in the order of the calls. If the
    /// backlog is at its limit, this returns the requests instead.
    pub fn verify_requests(
        &self,
        requests: Vec<Request>,
        callback: impl FnOnce(Vec<Request>, Vec<Result<(), RequestError>>) + Send + 'static,
    ) -> Result<(), Vec<Request>> {
        let mut next_sequence = self.0.next_sequence.lock();
        if self.0.admission_backlog.load(Ordering::Relaxed) >= MAX_ADMISSION_BACKLOG {
            return Err(requests);
        }
        self.0.admission_backlog.fetch_add(estimate_cost(&requests), Ordering::Relaxed);
        let sequence = *next_sequence;
        *next_sequence += 1;
        self.0.jobs.push(Job::Admission { sequence, requests, callback: Box::new(callback) });
        Ok(())
    }

    /// Verifies `batches`, and reports [`Event::BatchVerified`] for each. Urgent ones do not wait
    /// for other jobs to accumulate.
    pub fn verify_batches(&self, batches: impl IntoIterator<Item = Batch>, is_urgent: bool) {
        self.0.jobs.extend(batches.into_iter().map(|batch| Job::Batch { batch, is_urgent }), true);
        if is_urgent {
            self.0.jobs.interrupt_pause();
        }
    }

    /// Runs the one primary worker on the calling thread until the pool is closed.
    pub fn run_primary_worker(&self) {
        while let Some(jobs) = self.0.jobs.take_all(None) {
            let started_at = Instant::now();
            let mut rounds = split_into_rounds(jobs).into_iter();
            let mut own_round = rounds.next();
            self.0.overflow_rounds.extend(rounds, true);
            while let Some(jobs) = own_round {
                self.0.run_round(jobs);
                own_round = self.0.overflow_rounds.take_first(Some(started_at));
            }
            self.0.jobs.pause_until(
                started_at
                    + kiravale_types::prototype::SWITCHES
                        .verification_interval_ms
                        .map_or(ROUND_INTERVAL, Duration::from_millis),
            );
        }
    }

    /// Runs an additional worker on the calling thread until the pool is closed.
    pub fn run_overflow_worker(&self) {
        while let Some(jobs) = self.0.overflow_rounds.take_first(None) {
            self.0.run_round(jobs);
        }
    }

    /// Makes the workers return. Queued jobs may be dropped.
    pub fn close(&self) {
        self.0.jobs.close();
        self.0.overflow_rounds.close();
    }
}

impl Shared {
    fn run_round(&self, jobs: Vec<Job>) {
        let mut signatures = SignatureBatch::default();
        let is_all_valid =
            jobs.iter().all(|job| self.queue_job(job, &mut signatures)) && signatures.verify_all();
        let is_urgent = jobs.iter().any(|job| matches!(job, Job::Batch { is_urgent: true, .. }));
        for job in jobs {
            let is_valid = is_all_valid || {
                let mut signatures = SignatureBatch::default();
                self.queue_job(&job, &mut signatures) && signatures.verify_all()
            };
            self.complete_job(job, is_valid);
        }
        if is_urgent {
            self.core.inbox.interrupt_pause();
        }
    }

    /// Adds the job's signatures, and returns whether everything else in it is valid.
    fn queue_job(&self, job: &Job, signatures: &mut SignatureBatch) -> bool {
        let ledger_id = self.committee.get_ledger_id();
        match job {
            Job::Batch { batch, .. } => batch.queue_verification(&self.committee, signatures),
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
                let ledger_id = self.committee.get_ledger_id();
                let verify =
                    |request: &Request| if is_valid { Ok(()) } else { request.verify(ledger_id) };
                let results = requests.iter().map(verify).collect();
                self.admission_backlog.fetch_sub(estimate_cost(&requests), Ordering::Relaxed);
                let completion = Box::new(move || callback(requests, results));
                self.reorder_buffer.lock().deliver_in_order(sequence, completion);
            }
        }
    }
}

impl ReorderBuffer {
    fn deliver_in_order(&mut self, sequence: u64, completion: Completion) {
        self.completions.insert(sequence, completion);
        while let Some(completion) = self.completions.remove(&self.next_sequence) {
            self.next_sequence += 1;
            completion();
        }
    }
}

/// Returns the time that verifying `requests` takes, in units of one signature.
fn estimate_cost(requests: &[Request]) -> usize {
    let costs = requests.iter().map(|request| 1 + request.as_bytes().len() / BYTES_PER_SIGNATURE);
    costs.sum::<usize>().max(1)
}

fn split_into_rounds(jobs: Vec<Job>) -> Vec<Vec<Job>> {
    let mut rounds: Vec<Vec<Job>> = Vec::new();
    let mut round_cost = 0;
    for job in jobs {
        let cost = match &job {
            Job::Batch { batch, .. } => estimate_cost(batch.get_requests()),
            Job::Admission { requests, .. } => estimate_cost(requests),
        };
        match rounds.last_mut() {
            Some(round) if round_cost < ROUND_SIGNATURE_COUNT => round.push(job),
            _ => {
                rounds.push(vec![job]);
                round_cost = 0;
            }
        }
        round_cost += cost;
    }
    rounds
}
