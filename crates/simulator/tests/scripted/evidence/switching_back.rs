//! What a flag, damage or a failed challenge demands before a seal (S1 to S3, T3, T4).

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{Event, Message};
use kiravale_simulator::{NodeId, Settings};
use kiravale_types::evidence::OffenseKind;
use kiravale_types::status::BlockerReason;
use kiravale_types::{AbortCause, Epoch, Mode, VoteKind};

use super::{build_blocker, submit_evidence, to_index, wait_for_clearance, wait_for_conviction};
use crate::script::{Outcome, Script, has_kind, run_optimistic, run_with_settings};
use crate::slow_validators::set_fsync_delay;

/// Longer than every observation window and minimum duration in these scripts.
const HOLD_DURATION: Duration = Duration::from_secs(10);

#[test]
fn liar_stays_flagged_until_it_serves_the_disputed_range_and_rereads_its_ledger() {
    run_optimistic(|script| {
        let [a, _, z, _] = script.assign_roles();
        script.set_serving_false_history(z, true);
        convict_of_false_response(script, z, 0..1)?;
        require_bft_mode(script, a, BlockerReason::RangeUnserved, z)?;
        script.set_serving_false_history(z, false);
        wait_for_clearance(script, z)?;
        assert!(script.count_branch("ledger_reread") >= 2 * 4);
        Ok(())
    });
}

/// S1: the observation windows last seconds longer.
#[test]
fn every_validator_starts_one_whole_reread_when_a_bft_epoch_begins() {
    run_optimistic(|script| {
        let [.., z] = script.assign_roles();
        assert_eq!(script.count_branch("ledger_reread"), 4);
        script.inject_abort(z);
        script.wait_until("all are in epoch 2", |script| {
            script.iter_nodes().all(|node| script.read_state(node).epoch == Epoch(2))
        })?;
        script.run_for_ms(50)?;
        assert_eq!(script.count_branch("ledger_reread"), 2 * 4);
        script.wait_for_optimistic_mode()?;
        assert_eq!(script.count_branch("ledger_reread"), 2 * 4);
        Ok(())
    });
}

/// S1: no earlier read counts, whatever has ended optimistic mode.
#[test]
fn every_validator_rereads_after_a_planned_stop_and_after_each_set_change() {
    run_optimistic(|script| {
        let count_rereads = |script: &Script| script.count_branch("ledger_reread");
        let old_count = count_rereads(script);
        assert!(script.stop_node(0)?);
        script.start_node(0)?;
        script.wait_for_optimistic_mode()?;
        // Node 0 starts one in each of its two processes.
        assert_eq!(count_rereads(script) - old_count, 5);
        // The first change follows a flag, the second an abort, and the third no fault.
        convict_of_double_vote(script, 0)?;
        script.run_for_ms(500)?;
        for (set_number, expected_count) in [(1, 4), (2, 8), (3, 4)] {
            let old_count = count_rereads(script);
            if set_number == 2 {
                script.inject_abort(1);
                script.run_for_ms(500)?;
            }
            let action = script.prepare_rotation(0);
            crate::governance::pass_action(script, action, &[0])?;
            crate::governance::wait_for_set(script, &[0, 1, 2, 3], set_number)?;
            script.wait_for_optimistic_mode()?;
            assert_eq!(count_rereads(script) - old_count, expected_count);
        }
        Ok(())
    });
}

/// S1: the epoch's own re-read has ended before the flag.
#[test]
fn flag_within_a_bft_epoch_makes_its_validator_reread_again() {
    run_with_ready_peers(|script, [_, _, z, _]| {
        drop_matches(script, |_| true);
        assert_eq!(script.count_branch("ledger_reread"), 4);
        convict_of_double_vote(script, z)?;
        script.run_for_ms(500)?;
        assert_eq!(script.count_branch("ledger_reread"), 5);
        Ok(())
    });
}

/// T1: no certificate contradicts the receipt, and nobody can serve its positions.
#[test]
fn receipt_for_positions_beyond_the_head_flags_its_signer_and_blocks_no_seal() {
    run_optimistic(|script| {
        let [a, _, z, _] = script.assign_roles();
        convict_of_false_response(script, z, 1_000_000..1_000_001)?;
        assert_eq!(script.read_status(a).peers[z].required_range, None);
        wait_for_clearance(script, z)
    });
}

