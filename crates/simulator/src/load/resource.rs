//! Processor sharing: the model of a machine's cores, of a disk and of one direction of a link.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;
use std::time::Duration;

/// Serves the first item of each of its k non-empty queues, at `min(1, server_count / k)` of full
/// speed. A queue is a thread or a connection. On a single server, a queue of weight w counts as w.
pub(super) struct SharedResource<T> {
    server_count: f64,
    /// Of the first queues. The others have weight 1.
    weights: Vec<u64>,
    /// Of all non-empty queues.
    active_weight: u64,
    /// The service that a busy queue of weight 1 would have received by `updated_at`.
    service_ns: f64,
    /// In the future while preempting work occupies the resource.
    updated_at: Duration,
    queues: Vec<VecDeque<(Duration, T)>>,
    /// By queue.
    suspended: Vec<bool>,
    /// For each non-empty queue that is not suspended, the `service_ns` at which its first item ends, and its index.
    heads: BinaryHeap<Reverse<(u64, usize)>>,
    /// The earliest time returned by [`SharedResource::take_wake_time`] that has not passed.
    wake_at: Option<Duration>,
    /// The service that the queued items still need.
    remaining_ns: f64,
}

impl<T> SharedResource<T> {
    pub(super) fn new(server_count: f64, weights: Vec<u64>) -> Self {
        Self {
            server_count,
            weights,
            active_weight: 0,
            service_ns: 0.0,
            updated_at: Duration::ZERO,
            queues: Vec::new(),
            suspended: Vec::new(),
            heads: BinaryHeap::new(),
            wake_at: None,
            remaining_ns: 0.0,
        }
    }

    /// Appends `item`, which takes `cost` at full speed, to the queue with `queue_index`.
    pub(super) fn push_item(&mut self, queue_index: usize, cost: Duration, item: T, now: Duration) {
        self.insert_item(queue_index, (cost, item), |_| (), now);
    }

    /// The same, but before the waiting items of a higher rank.
    pub(super) fn insert_item<R: Ord>(
        &mut self,
        queue_index: usize,
        (cost, item): (Duration, T),
        get_rank: impl Fn(&T) -> R,
        now: Duration,
    ) {
        self.advance_time(now);
        if self.queues.len() <= queue_index {
            self.queues.resize_with(queue_index + 1, VecDeque::new);
        }
        if self.is_idle(queue_index) && self.suspended.get(queue_index) != Some(&true) {
            self.start_service(queue_index, self.service_ns as u64, cost);
        }
        let queue = &mut self.queues[queue_index];
        let waiting = queue.iter().skip(1).rev();
        let later_count =
            waiting.take_while(|(_, other)| get_rank(other) > get_rank(&item)).count();
        queue.insert(queue.len() - later_count, (cost, item));
        self.remaining_ns += cost.as_nanos() as f64;
    }

    /// Suspends the queues for `cost`, after earlier preempting work, and returns when that ends.
    pub(super) fn preempt_queues(&mut self, cost: Duration, now: Duration) -> Duration {
        self.advance_time(now);
        self.updated_at += cost;
        self.updated_at
    }

    /// Stops or resumes the service of the queues with `indexes`, which are all in the other state.
    pub(super) fn set_suspended(
        &mut self,
        indexes: Range<usize>,
        is_suspended: bool,
        now: Duration,
    ) {
        self.advance_time(now);
        self.suspended.resize(self.suspended.len().max(indexes.end), false);
        self.suspended[indexes.clone()].fill(is_suspended);
        if !is_suspended {
            for index in indexes {
                if let Some(&(cost, _)) = self.queues.get(index).and_then(VecDeque::front) {
                    self.start_service(index, self.service_ns as u64, cost);
                }
            }
            return;
        }
        for Reverse((end_ns, index)) in std::mem::take(&mut self.heads) {
            if indexes.contains(&index) {
                let weight = self.get_weight(index);
                self.active_weight -= weight;
                let remaining_ns = end_ns.saturating_sub(self.service_ns as u64) * weight;
                self.queues[index][0].0 = Duration::from_nanos(remaining_ns);
            } else {
                self.heads.push(Reverse((end_ns, index)));
            }
        }
    }

    /// Removes an item whose service has ended. The next one of its queue needs no service if it
    /// `is_cancelled`.
    pub(super) fn pop_finished(
        &mut self,
        now: Duration,
        is_cancelled: impl Fn(&T) -> bool,
    ) -> Option<T> {
        self.advance_time(now);
        self.wake_at.take_if(|wake_at| *wake_at <= now);
        let &Reverse((end_ns, queue_index)) = self.heads.peek()?;
        if end_ns as f64 > self.service_ns {
            return None;
        }
        self.heads.pop();
        let weight = self.get_weight(queue_index);
        self.active_weight -= weight;
        let queue = &mut self.queues[queue_index];
        let (_, item) = queue.pop_front()?;
        match queue.front() {
            Some((cost, next)) if is_cancelled(next) => {
                self.remaining_ns -= cost.as_nanos() as f64;
                self.start_service(queue_index, end_ns, Duration::ZERO);
            }
            Some(&(cost, _)) => self.start_service(queue_index, end_ns, cost),
            // This discards the rounding errors.
            None if self.heads.is_empty() => self.remaining_ns = 0.0,
            None => self.remaining_ns += (self.service_ns - end_ns as f64) * weight as f64,
        }
        Some(item)
    }

