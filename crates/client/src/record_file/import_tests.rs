use std::collections::HashSet;

use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{Request, RequestContent, Timestamp};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::*;
use crate::RequestOrigin;

fn read_import(name: &str, rows: &[Value]) -> (Import, Vec<Row>) {
    let mut import = Import::new(name.parse().unwrap());
    let text = String::from_iter(rows.iter().map(|row| format!("{row}\n")));
    let reader = RecordReader::new(text.as_bytes(), Some(import.get_id().clone()));
    let rows = Vec::from_iter(reader.map(Result::unwrap));
    rows.iter().for_each(|row| import.add_row(row));
    (import, rows)
}

fn sign_opening_record(fixture: &TestConsortium, import: &Import) -> Request {
    let (Record { request_id, kind, trade_id, payload, .. }, label) = import.build_opening_record();
    let (after, content) = (Some(label), TestConsortium::build_content(0, b""));
    fixture
        .sign_request(0, &RequestContent { request_id, kind, trade_id, payload, after, ..content })
}

fn list_ids(rows: &[Row]) -> HashSet<RequestId> {
    rows.iter().map(|row| row.record.request_id).collect()
}

/// The few values make identical rows likely, also of text and Base64 with the same bytes.
fn generate_row(generator: &mut StdRng) -> Value {
    let mut row = json!({"kind": "payment_release", "trade_id": (["A", "B"].choose(generator))});
    let payload = ["a", "a\nb", "a\r\nb", "a\rb\n"].choose(generator).unwrap();
    if generator.random_ratio(1, 3) {
        row["payload_base64"] = BASE64_STANDARD.encode(payload).into();
    } else {
        row["payload"] = json!(payload);
    }
    if generator.random_ratio(1, 3) {
        row["request_id"] = RequestId(generator.random()).to_string().into();
    }
    row
}

#[test]
fn an_opening_record_matches_exactly_the_reordered_and_converted_copies_of_its_file() {
    let fixture = TestConsortium::new(4, 1);
    for seed in 0..500 {
        let generator = &mut StdRng::seed_from_u64(seed);
        let mut file = Vec::from_iter((0..=seed % 8).map(|_| generate_row(generator)));
        let (import, rows) = read_import("january", &file);
        let opening_record = sign_opening_record(&fixture, &import);
        let row_id = import.match_opening_record(&opening_record).unwrap();
        match rows.iter().find(|row| row.record.trade_id == opening_record.get_trade_id()) {
            Some(row) => assert!(row.has_derived_id && row.record.request_id == row_id, "{seed}"),
            None => {
                assert!(!rows[0].has_derived_id && !list_ids(&rows).contains(&row_id), "{seed}")
            }
        }

        let (other_import, other_rows) = read_import("february", &file);
        assert_ne!(
            other_import.build_opening_record().0.request_id,
            opening_record.get_key().request_id
        );
        let is_new = |row: &Row| !list_ids(&rows).contains(&row.record.request_id);
        assert!(other_rows.iter().all(|row| is_new(row) == row.has_derived_id), "{seed}");

        file.shuffle(generator);
        for payload in file.iter_mut().filter_map(|row| row.get_mut("payload")) {
            let text = payload.as_str().unwrap().replace("\r\n", "\n").replace('\r', "\n");
            *payload = text
                .replace('\n', ["\n", "\r\n", "\r", "\r\r\n"].choose(generator).unwrap())
                .into();
        }
        let (copy, copied_rows) = read_import("january", &file);
        assert_eq!(copy.match_opening_record(&opening_record), Some(row_id), "{seed}");
        assert_eq!(list_ids(&copied_rows), list_ids(&rows), "{seed}");
        let is_unchanged = |copy: &Row| rows.iter().any(|row| row.record == copy.record);
        assert!(copied_rows.iter().all(|row| row.is_text || is_unchanged(row)), "{seed}");

        let edits: [fn(&mut Vec<Value>); _] = [
            |file| drop(file.pop()),
            |file| {
                file.push(file[0].clone());
                file[0]["request_id"] = Value::Null;
            },
            |file| file[0]["kind"] = "letter_of_credit".into(),
            |file| file[0]["trade_id"] = "C".into(),
            |file| (file[0]["payload"], file[0]["payload_base64"]) = ("a b".into(), Value::Null),
            |file| {
                let request_id = file[0].get("request_id").is_none().then_some(RequestId([1; 16]));
                file[0]["request_id"] = json!(request_id);
            },
        ];
        for (index, edit) in edits.iter().enumerate() {
            let mut edited_file = file.clone();
            edit(&mut edited_file);
            let result =
                read_import("january", &edited_file).0.match_opening_record(&opening_record);
            assert_eq!(result, None, "seed {seed}, edit {index}");
        }
    }
}

