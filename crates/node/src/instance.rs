//! One run of a validator, from recovery until a stop or a disk failure.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use kiravale_consensus::{Config, Parameters, RecoveredState};
use kiravale_ledger::{Disk, Ledger, LedgerOptions};
use kiravale_network::socket::bind_listener;
use kiravale_network::{Transport, TransportConfig};
use kiravale_types::{Committee, Genesis, Position};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::DataDirectory;
use crate::api::{Api, ApiContext};
use crate::catch_up::{CatchUpContext, CatchUpGoal, spawn_catch_up};
use crate::core_handle::CoreHandle;
use crate::driver::core_thread::{CoreThread, Dispatcher};
use crate::driver::integrity::IntegrityContext;
use crate::driver::ledger_thread::{LedgerQueue, LedgerThread, run_pruner_thread};
use crate::driver::log_thread::{LogQueue, recover_log, run_log_thread};
use crate::driver::peer_input::PeerInput;
#[cfg(feature = "fault-injection")]
use crate::faults::{CoreFaults, FaultSettings, apply_fault_changes};
use crate::queue::WorkQueue;
use crate::verification::VerificationPool;

const MAX_BLOCKING_THREAD_COUNT: usize = 16;

/// What outlives an [`Instance`].
pub(crate) struct Environment {
    pub directory: DataDirectory,
    pub disk: Disk,
    /// Called when a thread of an instance fails. That instance has stopped voting.
    pub report_failure: Arc<dyn Fn(anyhow::Error) + Send + Sync>,
    #[cfg(feature = "fault-injection")]
    pub faults: watch::Receiver<FaultSettings>,
}

/// The threads and tasks of a running validator. Dropping it stops and joins them.
pub(crate) struct Instance {
    pub core: CoreHandle,
    report_failure: Arc<dyn Fn(anyhow::Error) + Send + Sync>,
    /// They stop in reverse order, so the log and the ledger finish the work of the core.
    workers: Vec<Worker>,
    runtime: Runtime,
}

struct Worker {
    close_input: Box<dyn FnOnce()>,
    thread: JoinHandle<()>,
}

