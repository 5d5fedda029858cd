//! How other threads reach the consensus core: its event queue and its published status.

use std::sync::Arc;

use kiravale_consensus::{Event, Status};
use kiravale_types::Request;
use tokio::sync::{OwnedSemaphorePermit, watch};

use crate::queue::WorkQueue;

/// A handle to the thread of the consensus core. No method blocks.
#[derive(Clone)]
pub struct CoreHandle {
    pub(crate) inbox: Arc<WorkQueue<QueuedEvent>>,
    status: watch::Sender<Arc<Status>>,
}

/// An event that waits for the core.
pub(crate) struct QueuedEvent {
    pub event: Event,
    /// For an event from a peer, its share of that peer's input limit.
    pub _permit: Option<OwnedSemaphorePermit>,
}

impl CoreHandle {
    /// Returns a handle with an empty event queue.
    pub fn new(status: Status) -> Self {
        Self { inbox: Arc::new(WorkQueue::new()), status: watch::Sender::new(Arc::new(status)) }
    }

    /// Offers verified requests to this validator's lane. The caller bounds the bytes in flight.
    pub fn submit_requests(&self, requests: Vec<Request>) {
        self.push_event(Event::Requests(requests));
    }

    /// Asks for a certified head with a current timestamp (R3).
    pub fn request_fresh_head(&self) {
        self.push_event(Event::FreshHeadRequested);
    }

    /// Returns the last published status.
    pub fn get_status(&self) -> Arc<Status> {
        self.status.borrow().clone()
    }

    /// Returns a receiver that is notified when the phase, epoch, mode or refusal changes.
    pub fn watch_status(&self) -> watch::Receiver<Arc<Status>> {
        self.status.subscribe()
    }

    pub(crate) fn push_event(&self, event: Event) {
        self.inbox.push(QueuedEvent { event, _permit: None });
    }

    pub(crate) fn publish_status(&self, status: Arc<Status>) {
        let summarize = |status: &Status| (status.phase, status.epoch, status.mode, status.refusal);
        self.status.send_if_modified(|published| {
            let previous = std::mem::replace(published, status);
            summarize(&previous) != summarize(published)
        });
    }
}
