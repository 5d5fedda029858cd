//! Views that could deadlock or waste time. `z` leads view 1; `a`, `b` and `c` are honest.

use std::collections::BTreeSet;
use std::time::Duration;

use kiravale_consensus::{Behavior, Message, TermLength};
use kiravale_ledger::DiskFaults;
use kiravale_simulator::{LinkFaults, Packet, Settings};
use kiravale_types::VoteKind::{Accept, Finalize, Notarize, Nullify, Propose};
use kiravale_types::{BlockInputs, Digest, Epoch, View, Vote};

use crate::script::{
    Outcome, Script, TERM_LENGTHS, has_kind, is_first_proposal, is_protocol_packet_from, run_bft,
    run_optimistic, run_with_settings,
};

/// B2: `c` never votes notarize in view 1 and `a` cannot vote nullify, so only the certificate in
/// the log of `a` can end it.
#[test]
fn notarization_survives_the_restart_of_its_only_holder() {
    run_bft(|script| {
        let [a, b, c, z] = script.assign_roles();
        let is_proposal_for_c = move |packet: &Packet| {
            matches!(packet.get_message(), Some(Message::BftProposal(proposal))
                if packet.destination == c && proposal.vote.body.round == 1)
        };
        script.drop_packets(move |packet| {
            is_proposal_for_c(packet)
                || (has_kind(packet, Notarize) && packet.destination != a)
                || (has_kind(packet, Nullify) && packet.source == z)
        });
        script.submit_new_request(a);
        script.wait_for_votes(&[a], Finalize, Epoch(0))?;
        script.kill_node(z);
        script.cut_power(a);
        script.wait_for_votes(&[b, c], Nullify, Epoch(0))?;
        assert_eq!([b, c].map(|node| script.read_status(node).view), [View(1); 2]);
        script.drop_packets(is_proposal_for_c);
        script.start_node(a)?;
        script.require_progress(&[a, b, c])
    });
}

/// D1: a restarted validator replays its log before it knows its view. With exactly a quorum up,
/// the view ends only if each counts its own logged vote.
#[test]
fn own_vote_in_a_late_view_counts_after_a_restart() {
    // Rotation removes the earlier views' certificates, which would reveal the view during replay.
    let edit_settings = |settings: &mut Settings| {
        (settings.parameters.pin_bft_mode, settings.rotation_record_count) = (true, 1)
    };
    run_with_settings(4, edit_settings, |script| {
        let nodes @ [a, b, c, down] = script.assign_roles();
        // More views than a peer may be ahead.
        (0..60).try_for_each(|_| script.require_progress(&nodes))?;
        script.kill_node(down);
        script.drop_packets(|packet| packet.get_vote().is_some());
        script.submit_new_request(a);
        script.wait_for_votes(&[a, b, c], Nullify, Epoch(0))?;
        script.run_for_ms(600)?;
        script.restart_after_power_loss(&[a, b, c], Duration::ZERO)?;
        script.deliver_all();
        script.require_progress(&[a, b, c])
    });
}

/// D1: the leader of a late view cannot sign another proposal after its restart, and its term still
/// ends without a timeout.
#[test]
fn restart_after_a_proposal_in_a_late_view_costs_no_timeout() {
    let edit_settings = |settings: &mut Settings| {
        (settings.parameters.pin_bft_mode, settings.rotation_record_count) = (true, 1)
    };
    run_with_settings(4, edit_settings, |script| {
        let [a, b, c, down] = script.assign_roles();
        script.kill_node(down);
        script.submit_new_request(a);
        let first_late_view = 4 * TermLength::DEFAULT.get_last_view(View(1)).0 + 1;
        script.drop_packets(move |packet| {
            has_kind(packet, Notarize)
                || (has_kind(packet, Propose)
                    && packet.get_vote().unwrap().round >= first_late_view)
        });
        let find_late_view = |script: &Script| {
            let votes =
                [a, b, c].into_iter().filter_map(|node| script.find_last_vote(node, Propose));
            votes.map(|vote| vote.round).find(|&round| round >= first_late_view)
        };
        script.wait_until("a leader proposes in a late view", |it| find_late_view(it).is_some())?;
        let timeout_count = script.count_branch("nullify_timeout");
        script.restart_after_power_loss(&[a, b, c], Duration::ZERO)?;
        script.deliver_all();
        script.require_progress(&[a, b, c])?;
        assert_eq!(script.count_branch("nullify_timeout"), timeout_count);
        Ok(())
    });
}

