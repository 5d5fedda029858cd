//! Recognizes the records of a copy that mixed line ends and that release 0.2.0 submitted. Its
//! label depends on line ends that this file no longer has (`docs/bulk.md`).

use std::collections::{HashMap, HashSet};

use anyhow::{Result, anyhow};
use kiravale_client::RequestOrigin;
use kiravale_client::record_file::{FileId, RowError, get_tag, is_text_label};

use super::super::input::RowErrors;
use super::by_text::TextGroup;
use super::forms::{DerivedRow, FileForms, UNCHANGED_FORM};
use super::{Matches, UNKNOWN_FILE_ADVICE};

/// Returns the id of each such copy whose unrecorded rows had one kind of line end. Its records show
/// the other line ends, and a label among `origins` proves the result.
pub fn reconstruct_file_ids<'a>(
    forms: &FileForms,
    groups: &[TextGroup],
    origins: impl Iterator<Item = &'a RequestOrigin>,
) -> Vec<FileId> {
    let mut candidates = HashMap::new();
    for (group, form) in
        groups.iter().flat_map(|it| (0..UNCHANGED_FORM).map(move |form| (it, form)))
    {
        let (mut remaining_rows, mut repetition_counts) = (HashMap::new(), HashMap::new());
        for record in group.records.iter().filter(|it| may_be_released(it.origin)) {
            let (tag, exact_id) = (get_tag(record.origin.expires_at), record.content.exact_id);
            let record_forms = group.find_uniform_forms(record);
            if record_forms & (1 << form) != 0 {
                continue;
            }
            let rows = remaining_rows.entry(tag).or_insert_with(|| group.rows.iter());
            let Some(row) = rows.next_back() else { continue };
            let count = repetition_counts.entry((tag, exact_id)).or_insert(0);
            let file_id = candidates.entry((tag, form)).or_insert(forms.file_ids[form]);
            file_id.remove_row(row.request_ids[form]);
            file_id.add_row(match (*count, record_forms) {
                (0, _) => exact_id,
                (_, 0) => record.request_id,
                _ => group.rows[*count].request_ids[record_forms.trailing_zeros() as usize],
            });
            *count += 1;
        }
    }
    let labels: HashSet<_> = origins.filter_map(|origin| origin.after).collect();
    candidates.into_values().filter(|file_id| labels.contains(&file_id.get_label())).collect()
}

/// Returns whether a release before 0.3.0 can have written `origin`.
fn may_be_released(origin: RequestOrigin) -> bool {
    origin.after.is_none_or(|after| !after.is_link() && !is_text_label(after))
}

/// Returns whether the records with `tag` leave the id of a multi-line row undetermined. Otherwise
/// [`reconstruct_file_ids`] has tried the only file id that a copy with those records can have.
fn has_unknown_line_ends(groups: &[TextGroup], tag: u64) -> bool {
    let is_convertible = |row: &&DerivedRow| row.request_ids[0] != row.request_ids[1];
    groups.iter().filter(|group| group.rows.iter().any(is_convertible)).any(|group| {
        let records = group.records.iter().filter(|it| get_tag(it.origin.expires_at) == tag);
        // A scoped id hides the derived id of a repeated payload that mixes line ends.
        let known = records.filter(|it| group.rows.len() == 1 || group.find_uniform_forms(it) != 0);
        known.count() < group.rows.len()
    })
}

impl Matches<'_> {
    /// Fails if a row is recorded with other line ends from a file that may be such a copy.
    /// `other_tags` are those of the files that have a row which this one lacks.
    pub(super) fn check_converted_copies(
        &self,
        groups: &[TextGroup],
        other_tags: &HashSet<u64>,
    ) -> Result<()> {
        let (mut errors, mut results_by_tag) = (RowErrors::default(), HashMap::new());
        for group in groups {
            let Some(row) = group.rows.iter().find(|it| it.is_text) else { continue };
            let exact_ids: HashSet<_> = group.rows.iter().map(|it| it.content.exact_id).collect();
            // A file counts as finished once a later one has recorded the row with these bytes.
            let last_exact =
                group.records.iter().rfind(|it| exact_ids.contains(&it.content.exact_id));
            if group.records.iter().any(|record| {
                let tag = get_tag(record.origin.expires_at);
                self.is_foreign(record)
                    && may_be_released(record.origin)
                    && !other_tags.contains(&tag)
                    && !exact_ids.contains(&record.content.exact_id)
                    && last_exact.is_none_or(|it| {
                        it.position < record.position || get_tag(it.origin.expires_at) == tag
                    })
                    && *results_by_tag
                        .entry(tag)
                        .or_insert_with(|| has_unknown_line_ends(groups, tag))
            }) {
                let message = "the row is already recorded with other line ends, from a file that \
                               cannot be identified";
                let line_number = self.file.rows[row.index].line_number;
                errors.push_error(&RowError { line_number, message: message.into() });
            }
        }
        errors.into_result().map_err(|error| anyhow!("{error}\n{UNKNOWN_FILE_ADVICE}"))
    }
}
