//! What clients and auditors observed during a run, the injected faults, and the final ledgers.
//!
//! One process records one [`History`] through a [`Recorder`]. The checker takes the histories of
//! all processes of a run together.

mod base64_bytes;
mod files;
mod json_lines;
mod ledger_log;
mod recorder;
mod records;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use kiravale_ledger::load_committee;
use kiravale_types::{
    CertifiedHead, Committee, Genesis, PublicKey, ValidatorIndex, ValidatorSetHistory,
};
use rayon::prelude::*;

pub use files::read_histories;
pub use json_lines::read_json_lines;
pub use ledger_log::{BlockSource, LedgerLog, LoggedBlock};
pub use recorder::{PendingSubmission, Recorder};
pub use records::{
    AuditorRead, AuditorReceipt, DivergentResponse, FaultClass, FaultInterval, Flag, Inclusion,
    LatestHeadRead, ModeSwitch, Outcome, Purpose, RawCertificate, RawSubmission, RequestSummary,
    Submission, Time, combine_checksums, compute_entry_checksum,
};

/// The observations of one process, all on one clock.
#[derive(Debug, Clone, PartialEq)]
pub struct History {
    /// The ledger's genesis file.
    pub genesis: Genesis,
    /// The validator-set changes in the final ledgers. Ledgers and faults name a validator by its
    /// member id. The check of flags assumes that no index changed.
    pub set_history: ValidatorSetHistory,
    /// Time 0 of the run. Violations state times relative to it.
    pub started_at: Time,
    /// When recording ended.
    pub ended_at: Time,
    /// A bound on this clock's error. It applies only to comparisons between histories.
    pub clock_error: Duration,
    /// The number of entries that were in the ledger before recording began.
    pub preloaded_entry_count: u64,
    /// Every submission, in any order.
    pub submissions: Vec<Submission>,
    /// The certified heads that submissions and reads name.
    pub heads: Vec<Arc<CertifiedHead>>,
    /// What auditors accepted.
    pub reads: Vec<AuditorRead>,
    /// Their linearizable reads.
    pub latest_heads: Vec<LatestHeadRead>,
    /// Their receipts, if raw bytes are kept.
    pub receipts: Vec<AuditorReceipt>,
    /// The injected faults.
    pub faults: Vec<FaultInterval>,
    /// The observed mode switches.
    pub mode_switches: Vec<ModeSwitch>,
    /// The responses that diverged from certified history.
    pub divergent_responses: Vec<DivergentResponse>,
    /// The flags that validators reported.
    pub flags: Vec<Flag>,
    /// The final ledgers that this process can read.
    pub ledgers: Vec<LedgerLog>,
}

impl History {
    /// Returns a history without records.
    pub fn new(genesis: Genesis, started_at: Time) -> Self {
        Self {
            set_history: ValidatorSetHistory::from_committee(&Committee::new(&genesis)),
            genesis,
            started_at,
            ended_at: started_at,
            clock_error: Duration::ZERO,
            preloaded_entry_count: 0,
            submissions: Vec::new(),
            heads: Vec::new(),
            reads: Vec::new(),
            latest_heads: Vec::new(),
            receipts: Vec::new(),
            faults: Vec::new(),
            mode_switches: Vec::new(),
            divergent_responses: Vec::new(),
            flags: Vec::new(),
            ledgers: Vec::new(),
        }
    }

    /// Returns the index of the member of each client key in the genesis file.
    pub fn map_clients_to_members(&self) -> HashMap<PublicKey, ValidatorIndex> {
        let members = (0..).map(ValidatorIndex).zip(&self.genesis.members);
        members.flat_map(|(index, it)| it.clients.iter().map(move |&key| (key, index))).collect()
    }

    /// Reads and verifies the given `ledger/` directories of stopped validators, in parallel. The
    /// directories must stay until the history is checked and written.
    pub fn scan_ledgers(&mut self, directories: &[(ValidatorIndex, PathBuf)]) {
        let first_set = Arc::new(Committee::new(&self.genesis));
        let committee =
            directories.iter().fold(first_set, |known, (_, path)| load_committee(path, known));
        self.set_history = ValidatorSetHistory::from_committee(&committee);
        self.ledgers.par_extend(directories.par_iter().map(|(validator, directory)| {
            let source = BlockSource::LedgerDirectory(directory.clone());
            LedgerLog::scan_source(*validator, source, &committee)
        }));
    }
}
