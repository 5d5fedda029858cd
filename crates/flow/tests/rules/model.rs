//! Real submitters and admission, over lanes with a fixed rate and commit delay.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use kiravale_flow::{
    Action, Admission, ClientMessage, Credit, DEFAULT_LATENCY, Lane, LatencySample, PeerReporter,
    PendingRequest, Reply, RunningClock, Source, StatusReport, StreamId, Submitter,
    SubmitterConfig,
};
use kiravale_types::MemberId;
use kiravale_types::status::{PeerStatus, Status};
use kiravale_types::{Height, RequestId, Timestamp, TokenBucket, ValidatorIndex};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

const STEP: Duration = Duration::from_millis(10);
const COMMIT_DELAY: Duration = Duration::from_millis(300);

pub struct Model {
    pub now: Duration,
    pub one_way_delay: Duration,
    pub validators: Vec<Validator>,
    pub requests: Vec<RequestState>,
    /// While set, no lane sends or commits.
    pub is_stalled: bool,
    /// While set, every validator reports an overload.
    pub is_overloaded: bool,
    /// What admission is told about the rate of a lane.
    pub granted_rate_bytes_s: u64,
    /// Without those to a client's standby.
    pub status_query_count: usize,
    pub standby_query_count: usize,
    /// How often a client has sent a new request to another validator than the previous one.
    pub move_count: usize,
    /// If set, credits hold hints and redirects, in which validators with close indexes are near each other.
    pub reported_unavailable: Option<Range<u16>>,
    /// If set, clients run only once in this time, and read only what had arrived the time before.
    pub client_period: Option<Duration>,
    height: Height,
    rng: Xoshiro256PlusPlus,
    /// If set, all streams share a link of this rate evenly.
    pub uplink_bytes_s: Option<u64>,
    /// For each stream, the messages that wait for that link.
    send_buffers: Vec<(StreamId, VecDeque<BufferedMessage>)>,
    clients: Vec<Client>,
    /// Each with its arrival time and client index.
    messages: VecDeque<(Duration, usize, ValidatorIndex, Message)>,
}

pub struct Validator {
    pub behavior: Behavior,
    /// From a request's admission to its certificate.
    pub commit_delay: Duration,
    /// If set, it redirects to exactly these validators, and reports room and no latency.
    pub false_targets: Option<Vec<ValidatorIndex>>,
    pub upload_count: usize,
    pub max_queued_bytes: u64,
    pub admission: Admission<Upload, usize>,
    pub lane: TokenBucket,
    uncommitted: VecDeque<(Duration, Upload, Option<LatencySample>)>,
    /// It answers them if they commit through another validator.
    unqueued: Vec<Upload>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Behavior {
    Honest,
    /// Its lane still commits what it has sent.
    Silent,
    /// The next two also claim an overload.
    DropRequests,
    WithholdCredit,
}

pub struct RequestState {
    pub client: usize,
    pub submitted_at: Duration,
    pub first_sent_at: Option<Duration>,
    pub first_recipient: Option<ValidatorIndex>,
    pub latency: Option<Duration>,
    is_committed: bool,
}

struct Client {
    member: ValidatorIndex,
    submitter: Submitter<Request>,
    streams: BTreeMap<ValidatorIndex, StreamId>,
    peer_reporters: BTreeMap<ValidatorIndex, PeerReporter>,
    poll_at: Option<Duration>,
    clock: RunningClock,
    last_recipient: ValidatorIndex,
    /// Each with its arrival time.
    unread: VecDeque<(Duration, ValidatorIndex, Message)>,
}

#[derive(Clone, Copy)]
pub struct Request {
    pub index: usize,
    pub byte_count: u64,
}

#[derive(Clone, Copy)]
pub struct Upload {
    client: usize,
    stream: StreamId,
    tag: u64,
    request: Request,
}

struct BufferedMessage {
    unsent_bytes: u64,
    client: usize,
    validator: ValidatorIndex,
    message: Message,
}

enum Message {
    Client(StreamId, ClientMessage, Option<Upload>),
    Validator(StreamId, Option<Credit>, Option<(u64, Reply)>),
    StatusQuery,
    Status(Option<StatusReport>),
    /// Its client index is that of the validator that has asked.
    PeerStatus(StatusReport),
}

impl PendingRequest for Request {
    fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    fn get_request_id(&self) -> RequestId {
        RequestId((self.index as u128).to_le_bytes())
    }

