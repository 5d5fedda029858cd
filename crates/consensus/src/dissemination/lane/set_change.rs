//! G4: the lanes of continuing keys outlast a set change, and those of retired keys end with it.

use kiravale_types::{BatchId, Committee, Cut};

use super::Lanes;
use super::slots::Lane;
use crate::dissemination::Environment;
use crate::reindexing::IndexMap;

impl Lanes {
    /// `env` and `committed_cut` are those of the set after `previous`.
    pub fn enter_next_set(
        &mut self,
        env: &Environment,
        (previous, by_key): (&Committee, &IndexMap),
        committed_cut: Cut,
    ) {
        let is_stale = |id: &BatchId| by_key.map_batch_id(*id) != Some(*id);
        self.stale_jobs.extend(env.backlog.iter_verifications().filter(is_stale));
        self.overdue_jobs.retain(|id, _| !is_stale(id));
        let reindex_id =
            |id: &mut BatchId| by_key.map_batch_id(*id).map(|next| *id = next).is_some();
        self.arrivals.retain_mut(|(_, id)| reindex_id(id));
        self.overdue_batches.reindex(by_key);
        self.paced_batches.retain_mut(reindex_id);
        self.announcer.reindex(&env.config, by_key);
        by_key.move_values(&mut self.lanes, || Lane::new(&env.config));
        for owner in env.get_committee().iter_validators() {
            let ids = self.lanes[owner.as_usize()].enter_next_set(env, (previous, by_key), owner);
            ids.into_iter().for_each(|id| self.queue_overdue_batch(id));
        }
        for set in [&mut self.proposers, &mut self.active_voters, &mut self.late_lanes] {
            *set = by_key.map_set(*set);
        }
        self.leader = self.leader.and_then(|leader| by_key.map_index(leader));
        self.committed_cut = committed_cut;
    }

    /// Returns whether the finished verification of `id` is one whose result must be ignored.
    pub fn finish_stale_job(&mut self, id: &BatchId) -> bool {
        self.overdue_jobs.remove(id);
        let is_stale = self.stale_jobs.remove(id);
        if is_stale {
            self.queue_overdue_batch(*id);
        }
        is_stale
    }
}
