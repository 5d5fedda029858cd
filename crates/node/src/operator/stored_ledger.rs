//! Decides whether an offline command may report success on a ledger directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use kiravale_ledger::{DirectoryKind, LedgerEnd, LedgerSource, TornWrites};
use kiravale_types::Committee;

use crate::common::clock::has_clock_of_this_boot;
use crate::storage::directory_guard::{LedgerUse, find_ledger_use};
use crate::storage::state_replacement::check_restore_complete;

/// It differs from a data directory's, so that no validator runs on a backup.
pub(super) const BACKUP_VERSION_FILE: &str = "backup-version";
/// Format 3 has no manifest, and marks with this file a backup whose first run has not completed.
pub(super) const INCOMPLETE_FILE: &str = "backup-incomplete";
/// It marks with this file a backup whose last run has completed.
pub(super) const FINISHED_FILE: &str = "backup-finished";
const VALIDATOR_REMEDY: &str = "Start its validator, and wait until it has caught up with a quorum";
pub(super) const BACKUP_REMEDY: &str = "Repeat `kiravale backup`";

/// The ledger of a data directory, a snapshot or a backup.
pub struct StoredLedger {
    /// Its blocks.
    pub source: LedgerSource,
    path: PathBuf,
    /// Why it may lack certified entries.
    unknown_end_cause: Option<&'static str>,
    is_backup: bool,
    /// Whether it is a backup that holds all that its last complete run has copied.
    is_usable_backup: bool,
    /// Whether no reboot has followed the start of its last writer, so that it has had no power loss.
    is_same_boot: bool,
    accepts_prefix: bool,
}

/// A stored ledger may lack certified entries, although nothing proves an edit.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UnknownEnd(pub(super) String);

impl UnknownEnd {
    /// The exit status of a command that fails with this error.
    pub const EXIT_CODE: u8 = 6;
}

impl StoredLedger {
    /// Reads the end of the ledger in `path`. With `accepts_prefix`, [`Self::check_end`] only warns.
    pub fn open(path: &Path, known: Arc<Committee>, accepts_prefix: bool) -> Result<Self> {
        // The two differ if `path` is a symbolic link, or ends in `.`.
        let parents = [path.parent().unwrap_or(path), &path.join("..")];
        parents.into_iter().try_for_each(check_restore_complete)?;
        ensure!(
            has_ledger_files(path)?,
            "{path:?} holds no ledger; if a restore or backup into it has failed, repeat that"
        );
        let source =
            LedgerSource::open(path, known).with_context(|| format!("cannot read {path:?}"))?;
        let has_file = |name| parents.iter().any(|parent| parent.join(name).exists());
        let (end, has_earlier_format) = (source.get_end(), source.has_earlier_format()?);
        let [is_incomplete, is_finished] =
            [INCOMPLETE_FILE, FINISHED_FILE].map(|name| has_earlier_format && has_file(name));
        let (is_backup, has_length) =
            (has_file(BACKUP_VERSION_FILE), source.get_durable_bytes().is_some());
        let mut uses = parents.iter().map(|parent| find_ledger_use(parent, path));
        let ledger_use = uses.find(|&it| it != LedgerUse::Unknown).unwrap_or(LedgerUse::Unknown);
        // Releases without that history stated their boot only in the clock's file.
        let is_same_boot = ledger_use == LedgerUse::SameBoot
            || has_earlier_format && parents.into_iter().any(has_clock_of_this_boot);
        let (unknown_end_cause, is_usable) = match end {
            _ if is_incomplete => (Some("the backup is incomplete"), false),
            LedgerEnd::Closed if ledger_use == LedgerUse::Superseded => {
                (Some("its validator has run with another ledger directory since"), false)
            }
            LedgerEnd::Closed | LedgerEnd::Running => (None, false),
            LedgerEnd::EarlierFormat if is_finished && has_length => (None, false),
            LedgerEnd::EarlierFormat if is_finished => (Some("no file states its length"), false),
            LedgerEnd::EarlierFormat => {
                (Some("the release that wrote it did not record its end"), true)
            }
            LedgerEnd::Prefix if is_backup => (Some("the end of its source was unknown"), false),
            LedgerEnd::Prefix => {
                (Some("it was restored, and has only the entries of its backup"), false)
            }
            LedgerEnd::Interrupted if is_backup => (Some("its last run has not completed"), true),
            LedgerEnd::Interrupted => (
                Some("it was not closed, as after a kill or a power loss, or in a snapshot"),
                false,
            ),
            LedgerEnd::Unconfirmed if is_backup => (Some("the backup is incomplete"), false),
            LedgerEnd::Unconfirmed => {
                (Some("no quorum has confirmed its head since its recovery"), false)
            }
            LedgerEnd::Unstated => (Some("its manifest is missing or damaged"), false),
            LedgerEnd::Exceeded => (
                Some("stored bytes follow its last certificate or its stated end"),
                has_earlier_format && has_length && !is_finished,
            ),
        };
        let may_be_torn = unknown_end_cause.is_some() && end != LedgerEnd::Prefix || accepts_prefix;
        Ok(Self {
            source: if may_be_torn { source.accept_torn_writes() } else { source },
            path: path.to_owned(),
            unknown_end_cause,
            is_backup,
            is_usable_backup: is_backup && is_usable,
            is_same_boot,
            accepts_prefix,
        })
    }