/// T2: notarize and nullify in one view are legal. `a` enters view 2, and the others the next
/// term.
#[test]
fn validators_that_enter_a_view_differently_agree_afterwards() {
    run_with_each_term_length(|script, terms| {
        let [a, b, c, z] = script.assign_roles();
        let ends_view_1 = |packet: &Packet| {
            (has_kind(packet, Notarize) || has_kind(packet, Nullify))
                && packet.get_vote().unwrap().round == 1
        };
        script.hold_packets(ends_view_1);
        script.submit_new_request(a);
        script.wait_for_votes(&[a, b, c, z], Notarize, Epoch(0))?;
        script.wait_for_votes(&[a, b, c, z], Nullify, Epoch(0))?;
        script.kill_node(z);
        script.release_packets(|packet| {
            has_kind(packet, if packet.destination == a { Notarize } else { Nullify })
        });
        let next_term = terms.get_last_view(View(1)).next();
        script.wait_until("all leave view 1", |script| {
            [a, b, c].map(|node| script.read_status(node).view) == [View(2), next_term, next_term]
        })?;
        script.run_for_ms(100)?;
        script.deliver_all();
        script.require_progress(&[a, b, c])
    });
}

/// B1: view 1 could be finalized, although no validator knows it. The leader of view 2 omits its
/// block, by naming an older parent view or by naming view 1 and extending something else.
#[test]
fn proposal_that_omits_a_notarized_block_gets_no_vote() {
    for parent_view in [View(0), View(1)] {
        run_with_each_term_length(|script, terms| {
            let ([a, b, c], z) = script.assign_second_view_roles(terms);
            script.drop_packets(move |packet| {
                has_kind(packet, Finalize)
                    || (is_protocol_packet_from(packet, z) && !is_first_proposal(packet))
            });
            let first_leader = script.read_status(a).leader;
            script.submit_new_request(a);
            script.wait_for_votes(&[a, b, c], Finalize, Epoch(0))?;
            assert_eq!(script.read_status(a).leader.map(|leader| leader.as_usize()), Some(z));
            let failed_leader = first_leader.filter(|_| parent_view == View(0));
            let inputs = BlockInputs { failed_leader, ..BlockInputs::default() };
            let timestamp = script.read_wall_clock(z);
            script.inject_first_block(z, (parent_view, View(2)), timestamp, inputs);
            script.run_for_ms(200)?;
            assert!(
                [a, b, c]
                    .iter()
                    .all(|&node| script.find_last_vote(node, Notarize).unwrap().round != 2)
            );
            script.deliver_all();
            script.require_progress(&[a, b, c])
        });
    }
}

/// C8: they are the first candidates of the slots. In `consecutive_leaders.rs` they also lead the recovery terms.
#[test]
fn ten_adjacent_leaders_with_late_empty_proposals_delay_no_commit_beyond_the_limit() {
    run_with_settings(
        31,
        |settings| settings.parameters.pin_bft_mode = true,
        |script| {
            let order = script.list_leader_order(Epoch(0));
            let (byzantine, honest) = (&order[..10], &order[11..]);
            assert_eq!(
                script.read_status(0).leader.map(|leader| leader.as_usize()),
                Some(byzantine[0])
            );
            byzantine
                .iter()
                .for_each(|&node| script.set_behavior(node, Some(Behavior::ProposeEmpty)));
            let added_delay = Duration::from_millis(350);
            script.set_link_faults(
                byzantine,
                &order,
                LinkFaults { added_delay, ..LinkFaults::default() },
            );
            script.require_progress(honest)?;
            assert!(script.read_status(honest[0]).view > View(2));
            Ok(())
        },
    );
}

/// B7: no heartbeat shows the delay, and the votes of `slow` arrive together every 1.2 s.
#[test]
fn quorum_that_needs_votes_in_bursts_keeps_committing() {
    run_bft(|script| {
        let [a, b, slow, down] = script.assign_roles();
        script.kill_node(down);
        script.hold_packets(move |packet| packet.source == slow && packet.get_vote().is_some());
        script.set_request_rate(5.0);
        for _ in 0..16 {
            script.run_for_ms(1200)?;
            script.release_packets(|_| true);
        }
        assert!(script.get_max_height(&[a, b]).0 >= 3);
        assert!(script.count_branch("nullify_timeout") > 0);
        Ok(())
    });
}

