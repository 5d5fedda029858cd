//! What lanes may carry, and what block building makes of it.

use std::time::Duration;

use kiravale_consensus::{Announcement, Message};
use kiravale_simulator::{Payload, Settings};
use kiravale_types::encoding::encode;
use kiravale_types::{EntryKind, Epoch, Mode, Seal, ValidatorIndex, VoteKind, VrfProof};

use crate::script::{Script, is_protocol_packet_from, run_bft, run_optimistic, run_with_settings};

/// L2: the batch that is not ordered must not count as pending work.
#[test]
fn second_batch_with_one_sequence_number_is_not_pending() {
    run_bft(|script| {
        let [z, a, b, c] = script.assign_roles();
        script.drop_packets(move |packet| {
            is_protocol_packet_from(packet, z) && packet.get_vote().is_none()
        });
        let requests = [script.create_request(), script.create_request()];
        for request in requests.chunks(1) {
            let batch = script.sign_batch(z, 0, request);
            script.inject_payload(z, &[a, b, c], batch);
        }
        script.run_for(Duration::from_secs(2))?;
        let committed =
            requests.iter().filter_map(|request| script.find_position(a, &request.get_key()));
        assert_eq!(committed.count(), 1);
        let view = script.read_status(a).view;
        script.run_for(Duration::from_secs(5))?;
        assert_eq!((script.read_status(a).view, script.count_branch("view_nullified")), (view, 0));
        script.require_progress(&[a, b, c])
    });
}

/// F3: 70% of 1 Mbit/s carries 29,166 bytes a second to each of three peers.
#[test]
fn lane_sends_at_the_rate_of_its_uplink() {
    let limit_uplink = |settings: &mut Settings| {
        settings.parameters.uplink_mbit_s = 1.try_into().ok();
        settings.payload_bytes = 1000;
    };
    run_with_settings(4, limit_uplink, |script| {
        script.wait_for_optimistic_mode()?;
        let [a, b, ..] = script.assign_roles();
        let requests: Vec<_> = (0..60).map(|_| script.submit_new_request(a)).collect();
        let expected_count = 29_166 / requests[0].as_bytes().len();
        let count_committed = |script: &Script| {
            requests.iter().filter_map(|it| script.find_position(b, &it.get_key())).count()
        };
        script.run_for_ms(1000)?;
        assert!(count_committed(script).abs_diff(expected_count) <= 2);
        assert_eq!(script.read_status(a).free_window_bytes, 0);
        script.wait_until("all commit", |script| count_committed(script) == requests.len())?;
        script.run_for_ms(500)?;
        assert!(script.read_status(a).free_window_bytes > 0);
        assert_eq!(script.read_status(a).epoch, Epoch(1));
        Ok(())
    });
}

/// R2.
#[test]
fn retry_in_a_pipelined_block_is_skipped() {
    run_optimistic(|script| {
        let [a, b, c, sequencer] = script.assign_roles();
        let before = script.read_state(a).header;
        script.hold_packets(|packet| matches!(packet.get_message(), Some(Message::Vote(_))));
        let request = script.submit_new_request(a);
        script.wait_for_votes(&[sequencer], VoteKind::Accept, Epoch(1))?;
        script.submit_request(b, &request);
        script.wait_until("the retry is accepted", |script| {
            script
                .find_last_vote(c, VoteKind::Accept)
                .is_some_and(|vote| vote.round == before.height.0 + 2)
        })?;
        assert_eq!(script.read_state(a).header, before);
        script.deliver_all();
        script.release_packets(|_| true);
        script.wait_until("both blocks commit", |script| {
            script.read_state(a).header.height.0 == before.height.0 + 2
        })?;
        assert_eq!(script.read_state(a).header.entry_count, before.entry_count + 1);
        Ok(())
    });
}

/// R1.
#[test]
fn seal_in_a_lane_is_skipped() {
    run_bft(|script| {
        let [a, _, _, z] = script.assign_roles();
        let sequencer = ValidatorIndex(z as u16);
        let seal = Seal { sequencer, seed_proof: VrfProof([0; 48]), matches: Vec::new() };
        let entry = script.sign_system_entry(z, EntryKind::Seal, &encode(&seal));
        script.submit_request(z, &entry);
        script.wait_until("the batch commits", |script| {
            script.read_state(a).cut.get_tip(sequencer).is_some()
        })?;
        let state = script.read_state(a);
        assert_eq!((state.header.entry_count, state.epoch, state.mode), (0, Epoch(0), Mode::Bft));
        Ok(())
    });
}

/// B5: only `a` counts a quorum of holders, because the lane of `z` has no room at `c`.
#[test]
fn batch_that_one_validator_counts_as_available_blocks_no_proposal() {
    run_bft(|script| {
        let [z, a, c, b] = script.assign_roles();
        script.drop_packets(move |packet| is_protocol_packet_from(packet, z));
        for sequence in 10..1100 {
            let unorderable = script.sign_batch(z, sequence, &[]);
            script.inject_payload(z, &[c], unorderable);
        }
        let payload = script.sign_batch(z, 0, &[]);
        let Payload::Batch(batch) = &payload else { unreachable!() };
        let announcement = Announcement { id: *batch.get_id(), is_verified: true };
        script.inject_payload(z, &[a, b], payload);
        script.inject_message(z, &[a], Message::Announcements(vec![announcement]));
        script.run_for(Duration::from_secs(1))?;
        (0..5).try_for_each(|_| script.require_progress(&[b, c, a]))?;
        assert_eq!(script.count_branch("proposal_omits_batch"), 0);
        Ok(())
    });
}
