//! Rows of RFC 4180 text with a header.
//!
//! The `csv` crate accepts a quote that is never closed, and then returns all later rows as one
//! cell. Such a cell would be recorded as a payload, so this parser is strict instead.

use std::io::BufRead;

use super::lines::LineReader;
use super::stream_fields::StreamFields;
use super::{Fields, MAX_ROW_BYTES, RowError, normalize_name, parse_kind};
use crate::encryption::parse_recipients;

const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];
const COLUMN_NAMES: [&str; 12] = [
    "kind",
    "trade_id",
    "payload",
    "payload_base64",
    "request_id",
    "after",
    "recipients",
    "stream",
    "expected_version",
    "may_create",
    "writers",
    "streams",
];
/// The index of `payload` in [`COLUMN_NAMES`].
const PAYLOAD_COLUMN: usize = 2;

pub(super) struct Header {
    separator: char,
    /// The index in [`COLUMN_NAMES`] of each column, or `None` for one without a name.
    columns: Vec<Option<usize>>,
    /// Whether the names have surrounding spaces, which the cells may then have too.
    is_padded: bool,
}

/// Distinguishes a row above the header from a title. A row has at least three cells, and either a
/// kind and a further value, or three values. A spreadsheet pads a title with empty cells, and prose
/// has a space after each comma.
pub(super) fn is_row_like(line: &str) -> bool {
    let cells = line.split(SEPARATORS).map(|cell| cell.trim().trim_matches('"'));
    let value_count = cells.clone().filter(|cell| !cell.is_empty()).count();
    let has_kind = cells.clone().any(|cell| parse_kind(cell).is_ok());
    let mut later_cells = line.split(SEPARATORS).skip(1);
    let is_prose = later_cells.all(|cell| cell.starts_with(' ') || cell.trim().is_empty());
    cells.count() >= 3 && ((has_kind && value_count >= 2) || (!is_prose && value_count >= 3))
}

/// Returns whether `text` ends inside a quoted cell.
pub(super) fn has_open_quote(text: &str) -> bool {
    text.matches('"').count() % 2 == 1 && text.split(SEPARATORS).any(|cell| cell.starts_with('"'))
}

impl Header {
    /// Returns `None` if no separator splits `line` into cells that include `kind` and `trade_id`.
    pub fn parse(line: &str) -> Result<Option<Self>, String> {
        let line = line.trim_end_matches(['\r', '\n']);
        let split_names = |separator| -> Vec<String> {
            let cells = line.split(separator);
            cells.map(|cell| normalize_name(cell.trim().trim_matches('"'))).collect()
        };
        let Some(separator) = SEPARATORS.into_iter().find(|&separator| {
            let names = split_names(separator);
            COLUMN_NAMES[..2].iter().all(|&required| names.iter().any(|name| name == required))
        }) else {
            return Ok(None);
        };
        let mut columns = Vec::new();
        for name in split_names(separator) {
            let column = COLUMN_NAMES.iter().position(|&known| known == name);
            if column.is_none() && !name.is_empty() {
                return Err(format!("unknown column {name:?}, expected one of {COLUMN_NAMES:?}"));
            } else if column.is_some() && columns.contains(&column) {
                return Err(format!("column {name:?} appears twice"));
            }
            columns.push(column);
        }
        let is_padded = line.split(separator).any(|cell| cell != cell.trim());
        Ok(Some(Self { separator, columns, is_padded }))
    }

    /// Splits the row that starts with `line`, and reads further lines while a quote is open.
    pub fn read_cells(
        &self,
        line: String,
        lines: &mut LineReader<impl BufRead>,
    ) -> Result<Vec<String>, RowError> {
        let line_number = lines.line_number;
        let build_error = |message: &str| RowError { line_number, message: message.to_owned() };
        let (mut text, mut offset, mut cells) = (line, 0, Vec::new());
        loop {
            let mut cell = String::new();
            let is_quoted = text[offset..].starts_with('"');
            while text[offset..].starts_with('"') {
                offset += 1;
                let mut search_offset = offset;
                let end = loop {
                    if let Some(index) = text[search_offset..].find('"') {
                        break search_offset + index;
                    }
                    search_offset = text.len();
                    let line = lines.read_line()?.filter(|_| text.len() <= MAX_ROW_BYTES);
                    text +=
                        &line.ok_or_else(|| build_error("a quoted cell has no closing quote"))?;
                };
                cell += &text[offset..end];
                offset = end + 1;
                if text[offset..].starts_with('"') {
                    cell.push('"');
                }
            }
            let rest = &text[offset..];
            let length = memchr::memchr3(self.separator as u8, b'\r', b'\n', rest.as_bytes());
            let (unquoted, rest) = rest.split_at(length.unwrap_or(rest.len()));
            if !is_quoted && unquoted.trim_start().starts_with('"') {
                return Err(build_error("white space precedes an opening quote; remove it"));
            } else if !is_quoted {
                // White space around an unquoted cell is padding, except in a payload.
                let is_payload = self.columns.get(cells.len()) == Some(&Some(PAYLOAD_COLUMN));
                cell += if is_payload { unquoted } else { unquoted.trim() };
            } else if !unquoted.trim().is_empty() {
                return Err(build_error("text follows a closing quote; write a quote as \"\""));
            }
            // Blank cells beyond the header carry no data, and dropping them bounds the memory.
            if cells.len() < self.columns.len()
                || (cells.len() == self.columns.len() && !cell.trim().is_empty())
            {
                cells.push(cell);
            }
            if !rest.starts_with(self.separator) {
                return Ok(cells);
            }
            offset += unquoted.len() + 1;
        }
    }

    pub fn assign_fields(&self, cells: Vec<String>) -> Result<Fields, String> {
        let column_count =
            self.columns.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        if cells.len() < column_count {
            return Err(format!("the row has {} cells, expected {column_count}", cells.len()));
        }
        let mut values: [Option<String>; COLUMN_NAMES.len()] = Default::default();
        for (index, cell) in cells.into_iter().enumerate() {
            match self.columns.get(index).copied().flatten() {
                Some(column) => values[column] = Some(cell),
                None if cell.trim().is_empty() => {}
                None => {
                    return Err(format!(
                        "the cell {cell:?} has no column name; quote a cell that contains {:?}",
                        self.separator
                    ));
                }
            }
        }
        let [
            kind,
            trade_id,
            payload,
            payload_base64,
            request_id,
            after,
            recipients,
            stream_cells @ ..,
        ] = values;
        let streams = StreamFields::parse_cells(stream_cells)?.into_updates()?;
        if self.is_padded && payload.as_ref().is_some_and(|text| text != text.trim_matches(' ')) {
            return Err("the header has spaces around its names, so the spaces around this \
                        payload are ambiguous; remove the spaces next to the separators"
                .into());
        }
        let (kind, trade_id) = (kind.unwrap_or_default(), trade_id.unwrap_or_default());
        let recipients = recipients.filter(|text| !text.trim().is_empty());
        let recipients = recipients.as_deref().map(parse_recipients).transpose()?;
        Ok(Fields {
            kind,
            trade_id,
            payload,
            payload_base64,
            request_id,
            after,
            streams,
            version_observed: false,
            is_plain: false,
            recipients,
        })
    }
}
