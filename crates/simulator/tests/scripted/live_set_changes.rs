//! G4, G5: validators enter the next set in memory.

use std::time::Duration;

use kiravale_consensus::{Action, Event, LinkEvent, Message, Phase, Record, StateRecord};
use kiravale_simulator::{Disk, LinkFaults, NodeId, Payload, Violation};
use kiravale_types::encoding::encode;
use kiravale_types::evidence::{Evidence, Offense};
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, Proposal};
use kiravale_types::{
    Batch, BatchHeader, BlockDraft, BlockInputs, Digest, EntryKind, Header, Incarnation, MemberId,
    RelayAssignment, Request, ValidatorIndex, VoteKind,
};

use crate::governance::{pass_action, wait_for_set};
use crate::script::{Outcome, Script, has_kind, run_bft, run_with_seed, run_with_settings};
use crate::single_submissions::SingleSubmissions;

/// The one-way delay of every link, beyond at most 10 ms.
pub const LINK_DELAY: Duration = Duration::from_millis(80);

/// Runs `script` in optimistic mode, with [`LINK_DELAY`] and a driver that enters a set at once.
pub fn run_distant(validator_count: usize, script: impl Fn(&mut Script) -> Outcome) {
    // F8: the added delay counts as queueing for 48 heartbeats, and the pacing then has to fall.
    run_after_delay_rise(validator_count, 15_000, script);
}

fn run_after_delay_rise(
    validator_count: usize,
    warm_up_ms: u64,
    script: impl Fn(&mut Script) -> Outcome,
) {
    run_with_settings(
        validator_count,
        |settings| settings.enters_sets_at_once = true,
        |cluster| {
            cluster.wait_for_optimistic_mode()?;
            delay_links(cluster);
            cluster.run_for_ms(warm_up_ms)?;
            script(cluster)
        },
    );
}

fn delay_links(script: &mut Script) {
    let nodes = script.list_nodes();
    script.set_link_faults(
        &nodes,
        &nodes,
        LinkFaults { added_delay: LINK_DELAY, ..LinkFaults::default() },
    );
}

/// Commits a proposal of `action` under `load`, and submits its approvals without waiting for them.
fn submit_action(
    script: &mut Script,
    load: &mut SingleSubmissions,
    action: GovernanceAction,
) -> Outcome {
    let nodes = script.list_validator_nodes();
    let proposal =
        script.sign_governance_entry(nodes[0], &GovernanceEntry::Propose(action.clone()));
    script.submit_request(nodes[0], &proposal);
    let find_position = |script: &Script| script.find_position(nodes[0], &proposal.get_key());
    load.run_until(script, |script| find_position(script).is_some())?;
    let id = Proposal::compute_id(find_position(script).unwrap(), &action);
    for &node in &nodes[1..] {
        let approval = script.sign_governance_entry(node, &GovernanceEntry::Approve(id));
        script.submit_request(nodes[0], &approval);
    }
    Ok(())
}

fn is_in_set(script: &Script, nodes: &[NodeId], number: u64) -> bool {
    nodes.iter().all(|&node| script.get_set_number(node) == Some(number))
}

fn build_removal(script: &Script, node: NodeId) -> GovernanceAction {
    GovernanceAction::RemoveValidator { member: script.get_member_name(node) }
}

/// Requires that `action` loses no request of `nodes` and ends no term, and returns the highest latency.
fn change_set_under_load(
    script: &mut Script,
    nodes: &[NodeId],
    action: GovernanceAction,
) -> Result<Duration, Violation> {
    let (mut load, nullified_count) =
        (SingleSubmissions::new(nodes.to_vec()), script.count_branch("view_nullified"));
    let number = script.get_newest_set().get_number() + 1;
    submit_action(script, &mut load, action)?;
    load.run_until(script, |it| {
        is_in_set(it, nodes, number) && it.get_sequencer(nodes[0]).is_some()
    })?;
    load.require_all_commits(script)?;
    assert_eq!(script.count_branch("view_nullified"), nullified_count);
    Ok(load.max_latency)
}

/// A request takes four message delays in BFT mode, and waits three more for the seal. One that is
/// batched again takes an eighth. The margin is for pacing and for the interval of the measurement.
#[track_caller]
fn assert_within_delays(latency: Duration, delay_count: u32) {
    let limit = delay_count * (LINK_DELAY + Duration::from_millis(10)) + Duration::from_millis(60);
    assert!(latency <= limit, "the highest latency is {latency:?}, expected at most {limit:?}");
}

