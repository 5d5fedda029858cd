//! `devnet`: restarts, and the end of its processes.

use std::net::TcpListener;

use kiravale_cluster::{ClusterDirectory, ClusterOptions};
use kiravale_types::Genesis;
use rustix::process::{Signal, kill_process};

use crate::support::{
    BackgroundCommand, Workspace, assert_contains, lock_cluster_tests, wait_until,
};

pub const CLIENT: &str =
    "--genesis kiravale-devnet/genesis.json --key kiravale-devnet/keys/client-0.key";

pub fn start_devnet(workspace: &Workspace, arguments: &str) -> BackgroundCommand {
    let mut devnet = workspace.start_command(&format!("devnet {arguments}"));
    devnet.wait_for_output("Press Ctrl-C");
    assert_eq!(workspace.find_processes().len(), 4);
    devnet
}

fn interrupt_devnet(workspace: &Workspace, mut devnet: BackgroundCommand) {
    assert!(devnet.stop_with_signal(Signal::INT).success());
    assert_eq!(workspace.find_processes(), []);
}

fn run_printed_commands(workspace: &Workspace, devnet: &BackgroundCommand) {
    let output = devnet.read_output();
    let printed_commands: Vec<_> = output.lines().filter(|line| line.starts_with("  ")).collect();
    let mut shell = std::process::Command::new("/bin/sh");
    shell.args(["-ec", &printed_commands.join("\n")]).current_dir(workspace.get_path(""));
    let shell_output = shell.output().unwrap();
    assert!(shell_output.status.success(), "{shell_output:?}");
}

#[test]
fn devnet_restarts_after_its_first_member_was_removed() {
    let _lock = lock_cluster_tests();
    let workspace = Workspace::new();
    let mut devnet = workspace.start_command("devnet --validators 5");
    devnet.wait_for_output("Press Ctrl-C");
    let run_governance = |member: usize, arguments: &str| {
        workspace.run_json_command(&format!(
            "governance --genesis kiravale-devnet/genesis.json \
             --key kiravale-devnet/keys/governance-{member}.key {arguments}"
        ))
    };
    let proposal = run_governance(1, "propose remove-validator member-0")["proposal"].take();
    for member in 2..5 {
        run_governance(member, &format!("approve {}", proposal.to_string().trim_matches('"')));
    }
    wait_until("the removal", || {
        let log = workspace.read_file("kiravale-devnet/logs/validator-0.log");
        log.contains("following the ledger without a vote")
    });
    interrupt_devnet(&workspace, devnet);

    let mut devnet = workspace.start_command("devnet");
    devnet.wait_for_output("Press Ctrl-C");
    run_printed_commands(&workspace, &devnet);
    interrupt_devnet(&workspace, devnet);
}

#[test]
fn devnet_keeps_its_data_across_restarts_and_leaves_no_process() {
    let _lock = lock_cluster_tests();
    let workspace = Workspace::new();
    let devnet = start_devnet(&workspace, "--validators 4");
    assert_contains(&workspace.run_failing_command("devnet"), "another process uses the cluster");
    run_printed_commands(&workspace, &devnet);
    let verify = "verify certificate.json --genesis kiravale-devnet/genesis.json";
    let entry = workspace.run_json_command(verify)["entry"].take();
    let genesis = Genesis::from_json(&workspace.read_file("kiravale-devnet/genesis.json")).unwrap();
    interrupt_devnet(&workspace, devnet);

    let error = workspace.run_failing_command("devnet --validators 7");
    assert_contains(&error, "holds a devnet of 4 validators");

    // Another program has taken one of the ports, so the devnet moves.
    let _listener = TcpListener::bind(&genesis.members[1].validator.api_address).unwrap();
    let devnet = start_devnet(&workspace, "");
    let get = format!("get {CLIENT} --position {}", entry["position"]);
    assert_eq!(workspace.run_json_command(&get)["entry"], entry);
    let submit = format!("submit {CLIENT} --kind payment_release --trade-id LC-1 --payload paid");
    let position = workspace.run_json_command(&submit)["entry"]["position"].as_u64();
    assert!(position > entry["position"].as_u64());
    interrupt_devnet(&workspace, devnet);
}

#[test]
fn devnet_reports_a_dead_validator_and_no_process_survives_its_sigkill() {
    let _lock = lock_cluster_tests();
    let workspace = Workspace::new();
    let mut devnet = start_devnet(&workspace, "--validators 4");
    let validators = workspace.find_processes();
    kill_process(validators[0], Signal::KILL).unwrap();
    devnet.wait_for_output("3 still run");
    kill_process(validators[1], Signal::STOP).unwrap();
    devnet.stop_with_signal(Signal::KILL);
    wait_until("no validator is left", || workspace.find_processes().is_empty());
}

#[test]
fn a_devnet_start_that_fails_changes_no_genesis_file() {
    let workspace = Workspace::new();
    let directory =
        ClusterDirectory::create(&workspace.get_path("net"), &ClusterOptions::new(4)).unwrap();
    let mut validator = workspace.start_command("run --data-directory net/validator-2");
    validator.wait_for_output("validator started");
    let genesis = directory.get_genesis().clone();
    // A start that succeeds would have to move the cluster to other ports.
    let _listener = TcpListener::bind(&genesis.members[0].validator.api_address).unwrap();
    drop(directory);
    let assert_refused = |options: &str, cause: &str| {
        let message =
            workspace.run_failing_command(&format!("devnet --data-directory net {options}"));
        for parent in ["net", "net/validator-0", "net/validator-2"] {
            assert_eq!(workspace.read_file(&format!("{parent}/genesis.json")), genesis.to_json());
        }
        assert_contains(&message, cause);
    };
    assert_refused("", "validator-2 is locked by another process");
    validator.stop_with_signal(Signal::TERM);
    assert_refused("--validators 5", "holds a devnet of 4 validators");
    workspace.write_file("net/validator-3/config.toml", "unknown = 1");
    assert_refused("", "unknown field");
}
