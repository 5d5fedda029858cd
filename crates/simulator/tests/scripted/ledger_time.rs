//! R5: how far ledger time can be ahead of the honest clocks.

use std::time::Duration;

use kiravale_consensus::Message;
use kiravale_types::VoteKind;

use crate::script::{is_protocol_packet_from, run_optimistic};

const MAX_LEAD: Duration = Duration::from_secs(2);

/// The sequencer gets a batch while no validator hears a quorum, and its own links return first.
#[test]
fn fast_clock_of_a_sequencer_that_hears_no_quorum_is_corrected() {
    run_optimistic(|script| {
        let [a, b, c, sequencer] = script.assign_roles();
        script.set_clock_offset(sequencer, 9000);
        let height = script.read_status(a).height;
        script.hold_packets(|_| true);
        script.submit_new_request(a);
        script.run_for_ms(700)?;
        script.release_packets(|it| it.get_message().is_none());
        script.run_for_ms(50)?;
        script.drop_packets(move |it| it.source != sequencer && it.destination != sequencer);
        script
            .release_packets(|it| matches!(it.get_message(), Some(Message::OptimisticProposal(_))));
        script.wait_until("the block commits", |it| it.read_status(sequencer).height > height)?;
        let timestamp = script.get_certifiable_head().timestamp;
        assert!(timestamp.duration_since(script.read_wall_clock(a)) <= MAX_LEAD);
        script.deliver_all();
        script.require_progress(&[a, b, c])
    });
}

#[test]
fn voter_that_hears_no_quorum_refuses_a_timestamp_ahead_of_the_honest_clocks() {
    for (lead_ms, is_vote_expected) in [(1000, true), (9000, false)] {
        run_optimistic(|script| {
            let [a, b, c, z] = script.assign_roles();
            script.drop_packets(move |it| it.source != z || is_protocol_packet_from(it, z));
            script.run_for_ms(700)?;
            let timestamp =
                script.read_wall_clock(a).saturating_add(Duration::from_millis(lead_ms));
            let blocks = script.build_chain(z, timestamp, 1);
            script.inject_proposals(z, &[a, b, c], &blocks);
            script.run_for_ms(500)?;
            assert_eq!(script.find_last_vote(a, VoteKind::Accept).is_some(), is_vote_expected);
            Ok(())
        });
    }
}

#[test]
fn status_shows_a_clock_that_prevents_votes() {
    run_optimistic(|script| {
        for offset_ms in [-11_000_i64, 9000, 11_000, 0] {
            script.set_clock_offset(0, offset_ms);
            script.run_for_ms(1000)?;
            let flags = [0, 1, 2, 3].map(|node| script.read_status(node).has_wrong_clock);
            assert_eq!(flags, [offset_ms.abs() > 10_000, false, false, false]);
        }
        Ok(())
    });
}

/// The last heartbeats of the peers wait for 13 s, as in the socket of a paused validator.
#[test]
fn delayed_heartbeats_of_failed_peers_show_no_wrong_clock() {
    run_optimistic(|script| {
        script.hold_packets(|packet| packet.destination == 0);
        script.run_for_ms(1000)?;
        script.drop_packets(|packet| packet.destination == 0);
        script.run_for_ms(13_000)?;
        script.release_packets(|_| true);
        script.run_for_ms(1000)?;
        assert!(!script.read_status(0).has_wrong_clock);
        Ok(())
    });
}
