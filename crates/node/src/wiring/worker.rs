//! Threads that are joined when their owner drops them.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use crate::common::core_handle::CoreHandle;

pub(super) type FailureHandler = Arc<dyn Fn(anyhow::Error) + Send + Sync>;

/// A thread whose result is a `T`. Dropping it stops and joins the thread.
pub(super) struct Worker<T = ()>(Option<(StopRequest, JoinHandle<Option<T>>)>);

type StopRequest = Box<dyn FnOnce()>;

/// Spawns workers whose errors stop the core (D1).
pub(super) struct WorkerSpawner {
    pub core: CoreHandle,
    pub report_failure: FailureHandler,
}

impl WorkerSpawner {
    /// Spawns a thread that runs until `request_stop` is called on its `input`.
    pub fn spawn_worker<I: Clone + Send + 'static, T: Send + 'static>(
        &self,
        name: &'static str,
        input: &I,
        request_stop: fn(&I),
        run: impl FnOnce(I) -> io::Result<T> + Send + 'static,
    ) -> io::Result<Worker<T>> {
        let (core, report_failure) = (self.core.clone(), self.report_failure.clone());
        let handle_error = move |error| {
            core.inbox.close();
            report_failure(anyhow::Error::new(error).context(format!("{name} thread failed")));
        };
        let (input, thread_input) = (input.clone(), input.clone());
        let builder = thread::Builder::new().name(name.to_owned());
        let thread = builder.spawn(move || run(thread_input).map_err(handle_error).ok())?;
        Ok(Worker(Some((Box::new(move || request_stop(&input)), thread))))
    }
}

impl<T> Worker<T> {
    /// Stops the thread, and returns its result unless it has failed or was stopped before.
    pub fn stop_thread(&mut self) -> Option<T> {
        let (request_stop, thread) = self.0.take()?;
        request_stop();
        // The panic hook has already reported a panic.
        thread.join().ok()?
    }
}

impl<T> Drop for Worker<T> {
    fn drop(&mut self) {
        self.stop_thread();
    }
}
