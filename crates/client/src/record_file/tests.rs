use std::io::BufReader;

use super::*;

const CLEAN_CSV: &str = "kind,trade_id,payload\nletter_of_credit,LC-1,issued\n\
                         payment_release,LC-1,\"a,\"\"b\"\";\r\nc\"\n";

/// The buffer of one byte splits every CRLF and every multibyte character.
fn read_rows(text: impl AsRef<[u8]>) -> Vec<Result<Row, RowError>> {
    RecordReader::new(BufReader::with_capacity(1, text.as_ref()), "january".parse().ok()).collect()
}

fn read_records(text: &str) -> Vec<Record> {
    read_rows(text).into_iter().map(|row| row.unwrap().record).collect()
}

fn read_errors(text: impl AsRef<[u8]>) -> Vec<String> {
    read_rows(text).into_iter().filter_map(|row| Some(row.err()?.to_string())).collect()
}

#[test]
fn every_spelling_of_a_file_yields_the_same_records_and_ids() {
    let expected = read_records(CLEAN_CSV);
    assert_eq!(expected[1].payload, "a,\"b\";\r\nc");
    let quoted = "\"a,\"\"b\"\";\r\nc\"";
    for text in [
        format!("Report\r\n\r\nKind;Trade ID;Payload;\r\nLetter of Credit; LC-1 ;issued;\r\n;;;\r\nPAYMENT-RELEASE;LC-1;{quoted};"),
        format!("payload\tkind\ttrade_id\rissued\tletter_of_credit\tLC-1\r{quoted}\tpayment_release\tLC-1\r"),
        format!("\"Payment release\nreport\",,\nBank 1, January, 2027\n\u{feff}{CLEAN_CSV}"),
        format!("sep=|\n\"kind\"|\"trade_id\"|\"payload\"|request_id\n\"letter_of_credit\"|LC-1|issued|\npayment_release|LC-1|{quoted}|\n\n"),
        r#"
        {"kind": "letter_of_credit", "trade_id": "LC-1", "payload_base64": "aXNzdWVk"}

        {"kind": "payment_release", "trade_id": "LC-1", "payload": "a,\"b\";\r\nc", "request_id": null}"#.into(),
    ] {
        assert_eq!(read_records(&text), expected, "{text}");
    }
}

