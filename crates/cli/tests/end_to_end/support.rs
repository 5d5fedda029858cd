//! Runs the binary in a temporary working directory.

use std::fs::{self, File, TryLockError};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal};
use serde_json::Value;
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_kiravale");
/// Only bounds a test that would otherwise hang.
pub const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Two clusters would starve each other on two cores.
const CORES_PER_CLUSTER: usize = 6;

/// A temporary working directory.
pub struct Workspace(TempDir);

/// A command that runs in the background. Dropping it kills the process.
pub struct BackgroundCommand {
    child: Child,
    output_path: PathBuf,
}

/// Holds one of the locks that limit the concurrent cluster tests, in this process and in others,
/// until the result is dropped.
pub fn lock_cluster_tests() -> File {
    let core_count = std::thread::available_parallelism().unwrap().get();
    loop {
        for index in 0..core_count.div_ceil(CORES_PER_CLUSTER) {
            let path = format!("{}/cluster-{index}.lock", env!("CARGO_TARGET_TMPDIR"));
            let file = File::create(path).unwrap();
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => {}
                result => return result.map(|()| file).unwrap(),
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Like [`wait_until`], but the other tasks of the runtime continue.
pub async fn poll_until(description: &str, mut is_reached: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_reached() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut is_reached: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_reached() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

impl Workspace {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    /// Uses tmpfs if it has `byte_count` free bytes.
    pub fn new_in_memory(byte_count: u64) -> Self {
        match rustix::fs::statvfs("/dev/shm") {
            Ok(space) if space.f_bavail * space.f_frsize >= byte_count => {
                Self(TempDir::new_in("/dev/shm").unwrap())
            }
            _ => Self::new(),
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), content).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    /// Splits `arguments` at whitespace. The command's temporary files go into the workspace.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split_whitespace()).current_dir(self.0.path());
        command.env("TMPDIR", self.0.path());
        command.env_remove("KIRAVALE_GENESIS").env_remove("KIRAVALE_KEY");
        command
    }

    /// Returns the standard output of a command that must succeed.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        let output = self.build_command(arguments).output().unwrap();
        let stdout = String::from_utf8(output.stdout).unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "`{arguments}` failed:\n{stdout}{stderr}");
        stdout
    }

    #[track_caller]
    pub fn run_json_command(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --json"))).unwrap()
    }

    /// Returns the standard error of a command that must exit with code 1.
    #[track_caller]
    pub fn run_failing_command(&self, arguments: &str) -> String {
        self.run_command_with_code(arguments, 1)
    }

    /// Returns the standard error of a command that must exit with `expected_code`.
    #[track_caller]
    pub fn run_command_with_code(&self, arguments: &str, expected_code: i32) -> String {
        let output = self.build_command(arguments).output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "`{arguments}` printed:\n{stderr}");
        stderr
    }

    pub fn start_command(&self, arguments: &str) -> BackgroundCommand {
        let (file, output_path) = tempfile::NamedTempFile::new_in(&self.0).unwrap().keep().unwrap();
        let mut command = self.build_command(arguments);
        command.stdin(Stdio::piped()).stdout(file.try_clone().unwrap()).stderr(file);
        BackgroundCommand { child: command.spawn().unwrap(), output_path }
    }

    /// Returns the live processes that have a path inside this workspace as an argument.
    pub fn find_processes(&self) -> Vec<Pid> {
        let workspace_path = format!("{}/", self.0.path().display());
        let processes = fs::read_dir("/proc").unwrap().filter_map(|entry| {
            let entry = entry.ok()?;
            let process_id = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
            let command_line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
            command_line.contains(&workspace_path).then_some(process_id)
        });
        processes.collect()
    }

    /// Generates `validator-N.key`, `client.key` (of member 0) and `auditor.key`, and returns the
    /// description of a consortium with one validator per two `addresses`.
    pub fn generate_description(&self, addresses: &[impl std::fmt::Display]) -> String {
        let mut text = String::new();
        for (index, pair) in addresses.chunks(2).enumerate() {
            let keys = self.run_command(&format!("keygen validator-{index}.key"));
            text += &format!("\n[[members]]\nname = \"Bank {index}\"\n{keys}");
            let governance_keys = self.run_json_command(&format!("keygen governance-{index}.key"));
            text += &format!("governance_key = {}\n", governance_keys["public_key"]);
            text += &format!("peer_address = \"{}\"\napi_address = \"{}\"\n", pair[0], pair[1]);
            if index == 0 {
                let client_key = &self.run_json_command("keygen client.key")["public_key"];
                text += &format!("clients = [{client_key}]\n");
            }
        }
        let auditor_key = &self.run_json_command("keygen auditor.key")["public_key"];
        text + &format!("\n[[auditors]]\nname = \"Auditor\"\npublic_key = {auditor_key}\n")
    }
}

impl BackgroundCommand {
    pub fn read_output(&self) -> String {
        fs::read_to_string(&self.output_path).unwrap()
    }

    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().unwrap()
    }

    #[track_caller]
    pub fn wait_for_output(&mut self, expected: &str) {
        wait_until(&format!("the output contains {expected:?}"), || {
            self.child.try_wait().unwrap().is_some() || self.read_output().contains(expected)
        });
        assert_contains(&self.read_output(), expected);
    }

    /// Sends `signal` and waits for the exit.
    #[track_caller]
    pub fn stop_with_signal(&mut self, signal: Signal) -> ExitStatus {
        rustix::process::kill_process(Pid::from_child(&self.child), signal).unwrap();
        wait_until("the command exits", || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap()
    }
}

impl Drop for BackgroundCommand {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!("Output of process {}:\n{}", self.child.id(), self.read_output());
        }
    }
}
