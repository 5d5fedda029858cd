//! The client's requests to Python code: signatures, and reports of evidence.

use std::mem;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::BoxFuture;
use kiravale_client::{Error, ReadObserver, Signer};
use kiravale_types::encoding::encode;
use kiravale_types::evidence::Evidence;
use kiravale_types::{PublicKey, Signature, ValidatorIndex};
use parking_lot::Mutex;
use pyo3::prelude::*;
use tokio::sync::oneshot;

use crate::mailbox::{EventKind, EventSender};

/// Bounds the memory that a validator can occupy with false responses during one call.
const MAX_EVIDENCE_COUNT: usize = 256;

/// A key whose signatures a Python callback computes.
pub struct CallbackSigner {
    pub public_key: PublicKey,
    pub sender: EventSender,
    pub next_request_id: AtomicU64,
}

/// Holds encoded evidence until Python takes it, which it does before it returns any result.
#[derive(Default)]
pub struct EvidenceQueue(pub Mutex<Vec<Vec<u8>>>);

#[pyclass(frozen, module = "kiravale._native")]
pub struct SigningRequest {
    #[pyo3(get)]
    message: Vec<u8>,
    result_sender: Mutex<Option<oneshot::Sender<Result<Signature, String>>>>,
}

/// Cancels the Python task of a request that is dropped unanswered.
struct CancellationGuard<'a>(&'a EventSender, u64);

impl Signer for CallbackSigner {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message<'a>(&'a self, message: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>> {
        Box::pin(async move {
            let id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
            let (sender, receiver) = oneshot::channel();
            let request =
                SigningRequest { message: message.to_vec(), result_sender: Some(sender).into() };
            self.sender.send_event(id, EventKind::SigningRequest, request);
            let guard = CancellationGuard(&self.sender, id);
            let result = receiver.await;
            mem::forget(guard);
            let result =
                result.unwrap_or_else(|_| Err("the signing callback was cancelled".into()));
            result.map_err(Error::Signer)
        })
    }
}

impl ReadObserver for EvidenceQueue {
    fn observe_evidence(&self, _: ValidatorIndex, evidence: &Evidence, is_proven: bool) {
        let mut queue = self.0.lock();
        if is_proven && queue.len() < MAX_EVIDENCE_COUNT {
            queue.push(encode(evidence));
        }
    }
}

#[pymethods]
impl SigningRequest {
    fn set_signature(&self, signature: [u8; 64]) {
        self.send_result(Ok(Signature(signature)));
    }

    fn set_error(&self, message: String) {
        self.send_result(Err(message));
    }
}

impl SigningRequest {
    /// Only the first result counts.
    fn send_result(&self, result: Result<Signature, String>) {
        if let Some(sender) = self.result_sender.lock().take() {
            // The call may have been cancelled.
            let _ = sender.send(result);
        }
    }
}

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        self.0.send_event(self.1, EventKind::SigningCancelled, ());
    }
}