/// S3: every validator holds a recent Ready of all others when the flag commits. After it, only the
/// statements of `z` arrive.
#[test]
fn ready_statements_from_before_a_flag_permit_no_seal() {
    run_with_ready_peers(|script, [a, _, z, _]| {
        drop_matches(script, move |source| source != z);
        convict_of_double_vote(script, z)?;
        script.run_for(Duration::from_secs(5))?;
        assert_eq!(script.read_status(a).epoch, Epoch(0));
        Ok(())
    });
}

/// S3: the reverse. Only the statement of `z` is from before its flag.
#[test]
fn match_from_before_its_signers_flag_permits_no_seal() {
    run_with_ready_peers(|script, [a, _, z, _]| {
        drop_matches(script, move |source| source == z);
        convict_of_double_vote(script, z)?;
        script.run_for(Duration::from_secs(5))?;
        assert_eq!(script.read_status(a).blockers, [build_blocker(BlockerReason::MatchMissing, z)]);
        Ok(())
    });
}

#[test]
fn damage_aborts_optimistic_mode_until_it_is_repaired_served_and_reread() {
    run_optimistic(|script| {
        let [a, b, _, _] = script.assign_roles();
        script.report_damage(a, (0..1).into());
        require_bft_mode(script, b, BlockerReason::Damaged, a)?;
        assert_eq!(script.read_status(b).last_abort, Some(AbortCause::FaultReport(to_index(a))));
        script.set_serving_false_history(a, true);
        let reread_count = script.count_branch("ledger_reread");
        script.repair_ledger(a);
        require_bft_mode(script, b, BlockerReason::RangeUnserved, a)?;
        script.set_serving_false_history(a, false);
        script.wait_for_optimistic_mode()?;
        assert_eq!(script.count_branch("ledger_reread"), reread_count + 1);
        script.run_for(HOLD_DURATION)?;
        let status = script.read_status(b);
        assert_eq!((status.epoch, status.convictions.len()), (Epoch(3), 0));
        Ok(())
    });
}

/// S1: the files of `a` are edited while it runs, after checks that passed. Nothing but the check
/// finds the edit, and nothing but a later check finds that it is undone.
#[test]
fn validator_whose_files_are_edited_while_it_runs_signs_no_match_from_memory() {
    run_optimistic(|script| {
        let [a, b, _, z] = script.assign_roles();
        script.set_ledger_damaged(a, true);
        script.inject_abort(z);
        require_bft_mode(script, a, BlockerReason::CheckFailed, a)?;
        let reread_count = script.count_branch("ledger_reread");
        require_bft_mode(script, b, BlockerReason::MatchMissing, a)?;
        // A failed re-read is repeated every 2 s, not at once.
        assert!(script.count_branch("ledger_reread") - reread_count < HOLD_DURATION.as_secs());
        script.set_ledger_damaged(a, false);
        script.wait_for_optimistic_mode()
    });
}

/// T3: every proposer holds a Match of `a` from before the damage. A seal would be aborted at once.
#[test]
fn damage_withdraws_an_earlier_match() {
    // A damaged leader proposes no seal in any case, so each validator is the damaged one in turn.
    for (a, b) in [(0, 1), (1, 2), (2, 3), (3, 0)] {
        run_with_ready_peers(|script, _| {
            script.report_damage(a, (0..0).into());
            drop_matches(script, |_| true);
            require_bft_mode(script, b, BlockerReason::Damaged, a)?;
            assert_eq!(script.read_status(b).epoch, Epoch(0));
            Ok(())
        });
    }
}

/// S1: the check passes, but the damage was found after it had read that part.
#[test]
fn check_that_was_running_when_damage_was_found_yields_no_match() {
    let slow_down =
        |settings: &mut Settings| settings.max_compute_latency = Duration::from_millis(50);
    run_with_settings(4, slow_down, |script| {
        script.drop_packets(|packet| has_kind(packet, VoteKind::Propose));
        script.run_for(Duration::from_secs(1))?;
        let check_count = script.count_branch("ledger_check");
        script.wait_until("a check starts", |script| {
            script.count_branch("ledger_check") > check_count
        })?;
        for node in script.iter_nodes() {
            script.push_event(node, Event::DamageFound((0..0).into()));
        }
        script.run_for(HOLD_DURATION)?;
        assert!(script.count_branch("ledger_check_yields_no_match") > 0);
        Ok(())
    });
}

