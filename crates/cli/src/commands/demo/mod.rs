//! `kiravale demo`.

mod results;
mod scenario;

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use kiravale_cluster::{ClusterDirectory, ClusterOptions, LocalCluster};

use crate::find_executable;
use crate::signals::StopSignals;
use results::{LEDGER_NAME, ResultDirectory};

const VALIDATOR_COUNT: usize = 31;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to leave genesis.json and certificate.json. Those of an earlier demo are replaced
    #[arg(long, value_name = "DIR", default_value = "kiravale-demo")]
    output_directory: PathBuf,
}

pub async fn run_demo(arguments: &Arguments) -> Result<()> {
    let mut signals = StopSignals::install()?;
    let results = ResultDirectory::prepare(&arguments.output_directory)?;
    let cluster_path =
        tempfile::TempDir::with_prefix("kiravale-demo-").context("cannot create a directory")?;
    let options = ClusterOptions {
        ledger_name: LEDGER_NAME.to_owned(),
        ..ClusterOptions::new(VALIDATOR_COUNT)
    };
    let directory = ClusterDirectory::create(cluster_path.path(), &options)?;
    let cluster = LocalCluster::new(directory, &find_executable()?)?;
    let result = tokio::select! {
        result = scenario::run_scenario(&cluster) => result,
        exit = cluster.wait_for_unexpected_exit() => Err(exit.into()),
        name = signals.receive_signal() => bail!("interrupted by {name}"),
    };
    let certificate = result.with_context(|| {
        format!("the demo failed; its ledgers and logs stay in {:?}", cluster_path.keep())
    })?;
    results.write_results(cluster.get_directory().get_genesis(), &certificate)
}
