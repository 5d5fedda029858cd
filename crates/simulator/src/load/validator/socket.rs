//! The UDP socket's receive buffer, and the sessions' recovery after it overflows (`docs/links.md`).
//!
//! The receiver requests a lost frame once it has read what the socket held, and the sender resends it
//! over TCP. Later control frames of that peer wait for it, and later batches pass it.

use std::collections::VecDeque;
use std::time::Duration;

use kiravale_consensus::Event;
use kiravale_types::ValidatorIndex;

use super::{Process, Work};
use crate::load::links::{Content, Frame, Resend};
use crate::load::processors::Thread;
use crate::load::{Environment, costs};

/// The memory that Linux charges to a socket for each packet, besides its bytes.
const PACKET_OVERHEAD_BYTES: usize = 832;
/// A session's tick, for which a missing chunk may still arrive.
const REQUEST_DELAY: Duration = Duration::from_millis(50);
const RESEND_REQUEST_BYTES: usize = 20;

pub(super) struct Socket {
    /// The memory of the frames that the transport thread has not read.
    used_bytes: usize,
    /// By peer, in order: its lost frames, and the control frames that wait for one of them.
    pending: Vec<VecDeque<PendingFrame>>,
}

struct PendingFrame {
    frame: Frame,
    state: FrameState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FrameState {
    Lost,
    Requested,
    Received,
}

impl PendingFrame {
    fn matches(&self, state: FrameState, is_control: bool) -> bool {
        self.state == state && self.frame.is_control() == is_control
    }
}

impl Socket {
    pub(super) fn new(validator_count: usize) -> Self {
        Self { used_bytes: 0, pending: (0..validator_count).map(|_| VecDeque::new()).collect() }
    }
}

impl Process {
    /// Queues `frame`, which has arrived from `peer`, for the transport thread.
    pub(in crate::load) fn receive_frame(
        &mut self,
        peer: ValidatorIndex,
        frame: Frame,
        env: &mut Environment,
    ) {
        let used_bytes = self.socket.used_bytes + compute_memory_bytes(&frame, env);
        // Linux grants twice the size that was set.
        if frame.is_datagram() && used_bytes > 2048 * env.settings.socket_buffer_kib as usize {
            return self.drop_frame(peer, frame, env);
        }
        self.socket.used_bytes = used_bytes;
        let packet_count = env.links.count_packets(&frame);
        let cost = costs::RECEIVE.compute_time(1, frame.byte_count)
            + self.charge_packets(Thread::KernelInput, packet_count, env);
        self.push_work(Thread::Transport, cost, Work::Receive(peer, frame, env.get_now()), env);
    }

    pub(in crate::load) fn drop_frame(
        &self,
        peer: ValidatorIndex,
        frame: Frame,
        env: &mut Environment,
    ) {
        env.links.count_traffic("lost", 1, frame.byte_count);
        self.push_work(Thread::Transport, Duration::ZERO, Work::FindLoss(peer, frame), env);
    }

    pub(super) fn read_frame(&mut self, peer: ValidatorIndex, frame: Frame, env: &mut Environment) {
        self.socket.used_bytes -= compute_memory_bytes(&frame, env);
        let pending = &mut self.socket.pending[peer.as_usize()];
        if frame.is_control() && pending.iter().any(|it| it.frame.is_control()) {
            pending.push_back(PendingFrame { frame, state: FrameState::Received });
        } else {
            self.decode_frame(peer, frame, env);
        }
    }

    pub(super) fn record_loss(
        &mut self,
        peer: ValidatorIndex,
        frame: Frame,
        env: &mut Environment,
    ) {
        if self.transport.is_closed(peer) {
            return;
        }
        let pending = &mut self.socket.pending[peer.as_usize()];
        let is_request_due = pending.iter().rev().any(|it| it.state == FrameState::Lost);
        pending.push_back(PendingFrame { frame, state: FrameState::Lost });
        if !is_request_due {
            self.set_timer(env.get_now() + REQUEST_DELAY, Work::RequestResend(peer), env);
        }
    }

    pub(super) fn request_resend(&mut self, peer: ValidatorIndex, env: &mut Environment) {
        for is_control in [true, false] {
            let mut resend = Resend { is_control, frame_count: 0, byte_count: 0 };
            let pending = self.socket.pending[peer.as_usize()].iter_mut();
            for lost in pending.filter(|it| it.matches(FrameState::Lost, is_control)) {
                lost.state = FrameState::Requested;
                resend.frame_count += 1;
                resend.byte_count += lost.frame.byte_count;
            }
            if resend.frame_count > 0 {
                let content = Content::ResendRequest(resend);
                self.send_frames(vec![self.build_frame(peer, RESEND_REQUEST_BYTES, content)], env);
                if is_control {
                    self.push_event(Event::MessagesDelayed(peer), env);
                }
            }
        }
    }

    /// Decodes the frames that `peer` has resent, and those that waited for them.
    pub(super) fn receive_resent(
        &mut self,
        peer: ValidatorIndex,
        resend: Resend,
        env: &mut Environment,
    ) {
        let mut pending = std::mem::take(&mut self.socket.pending[peer.as_usize()]);
        let requested =
            pending.iter_mut().filter(|it| it.matches(FrameState::Requested, resend.is_control));
        requested.take(resend.frame_count).for_each(|it| it.state = FrameState::Received);
        let mut has_control_gap = false;
        for entry in pending {
            let is_control = entry.frame.is_control();
            if entry.state == FrameState::Received && !(is_control && has_control_gap) {
                self.decode_frame(peer, entry.frame, env);
            } else {
                has_control_gap |= is_control;
                self.socket.pending[peer.as_usize()].push_back(entry);
            }
        }
    }

    /// Discards what a closed connection with `peer` has not delivered.
    pub(super) fn discard_pending_frames(&mut self, peer: ValidatorIndex) {
        self.socket.pending[peer.as_usize()].clear();
    }
}

fn compute_memory_bytes(frame: &Frame, env: &Environment) -> usize {
    let byte_count = frame.byte_count + env.links.count_packets(frame) * PACKET_OVERHEAD_BYTES;
    usize::from(frame.is_datagram()) * byte_count
}
