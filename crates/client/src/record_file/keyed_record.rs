//! One JSON record whose id and `after` are *idempotency keys*: any text of the caller's choice.

use kiravale_types::{Digest, RequestId};

use super::import::encode_uuid;
use super::{decode_payload, parse_json_row, parse_kind, parse_trade_id};
use crate::Record;

const MAX_KEY_BYTES: usize = 1024;
const HYPHENATED_UUID_LENGTH: usize = 36;

/// Returns the request id of `key` (`docs/formats.md`, "Idempotency keys"). A hyphenated UUID is its
/// own id. Surrounding white space and one pair of quotes are not part of a key, as in an HTTP header.
pub fn parse_idempotency_key(key: &str) -> Result<RequestId, String> {
    let key = key.trim_ascii();
    let key = key.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(key);
    if !(1..=MAX_KEY_BYTES).contains(&key.len()) {
        return Err(format!("the key has {} bytes, expected 1 to {MAX_KEY_BYTES}", key.len()));
    }
    let uuid = (key.len() == HYPHENATED_UUID_LENGTH).then(|| key.parse().ok()).flatten();
    Ok(uuid.unwrap_or_else(|| encode_uuid(Digest::hash_value("kiravale/idempotency-key/v1", &key))))
}

/// Parses `json`, which has the fields of a row of JSON Lines except `request_id`.
pub fn parse_keyed_record(request_id: RequestId, json: &[u8]) -> Result<Record, String> {
    let json = str::from_utf8(json).map_err(|error| format!("expected UTF-8: {error}"))?;
    let json = json.trim_start_matches('\u{feff}');
    if !super::is_json_object(json) {
        return Err("expected a JSON object".into());
    }
    let fields = parse_json_row(json)?;
    if fields.request_id.is_some() {
        return Err("unknown field `request_id`; send it as the Idempotency-Key".into());
    }
    // Generated clients send an empty list for an array that their caller has not set.
    if fields.recipients.as_ref().is_some_and(Vec::is_empty) {
        return Err("`recipients` is empty; name the sender's member to encrypt for it alone, or \
                    omit the field and set `is_plain`"
            .into());
    }
    let after = fields.after.as_deref().map(parse_idempotency_key).transpose();
    let (kind, trade_id) = (parse_kind(&fields.kind)?, parse_trade_id(&fields.trade_id)?);
    Ok(Record {
        request_id,
        kind,
        trade_id,
        payload: decode_payload(fields.payload, fields.payload_base64)?.into(),
        after: after.map_err(|cause| format!("invalid `after`: {cause}"))?,
        streams: fields.streams,
        version_observed: fields.version_observed,
        recipients: fields.recipients,
        is_plain: fields.is_plain,
    })
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    const UUID: &str = "8e03978e-40d5-43e8-bc93-6894a57f9324";

    #[test]
    fn spellings_of_one_key_have_one_id() {
        for key in [UUID.to_uppercase(), format!("\"{UUID}\""), format!(" {UUID}\t")] {
            assert_eq!(parse_idempotency_key(&key), Ok(UUID.parse().unwrap()), "{key:?}");
        }
        assert_eq!(parse_idempotency_key("\"row 7\""), parse_idempotency_key("row 7 "));
    }

    #[test]
    fn different_keys_have_different_ids_that_are_no_labels() {
        let special_keys = ["a", "A", "\"", "é", &UUID.replace('-', ""), UUID].map(String::from);
        let mut ids = HashSet::new();
        for key in (0..10_000).map(|index| index.to_string()).chain(special_keys) {
            let id = parse_idempotency_key(&key).unwrap();
            assert!(ids.insert(id) && !id.is_label(), "{key:?}");
        }
    }

    #[test]
    fn empty_and_oversized_keys_are_refused() {
        assert!(parse_idempotency_key(&"k".repeat(MAX_KEY_BYTES)).is_ok());
        for key in ["", " ", "\"\"", &"k".repeat(MAX_KEY_BYTES + 1)] {
            assert!(parse_idempotency_key(key).is_err(), "{key:?}");
        }
    }
}
