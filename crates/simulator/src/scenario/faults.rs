//! Draws one fault. Any number of validators may crash, pause or be cut off. At most f are
//! Byzantine or without their state at one time.

use std::time::Duration;

use kiravale_consensus::{Action, Behavior};
use kiravale_ledger::DiskFaults;
use kiravale_types::{ValidatorIndex, VoteKind};
use rand::RngExt;

use super::Scenario;
use crate::{Disk, LinkFaults, NodeId, Violation};

type Injector<'a> = fn(&mut Scenario<'a>) -> Result<(), Violation>;

impl<'a> Scenario<'a> {
    pub(super) fn inject_fault(&mut self) -> Result<(), Violation> {
        let faults: [(&str, u32, Injector<'a>); 15] = [
            ("fault_crash", 5, Self::crash_nodes),
            ("fault_crash_all", 2, Self::crash_all_nodes),
            ("fault_crash_at_action", 2, Self::crash_at_action),
            ("fault_pause", 2, Self::pause_nodes),
            ("fault_partition", 4, Self::partition_network),
            ("fault_degraded_links", 3, Self::degrade_links),
            ("fault_clock_skew", 1, Self::skew_clocks),
            ("fault_disk", 1, Self::degrade_disks),
            ("fault_empty_disk", 1, Self::erase_disks),
            ("fault_old_disk", 1, Self::restore_backup),
            ("fault_damage", 1, Self::damage_ledgers),
            ("fault_twins", 2, Self::duplicate_validators),
            ("fault_byzantine", 6, Self::corrupt_validators),
            ("fault_heal_some", 3, Self::heal_some_nodes),
            ("fault_fresh_head", 1, Self::request_fresh_head),
        ];
        let weighted = faults.iter().flat_map(|fault| std::iter::repeat_n(fault, fault.1 as usize));
        let (name, _, inject) = *self.choose(&weighted.collect::<Vec<_>>());
        *self.cluster.world.branch_counts.entry(name).or_default() += 1;
        inject(self)
    }

    fn crash_nodes(&mut self) -> Result<(), Violation> {
        let nodes = self.choose_targets();
        self.crash_and_maybe_restart(&nodes, 0.4)
    }

    fn crash_all_nodes(&mut self) -> Result<(), Violation> {
        let nodes = self.shuffle_nodes();
        self.crash_and_maybe_restart(&nodes, 0.9)
    }

    fn crash_and_maybe_restart(
        &mut self,
        nodes: &[NodeId],
        restart_probability: f64,
    ) -> Result<(), Violation> {
        for &node in nodes {
            if self.rng.random_bool(0.8) {
                self.cluster.cut_power(node);
            } else {
                self.cluster.kill_node(node);
            }
        }
        if self.rng.random_bool(restart_probability) {
            // The longest outage makes every unfinalized timestamp stale (R5).
            let outage_ms = if nodes.len() == self.get_validator_count() {
                self.choose(&[0, 1000, 15_000])
            } else {
                0
            };
            self.cluster.run_for(Duration::from_millis(outage_ms))?;
            for &node in nodes {
                let delay = self.draw_duration(400 / nodes.len() as u64);
                self.cluster.run_for(delay)?;
                self.cluster.start_node(node)?;
            }
        }
        Ok(())
    }

    /// Cuts the power of some nodes around their next vote of one kind, commit or rotation.
    fn crash_at_action(&mut self) -> Result<(), Violation> {
        use VoteKind::{Abort, Accept, Commit, Finalize, Notarize, Nullify, Propose};
        let kind = self.choose(&[Accept, Commit, Abort, Propose, Notarize, Finalize, Nullify]);
        let nodes =
            if self.rng.random_bool(0.3) { self.shuffle_nodes() } else { self.choose_targets() };
        let variant = self.rng.random_range(0..4);
        for &node in &nodes {
            let (mut is_armed, mut remaining_count) = (false, self.rng.random_range(0..3u32));
            self.cluster.cut_power_before(node, move |action| {
                is_armed |= match action {
                    Action::Commit(_) => variant == 0,
                    Action::RotateLog(_) => variant == 1,
                    Action::Send(_, message) => {
                        variant > 1
                            && message
                                .get_vote()
                                .is_some_and(|vote| vote.body.kind.get_mark_kind() == kind)
                    }
                    _ => false,
                };
                is_armed
                    && remaining_count.checked_sub(1).map(|count| remaining_count = count).is_none()
            });
        }
        self.cluster.try_run_until(Duration::from_millis(1500), |cluster| {
            nodes.iter().all(|&node| cluster.get_chain_state(node).is_none())
        })?;
        nodes.iter().try_for_each(|&node| self.cluster.start_node(node))
    }

    fn pause_nodes(&mut self) -> Result<(), Violation> {
        self.choose_targets().into_iter().for_each(|node| self.cluster.set_paused(node, true));
        Ok(())
    }

    fn partition_network(&mut self) -> Result<(), Violation> {
        let (first, second) = self.split_nodes();
        match self.rng.random_range(0..3) {
            0 => self.cluster.set_link_faults(&first, &second, LinkFaults::BLOCKED),
            1 => self.cluster.set_link_faults(&second, &first, LinkFaults::BLOCKED),
            _ => self.cluster.partition_nodes(&first, &second),
        }
        Ok(())
    }

    fn degrade_links(&mut self) -> Result<(), Violation> {
        let faults = LinkFaults {
            is_blocked: false,
            added_delay: Duration::from_millis(self.choose(&[0, 0, 100, 600])),
            max_jitter: Duration::from_millis(self.choose(&[0, 20, 200, 1000])),
            loss_probability: self.choose(&[0.0, 0.02, 0.2, 0.5]),
            duplicate_probability: self.choose(&[0.0, 0.2]),
        };
        let (targets, all) = (self.choose_targets(), self.shuffle_nodes());
        match self.rng.random_range(0..3) {
            0 => self.cluster.set_link_faults(&targets, &all, faults),
            1 => self.cluster.set_link_faults(&all, &targets, faults),
            _ => self.cluster.set_link_faults(&all, &all, faults),
        }
        Ok(())
    }

    fn skew_clocks(&mut self) -> Result<(), Violation> {
        for node in self.choose_targets() {
            let max_offset_ms = self.choose(&[4_000, 15_000, 3_600_000]);
            let offset_ms = self.rng.random_range(-max_offset_ms..=max_offset_ms);
            self.cluster.set_clock_offset(node, offset_ms);
        }
        Ok(())
    }

    fn degrade_disks(&mut self) -> Result<(), Violation> {
        let faults = self.choose(&[
            DiskFaults { is_full: true, ..DiskFaults::default() },
            DiskFaults { is_fsync_failing: true, ..DiskFaults::default() },
            DiskFaults { fsync_delay: Duration::from_millis(800), ..DiskFaults::default() },
        ]);
        let nodes =
            if self.rng.random_bool(0.2) { self.shuffle_nodes() } else { self.choose_targets() };
        nodes.into_iter().try_for_each(|node| self.cluster.set_disk_faults(node, faults))
    }

    fn erase_disks(&mut self) -> Result<(), Violation> {
        for node in self.choose_targets_within_fault_limit() {
            let disk = if self.rng.random() {
                Disk::new_empty()
            } else {
                self.cluster.copy_disk(node).remove_vote_log()
            };
            self.cluster.replace_disk(node, disk);
            self.cluster.start_node(node)?;
        }
        Ok(())
    }

    fn restore_backup(&mut self) -> Result<(), Violation> {
        let Some((node, disk)) = self.backups.pop() else { return Ok(()) };
        if !self.restrict_to_fault_limit(vec![node]).is_empty() {
            self.cluster
                .replace_disk(node, if self.rng.random() { disk } else { disk.remove_vote_log() });
            self.cluster.start_node(node)?;
        }
        Ok(())
    }

    fn damage_ledgers(&mut self) -> Result<(), Violation> {
        for node in self.choose_targets() {
            let start = self.rng.random_range(0..4);
            self.cluster.report_damage(node, (start..start + 2).into());
        }
        Ok(())
    }

    /// Twins: the two instances of each key reach different parts of the cluster.
    fn duplicate_validators(&mut self) -> Result<(), Violation> {
        let originals = self.choose_targets_within_fault_limit();
        let duplicates = originals.iter().map(|&node| self.cluster.duplicate_node(node));
        let duplicates = duplicates.collect::<Result<Vec<_>, _>>()?;
        if self.rng.random() {
            duplicates
                .iter()
                .for_each(|&node| self.cluster.set_behavior(node, Some(Behavior::SkipRecovery)));
        }
        self.cluster.run_for(3 * self.cluster.world.settings.max_link_delay)?;
        let mut others = self.shuffle_nodes();
        others.retain(|node| !originals.contains(node));
        let (first, second) = others.split_at(others.len() / 2);
        if self.rng.random() {
            self.cluster.partition_nodes(first, second);
        }
        self.cluster.partition_nodes(&originals, &[second, &duplicates].concat());
        self.cluster.partition_nodes(&duplicates, first);
        Ok(())
    }

    fn corrupt_validators(&mut self) -> Result<(), Violation> {
        let (mut behavior, is_uniform) = (self.draw_behavior(), self.rng.random_bool(0.5));
        for node in self.choose_targets_within_fault_limit() {
            self.cluster.set_behavior(node, Some(behavior.clone()));
            if !is_uniform {
                behavior = self.draw_behavior();
            }
        }
        Ok(())
    }

    fn heal_some_nodes(&mut self) -> Result<(), Violation> {
        let nodes = if self.rng.random() { self.shuffle_nodes() } else { self.split_nodes().1 };
        self.cluster.heal_nodes(&nodes)
    }

    fn request_fresh_head(&mut self) -> Result<(), Violation> {
        let node = self.choose_node();
        self.cluster.push_event(node, kiravale_consensus::Event::FreshHeadRequested);
        Ok(())
    }

    fn draw_behavior(&mut self) -> Behavior {
        let validators: Vec<_> =
            self.split_nodes().0.into_iter().map(|node| ValidatorIndex(node as u16)).collect();
        let timeout_fraction = self.choose(&[0.3, 0.9]);
        self.choose(&[
            Behavior::Withhold { served_validators: validators.clone() },
            Behavior::StallWhenLeader,
            Behavior::SplitVote,
            Behavior::ProposeEmpty,
            Behavior::FalsifyHandover,
            Behavior::FalseAccusation { accused: validators.clone() },
            Behavior::Censor { censored_validators: validators },
            Behavior::DelayBelowTimeout { timeout_fraction },
            Behavior::RequestSwitches { rate: 10.0 },
            Behavior::VoteForEverything,
            Behavior::VoteForEverything,
            Behavior::EquivocateLane,
            Behavior::InvalidBatches,
            Behavior::FalseHeights,
            Behavior::Replay,
        ])
    }

    /// Returns f nodes, or any number up to f + 1. The first is usually the leader.
    fn choose_targets(&mut self) -> Vec<NodeId> {
        let mut nodes = self.shuffle_nodes();
        let leader = self.cluster.get_status(nodes[0]).and_then(|status| status.leader);
        if let Some(leader) = leader.filter(|_| self.rng.random_bool(0.6)) {
            nodes.sort_by_key(|&node| node != leader.as_usize());
        }
        let fault_limit = self.cluster.get_consortium().committee.get_fault_limit();
        nodes.truncate(if self.rng.random() {
            fault_limit
        } else {
            self.rng.random_range(1..=fault_limit + 1)
        });
        nodes
    }

    fn choose_targets_within_fault_limit(&mut self) -> Vec<NodeId> {
        let mut nodes = self.choose_targets();
        let faulty = self.cluster.get_faulty_validators();
        // With f faults in place, only a validator that is already faulty is eligible.
        let eligible =
            faulty.iter().map(ValidatorIndex::as_usize).find(|node| !nodes.contains(node));
        nodes.extend(eligible);
        self.restrict_to_fault_limit(nodes)
    }

    fn restrict_to_fault_limit(&self, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        let mut faulty = self.cluster.get_faulty_validators();
        let fault_limit = self.cluster.get_consortium().committee.get_fault_limit();
        nodes.retain(|&node| {
            let validator = ValidatorIndex(node as u16);
            faulty.contains(validator) || (faulty.len() < fault_limit && faulty.insert(validator))
        });
        nodes
    }

    /// Splits the nodes into a minority or half, usually with the leader, and the rest.
    fn split_nodes(&mut self) -> (Vec<NodeId>, Vec<NodeId>) {
        let (first, mut second) = (self.choose_targets(), self.shuffle_nodes());
        second.retain(|node| !first.contains(node));
        (first, second)
    }
}
