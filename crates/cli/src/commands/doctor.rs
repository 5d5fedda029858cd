//! `kiravale doctor`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use kiravale_node::{Finding, Severity, diagnose_validator};

use crate::output::{escape_text, print_json, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's data directory. Run the command as the validator's user
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
}

pub async fn print_findings(arguments: &Arguments) -> Result<()> {
    let findings = diagnose_validator(&arguments.data_directory).await;
    if arguments.json {
        print_json(&findings)?;
    } else {
        for Finding { check, severity, message } in &findings {
            let severity = format!("{severity:?}").to_lowercase();
            print_line(format_args!("{severity:8} {check:19} {}", escape_text(message)))?;
        }
    }
    let error_count = findings.iter().filter(|it| it.severity == Severity::Error).count();
    ensure!(error_count == 0, "{error_count} of {} checks failed", findings.len());
    Ok(())
}
