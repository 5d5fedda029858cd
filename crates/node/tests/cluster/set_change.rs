//! Changes of the validator set during faults (G4, G5).

use std::fs;
use std::sync::Arc;

use borsh::BorshDeserialize;
use kiravale_client::{Client, ClientConfig, Consortium};
use kiravale_consensus::{Message, Record, StateRecord, decode_log};
use kiravale_ledger::{Disk, RangeHeader, Recovery, StorageKey, VoteLog};
use kiravale_network::PROTOCOL_VERSION;
use kiravale_node::{DataDirectory, FaultSettings, NodeConfig};
use kiravale_types::encoding::encode;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{Addresses, GovernanceAction, GovernanceEntry};
use kiravale_types::key_file::write_key_file;
use kiravale_types::{ValidatorIndex, ValidatorSetHistory, VoteKind};

use crate::fixture::Cluster;

const WITNESS: usize = 0;
const VOTERS: [usize; 2] = [1, 2];
/// It is down during the change, so that each of `VOTERS` must vote for the seal.
const ABSENT: usize = 3;

#[test]
fn commits_a_seal_that_no_peer_serves() {
    let mut cluster = Cluster::start(NodeConfig { pin_bft_mode: true, ..NodeConfig::default() });
    cluster.submit_records(4, 512);
    cluster.stop_node(ABSENT);
    // A failure keeps `VOTERS` out of the new set, which would clear their logs. Without their key
    // files they do not recover either.
    let failing = FaultSettings { fails_set_changes: true, ..FaultSettings::default() };
    VOTERS.into_iter().for_each(|index| cluster.get_node(index).set_faults(failing.clone()));
    let key_paths = VOTERS.map(|index| cluster.get_path(index).join(DataDirectory::KEY_FILE));
    key_paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    change_validator_set(&cluster);
    cluster.wait_until(|| {
        let log_path = cluster.get_path(WITNESS).join(DataDirectory::VOTE_LOG_DIRECTORY);
        log_path.join(ValidatorSetHistory::FILE_NAME).exists()
            && VOTERS.iter().all(|&index| cluster.get_node(index).get_status().is_none())
    });
    let corrupting = FaultSettings { corrupt_catch_up_percent: 100.0, ..FaultSettings::default() };
    cluster.get_node(WITNESS).set_faults(corrupting);
    let seal_height = cluster.get_node(WITNESS).get_status().unwrap().height;

    VOTERS.into_iter().for_each(|index| cluster.stop_node(index));
    for (index, key_path) in VOTERS.into_iter().zip(key_paths) {
        write_key_file(&key_path, &cluster.consortium.validator_keys[index]).unwrap();
        remove_commits(&cluster, index);
        cluster.start_node(index);
    }
    cluster.wait_for_status(|status| status.height >= seal_height);
    cluster.get_node(WITNESS).set_faults(FaultSettings::default());
    cluster.start_node(ABSENT);
    cluster.submit_records(4, 512);
    cluster.assert_ledgers_match_certificates();
}

/// The request is encoded by hand, because its format is frozen.
#[test]
fn a_range_has_no_block_of_a_set_or_protocol_that_its_client_may_not_know() {
    let mut cluster = Cluster::start(NodeConfig { pin_bft_mode: true, ..NodeConfig::default() });
    change_validator_set(&cluster);
    let history_path = cluster.get_path(0).join(DataDirectory::VOTE_LOG_DIRECTORY);
    cluster.wait_until(|| history_path.join(ValidatorSetHistory::FILE_NAME).exists());
    cluster.submit_records(4, 512);
    let TestConsortium { genesis, validator_keys, .. } = &cluster.consortium;
    let (consortium, key) = (Consortium::new(genesis.clone()), Arc::new(validator_keys[1].clone()));
    let server = cluster.run_with_timeout(async {
        let client = Client::new(consortium.clone(), key, ClientConfig::default()).unwrap();
        let server = client.select_validator(ValidatorIndex(0));
        server.fetch_set_changes().await.unwrap();
        server
    });
    let first_height = consortium.get_committee().get_first_height();
    cluster.wait_for_status(|status| status.height >= first_height);
    let fetch_range = |protocol_version: u16, set_number: u64, start_offset: u64| {
        let query = (0u8, start_offset, 1u64 << 20);
        let request = encode(&(protocol_version, set_number, 7u64, u32::MAX, [0u8; 32], query));
        let response = cluster.run_with_timeout(server.send_catch_up_request(request.into()));
        let response = response.unwrap().unwrap();
        Some(RangeHeader::deserialize(&mut response.strip_prefix(&[0])?).unwrap())
    };
    let get_next_height = |range: &RangeHeader| range.blocks.last().unwrap().header.height.next();
    let old_set_range = fetch_range(PROTOCOL_VERSION, 0, 0).unwrap();
    assert_eq!(get_next_height(&old_set_range), first_height);
    cluster.wait_until(|| fetch_range(PROTOCOL_VERSION, 1, old_set_range.byte_count).is_some());
    assert!(fetch_range(PROTOCOL_VERSION, 0, old_set_range.byte_count).is_none());
    assert_eq!(get_next_height(&fetch_range(PROTOCOL_VERSION + 1, 1, 0).unwrap()), first_height);
    assert!(get_next_height(&fetch_range(PROTOCOL_VERSION, 1, 0).unwrap()) > first_height);
}

#[test]
fn a_continuing_key_needs_no_key_file() {
    let mut cluster = Cluster::start(NodeConfig { pin_bft_mode: true, ..NodeConfig::default() });
    for index in VOTERS {
        fs::remove_file(cluster.get_path(index).join(DataDirectory::KEY_FILE)).unwrap();
    }
    change_validator_set(&cluster);
    cluster.wait_for_status(|status| status.epoch.0 >= 2);
    cluster.submit_records(4, 512);
    cluster.assert_ledgers_match_certificates();
}

/// Registers the API address of the first member under a host name.
pub fn change_validator_set(cluster: &Cluster) {
    let TestConsortium { genesis, governance_keys, .. } = &cluster.consortium;
    let member = &genesis.members[0];
    let addresses = Addresses {
        peer_address: member.validator.peer_address.clone(),
        api_address: member.validator.api_address.replace("127.0.0.1", "localhost"),
    };
    let action = GovernanceAction::ChangeAddresses { member: member.name.clone(), addresses };
    cluster.run_with_timeout(async {
        let key = Arc::new(governance_keys[0].clone());
        let client = Client::new(Consortium::new(genesis.clone()), key, ClientConfig::default());
        client.unwrap().submit_governance(&GovernanceEntry::Propose(action)).await.unwrap();
    });
}

/// Leaves a stopped validator with its blocks and votes, but with no ledger and no finalization.
fn remove_commits(cluster: &Cluster, index: usize) {
    let TestConsortium { committee, validator_keys, .. } = &cluster.consortium;
    let path = cluster.get_path(index);
    fs::remove_dir_all(path.join(DataDirectory::LEDGER_DIRECTORY)).unwrap();
    let key = StorageKey::new(&validator_keys[index], committee.get_ledger_id());
    let log_path = path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let (mut log, recovery) = VoteLog::open(Disk::default(), &log_path, &key).unwrap();
    let Recovery::Records(payloads) = recovery else { panic!("{recovery:?}") };
    let mut records = decode_log(payloads, committee).unwrap();
    records.retain(|record| {
        !matches!(record, Record::State(StateRecord::Message(Message::Certificate(certificate)))
            if certificate.body.kind == VoteKind::Finalize)
    });
    log.rotate(records.iter().map(Record::encode)).unwrap().prune().unwrap();
}
