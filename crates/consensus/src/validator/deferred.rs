//! Messages of epochs that this validator has not entered yet.

use std::collections::BTreeMap;

use kiravale_types::{Epoch, ValidatorIndex};

use crate::Message;

/// Peers enter an epoch less than a round trip apart. What exceeds this limit is resent later.
const MAX_BYTES_PER_PEER: usize = 1 << 20;

pub(super) struct DeferredMessages {
    own_index: ValidatorIndex,
    messages: BTreeMap<Epoch, Vec<(ValidatorIndex, Message)>>,
    byte_counts: BTreeMap<ValidatorIndex, usize>,
}

impl DeferredMessages {
    pub fn new(own_index: ValidatorIndex) -> Self {
        Self { own_index, messages: BTreeMap::new(), byte_counts: BTreeMap::new() }
    }

    /// Messages from this validator's own log are never dropped.
    pub fn insert(&mut self, epoch: Epoch, from: ValidatorIndex, message: Message) {
        let byte_count = self.byte_counts.entry(from).or_default();
        if from == self.own_index || *byte_count < MAX_BYTES_PER_PEER {
            *byte_count += message.compute_size();
            self.messages.entry(epoch).or_default().push((from, message));
        }
    }

    pub fn count_items(&self) -> usize {
        self.messages.values().map(Vec::len).sum()
    }

    pub fn has_own_messages(&self) -> bool {
        self.byte_counts.get(&self.own_index).is_some_and(|&byte_count| byte_count > 0)
    }

    /// Returns the messages of `epoch` in order of arrival, and drops those of earlier epochs.
    pub fn take_epoch(&mut self, epoch: Epoch) -> Vec<(ValidatorIndex, Message)> {
        let later = self.messages.split_off(&epoch.next());
        let mut removed = std::mem::replace(&mut self.messages, later);
        for (from, message) in removed.values().flatten() {
            *self.byte_counts.entry(*from).or_default() -= message.compute_size();
        }
        removed.remove(&epoch).unwrap_or_default()
    }
}
