//! The pending records of one order, and the `after` of each.
//!
//! A link hashes the id and the `after` of its predecessor. In a chain with stream updates it must also
//! cover that one's content, so each run of links starts from a random label, and each request gets one
//! successor. No other request then has the same id and `after`. If another copy of a predecessor is
//! recorded, its content is compared, and only then is the successor sent again behind a new label.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use kiravale_types::{CommitCertificate, RequestId};
use tokio::sync::{mpsc, oneshot};

use super::failed_records::FailedRecords;
use super::refused_updates::RefusedUpdate;
use crate::client::CallPermit;
use crate::encryption::generate_secret;
use crate::outcome::{Outcome, send_outcome};
use crate::submission::{Job, SignedRecord};
use crate::{Error, Record};

#[derive(Default)]
pub(super) struct Chain {
    /// By call number.
    entries: BTreeMap<u64, Entry>,
    /// The last entry with each id. Updates that differ can share one.
    numbers: HashMap<RequestId, u64>,
    /// Whether any record so far has updated a stream, or followed a row of another chain.
    has_updates: bool,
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
    /// The record, if it updates a stream.
    update: Option<Arc<Record>>,
    /// Whether `update` equals a record with other line ends in its payload.
    ignores_line_ends: bool,
    dependency: Dependency,
    /// Counts the changes of `dependency`.
    revision: u64,
    /// The number of the last entry that was linked to this one.
    successor: Option<u64>,
    /// Whether `dependency` is the `after` of its record.
    has_own_after: bool,
    /// Whether `dependency` derives from a random label.
    has_unique_after: bool,
    /// Whether a look-up has found its id. No later entry is then linked to it.
    is_recorded: bool,
    /// If present, it has the current `dependency`.
    signed: Option<SignedRequest>,
    is_sent: bool,
    /// Present until the row that its `after` names is known to admit it.
    confirmation: Option<Box<Confirmation>>,
    /// Those of the first call and of its retries.
    callers: Vec<oneshot::Sender<Outcome>>,
}

/// The state of an update between [`Chain::await_confirmation`] and [`Chain::confirm_entry`].
struct Confirmation {
    /// The named row, if it is an earlier entry. Only while that is pending does a link cover its content.
    source_id: Option<RequestId>,
    /// The update's own record. Its entry stays, so that no successor passes it.
    certificate: Option<CommitCertificate>,
}

/// What the ledger must hold before a request. It implies that all earlier entries are recorded.
#[derive(Default, Clone, Copy)]
pub(crate) struct Dependency {
    pub after: Option<RequestId>,
    /// The predecessor's id, if `after` is a link.
    pub hint: Option<RequestId>,
}

pub(super) struct SignedRequest {
    pub record: SignedRecord,
    pub _permit: Arc<CallPermit>,
    pub jobs: mpsc::WeakUnboundedSender<Job>,
}

impl Entry {
    fn link_successor(&mut self, number: u64) -> Dependency {
        self.successor = Some(number);
        let link = RequestId::new_link(self.request_id, self.dependency.after);
        Dependency { after: Some(link), hint: Some(self.request_id) }
    }

    /// Returns whether its `after` is a random label, which makes no validator hold it back.
    fn has_random_label(&self) -> bool {
        self.has_unique_after && self.dependency.hint.is_none()
    }
}

impl Chain {
    pub fn has_entries(&self) -> bool {
        !self.entries.is_empty()
    }

    pub fn is_pending(&self, request_id: &RequestId) -> bool {
        self.numbers.contains_key(request_id)
    }

    pub fn contains_entry(&self, number: u64) -> bool {
        self.entries.contains_key(&number)
    }

