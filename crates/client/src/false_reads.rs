//! Turns a false receipt into evidence (T2).

use std::sync::Arc;
use std::time::Duration;

use kiravale_types::evidence::Evidence;
use kiravale_types::receipt::{FalseRead, Verdict};
use kiravale_types::{CertifiedHead, CommitCertificate};
use tokio::time::timeout;

use crate::Error;
use crate::connection::Connection;
use crate::evidence::submit_evidence;
use crate::read_verifier::DatedReceipt;

/// A read waits this long for its evidence to be taken, so that a short-lived process submits it
/// too. The submission then continues in the background.
const SUBMISSION_WAIT: Duration = Duration::from_secs(2);

/// Submits `read` as evidence. It returns the read's error, or `None` if `read` proves no fault.
pub(crate) async fn report_false_read(
    connection: &Arc<Connection>,
    read: FalseRead,
    recent_head: Option<Arc<CertifiedHead>>,
) -> Option<Error> {
    let committee = connection.identity.consortium.get_committee();
    let fault = match read.judge_receipt(committee.get_ledger_id(), |it| committee.find_set(it)) {
        Verdict::Correct | Verdict::Unsigned => return None,
        Verdict::Faulty(fault) => Some(fault),
        // The validators know whether the head's validator set exists.
        Verdict::Undecided(_) => None,
    };
    let evidence = Evidence::from_false_read(&committee, read, recent_head);
    let identity = connection.identity.clone();
    let submission = tokio::spawn(async move {
        if let Err(error) = submit_evidence(&identity, &evidence).await {
            tracing::warn!(accused = %evidence.accused, %error, "cannot submit evidence");
        }
    });
    let _ = timeout(SUBMISSION_WAIT, submission).await;
    fault.map(|fault| Error::FalseResponse { validator: connection.validator, fault })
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
