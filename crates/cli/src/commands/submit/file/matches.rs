//! Finds the rows that are identical to rows that another file has recorded (`docs/bulk.md`).

mod by_text;
mod forms;
mod opening;
mod released_copies;
mod scoped_records;

use std::fmt;
use std::io::{self, Write};
use std::pin::pin;

use anyhow::{Context, Result, anyhow, ensure};
use futures::TryStreamExt;
use kiravale_client::RequestOrigin;
use kiravale_client::record_file::{FileId, OwnRows, RowError};
use kiravale_types::{Position, Request, RequestId};

use self::forms::FileForms;
use self::opening::OpeningRow;
use super::input::{CheckedFile, Input, RowErrors, RowId};
use super::lookup::Lookup;
use crate::commands::connection::Connection;

const MATCH_ADVICE: &str = "If these rows are further events, add `--matching-rows new` to record them too.\n\
    If they are the recorded events, as in a corrected or extended file or one that release 0.1.0 began, add `--matching-rows existing`.\n\
    If there are both, give each further event a request_id and add `--matching-rows existing`.";
const UNKNOWN_FILE_ADVICE: &str = "This file may have recorded some of these rows itself; `kiravale timeline` shows when each was recorded.\n\
    Give each further event a request_id, and add `--matching-rows existing`.";
const RERUN_ADVICE: &str = "If this repeats an earlier run, add `--matching-rows existing` to confirm that.\n\
    If the rows are further events with the same text, give each of them a request_id.";
const DUPLICATE_ADVICE: &str = "A copy of this file with other line ends had rows in flight. Correct these records in the systems that read them.\n\
    Then add `--matching-rows existing` to get the results.";

/// The context of the refusal of a file whose rows were all recorded before the run.
#[derive(Debug)]
pub struct AllRowsRecorded;

/// The meaning of a row that is identical to a recorded row.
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
    end: Position,
    pub file_id: FileId,
    file: &'a CheckedFile,
    /// By the index of the row, the id under which it is submitted.
    request_ids: Vec<RequestId>,
    meaning: Option<MatchMeaning>,
    own_rows: OwnRows,
    /// By the index of the row.
    states: Vec<RowState>,
    /// Whether every id was recorded before the run, and the user has not confirmed a rerun.
    is_unconfirmed_rerun: bool,
    /// It is present until the ledger shows which line ends the file's ids hash.
    opening_row: Option<OpeningRow>,
    /// Whether an earlier release, or a copy that mixes line ends, may have other ids in flight.
    may_have_unknown_ids: bool,
    /// The index of each row that such a copy has recorded too, and the position of the later record.
    duplicates: Vec<(usize, Position)>,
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

impl AllRowsRecorded {
    pub const EXIT_CODE: u8 = 4;
}

impl fmt::Display for AllRowsRecorded {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("every row is already recorded")
    }
}

impl<'a> Matches<'a> {
    /// Looks the rows up, and fails if one is ambiguous.
    pub async fn find_rows(
        connection: &Connection,
        input: &Input,
        file: &'a CheckedFile,
        meaning: Option<MatchMeaning>,
    ) -> Result<Self> {
        let mut matches = Self::look_up_file(connection, input, file, meaning).await?;
        matches.is_unconfirmed_rerun = meaning != Some(MatchMeaning::Existing)
            && (0..file.rows.len()).all(|index| matches.is_recorded(index));
        if !matches.is_unconfirmed_rerun {
            matches.check_ambiguity()?;
        } else if file.rows.iter().all(|row| row.has_derived_id) {
            // An explicit id may be recorded with other content, which only its certificate shows.
            matches.check_rerun()?;
        }
        Ok(matches)
    }

    async fn look_up_file(
        connection: &Connection,
        input: &Input,
        file: &'a CheckedFile,
        meaning: Option<MatchMeaning>,
    ) -> Result<Self> {
        let lookup = Lookup::new(connection);
        let mut matches = Self {
            end: lookup.get_ledger_end().await?,
            file_id: file.file_id,
            file,
            request_ids: file.rows.iter().map(|row| row.request_id).collect(),
            meaning,
            own_rows: OwnRows::new(file.file_id),
            states: vec![RowState::Absent; file.rows.len()],
            is_unconfirmed_rerun: false,
            opening_row: None,
            may_have_unknown_ids: false,
            duplicates: Vec::new(),
        };
        if file.has_convertible_id {
            matches.match_rows_by_text(&lookup, input).await?;
        } else if file.rows.iter().any(|row| row.has_derived_id) {
            matches.match_rows_by_id(&lookup).await?;
            if !matches.records_foreign_rows() && matches.may_match_scoped_record(input)? {
                matches.states.fill(RowState::Absent);
                matches.match_rows_by_text(&lookup, input).await?;
            }
        }
        // A copy that had text in place of Base64 has another exclusion in its opening row.
        let indexes = Vec::from_iter((0..file.rows.len()).filter(|&it| matches.is_unproven(it)));
        if !indexes.is_empty() {
            let forms = FileForms::read_file(input, file, true)?;
            let exclusions = indexes.into_iter().map(|index| forms.compute_exclusion(file, index));
            matches.own_rows.add_labels(exclusions.collect());
        }
        Ok(matches)
    }

