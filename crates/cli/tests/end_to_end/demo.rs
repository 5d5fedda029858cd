//! `demo`.

use kiravale_types::fixtures::TestConsortium;
use rustix::process::Signal;

use crate::support::{Workspace, assert_contains, lock_cluster_tests};

#[test]
fn demo_switches_both_ways_and_leaves_a_valid_certificate() {
    let _lock = lock_cluster_tests();
    let workspace = Workspace::new();
    let mut earlier_genesis = TestConsortium::new(4, 0).genesis;
    earlier_genesis.name = "kiravale demo".to_owned();
    std::fs::create_dir(workspace.get_path("out")).unwrap();
    workspace.write_file("out/genesis.json", earlier_genesis.to_json());
    workspace.write_file("out/certificate.json", "{}");

    let output = workspace.run_command("demo --output-directory out");
    for step in
        ["One is rejected", "after the kill", "after the restart", "Verified all 31 ledgers"]
    {
        assert_contains(&output, step);
    }
    assert_eq!(workspace.find_processes(), []);
    assert_eq!(workspace.get_path("").read_dir().unwrap().count(), 1, "only `out` remains");
    let record = workspace.run_command("verify out/certificate.json --genesis out/genesis.json");
    assert_contains(&record, "kind          payment_release\n");
    assert_contains(&record, "of 31 validators");
}

#[test]
fn an_interrupted_demo_leaves_no_process_and_no_data() {
    let _lock = lock_cluster_tests();
    let workspace = Workspace::new();
    let mut demo = workspace.start_command("demo");
    demo.wait_for_output("Starting 31 validator");
    assert_eq!(demo.stop_with_signal(Signal::INT).code(), Some(1));
    assert_eq!(workspace.find_processes(), []);
    assert_eq!(workspace.get_path("kiravale-demo").read_dir().unwrap().count(), 0);
    let file_count = workspace.get_path("").read_dir().unwrap().count();
    assert_eq!(file_count, 2, "only the output directory and the captured output remain");
}

#[test]
fn demo_never_replaces_another_ledgers_genesis_file() {
    let workspace = Workspace::new();
    let genesis = TestConsortium::new(4, 0).genesis.to_json();
    workspace.write_file("genesis.json", &genesis);
    assert_contains(&workspace.run_failing_command("demo --output-directory ."), "the file exists");
    assert_eq!(workspace.read_file("genesis.json"), genesis);
}
