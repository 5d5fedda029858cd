//! The checks of `kiravale doctor`. They work whether or not the validator runs, and leave its
//! files unchanged.

mod governance;
mod host;
mod key_directory;
mod peers;

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use kiravale_types::key_file::read_key_file;
use kiravale_types::{Committee, SecretKey, ValidatorIndex};
use serde::Serialize;

use crate::DataDirectory;
use crate::storage::data_directory::find_own_index;

/// The result of one check.
#[derive(Debug, Clone, Serialize)]
pub struct Finding {
    /// What was checked.
    pub check: &'static str,
    /// The severity of the result.
    pub severity: Severity,
    /// What was found and, for a problem, what to do. It may quote a peer.
    pub message: String,
}

/// The grades of a [`Finding`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Nothing needs to change.
    Ok,
    /// The validator works, but more slowly or with less margin.
    Warning,
    /// The validator cannot work correctly.
    Error,
}

/// The validator that is checked.
struct Subject {
    directory: DataDirectory,
    committee: Arc<Committee>,
    key: SecretKey,
    /// Whether `key` is still in the file of the next key.
    is_key_unmoved: bool,
    /// `None` if the key is not in the validator set.
    own_index: Option<ValidatorIndex>,
}

/// Checks the data directory at `path`, this machine, and the other validators.
pub async fn diagnose_validator(path: &Path) -> Vec<Finding> {
    let mut findings = vec![
        Finding::new("congestion control", Ok(host::check_congestion_control())),
        Finding::new("socket buffers", host::check_socket_buffers()),
        Finding::new("open files", Ok(host::check_open_file_limit())),
    ];
    let subject = match Subject::read_files(path) {
        Ok(subject) => subject,
        Err(error) => return [vec![Finding::new("configuration", Err(error))], findings].concat(),
    };
    findings.insert(0, Finding::new("configuration", host::check_configuration(&subject).await));
    findings.push(Finding::new("disk space", host::check_disk_space(path)));
    findings.push(Finding::new("disk latency", host::check_sync_latency(path)));
    findings.push(Finding::new("stored files", host::check_damage_history(path)));
    findings.push(Finding::new("device reads", host::check_device_reads(path)));
    findings.push(Finding::new(
        "key directory",
        key_directory::check_key_directory(&subject.directory),
    ));
    findings.push(Finding::new("upgrade", governance::check_binaries(path)));
    match peers::check_cluster(subject).await {
        Ok(cluster_findings) => findings.extend(cluster_findings),
        Err(error) => findings.push(Finding::new("peers", Err(error))),
    }
    findings
}

impl Subject {
    fn read_files(path: &Path) -> Result<Self> {
        let directory = DataDirectory::read_unlocked(path)?;
        let committee = directory.load_committee();
        Self::new(directory, committee)
    }

    fn new(directory: DataDirectory, committee: Arc<Committee>) -> Result<Self> {
        let key = read_key_file(&directory.path.join(DataDirectory::KEY_FILE))?;
        let rotated_key = directory.find_rotated_key(&committee, &key);
        let (is_key_unmoved, key) = (rotated_key.is_some(), rotated_key.unwrap_or(key));
        Ok(Self {
            is_key_unmoved,
            own_index: find_own_index(&committee, &key)?,
            directory,
            committee,
            key,
        })
    }
}

impl Finding {
    fn new(check: &'static str, result: Result<(Severity, String)>) -> Self {
        let (severity, message) =
            result.unwrap_or_else(|error| (Severity::Error, format!("{error:#}")));
        Self { check, severity, message }
    }
}
