//! The path of a real consortium, from key generation to an offline verification.

use kiravale_cluster::PortReservation;
use rustix::process::Signal;

use crate::support::{Workspace, assert_contains, lock_cluster_tests, wait_until};

const CLIENT: &str = "--genesis genesis.json --key client.key";
const AUDITOR: &str = "--genesis genesis.json --key auditor.key";
const UETR: &str = "eb6305c9-1f7f-49de-aed0-16487c27b42d";

#[test]
fn a_record_goes_from_keygen_to_a_verified_certificate() {
    let _lock = lock_cluster_tests();
    let (workspace, ports) = (Workspace::new(), PortReservation::reserve(8, None).unwrap());
    workspace.write_file("members.toml", workspace.generate_description(ports.get_addresses()));
    workspace.run_command("genesis --name Test members.toml");
    let mut validators = [0, 1, 2, 3].map(|index| {
        workspace.run_command(&format!(
            "init --data-directory data-{index} --genesis genesis.json --key validator-{index}.key"
        ));
        workspace.start_command(&format!("run --data-directory data-{index} --exit-on-stdin-close"))
    });

    workspace.write_file("payment.txt", ":20:LC-7\r\n:32A:USD480000,\r\n");
    let submit = format!("submit --kind payment_release --trade-id LC-7 --request-id {UETR}");
    let submit_payment = format!("{submit} {CLIENT} --payload-file payment.txt");
    let certificate =
        workspace.run_json_command(&format!("{submit_payment} --certificate-output paid.json"));
    let (entry, position) = (&certificate["entry"], &certificate["entry"]["position"]);

    // A retry through another validator is recorded once, and other content is a conflict (R2).
    let retry = workspace.run_json_command(&format!("{submit_payment} --validator 2"));
    assert_eq!(retry["entry"], *entry);
    let error = workspace.run_failing_command(&format!("{submit} {CLIENT} --payload other"));
    assert_contains(&error, &format!("already recorded at position {position}"));
    let error = workspace.run_failing_command(&format!("{submit} {AUDITOR} --payload other"));
    assert_contains(&error, "is not a client key");

    wait_until("all validators vote and hold the entry", || {
        let reports = workspace.run_json_command(&format!("status {AUDITOR}"));
        reports.as_array().unwrap().iter().map(|report| &report["status"]).all(|status| {
            status["phase"] == "voting" && status["entry_count"].as_u64() > position.as_u64()
        })
    });
    assert_contains(&workspace.run_command(&format!("status {AUDITOR}")), "Bank 3  voting");
    for index in 0..4 {
        let get = format!("get {AUDITOR} --position {position} --validator {index}");
        assert_eq!(workspace.run_json_command(&get)["entry"], *entry);
    }
    let get = format!("get {CLIENT} --request-id {UETR} --payload-output payload.txt");
    assert_eq!(workspace.run_json_command(&get)["entry"], *entry);
    assert_eq!(workspace.read_file("payload.txt"), workspace.read_file("payment.txt"));
    let error = workspace.run_failing_command(&format!("get {CLIENT} --position 1000"));
    assert_contains(&error, "no entry at position 1000");
    let get = format!("get {AUDITOR} --request-id {UETR}");
    assert_eq!(workspace.run_json_command(&get)["entry"], *entry);
    let absent_id = kiravale_types::RequestId::generate();
    let error = workspace.run_failing_command(&format!("get {AUDITOR} --request-id {absent_id}"));
    assert_contains(&error, &format!("no request {absent_id}"));
    assert_contains(&workspace.run_failing_command("run --data-directory data-0"), "locked");

    // The client fails over when its member's validator is down.
    assert!(validators[0].stop_with_signal(Signal::TERM).success());
    let submit = format!("submit {CLIENT} --kind shipment_handoff --trade-id LC-7 --payload x");
    assert!(workspace.run_json_command(&submit)["entry"]["position"].as_u64() > position.as_u64());
    let reports = workspace.run_json_command(&format!("status {AUDITOR}"));
    assert!(reports[0]["error"].is_string() && reports[1]["status"].is_object(), "{reports}");

    drop(validators);
    let record = workspace.run_command("verify paid.json --genesis genesis.json");
    assert_contains(&record, &format!("position      {position}\n"));
    assert_contains(&record, "member        Bank 0\n");
    assert_contains(&record, "  | :32A:USD480000,\n");
}
