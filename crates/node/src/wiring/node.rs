//! The supervisor, which moves a validator to each validator set, and restarts it from its disk after
//! a disk failure.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kiravale_consensus::Status;
use kiravale_ledger::{Disk, OpeningGate, PlannedReopening, check_ledger_id, find_os_error};
use kiravale_types::Committee;
use rustix::io::Errno;

use super::runtime::NodeRuntime;
use super::worker::FailureHandler;
use crate::DataDirectory;
use crate::common::clock::WallClock;
#[cfg(feature = "fault-injection")]
use crate::common::faults::FaultSettings;
use crate::common::process_limits::get_open_file_limit;
use crate::membership::staging::ActivationHandler;
use crate::monitoring::{Monitor, MonitoringServer};
use crate::storage::damage_history::DamageReporter;

/// The time between a disk failure and each attempt to recover from it.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(1);

/// A running validator, on threads of its own. Dropping it syncs its files, stops it and unlocks
/// its data directory.
pub struct Node {
    commands: mpsc::Sender<Command>,
    supervisor: Option<JoinHandle<()>>,
    monitor: Monitor,
    _monitoring_server: MonitoringServer,
    #[cfg(feature = "fault-injection")]
    disk: Disk,
    #[cfg(feature = "fault-injection")]
    clock: Arc<WallClock>,
    #[cfg(feature = "fault-injection")]
    faults: tokio::sync::watch::Sender<FaultSettings>,
}

/// What outlives a [`NodeRuntime`].
pub(super) struct Environment {
    pub directory: DataDirectory,
    pub disk: Disk,
    pub clock: Arc<WallClock>,
    pub monitor: Monitor,
    /// Called when a thread fails. The validator has then stopped voting.
    pub report_failure: FailureHandler,
    /// Leads to [`NodeRuntime::enter_set`].
    pub request_set_change: Arc<dyn Fn(Arc<Committee>) + Send + Sync>,
    pub activate_binary: ActivationHandler,
    /// Closed if the process is stopped during its start.
    pub opening_gate: OpeningGate,
    #[cfg(feature = "fault-injection")]
    pub faults: tokio::sync::watch::Receiver<FaultSettings>,
}

enum Command {
    Stop,
    Recover,
    EnterSet(Arc<Committee>),
}

impl Node {
    /// Starts the validator of `data_directory`. It returns once the validator listens. Unlike
    /// [`crate::run_node`], it executes no staged binary.
    pub fn start(data_directory: &Path) -> Result<Self> {
        Self::start_with_activation(data_directory, Arc::new(drop), OpeningGate::default())
    }

    pub(super) fn start_with_activation(
        data_directory: &Path,
        activate_binary: ActivationHandler,
        opening_gate: OpeningGate,
    ) -> Result<Self> {
        let (commands, command_receiver) = mpsc::channel();
        let disk = Disk::default();
        let directory = DataDirectory::open(data_directory)?;
        let monitor = Monitor::new(
            data_directory.to_owned(),
            DamageReporter::open(disk.clone(), data_directory)?,
        );
        let (storage_keys, offset) =
            (directory.read_storage_keys()?, directory.config.get_ledger_time_offset());
        // A recovery first adds the ledger's directory to its history.
        let ledger_path = data_directory.join(DataDirectory::LEDGER_DIRECTORY);
        check_ledger_id(&ledger_path, &directory.load_committee())
            .with_context(|| format!("cannot open the ledger in {}", ledger_path.display()))?;
        let clock = Arc::new(WallClock::load(data_directory, &storage_keys, offset));
        let mut node = Self {
            _monitoring_server: monitor.start_server(directory.config.metrics_listen_address)?,
            monitor: monitor.clone(),
            commands: commands.clone(),
            supervisor: None,
            #[cfg(feature = "fault-injection")]
            disk: disk.clone(),
            #[cfg(feature = "fault-injection")]
            clock: clock.clone(),
            #[cfg(feature = "fault-injection")]
            faults: Default::default(),
        };
        let environment = Environment {
            directory,
            monitor,
            disk,
            clock,
            activate_binary,
            opening_gate,
            request_set_change: {
                let commands = commands.clone();
                Arc::new(move |committee| drop(commands.send(Command::EnterSet(committee))))
            },
            report_failure: Arc::new(move |error| {
                if let Some(reason) = error.chain().find_map(PlannedReopening::find_cause) {
                    tracing::info!(%reason, "restarting to index stored blocks");
                } else {
                    let description = describe_failure(&error);
                    tracing::error!(error = format!("{error:#}"), "stopped voting {description}");
                }
                let _ = commands.send(Command::Recover);
            }),
            #[cfg(feature = "fault-injection")]
            faults: node.faults.subscribe(),
        };
        #[cfg(feature = "fault-injection")]
        node.set_faults(FaultSettings::read_file(data_directory)?);

        let (result_sender, result_receiver) = mpsc::channel();
        let start_and_supervise = move || match start_runtime(&environment) {
            Ok(runtime) => {
                let _ = result_sender.send(Ok(()));
                supervise_runtime(runtime, &environment, &command_receiver);
            }
            Err(error) => drop(result_sender.send(Err(error))),
        };
        let builder = thread::Builder::new().name("supervisor".to_owned());
        node.supervisor = Some(builder.spawn(start_and_supervise)?);
        result_receiver.recv().context("the validator panicked during its start")??;
        Ok(node)
    }

