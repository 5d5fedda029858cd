//! Ordered mode, files and pipelined stream updates. The `after` of a record in a chain keeps it from
//! committing before an earlier record of that chain.
//!
//! A row, or a record of an ordered client, joins its chain when its call begins. Any other update joins one
//! when its [`Admission`] lets it.

mod admission;
mod batch_order;
mod chain;
mod conditional_updates;
mod failed_records;
mod ordered_streams;
mod prerequisites;
mod recent_map;
mod refused_updates;
mod row_links;
mod updates;
mod version_waiters;
mod wait_graph;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::stream::StreamUpdate;
use kiravale_types::{CommitCertificate, Envelope, Position, Request, RequestId};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::timeout;

pub(crate) use self::admission::{Admission, Refusal, Route};
pub(crate) use self::batch_order::BatchOrder;
use self::batch_order::BatchPredecessors;
pub(crate) use self::chain::Dependency;
use self::chain::{Chain, SignedRequest};
use self::ordered_streams::OrderedStreams;
pub(crate) use self::prerequisites::{Prerequisites, RowPredecessors};
pub(crate) use self::recent_map::RecentMap;
use self::refused_updates::{RefusedUpdate, RefusedUpdates};
pub use self::row_links::PendingRow;
pub(crate) use self::updates::{Progress, ResultSender};
use self::updates::{UpdateIndex, UpdateResult};
use self::version_waiters::VersionWaiters;
use self::wait_graph::WaitGraph;
pub(crate) use self::wait_graph::WaitGuard;
use crate::client::CallPermit;
use crate::outcome::{Outcome, compare_content};
use crate::reads::Reader;
use crate::submission::{Job, Recipient, SignedRecord};
use crate::{Error, Record, Signer, Submission};

/// A look-up only saves signatures, so its timeout grows with the number that it can save.
const MIN_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
const LOOKUP_TIMEOUT_PER_ID: Duration = Duration::from_millis(50);
const MAX_LOOKUP_TIMEOUT: Duration = Duration::from_secs(20);
/// The most concurrent signatures of requests with a new `after`.
const MAX_SIGNING_COUNT: usize = 16;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum ChainKey {
    /// The records of an ordered client.
    Client,
    /// The rows of a file with this trade id.
    Trade(Arc<str>),
    /// Stream updates that each depend on the previous one, from the call with this number.
    Streams(u64),
}

/// The order that a call joins when it begins.
#[derive(Clone, Copy)]
pub(crate) enum Scope {
    /// A row of a file. The payload of one that `is_text` may be recorded with other line ends. One that
    /// `is_refused` ends like a row behind a failed one.
    Row { is_text: bool, is_refused: bool },
    /// A call of an ordered client.
    Ordered,
}

/// What [`Chains::add_call`] has made of a call.
pub(crate) struct AddedCall {
    /// `None` if the call needs no request: the id is pending, or a failed record precedes it.
    pub entry: Option<(EntryGuard, Prerequisites)>,
    /// Fails if the record's `after` is invalid, or it does not state what it builds on.
    pub validity: Result<(), Error>,
    /// Present for a row with streams.
    pub update: Option<(ResultSender, RowPredecessors)>,
}

/// For each chain, the ids to look up.
type LookupBatch = Vec<(ChainKey, Vec<RequestId>)>;

pub(crate) struct Chains {
    reader: Arc<Reader>,
    pub runtime: Handle,
    pub wait_graph: Arc<WaitGraph>,
    version_waiters: VersionWaiters,
    signing_permits: Semaphore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    chains: HashMap<ChainKey, Chain>,
    updates: UpdateIndex,
    rows: BatchOrder,
    /// The rows that are recorded although a row that they build on is not.
    diverged_row_ids: HashSet<RequestId>,
    ordered_streams: OrderedStreams,
    refused_updates: RefusedUpdates,
    last_number: u64,
    /// The chains that wait for the next look-up.
    lookup_keys: HashSet<ChainKey>,
    is_looking_up: bool,
}

/// The owner of one entry of a chain. Dropping it fails that entry and all later ones.
pub(crate) struct EntryGuard {
    chains: Arc<Chains>,
    key: ChainKey,
    number: u64,
    /// The guard of a sent request owns only this revision of the entry.
    revision: Option<u64>,
    /// `None` once the entry is complete, or its chain holds its request.
    error_on_drop: Option<Error>,
}

