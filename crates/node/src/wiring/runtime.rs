//! A validator from the recovery of its files until a stop or a disk failure, through any number of
//! validator sets.
//!
//! | At a set change | The core | The vote log |
//! |---|---|---|
//! | A voter at the seal stays in the set, with its key or its next key | Steps to the set in memory | Stays open |
//! | A voter is removed, lacks the blocks up to the seal, or has an earlier protocol than the set | Is replaced by a follower | Is closed |
//! | A follower's ledger reaches a set that has its key | Starts, with the check of D3 | Is opened |

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use kiravale_consensus::{Config, Parameters, Phase, RecoveredState};
use kiravale_ledger::{LedgerReader, VoteLog};
use kiravale_types::Committee;
use tokio::sync::oneshot;
use tracing::field::display;

use super::node::Environment;
use super::resources::{
    check_start, open_ledger, open_vote_log, refuse_replica, store_log_committee,
    upgrade_unused_log,
};
use super::services::{Services, build_runtime};
use super::set_tasks::SetTasks;
use super::worker::Worker;
use crate::DataDirectory;
use crate::common::core_handle::CoreHandle;
#[cfg(feature = "fault-injection")]
use crate::common::faults::CoreFaults;
use crate::common::membership::OwnMembership;
use crate::driver::core_thread::{CoreThread, Dispatcher};
use crate::membership::Follower;
use crate::storage::data_directory::{OwnKeys, find_own_descriptor, find_own_index};
use crate::storage::key_replacement::load_key_succession;
use crate::storage::last_vote_log::{
    LAST_VOTE_LOG_FILE, is_last_vote_elsewhere, record_missing_log,
};
use crate::storage::ledger_thread::LedgerCommand;
use crate::storage::log_recovery::{has_log_file, is_current_log, replace_log_key};
use crate::storage::log_thread::run_log_thread;
use crate::storage::run_counter::admit_replacement_log;
use crate::storage::state_replacement::remove_staged_files;
use crate::storage::storage_secret::KeyReplacer;
use crate::storage::substitute_log::{is_substitute, restore_linked_log, update_links};
use crate::storage::vote_recorder::VoteRecorder;

/// Dropping it stops and joins every thread, in the order of the fields.
pub(super) struct NodeRuntime {
    /// Its result is the core, or `None` for a follower.
    core_worker: Worker<Option<CoreThread>>,
    log_worker: Option<Worker>,
    set_tasks: SetTasks,
    services: Services,
    keys: OwnKeys,
}

impl NodeRuntime {
    /// Recovers the ledger and the vote log, and starts every thread.
    pub fn start(environment: &Environment) -> Result<Self> {
        let api_runtime = build_runtime("api")?;
        check_start(environment, &api_runtime)?;
        // No marker names the files, because opening the directory has completed any replacement.
        if let Err(error) = remove_staged_files(&environment.directory.path) {
            tracing::warn!(%error, "cannot remove the partial copy of an interrupted restore");
        }
        let Environment { directory, disk, monitor, .. } = environment;
        restore_linked_log(disk, &directory.guard.hint_files, &monitor.damage_reporter.log)
            .context("cannot copy the later vote log of the substitute")?;
        admit_replacement_log(disk, &directory.path, &directory.genesis.compute_ledger_id())?;
        let (ledger, keys) = {
            let _runtime_context = api_runtime.enter();
            open_ledger(environment, &api_runtime)?
        };
        let (committee, reader) = (ledger.get_committee().clone(), ledger.get_reader());
        let (log, core) = recover_core(environment, &committee, &keys, &reader)?.unzip();
        let membership = build_membership(environment, &committee, &keys, core.is_some());
        let voting_index = membership.find_own_index().filter(|_| membership.is_voter);
        let services = Services::start(environment, api_runtime, ledger, &keys, membership)?;
        publish_first_status(&services, core.as_ref(), &committee);
        let set_tasks = SetTasks::start(environment, &services, &keys.storage)?;
        let log_worker =
            log.map(|log| spawn_log_worker(environment, &services, log)).transpose()?;
        let core_worker = spawn_core_worker(&services, &set_tasks, core)?;
        let runtime = Self { core_worker, log_worker, set_tasks, services, keys };
        let [peer_address, api_address] =
            runtime.services.start_listening(environment)?.map(|it| it.map(display));
        environment.directory.record_owner(&environment.disk, &runtime.keys.secret);
        let (set_number, height) = (committee.get_number(), reader.get_chain_state().header.height);
        match voting_index {
            Some(validator) => {
                tracing::info!(%validator, set_number, %height, peer_address, api_address, "validator started");
            }
            None => runtime.log_follower(),
        }
        Ok(runtime)
    }