#[test]
fn rotation_loses_no_request_and_costs_no_timeout() {
    for role in [0, 3] {
        run_distant(4, |script| {
            let node = script.assign_roles()[role];
            let action = script.prepare_rotation(node);
            assert_within_delays(change_set_under_load(script, &[0, 1, 2, 3], action)?, 8);
            assert!(script.count_branch("batch_signed_again") > 0);
            assert_eq!(script.count_branch("set_entered"), 4);
            Ok(())
        });
    }
}

/// The latency is measured in steps of 20 ms, which the limit allows once.
fn assert_rotation_within_nine_link_delays(warm_up_ms: u64, role: usize) {
    run_after_delay_rise(4, warm_up_ms, |script| {
        let node = script.assign_roles()[role];
        let action = script.prepare_rotation(node);
        let latency = change_set_under_load(script, &[0, 1, 2, 3], action)?;
        let limit = 9 * LINK_DELAY + Duration::from_millis(20);
        assert!(latency <= limit, "the highest latency is {latency:?}");
        Ok(())
    });
}

/// K892.
#[test]
#[should_panic(expected = "the highest latency is")]
fn voter_rotation_8_s_after_a_delay_rise_stays_within_nine_link_delays() {
    assert_rotation_within_nine_link_delays(8000, 0);
}

/// K892.
#[test]
#[should_panic(expected = "the highest latency is")]
fn sequencer_rotation_8_s_after_a_delay_rise_stays_within_nine_link_delays() {
    assert_rotation_within_nine_link_delays(8000, 3);
}

#[test]
fn rotation_10_s_after_a_delay_rise_stays_within_nine_link_delays() {
    for role in [0, 3] {
        assert_rotation_within_nine_link_delays(10_000, role);
    }
}

#[test]
fn rotation_stays_within_eight_delays_at_any_start_time() {
    for offset_ms in [1650, 9680, 14_060].into_iter().chain((1..=12).map(|index| index * 730)) {
        for role in [0, 3] {
            run_distant(4, |script| {
                script.run_for_ms(offset_ms)?;
                let node = script.assign_roles()[role];
                let action = script.prepare_rotation(node);
                assert_within_delays(change_set_under_load(script, &[0, 1, 2, 3], action)?, 8);
                Ok(())
            });
        }
    }
}

#[test]
fn batches_outlast_shifted_indexes() {
    run_distant(6, |script| {
        for removed in [0, 1] {
            let action = build_removal(script, removed);
            assert_within_delays(change_set_under_load(script, &[2, 3, 4, 5], action)?, 7);
        }
        assert_eq!(
            script.count_branch("batch_signed_again") + script.count_branch("batch_invalid"),
            0
        );
        Ok(())
    });
}

#[test]
fn addition_loses_no_request_and_costs_no_timeout() {
    run_distant(4, |script| {
        let (_, action) = script.start_candidate()?;
        delay_links(script);
        assert_within_delays(change_set_under_load(script, &[0, 1, 2, 3], action)?, 7);
        Ok(())
    });
}

/// G5: the last validator gets the seal's certificate only after the others have committed in the new set.
#[test]
fn late_validator_uses_the_input_that_arrived_early() {
    run_distant(4, |script| {
        let [late, a, b, c] = script.assign_roles();
        let mut load = SingleSubmissions::new(vec![a, b, c]);
        let action = script.prepare_rotation(a);
        submit_action(script, &mut load, action)?;
        script.set_discovery_enabled(false);
        script.hold_packets(move |it| it.destination == late && has_kind(it, VoteKind::Finalize));
        load.run_until(script, |it| is_in_set(it, &[a, b, c], 1))?;
        load.require_all_commits(script)?;
        assert_eq!(script.get_set_number(late), Some(0));

        script.drop_packets(move |packet| packet.source == late || packet.destination == late);
        script.release_packets(|_| true);
        script.require_equal_ledgers(&[late, a], Duration::from_millis(250))?;
        assert_eq!(script.count_branch("catch_up_requested"), 0);
        Ok(())
    });
}

