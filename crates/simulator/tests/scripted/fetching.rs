//! L3: a validator that a quorum needs must recover missed data in few round trips.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{Announcement, FetchItem, Message, Route};
use kiravale_simulator::{LinkFaults, NodeId, Packet, Verdict};
use kiravale_types::VoteKind::Finalize;
use kiravale_types::{Batch, View};

use crate::invalid_blocks::{add_batch, build_draft, sign_batch, sign_bft_proposal};
use crate::script::{Script, has_kind, is_protocol_packet_from, run_bft};

const CHAIN_LENGTH: u64 = 8;

/// `a` learns only the finalization of the last block, and only its first fetch is answered.
#[test]
fn missing_chain_of_blocks_is_fetched_in_one_round_trip() {
    run_bft(|script| {
        let [a, _, _, leader] = script.assign_roles();
        script.run_for_ms(1000)?;
        script.hold_packets(move |packet| {
            let is_last = packet.get_vote().is_some_and(|vote| vote.round == CHAIN_LENGTH);
            let is_hidden = packet.destination == a || has_kind(packet, Finalize);
            (packet.get_vote().is_some() && is_hidden && !(is_last && has_kind(packet, Finalize)))
                || is_fetch_from(packet, a)
                // A head would start catch-up.
                || matches!(packet.get_message(), Some(Message::Head(_)))
        });
        for view in 1..=CHAIN_LENGTH {
            script.submit_new_request(leader);
            script
                .wait_until("the view ends", |script| script.read_status(leader).view.0 > view)?;
        }
        script.wait_until("a fetches", |script| !collect_fetched(script, a).is_empty())?;
        assert_eq!(collect_fetched(script, a).len(), 1);
        script.release_packets(|packet| is_fetch_from(packet, a));
        script.wait_until("a commits", |script| script.get_max_height(&[a]).0 == CHAIN_LENGTH)?;
        // A download would also commit the chain, seconds later.
        assert_eq!(script.count_branch("block_fetched"), CHAIN_LENGTH);
        Ok(())
    });
}

/// Only the leader has announced the batches, whose owner may be down.
#[test]
fn missing_batches_that_the_proposer_announced_are_fetched_together() {
    run_bft(|script| {
        let [a, owner, _, leader] = script.assign_roles();
        script.hold_packets(move |packet| {
            is_fetch_from(packet, a) || is_protocol_packet_from(packet, leader)
        });
        let first = sign_batch(script, owner, None, &[]);
        let sign_next = |parent: &Batch| Some(sign_batch(script, owner, Some(parent), &[]));
        let batches: Vec<_> = std::iter::successors(Some(first), sign_next).take(4).collect();
        let announcements =
            batches.iter().map(|batch| Announcement { id: *batch.get_id(), is_verified: false });
        script.inject_message(leader, &[a], Message::Announcements(announcements.collect()));
        let mut draft = add_batch(build_draft(script, leader), &batches[3]);
        draft.batches = batches.clone();
        let proposal = sign_bft_proposal(script, leader, (View(0), View(1)), &draft);
        script.inject_message(leader, &[a], Message::BftProposal(Arc::new(proposal)));
        script.run_for_ms(100)?;
        assert_eq!(collect_fetched(script, a), [FetchItem::Chain(*batches[3].get_id(), 3)].into());
        Ok(())
    });
}

/// `z` sends its lane only to `b` and the leader. `b` is the nearest holder, and answers no fetch.
#[test]
fn holder_that_does_not_answer_is_passed_over() {
    run_bft(|script| {
        let [a, b, z, leader] = script.assign_roles();
        let faults = LinkFaults { added_delay: Duration::from_millis(40), ..Default::default() };
        script.set_link_faults(&[leader, z], &[a], faults);
        script.run_for_ms(2000)?;
        script.hold_packets(move |packet| {
            let is_chain = |item: &FetchItem| matches!(item, FetchItem::Chain(..));
            let is_fetch =
                matches!(packet.get_message(), Some(Message::Fetch(it)) if it.iter().any(is_chain));
            (is_fetch && packet.destination == b)
                || (packet.get_message().is_none() && (packet.source, packet.destination) == (z, a))
        });
        (0..8).try_for_each(|_| {
            let key = script.submit_new_request(z).get_key();
            script.wait_until("a commits", |script| script.find_position(a, &key).is_some())
        })?;
        let fetches = script.get_held_packets().iter().filter(|packet| packet.source == a);
        let fetch_count = fetches.count();
        assert!((1..=3).contains(&fetch_count), "fetch_count is {fetch_count}");
        Ok(())
    });
}

/// F6: the quorum needs `a`, because `z` does not vote, and `z` never sends `a` its batches.
#[test]
fn block_does_not_wait_for_a_lane_that_a_needed_voter_fetches() {
    run_bft(|script| {
        let [a, _, z, _] = script.assign_roles();
        let answer_count = Rc::new(Cell::new(0));
        let counter = answer_count.clone();
        script.set_filter(move |packet| {
            counter.update(|count| count + usize::from(packet.route == Route::Answer));
            let is_batch_for_a = packet.get_message().is_none() && packet.destination == a;
            let is_dropped = packet.source == z && (is_batch_for_a || packet.get_vote().is_some());
            if is_dropped { Verdict::Drop } else { Verdict::Deliver }
        });
        let mut answer_counts = Vec::new();
        for _ in 0..2 {
            for _ in 0..20 {
                script.submit_new_request(z);
                script.run_for_ms(50)?;
            }
            script.require_commit(&[z], Duration::from_secs(1))?;
            answer_counts.push(answer_count.take());
        }
        assert!(answer_counts[0] > 0 && answer_counts[1] == 0, "{answer_counts:?}");
        assert_eq!(script.count_branch("view_nullified"), 0);
        Ok(())
    });
}

fn is_fetch_from(packet: &Packet, node: NodeId) -> bool {
    packet.source == node && matches!(packet.get_message(), Some(Message::Fetch(_)))
}

/// Returns the blocks and batches in the held fetches of `node`.
fn collect_fetched(script: &Script, node: NodeId) -> BTreeSet<FetchItem> {
    let packets = script.get_held_packets().iter().filter(|packet| packet.source == node);
    let items = packets.flat_map(|packet| match packet.get_message() {
        Some(Message::Fetch(items)) => items.clone(),
        _ => Vec::new(),
    });
    items
        .filter(|item| {
            matches!(item, FetchItem::Block(_) | FetchItem::Batch(_) | FetchItem::Chain(..))
        })
        .collect()
}
