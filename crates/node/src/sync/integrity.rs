//! The threads that re-read the stored ledger and repair it: on request (S1), and always (T3).

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use kiravale_consensus::{CheckRequest, Event};
use kiravale_ledger::{
    CheckHandler, CheckReport, Damage, LedgerChecker, LedgerReader, LogCheck, ScanError,
    TradeIndex, VerifiedHeader, VerifiedRange,
};
use kiravale_types::status::Phase;
use kiravale_types::{Position, Timestamp};
use parking_lot::Mutex;

use crate::DataDirectory;
use crate::common::core_handle::CoreHandle;
use crate::common::process_limits::lower_thread_priority;
use crate::common::queue::WorkQueue;
use crate::storage::identity_files::IdentityFiles;
use crate::storage::ledger_thread::CheckQueue;
use crate::storage::log_thread::LogQueue;
use crate::sync::catch_up::{RepairClient, RepairSource};

/// The time between two looks for failed reads and changed files.
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// The rate at which changed files are read, and the whole ledger while it is under suspicion.
const URGENT_BYTES_PER_S: f64 = 256e6;
/// The rate of a requested check (S1) during an overload. It is otherwise unlimited.
const OVERLOADED_BYTES_PER_S: f64 = 12e6;
/// The time between two passes, so that a small ledger is not read in a loop.
const PASS_INTERVAL: Duration = Duration::from_secs(30);
/// The default rate completes a pass in this time. That leaves four hours of a day for stops and growth.
const PASS_DURATION: Duration = Duration::from_secs(20 * 3600);
/// The lowest default rate. It takes under 1% of a core.
const MIN_SCRUB_BYTES_PER_S: f64 = 4e6;
/// The scrub stores its progress after this many bytes, so a crash repeats at most those.
const PROGRESS_INTERVAL_BYTES: u64 = 256 << 20;
/// The time between two measurements of the ledger's growth. A scrape must not wait for the disk.
const GROWTH_INTERVAL: Duration = Duration::from_secs(10);
/// S1: a re-read is repeated after this long without a check, or after its own duration if that is longer.
const MAX_CHECK_PAUSE: Duration = Duration::from_secs(15);
const REPAIR_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// What the two threads share.
pub struct IntegrityContext {
    pub reader: LedgerReader,
    pub trade_index: Arc<TradeIndex>,
    /// Locked while they are rewritten.
    pub identity_files: Mutex<IdentityFiles>,
    pub log_queue: Arc<LogQueue>,
    pub core: CoreHandle,
    pub repair_source: RepairSource,
    pub runtime: tokio::runtime::Handle,
    /// The configured rate of the scrub, if any.
    pub scrub_bytes_per_s: Option<f64>,
    /// Closing it stops both threads.
    pub checks: Arc<CheckQueue>,
    pub state: IntegrityState,
}

/// The part of an [`IntegrityContext`] that starts empty.
#[derive(Default)]
pub struct IntegrityState {
    /// Nothing is ever queued. Closing it ends each sleep.
    stop_signal: WorkQueue<()>,
    /// The number of [`DamageReport`]s.
    open_report_count: Mutex<usize>,
    /// Their ranges, since there last was none. It is locked after `open_report_count`.
    reported_ranges: Mutex<Vec<Range<u64>>>,
    is_check_running: AtomicBool,
}

/// A re-read that passed, with the checks that have extended it.
#[derive(Clone, Copy)]
struct Reread {
    number: u64,
    report: CheckReport,
    lifetime: RereadLifetime,
}

/// Decides when a check repeats the re-read, so that a Match rests on a recent one.
#[derive(Clone, Copy)]
struct RereadLifetime {
    duration: Duration,
    finished_at: Instant,
    /// The end of the re-read or of its last extension.
    extended_at: Instant,
}

impl RereadLifetime {
    /// The core requests a check every 2 s while a seal is possible. After a longer pause, as during a
    /// peer's outage, all validators repeat their re-reads at the same time. Otherwise a seal needs a
    /// recent Match of all at once, so their repetitions may together take only half of the time.
    fn is_reusable(&self, validator_count: usize, now: Instant) -> bool {
        now < self.extended_at + self.duration.max(MAX_CHECK_PAUSE)
            && now < self.finished_at + 2 * validator_count as u32 * self.duration
    }
}

