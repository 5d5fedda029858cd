//! Verified calls to one validator, without retries, and the pool of their connections.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt};
use kiravale_proto::v1::get_timeline_request::Query;
use kiravale_proto::v1::{self, ledger_client::LedgerClient};
use kiravale_proto::{
    FLOW_CONTROL_HEADER, PayloadFilter, SET_CHANGES_HEADER, VALIDATOR_SET_HEADER,
};
use kiravale_types::encoding::encode;
use kiravale_types::evidence::{Evidence, Standing};
use kiravale_types::receipt::SearchQuery;
use kiravale_types::{
    CertifiedHead, CommitCertificate, Position, Request, RequestKey, Timestamp, ValidatorIndex,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::connection::{Channel, Connection, Identity, get_origin};
use crate::governance::build_stub;
use crate::progress::limit_shared_stall;
use crate::read_verifier::{DatedReceipt, LookupKey, ReadVerifier};
use crate::search_receipts::SearchReceipts;
use crate::timeline::{PageAnswer, PageQuery};
use crate::verifier::{ResponseVerifier, SubmitReply};
use crate::{EntryRange, Error, RequestOutcome, ValidatorStatus};

/// It exceeds the time after which an honest validator answers an undecided submission.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_FOLLOW_CALL_DURATION: Duration = Duration::from_secs(20);

/// Makes each call once, to one validator, and verifies the response. Its connection opens on the
/// first call and stays open as long as a clone exists.
///
/// The validator confirms an absence or a timeline with a quorum, unless the client has `allow_stale`.
/// The methods `query_*` always allow a stale answer, because their callers ask a quorum themselves.
#[derive(Clone)]
pub struct ValidatorClient(pub(crate) Arc<Connection>);

/// At most one connection per validator. It closes with its last client.
pub(crate) struct ConnectionPool {
    pub identity: Arc<Identity>,
    pub home: String,
    connections: Mutex<HashMap<ValidatorIndex, Weak<Connection>>>,
}

struct FollowCall {
    verifier: ReadVerifier,
    responses: tonic::Streaming<v1::EntryRange>,
    started_at: Instant,
}

impl ValidatorClient {
    pub(crate) fn new(connection: Connection) -> Self {
        Self(Arc::new(connection))
    }

    /// Returns the validator that is called.
    pub fn get_validator(&self) -> ValidatorIndex {
        self.0.validator
    }

    /// Submits `request` and waits for this validator's answer.
    pub async fn submit_signed(&self, request: &Request) -> Result<CommitCertificate, Error> {
        self.submit_bytes(request.as_bytes().clone()).await
    }

    /// Submits an encoded request, well formed or not, and waits for this validator's answer.
    pub async fn submit_bytes(&self, request: Bytes) -> Result<CommitCertificate, Error> {
        let submitted = Request::parse_submission(request.clone()).ok();
        let message = v1::SubmitRequest { request, ..Default::default() };
        let response = self.call(|mut stub| async move { stub.submit(message).await }).await?;
        self.build_verifier().verify_submit_head(response).await?.verify_outcome(submitted.as_ref())
    }

    /// Looks up the request with `key`. Absence is only this validator's claim.
    pub async fn get_outcome(&self, key: RequestKey) -> Result<RequestOutcome, Error> {
        self.fetch_outcome(key, None, self.allows_stale_reads()).await?.0.check_rejection()
    }

    /// Returns the entry at `position` with its proof, or `None` if this validator's head is lower.
    pub async fn get_entry(&self, position: Position) -> Result<Option<CommitCertificate>, Error> {
        Ok(self.fetch_entry(position, self.allows_stale_reads()).await?.into_certificate())
    }

    /// Reads at most `max_count` entries from `start`, and at least one if the head covers `start`.
    pub async fn read_range(&self, start: Position, max_count: u32) -> Result<EntryRange, Error> {
        self.fetch_range(start, max_count, self.allows_stale_reads()).await
    }

    pub(crate) fn allows_stale_reads(&self) -> bool {
        self.0.identity.config.allow_stale
    }

    pub(crate) async fn fetch_range(
        &self,
        start: Position,
        max_count: u32,
        allow_stale: bool,
    ) -> Result<EntryRange, Error> {
        let mut verifier = self.build_read_verifier();
        let recent_head = verifier.encode_recent_head();
        // A head alone is no absence.
        let allow_stale = allow_stale && max_count > 0;
        let message =
            v1::ReadRangeRequest { start_position: start.0, max_count, recent_head, allow_stale };
        let response = self.call(|mut stub| async move { stub.read_range(message).await }).await?;
        verifier.verify_range(response, start, max_count, &PayloadFilter::default()).await
    }

    /// Returns this validator's certified head, or `None` at height 0.
    pub async fn get_head(&self) -> Result<Option<Arc<CertifiedHead>>, Error> {
        Ok(self.read_range(Position(0), 0).await?.head)
    }

    /// Returns this validator's head once that covers its votes: one answer of the q that
    /// [`crate::Client::get_latest_head`] needs (T5).
    pub async fn get_latest_head(&self) -> Result<Option<Arc<CertifiedHead>>, Error> {
        let mut verifier = self.build_read_verifier();
        let message = v1::GetLatestHeadRequest { recent_head: verifier.encode_recent_head() };
        let call = self.call(|mut stub| async move { stub.get_latest_head(message).await });
        Ok(verifier
            .verify_range(call.await?, Position(0), 0, &PayloadFilter::default())
            .await?
            .head)
    }

    /// Streams every entry from `start`, or with `None` only heads. It ends after its first error.
    pub fn follow(&self, start: Option<Position>) -> BoxStream<'static, Result<EntryRange, Error>> {
        self.follow_filtered(start, Arc::default())
    }

    /// Like [`Self::follow`], but a range holds only the entries whose payloads `filter` needs.
    pub(crate) fn follow_filtered(
        &self,
        start: Option<Position>,
        filter: Arc<PayloadFilter>,
    ) -> BoxStream<'static, Result<EntryRange, Error>> {
        let state = (self.clone(), start, filter, None::<FollowCall>);
        let ranges = stream::try_unfold(state, |(client, start, filter, call)| async move {
            let mut call = match call.filter(|call| !call.has_stale_date(&client)) {
                Some(call) => call,
                // A call is renewed in each epoch, so a set change often overtakes its start.
                None => loop {
                    let consortium = &client.0.identity.consortium;
                    let set_number = consortium.get_set_number();
                    match client.start_follow_call(start, &filter).await {
                        Err(_) if consortium.get_set_number() > set_number => {}
                        result => break result?,
                    }
                },
            };
            let message = client.receive_message(&mut call.responses).await?;
            let adoption = client.0.identity.consortium.apply_changes(&message.set_changes);
            adoption.map_err(|cause| Error::new_invalid_response(client.get_validator(), cause))?;
            let (position, max_count) = start.map_or((Position(0), 0), |start| (start, u32::MAX));
            let range = call.verifier.verify_range(message, position, max_count, &filter).await?;
            let start = range.proof.as_ref().map(|proof| proof.end).or(start);
            Ok(Some((range, (client, start, filter, Some(call)))))
        });
        ranges.boxed()
    }

    /// Returns this validator's report of its state. It answers even while it is starting.
    pub async fn get_status(&self) -> Result<ValidatorStatus, Error> {
        let message = v1::GetStatusRequest {};
        let response = self.call(|mut stub| async move { stub.get_status(message).await }).await?;
        ValidatorStatus::decode_message(self.get_validator(), &response)
            .map_err(|cause| Error::new_invalid_response(self.get_validator(), cause))
    }

    /// Submits `evidence` to this validator alone, and returns what it says the evidence does.
    pub async fn submit_evidence(&self, evidence: &Evidence) -> Result<Standing, Error> {
        let (validator, evidence) = (self.get_validator(), encode(evidence).into());
        let call = self.call(|mut stub| async move {
            match stub.submit_evidence(v1::SubmitEvidenceRequest { evidence }).await {
                Err(status) if status.code() == tonic::Code::InvalidArgument => {
                    Ok(tonic::Response::new(Err(status.message().to_owned())))
                }
                result => result.map(|response| response.map(Ok)),
            }
        });
        let response =
            call.await?.map_err(|message| Error::EvidenceRejected { validator, message })?;
        response
            .standing()
            .try_into()
            .map_err(|cause| Error::new_invalid_response(validator, cause))
    }

    /// Sends one request of the catch-up protocol, which only validators and replicas may. It has no
    /// timeout. The inner error is the validator's refusal of the frame's version.
    pub async fn send_catch_up_request(
        &self,
        frame: Bytes,
    ) -> Result<Result<Bytes, String>, Error> {
        let call = |channel| async move {
            match build_stub(channel).exchange_catch_up(v1::CatchUpFrame { frame }).await {
                Err(status) if status.code() == tonic::Code::InvalidArgument => {
                    Ok(tonic::Response::new(Err(status.message().to_owned())))
                }
                result => result.map(|response| response.map(|it| Ok(it.frame))),
            }
        };
        self.call_channel_within(Duration::MAX, call).await
    }

    /// With `expires_at`, the validator tries to answer at a head with a later timestamp (R3).
    pub(crate) async fn query_outcome(
        &self,
        key: RequestKey,
        expires_at: Option<Timestamp>,
    ) -> Result<(RequestOutcome, DatedReceipt), Error> {
        self.fetch_outcome(key, expires_at, true).await
    }

    async fn fetch_outcome(
        &self,
        key: RequestKey,
        expires_at: Option<Timestamp>,
        allow_stale: bool,
    ) -> Result<(RequestOutcome, DatedReceipt), Error> {
        Box::pin(self.find_member(key.client)).await?;
        let member = self.0.identity.consortium.find_client_member(&key.client);
        let verifier = self.build_read_verifier().with_member(member.clone());
        let message = v1::GetOutcomeRequest {
            member,
            client: Bytes::copy_from_slice(&key.client.0),
            request_id: Bytes::copy_from_slice(&key.request_id.0),
            allow_stale,
            expires_at_ms: expires_at.map(|expires_at| expires_at.0),
            recent_head: verifier.encode_recent_head(),
        };
        let response = self.call(|mut stub| async move { stub.get_outcome(message).await }).await?;
        let (outcome, receipt) = verifier.verify_lookup(response, LookupKey::Request(key)).await?;
        if let RequestOutcome::Committed(certificate) = &outcome {
            self.verify_same_request(key, &certificate.entry.request).await?;
        }
        Ok((outcome, receipt))
    }

    pub(crate) async fn query_entry(&self, position: Position) -> Result<RequestOutcome, Error> {
        self.fetch_entry(position, true).await
    }

    async fn fetch_entry(
        &self,
        position: Position,
        allow_stale: bool,
    ) -> Result<RequestOutcome, Error> {
        let verifier = self.build_read_verifier();
        let recent_head = verifier.encode_recent_head();
        let message = v1::GetEntryRequest { position: position.0, recent_head, allow_stale };
        let response = self.call(|mut stub| async move { stub.get_entry(message).await }).await?;
        Ok(verifier.verify_lookup(response, LookupKey::Position(position)).await?.0)
    }

    pub(crate) async fn query_timeline(
        &self,
        page: PageQuery,
        receipts: &SearchReceipts,
    ) -> Result<PageAnswer, Error> {
        self.fetch_timeline(page, true, receipts).await
    }

    pub(crate) async fn fetch_timeline(
        &self,
        page: PageQuery,
        allow_stale: bool,
        receipts: &SearchReceipts,
    ) -> Result<PageAnswer, Error> {
        let verifier = self.build_read_verifier();
        let message = v1::GetTimelineRequest {
            query: Some(match &page.query {
                SearchQuery::Trade(trade_id) => Query::TradeId(trade_id.clone()),
                _ => Query::Governance(true),
            }),
            allow_stale,
            start_position: page.start.0,
            end_position: page.end.map(|end| end.0),
            known_positions: page.known_positions.iter().map(|position| position.0).collect(),
            recent_head: verifier.encode_recent_head(),
        };
        let response =
            self.call(|mut stub| async move { stub.get_timeline(message).await }).await?;
        verifier.verify_timeline(response, page, receipts).await
    }

    async fn start_follow_call(
        &self,
        start: Option<Position>,
        filter: &PayloadFilter,
    ) -> Result<FollowCall, Error> {
        let verifier = self.build_read_verifier();
        let (start_position, recent_head) = (start.map(|it| it.0), verifier.encode_recent_head());
        let message =
            v1::FollowRequest { start_position, recent_head, filter: Some(filter.into()) };
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert(SET_CHANGES_HEADER, 1.into());
        let responses = self.call(|mut stub| async move { stub.follow(request).await }).await?;
        Ok(FollowCall { verifier, responses, started_at: Instant::now() })
    }

    pub(crate) fn build_read_verifier(&self) -> ReadVerifier {
        ReadVerifier::new(self.0.clone())
    }

    /// Sends `requests` on one stream with credit, and yields each reply until the first error.
    pub(crate) fn open_submit_stream(
        &self,
        requests: impl Stream<Item = v1::SubmitRequest> + Send + 'static,
    ) -> BoxStream<'static, Result<SubmitReply, Error>> {
        let client = self.clone();
        let mut requests = tonic::Request::new(requests);
        requests.metadata_mut().insert(FLOW_CONTROL_HEADER, 1.into());
        requests.metadata_mut().insert(SET_CHANGES_HEADER, 1.into());
        let opening = async move {
            let call = client.call(|mut stub| async move { stub.submit_stream(requests).await });
            let responses = call.await?;
            let state = (client.build_verifier(), client, responses);
            Ok(stream::try_unfold(state, |(mut verifier, client, mut responses)| async move {
                let response: v1::SubmitResponse = client.receive_message(&mut responses).await?;
                let reply = verifier.verify_submit_head(response).await?;
                Ok(Some((reply, (verifier, client, responses))))
            }))
        };
        opening.try_flatten_stream().boxed()
    }

    pub(crate) async fn call<T, F: Future<Output = tonic::Result<tonic::Response<T>>>>(
        &self,
        send_call: impl FnOnce(LedgerClient<Channel>) -> F,
    ) -> Result<T, Error> {
        self.call_channel(|channel| send_call(LedgerClient::with_origin(channel, get_origin())))
            .await
    }

    /// A response that reveals a later validator set is discarded, after that set is adopted.
    pub(crate) async fn call_channel<T, F: Future<Output = tonic::Result<tonic::Response<T>>>>(
        &self,
        send_call: impl FnOnce(Channel) -> F,
    ) -> Result<T, Error> {
        // The timeout depends on the duration of the handshake.
        Box::pin(self.0.get_channel()).await?;
        self.call_channel_within(self.compute_call_timeout(), send_call).await
    }

    pub(crate) async fn call_channel_within<
        T,
        F: Future<Output = tonic::Result<tonic::Response<T>>>,
    >(
        &self,
        call_timeout: Duration,
        send_call: impl FnOnce(Channel) -> F,
    ) -> Result<T, Error> {
        // Boxing keeps the handshake's large state out of the futures of long-lived streams.
        let channel = Box::pin(self.0.get_channel()).await?;
        let call = send_call(channel.clone()).map(|result| {
            let metadata =
                result.as_ref().map_or_else(|status| status.metadata(), |it| it.metadata());
            let header = metadata.get(VALIDATOR_SET_HEADER).and_then(|value| value.to_str().ok());
            Ok((header.and_then(|text| text.parse().ok()).unwrap_or(0u64), result))
        });
        let (set_number, result) = self.limit_call_within(call_timeout, call).await?;
        if set_number > channel.set_number {
            Box::pin(self.fetch_changes_through(channel)).await?;
            return Err(Error::new_unavailable(
                self.get_validator(),
                "the validator set has changed",
            ));
        }
        result
            .map(tonic::Response::into_inner)
            .map_err(|status| Error::from_status(self.get_validator(), &status))
    }

    pub(crate) async fn limit_call<T>(
        &self,
        call: impl Future<Output = tonic::Result<T>>,
    ) -> Result<T, Error> {
        self.limit_call_within(self.compute_call_timeout(), call).await
    }

    /// Adds three handshakes, apart from those of the f slowest servers, which may delay their own.
    fn compute_call_timeout(&self) -> Duration {
        self.0.identity.extend_timeout(CALL_TIMEOUT).min(4 * CALL_TIMEOUT)
    }

    async fn limit_call_within<T>(
        &self,
        call_timeout: Duration,
        call: impl Future<Output = tonic::Result<T>>,
    ) -> Result<T, Error> {
        let validator = self.get_validator();
        let result = limit_shared_stall(call_timeout, &self.0.unary_bytes, call).await;
        let result = result.map_err(|_| Error::new_unavailable(validator, "call timed out"))?;
        result.map_err(|status| Error::from_status(validator, &status))
    }

    async fn receive_message<T>(&self, responses: &mut tonic::Streaming<T>) -> Result<T, Error> {
        let validator = self.get_validator();
        let message = responses.message().await;
        let message = message.map_err(|status| Error::from_status(validator, &status))?;
        message.ok_or_else(|| Error::new_unavailable(validator, "stream ended"))
    }

    fn build_verifier(&self) -> ResponseVerifier {
        ResponseVerifier::new(self.clone())
    }
}