impl ChainKey {
    /// Returns whether `chain`, which has this key, can be removed.
    fn is_finished(&self, chain: &Chain) -> bool {
        match self {
            Self::Client => false,
            Self::Trade(_) => chain.is_idle(),
            Self::Streams(_) => !chain.has_entries(),
        }
    }
}

impl Scope {
    pub fn ignores_line_ends(self) -> bool {
        matches!(self, Self::Row { is_text: true, .. })
    }
}

impl Chains {
    pub fn new(reader: Arc<Reader>) -> Arc<Self> {
        let signing_permits = Semaphore::new(MAX_SIGNING_COUNT);
        Arc::new(Self {
            reader,
            runtime: Handle::current(),
            wait_graph: Arc::default(),
            version_waiters: VersionWaiters::default(),
            signing_permits,
            state: Mutex::default(),
        })
    }

    /// Registers a call, whose chain sends an outcome to `caller`. The `after` of a row may be `named_row`.
    pub fn add_call(
        self: &Arc<Self>,
        mut scope: Scope,
        record: &Record,
        named_row: Option<PendingRow>,
        caller: oneshot::Sender<Outcome>,
    ) -> AddedCall {
        let state = &mut *self.state.lock();
        state.last_number += 1;
        let (mut prerequisites, mut update) = (Prerequisites::default(), None);
        if let Scope::Ordered = scope {
            let has_base = |update: &_| state.ordered_streams.has_base(update);
            let validity = record.check_after().and(record.check_version_source(has_base));
            let failed_records = &state.chains.entry(ChainKey::Client).or_default().failed_records;
            let replaced_names =
                failed_records.list_stream_names(record.request_id).unwrap_or_default();
            let entry =
                self.add_entry(state, ChainKey::Client, scope, record, prerequisites, caller);
            if entry.is_some() {
                let is_removed = |name: &&String| record.streams.iter().all(|it| it.name != **name);
                state
                    .ordered_streams
                    .remove_streams(Some(replaced_names.iter().filter(is_removed)));
                validity.iter().for_each(|()| state.ordered_streams.insert_record(record));
            }
            return AddedCall { entry, validity, update };
        }
        let key = ChainKey::Trade(record.trade_id.as_str().into());
        let named_row = named_row.map(|row| {
            let link = self.await_recorded_link(record, row.recorded_link);
            (row.trade_id, row.is_successor_recorded, link)
        });
        if !record.streams.is_empty()
            && let Scope::Row { is_refused, .. } = &mut scope
        {
            *is_refused |= record.after.is_some_and(|id| state.diverged_row_ids.contains(&id));
            let sender =
                state.updates.insert_call(state.last_number, record.clone().into(), None, self);
            let mut rows = RowPredecessors::find_rows(&state.rows, record);
            rows.is_refused = *is_refused;
            rows.named_row = named_row.as_ref().map(|it| it.2.clone());
            prerequisites.set_rows(&rows, state.chains.get(&key));
            state.rows.prune_streams();
            state.rows.insert_call(&record.streams, &sender.call);
            update = Some((sender, rows));
        }
        let mut entry = self.add_entry(state, key, scope, record, prerequisites, caller);
        if let (Some(entry), Some(row)) = (&mut entry, named_row) {
            self.link_row(state, entry, record, row);
        }
        AddedCall { entry, validity: record.check_after(), update }
    }

    /// Registers the call of an unordered client, as the next one of `batch`. It fails if
    /// the record's `after` is invalid, or it states no source of an expected version.
    pub fn add_unordered_call(
        self: &Arc<Self>,
        record: Arc<Record>,
        batch: &mut BatchOrder,
    ) -> Result<(Admission, ResultSender), Error> {
        let mut admission = Admission::new(self.clone(), record.clone());
        admission.batch_predecessors =
            Vec::from_iter(record.streams.iter().map(|it| batch.find_predecessors(it)));
        let bases = || admission.batch_predecessors.iter().filter_map(|it| it.base.as_ref());
        let mut sender = {
            let State { updates, last_number, .. } = &mut *self.state.lock();
            *last_number += 1;
            admission.number = Some(*last_number);
            admission.named_call = record.after.and_then(|it| updates.find_call(it, *last_number));
            let streams = record.streams.iter().zip(&admission.batch_predecessors);
            let is_refused = |(update, predecessors): &(&StreamUpdate, &BatchPredecessors)| {
                update.expected_version.is_none()
                    && !record.version_observed
                    && predecessors.base.is_none()
                    && updates.conditional_updates.refuses_append(&update.name)
            };
            admission.refused_streams =
                streams.filter(is_refused).map(|it| it.0.name.clone()).collect();
            admission.batch_number = *batch.number.get_or_insert(*last_number);
            updates.insert_call(*last_number, record.clone(), Some(admission.batch_number), self)
        };
        sender.predecessor_ids = bases().map(|it| it.request_id).chain(record.after).collect();
        let has_base = |update: &_| batch.find_predecessors(update).base.is_some();
        let validity = record.check_after().and(record.check_version_source(has_base));
        batch.insert_call(&record.streams, &sender.call);
        if validity.is_err() {
            sender.publish_result(UpdateResult::Invalid(sender.build_content()));
        }
        validity.map(|()| (admission, sender))
    }

