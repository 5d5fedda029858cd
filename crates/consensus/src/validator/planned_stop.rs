//! A4: a stop that costs the peers no timeout.
//!
//! - The driver requests it: admit no request, and start no BFT proposal as the leader.
//! - The last own proposal has left: name a successor in every heartbeat.
//! - A heartbeat names a successor: complain in optimistic mode, and in BFT mode follow the successor
//!   wherever the sender would lead.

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

    /// Names the healthy peer that is nearest to this validator and to a quorum, if this one is about to
    /// stop or is behind (D5).
    pub(super) fn poll_successor(&mut self) {
        let Context { env, chain, voter, .. } = &mut self.context;
        if !env.is_stopping && !env.peers.is_behind(env.config.own_index) {
            return env.peers.set_own_successor(None);
        }
        if voter.iter_unreleased().any(|(_, kind)| kind == VoteKind::Propose) {
            return;
        }
        let (peers, own_index) = (&env.peers, env.config.own_index);
        let excluded = chain
            .get_committed()
            .get_flagged()
            .union(chain.get_committed().registry.get_suspended());
        let is_eligible = |&peer: &_| {
            peer != own_index
                && !excluded.contains(peer)
                && peers.get_healthy().contains(peer)
                && !peers.is_leaving(peer)
        };
        let is_first = env.is_stopping && self.stop_announced_at.is_none();
        if !is_first && peers.get_successor(own_index).as_ref().is_some_and(is_eligible) {
            return;
        }
        let successor =
            peers.get_healthy().iter().filter(|&peer| peer != own_index).min_by_key(|&peer| {
                let quorum_us =
                    peers.get_heartbeat(peer).map_or(u32::MAX, |it| it.quorum_round_trip_us);
                (
                    !is_eligible(&peer),
                    peers.get_round_trip(peer).as_micros() + u128::from(quorum_us),
                )
            });
        if is_first || successor.as_ref().is_some_and(is_eligible) {
            env.peers.set_own_successor(successor);
            self.stop_announced_at = self.stop_announced_at.or(is_first.then_some(env.get_time()));
            self.heartbeat_timers.send_reports_now();
        }
    }
}
