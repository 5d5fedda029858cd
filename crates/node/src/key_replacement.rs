//! Replaces a validator's key file at a rotation.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::volumes::is_volatile;

/// Makes `key_path` name the key of `next_path`, and deletes the old key. If `key_path` is a symbolic
/// link, it remains one, so that the key stays off the data volume. The caller syncs the directory of
/// both paths.
pub(crate) fn replace_key_file(key_path: &Path, next_path: &Path) -> io::Result<()> {
    if !key_path.is_symlink() {
        return fs::rename(next_path, key_path);
    }
    let target_path = key_path.canonicalize()?;
    if next_path.is_symlink() {
        fs::rename(next_path, key_path)?;
        // A power loss must not restore the link to a deleted file.
        sync_parent(key_path)?;
        if let Err(error) = fs::remove_file(&target_path).and_then(|()| sync_parent(&target_path)) {
            tracing::warn!(%error, path = ?target_path, "cannot delete the retired validator key");
        }
        return Ok(());
    }
    if is_volatile(&target_path)? && !is_volatile(next_path)? {
        return Err(io::Error::other(format!("a reboot would lose a key in {target_path:?}")));
    }
    // The target is normally on another file system, which a rename cannot reach.
    let mut file = NamedTempFile::new_in(target_path.with_file_name("."))?;
    io::copy(&mut File::open(next_path)?, &mut file)?;
    file.as_file().sync_all()?;
    file.persist(&target_path)?;
    sync_parent(&target_path)?;
    if let Err(error) = fs::remove_file(next_path) {
        tracing::warn!(%error, path = ?next_path, "cannot delete a copy of the validator key");
    }
    Ok(())
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}
