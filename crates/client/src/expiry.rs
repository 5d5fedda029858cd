//! Decides the outcome of expired requests (R3). After a long outage every client has many, so one
//! look-up covers all that wait for it.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_types::{
    CommitCertificate, Header, Position, Request, RequestId, RequestKey, Timestamp,
};
use tokio::sync::{Mutex, Semaphore, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use crate::reads::Reader;
use crate::verifier::check_content;
use crate::{Error, RequestOutcome, ValidatorClient};

pub(crate) const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The most look-ups of single requests in progress. Each asks at least f + 1 validators.
pub(crate) const MAX_SINGLE_LOOKUP_COUNT: usize = 32;

pub(crate) struct ExpiryResolver {
    reader: Arc<Reader>,
    /// The latest certified header that has been seen. Its lock lets only one request poll.
    latest_header: Mutex<Option<Header>>,
    /// The requests that wait for the next bulk look-up.
    queries: parking_lot::Mutex<Vec<AbsenceQuery>>,
    /// Held during a bulk look-up.
    bulk_lookup_lock: Mutex<()>,
    single_lookup_permits: Semaphore,
    /// The entry count of a recent head, and when it was read. Its lock lets only one request read it.
    recent_end: Mutex<Option<(Instant, Result<Position, Error>)>>,
}

struct AbsenceQuery {
    request_id: RequestId,
    /// The look-up covers at least the entries before this position.
    end: Position,
    is_absent: oneshot::Sender<bool>,
}

impl ExpiryResolver {
    pub fn new(reader: Arc<Reader>) -> Self {
        Self {
            reader,
            latest_header: Mutex::default(),
            queries: Default::default(),
            bulk_lookup_lock: Mutex::default(),
            recent_end: Mutex::default(),
            single_lookup_permits: Semaphore::new(MAX_SINGLE_LOOKUP_COUNT),
        }
    }

    /// Waits for a certificate, or for f + 1 reports of absence after `expires_at`. It also ends
    /// once a quorum refuses the key.
    pub async fn resolve_request(
        self: Arc<Self>,
        request: Request,
    ) -> Result<CommitCertificate, Error> {
        let (key, expires_at) = (request.get_key(), request.get_expires_at());
        if let Some(header) = self.wait_for_expiry(key, expires_at).await?
            // A bulk look-up finds only the requests of the caller's member.
            && key.client == self.reader.pool.identity.signer.get_public_key()
            && self.prove_absence(key.request_id, Position(header.entry_count)).await
        {
            return Err(Error::new_expired(expires_at, header.timestamp));
        }
        let _permit = self.single_lookup_permits.acquire().await;
        loop {
            match self.reader.get_outcome(key, Some(expires_at)).await {
                Ok(RequestOutcome::Committed(certificate)) => {
                    return check_content(&request, certificate);
                }
                Ok(RequestOutcome::Absent(head)) => {
                    let ledger_time = head.map_or(Timestamp(0), |head| head.header.timestamp);
                    return Err(Error::new_expired(expires_at, ledger_time));
                }
                Err(error) => {
                    self.reader.check_token_refusal(error).await?;
                    sleep(RETRY_DELAY.mul_f32(rand::random_range(1.0..1.25))).await;
                }
            }
        }
    }

    /// Returns the outcome of `request`, which the client has signed, if its id has an entry so far or a
    /// quorum refuses the key. Concurrent calls share their look-ups.
    pub async fn find_outcome(
        &self,
        request: &Request,
    ) -> Option<Result<CommitCertificate, Error>> {
        let key = request.get_key();
        match self.read_recent_end().await {
            Ok(end) if end.0 == 0 || self.prove_absence(key.request_id, end).await => return None,
            Ok(_) => {}
            Err(error) => return Some(Err(error)),
        }
        let _permit = self.single_lookup_permits.acquire().await;
        let certificate = self.reader.get_outcome(key, None).await.ok()?.into_certificate()?;
        Some(check_content(request, certificate))
    }

    /// Returns 0 during an outage, and fails only once a quorum refuses the key.
    async fn read_recent_end(&self) -> Result<Position, Error> {
        let mut recent_end = self.recent_end.lock().await;
        if let Some((read_at, end)) = &*recent_end
            && read_at.elapsed() < RETRY_DELAY
        {
            return end.clone();
        }
        let end = match self.reader.get_latest_head().await {
            Ok(head) => Ok(Position(head.map_or(0, |head| head.header.entry_count))),
            Err(error) => self.reader.check_token_refusal(error).await.map(|()| Position(0)),
        };
        *recent_end = Some((Instant::now(), end.clone()));
        end
    }

    /// Returns a certified header later than `expires_at`, or `None` once `key` is recorded.
    ///
    /// It asks one validator per timeout. Without a quorum no validator has such a header, and
    /// [`Reader::get_outcome`] would connect to all of them on every attempt. A late call is not
    /// cancelled, because its handshake and the signature of its token may take longer than that.
    async fn wait_for_expiry(
        &self,
        key: RequestKey,
        expires_at: Timestamp,
    ) -> Result<Option<Header>, Error> {
        let (reader, mut latest_header) = (&self.reader, self.latest_header.lock().await);
        if latest_header.is_some_and(|header| header.timestamp > expires_at) {
            return Ok(*latest_header);
        }
        let mut validators = std::iter::repeat_with(|| reader.order_validators()).flatten();
        let (mut calls, mut called_validators) = (FuturesUnordered::new(), HashSet::new());
        let mut next_call_at = Instant::now();
        loop {
            let (result, client) = tokio::select! {
                Some(answer) = calls.next() => answer,
                () = sleep_until(next_call_at) => {
                    next_call_at = Instant::now() + reader.pool.identity.config.response_timeout;
                    if let Some(validator) = validators.next()
                        && called_validators.insert(validator)
                    {
                        let client = reader.pool.select_validator(validator);
                        calls.push(query_outcome(client, key, expires_at));
                    }
                    continue;
                }
            };
            called_validators.remove(&ValidatorClient::get_validator(&client));
            let header = match result {
                Ok(RequestOutcome::Committed(_)) => None,
                Ok(RequestOutcome::Absent(Some(head))) if head.header.timestamp > expires_at => {
                    Some(*latest_header.insert(head.header))
                }
                Ok(RequestOutcome::Absent(_)) => continue,
                Err(error) => {
                    // A suspended call could hold the lock of its connection.
                    if matches!(error, Error::Unauthenticated { .. }) {
                        calls.clear();
                        called_validators.clear();
                    }
                    reader.check_token_refusal(error).await?;
                    continue;
                }
            };
            *reader.preferred.lock() = client;
            return Ok(header);
        }
    }

    /// Returns whether f + 1 validators agree that no entry before `end` has `request_id`.
    async fn prove_absence(&self, request_id: RequestId, end: Position) -> bool {
        let (is_absent, mut receiver) = oneshot::channel();
        self.queries.lock().push(AbsenceQuery { request_id, end, is_absent });
        tokio::select! {
            biased;
            result = &mut receiver => return result == Ok(true),
            _guard = self.bulk_lookup_lock.lock() => self.answer_queries().await,
        }
        receiver.await == Ok(true)
    }

    /// Answers every waiting query, or drops them all if the look-up fails.
    async fn answer_queries(&self) {
        let queries = std::mem::take(&mut *self.queries.lock());
        let ids: Vec<_> = queries.iter().map(|query| query.request_id).collect();
        let end = queries.iter().map(|query| query.end).max().unwrap_or_default();
        let origins = self.reader.find_requests(&ids, end, true).await.unwrap_or_default();
        for (query, origin) in queries.into_iter().zip(origins) {
            let _ = query.is_absent.send(origin.is_none());
        }
    }
}

async fn query_outcome(
    client: ValidatorClient,
    key: RequestKey,
    expires_at: Timestamp,
) -> (Result<RequestOutcome, Error>, ValidatorClient) {
    (client.query_outcome(key, Some(expires_at)).await.map(|(outcome, _)| outcome), client)
}
