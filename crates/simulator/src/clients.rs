//! Clients that resend their uncertified requests, in order, to another validator on refusal,
//! disconnection or timeout (L6).

use std::time::Duration;

use kiravale_consensus::Event;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::stream::{StreamUpdate, Writers};
use kiravale_types::{Request, RequestContent, RequestId};
use rand::RngExt;

use crate::NodeId;
use crate::node::Node;
use crate::world::World;

/// The last client key signs the requests of scripts, which are not resent.
pub(crate) const CLIENT_KEY_COUNT: usize = 5;
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(50);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// A client issues no request while this many are uncertified.
const MAX_PENDING_COUNT: usize = 8;
/// The probability that a new request is accompanied by a second copy of an earlier one.
const DUPLICATE_PROBABILITY: f64 = 0.1;

pub(crate) struct Clients {
    /// New requests per second, of all clients together.
    pub(crate) request_rate: f64,
    clients: Vec<Client>,
    issued: Vec<Request>,
}

struct Client {
    node: NodeId,
    /// Whether each request names its predecessor in `after`.
    is_ordered: bool,
    last_id: Option<RequestId>,
    pending: Vec<Request>,
    retry_at: Duration,
}

impl Clients {
    pub(crate) fn new(world: &mut World) -> Self {
        let create_client = |index: usize| Client {
            node: world.scheduler.rng.random_range(0..world.settings.validator_count),
            is_ordered: index.is_multiple_of(2),
            last_id: None,
            pending: Vec::new(),
            retry_at: Duration::ZERO,
        };
        let clients = (0..CLIENT_KEY_COUNT - 1).map(create_client).collect();
        Self { request_rate: 0.0, clients, issued: Vec::new() }
    }

    pub(crate) fn get_pending_count(&self) -> usize {
        self.clients.iter().map(|client| client.pending.len()).sum()
    }

    /// Signs a new request with the key of `client_index`.
    pub(crate) fn issue_request(
        &mut self,
        client_index: usize,
        after: Option<RequestId>,
        world: &mut World,
    ) -> Request {
        let payload = vec![0; world.settings.payload_bytes];
        let content = TestConsortium::build_content(self.issued.len() as u128, &payload);
        let is_conditional = world.settings.has_streams
            && self.clients.get(client_index).is_some_and(|it| !it.is_ordered);
        let updates =
            if is_conditional { draw_updates(self.issued.len(), world) } else { Vec::new() };
        let request = world.consortium.sign_updates(
            client_index,
            &RequestContent { after, ..content },
            &updates,
        );
        world.invariants.entries.record_submission(request.get_key());
        self.issued.push(request.clone());
        request
    }

    pub(crate) fn poll(&mut self, nodes: &mut [Node], world: &mut World) {
        for client in &mut self.clients {
            client.poll(nodes, world);
        }
        world.refusing_nodes.clear();
        let mean_count = self.request_rate * POLL_INTERVAL.as_secs_f64();
        for _ in 0..(mean_count + world.scheduler.rng.random::<f64>()) as usize {
            self.submit_request(nodes, world);
        }
    }

    fn submit_request(&mut self, nodes: &mut [Node], world: &mut World) {
        let index = world.scheduler.rng.random_range(0..self.clients.len());
        let client = &self.clients[index];
        if client.pending.len() >= MAX_PENDING_COUNT {
            return;
        }
        let request =
            self.issue_request(index, client.last_id.filter(|_| client.is_ordered), world);
        let client = &mut self.clients[index];
        if client.pending.is_empty() {
            client.retry_at = world.scheduler.get_now() + REQUEST_TIMEOUT;
        }
        client.last_id = Some(request.get_key().request_id);
        client.pending.push(request.clone());
        nodes[client.node].push_event(Event::Requests(vec![request]), world);

        let rng = &mut world.scheduler.rng;
        if rng.random_bool(DUPLICATE_PROBABILITY) {
            let recent = &self.issued[self.issued.len().saturating_sub(4)..];
            let duplicate = recent[rng.random_range(0..recent.len())].clone();
            let node = rng.random_range(0..nodes.len());
            nodes[node].push_event(Event::Requests(vec![duplicate]), world);
        }
    }
}

/// Draws updates of the few streams that the requests around number `request_number` share.
fn draw_updates(request_number: usize, world: &mut World) -> Vec<StreamUpdate> {
    let rng = &mut world.scheduler.rng;
    let owners = [&[""][..], &["@member-1/"], &["", "@member-1/"]][rng.random_range(0..3)];
    let members = Writers::from_names(["member-3", "member-1"]);
    let writers = [None, Some(Writers::Anyone), Some(Writers::Nobody), Some(members)];
    let draw_update = |owner| StreamUpdate {
        name: format!("{owner}{}", request_number / 8),
        expected_version: [None, None, Some(0), Some(1)][rng.random_range(0..4)],
        may_create: !request_number.is_multiple_of(3),
        writers: writers[rng.random_range(0..writers.len())].clone(),
    };
    owners.iter().map(draw_update).collect()
}

impl Client {
    fn poll(&mut self, nodes: &mut [Node], world: &mut World) {
        let node = &nodes[self.node];
        if node.is_responsive() {
            // The keys of a removed member are revoked.
            let registry = &node.get_chain_state().expect("the node is running").registry;
            self.pending.retain(|request| {
                node.find_position(&request.get_key()).is_none()
                    && registry.get_role(&request.get_client()).is_some()
            });
        }
        let now = world.scheduler.get_now();
        let must_retry =
            now >= self.retry_at || !node.is_running() || world.refusing_nodes.contains(&self.node);
        if must_retry && !self.pending.is_empty() {
            self.node = (self.node + 1) % nodes.len();
            self.retry_at = now + REQUEST_TIMEOUT;
            nodes[self.node].push_event(Event::Requests(self.pending.clone()), world);
        }
    }
}
