//! Each validator's uplink and downlink, and the delays between them.
//!
//! A frame passes its sender's uplink, the delay, and its receiver's downlink. On an uplink, control
//! frames precede all others, and weights stand for the scheduler's other priorities and minimum
//! shares. Connections share a downlink equally, and control frames wait only for the router's
//! buffer. Clients are at their member's site, and their own links have no limit.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::{LinkRates, Message, Route};
use kiravale_types::{Batch, ValidatorIndex};
use kiravale_workload::Workload;

use super::api::{ServerMessage, Upload};
use super::clients::Stream;
use super::resource::SharedResource;
use super::validator::{Query, Response};
use super::{LoadScheduler, Task};

/// The queue of the router before a downlink.
pub(super) const MAX_BUFFER_DELAY: Duration = Duration::from_millis(100);
/// What streams keep in the queue of an emulated downlink: 4 ms each, for about ten of them.
const EMULATED_STREAM_BACKLOG: Duration = Duration::from_millis(40);
/// The pace of the uplink's scheduler, as a fraction of the link's speed.
const UPLINK_UTILIZATION: f64 = 0.95;
/// A validator has measured its link once that has had this backlog for [`MEASUREMENT_DURATION`].
const MEASURABLE_BACKLOG: Duration = Duration::from_millis(20);
/// An intercontinental round trip, and the two intervals that `LinkMeter` needs.
const MEASUREMENT_DURATION: Duration = Duration::from_millis(500);
const PACKET_PAYLOAD_BYTES: usize = 1280;
const PACKET_HEADER_BYTES: usize = 84;
/// On a lossy link, a frame between validators gets one parity packet per this many.
const PACKETS_PER_PARITY: usize = 16;

/// The index of a client.
pub(super) type ClientId = u32;

/// One end of a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Endpoint {
    Validator(ValidatorIndex),
    Client(ClientId),
}

pub(super) struct Frame {
    pub(super) source: Endpoint,
    pub(super) destination: Endpoint,
    /// Without headers and parity.
    pub(super) byte_count: usize,
    pub(super) content: Content,
}

pub(super) enum Content {
    /// The control messages of one round of the core.
    /// With the validator set of their sender.
    Messages(Vec<Rc<Message>>, u64),
    /// With the time when it is due to be sent.
    Batch(Rc<(Batch, Route)>, u64, Duration),
    /// With the id of the request.
    DownloadRequest(u64, Query),
    DownloadResponse(u64, Response),
    /// Asks for the frames that a full socket has dropped.
    ResendRequest(Resend),
    /// Those frames, over TCP.
    Resent(Resend),
    FromClient(Rc<Stream>, Upload),
    ToClient(Rc<Stream>, ServerMessage),
}

/// Frames of one channel.
#[derive(Clone, Copy)]
pub(super) struct Resend {
    pub(super) is_control: bool,
    pub(super) frame_count: usize,
    pub(super) byte_count: usize,
}

/// Names one direction of one validator's link.
#[derive(Clone, Copy)]
pub(super) struct LinkId {
    pub(super) validator: ValidatorIndex,
    pub(super) is_uplink: bool,
}

pub(super) struct Links {
    /// By validator: the downlink, then the uplink. Each has three queues per peer, for batches,
    /// fetched batches and catch-up, but an uplink has all batches in its first. Then an uplink has one for
    /// replies, and a downlink one per client.
    links: Vec<[SharedResource<Frame>; 2]>,
    /// The transmission time of the queued batches, indexed as `links`.
    batch_backlogs: Vec<[Duration; 2]>,
    /// Whether the links are those of `kiravale bench` on one machine.
    is_emulated: bool,
    /// By validator.
    meters: Vec<LinkMeterModel>,
    /// The transmission time of a byte. It is 0 on unlimited links.
    byte_time_ns: f64,
    /// One way, by the members of the source and of the destination.
    delays: Vec<Vec<Duration>>,
    /// By validator: added to the delay of what it sends.
    pub(super) added_delays: Vec<Duration>,
    max_jitter: Duration,
    has_parity: bool,
    /// The last arrival, by source and destination. Jitter reorders no frames.
    arrival_times: Vec<Vec<Duration>>,
    /// The messages and their bytes so far, by kind.
    pub(super) traffic: BTreeMap<&'static str, [u64; 2]>,
    /// The bytes so far with headers and parity, indexed as `links`.
    pub(super) wire_bytes: Vec<[u64; 2]>,
    /// By validator: the same for the control frames that it has sent, and their packets.
    pub(super) control_traffic: Vec<[u64; 2]>,
}

