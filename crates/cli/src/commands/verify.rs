//! `kiravale verify`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kiravale_types::encoding::{parse_json, parse_strict_json};
use kiravale_types::evidence::{Evidence, EvidenceError};
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{CertificateError, CommitCertificate, Committee, PublicKey};
use serde::de::IgnoredAny;
use serde_json::json;

use super::GenesisArgument;
use crate::output::{escape_text, print_json, print_line};
use crate::record::RecordArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The JSON file of a commit certificate or of evidence
    file: PathBuf,
    #[command(flatten)]
    genesis: GenesisArgument,
    #[command(flatten)]
    record: RecordArguments,
}

/// The context of an error that later validator sets could remove.
#[derive(Debug)]
pub struct Undecided;

enum Document {
    Certificate(CommitCertificate),
    Evidence(Box<Evidence>),
}

/// The key that only an evidence file has.
#[derive(serde::Deserialize)]
struct DocumentKeys {
    offense: Option<IgnoredAny>,
}

pub fn verify_file(arguments: &Arguments) -> Result<()> {
    let consortium = arguments.genesis.open_consortium()?;
    let (path, committee) = (&arguments.file, consortium.get_committee());
    match parse_text_file(path, parse_document)? {
        Document::Certificate(certificate) => {
            let ledger_id = committee.get_ledger_id();
            let result = certificate.verify(&committee);
            let is_undecided = matches!(result, Err(CertificateError::ValidatorSet(_)));
            let result = result.with_context(|| {
                format!("certificate {path:?} is not valid for ledger {ledger_id}")
            });
            if is_undecided {
                result.context(Undecided)?
            } else {
                result?
            }
            arguments.record.open_output()?.write_record(&certificate, &consortium)
        }
        Document::Evidence(evidence) => {
            verify_evidence(path, &evidence, &committee, &arguments.record)
        }
    }
}

/// Names the offender and the offense of evidence that the caller has verified.
pub(super) fn describe_evidence(evidence: &Evidence, committee: &Committee) -> String {
    let (key, offense) = (evidence.accused, evidence.get_kind());
    let description = format!("{}, with key {key}, {offense}", describe_server(&key, committee));
    match evidence.get_disputed_range() {
        range if range.is_empty() => description,
        range => format!("{description} at positions {} to {}", range.start, range.end - 1),
    }
}

/// Names the validator or replica with `key`. Only the auditors of the genesis file have a known name.
pub(super) fn describe_server(key: &PublicKey, committee: &Committee) -> String {
    match (committee.find_member(key), committee.get_genesis_registry().find_auditor_name(key)) {
        (Some(member), _) => format!("the validator of {}", escape_text(&member.name)),
        (None, Some(auditor)) => format!("the replica of {}", escape_text(auditor)),
        (None, None) => "a replica".to_owned(),
    }
}

fn parse_document(text: &str) -> serde_json::Result<Document> {
    if parse_json(text).is_ok_and(|keys: DocumentKeys| keys.offense.is_some()) {
        parse_strict_json(text).map(Document::Evidence)
    } else {
        parse_strict_json(text).map(Document::Certificate)
    }
}

fn verify_evidence(
    path: &Path,
    evidence: &Evidence,
    committee: &Committee,
    record: &RecordArguments,
) -> Result<()> {
    ensure!(!record.has_output_file(), "{path:?} is evidence, which has no certificate or payload");
    let auditor = committee.get_genesis_registry().find_auditor_name(&evidence.accused);
    let (role, name) = match evidence.verify(committee) {
        Err(EvidenceError::UnknownKey(_)) if let Some(name) = auditor => ("auditor", name),
        Err(error) if error.is_undecided() => return Err(error).context(Undecided),
        result => {
            ("member", &*result.with_context(|| format!("evidence {path:?} is not valid"))?.name)
        }
    };
    if record.json {
        let (accused, offense) = (evidence.accused, evidence.get_kind());
        print_json(&json!({ role: name, "accused": accused, "offense": offense }))
    } else {
        print_line(format!("valid evidence: {}", describe_evidence(evidence, committee)))
    }
}

impl Undecided {
    pub const EXIT_CODE: u8 = 3;
}

impl std::fmt::Display for Undecided {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("undecided; --validator-sets may lack a later validator set")
    }
}
