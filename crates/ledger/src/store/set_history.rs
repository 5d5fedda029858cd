//! The certificates of the validator-set changes (B8). They are never pruned, and each is durable
//! after its seal and before a block of the set that it starts.

use std::error::Error;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kiravale_types::encoding::{decode, format_json, parse_strict_json};
use kiravale_types::governance::SetChange;
use kiravale_types::{
    CertificateError, ChainState, Committee, EntryKind, Height, Position, Request,
    ValidatorSetHistory,
};

use super::certificates::{find_last_head, read_newest_heads};
use super::layout;
use super::manifest::Manifest;
use super::reader::LedgerReader;
use super::scan::contains_entry;
use super::segments::Segments;
use super::shared::Shared;
use crate::file_system::read_from_device;
use crate::{Disk, FileSystem, Ledger, LedgerOptions};

/// A ledger has blocks of a validator set that its history file lacks, so they cannot be verified.
#[derive(Debug, thiserror::Error)]
#[error(
    "the ledger has blocks of a later validator set than set {0}; copy {file} from another validator",
    file = ValidatorSetHistory::FILE_NAME
)]
pub struct MissingSetChange(pub(super) u64);

/// Returns the newest set that `known` and the history file in the ledger `directory` define. A
/// caller that writes anything must use [`try_load_committee`].
pub fn load_committee(directory: &Path, known: Arc<Committee>) -> Arc<Committee> {
    try_load_committee(directory, known.clone()).unwrap_or_else(|error| {
        tracing::warn!(%error, "ignoring an unreadable validator-set history");
        known
    })
}

/// Like [`load_committee`], but fails if the disk cannot read the file at present.
pub fn try_load_committee(directory: &Path, known: Arc<Committee>) -> io::Result<Arc<Committee>> {
    Ok(read_history(directory, known.clone())?.unwrap_or_else(|error| {
        tracing::warn!(?error, "ignoring a damaged validator-set history");
        known
    }))
}

/// Returns the newest set. The inner error says why the file is damaged.
fn read_history(
    directory: &Path,
    known: Arc<Committee>,
) -> io::Result<Result<Arc<Committee>, Box<dyn Error>>> {
    Ok(parse_history(directory, &known)?.and_then(|history| Ok(history.extend_committee(known)?)))
}

/// Returns the unverified content of the file. An absent one has no change.
pub(super) fn parse_history(
    directory: &Path,
    known: &Arc<Committee>,
) -> io::Result<Result<ValidatorSetHistory, Box<dyn Error>>> {
    let path = directory.join(ValidatorSetHistory::FILE_NAME);
    if layout::ignore_damage(path.symlink_metadata())?.is_none() {
        return Ok(Ok(ValidatorSetHistory {
            version: ValidatorSetHistory::VERSION,
            changes: Vec::new(),
        }));
    }
    if let Err(error) = ValidatorSetHistory::check_file_length(&path, known.clone()) {
        return Ok(Err(error.into()));
    }
    let bytes = match read_from_device(&path, 0..ValidatorSetHistory::MAX_FILE_BYTES as u64) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            return Ok(Err(error.into()));
        }
        bytes => bytes?,
    };
    Ok(str::from_utf8(&bytes).map_err(Into::into).and_then(|text| Ok(parse_strict_json(text)?)))
}

/// Durably adds the changes that led to `committee` to the history file in the ledger `directory`.
pub fn store_committee(disk: &Disk, directory: &Path, committee: Arc<Committee>) -> io::Result<()> {
    let committee = try_load_committee(directory, committee)?;
    let path = directory.join(ValidatorSetHistory::FILE_NAME);
    // There is no change to add, and the file may have some that are unreadable at present.
    if committee.get_number() == 0 && path.try_exists()? {
        return Ok(());
    }
    disk.create_directory(directory)?;
    disk.replace_file(&path, format_history(&committee).as_bytes())
}

/// Like [`load_committee`], but fails with [`MissingSetChange`] if that is not enough to verify the
/// stored head.
pub(super) fn load_complete_committee(
    directory: &Path,
    known: Arc<Committee>,
) -> io::Result<Arc<Committee>> {
    // It fails for another ledger, whose heads name unknown sets too.
    layout::check_ledger_id(directory, &known)?;
    // A running writer stores a change before the first head of its set, so the heads are read first.
    let manifest = Manifest::read_file(directory, &known, None)?;
    let heads = read_newest_heads(directory, &manifest, &known)?;
    let committee = try_load_committee(directory, known)?;
    let names_unknown_set = heads
        .iter()
        .any(|it| matches!(it.head.verify(&committee), Err(CertificateError::ValidatorSet(_))));
    if names_unknown_set && has_later_seal(directory, &manifest, &committee)? {
        return Err(io::Error::other(MissingSetChange(committee.get_number())));
    }
    Ok(committee)
}

