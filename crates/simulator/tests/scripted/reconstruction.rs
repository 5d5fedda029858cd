//! D6: more than f validators lose their vote logs. The invariants require that every block that
//! was certifiable before the loss stays in the ledger.

use std::time::Duration;

use kiravale_consensus::{Event, Phase};
use kiravale_simulator::{Disk, NodeId};
use kiravale_types::VoteKind::{Abort, Accept, Commit, Finalize, Notarize, Propose};
use kiravale_types::{ValidatorIndex, VoteKind};

use crate::script::{Outcome, Script, has_kind, run_bft, run_optimistic, run_with_settings};

/// Hides the votes of `hidden_kinds` from the donors for `duration_ms`, stops every validator, and
/// reconstructs the logs of the others. Those include the leader if `first_donor` is 0.
fn lose_logs(
    script: &mut Script,
    hidden_kinds: &'static [VoteKind],
    (duration_ms, first_donor): (u64, usize),
) -> Outcome {
    let mut nodes = script.list_nodes();
    let leader = script.read_status(0).leader.map_or(0, |leader| leader.as_usize());
    let node_count = nodes.len();
    nodes.rotate_left((leader + 1 + first_donor) % node_count);
    let (donors, lost) = nodes.split_at(script.get_consortium().committee.get_weak_quorum());
    let recipients: Vec<NodeId> = donors.to_vec();
    script.drop_packets(move |packet| {
        recipients.contains(&packet.destination)
            && hidden_kinds.iter().any(|&kind| has_kind(packet, kind))
            && (packet.source != leader || !has_kind(packet, Accept))
    });
    script.run_for_ms(duration_ms)?;
    nodes.iter().for_each(|&node| script.cut_power(node));
    script.run_for(Duration::from_secs(1))?;
    let certifiable = *script.get_certifiable_head();

    for &node in lost {
        let disk = if node % 2 == 0 { Disk::new_empty() } else { script.copy_disk(node) };
        script.replace_disk(node, disk.remove_vote_log());
        script.reconstruct_log(node, donors);
    }
    script.deliver_all();
    // The first quorum has as few donors as possible.
    let quorum = &nodes[node_count - script.get_consortium().committee.get_quorum()..];
    script.heal_nodes(quorum)?;
    script.run_for(Duration::from_secs(3))?;
    script.heal_nodes(&nodes)?;
    script.require_progress(&nodes)?;
    for &node in &nodes {
        assert_eq!(script.get_header(node, certifiable.height), Some(&certifiable));
    }
    script.drain_clients()?;
    script.wait_for_optimistic_mode()
}

/// Runs `lose_logs` at several instants after `prepare`, which starts in optimistic mode.
fn sweep_losses(hidden_kinds: &'static [VoteKind], prepare: impl Fn(&mut Script) -> Outcome) {
    for (validator_count, duration_ms, first_donor) in
        [(4, 10, 0), (4, 25, 2), (4, 40, 0), (4, 80, 3), (7, 30, 0), (7, 70, 5)]
    {
        run_with_settings(
            validator_count,
            |settings| settings.rotation_record_count = 50,
            |script| {
                script.wait_for_optimistic_mode()?;
                script.set_request_rate(100.0);
                script.run_for_ms(200)?;
                prepare(script)?;
                script.set_request_rate(0.0);
                script.submit_new_request(0);
                lose_logs(script, hidden_kinds, (duration_ms, first_donor))
            },
        );
    }
}

fn abort_epoch(script: &mut Script) -> Outcome {
    for node in script.list_nodes() {
        let event = Event::Message(ValidatorIndex((node == 0).into()), script.sign_abort(0));
        script.push_event(node, event);
    }
    Ok(())
}

#[test]
fn block_with_every_accept_vote_survives_a_reconstruction() {
    sweep_losses(&[Accept, Commit], |_| Ok(()));
}

#[test]
fn block_with_a_quorum_of_commit_votes_survives_a_reconstruction() {
    sweep_losses(&[Commit], |_| Ok(()));
}

#[test]
fn reconstruction_during_a_handover_keeps_the_init_history() {
    sweep_losses(&[Finalize], abort_epoch);
    sweep_losses(&[Abort, Propose], abort_epoch);
}

#[test]
fn finalized_block_survives_a_reconstruction() {
    for hidden_kinds in [&[Finalize][..], &[Notarize, Finalize]] {
        sweep_losses(hidden_kinds, |script| {
            abort_epoch(script).and_then(|()| script.run_for_ms(200))
        });
    }
}

/// The lost leader has proposed, and voted for, blocks beyond the donors' last certificate.
#[test]
fn reconstructed_validator_repeats_no_pipelined_vote() {
    for first_donor in [0, 1] {
        run_optimistic(|script| {
            abort_epoch(script)?;
            script.set_request_rate(100.0);
            script.run_for_ms(200)?;
            lose_logs(script, &[Propose, Notarize, Finalize], (100, first_donor))
        });
    }
}

fn reconstruct_last_two_logs(script: &mut Script) -> Outcome {
    let nodes = script.list_nodes();
    script.run_for_ms(500)?;
    nodes.iter().for_each(|&node| script.kill_node(node));
    script.run_for_ms(1000)?;
    for node in [2, 3] {
        script.replace_disk(node, Disk::new_empty());
        script.reconstruct_log(node, &[0, 1]);
    }
    script.heal_nodes(&nodes)?;
    [2, 3].into_iter().try_for_each(|node| script.require_progress(&[node]))
}

#[test]
fn donors_that_have_not_voted_are_counted() {
    run_bft(reconstruct_last_two_logs);
}

/// L1: an earlier start with a fast clock has raised the counter of the committed tips.
#[test]
fn reconstructed_start_counter_is_above_the_committed_tip() {
    run_bft(|script| {
        for node in [2, 3] {
            script.set_clock_offset(node, 86_400_000);
            script.restart_after_power_loss(&[node], Duration::ZERO)?;
            script.wait_for_phase(node, Phase::Voting)?;
            script.set_clock_offset(node, 0);
            script.require_progress(&[node])?;
        }
        reconstruct_last_two_logs(script)
    });
}

/// D3: only the donor that starts last has the ledger, and its log has only the last blocks.
#[test]
fn reconstructed_validators_serve_nothing_until_they_have_the_donors_blocks() {
    run_bft(|script| {
        let nodes = script.list_nodes();
        script.require_progress(&nodes)?;
        script.kill_node(1);
        (0..100).try_for_each(|_| script.require_progress(&[0, 2, 3]))?;
        script.run_for_ms(1000)?;
        let height = script.read_status(0).height;
        nodes.iter().for_each(|&node| script.kill_node(node));
        script.run_for_ms(1000)?;
        for node in [2, 3] {
            script.replace_disk(node, Disk::new_empty());
            script.reconstruct_log(node, &[0, 1]);
        }
        script.heal_nodes(&[1, 2, 3])?;
        script.run_for_ms(5000)?;
        for status in [1, 2, 3].map(|node| script.read_status(node)) {
            assert!(status.phase == Phase::Starting || status.height >= height);
        }
        script.heal_nodes(&nodes)?;
        script.require_progress(&nodes)
    });
}
