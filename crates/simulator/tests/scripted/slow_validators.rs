//! A1, B7: validators whose disks or builds are slow.

use std::time::Duration;

use kiravale_consensus::{Message, Parameters, TermLength};
use kiravale_ledger::DiskFaults;
use kiravale_simulator::{LinkFaults, NodeId, Packet, Settings};
use kiravale_types::VoteKind;

use crate::script::{
    Outcome, Script, has_kind, run_bft, run_optimistic, run_with_seed, run_with_settings,
};
use crate::slow_links::set_round_trip;

pub fn set_fsync_delay(script: &mut Script, nodes: &[NodeId], fsync_delay: Duration) -> Outcome {
    let faults = DiskFaults { fsync_delay, ..DiskFaults::default() };
    nodes.iter().try_for_each(|&node| script.set_disk_faults(node, faults))
}

/// Commits three requests in turn, each within `timeout`.
fn commit_requests(script: &mut Script, node: NodeId, timeout: Duration) -> Outcome {
    for _ in 0..3 {
        let key = script.submit_new_request(node).get_key();
        let is_committed =
            script.try_run_until(timeout, |it| it.find_position(node, &key).is_some())?;
        assert!(is_committed, "a request takes over {timeout:?}");
    }
    Ok(())
}

#[test]
fn quorum_commits_however_slow_its_disks_are() {
    for (validator_count, down_count, slow_count) in [(4, 1, 1), (7, 2, 1), (4, 0, 2), (4, 0, 4)] {
        for delay in [1250, 4000, 20_000].map(Duration::from_millis) {
            run_with_settings(
                validator_count,
                |_| {},
                |script| {
                    script.wait_for_optimistic_mode()?;
                    let nodes = script.list_nodes();
                    let (down, running) = nodes.split_at(down_count);
                    down.iter().for_each(|&node| script.kill_node(node));
                    set_fsync_delay(script, &running[..slow_count], delay)?;
                    commit_requests(script, validator_count - 1, 20 * delay)?;
                    set_fsync_delay(script, running, Duration::ZERO)?;
                    // The sync that is running keeps its delay.
                    script.run_for(delay)?;
                    script.require_progress(running)
                },
            );
        }
    }
}

#[test]
fn quorum_commits_if_one_disk_and_another_link_are_slow() {
    commit_with_slow_disk_and_slow_link(20);
}

/// A commit can wait for three syncs in series, and the slow disk's validator can lose a term as a leader.
#[test]
fn commits_under_load_pause_only_for_the_faster_of_a_slow_disk_and_a_slow_link() {
    let edit_settings = |settings: &mut Settings| {
        settings.parameters.observation_window = Parameters::default().observation_window;
    };
    for (disk_ms, link_ms) in [(700, 1000), (1500, 2000), (4000, 4000), (1500, 8000)] {
        let [fsync_delay, round_trip] = [disk_ms, link_ms].map(Duration::from_millis);
        let max_gap = 6 * fsync_delay.min(round_trip);
        run_with_seed(4, 0, edit_settings, |script| {
            script.wait_for_optimistic_mode()?;
            let [fast, slow_disk, slow_link, _] = script.assign_roles();
            script.set_request_rate(5.0);
            set_fsync_delay(script, &[slow_disk], fsync_delay)?;
            set_round_trip(script, &[slow_link], round_trip);
            // F5: the deadline follows a slow link after 48 heartbeats.
            script.run_for(Duration::from_secs(20))?;
            let (end, abort_count) =
                (script.get_now() + Duration::from_secs(60), script.count_branch("aborted"));
            while script.get_now() < end {
                let height = script.get_max_height(&[fast]);
                let has_committed =
                    script.try_run_until(max_gap, |it| it.get_max_height(&[fast]) > height)?;
                assert!(has_committed, "commits pause for over {max_gap:?}");
            }
            assert_eq!(script.count_branch("aborted"), abort_count, "the mode keeps switching");
            Ok(())
        });
    }
}

/// F5: under load each sync waits for the running one, and each batch for the leader's previous view.
#[test]
fn leaders_keep_their_terms_while_all_disks_are_slow() {
    for fsync_delay in [250, 700, 1500].map(Duration::from_millis) {
        run_bft(|script| {
            let nodes = script.list_nodes();
            script.set_request_rate(5.0);
            set_fsync_delay(script, &nodes, fsync_delay)?;
            script.run_for(12 * fsync_delay)?;
            let nullified_count = script.count_branch("view_nullified");
            script.run_for(Duration::from_secs(20))?;
            assert_eq!(script.count_branch("view_nullified"), nullified_count);
            script.drain_clients()
        });
    }
}

