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
/// If the first of those takes this long, its `after` may need a later record of the batch. That limit
/// then ends, which costs a few kB for each remaining record.
const START_TIMEOUT: Duration = Duration::from_secs(1);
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
        let (mut calls, mut is_limited) = (FuturesOrdered::new(), true);
        for index in 0.. {
            calls.extend(records.start_next_record().await);
            let next_result = if records.is_empty() {
                Some(calls.next().await)
            } else if calls.len() < MAX_STARTING_COUNT || !is_limited {
                None
            } else if records.has_after {
                timeout(START_TIMEOUT, calls.next()).await.inspect_err(|_| is_limited = false).ok()
            } else {
                Some(calls.next().await)
            };
            if let Some(result) = next_result {
                let Some(result) = result else { break };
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
