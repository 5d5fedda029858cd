//! A1, F5, S4: a missed deadline causes a switch, nothing less does, and the switch for a stalled voter is short.

use std::time::Duration;

use kiravale_consensus::{Behavior, Message};
use kiravale_simulator::{LinkFaults, NodeId, Payload, Settings};
use kiravale_types::VoteKind::{Accept, Notarize, Nullify, Propose};
use kiravale_types::{Epoch, ValidatorIndex};

use crate::invalid_blocks::{add_batch, build_draft, sign_batch};
use crate::script::{
    Outcome, Script, has_kind, is_protocol_packet_from, run_bft, run_optimistic, run_with_settings,
};

/// A batch then waits for three builds, which is twice the progress timeout.
const BUILD_DELAY: Duration = Duration::from_millis(700);
const LINK_DELAY: Duration = Duration::from_millis(50);

/// No load reduction shortens these builds, so every leader misses the deadline.
#[test]
fn requests_commit_although_all_validators_build_too_slowly_for_the_deadline() {
    run_optimistic(|script| {
        start_overload(script, &script.list_nodes());
        script.run_for(Duration::from_secs(1))?;
        script.inject_abort(0);
        script.run_for(Duration::from_secs(14))?;
        script.drain_clients()?;
        // Each of the four validators counts the one abort.
        assert_eq!(script.count_branch("aborted"), 4);
        Ok(())
    });
}

#[test]
fn slow_builds_on_all_validators_cause_no_abort() {
    run_optimistic(|script| {
        start_overload(script, &script.list_nodes());
        script.run_for(Duration::from_secs(15))?;
        script.drain_clients()?;
        assert_eq!(script.count_branch("aborted"), 0, "slow honest validators abort");
        Ok(())
    });
}

#[test]
fn one_build_of_1500_ms_causes_no_abort() {
    run_optimistic(|script| {
        let [a, b, c, _] = script.assign_roles();
        [a, b, c]
            .iter()
            .for_each(|&node| script.set_build_delay(node, Duration::from_millis(1500)));
        script.submit_new_request(a);
        script.run_for_ms(2200)?;
        assert_eq!(script.count_branch("aborted"), 0, "slow honest validators abort");
        Ok(())
    });
}

#[test]
fn simultaneous_pause_of_all_validators_causes_no_abort() {
    run_optimistic(|script| {
        add_link_delay(script)?;
        script.set_request_rate(50.0);
        for is_paused in [true, false] {
            script.run_for(Duration::from_secs(3))?;
            script.iter_nodes().for_each(|node| script.set_paused(node, is_paused));
        }
        script.run_for(Duration::from_secs(1))?;
        script.drain_clients()?;
        assert_eq!(script.count_branch("aborted"), 0);
        Ok(())
    });
}

/// Its blocks commit less than a progress timeout apart.
#[test]
fn sequencer_that_alone_builds_slowly_is_replaced() {
    run_optimistic(|script| {
        let [a, _, _, sequencer] = script.assign_roles();
        start_overload(script, &[sequencer]);
        script.run_for(Duration::from_secs(2))?;
        assert!(script.read_status(a).epoch > Epoch(1));
        Ok(())
    });
}

/// The voters are never idle, and the abort comes as early as without load.
#[test]
fn sequencer_that_censors_under_overload_is_replaced() {
    run_optimistic(|script| {
        let [a, b, c, sequencer] = script.assign_roles();
        [a, b, c].iter().for_each(|&node| script.set_build_delay(node, Duration::from_millis(25)));
        let censored_validators = vec![ValidatorIndex(a as u16)];
        script.set_behavior(sequencer, Some(Behavior::Censor { censored_validators }));
        script.submit_new_request(a);
        for _ in 0..160 {
            script.submit_new_request(b);
            script.run_for_ms(10)?;
        }
        assert!(script.read_status(a).epoch > Epoch(1));
        Ok(())
    });
}

/// The other lanes commit throughout, so only the deadline of the omitted batch ends the term.
#[test]
fn bft_leader_that_censors_is_replaced() {
    run_bft(|script| {
        let nodes = script.list_nodes();
        script.require_progress(&nodes)?;
        let [a, b, _, leader] = script.assign_roles();
        // The leader ignores the lane of `a`, and never resigns.
        script.drop_packets(move |packet| match &*packet.payload {
            Payload::Batch(batch) => {
                packet.destination == leader && batch.get_id().owner.as_usize() == a
            }
            _ => packet.source == leader && has_kind(packet, Nullify),
        });
        let keys = [a, b].map(|node| script.submit_new_request(node).get_key());
        for (duration_ms, expected_commits) in [(500, [false, true]), (1000, [true, true])] {
            for _ in 0..duration_ms / 20 {
                script.submit_new_request(b);
                script.run_for_ms(20)?;
            }
            assert_eq!(keys.map(|key| script.find_position(b, &key).is_some()), expected_commits);
        }
        assert!(script.count_branch("nullify_timeout") > 0);
        Ok(())
    });
}

