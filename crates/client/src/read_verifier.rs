//! Verification of read responses against their receipts (T1).
//!
//! The verifier rebuilds the receipt from the bytes that arrived. If the signature does not match,
//! the response proves nothing. If it does, the response is either certified history or evidence.

use std::fmt::Display;
use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use kiravale_proto::v1::lookup_response::Result as LookupResult;
use kiravale_proto::{
    MAX_TIMELINE_BYTES, MAX_TIMELINE_ENTRY_COUNT, PayloadFilter, decode_digests, v1,
};
use kiravale_types::encoding::decode;
use kiravale_types::receipt::{
    FalseRead, ReadReceipt, SearchQuery, ServedContent, ServedEntry, ServedRange, ServedSearch,
    SignedReceipt, hash_served_entries,
};
use kiravale_types::stream::StreamId;
use kiravale_types::{
    CertifiedHead, CommitCertificate, DecodeError, Digest, Entry, Envelope, Header, Height,
    Position, PublicKey, RequestKey, Signature, Timestamp,
};

use crate::connection::Connection;
use crate::false_reads::report_false_read;
use crate::search_receipts::SearchReceipts;
use crate::timeline::{PageAnswer, PageQuery};
use crate::verifier::decode_entry;
use crate::{EntryRange, Error, RequestOutcome, Timeline};

/// Verifies the responses of one call. A stream sends each head once, so it remembers the last.
pub(crate) struct ReadVerifier {
    connection: Arc<Connection>,
    /// The key at the connection's index when the call started, if the set had that index.
    server_key: Option<PublicKey>,
    /// The newest head that was known when the call started.
    recent_head: Option<Arc<CertifiedHead>>,
    recent_hash: Digest,
    /// The key of a look-up by request id.
    request_key: Option<RequestKey>,
    /// The member that a look-up by request id has named.
    member: Option<String>,
    /// The last head as it arrived, which receipts cover.
    served_head: Option<Arc<CertifiedHead>>,
    /// The same header with verified votes.
    verified_head: Option<Arc<CertifiedHead>>,
}

/// A verified receipt with the head that dates it.
#[derive(Clone)]
pub(crate) struct DatedReceipt {
    pub receipt: SignedReceipt,
    pub recent_head: Option<Arc<CertifiedHead>>,
    /// The key of a look-up by request id.
    pub request_key: Option<RequestKey>,
}

/// What a look-up asks for.
#[derive(Clone, Copy)]
pub(crate) enum LookupKey {
    Position(Position),
    Request(RequestKey),
}

impl ReadVerifier {
    pub fn new(connection: Arc<Connection>) -> Self {
        let consortium = &connection.identity.consortium;
        let recent_head = consortium.get_newest_head();
        let recent_hash = match &recent_head {
            Some(head) => head.votes.body.digest,
            None => Header::new_genesis(&consortium.get_committee()).compute_hash(),
        };
        let server_key = connection.get_server_key().ok();
        Self {
            connection,
            server_key,
            recent_head,
            recent_hash,
            request_key: None,
            member: None,
            served_head: None,
            verified_head: None,
        }
    }

    pub fn with_member(self, member: Option<String>) -> Self {
        Self { member, ..self }
    }

    /// Returns the field `recent_head` of the request.
    pub fn encode_recent_head(&self) -> Bytes {
        Bytes::copy_from_slice(&self.recent_hash.0)
    }

    /// Returns the header that dates this call's receipts, or `None` for the genesis header.
    pub fn get_recent_header(&self) -> Option<&Header> {
        self.recent_head.as_ref().map(|head| &head.header)
    }

    pub async fn verify_lookup(
        mut self,
        response: v1::LookupResponse,
        key: LookupKey,
    ) -> Result<(RequestOutcome, DatedReceipt), Error> {
        if let LookupKey::Request(key) = key {
            self.request_key = Some(key);
        }
        let signature = &response.receipt_signature;
        match response.result.ok_or_else(|| self.build_error("response has no result"))? {
            LookupResult::Found(message) => {
                self.decode_head(&message.head)?;
                let (entry, served) =
                    decode_certificate(message).map_err(|it| self.build_error(it))?;
                let merkle_path = served.merkle_path.clone();
                let receipt = self.verify_receipt(ServedContent::Entry(served), signature).await?;
                let is_expected = match key {
                    LookupKey::Position(position) => entry.position == position,
                    // The caller verifies the signer's member.
                    LookupKey::Request(key) => entry.request.get_key().request_id == key.request_id,
                };
                let head = self.verified_head.clone().filter(|_| is_expected);
                let head =
                    head.ok_or_else(|| self.build_error("certificate is for another entry"))?;
                let certificate = CommitCertificate::new(entry, merkle_path, head);
                Ok((RequestOutcome::Committed(certificate), receipt))
            }
            LookupResult::AbsentAtHead(head) => {
                self.decode_head(&head)?;
                let end = Position(self.get_entry_count());
                let content = match key {
                    LookupKey::Position(position) if position < end => {
                        let cause =
                            format!("position {position} is reported absent below the head");
                        return Err(self.build_error(cause));
                    }
                    LookupKey::Position(_) => ServedContent::Head,
                    LookupKey::Request(key) => ServedContent::Search(ServedSearch::new_empty(
                        self.member.take().map_or(SearchQuery::Request(key), |member| {
                            SearchQuery::MemberRequest { member, request_id: key.request_id }
                        }),
                        end,
                    )),
                };
                let receipt = self.verify_receipt(content, signature).await?;
                Ok((RequestOutcome::Absent(self.verified_head), receipt))
            }
        }
    }

