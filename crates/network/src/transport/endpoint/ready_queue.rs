//! The sessions that have work, by their index in the endpoint.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use parking_lot::Mutex;
use slab::Slab;

use super::SessionDriver;
use crate::Channel;

/// The event loop's own queue. It holds each session once, and may hold indexes of closed ones.
#[derive(Default)]
pub(super) struct ReadyQueue(VecDeque<(usize, Channel)>);

/// The sessions that other tasks and threads have woken.
#[derive(Default)]
pub(super) struct WakeQueue(Mutex<WakeState>);

#[derive(Default)]
struct WakeState {
    indexes: Vec<usize>,
    event_loop_waker: Option<Waker>,
}

struct SessionWaker {
    queue: Arc<WakeQueue>,
    index: usize,
}

impl ReadyQueue {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert_session(&mut self, index: usize, driver: &mut SessionDriver) {
        if !std::mem::replace(&mut driver.is_ready, true) {
            self.0.push_back((index, driver.channel));
        }
    }

    /// Moves the control sessions to the front, and returns the length of the queue.
    pub fn start_round(&mut self) -> usize {
        self.0.make_contiguous().sort_by_key(|&(_, channel)| channel as u8);
        self.0.len()
    }

    pub fn pop_session<'a>(
        &mut self,
        drivers: &'a mut Slab<SessionDriver>,
    ) -> Option<(usize, &'a mut SessionDriver)> {
        let (index, _) = self.0.pop_front()?;
        let driver = drivers.get_mut(index)?;
        driver.is_ready = false;
        Some((index, driver))
    }
}

impl WakeQueue {
    pub fn create_waker(self: &Arc<Self>, index: usize) -> Waker {
        Arc::new(SessionWaker { queue: self.clone(), index }).into()
    }

    pub fn wake_session(&self, index: usize) {
        let mut state = self.0.lock();
        state.indexes.push(index);
        let waker = state.event_loop_waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Passes each woken index to `handle_index`. The next one wakes the task of `context`.
    pub fn drain_indexes(&self, context: &Context<'_>, handle_index: impl FnMut(usize)) {
        let state = &mut *self.0.lock();
        state.indexes.drain(..).for_each(handle_index);
        state.event_loop_waker.get_or_insert_with(|| context.waker().clone());
    }
}

impl Wake for SessionWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.queue.wake_session(self.index);
    }
}
