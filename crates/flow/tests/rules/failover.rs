//! F2: when a client stays with its validator, and when it leaves.

use std::time::Duration;

use kiravale_flow::{
    Action, ClientMessage, Credit, RefusalCause, Reply, Submitter, SubmitterConfig,
};
use kiravale_types::{Timestamp, ValidatorIndex};

use crate::model::{Behavior, Model, Request, create_submitter};

const LANE_RATE: u64 = 20_000_000;
const HOME: ValidatorIndex = ValidatorIndex(0);
const CREDIT: Credit = Credit {
    limit_bytes: 1 << 20,
    is_congested: false,
    alternatives: Vec::new(),
    peer_report: None,
    redirect_targets: Vec::new(),
};

/// Returns a submitter that has sent one request at time 0, and its tag.
fn send_first_request() -> (Submitter<Request>, u64) {
    let mut submitter = create_submitter(0, 4, 0);
    submitter.push_request(Request { index: 0, byte_count: 700 });
    let [Action::OpenStream(HOME), Action::Send(HOME, ClientMessage::Request { tag })] =
        poll_at(&mut submitter, 0)[..]
    else {
        panic!("expected an upload to the home validator")
    };
    (submitter, tag)
}

fn poll_at(submitter: &mut Submitter<Request>, time_ms: u64) -> Vec<Action> {
    submitter.poll_actions(Duration::from_millis(time_ms), Timestamp(0))
}

#[test]
fn silent_validator_is_left_within_a_second() {
    for rate in [20, 5000] {
        let mut model = Model::new(31, LANE_RATE, vec![0; 20]);
        model.run_load(2000, rate, 700);
        model.validators[0].behavior = Behavior::Silent;
        model.run_load(8000, rate, 700);
        let latency_ms = model.drain_requests();
        assert!(latency_ms < 1200, "{latency_ms} ms");
    }
}

#[test]
fn censoring_validator_that_claims_overload_holds_no_request_for_long() {
    for behavior in [Behavior::DropRequests, Behavior::WithholdCredit] {
        for rate in [5, 1000] {
            let mut model = Model::new(31, LANE_RATE, vec![0; 20]);
            model.one_way_delay = Duration::from_millis(50);
            model.run_load(5000, rate, 700);
            model.validators[0].behavior = behavior;
            model.run_load(15_000, rate, 700);
            let latency_ms = model.drain_requests();
            assert!(latency_ms < 3000, "{behavior:?}: {latency_ms} ms");
        }
    }
}

/// Each hedge goes to another censor with a probability of 0.3, and costs a further timeout.
#[test]
fn accomplices_that_confirm_an_overload_do_not_keep_a_client_at_a_censor() {
    for behavior in [Behavior::DropRequests, Behavior::Silent] {
        let mut model = Model::new(31, LANE_RATE, vec![0; 200]);
        model.validators[..10].iter_mut().for_each(|it| it.behavior = Behavior::DropRequests);
        model.validators[0].behavior = behavior;
        model.run_load(4000, 1000, 700);
        model.drain_requests();
        let limit = Some(Duration::from_millis(5000));
        let late_count = model.requests.iter().filter(|request| request.latency > limit).count();
        assert!(late_count < model.requests.len() / 20, "{behavior:?}: {late_count} requests");
    }
}

#[test]
fn overload_does_not_excuse_dropped_requests() {
    let mut model = Model::new(4, LANE_RATE, vec![0; 20]);
    model.is_overloaded = true;
    model.validators[0].behavior = Behavior::DropRequests;
    model.run_load(40_000, 200, 700);
    let latency_ms = model.drain_requests();
    assert!(latency_ms < 8000, "{latency_ms} ms");
}

#[test]
fn overload_does_not_keep_requests_from_a_home_validator_that_has_recovered() {
    for behavior in [Behavior::DropRequests, Behavior::WithholdCredit] {
        let mut model = Model::new(4, LANE_RATE, vec![0; 20]);
        model.is_overloaded = true;
        model.validators.iter_mut().for_each(|validator| validator.behavior = behavior);
        model.validators[0].behavior = Behavior::Silent;
        model.run_load(2000, 200, 700);
        model.validators[0].behavior = Behavior::Honest;
        let latency_ms = model.drain_requests();
        assert!(latency_ms < 10_000, "{behavior:?}: {latency_ms} ms");
    }
}

/// Any other validator may be faulty, and hold the requests for several timeouts.
#[test]
fn client_that_left_a_late_home_validator_returns_within_one_timeout() {
    let mut model = Model::new(4, LANE_RATE, vec![0]);
    model.validators[0].behavior = Behavior::DropRequests;
    let count_foreign_uploads =
        |model: &Model| model.get_upload_count() - model.validators[0].upload_count;
    while count_foreign_uploads(&model) < 10 {
        model.run_load(100, 200, 700);
    }
    model.validators[0].behavior = Behavior::Honest;
    model.run_load(1900, 200, 700);
    let foreign_count = count_foreign_uploads(&model);
    model.run_load(1000, 200, 700);
    model.drain_requests();
    assert_eq!(count_foreign_uploads(&model), foreign_count);
}

