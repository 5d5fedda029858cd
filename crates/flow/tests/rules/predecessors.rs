//! Requests with `after`, at validators that skip one whose predecessor is not recorded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kiravale_flow::{
    Action, ClientMessage, Credit, PendingRequest, RefusalCause, Reply, Submitter, SubmitterConfig,
};
use kiravale_types::{RequestId, Timestamp, ValidatorIndex};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;

use crate::model::build_report;

const COMMIT_DELAY_MS: u64 = 300;
const HOME: ValidatorIndex = ValidatorIndex(0);
const CONFIG: SubmitterConfig = SubmitterConfig {
    home: HOME,
    validator_count: 4,
    response_timeout: Duration::from_millis(1200),
    seed: 0,
};
const REFUSAL: Reply = Reply::Refused {
    cause: RefusalCause::PredecessorMissing,
    retry_after: Duration::ZERO,
    alternatives: Vec::new(),
};
/// Another client records it.
const EXTERNAL_ID: u128 = u128::MAX;

#[derive(Clone, Copy)]
struct Request {
    id: u128,
    after: Option<u128>,
    submitted_at_ms: u64,
}

#[derive(Default)]
struct Scenario {
    requests: Vec<Request>,
    /// When another client records `EXTERNAL_ID`.
    external_record_at_ms: Option<u64>,
    /// Whether the home validator claims that every predecessor is missing.
    is_home_lying: bool,
}

#[derive(Default)]
struct Report {
    latencies_ms: BTreeMap<u128, u64>,
    upload_count: usize,
}

impl PendingRequest for Request {
    fn get_byte_count(&self) -> u64 {
        1
    }

    fn get_request_id(&self) -> RequestId {
        RequestId(self.id.to_le_bytes())
    }

    fn get_predecessor(&self) -> Option<RequestId> {
        self.after.map(|id| RequestId(id.to_le_bytes()))
    }

    fn get_expires_at(&self) -> Timestamp {
        Timestamp(u64::MAX)
    }
}

impl Scenario {
    fn run_for_20_s(self) -> Report {
        let (mut submitter, mut report) = (Submitter::new(CONFIG), Report::default());
        let (mut recorded_ids, mut requests) = (BTreeSet::new(), VecDeque::from(self.requests));
        let mut uploads = VecDeque::<(u64, ValidatorIndex, u64, Request)>::new();
        for now_ms in 0..20_000 {
            let now = Duration::from_millis(now_ms);
            recorded_ids
                .extend((self.external_record_at_ms == Some(now_ms)).then_some(EXTERNAL_ID));
            while let Some(request) = requests.pop_front_if(|it| it.submitted_at_ms <= now_ms) {
                submitter.push_request(request);
            }
            while let Some((_, validator, tag, request)) = uploads.pop_front_if(|it| it.0 <= now_ms)
            {
                let is_honest = !(self.is_home_lying && validator == HOME);
                let reply =
                    if request.after.is_none_or(|it| is_honest && recorded_ids.contains(&it)) {
                        recorded_ids.insert(request.id);
                        Reply::Recorded
                    } else {
                        REFUSAL
                    };
                if let Some(request) = submitter.handle_reply(validator, tag, reply, now) {
                    report.latencies_ms.insert(request.id, now_ms - request.submitted_at_ms);
                }
            }
            for action in submitter.poll_actions(now, Timestamp(0)) {
                match action {
                    Action::Send(validator, ClientMessage::Request { tag }) => {
                        let request = *submitter.get_request(tag).unwrap();
                        uploads.push_back((now_ms + COMMIT_DELAY_MS, validator, tag, request));
                    }
                    Action::OpenStream(validator) | Action::Send(validator, _) => {
                        let credit = Credit {
                            limit_bytes: u64::MAX,
                            is_congested: false,
                            alternatives: Vec::new(),
                            peer_report: None,
                            redirect_targets: Vec::new(),
                        };
                        submitter.handle_credit(validator, credit, now);
                    }
                    Action::CloseStream(validator) => uploads.retain(|it| it.1 != validator),
                    Action::QueryStatus(validator) => {
                        let status = build_report(true);
                        submitter.handle_status(validator, Some(status), now);
                    }
                    Action::QueryOutcome { .. } => panic!("no request expires"),
                }
            }
        }
        report
    }
}

