//! Replaces a validator's ledger and vote log by a restored ledger.
//!
//! Any directory may be a mount point, so the files move one at a time. A marker file names the
//! current step, and whoever opens the data directory next completes an interrupted replacement.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kiravale_ledger::{
    DirectoryKind, Disk, FileSystem, INDEX_DIRECTORY, SEGMENT_DIRECTORY, read_from_device,
};
use kiravale_objects::RequestError;
use kiravale_types::Timestamp;

use crate::DataDirectory;
use crate::storage::last_vote_log::forget_log_directory;
use crate::storage::volumes::{
    REPLACED_PREFIX, create_private_directory, install_files, list_entries, list_state_directories,
    move_files,
};

/// Exists while the earlier state moves aside, and holds the name of its destination.
const MOVE_MARKER_FILE: &str = "restore-moving";
/// The name of that file while the staged ledger is installed.
const INSTALL_MARKER_FILE: &str = "restore-installing";
const MAX_MARKER_BYTES: u64 = 255;
/// The subdirectory of the segments in which a restore builds its ledger.
const STAGING_DIRECTORY: &str = "restoring";
/// Holds the URL of the backup, in that subdirectory, while its ledger is unfinished.
const SOURCE_FILE: &str = "source";
/// Each directory of a ledger, and its subdirectory that holds the new files until they are
/// installed. The names differ, because several of these may be links to one directory.
const STAGED_PARTS: [(&str, &str); 3] = [
    (SEGMENT_DIRECTORY, "restoring-segments"),
    (INDEX_DIRECTORY, "restoring-index"),
    ("", "restoring-ledger"),
];
/// Proves that its volume has room for the directories of the move.
const RESERVE_FILE: &str = "restoring-reserve";
const RESERVE_BYTES: usize = 32 << 10;

