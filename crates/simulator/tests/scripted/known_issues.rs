//! Open bugs. Each test asserts the promised behavior, and is expected to fail with its message.

use std::time::Duration;

use kiravale_consensus::{BftProposal, Event, Message, TermLength};
use kiravale_simulator::Settings;
use kiravale_types::VoteKind::{self, Notarize};
use kiravale_types::{Digest, Epoch, ValidatorIndex, View, Vote};

use crate::script::{has_kind, run_optimistic, run_with_settings};

/// The edit follows the check behind the validator's Match, and nothing reports it.
#[test]
#[should_panic(expected = "optimistic mode returned with an edit on disk")]
fn edit_after_the_last_read_prevents_the_seal() {
    run_optimistic(|script| {
        let [edited, a, b, _] = script.assign_roles();
        script.hold_packets(|packet| matches!(packet.get_message(), Some(Message::Match(_))));
        script.inject_abort(b);
        script.wait_until("the validator signs a Match", |script| {
            script.get_held_packets().iter().any(|packet| match packet.get_message() {
                Some(Message::Match(signed)) => packet.source == edited && signed.body.is_ready,
                _ => false,
            })
        })?;
        assert_eq!(script.get_sequencer(a), None);
        script.set_ledger_damaged(edited, true);
        script.deliver_all();
        script.release_packets(|_| true);
        let has_returned =
            script.try_run_until(Duration::from_secs(20), |it| it.get_sequencer(a).is_some())?;
        assert!(!has_returned, "optimistic mode returned with an edit on disk");
        Ok(())
    });
}

/// A faulty validator can sign votes for any number of rounds, and a validator keeps a bounded number.
#[test]
#[should_panic(expected = "the equivocation is not flagged within 30 s")]
fn equivocation_in_a_distant_round_is_flagged() {
    run_optimistic(|script| {
        let [a, b, z, _] = script.assign_roles();
        let epoch = script.read_state(z).epoch;
        for (destination, byte) in [(a, 1), (b, 2)] {
            let (round, digest) = (1_000_000, Digest([byte; 32]));
            let vote = Vote { kind: VoteKind::Accept, epoch, round, digest };
            let message = Message::Vote(script.sign(z, vote));
            script.inject_message(z, &[destination], message);
        }
        script.run_for(Duration::from_secs(30))?;
        let is_flagged = !script.read_state(a).convictions.is_empty();
        assert!(is_flagged, "the equivocation is not flagged within 30 s");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "ledger time stays ahead of the corrected clocks")]
fn ledger_time_recovers_after_a_quorum_had_the_same_wrong_clock() {
    run_optimistic(|script| {
        let nodes = script.assign_roles();
        for offset_ms in [3_600_000, 0] {
            nodes[1..].iter().for_each(|&node| script.set_clock_offset(node, offset_ms));
            script.run_for(Duration::from_secs(2))?;
            script.submit_new_request(nodes[1]);
            script.run_for(Duration::from_secs(30))?;
        }
        let timestamp = script.get_certifiable_head().timestamp;
        let lead = timestamp.duration_since(script.read_wall_clock(nodes[0]));
        assert!(lead.as_secs() < 5, "ledger time stays ahead of the corrected clocks by {lead:?}");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "nothing commits without a manual reconstruction")]
fn commits_resume_after_more_than_f_vote_logs_are_lost() {
    run_optimistic(|script| {
        let nodes = script.assign_roles();
        script.require_progress(&nodes)?;
        for &node in &nodes[..2] {
            script.kill_node(node);
            let disk = script.copy_disk(node).remove_vote_log();
            script.replace_disk(node, disk);
            script.start_node(node)?;
        }
        let key = script.submit_new_request(nodes[2]).get_key();
        script.run_for(Duration::from_secs(60))?;
        let is_committed = script.find_position(nodes[2], &key).is_some();
        assert!(is_committed, "nothing commits without a manual reconstruction");
        Ok(())
    });
}

/// A commit waits for up to three of these builds.
#[test]
#[should_panic(expected = "an overload aborts with no faulty validator")]
fn overload_that_delays_commits_by_over_2500_ms_causes_no_abort() {
    run_optimistic(|script| {
        script.set_request_rate(5.0);
        for build_delay in [300, 600, 900, 1200].map(Duration::from_millis) {
            script.iter_nodes().for_each(|node| script.set_build_delay(node, build_delay));
            script.run_for(Duration::from_secs(5))?;
        }
        assert_eq!(
            script.count_branch("aborted"),
            0,
            "an overload aborts with no faulty validator"
        );
        Ok(())
    });
}

/// K601. The next leader gets the block that `z` proposed, and the others an empty proposal for that view.
#[test]
#[should_panic(expected = "the honest leader's term fails")]
fn equivocation_in_a_last_view_does_not_end_the_next_term() {
    let terms = TermLength::new(1);
    let edit_settings = |settings: &mut Settings| {
        settings.parameters.pin_bft_mode = true;
        settings.parameters.term_length = terms;
    };
    run_with_settings(4, edit_settings, |script| {
        let ([a, b, z], next_leader) = {
            let z = script.read_status(0).leader.unwrap().as_usize();
            let (others, next_leader) = script.assign_second_view_roles(terms);
            let voters = Vec::from_iter(others.into_iter().filter(|&node| node != z));
            ([voters[0], voters[1], z], next_leader)
        };
        script.mark_faulty(z);
        script.drop_packets(move |packet| {
            let is_first_view = packet.get_vote().is_some_and(|vote| vote.round == 1);
            let is_withheld = packet.destination != next_leader || has_kind(packet, Notarize);
            is_first_view && packet.source == z && is_withheld
                || is_first_view && packet.source == next_leader
        });
        script.submit_new_request(a);
        script.wait_for_votes(&[next_leader], Notarize, Epoch(0))?;
        script.submit_new_request(a);
        script.wait_for_votes(&[next_leader], VoteKind::Propose, Epoch(0))?;

        let head = script.read_state(a).head;
        let digest = BftProposal::compute_digest(View(0), head, false, None);
        let vote = Vote { kind: VoteKind::Propose, epoch: Epoch(0), round: 1, digest };
        let proposal = BftProposal {
            parent_view: View(0),
            head,
            block: None,
            vrf_proof: None,
            vote: script.sign(z, vote),
        };
        let notarize_vote = script.sign(z, Vote { kind: Notarize, digest: head, ..vote });
        for message in [Message::BftProposal(proposal.into()), Message::Vote(notarize_vote)] {
            for node in [a, b] {
                script.push_event(node, Event::Message(ValidatorIndex(z as u16), message.clone()));
            }
        }
        script.wait_until("view 2 has ended", |script| script.read_status(a).view > View(2))?;
        let nullify_vote = script.find_last_vote(a, VoteKind::Nullify);
        assert!(nullify_vote.is_none_or(|vote| vote.round != 2), "the honest leader's term fails");
        Ok(())
    });
}
