//! D6 after a change of the validator set: every choice of donors is refused, or keeps every block
//! that was certifiable.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::{LogIdentity, Message, ReconstructionError, Record, StateRecord};
use kiravale_simulator::{Disk, NodeId, Settings, Verdict};
use kiravale_types::governance::GovernanceAction;
use kiravale_types::{ValidatorIndex, VoteKind};

use crate::governance::{pass_action, wait_for_set};
use crate::script::{Outcome, Script, has_kind, run_with_seed};

/// It is down from before the change.
const ABSENT: NodeId = 0;
/// It votes for the seal, and is the subject of a removal or a rotation.
const LEAVING: NodeId = 1;

#[derive(Debug, Clone, Copy)]
enum Change {
    Addition,
    Removal,
    Rotation,
}

/// Changes the set, lets the new one commit if it has a quorum, and stops every node. Unless
/// `sees_commit` holds, [`LEAVING`] stops before it learns that the seal has committed.
fn change_set_and_stop(script: &mut Script, change: Change, sees_commit: bool) -> Outcome {
    script.kill_node(ABSENT);
    let action = match change {
        Change::Addition => script.start_candidate()?.1,
        Change::Removal => {
            GovernanceAction::RemoveValidator { member: script.get_member_name(LEAVING) }
        }
        Change::Rotation => script.prepare_rotation(LEAVING),
    };
    if !sees_commit {
        let is_sealing = Cell::new(false);
        script.drop_packets(move |packet| {
            if let Some(Message::BftProposal(proposal)) = packet.get_message()
                && proposal.block.as_ref().is_some_and(|it| it.inputs.system_entry.is_some())
            {
                is_sealing.set(true);
            }
            let is_head = matches!(packet.get_message(), Some(Message::Head(_)));
            is_sealing.get()
                && packet.destination == LEAVING
                && (is_head || has_kind(packet, VoteKind::Finalize))
        });
        script.set_discovery_enabled(false);
    }
    pass_action(script, action, &[2])?;
    script.wait_until("the seal commits", |script| script.get_newest_set().get_number() == 1)?;
    if !sees_commit {
        script.kill_node(LEAVING);
        script.set_discovery_enabled(true);
    }
    script.run_for_ms(500)?;
    let mut running = script.list_validator_nodes();
    running.retain(|&node| node != ABSENT && (sees_commit || node != LEAVING));
    if running.len() >= script.get_newest_set().get_quorum() {
        wait_for_set(script, &running, 1)?;
        script.require_progress(&running)?;
    }
    script.list_nodes().into_iter().for_each(|node| script.cut_power(node));
    script.run_for(Duration::from_secs(1))
}

/// Returns each choice of donors that leaves over f logs lost, and that `reconstruct-log` accepts.
fn list_accepted_choices(script: &Script) -> Vec<Vec<NodeId>> {
    let (nodes, members) = (script.list_nodes(), script.list_validator_nodes());
    let choices = (1..1_u32 << nodes.len())
        .map(|mask| Vec::from_iter(nodes.iter().copied().filter(|node| mask >> node & 1 == 1)));
    let is_accepted = |donors: &Vec<NodeId>| {
        let lost = Vec::from_iter(members.iter().filter(|node| !donors.contains(node)));
        lost.len() > script.get_newest_set().get_fault_limit()
            && lost.iter().find_map(|&&node| script.derive_log(node, donors)).unwrap().is_ok()
    };
    choices.filter(is_accepted).collect()
}

fn reconstruct_and_resume(script: &mut Script, donors: &[NodeId]) -> Outcome {
    let (nodes, certifiable) = (script.list_nodes(), *script.get_certifiable_head());
    for &node in nodes.iter().filter(|node| !donors.contains(node)) {
        script.replace_disk(node, Disk::new_empty());
        if script.derive_log(node, donors).is_some() {
            script.reconstruct_log(node, donors);
        }
    }
    script.deliver_all();
    script.heal_nodes(&nodes)?;
    let members = script.list_validator_nodes();
    wait_for_set(script, &members, 1)?;
    script.require_progress(&members)?;
    for &node in &members {
        assert_eq!(script.get_header(node, certifiable.height), Some(&certifiable), "{donors:?}");
    }
    Ok(())
}

/// A run is deterministic, so each accepted choice repeats it up to the loss.
fn sweep_donors(validator_count: usize, change: Change) {
    for sees_commit in [false, true] {
        let run_after_stop = |continue_script: &dyn Fn(&mut Script) -> Outcome| {
            run_with_seed(
                validator_count,
                0,
                |settings| settings.parameters.pin_bft_mode = true,
                |script| {
                    change_set_and_stop(script, change, sees_commit)?;
                    continue_script(script)
                },
            )
        };
        let choices = RefCell::new(Vec::new());
        run_after_stop(&|script| {
            choices.replace(list_accepted_choices(script));
            Ok(())
        });
        assert!(!choices.borrow().is_empty(), "{change:?} has no accepted choice");
        for donors in choices.into_inner() {
            println!("{change:?}, sees_commit={sees_commit}, donors {donors:?}");
            run_after_stop(&|script| reconstruct_and_resume(script, &donors));
        }
    }
}

#[test]
fn every_choice_of_donors_is_safe_after_an_addition() {
    sweep_donors(4, Change::Addition);
}

#[test]
fn every_choice_of_donors_is_safe_after_an_addition_that_raises_f() {
    sweep_donors(6, Change::Addition);
}

#[test]
fn every_choice_of_donors_is_safe_after_a_removal() {
    sweep_donors(5, Change::Removal);
}

