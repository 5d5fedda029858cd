//! Reads records from JSON Lines or CSV. `docs/bulk.md` specifies both forms.

mod csv;
mod earlier_import;
mod import;
#[cfg(test)]
mod import_tests;
mod keyed_record;
mod lines;
mod stream_fields;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::io::BufRead;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::{Digest, EntryKind, RequestId, check_trade_id};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use self::csv::{Header, has_open_quote, is_row_like};
pub use self::earlier_import::{EarlierImport, RecordedRow};
pub use self::import::{Import, ImportId};
use self::import::{hash_content, hash_public_content};
pub use self::keyed_record::{parse_idempotency_key, parse_keyed_record};
use self::lines::LineReader;
use self::stream_fields::StreamFields;
use crate::encryption::{EncryptionError, compute_payload_length, parse_recipients};
use crate::{Record, StreamUpdate, Writers};

/// The message of the [`RowError`] of each row that has neither a request id nor an import id.
pub const MISSING_ID_MESSAGE: &str = "the row has no request_id";
/// The most rows of one file. The reader keeps about 50 bytes per row.
const MAX_ROW_COUNT: usize = 20_000_000;
/// It admits the largest payload with every byte as a JSON escape sequence.
pub const MAX_ROW_BYTES: usize = 2 << 20;
/// A CSV header must be among this many lines, after titles and blank lines.
const MAX_HEADER_LINE_NUMBER: u64 = 20;
const FORMAT_MESSAGE: &str = "expected one JSON object per line, or a CSV header with the columns kind, trade_id and payload";
const SAVE_ADVICE: &str = "save the file as UTF-8 text (in a spreadsheet: Save As, \"CSV UTF-8\")";

/// An iterator over the rows of a file. After a malformed row it continues with the next one, if
/// that can be located.
///
/// A row without a `request_id` gets one that depends only on the import id, its content and the
/// number of identical rows before it. A reordered or converted copy therefore has the same ids.
pub struct RecordReader<R> {
    lines: LineReader<R>,
    format: Format,
    import_id: Option<ImportId>,
    default_recipients: Option<Vec<String>>,
    /// The line of each request id so far.
    line_numbers: HashMap<RequestId, u64>,
    /// For content that has repeated: its first id, and its number of repetitions.
    repetition_counts: HashMap<RequestId, u64>,
    /// The first line of each `after` that names no earlier row.
    external_predecessors: HashMap<RequestId, u64>,
}

/// A record and the line on which it starts, from 1.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Row {
    pub line_number: u64,
    pub record: Record,
    /// Whether the row has no `request_id` in the file.
    pub has_derived_id: bool,
    /// Whether the file has the payload as text, so that a conversion may have changed its line ends.
    pub is_text: bool,
}

/// Why a row is not a record.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("line {line_number}: {message}")]
#[allow(missing_docs)]
pub struct RowError {
    pub line_number: u64,
    pub message: String,
}

enum Format {
    Unknown,
    JsonLines,
    Csv(Header),
    /// The start of the next row is unknown.
    Failed,
}

struct Fields {
    kind: String,
    trade_id: String,
    payload: Option<String>,
    payload_base64: Option<String>,
    request_id: Option<String>,
    after: Option<String>,
    streams: Vec<StreamUpdate>,
    version_observed: bool,
    recipients: Option<Vec<String>>,
    is_plain: bool,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonRow<'a> {
    kind: String,
    trade_id: String,
    #[serde(borrow, default, deserialize_with = "deserialize_present")]
    payload: Option<&'a RawValue>,
    #[serde(default, deserialize_with = "deserialize_present")]
    payload_base64: Option<Option<String>>,
    request_id: Option<String>,
    after: Option<String>,
    stream: Option<String>,
    expected_version: Option<u64>,
    may_create: Option<bool>,
    writers: Option<Writers>,
    streams: Option<Vec<StreamUpdate>>,
    #[serde(default)]
    version_observed: bool,
    /// `null` is an error, because an unset variable of the producer must not publish the payload.
    #[serde(default, deserialize_with = "deserialize_present")]
    recipients: Option<JsonRecipients>,
    #[serde(default)]
    is_plain: bool,
}

#[derive(serde::Deserialize)]
#[serde(
    untagged,
    expecting = "expected recipients to be a list of names, or names separated by commas"
)]
enum JsonRecipients {
    List(Vec<String>),
    Text(String),
}

impl<R: BufRead> RecordReader<R> {
    /// `input` is UTF-8, or UTF-16 with a byte-order mark. Its first lines decide the format.
    pub fn new(input: R, import_id: Option<ImportId>) -> Self {
        Self {
            lines: LineReader::new(input),
            format: Format::Unknown,
            import_id,
            default_recipients: None,
            line_numbers: HashMap::new(),
            repetition_counts: HashMap::new(),
            external_predecessors: HashMap::new(),
        }
    }

