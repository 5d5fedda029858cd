//! The calls that a stream update can build on, and what their results mean for it.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared, ready};
use kiravale_types::stream::{StreamKey, StreamOutcome, StreamUpdate};
use kiravale_types::{CommitCertificate, Committee, Digest, Request, RequestId};
use tokio::sync::watch;

use super::batch_order::BatchCalls;
use super::conditional_updates::{ConditionalCall, ConditionalUpdates};
use super::recent_map::RecentMap;
use super::{ChainKey, Chains, Refusal};
use crate::connection::Identity;
use crate::outcome::{Outcome, compare_content};
use crate::{Error, Record};

/// The version that a record makes of each stream, by name.
#[derive(Clone, Default)]
pub(super) struct Versions(pub Arc<[(String, u64)]>);

#[derive(Clone)]
pub(super) enum UpdateResult {
    /// The ledger holds the content of the call, and that of all calls that it builds on.
    Recorded(Versions),
    /// The ledger holds its id, but not that content.
    Diverged,
    /// The ledger holds its rejection.
    Rejected,
    /// The ledger held no entry with its id, and no request of the call can commit.
    Absent(Arc<Content>),
    /// The call, or one that it builds on, was unsigned, unsent or cancelled, and so says nothing about the ledger.
    Undecided(Arc<Content>),
    /// The SDK or the validators have refused the record, so a corrected one may have its id.
    Invalid(Arc<Content>),
}

/// What a call that is not recorded has stated. Another client may record its id.
pub(super) struct Content {
    /// Without its payload.
    record: Record,
    payload_digest: Digest,
    /// The ids of the calls that it builds on.
    pub predecessor_ids: Vec<RequestId>,
}

/// What the successors of a pending call can do before it has a result.
#[derive(Clone, PartialEq)]
pub(crate) enum Progress {
    Unsent,
    /// It is an entry of this chain, which a successor may join.
    Chained(ChainKey),
    /// A predecessor has failed, so a successor will need the look-up of its own id.
    Refused,
}

pub(super) struct UpdateCall {
    pub number: u64,
    pub request_id: RequestId,
    pub after: Option<RequestId>,
    /// The versions that it makes if it is recorded, with 0 where it expects none.
    pub versions: Versions,
    pub progress: watch::Receiver<Progress>,
    pub result: Shared<BoxFuture<'static, UpdateResult>>,
}

/// What the `after` of an update names among the calls of its client.
#[derive(Clone)]
pub(super) enum NamedCall {
    Pending(Arc<UpdateCall>),
    Completed(UpdateResult),
}

/// What one client keeps of its calls, with or without streams.
#[derive(Default)]
pub(super) struct UpdateIndex {
    /// The calls with each id, by number, until they or a later one have a result.
    pending_calls: HashMap<RequestId, Vec<Arc<UpdateCall>>>,
    /// The result of the last call with each id, unless that is `Recorded`.
    failures: RecentMap<RequestId, UpdateResult>,
    /// It saves the look-up of an `after` that is a recorded update.
    recorded_versions: RecentMap<RequestId, Versions>,
    pub batch_calls: BatchCalls,
    pub conditional_updates: ConditionalUpdates,
}

/// Publishes the progress and the result of one call. If it is dropped, the call is undecided.
pub(crate) struct ResultSender {
    chains: Arc<Chains>,
    pub(super) call: Arc<UpdateCall>,
    pub(super) record: Arc<Record>,
    pub(super) predecessor_ids: Vec<RequestId>,
    /// `None` for a row. Only the later rows of its file depend on that, so [`UpdateIndex`] lists none.
    batch_number: Option<u64>,
    conditional_call: Option<ConditionalCall>,
    /// Present once `record` has no payload.
    payload_digest: Option<Digest>,
    progress: watch::Sender<Progress>,
    result: Option<oneshot::Sender<UpdateResult>>,
}

