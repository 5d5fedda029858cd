//! The order of verification: urgent batches, then other batches, then admission.
//!
//! Within a priority the lanes take turns, so a lane with a backlog delays no other. Admission
//! has a minimum share, because faulty lanes can keep batches queued for any time.

use std::collections::VecDeque;
use std::time::Instant;

use kiravale_types::{Batch, Request, RequestError};

/// Hashing this many bytes takes as long as verifying one signature.
const BYTES_PER_SIGNATURE: usize = 16 << 10;
/// The cost of the batches that may pass a queued admission job, before a round starts with that.
pub(super) const MAX_BYPASS_COST: usize = 4096;

pub(super) type Callback = Box<dyn FnOnce(Vec<Request>, Vec<Result<(), RequestError>>) + Send>;

pub(super) enum Job {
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

pub(super) struct JobQueue {
    urgent_batches: FairQueue,
    batches: FairQueue,
    admissions: FairQueue,
    /// The cost of the rounds since admission was last first or had no job.
    bypass_cost: usize,
}

/// Serves the source that has been served least while it had jobs.
struct FairQueue {
    sources: Vec<Source>,
    /// The `served_cost` from which the last job was taken. An idle source saves up no credit.
    current_cost: u64,
    queued_cost: usize,
}

#[derive(Default)]
struct Source {
    jobs: VecDeque<QueuedJob>,
    served_cost: u64,
}

struct QueuedJob {
    job: Job,
    cost: usize,
    queued_at: Instant,
}

impl JobQueue {
    pub fn new(lane_count: usize) -> Self {
        let [urgent_batches, batches, admissions] = [lane_count, lane_count, 1].map(FairQueue::new);
        Self { urgent_batches, batches, admissions, bypass_cost: 0 }
    }

    pub fn push_job(&mut self, job: Job) {
        let (queue, source_index, requests) = match &job {
            Job::Batch { batch, is_urgent } => {
                let queue = if *is_urgent { &mut self.urgent_batches } else { &mut self.batches };
                (queue, batch.get_id().owner.as_usize(), batch.get_requests())
            }
            Job::Admission { requests, .. } => (&mut self.admissions, 0, &requests[..]),
        };
        let cost = estimate_cost(requests);
        queue.push_job(source_index, job, cost);
    }

    /// Removes jobs by priority until their cost reaches `round_cost`.
    pub fn take_round(&mut self, round_cost: usize) -> Vec<Job> {
        let (mut jobs, mut cost) = (Vec::new(), 0);
        let mut queues = [&mut self.urgent_batches, &mut self.batches, &mut self.admissions];
        if self.bypass_cost >= MAX_BYPASS_COST {
            queues.rotate_right(1);
            self.bypass_cost = 0;
        }
        for queue in queues {
            while cost < round_cost
                && let Some(queued) = queue.take_job()
            {
                cost += queued.cost;
                jobs.push(queued.job);
            }
        }
        self.bypass_cost =
            if self.admissions.queued_cost > 0 { self.bypass_cost + cost } else { 0 };
        jobs
    }

    pub fn get_cost(&self) -> usize {
        self.list_queues().iter().map(|queue| queue.queued_cost).sum()
    }

    pub fn has_urgent_job(&self) -> bool {
        self.urgent_batches.queued_cost > 0
    }

    pub fn get_oldest_time(&self) -> Option<Instant> {
        let sources = self.list_queues().into_iter().flat_map(|queue| &queue.sources);
        sources.filter_map(|source| Some(source.jobs.front()?.queued_at)).min()
    }

    fn list_queues(&self) -> [&FairQueue; 3] {
        [&self.urgent_batches, &self.batches, &self.admissions]
    }
}

impl FairQueue {
    fn new(source_count: usize) -> Self {
        let sources = (0..source_count).map(|_| Source::default()).collect();
        Self { sources, current_cost: 0, queued_cost: 0 }
    }

    fn push_job(&mut self, source_index: usize, job: Job, cost: usize) {
        if self.sources.len() <= source_index {
            self.sources.resize_with(source_index + 1, Source::default);
        }
        let source = &mut self.sources[source_index];
        source.served_cost = source.served_cost.max(self.current_cost);
        source.jobs.push_back(QueuedJob { job, cost, queued_at: Instant::now() });
        self.queued_cost += cost;
    }

    fn take_job(&mut self) -> Option<QueuedJob> {
        let sources = self.sources.iter_mut().filter(|source| !source.jobs.is_empty());
        let source = sources.min_by_key(|source| source.served_cost)?;
        let queued = source.jobs.pop_front()?;
        self.current_cost = source.served_cost;
        source.served_cost += queued.cost as u64;
        self.queued_cost -= queued.cost;
        Some(queued)
    }
}

/// Returns the time that verifying `requests` takes, in units of one signature.
pub(super) fn estimate_cost(requests: &[Request]) -> usize {
    let costs = requests.iter().map(|request| {
        let name_proof_count = request.iter_updates().filter_map(|it| it.name_proof).count();
        1 + name_proof_count + request.as_bytes().len() / BYTES_PER_SIGNATURE
    });
    costs.sum::<usize>().max(1)
}
