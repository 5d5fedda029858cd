//! D3, D4: vote logs whose age the peers or the ledger prove.

use std::time::Duration;

use kiravale_consensus::{Message, Phase};
use kiravale_simulator::{COMMIT_RESUME_TIMEOUT, Cluster, Disk, NodeId, Settings};
use kiravale_types::{Epoch, VoteKind};

use crate::governance::{pass_action, wait_for_set};
use crate::script::{Outcome, Script, has_kind, run_bft};

fn restart_nodes(script: &mut Script, nodes: &[NodeId]) -> Outcome {
    script.restart_after_power_loss(nodes, Duration::from_secs(1))?;
    nodes.iter().try_for_each(|&node| script.wait_for_phase(node, Phase::Voting))
}

/// Requires that `node` votes after exactly one Rejoin, and needs no other at its next start.
fn require_one_rejoin(script: &mut Script, node: NodeId) -> Outcome {
    script.start_node(node)?;
    script.wait_for_phase(node, Phase::Voting)?;
    assert_eq!(script.count_branch("rejoined"), 1);
    script.run_for_ms(1000)?;
    restart_nodes(script, &[node])?;
    assert_eq!(script.count_branch("state_loss_detected"), 1);
    script.require_progress(&[node])
}

/// No vote of `a` reaches a peer, but its committed lane tip has a start counter that the restored
/// log never held. A start that ends before D3 must not hide that.
#[test]
fn committed_tip_of_an_unlogged_start_is_a_state_loss() {
    for is_start_interrupted in [false, true] {
        run_bft(|script| {
            let [a, ..] = script.assign_roles();
            let drop_packets = |script: &mut Script, is_answer_dropped: bool| {
                script.drop_packets(move |packet| match packet.get_message() {
                    Some(Message::RecoveryAnswer { .. }) => is_answer_dropped,
                    _ => packet.source == a && packet.get_vote().is_some(),
                });
            };
            drop_packets(script, false);
            let backup = script.copy_disk(a);
            restart_nodes(script, &[a])?;
            script.require_progress(&[a])?;
            script.run_for_ms(100)?;
            script.replace_disk(a, backup);
            if is_start_interrupted {
                drop_packets(script, true);
                script.start_node(a)?;
                script.run_for_ms(1000)?;
                script.kill_node(a);
                drop_packets(script, false);
            }
            require_one_rejoin(script, a)
        });
    }
}

/// The vote of `a` arrives after every certificate is complete, and all its peers then restart.
#[test]
fn vote_outside_every_certificate_is_shown_after_the_peers_restart() {
    run_bft(|script| {
        let [a, peers @ ..] = script.assign_roles();
        let backup = script.copy_disk(a);
        script.hold_packets(move |packet| packet.source == a && packet.get_vote().is_some());
        script.require_progress(&peers)?;
        script.wait_for_votes(&[a], VoteKind::Finalize, Epoch(0))?;
        script.release_packets(|packet| has_kind(packet, VoteKind::Finalize));
        script.run_for_ms(500)?;
        script.replace_disk(a, backup);
        script.deliver_all();
        restart_nodes(script, &peers)?;
        // The vote must also outlast rotations of the peers' logs.
        for _ in 0..100 {
            script.require_progress(&peers)?;
        }
        script.run_for_ms(1000)?;
        restart_nodes(script, &peers)?;
        require_one_rejoin(script, a)
    });
}

/// A known issue (`journal/vote-log-rollback.md`). The votes that the copy lacks are still in flight.
#[test]
#[should_panic(expected = "the validator votes from an old copy of its vote log")]
fn old_log_is_a_state_loss_although_no_peer_holds_a_later_vote() {
    run_bft(|script| {
        let [a, peers @ ..] = script.assign_roles();
        let backup = script.copy_disk(a);
        script.hold_packets(move |packet| packet.source == a && packet.get_vote().is_some());
        script.require_progress(&peers)?;
        script.wait_for_votes(&[a], VoteKind::Finalize, Epoch(0))?;
        script.replace_disk(a, backup);
        script.start_node(a)?;
        script.wait_for_phase(a, Phase::Voting)?;
        let is_detected = script.count_branch("state_loss_detected") > 0;
        assert!(is_detected, "the validator votes from an old copy of its vote log");
        Ok(())
    });
}

/// The votes of `a` are still in flight, and the ledger has no trace of it.
#[test]
fn second_initialization_is_a_state_loss() {
    for has_set_changed in [false, true] {
        run_bft(|script| {
            let nodes @ [a, b, c, d] = script.assign_roles();
            script.hold_packets(move |packet| packet.source == a && packet.get_vote().is_some());
            if has_set_changed {
                let action = script.prepare_rotation(b);
                pass_action(script, action, &[b])?;
                wait_for_set(script, &nodes, 1)?;
            }
            script.require_progress(&[b, c, d])?;
            script.replace_disk(a, Disk::new_initialized());
            restart_nodes(script, &[b, c, d])?;
            script.start_node(a)?;
            script.wait_until("a has a core in the newest set", |script| {
                script.get_set_number(a) == Some(has_set_changed.into())
            })?;
            require_one_rejoin(script, a)
        });
    }
}

/// A founder's first start is late and is interrupted, and the quorum then needs it.
#[test]
fn late_first_start_is_no_state_loss() {
    for duration_ms in 0..40 {
        let mut cluster = Cluster::new(Settings::new(4, duration_ms)).unwrap();
        cluster.cut_power(0);
        cluster.require_commit(&[1, 2, 3], COMMIT_RESUME_TIMEOUT).unwrap();
        cluster.kill_node(3);
        cluster.start_node(0).unwrap();
        cluster.run_for(Duration::from_millis(duration_ms)).unwrap();
        cluster.cut_power(0);
        cluster.start_node(0).unwrap();
        cluster.require_commit(&[0, 1, 2], COMMIT_RESUME_TIMEOUT).unwrap();
    }
}

/// Founders 1 and 2 each run beside founder 0 alone, and are then initialized again.
#[test]
fn second_initialization_before_the_first_quorum_is_no_state_loss() {
    let mut cluster = Cluster::new(Settings::new(4, 0)).unwrap();
    (1..4).for_each(|node| cluster.cut_power(node));
    for node in [1, 2] {
        // The second start restores the identity from the log.
        for _ in 0..2 {
            cluster.start_node(node).unwrap();
            cluster.run_for(Duration::from_secs(2)).unwrap();
            cluster.kill_node(node);
        }
        cluster.replace_disk(node, Disk::new_initialized());
        cluster.run_for(Duration::from_secs(1)).unwrap();
    }
    for node in 1..4 {
        cluster.start_node(node).unwrap();
        cluster.run_for(Duration::from_secs(2)).unwrap();
    }
    cluster.require_commit(&[0, 1, 2, 3], COMMIT_RESUME_TIMEOUT).unwrap();
    assert_eq!(cluster.get_branch_counts().get("state_loss_detected"), None);
}
