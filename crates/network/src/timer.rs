//! A timer for code that is polled directly.

use std::pin::Pin;
use std::task::Context;

use tokio::time::{Instant, Sleep, sleep_until};

/// It is allocated at first use, and reset only when its deadline changes.
#[derive(Default)]
pub(crate) struct Timer(Option<Pin<Box<Sleep>>>);

impl Timer {
    pub fn is_elapsed(&self) -> bool {
        self.0.as_ref().is_some_and(|sleep| sleep.is_elapsed())
    }

    /// Wakes the task of `context` at `deadline`, or at once if that has passed.
    pub fn schedule_wake(&mut self, context: &mut Context<'_>, deadline: Option<Instant>) {
        let Some(deadline) = deadline else { return };
        let sleep = self.0.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        if sleep.deadline() != deadline {
            sleep.as_mut().reset(deadline);
        }
        if sleep.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}
