//! A4: a planned stop costs no timeout.

use kiravale_consensus::{Event, Phase};
use kiravale_simulator::NodeId;
use kiravale_types::{AbortCause, Backoff, ComplaintCause, ValidatorIndex};

use crate::live_set_changes::{LINK_DELAY, run_distant};
use crate::script::{Outcome, Script, run_optimistic};
use crate::single_submissions::SingleSubmissions;

/// Stops `node` under load for `outage_ms`, and requires that no request is lost or waits for a timeout.
fn restart_under_load(script: &mut Script, node: NodeId, outage_ms: u64) -> Outcome {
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
    assert_eq!(script.count_branch("view_nullified"), nullified_count);
    assert!(load.max_latency <= 9 * LINK_DELAY, "the highest latency is {:?}", load.max_latency);
    script.wait_for_phase(node, Phase::Voting)
}

#[test]
fn stop_of_a_voter_or_the_sequencer_blames_nobody() {
    for role in [0, 3] {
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
fn successor_leads_the_terms_of_a_stopped_leader() {
    run_distant(4, |script| {
        script.set_ledger_damaged(0, true);
        let action = script.prepare_rotation(0);
        crate::governance::pass_action(script, action, &[0])?;
        crate::governance::wait_for_set(script, &[0, 1, 2, 3], 1)?;
        script.run_for_ms(1000)?;
        restart_under_load(script, script.assign_roles()[3], 15_000)?;
        assert!(script.count_branch("leader_succeeded") >= 6);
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