    /// Sets the recipients of each row that names none.
    pub fn with_recipients(self, default_recipients: Option<Vec<String>>) -> Self {
        Self { default_recipients, ..self }
    }

    /// The outer error ends the file, and the inner one only its row.
    fn read_row(&mut self) -> Result<Option<Result<Row, RowError>>, RowError> {
        let mut has_title = false;
        // The last line above the header, after the earlier lines of its quoted cell.
        let mut title = String::new();
        while let Some(line) = self.lines.read_line()? {
            let line_number = self.lines.line_number;
            let build_error = |message| RowError { line_number, message };
            let fields = match &self.format {
                _ if line.trim().is_empty() => continue,
                Format::Unknown | Format::JsonLines if !has_title && is_json_object(&line) => {
                    self.format = Format::JsonLines;
                    parse_json_row(&line)
                }
                Format::JsonLines => Err("expected a JSON object".into()),
                Format::Csv(header) => {
                    let cells = header.read_cells(line, &mut self.lines)?;
                    if cells.iter().all(|cell| cell.trim().is_empty()) {
                        continue;
                    }
                    header.assign_fields(cells)
                }
                Format::Unknown | Format::Failed => {
                    // Concatenating a title and a file leaves the file's byte-order mark here.
                    let line = line.trim_start_matches('\u{feff}');
                    if !has_open_quote(&title) {
                        title.clear();
                    }
                    title += line;
                    match Header::parse(line).map_err(build_error)? {
                        Some(header) => (self.format, has_title) = (Format::Csv(header), false),
                        // UTF-16 without a byte-order mark, or a workbook.
                        None if line.contains('\0') => return Err(build_format_error()),
                        None if [line, &title].into_iter().any(is_row_like)
                            || parse_json_row(line).is_ok() =>
                        {
                            return Err(build_error(format!("{FORMAT_MESSAGE} above this row")));
                        }
                        None if line_number < MAX_HEADER_LINE_NUMBER => has_title = true,
                        None => return Err(build_format_error()),
                    }
                    continue;
                }
            };
            if self.line_numbers.len() == MAX_ROW_COUNT {
                return Err(build_error(format!("the file exceeds {MAX_ROW_COUNT} rows")));
            }
            let row = fields.and_then(|fields| self.build_row(fields, line_number));
            return Ok(Some(row.map_err(build_error)));
        }
        if has_title { Err(build_format_error()) } else { Ok(None) }
    }

    fn build_row(&mut self, fields: Fields, line_number: u64) -> Result<Row, String> {
        let kind = parse_kind(&fields.kind)?;
        let trade_id = parse_trade_id(&fields.trade_id)?;
        let is_text = fields.payload_base64.as_ref().is_none_or(String::is_empty);
        let payload = decode_payload(fields.payload, fields.payload_base64)?;
        let id_text = fields.request_id.as_deref().map(str::trim).filter(|text| !text.is_empty());
        let recipients = fields.recipients.or_else(|| self.default_recipients.clone());
        if let Some(names) = &recipients {
            if fields.is_plain {
                return Err(EncryptionError::PlainWithRecipients.to_string());
            }
            compute_payload_length(payload.len(), names.len() + 1).map_err(|it| it.to_string())?;
        }
        let request_id = match id_text {
            None if recipients.is_some() => {
                self.derive_request_id(hash_public_content(kind, &trade_id))?
            }
            None => self.derive_request_id(hash_content(
                kind,
                &trade_id,
                &payload,
                is_text,
                &fields.streams,
            ))?,
            Some(text) => text.parse().map_err(|_| format!("request_id {text:?} is not a UUID"))?,
        };
        if let Some(earlier) = self.line_numbers.insert(request_id, line_number) {
            return Err(format!("request_id {request_id} is also that of line {earlier}"));
        }
        let after = self.parse_after(fields.after.as_deref(), request_id, line_number)?;
        let record = Record {
            request_id,
            kind,
            trade_id,
            payload: payload.into(),
            after,
            streams: fields.streams,
            version_observed: fields.version_observed,
            recipients,
            is_plain: fields.is_plain,
        };
        Ok(Row { line_number, record, has_derived_id: id_text.is_none(), is_text })
    }

    /// Fails if a row would wait for itself or for a later row, which may be sent only after it.
    fn parse_after(
        &mut self,
        text: Option<&str>,
        request_id: RequestId,
        line_number: u64,
    ) -> Result<Option<RequestId>, String> {
        if let Some(earlier) = self.external_predecessors.get(&request_id) {
            return Err(format!(
                "this row is the `after` of line {earlier}; move it above that line"
            ));
        }
        let Some(text) = text.map(str::trim).filter(|text| !text.is_empty()) else {
            return Ok(None);
        };
        let after = parse_after(text)?;
        if after == request_id {
            return Err(format!("after {after} is the row's own request_id"));
        } else if !self.line_numbers.contains_key(&after) {
            self.external_predecessors.entry(after).or_insert(line_number);
        }
        Ok(Some(after))
    }

