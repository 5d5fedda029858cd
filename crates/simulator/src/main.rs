//! Runs a campaign of seeds, merges the reports of several, or replays one seed with its trace.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result};
use clap::builder::RangedU64ValueParser;
use clap::{Args, Parser, Subcommand};
use kiravale_simulator::load::coalition::{Finding, SearchSettings, Strategy, search_strategies};
use kiravale_simulator::load::{FaultScenario, LoadSettings, Table, run_workload};
use kiravale_simulator::{COMMIT_RESUME_TIMEOUT, CampaignReport, run_campaign, run_seed};
use kiravale_types::limits::{MAX_VALIDATOR_COUNT, MIN_VALIDATOR_COUNT};
use kiravale_types::local_path::parse_local_path;
use kiravale_types::text_file::parse_text_file;
use kiravale_workload::Workload;
use rayon::iter::{ParallelBridge, ParallelIterator};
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
        #[arg(long, value_parser = parse_local_path)]
        report: Option<PathBuf>,
    },
    /// Prints the sum of campaigns with disjoint seeds.
    Merge {
        /// The files that `campaign --report` wrote.
        #[arg(required = true, value_parser = parse_local_path)]
        reports: Vec<PathBuf>,
    },
    /// Runs a workload file on finite processors, disks and links.
    Load {
        #[command(flatten)]
        run: RunArguments,
        /// The file of a strategy that f validators follow.
        #[arg(long, value_parser = parse_local_path)]
        strategy: Option<PathBuf>,
        /// Further tables to print.
        #[arg(long, value_delimiter = ',')]
        show: Vec<Table>,
        /// Also writes the report to this file, as JSON.
        #[arg(long, value_parser = parse_local_path)]
        report: Option<PathBuf>,
    },
    /// Searches for the strategy with which f colluding validators do a workload the most harm.
    Search {
        #[command(flatten)]
        run: RunArguments,
        #[command(flatten)]
        search: SearchSettings,
        /// The files of strategies to start from.
        #[arg(long, num_args = 1.., value_parser = parse_local_path)]
        initial: Vec<PathBuf>,
        /// Receives `best.toml`, and a file for each run with a score above 5.
        #[arg(long, value_parser = parse_local_path)]
        output_directory: Option<PathBuf>,
        /// The number of threads [default: the number of cores]
        #[arg(long)]
        threads: Option<NonZeroUsize>,
    },
    /// Runs consecutive seeds of drawn hardware, loads and benign faults, and reports each stall.
    Faults {
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        /// The number of seeds.
        #[arg(long, default_value_t = 100)]
        seed_count: u64,
        /// Skips the seeds with more validators. One run of 100 takes minutes.
        #[arg(long, default_value_t = MAX_VALIDATOR_COUNT)]
        max_validators: usize,
        /// Receives the workload file of each seed, for `load` or `kiravale bench`.
        #[arg(long, value_parser = parse_local_path)]
        output_directory: Option<PathBuf>,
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

#[derive(Args)]
struct RunArguments {
    /// The workload file.
    #[arg(value_parser = parse_local_path)]
    workload: PathBuf,
    #[command(flatten)]
    settings: LoadSettings,
    /// Multiplies the rate of every load phase.
    #[arg(long, default_value_t = 1.0)]
    load_scale: f64,
    /// Replaces the workload's seed, which also determines the leaders.
    #[arg(long)]
    seed: Option<u64>,
}

impl RunArguments {
    fn read_workload(&self) -> Result<Workload> {
        let mut workload = Workload::read_file(&self.workload)?;
        workload.scale_load(self.load_scale)?;
        workload.apply_seed(self.seed.unwrap_or(workload.seed))?;
        Ok(workload)
    }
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
        Command::Search { run, search, initial, output_directory, threads } => {
            rayon::ThreadPoolBuilder::new()
                .num_threads(threads.map_or(0, NonZeroUsize::get))
                .build_global()?;
            let initial = initial.iter().map(|path| read_strategy(path)).collect::<Result<_>>()?;
            run_search(&run, &search, initial, output_directory.as_deref())?;
            false
        }
        Command::Load { run, strategy, show, report: report_path } => {
            let (strategy, started_at) =
                (strategy.as_deref().map(read_strategy).transpose()?, Instant::now());
            let report = run_workload(&run.read_workload()?, &run.settings, strategy.as_ref())?;
            println!("{}wall time: {:.1?}", report.format_tables(&show), started_at.elapsed());
            write_report(report_path, &report)?;
            report.certified_count < report.offered_count
        }
        Command::Faults { first_seed, seed_count, max_validators, output_directory } => (first_seed
            ..first_seed.saturating_add(seed_count))
            .map(|seed| (seed, FaultScenario::generate(seed, validators)))
            .filter(|(_, scenario)| scenario.validator_count <= max_validators)
            .par_bridge()
            .map(|(seed, it)| run_fault_scenario(seed, &it, output_directory.as_deref()))
            .try_reduce(|| false, |first, second| Ok(first || second))?,
        Command::Replay { seed, lines } => {
            let report = run_seed(seed, validators, lines);
            println!("{report}");
            report.violation.is_some()
        }
    };
    Ok(ExitCode::from(u8::from(has_failed)))
}

