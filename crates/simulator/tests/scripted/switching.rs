//! The seal into optimistic mode. `z` leads view 1, in which an idle ledger's first seal is due.

mod matches;

use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::Message;
use kiravale_simulator::NodeId;
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{
    Block, BlockInputs, Digest, EntryKind, Epoch, Height, LedgerMatch, Mode, Seal, Timestamp,
    ValidatorIndex, View, VoteKind, VrfInput,
};

use crate::script::{
    Outcome, Script, has_kind, is_protocol_packet_from, run_optimistic, run_with_settings,
};

/// B3, S1: the damaged validator is the last to become Ready, long after the last commit.
#[test]
fn idle_ledger_is_sealed_once_the_last_ledger_check_passes() {
    run_before_first_seal(|script, [a, b, c, z]| {
        script.set_ledger_damaged(a, true);
        script.require_progress(&[a, b, c, z])?;
        script.run_for(Duration::from_secs(20))?;
        assert_eq!(script.read_status(b).mode, Mode::Bft);
        script.set_ledger_damaged(a, false);
        script.restart_after_power_loss(&[a], Duration::ZERO)?;
        script.wait_for_optimistic_mode()
    });
}

/// R5: the seal's own view never finalizes, so an empty descendant must.
#[test]
fn notarized_seal_finalizes_after_an_outage_longer_than_the_clock_check() {
    run_before_first_seal(|script, nodes| {
        script.drop_packets(|packet| {
            has_kind(packet, VoteKind::Finalize) && packet.get_vote().unwrap().round == 1
        });
        script.wait_for_votes(&nodes, VoteKind::Finalize, Epoch(0))?;
        let seal_hash = script.find_last_vote(nodes[0], VoteKind::Finalize).unwrap().digest;
        script.restart_after_power_loss(&nodes, Duration::from_secs(11))?;
        assert_eq!(script.read_state(nodes[0]).header.height, Height(0));
        script.require_progress(&nodes)?;
        assert_eq!(script.get_header(nodes[0], Height(1)).unwrap().compute_hash(), seal_hash);
        Ok(())
    });
}

/// C8.
#[test]
fn timestamp_of_a_seal_does_not_change_the_seed() {
    run_before_first_seal(|script, [a, _, _, z]| {
        let seal = intercept_seal(script, z)?;
        let timestamp = Timestamp(script.read_wall_clock(z).0 + 1234);
        let block = inject_seal(script, z, &seal, timestamp);
        script.wait_until("the seal commits", |script| script.has_committed(a, &block))?;
        assert_eq!(script.read_state(a).seed, seal.seed_proof.get_output());
        Ok(())
    });
}

/// C8.
#[test]
fn seal_with_a_seed_for_another_input_is_rejected() {
    require_seal_rejection(|script, z, seal| {
        let consortium = script.get_consortium();
        let input = VrfInput { epoch: Epoch(0), view: View(0), seed: Digest::ZERO };
        seal.seed_proof =
            consortium.validator_keys[z].prove_vrf(consortium.committee.get_ledger_id(), &input);
    });
}

/// B8, S5.
#[test]
fn seal_with_a_sequencer_of_the_proposers_choice_is_rejected() {
    require_seal_rejection(|_, _, seal| {
        seal.sequencer = ValidatorIndex((seal.sequencer.0 + 1) % 4)
    });
}

/// B8, S3.
#[test]
fn seal_without_a_match_from_every_validator_is_rejected() {
    require_seal_rejection(|_, _, seal| seal.matches.truncate(3));
}

/// B8, S3.
#[test]
fn seal_with_a_forged_match_is_rejected() {
    require_seal_rejection(|_, z, seal| seal.matches[(z + 1) % 4].body.checked_at.0 += 1);
}

/// B8: a seal is alone in its block, and the new sequencer may then stall.
#[test]
fn overdue_request_commits_before_a_permitted_seal() {
    run_before_first_seal(|script, [a, ..]| {
        script.drop_packets(|packet| has_kind(packet, VoteKind::Propose));
        script.run_for(Duration::from_secs(1))?;
        let request = script.submit_new_request(a);
        script.run_for(Duration::from_secs(3))?;
        script.deliver_all();
        script.wait_for_optimistic_mode()?;
        assert_eq!(script.find_position(a, &request.get_key()).map(|position| position.0), Some(0));
        Ok(())
    });
}

