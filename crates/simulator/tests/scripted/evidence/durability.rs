//! T2: evidence that has not committed outlasts the core that took it.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{Event, Message};
use kiravale_simulator::NodeId;
use kiravale_types::{Epoch, ValidatorIndex, VoteKind};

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
