//! `kiravale run`.

use std::path::PathBuf;

use anyhow::Result;
use kiravale_node::{RunOptions, run_node};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `kiravale init` created
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// Stop when standard input closes, so that the validator ends with its parent process
    #[arg(long)]
    exit_on_stdin_close: bool,
    /// The format of the log on standard error
    #[arg(long, value_enum, env = "KIRAVALE_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

pub fn run_validator(arguments: &Arguments) -> Result<()> {
    let options = RunOptions {
        exit_on_stdin_close: arguments.exit_on_stdin_close,
        logs_json: arguments.log_format == LogFormat::Json,
    };
    run_node(&arguments.data_directory, options)
}
