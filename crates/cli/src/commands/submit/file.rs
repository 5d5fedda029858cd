//! `kiravale submit --file`: checks every row, and then submits all of them.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufReader, BufWriter, Seek, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kiravale_client::record_file::{RecordReader, Row, RowError};
use kiravale_client::{Client, ClientConfig, Error};
use kiravale_types::{CommitCertificate, Position, RequestId, Timestamp, ValidatorIndex};
use rand::seq::SliceRandom;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::commands::connection::Connection;
use crate::output::{OutputFile, create_progress_bar, print_json, print_line};
use crate::signals::StopSignals;

/// Each client submits to another validator, whose lane and uplink limit its rate.
const MAX_CLIENT_COUNT: usize = 16;
const MIN_ROWS_PER_CLIENT: u64 = 500;
const MAX_REPORTED_ERROR_COUNT: usize = 20;
/// An upper bound of a request's size without its payload.
const REQUEST_OVERHEAD_BYTES: usize = 340;

#[derive(Default, Serialize)]
struct Summary {
    row_count: u64,
    new_count: u64,
    /// Rows that an earlier run had submitted.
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

/// The first errors of a file, and the number of all.
#[derive(Default)]
struct RowErrors {
    messages: Vec<String>,
    count: u64,
}

/// The line of a row and the outcome of its submission.
type Outcome = (u64, Result<CommitCertificate, Error>);

pub async fn submit_file(
    path: &Path,
    results_path: Option<&Path>,
    is_json: bool,
    connection: &Connection,
) -> Result<()> {
    let mut results = results_path.map(OutputFile::create).transpose()?.map(BufWriter::new);
    let file = open_seekable_file(path).with_context(|| format!("cannot read {path:?}"))?;
    let row_count = check_rows(&file).with_context(|| format!("{path:?} was not submitted"))?;
    let mut summary = Summary { row_count, ..Summary::default() };
    let mut errors = RowErrors::default();
    let result = submit_rows(&file, connection, row_count, |outcome| {
        match outcome {
            Ok(result) => {
                *if result.is_new {
                    &mut summary.new_count
                } else {
                    &mut summary.existing_count
                } += 1;
                if let Some(results) = &mut results {
                    serde_json::to_writer(&mut *results, &result)?;
                    results.write_all(b"\n")?;
                }
            }
            Err(error) => errors.push_error(&error),
        }
        Ok(())
    });
    let result = result.await;
    let Summary { new_count, existing_count, .. } = summary;
    let certified_count = new_count + existing_count;
    result.and_then(|()| errors.into_result()).with_context(|| {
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
        "{row_count} rows certified: {new_count} new, {existing_count} already recorded"
    ))
}

/// Copies a pipe to a temporary file, because the rows are read twice.
fn open_seekable_file(path: &Path) -> io::Result<File> {
    let mut file = File::open(if path == Path::new("-") { Path::new("/dev/stdin") } else { path })?;
    if file.metadata()?.is_file() {
        return Ok(file);
    }
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut file, &mut copy)?;
    Ok(copy)
}

fn read_rows(file: &File) -> Result<impl Iterator<Item = Result<Row, RowError>> + use<>> {
    let mut file = file.try_clone()?;
    file.rewind()?;
    let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file);
    Ok(RecordReader::new(BufReader::with_capacity(1 << 16, text)))
}

/// Returns the number of rows, if all are valid.
fn check_rows(file: &File) -> Result<u64> {
    let (mut row_count, mut errors) = (0, RowErrors::default());
    for row in read_rows(file)? {
        row.map_or_else(|error| errors.push_error(&error), |_| row_count += 1);
    }
    errors.into_result().map(|()| row_count)
}