/// Damage that the core knows of. Dropping the last one tells it that none is left.
struct DamageReport<'a>(&'a IntegrityContext);

/// Repairs from peers, and holds a checker to a rate.
struct Repairer<'a> {
    context: &'a IntegrityContext,
    bytes_per_s: f64,
    report: Option<DamageReport<'a>>,
}

/// Paces a pass over the whole ledger, and watches for changes while it waits.
struct Scrubber<'a> {
    repairer: Repairer<'a>,
    watcher: LedgerChecker<Repairer<'a>>,
    watch_at: Instant,
    measure_growth_at: Instant,
    /// Whether a full check was due at the start of the pass.
    is_urgent: bool,
    /// The rate of the pass.
    bytes_per_s: f64,
    /// The end of the last pause, or the start of the pass.
    resumed_at: Instant,
    /// The bytes that were read since the progress was last stored.
    unstored_bytes: u64,
    /// Damage that opening the ledger found. Catch-up repairs it before the validator votes.
    startup_report: Option<DamageReport<'a>>,
}

impl IntegrityContext {
    pub fn stop_threads(&self) {
        self.checks.close();
        self.state.stop_signal.close();
    }

    /// Tells a new core of the damage that is still being repaired.
    pub fn repeat_damage_reports(&self) {
        let _count = self.state.open_report_count.lock();
        self.state.reported_ranges.lock().iter().for_each(|it| self.core.report_damage(it.clone()));
    }

    /// Answers each `CheckLedger`. One check answers all the requests that precede its start.
    pub fn run_check_thread(&self) -> io::Result<()> {
        lower_thread_priority();
        let (mut last_reread, mut generation) = (None, 0);
        while let Some((next_generation, request)) = take_check_request(&self.checks, &self.core) {
            // Each core numbers its re-reads from the start.
            if std::mem::replace(&mut generation, next_generation) != generation {
                last_reread = None;
            }
            self.state.is_check_running.store(true, Ordering::Relaxed);
            let result = self.extend_reread(generation, request, last_reread.take());
            self.state.is_check_running.store(false, Ordering::Relaxed);
            match result {
                Ok(Some(reread)) => {
                    let CheckReport { height, head, .. } = last_reread.insert(reread).report;
                    self.core.push_result(generation, Event::LedgerChecked { height, head });
                }
                Ok(None) => self.core.push_result(generation, Event::LedgerCheckFailed),
                Err(error) => return self.convert_failure(error),
            }
        }
        Ok(())
    }

    /// Re-reads the whole ledger on the calling thread. It returns `None` after a repair or a failure.
    pub fn check_whole_ledger(&self) -> Option<CheckReport> {
        self.check_files(URGENT_BYTES_PER_S).ok()?
    }

    /// Scrubs until the threads stop. `lost_positions` is what opening the ledger had to drop.
    pub fn run_scrub_thread(&self, lost_positions: Option<Range<Position>>) -> io::Result<()> {
        lower_thread_priority();
        let scrubber = Scrubber {
            repairer: Repairer { context: self, bytes_per_s: f64::INFINITY, report: None },
            watcher: self.create_checker(URGENT_BYTES_PER_S),
            watch_at: Instant::now(),
            measure_growth_at: Instant::now(),
            is_urgent: false,
            bytes_per_s: MIN_SCRUB_BYTES_PER_S,
            resumed_at: Instant::now(),
            unstored_bytes: 0,
            startup_report: lost_positions.map(|positions| self.open_report(&positions)),
        };
        let mut checker =
            self.reader.create_checker(scrubber).with_trade_index(self.trade_index.clone());
        let error = loop {
            let result = checker.get_handler().wait_for_pass().map_err(ScanError::Io);
            let result = result.and_then(|()| Ok(self.restore_identity_files()?));
            let result = result.and_then(|_| checker.scrub_ledger());
            checker.get_handler().repairer.report = None;
            match result {
                Err(ScanError::Io(error)) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => break error,
                Ok(()) => {}
            }
        };
        self.convert_failure(error)
    }

