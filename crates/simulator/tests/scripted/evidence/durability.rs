//! T2: evidence that has not committed outlasts the core that took it.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{Event, Message};
use kiravale_simulator::NodeId;
use kiravale_types::evidence::Evidence;
use kiravale_types::receipt::{ReadReceipt, ServedContent};
use kiravale_types::status::BlockerReason;
use kiravale_types::{Digest, Epoch, ValidatorIndex, VoteKind};

use crate::governance::{pass_action, wait_for_set};
use crate::script::{Outcome, Script, has_kind, run_bft, run_with_settings};

const ACCUSED: ValidatorIndex = ValidatorIndex(3);

fn submit_evidence(script: &mut Script, node: NodeId, epoch: Epoch) -> Outcome {
    script.mark_faulty(ACCUSED.as_usize());
    let evidence = script.get_consortium().sign_conflicting_votes(ACCUSED, epoch);
    script.push_event(node, Event::Evidence(Arc::new(evidence)));
    script.run_for_ms(100)
}

fn wait_for_conviction(script: &mut Script) -> Outcome {
    script.wait_until("the evidence commits", |script| !script.read_state(0).convictions.is_empty())
}

/// The seal is notarized, so no block of this set can hold the evidence.
#[test]
fn evidence_behind_the_seal_of_a_set_change_commits_in_the_next_set() {
    run_bft(|script| {
        let (nodes, action) = (script.list_nodes(), script.prepare_rotation(1));
        let seal_view = Rc::new(Cell::new(u64::MAX));
        let first_dropped_view = seal_view.clone();
        script.drop_packets(move |packet| {
            if let Some(Message::BftProposal(proposal)) = packet.get_message()
                && proposal.block.as_ref().is_some_and(|block| block.inputs.system_entry.is_some())
            {
                first_dropped_view.update(|view| view.min(proposal.vote.body.round));
            }
            has_kind(packet, VoteKind::Finalize)
                && packet.get_vote().is_some_and(|vote| vote.round >= first_dropped_view.get())
        });
        pass_action(script, action, &[0])?;
        script.wait_until("the seal is proposed", |_| seal_view.get() < u64::MAX)?;
        script.run_for_ms(100)?;
        submit_evidence(script, 0, Epoch(0))?;
        assert_eq!(script.get_set_number(0), Some(0));
        script.deliver_all();
        wait_for_set(script, &nodes, 1)?;
        wait_for_conviction(script)
    });
}

/// The ledgers fall back to an epoch before that of the evidence.
#[test]
fn evidence_at_one_validator_commits_after_a_power_loss_on_all() {
    run_with_settings(
        4,
        |settings| settings.max_ledger_sync_latency = Duration::from_secs(1 << 30),
        |script| {
            script.wait_for_optimistic_mode()?;
            script.drop_packets(|it| !matches!(it.get_message(), Some(Message::Heartbeat(_))));
            submit_evidence(script, 0, Epoch(1))?;
            script.iter_nodes().for_each(|node| script.cut_power_before_ledger_sync(node));
            script.deliver_all();
            script.iter_nodes().try_for_each(|node| script.start_node(node))?;
            wait_for_conviction(script)
        },
    );
}

/// Node 0 misses a set change, and node 1 sends it a correct receipt of the next set as evidence.
fn accuse_at_lagging_node(script: &mut Script) -> Outcome {
    pass_undecided_evidence(script, |it| Event::Message(ValidatorIndex(1), Message::Evidence(it)))
}

/// Node 0 misses a set change, and gets such a receipt in the event that `create_event` returns.
fn pass_undecided_evidence(
    script: &mut Script,
    create_event: fn(Arc<Evidence>) -> Event,
) -> Outcome {
    let (others, action) = ([1, 2, 3], script.prepare_rotation(1));
    script.partition_nodes(&[0], &others);
    pass_action(script, action, &others)?;
    wait_for_set(script, &others, 1)?;
    script.require_progress(&others)?;
    let consortium = script.get_consortium();
    let mut head = consortium.certify_header(script.read_state(2).header);
    let sign_vote = |index| (index, consortium.sign(head.votes.body, index).signature);
    head.votes.signatures = [0, 2, 3].map(ValidatorIndex).map(sign_vote).into();
    head.verify(script.get_newest_set()).unwrap();
    let (committee, head) = (&consortium.committee, Some(Arc::new(head)));
    let receipt = ReadReceipt { recent_head: Digest::ZERO, head, content: ServedContent::Head };
    let key = &consortium.validator_keys[ACCUSED.as_usize()];
    let receipt = receipt.sign(committee.get_ledger_id(), key);
    let evidence = Arc::new(Evidence::from_false_read(committee, receipt.into(), None));
    script.push_event(0, create_event(evidence));
    script.run_for_ms(100)?;
    assert_eq!(script.count_branch("evidence_accepted"), 1);
    Ok(())
}

#[test]
fn accusation_that_the_next_set_refutes_is_dropped() {
    run_bft(|script| {
        accuse_at_lagging_node(script)?;
        script.heal_nodes(&[0, 1, 2, 3])?;
        wait_for_set(script, &[0], 1)?;
        script.require_progress(&[0, 1, 2, 3])?;
        let blockers = script.read_status(0).blockers;
        assert!(blockers.iter().all(|it| it.reason != BlockerReason::EvidencePending));
        Ok(())
    });
}

#[test]
fn undecided_accusation_displaces_no_proven_evidence() {
    run_bft(|script| {
        accuse_at_lagging_node(script)?;
        submit_evidence(script, 0, Epoch(0))?;
        script.heal_nodes(&[0, 1, 2, 3])?;
        wait_for_set(script, &[0], 1)?;
        wait_for_conviction(script)
    });
}

#[test]
fn undecided_evidence_of_a_challenge_displaces_no_proven_evidence() {
    run_bft(|script| {
        pass_undecided_evidence(script, Event::UndecidedEvidence)?;
        submit_evidence(script, 0, Epoch(0))?;
        script.heal_nodes(&[0, 1, 2, 3])?;
        wait_for_set(script, &[0], 1)?;
        wait_for_conviction(script)
    });
}