/// B7: no heartbeat shows the delay, so each view is notarized only after two have given it up.
#[test]
fn quorum_that_needs_late_votes_keeps_committing() {
    run_bft(|script| {
        let [a, b, slow, down] = script.assign_roles();
        script.kill_node(down);
        script.hold_packets(move |packet| packet.source == slow && packet.get_vote().is_some());
        script.set_request_rate(5.0);
        // Each vote is held for 1.2 to 1.3 s. These are the packets of the last 12 steps.
        let mut step_counts = std::collections::VecDeque::from([0; 12]);
        for _ in 0..192 {
            script.run_for_ms(100)?;
            let held_count = script.get_held_packets().len();
            step_counts.push_back(held_count - step_counts.iter().sum::<usize>());
            let mut due_indexes = 0..step_counts.pop_front().unwrap();
            script.release_packets(|_| due_indexes.next().is_some());
        }
        assert!(script.get_max_height(&[a, b]).0 >= 3);
        assert!(script.count_branch("nullify_timeout") > 0);
        Ok(())
    });
}

/// B7.
#[test]
fn quorum_that_needs_a_slow_disk_keeps_committing() {
    run_bft(|script| {
        let [a, b, slow, down] = script.assign_roles();
        script.kill_node(down);
        let fsync_delay = Duration::from_millis(600);
        script.set_disk_faults(slow, DiskFaults { fsync_delay, ..DiskFaults::default() })?;
        script.set_request_rate(5.0);
        script.wait_until("blocks commit", |script| script.get_max_height(&[a, b]).0 >= 3)?;
        script.drain_clients()
    });
}

/// B7: faulty leaders can provoke premature timeouts, and must gain no time by it.
#[test]
fn premature_timeouts_do_not_extend_the_wait_for_a_stalling_leader() {
    run_with_each_term_length(|script, terms| {
        let nodes = script.list_nodes();
        let added_delay = Duration::from_millis(100);
        script.set_link_faults(&nodes, &nodes, LinkFaults { added_delay, ..LinkFaults::default() });
        script.hold_packets(|packet| has_kind(packet, Notarize) || has_kind(packet, Nullify));
        script.submit_new_request(0);
        // Those of the first leader and of two recovery leaders do not count.
        for term in 1..=7 {
            let is_given_up = |script: &Script| {
                nodes.iter().all(|&node| {
                    let vote = script.find_last_vote(node, Nullify);
                    vote.is_some_and(|vote| terms.get_term(View(vote.round)) == term)
                })
            };
            script.wait_until("all give the term up", is_given_up)?;
            script.release_packets(|packet| has_kind(packet, Notarize));
            if terms == TermLength::DEFAULT {
                // The notarization ends only the first view of the term.
                script.run_for_ms(150)?;
                script.release_packets(|packet| has_kind(packet, Nullify));
            }
        }
        script.deliver_all();
        script.require_progress(&nodes)?;
        script.run_for(Duration::from_secs(2))?;
        assert!(script.count_branch("timeout_premature") >= 8);
        let [a, b, c, z] = script.assign_roles();
        script.set_behavior(z, Some(Behavior::StallWhenLeader));
        script.require_commit(&[a, b, c], Duration::from_secs(3))
    });
}

/// B3: `c` alone has given the view up, and the quorum needs its vote.
#[test]
fn view_that_a_needed_validator_gave_up_ends_before_the_deadline() {
    require_end_of_given_up_view(1000, Duration::from_millis(300));
}

/// The others count `down` among the possible voters until it has been silent for 500 ms.
#[test]
fn view_that_a_needed_validator_gave_up_ends_once_a_crash_is_noticed() {
    require_end_of_given_up_view(0, Duration::from_millis(600));
}

fn require_end_of_given_up_view(outage_ms: u64, timeout: Duration) {
    run_bft(|script| {
        let [a, down, c, leader] = script.assign_roles();
        script.run_for_ms(1000 - outage_ms)?;
        script.kill_node(down);
        script.run_for_ms(outage_ms)?;
        script.drop_packets(move |packet| packet.destination == c && has_kind(packet, Propose));
        script.submit_new_request(a);
        script.wait_for_votes(&[a, leader], Notarize, Epoch(0))?;
        let nullify = Vote { kind: Nullify, epoch: Epoch(0), round: 1, digest: Digest::ZERO };
        let message = Message::Vote(script.sign(c, nullify));
        script.inject_message(c, &[a, leader], message);
        script.run_until("view 1 ends", timeout, |cluster| {
            cluster.get_status(a).is_some_and(|status| status.view > View(1))
        })?;
        assert_eq!(script.count_branch("nullify_timeout"), 0);
        Ok(())
    });
}

