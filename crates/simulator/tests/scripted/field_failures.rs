//! Failures that operators of other BFT ledgers have reported.

use std::time::Duration;

use kiravale_consensus::{Behavior, Event, Message, Phase};
use kiravale_ledger::DiskFaults;
use kiravale_simulator::{Disk, LinkFaults, Packet};
use kiravale_types::limits::{MAX_BATCH_BYTES, MAX_PAYLOAD_BYTES};
use kiravale_types::{Epoch, ValidatorIndex, VoteKind};

use crate::script::{Script, run_bft, run_optimistic, run_with_settings};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn hour_without_a_quorum_inflates_no_timeout() {
    run_bft(|script| {
        let [a, b, c, d] = script.assign_roles();
        script.set_request_rate(10.0);
        script.run_for(SECOND)?;
        script.cut_power(c);
        script.cut_power(d);
        script.run_for(1800 * SECOND)?;
        script.restart_after_power_loss(&[b], 1800 * SECOND)?;
        script.run_for(10 * SECOND)?;
        script.start_node(c)?;
        script.require_progress(&[a, b, c])?;
        script.drain_clients()
    });
}

#[test]
fn rejoined_validator_completes_the_quorum_of_21() {
    run_with_settings(
        31,
        |_| {},
        |script| {
            let nodes = script.list_nodes();
            script.require_progress(&nodes)?;
            script.replace_disk(0, Disk::new_empty());
            script.start_node(0)?;
            script.wait_for_phase(0, Phase::Voting)?;
            nodes[21..].iter().for_each(|&node| script.kill_node(node));
            script.require_progress(&nodes[..21])
        },
    );
}

/// The invariants fail the run if an honest validator rejects an honest message.
#[test]
fn abort_in_any_phase_of_a_block_loses_no_request() {
    for delay_ms in (0..45).step_by(3) {
        run_optimistic(|script| {
            let [a, b, c, sequencer] = script.assign_roles();
            let request = script.submit_new_request(a);
            script.run_for_ms(delay_ms)?;
            script.inject_abort(sequencer);
            script.wait_until("the handover commits", |script| {
                script.read_state(c).epoch == Epoch(2)
            })?;
            script.require_progress(&[a, b, c])?;
            assert!(script.find_position(c, &request.get_key()).is_some());
            assert_eq!(script.count_branch("proposal_rejected"), 0);
            Ok(())
        });
    }
}

#[test]
fn power_loss_on_all_validators_in_any_phase_of_a_handover_loses_nothing() {
    for delay_ms in (0..90).step_by(6) {
        run_optimistic(|script| {
            let nodes = script.assign_roles();
            script.set_request_rate(60.0);
            script.run_for_ms(200)?;
            script.inject_abort(nodes[3]);
            script.run_for_ms(delay_ms)?;
            script.restart_after_power_loss(&nodes, Duration::ZERO)?;
            script.require_progress(&nodes)?;
            script.drain_clients()
        });
    }
}

#[test]
fn throttled_validator_catches_up_under_load_despite_false_heights() {
    run_with_settings(
        7,
        |_| {},
        |script| {
            let (slow, byzantine, nodes) = (0, 1, script.list_nodes());
            script.set_behavior(byzantine, Some(Behavior::FalseHeights));
            script.set_request_rate(30.0);
            let faults = LinkFaults {
                added_delay: 5 * SECOND,
                loss_probability: 0.9,
                ..LinkFaults::default()
            };
            script.set_link_faults(&nodes, &[slow], faults);
            script.run_for(10 * SECOND)?;
            let count_missing_blocks = |script: &Script| {
                script.get_certifiable_head().height.0 - script.read_state(slow).header.height.0
            };
            assert!(count_missing_blocks(script) > 20);
            script.set_link_faults(&nodes, &[slow], LinkFaults::default());
            script.run_for(3 * SECOND)?;
            assert!(count_missing_blocks(script) <= 3);
            Ok(())
        },
    );
}

#[test]
fn pause_of_minutes_under_load_keeps_memory_bounded() {
    run_optimistic(|script| {
        let [a, b, c, paused] = script.assign_roles();
        script.remove_filter();
        script.set_request_rate(5.0);
        script.set_paused(paused, true);
        for _ in 0..120 {
            script.run_for(SECOND)?;
            assert!([a, b, c].iter().all(|&node| script.count_buffered_items(node) < 100));
        }
        script.set_paused(paused, false);
        script.wait_for_optimistic_mode()?;
        script.drain_clients()?;
        script.run_for(15 * SECOND)?;
        assert_eq!([a, b, c, paused].map(|node| script.count_buffered_items(node)), [0; 4]);
        Ok(())
    });
}

/// The release times straddle the download, so each path delivers the block first in some runs.
#[test]
fn block_that_arrives_by_catch_up_and_by_consensus_is_applied_once() {
    let catch_up_count = std::cell::Cell::new(0);
    for delay_ms in (0..50).step_by(5) {
        run_bft(|script| {
            let [a, b, c, d] = script.assign_roles();
            script.hold_packets(move |packet| {
                packet.destination == a && packet.get_message().is_none()
            });
            let request = script.submit_new_request(b);
            script.wait_until("catch-up starts", |script| {
                script.count_branch("catch_up_requested") > 0
            })?;
            script.run_for_ms(delay_ms)?;
            script.deliver_all();
            script.release_packets(|_| true);
            script.require_progress(&[a, b, c, d])?;
            assert_eq!(script.read_state(a).header.entry_count, 2);
            assert_eq!(
                script.find_position(a, &request.get_key()).map(|position| position.0),
                Some(0)
            );
            catch_up_count.set(catch_up_count.get() + script.count_branch("caught_up"));
            Ok(())
        });
    }
    assert!((1..40).contains(&catch_up_count.get()));
}

