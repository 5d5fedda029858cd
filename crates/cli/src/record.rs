//! The presentation of a verified commit certificate.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use kiravale_client::encryption::{DecryptionError, EncryptedPayload};
use kiravale_client::{Consortium, EncryptionKey, attachment};
use kiravale_types::encoding::format_json;
use kiravale_types::{CommitCertificate, Committee, EntryKind, Timestamp};

use crate::commands::stream::StreamRejected;
use crate::encryption::{DecryptedCertificate, EncryptionArguments};
use crate::output::{OutputFile, escape_text, print_json, print_line};
use crate::stream_text::{describe_rejection, describe_streams};

/// The text form shows this much of a payload.
pub const MAX_PAYLOAD_PREVIEW_BYTES: usize = 2_048;
/// Stands for the member of a key that is not in the genesis file and has no proof.
pub const UNPROVEN_MEMBER: &str = "(not proven)";

/// The arguments that select where a record goes.
#[derive(clap::Args)]
pub struct RecordArguments {
    /// Write the commit certificate to this new file
    #[arg(long, value_name = "FILE")]
    certificate_output: Option<PathBuf>,
    /// Omit the changes of the validator set from that file. Its verifier then needs validator-sets.json
    #[arg(long, requires = "certificate_output")]
    compact: bool,
    /// Write the payload's bytes, or with --encryption-key its plaintext, to this new file
    #[arg(long, value_name = "FILE")]
    payload_output: Option<PathBuf>,
    /// Print the commit certificate as JSON instead of the record as text
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub encryption: EncryptionArguments,
}

/// The open destinations of a record.
pub struct RecordOutput {
    certificate_file: Option<OutputFile>,
    payload_file: Option<OutputFile>,
    is_json: bool,
    is_compact: bool,
    keys: Vec<EncryptionKey>,
    /// Whether JSON has the plaintext beside the fields of the certificate.
    pub has_json_plaintext: bool,
}

struct RecordText<'a> {
    certificate: &'a CommitCertificate,
    committee: &'a Committee,
    plaintext: Result<Bytes, DecryptionError>,
}

impl RecordArguments {
    /// Returns whether an argument names a file to write.
    pub fn has_output_file(&self) -> bool {
        self.certificate_output.is_some() || self.payload_output.is_some()
    }

    /// Fails if an output file cannot be created.
    pub fn open_output(&self) -> Result<RecordOutput> {
        self.open_plaintext_output(false)
    }

    /// Like [`Self::open_output`]. With `is_disclosure`, there is a plaintext even without a key.
    pub fn open_plaintext_output(&self, is_disclosure: bool) -> Result<RecordOutput> {
        let keys = self.encryption.read_keys()?;
        let has_plaintext = is_disclosure || !keys.is_empty();
        let create_payload_file =
            if has_plaintext { OutputFile::create_private } else { OutputFile::create };
        Ok(RecordOutput {
            certificate_file: self
                .certificate_output
                .as_deref()
                .map(OutputFile::create)
                .transpose()?,
            payload_file: self.payload_output.as_deref().map(create_payload_file).transpose()?,
            is_json: self.json,
            is_compact: self.compact,
            has_json_plaintext: has_plaintext,
            keys,
        })
    }
}

impl RecordOutput {
    /// Writes the files and prints `certificate`, which the caller has verified.
    pub fn write_record(
        self,
        certificate: &CommitCertificate,
        consortium: &Consortium,
    ) -> Result<()> {
        let plaintext = consortium.decrypt_certificate(certificate, &self.keys);
        self.write_decrypted_record(certificate, plaintext, consortium)
    }

    /// Like [`Self::write_record`]. `plaintext` is the payload itself if that is not encrypted.
    pub fn write_decrypted_record(
        self,
        certificate: &CommitCertificate,
        plaintext: Result<Bytes, DecryptionError>,
        consortium: &Consortium,
    ) -> Result<()> {
        let certificate = &consortium.attribute_certificate(certificate.clone());
        if let Some(file) = self.certificate_file {
            let mut certificate = certificate.clone();
            if self.is_compact {
                certificate.set_changes.clear();
            }
            file.write_content(format_json(&certificate.into_lowest_version()))?;
        }
        if let Some(file) = self.payload_file {
            require_record(certificate, consortium)?;
            match plaintext.clone() {
                Err(_) if self.keys.is_empty() => {
                    eprintln!("warning: --payload-output is encrypted; pass --encryption-key");
                    file.write_content(certificate.entry.request.get_payload())?;
                }
                plaintext => {
                    file.write_content(plaintext.context("--payload-output is not written")?)?
                }
            }
        }
        if self.is_json && self.has_json_plaintext {
            print_json(&DecryptedCertificate::from_plaintext(certificate, plaintext))
        } else if self.is_json {
            print_json(certificate)
        } else {
            let committee = &certificate.extend_committee(consortium.get_committee())?;
            print_line(RecordText { certificate, committee, plaintext })
        }
    }
}

