//! Saves the evidence that the SDK finds.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kiravale_client::{Client, ClientConfig, ReadObserver};
use kiravale_types::encoding::{encode, format_json};
use kiravale_types::evidence::{Evidence, EvidenceError};
use kiravale_types::{Digest, ValidatorIndex};
use tokio::time::timeout;

use crate::commands::connection::Connection;
use crate::output::{OutputFile, print_error, print_line, quote_path};

/// One file convicts. A few more show the extent, and a faulty validator must not fill the disk.
const MAX_FILE_COUNT_PER_VALIDATOR: usize = 8;
const LATEST_HEAD_TIMEOUT: Duration = Duration::from_secs(10);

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
    /// The evidence whose head names a validator set that the client did not know.
    undecided: Mutex<Vec<(ValidatorIndex, Evidence)>>,
}

impl EvidenceArguments {
    /// Returns a client whose evidence is saved.
    pub fn create_client(&self, connection: &Connection) -> Result<(Client, Arc<EvidenceFiles>)> {
        let directory = self.evidence_directory.clone();
        let files = Arc::new(EvidenceFiles {
            directory,
            response_counts: Mutex::default(),
            undecided: Mutex::default(),
        });
        let client = connection.create_client(ClientConfig {
            // An audit compares what each validator has, and sets its end by a linearizable read.
            allow_stale: true,
            submits_evidence: !self.no_submit,
            read_observer: Some(files.clone()),
            ..connection.config.clone()
        })?;
        Ok((client, files))
    }
}

impl EvidenceFiles {
    /// Fails if a validator has signed a false response, or one that cannot be judged.
    pub async fn check_responses(&self, client: &Client) -> Result<()> {
        let mut suspects = BTreeSet::new();
        for (validator, evidence) in self.judge_undecided(client).await {
            self.save_evidence(validator, &evidence, "a head of an unknown validator set")?;
            suspects.insert(validator.0);
        }
        let counts = self.response_counts.lock().expect("no holder panics");
        let accused: Vec<_> = counts.keys().map(|validator| validator.0).collect();
        ensure!(accused.is_empty(), "validators {accused:?} signed false responses");
        ensure!(
            suspects.is_empty(),
            "validators {:?} signed heads of an unknown validator set, and no quorum answered",
            Vec::from_iter(suspects)
        );
        Ok(())
    }

    /// Judges the undecided evidence by a linearizable read, which reveals every validator set that
    /// an earlier true head can name (T5). It returns that evidence if the read fails.
    pub async fn judge_undecided(&self, client: &Client) -> Vec<(ValidatorIndex, Evidence)> {
        let undecided = self.undecided.lock().expect("no holder panics").clone();
        if undecided.is_empty()
            || !matches!(timeout(LATEST_HEAD_TIMEOUT, client.get_latest_head()).await, Ok(Ok(_)))
        {
            return undecided;
        }
        self.undecided.lock().expect("no holder panics").retain(|it| !undecided.contains(it));
        let committee = client.get_consortium().get_committee();
        for (validator, evidence) in undecided {
            // `UnknownKey` means that the signer has left the set since.
            if let Ok(_) | Err(EvidenceError::UnknownKey(_)) = evidence.verify_in_ledger(&committee)
            {
                self.observe_evidence(validator, &evidence, true);
            }
        }
        Vec::new()
    }

    fn save_evidence(
        &self,
        validator: ValidatorIndex,
        evidence: &Evidence,
        description: &str,
    ) -> Result<()> {
        let digest = Digest::hash_bytes(&encode(evidence)).to_string();
        let path = self.directory.join(format!("validator-{validator}-{}.json", &digest[..16]));
        if !path.exists() {
            std::fs::create_dir_all(&self.directory)
                .with_context(|| format!("cannot create {:?}", self.directory))?;
            OutputFile::create(&path)?.write_content(format_json(evidence))?;
        }
        let path = quote_path(&path);
        print_line(format_args!("validator {validator} signed {description}; evidence: {path}"))
    }
}

impl ReadObserver for EvidenceFiles {
    fn observe_evidence(&self, validator: ValidatorIndex, evidence: &Evidence, is_proven: bool) {
        if !is_proven {
            let mut undecided = self.undecided.lock().expect("no holder panics");
            let count = undecided.iter().filter(|(signer, _)| *signer == validator).count();
            if count < MAX_FILE_COUNT_PER_VALIDATOR {
                undecided.push((validator, evidence.clone()));
            }
            return;
        }
        let mut counts = self.response_counts.lock().expect("no holder panics");
        let count = counts.entry(validator).or_default();
        *count += 1;
        if *count <= MAX_FILE_COUNT_PER_VALIDATOR
            && let Err(error) = self.save_evidence(validator, evidence, "a false response")
        {
            print_error(&error);
        }
    }
}