    /// Fails before a scan after which [`Self::check_end`] would fail, unless that scan locates a loss.
    pub fn check_stated_end(&self) -> Result<()> {
        match self.source.is_truncated() {
            true => Ok(()),
            false => self.check_end(&TornWrites::default()).map(drop),
        }
    }

    /// Returns whether its end needs no `accepts_prefix`, though maybe a warning.
    pub(super) fn is_usable(&self) -> bool {
        self.unknown_end_cause.is_none()
            || self.is_usable_backup
            || self.source.get_end() == LedgerEnd::Prefix
            // A refusal would leave no way to read the data directory of a stopped, earlier release.
            || !self.is_backup && self.source.get_end() == LedgerEnd::EarlierFormat
    }

    /// Returns the warnings for a command whose scan has passed `torn_writes`. It fails with
    /// [`UnknownEnd`], or with the [`kiravale_ledger::Corruption`] that no power loss explains.
    pub fn check_end(&self, torn_writes: &TornWrites) -> Result<Vec<String>> {
        self.check_findings(torn_writes, self.accepts_prefix || self.is_usable_backup)
    }

    /// Like [`Self::check_end`], for an audit, which passes no torn write unless the operator accepts it.
    pub fn audit_end(&self, torn_writes: &TornWrites) -> Result<Vec<String>> {
        self.check_findings(torn_writes, self.accepts_prefix)
    }

    fn check_findings(
        &self,
        torn_writes: &TornWrites,
        accepts_torn_writes: bool,
    ) -> Result<Vec<String>> {
        let (path, mut findings) = (&self.path, Vec::new());
        if let Some(corruption) = &torn_writes.sector_corruption {
            findings.push(format!(
                "the last synced sector of {path:?} does not verify ({corruption}), which a power loss \
                 or an edit can cause, and its copy holds the certified bytes"
            ));
        }
        if let Some(corruption) = &torn_writes.suffix_corruption {
            if (self.is_same_boot || !torn_writes.is_suffix_explained) && !accepts_torn_writes {
                return Err(corruption.clone().into());
            }
            findings.push(format!(
                "{path:?} lacks its last {} certified entries, which were never synced ({corruption})",
                torn_writes.omitted_entry_count
            ));
        }
        let is_accepted = (self.accepts_prefix || self.is_usable())
            && (findings.is_empty() || accepts_torn_writes);
        if let Some(cause) = self.unknown_end_cause {
            findings.insert(0, format!("{path:?} may lack certified entries: {cause}"));
        }
        let remedy = if self.is_backup { BACKUP_REMEDY } else { VALIDATOR_REMEDY };
        ensure!(
            is_accepted,
            UnknownEnd(format!(
                "{}. {remedy}, or pass --accept-prefix to use the entries that it holds",
                findings.join("; ")
            ))
        );
        Ok(findings)
    }
}

/// Even an empty ledger has metadata files. A failed first restore leaves none of those names.
fn has_ledger_files(ledger_path: &Path) -> Result<bool> {
    match fs::read_dir(ledger_path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
        Err(error) => Err(error).with_context(|| format!("cannot read {ledger_path:?}")),
        Ok(entries) => Ok(entries.flatten().any(|entry| {
            DirectoryKind::Ledger.has_file_name(&entry.file_name().to_string_lossy())
                && entry.path().is_file()
        })),
    }
}
