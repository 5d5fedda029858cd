//! Open bugs. Each test asserts the promised behavior, and is expected to fail with its message.

use std::time::Duration;

use kiravale_consensus::Message;
use kiravale_types::{Digest, Vote, VoteKind};

use crate::script::run_optimistic;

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
