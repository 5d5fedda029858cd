//! Look-ups of request ids (R2) and streams (R6) that read no file on the thread that needs them.
//!
//! The look-ups of a batch start when it arrives, on the threads `ledger-lookup`, and their results
//! are retained for the builder. [`queries::Answers`] states why such a result is exact at any later
//! position. `journal/parallel-lookups.md` has the measurements.

mod block_index;
mod job;
mod pool;
mod queries;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use ahash::AHashMap;
pub use block_index::BlockIndex;
use job::LookupJob;
use kiravale_types::governance::RegistryIndex;
use kiravale_types::{Batch, Digest, Position, Request, RequestKey};
use parking_lot::Mutex;
use pool::{LookupPool, Priority};
pub use queries::Answers;

use super::index::ReadMode;
use super::shared::Shared;
use crate::{IdQuery, LedgerReader};

/// The requests whose keys one thread looks up together.
const TASK_REQUEST_COUNT: usize = 64;
/// The results of this many of the newest requests are retained: 2.6 s at 100,000 a second, and about
/// 25 MB with one update each.
const MAX_RETAINED_REQUEST_COUNT: usize = 1 << 18;
/// A retained job counts as at least this many requests, which covers its own memory.
const MIN_JOB_WEIGHT: usize = 16;

/// The result of the look-up of one request key, which a later one can resume from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RequestLookup(LookupResult);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum LookupResult {
    Found(Position),
    /// Among the first `entry_count` entries. `member` is that of the query, or `None` for all signers.
    Absent {
        entry_count: u64,
        member: Option<RegistryIndex>,
    },
}

/// The look-ups of a batch, which have not finished.
#[derive(Debug)]
pub struct PendingLookups(Arc<LookupJob>);

#[derive(Debug, Default)]
pub struct Lookups {
    pool: LookupPool,
    retained: Mutex<RetainedJobs>,
}

#[derive(Debug, Default)]
struct RetainedJobs {
    /// The newest job of each batch in `queue`.
    by_digest: AHashMap<Digest, Arc<LookupJob>>,
    /// The oldest first.
    queue: VecDeque<(Digest, Arc<LookupJob>)>,
    weight: usize,
}

/// The keys of a request that a job looks up.
#[derive(Clone, Copy, PartialEq, Eq)]
enum KeyKinds {
    All,
    Streams,
}

struct BatchRequests(Batch);

impl LedgerReader {
    /// Starts the look-ups that a build of `batch` needs, unless they are current or memory answers them.
    /// It does not block.
    pub fn prefetch_batch(&self, batch: &Batch) {
        self.0.start_batch_job(batch, Priority::Lane);
    }

    /// Returns the look-ups that [`LedgerReader::prefetch_batch`] has started, unless they are finished.
    pub fn find_pending_lookups(&self, batch: &Batch) -> Option<PendingLookups> {
        self.0.lookups.find_job(batch).filter(|job| !job.is_finished()).map(PendingLookups)
    }

    /// Starts to read the states of the streams of `requests` into the page cache, unless no file has any.
    pub fn prefetch_streams(&self, requests: &[Request]) -> Option<PendingLookups> {
        let get_source = || Arc::new(requests.to_vec()) as _;
        let job = LookupJob::create(&self.0, requests, KeyKinds::Streams, get_source)?;
        job.spawn_tasks(&self.0, Priority::Lane);
        Some(PendingLookups(job))
    }

    /// Looks `key` up, or returns `None` if that needs a file. `earlier`, a result for the same key, spares
    /// it the files for at least one checkpoint interval.
    pub fn find_request_in_memory(
        &self,
        key: &RequestKey,
        earlier: Option<RequestLookup>,
    ) -> Option<RequestLookup> {
        let state = self.0.state.read();
        if !state.may_contain_id(&key.request_id) {
            let entry_count = state.get_entry_count();
            return Some(RequestLookup(LookupResult::Absent { entry_count, member: None }));
        }
        drop(state);
        let mut answers = Answers::default();
        match earlier.map(|it| it.0) {
            Some(LookupResult::Found(_)) => return earlier,
            Some(LookupResult::Absent { entry_count, member }) => {
                answers.entry_count = entry_count;
                answers.ids.insert((key.request_id, member), Vec::new());
            }
            None => {}
        }
        Some(self.0.look_up_keys(&[*key], &answers, ReadMode::MemoryOnly).ok()?[0])
    }

