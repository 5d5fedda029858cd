//! Finds the rows that are identical to rows that another file has recorded (`docs/bulk.md`).

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use kiravale_client::Error;
use kiravale_client::record_file::{FileId, RowError};
use kiravale_proto::MAX_LOOKUP_ID_COUNT;
use kiravale_types::{Position, RequestId};

use super::input::{CheckedFile, RowErrors};
use crate::commands::connection::Connection;

/// At a round trip of 300 ms, this many calls look up 100,000 rows per second.
const CONCURRENT_LOOKUP_COUNT: usize = 8;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A key that was just registered is refused until the validators have committed its entry.
const MAX_KEY_REFUSAL_COUNT: u32 = 8;
const MATCH_ADVICE: &str = "If these rows are further events, add `--matching-rows new` to record them too.\n\
    If they are the recorded events, as in a corrected or extended file, add `--matching-rows existing`.\n\
    If there are both, give each further event a request_id and add `--matching-rows existing`.";

/// The meaning of a row that is identical to a recorded row of another file.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum MatchMeaning {
    /// A further event: record it too, once for this file
    New,
    /// The recorded event: do not record it again
    Existing,
}

/// How a file relates to the ledger at the start of a run.
pub struct Matches {
    /// Every entry that was certified before the run is before this position.
    pub end: Position,
    /// The lines of the rows that take [`FileId::derive_scoped_id`].
    pub scoped_lines: HashSet<u64>,
}

/// Fails if a row matches another file's and `meaning` is `None`.
pub async fn find_matches(
    connection: &Connection,
    file: &CheckedFile,
    meaning: Option<MatchMeaning>,
) -> Result<Matches> {
    let head = retry_read(connection, || connection.client.get_latest_head()).await?;
    let end = Position(head.map_or(0, |head| head.header.entry_count));
    let mut chunks = stream::iter(file.derived_ids.chunks(MAX_LOOKUP_ID_COUNT))
        .map(|rows| find_foreign_rows(connection, file.id, rows, end))
        .buffered(CONCURRENT_LOOKUP_COUNT);
    let (mut scoped_lines, mut errors) = (HashSet::new(), RowErrors::default());
    while let Some(rows) = chunks.try_next().await? {
        for (line_number, has_scoped_record) in rows {
            if has_scoped_record || meaning == Some(MatchMeaning::New) {
                scoped_lines.insert(line_number);
            } else if meaning.is_none() {
                errors.push_error(&build_match_error(line_number));
            }
        }
    }
    errors.into_result().map_err(|error| anyhow!("{error}\n{MATCH_ADVICE}"))?;
    Ok(Matches { end, scoped_lines })
}

pub fn build_match_error(line_number: u64) -> RowError {
    let message =
        "an identical row is already recorded from another file, or another version of this one";
    RowError { line_number, message: message.into() }
}

/// Returns the line of each of `rows` whose id another file has recorded, and whether an earlier
/// run of this file has recorded the row under its scoped id.
async fn find_foreign_rows(
    connection: &Connection,
    file_id: FileId,
    rows: &[(u64, RequestId)],
    end: Position,
) -> Result<Vec<(u64, bool)>> {
    let find_requests = async |ids: Vec<RequestId>| {
        retry_read(connection, || connection.client.find_requests(&ids, end)).await
    };
    let expiries = find_requests(rows.iter().map(|&(_, id)| id).collect()).await?;
    let (line_numbers, scoped_ids): (Vec<_>, _) = (rows.iter().zip(expiries))
        .filter(|(_, expiry)| expiry.is_some_and(|expiry| !file_id.has_tagged(expiry)))
        .map(|(&(line_number, id), _)| (line_number, file_id.derive_scoped_id(id)))
        .unzip();
    let scoped_expiries = find_requests(scoped_ids).await?;
    Ok(line_numbers.into_iter().zip(scoped_expiries.iter().map(Option::is_some)).collect())
}

/// Repeats `read` until the timeout, as a submission is during a mode switch or an outage.
async fn retry_read<T, F: Future<Output = Result<T, Error>>>(
    connection: &Connection,
    read: impl Fn() -> F,
) -> Result<T> {
    let mut last_error = None;
    let attempts = async {
        for attempt_count in 1.. {
            match read().await {
                Err(error @ Error::Unauthenticated { .. })
                    if attempt_count > MAX_KEY_REFUSAL_COUNT =>
                {
                    return Err(error);
                }
                Err(error) => last_error = Some(error),
                Ok(value) => return Ok(value),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        unreachable!("the timeout ends the loop")
    };
    let result = connection.limit_wait(attempts).await;
    let cause = last_error.map_or_else(String::new, |error| format!(" ({error})"));
    Ok(result.with_context(|| format!("cannot look up the rows{cause}"))??)
}
