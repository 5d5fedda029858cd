//! The gRPC service: it decodes arguments, calls the handlers and encodes their results.

mod encoder;
mod governance;
mod retry;
mod set_changes;
mod standard_services;
mod submit_stream;

use std::sync::Arc;

use futures::TryStreamExt;
use futures::stream::BoxStream;
use kiravale_proto::FLOW_CONTROL_HEADER;
use kiravale_proto::v1::get_timeline_request::Query;
use kiravale_proto::v1::{self, ledger_server::Ledger};
use kiravale_types::receipt::SearchQuery;
use kiravale_types::{Digest, Position, PublicKey, RequestId, RequestKey, Timestamp};
use tonic::{Code, Request, Response, Result, Status, Streaming};

use self::encoder::{ResponseEncoder, encode_status};
pub(super) use self::encoder::{encode_refusal, encode_rejection};
pub(super) use self::governance::GovernanceService;
pub(super) use self::retry::build_retry_status;
use self::set_changes::{accepts_set_changes, attach_set_changes};
pub(super) use self::standard_services::{build_standard_router, is_health_path};
use self::submit_stream::serve_submit_stream;
use super::Handlers;
use super::authentication::Caller;
use super::reads::{EvidenceRefusal, ReadCall, ReadError, TimelineQuery};
use super::session::Session;

pub(super) struct GrpcService(pub Arc<Handlers>);

/// Returns whether a call of `SubmitStream` with `headers` uses credit (F1).
pub(super) fn negotiates_credit(headers: &hyper::HeaderMap) -> bool {
    headers.get(FLOW_CONTROL_HEADER).is_some_and(|version| version == "1")
}

#[tonic::async_trait]
impl Ledger for GrpcService {
    type SubmitStreamStream = BoxStream<'static, Result<v1::SubmitResponse>>;
    type FollowStream = BoxStream<'static, Result<v1::EntryRange>>;

    async fn submit(
        &self,
        call: Request<v1::SubmitRequest>,
    ) -> Result<Response<v1::SubmitResponse>> {
        let mut session = self.open_session(&call)?;
        let v1::SubmitRequest { tag, request, .. } = call.into_inner();
        session.submit_request(tag, request);
        let (tag, outcome) = session.receive_outcome().await;
        Ok(Response::new(ResponseEncoder::default().encode_outcome(tag, outcome)))
    }

