//! `kiravale audit follow`.

use std::cell::Cell;
use std::fmt;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use kiravale_client::{Client, EntryRange, Error, limit_stall, measure_received_bytes};
use kiravale_types::encoding::{format_json, parse_json};
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{CertifiedHead, Digest, Position, ValidatorIndex};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout};

use super::evidence_files::{EvidenceArguments, EvidenceFiles};
use super::find_member_index;
use super::pacing::{CROSS_CHECK_INTERVAL, Pacing};
use crate::commands::connection::{Connection, ConnectionArguments};
use crate::commands::freshness::report_outages;
use crate::output::{OutputFile, escape_text, print_line};
use crate::signals::StopSignals;

const STATE_VERSION: u8 = 1;
/// The time between two saves of the state, and between two lines of progress.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const CROSS_CHECK_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The last f cross-checks of `--once` may take this many times as long as all others. A slow link of
/// the auditor delays those others too, but f slow validators do not.
const STRAGGLER_TIMEOUT_FACTOR: u32 = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file that records the verified prefix. If it exists, the audit resumes from it
    #[arg(long, value_name = "FILE", default_value = "audit-state.json")]
    state: PathBuf,
    /// The first position to verify, if there is no state file yet
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    start_position: u64,
    /// Exit after the entries that are committed now, and one cross-check of every validator
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    evidence: EvidenceArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AuditState {
    version: u8,
    ledger_id: Digest,
    next_position: Position,
    /// The root of the tree of the entries before `next_position`, once an entry is verified.
    tree_root: Option<Digest>,
}

/// The audit has found no fault, but could not check everything.
#[derive(Debug)]
pub enum IncompleteAudit {
    /// The number of validators that were not cross-checked.
    UncheckedValidators(usize),
    StoppedInOutage,
}

enum CrossCheck {
    Complete,
    /// The validator has failed, refused or lagged, which proves nothing. The value is the cause.
    Incomplete(String),
}

pub async fn follow_ledger(arguments: &Arguments) -> Result<()> {
    let connection = arguments.connection.open_connection()?;
    let (client, evidence) = arguments.evidence.create_client(&connection)?;
    let result = verify_ledger(arguments, &connection, &client, &evidence).await;
    merge_results(result, evidence.check_responses(&client).await)
}

/// Returns the first error, but an [`IncompleteAudit`] only if there is no other.
fn merge_results(first: Result<()>, second: Result<()>) -> Result<()> {
    match &first {
        Err(error) if error.is::<IncompleteAudit>() => second.and(first),
        _ => first.and(second),
    }
}

async fn verify_ledger(
    arguments: &Arguments,
    connection: &Connection,
    client: &Client,
    evidence: &EvidenceFiles,
) -> Result<()> {
    let initial = AuditState::load(arguments, connection.get_consortium().get_ledger_id())?;
    initial.save(&arguments.state)?;
    let head = match arguments.once {
        true => connection.wait_for_response(client.get_latest_head()).await??,
        false => connection.wait_for_response(client.get_head()).await??,
    };
    let end = arguments.once.then(|| get_end_position(head.as_deref()));
    end.map_or(Ok(()), |end| initial.check_latest_end(end))?;
    let (state, mut signals) = (watch::Sender::new(initial), StopSignals::install()?);
    let get_state = || *state.borrow();
    let check_head = async || {
        tokio::join!(check_length(client, get_state()), evidence.judge_undecided(client)).0
    };
    let repeat_cross_checks = async {
        let mut pacing = Pacing::default();
        loop {
            let started_at = Instant::now();
            pacing = cross_check_all(client, get_state(), pacing).await?;
            sleep_until(started_at + pacing.interval).await;
        }
    };
    let verify_entries = async {
        // Without a new entry, no range links the saved root to the ledger.
        if end == Some(initial.next_position)
            && let Some(last) = initial.get_last_position()
        {
            let range = connection.limit_wait(client.read_range(Position(last), 1)).await??;
            let proof = range.proof.with_context(|| format!("no validator has position {last}"))?;
            initial.check_root(proof.compute_prefix_roots()[1])?;
        }
        let mut ranges = client.follow(Some(initial.next_position));
        while end.is_none_or(|end| state.borrow().next_position < end) {
            let range = match end {
                Some(_) => connection.limit_wait(ranges.next()).await?,
                None => ranges.next().await,
            };
            let next = state.borrow().extend(&range.context("the stream ended")??)?;
            state.send_replace(next);
        }
        drop(ranges);
        let retry_period = connection.config.read_retry_period.max(CROSS_CHECK_INTERVAL);
        let (result, head_result) =
            tokio::join!(complete_cross_checks(client, get_state(), retry_period), check_head());
        merge_results(result, head_result)
    };
    let (mut reported, has_outage) = (initial, Cell::default());
    let result = tokio::select! {
        result = verify_entries => result,
        // On a slow link their responses would delay those of `complete_cross_checks` beyond its timeout.
        result = repeat_cross_checks, if !arguments.once => result,
        result = repeat_periodically(CROSS_CHECK_INTERVAL, check_head) => result,
        result = repeat_periodically(SAVE_INTERVAL, async || {
            let current = *state.borrow();
            if std::mem::replace(&mut reported, current) == current { Ok(()) } else { current.report(arguments) }
        }) => result,
        never = report_outages(client, &has_outage), if !arguments.once => match never {},
        name = signals.receive_signal() => match arguments.once {
            true => Err(anyhow!("interrupted by {name}")),
            false if has_outage.get() => Err(IncompleteAudit::StoppedInOutage.into()),
            false => Ok(()),
        },
    };
    let last = *state.borrow();
    if last != reported || (last == initial && result.is_ok()) {
        last.report(arguments)?;
    }
    result
}