/// K650, K8: the heartbeats of the needed validator show no delay, as on a processor that is often taken from it.
#[test]
#[should_panic(expected = "terms keep failing")]
fn terms_stop_failing_while_the_votes_of_a_quorum_miss_the_deadline() {
    let edit_settings = |settings: &mut Settings| {
        settings.parameters.pin_bft_mode = true;
        settings.parameters.term_length = TermLength::DEFAULT;
    };
    run_with_settings(4, edit_settings, |script| {
        let [late, down, ..] = script.assign_roles();
        script.kill_node(down);
        script.set_request_rate(1.0);
        script.hold_packets(move |it| it.source == late && has_kind(it, VoteKind::Notarize));
        let count_failures = |script: &mut Script, release_count| {
            let initial_count = script.count_branch("view_nullified");
            for _ in 0..release_count {
                script.run_for_ms(1100)?;
                script.release_packets(|_| true);
            }
            Ok(script.count_branch("view_nullified") - initial_count)
        };
        assert_ne!(count_failures(script, 30)?, 0);
        assert_eq!(count_failures(script, 15)?, 0, "terms keep failing");
        script.deliver_all();
        script.drain_clients()
    });
}

/// S2: in BFT mode such a cluster takes over 2 s for a commit.
#[test]
fn optimistic_mode_returns_while_all_disks_are_slow() {
    let edit_settings = |settings: &mut Settings| {
        settings.parameters.observation_window = Parameters::default().observation_window;
    };
    run_with_seed(4, 0, edit_settings, |script| {
        script.wait_for_optimistic_mode()?;
        script.set_request_rate(5.0);
        let nodes = script.list_nodes();
        set_fsync_delay(script, &nodes, Duration::from_millis(400))?;
        script.run_for(Duration::from_secs(5))?;
        let epoch = script.read_state(0).epoch;
        script.inject_abort(1);
        let has_returned = script.try_run_until(Duration::from_secs(40), |script| {
            let is_later = script.get_chain_state(0).is_some_and(|state| state.epoch > epoch);
            is_later && script.get_sequencer(0).is_some()
        })?;
        assert!(has_returned, "optimistic mode does not return");
        Ok(())
    });
}

#[test]
fn slower_of_a_slow_disk_and_a_slow_link_delays_no_request() {
    commit_with_slow_disk_and_slow_link(6);
}

/// Some quorum has fast disks and another has fast links, but none has both. Once the timeouts have
/// adapted, a request may take `latency_factor` times the shorter of the two delays.
fn commit_with_slow_disk_and_slow_link(latency_factor: u32) {
    let delays_ms = [(700, 1000), (1500, 2000), (4000, 4000), (20_000, 2000), (1500, 8000)];
    for (disk_ms, link_ms) in delays_ms {
        let [fsync_delay, round_trip] = [disk_ms, link_ms].map(Duration::from_millis);
        run_optimistic(|script| {
            let nodes @ [fast, slow_disk, slow_link, _] = script.assign_roles();
            set_fsync_delay(script, &[slow_disk], fsync_delay)?;
            set_round_trip(script, &[slow_link], round_trip);
            commit_requests(script, fast, 20 * fsync_delay.max(round_trip))?;
            commit_requests(script, fast, latency_factor * fsync_delay.min(round_trip))?;
            set_fsync_delay(script, &nodes, Duration::ZERO)?;
            set_round_trip(script, &nodes, Duration::ZERO);
            script.run_for(fsync_delay.max(round_trip))?;
            script.require_progress(&nodes)
        });
    }
}

#[test]
fn quorum_commits_if_one_builder_and_another_disk_or_link_are_slow() {
    for is_link_slow in [false, true] {
        run_optimistic(|script| {
            let ([fast, slow_builder, other, _], delay) =
                (script.assign_roles(), Duration::from_secs(4));
            script.set_build_delay(slow_builder, delay);
            match is_link_slow {
                true => set_round_trip(script, &[other], delay),
                false => set_fsync_delay(script, &[other], delay)?,
            }
            commit_requests(script, fast, 20 * delay)
        });
    }
}

#[test]
fn quorum_that_needs_slow_builds_commits() {
    run_optimistic(|script| {
        let [a, b, slow, down] = script.assign_roles();
        let delay = Duration::from_secs(4);
        script.kill_node(down);
        script.set_build_delay(slow, delay);
        commit_requests(script, a, 20 * delay)?;
        script.start_node(down)?;
        script.require_progress(&[a, b, down])
    });
}

