//! Looks up many request ids in one call.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::Arc;

use kiravale_ledger::LedgerReader;
use kiravale_proto::MAX_LOOKUP_ID_COUNT;
use kiravale_types::{CertifiedHead, Position, Request, RequestId, RequestKey, Timestamp};

use super::budget::ReadClass;
use super::{RESPONSE_COST_BYTES, ReadCall, ReadError};
use crate::api::Handlers;

/// What one look-up in the request index costs of the read budget.
const ID_COST_BYTES: u64 = 128;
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
        include_rejections: bool,
    ) -> Result<Vec<(Option<Timestamp>, Option<RequestId>)>, ReadError> {
        if request_ids.len() > MAX_LOOKUP_ID_COUNT {
            return Err(ReadError::TooManyIds(request_ids.len()));
        }
        self.check_lease(call.caller)?;
        let Some(head) = self.wait_for_head(end).await? else {
            return Ok(vec![(None, None); request_ids.len()]);
        };
        let index_cost_bytes = ID_COST_BYTES * request_ids.len() as u64;
        let mut reservation = self.reserve_call(call, ReadClass::Bulk, index_cost_bytes).await?;
        let (ledger, client) = (self.context.ledger.clone(), call.caller.key);
        let read = move || {
            let find_position = |request_id| {
                let position =
                    ledger.find_request(&RequestKey { client, request_id }, &head.header)?;
                Ok(position.filter(|&position| position < end))
            };
            let positions =
                request_ids.into_iter().map(find_position).collect::<io::Result<Vec<_>>>()?;
            let mut requests = read_first_requests(&ledger, &head, &positions)?;
            let (mut fields, mut byte_count) = (Vec::new(), 0);
            for position in positions {
                let Some(position) = position else {
                    fields.push((None, None));
                    continue;
                };
                let request = match requests.remove(&position) {
                    Some(request) => request,
                    None => {
                        let certificate = ledger.read_certificate(position, &head)?;
                        certificate.ok_or(io::ErrorKind::NotFound)?.entry.request
                    }
                };
                fields.push(match request.get_rejection() {
                    Some(_) if !include_rejections => (None, None),
                    _ => (Some(request.get_expires_at()), request.get_after()),
                });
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
}

/// Reads the lowest of `positions`, up to [`MAX_READ_BYTES`]. The rows of one file lie close together, so
/// they share their reads and proofs.
fn read_first_requests(
    ledger: &LedgerReader,
    head: &Arc<CertifiedHead>,
    positions: &[Option<Position>],
) -> io::Result<HashMap<Position, Request>> {
    let positions = Vec::from_iter(BTreeSet::from_iter(positions.iter().flatten().copied()));
    let (mut requests, mut byte_count) = (HashMap::with_capacity(positions.len()), 0);
    for certificate in ledger.iter_certificates(&positions, head) {
        let entry = certificate?.entry;
        byte_count += entry.request.as_bytes().len() as u64;
        requests.insert(entry.position, entry.request);
        if byte_count >= MAX_READ_BYTES {
            break;
        }
    }
    Ok(requests)
}
