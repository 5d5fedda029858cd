//! The offline replacement of a storage secret that a thief may know.

use std::path::Path;

use anyhow::{Context, Result};
use kiravale_ledger::{Ledger, LedgerOptions};
use kiravale_types::Header;

use crate::DataDirectory;

/// Gives the stopped validator of `data_path` a random storage secret, rebuilds its indexes from the
/// certified blocks, and returns the last of those. A start after an interruption completes the work.
pub fn replace_storage_secret(data_path: &Path) -> Result<Header> {
    let directory = DataDirectory::open_as_owner(data_path)?;
    let committee = directory.load_committee();
    let keys = directory.load_keys(&committee)?;
    let key = directory.secret_file.replace_secret(&committee, &keys.secret)?;
    let path = data_path.join(DataDirectory::LEDGER_DIRECTORY);
    let ledger = Ledger::open(&path, committee, LedgerOptions { key, ..Default::default() })
        .with_context(|| format!("cannot rebuild the indexes in {path:?}"))?;
    Ok(ledger.get_chain_state().header)
}
