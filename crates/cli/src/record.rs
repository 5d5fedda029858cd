//! The presentation of a verified commit certificate.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Result, anyhow};
use kiravale_client::Consortium;
use kiravale_types::encoding::format_json;
use kiravale_types::{CommitCertificate, Committee, EntryKind, Timestamp};

use crate::commands::stream::StreamRejected;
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
    /// Write the payload's bytes to this new file
    #[arg(long, value_name = "FILE")]
    payload_output: Option<PathBuf>,
    /// Print the commit certificate as JSON instead of the record as text
    #[arg(long)]
    pub json: bool,
}

/// The open destinations of a record.
pub struct RecordOutput {
    certificate_file: Option<OutputFile>,
    payload_file: Option<OutputFile>,
    is_json: bool,
    is_compact: bool,
}

struct RecordText<'a> {
    certificate: &'a CommitCertificate,
    committee: &'a Committee,
}

impl RecordArguments {
    /// Returns whether an argument names a file to write.
    pub fn has_output_file(&self) -> bool {
        self.certificate_output.is_some() || self.payload_output.is_some()
    }

    /// Fails if an output file cannot be created.
    pub fn open_output(&self) -> Result<RecordOutput> {
        let create = |path: &Option<PathBuf>| path.as_deref().map(OutputFile::create).transpose();
        Ok(RecordOutput {
            certificate_file: create(&self.certificate_output)?,
            payload_file: create(&self.payload_output)?,
            is_json: self.json,
            is_compact: self.compact,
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
            file.write_content(certificate.entry.request.get_payload())?;
        }
        if self.is_json {
            print_json(certificate)
        } else {
            let committee = &certificate.extend_committee(consortium.get_committee())?;
            print_line(RecordText { certificate, committee })
        }
    }
}

/// Fails with [`StreamRejected`] if `certificate` is that of a rejection.
pub fn require_record(certificate: &CommitCertificate, consortium: &Consortium) -> Result<()> {
    let entry = &certificate.entry;
    let Some(cause) = describe_rejection(entry, &consortium.get_committee()) else { return Ok(()) };
    let (request_id, position) = (entry.request.get_key().request_id, entry.position);
    Err(anyhow!("{cause}; the rejection of request {request_id} is final, at position {position}")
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
        write_payload_preview(formatter, entry.request.get_payload())
    }
}

/// Prefixes each line, so that a payload cannot pass for other fields.
fn write_payload_preview(formatter: &mut fmt::Formatter<'_>, payload: &[u8]) -> fmt::Result {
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
