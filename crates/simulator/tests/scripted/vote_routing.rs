//! O4, L4, F8: the messages and verifications that optimistic mode saves.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::{Event, Message};
use kiravale_simulator::{Cluster, LinkFaults, Packet, Verdict};
use kiravale_types::VoteKind;

use crate::script::{Script, has_kind, run_optimistic, run_with_seed, run_with_settings};

fn count_packets(script: &mut Script, is_counted: fn(&Packet) -> bool) -> Rc<Cell<usize>> {
    let packet_count = Rc::new(Cell::new(0));
    let counter = packet_count.clone();
    script.filter_packets(move |packet| {
        counter.set(counter.get() + usize::from(is_counted(packet)));
        Verdict::Deliver
    });
    packet_count
}

#[test]
fn block_of_one_lane_costs_a_linear_number_of_votes() {
    run_with_settings(
        10,
        |_| {},
        |script| {
            script.wait_for_optimistic_mode()?;
            script.run_for_ms(2000)?;
            let vote_count =
                count_packets(script, |it| matches!(it.get_message(), Some(Message::Vote(_))));
            let owner = (script.get_sequencer(0).unwrap() + 1) % 10;
            let key = script.submit_new_request(owner).get_key();
            script.run_for_ms(300)?;
            assert!(script.iter_nodes().all(|node| script.find_position(node, &key).is_some()));
            assert_eq!(
                vote_count.get(),
                9 + 8,
                "expected the votes for the sequencer and the owner"
            );
            Ok(())
        },
    );
}

#[test]
fn withheld_accept_votes_delay_one_block_and_cause_no_abort() {
    for victim_role in [0, 3] {
        run_optimistic(|script| {
            script.run_for_ms(2000)?;
            let nodes @ [owner, faulty, ..] = script.assign_roles();
            script.drop_packets(move |it| {
                (it.source, it.destination) == (faulty, nodes[victim_role])
                    && has_kind(it, VoteKind::Accept)
                    || it.source == faulty && has_kind(it, VoteKind::Commit)
            });
            for timeout_ms in [600, 150, 150] {
                let key = script.submit_new_request(owner).get_key();
                script.run_for_ms(timeout_ms)?;
                assert!(nodes.iter().all(|&node| script.find_position(node, &key).is_some()));
            }
            assert_eq!(script.count_branch("complaint_sent"), 0);
            Ok(())
        });
    }
}

#[test]
fn voters_commit_if_the_sequencer_withholds_the_certificate() {
    run_with_settings(
        7,
        |_| {},
        |script| {
            script.wait_for_optimistic_mode()?;
            script.run_for_ms(2000)?;
            let sequencer = script.get_sequencer(0).unwrap();
            script.drop_packets(|it| {
                matches!(it.get_message(), Some(Message::Certificate(_) | Message::Head(_)))
            });
            let key = script.submit_new_request(sequencer).get_key();
            script.run_for_ms(600)?;
            assert!(script.iter_nodes().all(|node| script.find_position(node, &key).is_some()));
            assert!(script.count_branch("unanimity_late") > 0);
            Ok(())
        },
    );
}

/// The two that the collector serves are no quorum, and the other two have committed.
#[test]
fn voters_fetch_the_head_if_their_collector_withholds_the_certificate() {
    run_optimistic(|script| {
        script.run_for_ms(2000)?;
        let nodes @ [owner, ..] = script.assign_roles();
        script.drop_packets(|it| matches!(it.get_message(), Some(Message::Certificate(_))));
        let key = script.submit_new_request(owner).get_key();
        script.run_for_ms(350)?;
        assert!(nodes.iter().all(|&node| script.find_position(node, &key).is_some()));
        Ok(())
    });
}

