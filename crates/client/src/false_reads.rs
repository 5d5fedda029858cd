//! Turns a false receipt into evidence (T2).

use std::sync::Arc;

use kiravale_types::receipt::{FalseRead, Verdict};
use kiravale_types::{CertifiedHead, CommitCertificate};

use crate::Error;
use crate::connection::Connection;
use crate::read_verifier::DatedReceipt;

/// Returns the error that holds the evidence, or `None` if `read` proves no fault.
pub(crate) async fn report_false_read(
    connection: &Arc<Connection>,
    read: FalseRead,
    _recent_head: Option<Arc<CertifiedHead>>,
) -> Option<Error> {
    let committee = connection.identity.consortium.get_committee();
    match read.judge_receipt(committee.get_ledger_id(), |hash| committee.find_set(hash)) {
        Verdict::Faulty(fault) => {
            Some(Error::FalseResponse { validator: connection.validator, fault })
        }
        _ => None,
    }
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
