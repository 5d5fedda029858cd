//! The result of a simulated workload, and its tables.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kiravale_types::{AbortCause, Mode, ValidatorIndex};
use serde::Serialize;

use super::Thread;
use crate::BranchCounts;

/// The result of [`super::run_workload`].
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct LoadReport {
    /// The distinct requests of the schedule.
    pub offered_count: usize,
    /// Those whose client has a certificate.
    pub certified_count: usize,
    /// The whole run.
    pub total: IntervalReport,
    /// Each load phase, and then the drain.
    pub phases: Vec<IntervalReport>,
    /// Each second.
    pub timeline: Vec<IntervalReport>,
    /// Each new epoch, when the first validator entered it.
    pub mode_switches: Vec<ModeSwitch>,
    /// The counters of the honest cores.
    pub branch_counts: BranchCounts,
    /// The members of the coalition. No other field counts their requests.
    pub colluders: Vec<ValidatorIndex>,
    /// The honest validators that cast under half as many first votes as another.
    pub abstainer_count: usize,
    /// From the arrival of the slowest request to its certificate, or to the end of the run.
    pub longest_wait_s: Range<f64>,
    /// The terms that a nullification has ended.
    pub failed_terms: Vec<FailedTerm>,
}

/// A nullified term, as seen by the first honest validator that combined its certificate.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct FailedTerm {
    pub at_s: f64,
    pub leader: ValidatorIndex,
    /// Whether `leader` is a member of the coalition.
    pub is_colluder: bool,
}

/// The measurements of one period.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct IntervalReport {
    pub start_s: f64,
    pub end_s: f64,
    pub offered_tx_s: f64,
    /// The requests whose first certificate arrived in the period, per second.
    pub goodput_tx_s: f64,
    pub blocks_per_s: f64,
    /// Of the requests that were scheduled in the period.
    pub latencies: Latencies,
    pub member_latencies: Vec<Latencies>,
    /// The longest time that overlaps the period, with a pending request and no certificate of a
    /// new highest block.
    pub max_commit_gap_s: f64,
    /// Summed over the validators.
    pub thread_cores: BTreeMap<Thread, f64>,
    /// By validator, as are the rates of the links.
    pub validator_cores: Vec<f64>,
    pub downlink_mbit_s: Vec<f64>,
    pub uplink_mbit_s: Vec<f64>,
    /// The batches that each has received, without downloaded blocks.
    pub batch_mbit_s: Vec<f64>,
    /// At the end of the period: the longest of any downlink, and of any uplink.
    pub link_backlogs_ms: [f64; 2],
    /// By kind, from all senders: messages per second, and Mbit/s without headers and parity.
    pub traffic: BTreeMap<&'static str, [f64; 2]>,
    pub control: ControlRates,
}

/// The control traffic of one validator, as the mean over those that sent any in the period.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct ControlRates {
    /// What it sends, with headers and parity.
    pub mbit_s: f64,
    /// The packets of that.
    pub packets_per_s: f64,
    /// The signatures and VRF proofs that its core verifies, except those of batches and cached ones.
    pub checks_per_s: f64,
}

/// Quantiles of the time from a request's arrival to its certificate. A request without one has an
/// infinite latency. All are 0 if `count` is.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Latencies {
    pub count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

/// The start of an epoch.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct ModeSwitch {
    pub at_s: f64,
    pub to: Mode,
    pub cause: Option<AbortCause>,
}

/// An optional table of [`LoadReport::format_tables`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Table {
    /// One row per second.
    Timeline,
    /// Latency by member.
    Members,
    /// Processor and link use by validator.
    Validators,
    /// Messages and bytes by kind.
    Traffic,
    /// Cores by thread.
    Threads,
    /// The counters of the cores.
    Branches,
}

impl Latencies {
    pub(super) fn compute(mut latencies: Vec<Duration>) -> Self {
        let count = latencies.len();
        let [p50_ms, p99_ms, max_ms] = [50, 99, 100].map(|percent| {
            let Some(index) = (count * percent).div_ceil(100).checked_sub(1) else { return 0.0 };
            match *latencies.select_nth_unstable(index).1 {
                Duration::MAX => f64::INFINITY,
                latency => 1e3 * latency.as_secs_f64(),
            }
        });
        Self { count, p50_ms, p99_ms, max_ms }
    }
}

impl LoadReport {
    /// Iterates over the terms that failed during the longest wait.
    pub fn iter_stalled_terms(&self) -> impl Iterator<Item = &FailedTerm> {
        self.failed_terms.iter().filter(|term| self.longest_wait_s.contains(&term.at_s))
    }

    /// Formats the phases, `tables`, the mode switches and the totals.
    pub fn format_tables(&self, tables: &[Table]) -> String {
        let mut text = format_intervals(&self.phases);
        text.extend(tables.iter().map(|&table| self.format_table(table)));
        for ModeSwitch { at_s, to, cause } in &self.mode_switches {
            let cause = cause.map(|cause| format!(" after {cause:?}")).unwrap_or_default();
            text += &format!("at {at_s:.2} s: switch to {to:?}{cause}\n");
        }
        for FailedTerm { at_s, leader, is_colluder } in &self.failed_terms {
            let role = if *is_colluder { "colluder" } else { "validator" };
            text += &format!("at {at_s:.2} s: the term of {role} {leader} fails\n");
        }
        if !self.colluders.is_empty() {
            let colluders: Vec<_> = self.colluders.iter().map(|validator| validator.0).collect();
            text +=
                &format!("colluders {colluders:?}; longest wait {:.2?} s\n", self.longest_wait_s);
        }
        text + &format!(
            "certified {} of {} by {:.1} s; {} mode switches; longest commit gap {:.2} s\n",
            self.certified_count,
            self.offered_count,
            self.total.end_s,
            self.mode_switches.len(),
            self.total.max_commit_gap_s
        )
    }