#[test]
fn an_import_id_has_no_invisible_difference() {
    for name in ["", "january\r", " january", "janu\u{200b}ary", "fe\u{301}vrier"] {
        assert!(name.parse::<ImportId>().unwrap_err().starts_with("the import id "), "{name:?}");
    }
}

#[test]
fn without_an_import_id_every_row_needs_a_request_id() {
    let id = RequestId([1; 16]);
    let text =
        format!("kind,trade_id,payload,request_id\npayment_release,A,x,{id}\npayment_release,A,x,");
    let rows = Vec::from_iter(RecordReader::new(text.as_bytes(), None));
    let [Ok(_), Err(error)] = &rows[..] else { panic!("expected a row and an error: {rows:?}") };
    assert_eq!(error, &RowError { line_number: 3, message: MISSING_ID_MESSAGE.into() });
}

/// Release 0.3.0 made these ids and expiries for the files `A x, A x, B y` and, with `--matching-rows new`,
/// `A x, C z`.
const EARLIER_ENTRIES: [(&str, u64); 4] = [
    ("da92bdef-617d-8ed6-8510-8ab736a3664f", 1799560573324),
    ("c9a3dbc2-8b76-8693-831f-dafb7328afe6", 1799560573324),
    ("7ba45179-125c-8209-bdd1-afe640025d3a", 1799560573324),
    ("a2d19f77-0d21-87ef-be7b-6d6cd6363b03", 1799561204140),
];

/// `rows` are trade ids and payloads, and the ledger has the first `entry_count` of [`EARLIER_ENTRIES`].
/// Returns the line of each refused row, the index of its entry, and whether that is of another file.
fn list_refused_rows(rows: &[&str], entry_count: usize) -> Vec<(u64, usize, bool)> {
    let find_index =
        |id: RequestId| EARLIER_ENTRIES[..entry_count].iter().position(|it| it.0 == id.to_string());
    let find_origin = |id| {
        let expires_at = Timestamp(EARLIER_ENTRIES[find_index(id)?].1);
        Some(RequestOrigin { expires_at, after: Some(RequestId::new_label([1; 16])) })
    };
    let rows = rows.iter().map(|row| row.split_once(' ').unwrap());
    let rows = rows.map(|(trade_id, payload)| json!({"kind": "payment_release", "trade_id": trade_id, "payload": payload}));
    let mut earlier = EarlierImport::default();
    read_import("name", &Vec::from_iter(rows)).1.iter().for_each(|row| earlier.add_row(row));
    let origins = Vec::from_iter(earlier.list_row_ids().into_iter().map(find_origin));
    let scoped_ids = earlier.list_scoped_ids(&origins).into_iter();
    let scoped_states = Vec::from_iter(scoped_ids.map(|id| find_index(id).is_some()));
    let rows = earlier.list_recorded_rows(&origins, &scoped_states).into_iter();
    rows.map(|it| (it.line_number, find_index(it.request_id).unwrap(), it.is_of_other_file))
        .collect()
}

#[test]
fn a_file_of_release_0_3_0_is_told_from_one_that_shares_its_rows() {
    assert_eq!(list_refused_rows(&["B y", "A x", "A x"], 2), [(2, 0, false), (3, 1, false)]);
    assert_eq!(list_refused_rows(&["A x", "C z"], 4), [(1, 3, false)]);
    assert_eq!(list_refused_rows(&["B y"], 3), [(1, 2, true)]);
    assert_eq!(list_refused_rows(&["A x", "C z"], 3), []);
}
