//! Matches rows to records by their text, for a file with a line end in a text payload. The ids of
//! such a file depend on line ends that a conversion may have replaced (`docs/bulk.md`).

use std::cell::RefCell;
use std::collections::{HashMap, HashSet, VecDeque};

use anyhow::Result;
use kiravale_client::record_file::{FileId, OwnRows, get_tag};
use kiravale_client::{RecordedRow, RequestOrigin};
use kiravale_types::RequestId;

use super::super::input::Input;
use super::super::lookup::Lookup;
use super::forms::{DerivedRow, FORM_COUNT, FileForms, UNCHANGED_FORM};
use super::released_copies::reconstruct_file_ids;
use super::{MatchMeaning, Matches, RowState};

/// The rows, in file order, and the records, in ledger order, that differ only in line ends.
#[derive(Default)]
pub struct TextGroup<'a> {
    pub rows: Vec<&'a DerivedRow>,
    pub records: Vec<RecordedRow>,
}

impl Matches<'_> {
    /// Sets the id and the state of every row.
    pub(super) async fn match_rows_by_text(
        &mut self,
        lookup: &Lookup<'_>,
        input: &Input,
    ) -> Result<()> {
        let mut forms = FileForms::read_file(input, self.file, false)?;
        let trade_ids = Vec::from_iter(std::mem::take(&mut forms.trade_ids));
        let mut groups = HashMap::<_, TextGroup>::new();
        for row in &forms.derived_rows {
            groups.entry(row.content.text_id).or_default().rows.push(row);
        }
        let other_tags = RefCell::new(HashSet::new());
        let has_row = |record: &RecordedRow| {
            let has_row = groups.contains_key(&record.content.text_id);
            if !has_row && !forms.explicit_ids.contains(&record.request_id) {
                other_tags.borrow_mut().insert(get_tag(record.origin.expires_at));
            }
            has_row
        };
        let mut origins = HashMap::new();
        let explicit_rows = self.file.rows.iter().enumerate().filter(|it| !it.1.has_derived_id);
        let (indexes, ids): (Vec<_>, Vec<_>) =
            explicit_rows.map(|(index, row)| (index, row.request_id)).unzip();
        let explicit_origins = lookup.find_origins(&ids, self.end).await?;
        origins.extend(ids.iter().zip(&explicit_origins).filter_map(|(&id, &it)| Some((id, it?))));
        for record in lookup.find_recorded_rows(&trade_ids, self.end, has_row).await? {
            if origins.insert(record.request_id, record.origin).is_none() {
                groups.entry(record.content.text_id).and_modify(|it| it.records.push(record));
            }
        }

        let mut groups = Vec::from_iter(groups.into_values());
        groups.sort_unstable_by_key(|group| group.rows[0].index);
        let mut file_ids = reconstruct_file_ids(&forms, &groups, origins.values());
        file_ids.extend(forms.file_ids);
        let recorded_rows = groups.iter().filter(|it| !it.records.is_empty());
        let recorded_indexes = recorded_rows.flat_map(|it| &it.rows).map(|row| &row.index);
        let exclusions =
            recorded_indexes.chain(&indexes).map(|&it| forms.compute_exclusion(self.file, it));
        self.own_rows = OwnRows::from_forms(&file_ids, exclusions, origins.values());
        origins.iter().for_each(|(&id, &origin)| _ = self.own_rows.add_row(id, origin));
        self.add_origins(&indexes, &explicit_origins);

        let has_own_record = origins.keys().any(|&id| self.own_rows.is_proven(id));
        let form = self.choose_form(&forms, &origins, has_own_record);
        self.file_id = forms.get_submission_id(form);
        let other_tags = other_tags.into_inner();
        let (mut foreign_ids, mut scoped_ids) = (HashSet::new(), HashSet::new());
        if !self.records_foreign_rows() {
            foreign_ids = self.find_foreign_ids(lookup, &groups, &forms.explicit_ids).await?;
            scoped_ids = self.find_scoped_ids(&groups, &foreign_ids);
        } else if !has_own_record {
            self.check_converted_copies(&groups, &other_tags)?;
        }
        for group in &groups {
            self.assign_records(group, form, &foreign_ids, &scoped_ids, &forms.explicit_ids);
            let own_records =
                group.records.iter().filter(|it| self.own_rows.is_proven(it.request_id));
            let index = group.rows[0].index;
            self.duplicates
                .extend(own_records.skip(group.rows.len()).map(|it| (index, it.position)));
        }
        if self.meaning == Some(MatchMeaning::Existing) {
            self.check_scoped_matches(&groups, &scoped_ids)?;
        }
        if !has_own_record {
            self.opening_row = self.choose_opening_row(input, &forms, &HashSet::new())?;
        }
        let mut own_origins = origins.iter().filter(|it| self.own_rows.is_proven(*it.0));
        let uniform_ids = &forms.file_ids[..UNCHANGED_FORM];
        self.may_have_unknown_ids = self.opening_row.is_some()
            || own_origins.any(|it| !uniform_ids.iter().any(|id| id.has_tagged(it.1.expires_at)));
        Ok(())
    }

    /// Returns the form in which the file was begun, because further rows may be in flight.
    fn choose_form(
        &self,
        forms: &FileForms,
        origins: &HashMap<RequestId, RequestOrigin>,
        has_own_record: bool,
    ) -> usize {
        let tag_counts = forms
            .file_ids
            .map(|id| origins.values().filter(|it| id.has_tagged(it.expires_at)).count());
        let list_ids = |form: usize| forms.derived_rows.iter().map(move |it| it.request_ids[form]);
        let form = if has_own_record && tag_counts == [0; FORM_COUNT] {
            // A copy that mixed line ends began it. All other copies must choose the same form.
            let count_own_ids =
                |&form: &usize| list_ids(form).filter(|&id| self.own_rows.is_proven(id)).count();
            (0..UNCHANGED_FORM).rev().max_by_key(count_own_ids)
        } else {
            // Release 0.1.0 wrote no tag, so only the recorded ids show its form.
            let is_match =
                |id: &RequestId| !self.records_foreign_rows() && origins.contains_key(id);
            (0..FORM_COUNT)
                .max_by_key(|&it| (tag_counts[it], list_ids(it).filter(is_match).count()))
        };
        form.unwrap_or(UNCHANGED_FORM)
    }

    pub(super) fn records_foreign_rows(&self) -> bool {
        self.meaning == Some(MatchMeaning::New)
    }

    pub(super) fn is_foreign(&self, record: &RecordedRow) -> bool {
        !self.own_rows.has_tagged(record.origin.expires_at)
    }

    /// Returns the ids of other files' records that follow from their content.
    async fn find_foreign_ids(
        &self,
        lookup: &Lookup<'_>,
        groups: &[TextGroup<'_>],
        explicit_ids: &HashSet<RequestId>,
    ) -> Result<HashSet<RequestId>> {
        let (mut foreign_ids, mut unknown_contents) = (HashSet::new(), HashMap::new());
        for group in groups.iter().filter(|it| it.records.iter().any(|it| self.is_foreign(it))) {
            let known_ids: HashSet<_> = group.rows.iter().flat_map(|it| it.request_ids).collect();
            for record in group.records.iter().filter(|it| self.is_foreign(it)) {
                let RecordedRow { position, request_id, content, .. } = *record;
                if known_ids.contains(&request_id) {
                    foreign_ids.insert(request_id);
                } else if group.find_uniform_forms(record) == 0 {
                    unknown_contents.insert(content.exact_id, (position, group.rows.len()));
                }
            }
        }
        let (positions, row_counts): (Vec<_>, Vec<_>) = unknown_contents.into_values().unzip();
        for (content, row_count) in lookup.read_contents(&positions).await?.iter().zip(row_counts) {
            let request_ids = (0..).map(|count| content.derive_id(count));
            foreign_ids.extend(request_ids.filter(|id| !explicit_ids.contains(id)).take(row_count));
        }
        Ok(foreign_ids)
    }

    /// Gives the records of `group` to its earliest rows, and each other row an id that no record
    /// has. It is the row's id in `form` if possible.
    fn assign_records(
        &mut self,
        group: &TextGroup,
        form: usize,
        foreign_ids: &HashSet<RequestId>,
        scoped_ids: &HashSet<RequestId>,
        explicit_ids: &HashSet<RequestId>,
    ) {
        let records: HashMap<_, _> = group.records.iter().map(|it| (it.request_id, it)).collect();
        let is_match = |it: &&RecordedRow| {
            !self.is_foreign(it)
                || foreign_ids.contains(&it.request_id)
                || scoped_ids.contains(&it.request_id)
        };
        let mut matches = Vec::from_iter(group.records.iter().filter(is_match));
        matches.sort_by_key(|it| (self.is_foreign(it), scoped_ids.contains(&it.request_id)));
        let match_count = matches.len().min(group.rows.len());
        matches[..match_count].sort_by_key(|it| it.position);

        // The bytes of a Base64 row never change, so a text row must not take its record.
        let mut reserved = HashMap::new();
        let list_ids = |row: &DerivedRow| {
            [self.file_id.derive_scoped_id(row.request_ids[form]), row.request_ids[form]]
        };
        // A copy that mixed line ends has scoped these records with another file id.
        let mut copy_records = HashMap::<_, VecDeque<_>>::new();
        if group.rows.iter().any(|it| !it.is_text) {
            let row_ids: HashSet<_> = group.rows.iter().flat_map(|it| list_ids(it)).collect();
            for record in group
                .records
                .iter()
                .filter(|it| !self.is_foreign(it) && !row_ids.contains(&it.request_id))
            {
                copy_records.entry(record.content).or_default().push_back(record);
            }
        }
        for row in group.rows.iter().filter(|it| !it.is_text) {
            let record =
                list_ids(row).iter().find_map(|id| records.get(id).copied().filter(is_match));
            let mut record = record.filter(|it| it.content == row.content);
            if record.is_some_and(|it| self.is_foreign(it)) {
                record =
                    copy_records.get_mut(&row.content).and_then(VecDeque::pop_front).or(record);
            }
            reserved.extend(record.map(|it| (row.index, it)));
        }
        let mut used_ids: HashSet<_> = reserved.values().map(|it| it.request_id).collect();
        matches.retain(|it| !used_ids.contains(&it.request_id));
        let (mut matches, mut absent_rows) = (VecDeque::from(matches), Vec::new());
        for &row in &group.rows {
            let record = reserved.remove(&row.index).or_else(|| {
                let index = matches.iter().position(|it| row.is_text || it.content == row.content);
                matches.remove(index?)
            });
            let Some(record) = record else {
                absent_rows.push(row);
                continue;
            };
            if record.request_id == self.file_id.derive_scoped_id(row.request_ids[form]) {
                self.states[row.index] = RowState::Scoped { is_recorded: true };
            }
            self.request_ids[row.index] = record.request_id;
            self.add_origin(row.index, record.origin);
        }

        let mut try_assign_id = |row: &DerivedRow, mut request_id| {
            let mut state = RowState::Absent;
            if self.records_foreign_rows()
                && records.get(&request_id).is_some_and(|it| self.is_foreign(it))
            {
                request_id = self.file_id.derive_scoped_id(request_id);
                state = RowState::Scoped { is_recorded: false };
            }
            (self.request_ids[row.index], self.states[row.index]) = (request_id, state);
            !records.contains_key(&request_id)
                && !explicit_ids.contains(&request_id)
                && used_ids.insert(request_id)
        };
        absent_rows.retain(|row| !try_assign_id(row, row.request_ids[form]));
        // An earlier row has taken the record with the id of each remaining row.
        let mut spare_ids = (0..FORM_COUNT)
            .flat_map(|form| group.rows.iter().map(move |row| row.request_ids[form]))
            .chain(std::iter::successors(Some(group.rows[0].content.text_id), |&id| {
                Some(FileId::default().derive_scoped_id(id))
            }));
        for row in absent_rows {
            spare_ids.find(|&request_id| try_assign_id(row, request_id));
        }
    }
}

impl TextGroup<'_> {
    /// Returns a bit for each form before [`UNCHANGED_FORM`] in which the text has the bytes of
    /// `record`.
    pub fn find_uniform_forms(&self, record: &RecordedRow) -> u8 {
        // No row of this text precedes the first, so its ids are the `exact_id` of each form.
        // If an explicit row has taken one, that form counts as mixed, which is the stricter case.
        let is_equal = |&form: &usize| self.rows[0].request_ids[form] == record.content.exact_id;
        (0..UNCHANGED_FORM).filter(is_equal).map(|form| 1 << form).sum()
    }
}
