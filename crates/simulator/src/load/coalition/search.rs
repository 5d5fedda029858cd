//! An evolutionary search for the strategy that harms honest members most.
//!
//! Plain hill climbing ends at the first strategy that causes a mode switch. So the archive keeps
//! the best strategy of each class of executions, as in MAP-Elites (Mouret and Clune, 2015).

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result};
use kiravale_workload::Workload;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::Strategy;
use super::mutation::{MoveClass, Mutator, list_simplifications};
use crate::load::{LoadReport, LoadSettings, run_workload};

/// The runs between two updates of the archive. The result does not depend on the thread count.
const GENERATION_SIZE: usize = 48;
const NEW_STRATEGY_PROBABILITY: f64 = 0.15;
/// A simplification is kept if it retains this fraction of the score.
const MIN_SIMPLIFIED_FRACTION: f64 = 0.95;

/// The arguments of [`search_strategies`] that a single run lacks.
#[derive(Debug, Clone, clap::Args)]
pub struct SearchSettings {
    /// What the search maximizes.
    #[arg(long, value_enum, default_value_t)]
    pub objective: Objective,
    /// Moves to leave out, because a known stall that they cause would hide others from the search.
    #[arg(long, value_delimiter = ',')]
    pub without: Vec<MoveClass>,
    /// The number of strategies to try.
    #[arg(long, default_value_t = 5000)]
    pub run_count: usize,
    /// Ends the search at this score.
    #[arg(long, default_value_t = f64::INFINITY)]
    pub target_score: f64,
    /// The seed of the search's own choices.
    #[arg(long, default_value_t = 0)]
    pub search_seed: u64,
}

/// The score of a run.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Objective {
    /// The highest latency of an honest member's request, in seconds.
    #[default]
    Latency,
    /// The part of that latency before the next mode switch or failed term. It finds the stalls that
    /// no timer detects.
    Undetected,
    /// The percentage by which honest goodput is below the honest load, in the last load phase.
    Goodput,
}

