//! Directories as operators lay them out: any of them may be a mount point or a symbolic link, and
//! may hold entries that belong to its file system.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use kiravale_ledger::{
    DISCARDED_DIRECTORY, DirectoryKind, INDEX_DIRECTORY, SEGMENT_DIRECTORY, open_regular_file,
};
use kiravale_types::text_file::{MAX_TEXT_FILE_BYTES, read_to_limit};

use crate::DataDirectory;

/// The prefix of the directories that hold state which a restore has replaced.
pub(crate) const REPLACED_PREFIX: &str = "replaced-";
/// Directories of ext4, NFS servers, Snapper and ZFS. Often only root can open them.
const FILE_SYSTEM_ENTRIES: [&str; 4] = ["lost+found", ".snapshot", ".snapshots", ".zfs"];
/// `TMPFS_MAGIC` and `RAMFS_MAGIC` in statfs(2).
const VOLATILE_TYPES: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// The size and the free space of the file system of a directory.
pub(crate) struct DiskSpace {
    pub path: PathBuf,
    pub size_bytes: u64,
    /// What a process without privileges may still use.
    pub available_bytes: u64,
}

impl DiskSpace {
    pub fn get_available_percent(&self) -> u64 {
        self.available_bytes / (self.size_bytes / 100).max(1)
    }
}

/// Returns the data directory and its existing state directories, each of which may be a volume.
pub(crate) fn list_state_directories(data_path: &Path) -> Vec<PathBuf> {
    let ledger_path = data_path.join(DataDirectory::LEDGER_DIRECTORY);
    let mut paths = vec![
        data_path.to_owned(),
        data_path.join(DataDirectory::VOTE_LOG_DIRECTORY),
        data_path.join(DataDirectory::TRADE_INDEX_DIRECTORY),
        ledger_path.clone(),
        ledger_path.join(SEGMENT_DIRECTORY),
        ledger_path.join(INDEX_DIRECTORY),
    ];
    paths.retain(|path| path.is_dir());
    paths
}

/// Measures the file system of each of [`list_state_directories`].
pub(crate) fn measure_disk_spaces(data_path: &Path) -> io::Result<Vec<DiskSpace>> {
    let measure_space = |path: PathBuf| {
        let statistics = rustix::fs::statvfs(&path)?;
        Ok(DiskSpace {
            path,
            size_bytes: statistics.f_blocks.saturating_mul(statistics.f_frsize),
            available_bytes: statistics.f_bavail.saturating_mul(statistics.f_frsize),
        })
    };
    list_state_directories(data_path).into_iter().map(measure_space).collect()
}

/// Fails if reading a file that the operator provides in `data_path` would block. Each may be a link.
pub(crate) fn check_operator_files(data_path: &Path) -> anyhow::Result<()> {
    for name in [
        DataDirectory::VERSION_FILE,
        DataDirectory::CONFIG_FILE,
        DataDirectory::GENESIS_FILE,
        DataDirectory::KEY_FILE,
        DataDirectory::NEXT_KEY_FILE,
    ] {
        let path = data_path.join(name);
        let is_fifo = path.metadata().is_ok_and(|metadata| metadata.file_type().is_fifo());
        anyhow::ensure!(!is_fifo, "{path:?} is a FIFO, expected a regular file");
    }
    Ok(())
}

/// Parses the text of `path`, unless that is a symbolic link or another irregular file.
pub(crate) fn parse_regular_file<T, E: Into<anyhow::Error>>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> anyhow::Result<T> {
    let read_and_parse = || {
        let file = open_regular_file(path, File::options().read(true))?;
        parse(str::from_utf8(&read_to_limit(file, MAX_TEXT_FILE_BYTES)?)?).map_err(Into::into)
    };
    read_and_parse().with_context(|| format!("cannot read {path:?}"))
}

/// Returns the entries of `directory` in order, without those of its file system.
pub(crate) fn list_entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| !FILE_SYSTEM_ENTRIES.iter().any(|name| path.ends_with(name)));
    paths.sort();
    Ok(paths)
}