    async fn submit_stream(
        &self,
        call: Request<Streaming<v1::SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStreamStream>> {
        let accepts_changes = accepts_set_changes(&call);
        let mut session = self.open_session(&call)?;
        if let Some(connection) = call.extensions().get().cloned() {
            session.charge_decisions(connection);
        }
        let mut encoder = ResponseEncoder::default();
        if negotiates_credit(call.metadata().as_ref()) {
            session.enable_credit();
            encoder.enable_path_sharing();
        }
        let responses = serve_submit_stream(session, encoder, call.into_inner());
        Ok(Response::new(attach_set_changes(&self.0, accepts_changes, responses, |it| {
            &mut it.set_changes
        })))
    }

    async fn get_outcome(
        &self,
        call: Request<v1::GetOutcomeRequest>,
    ) -> Result<Response<v1::LookupResponse>> {
        let message = call.get_ref();
        let key = decode_request_key(&message.client, &message.request_id)?;
        let read = decode_read_call(&call, &message.recent_head)?;
        let read = ReadCall { allow_stale: message.allow_stale, ..read };
        let (member, expires_at) =
            (message.member.as_deref(), message.expires_at_ms.map(Timestamp));
        let lookup = self.0.get_outcome(read, key, member, expires_at).await?;
        Ok(Response::new(ResponseEncoder::default().encode_lookup(&lookup)))
    }

    async fn find_requests(
        &self,
        call: Request<v1::FindRequestsRequest>,
    ) -> Result<Response<v1::FindRequestsResponse>> {
        let v1::FindRequestsRequest { request_ids, end_position, include_rejections } =
            call.get_ref();
        let ids = request_ids.chunks(16).map(|id| decode_array("request_ids", id).map(RequestId));
        let (read, ids) = (decode_read_call(&call, &[])?, ids.collect::<Result<_>>()?);
        let fields =
            self.0.find_requests(read, ids, Position(*end_position), *include_rejections).await?;
        let encode_id = |id: RequestId| id.0.to_vec().into();
        let fields = fields.into_iter().map(|(expires_at, after)| {
            (expires_at.unwrap_or_default().0, after.map(encode_id).unwrap_or_default())
        });
        let (expires_at_ms, after) = fields.unzip::<u64, bytes::Bytes, _, _>();
        Ok(Response::new(v1::FindRequestsResponse { expires_at_ms, after }))
    }

    async fn get_entry(
        &self,
        call: Request<v1::GetEntryRequest>,
    ) -> Result<Response<v1::LookupResponse>> {
        let read = decode_read_call(&call, &call.get_ref().recent_head)?;
        let read = ReadCall { allow_stale: call.get_ref().allow_stale, ..read };
        let lookup = self.0.get_entry(read, Position(call.get_ref().position)).await?;
        Ok(Response::new(ResponseEncoder::default().encode_lookup(&lookup)))
    }

    async fn read_range(
        &self,
        call: Request<v1::ReadRangeRequest>,
    ) -> Result<Response<v1::EntryRange>> {
        let v1::ReadRangeRequest { start_position, max_count, recent_head, allow_stale } =
            call.get_ref();
        let read = ReadCall { allow_stale: *allow_stale, ..decode_read_call(&call, recent_head)? };
        let range = self.0.read_range(read, Position(*start_position), (*max_count).into()).await?;
        Ok(Response::new(ResponseEncoder::default().encode_range(&range)))
    }

    async fn get_timeline(
        &self,
        call: Request<v1::GetTimelineRequest>,
    ) -> Result<Response<v1::Timeline>> {
        let read = decode_read_call(&call, &call.get_ref().recent_head)?;
        let message = call.into_inner();
        let read = ReadCall { allow_stale: message.allow_stale, ..read };
        let query = TimelineQuery {
            query: match message.query.ok_or_else(|| build_argument_status("`query` is missing"))? {
                Query::TradeId(trade_id) => SearchQuery::Trade(trade_id),
                Query::Governance(_) => SearchQuery::Governance,
            },
            start: Position(message.start_position),
            end: message.end_position.map(Position),
            known_positions: message.known_positions.into_iter().map(Position).collect(),
        };
        let timeline = self.0.get_timeline(read, query).await?;
        Ok(Response::new(ResponseEncoder::default().encode_timeline(&timeline)))
    }

    async fn get_stream(
        &self,
        call: Request<v1::GetStreamRequest>,
    ) -> Result<Response<v1::Timeline>> {
        let v1::GetStreamRequest { stream_id, end_position, max_count, recent_head, allow_stale } =
            call.get_ref();
        let read = ReadCall { allow_stale: *allow_stale, ..decode_read_call(&call, recent_head)? };
        let id = kiravale_types::stream::StreamId::try_from(&stream_id[..]);
        let id = id.map_err(|error| build_argument_status(format!("stream_id: {error}")))?;
        let (page, receipt) =
            self.0.get_stream(read, id, end_position.map(Position), *max_count).await?;
        let reassignment_receipt = kiravale_types::encoding::encode(&receipt).into();
        let page = ResponseEncoder::default().encode_timeline(&page);
        Ok(Response::new(v1::Timeline { reassignment_receipt, ..page }))
    }

    async fn get_latest_head(
        &self,
        call: Request<v1::GetLatestHeadRequest>,
    ) -> Result<Response<v1::EntryRange>> {
        let read = decode_read_call(&call, &call.get_ref().recent_head)?;
        let head = self.0.get_latest_head(read).await?;
        Ok(Response::new(ResponseEncoder::default().encode_range(&head)))
    }

    async fn follow(
        &self,
        call: Request<v1::FollowRequest>,
    ) -> Result<Response<Self::FollowStream>> {
        let read = decode_read_call(&call, &call.get_ref().recent_head)?;
        let mut encoder = ResponseEncoder::default();
        if let Some(filter) = &call.get_ref().filter {
            encoder.filter = filter.try_into().map_err(build_argument_status)?;
        }
        let start = call.get_ref().start_position.map(Position);
        let ranges = self.0.clone().follow_ledger(read, start, encoder.filter.clone(), None);
        let ranges = ranges.err_into().map_ok(move |range| encoder.encode_range(&range));
        Ok(Response::new(attach_set_changes(&self.0, accepts_set_changes(&call), ranges, |it| {
            &mut it.set_changes
        })))
    }

    async fn submit_evidence(
        &self,
        call: Request<v1::SubmitEvidenceRequest>,
    ) -> Result<Response<v1::SubmitEvidenceResponse>> {
        let read = decode_read_call(&call, &[])?;
        let standing = self.0.submit_evidence(read, call.into_inner().evidence).await?;
        Ok(Response::new(v1::SubmitEvidenceResponse {
            standing: v1::Standing::from(standing).into(),
        }))
    }

    async fn sign_checkpoint(
        &self,
        call: Request<v1::SignCheckpointRequest>,
    ) -> Result<Response<v1::SignCheckpointResponse>> {
        let last_position = call.get_ref().size.checked_sub(1).map(Position);
        let last_position = last_position.ok_or_else(|| Status::invalid_argument("size is 0"))?;
        let signature =
            self.0.sign_checkpoint(decode_read_call(&call, &[])?, last_position).await?;
        Ok(Response::new(v1::SignCheckpointResponse { signature: signature.0.to_vec().into() }))
    }

    async fn get_status(
        &self,
        _call: Request<v1::GetStatusRequest>,
    ) -> Result<Response<v1::ValidatorStatus>> {
        Ok(Response::new(self.0.build_status_message()))
    }
}

impl Handlers {
    pub(super) fn build_status_message(&self) -> v1::ValidatorStatus {
        let core = &self.context.core;
        let status = core.get_status();
        let suspended = self.authority.get_state().registry.get_suspended();
        let aborted_sequencer = (status.last_abort.filter(|it| it.is_caused_by_sequencer()))
            .and_then(|_| {
                self.context.ledger.get_chain_state().find_aborted_sequencer(status.epoch)
            });
        v1::ValidatorStatus {
            aborted_sequencer: aborted_sequencer.map(|index| index.0.into()),
            is_overloaded: self.flow_control.is_overloaded(&status),
            latency_ms: Some(
                self.flow_control.get_latency().as_millis().try_into().unwrap_or(u32::MAX),
            ),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            suspended: suspended.iter().map(|index| index.0.into()).collect(),
            has_wrong_clock: status.has_wrong_clock,
            directory_id: self.context.directory_id,
            wall_clock_ms: self.context.clock.read_time().time.0,
            block_clock_ms: Some(self.context.clock.read_block_time().0),
            ledger_time_lead_ms: self.get_ledger_time_lead().as_millis() as u64,
            commit_latency_counts: core.metrics.get_commit_latency_counts(),
            ..encode_status(&status, self.context.ledger.get_byte_count())
        }
    }
}

impl GrpcService {
    fn open_session<T>(&self, call: &Request<T>) -> Result<Session> {
        Ok(Session::new(self.0.clone(), get_caller(call)?))
    }
}

impl From<EvidenceRefusal> for Status {
    fn from(refusal: EvidenceRefusal) -> Self {
        match refusal {
            EvidenceRefusal::Unavailable(error) => error.into(),
            _ => Self::invalid_argument(refusal.to_string()),
        }
    }
}

impl From<ReadError> for Status {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::StreamEndTooOld => Self::out_of_range(error.to_string()),
            ReadError::QueryTooLarge | ReadError::TooManyIds(_) => build_argument_status(error),
            ReadError::Revoked(_) => Self::unauthenticated(error.to_string()),
            ReadError::OverBudget => build_retry_status(Code::ResourceExhausted, error),
            _ => build_retry_status(Code::Unavailable, error),
        }
    }
}

fn build_argument_status(cause: impl ToString) -> Status {
    Status::invalid_argument(cause.to_string())
}

pub(super) fn get_caller<T>(call: &Request<T>) -> Result<Caller> {
    let caller = call.extensions().get().copied();
    caller.ok_or_else(|| Status::unauthenticated("call has no verified token"))
}

fn decode_read_call<T>(call: &Request<T>, recent_head: &[u8]) -> Result<ReadCall> {
    let recent_head = match recent_head {
        [] => Digest::ZERO,
        bytes => Digest(decode_array("recent_head", bytes)?),
    };
    Ok(ReadCall { caller: get_caller(call)?, recent_head, allow_stale: false })
}

fn decode_request_key(client: &[u8], request_id: &[u8]) -> Result<RequestKey> {
    let client = PublicKey(decode_array("client", client)?);
    Ok(RequestKey { client, request_id: RequestId(decode_array("request_id", request_id)?) })
}

fn decode_array<const LENGTH: usize>(field: &str, bytes: &[u8]) -> Result<[u8; LENGTH]> {
    bytes.try_into().map_err(|_| {
        Status::invalid_argument(format!("`{field}` has {} bytes, expected {LENGTH}", bytes.len()))
    })
}
