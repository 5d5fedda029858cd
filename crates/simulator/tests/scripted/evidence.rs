//! Evidence and flags (T2). `z` is Byzantine, and `a`, `b` and `c` are honest.

mod durability;
mod switching_back;
mod vote_reports;

use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{Behavior, Event, Message};
use kiravale_simulator::{NodeId, Payload};
use kiravale_types::encoding::encode;
use kiravale_types::evidence::{Evidence, Offense, OffenseKind};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::status::{Blocker, BlockerReason};
use kiravale_types::{
    AbortCause, ComplaintCause, Digest, EntryKind, Epoch, Mode, Request, RequestContent, RequestId,
    Signature, Signed, SignedByMany, Timestamp, ValidatorIndex, Vote, VoteKind,
};

use crate::script::{Outcome, Script, run_bft, run_optimistic, run_with_settings};

#[test]
fn double_vote_flags_its_signer_and_aborts_until_a_seal_clears_the_flag() {
    run_optimistic(|script| {
        let [a, b, z, c] = script.assign_roles();
        for byte in [1, 2] {
            let vote = sign_vote(script, z, VoteKind::Accept, byte);
            script.inject_message(z, &[a], Message::Vote(vote));
        }
        wait_for_conviction(script, z, OffenseKind::ConflictingVotes)?;
        script.wait_until("the epoch ends", |script| script.read_state(b).epoch == Epoch(2))?;
        let cause = ComplaintCause::ValidatorFlagged(to_index(z));
        assert_eq!(script.read_state(b).last_abort, Some(AbortCause::Complaints(cause)));
        wait_for_clearance(script, z)?;
        assert_ne!(script.get_sequencer(c), Some(z));
        Ok(())
    });
}

#[test]
fn finalize_and_nullify_in_one_view_flag_their_signer_in_either_order() {
    for kinds in [[VoteKind::Finalize, VoteKind::Nullify], [VoteKind::Nullify, VoteKind::Finalize]]
    {
        run_bft(|script| {
            let [a, _, z, _] = script.assign_roles();
            for kind in kinds {
                script.inject_message(z, &[a], Message::Vote(sign_vote(script, z, kind, 0)));
                script.run_for_ms(20)?;
            }
            wait_for_conviction(script, z, OffenseKind::ConflictingVotes)
        });
    }
}

/// `z` first sends a vote with an invalid signature, and is ignored for it. Its second genuine vote
/// reaches `a` only inside a certificate.
#[test]
fn forged_vote_does_not_hide_a_conflict_with_a_certificate() {
    run_bft(|script| {
        let [a, _, z, _] = script.assign_roles();
        let [first, second] = [1, 2].map(|byte| sign_vote(script, z, VoteKind::Notarize, byte));
        let signatures = vec![(second.signer, second.signature)];
        let messages = [
            Message::Vote(Signed { signature: Signature([0; 64]), ..first }),
            Message::Vote(Signed { signer: to_index(a), ..first }),
            Message::Vote(first),
            Message::Certificate(Arc::new(SignedByMany { body: second.body, signatures })),
        ];
        for message in messages {
            script.inject_message(z, &[a], message);
            script.run_for_ms(20)?;
        }
        wait_for_conviction(script, z, OffenseKind::ConflictingVotes)
    });
}

#[test]
fn two_batches_with_one_sequence_number_flag_their_owner() {
    for is_first_committed in [false, true] {
        run_optimistic(|script| {
            let [a, b, z, c] = script.assign_roles();
            let requests = [script.create_request(), script.create_request()];
            let first = script.sign_batch(z, 0, &requests[..1]);
            if is_first_committed {
                script.inject_payload(z, &[a, b, c, z], first);
                let key = requests[0].get_key();
                script
                    .wait_until("it commits", |script| script.find_position(a, &key).is_some())?;
            } else {
                script.inject_payload(z, &[a], first);
            }
            let second = script.sign_batch(z, 0, &requests[1..]);
            script.inject_payload(z, &[a], second);
            wait_for_conviction(script, z, OffenseKind::ConflictingBatches)
        });
    }
}

#[test]
fn invalid_batch_larger_than_an_entry_flags_its_owner() {
    run_optimistic(|script| {
        let [a, b, z, c] = script.assign_roles();
        let key = &script.get_consortium().client_keys[0];
        let content = TestConsortium::build_content(1, &[0; MAX_PAYLOAD_BYTES]);
        let request_for_other_ledger = Request::sign(Digest::ZERO, key, &content).unwrap();
        let batch = script.sign_batch(z, 0, &[request_for_other_ledger]);
        script.inject_payload(z, &[a, b, c], batch);
        wait_for_conviction(script, z, OffenseKind::InvalidBatch)
    });
}