#[test]
fn stall_moves_no_client_and_its_hedges_stay_within_the_budget() {
    let mut model = Model::new(4, LANE_RATE, vec![0; 10]);
    model.run_load(1000, 1000, 700);
    model.is_stalled = true;
    model.run_load(2000, 1000, 700);
    model.run_load(60_000, 0, 0);
    model.is_stalled = false;
    model.run_load(3000, 1000, 700);
    model.drain_requests();
    // Each client had 45 timeouts.
    let hedge_count = model.get_upload_count() - model.validators[0].upload_count;
    assert!((80..=220).contains(&hedge_count), "{hedge_count} uploads to other validators");
}

/// Hedges go to random validators, and an open stream holds a file descriptor at both ends.
#[test]
fn long_stall_leaves_few_streams_open() {
    let mut model = Model::new(31, LANE_RATE, vec![0; 10]);
    model.is_stalled = true;
    model.run_load(30_000, 100, 700);
    assert!(model.get_stream_count() <= 10 * 6, "{} streams", model.get_stream_count());
}

#[test]
fn ping_follows_a_reply_sooner_if_an_old_request_is_pending() {
    let (mut submitter, tag) = send_first_request();
    submitter.handle_credit(HOME, CREDIT, Duration::ZERO);
    submitter.push_request(Request { index: 1, byte_count: 700 });
    assert_eq!(poll_at(&mut submitter, 20).len(), 1);
    submitter.handle_reply(HOME, tag, Reply::Recorded, Duration::from_millis(300));
    assert_eq!([300, 490, 500].map(|time_ms| poll_at(&mut submitter, time_ms).len()), [0, 0, 1]);
    submitter.handle_credit(HOME, CREDIT, Duration::from_millis(500));
    assert_eq!([500, 890, 900].map(|time_ms| poll_at(&mut submitter, time_ms).len()), [0, 0, 1]);
}

/// Returns a submitter whose probe has started at 610 ms, its target, and the request's tag.
fn start_probe() -> (Submitter<Request>, ValidatorIndex, u64) {
    let (mut submitter, tag) = send_first_request();
    submitter.handle_credit(
        HOME,
        Credit { alternatives: vec![ValidatorIndex(2)], ..CREDIT },
        Duration::ZERO,
    );
    let actions = [0, 400, 610].map(|time_ms| poll_at(&mut submitter, time_ms)).concat();
    let [
        Action::Send(HOME, _),
        Action::OpenStream(target @ ValidatorIndex(2)),
        Action::Send(_, ClientMessage::Demand(_)),
    ] = actions[..]
    else {
        panic!("expected two pings, got {actions:?}")
    };
    (submitter, target, tag)
}

#[test]
fn stream_of_a_silent_validator_still_delivers_its_certificates() {
    let (mut submitter, target, tag) = start_probe();
    submitter.handle_credit(target, CREDIT, Duration::from_millis(650));
    assert_eq!(poll_at(&mut submitter, 700), []);
    assert!(
        matches!(poll_at(&mut submitter, 710)[..], [Action::Send(it, ClientMessage::Request { .. })] if it == target)
    );
    assert!(submitter.handle_reply(HOME, tag, Reply::Recorded, Duration::from_secs(1)).is_some());
    assert_eq!(poll_at(&mut submitter, 1000), [Action::CloseStream(HOME)]);
}

/// After its second pause the client may probe. It reads the target's answer before that of `HOME`.
#[test]
fn pause_of_the_client_is_not_silence() {
    let (mut submitter, _) = send_first_request();
    submitter.handle_credit(HOME, CREDIT, Duration::ZERO);
    let actions = [0, 750].map(|time_ms| poll_at(&mut submitter, time_ms)).concat();
    assert!(matches!(actions[..], [Action::Send(HOME, ClientMessage::Demand(it))] if it.is_ping));
    for action in poll_at(&mut submitter, 1150) {
        match action {
            Action::OpenStream(_) => {}
            Action::Send(target, ClientMessage::Demand(it)) if it.is_ping => {
                submitter.handle_credit(target, CREDIT, Duration::from_millis(1160));
            }
            _ => panic!("expected only a probe, got {action:?}"),
        }
    }
    assert_eq!(poll_at(&mut submitter, 1160), []);
    submitter.handle_credit(HOME, CREDIT, Duration::from_millis(1170));
    assert_eq!(poll_at(&mut submitter, 1170), []);
    assert!(!submitter.is_probing());
    submitter.push_request(Request { index: 1, byte_count: 700 });
    let actions = poll_at(&mut submitter, 1180);
    assert!(
        matches!(actions[..], [Action::Send(HOME, ClientMessage::Request { .. })]),
        "{actions:?}"
    );
}

#[test]
fn client_stays_if_another_validator_is_about_as_slow_to_answer() {
    let (mut submitter, target, _) = start_probe();
    submitter.handle_credit(target, CREDIT, Duration::from_millis(1000));
    assert_eq!(poll_at(&mut submitter, 1100), []);
    submitter.handle_credit(HOME, CREDIT, Duration::from_millis(1150));
    assert_eq!(poll_at(&mut submitter, 1195), []);
}

