//! Governance entries, and the part of a node that takes it into the next validator set.
//!
//! A follower has no process here: it copies certified blocks, as the real one does through the API.

use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{Event, LinkEvent, Message};
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, Proposal, ValidatorKeys};
use kiravale_types::{Addresses, ChainState, Committee, Request, SecretKey, ValidatorIndex};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Cluster;
use crate::validator_sets::format_member_name;
use crate::{Disk, NodeId, Violation};

/// The probability per poll of the clients that a node takes its next step.
const STEP_PROBABILITY: f64 = 0.25;

impl Cluster {
    /// Returns the newest set that any node has committed the seal of.
    pub fn get_newest_set(&self) -> &Arc<Committee> {
        &self.world.invariants.sets.last().expect("set 0 exists").committee
    }

    /// Returns the nodes, without duplicates, of the members of the newest set.
    pub fn list_validator_nodes(&self) -> Vec<NodeId> {
        let set = self.world.invariants.sets.last().expect("set 0 exists");
        let members = set.committee.iter_validators().map(|index| set.get_member(index));
        members.filter_map(|member| self.nodes.iter().position(|it| it.index == member)).collect()
    }

    /// Returns the number of the set in which `node` votes, unless it is down or follows.
    pub fn get_set_number(&self, node: NodeId) -> Option<u64> {
        Some(self.nodes[node].get_membership()?.set.get_number())
    }

    /// G5: sets whether nodes learn later sets from their peers.
    pub fn set_discovery_enabled(&mut self, is_enabled: bool) {
        self.is_discovery_enabled = is_enabled;
    }

    /// Returns the name of the member that runs `node`.
    pub fn get_member_name(&self, node: NodeId) -> String {
        format_member_name(self.nodes[node].index)
    }

    /// Starts the node of a new member, and returns it with the action that adds it.
    pub fn start_candidate(&mut self) -> Result<(NodeId, GovernanceAction), Violation> {
        let member = ValidatorIndex(self.world.governance_keys.len() as u16);
        let [governance_key, key] = [(); 2].map(|()| self.generate_key());
        let address = "candidate:1".to_owned();
        let addresses = Addresses { peer_address: address.clone(), api_address: address };
        let (name, keys) = (format_member_name(member), ValidatorKeys::derive(&key));
        let action = GovernanceAction::new_addition(name, &governance_key, keys, addresses);
        self.world.governance_keys.push(governance_key);
        self.world.validator_keys.push(vec![key]);
        let node = self.add_node(member, Disk::new_initialized());
        self.start_node(node)?;
        Ok((node, action))
    }

    /// Gives `node` a next key, and returns the action that rotates to it.
    pub fn prepare_rotation(&mut self, node: NodeId) -> GovernanceAction {
        let key = self.generate_key();
        let keys = ValidatorKeys::derive(&key);
        self.world.validator_keys[self.nodes[node].index.as_usize()].push(key);
        GovernanceAction::RotateValidatorKey { member: self.get_member_name(node), keys }
    }

    /// Signs `entry` with the governance key of the member of `node`.
    pub fn sign_governance_entry(&mut self, node: NodeId, entry: &GovernanceEntry) -> Request {
        self.world.has_governance = true;
        let key = &self.world.governance_keys[self.nodes[node].index.as_usize()];
        self.world.consortium.sign_governance_entry(key, self.world.scheduler.rng.random(), entry)
    }

    /// Commits a proposal of `action` through `nodes`, and then submits every member's approval
    /// until the proposal is closed. It returns whether that happened within `timeout`.
    pub fn pass_action(
        &mut self,
        action: GovernanceAction,
        nodes: &[NodeId],
        timeout: Duration,
    ) -> Result<bool, Violation> {
        self.record_fault(|| format!("proposing {action:?}"));
        let deadline = self.get_now() + timeout;
        let members = self.list_validator_nodes();
        let request =
            self.sign_governance_entry(members[0], &GovernanceEntry::Propose(action.clone()));
        let find_position = |cluster: &Self| {
            nodes.iter().find_map(|&node| cluster.find_position(node, &request.get_key()))
        };
        self.submit_until(&request, nodes, timeout, |cluster| find_position(cluster).is_some())?;
        let Some(position) = find_position(self) else { return Ok(false) };
        let id = Proposal::compute_id(position, &action);
        let approvals: Vec<_> = (members[1..].iter())
            .map(|&node| self.sign_governance_entry(node, &GovernanceEntry::Approve(id)))
            .collect();
        let is_closed = |state: &Arc<ChainState>| {
            let mut proposals = state.registry.iter_proposals(state.header.timestamp);
            state.header.entry_count > position.0 && proposals.all(|open| open.get_id() != id)
        };
        for &node in nodes.iter().cycle() {
            approvals.iter().for_each(|approval| self.submit_request(node, approval));
            if self.try_run_until(Duration::from_millis(250), |cluster| {
                nodes.iter().filter_map(|&node| cluster.get_chain_state(node)).any(is_closed)
            })? {
                return Ok(true);
            }
            if self.get_now() >= deadline {
                break;
            }
        }
        Ok(false)
    }