/// B1: `z` combines the only notarization and gives it to `a` alone.
#[test]
fn certificate_that_one_validator_received_reaches_the_others_before_a_timeout() {
    run_bft(|script| {
        let [a, b, c, z] = script.assign_roles();
        script.run_for(Duration::from_secs(1))?;
        script.drop_packets(move |packet| match packet.get_message() {
            Some(Message::Vote(vote)) if vote.body.round == 1 => packet.destination != z,
            _ => {
                is_protocol_packet_from(packet, z)
                    && packet.destination != a
                    && !has_kind(packet, Propose)
            }
        });
        script.submit_new_request(a);
        script.wait_until("a enters view 2", |script| script.read_status(a).view == View(2))?;
        let nullify = Vote { kind: Nullify, epoch: Epoch(0), round: 2, digest: Digest::ZERO };
        let vote = Message::Vote(script.sign(a, nullify));
        script.inject_message(a, &[b, c], vote);
        script.run_until("b and c follow", Duration::from_millis(150), |cluster| {
            [b, c]
                .iter()
                .all(|&node| cluster.get_status(node).is_some_and(|status| status.view > View(1)))
        })
    });
}

/// B3: `a` and `b` measure short round trips to a quorum that includes `z`, which votes against
/// every proposal. The quorum that agrees needs the distant validator.
#[test]
fn distant_validator_completes_the_quorum_despite_a_near_faulty_one() {
    run_bft(|script| {
        let [a, b, distant, z] = script.assign_roles();
        let faults =
            LinkFaults { added_delay: Duration::from_millis(150), ..LinkFaults::default() };
        script.set_link_faults(&[distant], &[a, b], faults);
        script.set_link_faults(&[a, b], &[distant], faults);
        script.partition_nodes(&[distant], &[z]);
        script.set_clock_offset(z, 60_000);
        script.run_for(Duration::from_secs(2))?;
        (0..10).try_for_each(|_| script.require_progress(&[a, b, distant]))
    });
}

#[test]
fn hundreds_of_views_without_a_finalization_leave_the_chain_extensible() {
    run_bft(|script| {
        let nodes = script.assign_roles();
        script.drop_packets(|packet| has_kind(packet, Finalize));
        for view in 1..=550 {
            script.submit_new_request(view % 4);
            script.wait_until("the view ends", |script| {
                script.read_status(0).view > View(view as u64)
            })?;
        }
        assert_eq!(script.get_max_height(&nodes).0, 0);
        script.deliver_all();
        script.require_progress(&nodes)
    });
}

/// B7: `c` and the others reject each other's timestamps, so every view fails without a timeout.
#[test]
fn minute_of_failing_views_neither_spins_nor_delays_the_recovery() {
    run_bft(|script| {
        let [a, b, c, down] = script.assign_roles();
        script.remove_filter();
        script.kill_node(down);
        script.set_clock_offset(c, 60_000);
        script.submit_new_request(a);
        script.run_for(Duration::from_secs(60))?;
        assert!((20..300).contains(&TermLength::DEFAULT.get_term(script.read_status(a).view)));
        script.set_clock_offset(c, 0);
        script.restart_after_power_loss(&[b], Duration::ZERO)?;
        script.require_progress(&[a, b, c])
    });
}

/// The behavior must split the honest vote, or tests that use it would prove nothing.
#[test]
fn split_vote_divides_the_votes_of_a_view() {
    run_bft(|script| {
        let [a, b, c, z] = script.assign_roles();
        script.set_behavior(z, Some(Behavior::SplitVote));
        script.submit_new_request(a);
        script.wait_for_votes(&[a, b, c], Notarize, Epoch(0))?;
        let votes = [a, b, c].map(|node| script.find_last_vote(node, Notarize).unwrap());
        assert!(votes.iter().all(|vote| vote.round == 1));
        assert_eq!(BTreeSet::from(votes).len(), 2);
        script.require_progress(&[a, b, c])
    });
}

#[test]
fn split_vote_divides_the_votes_of_an_optimistic_block() {
    run_optimistic(|script| {
        let [a, b, c, z] = script.assign_roles();
        script.set_behavior(z, Some(Behavior::SplitVote));
        script.submit_new_request(a);
        script.wait_for_votes(&[a, b, c], Accept, Epoch(1))?;
        let votes = [a, b, c].map(|node| script.find_last_vote(node, Accept).unwrap());
        assert_eq!(BTreeSet::from(votes).len(), 2);
        script.require_progress(&[a, b, c])
    });
}

fn run_with_each_term_length(script: impl Fn(&mut Script, TermLength) -> Outcome) {
    for terms in TERM_LENGTHS {
        let edit_settings = |settings: &mut Settings| {
            (settings.parameters.pin_bft_mode, settings.parameters.term_length) = (true, terms);
        };
        run_with_settings(4, edit_settings, |cluster| script(cluster, terms));
    }
}
