//! `kiravale audit compare`.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use futures::future::{join_all, try_join_all};
use indicatif::ProgressBar;
use kiravale_client::{Client, Error, ValidatorClient};
use kiravale_types::{Digest, Position, ValidatorIndex};

use super::evidence_files::EvidenceArguments;
use crate::commands::connection::ConnectionArguments;
use crate::output::{create_progress_bar, escape_text, print_line};
use crate::signals::StopSignals;

/// A validator that refuses a range gets this many attempts, because it may be repairing it.
const MAX_ATTEMPT_COUNT: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// More entries than one response holds.
const MAX_RANGE_ENTRY_COUNT: u32 = 8192;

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

/// How far one validator serves certified history, and why not further.
struct Scan {
    validator: ValidatorIndex,
    end: u64,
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
    let (client, _) = arguments.evidence.create_client(&connection)?;
    let start = arguments.start_position;
    let is_ordered = arguments.end_position.is_none_or(|end| end > start);
    ensure!(is_ordered, "--end-position must be above --start-position, which is {start}");
    // It also learns the current validator set.
    connection.limit_wait(client.get_head()).await??;
    let validators = connection.get_consortium().get_committee().iter_validators();
    let validators = validators.filter(|&it| connection.validator.is_none_or(|only| only == it));
    let validators: Vec<_> = validators.map(|it| client.select_validator(it)).collect();
    let mut signals = StopSignals::install()?;
    let scans = tokio::select! {
        scans = scan_all(&client, &validators, start, arguments.end_position) => scans?,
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
    print_line("no validator differs")
}

async fn scan_all(
    client: &Client,
    validators: &[ValidatorClient],
    start: u64,
    end: Option<u64>,
) -> Result<Vec<Scan>> {
    let heads = join_all(validators.iter().map(ValidatorClient::get_head)).await;
    let entry_counts = heads.into_iter().flatten().flatten().map(|head| head.header.entry_count);
    let end = entry_counts.max().unwrap_or(0).min(end.unwrap_or(u64::MAX)).max(start);
    let progress = create_progress_bar((end - start) * validators.len() as u64);
    let scans = validators.iter().map(|validator| scan_validator(validator, start..end, &progress));
    let mut scans = join_all(scans).await;
    progress.finish_and_clear();
    // Each range is certified, so the scans can differ only if more than f validators are faulty.
    let longest = scans.iter().rev().max_by_key(|scan| scan.end).map(|scan| scan.validator);
    if let Some(longest) = longest.map(|validator| client.select_validator(validator)) {
        let pairs = validators.iter().zip(&mut scans).filter(|(_, scan)| scan.end > start);
        try_join_all(pairs.map(|(validator, scan)| find_fork(validator, &longest, scan))).await?;
    }
    Ok(scans)
}

/// After a false response it halves the count, until one entry is left.
async fn scan_validator(
    client: &ValidatorClient,
    positions: Range<u64>,
    progress: &ProgressBar,
) -> Scan {
    let (mut position, mut max_count, mut attempt_count) = (positions.start, u32::MAX, 0);
    let mut false_response = None;
    let finding = loop {
        let count = max_count.min((positions.end - position).try_into().unwrap_or(u32::MAX));
        match client.read_range(Position(position), count).await {
            Ok(_) if count == 0 => break Finding::Complete,
            Ok(range) if range.entries.is_empty() => break Finding::Behind,
            Ok(range) => {
                position += range.entries.len() as u64;
                progress.inc(range.entries.len() as u64);
                attempt_count = 0;
            }
            Err(error @ (Error::FalseResponse { .. } | Error::InvalidResponse { .. })) => {
                if count <= 1 {
                    return Scan {
                        validator: client.get_validator(),
                        end: position,
                        finding: Finding::Different(error),
                    };
                }
                max_count = count.min(MAX_RANGE_ENTRY_COUNT) / 2;
                false_response.get_or_insert((position, error));
            }
            Err(error) => {
                attempt_count += 1;
                if attempt_count == MAX_ATTEMPT_COUNT {
                    break Finding::Unavailable(error);
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    };
    // A false response that does not recur is still a difference.
    let (end, finding) = false_response
        .map_or((position, finding), |(start, error)| (start, Finding::Different(error)));
    Scan { validator: client.get_validator(), end, finding }
}

/// Bisects for the first position after which the trees of the two validators differ.
async fn find_fork(
    client: &ValidatorClient,
    reference: &ValidatorClient,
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
    (scan.end, scan.finding) = (low, Finding::Forked(reference.get_validator()));
    Ok(())
}

/// Returns the root of the tree of the entries up to and including `position`.
async fn read_root(client: &ValidatorClient, position: u64) -> Result<Digest> {
    let proof = client.read_range(Position(position), 1).await?.proof;
    let validator = client.get_validator();
    let proof =
        proof.ok_or_else(|| anyhow!("validator {validator} no longer has position {position}"))?;
    Ok(proof.compute_prefix_roots()[1])
}

impl fmt::Display for Scan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { validator, end, finding } = self;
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