#[test]
fn a_json_value_as_payload_keeps_its_exact_text() {
    let row = r#"{"kind":"payment_release","trade_id":"é","payload": {"amount": 1.10, "a":1e999}}"#;
    assert_eq!(read_records(row)[0].payload, r#"{"amount": 1.10, "a":1e999}"#);
}

#[test]
fn each_bad_row_is_reported_with_its_line() {
    let id = "eb6305c9-1f7f-49de-aed0-16487c27b42d";
    let long_payload = "x".repeat(MAX_PAYLOAD_BYTES + 1);
    let errors = read_errors(format!(
        "kind,trade_id,payload,request_id\r\npayment_release,A,\"two\r\nlines\",{id}\r\n\
         seal,A,x,\r\npayment_release,,x,\r\npayment_release,A,x,7\r\npayment_release,A\r\n\
         payment_release,A,1,,000\r\npayment_release,A,x,{id}\r\npayment_release,A,{long_payload},\r\n\
         payment_release,A,\"open,\r\npayment_release,A,x,\r\n"
    ));
    let expected = [
        "line 4: kind is \"seal\"",
        "line 5: trade_id has 0 bytes",
        "line 6: request_id \"7\" is not a UUID",
        "line 7: the row has 2 cells, expected 4",
        "line 8: the cell \"000\" has no column name",
        "line 9: request_id eb6305c9-1f7f-49de-aed0-16487c27b42d is also that of line 2",
        "line 10: the payload has 262145 bytes",
        "line 11: a quoted cell has no closing quote",
    ];
    assert_eq!(errors.len(), expected.len(), "{errors:#?}");
    for (error, expected) in errors.iter().zip(expected) {
        assert!(error.starts_with(expected), "{error}");
    }
}

#[test]
fn a_file_that_cannot_be_read_unambiguously_is_refused() {
    let long_line = vec![b'{'; MAX_ROW_BYTES + 1];
    let cases: [(&[u8], &str); _] = [
        (b"Title\npaymnet_release,A,x\nkind,trade_id,payload\n", "line 2: expected"),
        (b"Title\npayment_release,A,x\nkind,trade_id,payload\n", "line 2: expected one JSON"),
        (b"payment_release,\"a\n\nb\",A\nkind,payload,trade_id\n", "line 3: expected one JSON"),
        (b"5\" pipes\nA;\"a\nb\";payment_release\ntrade_id;payload;kind\n", "line 3: expected one"),
        (b"Title\n\xef\xbb\xbfpayment_release,A,x\nkind,trade_id,payload\n", "line 2: expected"),
        (b"x;A;\"Payment Release\"\nkind,trade_id,payload\n", "line 1: expected one JSON"),
        (b"Title\n{\"kind\":\"x\",\"trade_id\":\"A\"}\nkind,trade_id,payload", "line 2: expected"),
        (b"kind,trade_id,payload\npayment_release,A,pay, ,\t,USD 5", "line 2: the cell \"USD 5\""),
        (b"kind,trade_id,payload\npayment_release,\"A \",x", "line 2: trade_id starts or ends"),
        (b"kind,trade_id,payload\npayment_release, \"A\",x", "line 2: white space precedes"),
        (b"kind,trade_id,payload\rpayment_release,A,x\r\xe9", "line 3: the text is not UTF-8"),
        (b"kind,trade_id,payload\npayment_release,A,\xc3", "line 2: the text is not UTF-8"),
        (br#"{"payload": "a", "payload": "b"}"#, "line 1: duplicate field `payload`"),
        (
            br#"{"kind": "x", "trade_id": "A", "payload": "\ud800"}"#,
            "line 1: unexpected end of hex",
        ),
        (b"kind,trade_id,payload,amount\n", "line 1: unknown column \"amount\""),
        (b"kind,trade_id,payload,Payload\n", "line 1: column \"payload\" appears twice"),
        (b"payment_release,A,x\n", "line 1: expected one JSON object per line, or a CSV header"),
        (b"[\n{\"kind\": \"payment_release\"}\n]", "line 1: expected one JSON object per line"),
        (b"kind, trade_id, payload\npayment_release, A, x", "line 2: the header has spaces"),
        (b"kind,trade_id,payload\npayment_release,A,\"x\"y", "line 2: text follows a closing"),
        (b"kind,trade_id,payload\npayment_release,A,caf\xe9", "line 2: the text is not UTF-8"),
        (b"\n{\"kind\": \"payment_release\", \"amount\": 1}", "line 2: unknown field `amount`"),
        (br#"{"kind": "payment_release", "trade_id": "A"}"#, "line 1: expected payload or"),
        (&long_line, "line 1: the line exceeds"),
    ];
    for (text, expected) in cases {
        let errors = read_errors(text);
        assert!(errors.len() == 1 && errors[0].starts_with(expected), "{errors:?}: {expected}");
    }
}

#[test]
fn a_title_may_name_a_kind() {
    for title in [
        "Payment release",
        "Payment release,,",
        "Letter of credit, January",
        "Payments, January 5, 2027,,",
    ] {
        assert_eq!(read_records(&format!("{title}\n{CLEAN_CSV}")), read_records(CLEAN_CSV));
    }
}

#[test]
fn utf16_is_decoded_exactly_or_refused() {
    let text = "\u{feff}kind,trade_id,payload\npayment_release,A,\u{fffd}\u{1f4b6}";
    for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
        let bytes: Vec<_> = text.encode_utf16().flat_map(encode_unit).collect();
        assert_eq!(read_rows(&bytes).remove(0).unwrap().record.payload, "\u{fffd}\u{1f4b6}");
        for suffix in [&encode_unit(0xd800)[..], &encode_unit(0xdc00), b"x"] {
            let rows = read_rows([&bytes, suffix].concat());
            let [Err(error)] = &rows[..] else { panic!("expected one error: {rows:?}") };
            assert!(error.to_string().starts_with("line 2: the text is not UTF-16"), "{error}");
        }
    }
}

#[test]
fn a_null_payload_is_recorded_as_written_unless_the_row_has_base64() {
    let read_payload = |fields: &str| {
        let row = format!(r#"{{"kind": "payment_release", "trade_id": "LC-1", {fields}}}"#);
        read_records(&row).remove(0).payload
    };
    assert_eq!(read_payload(r#""payload": null"#), "null");
    assert_eq!(read_payload(r#""payload": null, "payload_base64": "YQ==""#), "a");
    let row =
        r#"{"kind": "payment_release", "trade_id": "A", "payload": null, "payload_base64": null}"#;
    let error = read_rows(row).remove(0).unwrap_err();
    assert_eq!(error.message, "expected payload or payload_base64");
}