impl IncompleteAudit {
    pub const EXIT_CODE: u8 = 7;
}

impl fmt::Display for IncompleteAudit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the audit found no fault, but is incomplete: ")?;
        match self {
            Self::UncheckedValidators(count) => {
                write!(formatter, "it lacks the cross-checks of {count} of the validators")
            }
            Self::StoppedInOutage => write!(formatter, "it was stopped while no quorum answered"),
        }
    }
}

impl std::error::Error for IncompleteAudit {}

impl AuditState {
    fn load(arguments: &Arguments, ledger_id: &Digest) -> Result<Self> {
        let (path, next_position) = (&arguments.state, Position(arguments.start_position));
        if !path.exists() {
            let (version, ledger_id) = (STATE_VERSION, *ledger_id);
            return Ok(Self { version, ledger_id, next_position, tree_root: None });
        }
        let state: Self = parse_text_file(path, parse_json)?;
        let Self { version, ledger_id: found_id, .. } = state;
        ensure!(
            version == STATE_VERSION,
            "{path:?} has version {version}, expected {STATE_VERSION}"
        );
        ensure!(found_id == *ledger_id, "{path:?} is of ledger {found_id}, expected {ledger_id}");
        Ok(state)
    }

    /// Appends `range`, whose proof must hold the tree that was verified so far.
    fn extend(self, range: &EntryRange) -> Result<Self> {
        let Some(proof) = &range.proof else { return Ok(self) };
        let [start_root, end_root] = proof.compute_prefix_roots();
        self.check_root(start_root)?;
        Ok(Self { next_position: proof.end, tree_root: Some(end_root), ..self })
    }

    /// Returns the position of the last verified entry.
    fn get_last_position(&self) -> Option<u64> {
        self.tree_root.and(self.next_position.0.checked_sub(1))
    }

    /// `end` is the entry count of a linearizable read that began after this state was verified (T5).
    fn check_latest_end(&self, end: Position) -> Result<()> {
        ensure!(
            self.get_last_position().is_none_or(|last| last < end.0),
            "the ledger has {end} entries, but this audit verified {}. Either the state file was \
             edited, or more than f validators are faulty or have lost their data",
            self.next_position
        );
        Ok(())
    }

    fn check_root(&self, root: Digest) -> Result<()> {
        ensure!(
            self.tree_root.is_none_or(|expected| expected == root),
            "the first {} entries have the certified root {root}, which is not the root that this \
             audit verified. Either the state file was edited, or more than f validators are \
             faulty; `kiravale audit compare` locates a fork",
            self.next_position
        );
        Ok(())
    }

    fn report(&self, arguments: &Arguments) -> Result<()> {
        self.save(&arguments.state)?;
        match self.tree_root {
            Some(root) => {
                print_line(format_args!("verified {} entries, root {root}", self.next_position))
            }
            None => print_line(format_args!("no entry from position {}", self.next_position)),
        }
    }

    fn save(&self, path: &Path) -> Result<()> {
        OutputFile::create_replacement(path)?.write_content(format_json(self))
    }
}

fn get_end_position(head: Option<&CertifiedHead>) -> Position {
    Position(head.map_or(0, |head| head.header.entry_count))
}

/// Fails if the ledger has lost verified entries. Only a quorum's answers tell that from lag.
async fn check_length(client: &Client, state: AuditState) -> Result<()> {
    match timeout(CROSS_CHECK_INTERVAL, client.get_latest_head()).await {
        Ok(Ok(head)) => state.check_latest_end(get_end_position(head.as_deref())),
        _ => Ok(()),
    }
}

/// Cross-checks each validator once, and returns the pacing of the next round.
async fn cross_check_all(client: &Client, state: AuditState, mut pacing: Pacing) -> Result<Pacing> {
    let (started_at, committee) = (Instant::now(), client.get_consortium().get_committee());
    let checks = committee.iter_validators().map(async |validator| {
        let check = cross_check(client, validator, state, pacing.entry_count);
        match measure_received_bytes(timeout(CROSS_CHECK_INTERVAL, check)).await {
            (Ok(Err(error)), _) => Err(error),
            (_, received_bytes) => Ok((received_bytes > 0).then(|| started_at.elapsed())),
        }
    });
    let durations = join_all(checks).await.into_iter().filter_map(Result::transpose);
    pacing.record_round(durations.collect::<Result<_>>()?, committee.get_fault_limit());
    Ok(pacing)
}

