//! `submit_many`, as one call whose certificates reach Python in groups.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures::channel::mpsc;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use kiravale_client::Error;
use tokio::task::yield_now;
use tokio::time::timeout;

use crate::call_queue::QueuedRecords;
use crate::mailbox::Responder;
use crate::values::encode_certificate;

/// The most records that wait for capacity or for their signature. A signing callback so costs one wake-up
/// for many of them.
const MAX_STARTING_COUNT: usize = 64;
/// If the first of those takes this long while the waiting share is full, its `after` may need a later record
/// of the batch. Those then start as the client has room, and each that waits too costs a few kB.
const START_TIMEOUT: Duration = Duration::from_secs(1);
/// How often such a batch looks for room. One record starts each time, so that other calls cannot starve it.
const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The call yields after its first record, which Python's thread signs, and then after this many.
const SIGNING_GROUP_SIZE: usize = 64;
/// The most certificates in one event.
const MAX_RESULT_GROUP_SIZE: usize = 256;

/// Sends the certificates of `records` to `responder` in their order, up to the first failure.
pub async fn submit_records(
    mut records: QueuedRecords,
    responder: &Responder,
) -> Result<(), Error> {
    // The length of `records` bounds this queue.
    let (sender, submissions) = mpsc::unbounded();
    let start_submissions = async move {
        let (mut calls, mut start_count) = (FuturesOrdered::new(), 0);
        let (mut start_timeout, mut may_exceed_limit) = (START_TIMEOUT, false);
        loop {
            while !records.is_empty() && (calls.len() < MAX_STARTING_COUNT || may_exceed_limit) {
                calls.extend(records.start_next_record().await);
                may_exceed_limit &=
                    records.batch.has_capacity() && records.batch.is_waiting_share_full();
                if start_count % SIGNING_GROUP_SIZE == 0 {
                    yield_now().await;
                }
                start_count += 1;
            }
            let result = match records.has_after && !records.is_empty() {
                true => timeout(start_timeout, calls.next()).await,
                false => Ok(calls.next().await),
            };
            let Ok(result) = result else {
                start_timeout = CAPACITY_POLL_INTERVAL;
                may_exceed_limit = records.batch.is_waiting_share_full();
                continue;
            };
            start_timeout = START_TIMEOUT;
            let Some(result) = result else { break };
            let has_failed = result.is_err();
            if sender.unbounded_send(result).is_err() || has_failed {
                break;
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
