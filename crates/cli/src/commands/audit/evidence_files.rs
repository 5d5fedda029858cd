//! Saves the evidence that the SDK finds.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use kiravale_client::{Client, ClientConfig, ReadObserver};
use kiravale_types::encoding::{encode, format_json};
use kiravale_types::evidence::Evidence;
use kiravale_types::{Digest, ValidatorIndex};

use crate::commands::connection::Connection;
use crate::output::{OutputFile, print_error, print_line, quote_path};

/// One file convicts. A few more show the extent, and a faulty validator must not fill the disk.
const MAX_FILE_COUNT_PER_VALIDATOR: usize = 8;

#[derive(clap::Args)]
pub struct EvidenceArguments {
    /// Where to save the evidence of false responses. It is created when needed
    #[arg(long, value_name = "DIRECTORY", default_value = "evidence")]
    evidence_directory: PathBuf,
    /// Only save evidence, and do not submit it to the validators
    #[arg(long)]
    no_submit: bool,
}

pub struct EvidenceFiles {
    directory: PathBuf,
    /// The number of false responses of each validator.
    response_counts: Mutex<BTreeMap<ValidatorIndex, usize>>,
}

impl EvidenceArguments {
    /// Returns a client whose evidence is saved.
    pub fn create_client(&self, connection: &Connection) -> Result<(Client, Arc<EvidenceFiles>)> {
        let directory = self.evidence_directory.clone();
        let files = Arc::new(EvidenceFiles { directory, response_counts: Mutex::default() });
        let client = connection.create_client(ClientConfig {
            submits_evidence: !self.no_submit,
            read_observer: Some(files.clone()),
            ..connection.config.clone()
        })?;
        Ok((client, files))
    }
}

impl EvidenceFiles {
    /// Returns the validators that served a false response.
    pub fn list_accused(&self) -> Vec<u16> {
        let counts = self.response_counts.lock().expect("no holder panics");
        counts.keys().map(|validator| validator.0).collect()
    }

    fn save_evidence(&self, validator: ValidatorIndex, evidence: &Evidence) -> Result<()> {
        let digest = Digest::hash_bytes(&encode(evidence)).to_string();
        let path = self.directory.join(format!("validator-{validator}-{}.json", &digest[..16]));
        if !path.exists() {
            std::fs::create_dir_all(&self.directory)
                .with_context(|| format!("cannot create {:?}", self.directory))?;
            OutputFile::create(&path)?.write_content(format_json(evidence))?;
        }
        let path = quote_path(&path);
        print_line(format_args!("validator {validator} signed a false response; evidence: {path}"))
    }
}

impl ReadObserver for EvidenceFiles {
    fn observe_evidence(&self, validator: ValidatorIndex, evidence: &Evidence, is_proven: bool) {
        if !is_proven {
            return;
        }
        let mut counts = self.response_counts.lock().expect("no holder panics");
        let count = counts.entry(validator).or_default();
        *count += 1;
        if *count <= MAX_FILE_COUNT_PER_VALIDATOR
            && let Err(error) = self.save_evidence(validator, evidence)
        {
            print_error(&error);
        }
    }
}
