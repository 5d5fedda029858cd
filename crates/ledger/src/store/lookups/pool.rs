//! The threads that read the index for the builder and for the API.

use std::collections::VecDeque;
use std::sync::Arc;
use std::{fmt, io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Each has up to [`super::TASK_REQUEST_COUNT`] reads in flight, which together fill a device's queue.
const MAX_THREAD_COUNT: usize = 8;

/// Who waits for a task. A task starts only while none of an earlier variant is queued, so a slow disk
/// delays new requests before it delays those that are already in a lane.
#[derive(Debug, Clone, Copy)]
pub enum Priority {
    Builder,
    Lane,
    Client,
}

/// Its threads start when all others are busy, and end after it is dropped.
#[derive(Default)]
pub struct LookupPool(Arc<Queue>);

type Task = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    signal: Condvar,
}

#[derive(Default)]
struct State {
    /// By [`Priority`].
    tasks: [VecDeque<Task>; 3],
    thread_count: usize,
    idle_count: usize,
    is_closed: bool,
}

impl LookupPool {
    pub fn spawn_task(&self, priority: Priority, task: impl FnOnce() + Send + 'static) {
        let mut state = self.0.state.lock();
        let was_empty = state.is_empty();
        state.tasks[priority as usize].push_back(Box::new(task));
        // The threads wake each other for the further tasks, so the caller pays for one wake-up.
        if was_empty {
            self.0.wake_thread(state);
        }
    }

    /// Runs `task` for the builder, and waits for its result.
    pub fn run_task<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        self.spawn_task(Priority::Builder, move || _ = sender.send(task()));
        receiver.recv().map_err(|_| io::Error::other("a look-up has panicked"))?
    }
}

impl Drop for LookupPool {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.signal.notify_all();
    }
}

impl fmt::Debug for LookupPool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LookupPool(..)")
    }
}

impl State {
    fn is_empty(&self) -> bool {
        self.tasks.iter().all(VecDeque::is_empty)
    }
}

impl Queue {
    /// Does nothing if all threads are busy and at their limit: the first to finish finds the task.
    fn wake_thread(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let is_started = state.idle_count == 0 && state.thread_count < MAX_THREAD_COUNT;
        state.thread_count += usize::from(is_started);
        drop(state);
        if is_started {
            let (queue, builder) = (self.clone(), thread::Builder::new());
            let thread = builder.name("ledger-lookup".to_owned()).spawn(move || queue.run_tasks());
            thread.expect("the process can start threads");
        } else {
            self.signal.notify_one();
        }
    }

    fn run_tasks(self: Arc<Self>) {
        loop {
            let mut state = self.state.lock();
            state.idle_count += 1;
            self.signal.wait_while(&mut state, |state| state.is_empty() && !state.is_closed);
            state.idle_count -= 1;
            let Some(task) = state.tasks.iter_mut().find_map(VecDeque::pop_front) else { return };
            match state.is_empty() {
                true => drop(state),
                false => self.wake_thread(state),
            }
            task();
        }
    }
}