    fn derive_request_id(&mut self, content: Digest) -> Result<RequestId, String> {
        let import_id = self.import_id.as_ref().ok_or(MISSING_ID_MESSAGE)?;
        let first_id = import_id.derive_row_id(content, 0);
        if !self.line_numbers.contains_key(&first_id) {
            return Ok(first_id);
        }
        let repetition_count = self.repetition_counts.entry(first_id).or_default();
        *repetition_count += 1;
        Ok(import_id.derive_row_id(content, *repetition_count))
    }
}

impl<R: BufRead> Iterator for RecordReader<R> {
    type Item = Result<Row, RowError>;

    fn next(&mut self) -> Option<Self::Item> {
        if matches!(self.format, Format::Failed) {
            return None;
        }
        self.read_row().unwrap_or_else(|error| {
            self.format = Format::Failed;
            Some(Err(error))
        })
    }
}

/// Parses the name of a kind that clients may author, in any letter case, with `_`, `-` or spaces.
pub fn parse_kind(name: &str) -> Result<EntryKind, String> {
    match normalize_name(name).as_str() {
        "letter_of_credit" => Ok(EntryKind::LetterOfCredit),
        "shipment_handoff" => Ok(EntryKind::ShipmentHandoff),
        "payment_release" => Ok(EntryKind::PaymentRelease),
        _ => Err(format!(
            "kind is {name:?}, expected letter_of_credit, shipment_handoff or payment_release"
        )),
    }
}

/// Returns `text` unchanged, if it passes [`check_trade_id`].
pub fn parse_trade_id(text: &str) -> Result<String, String> {
    check_trade_id(text).map(|()| text.to_owned()).map_err(|error| error.to_string())
}

/// Parses a value of [`Record::after`].
pub fn parse_after(text: &str) -> Result<RequestId, String> {
    match text.parse::<RequestId>() {
        Ok(id) if id.is_label() => Err(format!("after {id} has the form of a label")),
        result => result.map_err(|_| format!("after {text:?} is not a UUID")),
    }
}

fn normalize_name(name: &str) -> String {
    name.trim().to_ascii_lowercase().replace([' ', '-'], "_")
}

fn is_json_object(line: &str) -> bool {
    line.trim_start().starts_with('{')
}

fn build_format_error() -> RowError {
    RowError { line_number: 1, message: format!("{FORMAT_MESSAGE}; {SAVE_ADVICE}") }
}

/// Keeps `null` as a value, which `Option` would read as a missing key.
fn deserialize_present<'a, T: Deserialize<'a>, D: Deserializer<'a>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    Deserialize::deserialize(input).map(Some)
}

fn parse_json_row(line: &str) -> Result<Fields, String> {
    // The parser sees only this row, so its line number 1 is not that of the file.
    let describe = |error: serde_json::Error| error.to_string().replace(" at line 1 ", " at ");
    let JsonRow {
        kind,
        trade_id,
        payload,
        payload_base64,
        request_id,
        after,
        stream,
        expected_version,
        may_create,
        writers,
        streams,
        version_observed,
        recipients,
        is_plain,
    } = serde_json::from_str(line.trim_end()).map_err(describe)?;
    let payload = payload.map(RawValue::get).filter(|&it| it != "null" || payload_base64.is_none());
    let payload_base64 = payload_base64.flatten();
    let payload = payload.map(|json| {
        if json.starts_with('"') { serde_json::from_str(json) } else { Ok(json.to_owned()) }
    });
    let payload = payload.transpose().map_err(describe)?;
    let streams =
        StreamFields { stream, expected_version, may_create, writers, streams }.into_updates()?;
    let recipients = match recipients {
        Some(JsonRecipients::List(names)) => Some(names),
        Some(JsonRecipients::Text(text)) => Some(parse_recipients(&text)?),
        None => None,
    };
    Ok(Fields {
        kind,
        trade_id,
        payload,
        payload_base64,
        request_id,
        after,
        streams,
        version_observed,
        recipients,
        is_plain,
    })
}

fn decode_payload(text: Option<String>, base64: Option<String>) -> Result<Vec<u8>, String> {
    let payload = match (text, base64) {
        (None, None) => return Err("expected payload or payload_base64".into()),
        (Some(text), base64) if base64.as_ref().is_none_or(String::is_empty) => text.into_bytes(),
        (Some(text), _) if !text.is_empty() => {
            return Err("expected only one of payload and payload_base64".into());
        }
        (_, base64) => (BASE64_STANDARD.decode(base64.unwrap_or_default().trim()))
            .map_err(|error| format!("payload_base64 is not standard Base64: {error}"))?,
    };
    if payload.len() > MAX_PAYLOAD_BYTES {
        let length = payload.len();
        return Err(format!(
            "the payload has {length} bytes, expected at most {MAX_PAYLOAD_BYTES}"
        ));
    }
    Ok(payload)
}