#[test]
fn every_choice_of_donors_is_safe_after_a_removal_that_lowers_f() {
    sweep_donors(7, Change::Removal);
}

#[test]
fn every_choice_of_donors_is_safe_after_a_rotation() {
    sweep_donors(4, Change::Rotation);
}

/// The donor's log ends before the seal commits, so its member's new key may have voted on another machine.
#[test]
fn log_of_a_key_that_a_seal_retires_is_no_donor_of_the_next_set() {
    let check_donors = |script: &mut Script| {
        change_set_and_stop(script, Change::Rotation, false)?;
        let error = script.derive_log(3, &[ABSENT, LEAVING]).unwrap().err();
        let expected =
            ReconstructionError::TooFewDonorsInNextSet { set_number: 1, found: 1, expected: 2 };
        assert_eq!(error, Some(expected));
        Ok(())
    };
    run_with_seed(4, 0, |settings| settings.parameters.pin_bft_mode = true, check_donors);
}

/// The member's new key has voted on a rebuilt machine, whose log is lost.
#[test]
fn log_of_a_retired_key_is_no_donor_unless_it_has_entered_the_set() {
    let check_donors = |script: &mut Script| {
        let action = script.prepare_rotation(LEAVING);
        pass_action(script, action, &[2])?;
        wait_for_set(script, &[2], 1)?;
        let build_log = |signer| {
            let identity = script.sign(signer, LogIdentity { set_number: 0, nonce: [1; 16] });
            [StateRecord::LogIdentity(identity), StateRecord::Started(1)]
                .map(Record::State)
                .to_vec()
        };
        let own = (ValidatorIndex(3), &script.get_consortium().validator_keys[3]);
        let find_error = |logs: &[Vec<Record>]| {
            kiravale_consensus::reconstruct_log(script.get_newest_set(), own, logs).err()
        };
        let mut logs = [ABSENT, LEAVING].map(build_log);
        let too_few = ReconstructionError::TooFewDonors { found: 1, expected: 2 };
        assert_eq!(find_error(&logs), Some(too_few));
        logs[1].push(Record::State(StateRecord::ValidatorSet(1)));
        assert_eq!(find_error(&logs), None);
        Ok(())
    };
    run_with_seed(4, 0, |settings| settings.parameters.pin_bft_mode = true, check_donors);
}

/// Stops every node `delay_ms` after the seal of a rotation is first proposed.
fn stop_after_seal_proposal(
    script: &mut Script,
    delay_ms: u64,
    drops_notarize_votes: bool,
) -> Outcome {
    let (is_sealing, is_released) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(false)));
    let (has_proposal, release) = (is_sealing.clone(), is_released.clone());
    script.filter_packets(move |packet| {
        if let Some(Message::BftProposal(proposal)) = packet.get_message()
            && proposal.block.as_ref().is_some_and(|it| it.inputs.system_entry.is_some())
        {
            is_sealing.set(true);
            // The leader pipelines the seal, which could be notarized before the action has committed.
            return if is_released.get() { Verdict::Deliver } else { Verdict::Hold };
        }
        let is_dropped =
            drops_notarize_votes && is_sealing.get() && has_kind(packet, VoteKind::Notarize);
        if is_dropped { Verdict::Drop } else { Verdict::Deliver }
    });
    let action = script.prepare_rotation(LEAVING);
    pass_action(script, action, &[2])?;
    script.wait_until("a seal is proposed", |_| has_proposal.get())?;
    release.set(true);
    script.release_packets(|_| true);
    script.run_for_ms(delay_ms)?;
    script.list_nodes().into_iter().for_each(|node| script.cut_power(node));
    script.run_for(Duration::from_secs(1))
}

/// No validator has voted to finalize the seal, so the next set has never begun.
#[test]
fn donor_whose_rotation_has_not_committed_counts() {
    let check_donors = |script: &mut Script| {
        stop_after_seal_proposal(script, 100, true)?;
        assert_eq!(script.get_newest_set().get_number(), 0);
        assert_eq!(script.derive_log(3, &[ABSENT, LEAVING]).unwrap().err(), None);
        reconstruct_and_resume(script, &[ABSENT, LEAVING])
    };
    run_with_seed(4, 0, |settings| settings.parameters.pin_bft_mode = true, check_donors);
}

/// The donors count until they hold the notarization of the seal. Each accepted choice keeps every block.
fn sweep_stop_times(rotation_record_count: usize) {
    let results = RefCell::new(Vec::new());
    for delay_ms in (0..20).chain([50, 100, 200, 2000]) {
        let check_donors = |script: &mut Script| {
            stop_after_seal_proposal(script, delay_ms, false)?;
            let error = script.derive_log(3, &[ABSENT, LEAVING]).unwrap().err();
            println!("delay_ms={delay_ms}: {error:?}");
            let is_accepted = error.is_none();
            results.borrow_mut().push(is_accepted);
            if is_accepted { reconstruct_and_resume(script, &[ABSENT, LEAVING]) } else { Ok(()) }
        };
        let edit_settings = |settings: &mut Settings| {
            settings.parameters.pin_bft_mode = true;
            settings.rotation_record_count = rotation_record_count;
        };
        run_with_seed(4, 0, edit_settings, check_donors);
    }
    let mut results = results.into_inner();
    results.dedup();
    // Later results depend on whether the donor has synced its entry into the next set.
    assert!(results.starts_with(&[true, false]), "{results:?}");
}

#[test]
fn rotating_donor_is_safe_at_each_time_after_the_proposal_of_its_seal() {
    sweep_stop_times(usize::MAX);
}

#[test]
fn rotation_of_a_donor_log_keeps_the_certificate_of_a_seal() {
    sweep_stop_times(1);
}