    /// Verifies a range of at most `max_count` entries from `start`. It may be empty only if
    /// `max_count` is 0 or the head does not cover `start`.
    pub async fn verify_range(
        &mut self,
        message: v1::EntryRange,
        start: Position,
        max_count: u32,
        filter: &PayloadFilter,
    ) -> Result<EntryRange, Error> {
        self.decode_head(&message.head)?;
        let (count, signature) = (message.entries.len(), message.receipt_signature.clone());
        let (entries, proof) =
            decode_range(message, start, filter).map_err(|it| self.build_error(it))?;
        let content = proof.clone().map_or(ServedContent::Head, ServedContent::Range);
        self.verify_receipt(content, &signature).await?;
        let min_count = usize::from(max_count > 0 && start.0 < self.get_entry_count());
        if !(min_count..=max_count as usize).contains(&count) {
            return Err(
                self.build_error(format!("range from position {start} has {count} entries"))
            );
        }
        Ok(EntryRange { entries, head: self.verified_head.clone(), proof })
    }

    /// Verifies that each listed position is known or proven, and that the page is complete or full.
    /// `receipts` gets the receipt even if the page is rejected.
    pub async fn verify_timeline(
        mut self,
        message: v1::Timeline,
        PageQuery { query, start, end, known_positions }: PageQuery,
        receipts: &SearchReceipts,
    ) -> Result<PageAnswer, Error> {
        self.decode_head(&message.head)?;
        let decoded = message.entries.into_iter().map(decode_certificate);
        let (entries, served): (Vec<_>, Vec<_>) =
            decoded.collect::<Result<_, _>>().map_err(|cause| self.build_error(cause))?;
        let positions: Vec<_> = message.positions.into_iter().map(Position).collect();
        let page_end = Position(message.end_position);
        let expected_end = end.unwrap_or(Position(self.get_entry_count())).max(start);
        let is_full = is_page_full(entries.iter(), MAX_TIMELINE_ENTRY_COUNT)
            && entries.last().is_some_and(|entry| entry.position.next() == page_end);
        let unknown_positions = positions.iter().filter(|it| !known_positions.contains(it));
        // Only the first page of a search has no `end`, so an early end there cannot stall it.
        let min_end = if is_full || end.is_none() { start } else { expected_end };
        let is_well_formed = (min_end..=expected_end).contains(&page_end)
            && positions.is_sorted_by(|first, second| first < second)
            && positions.iter().all(|position| (start..page_end).contains(position))
            && unknown_positions.eq(entries.iter().map(|entry| &entry.position))
            && entries.iter().all(|entry| query.matches(&entry.request));
        let paths: Vec<_> = served.iter().map(|entry| entry.merkle_path.clone()).collect();
        let search = ServedSearch { query, start, end: page_end, positions, entries: served };
        let receipt =
            self.verify_receipt(ServedContent::Search(search), &message.receipt_signature).await?;
        receipts.add_receipt(&self.connection, receipt.clone());
        if !is_well_formed {
            return Err(self.build_error("timeline is not an answer to the query"));
        }
        let build_certificate =
            |(entry, path)| Some(CommitCertificate::new(entry, path, self.verified_head.clone()?));
        let entries = entries.into_iter().zip(paths).filter_map(build_certificate).collect();
        Ok(PageAnswer { timeline: Timeline { entries, end: page_end }, receipt })
    }

    /// Verifies that the page ends at `end`, and has at most `max_count` consecutive versions of `id`.
    /// It must be full or begin with the first version.
    pub async fn verify_stream_page(
        self,
        message: v1::Timeline,
        id: StreamId,
        end: Position,
        max_count: u32,
        receipts: &SearchReceipts,
    ) -> Result<PageAnswer, Error> {
        let error = self.build_error(
            "page is not a full or complete run of consecutive versions of the stream",
        );
        let start = Position(message.positions.first().map_or(0, |&first| first.min(end.0)));
        let (query, known_positions) = (SearchQuery::Stream(id), Vec::new());
        let query = PageQuery { query, start, end: Some(end), known_positions };
        let answer = self.verify_timeline(message, query, receipts).await?;
        let Timeline { entries, end: page_end } = &answer.timeline;
        let is_consecutive = |pair: &[CommitCertificate]| {
            pair[1].entry.find_previous_position(&id) == Some(pair[0].entry.position)
        };
        let is_complete =
            entries.first().is_none_or(|first| first.entry.find_previous_position(&id).is_none());
        let is_valid = *page_end == end
            && (is_complete
                || is_page_full(entries.iter().map(|it| &it.entry), max_count as usize))
            && entries.len() <= max_count as usize
            && entries.windows(2).all(is_consecutive);
        if is_valid { Ok(answer) } else { Err(error) }
    }