/// Repeats each validator's cross-check until it is complete, and fails after it has named on
/// standard error those for which it is not after `retry_period`.
/// A response that is still arriving extends that time, for
/// the last f validators only by [`STRAGGLER_TIMEOUT_FACTOR`].
async fn complete_cross_checks(
    client: &Client,
    state: AuditState,
    retry_period: Duration,
) -> Result<()> {
    let (started_at, committee) = (Instant::now(), client.get_consortium().get_committee());
    let deadline = started_at + retry_period;
    let pending_count = watch::Sender::new(committee.get_validators().len());
    let straggler_timeout = async {
        let _ = pending_count.subscribe().wait_for(|&it| it <= committee.get_fault_limit()).await;
        sleep_until(deadline.max(started_at + STRAGGLER_TIMEOUT_FACTOR * started_at.elapsed()))
            .await;
    }
    .shared();
    let checks = committee.iter_validators().map(async |validator| {
        let member = &committee.get_validators()[validator.as_usize()].name;
        let mut last_outcome = None;
        for attempt_index in 0.. {
            let entry_count = match attempt_index {
                _ if Instant::now() < deadline => Pacing::default().entry_count,
                // The first attempt has failed during a long transfer.
                1 => 1,
                _ => break,
            };
            let check = cross_check_member(client, member, state, entry_count);
            let outcome = tokio::select! {
                outcome = limit_stall(retry_period, check) => outcome,
                () = straggler_timeout.clone() => break,
            };
            let Ok(outcome) = outcome else { break };
            if !matches!(last_outcome.insert(outcome), Ok(CrossCheck::Incomplete(_))) {
                break;
            }
            sleep(CROSS_CHECK_RETRY_DELAY).await;
        }
        pending_count.send_modify(|count| *count -= 1);
        let cause = match last_outcome.transpose()? {
            Some(CrossCheck::Complete) => return Ok(0),
            Some(CrossCheck::Incomplete(cause)) => cause,
            None => format!("timeout after {:.0?}", started_at.elapsed()),
        };
        let detail = escape_text(&format!("{member}: {cause}"));
        let _ = writeln!(io::stderr(), "validator {validator} was not cross-checked ({detail})");
        Ok(1)
    });
    match join_all(checks).await.into_iter().sum::<Result<usize>>()? {
        0 => Ok(()),
        unchecked_count => Err(IncompleteAudit::UncheckedValidators(unchecked_count).into()),
    }
}

/// If the index of `member` changes during the cross-check, another validator may have answered it.
async fn cross_check_member(
    client: &Client,
    member: &str,
    state: AuditState,
    entry_count: u32,
) -> Result<CrossCheck> {
    let Some(validator) = find_member_index(client, member) else {
        return Ok(CrossCheck::Incomplete("the member was removed".to_owned()));
    };
    let outcome = cross_check(client, validator, state, entry_count).await?;
    Ok(match find_member_index(client, member) == Some(validator) {
        true => outcome,
        false => CrossCheck::Incomplete("a set change has shifted its index".to_owned()),
    })
}

/// Reads the last verified entry and a random older range from `validator`. The SDK reports a false
/// response.
async fn cross_check(
    client: &Client,
    validator: ValidatorIndex,
    state: AuditState,
    entry_count: u32,
) -> Result<CrossCheck> {
    let Some(last) = state.get_last_position() else {
        return Ok(CrossCheck::Complete);
    };
    let client = client.select_validator(validator);
    let random_start = Position(rand::random_range(0..=last));
    let (last_range, random_range) = tokio::join!(
        client.read_range(Position(last), 1),
        client.read_range(random_start, entry_count),
    );
    if let Ok(EntryRange { proof: Some(proof), .. }) = &last_range {
        state
            .check_root(proof.compute_prefix_roots()[1])
            .with_context(|| format!("validator {validator} holds another history"))?;
    }
    Ok(match [last_range, random_range].map(|range| range.map(|it| it.proof.is_some())) {
        [Ok(true), Ok(true)]
        | [Err(Error::FalseResponse { .. }), _]
        | [_, Err(Error::FalseResponse { .. })] => CrossCheck::Complete,
        [Err(error), _] | [_, Err(error)] => CrossCheck::Incomplete(error.to_string()),
        _ => CrossCheck::Incomplete(format!("its ledger ends before position {last}")),
    })
}

/// Runs `action` once per `period`, until it fails.
async fn repeat_periodically(
    period: Duration,
    mut action: impl AsyncFnMut() -> Result<()>,
) -> Result<()> {
    let mut ticks = interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        action().await?;
    }
}
