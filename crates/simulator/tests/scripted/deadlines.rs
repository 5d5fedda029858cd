//! C9, C10: what the deadline counts in BFT mode, and what a leader orders after it was missed.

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
        assert_eq!(script.count_branch("nullify_timeout"), 0);
        script.deliver_all();
        script.release_packets(|_| true);
        script.wait_until("the request commits", |it| it.find_position(b, &key).is_some())?;
        assert_eq!(script.read_status(a).leader.map(|it| it.as_usize()), Some(leader));
        Ok(())
    });
}

/// Only the first view after a failure gets its proposal. The batch exceeds the window of a narrow link.
#[test]
fn batch_above_the_window_commits_although_every_term_fails() {
    let edit_settings = |settings: &mut Settings| {
        settings.parameters.pin_bft_mode = true;
        settings.parameters.uplink_mbit_s = 4.try_into().ok();
        settings.payload_bytes = 256 << 10;
    };
    run_with_settings(7, edit_settings, |script| {
        script.drop_packets(|packet| {
            matches!(packet.get_message(), Some(Message::BftProposal(it))
                if it.parent_view.next() == it.get_views().1)
        });
        let key = script.submit_new_request(0).get_key();
        script.wait_until("the request commits", |it| it.find_position(0, &key).is_some())?;
        assert_ne!(script.count_branch("view_nullified"), 0);
        Ok(())
    });
}