    /// Moves to `committee`, or takes up a key or a vote in it if it is the current set. After an error
    /// the runtime must be dropped.
    pub fn enter_set(
        &mut self,
        environment: &Environment,
        committee: Arc<Committee>,
    ) -> Result<()> {
        let (started_at, services) = (Instant::now(), &self.services);
        let reader = &services.api.get_context().ledger;
        self.set_tasks.stop_tasks(services);
        // A core at the seal builds no block, so it can disseminate batches during the disk writes.
        let is_at_seal = reader.get_chain_state().is_set_retired;
        if !is_at_seal {
            self.core_worker.stop_thread();
        }
        let committee = adopt_committee(services, committee)?;
        #[cfg(feature = "fault-injection")]
        ensure!(!environment.faults.borrow().fails_set_changes, "fails_set_changes is set");
        update_keys(&environment.directory, &committee, &mut self.keys, &mut |key, next_key| {
            let Environment { directory, disk, .. } = environment;
            let is_final_log = if is_at_seal && self.log_worker.is_some() {
                // A start without the ledger must know the set that has made `next_key` current.
                store_log_committee(disk, directory, &committee)?;
                services.log_queue.replace_key(next_key, &services.core)?;
                // The log of a voting core has no state loss, so the set change need not wait for its read.
                match services.core.get_status().phase {
                    Phase::Voting => !is_last_vote_elsewhere(&directory.path)?,
                    _ => {
                        is_current_log(disk, &directory.path, &committee, next_key).unwrap_or(false)
                    }
                }
            } else {
                self.log_worker = None;
                replace_log_key(
                    &directory.path,
                    &committee,
                    key,
                    next_key,
                    &directory.guard.vote_tracker,
                )?
            };
            reader.get_syncer().replace_key(next_key)?;
            services.integrity.trade_index.replace_key(next_key)?;
            Ok(is_final_log)
        })?;
        let keys = &self.keys;
        services.verification_pool.set_committee(committee.clone());
        let may_continue = self.log_worker.is_some()
            && reader.get_chain_state().find_later_protocol().is_none()
            && reader.get_chain_state().registry.get_set_number() == committee.get_number()
            && matches!(find_own_index(&committee, &keys.secret), Ok(Some(_)));
        if may_continue {
            store_log_committee(&environment.disk, &environment.directory, &committee)?;
        }
        let mut core = self.core_worker.stop_thread().flatten();
        core.take_if(|core| !may_continue || !core.enter_next_set(&committee, &keys.secret));
        let is_continued = core.is_some();
        if !is_continued {
            self.log_worker = None;
            // The ledger thread finishes the old core's commands, whose results the next must not get.
            adopt_committee(services, committee.clone())?;
            services.core.discard_events();
        }
        ensure!(
            !services.core.inbox.is_closed(),
            "a thread failed during the validator-set change"
        );
        if !is_continued {
            publish_first_status(services, None, &committee);
            services.api.refuse_pending_requests();
            services.integrity.repeat_damage_reports();
            if let Some((log, recovered)) = recover_core(environment, &committee, keys, reader)? {
                environment.directory.guard.bind_directories(&environment.disk)?;
                environment.directory.lock_subdirectories()?;
                (self.log_worker, core) =
                    (Some(spawn_log_worker(environment, services, log)?), Some(recovered));
            }
        }

        publish_first_status(services, core.as_ref(), &committee);
        let membership = build_membership(environment, &committee, keys, core.is_some());
        let voting_index = membership.find_own_index().filter(|_| membership.is_voter);
        services.transport.update_membership(membership.to_transport_membership());
        services.membership.send_replace(Arc::new(membership));
        self.set_tasks = SetTasks::start(environment, services, &keys.storage)?;
        self.core_worker = spawn_core_worker(services, &self.set_tasks, core)?;
        let (set_number, duration) = (committee.get_number(), started_at.elapsed());
        match voting_index {
            Some(validator) => {
                tracing::info!(%validator, set_number, is_continued, ?duration, "entered the validator set");
            }
            None => self.log_follower(),
        }
        Ok(())
    }

