//! The threads that serve client connections (`journal/api-threads.md`).
//!
//! A connection shares one thread with all its calls, so that their tasks wake one another without a
//! system call. A request costs less on a busy thread than on a mostly idle one, so only as many
//! threads are active as the load needs, and tasks move when that number changes.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// Together they take more requests than the thread `ledger` builds into blocks.
const MAX_THREAD_COUNT: usize = 4;
/// The threads for reads that may wait for the disk, over all runtimes.
const MAX_BLOCKING_THREAD_COUNT: usize = 16;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A thread that uses more of a processor doubles the active threads.
const HIGH_UTILIZATION: f64 = 0.5;
/// They are halved once none has used more for [`SHRINK_DELAY`].
const LOW_UTILIZATION: f64 = 0.2;
const SHRINK_DELAY: Duration = Duration::from_secs(2);

thread_local! {
    static THREAD_INDEX: Cell<usize> = const { Cell::new(0) };
    /// The start of the current sample, and the thread's processor time then.
    static SAMPLE_START: Cell<(Instant, Duration)> = Cell::new((Instant::now(), read_cpu_time()));
}

/// Dropping it drops the threads' tasks, and joins the threads.
pub struct ConnectionThreads {
    shared: Arc<Shared>,
    /// A thread stops polling when its sender is dropped, and ends once all have stopped.
    _stop_senders: Vec<oneshot::Sender<()>>,
    _threads: Vec<RuntimeThread>,
}

/// Runs the tasks of one connection on its current thread.
#[derive(Clone)]
pub(super) struct ConnectionExecutor {
    shared: Arc<Shared>,
    connection_number: usize,
}

struct Shared {
    runtimes: Vec<Handle>,
    /// The number of `runtimes` that get tasks.
    active_count: AtomicUsize,
    /// Locked for each change of `active_count`.
    shrink_at: Mutex<Instant>,
    connection_count: AtomicUsize,
}

/// Dropping it joins the thread.
struct RuntimeThread(Option<JoinHandle<()>>);

/// Returns the number of threads for this machine.
pub(super) fn choose_thread_count() -> usize {
    (thread::available_parallelism().map_or(1, usize::from) / 2).clamp(1, MAX_THREAD_COUNT)
}

/// Returns the index of the calling thread, or 0 if it serves no connections.
pub(super) fn get_thread_index() -> usize {
    THREAD_INDEX.get()
}

impl ConnectionThreads {
    pub(super) fn start(thread_count: usize) -> io::Result<Self> {
        let blocking_thread_count = MAX_BLOCKING_THREAD_COUNT / thread_count;
        let (polling_lock, mut runtimes, mut threads) = (Arc::default(), Vec::new(), Vec::new());
        // After an error they are dropped before `threads`.
        let mut stop_senders = Vec::new();
        for index in 0..thread_count {
            let (stop_sender, stop_receiver) = oneshot::channel();
            stop_senders.push(stop_sender);
            let (runtime, thread) = RuntimeThread::start(
                index,
                blocking_thread_count,
                stop_receiver,
                Arc::clone(&polling_lock),
            )?;
            runtimes.push(runtime);
            threads.push(thread);
        }
        Ok(Self {
            shared: Shared::new(runtimes).into(),
            _stop_senders: stop_senders,
            _threads: threads,
        })
    }

    /// Uses the current runtime as the only thread, so that a test can pause its clock.
    #[cfg(test)]
    pub(super) fn from_current_runtime() -> Self {
        Self {
            shared: Shared::new(vec![Handle::current()]).into(),
            _stop_senders: Vec::new(),
            _threads: Vec::new(),
        }
    }

    /// Iterates over the threads' runtimes, by index.
    pub fn iter_runtimes(&self) -> impl Iterator<Item = &Handle> {
        self.shared.runtimes.iter()
    }

    pub(super) fn create_executor(&self) -> ConnectionExecutor {
        let connection_number = self.shared.connection_count.fetch_add(1, Ordering::Relaxed);
        ConnectionExecutor { shared: self.shared.clone(), connection_number }
    }
}

impl ConnectionExecutor {
    pub fn get_runtime(&self) -> &Handle {
        &self.shared.runtimes[self.get_thread_index()]
    }

    pub fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.get_runtime().spawn(self.clone().run_task(task));
    }

    /// The result polls `task` until that ends, or belongs on another thread, where it spawns it.
    pub fn run_task(self, task: BoxFuture<'static, ()>) -> impl Future<Output = ()> + Send {
        let mut task = Some(task);
        poll_fn(move |context| {
            self.shared.sample_utilization();
            if let Some(task) = task.take_if(|_| self.get_thread_index() != get_thread_index()) {
                self.spawn_task(task);
            }
            task.as_mut().map_or(Poll::Ready(()), |task| task.poll_unpin(context))
        })
    }

    fn get_thread_index(&self) -> usize {
        self.connection_number % self.shared.active_count.load(Ordering::Relaxed)
    }
}

impl Shared {
    fn new(runtimes: Vec<Handle>) -> Self {
        let shrink_at = Mutex::new(Instant::now());
        Self { runtimes, active_count: 1.into(), shrink_at, connection_count: 0.into() }
    }

    fn sample_utilization(&self) {
        let ((started_at, start_cpu_time), now) = (SAMPLE_START.get(), Instant::now());
        if now - started_at >= SAMPLE_INTERVAL {
            let cpu_time = read_cpu_time();
            SAMPLE_START.set((now, cpu_time));
            let utilization = (cpu_time - start_cpu_time).div_duration_f64(now - started_at);
            self.adjust_active_count(utilization, now);
        }
    }