    pub fn is_last(&self, number: u64) -> bool {
        self.entries.keys().next_back() == Some(&number)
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

    /// Returns the update of entry `number`, if the line ends of its payload are no part of its content.
    pub fn find_text_update(&self, number: u64) -> Option<Arc<Record>> {
        self.entries.get(&number).filter(|it| it.ignores_line_ends)?.update.clone()
    }

    /// Returns the callers that await the pending request of which `record` is a retry. A changed update
    /// is no retry, because the records behind it must not pass its conflict.
    pub fn join_entry(&mut self, record: &Record) -> Option<&mut Vec<oneshot::Sender<Outcome>>> {
        let entry = self.entries.get_mut(self.numbers.get(&record.request_id)?)?;
        entry.callers.retain(|caller| !caller.is_closed());
        (record.streams.is_empty() || entry.update.as_deref() == Some(record))
            .then_some(&mut entry.callers)
    }

    /// Returns the outcomes that imply those of all pending entries.
    pub fn subscribe_to_outcomes(&mut self) -> Vec<oneshot::Receiver<Outcome>> {
        let subscribe = |(_, entry): (_, &mut Entry)| {
            let (sender, receiver) = oneshot::channel();
            entry.callers.push(sender);
            receiver
        };
        self.entries.range_mut(self.barrier_number..).map(subscribe).collect()
    }

    /// An entry with `after` must await [`Chain::subscribe_to_outcomes`] before it is signed.
    pub fn push_entry(
        &mut self,
        number: u64,
        record: &Record,
        after: Option<RequestId>,
        ignores_line_ends: bool,
        caller: oneshot::Sender<Outcome>,
    ) {
        let request_id = record.request_id;
        let update = (!record.streams.is_empty()).then(|| Arc::new(record.clone()));
        self.has_updates |= update.is_some();
        let dependency = if after.is_some() {
            self.barrier_number = number;
            Dependency { after, hint: None }
        } else {
            self.attach_entry(number, request_id)
        };
        let entry = Entry {
            request_id,
            update,
            ignores_line_ends,
            dependency,
            revision: 0,
            successor: None,
            has_own_after: after.is_some(),
            has_unique_after: self.has_updates && after.is_none(),
            is_recorded: false,
            signed: None,
            is_sent: false,
            confirmation: None,
            callers: vec![caller],
        };
        self.sent_end = self.sent_end.min(number);
        self.entries.insert(number, entry);
        self.numbers.insert(request_id, number);
    }

    /// Returns a dependency that only the request of the pending entry with `request_id` satisfies.
    pub fn find_unique_link(&self, request_id: RequestId) -> Option<Dependency> {
        let entry = self.entries.get(self.numbers.get(&request_id)?)?;
        let link = RequestId::new_link(request_id, entry.dependency.after);
        (entry.has_unique_after && !entry.is_recorded)
            .then_some(Dependency { after: Some(link), hint: Some(request_id) })
    }

    /// Replaces the own `after` of the last entry `number` by `link` into another chain, or else by a random label.
    pub fn set_unique_after(&mut self, number: u64, link: Option<Dependency>) {
        let entry = self.entries.get_mut(&number).expect("it is the last entry");
        entry.dependency = link.unwrap_or(Dependency { after: Some(generate_label()), hint: None });
        (entry.has_unique_after, self.has_updates) = (true, true);
    }

    /// Makes the last entry `number` fail its successors unless [`Chain::confirm_entry`] is called, also if it
    /// is recorded. `after` is the id of the row that decides that.
    pub fn await_confirmation(&mut self, number: u64, after: RequestId) {
        let source_id = self.is_pending(&after).then_some(after);
        let entry = self.entries.get_mut(&number).expect("it is the last entry");
        entry.confirmation = Some(Box::new(Confirmation { source_id, certificate: None }));
    }

    pub fn confirm_entry(&mut self, number: u64) {
        let confirmation = self.entries.get_mut(&number).and_then(|it| it.confirmation.take());
        if let Some(certificate) = confirmation.and_then(|it| it.certificate) {
            self.complete_entry(number, Ok(certificate));
        }
    }

    /// Makes the pending entry `number` get a new `after`. Another copy of its predecessor is recorded.
    pub fn break_link(&mut self, number: u64) {
        self.broken_numbers.extend(self.contains_entry(number).then_some(number));
    }

    /// Makes entry `number` the successor of an earlier one, and returns its dependency.
    fn attach_entry(&mut self, number: u64, request_id: RequestId) -> Dependency {
        let mut earlier = self.entries.range_mut(..number).rev().map(|(_, entry)| entry);
        if self.has_updates {
            let is_linkable =
                |it: &&mut Entry| it.has_unique_after && !it.is_recorded && it.successor.is_none();
            return match earlier.next().filter(is_linkable) {
                Some(predecessor) => predecessor.link_successor(number),
                None => Dependency { after: Some(generate_label()), hint: None },
            };
        }
        let Some(predecessor) = earlier.find(|entry| !entry.is_recorded) else {
            let recorded_id =
                self.last_recorded_id.filter(|&id| id != request_id && !id.is_label());
            return Dependency { after: recorded_id, hint: None };
        };
        // Any copy of the predecessor satisfies its plain id. That suffices only if nothing precedes it.
        if earlier.next().is_none()
            && !predecessor.has_own_after
            && !predecessor.request_id.is_label()
        {
            return Dependency { after: Some(predecessor.request_id), hint: None };
        }
        predecessor.link_successor(number)
    }

    pub fn set_request(&mut self, number: u64, signed: SignedRequest) {
        let Some(entry) = self.entries.get_mut(&number) else { return };
        if signed.record.request.get_after() == entry.dependency.after {
            entry.signed = Some(signed);
        } else {
            self.outdated_requests.push((number, signed));
        }
    }

    /// Marks the first unsent entry as sent if it is signed, and returns its number and revision.
    /// One with a random label waits for the outcomes of all earlier entries.
    pub fn take_sendable_request(&mut self) -> Option<(u64, u64, &SignedRequest)> {
        let first_number = *self.entries.keys().next()?;
        for (&number, entry) in self.entries.range_mut(self.sent_end..) {
            let source_id = entry.confirmation.as_ref().and_then(|it| it.source_id);
            if entry.has_random_label() && number != first_number
                || !entry.is_sent && source_id.is_some_and(|id| !self.numbers.contains_key(&id))
            {
                return None;
            }
            let signed = entry.signed.as_ref()?;
            self.sent_end = number + 1;
            if !std::mem::replace(&mut entry.is_sent, true) {
                return Some((number, entry.revision, signed));
            }
        }
        None
    }

    /// Removes an entry and, unless it is recorded, all later ones. A recorded one awaits its confirmation.
    pub fn complete_entry(&mut self, number: u64, result: Result<CommitCertificate, Error>) {
        let confirmation = self.entries.get_mut(&number).and_then(|it| it.confirmation.as_mut());
        if let (Some(confirmation), Ok(certificate)) = (confirmation, &result) {
            confirmation.certificate = Some(certificate.clone());
            return;
        }
        let Some(entry) = self.entries.remove(&number) else { return };
        // After a conflict, the versions that later records expect would be those of other records.
        let has_updates = entry.update.is_some();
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
        let failed_entries = || std::iter::once(&entry).chain(successors.values());
        // Such an id may be recorded with other content than this call has.
        for update in failed_entries().filter(|it| it.update.is_some()) {
            self.failed_records.remove_recorded_id(update.request_id);
        }
        self.failed_records.prepend_ids(failed_entries().map(|it| it.request_id));
        for update in failed_entries().filter_map(|it| it.update.as_ref()) {
            self.failed_records.add_update(update);
        }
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
            (entry.successor, entry.has_unique_after) = (None, self.has_updates);
            entry.revision += 1;
            self.sent_end = self.sent_end.min(number);
            self.outdated_requests.extend(entry.signed.take().map(|signed| (number, signed)));
        }
    }

