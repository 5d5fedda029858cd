//! The API thread: admission (F1) and replies.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use ahash::AHashMap;
use kiravale_consensus::{Event, Phase};
use kiravale_flow::{
    Admission, Credit, Demand, Lane, LatencySample, RefusalCause, Reply, Source, StatusReport,
    choose_alternatives, find_failure,
};
use kiravale_types::{MemberId, Request, ValidatorIndex};

use super::clients::{ClientTask, ScheduledRequest, Stream};
use super::links::{Content, Endpoint, Frame};
use super::processors::Thread;
use super::requests::{RequestIndex, find_request_index};
use super::validator::{Process, Work};
use super::{Environment, Task, costs};

/// The size of a message with neither a request nor a certificate.
const CONTROL_MESSAGE_BYTES: usize = 60;
/// A certificate that shares its head and the top of its Merkle path with the previous one.
const FURTHER_CERTIFICATE_BYTES: usize = 250;

pub(super) enum Upload {
    /// It negotiates credit.
    Open,
    Request {
        tag: u64,
        request: ScheduledRequest,
    },
    Lookup {
        tag: u64,
        request: ScheduledRequest,
    },
    Demand(Demand),
    Close,
}

pub(super) struct ServerMessage {
    pub(super) credit: Option<Credit>,
    pub(super) outcome: Option<(u64, Reply)>,
}

pub(super) struct Submission {
    stream: Rc<Stream>,
    tag: u64,
    pub(super) request: ScheduledRequest,
    sample: Option<LatencySample>,
}

pub(super) enum ApiWork {
    Read,
    Poll,
    ReportPeerStatus(ValidatorIndex, StatusReport),
    FinishSample(LatencySample),
}

pub(super) struct Api {
    /// The streams with unread messages, and since when. The thread reads one of each in turn,
    /// between its replies.
    readable: VecDeque<(Rc<Stream>, Duration)>,
    pending: AHashMap<RequestIndex, Vec<Submission>>,
    admission: Admission<Submission, Rc<Stream>>,
    unverified_bytes: usize,
    /// The bytes that wait for the core's next round.
    submitted_bytes: usize,
    /// The time of the earliest `ApiWork::Poll`.
    poll_at: Option<Duration>,
}

impl Upload {
    pub(super) fn get_byte_count(&self) -> usize {
        match self {
            Self::Request { request, .. } => request.byte_count,
            _ => CONTROL_MESSAGE_BYTES,
        }
    }
}

impl Api {
    pub(super) fn new(own_index: ValidatorIndex, env: &Environment) -> Self {
        Self {
            readable: VecDeque::new(),
            pending: AHashMap::new(),
            admission: Admission::new(
                MemberId(own_index.0),
                env.workload.topology.get_validator_count(),
            ),
            unverified_bytes: 0,
            submitted_bytes: 0,
            poll_at: None,
        }
    }
}

impl Process {
    pub(super) fn report_status(&self, round_trip: Duration, now: Duration) -> StatusReport {
        let status = &self.core.status;
        let is_ready = status.phase == Phase::Voting && find_failure(status).is_none();
        let admission = &self.api.admission;
        let (is_overloaded, latency) =
            (admission.is_overloaded(status, now), admission.get_latency(now));
        StatusReport { is_ready, is_overloaded, latency, round_trip }
    }

    pub(super) fn receive_upload(
        &mut self,
        stream: Rc<Stream>,
        upload: Upload,
        env: &mut Environment,
    ) {
        stream.unread.borrow_mut().push_back(upload);
        if stream.unread.borrow().len() == 1 {
            self.api.readable.push_back((stream, env.get_now()));
            if self.api.readable.len() == 1 {
                self.start_read(env);
            }
        }
    }

    fn start_read(&mut self, env: &mut Environment) {
        let Some((stream, _)) = self.api.readable.front() else { return };
        if stream.is_closed.get() {
            stream.unread.replace([Upload::Close].into());
        }
        let cost = costs::API_MESSAGE.compute_time(1, stream.unread.borrow()[0].get_byte_count())
            + costs::HANDSHAKE.compute_time(stream.needs_handshake.take().into(), 0);
        self.push_work(Thread::Api, cost, Work::Api(ApiWork::Read), env);
    }