    /// Returns the core's last status, or `None` while the node recovers from a disk failure.
    pub fn get_status(&self) -> Option<Arc<Status>> {
        self.monitor.get_api().map(|api| api.get_context().core.get_status())
    }

    /// Stops gracefully: unlike a drop, it first answers the requests that it has admitted.
    pub fn stop_gracefully(self) {
        if let Some(api) = self.monitor.get_api() {
            api.drain_requests();
        }
    }

    /// Replaces the injected faults.
    #[cfg(feature = "fault-injection")]
    pub fn set_faults(&self, settings: FaultSettings) {
        self.disk.set_faults(settings.disk);
        self.clock.inject_offset(settings.clock_offset_ms);
        self.faults.send_replace(settings);
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.commands.send(Command::Stop);
        let _ = self.supervisor.take().map(JoinHandle::join);
    }
}

fn describe_failure(error: &anyhow::Error) -> String {
    let code = error.chain().find_map(find_os_error).map(Errno::from_raw_os_error);
    if matches!(code, Some(Errno::MFILE | Errno::NFILE)) {
        let limit = get_open_file_limit();
        format!(
            "because no file descriptor is left; raise LimitNOFILE or `ulimit -n` above {limit}"
        )
    } else {
        "after a disk failure".to_owned()
    }
}

fn start_runtime(environment: &Environment) -> Result<NodeRuntime> {
    let damage_log = &environment.monitor.damage_reporter.log;
    environment.directory.guard.guard_recovery(&environment.disk, damage_log, || {
        environment.directory.lock_subdirectories()?;
        let runtime = NodeRuntime::start(environment)?;
        // It has created the missing ones.
        environment.directory.lock_subdirectories()?;
        Ok(runtime)
    })
}

/// Performs `commands` until [`Command::Stop`]. Nothing in memory survives a failure, because the state
/// of the files after it is unknown (D1).
fn supervise_runtime(
    mut runtime: NodeRuntime,
    environment: &Environment,
    commands: &mpsc::Receiver<Command>,
) {
    while let Ok(command @ (Command::Recover | Command::EnterSet(_))) = commands.recv() {
        if let Command::EnterSet(committee) = command {
            match runtime.enter_set(environment, committee) {
                Ok(()) => continue,
                Err(error) => {
                    tracing::error!(error = format!("{error:#}"), "cannot enter the validator set")
                }
            }
        }
        drop(runtime);
        runtime = loop {
            if is_stopped_within(commands, RECOVERY_INTERVAL) {
                return;
            }
            match start_runtime(environment) {
                Ok(runtime) => break runtime,
                Err(error) => tracing::error!(error = format!("{error:#}"), "recovery failed"),
            }
            environment.monitor.failed_recovery_count.fetch_add(1, Ordering::Relaxed);
        };
        environment.monitor.failed_recovery_count.store(0, Ordering::Relaxed);
    }
}

/// Waits for [`Command::Stop`], and discards the further commands of the runtime that has ended.
fn is_stopped_within(commands: &mpsc::Receiver<Command>, timeout: Duration) -> bool {
    let deadline = Instant::now() + timeout;
    loop {
        match commands.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            Ok(Command::Recover | Command::EnterSet(_)) => {}
            Ok(Command::Stop) | Err(RecvTimeoutError::Disconnected) => return true,
            Err(RecvTimeoutError::Timeout) => return false,
        }
    }
}
