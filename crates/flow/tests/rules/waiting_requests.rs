//! A client whose requests wait for a predecessor or for a quorum.

use std::collections::VecDeque;
use std::time::Duration;

use kiravale_flow::{
    Action, ClientMessage, Credit, PendingRequest, RefusalCause, Reply, Submitter, SubmitterConfig,
};
use kiravale_types::{RequestId, Timestamp, ValidatorIndex};

use crate::model::build_report;

const HOME: ValidatorIndex = ValidatorIndex(0);
const STEP_MS: usize = 5;
const REPLY_DELAY_MS: u64 = 50;
const RECORDED_ID: RequestId = RequestId([254; 16]);
const MISSING_ID: RequestId = RequestId([255; 16]);

#[derive(Clone, Copy)]
struct Request {
    index: u8,
    is_waiting: bool,
    predecessor: Option<RequestId>,
    byte_count: u64,
}

/// What the waiting requests name as `after`.
#[derive(Default, Clone, Copy)]
enum Predecessors {
    #[default]
    SameId,
    DistinctIds,
    /// The preceding request, and the first one a missing id.
    Sequence,
}

#[derive(Default, Clone, Copy)]
struct Scenario {
    seed: u64,
    /// The requests whose predecessor is missing. They are submitted at time 0.
    waiting_count: u8,
    /// When one independent request is submitted.
    submitted_at_ms: u64,
    /// Whether that request names a recorded predecessor.
    has_recorded_predecessor: bool,
    /// Until then that predecessor is missing too.
    predecessor_at_ms: u64,
    /// Whether that request has 200 kB. The driver then looks its predecessor up once a second.
    is_document: bool,
    /// How long a request occupies the client's uplink.
    upload_ms: u64,
    /// Whether the waiting requests have 200 kB instead of 1 kB.
    has_documents: bool,
    predecessors: Predecessors,
    /// Whether the waiting requests have no predecessor, and are refused for their quota instead.
    is_quota_exhausted: bool,
    /// Whether the home validator drops all requests.
    is_home_censoring: bool,
    /// If above 0, the stream of the home validator fails then.
    failover_at_ms: u64,
    /// If above 0, the home validator never has a quorum, and the others are down until then.
    outage_end_ms: u64,
    /// For this long before that, the others are starting.
    start_duration_ms: u64,
}

impl PendingRequest for Request {
    fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    fn get_request_id(&self) -> RequestId {
        RequestId([self.index; 16])
    }

    fn get_predecessor(&self) -> Option<RequestId> {
        self.predecessor
    }

    fn get_expires_at(&self) -> Timestamp {
        Timestamp(u64::MAX)
    }
}

impl Scenario {
    /// Returns how long the independent request takes after its submission and the outage, up to 60 s.
    fn measure_latency_ms(&self) -> u64 {
        let response_timeout = Duration::from_millis(1200);
        let config =
            SubmitterConfig { home: HOME, validator_count: 4, response_timeout, seed: self.seed };
        let (mut submitter, mut uploads) = (Submitter::new(config), VecDeque::new());
        let (start_ms, mut link_free_at_ms) = (self.submitted_at_ms.max(self.outage_end_ms), 0);
        for index in 0..self.waiting_count {
            let predecessor = Some(match (self.predecessors, index) {
                (Predecessors::DistinctIds, _) => RequestId([128 + index; 16]),
                (Predecessors::Sequence, 1..) => RequestId([index - 1; 16]),
                _ => MISSING_ID,
            });
            let predecessor = predecessor.filter(|_| !self.is_quota_exhausted);
            let byte_count = if self.has_documents { 200_000 } else { 1000 };
            submitter.push_request(Request { index, is_waiting: true, predecessor, byte_count });
        }
        for now_ms in (0..start_ms + 60_000).step_by(STEP_MS) {
            let now = Duration::from_millis(now_ms);
            let is_down = |validator| {
                validator != HOME && now_ms + self.start_duration_ms < self.outage_end_ms
            };
            if now_ms > 0 && now_ms == self.failover_at_ms {
                uploads.clear();
                submitter.handle_failure(HOME, now);
            }
            if now_ms == self.submitted_at_ms {
                let predecessor = self.has_recorded_predecessor.then_some(RECORDED_ID);
                let index = self.waiting_count;
                submitter.push_request(Request {
                    index,
                    is_waiting: false,
                    predecessor,
                    byte_count: if self.is_document { 200_000 } else { 1000 },
                });
            }
            if now_ms >= self.predecessor_at_ms
                && now_ms.is_multiple_of(1000)
                && submitter.iter_deferred_documents().any(|it| !it.is_waiting)
            {
                submitter.handle_recorded_predecessor(RECORDED_ID);
            }
            while let Some((_, validator, tag, request)) =
                uploads.pop_front_if(|it: &mut (u64, _, _, _)| it.0 <= now_ms)
            {
                let Some(reply) = self.build_reply(validator, request, now_ms) else { continue };
                if submitter.handle_reply(validator, tag, reply, now).is_some() {
                    return now_ms - start_ms;
                }
            }
            for action in submitter.poll_actions(now, Timestamp(0)) {
                match action {
                    Action::OpenStream(validator) | Action::Send(validator, _)
                        if is_down(validator) =>
                    {
                        submitter.handle_failure(validator, now);
                    }
                    Action::Send(validator, ClientMessage::Request { tag }) => {
                        link_free_at_ms = link_free_at_ms.max(now_ms) + self.upload_ms;
                        let request = *submitter.get_request(tag).unwrap();
                        let reply_at_ms = link_free_at_ms + REPLY_DELAY_MS;
                        uploads.push_back((reply_at_ms, validator, tag, request));
                    }
                    Action::Send(validator, ClientMessage::Lookup { tag })
                        if self.failover_at_ms > 0 =>
                    {
                        submitter.handle_reply(validator, tag, Reply::Rejected, now);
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
                        let is_ready = validator != HOME || self.outage_end_ms == 0;
                        let report = build_report(is_ready);
                        let report = (!is_down(validator)).then_some(report);
                        submitter.handle_status(validator, report, now);
                    }
                    Action::QueryOutcome { .. } => panic!("no request expires"),
                }
            }
        }
        60_000
    }

