//! Starts the download of a validator that does not vote yet, a round trip before it learns a height.

use std::time::Duration;

use kiravale_consensus::Phase;
use kiravale_network::Channel;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{CatchUp, CatchUpGoal};

const CHECK_INTERVAL: Duration = Duration::from_millis(20);

impl CatchUp {
    /// Asks the first connected peer for the next blocks, unless `goal` has been set by then.
    pub fn request_first_range(
        &self,
        goal: watch::Sender<CatchUpGoal>,
    ) -> impl Future<Output = ()> + use<> {
        let (context, changes) = (self.context.clone(), goal.subscribe());
        let committee = context.membership.borrow().committee.clone();
        async move {
            while context.core.get_status().phase == Phase::Starting
                && matches!(changes.has_changed(), Ok(false))
            {
                let peers = context.transport.get_connected_peers(Channel::Bulk, &committee);
                goal.send_if_modified(|goal| {
                    let is_first = !peers.is_empty() && goal.sources.is_empty();
                    if is_first {
                        goal.target_height = context.reader.get_stream_end().1.next();
                        goal.sources = peers.iter().collect();
                    }
                    is_first
                });
                sleep(CHECK_INTERVAL).await;
            }
        }
    }
}
