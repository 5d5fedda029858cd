//! A deferred request whose id is recorded from another copy (K983).

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kiravale_flow::{
    Action, ClientMessage, Credit, PendingRequest, RefusalCause, Reply, Submitter, SubmitterConfig,
};
use kiravale_types::{RequestId, Timestamp, ValidatorIndex};

use crate::model::build_report;

const MISSING: u8 = 0;
const WAITING: u8 = 1;
const SUPERSEDED: u8 = 2;
const SUCCESSOR: u8 = 3;
const REPLY_DELAY_MS: u64 = 50;
/// When [`SUPERSEDED`] is recorded.
const CORRECTION_MS: u64 = 8000;

#[derive(Clone, Copy)]
struct Request {
    index: u8,
    predecessor: Option<u8>,
    byte_count: u64,
}

impl PendingRequest for Request {
    fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    fn get_request_id(&self) -> RequestId {
        RequestId([self.index; 16])
    }

    fn get_predecessor(&self) -> Option<RequestId> {
        self.predecessor.map(|it| RequestId([it; 16]))
    }

    fn get_expires_at(&self) -> Timestamp {
        Timestamp(u64::MAX)
    }
}

/// Returns how long the successor of a superseded request takes, up to 60 s. The predecessor of that request
/// has `copy_count` waiting copies. With `is_local`, the recorded copy passes the same submitter.
fn measure_latency_ms(copy_count: u64, byte_count: u64, is_local: bool) -> u64 {
    let (home, response_timeout) = (ValidatorIndex(0), Duration::from_millis(1200));
    let config = SubmitterConfig { home, validator_count: 4, response_timeout, seed: 0 };
    let (mut submitter, mut uploads) = (Submitter::new(config), VecDeque::new());
    let build_request = |index, predecessor| Request { index, predecessor, byte_count };
    let mut calls = Vec::from_iter(
        (0..copy_count).map(|index| (index * 650, build_request(WAITING, Some(MISSING)))),
    );
    calls.push((6000, build_request(SUPERSEDED, Some(WAITING))));
    calls.extend(is_local.then(|| (CORRECTION_MS, build_request(SUPERSEDED, None))));
    let start_ms = CORRECTION_MS + 2 * REPLY_DELAY_MS;
    calls.push((start_ms, build_request(SUCCESSOR, Some(SUPERSEDED))));
    let mut recorded_indexes = BTreeSet::new();
    for now_ms in (0..start_ms + 60_000).step_by(5) {
        let now = Duration::from_millis(now_ms);
        recorded_indexes.extend((now_ms == CORRECTION_MS).then_some(SUPERSEDED));
        calls.iter().filter(|it| it.0 == now_ms).for_each(|it| submitter.push_request(it.1));
        while let Some((_, validator, tag, request)) =
            uploads.pop_front_if(|it: &mut (u64, _, _, Request)| it.0 <= now_ms)
        {
            let (cause, alternatives) = (RefusalCause::PredecessorMissing, Vec::new());
            let is_recorded = recorded_indexes.contains(&request.index)
                || request.predecessor.is_none_or(|it| recorded_indexes.contains(&it));
            let reply = match is_recorded {
                true => Reply::Recorded,
                false => Reply::Refused { cause, retry_after: Duration::ZERO, alternatives },
            };
            let completed = submitter.handle_reply(validator, tag, reply, now);
            if completed.is_some_and(|it| it.index == SUCCESSOR) {
                return now_ms - start_ms;
            }
        }
        for action in submitter.poll_actions(now, Timestamp(0)) {
            match action {
                Action::Send(validator, ClientMessage::Request { tag }) => {
                    let request = *submitter.get_request(tag).unwrap();
                    uploads.push_back((now_ms + REPLY_DELAY_MS, validator, tag, request));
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
                    let report = build_report(true);
                    submitter.handle_status(validator, Some(report), now);
                }
                Action::QueryOutcome { .. } => panic!("no request expires"),
            }
        }
    }
    60_000
}

#[test]
fn a_superseded_copy_does_not_hold_back_the_successors_of_its_id() {
    for (is_local, byte_count, limit_ms) in
        [(true, 1000, 300), (true, 200_000, 500), (false, 1000, 2000), (false, 200_000, 12_000)]
    {
        for copy_count in [1, 3, 8] {
            let latency_ms = measure_latency_ms(copy_count, byte_count, is_local);
            assert!(
                latency_ms < limit_ms,
                "{latency_ms} ms with {copy_count} copies of {byte_count} bytes, is_local {is_local}"
            );
        }
    }
}
