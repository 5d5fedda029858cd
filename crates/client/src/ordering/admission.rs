//! When the update of an unordered client may be sent (`docs/streams.md`, "Pipelining").
//!
//! 1. An update is recorded only behind the predecessors that its caller states: the record that `after`
//!    names, and the preceding update of each stream in its batch. It waits for no other call.
//! 2. A predecessor needs the content of its call: for `after`, the client's last earlier call with that id.
//! 3. Without `version_observed` or such an update in its batch, the record in `after` has made each expected
//!    version above 0. The validators check that the stream still has it, so no other record lies between.
//! 4. An append that states nothing about its stream can be refused: see `conditional_updates`.
//!
//! Only an `after` can name a later call. An earlier update of the batch is no predecessor if it waits for
//! this one through an `after`.
//!
//! A link to one pending predecessor lets the update be sent earlier, and changes no outcome.

use std::collections::HashSet;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use kiravale_types::stream::StreamUpdate;
use kiravale_types::{CommitCertificate, RequestId};
use tokio::time::{Instant, sleep, timeout};

use super::batch_order::BatchPredecessors;
use super::updates::{NamedCall, Progress, UpdateCall, UpdateResult, Versions};
use super::wait_graph::WaitGuard;
use super::{ChainKey, Chains};
use crate::expiry::RETRY_DELAY;
use crate::{Error, Record};

/// The first delay between two look-ups, or searches for a cycle. It doubles up to [`RETRY_DELAY`].
const MIN_POLL_DELAY: Duration = Duration::from_millis(20);

/// What one record builds on.
pub(crate) struct Admission {
    pub(super) chains: Arc<Chains>,
    pub record: Arc<Record>,
    /// `None` if no other call of its client affects it.
    pub(super) number: Option<u64>,
    /// The number of the first call of its batch.
    pub(super) batch_number: u64,
    /// One for each of its streams.
    pub(super) batch_predecessors: Vec<BatchPredecessors>,
    pub(super) named_call: Option<NamedCall>,
    /// The streams on which rule 4 refuses it, unless the record in `after` updates them.
    pub(super) refused_streams: Vec<String>,
    /// Whether an earlier call with its id was pending at its start.
    pub is_retry: bool,
    /// Whether it may get [`Refusal::Expected`].
    pub needs_lookup: bool,
    wait_guard: WaitGuard,
    start_time: Instant,
    /// The versions that the record in `after` has made, once it is known to be recorded.
    source_versions: Option<Versions>,
    /// The earlier calls of its batch that wait for it, by number.
    successor_numbers: HashSet<u64>,
}

/// How an update may be sent.
#[derive(Default)]
pub(crate) struct Route {
    /// The chain and the number of the entry that it must follow. All other predecessors are recorded.
    pub link: Option<(ChainKey, u64)>,
    /// Whether the validators must wait for its `after`, in which case it has no `link`.
    pub awaits_after: bool,
}

/// Why an update is not sent.
pub(crate) enum Refusal {
    /// A predecessor is refused. It may be the retry of a recorded update, so its result is still open.
    Expected,
    /// A predecessor does not have the content of its call. If the update is recorded, it builds on other content.
    Diverged,
    /// It appends to this stream, and states nothing. If it is recorded, it has no predecessor there.
    UnstatedAppend(String),
    /// The ledger holds its id.
    Duplicate,
    Failed(Error),
}

impl Admission {
    /// Returns the admission of a record that depends on no other call.
    pub fn new(chains: Arc<Chains>, record: Arc<Record>) -> Self {
        let wait_guard = chains.wait_graph.add_call(record.request_id, record.after);
        Self {
            is_retry: wait_guard.has_earlier_call(),
            wait_guard,
            batch_predecessors: vec![BatchPredecessors::default(); record.streams.len()],
            chains,
            record,
            number: None,
            batch_number: 0,
            named_call: None,
            refused_streams: Vec::new(),
            needs_lookup: false,
            start_time: Instant::now(),
            source_versions: None,
            successor_numbers: HashSet::new(),
        }
    }

    /// Returns the guard that lists the call as waiting for its `after`.
    pub fn into_wait_guard(self) -> WaitGuard {
        self.wait_guard
    }

