//! The services that outlive every validator set. Only a stop or a disk failure (D1) ends them.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use kiravale_ledger::Ledger;
use kiravale_network::Transport;
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};

#[cfg(feature = "fault-injection")]
use super::faults::apply_fault_changes;
use super::listeners::{Port, accept_streams};
use super::node::Environment;
use super::resources::open_trade_index;
use super::worker::{Worker, WorkerSpawner};
use crate::api::{Api, ApiContext};
use crate::common::core_handle::CoreHandle;
use crate::common::membership::OwnMembership;
use crate::common::queue::WorkQueue;
use crate::common::verification::VerificationPool;
use crate::membership::{ServingHeight, build_follower_status};
use crate::monitoring::Attachment;
use crate::peers::input::PeerInput;
use crate::peers::pending::track_pending_validators;
use crate::storage::data_directory::OwnKeys;
use crate::storage::identity_files::IdentityFiles;
use crate::storage::ledger_thread::{
    LedgerQueue, LedgerThread, run_append_thread, run_pruner_thread,
};
use crate::storage::log_recovery::is_log_upgraded;
use crate::storage::log_thread::LogQueue;
use crate::sync::catch_up::{CatchUp, CatchUpContext};
use crate::sync::integrity::IntegrityContext;

const STOP_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_BLOCKING_THREAD_COUNT: usize = 16;
/// Without AVX-512 IFMA, this many verify as fast as the thread `ledger` builds blocks.
const MAX_VERIFICATION_THREAD_COUNT: usize = 10;

/// Dropping it stops and joins their threads.
pub(super) struct Services {
    pub membership: watch::Sender<Arc<OwnMembership>>,
    pub core: CoreHandle,
    pub api: Api,
    pub transport: Transport,
    pub verification_pool: VerificationPool,
    pub ledger_queue: Arc<LedgerQueue>,
    pub log_queue: Arc<LogQueue>,
    pub catch_up: Arc<CatchUp>,
    pub integrity: Arc<IntegrityContext>,
    pub serving_height: ServingHeight,
    pub is_api_bound: Arc<AtomicBool>,
    pub spawner: WorkerSpawner,
    /// They stop in reverse order, so each finishes the work of the later ones.
    workers: Vec<Worker>,
    /// Runs catch-up and the bulk links, whose encryption would delay the replies to clients.
    pub catch_up_runtime: Runtime,
    pub api_runtime: Runtime,
    _attachment: Attachment,
}

