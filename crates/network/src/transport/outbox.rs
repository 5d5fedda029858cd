//! Queues a group of outgoing frames.

use std::sync::Arc;

use bytes::Bytes;
use kiravale_types::{MemberId, ValidatorIndex, ValidatorSet};

use super::directory::LinkTable;
use super::{Channel, Priority, check_frame_size};

/// Queues frames and wakes their writers when it is dropped, so that the frames for one connection
/// share a TLS record and a system call. It uses the membership of the time of its creation.
pub struct Outbox {
    table: Arc<LinkTable>,
    /// The writers that must be woken, in the order of their first frames, and as a set by channel.
    pending_links: Vec<(ValidatorIndex, Channel)>,
    pending_peers: [ValidatorSet; Channel::ALL.len()],
}

impl Outbox {
    pub(super) fn new(table: Arc<LinkTable>) -> Self {
        Self { table, pending_links: Vec::new(), pending_peers: Default::default() }
    }

    /// Queues `frame` for `peer`.
    pub fn send(&mut self, peer: MemberId, channel: Channel, frame: Bytes) {
        self.send_with_priority(peer, channel, frame, Priority::NORMAL);
    }

    /// Queues `frame` for `peer`. `priority` ranks it among the frames of `channel` to all peers.
    pub fn send_with_priority(
        &mut self,
        peer: MemberId,
        channel: Channel,
        frame: Bytes,
        priority: Priority,
    ) {
        if let Some(index) = self.table.committee.find_member_index(peer) {
            self.queue_frame(index, channel, frame, priority);
        }
    }

    /// Like [`Outbox::send_with_priority`], but the link to `peer` holds at most one clone of `frame`.
    pub fn send_deduplicated(
        &mut self,
        peer: MemberId,
        channel: Channel,
        frame: Bytes,
        priority: Priority,
    ) {
        let link = self.table.find_member_link(peer);
        if !link.is_some_and(|link| link.get_queue(channel).deduplicate_frame(&frame, priority)) {
            self.send_with_priority(peer, channel, frame, priority);
        }
    }

    /// Queues `frame` for every other validator of the current set.
    pub fn broadcast(&mut self, channel: Channel, frame: Bytes) {
        for index in self.table.committee.iter_validators() {
            self.queue_frame(index, channel, frame.clone(), Priority::NORMAL);
        }
    }

    fn queue_frame(
        &mut self,
        index: ValidatorIndex,
        channel: Channel,
        frame: Bytes,
        priority: Priority,
    ) {
        let Some(link) = self.table.find_current_link(index) else { return };
        if let Err(error) = check_frame_size(channel, &frame) {
            tracing::error!(peer = %link.get_member(), ?channel, %error, "dropped an outgoing frame");
        } else if link.get_queue(channel).push(frame, priority)
            && self.pending_peers[channel as usize].insert(index)
        {
            self.pending_links.push((index, channel));
        }
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        self.pending_links.sort_by_key(|&(_, channel)| channel as usize);
        for &(index, channel) in &self.pending_links {
            if let Some(link) = self.table.find_current_link(index) {
                link.get_queue(channel).wake_writer();
            }
        }
    }
}
