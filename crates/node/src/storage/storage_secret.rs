//! The secret of a data directory's MACs (`journal/storage-secret.md`).
//!
//! It derives from the first validator key. From the first rotation or replacement on, a file holds it,
//! wrapped by the current key.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kiravale_ledger::{
    Disk, FileSystem, StorageKey, is_ledger_of_key, open_regular_file, read_from_device,
    replace_erasure_key,
};
use kiravale_types::{Committee, PublicKey, SecretKey};
use parking_lot::Mutex;

use crate::DataDirectory;
use crate::common::clock::replace_clock_key;
use crate::storage::data_directory::read_next_key;
use crate::storage::key_check::check_directory_key;
use crate::storage::log_recovery::replace_log_key;

pub(crate) const SECRET_FILE: &str = "storage-secret";
const MAX_FILE_BYTES: u64 = 4096;

#[derive(Debug)]
pub struct SecretFile {
    data_path: PathBuf,
    /// The secret stays the same for the rest of the process, whatever happens to the file.
    loaded: Mutex<Option<LoadedSecret>>,
}

/// The validator key in use, and the one that it has replaced while `validator.key` still holds that.
#[derive(Clone, Copy)]
pub(crate) struct WrappingKeys<'a> {
    pub current: &'a SecretKey,
    pub retired: Option<&'a SecretKey>,
}

#[derive(Debug, Clone)]
struct LoadedSecret {
    secret: StorageKey,
    /// The secret that the vote log may still have, during a replacement.
    replaced_secret: Option<StorageKey>,
    /// The bytes of the file, which are none if it is absent.
    content: Vec<u8>,
    /// The validator key with which the secret was last loaded.
    public_key: PublicKey,
}

impl SecretFile {
    pub(crate) fn new(data_path: &Path) -> Self {
        Self { data_path: data_path.to_owned(), loaded: Mutex::default() }
    }

    /// Returns the secret, once the current key alone suffices to load it after a crash.
    pub(crate) fn load_secret(
        &self,
        committee: &Committee,
        keys: WrappingKeys,
    ) -> Result<StorageKey> {
        let mut cached = self.loaded.lock();
        let mut loaded = cached.clone().map_or_else(|| self.read_file(committee, keys), Ok)?;
        let public_key = keys.current.get_public_key();
        let previous_key = std::mem::replace(&mut loaded.public_key, public_key);
        // The key file may have been overwritten since the last load. The right key could not unwrap
        // a secret that the wrong one has wrapped.
        let is_rotation = keys.retired.is_some()
            || committee.find_validator(&public_key).is_some()
                && committee.find_member(&public_key).map(|it| it.id)
                    == committee.find_member(&previous_key).map(|it| it.id);
        ensure!(
            public_key == previous_key || is_rotation,
            "{} now holds the key {public_key}, expected {previous_key}",
            DataDirectory::KEY_FILE
        );
        Ok(cached.insert(self.store_secret(committee, keys.current, loaded)?).secret.clone())
    }

    /// Returns what [`Self::load_secret`] would, and then the secret of an incomplete replacement. It
    /// changes no file.
    pub(crate) fn read_secrets(
        &self,
        committee: &Committee,
        keys: WrappingKeys,
    ) -> Result<Vec<StorageKey>> {
        let LoadedSecret { secret, replaced_secret, .. } = self.read_file(committee, keys)?;
        Ok([secret].into_iter().chain(replaced_secret).collect())
    }

    /// Returns the result of [`Self::load_secret`], which must have succeeded.
    pub(crate) fn get_secret(&self) -> StorageKey {
        self.loaded.lock().as_ref().expect("the keys are loaded first").secret.clone()
    }

    /// Replaces the loaded secret by a random one. No file of the directory may be open.
    pub(crate) fn replace_secret(
        &self,
        committee: &Committee,
        key: &SecretKey,
    ) -> Result<StorageKey> {
        let (secret, replaced_secret) = (StorageKey::generate(), Some(self.get_secret()));
        let (content, public_key) = (Vec::new(), key.get_public_key());
        let loaded = LoadedSecret { secret: secret.clone(), replaced_secret, content, public_key };
        *self.loaded.lock() = Some(self.store_secret(committee, key, loaded)?);
        Ok(secret)
    }

