//! The directory format of `docs/history-format.md`.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use kiravale_types::encoding::{format_json, parse_json};
use kiravale_types::{Committee, Genesis, ValidatorSetHistory};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::json_lines::{read_json_lines, write_json_lines};
use super::{
    BlockSource, DivergentResponse, FaultInterval, Flag, History, LedgerLog, ModeSwitch, Time,
};

const VERSION: u32 = 1;
const MANIFEST_FILE: &str = "manifest.json";
const GENESIS_FILE: &str = "genesis.json";
const SUBMISSIONS_FILE: &str = "submissions.jsonl";
const HEADS_FILE: &str = "heads.jsonl";
const READS_FILE: &str = "reads.jsonl";
const LATEST_HEADS_FILE: &str = "latest_heads.jsonl";
const RECEIPTS_FILE: &str = "receipts.jsonl";
const LEDGERS_FILE: &str = "ledgers.jsonl";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    version: u32,
    started_at: Time,
    ended_at: Time,
    clock_error_us: u64,
    preloaded_entry_count: u64,
    faults: Vec<FaultInterval>,
    mode_switches: Vec<ModeSwitch>,
    divergent_responses: Vec<DivergentResponse>,
    flags: Vec<Flag>,
}

/// The field that every version of the manifest has.
#[derive(Deserialize)]
struct ManifestVersion {
    version: u32,
}

/// Reads every history under `directory`, in order of name.
pub fn read_histories(directory: &Path) -> anyhow::Result<Vec<History>> {
    let context = || format!("cannot list {}", directory.display());
    let paths = fs::read_dir(directory).with_context(context)?.map(|entry| Ok(entry?.path()));
    let mut paths: Vec<PathBuf> = paths.collect::<std::io::Result<_>>().with_context(context)?;
    paths.retain(|path| path.is_dir());
    paths.sort();
    ensure!(!paths.is_empty(), "{} has no subdirectory with a history", directory.display());
    let read_history = |path: &PathBuf| {
        read_history(path).with_context(|| format!("cannot read the history in {}", path.display()))
    };
    paths.par_iter().map(read_history).collect()
}

impl History {
    /// Writes the history to `directory/name`. Merging histories is copying such subdirectories
    /// into one directory.
    pub fn write_to_directory(&self, directory: &Path, name: &str) -> anyhow::Result<()> {
        let directory = &directory.join(name);
        let context = || format!("cannot write to {}", directory.display());
        fs::create_dir_all(directory).with_context(context)?;
        // The manifest is emptied first and written last, so a partial history is never read.
        fs::write(directory.join(MANIFEST_FILE), "").with_context(context)?;
        fs::write(directory.join(GENESIS_FILE), self.genesis.to_json()).with_context(context)?;
        fs::write(directory.join(ValidatorSetHistory::FILE_NAME), format_json(&self.set_history))
            .with_context(context)?;
        write_json_lines(&directory.join(SUBMISSIONS_FILE), self.submissions.iter().map(Ok))?;
        write_json_lines(&directory.join(HEADS_FILE), self.heads.iter().map(Ok))?;
        write_json_lines(&directory.join(READS_FILE), self.reads.iter().map(Ok))?;
        write_json_lines(&directory.join(LATEST_HEADS_FILE), self.latest_heads.iter().map(Ok))?;
        write_json_lines(&directory.join(RECEIPTS_FILE), self.receipts.iter().map(Ok))?;
        write_ledgers(self, directory)?;
        let manifest = Manifest {
            version: VERSION,
            started_at: self.started_at,
            ended_at: self.ended_at,
            clock_error_us: Time(0).saturating_add(self.clock_error).0,
            preloaded_entry_count: self.preloaded_entry_count,
            faults: self.faults.clone(),
            mode_switches: self.mode_switches.clone(),
            divergent_responses: self.divergent_responses.clone(),
            flags: self.flags.clone(),
        };
        fs::write(directory.join(MANIFEST_FILE), format_json(&manifest)).with_context(context)
    }
}

