//! The pending records of one order, and the rule that decides which of them may be sent.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use kiravale_types::{CommitCertificate, Request, RequestId};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use crate::Error;
use crate::outcome::Outcome;
use crate::submission::Job;

/// A look-up calls every validator, so fewer unsent records than this wait for certificates instead.
const MIN_LOOKUP_BACKLOG: usize = 16;

#[derive(Default)]
pub(super) struct Chain {
    /// By call number.
    entries: BTreeMap<u64, Entry>,
    numbers: HashMap<RequestId, u64>,
    /// Every entry below this number has gone to its submitter.
    sent_end: u64,
    pub last_recorded_id: Option<RequestId>,
    failure: Option<Failure>,
}

struct Entry {
    request_id: RequestId,
    has_derived_id: bool,
    /// The number of the entry that its `after` names, if it names a pending one.
    predecessor: Option<u64>,
    /// The result of a look-up that began after the call.
    is_recorded: Option<bool>,
    /// Present from its signature until it is sent.
    unsent: Option<UnsentRequest>,
    /// Those of the first call and of its retries.
    callers: Vec<oneshot::Sender<Outcome>>,
}

pub(super) struct UnsentRequest {
    pub request: Request,
    pub permit: OwnedSemaphorePermit,
    pub jobs: mpsc::WeakUnboundedSender<Job>,
}

/// While it lasts, every new call fails.
struct Failure {
    request_id: RequestId,
    /// Each failed `Submission` holds a clone, and sets it when it returns its error.
    is_observed: Arc<AtomicBool>,
    /// Whether a call has returned the error in place of a `Submission`.
    is_returned: bool,
}

impl Chain {
    pub fn is_idle(&self) -> bool {
        self.entries.is_empty() && self.failure.is_none()
    }

    pub fn has_entry(&self, number: u64) -> bool {
        self.entries.contains_key(&number)
    }

    /// Ends the failure if the caller knows of it or retries its record, and returns whether it lasts.
    pub fn check_failure(&mut self, request_id: RequestId) -> bool {
        self.failure.take_if(|failure| {
            failure.request_id == request_id
                || failure.is_observed.load(Ordering::Relaxed)
                || (failure.is_returned && Arc::strong_count(&failure.is_observed) == 1)
        });
        self.failure.is_some()
    }

    pub fn mark_returned(&mut self, is_observed: &Arc<AtomicBool>) {
        if let Some(failure) = &mut self.failure {
            failure.is_returned |= Arc::ptr_eq(&failure.is_observed, is_observed);
        }
    }

    pub fn build_error_outcome(&self, error: Error) -> Outcome {
        let is_observed = self.failure.as_ref().map(|failure| failure.is_observed.clone());
        Outcome { result: Err(error), is_observed }
    }

    /// Returns the callers that await `request_id`, if it is pending.
    pub fn find_callers(
        &mut self,
        request_id: RequestId,
    ) -> Option<&mut Vec<oneshot::Sender<Outcome>>> {
        let callers = &mut self.entries.get_mut(self.numbers.get(&request_id)?)?.callers;
        callers.retain(|caller| !caller.is_closed());
        Some(callers)
    }

    /// Appends an entry, and returns the id of the pending one that its `after` names.
    ///
    /// A derived id names no explicit one. If another submitter recorded that first, no later row of
    /// the trade would lead to its file's label.
    pub fn push_entry(
        &mut self,
        number: u64,
        request_id: RequestId,
        has_derived_id: bool,
        caller: oneshot::Sender<Outcome>,
    ) -> Option<RequestId> {
        let last =
            self.entries.last_key_value().filter(|(_, it)| it.has_derived_id || !has_derived_id);
        let (predecessor, after) = last.map(|(&number, it)| (number, it.request_id)).unzip();
        let callers = vec![caller];
        let entry = Entry {
            request_id,
            has_derived_id,
            predecessor,
            is_recorded: None,
            unsent: None,
            callers,
        };
        self.entries.insert(number, entry);
        self.numbers.insert(request_id, number);
        after
    }

    pub fn set_request(&mut self, number: u64, request: UnsentRequest) {
        self.entries.entry(number).and_modify(|entry| entry.unsent = Some(request));
    }

    /// Returns the first unsent request, unless it could commit before an earlier one.
    ///
    /// Its `after` is satisfied at once if the predecessor's id is already in the ledger. So it
    /// orders the request behind the entries before the predecessor only if that id is absent.
    pub fn take_sendable_request(&mut self) -> Option<(u64, UnsentRequest)> {
        let (&number, entry) = self.entries.range(self.sent_end..).next()?;
        let predecessor = entry.predecessor.and_then(|it| self.entries.get(&it));
        let is_sendable = entry.is_recorded == Some(true)
            || self.entries.range(..entry.predecessor.unwrap_or(number)).next().is_none()
            || predecessor.is_some_and(|it| it.is_recorded == Some(false));
        let request = self.entries.get_mut(&number)?.unsent.take_if(|_| is_sendable)?;
        self.sent_end = number + 1;
        Some((number, request))
    }

    /// Removes an entry and, unless its id is recorded, all later ones.
    pub fn complete_entry(&mut self, number: u64, result: Result<CommitCertificate, Error>) {
        let Some(entry) = self.entries.remove(&number) else { return };
        let request_id = entry.request_id;
        let error = match result {
            // After a conflict the id is in the ledger, which is all that `after` requires.
            Ok(_) | Err(Error::Conflict(_)) => {
                self.last_recorded_id = Some(request_id);
                return self.send_outcome(entry, result.into());
            }
            Err(error) => error,
        };
        self.last_recorded_id = None;
        self.failure =
            Some(Failure { request_id, is_observed: Arc::default(), is_returned: false });
        let successor_error = match error {
            Error::Unauthenticated { .. } | Error::Closed => error.clone(),
            _ => Error::PredecessorFailed,
        };
        self.send_outcome(entry, self.build_error_outcome(error));
        for successor in self.entries.split_off(&number).into_values() {
            self.send_outcome(successor, self.build_error_outcome(successor_error.clone()));
        }
    }

    pub fn needs_lookup(&self) -> bool {
        self.iter_unchecked_ids().next().is_some()
            && self.entries.range(self.sent_end..).nth(MIN_LOOKUP_BACKLOG - 1).is_some()
    }

    /// Iterates over the entries that are newer than the last look-up.
    pub fn iter_unchecked_ids(&self) -> impl Iterator<Item = (u64, RequestId)> {
        let entries = self.entries.iter().rev().take_while(|(_, it)| it.is_recorded.is_none());
        entries.map(|(&number, entry)| (number, entry.request_id))
    }

    pub fn set_lookup_result(&mut self, number: u64, is_recorded: bool) {
        self.entries.entry(number).and_modify(|entry| entry.is_recorded = Some(is_recorded));
    }

    fn send_outcome(&mut self, entry: Entry, outcome: Outcome) {
        self.numbers.remove(&entry.request_id);
        let outcomes = std::iter::repeat_n(outcome, entry.callers.len());
        for (caller, outcome) in entry.callers.into_iter().zip(outcomes) {
            // The caller may have dropped its submission.
            let _ = caller.send(outcome);
        }
    }
}
