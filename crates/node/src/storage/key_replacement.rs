//! Replaces a validator's key file at a rotation, and keeps the old key's signature of the new one.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kiravale_ledger::{Disk, FileSystem, read_from_device};
use kiravale_proto::KeySuccession;
use kiravale_types::encoding::{decode, encode};
use kiravale_types::key_file::read_key_file;
use kiravale_types::{Committee, Digest, PublicKey, SecretKey};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::DataDirectory;
use crate::storage::data_directory::read_next_key;
use crate::storage::key_check::check_retired_key;
use crate::storage::key_directory::is_key_of_ledger;
use crate::storage::volumes::is_volatile;

const SUCCESSION_FILE: &str = "key-succession";
const MAX_SUCCESSION_BYTES: u64 = 4096;
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
const KEPT_KEY_WARNING: &str = "keeping the replaced key, because no known validator set has it, \
    or no ledger-id beside it names this ledger; delete it once the validator votes";

/// Returns no rotation if the file is missing or invalid. Callers of the API verify the signatures.
pub(crate) fn load_key_succession(data_directory: &Path) -> KeySuccession {
    let path = data_directory.join(SUCCESSION_FILE);
    read_succession_file(&path).unwrap_or_else(|error| {
        tracing::warn!(%error, ?path, "ignoring the signatures of retired validator keys");
        KeySuccession::default()
    })
}

/// Atomically and durably stores `succession` in a data directory or a backup.
pub(crate) fn store_key_succession(directory: &Path, succession: &KeySuccession) -> io::Result<()> {
    Disk::default().replace_file(&directory.join(SUCCESSION_FILE), &encode(succession))
}

/// Replaces `old_key` by the next key file, which holds `new_key`. The caller syncs `data_directory`.
/// `committee` is the newest known set.
pub(crate) fn move_next_key(
    data_directory: &Path,
    committee: &Committee,
    old_key: &SecretKey,
    new_key: PublicKey,
) -> io::Result<()> {
    record_rotation(data_directory, committee.get_ledger_id(), old_key, new_key);
    let [key_path, next_path] = [DataDirectory::KEY_FILE, DataDirectory::NEXT_KEY_FILE]
        .map(|name| data_directory.join(name));
    replace_key_file(&key_path, &next_path, |target_path| {
        // An editor can delete the later sets, or provide those of another consortium.
        let is_known = committee.find_member(&read_public_key(target_path)?).is_some();
        let ledger_id = committee.get_ledger_id();
        Ok(is_known && (target_path == key_path || is_key_of_ledger(target_path, ledger_id)))
    })?;
    tracing::info!("rotated the validator key");
    Ok(())
}