    /// Returns the current matches, with the `end` of these.
    async fn repeat_lookup(&self, connection: &Connection, input: &Input) -> Result<Self> {
        let matches = Self::look_up_file(connection, input, self.file, self.meaning).await?;
        Ok(Self { end: self.end, ..matches })
    }

    /// Fails if two copies of the file have recorded one row. `Existing` accepts earlier cases.
    pub async fn check_duplicates(&self, connection: &Connection, input: &Input) -> Result<()> {
        if !self.may_have_unknown_ids && self.duplicates.is_empty() {
            return Ok(());
        }
        let mut errors = RowErrors::default();
        let duplicates = match self.repeat_lookup(connection, input).await {
            Ok(matches) => matches.duplicates,
            // Every row has its outcome, which a failed look-up does not change.
            Err(error) => {
                let _ = writeln!(
                    io::stderr(),
                    "warning: the final check for duplicate records failed: {error:#}"
                );
                self.duplicates.clone()
            }
        };
        let start =
            if self.meaning == Some(MatchMeaning::Existing) { self.end } else { Position(0) };
        for (index, position) in duplicates.into_iter().filter(|it| it.1 >= start) {
            let message = format!("the row was recorded a second time, at position {position}");
            errors
                .push_error(&RowError { line_number: self.file.rows[index].line_number, message });
        }
        errors.into_result().map_err(|error| anyhow!("{error}\n{DUPLICATE_ADVICE}"))
    }

    /// Fails with [`AllRowsRecorded`] if the file may be either a rerun or further events.
    pub fn check_rerun(&self) -> Result<()> {
        if !self.is_unconfirmed_rerun {
            return Ok(());
        }
        self.check_ambiguity().and(Err(anyhow!(RERUN_ADVICE))).context(AllRowsRecorded)
    }

    /// Sets the id and the state of every row.
    async fn match_rows_by_id(&mut self, lookup: &Lookup<'_>) -> Result<()> {
        let mut indexes = Vec::from_iter(0..self.file.rows.len());
        self.look_up_rows(lookup, &indexes).await?;

        // An earlier run may have recorded the foreign rows under their scoped ids.
        indexes.retain(|&it| {
            self.file.rows[it].has_derived_id && self.states[it] == RowState::Foreign
        });
        for &index in &indexes {
            self.states[index] = RowState::Scoped { is_recorded: false };
            self.request_ids[index] = self.file_id.derive_scoped_id(self.request_ids[index]);
        }
        self.look_up_rows(lookup, &indexes).await?;
        for index in indexes {
            if !self.is_recorded(index) && self.meaning != Some(MatchMeaning::New) {
                self.states[index] = RowState::Foreign;
                self.request_ids[index] = self.file.rows[index].request_id;
            }
        }
        Ok(())
    }

    /// Returns the id under which the row at `index` is submitted.
    pub fn get_request_id(&self, index: usize) -> RequestId {
        self.request_ids[index]
    }

    pub fn is_recorded(&self, index: usize) -> bool {
        !matches!(self.states[index], RowState::Absent | RowState::Scoped { is_recorded: false })
    }

    /// Returns whether the row at `index` is unrecorded, and another file's record cannot replace it.
    pub fn needs_own_record(&self, index: usize) -> bool {
        self.file.rows[index].has_derived_id
            && self.meaning != Some(MatchMeaning::Existing)
            && !self.is_recorded(index)
    }

    /// Fails if `request`, which has the id of the row at `index`, does not record that row.
    pub fn check_certified_row(&self, index: usize, request: &Request) -> Result<()> {
        ensure!(
            !self.needs_own_record(index) || self.file_id.has_tagged(request.get_expires_at()),
            "line {}: an identical row was recorded from another file during this run\n{}",
            self.file.rows[index].line_number,
            self.meaning
                .map_or(MATCH_ADVICE, |_| "Repeat the command to record the remaining rows."),
        );
        Ok(())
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
        for (index, state) in self.states.iter().enumerate() {
            let RowId { line_number, has_derived_id, .. } = self.file.rows[index];
            let source = match state {
                _ if !has_derived_id || self.meaning == Some(MatchMeaning::Existing) => continue,
                RowState::Foreign => "another file, or another version of this one",
                _ if self.is_unproven(index) => {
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

    fn is_unproven(&self, index: usize) -> bool {
        self.states[index] == RowState::Tagged
            && !self.own_rows.is_proven(self.get_request_id(index))
    }

    async fn look_up_rows(&mut self, lookup: &Lookup<'_>, indexes: &[usize]) -> Result<()> {
        let request_ids = Vec::from_iter(indexes.iter().map(|&index| self.get_request_id(index)));
        let mut pages = pin!(lookup.find_requests(&request_ids, self.end));
        let mut offset = 0;
        while let Some(page) = pages.try_next().await? {
            self.add_origins(&indexes[offset..], &page);
            offset += page.len();
        }
        Ok(())
    }

    fn add_origins(&mut self, indexes: &[usize], origins: &[Option<RequestOrigin>]) {
        for (&index, origin) in indexes.iter().zip(origins) {
            origin.inspect(|&origin| self.add_origin(index, origin));
        }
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
