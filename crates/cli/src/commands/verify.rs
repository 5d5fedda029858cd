//! `kiravale verify`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use kiravale_client::Consortium;
use kiravale_client::encryption::Disclosure;
use kiravale_types::encoding::{parse_json, parse_strict_json};
use kiravale_types::evidence::{Evidence, EvidenceError};
use kiravale_types::stream::{StreamProof, StreamProofError};
use kiravale_types::text_file::{MAX_TEXT_FILE_BYTES, parse_large_text_file, parse_text_file};
use kiravale_types::{CertificateError, CommitCertificate, Committee, PublicKey};
use serde::de::IgnoredAny;
use serde_json::json;

use super::GenesisArgument;
use super::stream::{MAX_PROOF_BYTES, PROOF_PREFIXES, verify_proof};
use crate::attachment::SaltArgument;
use crate::output::{escape_text, print_json, print_line};
use crate::record::{RecordArguments, require_record};

#[derive(clap::Args)]
pub struct Arguments {
    /// The JSON file of a commit certificate, a disclosure, a stream proof or evidence
    file: PathBuf,
    /// Also verify that this document is the record's attachment
    #[arg(long, value_name = "FILE")]
    attachment: Option<PathBuf>,
    #[command(flatten)]
    salt: SaltArgument,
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
    Disclosure(Disclosure),
    Evidence(Box<Evidence>),
    StreamProof(StreamProof),
}

/// The keys that only evidence, a stream proof and a disclosure have, respectively.
#[derive(serde::Deserialize)]
struct DocumentKeys {
    offense: Option<IgnoredAny>,
    receipts: Option<IgnoredAny>,
    content_key: Option<IgnoredAny>,
}

pub fn verify_file(arguments: &Arguments) -> Result<()> {
    let consortium = arguments.genesis.open_consortium()?;
    let (path, committee) = (&arguments.file, consortium.get_committee());
    match read_document(path)? {
        Document::StreamProof(_) | Document::Evidence(_) if arguments.attachment.is_some() => {
            bail!("--attachment needs a certificate or a disclosure, and {path:?} is neither")
        }
        Document::StreamProof(proof) => {
            ensure!(
                !arguments.record.has_output_file(),
                "{path:?} is a stream proof, which has no single record"
            );
            let result = verify_proof(
                &proof,
                &consortium,
                &arguments.record.encryption.read_keys()?,
                arguments.record.json,
            );
            result.map_err(|error| match error.downcast_ref() {
                Some(StreamProofError::Certificate(CertificateError::ValidatorSet(_))) => {
                    error.context(Undecided)
                }
                _ => error.context(format!("stream proof {path:?} is not valid")),
            })
        }
        Document::Certificate(certificate) => {
            verify_record(arguments, &certificate, None, &consortium)
        }
        Document::Disclosure(disclosure) => {
            verify_record(arguments, &disclosure.certificate, Some(&disclosure), &consortium)
        }
        Document::Evidence(evidence) => {
            verify_evidence(path, &evidence, &committee, &arguments.record)
        }
    }
}

fn verify_record(
    arguments: &Arguments,
    certificate: &CommitCertificate,
    disclosure: Option<&Disclosure>,
    consortium: &Consortium,
) -> Result<()> {
    let (path, ledger_id) = (&arguments.file, consortium.get_ledger_id());
    let result = certificate.verify(&consortium.get_committee());
    let is_undecided = matches!(result, Err(CertificateError::ValidatorSet(_)));
    let result =
        result.with_context(|| format!("certificate {path:?} is not valid for ledger {ledger_id}"));
    if is_undecided {
        result.context(Undecided)?
    } else {
        result?
    }
    let plaintext = match disclosure.map(|it| it.decrypt_payload(consortium)) {
        Some(result) => Ok(result.with_context(|| format!("disclosure {path:?} is not valid"))?),
        None => {
            consortium.decrypt_certificate(certificate, &arguments.record.encryption.read_keys()?)
        }
    };
    // A rejection has no payload.
    let is_record = certificate.entry.request.get_rejection().is_none();
    let attachment = arguments.attachment.as_ref().filter(|_| is_record);
    if let Some(attachment) = attachment {
        arguments.salt.check_payload(attachment, &plaintext.clone()?)?;
    }
    let output = arguments.record.open_plaintext_output(disclosure.is_some())?;
    output.write_decrypted_record(certificate, plaintext, consortium)?;
    if let Some(attachment) = attachment.filter(|_| !arguments.record.json) {
        print_line(format_args!("  (matches {attachment:?})"))?;
    }
    require_record(certificate, consortium)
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

/// Only a stream proof, as `kiravale stream` writes it, may exceed the limit of other files.
fn read_document(path: &Path) -> Result<Document> {
    let mut prefix = [0; PROOF_PREFIXES[0].len()];
    let is_large_proof = path.metadata().is_ok_and(|it| it.len() > MAX_TEXT_FILE_BYTES as u64)
        && File::open(path).and_then(|file| file.read_exact_at(&mut prefix, 0)).is_ok()
        && PROOF_PREFIXES.iter().any(|it| prefix == it.as_bytes());
    Ok(match is_large_proof {
        true => Document::StreamProof(parse_large_text_file(path, MAX_PROOF_BYTES, parse_json)?),
        false => parse_text_file(path, parse_document)?,
    })
}

fn parse_document(text: &str) -> serde_json::Result<Document> {
    match parse_json(text) {
        Ok(DocumentKeys { offense: Some(_), .. }) => {
            parse_strict_json(text).map(Document::Evidence)
        }
        Ok(DocumentKeys { receipts: Some(_), .. }) => {
            parse_strict_json(text).map(Document::StreamProof)
        }
        Ok(DocumentKeys { content_key: Some(_), .. }) => {
            parse_strict_json(text).map(Document::Disclosure)
        }
        _ => parse_strict_json(text).map(Document::Certificate),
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