    fn log_follower(&self) {
        let (membership, height) =
            (self.services.membership.borrow(), self.services.core.get_status().height);
        let (set_number, public_key) =
            (membership.committee.get_number(), membership.key.get_public_key());
        tracing::info!(set_number, %height, %public_key, "following the ledger without a vote");
    }
}

impl Drop for NodeRuntime {
    fn drop(&mut self) {
        self.services.core.inbox.close();
    }
}

/// Only an own rotation needs the key files, whose volume may be unavailable.
fn update_keys(
    directory: &DataDirectory,
    committee: &Committee,
    keys: &mut OwnKeys,
    replace_key: &mut KeyReplacer,
) -> Result<()> {
    if committee.find_validator(&keys.secret.get_public_key()).is_none() {
        let member = committee.find_member(&keys.secret.get_public_key());
        let is_member = member.is_some_and(|it| committee.find_member_index(it.id).is_some());
        match directory.load_keys_with(committee, replace_key) {
            Err(error) if !is_member => {
                tracing::warn!(error = format!("{error:#}"), "cannot read the key files");
            }
            result => *keys = result?,
        }
    }
    Ok(())
}

/// Opens the vote log and restores a core from it, if the validator can vote in `committee` now.
fn recover_core(
    environment: &Environment,
    committee: &Arc<Committee>,
    keys: &OwnKeys,
    reader: &LedgerReader,
) -> Result<Option<(VoteLog, CoreThread)>> {
    let Environment { directory, disk, clock, monitor, .. } = environment;
    let own_index = find_own_index(committee, &keys.secret).unwrap_or_else(|error| {
        tracing::error!(%error, "cannot vote until a quorum rotates the validator key again");
        None
    });
    if own_index.is_some() {
        refuse_replica(directory)?;
    }
    let chain_state = reader.get_chain_state();
    let is_ledger_behind = chain_state.registry.get_set_number() < committee.get_number();
    let Some(own_index) =
        own_index.filter(|_| !is_ledger_behind && chain_state.find_later_protocol().is_none())
    else {
        // A removed member's log must show `reconstruct-log` that its set has ended (D6).
        let has_log = directory.path.join(DataDirectory::VOTE_LOG_DIRECTORY).is_dir();
        if has_log && own_index.is_none() && find_own_descriptor(committee, &keys.secret).is_some()
        {
            store_log_committee(disk, directory, committee)?;
        }
        return upgrade_unused_log(disk, directory, committee, keys).map(|()| None);
    };
    let Some((log, records)) = open_vote_log(disk, directory, committee, keys, &chain_state.cut)?
    else {
        return Ok(None);
    };
    if log.was_damaged() {
        monitor.damage_reporter.log.record_file(DataDirectory::VOTE_LOG_DIRECTORY.as_ref());
    } else if records.is_none() && !has_log_file(&directory.path) {
        record_missing_log(disk, &directory.guard.hint_files, &monitor.damage_reporter.log)
            .with_context(|| format!("cannot update {LAST_VOTE_LOG_FILE}"))?;
    }
    let config = Config {
        committee: committee.clone(),
        own_index,
        key: keys.secret.clone().into(),
        lane_quota_bytes: directory.genesis.lane_quota_bytes as usize,
        start_nonce: rand::random(),
        parameters: Parameters {
            pin_bft_mode: directory.config.pin_bft_mode,
            uplink_mbit_s: Some(directory.config.get_uplink_mbit_s()),
            ..Parameters::default()
        },
    };
    #[cfg(feature = "fault-injection")]
    let faults = CoreFaults::new(&config, environment.faults.clone());
    let core = CoreThread::new(
        config,
        RecoveredState { chain_state, head: reader.get_head(), records },
        clock.clone(),
        #[cfg(feature = "fault-injection")]
        faults,
    );
    Ok(Some((log, core)))
}

