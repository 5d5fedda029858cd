//! O4: the sequencer chooses who collects the votes for a block, and whose commit votes gain time.

use std::time::Duration;

use kiravale_types::{Block, ValidatorIndex, ValidatorSet};

use crate::VotePlan;
use crate::dissemination::Environment;
use crate::dissemination::peers::select_lowest;
use crate::policy::{
    MAX_SITE_DELAY, PACED_VALIDATOR_COUNT, QUIET_BYTES_PER_S, ROUND_TRIP_REPORT_INTERVAL,
};

#[derive(Default)]
pub(super) struct VotePlanner {
    sites: Vec<Site>,
    update_at: Duration,
}

/// Validators that are so near to one another that one can collect votes for all.
struct Site {
    members: ValidatorSet,
    /// The first quorum of commit votes to arrive here, or none if n accept votes are as fast.
    commit_voters: ValidatorSet,
    /// Those of them that would delay the quorum by waiting for their next accept vote.
    critical_voters: ValidatorSet,
}

impl VotePlanner {
    pub fn plan_votes(&mut self, env: &Environment, block: &Block) -> VotePlan {
        if self.update_at <= env.get_time() {
            self.update_at = env.get_time() + ROUND_TRIP_REPORT_INTERVAL;
            self.sites = find_sites(env);
        }
        let (committee, sequencer) = (env.get_committee(), env.config.own_index);
        let owners: ValidatorSet = block.inputs.tips.iter().map(|tip| tip.owner).collect();
        let combine_voters = |get_voters: fn(&Site) -> ValidatorSet| {
            let sites = self.sites.iter().filter(|it| !it.members.intersection(owners).is_empty());
            sites.map(get_voters).fold(ValidatorSet::default(), ValidatorSet::union)
        };
        let mut plan = VotePlan {
            epoch: block.header.epoch,
            height: block.header.height,
            collectors: vec![sequencer; committee.get_size()],
            commit_voters: combine_voters(|site| site.commit_voters),
        };
        for Site { members, .. } in &self.sites {
            let candidates = [owners, ValidatorSet::from_iter([sequencer]), plan.commit_voters]
                .map(|validators| validators.intersection(*members));
            if let Some(candidates) = candidates.iter().find(|it| !it.is_empty())
                && let index = plan.height.0 as usize % candidates.len()
                && let Some(collector) = candidates.iter().nth(index)
            {
                for member in members.iter().filter(|&member| member != sequencer) {
                    plan.collectors[member.as_usize()] = collector;
                }
            }
        }
        // Beside busy lanes, votes are few of the packets, and spare distant validators verifications (L4).
        let is_broadcast = env.grants.get_total_rate() >= QUIET_BYTES_PER_S
            || plan.list_collectors().len() >= committee.get_quorum()
            || (owners.len() >= committee.get_quorum()
                && committee.get_size() <= PACED_VALIDATOR_COUNT as usize);
        if is_broadcast {
            plan.collectors = committee.iter_validators().collect();
            plan.commit_voters = combine_voters(|site| site.critical_voters);
        }
        plan
    }
}

/// Assigns each validator to the first site whose first member is within [`MAX_SITE_DELAY`].
fn find_sites(env: &Environment) -> Vec<Site> {
    let mut unassigned: ValidatorSet = env.get_committee().iter_validators().collect();
    let mut groups = Vec::new();
    while let Some(first) = unassigned.iter().next() {
        let is_near = |&it: &ValidatorIndex| env.peers.get_link_delay(first, it) <= MAX_SITE_DELAY;
        let members = unassigned.iter().filter(is_near).collect();
        unassigned = unassigned.difference(members);
        groups.push((first, members));
    }
    // All times count from the proposal.
    let list_arrivals = |signed_at: &[Duration], receiver| -> Vec<_> {
        let get_arrival = |(voter, &time)| {
            time + env.peers.get_sync_duration(voter).unwrap_or_default()
                + env.peers.get_link_delay(voter, receiver)
        };
        env.get_committee().iter_validators().zip(signed_at).map(get_arrival).collect()
    };
    let get_quorum_time = |arrivals: &[Duration]| {
        select_lowest(arrivals.iter().copied(), env.get_committee().get_quorum())
            .unwrap_or_default()
    };
    let accepted_at: Vec<_> = (env.get_committee().iter_validators())
        .map(|voter| env.peers.get_link_delay(env.config.own_index, voter))
        .collect();
    let mut prepared_at = accepted_at.clone();
    for &(first, members) in &groups {
        let time = get_quorum_time(&list_arrivals(&accepted_at, first));
        members.iter().for_each(|member| prepared_at[member.as_usize()] = time);
    }
    let build_site = |(first, members)| {
        let unanimous_at = list_arrivals(&accepted_at, first).into_iter().max();
        let arrivals = list_arrivals(&prepared_at, first);
        let committed_at = get_quorum_time(&arrivals);
        let is_faster = Some(committed_at + MAX_SITE_DELAY) < unanimous_at;
        let select_voters = |max_lead: Duration| {
            let range = committed_at.saturating_sub(max_lead)..=committed_at + MAX_SITE_DELAY;
            let voters = env.get_committee().iter_validators();
            voters.filter(|it| is_faster && range.contains(&arrivals[it.as_usize()])).collect()
        };
        Site {
            members,
            commit_voters: select_voters(Duration::MAX),
            critical_voters: select_voters(env.timing.block_interval * 3 / 2),
        }
    };
    groups.into_iter().map(build_site).collect()
}
