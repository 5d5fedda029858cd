//! The checks that need no other validator.

use std::cmp::Reverse;
use std::fs;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kiravale_ledger::{Disk, check_ledger_id};
use kiravale_network::socket;
use kiravale_types::Timestamp;
use rustix::fs::{Access, access};
use rustix::process::{Resource, getrlimit};

use super::{Severity, Subject};
use crate::DataDirectory;
use crate::monitoring::bind_metrics_address;
use crate::storage::damage_history::DamageHistory;
use crate::storage::data_directory::{UNMOVED_KEY_ADVICE, read_next_key};
use crate::storage::log_recovery::has_log_file;
use crate::storage::volumes::{list_state_directories, measure_disk_spaces};
use crate::wiring::listeners::bind_listeners;
use crate::wiring::resources::check_stored_files;

const DAMAGE_WARNING_HOURS: u64 = 30 * 24;
const MIN_OPEN_FILE_COUNT: u64 = 16_384;
/// The kernel's overhead can take half of a buffer.
const MIN_TCP_BUFFER_BYTES: usize = 2 * kiravale_proto::STREAM_WINDOW_BYTES as usize;
/// The vote log alone can take this much during a backlog.
const MIN_AVAILABLE_BYTES: u64 = 1 << 30;
const LOW_AVAILABLE_PERCENT: u64 = 15;
/// The `f_type` in statfs(2) of file systems that can serve a read from a cache other than the page cache.
const SELF_CACHING_TYPES: [(u32, &str); 2] = [(0x2fc1_2fc1, "ZFS"), (0x6573_5546, "FUSE")];
const SYNC_SAMPLE_COUNT: usize = 21;
/// Each commit waits for one or two fsyncs.
const MAX_SYNC_LATENCY: Duration = Duration::from_millis(10);

/// The files have parsed. They must also pass the checks of a start, and a stopped validator must be able
/// to bind its ports.
pub(super) async fn check_configuration(subject: &Subject) -> Result<(Severity, String)> {
    let Subject { directory, committee, key, own_index, is_key_unmoved } = subject;
    let DataDirectory { path, config, genesis, .. } = directory;
    if !directory.is_locked()? {
        // Each stays bound, because two may be equal.
        let _listener = config.metrics_listen_address.map(bind_metrics_address).transpose()?;
        bind_listeners(config, committee, key).await?;
    }
    directory.read_storage_keys()?;
    check_stored_files(&Disk::default(), directory)?;
    let ledger_path = path.join(DataDirectory::LEDGER_DIRECTORY);
    check_ledger_id(&ledger_path, committee)
        .with_context(|| format!("cannot open {ledger_path:?}"))?;
    read_next_key(path)?;
    for path in list_state_directories(path) {
        access(&path, Access::READ_OK | Access::WRITE_OK | Access::EXEC_OK)
            .with_context(|| format!("this user cannot write to {path:?}"))?;
    }
    let summary = format!("the files are valid; the ledger id is {}", genesis.compute_ledger_id());
    let public_address = config.metrics_listen_address.filter(|it| !it.ip().is_loopback());
    let address_warning = public_address.map(|address| {
        format!("metrics_listen_address {address} is not loopback and needs no credential")
    });
    let conditions = [
        (
            own_index.is_none() && !config.is_replica,
            "its key is not in the validator set, so it only follows the ledger",
        ),
        (*is_key_unmoved, UNMOVED_KEY_ADVICE),
        (
            cfg!(feature = "fault-injection"),
            "this binary has the fault-injection feature, which is only for tests",
        ),
        (
            !config.is_replica && !has_log_file(path),
            "the vote log is missing, so the validator will rejoin before it votes",
        ),
        (config.pin_bft_mode, "pin_bft_mode holds the whole ledger in BFT mode"),
        (
            option_env!("AWS_LC_SYS_NO_JITTER_ENTROPY").is_none()
                || cfg!(all(target_arch = "x86_64", not(curve25519_dalek_backend = "avx512"))),
            "this binary was built without .cargo/config.toml, so it is slower; reinstall it as \
             docs/operations.md says",
        ),
    ];
    let warnings = conditions.into_iter().filter_map(|(holds, warning)| holds.then_some(warning));
    let warnings = Vec::from_iter(warnings.chain(address_warning.as_deref()));
    Ok(match warnings.is_empty() {
        true => (Severity::Ok, summary),
        false => (Severity::Warning, format!("{summary}; {}", warnings.join("; "))),
    })
}

pub(super) fn check_congestion_control() -> (Severity, String) {
    match socket::probe_bbr() {
        Ok(()) => (Severity::Ok, "this user may select BBR".to_owned()),
        Err(error) => (Severity::Warning, format!("{}: {error}", socket::BBR_ADVICE)),
    }
}

