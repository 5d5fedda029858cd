//! The packed encoding of a batch's requests, which links and the vote log carry. It omits what the
//! receiver can compute: all ledger ids but one, the payload digests, and repeated client keys.
//!
//! The ledger id precedes one item per request. An item starts with a little-endian `u32`:
//!
//! | Bits | Field |
//! |---|---|
//! | 0 to 18 | The length of the unpacked request, without its hints |
//! | 19 | Whether the length of the hints, a `u8`, and the hints follow |
//! | 20 to 31 | 0, or 1 + the index of an earlier request with the same client key |
//!
//! The request's bytes follow, without the omitted fields.

use std::collections::HashMap;
use std::ops::Range;

use crate::limits::MAX_BATCH_BYTES;
use crate::{Digest, Request};

/// The offsets of the fields that every envelope version starts with.
const LEDGER_ID: Range<usize> = 1..33;
const CLIENT: Range<usize> = 33..65;
const PAYLOAD_DIGEST: Range<usize> = 94..126;

const HINT_FLAG: u32 = 1 << 19;
const KEY_REFERENCE_SHIFT: u32 = 20;

/// The parts of one request in a packed batch.
pub(super) struct PackedRequest<'a> {
    hints: &'a [u8],
    version: u8,
    ledger_id: &'a [u8],
    client: &'a [u8],
    /// The fields between the client key and the payload digest. The payload length is the last.
    fields: &'a [u8],
    /// Everything after the payload digest. It ends with `payload`.
    remainder: &'a [u8],
    payload: &'a [u8],
}

/// Returns whether unpacking would restore `requests`, as it does for all valid ones.
pub(super) fn can_pack(requests: &[Request], ledger_id: &Digest) -> bool {
    !requests.is_empty()
        && requests.iter().all(|request| request.get_ledger_id() == *ledger_id)
        && Request::find_payload_mismatch(requests).is_none()
}

/// Appends the packed encoding of `requests`, for which [`can_pack`] must hold, to `output`.
pub(super) fn pack_requests(requests: &[Request], ledger_id: &Digest, output: &mut Vec<u8>) {
    output.extend_from_slice(&ledger_id.0);
    let mut first_numbers = HashMap::with_capacity(requests.len());
    for (number, request) in (1..).zip(requests) {
        let (hints, entry) = split_hints(request);
        let first_number = *first_numbers.entry(request.get_client()).or_insert(number);
        let is_new_key = first_number == number;
        let key_reference: u32 = if is_new_key { 0 } else { first_number << KEY_REFERENCE_SHIFT };
        let hint_flag = if hints.is_empty() { 0 } else { HINT_FLAG };
        output.extend_from_slice(&(entry.len() as u32 | hint_flag | key_reference).to_le_bytes());
        if !hints.is_empty() {
            output.push(hints.len() as u8);
            output.extend_from_slice(hints);
        }
        let fields_offset = if is_new_key { CLIENT.start } else { CLIENT.end };
        output.extend_from_slice(&entry[..LEDGER_ID.start]);
        output.extend_from_slice(&entry[fields_offset..PAYLOAD_DIGEST.start]);
        output.extend_from_slice(&entry[PAYLOAD_DIGEST.end..]);
    }
}

/// Splits `input` into its requests. It returns `None` if `input` is malformed or has no request, or
/// if the unpacked requests would exceed [`MAX_BATCH_BYTES`].
pub(super) fn split_requests(mut input: &[u8]) -> Option<Vec<PackedRequest<'_>>> {
    let ledger_id = input.split_off(..LEDGER_ID.len())?;
    let (mut requests, mut free_bytes) = (Vec::<PackedRequest>::new(), MAX_BATCH_BYTES);
    while !input.is_empty() || requests.is_empty() {
        let word = u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?);
        let hint_length = if word & HINT_FLAG == 0 { 0 } else { *input.split_off_first()? };
        let hints = input.split_off(..usize::from(hint_length))?;
        let version = *input.split_off_first()?;
        let client = match (word >> KEY_REFERENCE_SHIFT).checked_sub(1) {
            Some(index) => requests.get(index as usize)?.client,
            None => input.split_off(..CLIENT.len())?,
        };
        let fields = input.split_off(..PAYLOAD_DIGEST.start - CLIENT.end)?;
        let entry_length = (word % HINT_FLAG) as usize;
        let remainder = input.split_off(..entry_length.checked_sub(PAYLOAD_DIGEST.end)?)?;
        let payload_length = u32::from_le_bytes(*fields.last_chunk()?) as usize;
        let payload = &remainder[remainder.len().checked_sub(payload_length)?..];
        free_bytes = free_bytes.checked_sub(hints.len() + entry_length)?;
        requests.push(PackedRequest {
            hints,
            version,
            ledger_id,
            client,
            fields,
            remainder,
            payload,
        });
    }
    Some(requests)
}

/// Appends the unpacked `requests` to `output`.
pub(super) fn unpack_requests(requests: &[PackedRequest], output: &mut Vec<u8>) {
    let digests = Digest::hash_messages(requests.iter().map(|request| [request.payload]));
    for (request, digest) in requests.iter().zip(digests) {
        let &PackedRequest { hints, version, ledger_id, client, fields, remainder, .. } = request;
        for part in [hints, &[version], ledger_id, client, fields, &digest.0, remainder] {
            output.extend_from_slice(part);
        }
    }
}

impl PackedRequest<'_> {
    pub fn get_unpacked_length(&self) -> usize {
        self.hints.len() + PAYLOAD_DIGEST.end + self.remainder.len()
    }

    /// Returns whether `request`, which was parsed from the start of this item's unpacked bytes, has
    /// the fields at the offsets that the item states. Only then is its payload digest known to match.
    pub fn has_same_layout(&self, request: &Request) -> bool {
        request.as_bytes().len() == self.get_unpacked_length()
            && split_hints(request).0.len() == self.hints.len()
    }
}

fn split_hints(request: &Request) -> (&[u8], &[u8]) {
    let entry_length = request.get_signed_envelope().len() + request.get_payload().len();
    request.as_bytes().split_at(request.as_bytes().len() - entry_length)
}
