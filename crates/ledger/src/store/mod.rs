//! The ledger on disk (D2).
//!
//! A commit appends its blocks to the segments, overwrites a head slot of the manifest and extends the
//! in-memory part of the indexes. Every `checkpoint_interval_bytes` a background thread syncs the
//! segments and moves that part to the derived files. Opening replays the blocks since then.

mod appender;
mod block_codec;
mod bulk_reader;
mod cache;
mod catch_up;
mod certificate_edits;
mod certificate_file;
mod certificate_gaps;
mod certificates;
mod check;
mod checkpoint;
mod copy;
mod derived_state;
mod discarded;
#[cfg(feature = "fault-injection")]
mod editor;
mod failure;
mod fingerprints;
mod format_file;
mod growth;
mod index;
mod integrity;
mod key_replacement;
mod layout;
mod ledger;
mod long_commit;
mod lookups;
mod manifest;
mod opening_gate;
mod pack;
mod reader;
mod record_file;
mod recovery;
mod repair;
mod retained;
mod scan;
mod scanner;
mod segment_writer;
mod segments;
mod set_history;
mod shared;
mod source;
mod unit;
mod verification;
mod workers;

pub use appender::{AppendedCommit, PendingCommit};
pub use block_codec::Corruption;
pub use catch_up::{ImportError, RangeHeader, VerifiedHeader, VerifiedRange};
pub use certificate_gaps::CertificateGap;
pub use certificates::replace_erasure_key;
pub use check::{CheckHandler, CheckReport, Damage, LedgerChecker};
#[cfg(feature = "fault-injection")]
pub use editor::{EditKind, HistoryEdit, edit_history};
pub use failure::PlannedReopening;
pub use growth::DailyGrowth;
pub use layout::{
    DISCARDED_DIRECTORY, INDEX_DIRECTORY, SEGMENT_DIRECTORY, check_ledger_id, has_first_format,
    is_ledger_of_key, is_ledger_of_other_key, read_ledger_id, read_protocol,
};
pub(crate) use layout::{INDEX_FILES, ROOT_FILES, ignore_damage, is_damage};
pub use ledger::{Ledger, LedgerSyncer};
pub use lookups::{PendingLookups, RequestLookup};
pub use manifest::replace_manifest_key;
pub use opening_gate::OpeningGate;
pub use pack::{BlockBoundary, Pack, PackScanner};
pub use reader::{EntryRange, LedgerReader};
pub use scan::ScanError;
pub use scanner::{LedgerScanner, TornWrites};
pub use set_history::{MissingSetChange, load_committee, store_committee, try_load_committee};
pub use source::{LedgerEnd, LedgerSource};
pub(crate) use verification::IndexRun;

use crate::{DamageLog, Disk, StorageKey};

/// The key, the disk and the sizes of a [`Ledger`]. Only tests need other sizes than the defaults.
#[derive(Debug, Clone)]
pub struct LedgerOptions {
    /// Authenticates the checkpoint and the request index. Those of another key are rebuilt. A
    /// validator or replica must replace the default, [`StorageKey::PUBLIC`].
    pub key: StorageKey,
    /// The disk, through which faults are injected.
    pub disk: Disk,
    /// Receives what recovery and the checks find.
    pub damage_log: DamageLog,
    /// Whether only [`Ledger::copy_blocks`] extends the ledger, as in a backup. Nobody relies on its
    /// unsynced bytes, so an interruption loses nothing and `discarded/` does not keep them. It has no
    /// catch-up, so missing synced bytes fail every scan until they are copied again.
    pub is_copy: bool,
    /// Whether that copy holds all that its last complete run has copied. An earlier format does not state
    /// that, so its conversion does.
    pub is_complete_copy: bool,
    /// Whether a later writer has used another directory, so that even a closed ledger may lack its commits.
    pub is_superseded: bool,
    /// Whether no reboot has followed the last opening, so that no power loss explains a torn record.
    pub is_same_boot: bool,
    /// Lets another thread cancel the opening.
    pub opening_gate: OpeningGate,
    /// The length of a full segment file. It must not change for an existing ledger.
    pub segment_bytes: u64,
    /// The block bytes between two stored certificates.
    pub certificate_interval_bytes: u64,
    /// The block bytes between two checkpoints. It bounds start-up time and index memory.
    pub checkpoint_interval_bytes: u64,
    /// A commit is served from memory until this many bytes follow it, whatever its own size.
    pub cache_bytes: u64,
    /// The memory for Bloom filters of the request index. Larger filters are read from disk.
    pub filter_cache_bytes: u64,
}

impl LedgerOptions {
    const SEGMENT_BYTES: u64 = 64 << 20;
    const CERTIFICATE_INTERVAL_BYTES: u64 = 1 << 20;
}

impl Default for LedgerOptions {
    fn default() -> Self {
        Self {
            key: StorageKey::PUBLIC,
            disk: Disk::default(),
            damage_log: DamageLog::default(),
            is_copy: false,
            is_complete_copy: false,
            is_superseded: false,
            is_same_boot: false,
            opening_gate: OpeningGate::default(),
            segment_bytes: Self::SEGMENT_BYTES,
            certificate_interval_bytes: Self::CERTIFICATE_INTERVAL_BYTES,
            checkpoint_interval_bytes: 64 << 20,
            cache_bytes: 16 << 20,
            filter_cache_bytes: 128 << 20,
        }
    }
}