    /// Verifies that the server signed `content` under the last head, and that both are certified.
    async fn verify_receipt(
        &mut self,
        content: ServedContent,
        signature: &[u8],
    ) -> Result<DatedReceipt, Error> {
        let identity = self.connection.identity.clone();
        let signer = self.connection.get_server_key()?;
        // Either key may have answered, so a mismatch of the receipt would prove nothing.
        if self.server_key != Some(signer) {
            let cause = "the validator set has changed";
            return Err(Error::new_unavailable(self.connection.validator, cause));
        }
        let receipt = SignedReceipt {
            body: ReadReceipt {
                recent_head: self.recent_hash,
                head: self.served_head.clone(),
                content,
            },
            signer,
            signature: signature
                .try_into()
                .map_err(|_| self.build_error("response has no receipt"))?,
        };
        if !receipt.verify_signature(identity.consortium.get_ledger_id()) {
            return Err(self.build_error("receipt does not match the response"));
        }
        if let Some(observer) = &identity.config.read_observer {
            observer.observe_receipt(&receipt);
        }
        let dated = DatedReceipt {
            receipt,
            recent_head: self.recent_head.clone(),
            request_key: self.request_key,
        };
        match self.verify_body(&dated.receipt.body).await {
            Ok(()) => Ok(dated),
            Err(cause) => {
                let read = FalseRead::from(dated.receipt);
                let report =
                    report_false_read(&self.connection, read, dated.recent_head, self.request_key);
                Err(Box::pin(report).await.unwrap_or_else(|| self.build_error(cause)))
            }
        }
    }

    async fn verify_body(&mut self, receipt: &ReadReceipt) -> Result<(), String> {
        receipt.verify_content().map_err(|fault| fault.to_string())?;
        if let (Some(head), None) = (&self.served_head, &self.verified_head) {
            let verification = self.connection.identity.consortium.verify_decoded_head(head);
            self.verified_head = Some(verification.await.map_err(|error| error.to_string())?);
        }
        Ok(())
    }

    fn decode_head(&mut self, bytes: &[u8]) -> Result<(), Error> {
        if !bytes.is_empty() {
            self.served_head = Some(decode(bytes).map_err(|cause| self.build_error(cause))?);
            self.verified_head = None;
        }
        Ok(())
    }

    fn get_entry_count(&self) -> u64 {
        self.served_head.as_ref().map_or(0, |head| head.header.entry_count)
    }

    fn build_error(&self, cause: impl Display) -> Error {
        Error::new_invalid_response(self.connection.validator, cause)
    }
}

fn is_page_full<'a>(entries: impl ExactSizeIterator<Item = &'a Entry>, max_count: usize) -> bool {
    entries.len() == max_count.min(MAX_TIMELINE_ENTRY_COUNT)
        || entries.map(|entry| entry.request.as_bytes().len()).sum::<usize>() >= MAX_TIMELINE_BYTES
}

/// Returns the entries that have their payloads, and the hashes of all.
fn decode_range(
    message: v1::EntryRange,
    start: Position,
    filter: &PayloadFilter,
) -> Result<(Vec<Entry>, Option<ServedRange>), DecodeError> {
    let count = message.entries.len();
    let (mut entries, mut leaves) = (Vec::with_capacity(count), Vec::with_capacity(count));
    for (index, entry) in (0..).zip(message.entries) {
        let v1::Entry { height, timestamp_ms, request, is_payload_omitted } = entry;
        let position = start.0.saturating_add(index);
        if is_payload_omitted {
            let mut remainder = &request[..];
            let (envelope, _) = <(Envelope, Signature)>::deserialize(&mut remainder)?;
            let outcome = (!remainder.is_empty()).then(|| decode(remainder)).transpose()?;
            if filter.needs_omitted_payload(&envelope, outcome.as_ref()) {
                return Err(DecodeError(format!("position {position} matches and has no payload")));
            }
            leaves.push(Some(Entry::hash_envelope(
                Height(height),
                Timestamp(timestamp_ms),
                &request,
            )));
        } else {
            entries.push(decode_entry(position, height, timestamp_ms, request)?);
            leaves.push(None);
        }
    }
    let mut whole_leaves = hash_served_entries(&entries).into_iter();
    let leaves: Vec<_> =
        leaves.into_iter().filter_map(|leaf| leaf.or_else(|| whole_leaves.next())).collect();
    let proof = decode_digests(&message.range_proof)?;
    Ok((entries, (count > 0).then(|| ServedRange::hash_leaves(start, &leaves, proof))))
}

fn decode_certificate(message: v1::Certificate) -> Result<(Entry, ServedEntry), DecodeError> {
    let entry =
        decode_entry(message.position, message.height, message.timestamp_ms, message.request)?;
    let served = ServedEntry::hash_entry(&entry, decode_digests(&message.merkle_path)?);
    Ok((entry, served))
}
