//! How other threads reach the consensus core: its event queue and its published status.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use kiravale_consensus::{Event, LinkEvent, Message, RefusalReason, Status};
use kiravale_types::evidence::Evidence;
use kiravale_types::status::{BlockerReason, CatchUpProgress};
use kiravale_types::{PublicKey, Request, ValidatorIndex, ValidatorSet};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, watch};

use crate::common::metrics::EventMetrics;
use crate::common::queue::WorkQueue;

/// A handle to the thread of the consensus core. No method blocks.
#[derive(Clone)]
pub struct CoreHandle {
    pub(crate) inbox: Arc<WorkQueue<QueuedEvent>>,
    pub(crate) metrics: Arc<EventMetrics>,
    /// See [`CoreHandle::take_input_backlog`].
    pub(crate) input_backlog: Arc<Mutex<Duration>>,
    status: Arc<Mutex<Arc<Status>>>,
    status_signal: Arc<Notify>,
    is_stopping: Arc<AtomicBool>,
    /// Whether the core has handed over after [`CoreHandle::request_stop`].
    pub(crate) is_ready_to_stop: Arc<AtomicBool>,
    generation: Arc<Mutex<u64>>,
    has_inapplicable_block: Arc<AtomicBool>,
    is_version_refused: Arc<AtomicBool>,
    /// Whether f + 1 validators refuse the access token of this follower.
    pub(crate) is_key_refused: watch::Sender<bool>,
    /// The peers whose API did not answer the last attempt of a challenge.
    unreachable_peers: Arc<Mutex<ValidatorSet>>,
    /// The validators that uncommitted evidence in the synced vote log accuses.
    pub(crate) durably_accused: Arc<Mutex<ValidatorSet>>,
}

/// An event that waits for the core.
pub(crate) struct QueuedEvent {
    pub event: Event,
    pub queued_at: Instant,
    /// Whether it is a heartbeat, a report of round trips or a vote plan, which does not wake an idle core.
    pub is_deferred: bool,
    /// For an event from a peer, its share of that peer's input limit.
    pub _permit: Option<InputPermit>,
}

/// A frame's share of its peer's quota, until the core has handled the frame.
pub(crate) struct InputPermit {
    pub _permit: OwnedSemaphorePermit,
    /// For a batch, its arrival and where its wait is recorded.
    pub measurement: Option<(Instant, Arc<Mutex<Duration>>)>,
}

impl From<OwnedSemaphorePermit> for InputPermit {
    fn from(permit: OwnedSemaphorePermit) -> Self {
        Self { _permit: permit, measurement: None }
    }
}

impl Drop for InputPermit {
    fn drop(&mut self) {
        if let Some((received_at, backlog)) = &self.measurement {
            let mut backlog = backlog.lock();
            *backlog = received_at.elapsed().max(*backlog);
        }
    }
}

impl CoreHandle {
    /// Returns a handle with an empty event queue.
    pub fn new(status: Status) -> Self {
        Self {
            inbox: Arc::new(WorkQueue::new()),
            metrics: Arc::default(),
            input_backlog: Arc::default(),
            is_stopping: Arc::default(),
            is_ready_to_stop: Arc::default(),
            generation: Arc::default(),
            has_inapplicable_block: Arc::default(),
            is_version_refused: Arc::default(),
            is_key_refused: watch::Sender::default(),
            unreachable_peers: Arc::default(),
            durably_accused: Arc::default(),
            status_signal: Arc::default(),
            status: Arc::new(Mutex::new(Arc::new(status))),
        }
    }

    /// Offers verified requests to this validator's lane. `permit` bounds the bytes in flight, and
    /// is held until the core takes them.
    pub fn submit_requests(&self, requests: Vec<Request>, permit: OwnedSemaphorePermit) {
        self.queue_event(Event::Requests(requests), Some(permit.into()));
    }

    /// Reports the rate that this validator's clients would send, their backlog included (F3).
    pub fn declare_demand(&self, bytes_per_s: u64) {
        self.push_event(Event::Demand(bytes_per_s));
    }

    /// Waits until a status is published after the last such wait. It serves one task.
    pub(crate) async fn wait_for_status(&self) {
        self.status_signal.notified().await;
    }

    /// Asks for a certified head with a current timestamp (R3).
    pub fn request_fresh_head(&self) {
        self.push_event(Event::FreshHeadRequested);
    }

    /// Hands over evidence (T2). The core verifies it, and gets it committed if it is new.
    pub fn submit_evidence(&self, evidence: Evidence) {
        self.push_event(Event::Evidence(Arc::new(evidence)));
    }

    /// Reports that the stored entries at `positions` are damaged (T3).
    pub fn report_damage(&self, positions: Range<u64>) {
        self.push_event(Event::DamageFound(positions.into()));
    }

    /// Reports that no reported damage is left.
    pub fn report_repaired(&self) {
        self.push_event(Event::DamageRepaired);
    }

    /// Reports that `peer` served `positions` correctly, or failed to (T4).
    pub fn report_challenge(&self, peer: PublicKey, positions: Range<u64>, is_passed: bool) {
        self.push_event(Event::ChallengeFinished { peer, range: positions.into(), is_passed });
    }

    /// Returns the last published status.
    pub fn get_status(&self) -> Arc<Status> {
        self.status.lock().clone()
    }

