//! T5: a linearizable read that starts now must return every certifiable block.

use kiravale_consensus::Phase;
use kiravale_types::{Header, ValidatorSet};

use super::Cluster;
use crate::Violation;
use crate::node::Node;

impl Cluster {
    /// Checks, once per certifiable block, that no quorum would answer a read without it. Faulty
    /// validators are assumed to do so. Only the first validator set is checked.
    pub(super) fn check_linearizable_read(&mut self) -> Result<(), Violation> {
        let height = self.get_certifiable_head().height;
        if std::mem::replace(&mut self.read_height, height) == height {
            return Ok(());
        }
        let (committee, invariants) = (&self.world.consortium.committee, &self.world.invariants);
        if invariants.sets.len() > 1 || invariants.faulty.len() > committee.get_fault_limit() {
            return Ok(());
        }
        let genesis_hash = Header::new_genesis(committee).compute_hash();
        let is_answer_stale = |node: &&Node| {
            let head = node.disk.get_blocks().last().and_then(|stored| stored.head.as_deref());
            head.is_none_or(|head| head.header.height < height)
                && node.get_status().is_some_and(|status| {
                    status.phase == Phase::Voting
                        && status.read_barrier.is_covered_by(head, &genesis_hash)
                })
        };
        let stale: ValidatorSet =
            self.nodes.iter().filter(is_answer_stale).map(|node| node.index).collect();
        if stale.union(invariants.faulty).len() >= committee.get_quorum() {
            return Err(Violation::StaleRead(height));
        }
        Ok(())
    }
}
