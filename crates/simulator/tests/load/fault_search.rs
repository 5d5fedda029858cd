//! Drawn hardware, loads and benign faults: commits resume within 5 s, and no stall outlasts its cause.

use kiravale_simulator::load::{FaultScenario, Table};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

/// Runs this many consecutive seeds from 0, with up to 100 validators, instead of the fixed ones.
const SEED_COUNT_VARIABLE: &str = "KIRAVALE_FAULT_SEED_COUNT";

#[test]
fn drawn_faults_cause_no_stall() {
    match std::env::var(SEED_COUNT_VARIABLE) {
        Ok(count) => (0..count.parse().unwrap()).into_par_iter().for_each(assert_no_stall),
        Err(_) => [3, 12, 19, 21, 30, 60, 170].into_iter().for_each(assert_no_stall),
    }
}

pub fn assert_no_stall(seed: u64) {
    let scenario = FaultScenario::generate(seed, None);
    let report = scenario.run_workload().unwrap();
    if let Some(violation) = scenario.find_violation(&report) {
        let timeline = report.format_tables(&[Table::Timeline]);
        panic!("seed {seed}: {violation}\n{}\n{timeline}", scenario.workload_text);
    }
}
