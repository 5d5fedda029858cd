//! F3, L3: batches that a faulty proposer makes its peers fetch.

use std::sync::Arc;

use kiravale_consensus::{BftProposal, Event, FetchItem, Message};
use kiravale_simulator::NodeId;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    Batch, BatchHeader, Block, BlockInputs, Digest, Epoch, Header, Incarnation, MemberId,
    ValidatorIndex, View, Vote, VoteKind,
};

use crate::invalid_blocks::sign_batch;
use crate::script::{Script, run_bft};

const CHAIN_LENGTH: u64 = 64;

#[test]
fn batches_without_the_owner_signature_are_dropped_after_a_proposal_of_the_leader() {
    assert_forged_batches_are_dropped(true);
}

#[test]
fn batches_without_the_owner_signature_are_dropped_after_a_proposal_for_a_later_term() {
    assert_forged_batches_are_dropped(false);
}

/// A fetch would exempt the lane of `z` from its rate limit.
#[test]
fn proposal_of_another_validator_in_a_healthy_term_starts_no_fetch() {
    for view in [View(1), View(129), View(257)] {
        run_bft(|script| {
            let [z, a, ..] = script.assign_roles();
            let tips = vec![*sign_batch(script, z, None, &[]).get_id()];
            let proposal =
                sign_proposal(script, z, view, BlockInputs { tips, ..Default::default() });
            script.hold_packets(|it| matches!(it.get_message(), Some(Message::Fetch(items)) if items.iter().any(|item| matches!(item, FetchItem::Chain(..)))));
            script.inject_message(z, &[a], proposal);
            script.run_for_ms(1000)?;
            assert!(script.get_held_packets().is_empty());
            Ok(())
        });
    }
}

fn assert_forged_batches_are_dropped(is_leader: bool) {
    run_bft(|script| {
        let mut roles = script.assign_roles();
        roles.rotate_right(is_leader.into());
        let [z, a, b, receiver] = roles;
        let sender = ValidatorIndex(z as u16);
        script.mark_faulty(z);
        let mut owners = [a, b, receiver];
        owners.sort_unstable();
        let chains = owners.map(|owner| forge_chain(script, z, owner));
        let view = View(if is_leader { 1 } else { 129 });
        let tips = chains.iter().map(|chain| *chain.last().unwrap().get_id()).collect();
        let proposal = sign_proposal(script, z, view, BlockInputs { tips, ..Default::default() });
        script.push_event(receiver, Event::Message(sender, proposal));
        for batch in chains.iter().flat_map(|chain| chain.iter().rev()) {
            script.push_event(receiver, Event::Batch(sender, batch.clone()));
        }
        let genuine_batch = sign_batch(script, a, None, &[]);
        script.push_event(receiver, Event::Batch(ValidatorIndex(a as u16), genuine_batch));
        script.run_for_ms(2000)?;
        for branch in ["batch_invalid", "batch_refused"] {
            assert_eq!(script.count_branch(branch), 0, "{branch}");
        }
        Ok(())
    });
}

/// Returns a chain on the lane of `owner` whose batches have the signature of `signer`.
fn forge_chain(script: &Script, signer: NodeId, owner: NodeId) -> Vec<Batch> {
    let consortium = script.get_consortium();
    let request = consortium.sign_request(0, &TestConsortium::build_content(1, &[0; 250 << 10]));
    let requests = [request.clone(), request];
    let mut parent = Digest::ZERO;
    let sign_next = |sequence| {
        let header = BatchHeader {
            owner: MemberId(owner as u16),
            incarnation: Incarnation { rejoin_position: None, start_counter: u64::MAX },
            sequence,
            parent,
            clearance_head: Digest::ZERO,
        };
        let ledger_id = consortium.committee.get_ledger_id();
        let batch = Batch::sign(header, &requests, ledger_id, &consortium.validator_keys[signer]);
        parent = batch.get_id().digest;
        batch
    };
    (0..CHAIN_LENGTH).map(sign_next).collect()
}

fn sign_proposal(
    script: &Script,
    proposer: NodeId,
    View(round): View,
    inputs: BlockInputs,
) -> Message {
    let header =
        Header { inputs_digest: inputs.compute_digest(), ..script.read_state(proposer).header };
    let (head, parent_view) = (header.compute_hash(), View(0));
    let digest = BftProposal::compute_digest(parent_view, head, true, None);
    let vote =
        script.sign(proposer, Vote { kind: VoteKind::Propose, epoch: Epoch(0), round, digest });
    let block = Some(Arc::new(Block { header, inputs }));
    Message::BftProposal(Arc::new(BftProposal { parent_view, head, block, vrf_proof: None, vote }))
}
