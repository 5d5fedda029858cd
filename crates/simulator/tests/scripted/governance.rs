//! Changes of the validator set (B8), suspensions (S6) and revocations (G1).

use std::time::Duration;

use kiravale_consensus::{
    Event, Message, OptimisticProposal, Phase, Record, StateRecord, decode_log, is_state_lost,
};
use kiravale_simulator::{Disk, NodeId};
use kiravale_types::encoding::encode;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, SetChange};
use kiravale_types::{
    BlockDraft, BlockInputs, EntryKind, Envelope, Mode, Request, View, VoteKind, VrfInput,
};

use crate::script::{
    Outcome, Script, build_vote, has_kind, is_protocol_packet_from, run_bft, run_optimistic,
    run_with_settings,
};

pub fn pass_action(script: &mut Script, action: GovernanceAction, nodes: &[NodeId]) -> Outcome {
    assert!(script.pass_action(action, nodes, Duration::from_secs(10))?);
    Ok(())
}

pub fn wait_for_set(script: &mut Script, nodes: &[NodeId], number: u64) -> Outcome {
    script.wait_until(&format!("nodes {nodes:?} vote in set {number}"), |script| {
        nodes.iter().all(|&node| {
            script.get_set_number(node) == Some(number)
                && script.read_status(node).phase == Phase::Voting
        })
    })
}

/// Signs, as `z`, a seal whose set is the due one after `edit_change`.
fn sign_set_change(script: &Script, z: NodeId, edit_change: fn(&mut SetChange)) -> Request {
    let (state, consortium) = (script.read_state(z), script.get_consortium());
    let input = VrfInput { epoch: state.epoch, view: View(0), seed: state.seed };
    let ledger_id = consortium.committee.get_ledger_id();
    let mut change = SetChange {
        number: 1,
        validators: state.registry.compute_next_set(),
        seed_proof: consortium.validator_keys[z].prove_vrf(ledger_id, &input),
    };
    edit_change(&mut change);
    script.sign_system_entry(z, EntryKind::SetChange, &encode(&change))
}

/// Returns whether the builder of `z` accepts a block with `seal` on its committed head.
fn is_seal_buildable(script: &mut Script, z: NodeId, seal: Request) -> bool {
    let (state, timestamp) = (script.read_state(z), script.read_wall_clock(z));
    let inputs = BlockInputs { system_entry: Some(seal), ..BlockInputs::default() };
    let draft = BlockDraft {
        parent: state.head,
        epoch: state.epoch,
        timestamp,
        inputs,
        batches: Vec::new(),
        voted_hash: None,
    };
    script.build_block(z, &draft).is_some()
}

#[test]
fn added_validator_joins_under_load_only_after_its_match() {
    run_optimistic(|script| {
        script.set_request_rate(20.0);
        let (candidate, action) = script.start_candidate()?;
        script.set_ledger_damaged(candidate, true);
        pass_action(script, action, &[0, 1, 2, 3])?;
        script.run_for_ms(3000)?;
        assert!(script.get_sequencer(0).is_some() && script.get_set_number(0) == Some(0));

        script.set_ledger_damaged(candidate, false);
        let nodes = script.list_nodes();
        wait_for_set(script, &nodes, 1)?;
        script.wait_for_optimistic_mode()?;
        let state = script.read_state(0);
        assert_eq!(state.abort_backoff, Default::default(), "the abort blames nobody");
        // The quorum of five is four, so the added validator's vote is needed.
        script.kill_node(0);
        script.require_progress(&nodes[1..])?;
        script.drain_clients()
    });
}

/// Only the removed validator sees the seal commit. The others lack a quorum without it.
#[test]
fn seal_that_only_a_removed_validator_saw_still_reaches_the_others() {
    run_with_settings(
        5,
        |settings| settings.parameters.pin_bft_mode = true,
        |script| {
            let (removed, others) = (1, [0, 2, 3, 4]);
            script.set_request_rate(10.0);
            script.kill_node(4);
            let member = script.get_member_name(removed);
            pass_action(script, GovernanceAction::RemoveValidator { member }, &[0])?;
            script.drop_packets(move |packet| {
                has_kind(packet, VoteKind::Finalize) && packet.destination != removed
            });
            wait_for_set(script, &others[..3], 1)?;
            assert!(script.count_branch("set_learned_from_peer") > 0);
            script.deliver_all();
            script.start_node(4)?;
            wait_for_set(script, &others, 1)?;
            assert_eq!(script.get_set_number(removed), None);
            script.require_progress(&others)?;
            script.drain_clients()
        },
    );
}