/// A strategy with its result.
#[derive(Debug, Clone)]
pub struct Finding {
    /// The strategy.
    pub strategy: Strategy,
    /// Its value of the [`Objective`].
    pub score: f64,
    /// The terms of colluders that failed during the longest wait.
    pub faulty_term_count: usize,
    class: ExecutionClass,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
struct ExecutionClass {
    outline: Outline,
    /// The branches of the honest cores that it reached.
    branches: Vec<&'static str>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Outline {
    has_faulty_term: bool,
    /// Whether a mode switch occurred, or a term failed.
    is_detected: bool,
    /// Whether a quorum needed the vote of a colluder. That does no harm by itself, but stalls follow from it.
    has_abstainer: bool,
}

/// By outline, then by branches.
type Archive = BTreeMap<Outline, BTreeMap<Vec<&'static str>, Finding>>;

/// Searches from `initial` strategies, and calls `report_progress` with the number and the result of
/// each run. It returns the best finding, and the best one with no failed term of a colluder if that is
/// another, both simplified.
pub fn search_strategies(
    workload: &Workload,
    (load_settings, settings): (&LoadSettings, &SearchSettings),
    initial: Vec<Strategy>,
    mut report_progress: impl FnMut(usize, &Finding) -> Result<()>,
) -> Result<Vec<Finding>> {
    let evaluate = |strategy: Strategy| {
        let report = run_workload(workload, load_settings, Some(&strategy)).with_context(|| {
            format!("strategy:\n{}", toml::to_string(&strategy).unwrap_or_default())
        })?;
        anyhow::Ok(Finding::new(strategy, &report, settings.objective))
    };
    let mut mutator = Mutator {
        rng: ChaCha8Rng::seed_from_u64(settings.search_seed),
        excluded: settings.without.clone(),
    };
    let (mut archive, mut strategies) = (Archive::new(), initial);
    let (mut run_count, mut best_score) = (0, f64::NEG_INFINITY);
    while run_count < settings.run_count && best_score < settings.target_score {
        let size = GENERATION_SIZE.min(settings.run_count - run_count).max(strategies.len());
        strategies.resize_with(size, || draw_candidate(&archive, &mut mutator));
        let findings = strategies.par_drain(..).with_max_len(1).map(evaluate);
        for finding in findings.collect::<Result<Vec<_>>>()? {
            run_count += 1;
            best_score = best_score.max(finding.score);
            report_progress(run_count, &finding)?;
            let ExecutionClass { outline, branches } = finding.class.clone();
            let findings = archive.entry(outline).or_default();
            if findings.get(&branches).is_none_or(|old| old.score <= finding.score) {
                findings.insert(branches, finding);
            }
        }
    }
    let ranked = rank_findings(archive.values().flat_map(BTreeMap::values));
    let first_without_term = ranked.iter().position(|finding| finding.faulty_term_count == 0);
    let selected = ranked
        .iter()
        .enumerate()
        .filter(|&(index, _)| index == 0 || Some(index) == first_without_term);
    selected.map(|(_, &finding)| simplify_finding(finding.clone(), evaluate)).collect()
}

impl Finding {
    fn new(strategy: Strategy, report: &LoadReport, objective: Objective) -> Self {
        let last_phase = report.phases.iter().rfind(|phase| phase.offered_tx_s > 0.0);
        let score = match objective {
            Objective::Latency => report.longest_wait_s.end - report.longest_wait_s.start,
            Objective::Undetected => {
                let wait = &report.longest_wait_s;
                let switch_times = report.mode_switches.iter().map(|switch| switch.at_s);
                let times = switch_times.chain(report.failed_terms.iter().map(|term| term.at_s));
                times.filter(|time| wait.contains(time)).fold(wait.end, f64::min) - wait.start
            }
            Objective::Goodput => {
                last_phase.map_or(0.0, |it| 100.0 * (1.0 - it.goodput_tx_s / it.offered_tx_s))
            }
        };
        let faulty_term_count = report.iter_stalled_terms().filter(|term| term.is_colluder).count();
        let class = ExecutionClass {
            outline: Outline {
                has_faulty_term: faulty_term_count > 0,
                is_detected: !report.mode_switches.is_empty() || !report.failed_terms.is_empty(),
                has_abstainer: report.abstainer_count > 0,
            },
            branches: report.branch_counts.keys().copied().collect(),
        };
        Self { strategy, score, faulty_term_count, class }
    }
}

/// The text of a strategy file.
impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "# Score {:.2}, with {} failed terms of colluders.",
            self.score, self.faulty_term_count
        )?;
        formatter.write_str(&toml::to_string(&self.strategy).map_err(|_| fmt::Error)?)
    }
}

fn rank_findings<'a>(findings: impl Iterator<Item = &'a Finding>) -> Vec<&'a Finding> {
    let mut findings: Vec<_> = findings.collect();
    findings.sort_by(|first, second| second.score.total_cmp(&first.score));
    findings
}

/// Each outline is equally likely to supply the parent, and within one the best are most likely.
fn draw_candidate(archive: &Archive, mutator: &mut Mutator) -> Strategy {
    if archive.is_empty() || mutator.rng.random_bool(NEW_STRATEGY_PROBABILITY) {
        return mutator.draw_strategy();
    }
    let [parent, donor] = [(); 2].map(|()| {
        let outline = archive.values().nth(mutator.rng.random_range(0..archive.len()));
        let ranked = rank_findings(outline.into_iter().flat_map(BTreeMap::values));
        &ranked[(mutator.rng.random::<f64>().powi(4) * ranked.len() as f64) as usize].strategy
    });
    mutator.derive_strategy(parent, donor)
}

/// Removes, in one pass, the parts that the score does not need.
fn simplify_finding(
    mut finding: Finding,
    evaluate: impl Fn(Strategy) -> Result<Finding>,
) -> Result<Finding> {
    let (min_score, mut index) = (MIN_SIMPLIFIED_FRACTION * finding.score, 0);
    while let Some(strategy) = list_simplifications(&finding.strategy).into_iter().nth(index) {
        match evaluate(strategy)? {
            it if it.score >= min_score && it.faulty_term_count <= finding.faulty_term_count => {
                finding = it
            }
            _ => index += 1,
        }
    }
    Ok(finding)
}