    fn get_predecessor(&self) -> Option<RequestId> {
        None
    }

    fn get_expires_at(&self) -> Timestamp {
        Timestamp(u64::MAX)
    }
}

pub fn create_submitter(home: u16, validator_count: usize, seed: u64) -> Submitter<Request> {
    let (home, response_timeout) = (ValidatorIndex(home), Duration::from_millis(1200));
    Submitter::new(SubmitterConfig { home, validator_count, response_timeout, seed })
}

pub fn build_report(is_ready: bool) -> StatusReport {
    StatusReport {
        is_ready,
        is_overloaded: false,
        latency: DEFAULT_LATENCY,
        round_trip: Duration::ZERO,
    }
}

impl Model {
    /// There is one client for each element of `homes`, which is also its member.
    pub fn new(
        validator_count: usize,
        lane_rate_bytes_s: u64,
        homes: impl IntoIterator<Item = u16>,
    ) -> Self {
        let validators = (0..validator_count).map(|index| Validator {
            behavior: Behavior::Honest,
            commit_delay: COMMIT_DELAY,
            false_targets: None,
            upload_count: 0,
            max_queued_bytes: 0,
            admission: Admission::new(MemberId(index as u16), validator_count),
            lane: TokenBucket::new(lane_rate_bytes_s, 2 * STEP),
            uncommitted: VecDeque::new(),
            unqueued: Vec::new(),
        });
        let clients = (0..).zip(homes).map(|(seed, home)| Client {
            member: ValidatorIndex(home),
            submitter: create_submitter(home, validator_count, seed),
            streams: BTreeMap::new(),
            peer_reporters: BTreeMap::new(),
            poll_at: None,
            clock: RunningClock::default(),
            last_recipient: ValidatorIndex(home),
            unread: VecDeque::new(),
        });
        Self {
            now: Duration::ZERO,
            one_way_delay: STEP,
            validators: validators.collect(),
            requests: Vec::new(),
            is_stalled: false,
            is_overloaded: false,
            granted_rate_bytes_s: lane_rate_bytes_s,
            status_query_count: 0,
            standby_query_count: 0,
            move_count: 0,
            reported_unavailable: None,
            client_period: None,
            height: Height(0),
            rng: Xoshiro256PlusPlus::seed_from_u64(0),
            uplink_bytes_s: None,
            send_buffers: Vec::new(),
            clients: clients.collect(),
            messages: VecDeque::new(),
        }
    }

    pub fn submit_request(&mut self, client: usize, byte_count: u64) {
        self.clients[client]
            .submitter
            .push_request(Request { index: self.requests.len(), byte_count });
        self.clients[client].poll_at = Some(self.now);
        self.requests.push(RequestState {
            client,
            submitted_at: self.now,
            first_sent_at: None,
            first_recipient: None,
            latency: None,
            is_committed: false,
        });
    }

    /// Submits `rate` requests per second through all clients in turn.
    pub fn run_load(&mut self, duration_ms: u64, rate: u64, byte_count: u64) {
        let first_count = self.requests.len() as u64;
        for elapsed_ms in (0..duration_ms).step_by(STEP.as_millis() as usize) {
            while (self.requests.len() as u64) < first_count + rate * elapsed_ms / 1000 {
                self.submit_request(self.requests.len() % self.clients.len(), byte_count);
            }
            self.run_step();
        }
    }

    /// Runs until every request is certified, and returns the highest latency in milliseconds.
    pub fn drain_requests(&mut self) -> u128 {
        while self.requests.iter().rev().any(|request| request.latency.is_none()) {
            assert!(self.now < Duration::from_secs(120), "requests are not certified");
            self.run_step();
        }
        self.requests.iter().filter_map(|request| request.latency).max().unwrap().as_millis()
    }

