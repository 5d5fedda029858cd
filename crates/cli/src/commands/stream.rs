//! `kiravale stream`, and the arguments with which other commands update streams.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use kiravale_client::{Consortium, EncryptionKey};
use kiravale_types::stream::{PendingReassignment, StreamId, StreamProof, StreamUpdate, Writers};
use kiravale_types::{CommitCertificate, Committee, Height, Position, Timestamp};

use super::connection::ConnectionArguments;
use super::freshness::FreshnessArguments;
use crate::encryption::{DecryptedCertificate, EncryptionArguments};
use crate::output::{OutputFile, escape_text, print_json, print_line};
use crate::record::{format_kind, format_timestamp};

pub const MAX_PROOF_BYTES: usize = 1 << 30;
/// The start of a proof file that this command writes, for each version.
pub const PROOF_PREFIXES: [&str; 2] = [r#"{"version":1,"name":"#, r#"{"version":2,"name":"#];

#[derive(clap::Args)]
pub struct Arguments {
    /// NAME, or @MEMBER/NAME for a stream with an owner
    name: String,
    /// Write the proof of the history, or of the stream's absence, to this new file
    #[arg(long, value_name = "FILE")]
    proof_output: Option<PathBuf>,
    /// Read only the last record
    #[arg(long, conflicts_with = "proof_output")]
    last: bool,
    /// Print JSON: version, writers, pending_reassignment, and the certificates as entries
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    freshness: FreshnessArguments,
    #[command(flatten)]
    encryption: EncryptionArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// The updates of a new record.
#[derive(clap::Args)]
pub struct UpdateArguments {
    /// Add the record to this stream: NAME, or @MEMBER/NAME, which only that member can create. Repeat
    /// it to update up to 8 streams atomically. A rejection exits with status 5
    #[arg(long, value_name = "NAME")]
    stream: Vec<String>,
    /// The version that the stream must have: its number of records, 0 to create it, or `any` above 0. Give it
    /// once for each --stream [default: any]
    #[arg(long, value_name = "N", requires = "stream", value_parser = parse_version)]
    expected_version: Vec<Option<u64>>,
    /// Create the stream if it does not exist, and has no --expected-version. Give it once for each --stream
    /// [default: false]
    #[arg(long, value_name = "BOOL", requires = "stream", num_args = 0..=1)]
    #[arg(default_missing_value = "true", ignore_case = true)]
    may_create: Vec<bool>,
    /// The stream's next writers: up to 16 members separated by commas, `anyone`, `nobody` or `unchanged`.
    /// Give it once for each --stream [default: unchanged; for a new stream, its creator]
    #[arg(long, value_name = "MEMBERS", requires = "stream")]
    writers: Vec<Writers>,
}

/// The context of an error that reports a certified rejection.
#[derive(Debug)]
pub struct StreamRejected;

/// A verified stream.
#[derive(serde::Serialize)]
pub struct StreamReport<'a> {
    name: &'a str,
    stream_id: StreamId,
    version: u64,
    writers: Option<Writers>,
    pending_reassignment: Option<PendingReassignment>,
    /// False for a proof of version 1, whose `writers` may have lost the stream.
    is_reassignment_known: bool,
    head_height: Height,
    head_timestamp: Timestamp,
    end_position: Position,
    entries: Vec<DecryptedCertificate<'a>>,
}

pub async fn print_stream(arguments: &Arguments) -> Result<()> {
    let connection = arguments.connection.open_read_connection(&arguments.freshness)?;
    let keys = arguments.encryption.read_keys()?;
    let proof_file = arguments.proof_output.as_deref().map(OutputFile::create).transpose()?;
    let (name, client) = (&arguments.name, &connection.client);
    let (status, entries) = if arguments.last {
        let mut status = connection.wait_for_response(client.get_stream(name)).await??;
        let entries = Vec::from_iter(status.last_record.take());
        (status, entries)
    } else {
        let (status, proof) = connection.wait_for_response(client.prove_stream(name)).await??;
        if let Some(file) = proof_file {
            let text = serde_json::to_string(&proof)? + "\n";
            let length = text.len();
            ensure!(
                length <= MAX_PROOF_BYTES,
                "the proof has {length} bytes, expected at most {MAX_PROOF_BYTES}"
            );
            file.write_content(text)?;
        }
        (status, proof.entries)
    };
    let header = status.head.map(|head| head.header);
    let committee = connection.get_consortium().get_committee();
    let report =
        StreamReport::new(name, status.id, header, &entries, connection.get_consortium(), &keys);
    let (writers, pending_reassignment) = (status.writers, status.pending_reassignment);
    StreamReport { writers, pending_reassignment, is_reassignment_known: true, ..report }
        .print_report(&committee, arguments.json)
}

/// Verifies `proof` offline, and prints what it shows.
pub fn verify_proof(
    proof: &StreamProof,
    consortium: &Consortium,
    keys: &[EncryptionKey],
    is_json: bool,
) -> Result<()> {
    let stream = proof.verify(&consortium.get_committee())?;
    let header = proof.head.as_ref().map(|head| head.header);
    let consortium =
        Consortium::from_committee(consortium.get_genesis().clone(), stream.committee.clone());
    let report =
        StreamReport::new(&proof.name, stream.id, header, &proof.entries, &consortium, keys);
    let (writers, pending) = (stream.state)
        .map(|state| state.describe_writers(stream.last_reassignment, &stream.committee))
        .unzip();
    let (pending_reassignment, is_reassignment_known) = (pending.flatten(), proof.version > 1);
    StreamReport { writers, pending_reassignment, is_reassignment_known, ..report }
        .print_report(&stream.committee, is_json)
}

fn parse_version(text: &str) -> Result<Option<u64>, &'static str> {
    let version = (!text.eq_ignore_ascii_case("any")).then(|| text.parse());
    version.transpose().or(Err("expected a number from 0, or `any`"))
}

