//! Checks the final ledgers against one another and against the certified heads.

use std::cmp::Reverse;

use anyhow::{Context, ensure};
use kiravale_types::{Committee, Header, Mode, ValidatorIndex};
use rayon::prelude::*;

use super::fault_timeline::FaultTimeline;
use super::iter_submissions;
use super::verdict::{ViolationLog, report_violation};
use crate::history::{BlockSource, FaultClass, History, LedgerLog};

/// Checks that the honest ledgers are intact, are prefixes of the longest and, unless their member
/// was removed, reach every certified position. Returns the longest whose blocks are available.
pub fn check_ledgers<'a>(
    histories: &'a [History],
    committee: &Committee,
    timeline: &FaultTimeline,
    log: &mut ViolationLog,
) -> anyhow::Result<&'a LedgerLog> {
    let is_honest = |validator| has_honest_ledger(validator, histories, timeline);
    let ledgers = histories.iter().flat_map(|history| &history.ledgers);
    let ledgers: Vec<_> = ledgers.filter(|ledger| is_honest(ledger.validator)).collect();
    let final_members: Vec<_> =
        committee.get_validators().iter().map(|member| ValidatorIndex(member.id.0)).collect();
    for validator in final_members.iter().copied().filter(|&validator| is_honest(validator)) {
        let is_present = ledgers.iter().any(|ledger| ledger.validator == validator);
        ensure!(
            is_present || timeline.is_faulty_at_end(validator),
            "no history holds the ledger of honest validator {validator}"
        );
    }
    let longest = ledgers.iter().min_by_key(|ledger| Reverse(ledger.header_hashes.len()));
    let longest = *longest.context("no history holds an honest ledger")?;
    let local_ledgers = ledgers.iter().filter(|ledger| ledger.source != BlockSource::Remote);
    let reference = local_ledgers.min_by_key(|ledger| Reverse(ledger.header_hashes.len()));
    let reference = *reference.context("no history holds the blocks of an honest ledger")?;
    let inclusions =
        iter_submissions(histories).filter_map(|submission| submission.outcome.get_inclusion());
    let highest_position = inclusions.map(|inclusion| inclusion.position).max();
    for LedgerLog { validator, header_hashes, entry_count, defect, .. } in ledgers {
        if let Some(defect) = defect {
            report_violation!(log, LedgerIntegrity, "ledger of validator {validator}: {defect}");
        }
        let mut hash_pairs = header_hashes.iter().zip(&longest.header_hashes);
        if let Some(index) = hash_pairs.position(|(hash, other_hash)| hash != other_hash) {
            let (other, height) = (longest.validator, index + 1);
            report_violation!(
                log,
                LedgerPrefix,
                "ledgers of validators {validator} and {other} differ at height {height}"
            );
        }
        if let Some(position) = highest_position.filter(|position| position.0 >= *entry_count)
            && defect.is_none()
            && final_members.contains(validator)
            && !timeline.is_faulty_at_end(*validator)
        {
            report_violation!(
                log,
                CertifiedPosition,
                "position {position} is certified, but validator {validator} has {entry_count} entries"
            );
        }
    }
    Ok(reference)
}

/// Checks that every recorded head has valid votes and is a block of `ledger`.
pub fn check_heads(
    histories: &[History],
    committee: &Committee,
    ledger: &LedgerLog,
    log: &mut ViolationLog,
) {
    let mut heads: Vec<_> = histories.iter().flat_map(|history| &history.heads).collect();
    // Most heads are in every history.
    heads.sort_by_key(|head| head.header.height);
    heads.dedup();
    let results: Vec<_> = heads.par_iter().map(|head| head.verify(committee)).collect();
    for (head, result) in heads.into_iter().zip(results) {
        let Header { height, .. } = head.header;
        let index = height.0.checked_sub(1).and_then(|index| usize::try_from(index).ok());
        let ledger_hash = index.and_then(|index| ledger.header_hashes.get(index));
        if let Err(error) = result {
            report_violation!(log, ValidCertificate, "head at height {height}: {error}");
        } else if ledger_hash != Some(&head.votes.body.digest) {
            let validator = ledger.validator;
            report_violation!(
                log,
                ValidCertificate,
                "the certified head at height {height} is not in the ledger of validator {validator}"
            );
        }
    }
}

/// An edit that nobody has read may remain. Once the validator is flagged for it, a return to
/// optimistic mode states that the ledger matches again (S3).
fn has_honest_ledger(
    validator: ValidatorIndex,
    histories: &[History],
    timeline: &FaultTimeline,
) -> bool {
    let switches = histories.iter().flat_map(|history| &history.mode_switches);
    let returns = switches.filter(|switch| switch.mode != Mode::Bft);
    let last_return = returns.map(|switch| switch.observed_at).max();
    timeline.iter_faults(validator).all(|fault| match fault.class {
        FaultClass::Benign | FaultClass::UnstableNetwork => true,
        FaultClass::Byzantine => false,
        FaultClass::EditedStorage => {
            histories.iter().flat_map(|history| &history.flags).any(|flag| {
                flag.validator == validator
                    && fault.started_at <= flag.raised_at
                    && Some(flag.raised_at) < last_return
            })
        }
    })
}