/// Without a quorum the running validators refuse, so the client meets every hung one.
#[test]
fn hung_validators_do_not_extend_the_timeouts_while_others_refuse_in_time() {
    let (mut submitter, mut refused_at_ms) = (create_submitter(0, 31, 0), 0);
    submitter.push_request(Request { index: 0, byte_count: 700 });
    for time_ms in (0..120_000).step_by(10) {
        let now = Duration::from_millis(time_ms);
        for action in poll_at(&mut submitter, time_ms) {
            let Action::Send(validator @ ValidatorIndex(..20), message) = action else { continue };
            submitter.handle_credit(validator, CREDIT, now);
            if let ClientMessage::Request { tag } = message {
                let (cause, retry_after) = (RefusalCause::NoQuorum, Duration::from_secs(2));
                let reply = Reply::Refused { cause, retry_after, alternatives: Vec::new() };
                submitter.handle_reply(validator, tag, reply, now);
                refused_at_ms = time_ms;
            }
        }
        assert!(
            time_ms < refused_at_ms + 5000,
            "no running validator has it since {refused_at_ms} ms"
        );
    }
}

#[test]
fn flood_of_credits_is_a_fault() {
    let (mut submitter, _) = send_first_request();
    (0..1000).for_each(|_| submitter.handle_credit(HOME, CREDIT, Duration::ZERO));
    assert_eq!(poll_at(&mut submitter, 0)[0], Action::CloseStream(HOME));
}

#[test]
fn validator_that_declines_credit_sets_no_limit() {
    let (mut submitter, tag) = send_first_request();
    submitter.handle_reply(HOME, tag, Reply::Recorded, Duration::ZERO).unwrap();
    (1..=10).for_each(|index| submitter.push_request(Request { index, byte_count: 256 << 10 }));
    assert_eq!(poll_at(&mut submitter, 0).len(), 10);
    assert_eq!(poll_at(&mut submitter, 1100), []);
}

/// The load takes 60% of the link, and the backlog is that of 15 s.
#[test]
fn backlog_behind_a_slow_uplink_drains() {
    for (uplink_bytes_s, delay_ms) in [(250_000, 150), (500_000, 10), (1_250_000, 50)] {
        for rate in [1, 5, 200] {
            let byte_count = (uplink_bytes_s * 6 / 10 / rate).min(256 << 10);
            let mut model = Model::new(31, LANE_RATE, [0]);
            model.one_way_delay = Duration::from_millis(delay_ms);
            model.uplink_bytes_s = Some(uplink_bytes_s);
            (0..15 * rate).for_each(|_| model.submit_request(0, byte_count));
            model.run_load(80_000, rate, byte_count);
            let pending_count = model.requests.iter().filter(|it| it.latency.is_none()).count();
            println!(
                "{uplink_bytes_s} {rate}: {pending_count} {} {}",
                model.get_upload_count(),
                model.requests.len()
            );
            assert!(
                pending_count as u64 <= 3 * rate,
                "{pending_count} pending of {byte_count} bytes"
            );
        }
    }
}

#[test]
fn set_change_ends_the_backoff() {
    let (mut submitter, _) = send_first_request();
    let poll_new_stream = |submitter: &mut Submitter<Request>| {
        poll_at(submitter, 0).into_iter().find_map(|action| match action {
            Action::OpenStream(validator) => Some(validator),
            _ => None,
        })
    };
    let mut current = Some(HOME);
    while let Some(validator) = current {
        submitter.handle_failure(validator, Duration::ZERO);
        current = poll_new_stream(&mut submitter);
    }
    let response_timeout = Duration::from_secs(1);
    let config = SubmitterConfig { home: HOME, validator_count: 4, response_timeout, seed: 0 };
    submitter.handle_set_change(config, &Default::default());
    assert_eq!(poll_new_stream(&mut submitter), Some(HOME));
}

#[test]
fn admitted_request_leaves_a_validator_that_has_fallen_behind() {
    let (mut submitter, first_tag) = send_first_request();
    submitter.push_request(Request { index: 1, byte_count: 700 });
    let [Action::Send(HOME, ClientMessage::Request { tag })] = poll_at(&mut submitter, 0)[..]
    else {
        panic!("expected an upload to the home validator")
    };
    let (cause, now) = (RefusalCause::NotReady, Duration::from_millis(300));
    let reply = Reply::Refused { cause, retry_after: now, alternatives: Vec::new() };
    submitter.handle_reply(HOME, tag, reply, now);
    let mut poll_uploads = |time_ms| {
        let actions = poll_at(&mut submitter, time_ms).into_iter();
        Vec::from_iter(actions.filter_map(|action| match action {
            Action::Send(validator, ClientMessage::Request { tag }) if validator != HOME => {
                Some(submitter.get_request(tag)?.index)
            }
            _ => None,
        }))
    };
    assert_eq!([300, 590, 600].map(&mut poll_uploads), [vec![1], vec![], vec![0]]);
    assert!(submitter.handle_reply(HOME, first_tag, Reply::Recorded, 2 * now).is_some());
}