#[test]
fn commit_and_abort_in_one_step_keep_the_block_in_either_order() {
    for is_abort_first in [false, true] {
        run_optimistic(|script| {
            let [a, b, c, sequencer] = script.assign_roles();
            script.hold_packets(|packet| matches!(packet.get_message(), Some(Message::Vote(_))));
            script.submit_new_request(b);
            script.wait_for_votes(&[a, b, c], VoteKind::Accept, Epoch(1))?;
            let header = *script.get_certifiable_head();
            let to_event = |packet: &Packet| {
                Event::Message(
                    ValidatorIndex(packet.source as u16),
                    packet.get_message().unwrap().clone(),
                )
            };
            let votes = script.get_held_packets().iter().filter(|packet| packet.destination == a);
            let mut events: Vec<_> = votes.map(to_event).collect();
            let abort =
                Event::Message(ValidatorIndex(sequencer as u16), script.sign_abort(sequencer));
            events.insert(if is_abort_first { 0 } else { events.len() }, abort);
            events.into_iter().for_each(|event| script.push_event(a, event));
            script.deliver_all();
            script.require_progress(&[a, b, c])?;
            assert_eq!(
                (header.epoch, script.get_header(a, header.height)),
                (Epoch(1), Some(&header))
            );
            Ok(())
        });
    }
}

#[test]
fn retries_across_a_switch_and_a_restart_keep_the_first_position() {
    run_optimistic(|script| {
        let nodes @ [a, b, c, sequencer] = script.assign_roles();
        let request = script.submit_new_request(a);
        script.require_progress(&nodes)?;
        let position = script.find_position(a, &request.get_key());
        assert!(position.is_some());
        script.kill_node(sequencer);
        script.submit_request(b, &request);
        script.require_progress(&[a, b, c])?;
        script.restart_after_power_loss(&nodes, SECOND)?;
        script.wait_for_optimistic_mode()?;
        nodes.iter().for_each(|&node| script.submit_request(node, &request));
        script.require_progress(&nodes)?;
        assert_eq!(nodes.map(|node| script.find_position(node, &request.get_key())), [position; 4]);
        Ok(())
    });
}

#[test]
fn each_request_beyond_capacity_is_certified_or_refused() {
    let edit_settings = |settings: &mut kiravale_simulator::Settings| {
        (settings.lane_quota_bytes, settings.payload_bytes) = (MAX_BATCH_BYTES, MAX_PAYLOAD_BYTES);
    };
    run_with_settings(4, edit_settings, |script| {
        script.wait_for_optimistic_mode()?;
        let mut keys = Vec::new();
        for _ in 0..100 {
            keys.push(script.submit_new_request(0).get_key());
            script.run_for_ms(4)?;
        }
        script.run_for(3 * SECOND)?;
        assert!(keys.iter().any(|key| script.is_refused(key)));
        assert!(
            keys.iter().all(|key| script.is_refused(key) != script.find_position(0, key).is_some())
        );
        assert_eq!(script.read_status(0).epoch, Epoch(1));
        Ok(())
    });
}

#[test]
fn failing_disks_stop_votes_until_they_recover() {
    let full = DiskFaults { is_full: true, ..DiskFaults::default() };
    for faults in [full, DiskFaults { is_fsync_failing: true, ..DiskFaults::default() }] {
        run_optimistic(|script| {
            let nodes @ [a, b, c, d] = script.assign_roles();
            script.set_request_rate(20.0);
            script.set_disk_faults(d, faults)?;
            script.require_progress(&[a, b, c])?;
            nodes.iter().try_for_each(|&node| script.set_disk_faults(node, faults))?;
            script.run_for_ms(100)?;
            let head = *script.get_certifiable_head();
            script.run_for(20 * SECOND)?;
            assert_eq!(*script.get_certifiable_head(), head);
            script.heal_nodes(&nodes)?;
            script.require_progress(&nodes)?;
            script.drain_clients()
        });
    }
}

/// D3: the peers show the validator its forgotten votes.
#[test]
fn restored_backup_signs_no_vote_before_it_rejoins() {
    run_bft(|script| {
        let nodes @ [a, b, c, leader] = script.assign_roles();
        let backup = script.copy_disk(a);
        script.require_progress(&nodes)?;
        script.require_progress(&nodes)?;
        script.replace_disk(a, backup);
        let last_vote = script.find_last_vote(a, VoteKind::Notarize).unwrap();
        script.start_node(a)?;
        script.wait_for_phase(a, Phase::Rejoining)?;
        script.wait_for_phase(a, Phase::Voting)?;
        assert_eq!(script.find_last_vote(a, VoteKind::Notarize), Some(last_vote));
        script.kill_node(leader);
        script.require_progress(&[a, b, c])?;
        assert!(script.find_last_vote(a, VoteKind::Notarize).unwrap().round > last_vote.round);
        Ok(())
    });
}
