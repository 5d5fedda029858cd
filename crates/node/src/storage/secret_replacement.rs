//! The offline replacement of a storage secret that a thief may know.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use kiravale_ledger::{Disk, FileSystem, Ledger, LedgerEnd, LedgerOptions, LedgerSource};
use kiravale_types::Header;

use crate::DataDirectory;

/// Gives the stopped validator of `data_path` a random storage secret, rebuilds its indexes from the
/// certified blocks, and returns the last of those. A start after an interruption completes the work.
pub fn replace_storage_secret(data_path: &Path) -> Result<Header> {
    let directory = DataDirectory::open_as_owner(data_path)?;
    let committee = directory.load_committee();
    let keys = directory.load_keys(&committee)?;
    let path = data_path.join(DataDirectory::LEDGER_DIRECTORY);
    let was_closed = LedgerSource::open(&path, committee.clone())?.get_end() == LedgerEnd::Closed;
    // A log that is only unmounted would be lost with the old secret.
    let log_path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let log_names = Disk::default().list_files(&log_path).unwrap_or_default();
    ensure!(
        directory.config.is_replica || log_names.iter().any(|name| name.ends_with(".log")),
        "{log_path:?} holds no vote log; mount it or, if it is lost, let the validator rejoin first"
    );
    let key =
        directory.secret_file.replace_secret(&committee, &keys.secret, &mut |key, next_key| {
            // The operator has ruled out another log, and a thief may know `key`.
            directory.replace_file_keys(&committee, key, next_key).map(|_| true)
        })?;
    let ledger = Ledger::open(&path, committee, LedgerOptions { key, ..Default::default() })
        .with_context(|| format!("cannot rebuild the indexes in {path:?}"))?;
    let header = ledger.get_chain_state().header;
    if was_closed && ledger.get_lost_positions().is_none() {
        ledger.get_syncer().confirm_height(header.height);
    }
    ledger.close().with_context(|| format!("cannot close {path:?}"))?;
    Ok(header)
}