/// Passes each row's result, or its conflict, to `handle_outcome`. Any other failure ends the run.
async fn submit_rows(
    file: &File,
    connection: &Connection,
    row_count: u64,
    mut handle_outcome: impl FnMut(Result<RowResult, RowError>) -> Result<()>,
) -> Result<()> {
    let config = ClientConfig { is_ordered: true, ..connection.config.clone() };
    // A recorded request that expires earlier was signed before this run.
    let first_expiry = Timestamp::read_system_clock().saturating_add(config.request_lifetime);
    let (outcome_sender, mut outcomes) = mpsc::unbounded_channel();
    let mut row_senders = Vec::new();
    for home in choose_homes(connection, row_count) {
        let (row_sender, rows) = mpsc::unbounded_channel();
        let client = connection.create_client(ClientConfig { home, ..config.clone() })?;
        tokio::spawn(run_client(client, rows, outcome_sender.clone()));
        row_senders.push(row_sender);
    }
    drop(outcome_sender);
    let window_bytes = row_senders.len().min(2)
        * connection.get_consortium().get_genesis().lane_quota_bytes as usize;
    let distribution = tokio::spawn(distribute_rows(read_rows(file)?, row_senders, window_bytes));

    let (mut signals, progress_bar) = (StopSignals::install()?, create_progress_bar(row_count));
    let mut outcome_count = 0;
    loop {
        let outcome = tokio::select! {
            outcome = connection.limit_wait(outcomes.recv()) => outcome?,
            name = signals.receive_signal() => bail!("interrupted by {name}"),
        };
        let Some((line_number, outcome)) = outcome else { break };
        handle_outcome(match outcome {
            Ok(CommitCertificate { entry, .. }) => Ok(RowResult {
                line: line_number,
                request_id: entry.request.get_key().request_id,
                position: entry.position,
                is_new: entry.request.get_expires_at() >= first_expiry,
            }),
            Err(error @ Error::Conflict(_)) => {
                Err(RowError { line_number, message: error.to_string() })
            }
            Err(error) => bail!("line {line_number}: {error}"),
        })?;
        outcome_count += 1;
        progress_bar.inc(1);
    }
    distribution.await?.context("the file changed while it was submitted")?;
    ensure!(outcome_count == row_count, "the file changed while it was submitted");
    Ok(())
}

/// Returns each client's home validator. A small file uses only the default one.
fn choose_homes(connection: &Connection, row_count: u64) -> Vec<Option<ValidatorIndex>> {
    let client_count = ((row_count / MIN_ROWS_PER_CLIENT) as usize).clamp(1, MAX_CLIENT_COUNT);
    if client_count == 1 || connection.validator.is_some() {
        return vec![connection.validator; client_count];
    }
    let mut homes: Vec<_> = connection.get_consortium().get_committee().iter_validators().collect();
    homes.shuffle(&mut rand::rng());
    homes.into_iter().cycle().take(client_count).map(Some).collect()
}

/// Sends all rows of one trade to one ordered client, so that they are recorded in file order. At
/// most `window_bytes` are in flight.
async fn distribute_rows(
    rows: impl Iterator<Item = Result<Row, RowError>>,
    senders: Vec<mpsc::UnboundedSender<(Row, OwnedSemaphorePermit)>>,
    window_bytes: usize,
) -> Result<()> {
    let (window, hasher) = (Arc::new(Semaphore::new(window_bytes)), RandomState::new());
    for row in rows {
        let row = row?;
        let byte_count = row.record.payload.len() + REQUEST_OVERHEAD_BYTES;
        let permit = window.clone().acquire_many_owned(byte_count as u32).await?;
        let index = hasher.hash_one(&row.record.trade_id) as usize % senders.len();
        senders[index].send((row, permit))?;
    }
    Ok(())
}

async fn run_client(
    client: Client,
    mut rows: mpsc::UnboundedReceiver<(Row, OwnedSemaphorePermit)>,
    outcomes: mpsc::UnboundedSender<Outcome>,
) {
    let mut submissions = FuturesUnordered::new();
    loop {
        let outcome = tokio::select! {
            biased;
            Some(outcome) = submissions.next() => outcome,
            Some((row, permit)) = rows.recv() => match client.start_submission(row.record).await {
                Ok(submission) => {
                    submissions.push(submission.map(move |outcome| {
                        drop(permit);
                        (row.line_number, outcome)
                    }));
                    continue;
                }
                Err(error) => (row.line_number, Err(error)),
            },
            else => return,
        };
        if outcomes.send(outcome).is_err() {
            return;
        }
    }
}

impl RowErrors {
    fn push_error(&mut self, error: &RowError) {
        self.count += 1;
        if self.messages.len() < MAX_REPORTED_ERROR_COUNT {
            self.messages.push(error.to_string());
        }
    }

    fn into_result(self) -> Result<()> {
        ensure!(self.count == 0, "bad rows: {}\n{}", self.count, self.messages.join("\n"));
        Ok(())
    }
}
