//! F7: how much later than on its direct link a batch may reach a validator without delaying a commit.
//!
//! A voter needs a batch only when the proposal arrives, which travels through the leader. A voter near
//! the leader can wait longer still, because every quorum also waits for more distant ones.

use std::time::Duration;

use kiravale_types::ValidatorIndex;

use crate::Config;
use crate::dissemination::peers::{Peers, select_lowest};
use crate::policy::{MAX_SLACK, MAX_VOTE_SLACK};

pub(crate) struct Slack {
    pub leader: ValidatorIndex,
    /// By voter, how long after a batch has reached the leader that voter needs it.
    needed_after: Vec<Duration>,
}

impl Slack {
    pub fn new(Config { committee, .. }: &Config, peers: &Peers, leader: ValidatorIndex) -> Self {
        let mut vote_slacks = vec![MAX_VOTE_SLACK; committee.get_size()];
        vote_slacks[leader.as_usize()] = Duration::ZERO;
        let proposal_delays: Vec<_> =
            committee.iter_validators().map(|voter| peers.get_link_delay(leader, voter)).collect();
        for collector in peers.get_alive().iter() {
            let get_arrival = |voter: ValidatorIndex| {
                (proposal_delays[voter.as_usize()] + peers.get_link_delay(voter, collector), voter)
            };
            let arrivals: Vec<_> = peers.get_alive().iter().map(get_arrival).collect();
            let last = select_lowest(arrivals.iter().copied(), committee.get_quorum());
            for (arrival, voter) in arrivals {
                let slack = last.map_or(Duration::ZERO, |(time, _)| time.saturating_sub(arrival));
                vote_slacks[voter.as_usize()] = vote_slacks[voter.as_usize()].min(slack);
            }
        }
        let needed_after =
            proposal_delays.iter().zip(vote_slacks).map(|(&delay, slack)| delay + slack);
        Self { leader, needed_after: needed_after.collect() }
    }

    /// Returns the slack of a batch of `owner` at `recipient`.
    pub fn get_slack(
        &self,
        peers: &Peers,
        owner: ValidatorIndex,
        recipient: ValidatorIndex,
    ) -> Duration {
        (peers.get_link_delay(owner, self.leader) + self.needed_after[recipient.as_usize()])
            .saturating_sub(peers.get_link_delay(owner, recipient))
            .min(MAX_SLACK)
    }

    /// Returns what is left of that slack on the route through `relay`.
    pub fn get_relayed_slack(
        &self,
        peers: &Peers,
        [owner, relay, recipient]: [ValidatorIndex; 3],
    ) -> Duration {
        self.get_slack(peers, owner, recipient)
            .saturating_sub(peers.get_detour([owner, relay, recipient]))
    }
}
