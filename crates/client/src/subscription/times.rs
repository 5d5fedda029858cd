//! Finds the position of a time. No block's timestamp is below its parent's, and each entry's proof covers
//! its timestamp, so no validator can falsify a bisection.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{Position, PublicKey, RequestId, RequestKey, Timestamp};
use tokio::time::sleep;

use crate::progress::record_completed_step;
use crate::reads::Reader;
use crate::{Client, Error};

/// Validators add at most one empty block a second (R3).
const HEAD_REQUEST_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// Returns the first of `positions` whose entry has a timestamp of at least `time`, or else their
    /// end. The ledger must hold all of them. It makes one look-up per bit of their number.
    pub async fn find_position(
        &self,
        time: Timestamp,
        positions: Range<Position>,
    ) -> Result<Position, Error> {
        self.get_reader().find_position(time, positions).await
    }
}

impl Reader {
    pub(super) async fn find_position(
        self: &Arc<Self>,
        time: Timestamp,
        Range { mut start, mut end }: Range<Position>,
    ) -> Result<Position, Error> {
        while start < end {
            let middle = Position(start.0.midpoint(end.0));
            let build_error = || Error::Filter(format!("the ledger has no position {middle}"));
            match self.get_entry(middle).await?.ok_or_else(build_error)?.entry.timestamp < time {
                true => start = middle.next(),
                false => end = middle,
            }
            record_completed_step();
        }
        Ok(start)
    }

    /// Once `time` has passed, keeps asking for a later head, which an idle ledger would never get. A
    /// validator adds an empty block for the look-up of any absent request that expired at `time` (R3).
    pub(super) async fn request_heads_after(self: Arc<Self>, time: Timestamp) {
        let key = RequestKey { client: PublicKey([0; 32]), request_id: RequestId([0; 16]) };
        loop {
            sleep(time.duration_since(Timestamp::read_system_clock())).await;
            if let Err(error) = self.get_outcome(key, Some(time)).await {
                tracing::debug!(%error, %time, "found no later head");
            }
            sleep(HEAD_REQUEST_INTERVAL).await;
        }
    }
}