/// G5: the only validator that committed the seal reveals the new set, and then serves no block.
#[test]
fn seal_commits_without_the_only_validator_that_saw_it_finalized() {
    run_bft(|script| {
        let (witness, others) = (1, [0, 2, 3]);
        let action = script.prepare_rotation(0);
        pass_action(script, action, &[0])?;
        script.drop_packets(move |packet| {
            let is_head = matches!(packet.get_message(), Some(Message::Head(_)));
            (is_head || has_kind(packet, VoteKind::Finalize)) && packet.destination != witness
        });
        script.wait_until("a peer learns of the new set", |script| {
            script.count_branch("set_learned_from_peer") > 0
        })?;
        script.kill_node(witness);
        wait_for_set(script, &others, 1)?;
        script.deliver_all();
        script.require_progress(&others)
    });
}

/// D4: neither a change of the set nor of the key may end a state loss, or cause one.
#[test]
fn state_loss_outlasts_a_set_change() {
    run_bft(|script| {
        script.require_progress(&[0, 1, 2, 3])?;
        script.drop_packets(|packet| matches!(packet.get_message(), Some(Message::Rejoin(_))));
        script.replace_disk(3, Disk::new_empty());
        script.start_node(3)?;
        script.wait_for_phase(3, Phase::Rejoining)?;
        let action = script.prepare_rotation(0);
        pass_action(script, action, &[0, 1, 2])?;
        wait_for_set(script, &[0, 1, 2], 1)?;
        script.wait_until("node 3 is in set 1", |script| script.get_set_number(3) == Some(1))?;
        script.run_for_ms(2000)?;
        assert_eq!(script.read_status(3).phase, Phase::Rejoining);
        script.deliver_all();
        wait_for_set(script, &[3], 1)
    });
}

/// D4: only a replay carries the record of the loss into the new set. Peers may reveal the loss again,
/// so the replay is also checked alone.
#[test]
fn state_loss_outlasts_a_restart_after_a_set_change() {
    run_bft(|script| {
        script.drop_packets(|packet| matches!(packet.get_message(), Some(Message::Rejoin(_))));
        script.replace_disk(3, Disk::new_empty());
        script.start_node(3)?;
        let action = script.prepare_rotation(0);
        pass_action(script, action, &[0, 1, 2])?;
        script.wait_until("node 3 is in set 1", |script| script.get_set_number(3) == Some(1))?;
        let payload = Record::State(StateRecord::StateLost).encode().concat().into();
        assert!(is_state_lost(&decode_log(vec![payload], script.get_newest_set()).unwrap()));
        script.restart_after_power_loss(&[3], Duration::ZERO)?;
        script.run_for_ms(2000)?;
        assert_eq!(script.read_status(3).phase, Phase::Rejoining);
        Ok(())
    });
}

/// D1: the votes of the new set must survive a restart, although the log began in the old set.
#[test]
fn power_loss_in_the_new_set_keeps_its_votes() {
    run_bft(|script| {
        let nodes = script.list_nodes();
        let action = script.prepare_rotation(0);
        pass_action(script, action, &nodes)?;
        wait_for_set(script, &nodes, 1)?;
        script.require_progress(&nodes)?;
        script.restart_after_power_loss(&[1], Duration::ZERO)?;
        wait_for_set(script, &nodes, 1)?;
        script.restart_after_power_loss(&nodes, Duration::ZERO)?;
        script.require_progress(&nodes)
    });
}

/// B8: Z proposes a seal that names a validator set of its own.
#[test]
fn seal_must_name_exactly_the_set_that_governance_approved() {
    run_bft(|script| {
        let z = script.assign_roles()[3];
        let unapproved = sign_set_change(script, z, |_| {});
        assert!(!is_seal_buildable(script, z, unapproved));

        // No view ends after the approval, so the approved change stays due.
        script.drop_packets(|packet| {
            matches!(packet.get_message(), Some(Message::BftProposal(proposal))
                if proposal.block.as_ref().is_some_and(|block| block.inputs.system_entry.is_some()))
        });
        let action = script.prepare_rotation(z);
        pass_action(script, action, &[z])?;
        let edits: [fn(&mut SetChange); 3] = [
            |change| change.validators.swap(0, 1),
            |change| change.validators[0].keys = change.validators[1].keys,
            |change| change.number = 2,
        ];
        for edit_change in edits {
            let forged = sign_set_change(script, z, edit_change);
            assert!(!is_seal_buildable(script, z, forged));
        }
        let approved = sign_set_change(script, z, |_| {});
        assert!(is_seal_buildable(script, z, approved));
        Ok(())
    });
}

/// R1: Z puts a correctly signed seal in its lane. A client would adopt its set.
#[test]
fn set_change_in_a_lane_is_not_recorded() {
    run_bft(|script| {
        let [a, b, c, z] = script.assign_roles();
        let seal = sign_set_change(script, z, |change| change.validators.swap(0, 1));
        let marker = script.create_request();
        script.drop_packets(move |packet| is_protocol_packet_from(packet, z));
        let batch = script.sign_batch(z, 0, &[seal.clone(), marker.clone()]);
        script.inject_payload(z, &[a, b, c], batch);
        script.wait_until("the batch commits", |it| {
            it.find_position(a, &marker.get_key()).is_some()
        })?;
        assert_eq!(script.find_position(a, &seal.get_key()), None);
        Ok(())
    });
}

