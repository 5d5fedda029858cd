//! The arguments of the steps of a run on many machines (`docs/remote-benchmarks.md`).

use std::num::NonZeroUsize;
use std::path::PathBuf;

use super::{BenchMode, RunParameters};
use crate::workload::HistoryEdit;

/// One step of a run on many machines.
#[derive(Debug, Clone, clap::Subcommand)]
pub enum RemoteStep {
    /// Create the keys and data directories of a cluster on many machines
    Prepare(PrepareOptions),
    /// Run a share of the clients and auditors against a cluster that is up
    Drive(DriveOptions),
    /// Record the CPU time and memory of a validator's process
    Sample(SampleOptions),
    /// Corrupt a test validator's stored ledger, as the `edit_history` fault does
    Edit(EditOptions),
    /// Verify a stopped validator's ledger and record its hashes
    Scan(ScanOptions),
    /// Check the collected results and write the report
    Check(CheckOptions),
}

#[derive(Debug, Clone, clap::Args)]
pub struct PrepareOptions {
    /// The workload file
    pub workload: PathBuf,
    /// The directory to create
    #[arg(long, value_name = "DIR")]
    pub cluster_directory: PathBuf,
    /// Each validator's HOST:PORT for peers, in order and separated by commas
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',', required = true)]
    pub peer_addresses: Vec<String>,
    /// Each validator's HOST:PORT for clients
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',', required = true)]
    pub api_addresses: Vec<String>,
    /// `bft` pins BFT mode
    #[arg(long, value_enum, default_value_t)]
    pub mode: BenchMode,
}

#[derive(Debug, Clone, clap::Args)]
pub struct DriveOptions {
    /// The workload file
    pub workload: PathBuf,
    /// A copy of `genesis.json` and `keys/` from the `prepare` step
    #[arg(long, value_name = "DIR")]
    pub cluster_directory: PathBuf,
    /// Run the clients and auditors of these members, separated by commas [default: all]
    #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
    pub members: Vec<u16>,
    /// The number of machines that share those members
    #[arg(long, value_name = "COUNT", default_value = "1")]
    pub share_count: NonZeroUsize,
    /// This machine's index among them
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    pub share_index: usize,
    /// A bound on the error of this machine's clock
    #[arg(long, value_name = "MS", default_value_t = 100)]
    pub clock_error_ms: u32,
    /// Also record the signatures, proofs and receipts that an outside checker needs
    #[arg(long)]
    pub keep_raw_bytes: bool,
    #[command(flatten)]
    pub recording: RecordingOptions,
    #[command(flatten)]
    pub parameters: RunParameters,
}

#[derive(Debug, Clone, clap::Args)]
pub struct SampleOptions {
    /// The validator's process. Sampling ends with it
    pub process_id: u32,
    #[command(flatten)]
    pub recording: RecordingOptions,
}

#[derive(Debug, Clone, clap::Args)]
pub struct RecordingOptions {
    /// Time 0 of the run on every machine, in seconds since the Unix epoch
    #[arg(long, value_name = "SECONDS")]
    pub start_time: u32,
    /// The directory for this machine's results
    #[arg(long, value_name = "DIR")]
    pub results_directory: PathBuf,
}

#[derive(Debug, Clone, clap::Args)]
pub struct EditOptions {
    /// What happens to the records
    #[arg(value_enum)]
    pub kind: HistoryEdit,
    /// The validator's data directory. The validator may run
    #[arg(long, value_name = "DIR")]
    pub data_directory: PathBuf,
    /// The number of consecutive records
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub record_count: u64,
    /// The position of the first record, as a fraction of the entry count
    #[arg(long, value_name = "FRACTION", default_value_t = 0.5)]
    pub index_fraction: f64,
    /// Rewrite the hashes, indexes and stored certificates to match
    #[arg(long)]
    pub recompute_hashes: bool,
}

#[derive(Debug, Clone, clap::Args)]
pub struct ScanOptions {
    /// The index of the validator
    #[arg(long, value_name = "INDEX")]
    pub validator: u16,
    /// Its data directory
    #[arg(long, value_name = "DIR")]
    pub data_directory: PathBuf,
    /// The directory for this machine's results or, for `check`, the union of all
    #[arg(long, value_name = "DIR")]
    pub results_directory: PathBuf,
}

#[derive(Debug, Clone, clap::Args)]
pub struct CheckOptions {
    /// The workload file
    pub workload: PathBuf,
    /// The stopped honest validator on this machine, whose entries are checked.
    #[command(flatten)]
    pub reference: ScanOptions,
    /// A TOML file that lists the faults that were injected
    #[arg(long, value_name = "FILE")]
    pub faults: Option<PathBuf>,
    /// Write the JSON report to this file
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Write the merged history, with the faults and the ledger, to this directory
    #[arg(long, value_name = "DIR")]
    pub history: Option<PathBuf>,
}
