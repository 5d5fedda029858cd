//! Delay, jitter, loss and the bandwidth limit for outgoing datagrams.

use std::collections::{BTreeMap, HashMap};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use super::EmulatedLink;
use super::delay_line::{TIMER_LEAD, Timer};
use super::tcp_model::Path;
use crate::session::Datagrams;

/// The state of the path to each destination.
#[derive(Default)]
pub(crate) struct DatagramPaths(Mutex<HashMap<SocketAddr, PathState>>);

struct PathState {
    random: SmallRng,
    /// That of the last datagram, because jitter does not reorder a link.
    arrival_time: Instant,
    was_last_lost: bool,
}

/// Items in flight. Each stands for consecutive datagrams.
pub(crate) struct DelayQueue<T>(Mutex<State<T>>);

struct State<T> {
    /// By arrival time, then in the order of sending.
    arrivals: BTreeMap<(Instant, u64), T>,
    sent_count: u64,
    timer: Timer,
    waker: Option<Waker>,
}

impl<T> Default for DelayQueue<T> {
    fn default() -> Self {
        let (arrivals, sent_count, timer, waker) = Default::default();
        Self(Mutex::new(State { arrivals, sent_count, timer, waker }))
    }
}

impl DatagramPaths {
    /// Returns the arrival time and those of `datagrams` that arrive, or `None` if `link` is blocked
    /// or full.
    pub fn draw_passage(
        &self,
        link: &EmulatedLink,
        destination: SocketAddr,
        datagrams: &Datagrams,
    ) -> Option<(Instant, Datagrams)> {
        let conditions = link.get_conditions();
        let (now, path) = (Instant::now(), Path::new(&conditions));
        if path.is_blocked || conditions.is_udp_blocked {
            return None;
        }
        let departure_time = link.bandwidth.queue_datagrams(now, datagrams.get_wire_bytes())?;
        let mut destinations = self.0.lock();
        let create_destination = || PathState {
            random: SmallRng::seed_from_u64(link.draw_seed()),
            arrival_time: now,
            was_last_lost: false,
        };
        let PathState { random, arrival_time, was_last_lost } =
            destinations.entry(destination).or_insert_with(create_destination);
        // The Gilbert model, with `loss_probability` as its stationary probability.
        let loss = path.loss_probability;
        let after_loss = (1.0 - 1.0 / conditions.loss_burst_length.max(1.0)).max(loss);
        let after_arrival = loss * (1.0 - after_loss) / (1.0 - loss);
        let mut remainder = &datagrams.bytes[..];
        let (mut bytes, mut lengths) = (Vec::with_capacity(remainder.len()), Vec::new());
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
        Some((*arrival_time, Datagrams { bytes, lengths }))
    }
}

impl<T> DelayQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.0.lock().arrivals.is_empty()
    }

    pub fn push_item(&self, arrival_time: Instant, item: T) {
        let state = &mut *self.0.lock();
        let key = (arrival_time, state.sent_count);
        state.sent_count += 1;
        state.arrivals.insert(key, item);
        let is_first = state.arrivals.keys().next() == Some(&key);
        state.waker.take_if(|_| is_first).into_iter().for_each(Waker::wake);
    }

    /// Waits for the next item that is due. Only one task may call it.
    pub async fn wait_for_arrival(&self) -> T {
        poll_fn(|context| {
            let state = &mut *self.0.lock();
            let first_entry = state.arrivals.first_entry();
            let deadline = first_entry.as_ref().map(|entry| entry.key().0);
            if let Some(entry) = first_entry.filter(|entry| entry.key().0 <= Instant::now()) {
                return Poll::Ready(entry.remove());
            }
            state.waker = Some(context.waker().clone());
            state.timer.schedule_wake(context, deadline);
            Poll::Pending
        })
        .await
    }
}
