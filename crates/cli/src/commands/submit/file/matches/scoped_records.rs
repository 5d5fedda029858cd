//! Matches repeated rows to the records that other files have made with `--matching-rows new`. Their
//! scoped ids do not follow from this file, so only their text finds them (`docs/bulk.md`).

use std::collections::{HashMap, HashSet};

use anyhow::{Result, anyhow};
use kiravale_client::record_file::RowError;
use kiravale_types::RequestId;
use kiravale_types::row_content::may_be_derived;

use super::super::input::{Input, RowErrors};
use super::by_text::TextGroup;
use super::forms::FileForms;
use super::{Matches, RowState};

const PARTIAL_FILE_ADVICE: &str = "If such a row is the recorded event, give it that request_id. \
    If it is a further event, give it a new one.";

impl Matches<'_> {
    /// Returns whether a row that the look-up by id did not find repeats another file's row.
    pub(super) fn may_match_scoped_record(&self, input: &Input) -> Result<bool> {
        let foreign_rows =
            self.file.rows.iter().zip(&self.states).filter(|it| *it.1 == RowState::Foreign);
        let foreign_ids: HashSet<_> = foreign_rows.map(|it| it.0.request_id).collect();
        if foreign_ids.is_empty() || !self.states.contains(&RowState::Absent) {
            return Ok(false);
        }
        Ok(FileForms::read_file(input, self.file, false)?
            .derived_rows
            .iter()
            .any(|row| !self.is_recorded(row.index) && foreign_ids.contains(&row.content.exact_id)))
    }

    /// Returns the derived ids of other files' records that are not in `foreign_ids`. It omits those
    /// after this file's first record, so that a resumed run matches the same records as the first.
    pub(super) fn find_scoped_ids(
        &self,
        groups: &[TextGroup],
        foreign_ids: &HashSet<RequestId>,
    ) -> HashSet<RequestId> {
        let records = groups.iter().flat_map(|group| &group.records);
        let own_records = records.clone().filter(|it| self.own_rows.is_proven(it.request_id));
        let end = own_records.map(|it| it.position).min().unwrap_or(self.end);
        records
            .filter(|it| it.position < end && it.origin.after.is_some() && self.is_foreign(it))
            .map(|it| it.request_id)
            .filter(|id| may_be_derived(*id) && !foreign_ids.contains(id))
            .collect()
    }

    /// Fails if identical rows match one of `scoped_ids`. This file may repeat all files that recorded
    /// them, or extend one of those by a further event.
    pub(super) fn check_scoped_matches(
        &self,
        groups: &[TextGroup],
        scoped_ids: &HashSet<RequestId>,
    ) -> Result<()> {
        let mut errors = RowErrors::default();
        for group in groups {
            let indexes: HashMap<_, _> =
                group.rows.iter().map(|it| (self.get_request_id(it.index), it.index)).collect();
            let records = group.records.iter().filter(|it| indexes.contains_key(&it.request_id));
            for record in records.filter(|it| scoped_ids.contains(&it.request_id)) {
                let message = format!(
                    "several files have recorded an identical row; the record at position {} has \
                     request_id {}",
                    record.position, record.request_id
                );
                let line_number = self.file.rows[indexes[&record.request_id]].line_number;
                errors.push_error(&RowError { line_number, message });
            }
        }
        errors.into_result().map_err(|error| anyhow!("{error}\n{PARTIAL_FILE_ADVICE}"))
    }
}