impl Instance {
    /// Recovers the ledger and the vote log, and starts every thread.
    pub fn start(environment: &Environment) -> Result<Self> {
        let Environment { directory, disk, .. } = environment;
        let DataDirectory { path, genesis, key, own_index, .. } = directory;
        let committee = Arc::new(Committee::new(genesis));
        let runtime = build_runtime()?;
        let (peer_listener, api_listener) = runtime.block_on(bind_listeners(directory))?;

        let ledger_path = path.join(DataDirectory::LEDGER_DIRECTORY);
        let options = LedgerOptions { disk: disk.clone(), ..LedgerOptions::default() };
        let ledger = Ledger::open(&ledger_path, genesis, committee.clone(), options)
            .with_context(|| format!("cannot open the ledger in {}", ledger_path.display()))?;
        let log_path = path.join(DataDirectory::VOTE_LOG_DIRECTORY);
        let (log, records) = recover_log(disk.clone(), &log_path, &committee)
            .with_context(|| format!("cannot open the vote log in {}", log_path.display()))?;
        let recovered = RecoveredState {
            chain_state: ledger.get_chain_state(),
            head: ledger.get_head(),
            records,
        };
        tracing::info!(
            validator = %own_index,
            height = %recovered.chain_state.header.height,
            peer_address = %peer_listener.local_addr()?,
            api_address = %api_listener.local_addr()?,
            "validator started"
        );

        let config = build_core_config(directory, committee.clone());
        #[cfg(feature = "fault-injection")]
        let core_faults = CoreFaults::new(&config, environment.faults.clone());
        let core_thread = CoreThread::new(
            config,
            recovered,
            #[cfg(feature = "fault-injection")]
            core_faults,
        );
        let core = CoreHandle::new(core_thread.get_status());
        let verification_pool = VerificationPool::new(committee.clone(), core.clone());
        let transport =
            Transport::new(TransportConfig::from_genesis(genesis, *own_index, key.clone()));
        let reader = ledger.get_reader();
        let api = Api::new(ApiContext {
            genesis: Arc::new(Genesis::clone(genesis)),
            committee: committee.clone(),
            own_index: *own_index,
            key: key.clone(),
            ledger: reader.clone(),
            core: core.clone(),
            verification: verification_pool.clone(),
            read_limits: directory.config.reads,
        });
        #[cfg(feature = "fault-injection")]
        runtime.spawn(apply_fault_changes(
            environment.faults.clone(),
            transport.clone(),
            api.clone(),
        ));

        let mut instance = Self {
            core: core.clone(),
            report_failure: environment.report_failure.clone(),
            workers: Vec::new(),
            runtime,
        };
        let (checks, lost_positions) = (Arc::new(WorkQueue::new()), ledger.get_lost_positions());
        let ledger_queue = instance.spawn_ledger_threads(ledger, api.clone(), checks.clone())?;
        let log_queue = Arc::new(LogQueue::default());
        let (log_core, log_ledger_queue) = (core.clone(), ledger_queue.clone());
        instance.spawn_worker(
            "vote-log",
            log_queue.clone(),
            |queue| queue.close(),
            |queue| run_log_thread(log, queue, log_core, log_ledger_queue),
        )?;
        instance.spawn_verification_threads(&verification_pool)?;
        let (catch_up_goal, goal) = watch::channel(CatchUpGoal::default());
        let dispatcher = Dispatcher {
            transport: transport.clone(),
            log_queue,
            ledger_queue: ledger_queue.clone(),
            verification_pool,
            catch_up_goal,
            api: api.clone(),
        };
        instance.spawn_worker(
            "core",
            core.clone(),
            |core| core.inbox.close(),
            |core| {
                core_thread.run(&core, dispatcher);
                Ok(())
            },
        )?;

        let _runtime_context = instance.runtime.enter();
        let bulk_router = spawn_catch_up(CatchUpContext {
            committee: committee.clone(),
            key: key.clone(),
            core: core.clone(),
            transport: transport.clone(),
            reader: reader.clone(),
            ledger_queue,
            goal,
            #[cfg(feature = "fault-injection")]
            faults: environment.faults.clone(),
        });
        let integrity = IntegrityContext {
            reader,
            core: core.clone(),
            repair_client: bulk_router.get_repair_client(),
            runtime: instance.runtime.handle().clone(),
            scrub_bytes_per_s: directory.config.get_scrub_bytes_per_s(),
            checks,
            state: Default::default(),
        };
        instance.spawn_integrity_threads(Arc::new(integrity), lost_positions)?;
        let peer_input = PeerInput::new(core, bulk_router, committee.get_size());
        #[cfg(feature = "fault-injection")]
        let emulator = transport.get_emulator().clone();
        #[cfg(feature = "fault-injection")]
        let wrap_stream = move |stream| emulator.wrap_stream(stream);
        #[cfg(not(feature = "fault-injection"))]
        let wrap_stream = std::convert::identity;
        tokio::spawn(api.serve(api_listener, wrap_stream));
        tokio::spawn(transport.run(peer_listener, peer_input));
        Ok(instance)
    }

    fn spawn_ledger_threads(
        &mut self,
        ledger: Ledger,
        api: Api,
        checks: Arc<WorkQueue<bool>>,
    ) -> io::Result<Arc<LedgerQueue>> {
        let (log_pruners, syncer) = (Arc::new(WorkQueue::new()), ledger.get_syncer());
        let queue = Arc::new(LedgerQueue::new());
        let thread = LedgerThread {
            ledger,
            core: self.core.clone(),
            api,
            log_pruners: log_pruners.clone(),
            checks,
        };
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

    fn spawn_integrity_threads(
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

fn build_core_config(directory: &DataDirectory, committee: Arc<Committee>) -> Config {
    Config {
        committee,
        own_index: directory.own_index,
        key: directory.key.clone(),
        lane_quota_bytes: directory.genesis.lane_quota_bytes as usize,
        start_nonce: rand::random(),
        parameters: Parameters {
            pin_bft_mode: directory.config.pin_bft_mode,
            ..Parameters::default()
        },
    }
}

/// The runtime of the API and of catch-up. A second worker would mostly wake the first.
fn build_runtime() -> io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .thread_name("api")
        .enable_all()
        .build()
}

/// Binds the peer listener and the API listener.
async fn bind_listeners(directory: &DataDirectory) -> Result<(TcpListener, TcpListener)> {
    let bind = async |configured: Option<SocketAddr>, genesis_address: &str| {
        let address = configured.map_or(genesis_address.to_owned(), |address| address.to_string());
        bind_listener(&address).await.with_context(|| format!("cannot listen on {address:?}"))
    };
    let descriptor = &directory.genesis.members[directory.own_index.as_usize()].validator;
    Ok((
        bind(directory.config.peer_listen_address, &descriptor.peer_address).await?,
        bind(directory.config.api_listen_address, &descriptor.api_address).await?,
    ))
}
