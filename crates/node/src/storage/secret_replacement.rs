//! The offline replacement of a storage secret that a thief may know.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use kiravale_ledger::{Disk, Ledger, LedgerEnd, LedgerOptions, LedgerSource};
use kiravale_types::Header;

use crate::DataDirectory;
use crate::storage::damage_history::DamageReporter;
use crate::storage::log_recovery::{has_earlier_start, is_current_log};
use crate::storage::substitute_log::{is_substitute, update_links};

/// Gives the stopped validator of `data_path` a random storage secret, rebuilds its indexes from the
/// certified blocks, and returns the last of those. A start after an interruption completes the work.
///
/// If it finds damage, it stores that as a start does, and fails after the replacement.
pub fn replace_storage_secret(data_path: &Path) -> Result<Header> {
    let directory = DataDirectory::open_as_owner(data_path)?;
    let committee = directory.load_committee();
    let keys = directory.load_keys(&committee)?;
    let path = data_path.join(DataDirectory::LEDGER_DIRECTORY);
    let was_closed = LedgerSource::open(&path, committee.clone())?.get_end() == LedgerEnd::Closed;
    // A log that is only unmounted would be lost with the old secret.
    let log_path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    ensure!(
        directory.config.is_replica
            || is_current_log(&Disk::default(), data_path, &committee, &keys.storage)?,
        "{log_path:?} holds no vote log, a lost one, or another than that of the last vote; mount \
         it, or let the validator rejoin first, and vote"
    );
    let DamageReporter { log: damage_log, .. } = &DamageReporter::open(Disk::default(), data_path)?;
    let recover_ledger = |key| -> Result<Header> {
        let options = LedgerOptions { key, damage_log: damage_log.clone(), ..Default::default() };
        let ledger = Ledger::open(&path, committee.clone(), options)
            .with_context(|| format!("cannot open the ledger in {path:?}"))?;
        if ledger.is_new() && has_earlier_start(&Disk::default(), data_path, &committee)? {
            damage_log.record_file(&path);
        }
        let header = ledger.get_chain_state().header;
        if was_closed && damage_log.get_finding_count() == 0 {
            ledger.get_syncer().confirm_height(header.height);
        }
        ledger.close().with_context(|| format!("cannot close {path:?}"))?;
        Ok(header)
    };
    // Only the old secret authenticates the durable length, which tells a power loss from damage.
    recover_ledger(keys.storage)?;
    let mut is_log_converted = false;
    let key = directory.secret_file.replace_secret(&mut |key, next_key| {
        is_log_converted = directory.replace_file_keys(&committee, key, next_key)?;
        Ok(is_log_converted)
    })?;
    // A replica has no votes, and may lack `vote-log/`.
    if !directory.config.is_replica {
        update_links(&Disk::default(), data_path, is_substitute(data_path)?)
            .context("cannot renew the links to the converted vote log")?;
    }
    let header = recover_ledger(key)?;
    ensure!(
        is_log_converted,
        "kept the old storage secret, because {log_path:?} is absent or lost; mount it, or let the \
         validator rejoin, and repeat the command"
    );
    ensure!(
        damage_log.get_finding_count() == 0,
        "replaced the storage secret, but found damage in {data_path:?}, whose ledger has {} \
         verified entries and may lack others; start the validator, which repairs and records it",
        header.entry_count
    );
    Ok(header)
}