pub(super) fn check_socket_buffers() -> Result<(Severity, String)> {
    let mut problems = Vec::new();
    for (name, expected_bytes) in [
        ("net.core.rmem_max", socket::UDP_BUFFER_BYTES),
        ("net.core.wmem_max", socket::UDP_BUFFER_BYTES),
        ("net.ipv4.tcp_rmem", MIN_TCP_BUFFER_BYTES),
        ("net.ipv4.tcp_wmem", MIN_TCP_BUFFER_BYTES),
    ] {
        let path = format!("/proc/sys/{}", name.replace('.', "/"));
        let Ok(text) = fs::read_to_string(&path) else {
            return Ok((Severity::Warning, format!("cannot read {path}")));
        };
        let maximum: usize = text.split_whitespace().last().unwrap_or_default().parse()?;
        if maximum < expected_bytes {
            problems.push(format!("{name} allows {maximum}, expected at least {expected_bytes}"));
        }
    }
    if !problems.is_empty() {
        return Ok((Severity::Warning, problems.join("; ")));
    }
    Ok((Severity::Ok, "they can grow enough for intercontinental paths".to_owned()))
}

pub(super) fn check_open_file_limit() -> (Severity, String) {
    match getrlimit(Resource::Nofile).maximum {
        Some(limit) if limit < MIN_OPEN_FILE_COUNT => (
            Severity::Warning,
            format!("the hard limit is {limit}, expected at least {MIN_OPEN_FILE_COUNT}"),
        ),
        Some(limit) => (Severity::Ok, format!("the hard limit is {limit}")),
        None => (Severity::Ok, "there is no hard limit".to_owned()),
    }
}

/// Reports the worst of the volumes.
pub(super) fn check_disk_space(path: &Path) -> Result<(Severity, String)> {
    let results = measure_disk_spaces(path)?.into_iter().map(|space| {
        let percent = space.get_available_percent();
        let severity = if space.available_bytes < MIN_AVAILABLE_BYTES {
            Severity::Error
        } else if percent < LOW_AVAILABLE_PERCENT {
            Severity::Warning
        } else {
            Severity::Ok
        };
        (Reverse(severity), percent, space.path, space.available_bytes)
    });
    let (Reverse(severity), percent, path, available_bytes) =
        results.min().context("the data directory is missing")?;
    let available_gb = available_bytes as f64 / 1e9;
    Ok((severity, format!("{available_gb:.1} GB ({percent}%) is free in {path:?}")))
}

pub(super) fn check_sync_latency(data_path: &Path) -> Result<(Severity, String)> {
    let mut paths = list_state_directories(data_path);
    // It is rebuilt from the ledger.
    paths.retain(|path| *path != data_path.join(DataDirectory::TRADE_INDEX_DIRECTORY));
    let key_paths =
        [DataDirectory::KEY_FILE, DataDirectory::NEXT_KEY_FILE].map(|it| data_path.join(it));
    for path in paths.into_iter().chain(key_paths.into_iter().filter(|path| path.exists())) {
        if crate::storage::volumes::is_volatile(&path)? {
            let message = format!("{path:?} is on tmpfs, so a reboot loses its content");
            return Ok((Severity::Error, message));
        }
    }
    let log_path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let path = if log_path.is_dir() { &log_path } else { data_path };
    let mut file =
        tempfile::tempfile_in(path).with_context(|| format!("cannot write to {path:?}"))?;
    let mut latencies = Vec::new();
    for _ in 0..SYNC_SAMPLE_COUNT {
        let started_at = Instant::now();
        file.write_all(&[1; 4096]).and_then(|()| file.sync_data()).context("cannot sync a file")?;
        latencies.push(started_at.elapsed());
    }
    latencies.sort_unstable();
    let median = latencies[SYNC_SAMPLE_COUNT / 2];
    let message = format!("an append with fsync takes {median:.1?} (median)");
    Ok(if median <= MAX_SYNC_LATENCY {
        (Severity::Ok, message)
    } else {
        (Severity::Warning, format!("{message}, expected at most {MAX_SYNC_LATENCY:?}"))
    })
}

pub(super) fn check_device_reads(data_path: &Path) -> Result<(Severity, String)> {
    for path in list_state_directories(data_path) {
        let magic = rustix::fs::statfs(&path)?.f_type as u32;
        if let Some((_, name)) = SELF_CACHING_TYPES.iter().find(|(it, _)| *it == magic) {
            let message = format!(
                "{path:?} is on {name}, whose own cache can hide an edit of the device from the \
                 ledger's checks; use ext4 or XFS"
            );
            return Ok((Severity::Warning, message));
        }
    }
    Ok((Severity::Ok, "the ledger's checks bypass or evict the page cache".to_owned()))
}

pub(super) fn check_damage_history(path: &Path) -> Result<(Severity, String)> {
    let Some(record) = DamageHistory::read_file(path)?.last else {
        return Ok((Severity::Ok, "the validator has found no damage or edit".to_owned()));
    };
    let age_hours = Timestamp::read_system_clock().duration_since(record.found_at).as_secs() / 3600;
    let severity = if age_hours < DAMAGE_WARNING_HOURS { Severity::Warning } else { Severity::Ok };
    let message = format!(
        "{age_hours} h ago the validator found damage or an edit: {record}. It repairs that \
         itself; find out whether the cause is the disk or an intruder"
    );
    Ok((severity, message))
}
