//! L3, L4: collects this validator's announcements, and sends them with its votes if it can.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kiravale_types::{BatchId, ValidatorIndex, ValidatorSet};

use super::announcement_budget::{AnnouncementBudget, Priority};
use super::slots::Lane;
use crate::dissemination::Environment;
use crate::reindexing::IndexMap;
use crate::{Announcement, Config, FlowReport, Message, Recipient};

const MAX_ANNOUNCEMENTS_PER_MESSAGE: usize = 4096;

pub(super) struct Announcer {
    /// Held batches to announce to every peer.
    broadcasts: BTreeSet<BatchId>,
    /// Held batches to announce to the proposers, and to the peers that fetch their lane.
    receipts: BTreeSet<BatchId>,
    /// Verified batches, for the peers that need statements.
    statements: BTreeSet<BatchId>,
    announce_at: Duration,
    pub budget: AnnouncementBudget,
}

impl Announcer {
    pub fn new(config: &Config) -> Self {
        Self {
            broadcasts: BTreeSet::new(),
            receipts: BTreeSet::new(),
            statements: BTreeSet::new(),
            announce_at: Duration::ZERO,
            budget: AnnouncementBudget::new(config),
        }
    }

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
    pub fn flush(
        &mut self,
        env: &mut Environment,
        lanes: &mut [Lane],
        (leader, proposers): (Option<ValidatorIndex>, ValidatorSet),
        is_broadcasting: bool,
    ) {
        if self.count_items() == 0 || !(is_broadcasting || env.is_due(self.announce_at)) {
            return;
        }
        // Votes come once per interval, and the margin lets the next one carry the announcements.
        self.announce_at = env.get_time() + env.timing.pacing_interval * 5 / 4;
        let [broadcasts, receipts, statements] =
            [&mut self.broadcasts, &mut self.receipts, &mut self.statements].map(std::mem::take);
        // By the lanes whose receipts the peer gets, and whether it gets broadcasts and statements.
        let mut entry_lists = BTreeMap::new();
        let all_lanes: ValidatorSet = env.get_committee().iter_validators().collect();
        let mut recipients = ValidatorSet::default();
        for peer in env.get_committee().iter_validators() {
            let FlowReport { fetched_lanes, needs_statements, .. } =
                env.peers.get_flow_report(peer).copied().unwrap_or_default();
            let count =
                broadcasts.len() + if proposers.contains(peer) { receipts.len() } else { 0 };
            // What the leader and the next one get does not grow with n.
            let is_leader =
                leader == Some(peer) || proposers.contains(peer) && proposers.len() <= 2;
            let is_recipient =
                is_leader || self.budget.try_take_tokens(env, peer, Priority::Early, count);
            if is_recipient {
                recipients.insert(peer);
            }
            let lanes =
                if is_recipient && proposers.contains(peer) { all_lanes } else { fetched_lanes };
            let key = (lanes, is_recipient, needs_statements);
            let entries = entry_lists.entry(key).or_insert_with(|| {
                let held = (broadcasts.iter().filter(|_| is_recipient))
                    .chain(receipts.iter().filter(|id| lanes.contains(id.owner)));
                let verified = statements.iter().filter(|_| needs_statements);
                let entries = held.map(|&id| (id, false)).chain(verified.map(|&id| (id, true)));
                Vec::from_iter(BTreeMap::from_iter(entries))
            });
            send_announcements(env, Recipient::One(peer), entries.iter().copied());
        }
        for (ids, peers) in
            [(broadcasts, recipients), (receipts, recipients.intersection(proposers))]
        {
            for id in ids {
                if let Some(slot) = lanes[id.owner.as_usize()].slots.get_mut(&id) {
                    slot.informed_peers = slot.informed_peers.union(peers);
                }
            }
        }
    }

    pub fn count_items(&self) -> usize {
        self.broadcasts.len() + self.receipts.len() + self.statements.len()
    }

    pub fn reindex(&mut self, config: &Config, indexes: &IndexMap) {
        self.budget = AnnouncementBudget::new(config);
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
