//! Decodes a file, and splits it into numbered lines of bounded length.

use std::io::BufRead;

use encoding_rs::{Decoder, DecoderResult, UTF_8};

use super::{MAX_ROW_BYTES, RowError, SAVE_ADVICE};

const TEXT_BUFFER_BYTES: usize = 64 << 10;

pub(super) struct LineReader<R> {
    input: R,
    state: DecoderState,
    /// Decoded text, of which the part from `offset` is unread.
    text: String,
    offset: usize,
    /// The number of the last line read, from 1.
    pub line_number: u64,
}

/// What follows the decoded text.
enum DecoderState {
    Open(Decoder),
    Malformed(&'static str),
    End,
}

impl<R: BufRead> LineReader<R> {
    /// `input` is UTF-8, unless it starts with the byte-order mark of UTF-16.
    pub fn new(input: R) -> Self {
        let state = DecoderState::Open(UTF_8.new_decoder());
        Self {
            input,
            state,
            text: String::with_capacity(TEXT_BUFFER_BYTES),
            offset: 0,
            line_number: 0,
        }
    }

    /// Returns the next line with its LF, CRLF or CR, or `None` at the end of the input.
    pub fn read_line(&mut self) -> Result<Option<String>, RowError> {
        self.line_number += 1;
        let line_number = self.line_number;
        let build_error = |message| RowError { line_number, message };
        let mut line = String::new();
        while !line.ends_with('\n') {
            let text = self.fill_text().map_err(build_error)?;
            let length = match line.ends_with('\r') {
                true => usize::from(text.starts_with('\n')),
                false => memchr::memchr2(b'\r', b'\n', text.as_bytes())
                    .map_or(text.len(), |index| index + 1),
            };
            if length == 0 {
                break;
            }
            line += &text[..length];
            self.offset += length;
            if line.len() > MAX_ROW_BYTES {
                return Err(build_error(format!("the line exceeds {MAX_ROW_BYTES} bytes")));
            }
        }
        match self.state {
            DecoderState::Malformed(encoding) if !line.ends_with(['\r', '\n']) => {
                Err(build_error(format!("the text is not {encoding}; {SAVE_ADVICE}")))
            }
            _ => Ok(Some(line).filter(|line| !line.is_empty())),
        }
    }

    /// Returns unread text, which is empty only at the end of the input or before malformed bytes.
    fn fill_text(&mut self) -> Result<&str, String> {
        while self.offset == self.text.len()
            && let DecoderState::Open(decoder) = &mut self.state
        {
            self.text.clear();
            self.offset = 0;
            let bytes = self.input.fill_buf().map_err(|error| error.to_string())?;
            let is_last = bytes.is_empty();
            let (result, byte_count) =
                decoder.decode_to_string_without_replacement(bytes, &mut self.text, is_last);
            self.input.consume(byte_count);
            if let DecoderResult::Malformed(..) = result {
                self.state = DecoderState::Malformed(decoder.encoding().name());
            } else if is_last {
                self.state = DecoderState::End;
            }
        }
        Ok(&self.text[self.offset..])
    }
}
