//! Replaces a validator's ledger and vote log by a restored ledger.
//!
//! Any directory may be a mount point, so the files move one at a time. A marker file names the
//! current step, and whoever opens the data directory next completes an interrupted replacement.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kiravale_ledger::{Disk, FileSystem, SEGMENT_DIRECTORY, read_from_device};
use kiravale_types::Timestamp;

use crate::DataDirectory;
use crate::volumes::{
    REPLACED_PREFIX, STAGING_DIRECTORY, create_private_directory, install_files, list_entries,
    move_files,
};

/// Exists while the earlier state moves aside, and holds the name of its destination.
const MOVE_MARKER_FILE: &str = "restore-moving";
/// The name of that file while the staged ledger is installed.
const INSTALL_MARKER_FILE: &str = "restore-installing";
const MAX_MARKER_BYTES: u64 = 255;

/// Replaces the state in the locked `data_path` by the ledger that `build_ledger` creates below its
/// argument. It returns that function's output, and the directories that hold the earlier state.
pub(crate) fn replace_state<Output>(
    data_path: &Path,
    build_ledger: impl FnOnce(&Path) -> Result<Output>,
) -> Result<(Output, Vec<PathBuf>)> {
    let staging_path = get_staging_path(data_path);
    if staging_path.try_exists()? {
        fs::remove_dir_all(&staging_path)?;
    }
    create_private_directory(&staging_path)?;
    let (disk, marker_path) = (Disk::default(), data_path.join(MOVE_MARKER_FILE));
    let result = build_ledger(&staging_path).and_then(|output| {
        let aside_name = format!("{REPLACED_PREFIX}{}", Timestamp::read_system_clock());
        disk.replace_file(&marker_path, aside_name.as_bytes())?;
        Ok(output)
    });
    if result.is_err() && remove_marker(data_path, MOVE_MARKER_FILE).is_ok() {
        // The next restore removes what remains.
        let _ = fs::remove_dir_all(&staging_path);
    }
    let output = result.with_context(|| format!("nothing in {data_path:?} was replaced"))?;
    Ok((output, complete_replacement(data_path)?))
}

/// Performs the remaining steps of a replacement in the locked `data_path`, if one has begun, and
/// returns the directories to which it has moved the earlier state.
pub(crate) fn complete_replacement(data_path: &Path) -> Result<Vec<PathBuf>> {
    run_remaining_steps(data_path).with_context(|| {
        format!(
            "the restore is incomplete, and the next start or restore continues it; the earlier \
             state may be in directories named {REPLACED_PREFIX}* below {data_path:?}; never move \
             its vote log back"
        )
    })
}

fn run_remaining_steps(data_path: &Path) -> Result<Vec<PathBuf>> {
    let (disk, staging_path) = (Disk::default(), get_staging_path(data_path));
    let staged_ledger = staging_path.join(DataDirectory::LEDGER_DIRECTORY);
    let marker_names = [MOVE_MARKER_FILE, INSTALL_MARKER_FILE];
    for name in marker_names {
        if data_path.join(name).try_exists()? && !staged_ledger.try_exists()? {
            tracing::error!(?staged_ledger, "the ledger of an interrupted restore is missing");
            remove_marker(data_path, name)?;
        }
    }
    let [move_marker, install_marker] = marker_names.map(|name| data_path.join(name));
    let mut aside_paths = Vec::new();
    if move_marker.try_exists()? {
        let content = read_from_device(&move_marker, 0..MAX_MARKER_BYTES)?;
        let aside_name = String::from_utf8_lossy(&content);
        ensure!(
            aside_name.starts_with(REPLACED_PREFIX) && !aside_name.contains('/'),
            "{move_marker:?} holds {aside_name:?}, expected a name with the prefix {REPLACED_PREFIX}"
        );
        aside_paths = move_state_aside(data_path, &aside_name)?;
        disk.rename_file(&move_marker, &install_marker)?;
        disk.sync_directory(data_path)?;
    }
    if install_marker.try_exists()? {
        // A link would let an editor of the data directory move any file of this user into it.
        ensure!(!contains_link(&staging_path)?, "{staging_path:?} contains a symbolic link");
        install_files(&staged_ledger, &data_path.join(DataDirectory::LEDGER_DIRECTORY))?;
        remove_marker(data_path, INSTALL_MARKER_FILE)?;
        let _ = fs::remove_dir_all(&staging_path);
    }
    Ok(aside_paths)
}

/// The segments are nearly all of a ledger, so it is built on their volume.
fn get_staging_path(data_path: &Path) -> PathBuf {
    data_path.join(DataDirectory::LEDGER_DIRECTORY).join(SEGMENT_DIRECTORY).join(STAGING_DIRECTORY)
}

fn contains_link(path: &Path) -> std::io::Result<bool> {
    let metadata = path.symlink_metadata()?;
    if !metadata.is_dir() {
        return Ok(metadata.is_symlink());
    }
    list_entries(path)?.iter().try_fold(false, |is_found, it| Ok(is_found || contains_link(it)?))
}

fn remove_marker(data_path: &Path, name: &str) -> std::io::Result<()> {
    let disk = Disk::default();
    disk.remove_file(&data_path.join(name)).and_then(|()| disk.sync_directory(data_path))
}

/// The vote log goes first, so no crash leaves it beside an older ledger.
fn move_state_aside(data_path: &Path, aside_name: &str) -> Result<Vec<PathBuf>> {
    let mut aside_paths = vec![data_path.join(aside_name)];
    for name in [DataDirectory::VOTE_LOG_DIRECTORY, DataDirectory::LEDGER_DIRECTORY] {
        if data_path.join(name).try_exists()? {
            let destination = aside_paths[0].join(name);
            move_files(&data_path.join(name), &destination, aside_name, &mut aside_paths)?;
        }
    }
    aside_paths.retain(|path| path.exists());
    Ok(aside_paths)
}

/// Fails if a restore has begun to move the files of `data_path`, and has not finished.
pub fn check_restore_complete(data_path: &Path) -> Result<()> {
    for name in [MOVE_MARKER_FILE, INSTALL_MARKER_FILE] {
        ensure!(
            !data_path.join(name).try_exists()?,
            "a restore of {data_path:?} is incomplete; start its validator to complete it"
        );
    }
    Ok(())
}
