//! Looks up many request ids, or the rows of many trades, in one call.

use std::io;

use kiravale_proto::{MAX_LOOKUP_ID_COUNT, v1};
use kiravale_types::limits::MAX_TRADE_ID_BYTES;
use kiravale_types::receipt::SearchQuery;
use kiravale_types::row_content::{ContentIds, may_be_derived};
use kiravale_types::{Entry, Position, RequestId, RequestKey, Timestamp};

use super::budget::ReadClass;
use super::timeline::find_candidates;
use super::{RESPONSE_COST_BYTES, ReadCall, ReadError};
use crate::api::Handlers;

/// What one look-up in the request index costs of the read budget.
const ID_COST_BYTES: u64 = 128;
/// What one look-up in the trade index costs of the read budget.
const TRADE_COST_BYTES: u64 = 4 << 10;
/// What one entry of a trade costs besides its request. It is part of the API.
const ROW_COST_BYTES: u64 = 1 << 10;
/// A response ends with the id at which the requests read reach this size. Callers compare the
/// responses of several validators, so it is part of the API.
const MAX_READ_BYTES: u64 = 4 << 20;

impl Handlers {
    /// Returns, for a prefix of `request_ids`, the `expires_at` and `after` of each one recorded
    /// before `end`.
    pub(in crate::api) async fn find_requests(
        &self,
        call: ReadCall,
        request_ids: Vec<RequestId>,
        end: Position,
    ) -> Result<Vec<(Option<Timestamp>, Option<RequestId>)>, ReadError> {
        if request_ids.len() > MAX_LOOKUP_ID_COUNT {
            return Err(ReadError::TooManyIds {
                field: "request_ids",
                id_count: request_ids.len(),
            });
        }
        let Some(head) = self.wait_for_head(end).await? else {
            return Ok(vec![(None, None); request_ids.len()]);
        };
        let index_cost_bytes = ID_COST_BYTES * request_ids.len() as u64;
        let mut reservation = self.reserve_call(call, ReadClass::Bulk, index_cost_bytes).await?;
        let (ledger, client) = (self.context.ledger.clone(), call.caller.key);
        let read = move || {
            let (mut fields, mut byte_count) = (Vec::new(), 0);
            for request_id in request_ids {
                let position =
                    ledger.find_request(&RequestKey { client, request_id }, &head.header)?;
                let Some(position) = position.filter(|&position| position < end) else {
                    fields.push((None, None));
                    continue;
                };
                let certificate = ledger.read_certificate(position, &head)?;
                let request = certificate.ok_or(io::ErrorKind::NotFound)?.entry.request;
                fields.push((Some(request.get_expires_at()), request.get_after()));
                byte_count += request.as_bytes().len() as u64;
                if byte_count >= MAX_READ_BYTES {
                    break;
                }
            }
            Ok((fields, byte_count))
        };
        let (fields, byte_count) = self.reads.threads.run_read(ReadClass::Bulk, read).await?;
        reservation.settle_cost(RESPONSE_COST_BYTES + index_cost_bytes + byte_count);
        Ok(fields)
    }

    /// Lists the records of the caller's member that a file may have submitted, for a prefix of the
    /// trades in `query`.
    pub(in crate::api) async fn find_rows(
        &self,
        call: ReadCall,
        query: v1::FindRowsRequest,
    ) -> Result<v1::FindRowsResponse, ReadError> {
        let v1::FindRowsRequest { trade_ids, mut start_position, end_position } = query;
        if trade_ids.len() > MAX_LOOKUP_ID_COUNT {
            return Err(ReadError::TooManyIds { field: "trade_ids", id_count: trade_ids.len() });
        } else if let Some(id) = trade_ids.iter().find(|it| it.len() > MAX_TRADE_ID_BYTES) {
            return Err(ReadError::TradeIdTooLong(id.len()));
        }
        let mut response = v1::FindRowsResponse::default();
        let Some(head) = self.wait_for_head(Position(end_position)).await? else {
            return Ok(v1::FindRowsResponse { trade_count: trade_ids.len() as u32, ..response });
        };
        let index_cost_bytes = TRADE_COST_BYTES * trade_ids.len() as u64;
        let mut reservation = self.reserve_call(call, ReadClass::Bulk, index_cost_bytes).await?;
        self.wait_for_index(end_position).await?;
        let (ledger, client) = (self.context.ledger.clone(), call.caller.key);
        let index = self.reads.timelines.index.clone();
        let read = move || {
            let mut byte_count = 0;
            for query in trade_ids.into_iter().map(SearchQuery::Trade) {
                let mut unsearched = std::mem::take(&mut start_position)..end_position;
                while !unsearched.is_empty() {
                    for position in find_candidates(&ledger, &index, &query, &mut unsearched)? {
                        let certificate = ledger.read_certificate(position, &head)?;
                        let entry = certificate.ok_or(io::ErrorKind::NotFound)?.entry;
                        // The false candidates of the index differ between validators.
                        if !query.matches(&entry.request.to_envelope()) {
                            continue;
                        }
                        let key = RequestKey { client, ..entry.request.get_key() };
                        if may_be_derived(key.request_id)
                            && ledger.find_request(&key, &head.header)? == Some(position)
                        {
                            response.rows.push(encode_row(&entry));
                        }
                        byte_count += ROW_COST_BYTES + entry.request.as_bytes().len() as u64;
                        if byte_count >= MAX_READ_BYTES {
                            response.next_position = position.next().0;
                            return Ok((response, byte_count));
                        }
                    }
                }
                response.trade_count += 1;
            }
            Ok((response, byte_count))
        };
        let (response, byte_count) = self.reads.threads.run_read(ReadClass::Bulk, read).await?;
        reservation.settle_cost(RESPONSE_COST_BYTES + index_cost_bytes + byte_count);
        Ok(response)
    }
}

fn encode_row(Entry { position, request, .. }: &Entry) -> v1::RecordedRow {
    let encode_id = |id: RequestId| id.0.to_vec().into();
    let content =
        ContentIds::new(request.get_kind(), request.get_trade_id(), request.get_payload());
    v1::RecordedRow {
        position: position.0,
        request_id: encode_id(request.get_key().request_id),
        expires_at_ms: request.get_expires_at().0,
        after: request.get_after().map(encode_id).unwrap_or_default(),
        exact_id: encode_id(content.exact_id),
        text_id: encode_id(content.text_id),
    }
}