impl UpdateArguments {
    pub fn build_updates(&self) -> Result<Vec<StreamUpdate>> {
        let stream_count = self.stream.len();
        for (name, count) in [
            ("--expected-version", self.expected_version.len()),
            ("--may-create", self.may_create.len()),
            ("--writers", self.writers.len()),
        ] {
            ensure!(
                count == 0 || count == stream_count,
                "{name} has {count} values, expected one for each --stream ({stream_count})"
            );
        }
        let unchanged = Writers::from_names(["unchanged"]);
        let updates = self.stream.iter().enumerate().map(|(index, name)| StreamUpdate {
            name: name.clone(),
            expected_version: self.expected_version.get(index).copied().flatten(),
            may_create: self.may_create.get(index) == Some(&true),
            writers: self.writers.get(index).filter(|&writers| *writers != unchanged).cloned(),
        });
        Ok(updates.collect())
    }
}

impl<'a> StreamReport<'a> {
    /// Returns a report without the writers, which `entries` alone do not determine.
    fn new(
        name: &'a str,
        stream_id: StreamId,
        header: Option<kiravale_types::Header>,
        entries: &'a [CommitCertificate],
        consortium: &Consortium,
        keys: &[EncryptionKey],
    ) -> Self {
        let state = entries.last().and_then(|last| last.entry.find_stream_state(&stream_id));
        Self {
            name,
            stream_id,
            version: state.map_or(0, |state| state.version.0),
            writers: None,
            pending_reassignment: None,
            is_reassignment_known: false,
            head_height: header.map_or(Height(0), |header| header.height),
            head_timestamp: header.map_or(Timestamp(0), |header| header.timestamp),
            end_position: Position(header.map_or(0, |header| header.entry_count)),
            entries: entries
                .iter()
                .map(|it| DecryptedCertificate::new(it, consortium, keys))
                .collect(),
        }
    }

    fn print_report(&self, committee: &Committee, is_json: bool) -> Result<()> {
        if is_json {
            return print_json(self);
        }
        print_line(format_args!("stream        {}", escape_text(self.name)))?;
        print_line(format_args!("stream_id     {}", self.stream_id))?;
        match &self.writers {
            None => print_line("version       0 (the stream does not exist)")?,
            Some(writers) => {
                print_line(format_args!("version       {}", self.version))?;
                print_line(format_args!("writers       {}", escape_text(&writers.to_string())))?;
                if let Some(PendingReassignment { position, previous_writers }) =
                    &self.pending_reassignment
                {
                    let writers = previous_writers.to_string();
                    print_line(format_args!(
                        "reassignment  pending since position {position}, from {}",
                        escape_text(&writers)
                    ))?;
                } else if !self.is_reassignment_known {
                    print_line("reassignment  unknown: a proof of version 1 omits a pending one")?;
                }
            }
        }
        print_line(format_args!(
            "as_of         height {}, {}, with {} entries",
            self.head_height,
            format_timestamp(self.head_timestamp),
            self.end_position
        ))?;
        for decrypted in &self.entries {
            let entry = &decrypted.certificate.entry;
            let state = entry.find_stream_state(&self.stream_id).expect("the entry is verified");
            print_line(format_args!(
                "{:>6}  position {}  {}  {}  {}  {}{}",
                state.version,
                entry.position,
                format_timestamp(entry.timestamp),
                format_kind(entry.request.get_kind()),
                escape_text(&committee.format_member(state.last_writer)),
                escape_text(entry.request.get_trade_id()),
                decrypted.format_suffix(),
            ))?;
        }
        Ok(())
    }
}

impl StreamRejected {
    pub const EXIT_CODE: u8 = 5;
}

impl std::fmt::Display for StreamRejected {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("rejected")
    }
}
