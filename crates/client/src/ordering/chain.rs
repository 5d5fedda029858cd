//! The pending records of one order, and the `after` of each.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use kiravale_types::{CommitCertificate, Request, RequestId};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use super::SharedFlag;
use super::failed_records::FailedRecords;
use super::refused_updates::RefusedUpdate;
use crate::Error;
use crate::outcome::{Outcome, send_outcome};
use crate::submission::Job;

#[derive(Default)]
pub(super) struct Chain {
    /// By call number.
    entries: BTreeMap<u64, Entry>,
    numbers: HashMap<RequestId, u64>,
    /// Every entry below this number has gone to its submitter.
    sent_end: u64,
    last_recorded_id: Option<RequestId>,
    /// The last entry with an `after` of its own. It awaits the outcomes of all earlier ones.
    barrier_number: u64,
    /// The entries whose link can never match: another copy of their predecessor is recorded.
    broken_numbers: BTreeSet<u64>,
    /// The requests that must be signed again, each with the number of its entry.
    pub outdated_requests: Vec<(u64, SignedRequest)>,
    /// The updates behind a failed entry, whose outcomes must be looked up.
    pub refused_updates: Vec<RefusedUpdate>,
    pub failed_records: FailedRecords,
}

struct Entry {
    request_id: RequestId,
    /// Present if the record updates a stream. It is set unless the record gets a certificate.
    has_failed: Option<SharedFlag>,
    dependency: Dependency,
    /// Counts the changes of `dependency`.
    revision: u64,
    /// The number of the last entry that was linked to this one.
    successor: Option<u64>,
    /// Whether a look-up has found its id. No later entry then depends on it.
    is_recorded: bool,
    /// If present, it has the current `dependency`.
    signed: Option<SignedRequest>,
    is_sent: bool,
    /// Those of the first call and of its retries.
    callers: Vec<oneshot::Sender<Outcome>>,
}

/// What the ledger must hold before a request. It implies that all earlier entries are recorded.
#[derive(Default, Clone, Copy)]
pub(crate) struct Dependency {
    pub after: Option<RequestId>,
    /// The predecessor's id, if `after` is a link.
    pub hint: Option<RequestId>,
}

pub(super) struct SignedRequest {
    pub request: Request,
    pub _permit: OwnedSemaphorePermit,
    pub jobs: mpsc::WeakUnboundedSender<Job>,
}

impl Entry {
    fn has_updates(&self) -> bool {
        self.has_failed.is_some()
    }
}

impl Chain {
    /// Returns a chain whose first record follows `after`.
    pub fn new_after(after: Option<RequestId>) -> Self {
        Self { last_recorded_id: after, ..Self::default() }
    }

    pub fn has_entries(&self) -> bool {
        !self.entries.is_empty()
    }

    pub fn is_pending(&self, request_id: &RequestId) -> bool {
        self.numbers.contains_key(request_id)
    }

    pub fn is_last(&self, request_id: RequestId) -> bool {
        self.entries.values().next_back().is_some_and(|entry| entry.request_id == request_id)
    }

    /// Returns the id of the last entry, if that is an update without an `after`. Its successor must await
    /// its outcome, because an older record with that id would satisfy any `after` that names it.
    pub fn find_unlinked_update(&self) -> Option<RequestId> {
        let last = self.entries.values().next_back()?;
        (last.has_updates() && last.dependency.after.is_none()).then_some(last.request_id)
    }

    pub fn is_idle(&self) -> bool {
        self.entries.is_empty() && self.failed_records.is_empty()
    }

    pub fn get_revision(&self, number: u64) -> Option<u64> {
        Some(self.entries.get(&number)?.revision)
    }

    pub fn get_dependency(&self, number: u64) -> Option<Dependency> {
        Some(self.entries.get(&number)?.dependency)
    }

    /// Returns the callers that await `request_id`, if it is pending.
    pub fn join_entry(
        &mut self,
        request_id: RequestId,
    ) -> Option<&mut Vec<oneshot::Sender<Outcome>>> {
        let Entry { callers, .. } = self.entries.get_mut(self.numbers.get(&request_id)?)?;
        callers.retain(|caller| !caller.is_closed());
        Some(callers)
    }

    /// Iterates over the entries whose outcomes imply those of all pending ones.
    pub fn iter_unawaited_ids(&self) -> impl Iterator<Item = RequestId> {
        self.entries.range(self.barrier_number..).map(|(_, entry)| entry.request_id)
    }

    /// An entry with `after` must await [`Chain::iter_unawaited_ids`] before it is signed.
    pub fn push_entry(
        &mut self,
        number: u64,
        request_id: RequestId,
        after: Option<RequestId>,
        has_failed: Option<SharedFlag>,
        caller: oneshot::Sender<Outcome>,
    ) {
        let dependency = if after.is_some() {
            self.barrier_number = number;
            Dependency { after, hint: None }
        } else {
            self.attach_entry(number, request_id)
        };
        let entry = Entry {
            request_id,
            has_failed,
            dependency,
            revision: 0,
            successor: None,
            is_recorded: false,
            signed: None,
            is_sent: false,
            callers: vec![caller],
        };
        self.entries.insert(number, entry);
        self.numbers.insert(request_id, number);
    }

