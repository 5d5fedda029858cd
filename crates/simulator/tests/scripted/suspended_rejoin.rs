//! D4, S6: a validator whose fault report ends no epoch rejoins in optimistic mode.

use std::time::Duration;

use kiravale_consensus::{Event, Message, Phase};
use kiravale_simulator::{Disk, NodeId};
use kiravale_types::governance::GovernanceAction;
use kiravale_types::{ValidatorIndex, VoteKind};

use crate::governance::pass_action;
use crate::script::{Outcome, Script, run_optimistic};

pub fn suspend_validator(script: &mut Script, node: NodeId, peers: &[NodeId]) -> Outcome {
    let member = script.get_member_name(node);
    pass_action(script, GovernanceAction::SuspendValidator { member }, peers)?;
    script.wait_until("an optimistic epoch ignores the validator", |script| {
        script.iter_nodes().all(|it| {
            script.get_sequencer(it).is_some() && !script.read_state(it).get_exempt().is_empty()
        })
    })
}

fn rejoin_from_empty_disk(script: &mut Script, node: NodeId) -> Outcome {
    script.replace_disk(node, Disk::new_empty());
    script.deliver_all();
    script.start_node(node)?;
    script.wait_for_phase(node, Phase::Voting)
}

#[test]
fn suspended_validator_rejoins_without_an_abort_and_completes_the_next_quorum() {
    for (crashed_index, is_restarted) in [(0, false), (1, true), (2, false)] {
        run_optimistic(|script| {
            let [z, mut peers @ ..] = script.assign_roles();
            suspend_validator(script, z, &peers)?;
            let epoch = script.read_status(z).epoch;
            for _ in 0..2 {
                script.require_progress(&[z])?;
                rejoin_from_empty_disk(script, z)?;
            }
            if is_restarted {
                // The mark must outlast rotations of the log.
                (0..100).try_for_each(|_| script.require_progress(&[z]))?;
                script.restart_after_power_loss(&[z], Duration::ZERO)?;
                script.wait_for_phase(z, Phase::Voting)?;
            }
            assert_eq!((script.read_status(z).epoch, script.count_branch("rejoined")), (epoch, 2));
            script.kill_node(std::mem::replace(&mut peers[crashed_index], z));
            script.require_progress(&peers)
        });
    }
}

/// Only `z` learns of an abort, and signs a history that it then loses. The invariants require that
/// its second history is no equivocation.
#[test]
fn abort_history_after_a_rejoin_does_not_conflict_with_a_lost_one() {
    run_optimistic(|script| {
        let [z, a, b, c] = script.assign_roles();
        suspend_validator(script, z, &[a, b, c])?;
        let epoch = script.read_status(z).epoch;
        script.drop_packets(move |packet| {
            packet.source == z && !matches!(packet.get_message(), Some(Message::Heartbeat(_)))
        });
        let abort = script.sign_abort(a);
        script.push_event(z, Event::Message(ValidatorIndex(a as u16), abort));
        script.wait_for_votes(&[z], VoteKind::Abort, epoch)?;
        script.wait_for_votes(&[z], VoteKind::Nullify, epoch.next())?;
        rejoin_from_empty_disk(script, z)?;
        assert_eq!(script.read_status(z).epoch, epoch);
        script.kill_node(a);
        script.require_progress(&[z, b, c])
    });
}
