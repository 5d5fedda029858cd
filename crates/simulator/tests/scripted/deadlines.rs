//! F5, B6: what the deadline counts in BFT mode, and what an open view orders after it was missed.

use kiravale_consensus::Message;
use kiravale_simulator::Settings;
use kiravale_types::VoteKind::{Finalize, Propose};

use crate::script::{has_kind, run_bft, run_with_settings};

/// The quorum needs every live validator. The proposal is 400 ms late, and its finalization 800 ms.
#[test]
fn leader_keeps_its_term_if_only_the_finalization_misses_the_deadline() {
    run_bft(|script| {
        let [a, b, down, leader] = script.assign_roles();
        script.kill_node(down);
        script.run_for_ms(3000)?;
        script.hold_packets(|packet| has_kind(packet, Propose));
        let key = script.submit_new_request(a).get_key();
        script.run_for_ms(400)?;
        script.hold_packets(|packet| has_kind(packet, Finalize));
        script.release_packets(|_| true);
        script.run_for_ms(800)?;
        assert_eq!(script.count_branch("nullify_work_overdue"), 0);
        script.deliver_all();
        script.release_packets(|_| true);
        script.wait_until("the request commits", |it| it.find_position(b, &key).is_some())?;
        assert_eq!(script.read_status(a).leader.map(|it| it.as_usize()), Some(leader));
        Ok(())
    });
}

/// Only open views succeed. With f = 2, one lane may have half of a full batch in their blocks.
#[test]
fn open_view_omits_a_long_batch_of_one_lane_until_it_is_old() {
    let edit_settings = |settings: &mut Settings| {
        settings.parameters.pin_bft_mode = true;
        settings.payload_bytes = 256 << 10;
    };
    run_with_settings(7, edit_settings, |script| {
        script.drop_packets(|packet| {
            matches!(packet.get_message(), Some(Message::BftProposal(it)) if it.vrf_proof.is_none())
        });
        let key = script.submit_new_request(0).get_key();
        script.wait_until("an open view is finalized", |script| {
            script.find_last_vote(0, Finalize).is_some()
        })?;
        script.run_for_ms(100)?;
        assert_eq!(script.find_position(0, &key), None);
        script.wait_until("the request commits", |it| it.find_position(0, &key).is_some())
    });
}
