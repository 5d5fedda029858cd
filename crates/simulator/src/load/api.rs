//! The API thread: admission (L5) and replies.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use ahash::AHashMap;
use kiravale_consensus::{Event, Phase, RefusalReason};
use kiravale_flow::{RefusalCause, Reply, StatusReport};
use kiravale_types::{Request, ValidatorIndex};
use rand::seq::IndexedRandom;

use super::clients::{ScheduledRequest, Stream};
use super::links::{Content, Endpoint, Frame};
use super::processors::Thread;
use super::requests::{RequestIndex, find_request_index};
use super::validator::{Process, Work};
use super::{Environment, costs};

const MAX_UNVERIFIED_COUNT: usize = 4096;

pub(super) struct Upload {
    pub(super) tag: u64,
    pub(super) request: ScheduledRequest,
}

pub(super) struct ServerMessage {
    pub(super) tag: u64,
    pub(super) reply: Reply,
}

pub(super) struct Submission {
    stream: Rc<Stream>,
    tag: u64,
    pub(super) request: ScheduledRequest,
}

pub(super) enum ApiWork {
    Read,
    Idle,
}

#[derive(Default)]
pub(super) struct Api {
    /// The streams with unread messages. The thread reads one of each in turn, between its replies.
    readable: VecDeque<Rc<Stream>>,
    pending: AHashMap<RequestIndex, Vec<Submission>>,
    unverified_count: usize,
    unverified_bytes: usize,
    refusal_credit: Duration,
    /// The time of the last `Event::Demand`, and the bytes since.
    demand: (Duration, usize),
}

impl Api {
    pub(super) fn new(_: ValidatorIndex, _: &Environment) -> Self {
        Self::default()
    }
}

impl Process {
    pub(super) fn report_status(&self) -> StatusReport {
        let status = &self.core.status;
        let is_ready = status.phase == Phase::Voting && status.refusal.is_none();
        StatusReport { is_ready, is_overloaded: status.peers[self.id.validator.as_usize()].is_busy }
    }

    pub(super) fn receive_upload(
        &mut self,
        stream: Rc<Stream>,
        upload: Upload,
        env: &mut Environment,
    ) {
        stream.unread.borrow_mut().push_back(upload);
        if stream.unread.borrow().len() == 1 {
            self.api.readable.push_back(stream);
            if self.api.readable.len() == 1 {
                self.start_read(env);
            }
        }
    }

    fn start_read(&mut self, env: &mut Environment) {
        while self.api.readable.pop_front_if(|stream| stream.is_closed.get()).is_some() {}
        let Some(stream) = self.api.readable.front() else { return };
        let cost = costs::API_MESSAGE.compute_time(1, stream.unread.borrow()[0].request.byte_count)
            + costs::HANDSHAKE.compute_time(stream.needs_handshake.take().into(), 0);
        self.push_work(Thread::Api, cost, Work::Api(ApiWork::Read), env);
    }

    pub(super) fn finish_api_work(&mut self, work: ApiWork, env: &mut Environment) {
        let ApiWork::Read = work else { return };
        let Some(stream) = self.api.readable.pop_front() else { return };
        let Some(Upload { tag, request }) = stream.unread.borrow_mut().pop_front() else { return };
        if !stream.unread.borrow().is_empty() {
            self.api.readable.push_back(stream.clone());
        }
        let submission = Submission { stream, tag, request };
        self.api.demand.1 += request.byte_count;
        let elapsed = env.get_now() - self.api.demand.0;
        if elapsed.as_millis() >= 50 {
            let (_, byte_count) = std::mem::replace(&mut self.api.demand, (env.get_now(), 0));
            self.push_event(Event::Demand((byte_count as f64 / elapsed.as_secs_f64()) as u64), env);
        }
        let status = &self.core.status;
        self.api.refusal_credit += status.uplink_backlog;
        let is_early_refusal =
            self.api.refusal_credit.as_secs() >= 2 && !self.list_alternatives().is_empty();
        if is_early_refusal {
            self.api.refusal_credit = Default::default();
        }
        if is_early_refusal
            || status.phase == Phase::Starting
            || status.refusal.is_some()
            || self.api.unverified_count >= MAX_UNVERIFIED_COUNT
            || self.api.unverified_bytes + submission.request.byte_count > status.free_window_bytes
        {
            self.refuse_submission(submission, env);
        } else {
            self.api.unverified_count += 1;
            self.api.unverified_bytes += submission.request.byte_count;
            self.verification.push_submission(submission);
            self.start_verification(env);
        }
        self.start_read(env);
    }

