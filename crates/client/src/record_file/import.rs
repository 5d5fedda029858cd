//! A named set of rows, and its *opening record* (`docs/formats.md`, "Imports").
//!
//! The opening record's request id depends only on the import id, so a member has at most one (R2).
//! Its `after` is a label that hashes all rows. A run submits it before any other row, and continues
//! only if the recorded label is that of its own rows.
//!
//! A public hash of an encrypted row would confirm a guess of its plaintext. So such a row's id covers
//! only its public fields, and the hash of all rows is in the encrypted payload of a marker.

use std::collections::{BTreeSet, HashSet};
use std::hash::BuildHasher;
use std::str::FromStr;

use kiravale_types::row_content::normalize_line_ends;
use kiravale_types::{CommitCertificate, Digest, EntryKind, Request, RequestId, check_trade_id};

use super::Row;
use crate::ordering::Dependency;
use crate::{Client, Error, Record, StreamUpdate};

/// The trade id of an opening record that is no row.
const MARKER_TRADE_ID: &str = "kiravale/import";

/// The caller's name for one set of rows. It is unique for the member.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ImportId(String);

/// Accumulates the rows of one import.
pub struct Import {
    id: ImportId,
    /// A hash of the rows that does not depend on their order.
    row_sum: u128,
    /// The first row that has a derived id, no stream and no `after`, and is the first of its trade. Recording it before all
    /// others keeps the order of every trade, and every explicit id.
    opening_row: Option<Record>,
    /// Those of the rows before `opening_row`. A collision only selects a later row.
    trade_hashes: HashSet<u64>,
    has_encrypted_row: bool,
    /// Whether every row has [`Record::is_plain`]. Only then may a marker publish `row_sum` despite a key.
    are_rows_plain: bool,
}

impl FromStr for ImportId {
    type Err = String;

    /// Applies the rules of a trade id, so that two names that look alike are equal.
    fn from_str(text: &str) -> Result<Self, String> {
        check_trade_id(text).map_err(|it| it.to_string().replace("trade_id", "the import id"))?;
        Ok(Self(text.into()))
    }
}

impl ImportId {
    /// Returns the name.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the id of the row that `repetition_count` rows with `content` and no id precede.
    pub(super) fn derive_row_id(&self, content: Digest, repetition_count: u64) -> RequestId {
        encode_uuid(Digest::hash_value(
            "kiravale/import-row/v1",
            &(&self.0, content, repetition_count),
        ))
    }

    /// Returns the request id of the opening record.
    pub fn derive_opening_id(&self) -> RequestId {
        encode_uuid(Digest::hash_value("kiravale/import/v1", &self.0))
    }
}

impl Import {
    /// Returns an import without rows.
    pub fn new(id: ImportId) -> Self {
        Self {
            id,
            row_sum: 0,
            opening_row: None,
            trade_hashes: HashSet::new(),
            has_encrypted_row: false,
            are_rows_plain: true,
        }
    }

    /// Returns the argument of [`Import::new`].
    pub fn get_id(&self) -> &ImportId {
        &self.id
    }

    /// Adds the next row of a [`super::RecordReader`] that has this import's id.
    pub fn add_row(&mut self, Row { record, has_derived_id, is_text, .. }: &Row) {
        let Record { request_id, kind, trade_id, payload, streams, recipients, .. } = record;
        let hash_row = || hash_content(*kind, trade_id, payload, *is_text, streams);
        let content = match recipients {
            Some(names) => Some(Digest::hash_value(
                "kiravale/encrypted-row/v1",
                &(hash_row(), BTreeSet::from_iter(names)),
            )),
            // A derived id already covers the content.
            None => (!has_derived_id).then(hash_row),
        };
        self.has_encrypted_row |= recipients.is_some();
        self.are_rows_plain &= record.is_plain;
        let digest = Digest::hash_value("kiravale/import-summand/v1", &(request_id, content));
        let summand = u128::from_le_bytes(RequestId::from_digest(&digest).0);
        self.row_sum = self.row_sum.wrapping_add(summand);
        if self.opening_row.is_none()
            && self.trade_hashes.insert(self.trade_hashes.hasher().hash_one(trade_id))
            && *has_derived_id
            && streams.is_empty()
            && record.after.is_none()
        {
            self.opening_row = Some(record.clone());
        }
    }

