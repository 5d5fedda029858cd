//! A cluster of `kiravale run` processes on this machine's loopback interface.
//!
//! [`ClusterDirectory`] holds the files and ports, and [`LocalCluster`] the processes. No validator
//! outlives its [`LocalCluster`], even if the owning process is killed.

mod background_load;
mod directory;
mod ledger_check;
mod options;
mod ports;
mod process;
mod status;

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use kiravale_client::{Consortium, ValidatorClient};
use kiravale_node::raise_open_file_limit;
use kiravale_types::ValidatorIndex;
use parking_lot::Mutex;
pub use rustix::process::Signal;
use tokio::sync::OnceCell;

pub use background_load::{BackgroundLoad, CertifiedRequest};
pub use directory::ClusterDirectory;
pub use ledger_check::check_ledgers;
pub use options::ClusterOptions;
pub use ports::PortReservation;
pub use process::Process;
use process::ProcessGroup;
pub use status::ModeKind;

const REAP_INTERVAL: Duration = Duration::from_millis(5);
const EXIT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The time from SIGTERM to SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(15);
const LOG_TAIL_BYTES: u64 = 2_000;

/// One process per validator. Methods take `&self`, so tasks can share the cluster. They panic on a
/// validator index that is not in the cluster.
pub struct LocalCluster {
    // Fields drop in this order: the processes end before their ports and lock are released.
    process_group: ProcessGroup,
    processes: Vec<Mutex<Option<Process>>>,
    directory: ClusterDirectory,
    executable: PathBuf,
    /// Added to the validators' nice value.
    nice_increment: u8,
    consortium: Arc<Consortium>,
    /// One connection per validator for status queries.
    monitors: OnceCell<Vec<ValidatorClient>>,
}

/// A validator that failed, or that something else killed.
#[derive(Debug, thiserror::Error)]
#[error(
    "validator {validator} exited unexpectedly ({exit_status}); {log_path:?} ends with:\n{log_tail}"
)]
#[allow(missing_docs)]
pub struct UnexpectedExit {
    pub validator: ValidatorIndex,
    pub exit_status: ExitStatus,
    pub log_path: PathBuf,
    pub log_tail: String,
}

/// The state of a validator's process.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ProcessState {
    /// It was never started, or it has exited.
    Stopped,
    /// It is running.
    Running,
    /// It was sent SIGSTOP.
    Paused,
}

impl LocalCluster {
    /// Prepares to run the validators of `directory` with the `kiravale` binary at `executable`,
    /// and raises the open-file limit. It starts no validator.
    pub fn new(directory: ClusterDirectory, executable: &Path) -> Result<Self> {
        raise_open_file_limit();
        Ok(Self {
            process_group: ProcessGroup::create()?,
            processes: directory.iter_validators().map(|_| Mutex::new(None)).collect(),
            consortium: Consortium::new(directory.get_genesis().clone()),
            monitors: OnceCell::new(),
            directory,
            executable: executable.to_owned(),
            nice_increment: 0,
        })
    }

    /// Runs the validators below this process's priority. On a saturated machine, latencies would
    /// otherwise include the wait of its clients for a processor.
    pub fn lower_priority(self) -> Self {
        Self { nice_increment: 5, ..self }
    }

    /// Returns the genesis, the keys and the paths.
    pub fn get_directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    /// Starts every validator that is stopped. It does not wait until they serve.
    pub fn start_all(&self) -> Result<()> {
        self.iter_validators_in(ProcessState::Stopped)
            .try_for_each(|validator| self.start_validator(validator))
    }

    /// Starts or restarts a stopped validator. It does not wait until the validator serves.
    pub fn start_validator(&self, validator: ValidatorIndex) -> Result<()> {
        let mut process = self.processes[validator.as_usize()].lock();
        let is_stopped = process.as_mut().is_none_or(|process| process.poll_exit().is_some());
        ensure!(is_stopped, "validator {validator} is already running");
        let data_directory = self.directory.get_data_directory(validator);
        *process =
            Some(self.spawn_process(&data_directory, &self.directory.get_log_path(validator))?);
        Ok(())
    }

    /// Runs `kiravale run` on any data directory. The caller owns and monitors the process, which
    /// ends with the cluster at the latest.
    pub fn spawn_process(&self, data_directory: &Path, log_path: &Path) -> Result<Process> {
        let mut command = Command::new("nice");
        command.args(["-n", &self.nice_increment.to_string()]).arg(&self.executable);
        command.args(["run", "--exit-on-stdin-close", "--data-directory"]).arg(data_directory);
        self.process_group.spawn_process(&mut command, log_path)
    }

