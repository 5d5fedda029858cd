//! `kiravale audit compare`.

use std::fmt;
use std::ops::Range;
use std::pin::pin;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use futures::future::{join_all, try_join_all};
use indicatif::ProgressBar;
use kiravale_client::{Client, EntryRange, Error, ValidatorClient};
use kiravale_types::{Digest, Position, ValidatorIndex};
use tokio::sync::Semaphore;

use super::budget_waits::BudgetWaits;
use super::evidence_files::EvidenceArguments;
use super::find_member_index;
use crate::commands::connection::{Connection, ConnectionArguments};
use crate::commands::get_validator;
use crate::output::{create_progress_bar, escape_text, print_line};
use crate::signals::StopSignals;

/// A validator that refuses a range gets this many attempts, because it may be repairing it.
const MAX_ATTEMPT_COUNT: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const BUDGET_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_BUDGET_WAIT: Duration = Duration::from_secs(300);
const RESPONSE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Concurrent reads from validators that have failed. On a slow link, reads from all of them at once
/// can each fall below the rate that extends a timeout.
const MAX_LIMITED_READ_COUNT: usize = 4;
/// More entries than one response holds.
const MAX_RANGE_ENTRY_COUNT: u32 = 8192;
/// A validator may send this many ranges that are neither full nor complete.
const MAX_SHORT_RANGE_COUNT: u32 = 2;
/// An honest range also ends before it spans 32 MiB of stored blocks, which are at least this many.
const MIN_SPAN_BLOCK_COUNT: u64 = 1024;

#[derive(clap::Args)]
pub struct Arguments {
    /// The first position to compare
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    start_position: u64,
    /// The position after the last one to compare [default: the highest head]
    #[arg(long, value_name = "POSITION")]
    end_position: Option<u64>,
    #[command(flatten)]
    evidence: EvidenceArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Reads from one member's validator, whose index a change of the validator set can shift.
struct MemberReader<'a> {
    client: &'a Client,
    member: &'a str,
    /// Its index when the comparison began, which the output names.
    validator: ValidatorIndex,
    /// Keeps the connection open between reads.
    connection: Mutex<Option<ValidatorClient>>,
    /// Once set, each read holds one of `limited_read_permits`.
    has_failed: AtomicBool,
    limited_read_permits: &'a Semaphore,
    budget_waits: &'a BudgetWaits,
    response_waits: &'a BudgetWaits,
    /// Set once a response has exceeded the limit of `response_waits`. No attempt follows.
    has_timed_out: AtomicBool,
}

/// How far one validator serves certified history, and why not further.
struct Scan {
    validator: ValidatorIndex,
    end: u64,
    /// The root of the tree that ends with its last verified range.
    root: Option<Digest>,
    finding: Finding,
}

enum Finding {
    Complete,
    Behind,
    Unavailable(Error),
    Different(Error),
    /// It holds a certified entry that is not this other validator's.
    Forked(ValidatorIndex),
}

pub async fn compare_validators(arguments: &Arguments) -> Result<()> {
    let connection = arguments.connection.open_connection()?;
    let (client, evidence) = arguments.evidence.create_client(&connection)?;
    let result = compare_histories(arguments, &connection, &client).await;
    result.and(evidence.check_responses(&client).await)?;
    print_line("no validator differs")
}

