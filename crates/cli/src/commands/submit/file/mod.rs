//! `kiravale submit --file`: checks every row, and then submits all of them.

mod admission;
mod earlier_import;
mod input;
mod lookup;
mod recipients;
mod row_states;
mod scheduler;
mod signer;
mod window;

use std::collections::HashSet;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kiravale_client::record_file::{ImportId, Row, RowError};
use kiravale_client::{Client, Error, Submission};
use kiravale_types::{CommitCertificate, Position, RequestId, ValidatorIndex};
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::task::unconstrained;

use self::admission::{Admission, AdmittedRow};
use self::input::{CheckedFile, Input, RowErrors, check_file, open_seekable_file, read_rows};
use self::row_states::{RowState, RowStates};
use self::scheduler::{Assignment, Scheduler};
use self::signer::RunSigner;
use crate::commands::connection::Connection;
use crate::commands::stream::StreamRejected;
use crate::output::{OutputFile, create_progress_bar, print_json, print_line};
use crate::signals::StopSignals;
use crate::stream_text::describe_rejection;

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
    /// With streams: the rejected rows, and the rows that follow one in its trade or stream.
    #[serde(skip_serializing_if = "Option::is_none")]
    rejected_count: Option<u64>,
}

/// One line of `--results-output`.
#[derive(Serialize)]
struct RowResult {
    line: u64,
    request_id: RequestId,
    /// That of the record, which a rejected row lacks.
    position: Option<Position>,
    is_new: bool,
    /// Why the row is not recorded.
    #[serde(skip_serializing_if = "Option::is_none")]
    rejection: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rejection_position: Option<Position>,
    /// That of the entry with the row's id and other content.
    #[serde(skip_serializing_if = "Option::is_none")]
    conflict_position: Option<Position>,
}

struct RowJob {
    index: usize,
    state: RowState,
    /// Whether a record with other line ends is the same row, and so no conflict.
    is_text: bool,
    assignment: Assignment,
}

/// The index of a row, its assignment and the outcome of its submission.
type Outcome = (usize, Assignment, Result<CommitCertificate, Error>);

pub async fn submit_file(
    path: &Path,
    results_path: Option<&Path>,
    import_id: Option<ImportId>,
    recipients: Option<Vec<String>>,
    is_json: bool,
    mut connection: Connection,
) -> Result<()> {
    let mut results = results_path.map(OutputFile::create).transpose()?.map(BufWriter::new);
    let file = open_seekable_file(path, import_id, recipients)
        .with_context(|| format!("cannot read {path:?}"))?;
    let is_encrypted = !connection.config.encryption_keys.is_empty();
    let checked = check_file(&file, &connection, is_encrypted)
        .await
        .with_context(|| format!("{path:?} was not submitted"))?;
    let row_count = checked.rows.len() as u64;
    let mut config = connection.config.clone();
    config.response_timeout += SHARED_LINK_DURATION_PER_BYTE * checked.max_payload_bytes as u32;
    if !checked.predecessor_ids.is_empty() {
        // A row must not expire while the command waits for its `after`.
        config.request_lifetime = config.request_lifetime.saturating_add(connection.timeout);
    }
    let signer = Arc::new(RunSigner::new(&connection.key));
    // A timeout reports the last failure of this client.
    connection.client = Client::new(connection.consortium.clone(), signer.clone(), config)?;
    let connection = &connection;
    let mut refused_indexes = HashSet::new();
    if is_encrypted {
        let result = recipients::check_recipients(connection, &file, &checked).await;
        refused_indexes = result.with_context(|| format!("{path:?} was not submitted"))?;
    }
    if let Some(import) = &checked.import {
        let result = earlier_import::check_earlier_import(connection, &file, import).await;
        result.with_context(|| format!("{path:?} was not submitted"))?;
    }
    let states = RowStates::open_import(connection, &signer, &checked).await?;
    let (rejected_count, mut rejections) = (checked.has_streams.then_some(0), RowErrors::default());
    let mut summary = Summary { row_count, rejected_count, ..Summary::default() };
    let (mut has_conflict, mut certified_count) = (false, 0u64);
    let result =
        submit_rows(&file, connection, &signer, &checked, &states, &refused_indexes, |result| {
            has_conflict |= result.conflict_position.is_some();
            if let Some(message) = result.rejection.clone() {
                *summary.rejected_count.get_or_insert(0) += 1;
                rejections.push_error(&RowError { line_number: result.line, message });
            } else {
                certified_count += 1;
                summary.new_count += u64::from(result.is_new);
                summary.existing_count += u64::from(!result.is_new);
            }
            if let Some(results) = &mut results {
                serde_json::to_writer(&mut *results, &result)?;
                results.write_all(b"\n")?;
            }
            Ok(())
        });
    let mut signals = StopSignals::install()?;
    let result = tokio::select! {
        result = result => result,
        name = signals.receive_signal() => Err(anyhow!("interrupted by {name}")),
    };
    drop(signals);
    let progress = format!(
        "{certified_count} of {row_count} rows are certified; repeating the command records no row twice"
    );
    result.with_context(|| progress.clone())?;
    if let Some(results) = results {
        results.into_inner().map_err(io::IntoInnerError::into_error)?.finish()?;
    }
    if has_conflict {
        return rejections.into_result().context(progress);
    }
    if is_json {
        print_json(&summary)?;
    } else {
        print_line(format_args!(
            "{certified_count} rows certified: {} new, {} already recorded",
            summary.new_count, summary.existing_count
        ))?;
    }
    rejections.into_result().context(StreamRejected)
}

