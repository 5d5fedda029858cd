//! A queue whose consumers take everything at once and are woken only when they are idle.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// A multi-producer queue of work for threads. Its users bound its length.
///
/// A consumer that is busy, or that sleeps between two rounds to let work accumulate, costs a
/// producer no system call.
pub(crate) struct WorkQueue<T> {
    state: Mutex<State<T>>,
    wake_signal: Condvar,
    /// Ends [`WorkQueue::pause_until`].
    interrupt_signal: Condvar,
}

struct State<T> {
    items: VecDeque<T>,
    /// Whether `items` holds an item that a consumer must be woken for.
    is_ready: bool,
    /// Whether `items` holds an item that must not wait for the end of a pause.
    is_interrupted: bool,
    is_closed: bool,
    /// See [`WorkQueue::stop_consumer`].
    stop_step: Option<StopStep>,
    /// When a consumer last left the queue, unless one waits at it.
    busy_since: Option<Instant>,
}

/// What the next [`WorkQueue::take_all`] does for a consumer that must stop.
enum StopStep {
    TakeLastItems,
    ReturnNone,
}

impl<T> Default for WorkQueue<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T> WorkQueue<T> {
    pub fn new() -> Self {
        let state = State {
            items: VecDeque::new(),
            is_ready: false,
            is_interrupted: false,
            is_closed: false,
            stop_step: None,
            busy_since: None,
        };
        Self {
            state: Mutex::new(state),
            wake_signal: Condvar::new(),
            interrupt_signal: Condvar::new(),
        }
    }

    /// Appends `item` and wakes an idle consumer. A closed queue drops the item.
    pub fn push(&self, item: T) {
        self.extend([item], true);
    }

    /// Appends `items`. Unless `is_urgent`, they wait for a later urgent item or a deadline.
    pub fn extend(&self, items: impl IntoIterator<Item = T>, is_urgent: bool) {
        let mut state = self.state.lock();
        if state.is_closed {
            return;
        }
        state.items.extend(items);
        let must_wake = is_urgent && !state.is_ready && !state.items.is_empty();
        state.is_ready |= must_wake;
        drop(state);
        if must_wake {
            self.wake_signal.notify_one();
        }
    }

    /// Ends the consumer's current or next pause. Call it after queueing an urgent item.
    pub fn interrupt_pause(&self) {
        let mut state = self.state.lock();
        state.is_interrupted = state.is_ready;
        drop(state);
        self.interrupt_signal.notify_one();
    }

    /// Lets items accumulate until `deadline`, or until [`WorkQueue::interrupt_pause`].
    pub fn pause_until(&self, deadline: Instant) {
        let is_paused = |state: &mut State<T>| !state.is_interrupted && state.stop_step.is_none();
        self.interrupt_signal.wait_while_until(&mut self.state.lock(), is_paused, deadline);
    }

    /// Waits for an urgent item or for `deadline`, then takes all items in order. It returns
    /// `None` once the queue is closed and empty.
    pub fn take_all(&self, deadline: Option<Instant>) -> Option<Vec<T>> {
        let mut state = self.wait_until_ready(deadline);
        (state.is_ready, state.is_interrupted) = (false, false);
        match state.stop_step.take() {
            Some(StopStep::TakeLastItems) => state.stop_step = Some(StopStep::ReturnNone),
            Some(StopStep::ReturnNone) => {
                (state.is_ready, state.busy_since) = (!state.items.is_empty(), None);
                return None;
            }
            None => {}
        }
        (!state.is_closed || !state.items.is_empty()).then(|| state.items.drain(..).collect())
    }

    /// Waits like [`WorkQueue::take_all`], takes the first item if there is one, and wakes another
    /// consumer for the rest.
    pub fn take_first(&self, deadline: Option<Instant>) -> Option<T> {
        let mut state = self.wait_until_ready(deadline);
        let item = state.items.pop_front();
        state.is_ready = !state.items.is_empty();
        if state.is_ready {
            self.wake_signal.notify_one();
        }
        item
    }

    /// Refuses further items. Consumers still take those already queued.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.wake_signal.notify_all();
    }

    /// Makes [`WorkQueue::take_all`] return the items so far, and then `None` once. Later items wait for
    /// the next consumer.
    pub fn stop_consumer(&self) {
        self.state.lock().stop_step = Some(StopStep::TakeLastItems);
        self.wake_signal.notify_all();
        self.interrupt_signal.notify_all();
    }

    pub fn clear_items(&self) {
        // Their destructors run outside the lock.
        let _items = std::mem::take(&mut self.state.lock().items);
    }

    pub fn get_length(&self) -> usize {
        self.state.lock().items.len()
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// For a queue with one consumer, returns how long it has worked on what it took last.
    pub fn get_busy_duration(&self) -> Duration {
        self.state.lock().busy_since.map_or(Duration::ZERO, |time| time.elapsed())
    }

    fn wait_until_ready(&self, deadline: Option<Instant>) -> MutexGuard<'_, State<T>> {
        let mut state = self.state.lock();
        state.busy_since = None;
        let is_idle =
            |state: &mut State<T>| !state.is_ready && !state.is_closed && state.stop_step.is_none();
        match deadline {
            Some(deadline) if deadline <= Instant::now() => {}
            Some(deadline) => {
                self.wake_signal.wait_while_until(&mut state, is_idle, deadline);
            }
            None => self.wake_signal.wait_while(&mut state, is_idle),
        }
        state.busy_since = Some(Instant::now());
        state
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stopped_consumer_takes_earlier_items_and_leaves_later_ones() {
        let queue = WorkQueue::new();
        queue.extend([1], false);
        queue.stop_consumer();
        assert_eq!(queue.take_all(None), Some(vec![1]));
        queue.push(2);
        assert_eq!(queue.take_all(None), None);
        assert_eq!(queue.get_busy_duration(), Duration::ZERO);
        assert_eq!(queue.take_all(None), Some(vec![2]));
    }
}
