//! Finds the rows that are identical to rows that another file has recorded (`docs/bulk.md`).

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::fmt;
use std::pin::pin;

use anyhow::{Context, Result, anyhow};
use futures::TryStreamExt;
use kiravale_client::RequestOrigin;
use kiravale_client::record_file::{FileId, LEGACY_ID_COUNT, OwnRows, RowError};
use kiravale_types::{Position, Request, RequestId};

use super::input::{CheckedFile, RowErrors, RowId};
use super::lookup::Lookup;
use crate::commands::connection::Connection;

const MATCH_ADVICE: &str = "If these rows are further events, add `--matching-rows new` to record them too.\n\
    If they are the recorded events, as in a corrected or extended file, add `--matching-rows existing`.\n\
    If there are both, give each further event a request_id and add `--matching-rows existing`.";
const UNKNOWN_FILE_ADVICE: &str = "This file may have recorded some of these rows itself; `kiravale timeline` shows when each was recorded.\n\
    Give each further event a request_id, and add `--matching-rows existing`.";
const RERUN_ADVICE: &str = "If this repeats an earlier run, add `--matching-rows existing` to confirm that.\n\
    If the rows are further events with the same text, give each of them a request_id.";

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
    pub end: Position,
    pub file_id: FileId,
    file: &'a CheckedFile,
    /// Which of their `LegacyIds` the rows have in place of their ids.
    legacy_index: Option<usize>,
    /// By the index of the row, the id of a match that has other line ends and a legacy id.
    matching_ids: HashMap<usize, RequestId>,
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
        file: &'a CheckedFile,
        meaning: Option<MatchMeaning>,
    ) -> Result<Self> {
        let end = Lookup::new(connection).get_ledger_end().await?;
        let mut matches = Self::new(file, None, meaning, end);
        if !file.rows.iter().any(|row| row.has_derived_id) {
            return Ok(matches);
        }
        matches.classify_rows(connection, &Vec::from_iter(0..file.rows.len())).await?;
        if !file.legacy_ids.is_empty() {
            matches = matches.find_legacy_rows(connection).await?;
        }
        let result = matches.check_ambiguity();
        if meaning != Some(MatchMeaning::Existing)
            && (0..file.rows.len()).all(|index| matches.is_recorded(index))
        {
            return result.and(Err(anyhow!(RERUN_ADVICE))).context(AllRowsRecorded);
        }
        result.map(|()| matches)
    }

    fn new(
        file: &'a CheckedFile,
        legacy_index: Option<usize>,
        meaning: Option<MatchMeaning>,
        end: Position,
    ) -> Self {
        let mut file_id = FileId::default();
        (0..file.rows.len()).for_each(|it| file_id.add_row(file.get_row_id(it, legacy_index)));
        let (own_rows, states) = (OwnRows::new(file_id), vec![RowState::Absent; file.rows.len()]);
        let matching_ids = HashMap::new();
        Self { end, file_id, file, legacy_index, matching_ids, meaning, own_rows, states }
    }

    /// Sets the states of the rows at `indexes`.
    async fn classify_rows(&mut self, connection: &Connection, indexes: &[usize]) -> Result<()> {
        self.look_up_rows(connection, indexes).await?;

        // An earlier run may have recorded them under their scoped ids.
        let is_foreign = |&index: &usize| {
            self.file.rows[index].has_derived_id && self.states[index] == RowState::Foreign
        };
        let foreign_indexes = Vec::from_iter(indexes.iter().copied().filter(is_foreign));
        for &index in &foreign_indexes {
            self.states[index] = RowState::Scoped { is_recorded: false };
        }
        self.look_up_rows(connection, &foreign_indexes).await?;
        for index in foreign_indexes {
            if !self.is_recorded(index) && self.meaning != Some(MatchMeaning::New) {
                self.states[index] = RowState::Foreign;
            }
        }
        Ok(())
    }

    /// Looks the rows up under their `LegacyIds` too. A file keeps the ids under which it was
    /// begun, and rows under any others are another file's.
    async fn find_legacy_rows(self, connection: &Connection) -> Result<Self> {
        let Self { file, meaning, end, .. } = self;
        // Any other row has one id, which is absent or is this file's.
        let indexes = Vec::from_iter((0..file.rows.len()).filter(|index| {
            file.legacy_ids.contains_key(index)
                || !matches!(self.states[*index], RowState::Absent | RowState::Tagged)
        }));
        let mut candidates = vec![self];
        for legacy_index in 0..LEGACY_ID_COUNT {
            let mut candidate = Self::new(file, Some(legacy_index), meaning, end);
            if candidates.iter().all(|other| other.file_id != candidate.file_id) {
                candidate.classify_rows(connection, &indexes).await?;
                candidates.push(candidate);
            }
        }
        // The first release wrote no tag, and further rows of its run may still be in flight.
        let rank_candidate = |&index: &usize| {
            let candidate: &Self = &candidates[index];
            let recorded_count =
                file.legacy_ids.keys().filter(|&&it| candidate.is_recorded(it)).count();
            (candidate.has_own_row(), recorded_count, Reverse(index))
        };
        let mut matches =
            candidates.remove((0..candidates.len()).max_by_key(rank_candidate).unwrap_or(0));
        if meaning == Some(MatchMeaning::New) {
            return Ok(matches);
        }
        // No record matches two rows.
        let mut used_ids: HashSet<_> =
            file.legacy_ids.keys().map(|&index| matches.get_request_id(index)).collect();
        for other in &candidates {
            for &index in file.legacy_ids.keys().filter(|&&index| other.is_recorded(index)) {
                let request_id = other.get_request_id(index);
                if !matches.is_recorded(index) && used_ids.insert(request_id) {
                    matches.states[index] = RowState::Foreign;
                    matches.matching_ids.insert(index, request_id);
                }
            }
        }
        Ok(matches)
    }

    fn has_own_row(&self) -> bool {
        let own_states = [RowState::Tagged, RowState::Scoped { is_recorded: true }];
        self.states.iter().any(|state| own_states.contains(state))
    }

    /// Returns the id under which the row at `index` is submitted.
    pub fn get_request_id(&self, index: usize) -> RequestId {
        let request_id = self.file.get_row_id(index, self.legacy_index);
        match self.states[index] {
            RowState::Scoped { .. } => self.file_id.derive_scoped_id(request_id),
            _ => self.matching_ids.get(&index).copied().unwrap_or(request_id),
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
        for (index, state) in self.states.iter().enumerate() {
            let RowId { line_number, has_derived_id, .. } = self.file.rows[index];
            let source = match state {
                _ if !has_derived_id || self.meaning == Some(MatchMeaning::Existing) => continue,
                RowState::Foreign => "another file, or another version of this one",
                RowState::Tagged if !self.own_rows.is_proven(self.get_request_id(index)) => {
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
        let lookup = Lookup::new(connection);
        let mut pages = pin!(lookup.find_requests(&request_ids, self.end));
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