#[test]
fn suspended_validator_neither_blocks_nor_aborts_optimistic_mode() {
    run_optimistic(|script| {
        let [a, b, z, c] = script.assign_roles();
        let is_optimistic =
            |script: &Script| [a, b, c].iter().all(|&it| script.get_sequencer(it).is_some());
        script.kill_node(z);
        script.wait_until("the stall aborts", |script| script.read_state(a).mode == Mode::Bft)?;
        let member = script.get_member_name(z);
        pass_action(
            script,
            GovernanceAction::SuspendValidator { member: member.clone() },
            &[a, b, c],
        )?;
        script.wait_until("the others switch back", is_optimistic)?;

        // It returns without its vote log, which it would otherwise report at once (D4).
        let epoch = script.read_state(a).epoch;
        script.set_request_rate(10.0);
        script.run_for_ms(4000)?;
        let disk = script.copy_disk(z).remove_vote_log();
        script.replace_disk(z, disk);
        script.start_node(z)?;
        script.require_equal_ledgers(&[a, z], Duration::from_secs(5))?;
        script.inject_abort(z);
        script.run_for_ms(2000)?;
        assert_eq!(script.read_status(a).epoch, epoch);

        pass_action(script, GovernanceAction::ReinstateValidator { member }, &[a, b, c])?;
        script.wait_until("the reinstatement aborts", |it| it.read_state(a).epoch > epoch)?;
        script.wait_for_optimistic_mode()?;
        assert!(script.read_state(a).get_exempt().is_empty());
        script.drain_clients()
    });
}

/// The revocation and both requests are in one batch, and so in one block.
#[test]
fn revoked_key_records_nothing_after_the_position_of_its_revocation() {
    run_optimistic(|script| {
        let [before, after, later] = [(); 3].map(|()| script.create_request());
        let public_key = before.get_client();
        let clients = script.get_consortium().client_keys.iter();
        let owner = clients.take_while(|key| key.get_public_key() != public_key).count() % 4;
        let action =
            GovernanceAction::RevokeClient { member: script.get_member_name(owner), public_key };
        let revocation = script.sign_governance_entry(owner, &GovernanceEntry::Propose(action));
        for request in [&before, &revocation, &after] {
            script.submit_request(0, request);
        }
        script.run_for_ms(500)?;
        script.submit_request(1, &later);
        script.run_for_ms(500)?;
        let positions =
            [before, revocation, after, later].map(|it| script.find_position(2, &it.get_key()));
        let first = positions[0].expect("the request precedes the revocation");
        assert_eq!(positions, [Some(first), Some(first.next()), None, None]);
        Ok(())
    });
}

/// Clients 0 and 4 belong to one member.
#[test]
fn one_id_from_two_keys_of_a_member_in_two_lanes_is_one_record() {
    run_optimistic(|script| {
        let original = script.create_request();
        let consortium = script.get_consortium();
        let key = &consortium.client_keys[0];
        let envelope = Envelope { client: key.get_public_key(), ..original.to_envelope() };
        let signature = key.sign(&envelope.get_signing_message());
        let retry = Request::assemble(&envelope, &signature, original.get_payload()).unwrap();
        script.submit_request(0, &original);
        script.submit_request(0, &retry);
        script.run_for_ms(500)?;
        script.inject_abort(3);
        script.submit_request(1, &retry);
        script.run_for_ms(3000)?;
        let [first, second] = [original, retry].map(|it| script.find_position(2, &it.get_key()));
        assert!(first.is_some() && first == second);
        Ok(())
    });
}

/// G4: `a` misses the abort, so its core is still in the optimistic epoch when it commits the seal.
#[test]
fn retired_core_penalizes_nobody_for_a_late_proposal() {
    run_optimistic(|script| {
        let [a, b, _, sequencer] = script.assign_roles();
        let timestamp = script.read_wall_clock(sequencer);
        let block = script.build_chain(sequencer, timestamp, 100).pop().unwrap();
        let vote = script.sign(sequencer, build_vote(VoteKind::Accept, &block));
        let proposal = OptimisticProposal { block, vote };
        script.hold_packets(move |packet| packet.destination == a);
        let action = script.prepare_rotation(b);
        pass_action(script, action, &[b])?;
        script.wait_until("b commits the seal", |script| script.read_state(b).is_set_retired)?;
        let mut messages = script.get_held_packets().iter().rev().filter_map(|it| it.get_message());
        let Some(Message::Head(head)) = messages.find(|it| matches!(it, Message::Head(_))).cloned()
        else {
            unreachable!("a retired core sends its head");
        };
        let state = script.read_state(b);
        script.push_event(a, Event::CaughtUp(head, state));
        let message = Message::OptimisticProposal(proposal);
        script.push_event(a, Event::Message(vote.signer, message));
        script.run_for_ms(5)?;
        assert_eq!(script.read_status(a).height, script.read_status(b).height);
        Ok(())
    });
}
