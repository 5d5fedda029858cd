//! The event loop of a simulated cluster, and the queries that tests make of it.

mod faults;
mod membership;
mod reads;
mod retired_keys;
mod scripting;
mod tampering;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{Event, LinkEvent, Phase, Status};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    ChainState, Header, Height, Mode, Position, Request, RequestKey, ValidatorIndex,
};
use rand::RngExt;

use crate::clients::{self, CLIENT_KEY_COUNT, Clients};
use crate::network::{Packet, Payload};
use crate::node::{Disk, Job, Node, StoredBlock};
use crate::scheduler::Task;
use crate::world::{BranchCounts, World, add_branch_counts, get_consortium};
use crate::{NodeId, Settings, Violation};

/// How often [`Cluster::run_until`] evaluates its condition.
const CONDITION_INTERVAL: Duration = Duration::from_millis(2);
/// The fewest blocks of one download. It ends at the next certificate.
const DOWNLOAD_BLOCK_COUNT: usize = 16;

/// Validators, clients and a network in simulated time. Every step is checked against the safety
/// invariants.
pub struct Cluster {
    pub(crate) world: World,
    pub(crate) nodes: Vec<Node>,
    clients: Clients,
    /// The certifiable height at the last check of a linearizable read.
    read_height: Height,
    /// G5: whether nodes learn later sets from their peers.
    is_discovery_enabled: bool,
}

impl Cluster {
    /// Starts all validators on initialized disks, without load.
    pub fn new(settings: Settings) -> Result<Self, Violation> {
        let consortium = get_consortium(settings.validator_count, CLIENT_KEY_COUNT);
        let mut world = World::new(settings, consortium);
        world.scheduler.schedule_at(Duration::ZERO, Task::PollClients);
        let mut cluster = Self {
            clients: Clients::new(&mut world),
            world,
            nodes: Vec::new(),
            read_height: Height(0),
            is_discovery_enabled: true,
        };
        for index in cluster.world.consortium.committee.iter_validators() {
            cluster.add_node(index, Disk::new_initialized());
        }
        cluster.iter_nodes().try_for_each(|node| cluster.start_node(node))?;
        Ok(cluster)
    }