    fn send_outcome(&mut self, entry: Entry, outcome: Outcome) {
        if !self.numbers.get(&entry.request_id).is_some_and(|it| self.entries.contains_key(it)) {
            self.numbers.remove(&entry.request_id);
        }
        drop(entry.signed);
        match outcome {
            Err(Error::PredecessorFailed) if entry.update.is_some() => {
                let Entry { request_id, update: record, callers, .. } = entry;
                self.refused_updates.push(RefusedUpdate { request_id, record, callers });
            }
            outcome => send_outcome(entry.callers, outcome),
        }
    }
}

/// Uses the system's entropy, because a forked process would repeat the values of a thread's generator.
fn generate_label() -> RequestId {
    let mut bytes = *generate_secret().first_chunk().expect("a secret is longer than an id");
    // A link has another value in this byte.
    bytes[9] = 0;
    RequestId::new_label(bytes)
}

#[cfg(test)]
mod tests {
    use kiravale_types::EntryKind;

    use super::*;

    /// The plain id would also match a copy of the predecessor without its `after`.
    #[test]
    fn the_successor_of_a_row_with_its_own_after_is_linked_to_that_copy() {
        let (mut chain, after) = (Chain::default(), Some(RequestId::generate()));
        let [first, second] = [(); 2].map(|()| Record::new(EntryKind::PaymentRelease, "LC-1", "x"));
        chain.push_entry(1, &first, after, false, oneshot::channel().0);
        chain.push_entry(2, &second, None, false, oneshot::channel().0);
        let link = RequestId::new_link(first.request_id, after);
        assert_eq!(chain.get_dependency(2).unwrap().after, Some(link));
    }
}
