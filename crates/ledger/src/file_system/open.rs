//! Opens stored files. Whoever can edit a directory can put a symbolic link to the validator's key
//! there, or a FIFO that blocks its reader, so only regular files are opened.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rustix::fs::OFlags;

use super::disk::ignore_not_found;
use super::{FileOperation, begin_operation};

/// Opens `path` if its last component is a regular file. Anything else counts as missing.
pub fn open_regular_file(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let _timer = begin_operation(FileOperation::Open, path)?;
    // O_NONBLOCK has no effect on a regular file.
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY;
    match options.custom_flags(flags.bits() as i32).open(path) {
        Ok(file) if file.metadata()?.is_file() => Ok(file),
        Err(error) if !is_irregular_file(path) => Err(match error.kind() {
            kind @ io::ErrorKind::PermissionDenied => {
                io::Error::new(kind, format!("cannot open {}: {error}", path.display()))
            }
            _ => error,
        }),
        _ => {
            let message = format!("{} is not a regular file", path.display());
            Err(io::Error::new(io::ErrorKind::NotFound, message))
        }
    }
}

/// Returns whether `path` names a symbolic link, a directory, a FIFO, a socket or a device.
pub fn is_irregular_file(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file())
}

/// Frees the name `path` unless a regular file has it. A directory is renamed, with its content.
pub fn remove_irregular_file(path: &Path) -> io::Result<()> {
    let Ok(metadata) = path.symlink_metadata() else { return Ok(()) };
    if metadata.is_file() {
        return Ok(());
    }
    tracing::error!(?path, "replacing a directory entry that is not a regular file");
    ignore_not_found(if metadata.is_dir() {
        let extension = format!("{:08x}.damaged", rand::random::<u32>());
        fs::rename(path, path.with_added_extension(extension))
    } else {
        fs::remove_file(path)
    })
}
