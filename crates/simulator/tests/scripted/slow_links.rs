//! B7, F5, R5: a quorum whose round trip is many seconds.

use std::time::Duration;

use kiravale_simulator::{COMMIT_RESUME_TIMEOUT, LinkFaults, NodeId, Violation};
use kiravale_types::RequestKey;

use crate::script::{Outcome, Script, run_bft, run_optimistic, run_with_settings};

const LONG_ROUND_TRIP: Duration = Duration::from_secs(1);

/// Sets the round trip of every link of `slow_nodes`.
pub fn set_round_trip(script: &mut Script, slow_nodes: &[NodeId], round_trip: Duration) {
    let faults = LinkFaults { added_delay: round_trip / 2, ..LinkFaults::default() };
    let nodes = script.list_nodes();
    script.set_link_faults(slow_nodes, &nodes, faults);
    script.set_link_faults(&nodes, slow_nodes, faults);
}

#[test]
fn quorum_commits_within_three_round_trips_of_any_length() {
    for round_trip in [4, 6, 20].map(Duration::from_secs) {
        for slow_count in [4, 1] {
            run_optimistic(|script| {
                let nodes @ [a, b, c, down] = script.assign_roles();
                set_round_trip(script, &nodes[..slow_count], round_trip);
                script.kill_node(down);
                // The deadline follows after 48 heartbeats, so one term can fail before that.
                script.run_for(5 * round_trip)?;
                script.submit_new_request(a);
                script.run_for(5 * round_trip)?;
                let nullified_count = script.count_branch("view_nullified");
                let mut keys = Vec::new();
                for node in [a, b, c].repeat(8) {
                    keys.push(script.submit_new_request(node).get_key());
                    script.run_for(round_trip / 3)?;
                    let mut due_keys = keys.iter().rev().skip(8);
                    assert!(
                        due_keys.all(|key| script.find_position(b, key).is_some()),
                        "a request waits over three round trips of {round_trip:?}"
                    );
                }
                assert_eq!(script.count_branch("view_nullified"), nullified_count);
                Ok(())
            });
        }
    }
}

#[test]
fn slow_links_of_f_validators_extend_no_timeout() {
    run_bft(|script| {
        let [voters @ .., leader] = script.assign_roles();
        set_round_trip(script, &[leader], Duration::from_secs(20));
        script.run_for(Duration::from_secs(60))?;
        script.require_progress(&voters)
    });
}

#[test]
fn timeouts_shrink_when_a_fast_quorum_returns() {
    run_bft(|script| {
        let [a, b, down, leader] = script.assign_roles();
        script.kill_node(down);
        set_round_trip(script, &[leader], Duration::from_secs(20));
        script.run_for(Duration::from_secs(60))?;
        script.submit_new_request(a);
        script.run_for(Duration::from_secs(2))?;
        script.start_node(down)?;
        script.require_progress(&[a, b, down])
    });
}

#[test]
fn slow_links_abort_once_and_only_at_the_sequencer() {
    for (slow_range, expected_epoch) in [(0..1, 1), (3..4, 3), (2..4, 1), (0..4, 1)] {
        run_optimistic(|script| {
            let nodes = script.assign_roles();
            script.set_request_rate(5.0);
            for (round_trip_ms, duration_s) in [(400, 40), (0, 5)] {
                let round_trip = Duration::from_millis(round_trip_ms);
                set_round_trip(script, &nodes[slow_range.clone()], round_trip);
                script.run_for(Duration::from_secs(duration_s))?;
                assert_eq!(script.read_status(nodes[1]).epoch.0, expected_epoch);
            }
            script.drain_clients()
        });
    }
}

