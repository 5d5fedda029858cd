//! Checks that the validator has a key directory, and can keep its run counter there.

use anyhow::Result;
use rustix::fs::{Access, access, statvfs};

use super::Severity;
use crate::DataDirectory;
use crate::storage::key_directory::{LEDGER_ID_FILE, is_key_of_ledger};
use crate::storage::run_counter::{find_counter_path, has_counted_last_run};
use crate::storage::volumes::is_volatile;

const MISSING_PROTECTION: &str = "so the protection of the run counter is missing: a start from an \
    outdated copy of the data directory is not refused, and over f of them can fork the ledger; see \
    \"The key directory\" in docs/storage.md";

pub(super) fn check_key_directory(directory: &DataDirectory) -> Result<(Severity, String)> {
    if directory.config.is_replica {
        return Ok((Severity::Ok, "a replica has no votes, and needs no run counter".to_owned()));
    }
    let build_warning = |cause: &str| (Severity::Warning, format!("{cause}, {MISSING_PROTECTION}"));
    let ledger_id = directory.genesis.compute_ledger_id();
    let Some(counter_path) = find_counter_path(&directory.path, &ledger_id)? else {
        return Ok(build_warning("validator.key is no link to a key directory (--key-directory)"));
    };
    let path = counter_path.parent().expect("a canonical file path has a parent");
    Ok(if path.starts_with(directory.path.canonicalize()?) {
        build_warning(&format!("the key directory {path:?} is within the data directory"))
    } else if access(path, Access::READ_OK | Access::WRITE_OK).is_err() {
        build_warning(&format!("this user cannot write to the key directory {path:?}"))
    } else if statvfs(path).is_ok_and(|status| status.f_blocks > 0 && status.f_bavail == 0) {
        let message = format!(
            "the volume of the key directory {path:?} is full, so the validator cannot vote after its \
             next start, and the run counter does not advance"
        );
        (Severity::Warning, message)
    } else if is_volatile(path)? {
        build_warning(&format!("the key directory {path:?} is on tmpfs"))
    } else if !has_counted_last_run(&directory.path, &counter_path)? {
        build_warning(&format!(
            "{counter_path:?} lacks the last run (start the validator with write access to that \
             directory, which the systemd unit grants by ReadWritePaths)"
        ))
    } else if !is_key_of_ledger(&counter_path, &ledger_id) {
        let message = format!(
            "{:?} is missing or names another ledger, so a rotation keeps the retired key; store the \
             output of `kiravale ledger-id` for a trusted genesis file there",
            path.join(LEDGER_ID_FILE)
        );
        (Severity::Warning, message)
    } else {
        (Severity::Ok, format!("the run counter is {counter_path:?}"))
    })
}