impl FollowCall {
    /// Evidence counts only if it is dated after the last clearance of a flag (T2), which is a seal.
    /// So a call is renewed in each epoch, and periodically.
    fn has_stale_date(&self, client: &ValidatorClient) -> bool {
        let Some(newest) = client.0.identity.consortium.get_newest_head() else { return false };
        let is_old = self.started_at.elapsed() > MAX_FOLLOW_CALL_DURATION;
        match self.verifier.get_recent_header() {
            Some(date) => date.epoch < newest.header.epoch || (is_old && *date != newest.header),
            None => true,
        }
    }
}

impl ConnectionPool {
    /// `home` is the name of a member.
    pub fn new(identity: Arc<Identity>, home: String) -> Self {
        Self { identity, home, connections: Mutex::default() }
    }

    pub fn get_home(&self) -> ValidatorClient {
        self.select_member(&self.home)
    }

    /// Returns the validator of the member `name`, or a random one if that is not in the set.
    pub fn select_member(&self, name: &str) -> ValidatorClient {
        let committee = self.identity.consortium.get_committee();
        let validators = committee.get_validators();
        let index = validators.iter().position(|member| member.name == name);
        let index = index.unwrap_or_else(|| rand::random_range(0..validators.len()));
        self.select_validator(ValidatorIndex(index as u16))
    }

    /// Makes the next [`Self::select_validator`] open a new connection.
    pub fn forget_connection(&self, validator: ValidatorIndex) {
        self.connections.lock().remove(&validator);
    }

    pub fn select_validator(&self, validator: ValidatorIndex) -> ValidatorClient {
        let mut connections = self.connections.lock();
        let slot = connections.entry(validator).or_default();
        ValidatorClient(slot.upgrade().unwrap_or_else(|| {
            let connection = Arc::new(Connection::new(self.identity.clone(), validator));
            *slot = Arc::downgrade(&connection);
            connection
        }))
    }
}
