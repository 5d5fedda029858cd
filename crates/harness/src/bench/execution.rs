//! Runs a workload on a cluster, from the start of the validators until they have stopped.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use kiravale_client::Phase;
use kiravale_cluster::{LocalCluster, ModeKind};
use kiravale_node::DataDirectory;
use kiravale_types::{Position, SecretKey, ValidatorIndex};

use super::observations::{ClusterEvents, Observations};
use super::{ClusterView, LocalOptions, Monitor};
use crate::faults::{Environment, FaultLog, FaultSetup, run_faults};
use crate::history::{History, Recorder};
use crate::load::{
    AuditorGroup, LoadGenerator, LoadSetup, Participant, Schedule, assign_auditor_validators,
    rank_members,
};
use crate::report::{ResourceSampler, ResourceSeries};
use crate::workload::{Fault, Workload};

/// After the end of the run, a wait for requests or validators fails if they make no progress for
/// this long.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
const START_TIMEOUT: Duration = Duration::from_secs(180);
/// How long the auditors get to read the end of the ledger.
pub(super) const AUDITOR_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// Everything that a run on this machine recorded.
pub(super) struct LocalRun {
    pub history: History,
    pub ledger_directories: Vec<(ValidatorIndex, PathBuf)>,
    pub faults: FaultLog,
    pub observations: Observations,
}

/// Returns the member of each client: first the workload's, then the additional ones of its faults,
/// which start at the most active member.
pub(super) fn assign_client_members(workload: &Workload) -> Vec<ValidatorIndex> {
    let additional_count = workload.faults.iter().map(Fault::get_client_count).sum();
    let additional_members = rank_members(workload).into_iter().cycle().take(additional_count);
    let members = workload.iter_permanent_validators().cycle().take(workload.clients.count);
    members.chain(additional_members).collect()
}

pub(super) async fn execute_workload(
    cluster: &Arc<LocalCluster>,
    workload: &Workload,
    schedule: Schedule,
    options: &LocalOptions,
    preloaded_count: u64,
) -> Result<LocalRun> {
    let (directory, consortium) = (cluster.get_directory(), cluster.get_consortium());
    let offered_count = schedule.arrivals.len() as u64;
    let recorder = Recorder::new(directory.get_genesis().clone(), options.history.is_some());
    recorder.update_history(|history| history.preloaded_entry_count = preloaded_count);
    let environment = Environment::new(cluster, workload)?;
    let (mut clients, auditors) = create_participants(&environment, workload);
    let additional_clients = clients.split_off(workload.clients.count);
    let mode = ModeKind::from(options.parameters.mode);

    eprintln!("starting {} validators", workload.topology.get_validator_count());
    cluster.start_all()?;
    let (client, processes) =
        (cluster.create_client(directory.get_monitor_key())?, cluster.clone());
    let monitor = Monitor::start(&client, &workload.topology, move |validator| {
        processes.get_process_id(validator)
    });
    cluster.wait_for_all_voting(START_TIMEOUT, |_, _| true).await?;
    eprintln!("connecting {} clients and signing {offered_count} requests", clients.len());
    let load_setup = LoadSetup {
        consortium: consortium.clone(),
        clients,
        recorder: recorder.clone(),
        has_random_ids: options.parameters.random_request_ids,
        streams: workload.streams,
        start: None,
    };
    let wait_for_mode = async || {
        let epoch = cluster.wait_for_mode(mode, START_TIMEOUT).await?.epoch;
        // An epoch that the monitor sees only after time 0 would count as a switch.
        monitor
            .wait_until(|view| view.epochs.last().filter(|it| it.epoch >= epoch).map(drop))
            .await;
        Ok(())
    };
    let auditors: Vec<_> = auditors.into_iter().enumerate().collect();
    let auditors =
        AuditorGroup::start(workload, consortium, &auditors, &recorder, Position(preloaded_count))?;
    let generator = LoadGenerator::start(workload, schedule, load_setup, wait_for_mode).await?;
    let start = generator.get_start();
    recorder.update_history(|history| history.started_at = recorder.convert_instant(start));
    eprintln!("running for {:?} in {mode:?} mode", workload.duration_s.0);

    let run_and_drain = async {
        let fault_setup = FaultSetup {
            workload,
            environment: &environment,
            monitor: &monitor,
            recorder: &recorder,
            additional_clients: &additional_clients,
            start,
        };
        let drain = async {
            tokio::time::sleep_until((start + workload.duration_s.0).into()).await;
            eprintln!("draining");
            generator.drain(PROGRESS_TIMEOUT).await;
        };
        tokio::join!(run_faults(fault_setup), drain).0
    };
    let list_process_ids =
        || directory.iter_validators().filter_map(|it| cluster.get_process_id(it)).collect();
    let (mut faults, resources) =
        sample_resources_during(list_process_ids, start, run_and_drain).await;
    let entry_count = monitor.read_view(|view| view.get_entry_count(Duration::ZERO));
    faults.errors.extend(wait_for_convergence(&monitor, workload, &faults.byzantine).await);
    let auditors = auditors.stop(entry_count, AUDITOR_TIMEOUT).await;
    let events =
        monitor.read_view(|view| ClusterEvents::record(view, &faults.byzantine, &recorder, start));
    drop(monitor);
    faults.errors.extend(cluster.stop_all().await.err().map(|error| format!("{error:#}")));

    let ledger_directories = directory.iter_validators().map(|validator| {
        (validator, directory.get_data_directory(validator).join(DataDirectory::LEDGER_DIRECTORY))
    });
    Ok(LocalRun {
        history: recorder.take_history(),
        ledger_directories: ledger_directories.collect(),
        faults,
        observations: Observations { offered_count, events, auditors, resources: vec![resources] },
    })
}