#[derive(Default, Clone)]
struct LinkMeterModel {
    /// The last time at which the link had no measurable backlog.
    unloaded_at: Duration,
    is_measured: bool,
    /// The time and the wire bytes of each reply of the last [`MEASUREMENT_DURATION`].
    replies: VecDeque<(Duration, usize)>,
    reply_bytes: usize,
}

impl Frame {
    pub(super) fn is_control(&self) -> bool {
        matches!(self.content, Content::Messages(..))
    }

    /// Returns whether it travels over TCP, with the priority of control messages.
    pub(super) fn is_control_record(&self) -> bool {
        matches!(
            self.content,
            Content::ResendRequest(_) | Content::Resent(Resend { is_control: true, .. })
        )
    }

    pub(super) fn is_datagram(&self) -> bool {
        matches!(self.content, Content::Messages(..) | Content::Batch(..))
    }

    fn is_cancelled(&self) -> bool {
        match &self.content {
            Content::FromClient(stream, _) | Content::ToClient(stream, _) => stream.is_closed.get(),
            _ => false,
        }
    }
}

impl Links {
    pub(super) fn new(workload: &Workload, is_emulated: bool) -> Self {
        let topology = &workload.topology;
        let validators = topology.iter_validators();
        let list_delays =
            |from| validators.clone().map(|to| topology.get_round_trip(from, to) / 2).collect();
        let count = topology.get_validator_count();
        // An urgent class leaves the batches of all peers a third of the link.
        let urgent_weight = 2 * count as u64;
        let mut uplink_weights = [1, urgent_weight, count.div_ceil(8) as u64].repeat(count);
        uplink_weights[0] = count as u64;
        uplink_weights.push(urgent_weight);
        Self {
            links: (0..count)
                .map(|_| {
                    [Vec::new(), uplink_weights.clone()].map(|it| SharedResource::new(1.0, it))
                })
                .collect(),
            batch_backlogs: vec![[Duration::ZERO; 2]; count],
            is_emulated,
            meters: vec![LinkMeterModel::default(); count],
            byte_time_ns: workload.get_link_mbit_s().map_or(0.0, |mbit_s| 8e3 / mbit_s),
            delays: validators.clone().map(list_delays).collect(),
            added_delays: vec![Duration::ZERO; count],
            max_jitter: topology.jitter_ms.as_milliseconds() / 2,
            has_parity: topology.loss_percent.0 > 0.0,
            arrival_times: vec![vec![Duration::ZERO; count]; count],
            traffic: BTreeMap::new(),
            control_traffic: vec![[0; 2]; count],
            wire_bytes: vec![[0; 2]; count],
        }
    }

    /// Returns the one-way delay without jitter and faults.
    pub(super) fn get_delay(&self, source: Endpoint, destination: Endpoint) -> Duration {
        self.delays[self.get_member(source)][self.get_member(destination)]
    }

    /// Returns how long `link` needs to transmit what is queued for it.
    pub(super) fn get_backlog(&mut self, link: LinkId, now: Duration) -> Duration {
        self.get_link(link).get_backlog(now)
    }

    /// Returns the part of the backlog of the uplink of `validator` that consists of batches.
    pub(super) fn get_batch_backlog(
        &mut self,
        validator: ValidatorIndex,
        now: Duration,
    ) -> Duration {
        self.get_backlog(LinkId { validator, is_uplink: true }, now)
            .min(self.batch_backlogs[validator.as_usize()][1])
    }

    /// Returns the queue that a datagram finds before the downlink `id`, without a limit.
    pub(super) fn get_datagram_queue(&mut self, id: LinkId, now: Duration) -> Duration {
        let backlog = self.get_backlog(id, now);
        let batch_backlog = self.batch_backlogs[id.validator.as_usize()][0];
        if self.is_emulated {
            backlog.min(batch_backlog + EMULATED_STREAM_BACKLOG)
        } else {
            backlog
        }
    }

