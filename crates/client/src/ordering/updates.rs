//! Which earlier calls a stream update depends on (`docs/streams.md`, "Pipelining").
//!
//! The dependencies follow from the record, its scope and the order of the calls. The outcome then follows
//! from their [`UpdateResult`]s. A chain only lets the update be sent before those are known.

use std::collections::HashMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, ready};
use kiravale_types::RequestId;
use kiravale_types::stream::StreamUpdate;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::earlier_updates::{EarlierUpdate, EarlierUpdates};
use super::recent_map::RecentMap;
use super::{ChainKey, Chains};
use crate::outcome::Outcome;
use crate::{Error, Record};

const MIN_PRUNING_LENGTH: usize = 1024;

/// The calls among which an update has its predecessors.
pub(crate) enum Scope {
    /// A call of an unordered client, with the updates of its batch if it has one.
    Call(Option<Arc<Mutex<LastUpdates>>>),
    /// A row of a file. The payload of one that `is_text` may be recorded with other line ends.
    Row { is_text: bool },
    /// A call of an ordered client. Its chain implies all of its dependencies.
    Ordered,
}

/// What the call of an update means for those that depend on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum UpdateResult {
    /// The ledger holds the content of the call, and that of all calls that it builds on.
    Recorded,
    /// The ledger holds its id, but not that content.
    Diverged,
    /// The ledger holds its rejection.
    Rejected,
    /// The ledger holds no record with its id.
    Absent,
    /// The call says nothing about the ledger: it was invalid, unsigned or cancelled.
    Undecided,
}

#[derive(Clone)]
struct UpdateCall {
    /// Its chain, and its number there.
    entry: Option<(ChainKey, u64)>,
    /// Whether it depends on an `after` that may name a later update of its stream.
    may_await_later_call: bool,
    result: Shared<BoxFuture<'static, UpdateResult>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Relation {
    /// The update builds on that one, which precedes it in its batch or file.
    Base,
    /// It only awaits that one's outcome, because it expects no later version.
    Competitor,
    /// Its `after` names that one.
    After,
    /// It states nothing about a stream of which that one is the client's preceding update. If neither
    /// `is_conditional`, it passes one that is rejected or undecided.
    Earlier { is_conditional: bool },
}

/// The calls that one update depends on.
#[derive(Clone, Default)]
pub(crate) struct Predecessors(Vec<(UpdateCall, Relation)>);

/// The last update of each stream in a batch or a file.
#[derive(Default)]
pub(crate) struct LastUpdates {
    streams: HashMap<String, LastUpdate>,
    /// The number of streams at which [`LastUpdates::prune_streams`] is next due.
    pruning_length: usize,
}

struct LastUpdate {
    call: UpdateCall,
    expected_version: Option<u64>,
    after: Option<RequestId>,
    /// What it builds on, and so what a competitor builds on too.
    base: Option<UpdateCall>,
}

/// What one client keeps of its earlier updates.
#[derive(Default)]
pub(super) struct UpdateIndex {
    /// The last call with each id, until it has a result.
    pending_calls: HashMap<RequestId, UpdateCall>,
    /// The ids whose last decided call is not `Recorded`, and those without a decided call.
    failures: RecentMap<RequestId, UpdateResult>,
    earlier_updates: EarlierUpdates,
    rows: LastUpdates,
    /// In ordered mode, the lowest expected version of each stream, with 0 for none. A skip resets it.
    lowest_versions: RecentMap<String, u64>,
}

/// Publishes the result of one call.
pub(crate) struct ResultSender {
    /// To the later updates of its batch or file.
    sender: oneshot::Sender<UpdateResult>,
    /// To those whose `after` names it. If it is undecided, they get the result of `previous_call`.
    after_sender: oneshot::Sender<UpdateResult>,
    /// The call before this one with the same id.
    previous_call: Option<UpdateCall>,
    request_id: RequestId,
    entry: (ChainKey, u64),
}

impl Scope {
    pub fn ignores_line_ends(&self) -> bool {
        matches!(self, Self::Row { is_text: true })
    }
}

impl UpdateCall {
    fn new(
        entry: Option<(ChainKey, u64)>,
        result: impl Future<Output = UpdateResult> + Send + 'static,
    ) -> Self {
        Self { entry, may_await_later_call: false, result: result.boxed().shared() }
    }
}