    /// Returns whether the record may have to wait for another.
    pub fn has_predecessor(&self) -> bool {
        self.record.after.is_some()
            || self.batch_predecessors.iter().any(|it| it.base.is_some() || it.competitor.is_some())
    }

    /// Waits until the record would wait for no other, neither here nor at the validators.
    pub async fn await_predecessors(&mut self) {
        let awaits_after = match self.record.streams.is_empty() {
            // Such a record is sent whatever the result of that call is.
            true => match self.named_call.take() {
                Some(NamedCall::Pending(call)) => {
                    !matches!(call.result.clone().await, UpdateResult::Recorded(_))
                }
                _ => true,
            },
            false => self.find_route(false).await.is_ok_and(|route| route.awaits_after),
        };
        // The request is not signed yet, so its lifetime has not begun.
        while awaits_after && let Err(Refusal::Failed(Error::Expired)) = self.await_source().await {
            self.start_time = Instant::now();
        }
    }

    /// Waits until no earlier call with its id is pending, because such a call can still record that id.
    /// It fails with [`Error::EarlierCallPending`] once one waits for a missing record.
    pub async fn await_earlier_calls(&self) -> Result<(), Error> {
        let mut delay = MIN_POLL_DELAY;
        while self.wait_guard.has_earlier_call() {
            for target in self.wait_guard.list_earlier_targets() {
                let end = self.wait_guard.find_path_end(target);
                let is_missing = match end.filter(|&it| it != self.record.request_id) {
                    Some(end) if self.chains.wait_graph.contains_call(end) => false,
                    Some(end) => self.chains.find_entry(end).await?.is_none(),
                    None => true,
                };
                if is_missing && self.wait_guard.has_earlier_call() {
                    return Err(Error::EarlierCallPending);
                }
            }
            sleep(delay).await;
            delay = RETRY_DELAY.min(2 * delay);
        }
        Ok(())
    }

    /// Waits until the record may be sent with its own `after`. Otherwise it returns its error if the
    /// ledger lacks its id.
    pub async fn await_admission(&mut self) -> Result<(), Error> {
        self.find_route(false).await.map(drop).map_err(|it| it.to_error())
    }

    /// Waits until the update may be sent. It can be cancelled and repeated.
    pub async fn find_route(&mut self, may_link: bool) -> Result<Route, Refusal> {
        let (record, mut route) = (self.record.clone(), Route::default());
        let mut source_versions = self.await_named_call(may_link, &mut route).await?;
        let mut unstated_updates = Vec::new();
        for (update, predecessors) in record.streams.iter().zip(self.batch_predecessors.clone()) {
            let may_link = may_link && (record.after.is_none() || source_versions.is_some());
            let has_base = self.await_batch(update, predecessors, may_link, &mut route).await?;
            if update.expected_version > Some(0) && !has_base && !record.version_observed {
                unstated_updates.push(update);
            }
        }
        for update in unstated_updates {
            if record.after.is_some() && source_versions.is_none() {
                source_versions = Some(self.await_source().await?);
            }
            let source_version =
                source_versions.as_ref().and_then(|it| it.get_version(&update.name));
            if update.expected_version > source_version {
                return match route.link {
                    // The result of the linked call may show the version.
                    Some(_) => Box::pin(self.find_route(false)).await,
                    None => Err(Refusal::Failed(Error::VersionSource(update.name.clone()))),
                };
            }
        }
        for name in self.refused_streams.clone() {
            if record.after.is_some() && source_versions.is_none() {
                source_versions = Some(self.await_source().await?);
            }
            if source_versions.as_ref().is_none_or(|it| it.get_version(&name).is_none()) {
                return match route.link {
                    // If it is recorded, the result of the linked call shows on which content.
                    Some(_) => Box::pin(self.find_route(false)).await,
                    None => Err(Refusal::UnstatedAppend(name)),
                };
            }
        }
        route.awaits_after = record.after.is_some() && source_versions.is_none();
        Ok(route)
    }

