//! `kiravale disclose`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use kiravale_client::encryption::Disclosure;
use kiravale_types::encoding::format_json;

use super::get::EntryArguments;
use crate::encryption::EncryptionArguments;
use crate::output::{OutputFile, print_json};
use crate::record::require_record;

#[derive(clap::Args)]
#[command(mut_arg("encryption_key", |argument| argument.required(true)))]
pub struct Arguments {
    #[command(flatten)]
    entry: EntryArguments,
    #[command(flatten)]
    encryption: EncryptionArguments,
    /// The new file to write [default: standard output]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub async fn write_disclosure(arguments: &Arguments) -> Result<()> {
    let keys = arguments.encryption.read_keys()?;
    let file = arguments.output.as_deref().map(OutputFile::create_private).transpose()?;
    let (certificate, consortium) = arguments.entry.find_certificate().await?;
    require_record(&certificate, &consortium)?;
    let position = certificate.entry.position;
    let disclosure = Disclosure::new(certificate, &consortium, &keys)
        .with_context(|| format!("cannot disclose the record at position {position}"))?;
    match file {
        Some(file) => file.write_content(format_json(&disclosure)),
        None => print_json(&disclosure),
    }
}