async fn compare_histories(
    arguments: &Arguments,
    connection: &Connection,
    client: &Client,
) -> Result<()> {
    let start = arguments.start_position;
    let is_ordered = arguments.end_position.is_none_or(|end| end > start);
    ensure!(is_ordered, "--end-position must be above --start-position, which is {start}");
    // It reports an unreachable ledger or a refused key.
    connection.limit_wait(client.get_head()).await??;
    let mut signals = StopSignals::install()?;
    let scans = tokio::select! {
        scans = scan_newest_set(arguments, connection, client) => scans?,
        name = signals.receive_signal() => bail!("interrupted by {name}"),
    };
    scans.iter().try_for_each(print_line)?;
    let is_different =
        |scan: &&Scan| matches!(scan.finding, Finding::Different(_) | Finding::Forked(_));
    if let Some(Scan { validator, end, .. }) =
        scans.iter().filter(is_different).min_by_key(|it| it.end)
    {
        bail!("the first difference is at position {end}, on validator {validator}");
    }
    let unavailable = scans.iter().filter(|scan| matches!(scan.finding, Finding::Unavailable(_)));
    let unavailable: Vec<_> = unavailable.map(|scan| scan.validator.0).collect();
    ensure!(
        unavailable.is_empty(),
        "found no difference, but validators {unavailable:?} did not answer"
    );
    Ok(())
}

/// Starts again if the head queries reveal a later set, because an outdated server knows neither its
/// validators nor its entries.
async fn scan_newest_set(
    arguments: &Arguments,
    connection: &Connection,
    client: &Client,
) -> Result<Vec<Scan>> {
    let limited_read_permits = &Semaphore::new(MAX_LIMITED_READ_COUNT);
    loop {
        let committee = connection.get_consortium().get_committee();
        if let Some(validator) = connection.validator {
            get_validator(&committee, validator.0)?;
        }
        let validators = committee.iter_validators();
        let validators =
            validators.filter(|&it| connection.validator.is_none_or(|only| only == it));
        let fault_limit = connection.validator.map_or(committee.get_fault_limit(), |_| 0);
        let budget_waits = &BudgetWaits::new(fault_limit, connection.timeout, MAX_BUDGET_WAIT);
        let response_waits = &BudgetWaits::new(fault_limit, connection.timeout, Duration::MAX);
        let create_reader = |validator: ValidatorIndex| {
            let member = &committee.get_validators()[validator.as_usize()].name;
            let (connection, has_failed, has_timed_out) = Default::default();
            MemberReader {
                client,
                member,
                validator,
                connection,
                has_failed,
                limited_read_permits,
                budget_waits,
                response_waits,
                has_timed_out,
            }
        };
        let validators: Vec<_> = validators.map(create_reader).collect();
        let heads = join_all(validators.iter().map(|it| it.read_range(0, 0))).await;
        if connection.confirm_validator_set(&committee, heads.iter().flatten().count()).await {
            return scan_all(arguments, client, &validators, heads).await;
        }
    }
}