impl Services {
    /// Starts the threads and tasks. The status is `Starting` until a core publishes another.
    pub fn start(
        environment: &Environment,
        api_runtime: Runtime,
        ledger: Ledger,
        keys: &OwnKeys,
        membership: OwnMembership,
    ) -> Result<Self> {
        let Environment { directory, disk, clock, monitor, .. } = environment;
        let (config, runtime_handle) = (&directory.config, api_runtime.handle().clone());
        let _runtime_context = runtime_handle.enter();
        let (committee, reader) = (ledger.get_committee(), ledger.get_reader());
        let core = CoreHandle::new(build_follower_status(&ledger.get_chain_state(), committee));
        let verification_pool = VerificationPool::new(committee.clone(), core.clone());
        let transport =
            Transport::new(membership.to_transport_membership(), config.get_uplink_mbit_s());
        let membership = watch::Sender::new(Arc::new(membership));
        let trade_index = open_trade_index(disk, directory, &keys.storage)?;
        let api = Api::new(ApiContext {
            ledger_id: *committee.get_ledger_id(),
            membership: membership.subscribe(),
            clock: clock.clone(),
            ledger: reader.clone(),
            core: core.clone(),
            verification: verification_pool.clone(),
            transport: (!config.is_replica).then(|| transport.clone()),
            link_mbit_s: config.get_uplink_mbit_s(),
            read_limits: config.get_read_limits(),
            directory_id: directory.compute_id()?,
            trade_index: trade_index.clone(),
        });
        #[cfg(feature = "fault-injection")]
        tokio::spawn(apply_fault_changes(
            environment.faults.clone(),
            transport.clone(),
            api.clone(),
        ));
        let (ledger_queue, log_queue) = (Arc::<LedgerQueue>::default(), Arc::<LogQueue>::default());
        let catch_up_runtime = build_runtime("catch-up")?;
        let catch_up = Arc::new(CatchUp::new(CatchUpContext {
            runtime: catch_up_runtime.handle().clone(),
            membership: membership.subscribe(),
            core: core.clone(),
            transport: transport.clone(),
            reader: reader.clone(),
            ledger_queue: ledger_queue.clone(),
            #[cfg(feature = "fault-injection")]
            faults: environment.faults.clone(),
        }));
        api.set_catch_up_server(catch_up.get_responder());
        let identity_files = IdentityFiles {
            disk: disk.clone(),
            data_directory: directory.path.clone(),
            genesis: directory.genesis.clone(),
            guard: directory.guard.clone(),
            secret_file: directory.secret_file.clone(),
            version_text: directory.version_text.clone(),
            is_log_upgraded: is_log_upgraded(&directory.path)?,
        };
        let integrity = Arc::new(IntegrityContext {
            reader: reader.clone(),
            trade_index,
            identity_files: identity_files.into(),
            log_queue: log_queue.clone(),
            core: core.clone(),
            repair_source: catch_up.get_repair_source(),
            runtime: catch_up_runtime.handle().clone(),
            scrub_bytes_per_s: config.get_scrub_bytes_per_s(),
            checks: Arc::default(),
            state: Default::default(),
        });
        catch_up_runtime
            .spawn(transport.clone().run(PeerInput::new(core.clone(), catch_up.clone())?));
        catch_up_runtime.spawn(track_pending_validators(
            transport.clone(),
            reader,
            api.subscribe_to_head(),
            membership.subscribe(),
            directory.path.clone(),
        ));

        let mut services = Self {
            _attachment: monitor.attach_api(api.clone()),
            spawner: WorkerSpawner {
                core: core.clone(),
                report_failure: environment.report_failure.clone(),
            },
            serving_height: ServingHeight::default(),
            is_api_bound: monitor.is_api_bound.clone(),
            workers: Vec::new(),
            membership,
            core,
            api,
            transport,
            verification_pool,
            ledger_queue,
            log_queue,
            catch_up,
            integrity,
            catch_up_runtime,
            api_runtime,
        };
        monitor.probes.watch_background_threads();
        monitor.probes.watch_consumer("core", services.core.inbox.clone());
        monitor.probes.watch_consumer("vote-log", services.log_queue.commands.clone());
        services.spawn_storage_threads(environment, ledger)?;
        if !config.is_replica {
            services.spawn_verification_threads()?;
        }
        Ok(services)
    }

    /// Returns the addresses of the peer listener and the API listener, if they are bound now.
    pub fn start_listening(&self, environment: &Environment) -> Result<[Option<SocketAddr>; 2]> {
        #[cfg(feature = "fault-injection")]
        let emulator = self.transport.get_emulator().clone();
        #[cfg(feature = "fault-injection")]
        let wrap_stream = move |stream| emulator.wrap_stream(stream);
        #[cfg(not(feature = "fault-injection"))]
        let wrap_stream = std::convert::identity;
        let (api_listeners, receiver) = mpsc::unbounded_channel();
        let threads = self.api.start_threads()?;
        let runtimes = threads.iter_runtimes().chain([self.api_runtime.handle()]);
        environment.monitor.probes.watch_runtimes("api", runtimes);
        self.api_runtime.spawn(self.api.clone().serve(
            threads,
            accept_streams(receiver),
            wrap_stream,
        ));
        let (config, transport) = (&environment.directory.config, self.transport.clone());
        let (ledger, is_api_bound) = (&self.api.get_context().ledger, self.is_api_bound.clone());
        let peer = Port::Peer.start_listening(
            config.clone(),
            self.membership.subscribe(),
            ledger.clone(),
            move |it| transport.set_listener(it),
        );
        let api = Port::Api.start_listening(
            config.clone(),
            self.membership.subscribe(),
            ledger.clone(),
            move |it| {
                is_api_bound.store(it.is_some(), Ordering::Relaxed);
                _ = api_listeners.send(it)
            },
        );
        // A name server can block the binding, and a stop must close the ledger.
        let wait_for_stop = async {
            loop {
                environment.opening_gate.pass_gate()?;
                tokio::time::sleep(STOP_POLL_INTERVAL).await;
            }
        };
        self.api_runtime.block_on(async {
            tokio::select! {
                addresses = async { Ok([peer.await?, api.await?]) } => addresses,
                error = wait_for_stop => error,
            }
        })
    }

