//! `kiravale evidence`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kiravale_types::encoding::{decode, format_json, parse_json};
use kiravale_types::evidence::{Evidence, Standing};
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Conviction, Entry, EntryKind, Position};

use super::connection::{Connection, ConnectionArguments};
use super::get::get_by_position;
use super::status::query_validators;
use super::verify::describe_evidence;
use crate::output::{OutputFile, escape_text, print_json, print_line};
use crate::record::format_timestamp;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// List the evidence entries in the ledger
    #[command(mut_arg("timeout_s", |argument| argument.default_value("5")))]
    List {
        #[command(flatten)]
        connection: ConnectionArguments,
        /// Print JSON instead of text
        #[arg(long)]
        json: bool,
    },
    /// Download an evidence entry as a file for `kiravale verify`
    Get {
        /// The position of the entry, as `evidence list` shows it
        #[arg(long)]
        position: u64,
        /// The new file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Submit an evidence file to f + 1 validators
    Submit {
        /// The evidence's JSON file
        file: PathBuf,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

pub async fn run_evidence_command(arguments: &Arguments) -> Result<()> {
    match arguments {
        Arguments::List { connection, json } => {
            list_evidence(&connection.open_connection()?, *json).await
        }
        Arguments::Get { position, output, connection } => {
            let (connection, output) = (connection.open_connection()?, OutputFile::create(output)?);
            let evidence = get_evidence(&connection, Position(*position)).await?;
            output.write_content(format_json(&evidence))?;
            print_line(describe_evidence(&evidence, &connection.get_consortium().get_committee()))
        }
        Arguments::Submit { file, connection } => {
            submit_evidence(&connection.open_connection()?, &parse_text_file(file, parse_json)?)
                .await
        }
    }
}

/// A status has no proof, so a conviction is listed only if f + 1 validators report it.
async fn list_evidence(connection: &Connection, is_json: bool) -> Result<()> {
    let reports = query_validators(connection).await;
    let statuses: Vec<_> = reports.iter().filter_map(|report| report.get_status()).collect();
    let committee = connection.get_consortium().get_committee();
    let required_count = connection.validator.map_or(committee.get_weak_quorum(), |_| 1);
    let count = statuses.len();
    ensure!(count >= required_count, "{count} validators answered, expected {required_count}");
    let mut reporters = BTreeMap::<Conviction, Vec<_>>::new();
    for status in statuses {
        for &conviction in status.convictions.iter() {
            let validators = reporters.entry(conviction).or_default();
            validators.extend(Some(status.validator).filter(|it| validators.last() != Some(it)));
        }
    }
    reporters.retain(|_, validators| validators.len() >= required_count);
    let mut convictions: Vec<_> = reporters.into_keys().collect();
    convictions.sort_by_key(|conviction| conviction.position);
    if is_json {
        return print_json(&convictions);
    }
    if convictions.is_empty() {
        return print_line("the ledger holds no evidence");
    }
    convictions.iter().try_for_each(
        |Conviction { position, timestamp, accused, offense, .. }| {
            let name = committee.find_member(accused).map_or("?", |member| &member.name);
            let (time, name) = (format_timestamp(*timestamp), escape_text(name));
            print_line(format!("position {position}, {time}: the validator of {name} {offense}"))
        },
    )
}

async fn get_evidence(connection: &Connection, position: Position) -> Result<Evidence> {
    let certificate = connection.wait_for_response(get_by_position(connection, position)).await??;
    extract_evidence(&certificate.entry)
}

/// Fails unless `entry` is an evidence entry.
pub(super) fn extract_evidence(Entry { position, request, .. }: &Entry) -> Result<Evidence> {
    ensure!(
        request.get_kind() == EntryKind::Evidence,
        "the entry at position {position} is not evidence"
    );
    decode(request.get_payload()).context("the entry has an unknown format")
}

async fn submit_evidence(connection: &Connection, evidence: &Evidence) -> Result<()> {
    let standing = match connection.validator {
        Some(validator) => {
            let client = connection.client.select_validator(validator);
            connection.wait_for_response(client.submit_evidence(evidence)).await
        }
        None => connection.wait_for_response(connection.client.submit_evidence(evidence)).await,
    };
    print_line(match standing?? {
        Standing::New => "accepted: `kiravale evidence list` shows it once it has committed",
        Standing::AlreadyFlagged => "valid, and the validator is flagged already",
        Standing::NotCurrent => {
            "valid, but not new: its key is retired, or it is dated before the last clearance of a \
             flag or after the current epoch"
        }
    })
}
