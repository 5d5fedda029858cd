//! Keeps a pending encrypted request from being sent for a replaced key (G1).
//!
//! A request can wait for minutes, for its `after`, for credit or for a quorum. So it stays in the
//! submitter only while a current directory has its keys. Otherwise it is withheld, and encrypted again if
//! they have changed. Both copies have the same id, `after` and `expires_at`, so at most one is recorded
//! (R2), and the outcome of either is that of the other.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kiravale_flow::{PendingRequest, Submitter};
use kiravale_types::{Digest, Envelope, RequestId, Timestamp};
use tokio::time::sleep;

use crate::encryption::Directory;
use crate::expiry::{ExpiryResolver, RETRY_DELAY};
use crate::ordering::Dependency;
use crate::outcome::Outcome;
use crate::reads::Reader;
use crate::submission::{Job, SignedRecord};
use crate::{Client, Error};

/// The interval of [`KeyRenewal::refresh_directory`].
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct KeyRenewal {
    reader: Arc<Reader>,
    /// Whether the submitter may hold an encrypted request.
    pub is_active: bool,
    /// It has the keys of every unexpired request in the submitter.
    directory: Option<Arc<Directory>>,
    /// In the order of their calls.
    withheld_jobs: VecDeque<Job>,
    withheld_ids: HashSet<RequestId>,
    /// That of the first of `withheld_jobs`.
    renewal: Option<BoxFuture<'static, Option<SignedRecord>>>,
    /// The jobs that cannot be encrypted again so far. They are not sent, but an earlier copy may be recorded.
    stopped_jobs: BTreeMap<u64, Job>,
    outcome_queries: FuturesUnordered<BoxFuture<'static, (u64, Option<Outcome>)>>,
    resolver: Arc<ExpiryResolver>,
}

impl KeyRenewal {
    pub fn new(reader: Arc<Reader>) -> Self {
        Self {
            resolver: ExpiryResolver::new(reader.clone()).into(),
            reader,
            is_active: false,
            directory: None,
            withheld_jobs: VecDeque::new(),
            withheld_ids: HashSet::new(),
            renewal: None,
            stopped_jobs: BTreeMap::new(),
            outcome_queries: FuturesUnordered::new(),
        }
    }

    pub fn iter_jobs(&self) -> impl Iterator<Item = &Job> {
        self.withheld_jobs.iter().chain(self.stopped_jobs.values())
    }

    pub fn remove_all_jobs(&mut self) -> impl Iterator<Item = Job> + use<> {
        let old = std::mem::replace(self, Self::new(self.reader.clone()));
        old.withheld_jobs.into_iter().chain(old.stopped_jobs.into_values())
    }

    /// Passes `job` to `submitter`, unless its keys are outdated or its predecessor is withheld.
    pub fn push_job(&mut self, job: Job, submitter: &mut Submitter<Job>) {
        match job.get_predecessor().is_some_and(|it| self.withheld_ids.contains(&it)) {
            true => self.withhold_job(job),
            false => self.release_job(job, submitter),
        }
    }

    /// Removes the outdated requests and their successors from `submitter`. Call it before each poll of that.
    pub fn withhold_outdated_jobs(&mut self, submitter: &mut Submitter<Job>) {
        if !self.is_active {
            return;
        }
        let directory = self.reader.pool.identity.directory_cache.get_current_directory();
        if directory.as_ref().map(Arc::as_ptr) == self.directory.as_ref().map(Arc::as_ptr) {
            return;
        }
        self.directory = directory;
        let removed_ids = RefCell::new(HashSet::new());
        let jobs = submitter.remove_requests(0, |job| {
            let mut ids = removed_ids.borrow_mut();
            let is_selected =
                self.is_outdated(job) || job.get_predecessor().is_some_and(|it| ids.contains(&it));
            ids.extend(is_selected.then(|| job.get_request_id()));
            is_selected
        });
        jobs.into_iter().for_each(|job| self.withhold_job(job));
    }

    /// Starts a download before the directory expires, if `submitter` holds an encrypted request.
    pub fn refresh_directory(&mut self, submitter: &Submitter<Job>) {
        self.is_active = submitter.iter_requests().any(|job| job.record.selected_keys.is_some());
        if self.is_active {
            self.reader.refresh_directory();
        }
    }

