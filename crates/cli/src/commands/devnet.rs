//! `kiravale devnet`.

use std::convert::Infallible;
use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kiravale_cluster::{ClusterDirectory, ClusterOptions, LocalCluster, ProcessState};

use crate::find_executable;
use crate::output::{print_line, quote_path};
use crate::signals::StopSignals;

const DEFAULT_VALIDATOR_COUNT: usize = 31;
const START_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of validators of a new devnet, 4 to 256 [default: 31]
    #[arg(long, value_name = "N")]
    validators: Option<usize>,
    /// Where the keys, ledgers and logs are kept. A devnet that is already there is restarted
    #[arg(long, value_name = "DIR", default_value = "kiravale-devnet")]
    data_directory: PathBuf,
}

pub async fn run_devnet(arguments: &Arguments) -> Result<()> {
    // Installed first, so that Ctrl-C cannot leave a half-created directory.
    let mut signals = StopSignals::install()?;
    let cluster = LocalCluster::new(open_directory(arguments)?, &find_executable()?)?;
    let result = tokio::select! {
        Err(error) = supervise_cluster(&cluster) => Err(error),
        _ = signals.receive_signal() => Ok(()),
    };
    tokio::select! {
        stop_result = cluster.stop_all() => result.and(stop_result)?,
        // After a second signal, dropping the cluster kills the validators.
        _ = signals.receive_signal() => result?,
    }
    print_line(format_args!(
        "\nStopped. The data stays in {}",
        quote_path(&arguments.data_directory)
    ))
}

fn open_directory(arguments: &Arguments) -> Result<ClusterDirectory> {
    let path = &std::path::absolute(&arguments.data_directory)?;
    if !ClusterDirectory::contains_cluster(path) {
        let options = ClusterOptions::new(arguments.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT));
        return ClusterDirectory::create(path, &options);
    }
    let validator_count = ClusterDirectory::read_validator_count(path)?;
    ensure!(
        arguments.validators.is_none_or(|count| count == validator_count),
        "{path:?} holds a devnet of {validator_count} validators; omit --validators, or pass \
         another --data-directory"
    );
    ClusterDirectory::open(path)
}

/// Writes a random token for the gateway, unless the file has content.
fn create_token_file(path: &Path) -> io::Result<()> {
    let mut file = OpenOptions::new().append(true).create(true).mode(0o600).open(path)?;
    if file.metadata()?.len() == 0 {
        writeln!(file, "{:032x}", rand::random::<u128>())?;
    }
    Ok(())
}

/// Starts the validators and reports those that exit. A user may kill some to watch the others.
async fn supervise_cluster(cluster: &LocalCluster) -> Result<Infallible> {
    let directory = cluster.get_directory();
    print_line(format_args!("Starting {} validators", directory.get_genesis().members.len()))?;
    let token_path = directory.get_genesis_path().with_file_name("gateway-tokens");
    create_token_file(&token_path).with_context(|| format!("cannot create {token_path:?}"))?;
    cluster.start_all()?;
    let status = cluster.wait_for_all_voting(START_TIMEOUT, |_, _| true).await?;
    // The keys of a removed member are revoked.
    let member_index =
        directory.iter_validators().position(|it| cluster.find_current_index(it).is_some());
    let executable = quote_path(&find_executable()?);
    print_line(format_args!(
        "Ready, with {} entries in the ledger. In another terminal:

  export KIRAVALE_GENESIS={}
  export KIRAVALE_KEY={}
  {executable} submit --kind letter_of_credit --trade-id LC-1 --payload issued --certificate-output certificate.json
  {executable} verify certificate.json
  {executable} status

The web console: {executable} console
The JSON gateway: {executable} gateway --token-file {}

Press Ctrl-C to stop.",
        status.entry_count,
        quote_path(&directory.get_genesis_path()),
        quote_path(&directory.get_client_key_path(member_index.unwrap_or_default())),
        quote_path(&token_path),
    ))?;
    loop {
        let exit = cluster.wait_for_unexpected_exit().await;
        cluster.acknowledge_exit(&exit);
        let running_count = cluster.iter_validators_in(ProcessState::Running).count();
        if running_count == 0 {
            return Err(exit.into());
        }
        print_line(format_args!(
            "Validator {} exited ({}); see {}. {running_count} still run. Restart it with:\n  \
             {executable} run --data-directory {}",
            exit.validator,
            exit.exit_status,
            quote_path(&exit.log_path),
            quote_path(&directory.get_data_directory(exit.validator)),
        ))?;
    }
}
