//! A run on many machines. The operator starts the validators, injects the faults and copies files.
//!
//! | In a results directory | Written by | Content |
//! |---|---|---|
//! | `share-NAME/` | `drive` | The history, and `share.json` |
//! | `resources-ID.jsonl` | `sample` | One sample per line |
//! | `ledger-N.json` | `scan` | The header hashes of validator N |

mod check;
mod drive;

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use kiravale_cluster::{ClusterDirectory, ClusterOptions};
use kiravale_ledger::{HistoryEdit, edit_history};
use kiravale_node::DataDirectory;
use kiravale_types::encoding::format_json;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Committee, Genesis, ValidatorIndex};
use serde::{Deserialize, Serialize};

use super::directories::prepare_output_directory;
use super::execution::SAMPLE_INTERVAL;
use super::observations::Observations;
use super::remote_options::{EditOptions, PrepareOptions, SampleOptions, ScanOptions};
use super::run::{build_cluster_options, build_runtime};
use super::{RemoteStep, RunParameters};
use crate::history::{BlockSource, LedgerLog};
use crate::report::{ResourceSample, ResourceSampler, read_cpu_time};
use crate::workload::Workload;

const SHARE_PREFIX: &str = "share-";
const SHARE_FILE: &str = "share.json";
const RESOURCES_PREFIX: &str = "resources-";
const LEDGER_PREFIX: &str = "ledger-";

/// What one `drive` step recorded besides its history.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Share {
    parameters: RunParameters,
    clients: Vec<usize>,
    errors: Vec<String>,
    observations: Observations,
}

pub(super) fn run_step(step: &RemoteStep) -> Result<()> {
    match step {
        RemoteStep::Prepare(options) => prepare_cluster(options),
        RemoteStep::Drive(options) => build_runtime()?.block_on(drive::drive_share(options)),
        RemoteStep::Sample(options) => sample_process(options),
        RemoteStep::Edit(options) => edit_ledger(options),
        RemoteStep::Scan(options) => record_ledger(options),
        RemoteStep::Check(options) => check::check_results(options),
    }
}

fn prepare_cluster(options: &PrepareOptions) -> Result<()> {
    let PrepareOptions { cluster_directory, peer_addresses, api_addresses, .. } = options;
    let workload = Workload::read_file(&options.workload)?;
    check_remote_support(&workload)?;
    let validator_count = workload.topology.get_validator_count();
    let (peer_count, api_count) = (peer_addresses.len(), api_addresses.len());
    ensure!(
        peer_count == validator_count && api_count == validator_count,
        "--peer-addresses has {peer_count} and --api-addresses {api_count} elements, expected \
         {validator_count} each"
    );
    let addresses = peer_addresses.iter().cloned().zip(api_addresses.iter().cloned()).collect();
    let options = ClusterOptions { addresses, ..build_cluster_options(&workload, options.mode) };
    ClusterDirectory::create(cluster_directory, &options).map(drop)
}

/// Each sample is written at once, because a fault may end this process with the validator.
fn sample_process(options: &SampleOptions) -> Result<()> {
    let SampleOptions { process_id, recording } = options;
    ensure!(read_cpu_time(*process_id).is_some(), "there is no process {process_id}");
    prepare_output_directory(&recording.results_directory, None)?;
    let name = format!("{RESOURCES_PREFIX}{:016x}.jsonl", rand::random::<u64>());
    let path = recording.results_directory.join(name);
    let mut file = File::create(&path).with_context(|| format!("cannot create {path:?}"))?;
    let (start, mut sampler) =
        (convert_start_time(recording.start_time), ResourceSampler::default());
    std::thread::sleep(start - Instant::now());
    loop {
        let sample = sampler.take_sample(start.elapsed(), &[*process_id]);
        // A process that has exited has no memory, even before it is reaped.
        if sample.max_validator_rss_bytes == 0 {
            return Ok(());
        }
        let line =
            serde_json::to_string(&ResourceSample { generator_cpu_s: 0.0, ..sample })? + "\n";
        file.write_all(line.as_bytes()).with_context(|| format!("cannot write {path:?}"))?;
        std::thread::sleep(SAMPLE_INTERVAL);
    }
}

fn edit_ledger(options: &EditOptions) -> Result<()> {
    let &EditOptions { kind, record_count, index_fraction, recompute_hashes, .. } = options;
    ensure!(
        (0.0..=1.0).contains(&index_fraction),
        "--index-fraction is {index_fraction}, expected 0 to 1"
    );
    let kind = crate::faults::edits::convert_edit_kind(kind);
    let edit =
        HistoryEdit { kind, record_count, index_fraction, recomputes_hashes: recompute_hashes };
    let (path, committee) = locate_ledger(&options.data_directory)?;
    let positions =
        edit_history(&path, &committee, &edit).with_context(|| format!("cannot edit {path:?}"))?;
    println!("edited positions {} to {}, end excluded", positions.start, positions.end);
    Ok(())
}

fn record_ledger(options: &ScanOptions) -> Result<()> {
    prepare_output_directory(&options.results_directory, None)?;
    let ledger = LedgerLog { source: BlockSource::Remote, ..scan_ledger(options)? };
    let path = options.results_directory.join(format!("{LEDGER_PREFIX}{}.json", ledger.validator));
    write_json_file(&path, &ledger)
}

fn scan_ledger(options: &ScanOptions) -> Result<LedgerLog> {
    let (path, committee) = locate_ledger(&options.data_directory)?;
    let (validator, validator_count) =
        (ValidatorIndex(options.validator), committee.get_member_id_count());
    ensure!(
        validator.as_usize() < validator_count,
        "--validator is {validator}, expected below {validator_count}"
    );
    Ok(LedgerLog::scan_source(validator, BlockSource::LedgerDirectory(path), &committee))
}

/// Returns the ledger's directory and its newest validator set.
fn locate_ledger(data_directory: &Path) -> Result<(PathBuf, Arc<Committee>)> {
    let committee = Committee::new(&read_genesis(data_directory)?);
    let path = data_directory.join(DataDirectory::LEDGER_DIRECTORY);
    let committee = kiravale_ledger::load_committee(&path, Arc::new(committee));
    Ok((path, committee))
}

fn check_remote_support(workload: &Workload) -> Result<()> {
    ensure!(
        workload.faults.is_empty() && workload.preload_bytes == 0,
        "a remote run cannot honor [[fault]] or preload_bytes: inject faults on the machines, and \
         list them in `bench check --faults`"
    );
    Ok(())
}

/// Returns the instant at which the system clock shows `start_time_s`.
fn convert_start_time(start_time_s: u32) -> Instant {
    let start_time = SystemTime::UNIX_EPOCH + Duration::from_secs(start_time_s.into());
    let now = Instant::now();
    match start_time.elapsed() {
        Ok(elapsed) => now.checked_sub(elapsed).unwrap_or(now),
        Err(error) => now + error.duration(),
    }
}

fn read_genesis(directory: &Path) -> Result<Genesis> {
    Ok(parse_text_file(&directory.join(DataDirectory::GENESIS_FILE), Genesis::from_json)?)
}

fn write_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    fs::write(path, format_json(value)).with_context(|| format!("cannot write {path:?}"))
}