fn run_search(
    run: &RunArguments,
    search: &SearchSettings,
    initial: Vec<Strategy>,
    output_directory: Option<&Path>,
) -> Result<()> {
    let write_finding = |name: &str, finding: &Finding| {
        let Some(directory) = output_directory else { return Ok(()) };
        fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
        write_file(&directory.join(name).with_extension("toml"), finding.to_string().as_bytes())
    };
    let mut best_score = f64::NEG_INFINITY;
    let report_progress = |run_number: usize, finding: &Finding| {
        let Finding { score, faulty_term_count, .. } = *finding;
        if score > COMMIT_RESUME_TIMEOUT.as_secs_f64() {
            write_finding(&run_number.to_string(), finding)?;
        }
        if score > best_score {
            best_score = score;
            eprintln!(
                "run {run_number}: score {score:.2}, {faulty_term_count} failed terms of colluders"
            );
            write_finding("best", finding)?;
        }
        Ok(())
    };
    let findings = search_strategies(
        &run.read_workload()?,
        (&run.settings, search),
        initial,
        report_progress,
    )?;
    findings.iter().for_each(|finding| println!("{finding}"));
    findings.first().map_or(Ok(()), |finding| write_finding("best", finding))
}

/// Returns whether the run broke a promise.
fn run_fault_scenario(
    seed: u64,
    scenario: &FaultScenario,
    output_directory: Option<&Path>,
) -> Result<bool> {
    if let Some(directory) = output_directory {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
        write_file(&directory.join(format!("{seed}.toml")), scenario.workload_text.as_bytes())?;
    }
    let report = scenario.run_workload().with_context(|| format!("seed {seed}"))?;
    let violation = scenario.find_violation(&report);
    let verdict = if FaultScenario::is_overloaded(&report) { "ok, overloaded" } else { "ok" };
    println!(
        "seed {seed}: {} validators, gap {:.2} s, late latency {:.2} s, {} switches: {}",
        scenario.validator_count,
        scenario.get_checked_gap_s(&report),
        FaultScenario::get_late_latency_s(&report),
        report.mode_switches.len(),
        violation.as_deref().unwrap_or(verdict),
    );
    Ok(violation.is_some())
}

fn read_strategy(path: &Path) -> Result<Strategy> {
    Ok(parse_text_file(path, |text| toml::from_str(text))?)
}

fn write_file(path: &Path, bytes: &[u8]) -> Result<()> {
    fs::write(path, bytes).with_context(|| format!("cannot write {path:?}"))
}

fn write_report(path: Option<PathBuf>, report: &impl Serialize) -> Result<()> {
    path.map_or(Ok(()), |path| write_file(&path, &serde_json::to_vec(report)?))
}

/// Returns whether a run failed.
fn print_report(report: &CampaignReport) -> bool {
    println!("{report}");
    if !report.failures.is_empty() {
        println!("to see a trace: kiravale-simulator replay SEED --validators COUNT");
    }
    !report.failures.is_empty()
}
