//! Runs seeds, alone or on many threads, and summarizes what they covered.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use kiravale_types::Header;
use serde::{Deserialize, Serialize};

use crate::scenario::{Scenario, draw_settings, get_validator_count};
use crate::{BranchCounts, Cluster, Settings, Violation};

const SLOWEST_SEED_COUNT: usize = 8;

/// The outcome of one seed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RunReport {
    /// The seed.
    pub seed: u64,
    /// n.
    pub validator_count: usize,
    /// The broken property, if any.
    pub violation: Option<Violation>,
    /// The highest header that could be certified at the end.
    pub head: Header,
    /// The simulated duration.
    pub duration: Duration,
    /// The time from healing a quorum to the commit of a new request, if the run passed.
    pub resume_time: Option<Duration>,
    /// Under overload, the wait of the first new request. `resume_time` starts after the backlog.
    pub overload_wait: Option<Duration>,
    /// The coverage counters.
    pub branch_counts: BranchCounts,
    /// The latest trace lines and the final state of each node.
    pub trace: String,
}

/// The sum of many runs.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CampaignReport {
    /// The description of each failed run, by seed.
    pub failures: BTreeMap<u64, String>,
    /// The number of runs by validator count.
    pub run_counts: BTreeMap<usize, u64>,
    /// The number of runs that committed blocks in at least three epochs.
    pub three_epoch_run_count: u64,
    /// The total simulated time.
    pub duration: Duration,
    /// The [`RunReport::resume_time`] and the seed of each run that passed.
    pub resume_times: BTreeSet<(Duration, u64)>,
    /// For each branch, the number of runs that reached it.
    pub branch_run_counts: BTreeMap<String, u64>,
}

/// Runs the scenario of `seed`. `validator_count` overrides the count that the seed determines.
pub fn run_seed(seed: u64, validator_count: Option<usize>, trace_line_count: usize) -> RunReport {
    let validator_count = validator_count.unwrap_or(get_validator_count(seed));
    let settings = Settings { trace_line_count, ..draw_settings(validator_count, seed) };
    let mut cluster = Cluster::new(settings).expect("validators start on initialized disks");
    let mut scenario = Scenario::new(&mut cluster);
    let result = catch_unwind(AssertUnwindSafe(|| scenario.run()));
    let overload_wait = scenario.overload_wait;
    let resume_time = result.as_ref().ok().and_then(|result| result.as_ref().ok().copied());
    let violation = result.map_or_else(
        |panic| {
            let literal = panic.downcast_ref::<&str>().map(|text| text.to_string());
            Some(Violation::Panic(literal.or(panic.downcast_ref().cloned()).unwrap_or_default()))
        },
        Result::err,
    );
    RunReport {
        seed,
        validator_count,
        violation,
        head: *cluster.get_certifiable_head(),
        duration: cluster.get_now(),
        resume_time,
        overload_wait,
        branch_counts: cluster.get_branch_counts(),
        trace: if trace_line_count > 0 { cluster.format_trace() } else { String::new() },
    }
}

/// Runs `seeds` on `thread_count` threads. The result does not depend on the thread count.
pub fn run_campaign(
    seeds: Range<u64>,
    validator_count: Option<usize>,
    thread_count: usize,
) -> CampaignReport {
    let (next_seed, report) = (AtomicU64::new(seeds.start), Mutex::new(CampaignReport::default()));
    let take_seed =
        || Some(next_seed.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed));
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let run = run_seed(seed, validator_count, 0);
                    report.lock().expect("no thread panics with the lock").merge_report(run.into());
                }
            });
        }
    });
    report.into_inner().expect("no thread panics with the lock")
}

impl CampaignReport {
    /// Adds the runs of `other`, which must have other seeds.
    pub fn merge_report(&mut self, other: Self) {
        self.failures.extend(other.failures);
        for (validator_count, run_count) in other.run_counts {
            *self.run_counts.entry(validator_count).or_default() += run_count;
        }
        self.three_epoch_run_count += other.three_epoch_run_count;
        self.duration += other.duration;
        self.resume_times.extend(other.resume_times);
        for (name, run_count) in other.branch_run_counts {
            *self.branch_run_counts.entry(name).or_default() += run_count;
        }
    }
}

impl From<RunReport> for CampaignReport {
    fn from(run: RunReport) -> Self {
        Self {
            failures: run.violation.iter().map(|_| (run.seed, run.to_string())).collect(),
            run_counts: [(run.validator_count, 1)].into(),
            three_epoch_run_count: u64::from(run.head.epoch.0 >= 2),
            duration: run.duration,
            resume_times: run.resume_time.map(|time| (time, run.seed)).into_iter().collect(),
            branch_run_counts: run.branch_counts.keys().map(|name| (name.to_string(), 1)).collect(),
        }
    }
}

impl fmt::Display for RunReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, validator_count, duration, head, trace, .. } = self;
        write!(formatter, "{trace}seed {seed}, {validator_count} validators, {duration:.1?}, ")?;
        match &self.violation {
            Some(violation) => write!(formatter, "FAILED: {violation}"),
            None => write!(formatter, "passed at epoch {}, height {}", head.epoch, head.height),
        }
    }
}

impl fmt::Display for CampaignReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "runs that reached each branch:")?;
        for (name, count) in &self.branch_run_counts {
            writeln!(formatter, "{count:>9}  {name}")?;
        }
        for failure in self.failures.values() {
            writeln!(formatter, "{failure}")?;
        }
        write!(formatter, "time until commits resume:")?;
        for (name, divisor) in [("p50", 2), ("p99", 100), ("p99.9", 1000), ("p99.99", 10_000)] {
            if let Some((time, _)) =
                self.resume_times.iter().nth_back(self.resume_times.len() / divisor)
            {
                write!(formatter, " {name} {time:.2?}")?;
            }
        }
        write!(formatter, "\nslowest seeds:")?;
        for (time, seed) in self.resume_times.iter().rev().take(SLOWEST_SEED_COUNT) {
            write!(formatter, " {seed} ({time:.2?})")?;
        }
        writeln!(formatter, "\nruns by validator count: {:?}", self.run_counts)?;
        writeln!(formatter, "runs that crossed three epochs: {}", self.three_epoch_run_count)?;
        writeln!(formatter, "simulated time: {} s", self.duration.as_secs())?;
        write!(formatter, "failures: {}", self.failures.len())
    }
}