    pub(super) fn forward_submission(&mut self, submission: Submission, env: &mut Environment) {
        self.api.unverified_count -= 1;
        self.api.unverified_bytes -= submission.request.byte_count;
        if env
            .ledger
            .find_height(submission.request.index)
            .is_some_and(|height| height <= self.ledger.height)
        {
            return self.send_outcome(submission, Reply::Recorded, env);
        }
        let index = submission.request.index;
        self.api.pending.entry(index).or_default().push(submission);
        let arrival = env.arrivals[index as usize];
        let request =
            env.requests.sign_request(arrival.client, index.into(), arrival.payload_bytes as usize);
        self.push_event(Event::Requests(vec![request]), env);
    }

    pub(super) fn refuse_requests(&mut self, requests: &[Request], env: &mut Environment) {
        for request in requests.iter().filter_map(find_request_index) {
            for submission in self.api.pending.remove(&request).unwrap_or_default() {
                self.refuse_submission(submission, env);
            }
        }
    }

    pub(super) fn answer_committed(&mut self, requests: &[RequestIndex], env: &mut Environment) {
        for request in requests {
            for submission in self.api.pending.remove(request).unwrap_or_default() {
                self.send_outcome(submission, Reply::Recorded, env);
            }
        }
    }

    fn list_alternatives(&self) -> Vec<ValidatorIndex> {
        let status = &self.core.status;
        let is_overloaded = status.refusal.is_none_or(|reason| reason == RefusalReason::WindowFull);
        let peers = (0..).map(ValidatorIndex).zip(&status.peers);
        let mut spare: Vec<_> = peers
            .filter(|(index, peer)| {
                *index != self.id.validator
                    && peer.is_alive
                    && peer.lag.as_secs() < 1
                    && !(peer.is_busy && is_overloaded)
            })
            .map(|(index, peer)| (peer.round_trip, index))
            .collect();
        if is_overloaded
            && 2 * (1 + spare.len()) < status.peers.iter().filter(|peer| peer.is_alive).count()
        {
            spare.clear();
        }
        spare.sort_unstable();
        spare.iter().take((spare.len() / 2).max(3)).map(|&(_, index)| index).collect()
    }

    fn refuse_submission(&mut self, submission: Submission, env: &mut Environment) {
        let alternatives =
            self.list_alternatives().sample(&mut env.scheduler.rng, 3).copied().collect();
        let cause = match self.core.status.refusal {
            Some(RefusalReason::NotReady) => RefusalCause::NotReady,
            Some(RefusalReason::NoQuorum) => RefusalCause::NoQuorum,
            _ => RefusalCause::Overloaded,
        };
        self.send_outcome(
            submission,
            Reply::Refused { cause, retry_after: cause.get_retry_delay(), alternatives },
            env,
        );
    }

    fn send_outcome(
        &mut self,
        Submission { stream, tag, .. }: Submission,
        reply: Reply,
        env: &mut Environment,
    ) {
        if stream.is_closed.get() {
            return;
        }
        let (kind, byte_count) = match reply {
            Reply::Recorded => ("client certificate", 650 + 66 * self.core.status.peers.len()),
            _ => ("client refusal", 40),
        };
        env.links.count_traffic(kind, 1, byte_count);
        let (source, destination) =
            (Endpoint::Validator(self.id.validator), Endpoint::Client(stream.client));
        let content = Content::ToClient(stream, ServerMessage { tag, reply });
        let work = Work::Send(vec![Frame { source, destination, byte_count, content }]);
        self.push_work(Thread::Api, costs::API_MESSAGE.compute_time(1, byte_count), work, env);
        if env.settings.shared_machine && !env.settings.separate_generator {
            self.push_work(
                Thread::Generator,
                costs::GENERATE.compute_time(1, 0),
                Work::Api(ApiWork::Idle),
                env,
            );
        }
    }
}