    /// Lets nodes leave retired sets, learn later ones from a peer, follow, and submit Matches.
    pub(super) fn run_membership_steps(&mut self) -> Result<(), Violation> {
        // Runs without governance draw no random number here.
        if !self.world.has_governance {
            return Ok(());
        }
        for node in self.iter_nodes() {
            if self.nodes[node].is_serving_api()
                && self.world.scheduler.rng.random_bool(STEP_PROBABILITY)
            {
                self.send_as_retired_keys(node);
                self.run_membership_step(node)?;
            }
        }
        Ok(())
    }

    fn run_membership_step(&mut self, node: NodeId) -> Result<(), Violation> {
        let is_retired = self.get_chain_state(node).is_some_and(|state| state.is_set_retired);
        // The core has yet to learn of a downloaded seal.
        if is_retired && (!self.nodes[node].is_at_seal() || self.enter_next_set(node)) {
            return Ok(());
        }
        if let Some(number) = self.nodes[node].learned_set {
            if !is_retired && self.offer_seal(node) {
                return Ok(());
            }
            self.nodes[node].disk.set_number = number;
            return self.replace_instance(node);
        }
        if is_retired {
            return self.replace_instance(node);
        }
        let is_reachable = |&peer: &NodeId| {
            let network = &self.world.network;
            peer != node
                && self.nodes[peer].is_serving_api()
                && network.is_open(node, peer)
                && network.is_open(peer, node)
        };
        let peers: Vec<_> = self.iter_nodes().filter(is_reachable).collect();
        let Some(&peer) = peers.choose(&mut self.world.scheduler.rng) else { return Ok(()) };
        let known_number = self.nodes[peer].disk.set_number;
        if self.is_discovery_enabled && known_number > self.nodes[node].disk.set_number {
            *self.world.branch_counts.entry("set_learned_from_peer").or_default() += 1;
            self.nodes[node].learned_set = Some(known_number);
            return self.run_membership_step(node);
        }
        if self.nodes[node].is_following && known_number == self.nodes[node].disk.set_number {
            let block_count = self.nodes[node].disk.get_blocks().len();
            let blocks = self.nodes[peer].disk.get_blocks().get(block_count..).unwrap_or_default();
            let blocks = blocks.to_vec();
            self.nodes[node].disk.import_blocks(blocks);
            self.start_node(node)?;
        }
        self.submit_match(node, peer);
        Ok(())
    }

    /// Returns whether `node` has entered the next set in memory. Only the links of new keys connect.
    pub(super) fn enter_next_set(&mut self, node: NodeId) -> bool {
        let state = &mut self.nodes[node];
        if !(state.is_responsive() && state.is_at_seal() && state.enter_next_set(&mut self.world)) {
            return false;
        }
        let number = state.disk.set_number as usize;
        self.record_fault(|| format!("n{node} enters set {number}"));
        let sets = [number - 1, number].map(|number| self.world.invariants.sets[number].clone());
        let is_key_new = |member| sets[0].find_key(member) != sets[1].find_key(member);
        let own_member = self.nodes[node].index;
        for peer in self.iter_nodes() {
            let member = self.nodes[peer].index;
            if member != own_member && (is_key_new(own_member) || is_key_new(member)) {
                self.world.network.schedule_reconnect(node, peer, &mut self.world.scheduler);
            }
        }
        true
    }

    /// Gives the core of `node` the seal of its set, unless it has no core or lacks the seal's data.
    fn offer_seal(&mut self, node: NodeId) -> bool {
        let Some(membership) = self.nodes[node].get_membership() else { return false };
        let changes = self.get_newest_set().get_changes_after(membership.set.get_number());
        let missing_height = self.get_status(node).and_then(|status| status.missing_height);
        let (set, seal) = (&membership.set, Message::Head(changes[0].head.clone()));
        let own_key = set.find_key(self.nodes[node].index).expect("`node` is in its set");
        let event = Event::Link(own_key, LinkEvent::Message(set.get_number(), seal));
        missing_height < Some(changes[0].head.header.height)
            && self.nodes[node].push_event(event, &mut self.world)
    }

    fn replace_instance(&mut self, node: NodeId) -> Result<(), Violation> {
        self.record_fault(|| format!("n{node} replaces its instance"));
        self.nodes[node].kill(&mut self.world);
        self.start_node(node)
    }

    /// Submits the Match of `node` to `peer`, if the registry of `peer` awaits one.
    fn submit_match(&mut self, node: NodeId, peer: NodeId) {
        let (disk, member) = (&self.nodes[node].disk, self.nodes[node].index);
        let (Some(state), Some(last)) = (self.get_chain_state(peer), disk.get_blocks().last())
        else {
            return;
        };
        let (height, head) = (last.block.get_header().height, last.block.hash);
        let is_awaited = |key: &&SecretKey| {
            let least_height = state.registry.find_match_height(&key.get_public_key());
            !disk.is_ledger_damaged && least_height.is_some_and(|least| least <= height)
        };
        if let Some(key) = self.world.validator_keys[member.as_usize()].iter().find(is_awaited) {
            let (number, entry) =
                (self.world.scheduler.rng.random(), GovernanceEntry::Match { height, head });
            let request = self.world.consortium.sign_governance_entry(key, number, &entry);
            self.submit_request(peer, &request);
        }
    }

    fn generate_key(&mut self) -> SecretKey {
        SecretKey::from_seed(self.world.scheduler.rng.random())
    }
}
