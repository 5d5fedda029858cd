//! Ordered mode, files and pipelined stream updates. A record joins a chain when its call begins, and
//! its `after` keeps it from committing before an earlier record of that chain.

mod chain;
mod earlier_updates;
mod failed_records;
mod recent_map;
mod refused_updates;
mod updates;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{CommitCertificate, Envelope, Position, Request, RequestId};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::timeout;

pub(crate) use self::chain::Dependency;
use self::chain::{Chain, SignedRequest};
use self::refused_updates::{RefusedUpdate, RefusedUpdates};
use self::updates::UpdateIndex;
pub(crate) use self::updates::{LastUpdates, Predecessors, ResultSender, Scope};
use crate::outcome::{Outcome, compare_content};
use crate::reads::Reader;
use crate::submission::{Job, Recipient, SignedRecord};
use crate::{Error, Record, Signer};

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

/// What [`Chains::add_call`] has made of a call.
pub(crate) struct AddedCall {
    /// `None` if the call needs no request: the id is pending, or a failed record precedes it.
    pub entry: Option<(EntryGuard, Prerequisites)>,
    /// Fails if the record's `after` is invalid, or it does not state what it builds on.
    pub validity: Result<(), Error>,
    /// Present for a stream update outside ordered mode.
    pub update: Option<AddedUpdate>,
}

pub(crate) struct AddedUpdate {
    pub predecessors: Predecessors,
    pub result_sender: ResultSender,
    /// Whether it is valid and has joined the chain of one of `predecessors`, and so fails with any
    /// earlier entry.
    pub has_joined_chain: bool,
}

/// What an entry depends on, and its `after` cannot require. It precedes the entry's signature.
pub(crate) struct Prerequisites {
    /// The outcomes of earlier entries of its chain. A failure of those removes it from the chain.
    earlier_outcomes: Vec<oneshot::Receiver<Outcome>>,
    predecessors: Predecessors,
}

/// For each chain, the ids to look up.
type LookupBatch = Vec<(ChainKey, Vec<RequestId>)>;

pub(crate) struct Chains {
    reader: Arc<Reader>,
    pub runtime: Handle,
    signing_permits: Semaphore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    chains: HashMap<ChainKey, Chain>,
    updates: UpdateIndex,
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

impl Prerequisites {
    pub fn is_empty(&self) -> bool {
        self.earlier_outcomes.is_empty() && self.predecessors.is_empty()
    }

    /// Returns whether the entry may be signed.
    pub async fn await_admission(self) -> bool {
        for outcome in self.earlier_outcomes {
            _ = outcome.await;
        }
        self.predecessors.await_admission().await
    }
}

impl Chains {
    pub fn new(reader: Arc<Reader>) -> Arc<Self> {
        let signing_permits = Semaphore::new(MAX_SIGNING_COUNT);
        Arc::new(Self {
            reader,
            runtime: Handle::current(),
            signing_permits,
            state: Mutex::default(),
        })
    }

    /// Registers a call, whose chain sends an outcome to `caller`.
    pub fn add_call(
        self: &Arc<Self>,
        scope: &Scope,
        record: &Record,
        caller: oneshot::Sender<Outcome>,
    ) -> AddedCall {
        let state = &mut *self.state.lock();
        state.last_number += 1;
        let number = state.last_number;
        let (predecessors, validity) = state.updates.find_predecessors(record, scope, self);
        let key = match scope {
            Scope::Ordered => ChainKey::Client,
            Scope::Row { .. } => ChainKey::Trade(record.trade_id.as_str().into()),
            Scope::Call(_) => (predecessors.iter_linkable_entries(record))
                .find(|(key, number)| state.chains.get(key).is_some_and(|it| it.is_last(*number)))
                .map_or(ChainKey::Streams(number), |(key, _)| key.clone()),
        };
        let result_sender = (!record.streams.is_empty()).then(|| {
            state.updates.insert_call(
                record,
                scope,
                (key.clone(), number),
                &predecessors,
                validity.is_ok(),
                self,
            )
        });
        let validity = record.check_after().and(validity);
        let update = result_sender.flatten().map(|result_sender| AddedUpdate {
            predecessors: predecessors.clone(),
            result_sender,
            has_joined_chain: validity.is_ok()
                && matches!(key, ChainKey::Streams(first) if first != number),
        });
        let entry = self.add_entry(state, key, scope, record, predecessors, caller);
        AddedCall { entry, validity, update }
    }

    fn add_entry(
        self: &Arc<Self>,
        State { chains, refused_updates, last_number, .. }: &mut State,
        key: ChainKey,
        scope: &Scope,
        record: &Record,
        predecessors: Predecessors,
        caller: oneshot::Sender<Outcome>,
    ) -> Option<(EntryGuard, Prerequisites)> {
        let (number, chain) = (*last_number, chains.entry(key.clone()).or_default());
        // The calls of an unordered client share no request and no list of failures.
        if !matches!(key, ChainKey::Streams(_)) {
            if let Some(callers) = chain.join_entry(record) {
                callers.push(caller);
                return None;
            }
            if !chain.is_pending(&record.request_id)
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
        }
        // A request has one `after`, so a row with its own is signed only after its trade's earlier rows.
        let after = record.after.filter(|id| key != ChainKey::Client && !chain.is_pending(id));
        let prerequisites = Prerequisites {
            earlier_outcomes: after.map(|_| chain.subscribe_to_outcomes()).unwrap_or_default(),
            predecessors: predecessors
                .remove_implied(|(other, number)| *other == key && chain.contains_entry(*number)),
        };
        chain.push_entry(number, record, after, scope.ignores_line_ends(), caller);
        let cancellation_error = match key {
            ChainKey::Streams(_) => Error::Signer("the call was cancelled".into()),
            _ => Error::PredecessorFailed,
        };
        Some((self.build_guard(&key, number, cancellation_error), prerequisites))
    }

    pub fn list_failed_ids(&self) -> Vec<RequestId> {
        let state = self.state.lock();
        state
            .chains
            .get(&ChainKey::Client)
            .map(|chain| chain.failed_records.list_ids())
            .unwrap_or_default()
    }

    pub fn fail_record(&self, request_id: RequestId) {
        let mut state = self.state.lock();
        let chain = state.chains.entry(ChainKey::Client).or_default();
        if !chain.is_pending(&request_id) {
            chain.failed_records.append_id(request_id);
        }
    }

    pub fn skip_failed_records(&self, request_ids: &[RequestId]) {
        let State { chains, updates, .. } = &mut *self.state.lock();
        let Some(chain) = chains.get_mut(&ChainKey::Client) else { return };
        for &request_id in request_ids {
            // A rival may have made the versions that the skipped update was to make.
            chain
                .failed_records
                .remove_id(request_id)
                .iter()
                .for_each(|it| updates.reset_stream(it));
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
        permit: Arc<OwnedSemaphorePermit>,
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
            .field("update_count", &state.updates.get_pending_count())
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
