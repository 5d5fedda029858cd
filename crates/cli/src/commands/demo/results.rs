//! The files that the demo leaves.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use kiravale_types::encoding::format_json;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{CommitCertificate, Genesis};

use crate::find_executable;
use crate::output::{OutputFile, print_line, quote_path};

/// Marks a genesis file as one that the next demo may replace.
pub const LEDGER_NAME: &str = "kiravale demo";

pub struct ResultDirectory {
    genesis_path: PathBuf,
    certificate_path: PathBuf,
    genesis_file: OutputFile,
    certificate_file: OutputFile,
}

impl ResultDirectory {
    /// Creates the directory and removes an earlier demo's files. It fails on any other ledger's.
    pub fn prepare(path: &Path) -> Result<Self> {
        fs::create_dir_all(path).with_context(|| format!("cannot create directory {path:?}"))?;
        let (genesis_path, certificate_path) =
            (path.join("genesis.json"), path.join("certificate.json"));
        let old_genesis = parse_text_file(&genesis_path, Genesis::from_json);
        if old_genesis.is_ok_and(|genesis| genesis.name == LEDGER_NAME) {
            for path in [&certificate_path, &genesis_path].into_iter().filter(|path| path.exists())
            {
                fs::remove_file(path).with_context(|| format!("cannot remove {path:?}"))?;
            }
        }
        Ok(Self {
            genesis_file: OutputFile::create(&genesis_path)?,
            certificate_file: OutputFile::create(&certificate_path)?,
            genesis_path,
            certificate_path,
        })
    }

    /// Writes both files and prints the command that verifies them.
    pub fn write_results(self, genesis: &Genesis, certificate: &CommitCertificate) -> Result<()> {
        self.genesis_file.write_content(genesis.to_json())?;
        self.certificate_file.write_content(format_json(certificate))?;
        print_line(format_args!(
            "\nAll validators have stopped. The payment's certificate verifies without them:\n\n  \
             {} verify {} --genesis {}",
            quote_path(&find_executable()?),
            quote_path(&self.certificate_path),
            quote_path(&self.genesis_path),
        ))
    }
}
