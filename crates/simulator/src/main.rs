//! Runs a campaign of seeds, merges the reports of several, or replays one seed with its trace.

use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result};
use clap::builder::RangedU64ValueParser;
use clap::{Parser, Subcommand};
use kiravale_simulator::load::{LoadSettings, Table, run_workload};
use kiravale_simulator::{CampaignReport, run_campaign, run_seed};
use kiravale_types::limits::{MAX_VALIDATOR_COUNT, MIN_VALIDATOR_COUNT};
use kiravale_workload::Workload;
use serde::Serialize;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the consensus core in a deterministic cluster under random faults.
#[derive(Parser)]
struct Arguments {
    /// The validator count of every run [default: determined by the seed]
    #[arg(long, global = true, value_parser = RangedU64ValueParser::<usize>::new().range(MIN_VALIDATOR_COUNT as u64..=MAX_VALIDATOR_COUNT as u64))]
    validators: Option<usize>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs consecutive seeds in parallel, and reports failures and branch coverage.
    Campaign {
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        /// The number of seeds.
        #[arg(long, default_value_t = 1000)]
        seed_count: u64,
        /// The number of threads [default: the number of cores]
        #[arg(long)]
        threads: Option<NonZeroUsize>,
        /// Also writes the report to this file, for `merge`.
        #[arg(long)]
        report: Option<PathBuf>,
    },
    /// Prints the sum of campaigns with disjoint seeds.
    Merge {
        /// The files that `campaign --report` wrote.
        #[arg(required = true)]
        reports: Vec<PathBuf>,
    },
    /// Runs a workload file on finite processors, disks and links.
    Load {
        /// The workload file.
        workload: PathBuf,
        #[command(flatten)]
        settings: LoadSettings,
        /// Multiplies the rate of every load phase.
        #[arg(long, default_value_t = 1.0)]
        load_scale: f64,
        /// Replaces the workload's seed.
        #[arg(long)]
        seed: Option<u64>,
        /// Further tables to print.
        #[arg(long, value_delimiter = ',')]
        show: Vec<Table>,
        /// Also writes the report to this file, as JSON.
        #[arg(long)]
        report: Option<PathBuf>,
    },
    /// Runs one seed and prints the end of its trace.
    Replay {
        /// The seed.
        seed: u64,
        /// The number of trace lines to print.
        #[arg(long, default_value_t = 1000)]
        lines: usize,
    },
}

fn main() -> Result<ExitCode> {
    let Arguments { validators, command } = Arguments::parse();
    let has_failed = match command {
        Command::Campaign { first_seed, seed_count, threads, report: report_path } => {
            let threads = threads.or(std::thread::available_parallelism().ok());
            let (seeds, started_at) =
                (first_seed..first_seed.saturating_add(seed_count), Instant::now());
            let report = run_campaign(seeds, validators, threads.map_or(1, NonZeroUsize::get));
            println!("wall time: {:.1?}", started_at.elapsed());
            let has_failed = print_report(&report);
            write_report(report_path, &report)?;
            has_failed
        }
        Command::Merge { reports } => {
            let mut sum = CampaignReport::default();
            for path in reports {
                let read_report = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
                sum.merge_report(read_report().with_context(|| format!("cannot read {path:?}"))?);
            }
            print_report(&sum)
        }
        Command::Load { workload, settings, load_scale, seed, show, report: report_path } => {
            let mut workload = Workload::read_file(&workload)?;
            workload.scale_load(load_scale)?;
            workload.apply_seed(seed.unwrap_or(workload.seed))?;
            let started_at = Instant::now();
            let report = run_workload(&workload, &settings)?;
            println!("{}wall time: {:.1?}", report.format_tables(&show), started_at.elapsed());
            write_report(report_path, &report)?;
            report.certified_count < report.offered_count
        }
        Command::Replay { seed, lines } => {
            let report = run_seed(seed, validators, lines);
            println!("{report}");
            report.violation.is_some()
        }
    };
    Ok(ExitCode::from(u8::from(has_failed)))
}

fn write_report(path: Option<PathBuf>, report: &impl Serialize) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    fs::write(&path, serde_json::to_vec(report)?).with_context(|| format!("cannot write {path:?}"))
}

/// Returns whether a run failed.
fn print_report(report: &CampaignReport) -> bool {
    println!("{report}");
    if !report.failures.is_empty() {
        println!("to see a trace: kiravale-simulator replay SEED --validators COUNT");
    }
    !report.failures.is_empty()
}
