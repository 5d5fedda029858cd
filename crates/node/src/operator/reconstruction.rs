//! The offline replacement of a lost vote log (D6).

use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, anyhow, ensure};
use kiravale_consensus::{
    LogError, ReconstructionError, Record, decode_log, has_completed_start, is_state_lost,
    reconstruct_log,
};
use kiravale_ledger::{Disk, UnauthenticatedLog, load_committee, store_committee};
use kiravale_types::{Cut, ValidatorSetHistory};

use crate::DataDirectory;
use crate::storage::data_directory::find_own_index;
use crate::storage::directory_lock::is_directory_locked;
use crate::storage::last_vote_log::store_current_token;
use crate::storage::log_recovery::recover_log;
use crate::storage::run_counter::{admit_replacement_log, check_run_counter};

/// Replaces the lost vote log in `data_directory` with one derived from the vote log directories
/// `donor_paths`. `docs/runbooks.md` states when that is safe.
pub fn reconstruct_vote_log(data_directory: &Path, donor_paths: &[PathBuf]) -> Result<()> {
    let directory = DataDirectory::open_as_owner(data_directory)?;
    // The own ledger may be older than the set of the donors.
    let committee = donor_paths
        .iter()
        .fold(directory.load_committee(), |known, path| load_committee(path, known));
    let keys = directory.load_keys(&committee)?;
    let own_index =
        find_own_index(&committee, &keys.secret)?.context("the key is not in the validator set")?;
    check_run_counter(data_directory, committee.get_ledger_id())?;
    admit_replacement_log(&Disk::default(), data_directory, committee.get_ledger_id())?;
    let log_path = data_directory.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let (mut log, own_records) = recover_log(
        &Disk::default(),
        data_directory,
        &committee,
        &keys,
        &Cut::new(committee.get_size()),
    )
    .with_context(|| format!("cannot open the vote log in {}", log_path.display()))?;
    ensure!(
        own_records.is_none_or(|records| is_state_lost(&records) || !has_completed_start(&records)),
        "{} records no state loss, so it is intact or already reconstructed; if it is from a backup, \
         move it away first",
        log_path.display()
    );
    let read_donor_log = |path: &PathBuf| {
        ensure!(!is_directory_locked(path)?, "{} is locked by another process", path.display());
        // A donor's MACs need its key. `reconstruct_log` verifies the signatures instead.
        let read_records = || {
            let log = UnauthenticatedLog::read(Disk::default(), path)?.map_err(Error::msg)?;
            anyhow::Ok(decode_log(log.records, &committee)?)
        };
        read_records().map_err(|error| match error.downcast_ref() {
            Some(LogError::LaterSet(set_number)) => anyhow!(
                "{} belongs to the unknown validator set {set_number}; copy that donor's ledger/{} into it",
                path.display(),
                ValidatorSetHistory::FILE_NAME
            ),
            _ => error.context(format!("{} holds no intact vote log", path.display())),
        })
    };
    let donor_logs = donor_paths.iter().map(read_donor_log).collect::<Result<Vec<_>>>()?;
    let set_number = committee.get_number();
    let records = reconstruct_log(&committee, (own_index, &keys.secret), &donor_logs)
        .map_err(|error| match error {
            ReconstructionError::TooFewDonors { expected, .. } if donor_logs.len() >= expected => anyhow!(
                "{error}; only members of validator set {set_number} count, each with the log of its \
                 current key; a log of an earlier release has no identity, and a rotated key must \
                 have entered that set, so start and stop each such donor once with this release, \
                 and copy all logs again"
            ),
            ReconstructionError::TooFewDonorsInNextSet { .. } => anyhow!(
                "{error}; pass the logs of all donors, and copy the newest ledger/{} of any member \
                 into one of them; if none names that set, these donors cannot rule out a fork",
                ValidatorSetHistory::FILE_NAME
            ),
            ReconstructionError::MissingBlock { .. } => anyhow!(
                "{error}; pass the logs of all donors; if these are all, that block may be certified \
                 and is on no remaining disk, so the ledger cannot continue"
            ),
            _ => error.into(),
        })
        .with_context(|| format!("cannot use the donor logs {donor_paths:?}"))?;
    if committee.get_number() > 0 {
        let ledger_path = data_directory.join(DataDirectory::LEDGER_DIRECTORY);
        store_committee(&Disk::default(), &ledger_path, committee).with_context(|| {
            format!("cannot store the validator-set changes in {}", ledger_path.display())
        })?;
    }
    log.mark_lost();
    log.rotate(records.iter().map(Record::encode))
        .and_then(|_| store_current_token(&Disk::default(), data_directory))
        .with_context(|| format!("cannot write the vote log in {}", log_path.display()))?;
    Ok(())
}