/// One validator is too near for a broadcast of all votes, and its accept vote takes 40 ms.
#[test]
fn site_with_a_quorum_commits_before_the_last_accept_vote_with_a_linear_number_of_votes() {
    run_with_settings(
        10,
        |settings| settings.max_link_delay = Duration::ZERO,
        |script| {
            script.wait_for_optimistic_mode()?;
            let (nodes, sequencer) = (script.list_nodes(), script.get_sequencer(0).unwrap());
            let faults =
                LinkFaults { added_delay: Duration::from_millis(20), ..LinkFaults::default() };
            script.set_link_faults(&nodes, &[(sequencer + 1) % 10], faults);
            script.set_link_faults(&[(sequencer + 1) % 10], &nodes, faults);
            script.run_for_ms(15_000)?;
            let vote_count =
                count_packets(script, |it| matches!(it.get_message(), Some(Message::Vote(_))));
            script.submit_new_request(sequencer);
            script.run_for_ms(300)?;
            let rule_counts =
                ["commit_quorum", "commit_unanimous"].map(|it| script.count_branch(it));
            assert_eq!(rule_counts, [1, 0]);
            assert!(vote_count.get() <= 9 + 8, "vote_count is {}", vote_count.get());
            Ok(())
        },
    );
}

/// Three of seven validators share the sequencer's site.
#[test]
fn distant_validators_rely_on_the_votes_of_those_near_the_sequencer() {
    run_with_seed(
        7,
        0,
        |settings| settings.max_link_delay = Duration::ZERO,
        |script| {
            let faults =
                LinkFaults { added_delay: Duration::from_millis(50), ..LinkFaults::default() };
            let (nodes, distant) = (script.list_nodes(), [3, 4, 5, 6]);
            script.set_link_faults(&nodes, &distant, faults);
            script.set_link_faults(&distant, &nodes, faults);
            script.run_for_ms(15_000)?;
            script.inject_abort(6);
            script.run_for_ms(1000)?;
            script.wait_for_optimistic_mode()?;
            assert!(script.get_sequencer(0) < Some(3));
            script.run_for_ms(2000)?;
            let (round_count, initial_count) = (200, script.count_branch("batch_verified"));
            for _ in 0..round_count {
                nodes.iter().for_each(|&node| _ = script.submit_new_request(node));
                script.run_for_ms(15)?;
            }
            script.drain_clients()?;
            let job_count = script.count_branch("batch_verified") - initial_count;
            // The three verify six lanes each, and all seven verify the first blocks.
            assert!(job_count <= 3 * 6 * round_count * 12 / 10, "job_count is {job_count}");
            assert_eq!(script.count_branch("verification_statements_late"), 0);
            Ok(())
        },
    );
}

#[test]
fn large_idle_set_has_quiet_links_and_still_detects_a_stall() {
    run_with_seed(
        32,
        0,
        |_| {},
        |script| {
            script.wait_for_optimistic_mode()?;
            script.run_for_ms(1000)?;
            // Each burst makes the links of node 1 frequent for one heartbeat.
            for _ in 0..3 {
                script.push_event(1, Event::Demand(2_000_000));
                script.run_for_ms(50)?;
                script.push_event(1, Event::Demand(0));
                let is_silent = |it: &Cluster| {
                    (2..4).any(|node| !it.get_status(node).unwrap().peers[1].is_alive)
                };
                assert!(!script.try_run_until(Duration::from_millis(1300), is_silent)?);
            }
            let heartbeat_count =
                count_packets(script, |it| matches!(it.get_message(), Some(Message::Heartbeat(_))));
            script.run_for_ms(5000)?;
            assert!(heartbeat_count.get() <= 5 * (31 * 30 + 5 * 2 * 31));
            assert!(script.read_status(0).peers.iter().all(|peer| peer.is_alive));
            assert_eq!(script.count_branch("complaint_sent"), 0);
            let sequencer = script.get_sequencer(0).unwrap();
            script.drop_packets(move |it| it.source == (sequencer + 1) % 32);
            script.run_for_ms(3100)?;
            assert!(script.count_branch("aborted") > 0);
            Ok(())
        },
    );
}
