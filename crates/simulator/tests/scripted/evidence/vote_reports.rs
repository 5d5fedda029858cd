//! T2: conflicting votes and batches whose halves reach different validators.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::{Message, ReportedVote};
use kiravale_simulator::NodeId;
use kiravale_types::evidence::OffenseKind;
use kiravale_types::{Digest, Signature, Signed, Vote, VoteKind};

use super::{require_no_change, sign_vote, to_index};
use crate::script::{Outcome, Script, run_bft, run_optimistic};

#[test]
fn equivocation_whose_halves_reach_different_validators_is_flagged() {
    run_optimistic(|script| {
        let [a, b, z, _] = script.assign_roles();
        let epoch = script.read_state(z).epoch;
        for (destination, byte) in [(a, 1), (b, 2)] {
            let vote = Vote { kind: VoteKind::Accept, epoch, round: 2, digest: Digest([byte; 32]) };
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
fn finalize_and_nullify_that_reach_different_validators_are_flagged() {
    run_bft(|script| {
        let [a, b, z, _] = script.assign_roles();
        for (destination, kind) in [(a, VoteKind::Finalize), (b, VoteKind::Nullify)] {
            let message = Message::Vote(sign_vote(script, z, kind, 0));
            script.inject_message(z, &[destination], message);
        }
        require_conviction(script, z)
    });
}

/// The sequencer has neither batch, so no block makes a validator fetch the other one.
#[test]
fn two_unordered_batches_that_reach_different_validators_are_flagged() {
    run_optimistic(|script| {
        let [a, b, z, _] = script.assign_roles();
        for destination in [a, b] {
            let request = script.create_request();
            let batch = script.sign_batch(z, 5, &[request]);
            script.inject_payload(z, &[destination], batch);
        }
        script.wait_until("z is flagged", |script| script.read_status(a).peers[z].is_flagged)
    });
}

/// `a` has no reason of its own to report the vote for the committed block.
#[test]
fn vote_for_a_committed_block_is_compared_with_an_earlier_or_later_report() {
    for is_report_first in [false, true] {
        run_optimistic(|script| {
            let [a, b, z, c] = script.assign_roles();
            script.kill_node(z);
            script.mark_faulty(z);
            let epoch = script.read_state(a).epoch;
            script.require_progress(&[a, b, c])?;
            let state = script.read_state(a);
            let (kind, round) = (VoteKind::Commit, state.header.height.0);
            let mut halves = [(a, state.head), (b, Digest([1; 32]))];
            halves.rotate_left(is_report_first.into());
            for (destination, digest) in halves {
                let vote = script.sign(z, Vote { kind, epoch, round, digest });
                script.inject_message(z, &[destination], Message::Vote(vote));
                script.run_for(Duration::from_secs(3))?;
            }
            require_conviction(script, z)
        });
    }
}

/// The rounds of both votes leave the comparison window while the reports are under way.
#[test]
fn equivocation_in_a_past_view_is_flagged_under_load() {
    run_bft(|script| {
        let [a, b, z, _] = script.assign_roles();
        script.set_request_rate(100.0);
        script.wait_until("160 views have ended", |script| script.read_status(a).view.0 > 160)?;
        let status = script.read_status(a);
        for (destination, byte) in [(a, 1), (b, 2)] {
            let (round, digest) = (status.view.0 - 155, Digest([byte; 32]));
            let vote = Vote { kind: VoteKind::Propose, epoch: status.epoch, round, digest };
            script.inject_message(z, &[destination], Message::Vote(script.sign(z, vote)));
        }
        require_conviction(script, z)
    });
}

/// `z` makes `a` and `b` hold and report different forged votes of the honest `c`.
#[test]
fn forged_votes_and_false_reports_convict_and_penalize_no_honest_validator() {
    run_optimistic(|script| {
        let [a, b, z, c] = script.assign_roles();
        let epoch = script.read_state(a).epoch;
        let reply_count = count_messages(script, |it| matches!(it, Message::ConflictingVote(_)));
        script.mark_faulty(z);
        for (destination, byte) in [(a, 1), (b, 2)] {
            let body = sign_vote(script, z, VoteKind::Commit, byte).body;
            let forged = Signed { body, signer: to_index(c), signature: Signature([byte; 64]) };
            let vote = Vote { digest: Digest([3; 32]), ..body };
            let signers = (0..256).map(to_index).collect();
            script.inject_message(z, &[destination], Message::ConflictingVote(forged));
            let report = Message::VoteReport(vec![ReportedVote { vote, signers }]);
            script.inject_message(z, &[destination], report);
        }
        script.run_for(Duration::from_secs(3))?;
        assert!(script.count_branch("votes_reported") >= 2);
        assert_eq!(reply_count.get(), 0, "an honest validator sends a forged vote");
        require_no_change(script, epoch, 0)
    });
}

#[test]
fn validators_without_a_fault_report_no_vote() {
    let require_no_report = |script: &mut Script| {
        script.set_request_rate(50.0);
        script.run_for(Duration::from_secs(3))?;
        let report_count = count_messages(script, |it| matches!(it, Message::VoteReport(_)));
        script.run_for(Duration::from_secs(5))?;
        assert_eq!(report_count.get(), 0);
        Ok(())
    };
    run_optimistic(require_no_report);
    run_bft(require_no_report);
}

/// Counts the messages from now on for which `is_counted` holds.
fn count_messages(script: &mut Script, is_counted: fn(&Message) -> bool) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let shared_count = count.clone();
    script.drop_packets(move |packet| {
        shared_count.update(|it| it + usize::from(packet.get_message().is_some_and(is_counted)));
        false
    });
    count
}

fn require_conviction(script: &mut Script, accused: NodeId) -> Outcome {
    script.mark_faulty(accused);
    script.wait_until("the signer of both votes is convicted", |script| {
        let convictions = script.read_status((accused + 1) % 4).convictions;
        let convictions = convictions.iter().map(|it| (it.validator, it.offense));
        convictions.eq([(to_index(accused), OffenseKind::ConflictingVotes)])
    })
}