/// K491, G5: the step into the set handles all early input at once, and verifies each assignment.
#[test]
fn early_input_of_a_peer_has_a_bounded_event_count() {
    run_bft(|script| {
        script.mark_faulty(3);
        let (relay, recipients) = (ValidatorIndex(1), [ValidatorIndex(2)].into_iter().collect());
        let sender = script.get_consortium().validator_keys[3].get_public_key();
        for sequence in 0..1000 {
            let Payload::Batch(batch) = script.sign_batch(3, sequence, &[]) else { unreachable!() };
            let assignment =
                RelayAssignment { set_number: 1, batch: *batch.get_id(), relay, recipients };
            let header =
                encode(&(u8::MAX, 1_u64, recipients, script.sign(3, assignment).signature));
            let frame = [&header[..], batch.as_bytes()].concat();
            let input = LinkEvent::decode_lane_frame(frame.into()).unwrap();
            script.push_event(1, Event::Link(sender, input));
        }
        script.run_for_ms(10)?;
        assert_eq!(script.count_branch("next_set_input_deferred"), 512);

        let action = script.prepare_rotation(0);
        pass_action(script, action, &[0])?;
        wait_for_set(script, &[0, 1, 2], 1)?;
        script.require_progress(&[0, 1, 2])
    });
}

/// G5: it has neither the last blocks of the old set nor their batches when the others leave that set.
#[test]
fn validator_of_the_previous_set_fetches_the_seal_from_the_next() {
    run_distant(6, |script| {
        let leader = script.get_sequencer(0).unwrap();
        let late = if leader == 5 { 4 } else { 5 };
        let mut load = SingleSubmissions::new(vec![1, 2, 3]);
        submit_action(script, &mut load, build_removal(script, 0))?;
        script.set_discovery_enabled(false);
        script.drop_packets(move |packet| packet.destination == late);
        let others = Vec::from_iter((1..6).filter(|&node| node != late));
        load.run_until(script, |it| is_in_set(it, &others, 1))?;
        script.kill_node(0);
        script.deliver_all();
        wait_for_set(script, &[late], 1)?;
        assert_eq!(script.count_branch("set_entered"), 5);
        script.require_progress(&[late, 1])
    });
}

/// K492: a full lane evicts a batch during its verification, and its owner sends it again. No result
/// may then count in the next set, which lacks the owner's old index.
#[test]
fn verification_of_a_resent_batch_does_not_cross_the_seal() {
    run_with_settings(
        5,
        |settings| settings.parameters.pin_bft_mode = true,
        |script| {
            let send_forged_batch = |script: &mut Script, start_counter, sequence| {
                let header = BatchHeader {
                    owner: MemberId(4),
                    incarnation: Incarnation { rejoin_position: None, start_counter },
                    sequence,
                    parent: Digest::ZERO,
                    clearance_head: Digest::ZERO,
                };
                let key = &script.get_consortium().validator_keys[4];
                let batch = Batch::sign(header, &[], &Digest::ZERO, key);
                script.push_event(1, Event::Batch(ValidatorIndex(4), batch));
            };
            script.mark_faulty(4);
            script.set_verification_delay(1, Duration::from_secs(8));
            (0..767).for_each(|sequence| send_forged_batch(script, 0, sequence));
            send_forged_batch(script, 1, 0);
            script.run_for_ms(1100)?;
            [2, 1].into_iter().for_each(|counter| send_forged_batch(script, counter, 0));
            script.run_for_ms(300)?;
            assert_eq!(script.count_branch("batch_evicted"), 2);

            script.set_verification_delay(1, Duration::ZERO);
            script.require_progress(&[4])?;
            pass_action(script, build_removal(script, 0), &[2])?;
            wait_for_set(script, &[1, 2, 3, 4], 1)?;
            assert_eq!(script.count_branch("set_entered"), 4);
            script.run_for_ms(8000)?;
            script.require_progress(&[1, 2, 3, 4])
        },
    );
}

/// K493, L4: a retired key's batch arrives again while its verification under that key is running.
#[test]
fn batch_of_a_retired_key_is_verified_again_after_its_stale_job() {
    run_bft(|script| {
        let requests = Vec::from_iter((0..1024).map(|_| script.create_request()));
        let batch = script.sign_batch(3, 0, &requests);
        script.set_verification_delay(1, Duration::from_secs(8));
        script.inject_payload(3, &[1], batch.clone());
        script.run_for_ms(50)?;
        script.set_verification_delay(1, Duration::ZERO);
        let action = script.prepare_rotation(3);
        pass_action(script, action, &[0])?;
        wait_for_set(script, &[0, 1, 2, 3], 1)?;

        script.inject_payload(3, &[1], batch);
        script.run_for_ms(500)?;
        assert_eq!(script.count_branch("batch_invalid"), 0);
        script.wait_until("the batch is invalid", |it| it.count_branch("batch_invalid") == 1)
    });
}

