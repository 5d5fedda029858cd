//! Ordered mode, which `docs/api.md` specifies. A record joins a chain when its call begins, and
//! its `after` keeps it from committing before an earlier record of that chain.

mod chain;
mod failed_records;
mod refused_updates;
mod stream_routes;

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
use self::refused_updates::RefusedUpdates;
pub use self::stream_routes::ReadMarker;
pub(crate) use self::stream_routes::SharedFlag;
use self::stream_routes::{ChainMember, Predecessors, StreamRoutes};
use crate::outcome::Outcome;
use crate::reads::Reader;
use crate::submission::{Job, Recipient};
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
    /// Pipelined updates of streams, from the call with this number. A failure blocks no later call.
    Streams(u64),
}

/// The outcomes of records that no link can require. Each precedes the signature of an entry, and
/// with `true` it must be a certificate.
pub(crate) type Prerequisites = Vec<(oneshot::Receiver<Outcome>, bool)>;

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
    stream_routes: StreamRoutes,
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

    /// Registers a call, whose outcome goes through `caller` to `submission`. It returns a new entry, or
    /// `None` if the call needs no request: the id is pending, or a failed record precedes it.
    ///
    /// Without a `key`, the record joins the chain of a pending update of one of its streams.
    pub fn add_call(
        self: &Arc<Self>,
        key: Option<ChainKey>,
        record: &Record,
        caller: oneshot::Sender<Outcome>,
        submission: &mut Submission,
    ) -> Option<(EntryGuard, Prerequisites)> {
        let State { chains, stream_routes, refused_updates, last_number, .. } =
            &mut *self.state.lock();
        let is_pending = |chains: &HashMap<_, Chain>, (key, request_id): &ChainMember| {
            chains.get(key).is_some_and(|chain| chain.is_pending(request_id))
        };
        *last_number += 1;
        let (number, request_id) = (*last_number, record.request_id);
        let marker = &mut submission.read_marker;
        let Predecessors { pending: mut predecessors, has_failed: follows_failure } =
            stream_routes.find_predecessors(record, marker, |it| is_pending(chains, it));
        let after = record.after.filter(|_| key.is_none());
        let key = key.unwrap_or_else(|| {
            let retried = stream_routes.find_record(request_id).filter(|it| is_pending(chains, it));
            let can_join = |((key, id), is_required): &&(ChainMember, bool)| {
                *is_required && after.is_none_or(|it| it == *id) && chains[key].is_last(*id)
            };
            let member = retried.or_else(|| Some(predecessors.iter().find(can_join)?.0.clone()));
            member.map_or(ChainKey::Streams(number), |(key, _)| key)
        });
        if let Some(callers) = chains.get_mut(&key).and_then(|it| it.join_entry(request_id)) {
            callers.push(caller);
            stream_routes.join_record(record, marker);
            return None;
        }
        submission.has_failed = (!record.streams.is_empty()).then(SharedFlag::default);
        if let Some(has_failed) = submission.has_failed.as_ref().filter(|_| key != ChainKey::Client)
        {
            stream_routes
                .insert_record(&key, record, has_failed, marker, |it| is_pending(chains, it));
        }
        let chain = chains.entry(key.clone()).or_insert_with(|| Chain::new_after(after));
        let is_admitted = match key {
            ChainKey::Streams(_) => !follows_failure,
            ChainKey::Trade(_) if follows_failure => {
                chain.failed_records.append_id(request_id);
                false
            }
            _ => chain.failed_records.admit_call(request_id),
        };
        if !is_admitted {
            submission.has_failed.iter().for_each(|flag| flag.set_value(true));
            if key.is_finished(chain) {
                chains.remove(&key);
            }
            match record.streams.is_empty() {
                true => drop(caller.send(Err(Error::PredecessorFailed))),
                false => refused_updates.add_updates(vec![(request_id, vec![caller])], self),
            }
            return None;
        }
        predecessors.retain(|(member, _)| member.0 != key);
        predecessors.extend(chain.find_unlinked_update().map(|id| ((key.clone(), id), true)));
        // A request has one `after`, so a row with its own is signed only after its trade's earlier
        // rows. A failure of those removes it from the chain.
        let row_after =
            record.after.filter(|id| matches!(key, ChainKey::Trade(_)) && !chain.is_pending(id));
        if row_after.is_some() {
            predecessors.extend(chain.iter_unawaited_ids().map(|id| ((key.clone(), id), false)));
        }
        chain.push_entry(number, request_id, row_after, submission.has_failed.clone(), caller);
        let mut prerequisites = Vec::new();
        for ((other_key, id), is_required) in &predecessors {
            let (sender, receiver) = oneshot::channel();
            let callers = chains.get_mut(other_key).and_then(|chain| chain.join_entry(*id));
            callers.expect("the predecessor is pending").push(sender);
            prerequisites.push((receiver, *is_required));
        }
        Some((self.build_guard(&key, number, Error::PredecessorFailed), prerequisites))
    }

    /// Call it when the caller has read the stream `name`, on which its next update then builds.
    pub fn remove_failed_updates(&self, name: &str) {
        self.state.lock().stream_routes.remove_failed_updates(name);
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
        if chain.join_entry(request_id).is_none() {
            chain.failed_records.append_id(request_id);
        }
    }

    pub fn skip_failed_records(&self, request_ids: &[RequestId]) {
        if let Some(chain) = self.state.lock().chains.get_mut(&ChainKey::Client) {
            request_ids.iter().for_each(|&request_id| chain.failed_records.remove_id(request_id));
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
            let job = Job::new(signed.request.clone(), Recipient::Chain(guard));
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
        request: Request,
        permit: OwnedSemaphorePermit,
        jobs: &mpsc::UnboundedSender<Job>,
    ) {
        self.store_request(SignedRequest { request, _permit: permit, jobs: jobs.downgrade() });
    }

    pub fn complete_entry(mut self, result: Result<CommitCertificate, Error>) {
        self.error_on_drop = None;
        self.report_result(result);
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
        let (signer, outdated) = (&*chains.reader.pool.identity.signer, &signed.request);
        match dependency.sign_request(signer, outdated.to_envelope(), outdated.get_payload()).await
        {
            Ok(request) => self.store_request(SignedRequest { request, ..signed }),
            Err(error) => self.complete_entry(Err(error)),
        }
    }

    fn is_owner(&self, chain: &Chain) -> bool {
        self.revision.is_none() || self.revision == chain.get_revision(self.number)
    }

    fn report_result(&self, result: Result<CommitCertificate, Error>) {
        self.chains.update_chain(&self.key, |chain| {
            if self.is_owner(chain) {
                chain.complete_entry(self.number, result);
            }
        });
    }
}

impl Drop for EntryGuard {
    fn drop(&mut self) {
        if let Some(error) = self.error_on_drop.take() {
            self.report_result(Err(error));
        }
    }
}
