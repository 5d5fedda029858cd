//! L3, D1: the announcements and resent messages of a stall have a budget.

use std::cell::Cell;
use std::rc::Rc;

use kiravale_consensus::{Event, Message, Parameters};
use kiravale_simulator::{Settings, Violation};
use kiravale_types::{ValidatorIndex, VoteKind};

use crate::script::{Outcome, Script, has_kind, run_with_seed};

const UPLINK_MBIT_S: u32 = 4;
const DURATION_S: usize = 4;
/// Two tenths of the uplink, for that time and the burst of 2 s.
const MAX_BYTE_COUNT: usize = UPLINK_MBIT_S as usize * 25_000 * (DURATION_S + 2);

/// Stalls commits with 600 uncommitted batches, and calls `act` every 20 ms for [`DURATION_S`]. It asserts
/// that validator 0 announces at most [`MAX_BYTE_COUNT`] in that time, and that the backlog then commits.
fn assert_bounded_announcements(act: impl Fn(&mut Script)) {
    let edit_settings = |settings: &mut Settings| {
        settings.parameters.pin_bft_mode = true;
        settings.parameters.uplink_mbit_s = UPLINK_MBIT_S.try_into().ok();
    };
    run_with_seed(10, 0, edit_settings, |script| {
        let byte_count = Rc::new(Cell::new(0));
        let counter = byte_count.clone();
        script.drop_packets(move |packet| {
            if let (0, Some(Message::Announcements(list))) = (packet.source, packet.get_message()) {
                counter.set(counter.get() + borsh::object_length(list).unwrap());
            }
            has_kind(packet, VoteKind::Propose)
        });
        repeat_action(script, 60, submit_at_each_validator)?;
        script.run_for_ms(2000)?;
        byte_count.set(0);
        repeat_action(script, DURATION_S * 50, &act)?;
        let byte_count = byte_count.get();
        assert_ne!(byte_count, 0);
        assert!(byte_count <= MAX_BYTE_COUNT, "announcements exceed MAX_BYTE_COUNT: {byte_count}");
        script.deliver_all();
        script.require_progress(&script.list_nodes())?;
        script.drain_clients()
    });
}

fn repeat_action(script: &mut Script, count: usize, act: impl Fn(&mut Script)) -> Outcome {
    (0..count).try_for_each(|_| {
        act(script);
        script.run_for_ms(20)
    })
}

fn submit_at_each_validator(script: &mut Script) {
    for node in script.list_nodes() {
        script.submit_new_request(node);
    }
}

#[test]
fn repeated_announcements_stay_within_the_budget() {
    assert_bounded_announcements(|_| {});
}

#[test]
fn announcements_of_new_batches_stay_within_the_budget() {
    assert_bounded_announcements(submit_at_each_validator);
}

/// A full send queue is reported as a reconnection.
#[test]
fn announcements_after_reconnections_stay_within_the_budget() {
    assert_bounded_announcements(|script| {
        script.push_event(0, Event::PeerConnected(ValidatorIndex(1)));
    });
}

/// No finalize vote arrives, so the notarization of each view stays. A full send queue is reported as a
/// reconnection.
#[test]
fn resent_certificates_do_not_grow_with_the_unfinalized_views() {
    let edit_settings = |settings: &mut Settings| {
        settings.parameters.pin_bft_mode = true;
        settings.parameters.uplink_mbit_s = 1.try_into().ok();
    };
    run_with_seed(10, 0, edit_settings, |script| {
        let certificate_count = Rc::new(Cell::new(0));
        let counter = certificate_count.clone();
        script.drop_packets(move |packet| {
            let is_certificate = matches!(
                packet.get_message(),
                Some(Message::Certificate(_) | Message::Notarization(_))
            );
            if is_certificate && (packet.source, packet.destination) == (0, 1) {
                counter.set(counter.get() + 1);
            }
            has_kind(packet, VoteKind::Finalize)
        });
        repeat_action(script, 40, |script| _ = script.submit_new_request(0))?;
        assert!(script.read_status(0).view.0 > 20);
        certificate_count.set(0);
        let reconnection_count = 50;
        repeat_action(script, reconnection_count, |script| {
            script.push_event(0, Event::PeerConnected(ValidatorIndex(1)));
        })?;
        let certificate_count = certificate_count.get();
        let expected_counts = reconnection_count..3 * reconnection_count;
        assert!(expected_counts.contains(&certificate_count), "{certificate_count} are resent");
        script.deliver_all();
        script.require_progress(&script.list_nodes())
    });
}

/// Counts the abort histories and proposals that `source` sends to the next validator in [`DURATION_S`] of a stall in
/// which no notarize vote arrives.
fn count_resent_messages(script: &mut Script, source: usize) -> Result<[usize; 2], Violation> {
    let counts = Rc::new(Cell::new([0; 2]));
    let counter = counts.clone();
    let destination = (source + 1) % script.list_nodes().len();
    script.drop_packets(move |packet| {
        if (packet.source, packet.destination) == (source, destination) {
            let increments = [VoteKind::Abort, VoteKind::Propose].map(|it| has_kind(packet, it));
            counter.set([0, 1].map(|index| counter.get()[index] + usize::from(increments[index])));
        }
        has_kind(packet, VoteKind::Notarize) || has_kind(packet, VoteKind::Nullify)
    });
    script.submit_new_request(0);
    script.run_for_ms(2000)?;
    counts.set([0; 2]);
    script.run_for_ms(1000 * DURATION_S as u64)?;
    script.deliver_all();
    Ok(counts.get())
}

/// A history has two certificates, so that of every validator to every peer grows with n³.
#[test]
fn stall_resends_no_abort_history_after_the_handover() {
    let edit_settings = |settings: &mut Settings| {
        settings.parameters.observation_window = Parameters::default().observation_window;
    };
    run_with_seed(4, 0, edit_settings, |script| {
        script.wait_for_optimistic_mode()?;
        script.inject_abort(1);
        script.require_progress(&script.list_nodes())?;
        let [history_count, _] = count_resent_messages(script, 0)?;
        assert_eq!(history_count, 0);
        script.require_progress(&script.list_nodes())
    });
}

/// The budget for each peer is 1 kB/s, which is less than a history and a proposal.
#[test]
fn resends_of_a_stalled_handover_stay_within_the_budget() {
    let edit_settings = |settings: &mut Settings| {
        settings.parameters.uplink_mbit_s = 1.try_into().ok();
    };
    run_with_seed(10, 0, edit_settings, |script| {
        script.wait_for_optimistic_mode()?;
        script.require_progress(&script.list_nodes())?;
        let leader = script.predict_handover_leader();
        script.inject_abort(1);
        let counts = count_resent_messages(script, leader)?;
        assert!(counts.iter().all(|count| (1..=2).contains(count)), "{counts:?} are resent");
        script.require_progress(&script.list_nodes())
    });
}
