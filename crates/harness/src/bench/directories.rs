//! The directories of a run. Each is new, so deleting it deletes only what the run created.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use kiravale_types::ValidatorIndex;
use tempfile::TempDir;

use super::DataDirectory;

/// Dropping it deletes the directories.
pub(super) struct RunDirectories {
    cluster: TempDir,
    /// For the validators that have their own `--data-directory`.
    separate: BTreeMap<ValidatorIndex, TempDir>,
}

impl RunDirectories {
    pub fn create(arguments: &[DataDirectory], validator_count: usize) -> Result<Self> {
        let mut parents = BTreeMap::new();
        for DataDirectory { validator, path } in arguments {
            if let Some(index) = validator.filter(|index| index.as_usize() >= validator_count) {
                bail!("--data-directory names validator {index}, expected below {validator_count}");
            }
            if let Some(other) = parents.insert(*validator, path.clone()) {
                bail!("--data-directory gives both {other:?} and {path:?} for the same validators");
            }
        }
        let cluster = create_unique(&parents.remove(&None).unwrap_or_else(std::env::temp_dir))?;
        let mut separate = BTreeMap::new();
        for (validator, parent) in parents {
            let directory = create_unique(&parent)?;
            separate.extend(validator.map(|validator| (validator, directory)));
        }
        Ok(Self { cluster, separate })
    }

    /// Makes the directories outlast this value.
    pub fn keep_directories(&mut self) {
        self.separate
            .values_mut()
            .chain([&mut self.cluster])
            .for_each(|it| it.disable_cleanup(true));
    }

    pub fn get_cluster_path(&self) -> &Path {
        self.cluster.path()
    }

    /// Returns the data directories that lie outside the cluster directory.
    pub fn get_separate_paths(&self) -> BTreeMap<ValidatorIndex, PathBuf> {
        let get_path = |(&validator, parent): (_, &TempDir)| {
            (validator, parent.path().join(format!("validator-{validator}")))
        };
        self.separate.iter().map(get_path).collect()
    }

    pub fn iter_paths(&self) -> impl Iterator<Item = &Path> {
        self.separate.values().chain([&self.cluster]).map(TempDir::path)
    }
}

/// Creates a directory for output. It must not hold an entry called `reserved_name`.
pub(super) fn prepare_output_directory(path: &Path, reserved_name: Option<&str>) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create directory {path:?}"))?;
    if let Some(name) = reserved_name {
        ensure!(!path.join(name).exists(), "{path:?} already holds {name:?} from another run");
    }
    Ok(())
}

/// Copies the files in `source` to `destination` or to a new temporary directory, and returns that.
pub(super) fn save_logs(source: &Path, destination: Option<&Path>) -> Result<PathBuf> {
    let destination = match destination {
        Some(path) => path.to_owned(),
        None => tempfile::Builder::new().prefix("kiravale-bench-logs-").tempdir()?.keep(),
    };
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        fs::copy(entry.path(), destination.join(entry.file_name()))?;
    }
    Ok(destination)
}

fn create_unique(parent: &Path) -> Result<TempDir> {
    fs::create_dir_all(parent)
        .and_then(|()| tempfile::Builder::new().prefix("kiravale-bench-").tempdir_in(parent))
        .with_context(|| format!("cannot create a directory in {parent:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deletes_only_what_it_created() {
        let root = tempfile::tempdir().unwrap();
        let (shared, separate) = (root.path().join("a=b"), root.path().join("separate"));
        fs::create_dir(&shared).unwrap();
        fs::write(shared.join("genesis.json"), "").unwrap();
        let texts = [shared.display().to_string(), format!("3={}", separate.display())];
        let arguments = texts.map(|text| text.parse().unwrap());

        let directories = RunDirectories::create(&arguments, 4).unwrap();
        assert!(directories.get_cluster_path().starts_with(&shared));
        assert!(directories.get_separate_paths()[&ValidatorIndex(3)].starts_with(&separate));
        drop(directories);
        let count_entries = |path| fs::read_dir(path).unwrap().count();
        assert_eq!((count_entries(&shared), count_entries(&separate)), (1, 0));

        assert!(RunDirectories::create(&arguments, 3).is_err());
        assert!(RunDirectories::create(&[arguments.clone(), arguments].concat(), 4).is_err());
    }
}
