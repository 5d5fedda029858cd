//! Delay, jitter, independent loss and the bandwidth limit for outgoing datagrams.

use std::collections::{BTreeMap, HashMap};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use super::EmulatedLink;
use super::delay_line::{TIMER_LEAD, Timer};
use super::tcp_model::Path;
use crate::session::Datagrams;

/// The bandwidth limit is a drop-tail queue of this length.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(100);

/// The datagrams of one validator that are in flight.
#[derive(Default)]
pub(crate) struct DatagramQueue(Mutex<State>);

#[derive(Default)]
struct State {
    /// By arrival time, then in the order of sending.
    arrivals: BTreeMap<(Instant, u64), (SocketAddr, Datagrams)>,
    sent_count: u64,
    /// By destination, its generator and its last arrival time. Jitter does not reorder a link.
    destinations: HashMap<SocketAddr, (ChaCha8Rng, Instant)>,
    timer: Timer,
    waker: Option<Waker>,
}

impl DatagramQueue {
    /// Queues those of `datagrams` that `link` does not lose, or returns them if it is perfect.
    pub fn delay_datagrams(
        &self,
        link: &EmulatedLink,
        destination: SocketAddr,
        mut datagrams: Datagrams,
    ) -> Option<Datagrams> {
        if link.is_perfect() {
            return Some(datagrams);
        }
        let (now, path) = (Instant::now(), Path::new(&link.get_conditions()));
        if path.is_blocked || link.bandwidth.reserve_transmission(now, 0) > now + MAX_QUEUEING_DELAY
        {
            return None;
        }
        let departure_time = link.bandwidth.reserve_transmission(now, datagrams.bytes.len());
        let state = &mut *self.0.lock();
        let create_destination = || (ChaCha8Rng::seed_from_u64(link.draw_seed()), now);
        let (random, arrival_time) =
            state.destinations.entry(destination).or_insert_with(create_destination);
        let Datagrams { bytes, datagram_bytes } = &mut datagrams;
        for offset in (0..bytes.len()).step_by(*datagram_bytes).rev() {
            if random.random_bool(path.loss_probability) {
                bytes.drain(offset..offset + *datagram_bytes);
            }
        }
        let delay = path.delay + path.jitter.mul_f64(random.random());
        *arrival_time = (departure_time + delay - TIMER_LEAD).max(*arrival_time);
        let key = (*arrival_time, state.sent_count);
        state.sent_count += 1;
        state.arrivals.insert(key, (destination, datagrams));
        let is_first = state.arrivals.keys().next() == Some(&key);
        state.waker.take_if(|_| is_first).into_iter().for_each(Waker::wake);
        None
    }

    /// Waits for the next datagrams that are due. Only one task may call it.
    pub async fn wait_for_arrival(&self) -> (SocketAddr, Datagrams) {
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