    /// Returns `configured_rate` until the link of `validator` has been overloaded, and then its real rate.
    pub(super) fn estimate_rates(
        &mut self,
        validator: ValidatorIndex,
        configured_rate: u64,
        now: Duration,
    ) -> LinkRates {
        let backlogs =
            [false, true].map(|is_uplink| self.get_backlog(LinkId { validator, is_uplink }, now));
        let meter = &mut self.meters[validator.as_usize()];
        if backlogs.iter().all(|&backlog| backlog < MEASURABLE_BACKLOG) {
            meter.unloaded_at = now;
        }
        meter.is_measured |= now >= meter.unloaded_at + MEASUREMENT_DURATION;
        while let Some((_, byte_count)) =
            meter.replies.pop_front_if(|(sent_at, _)| *sent_at + MEASUREMENT_DURATION <= now)
        {
            meter.reply_bytes -= byte_count;
        }
        let rate = match meter.is_measured {
            true => configured_rate.min((1e9 / self.byte_time_ns) as u64),
            false => configured_rate,
        };
        let replies = (meter.reply_bytes as f64 / MEASUREMENT_DURATION.as_secs_f64()) as u64;
        LinkRates { uplink: rate, downlink: rate, replies }
    }

    pub(super) fn count_traffic(&mut self, kind: &'static str, count: usize, byte_count: usize) {
        let [total_count, total_bytes] = self.traffic.entry(kind).or_default();
        *total_count += count as u64;
        *total_bytes += (count * byte_count) as u64;
    }

    pub(super) fn enter_link(&mut self, id: LinkId, frame: Frame, scheduler: &mut LoadScheduler) {
        let now = scheduler.get_now();
        let (cost, validator_count) = (self.compute_cost(id, &frame), self.links.len());
        if matches!(frame.content, Content::Batch(..)) {
            self.batch_backlogs[id.validator.as_usize()][usize::from(id.is_uplink)] += cost;
        }
        if cost.is_zero() {
            return self.leave_link(id, frame, now, scheduler);
        }
        if frame.is_control() || frame.is_control_record() {
            let buffer_delay = if id.is_uplink { Duration::ZERO } else { MAX_BUFFER_DELAY };
            let buffered_until = now + self.get_datagram_queue(id, now).min(buffer_delay);
            let time = self.get_link(id).preempt_queues(cost, now).max(buffered_until);
            return self.leave_link(id, frame, time, scheduler);
        }
        let queue_index = match if id.is_uplink { frame.destination } else { frame.source } {
            Endpoint::Validator(peer) => match frame.content {
                Content::Batch(ref batch, ..) if batch.1 == Route::Answer => {
                    3 * peer.as_usize() + 1
                }
                Content::Resent(_) => 3 * peer.as_usize() + 1,
                Content::Batch(..) if id.is_uplink => 0,
                Content::Batch(..) => 3 * peer.as_usize(),
                _ => 3 * peer.as_usize() + 2,
            },
            Endpoint::Client(_) if id.is_uplink => 3 * validator_count,
            Endpoint::Client(client) => 3 * validator_count + client as usize,
        };
        let get_rank = |frame: &Frame| match frame.content {
            Content::Batch(.., due_at) if id.is_uplink => due_at,
            _ => Duration::ZERO,
        };
        self.get_link(id).insert_item(queue_index, (cost, frame), get_rank, now);
        self.schedule_wake_up(id, scheduler);
    }

    /// Stops or resumes the scheduler of the uplink of `validator`.
    pub(super) fn set_suspended(
        &mut self,
        validator: ValidatorIndex,
        is_suspended: bool,
        scheduler: &mut LoadScheduler,
    ) {
        let (id, queues) = (LinkId { validator, is_uplink: true }, 0..3 * self.links.len() + 1);
        self.get_link(id).set_suspended(queues, is_suspended, scheduler.get_now());
        self.schedule_wake_up(id, scheduler);
    }

    /// Counts the packets of `frame`. The parity of a small frame shares a datagram with a later one.
    pub(super) fn count_packets(&self, frame: &Frame) -> usize {
        let packet_count = frame.byte_count.div_ceil(PACKET_PAYLOAD_BYTES).max(1);
        let has_parity = self.has_parity && frame.is_datagram() && packet_count > 3;
        packet_count + usize::from(has_parity) * packet_count.div_ceil(PACKETS_PER_PARITY)
    }