/// S5: after the restarts, only the distant validator has caused no abort.
#[test]
fn rolling_restart_elects_no_sequencer_with_slow_links() {
    for (round_trip_ms, is_election_expected) in [(200, false), (60, true)] {
        run_optimistic(|script| {
            let [distant, near @ ..] = script.assign_roles();
            set_round_trip(script, &[distant], Duration::from_millis(round_trip_ms));
            script.set_request_rate(5.0);
            for node in near {
                script.restart_after_power_loss(&[node], Duration::from_secs(4))?;
                script.wait_for_optimistic_mode()?;
            }
            let status = script.read_status(distant);
            script.run_for(Duration::from_secs(10))?;
            assert_eq!(script.read_status(distant).epoch, status.epoch);
            assert_eq!(status.leader.unwrap().as_usize() == distant, is_election_expected);
            script.drain_clients()
        });
    }
}

/// A1, S5: the seal has no statement of the suspended validator, which completes the near quorum.
#[test]
fn sequencer_that_is_elected_beside_a_suspended_validator_is_not_replaced() {
    run_optimistic(|script| {
        let [distant, suspended, a, b] = script.assign_roles();
        set_round_trip(script, &[distant], Duration::from_millis(200));
        script.set_request_rate(5.0);
        crate::suspended_rejoin::suspend_validator(script, suspended, &[distant, a, b])?;
        for node in [a, b] {
            script.restart_after_power_loss(&[node], Duration::from_secs(4))?;
            script.wait_for_optimistic_mode()?;
        }
        assert_ne!(script.get_sequencer(a), Some(distant));
        let epoch = script.read_status(distant).epoch;
        script.run_for(Duration::from_secs(10))?;
        assert_eq!(script.read_status(distant).epoch, epoch, "the elected sequencer was replaced");
        script.drain_clients()
    });
}

/// A1, S5: the other candidates have no more aborts than the sequencer.
#[test]
fn sequencer_that_becomes_slow_beside_a_suspended_validator_is_replaced_once() {
    run_optimistic(|script| {
        let [suspended, peers @ ..] = script.assign_roles();
        script.set_request_rate(5.0);
        crate::suspended_rejoin::suspend_validator(script, suspended, &peers)?;
        let ([.., sequencer], epoch) = (script.assign_roles(), script.read_status(0).epoch);
        set_round_trip(script, &[sequencer], Duration::from_millis(200));
        script.run_for(Duration::from_secs(30))?;
        assert_eq!(script.read_status(0).epoch.0, epoch.0 + 2);
        assert_ne!(script.get_sequencer(0), Some(sequencer));
        script.drain_clients()
    });
}

/// S5: every candidate has one abort.
#[test]
fn distant_validator_with_equal_aborts_is_not_elected_beside_a_suspended_validator() {
    run_optimistic(|script| {
        let [distant, suspended, a, b] = script.assign_roles();
        set_round_trip(script, &[distant], Duration::from_millis(200));
        script.set_request_rate(5.0);
        crate::suspended_rejoin::suspend_validator(script, suspended, &[distant, a, b])?;
        script.restart_in_turn(&[distant, a, b])?;
        assert_ne!(script.get_sequencer(a), Some(distant));
        script.require_stable_sequencer()
    });
}

/// A1, S5: three of seven validators are near each other, and only one of them is near the other four.
#[test]
fn rolling_restart_elects_no_sequencer_that_is_near_only_f_others() {
    run_with_settings(
        7,
        |_| {},
        |script| {
            script.wait_for_optimistic_mode()?;
            let faults =
                LinkFaults { added_delay: Duration::from_millis(100), ..LinkFaults::default() };
            script.set_link_faults(&[0, 1], &[3, 4, 5, 6], faults);
            script.set_link_faults(&[3, 4, 5, 6], &[0, 1], faults);
            script.set_request_rate(5.0);
            script.restart_in_turn(&[2, 3, 4, 5, 6])?;
            script.require_stable_sequencer()
        },
    );
}

/// S5: every quorum of candidates includes a distant one, so the round trips in the seal exclude none.
#[test]
fn sequencer_that_is_elected_among_over_f_slow_or_suspended_validators_is_not_replaced() {
    run_with_settings(
        7,
        |_| {},
        |script| {
            script.wait_for_optimistic_mode()?;
            set_round_trip(script, &[0, 1], Duration::from_millis(200));
            script.set_request_rate(5.0);
            crate::suspended_rejoin::suspend_validator(script, 6, &[0, 1, 2, 3, 4, 5])?;
            script.restart_in_turn(&[2, 3, 4, 5])?;
            script.require_stable_sequencer()
        },
    );
}

