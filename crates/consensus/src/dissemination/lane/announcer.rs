//! L3, L4: collects this validator's announcements, and sends them with its votes if it can.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kiravale_types::{BatchId, ValidatorSet};

use crate::dissemination::Environment;
use crate::reindexing::IndexMap;
use crate::{Announcement, FlowReport, Message, Recipient};

const MAX_ANNOUNCEMENTS_PER_MESSAGE: usize = 4096;

#[derive(Default)]
pub(super) struct Announcer {
    /// Held batches to announce to every peer.
    broadcasts: BTreeSet<BatchId>,
    /// Held batches to announce to the proposers, and to the peers that fetch their lane.
    receipts: BTreeSet<BatchId>,
    /// Verified batches, for the peers that need statements.
    statements: BTreeSet<BatchId>,
    announce_at: Duration,
}

impl Announcer {
    pub fn add_broadcast(&mut self, id: BatchId) {
        self.broadcasts.insert(id);
    }

    pub fn add_receipt(&mut self, id: BatchId) {
        self.receipts.insert(id);
    }

    pub fn add_statement(&mut self, id: BatchId) {
        self.statements.insert(id);
    }

    /// Sends at once if `is_broadcasting`, because the announcements then share a packet with a vote.
    pub fn flush(&mut self, env: &mut Environment, proposers: ValidatorSet, is_broadcasting: bool) {
        if self.count_items() == 0 || !(is_broadcasting || env.is_due(self.announce_at)) {
            return;
        }
        // Votes come once per interval, and the margin lets the next one carry the announcements.
        let announce_at = env.get_time() + env.timing.pacing_interval * 5 / 4;
        let Self { broadcasts, receipts, statements, .. } =
            std::mem::replace(self, Self { announce_at, ..Self::default() });
        // By the lanes whose receipts the peer gets, and whether it needs statements.
        let mut entry_lists = BTreeMap::new();
        let all_lanes: ValidatorSet = env.get_committee().iter_validators().collect();
        for peer in env.get_committee().iter_validators() {
            let FlowReport { fetched_lanes, needs_statements, .. } =
                env.peers.get_flow_report(peer).copied().unwrap_or_default();
            let lanes = if proposers.contains(peer) { all_lanes } else { fetched_lanes };
            let entries = entry_lists.entry((lanes, needs_statements)).or_insert_with(|| {
                let held =
                    broadcasts.iter().chain(receipts.iter().filter(|id| lanes.contains(id.owner)));
                let verified = statements.iter().filter(|_| needs_statements);
                let entries = held.map(|&id| (id, false)).chain(verified.map(|&id| (id, true)));
                Vec::from_iter(BTreeMap::from_iter(entries))
            });
            send_announcements(env, Recipient::One(peer), entries.iter().copied());
        }
    }

    pub fn count_items(&self) -> usize {
        self.broadcasts.len() + self.receipts.len() + self.statements.len()
    }

    pub fn reindex(&mut self, indexes: &IndexMap) {
        for ids in [&mut self.broadcasts, &mut self.receipts, &mut self.statements] {
            *ids = ids.iter().filter_map(|&id| indexes.map_batch_id(id)).collect();
        }
    }
}

/// Each of `entries` is a batch and its [`Announcement::is_verified`].
pub(super) fn send_announcements(
    env: &mut Environment,
    recipient: Recipient,
    entries: impl IntoIterator<Item = (BatchId, bool)>,
) {
    // D5.
    if env.peers.is_far_behind(env.config.own_index)
        || matches!(recipient, Recipient::One(peer) if env.peers.is_far_behind(peer))
    {
        return;
    }
    let announcements: Vec<_> =
        entries.into_iter().map(|(id, is_verified)| Announcement { id, is_verified }).collect();
    for chunk in announcements.chunks(MAX_ANNOUNCEMENTS_PER_MESSAGE) {
        env.send(recipient, Message::Announcements(chunk.to_vec()));
    }
}
