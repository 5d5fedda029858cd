//! D3: a power loss removes the ledger's unsynced blocks. They commit again before clients are served.

use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{CertifiedHead, ReadBarrier};

use crate::instance::Context;
use crate::lane::OwnLane;
use crate::policy::EMPTY_BATCH_INTERVAL;

pub(crate) struct ReplayProgress {
    /// The highest certified block of the vote log, until it has committed.
    head: Option<Arc<CertifiedHead>>,
    /// The last logged vote that can have committed a block (T5), until the head covers it. That
    /// block's certificate may have been unsynced, and only the resent votes then restore it.
    barrier: Option<ReadBarrier>,
    /// When the validator began to vote with `barrier` uncovered.
    voting_since: Option<Duration>,
}

impl ReplayProgress {
    pub fn new(Context { chain, voter, .. }: &Context) -> Self {
        let barrier = Some(voter.get_read_barrier(chain.get_height()));
        Self { head: chain.find_pending_head(), barrier, voting_since: None }
    }

    /// Returns the logged head that the ledger has not reached yet.
    pub fn get_head(&self) -> Option<&Arc<CertifiedHead>> {
        self.head.as_ref()
    }

    /// Returns whether the ledger has every block that committed with a logged vote.
    pub fn is_complete(&self) -> bool {
        self.barrier.is_none()
    }

    pub fn poll(&mut self, Context { env, chain, voter, .. }: &mut Context, lane: &mut OwnLane) {
        self.head.take_if(|head| head.header.height <= chain.get_height());
        let (head, hash) = (chain.get_head().map(Arc::as_ref), &chain.get_committed().head);
        self.barrier.take_if(|barrier| barrier.is_covered_by(head, hash));
        // The voted block may never commit, and an idle ledger would get no later certificate.
        if self.barrier.is_some()
            && voter.is_enabled()
            && env.is_due(*self.voting_since.get_or_insert(env.get_time()) + EMPTY_BATCH_INTERVAL)
        {
            lane.request_empty_batch();
        }
    }
}
