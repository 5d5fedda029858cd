//! Open-loop clients, each of which drives the SDK's [`Submitter`].

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use kiravale_flow::{
    Action, ClientMessage, PeerReporter, PendingRequest, StatusReport, StreamId, Submitter,
    SubmitterConfig,
};
use kiravale_types::{RequestId, Timestamp, ValidatorIndex};
use rand::RngExt;

use super::api::{ApiWork, ServerMessage, Upload};
use super::links::{ClientId, Content, Endpoint, Frame};
use super::processors::ProcessId;
use super::requests::{ENVELOPE_BYTES, RequestIndex};
use super::validator::Work;
use super::{Environment, Simulation, Task};
use crate::node::WALL_CLOCK_ORIGIN;

/// The SDK's default.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1200);
/// The one-way delays of TCP's and TLS's handshakes.
const HANDSHAKE_DELAY_COUNT: u32 = 4;

pub(super) struct Client {
    id: ClientId,
    home: ValidatorIndex,
    submitter: Submitter<ScheduledRequest>,
    streams: BTreeMap<ValidatorIndex, Rc<Stream>>,
    /// The time of the earliest `ClientTask::Poll`.
    poll_at: Option<Duration>,
}

/// A stream of submissions. Both of its ends share it.
pub(super) struct Stream {
    pub(super) client: ClientId,
    pub(super) member: ValidatorIndex,
    /// Present once that process has given it credit.
    pub(super) credit_id: Cell<Option<(ProcessId, StreamId)>>,
    pub(super) peer_reporter: RefCell<PeerReporter>,
    /// The height of the last head that it carried.
    pub(super) sent_height: Cell<usize>,
    pub(super) validator: ValidatorIndex,
    /// What is queued for a closed stream is discarded.
    pub(super) is_closed: Cell<bool>,
    /// Whether the validator has yet to pay for a handshake. A client keeps only the connections to
    /// its member's validator and its standby between streams.
    pub(super) needs_handshake: Cell<bool>,
    /// What has reached the validator and waits for its API thread.
    pub(super) unread: RefCell<VecDeque<Upload>>,
    connected_at: Duration,
}

#[derive(Clone, Copy)]
pub(super) struct ScheduledRequest {
    pub(super) index: RequestIndex,
    pub(super) byte_count: usize,
}

pub(super) enum ClientTask {
    Arrive(RequestIndex),
    /// Sends the request again, to another validator.
    Duplicate(RequestIndex),
    Poll,
    Reset(Rc<Stream>),
    QueryStatus(ValidatorIndex),
    ReportStatus(ValidatorIndex, Option<StatusReport>),
    /// A validator's query, which concerns no client.
    QueryPeerStatus(ProcessId, ValidatorIndex),
}

