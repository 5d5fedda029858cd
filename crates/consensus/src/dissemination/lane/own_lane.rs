//! This validator's lane: queues requests (L5), and signs them into batches (L1) at the granted
//! rate (F3).

use std::collections::VecDeque;
use std::time::Duration;

use kiravale_types::{
    Batch, BatchHeader, BatchId, ChainState, Digest, Incarnation, Request, TokenBucket,
};

use super::send_window::SendWindow;
use super::{Lanes, get_window_bytes};
use crate::dissemination::Environment;
use crate::dissemination::flow::{compute_batch_cost, compute_cost};
use crate::policy::{
    BATCH_SEND_DURATION, EMPTY_BATCH_INTERVAL, MAX_UNCOMMITTED_DEADLINES, MIN_FULL_BATCH_BYTES,
    QUEUE_DURATION, SEND_BURST, WINDOW_BATCH_COUNT,
};
use crate::reindexing::IndexMap;
use crate::{Action, RefusalReason};

pub(crate) struct OwnLane {
    /// `None` while this validator may not sign batches.
    incarnation: Option<Incarnation>,
    last_batch: Option<BatchId>,
    last_batch_at: Option<Duration>,
    queue: VecDeque<Request>,
    queued_bytes: usize,
    /// Each uncommitted batch, its request bytes, which add up to `sent_bytes`, and when it was sent.
    uncommitted: VecDeque<(BatchId, usize, Duration)>,
    sent_bytes: usize,
    /// C9: what the lane may still send while its commits are late: half of what they have committed.
    late_credit_bytes: usize,
    rate: TokenBucket,
    pub send_window: SendWindow,
    /// The last [`crate::Event::Demand`].
    pub declared_demand: u64,
    /// The cost of the batches since the demand was last measured, and when that was.
    recent_cost: (usize, Duration),
    is_empty_batch_requested: bool,
    empty_batch_at: Duration,
}

impl OwnLane {
    pub fn new(env: &Environment, incarnation: Option<Incarnation>) -> Self {
        Self {
            incarnation,
            last_batch: None,
            last_batch_at: None,
            queue: VecDeque::new(),
            queued_bytes: 0,
            uncommitted: VecDeque::new(),
            sent_bytes: 0,
            late_credit_bytes: 0,
            rate: TokenBucket::new(env.grants.send_rate, SEND_BURST),
            send_window: SendWindow::new(env),
            declared_demand: 0,
            recent_cost: (0, env.get_time()),
            is_empty_batch_requested: false,
            empty_batch_at: Duration::ZERO,
        }
    }

    /// Starts the lane anew under `incarnation`, or stops it.
    pub fn reset(&mut self, env: &mut Environment, incarnation: Option<Incarnation>) {
        refuse(env, std::mem::take(&mut self.queue).into(), RefusalReason::NotReady);
        *self = Self { declared_demand: self.declared_demand, ..Self::new(env, incarnation) };
    }

    pub fn get_incarnation(&self) -> Option<Incarnation> {
        self.incarnation
    }

