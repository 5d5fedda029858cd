//! The first opening of a ledger that a released version wrote.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use anyhow::Result;
use kiravale_ledger::{Ledger, LedgerOptions, StorageKey};
use kiravale_node::DataDirectory;
use kiravale_types::Committee;
use kiravale_types::key_file::read_key_file;

use crate::backup::read_files;
use crate::compatibility::{THIRD_RELEASE, extract_fixture};
use crate::support::Workspace;

fn open_ledger(data_path: &Path) -> io::Result<Ledger> {
    let committee = Arc::new(Committee::new(&DataDirectory::read_genesis(data_path).unwrap()));
    let key = read_key_file(&data_path.join(DataDirectory::KEY_FILE)).unwrap();
    let key = StorageKey::new(&key, committee.get_ledger_id());
    Ledger::open(&data_path.join("ledger"), committee, LedgerOptions { key, ..Default::default() })
}

#[test]
fn format_3_checkpoint_loads_as_the_state_that_a_rebuild_computes() -> Result<()> {
    let workspace = Workspace::new();
    extract_fixture(&workspace, THIRD_RELEASE, &[]);
    for name in ["cluster/validator-0", "later/data", "later/cluster/validator-4"] {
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
