//! Checks a run's history and builds its report.

use std::time::Duration;

use anyhow::Result;
use kiravale_types::{Epoch, Mode};

use super::execution::LocalRun;
use super::observations::{EpochRecord, Observations};
use super::{LocalOptions, RunParameters};
use crate::checker::check_histories;
use crate::faults::FaultLog;
use crate::history::{History, Submission};
use crate::report::{
    Hardware, IntervalReport, ModeSwitchReport, Report, RequestSample, RequestStatistics,
    TrendWindow,
};
use crate::workload::Workload;

/// The subdirectory of `--history` that this process writes.
pub(super) const HISTORY_NAME: &str = "local";

/// It blocks and uses every core.
pub(super) fn evaluate_local_run(
    workload: &Workload,
    options: &LocalOptions,
    hardware: Hardware,
    run: LocalRun,
) -> Result<Report> {
    let LocalRun { mut history, ledger_directories, faults, observations } = run;
    eprintln!("checking the history");
    history.scan_ledgers(&ledger_directories);
    if let Some(directory) = &options.history {
        history.write_to_directory(directory, HISTORY_NAME)?;
    }
    build_report(workload, options.parameters, hardware, &[history], faults, observations)
}

/// Checks `histories`, which have one start time. It blocks and uses every core.
pub(super) fn build_report(
    workload: &Workload,
    parameters: RunParameters,
    hardware: Hardware,
    histories: &[History],
    mut faults: FaultLog,
    observations: Observations,
) -> Result<Report> {
    let Observations { offered_count, events, auditors, resources } = observations;
    let verdict = check_histories(histories)?;
    let requests = collect_requests(histories);
    let schedule_lag = requests.compute_schedule_lag();
    faults.invalid_reasons.extend(schedule_lag.describe_missed_schedule());
    let end = resources.iter().filter_map(|series| Some(series.0.last()?.time)).max();
    let end = end.unwrap_or_default();
    let has_deadline = workload.request_deadline_s.is_some();
    let timeline = IntervalReport::summarize_seconds(end, &requests, &resources);
    let run_length = timeline.len().min(workload.duration_s.0.as_secs() as usize);
    let seals = histories.iter().flat_map(|history| &history.set_history.changes);
    let skipped_epochs: Vec<_> = seals.map(|seal| seal.head.header.epoch.next()).collect();
    Ok(Report {
        version: Report::VERSION,
        workload: workload.name.clone(),
        seed: workload.seed,
        mode: parameters.mode,
        load_scale: parameters.load_scale,
        has_random_request_ids: parameters.random_request_ids,
        hardware,
        invalid_reasons: faults.invalid_reasons,
        errors: faults.errors,
        offered_count,
        certified_count: requests.count_certified(Duration::ZERO..Duration::MAX) as u64,
        expired_count: if has_deadline { requests.count_rejected() as u64 } else { 0 },
        phases: IntervalReport::summarize_phases(workload, &requests, &resources),
        mode_switches: list_mode_switches(&events.epochs, &skipped_epochs, &requests),
        convictions: events.convictions,
        blockers: events.blockers,
        catch_ups: faults.catch_ups,
        verdict,
        faults: faults.injections,
        schedule_lag,
        auditors,
        trend: TrendWindow::summarize_timeline(&timeline[..run_length]),
        timeline,
    })
}

fn collect_requests(histories: &[History]) -> RequestStatistics {
    let members = histories[0].map_clients_to_members();
    let create_sample = |submission: &Submission| {
        let member = *members.get(&submission.request?.key.client)?;
        RequestSample::from_submission(submission, member, histories[0].started_at)
    };
    let submissions = histories.iter().flat_map(|history| &history.submissions);
    RequestStatistics::new(submissions.filter_map(create_sample).collect())
}

/// Lists the switches after the first of `epochs`. Modes alternate, so an epoch that was too short
/// to be observed is still reported, at the time of the next one, unless a set change has skipped it.
fn list_mode_switches(
    epochs: &[EpochRecord],
    skipped_epochs: &[Epoch],
    requests: &RequestStatistics,
) -> Vec<ModeSwitchReport> {
    let mut switches = Vec::new();
    for (previous, entry) in epochs.iter().zip(epochs.iter().skip(1)) {
        let time = entry.time;
        let passed_epochs = (previous.epoch.0 + 1..=entry.epoch.0).map(Epoch);
        for epoch in passed_epochs.filter(|epoch| !skipped_epochs.contains(epoch)) {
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
        let optimistic = Mode::Optimistic { sequencer: ValidatorIndex(0) };
        let epochs = [(0, 1, optimistic), (3, 2, Mode::Bft), (9, 4, Mode::Bft)].map(
            |(time_s, epoch, mode)| EpochRecord {
                time: Duration::from_secs(time_s),
                epoch: Epoch(epoch),
                mode,
                cause: None,
            },
        );
        let list_switches = |skipped_epochs: &[Epoch]| {
            let switches =
                list_mode_switches(&epochs, skipped_epochs, &RequestStatistics::new(Vec::new()));
            Vec::from_iter(switches.iter().map(|switch| (switch.at_s, switch.to)))
        };
        assert_eq!(list_switches(&[]), [(3.0, "bft"), (9.0, "optimistic"), (9.0, "bft")]);
        assert_eq!(list_switches(&[Epoch(3)]), [(3.0, "bft"), (9.0, "bft")]);
    }
}
