//! `kiravale verify`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use kiravale_types::CommitCertificate;
use kiravale_types::encoding::parse_json;
use kiravale_types::text_file::parse_text_file;

use super::GenesisArgument;
use crate::record::RecordArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The commit certificate's JSON file
    certificate: PathBuf,
    #[command(flatten)]
    genesis: GenesisArgument,
    #[command(flatten)]
    record: RecordArguments,
}

pub fn verify_certificate(arguments: &Arguments) -> Result<()> {
    let consortium = arguments.genesis.open_consortium()?;
    let path = &arguments.certificate;
    let certificate: CommitCertificate = parse_text_file(path, parse_json)?;
    certificate.verify(&consortium.get_committee()).with_context(|| {
        format!("certificate {path:?} is not valid for ledger {}", consortium.get_ledger_id())
    })?;
    arguments.record.open_output()?.write_record(&certificate, &consortium)
}
