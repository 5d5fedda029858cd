//! `kiravale status`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::future::join_all;
use kiravale_client::{Phase, Replica, ValidatorClient, ValidatorStatus};
use kiravale_network::resolver::resolve_address;
use kiravale_types::{Committee, Conviction, Mode, ValidatorIndex};
use tokio::time::{Instant, timeout, timeout_at};

use super::connection::{Connection, ConnectionArguments};
use super::mode_reasons::{count_blockers, describe_abort};
use crate::output::{escape_text, print_json, print_line};

const MAX_VERSION_BYTES: usize = 32;
const COLUMN_NAMES: [&str; 11] = [
    "VALIDATOR",
    "MEMBER",
    "PHASE",
    "MODE",
    "EPOCH",
    "VIEW",
    "LEADER",
    "HEIGHT",
    "ENTRIES",
    "ALIVE",
    "VERSION",
];

#[derive(clap::Args)]
// One stalled validator delays the whole table.
#[command(mut_arg("timeout_s", |argument| argument.default_value("5")))]
#[command(mut_arg("replica", |argument| argument.help("A read replica to ask instead")))]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
pub(super) struct Report {
    validator: ValidatorIndex,
    member: String,
    #[serde(flatten)]
    response: Response,
}

#[derive(serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum Response {
    Status(Box<ValidatorStatus>),
    Error(String),
}

impl Report {
    pub fn get_status(&self) -> Option<&ValidatorStatus> {
        match &self.response {
            Response::Status(status) => Some(status),
            Response::Error(_) => None,
        }
    }
}

pub async fn print_statuses(arguments: &Arguments) -> Result<()> {
    let connection = arguments.connection.open_connection()?;
    // One silent name server outlasts the timeout of the calls. They reuse the results and errors.
    let committee = connection.get_consortium().get_committee();
    let addresses = connection.shuffle_validators().into_iter();
    let addresses =
        addresses.map(|it| &committee.get_validators()[it.as_usize()].validator.api_address);
    match &connection.config.replica {
        Some(replica) => drop(resolve_address(&replica.address).await),
        None => drop(join_all(addresses.map(|address| resolve_address(address))).await),
    }
    let reports = match connection.config.replica {
        Some(_) => vec![query_validator(&connection, Replica::INDEX, "replica".to_owned()).await],
        None => query_validators(&connection).await,
    };
    if arguments.json {
        print_json(&reports)?;
    } else {
        print_table(&reports)?;
        reports.iter().filter_map(describe_catch_up).try_for_each(print_line)?;
        describe_blockers(&reports, &connection.get_consortium().get_committee())
            .iter()
            .try_for_each(print_line)?;
        print_pending_changes(&connection, &reports).await?;
    }
    let has_status = reports.iter().any(|report| report.get_status().is_some());
    ensure!(has_status, "no validator answered");
    Ok(())
}

/// Without a quorum the registry cannot be confirmed, and nothing in it can change.
async fn print_pending_changes(connection: &Connection, reports: &[Report]) -> Result<()> {
    let statuses = reports.iter().filter_map(Report::get_status);
    let voter_count = statuses.filter(|status| status.phase == Phase::Voting).count();
    if voter_count < connection.get_consortium().get_committee().get_quorum() {
        return Ok(());
    }
    describe_pending_changes(connection).await.iter().try_for_each(|it| print_line(escape_text(it)))
}

/// Lists the open proposals and the staged protocols.
pub(super) async fn describe_pending_changes(connection: &Connection) -> Vec<String> {
    match timeout(connection.timeout, connection.client.get_registry(None)).await {
        Ok(Ok(view)) => view.describe_pending_changes(),
        Ok(Err(error)) => vec![format!("cannot read the open proposals: {error}")],
        Err(_) => vec![format!("cannot read the open proposals within {:?}", connection.timeout)],
    }
}

/// Asks the validator of `--validator`, or all of the newest set.
pub(super) async fn query_validators(connection: &Connection) -> Vec<Report> {
    let consortium = connection.get_consortium();
    let deadline = Instant::now() + connection.timeout;
    loop {
        let committee = consortium.get_committee();
        let members = committee.iter_validators().zip(committee.get_validators());
        let queries = members
            .filter(|(validator, _)| connection.validator.is_none_or(|it| it == *validator))
            .map(|(validator, member)| query_validator(connection, validator, member.name.clone()));
        let reports = join_all(queries).await;
        let answer_count = reports.iter().filter_map(Report::get_status).count();
        if connection.validator.is_none() && answer_count > 0 {
            let confirmation = connection.confirm_validator_set(&committee, answer_count);
            let _ = timeout_at(deadline, confirmation).await;
        }
        // A read that fails over waits for a restart of all validators, and discovers their set.
        let has_recovered = connection.validator.is_none()
            && answer_count == 0
            && matches!(timeout_at(deadline, connection.client.get_status()).await, Ok(Ok(_)));
        if !has_recovered && consortium.get_set_number() == committee.get_number() {
            break reports;
        }
    }
}

