//! Bounds the length of `validator-sets.json` by its valid changes, before it is read into memory.

use std::cell::Cell;
use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

use super::ValidatorSetHistory;
use crate::{CommitCertificate, Committee};

/// Reading a file of this length whole is cheap, so it may have any formatting.
const MAX_UNCHECKED_BYTES: u64 = 48 << 20;
/// The most bytes before the end of the first valid change, between two, and after the last.
const MAX_CHANGE_BYTES: u64 = 4 << 20;

/// Ends once `remaining_bytes` is 0.
struct LimitedReader<'a> {
    file: File,
    remaining_bytes: &'a Cell<u64>,
}

/// Renews `remaining_bytes` after each valid change.
struct ChangeVisitor<'a> {
    committee: Arc<Committee>,
    change_count: u64,
    remaining_bytes: &'a Cell<u64>,
}

impl ValidatorSetHistory {
    /// Fails if the file at `path` is long, and its changes after `known` do not explain that. It leaves
    /// I/O errors to the read that follows.
    pub fn check_file_length(path: &Path, known: Arc<Committee>) -> serde_json::Result<()> {
        let is_long =
            path.metadata().is_ok_and(|it| it.is_file() && it.len() > MAX_UNCHECKED_BYTES);
        let Some(Ok(file)) = is_long.then(|| File::open(path)) else { return Ok(()) };
        let remaining_bytes = &Cell::new(MAX_CHANGE_BYTES);
        let mut reader = BufReader::new(LimitedReader { file, remaining_bytes });
        let byte_order_mark = "\u{feff}".as_bytes();
        if reader.fill_buf().is_ok_and(|bytes| bytes.starts_with(byte_order_mark)) {
            reader.consume(byte_order_mark.len());
        }
        let mut parser = serde_json::Deserializer::from_reader(reader);
        let mut visitor = ChangeVisitor { committee: known, change_count: 0, remaining_bytes };
        match parser.deserialize_map(&mut visitor).and_then(|()| parser.end()) {
            _ if remaining_bytes.get() == 0 => {
                Err(de::Error::custom(format!("{MAX_CHANGE_BYTES} bytes hold no valid change")))
            }
            Err(error) if error.is_io() => Ok(()),
            result => result,
        }
    }
}

impl Read for LimitedReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = (&self.file).take(self.remaining_bytes.get()).read(buffer)?;
        self.remaining_bytes.update(|remaining| remaining - byte_count as u64);
        Ok(byte_count)
    }
}

impl<'de> DeserializeSeed<'de> for &mut ChangeVisitor<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for &mut ChangeVisitor<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a validator-set history")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        while let Some(name) = fields.next_key::<String>()? {
            match name.as_str() {
                "changes" => fields.next_value_seed(&mut *self)?,
                _ => _ = fields.next_value::<IgnoredAny>()?,
            }
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut changes: A) -> Result<(), A::Error> {
        while let Some(change) = changes.next_element::<CommitCertificate>()? {
            if self.change_count == self.committee.get_number() {
                self.committee = self.committee.apply_change(&change).map_err(de::Error::custom)?;
            }
            self.change_count += 1;
            self.remaining_bytes.set(MAX_CHANGE_BYTES);
        }
        Ok(())
    }
}
