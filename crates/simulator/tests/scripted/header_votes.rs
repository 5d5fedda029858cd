//! C1 to C6: executions in which some validators vote for a block without its data.

use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{
    Announcement, BftProposal, Event, Message, ReconstructionError, TermLength,
};
use kiravale_simulator::{Disk, NodeId, Payload, Settings, Violation};
use kiravale_types::VoteKind::{Finalize, Header, Notarize, Propose};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::GovernanceAction;
use kiravale_types::{BlockInputs, Digest, Epoch, Request, ValidatorIndex, View, Vote};

use crate::governance::{pass_action, wait_for_set};
use crate::invalid_blocks::{add_batch, build_draft, sign_batch};
use crate::script::{
    Outcome, Script, has_kind, is_protocol_packet_from, run_bft, run_with_seed, run_with_settings,
};

/// Longer than every script.
const STALL: Duration = Duration::from_secs(600);

/// Returns all nodes, with the leader last.
fn list_by_role(script: &Script) -> Vec<NodeId> {
    let mut nodes = script.list_nodes();
    nodes.rotate_left(script.read_status(0).leader.unwrap().as_usize() + 1);
    nodes
}

/// C4: ten faulty validators and the six holders of the forged batch would be a majority.
#[test]
fn forged_batch_gets_header_votes_and_no_attestation() {
    run_with_seed(
        31,
        0,
        |settings| settings.parameters.pin_bft_mode = true,
        |script| {
            let nodes = list_by_role(script);
            let (honest, faulty) = nodes.split_at(21);
            let (verifiers, deceived, z) = (&honest[..11], &honest[11..17], faulty[9]);
            faulty.iter().for_each(|&node| script.mark_faulty(node));
            let (silenced, uninformed) = (faulty.to_vec(), honest.to_vec());
            // Evidence against the owner would end its term, and a fetch would reveal the forgery.
            script.drop_packets(move |packet| {
                silenced.iter().any(|&node| is_protocol_packet_from(packet, node))
                    || uninformed.contains(&packet.source)
                        && matches!(
                            packet.get_message(),
                            None | Some(Message::ConflictingBatch(..) | Message::Evidence(_))
                        )
            });
            deceived.iter().for_each(|&node| script.set_verification_delay(node, STALL));

            let (key, content) =
                (&script.get_consortium().client_keys[0], TestConsortium::build_content(1, b""));
            let forged =
                sign_batch(script, z, None, &[Request::sign(Digest::ZERO, key, &content).unwrap()]);
            let request = script.create_request();
            let valid = sign_batch(script, z, None, &[request]);
            script.inject_payload(z, verifiers, Payload::Batch(valid));
            script.inject_payload(z, deceived, Payload::Batch(forged.clone()));
            script.run_for_ms(100)?;

            let draft = add_batch(build_draft(script, z), &forged);
            let block = script.build_block(z, &draft).unwrap();
            let (parent_view, head) = (View(0), block.header.compute_hash());
            let digest = BftProposal::compute_digest(parent_view, head, true, None);
            let vote = script.sign(z, Vote { kind: Propose, epoch: Epoch(0), round: 1, digest });
            let proposal = BftProposal {
                parent_view,
                head,
                block: Some(block.clone()),
                vrf_proof: None,
                vote,
            };
            script.inject_message(z, honest, Message::BftProposal(Arc::new(proposal)));
            let notarize_vote = Vote { kind: Notarize, digest: head, ..vote.body };
            for &node in faulty {
                let statement = Announcement { id: *forged.get_id(), is_verified: true };
                script.inject_message(node, honest, Message::Announcements(vec![statement]));
                script.inject_message(
                    node,
                    honest,
                    Message::Vote(script.sign(node, notarize_vote)),
                );
            }
            script.run_for_ms(400)?;
            for &node in honest {
                let expected = Vote { kind: Header, ..notarize_vote };
                assert_eq!(script.find_last_vote(node, Header), Some(expected), "node {node}");
                assert_eq!(script.find_last_vote(node, Finalize), None, "node {node}");
            }
            assert_eq!(script.count_branch("attestation_sent"), 0);

            faulty.iter().for_each(|&node| script.kill_node(node));
            // A restart verifies the logged batches again, and trusts only logged blocks.
            script.restart_after_power_loss(deceived, Duration::ZERO)?;
            script.deliver_all();
            script.run_for_ms(3000)?;
            script.require_progress(honest)?;
            assert!(!script.has_committed(honest[0], &block));
            Ok(())
        },
    );
}

/// T2: after a reconstruction, an honest validator can sign both kinds for one head.
#[test]
fn header_vote_convicts_only_beside_a_vote_for_another_head() {
    for (kinds, bytes, is_convicted) in [
        ([Header, Notarize], [1, 2], true),
        ([Notarize, Header], [1, 2], true),
        ([Header, Header], [1, 2], true),
        ([Header, Notarize], [1, 1], false),
    ] {
        run_bft(|script| {
            let nodes @ [a, _, z, _] = script.assign_roles();
            script.mark_faulty(z);
            for (kind, byte) in kinds.into_iter().zip(bytes) {
                // No honest proposal reaches this view.
                let vote = Vote { kind, epoch: Epoch(0), round: 40, digest: Digest([byte; 32]) };
                script.inject_message(z, &[a], Message::Vote(script.sign(z, vote)));
            }
            script.run_for_ms(1000)?;
            script.require_progress(&nodes)?;
            let is_flagged = script.read_state(a).validators[z].conduct.flag.is_some();
            assert_eq!(is_flagged, is_convicted, "{kinds:?} {bytes:?}");
            Ok(())
        });
    }
}

