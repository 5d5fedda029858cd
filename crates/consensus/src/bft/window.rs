//! C9: limits the bytes that a leader has proposed and no majority has attested.
//!
//! A failure leaves a backlog. In one block, it would commit only once a majority had built all of it.

use std::collections::VecDeque;

use kiravale_types::View;

use crate::dissemination::Environment;
use crate::policy::MAX_BLOCK_DURATION;

/// The first window after a failure, in blocks of the largest size.
const INITIAL_BLOCK_COUNT: usize = 2;
/// The window grows by this multiple of the attested bytes.
const GROWTH_FACTOR: usize = 2;

pub(super) struct ProposalWindow {
    /// What attestations have added. It is unlimited in a term that follows no failure.
    growth_bytes: usize,
    /// The views of the own blocks that are not notarized, and the bytes of their batches.
    unattested: VecDeque<(View, usize)>,
}

impl ProposalWindow {
    pub fn new(follows_failure: bool) -> Self {
        let growth_bytes = if follows_failure { 0 } else { usize::MAX };
        Self { growth_bytes, unattested: VecDeque::new() }
    }

    /// Returns the most bytes for the next block. It may exceed them by one batch, unless they are 0.
    pub fn compute_block_limit(&self, env: &Environment) -> usize {
        let rate = env.grants.capacity.get_rate() as f64;
        let block_bytes = (rate * MAX_BLOCK_DURATION.as_secs_f64()) as usize;
        let unattested_bytes = self.unattested.iter().map(|&(_, byte_count)| byte_count).sum();
        let window_bytes = self.growth_bytes.saturating_add(INITIAL_BLOCK_COUNT * block_bytes);
        window_bytes.saturating_sub(unattested_bytes).min(block_bytes)
    }

    pub fn record_block(&mut self, view: View, byte_count: usize) {
        self.unattested.push_back((view, byte_count));
    }

    pub fn record_notarization(&mut self, view: View) {
        while let Some((_, byte_count)) = self.unattested.pop_front_if(|block| block.0 <= view) {
            self.growth_bytes = self.growth_bytes.saturating_add(GROWTH_FACTOR * byte_count);
        }
    }
}
