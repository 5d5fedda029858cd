//! F7: relays carry a busy lane, and neither a faulty relay nor a faulty owner harms the others.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::{Behavior, Event, RelayHeader, Route};
use kiravale_simulator::{NodeId, Packet, Payload, Settings, Verdict};
use kiravale_types::{Batch, Epoch, RelayAssignment, ValidatorIndex, ValidatorSet};

use crate::invalid_blocks::sign_batch;
use crate::script::{Outcome, Script, run_with_settings};

const VALIDATOR_COUNT: usize = 13;
const UPLINK_MBIT_S: u32 = 100;
const PAYLOAD_BYTES: usize = 10_000;

#[test]
fn busy_lane_sends_few_copies_and_needs_no_fetch() {
    run_with_relays(|script, [owner, ..]| {
        let copy_count = count_batches(script, move |it| it.source == owner, |_| false);
        send_busy_load(script, owner, 100)?;
        assert!(copy_count.get() <= 100 * VALIDATOR_COUNT / 2, "{}", copy_count.get());
        let answer_count = count_batches(script, |it| it.route == Route::Answer, |_| false);
        send_busy_load(script, owner, 50)?;
        assert_eq!(answer_count.get(), 0);
        Ok(())
    });
}

/// Each fetch takes a round trip of 200 ms, so the owner sees which peers lacked a batch. `z` is the
/// relay that the owner has chosen most often.
#[test]
fn relay_that_forwards_nothing_is_avoided() {
    run_with_relays(|script, [owner, ..]| {
        let (nodes, added_delay) = (script.list_nodes(), Duration::from_millis(100));
        let faults = kiravale_simulator::LinkFaults { added_delay, ..Default::default() };
        script.set_link_faults(&nodes, &nodes, faults);
        script.run_for(Duration::from_secs(12))?;
        let use_counts = Rc::<[Cell<usize>; VALIDATOR_COUNT]>::default();
        let counters = use_counts.clone();
        script.set_filter(move |packet| {
            if packet.source == owner && matches!(packet.route, Route::Relay(_)) {
                counters[packet.destination].update(|count| count + 1);
            }
            Verdict::Deliver
        });
        send_busy_load(script, owner, 50)?;
        let z = script.iter_nodes().max_by_key(|&node| use_counts[node].get()).unwrap();
        let mut request_counts = Vec::new();
        for _ in 0..2 {
            let is_request = move |it: &Packet| {
                (it.source, it.destination) == (owner, z) && matches!(it.route, Route::Relay(_))
            };
            let request_count = count_batches(script, is_request, move |it| it.source == z);
            send_busy_load(script, owner, 200)?;
            request_counts.push(request_count.get());
        }
        assert!(request_counts[0] > 0 && request_counts[1] == 0, "{request_counts:?}");
        assert_eq!(script.read_status(owner).epoch, Epoch(1));
        Ok(())
    });
}

#[test]
fn faulty_owner_cannot_fill_the_uplink_of_a_relay() {
    run_with_relays(|script, [relay, z, ..]| {
        script.mark_faulty(z);
        let request = script.create_request();
        let mut batch = sign_batch(script, z, None, &[]);
        let key = script.get_consortium().validator_keys[z].clone().into();
        let recipients: ValidatorSet = (0..256).map(ValidatorIndex).collect();
        let copy_count = count_batches(script, move |it| it.source == relay, |_| true);
        for _ in 0..3000 {
            batch = sign_batch(script, z, Some(&batch), std::slice::from_ref(&request));
            let assignment = RelayAssignment {
                set_number: 0,
                batch: *batch.get_id(),
                relay: ValidatorIndex(relay as u16),
                recipients,
            };
            let header =
                RelayHeader::sign_assignment(assignment, &script.get_consortium().committee, &key);
            script.push_event(
                relay,
                Event::RelayedBatch(ValidatorIndex(z as u16), batch.clone(), header),
            );
            script.run_for_ms(1)?;
        }
        let uplink_bytes = 3 * UPLINK_MBIT_S as usize * 125_000;
        assert!(
            (1..uplink_bytes / 2).contains(&(copy_count.get() * PAYLOAD_BYTES)),
            "{}",
            copy_count.get()
        );
        Ok(())
    });
}

/// The forged batches exceed both the room and the rate of the lane.
#[test]
fn batches_that_a_relay_forges_do_not_count_against_their_lane() {
    run_with_relays(|script, [owner, z, receiver]| {
        script.mark_faulty(z);
        let mut bytes = sign_batch(script, owner, None, &[]).as_bytes().to_vec();
        for number in 0..2000u64 {
            *bytes.last_chunk_mut().unwrap() = number.to_le_bytes();
            let forged = Batch::parse(bytes.clone().into()).unwrap();
            script.push_event(receiver, Event::Batch(ValidatorIndex(z as u16), forged));
        }
        script.run_for_ms(10)?;
        assert!(script.count_buffered_items(receiver) < 100);
        send_busy_load(script, owner, 10)?;
        assert_eq!(script.count_branch("batch_refused"), 0);
        Ok(())
    });
}

/// Runs `script` in optimistic mode, with three validators that are not the sequencer.
fn run_with_relays(script: impl Fn(&mut Script, [NodeId; 3]) -> Outcome) {
    let edit_settings = |settings: &mut Settings| {
        settings.parameters.uplink_mbit_s = UPLINK_MBIT_S.try_into().ok();
        (settings.payload_bytes, settings.max_link_delay) =
            (PAYLOAD_BYTES, Duration::from_millis(2));
    };
    run_with_settings(VALIDATOR_COUNT, edit_settings, |cluster| {
        cluster.wait_for_optimistic_mode()?;
        let sequencer = cluster.get_sequencer(0).unwrap();
        script(cluster, [1, 2, 3].map(|offset| (sequencer + offset) % VALIDATOR_COUNT))
    });
}

/// Submits 1 MB/s, whose direct copies would fill the uplink, and waits for the last commit.
fn send_busy_load(script: &mut Script, owner: NodeId, request_count: usize) -> Outcome {
    for _ in 1..request_count {
        script.submit_new_request(owner);
        script.run_for_ms(10)?;
    }
    script.require_commit(&[owner], Duration::from_secs(1))
}

/// Counts the batches for which `is_counted` holds, and drops those for which `is_dropped` does.
fn count_batches(
    script: &mut Script,
    is_counted: impl Fn(&Packet) -> bool + 'static,
    is_dropped: impl Fn(&Packet) -> bool + 'static,
) -> Rc<Cell<usize>> {
    let count = Rc::<Cell<usize>>::default();
    let counter = count.clone();
    script.set_filter(move |packet| {
        let is_batch = matches!(*packet.payload, Payload::Batch(_));
        counter.update(|count| count + usize::from(is_batch && is_counted(packet)));
        if is_batch && is_dropped(packet) { Verdict::Drop } else { Verdict::Deliver }
    });
    count
}

#[test]
fn replayed_assignments_harm_neither_their_owner_nor_their_relay() {
    run_with_relays(|script, [owner, z, _]| {
        script.set_behavior(z, Some(Behavior::Replay));
        // No assignment names its owner as a recipient.
        let is_replay = move |it: &Packet| {
            (it.source, it.destination) == (z, owner) && matches!(it.route, Route::Relay(_))
        };
        let replay_count = count_batches(script, is_replay, |_| false);
        send_busy_load(script, owner, 300)?;
        assert!(replay_count.get() > 0);
        script.require_progress(&[owner])
    });
}
