//! Damage to stored ledgers (T3), and the challenges of the ranges that cores require (T4).

use kiravale_consensus::Event;
use kiravale_types::{PositionRange, ValidatorIndex};

use super::Cluster;
use crate::NodeId;
use crate::node::Node;

impl Cluster {
    /// Damages `range` in the ledger of `node`, whose scrubber finds that at once.
    pub fn report_damage(&mut self, node: NodeId, range: PositionRange) {
        self.set_ledger_damaged(node, true);
        self.push_event(node, Event::DamageFound(range));
    }

    /// Repairs the ledger of `node`, if it is damaged.
    pub fn repair_ledger(&mut self, node: NodeId) {
        if self.nodes[node].disk.is_ledger_damaged {
            self.set_ledger_damaged(node, false);
            self.push_event(node, Event::DamageRepaired);
        }
    }

    /// Sets whether `node` answers challenges with wrong bytes.
    pub fn set_serving_false_history(&mut self, node: NodeId, is_serving: bool) {
        self.record_fault(|| format!("n{node} is_serving_false_history={is_serving}"));
        self.nodes[node].is_serving_false_history = is_serving;
    }

    /// Returns whether the ledger of `node` convicts every offender that its process has seen.
    pub fn are_seen_offenders_convicted(&self, node: NodeId) -> bool {
        self.nodes[node].are_seen_offenders_convicted()
    }

    /// Each node challenges each reachable peer with the next range that its core requires.
    pub(super) fn run_challenges(&mut self) {
        for node in self.iter_nodes() {
            let Some(status) = self.get_status(node) else { continue };
            let set = self.nodes[node].get_membership().expect("the node is running").set.clone();
            for (index, peer_status) in (0..).map(ValidatorIndex).zip(&status.peers) {
                let is_server = |server: &Node| server.index == set.get_member(index);
                let peer = self.nodes.iter().position(is_server).expect("each member has a node");
                let (server, network) = (&self.nodes[peer], &self.world.network);
                if let Some(range) = peer_status.required_range
                    && server.is_responsive()
                    && network.is_open(node, peer)
                    && network.is_open(peer, node)
                {
                    let is_passed =
                        !server.disk.is_ledger_damaged && !server.is_serving_false_history;
                    let peer = set.find_key(server.index).expect("`server` is in `set`");
                    self.push_event(node, Event::ChallengeFinished { peer, range, is_passed });
                }
            }
        }
    }
}