/// `head_results` has one item for each of `validators`.
async fn scan_all(
    arguments: &Arguments,
    client: &Client,
    validators: &[MemberReader<'_>],
    head_results: Vec<Result<EntryRange, Error>>,
) -> Result<Vec<Scan>> {
    let (start, end) = (arguments.start_position, arguments.end_position);
    // The newest verified head stands in for the validators whose query has failed.
    let heads = head_results.iter().flatten().filter_map(|range| range.head.clone());
    let heads = heads.chain(client.get_consortium().get_newest_head());
    let entry_count = heads.map(|head| head.header.entry_count).max().unwrap_or(0);
    ensure!(start <= entry_count, "--start-position is {start}, expected at most {entry_count}");
    let end = entry_count.min(end.unwrap_or(u64::MAX));
    let progress = create_progress_bar((end - start) * validators.len() as u64);
    let scans = validators.iter().zip(head_results).map(async |(reader, result)| match result {
        Ok(_) | Err(Error::FalseResponse { .. } | Error::InvalidResponse { .. }) => {
            scan_validator(reader, start..end, &progress).await
        }
        // Its head may be above `end`, so a scan that succeeds now would not cover its entries.
        Err(error) => {
            let finding = Finding::Unavailable(error);
            Scan { validator: reader.validator, end: start, root: None, finding }
        }
    });
    let mut scans = join_all(scans).await;
    progress.finish_and_clear();
    // Each range is certified, so the scans can differ only if more than f validators are faulty.
    let longest = validators.iter().zip(&scans).rev().max_by_key(|(_, scan)| scan.end);
    if let Some((longest, &Scan { root, .. })) = longest {
        let pairs = validators.iter().zip(&mut scans);
        let pairs = pairs.filter(|(_, scan)| scan.end > start && scan.root != root);
        try_join_all(pairs.map(|(validator, scan)| find_fork(validator, longest, scan))).await?;
    }
    Ok(scans)
}

/// After a false response it halves the count, until one entry is left.
async fn scan_validator(
    client: &MemberReader<'_>,
    positions: Range<u64>,
    progress: &ProgressBar,
) -> Scan {
    let (mut position, mut max_count) = (positions.start, u32::MAX);
    let (mut false_response, mut root) = (None, None);
    // The second is the first height of the previous range, if that was short.
    let (mut short_count, mut short_height) = (0, None);
    let finding = loop {
        let count = max_count.min((positions.end - position).try_into().unwrap_or(u32::MAX));
        match client.read_range(position, count).await {
            Ok(range) if count == 0 => {
                let entry_count = range.head.map_or(0, |head| head.header.entry_count);
                break if entry_count < position { Finding::Behind } else { Finding::Complete };
            }
            Ok(range) if range.entries.is_empty() => break Finding::Behind,
            Ok(range) => {
                let height = range.entries[0].height.0;
                short_count +=
                    u32::from(short_height.is_some_and(|it| height < it + MIN_SPAN_BLOCK_COUNT));
                short_height =
                    range.is_short(Position(position), count, positions.end).then_some(height);
                position += range.entries.len() as u64;
                progress.inc(range.entries.len() as u64);
                root = range.proof.map(|proof| proof.compute_prefix_roots()[1]);
                if short_count >= MAX_SHORT_RANGE_COUNT && short_height.is_some() {
                    if range.head.is_some_and(|head| head.header.entry_count == position) {
                        break Finding::Behind;
                    }
                    let message = "its ranges are neither full nor complete".to_owned();
                    break Finding::Unavailable(Error::Unavailable {
                        validator: client.validator,
                        message,
                    });
                }
            }
            Err(error @ (Error::FalseResponse { .. } | Error::InvalidResponse { .. })) => {
                if count <= 1 {
                    return Scan {
                        validator: client.validator,
                        end: position,
                        root,
                        finding: Finding::Different(error),
                    };
                }
                max_count = count.min(MAX_RANGE_ENTRY_COUNT) / 2;
                false_response.get_or_insert((position, error));
            }
            Err(error) => break Finding::Unavailable(error),
        }
    };
    // A false response that does not recur is still a difference.
    let (end, finding) = false_response
        .map_or((position, finding), |(start, error)| (start, Finding::Different(error)));
    Scan { validator: client.validator, end, root, finding }
}

/// Bisects for the first position after which the trees of the two validators differ.
async fn find_fork(
    client: &MemberReader<'_>,
    reference: &MemberReader<'_>,
    scan: &mut Scan,
) -> Result<()> {
    let is_equal_through = async |position| -> Result<bool> {
        Ok(read_root(client, position).await? == read_root(reference, position).await?)
    };
    if !matches!(scan.finding, Finding::Complete | Finding::Behind)
        || is_equal_through(scan.end - 1).await?
    {
        return Ok(());
    }
    let (mut low, mut high) = (0, scan.end - 1);
    while low < high {
        let middle = low.midpoint(high);
        if is_equal_through(middle).await? { low = middle + 1 } else { high = middle }
    }
    (scan.end, scan.finding) = (low, Finding::Forked(reference.validator));
    Ok(())
}

/// Returns the root of the tree of the entries up to and including `position`.
async fn read_root(client: &MemberReader<'_>, position: u64) -> Result<Digest> {
    let proof = client.read_range(position, 1).await?.proof;
    let validator = client.validator;
    let proof =
        proof.ok_or_else(|| anyhow!("validator {validator} no longer has position {position}"))?;
    Ok(proof.compute_prefix_roots()[1])
}

impl MemberReader<'_> {
    /// Returns the first response, true or false, of [`MAX_ATTEMPT_COUNT`] attempts.
    async fn read_range(&self, position: u64, max_count: u32) -> Result<EntryRange, Error> {
        for _ in 1..MAX_ATTEMPT_COUNT {
            let result = self.read_range_once(position, max_count).await;
            if let Ok(_) | Err(Error::FalseResponse { .. } | Error::InvalidResponse { .. }) = result
            {
                return result;
            }
            if self.has_timed_out.load(Ordering::Relaxed) {
                return result;
            }
            self.has_failed.store(true, Ordering::Relaxed);
            // Closing the socket discards the rest of a response that has timed out.
            *self.connection.lock().expect("no holder panics") = None;
            tokio::time::sleep(RETRY_DELAY).await;
            // Any other validator reveals a set in which this one has another key or address.
            let _ = self.client.get_head().await;
        }
        self.read_range_once(position, max_count).await
    }

    /// Repeats a read during which the member's index changes, because another validator may have
    /// answered it, and one that the read budget refuses.
    async fn read_range_once(&self, position: u64, max_count: u32) -> Result<EntryRange, Error> {
        let _permit = match self.has_failed.load(Ordering::Relaxed) {
            true => self.limited_read_permits.acquire().await.ok(),
            false => None,
        };
        let started_at = Instant::now();
        loop {
            let index = self.find_index()?;
            let client = self.client.select_validator(index);
            *self.connection.lock().expect("no holder panics") = Some(client.clone());
            let result =
                self.limit_response(client.read_range(Position(position), max_count)).await;
            if result.as_ref().is_err_and(Error::is_over_budget)
                && self.budget_waits.record_wait(self.validator, started_at.elapsed())
            {
                tokio::time::sleep(BUDGET_RETRY_DELAY).await;
            } else if self.find_index()? == index {
                return result;
            }
        }
    }

    /// The SDK waits for as long as a response keeps arriving, which one validator can use for minutes.
    async fn limit_response(
        &self,
        response: impl Future<Output = Result<EntryRange, Error>>,
    ) -> Result<EntryRange, Error> {
        let (mut duration, mut response) = (Duration::ZERO, pin!(response));
        loop {
            let result = tokio::time::timeout(RESPONSE_CHECK_INTERVAL, &mut response).await;
            // Elapsed time would include a suspension of this process.
            duration += RESPONSE_CHECK_INTERVAL;
            match (result, self.response_waits.record_wait(self.validator, duration)) {
                (Ok(result), _) => return result,
                (Err(_), true) => {}
                (Err(_), false) => {
                    self.has_timed_out.store(true, Ordering::Relaxed);
                    // Closing the socket discards the rest of the response.
                    *self.connection.lock().expect("no holder panics") = None;
                    let message = format!("timeout after {} s", duration.as_secs());
                    return Err(Error::Unavailable { validator: self.validator, message });
                }
            }
        }
    }

    fn find_index(&self) -> Result<ValidatorIndex, Error> {
        find_member_index(self.client, self.member).ok_or_else(|| Error::Unavailable {
            validator: self.validator,
            message: "its member was removed".to_owned(),
        })
    }
}

impl fmt::Display for Scan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { validator, end, finding, .. } = self;
        let describe = |error: &Error| escape_text(&error.to_string());
        write!(formatter, "validator {validator}: ")?;
        match finding {
            Finding::Complete => write!(formatter, "certified history up to position {end}"),
            Finding::Behind => {
                write!(formatter, "certified history, but it ends before position {end}")
            }
            Finding::Unavailable(error) => {
                write!(formatter, "no answer from position {end} ({})", describe(error))
            }
            Finding::Different(error) => {
                write!(formatter, "DIFFERS at position {end} ({})", describe(error))
            }
            Finding::Forked(other) => write!(
                formatter,
                "DIFFERS from validator {other} at position {end}, and both entries are certified"
            ),
        }
    }
}
