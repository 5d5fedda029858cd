//! Entries as JSON Lines and CSV.

use std::io::Write;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use kiravale_client::Client;
use kiravale_client::encryption::{DecryptionError, DecryptionReport, EncryptedPayload};
use kiravale_types::{Entry, EntryKind, Height, Position, PublicKey, RequestId};

use crate::record::{format_kind, format_timestamp};

pub const CSV_HEADER: &str = "position,height,timestamp,kind,trade_id,request_id,client,payload,payload_base64,member,streams,encryption\r\n";
/// A spreadsheet evaluates a cell that starts with one of these. The apostrophe is escaped as well,
/// so that the escaping is reversible.
const FORMULA_STARTS: [char; 9] = ['=', '+', '-', '@', '＝', '＋', '－', '＠', '\''];
/// A spreadsheet that expects another separator starts a cell after these, even within quotes.
const CELL_BOUNDARIES: [char; 4] = [';', '\t', '\r', '\n'];

/// No field is omitted or null. Dataframe readers infer the columns and their types from the first
/// rows, and drop or refuse the later values of a column that had none there.
#[derive(serde::Serialize)]
struct Row<'a> {
    position: Position,
    height: Height,
    timestamp: String,
    kind: EntryKind,
    trade_id: &'a str,
    request_id: RequestId,
    client: PublicKey,
    member: String,
    payload: &'a str,
    payload_base64: String,
    /// `ID:VERSION` for each stream that the entry changes, separated by spaces.
    streams: String,
    /// Empty for a plain payload. With `decrypted`, the payload fields hold the plaintext.
    encryption: &'static str,
}

/// `None` for a plain payload.
type Plaintext = Option<Result<Bytes, DecryptionError>>;

pub fn append_json_line(entry: &Entry, client: &Client, output: &mut Vec<u8>) {
    kiravale_client::write_single_line_json(
        &mut *output,
        &Row::new(entry, &decrypt_payload(entry, client), client),
    )
    .expect("a row always serializes");
    output.push(b'\n');
}

pub fn append_csv_row(entry: &Entry, client: &Client, output: &mut Vec<u8>) {
    let plaintext = decrypt_payload(entry, client);
    let row = Row::new(entry, &plaintext, client);
    let Row { position, height, timestamp, request_id, client, .. } = &row;
    let _ = write!(output, "{position},{height},{timestamp},{},", format_kind(row.kind));
    append_text_cell(row.trade_id, output);
    let _ = write!(output, ",{request_id},{client},");
    append_text_cell(row.payload, output);
    output.push(b',');
    append_text_cell(&row.payload_base64, output);
    output.push(b',');
    append_text_cell(&row.member, output);
    output.push(b',');
    output.extend_from_slice(row.streams.as_bytes());
    output.push(b',');
    output.extend_from_slice(row.encryption.as_bytes());
    output.extend_from_slice(b"\r\n");
}

fn decrypt_payload(Entry { request, .. }: &Entry, client: &Client) -> Plaintext {
    EncryptedPayload::from_request(request)
        .map(|_| client.get_consortium().decrypt_payload(request, client.get_encryption_keys()))
}

impl<'a> Row<'a> {
    fn new(entry: &'a Entry, plaintext: &'a Plaintext, client: &Client) -> Self {
        let (request, key) = (&entry.request, entry.request.get_key());
        let is_binary = |&byte: &u8| byte < b' ' && !matches!(byte, b'\t' | b'\r' | b'\n');
        let bytes = match plaintext {
            Some(Ok(plaintext)) => plaintext,
            _ => request.get_payload(),
        };
        let payload = str::from_utf8(bytes).ok();
        // Without an early exit the loop is vectorized.
        let payload =
            payload.filter(|text| !text.bytes().fold(false, |it, byte| it | is_binary(&byte)));
        let streams = request.iter_stream_states(entry.position);
        let streams = Vec::from_iter(streams.map(|(id, state)| format!("{id}:{}", state.version)));
        Self {
            streams: streams.join(" "),
            position: entry.position,
            height: entry.height,
            timestamp: format_timestamp(entry.timestamp),
            kind: request.get_kind(),
            trade_id: request.get_trade_id(),
            request_id: key.request_id,
            client: key.client,
            encryption: plaintext.as_ref().map_or("", DecryptionReport::describe_result),
            member: client.get_consortium().find_entry_member(entry).unwrap_or_default(),
            payload: payload.unwrap_or_default(),
            payload_base64: match payload {
                Some(_) => String::new(),
                None => BASE64_STANDARD.encode(bytes),
            },
        }
    }
}

/// Quotes `text`, and puts an apostrophe wherever a spreadsheet could find the start of a formula.
fn append_text_cell(text: &str, output: &mut Vec<u8>) {
    if text.is_empty() {
        return;
    }
    output.push(b'"');
    for part in text.split_inclusive(CELL_BOUNDARIES) {
        let is_ignored = |it: char| it == '"' || it.is_whitespace() || it.is_control();
        if part.trim_start_matches(is_ignored).starts_with(FORMULA_STARTS) {
            output.push(b'\'');
        }
        for piece in part.split_inclusive('"') {
            output.extend_from_slice(piece.as_bytes());
            if piece.ends_with('"') {
                output.push(b'"');
            }
        }
    }
    output.push(b'"');
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_cell_starts_a_formula_under_any_separator() {
        for (text, expected) in [
            ("", ""),
            ("LC-1, \"a\"", r#""LC-1, ""a""""#),
            ("=1+1", "\"'=1+1\""),
            (" \"@A1", "\"' \"\"@A1\""),
            ("\t+1", "\"\t'+1\""),
            ("a;-1\r\n＝2", "\"a;'-1\r\n'＝2\""),
            ("'a", "\"''a\""),
        ] {
            let mut output = Vec::new();
            append_text_cell(text, &mut output);
            assert_eq!(String::from_utf8(output).unwrap(), expected);
        }
    }
}