/// C3, T5: with its stored head as the answer, a reader would stay in the retired set.
#[test]
fn validator_that_finalizes_an_unbuilt_set_change_answers_no_read() {
    run_with_settings(
        7,
        |settings| settings.parameters.pin_bft_mode = true,
        |script| {
            let nodes = list_by_role(script);
            let (slow, others) = (nodes[0], &nodes[1..]);
            script.require_progress(&nodes)?;
            script.set_build_delay(slow, STALL);
            // It would otherwise download the next set.
            script.set_discovery_enabled(false);
            let member = script.get_member_name(nodes[1]);
            pass_action(script, GovernanceAction::RemoveValidator { member }, &others[1..2])?;
            wait_for_set(script, &others[1..], 1)?;

            let seal = script.get_newest_set().get_opening_seal().unwrap().head.clone();
            let finalize_vote = script.find_last_vote(slow, Finalize).unwrap();
            assert_eq!(finalize_vote.digest, seal.header.compute_hash());
            let status = script.read_status(slow);
            assert!(status.height < seal.header.height);
            let expected = Some((finalize_vote.get_slot(), finalize_vote.digest));
            assert_eq!(status.read_barrier.last_vote, expected);
            Ok(())
        },
    );
}

/// Commits a request while the first f + 1 of `nodes` build nothing for `delay`, and returns their count.
fn commit_without_donors(
    script: &mut Script,
    nodes: &[NodeId],
    delay: Duration,
) -> Result<usize, Violation> {
    let donor_count = script.get_consortium().committee.get_weak_quorum();
    let (donors, builders) = nodes.split_at(donor_count);
    script.require_progress(nodes)?;
    donors.iter().for_each(|&node| script.set_build_delay(node, delay));
    script.require_progress(builders)?;
    script.run_for_ms(50)?;
    let head = script.get_certifiable_head().compute_hash();
    for &node in donors {
        assert_eq!(script.find_last_vote(node, Finalize).map(|vote| vote.digest), Some(head));
        assert_ne!(script.read_state(node).head, head);
    }
    Ok(donor_count)
}

fn stop_all(script: &mut Script) -> Outcome {
    script.list_nodes().into_iter().for_each(|node| script.kill_node(node));
    script.run_for_ms(1000)
}

fn reconstruct_and_resume(script: &mut Script, (donors, lost): (&[NodeId], &[NodeId])) -> Outcome {
    let (nodes, certified) = (script.list_nodes(), *script.get_certifiable_head());
    for &node in lost {
        script.replace_disk(node, Disk::new_empty());
        script.reconstruct_log(node, donors);
    }
    script.heal_nodes(&nodes)?;
    script.require_progress(&nodes)?;
    assert_eq!(script.get_header(lost[0], certified.height), Some(&certified));
    Ok(())
}

/// C6: a client holds the finalization. 11 donors hold it too, and no data.
#[test]
fn reconstruction_needs_a_donor_that_stores_the_finalized_block() {
    for validator_count in [7, 31] {
        let pin_mode = |settings: &mut Settings| settings.parameters.pin_bft_mode = true;
        run_with_seed(validator_count, 0, pin_mode, |script| {
            let nodes = list_by_role(script);
            let donor_count = commit_without_donors(script, &nodes, STALL)?;
            stop_all(script)?;
            let (donors, lost) = nodes.split_at(donor_count);
            let result = script.derive_log(lost[0], donors).unwrap();
            assert!(matches!(result, Err(ReconstructionError::MissingBlock { .. })), "{result:?}");
            reconstruct_and_resume(script, nodes.split_at(donor_count + 1))
        });
    }
}

/// C6: the rotated logs hold a header vote and the finalization, as in the previous test, and no block.
#[test]
fn reconstruction_accepts_donors_that_have_committed_the_block_since() {
    run_with_settings(
        7,
        |settings| settings.parameters.pin_bft_mode = true,
        |script| {
            let nodes = list_by_role(script);
            let donor_count = commit_without_donors(script, &nodes, Duration::from_millis(300))?;
            script.run_for_ms(1000)?;
            for &node in &nodes[..donor_count] {
                script.push_event(node, Event::SealedLogRotationRequested);
            }
            script.run_for_ms(3000)?;
            stop_all(script)?;
            reconstruct_and_resume(script, nodes.split_at(donor_count))
        },
    );
}

/// C8: the recovery leader `z` names the leader of the next slot, which has led nothing yet.
#[test]
fn block_marks_only_the_leader_that_has_failed() {
    for (slot, is_valid) in [(0, true), (1, false), (2, false)] {
        run_with_settings(
            7,
            |settings| settings.parameters.pin_bft_mode = true,
            |script| {
                let order = script.list_leader_order(Epoch(0));
                let (failed, named, observer) = (order[0], order[slot], order[6]);
                script.kill_node(failed);
                script.drop_packets(|packet| has_kind(packet, Propose));
                script.submit_new_request(observer);
                let view = TermLength::DEFAULT.get_last_view(View(1)).next();
                script.wait_until("the term fails", |it| it.read_status(observer).view == view)?;
                let z = script.read_status(observer).leader.unwrap().as_usize();
                script.mark_faulty(z);
                script.drop_packets(move |packet| is_protocol_packet_from(packet, z));
                let failed_leader = Some(ValidatorIndex(named as u16));
                let inputs = BlockInputs { failed_leader, ..BlockInputs::default() };
                let now = script.read_wall_clock(z);
                let block = script.inject_first_block(z, (View(0), view), now, inputs);
                script.run_for_ms(300)?;
                assert_eq!(script.has_committed(observer, &block), is_valid, "slot {slot}");
                Ok(())
            },
        );
    }
}
