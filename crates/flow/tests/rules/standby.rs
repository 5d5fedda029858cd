//! F2: standby connections, the return to the home validator, and reconnection without a quorum.

use std::time::Duration;

use kiravale_flow::{Action, ClientMessage, Credit, PeerReporter, RefusalCause, Reply, Submitter};
use kiravale_types::status::{PeerStatus, Status};
use kiravale_types::{Timestamp, ValidatorIndex};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::model::{Behavior, Model, Request, build_report, create_submitter};

const CREDIT: Credit = Credit {
    limit_bytes: u64::MAX,
    is_congested: false,
    alternatives: Vec::new(),
    peer_report: None,
    redirect_targets: Vec::new(),
};

/// Returns 100 clients of validator 0 that have had the time to choose a standby.
fn start_clients() -> Model {
    let mut model = Model::new(31, 20_000_000, vec![0; 100]);
    model.reported_unavailable = Some(0..0);
    model.run_load(4000, 1000, 700);
    model
}

fn set_region_behavior(model: &mut Model, behavior: Behavior) {
    model.validators[..10].iter_mut().for_each(|validator| validator.behavior = behavior);
}

#[test]
fn clients_of_a_silent_region_spread_over_the_survivors_within_a_second() {
    let mut model = start_clients();
    assert_eq!((model.status_query_count, model.standby_query_count), (0, 100));
    assert_eq!(model.get_stream_count(), 100);
    set_region_behavior(&mut model, Behavior::Silent);
    model.run_load(3000, 1000, 700);
    let latency_ms = model.drain_requests();
    assert!(latency_ms < 1200, "{latency_ms} ms");
    let max_count = model.validators[10..].iter().map(|it| it.upload_count).max().unwrap();
    assert!(max_count < 3000 / 4, "one survivor has {max_count} uploads");
}

#[test]
fn one_shot_client_opens_no_standby_connection() {
    let mut model = Model::new(31, 20_000_000, [0]);
    model.submit_request(0, 700);
    model.run_load(60_000, 0, 0);
    assert_eq!((model.standby_query_count, model.get_stream_count()), (0, 1));
}

#[test]
fn clients_return_only_once_a_peer_reports_their_validator_available() {
    let mut model = start_clients();
    set_region_behavior(&mut model, Behavior::Silent);
    model.reported_unavailable = Some(0..10);
    model.run_load(40_000, 500, 700);
    // They claim to be ready while they catch up.
    set_region_behavior(&mut model, Behavior::DropRequests);
    let home_count = model.validators[0].upload_count;
    model.run_load(40_000, 500, 700);
    assert_eq!((model.validators[0].upload_count, model.status_query_count), (home_count, 0));

    set_region_behavior(&mut model, Behavior::Honest);
    model.reported_unavailable = Some(0..0);
    model.run_load(4000, 500, 700);
    let foreign_count = model.get_upload_count() - model.validators[0].upload_count;
    model.run_load(2000, 500, 700);
    assert_eq!(model.get_upload_count() - model.validators[0].upload_count, foreign_count);
}

#[test]
fn false_report_of_a_censor_does_not_keep_a_client_from_its_validator() {
    let mut model = start_clients();
    model.validators[0].behavior = Behavior::Silent;
    model.reported_unavailable = Some(0..1);
    model.run_load(8000, 500, 700);
    model.validators.iter_mut().for_each(|it| it.behavior = Behavior::DropRequests);
    model.validators[0].behavior = Behavior::Honest;
    model.run_load(4000, 500, 700);
    let latency_ms = model.drain_requests();
    assert!(latency_ms < 3000, "{latency_ms} ms");
}

#[test]
fn no_standby_is_among_the_nearest_peers_that_can_fail_with_a_validator() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    for validator_count in 2..=100usize {
        let create_peer = |_| PeerStatus {
            is_alive: true,
            round_trip: Some(Duration::from_nanos(rng.random_range(0..300_000_000))),
            ..PeerStatus::default()
        };
        let peers = (0..validator_count).map(create_peer).collect();
        let (mut status, mut reporter) =
            (Status { peers, ..Status::default() }, PeerReporter::default());
        let mut poll_report = |status: &Status| {
            let mut credit = CREDIT;
            reporter.add_hints(&mut credit, status, || ValidatorIndex(0), &mut rng);
            credit.peer_report
        };
        let standbys = poll_report(&status).unwrap().standbys;
        for standby in &standbys {
            let round_trip = status.peers[standby.as_usize()].round_trip;
            let nearer_count =
                status.peers[1..].iter().filter(|it| it.round_trip < round_trip).count();
            assert!(standby.0 != 0 && nearer_count + 1 >= (validator_count - 1) / 3);
        }
        assert_eq!(poll_report(&status), None);
        status.peers[standbys[0].as_usize()].lag = Duration::from_secs(2);
        let report = poll_report(&status).unwrap();
        assert_eq!(report.unavailable, [standbys[0]]);
        assert!(!report.standbys.contains(&standbys[0]));
    }
}

