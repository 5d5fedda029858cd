//! The threads that read the ledger for clients.

use std::io;
use std::sync::Arc;

use tokio::sync::{Semaphore, oneshot};

use super::budget::ReadClass;

const BULK_THREAD_COUNT: usize = 4;
/// At this niceness a thread gets a tenth of the share of a consensus thread. A higher one would
/// let it be preempted for long while it holds the ledger's read lock.
const BULK_NICENESS: i32 = 10;
const MAX_CONCURRENT_ESSENTIAL_COUNT: usize = 8;

/// Essential reads have their own threads, so that scans do not delay the answers to retries.
pub(super) struct ReadThreads {
    bulk_pool: rayon::ThreadPool,
    bulk_permits: Arc<Semaphore>,
    essential_permits: Arc<Semaphore>,
}

impl ReadThreads {
    pub fn new() -> Self {
        let builder = rayon::ThreadPoolBuilder::new()
            .num_threads(BULK_THREAD_COUNT)
            .thread_name(|_| "reads".to_owned())
            .start_handler(|_| {
                // On Linux this changes only the calling thread.
                if let Err(error) = rustix::process::nice(BULK_NICENESS) {
                    tracing::warn!(%error, "cannot lower the priority of a read thread");
                }
            });
        Self {
            bulk_pool: builder.build().expect("the process can start threads"),
            bulk_permits: Arc::new(Semaphore::new(BULK_THREAD_COUNT)),
            essential_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_ESSENTIAL_COUNT)),
        }
    }

    /// The thread holds the permit, so a cancelled call counts until its read ends.
    pub async fn run_read<T: Send + 'static>(
        &self,
        class: ReadClass,
        read: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let permits = match class {
            ReadClass::Bulk => &self.bulk_permits,
            ReadClass::Essential => &self.essential_permits,
        };
        let permit = permits.clone().acquire_owned().await;
        let (sender, receiver) = oneshot::channel();
        let job = move || {
            let _permit = permit;
            let _ = sender.send(read());
        };
        match class {
            ReadClass::Bulk => self.bulk_pool.spawn(job),
            ReadClass::Essential => drop(tokio::task::spawn_blocking(job)),
        }
        receiver.await.map_err(io::Error::other)?
    }
}
