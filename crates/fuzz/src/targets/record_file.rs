//! The JSON Lines and CSV reader of `submit --file`, and the records of the gateway.

use std::collections::HashSet;

use kiravale_client::record_file::{RecordReader, parse_idempotency_key, parse_keyed_record};

use crate::Target;

pub struct RecordFileTarget;

/// The first line is the idempotency key, and the rest the body.
pub struct KeyedRecordTarget;

impl Target for RecordFileTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let csv = "Title\r\nkind;trade_id;payload\r\npayment_release;é;\"a\"\"\nb\"\r\n\
                   payment_release;A;x\npayment_release;A;x";
        let json = r#"{"kind": "payment_release", "trade_id": "A", "payload": {"a": "\u00e9"}}
            {"kind": "letter_of_credit", "trade_id": "A", "payload_base64": "eA=="}"#;
        vec![csv.into(), json.into()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let rows: Vec<_> = RecordReader::new(input, "january".parse().ok()).collect();
        let mut request_ids = HashSet::new();
        for row in rows.iter().flatten() {
            assert!(request_ids.insert(row.record.request_id), "two rows have one request id");
        }
        rows.iter().all(Result::is_ok)
    }
}

impl Target for KeyedRecordTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let seed = r#""row/2"
            {"kind": "payment_release", "trade_id": "A", "payload": {"a": 1}, "after": "row/1",
             "streams": [{"name": "@a/b", "expected_version": 1, "writers": ["a"]}]}"#;
        vec![seed.into()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let text = String::from_utf8_lossy(input);
        let Some((key, body)) = text.split_once('\n') else { return false };
        let parse_call = |key: &str, body: &str| {
            parse_keyed_record(parse_idempotency_key(key)?, body.as_bytes())
        };
        let Ok(record) = parse_call(key, body) else { return false };
        assert_eq!(parse_call(&format!(" {key}\t"), &format!("\u{feff}{body}\r\n")), Ok(record));
        true
    }
}
