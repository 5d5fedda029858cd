//! Control over single packets and over a Byzantine key, for scripted executions.

use std::rc::Rc;
use std::sync::Arc;

use kiravale_consensus::Event;
use kiravale_types::{Block, BlockDraft, Timestamp};

use super::Cluster;
use crate::{NodeId, Packet, Payload, Verdict};

impl Cluster {
    /// Lets `filter` decide about every packet that a node sends from now on.
    pub fn set_filter(&mut self, filter: impl FnMut(&Packet) -> Verdict + 'static) {
        self.world.network.filter = Some(Box::new(filter));
    }

    /// Removes the filter and reconnects every link. Held packets stay held.
    pub fn remove_filter(&mut self) {
        self.world.network.filter = None;
        self.iter_nodes().for_each(|node| self.reconnect_node(node));
    }

    /// Returns the held packets in the order in which they were sent.
    pub fn get_held_packets(&self) -> &[Packet] {
        &self.world.network.held_packets
    }

    /// Passes the held packets for which `is_selected` holds to their links.
    pub fn release_packets(&mut self, mut is_selected: impl FnMut(&Packet) -> bool) {
        let network = &mut self.world.network;
        let packets: Vec<_> =
            network.held_packets.extract_if(.., |packet| is_selected(packet)).collect();
        for packet in packets {
            network.transmit(packet, &mut self.world.scheduler);
        }
    }

    /// Sends `payload` from `source`, past the filter, and marks `source` as faulty. The keys of
    /// [`Cluster::get_consortium`] sign the content.
    pub fn inject_payload(&mut self, source: NodeId, destinations: &[NodeId], payload: Payload) {
        self.mark_faulty(source);
        let (payload, set_number) = (Rc::new(payload), self.nodes[source].disk.set_number);
        for &destination in destinations {
            let packet = Packet {
                source,
                destination,
                set_number,
                route: Default::default(),
                payload: payload.clone(),
            };
            self.world.network.transmit(packet, &mut self.world.scheduler);
        }
    }

    /// Queues `event` for the next poll of `node`. Events that are queued together share a poll.
    pub fn push_event(&mut self, node: NodeId, event: Event) {
        self.nodes[node].push_event(event, &mut self.world);
    }

    /// Builds a block with the builder of `node`, whose validator does not learn of it.
    pub fn build_block(&mut self, node: NodeId, draft: &BlockDraft) -> Option<Arc<Block>> {
        let state = self.nodes[node].build_block(draft, &mut self.world)?;
        Some(Arc::new(Block { header: state.header, inputs: draft.inputs.clone() }))
    }

    /// Sets `pin_bft_mode` for the processes that start from now on.
    pub fn set_bft_mode_pinned(&mut self, is_pinned: bool) {
        self.world.settings.parameters.pin_bft_mode = is_pinned;
    }

    /// Reads the wall clock of `node`.
    pub fn read_wall_clock(&self, node: NodeId) -> Timestamp {
        self.nodes[node].read_wall_clock(&self.world)
    }
}
