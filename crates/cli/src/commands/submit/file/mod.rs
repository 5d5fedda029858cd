//! `kiravale submit --file`: checks every row, and then submits all of them.

mod input;
mod lookup;
mod row_states;
mod scheduler;
mod signer;
mod window;

use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kiravale_client::record_file::{ImportId, Row, RowError};
use kiravale_client::{Client, Error, Record};
use kiravale_types::row_content::normalize_line_ends;
use kiravale_types::{CommitCertificate, Position, Request, RequestId, ValidatorIndex};
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::task::unconstrained;

use self::input::{CheckedFile, Input, RowErrors, check_rows, open_seekable_file, read_rows};
use self::row_states::RowStates;
use self::scheduler::{Assignment, Scheduler};
use self::signer::RunSigner;
use crate::commands::connection::Connection;
use crate::output::{OutputFile, create_progress_bar, print_json, print_line};
use crate::signals::StopSignals;

/// Each client submits to another validator, whose lane and uplink limit its rate.
const MAX_CLIENT_COUNT: usize = 32;
/// They sign and verify in parallel, and share one connection.
const MAX_CLIENTS_PER_VALIDATOR: usize = 4;
const MIN_ROWS_PER_CLIENT: u64 = 500;
const MIN_PAYLOAD_BYTES_PER_CLIENT: u64 = 512 << 10;
/// The window admits about three documents to a slow link, and a client's timeouts allow only for
/// one. They get this much more for each byte of the largest row: four such rows at 2 Mbit/s.
const SHARED_LINK_DURATION_PER_BYTE: Duration = Duration::from_micros(16);
const FILE_CHANGE_MESSAGE: &str = "the file changed while it was submitted";

#[derive(Default, Serialize)]
struct Summary {
    row_count: u64,
    /// Rows whose recorded request this run has signed.
    new_count: u64,
    existing_count: u64,
}

/// One line of `--results-output`.
#[derive(Serialize)]
struct RowResult {
    line: u64,
    request_id: RequestId,
    position: Position,
    is_new: bool,
}

struct RowJob {
    index: usize,
    record: Record,
    is_recorded: bool,
    /// Whether a record with other line ends is the same row, and so no conflict.
    ignores_line_ends: bool,
    assignment: Assignment,
}

/// The index of a row, its assignment and the outcome of its submission.
type Outcome = (usize, Assignment, Result<CommitCertificate, Error>);

pub async fn submit_file(
    path: &Path,
    results_path: Option<&Path>,
    import_id: Option<ImportId>,
    is_json: bool,
    connection: &Connection,
) -> Result<()> {
    let mut results = results_path.map(OutputFile::create).transpose()?.map(BufWriter::new);
    let file =
        open_seekable_file(path, import_id).with_context(|| format!("cannot read {path:?}"))?;
    let checked = check_rows(&file).with_context(|| format!("{path:?} was not submitted"))?;
    let row_count = checked.rows.len() as u64;
    let mut config = connection.config.clone();
    config.response_timeout += SHARED_LINK_DURATION_PER_BYTE * checked.max_payload_bytes as u32;
    let signer = Arc::new(RunSigner::new(&connection.key));
    let client = Client::new(connection.consortium.clone(), signer.clone(), config)?;
    let states = RowStates::open_import(connection, &client, &signer, &checked).await?;
    let mut summary = Summary { row_count, ..Summary::default() };
    let (mut errors, mut certified_count) = (RowErrors::default(), 0u64);
    let result = submit_rows(&file, connection, &client, &signer, &checked, &states, |outcome| {
        match outcome {
            Ok(result) => {
                certified_count += 1;
                summary.new_count += u64::from(result.is_new);
                summary.existing_count += u64::from(!result.is_new);
                if let Some(results) = &mut results {
                    serde_json::to_writer(&mut *results, &result)?;
                    results.write_all(b"\n")?;
                }
            }
            Err(error) => errors.push_error(&error),
        }
        Ok(())
    });
    let mut signals = StopSignals::install()?;
    let result = tokio::select! {
        result = result => result.and_then(|()| errors.into_result()),
        name = signals.receive_signal() => Err(anyhow!("interrupted by {name}")),
    };
    drop(signals);
    result.with_context(|| {
        format!(
            "{certified_count} of {row_count} rows are certified; repeating the command records no \
             row twice"
        )
    })?;
    if let Some(results) = results {
        results.into_inner().map_err(io::IntoInnerError::into_error)?.finish()?;
    }
    if is_json {
        return print_json(&summary);
    }
    print_line(format_args!(
        "{row_count} rows certified: {} new, {} already recorded",
        summary.new_count, summary.existing_count
    ))
}

