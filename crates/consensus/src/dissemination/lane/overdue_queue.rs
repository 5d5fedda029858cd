//! L4: the order in which a validator verifies the batches whose statements are late.

use std::collections::{BTreeMap, BTreeSet};

use kiravale_types::{BatchId, ValidatorIndex};

use crate::reindexing::IndexMap;

/// A self-clocked fair queue, whose virtual time counts signatures. In arrival order, a faulty owner's
/// backlog would delay the batches of every other lane, and with them the votes for honest proposals.
#[derive(Default)]
pub(super) struct OverdueQueue {
    /// Each batch with its virtual finish time.
    batches: BTreeSet<(u64, BatchId)>,
    /// By owner, the finish time of its last batch.
    finish_times: BTreeMap<ValidatorIndex, u64>,
    /// The finish time of the last batch that left the queue.
    virtual_time: u64,
}

impl OverdueQueue {
    pub fn push_batch(&mut self, id: BatchId, request_count: usize) {
        let finish_time = self.finish_times.entry(id.owner).or_default();
        // The owner's signature counts too, so empty batches advance the time.
        *finish_time = self.virtual_time.max(*finish_time) + 1 + request_count as u64;
        self.batches.insert((*finish_time, id));
    }

    pub fn pop_batch(&mut self) -> Option<BatchId> {
        let (finish_time, id) = self.batches.pop_first()?;
        self.virtual_time = finish_time;
        Some(id)
    }

    pub fn count_batches(&self) -> usize {
        self.batches.len()
    }

    /// G4: drops the batches of retired keys.
    pub fn reindex(&mut self, by_key: &IndexMap) {
        let map_batch = |&(time, id): &_| Some((time, by_key.map_batch_id(id)?));
        self.batches = self.batches.iter().filter_map(map_batch).collect();
        self.finish_times = self.batches.iter().map(|&(time, id)| (id.owner, time)).collect();
    }
}

#[cfg(test)]
mod tests {
    use kiravale_types::{Digest, Incarnation};

    use super::*;

    fn push_batches(queue: &mut OverdueQueue, owner: u16, batch_count: u64, request_count: usize) {
        let incarnation = Incarnation { rejoin_position: None, start_counter: 1 };
        let (owner, digest) = (ValidatorIndex(owner), Digest::ZERO);
        for sequence in 0..batch_count {
            queue.push_batch(BatchId { owner, incarnation, sequence, digest }, request_count);
        }
    }

    fn pop_slots(queue: &mut OverdueQueue) -> Vec<(u16, u64)> {
        std::iter::from_fn(|| queue.pop_batch()).map(|id| (id.owner.0, id.sequence)).collect()
    }

    #[test]
    fn small_batches_pass_the_backlog_of_another_lane() {
        let mut queue = OverdueQueue::default();
        push_batches(&mut queue, 0, 3, 1000);
        queue.pop_batch();
        push_batches(&mut queue, 1, 2, 1);
        assert_eq!(pop_slots(&mut queue), [(1, 0), (1, 1), (0, 1), (0, 2)]);
    }

    /// The idle lane gains no credit from the first batch, and its empty batches count.
    #[test]
    fn empty_batches_do_not_starve_another_lane() {
        let mut queue = OverdueQueue::default();
        push_batches(&mut queue, 0, 1, 1000);
        queue.pop_batch();
        push_batches(&mut queue, 1, 100, 0);
        push_batches(&mut queue, 0, 1, 10);
        assert_eq!(pop_slots(&mut queue).iter().position(|&(owner, _)| owner == 0), Some(10));
    }
}