/// The block names a tip that never arrives, and the voters verify each batch below it.
#[test]
fn stream_of_batches_for_an_incomplete_block_does_not_postpone_the_abort() {
    run_optimistic(|script| {
        let [a, b, c, z] = script.assign_roles();
        // Without announcements no batch is available, so only the commit is overdue.
        script.drop_packets(move |packet| {
            is_protocol_packet_from(packet, z)
                || matches!(packet.get_message(), Some(Message::Announcements(_)))
        });
        let batches = std::iter::successors(Some(sign_batch(script, z, None, &[])), |parent| {
            Some(sign_batch(script, z, Some(parent), &[]))
        });
        let batches: Vec<_> = batches.take(12).collect();
        let (tip, streamed) = batches.split_last().unwrap();
        let draft = add_batch(build_draft(script, z), tip);
        let block = script.build_block(z, &draft).unwrap();
        script.inject_proposals(z, &[a, b, c], &[block]);
        for batch in streamed {
            script.inject_payload(z, &[a, b, c], Payload::Batch(batch.clone()));
            script.run_for_ms(100)?;
        }
        assert!(script.read_status(a).epoch > Epoch(1));
        Ok(())
    });
}

/// F5: each build is on time, so their total is what the sequencer has caused.
#[test]
fn own_build_does_not_postpone_the_complaint_about_its_commit() {
    for (total_build_ms, is_abort_expected) in [(800, false), (1200, true)] {
        run_optimistic(|script| {
            let [a, b, c, z] = script.assign_roles();
            script.drop_packets(move |packet| is_protocol_packet_from(packet, z));
            let build_delay = Duration::from_millis(100);
            [a, b, c].iter().for_each(|&node| script.set_build_delay(node, build_delay));
            let now = script.read_wall_clock(z);
            let blocks = script.build_chain(z, now, total_build_ms / 100);
            script.inject_proposals(z, &[a, b, c], &blocks);
            script.run_for_ms(2200)?;
            assert_eq!(script.count_branch("aborted") > 0, is_abort_expected);
            Ok(())
        });
    }
}

#[test]
fn own_build_postpones_the_complaint_by_at_most_1500_ms() {
    for (build_delay_ms, is_abort_expected) in [(2300, false), (2700, true)] {
        run_optimistic(|script| {
            let [a, b, c, _] = script.assign_roles();
            let build_delay = Duration::from_millis(build_delay_ms);
            [a, b, c].iter().for_each(|&node| script.set_build_delay(node, build_delay));
            script.submit_new_request(a);
            script.run_for_ms(3700)?;
            assert_eq!(script.count_branch("aborted") > 0, is_abort_expected);
            Ok(())
        });
    }
}

/// The blocks commit, and all of them arrived before the omitted batch.
#[test]
fn queue_of_expensive_blocks_does_not_postpone_the_abort() {
    run_optimistic(|script| {
        let [a, b, c, z] = script.assign_roles();
        script.drop_packets(move |packet| is_protocol_packet_from(packet, z));
        [a, b, c].iter().for_each(|&node| script.set_build_delay(node, BUILD_DELAY));
        let now = script.read_wall_clock(z);
        let blocks = script.build_chain(z, now, 10);
        script.inject_proposals(z, &[a, b, c], &blocks);
        script.submit_new_request(a);
        script.run_for_ms(1200)?;
        assert!(script.read_status(a).epoch > Epoch(1));
        Ok(())
    });
}

/// The worst request is three message delays old at the abort, and the handover takes four.
#[test]
fn handover_after_the_stall_of_a_voter_costs_no_timeout() {
    run_with_settings(
        7,
        |settings| settings.max_link_delay = Duration::ZERO,
        |script| {
            script.wait_for_optimistic_mode()?;
            add_link_delay(script)?;
            let sequencer = script.get_sequencer(0).unwrap();
            let (paused, ingress) = ((sequencer + 1) % 7, (sequencer + 2) % 7);
            script.set_paused(paused, true);
            let (mut pending, mut max_latency) = (Vec::new(), Duration::ZERO);
            for _ in 0..300 {
                pending.push((script.submit_new_request(ingress).get_key(), script.get_now()));
                script.run_for_ms(10)?;
                pending.retain(|(key, _)| script.find_position(ingress, key).is_none());
                max_latency = max_latency.max(script.get_now() - pending[0].1);
            }
            assert_eq!(script.read_state(ingress).epoch, Epoch(2));
            // The margin is for pacing, polls and syncs.
            assert!(max_latency < 7 * LINK_DELAY + Duration::from_millis(80), "{max_latency:?}");
            Ok(())
        },
    );
}