    /// Makes entry `number` the successor of the last earlier one that is not known to be recorded.
    ///
    /// Any copy of that predecessor satisfies its plain id. That suffices only if nothing precedes
    /// it and, for an update, with [`Chain::find_unlinked_update`].
    fn attach_entry(&mut self, number: u64, request_id: RequestId) -> Dependency {
        let mut earlier = self.entries.range_mut(..number).rev().map(|(_, entry)| entry);
        let Some(predecessor) = earlier.find(|entry| !entry.is_recorded) else {
            let recorded_id =
                self.last_recorded_id.filter(|&id| id != request_id && !id.is_label());
            return Dependency { after: recorded_id, hint: None };
        };
        let id = predecessor.request_id;
        let needs_link = predecessor.has_updates() && predecessor.dependency.after.is_some();
        if earlier.next().is_none() && !id.is_label() && !needs_link {
            return Dependency { after: Some(id), hint: None };
        }
        predecessor.successor = Some(number);
        let link = RequestId::new_link(id, predecessor.dependency.after);
        Dependency { after: Some(link), hint: Some(id) }
    }

    pub fn set_request(&mut self, number: u64, signed: SignedRequest) {
        let Some(entry) = self.entries.get_mut(&number) else { return };
        if signed.request.get_after() == entry.dependency.after {
            entry.signed = Some(signed);
        } else {
            self.outdated_requests.push((number, signed));
        }
    }

    /// Marks the first unsent entry as sent if it is signed, and returns its number and revision.
    pub fn take_sendable_request(&mut self) -> Option<(u64, u64, &SignedRequest)> {
        for (&number, entry) in self.entries.range_mut(self.sent_end..) {
            let signed = entry.signed.as_ref()?;
            self.sent_end = number + 1;
            if !std::mem::replace(&mut entry.is_sent, true) {
                return Some((number, entry.revision, signed));
            }
        }
        None
    }

    /// Removes an entry and, unless it is recorded, all later ones.
    pub fn complete_entry(&mut self, number: u64, result: Result<CommitCertificate, Error>) {
        let Some(entry) = self.entries.remove(&number) else { return };
        let request_id = entry.request_id;
        // After a conflict, the versions that later records expect would be those of other records.
        let has_updates = entry.has_updates();
        let error = match &result {
            Ok(certificate) => {
                return self.finish_entry(entry, certificate.entry.request.compute_link(), result);
            }
            Err(Error::Conflict(certificate))
                if !has_updates && certificate.entry.request.get_rejection().is_none() =>
            {
                return self.finish_entry(entry, certificate.entry.request.compute_link(), result);
            }
            Err(error) => error.clone(),
        };
        self.last_recorded_id = None;
        let successors = self.entries.split_off(&number);
        let successor_ids = successors.values().map(|successor| successor.request_id);
        self.failed_records.prepend_ids(std::iter::once(request_id).chain(successor_ids));
        let successor_error = match error {
            Error::Unauthenticated { .. } | Error::Closed => error.clone(),
            _ => Error::PredecessorFailed,
        };
        self.send_outcome(entry, result);
        for successor in successors.into_values() {
            self.send_outcome(successor, Err(successor_error.clone()));
        }
    }

    /// Completes an entry whose id is recorded. `link` is that to the recorded copy.
    fn finish_entry(
        &mut self,
        entry: Entry,
        link: RequestId,
        result: Result<CommitCertificate, Error>,
    ) {
        self.last_recorded_id = Some(entry.request_id);
        self.failed_records.add_recorded_id(entry.request_id);
        let is_broken = |number: &u64| {
            let successor = &self.entries[number];
            !successor.is_recorded && successor.dependency.after != Some(link)
        };
        self.broken_numbers.extend(self.find_successor(&entry).filter(is_broken));
        self.send_outcome(entry, result);
    }

    /// Returns the number of the pending entry that is linked to `entry`.
    fn find_successor(&self, entry: &Entry) -> Option<u64> {
        let dependency = self.get_dependency(entry.successor?)?;
        entry.successor.filter(|_| dependency.hint == Some(entry.request_id))
    }

    pub fn has_broken_link(&self) -> bool {
        !self.broken_numbers.is_empty()
    }

    /// Returns the ids to look up before [`Chain::replace_broken_links`]. Otherwise each recorded
    /// one would break the new links again.
    pub fn list_unchecked_ids(&self) -> Vec<RequestId> {
        let entries = self.entries.range(self.broken_numbers.first().unwrap_or(&u64::MAX)..);
        let entries = entries.filter(|(_, it)| !it.is_recorded);
        entries.map(|(_, entry)| entry.request_id).collect()
    }

    pub fn mark_recorded(&mut self, request_id: &RequestId) {
        if let Some(&number) = self.numbers.get(request_id) {
            self.entries.entry(number).and_modify(|entry| entry.is_recorded = true);
        }
    }

    /// Gives a new `after` to each entry at or behind a broken link, and withdraws its request,
    /// which can never commit. The request of a recorded id still gets its certificate.
    pub fn replace_broken_links(&mut self) {
        while let Some(number) = self.broken_numbers.pop_first() {
            let Some(entry) = self.entries.get(&number) else { continue };
            self.broken_numbers.extend(self.find_successor(entry));
            if entry.is_recorded {
                continue;
            }
            let dependency = self.attach_entry(number, entry.request_id);
            let entry = self.entries.get_mut(&number).expect("it was found above");
            (entry.dependency, entry.is_sent) = (dependency, false);
            entry.revision += 1;
            self.sent_end = self.sent_end.min(number);
            self.outdated_requests.extend(entry.signed.take().map(|signed| (number, signed)));
        }
    }

    fn send_outcome(&mut self, entry: Entry, outcome: Outcome) {
        self.numbers.remove(&entry.request_id);
        drop(entry.signed);
        entry.has_failed.iter().for_each(|flag| flag.set_value(outcome.is_err()));
        match outcome {
            Err(Error::PredecessorFailed) if entry.has_failed.is_some() => {
                self.refused_updates.push((entry.request_id, entry.callers));
            }
            outcome => send_outcome(entry.callers, outcome),
        }
    }
}
