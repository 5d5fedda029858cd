//! D3: a power loss removes the ledger's unsynced blocks. They commit again before clients are served.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{CertifiedHead, ReadBarrier, ValidatorIndex};

use crate::dissemination::lane::OwnLane;
use crate::instance::Context;
use crate::policy::EMPTY_BATCH_INTERVAL;

pub(crate) struct ReplayProgress {
    /// The highest certified block of the vote log, until it has committed.
    head: Option<Arc<CertifiedHead>>,
    /// The last logged vote that can have committed a block (T5), until the head covers it. That
    /// block's certificate may have been unsynced, and only the resent votes then restore it.
    barrier: Option<ReadBarrier>,
    /// The same of each peer that has answered, until the head covers q - 1 of them. This validator
    /// may not have voted for that block, and f false barriers cannot prevent the start.
    peer_barriers: Option<BTreeMap<ValidatorIndex, ReadBarrier>>,
    /// When the validator began to vote with an incomplete replay.
    voting_since: Option<Duration>,
}

impl ReplayProgress {
    pub fn new(Context { chain, voter, .. }: &Context) -> Self {
        let barrier = Some(voter.get_read_barrier(chain.get_height()));
        Self {
            head: chain.find_pending_head(),
            barrier,
            peer_barriers: Some(BTreeMap::new()),
            voting_since: None,
        }
    }

    /// Returns the logged head that the ledger has not reached yet.
    pub fn get_head(&self) -> Option<&Arc<CertifiedHead>> {
        self.head.as_ref()
    }

    pub fn record_answer(&mut self, peer: ValidatorIndex, barrier: ReadBarrier) {
        if let Some(barriers) = &mut self.peer_barriers {
            barriers.entry(peer).or_insert(barrier);
        }
    }

    /// Returns whether the ledger has every block that committed before the start.
    pub fn is_complete(&self) -> bool {
        self.barrier.is_none() && self.peer_barriers.is_none()
    }

    pub fn poll(&mut self, Context { env, chain, voter, .. }: &mut Context, lane: &mut OwnLane) {
        self.head.take_if(|head| head.header.height <= chain.get_height());
        let (head, hash) = (chain.get_head().map(Arc::as_ref), &chain.get_committed().head);
        self.barrier.take_if(|barrier| barrier.is_covered_by(head, hash));
        self.peer_barriers.take_if(|barriers| {
            let covered = barriers.values().filter(|barrier| barrier.is_covered_by(head, hash));
            covered.count() + 1 >= env.get_committee().get_quorum()
        });
        // The voted block may never commit, and an idle ledger would get no later certificate.
        if !self.is_complete()
            && voter.is_enabled()
            && env.is_due(*self.voting_since.get_or_insert(env.get_time()) + EMPTY_BATCH_INTERVAL)
        {
            lane.request_empty_batch();
        }
    }

    /// G4: the seal covers every barrier of the old set. A start that has not passed D3 needs new answers.
    pub fn enter_next_set(&mut self, has_passed_check: bool) {
        (self.head, self.barrier) = (None, None);
        self.peer_barriers = (!has_passed_check).then(BTreeMap::new);
    }
}
