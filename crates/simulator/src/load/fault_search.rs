//! Draws hardware, a load and benign faults from a seed, and checks that no stall outlasts its cause.

use std::fmt::Write;
use std::path::Path;

use anyhow::Result;
use clap::Parser;
use kiravale_workload::Workload;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{IntervalReport, LoadReport, LoadSettings, run_workload};
use crate::COMMIT_RESUME_TIMEOUT;

const FAULT_START_S: u64 = 3;
/// The load that is checked, from [`COMMIT_RESUME_TIMEOUT`] after the end of the last fault.
const CHECKED_DURATION_S: u64 = 4;
/// Twice the median latency between the most distant sites.
const MAX_CALM_LATENCY_MS: f64 = 1200.0;
/// Repeated counts are drawn more often. The cost of a run grows with the square of the count.
const VALIDATOR_COUNTS: [usize; 24] =
    [4, 4, 4, 4, 4, 5, 6, 7, 7, 7, 7, 10, 10, 10, 13, 13, 16, 16, 22, 31, 31, 31, 49, 100];
/// The round trips between the sites of `workloads/topologies/world.toml`.
const WORLD_ROUND_TRIPS_MS: [[u64; 8]; 8] = [
    [2, 16, 72, 120, 165, 215, 190, 265],
    [16, 2, 86, 110, 155, 230, 205, 255],
    [72, 86, 2, 185, 225, 155, 115, 205],
    [120, 110, 185, 2, 85, 155, 295, 175],
    [165, 155, 225, 85, 2, 72, 325, 95],
    [215, 230, 155, 155, 72, 2, 260, 110],
    [190, 205, 115, 295, 325, 260, 2, 310],
    [265, 255, 205, 175, 95, 110, 310, 2],
];
/// An upper bound of what a request adds to its payload in a batch.
const ENVELOPE_BYTES: u64 = 200;
/// A reply with its certificate, which only the request's own validator sends.
const REPLY_BYTES: u64 = 2700;

/// One run of the search. `kiravale bench` accepts its workload too.
#[derive(Debug, Clone)]
pub struct FaultScenario {
    /// The text of the workload file. Its first line is a comment with the simulator's options.
    pub workload_text: String,
    /// The size of the validator set.
    pub validator_count: usize,
    settings: LoadSettings,
    /// Whether over f validators are faulty, so that commits may pause until the last fault ends.
    exceeds_fault_limit: bool,
}

impl FaultScenario {
    /// Draws the scenario of `seed`. `validator_count` replaces the drawn count.
    pub fn generate(seed: u64, validator_count: Option<usize>) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let validator_count = validator_count.unwrap_or(choose_value(rng, &VALIDATOR_COUNTS));
        let options = format!(
            "--cores {} --processor {} --cost-scale {} --disk-mb-s {} --drain-timeout-s 15{}",
            choose_value(rng, &[1, 2, 4]),
            choose_value(rng, &["ifma", "avx2"]),
            choose_value(rng, &[1, 1, 2]),
            choose_value(rng, &[30, 150, 650]),
            if rng.random_ratio(1, 5) { " --pin-bft-mode" } else { "" },
        );
        // Votes and heartbeats alone take about 0.25 Mbit/s per peer.
        let link_mbit_s =
            (validator_count as u64).max(7) * choose_value(rng, &[4, 8, 12, 25, 80, 320]) / 10;
        let payload_bytes = choose_value(rng, &[200, 200, 512, 4000, 30_000]);
        let request_bytes = payload_bytes + ENVELOPE_BYTES + REPLY_BYTES / validator_count as u64;
        let link_percent = choose_value(rng, &[1, 5, 15, 30, 45]);
        let rate = (link_mbit_s * 1250 * link_percent / request_bytes).clamp(3, 3000);
        let exceeds_fault_limit = rng.random_ratio(1, 4);
        let (faults, end_s) = draw_faults(rng, validator_count, exceeds_fault_limit);
        let recovery_s = COMMIT_RESUME_TIMEOUT.as_secs();
        let durations_s = [FAULT_START_S, end_s - FAULT_START_S, recovery_s, CHECKED_DURATION_S];
        let phases = durations_s.map(|it| format!("{{ duration_s = {it}, rate = {rate} }}"));
        let workload_text = format!(
            "# {options}\nname = \"fault_search_{seed}\"\ndescription = \"A drawn scenario.\"\n\
             seed = {seed}\nduration_s = {}\nload = [{}]\n\
             payload = [{{ bytes = {payload_bytes}, weight = 1 }}]\n\n\
             [topology]\n{}validator_mbit_s = {link_mbit_s}\n\n\
             [clients]\ncount = {}\ntrade_count = 1000\n{faults}",
            durations_s.iter().sum::<u64>(),
            phases.join(", "),
            draw_topology(rng, validator_count),
            4 * validator_count,
        );
        let settings = LoadSettings::parse_from([""].into_iter().chain(options.split(' ')));
        Self { workload_text, validator_count, settings, exceeds_fault_limit }
    }

    /// Runs the scenario.
    pub fn run_workload(&self) -> Result<LoadReport> {
        run_workload(&Workload::parse(&self.workload_text, Path::new(""))?, &self.settings, None)
    }

    /// Returns the longest commit gap of `report` to which the limit of 5 s applies.
    pub fn get_checked_gap_s(&self, report: &LoadReport) -> f64 {
        // Any gap that lasts until 5 s after the last fault overlaps the last phase.
        let phases = &report.phases[if self.exceeds_fault_limit { 3 } else { 0 }..];
        phases.iter().map(|phase| phase.max_commit_gap_s).fold(0.0, f64::max)
    }

    /// Returns the longest latency of the requests that arrive from 5 s after the last fault.
    pub fn get_late_latency_s(report: &LoadReport) -> f64 {
        let IntervalReport { latencies, .. } = &report.phases[3];
        latencies.max_ms / 1e3
    }

    /// Returns whether requests queue before the first fault, so that the load exceeds the capacity.
    pub fn is_overloaded(report: &LoadReport) -> bool {
        report.phases[0].latencies.p50_ms > MAX_CALM_LATENCY_MS
    }

    /// Describes the first promise that `report` breaks. Under overload only commit gaps have a limit.
    pub fn find_violation(&self, report: &LoadReport) -> Option<String> {
        let limit_s = COMMIT_RESUME_TIMEOUT.as_secs_f64();
        let (gap_s, latency_s) = (self.get_checked_gap_s(report), Self::get_late_latency_s(report));
        if gap_s > limit_s {
            Some(format!("commits pause for {gap_s:.2} s"))
        } else if Self::is_overloaded(report) {
            None
        } else if report.certified_count < report.offered_count {
            Some(format!("{} of {} are certified", report.certified_count, report.offered_count))
        } else {
            // An outage of the quorum leaves a backlog, which later requests wait for.
            (latency_s > limit_s && !self.exceeds_fault_limit)
                .then(|| format!("a request after the recovery takes {latency_s:.2} s"))
        }
    }
}