    fn format_table(&self, table: Table) -> String {
        let validators = 0..self.total.validator_cores.len();
        match table {
            Table::Timeline => format_intervals(&self.timeline),
            Table::Members => {
                self.format_by_phase("member: p50 / p99, ms", validators, |phase, &index| {
                    let Latencies { p50_ms, p99_ms, .. } = phase.member_latencies[index];
                    format!("{p50_ms:.0} / {p99_ms:.0}")
                })
            }
            Table::Validators => self.format_by_phase(
                "validator: cores, Mbit/s down / up",
                validators,
                |phase, &index| {
                    let (down, up) = (phase.downlink_mbit_s[index], phase.uplink_mbit_s[index]);
                    format!("{:.2}, {down:.0} / {up:.0}", phase.validator_cores[index])
                },
            ),
            Table::Traffic => self.format_by_phase(
                "messages/s, Mbit/s",
                self.total.traffic.keys(),
                |phase, &kind| {
                    let [rate, mbit_s] = phase.traffic.get(kind).copied().unwrap_or_default();
                    format!("{rate:.0}, {mbit_s:.1}")
                },
            ),
            Table::Threads => {
                self.format_by_phase("cores", Thread::ALL.iter(), |phase, &thread| {
                    format!("{:.2}", phase.thread_cores[thread])
                })
            }
            Table::Branches => {
                let counts = self.branch_counts.iter();
                format_rows(
                    counts.map(|(name, count)| vec![name.to_string(), count.to_string()]).collect(),
                )
            }
        }
    }

    /// Formats a row for each of `keys` and a column for each phase.
    fn format_by_phase<K: std::fmt::Debug>(
        &self,
        title: &str,
        keys: impl Iterator<Item = K>,
        format_cell: impl Fn(&IntervalReport, &K) -> String,
    ) -> String {
        let periods = self.phases.iter().map(IntervalReport::format_period);
        let mut rows = vec![[title.to_owned()].into_iter().chain(periods).collect()];
        rows.extend(keys.map(|key| {
            let cells = self.phases.iter().map(|phase| format_cell(phase, &key));
            [format!("{key:?}").replace('"', "")].into_iter().chain(cells).collect()
        }));
        format_rows(rows)
    }
}

impl IntervalReport {
    fn format_period(&self) -> String {
        format!("{:.0}-{:.0} s", self.start_s, self.end_s)
    }

    /// Returns the title and the text of each column.
    fn list_cells(&self) -> [(&'static str, String); 12] {
        let find_max = |values: &[f64]| values.iter().copied().fold(0.0, f64::max);
        let (cores, [down_ms, up_ms]) = (&self.validator_cores, self.link_backlogs_ms);
        let ControlRates { mbit_s, packets_per_s, checks_per_s } = self.control;
        let (down, up) = (find_max(&self.downlink_mbit_s), find_max(&self.uplink_mbit_s));
        [
            ("period", self.format_period()),
            ("offered/s", format!("{:.0}", self.offered_tx_s)),
            ("goodput/s", format!("{:.0}", self.goodput_tx_s)),
            ("p50 ms", format!("{:.0}", self.latencies.p50_ms)),
            ("p99 ms", format!("{:.0}", self.latencies.p99_ms)),
            ("max ms", format!("{:.0}", self.latencies.max_ms)),
            ("gap s", format!("{:.2}", self.max_commit_gap_s)),
            ("blocks/s", format!("{:.0}", self.blocks_per_s)),
            (
                "cores sum / max",
                format!("{:.1} / {:.2}", cores.iter().sum::<f64>(), find_max(cores)),
            ),
            ("max Mbit/s down / up", format!("{down:.0} / {up:.0}")),
            ("backlog ms down / up", format!("{down_ms:.0} / {up_ms:.0}")),
            (
                "control Mbit/s, packets/s, checks/s",
                format!("{mbit_s:.1}, {packets_per_s:.0}, {checks_per_s:.0}"),
            ),
        ]
    }
}

fn format_intervals(intervals: &[IntervalReport]) -> String {
    let rows = intervals.iter().map(IntervalReport::list_cells);
    let titles = rows.clone().take(1).map(|cells| cells.map(|(title, _)| title.to_owned()).into());
    format_rows(titles.chain(rows.map(|cells| cells.map(|(_, text)| text).into())).collect())
}

/// Aligns each column to the right, and appends an empty line.
fn format_rows(rows: Vec<Vec<String>>) -> String {
    let columns = 0..rows.first().map_or(0, Vec::len);
    let widths: Vec<_> =
        columns.map(|column| rows.iter().map(|row| row[column].len()).max()).collect();
    let format_row = |row: &Vec<String>| {
        let cells = row.iter().zip(widths.iter().flatten());
        cells.map(|(cell, width)| format!("{cell:>width$}")).collect::<Vec<_>>().join("  ") + "\n"
    };
    rows.iter().map(format_row).collect::<String>() + "\n"
}
