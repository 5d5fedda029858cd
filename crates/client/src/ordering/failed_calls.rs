//! The failed calls whose task has received no error. Another task may read every outcome, so the
//! submitting task's new records are refused until the failed ones are submitted again.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;

use kiravale_types::RequestId;
use parking_lot::Mutex;

/// A batch of up to this many records can be repeated as a whole.
const MAX_RECORDED_ID_COUNT: usize = 1 << 16;

/// A Tokio task, or a thread outside of any.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum TaskId {
    Task(tokio::task::Id),
    Thread(std::thread::ThreadId),
}

#[derive(Default)]
pub(super) struct FailedCalls {
    /// The rank of each failed id in the order of records, and the tasks that list it.
    ranks: HashMap<RequestId, (i64, HashSet<TaskId>)>,
    /// For each pending retry, the tasks that listed its id. They list it again if the retry fails.
    retries: HashMap<RequestId, HashSet<TaskId>>,
    tasks: HashMap<TaskId, TaskFailures>,
    rank_count: i64,
    /// Counts the failures of the chain.
    generation: u64,
    /// The most recently recorded ids, whose repetition passes no record.
    recorded_ids: HashSet<RequestId>,
    recorded_order: VecDeque<RequestId>,
}

#[derive(Default)]
struct TaskFailures {
    /// By rank.
    request_ids: BTreeMap<i64, RequestId>,
    /// The failed ids with a pending retry. It is not empty if `request_ids` is.
    retried_ids: HashSet<RequestId>,
    /// The rank of its last call that was cancelled before it returned a `Submission`.
    cancelled_rank: Option<i64>,
    /// Those of `request_ids` for which a refused call has returned a `Submission`.
    ids_with_future: HashSet<RequestId>,
    /// That of the task's last failed call.
    generation: u64,
}

/// Accompanies an error of a chain.
#[derive(Clone)]
pub(crate) struct ErrorReceipt {
    failed_calls: Arc<Mutex<FailedCalls>>,
    pub(super) generation: u64,
}

impl TaskId {
    pub fn get_current() -> Self {
        tokio::task::try_id().map_or_else(|| Self::Thread(std::thread::current().id()), Self::Task)
    }
}

impl FailedCalls {
    /// Adds the `calls` of one failure, in order. They were pending, so they precede all others.
    pub fn add_failure(&mut self, calls: impl DoubleEndedIterator<Item = (TaskId, RequestId)>) {
        self.generation += 1;
        for (task, request_id) in calls.rev() {
            self.rank_count += 1;
            for task in self.end_retry(request_id).into_iter().chain([task]) {
                self.insert_call(task, request_id, -self.rank_count);
            }
        }
    }

    /// Returns the tasks that listed `request_id` before its retry, and have received no error since.
    fn end_retry(&mut self, request_id: RequestId) -> HashSet<TaskId> {
        let mut owners = self.retries.remove(&request_id).unwrap_or_default();
        owners.retain(|task| {
            let Some(failures) = self.tasks.get_mut(task) else { return false };
            let is_listed = failures.retried_ids.remove(&request_id);
            if failures.request_ids.is_empty() && failures.retried_ids.is_empty() {
                self.tasks.remove(task);
            }
            is_listed
        });
        owners
    }

    pub fn add_refusal(&mut self, task: TaskId, request_id: RequestId) {
        self.rank_count += 1;
        self.insert_call(task, request_id, self.rank_count);
    }

    pub fn mark_cancelled(&mut self, task: TaskId, request_id: RequestId) {
        let rank = self.ranks.get(&request_id).map(|&(rank, _)| rank);
        self.tasks.entry(task).and_modify(|it| it.cancelled_rank = rank.or(it.cancelled_rank));
    }

    fn insert_call(&mut self, task: TaskId, request_id: RequestId, rank: i64) {
        if self.recorded_ids.contains(&request_id) {
            return;
        }
        let (rank, tasks) = self.ranks.entry(request_id).or_insert((rank, HashSet::new()));
        tasks.insert(task);
        let failures = self.tasks.entry(task).or_default();
        failures.request_ids.insert(*rank, request_id);
        failures.generation = self.generation;
    }

    /// Returns `false` if `request_id` would pass a failed record of `task`.
    pub fn admit_call(&mut self, task: TaskId, request_id: RequestId) -> bool {
        let rank = self.ranks.get(&request_id).map_or(i64::MAX, |&(rank, _)| rank);
        let is_passing = |it: &TaskFailures| it.request_ids.range(..rank).next().is_some();
        if self.tasks.get(&task).is_some_and(is_passing) && !self.recorded_ids.contains(&request_id)
        {
            return false;
        }
        if let Some((_, owners)) = self.ranks.remove(&request_id) {
            for task in &owners {
                let failures = self.tasks.get_mut(task).expect("`ranks` names only listed tasks");
                failures.request_ids.remove(&rank);
                failures.ids_with_future.remove(&request_id);
                failures.retried_ids.insert(request_id);
            }
            self.retries.insert(request_id, owners);
        }
        true
    }

