//! B7, F5, R5: a quorum whose round trip is many seconds.

use std::time::Duration;

use kiravale_simulator::{LinkFaults, NodeId};

use crate::script::{Script, run_bft, run_optimistic};

/// Sets the round trip of every link of `slow_nodes`.
fn set_round_trip(script: &mut Script, slow_nodes: &[NodeId], round_trip: Duration) {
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

/// S5 omits a suspended validator from a quorum's round trip, and A1 counts it.
#[test]
#[should_panic(expected = "the elected sequencer was replaced")]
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
        let epoch = script.read_status(distant).epoch;
        script.run_for(Duration::from_secs(10))?;
        assert_eq!(script.read_status(distant).epoch, epoch, "the elected sequencer was replaced");
        script.drain_clients()
    });
}