/// Replaces the state in the locked `data_path` by the ledger that `build_ledger` creates below its
/// argument. It returns that function's output, and the directories that hold the earlier state.
///
/// With `source_url`, a kill or a failed request leaves the unfinished ledger to the next call with that
/// URL, whose `build_ledger` must verify it.
pub(crate) fn replace_state<Output>(
    data_path: &Path,
    source_url: Option<&str>,
    build_ledger: impl FnOnce(&Path) -> Result<Output>,
) -> Result<(Output, Vec<PathBuf>)> {
    let staging_path = get_staging_path(data_path);
    let (disk, marker_path) = (Disk::default(), data_path.join(MOVE_MARKER_FILE));
    let source_path = staging_path.join(SOURCE_FILE);
    let is_resumed = source_url.is_some_and(|url| {
        contains_link(&staging_path).is_ok_and(|it| !it)
            && disk.has_content(&source_path, url.as_bytes()).unwrap_or(false)
    });
    if !is_resumed {
        remove_staged_files(data_path)?;
        create_private_directory(&staging_path)?;
        source_url.map_or(Ok(()), |url| disk.replace_file(&source_path, url.as_bytes()))?;
    }
    let result = build_ledger(&staging_path).and_then(|output| {
        if source_url.is_some() {
            remove_marker(&staging_path, SOURCE_FILE)?;
        }
        distribute_staged_files(data_path)?;
        let aside_name = format!("{REPLACED_PREFIX}{}", Timestamp::read_system_clock());
        disk.replace_file(&marker_path, aside_name.as_bytes())?;
        Ok(output)
    });
    let output = result.map_err(|error| {
        let message = format!("nothing in {data_path:?} was replaced");
        if error.is::<RequestError>() {
            return error.context(format!("{message}; repeat the restore to resume it"));
        }
        if remove_marker(data_path, MOVE_MARKER_FILE).is_ok() {
            // The next restore removes what remains.
            let _ = remove_staged_files(data_path);
        }
        error.context(message)
    })?;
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
    let (disk, parts) = (Disk::default(), list_staged_parts(data_path));
    let marker_names = [MOVE_MARKER_FILE, INSTALL_MARKER_FILE];
    for name in marker_names {
        let (_, staged_segments) = &parts[0];
        if data_path.join(name).try_exists()? && !staged_segments.try_exists()? {
            tracing::error!(?staged_segments, "the ledger of an interrupted restore is missing");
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
        for (directory, staged_path) in &parts {
            if staged_path.try_exists()? {
                // A link would let an editor of the data directory move any file of this user into it.
                ensure!(!contains_link(staged_path)?, "{staged_path:?} contains a symbolic link");
                install_files(staged_path, directory)?;
            }
        }
        remove_marker(data_path, INSTALL_MARKER_FILE)?;
        let _ = remove_staged_files(data_path);
    }
    Ok(aside_paths)
}

/// The segments are nearly all of a ledger, so it is built on their volume.
fn get_staging_path(data_path: &Path) -> PathBuf {
    data_path.join(DataDirectory::LEDGER_DIRECTORY).join(SEGMENT_DIRECTORY).join(STAGING_DIRECTORY)
}

/// Returns the paths of [`STAGED_PARTS`].
fn list_staged_parts(data_path: &Path) -> [(PathBuf, PathBuf); 3] {
    let ledger_path = data_path.join(DataDirectory::LEDGER_DIRECTORY);
    STAGED_PARTS.map(|(name, staged)| (ledger_path.join(name), ledger_path.join(name).join(staged)))
}

/// Brings each file of the built ledger to its final volume, so that no later step needs space.
fn distribute_staged_files(data_path: &Path) -> Result<()> {
    let staging_path = get_staging_path(data_path);
    ensure!(!contains_link(&staging_path)?, "{staging_path:?} contains a symbolic link");
    let index_path = data_path.join(DataDirectory::LEDGER_DIRECTORY).join(INDEX_DIRECTORY);
    if !index_path.is_dir() {
        Disk::default().remove_file(&index_path)?;
    }
    let built_path = staging_path.join(DataDirectory::LEDGER_DIRECTORY);
    for ((name, _), (_, path)) in STAGED_PARTS.into_iter().zip(list_staged_parts(data_path)) {
        (create_private_directory(&path)
            .and_then(|()| install_files(&built_path.join(name), &path)))
        .with_context(|| format!("cannot write {path:?}"))?;
    }
    let disk = Disk::default();
    for directory in list_state_directories(data_path) {
        if !directory.ends_with(DataDirectory::TRADE_INDEX_DIRECTORY) {
            let path = directory.join(RESERVE_FILE);
            (disk.replace_file(&path, &[1; RESERVE_BYTES]).and_then(|()| disk.remove_file(&path)))
                .with_context(|| format!("cannot write in {directory:?}"))?;
        }
    }
    Ok(())
}

pub(crate) fn remove_staged_files(data_path: &Path) -> std::io::Result<()> {
    let paths = list_staged_parts(data_path).map(|(_, path)| path);
    for path in paths.into_iter().chain([get_staging_path(data_path)]) {
        if path.is_dir() {
            fs::remove_dir_all(path)?;
        }
    }
    Ok(())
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
    forget_log_directory(&Disk::default(), data_path)?;
    let mut aside_paths = vec![data_path.join(aside_name)];
    for (name, kind) in [
        (DataDirectory::VOTE_LOG_DIRECTORY, DirectoryKind::VoteLog),
        (DataDirectory::LEDGER_DIRECTORY, DirectoryKind::Ledger),
    ] {
        if data_path.join(name).try_exists()? {
            let destination = aside_paths[0].join(name);
            move_files(&data_path.join(name), kind, &destination, aside_name, &mut aside_paths)?;
        }
    }
    aside_paths.retain(|path| path.exists());
    Ok(aside_paths)
}

/// Fails if a restore has begun to move the files of `data_path`, and has not finished.
pub(crate) fn check_restore_complete(data_path: &Path) -> Result<()> {
    for name in [MOVE_MARKER_FILE, INSTALL_MARKER_FILE] {
        ensure!(
            !data_path.join(name).try_exists()?,
            "a restore of {data_path:?} is incomplete; start its validator to complete it"
        );
    }
    Ok(())
}