    /// Rewrites the file, and returns `true`, if the device does not hold what was loaded.
    pub(crate) fn restore_file(&self, disk: &Disk) -> io::Result<bool> {
        let (path, Some(loaded)) = (self.get_path(), &*self.loaded.lock()) else {
            return Ok(false);
        };
        if read_from_device(&path, 0..MAX_FILE_BYTES)? == loaded.content {
            return Ok(false);
        }
        disk.replace_file(&path, &loaded.content).map(|()| true)
    }

    fn read_file(&self, committee: &Committee, keys: WrappingKeys) -> Result<LoadedSecret> {
        let (path, mut content) = (self.get_path(), Vec::new());
        // Taking an outage for a loss would also lose the vote log.
        let file = open_regular_file(&path, File::options().read(true));
        match file.and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut content)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                let advice = "if that lasts, move it away, and the validator rejoins";
                return Err(error).context(format!("cannot read {path:?}; {advice}"));
            }
            _ => {}
        }
        let derive_key = |key| StorageKey::new(key, committee.get_ledger_id());
        // The next key may have wrapped it in a set that a lost ledger no longer shows.
        let next_key = read_next_key(&self.data_path).ok().flatten();
        let mut candidates =
            [Some(keys.current), keys.retired, next_key.as_ref()].into_iter().flatten();
        let secrets = candidates.find_map(|key| derive_key(key).unwrap_keys(&content));
        let ledger_path = self.data_path.join(DataDirectory::LEDGER_DIRECTORY);
        let (secret, replaced_secret) = match (secrets.as_deref(), keys.retired.map(derive_key)) {
            (Some([secret, replaced @ ..]), _) => (secret.clone(), replaced.first().cloned()),
            (_, Some(retired)) if is_ledger_of_key(&ledger_path, &retired)? => (retired, None),
            // An earlier release, which changes the secret with the key, may have stopped at any step of that.
            (_, retired) => (derive_key(keys.current), retired),
        };
        if secrets.is_none() {
            check_directory_key(&self.data_path, committee, keys, !content.is_empty())?;
            content.clear();
        }
        let public_key = keys.current.get_public_key();
        Ok(LoadedSecret { secret, replaced_secret, content, public_key })
    }

    /// Durably wraps `loaded` by `key`, and completes its replacement. A start after a crash repeats it.
    fn store_secret(
        &self,
        committee: &Committee,
        key: &SecretKey,
        mut loaded: LoadedSecret,
    ) -> Result<LoadedSecret> {
        let (disk, path) = (Disk::default(), self.get_path());
        let wrapping_key = StorageKey::new(key, committee.get_ledger_id());
        let write_file = |secrets: &[&StorageKey]| {
            let content = wrapping_key.wrap_keys(secrets.iter().copied());
            disk.replace_file(&path, &content).with_context(|| format!("cannot write {path:?}"))?;
            anyhow::Ok(content)
        };
        if let Some(replaced) = loaded.replaced_secret.take() {
            write_file(&[&loaded.secret, &replaced])?;
            replace_log_key(&self.data_path, committee, &replaced, &loaded.secret)?;
            replace_clock_key(&disk, &self.data_path, &replaced, &loaded.secret)
                .context("cannot authenticate the clock's state with the new secret")?;
            let ledger_path = self.data_path.join(DataDirectory::LEDGER_DIRECTORY);
            // The checks report and repair the records that keep the replaced secret.
            if let Err(error) =
                replace_erasure_key(&ledger_path, committee, &replaced, &loaded.secret)
            {
                tracing::warn!(%error, "cannot authenticate the erased certificates with the new secret");
            }
        } else if loaded.content.is_empty() && loaded.secret == wrapping_key {
            if path.metadata().is_ok_and(|metadata| metadata.len() > 0) {
                tracing::error!(?path, "the storage secret is damaged");
                disk.rename_file(&path, &path.with_extension("damaged"))?;
            }
            return Ok(loaded);
        } else if wrapping_key.unwrap_keys(&loaded.content).is_some() {
            return Ok(loaded);
        }
        loaded.content = write_file(&[&loaded.secret])?;
        Ok(loaded)
    }

    fn get_path(&self) -> PathBuf {
        self.data_path.join(SECRET_FILE)
    }
}

#[cfg(all(test, feature = "fault-injection"))]
mod tests;