    /// Extends `last` to the head or, unless it has the number of `request` and is recent, reads anew.
    fn extend_reread(
        &self,
        generation: u64,
        request: CheckRequest,
        last: Option<Reread>,
    ) -> Result<Option<Reread>, ScanError> {
        let (number, started_at) = (request.reread_number, Instant::now());
        let validator_count = self.reader.get_committee().get_size();
        if let Some(last) = last
            && last.number == number
            && last.lifetime.is_reusable(validator_count, started_at)
        {
            let report = self.create_checker(f64::INFINITY).check_ledger(Some(&last.report))?;
            let lifetime = RereadLifetime { extended_at: Instant::now(), ..last.lifetime };
            return Ok(report.map(|report| Reread { number, report, lifetime }));
        }
        self.check_vote_log(generation)?;
        let Some(report) = self.check_files(f64::INFINITY)? else { return Ok(None) };
        let (CheckReport { height, read_bytes, .. }, duration) = (report, started_at.elapsed());
        if last.is_none_or(|last| last.number != number) {
            tracing::info!(%height, read_bytes, ?duration, "the stored ledger is intact");
        }
        let finished_at = started_at + duration;
        let lifetime = RereadLifetime { duration, finished_at, extended_at: finished_at };
        Ok(Some(Reread { number, report, lifetime }))
    }

    fn check_files(&self, bytes_per_s: f64) -> Result<Option<CheckReport>, ScanError> {
        if !self.restore_identity_files()? {
            return Ok(None);
        }
        self.create_checker(bytes_per_s).check_ledger(None)
    }

    /// Returns once the device holds the vote log, which is rewritten from memory if need be.
    fn check_vote_log(&self, generation: u64) -> io::Result<()> {
        let queue = &self.log_queue;
        let Some(checker) = self.wait_for_log(generation, queue.create_checker())? else {
            return Ok(());
        };
        match checker.check_files()? {
            LogCheck::Intact => return Ok(()),
            LogCheck::Inconclusive => {}
            LogCheck::Damaged(reason) => {
                tracing::error!(reason, "the vote log is damaged; rewriting it");
                self.reader
                    .get_damage_log()
                    .record_file(DataDirectory::VOTE_LOG_DIRECTORY.as_ref());
            }
        }
        self.wait_for_log(generation, queue.renew_files()).map(drop)
    }

    /// Returns `None` once the core of `generation` has been dropped, which closes its vote log.
    fn wait_for_log<T>(
        &self,
        generation: u64,
        task: impl Future<Output = io::Result<T>>,
    ) -> io::Result<Option<T>> {
        let mut task = std::pin::pin!(task);
        self.wait_for(std::future::poll_fn(|context| {
            match self.core.get_generation() == generation {
                true => task.as_mut().poll(context).map_ok(Some),
                false => Poll::Ready(Ok(None)),
            }
        }))?
    }

    /// Checks and repairs the files of the data directory itself. Returns whether they were intact.
    fn restore_identity_files(&self) -> io::Result<bool> {
        let names = self.identity_files.lock().restore_files()?;
        names.iter().for_each(|name| self.reader.get_damage_log().record_file(name.as_ref()));
        Ok(names.is_empty())
    }

    fn create_checker(&self, bytes_per_s: f64) -> LedgerChecker<Repairer<'_>> {
        let repairer = Repairer { context: self, bytes_per_s, report: None };
        self.reader.create_checker(repairer).with_trade_index(self.trade_index.clone())
    }

    fn open_report(&self, positions: &Range<Position>) -> DamageReport<'_> {
        let mut count = self.state.open_report_count.lock();
        *count += 1;
        self.state.reported_ranges.lock().push(positions.start.0..positions.end.0);
        self.core.report_damage(positions.start.0..positions.end.0);
        DamageReport(self)
    }

    /// A failure restarts the validator, which rebuilds a damaged request index.
    fn convert_failure(&self, error: ScanError) -> io::Result<()> {
        if self.checks.is_closed() { Ok(()) } else { Err(io::Error::other(error)) }
    }

    /// Runs `task` until it completes or the threads stop.
    fn wait_for<T>(&self, task: impl Future<Output = T>) -> io::Result<T> {
        let mut task = std::pin::pin!(task);
        loop {
            let poll = async { tokio::time::timeout(WATCH_INTERVAL, &mut task).await };
            match self.runtime.block_on(poll) {
                Ok(output) => return Ok(output),
                Err(_) => self.sleep_until(Instant::now())?,
            }
        }
    }

    fn sleep_until(&self, time: Instant) -> io::Result<()> {
        let signal = self.state.stop_signal.take_all(Some(time));
        signal.map(drop).ok_or_else(|| io::Error::other("the validator is stopping"))
    }
}

