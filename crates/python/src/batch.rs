//! `submit_many`, as one call whose certificates reach Python in groups.

use std::future::pending;
use std::pin::pin;
use std::vec;

use futures::channel::mpsc;
use futures::future::{poll_immediate, ready};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use kiravale_client::{Client, Error, Record};
use tokio::task::{unconstrained, yield_now};

use crate::mailbox::Responder;
use crate::values::encode_certificate;

/// The most concurrent signatures. A signing callback so costs one wake-up for many of them.
const MAX_SIGNING_COUNT: usize = 64;
/// The call yields after its first record, which Python's thread signs, and then after this many.
const SIGNING_GROUP_SIZE: usize = 64;
/// The most certificates in one event.
const MAX_RESULT_GROUP_SIZE: usize = 256;

/// In ordered mode, the records that remain at a drop count as failed, so no later call passes them.
struct UnsentRecords<'a> {
    client: &'a Client,
    records: vec::IntoIter<Record>,
}

/// Sends the certificates of `records` to `responder` in their order, up to the first failure.
pub async fn submit_records(
    client: &Client,
    records: Vec<Record>,
    responder: &Responder,
) -> Result<(), Error> {
    // The length of `records` bounds this queue.
    let (sender, submissions) = mpsc::unbounded();
    let start_submissions = async move {
        let mut unsent = UnsentRecords { client, records: records.into_iter() };
        let mut calls = FuturesOrdered::new();
        for index in 0.. {
            if let Some(record) = unsent.records.next() {
                let mut call = Box::pin(unconstrained(client.start_submission(record)));
                // After its first poll, dropping the call lists the record as failed.
                calls.push_back(match poll_immediate(&mut call).await {
                    Some(result) => ready(result).left_future(),
                    None => call.right_future(),
                });
            }
            if calls.len() == MAX_SIGNING_COUNT || unsent.records.len() == 0 {
                let Some(result) = calls.next().await else { break };
                let has_failed = result.is_err();
                if sender.unbounded_send(result).is_err() || has_failed {
                    break;
                }
            }
            if index % SIGNING_GROUP_SIZE == 0 {
                yield_now().await;
            }
        }
    };
    let send_certificates = async {
        let outcomes =
            submissions.then(async |submission| submission?.await.map(encode_certificate));
        let mut groups = pin!(outcomes.ready_chunks(MAX_RESULT_GROUP_SIZE));
        while let Some(group) = groups.next().await {
            responder.send_progress(group.into_iter().collect::<Result<Vec<_>, _>>()?);
        }
        Ok(())
    };
    tokio::select! {
        biased;
        result = start_submissions.then(|()| pending()) => result,
        result = send_certificates => result,
    }
}

impl Drop for UnsentRecords<'_> {
    fn drop(&mut self) {
        self.records.by_ref().for_each(|record| self.client.fail_record(record.request_id));
    }
}