/// Completes a failed or interrupted [`move_next_key`] while the next key file holds `live_key`, because the
/// next rotation needs that file's name.
pub(crate) async fn retry_key_move(
    data_directory: PathBuf,
    committee: Arc<Committee>,
    live_key: PublicKey,
) {
    let mut delay = MIN_RETRY_DELAY;
    loop {
        sleep(delay).await;
        let (path, committee) = (data_directory.clone(), committee.clone());
        if let Ok(Ok(())) = spawn_blocking(move || move_live_key(&path, &committee, live_key)).await
        {
            return;
        }
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}

fn move_live_key(data_directory: &Path, committee: &Committee, live_key: PublicKey) -> Result<()> {
    if read_next_key(data_directory)?.is_none_or(|key| key.get_public_key() != live_key) {
        return Ok(());
    }
    let old_key = read_key_file(&data_directory.join(DataDirectory::KEY_FILE))?;
    if old_key.get_public_key() == live_key {
        remove_copied_key(data_directory)?;
    } else {
        check_retired_key(data_directory, committee, &old_key, live_key)?;
        move_next_key(data_directory, committee, &old_key, live_key)?;
    }
    Ok(File::open(data_directory)?.sync_all()?)
}

/// Performs the last step of [`replace_key_file`] for a linked key file, whose target holds the next key.
/// The next key file stays if it is that target, or the only copy that outlasts a reboot.
fn remove_copied_key(data_directory: &Path) -> io::Result<()> {
    let [key_path, next_path] = [DataDirectory::KEY_FILE, DataDirectory::NEXT_KEY_FILE]
        .map(|name| data_directory.join(name));
    let read_file_id = |path: &Path| path.metadata().map(|it| (it.dev(), it.ino()));
    if key_path.is_symlink()
        && !next_path.is_symlink()
        && read_file_id(&key_path)? != read_file_id(&next_path)?
        && (!is_volatile(&key_path)? || is_volatile(&next_path)?)
    {
        Disk::default().sync_foreign_file(&key_path)?;
        fs::remove_file(&next_path)?;
        tracing::info!(path = ?next_path, "deleted a copy of the validator key");
    }
    Ok(())
}

/// Durably adds the signature of `new_key` by `old_key`, unless the file has it. It logs a failure.
pub(crate) fn record_rotation(
    data_directory: &Path,
    ledger_id: &Digest,
    old_key: &SecretKey,
    new_key: PublicKey,
) {
    let stored = load_key_succession(data_directory);
    let mut succession = stored.clone();
    succession.add_rotation(ledger_id, old_key, new_key);
    if succession != stored
        && let Err(error) = store_key_succession(data_directory, &succession)
    {
        tracing::warn!(%error, "cannot store the retired validator key's signature of the new key");
    }
}

fn read_succession_file(path: &Path) -> Result<KeySuccession> {
    let bytes = read_from_device(path, 0..MAX_SUCCESSION_BYTES)?;
    Ok(if bytes.is_empty() { KeySuccession::default() } else { decode(&bytes)? })
}

fn read_public_key(path: &Path) -> io::Result<PublicKey> {
    Ok(read_key_file(path)?.get_public_key())
}

/// Durably gives the key file `target_path` a second name in its directory.
fn keep_key_file(target_path: &Path) -> io::Result<()> {
    let public_key = read_public_key(target_path)?;
    let path = target_path.with_file_name(format!("replaced-{public_key}.key"));
    match fs::hard_link(target_path, &path) {
        // An interrupted move has created it.
        Err(_) if path != target_path && read_public_key(&path).ok() == Some(public_key) => {}
        // Linux links no file that belongs to another user and is read-only. For a mount the error is
        // `EXDEV`, so no copy reaches another volume.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied && !path.exists() => {
            copy_key_file(target_path, &path)?;
        }
        result => result?,
    }
    tracing::warn!(?path, "{KEPT_KEY_WARNING}");
    sync_parent(&path)
}

/// Atomically replaces `target_path` by a private copy of the key file `source_path`. The temporary file has
/// a fixed name, so that the next attempt deletes the key which a crash has left in it.
fn copy_key_file(source_path: &Path, target_path: &Path) -> io::Result<()> {
    let temporary_path = target_path.with_added_extension("tmp");
    Disk::default().remove_file(&temporary_path)?;
    let copy_file = || {
        let mut file =
            File::options().write(true).create_new(true).mode(0o600).open(&temporary_path)?;
        io::copy(&mut File::open(source_path)?, &mut file)?;
        file.sync_all()?;
        fs::rename(&temporary_path, target_path)
    };
    copy_file().inspect_err(|_| _ = fs::remove_file(&temporary_path))
}

/// Makes `key_path` name the key of `next_path`. If `key_path` is a symbolic link, it remains one, so that
/// the key stays off the data volume. The old key is deleted only if `is_deletable` accepts its file, which
/// is `key_path` or that link's target. The caller syncs the directory of both paths.
fn replace_key_file(
    key_path: &Path,
    next_path: &Path,
    is_deletable: impl FnOnce(&Path) -> io::Result<bool>,
) -> io::Result<()> {
    Disk::default().sync_foreign_file(next_path)?;
    if !key_path.is_symlink() {
        if !is_deletable(key_path)? {
            keep_key_file(key_path)?;
        }
        return fs::rename(next_path, key_path);
    }
    let target_path = key_path.canonicalize()?;
    let is_deletable = is_deletable(&target_path)?;
    if next_path.is_symlink() {
        fs::rename(next_path, key_path)?;
        // A power loss must not restore the link to a deleted file.
        sync_parent(key_path)?;
        if !is_deletable {
            tracing::warn!(path = ?target_path, "{KEPT_KEY_WARNING}");
        } else if let Err(error) =
            fs::remove_file(&target_path).and_then(|()| sync_parent(&target_path))
        {
            tracing::warn!(%error, path = ?target_path, "cannot delete the retired validator key");
        }
        return Ok(());
    }
    if is_volatile(&target_path)? && !is_volatile(next_path)? {
        return Err(io::Error::other(format!("a reboot would lose a key in {target_path:?}")));
    }
    if !is_deletable {
        keep_key_file(&target_path)?;
    }
    // The target is normally on another file system, which a rename cannot reach.
    copy_key_file(next_path, &target_path)?;
    sync_parent(&target_path)?;
    if let Err(error) = fs::remove_file(next_path) {
        tracing::warn!(%error, path = ?next_path, "cannot delete a copy of the validator key");
    }
    Ok(())
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}

