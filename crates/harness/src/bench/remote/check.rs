//! Merges the results of all machines, checks them and builds the report.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kiravale_types::encoding::parse_json;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{ValidatorIndex, ValidatorSetHistory};
use serde::Deserialize;

use super::{
    LEDGER_PREFIX, RESOURCES_PREFIX, SHARE_FILE, SHARE_PREFIX, Share, locate_ledger, scan_ledger,
};
use crate::bench::evaluation::build_report;
use crate::bench::observations::Observations;
use crate::bench::remote_options::CheckOptions;
use crate::bench::run::publish_report;
use crate::faults::FaultLog;
use crate::history::{FaultClass, FaultInterval, LedgerLog, Time, read_histories, read_json_lines};
use crate::report::{Hardware, Injection, ResourceSeries};
use crate::workload::Seconds;

/// The content of `--faults`.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultFile {
    #[serde(default, rename = "fault")]
    faults: Vec<ExternalFault>,
}

/// A fault that the operator injected.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ExternalFault {
    kind: String,
    class: FaultClass,
    #[serde(default)]
    validators: Vec<ValidatorIndex>,
    at_s: Seconds,
    /// It is absent if the fault outlasted the run.
    duration_s: Option<Seconds>,
    added_delay_ms: Option<u32>,
}

pub(super) fn check_results(options: &CheckOptions) -> Result<()> {
    let directory = &options.reference.results_directory;
    let read_share = |path: &PathBuf| Ok(parse_text_file(&path.join(SHARE_FILE), parse_json)?);
    let share_paths = list_entries(directory, SHARE_PREFIX)?;
    let shares: Vec<Share> = share_paths.iter().map(read_share).collect::<Result<_>>()?;
    let first_share = shares.first().with_context(|| format!("{directory:?} holds no share"))?;
    let parameters = first_share.parameters;
    let workload = parameters.read_workload(&options.workload)?;
    check_coverage(&shares, workload.clients.count)?;
    let fault_file =
        options.faults.as_ref().map(|path| parse_text_file(path, |text| toml::from_str(text)));
    let FaultFile { faults: external_faults } = fault_file.transpose()?.unwrap_or_default();

    let (histories, reference) =
        rayon::join(|| read_histories(directory), || scan_ledger(&options.reference));
    let (mut histories, reference) = (histories?, reference?);
    let start = histories[0].started_at;
    ensure!(
        histories.iter().all(|history| history.started_at == start)
            && shares.iter().all(|share| share.parameters == parameters),
        "the shares in {directory:?} differ in --start-time or in the options of the run"
    );
    for path in list_entries(directory, LEDGER_PREFIX)? {
        let ledger: LedgerLog = parse_text_file(&path, parse_json)?;
        histories[0].ledgers.extend((ledger.validator != reference.validator).then_some(ledger));
    }
    histories[0].ledgers.push(reference);
    let (_, committee) = locate_ledger(&options.reference.data_directory)?;
    for history in &mut histories {
        history.set_history = ValidatorSetHistory::from_committee(&committee);
    }

    let (mut faults, mut observations) = (FaultLog::default(), Observations::default());
    for (fault_index, fault) in external_faults.into_iter().enumerate() {
        histories[0].faults.push(fault.build_interval(start));
        faults.injections.push(fault.into_injection(fault_index));
    }
    if let Some(history_directory) = &options.history {
        for (index, history) in histories.iter().enumerate() {
            history.write_to_directory(history_directory, &format!("{SHARE_PREFIX}{index}"))?;
        }
    }
    for share in shares {
        faults.errors.extend(share.errors);
        observations.merge(share.observations);
    }
    for path in list_entries(directory, RESOURCES_PREFIX)? {
        observations
            .resources
            .push(ResourceSeries(read_json_lines(&path)?.collect::<Result<_>>()?));
    }
    let hardware = Hardware::detect([options.reference.data_directory.as_path()])?;
    let report = build_report(&workload, parameters, hardware, &histories, faults, observations)?;
    publish_report(&report, options.report.as_deref())
}

impl ExternalFault {
    fn build_interval(&self, start: Time) -> FaultInterval {
        let started_at = start.saturating_add(self.at_s.0);
        FaultInterval {
            kind: self.kind.clone(),
            class: self.class,
            validators: self.validators.clone(),
            started_at,
            ended_at: self.duration_s.map(|duration| started_at.saturating_add(duration.0)),
            added_delay_ms: self.added_delay_ms,
        }
    }

    fn into_injection(self, fault_index: usize) -> Injection {
        let Self { kind, validators, at_s, .. } = self;
        let at_s = at_s.0.as_secs_f64();
        Injection { fault_index, kind, at_s, validators, operation_count: None }
    }
}

/// Checks that exactly one share ran each client.
fn check_coverage(shares: &[Share], client_count: usize) -> Result<()> {
    let mut clients: Vec<_> = shares.iter().flat_map(|share| share.clients.clone()).collect();
    clients.sort_unstable();
    let found_count = clients.len();
    ensure!(
        clients.into_iter().eq(0..client_count),
        "the {} shares ran {found_count} clients, expected each of {client_count} once",
        shares.len()
    );
    Ok(())
}

/// Lists the entries of `directory` whose names start with `prefix`, in order.
fn list_entries(directory: &Path, prefix: &str) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).with_context(|| format!("cannot list {directory:?}"))? {
        let entry = entry?;
        paths.extend(entry.file_name().to_string_lossy().starts_with(prefix).then(|| entry.path()));
    }
    paths.sort();
    Ok(paths)
}