/// D1: the power fails before each action from the seal's commit until the new set has committed.
#[test]
fn power_loss_at_each_step_keeps_votes_and_carried_batches() {
    for step in 0..120 {
        run_with_seed(
            5,
            step,
            |settings| settings.enters_sets_at_once = true,
            |script| {
                script.wait_for_optimistic_mode()?;
                script.set_request_rate(200.0);
                let action = if step % 2 == 0 {
                    build_removal(script, 0)
                } else {
                    script.prepare_rotation(1)
                };
                let sealed_epoch = script.read_status(1).epoch.next();
                let nodes = if step % 4 < 2 { &[1, 2, 3, 4][..] } else { &[1] };
                for &node in nodes {
                    let mut action_count = 0;
                    script.cut_power_before(node, move |action| {
                    let is_seal = matches!(action, Action::Commit(head) if head.header.epoch == sealed_epoch);
                    action_count += u64::from(is_seal || action_count > 0);
                    action_count > step
                });
                }
                submit_action(script, &mut SingleSubmissions::default(), action)?;
                script.wait_until("a node has lost power", |it| {
                    nodes.iter().any(|&node| it.get_status(node).is_none())
                })?;
                script.restart_after_power_loss(nodes, Duration::ZERO)?;
                script.heal_nodes(nodes)?;
                wait_for_set(script, &[1, 2, 3, 4], 1)?;
                script.require_progress(&[1, 2, 3, 4])
            },
        );
    }
}

/// D3: the peers learned the identity in set 0. After a restart they take it from records of that set.
#[test]
fn second_initialization_after_a_set_change_is_a_state_loss() {
    for restarts_peers in [false, true] {
        run_bft(|script| {
            let action = script.prepare_rotation(0);
            pass_action(script, action, &[0])?;
            wait_for_set(script, &[0, 1, 2, 3], 1)?;
            script.replace_disk(3, Disk::new_initialized());
            if restarts_peers {
                script.restart_after_power_loss(&[0, 1, 2], Duration::ZERO)?;
            }
            script.cut_power_before(3, |action| {
                matches!(action, Action::Log(Record::State(StateRecord::StateLost)))
            });
            script.hold_packets(|it| {
                it.source == 0 && matches!(it.get_message(), Some(Message::RecoveryAnswer { .. }))
            });
            script.start_node(3)?;
            script.wait_until("node 3 starts in set 1", |it| it.get_set_number(3) == Some(1))?;
            script.wait_until("node 3 finds its state loss", |it| it.get_status(3).is_none())
        });
    }
}

/// D3: no peer knows the log of a new key, so its lane runs but its votes wait for 2f answers.
#[test]
fn new_key_votes_only_once_its_log_identity_is_known() {
    run_bft(|script| {
        let action = script.prepare_rotation(0);
        script.hold_packets(|it| {
            it.destination == 0
                && it.source != 1
                && matches!(it.get_message(), Some(Message::RecoveryAnswer { .. }))
        });
        pass_action(script, action, &[0])?;
        wait_for_set(script, &[0, 1, 2, 3], 1)?;
        script.require_progress(&[0])?;
        let epoch = script.read_status(0).epoch;
        assert!(script.find_last_vote(0, VoteKind::Notarize).unwrap().epoch < epoch);
        script.release_packets(|_| true);
        script.kill_node(3);
        script.require_progress(&[0, 1, 2])
    });
}

/// Signs a batch with the key of `node`. Its header names `owner`, which is an index in version 1.
fn sign_first_batch(
    script: &Script,
    node: NodeId,
    (version, owner): (u8, u16),
    request: &Request,
) -> Batch {
    let header = BatchHeader {
        owner: MemberId(owner),
        incarnation: Incarnation::default(),
        sequence: 0,
        parent: Digest::ZERO,
        clearance_head: Digest::ZERO,
    };
    let consortium = script.get_consortium();
    let (ledger_id, key) = (consortium.committee.get_ledger_id(), &consortium.validator_keys[node]);
    let signed = Batch::sign(header, std::slice::from_ref(request), ledger_id, key);
    Batch::parse([&[version], &signed.as_bytes()[1..]].concat().into()).unwrap()
}

