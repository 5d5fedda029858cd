//! Tests with injected faults.

use std::time::{Duration, Instant};

use kiravale_ledger::DiskFaults;
use kiravale_network::emulation::LinkConditions;
use kiravale_node::{FaultSettings, NodeConfig};
use kiravale_types::MemberId;

use crate::LARGE_PAYLOAD_BYTES;
use crate::fixture::{Cluster, VALIDATOR_COUNT};

#[test]
fn stops_after_a_failed_fsync_and_resumes_when_the_disk_works() {
    let mut cluster = Cluster::start(NodeConfig::default());
    cluster.wait_for_optimistic_mode();
    let disk = DiskFaults { is_fsync_failing: true, ..DiskFaults::default() };
    cluster.get_node(1).set_faults(FaultSettings { disk, ..FaultSettings::default() });
    cluster.submit_records(40, 512);
    cluster.wait_until(|| cluster.get_node(1).get_status().is_none());

    cluster.get_node(1).set_faults(FaultSettings::default());
    cluster.wait_until_voting();
    cluster.stop_node(0);
    cluster.submit_records(40, 512);
    cluster.assert_ledgers_match_certificates();
}

#[test]
fn resumes_when_every_full_disk_has_space_again() {
    let mut cluster = Cluster::start(NodeConfig::default());
    cluster.submit_records(40, 512);
    let disk = DiskFaults { is_full: true, ..DiskFaults::default() };
    for index in 0..VALIDATOR_COUNT {
        cluster.get_node(index).set_faults(FaultSettings { disk, ..FaultSettings::default() });
    }
    // An idle validator writes nothing.
    cluster.submit_record_during(|cluster| {
        let nodes = (0..VALIDATOR_COUNT).map(|index| cluster.get_node(index));
        cluster.wait_until(|| nodes.clone().any(|node| node.get_status().is_none()));
        nodes.for_each(|node| node.set_faults(FaultSettings::default()));
    });
    cluster.submit_records(40, 512);
    cluster.assert_ledgers_match_certificates();
}

#[test]
fn catches_up_despite_a_corrupting_source_and_a_slow_source() {
    let mut cluster = Cluster::start(NodeConfig::default());
    cluster.stop_node(3);
    cluster.submit_records(200, LARGE_PAYLOAD_BYTES);
    // A restart clears the batches that the sources could otherwise send over the live path.
    for index in 0..3 {
        cluster.stop_node(index);
        cluster.start_node(index);
    }
    cluster.wait_until_voting();

    let corrupting = FaultSettings { corrupt_catch_up_percent: 100.0, ..FaultSettings::default() };
    let mut slow = FaultSettings::default();
    slow.network.bandwidth_mbit_s = Some(1.0);
    // The delay makes the only good source the last choice.
    let mut distant = FaultSettings::default();
    let link = LinkConditions { delay_ms: 50.0, ..LinkConditions::default() };
    distant.network.links.insert(MemberId(3), link);
    for (index, settings) in [corrupting, slow, distant].into_iter().enumerate() {
        cluster.get_node(index).set_faults(settings);
    }
    cluster.start_node(3);
    cluster.wait_for_status(|status| status.entry_count >= 200);

    cluster.get_node(1).set_faults(FaultSettings::default());
    cluster.assert_ledgers_match_certificates();
}

#[test]
fn blocking_only_the_udp_of_the_sequencer_causes_no_switch() {
    let mut cluster = Cluster::start(NodeConfig::default());
    let sequencer = cluster.wait_for_optimistic_mode();
    let epoch = cluster.get_node(sequencer).get_status().unwrap().epoch;
    let link = LinkConditions { is_udp_blocked: true, ..LinkConditions::default() };
    for index in 0..VALIDATOR_COUNT {
        let peers = (0..VALIDATOR_COUNT).filter(|&peer| sequencer == index || sequencer == peer);
        let mut settings = FaultSettings::default();
        settings.network.links = peers.map(|peer| (MemberId(peer as u16), link)).collect();
        cluster.get_node(index).set_faults(settings);
    }
    let blocked_at = Instant::now();
    while blocked_at.elapsed() < Duration::from_secs(2) {
        cluster.submit_records(8, 512);
    }
    for index in 0..VALIDATOR_COUNT {
        assert_eq!(cluster.get_node(index).get_status().unwrap().epoch, epoch);
    }
}

/// The validators boot with clocks that are 12 s apart, and all are then set to the latest.
#[test]
fn commits_after_differently_slow_clocks_are_corrected() {
    let mut cluster = Cluster::start(NodeConfig::default());
    let build_faults = |index: usize| FaultSettings {
        clock_offset_ms: 60_000 + 12_000 * index as i64,
        ..FaultSettings::default()
    };
    (0..VALIDATOR_COUNT).for_each(|index| cluster.stop_node(index));
    for index in 0..VALIDATOR_COUNT {
        // A reboot invalidates this file.
        std::fs::write(cluster.get_path(index).join("clock.json"), "").unwrap();
        build_faults(index).write_file(&cluster.get_path(index)).unwrap();
        cluster.start_node(index);
    }
    for index in 0..VALIDATOR_COUNT {
        cluster.get_node(index).set_faults(build_faults(VALIDATOR_COUNT - 1));
    }
    cluster.submit_records(4, 512);
    cluster.assert_ledgers_match_certificates();
}
