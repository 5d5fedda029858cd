//! R2: blocks that record one request id under two keys of a member, as release 0.1.0 did.

use std::sync::Arc;

use kiravale_consensus::{AbortHistory, Message};
use kiravale_simulator::{NodeId, Payload, Violation};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{BlockDraft, Digest, Epoch, View, VoteCertificate, VoteKind};

use crate::invalid_blocks::{
    add_batch, build_child_draft, build_draft, propose_with_batches, run_with_scripted_sequencer,
    sign_batch, sign_bft_proposal,
};
use crate::script::{Script, build_vote, has_kind, is_protocol_packet_from, run_bft};

/// R2: only a block that an honest validator has voted for may follow the rules of release 0.1.0.
#[test]
fn block_that_records_an_id_under_two_keys_of_a_member_gets_no_vote() {
    for voted_hash in [None, Some(Digest::ZERO)] {
        run_with_scripted_sequencer(|script, honest, z| {
            let draft = BlockDraft { voted_hash, ..build_repeated_id_draft(script, z) };
            propose_with_batches(script, honest, z, &draft, voted_hash.is_none())
        });
    }
}

/// R2, H2: neither a child nor the sequencer's abort history makes such a block count as voted.
#[test]
fn handover_does_not_adopt_a_block_that_repeats_an_id() {
    run_with_scripted_sequencer(|script, honest @ [a, b, c], z| {
        let draft = build_repeated_id_draft(script, z);
        propose_with_batches(script, honest, z, &draft, false)?;
        let block = script.build_block(z, &draft).unwrap();
        let child_draft = build_child_draft(script, z, &block);
        let child = script.build_block(z, &child_draft).unwrap();
        let accepted = vec![block.header, child.header];
        script.inject_proposals(z, &honest, &[child]);
        // Every handover that `a` or `b` can check then names the history of `z`.
        script.drop_packets(move |packet| {
            is_protocol_packet_from(packet, z)
                || (packet.source == c && has_kind(packet, VoteKind::Abort))
        });
        script.inject_abort(z);
        let history = AbortHistory { commit: None, prepare: None, accepted };
        script.inject_history(z, &honest, Epoch(1), history);
        script.wait_for_votes(&[a, b], VoteKind::Abort, Epoch(1))?;
        script.require_progress(&honest)?;
        assert!(!script.has_committed(a, &block));
        Ok(())
    });
}

/// R2, B9: a pipelined child does not make its parent count as voted.
#[test]
fn bft_block_that_repeats_an_id_gets_no_vote_even_with_a_child() {
    for voted_hash in [None, Some(Digest::ZERO)] {
        run_bft(|script| {
            let [a, b, c, z] = script.assign_roles();
            script.drop_packets(move |packet| is_protocol_packet_from(packet, z));
            let mut draft = BlockDraft { voted_hash, ..build_repeated_id_draft(script, z) };
            script.inject_payload(z, &[a, b, c], Payload::Batch(draft.batches[0].clone()));
            let blocks = [1, 2].map(|view| {
                let views = (View(view - 1), View(view));
                let proposal = sign_bft_proposal(script, z, views, &draft);
                let block = proposal.block.clone().unwrap();
                script.inject_message(z, &[a, b, c], Message::BftProposal(Arc::new(proposal)));
                draft = build_child_draft(script, z, &block);
                block
            });
            script.require_progress(&[a, b, c])?;
            assert_eq!(blocks.map(|it| script.has_committed(a, &it)), [voted_hash.is_none(); 2]);
            Ok(())
        });
    }
}

/// R2: the votes stand for a quorum that ran release 0.1.0. The simulator reports the block's commit.
#[test]
fn refused_block_that_repeats_an_id_is_rebuilt_once_it_is_certified() {
    run_with_scripted_sequencer(|script, honest @ [a, b, c], z| {
        let draft = build_repeated_id_draft(script, z);
        propose_with_batches(script, honest, z, &draft, false)?;
        let body = build_vote(VoteKind::Commit, &script.build_block(z, &draft).unwrap());
        let votes = [b, c, z].map(|node| script.sign(node, body));
        let mut signatures = votes.map(|vote| (vote.signer, vote.signature)).to_vec();
        signatures.sort_by_key(|&(signer, _)| signer);
        let certificate = Arc::new(VoteCertificate { body, signatures });
        script.inject_message(b, &[a], Message::Certificate(certificate));
        let outcome = script.run_for_ms(300);
        assert!(matches!(outcome, Err(Violation::DuplicateEntry { .. })), "{outcome:?}");
        Ok(())
    });
}

/// Returns the draft of a block that records one id under two keys of a member, as 0.1.0 did.
fn build_repeated_id_draft(script: &mut Script, owner: NodeId) -> BlockDraft {
    let original = script.create_request();
    let number = u128::from_be_bytes(original.get_key().request_id.0);
    let retry =
        script.get_consortium().sign_request(0, &TestConsortium::build_content(number, b""));
    let batch = sign_batch(script, owner, None, &[original, retry]);
    BlockDraft { voted_hash: Some(Digest::ZERO), ..add_batch(build_draft(script, owner), &batch) }
}