    /// Sends SIGKILL to all of `validators` at once, and waits until they have exited.
    pub async fn kill_validators(&self, validators: &[ValidatorIndex]) -> Result<()> {
        self.signal_validators(validators, Signal::KILL)?;
        self.wait_for_exits(validators).await;
        Ok(())
    }

    /// Stops `validators` with SIGTERM and waits until they have exited. It kills those that are
    /// still running after 15 s, and then returns an error.
    pub async fn stop_validators(&self, validators: &[ValidatorIndex]) -> Result<()> {
        self.signal_validators(validators, Signal::TERM)?;
        self.resume_validators(validators)?;
        if tokio::time::timeout(STOP_TIMEOUT, self.wait_for_exits(validators)).await.is_ok() {
            return Ok(());
        }
        let running = validators.iter().filter(|&&index| self.get_process_id(index).is_some());
        let running: Vec<u16> = running.map(|index| index.0).collect();
        self.kill_validators(validators).await?;
        Err(anyhow!("killed validators {running:?}: still running {STOP_TIMEOUT:?} after SIGTERM"))
    }

    /// Calls [`LocalCluster::stop_validators`] on all validators.
    pub async fn stop_all(&self) -> Result<()> {
        self.stop_validators(&self.directory.iter_validators().collect::<Vec<_>>()).await
    }

    /// Sends SIGSTOP to `validators`.
    pub fn pause_validators(&self, validators: &[ValidatorIndex]) -> Result<()> {
        self.signal_validators(validators, Signal::STOP)
    }

    /// Sends SIGCONT to `validators`.
    pub fn resume_validators(&self, validators: &[ValidatorIndex]) -> Result<()> {
        self.signal_validators(validators, Signal::CONT)
    }

    /// Sends `signal` to those of `validators` that are not stopped.
    pub fn signal_validators(&self, validators: &[ValidatorIndex], signal: Signal) -> Result<()> {
        validators.iter().try_for_each(|validator| {
            let mut process = self.processes[validator.as_usize()].lock();
            process.as_mut().map_or(Ok(()), |process| process.send_signal(signal))
        })
    }

    /// Returns the id of the validator's process, unless it is stopped.
    pub fn get_process_id(&self, validator: ValidatorIndex) -> Option<u32> {
        self.inspect_live_process(validator, Process::get_id)
    }

    /// Returns the state of the validator's process.
    pub fn get_process_state(&self, validator: ValidatorIndex) -> ProcessState {
        match self.inspect_live_process(validator, |process| process.is_paused) {
            None => ProcessState::Stopped,
            Some(false) => ProcessState::Running,
            Some(true) => ProcessState::Paused,
        }
    }

    /// Iterates over the validators whose process is in `state`.
    pub fn iter_validators_in(&self, state: ProcessState) -> impl Iterator<Item = ValidatorIndex> {
        let validators = self.directory.iter_validators();
        validators.filter(move |&validator| self.get_process_state(validator) == state)
    }

    /// Fails if a validator has exited without being killed or stopped, or with a failure code.
    /// Restarting the validator clears the condition, and so does
    /// [`LocalCluster::acknowledge_exit`].
    pub fn check_processes(&self) -> Result<(), UnexpectedExit> {
        for (validator, process) in self.directory.iter_validators().zip(&self.processes) {
            if let Some(exit_status) = process.lock().as_mut().and_then(Process::poll_failure) {
                let log_path = self.directory.get_log_path(validator);
                let log_tail = read_log_tail(&log_path).unwrap_or_else(|error| error.to_string());
                return Err(UnexpectedExit { validator, exit_status, log_path, log_tail });
            }
        }
        Ok(())
    }

    /// Waits until [`LocalCluster::check_processes`] fails, and returns its error.
    pub async fn wait_for_unexpected_exit(&self) -> UnexpectedExit {
        loop {
            if let Err(exit) = self.check_processes() {
                return exit;
            }
            tokio::time::sleep(EXIT_CHECK_INTERVAL).await;
        }
    }

    /// Stops reporting `exit`.
    pub fn acknowledge_exit(&self, exit: &UnexpectedExit) {
        let mut process = self.processes[exit.validator.as_usize()].lock();
        process.take_if(|process| process.poll_exit().is_some());
    }

    async fn wait_for_exits(&self, validators: &[ValidatorIndex]) {
        for &validator in validators {
            while self.get_process_id(validator).is_some() {
                tokio::time::sleep(REAP_INTERVAL).await;
            }
        }
    }

    fn inspect_live_process<T>(
        &self,
        validator: ValidatorIndex,
        inspect: impl FnOnce(&Process) -> T,
    ) -> Option<T> {
        let mut process = self.processes[validator.as_usize()].lock();
        let process = process.as_mut()?;
        process.poll_exit().is_none().then(|| inspect(process))
    }
}

fn read_log_tail(path: &Path) -> io::Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).trim_end().to_owned())
}
