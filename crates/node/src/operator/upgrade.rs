//! `kiravale upgrade`. It works whether or not the validator runs.

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use kiravale_ledger::read_protocol;
use kiravale_types::governance::PROTOCOL_VERSION;

use crate::DataDirectory;
use crate::storage::data_directory::check_owner;
use crate::storage::next_binary::{
    NextBinary, STAGED_LINK, activate_own_binary, activate_staged_link, store_staged_link,
};

/// Lets the binary at `path` prepare `data_directory`, and makes it the staged binary.
pub fn stage_binary(data_directory: &Path, path: &Path) -> Result<NextBinary> {
    check_directory(data_directory)?;
    let binary = NextBinary::probe_path(path, data_directory)?;
    ensure!(
        binary.protocol > PROTOCOL_VERSION,
        "{path:?} has validator protocol {}, and this command has {PROTOCOL_VERSION}. Run the command \
         of the validator's current release; a binary of the same protocol needs only a restart",
        binary.protocol
    );
    let mut command = Command::new(&binary.path);
    command.args(["upgrade", "prepare", "--data-directory"]).arg(data_directory);
    let status = command.stdin(Stdio::null()).status()?;
    ensure!(
        status.success(),
        "{path:?} cannot use {data_directory:?} ({status}), so it is not staged"
    );
    store_staged_link(data_directory, Some(path))
        .with_context(|| format!("cannot write {:?}", data_directory.join(STAGED_LINK)))?;
    Ok(binary)
}

/// Removes the staged binary's link, and returns whether there was one.
pub fn withdraw_binary(data_directory: &Path) -> Result<bool> {
    check_directory(data_directory)?;
    let link_path = data_directory.join(STAGED_LINK);
    let is_staged = link_path.symlink_metadata().is_ok();
    store_staged_link(data_directory, None)
        .with_context(|| format!("cannot remove {link_path:?}"))?;
    Ok(is_staged)
}

/// Runs in the binary that is being staged, beside the running validator. It checks that this release
/// can read the configuration, the keys and the ledger's format.
///
/// An earlier binary reads the staged link only after it has opened the ledger. It cannot open one with
/// blocks of this binary's protocol, such as a restored one, so this binary is then activated at once.
pub fn prepare_upgrade(data_directory: &Path) -> Result<()> {
    let directory = DataDirectory::read_unlocked(data_directory)?;
    directory.read_storage_keys()?;
    let ledger_path = data_directory.join(DataDirectory::LEDGER_DIRECTORY);
    if read_protocol(&ledger_path)? == PROTOCOL_VERSION {
        activate_own_binary(data_directory).context("cannot record the activated binary")?;
    }
    Ok(())
}

/// Activates the staged binary if the ledger has blocks of its protocol, as after a restore. The installed
/// binary cannot open that ledger, and so would never reach the seal.
pub(super) fn activate_staged_binary(data_directory: &Path) -> Result<()> {
    let protocol = read_protocol(&data_directory.join(DataDirectory::LEDGER_DIRECTORY))?;
    // A start does not follow an unusable link either.
    let binary = NextBinary::probe_link(data_directory, STAGED_LINK).ok().flatten();
    if binary.is_some_and(|binary| binary.protocol == protocol) {
        activate_staged_link(data_directory, protocol)
            .context("cannot activate the staged binary; stage it again")?;
    }
    Ok(())
}

/// Lets the activated binary of `data_directory` run this command, if this binary is too old for its ledger.
pub fn execute_activated_binary(data_directory: &Path) -> Result<()> {
    // Another user, such as root, must not execute a file that the validator's user has chosen.
    if check_owner(data_directory, data_directory).is_err() {
        return Ok(());
    }
    NextBinary::find_activated(data_directory)?.map_or(Ok(()), |binary| binary.replace_process())
}

fn check_directory(path: &Path) -> Result<()> {
    check_owner(path, &path.join(DataDirectory::VERSION_FILE))?;
    DataDirectory::read_unlocked(path).map(drop)
}
