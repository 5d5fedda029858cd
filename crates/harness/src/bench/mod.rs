//! `kiravale bench`: runs one workload on a local cluster and checks the recorded history.

mod options;

use std::path::Path;

pub use options::{BenchMode, BenchOptions, DataDirectory};

/// Runs a workload, prints its summary and writes its report. `executable` is the `kiravale` binary
/// that runs the validators. This blocks and starts its own runtime, so call it outside of one.
///
/// It fails if the run is invalid, a promise is violated or a request is left uncertified.
pub fn run_bench(options: &BenchOptions, executable: &Path) -> anyhow::Result<()> {
    anyhow::bail!("cannot run {:?} with {executable:?}: no load generator", options.workload)
}