    /// Returns when to call [`SharedResource::pop_finished`], unless an earlier result covers that.
    pub(super) fn take_wake_time(&mut self) -> Option<Duration> {
        let Reverse((end_ns, _)) = self.heads.peek()?;
        let delay_ns = (*end_ns as f64 - self.service_ns) / self.get_speed();
        let time = self.updated_at + Duration::from_nanos(delay_ns as u64 + 1);
        self.wake_at.is_none_or(|wake_at| time < wake_at).then(|| *self.wake_at.insert(time))
    }

    pub(super) fn is_idle(&self, queue_index: usize) -> bool {
        self.queues.get(queue_index).is_none_or(VecDeque::is_empty)
    }

    /// Returns the service that all unfinished work still needs.
    pub(super) fn get_backlog(&mut self, now: Duration) -> Duration {
        self.advance_time(now);
        Duration::from_nanos(self.remaining_ns as u64) + (self.updated_at - now)
    }

    fn start_service(&mut self, queue_index: usize, start_ns: u64, cost: Duration) {
        let weight = self.get_weight(queue_index);
        self.active_weight += weight;
        self.heads.push(Reverse((start_ns + cost.as_nanos() as u64 / weight, queue_index)));
    }

    fn get_weight(&self, queue_index: usize) -> u64 {
        self.weights.get(queue_index).copied().unwrap_or(1)
    }

    fn get_speed(&self) -> f64 {
        (self.server_count / self.active_weight as f64).min(1.0)
    }

    fn advance_time(&mut self, now: Duration) {
        if now > self.updated_at {
            let service_ns = (now - self.updated_at).as_nanos() as u64 as f64 * self.get_speed();
            self.service_ns += service_ns;
            self.remaining_ns -= service_ns * self.active_weight as f64;
            self.updated_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues `(queue_index, cost_ms)` at time 0, and returns the end of each in milliseconds.
    /// Queue 4 has weight 4.
    fn list_end_times(server_count: f64, preempted_ms: u64, items: &[(usize, u64)]) -> Vec<u128> {
        let mut resource = SharedResource::new(server_count, vec![1, 1, 1, 1, 4]);
        for (index, &(queue_index, cost_ms)) in items.iter().enumerate() {
            resource.push_item(queue_index, Duration::from_millis(cost_ms), index, Duration::ZERO);
        }
        resource.preempt_queues(Duration::from_millis(preempted_ms), Duration::ZERO);
        let mut end_times = vec![0; items.len()];
        while let Some(now) = resource.take_wake_time() {
            while let Some(index) = resource.pop_finished(now, |_| false) {
                end_times[index] = now.as_millis();
            }
        }
        assert!(resource.get_backlog(Duration::from_secs(1)) < Duration::from_micros(1));
        end_times
    }

    #[test]
    fn queues_share_the_servers_equally() {
        assert_eq!(list_end_times(1.0, 0, &[(0, 10), (1, 30)]), [20, 40]);
        assert_eq!(list_end_times(2.0, 0, &[(0, 10), (1, 10), (2, 10), (3, 30)]), [20, 20, 20, 40]);
    }

    #[test]
    fn a_queue_uses_at_most_one_server() {
        assert_eq!(list_end_times(4.0, 0, &[(0, 10), (0, 10), (1, 5)]), [10, 20, 5]);
    }

    #[test]
    fn a_queue_is_served_in_proportion_to_its_weight() {
        assert_eq!(list_end_times(1.0, 0, &[(0, 40), (4, 40)]), [80, 50]);
    }

    #[test]
    fn a_suspended_queue_leaves_its_share_to_the_others_and_keeps_its_progress() {
        let (mut resource, ms) = (SharedResource::new(1.0, Vec::new()), Duration::from_millis);
        (0..2).for_each(|index| resource.push_item(index, ms(10), index, ms(0)));
        resource.set_suspended(0..1, true, ms(4));
        for (expected_index, expected_ms) in [(1, 12), (0, 28)] {
            let now = resource.take_wake_time().unwrap();
            assert_eq!(now.as_millis(), expected_ms);
            assert_eq!(resource.pop_finished(now, |_| false), Some(expected_index));
            assert_eq!(resource.take_wake_time(), None);
            resource.set_suspended(0..1, false, ms(20));
        }
    }

    #[test]
    fn preempting_work_delays_every_queue() {
        assert_eq!(list_end_times(1.0, 7, &[(0, 10), (1, 30)]), [27, 47]);
    }
}
