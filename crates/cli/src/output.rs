//! Output to the terminal and to files.

mod escape;

use std::fmt::{Display, Write as _};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use tempfile::NamedTempFile;

pub use self::escape::escape_text;

/// That of any new file, before the umask.
const DEFAULT_MODE: u32 = 0o666;

/// A file that appears at its path only once it is complete.
///
/// Creating it detects an unusable path before a command does anything irreversible.
pub struct OutputFile {
    path: PathBuf,
    temporary_file: NamedTempFile,
    may_replace: bool,
}

impl OutputFile {
    /// Fails if `path` exists or its directory is not writable.
    pub fn create(path: &Path) -> Result<Self> {
        Self::open(path, false, DEFAULT_MODE)
    }

    /// Like [`Self::create`], but only the owner can read the file.
    pub fn create_private(path: &Path) -> Result<Self> {
        Self::open(path, false, 0o600)
    }

    /// Like [`Self::create`], but it atomically replaces any file at `path`.
    pub fn create_replacement(path: &Path) -> Result<Self> {
        Self::open(path, true, DEFAULT_MODE)
    }

    fn open(path: &Path, may_replace: bool, mode: u32) -> Result<Self> {
        let create_temporary_file = || {
            if !may_replace && path.symlink_metadata().is_ok() {
                return Err(io::Error::new(io::ErrorKind::AlreadyExists, "the file exists"));
            }
            let permissions = std::os::unix::fs::PermissionsExt::from_mode(mode);
            let directory = path.parent().unwrap_or(path);
            tempfile::Builder::new().permissions(permissions).tempfile_in(directory)
        };
        let temporary_file =
            create_temporary_file().with_context(|| format!("cannot create {path:?}"))?;
        Ok(Self { path: path.to_owned(), temporary_file, may_replace })
    }

    /// Writes and syncs `content`, and moves the file to its path.
    pub fn write_content(mut self, content: impl AsRef<[u8]>) -> Result<()> {
        self.write_all(content.as_ref())?;
        self.finish()
    }

    /// Syncs what was written, and moves the file to its path.
    pub fn finish(self) -> Result<()> {
        let Self { path, temporary_file, may_replace } = self;
        let write = || -> io::Result<()> {
            temporary_file.as_file().sync_all()?;
            if may_replace {
                temporary_file.persist(&path)?;
            } else {
                temporary_file.persist_noclobber(&path)?;
            }
            sync_parent_directory(&path)
        };
        write().with_context(|| format!("cannot write {path:?}"))
    }
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.temporary_file.as_file().write(bytes).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot write {:?}: {error}", self.path))
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns a bar on standard error that is drawn only on a terminal, and erased when dropped.
pub fn create_progress_bar(record_count: u64) -> ProgressBar {
    create_bar("{wide_bar} {human_pos}/{human_len} records, {per_sec:0}, {eta} left", record_count)
}

/// Like [`create_progress_bar`], for bytes.
pub fn create_byte_progress_bar(byte_count: u64) -> ProgressBar {
    let template =
        "{wide_bar} {decimal_bytes}/{decimal_total_bytes}, {decimal_bytes_per_sec}, {eta} left";
    create_bar(template, byte_count)
}

fn create_bar(template: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is constant");
    ProgressBar::new(length).with_style(style)
}

/// Makes the name of the new file at `path` durable, which an fsync of the file does not.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    std::fs::File::open(path.with_file_name("."))?.sync_all()
}

/// Prints a line to standard output. A closed pipe is no error, so the exit status still reports
/// the command's result.
pub fn print_line(text: impl Display) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Prints `value` as JSON in ASCII, so that no string in it can control a terminal.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(escape_json(&serde_json::to_string_pretty(value)?))
}

/// Prints each of `values` as one line of JSON in ASCII, and returns whether the pipe is still open.
pub fn print_json_lines(values: &[impl Serialize]) -> Result<bool> {
    let mut text = String::new();
    for value in values {
        text += &escape_json(&serde_json::to_string(value)?);
        text.push('\n');
    }
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        result => result.map(|()| true).context("cannot write to standard output"),
    }
}

fn escape_json(json: &str) -> String {
    let mut text = String::with_capacity(json.len());
    for code_unit in json.encode_utf16() {
        match u8::try_from(code_unit) {
            Ok(byte @ ..0x7f) => text.push(byte.into()),
            _ => write!(text, "\\u{code_unit:04x}").expect("writing to a String cannot fail"),
        }
    }
    text
}

/// Prints `error` and its causes to standard error. They may quote a file or a validator.
pub fn print_error(error: &anyhow::Error) {
    const MAX_LINE_CHARACTERS: usize = 1_000;
    let message = format!("{error:#}");
    let lines = message.lines().map(|line| {
        let prefix: String = line.chars().take(MAX_LINE_CHARACTERS).collect();
        let ellipsis = if prefix.len() < line.len() { "..." } else { "" };
        // Values that the message already quotes keep their escape sequences.
        escape_text(&prefix).replace(r"\\", r"\") + ellipsis
    });
    let _ = writeln!(io::stderr(), "error: {}", lines.collect::<Vec<_>>().join("\n  "));
}

/// Quotes `path` as one word of a shell command.
pub fn quote_path(path: &Path) -> String {
    let text = path.to_string_lossy();
    let is_plain = text.chars().all(|c| c.is_ascii_alphanumeric() || "/._-".contains(c));
    if is_plain { text.into_owned() } else { format!("'{}'", text.replace('\'', r"'\''")) }
}
