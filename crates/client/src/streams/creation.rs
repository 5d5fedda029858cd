//! Keeps an append from creating its stream on a ledger that has not activated protocol 6 (G8).
//!
//! There, every update without an expected version may create its stream, and `may_create` has no encoding.
//! So the client omits that flag, and sends an update without it only for a stream that exists. No stream is
//! ever deleted, so a positive answer stays true.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kiravale_types::governance::RuleVersion;
use kiravale_types::stream::{EnvelopeUpdate, StreamError, StreamKey};
use kiravale_types::{Position, RequestKey};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::expiry::RETRY_DELAY;
use crate::ordering::RecentMap;
use crate::search_receipts::SearchReceipts;
use crate::tasks::run_in_task;
use crate::{Client, Error, Record, RequestOutcome, ValidatorClient};

/// For this long after an activation, a creation by `may_create` can be sent without the flag, and be rejected.
const MAX_PROTOCOL_AGE: Duration = Duration::from_secs(1);

/// What one client knows about the rule for creating a stream.
#[derive(Default)]
pub(crate) struct CreationGuard {
    /// Whether the ledger has an entry and protocol 6. It never returns to an earlier protocol.
    is_rule_final: AtomicBool,
    /// The last answer of [`Client::fetch_creation_rule`], and its time. Concurrent calls share one read.
    last_answer: tokio::sync::Mutex<Option<(bool, Instant)>>,
    /// The streams that exist, or that a call of this client may create.
    known_names: Mutex<RecentMap<String, ()>>,
}

impl CreationGuard {
    /// Lets appends follow the creations of `record` before it is recorded. Call it in the order of the calls.
    pub fn note_creations(&self, record: &Record) {
        if !self.is_rule_final.load(Ordering::Relaxed) {
            for update in record.streams.iter().filter(|it| it.allows_creation()) {
                self.known_names.lock().insert_value(update.name.clone(), ());
            }
        }
    }
}

impl Client {
    /// Adapts `updates`, which are those of `record`, to the protocol of the ledger.
    pub(crate) async fn guard_creations(
        &self,
        record: &Record,
        updates: &mut [EnvelopeUpdate],
    ) -> Result<(), Error> {
        if self.get_creation_guard().is_rule_final.load(Ordering::Relaxed)
            || run_in_task(self.clone().fetch_creation_rule()).await?
        {
            return Ok(());
        }
        updates.iter_mut().for_each(|update| update.may_create = false);
        let appends = record.streams.iter().filter(|it| it.expected_version.is_none());
        for name in appends.filter(|it| !it.may_create).map(|it| &it.name) {
            if !self.is_stream_known(name).await? {
                // A retry must return the outcome that its id has.
                let client = self.get_reader().pool.identity.signer.get_public_key();
                let key = RequestKey { client, request_id: record.request_id };
                return match outlast_outage(|| self.get_reader().get_outcome(key, None)).await? {
                    RequestOutcome::Absent(_) => Err(StreamError::Absent(name[..].into()).into()),
                    _ => Ok(()),
                };
            }
        }
        Ok(())
    }

    /// Returns whether the next block has the rules of protocol 6, as f + 1 validators report.
    async fn fetch_creation_rule(self) -> Result<bool, Error> {
        let guard = self.get_creation_guard();
        let mut last_answer = guard.last_answer.lock().await;
        if let Some((answer, _)) = last_answer.filter(|it| it.1.elapsed() < MAX_PROTOCOL_AGE) {
            return Ok(answer);
        }
        let view = outlast_outage(|| self.get_registry(None)).await?;
        let is_explicit = RuleVersion::from_protocol(view.protocol.active) > RuleVersion::Fifth;
        guard.is_rule_final.store(is_explicit && view.entry_count > 0, Ordering::Relaxed);
        *last_answer = Some((is_explicit, Instant::now()));
        Ok(is_explicit)
    }

    async fn is_stream_known(&self, name: &str) -> Result<bool, Error> {
        let known_names = &self.get_creation_guard().known_names;
        if known_names.lock().get_value(name).is_some() {
            return Ok(true);
        }
        let is_known = self.find_any_record(name).await
            || match outlast_outage(|| self.get_stream(name)).await {
                Err(Error::Stream(StreamError::IdAsName(_))) => false,
                status => status?.version > 0,
            };
        if is_known {
            known_names.lock().insert_value(name.to_owned(), ());
        }
        Ok(is_known)
    }

    /// Returns whether one validator proves a record of the stream, which saves a linearizable read.
    async fn find_any_record(&self, name: &str) -> bool {
        let (consortium, reader) = (self.get_consortium(), self.get_reader().clone());
        let Ok(key) = StreamKey::resolve_name(name, &consortium.get_committee()) else {
            return false;
        };
        let head = consortium.get_newest_head();
        let (id, end) = (key.get_id(), Position(head.map_or(0, |head| head.header.entry_count)));
        let read = move |client: ValidatorClient| async move {
            client.query_stream(id, end, 1, &SearchReceipts::default()).await
        };
        let answer = run_in_task(async move { reader.read_any(read).await }).await;
        answer.is_ok_and(|answer| !answer.timeline.entries.is_empty())
    }

    fn get_creation_guard(&self) -> &CreationGuard {
        &self.get_reader().pool.identity.creation_guard
    }
}

/// Repeats `read` while validators fail, as a submission does.
async fn outlast_outage<T, F: Future<Output = Result<T, Error>>>(
    read: impl Fn() -> F,
) -> Result<T, Error> {
    loop {
        match read().await {
            Err(
                Error::Unavailable { .. }
                | Error::InvalidResponse { .. }
                | Error::FalseResponse { .. },
            ) => sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
}
