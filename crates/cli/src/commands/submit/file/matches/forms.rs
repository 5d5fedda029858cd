//! Finds the rows that were recorded from a form of the file with other line ends.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet, VecDeque};

use anyhow::Result;
use kiravale_client::record_file::FORM_COUNT;

use super::{MatchMeaning, Matches, RowState};
use crate::commands::connection::Connection;

impl Matches<'_> {
    /// Classifies the rows under each pair of form and file id that an earlier run may have used.
    /// The first is that of a new file. `self` must have the default ids.
    pub(super) async fn find_candidates(self, connection: &Connection) -> Result<Vec<Self>> {
        let Self { file, file_id: default_id, meaning, end, .. } = self;
        let file_ids: [_; FORM_COUNT] = std::array::from_fn(|it| file.compute_file_id(Some(it)));
        let [lf_id, .., released_id] = file_ids;
        // Only a CSV cell with mixed line ends makes `default_id` differ from `released_id`. Neither
        // an earlier release nor a converted file could derive that `default_id`.
        let first_id = if default_id == released_id { released_id } else { lf_id };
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
        matches.may_be_converted_copy = matches.is_recorded_across_forms(&candidates);
        let file_id = matches.file_id;
        matches.assign_records(candidates.iter().filter(|it| it.file_id == file_id), Self::is_own);
        if matches.meaning != Some(MatchMeaning::New) {
            matches.assign_records(candidates.iter(), Self::is_recorded);
        }
        matches.move_records_to_earliest_rows();
        matches
    }

    /// Returns whether other files have recorded every row, some of them only in the forms of `others`.
    fn is_recorded_across_forms(&self, others: &[Self]) -> bool {
        let mut indexes = 0..self.states.len();
        if !self.states.contains(&RowState::Absent) || indexes.clone().any(|it| self.is_own(it)) {
            return false;
        }
        let get_text_id = |index| self.file.form_ids.get(&index)?.text_id;
        let mut rows_by_text = HashMap::<_, (usize, HashSet<_>)>::new();
        for (&index, ids) in &self.file.form_ids {
            let Some(text_id) = ids.text_id else { continue };
            let (row_count, recorded_ids) = rows_by_text.entry(text_id).or_default();
            *row_count += 1;
            let candidates =
                others.iter().chain([self]).filter(|it| it.states[index] != RowState::Absent);
            recorded_ids.extend(candidates.map(|it| self.file.get_row_id(index, it.form_index)));
        }
        indexes.all(|it| get_text_id(it).is_some() || self.states[it] != RowState::Absent)
            && rows_by_text
                .values()
                .all(|(row_count, recorded_ids)| recorded_ids.len() >= *row_count)
    }

    /// Permutes the ids among rows of the same text, so that the recorded ids come first. Rows are
    /// recorded in file order, but a row's id in one form may be that of a later row in another.
    fn move_records_to_earliest_rows(&mut self) {
        let mut indexes_by_text = HashMap::<_, Vec<_>>::new();
        for (&index, ids) in &self.file.form_ids {
            if let Some(text_id) = ids.text_id {
                indexes_by_text.entry(text_id).or_default().push(index);
            }
        }
        for indexes in indexes_by_text.into_values() {
            let mut source_indexes = indexes.clone();
            source_indexes.sort_by_key(|&it| !self.is_recorded(it));
            if source_indexes == indexes {
                continue;
            }
            let get_source = |index| (self.get_request_id(index), self.states[index]);
            let sources = Vec::from_iter(source_indexes.into_iter().map(get_source));
            for (index, (request_id, state)) in indexes.into_iter().zip(sources) {
                self.matching_ids.insert(index, request_id);
                self.states[index] = state;
            }
        }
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