impl Drop for DamageReport<'_> {
    fn drop(&mut self) {
        let mut count = self.0.state.open_report_count.lock();
        *count -= 1;
        if *count == 0 && !self.0.checks.is_closed() {
            tracing::info!("the damaged ranges are repaired; the whole ledger is re-read next");
            self.0.state.reported_ranges.lock().clear();
            self.0.core.report_repaired();
        }
    }
}

impl CheckHandler for Repairer<'_> {
    fn handle_progress(&mut self, byte_count: u64) -> io::Result<()> {
        let is_overloaded = self.context.core.get_status().is_overloaded;
        let is_throttled = is_overloaded && self.bytes_per_s.is_infinite();
        let bytes_per_s = if is_throttled { OVERLOADED_BYTES_PER_S } else { self.bytes_per_s };
        let duration = compute_pause(byte_count, bytes_per_s);
        self.context.sleep_until(Instant::now() + duration)
    }

    fn fetch_range(&mut self, damage: &Damage) -> Result<VerifiedRange, ScanError> {
        self.fetch_with_retries(damage, async |it| it.fetch_range(damage.offsets.clone()).await)
    }

    fn fetch_header(&mut self, damage: &Damage) -> Result<Arc<VerifiedHeader>, ScanError> {
        self.fetch_with_retries(damage, async |it| it.fetch_header(damage.offsets.clone()).await)
    }
}

impl Repairer<'_> {
    /// Reports `damage`, and repeats `fetch` until it succeeds.
    fn fetch_with_retries<T>(
        &mut self,
        damage: &Damage,
        fetch: impl AsyncFn(RepairClient) -> Option<T>,
    ) -> Result<T, ScanError> {
        let (context, Damage { offsets, positions, corruption, .. }) = (self.context, damage);
        if damage.is_placeholder {
            tracing::info!(
                ?offsets,
                "asking for certificates that the source of their blocks lacked"
            );
        } else {
            tracing::error!(?offsets, %corruption, "the stored ledger is damaged; fetching the range");
            self.report.get_or_insert_with(|| context.open_report(positions));
        }
        loop {
            match context.wait_for(context.repair_source.run_attempt(&fetch))? {
                Some(range) => return Ok(range),
                None => context.sleep_until(Instant::now() + REPAIR_RETRY_INTERVAL)?,
            }
        }
    }
}

impl Scrubber<'_> {
    /// Waits for the pass interval, or until a full check is due that no other thread performs.
    fn wait_for_pass(&mut self) -> io::Result<()> {
        let context = self.repairer.context;
        let deadline = Instant::now() + PASS_INTERVAL;
        loop {
            self.watch_until(Instant::now() + WATCH_INTERVAL)?;
            self.is_urgent = context.reader.is_full_check_due();
            let is_due = self.is_urgent || Instant::now() >= deadline;
            if is_due && !context.state.is_check_running.load(Ordering::Relaxed) {
                return Ok(());
            }
        }
    }

    fn update_growth_metric(&mut self) {
        let context = self.repairer.context;
        // The checks report the cause of a failure.
        if self.measure_growth_at <= Instant::now()
            && let Ok(growth) = context.reader.measure_growth(Timestamp::read_system_clock())
        {
            *context.core.metrics.ledger_growth.lock() = growth;
            self.measure_growth_at = Instant::now() + GROWTH_INTERVAL;
        }
    }

    fn watch_until(&mut self, deadline: Instant) -> io::Result<()> {
        let context = self.repairer.context;
        while self.watch_at <= deadline {
            context.sleep_until(self.watch_at)?;
            // An idle validator writes nothing, and so would not notice a replaced directory.
            context.identity_files.lock().disk.check_directories()?;
            self.watcher.check_changes().map_err(io::Error::other)?;
            self.watcher.get_handler().report = None;
            self.startup_report.take_if(|_| context.core.get_status().phase == Phase::Voting);
            self.update_growth_metric();
            self.watch_at = Instant::now() + WATCH_INTERVAL;
        }
        context.sleep_until(deadline)
    }
}