impl Versions {
    /// Returns the versions that the recorded `request` has made of those of `streams` that it updates.
    pub fn read_request(
        request: &Request,
        streams: &[StreamUpdate],
        committee: &Committee,
    ) -> Self {
        let Some(StreamOutcome::Applied(applied)) = request.get_stream_outcome() else {
            return Self::default();
        };
        let find_version = |StreamUpdate { name, .. }: &StreamUpdate| {
            let stream_id = StreamKey::resolve_name(name, committee).ok()?.get_id();
            let index = (request.iter_updates())
                .position(|it| it.compute_stream_id(committee.get_ledger_id()) == stream_id)?;
            Some((name.clone(), applied.updates.get(index)?.version.0))
        };
        Self(streams.iter().filter_map(find_version).collect())
    }

    /// Returns `None` if the record does not update the stream `name`.
    pub fn get_version(&self, name: &str) -> Option<u64> {
        self.0.iter().find(|it| it.0 == name).map(|it| it.1)
    }
}

impl Content {
    /// Returns whether the record of `certificate` has this content. An invalid trade id equals any other,
    /// because only its correction can be recorded.
    pub fn is_recorded_in(&self, certificate: CommitCertificate, identity: &Identity) -> bool {
        let Identity { consortium, config, .. } = identity;
        let request = &certificate.entry.request;
        let payload = match self.record.recipients {
            Some(_) => consortium.decrypt_payload(request, &config.encryption_keys).ok(),
            None => Some(Bytes::copy_from_slice(request.get_payload())),
        };
        let Some(payload) = payload.filter(|it| Digest::hash_bytes(it) == self.payload_digest)
        else {
            return false;
        };
        let mut record = Record { payload, ..self.record.clone() };
        if record.kind.check_trade_id(&record.trade_id).is_err() {
            record.trade_id = request.get_trade_id().into();
        }
        compare_content(&record, identity, false, certificate).is_ok()
    }
}

impl UpdateIndex {
    pub fn get_pending_count(&self) -> usize {
        self.pending_calls.len()
            + self.batch_calls.get_entry_count()
            + self.conditional_updates.get_pending_count()
    }

    /// Returns the last call with `request_id`. A pending one must precede the call `end_number`.
    pub fn find_call(&self, request_id: RequestId, end_number: u64) -> Option<NamedCall> {
        let calls = self.pending_calls.get(&request_id).into_iter().flatten();
        if let Some(call) = calls.rev().find(|it| it.number < end_number) {
            return Some(NamedCall::Pending(call.clone()));
        }
        let failure = self.failures.get_value(&request_id);
        let find_record =
            || self.recorded_versions.get_value(&request_id).map(UpdateResult::Recorded);
        failure.or_else(find_record).map(NamedCall::Completed)
    }

    /// Adds the call `number` of `record`. The lock of `chains` must be released before the result is dropped.
    pub fn insert_call(
        &mut self,
        number: u64,
        record: Arc<Record>,
        batch_number: Option<u64>,
        chains: &Arc<Chains>,
    ) -> ResultSender {
        let ((result_sender, result), (progress_sender, progress)) =
            (oneshot::channel(), watch::channel(Progress::Unsent));
        let get_version = |update: &StreamUpdate| {
            (update.name.clone(), update.expected_version.map_or(0, |it| it.saturating_add(1)))
        };
        let call = Arc::new(UpdateCall {
            number,
            request_id: record.request_id,
            after: record.after,
            versions: Versions(record.streams.iter().map(get_version).collect()),
            progress,
            result: result.then(|it| ready(it.unwrap_or(UpdateResult::Diverged))).boxed().shared(),
        });
        let mut conditional_call = None;
        if let Some(batch_number) = batch_number {
            self.batch_calls.insert_call(batch_number, &call);
            conditional_call = self.conditional_updates.insert_call(&record);
            self.pending_calls.entry(record.request_id).or_default().push(call.clone());
        }
        ResultSender {
            chains: chains.clone(),
            call,
            record,
            predecessor_ids: Vec::new(),
            batch_number,
            conditional_call,
            payload_digest: None,
            progress: progress_sender,
            result: Some(result_sender),
        }
    }