    pub fn get_upload_count(&self) -> usize {
        self.validators.iter().map(|validator| validator.upload_count).sum()
    }

    pub fn get_stream_count(&self) -> usize {
        self.clients.iter().map(|client| client.streams.len()).sum()
    }

    fn run_step(&mut self) {
        while let Some((_, client, validator, message)) =
            self.messages.pop_front_if(|it| it.0 <= self.now)
        {
            self.deliver_message(client, validator, message);
        }
        (0..self.clients.len()).for_each(|client| self.poll_client(client));
        (0..self.validators.len() as u16).for_each(|it| self.poll_validator(ValidatorIndex(it)));
        self.drain_send_buffers();
        self.now += STEP;
    }

    fn drain_send_buffers(&mut self) {
        let mut buffers = std::mem::take(&mut self.send_buffers);
        let step_bytes = self.uplink_bytes_s.unwrap_or(0) * STEP.as_millis() as u64 / 1000;
        let share_bytes = step_bytes / buffers.len().max(1) as u64;
        for (_, buffer) in &mut buffers {
            let mut free_bytes = share_bytes;
            while let Some(sent) = buffer.pop_front_if(|it| it.unsent_bytes <= free_bytes) {
                free_bytes -= sent.unsent_bytes;
                self.send_message(sent.client, sent.validator, sent.message);
            }
            buffer.front_mut().into_iter().for_each(|it| it.unsent_bytes -= free_bytes);
        }
        buffers.retain(|(_, buffer)| !buffer.is_empty());
        self.send_buffers = buffers;
    }

    fn send_message(&mut self, client: usize, validator: ValidatorIndex, message: Message) {
        self.messages.push_back((self.now + self.one_way_delay, client, validator, message));
    }

    fn deliver_message(&mut self, client_index: usize, index: ValidatorIndex, message: Message) {
        let (validator, now) = (&mut self.validators[index.as_usize()], self.now);
        match message {
            Message::Client(stream, ClientMessage::Demand(demand), _) => {
                validator.admission.handle_demand(stream, demand)
            }
            Message::Client(stream, ClientMessage::Lookup { tag }, upload) => {
                let is_committed = self.requests[upload.unwrap().request.index].is_committed;
                let reply = if is_committed { Reply::Recorded } else { Reply::Rejected };
                self.send_response(client_index, index, stream, Some((tag, reply)));
            }
            Message::Client(stream, ClientMessage::Request { .. }, upload) => {
                let (source, upload) = (Source::Stream(stream), upload.unwrap());
                let is_covered =
                    validator.admission.record_upload(source, upload.request.byte_count);
                assert!(
                    is_covered || self.clients[client_index].streams.get(&index) != Some(&stream)
                );
                validator.upload_count += 1;
                match validator.behavior {
                    Behavior::Honest if !self.requests[upload.request.index].is_committed => {
                        assert!(
                            validator
                                .admission
                                .push_request(source, upload.request.byte_count, upload, now)
                                .is_ok()
                        )
                    }
                    _ => validator.unqueued.push(upload),
                }
            }
            Message::StatusQuery => {
                let report = self.report_status(index);
                self.send_message(client_index, index, Message::Status(report));
            }
            Message::PeerStatus(report) => {
                self.validators[client_index].admission.handle_peer_status(index, report);
            }
            message => self.clients[client_index].unread.push_back((now, index, message)),
        }
    }

    fn report_status(&self, index: ValidatorIndex) -> Option<StatusReport> {
        let validator = &self.validators[index.as_usize()];
        let status = Status {
            is_overloaded: self.is_overloaded,
            free_window_bytes: usize::from(!self.is_stalled),
            ..Status::default()
        };
        let is_overloaded = validator.behavior != Behavior::Honest
            || validator.admission.is_overloaded(&status, self.now);
        let (is_overloaded, latency) = match validator.false_targets {
            Some(_) => (false, Duration::ZERO),
            None => (is_overloaded, validator.admission.get_latency(self.now)),
        };
        let round_trip = 2 * self.one_way_delay;
        (validator.behavior != Behavior::Silent).then_some(StatusReport {
            is_ready: true,
            is_overloaded,
            latency,
            round_trip,
        })
    }