    fn spawn_storage_threads(
        &mut self,
        environment: &Environment,
        ledger: Ledger,
    ) -> io::Result<()> {
        let Self { spawner, workers, ledger_queue, integrity, .. } = self;
        let (append_jobs, log_pruners) = (Arc::new(WorkQueue::new()), Arc::new(WorkQueue::new()));
        let (syncer, lost_positions) = (ledger.get_syncer(), ledger.get_lost_positions());
        let (probes, watched_queue) = (&environment.monitor.probes, ledger_queue.clone());
        probes.watch_ledger_thread(ledger.get_reader(), move || watched_queue.get_busy_duration());
        probes.watch_consumer("ledger-append", append_jobs.clone());
        let (api, metrics) = (self.api.clone(), self.core.metrics.clone());
        let thread = LedgerThread {
            ledger,
            core: self.core.clone(),
            observer: Arc::new(api.clone()),
            append_jobs: append_jobs.clone(),
            log_pruners: log_pruners.clone(),
            checks: integrity.checks.clone(),
            membership: self.membership.subscribe(),
        };
        let run = move |jobs: Arc<_>| run_append_thread(&jobs, &api, &metrics.stages);
        workers.push(spawner.spawn_worker("ledger-append", &append_jobs, |it| it.close(), run)?);
        let run = |queue: Arc<_>| thread.run(&queue);
        workers.push(spawner.spawn_worker("ledger", ledger_queue, |it| it.close(), run)?);
        let run = |queue: Arc<_>| run_pruner_thread(&queue, syncer);
        workers.push(spawner.spawn_worker("log-pruner", &log_pruners, |it| it.close(), run)?);
        let stop = |context: &Arc<IntegrityContext>| context.stop_threads();
        workers.push(
            spawner.spawn_worker("ledger-check", integrity, stop, |it| it.run_check_thread())?,
        );
        let run = |context: Arc<IntegrityContext>| context.run_scrub_thread(lost_positions);
        workers.push(spawner.spawn_worker("ledger-scrub", integrity, stop, run)?);
        Ok(())
    }

    fn spawn_verification_threads(&mut self) -> io::Result<()> {
        let Self { spawner, workers, verification_pool, .. } = self;
        let cpu_count = std::thread::available_parallelism().map_or(1, usize::from);
        for index in 0..(cpu_count / 2).clamp(1, MAX_VERIFICATION_THREAD_COUNT) {
            let run = move |pool: VerificationPool| {
                match index {
                    0 => pool.run_primary_worker(),
                    _ => pool.run_overflow_worker(),
                }
                Ok(())
            };
            workers.push(spawner.spawn_worker(
                "verification",
                verification_pool,
                |it| it.close(),
                run,
            )?);
        }
        Ok(())
    }
}

impl Drop for Services {
    fn drop(&mut self) {
        self.integrity.stop_threads();
        // A ledger check may be waiting for the vote log, whose thread has ended.
        self.log_queue.commands.close();
        self.log_queue.commands.clear_items();
        while self.workers.pop().is_some() {}
    }
}

/// It has one worker, because a second would mostly wake the first.
pub(super) fn build_runtime(thread_name: &str) -> io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .thread_name(thread_name)
        .enable_all()
        .build()
}