/// Submits one request while validators refuse it unless `has_quorum`. Returns the number of opened
/// streams, and the time of the certificate in milliseconds.
fn submit_without_quorum(seed: u64, has_quorum: impl Fn(u16, u64) -> bool) -> (usize, u64) {
    let (mut submitter, mut stream_count) = (create_submitter(0, 31, seed), 0);
    submitter.push_request(Request { index: 0, byte_count: 700 });
    for time_ms in (0..200_000).step_by(10) {
        let now = Duration::from_millis(time_ms);
        for action in submitter.poll_actions(now, Timestamp(0)) {
            stream_count += usize::from(matches!(action, Action::OpenStream(_)));
            if let Action::QueryStatus(validator) = action {
                let is_ready = has_quorum(validator.0, time_ms);
                let report = build_report(is_ready);
                submitter.handle_status(validator, Some(report), now);
            }
            let Action::Send(validator, ClientMessage::Request { tag }) = action else { continue };
            if has_quorum(validator.0, time_ms) {
                return (stream_count, time_ms);
            }
            let (cause, retry_after) = (RefusalCause::NoQuorum, Duration::from_secs(2));
            let alternatives = vec![ValidatorIndex((validator.0 + 1) % 10)];
            submitter.handle_credit(validator, CREDIT, now);
            submitter.handle_reply(
                validator,
                tag,
                Reply::Refused { cause, retry_after, alternatives },
                now,
            );
        }
    }
    panic!("the request has no certificate");
}

#[test]
fn new_connections_back_off_without_a_quorum_and_requests_resume_with_it() {
    for seed in 0..20 {
        let (stream_count, time_ms) = submit_without_quorum(seed, |_, time_ms| time_ms >= 120_000);
        assert!(stream_count <= 35 && time_ms <= 121_300, "{stream_count} streams, {time_ms} ms");
        let (_, time_ms) = submit_without_quorum(seed, |validator, _| validator >= 10);
        assert!(time_ms < 1000, "the client left the minority after {time_ms} ms");
    }
}

#[test]
fn a_client_whose_last_refusers_stay_cut_off_finds_a_returning_quorum_within_5_s() {
    for seed in 0..20 {
        // The two validators that have refused last stay without a quorum.
        let refusers = std::cell::Cell::new([0; 2]);
        let (_, time_ms) = submit_without_quorum(seed, |validator, time_ms| {
            if time_ms < 120_000 {
                refusers.set([refusers.get()[1], validator]);
            }
            !refusers.get().contains(&validator)
        });
        assert!(time_ms <= 125_000, "{time_ms} ms");
    }
}

/// K540.
#[test]
fn a_client_finds_a_returning_quorum_within_5_s_if_the_last_f_refusers_stay_cut_off() {
    for seed in 0..100 {
        let (refusers, outage_end_ms) = (std::cell::RefCell::new(Vec::new()), 4000 + 1170 * seed);
        let (_, time_ms) = submit_without_quorum(seed, |validator, time_ms| {
            let refusers = &mut *refusers.borrow_mut();
            if time_ms < outage_end_ms {
                refusers.retain(|&it| it != validator);
                refusers.insert(0, validator);
                refusers.truncate(10);
            }
            !refusers.contains(&validator)
        });
        assert!(time_ms <= outage_end_ms + 5000, "seed {seed}: {} ms", time_ms - outage_end_ms);
    }
}

#[test]
fn admitted_requests_leave_a_validator_without_a_quorum_once_another_certifies() {
    let (mut submitter, now) = (create_submitter(0, 4, 0), Duration::ZERO);
    let poll_uploads = |submitter: &mut Submitter<Request>| {
        let actions = submitter.poll_actions(now, Timestamp(0)).into_iter();
        Vec::from_iter(actions.filter_map(|action| match action {
            Action::Send(validator, ClientMessage::Request { tag }) => Some((validator, tag)),
            _ => None,
        }))
    };
    (0..2).for_each(|index| submitter.push_request(Request { index, byte_count: 700 }));
    let (home, tag) = poll_uploads(&mut submitter)[1];
    let (cause, alternatives) = (RefusalCause::NoQuorum, Vec::new());
    submitter.handle_reply(
        home,
        tag,
        Reply::Refused { cause, retry_after: now, alternatives },
        now,
    );
    let [(other, tag)] = poll_uploads(&mut submitter)[..] else { panic!("expected one upload") };
    submitter.handle_reply(other, tag, Reply::Recorded, now).unwrap();
    let [(validator, tag)] = poll_uploads(&mut submitter)[..] else {
        panic!("expected one upload")
    };
    assert_eq!((validator, submitter.get_request(tag).unwrap().index), (other, 0));
}

/// The first three streams stand for a send buffer: they take uploads, and deliver none.
#[test]
fn after_repeated_timeouts_a_backlog_is_not_uploaded_at_once() {
    const DOCUMENT_BYTES: u64 = 200_000;
    let (mut submitter, mut upload_counts) = (create_submitter(0, 7, 0), Vec::new());
    (0..20).for_each(|index| submitter.push_request(Request { index, byte_count: DOCUMENT_BYTES }));
    for time_ms in (0..60_000).step_by(10) {
        let (now, mut upload_count) = (Duration::from_millis(time_ms), 0);
        for action in submitter.poll_actions(now, Timestamp(0)) {
            match action {
                Action::OpenStream(validator) => submitter.handle_credit(validator, CREDIT, now),
                Action::Send(validator, ClientMessage::Lookup { tag }) => {
                    submitter.handle_reply(validator, tag, Reply::Rejected, now);
                }
                Action::Send(validator, ClientMessage::Request { .. }) => {
                    upload_count += 1;
                    match upload_counts.last_mut() {
                        Some((last, last_ms, count))
                            if *last == validator && time_ms < *last_ms + 200 =>
                        {
                            *count += 1
                        }
                        _ => upload_counts.push((validator, time_ms, 1)),
                    }
                }
                _ => {}
            }
        }
        if upload_count == 0 && upload_counts.len() > 3 {
            break;
        }
    }
    let counts = Vec::from_iter(upload_counts.iter().map(|it| it.2));
    assert!(counts[0] == 20 && counts[3] < 3, "{upload_counts:?}");
}
