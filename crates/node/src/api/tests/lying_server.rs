//! A server that alters honest responses, and the SDK's reaction to each alteration.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use kiravale_client::{Client, Consortium, Error, Record, RequestOutcome};
use kiravale_proto::decode_digests;
use kiravale_proto::v1::get_timeline_request::Query;
use kiravale_proto::v1::ledger_server::Ledger;
use kiravale_proto::v1::{self, lookup_response, submit_response};
use kiravale_types::encoding::{decode, encode};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::receipt::{ReadReceipt, SearchQuery, ServedContent, ServedEntry, ServedSearch};
use kiravale_types::stream::{ReassignmentClaim, ReassignmentReceipt};
use kiravale_types::{
    Entry, EntryKind, Height, Position, PublicKey, RequestId, Timestamp, ValidatorIndex,
};
use parking_lot::Mutex;
use tonic::{Request, Response, Result, Streaming};

use super::cluster::{Cluster, build_config, wait_for};
use crate::api::grpc::GrpcService;

pub struct LyingService {
    pub honest: GrpcService,
    pub tampering: Arc<Mutex<Option<Tampering>>>,
    pub head_query_count: Arc<AtomicU64>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Tampering {
    /// Corrupts the last vote's signature.
    Vote,
    Proof,
    /// Claims more shared hashes than the previous Merkle path has.
    SharedHashCount,
    Timestamp,
    Payload,
    /// Serves genuine entries from the position after the requested one.
    Offset,
    /// Opens a `Follow` stream and sends nothing.
    Withholding,
    /// Omits the payloads of records that match the filter.
    Filter,
    /// Ends a timeline that has no requested end at position 1, under a later head.
    EarlyEnd,
    /// Answers a look-up with the record that the member of this key has for the id.
    OtherClient(PublicKey),
    /// Signs that a stream has no reassignment.
    ReassignmentDenial,
    /// Sends no reassignment receipt, as release 0.4.0.
    ReassignmentOmission,
    /// Like `Vote`, in the response to a head query, and signs the receipt.
    SignedVote,
    /// Answers a head query with the empty ledger, and signs the receipt.
    InitialHead,
    /// Signs a stream's page without its second record, and another trade's records as a timeline.
    MalformedSearch,
    /// Serves one entry per range, also of a `Follow` stream, and per page of a stream.
    ShortPage,
}

impl Tampering {
    fn alter_fields(self, timestamp_ms: &mut u64, [head, proof, request]: [&mut Bytes; 3]) {
        let field = match self {
            Self::Vote => head,
            Self::Proof => proof,
            Self::Payload => request,
            Self::Timestamp => return *timestamp_ms += 1,
            Self::Offset
            | Self::Withholding
            | Self::Filter
            | Self::EarlyEnd
            | Self::SharedHashCount
            | Self::ReassignmentDenial
            | Self::ReassignmentOmission
            | Self::SignedVote
            | Self::InitialHead
            | Self::MalformedSearch
            | Self::ShortPage
            | Self::OtherClient(_) => return,
        };
        let mut bytes = field.to_vec();
        match bytes.last_mut() {
            Some(byte) => *byte ^= 1,
            None => bytes.push(0),
        }
        *field = bytes.into();
    }
}

fn alter_certificate(tampering: Option<Tampering>, message: &mut v1::Certificate) {
    if let Some(tampering) = tampering {
        if tampering == Tampering::SharedHashCount {
            message.shared_hash_count = u32::MAX;
        }
        let fields = [&mut message.head, &mut message.merkle_path, &mut message.request];
        tampering.alter_fields(&mut message.timestamp_ms, fields);
    }
}

fn alter_outcome(
    tampering: Option<Tampering>,
    mut message: v1::SubmitResponse,
) -> v1::SubmitResponse {
    if let Some(submit_response::Outcome::Committed(certificate)) = &mut message.outcome {
        alter_certificate(tampering, certificate);
    }
    message
}

fn alter_range(tampering: Option<Tampering>, mut message: v1::EntryRange) -> v1::EntryRange {
    if let (Some(tampering), Some(entry)) = (tampering, message.entries.last_mut()) {
        let fields = [&mut message.head, &mut message.range_proof, &mut entry.request];
        tampering.alter_fields(&mut entry.timestamp_ms, fields);
    }
    message
}

impl LyingService {
    fn get_tampering(&self) -> Option<Tampering> {
        *self.tampering.lock()
    }

