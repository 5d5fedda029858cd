//! The ids that a file has in each of its *forms*: unchanged, or with one kind of line end in all
//! text payloads.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use kiravale_client::Record;
use kiravale_client::record_file::FileId;
use kiravale_types::RequestId;
use kiravale_types::limits::MAX_HINT_COUNT;
use kiravale_types::row_content::{ContentIds, RowContent, normalize_line_ends};

use super::super::FILE_CHANGE_MESSAGE;
use super::super::input::{CheckedFile, Input, read_rows};

/// The line end of each form before [`UNCHANGED_FORM`].
const LINE_ENDS: [&str; 4] = ["\n", "\r\n", "\r", "\r\r\n"];
const LF_FORM: usize = 0;
pub const UNCHANGED_FORM: usize = LINE_ENDS.len();
pub const FORM_COUNT: usize = UNCHANGED_FORM + 1;

#[derive(Default)]
pub struct FileForms {
    pub file_ids: [FileId; FORM_COUNT],
    pub derived_rows: Vec<DerivedRow>,
    /// Those of `derived_rows`.
    pub trade_ids: BTreeSet<String>,
    /// The ids of the other rows. No derived row has one of them, in any form.
    pub explicit_ids: HashSet<RequestId>,
}

/// A row without a `request_id`.
pub struct DerivedRow {
    /// Its index among all rows.
    pub index: usize,
    pub is_text: bool,
    pub content: ContentIds,
    pub request_ids: [RequestId; FORM_COUNT],
}

impl FileForms {
    /// With `is_all_text`, they are the forms of the copy that has no `payload_base64`.
    pub fn read_file(input: &Input, checked: &CheckedFile, is_all_text: bool) -> Result<Self> {
        let (mut forms, mut repetition_counts) = (Self::default(), HashMap::<_, u64>::new());
        let explicit_rows = checked.rows.iter().filter(|row| !row.has_derived_id);
        forms.explicit_ids.extend(explicit_rows.map(|row| row.request_id));
        for (index, row) in read_rows(input)?.enumerate() {
            let row = row.context(FILE_CHANGE_MESSAGE)?;
            let Record { request_id, kind, trade_id, payload } = row.record;
            let mut request_ids = [request_id; FORM_COUNT];
            if row.has_derived_id {
                let is_text = row.is_text || (is_all_text && str::from_utf8(&payload).is_ok());
                let text = normalize_line_ends(&payload);
                let lines = Vec::from_iter(text.split(|&byte| byte == b'\n'));
                for (form, line_end) in LINE_ENDS.iter().enumerate().filter(|_| lines.len() > 1) {
                    // Base64 is never converted, but a converted row may precede it with its bytes.
                    let converted = is_text.then(|| lines.join(line_end.as_bytes()));
                    let content =
                        RowContent::new(kind, &trade_id, converted.as_deref().unwrap_or(&payload));
                    let count = repetition_counts.entry((form, content.derive_id(0))).or_default();
                    request_ids[form] = loop {
                        let request_id = content.derive_id(*count);
                        *count += 1;
                        if !forms.explicit_ids.contains(&request_id) {
                            break request_id;
                        }
                    };
                }
                let content = ContentIds::new(kind, &trade_id, &payload);
                forms.derived_rows.push(DerivedRow { index, is_text, content, request_ids });
                forms.trade_ids.insert(trade_id);
            }
            forms.file_ids.iter_mut().zip(request_ids).for_each(|(it, id)| it.add_row(id));
        }
        ensure!(forms.file_ids[UNCHANGED_FORM] == checked.file_id, FILE_CHANGE_MESSAGE);
        Ok(forms)
    }

    /// Returns the id under which the file is submitted in `form`. Every converted copy can derive
    /// its label.
    pub fn get_submission_id(&self, form: usize) -> FileId {
        let file_id = self.file_ids[form];
        let is_uniform = self.file_ids[..UNCHANGED_FORM].contains(&file_id);
        file_id.with_text_label(if is_uniform { file_id } else { self.file_ids[LF_FORM] })
    }

    /// Returns the id and the scoped id of the row at `index` in each form before [`UNCHANGED_FORM`].
    pub fn list_row_ids(&self, checked: &CheckedFile, index: usize) -> [RequestId; MAX_HINT_COUNT] {
        let request_ids = match self.derived_rows.binary_search_by_key(&index, |row| row.index) {
            Ok(derived_index) => self.derived_rows[derived_index].request_ids,
            Err(_) => [checked.rows[index].request_id; FORM_COUNT],
        };
        std::array::from_fn(|hint_index| match (hint_index / 2, hint_index % 2) {
            (form, 0) => request_ids[form],
            (form, _) => self.file_ids[form].derive_scoped_id(request_ids[form]),
        })
    }

    /// Returns the `after` that the row at `index` has if it opens the file.
    pub fn compute_exclusion(&self, checked: &CheckedFile, index: usize) -> RequestId {
        RequestId::new_exclusion(&self.list_row_ids(checked, index))
    }
}