    /// Makes the update of `sender` an entry of the chain that `route` names, or else of a new one. It returns
    /// `None` if that chain no longer ends with its predecessor.
    pub fn add_update_entry(
        self: &Arc<Self>,
        sender: &ResultSender,
        route: &Route,
        caller: oneshot::Sender<Outcome>,
    ) -> Option<EntryGuard> {
        let (number, record) = (sender.call.number, &sender.record);
        let chains = &mut self.state.lock().chains;
        let key = match &route.link {
            Some((key, last_number)) if chains.get(key)?.is_last(*last_number) => key.clone(),
            Some(_) => return None,
            None => ChainKey::Streams(number),
        };
        let after = record.after.filter(|_| route.link.is_none());
        chains.entry(key.clone()).or_default().push_entry(number, record, after, false, caller);
        // An update that joined it could be the one that its `after` waits for.
        if !route.awaits_after {
            sender.set_progress(Progress::Chained(key.clone()));
        }
        Some(self.build_guard(&key, number, Error::Signer("the call was cancelled".into())))
    }

    fn add_entry(
        self: &Arc<Self>,
        State { chains, refused_updates, last_number, .. }: &mut State,
        key: ChainKey,
        scope: Scope,
        record: &Record,
        mut prerequisites: Prerequisites,
        caller: oneshot::Sender<Outcome>,
    ) -> Option<(EntryGuard, Prerequisites)> {
        let (number, chain) = (*last_number, chains.entry(key.clone()).or_default());
        if let Some(callers) = chain.join_entry(record) {
            callers.push(caller);
            return None;
        }
        let is_refused = matches!(scope, Scope::Row { is_refused: true, .. });
        if is_refused {
            chain.failed_records.append_id(record.request_id);
        }
        if is_refused
            || !chain.is_pending(&record.request_id)
                && !chain.failed_records.admit_call(record.request_id)
        {
            match record.streams.is_empty() {
                true => drop(caller.send(Err(Error::PredecessorFailed))),
                false => {
                    let record = Arc::new(record.clone());
                    chain.failed_records.add_update(&record);
                    let update = RefusedUpdate {
                        request_id: record.request_id,
                        record: Some(record),
                        callers: vec![caller],
                    };
                    refused_updates.add_updates(vec![update], self);
                }
            }
            return None;
        }
        // A request has one `after`, so a row with its own is signed only after its trade's earlier rows.
        let after = record.after.filter(|id| key != ChainKey::Client && !chain.is_pending(id));
        prerequisites.earlier_outcomes =
            after.map(|_| chain.subscribe_to_outcomes()).unwrap_or_default();
        chain.push_entry(number, record, after, scope.ignores_line_ends(), caller);
        Some((self.build_guard(&key, number, Error::PredecessorFailed), prerequisites))
    }

    /// Returns `submission`, which then compares the entry of an [`Error::Conflict`] with `record`.
    pub fn expect_content(&self, submission: Submission, record: &Record) -> Submission {
        let identity = self.reader.pool.identity.clone();
        Submission { record: Some(Box::new((record.clone(), identity))), ..submission }
    }

    pub fn list_failed_ids(&self) -> Vec<RequestId> {
        let state = self.state.lock();
        state
            .chains
            .get(&ChainKey::Client)
            .map(|chain| chain.failed_records.list_ids())
            .unwrap_or_default()
    }