/// Runs `script` in a set whose indexes are one below the member ids.
fn run_shifted(script: impl Fn(&mut Script) -> Outcome) {
    run_with_settings(
        5,
        |settings| settings.parameters.pin_bft_mode = true,
        |cluster| {
            pass_action(cluster, build_removal(cluster, 0), &[1])?;
            wait_for_set(cluster, &[1, 2, 3, 4], 1)?;
            script(cluster)
        },
    );
}

/// The version is not signed. Under version 1, a batch of member 3 names the lane of member 4.
#[test]
fn changed_batch_version_neither_moves_nor_blocks_a_batch() {
    run_shifted(|script| {
        let request = script.create_request();
        let [changed, original] =
            [1, 2].map(|version| sign_first_batch(script, 3, (version, 3), &request));
        script.push_event(1, Event::Batch(ValidatorIndex(3), changed));
        script.run_for_ms(1000)?;
        assert_eq!(
            (script.count_branch("batch_invalid"), script.find_position(1, &request.get_key())),
            (1, None)
        );
        for node in [1, 2, 4] {
            script.push_event(node, Event::Batch(ValidatorIndex(2), original.clone()));
        }
        script.wait_until("the original commits", |it| {
            it.find_position(1, &request.get_key()).is_some()
        })
    });
}

/// R2: release 0.3.0 skipped such evidence, and a block that it voted for must still build.
#[test]
fn voted_block_may_skip_evidence_with_two_owners() {
    run_bft(|script| {
        let request = script.create_request();
        let batches =
            [2, 3].map(|owner| sign_first_batch(script, 3, (2, owner), &request).to_statement());
        let evidence = Evidence::new(
            &script.get_consortium().committee,
            ValidatorIndex(3),
            Offense::ConflictingBatches(batches),
        );
        let entry = script.sign_system_entry(0, EntryKind::Evidence, &encode(&evidence.unwrap()));
        let (batch, parent) = (sign_first_batch(script, 0, (2, 0), &entry), script.read_state(0));
        let inputs = BlockInputs { tips: vec![*batch.get_id()], ..BlockInputs::default() };
        let draft = BlockDraft {
            parent: parent.head,
            epoch: parent.epoch,
            timestamp: script.read_wall_clock(0),
            inputs,
            batches: vec![batch],
            voted_hash: None,
        };
        let current = script.build_block(0, &draft).unwrap().header;
        assert_eq!(current.entry_count, 1);
        let voted = Header {
            entry_count: 0,
            tree_root: parent.header.tree_root,
            inputs_digest: draft.inputs.compute_earlier_digest(),
            ..current
        };
        let draft = BlockDraft { voted_hash: Some(voted.compute_hash()), ..draft };
        assert_eq!(script.build_block(0, &draft).unwrap().header, voted);
        Ok(())
    });
}

/// T2: the versions name the same lane by different numbers.
#[test]
fn conflicting_batches_of_two_versions_flag_their_owner() {
    run_shifted(|script| {
        for name in [(1, 2), (2, 3)] {
            let request = script.create_request();
            let batch = sign_first_batch(script, 3, name, &request);
            script.inject_payload(3, &[1, 2, 4], Payload::Batch(batch));
        }
        script.wait_until("the owner is flagged", |it| !it.read_state(1).get_flagged().is_empty())
    });
}

/// Releases up to 0.3.0 logged batches of version 1, which name the owner by its index.
#[test]
fn logged_block_with_an_indexed_batch_completes_where_index_and_member_id_differ() {
    run_shifted(|script| {
        let (nodes, owner, index) = ([1, 2, 3, 4], 3, 2);
        let request = script.create_request();
        let batch = sign_first_batch(script, owner, (1, index), &request);
        script.drop_packets(|packet| has_kind(packet, VoteKind::Finalize));
        script.inject_payload(owner, &[1, 2, 4], Payload::Batch(batch));
        script.wait_until("the block is notarized", |it| {
            nodes.iter().all(|&node| it.read_status(node).view.0 > 2)
        })?;

        script.restart_after_power_loss(&nodes, Duration::from_secs(1))?;
        script.drop_packets(|packet| packet.get_message().is_none());
        nodes.iter().try_for_each(|&node| script.wait_for_phase(node, Phase::Voting))?;
        script.wait_until("the logged block commits", |it| {
            nodes.iter().all(|&node| it.find_position(node, &request.get_key()).is_some())
        })
    });
}