    /// Returns the status of a validator's core. It has no peers without `reported_unavailable`.
    fn build_status(&self, index: ValidatorIndex) -> Status {
        let build_peers = |unavailable: &Range<u16>| {
            Vec::from_iter((0..self.validators.len() as u16).map(|peer| PeerStatus {
                is_alive: !unavailable.contains(&peer),
                round_trip: Some(STEP * peer.abs_diff(index.0).into()),
                ..PeerStatus::default()
            }))
        };
        Status {
            height: self.height,
            lane_rate_bytes_s: self.validators[index.as_usize()].lane.get_rate(),
            peers: self.reported_unavailable.as_ref().map(build_peers).unwrap_or_default(),
            ..Status::default()
        }
    }

    fn read_message(&mut self, client_index: usize, index: ValidatorIndex, message: Message) {
        let client = &mut self.clients[client_index];
        let now = client.clock.read_time(self.now);
        match message {
            Message::Validator(stream, credit, reply)
                if client.streams.get(&index) == Some(&stream) =>
            {
                credit.into_iter().for_each(|it| client.submitter.handle_credit(index, it, now));
                if let Some(request) =
                    reply.and_then(|(tag, it)| client.submitter.handle_reply(index, tag, it, now))
                {
                    let state = &mut self.requests[request.index];
                    state.latency = Some(self.now - state.submitted_at);
                }
            }
            Message::Status(report) => client.submitter.handle_status(index, report, now),
            _ => return,
        }
        client.poll_at = Some(self.now);
    }

    fn poll_client(&mut self, index: usize) {
        let period = self.client_period.unwrap_or_default();
        if !(self.now + STEP * index as u32)
            .as_millis()
            .is_multiple_of(period.max(STEP).as_millis())
        {
            return;
        }
        while let Some((_, validator, message)) =
            self.clients[index].unread.pop_front_if(|it| it.0 + period <= self.now)
        {
            self.read_message(index, validator, message);
        }
        let client = &mut self.clients[index];
        if client.poll_at.is_none_or(|time| self.now < time) {
            return;
        }
        let now = client.clock.read_time(self.now);
        let actions = client.submitter.poll_actions(now, Timestamp(0));
        let deadline = client.submitter.get_deadline(now);
        assert!(deadline.is_none_or(|time| time > now), "the deadline has passed");
        deadline.into_iter().for_each(|time| _ = client.clock.schedule_wake(time));
        client.poll_at = client.clock.get_wake_time();
        actions.into_iter().for_each(|action| self.perform_action(index, action));
    }

    fn perform_action(&mut self, index: usize, action: Action) {
        let client = &mut self.clients[index];
        match action {
            Action::OpenStream(validator) => {
                let admission = &mut self.validators[validator.as_usize()].admission;
                let stream = admission.open_stream(MemberId(client.member.0), index);
                client.peer_reporters.remove(&validator);
                assert_eq!(client.streams.insert(validator, stream), None);
            }
            Action::CloseStream(validator) => {
                let stream = client.streams.remove(&validator).unwrap();
                self.validators[validator.as_usize()].admission.close_stream(stream);
                self.send_buffers.retain(|(id, _)| *id != stream);
            }
            Action::Send(validator, message) => {
                let stream = client.streams[&validator];
                let upload = match message {
                    ClientMessage::Request { tag } | ClientMessage::Lookup { tag } => {
                        let request = *client.submitter.get_request(tag).unwrap();
                        let state = &mut self.requests[request.index];
                        if state.first_sent_at.is_none() {
                            (state.first_sent_at, state.first_recipient) =
                                (Some(self.now), Some(validator));
                            let previous = std::mem::replace(&mut client.last_recipient, validator);
                            self.move_count += usize::from(previous != validator);
                        }
                        Some(Upload { client: index, stream, tag, request })
                    }
                    ClientMessage::Demand(_) => None,
                };
                let is_upload = matches!(message, ClientMessage::Request { .. });
                let unsent_bytes =
                    upload.filter(|_| is_upload).map_or(0, |it| it.request.byte_count);
                let message = Message::Client(stream, message, upload);
                if self.uplink_bytes_s.is_none() {
                    return self.send_message(index, validator, message);
                }
                let message = BufferedMessage { unsent_bytes, client: index, validator, message };
                match self.send_buffers.iter_mut().find(|(id, _)| *id == stream) {
                    Some((_, buffer)) => buffer.push_back(message),
                    None => self.send_buffers.push((stream, [message].into())),
                }
            }
            Action::QueryStatus(validator) => {
                let is_standby = client.submitter.get_standby() == Some(validator);
                self.status_query_count += usize::from(!is_standby);
                self.standby_query_count += usize::from(is_standby);
                self.send_message(index, validator, Message::StatusQuery);
            }
            Action::QueryOutcome { .. } => panic!("no request expires"),
        }
    }

