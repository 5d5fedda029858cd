//! Describes what the next commit waits for. No rule reads it.

use kiravale_types::{Height, ValidatorIndex, ValidatorSet};

use super::Validator;
use crate::instance::{AwaitedVotes, Context};
use crate::{FetchItem, Phase};

impl Validator {
    /// Returns the height of the last commit.
    pub fn get_height(&self) -> Height {
        self.context.chain.get_height()
    }

    /// Returns whether the height should be rising, or requests are refused for lack of a quorum.
    pub fn is_commit_expected(&self) -> bool {
        self.instance.is_commit_expected()
            || !self.uplink.own_lane.is_empty()
            || !self.context.env.peers.has_quorum()
            || self.context.chain.get_committed().is_set_retired
            || self.catch_up.get_target_height() > self.context.chain.get_height()
    }

    /// Returns whether it downloads committed blocks (D5).
    pub fn is_downloading(&self) -> bool {
        self.catch_up.is_active() || self.context.env.fetcher.selector.is_downloading
    }

    /// Names the earliest missing prerequisite of the next commit, with the indexes of the validators.
    pub fn describe_wait(&self) -> String {
        let Context { env, chain, .. } = &self.context;
        let committee = env.get_committee();
        let list_others = |validators: ValidatorSet| {
            format_indexes(committee.iter_validators().filter(|&it| !validators.contains(it)))
        };
        let get_awaited_lane = |item: &FetchItem| match item {
            FetchItem::Chain(id, _) => Some(id.owner),
            _ => None,
        };
        let lanes: ValidatorSet = env.fetcher.iter_items().filter_map(get_awaited_lane).collect();
        let AwaitedVotes { name, signers, threshold } =
            self.instance.get_next_voters(&self.context);
        let target_height = self.catch_up.get_target_height();
        if chain.get_committed().is_set_retired {
            "the change to the next validator set".to_owned()
        } else if !env.peers.has_quorum() {
            format!("a quorum: validators {} are silent", list_others(env.peers.get_alive()))
        } else if chain.tree.has_builds() {
            "its build of a block".to_owned()
        } else if target_height > chain.get_height() {
            format!("the download of the blocks up to height {target_height}")
        } else if self.recovery.get_phase() != Phase::Voting {
            "the recovery of its voting state".to_owned()
        } else if !lanes.is_empty() {
            format!("proposed batches of validators {}", format_indexes(lanes.iter()))
        } else if self.context.voter.iter_unreleased().next().is_some() {
            "the fsync of its vote log".to_owned()
        } else if signers.len() >= threshold {
            format!("a certificate, after {} {name}", signers.len())
        } else if !signers.is_empty() {
            format!(
                "{name} of {} of validators {}",
                threshold - signers.len(),
                list_others(signers)
            )
        } else {
            format!("a proposal of validator {}", self.instance.get_summary().leader)
        }
    }
}

fn format_indexes(validators: impl Iterator<Item = ValidatorIndex>) -> String {
    format!("{:?}", validators.map(|validator| validator.0).collect::<Vec<_>>())
}
