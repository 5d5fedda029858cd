//! The `submit` calls of each task that have not returned. A combinator such as `buffered` withholds an
//! error until all earlier calls have returned, so the task has not received it before that.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;

use super::failed_calls::{ErrorReceipt, TaskId};

/// By call number. Each call holds the latest error of the ended calls between it and the next one.
type TaskCalls = BTreeMap<u64, Option<ErrorReceipt>>;

#[derive(Default, Clone)]
pub(crate) struct ActiveCalls(Arc<Mutex<HashMap<TaskId, TaskCalls>>>);

/// Dropping it ends the call.
pub(crate) struct CallGuard {
    active_calls: ActiveCalls,
    task: TaskId,
    number: u64,
    receipt: Option<ErrorReceipt>,
}

impl ActiveCalls {
    pub fn begin_call(&self) -> CallGuard {
        let (task, mut tasks) = (TaskId::get_current(), self.0.lock());
        let calls = tasks.entry(task).or_default();
        let number = calls.last_key_value().map_or(0, |(number, _)| number + 1);
        calls.insert(number, None);
        CallGuard { active_calls: self.clone(), task, number, receipt: None }
    }
}

impl CallGuard {
    /// Returns the number of the task's earlier calls, or `None` if they hold no error.
    pub(super) fn count_withholding_calls(&self) -> Option<usize> {
        let tasks = self.active_calls.0.lock();
        let earlier_calls = tasks.get(&self.task)?.range(..self.number);
        earlier_calls.clone().any(|(_, held)| held.is_some()).then(|| earlier_calls.count())
    }

    /// Takes `receipt` if the current task began the call, and applies it after all earlier calls.
    pub fn defer_receipt(&mut self, receipt: &mut Option<ErrorReceipt>) {
        self.receipt = receipt.take_if(|_| self.task == TaskId::get_current());
    }
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        let mut tasks = self.active_calls.0.lock();
        let Some(calls) = tasks.get_mut(&self.task) else { return };
        let receipts = calls.remove(&self.number).flatten().into_iter().chain(self.receipt.take());
        match calls.range_mut(..self.number).next_back() {
            Some((_, held)) => *held = receipts.chain(held.take()).max_by_key(|it| it.generation),
            None => receipts.for_each(|it| it.release_task(self.task)),
        }
        if calls.is_empty() {
            tasks.remove(&self.task);
        }
    }
}