    pub(super) fn poll_link(&mut self, id: LinkId, scheduler: &mut LoadScheduler) {
        let now = scheduler.get_now();
        while let Some(frame) = self.get_link(id).pop_finished(now, Frame::is_cancelled) {
            if matches!(frame.content, Content::Batch(..)) {
                let cost = self.compute_cost(id, &frame);
                self.batch_backlogs[id.validator.as_usize()][usize::from(id.is_uplink)] -= cost;
            }
            self.leave_link(id, frame, now, scheduler);
        }
        self.schedule_wake_up(id, scheduler);
    }

    fn leave_link(
        &mut self,
        id: LinkId,
        frame: Frame,
        time: Duration,
        scheduler: &mut LoadScheduler,
    ) {
        let wire_bytes = self.compute_wire_bytes(&frame);
        self.wire_bytes[id.validator.as_usize()][usize::from(id.is_uplink)] += wire_bytes as u64;
        if id.is_uplink {
            if frame.is_control() {
                let packet_count = self.count_packets(&frame);
                let [total_bytes, total_count] = &mut self.control_traffic[id.validator.as_usize()];
                *total_bytes += wire_bytes as u64;
                *total_count += packet_count as u64;
            }
            if matches!(frame.destination, Endpoint::Client(_)) {
                let meter = &mut self.meters[id.validator.as_usize()];
                meter.replies.push_back((time, wire_bytes));
                meter.reply_bytes += wire_bytes;
            }
            self.propagate_frame(frame, time, scheduler);
        } else {
            scheduler.schedule_at(time, Task::Deliver(frame));
        }
    }

    /// Sends `frame` past any uplink.
    pub(super) fn propagate_frame(
        &mut self,
        frame: Frame,
        sent_at: Duration,
        scheduler: &mut LoadScheduler,
    ) {
        let mut time = sent_at + self.get_delay(frame.source, frame.destination);
        if let Endpoint::Validator(source) = frame.source {
            time += self.added_delays[source.as_usize()];
            if let Endpoint::Validator(destination) = frame.destination {
                let last = &mut self.arrival_times[source.as_usize()][destination.as_usize()];
                *last = (time + scheduler.draw_duration(self.max_jitter)).max(*last);
                time = *last;
            }
        }
        let Endpoint::Validator(validator) = frame.destination else {
            return scheduler.schedule_at(time, Task::Deliver(frame));
        };
        let downlink = LinkId { validator, is_uplink: false };
        if self.byte_time_ns == 0.0 {
            self.leave_link(downlink, frame, time, scheduler);
        } else {
            scheduler.schedule_at(time, Task::EnterLink(downlink, frame));
        }
    }

    fn compute_cost(&self, id: LinkId, frame: &Frame) -> Duration {
        let utilization = if id.is_uplink { UPLINK_UTILIZATION } else { 1.0 };
        Duration::from_nanos(
            (self.compute_wire_bytes(frame) as f64 * self.byte_time_ns / utilization) as u64,
        )
    }

    fn compute_wire_bytes(&self, frame: &Frame) -> usize {
        let packet_count = frame.byte_count.div_ceil(PACKET_PAYLOAD_BYTES).max(1);
        let byte_count = frame.byte_count + packet_count * PACKET_HEADER_BYTES;
        let parity_count = usize::from(self.has_parity && frame.is_datagram())
            * packet_count.div_ceil(PACKETS_PER_PARITY);
        byte_count + byte_count * parity_count / packet_count
    }

    fn schedule_wake_up(&mut self, id: LinkId, scheduler: &mut LoadScheduler) {
        if let Some(time) = self.get_link(id).take_wake_time() {
            scheduler.schedule_at(time, Task::PollLink(id));
        }
    }

    fn get_link(&mut self, id: LinkId) -> &mut SharedResource<Frame> {
        &mut self.links[id.validator.as_usize()][usize::from(id.is_uplink)]
    }

    fn get_member(&self, endpoint: Endpoint) -> usize {
        match endpoint {
            Endpoint::Validator(validator) => validator.as_usize(),
            Endpoint::Client(client) => client as usize % self.links.len(),
        }
    }
}