/// Returns whether the last blocks that `committee` certifies, or those after them, hold a seal of a
/// later set that one of its validators has signed. An editor can forge a head, but not that.
fn has_later_seal(
    directory: &Path,
    manifest: &Manifest,
    committee: &Committee,
) -> io::Result<bool> {
    let last = find_last_head(directory, manifest, committee, Height(u64::MAX))?.head;
    let last_height = last.map_or(Height(0), |stored| stored.head.header.height);
    let offset = find_last_head(directory, manifest, committee, last_height)?.get_end_offset();
    let is_later_seal = |entry: &Request| {
        entry.get_kind() == EntryKind::SetChange
            && decode(entry.get_payload())
                .is_ok_and(|it: SetChange| it.number > committee.get_number())
            && committee.find_validator(&entry.get_client()).is_some()
            && entry.verify(committee.get_ledger_id()).is_ok()
    };
    let segment_bytes =
        layout::read_segment_bytes(directory)?.unwrap_or(LedgerOptions::SEGMENT_BYTES);
    contains_entry(
        Segments::new(directory, segment_bytes),
        committee,
        offset..u64::MAX,
        is_later_seal,
    )
}

fn format_history(committee: &Committee) -> String {
    format_json(&ValidatorSetHistory::from_committee(committee))
}

impl Shared {
    /// Rewrites the history file, and returns its path, unless it holds exactly the known changes
    /// and later ones that verify. The caller holds `repair_lock`.
    pub fn restore_set_history(&self) -> io::Result<Option<PathBuf>> {
        let path = self.directory.join(ValidatorSetHistory::FILE_NAME);
        if self.get_committee().get_number() == 0 && !path.try_exists()? {
            return Ok(None);
        }
        let text = format_history(&*try_load_committee(&self.directory, self.get_committee())?);
        layout::restore_file(&self.options.disk, path, text.as_bytes())
    }
}

impl LedgerReader {
    /// Returns the current result of [`Ledger::get_committee`].
    pub fn get_committee(&self) -> Arc<Committee> {
        self.0.get_committee()
    }
}

impl Ledger {
    /// Returns the newest known validator set. The ledger may end before that set's first block, or at
    /// the seal that retires it.
    pub fn get_committee(&self) -> &Arc<Committee> {
        self.builder.get_committee()
    }

    /// Durably records `committee`, and leaves the ledger and all its handles as reopening it would.
    /// It ignores a set that is already known. Every [`crate::PendingCommit`] must be appended first.
    pub fn adopt_committee(&mut self, committee: Arc<Committee>) -> io::Result<()> {
        if committee.get_number() <= self.get_committee().get_number() {
            return Ok(());
        }
        let shared = &self.shared;
        let _guard = shared.repair_lock.lock();
        shared.check_usable()?;
        let committee = try_load_committee(&shared.directory, committee)?;
        *shared.committee.write() = committee.clone();
        shared.restore_set_history().inspect_err(|error| shared.record_failure(error))?;
        self.builder.set_committee(committee);
        shared.state.write().chain_state = self.get_chain_state();
        Ok(())
    }

    /// Returns the next set, if the head is the seal that retires [`Ledger::get_committee`].
    pub fn find_next_set(&self) -> io::Result<Option<Arc<Committee>>> {
        self.shared.find_next_set(self.builder.get_chain_state())
    }
}

impl Shared {
    /// `chain_state` is that of the stored head.
    fn find_next_set(
        self: &Arc<Self>,
        chain_state: &ChainState,
    ) -> io::Result<Option<Arc<Committee>>> {
        if !chain_state.is_set_retired {
            return Ok(None);
        }
        let reader = LedgerReader(self.clone());
        let head = reader.get_head().expect("a seal has a certificate");
        let position = Position(head.header.entry_count - 1);
        let certificate = reader.read_certificate(position, &head)?;
        let certificate = certificate.expect("a head covers its last entry");
        self.get_committee().apply_change(&certificate).map(Some).map_err(io::Error::other)
    }

    /// If the head is the seal that retires [`Ledger::get_committee`], adds its certificate to the
    /// history file and returns the next set. No block follows before [`Ledger::adopt_committee`].
    pub(super) fn store_set_change(
        self: &Arc<Self>,
        chain_state: &ChainState,
    ) -> io::Result<Option<Arc<Committee>>> {
        let Some(next_set) = self.find_next_set(chain_state)? else { return Ok(None) };
        // A validator that knows the next set no longer replays its vote log, so if all lost the
        // seal in a power loss, none could restore it.
        self.sync_head()?;
        let _guard = self.repair_lock.lock();
        store_committee(&self.options.disk, &self.directory, next_set.clone())?;
        Ok(Some(next_set))
    }
}