/// Passes each row's result to `handle_outcome`. A failure that is not final ends the run.
async fn submit_rows(
    file: &Input,
    connection: &Connection,
    signer: &RunSigner,
    checked: &CheckedFile,
    states: &RowStates,
    refused_indexes: &HashSet<usize>,
    mut handle_outcome: impl FnMut(RowResult) -> Result<()>,
) -> Result<()> {
    let (outcome_sender, mut outcomes) = mpsc::unbounded_channel();
    let mut row_senders = Vec::new();
    for home in choose_homes(connection, checked) {
        let (row_sender, rows) = mpsc::unbounded_channel();
        let client = connection.client.clone_with_home(home)?;
        tokio::spawn(run_client(client, rows, outcome_sender.clone()));
        row_senders.push(row_sender);
    }
    let window_bytes = row_senders.len().min(2)
        * connection.get_consortium().get_genesis().lane_quota_bytes as usize;
    let mut scheduler = Scheduler::new(row_senders.len(), window_bytes);
    let mut rows = read_rows(file)?.enumerate().fuse();
    let mut admission = Admission::new(&checked.predecessor_ids);
    let send_row = |mut row: AdmittedRow<RowJob>| {
        row.is_refused |= refused_indexes.contains(&row.data.index);
        // A client that has ended has sent its failure, which ends the loop.
        let _ = row_senders[row.data.assignment.client_index].send(row);
    };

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
            let state = states.states[index];
            let job = RowJob { index, state, is_text, assignment };
            admission.admit_row(record, state, job).into_iter().for_each(send_row);
        }
        if scheduler.is_idle() {
            break;
        }
        let outcome = connection.limit_wait(outcomes.recv()).await?;
        let (index, assignment, outcome) = outcome.expect("`outcome_sender` is not dropped");
        let line_number = checked.rows[index].line_number;
        admission.complete_row(states.get_request_id(checked.rows[index].request_id), &outcome);
        let unrecorded = RowResult {
            line: line_number,
            request_id: checked.rows[index].request_id,
            position: None,
            is_new: false,
            rejection: None,
            rejection_position: None,
            conflict_position: None,
        };
        handle_outcome(match outcome {
            Ok(CommitCertificate { entry, .. }) => RowResult {
                request_id: entry.request.get_key().request_id,
                position: Some(entry.position),
                is_new: signer.take_signature(&entry.request.get_signature()),
                ..unrecorded
            },
            Err(Error::StreamRejected(certificate)) => RowResult {
                rejection: describe_rejection(
                    &certificate.entry,
                    &connection.get_consortium().get_committee(),
                )
                .map(|cause| format!("{cause}. {}", Error::REJECTION_NOTE)),
                rejection_position: Some(certificate.entry.position),
                ..unrecorded
            },
            // Any other cause than a rejection or a conflict ends the run with its own outcome.
            Err(Error::PredecessorFailed) => RowResult {
                rejection: Some(
                    "an earlier row of its trade or stream, or its `after`, is not recorded".into(),
                ),
                ..unrecorded
            },
            Err(ref error @ Error::Conflict(ref certificate)) => RowResult {
                rejection: Some(error.to_string()),
                conflict_position: Some(certificate.entry.position),
                ..unrecorded
            },
            Err(error) => bail!("line {line_number}: {error}"),
        })?;
        if outcomes.is_empty() {
            admission.release_rows().into_iter().for_each(send_row);
        }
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
    // The rows of one stream keep their order only within one client.
    if client_count <= 1 || checked.has_streams {
        return vec![connection.validator];
    }
    let homes = connection.shuffle_validators();
    let client_count =
        (client_count as usize).min(MAX_CLIENT_COUNT).min(MAX_CLIENTS_PER_VALIDATOR * homes.len());
    homes.into_iter().cycle().take(client_count).map(Some).collect()
}

async fn start_row(client: &Client, row: AdmittedRow<&RowJob>) -> Result<Submission, Error> {
    let AdmittedRow { record, is_refused, named_row, data: &RowJob { state, is_text, .. } } = row;
    if is_refused {
        return client.start_refused_row(record, is_text).await;
    }
    if let Some(named_row) = named_row {
        return client.start_linked_row(record, is_text, named_row).await;
    }
    // A row without streams conflicts with a rejection, also behind a failure, and fails its trade.
    let is_conflict = state == RowState::Rejected && record.streams.is_empty();
    if is_conflict {
        drop(client.start_refused_row(record.clone(), is_text).await?);
    }
    client.start_row_submission(record, is_conflict || state == RowState::Recorded, is_text).await
}

/// It ends at the first failure that is no row's result, so that no later row of that trade commits.
async fn run_client(
    client: Client,
    mut rows: mpsc::UnboundedReceiver<AdmittedRow<RowJob>>,
    outcomes: mpsc::UnboundedSender<Outcome>,
) {
    let mut submissions = FuturesUnordered::new();
    loop {
        let outcome: Outcome = tokio::select! {
            biased;
            Some(outcome) = submissions.next() => outcome,
            Some(AdmittedRow { record, is_refused, named_row, data }) = rows.recv() => {
                let row = AdmittedRow { record, is_refused, named_row, data: &data };
                let result = start_row(&client, row).await;
                let RowJob { index, assignment, .. } = data;
                match result {
                    Ok(submission) => {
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
        let is_final = matches!(
            outcome.2,
            Ok(_) | Err(Error::Conflict(_) | Error::StreamRejected(_) | Error::PredecessorFailed)
        );
        if outcomes.send(outcome).is_err() || !is_final {
            return;
        }
    }
}