    /// Returns `Ready(None)` after it has processed a withheld job, and otherwise the outcome of a stopped one.
    pub fn poll_jobs(
        &mut self,
        submitter: &mut Submitter<Job>,
        context: &mut Context<'_>,
    ) -> Poll<Option<(Job, Outcome)>> {
        if !self.outcome_queries.is_empty()
            && let Poll::Ready(Some((index, outcome))) =
                self.outcome_queries.poll_next_unpin(context)
        {
            let job = self.stopped_jobs.remove(&index).expect("each query has a job");
            let Some(outcome) = outcome else {
                self.withhold_job(job);
                return Poll::Ready(None);
            };
            return Poll::Ready(Some((job, outcome)));
        }
        let Some(job) = self.withheld_jobs.front() else { return Poll::Pending };
        let renewal = self.renewal.get_or_insert_with(|| {
            renew_record(self.reader.clone(), job.record.clone(), job.get_dependency()).boxed()
        });
        let record = std::task::ready!(renewal.poll_unpin(context));
        self.renewal = None;
        let mut job = self.withheld_jobs.pop_front().expect("it has a first job");
        self.withheld_ids.remove(&job.get_request_id());
        match record {
            _ if job.is_withdrawn() => {}
            Some(record) => {
                job.record = record;
                self.release_job(job, submitter);
            }
            None => self.stop_job(job),
        }
        Poll::Ready(None)
    }

    fn release_job(&mut self, job: Job, submitter: &mut Submitter<Job>) {
        self.is_active |= job.record.selected_keys.is_some();
        self.withhold_outdated_jobs(submitter);
        match self.is_outdated(&job) {
            true => self.withhold_job(job),
            false => submitter.push_request(job),
        }
    }

    fn withhold_job(&mut self, job: Job) {
        self.withheld_ids.insert(job.get_request_id());
        self.withheld_jobs.push_back(job);
    }

    fn stop_job(&mut self, job: Job) {
        let index = self.stopped_jobs.keys().next_back().map_or(0, |last| last + 1);
        let query = watch_record(self.reader.clone(), self.resolver.clone(), job.record.clone());
        self.outcome_queries.push(query.map(move |outcome| (index, outcome)).boxed());
        self.stopped_jobs.insert(index, job);
    }

    fn is_outdated(&self, job: &Job) -> bool {
        job.record.selected_keys.as_ref().is_some_and(|keys| {
            !self.directory.as_ref().is_some_and(|it| it.has_keys(keys)) && !is_expired(&job.record)
        })
    }
}

/// The submitter only looks up the outcome of such a request.
fn is_expired(record: &SignedRecord) -> bool {
    record.request.get_expires_at() < Timestamp::read_system_clock()
}

/// Returns the outcome of the stopped `record`, or `None` once its recipients have keys again.
async fn watch_record(
    reader: Arc<Reader>,
    resolver: Arc<ExpiryResolver>,
    record: SignedRecord,
) -> Option<Outcome> {
    while !is_expired(&record) {
        if let Some(outcome) = resolver.find_outcome(&record.request).await {
            return Some(outcome);
        }
        reader.refresh_directory();
        sleep(RETRY_DELAY).await;
        let directory = reader.pool.identity.directory_cache.get_current_directory();
        if directory
            .zip(record.selected_keys.as_ref())
            .is_some_and(|(it, keys)| it.can_encrypt(keys))
        {
            return None;
        }
    }
    Some(resolver.resolve_request(record.request).await)
}

/// Returns a copy of `record` that the submitter may hold, or `None` if none can be built.
async fn renew_record(
    reader: Arc<Reader>,
    record: SignedRecord,
    dependency: Option<Dependency>,
) -> Option<SignedRecord> {
    while !is_expired(&record) {
        match encrypt_again(&reader, &record, dependency?).await {
            Ok(renewed) => return Some(renewed),
            Err(
                Error::Encryption(_)
                | Error::Decryption(_)
                | Error::NotAuthor(_)
                | Error::Unauthenticated { .. },
            ) => return None,
            Err(error) => {
                reader.pool.identity.last_failure.record_error(&error);
                sleep(RETRY_DELAY).await;
            }
        }
    }
    Some(record)
}

async fn encrypt_again(
    reader: &Arc<Reader>,
    record: &SignedRecord,
    dependency: Dependency,
) -> Result<SignedRecord, Error> {
    let (identity, request) = (&reader.pool.identity, &record.request);
    let Some(keys) = &record.selected_keys else { return Ok(record.clone()) };
    let directory = match identity.directory_cache.get_current_directory() {
        Some(directory) => directory,
        None => Client::from_reader(reader.clone()).fetch_directory().await?,
    };
    if directory.has_keys(keys) {
        return Ok(record.clone());
    }
    let plaintext =
        identity.consortium.decrypt_payload(request, &identity.config.encryption_keys)?;
    let (payload, selected_keys) =
        directory.encrypt_record(request.get_key().request_id, &keys.recipients, &plaintext)?;
    let envelope =
        Envelope { payload_digest: Digest::hash_bytes(&payload), ..request.to_envelope() };
    let request = dependency.sign_request(&*identity.signer, envelope, &payload).await?;
    Ok(SignedRecord { request, selected_keys })
}
