//! Whole validators, driven through the SDK.

#[cfg(feature = "fault-injection")]
mod faults;
#[cfg(feature = "fault-injection")]
mod file_faults;
mod fixture;
mod refused_starts;
#[cfg(feature = "fault-injection")]
mod secret_replacement;
#[cfg(feature = "fault-injection")]
mod set_change;
mod storage;

use std::fs;

use fixture::{Cluster, VALIDATOR_COUNT};
use kiravale_node::{DataDirectory, Node, NodeConfig};
use kiravale_types::Mode;

/// This many bytes in each of 200 records fill several catch-up ranges.
const LARGE_PAYLOAD_BYTES: usize = 100_000;

#[test]
fn replaces_a_stopped_sequencer_and_returns_to_optimistic_mode() {
    let mut cluster = Cluster::start(NodeConfig::default());
    cluster.submit_records(40, 512);
    let sequencer = cluster.wait_for_optimistic_mode();
    cluster.submit_records(400, 512);

    cluster.stop_node(sequencer);
    cluster.submit_records(200, LARGE_PAYLOAD_BYTES);
    cluster.wait_for_status(|status| status.mode == Mode::Bft);

    cluster.start_node(sequencer);
    cluster.wait_for_optimistic_mode();
    cluster.submit_records(40, 512);
    cluster.assert_ledgers_match_certificates();
}

#[test]
fn keeps_every_certified_record_across_a_restart_of_all_validators() {
    let mut cluster = Cluster::start(NodeConfig::default());
    cluster.wait_for_optimistic_mode();
    cluster.submit_records(400, 512);
    (0..VALIDATOR_COUNT).for_each(|index| cluster.stop_node(index));
    (0..VALIDATOR_COUNT).for_each(|index| cluster.start_node(index));
    cluster.submit_records(40, 512);
    cluster.assert_ledgers_match_certificates();
}

#[test]
fn a_validator_with_an_empty_disk_rejoins_and_votes() {
    let mut cluster = Cluster::start(NodeConfig::default());
    cluster.wait_for_optimistic_mode();
    cluster.submit_records(200, LARGE_PAYLOAD_BYTES);
    cluster.stop_node(3);
    for name in [DataDirectory::LEDGER_DIRECTORY, DataDirectory::VOTE_LOG_DIRECTORY] {
        fs::remove_dir_all(cluster.get_path(3).join(name)).unwrap();
    }
    cluster.start_node(3);
    cluster.wait_until_voting();

    // Every quorum now needs the validator that rejoined.
    cluster.stop_node(0);
    cluster.submit_records(40, 512);
    cluster.assert_ledgers_match_certificates();
}

#[test]
fn prunes_the_vote_log_and_recovers_from_the_rotated_file() {
    let mut cluster = Cluster::start(NodeConfig { pin_bft_mode: true, ..NodeConfig::default() });
    let log_directory = cluster.get_path(0).join(DataDirectory::VOTE_LOG_DIRECTORY);
    let first_file = log_directory.join("000000000001.log");
    assert!(first_file.exists());
    for _ in 0..4 {
        cluster.submit_records(200, LARGE_PAYLOAD_BYTES);
    }
    cluster.wait_until(|| !first_file.exists());
    cluster.stop_node(0);
    cluster.stop_node(1);
    cluster.start_node(0);
    cluster.submit_records(40, 512);
    cluster.assert_ledgers_match_certificates();
}

#[test]
fn refuses_a_second_validator_on_one_data_directory() {
    let cluster = Cluster::start(NodeConfig::default());
    let error = Node::start(&cluster.get_path(0)).err().unwrap();
    assert!(error.to_string().contains("locked by another process"), "{error:#}");
    assert!(cluster.get_node(0).get_status().is_some());
}
