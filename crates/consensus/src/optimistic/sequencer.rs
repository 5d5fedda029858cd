//! O1: the sequencer streams proposals without waiting for votes.

use std::time::Duration;

use kiravale_types::{BlockInputs, Digest, Epoch, Height, VoteKind};

use crate::BuildId;
use crate::instance::Context;
use crate::readiness::NotReady;

#[derive(Default)]
pub(super) struct Sequencer {
    build: Option<BuildId>,
    propose_at: Duration,
}

impl Sequencer {
    /// `tip` is the last proposed block, or the committed head.
    pub fn poll(
        &mut self,
        context: &mut Context,
        epoch: Epoch,
        (mut height, mut tip): (Height, Digest),
    ) {
        let Context { env, lanes, chain, voter, .. } = context;
        if let Some(id) = self.build {
            match chain.tree.get_own_block(id) {
                Err(NotReady::Pending) => return,
                Ok(block) if block.header.parent == tip => {
                    (height, tip) = (block.header.height, block.header.compute_hash());
                    if let Some(built) = chain.tree.get_state(&tip) {
                        voter.sequence_block(env, block, built);
                    }
                }
                _ => {}
            }
            self.build = None;
        }
        let is_window_open =
            height.0 - chain.get_height().0 < env.config.parameters.proposal_window;
        if !is_window_open
            || !voter.can_cast(VoteKind::Accept, epoch, height.next().0)
            || !env.is_due(self.propose_at)
        {
            return;
        }
        let Ok(parent) = chain.tree.resolve_block(env, lanes, tip, env.peers.get_alive(), true)
        else {
            return;
        };
        let tips = lanes.select_received_tips(env, &parent);
        if !tips.is_empty() {
            let timestamp = env.choose_timestamp(parent.header.timestamp);
            let inputs = BlockInputs { tips, ..BlockInputs::default() };
            self.build =
                chain.tree.start_own_build(env, lanes, &parent, (epoch, timestamp), inputs);
            self.propose_at = env.get_time() + env.timing.block_interval;
        }
    }
}