#[test]
fn evidence_commits_although_the_validator_that_took_it_crashes() {
    run_optimistic(|script| {
        let [a, b, z, _] = script.assign_roles();
        script.drop_packets(move |packet| {
            packet.source == a && matches!(*packet.payload, Payload::Batch(_))
        });
        let evidence = script.get_consortium().sign_conflicting_votes(to_index(z), Epoch(1));
        submit_evidence(script, a, z, evidence);
        script.run_for_ms(50)?;
        script.cut_power(a);
        script.wait_until("z is flagged", |script| script.read_status(b).peers[z].is_flagged)
    });
}

/// All evidence before one clearance is one conviction, through a client and through a lane.
#[test]
fn old_evidence_that_is_submitted_after_a_seal_does_nothing() {
    run_optimistic(|script| {
        let [a, b, z, c] = script.assign_roles();
        let examples = sign_each_kind(script, z);
        for (node, evidence) in [a, b, c, z].into_iter().zip(&examples) {
            submit_evidence(script, node, z, evidence.clone());
        }
        script.wait_until("z is flagged", |script| script.read_status(a).peers[z].is_flagged)?;
        wait_for_clearance(script, z)?;
        let epoch = script.read_state(a).epoch;
        for evidence in examples {
            submit_evidence(script, a, z, evidence.clone());
            script.inject_message(z, &[a, b, c], Message::Evidence(Arc::new(evidence.clone())));
            submit_entry(script, z, &evidence);
        }
        require_no_change(script, epoch, 1)
    });
}

#[test]
fn second_conviction_of_each_kind_keeps_bft_mode() {
    for index in 0..4 {
        run_optimistic(|script| {
            let [a, b, z, c] = script.assign_roles();
            submit_evidence(script, a, z, sign_each_kind(script, z)[index].clone());
            script
                .wait_until("z is flagged", |script| script.read_status(a).peers[z].is_flagged)?;
            wait_for_clearance(script, z)?;
            submit_evidence(script, a, z, sign_each_kind(script, z)[index].clone());
            script.run_for(Duration::from_secs(15))?;
            script.require_progress(&[a, b, c, z])?;
            let status = script.read_status(b);
            assert_eq!((status.mode, status.convictions.len()), (Mode::Bft, 2));
            assert_eq!(status.blockers, [build_blocker(BlockerReason::RotationRequired, z)]);
            Ok(())
        });
    }
}

/// L1: the batches that `z` signs after its clearance are dated after it.
#[test]
fn lane_that_equivocates_before_and_after_a_clearance_is_convicted_twice() {
    run_optimistic(|script| {
        let [a, _, z, _] = script.assign_roles();
        for conviction_count in [1, 2] {
            script.set_behavior(z, Some(Behavior::EquivocateLane));
            script.submit_new_request(z);
            script.wait_until("z is convicted", |script| {
                script.read_status(a).convictions.len() == conviction_count
            })?;
            script.set_behavior(z, None);
            if conviction_count == 1 {
                script.restart_after_power_loss(&[z], Duration::ZERO)?;
                wait_for_clearance(script, z)?;
            }
        }
        Ok(())
    });
}

/// Each pair is signed by the honest `a`, and legal.
#[test]
fn accept_with_commit_and_notarize_with_nullify_convict_nobody() {
    run_optimistic(|script| {
        let [a, b, z, c] = script.assign_roles();
        let pairs = [[VoteKind::Accept, VoteKind::Commit], [VoteKind::Notarize, VoteKind::Nullify]];
        for (pair, node) in pairs.into_iter().zip([b, z]) {
            let votes =
                [0, 1].map(|index| sign_vote(script, a, pair[index], 1 - index as u8).into());
            let offense = Offense::ConflictingVotes(votes);
            let evidence = script.get_consortium().build_evidence(to_index(a), offense);
            submit_evidence(script, c, z, evidence.clone());
            submit_entry(script, node, &evidence);
            script.run_for_ms(200)?;
        }
        assert_eq!(script.count_branch("evidence_invalid"), 2);
        require_no_change(script, Epoch(1), 0)
    });
}

#[test]
fn false_accusations_by_f_validators_convict_nobody_and_abort_nothing() {
    run_with_settings(
        7,
        |_| {},
        |script| {
            script.wait_for_optimistic_mode()?;
            script.set_request_rate(20.0);
            let accused = vec![ValidatorIndex(2), ValidatorIndex(3)];
            for node in [0, 1] {
                script.set_behavior(
                    node,
                    Some(Behavior::FalseAccusation { accused: accused.clone() }),
                );
            }
            script.run_for(Duration::from_secs(5))?;
            assert!(script.count_branch("evidence_invalid") > 20);
            require_no_change(script, Epoch(1), 0)
        },
    );
}

/// C8: nothing else would end the term of `z`, which fails no view.
#[test]
fn flagged_validator_leads_no_view() {
    run_bft(|script| {
        let nodes @ [a, _, _, z] = script.assign_roles();
        let evidence = script.get_consortium().sign_conflicting_votes(to_index(z), Epoch(0));
        submit_evidence(script, a, z, evidence);
        wait_for_conviction(script, z, OffenseKind::ConflictingVotes)?;
        for _ in 0..8 {
            script.require_progress(&nodes)?;
            assert_ne!(script.read_status(a).leader, Some(to_index(z)));
        }
        Ok(())
    });
}