/// Connections that lose their queued packets stall until the transport replaces them. The simulator
/// has no transport, so the script blocks new packets for its replacement delay, a tick and a redial.
#[test]
fn commits_resume_within_5_s_if_a_validator_fails_as_a_long_round_trip_ends() {
    fail_validator_after_long_round_trip(Duration::from_millis(2100));
}

/// K263: without a replacement, connections stall until the transport's shortest silence timeout.
#[test]
fn commits_resume_within_5_s_if_connections_also_stall_until_their_silence_timeout() {
    fail_validator_after_long_round_trip(Duration::from_millis(3400));
}

fn fail_validator_after_long_round_trip(stall_duration: Duration) {
    for failed_node in 0..4 {
        run_optimistic(|script| {
            let mut nodes = script.list_nodes();
            script.set_request_rate(2.0);
            for round_trip_ms in (500..=12_000).step_by(500) {
                set_round_trip(script, &nodes, Duration::from_millis(round_trip_ms));
                script.run_for(Duration::from_secs(2))?;
            }
            script.run_for(Duration::from_secs(30))?;
            script.set_link_faults(&nodes, &nodes, LinkFaults::BLOCKED);
            script.kill_node(nodes.remove(failed_node));
            let ended_at = script.get_now();
            script.run_for(stall_duration)?;
            set_round_trip(script, &nodes, Duration::ZERO);
            script.require_commit(&nodes, COMMIT_RESUME_TIMEOUT)?;
            let delay = script.get_now() - ended_at;
            assert!(
                delay <= COMMIT_RESUME_TIMEOUT,
                "commits resume more than 5 s after the round trip ended: delay is {delay:?}"
            );
            Ok(())
        });
    }
}

/// K309. The start-up query takes one round trip, and a proposal and three kinds of votes take two.
#[test]
fn starting_validator_that_a_quorum_needs_gets_the_pending_batch_without_a_fetch() {
    run_bft(|script| {
        let [restarted, owner] = stop_leader_and_voter(script)?;
        let key = script.submit_new_request(owner).get_key();
        script.run_for(5 * LONG_ROUND_TRIP)?;
        script.start_node(restarted)?;
        require_commit_within(script, owner, &key, 3.6)
    });
}

/// K139. The batch, its announcements, a proposal and two kinds of votes take half a round trip each.
#[test]
fn term_of_a_stalled_leader_ends_while_the_first_batch_is_announced() {
    run_bft(|script| {
        let [restarted, owner] = stop_leader_and_voter(script)?;
        script.start_node(restarted)?;
        script.run_for(10 * LONG_ROUND_TRIP)?;
        let key = script.submit_new_request(owner).get_key();
        require_commit_within(script, owner, &key, 2.9)
    });
}

/// Pauses the leader of an idle ledger and kills a voter. Returns that voter and a running one.
fn stop_leader_and_voter(script: &mut Script) -> Result<[NodeId; 2], Violation> {
    let mut nodes = script.list_nodes();
    set_round_trip(script, &nodes, LONG_ROUND_TRIP);
    script.drain_clients()?;
    script.run_for(5 * LONG_ROUND_TRIP)?;
    let leader = script.read_status(0).leader.unwrap().as_usize();
    nodes.retain(|&node| node != leader);
    script.kill_node(nodes[0]);
    script.set_paused(leader, true);
    Ok([nodes[0], nodes[1]])
}

fn require_commit_within(
    script: &mut Script,
    node: NodeId,
    key: &RequestKey,
    max_round_trip_count: f64,
) -> Outcome {
    let started_at = script.get_now();
    script.wait_until("the request commits", |it| it.find_position(node, key).is_some())?;
    let round_trip_count = (script.get_now() - started_at).div_duration_f64(LONG_ROUND_TRIP);
    assert!(round_trip_count <= max_round_trip_count, "round_trip_count is {round_trip_count}");
    Ok(())
}