    /// Returns the versions that the record in `after` makes, or `None` if the client knows nothing of it.
    async fn await_named_call(
        &mut self,
        may_link: bool,
        route: &mut Route,
    ) -> Result<Option<Versions>, Refusal> {
        while self.source_versions.is_none() {
            let (result, was_pending) = match self.named_call.clone() {
                None => return Ok(None),
                Some(NamedCall::Completed(result)) => (result, false),
                Some(NamedCall::Pending(call)) => {
                    match self.await_call(&call, may_link, route).await? {
                        Some(result) => (result, true),
                        None => return Ok(Some(call.versions.clone())),
                    }
                }
            };
            match result {
                UpdateResult::Recorded(versions) => self.source_versions = Some(versions),
                UpdateResult::Diverged => return Err(Refusal::Diverged),
                // Another client may have recorded the id since.
                UpdateResult::Absent(_)
                    if !was_pending && self.find_entry(self.get_after()).await?.is_some() =>
                {
                    self.await_source().await?;
                }
                UpdateResult::Absent(_) | UpdateResult::Rejected => {
                    return Err(Refusal::Failed(Error::PredecessorFailed));
                }
                UpdateResult::Undecided(_) | UpdateResult::Invalid(_) => {
                    _ = self.await_source().await?
                }
            }
        }
        Ok(self.source_versions.clone())
    }

    /// Returns whether `update` builds on one of its batch.
    async fn await_batch(
        &mut self,
        update: &StreamUpdate,
        BatchPredecessors { competitor, base }: BatchPredecessors,
        may_link: bool,
        route: &mut Route,
    ) -> Result<bool, Refusal> {
        let mut end_number = competitor.and(self.number).unwrap_or(0);
        while let Some(call) = self.find_competitor(update, end_number) {
            self.await_earlier_call(&call, false, route).await?;
            end_number = call.number;
        }
        let Some(base) = base else { return Ok(false) };
        match self.await_earlier_call(&base, may_link, route).await? {
            None => Ok(!self.successor_numbers.contains(&base.number)),
            Some(UpdateResult::Recorded(_)) => Ok(true),
            Some(UpdateResult::Undecided(_)) => Err(Refusal::Failed(Error::PredecessorFailed)),
            Some(_) => Err(Refusal::Diverged),
        }
    }

    fn find_competitor(&self, update: &StreamUpdate, end_number: u64) -> Option<Arc<UpdateCall>> {
        let updates = &self.chains.state.lock().updates;
        updates.batch_calls.find_competitor(self.batch_number, update, end_number)
    }

    /// Like [`Admission::await_call`], for an earlier call of its batch. If that waits for this one, it joins
    /// `successor_numbers`, and has no result.
    async fn await_earlier_call(
        &mut self,
        call: &UpdateCall,
        may_link: bool,
        route: &mut Route,
    ) -> Result<Option<UpdateResult>, Refusal> {
        if self.successor_numbers.contains(&call.number) {
            return Ok(None);
        }
        let edge = self.wait_guard.set_edge(call.request_id);
        tokio::select! {
            biased;
            result = self.await_call(call, may_link, route) => return result,
            () = self.await_cycle(call) => drop(edge),
        }
        self.successor_numbers.insert(call.number);
        Ok(None)
    }

    /// Returns once `call` waits for this one.
    async fn await_cycle(&self, call: &UpdateCall) {
        // Each cycle has an `after`, so the other calls on it need not search.
        let Some(after) = call.after else { return pending().await };
        let mut delay = MIN_POLL_DELAY;
        while self.wait_guard.find_path_end(after) != Some(self.record.request_id) {
            sleep(delay).await;
            delay = RETRY_DELAY.min(2 * delay);
        }
    }

    /// Returns the result of `call`, or `None` if the link of `route` implies that it is recorded.
    async fn await_call(
        &self,
        call: &UpdateCall,
        may_link: bool,
        route: &mut Route,
    ) -> Result<Option<UpdateResult>, Refusal> {
        if let Some(result) = call.result.clone().now_or_never() {
            return Ok(Some(result));
        }
        if let Some((key, number)) = &route.link
            && call.number <= *number
            && self
                .chains
                .state
                .lock()
                .chains
                .get(key)
                .is_some_and(|it| it.contains_entry(call.number))
        {
            return Ok(None);
        }
        let (may_link, mut progress) = (may_link && route.link.is_none(), call.progress.clone());
        let is_of_use = |progress: &Progress| match progress {
            Progress::Unsent => false,
            Progress::Chained(_) => may_link,
            Progress::Refused => self.needs_lookup,
        };
        let progress = async { progress.wait_for(is_of_use).await.map(|it| it.clone()) };
        tokio::select! {
            biased;
            result = call.result.clone() => Ok(Some(result)),
            Ok(progress) = progress => {
                let Progress::Chained(key) = progress else { return Err(Refusal::Expected) };
                route.link = Some((key, call.number));
                Ok(None)
            }
        }
    }

