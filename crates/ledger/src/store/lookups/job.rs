//! The look-ups of one batch, which several threads share.

use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use kiravale_types::stream::{StreamId, StreamState};
use kiravale_types::{Request, RequestKey};
use parking_lot::{Condvar, Mutex};

use super::pool::Priority;
use super::queries::Answers;
use super::{KeyKinds, TASK_REQUEST_COUNT};
use crate::IdQuery;
use crate::store::index::{ReadMode, RequestRecord};
use crate::store::shared::Shared;

/// Its results only spare the builder a look-up, so a task that fails or is cancelled just has none.
pub struct LookupJob {
    /// The length of the ledger before its first look-up; see [`Answers`].
    pub entry_count: u64,
    pub request_count: usize,
    state: Mutex<JobState>,
    signal: Condvar,
}

/// The requests of a job.
pub type RequestSource = Arc<dyn AsRef<[Request]> + Send + Sync>;
type Callback = Box<dyn FnOnce() + Send>;

struct JobState {
    /// `None` once every task has started, so that a retained job holds no request.
    input: Option<(RequestSource, KeyKinds)>,
    unstarted_tasks: Range<usize>,
    running_count: usize,
    results: Vec<TaskResult>,
    callbacks: Vec<Callback>,
}

struct TaskResult {
    ids: Vec<(IdQuery, Vec<RequestRecord>)>,
    streams: Vec<(StreamId, Option<StreamState>)>,
}

impl LookupJob {
    /// Returns a job without started tasks, or `None` if no run can hold a key of `kinds` of `requests`.
    pub fn create(
        shared: &Shared,
        requests: &[Request],
        kinds: KeyKinds,
        get_source: impl FnOnce() -> RequestSource,
    ) -> Option<Arc<Self>> {
        let state = shared.state.read();
        let (runs, entry_count) = (state.runs.clone(), state.get_entry_count());
        drop(state);
        let has_stored_key = |request: &Request| {
            (request.has_updates() && runs.has_streams())
                || (kinds == KeyKinds::All
                    && iter_keys(request).any(|key| runs.may_contain_id(&key.request_id)))
        };
        (!runs.is_empty() && requests.iter().any(has_stored_key)).then(|| {
            let state = JobState {
                input: Some((get_source(), kinds)),
                unstarted_tasks: 0..requests.len().div_ceil(TASK_REQUEST_COUNT),
                running_count: 0,
                results: Vec::new(),
                callbacks: Vec::new(),
            };
            let (request_count, signal) = (requests.len(), Condvar::new());
            Arc::new(Self { entry_count, request_count, state: Mutex::new(state), signal })
        })
    }

    /// Queues the tasks that have not started. Another call with an earlier `priority` advances them.
    pub fn spawn_tasks(self: &Arc<Self>, shared: &Arc<Shared>, priority: Priority) {
        let task_count = self.state.lock().unstarted_tasks.len();
        for _ in 0..task_count {
            let (job, task_shared) = (self.clone(), shared.clone());
            shared.lookups.pool.spawn_task(priority, move || job.run_next_task(&task_shared));
        }
    }

    /// Drops the tasks that have not started.
    pub fn cancel_tasks(&self) {
        self.update_state(|state| state.unstarted_tasks = 0..0);
    }

    pub fn is_finished(&self) -> bool {
        self.state.lock().is_finished()
    }

    /// Runs `callback` once the job is finished: at once, or on the thread that finishes it.
    pub fn add_callback(&self, callback: impl FnOnce() + Send + 'static) {
        self.update_state(|state| state.callbacks.push(Box::new(callback)));
    }

    /// Waits until the job is finished, and adds its results to `answers`.
    pub fn collect_results(&self, answers: &mut Answers) {
        let mut state = self.state.lock();
        self.signal.wait_while(&mut state, |state| !state.is_finished());
        answers.entry_count = answers.entry_count.min(self.entry_count);
        for TaskResult { ids, streams } in &state.results {
            let ids = ids.iter().cloned();
            answers.ids.extend(ids.map(|(it, records)| ((it.key.request_id, it.member), records)));
            answers.streams.extend(streams.iter().copied());
        }
    }

    fn run_next_task(&self, shared: &Shared) {
        let task = self.update_state(|state| {
            let task = state.unstarted_tasks.next().zip(state.input.clone())?;
            state.running_count += 1;
            Some(task)
        });
        let Some((index, (source, kinds))) = task else { return };
        let requests = (*source).as_ref().chunks(TASK_REQUEST_COUNT).nth(index);
        let result = look_up_requests(shared, requests.expect("each task has requests"), kinds);
        self.update_state(|state| {
            state.running_count -= 1;
            state.results.extend(result);
        });
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut JobState) -> T) -> T {
        let mut state = self.state.lock();
        let result = update(&mut state);
        if state.unstarted_tasks.is_empty() {
            state.input = None;
        }
        if state.is_finished() {
            let callbacks = std::mem::take(&mut state.callbacks);
            drop(state);
            self.signal.notify_all();
            callbacks.into_iter().for_each(|callback| callback());
        }
        result
    }
}

impl fmt::Debug for LookupJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LookupJob(..)")
    }
}

impl JobState {
    fn is_finished(&self) -> bool {
        self.unstarted_tasks.is_empty() && self.running_count == 0
    }
}

fn look_up_requests(
    shared: &Shared,
    requests: &[Request],
    kinds: KeyKinds,
) -> io::Result<TaskResult> {
    let state = shared.state.read();
    let (runs, chain_state) = (state.runs.clone(), state.chain_state.clone());
    drop(state);
    let keys = requests.iter().filter(|_| kinds == KeyKinds::All).flat_map(iter_keys);
    let keys = keys.filter(|key| runs.may_contain_id(&key.request_id));
    let queries = Vec::from_iter(keys.map(|key| IdQuery::new(key, &chain_state.registry)));
    let ledger_id = *shared.committee.read().get_ledger_id();
    let updates = requests.iter().flat_map(Request::iter_updates);
    let stream_ids = Vec::from_iter(updates.map(|update| update.compute_stream_id(&ledger_id)));
    let records = shared.find_id_records(&queries, &Answers::default(), ReadMode::Blocking)?;
    let states = shared.find_streams(&stream_ids, &Answers::default(), ReadMode::Blocking)?;
    Ok(TaskResult {
        ids: queries.into_iter().zip(records).collect(),
        streams: stream_ids.into_iter().zip(states).collect(),
    })
}

/// Iterates over the key of `request`, and that of its predecessor (R1).
fn iter_keys(request: &Request) -> impl Iterator<Item = RequestKey> {
    let key = request.get_key();
    let predecessor = request.get_predecessor().map(|request_id| RequestKey { request_id, ..key });
    std::iter::once(key).chain(predecessor)
}