/// S3: every proposer holds all Matches and a batch with a Rejoin, which invalidates one of them.
#[test]
fn rejoin_beside_a_permitted_seal_does_not_halt_the_ledger() {
    run_before_first_seal(|script, [a, b, c, z]| {
        script.drop_packets(|packet| has_kind(packet, VoteKind::Propose));
        let rejoin = script.sign_system_entry(z, EntryKind::Rejoin, &[]);
        script.submit_request(z, &rejoin);
        script.run_for(Duration::from_secs(3))?;
        script.deliver_all();
        script.require_progress(&[a, b, c])
    });
}

/// S3: `z` abstains, so the seal needs the vote of the restarted validator. One of the three leads.
#[test]
fn match_for_a_head_that_a_restarted_validator_forgot_permits_a_seal() {
    (0..3).for_each(require_seal_after_restart);
}

fn require_seal_after_restart(role_index: usize) {
    run_before_first_seal(|script, [a, b, c, z]| {
        script.drop_packets(move |packet| is_protocol_packet_from(packet, z));
        (0..3).try_for_each(|_| script.require_progress(&[a, b, c]))?;
        script.run_for(Duration::from_secs(1))?;
        assert_ne!(script.assign_roles()[3], z);
        script.restart_after_power_loss(&[[a, b, c][role_index]], Duration::ZERO)?;
        script.run_for(Duration::from_secs(3))?;
        let statement = LedgerMatch {
            epoch: Epoch(0),
            height: Height(1),
            head: script.get_header(b, Height(1)).unwrap().compute_hash(),
            checked_at: script.read_wall_clock(z),
            is_ready: true,
            round_trips_ms: vec![1; 4],
        };
        let message = Message::Match(script.sign(z, statement));
        script.inject_message(z, &[a, b, c], message);
        script.wait_until("a seal commits", |script| script.read_state(a).epoch == Epoch(1))
    });
}

fn run_before_first_seal(script: impl Fn(&mut Script, [NodeId; 4]) -> Outcome) {
    let observation_window = Duration::from_secs(1);
    run_with_settings(
        4,
        |settings| settings.parameters.observation_window = observation_window,
        |cluster| {
            let roles = cluster.assign_roles();
            script(cluster, roles)
        },
    );
}

/// Returns the seal that the core of `leader` proposes, and which nobody receives.
fn intercept_seal(
    script: &mut Script,
    leader: NodeId,
) -> Result<Seal, kiravale_simulator::Violation> {
    script.drop_packets(move |packet| {
        is_protocol_packet_from(packet, leader) && packet.get_vote().is_some()
    });
    script.wait_for_votes(&[leader], VoteKind::Propose, Epoch(0))?;
    let Some(Message::BftProposal(proposal)) = script.find_own_message(leader, VoteKind::Propose)
    else {
        unreachable!("a propose vote travels in a proposal");
    };
    let entry = proposal.block.as_ref().and_then(|block| block.inputs.system_entry.as_ref());
    Ok(decode(entry.expect("an idle ledger's first block is a seal").get_payload()).unwrap())
}

fn inject_seal(
    script: &mut Script,
    leader: NodeId,
    seal: &Seal,
    timestamp: Timestamp,
) -> Arc<Block> {
    let system_entry = Some(script.sign_system_entry(leader, EntryKind::Seal, &encode(seal)));
    let inputs = BlockInputs { system_entry, ..BlockInputs::default() };
    script.inject_first_block(leader, (View(0), View(1)), timestamp, inputs)
}

fn require_seal_rejection(falsify_seal: impl Fn(&Script, NodeId, &mut Seal)) {
    run_before_first_seal(|script, [a, b, c, z]| {
        let mut seal = intercept_seal(script, z)?;
        falsify_seal(script, z, &mut seal);
        let timestamp = script.read_wall_clock(z);
        let block = inject_seal(script, z, &seal, timestamp);
        script.require_progress(&[a, b, c])?;
        assert!(script.count_branch("proposal_rejected") >= 3 && !script.has_committed(a, &block));
        Ok(())
    });
}

/// The restart is too short for a complaint.
#[test]
fn validator_that_restarts_with_bft_mode_pinned_ends_optimistic_mode() {
    run_optimistic(|script| {
        let nodes @ [a, ..] = script.assign_roles();
        script.set_bft_mode_pinned(true);
        script.restart_after_power_loss(&[a], Duration::ZERO)?;
        script.run_for(Duration::from_secs(10))?;
        assert!(nodes.iter().all(|&node| script.read_state(node).mode == Mode::Bft));
        script.set_bft_mode_pinned(false);
        script.restart_after_power_loss(&[a], Duration::ZERO)?;
        script.wait_for_optimistic_mode()
    });
}
