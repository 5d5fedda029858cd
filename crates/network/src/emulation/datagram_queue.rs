//! Delay, jitter, loss and the bandwidth limit for outgoing datagrams.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::task::Context;

use bytes::{Bytes, BytesMut};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use slab::Slab;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::EmulatedLink;
use super::delay_line::TIMER_LEAD;
use super::tcp_model::Path;
use crate::session::Datagrams;
use crate::timer::Timer;

const BLOCK_BYTES: usize = 256 << 10;
const MAX_FREE_BLOCK_COUNT: usize = 8;

/// Consecutive datagrams in flight.
pub(crate) struct DelayedDatagrams {
    pub bytes: Bytes,
    pub lengths: SmallVec<[usize; 8]>,
}

/// The memory of the datagrams in flight. An allocation for each would cost page faults.
pub(crate) struct DatagramArena {
    block: BytesMut,
    /// Oldest first. Each is reused once its datagrams have left.
    full_blocks: VecDeque<BytesMut>,
}

/// The path to one destination.
pub(crate) struct DatagramPath {
    link: EmulatedLink,
    random: SmallRng,
    /// That of the last datagram, because jitter does not reorder a link.
    arrival_time: Instant,
    was_last_lost: bool,
}

/// Items in flight. Each stands for consecutive datagrams.
pub(crate) struct DelayQueue<T> {
    /// The indexes of `items` by arrival time, then in the order of sending.
    arrivals: BinaryHeap<Reverse<(Instant, u64, usize)>>,
    items: Slab<T>,
    sent_count: u64,
    /// The earliest arrival time, and whether the timer has yet to be set to it.
    deadline: Option<Instant>,
    is_deadline_new: bool,
    timer: Timer,
}

impl<T> Default for DelayQueue<T> {
    fn default() -> Self {
        let (arrivals, items, sent_count, deadline, is_deadline_new, timer) = Default::default();
        Self { arrivals, items, sent_count, deadline, is_deadline_new, timer }
    }
}

impl DatagramPath {
    pub fn new(link: EmulatedLink, now: Instant) -> Self {
        let random = SmallRng::seed_from_u64(link.draw_seed());
        Self { link, random, arrival_time: now, was_last_lost: false }
    }

    pub fn is_perfect(&self) -> bool {
        self.link.is_perfect()
    }

    /// Returns the arrival time and those of `datagrams` that arrive, or `None` if the link is blocked
    /// or full.
    pub fn draw_passage(
        &mut self,
        datagrams: &Datagrams,
        now: Instant,
        arena: &mut DatagramArena,
    ) -> Option<(Instant, DelayedDatagrams)> {
        let Self { link, random, arrival_time, was_last_lost } = self;
        let conditions = link.get_conditions();
        let path = Path::new(&conditions);
        if path.is_blocked || conditions.is_udp_blocked {
            return None;
        }
        let departure_time = link.bandwidth.queue_datagrams(now, datagrams.get_wire_bytes())?;
        // The Gilbert model, with `loss_probability` as its stationary probability.
        let loss = path.loss_probability;
        let after_loss = (1.0 - 1.0 / conditions.loss_burst_length.max(1.0)).max(loss);
        let after_arrival = loss * (1.0 - after_loss) / (1.0 - loss);
        let mut remainder = &datagrams.bytes[..];
        let (bytes, mut lengths) = (arena.reserve_bytes(remainder.len()), SmallVec::new());
        for &length in &datagrams.lengths {
            *was_last_lost =
                random.random_bool(if *was_last_lost { after_loss } else { after_arrival });
            if !*was_last_lost {
                bytes.extend_from_slice(&remainder[..length]);
                lengths.push(length);
            }
            remainder = &remainder[length..];
        }
        let delay = path.delay + path.jitter.mul_f64(random.random());
        *arrival_time = (departure_time + delay - TIMER_LEAD).max(*arrival_time);
        Some((*arrival_time, DelayedDatagrams { bytes: bytes.split().freeze(), lengths }))
    }
}

impl Default for DatagramArena {
    fn default() -> Self {
        Self { block: BytesMut::with_capacity(BLOCK_BYTES), full_blocks: VecDeque::new() }
    }
}

impl DatagramArena {
    fn reserve_bytes(&mut self, byte_count: usize) -> &mut BytesMut {
        if self.block.capacity() < byte_count {
            let is_free = |block: &mut BytesMut| block.try_reclaim(BLOCK_BYTES);
            // A surplus remains after a burst.
            if self.full_blocks.get_mut(MAX_FREE_BLOCK_COUNT).is_some_and(is_free) {
                self.full_blocks.pop_front();
            }
            let mut block = self.full_blocks.pop_front_if(is_free).unwrap_or_default();
            block.reserve(byte_count.max(BLOCK_BYTES));
            self.full_blocks.push_back(std::mem::replace(&mut self.block, block));
        }
        &mut self.block
    }
}

impl<T> DelayQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    /// Call [`DelayQueue::drain_arrivals`] afterwards, which sets the timer.
    pub fn push_item(&mut self, arrival_time: Instant, item: T) {
        self.arrivals.push(Reverse((arrival_time, self.sent_count, self.items.insert(item))));
        self.sent_count += 1;
        if self.deadline.is_none_or(|deadline| arrival_time < deadline) {
            (self.deadline, self.is_deadline_new) = (Some(arrival_time), true);
        }
    }

    /// Passes on the items that are due, with the time. The next one wakes the task of `context`.
    pub fn drain_arrivals(
        &mut self,
        context: &mut Context<'_>,
        mut handle_item: impl FnMut(T, Instant),
    ) {
        // Another wake-up must not deliver an item before its timer, for whose delay `TIMER_LEAD` allows.
        if self.is_empty()
            || !(std::mem::take(&mut self.is_deadline_new) || self.timer.is_elapsed())
        {
            return;
        }
        while let Some(&Reverse((arrival_time, _, index))) = self.arrivals.peek()
            && let now = Instant::now()
            && arrival_time <= now
        {
            self.arrivals.pop();
            handle_item(self.items.remove(index), now);
        }
        self.deadline = self.arrivals.peek().map(|&Reverse((arrival_time, ..))| arrival_time);
        self.timer.schedule_wake(context, self.deadline);
    }
}