    /// Waits until the ledger holds the record in `after`, and returns the versions that it has made.
    async fn await_source(&mut self) -> Result<Versions, Refusal> {
        let (identity, after) = (&self.chains.reader.pool.identity, self.get_after());
        let mut signal = self.wait_guard.subscribe_to_after().expect("the record has an `after`");
        let waiter = self.chains.version_waiters.add_waiter(&self.record.streams);
        // `is_next` holds once the update before it in its stream has stopped waiting.
        let (mut delay, mut is_next) = (MIN_POLL_DELAY, false);
        let source = loop {
            let is_expired = self.start_time.elapsed() > identity.config.request_lifetime;
            let (source, own_entry) =
                tokio::join!(self.find_entry(after), self.find_entry(self.record.request_id));
            match (source?, own_entry?) {
                (Some(source), _) if source.entry.request.get_rejection().is_none() => {
                    break source;
                }
                (None, None) if is_expired => return Err(Refusal::Failed(Error::Expired)),
                (None, None) => tokio::select! {
                    _ = timeout(delay, signal.changed()) => {}
                    () = waiter.await_previous() => (delay, is_next) = (MIN_POLL_DELAY, true),
                },
                (Some(_), None) => return Err(Refusal::Failed(Error::PredecessorFailed)),
                (_, Some(_)) => return Err(Refusal::Duplicate),
            }
            delay = RETRY_DELAY.min(delay + if is_next { delay / 4 } else { delay });
        };
        drop(waiter);
        self.check_content(after).await?;
        let committee = identity.consortium.get_committee();
        let versions =
            Versions::read_request(&source.entry.request, &self.record.streams, &committee);
        Ok(self.source_versions.insert(versions).clone())
    }

    /// Fails if the ledger holds other content than the call that the recorded id `after` names, or than a call
    /// that it builds on.
    async fn check_content(&self, after: RequestId) -> Result<(), Refusal> {
        let (mut request_ids, mut visited_ids) = (vec![after], HashSet::from([after]));
        while let Some(request_id) = request_ids.pop() {
            // The result of a later call with the id `after` may have replaced that of the named one.
            let call = match request_id == after {
                true => self.named_call.clone(),
                false => self.find_call(request_id),
            };
            let result = match call {
                Some(NamedCall::Pending(call)) => call.result.clone().await,
                Some(NamedCall::Completed(result)) => result,
                None => continue,
            };
            let content = match result {
                UpdateResult::Diverged => return Err(Refusal::Diverged),
                UpdateResult::Absent(content)
                | UpdateResult::Undecided(content)
                | UpdateResult::Invalid(content) => content,
                _ => continue,
            };
            let identity = &self.chains.reader.pool.identity;
            if self
                .find_entry(request_id)
                .await?
                .is_some_and(|it| !content.is_recorded_in(it, identity))
            {
                return Err(Refusal::Diverged);
            }
            request_ids
                .extend(content.predecessor_ids.iter().filter(|&&it| visited_ids.insert(it)));
        }
        Ok(())
    }

    fn get_after(&self) -> RequestId {
        self.record.after.expect("the record has an `after`")
    }

    fn find_call(&self, request_id: RequestId) -> Option<NamedCall> {
        self.chains.state.lock().updates.find_call(request_id, self.number?)
    }

    async fn find_entry(
        &self,
        request_id: RequestId,
    ) -> Result<Option<CommitCertificate>, Refusal> {
        self.chains.find_entry(request_id).await.map_err(Refusal::Failed)
    }
}

impl Refusal {
    pub fn to_error(&self) -> Error {
        match self {
            Self::Failed(error) => error.clone(),
            Self::UnstatedAppend(name) => Error::VersionSource(name.clone()),
            _ => Error::PredecessorFailed,
        }
    }
}
