//! The threads that re-read the stored ledger and repair it: on request (S1), and always (T3).

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use kiravale_consensus::Event;
use kiravale_ledger::{
    CheckHandler, CheckReport, Damage, LedgerChecker, LedgerReader, ScanError, VerifiedRange,
};
use kiravale_types::Position;
use kiravale_types::status::Phase;
use parking_lot::Mutex;

use crate::catch_up::RepairClient;
use crate::core_handle::CoreHandle;
use crate::queue::WorkQueue;

/// The time between two looks for failed reads and changed files.
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// The rate at which changed files are read, and the whole ledger while it is under suspicion.
const URGENT_BYTES_PER_S: f64 = 256e6;
/// A check slows with the square of the queueing margin, down to this rate. On saturated processors
/// it costs more latency than optimistic mode saves (`journal/check-pacing.md`).
const CONGESTED_BYTES_PER_S: f64 = 12e6;
/// The queueing margin at which a check reaches [`CONGESTED_BYTES_PER_S`]. A machine with spare
/// processors has up to 8 ms at peak load, which allows 300 MB/s.
const CONGESTED_MARGIN: Duration = Duration::from_millis(40);
/// The time between two passes, so that a small ledger is not read in a loop.
const PASS_INTERVAL: Duration = Duration::from_secs(30);
const REPAIR_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// What the two threads share.
pub struct IntegrityContext {
    pub reader: LedgerReader,
    pub core: CoreHandle,
    pub repair_client: RepairClient,
    pub runtime: tokio::runtime::Handle,
    pub scrub_bytes_per_s: f64,
    /// The `is_full` of each requested check. Closing it stops both threads.
    pub checks: Arc<WorkQueue<bool>>,
    pub state: IntegrityState,
}

/// The part of an [`IntegrityContext`] that starts empty.
#[derive(Default)]
pub struct IntegrityState {
    /// Nothing is ever queued. Closing it ends each sleep.
    stop_signal: WorkQueue<()>,
    /// The number of [`DamageReport`]s.
    open_report_count: Mutex<usize>,
    is_check_running: AtomicBool,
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
    /// Whether a full check was due at the start of the pass.
    is_urgent: bool,
    /// Damage that opening the ledger found. Catch-up repairs it before the validator votes.
    startup_report: Option<DamageReport<'a>>,
}

impl IntegrityContext {
    pub fn stop_threads(&self) {
        self.checks.close();
        self.state.stop_signal.close();
    }

    /// Answers each `CheckLedger`. One check answers all the requests that precede its start.
    pub fn run_check_thread(&self) -> io::Result<()> {
        super::lower_thread_priority();
        while let Some(requests) = self.checks.take_all(None) {
            let (is_full, started_at) = (requests.contains(&true), Instant::now());
            self.state.is_check_running.store(true, Ordering::Relaxed);
            let result = self.create_checker(f64::INFINITY).check_ledger(is_full);
            self.state.is_check_running.store(false, Ordering::Relaxed);
            match result {
                Ok(Some(CheckReport { height, head, read_bytes })) => {
                    let duration = started_at.elapsed();
                    if is_full || duration >= Duration::from_secs(5) {
                        tracing::info!(%height, read_bytes, ?duration, "the stored ledger is intact");
                    }
                    self.core.push_event(Event::LedgerChecked { height, head });
                }
                Ok(None) => self.core.push_event(Event::LedgerCheckFailed),
                Err(error) => return self.convert_failure(error),
            }
        }
        Ok(())
    }

    /// Re-reads the whole ledger on the calling thread. It returns `None` after a repair or a failure.
    pub fn check_whole_ledger(&self) -> Option<CheckReport> {
        self.create_checker(URGENT_BYTES_PER_S).check_ledger(true).ok()?
    }

    /// Scrubs until the threads stop. `lost_positions` is what opening the ledger had to drop.
    pub fn run_scrub_thread(&self, lost_positions: Option<Range<Position>>) -> io::Result<()> {
        super::lower_thread_priority();
        let mut checker = self.reader.create_checker(Scrubber {
            repairer: Repairer { context: self, bytes_per_s: f64::INFINITY, report: None },
            watcher: self.create_checker(URGENT_BYTES_PER_S),
            watch_at: Instant::now(),
            is_urgent: false,
            startup_report: lost_positions.map(|positions| self.open_report(&positions)),
        });
        let error = loop {
            let result = checker.get_handler().wait_for_pass().map_err(ScanError::Io);
            let result = result.and_then(|()| checker.scrub_ledger());
            checker.get_handler().repairer.report = None;
            match result {
                Err(ScanError::Io(error)) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => break error,
                Ok(()) => {}
            }
        };
        self.convert_failure(error)
    }