/// A ledger that is a prefix of another shares the other's block file.
fn write_ledgers(history: &History, directory: &Path) -> anyhow::Result<()> {
    let committee = history.set_history.build_committee(&history.genesis)?;
    let mut ledgers = history.ledgers.clone();
    ledgers.sort_by_key(|ledger| {
        (Reverse(ledger.header_hashes.len()), ledger.source == BlockSource::Remote)
    });
    for index in 0..ledgers.len() {
        let ledger = &ledgers[index];
        let extension = ledgers[..index]
            .iter()
            .find(|other| other.header_hashes.starts_with(&ledger.header_hashes));
        ledgers[index].source = if let Some(extension) = extension {
            extension.source.clone()
        } else {
            let file_name = format!("blocks-{}.jsonl", ledger.validator);
            write_json_lines(&directory.join(&file_name), ledger.open_blocks(&committee)?)?;
            BlockSource::BlockFile(file_name.into())
        };
    }
    ledgers.sort_by_key(|ledger| ledger.validator);
    write_json_lines(&directory.join(LEDGERS_FILE), ledgers.iter().map(Ok))
}

fn read_history(directory: &Path) -> anyhow::Result<History> {
    let read_file = |name| fs::read_to_string(directory.join(name)).context(name);
    let manifest_text = read_file(MANIFEST_FILE)?;
    let ManifestVersion { version } = parse_json(&manifest_text).context(MANIFEST_FILE)?;
    ensure!(version == VERSION, "unsupported history version {version}, expected {VERSION}");
    let manifest: Manifest = parse_json(&manifest_text).context(MANIFEST_FILE)?;
    let genesis = Genesis::from_json(&read_file(GENESIS_FILE)?)?;
    let set_history: ValidatorSetHistory = parse_json(&read_file(ValidatorSetHistory::FILE_NAME)?)?;
    Ok(History {
        started_at: manifest.started_at,
        ended_at: manifest.ended_at,
        clock_error: Duration::from_micros(manifest.clock_error_us),
        preloaded_entry_count: manifest.preloaded_entry_count,
        submissions: read_records(&directory.join(SUBMISSIONS_FILE))?,
        heads: read_records(&directory.join(HEADS_FILE))?,
        reads: read_records(&directory.join(READS_FILE))?,
        latest_heads: read_records(&directory.join(LATEST_HEADS_FILE))?,
        receipts: read_records(&directory.join(RECEIPTS_FILE))?,
        faults: manifest.faults,
        mode_switches: manifest.mode_switches,
        divergent_responses: manifest.divergent_responses,
        flags: manifest.flags,
        ledgers: read_ledgers(directory, &set_history.build_committee(&genesis)?)?,
        set_history,
        genesis,
    })
}

/// Verifies each block file once, because the checker relies on the header hashes alone.
fn read_ledgers(directory: &Path, committee: &Arc<Committee>) -> anyhow::Result<Vec<LedgerLog>> {
    let mut ledgers: Vec<LedgerLog> = read_records(&directory.join(LEDGERS_FILE))?;
    let mut scans = HashMap::new();
    for ledger in &mut ledgers {
        let validator = ledger.validator;
        let BlockSource::BlockFile(file_name) = &ledger.source else {
            bail!("the source of validator {validator}'s ledger is not a block_file");
        };
        let path = directory.join(file_name);
        ledger.source = BlockSource::BlockFile(path.clone());
        let scan = scans
            .entry(path)
            .or_insert_with(|| LedgerLog::scan_source(validator, ledger.source.clone(), committee));
        ensure!(
            scan.header_hashes.starts_with(&ledger.header_hashes),
            "the block file of validator {validator} does not match its header_hashes: {}",
            scan.defect.as_deref().unwrap_or("it holds other blocks")
        );
    }
    Ok(ledgers)
}

fn read_records<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Vec<T>> {
    read_json_lines(path)?.collect()
}
