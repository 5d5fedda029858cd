//! A validator's wall clock: the system clock without its large forward steps.
//!
//! Ledger time never decreases, so one block with a timestamp in the future would expire every
//! request until then. A large forward step therefore applies at once only up to the time that f + 1
//! validators have, and beyond it slowly. The state outlives a restart. After a reboot the system clock
//! applies, unless a quorum of validators has an earlier time.

mod step_filter;

use std::path::{Path, PathBuf};
use std::sync::Arc;
#[cfg(feature = "fault-injection")]
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;
use std::{fs, io};

use futures::future::join_all;
use kiravale_client::{Client, Error};
use kiravale_ledger::{Disk, MAC_BYTES, StorageKey, is_irregular_file, read_from_device};
use kiravale_proto::TokenError;
use kiravale_types::Timestamp;
use kiravale_types::encoding::{format_json, parse_json};
use kiravale_types::text_file::parse_text_file;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

pub(crate) use self::step_filter::MAX_STEP_MS;
use self::step_filter::StepFilter;

/// What an operator does about a step that is held back.
pub(crate) const STEP_ADVICE: &str = "correct the system clock, or see \"A wrong clock\" in \
    docs/runbooks.md if it is right";

const FILE_NAME: &str = "clock.json";
const FILE_VERSION: u8 = 1;
const MAX_FILE_BYTES: u64 = 4096;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The file is rewritten once the origin has moved by this much.
const MAX_UNSTORED_CHANGE_MS: u64 = 1_000;

/// The clock of one validator. It outlives disk failures.
pub struct WallClock {
    filter: Mutex<StepFilter>,
    /// `ledger_time_offset_s` of the configuration.
    ledger_time_offset: Duration,
    /// Added to the system clock.
    #[cfg(feature = "fault-injection")]
    injected_offset_ms: AtomicI64,
}

/// Two clocks at one instant.
#[derive(Clone, Copy)]
pub(crate) struct ClockReading {
    /// The time without the steps that are held back. It is at most `system_time`.
    pub time: Timestamp,
    pub system_time: Timestamp,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct ClockFile {
    version: u8,
    /// The boot whose clock `filter` refers to.
    boot_id: String,
    filter: StepFilter,
    mac: [u8; MAC_BYTES],
}

impl ClockFile {
    fn new(filter: StepFilter, key: &StorageKey) -> io::Result<Self> {
        let boot_id = read_boot_id()?;
        let key = key.derive_key("kiravale/clock-file/v1", &boot_id);
        let mac = key.compute_mac(0, &[format_json(&filter).as_bytes()]);
        Ok(Self { version: FILE_VERSION, boot_id, filter, mac })
    }
}

impl ClockReading {
    pub fn get_held_step(self) -> Duration {
        self.system_time.duration_since(self.time)
    }
}

impl WallClock {
    /// Continues the clock of `data_directory`. Without one from this boot that one of `keys`
    /// authenticates, it starts from the system clock: provisionally if there is a file, whose deletion is
    /// an operator's confirmation.
    pub(crate) fn load(
        data_directory: &Path,
        keys: &[StorageKey],
        ledger_time_offset: Duration,
    ) -> Self {
        let clock = Self {
            filter: Mutex::new(StepFilter::new(0, 0)),
            ledger_time_offset,
            #[cfg(feature = "fault-injection")]
            injected_offset_ms: crate::FaultSettings::read_file(data_directory)
                .map_or(0, |faults| faults.clock_offset_ms)
                .into(),
        };
        let (system_time, boot_ms) = (clock.read_system_clock(), read_boot_clock_ms());
        let path = data_directory.join(FILE_NAME);
        *clock.filter.lock() = match keys.iter().find_map(|key| load_filter(&path, key)) {
            Some(filter) => filter.resume_at(boot_ms),
            None => {
                let mut filter = StepFilter::new(system_time.0 as i64 - boot_ms, boot_ms);
                filter.is_provisional = path.exists();
                filter
            }
        };
        clock
    }

    pub(crate) fn read_time(&self) -> ClockReading {
        let mut filter = self.filter.lock();
        // In this order, a pause between the two reads looks like a backward step, which is harmless.
        let (system_time, boot_ms) = (self.read_system_clock(), read_boot_clock_ms());
        filter.update_origin(system_time.0 as i64 - boot_ms, boot_ms);
        let time = Timestamp((boot_ms as u64).saturating_add_signed(filter.origin_ms));
        ClockReading { time, system_time }
    }

    /// Returns the time that a new block should have.
    pub(crate) fn read_block_time(&self) -> Timestamp {
        self.read_time().time.saturating_add(self.ledger_time_offset)
    }

    #[cfg(feature = "fault-injection")]
    pub(crate) fn inject_offset(&self, offset_ms: i64) {
        self.injected_offset_ms.store(offset_ms, Ordering::Relaxed);
    }