impl Predecessors {
    /// Iterates over the entries behind which `record` may be linked. A link takes the place of its `after`.
    pub(super) fn iter_linkable_entries(
        &self,
        record: &Record,
    ) -> impl Iterator<Item = &(ChainKey, u64)> {
        let expected = if record.after.is_some() { Relation::After } else { Relation::Base };
        self.0.iter().filter(move |it| it.1 == expected).filter_map(|it| it.0.entry.as_ref())
    }

    /// Returns those for which `is_implied` is false.
    pub(super) fn remove_implied(mut self, is_implied: impl Fn(&(ChainKey, u64)) -> bool) -> Self {
        self.0.retain(|(call, _)| !call.entry.as_ref().is_some_and(&is_implied));
        self
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Waits until the update may be sent with its own `after`, or else returns `false`.
    pub async fn await_admission(&self) -> bool {
        for (call, relation) in &self.0 {
            match (relation, call.result.clone().await) {
                (Relation::Competitor, _) | (_, UpdateResult::Recorded) => {}
                // The validators decide it, once any client has recorded that id.
                (Relation::After, UpdateResult::Undecided) => {}
                (
                    Relation::Earlier { is_conditional: false },
                    UpdateResult::Rejected | UpdateResult::Undecided,
                ) => {}
                _ => return false,
            }
        }
        true
    }

    /// Returns whether an earlier run recorded the update on other content than these calls have.
    async fn await_divergence(&self) -> bool {
        for (call, relation) in self.0.iter().filter(|it| it.1 != Relation::Competitor) {
            match (relation, call.result.clone().await) {
                (_, UpdateResult::Recorded) => {}
                (Relation::Base, _) | (_, UpdateResult::Diverged) => return true,
                _ => {}
            }
        }
        false
    }
}

impl LastUpdate {
    fn is_competitor(&self, update: &StreamUpdate) -> bool {
        update.expected_version.is_some_and(|it| it <= self.expected_version.unwrap_or(0))
    }

    /// Returns whether it may wait for `update` of `record`, which then must not wait for it.
    fn may_follow(&self, record: &Record, update: &StreamUpdate) -> bool {
        let is_lower = |version| Some(version) < self.expected_version.or(Some(1));
        self.call.may_await_later_call
            && (self.after == Some(record.request_id)
                || update.expected_version.is_some_and(is_lower))
    }
}

impl LastUpdates {
    fn find_last(&self, record: &Record, update: &StreamUpdate) -> Option<&LastUpdate> {
        self.streams.get(&update.name).filter(|it| !it.may_follow(record, update))
    }

    fn find_base(&self, record: &Record, update: &StreamUpdate) -> Option<&UpdateCall> {
        let last = self.find_last(record, update).filter(|_| update.expected_version != Some(0))?;
        if last.is_competitor(update) { last.base.as_ref() } else { Some(&last.call) }
    }

    fn find_predecessors(&self, record: &Record) -> Predecessors {
        let mut predecessors = Vec::new();
        for update in &record.streams {
            let competitor = self.find_last(record, update).filter(|it| it.is_competitor(update));
            predecessors.extend(competitor.map(|it| (it.call.clone(), Relation::Competitor)));
            predecessors
                .extend(self.find_base(record, update).map(|it| (it.clone(), Relation::Base)));
        }
        Predecessors(predecessors)
    }

    fn insert_call(&mut self, record: &Record, call: &UpdateCall) {
        for update @ &StreamUpdate { expected_version, .. } in &record.streams {
            if self.streams.get(&update.name).is_some_and(|it| it.may_follow(record, update)) {
                continue;
            }
            let (call, base) = (call.clone(), self.find_base(record, update).cloned());
            let last = LastUpdate { call, expected_version, after: record.after, base };
            self.streams.insert(update.name.clone(), last);
        }
    }

    /// Removes the streams whose last update is recorded. The next row of one then counts as its first,
    /// which has the same effect.
    fn prune_streams(&mut self) {
        if self.streams.len() >= self.pruning_length {
            let is_recorded = |call: &UpdateCall| {
                call.result.clone().now_or_never() == Some(UpdateResult::Recorded)
            };
            self.streams.retain(|_, last| !is_recorded(&last.call));
            self.pruning_length = MIN_PRUNING_LENGTH.max(2 * self.streams.len());
        }
    }
}

impl UpdateIndex {
    pub fn get_pending_count(&self) -> usize {
        self.pending_calls.len()
    }

