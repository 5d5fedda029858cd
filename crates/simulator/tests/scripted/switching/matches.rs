//! Seals whose Matches are correctly signed, but do not satisfy S3.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::{Heartbeat, Message};
use kiravale_simulator::Packet;
use kiravale_types::{EntryKind, Epoch, Height, LedgerMatch, Seal, VoteKind};

use super::{require_seal_rejection, run_before_first_seal};
use crate::script::{Script, has_kind};

#[test]
fn seal_with_fewer_than_a_quorum_of_ready_statements_is_rejected() {
    require_seal_rejection(|script, _, seal| {
        (0..2).for_each(|signer| edit_match(script, seal, signer, |body| body.is_ready = false));
    });
}

#[test]
fn seal_with_an_expired_match_is_rejected() {
    require_seal_rejection(|script, _, seal| {
        edit_match(script, seal, 0, |body| body.checked_at.0 -= 16_000);
    });
}

/// The Matches are still recent, but the new epoch would abort at once.
#[test]
fn matches_from_before_a_partition_permit_no_seal() {
    run_before_first_seal(|script, [a, b, c, z]| {
        script.drop_packets(|packet| has_kind(packet, VoteKind::Propose));
        script.wait_for_votes(&[z], VoteKind::Propose, Epoch(0))?;
        // The others' withdrawals of their Ready are lost, as in a partition without a quorum.
        let is_match = |packet: &Packet| matches!(packet.get_message(), Some(Message::Match(_)));
        script.drop_packets(move |packet| has_kind(packet, VoteKind::Propose) || is_match(packet));
        script.partition_nodes(&[a, b, z], &[c]);
        script.run_for(Duration::from_secs(3))?;
        // The last proposals are resent, and may be seals.
        let first_view = script.read_status(a).view;
        script.drop_packets(move |packet| {
            is_match(packet)
                || has_kind(packet, VoteKind::Propose)
                    && packet.get_vote().unwrap().round <= first_view.0
        });
        script.require_progress(&[a, b, z])?;
        script.run_for(Duration::from_secs(5))?;
        assert_eq!(script.read_state(a).epoch, Epoch(0));
        Ok(())
    });
}

/// The Match of `z` describes the ledger that it had before it lost its state.
#[test]
fn match_from_before_its_signers_rejoin_permits_no_seal() {
    (0..4).for_each(require_match_after_rejoin);
}

/// `z` leads if `role_offset` is 0.
fn require_match_after_rejoin(role_offset: usize) {
    run_before_first_seal(|script, mut nodes| {
        nodes.rotate_left(role_offset);
        let [a, b, c, z] = nodes;
        // Its core then lacks a seal to propose, and the others lack its Match.
        let is_own_match = move |packet: &Packet| {
            (packet.source == z || packet.destination == z)
                && matches!(packet.get_message(), Some(Message::Match(_)))
        };
        script.drop_packets(is_own_match);
        let genesis_head = script.read_state(a).head;
        let rejoin = script.sign_system_entry(z, EntryKind::Rejoin, &[]);
        script.submit_request(z, &rejoin);
        script.wait_until("the Rejoin commits", |it| {
            it.read_state(a).validators[z].rejoin.is_some()
        })?;
        script.require_progress(&nodes)?;
        let rejoin_height = script.read_state(a).validators[z].rejoin.unwrap().height;
        let rejoin_head = script.get_header(a, rejoin_height).unwrap().compute_hash();
        assert_eq!(script.assign_roles()[3] == z, role_offset == 0);
        let heartbeats = Rc::new(RefCell::new(Vec::new()));
        let intercepted = heartbeats.clone();
        script.drop_packets(move |packet| match packet.get_message() {
            Some(&Message::Heartbeat(heartbeat)) if packet.source == z => {
                intercepted.borrow_mut().push((packet.destination, heartbeat));
                true
            }
            _ => is_own_match(packet),
        });
        for (height, head) in [(Height(0), genesis_head), (rejoin_height, rejoin_head)] {
            assert_eq!(script.read_state(a).epoch, Epoch(0));
            let (checked_at, round_trips_ms) = (script.read_wall_clock(z), vec![1; 4]);
            let statement = LedgerMatch {
                epoch: Epoch(0),
                height,
                head,
                checked_at,
                is_ready: true,
                round_trips_ms,
            };
            let message = Message::Match(script.sign(z, statement));
            script.inject_message(z, &[a, b, c], message);
            // As leader, `z` reports that it could seal, so voters that accept its Match replace it (S3).
            for _ in 0..5000 {
                script.run_for_ms(1)?;
                for (destination, heartbeat) in heartbeats.take() {
                    let can_seal = heartbeat.can_seal || role_offset == 0;
                    let message = Message::Heartbeat(Heartbeat { can_seal, ..heartbeat });
                    script.inject_message(z, &[destination], message);
                }
            }
        }
        assert!(script.read_state(a).epoch > Epoch(0));
        Ok(())
    });
}

fn edit_match(script: &Script, seal: &mut Seal, signer: usize, edit: impl Fn(&mut LedgerMatch)) {
    let mut body = seal.matches[signer].body.clone();
    edit(&mut body);
    seal.matches[signer] = script.sign(signer, body);
}

/// `z` votes neither finalize nor nullify, so the quorum needs every honest voter.
#[test]
fn match_that_the_leader_lacks_ends_no_term() {
    for (recipient_count, request_rate) in [(0, 5.0), (1, 5.0), (2, 5.0), (1, 0.0), (2, 0.0)] {
        run_before_first_seal(|script, [a, b, z, _]| {
            script.drop_packets(move |packet| {
                let is_match = matches!(packet.get_message(), Some(Message::Match(_)));
                let is_recipient = [a, b][..recipient_count].contains(&packet.destination);
                let is_withheld_vote =
                    has_kind(packet, VoteKind::Finalize) || has_kind(packet, VoteKind::Nullify);
                packet.source == z && ((is_match && !is_recipient) || is_withheld_vote)
            });
            script.set_request_rate(request_rate);
            script.run_for(Duration::from_secs(12))?;
            let nullified_count = script.count_branch("view_nullified");
            assert_eq!(nullified_count, 0, "a term ends with recipient_count {recipient_count}");
            script.deliver_all();
            script.wait_for_optimistic_mode()
        });
    }
}
