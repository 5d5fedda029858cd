//! Files with one JSON value per line.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use anyhow::Context;
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The records that are formatted in parallel at a time. A record may be a whole block.
const CHUNK_LENGTH: usize = 256;

/// Iterates over the values in `path`, skipping blank lines.
pub fn read_json_lines<T: DeserializeOwned>(
    path: &Path,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<T>> + use<T>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let path = path.to_owned();
    let lines = BufReader::new(file).lines().zip(1u64..);
    let lines = lines.filter(|(line, _)| !line.as_ref().is_ok_and(|line| line.trim().is_empty()));
    Ok(lines.map(move |(line, line_number)| {
        let context = || format!("{}, line {line_number}", path.display());
        kiravale_types::encoding::parse_json(&line.with_context(context)?).with_context(context)
    }))
}

/// Writes `values` to `path`, up to the first error among them.
pub fn write_json_lines<T: Serialize + Sync>(
    path: &Path,
    values: impl IntoIterator<Item = anyhow::Result<T>>,
) -> anyhow::Result<()> {
    let context = || format!("cannot write {}", path.display());
    let mut file = File::create(path).with_context(context)?;
    let mut values = values.into_iter().peekable();
    while values.peek().is_some() {
        let chunk: Vec<_> = values.by_ref().take(CHUNK_LENGTH).collect::<Result<_, _>>()?;
        let lines = chunk.par_iter().with_min_len(CHUNK_LENGTH / 16).map(serde_json::to_vec);
        let mut bytes = lines.collect::<Result<Vec<_>, _>>()?.join(&b'\n');
        bytes.push(b'\n');
        file.write_all(&bytes).with_context(context)?;
    }
    Ok(())
}
