//! Binds the directory to which `validator.key` links to one ledger.
//!
//! Every file that proves a rotation is on the data volume, and so is its root, `genesis.json`. Whoever can
//! write that volume can therefore prove a rotation in a consortium of their own. The ledger id beside the
//! key is out of their reach, and only a rotation in that ledger deletes a key of the directory.
//!
//! Only `init` and `restore` store that id, because a start knows no other than that of the data volume.

use std::io;
use std::path::Path;

use kiravale_ledger::Disk;
use kiravale_types::Digest;

use crate::storage::volumes::parse_regular_file;

pub(crate) const LEDGER_ID_FILE: &str = "ledger-id";

/// Stores `ledger_id` beside the target of `key_path`, if that is a symbolic link and no id is stored there.
/// After a failure, a rotation keeps the retired key.
pub(crate) fn bind_key_directory(key_path: &Path, ledger_id: &Digest) {
    let store_ledger_id = || -> io::Result<()> {
        let target_path = key_path.canonicalize()?;
        let path = target_path.with_file_name(LEDGER_ID_FILE);
        if !path.try_exists()? {
            Disk::default().replace_file(&path, format!("{ledger_id}\n").as_bytes())?;
        } else if !is_key_of_ledger(&target_path, ledger_id) {
            tracing::warn!(
                ?path,
                %ledger_id,
                "the key directory names another ledger than genesis.json, so a rotation keeps the \
                 retired key; if genesis.json is correct, store its ledger id in that file"
            );
        }
        Ok(())
    };
    if key_path.is_symlink()
        && let Err(error) = store_ledger_id()
    {
        tracing::info!(%error, "cannot store {LEDGER_ID_FILE} beside the validator key");
    }
}

/// Returns whether the directory of the file `target_path`, which is no link, is bound to `ledger_id`.
pub(crate) fn is_key_of_ledger(target_path: &Path, ledger_id: &Digest) -> bool {
    let path = target_path.with_file_name(LEDGER_ID_FILE);
    parse_regular_file(&path, |text| text.trim().parse::<Digest>()).is_ok_and(|id| id == *ledger_id)
}
