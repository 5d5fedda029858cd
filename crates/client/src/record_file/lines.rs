//! Splits UTF-8 text into numbered lines of bounded length.

use std::io::BufRead;

use super::{MAX_ROW_BYTES, RowError};

pub(super) struct LineReader<R> {
    input: R,
    /// The number of the last line read, from 1.
    pub line_number: u64,
}

impl<R: BufRead> LineReader<R> {
    pub fn new(input: R) -> Self {
        Self { input, line_number: 0 }
    }

    /// Returns the next line with its LF, CRLF or CR, or `None` at the end of the input.
    pub fn read_line(&mut self) -> Result<Option<String>, RowError> {
        self.line_number += 1;
        let line_number = self.line_number;
        let build_error = |message| RowError { line_number, message };
        let mut line = Vec::new();
        while line.last() != Some(&b'\n') {
            let buffer = self.input.fill_buf().map_err(|error| build_error(error.to_string()))?;
            let length = match line.last() {
                Some(b'\r') => usize::from(buffer.first() == Some(&b'\n')),
                _ => memchr::memchr2(b'\r', b'\n', buffer).map_or(buffer.len(), |index| index + 1),
            };
            if length == 0 {
                break;
            }
            line.extend_from_slice(&buffer[..length]);
            self.input.consume(length);
            if line.len() > MAX_ROW_BYTES {
                return Err(build_error(format!("the line exceeds {MAX_ROW_BYTES} bytes")));
            }
        }
        let line = String::from_utf8(line)
            .map_err(|_| build_error("the text is not UTF-8; save the file as UTF-8".into()))?;
        Ok(Some(line).filter(|line| !line.is_empty()))
    }
}
