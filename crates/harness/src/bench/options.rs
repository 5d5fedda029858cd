//! The arguments of `kiravale bench`.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use kiravale_cluster::ModeKind;
use kiravale_types::ValidatorIndex;
use kiravale_types::local_path::parse_local_path;
use serde::{Deserialize, Serialize};

use super::RemoteStep;
use crate::workload::Workload;

/// A run on this machine, or one step of a run on many.
#[derive(Debug, Clone, clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct BenchOptions {
    /// The workload file (docs/benchmarks.md)
    #[arg(required = true)]
    pub workload: Option<PathBuf>,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub local: LocalOptions,
    #[command(subcommand)]
    #[allow(missing_docs)]
    pub step: Option<RemoteStep>,
}

/// The arguments of a run on this machine.
#[derive(Debug, Clone, clap::Args)]
pub struct LocalOptions {
    /// Where the validators store their data during the run [default: the system's temporary
    /// directory]. N=DIR, given in addition, applies to validator N
    #[arg(long = "data-directory", value_name = "[N=]DIR")]
    pub data_directories: Vec<DataDirectory>,
    /// Keep that data after the run. `kiravale devnet` starts the cluster again
    #[arg(long)]
    pub keep_data: bool,
    /// Write the JSON report to this file
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Keep the client, auditor and ledger logs in this directory (docs/history-format.md)
    #[arg(long, value_name = "DIR")]
    pub history: Option<PathBuf>,
    /// Keep the validators' logs in this directory [default: only after a failure, in a temporary
    /// directory]
    #[arg(long, value_name = "DIR")]
    pub log_directory: Option<PathBuf>,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub parameters: RunParameters,
}

/// What varies between runs of one workload.
#[derive(Debug, Clone, Copy, PartialEq, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RunParameters {
    /// `bft` pins BFT mode, as the plain-BFT baseline
    #[arg(long, value_enum, default_value_t)]
    pub mode: BenchMode,
    /// Multiply the rate of every load phase by this factor
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    pub load_scale: f64,
    /// Override the workload's seed
    #[arg(long)]
    pub seed: Option<u64>,
    /// Use random UUIDs as request ids, instead of UUIDv7 ids that increase per client. Each one
    /// costs the validators an index look-up
    #[arg(long)]
    pub random_request_ids: bool,
}

/// The protocols that the cluster may use.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BenchMode {
    /// Switch between optimistic mode and BFT mode
    #[default]
    Adaptive,
    /// Stay in BFT mode
    Bft,
}

/// One `--data-directory` argument.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DataDirectory {
    /// The validator that it applies to, or `None` for all others.
    pub validator: Option<ValidatorIndex>,
    /// The directory in which the run creates, and finally deletes, a subdirectory.
    pub path: PathBuf,
}

impl From<BenchMode> for ModeKind {
    fn from(mode: BenchMode) -> Self {
        match mode {
            BenchMode::Adaptive => Self::Optimistic,
            BenchMode::Bft => Self::Bft,
        }
    }
}

impl RunParameters {
    /// Reads the workload file at `path`, and applies the scale and the seed.
    pub fn read_workload(&self, path: &Path) -> anyhow::Result<Workload> {
        let mut workload = Workload::read_file(path)?;
        workload.scale_load(self.load_scale)?;
        workload.apply_seed(self.seed.unwrap_or(workload.seed))?;
        Ok(workload)
    }
}

impl FromStr for DataDirectory {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let indexed =
            text.split_once('=').and_then(|(index, path)| Some((index.parse().ok()?, path)));
        let (validator, path) = match indexed {
            Some((index, path)) => (Some(ValidatorIndex(index)), path),
            None => (None, text),
        };
        if path.is_empty() {
            return Err("the path is empty, expected DIR or N=DIR".to_owned());
        }
        Ok(Self { validator, path: parse_local_path(path).map_err(|error| error.to_string())? })
    }
}