    /// Returns whether every admitted request is in a committed batch.
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.sent_bytes == 0
    }

    pub fn get_refusal(&self, env: &Environment) -> Option<RefusalReason> {
        if self.incarnation.is_none() || env.is_stopping {
            Some(RefusalReason::NotReady)
        } else if !env.peers.has_quorum() {
            Some(RefusalReason::NoQuorum)
        } else if env.peers.is_behind(env.config.own_index) || env.peers.is_lag_unknown() {
            Some(RefusalReason::NotReady)
        } else if self.queued_bytes >= get_window_bytes(&env.config) {
            Some(RefusalReason::WindowFull)
        } else {
            None
        }
    }

    /// Returns the room in the queue. A driver acts on an old value, so more is admitted.
    pub fn get_free_bytes(&self, env: &Environment) -> usize {
        if self.get_refusal(env).is_some() || !self.is_window_open(env) {
            return 0;
        }
        let limit = self.compute_granted_bytes(QUEUE_DURATION + env.timing.pacing_interval);
        limit.min(env.config.lane_quota_bytes).saturating_sub(self.get_queued_cost())
    }

    /// F3: returns the rate that the lane would use. It runs once per heartbeat.
    pub fn measure_demand(&mut self, env: &Environment) -> u64 {
        let (cost, since) = std::mem::replace(&mut self.recent_cost, (0, env.get_time()));
        let duration = (env.get_time() - since).max(SEND_BURST) + env.timing.pacing_interval;
        let measured = (cost + self.get_queued_cost()) as f64 / duration.as_secs_f64();
        self.declared_demand.max(measured as u64)
    }

    pub fn update_rate(&mut self, env: &Environment) {
        self.rate.set_rate(env.grants.send_rate, env.get_time());
    }

    /// Admits a prefix of `requests`, and refuses the rest.
    pub fn admit_requests(&mut self, env: &mut Environment, requests: Vec<Request>) {
        let mut requests = requests.into_iter();
        loop {
            if let Some(reason) = self.get_refusal(env) {
                return refuse(env, requests.collect(), reason);
            }
            let Some(request) = requests.next() else { return };
            self.queued_bytes += request.as_bytes().len();
            self.queue.push_back(request);
        }
    }

    /// T2: admits evidence even if the queue is full, so that overload does not delay a flag.
    pub fn admit_system_entry(&mut self, entry: Request) {
        if self.incarnation.is_some() {
            self.queued_bytes += entry.as_bytes().len();
            self.queue.push_front(entry);
        }
    }

    /// R3: an empty batch yields a block with a current timestamp.
    pub fn request_empty_batch(&mut self) {
        self.is_empty_batch_requested = true;
    }

    pub fn handle_commit(&mut self, env: &Environment, state: &ChainState) {
        self.send_window.handle_commit(&state.cut);
        while let Some((_, request_bytes, _)) =
            self.uncommitted.pop_front_if(|(id, ..)| !state.cut.is_below(id))
        {
            self.sent_bytes -= request_bytes;
            self.late_credit_bytes += request_bytes / 2;
        }
        self.late_credit_bytes *= usize::from(self.are_commits_late(env));
    }

    /// Signs the next batch if it is due.
    pub fn poll_batch(&mut self, env: &mut Environment, clearance_head: Digest) -> Option<Batch> {
        let incarnation = self.incarnation.filter(|_| self.is_window_open(env))?;
        let is_empty_batch_due = self.is_empty_batch_requested
            && self.uncommitted.is_empty()
            && env.is_interval_due(&mut self.empty_batch_at, EMPTY_BATCH_INTERVAL);
        let is_batch_due = !self.queue.is_empty()
            && self.send_window.is_open()
            && env.is_due(self.get_batch_time(env));
        (is_batch_due || is_empty_batch_due).then(|| {
            let header = BatchHeader {
                owner: env.config.get_member_id(),
                incarnation,
                sequence: self.last_batch.map_or(0, |id| id.sequence + 1),
                parent: self.last_batch.map_or(Digest::ZERO, |id| id.digest),
                clearance_head,
            };
            self.sign_batch(env, header)
        })
    }

    /// L5, C9: the window closes only while commits are late. It limits the memory of all peers, and the
    /// backlog that a stall leaves inside the cluster.
    fn is_window_open(&self, env: &Environment) -> bool {
        self.sent_bytes <= get_window_bytes(&env.config)
            && self.uncommitted.len() < WINDOW_BATCH_COUNT
            && (self.late_credit_bytes > 0 || !self.are_commits_late(env))
    }

    fn are_commits_late(&self, env: &Environment) -> bool {
        let max_age = env.timing.commit_timeout.mul_f64(MAX_UNCOMMITTED_DEADLINES);
        self.uncommitted.front().is_some_and(|&(.., sent_at)| sent_at + max_age <= env.get_time())
    }

    fn compute_granted_bytes(&self, duration: Duration) -> usize {
        (self.rate.get_rate() as f64 * duration.as_secs_f64()).ceil() as usize
    }

    fn get_queued_cost(&self) -> usize {
        compute_cost(self.queued_bytes, self.queue.len())
    }

    /// F8. A batch causes no round of votes, so its interval is shorter than that of blocks.
    fn get_batch_time(&self, env: &Environment) -> Duration {
        // G4: a request that misses the seal of a retiring key travels twice.
        let congestion =
            env.get_congestion() * u32::from(!env.peers.is_link_retiring(env.config.own_index));
        let interval = if self.queued_bytes < get_full_batch_bytes(env) {
            env.config
                .get_min_pacing_interval()
                .saturating_sub(env.config.parameters.min_pacing_interval / 2)
                + (2 * congestion).min(env.timing.pacing_interval)
        } else {
            Duration::ZERO
        };
        let paced_time = self.last_batch_at.map_or(Duration::ZERO, |time| time + interval);
        paced_time.max(self.rate.get_ready_time()).max(env.grants.uplink_budget.get_ready_time())
    }

    fn sign_batch(&mut self, env: &Environment, header: BatchHeader) -> Batch {
        let now = env.get_time();
        let limit =
            self.rate.get_balance(now) + self.compute_granted_bytes(env.timing.pacing_interval);
        let full_bytes = get_full_batch_bytes(env);
        let (mut requests, mut request_bytes) = (Vec::new(), 0);
        while let Some(request) = self.queue.pop_front_if(|request| {
            compute_cost(request_bytes, requests.len()) <= limit
                && request_bytes < full_bytes
                && request_bytes + request.as_bytes().len() <= Batch::MAX_CONTENT_BYTES
        }) {
            request_bytes += request.as_bytes().len();
            requests.push(request);
        }
        let batch = env.config.sign_batch(header, &requests);
        let cost = compute_batch_cost(&batch);
        self.rate.take_tokens(cost, now);
        self.send_window.record_batch(*batch.get_id(), cost, now);
        self.recent_cost.0 += cost;
        (self.last_batch, self.last_batch_at) = (Some(*batch.get_id()), Some(now));
        self.is_empty_batch_requested = false;
        self.queued_bytes -= request_bytes;
        self.sent_bytes += request_bytes;
        self.uncommitted.push_back((*batch.get_id(), request_bytes, now));
        self.late_credit_bytes = self.late_credit_bytes.saturating_sub(request_bytes);
        batch
    }

    /// G4: continues the lane, or under a new key starts it with the requests of its uncommitted
    /// batches. `env` is in the next set, and `lanes` is not yet.
    pub fn enter_next_set(&mut self, env: &mut Environment, lanes: &Lanes, by_key: &IndexMap) {
        let own_index = env.config.own_index;
        if by_key.find_previous_index(own_index).is_some() {
            self.last_batch.iter_mut().for_each(|id| id.owner = own_index);
            self.uncommitted.iter_mut().for_each(|(id, ..)| id.owner = own_index);
            return self.send_window.reindex(own_index, by_key);
        }
        for batch in self.uncommitted.drain(..).rev().filter_map(|(id, ..)| lanes.get_batch(&id)) {
            env.count_branch("batch_signed_again");
            batch.get_requests().iter().rev().for_each(|it| self.queue.push_front(it.clone()));
        }
        self.queued_bytes = self.queue.iter().map(|request| request.as_bytes().len()).sum();
        (self.last_batch, self.last_batch_at) = (None, None);
        (self.sent_bytes, self.send_window) = (0, SendWindow::new(env));
        self.incarnation.iter_mut().for_each(|incarnation| incarnation.rejoin_position = None);
    }
}

/// A relay forwards a batch only once all of it has arrived, so a large one travels slowly.
fn get_full_batch_bytes(env: &Environment) -> usize {
    let total_bytes = env.grants.get_copy_capacity() as f64 * BATCH_SEND_DURATION.as_secs_f64();
    let peer_count = env.get_committee().get_size() - 1;
    (total_bytes as usize / peer_count).clamp(MIN_FULL_BATCH_BYTES, Batch::MAX_CONTENT_BYTES)
}

fn refuse(env: &mut Environment, requests: Vec<Request>, reason: RefusalReason) {
    if !requests.is_empty() {
        env.count_branch("requests_refused");
        env.push_action(Action::Refuse(requests, reason));
    }
}
