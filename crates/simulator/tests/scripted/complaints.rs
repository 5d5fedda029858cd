//! A1, A2: each condition alone ends an optimistic epoch, and the handover names it.

use std::time::Duration;

use kiravale_consensus::{Event, Message};
use kiravale_simulator::{NodeId, Payload};
use kiravale_types::VoteKind::{Accept, Commit};
use kiravale_types::{AbortCause, Complaint, ComplaintCause, Epoch, ValidatorIndex};

use crate::script::{Outcome, Script, has_kind, run_optimistic};

#[test]
fn silent_sequencer_of_an_idle_ledger_is_replaced() {
    run_optimistic(|script| {
        let [a, _, _, sequencer] = script.assign_roles();
        script.kill_node(sequencer);
        require_abort(script, a, ComplaintCause::SequencerSilent)
    });
}

#[test]
fn silent_validator_of_an_idle_ledger_causes_an_abort() {
    run_optimistic(|script| {
        let [a, _, silent, _] = script.assign_roles();
        script.kill_node(silent);
        require_abort(script, a, ComplaintCause::ValidatorStalled(ValidatorIndex(silent as u16)))
    });
}

#[test]
fn accepted_block_that_does_not_commit_causes_an_abort() {
    run_optimistic(|script| {
        let [a, _, _, sequencer] = script.assign_roles();
        script.drop_packets(move |packet| {
            has_kind(packet, Commit) || (has_kind(packet, Accept) && packet.source != sequencer)
        });
        script.submit_new_request(a);
        require_abort(script, a, ComplaintCause::NoProgress)
    });
}

/// The sequencer never receives the batch of `a`, while the other lanes keep committing.
#[test]
fn batch_that_the_sequencer_omits_causes_an_abort() {
    run_optimistic(|script| {
        let [a, b, _, sequencer] = script.assign_roles();
        script.drop_packets(move |packet| {
            matches!(&*packet.payload, Payload::Batch(batch)
                if batch.get_id().owner.as_usize() == a && packet.destination == sequencer)
        });
        script.submit_new_request(a);
        for _ in 0..20 {
            script.submit_new_request(b);
            script.run_for_ms(100)?;
        }
        require_abort(script, a, ComplaintCause::BatchDelayed)
    });
}

/// The fault may be in its own link. It hears a quorum until just after the sequencer falls silent.
#[test]
fn validator_without_a_quorum_does_not_complain() {
    run_optimistic(|script| {
        let [a, b, c, sequencer] = script.assign_roles();
        script.partition_nodes(&[a], &[b, c, sequencer]);
        script.run_for(Duration::from_secs(1))?;
        script.hold_packets(move |packet| {
            packet.source == a && matches!(packet.get_message(), Some(Message::Complaint(_)))
        });
        script.run_for(Duration::from_secs(3))?;
        assert!(script.get_held_packets().is_empty());
        Ok(())
    });
}

#[test]
fn complaints_of_separate_incidents_do_not_add_up() {
    for (interval_ms, is_abort_expected) in [(1000, true), (1400, false)] {
        run_optimistic(|script| {
            let [a, b, c, _] = script.assign_roles();
            let complaint = Complaint { epoch: Epoch(1), cause: ComplaintCause::NoProgress };
            for signer in [b, c] {
                let message = Message::Complaint(script.sign(signer, complaint));
                script.push_event(a, Event::Message(ValidatorIndex(signer as u16), message));
                script.run_for_ms(interval_ms)?;
            }
            assert_eq!(script.count_branch("aborted") > 0, is_abort_expected);
            Ok(())
        });
    }
}

fn require_abort(script: &mut Script, node: NodeId, cause: ComplaintCause) -> Outcome {
    script.wait_until("a handover commits", |script| script.read_state(node).epoch >= Epoch(2))?;
    assert_eq!(script.read_state(node).last_abort, Some(AbortCause::Complaints(cause)));
    Ok(())
}