    fn build_reply(
        &self,
        validator: ValidatorIndex,
        request: Request,
        now_ms: u64,
    ) -> Option<Reply> {
        let cause = match validator {
            HOME if self.is_home_censoring => return None,
            HOME if self.outage_end_ms > 0 => RefusalCause::NoQuorum,
            _ if now_ms < self.outage_end_ms => RefusalCause::NotReady,
            _ if request.is_waiting && self.is_quota_exhausted => RefusalCause::QuotaExhausted,
            _ if request.is_waiting || now_ms < self.predecessor_at_ms => {
                RefusalCause::PredecessorMissing
            }
            _ => return Some(Reply::Recorded),
        };
        Some(Reply::Refused { cause, retry_after: Duration::ZERO, alternatives: Vec::new() })
    }
}

#[test]
fn resends_of_waiting_requests_do_not_starve_an_independent_one() {
    let scenario = Scenario { submitted_at_ms: 10_000, upload_ms: 160, ..Scenario::default() };
    assert!(scenario.measure_latency_ms() < 1000);
    let latency_ms = Scenario { waiting_count: 40, ..scenario }.measure_latency_ms();
    assert!(latency_ms < 3000, "K852: {latency_ms} ms");
    for predecessors in [Predecessors::SameId, Predecessors::DistinctIds, Predecessors::Sequence] {
        let scenario =
            Scenario { waiting_count: 40, has_documents: true, predecessors, ..scenario };
        let latency_ms = scenario.measure_latency_ms();
        assert!(latency_ms < 1000, "{latency_ms} ms beside documents");
    }
}

#[test]
fn requests_that_exceed_their_quota_do_not_starve_the_retry_of_a_recorded_one() {
    let scenario = Scenario {
        waiting_count: 40,
        has_documents: true,
        is_quota_exhausted: true,
        submitted_at_ms: 10_000,
        upload_ms: 160,
        ..Scenario::default()
    };
    let latency_ms = scenario.measure_latency_ms();
    assert!(latency_ms < 1000, "K986: {latency_ms} ms");
}

#[test]
fn a_failover_does_not_upload_the_waiting_documents_ahead_of_an_independent_request() {
    let scenario = Scenario {
        waiting_count: 100,
        has_documents: true,
        failover_at_ms: 20_000,
        submitted_at_ms: 20_100,
        upload_ms: 10,
        ..Scenario::default()
    };
    let latency_ms = scenario.measure_latency_ms();
    assert!(latency_ms < 300, "K1003: {latency_ms} ms");
}

#[test]
fn a_small_resend_does_not_queue_behind_those_of_documents() {
    let scenario = Scenario {
        waiting_count: 100,
        has_documents: true,
        predecessors: Predecessors::DistinctIds,
        submitted_at_ms: 30_000,
        has_recorded_predecessor: true,
        predecessor_at_ms: 34_000,
        upload_ms: 100,
        ..Scenario::default()
    };
    let latency_ms = scenario.measure_latency_ms();
    assert!(latency_ms < 6000, "K972: {latency_ms} ms");
    let latency_ms = Scenario { is_document: true, ..scenario }.measure_latency_ms();
    assert!(latency_ms < 6000, "K972: {latency_ms} ms for a document");
}

#[test]
fn waiting_requests_do_not_delay_a_failover() {
    let scenario = Scenario { is_home_censoring: true, ..Scenario::default() };
    assert!(scenario.measure_latency_ms() < 3000);
    let latency_ms = Scenario { waiting_count: 12, ..scenario }.measure_latency_ms();
    assert!(latency_ms < 6000, "K600: {latency_ms} ms");
    for (submitted_at_ms, has_recorded_predecessor) in [(0, true), (9000, false), (11_000, false)] {
        let scenario =
            Scenario { waiting_count: 12, submitted_at_ms, has_recorded_predecessor, ..scenario };
        let latency_ms = scenario.measure_latency_ms();
        assert!(latency_ms < 3000, "{latency_ms} ms after a submission at {submitted_at_ms} ms");
    }
}

#[test]
fn a_client_finds_the_quorum_within_5_s_after_a_long_outage() {
    let measure_max_latency_ms = |outage_end_ms| {
        let scenarios = (0..12).map(|seed| Scenario { seed, outage_end_ms, ..Scenario::default() });
        scenarios.map(|it| it.measure_latency_ms()).max().unwrap()
    };
    assert!(measure_max_latency_ms(2000) < 5000);
    let latency_ms = measure_max_latency_ms(50_000);
    assert!(latency_ms < 5000, "K540: {latency_ms} ms");
}

#[test]
fn a_refusal_of_a_starting_validator_does_not_delay_the_next_connection() {
    for seed in 0..12 {
        let scenario = Scenario {
            seed,
            outage_end_ms: 50_000,
            start_duration_ms: 2500,
            ..Scenario::default()
        };
        let latency_ms = scenario.measure_latency_ms();
        assert!(latency_ms < 5000, "K540: {latency_ms} ms");
    }
}
