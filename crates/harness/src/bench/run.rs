//! The steps of a run: directories, cluster, execution, evaluation, output and clean-up.

use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use kiravale_cluster::{ClusterDirectory, ClusterOptions, LocalCluster};
use kiravale_types::ValidatorIndex;
use kiravale_types::encoding::format_json;
use tokio::signal::unix::{SignalKind, signal};

use super::directories::{RunDirectories, prepare_output_directory, save_logs};
use super::evaluation::{HISTORY_NAME, evaluate_local_run};
use super::execution::{assign_client_members, execute_workload};
use super::preload::preload_ledgers;
use super::{BenchMode, LocalOptions};
use crate::faults::check_support;
use crate::load::Schedule;
use crate::report::{Hardware, Report};
use crate::workload::Workload;

/// For status polling and the clients of faults. The load and the auditors have their own threads.
const WORKER_THREAD_COUNT: usize = 2;

pub(super) fn run_workload(
    workload_path: &Path,
    options: &LocalOptions,
    executable: &Path,
) -> Result<()> {
    let workload = &options.parameters.read_workload(workload_path)?;
    check_support(workload).with_context(|| format!("cannot honor {workload_path:?}"))?;
    let schedule = Schedule::generate(workload)?;
    prepare_outputs(options)?;
    let validator_count = workload.topology.get_validator_count();
    let mut directories = RunDirectories::create(&options.data_directories, validator_count)?;
    if options.keep_data {
        directories.keep_directories();
        eprintln!("the cluster stays in {:?}", directories.get_cluster_path());
    }
    let hardware = Hardware::detect(directories.iter_paths())?;
    let cluster_options = ClusterOptions {
        data_directories: directories.get_separate_paths(),
        ..build_cluster_options(workload, options.parameters.mode)
    };
    let runtime = build_runtime()?;
    let _runtime_guard = runtime.enter();
    let interruption = listen_for_interruption()?;
    let directory = ClusterDirectory::create(directories.get_cluster_path(), &cluster_options)?;
    let cluster = Arc::new(LocalCluster::new(directory, executable)?.lower_priority());

    let execute_and_evaluate = async {
        let (preloaded_cluster, preloaded_workload) = (cluster.clone(), workload.clone());
        let preload =
            move || preload_ledgers(preloaded_cluster.get_directory(), &preloaded_workload);
        let preloaded_count = tokio::task::spawn_blocking(preload).await??;
        let run = execute_workload(&cluster, workload, schedule, options, preloaded_count).await?;
        let (workload, options) = (workload.clone(), options.clone());
        let evaluate = move || evaluate_local_run(&workload, &options, hardware, run);
        tokio::task::spawn_blocking(evaluate).await?
    };
    let result = runtime.block_on(async {
        let result = tokio::select! {
            result = execute_and_evaluate => result,
            exit = cluster.wait_for_unexpected_exit() => Err(anyhow::Error::from(exit)),
            () = interruption => Err(anyhow::anyhow!("interrupted by a signal")),
        };
        // No process may write to the directories while they are deleted.
        let validators: Vec<_> = cluster.get_directory().iter_validators().collect();
        cluster.kill_validators(&validators).await.and(result)
    });
    runtime.shutdown_background();
    let result = result.and_then(|report| publish_report(&report, options.report.as_deref()));
    if result.is_err() || options.log_directory.is_some() {
        let log_path = cluster.get_directory().get_log_path(ValidatorIndex(0));
        match save_logs(log_path.parent().unwrap_or(&log_path), options.log_directory.as_deref()) {
            Ok(path) if result.is_err() => eprintln!("the validators' logs are in {path:?}"),
            Ok(_) => {}
            Err(error) => eprintln!("cannot save the validators' logs: {error:#}"),
        }
    }
    result
}

pub(super) fn build_cluster_options(workload: &Workload, mode: BenchMode) -> ClusterOptions {
    let link_mbit_s = workload.topology.validator_mbit_s.map_or(u32::MAX, |rate| rate.0 as u32);
    ClusterOptions {
        client_members: assign_client_members(workload),
        auditor_count: workload.auditors.count,
        candidate_count: workload.count_added_validators(),
        pin_bft_mode: mode == BenchMode::Bft,
        uplink_mbit_s: NonZeroU32::new(link_mbit_s).unwrap_or(NonZeroU32::MIN),
        ..ClusterOptions::new(workload.topology.get_validator_count())
    }
}

pub(super) fn build_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(WORKER_THREAD_COUNT).enable_all().build()
}

/// Detects an unusable output path before the run instead of after it.
fn prepare_outputs(options: &LocalOptions) -> Result<()> {
    if let Some(path) = &options.history {
        prepare_output_directory(path, Some(HISTORY_NAME))?;
    }
    if let Some(path) = &options.log_directory {
        prepare_output_directory(path, None)?;
    }
    if let Some(path) = &options.report {
        ensure!(!path.is_dir(), "--report is the directory {path:?}, expected a file");
        prepare_output_directory(path.parent().unwrap_or(path), None)?;
    }
    Ok(())
}

fn listen_for_interruption() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

pub(super) fn publish_report(report: &Report, path: Option<&Path>) -> Result<()> {
    if let Some(path) = path {
        std::fs::write(path, format_json(report))
            .with_context(|| format!("cannot write {path:?}"))?;
    }
    println!("{report}");
    match &report.list_failures()[..] {
        [] => Ok(()),
        failures => bail!("{}", failures.join("\n")),
    }
}