/// Fails with [`StreamRejected`] if `certificate` is that of a rejection.
pub fn require_record(certificate: &CommitCertificate, consortium: &Consortium) -> Result<()> {
    let entry = &certificate.entry;
    let Some(cause) = describe_rejection(entry, &consortium.get_committee()) else { return Ok(()) };
    let (request_id, position) = (entry.request.get_key().request_id, entry.position);
    Err(anyhow!(
        "{cause}; the rejection of request id {request_id} is final, at position {position}. {}",
        kiravale_client::Error::REJECTION_NOTE
    )
    .context(StreamRejected))
}

/// Returns the name of `kind` in JSON and in `--kind`.
pub fn format_kind(kind: EntryKind) -> String {
    serde_json::json!(kind).as_str().unwrap_or_default().to_owned()
}

impl fmt::Display for RecordText<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let CommitCertificate { entry, head, member, .. } = self.certificate;
        let envelope = entry.request.to_envelope();
        let is_rejection = entry.request.get_kind() == EntryKind::Rejection;
        let votes = format!(
            "{} {:?} votes of {} validators, at height {} in epoch {}",
            head.votes.signatures.len(),
            head.votes.body.kind,
            self.committee.get_set_at_height(head.header.height).get_size(),
            head.header.height,
            head.votes.body.epoch,
        );
        let fields = [
            ("position", Some(entry.position.to_string())),
            ("height", Some(entry.height.to_string())),
            ("timestamp", Some(format_timestamp(entry.timestamp))),
            ("kind", Some(format_kind(entry.request.get_kind()))),
            ("rejected_kind", is_rejection.then(|| format_kind(envelope.kind))),
            ("trade_id", Some(envelope.trade_id)),
            ("request_id", Some(envelope.request_id.to_string())),
            ("after", envelope.after.map(|request_id| request_id.to_string())),
            ("client", Some(envelope.client.to_string())),
            ("member", Some(member.as_deref().unwrap_or(UNPROVEN_MEMBER).to_owned())),
            ("ledger_id", Some(envelope.ledger_id.to_string())),
            ("certified_by", Some(votes)),
        ];
        let streams = describe_streams(entry, self.committee).into_iter();
        for (name, value) in fields.into_iter().chain(streams.map(|line| ("stream", Some(line)))) {
            if let Some(value) = value {
                writeln!(formatter, "{name:<13} {}", escape_text(&value))?;
            }
        }
        let (length, digest) = (envelope.payload_length, envelope.payload_digest);
        write!(formatter, "{:<13} {length} bytes, SHA-256 {digest}", "payload")?;
        if is_rejection {
            return write!(formatter, "\n  (not recorded)");
        }
        if let Some(payload) = EncryptedPayload::from_request(&entry.request) {
            let count = payload.get_recipient_count();
            write!(formatter, "\n{:<13} for {count} recipients, the sender included", "encrypted")?;
        }
        match &self.plaintext {
            Ok(plaintext) => write_payload_preview(formatter, plaintext),
            Err(DecryptionError::NotRecipient) => {
                write!(formatter, "\n  (only the --encryption-key of a recipient decrypts it)")
            }
            Err(error) => write!(formatter, "\n  ({error})"),
        }
    }
}

/// Prefixes each line, so that a payload cannot pass for other fields.
fn write_payload_preview(formatter: &mut fmt::Formatter<'_>, payload: &[u8]) -> fmt::Result {
    if let Some(digest) = attachment::parse_payload(payload) {
        return write!(formatter, "\n{:<13} salted digest {digest}", "attachment");
    }
    let Ok(text) = str::from_utf8(payload) else {
        return write!(formatter, "\n  (not UTF-8; --payload-output saves it)");
    };
    let preview = &text[..text.floor_char_boundary(MAX_PAYLOAD_PREVIEW_BYTES)];
    for line in preview.lines() {
        write!(formatter, "\n  | {}", escape_text(line))?;
    }
    match text.len() - preview.len() {
        0 => Ok(()),
        byte_count => {
            write!(formatter, "\n  ({byte_count} more bytes; --payload-output saves all)")
        }
    }
}

/// Returns `timestamp` in the form of RFC 3339.
pub fn format_timestamp(timestamp: Timestamp) -> String {
    let milliseconds = i64::try_from(timestamp.0).unwrap_or(i64::MAX);
    match jiff::Timestamp::from_millisecond(milliseconds) {
        Ok(time) => format!("{time:.3}"),
        Err(_) => format!("{timestamp} ms after the Unix epoch"),
    }
}