    /// `record` is present if the caller could build it.
    pub fn fail_record(&self, request_id: RequestId, record: Option<Record>) {
        let mut state = self.state.lock();
        let chain = state.chains.entry(ChainKey::Client).or_default();
        if !chain.is_pending(&request_id) {
            if record.as_ref().is_some_and(|it| !it.streams.is_empty()) {
                // Such an id may be recorded with other content than this call has.
                chain.failed_records.remove_recorded_id(request_id);
            }
            chain.failed_records.append_id(request_id);
            match record {
                Some(record) if record.streams.is_empty() => {}
                Some(record) => chain.failed_records.add_update(&record.into()),
                None => chain.failed_records.add_unknown_record(request_id),
            }
        }
    }

    pub fn skip_failed_records(&self, request_ids: &[RequestId]) {
        let State { chains, ordered_streams, .. } = &mut *self.state.lock();
        let Some(Chain { failed_records, .. }) = chains.get_mut(&ChainKey::Client) else { return };
        for &request_id in request_ids {
            ordered_streams.remove_streams(
                failed_records.list_stream_names(request_id).as_ref().map(|it| it.iter()),
            );
            failed_records.remove_id(request_id);
        }
    }

    fn build_guard(self: &Arc<Self>, key: &ChainKey, number: u64, error: Error) -> EntryGuard {
        EntryGuard {
            chains: self.clone(),
            key: key.clone(),
            number,
            revision: None,
            error_on_drop: Some(error),
        }
    }

    /// Applies `update`, and then sends the requests and starts the signatures and the look-up that are due.
    fn update_chain(self: &Arc<Self>, key: &ChainKey, update: impl FnOnce(&mut Chain)) {
        // Dropping a job takes the lock, so this outlives `state`.
        let mut undelivered_jobs = Vec::new();
        let mut state = self.state.lock();
        let Some(chain) = state.chains.get_mut(key) else { return };
        update(chain);
        while let Some((number, revision, signed)) = chain.take_sendable_request() {
            let mut guard = self.build_guard(key, number, Error::Closed);
            guard.revision = Some(revision);
            let job = Job::new(signed.record.clone(), Recipient::Chain(guard));
            undelivered_jobs.extend(match signed.jobs.upgrade() {
                Some(jobs) => jobs.send(job).err().map(|error| error.0),
                None => Some(job),
            });
        }
        let outdated_requests = std::mem::take(&mut chain.outdated_requests);
        let refused_updates = std::mem::take(&mut chain.refused_updates);
        if key.is_finished(chain) {
            state.chains.remove(key);
        } else if chain.has_broken_link() && undelivered_jobs.is_empty() {
            state.lookup_keys.insert(key.clone());
            if !std::mem::replace(&mut state.is_looking_up, true) {
                self.runtime.spawn(self.clone().run_lookups());
            }
        }
        state.refused_updates.add_updates(refused_updates, self);
        drop(state);
        for (number, signed) in outdated_requests {
            self.runtime.spawn(self.build_guard(key, number, Error::Closed).sign_again(signed));
        }
    }

    /// Runs until no chain has a broken link.
    async fn run_lookups(self: Arc<Self>) {
        while let Some(batch) = self.take_lookup_batch() {
            let request_ids = Vec::from_iter(batch.iter().flat_map(|(_, ids)| ids).copied());
            let duration = MIN_LOOKUP_TIMEOUT + LOOKUP_TIMEOUT_PER_ID * request_ids.len() as u32;
            let duration = duration.min(MAX_LOOKUP_TIMEOUT);
            let result = timeout(duration, self.find_recorded_ids(&request_ids)).await;
            let recorded_ids = result.ok().flatten().unwrap_or_default();
            for (key, request_ids) in batch {
                self.update_chain(&key, |chain| {
                    for id in request_ids.iter().filter(|&id| recorded_ids.contains(id)) {
                        chain.mark_recorded(id);
                    }
                    chain.replace_broken_links();
                });
            }
        }
    }

    fn take_lookup_batch(&self) -> Option<LookupBatch> {
        let state = &mut *self.state.lock();
        let batch = Vec::from_iter(state.lookup_keys.drain().filter_map(|key| {
            let chain = state.chains.get(&key).filter(|chain| chain.has_broken_link())?;
            Some((key, chain.list_unchecked_ids()))
        }));
        state.is_looking_up = !batch.is_empty();
        state.is_looking_up.then_some(batch)
    }

