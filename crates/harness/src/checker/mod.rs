//! Checks recorded histories against the ledger's promises, which [`Promise`] lists.
//!
//! Each ledger's bytes are verified against its own headers when it is scanned. Equal header hashes
//! then imply equal entries, so only the longest honest ledger, the *reference*, is indexed and
//! compared with what clients and auditors observed.

mod fault_timeline;
mod flags;
mod ledgers;
mod liveness;
mod order;
mod outcomes;
mod progress;
mod reference;
mod verdict;

use anyhow::{Context, ensure};

use crate::history::{History, Submission};
use fault_timeline::FaultTimeline;
use progress::ProgressCheck;
use reference::ReferenceLedger;
use verdict::ViolationLog;
pub use verdict::{FlagDelay, Promise, Verdict, Violation};

/// Checks the histories of one run. It blocks and uses every core. An error means that the check
/// could not be made.
pub fn check_histories(histories: &[History]) -> anyhow::Result<Verdict> {
    let newest = histories.iter().max_by_key(|history| history.set_history.changes.len());
    let newest = newest.context("expected at least one history")?;
    let committee = newest.set_history.build_committee(&newest.genesis)?;
    for history in histories {
        let (ledger_id, expected) =
            (history.genesis.compute_ledger_id(), committee.get_ledger_id());
        ensure!(ledger_id == *expected, "a history is of ledger {ledger_id}, expected {expected}");
    }
    let mut log = ViolationLog::default();
    let timeline = FaultTimeline::new(histories, committee.get_fault_limit());
    let longest_ledger = ledgers::check_ledgers(histories, &committee, &timeline, &mut log)?;
    let reference = ReferenceLedger::load(longest_ledger, histories, &committee, &mut log)?;
    ledgers::check_heads(histories, &committee, longest_ledger, &mut log);
    let heads = histories.iter().flat_map(|history| &history.heads);
    let head_entry_counts =
        heads.map(|head| (head.votes.body.digest, head.header.entry_count)).collect();
    outcomes::check_submissions(histories, &head_entry_counts, &reference, &mut log);
    outcomes::check_reads(histories, &reference, &mut log);
    order::check_order(histories, &head_entry_counts, &reference, &mut log);
    liveness::check_answers(histories, &timeline, &mut log);
    let progress = ProgressCheck::new(histories, &timeline);
    let max_commit_gap_s = progress.check_commit_gaps(&mut log).as_secs_f64();
    let max_resume_time_s = progress.check_resume_times(&mut log).as_secs_f64();
    let flags = flags::check_flags(histories, &committee, &timeline, &mut log);
    let streams = Some(reference.streams.counts).filter(|counts| *counts != Default::default());
    Ok(Verdict {
        violations: log.into_violations(),
        max_commit_gap_s,
        max_resume_time_s,
        flags,
        streams,
    })
}

fn count_preloaded_entries(histories: &[History]) -> u64 {
    histories.iter().map(|history| history.preloaded_entry_count).min().unwrap_or(0)
}

fn iter_submissions(histories: &[History]) -> impl Iterator<Item = &Submission> {
    histories.iter().flat_map(|history| &history.submissions)
}
