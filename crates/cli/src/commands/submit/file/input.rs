//! Opens and checks the input file.

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufReader, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::{Result, ensure};
use kiravale_client::record_file::{
    Import, ImportId, MISSING_ID_MESSAGE, RecordReader, Row, RowError,
};
use kiravale_types::stream::{StreamError, StreamUpdate};
use kiravale_types::{Committee, RequestId};

use crate::commands::connection::Connection;

const MAX_REPORTED_ERROR_COUNT: usize = 20;
const MISSING_ID_ADVICE: &str = "give every row one, or pass --import-id NAME with a name that only \
                                 this set of rows has, such as payments-2027-01";

/// The first errors of a file, and the number of all.
#[derive(Default)]
pub struct RowErrors {
    messages: Vec<String>,
    count: u64,
    has_missing_id: bool,
}

/// The part of a seekable file from `start_offset`.
pub struct Input {
    file: File,
    start_offset: u64,
    import_id: Option<ImportId>,
    recipients: Option<Vec<String>>,
}

/// What the first pass over a file finds.
#[derive(Default)]
pub struct CheckedFile {
    pub payload_bytes: u64,
    pub max_payload_bytes: usize,
    pub has_streams: bool,
    /// The `after` of every row.
    pub predecessor_ids: HashSet<RequestId>,
    /// Those of all rows.
    pub recipients: BTreeSet<String>,
    pub rows: Vec<RowId>,
    pub import: Option<Import>,
    /// Whether a bad row names an owner or a writer that is no known member.
    has_unknown_member: bool,
    hasher: RandomState,
}

/// A [`Row`] without its content.
#[derive(Clone, Copy)]
pub struct RowId {
    pub line_number: u64,
    pub request_id: RequestId,
    pub has_derived_id: bool,
    /// The result of [`CheckedFile::hash_row`].
    pub row_hash: u64,
}

/// Copies a pipe to a temporary file, because the rows are read twice.
pub fn open_seekable_file(
    path: &Path,
    import_id: Option<ImportId>,
    recipients: Option<Vec<String>>,
) -> io::Result<Input> {
    let mut file = if path == Path::new("-") {
        io::stdin().as_fd().try_clone_to_owned()?.into()
    } else {
        File::open(path)?
    };
    if file.metadata()?.is_file() {
        return Ok(Input { start_offset: file.stream_position()?, file, import_id, recipients });
    }
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut file, &mut copy)?;
    Ok(Input { file: copy, start_offset: 0, import_id, recipients })
}

pub fn read_rows(input: &Input) -> Result<impl Iterator<Item = Result<Row, RowError>> + use<>> {
    let mut file = input.file.try_clone()?;
    file.seek(SeekFrom::Start(input.start_offset))?;
    let reader =
        RecordReader::new(BufReader::with_capacity(1 << 16, file), input.import_id.clone());
    Ok(reader.with_recipients(input.recipients.clone()))
}

/// Fails unless there are rows, and all are valid.
pub async fn check_file(
    file: &Input,
    connection: &Connection,
    is_encrypted: bool,
) -> Result<CheckedFile> {
    let check_rows =
        || check_rows(file, &connection.get_consortium().get_committee(), is_encrypted);
    let (mut checked, mut errors) = check_rows()?;
    if checked.has_unknown_member {
        // The stored validator sets may lack the member.
        connection.limit_wait(connection.client.get_latest_head()).await??;
        (checked, errors) = check_rows()?;
    }
    errors.into_result()?;
    ensure!(!checked.rows.is_empty(), "the file has no rows");
    Ok(checked)
}

fn check_rows(
    file: &Input,
    committee: &Committee,
    is_encrypted: bool,
) -> Result<(CheckedFile, RowErrors)> {
    let import = file.import_id.clone().map(Import::new);
    let mut checked = CheckedFile { import, ..CheckedFile::default() };
    let mut errors = RowErrors::default();
    for row in read_rows(file)? {
        let row = row.and_then(|row| check_encryption(row, is_encrypted));
        match row.and_then(|row| checked.check_streams(row, committee)) {
            Ok(row) => {
                let row_hash = checked.hash_row(&row);
                checked.import.iter_mut().for_each(|import| import.add_row(&row));
                let Row { line_number, record, has_derived_id, .. } = row;
                checked.max_payload_bytes = checked.max_payload_bytes.max(record.payload.len());
                checked.has_streams |= !record.streams.is_empty();
                checked.predecessor_ids.extend(record.after);
                checked.payload_bytes += record.payload.len() as u64;
                checked.recipients.extend(record.recipients.into_iter().flatten());
                checked.rows.push(RowId {
                    line_number,
                    request_id: record.request_id,
                    has_derived_id,
                    row_hash,
                });
            }
            Err(error) => errors.push_error(&error),
        }
    }
    Ok((checked, errors))
}

/// All rows are encrypted or none, so that a blank cell publishes no payload.
fn check_encryption(row: Row, is_encrypted: bool) -> Result<Row, RowError> {
    let message = match (&row.record.recipients, is_encrypted) {
        (None, true) => {
            "the row has no recipients; with --encryption-key, name them or pass --recipients"
        }
        (Some(_), false) => "the row has recipients, which need --encryption-key",
        _ => return Ok(row),
    };
    Err(RowError { line_number: row.line_number, message: message.into() })
}

impl CheckedFile {
    fn check_streams(&mut self, row: Row, committee: &Committee) -> Result<Row, RowError> {
        let Err(error) = StreamUpdate::check_all(&row.record.streams, committee) else {
            return Ok(row);
        };
        self.has_unknown_member |=
            matches!(error, StreamError::Owner(_) | StreamError::UnknownWriter(_));
        Err(RowError { line_number: row.line_number, message: error.to_string() })
    }

    /// Returns a hash of all that is submitted for `row`, by which a later pass detects a change.
    pub fn hash_row(&self, Row { record, .. }: &Row) -> u64 {
        self.hasher.hash_one((
            record.request_id,
            record.after,
            record.kind as u8,
            &record.trade_id,
            &record.payload,
            &record.streams,
            &record.recipients,
        ))
    }
}

impl RowErrors {
    pub fn push_error(&mut self, error: &RowError) {
        self.count += 1;
        if error.message == MISSING_ID_MESSAGE {
            // One option corrects all of these rows, so they must not displace other errors.
            if !std::mem::replace(&mut self.has_missing_id, true) {
                self.messages.push(format!("{error}; {MISSING_ID_ADVICE}"));
            }
        } else if self.messages.len() < MAX_REPORTED_ERROR_COUNT {
            self.messages.push(error.to_string());
        }
    }

    pub fn into_result(self) -> Result<()> {
        ensure!(self.count == 0, "bad rows: {}\n{}", self.count, self.messages.join("\n"));
        Ok(())
    }
}
