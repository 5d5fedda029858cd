//! The failed calls whose task has received no error. Another task may read every outcome, so the
//! submitting task's new records are refused until the failed ones are submitted again.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::ops::RangeBounds;
use std::sync::atomic::{Ordering, fence};
use std::sync::{Arc, OnceLock};

use kiravale_types::RequestId;
use parking_lot::{Mutex, MutexGuard};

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
    /// The rank of each failed id in the order of records, the tasks that list it, and its reader.
    ranks: HashMap<RequestId, (i64, HashSet<TaskId>, ErrorReader)>,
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
    request_ids: BTreeMap<i64, ListedId>,
    /// The `rank_count` when its `start_submission` last returned the failure of another record.
    notified_at: i64,
    /// The failed ids with a pending retry. It is not empty if `request_ids` is.
    retried_ids: HashSet<RequestId>,
    /// The rank of its last call that was cancelled before it returned a `Submission`.
    cancelled_rank: Option<i64>,
    /// Those of `request_ids` for which a refused call has returned a `Submission`.
    ids_with_future: HashSet<RequestId>,
    /// That of the task's last failed call.
    generation: u64,
}

struct ListedId {
    request_id: RequestId,
    /// The `rank_count` when the task's call failed, or `None` if another task's retry failed.
    failed_at: Option<i64>,
}

/// The first task that has read the error of one record. Each unread error holds a clone.
#[derive(Default, Clone)]
pub(crate) struct ErrorReader(Arc<OnceLock<TaskId>>);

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

impl ErrorReader {
    pub fn set_current_task(self) {
        self.0.get_or_init(TaskId::get_current);
    }

    /// Returns whether a task other than `task` has read the error, or still can.
    fn may_be_other_task(&self, task: TaskId) -> bool {
        let is_held = Arc::strong_count(&self.0) > 1;
        // A reader sets its task before it drops its clone, and `strong_count` is a relaxed load.
        fence(Ordering::Acquire);
        is_held || self.0.get().is_some_and(|&reader| reader != task)
    }
}

impl FailedCalls {
    /// Adds the `calls` of one failure, in order. They were pending, so they precede all others.
    pub fn add_failure(&mut self, calls: impl DoubleEndedIterator<Item = (TaskId, RequestId)>) {
        self.generation += 1;
        let mut earlier_calls = Vec::new();
        for (task, request_id) in calls.rev() {
            self.rank_count += 1;
            let (rank, owners) = (-self.rank_count, self.end_retry(request_id));
            earlier_calls.extend(owners.into_iter().map(|owner| (owner, request_id, rank)));
            self.insert_call(task, ListedId { request_id, failed_at: Some(self.rank_count) }, rank);
        }
        for (task, request_id, rank) in earlier_calls {
            self.insert_call(task, ListedId { request_id, failed_at: None }, rank);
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
        let rank = self.rank_count;
        self.insert_call(task, ListedId { request_id, failed_at: Some(rank) }, rank);
    }

    pub fn get_error_reader(&self, request_id: RequestId) -> Option<ErrorReader> {
        self.ranks.get(&request_id).map(|(.., reader)| reader.clone())
    }

    pub fn mark_cancelled(&mut self, task: TaskId, request_id: RequestId) {
        let rank = self.ranks.get(&request_id).map(|&(rank, ..)| rank);
        self.tasks.entry(task).and_modify(|it| it.cancelled_rank = rank.or(it.cancelled_rank));
    }

    fn insert_call(&mut self, task: TaskId, listed_id: ListedId, rank: i64) {
        if self.recorded_ids.contains(&listed_id.request_id) {
            return;
        }
        let entry = self.ranks.entry(listed_id.request_id);
        let (rank, tasks, _) = entry.or_insert((rank, HashSet::new(), ErrorReader::default()));
        tasks.insert(task);
        let failures = self.tasks.entry(task).or_default();
        failures.request_ids.entry(*rank).or_insert(listed_id);
        failures.generation = self.generation;
    }

    /// Returns `false` if `request_id` would pass a failed record of `task`.
    pub fn admit_call(&mut self, task: TaskId, request_id: RequestId) -> bool {
        let rank = self.ranks.get(&request_id).map_or(i64::MAX, |&(rank, ..)| rank);
        if !self.omit_records(task, ..rank) && !self.recorded_ids.contains(&request_id) {
            return false;
        }
        // A task that may omit the record does not depend on its retry.
        let owners = self.ranks.get(&request_id).map(|(_, owners, _)| owners.clone());
        for owner in owners.into_iter().flatten() {
            self.omit_records(owner, rank..=rank);
        }
        if let Some((_, owners, _)) = self.ranks.remove(&request_id) {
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

    /// Removes the records of `task` in `rank_range` if it may omit them all, and returns whether it
    /// may: `start_submission` has notified it since they failed, and no other task reads their errors.
    fn omit_records(&mut self, task: TaskId, rank_range: impl RangeBounds<i64> + Clone) -> bool {
        let Some(failures) = self.tasks.get(&task) else { return true };
        let may_omit = failures.request_ids.range(rank_range.clone()).all(|(_, it)| {
            let (.., reader) = &self.ranks[&it.request_id];
            it.failed_at.is_some_and(|failed_at| failed_at <= failures.notified_at)
                && !reader.may_be_other_task(task)
        });
        if may_omit {
            self.remove_records(task, rank_range);
        }
        may_omit
    }

    fn remove_records(&mut self, task: TaskId, rank_range: impl RangeBounds<i64>) {
        let Some(failures) = self.tasks.get_mut(&task) else { return };
        for (_, ListedId { request_id, .. }) in
            failures.request_ids.extract_if(rank_range, |_, _| true)
        {
            failures.ids_with_future.remove(&request_id);
            let (_, owners, _) =
                self.ranks.get_mut(&request_id).expect("every listed id has a rank");
            owners.remove(&task);
            if owners.is_empty() {
                self.ranks.remove(&request_id);
            }
        }
        if failures.request_ids.is_empty() && failures.retried_ids.is_empty() {
            self.tasks.remove(&task);
        }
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
        if ranks.get(&request_id).is_some_and(|(_, owners, _)| owners.contains(&task))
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
        if let Some(mut calls) = self.lock_unless_outdated(task) {
            calls.remove_records(task, ..);
            calls.tasks.remove(&task);
        }
    }

    /// Like [`Self::release_current_task`], but a pending retry that fails stops the task again.
    pub fn release_failed_records(&self) {
        let task = TaskId::get_current();
        if let Some(mut calls) = self.lock_unless_outdated(task) {
            calls.remove_records(task, ..);
        }
    }

    /// Lets the current task omit those of its failed records whose errors no other task reads.
    pub fn notify_current_task(&self) {
        let task = TaskId::get_current();
        if let Some(mut calls) = self.lock_unless_outdated(task) {
            let rank_count = calls.rank_count;
            calls.tasks.entry(task).and_modify(|it| it.notified_at = rank_count);
            calls.omit_records(task, ..);
        }
    }

    /// Returns `None` if `task` has no failed call, or one that is later than this error.
    fn lock_unless_outdated(&self, task: TaskId) -> Option<MutexGuard<'_, FailedCalls>> {
        let calls = self.failed_calls.lock();
        (calls.tasks.get(&task)?.generation <= self.generation).then_some(calls)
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