    fn get_offset(&self) -> u64 {
        u64::from(self.get_tampering() == Some(Tampering::Offset))
    }

    fn sign_receipt(&self, recent_head: &[u8], head: &[u8], content: ServedContent) -> Bytes {
        let head = (!head.is_empty()).then(|| decode(head).unwrap());
        let receipt = ReadReceipt { recent_head: decode(recent_head).unwrap(), head, content };
        let context = &self.honest.0.context;
        let signature = receipt.sign(&context.ledger_id, &context.get_membership().key).signature;
        Bytes::copy_from_slice(&signature.0)
    }

    fn sign_search(
        &self,
        recent_head: &[u8],
        query: SearchQuery,
        start: u64,
        page: &mut v1::Timeline,
    ) {
        let hash_entry = |message: &v1::Certificate| {
            let entry = Entry {
                position: Position(message.position),
                height: Height(message.height),
                timestamp: Timestamp(message.timestamp_ms),
                request: kiravale_types::Request::parse(message.request.clone()).unwrap(),
            };
            ServedEntry::hash_entry(&entry, decode_digests(&message.merkle_path).unwrap())
        };
        let content = ServedContent::Search(ServedSearch {
            query,
            start: Position(start),
            end: Position(page.end_position),
            positions: page.positions.iter().copied().map(Position).collect(),
            entries: page.entries.iter().map(hash_entry).collect(),
        });
        page.receipt_signature = self.sign_receipt(recent_head, &page.head, content);
    }
}

#[tonic::async_trait]
impl Ledger for LyingService {
    type SubmitStreamStream = BoxStream<'static, Result<v1::SubmitResponse>>;
    type FollowStream = BoxStream<'static, Result<v1::EntryRange>>;

    async fn submit(
        &self,
        call: Request<v1::SubmitRequest>,
    ) -> Result<Response<v1::SubmitResponse>> {
        Ok(self.honest.submit(call).await?.map(|it| alter_outcome(self.get_tampering(), it)))
    }

