//! Child processes that cannot outlive their parent.

use std::fs::OpenOptions;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal};

/// Waits for the end of its input, then kills its own process group. It ignores the SIGHUP that
/// the kernel sends to an orphaned group with a stopped member.
const WATCHDOG_SCRIPT: &str = "trap '' HUP INT TERM; read -r line; kill -s KILL 0";

/// A new process group whose members are killed when this value is dropped or this process dies.
///
/// A paused validator cannot notice that its standard input closed, so the group's leader is a
/// watchdog that does. `PR_SET_PDEATHSIG` would tie the children to one thread, and would need
/// `fork`, which stalls a load generator that holds gigabytes. The separate group also keeps the
/// terminal's Ctrl-C from the validators, so that the parent can stop them in order.
#[derive(Debug)]
pub(super) struct ProcessGroup {
    watchdog: Child,
}

/// One child process. Dropping it kills and reaps the process.
#[derive(Debug)]
pub struct Process {
    child: Child,
    /// Whether it was sent SIGSTOP and no SIGCONT since.
    pub(super) is_paused: bool,
    /// Whether it was sent SIGKILL or SIGTERM.
    is_exit_expected: bool,
}

impl ProcessGroup {
    pub(super) fn create() -> Result<Self> {
        let watchdog = Command::new("/bin/sh")
            .args(["-c", WATCHDOG_SCRIPT])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("cannot start the watchdog process /bin/sh")?;
        Ok(Self { watchdog })
    }

    /// Starts `command` in the group and appends its output to `log_path`. Its standard input
    /// stays open while the returned value lives.
    pub(super) fn spawn_process(&self, command: &mut Command, log_path: &Path) -> Result<Process> {
        let log_file = OpenOptions::new()
            .create(true)
            .append(true)
            .open(log_path)
            .with_context(|| format!("cannot open log file {log_path:?}"))?;
        command
            .process_group(Pid::from_child(&self.watchdog).as_raw_pid())
            .stdin(Stdio::piped())
            .stdout(log_file.try_clone()?)
            .stderr(log_file);
        let child =
            command.spawn().with_context(|| format!("cannot start {:?}", command.get_program()))?;
        Ok(Process { child, is_paused: false, is_exit_expected: false })
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // `wait` closes the watchdog's standard input first.
        let _ = self.watchdog.wait();
    }
}

impl Process {
    /// Returns the process id.
    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    /// Returns the exit status if the process has ended.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Returns the exit status if the process has ended unrequested or with a failure code.
    pub(super) fn poll_failure(&mut self) -> Option<ExitStatus> {
        let status = self.poll_exit()?;
        (!self.is_exit_expected || status.code().is_some_and(|code| code != 0)).then_some(status)
    }

    /// Sends `signal`, unless the process was reaped, after which its id may be reused.
    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        if self.poll_exit().is_some() {
            return Ok(());
        }
        rustix::process::kill_process(Pid::from_child(&self.child), signal)
            .with_context(|| format!("cannot send {signal:?} to process {}", self.get_id()))?;
        self.is_paused = signal == Signal::STOP || (self.is_paused && signal != Signal::CONT);
        self.is_exit_expected |= signal == Signal::KILL || signal == Signal::TERM;
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
