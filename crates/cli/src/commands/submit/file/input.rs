//! Opens and checks the input file.

use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::path::Path;

use anyhow::{Result, ensure};
use kiravale_client::record_file::{FileId, RecordReader, Row, RowError};
use kiravale_types::RequestId;

const MAX_REPORTED_ERROR_COUNT: usize = 20;

/// The first errors of a file, and the number of all.
#[derive(Default)]
pub struct RowErrors {
    messages: Vec<String>,
    count: u64,
}

/// What the first pass over a file finds.
#[derive(Default)]
pub struct CheckedFile {
    pub id: FileId,
    pub row_count: u64,
    pub payload_bytes: u64,
    /// The line and the id of each row that has no `request_id` of its own.
    pub derived_ids: Vec<(u64, RequestId)>,
}

/// Copies a pipe to a temporary file, because the rows are read twice.
pub fn open_seekable_file(path: &Path) -> io::Result<File> {
    let mut file = File::open(if path == Path::new("-") { Path::new("/dev/stdin") } else { path })?;
    if file.metadata()?.is_file() {
        return Ok(file);
    }
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut file, &mut copy)?;
    Ok(copy)
}

pub fn read_rows(file: &File) -> Result<impl Iterator<Item = Result<Row, RowError>> + use<>> {
    let mut file = file.try_clone()?;
    file.rewind()?;
    Ok(RecordReader::new(BufReader::with_capacity(1 << 16, file)))
}

/// Fails unless there are rows, and all are valid.
pub fn check_rows(file: &File) -> Result<CheckedFile> {
    let (mut checked, mut errors) = (CheckedFile::default(), RowErrors::default());
    for row in read_rows(file)? {
        match row {
            Ok(Row { line_number, record, has_derived_id }) => {
                checked.id.add_row(record.request_id);
                checked.row_count += 1;
                checked.payload_bytes += record.payload.len() as u64;
                checked
                    .derived_ids
                    .extend(has_derived_id.then_some((line_number, record.request_id)));
            }
            Err(error) => errors.push_error(&error),
        }
    }
    errors.into_result()?;
    ensure!(checked.row_count > 0, "the file has no rows");
    Ok(checked)
}

impl RowErrors {
    pub fn push_error(&mut self, error: &RowError) {
        self.count += 1;
        if self.messages.len() < MAX_REPORTED_ERROR_COUNT {
            self.messages.push(error.to_string());
        }
    }

    pub fn into_result(self) -> Result<()> {
        ensure!(self.count == 0, "bad rows: {}\n{}", self.count, self.messages.join("\n"));
        Ok(())
    }
}
