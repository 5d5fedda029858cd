//! One run of a validator, from recovery until a stop, a disk failure or a change of the
//! validator set.

mod listeners;
mod resources;
mod threads;

use std::io;
use std::sync::Arc;

use anyhow::{Result, ensure};
use kiravale_client::Consortium;
use kiravale_consensus::{Config, Parameters, RecoveredState};
use kiravale_ledger::Disk;
use kiravale_network::{Membership, Transport};
use kiravale_types::{Committee, SecretKey, ValidatorIndex};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::watch;

pub(crate) use self::listeners::bind_listeners;
use self::listeners::{try_bind_listeners, wait_for_listeners};
use self::resources::{open_ledger, open_trade_index, open_vote_log, upgrade_unused_log};
use self::threads::Worker;
#[cfg(feature = "fault-injection")]
use super::faults::apply_fault_changes;
use crate::DataDirectory;
use crate::api::{Api, ApiContext, accept_streams};
use crate::common::clock::WallClock;
use crate::common::core_handle::CoreHandle;
#[cfg(feature = "fault-injection")]
use crate::common::faults::{CoreFaults, FaultSettings};
use crate::common::membership::{OwnMembership, create_client};
use crate::common::queue::WorkQueue;
use crate::common::quorum_client::create_quorum_client;
use crate::common::verification::VerificationPool;
use crate::driver::core_thread::{CoreThread, Dispatcher};
use crate::membership::governance_submitter::GovernanceSubmitter;
use crate::membership::{Follower, SetWatcher, build_follower_status, submit_matches};
use crate::monitoring::{Attachment, Monitor};
use crate::peers::discovery::SetDiscovery;
use crate::peers::input::PeerInput;
use crate::peers::pending::track_pending_validators;
use crate::storage::data_directory::find_own_index;
use crate::storage::identity_files::IdentityFiles;
use crate::storage::key_replacement::{load_key_succession, retry_key_move};
use crate::storage::log_recovery::is_log_upgraded;
use crate::storage::log_thread::LogQueue;
use crate::sync::catch_up::{CatchUpContext, CatchUpGoal, poll_heights, spawn_catch_up};
use crate::sync::challenges::challenge_peers;
use crate::sync::integrity::IntegrityContext;

const MAX_BLOCKING_THREAD_COUNT: usize = 16;

/// What outlives an [`Instance`].
pub(crate) struct Environment {
    pub directory: DataDirectory,
    pub disk: Disk,
    pub clock: Arc<WallClock>,
    pub monitor: Monitor,
    /// Called when a thread of an instance fails. That instance has stopped voting.
    pub report_failure: Arc<dyn Fn(anyhow::Error) + Send + Sync>,
    /// Called when an instance must be replaced by one that knows this validator set.
    pub request_replacement: Arc<dyn Fn(Arc<Committee>) + Send + Sync>,
    #[cfg(feature = "fault-injection")]
    pub faults: watch::Receiver<FaultSettings>,
}

/// The threads and tasks of a running validator. Dropping it stops and joins them.
pub(crate) struct Instance {
    pub core: CoreHandle,
    report_failure: Arc<dyn Fn(anyhow::Error) + Send + Sync>,
    /// They stop in reverse order, so the log and the ledger finish the work of the core.
    workers: Vec<Worker>,
    /// Runs catch-up and the bulk links, whose encryption would delay the replies to clients.
    catch_up_runtime: Runtime,
    _api_runtime: Runtime,
    _attachment: Attachment,
}

