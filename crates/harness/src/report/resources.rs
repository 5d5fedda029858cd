//! The machine, and the CPU time, memory and file descriptors that the processes use on it.

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::time::ClockId;
use nix::unistd::Pid;
use procfs::process::Process;
use procfs::{CpuInfo, Current, Meminfo};
use serde::{Deserialize, Serialize};

/// The machine that ran the validators and the load generator.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Hardware {
    pub cpu_model: String,
    /// The cores that this process may use.
    pub core_count: usize,
    pub memory_bytes: u64,
    pub kernel: String,
    /// The distinct file system types of the data directories.
    pub file_systems: Vec<String>,
}

/// Resource use at one time or, as the difference of two samples, during an interval.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct ResourceSample {
    /// The time since time 0.
    pub time: Duration,
    /// The CPU time of all validators.
    pub validator_cpu_s: f64,
    /// The CPU time of this process: clients, auditors and fault injection.
    pub generator_cpu_s: f64,
    /// The largest resident set of a validator.
    pub max_validator_rss_bytes: u64,
    /// The most open file descriptors of a validator.
    pub max_validator_file_descriptor_count: usize,
}

/// Samples in increasing order of time.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ResourceSeries(pub Vec<ResourceSample>);

/// Takes samples of a set of processes that changes as validators restart.
#[derive(Debug, Default)]
pub struct ResourceSampler {
    /// The last reading of every process id so far.
    cpu_times: HashMap<u32, Duration>,
}

/// Returns the CPU time of all threads of a process, unless it has been reaped.
pub fn read_cpu_time(process_id: u32) -> Option<Duration> {
    let clock = ClockId::pid_cpu_clock_id(Pid::from_raw(process_id as i32)).ok()?;
    clock.now().ok().map(Duration::from)
}

impl Hardware {
    /// Describes this machine and the file systems of `directories`, which must exist.
    pub fn detect<'a>(directories: impl IntoIterator<Item = &'a Path>) -> Result<Self> {
        let mounts = procfs::mounts()?;
        let mut file_systems = Vec::new();
        for directory in directories {
            let directory = directory.canonicalize()?;
            let containing = mounts.iter().filter(|mount| directory.starts_with(&mount.fs_file));
            let mount = containing.max_by_key(|mount| mount.fs_file.len());
            file_systems.extend(mount.map(|mount| mount.fs_vfstype.clone()));
        }
        file_systems.sort();
        file_systems.dedup();
        let cpu_info = CpuInfo::current().context("cannot read /proc/cpuinfo")?;
        Ok(Self {
            cpu_model: cpu_info.model_name(0).unwrap_or("unknown").to_owned(),
            core_count: std::thread::available_parallelism()?.get(),
            memory_bytes: Meminfo::current()?.mem_total,
            kernel: std::fs::read_to_string("/proc/sys/kernel/osrelease")?.trim().to_owned(),
            file_systems,
        })
    }
}

impl ResourceSample {
    /// Returns the use of two machines during one interval.
    pub fn combine(self, other: Self) -> Self {
        Self {
            time: other.time,
            validator_cpu_s: self.validator_cpu_s + other.validator_cpu_s,
            generator_cpu_s: self.generator_cpu_s + other.generator_cpu_s,
            max_validator_rss_bytes: self
                .max_validator_rss_bytes
                .max(other.max_validator_rss_bytes),
            max_validator_file_descriptor_count: self
                .max_validator_file_descriptor_count
                .max(other.max_validator_file_descriptor_count),
        }
    }
}

impl ResourceSampler {
    /// Reads the counters of this process and of the validators' processes.
    pub fn take_sample(&mut self, time: Duration, process_ids: &[u32]) -> ResourceSample {
        let (mut max_validator_rss_bytes, mut max_validator_file_descriptor_count) = (0, 0);
        for &process_id in process_ids {
            self.cpu_times.extend(read_cpu_time(process_id).map(|time| (process_id, time)));
            let Ok(process) = Process::new(process_id as i32) else { continue };
            let rss_bytes =
                process.statm().map_or(0, |memory| memory.resident * procfs::page_size());
            max_validator_rss_bytes = max_validator_rss_bytes.max(rss_bytes);
            max_validator_file_descriptor_count =
                max_validator_file_descriptor_count.max(process.fd_count().unwrap_or_default());
        }
        ResourceSample {
            time,
            validator_cpu_s: self.cpu_times.values().sum::<Duration>().as_secs_f64(),
            generator_cpu_s: read_cpu_time(std::process::id()).unwrap_or_default().as_secs_f64(),
            max_validator_rss_bytes,
            max_validator_file_descriptor_count,
        }
    }
}

impl ResourceSeries {
    /// Returns the CPU time used during `interval` and the maximums in it.
    pub fn compute_usage(&self, interval: Range<Duration>) -> ResourceSample {
        let (first, last) = (self.interpolate(interval.start), self.interpolate(interval.end));
        let inner = &self.0[self.count_before(interval.start)..self.count_before(interval.end)];
        let maximums = inner.iter().copied().fold(last, ResourceSample::combine);
        ResourceSample {
            time: interval.end - interval.start,
            validator_cpu_s: last.validator_cpu_s - first.validator_cpu_s,
            generator_cpu_s: last.generator_cpu_s - first.generator_cpu_s,
            ..maximums
        }
    }

    fn count_before(&self, time: Duration) -> usize {
        self.0.partition_point(|sample| sample.time < time)
    }

    /// The maximums are those of the preceding sample.
    fn interpolate(&self, time: Duration) -> ResourceSample {
        let (earlier, later) = self.0.split_at(self.count_before(time));
        let (Some(before), Some(after)) = (earlier.last(), later.first()) else {
            return earlier.last().or(later.first()).copied().unwrap_or_default();
        };
        let weight = (time - before.time).div_duration_f64(after.time - before.time);
        let blend = |start: f64, end: f64| start + (end - start) * weight;
        ResourceSample {
            time,
            validator_cpu_s: blend(before.validator_cpu_s, after.validator_cpu_s),
            generator_cpu_s: blend(before.generator_cpu_s, after.generator_cpu_s),
            ..*before
        }
    }
}