/// Returns whether `directory` holds nothing but other such directories.
pub(crate) fn is_unused_directory(directory: &Path) -> io::Result<bool> {
    for path in list_entries(directory)? {
        if !path.is_dir() || !is_unused_directory(&path)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Durably creates `path` for its owner only, unless it exists.
pub(crate) fn create_private_directory(path: &Path) -> io::Result<()> {
    if !path.is_dir() {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        File::open(path.join(".."))?.sync_all()?;
    }
    Ok(())
}

/// Removes the access that the root of a new volume grants to all, unless another user owns it.
pub(crate) fn deny_access_to_others(path: &Path) -> io::Result<()> {
    let mode = path.metadata()?.permissions().mode();
    match fs::set_permissions(path, Permissions::from_mode(mode & !0o007)) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        result => result,
    }
}

/// Durably moves the product's files below `source` to `destination`. Mount points stay in place, as do
/// the links of `source` and of a ledger's directories. Other links are moved, and not followed.
/// Files on another volume go to the subdirectory `aside_name` of their own directory instead, which
/// is added to `other_destinations`.
pub(crate) fn move_files(
    source: &Path,
    kind: DirectoryKind,
    destination: &Path,
    aside_name: &str,
    other_destinations: &mut Vec<PathBuf>,
) -> io::Result<()> {
    let mut destination = destination.to_owned();
    for path in list_entries(source)? {
        let name = path.file_name().expect("a directory entry has a name");
        let child_kind = match name.to_str().filter(|_| kind == DirectoryKind::Ledger) {
            Some(SEGMENT_DIRECTORY) => Some(DirectoryKind::Segments),
            Some(INDEX_DIRECTORY) => Some(DirectoryKind::Index),
            Some(DISCARDED_DIRECTORY) if !path.is_symlink() => Some(DirectoryKind::Discarded),
            _ if name.to_str().is_some_and(|name| kind.has_file_name(name)) => None,
            _ => continue,
        };
        // An empty directory with the name of a file may be a mount point.
        if path.is_dir()
            && (child_kind.is_some() || !path.is_symlink() && list_entries(&path)?.is_empty())
        {
            let child_kind = child_kind.unwrap_or(kind);
            move_files(&path, child_kind, &destination.join(name), aside_name, other_destinations)?;
            continue;
        }
        let move_file = |directory: &Path| {
            // A link with the name of a destination would lead out of the data directory.
            let mut ancestors = directory.ancestors().take_while(|it| !source.starts_with(it));
            if let Some(link) = ancestors.find(|it| it.is_symlink()) {
                return Err(io::Error::other(format!("{link:?} is a symbolic link")));
            }
            fs::create_dir_all(directory).and_then(|()| fs::rename(&path, directory.join(name)))
        };
        match move_file(&destination) {
            Err(error) if error.kind() == ErrorKind::CrossesDevices => {
                destination = source.join(aside_name);
                other_destinations.push(destination.clone());
                move_file(&destination)?;
            }
            result => result?,
        }
    }
    for directory in [&destination, source].into_iter().filter(|path| path.is_dir()) {
        File::open(directory)?.sync_all()?;
    }
    // This fails for a mount point, a link and a directory that still has entries.
    let _ = fs::remove_dir(source);
    Ok(())
}

/// Durably moves the files of `source`, without its subdirectories, to `destination`. It copies them
/// if that is on another volume.
pub(crate) fn install_files(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    for path in list_entries(source)?.into_iter().filter(|path| !path.is_dir()) {
        let target = destination.join(path.file_name().expect("a directory entry has a name"));
        match fs::rename(&path, &target) {
            Err(error) if error.kind() == ErrorKind::CrossesDevices => {
                fs::copy(&path, &target)?;
                File::open(&target)?.sync_all()?;
            }
            result => result?,
        }
    }
    File::open(destination)?.sync_all()
}

/// Returns whether a reboot loses the file at `path`.
pub(crate) fn is_volatile(path: &Path) -> io::Result<bool> {
    Ok(VOLATILE_TYPES.contains(&(rustix::fs::statfs(path)?.f_type as u32)))
}
