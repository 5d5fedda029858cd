//! The history of a stream. The index has its last record, and each record names the previous one.

use std::io;
use std::sync::Arc;

use kiravale_ledger::{LedgerReader, RequestIndex};
use kiravale_proto::{MAX_TIMELINE_BYTES, MAX_TIMELINE_ENTRY_COUNT};
use kiravale_types::limits::MAX_REQUEST_BYTES;
use kiravale_types::receipt::{SearchQuery, ServedContent, ServedEntry, ServedSearch};
use kiravale_types::stream::{Reassignment, ReassignmentClaim, ReassignmentReceipt, StreamId};
use kiravale_types::{CertifiedHead, CommitCertificate, Position};

use super::{Handlers, ReadCall, ReadError, ReadResponse, Reading, Requester};

/// The most bytes of records after the requested end that one call passes over: ten seconds of a
/// stream with 5,000 updates a second.
const MAX_SKIPPED_BYTES: u64 = 48 << 20;

impl Handlers {
    /// Returns [`Self::list_stream_records`], and the last reassignment of the stream.
    pub(in crate::api) async fn get_stream(
        &self,
        call: ReadCall,
        id: StreamId,
        end: Option<Position>,
        max_count: u32,
    ) -> Result<(ReadResponse, ReassignmentReceipt), ReadError> {
        let page = self.list_stream_records(call, id, end, max_count).await?;
        let end = page.get_search().expect("a page is a search").end;
        let state = self.context.ledger.get_chain_state();
        if state.header.entry_count < end.0 {
            return Err(ReadError::Behind);
        }
        let last = Reassignment::find_last(&state.registry, &id);
        self.check_read_access(call.caller)?;
        let key = &self.context.get_membership().key;
        let claim = ReassignmentClaim { stream_id: id, end, last };
        Ok((page, claim.sign_claim(&self.context.ledger_id, key)))
    }

    /// Lists the last `max_count` records of the stream `id` before `end`, or fewer if the page is full.
    async fn list_stream_records(
        &self,
        call: ReadCall,
        id: StreamId,
        end: Option<Position>,
        max_count: u32,
    ) -> Result<ReadResponse, ReadError> {
        self.check_rejoined()?;
        if end.is_none() && !call.allow_stale {
            self.confirm_head(Requester::RegisteredKey).await?;
        }
        let max_count = (max_count as usize).clamp(1, MAX_TIMELINE_ENTRY_COUNT);
        let max_bytes = (max_count * MAX_REQUEST_BYTES).min(MAX_TIMELINE_BYTES + MAX_REQUEST_BYTES);
        let mut reservation = self.reserve_call(call, call.get_class(), max_bytes as u64).await?;
        let Some(head) = self.wait_for_head(end.unwrap_or_default()).await? else {
            let search = ServedSearch::new_empty(SearchQuery::Stream(id), Position(0));
            let content = ServedContent::Search(search);
            return self.sign_reading(call, Reading { content, ..Reading::from_head(None) });
        };
        let (ledger, end) =
            (self.context.ledger.clone(), end.unwrap_or(Position(head.header.entry_count)));
        let read = move || {
            let (last_position, skipped_bytes) = find_last_position(&ledger, &id, end)?;
            let reading = (last_position < Some(end))
                .then(|| read_page(&ledger, head, id, last_position, end, max_count));
            Ok((reading.transpose()?, skipped_bytes))
        };
        let (reading, skipped_bytes) = self.reads.threads.run_read(call.get_class(), read).await?;
        reservation
            .settle_cost(reading.as_ref().map_or(0, Reading::count_cost_bytes) + skipped_bytes);
        self.sign_reading(call, reading.ok_or(ReadError::StreamEndTooOld)?)
    }
}

/// Returns the last record before `end`, or a later one if it reaches [`MAX_SKIPPED_BYTES`], and the
/// number of bytes read.
fn find_last_position(
    ledger: &LedgerReader,
    id: &StreamId,
    end: Position,
) -> io::Result<(Option<Position>, u64)> {
    let mut position = ledger.find_stream(id)?.map(|state| state.last_position);
    // The index may be ahead of any head that was read before it.
    let (head, mut byte_count) = (ledger.get_head().ok_or(io::ErrorKind::NotFound)?, 0);
    // The next page of a history ends at a record of the stream, which names the previous one.
    if position > Some(end)
        && let Some(certificate) = ledger.read_certificate(end, &head)?
        && certificate.entry.find_stream_state(id).is_some()
    {
        position = Some(end);
    }
    while let Some(later) = position.filter(|&it| it >= end && byte_count < MAX_SKIPPED_BYTES) {
        let entry = read_record(ledger, &head, id, later)?.entry;
        byte_count += entry.request.as_bytes().len() as u64;
        position = entry.find_previous_position(id);
    }
    Ok((position, byte_count))
}

fn read_page(
    ledger: &LedgerReader,
    head: Arc<CertifiedHead>,
    id: StreamId,
    mut next_position: Option<Position>,
    end: Position,
    max_count: usize,
) -> io::Result<Reading> {
    let mut search = ServedSearch::new_empty(SearchQuery::Stream(id), end);
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    while let Some(position) = next_position
        && entries.len() < max_count
        && byte_count < MAX_TIMELINE_BYTES
    {
        let CommitCertificate { entry, merkle_path, .. } =
            read_record(ledger, &head, &id, position)?;
        search.entries.push(ServedEntry { position, leaf: entry.compute_leaf_hash(), merkle_path });
        (search.start, next_position) = (position, entry.find_previous_position(&id));
        byte_count += entry.request.as_bytes().len();
        entries.push(entry);
    }
    entries.reverse();
    search.entries.reverse();
    search.positions = entries.iter().map(|entry| entry.position).collect();
    Ok(Reading { head: Some(head), entries, content: ServedContent::Search(search) })
}

fn read_record(
    ledger: &LedgerReader,
    head: &Arc<CertifiedHead>,
    id: &StreamId,
    position: Position,
) -> io::Result<CommitCertificate> {
    (ledger.read_certificate(position, head)?)
        .filter(|certificate| certificate.entry.find_stream_state(id).is_some())
        .ok_or_else(|| io::Error::other(format!("position {position} is no record of stream {id}")))
}
