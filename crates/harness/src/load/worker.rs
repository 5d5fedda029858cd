//! Single-threaded runtimes. A client's tasks wake one another several times per request, which is
//! cheap within a thread and costs a system call between threads.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// Threads that each run their own tasks. Dropping them cancels the tasks without waiting.
pub(super) struct Workers(Vec<Runtime>);

impl Workers {
    /// Starts `thread_count` threads, but at least one and at most one per core.
    pub(super) fn start(name: &str, thread_count: usize) -> io::Result<Self> {
        let thread_count = thread_count.clamp(1, std::thread::available_parallelism()?.get());
        let mut workers = Self(Vec::new());
        for _ in 0..thread_count {
            let mut builder = Builder::new_multi_thread();
            workers.0.push(builder.worker_threads(1).thread_name(name).enable_all().build()?);
        }
        Ok(workers)
    }

    pub(super) fn get_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the runtime with `index` modulo the number of threads.
    pub(super) fn get_handle(&self, index: usize) -> &Handle {
        self.0[index % self.0.len()].handle()
    }

    /// Cancels every task and waits until all are dropped.
    pub(super) async fn stop(mut self) {
        let runtimes = std::mem::take(&mut self.0);
        _ = tokio::task::spawn_blocking(|| drop(runtimes)).await;
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}
