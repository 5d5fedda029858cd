//! L3, L4: collects this validator's announcements, and sends them with its votes if it can.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kiravale_types::{BatchId, ValidatorIndex};

use crate::environment::Environment;
use crate::{Announcement, Message, Recipient};

const MAX_ANNOUNCEMENTS_PER_MESSAGE: usize = 4096;

#[derive(Default)]
pub(super) struct Announcer {
    /// For every peer. The value is [`Announcement::is_verified`].
    broadcasts: BTreeMap<BatchId, bool>,
    /// Held batches to announce to the sequencer alone.
    receipts: BTreeSet<BatchId>,
    announce_at: Duration,
}

impl Announcer {
    pub fn add_broadcast(&mut self, id: BatchId, is_verified: bool) {
        self.receipts.remove(&id);
        *self.broadcasts.entry(id).or_default() |= is_verified;
    }

    pub fn add_receipt(&mut self, id: BatchId) {
        self.receipts.insert(id);
    }

    /// Sends at once if `is_broadcasting`, because the announcements then share a packet with a vote.
    pub fn flush(
        &mut self,
        env: &mut Environment,
        sequencer: Option<ValidatorIndex>,
        is_broadcasting: bool,
    ) {
        if self.count_items() == 0 || !(is_broadcasting || env.is_due(self.announce_at)) {
            return;
        }
        // Votes come once per interval, and the margin lets the next one carry the announcements.
        self.announce_at = env.get_time() + env.peers.get_pacing_interval() * 5 / 4;
        let receipts = std::mem::take(&mut self.receipts).into_iter().map(|id| (id, false));
        if let Some(sequencer) = sequencer {
            send_announcements(env, Recipient::One(sequencer), receipts);
        }
        send_announcements(env, Recipient::All, std::mem::take(&mut self.broadcasts));
    }

    pub fn count_items(&self) -> usize {
        self.broadcasts.len() + self.receipts.len()
    }
}

/// Each of `entries` is a batch and its [`Announcement::is_verified`].
pub(super) fn send_announcements(
    env: &mut Environment,
    recipient: Recipient,
    entries: impl IntoIterator<Item = (BatchId, bool)>,
) {
    let announcements: Vec<_> =
        entries.into_iter().map(|(id, is_verified)| Announcement { id, is_verified }).collect();
    for chunk in announcements.chunks(MAX_ANNOUNCEMENTS_PER_MESSAGE) {
        env.send(recipient, Message::Announcements(chunk.to_vec()));
    }
}
