//! Opens and checks the input file.

use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::path::Path;

use anyhow::{Result, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use kiravale_client::record_file::{RecordReader, Row, RowError};

const MAX_REPORTED_ERROR_COUNT: usize = 20;

/// The first errors of a file, and the number of all.
#[derive(Default)]
pub struct RowErrors {
    messages: Vec<String>,
    count: u64,
}

/// The amount of work in a file.
#[derive(Default, Clone, Copy)]
pub struct FileSize {
    pub row_count: u64,
    pub payload_bytes: u64,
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
    let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file);
    Ok(RecordReader::new(BufReader::with_capacity(1 << 16, text)))
}

/// Fails unless all rows are valid.
pub fn check_rows(file: &File) -> Result<FileSize> {
    let (mut size, mut errors) = (FileSize::default(), RowErrors::default());
    for row in read_rows(file)? {
        match row {
            Ok(row) => {
                size.row_count += 1;
                size.payload_bytes += row.record.payload.len() as u64;
            }
            Err(error) => errors.push_error(&error),
        }
    }
    errors.into_result().map(|()| size)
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
