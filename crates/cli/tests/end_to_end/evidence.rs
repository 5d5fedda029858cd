//! Evidence files: `verify`, `evidence` and the flags in `status`.

use kiravale_types::encoding::format_json;
use kiravale_types::evidence::{Evidence, Offense};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::key_file::read_key_file;
use kiravale_types::{Committee, Epoch, Genesis, SecretKey, ValidatorIndex};
use rustix::process::Signal;
use serde_json::Value;

use crate::devnet::{CLIENT, start_devnet};
use crate::support::{Workspace, assert_contains, lock_cluster_tests, wait_until};

const ACCUSED: ValidatorIndex = ValidatorIndex(2);

fn repeat_first_vote(mut evidence: Evidence) -> Evidence {
    let Offense::ConflictingVotes(votes) = &mut evidence.offense else { unreachable!() };
    votes[1] = votes[0].clone();
    evidence
}

#[test]
fn evidence_is_valid_invalid_or_undecided_offline() {
    let (workspace, mut consortium) = (Workspace::new(), TestConsortium::new(4, 1));
    let verify = "verify evidence.json --genesis genesis.json";
    workspace.write_file("genesis.json", consortium.genesis.to_json());
    let evidence = consortium.sign_conflicting_votes(ACCUSED, Epoch(7));
    let text = format_json(&evidence).replace('\n', "\r\n");
    workspace.write_file("evidence.json", format!("\u{feff}{text}"));
    assert_contains(&workspace.run_command(verify), "valid evidence: the validator of member-2");
    assert_eq!(workspace.run_json_command(verify)["offense"], "conflicting_votes");

    workspace.write_file("evidence.json", format_json(&repeat_first_vote(evidence)));
    assert_contains(&workspace.run_failing_command(verify), "an honest validator may sign both");

    let later_key = SecretKey::generate();
    let accused = later_key.get_public_key();
    consortium.validator_keys[ACCUSED.as_usize()] = later_key;
    let evidence = Evidence { accused, ..consortium.sign_conflicting_votes(ACCUSED, Epoch(7)) };
    workspace.write_file("evidence.json", format_json(&evidence));
    let output = workspace.build_command(verify).output().unwrap();
    assert_eq!(output.status.code(), Some(3));
    assert_contains(&String::from_utf8_lossy(&output.stderr), "undecided");
}

#[test]
fn second_conviction_keeps_bft_mode_until_the_key_is_rotated() {
    let _lock = lock_cluster_tests();
    let workspace = Workspace::new();
    let mut devnet = start_devnet(&workspace, "--validators 4");
    let genesis = Genesis::from_json(&workspace.read_file("kiravale-devnet/genesis.json")).unwrap();
    let key_path = workspace.get_path("kiravale-devnet/validator-2/validator.key");
    let consortium = TestConsortium {
        committee: Committee::new(&genesis).into(),
        genesis,
        validator_keys: vec![read_key_file(&key_path).unwrap(); 4],
        ..TestConsortium::new(4, 0)
    };
    // No validator answers while the set changes, so `status` may fail.
    let wait_for_epoch = |epoch: u64| {
        wait_until(&format!("all are in epoch {epoch}"), || {
            let output = workspace.build_command(&format!("status {CLIENT} --json")).output();
            let reports: Vec<Value> = serde_json::from_slice(&output.unwrap().stdout).unwrap();
            reports.iter().all(|report| report["status"]["epoch"] == epoch)
        })
    };
    let submit = |evidence: &Evidence| {
        workspace.write_file("submitted.json", format_json(evidence));
        format!("evidence submit submitted.json {CLIENT}")
    };
    let evidence = consortium.sign_conflicting_votes(ACCUSED, Epoch(1));
    wait_for_epoch(1);
    let error = workspace.run_failing_command(&submit(&repeat_first_vote(evidence.clone())));
    assert_contains(&error, "rejected the evidence");
    let list = format!("evidence list {CLIENT}");
    assert_contains(&workspace.run_command(&list), "no evidence");

    assert_contains(&workspace.run_command(&submit(&evidence)), "accepted");
    wait_for_epoch(3);
    assert_contains(&workspace.run_command(&submit(&evidence)), "not new");
    let position = &workspace.run_json_command(&list)[0]["position"];
    let get = format!("evidence get {CLIENT} --output downloaded.json --position");
    assert_contains(&workspace.run_failing_command(&format!("{get} 0")), "is not evidence");
    workspace.run_command(&format!("{get} {position}"));
    assert_eq!(workspace.read_file("downloaded.json"), format_json(&evidence));

    workspace.run_command(&submit(&consortium.sign_conflicting_votes(ACCUSED, Epoch(3))));
    let reason =
        "validator 2 was convicted twice, and its key must be rotated (reported by 4 of 4)";
    let status = format!("status {CLIENT}");
    wait_until("status gives the reason", || workspace.run_command(&status).contains(reason));
    assert_contains(&workspace.run_command(&status), "flagged: validator 2 signed two conflicting");
    assert_eq!(workspace.run_command(&list).lines().count(), 2);

    let keys = workspace.run_json_command("keygen kiravale-devnet/validator-2/next-validator.key");
    let [public_key, vrf_key] = ["public_key", "vrf_key"].map(|name| keys[name].as_str().unwrap());
    let govern = |member: usize, arguments: String| {
        let key = format!("kiravale-devnet/keys/governance-{member}.key");
        let genesis = "kiravale-devnet/genesis.json";
        workspace
            .run_json_command(&format!("governance --genesis {genesis} --key {key} {arguments}"))
    };
    let name = &consortium.genesis.members[ACCUSED.as_usize()].name;
    let action =
        format!("rotate-validator-key {name} --public-key {public_key} --vrf-key {vrf_key}");
    let proposal = govern(2, format!("propose {action}"));
    for member in [0, 1] {
        govern(member, format!("approve {}", proposal["proposal"].as_str().unwrap()));
    }
    wait_for_epoch(7);
    let retired = consortium.sign_conflicting_votes(ACCUSED, Epoch(7));
    assert_contains(&workspace.run_command(&submit(&retired)), "not new");
    let verify = "verify downloaded.json --genesis kiravale-devnet/genesis.json";
    assert_contains(&workspace.run_command(verify), name);
    assert_eq!(workspace.run_command(&list).lines().count(), 2);
    assert!(devnet.stop_with_signal(Signal::INT).success());
}