    /// Looks `keys` up on another thread, which passes one result for each to `callback`.
    pub fn start_request_lookups(
        &self,
        keys: Vec<RequestKey>,
        callback: impl FnOnce(io::Result<Vec<RequestLookup>>) + Send + 'static,
    ) {
        let shared = self.0.clone();
        self.0.lookups.pool.spawn_task(Priority::Client, move || {
            callback(shared.look_up_keys(&keys, &Answers::default(), ReadMode::Blocking));
        });
    }
}

impl RequestLookup {
    /// Returns the result of [`LedgerReader::find_request`]. Any head that is read afterwards covers it.
    pub fn get_position(self) -> Option<Position> {
        if let LookupResult::Found(position) = self.0 { Some(position) } else { None }
    }
}

impl PendingLookups {
    /// Runs `callback` once they have finished or failed, on any thread. It must not block for long.
    pub fn add_callback(self, callback: impl FnOnce() + Send + 'static) {
        self.0.add_callback(callback);
    }
}

impl Shared {
    /// Returns a job for `batch` whose results are current, unless no run can hold a key of it.
    fn start_batch_job(
        self: &Arc<Self>,
        batch: &Batch,
        priority: Priority,
    ) -> Option<Arc<LookupJob>> {
        let retained = self.lookups.find_job(batch);
        let current = retained.filter(|job| self.state.read().has_entries_after(job.entry_count));
        let job = current.or_else(|| {
            let get_source = || Arc::new(BatchRequests(batch.clone())) as _;
            let job = LookupJob::create(self, batch.get_requests(), KeyKinds::All, get_source)?;
            // The builder's own jobs are not retained, so that a block cannot cancel a part of its look-ups.
            if let Priority::Lane = priority {
                self.lookups.retain_job(batch, job.clone());
            }
            Some(job)
        })?;
        job.spawn_tasks(self, priority);
        Some(job)
    }

    fn look_up_keys(
        &self,
        keys: &[RequestKey],
        answers: &Answers,
        mode: ReadMode,
    ) -> io::Result<Vec<RequestLookup>> {
        let state = self.state.read().chain_state.clone();
        let (registry, entry_count) = (&state.registry, state.header.entry_count);
        let queries = Vec::from_iter(keys.iter().map(|&key| IdQuery::new(key, registry)));
        let entries = self.resolve_clients(self.find_id_records(&queries, answers, mode)?)?;
        let build_lookup = |(query, entries): (&IdQuery, _)| {
            let absence = LookupResult::Absent { entry_count, member: query.member };
            RequestLookup(
                query.choose_position(&entries, registry).map_or(absence, LookupResult::Found),
            )
        };
        Ok(queries.iter().zip(entries).map(build_lookup).collect())
    }
}

impl Lookups {
    fn find_job(&self, batch: &Batch) -> Option<Arc<LookupJob>> {
        self.retained.lock().by_digest.get(&batch.get_id().digest).cloned()
    }

    fn retain_job(&self, batch: &Batch, job: Arc<LookupJob>) {
        let get_weight = |job: &LookupJob| job.request_count.max(MIN_JOB_WEIGHT);
        let (mut retained, digest) = (self.retained.lock(), batch.get_id().digest);
        retained.weight += get_weight(&job);
        retained.by_digest.insert(digest, job.clone());
        retained.queue.push_back((digest, job));
        let mut evicted = Vec::new();
        while retained.weight > MAX_RETAINED_REQUEST_COUNT
            && let Some((digest, job)) = retained.queue.pop_front()
        {
            retained.weight -= get_weight(&job);
            if retained.by_digest.get(&digest).is_some_and(|newest| Arc::ptr_eq(newest, &job)) {
                retained.by_digest.remove(&digest);
            }
            evicted.push(job);
        }
        drop(retained);
        evicted.iter().for_each(|job| job.cancel_tasks());
    }
}

impl AsRef<[Request]> for BatchRequests {
    fn as_ref(&self) -> &[Request] {
        self.0.get_requests()
    }
}