    pub(super) fn finish_api_work(&mut self, work: ApiWork, env: &mut Environment) {
        match work {
            ApiWork::Read => self.finish_read(env),
            ApiWork::ReportPeerStatus(peer, report) => {
                self.api.admission.handle_peer_status(peer, report)
            }
            ApiWork::FinishSample(sample) => {
                self.api.admission.finish_sample(sample, env.get_now())
            }
            _ => {}
        }
        self.poll_admission(env);
    }

    fn finish_read(&mut self, env: &mut Environment) {
        let Some((stream, _)) = self.api.readable.pop_front() else { return };
        let upload = stream.unread.borrow_mut().pop_front().expect("the stream is readable");
        if !stream.unread.borrow().is_empty() {
            self.api.readable.push_back((stream.clone(), env.get_now()));
        }
        self.handle_upload(stream, upload, env);
        self.start_read(env);
    }

    pub(super) fn handle_new_status(&mut self, env: &mut Environment) {
        self.api.submitted_bytes = 0;
        if self.api.admission.has_queued_requests() {
            self.poll_admission(env);
        }
    }

    fn handle_upload(&mut self, stream: Rc<Stream>, upload: Upload, env: &mut Environment) {
        let admission = &mut self.api.admission;
        let stream_id = match stream.credit_id.get() {
            Some((process, _)) if process != self.id => return env.reset_stream(stream),
            credit_id => credit_id.map(|(_, id)| id),
        };
        match upload {
            Upload::Open => stream.credit_id.set(Some((
                self.id,
                admission.open_stream(MemberId(stream.member.0), stream.clone()),
            ))),
            Upload::Close => stream_id.into_iter().for_each(|id| admission.close_stream(id)),
            _ if stream.is_closed.get() => {}
            Upload::Demand(demand) => {
                stream_id.into_iter().for_each(|id| admission.handle_demand(id, demand))
            }
            Upload::Lookup { tag, request } => {
                let reply =
                    if self.is_recorded(request, env) { Reply::Recorded } else { Reply::Rejected };
                self.send_response(stream, Some((tag, reply)), env);
            }
            Upload::Request { tag, request } => {
                let source =
                    stream_id.map_or(Source::Uncredited(MemberId(stream.member.0)), Source::Stream);
                let (submission, byte_count) =
                    (Submission { stream, tag, request, sample: None }, request.byte_count as u64);
                assert!(
                    admission.record_upload(source, byte_count),
                    "an upload exceeds its credit"
                );
                if self.is_recorded(request, env) {
                    self.send_outcome(submission, Reply::Recorded, env);
                } else if let Err(submission) =
                    self.api.admission.push_request(source, byte_count, submission, env.get_now())
                {
                    self.refuse_submission(submission, env);
                }
            }
        }
    }

    fn poll_admission(&mut self, env: &mut Environment) {
        let (api, now) = (&mut self.api, env.get_now());
        let failed = find_failure(&self.core.status).map(|_| api.admission.take_requests());
        let lane = Lane::from_status(&self.core.status, api.unverified_bytes + api.submitted_bytes);
        api.admission.set_input_delay(now - api.readable.front().map_or(now, |&(_, since)| since));
        for peer in api.admission.poll_redirects(&self.core.status, || self.id.validator, now) {
            let task = ClientTask::QueryPeerStatus(self.id, peer);
            let time = now + env.get_peer_delay(self.id.validator, peer);
            env.scheduler.schedule_at(time, Task::Client(0, task));
        }
        let mut output = api.admission.poll_output(lane, now);
        if let Some(submission) = output.admitted.last_mut() {
            submission.sample = output.sample;
        }
        api.poll_at.take_if(|time| *time <= now);
        let deadlines = [api.admission.get_deadline(), api.admission.get_redirect_deadline()];
        if let Some(time) =
            deadlines.into_iter().flatten().min().filter(|&it| api.poll_at.is_none_or(|at| it < at))
        {
            api.poll_at = Some(time);
            self.set_timer(time, Work::Api(ApiWork::Poll), env);
        }
        for submission in output.admitted {
            self.api.unverified_bytes += submission.request.byte_count;
            self.verification.push_submission(submission);
        }
        self.start_verification(env);
        for submission in failed.into_iter().flatten().chain(output.refused) {
            self.refuse_submission(submission, env);
        }
        output.notified_streams.into_iter().for_each(|it| self.send_response(it, None, env));
        if let Some(demand_bytes_s) = output.demand_bytes_s {
            self.push_event(Event::Demand(demand_bytes_s), env);
        }
    }

