//! The JSON Lines and CSV reader of `submit --file`.

use std::collections::HashSet;

use kiravale_client::record_file::RecordReader;

use crate::Target;

pub struct RecordFileTarget;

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