impl CheckHandler for Scrubber<'_> {
    fn handle_pass_start(&mut self, byte_count: u64) {
        let configured_rate = self.repairer.context.scrub_bytes_per_s;
        let rate = configured_rate.unwrap_or_else(|| compute_default_rate(byte_count));
        self.bytes_per_s = if self.is_urgent { rate.max(URGENT_BYTES_PER_S) } else { rate };
        self.resumed_at = Instant::now();
    }

    /// A pass is interrupted after a repair, and when a full check becomes due or is done.
    fn handle_progress(&mut self, byte_count: u64) -> io::Result<()> {
        let context = self.repairer.context;
        if context.reader.is_full_check_due() != self.is_urgent || self.repairer.report.is_some() {
            return Err(io::ErrorKind::Interrupted.into());
        }
        self.unstored_bytes += byte_count;
        if self.unstored_bytes >= PROGRESS_INTERVAL_BYTES {
            self.unstored_bytes = 0;
            if let Err(error) = context.reader.store_verification_times() {
                tracing::warn!(%error, "cannot store the progress of the scrub");
            }
        }
        let deadline = self.resumed_at + compute_pause(byte_count, self.bytes_per_s);
        self.watch_until(deadline.max(Instant::now()))?;
        self.resumed_at = Instant::now();
        Ok(())
    }

    fn fetch_range(&mut self, damage: &Damage) -> Result<VerifiedRange, ScanError> {
        self.repairer.fetch_range(damage)
    }

    fn fetch_header(&mut self, damage: &Damage) -> Result<Arc<VerifiedHeader>, ScanError> {
        self.repairer.fetch_header(damage)
    }
}

/// Waits for the newest request of the current core. A read for an earlier one must not count for it.
fn take_check_request(checks: &CheckQueue, core: &CoreHandle) -> Option<(u64, CheckRequest)> {
    loop {
        let request = checks.take_all(None)?.pop();
        if request.is_some_and(|(generation, _)| generation == core.get_generation()) {
            return request;
        }
    }
}

fn compute_pause(byte_count: u64, bytes_per_s: f64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / bytes_per_s)
}

/// Returns the bytes per second of a scrub pass over `byte_count` bytes.
fn compute_default_rate(byte_count: u64) -> f64 {
    (byte_count as f64 / PASS_DURATION.as_secs_f64()).max(MIN_SCRUB_BYTES_PER_S)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queued_check_of_a_replaced_core_is_not_performed_for_its_successor() {
        let core = CoreHandle::new(Default::default());
        let (checks, request) = (CheckQueue::new(), CheckRequest { reread_number: 1 });
        checks.push((core.get_generation(), request));
        assert_eq!(take_check_request(&checks, &core), Some((0, request)));
        checks.push((core.get_generation(), request));
        core.discard_events();
        checks.close();
        assert_eq!(take_check_request(&checks, &core), None);
    }

    #[test]
    fn reread_is_reused_only_while_checks_extend_it() {
        let (finished_at, duration) = (Instant::now(), Duration::from_secs(50));
        let is_reusable = |extended_s, now_s| {
            let [extended_at, now] =
                [extended_s, now_s].map(|it| finished_at + Duration::from_secs(it));
            RereadLifetime { duration, finished_at, extended_at }.is_reusable(31, now)
        };
        assert!(is_reusable(0, 49) && is_reusable(3000, 3002));
        assert!(!is_reusable(0, 50) && !is_reusable(1000, 1800) && !is_reusable(3099, 3101));
    }

    #[test]
    fn default_scrub_verifies_a_ledger_of_any_size_within_a_day() {
        for byte_count in [0, 1 << 30, 300 << 30, 2500 << 30, 20_000 << 30] {
            let duration = compute_pause(byte_count, compute_default_rate(byte_count));
            assert!(duration + PASS_INTERVAL < Duration::from_secs(24 * 3600));
        }
    }
}
