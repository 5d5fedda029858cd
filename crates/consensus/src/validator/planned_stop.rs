//! A4: a stop that costs the peers no timeout.
//!
//! - The driver requests it: admit no request, and start no BFT proposal as the leader.
//! - The last own proposal has left: announce the stop in every heartbeat.
//! - A heartbeat announces a stop: complain in optimistic mode, and in BFT mode give up the sender's terms.

use kiravale_types::{Mode, VoteKind};

use super::Validator;
use crate::instance::Context;

impl Validator {
    /// Returns whether the process can end after [`crate::Event::StopRequested`]: its lane has
    /// committed and no peer waits for it, or it has no part in commits anyway.
    pub fn is_ready_to_stop(&self) -> bool {
        let Context { env, chain, .. } = &self.context;
        let (committed, own_lane) = (chain.get_committed(), &self.uplink.own_lane);
        let is_inactive = own_lane.get_incarnation().is_none() || !env.peers.has_quorum();
        let is_handed_over =
            committed.mode == Mode::Bft || committed.get_exempt().contains(env.config.own_index);
        // Owners use this validator as a relay until the announcement has reached them.
        let round_trip =
            env.peers.get_healthy().iter().map(|it| env.peers.get_round_trip(it)).max();
        let is_announced = self
            .stop_announced_at
            .is_some_and(|time| time + round_trip.unwrap_or_default() <= env.get_time());
        env.is_stopping && (is_inactive || (own_lane.is_empty() && is_handed_over && is_announced))
    }

    pub(super) fn announce_stop(&mut self) {
        let Context { env, voter, .. } = &mut self.context;
        let is_proposing = voter.iter_unreleased().any(|(_, kind)| kind == VoteKind::Propose);
        if env.is_stopping && !env.peers.is_stopping(env.config.own_index) && !is_proposing {
            env.peers.set_own_stop();
            self.stop_announced_at.get_or_insert(env.get_time());
            self.heartbeat_timers.send_reports_now();
        }
    }
}
