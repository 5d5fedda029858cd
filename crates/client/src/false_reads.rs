//! Turns a false receipt into evidence (T2).

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use kiravale_types::evidence::{Evidence, Standing};
use kiravale_types::receipt::{FalseRead, Verdict};
use kiravale_types::{CertifiedHead, CommitCertificate, Epoch, Position, PublicKey};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, timeout};

use crate::connection::Connection;
use crate::evidence::submit_evidence;
use crate::read_verifier::DatedReceipt;
use crate::{Error, ValidatorClient};

/// A read waits this long for its evidence to be taken, so that a short-lived process submits it
/// too. The submission then continues in the background.
const SUBMISSION_WAIT: Duration = Duration::from_secs(2);
/// Each submission opens f + 1 connections, so a validator that keeps lying causes one per interval.
const SUBMISSION_INTERVAL: Duration = Duration::from_secs(10);
const HEAD_TIMEOUT: Duration = Duration::from_secs(1);

/// For each accused key, the time of the last submission and the epoch that dated it.
#[derive(Default)]
pub(crate) struct SubmissionLog(Mutex<HashMap<PublicKey, (Instant, Option<Epoch>)>>);

/// Submits `read` as evidence. It returns the read's error, or `None` if `read` proves no fault.
pub(crate) async fn report_false_read(
    connection: &Arc<Connection>,
    read: FalseRead,
    recent_head: Option<Arc<CertifiedHead>>,
) -> Option<Error> {
    let (identity, validator) = (&connection.identity, connection.validator);
    let committee = identity.consortium.get_committee();
    let fault = match read.judge_receipt(&committee) {
        Verdict::Correct | Verdict::Unsigned => return None,
        Verdict::Faulty(fault) => Some(fault),
        // The validators know whether the head's validator set exists.
        Verdict::Undecided(_) => None,
    };
    let epoch = recent_head.as_ref().map(|head| head.header.epoch);
    let evidence = Evidence::from_false_read(&committee, read, recent_head);
    // A replica's key is no validator's, so it cannot be flagged.
    if committee.find_validator(&evidence.accused).is_some() {
        if let Some(observer) = &identity.config.read_observer {
            observer.observe_evidence(validator, &evidence, fault.is_some());
        }
        if identity.config.submits_evidence
            && identity.submission_log.admit_submission(evidence.accused, epoch)
        {
            let submission = submit_current_evidence(ValidatorClient(connection.clone()), evidence);
            let _ = timeout(SUBMISSION_WAIT, tokio::spawn(submission)).await;
        }
    }
    fault.map(|fault| Error::FalseResponse { validator, fault })
}

/// Reports the search in `dated` if it omits the entry of `certificate`.
pub(crate) async fn report_omission(
    connection: &Arc<Connection>,
    dated: DatedReceipt,
    certificate: &CommitCertificate,
) -> Option<Error> {
    let read = FalseRead { receipt: dated.receipt, omitted: Some(Box::new(certificate.into())) };
    report_false_read(connection, read, dated.recent_head).await
}

/// Evidence that is dated before the last clearance of `accused` does nothing. This then learns a
/// newer head from other validators and reads the positions again, which is reported in turn.
fn submit_current_evidence(accused: ValidatorClient, evidence: Evidence) -> BoxFuture<'static, ()> {
    let submission = async move {
        let identity = &accused.0.identity;
        match submit_evidence(identity, &evidence).await {
            Ok(Standing::New | Standing::AlreadyFlagged) => return,
            Ok(Standing::NotCurrent) => {}
            Err(error) => {
                return tracing::warn!(accused = %evidence.accused, %error, "cannot submit evidence");
            }
        }
        let committee = identity.consortium.get_committee();
        let others =
            committee.iter_validators().sample(&mut rand::rng(), committee.get_weak_quorum());
        let read_head = async |validator| {
            let client = ValidatorClient::new(Connection::new(identity.clone(), validator));
            let _ = timeout(HEAD_TIMEOUT, client.get_head()).await;
        };
        join_all(others.into_iter().map(read_head)).await;
        let range = evidence.get_disputed_range();
        let count = range.end.saturating_sub(range.start).try_into().unwrap_or(u32::MAX);
        let _ = accused.read_range(Position(range.start), count).await;
    };
    submission.boxed()
}

impl SubmissionLog {
    /// Returns whether to submit evidence against `accused` that is dated in `epoch`.
    fn admit_submission(&self, accused: PublicKey, epoch: Option<Epoch>) -> bool {
        let mut submissions = self.0.lock();
        let is_due = submissions.get(&accused).is_none_or(|&(time, last_epoch)| {
            last_epoch < epoch || time.elapsed() >= SUBMISSION_INTERVAL
        });
        if is_due {
            submissions.insert(accused, (Instant::now(), epoch));
        }
        is_due
    }
}
