//! Finds the rows that were recorded from a form of the file with other line ends.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet, VecDeque};

use anyhow::Result;
use kiravale_client::record_file::{FORM_COUNT, LINE_ENDS};

use super::{MatchMeaning, Matches, RowState};
use crate::commands::connection::Connection;

impl Matches<'_> {
    /// Classifies the rows under each pair of form and file id that an earlier run may have used.
    /// The first is that of a new file. `self` must have the default ids.
    pub(super) async fn find_candidates(self, connection: &Connection) -> Result<Vec<Self>> {
        let Self { file, file_id: default_id, meaning, end, .. } = self;
        let file_ids: [_; FORM_COUNT] = std::array::from_fn(|it| file.compute_file_id(Some(it)));
        // A converted file could not derive the id of a file with mixed line ends.
        let is_mixed = !file_ids[..LINE_ENDS.len()].contains(&default_id);
        let lf_id = file_ids[0];
        let first_id = if is_mixed { lf_id } else { default_id };
        let mut candidates = vec![Self::new(file, None, first_id, meaning, end)];
        candidates[0].classify_rows(connection, &Vec::from_iter(0..file.rows.len())).await?;

        let mut visited_pairs = vec![(default_id, first_id)];
        for (form_index, form_id) in file_ids.into_iter().enumerate() {
            for file_id in [form_id, lf_id] {
                if visited_pairs.contains(&(form_id, file_id)) {
                    continue;
                }
                visited_pairs.push((form_id, file_id));
                let needs_lookup = |index: &usize| match candidates[0].states[*index] {
                    _ if file.form_ids.contains_key(index) => true,
                    RowState::Absent => false,
                    RowState::Tagged => file_id == first_id,
                    _ => true,
                };
                let indexes = Vec::from_iter((0..file.rows.len()).filter(needs_lookup));
                let mut candidate = Self::new(file, Some(form_index), file_id, meaning, end);
                candidate.classify_rows(connection, &indexes).await?;
                if candidate.states.iter().all(|&state| state == RowState::Absent) {
                    break;
                }
                candidates.push(candidate);
            }
        }
        Ok(candidates)
    }

    /// Returns the candidate under which the file was begun, with the records of the others.
    pub(super) fn merge_candidates(mut candidates: Vec<Self>) -> Self {
        // The first release wrote no tag, and further rows of its run may still be in flight.
        let rank_candidate = |&index: &usize| {
            let candidate @ Self { file, .. } = &candidates[index];
            let own_count = (0..file.rows.len()).filter(|&it| candidate.is_own(it)).count();
            let recorded_count =
                file.form_ids.keys().filter(|&&it| candidate.is_recorded(it)).count();
            (own_count, recorded_count, Reverse(index))
        };
        let mut matches =
            candidates.remove((0..candidates.len()).max_by_key(rank_candidate).unwrap_or(0));
        let file_id = matches.file_id;
        matches.assign_records(candidates.iter().filter(|it| it.file_id == file_id), Self::is_own);
        if matches.meaning != Some(MatchMeaning::New) {
            matches.assign_records(candidates.iter(), Self::is_recorded);
        }
        matches
    }

    /// Gives the rows without `has_record` the records of the same text that `candidates` have.
    /// Equal rows may be numbered differently in each form, and no record matches two rows.
    fn assign_records<'b>(
        &mut self,
        candidates: impl Iterator<Item = &'b Self>,
        has_record: fn(&Self, usize) -> bool,
    ) where
        Self: 'b,
    {
        let form_ids = &self.file.form_ids;
        let mut used_ids: HashSet<_> = form_ids.keys().map(|&it| self.get_request_id(it)).collect();
        let mut rows =
            Vec::from_iter(form_ids.iter().filter_map(|(&it, ids)| Some((it, ids.text_id?))));
        let mut records = HashMap::<_, VecDeque<_>>::new();
        for other in candidates {
            for &(index, text_id) in rows.iter().filter(|row| has_record(other, row.0)) {
                let request_id = other.get_request_id(index);
                if used_ids.insert(request_id) {
                    let origin = other.tagged_origins.get(&index);
                    records.entry(text_id).or_default().push_back((request_id, origin));
                }
            }
        }
        rows.retain(|row| !has_record(self, row.0));
        rows.sort_by_key(|row| self.is_recorded(row.0));
        for (index, text_id) in rows {
            if let Some((request_id, origin)) =
                records.get_mut(&text_id).and_then(VecDeque::pop_front)
            {
                self.states[index] = RowState::Foreign;
                self.matching_ids.insert(index, request_id);
                if let Some(&origin) = origin {
                    self.add_origin(index, origin);
                }
            }
        }
    }

    fn is_own(&self, index: usize) -> bool {
        matches!(self.states[index], RowState::Tagged | RowState::Scoped { is_recorded: true })
    }
}
