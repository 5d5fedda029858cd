//! Checks a run's history and builds its report.

use std::time::{Duration, Instant};

use anyhow::Result;
use kiravale_types::{Epoch, Mode};

use super::execution::Observations;
use super::{BenchOptions, EpochEntry};
use crate::checker::check_histories;
use crate::report::{
    Hardware, IntervalReport, ModeSwitchReport, Report, RequestSample, RequestStatistics,
};
use crate::workload::Workload;

/// The subdirectory of `--history` that this process writes.
pub(super) const HISTORY_NAME: &str = "local";

/// It blocks and uses every core.
pub(super) fn evaluate_run(
    workload: &Workload,
    options: &BenchOptions,
    hardware: Hardware,
    observations: Observations,
) -> Result<Report> {
    let Observations { start, mut history, mut faults, resources, .. } = observations;
    eprintln!("checking the history");
    history.scan_ledgers(&observations.ledger_directories);
    if let Some(directory) = &options.history {
        history.write_to_directory(directory, HISTORY_NAME)?;
    }
    let verdict = check_histories(std::slice::from_ref(&history))?;

    let submissions = history.submissions.iter();
    let samples =
        submissions.filter_map(|it| RequestSample::from_submission(it, history.started_at));
    let requests = RequestStatistics::new(samples.collect());
    let schedule_lag = requests.compute_schedule_lag();
    faults.invalid_reasons.extend(schedule_lag.describe_missed_schedule());
    let end = resources.0.last().map_or(Duration::ZERO, |sample| sample.time);
    let has_deadline = workload.request_deadline_s.is_some();
    Ok(Report {
        version: Report::VERSION,
        workload: workload.name.clone(),
        seed: workload.seed,
        mode: options.mode,
        load_scale: options.load_scale,
        has_random_request_ids: options.random_request_ids,
        hardware,
        invalid_reasons: faults.invalid_reasons,
        errors: faults.errors,
        offered_count: observations.offered_count,
        certified_count: requests.count_certified(Duration::ZERO..Duration::MAX) as u64,
        expired_count: if has_deadline { requests.count_rejected() as u64 } else { 0 },
        phases: IntervalReport::summarize_phases(workload, &requests, &resources),
        mode_switches: list_mode_switches(&observations.epochs, start, &requests),
        convictions: observations.flags.list_convictions(start),
        blockers: observations.blockers,
        catch_ups: faults.catch_ups,
        verdict,
        faults: faults.injections,
        schedule_lag,
        auditors: observations.auditors,
        timeline: IntervalReport::summarize_seconds(end, &requests, &resources),
    })
}

/// Lists the switches after the first of `epochs`. Modes alternate, so an epoch that was too short
/// to be observed is still reported, at the time of the next one.
fn list_mode_switches(
    epochs: &[EpochEntry],
    start: Instant,
    requests: &RequestStatistics,
) -> Vec<ModeSwitchReport> {
    let mut switches = Vec::new();
    for (previous, entry) in epochs.iter().zip(epochs.iter().skip(1)) {
        let time = entry.observed_at - start;
        for epoch in (previous.epoch.0 + 1..=entry.epoch.0).map(Epoch) {
            let has_same_mode = (entry.epoch.0 - epoch.0).is_multiple_of(2);
            let cause = entry.cause.filter(|_| epoch == entry.epoch);
            switches.push(ModeSwitchReport {
                at_s: time.as_secs_f64(),
                to: if (entry.mode == Mode::Bft) == has_same_mode { "bft" } else { "optimistic" },
                epoch,
                cause: cause.map(|cause| format!("{cause:?}")),
                in_flight_count: requests.count_in_flight(time),
            });
        }
    }
    switches
}

#[cfg(test)]
mod tests {
    use kiravale_types::ValidatorIndex;

    use super::*;

    #[test]
    fn reports_an_epoch_that_was_not_observed() {
        let start = Instant::now();
        let optimistic = Mode::Optimistic { sequencer: ValidatorIndex(0) };
        let epochs = [(0, 1, optimistic), (3, 2, Mode::Bft), (9, 4, Mode::Bft)].map(
            |(time_s, epoch, mode)| {
                let observed_at = start + Duration::from_secs(time_s);
                EpochEntry { observed_at, epoch: Epoch(epoch), mode, cause: None }
            },
        );
        let switches = list_mode_switches(&epochs, start, &RequestStatistics::new(Vec::new()));
        let switches: Vec<_> = switches.iter().map(|switch| (switch.at_s, switch.to)).collect();
        assert_eq!(switches, [(3.0, "bft"), (9.0, "optimistic"), (9.0, "bft")]);
    }
}