impl PendingRequest for ScheduledRequest {
    fn get_byte_count(&self) -> u64 {
        self.byte_count as u64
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

impl Environment {
    pub(super) fn schedule_arrival(&mut self, index: RequestIndex) {
        if let Some(arrival) = self.arrivals.get(index as usize) {
            let time = self.get_now() - self.get_offset() + arrival.offset;
            self.scheduler
                .schedule_at(time, Task::Client(arrival.client, ClientTask::Arrive(index)));
        }
    }

    /// Tells the client of `stream` that its connection has closed.
    pub(super) fn reset_stream(&mut self, stream: Rc<Stream>) {
        let time = self.get_now() + self.get_client_delay(stream.client, stream.validator);
        self.scheduler.schedule_at(time, Task::Client(stream.client, ClientTask::Reset(stream)));
    }

    pub(super) fn get_peer_delay(&self, from: ValidatorIndex, to: ValidatorIndex) -> Duration {
        self.links.get_delay(Endpoint::Validator(from), Endpoint::Validator(to))
            + self.links.added_delays[from.as_usize()]
    }

    fn get_request(&self, index: RequestIndex) -> ScheduledRequest {
        let byte_count = ENVELOPE_BYTES + self.arrivals[index as usize].payload_bytes as usize;
        ScheduledRequest { index, byte_count }
    }

    fn get_client_delay(&self, client: ClientId, validator: ValidatorIndex) -> Duration {
        self.links.get_delay(Endpoint::Client(client), Endpoint::Validator(validator))
    }
}

impl Simulation {
    pub(super) fn run_client_task(&mut self, id: ClientId, task: ClientTask) {
        let (client, env) = (&mut self.clients[id as usize], &mut self.env);
        let now = env.get_now();
        match task {
            ClientTask::Arrive(index) => {
                env.schedule_arrival(index + 1);
                if let Some(delay_ms) = env.arrivals[index as usize].duplicate_delay_ms {
                    let time = now + Duration::from_millis(delay_ms.into());
                    env.scheduler.schedule_at(time, Task::Client(id, ClientTask::Duplicate(index)));
                }
                client.submitter.push_request(env.get_request(index));
            }
            ClientTask::Duplicate(index) => {
                let count = self.processes.len() as u16;
                let other = (client.home.0 + env.scheduler.rng.random_range(1..count)) % count;
                let stream = client.open_stream(ValidatorIndex(other), env);
                send_upload(
                    stream,
                    Upload::Request { tag: 0, request: env.get_request(index) },
                    env,
                );
            }
            ClientTask::Poll => {}
            ClientTask::Reset(stream) if client.is_current(&stream) => {
                client.submitter.handle_failure(stream.validator, now)
            }
            ClientTask::Reset(_) => {}
            ClientTask::QueryStatus(validator) => {
                let process = self.processes[validator.as_usize()].as_ref();
                let stop = process.and_then(|it| it.stop.as_ref());
                let stop_duration = stop.map_or(Duration::ZERO, |it| it.end.saturating_sub(now));
                let (delay, report) = match stop_duration < RESPONSE_TIMEOUT {
                    true => (
                        stop_duration + env.get_client_delay(id, validator),
                        process.map(|it| {
                            it.report_status(2 * env.get_client_delay(id, validator), now)
                        }),
                    ),
                    false => (2 * RESPONSE_TIMEOUT, None),
                };
                let task = ClientTask::ReportStatus(validator, report);
                env.scheduler.schedule_at(now + delay, Task::Client(id, task));
            }
            ClientTask::QueryPeerStatus(caller, peer) => {
                let Some(process) = &self.processes[peer.as_usize()] else { return };
                let delay = env.get_peer_delay(peer, caller.validator);
                let work = ApiWork::ReportPeerStatus(peer, process.report_status(2 * delay, now));
                return env
                    .scheduler
                    .schedule_at(now + delay, Task::Finish(caller, Work::Api(work)));
            }
            ClientTask::ReportStatus(validator, report) => {
                client.submitter.handle_status(validator, report, now)
            }
        }
        client.poll_submitter(env);
    }
}

impl Client {
    pub(super) fn new(id: ClientId, env: &mut Environment) -> Self {
        let validator_count = env.workload.topology.get_validator_count();
        let (home, seed) =
            (ValidatorIndex((id as usize % validator_count) as u16), env.scheduler.rng.random());
        let config =
            SubmitterConfig { home, validator_count, response_timeout: RESPONSE_TIMEOUT, seed };
        Self {
            id,
            home,
            submitter: Submitter::new(config),
            streams: BTreeMap::new(),
            poll_at: None,
        }
    }

    pub(super) fn find_stream(&self, validator: ValidatorIndex) -> Option<Rc<Stream>> {
        self.streams.get(&validator).cloned()
    }

    pub(super) fn receive_message(
        &mut self,
        stream: &Rc<Stream>,
        message: ServerMessage,
        env: &mut Environment,
    ) {
        if !self.is_current(stream) {
            return stream.is_closed.set(true);
        }
        if let Some(credit) = message.credit {
            self.submitter.handle_credit(stream.validator, credit, env.get_now());
        }
        if let Some((tag, reply)) = message.outcome
            && let Some(request) =
                self.submitter.handle_reply(stream.validator, tag, reply, env.get_now())
        {
            env.record_certificate(request.index);
        }
        self.poll_submitter(env);
    }

    fn is_current(&self, stream: &Rc<Stream>) -> bool {
        self.streams.get(&stream.validator).is_some_and(|current| Rc::ptr_eq(current, stream))
    }

    fn poll_submitter(&mut self, env: &mut Environment) {
        let now = env.get_now();
        for action in self.submitter.poll_actions(now, WALL_CLOCK_ORIGIN.saturating_add(now)) {
            match action {
                Action::OpenStream(validator) => {
                    let stream = self.open_stream(validator, env);
                    self.streams.insert(validator, stream.clone());
                    send_upload(stream, Upload::Open, env);
                }
                Action::Send(validator, message) => {
                    let get_request =
                        |tag| *self.submitter.get_request(tag).expect("it is pending");
                    let upload = match message {
                        ClientMessage::Request { tag } => {
                            Upload::Request { tag, request: get_request(tag) }
                        }
                        ClientMessage::Lookup { tag } => {
                            Upload::Lookup { tag, request: get_request(tag) }
                        }
                        ClientMessage::Demand(demand) => Upload::Demand(demand),
                    };
                    send_upload(self.streams[&validator].clone(), upload, env);
                }
                Action::CloseStream(validator) => {
                    let stream = self.streams.remove(&validator).expect("the stream is open");
                    stream.is_closed.set(true);
                    send_upload(stream, Upload::Close, env);
                }
                Action::QueryStatus(validator) => {
                    let time = now + env.get_client_delay(self.id, validator);
                    env.scheduler.schedule_at(
                        time,
                        Task::Client(self.id, ClientTask::QueryStatus(validator)),
                    );
                }
                Action::QueryOutcome { .. } => unreachable!("no request expires"),
            }
        }
        self.poll_at.take_if(|time| *time <= now);
        if let Some(time) = self.submitter.get_deadline(now)
            && self.poll_at.is_none_or(|poll_at| time < poll_at)
        {
            self.poll_at = Some(time);
            env.scheduler.schedule_at(time, Task::Client(self.id, ClientTask::Poll));
        }
    }

    fn open_stream(&self, validator: ValidatorIndex, env: &Environment) -> Rc<Stream> {
        let is_standby = self.submitter.get_standby() == Some(validator);
        let delay_count = if is_standby { 0 } else { HANDSHAKE_DELAY_COUNT };
        Rc::new(Stream {
            client: self.id,
            member: self.home,
            credit_id: Cell::new(None),
            peer_reporter: RefCell::default(),
            sent_height: Cell::new(0),
            validator,
            is_closed: Cell::new(false),
            needs_handshake: Cell::new(validator != self.home && !is_standby),
            unread: RefCell::default(),
            connected_at: env.get_now() + delay_count * env.get_client_delay(self.id, validator),
        })
    }
}

fn send_upload(stream: Rc<Stream>, upload: Upload, env: &mut Environment) {
    let (byte_count, time) = (upload.get_byte_count(), env.get_now().max(stream.connected_at));
    let kind =
        if matches!(upload, Upload::Request { .. }) { "client request" } else { "client control" };
    env.links.count_traffic(kind, 1, byte_count);
    let (source, destination) =
        (Endpoint::Client(stream.client), Endpoint::Validator(stream.validator));
    let frame =
        Frame { source, destination, byte_count, content: Content::FromClient(stream, upload) };
    env.links.propagate_frame(frame, time, &mut env.scheduler);
}
