//! Ordered mode, which `docs/api.md` specifies. A record joins a chain when its call begins, and
//! goes to a submitter once it cannot commit before an earlier record of that chain.

mod chain;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{CommitCertificate, Position, Request, RequestId};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{sleep, timeout};

use self::chain::{Chain, UnsentRequest};
use crate::Error;
use crate::outcome::Outcome;
use crate::reads::Reader;
use crate::submission::{Job, Recipient};

const HEAD_TIMEOUT: Duration = Duration::from_secs(20);
const LOOKUP_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The trade id of a file's rows, or `None` for the records of an ordered client.
pub(crate) type ChainKey = Option<Arc<str>>;

/// For each chain, the numbers and ids of the entries to look up.
type LookupBatch = Vec<(ChainKey, Vec<(u64, RequestId)>)>;

pub(crate) struct Chains {
    reader: Arc<Reader>,
    runtime: Handle,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    chains: HashMap<ChainKey, Chain>,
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
    /// `None` once the entry is complete, or its chain holds its request.
    error_on_drop: Option<Error>,
}

impl Chains {
    pub fn new(reader: Arc<Reader>) -> Arc<Self> {
        Arc::new(Self { reader, runtime: Handle::current(), state: Mutex::default() })
    }

    /// Registers a call, whose outcome goes to `caller`. It returns a new entry and its `after`, or
    /// `None` if the call needs no request: the id is pending, or the chain has failed.
    pub fn add_call(
        self: &Arc<Self>,
        key: &ChainKey,
        request_id: RequestId,
        has_derived_id: bool,
        caller: oneshot::Sender<Outcome>,
    ) -> Option<(EntryGuard, Option<RequestId>)> {
        let state = &mut *self.state.lock();
        let chain = state.chains.entry(key.clone()).or_default();
        if let Some(callers) = chain.find_callers(request_id) {
            callers.push(caller);
            return None;
        }
        if chain.check_failure(request_id) {
            let _ = caller.send(chain.build_error_outcome(Error::PredecessorFailed));
            return None;
        }
        state.last_number += 1;
        let number = state.last_number;
        // A row without a pending predecessor names its file's label.
        let recorded_id = chain.last_recorded_id.filter(|&id| id != request_id && key.is_none());
        let after = chain.push_entry(number, request_id, has_derived_id, caller).or(recorded_id);
        Some((self.build_guard(key, number, Error::PredecessorFailed), after))
    }

    /// Notes that a call returns the error of `outcome` itself.
    pub fn mark_returned(self: &Arc<Self>, key: &ChainKey, outcome: &Outcome) {
        if let Some(is_observed) = &outcome.is_observed {
            self.update_chain(key, |chain| chain.mark_returned(is_observed));
        }
    }

    fn build_guard(self: &Arc<Self>, key: &ChainKey, number: u64, error: Error) -> EntryGuard {
        EntryGuard { chains: self.clone(), key: key.clone(), number, error_on_drop: Some(error) }
    }

    /// Applies `update`, and then sends the requests and starts the look-up that are due.
    fn update_chain(self: &Arc<Self>, key: &ChainKey, update: impl FnOnce(&mut Chain)) {
        // Dropping a job takes the lock, so this outlives `state`.
        let mut undelivered_jobs = Vec::new();
        let mut state = self.state.lock();
        let Some(chain) = state.chains.get_mut(key) else { return };
        update(chain);
        while let Some((number, unsent)) = chain.take_sendable_request() {
            let recipient = Recipient::Chain(self.build_guard(key, number, Error::Closed));
            let job = Job::new(unsent.request, recipient, unsent.permit);
            undelivered_jobs.extend(match unsent.jobs.upgrade() {
                Some(jobs) => jobs.send(job).err().map(|error| error.0),
                None => Some(job),
            });
        }
        if chain.is_idle() && key.is_some() {
            state.chains.remove(key);
        } else if chain.needs_lookup() && undelivered_jobs.is_empty() {
            state.lookup_keys.insert(key.clone());
            if !std::mem::replace(&mut state.is_looking_up, true) {
                self.runtime.spawn(self.clone().run_lookups());
            }
        }
    }

    /// Runs until no chain needs a look-up.
    async fn run_lookups(self: Arc<Self>) {
        while let Some(batch) = self.take_lookup_batch() {
            let entries = batch.iter().flat_map(|(_, entries)| entries);
            let request_ids = Vec::from_iter(entries.map(|&(_, request_id)| request_id));
            let results = self.find_recorded_ids(&request_ids).await;
            if results.is_none() {
                sleep(LOOKUP_RETRY_DELAY).await;
            }
            let mut results = results.into_iter().flatten();
            for (key, entries) in batch {
                self.update_chain(&key, |chain| {
                    for ((number, _), is_recorded) in entries.into_iter().zip(&mut results) {
                        chain.set_lookup_result(number, is_recorded);
                    }
                });
            }
        }
    }

    fn take_lookup_batch(&self) -> Option<LookupBatch> {
        let state = &mut *self.state.lock();
        let batch = Vec::from_iter(state.lookup_keys.drain().filter_map(|key| {
            let chain = state.chains.get(&key).filter(|chain| chain.needs_lookup())?;
            Some((key, chain.iter_unchecked_ids().collect()))
        }));
        state.is_looking_up = !batch.is_empty();
        state.is_looking_up.then_some(batch)
    }

    /// Returns for each id whether it was recorded at a linearizable head, or `None` after an error.
    async fn find_recorded_ids(&self, request_ids: &[RequestId]) -> Option<Vec<bool>> {
        let head = timeout(HEAD_TIMEOUT, self.reader.get_latest_head()).await.ok()?.ok()?;
        let end = Position(head.map_or(0, |head| head.header.entry_count));
        let origins = self.reader.find_requests(request_ids, end).await.ok()?;
        Some(origins.iter().map(Option::is_some).collect())
    }
}

impl EntryGuard {
    /// Returns `false` once the failure of an earlier entry has removed this one.
    pub fn is_pending(&self) -> bool {
        let state = self.chains.state.lock();
        state.chains.get(&self.key).is_some_and(|chain| chain.has_entry(self.number))
    }

    /// Passes the entry's signed request to its chain, which sends it to `jobs` when that is safe.
    pub fn set_request(
        mut self,
        request: Request,
        permit: OwnedSemaphorePermit,
        jobs: &mpsc::UnboundedSender<Job>,
    ) {
        self.error_on_drop = None;
        let request = UnsentRequest { request, permit, jobs: jobs.downgrade() };
        self.chains.update_chain(&self.key, |chain| chain.set_request(self.number, request));
    }

    pub fn complete_entry(mut self, result: Result<CommitCertificate, Error>) {
        self.error_on_drop = None;
        self.chains.update_chain(&self.key, |chain| chain.complete_entry(self.number, result));
    }
}

impl Drop for EntryGuard {
    fn drop(&mut self) {
        if let Some(error) = self.error_on_drop.take() {
            self.chains.update_chain(&self.key, |it| it.complete_entry(self.number, Err(error)));
        }
    }
}