/// T4: two validators see the failure, so fewer than q are Ready. No evidence exists.
#[test]
fn failed_challenge_blocks_ready_and_flags_nobody() {
    run_optimistic(|script| {
        let [a, b, z, c] = script.assign_roles();
        script.set_serving_false_history(z, true);
        for node in [a, b] {
            let (peer, range) =
                (script.get_consortium().validator_keys[z].get_public_key(), (0..1).into());
            script.push_event(node, Event::ChallengeFinished { peer, range, is_passed: false });
        }
        script.run_for(HOLD_DURATION)?;
        assert_eq!(script.read_status(c).epoch, Epoch(1));
        script.inject_abort(z);
        require_bft_mode(script, a, BlockerReason::RangeUnserved, z)?;
        script.set_serving_false_history(z, false);
        script.wait_for_optimistic_mode()?;
        assert!(script.read_status(c).convictions.is_empty());
        Ok(())
    });
}

/// Drops the statements of the nodes that are `is_muted`, and the seals that are already proposed.
fn drop_matches(script: &mut Script, is_muted: impl Fn(NodeId) -> bool + 'static) {
    let view = script.iter_nodes().map(|node| script.read_status(node).view.0).max().unwrap();
    script.drop_packets(move |packet| match packet.get_message() {
        Some(Message::Match(_)) => is_muted(packet.source),
        Some(Message::BftProposal(proposal)) => proposal.vote.body.round <= view,
        _ => false,
    });
}

/// Runs `script` in epoch 0, once a seal is permitted, and while all proposals are lost.
fn run_with_ready_peers(script: impl Fn(&mut Script, [NodeId; 4]) -> Outcome) {
    run_with_settings(
        4,
        |_| {},
        |cluster| {
            let roles = cluster.assign_roles();
            cluster.drop_packets(|packet| has_kind(packet, VoteKind::Propose));
            cluster.wait_until("a seal is permitted", |cluster| {
                cluster.iter_nodes().all(|node| cluster.read_status(node).blockers.is_empty())
            })?;
            script(cluster, roles)
        },
    );
}

/// A1, S5: the other candidate without a conviction is as slow.
#[test]
fn slow_validators_do_not_replace_each_other_if_all_fast_ones_have_convictions() {
    // S4: each abort doubles the minimum duration of the BFT epoch.
    let wait_for_seal = |script: &mut Script| {
        script.run_until("all are in optimistic mode", Duration::from_secs(300), |it| {
            it.iter_nodes().all(|node| it.get_sequencer(node).is_some())
        })
    };
    crate::script::run_with_settings(
        7,
        |_| {},
        |script| {
            wait_for_seal(script)?;
            for fast in 2..7 {
                convict_of_double_vote(script, fast)?;
                script.wait_until("the flag is cleared", |it| {
                    !it.read_status(0).peers[fast].is_flagged
                })?;
                wait_for_seal(script)?;
                // The invariants assume that faulty validators sign every vote, and hold for at most f.
                script.mark_honest(fast);
            }
            set_fsync_delay(script, &[0, 1], Duration::from_millis(100))?;
            script.set_request_rate(5.0);
            script.run_for(Duration::from_secs(6))?;
            wait_for_seal(script)?;
            assert!(matches!(script.get_sequencer(0), Some(0 | 1)));
            script.require_stable_sequencer()
        },
    );
}

fn convict_of_double_vote(script: &mut Script, accused: NodeId) -> Outcome {
    let evidence = script.get_consortium().sign_conflicting_votes(to_index(accused), Epoch(0));
    script
        .list_nodes()
        .into_iter()
        .for_each(|node| submit_evidence(script, node, accused, evidence.clone()));
    script.wait_until("z is flagged", |script| {
        script.iter_nodes().all(|node| script.read_status(node).peers[accused].is_flagged)
    })
}

fn convict_of_false_response(
    script: &mut Script,
    accused: NodeId,
    positions: Range<u64>,
) -> Outcome {
    let consortium = script.get_consortium();
    let head = Arc::new(consortium.certify_header(script.read_state(accused).header));
    let evidence = consortium.sign_false_response(to_index(accused), head, positions);
    submit_evidence(script, (accused + 1) % 4, accused, evidence);
    wait_for_conviction(script, accused, OffenseKind::FalseResponse)
}

/// Requires that BFT mode lasts and commits, and that `observer` gives `reason` about `culprit`.
fn require_bft_mode(
    script: &mut Script,
    observer: NodeId,
    reason: BlockerReason,
    culprit: NodeId,
) -> Outcome {
    script.run_for(HOLD_DURATION)?;
    script.require_progress(&script.list_nodes())?;
    let status = script.read_status(observer);
    assert_eq!((status.mode, status.blockers), (Mode::Bft, vec![build_blocker(reason, culprit)]));
    Ok(())
}