fn build_membership(
    environment: &Environment,
    committee: &Arc<Committee>,
    keys: &OwnKeys,
    is_voter: bool,
) -> OwnMembership {
    let key_succession = load_key_succession(&environment.directory.path);
    OwnMembership {
        committee: committee.clone(),
        key: keys.secret.clone(),
        key_succession,
        is_voter,
    }
}

/// Returns the ledger's newest set, once that and all blocks before it are durable.
fn adopt_committee(services: &Services, committee: Arc<Committee>) -> Result<Arc<Committee>> {
    let (sender, reply) = oneshot::channel();
    services.ledger_queue.push(LedgerCommand::AdoptCommittee(committee, sender));
    reply.blocking_recv().context("cannot store the validator-set changes")
}

fn publish_first_status(services: &Services, core: Option<&CoreThread>, committee: &Committee) {
    let state = services.api.get_context().ledger.get_chain_state();
    services.core.reset_status(match core {
        Some(core) => core.get_status(),
        None => services.serving_height.build_status(&services.core, &state, committee),
    });
}

fn spawn_log_worker(
    environment: &Environment,
    services: &Services,
    log: VoteLog,
) -> Result<Worker> {
    let Environment { directory, disk, monitor, .. } = environment;
    let handle_new_file = {
        let (disk, path) = (disk.clone(), directory.path.clone());
        let is_substitute = is_substitute(&path).unwrap_or(false);
        move || update_links(&disk, &path, is_substitute)
    };
    let recorder = VoteRecorder::new(directory, disk.clone(), monitor.damage_reporter.log.clone());
    let (core, ledger_queue) = (services.core.clone(), services.ledger_queue.clone());
    let run = move |queue| {
        recorder.record_votes(|handle_votes| {
            run_log_thread(log, queue, core, ledger_queue, handle_votes, handle_new_file)
        })
    };
    Ok(services.spawner.spawn_worker(
        "vote-log",
        &services.log_queue,
        |it| it.commands.stop_consumer(),
        run,
    )?)
}

fn spawn_core_worker(
    services: &Services,
    set_tasks: &SetTasks,
    core: Option<CoreThread>,
) -> Result<Worker<Option<CoreThread>>> {
    let dispatcher = Dispatcher {
        committee: services.membership.borrow().committee.clone(),
        transport: services.transport.clone(),
        log_queue: services.log_queue.clone(),
        ledger_queue: services.ledger_queue.clone(),
        verification_pool: services.verification_pool.clone(),
        catch_up_goal: set_tasks.catch_up_goal.clone(),
        api: services.api.clone(),
    };
    let follower = Follower {
        api: services.api.clone(),
        client: set_tasks.client.clone(),
        runtime: services.api_runtime.handle().clone(),
        serving_height: services.serving_height.clone(),
    };
    let run = |handle: CoreHandle| {
        let mut core = core;
        match &mut core {
            Some(core) => core.run(&handle, dispatcher),
            None => follower.run(&handle),
        }
        Ok(core)
    };
    Ok(services.spawner.spawn_worker("core", &services.core, |it| it.inbox.stop_consumer(), run)?)
}