    async fn submit_stream(
        &self,
        call: Request<Streaming<v1::SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStreamStream>> {
        let (responses, tampering) = (self.honest.submit_stream(call).await?, self.get_tampering());
        Ok(responses.map(|stream| stream.map_ok(move |it| alter_outcome(tampering, it)).boxed()))
    }

    async fn get_outcome(
        &self,
        mut call: Request<v1::GetOutcomeRequest>,
    ) -> Result<Response<v1::LookupResponse>> {
        if let Some(Tampering::OtherClient(key)) = self.get_tampering() {
            call.get_mut().client = Bytes::copy_from_slice(&key.0);
            call.get_mut().member = None;
        }
        self.honest.get_outcome(call).await
    }

    async fn find_requests(
        &self,
        call: Request<v1::FindRequestsRequest>,
    ) -> Result<Response<v1::FindRequestsResponse>> {
        let mut response = self.honest.find_requests(call).await?;
        match self.get_tampering() {
            Some(Tampering::Offset) => response.get_mut().expires_at_ms.rotate_left(1),
            Some(Tampering::Withholding) => response.get_mut().expires_at_ms.clear(),
            _ => {}
        }
        Ok(response)
    }

    async fn get_entry(
        &self,
        mut call: Request<v1::GetEntryRequest>,
    ) -> Result<Response<v1::LookupResponse>> {
        call.get_mut().position += self.get_offset();
        let mut response = self.honest.get_entry(call).await?;
        if let Some(lookup_response::Result::Found(certificate)) = &mut response.get_mut().result {
            alter_certificate(self.get_tampering(), certificate);
        }
        Ok(response)
    }

    async fn read_range(
        &self,
        mut call: Request<v1::ReadRangeRequest>,
    ) -> Result<Response<v1::EntryRange>> {
        call.get_mut().start_position += self.get_offset();
        let (tampering, message) = (self.get_tampering(), call.get_ref().clone());
        if tampering == Some(Tampering::ShortPage) {
            call.get_mut().max_count = message.max_count.min(1);
        }
        let mut range = alter_range(tampering, self.honest.read_range(call).await?.into_inner());
        let mut head = range.head.to_vec();
        match tampering.filter(|_| message.max_count == 0) {
            Some(Tampering::SignedVote) => *head.last_mut().unwrap() ^= 1,
            Some(Tampering::InitialHead) => head.clear(),
            _ => return Ok(Response::new(range)),
        }
        range.receipt_signature =
            self.sign_receipt(&message.recent_head, &head, ServedContent::Head);
        Ok(Response::new(v1::EntryRange { head: head.into(), ..range }))
    }

    async fn follow(
        &self,
        mut call: Request<v1::FollowRequest>,
    ) -> Result<Response<Self::FollowStream>> {
        let tampering = self.get_tampering();
        if tampering == Some(Tampering::Withholding) {
            return Ok(Response::new(futures::stream::pending().boxed()));
        }
        if let (Some(Tampering::ShortPage), Some(start)) =
            (tampering, call.get_ref().start_position)
        {
            let (metadata, extensions, message) = call.into_parts();
            let service = Arc::new(GrpcService(self.honest.0.clone()));
            let ranges = futures::stream::iter(start..).then(move |start_position| {
                let (recent_head, service) = (message.recent_head.clone(), service.clone());
                let message = v1::ReadRangeRequest {
                    start_position,
                    max_count: 1,
                    recent_head,
                    allow_stale: true,
                };
                let call = Request::from_parts(metadata.clone(), extensions.clone(), message);
                async move { service.read_range(call).await.map(Response::into_inner) }
            });
            return Ok(Response::new(ranges.boxed()));
        }
        if tampering == Some(Tampering::Filter) {
            call.get_mut().filter.get_or_insert_default().clients = Some(Bytes::new());
        }
        call.get_mut().start_position.iter_mut().for_each(|start| *start += self.get_offset());
        let responses = self.honest.follow(call).await?;
        Ok(responses.map(|stream| stream.map_ok(move |it| alter_range(tampering, it)).boxed()))
    }

    async fn get_timeline(
        &self,
        mut call: Request<v1::GetTimelineRequest>,
    ) -> Result<Response<v1::Timeline>> {
        if self.get_tampering() == Some(Tampering::EarlyEnd) {
            call.get_mut().end_position.get_or_insert(1);
        }
        let message = call.get_ref().clone();
        let (Some(Tampering::MalformedSearch), Some(Query::TradeId(trade_id))) =
            (self.get_tampering(), message.query)
        else {
            return self.honest.get_timeline(call).await;
        };
        call.get_mut().query = Some(Query::TradeId("other".into()));
        let mut response = self.honest.get_timeline(call).await?;
        let (query, start) = (SearchQuery::Trade(trade_id), message.start_position);
        self.sign_search(&message.recent_head, query, start, response.get_mut());
        Ok(response)
    }

    async fn get_stream(
        &self,
        mut call: Request<v1::GetStreamRequest>,
    ) -> Result<Response<v1::Timeline>> {
        let message = call.get_ref().clone();
        if self.get_tampering() == Some(Tampering::ShortPage) {
            call.get_mut().max_count = 1;
        }
        let mut page = self.honest.get_stream(call).await?.into_inner();
        if self.get_tampering() == Some(Tampering::MalformedSearch) && page.entries.len() > 1 {
            page.entries.remove(1);
            page.positions.remove(1);
            let query = SearchQuery::Stream(decode(&message.stream_id).unwrap());
            self.sign_search(&message.recent_head, query, page.positions[0], &mut page);
        }
        match self.get_tampering() {
            Some(Tampering::ReassignmentDenial) => {
                let receipt: ReassignmentReceipt = decode(&page.reassignment_receipt).unwrap();
                let (claim, context) =
                    (ReassignmentClaim { last: None, ..receipt.body }, &self.honest.0.context);
                let receipt = claim.sign_claim(&context.ledger_id, &context.get_membership().key);
                page.reassignment_receipt = encode(&receipt).into();
            }
            Some(Tampering::ReassignmentOmission) => page.reassignment_receipt.clear(),
            _ => {}
        }
        Ok(Response::new(page))
    }

    async fn get_latest_head(
        &self,
        call: Request<v1::GetLatestHeadRequest>,
    ) -> Result<Response<v1::EntryRange>> {
        self.head_query_count.fetch_add(1, Ordering::Relaxed);
        self.honest.get_latest_head(call).await
    }

    async fn submit_evidence(
        &self,
        call: Request<v1::SubmitEvidenceRequest>,
    ) -> Result<Response<v1::SubmitEvidenceResponse>> {
        self.honest.submit_evidence(call).await
    }

    async fn sign_checkpoint(
        &self,
        call: Request<v1::SignCheckpointRequest>,
    ) -> Result<Response<v1::SignCheckpointResponse>> {
        self.honest.sign_checkpoint(call).await
    }

    async fn get_status(
        &self,
        call: Request<v1::GetStatusRequest>,
    ) -> Result<Response<v1::ValidatorStatus>> {
        self.honest.get_status(call).await
    }
}

/// Returns client 0 with an empty cache of verified heads.
fn create_isolated_client(cluster: &Cluster) -> Client {
    let consortium = Consortium::new(cluster.fixture.genesis.clone());
    let key = Arc::new(cluster.fixture.client_keys[0].clone());
    Client::new(consortium, key, build_config()).unwrap()
}

#[tokio::test]
async fn altered_reads_are_detected_and_repeated_elsewhere() {
    use Tampering::*;
    let cluster = Cluster::start().await;
    let mut expected = cluster.submit_records(&cluster.create_client(1), 8).await;
    expected.sort_by_key(|certificate| certificate.entry.position);
    let expected: Vec<_> = expected.into_iter().map(|certificate| certificate.entry).collect();
    for tampering in [Vote, Proof, Timestamp, Payload, Offset] {
        *cluster.validators[0].tampering.lock() = Some(tampering);
        let client = create_isolated_client(&cluster);
        let faulty_validator = client.select_validator(ValidatorIndex(0));
        let errors = [
            faulty_validator.get_entry(Position(2)).await.err(),
            faulty_validator.read_range(Position(2), 3).await.err(),
            faulty_validator.follow(Some(Position(2))).next().await.unwrap().err(),
        ];
        for error in errors {
            assert!(
                matches!(error, Some(Error::InvalidResponse { .. })),
                "{tampering:?}: {error:?}"
            );
        }
        let mut ranges = create_isolated_client(&cluster).follow(Some(Position(2)));
        assert_eq!(wait_for(ranges.next()).await.unwrap().unwrap().entries, expected[2..]);
        assert_eq!(client.get_entry(Position(2)).await.unwrap().unwrap().entry, expected[2]);
        assert_eq!(client.read_range(Position(2), 3).await.unwrap().entries, expected[2..5]);
    }
}

#[tokio::test]
async fn altered_certificates_are_replaced_by_valid_ones() {
    use Tampering::*;
    let cluster = Cluster::start().await;
    for tampering in [Vote, Proof, SharedHashCount, Timestamp, Payload] {
        *cluster.validators[0].tampering.lock() = Some(tampering);
        cluster.submit_records(&create_isolated_client(&cluster), 5).await;
    }
    assert_eq!(cluster.get_entry_count(), 25);
}

#[tokio::test]
async fn cached_header_with_forged_votes_yields_the_verified_votes() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(1);
    let request = cluster.submit_records(&client, 1).await.remove(0).entry.request;
    client.get_head().await.unwrap();
    *cluster.validators[0].tampering.lock() = Some(Tampering::Vote);
    let certificate = client.select_validator(ValidatorIndex(0)).submit_signed(&request).await;
    certificate.unwrap().verify(&cluster.fixture.committee).unwrap();
}

#[tokio::test]
async fn false_rejections_conflicts_and_absence_are_not_believed() {
    let cluster = Cluster::start().await;
    let first = cluster.submit_records(&cluster.create_client(1), 1).await.remove(0);
    cluster.validators[0].api.set_false_replies(true);
    // Each new client starts at the lying validator and gets the next kind of false reply.
    for _ in 0..4 {
        cluster.submit_records(&cluster.create_client(0), 1).await;
    }
    assert_eq!(cluster.get_entry_count(), 5);
    let outcome = cluster.create_client(0).get_outcome(first.entry.request.get_key()).await;
    assert!(matches!(outcome, Ok(RequestOutcome::Committed(found)) if found.entry == first.entry));
}

#[tokio::test]
async fn follower_leaves_a_validator_that_withholds() {
    let cluster = Cluster::start().await;
    *cluster.validators[0].tampering.lock() = Some(Tampering::Withholding);
    let certificate = cluster.submit_records(&cluster.create_client(1), 1).await.remove(0);
    let mut ranges = cluster.create_client(0).follow(Some(Position(0)));
    assert_eq!(wait_for(ranges.next()).await.unwrap().unwrap().entries, [certificate.entry]);
}

#[tokio::test]
async fn a_bulk_look_up_outvotes_a_false_response_and_continues_a_full_one() {
    let cluster = Cluster::start().await;
    let (mut request_ids, mut expected) = (Vec::new(), Vec::new());
    let writer = cluster.create_client(0);
    for _ in 0..20 {
        let record = Record::new(EntryKind::PaymentRelease, "LC-1", vec![0; MAX_PAYLOAD_BYTES]);
        request_ids.extend([RequestId::generate(), record.request_id]);
        let certificate = wait_for(writer.submit(record)).await.unwrap();
        expected.extend([None, Some((&certificate.entry.request).into())]);
    }
    let end = Position(cluster.get_entry_count() - 1);
    *expected.last_mut().unwrap() = None;
    for tampering in [None, Some(Tampering::Offset), Some(Tampering::Withholding)] {
        *cluster.validators[0].tampering.lock() = tampering;
        let client = create_isolated_client(&cluster);
        assert_eq!(wait_for(client.find_requests(&request_ids, end)).await.unwrap(), expected);
    }
}

/// Clients 0 and 4 belong to one member, and client 1 to another.
#[tokio::test]
async fn a_record_of_another_key_is_accepted_only_for_the_same_member() {
    let cluster = Cluster::start_sized(4, 5).await;
    let content = TestConsortium::build_content(1, b"paid");
    let [original, foreign, retry] = [0, 1, 4].map(|it| cluster.fixture.sign_request(it, &content));
    let client = create_isolated_client(&cluster);
    for (request, expected) in [(&original, &original), (&foreign, &foreign), (&retry, &original)] {
        let certificate = wait_for(client.submit_signed(request.clone())).await.unwrap();
        assert_eq!(certificate.entry.request, *expected);
    }
    *cluster.validators[0].tampering.lock() = Some(Tampering::OtherClient(foreign.get_client()));
    let outcome = client.select_validator(ValidatorIndex(0)).get_outcome(retry.get_key()).await;
    assert!(matches!(outcome, Err(Error::InvalidResponse { .. })), "{outcome:?}");
    let records = client.search_request_id(content.request_id).await.unwrap();
    assert_eq!(Vec::from_iter(records.into_iter().map(|it| it.entry.request)), [original, foreign]);
    assert!(cluster.validators.iter().all(|it| it.evidence.lock().is_empty()));
}