async fn query_validator(
    connection: &Connection,
    validator: ValidatorIndex,
    member: String,
) -> Report {
    let result = if connection.validator.is_some() || validator == Replica::INDEX {
        let read = |client: ValidatorClient| async move { client.get_status().await };
        let status = connection.client.read_from_validator(validator, read);
        match timeout(connection.timeout, status).await {
            Ok(result) => result.map_err(|error| error.to_string()),
            Err(_) => Err(format!("timeout after {:?}", connection.timeout)),
        }
    } else {
        connection.query_status(validator).await
    };
    let response = result.map(Box::new).map_or_else(Response::Error, Response::Status);
    Report { validator, member, response }
}

fn print_table(reports: &[Report]) -> Result<()> {
    let header = COLUMN_NAMES.map(str::to_owned).to_vec();
    let rows: Vec<_> = std::iter::once(header).chain(reports.iter().map(format_cells)).collect();
    // The last cell of a row is not padded, so an error message widens no column.
    let mut widths = [0; COLUMN_NAMES.len()];
    for row in &rows {
        for (width, cell) in widths.iter_mut().zip(&row[..row.len() - 1]) {
            *width = cell.chars().count().max(*width);
        }
    }
    rows.iter().try_for_each(|row| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        print_line(cells.collect::<String>().trim_end())
    })
}

/// Lists a lost quorum, suspensions, flags, the last abort and blockers, each once, with the number
/// of validators that report it.
fn describe_blockers(reports: &[Report], committee: &Committee) -> Vec<String> {
    let statuses: Vec<_> = reports.iter().filter_map(Report::get_status).collect();
    let (mut flags, mut aborts) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
    let mut conditions = BTreeMap::<_, usize>::new();
    let hears_quorum =
        |status: &ValidatorStatus| count_alive_peers(status) >= committee.get_quorum();
    let has_quorum =
        statuses.iter().filter(|it| hears_quorum(it)).count() >= committee.get_quorum();
    for status in &statuses {
        if status.phase != Phase::Replica && !hears_quorum(status) && !has_quorum {
            let (quorum, size) = (committee.get_quorum(), committee.get_size());
            let text = format!(
                "no quorum: nothing commits until {quorum} of the {size} validators reach each other"
            );
            *conditions.entry(text).or_default() += 1;
        }
        for validator in committee.iter_validators().filter(|it| status.suspended.contains(it)) {
            *conditions.entry(format!("suspended: validator {validator}")).or_default() += 1;
        }
        // An index may have shifted since the conviction, but the key has not changed.
        let members = committee.iter_validators().zip(committee.get_validators());
        for ((validator, member), _) in members.zip(&status.peers).filter(|(_, it)| it.is_flagged) {
            let key = member.validator.public_key;
            if let Some(flag) = status.convictions.iter().rfind(|it| it.accused == key) {
                *flags.entry(Conviction { validator, ..*flag }).or_default() += 1;
            }
        }
        if let Some(abort) = describe_abort(status, committee) {
            *aborts.entry(format!("last abort: {}", escape_text(&abort))).or_default() += 1;
        }
    }
    let flags =
        flags.into_iter().map(|(Conviction { validator, offense, position, .. }, count)| {
            (
                format!(
                    "flagged: validator {validator} {offense}, evidence at position {position}"
                ),
                count,
            )
        });
    let blockers = count_blockers(&statuses).into_iter();
    let blockers = blockers.map(|it| format!("blocks optimistic mode: {it}"));
    let format_line = |(text, count)| format!("{text} (reported by {count} of {})", statuses.len());
    conditions.into_iter().chain(flags).chain(aborts).map(format_line).chain(blockers).collect()
}

fn count_alive_peers(status: &ValidatorStatus) -> usize {
    status.peers.iter().filter(|peer| peer.is_alive).count()
}

fn describe_catch_up(report: &Report) -> Option<String> {
    let status = report.get_status()?;
    let progress = status.catch_up?;
    let [fetched_count, missing_count] = [status.entry_count, progress.target_entry_count]
        .map(|count| count.saturating_sub(progress.first_entry_count) as f64);
    let end = match progress.remaining_s {
        Some(remaining_s) => format!("about {} min {} s left", remaining_s / 60, remaining_s % 60),
        None => "no estimate of the end yet".to_owned(),
    };
    Some(format!(
        "validator {} catches up: {:.0}% of {missing_count} entries, {:.0} MB at {:.0} MB/s, {end}",
        report.validator,
        (100.0 * fetched_count / missing_count.max(1.0)).min(100.0),
        progress.downloaded_bytes as f64 / 1e6,
        progress.bytes_per_s as f64 / 1e6,
    ))
}

fn format_cells(report: &Report) -> Vec<String> {
    let index = match report.validator {
        Replica::INDEX => "-".to_owned(),
        validator => validator.to_string(),
    };
    let mut cells = vec![index, escape_text(&report.member)];
    match &report.response {
        Response::Error(message) => cells.push(escape_text(message)),
        Response::Status(status) => cells.extend([
            format!("{:?}", status.phase).to_lowercase(),
            if status.mode == Mode::Bft { "bft" } else { "optimistic" }.to_owned(),
            status.epoch.to_string(),
            status.view.to_string(),
            status.leader.map_or("-".to_owned(), |leader| leader.to_string()),
            status.height.to_string(),
            status.entry_count.to_string(),
            count_alive_peers(status).to_string(),
            escape_text(&status.version[..status.version.floor_char_boundary(MAX_VERSION_BYTES)]),
        ]),
    }
    cells
}
