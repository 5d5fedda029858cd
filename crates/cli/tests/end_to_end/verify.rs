//! `verify` on valid, tampered and malformed certificates.

use std::sync::Arc;

use kiravale_types::encoding::format_json;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::text_file::MAX_TEXT_FILE_BYTES;
use kiravale_types::{
    CommitCertificate, Digest, Entry, Epoch, Header, Height, Position, RequestContent, Timestamp,
    merkle,
};
use serde_json::{Value, json};

use crate::support::{Workspace, assert_contains};

const VERIFY: &str = "verify certificate.json --genesis genesis.json";

/// Writes `genesis.json`, and `certificate.json` for the second entry of a two-entry ledger.
fn create_certificate(trade_id: &str, payload: &[u8]) -> Workspace {
    let consortium = TestConsortium::new(4, 1);
    let content = TestConsortium::build_content(7, payload);
    let content = RequestContent { trade_id: trade_id.to_owned(), ..content };
    let (height, timestamp) = (Height(1), Timestamp(1_800_000_000_123));
    let request = consortium.sign_request(0, &content);
    let entry = Entry { position: Position(1), height, timestamp, request };
    let sibling = Digest::hash_bytes(b"leaf 0");
    let header = Header {
        height,
        parent: *consortium.committee.get_ledger_id(),
        epoch: Epoch(1),
        timestamp,
        inputs_digest: Digest::hash_bytes(b"inputs"),
        entry_count: 2,
        tree_root: merkle::hash_node(&sibling, &entry.compute_leaf_hash()),
        validator_set_hash: consortium.committee.get_hash(),
    };
    let head = Arc::new(consortium.certify_header(header));
    let workspace = Workspace::new();
    workspace.write_file("genesis.json", consortium.genesis.to_json());
    let certificate = CommitCertificate::new(entry, vec![sibling], head);
    workspace.write_file("certificate.json", format_json(&certificate));
    workspace
}

fn read_certificate_json(workspace: &Workspace) -> Value {
    serde_json::from_str(&workspace.read_file("certificate.json")).unwrap()
}

/// Returns one copy of `value` per scalar in it, with that scalar changed, and the scalar's path.
fn build_mutations(value: &Value) -> Vec<(String, Value)> {
    let children: Vec<_> = match value {
        Value::Object(fields) => fields.keys().map(|key| format!("/{key}")).collect(),
        Value::Array(elements) => (0..elements.len()).map(|index| format!("/{index}")).collect(),
        Value::Number(number) => return vec![(String::new(), json!(number.as_u64().unwrap() ^ 1))],
        Value::String(text) => {
            let first_character = if text.starts_with('a') { 'b' } else { 'a' };
            return vec![(String::new(), json!(format!("{first_character}{}", &text[1..])))];
        }
        Value::Null => return vec![(String::new(), json!("00000000-0000-0000-0000-000000000001"))],
        Value::Bool(flag) => return vec![(String::new(), json!(!flag))],
    };
    let mut mutations = Vec::new();
    for pointer in children {
        for (path, child) in build_mutations(value.pointer(&pointer).unwrap()) {
            let mut mutation = value.clone();
            *mutation.pointer_mut(&pointer).unwrap() = child;
            mutations.push((format!("{pointer}{path}"), mutation));
        }
    }
    mutations
}

fn assert_json_output(workspace: &Workspace) {
    let mut expected = read_certificate_json(workspace);
    (expected["version"], expected["member"]) = (2.into(), "member-0".into());
    assert_eq!(workspace.run_json_command(VERIFY), expected);
}

#[test]
fn a_valid_certificate_prints_its_record_and_position() {
    let workspace = create_certificate("LC-7", b"{\"amount\": 5}\n");
    let output = workspace.run_command(&format!("{VERIFY} --payload-output payload.json"));
    for line in [
        "position      1\n",
        "timestamp     2027-01-15T08:00:00.123Z\n",
        "kind          letter_of_credit\n",
        "trade_id      LC-7\n",
        "member        member-0\n",
        "  | {\"amount\": 5}\n",
    ] {
        assert_contains(&output, line);
    }
    assert_eq!(workspace.read_file("payload.json"), "{\"amount\": 5}\n");
    assert_json_output(&workspace);
}

#[test]
fn a_change_to_any_field_invalidates_the_certificate() {
    let workspace = create_certificate("LC-7", b"pay 100");
    let mutations = build_mutations(&read_certificate_json(&workspace));
    assert!(mutations.len() > 30);
    for (path, mutation) in mutations {
        workspace.write_file("certificate.json", mutation.to_string());
        let output = workspace.build_command(VERIFY).output().unwrap();
        // A set that the verifier does not know could be a later one.
        let expected_code = if path.ends_with("validator_set_hash") { 3 } else { 1 };
        assert_eq!(output.status.code(), Some(expected_code), "{path} was changed");
        assert!(output.stdout.is_empty(), "{path} was changed");
        assert_contains(&String::from_utf8_lossy(&output.stderr), "certificate.json");
    }
}

#[test]
fn a_missing_or_repeated_vote_invalidates_the_certificate() {
    let workspace = create_certificate("LC-7", b"pay 100");
    let mut certificate = read_certificate_json(&workspace);
    let votes = certificate["head"]["votes"]["signatures"].as_array().unwrap().clone();
    for (signatures, expected) in [
        (json!(votes[..2]), "2 Commit votes do not commit a block"),
        (json!([votes[0], votes[1], votes[1]]), "repeated signer"),
    ] {
        certificate["head"]["votes"]["signatures"] = signatures;
        workspace.write_file("certificate.json", certificate.to_string());
        assert_contains(&workspace.run_failing_command(VERIFY), expected);
    }
}

#[test]
fn a_certificate_of_another_ledger_is_refused() {
    let workspace = create_certificate("LC-7", b"pay 100");
    workspace.write_file("genesis.json", TestConsortium::new(4, 2).genesis.to_json());
    assert_contains(&workspace.run_failing_command(VERIFY), "request is for ledger");
}

#[test]
fn malformed_and_oversized_files_are_refused_with_the_cause() {
    let workspace = create_certificate("LC-7", b"pay 100");
    for (content, expected) in [
        (b"{\"version\": 1".to_vec(), "EOF while parsing"),
        (b"{\"\\u001b[2J\": 1}".to_vec(), r"unknown field `\u{1b}[2J`"),
        (vec![0xff, 0xfe], "invalid utf-8"),
        (vec![b' '; MAX_TEXT_FILE_BYTES + 1], "exceeds the limit"),
    ] {
        workspace.write_file("certificate.json", content);
        assert_contains(&workspace.run_failing_command(VERIFY), expected);
    }
}

#[test]
fn record_text_cannot_control_the_terminal_or_imitate_a_field() {
    let text = "a\u{1b}[2J\u{9b}\u{7f}\u{202e}\rb\nposition      9";
    let workspace = create_certificate(text, text.as_bytes());
    for arguments in [VERIFY, &format!("{VERIFY} --json")] {
        let output = workspace.run_command(arguments);
        assert!(output.chars().all(|c| c == '\n' || matches!(c, ' '..='~')), "{output:?}");
        assert!(!output.contains("\nposition      9"));
    }
    assert_json_output(&workspace);
}

#[test]
fn a_closed_output_pipe_is_no_error() {
    let workspace = create_certificate("LC-7", b"pay 100");
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let output = workspace.build_command(VERIFY).stdout(writer).output().unwrap();
    assert_eq!((output.status.code(), output.stderr), (Some(0), Vec::new()));
}
