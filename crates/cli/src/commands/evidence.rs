//! `kiravale evidence`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kiravale_client::ValidatorClient;
use kiravale_types::encoding::{decode, format_json, parse_json};
use kiravale_types::evidence::{Evidence, OffenseKind, Standing};
use kiravale_types::status::{Phase, Status};
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Entry, EntryKind, Position};
use serde_json::json;

use super::connection::{Connection, ConnectionArguments};
use super::get::get_by_position;
use super::status::query_validators;
use super::verify::{describe_evidence, describe_server};
use crate::output::{OutputFile, print_json, print_line};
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

async fn list_evidence(connection: &Connection, is_json: bool) -> Result<()> {
    let reports = query_validators(connection).await;
    let statuses: Vec<_> = reports.iter().filter_map(|it| Some(&**it.get_status()?)).collect();
    let committee = connection.get_consortium().get_committee();
    let required_count = connection.validator.map_or(committee.get_weak_quorum(), |_| 1);
    let validators = confirm_convictions(&statuses, required_count, |it| &it.convictions)?;
    let replicas = confirm_convictions(&statuses, required_count, |it| &it.replica_convictions)?;
    let validators = validators.iter().map(|it| {
        let text = format!("{} {}", describe_server(&it.accused, &committee), it.offense);
        (it.position, (it.timestamp, text, json!(it)))
    });
    let replicas = replicas.iter().map(|it| {
        let (server, offense) =
            (describe_server(&it.accused, &committee), OffenseKind::FalseResponse);
        let mut value = json!(it);
        (value["validator"], value["offense"]) = (json!(null), json!(offense));
        (
            it.position,
            (it.timestamp, format!("{server}, with key {}, {offense}", it.accused), value),
        )
    });
    let rows: BTreeMap<_, _> = validators.chain(replicas).collect();
    if is_json {
        return print_json(&Vec::from_iter(rows.values().map(|(.., value)| value)));
    }
    if rows.is_empty() {
        return print_line("the ledger holds no evidence");
    }
    rows.iter().try_for_each(|(position, (timestamp, text, _))| {
        print_line(format!("position {position}, {}: {text}", format_timestamp(*timestamp)))
    })
}

/// A status has no proof, so `required_count` validators must report a conviction, and as many must
/// lack one that is omitted. A starting validator may have an old ledger, so it lacks none.
fn confirm_convictions<T: Copy + Ord + serde::Serialize>(
    statuses: &[&Status],
    required_count: usize,
    get_convictions: fn(&Status) -> &[T],
) -> Result<Vec<T>> {
    let collect_report = |status: &&Status| {
        (
            status.phase != Phase::Starting,
            BTreeSet::from_iter(get_convictions(status).iter().copied()),
        )
    };
    let reports: Vec<_> = statuses.iter().map(collect_report).collect();
    let started = reports.iter().filter(|(is_started, _)| *is_started);
    let count = started.clone().count();
    ensure!(
        count >= required_count,
        "{count} validators answered and are not starting, expected {required_count}"
    );
    let mut confirmed = Vec::new();
    for conviction in BTreeSet::from_iter(reports.iter().flat_map(|(_, it)| it)) {
        if reports.iter().filter(|(_, it)| it.contains(conviction)).count() >= required_count {
            confirmed.push(*conviction);
        } else {
            ensure!(
                started.clone().filter(|(_, it)| !it.contains(conviction)).count()
                    >= required_count,
                "fewer than {required_count} validators agree on whether position {} holds evidence",
                json!(conviction)["position"]
            );
        }
    }
    Ok(confirmed)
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
            let submit =
                |client: ValidatorClient| async move { client.submit_evidence(evidence).await };
            connection
                .wait_for_response(connection.client.read_from_validator(validator, submit))
                .await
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

#[cfg(test)]
mod tests {
    use kiravale_types::{Conviction, Height, PublicKey, Timestamp, ValidatorIndex};

    use super::*;

    #[test]
    fn a_conviction_is_omitted_only_if_f_plus_one_started_validators_lack_it() {
        let conviction = Conviction {
            position: Position(1),
            timestamp: Timestamp(1),
            accused: PublicKey([0; 32]),
            offense: OffenseKind::FalseResponse,
            validator: ValidatorIndex(0),
            height: Height(1),
            disputed: Default::default(),
        };
        let starting = Status::default();
        let lacking = Status { phase: Phase::Voting, ..Status::default() };
        let reporting = Status { convictions: vec![conviction; 2].into(), ..lacking.clone() };
        let count_confirmed = |statuses: &[&Status]| {
            Some(confirm_convictions(statuses, 2, |it| &it.convictions).ok()?.len())
        };
        assert_eq!(count_confirmed(&[&starting, &lacking]), None);
        assert_eq!(count_confirmed(&[&starting, &lacking, &reporting]), None);
        assert_eq!(count_confirmed(&[&lacking, &lacking, &reporting]), Some(0));
        assert_eq!(count_confirmed(&[&lacking, &reporting, &reporting]), Some(1));
    }
}
