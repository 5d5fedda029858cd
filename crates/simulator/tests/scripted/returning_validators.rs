//! D5: a validator that is behind only downloads, and f peers cannot make it believe that it is.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::{Heartbeat, Message, RefusalReason};
use kiravale_simulator::{NodeId, Packet, Verdict};
use kiravale_types::{Height, Timestamp};

use crate::script::{Outcome, Script, run_bft, run_optimistic};

/// Cuts `node` off for 15 s under load.
fn run_outage(script: &mut Script, node: NodeId) -> Outcome {
    script.set_request_rate(30.0);
    script.run_for_ms(500)?;
    script.drop_packets(move |packet| packet.source == node || packet.destination == node);
    script.run_for(Duration::from_secs(15))?;
    script.deliver_all();
    Ok(())
}

fn record_packets(
    script: &mut Script,
    decide: impl Fn(&Packet) -> Verdict + 'static,
) -> Rc<RefCell<Vec<Packet>>> {
    let packets = Rc::<RefCell<Vec<Packet>>>::default();
    let recorded_packets = packets.clone();
    script.filter_packets(move |packet| {
        recorded_packets.borrow_mut().push(packet.clone());
        decide(packet)
    });
    packets
}

fn measure_lag(script: &Script, node: NodeId, peer: NodeId) -> Duration {
    let [own_time, peer_time] = [node, peer].map(|it| script.read_state(it).header.timestamp);
    peer_time.duration_since(own_time)
}

#[test]
fn returning_validator_admits_no_client_until_it_is_current() {
    run_optimistic(|script| {
        let [returning, peer, ..] = script.assign_roles();
        run_outage(script, returning)?;
        script.wait_until("it admits clients", |it| it.read_status(returning).refusal.is_none())?;
        let lag = measure_lag(script, returning, peer);
        assert!(lag < Duration::from_secs(2), "it admits clients with a lag of {lag:?}");
        script.wait_for_optimistic_mode()?;
        script.drain_clients()
    });
}

#[test]
fn validator_that_is_far_behind_exchanges_no_batch_fetch_or_announcement() {
    run_bft(|script| {
        let [returning, peer, ..] = script.assign_roles();
        run_outage(script, returning)?;
        script.run_for_ms(150)?;
        let packets = record_packets(script, |_| Verdict::Deliver);
        script.wait_until("the lag is 5 s", |it| measure_lag(it, returning, peer).as_secs() < 5)?;
        let packets = packets.take();
        assert!(packets.iter().any(|packet| packet.get_message().is_none()), "no batch was sent");
        for packet in packets.iter().filter(|it| [it.source, it.destination].contains(&returning)) {
            let message = packet.get_message();
            let is_live_traffic =
                matches!(message, None | Some(Message::Fetch(_) | Message::Announcements(_)));
            assert!(!is_live_traffic, "node {} sent {message:?}", packet.source);
        }
        script.drain_clients()
    });
}

#[test]
fn validator_resigns_only_while_it_is_behind() {
    run_bft(|script| {
        let [returning, ..] = script.assign_roles();
        run_outage(script, returning)?;
        let packets = record_packets(script, |_| Verdict::Deliver);
        script.wait_until("it admits clients", |it| it.read_status(returning).refusal.is_none())?;
        script.run_for_ms(300)?;
        let has_resigned = |packet: &Packet| match packet.get_message() {
            Some(Message::Heartbeat(it)) if packet.source == returning => {
                Some(it.is_behind || it.is_stopping)
            }
            _ => None,
        };
        let mut states: Vec<_> = packets.take().iter().filter_map(has_resigned).collect();
        states.dedup();
        assert_eq!(states.strip_prefix(&[false]).unwrap_or(&states), [true, false]);
        script.drain_clients()
    });
}

/// After a crash, a validator stops being behind shortly before it votes.
#[test]
fn validator_that_was_behind_causes_no_planned_stop() {
    run_optimistic(|script| {
        let [restarted, peers @ ..] = script.assign_roles();
        let packets = record_packets(script, |_| Verdict::Deliver);
        script.run_for_ms(300)?;
        let find_heartbeat = |packet: &Packet| match packet.get_message() {
            Some(&Message::Heartbeat(heartbeat)) if packet.source == restarted => Some(heartbeat),
            _ => None,
        };
        let heartbeat = packets.take().iter().rev().find_map(find_heartbeat).unwrap();
        script.drop_packets(move |packet| packet.source == restarted);
        for is_behind in [true, false] {
            let heartbeat = Heartbeat { is_voting: false, is_behind, echo_us: None, ..heartbeat };
            script.inject_message(restarted, &peers, Message::Heartbeat(heartbeat));
            script.run_for_ms(150)?;
        }
        assert_eq!(script.count_branch("complaint_sent"), 0);
        Ok(())
    });
}

#[test]
fn quorum_commits_with_a_validator_that_has_just_returned() {
    run_bft(|script| {
        let [returning, failed, a, b] = script.assign_roles();
        run_outage(script, returning)?;
        script.wait_until("it knows that it is behind", |script| {
            script.read_status(returning).refusal == Some(RefusalReason::NotReady)
        })?;
        script.kill_node(failed);
        script.require_progress(&[a, b, returning])
    });
}

#[test]
fn false_lag_reports_of_f_peers_make_no_validator_refuse_clients() {
    run_bft(|script| {
        let [victim, liar, ..] = script.assign_roles();
        let is_forged = move |packet: &Packet| {
            (packet.source, packet.destination) == (liar, victim)
                && matches!(packet.get_message(), Some(Message::Heartbeat(_)))
        };
        let decide =
            move |it: &Packet| if is_forged(it) { Verdict::Drop } else { Verdict::Deliver };
        let packets = record_packets(script, decide);
        for step in 0..200 {
            // The first block after the idle time is 10 s newer than the victim's head.
            if step == 100 {
                script.set_request_rate(30.0);
            }
            script.run_for_ms(100)?;
            for packet in packets.take().into_iter().filter(is_forged) {
                let Some(&Message::Heartbeat(heartbeat)) = packet.get_message() else { continue };
                let heartbeat = Heartbeat {
                    height: Height(u64::MAX),
                    head_timestamp: Timestamp(u64::MAX),
                    receiver_lag_ms: u32::MAX,
                    ..heartbeat
                };
                script.inject_message(liar, &[victim], Message::Heartbeat(heartbeat));
            }
            assert_eq!(script.read_status(victim).refusal, None);
        }
        assert_eq!(script.read_status(victim).peers[liar].height, Height(u64::MAX));
        script.drain_clients()
    });
}
