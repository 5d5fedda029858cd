//! `submit --file`.

use std::collections::HashSet;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::devnet::{CLIENT, start_devnet};
use crate::support::{Workspace, assert_contains, lock_cluster_tests, wait_until};

const ROW_COUNT: usize = 20_000;
const TRADE_COUNT: usize = 10;

fn parse_json_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn get_entry_count(workspace: &Workspace) -> u64 {
    let reports = workspace.run_json_command(&format!("status {CLIENT} --validator 0"));
    reports[0]["status"]["entry_count"].as_u64().unwrap()
}

#[test]
fn an_interrupted_file_is_recorded_once_and_in_the_order_of_each_trade() {
    let _lock = lock_cluster_tests();
    let workspace = Workspace::new();
    let _devnet = start_devnet(&workspace, "--validators 4");
    let submit = format!("submit {CLIENT} --file rows.csv --import-id january");
    // The padding makes the file several times larger than the window of requests in flight.
    let padding = "x".repeat(1_000);
    let rows = (0..ROW_COUNT).map(|index| {
        format!("payment_release;LC-{};{}{padding}\r\n", index % TRADE_COUNT, index / 100)
    });
    let text = "\u{feff}Kind;Trade ID;Payload\r\n".to_owned() + &rows.collect::<String>();

    workspace.write_file("rows.csv", text.clone() + "payment;LC-1;x\r\n");
    let error = workspace.run_failing_command(&submit);
    assert_contains(&error, &format!("line {}: kind is \"payment\"", ROW_COUNT + 2));
    assert!(get_entry_count(&workspace) < 10, "only system entries are expected");

    workspace.write_file("rows.csv", &text);
    let mut submission = workspace.start_command(&submit);
    wait_until("some rows are recorded", || get_entry_count(&workspace) > 10);
    submission.stop_with_signal(Signal::KILL);
    let summary = workspace.run_json_command(&format!("{submit} --results-output results.jsonl"));
    let existing_count = summary["existing_count"].as_u64().unwrap();
    assert!(existing_count > 0, "{summary}");
    assert_eq!(summary["row_count"], ROW_COUNT);
    assert_eq!(summary["new_count"], ROW_COUNT as u64 - existing_count);

    let mut results = parse_json_lines(&workspace.read_file("results.jsonl"));
    assert_eq!(results.iter().filter(|it| it["is_new"] == false).count() as u64, existing_count);
    results.sort_by_key(|result| result["line"].as_u64());
    let positions: Vec<_> = results.iter().map(|it| it["position"].as_u64().unwrap()).collect();
    assert_eq!(positions.iter().collect::<HashSet<_>>().len(), ROW_COUNT);
    assert!(positions.windows(TRADE_COUNT + 1).all(|window| window[0] < window[TRADE_COUNT]));
    assert!(get_entry_count(&workspace) < ROW_COUNT as u64 + 10);

    // A conflict fails its own row only.
    let conflict = json!({
        "kind": "payment_release", "trade_id": "LC-0", "payload": "other",
        "request_id": results[0]["request_id"],
    });
    let valid = json!({"kind": "payment_release", "trade_id": "LC-0", "payload": "new"});
    workspace.write_file("rows.csv", format!("{conflict}\n{valid}\n"));
    assert_contains(&workspace.run_failing_command(&submit), "belongs to other rows");
    let error = workspace.run_failing_command(&submit.replace("january", "february"));
    assert_contains(&error, "1 of 2 rows are certified");
    assert_contains(&error, "line 1: request id is already recorded with other content");
}