    fn create_checker(&self, bytes_per_s: f64) -> LedgerChecker<Repairer<'_>> {
        self.reader.create_checker(Repairer { context: self, bytes_per_s, report: None })
    }

    fn open_report(&self, positions: &Range<Position>) -> DamageReport<'_> {
        let mut count = self.state.open_report_count.lock();
        *count += 1;
        self.core.report_damage(positions.start.0..positions.end.0);
        DamageReport(self)
    }

    /// A failure restarts the validator, which rebuilds a damaged request index.
    fn convert_failure(&self, error: ScanError) -> io::Result<()> {
        if self.checks.is_closed() { Ok(()) } else { Err(io::Error::other(error)) }
    }

    fn compute_pause(&self, byte_count: u64, max_bytes_per_s: f64) -> Duration {
        let rate = compute_check_rate(self.core.get_status().queueing_margin);
        Duration::from_secs_f64(byte_count as f64 / rate.min(max_bytes_per_s))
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
            self.0.core.report_repaired();
        }
    }
}

impl CheckHandler for Repairer<'_> {
    fn handle_progress(&mut self, byte_count: u64) -> io::Result<()> {
        let duration = self.context.compute_pause(byte_count, self.bytes_per_s);
        self.context.sleep_until(Instant::now() + duration)
    }

    fn fetch_range(&mut self, damage: &Damage) -> Result<VerifiedRange, ScanError> {
        let (context, Damage { offsets, positions, corruption, .. }) = (self.context, damage);
        tracing::error!(?offsets, %corruption, "the stored ledger is damaged; fetching the range");
        self.report.get_or_insert_with(|| context.open_report(positions));
        loop {
            let mut attempt = std::pin::pin!(context.repair_client.fetch_range(offsets.clone()));
            let range = loop {
                let poll = async { tokio::time::timeout(WATCH_INTERVAL, &mut attempt).await };
                match context.runtime.block_on(poll) {
                    Ok(range) => break range,
                    Err(_) => context.sleep_until(Instant::now())?,
                }
            };
            match range {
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

    fn watch_until(&mut self, deadline: Instant) -> io::Result<()> {
        let context = self.repairer.context;
        while self.watch_at <= deadline {
            context.sleep_until(self.watch_at)?;
            self.watcher.check_changes().map_err(io::Error::other)?;
            self.watcher.get_handler().report = None;
            self.startup_report.take_if(|_| context.core.get_status().phase == Phase::Voting);
            self.watch_at = Instant::now() + WATCH_INTERVAL;
        }
        context.sleep_until(deadline)
    }
}

impl CheckHandler for Scrubber<'_> {
    /// A pass is interrupted after a repair, and when a full check becomes due or is done.
    fn handle_progress(&mut self, byte_count: u64) -> io::Result<()> {
        let context = self.repairer.context;
        if context.reader.is_full_check_due() != self.is_urgent || self.repairer.report.is_some() {
            return Err(io::ErrorKind::Interrupted.into());
        }
        let bytes_per_s =
            if self.is_urgent { URGENT_BYTES_PER_S } else { context.scrub_bytes_per_s };
        self.watch_until(Instant::now() + context.compute_pause(byte_count, bytes_per_s))
    }

    fn fetch_range(&mut self, damage: &Damage) -> Result<VerifiedRange, ScanError> {
        self.repairer.fetch_range(damage)
    }
}

/// Returns the bytes per second that a check may read at `queueing_margin`.
fn compute_check_rate(queueing_margin: Duration) -> f64 {
    CONGESTED_BYTES_PER_S / queueing_margin.div_duration_f64(CONGESTED_MARGIN).min(1.0).powi(2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn check_slows_with_congestion_but_never_stops() {
        assert_eq!(compute_check_rate(Duration::ZERO), f64::INFINITY);
        assert_eq!(compute_check_rate(CONGESTED_MARGIN / 4), 16.0 * CONGESTED_BYTES_PER_S);
        assert_eq!(compute_check_rate(100 * CONGESTED_MARGIN), CONGESTED_BYTES_PER_S);
    }
}
