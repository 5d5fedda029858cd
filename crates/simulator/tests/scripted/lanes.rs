//! What lanes may carry, and what block building makes of it.

use std::time::Duration;

use kiravale_consensus::{Announcement, FetchItem, Message};
use kiravale_simulator::{NodeId, Payload, Settings};
use kiravale_types::encoding::encode;
use kiravale_types::limits::MAX_BATCH_BYTES;
use kiravale_types::{Batch, EntryKind, Epoch, Mode, Seal, ValidatorIndex, VoteKind, VrfProof};

use crate::invalid_blocks::{add_batch, build_draft};
use crate::script::{Script, is_protocol_packet_from, run_bft, run_optimistic, run_with_settings};
use crate::withholding::{inject_announcements, inject_batches, sign_chain};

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

/// F3: 80% of 1 Mbit/s carries 33,333 bytes a second to each of three peers. At that rate each request
/// is a batch of its own, whose header and signature count too.
#[test]
fn lane_sends_at_the_rate_of_its_uplink() {
    let limit_uplink = |settings: &mut Settings| {
        settings.parameters.uplink_mbit_s = 1.try_into().ok();
        settings.payload_bytes = 1000;
    };
    run_with_settings(4, limit_uplink, |script| {
        script.wait_for_optimistic_mode()?;
        let [a, b, ..] = script.assign_roles();
        let requests: Vec<_> = (0..175).map(|_| script.submit_new_request(a)).collect();
        let Payload::Batch(batch) = script.sign_batch(a, 0, &requests[..1]) else {
            panic!("expected a batch")
        };
        let batch_bytes = batch.get_packed_bytes().len();
        let count_committed = |script: &Script| {
            requests.iter().filter_map(|it| script.find_position(b, &it.get_key())).count()
        };
        script.run_for_ms(1000)?;
        let first_count = count_committed(script);
        assert!(first_count.abs_diff(33_333 / batch_bytes) <= 1, "first_count is {first_count}");
        assert_eq!(script.read_status(a).free_window_bytes, 0);
        // Unlike the first second, the next five do not depend on the commit latency.
        script.run_for_ms(5000)?;
        let later_count = count_committed(script) - first_count;
        assert!(
            later_count.abs_diff(5 * 33_333 / batch_bytes) <= 1,
            "later_count is {later_count}"
        );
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

/// C8: only `a` counts a quorum of holders, because the lane of `z` has no room at `c`.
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
        assert_eq!(script.count_branch("proposal_rejected"), 0);
        Ok(())
    });
}

/// L3: `z` announces 1,024 batches that no block can order, and answers every fetch.
#[test]
fn fetched_batches_count_against_the_limit_of_their_lane() {
    let use_smallest_quota = |settings: &mut Settings| {
        (settings.lane_quota_bytes, settings.payload_bytes) = (MAX_BATCH_BYTES, 8 << 10);
    };
    run_with_settings(4, use_smallest_quota, |script| {
        script.wait_for_optimistic_mode()?;
        let [z, a, b, sequencer] = script.assign_roles();
        let batches = sign_unorderable_batches(script, z);
        script.hold_packets(move |packet| {
            packet.source == a
                && packet.destination == z
                && matches!(packet.get_message(), None | Some(Message::Fetch(_)))
        });
        inject_announcements(script, z, &[a], &batches);
        script.wait_until("a fetches", |script| !script.get_held_packets().is_empty())?;
        inject_batches(script, z, &[a], &batches);
        script.run_for_ms(100)?;
        for batches in batches.chunks(64) {
            let items = batches.iter().map(|batch| FetchItem::Batch(*batch.get_id()));
            script.inject_message(z, &[a], Message::Fetch(items.collect()));
        }
        script.run_for_ms(100)?;
        let answers =
            script.get_held_packets().iter().filter(|packet| packet.get_message().is_none());
        // Two windows of two quotas, and the batch that reaches that limit.
        let max_count = 4 * MAX_BATCH_BYTES / batches[0].as_bytes().len() + 1;
        let held_count = answers.count();
        assert!(
            (1..=max_count).contains(&held_count),
            "held_count is {held_count}, expected 1 to {max_count}"
        );
        script.require_progress(&[a, b, sequencer])
    });
}

/// F6: `z` fills its lane at the sequencer alone, and then sends a batch to everyone else.
#[test]
fn lane_that_is_full_only_at_the_sequencer_causes_no_abort() {
    run_optimistic(|script| {
        let [z, a, b, sequencer] = script.assign_roles();
        let batches = sign_unorderable_batches(script, z);
        inject_batches(script, z, &[sequencer], &batches);
        script.run_for_ms(50)?;
        let request = script.submit_new_request(z);
        script.wait_until("the request commits", |script| {
            script.find_position(a, &request.get_key()).is_some()
        })?;
        script.require_progress(&[a, b, sequencer])?;
        assert_eq!(script.count_branch("aborted"), 0);
        Ok(())
    });
}

/// F6: `owner` holds the only copy of its new batch, and a proposal names its full lane.
#[test]
fn full_lane_keeps_the_only_copy_of_a_batch_at_its_owner() {
    run_optimistic(|script| {
        let [owner, a, b, sequencer] = script.assign_roles();
        script.drop_packets(move |packet| packet.source == owner && packet.get_message().is_none());
        let key = script.submit_new_request(owner).get_key();
        script.run_for_ms(50)?;
        let earlier_batches = sign_chain(script, (owner, 0), 1025, &[]).split_off(1);
        inject_batches(script, owner, &[owner], &earlier_batches);
        // A batch becomes evictable after 1 s.
        script.run_for_ms(1100)?;
        let draft =
            add_batch(build_draft(script, sequencer), &sign_chain(script, (owner, 0), 1, &[])[0]);
        let block = script.build_block(sequencer, &draft).unwrap();
        script.inject_proposals(sequencer, &[owner], &[block]);
        script.wait_until("the owner evicts", |script| script.count_branch("batch_evicted") > 0)?;
        script.deliver_all();
        script.wait_until("the batch commits", |script| script.find_position(a, &key).is_some())?;
        script.require_progress(&[owner, a, b])
    });
}

/// Returns 1,024 batches of a chain, without its first.
fn sign_unorderable_batches(script: &mut Script, owner: NodeId) -> Vec<Batch> {
    let requests = [script.create_request()];
    sign_chain(script, (owner, u64::MAX), 1025, &requests).split_off(1)
}