/// Passes each row's result, or its conflict, to `handle_outcome`. Any other failure ends the run.
async fn submit_rows(
    file: &Input,
    connection: &Connection,
    client: &Client,
    signer: &RunSigner,
    checked: &CheckedFile,
    states: &RowStates,
    mut handle_outcome: impl FnMut(Result<RowResult, RowError>) -> Result<()>,
) -> Result<()> {
    let (outcome_sender, mut outcomes) = mpsc::unbounded_channel();
    let mut row_senders = Vec::new();
    for home in choose_homes(connection, checked) {
        let (row_sender, rows) = mpsc::unbounded_channel();
        let client = client.clone_with_home(home)?;
        tokio::spawn(run_client(client, rows, outcome_sender.clone()));
        row_senders.push(row_sender);
    }
    let window_bytes = row_senders.len().min(2)
        * connection.get_consortium().get_genesis().lane_quota_bytes as usize;
    let mut scheduler = Scheduler::new(row_senders.len(), window_bytes);
    let mut rows = read_rows(file)?.enumerate().fuse();

    let progress_bar = create_progress_bar(checked.rows.len() as u64);
    let mut checked_rows = checked.rows.iter();
    loop {
        while scheduler.has_capacity()
            && let Some((index, row)) = rows.next()
        {
            let row = row.context(FILE_CHANGE_MESSAGE)?;
            let checked_hash = checked_rows.next().map(|row| row.row_hash);
            ensure!(checked_hash == Some(checked.hash_row(&row)), FILE_CHANGE_MESSAGE);
            let Row { mut record, is_text, .. } = row;
            record.request_id = states.get_request_id(record.request_id);
            let assignment = scheduler.assign_row(&record);
            let sender = &row_senders[assignment.client_index];
            // A client that has ended has sent its failure, which ends this loop.
            let _ = sender.send(RowJob {
                index,
                record,
                is_recorded: states.is_recorded[index],
                ignores_line_ends: is_text,
                assignment,
            });
        }
        if scheduler.is_idle() {
            break;
        }
        let outcome = connection.limit_wait(outcomes.recv()).await?;
        let (index, assignment, outcome) = outcome.expect("`outcome_sender` is not dropped");
        let line_number = checked.rows[index].line_number;
        handle_outcome(match outcome {
            Ok(CommitCertificate { entry, .. }) => Ok(RowResult {
                line: line_number,
                request_id: entry.request.get_key().request_id,
                position: entry.position,
                is_new: signer.take_signature(&entry.request.get_signature()),
            }),
            Err(error @ Error::Conflict(_)) => {
                Err(RowError { line_number, message: error.to_string() })
            }
            Err(error) => bail!("line {line_number}: {error}"),
        })?;
        scheduler.complete_row(assignment);
        progress_bar.inc(1);
    }
    ensure!(checked_rows.len() == 0, FILE_CHANGE_MESSAGE);
    Ok(())
}

/// Returns each client's home validator. A small file uses only the default one.
fn choose_homes(connection: &Connection, checked: &CheckedFile) -> Vec<Option<ValidatorIndex>> {
    let client_count = (checked.rows.len() as u64 / MIN_ROWS_PER_CLIENT)
        .max(checked.payload_bytes / MIN_PAYLOAD_BYTES_PER_CLIENT);
    if client_count <= 1 {
        return vec![connection.validator];
    }
    let homes = connection.shuffle_validators();
    let client_count =
        (client_count as usize).min(MAX_CLIENT_COUNT).min(MAX_CLIENTS_PER_VALIDATOR * homes.len());
    homes.into_iter().cycle().take(client_count).map(Some).collect()
}

/// It ends at the first failure other than a conflict, so that no later row of that trade commits.
async fn run_client(
    client: Client,
    mut rows: mpsc::UnboundedReceiver<RowJob>,
    outcomes: mpsc::UnboundedSender<Outcome>,
) {
    let mut submissions = FuturesUnordered::new();
    loop {
        let outcome: Outcome = tokio::select! {
                    biased;
                    Some(outcome) = submissions.next() => outcome,
                    Some(job) = rows.recv() => {
                        let RowJob { index, record, is_recorded, ignores_line_ends, assignment } = job;
                        let text_record = ignores_line_ends.then(|| record.clone());
        match client.start_row_submission(record, is_recorded).await {
                            Ok(submission) => {
                                let submission = submission.map(|it| ignore_line_ends(it, text_record));
                                submissions.push(submission.map(move |it| (index, assignment, it)));
                                continue;
                            }
                            Err(error) => {
                                // An earlier row's outcome may name the cause.
                                while let Some(Some(it)) = unconstrained(submissions.next()).now_or_never() {
                                    let _ = outcomes.send(it);
                                }
                                (index, assignment, Err(error))
                            }
                        }
                    }
                    else => return,
                };
        let is_recorded = matches!(outcome.2, Ok(_) | Err(Error::Conflict(_)));
        if outcomes.send(outcome).is_err() || !is_recorded {
            return;
        }
    }
}

/// Turns a conflict into a certificate if it differs from `record` only in its line ends.
fn ignore_line_ends(
    outcome: Result<CommitCertificate, Error>,
    record: Option<Record>,
) -> Result<CommitCertificate, Error> {
    let is_same_row = |request: &Request, record: &Record| {
        (request.get_kind(), request.get_trade_id()) == (record.kind, &record.trade_id)
            && normalize_line_ends(request.get_payload()) == normalize_line_ends(&record.payload)
    };
    match (outcome, record) {
        (Err(Error::Conflict(certificate)), Some(record))
            if is_same_row(&certificate.entry.request, &record) =>
        {
            Ok(*certificate)
        }
        (outcome, _) => outcome,
    }
}
