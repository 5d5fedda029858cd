//! `submit_many`, as one call whose certificates reach Python in groups.

use std::future::pending;
use std::pin::pin;

use futures::channel::mpsc;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use kiravale_client::Error;
use tokio::task::yield_now;

use crate::call_queue::QueuedRecords;
use crate::mailbox::Responder;
use crate::values::encode_certificate;

/// The most concurrent signatures. A signing callback so costs one wake-up for many of them.
const MAX_SIGNING_COUNT: usize = 64;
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
        let mut calls = FuturesOrdered::new();
        for index in 0.. {
            calls.extend(records.start_next_record().await);
            if calls.len() == MAX_SIGNING_COUNT || records.is_empty() {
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