/// It stops ordering shortly before the abort, and proposes no handover.
#[test]
fn sequencer_gains_no_time_by_an_abort() {
    run_optimistic(|script| {
        let [a, b, stalled, sequencer] = script.assign_roles();
        add_link_delay(script)?;
        script.set_paused(stalled, true);
        script.run_for_ms(1500)?;
        script.drop_packets(move |packet| {
            packet.source == sequencer && (has_kind(packet, Accept) || has_kind(packet, Propose))
        });
        script.submit_new_request(a);
        let submitted_at = script.get_now();
        script.wait_for_votes(&[a, b], Notarize, Epoch(2))?;
        let timeout = script.get_now() - submitted_at;
        assert!(timeout < Duration::from_millis(1400), "{timeout:?}");
        script.deliver_all();
        script.require_progress(&[a, b, sequencer])
    });
}

#[test]
fn links_that_become_slower_cause_no_refusal_and_no_abort() {
    run_optimistic(|script| {
        let nodes = script.assign_roles();
        let added_delay = Duration::from_millis(300);
        let faults = LinkFaults { added_delay, ..LinkFaults::default() };
        // Two slow validators are more than f, so every quorum is slow.
        for slow_count in [1, 2, 0] {
            script.set_link_faults(&nodes, &nodes, LinkFaults::default());
            script.set_link_faults(&nodes[..slow_count], &nodes, faults);
            script.run_for(Duration::from_secs(3))?;
            assert!(nodes.iter().all(|&node| script.read_status(node).refusal.is_none()));
        }
        assert_eq!(script.count_branch("aborted"), 0);
        Ok(())
    });
}

#[test]
fn requests_commit_at_a_round_trip_of_six_seconds() {
    run_bft(|script| {
        let nodes @ [a, _, _, leader] = script.assign_roles();
        let faults = LinkFaults { added_delay: Duration::from_secs(3), ..LinkFaults::default() };
        script.set_link_faults(&nodes, &nodes, faults);
        script.kill_node(leader);
        script.run_for(Duration::from_secs(20))?;
        let key = script.submit_new_request(a).get_key();
        script.run_for(Duration::from_secs(120))?;
        assert!(script.find_position(a, &key).is_some(), "nothing commits at a round trip of 6 s");
        Ok(())
    });
}

/// With the long window, the flapping validator's observation sets the length of a BFT epoch. With
/// the short one, the minimum duration does.
#[test]
fn each_abort_doubles_the_bft_epoch_until_calm_minutes_halve_it() {
    for (window_ms, first_duration_ms) in [(2000, 4000), (20, 1000)] {
        let edit_settings = |settings: &mut Settings| {
            settings.parameters.observation_window = Duration::from_millis(window_ms)
        };
        run_with_settings(4, edit_settings, |script| {
            script.wait_for_optimistic_mode()?;
            let [flapping, observer, ..] = script.assign_roles();
            for (calm_minutes, factor) in [(0, 1), (0, 2), (0, 4), (21, 2)] {
                script.run_for(Duration::from_secs(60 * calm_minutes))?;
                script.set_paused(flapping, true);
                script
                    .wait_until("the abort", |script| script.get_sequencer(observer).is_none())?;
                let aborted_at = script.get_now();
                script.set_paused(flapping, false);
                script.wait_for_optimistic_mode()?;
                let duration = script.get_now() - aborted_at;
                let expected = factor * Duration::from_millis(first_duration_ms);
                let margin = Duration::from_millis(900);
                assert!((expected..expected + margin).contains(&duration), "{duration:?}");
            }
            Ok(())
        });
    }
}

fn start_overload(script: &mut Script, slow_nodes: &[NodeId]) {
    slow_nodes.iter().for_each(|&node| script.set_build_delay(node, BUILD_DELAY));
    script.set_request_rate(20.0);
}

/// It waits until the delay no longer counts as queueing, which would extend the pacing interval.
fn add_link_delay(script: &mut Script) -> Outcome {
    let nodes = script.list_nodes();
    let faults = LinkFaults { added_delay: LINK_DELAY, ..LinkFaults::default() };
    script.set_link_faults(&nodes, &nodes, faults);
    script.run_for(Duration::from_secs(45))
}