    pub fn add_recorded_id(&mut self, request_id: RequestId) {
        self.end_retry(request_id);
        if self.recorded_ids.insert(request_id) {
            self.recorded_order.push_back(request_id);
        }
        if self.recorded_order.len() > MAX_RECORDED_ID_COUNT
            && let Some(oldest_id) = self.recorded_order.pop_front()
        {
            self.recorded_ids.remove(&oldest_id);
        }
    }

    pub fn clear_calls(&mut self) {
        self.ranks.clear();
        self.retries.clear();
        self.tasks.clear();
    }
}

impl ErrorReceipt {
    pub(super) fn new(failed_calls: &Arc<Mutex<FailedCalls>>) -> Self {
        Self { failed_calls: failed_calls.clone(), generation: failed_calls.lock().generation }
    }

    /// Returns whether the current task's first failed record is its own cancelled call. It is
    /// `false` while a refused record has a `Submission`, whose reader may still repeat it.
    pub fn has_cancelled_call(&self) -> bool {
        self.failed_calls.lock().tasks.get(&TaskId::get_current()).is_some_and(|it| {
            it.request_ids.keys().next().is_some_and(|&rank| Some(rank) == it.cancelled_rank)
                && it.ids_with_future.is_empty()
        })
    }

    /// Notes that the current task's refused call for `request_id` returns a `Submission`.
    pub fn mark_future_returned(&self, request_id: RequestId) {
        let FailedCalls { ranks, tasks, .. } = &mut *self.failed_calls.lock();
        let task = TaskId::get_current();
        if ranks.get(&request_id).is_some_and(|(_, owners)| owners.contains(&task))
            && let Some(failures) = tasks.get_mut(&task)
        {
            failures.ids_with_future.insert(request_id);
        }
    }

    /// Forgets the failed calls of the current task, unless one is later than this error.
    pub fn release_current_task(&self) {
        self.release_task(TaskId::get_current());
    }

    pub(super) fn release_task(&self, task: TaskId) {
        let FailedCalls { ranks, tasks, .. } = &mut *self.failed_calls.lock();
        let Some(failures) = tasks.get(&task).filter(|it| it.generation <= self.generation) else {
            return;
        };
        for request_id in failures.request_ids.values() {
            let (_, owners) = ranks.get_mut(request_id).expect("every listed id has a rank");
            owners.remove(&task);
            if owners.is_empty() {
                ranks.remove(request_id);
            }
        }
        tasks.remove(&task);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_ids_are_admitted_only_in_order_also_after_a_failed_retry() {
        let (mut calls, task) = (FailedCalls::default(), TaskId::get_current());
        let [recorded, first, second, third] = std::array::from_fn(|_| RequestId::generate());
        calls.add_recorded_id(recorded);
        calls.add_failure([(task, first), (task, recorded), (task, second)].into_iter());
        let results = [third, second, recorded, first, third].map(|id| calls.admit_call(task, id));
        assert_eq!(results, [false, false, true, true, false]);
        calls.add_failure([(task, first)].into_iter());
        let results = [second, first, second, third].map(|id| calls.admit_call(task, id));
        assert_eq!(results, [false, true, true, true]);
        calls.add_recorded_id(first);
        calls.add_recorded_id(second);
        assert!(calls.ranks.is_empty() && calls.tasks.is_empty());
    }

    #[test]
    fn a_failed_retry_of_another_task_stops_a_producer_that_has_received_no_error() {
        let consumer = std::thread::spawn(TaskId::get_current).join().unwrap();
        for has_received_error in [false, true] {
            let (calls, producer) = (Arc::<Mutex<FailedCalls>>::default(), TaskId::get_current());
            let [first, second] = std::array::from_fn(|_| RequestId::generate());
            calls.lock().add_failure([(producer, first)].into_iter());
            assert!(calls.lock().admit_call(consumer, first));
            if has_received_error {
                ErrorReceipt::new(&calls).release_current_task();
            }
            let mut calls = calls.lock();
            for _ in 0..2 {
                calls.add_failure([(consumer, first)].into_iter());
                assert_eq!(calls.admit_call(producer, second), has_received_error);
                assert!(calls.admit_call(consumer, first));
            }
            calls.add_recorded_id(first);
            assert!(calls.ranks.is_empty() && calls.retries.is_empty() && calls.tasks.is_empty());
        }
    }

    #[test]
    fn only_a_current_error_in_the_submitting_task_releases_it() {
        let (calls, task) = (Arc::<Mutex<FailedCalls>>::default(), TaskId::get_current());
        let [outdated, current] = std::array::from_fn(|_| {
            calls.lock().add_failure([(task, RequestId::generate())].into_iter());
            ErrorReceipt::new(&calls)
        });
        outdated.release_current_task();
        std::thread::scope(|scope| drop(scope.spawn(|| current.release_current_task())));
        assert!(!calls.lock().admit_call(task, RequestId::generate()));
        current.release_current_task();
        assert!(calls.lock().admit_call(task, RequestId::generate()));
        assert!(calls.lock().ranks.is_empty());
    }
}