    /// Returns those of `request_ids` that are recorded, or `None` after an error.
    async fn find_recorded_ids(&self, request_ids: &[RequestId]) -> Option<HashSet<RequestId>> {
        let head = self.reader.read_range(Position(0), 0).await.ok()?.head?;
        let end = Position(head.header.entry_count);
        let origins = self.reader.find_requests(request_ids, end, false).await.ok()?;
        Some(
            request_ids
                .iter()
                .zip(origins)
                .filter_map(|(&id, origin)| origin.and(Some(id)))
                .collect(),
        )
    }
}

impl Dependency {
    /// Signs `envelope` with this `after`, and adds the hint.
    pub async fn sign_request(
        self,
        signer: &dyn Signer,
        envelope: Envelope,
        payload: &[u8],
    ) -> Result<Request, Error> {
        let envelope = Envelope { after: self.after, ..envelope };
        let signature = signer.sign_message(&envelope.get_signing_message()).await?;
        let request = Request::assemble(&envelope, &signature, payload)?;
        Ok(self.hint.map(|hint| request.add_hint(hint)).unwrap_or(request))
    }
}

impl EntryGuard {
    /// Returns `None` once the failure of an earlier entry has removed this one, or this guard's
    /// request is withdrawn.
    pub fn get_dependency(&self) -> Option<Dependency> {
        let state = self.chains.state.lock();
        state.chains.get(&self.key).filter(|it| self.is_owner(it))?.get_dependency(self.number)
    }

    /// Passes the entry's signed request to its chain, which sends it to `jobs` after earlier ones.
    pub fn set_request(
        self,
        record: SignedRecord,
        permit: Arc<CallPermit>,
        jobs: &mpsc::UnboundedSender<Job>,
    ) {
        self.store_request(SignedRequest { record, _permit: permit, jobs: jobs.downgrade() });
    }

    /// Returns `false` if the entry has another outcome, or a new request replaces this one.
    pub fn complete_entry(mut self, result: Result<CommitCertificate, Error>) -> bool {
        self.error_on_drop = None;
        // The chain would fail the successors of a conflict.
        let result = match result {
            Err(Error::Conflict(certificate)) if let Some(record) = self.find_text_update() => {
                compare_content(&record, &self.chains.reader.pool.identity, true, *certificate)
            }
            result => result,
        };
        self.report_result(result)
    }

    fn find_text_update(&self) -> Option<Arc<Record>> {
        self.chains.state.lock().chains.get(&self.key)?.find_text_update(self.number)
    }

    fn store_request(mut self, signed: SignedRequest) {
        self.error_on_drop = None;
        self.chains.update_chain(&self.key, |chain| chain.set_request(self.number, signed));
    }

    /// Replaces the `after` of `signed`, and keeps its `expires_at`.
    async fn sign_again(self, signed: SignedRequest) {
        let chains = self.chains.clone();
        let _permit = chains.signing_permits.acquire().await;
        let Some(dependency) = self.get_dependency() else { return };
        let (signer, outdated) = (&*chains.reader.pool.identity.signer, &signed.record.request);
        match dependency.sign_request(signer, outdated.to_envelope(), outdated.get_payload()).await
        {
            Ok(request) => {
                let record = SignedRecord { request, ..signed.record };
                self.store_request(SignedRequest { record, ..signed });
            }
            Err(error) => _ = self.complete_entry(Err(error)),
        }
    }

    fn is_owner(&self, chain: &Chain) -> bool {
        chain.get_revision(self.number).is_some_and(|it| self.revision.unwrap_or(it) == it)
    }

    fn report_result(&self, result: Result<CommitCertificate, Error>) -> bool {
        let mut is_owner = false;
        self.chains.update_chain(&self.key, |chain| {
            is_owner = self.is_owner(chain);
            if is_owner {
                chain.complete_entry(self.number, result);
            }
        });
        is_owner
    }
}

impl std::fmt::Debug for Chains {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let state = self.state.lock();
        (formatter.debug_struct("Chains"))
            .field("chain_count", &state.chains.len())
            .field(
                "update_count",
                &(state.updates.get_pending_count() + self.wait_graph.get_entry_count()),
            )
            .finish()
    }
}

impl Drop for EntryGuard {
    fn drop(&mut self) {
        if let Some(error) = self.error_on_drop.take() {
            self.report_result(Err(error));
        }
    }
}