fn choose_value<T: Copy>(rng: &mut ChaCha8Rng, values: &[T]) -> T {
    *values.choose(rng).expect("`values` is not empty")
}

/// Returns the keys of `[topology]` for some of the world's sites, at a fraction of their distances.
fn draw_topology(rng: &mut ChaCha8Rng, validator_count: usize) -> String {
    let mut sites = Vec::from_iter(0..WORLD_ROUND_TRIPS_MS.len());
    sites.shuffle(rng);
    sites.truncate(rng.random_range(1..=validator_count.min(sites.len())));
    let mut counts = vec![1; sites.len()];
    (sites.len()..validator_count).for_each(|_| counts[rng.random_range(0..sites.len())] += 1);
    let percent = choose_value(rng, &[10, 50, 100, 100]);
    let get_round_trip_ms =
        |from: usize, to: usize| (WORLD_ROUND_TRIPS_MS[from][to] * percent / 100).max(2);
    let list_row = |&from| Vec::from_iter(sites.iter().map(|&to| get_round_trip_ms(from, to)));
    format!(
        "sites = {:?}\nvalidators_per_site = {counts:?}\nround_trip_ms = {:?}\njitter_ms = 2\n\
         loss_percent = {}\n",
        Vec::from_iter(sites.iter().map(|site| format!("site-{site}"))),
        Vec::from_iter(sites.iter().map(list_row)),
        choose_value(rng, &[0.0, 0.1]),
    )
}

/// Returns up to three `[[fault]]` tables with distinct targets, and the time at which the last one ends.
fn draw_faults(
    rng: &mut ChaCha8Rng,
    validator_count: usize,
    exceeds_fault_limit: bool,
) -> (String, u64) {
    let fault_limit = (validator_count - 1) / 3;
    let mut targets = Vec::from_iter((0..validator_count).map(|it| format!("validator:{it}")));
    targets.shuffle(rng);
    targets.truncate(match exceeds_fault_limit {
        true => rng.random_range(fault_limit + 1..=validator_count),
        false => fault_limit.min(rng.random_range(1..=2 * fault_limit)),
    });
    let (mut text, mut end_s) = (String::new(), 0);
    for group in targets.chunks(targets.len().div_ceil(rng.random_range(1..=3))) {
        let delay_ms = choose_value(rng, &[100, 300, 700, 1500]);
        let kind = match rng.random_range(0..6) {
            0..3 => "\"crash\"".to_owned(),
            3 => "\"pause\"".to_owned(),
            4 => format!("\"slow_disk\"\nfsync_delay_ms = {delay_ms}"),
            _ => format!("\"slow_network\"\nadded_delay_ms = {delay_ms}"),
        };
        let (at_s, duration_s) = (FAULT_START_S + rng.random_range(0..4), rng.random_range(1..=12));
        end_s = end_s.max(at_s + duration_s);
        _ = write!(
            text,
            "\n[[fault]]\nat_s = {at_s}\nduration_s = {duration_s}\ntarget = {group:?}\nkind = {kind}\n"
        );
    }
    (text, end_s)
}
