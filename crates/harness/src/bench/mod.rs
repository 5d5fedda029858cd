//! `kiravale bench`: runs one workload on a local cluster and checks the recorded history.

#[cfg(feature = "fault-injection")]
mod directories;
#[cfg(feature = "fault-injection")]
mod evaluation;
#[cfg(feature = "fault-injection")]
mod execution;
#[cfg(feature = "fault-injection")]
mod flag_log;
#[cfg(feature = "fault-injection")]
mod monitor;
mod options;
#[cfg(feature = "fault-injection")]
mod preload;
mod run;

use std::path::Path;

use anyhow::Result;

#[cfg(feature = "fault-injection")]
pub use self::{
    execution::PROGRESS_TIMEOUT,
    flag_log::FlagLog,
    monitor::{ClusterView, EpochEntry, Monitor},
};
pub use options::{BenchMode, BenchOptions, DataDirectory};

use crate::workload::Workload;

/// Runs a workload, prints its summary and writes its report. `executable` is the `kiravale` binary
/// that runs the validators. This blocks and starts its own runtime, so call it outside of one.
///
/// It fails if the run is invalid, a promise is violated or a request is left uncertified.
pub fn run_bench(options: &BenchOptions, executable: &Path) -> Result<()> {
    let mut workload = Workload::read_file(&options.workload)?;
    workload.scale_load(options.load_scale)?;
    workload.seed = options.seed.unwrap_or(workload.seed);
    run::run_workload(&workload, options, executable)
}

#[cfg(not(feature = "fault-injection"))]
mod run {
    use super::{BenchOptions, Path, Result, Workload};

    pub(super) fn run_workload(_: &Workload, _: &BenchOptions, _: &Path) -> Result<()> {
        anyhow::bail!(
            "this binary has no link emulation or fault injection; build one with \
             `cargo build --release -p kiravale --features fault-injection`"
        )
    }
}