impl Instance {
    /// Recovers the ledger and the vote log, and starts every thread.
    pub fn start(environment: &Environment) -> Result<Self> {
        let Environment { directory, disk, clock, .. } = environment;
        let runtime = build_runtime("api")?;
        let runtime_handle = runtime.handle().clone();
        let _runtime_context = runtime_handle.enter();
        let (ledger, keys) = open_ledger(environment, &runtime)?;
        let (committee, state) = (ledger.get_committee().clone(), ledger.get_chain_state());
        let key = &keys.secret;
        let set_index = find_own_index(&committee, key).unwrap_or_else(|error| {
            tracing::error!(%error, "cannot vote until a quorum rotates the validator key again");
            None
        });
        ensure!(
            !directory.config.is_replica || set_index.is_none(),
            "is_replica is set, but the key is a validator's"
        );
        let is_ledger_behind = state.registry.get_set_number() < committee.get_number();
        let vote_log = match set_index.filter(|_| !is_ledger_behind) {
            Some(_) => open_vote_log(disk, directory, &committee, &keys, &state.cut)?,
            None => upgrade_unused_log(disk, directory, &committee, &keys).map(|()| None)?,
        };
        if vote_log.as_ref().is_some_and(|(log, _)| log.was_damaged()) {
            let damage_log = &environment.monitor.damage_reporter.log;
            damage_log.record_file(DataDirectory::VOTE_LOG_DIRECTORY.as_ref());
        }
        let is_follower = vote_log.is_none();
        // A follower opens no link and admits no request, so its index is not used.
        let own_index = set_index.unwrap_or_default();
        let listeners = runtime.block_on(try_bind_listeners(&directory.config, &committee, key))?;
        let (set_number, height) = (committee.get_number(), state.header.height);

        let voter = vote_log.map(|(log, records)| {
            let recovered =
                RecoveredState { chain_state: state.clone(), head: ledger.get_head(), records };
            let config = build_core_config(directory, committee.clone(), own_index, key.clone());
            #[cfg(feature = "fault-injection")]
            let core_faults = CoreFaults::new(&config, environment.faults.clone());
            let core_thread = CoreThread::new(
                config,
                recovered,
                clock.clone(),
                #[cfg(feature = "fault-injection")]
                core_faults,
            );
            (log, core_thread)
        });
        let core = CoreHandle::new(match &voter {
            Some((_, core_thread)) => core_thread.get_status(),
            None => build_follower_status(&state, &committee),
        });
        let verification_pool = VerificationPool::new(committee.clone(), core.clone());
        let transport = Transport::new(
            Membership { committee: committee.clone(), key: key.clone(), is_voter: !is_follower },
            directory.config.get_uplink_mbit_s(),
        );
        let reader = ledger.get_reader();
        let trade_index = open_trade_index(disk, directory, &keys.storage)?;
        let (_, membership) = watch::channel(Arc::new(OwnMembership {
            committee: committee.clone(),
            key: key.clone(),
            key_succession: load_key_succession(&directory.path),
            is_voter: !is_follower,
        }));
        let api = Api::new(ApiContext {
            ledger_id: *committee.get_ledger_id(),
            membership,
            clock: clock.clone(),
            ledger: reader.clone(),
            core: core.clone(),
            verification: verification_pool.clone(),
            transport: (!is_follower).then(|| transport.clone()),
            link_mbit_s: directory.config.get_uplink_mbit_s(),
            read_limits: directory.config.get_read_limits(),
            directory_id: directory.compute_id()?,
            trade_index: trade_index.clone(),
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
            catch_up_runtime: build_runtime("catch-up")?,
            _api_runtime: runtime,
            _attachment: environment.monitor.attach_instance(api.clone()),
        };
        let (checks, lost_positions) = (Arc::new(WorkQueue::new()), ledger.get_lost_positions());
        let append_jobs = Arc::new(WorkQueue::new());
        let ledger_queue = instance.spawn_ledger_threads(
            ledger,
            api.clone(),
            checks.clone(),
            append_jobs.clone(),
            is_follower,
        )?;
        let (catch_up_goal, goal) = watch::channel(CatchUpGoal::default());
        let consortium = Consortium::from_committee(directory.genesis.clone(), committee.clone());
        let log_queue = Arc::<LogQueue>::default();
        let client = create_client(consortium.clone(), key)?;
        let quorum_client = create_quorum_client(consortium.clone(), key, &directory.config)?;
        instance.catch_up_runtime.spawn(api.clone().query_latest_heads(quorum_client));
        tokio::spawn(clock.clone().track_steps(
            disk.clone(),
            directory.path.clone(),
            keys.storage.clone(),
            client.clone(),
        ));
        tokio::spawn(retry_key_move(
            directory.path.clone(),
            *committee.get_ledger_id(),
            key.get_public_key(),
        ));
        tokio::spawn(track_pending_validators(
            transport.clone(),
            reader.clone(),
            directory.path.clone(),
        ));
        let probes = &environment.monitor.probes;
        probes.watch_runtime("api");
        probes.watch_consumer("core", core.inbox.clone());
        let watched_queue = ledger_queue.clone();
        probes.watch_ledger_thread(reader.clone(), move || watched_queue.get_busy_duration());
        probes.watch_consumer("ledger-append", append_jobs);
        if let Some((log, core_thread)) = voter {
            let dispatcher = Dispatcher {
                committee: committee.clone(),
                transport: transport.clone(),
                log_queue: log_queue.clone(),
                ledger_queue: ledger_queue.clone(),
                verification_pool,
                catch_up_goal,
                api: api.clone(),
            };
            probes.watch_consumer("vote-log", dispatcher.log_queue.commands.clone());
            instance.spawn_consensus_threads(log, core_thread, dispatcher)?;
            tokio::spawn(challenge_peers(consortium, own_index, key.clone(), core.clone()));
        } else {
            instance.catch_up_runtime.spawn(poll_heights(
                catch_up_goal,
                committee.clone(),
                key.get_public_key(),
                client.clone(),
                core.clone(),
            ));
            let follower = Follower::start(client.clone(), &core, directory.config.is_replica);
            instance.spawn_core_thread(move |core| follower.run(core))?;
        }

        let catch_up_runtime = instance.catch_up_runtime.handle().clone();
        let bulk_router = spawn_catch_up(
            &catch_up_runtime,
            CatchUpContext {
                committee: committee.clone(),
                key: key.clone(),
                core: core.clone(),
                transport: transport.clone(),
                follower_client: is_follower.then(|| client.clone()),
                reader: reader.clone(),
                ledger_queue,
                goal,
                #[cfg(feature = "fault-injection")]
                faults: environment.faults.clone(),
            },
        );
        api.set_catch_up_server(bulk_router.get_responder());
        let integrity = Arc::new(IntegrityContext {
            reader,
            trade_index,
            identity_files: IdentityFiles {
                disk: disk.clone(),
                data_directory: directory.path.clone(),
                genesis: directory.genesis.clone(),
                is_log_upgraded: is_log_upgraded(&directory.path)?,
            }
            .into(),
            log_queue: (!is_follower).then_some(log_queue),
            validator_count: committee.get_size(),
            core: core.clone(),
            repair_client: bulk_router.get_repair_client(),
            runtime: catch_up_runtime.clone(),
            scrub_bytes_per_s: directory.config.get_scrub_bytes_per_s(),
            checks,
            state: Default::default(),
        });
        instance.spawn_integrity_threads(integrity.clone(), lost_positions)?;
        let submitter =
            GovernanceSubmitter { client: client.clone(), key: key.clone(), api: api.clone() };
        tokio::spawn(submit_matches(submitter.clone(), directory.config.clone(), integrity));
        let reporter = environment.monitor.damage_reporter.clone();
        tokio::spawn(reporter.report_findings(submitter));
        let exchange = transport.get_set_exchange().clone();
        let discovery = SetDiscovery::new(directory, committee.clone(), key, client, exchange);
        let watcher = SetWatcher {
            discovery,
            api: api.clone(),
            core: core.clone(),
            voting_index: set_index.filter(|_| !is_follower),
            is_waiting_to_vote: set_index.is_some() && is_ledger_behind,
        };
        let request_replacement = environment.request_replacement.clone();
        tokio::spawn(async move { request_replacement(watcher.wait_for_change().await) });
        #[cfg(feature = "fault-injection")]
        let emulator = transport.get_emulator().clone();
        #[cfg(feature = "fault-injection")]
        let wrap_stream = move |stream| emulator.wrap_stream(stream);
        #[cfg(not(feature = "fault-injection"))]
        let wrap_stream = std::convert::identity;
        let (config, key) = (directory.config.clone(), key.clone());
        tokio::spawn(async move {
            let (peer_listener, api_listener) = match listeners {
                Some(listeners) => listeners,
                None => wait_for_listeners(&config, &committee, &key).await,
            };
            if is_follower {
                let public_key = key.get_public_key();
                tracing::info!(set_number, %height, %public_key, "following the ledger without a vote");
            } else {
                let get_address = |it: &Option<TcpListener>| it.as_ref()?.local_addr().ok();
                tracing::info!(
                    validator = %own_index,
                    set_number,
                    %height,
                    peer_address = get_address(&peer_listener).map(tracing::field::display),
                    api_address = get_address(&api_listener).map(tracing::field::display),
                    "validator started"
                );
            }
            if let Some(listener) = api_listener {
                tokio::spawn(api.serve(accept_streams(listener), wrap_stream));
            }
            transport.set_listener(peer_listener);
            catch_up_runtime.spawn(transport.run(PeerInput::new(core, bulk_router, committee)));
        });
        Ok(instance)
    }
}

fn build_core_config(
    directory: &DataDirectory,
    committee: Arc<Committee>,
    own_index: ValidatorIndex,
    key: SecretKey,
) -> Config {
    Config {
        committee,
        own_index,
        key: key.into(),
        lane_quota_bytes: directory.genesis.lane_quota_bytes as usize,
        start_nonce: rand::random(),
        parameters: Parameters {
            pin_bft_mode: directory.config.pin_bft_mode,
            uplink_mbit_s: Some(directory.config.get_uplink_mbit_s()),
            ..Parameters::default()
        },
    }
}

/// It has one worker, because a second would mostly wake the first.
fn build_runtime(thread_name: &str) -> io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .thread_name(thread_name)
        .enable_all()
        .build()
}