    fn adjust_active_count(&self, utilization: f64, now: Instant) {
        let mut shrink_at = self.shrink_at.lock();
        let active_count = match self.active_count.load(Ordering::Relaxed) {
            count if utilization > HIGH_UTILIZATION => self.runtimes.len().min(2 * count),
            count if utilization > LOW_UTILIZATION => count,
            count if now >= *shrink_at => count.div_ceil(2),
            _ => return,
        };
        *shrink_at = now + SHRINK_DELAY;
        self.active_count.store(active_count, Ordering::Relaxed);
    }
}

impl RuntimeThread {
    /// Each thread holds `polling_lock` for reading while it polls tasks.
    fn start(
        index: usize,
        blocking_thread_count: usize,
        stop_receiver: oneshot::Receiver<()>,
        polling_lock: Arc<RwLock<()>>,
    ) -> io::Result<(Handle, Self)> {
        let (runtime_sender, runtime_receiver) = std::sync::mpsc::channel();
        let thread = thread::Builder::new().name("api".to_owned()).spawn(move || {
            THREAD_INDEX.set(index);
            let mut builder = Builder::new_current_thread();
            // The tasks that other threads woke run first, so a yield waits for every ready task.
            builder.global_queue_interval(1).max_blocking_threads(blocking_thread_count);
            match builder.thread_name("api").enable_all().build() {
                Ok(runtime) => {
                    let polling_guard = polling_lock.read();
                    _ = runtime_sender.send(Ok(runtime.handle().clone()));
                    _ = runtime.block_on(stop_receiver);
                    // A task that has moved keeps its timers, which panic if they are polled after their
                    // runtime's shutdown. So this runtime outlives the polls of all threads.
                    drop(polling_guard);
                    drop(polling_lock.write());
                }
                Err(error) => _ = runtime_sender.send(Err(error)),
            }
        })?;
        let runtime = runtime_receiver.recv().map_err(io::Error::other)??;
        Ok((runtime, Self(Some(thread))))
    }
}

impl Drop for RuntimeThread {
    fn drop(&mut self) {
        if let Some(thread) = self.0.take() {
            // The panic hook has already reported a panic.
            _ = thread.join();
        }
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("processor time is not negative")
}

#[cfg(test)]
mod tests {
    use kiravale_network::task::yield_to_ready_tasks;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::api::movable_stream::MovableStream;

    #[tokio::test]
    async fn yield_waits_for_the_tasks_that_other_threads_woke() {
        const TASK_COUNT: usize = 500;
        let threads = ConnectionThreads::start(1).unwrap();
        let count_earlier_tasks = async {
            let (runtime, run_count) = (Handle::current(), Arc::new(AtomicUsize::new(0)));
            let spawn_tasks = || {
                for run_count in vec![run_count.clone(); TASK_COUNT] {
                    runtime.spawn(async move { run_count.fetch_add(1, Ordering::Relaxed) });
                }
            };
            thread::scope(|scope| _ = scope.spawn(spawn_tasks));
            yield_to_ready_tasks().await;
            run_count.load(Ordering::Relaxed)
        };
        assert_eq!(
            threads.shared.runtimes[0].spawn(count_earlier_tasks).await.unwrap(),
            TASK_COUNT
        );
    }

    #[test]
    fn active_threads_double_at_once_and_halve_after_a_delay() {
        let (threads, start) = (ConnectionThreads::start(3).unwrap(), Instant::now());
        let samples =
            [(0.3, 0), (0.6, 0), (0.6, 0), (0.3, 1), (0.1, 2), (0.1, 3), (0.1, 4), (0.1, 5)];
        let counts = samples.map(|(utilization, time_s)| {
            threads.shared.adjust_active_count(utilization, start + Duration::from_secs(time_s));
            threads.shared.active_count.load(Ordering::Relaxed)
        });
        assert_eq!(counts, [1, 2, 3, 3, 3, 2, 2, 1]);
    }

    #[tokio::test]
    async fn stop_polls_no_timer_of_a_runtime_that_has_shut_down() {
        for (timer_index, task_index) in [(0, 1), (1, 0)].repeat(20) {
            let threads = ConnectionThreads::start(2).unwrap();
            let runtimes = &threads.shared.runtimes;
            let timer = {
                let _runtime_context = runtimes[timer_index].enter();
                tokio::time::sleep(Duration::from_secs(3600))
            };
            let task = runtimes[task_index].spawn(timer);
            runtimes[task_index].spawn(async {}).await.unwrap();
            drop(threads);
            assert!(task.await.unwrap_err().is_cancelled());
        }
    }

    #[tokio::test]
    async fn moved_connection_does_not_depend_on_its_previous_thread() {
        let threads = ConnectionThreads::start(2).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut server = MovableStream::new(listener.accept().await.unwrap().0);
        let [_, executor] = [(); 2].map(|()| threads.create_executor());
        executor.spawn_task(Box::pin(async move {
            while server.read_u8().await.is_ok() {
                // A task moves between two polls, and one poll could serve two queries.
                yield_to_ready_tasks().await;
                server.write_u8(get_thread_index() as u8).await.unwrap();
            }
        }));
        let mut query_thread = async || {
            client.write_u8(0).await.unwrap();
            tokio::time::timeout(Duration::from_secs(60), client.read_u8()).await.unwrap().unwrap()
        };
        assert_eq!(query_thread().await, 0);
        threads.shared.adjust_active_count(1.0, Instant::now() + Duration::from_secs(3600));
        assert_eq!(query_thread().await, 1);
        let (blocker, receiver) = std::sync::mpsc::sync_channel(0);
        threads.shared.runtimes[0].spawn(async move { receiver.iter().count() });
        blocker.send(()).unwrap();
        assert_eq!(query_thread().await, 1);
    }
}
