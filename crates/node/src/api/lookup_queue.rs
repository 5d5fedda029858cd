//! The duplicate checks of one session (R2), which read no file on its connection's thread.

use std::collections::VecDeque;
use std::io;
use std::sync::Weak;

use kiravale_ledger::{LedgerReader, RequestLookup};
use kiravale_types::RequestKey;
use tokio::sync::oneshot;

use super::limits::{Call, RetainedBytes};

/// The most keys of one task. A session has one task at a time, so sessions take turns at a slow disk.
const MAX_TASK_KEY_COUNT: usize = 256;

/// Continues each submission in the order of submission. The session's capacity bounds its length.
pub(super) struct LookupQueue {
    ledger: LedgerReader,
    /// It is charged for the requests that wait here.
    pub charged_call: Weak<Call>,
    waiters: VecDeque<Waiter>,
    /// The task for this many of the first `waiters`.
    task: Option<(usize, oneshot::Receiver<io::Result<Vec<RequestLookup>>>)>,
}

struct Waiter {
    key: RequestKey,
    continuation: Box<dyn FnOnce(Option<RequestLookup>) + Send + Sync>,
    _charge: Option<RetainedBytes>,
}

impl LookupQueue {
    pub fn new(ledger: LedgerReader) -> Self {
        Self { ledger, charged_call: Weak::new(), waiters: VecDeque::new(), task: None }
    }

    /// Passes the result for `key`, or `None` after an error, to `continuation`, which holds a request
    /// of `byte_count` bytes. It does so at once if memory answers and no earlier key waits.
    pub fn look_up_key(
        &mut self,
        key: RequestKey,
        byte_count: usize,
        continuation: impl FnOnce(Option<RequestLookup>) + Send + Sync + 'static,
    ) {
        if self.waiters.is_empty()
            && let Some(lookup) = self.ledger.find_request_in_memory(&key, None)
        {
            return continuation(Some(lookup));
        }
        let retained_bytes = byte_count + size_of::<Waiter>() + size_of_val(&continuation);
        let _charge = self.charged_call.upgrade().map(|call| call.retain_bytes(retained_bytes));
        self.waiters.push_back(Waiter { key, continuation: Box::new(continuation), _charge });
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    /// Waits for the results of the first waiters, and continues them. It is cancel safe.
    pub async fn continue_waiters(&mut self) {
        let (count, receiver) = self.task.get_or_insert_with(|| {
            let keys =
                Vec::from_iter(self.waiters.iter().take(MAX_TASK_KEY_COUNT).map(|it| it.key));
            let (count, (sender, receiver)) = (keys.len(), oneshot::channel());
            self.ledger.start_request_lookups(keys, move |result| _ = sender.send(result));
            (count, receiver)
        });
        let result = receiver.await.map_err(io::Error::other).flatten();
        let waiters = self.waiters.drain(..*count);
        self.task = None;
        let mut lookups = result.into_iter().flatten();
        waiters.for_each(|waiter| (waiter.continuation)(lookups.next()));
    }
}