    /// Advances the simulated time by `duration`.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let deadline = self.get_now() + duration;
        while let Some(task) = self.world.scheduler.pop_task(deadline) {
            self.run_task(task)?;
            self.check_linearizable_read()?;
        }
        Ok(())
    }

    /// Runs until `condition` holds or `timeout` has passed, and returns whether it holds.
    pub fn try_run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.get_now() + timeout;
        while !condition(self) {
            if self.get_now() >= deadline {
                return Ok(false);
            }
            self.run_for(CONDITION_INTERVAL.min(deadline - self.get_now()))?;
        }
        Ok(true)
    }

    /// Runs until `condition`, which `description` names, holds. Reaching `timeout` is a violation.
    pub fn run_until(
        &mut self,
        description: &str,
        timeout: Duration,
        condition: impl FnMut(&Self) -> bool,
    ) -> Result<(), Violation> {
        let is_met = self.try_run_until(timeout, condition)?;
        is_met
            .then_some(())
            .ok_or_else(|| Violation::Timeout(format!("{description} ({timeout:?})")))
    }

    /// Submits one new request to all of `nodes` until one of them commits it.
    pub fn require_commit(&mut self, nodes: &[NodeId], timeout: Duration) -> Result<(), Violation> {
        let request = self.create_request();
        let is_committed = |cluster: &Self| {
            nodes.iter().any(|&node| cluster.find_position(node, &request.get_key()).is_some())
        };
        if self.submit_until(&request, nodes, timeout, is_committed)? {
            return Ok(());
        }
        Err(Violation::Timeout(format!("one of nodes {nodes:?} commits a request ({timeout:?})")))
    }

    /// Submits `request` to each of `nodes` in turn until `condition` holds or `timeout` has passed,
    /// and returns whether it holds.
    pub(crate) fn submit_until(
        &mut self,
        request: &Request,
        nodes: &[NodeId],
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.get_now() + timeout;
        for &node in nodes.iter().cycle() {
            self.submit_request(node, request);
            let interval = Duration::from_millis(250).min(deadline - self.get_now());
            if self.try_run_until(interval, &condition)? {
                return Ok(true);
            }
            if self.get_now() >= deadline {
                break;
            }
        }
        Ok(false)
    }

    /// Runs until each of `nodes` has every block that one of them has now.
    pub fn require_equal_ledgers(
        &mut self,
        nodes: &[NodeId],
        timeout: Duration,
    ) -> Result<(), Violation> {
        let height = self.get_max_height(nodes);
        self.run_until(&format!("nodes {nodes:?} reach height {height}"), timeout, |cluster| {
            nodes.iter().all(|&node| cluster.get_max_height(&[node]) >= height)
        })
    }

    /// Sets how many new requests per second the retrying clients issue.
    pub fn set_request_rate(&mut self, request_rate: f64) {
        self.clients.request_rate = request_rate;
    }

    /// Signs a new request that no client submits or resends.
    pub fn create_request(&mut self) -> Request {
        self.clients.issue_request(CLIENT_KEY_COUNT - 1, None, &mut self.world)
    }

    /// Submits `request` to `node` once.
    pub fn submit_request(&mut self, node: NodeId, request: &Request) {
        self.nodes[node].push_event(Event::Requests(vec![request.clone()]), &mut self.world);
    }

    /// Returns the simulated time.
    pub fn get_now(&self) -> Duration {
        self.world.scheduler.get_now()
    }

    /// Returns the genesis file and all private keys.
    pub fn get_consortium(&self) -> &Arc<TestConsortium> {
        &self.world.consortium
    }

    /// Iterates over all nodes, duplicates included.
    pub fn iter_nodes(&self) -> std::ops::Range<NodeId> {
        0..self.nodes.len()
    }

    /// Returns the status of `node`, unless it is down.
    pub fn get_status(&self, node: NodeId) -> Option<Status> {
        self.nodes[node].get_status()
    }

    /// Returns the state after the last block in the ledger of `node`, unless it is down.
    pub fn get_chain_state(&self, node: NodeId) -> Option<&Arc<ChainState>> {
        self.nodes[node].get_chain_state()
    }

    /// Returns the height of the longest ledger among `nodes`.
    pub fn get_max_height(&self, nodes: &[NodeId]) -> Height {
        let block_counts = nodes.iter().map(|&node| self.nodes[node].disk.get_blocks().len());
        Height(block_counts.max().unwrap_or(0) as u64)
    }

    /// Returns the position of `key` in the ledger of `node`, unless that is down.
    pub fn find_position(&self, node: NodeId, key: &RequestKey) -> Option<Position> {
        self.nodes[node].find_position(key)
    }

    /// Returns the header at `height`, from 1, in the ledger of `node`.
    pub fn get_header(&self, node: NodeId, height: Height) -> Option<&Header> {
        let stored = self.nodes[node].disk.get_blocks().get(height.0.checked_sub(1)? as usize)?;
        Some(stored.block.get_header())
    }

    /// Returns whether any node has refused the request with `key`.
    pub fn is_refused(&self, key: &RequestKey) -> bool {
        self.world.refused_keys.contains(key)
    }

    /// Returns `Validator::count_buffered_items` of `node`, or 0 if it is down.
    pub fn count_buffered_items(&self, node: NodeId) -> usize {
        self.nodes[node].count_buffered_items()
    }

    /// Returns the highest header for which a commit certificate could be assembled.
    pub fn get_certifiable_head(&self) -> &Header {
        self.world.invariants.tree.get_head()
    }

    /// Returns the sequencer if `node` votes in optimistic mode.
    pub fn get_sequencer(&self, node: NodeId) -> Option<NodeId> {
        let Mode::Optimistic { sequencer } = self.get_chain_state(node)?.mode else { return None };
        let status = self.get_status(node)?;
        (status.phase == Phase::Voting && status.mode == Mode::Optimistic { sequencer })
            .then_some(self.nodes[node].get_membership()?.set.get_member(sequencer))
            .and_then(|member| self.nodes.iter().position(|node| node.index == member))
    }

    /// Returns how many requests of the retrying clients have no certificate.
    pub fn get_pending_count(&self) -> usize {
        self.clients.get_pending_count()
    }

    /// Returns the coverage counters of all processes so far.
    pub fn get_branch_counts(&self) -> BranchCounts {
        let mut totals = self.world.branch_counts.clone();
        for counts in self.nodes.iter().filter_map(Node::get_branch_counts) {
            add_branch_counts(&mut totals, counts);
        }
        let race_count = self.world.invariants.entries.streams.counts.race_count;
        totals.extend((race_count > 0).then_some(("stream_race_lost", race_count)));
        totals
    }

    /// Returns the latest trace lines, followed by the state of every node.
    pub fn format_trace(&self) -> String {
        let describe_node = |node: NodeId| match self.get_status(node) {
            Some(Status { phase, epoch, mode, view, height, refusal, .. }) => format!(
                "n{node}: {phase:?}, epoch {epoch}, {mode:?}, view {view}, height {height}, refusal {refusal:?}\n"
            ),
            None if self.nodes[node].is_following => format!("n{node}: following\n"),
            None => format!("n{node}: down\n"),
        };
        self.world.trace.format() + &self.iter_nodes().map(describe_node).collect::<String>()
    }

    fn add_node(&mut self, index: ValidatorIndex, disk: Disk) -> NodeId {
        let World { network, settings, scheduler, .. } = &mut self.world;
        network.add_node(index, settings.max_link_delay, scheduler);
        self.nodes.push(Node::new(self.nodes.len(), index, disk));
        self.nodes.len() - 1
    }

    fn run_task(&mut self, task: Task) -> Result<(), Violation> {
        match task {
            Task::Deliver(packet) => self.deliver_packet(packet),
            Task::Reconnect(source, peer) => self.reconnect_link(source, peer),
            Task::Run(node, start_count, _) if !self.nodes[node].is_current(start_count) => {}
            Task::Run(node, _, Job::Download(sources)) => {
                let blocks = self.download_blocks(node, &sources);
                self.nodes[node].finish_download(blocks, &mut self.world);
            }
            Task::Run(node, _, job) => {
                self.nodes[node].run_job(job, &mut self.world)?;
                if self.world.settings.enters_sets_at_once {
                    self.enter_next_set(node);
                }
            }
            Task::PollClients => {
                self.clients.poll(&mut self.nodes, &mut self.world);
                self.run_challenges();
                self.run_membership_steps()?;
                let next_poll_at = self.get_now() + clients::POLL_INTERVAL;
                self.world.scheduler.schedule_at(next_poll_at, Task::PollClients);
            }
        }
        Ok(())
    }

    fn deliver_packet(
        &mut self,
        Packet { source, destination, set_number, route, payload }: Packet,
    ) {
        let set = &self.world.invariants.sets[set_number as usize];
        let Some(sender) = set.find_key(self.nodes[source].index) else { return };
        let Node { index: receiver, .. } = self.nodes[destination];
        // A validator closes the links of its own retired key.
        if self.nodes[destination].get_membership().is_none_or(|it| {
            it.set.get_number() > set_number && it.set.find_key(receiver) != set.find_key(receiver)
        }) {
            return;
        }
        let input = match Rc::unwrap_or_clone(payload) {
            Payload::Message(message) => {
                LinkEvent::Message(message.get_set_number(&set.committee), message)
            }
            Payload::Batch(batch) => LinkEvent::Batch(batch, route),
        };
        self.nodes[destination].push_event(Event::Link(sender, input), &mut self.world);
    }

    /// A link that is still down reconnects when its fault ends or its destination starts.
    fn reconnect_link(&mut self, source: NodeId, peer: ValidatorIndex) {
        self.world.network.finish_reconnect(source, peer);
        let is_reachable = |node: &Node| {
            node.index == peer
                && self.get_set_number(node.id) == self.get_set_number(source)
                && self.world.network.is_open(source, node.id)
        };
        if self.nodes.iter().any(is_reachable)
            && let Some(peer) =
                self.nodes[source].get_membership().and_then(|it| it.set.find_key(peer))
        {
            self.nodes[source].push_event(Event::Link(peer, LinkEvent::Connected), &mut self.world);
        }
    }

    /// A faulty source serves half of the requests. The real driver verifies each range, so false
    /// data has the same effect as none.
    fn download_blocks(&mut self, node: NodeId, sources: &[ValidatorIndex]) -> Vec<StoredBlock> {
        let block_count = self.nodes[node].disk.get_blocks().len();
        let set = &self.nodes[node].get_membership().expect("a process runs the job").set;
        let World { network, invariants, scheduler, .. } = &mut self.world;
        let candidates = sources
            .iter()
            .flat_map(|&peer| self.nodes.iter().filter(move |node| node.index == peer));
        for source in candidates {
            let blocks = source.disk.get_blocks().get(block_count..).unwrap_or_default();
            let is_served = source.is_responsive()
                && source
                    .get_membership()
                    .is_some_and(|it| it.set.get_number() == set.get_number())
                && network.is_open(node, source.id)
                && network.is_open(source.id, node)
                && (!invariants.faulty.contains(source.index) || scheduler.rng.random());
            if is_served && !blocks.is_empty() {
                let mut candidates = blocks.iter().enumerate().skip(DOWNLOAD_BLOCK_COUNT - 1);
                let last = candidates.find(|(_, stored)| stored.head.is_some());
                return blocks[..last.map_or(blocks.len(), |(index, _)| index + 1)].to_vec();
            }
        }
        Vec::new()
    }
}
