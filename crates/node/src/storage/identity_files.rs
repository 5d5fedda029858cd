//! The files that say which ledger a data directory holds, in which layout, and under which secret.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use kiravale_ledger::{Disk, read_from_device};
use kiravale_types::Genesis;

use crate::DataDirectory;
use crate::storage::data_directory::LAYOUT_VERSION;
use crate::storage::directory_guard::{DirectoryGuard, HISTORY_FILE};
use crate::storage::log_recovery::{UPGRADE_FILE, is_log_upgraded, record_upgrade};
use crate::storage::storage_secret::{SECRET_FILE, SecretFile};

const MAX_FILE_BYTES: u64 = 64 << 20;

/// What a running validator knows of these files.
pub struct IdentityFiles {
    pub disk: Disk,
    pub data_directory: PathBuf,
    pub genesis: Genesis,
    pub version_text: String,
    pub guard: Arc<DirectoryGuard>,
    pub secret_file: Arc<SecretFile>,
    /// Whether [`UPGRADE_FILE`] existed after the start. If not, the vote log awaits its conversion.
    pub is_log_upgraded: bool,
}

impl IdentityFiles {
    /// S1: rewrites the files that a restart would misread, and returns their names. The genesis
    /// file's addresses are not part of the ledger id, so the operator may edit them.
    pub fn restore_files(&self) -> io::Result<Vec<&'static str>> {
        let ledger_id = self.genesis.compute_ledger_id();
        let is_genesis = |text: &str| {
            Genesis::from_json(text).is_ok_and(|it| it.compute_ledger_id() == ledger_id)
        };
        let version_text = format!("{LAYOUT_VERSION}\n");
        let is_version = |text: &str| text == self.version_text || text == version_text;
        let is_marker_missing = self.is_log_upgraded && !is_log_upgraded(&self.data_directory)?;
        if is_marker_missing {
            record_upgrade(&self.disk, &self.data_directory)?;
        }
        let names = [
            is_marker_missing.then_some(UPGRADE_FILE),
            self.guard.store_history(&self.disk)?.then_some(HISTORY_FILE),
            self.secret_file.restore_file(&self.disk)?.then_some(SECRET_FILE),
            self.restore_file(DataDirectory::GENESIS_FILE, is_genesis, || self.genesis.to_json())?,
            self.restore_file(DataDirectory::VERSION_FILE, is_version, || version_text.clone())?,
        ];
        Ok(names
            .into_iter()
            .flatten()
            .chain(self.guard.hint_files.restore_files(&self.disk)?)
            .collect())
    }

    fn restore_file(
        &self,
        name: &'static str,
        is_valid: impl FnOnce(&str) -> bool,
        build_text: impl FnOnce() -> String,
    ) -> io::Result<Option<&'static str>> {
        let path = self.data_directory.join(name);
        // Operators may link these files. A rewrite replaces the link, and never its target.
        let target = path.canonicalize().unwrap_or_else(|_| path.clone());
        if str::from_utf8(&read_from_device(&target, 0..MAX_FILE_BYTES)?).is_ok_and(is_valid) {
            return Ok(None);
        }
        self.disk.replace_file(&path, build_text().as_bytes())?;
        tracing::error!(?path, "restored a file that another program or the disk had changed");
        Ok(Some(name))
    }
}
