//! `kiravale bench`: runs one workload on a local or a remote cluster and checks the recorded history.

mod directories;
mod evaluation;
mod execution;
mod flag_log;
mod monitor;
mod observations;
mod options;
mod preload;
mod remote;
mod remote_options;
mod run;

use std::path::Path;

use anyhow::Result;

pub use self::{
    execution::PROGRESS_TIMEOUT,
    flag_log::FlagLog,
    monitor::{ClusterView, EpochEntry, Monitor},
};
pub use options::{BenchMode, BenchOptions, DataDirectory, LocalOptions, RunParameters};
pub use remote_options::RemoteStep;

/// Runs a workload, prints its summary and writes its report, or runs one step of a remote run.
/// `executable` is the `kiravale` binary that runs the validators. This blocks and starts its own
/// runtime, so call it outside of one.
///
/// It fails if the run is invalid, a promise is violated or a request is left uncertified.
pub fn run_bench(options: &BenchOptions, executable: &Path) -> Result<()> {
    match (&options.step, &options.workload) {
        (Some(step), _) => remote::run_step(step),
        (None, Some(workload_path)) => run::run_workload(workload_path, &options.local, executable),
        (None, None) => anyhow::bail!("expected a workload file or a step"),
    }
}