    /// Returns the calls that `record` depends on, and the result of [`Record::check_version_source`].
    pub fn find_predecessors(
        &self,
        record: &Record,
        scope: &Scope,
        chains: &Arc<Chains>,
    ) -> (Predecessors, Result<(), Error>) {
        match scope {
            Scope::Row { .. } => (self.rows.find_predecessors(record), Ok(())),
            Scope::Ordered => {
                let has_base = |update: &StreamUpdate| {
                    let lowest_version = self.lowest_versions.get_value(&update.name);
                    lowest_version.is_some_and(|it| Some(it) < update.expected_version)
                };
                (Predecessors::default(), record.check_version_source(has_base))
            }
            Scope::Call(batch) => {
                let batch = batch.as_ref().map(|it| it.lock());
                let mut predecessors =
                    batch.as_ref().map(|it| it.find_predecessors(record)).unwrap_or_default();
                let call = record.after.and_then(|id| self.find_call(id, chains));
                predecessors.0.extend(call.map(|it| (it, Relation::After)));
                let has_base = |update: &_| {
                    batch.as_ref().is_some_and(|it| it.find_base(record, update).is_some())
                };
                let unstated_updates = record.streams.iter().filter(|it| {
                    !(record.version_observed || has_base(it) || self.has_source_call(record, it))
                });
                predecessors.0.extend(
                    unstated_updates.flat_map(|it| self.find_earlier_calls(record, it, chains)),
                );
                (predecessors, record.check_version_source(has_base))
            }
        }
    }

    /// Returns the earlier update of the stream of `update` that the `after` of `record` names.
    fn find_after_update(&self, record: &Record, update: &StreamUpdate) -> Option<EarlierUpdate> {
        self.earlier_updates.find_update(&update.name, record.after?)
    }

    /// Returns whether the `after` of `record` names a call that makes the version that `update` expects.
    fn has_source_call(&self, record: &Record, update: &StreamUpdate) -> bool {
        self.find_after_update(record, update).is_some_and(|source| {
            let next_version = source.expected_version.map(|it| it.saturating_add(1));
            update.expected_version <= next_version
        })
    }

    /// Returns the calls that precede `update` of `record` on its stream, unless they are recorded.
    fn find_earlier_calls(
        &self,
        record: &Record,
        update: &StreamUpdate,
        chains: &Arc<Chains>,
    ) -> Vec<(UpdateCall, Relation)> {
        let (has_version, mut calls) = (update.expected_version.is_some(), Vec::new());
        for earlier in self.earlier_updates.iter_updates(record.request_id, update) {
            let is_conditional = has_version || earlier.is_conditional;
            let relation = Relation::Earlier { is_conditional };
            if let Some(call) = self.pending_calls.get(&earlier.request_id) {
                // Two expected versions show which record comes first.
                if !call.may_await_later_call || has_version && earlier.expected_version.is_some() {
                    calls.push((call.clone(), relation));
                    if is_conditional || !earlier.is_refused() {
                        break;
                    }
                }
                continue;
            }
            match self.failures.get_value(&earlier.request_id) {
                None => break,
                Some(UpdateResult::Rejected | UpdateResult::Undecided) if !is_conditional => {}
                Some(result) => {
                    calls.push((build_failed_call(earlier.request_id, result, chains), relation));
                    break;
                }
            }
        }
        calls
    }

    /// Makes the next update of the stream `name` in ordered mode state its version's source.
    pub fn reset_stream(&mut self, name: &String) {
        self.lowest_versions.remove_value(name);
    }

    /// Adds the call of the update `record`. It returns `None` if no later call needs its result.
    pub fn insert_call(
        &mut self,
        record: &Record,
        scope: &Scope,
        entry: (ChainKey, u64),
        predecessors: &Predecessors,
        has_version_source: bool,
        chains: &Arc<Chains>,
    ) -> Option<ResultSender> {
        let Scope::Ordered = scope else {
            let sender = self.insert_unordered_call(record, scope, entry, predecessors, chains);
            let is_conditional =
                has_version_source && record.streams.iter().any(|it| it.expected_version.is_some());
            for update in record.streams.iter().filter(|_| matches!(scope, Scope::Call(_))) {
                self.earlier_updates.insert_update(record.request_id, update, is_conditional);
            }
            return Some(sender);
        };
        for StreamUpdate { name, expected_version, .. } in &record.streams {
            let earlier_version = self.lowest_versions.get_value(name).unwrap_or(u64::MAX);
            let version = earlier_version.min(expected_version.unwrap_or(0));
            self.lowest_versions.insert_value(name.clone(), version);
        }
        None
    }

