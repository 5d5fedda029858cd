//! The ids under which releases before 0.4.0 recorded the rows of a file (`docs/formats.md`, "Imports").
//!
//! Those releases had no import ids, so an import cannot continue their work. It must be refused if it
//! may repeat it.

use std::collections::{BTreeSet, HashMap};

use kiravale_types::row_content::{list_line_end_forms, normalize_line_ends};
use kiravale_types::{Digest, EntryKind, Request, RequestId};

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
    /// The trades with a row that has several line ends, and so may have mixed them before a conversion.
    searched_trades: BTreeSet<String>,
    /// The line of each such row, by the id of its form with LF.
    searched_rows: HashMap<RequestId, u64>,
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
            let derive_row_id = |payload: &[u8], repetition_count| {
                derive_row_id(record.kind, &record.trade_id, payload, repetition_count)
            };
            let first_id = derive_row_id(&record.payload, 0);
            let count =
                self.repetition_counts.entry(first_id).and_modify(|it| *it += 1).or_default();
            row_id = if *count == 0 { first_id } else { derive_row_id(&record.payload, *count) };
            self.candidates.push((*line_number, row_id));
            for payload in is_text.then(|| list_line_end_forms(&record.payload)).iter().flatten() {
                self.has_line_ends = true;
                self.candidates.push((*line_number, derive_row_id(payload, 0)));
            }
            if *is_text {
                self.add_searched_row(*line_number, record);
            }
        }
        let summand = RequestId::from_digest(&Digest::hash_bytes(&row_id.0));
        self.file_id = self.file_id.wrapping_add(u128::from_le_bytes(summand.0));
    }

    fn add_searched_row(
        &mut self,
        line_number: u64,
        Record { kind, trade_id, payload, .. }: &Record,
    ) {
        let text = normalize_line_ends(payload);
        if text.iter().filter(|&&it| it == b'\n').count() > 1 {
            self.searched_trades.insert(trade_id.clone());
            self.searched_rows
                .entry(derive_row_id(*kind, trade_id, &text, 0))
                .or_insert(line_number);
        }
    }

    /// Returns the trades whose records must all be passed to [`EarlierImport::add_record`].
    pub fn list_searched_trades(&self) -> Vec<String> {
        self.searched_trades.iter().cloned().collect()
    }

    /// Adds the id of `record` to [`EarlierImport::list_row_ids`] if an earlier release derived it from a row
    /// with other line ends.
    pub fn add_record(&mut self, record: &Request) {
        let derive_id =
            |payload| derive_row_id(record.get_kind(), record.get_trade_id(), payload, 0);
        let (request_id, text) =
            (record.get_key().request_id, normalize_line_ends(record.get_payload()));
        if request_id == derive_id(record.get_payload())
            && let Some(&line_number) = self.searched_rows.get(&derive_id(&text))
        {
            let index = self.candidates.partition_point(|it| it.0 <= line_number);
            self.candidates.insert(index, (line_number, request_id));
        }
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

fn derive_row_id(
    kind: EntryKind,
    trade_id: &str,
    payload: &[u8],
    repetition_count: u64,
) -> RequestId {
    encode_uuid(Digest::hash_parts(&[
        b"kiravale/row-id/v1\0",
        &[kind as u8, trade_id.len() as u8],
        trade_id.as_bytes(),
        payload,
        &repetition_count.to_le_bytes(),
    ]))
}
