//! Compares what clients sent and were told, and what auditors read, with the reference ledger.

use std::collections::HashMap;

use kiravale_types::Digest;

use super::iter_submissions;
use super::reference::{IndexedEntry, ReferenceLedger};
use super::verdict::{ViolationLog, report_violation};
use crate::history::{
    AuditorRead, History, Inclusion, Outcome, Purpose, RequestSummary, Submission,
    combine_checksums,
};

/// The best explanation found for an entry, in increasing order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    Unsent,
    InvalidSubmission,
    ValidSubmission,
}

/// Checks each outcome against the ledger, and that a valid submission explains each record.
pub fn check_submissions(
    histories: &[History],
    head_entry_counts: &HashMap<Digest, u64>,
    reference: &ReferenceLedger,
    log: &mut ViolationLog,
) {
    let mut origins = vec![Origin::Unsent; reference.get_entries().len()];
    for submission in iter_submissions(histories) {
        let index = submission.request.and_then(|request| reference.find_content_index(&request));
        let is_valid = submission.purpose != Purpose::Invalid;
        if let Some(index) = index {
            let origin = if is_valid { Origin::ValidSubmission } else { Origin::InvalidSubmission };
            origins[index] = origins[index].max(origin);
        }
        if let Some(&Inclusion { position, head, .. }) = submission.outcome.get_inclusion()
            && head_entry_counts.get(&head).is_none_or(|&entry_count| entry_count <= position.0)
        {
            report_violation!(
                log,
                ValidCertificate,
                "head {head} does not cover position {position}"
            );
        }
        match (&submission.outcome, &submission.request) {
            (Outcome::Certified(Inclusion { position, .. }), _) if !is_valid => report_violation!(
                log,
                NoInvalidEntry,
                "an invalid request is certified at position {position}"
            ),
            (Outcome::Certified(inclusion) | Outcome::Conflict(inclusion), Some(request)) => {
                check_inclusion(submission, request, inclusion, reference, log);
            }
            (Outcome::Rejected { reason }, Some(RequestSummary { key, .. })) if is_valid => {
                if let Some(index) = index {
                    let position = reference.get_entries()[index].position;
                    report_violation!(
                        log,
                        FinalRejection,
                        "{key:?} was rejected ({reason}) and is at position {position}"
                    );
                }
            }
            _ => {}
        }
    }
    let is_first = |entry: &IndexedEntry| {
        reference.find_entry(&entry.key).is_some_and(|first| first.position == entry.position)
    };
    for (entry, origin) in reference.get_entries().iter().zip(origins) {
        let (key, position) = (entry.key, entry.position);
        match origin {
            // A repeated key is a violation of `ExactlyOnce`.
            Origin::Unsent if !entry.is_system && !entry.is_preloaded && is_first(entry) => {
                report_violation!(
                    log,
                    NoUnsentEntry,
                    "no client sent the content of {key:?} at position {position}"
                )
            }
            Origin::InvalidSubmission => report_violation!(
                log,
                NoInvalidEntry,
                "{key:?} at position {position} was sent as an invalid request"
            ),
            Origin::Unsent | Origin::ValidSubmission => {}
        }
    }
}

/// Checks that auditors accepted only entries of the ledger.
pub fn check_reads(histories: &[History], reference: &ReferenceLedger, log: &mut ViolationLog) {
    for read in histories.iter().flat_map(|history| &history.reads) {
        let &AuditorRead { auditor, start, entry_count, checksum, .. } = read;
        let checksums = reference.get_checksums(start, entry_count);
        if checksums.map(|checksums| combine_checksums(checksums.iter().copied())) != Some(checksum)
        {
            report_violation!(
                log,
                AuditorBytes,
                "the {entry_count} entries that auditor {auditor} accepted from position {start} \
                 differ from the ledger"
            );
        }
    }
}

fn check_inclusion(
    submission: &Submission,
    request: &RequestSummary,
    inclusion: &Inclusion,
    reference: &ReferenceLedger,
    log: &mut ViolationLog,
) {
    let (key, position) = (request.key, inclusion.position);
    let original_position = reference.find_entry(&key).map(|entry| entry.position);
    let entry = reference.get_entry(position);
    let Some(entry) = entry.filter(|entry| {
        reference.normalize_key(&entry.key) == reference.normalize_key(&key)
            && entry.leaf_hash == inclusion.leaf_hash
    }) else {
        report_violation!(
            log,
            CertifiedPosition,
            "{key:?} is certified at position {position}, where the ledger has another entry or \
             none; the ledger has its key at {original_position:?}"
        );
        return;
    };
    let is_conflict = matches!(submission.outcome, Outcome::Conflict(_));
    if original_position != Some(position) {
        report_violation!(
            log,
            ExactlyOnce,
            "a retry of {key:?} returned position {position}, expected {original_position:?}"
        );
    } else if is_conflict == (entry.content_digest == request.content_digest) {
        let description = if is_conflict {
            "a conflict error for the same content"
        } else {
            "a certificate for other content"
        };
        report_violation!(
            log,
            ExactlyOnce,
            "{key:?} at position {position} returned {description}"
        );
    }
}