    fn is_recorded(&self, request: ScheduledRequest, env: &Environment) -> bool {
        env.ledger.find_height(request.index).is_some_and(|height| height <= self.ledger.height)
    }

    pub(super) fn forward_submission(&mut self, submission: Submission, env: &mut Environment) {
        self.api.unverified_bytes -= submission.request.byte_count;
        self.api.submitted_bytes += submission.request.byte_count;
        if self.is_recorded(submission.request, env) {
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

    fn choose_alternatives(&self, env: &mut Environment) -> Vec<ValidatorIndex> {
        choose_alternatives(&self.core.status, self.id.validator, &mut env.scheduler.rng)
    }

    fn refuse_submission(&mut self, submission: Submission, env: &mut Environment) {
        let (cause, alternatives) = match find_failure(&self.core.status) {
            Some(cause) => (cause, self.choose_alternatives(env)),
            None => (RefusalCause::Overloaded, Vec::new()),
        };
        self.send_outcome(
            submission,
            Reply::Refused { cause, retry_after: cause.get_retry_delay(), alternatives },
            env,
        );
    }

    fn send_outcome(
        &mut self,
        Submission { stream, tag, sample, .. }: Submission,
        reply: Reply,
        env: &mut Environment,
    ) {
        if let Some(sample) = sample.filter(|_| reply == Reply::Recorded) {
            self.push_work(
                Thread::Api,
                Duration::ZERO,
                Work::Api(ApiWork::FinishSample(sample)),
                env,
            );
        }
        self.send_response(stream, Some((tag, reply)), env);
    }

    fn send_response(
        &mut self,
        stream: Rc<Stream>,
        outcome: Option<(u64, Reply)>,
        env: &mut Environment,
    ) {
        if stream.is_closed.get() {
            return;
        }
        let mut credit =
            stream.credit_id.get().and_then(|(_, id)| self.api.admission.take_credit(id));
        if let Some(credit) = &mut credit {
            let (status, rng) = (&self.core.status, &mut env.scheduler.rng);
            stream.peer_reporter.borrow_mut().add_hints(credit, status, || self.id.validator, rng);
        }
        let (kind, byte_count) = match outcome {
            Some((_, Reply::Recorded))
                if stream.sent_height.replace(self.ledger.height) == self.ledger.height =>
            {
                ("client certificate", FURTHER_CERTIFICATE_BYTES)
            }
            Some((_, Reply::Recorded)) => {
                ("client certificate", 650 + 66 * self.core.status.peers.len())
            }
            Some(_) => ("client refusal", CONTROL_MESSAGE_BYTES),
            None => ("client credit", CONTROL_MESSAGE_BYTES),
        };
        env.links.count_traffic(kind, 1, byte_count);
        let (source, destination) =
            (Endpoint::Validator(self.id.validator), Endpoint::Client(stream.client));
        let content = Content::ToClient(stream, ServerMessage { credit, outcome });
        let work = Work::Send(vec![Frame { source, destination, byte_count, content }]);
        self.push_work(Thread::Api, costs::API_MESSAGE.compute_time(1, byte_count), work, env);
        if env.settings.shared_machine && !env.settings.separate_generator {
            self.push_work(
                Thread::Generator,
                costs::GENERATE.compute_time(1, 0),
                Work::Api(ApiWork::Poll),
                env,
            );
        }
    }
}
