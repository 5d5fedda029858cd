//! `keygen`, `genesis` and `init`, and the input checks of commands that call no validator.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use kiravale_cluster::PortReservation;

use crate::support::{Workspace, assert_contains};

/// Writes the keys, `members.toml` and `genesis.json`. Nothing listens on the reserved ports.
fn create_consortium() -> (Workspace, PortReservation) {
    let (workspace, ports) = (Workspace::new(), PortReservation::reserve(8, None).unwrap());
    workspace.write_file("members.toml", workspace.generate_description(ports.get_addresses()));
    workspace.run_command("genesis --name Test members.toml");
    (workspace, ports)
}

#[test]
fn keygen_writes_a_private_file_and_never_replaces_one() {
    let workspace = Workspace::new();
    let public_keys = workspace.run_command("keygen a.key");
    let path = workspace.get_path("a.key");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_contains(&workspace.run_failing_command("keygen a.key"), "\"a.key\": File exists");
    assert_eq!(workspace.run_command("keygen a.key --show"), public_keys);
    let pasted_key = format!("\u{feff}\r\n{}", workspace.read_file("a.key").replace('\n', " \r\n"));
    workspace.write_file("a.key", pasted_key);
    assert_eq!(workspace.run_command("keygen a.key --show"), public_keys);

    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    assert_contains(&workspace.run_failing_command("keygen a.key --show"), "chmod 600");
}

#[test]
fn a_description_saved_on_windows_yields_the_same_genesis_file() {
    let (workspace, _ports) = create_consortium();
    let description = workspace.read_file("members.toml");
    workspace.write_file("windows.toml", format!("\u{feff}{}", description.replace('\n', "\r\n")));
    workspace.run_command("genesis --name Test windows.toml --output windows.json");
    assert_eq!(workspace.read_file("windows.json"), workspace.read_file("genesis.json"));
}

#[test]
fn genesis_names_the_file_and_the_cause_of_each_mistake() {
    let (workspace, ports) = create_consortium();
    let description = workspace.read_file("members.toml");
    let [first_address, second_address] =
        [0, 1].map(|index| ports.get_addresses()[index].to_string());
    let key_lines: Vec<_> =
        description.lines().filter(|line| line.starts_with("public_key")).collect();
    let zero_key_line = format!("public_key = \"{}\"", "0".repeat(64));
    for (original, replacement, expected) in [
        ("clients =", "client =", "unknown field `client`"),
        ("Bank 1", "", "is not 1 to 128 bytes"),
        ("Bank 1", "Bank 0", "two members or two auditors have the name \"Bank 0\""),
        ("Bank 1", "Bank 0/UK", "the member names [\"Bank 0/UK\"] are ambiguous"),
        ("Bank 1", "Nobody", "the member names [\"Nobody\"] are ambiguous"),
        (&first_address, "localhost", "peer_address of member \"Bank 0\""),
        (&first_address, "https://localhost:7000", "expected HOST:PORT"),
        (&first_address, &second_address, "is used twice"),
        (key_lines[1], key_lines[0], "is registered twice"),
        (key_lines[1], &zero_key_line, "small order"),
        (key_lines[1], "public_key = \"abcd\"", "line 13"),
    ] {
        workspace.write_file("bad.toml", description.replacen(original, replacement, 1));
        let error = workspace.run_failing_command("genesis --name Test bad.toml --output bad.json");
        assert_contains(&error, "bad.toml");
        assert_contains(&error, expected);
        assert!(!workspace.get_path("bad.json").exists());
    }
    assert_contains(
        &workspace.run_failing_command("genesis --name Test members.toml"),
        "the file exists",
    );
}

#[test]
fn init_refuses_a_foreign_key_an_unknown_setting_and_a_used_directory() {
    let (workspace, _ports) = create_consortium();
    let init = "init --data-directory data --genesis genesis.json";
    let error = workspace.run_failing_command(&format!("{init} --key client.key"));
    assert_contains(&error, "is not the key of a validator");
    let error = workspace.run_failing_command(&format!("{init} --key client.key --join"));
    assert_contains(&error, "not as a validator's key");

    let init = format!("{init} --key validator-0.key");
    workspace.write_file("settings.toml", "fsync = false\n");
    let error = workspace.run_failing_command(&format!("{init} --config settings.toml"));
    assert_contains(&error, "unknown field `fsync`");

    workspace.run_command(&init);
    assert_contains(&workspace.run_failing_command(&init), "not empty");
}

#[test]
fn client_commands_explain_failures_without_a_running_validator() {
    let (workspace, _ports) = create_consortium();
    let submit = "submit --genesis genesis.json --kind payment_release --timeout-s 1";
    workspace.write_file("large.bin", vec![0; (256 << 10) + 1]);
    for length in [0, 129] {
        let command =
            format!("{submit} --key client.key --payload x --trade-id={}", "x".repeat(length));
        let error = workspace.run_command_with_code(&command, 2);
        assert_contains(&error, &format!("trade_id has {length} bytes"));
    }
    for (arguments, expected) in [
        ("--key client.key --trade-id T --payload-file large.bin", "limit of 262144 bytes"),
        ("--key auditor.key --trade-id T --payload x", "is not a client key"),
        ("--key client.key --trade-id T --payload x --validator 4", "expected 0 to 3"),
        ("--key client.key --trade-id T --payload x --certificate-output large.bin", "exists"),
        ("--key client.key --trade-id T --payload x", "repeat the command with --request-id"),
    ] {
        assert_contains(&workspace.run_failing_command(&format!("{submit} {arguments}")), expected);
    }
    let error = workspace.run_failing_command("status --genesis genesis.json --key auditor.key");
    assert_contains(&error, "no validator answered");
    let export = "export --genesis genesis.json --key auditor.key --output ledger.xlsx";
    assert_contains(&workspace.run_failing_command(export), "or pass --format");
    let error = workspace.run_command_with_code("governance list --genesis genesis.json", 2);
    assert_contains(&error, "required argument was not provided: key");
}
