//! O4: while all n validators answer in time, votes follow the sequencer's plan for their block.
//! Otherwise every vote goes to every validator at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kiravale_kernel::Verified;
use kiravale_types::{
    Block, Height, Signed, ValidatorIndex, ValidatorSet, Vote, VoteCertificate, VoteKind,
};

use super::vote_planner::VotePlanner;
use crate::dissemination::Environment;
use crate::dissemination::peers::select_lowest;
use crate::policy::{UNANIMITY_MARGIN, VOTE_BROADCAST_DURATION};
use crate::{FetchItem, Message, Recipient, VotePlan};

/// The sync of an own vote can end after its block has committed, and that vote needs no broadcast.
const COMMITTED_ROUTE_COUNT: u64 = 16;

#[derive(Default)]
pub(super) struct VoteRouting {
    planner: VotePlanner,
    /// The last plan of the sequencer, which precedes its proposal on the link.
    pub next_plan: Option<Arc<VotePlan>>,
    /// The recent blocks that have a plan.
    routes: BTreeMap<Height, VoteRoute>,
    /// When this validator last cast an accept vote.
    accepted_at: Duration,
}

struct VoteRoute {
    /// `None` stands for all validators.
    collectors: Option<ValidatorSet>,
    /// The sequencer and the owners of the block's batches.
    waiting_validators: ValidatorSet,
    commit_voters: ValidatorSet,
    /// The validators whose collector this one is.
    members: ValidatorSet,
    /// When the commit certificate is late, or `None` if the own votes do not follow the plan.
    deadline: Option<Duration>,
    /// The own votes that only collectors have got.
    sent_votes: Vec<Signed<Vote>>,
}

impl VoteRouting {
    /// Broadcasts the plan for the own proposal of `block`, if n accept votes are expected.
    pub fn send_plan(&mut self, env: &mut Environment, block: &Block) {
        if predict_unanimous_round_trip(env, env.config.own_index).is_some() {
            let plan = self.next_plan.insert(Arc::new(self.planner.plan_votes(env, block)));
            env.send(Recipient::All, Message::VotePlan(plan.clone()));
        }
    }

    pub fn insert_block(&mut self, env: &Environment, sequencer: ValidatorIndex, block: &Block) {
        let Some(plan) = self.next_plan.take_if(|it| it.height == block.header.height) else {
            return;
        };
        let (committee, owners) =
            (env.get_committee(), block.inputs.tips.iter().map(|it| it.owner));
        let is_member =
            |it: &ValidatorIndex| plan.collectors[it.as_usize()] == env.config.own_index;
        let route = VoteRoute {
            collectors: Some(plan.list_collectors()).filter(|it| it.len() < committee.get_size()),
            waiting_validators: owners.chain([sequencer]).collect(),
            commit_voters: plan.commit_voters,
            members: committee.iter_validators().filter(is_member).collect(),
            deadline: predict_unanimous_round_trip(env, sequencer)
                .map(|round_trip| env.get_time() + round_trip + env.get_processing_margin()),
            sent_votes: Vec::new(),
        };
        self.routes.insert(block.header.height, route);
    }

    /// Returns the recipients of the own accept or commit `vote`, or `None` for all validators.
    pub fn route_vote(&mut self, vote: &Signed<Vote>) -> Option<ValidatorSet> {
        let route = self.routes.get_mut(&Height(vote.body.round))?;
        let mut recipients = route.deadline.and(route.collectors)?;
        if vote.body.kind == VoteKind::Commit {
            // An unplanned one means that others have found the block late.
            route.commit_voters.contains(vote.signer).then_some(())?;
            recipients = recipients.intersection(route.waiting_validators);
        }
        route.sent_votes.push(*vote);
        Some(recipients)
    }

    /// Sends a `certificate` that this validator has combined to those for which it collects.
    pub fn forward_certificate(
        &self,
        env: &mut Environment,
        certificate: &Verified<VoteCertificate>,
    ) {
        let Some(route) = self.routes.get(&Height(certificate.body.round)) else { return };
        let is_committing = certificate.is_committing(env.get_committee());
        for member in route.members.iter() {
            if is_committing || route.commit_voters.contains(member) {
                env.send(Recipient::One(member), Message::from(certificate));
            }
        }
    }

    /// Returns whether every validator should receive n accept votes for the block at `height`.
    pub fn are_all_votes_expected(&self, height: Height) -> bool {
        self.get_followed_route(height).is_some_and(|route| route.collectors.is_none())
    }

    pub fn record_accept(&mut self, env: &Environment) {
        self.accepted_at = env.get_time();
    }

    /// Returns whether to vote commit for the prepared block at `height`. In a stream of blocks, a vote
    /// that no quorum waits for shares the sync and the packets of the next accept vote.
    pub fn is_commit_vote_due(&self, env: &mut Environment, height: Height) -> bool {
        self.get_followed_route(height).is_none_or(|route| {
            match route.collectors {
                _ if !route.members.intersection(route.commit_voters).is_empty() => true,
                // Any other validator has a quorum's votes only if their signers found the block late.
                Some(_) => route.members.is_empty(),
                None => {
                    self.accepted_at == env.get_time()
                        || env.is_due(self.accepted_at + env.timing.block_interval * 3 / 2)
                }
            }
        })
    }

    /// Forgets the blocks that are more than [`COMMITTED_ROUTE_COUNT`] below `committed_height`.
    pub fn prune_routes(&mut self, committed_height: Height) {
        let end = Height(committed_height.0.saturating_sub(COMMITTED_ROUTE_COUNT));
        self.routes.extract_if(..end, |_, _| true).for_each(drop);
    }

    /// If a block above `certified_height` is late, broadcasts the votes so far, and asks for all votes.
    pub fn poll(&mut self, env: &mut Environment, certified_height: Height) {
        let mut routes = self.routes.range(certified_height.next()..);
        let oldest = routes.find_map(|(&height, it)| Some((height, it.collectors, it.deadline?)));
        let Some((height, collectors, _)) = oldest.filter(|it| env.is_due(it.2)) else { return };
        env.count_branch("unanimity_late");
        env.timing.needs_all_votes_until = env.get_time() + VOTE_BROADCAST_DURATION;
        // If only the own collector has failed, the others have committed and cast no further vote.
        for collector in collectors.unwrap_or_default().iter() {
            env.send(Recipient::One(collector), Message::Fetch(vec![FetchItem::Head(height)]));
        }
        for (_, route) in self.routes.range_mut(certified_height.next()..) {
            route.deadline = None;
            route.sent_votes.drain(..).for_each(|it| env.send(Recipient::All, Message::Vote(it)));
        }
    }

    fn get_followed_route(&self, height: Height) -> Option<&VoteRoute> {
        self.routes.get(&height).filter(|route| route.deadline.is_some())
    }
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
