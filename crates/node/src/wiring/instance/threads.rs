//! The threads of an instance: how each starts, and the order in which they stop.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use kiravale_ledger::{Ledger, VoteLog};
use kiravale_types::Position;

use super::Instance;
use crate::api::Api;
use crate::common::core_handle::CoreHandle;
use crate::common::queue::WorkQueue;
use crate::common::verification::VerificationPool;
use crate::driver::core_thread::{CoreThread, Dispatcher};
use crate::storage::ledger_thread::{
    AppendJob, LedgerQueue, LedgerThread, run_append_thread, run_pruner_thread,
};
use crate::storage::log_thread::run_log_thread;
use crate::sync::integrity::IntegrityContext;

pub(super) struct Worker {
    close_input: Box<dyn FnOnce()>,
    thread: JoinHandle<()>,
}

impl Instance {
    pub(super) fn spawn_consensus_threads(
        &mut self,
        log: VoteLog,
        core_thread: CoreThread,
        dispatcher: Dispatcher,
    ) -> io::Result<()> {
        let (core, ledger_queue) = (self.core.clone(), dispatcher.ledger_queue.clone());
        self.spawn_worker(
            "vote-log",
            dispatcher.log_queue.clone(),
            |queue| queue.close(),
            |queue| run_log_thread(log, queue, core, ledger_queue),
        )?;
        self.spawn_verification_threads(&dispatcher.verification_pool)?;
        self.spawn_core_thread(|core| core_thread.run(core, dispatcher))
    }

    pub(super) fn spawn_core_thread(
        &mut self,
        run: impl FnOnce(&CoreHandle) + Send + 'static,
    ) -> io::Result<()> {
        let run = |core| {
            run(&core);
            Ok(())
        };
        self.spawn_worker("core", self.core.clone(), |core| core.inbox.close(), run)
    }

    pub(super) fn spawn_ledger_threads(
        &mut self,
        ledger: Ledger,
        api: Api,
        checks: Arc<WorkQueue<u64>>,
        append_jobs: Arc<WorkQueue<AppendJob>>,
        is_follower: bool,
    ) -> io::Result<Arc<LedgerQueue>> {
        let (log_pruners, syncer) = (Arc::new(WorkQueue::new()), ledger.get_syncer());
        let queue = Arc::new(LedgerQueue::new());
        let thread = LedgerThread {
            ledger,
            core: self.core.clone(),
            observer: Arc::new(api.clone()),
            append_jobs: append_jobs.clone(),
            log_pruners: log_pruners.clone(),
            checks,
            is_follower,
        };
        self.spawn_worker(
            "ledger-append",
            append_jobs,
            |jobs| jobs.close(),
            move |jobs| run_append_thread(&jobs, &api, &api.get_context().core.metrics.stages),
        )?;
        self.spawn_worker(
            "ledger",
            queue.clone(),
            |queue| queue.close(),
            |queue| thread.run(&queue),
        )?;
        self.spawn_worker(
            "log-pruner",
            log_pruners,
            |queue| queue.close(),
            |queue| run_pruner_thread(&queue, syncer),
        )?;
        Ok(queue)
    }

    pub(super) fn spawn_integrity_threads(
        &mut self,
        context: Arc<IntegrityContext>,
        lost_positions: Option<Range<Position>>,
    ) -> io::Result<()> {
        let stop = |context: &Arc<IntegrityContext>| context.stop_threads();
        self.spawn_worker("ledger-check", context.clone(), stop, |it| it.run_check_thread())?;
        self.spawn_worker("ledger-scrub", context, stop, |it| it.run_scrub_thread(lost_positions))
    }

    fn spawn_verification_threads(&mut self, pool: &VerificationPool) -> io::Result<()> {
        let cpu_count = thread::available_parallelism().map_or(1, usize::from);
        for index in 0..(cpu_count / 2).clamp(1, 4) {
            self.spawn_worker(
                "verification",
                pool.clone(),
                |pool| pool.close(),
                move |pool| {
                    if index == 0 {
                        pool.run_primary_worker()
                    } else {
                        pool.run_overflow_worker()
                    }
                    Ok(())
                },
            )?;
        }
        Ok(())
    }

    /// Spawns a thread that runs until `close` is called on its input. Its error stops the core.
    fn spawn_worker<T: Clone + Send + 'static>(
        &mut self,
        name: &'static str,
        input: T,
        close: fn(&T),
        run: impl FnOnce(T) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (core, report_failure) = (self.core.clone(), self.report_failure.clone());
        let thread_input = input.clone();
        let thread = thread::Builder::new().name(name.to_owned()).spawn(move || {
            if let Err(error) = run(thread_input) {
                core.inbox.close();
                report_failure(anyhow::Error::new(error).context(format!("{name} thread failed")));
            }
        })?;
        let close_input = Box::new(move || close(&input));
        self.workers.push(Worker { close_input, thread });
        Ok(())
    }
}

impl Drop for Instance {
    fn drop(&mut self) {
        while let Some(Worker { close_input, thread }) = self.workers.pop() {
            close_input();
            // The panic hook has already reported a panic.
            let _ = thread.join();
        }
    }
}