/// R3: a skip is not final, so a client must not reissue its payment under a new id. An expiry
/// before a certified head is final. `z` replays both requests.
#[test]
fn replay_commits_a_skipped_request_and_never_an_expired_one() {
    run_optimistic(|script| {
        let nodes @ [a, _, z, _] = script.assign_roles();
        let predecessor = script.create_request();
        let expires_at = script.read_wall_clock(a).saturating_add(Duration::from_secs(1));
        let [payment, expiring] = [Timestamp(u64::MAX), expires_at].map(|expires_at| {
            let key = script.create_request().get_key();
            let (consortium, after) = (script.get_consortium(), predecessor.get_key().request_id);
            let mut keys = consortium.client_keys.iter();
            let client = keys.position(|it| it.get_public_key() == key.client).unwrap();
            let content = TestConsortium::build_content(u128::from_be_bytes(key.request_id.0), b"");
            consortium
                .sign_request(client, &RequestContent { expires_at, after: Some(after), ..content })
        });
        let replay_both = |script: &mut Script| {
            script.submit_request(z, &payment);
            script.submit_request(z, &expiring);
            script.run_for(Duration::from_secs(2))?;
            script.require_progress(&nodes)?;
            Ok([&payment, &expiring].map(|it| script.find_position(a, &it.get_key()).is_some()))
        };
        assert_eq!(replay_both(script)?, [false, false]);
        script.submit_request(z, &predecessor);
        assert_eq!(replay_both(script)?, [true, false]);
        Ok(())
    });
}

fn to_index(node: NodeId) -> ValidatorIndex {
    ValidatorIndex(node as u16)
}

fn build_blocker(reason: BlockerReason, node: NodeId) -> Blocker {
    Blocker { reason, validator: Some(to_index(node)) }
}

/// Signs a vote for round 2 of the current epoch, whose digest consists of `byte`.
fn sign_vote(script: &Script, signer: NodeId, kind: VoteKind, byte: u8) -> Signed<Vote> {
    let epoch = script.read_state(signer).epoch;
    script.sign(signer, Vote { kind, epoch, round: 2, digest: Digest([byte; 32]) })
}

/// Returns evidence of each kind against `accused`, dated now.
fn sign_each_kind(script: &Script, accused: NodeId) -> [Evidence; 4] {
    let (state, consortium) = (script.read_state(accused), script.get_consortium());
    let clearance_head = state.validators[accused].conduct.get_clearance_head();
    let head = Arc::new(consortium.certify_header(state.header));
    [
        consortium.sign_conflicting_votes(to_index(accused), state.epoch),
        consortium.sign_conflicting_batches(to_index(accused), clearance_head),
        consortium.sign_invalid_batch(to_index(accused), clearance_head),
        consortium.sign_false_response(to_index(accused), head, 0..1),
    ]
}

fn submit_evidence(script: &mut Script, node: NodeId, faulty_node: NodeId, evidence: Evidence) {
    script.mark_faulty(faulty_node);
    script.push_event(node, Event::Evidence(Arc::new(evidence)));
}

/// Puts `evidence` on the lane of `node` under a new request id, past the checks of its core.
fn submit_entry(script: &mut Script, node: NodeId, evidence: &Evidence) {
    let payload = encode(evidence);
    let content = RequestContent {
        kind: EntryKind::Evidence,
        request_id: RequestId::from_digest(&Digest::hash_value("replay", &payload)),
        ..TestConsortium::build_content(0, &payload)
    };
    let TestConsortium { committee, validator_keys, .. } = &**script.get_consortium();
    let entry = Request::sign(*committee.get_ledger_id(), &validator_keys[node], &content);
    script.submit_request(node, &entry.unwrap());
}

fn wait_for_conviction(script: &mut Script, accused: NodeId, offense: OffenseKind) -> Outcome {
    script.run_until("all flag the accused", Duration::from_secs(2), |cluster| {
        cluster.iter_nodes().all(|node| {
            let state = cluster.get_chain_state(node).unwrap();
            let convictions = state.convictions.iter().map(|it| (it.validator, it.offense));
            convictions.eq([(to_index(accused), offense)])
        })
    })
}

fn wait_for_clearance(script: &mut Script, accused: NodeId) -> Outcome {
    script.wait_until("a seal clears the flag", |script| {
        script.iter_nodes().all(|node| !script.read_status(node).peers[accused].is_flagged)
    })?;
    script.wait_for_optimistic_mode()
}

fn require_no_change(script: &mut Script, epoch: Epoch, conviction_count: usize) -> Outcome {
    script.run_for(Duration::from_secs(5))?;
    let nodes = script.list_nodes();
    script.require_progress(&nodes)?;
    for node in nodes {
        let status = script.read_status(node);
        assert_eq!((status.epoch, status.convictions.len()), (epoch, conviction_count));
    }
    Ok(())
}