impl Report {
    fn assert_certified(&self, expected_count: usize, max_latency_ms: u64) {
        assert_eq!(self.latencies_ms.len(), expected_count);
        let latency_ms = *self.latencies_ms.values().max().unwrap();
        assert!(latency_ms <= max_latency_ms, "a request took {latency_ms} ms");
    }
}

/// One request per 2 ms, in `sequence_count` interleaved sequences that start behind `first_after`.
fn build_sequences(count: u128, sequence_count: u128, first_after: Option<u128>) -> Vec<Request> {
    Vec::from_iter((0..count).map(|id| Request {
        id,
        after: id.checked_sub(sequence_count).or(first_after),
        submitted_at_ms: 2 * id as u64,
    }))
}

const BLOCKED_REQUEST: Request =
    Request { id: EXTERNAL_ID - 1, after: Some(EXTERNAL_ID), submitted_at_ms: 0 };

#[test]
fn missing_predecessor_delays_no_other_request() {
    let requests = [vec![BLOCKED_REQUEST], build_sequences(5000, 7, None)].concat();
    let report = Scenario { requests, ..Scenario::default() }.run_for_20_s();
    report.assert_certified(5000, COMMIT_DELAY_MS);
    assert!(report.upload_count < 5050, "{} uploads", report.upload_count);
}

#[test]
fn shuffled_sequences_need_one_more_round() {
    for seed in 0..20 {
        let mut requests = build_sequences(500, 1 + u128::from(seed), None);
        requests.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
        requests.iter_mut().for_each(|request| request.submitted_at_ms = 0);
        let report = Scenario { requests, ..Scenario::default() }.run_for_20_s();
        report.assert_certified(500, 2 * COMMIT_DELAY_MS + 150);
    }
}

#[test]
fn pipelines_behind_a_late_predecessor_recover_and_then_send_each_request_once() {
    for sequence_count in [1, 7] {
        let requests = build_sequences(8000, sequence_count, Some(EXTERNAL_ID));
        let scenario =
            Scenario { requests, external_record_at_ms: Some(400), is_home_lying: false };
        let report = scenario.run_for_20_s();
        report.assert_certified(8000, 2 * COMMIT_DELAY_MS + 200);
        assert!(report.upload_count < 8250, "{} uploads", report.upload_count);
    }
}

#[test]
fn client_leaves_a_validator_that_falsely_claims_missing_predecessors() {
    for blocked in [vec![], vec![BLOCKED_REQUEST]] {
        let requests = [blocked, build_sequences(500, 1, None)].concat();
        let scenario = Scenario { requests, is_home_lying: true, ..Scenario::default() };
        scenario.run_for_20_s().assert_certified(500, 5000);
    }
}

/// A retry may have another `after` than the recorded copy, so pending requests can form a cycle.
#[test]
fn cycle_of_pending_requests_ends_once_one_of_its_ids_is_recorded() {
    for submitted_at_ms in [0, 400] {
        let retry = Request { id: EXTERNAL_ID, after: Some(BLOCKED_REQUEST.id), submitted_at_ms };
        let requests = vec![BLOCKED_REQUEST, retry];
        let scenario =
            Scenario { requests, external_record_at_ms: Some(3000), is_home_lying: false };
        scenario.run_for_20_s().assert_certified(2, 6000);
    }
}

#[test]
fn cycle_of_requests_that_were_never_sent_ends_too() {
    let first = Request { id: 0, after: Some(EXTERNAL_ID), submitted_at_ms: 0 };
    let mut submitter = Submitter::new(CONFIG);
    let poll_uploads = |submitter: &mut Submitter<Request>, now_ms| {
        let actions = submitter.poll_actions(Duration::from_millis(now_ms), Timestamp(0));
        Vec::from_iter(actions.into_iter().filter_map(|action| match action {
            Action::Send(_, ClientMessage::Request { tag }) => Some(tag),
            _ => None,
        }))
    };
    submitter.push_request(first);
    let tag = poll_uploads(&mut submitter, 0)[0];
    submitter.handle_reply(HOME, tag, REFUSAL, Duration::ZERO);
    submitter.push_request(Request { id: 1, after: Some(0), ..first });
    submitter.push_request(Request { id: 0, after: Some(1), ..first });
    assert_eq!(poll_uploads(&mut submitter, 0), [0; 0]);
    submitter.remove_requests(0, |request| request.after == first.after);
    assert!((1..3000).any(|now_ms| !poll_uploads(&mut submitter, now_ms).is_empty()));
}
