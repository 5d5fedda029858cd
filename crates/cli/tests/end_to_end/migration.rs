//! The first opening of a ledger that a released version wrote.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use anyhow::Result;
use kiravale_ledger::{
    FileFault, FileOperation, Ledger, LedgerOptions, LedgerScanner, StorageKey, emulate_power_loss,
};
use kiravale_node::DataDirectory;
use kiravale_types::Committee;
use kiravale_types::key_file::read_key_file;

use crate::backup::read_files;
use crate::compatibility::{
    FIFTH_RELEASE, FIRST_RELEASE, FOURTH_RELEASE, SECOND_RELEASE, THIRD_RELEASE, extract_fixture,
};
use crate::support::Workspace;

fn open_ledger(data_path: &Path) -> io::Result<Ledger> {
    let committee = Arc::new(Committee::new(&DataDirectory::read_genesis(data_path).unwrap()));
    let key = read_key_file(&data_path.join(DataDirectory::KEY_FILE)).unwrap();
    let key = StorageKey::new(&key, committee.get_ledger_id());
    Ledger::open(&data_path.join("ledger"), committee, LedgerOptions { key, ..Default::default() })
}

#[test]
fn format_3_checkpoint_loads_as_the_state_that_a_rebuild_computes() -> Result<()> {
    compare_checkpoints_with_rebuild(THIRD_RELEASE, "later/data")
}

#[test]
fn format_4_checkpoint_loads_as_the_state_that_a_rebuild_computes() -> Result<()> {
    // `later/data` has a rotated key, so its MACs have a storage secret that `open_ledger` lacks.
    compare_checkpoints_with_rebuild(FOURTH_RELEASE, "later/cluster/validator-2")
}

#[test]
fn format_5_checkpoint_loads_as_the_state_that_a_rebuild_computes() -> Result<()> {
    compare_checkpoints_with_rebuild(FIFTH_RELEASE, "later/cluster/validator-2")
}

fn compare_checkpoints_with_rebuild(release: &str, founder_path: &str) -> Result<()> {
    let workspace = Workspace::new();
    extract_fixture(&workspace, release, &[]);
    for name in ["cluster/validator-0", founder_path, "later/cluster/validator-4"] {
        let data_path = workspace.get_path(name);
        let index_path = data_path.join("ledger/index");
        let read_runs = || {
            let mut files = read_files(&index_path);
            files.retain(|path, _| path.extension() == Some("keys".as_ref()));
            files
        };
        let runs = read_runs();
        let ledger = open_ledger(&data_path)?;
        assert!(!runs.is_empty() && read_runs() == runs, "{name}: the index was rebuilt");
        ledger.get_reader().check_ledger()?;
        assert_eq!(ledger.get_reader().get_damage_log().take_record(), None);
        let loaded_state = ledger.get_chain_state();
        drop(ledger);
        fs::remove_dir_all(&index_path)?;
        assert_eq!(loaded_state, open_ledger(&data_path)?.get_chain_state(), "{name}");
    }
    Ok(())
}

/// A call that fails for good ends the migration as a kill at that call does.
#[test]
fn migration_survives_a_power_loss_at_each_step() -> Result<()> {
    use FileOperation::{Open, Rename, Sync, Write};
    for release in [FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE] {
        let workspace = Workspace::new();
        extract_fixture(&workspace, release, &["cluster/validator-0"]);
        let data_path = workspace.get_path("cluster/validator-0");
        let path = data_path.join("ledger");
        let committee = Arc::new(Committee::new(&DataDirectory::read_genesis(&data_path)?));
        let count_blocks =
            || LedgerScanner::open(&path, committee.clone()).unwrap().map(Result::unwrap).count();
        let (files, block_count) = (read_files(&path), count_blocks());
        let immutable_files = files.iter().filter(|(path, _)| {
            path.extension().is_some_and(|extension| extension == "segment" || extension == "keys")
        });
        for operation in [Open, Write, Sync, Rename] {
            for call_index in 0.. {
                println!("{release}: {operation:?} fails from call {call_index}");
                fs::remove_dir_all(&path)?;
                for (path, content) in &files {
                    fs::create_dir_all(path.parent().unwrap())?;
                    fs::write(path, content)?;
                }
                let fault =
                    FileFault { path: path.clone(), operation, call_indexes: call_index..u64::MAX };
                let fault = fault.inject_fault();
                drop(open_ledger(&data_path));
                let has_failed_call = fault.has_failed_call();
                drop(fault);
                emulate_power_loss(&path)?;

                assert_eq!(count_blocks(), block_count);
                let ledger = open_ledger(&data_path)?;
                assert_eq!(ledger.get_reader().check_ledger()?.height.0, block_count as u64);
                assert_eq!(ledger.get_reader().get_damage_log().take_record(), None);
                assert!(
                    immutable_files
                        .clone()
                        .all(|(path, content)| fs::read(path).unwrap() == *content)
                );
                assert!(path.join("manifest").exists() && !path.join("head").exists());
                if !has_failed_call {
                    assert!(call_index > 0);
                    break;
                }
            }
        }
    }
    Ok(())
}
