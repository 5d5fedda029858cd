//! The signed searches of one read. Those that omit an entry of its result become evidence (T2).

use std::sync::Arc;

use futures::future::join_all;
use kiravale_types::CommitCertificate;
use kiravale_types::receipt::ServedContent;
use parking_lot::Mutex;

use crate::connection::Connection;
use crate::false_reads::report_omission;
use crate::read_verifier::DatedReceipt;

/// A read that is repeated keeps only the last receipts of each server.
const MAX_RECEIPT_COUNT_PER_SERVER: usize = 8;

/// It also holds the receipts of responses that the read has rejected.
#[derive(Default)]
pub(crate) struct SearchReceipts(Mutex<Vec<(Arc<Connection>, DatedReceipt)>>);

impl SearchReceipts {
    pub fn add_receipt(&self, connection: &Arc<Connection>, dated: DatedReceipt) {
        let mut receipts = self.0.lock();
        let is_same_signer = |it: &(_, DatedReceipt)| it.1.receipt.signer == dated.receipt.signer;
        if receipts.iter().filter(|it| is_same_signer(it)).count() >= MAX_RECEIPT_COUNT_PER_SERVER {
            receipts.extract_if(.., |it| is_same_signer(it)).next();
        }
        receipts.push((connection.clone(), dated));
    }

    pub fn take_receipts(&self) -> Vec<(Arc<Connection>, DatedReceipt)> {
        std::mem::take(&mut *self.0.lock())
    }

    /// Reports each search that omits one of `entries`, which must match the query.
    pub async fn report_omissions(&self, entries: &[CommitCertificate]) {
        let reports = self.take_receipts().into_iter().filter_map(|(connection, dated)| {
            let ServedContent::Search(search) = &dated.receipt.body.content else { return None };
            let omitted = entries.iter().find(|it| {
                (search.start..search.end).contains(&it.entry.position)
                    && !search.positions.contains(&it.entry.position)
            })?;
            Some(async move { report_omission(&connection, dated, omitted).await })
        });
        join_all(Vec::from_iter(reports)).await;
    }
}
