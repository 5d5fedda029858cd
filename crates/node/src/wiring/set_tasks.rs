//! The tasks that name validators by their index in one set, or call them with one key. They hold no
//! state that the next set needs.

use std::sync::Arc;

use anyhow::Result;
use kiravale_client::{Client, Consortium};
use kiravale_ledger::StorageKey;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::node::Environment;
use super::services::Services;
use crate::common::membership::{OwnMembership, create_client};
use crate::common::quorum_client::create_quorum_client;
use crate::membership::governance_submitter::GovernanceSubmitter;
use crate::membership::staging::StagingWatcher;
use crate::membership::{SetWatcher, submit_matches};
use crate::peers::discovery::SetDiscovery;
use crate::storage::key_replacement::retry_key_move;
use crate::sync::catch_up::{CatchUpGoal, poll_heights};
use crate::sync::challenges::challenge_peers;

/// Dropping it cancels the tasks.
pub(super) struct SetTasks {
    /// Calls the validators of the set with the current key.
    pub client: Client,
    pub catch_up_goal: watch::Sender<CatchUpGoal>,
    tasks: JoinSet<()>,
}

impl SetTasks {
    /// Starts the tasks of the current membership of `services`.
    pub fn start(
        environment: &Environment,
        services: &Services,
        storage_key: &StorageKey,
    ) -> Result<Self> {
        let Environment { directory, disk, clock, monitor, .. } = environment;
        let Services { api, core, transport, .. } = services;
        let _runtime_context = services.api_runtime.enter();
        let membership = Arc::clone(&services.membership.borrow());
        let OwnMembership { committee, key, is_voter, .. } = &*membership;
        let (path, public_key) = (&directory.path, key.get_public_key());
        let consortium = Consortium::from_committee(directory.genesis.clone(), committee.clone());
        let client = create_client(consortium.clone(), key)?;
        let own_index = membership.find_own_index();
        // It precedes catch-up, which may reach the set at once.
        let ledger_set_number =
            api.get_context().ledger.get_chain_state().registry.get_set_number();
        let watcher = SetWatcher {
            discovery: SetDiscovery::new(
                directory,
                committee.clone(),
                key,
                client.clone(),
                transport.get_set_exchange().clone(),
            ),
            api: api.clone(),
            core: core.clone(),
            voting_index: own_index.filter(|_| *is_voter),
            is_waiting_to_vote: own_index.is_some() && ledger_set_number < committee.get_number(),
        };

        let (mut tasks, catch_up_runtime) = (JoinSet::new(), services.catch_up_runtime.handle());
        let (catch_up_goal, goal) = watch::channel(CatchUpGoal::default());
        let follower_client = (!is_voter).then(|| client.clone());
        tasks.spawn_on(services.catch_up.start_downloads(follower_client, goal), catch_up_runtime);
        tasks.spawn_on(
            services.catch_up.request_first_range(catch_up_goal.clone()),
            catch_up_runtime,
        );
        let quorum_client = create_quorum_client(consortium.clone(), key, &directory.config)?;
        tasks.spawn_on(api.clone().query_latest_heads(quorum_client), catch_up_runtime);
        match watcher.voting_index {
            Some(index) => {
                tasks.spawn(api.clone().query_peer_statuses(client.clone()));
                tasks.spawn(challenge_peers(consortium, index, key.clone(), core.clone()))
            }
            None => {
                let (goal, committee) = (catch_up_goal.clone(), committee.clone());
                let polls = poll_heights(goal, committee, public_key, client.clone(), core.clone());
                tasks.spawn_on(polls, catch_up_runtime)
            }
        };
        if directory.config.is_replica {
            tasks.spawn(services.serving_height.clone().track_access(client.clone(), core.clone()));
        }
        tasks.spawn(clock.clone().track_steps(
            disk.clone(),
            path.clone(),
            storage_key.clone(),
            client.clone(),
        ));
        tasks.spawn(retry_key_move(path.clone(), committee.clone(), public_key));
        let submitter =
            GovernanceSubmitter { client: client.clone(), key: key.clone(), api: api.clone() };
        tasks.spawn(submit_matches(
            submitter.clone(),
            services.is_api_bound.clone(),
            services.integrity.clone(),
        ));
        let staging = StagingWatcher::new(path.clone(), submitter.clone());
        let activate_binary = environment.activate_binary.clone();
        tasks.spawn_on(
            async move { activate_binary(staging.wait_for_activation().await) },
            catch_up_runtime,
        );
        tasks.spawn(monitor.damage_reporter.clone().report_findings(submitter));
        let request_set_change = environment.request_set_change.clone();
        tasks.spawn(async move { request_set_change(watcher.wait_for_change().await) });
        Ok(Self { client, catch_up_goal, tasks })
    }

    /// Returns once no task can queue another event for the core.
    pub fn stop_tasks(&mut self, services: &Services) {
        services.api_runtime.block_on(self.tasks.shutdown());
    }
}
