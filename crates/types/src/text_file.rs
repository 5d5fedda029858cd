//! Reading of the files that users supply, with a size limit and errors that name the file.

use std::error::Error;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

/// Largest genesis, certificate or configuration file.
pub const MAX_TEXT_FILE_BYTES: usize = 32 << 20;

/// A file that cannot be read or parsed.
#[derive(Debug, thiserror::Error)]
#[error("cannot read {path:?}")]
pub struct FileError {
    pub(crate) path: PathBuf,
    pub(crate) source: Box<dyn Error + Send + Sync>,
}

/// Reads the UTF-8 file at `path` and passes its text to `parse`.
pub fn parse_text_file<T, E: Into<Box<dyn Error + Send + Sync>>>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T, FileError> {
    parse_large_text_file(path, MAX_TEXT_FILE_BYTES, parse)
}

/// Like [`parse_text_file`], for a file of at most `max_bytes`.
pub fn parse_large_text_file<T, E: Into<Box<dyn Error + Send + Sync>>>(
    path: &Path,
    max_bytes: usize,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T, FileError> {
    let read_and_parse = || {
        let bytes = read_to_limit(File::open(path)?, max_bytes)?;
        parse(str::from_utf8(&bytes)?).map_err(Into::into)
    };
    read_and_parse().map_err(|source| FileError { path: path.to_owned(), source })
}

/// Reads all of `reader`. It fails as soon as the input exceeds `max_bytes`.
pub fn read_to_limit(reader: impl Read, max_bytes: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    reader.take(max_bytes as u64 + 1).read_to_end(&mut bytes)?;
    if bytes.len() > max_bytes {
        let message = format!("the input exceeds the limit of {max_bytes} bytes");
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
    }
    Ok(bytes)
}
