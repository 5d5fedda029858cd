//! Delay, jitter, independent loss and the bandwidth limit for outgoing datagrams.

use std::collections::{BTreeMap, HashMap};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use super::EmulatedLink;
use super::delay_line::{TIMER_LEAD, Timer};
use super::tcp_model::Path;
use crate::session::{Datagrams, Packets};

/// The bandwidth limit is a drop-tail queue of this length.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(100);

/// The items of one validator that are in flight. Each stands for consecutive datagrams.
pub(crate) struct DatagramQueue<T>(Mutex<State<T>>);

/// What a link does to consecutive datagrams.
pub(crate) struct Passage {
    arrival_time: Instant,
    lost_indexes: Vec<usize>,
}

struct State<T> {
    /// By arrival time, then in the order of sending.
    arrivals: BTreeMap<(Instant, u64), (Passage, T)>,
    sent_count: u64,
    /// By destination, its generator and its last arrival time. Jitter does not reorder a link.
    destinations: HashMap<SocketAddr, (SmallRng, Instant)>,
    timer: Timer,
    waker: Option<Waker>,
}

impl<T> Default for DatagramQueue<T> {
    fn default() -> Self {
        let (arrivals, sent_count, destinations, timer, waker) = Default::default();
        Self(Mutex::new(State { arrivals, sent_count, destinations, timer, waker }))
    }
}

impl Passage {
    pub fn remove_lost_datagrams(&self, Datagrams { bytes, datagram_bytes }: &mut Datagrams) {
        for index in self.lost_indexes.iter().rev() {
            bytes.drain(index * *datagram_bytes..(index + 1) * *datagram_bytes);
        }
    }
}

impl<T> DatagramQueue<T> {
    /// Returns `None` if `link` drops all of `packets`.
    pub fn draw_passage(
        &self,
        link: &EmulatedLink,
        destination: SocketAddr,
        packets: &Packets,
    ) -> Option<Passage> {
        let (now, path) = (Instant::now(), Path::new(&link.get_conditions()));
        if path.is_blocked || link.bandwidth.reserve_transmission(now, 0) > now + MAX_QUEUEING_DELAY
        {
            return None;
        }
        let byte_count = packets.get_count() * packets.get_datagram_bytes();
        let departure_time = link.bandwidth.reserve_transmission(now, byte_count);
        let state = &mut *self.0.lock();
        let create_destination = || (SmallRng::seed_from_u64(link.draw_seed()), now);
        let (random, arrival_time) =
            state.destinations.entry(destination).or_insert_with(create_destination);
        let is_lost = |_: &usize| random.random_bool(path.loss_probability);
        let lost_indexes = (0..packets.get_count()).filter(is_lost).collect();
        let delay = path.delay + path.jitter.mul_f64(random.random());
        *arrival_time = (departure_time + delay - TIMER_LEAD).max(*arrival_time);
        Some(Passage { arrival_time: *arrival_time, lost_indexes })
    }

    pub fn push_item(&self, passage: Passage, item: T) {
        let state = &mut *self.0.lock();
        let key = (passage.arrival_time, state.sent_count);
        state.sent_count += 1;
        state.arrivals.insert(key, (passage, item));
        let is_first = state.arrivals.keys().next() == Some(&key);
        state.waker.take_if(|_| is_first).into_iter().for_each(Waker::wake);
    }

    /// Waits for the next item that is due. Only one task may call it.
    pub async fn wait_for_arrival(&self) -> (Passage, T) {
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