    fn poll_validator(&mut self, index: ValidatorIndex) {
        let status = self.build_status(index);
        let admission = &mut self.validators[index.as_usize()].admission;
        for peer in admission.poll_redirects(&status, || index, self.now) {
            if let Some(report) = self.report_status(peer) {
                self.send_message(index.as_usize(), peer, Message::PeerStatus(report));
            }
        }
        let (validator, now) = (&mut self.validators[index.as_usize()], self.now);
        let free_bytes = if self.is_stalled { 0 } else { validator.lane.get_balance(now) as u64 };
        let lane =
            Lane { rate_bytes_s: self.granted_rate_bytes_s, free_bytes, is_full: self.is_stalled };
        let mut output = validator.admission.poll_output(lane, now);
        assert!(output.refused.is_empty());
        let queued_bytes = validator.admission.get_statistics(now).queued_bytes;
        validator.max_queued_bytes = validator.max_queued_bytes.max(queued_bytes);
        let admitted_count = output.admitted.len();
        for (number, upload) in (1..).zip(output.admitted) {
            validator.lane.take_tokens(upload.request.byte_count as usize, now);
            let sample = output.sample.take_if(|_| number == admitted_count);
            validator.uncommitted.push_back((now + validator.commit_delay, upload, sample));
        }
        let mut committed: Vec<_> = validator
            .unqueued
            .extract_if(.., |it| self.requests[it.request.index].is_committed)
            .collect();
        while let Some((_, upload, sample)) =
            validator.uncommitted.pop_front_if(|it| it.0 <= now && !self.is_stalled)
        {
            sample.into_iter().for_each(|it| validator.admission.finish_sample(it, now));
            self.height.0 += 1;
            committed.push(upload);
        }
        for Upload { client, stream, tag, request } in committed {
            self.requests[request.index].is_committed = true;
            self.send_response(client, index, stream, Some((tag, Reply::Recorded)));
        }
        for client in output.notified_streams {
            if let Some(&stream) = self.clients[client].streams.get(&index) {
                self.send_response(client, index, stream, None);
            }
        }
    }

    fn send_response(
        &mut self,
        client: usize,
        index: ValidatorIndex,
        stream: StreamId,
        reply: Option<(u64, Reply)>,
    ) {
        let validator = &mut self.validators[index.as_usize()];
        let mut credit = validator.admission.take_credit(stream);
        if validator.behavior == Behavior::WithholdCredit {
            credit = credit.map(|it| Credit { limit_bytes: 0, is_congested: true, ..it });
        }
        if validator.behavior == Behavior::Silent {
            return;
        }
        if let (Some(credit), Some(targets)) = (&mut credit, &validator.false_targets) {
            credit.redirect_targets = targets.clone();
        }
        if let (Some(credit), Some(_)) = (&mut credit, &self.reported_unavailable) {
            let status = self.build_status(index);
            let reporter = self.clients[client].peer_reporters.entry(index).or_default();
            reporter.add_hints(credit, &status, || index, &mut self.rng);
        }
        self.send_message(client, index, Message::Validator(stream, credit, reply));
    }
}