#[test]
fn slow_disk_aborts_once_and_only_at_the_sequencer() {
    for (slow_range, expected_epoch) in [(0..1, 1), (3..4, 3), (0..4, 1)] {
        run_optimistic(|script| {
            let nodes = script.assign_roles();
            set_fsync_delay(script, &nodes[slow_range.clone()], Duration::from_millis(100))?;
            script.set_request_rate(20.0);
            script.run_for(Duration::from_secs(15))?;
            assert_eq!(script.read_status(nodes[1]).epoch.0, expected_epoch);
            script.drain_clients()
        });
    }
}

/// A1, S5: after the restarts, only the validator with the slow disk has caused no abort.
#[test]
fn rolling_restart_elects_no_sequencer_that_is_replaced_for_its_disk() {
    for fsync_delay in [40, 75, 200].map(Duration::from_millis) {
        run_optimistic(|script| {
            let [slow, fast @ ..] = script.assign_roles();
            set_fsync_delay(script, &[slow], fsync_delay)?;
            script.set_request_rate(5.0);
            script.restart_in_turn(&fast)?;
            script.require_stable_sequencer()
        });
    }
}

/// The last sync of `a` is slow. The leader's disk then hangs, so the report of `a` is the q-th lowest.
#[test]
fn past_slow_sync_extends_no_timeout() {
    let run_script = |script: &mut Script| {
        let ([a, b, ..], delay) = (script.assign_roles(), Duration::from_secs(10));
        set_fsync_delay(script, &[a], delay)?;
        script.submit_new_request(b);
        script.run_for(6 * delay)?;
        set_fsync_delay(script, &[a], Duration::ZERO)?;
        // The sync that is running keeps its delay.
        script.run_for(delay + Duration::from_secs(2))?;
        let [voters @ .., leader] = script.assign_roles();
        assert_ne!(leader, a);
        set_fsync_delay(script, &[leader], 100 * delay)?;
        script.require_progress(&voters)
    };
    run_bft(run_script);
    run_optimistic(run_script);
}

/// Returns the build duration in the next heartbeat of `node`.
fn read_build_duration_ms(script: &mut Script, node: NodeId) -> u32 {
    let get_duration_ms = move |packet: &Packet| match packet.get_message()? {
        Message::Heartbeat(heartbeat) if packet.source == node => Some(heartbeat.build_duration_ms),
        _ => None,
    };
    script.hold_packets(move |packet| get_duration_ms(packet).is_some());
    script.wait_until("a heartbeat is sent", |it| !it.get_held_packets().is_empty()).unwrap();
    let duration_ms = get_duration_ms(&script.get_held_packets()[0]).unwrap();
    script.drop_packets(|_| false);
    script.release_packets(|_| true);
    duration_ms
}

#[test]
fn slow_build_is_reported_for_longer_only_if_it_repeats() {
    for (build_count, retention_ms) in [(1, 1000), (2, 41_000)] {
        run_bft(|script| {
            let [a, .., leader] = script.assign_roles();
            script.set_build_delay(a, Duration::from_secs(10));
            for _ in 0..build_count {
                script.submit_new_request(leader);
                script.run_for_ms(10_500)?;
            }
            script.run_for_ms(retention_ms - 1000)?;
            assert!(read_build_duration_ms(script, a) >= 10_000);
            script.run_for_ms(1000)?;
            assert_eq!(read_build_duration_ms(script, a), 0);
            Ok(())
        });
    }
}

/// A voter has no build of its own to measure while it waits for the leader's.
#[test]
fn validators_whose_builds_are_all_slow_commit_after_idle_periods() {
    for delay in [1250, 4000, 20_000].map(Duration::from_millis) {
        run_optimistic(|script| {
            script.list_nodes().into_iter().for_each(|node| script.set_build_delay(node, delay));
            commit_requests(script, 0, 20 * delay)?;
            script.run_for(20 * delay)?;
            commit_requests(script, 0, 20 * delay)
        });
    }
}

/// S5: the candidate's own round trip exceeds that of its peers.
#[test]
fn rolling_restart_elects_no_distant_sequencer_that_is_replaced_for_its_disk() {
    run_with_settings(
        4,
        |settings| settings.max_link_delay = Duration::ZERO,
        |script| {
            script.wait_for_optimistic_mode()?;
            let [slow, fast @ ..] = script.assign_roles();
            let faults =
                LinkFaults { added_delay: Duration::from_millis(33), ..LinkFaults::default() };
            script.set_link_faults(&[slow], &fast, faults);
            script.set_link_faults(&fast, &[slow], faults);
            set_fsync_delay(script, &[slow], Duration::from_millis(42))?;
            script.set_request_rate(1.0);
            script.restart_in_turn(&fast)?;
            script.set_request_rate(5.0);
            script.require_stable_sequencer()
        },
    );
}
