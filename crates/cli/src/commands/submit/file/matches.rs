//! Finds the rows that are identical to rows that another file has recorded (`docs/bulk.md`).

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use kiravale_client::record_file::{OwnRows, RowError};
use kiravale_client::{Error, RequestOrigin};
use kiravale_proto::MAX_LOOKUP_ID_COUNT;
use kiravale_types::{Position, Request, RequestId};

use super::input::{CheckedFile, RowErrors, RowId};
use crate::commands::connection::Connection;

/// At a round trip of 300 ms, this many calls look up 100,000 rows per second.
const CONCURRENT_LOOKUP_COUNT: usize = 8;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A key that was just registered is refused until the validators have committed its entry.
const MAX_KEY_REFUSAL_COUNT: u32 = 8;
const MATCH_ADVICE: &str = "If these rows are further events, add `--matching-rows new` to record them too.\n\
    If they are the recorded events, as in a corrected or extended file, add `--matching-rows existing`.\n\
    If there are both, give each further event a request_id and add `--matching-rows existing`.";
const UNKNOWN_FILE_ADVICE: &str = "This file may have recorded some of these rows itself; `kiravale timeline` shows when each was recorded.\n\
    Give each further event a request_id, and add `--matching-rows existing`.";

/// The meaning of a row that is identical to a recorded row of another file.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum MatchMeaning {
    /// A further event: record it too, once for this file
    New,
    /// The recorded event: do not record it again
    Existing,
}

/// How a file relates to the ledger.
pub struct Matches<'a> {
    /// Every entry that was certified before the run is before this position.
    pub end: Position,
    file: &'a CheckedFile,
    meaning: Option<MatchMeaning>,
    own_rows: OwnRows,
    /// By the index of the row.
    states: Vec<RowState>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RowState {
    Absent,
    /// It is recorded with this file's tag.
    Tagged,
    /// Another file has recorded it.
    Foreign,
    /// As `Foreign`, and this file records it again under `FileId::derive_scoped_id`.
    Scoped {
        is_recorded: bool,
    },
}

impl<'a> Matches<'a> {
    /// Looks the rows up, and fails if one is ambiguous.
    pub async fn find_rows(
        connection: &Connection,
        file: &'a CheckedFile,
        meaning: Option<MatchMeaning>,
    ) -> Result<Self> {
        let head = retry_read(connection, || connection.client.get_latest_head()).await?;
        let end = Position(head.map_or(0, |head| head.header.entry_count));
        let (own_rows, states) = (OwnRows::new(file.id), vec![RowState::Absent; file.rows.len()]);
        let mut matches = Self { end, file, meaning, own_rows, states };
        if !file.rows.iter().any(|row| row.has_derived_id) {
            return Ok(matches);
        }
        matches.look_up_rows(connection, &Vec::from_iter(0..file.rows.len())).await?;

        // An earlier run may have recorded them under their scoped ids.
        let is_foreign = |&index: &usize| {
            file.rows[index].has_derived_id && matches.states[index] == RowState::Foreign
        };
        let foreign_indexes = Vec::from_iter((0..file.rows.len()).filter(is_foreign));
        for &index in &foreign_indexes {
            matches.states[index] = RowState::Scoped { is_recorded: false };
        }
        matches.look_up_rows(connection, &foreign_indexes).await?;
        for index in foreign_indexes {
            if !matches.is_recorded(index) && meaning != Some(MatchMeaning::New) {
                matches.states[index] = RowState::Foreign;
            }
        }
        matches.check_ambiguity().map(|()| matches)
    }

    /// Returns the id under which the row at `index` is submitted.
    pub fn get_request_id(&self, index: usize) -> RequestId {
        let request_id = self.file.rows[index].request_id;
        match self.states[index] {
            RowState::Scoped { .. } => self.file.id.derive_scoped_id(request_id),
            _ => request_id,
        }
    }

    pub fn is_recorded(&self, index: usize) -> bool {
        !matches!(self.states[index], RowState::Absent | RowState::Scoped { is_recorded: false })
    }

    /// Takes the request in the certificate of the row at `index`.
    pub fn add_certified_row(&mut self, index: usize, request: &Request) {
        if !self.is_recorded(index) {
            self.add_origin(index, request.into());
        }
    }

    /// Fails if a recorded row may be another file's, unless that is what the user means.
    pub fn check_ambiguity(&self) -> Result<()> {
        let mut errors = RowErrors::default();
        let mut advice = MATCH_ADVICE;
        for (row, state) in self.file.rows.iter().zip(&self.states) {
            let RowId { line_number, request_id, has_derived_id } = *row;
            let source = match state {
                _ if !has_derived_id || self.meaning == Some(MatchMeaning::Existing) => continue,
                RowState::Foreign => "another file, or another version of this one",
                RowState::Tagged if !self.own_rows.is_proven(request_id) => {
                    advice = UNKNOWN_FILE_ADVICE;
                    "a file that cannot be identified"
                }
                _ => continue,
            };
            let message = format!("an identical row is already recorded from {source}");
            errors.push_error(&RowError { line_number, message });
        }
        errors.into_result().map_err(|error| anyhow!("{error}\n{advice}"))
    }

    async fn look_up_rows(&mut self, connection: &Connection, indexes: &[usize]) -> Result<()> {
        let request_ids = Vec::from_iter(indexes.iter().map(|&index| self.get_request_id(index)));
        let end = self.end;
        let mut pages = stream::iter(request_ids.chunks(MAX_LOOKUP_ID_COUNT))
            .map(|ids| retry_read(connection, move || connection.client.find_requests(ids, end)))
            .buffered(CONCURRENT_LOOKUP_COUNT);
        let mut indexes = indexes.iter();
        while let Some(page) = pages.try_next().await? {
            for (origin, &index) in page.into_iter().zip(&mut indexes) {
                origin.inspect(|&origin| self.add_origin(index, origin));
            }
        }
        Ok(())
    }

    fn add_origin(&mut self, index: usize, origin: RequestOrigin) {
        let is_tagged = self.own_rows.add_row(self.get_request_id(index), origin);
        self.states[index] = match self.states[index] {
            RowState::Scoped { .. } => RowState::Scoped { is_recorded: true },
            _ if is_tagged => RowState::Tagged,
            _ => RowState::Foreign,
        };
    }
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