    /// Keeps the file in `data_directory` current, and applies each step that the validators of
    /// `client` confirm. It never returns.
    pub(crate) async fn track_steps(
        self: Arc<Self>,
        disk: Disk,
        data_directory: PathBuf,
        key: StorageKey,
        client: Client,
    ) {
        let (mut was_stored, mut was_held) = (true, false);
        loop {
            let (path, filter, key) =
                (data_directory.join(FILE_NAME), *self.filter.lock(), key.clone());
            let disk = disk.clone();
            let result = spawn_blocking(move || store_filter(&disk, &path, filter, &key)).await;
            if let (true, Ok(Err(error))) = (was_stored, &result) {
                tracing::warn!(%error, "cannot write {FILE_NAME}");
            }
            was_stored = matches!(result, Ok(Ok(())));
            let step = self.read_time().get_held_step();
            if !std::mem::replace(&mut was_held, !step.is_zero()) && was_held {
                tracing::warn!(?step, "holding back a step of the system clock; {STEP_ADVICE}");
            }
            if was_held || filter.is_provisional {
                self.confirm_step(&client).await;
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Validators report their filtered clocks, so those that share a step cannot confirm it.
    async fn confirm_step(&self, client: &Client) {
        let (system_time, boot_ms) = (self.read_system_clock(), read_boot_clock_ms());
        let committee = client.get_consortium().get_committee();
        let queries = committee.iter_validators().map(async |validator| {
            let client = client.select_validator(validator);
            let time = match timeout(QUERY_TIMEOUT, client.get_status()).await.ok()? {
                Ok(status) => status.wall_clock,
                // The token follows the system clock. Its refusal states the same filtered time.
                Err(Error::Unauthenticated { message, .. }) => {
                    TokenError::parse_validator_time(&message)?
                }
                Err(_) => return None,
            };
            // The answer's delay only lowers this, so validators cannot raise one another in turn.
            Some(i64::try_from(time.0).ok()? - read_boot_clock_ms())
        });
        let mut origins_ms: Vec<_> = join_all(queries).await.into_iter().flatten().collect();
        origins_ms.sort_unstable();
        let system_origin_ms = system_time.0 as i64 - boot_ms;
        let mut filter = self.filter.lock();
        let was_held = filter.origin_ms.saturating_add(MAX_STEP_MS) < system_origin_ms;
        let thresholds = (committee.get_quorum(), committee.get_weak_quorum());
        filter.judge_boot_origin(&origins_ms, thresholds, boot_ms);
        if let Some(&confirmed_ms) = origins_ms.iter().nth_back(committee.get_fault_limit())
            && filter.confirm_origin(confirmed_ms, system_origin_ms)
            && was_held
        {
            tracing::info!("other validators confirmed the step of the system clock");
        }
    }

    fn read_system_clock(&self) -> Timestamp {
        let time = Timestamp::read_system_clock();
        #[cfg(feature = "fault-injection")]
        let time = Timestamp(
            time.0.saturating_add_signed(self.injected_offset_ms.load(Ordering::Relaxed)),
        );
        time
    }
}

/// Authenticates the stored clock with `next_key` instead of `key`, so that it still holds back a step.
/// It leaves a file that `key` does not authenticate as it is.
pub(crate) fn replace_clock_key(
    disk: &Disk,
    data_directory: &Path,
    key: &StorageKey,
    next_key: &StorageKey,
) -> io::Result<()> {
    let path = data_directory.join(FILE_NAME);
    load_filter(&path, key).map_or(Ok(()), |filter| store_filter(disk, &path, filter, next_key))
}

/// Stores a clock that holds back the last `step` of the system clock.
#[cfg(all(test, feature = "fault-injection"))]
pub(crate) fn store_held_step(data_directory: &Path, key: &StorageKey, step: Duration) {
    let (time, boot_ms) = (Timestamp::read_system_clock(), read_boot_clock_ms());
    let filter = StepFilter::new(time.0 as i64 - step.as_millis() as i64 - boot_ms, boot_ms);
    store_filter(&Disk::default(), &data_directory.join(FILE_NAME), filter, key).unwrap();
}

/// Returns whether the file in `data_directory`, of any release, claims to be from this boot.
pub(crate) fn has_clock_of_this_boot(data_directory: &Path) -> bool {
    let bytes = read_from_device(&data_directory.join(FILE_NAME), 0..MAX_FILE_BYTES);
    let file: serde_json::Value =
        serde_json::from_slice(&bytes.unwrap_or_default()).unwrap_or_default();
    read_boot_id().is_ok_and(|id| file["boot_id"].as_str().map(str::trim) == Some(id.trim()))
}

pub(crate) fn read_boot_id() -> io::Result<String> {
    fs::read_to_string(BOOT_ID_PATH)
}

fn read_boot_clock_ms() -> i64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec * 1_000 + time.tv_nsec / 1_000_000
}

/// Returns the filter that the owner of `key` stored at `path` since the boot.
fn load_filter(path: &Path, key: &StorageKey) -> Option<StepFilter> {
    if is_irregular_file(path) {
        return None;
    }
    let file: ClockFile = parse_text_file(path, parse_json).ok()?;
    (ClockFile::new(file.filter, key).ok()? == file).then_some(file.filter)
}

/// Writes `filter` unless the file at `path` is valid, has nearly its origin, and is as provisional.
fn store_filter(disk: &Disk, path: &Path, filter: StepFilter, key: &StorageKey) -> io::Result<()> {
    let stored = load_filter(path, key).filter(|it| it.is_provisional == filter.is_provisional);
    let change_ms = stored.map(|it| it.origin_ms.abs_diff(filter.origin_ms));
    if change_ms.is_some_and(|change_ms| change_ms <= MAX_UNSTORED_CHANGE_MS) {
        return Ok(());
    }
    disk.replace_file(path, format_json(&ClockFile::new(filter, key)?).as_bytes())
}