#[cfg(all(test, feature = "fault-injection"))]
mod tests {
    use std::os::unix::fs::symlink;

    use kiravale_ledger::{FileFault, FileOperation};
    use kiravale_types::fixtures::TestConsortium;
    use kiravale_types::key_file::write_key_file;

    use super::*;

    #[test]
    fn copy_of_a_linked_key_is_deleted_once_the_target_is_durable() {
        let TestConsortium { committee, validator_keys, .. } = TestConsortium::new(4, 1);
        let (key, next_name) = (&validator_keys[0], DataDirectory::NEXT_KEY_FILE);
        for target_name in ["target", next_name] {
            let directory = tempfile::tempdir().unwrap();
            let [key_path, next_path, target_path] =
                [DataDirectory::KEY_FILE, next_name, target_name]
                    .map(|name| directory.path().join(name));
            // A crash before the last step of `replace_key_file` leaves these files.
            write_key_file(&directory.path().join("target"), key).unwrap();
            write_key_file(&next_path, key).unwrap();
            symlink(&target_path, &key_path).unwrap();
            let move_key = || move_live_key(directory.path(), &committee, key.get_public_key());
            let (path, operation) = (target_path.canonicalize().unwrap(), FileOperation::Sync);
            let fault = FileFault { path, operation, call_indexes: 0..u64::MAX }.inject_fault();
            _ = move_key();
            assert!(next_path.exists());
            drop(fault);
            move_key().unwrap();
            assert_eq!(next_path.exists(), target_name == next_name);
            assert_eq!(read_key_file(&key_path).unwrap().get_public_key(), key.get_public_key());
        }
    }

    #[test]
    fn repeated_move_leaves_no_temporary_copy_of_the_key() {
        let directory = tempfile::tempdir().unwrap();
        let [key_path, next_path, target_path, temporary_path] =
            ["link", "next", "target.key", "target.key.tmp"].map(|it| directory.path().join(it));
        // A crash before the rename leaves these files.
        for (path, text) in [(&target_path, "old"), (&next_path, "next"), (&temporary_path, "next")]
        {
            fs::write(path, text).unwrap();
        }
        symlink(&target_path, &key_path).unwrap();
        replace_key_file(&key_path, &next_path, |_| Ok(true)).unwrap();
        assert_eq!(fs::read(&key_path).unwrap(), b"next");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
    }

    #[test]
    fn old_key_stays_until_the_next_key_is_durable() {
        // A failed write-back leaves clean pages, so only a read of the device reveals it.
        for operation in [FileOperation::Sync, FileOperation::Read] {
            for linked_names in [&[][..], &["next"], &["old", "next"]] {
                let directory = tempfile::tempdir().unwrap();
                let [key_path, next_path] = ["old", "next"].map(|name| {
                    let path = directory.path().join(name);
                    if linked_names.contains(&name) {
                        symlink(path.with_extension("target"), &path).unwrap();
                    }
                    fs::write(&path, name).unwrap();
                    path
                });
                let path = next_path.canonicalize().unwrap();
                let fault = FileFault { path, operation, call_indexes: 0..u64::MAX }.inject_fault();
                let result = replace_key_file(&key_path, &next_path, |_| Ok(true));
                assert!(result.is_err(), "{operation:?} failed, with links {linked_names:?}");
                assert_eq!(fs::read(&key_path).unwrap(), b"old");
                drop(fault);
                replace_key_file(&key_path, &next_path, |_| Ok(true)).unwrap();
                assert_eq!(fs::read(&key_path).unwrap(), b"next");
            }
        }
    }
}
