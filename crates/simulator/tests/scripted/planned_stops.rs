//! A4: a planned stop costs no timeout.

use std::cell::RefCell;
use std::rc::Rc;

use kiravale_consensus::{Event, Heartbeat, Message, Phase, TermLength};
use kiravale_simulator::{COMMIT_RESUME_TIMEOUT, NodeId, Violation};
use kiravale_types::{AbortCause, Backoff, ComplaintCause, Mode, ValidatorIndex};

use crate::live_set_changes::{LINK_DELAY, run_distant};
use crate::script::{Outcome, Script, run_bft, run_optimistic};
use crate::single_submissions::SingleSubmissions;

/// Stops `node` under load for `outage_ms`, and requires that no request is lost or waits for a timeout.
/// The stop may end one term in BFT mode, or if `node` would lead the handover.
fn restart_under_load(script: &mut Script, node: NodeId, outage_ms: u64) -> Outcome {
    let timeout_count = script.count_branch("nullify_timeout");
    let may_lead =
        script.read_status(node).mode == Mode::Bft || script.predict_handover_leader() == node;
    // Each validator counts the term, and `node` counts it again when it replays its log.
    let max_new_count = if may_lead { 5 } else { 0 };
    let (mut load, nullified_count) =
        (SingleSubmissions::new(script.list_nodes()), script.count_branch("view_nullified"));
    load.run_for_ms(script, 500)?;
    load.nodes.retain(|&other| other != node);
    script.push_event(node, Event::StopRequested);
    let deadline = script.get_now() + 12 * LINK_DELAY;
    load.run_until(script, |script| script.is_ready_to_stop(node))?;
    assert!(script.get_now() <= deadline);
    script.kill_node(node);
    load.move_pending(node, (node + 1) % 4);
    load.run_for_ms(script, outage_ms)?;
    script.start_node(node)?;
    load.require_all_commits(script)?;
    assert!(script.count_branch("view_nullified") <= nullified_count + max_new_count);
    assert_eq!(script.count_branch("nullify_timeout"), timeout_count);
    assert!(load.max_latency <= 9 * LINK_DELAY, "the highest latency is {:?}", load.max_latency);
    script.wait_for_phase(node, Phase::Voting)
}

#[test]
fn stop_of_a_voter_or_the_sequencer_blames_nobody() {
    for role in 0..4 {
        run_distant(4, |script| {
            let node = script.assign_roles()[role];
            restart_under_load(script, node, 3000)?;
            let state = script.read_state(node);
            let cause = ComplaintCause::PlannedStop(ValidatorIndex(node as u16));
            assert_eq!(state.last_abort, Some(AbortCause::Complaints(cause)));
            assert!(state.is_epoch_planned());
            assert_eq!(
                [state.abort_backoff, state.validators[node].abort_backoff],
                [Backoff::default(); 2]
            );
            script.wait_for_optimistic_mode()
        });
    }
}

/// The outage spans four terms, so the stopped validator is also a scheduled leader.
#[test]
fn stopped_leader_resigns_once() {
    run_distant(4, |script| {
        script.set_ledger_damaged(0, true);
        let action = script.prepare_rotation(0);
        crate::governance::pass_action(script, action, &[0])?;
        crate::governance::wait_for_set(script, &[0, 1, 2, 3], 1)?;
        script.run_for_ms(1000)?;
        restart_under_load(script, script.assign_roles()[3], 15_000)?;
        assert_ne!(script.count_branch("nullify_leader_resigned"), 0);
        assert!(script.read_state(0).is_epoch_planned());
        Ok(())
    });
}

#[test]
fn fourth_stop_in_a_row_counts_as_a_stall() {
    run_optimistic(|script| {
        for is_planned in [true, true, true, false] {
            assert!(script.stop_node(0)?);
            script.start_node(0)?;
            script.wait_for_optimistic_mode()?;
            assert_eq!(script.read_state(1).is_epoch_planned(), is_planned);
        }
        Ok(())
    });
}

#[test]
fn validator_without_a_quorum_stops_at_once() {
    run_optimistic(|script| {
        [1, 2].into_iter().for_each(|node| script.kill_node(node));
        script.submit_new_request(0);
        assert!(script.stop_node(0)?);
        Ok(())
    });
}

/// Drops every packet of the faulty `leader` but its heartbeats, which announce a stop to the voters for
/// which `is_told` holds after `stop_delay_ms`. It requires that a request commits within [`COMMIT_RESUME_TIMEOUT`].
fn commit_despite_false_stop(
    script: &mut Script,
    leader: NodeId,
    stop_delay_ms: u64,
    is_told: impl Fn(NodeId) -> bool,
) -> Outcome {
    let heartbeats = Rc::new(RefCell::new(Vec::new()));
    let intercepted = heartbeats.clone();
    script.drop_packets(move |packet| {
        if packet.source == leader
            && let Some(&Message::Heartbeat(heartbeat)) = packet.get_message()
        {
            intercepted.borrow_mut().push((packet.destination, heartbeat));
        }
        packet.source == leader
    });
    let ingress = (leader + 1) % 4;
    let key = script.submit_new_request(ingress).get_key();
    for elapsed_ms in 0..COMMIT_RESUME_TIMEOUT.as_millis() as u64 {
        for (voter, heartbeat) in heartbeats.take() {
            let is_stopping = elapsed_ms >= stop_delay_ms && is_told(voter);
            let message = Message::Heartbeat(Heartbeat { is_stopping, ..heartbeat });
            script.inject_message(leader, &[voter], message);
        }
        script.run_for_ms(1)?;
        if script.find_position(ingress, &key).is_some() {
            return Ok(());
        }
    }
    Err(Violation::Timeout("the request commits".to_owned()))
}

/// K490: the leader announces its stop to all voters, to two of them, or to one.
#[test]
fn conflicting_stop_announcements_cost_one_term() {
    for told_count in 1..=3 {
        run_bft(|script| {
            let leader = script.assign_roles()[3];
            let is_told = |voter| (voter + 4 - leader) % 4 <= told_count;
            commit_despite_false_stop(script, leader, 0, is_told)?;
            assert!(script.count_branch("nullify_leader_resigned") >= told_count.min(2) as u64);
            let view = script.read_status((leader + 1) % 4).view;
            assert_eq!(TermLength::DEFAULT.get_term(view), 2);
            Ok(())
        });
    }
}

/// The sequencer proposes nothing, announces a stop, and then takes no part in the handover.
#[test]
fn false_stop_of_a_stalling_sequencer_delays_no_commit_beyond_the_timeout() {
    for stop_delay_ms in [0, 300, 700] {
        run_optimistic(|script| {
            let sequencer = script.assign_roles()[3];
            commit_despite_false_stop(script, sequencer, stop_delay_ms, |_| true)
        });
    }
}
