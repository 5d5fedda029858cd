//! `replace-storage-secret` reports the damage that a start would, and no other.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use kiravale_ledger::{
    Disk, Ledger, LedgerOptions, SEGMENT_DIRECTORY, StorageKey, store_committee,
};
use kiravale_node::{DataDirectory, NodeConfig, replace_storage_secret};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::key_file::write_key_file;
use kiravale_types::{
    Batch, BatchHeader, BlockDraft, BlockInputs, Digest, Epoch, Height, MemberId, SecretKey,
    Timestamp,
};

use crate::fixture::Cluster;

fn create_stopped_cluster() -> Cluster {
    let mut cluster = Cluster::start(NodeConfig::default());
    cluster.submit_records(4, 4096);
    cluster.assert_ledgers_match_certificates();
    (0..4).for_each(|index| cluster.stop_node(index));
    cluster
}

fn find_segment(cluster: &Cluster, index: usize) -> PathBuf {
    let path = cluster.get_path(index).join(DataDirectory::LEDGER_DIRECTORY);
    let paths = path.join(SEGMENT_DIRECTORY).read_dir().unwrap().map(|it| it.unwrap().path());
    paths.filter(|path| path.extension() == Some("segment".as_ref())).min().unwrap()
}

fn commit_first_block(consortium: &TestConsortium, ledger: &mut Ledger) {
    let header = BatchHeader {
        owner: MemberId(0),
        incarnation: Default::default(),
        sequence: 0,
        parent: Digest::ZERO,
        clearance_head: Digest::ZERO,
    };
    let request = consortium.sign_request(0, &TestConsortium::build_content(0, &[7; 20_000]));
    let ledger_id = consortium.committee.get_ledger_id();
    let batch = Batch::sign(header, &[request], ledger_id, &consortium.validator_keys[0]);
    let parent = ledger.get_chain_state();
    let draft = BlockDraft {
        parent: parent.head,
        epoch: Epoch(0),
        timestamp: Timestamp(parent.header.timestamp.0 + 1),
        inputs: BlockInputs { tips: vec![*batch.get_id()], ..BlockInputs::default() },
        batches: vec![batch],
        voted_hash: None,
    };
    let state = ledger.build(&draft).unwrap().unwrap();
    ledger.commit(&Arc::new(consortium.certify_header(state.header))).unwrap();
}

#[test]
fn replacement_reports_and_stores_the_damage_of_a_ledger() {
    let cluster = create_stopped_cluster();
    let [truncated, edited] = [0, 1].map(|index| find_segment(&cluster, index));
    let file = fs::File::options().write(true).open(&truncated).unwrap();
    file.set_len(4096).unwrap();
    let mut content = fs::read(&edited).unwrap();
    content[4096] ^= 1;
    fs::write(edited, content).unwrap();
    fs::remove_file(cluster.get_path(2).join("ledger/manifest")).unwrap();
    for index in 0..3 {
        let path = cluster.get_path(index);
        let error = replace_storage_secret(&path).expect_err("the ledger is damaged");
        assert!(error.to_string().contains("found damage"), "{index}: {error:#}");
        assert!(path.join("damage.json").exists() && path.join("storage-secret").exists());
    }
    let error =
        replace_storage_secret(&cluster.get_path(0)).expect_err("the ledger is still short");
    assert!(error.to_string().contains("found damage"), "{error:#}");
    replace_storage_secret(&cluster.get_path(3)).unwrap();
    assert!(!cluster.get_path(3).join("damage.json").exists());
}

/// Leaves validator 0 with one unsynced block, whose end a power loss has dropped.
fn create_cluster_after_power_loss() -> Cluster {
    let cluster = create_stopped_cluster();
    let (consortium, path) = (&cluster.consortium, cluster.get_path(0));
    let ledger_path = path.join(DataDirectory::LEDGER_DIRECTORY);
    fs::remove_dir_all(&ledger_path).unwrap();
    let key = StorageKey::new(&consortium.validator_keys[0], consortium.committee.get_ledger_id());
    let options = LedgerOptions { key, ..LedgerOptions::default() };
    let mut ledger = Ledger::open(&ledger_path, consortium.committee.clone(), options).unwrap();
    commit_first_block(consortium, &mut ledger);
    // The height is unconfirmed, so this syncs nothing.
    drop(ledger);
    let segment_path = find_segment(&cluster, 0);
    let mut content = fs::read(&segment_path).unwrap();
    content[8192..].fill(0);
    fs::write(segment_path, content).unwrap();
    cluster
}

#[test]
fn rotation_after_a_power_loss_causes_no_damage_record() {
    let mut cluster = create_cluster_after_power_loss();
    let (consortium, path) = (&cluster.consortium, cluster.get_path(0));
    let names = consortium.committee.get_validators().iter().map(|it| it.name.clone());
    let mut members = Vec::from_iter(names.zip(consortium.validator_keys.clone()));
    members[0].1 = SecretKey::generate();
    let next_key_path = path.join(DataDirectory::NEXT_KEY_FILE);
    write_key_file(&next_key_path, &members[0].1).unwrap();
    let next_set = consortium.replace_validators(Height(100), members, None).0.committee;
    store_committee(&Disk::default(), &path.join(DataDirectory::LEDGER_DIRECTORY), next_set)
        .unwrap();
    cluster.start_node(0);
    assert!(!next_key_path.exists() && !path.join("damage.json").exists());
    // Without an authentic durable length, the torn bytes would stay in the segment as synced ones.
    assert!(path.join("ledger/discarded").read_dir().is_ok_and(|entries| entries.count() > 0));
}

#[test]
fn replacement_after_a_power_loss_causes_no_damage_record() {
    let mut cluster = create_cluster_after_power_loss();
    let path = cluster.get_path(0);
    assert_eq!(replace_storage_secret(&path).unwrap().entry_count, 0);
    cluster.start_node(0);
    assert!(!path.join("damage.json").exists());
}
