//! The ids under which releases before 0.4.0 recorded the rows of a file (`docs/formats.md`, "Imports").
//!
//! Those releases had no import ids, so an import cannot continue their work. It must be refused if it
//! may repeat it.

use std::collections::HashMap;

use kiravale_types::row_content::list_line_end_forms;
use kiravale_types::{Digest, RequestId};

use super::Row;
use super::import::encode_uuid;
use crate::{Record, RequestOrigin};

/// From release 0.2.0, a row's `expires_at` equals its file's id modulo this.
const TAG_MODULUS_MS: u64 = 1 << 20;

/// Accumulates the rows of one file, as an earlier release would have identified them.
#[derive(Default)]
pub struct EarlierImport {
    file_id: u128,
    /// By the id of the first row with each content.
    repetition_counts: HashMap<RequestId, u64>,
    /// The line and the id of each row without a `request_id`, and of its copies with other line ends.
    candidates: Vec<(u64, RequestId)>,
    /// Whether a conversion of line ends may have changed `file_id`.
    has_line_ends: bool,
}

/// A row, and a record of an earlier release with its content.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct RecordedRow {
    pub line_number: u64,
    pub request_id: RequestId,
    /// Whether the ledger shows that the record is not of this file, so that it may be an earlier event.
    pub is_of_other_file: bool,
}

impl EarlierImport {
    /// Adds the next row. The id of an encrypted one would let a validator confirm a guess of its
    /// plaintext, and those releases had neither encryption nor streams.
    pub fn add_row(&mut self, Row { line_number, record, has_derived_id, is_text }: &Row) {
        let mut row_id = record.request_id;
        if *has_derived_id && record.recipients.is_none() && record.streams.is_empty() {
            let first_id = derive_row_id(record, &record.payload, 0);
            let count =
                self.repetition_counts.entry(first_id).and_modify(|it| *it += 1).or_default();
            row_id =
                if *count == 0 { first_id } else { derive_row_id(record, &record.payload, *count) };
            self.candidates.push((*line_number, row_id));
            for payload in is_text.then(|| list_line_end_forms(&record.payload)).iter().flatten() {
                self.has_line_ends = true;
                self.candidates.push((*line_number, derive_row_id(record, payload, 0)));
            }
        }
        let summand = RequestId::from_digest(&Digest::hash_bytes(&row_id.0));
        self.file_id = self.file_id.wrapping_add(u128::from_le_bytes(summand.0));
    }

    /// Returns the ids to look up first.
    pub fn list_row_ids(&self) -> Vec<RequestId> {
        self.candidates.iter().map(|&(_, id)| id).collect()
    }

    /// Returns the ids to look up next: those that `--matching-rows new` gave the rows with `origins`,
    /// the result for [`EarlierImport::list_row_ids`].
    pub fn list_scoped_ids(&self, origins: &[Option<RequestOrigin>]) -> Vec<RequestId> {
        let file_id = self.file_id.to_le_bytes();
        let derive_id = |id: RequestId| {
            encode_uuid(Digest::hash_parts(&[b"kiravale/scoped-row-id/v1\0", &file_id, &id.0]))
        };
        self.iter_matches(origins).map(|(_, id, _)| derive_id(id)).collect()
    }

    /// Returns each row that is identical to an earlier release's record, or none if the ledger shows that
    /// only other files recorded those. `scoped_states` is whether each of [`EarlierImport::list_scoped_ids`]
    /// is recorded.
    pub fn list_recorded_rows(
        &self,
        origins: &[Option<RequestOrigin>],
        scoped_states: &[bool],
    ) -> Vec<RecordedRow> {
        let matches =
            self.iter_matches(origins).zip(self.list_scoped_ids(origins)).zip(scoped_states);
        let mut rows =
            Vec::from_iter(matches.map(|(((line_number, id, origin), scoped_id), &is_scoped)| {
                RecordedRow {
                    line_number,
                    request_id: if is_scoped { scoped_id } else { id },
                    is_of_other_file: !is_scoped
                        && !self.has_line_ends
                        && self.is_of_other_file(origin),
                }
            }));
        // `--matching-rows existing` may have left no record of a file whose rows were all recorded.
        if rows.len() < self.candidates.len() && rows.iter().all(|row| row.is_of_other_file) {
            rows.clear();
        }
        rows.dedup_by_key(|row| row.line_number);
        rows
    }

    /// The rows of release 0.1.0 have no label or link, and no tag.
    fn is_of_other_file(&self, origin: RequestOrigin) -> bool {
        origin.after.is_some_and(|after| after.is_label())
            && origin.expires_at.0 % TAG_MODULUS_MS != self.file_id as u64 % TAG_MODULUS_MS
    }

    fn iter_matches(
        &self,
        origins: &[Option<RequestOrigin>],
    ) -> impl Iterator<Item = (u64, RequestId, RequestOrigin)> {
        let rows = self.candidates.iter().zip(origins);
        rows.filter_map(|(&(line, id), &origin)| Some((line, id, origin?)))
    }
}

fn derive_row_id(record: &Record, payload: &[u8], repetition_count: u64) -> RequestId {
    encode_uuid(Digest::hash_parts(&[
        b"kiravale/row-id/v1\0",
        &[record.kind as u8, record.trade_id.len() as u8],
        record.trade_id.as_bytes(),
        payload,
        &repetition_count.to_le_bytes(),
    ]))
}
