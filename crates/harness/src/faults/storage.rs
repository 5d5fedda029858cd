//! Operations on a validator's stored state: its ledger and its vote log. They block.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use kiravale_node::DataDirectory;

const STATE_DIRECTORIES: [&str; 2] =
    [DataDirectory::LEDGER_DIRECTORY, DataDirectory::VOTE_LOG_DIRECTORY];
/// The kernel dates a modification with a coarse clock.
const MODIFICATION_TIME_MARGIN: Duration = Duration::from_millis(100);

/// A copy of a running validator's state. Completing it copies only the files that have changed,
/// which keeps the validator's pause short.
pub(super) struct PartialCopy {
    source: PathBuf,
    staging: tempfile::TempDir,
    started_at: SystemTime,
}

impl PartialCopy {
    /// Copies the state in the data directory `source`, which may change meanwhile.
    pub fn create(source: &Path) -> io::Result<Self> {
        let started_at = SystemTime::now() - MODIFICATION_TIME_MARGIN;
        let staging = create_sibling_directory(source)?;
        for name in STATE_DIRECTORIES {
            visit_tree(source, Path::new(name), &mut |path, metadata| {
                let (original, copy) = (source.join(path), staging.path().join(path));
                if metadata.is_dir() {
                    fs::create_dir(copy)
                } else if metadata.nlink() > 1 && path.starts_with(DataDirectory::LEDGER_DIRECTORY)
                {
                    // A preloaded segment, which nobody changes in place.
                    fs::hard_link(original, copy)
                } else {
                    fs::copy(original, copy).map(drop)
                }
            })?;
        }
        Ok(Self { source: source.to_owned(), staging, started_at })
    }

    /// Builds a consistent copy in `destination`. The validator must be paused or stopped.
    pub fn complete(self, destination: &Path) -> io::Result<()> {
        STATE_DIRECTORIES.iter().try_for_each(|name| {
            visit_tree(&self.source, Path::new(name), &mut |path, metadata| {
                let staged_path = self.staging.path().join(path);
                if metadata.is_dir() {
                    fs::create_dir(destination.join(path))
                } else if metadata.modified()? < self.started_at && staged_path.exists() {
                    fs::rename(staged_path, destination.join(path))
                } else {
                    fs::copy(self.source.join(path), destination.join(path)).map(drop)
                }
            })
        })
    }
}

/// Creates a temporary directory on the file system of `data_directory`.
pub(super) fn create_sibling_directory(data_directory: &Path) -> io::Result<tempfile::TempDir> {
    tempfile::tempdir_in(data_directory.parent().unwrap_or(data_directory))
}

/// Deletes the state of a stopped validator, and moves the state in `backup`, if any, there.
pub(super) fn replace_state(data_directory: &Path, backup: Option<&Path>) -> io::Result<()> {
    // Removing a link to a preloaded segment would change its ctime, which the other validators
    // take for an edit. Those links move here, and are deleted with the run's directory.
    let unused_links = create_sibling_directory(data_directory)?.keep();
    // The validator would take its last log from these links.
    ignore_missing(fs::remove_dir_all(data_directory.join(DataDirectory::LOG_LINK_DIRECTORY)))?;
    for name in STATE_DIRECTORIES {
        visit_tree(data_directory, Path::new(name), &mut |path, metadata| {
            let is_private = metadata.is_file() && metadata.nlink() == 1;
            if is_private { fs::remove_file(data_directory.join(path)) } else { Ok(()) }
        })?;
        ignore_missing(fs::rename(data_directory.join(name), unused_links.join(name)))?;
        if let Some(backup) = backup {
            ignore_missing(fs::rename(backup.join(name), data_directory.join(name)))?;
        }
    }
    Ok(())
}

/// Returns the total length of a validator's ledger segments.
pub(super) fn measure_ledger_bytes(data_directory: &Path) -> io::Result<u64> {
    let mut total_bytes = 0;
    visit_tree(
        data_directory,
        Path::new(DataDirectory::LEDGER_DIRECTORY),
        &mut |path, metadata| {
            if path.extension().is_some_and(|extension| extension == "segment") {
                total_bytes += metadata.len();
            }
            Ok(())
        },
    )?;
    Ok(total_bytes)
}

/// Visits `path`, which is relative to `root`, and then its descendants. It skips a file that a
/// running validator deletes meanwhile.
fn visit_tree(
    root: &Path,
    path: &Path,
    visit: &mut impl FnMut(&Path, &fs::Metadata) -> io::Result<()>,
) -> io::Result<()> {
    let mut visit_entry = || {
        let metadata = fs::metadata(root.join(path))?;
        visit(path, &metadata)?;
        if metadata.is_dir() {
            for entry in fs::read_dir(root.join(path))? {
                visit_tree(root, &path.join(entry?.file_name()), visit)?;
            }
        }
        Ok(())
    };
    ignore_missing(visit_entry())
}

fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_the_state_at_the_completion_of_the_copy() {
        let root = tempfile::tempdir().unwrap();
        let source = root.path().join("validator");
        let write = |path: &str, text: &str| fs::write(source.join(path), text).unwrap();
        let read = |path: &str| fs::read_to_string(source.join(path)).ok();
        for name in STATE_DIRECTORIES {
            fs::create_dir_all(source.join(name)).unwrap();
        }
        for path in ["validator.key", "ledger/0.segment", "ledger/1.segment", "vote-log/rotated"] {
            write(path, "1");
        }
        let closed_file = fs::File::open(source.join("ledger/0.segment")).unwrap();
        closed_file.set_modified(SystemTime::UNIX_EPOCH).unwrap();

        let copy = PartialCopy::create(&source).unwrap();
        write("ledger/1.segment", "12");
        fs::rename(source.join("vote-log/rotated"), source.join("vote-log/new")).unwrap();
        let backup = create_sibling_directory(&source).unwrap();
        copy.complete(backup.path()).unwrap();
        write("ledger/1.segment", "123");
        write("ledger/2.segment", "1");

        replace_state(&source, Some(backup.path())).unwrap();
        assert_eq!(read("ledger/1.segment").as_deref(), Some("12"));
        assert_eq!(measure_ledger_bytes(&source).unwrap(), 3);
        assert!(read("vote-log/new").is_some() && read("vote-log/rotated").is_none());
        replace_state(&source, None).unwrap();
        assert_eq!(measure_ledger_bytes(&source).unwrap(), 0);
        assert!(read("validator.key").is_some());
    }
}