    /// Submits this import's opening record, and returns the one that the ledger has for its id.
    pub async fn submit_opening_record(&self, client: &Client) -> Result<CommitCertificate, Error> {
        let submission = if self.has_encrypted_row {
            client.queue_unordered_record(self.build_encrypted_marker()).await?
        } else {
            let (record, label) = self.build_opening_record();
            let dependency = Dependency { after: Some(label), hint: None };
            client.submit_signed(client.sign_record(record, dependency).await?.request)
        };
        match submission.await {
            Err(Error::Conflict(certificate)) => Ok(*certificate),
            outcome => outcome,
        }
    }

    /// Returns the derived id of the row that `opening_record` records, or `None` if it belongs to
    /// other rows. The id of a marker is that of no row.
    pub fn match_opening_record(&self, opening_record: &Request) -> Option<RequestId> {
        let (kind, trade_id) = (opening_record.get_kind(), opening_record.get_trade_id());
        let row_ids = [true, false].map(|is_text| {
            let content = hash_content(kind, trade_id, opening_record.get_payload(), is_text, &[]);
            self.id.derive_row_id(content, 0)
        });
        row_ids.into_iter().find(|&id| opening_record.get_after() == Some(self.derive_label(id)))
    }

    /// Like [`Import::match_opening_record`], for an import with encrypted rows.
    pub fn match_encrypted_marker(
        &self,
        client: &Client,
        opening_record: &Request,
    ) -> Option<RequestId> {
        let marker = self.build_encrypted_marker();
        let is_marker = opening_record.get_kind() == marker.kind
            && client.has_same_payload(&marker, opening_record);
        is_marker.then_some(marker.request_id)
    }

    /// Only the sender can read it.
    fn build_encrypted_marker(&self) -> Record {
        let marker = self.build_marker().with_request_id(self.id.derive_opening_id());
        Record { recipients: Some(Vec::new()), ..marker }
    }

    /// Returns the opening record and its `after`.
    pub(super) fn build_opening_record(&self) -> (Record, RequestId) {
        let record = self
            .opening_row
            .clone()
            .unwrap_or_else(|| Record { is_plain: self.are_rows_plain, ..self.build_marker() });
        let label = self.derive_label(record.request_id);
        (record.with_request_id(self.id.derive_opening_id()), label)
    }

    /// The payload includes `row_sum`, so no row has the marker's content.
    fn build_marker(&self) -> Record {
        let (kind, row_sum) = (EntryKind::ShipmentHandoff, format!("{:032x}", self.row_sum));
        let payload = serde_json::json!({"import_id": self.id.0, "row_sum": row_sum}).to_string();
        let content = hash_content(kind, MARKER_TRADE_ID, payload.as_bytes(), false, &[]);
        Record::new(kind, MARKER_TRADE_ID, payload)
            .with_request_id(self.id.derive_row_id(content, 0))
    }

    fn derive_label(&self, opening_row_id: RequestId) -> RequestId {
        let digest =
            Digest::hash_value("kiravale/import-label/v1", &(self.row_sum, opening_row_id));
        let mut label = RequestId::new_label(RequestId::from_digest(&digest).0);
        // A link would require a predecessor.
        label.0[9] ^= u8::from(label.is_link());
        label
    }
}

/// Replaces [`hash_content`] in the id of an encrypted row.
pub(super) fn hash_public_content(kind: EntryKind, trade_id: &str) -> Digest {
    Digest::hash_value("kiravale/public-row-content/v1", &(kind as u8, trade_id))
}

/// With `is_text`, the result does not depend on the line ends of `payload`.
pub(super) fn hash_content(
    kind: EntryKind,
    trade_id: &str,
    payload: &[u8],
    is_text: bool,
    streams: &[StreamUpdate],
) -> Digest {
    let payload = if is_text { normalize_line_ends(payload) } else { payload.into() };
    // The record of a multi-line text row can have other bytes, so no Base64 row may take its id.
    let is_multi_line = is_text && payload.contains(&b'\n');
    let content = (kind as u8, trade_id, is_multi_line, &*payload);
    match streams {
        [] => Digest::hash_value("kiravale/row-content/v1", &content),
        _ => Digest::hash_value("kiravale/row-content/v2", &(content, streams)),
    }
}

/// Returns the first bytes of `digest`, marked as a version 8 UUID.
pub(super) fn encode_uuid(digest: Digest) -> RequestId {
    uuid::Builder::from_custom_bytes(RequestId::from_digest(&digest).0).into_uuid().into()
}
