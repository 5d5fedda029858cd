//! O4: while all n validators answer in time, a block commits on its accept votes, and only its
//! collectors wait for those. Otherwise every vote goes to every validator at once.

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_types::{Block, Height, Signed, ValidatorIndex, ValidatorSet, Vote};

use crate::dissemination::Environment;
use crate::dissemination::peers::select_lowest;
use crate::policy::{PROCESSING_MARGIN, UNANIMITY_MARGIN, VOTE_BROADCAST_DURATION};
use crate::{Message, Recipient};

#[derive(Default)]
pub(super) struct VoteRouting {
    /// The uncommitted blocks for which n accept votes are expected.
    routes: BTreeMap<Height, VoteRoute>,
    /// When this validator last cast an accept vote.
    accepted_at: Duration,
}

struct VoteRoute {
    /// `None` stands for all validators.
    collectors: Option<ValidatorSet>,
    /// When the commit certificate is late.
    deadline: Duration,
    /// The own accept vote, once it has been sent to `collectors`.
    sent_vote: Option<Signed<Vote>>,
}

impl VoteRouting {
    pub fn insert_block(&mut self, env: &Environment, sequencer: ValidatorIndex, block: &Block) {
        if let Some(round_trip) = predict_unanimous_round_trip(env, sequencer) {
            let route = VoteRoute {
                collectors: find_collectors(env, sequencer, block),
                deadline: env.get_time()
                    + round_trip
                    + PROCESSING_MARGIN
                    + 3 * env.get_congestion(),
                sent_vote: None,
            };
            self.routes.insert(block.header.height, route);
        }
    }

    /// Returns the recipients of the own accept `vote`, or `None` for all validators.
    pub fn route_vote(&mut self, vote: &Signed<Vote>) -> Option<ValidatorSet> {
        let route = self.routes.get_mut(&Height(vote.body.round))?;
        route.collectors.inspect(|_| route.sent_vote = Some(*vote))
    }

    /// Returns whether every validator should receive n accept votes for the block at `height`.
    pub fn are_all_votes_expected(&self, height: Height) -> bool {
        self.routes.get(&height).is_some_and(|route| route.collectors.is_none())
    }

    pub fn record_accept(&mut self, env: &Environment) {
        self.accepted_at = env.get_time();
    }

    /// Returns whether to vote commit for the prepared block at `height`. In a stream of blocks that vote
    /// waits for the next accept vote, whose sync and packets it then shares.
    pub fn is_commit_vote_due(&self, env: &mut Environment, height: Height) -> bool {
        self.routes.get(&height).is_none_or(|route| {
            match route.collectors {
                // Any other validator has a quorum's votes only if their signers found the block late.
                Some(collectors) => !collectors.contains(env.config.own_index),
                None => {
                    self.accepted_at == env.get_time()
                        || env.is_due(self.accepted_at + env.timing.block_interval * 3 / 2)
                }
            }
        })
    }

    /// Forgets the blocks up to and including `committed_height`.
    pub fn prune_routes(&mut self, committed_height: Height) {
        self.routes.extract_if(..=committed_height, |_, _| true).for_each(drop);
    }

    /// If a block above `certified_height` is late, broadcasts the votes so far, and asks for all votes.
    pub fn poll(&mut self, env: &mut Environment, certified_height: Height) {
        let oldest = self.routes.range(certified_height.next()..).next();
        if oldest.is_some_and(|(_, route)| env.is_due(route.deadline)) {
            env.count_branch("unanimity_late");
            env.timing.needs_all_votes_until = env.get_time() + VOTE_BROADCAST_DURATION;
            for vote in std::mem::take(&mut self.routes).into_values().filter_map(|it| it.sent_vote)
            {
                env.send(Recipient::All, Message::Vote(vote));
            }
        }
    }
}

/// Returns the sequencer and the owners of the batches of `block`, whose clients wait for it. It returns
/// `None` if they are a quorum, because commit votes then gain time at little cost.
pub(super) fn find_collectors(
    env: &Environment,
    sequencer: ValidatorIndex,
    block: &Block,
) -> Option<ValidatorSet> {
    let collectors: ValidatorSet =
        block.inputs.tips.iter().map(|tip| tip.owner).chain([sequencer]).collect();
    (collectors.len() < env.get_committee().get_quorum()).then_some(collectors)
}

/// Returns the time from a proposal until `sequencer` has n accept votes, or `None` if a validator may
/// not vote, or if q commit votes would be much faster.
fn predict_unanimous_round_trip(env: &Environment, sequencer: ValidatorIndex) -> Option<Duration> {
    let (peers, committee) = (&env.peers, env.get_committee());
    let mut heartbeats = committee.iter_validators().filter_map(|peer| peers.get_heartbeat(peer));
    if peers.get_healthy().len() < committee.get_size()
        || env.get_time() < env.timing.needs_all_votes_until
        || heartbeats.any(|heartbeat| heartbeat.needs_all_votes)
        || committee.iter_validators().any(|peer| peers.is_leaving(peer))
    {
        return None;
    }
    let round_trips = committee.iter_validators().map(|voter| {
        2 * peers.get_link_delay(sequencer, voter)
            + peers.get_sync_duration(voter).unwrap_or_default()
    });
    let quorum_round_trip = select_lowest(round_trips.clone(), committee.get_quorum())?;
    let limit = quorum_round_trip * 3 / 2 + UNANIMITY_MARGIN + 3 * env.get_congestion();
    round_trips.max().filter(|&slowest| slowest <= limit)
}
