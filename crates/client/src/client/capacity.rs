//! The limit on a client's pending submissions.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::ordering::{Admission, WaitGuard};

#[derive(Clone)]
pub(super) struct Capacity {
    permits: Arc<Semaphore>,
    /// The share of the records that may wait for another. The rest stays free for their predecessors.
    waiting_permits: Arc<Semaphore>,
}

/// One of `max_pending_requests`.
pub(crate) struct CallPermit {
    _permit: OwnedSemaphorePermit,
    _waiting_permit: Option<OwnedSemaphorePermit>,
    /// Present if no task outlasts the request.
    _wait_guard: Option<WaitGuard>,
}

/// Returns how much of the limit `total` the records that wait for a predecessor may take.
pub fn compute_waiting_share(total: usize) -> usize {
    total - total.div_ceil(4)
}

impl Capacity {
    pub fn new(max_pending_requests: usize) -> Self {
        let permit_count = max_pending_requests.min(Semaphore::MAX_PERMITS);
        Self {
            permits: Semaphore::new(permit_count).into(),
            waiting_permits: Semaphore::new(compute_waiting_share(permit_count)).into(),
        }
    }

    pub fn has_free_permit(&self) -> bool {
        self.permits.available_permits() > 0
    }

    pub fn is_waiting_share_full(&self) -> bool {
        self.waiting_permits.available_permits() == 0
    }

    /// Permits are granted in the order of the first polls.
    pub fn acquire_permit(&self) -> impl Future<Output = Arc<CallPermit>> + use<> {
        let permits = self.permits.clone();
        async move { CallPermit::new(acquire_one(permits).await, None).into() }
    }

    pub fn try_acquire_permit(&self, wait_guard: WaitGuard) -> Option<Arc<CallPermit>> {
        let permit = CallPermit::new(self.permits.clone().try_acquire_owned().ok()?, None);
        Some(CallPermit { _wait_guard: Some(wait_guard), ..permit }.into())
    }

    /// Like [`Capacity::admit_record`], for a record without streams, whose call lasts as long as its permit.
    pub async fn admit_plain_record(&self, mut admission: Admission) -> Arc<CallPermit> {
        let permit = self.admit_record(&mut admission).await;
        CallPermit { _wait_guard: Some(admission.into_wait_guard()), ..permit }.into()
    }

    /// A record with a predecessor needs a part of the waiting share, until it would wait for none.
    pub async fn admit_record(&self, admission: &mut Admission) -> CallPermit {
        let mut waiting_permit = None;
        if admission.has_predecessor() {
            tokio::select! {
                biased;
                permit = acquire_one(self.waiting_permits.clone()) => waiting_permit = Some(permit),
                () = Box::pin(admission.await_predecessors()) => {}
            }
        }
        CallPermit::new(acquire_one(self.permits.clone()).await, waiting_permit)
    }
}

impl CallPermit {
    fn new(permit: OwnedSemaphorePermit, waiting_permit: Option<OwnedSemaphorePermit>) -> Self {
        Self { _permit: permit, _waiting_permit: waiting_permit, _wait_guard: None }
    }
}

async fn acquire_one(semaphore: Arc<Semaphore>) -> OwnedSemaphorePermit {
    semaphore.acquire_owned().await.expect("the semaphore is never closed")
}