    /// Returns the longest time that a received batch has waited for the core since the last call.
    pub fn take_input_backlog(&self) -> Duration {
        std::mem::take(&mut self.input_backlog.lock())
    }

    pub(crate) fn push_event(&self, event: Event) {
        self.queue_event(event, None);
    }

    /// Each step from a proposal to its vote starts a round at once. Other events can share one.
    pub(crate) fn queue_event(&self, event: Event, permit: Option<InputPermit>) {
        let is_critical = matches!(
            event,
            Event::BlockBuilt(..)
                | Event::Synced(_)
                | Event::Link(
                    _,
                    LinkEvent::Message(
                        _,
                        Message::OptimisticProposal(_)
                            | Message::BftProposal(_)
                            | Message::Certificate(_)
                            | Message::Notarization(_)
                    )
                )
        );
        let is_deferred = matches!(
            event,
            Event::Link(
                _,
                LinkEvent::Message(
                    _,
                    Message::Heartbeat(_) | Message::RoundTrips(_) | Message::VotePlan(_)
                )
            )
        );
        let queued = QueuedEvent { event, queued_at: Instant::now(), is_deferred, _permit: permit };
        self.inbox.extend([queued], !is_deferred);
        if is_critical {
            self.inbox.interrupt_pause();
        }
    }

    /// Lets the status tell a peer that cannot be reached from one that serves wrong data.
    pub(crate) fn set_api_reachable(&self, peer: ValidatorIndex, is_reachable: bool) {
        let mut unreachable_peers = self.unreachable_peers.lock();
        if is_reachable {
            unreachable_peers.remove(peer);
        } else {
            unreachable_peers.insert(peer);
        }
    }

    pub(crate) fn publish_catch_up(&self, progress: Option<CatchUpProgress>) {
        Arc::make_mut(&mut self.status.lock()).catch_up = progress;
    }

    /// Records that the rules of this release refuse the certified block after the ledger's head.
    pub(crate) fn report_inapplicable_block(&self) {
        self.set_compatibility_flag(&self.has_inapplicable_block, true);
    }

    pub(crate) fn has_inapplicable_block(&self) -> bool {
        self.has_inapplicable_block.load(Ordering::Relaxed)
    }

    /// Records whether f + 1 validators refuse a follower's version, and returns whether that is new.
    pub(crate) fn set_version_refused(&self, is_refused: bool) -> bool {
        self.set_compatibility_flag(&self.is_version_refused, is_refused)
    }

    /// Returns whether the ledger cannot advance under this release.
    pub(crate) fn is_release_incompatible(&self) -> bool {
        self.has_inapplicable_block() || self.is_version_refused.load(Ordering::Relaxed)
    }

    fn set_compatibility_flag(&self, flag: &AtomicBool, value: bool) -> bool {
        let is_changed = flag.swap(value, Ordering::Relaxed) != value;
        if is_changed {
            // Any event makes a follower publish its status.
            self.request_fresh_head();
        }
        is_changed
    }

    /// Discards the events of a core that has been dropped.
    pub(crate) fn discard_events(&self) {
        let mut generation = self.generation.lock();
        *generation += 1;
        self.inbox.clear_items();
    }

    /// Returns the number of cores and followers that have been dropped.
    pub(crate) fn get_generation(&self) -> u64 {
        *self.generation.lock()
    }

    /// Queues the result of work that began in `generation`, unless that core has been dropped.
    pub(crate) fn push_result(&self, generation: u64, event: Event) {
        if let current = self.generation.lock()
            && *current == generation
        {
            self.push_event(event);
        }
    }

    /// Publishes the first status in a validator set, and forgets what used the previous indexes.
    pub(crate) fn reset_status(&self, status: Status) {
        *self.unreachable_peers.lock() = ValidatorSet::default();
        *self.durably_accused.lock() = ValidatorSet::default();
        self.metrics.core.lock().catch_up_rate_limit = None;
        self.publish_catch_up(None);
        self.publish_status(Arc::new(status));
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    /// Makes the status refuse requests from now on, and the core hand over its duties.
    pub(crate) fn request_stop(&self) {
        self.push_event(Event::StopRequested);
        let mut status = self.status.lock();
        self.is_stopping.store(true, Ordering::Relaxed);
        Arc::make_mut(&mut status).refusal = Some(RefusalReason::NotReady);
    }

    /// Replaces everything but [`Status::catch_up`], which the core does not know.
    pub(crate) fn publish_status(&self, mut status: Arc<Status>) {
        let mut published = self.status.lock();
        Arc::make_mut(&mut status).catch_up = published.catch_up;
        if self.is_stopping.load(Ordering::Relaxed) {
            Arc::make_mut(&mut status).refusal = Some(RefusalReason::NotReady);
        }
        let unreachable_peers = *self.unreachable_peers.lock();
        for blocker in &mut Arc::make_mut(&mut status).blockers {
            if blocker.reason == BlockerReason::RangeUnserved
                && blocker.validator.is_some_and(|peer| unreachable_peers.contains(peer))
            {
                blocker.reason = BlockerReason::ApiUnreachable;
            }
        }
        *published = status;
        drop(published);
        self.status_signal.notify_one();
    }
}