    fn insert_unordered_call(
        &mut self,
        record: &Record,
        scope: &Scope,
        entry: (ChainKey, u64),
        predecessors: &Predecessors,
        chains: &Arc<Chains>,
    ) -> ResultSender {
        let has_unknown_after = record.after.is_some()
            && record.streams.iter().all(|it| self.find_after_update(record, it).is_none());
        // No update of a stream precedes its creation, and no row names a later one.
        let may_await_later_call = matches!(scope, Scope::Call(_))
            && record.streams.iter().any(|it| it.expected_version != Some(0))
            && (has_unknown_after || predecessors.0.iter().any(|it| it.0.may_await_later_call));
        let open_channel = || {
            let (sender, receiver) = oneshot::channel();
            let result = receiver.map(|it| it.unwrap_or(UpdateResult::Undecided));
            (
                sender,
                UpdateCall { may_await_later_call, ..UpdateCall::new(Some(entry.clone()), result) },
            )
        };
        let ((sender, call), (after_sender, after_call)) = (open_channel(), open_channel());
        let (request_id, mut previous_call) = (record.request_id, None);
        if let Scope::Call(batch) = scope {
            batch.iter().for_each(|batch| batch.lock().insert_call(record, &call));
            previous_call = self.find_call(request_id, chains);
            self.pending_calls.insert(request_id, after_call);
        } else {
            self.rows.prune_streams();
            self.rows.insert_call(record, &call);
        }
        ResultSender { sender, after_sender, previous_call, request_id, entry }
    }

    /// Returns the last call with `request_id`, unless that is complete and leaves it to the validators.
    fn find_call(&self, request_id: RequestId, chains: &Arc<Chains>) -> Option<UpdateCall> {
        if let Some(call) = self.pending_calls.get(&request_id) {
            return Some(call.clone());
        }
        let result = self.failures.get_value(&request_id)?;
        (result != UpdateResult::Undecided).then(|| build_failed_call(request_id, result, chains))
    }
}

/// Returns the completed call with `request_id`, whose `result` is not `Recorded`.
fn build_failed_call(
    request_id: RequestId,
    result: UpdateResult,
    chains: &Arc<Chains>,
) -> UpdateCall {
    if result == UpdateResult::Diverged {
        return UpdateCall::new(None, ready(result));
    }
    // Another client may have recorded the id since.
    let chains = chains.clone();
    UpdateCall::new(None, async move {
        match chains.look_up_update(request_id).await {
            Err(Error::Conflict(it)) if it.entry.request.get_rejection().is_none() => {
                UpdateResult::Recorded
            }
            Err(Error::Conflict(_) | Error::PredecessorFailed) => UpdateResult::Absent,
            _ => UpdateResult::Undecided,
        }
    })
}

impl ResultSender {
    /// Returns a future that publishes what `outcome` means, once that of each of `predecessors` is known.
    pub fn publish_result(
        self,
        outcome: &Outcome,
        predecessors: Predecessors,
        chains: Arc<Chains>,
    ) -> impl Future<Output = ()> + use<> {
        let result = match outcome {
            Ok(_) => UpdateResult::Recorded,
            Err(Error::Conflict(_)) => UpdateResult::Diverged,
            Err(Error::StreamRejected(_)) => UpdateResult::Rejected,
            Err(Error::PredecessorFailed | Error::Expired | Error::ClockBehind(_)) => {
                UpdateResult::Absent
            }
            Err(_) => UpdateResult::Undecided,
        };
        let Self { sender, after_sender, previous_call, request_id, entry } = self;
        async move {
            let result = match result {
                UpdateResult::Recorded if predecessors.await_divergence().await => {
                    UpdateResult::Diverged
                }
                result => result,
            };
            _ = sender.send(result);
            let result = match (result, previous_call) {
                (UpdateResult::Undecided, Some(call)) => call.result.await,
                _ => result,
            };
            _ = after_sender.send(result);
            let index = &mut chains.state.lock().updates;
            if index.pending_calls.get(&request_id).is_some_and(|it| it.entry == Some(entry)) {
                index.pending_calls.remove(&request_id);
                match result {
                    UpdateResult::Recorded => index.failures.remove_value(&request_id),
                    UpdateResult::Undecided if index.failures.get_value(&request_id).is_some() => {}
                    _ => index.failures.insert_value(request_id, result),
                }
            }
        }
    }
}
