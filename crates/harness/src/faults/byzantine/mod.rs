//! The `byzantine` fault: a behavior in the validator's settings, or a second process.

mod false_history;

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, Result, bail, ensure};
use kiravale_cluster::Process;
use kiravale_consensus::Behavior;
use kiravale_node::{DataDirectory, FaultSettings, NodeConfig};
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{MemberId, ValidatorIndex};
use rand::seq::SliceRandom;
use tempfile::TempDir;

use super::environment::Effect;
use super::kinds::build_settings_effect;
use super::{ActiveFault, Injector};
use crate::load::rank_members;
use crate::workload::{BehaviorName, ByzantineFault, Selector};

const DEFAULT_TIMEOUT_FRACTION: f64 = 0.9;
const DEFAULT_SWITCH_REQUEST_RATE: f64 = 10.0;

impl Injector<'_> {
    pub(super) async fn hold_behavior(
        &self,
        active: &mut ActiveFault<'_>,
        keys: &ByzantineFault,
    ) -> Result<()> {
        let (workload, targets) = (self.setup.workload, active.targets.clone());
        let mut honest: Vec<_> = workload.topology.iter_validators().collect();
        honest.retain(|validator| !targets.contains(validator));
        honest.shuffle(&mut active.rng);
        let behavior = match keys.behavior {
            BehaviorName::DuplicateInstance => {
                return self.hold_duplicates(active, &honest, keys.honest_split).await;
            }
            BehaviorName::FalseReply => {
                let edit = |_, settings: &mut FaultSettings| settings.sends_false_replies = true;
                return self.hold_effect(build_settings_effect(targets, edit), active.end).await;
            }
            BehaviorName::CorruptStateTransfer => {
                let percent = keys.corrupt_percent.map_or(100.0, |percent| percent.0);
                let edit = move |_, settings: &mut FaultSettings| {
                    settings.corrupt_catch_up_percent = percent;
                };
                return self.hold_effect(build_settings_effect(targets, edit), active.end).await;
            }
            BehaviorName::ServeFalseHistory => {
                let fraction = keys.index_fraction.unwrap_or_default().0;
                return self.hold_false_history(active, fraction).await;
            }
            BehaviorName::SplitView => {
                return self
                    .hold_split_view(active, keys.affected_auditor_count.unwrap_or(1))
                    .await;
            }
            BehaviorName::Withhold => {
                honest.truncate(keys.served_honest_count.unwrap_or(0));
                Behavior::Withhold { served_validators: [honest, targets.clone()].concat() }
            }
            BehaviorName::Censor => {
                let (members, ranks) = (rank_members(workload), &keys.censored_member_ranks);
                let ranks = ranks.as_deref().unwrap_or(&[1]).iter();
                Behavior::Censor {
                    censored_validators: ranks.map(|rank| members[rank - 1]).collect(),
                }
            }
            BehaviorName::DelayBelowTimeout => Behavior::DelayBelowTimeout {
                timeout_fraction: keys.timeout_fraction.map_or(DEFAULT_TIMEOUT_FRACTION, |it| it.0),
            },
            BehaviorName::RequestSwitches => Behavior::RequestSwitches {
                rate: keys.rate.map_or(DEFAULT_SWITCH_REQUEST_RATE, |rate| rate.0),
            },
            BehaviorName::StallWhenLeader => Behavior::StallWhenLeader,
            BehaviorName::SplitVote => Behavior::SplitVote,
            BehaviorName::ProposeEmpty => Behavior::ProposeEmpty,
            BehaviorName::FalsifyHandover => Behavior::FalsifyHandover,
            BehaviorName::FalseAccusation => {
                let selectors = keys.accused.as_deref().unwrap_or(&[Selector::Random(1)]);
                let accused =
                    self.resolve_selectors(active.fault, selectors, &targets, &mut active.rng)?;
                Behavior::FalseAccusation { accused }
            }
        };
        let edit =
            move |_, settings: &mut FaultSettings| settings.behavior = Some(behavior.clone());
        self.hold_effect(build_settings_effect(targets, edit), active.end).await
    }

    /// Runs a copy of each target. The originals reach one another and the first group of honest
    /// validators, and the duplicates reach one another and the second group.
    async fn hold_duplicates(
        &self,
        active: &ActiveFault<'_>,
        honest: &[ValidatorIndex],
        honest_split: Option<[usize; 2]>,
    ) -> Result<()> {
        let honest_count = honest.len();
        let [first_count, second_count] =
            honest_split.unwrap_or([honest_count.div_ceil(2), honest_count / 2]);
        ensure!(
            first_count + second_count <= honest_count,
            "honest_split is [{first_count}, {second_count}], but {honest_count} are honest"
        );
        let second_start = honest_count - second_count;
        let directory = self.setup.environment.get_cluster().get_directory();
        let get_address = |&target: &ValidatorIndex| {
            (MemberId(target.0), directory.get_spare_addresses(target)[0].to_string())
        };
        let addresses: BTreeMap<_, _> = active.targets.iter().map(get_address).collect();

        let mut duplicates = Vec::new();
        for &target in &active.targets {
            let mut settings = self.setup.environment.get_settings(target);
            block_links(&mut settings, &honest[..second_start]);
            settings.peer_addresses = addresses.clone();
            settings.behavior = Some(Behavior::SkipRecovery);
            duplicates.push(self.start_duplicate(target, &settings).await?);
        }
        let unreached_by_originals = honest[first_count..].to_vec();
        let second_group = honest[second_start..].to_vec();
        let edit = move |validator: ValidatorIndex, settings: &mut FaultSettings| {
            if addresses.contains_key(&MemberId(validator.0)) {
                block_links(settings, &unreached_by_originals);
            } else if second_group.contains(&validator) {
                settings.peer_addresses.extend(addresses.clone());
            }
        };
        self.hold_effect(Effect::Settings(Box::new(edit)), active.end).await?;
        for (process, _) in &mut duplicates {
            if let Some(exit_status) = process.poll_exit() {
                bail!("a duplicate instance exited early ({exit_status})");
            }
        }
        Ok(())
    }

    /// Dropping the result kills the process and then deletes its data.
    async fn start_duplicate(
        &self,
        validator: ValidatorIndex,
        settings: &FaultSettings,
    ) -> Result<(Process, TempDir)> {
        let cluster = self.setup.environment.get_cluster();
        let (source, copy) =
            (self.get_data_directory(validator), self.copy_state(validator).await?);
        let [peer_address, api_address] = cluster.get_directory().get_spare_addresses(validator);
        let config = NodeConfig {
            peer_listen_address: Some(peer_address),
            api_listen_address: Some(api_address),
            ..parse_text_file(&source.join(DataDirectory::CONFIG_FILE), NodeConfig::from_toml)?
        };
        let write_files = || {
            use DataDirectory as Names;
            for name in [Names::KEY_FILE, Names::GENESIS_FILE, Names::VERSION_FILE] {
                fs::copy(source.join(name), copy.path().join(name))?;
            }
            fs::write(copy.path().join(Names::CONFIG_FILE), config.to_toml())?;
            settings.write_file(copy.path())
        };
        write_files().with_context(|| format!("cannot duplicate validator {validator}"))?;
        let log_path =
            cluster.get_directory().get_log_path(validator).with_extension("duplicate.log");
        Ok((cluster.spawn_process(copy.path(), &log_path)?, copy))
    }
}

fn block_links(settings: &mut FaultSettings, peers: &[ValidatorIndex]) {
    for &peer in peers {
        settings.network.links.entry(MemberId(peer.0)).or_default().is_blocked = true;
    }
}