    /// The result of a call supersedes all earlier ones with its id, whose results are then ignored.
    fn store_result(&mut self, call: &UpdateCall, result: &UpdateResult) {
        let Entry::Occupied(mut entry) = self.pending_calls.entry(call.request_id) else { return };
        let calls = entry.get_mut();
        let Ok(index) = calls.binary_search_by_key(&call.number, |it| it.number) else { return };
        calls.drain(..=index);
        if calls.is_empty() {
            entry.remove();
        }
        match result {
            UpdateResult::Recorded(versions) => {
                self.failures.remove_value(&call.request_id);
                if !call.versions.0.is_empty() {
                    self.recorded_versions.insert_value(call.request_id, versions.clone());
                }
            }
            _ => {
                if !matches!(result, UpdateResult::Undecided(_)) {
                    self.recorded_versions.remove_value(&call.request_id);
                }
                self.failures.insert_value(call.request_id, result.clone());
            }
        }
    }
}

impl ResultSender {
    pub fn set_progress(&self, progress: Progress) {
        self.progress.send_replace(progress);
    }

    /// Frees the payload of a record that is signed as `request`.
    pub fn release_payload(&mut self, request: &Request) {
        self.payload_digest = Some(match self.record.recipients {
            Some(_) => Digest::hash_bytes(&self.record.payload),
            None => request.get_payload_digest(),
        });
        Arc::make_mut(&mut self.record).payload = Bytes::new();
    }

    /// Publishes what `outcome` means, given the reason for which the update would not have been sent.
    pub fn publish_outcome(&mut self, outcome: &Outcome, refusal: Option<&Refusal>) {
        let result = match (outcome, refusal) {
            (Ok(_), Some(Refusal::Diverged)) => UpdateResult::Diverged,
            // Another call has recorded it, perhaps on other content than its predecessors have.
            (Ok(_), Some(Refusal::Failed(_) | Refusal::Duplicate)) => {
                UpdateResult::Undecided(self.build_content())
            }
            _ => self.classify_outcome(outcome),
        };
        self.publish_result(result);
    }

    fn classify_outcome(&self, outcome: &Outcome) -> UpdateResult {
        let streams = &self.record.streams;
        match outcome {
            Ok(_) if streams.iter().all(|it| it.expected_version.is_some()) => {
                UpdateResult::Recorded(self.call.versions.clone())
            }
            Ok(certificate) => {
                let committee = self.chains.reader.pool.identity.consortium.get_committee();
                let request = &certificate.entry.request;
                UpdateResult::Recorded(Versions::read_request(request, streams, &committee))
            }
            Err(Error::Conflict(_)) => UpdateResult::Diverged,
            Err(Error::StreamRejected(_)) => UpdateResult::Rejected,
            Err(
                Error::PredecessorFailed
                | Error::VersionSource(_)
                | Error::Expired
                | Error::ClockBehind(_),
            ) => UpdateResult::Absent(self.build_content()),
            Err(
                Error::Signer(_)
                | Error::Closed
                | Error::Unauthenticated { .. }
                | Error::EarlierCallPending,
            ) => UpdateResult::Undecided(self.build_content()),
            Err(_) => UpdateResult::Invalid(self.build_content()),
        }
    }

    pub(super) fn publish_result(&mut self, result: UpdateResult) {
        let Some(sender) = self.result.take() else { return };
        let Some(batch_number) = self.batch_number else { return drop(sender.send(result)) };
        let (index, call) = (&mut self.chains.state.lock().updates, &self.call);
        index.batch_calls.remove_call(batch_number, call);
        if let Some(conditional_call) = self.conditional_call.take() {
            let is_recorded = matches!(result, UpdateResult::Recorded(_));
            index.conditional_updates.complete_call(conditional_call, &self.record, is_recorded);
        }
        index.store_result(call, &result);
        // Under the lock, so that no index lists a call with a result as pending.
        _ = sender.send(result);
    }

    pub(super) fn build_content(&self) -> Arc<Content> {
        Arc::new(Content {
            record: Record { payload: Bytes::new(), ..Record::clone(&self.record) },
            payload_digest: (self.payload_digest)
                .unwrap_or_else(|| Digest::hash_bytes(&self.record.payload)),
            predecessor_ids: self.predecessor_ids.clone(),
        })
    }
}

impl Drop for ResultSender {
    fn drop(&mut self) {
        if self.result.is_some() {
            let result = match self.record.kind.check_trade_id(&self.record.trade_id) {
                Ok(()) => UpdateResult::Undecided(self.build_content()),
                Err(_) => UpdateResult::Invalid(self.build_content()),
            };
            self.publish_result(result);
        }
    }
}
