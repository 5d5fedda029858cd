//! Which pending record each stream update of an unordered client must follow.

use std::collections::HashMap;

use kiravale_types::RequestId;
use kiravale_types::stream::StreamUpdate;

use super::ChainKey;

const MIN_PRUNING_LENGTH: usize = 1024;

/// The last update of each stream, by name. Some are no longer pending.
#[derive(Default)]
pub(super) struct StreamRoutes {
    routes: HashMap<String, (ChainMember, Option<u64>)>,
    chain_keys: HashMap<RequestId, ChainKey>,
    /// The length of `chain_keys` after the last pruning.
    pruned_length: usize,
}

/// A record and the chain that it has joined.
pub(super) type ChainMember = (ChainKey, RequestId);

impl StreamRoutes {
    /// Returns the last earlier record of each stream, and whether its update builds on that. One that expects
    /// no later version competes with it instead, and gets its own outcome afterwards.
    pub fn list_predecessors(&self, updates: &[StreamUpdate]) -> Vec<(ChainMember, bool)> {
        let find_predecessor = |update: &StreamUpdate| {
            let (member, previous) = self.routes.get(&update.name)?;
            let is_successor = update.expected_version.is_none_or(|it| it > previous.unwrap_or(0));
            Some((member.clone(), is_successor))
        };
        updates.iter().filter_map(find_predecessor).collect()
    }

    pub fn find_record(&self, request_id: RequestId) -> Option<ChainMember> {
        Some((self.chain_keys.get(&request_id)?.clone(), request_id))
    }

    pub fn insert_record(
        &mut self,
        member: ChainMember,
        updates: &[StreamUpdate],
        is_pending: impl Fn(&ChainMember) -> bool,
        is_needed: impl Fn(&ChainMember) -> bool,
    ) {
        if self.chain_keys.len() >= MIN_PRUNING_LENGTH.max(2 * self.pruned_length) {
            self.routes.retain(|_, (member, _)| is_needed(member));
            self.chain_keys.retain(|&request_id, key| is_needed(&(key.clone(), request_id)));
            self.pruned_length = self.chain_keys.len();
        }
        self.chain_keys.insert(member.1, member.0.clone());
        for update in updates {
            // Later updates keep building on the pending one, and not on its competitor.
            if let [(last, false)] = &self.list_predecessors(std::slice::from_ref(update))[..]
                && is_pending(last)
            {
                continue;
            }
            self.routes.insert(update.name.clone(), (member.clone(), update.expected_version));
        }
    }
}