/// Returns all clients and all auditors.
fn create_participants(
    environment: &Environment<'_>,
    workload: &Workload,
) -> (Vec<Participant>, Vec<Participant>) {
    let create_group = |keys: &[SecretKey], homes: Vec<ValidatorIndex>, read_mbit_s| {
        let create_participant = |(key, home): (&SecretKey, _)| {
            let connector = environment.create_connector(home, read_mbit_s);
            Participant { key: key.clone(), home, connector }
        };
        keys.iter().zip(homes).map(create_participant).collect()
    };
    let directory = environment.get_cluster().get_directory();
    let auditor_homes = assign_auditor_validators(workload, workload.auditors.count);
    let read_mbit_s = workload.auditors.read_mbit_s.map(|rate| rate.0);
    (
        create_group(directory.get_client_keys(), assign_client_members(workload), None),
        create_group(directory.get_auditor_keys(), auditor_homes, read_mbit_s),
    )
}

pub(super) async fn sample_resources_during<T>(
    list_process_ids: impl Fn() -> Vec<u32>,
    start: Instant,
    work: impl Future<Output = T>,
) -> (T, ResourceSeries) {
    let (mut sampler, mut series) = (ResourceSampler::default(), ResourceSeries::default());
    let mut take_sample =
        || series.0.push(sampler.take_sample(start.elapsed(), &list_process_ids()));
    let mut ticks = tokio::time::interval_at(start.into(), SAMPLE_INTERVAL);
    let mut work = std::pin::pin!(work);
    let output = loop {
        tokio::select! {
            output = &mut work => break output,
            _ = ticks.tick() => take_sample(),
        }
    };
    take_sample();
    (output, series)
}

/// Waits until every honest validator votes and holds every entry that was committed before the
/// call. Returns an error message if some make no progress.
pub(super) async fn wait_for_convergence(
    monitor: &Monitor,
    workload: &Workload,
    byzantine: &BTreeSet<ValidatorIndex>,
) -> Option<String> {
    let since = Instant::now();
    let validators = workload.topology.iter_validators().take(workload.count_final_validators());
    let honest = validators.filter(|it| !byzantine.contains(it));
    let (mut progress_count, mut progress_time) = (0, since);
    let check_progress = |view: &ClusterView| {
        let entry_count = view.get_entry_count(Duration::ZERO);
        let is_behind = |&validator: &ValidatorIndex| {
            let status = view.get_status(validator, since);
            status.is_none_or(|it| it.phase != Phase::Voting || it.entry_count < entry_count)
        };
        let behind: Vec<_> = honest.clone().filter(is_behind).collect();
        let lowest_count = behind.iter().map(|&it| view.get_last_entry_count(it)).min();
        let Some(lowest_count) = lowest_count else { return Some(None) };
        if lowest_count > progress_count {
            (progress_count, progress_time) = (lowest_count, Instant::now());
        }
        (progress_time.elapsed() > PROGRESS_TIMEOUT).then(|| {
            let behind: Vec<_> = behind.iter().map(|validator| validator.0).collect();
            Some(format!("validators {behind:?} do not vote or hold under {entry_count} entries"))
        })
    };
    monitor.wait_until(check_progress).await
}
