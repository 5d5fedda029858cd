//! Random runs in which governance changes the validator set between and during faults.

use std::time::Duration;

use kiravale_types::governance::GovernanceAction;
use rand::RngExt;

use super::{COMMIT_RESUME_TIMEOUT, SWITCH_BACK_TIMEOUT, Scenario};
use crate::clients::CLIENT_KEY_COUNT;
use crate::{Cluster, NodeId, Violation};

/// Seeds from this one on run [`Scenario::run_with_set_changes`].
pub const FIRST_SET_CHANGE_SEED: u64 = 1 << 32;
/// Seeds from this one on also make planned stops, and enter each set without a delay.
pub const FIRST_MAINTENANCE_SEED: u64 = 2 << 32;
/// Faults may leave no quorum, so a proposal need not pass within this time.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(3);
/// Covers a catch-up across several sets, a Rejoin and a Match.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);

impl Scenario<'_> {
    /// Sets shrink only as far as f stays the same, so the
    /// faults within the limit of the first set are within that of every set.
    pub(super) fn run_with_set_changes(&mut self) -> Result<Duration, Violation> {
        let request_rate = self.choose(&[0.5, 4.0, 15.0]);
        self.cluster.set_request_rate(request_rate);
        let settings = &mut self.cluster.world.settings;
        let has_planned_stops = settings.seed >= FIRST_MAINTENANCE_SEED;
        settings.enters_sets_at_once = has_planned_stops;
        let fault_limit = self.cluster.get_newest_set().get_fault_limit();
        let mut removable_count = self.get_validator_count() - (3 * fault_limit + 1);
        for _ in 0..self.rng.random_range(1..=3) {
            if self.rng.random_bool(0.6) {
                let node = self.choose_node();
                self.backups.push((node, self.cluster.copy_disk(node)));
                self.cluster.try_run_until(Duration::from_secs(2), |cluster| {
                    cluster.get_sequencer(node).is_some()
                })?;
            }
            if self.rng.random_bool(0.4) {
                self.inject_fault()?;
            }
            if has_planned_stops {
                self.restart_gracefully()?;
            }
            let action = self.draw_action(&mut removable_count)?;
            let nodes: Vec<_> = self.cluster.iter_nodes().collect();
            self.cluster.pass_action(action, &nodes, PROPOSAL_TIMEOUT)?;
            if has_planned_stops {
                self.restart_gracefully()?;
            }
            for _ in 0..self.rng.random_range(0..=3) {
                self.wait_for_next_fault()?;
                self.inject_fault()?;
            }
            let duration = self.draw_duration(1500);
            self.cluster.run_for(duration)?;
            if self.rng.random_bool(0.8) {
                self.heal_all_but_byzantine()?;
            }
        }
        self.require_convergence()
    }

    /// A4: stops and starts up to two nodes in turn.
    fn restart_gracefully(&mut self) -> Result<(), Violation> {
        for _ in 0..self.rng.random_range(0..=2) {
            let (node, outage) = (self.choose_node(), self.draw_duration(1000));
            self.cluster.stop_node(node)?;
            self.cluster.run_for(outage)?;
            self.cluster.start_node(node)?;
        }
        Ok(())
    }

    fn draw_action(&mut self, removable_count: &mut usize) -> Result<GovernanceAction, Violation> {
        let node = self.choose(&self.cluster.list_validator_nodes());
        let member = self.cluster.get_member_name(node);
        let state = self.cluster.iter_nodes().find_map(|node| self.cluster.get_chain_state(node));
        let mut records = state.iter().flat_map(|state| state.registry.get_members());
        let suspended =
            records.find(|it| it.suspension.is_some()).map(|it| it.validator.name.clone());
        // Its client signs the requests that show progress.
        let scripted_member = (CLIENT_KEY_COUNT - 1) % self.get_validator_count();
        Ok(match (self.rng.random_range(0..7), suspended) {
            (0..=3, Some(member)) => GovernanceAction::ReinstateValidator { member },
            (0, None) => GovernanceAction::SuspendValidator { member },
            (1 | 4, _) => self.cluster.start_candidate()?.1,
            (2 | 3 | 5, _) if *removable_count > 0 && node != scripted_member => {
                *removable_count -= 1;
                GovernanceAction::RemoveValidator { member }
            }
            _ => self.cluster.prepare_rotation(node),
        })
    }

    /// Repairs every node, and requires that all approved changes complete and that every member of
    /// the last set votes. It returns the time that a new request then took to commit.
    fn require_convergence(&mut self) -> Result<Duration, Violation> {
        self.cluster.record_fault(|| "healing all validators".to_owned());
        let mut nodes = Vec::new();
        for node in self.cluster.iter_nodes() {
            let member = self.cluster.nodes[node].index;
            if nodes.iter().any(|&other: &NodeId| self.cluster.nodes[other].index == member) {
                self.cluster.kill_node(node);
                continue;
            }
            if self.cluster.world.invariants.faulty.contains(member) {
                self.cluster.replace_disk(node, self.cluster.copy_disk(node).remove_vote_log());
            }
            nodes.push(node);
        }
        self.cluster.heal_nodes(&nodes)?;
        self.drain_clients()?;
        self.cluster.run_until("the last set is complete", CONVERGENCE_TIMEOUT, is_set_final)?;
        let started_at = self.cluster.get_now();
        self.cluster.require_commit(&self.cluster.list_validator_nodes(), COMMIT_RESUME_TIMEOUT)?;
        let resume_time = self.cluster.get_now() - started_at;
        if !self.cluster.world.settings.parameters.pin_bft_mode {
            let description = "the last set is in optimistic mode, or waits for a key rotation";
            self.cluster.run_until(description, SWITCH_BACK_TIMEOUT, |cluster| {
                cluster.list_validator_nodes().into_iter().all(|node| {
                    let records = cluster.get_chain_state(node).map(|state| &state.validators);
                    cluster.get_sequencer(node).is_some()
                        || records.into_iter().flatten().any(|it| it.conduct.is_rotation_required())
                        || is_suspended(cluster, node)
                })
            })?;
        }
        self.cluster
            .require_equal_ledgers(&self.cluster.list_validator_nodes(), COMMIT_RESUME_TIMEOUT)?;
        Ok(resume_time)
    }
}

fn is_set_final(cluster: &Cluster) -> bool {
    let number = cluster.get_newest_set().get_number();
    cluster.list_validator_nodes().into_iter().all(|node| {
        let is_registry_final = cluster.get_chain_state(node).is_some_and(|state| {
            let registry = &state.registry;
            let mut keys = registry.get_members().iter().map(|it| it.validator.keys.public_key);
            !registry.is_set_change_due()
                && keys.all(|key| registry.find_match_height(&key).is_none())
        });
        is_registry_final && cluster.get_set_number(node) == Some(number)
    })
}

fn is_suspended(cluster: &Cluster, node: NodeId) -> bool {
    let members = cluster.get_chain_state(node).map(|state| state.registry.get_members());
    let name = cluster.get_member_name(node);
    members.into_iter().flatten().any(|it| it.validator.name == name && it.suspension.is_some())
}
