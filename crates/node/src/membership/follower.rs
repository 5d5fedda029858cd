//! What replaces the consensus core in an instance that does not vote.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kiravale_client::Client;
use kiravale_consensus::{Event, PeerStatus, Phase, RefusalReason, Status};
use kiravale_types::{ChainState, Committee, Height, PublicKey};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::catch_up::CatchUpGoal;
use crate::core_handle::CoreHandle;

/// The time between two catch-up sessions, and so roughly the lag of a follower.
const SESSION_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// The thread that takes the events of a follower.
pub(crate) struct Follower {
    client: Client,
    runtime: Handle,
    /// Set only in a replica.
    serving_height: Arc<OnceLock<Height>>,
}

/// Returns the status of a follower whose ledger ends at `state`. Its phase is `Starting`, so the
/// API takes no request and serves no read.
pub(crate) fn build_follower_status(state: &ChainState, committee: &Committee) -> Status {
    describe_ledger(state, vec![PeerStatus::default(); committee.get_size()])
}

fn describe_ledger(state: &ChainState, peers: Vec<PeerStatus>) -> Status {
    Status {
        epoch: state.epoch,
        mode: state.mode,
        height: state.header.height,
        entry_count: state.header.entry_count,
        refusal: Some(RefusalReason::NotReady),
        peers,
        ..Status::default()
    }
}

impl Follower {
    /// Call it inside the runtime. A replica also learns the height from which it serves reads.
    pub fn start(client: Client, core: &CoreHandle, is_replica: bool) -> Self {
        let serving_height = Arc::new(OnceLock::new());
        if is_replica {
            let (client, core, height) = (client.clone(), core.clone(), serving_height.clone());
            tokio::spawn(async move {
                let _ = height.set(read_latest_height(&client).await);
                // Any event makes the thread publish its status.
                core.request_fresh_head();
            });
        }
        Self { client, runtime: Handle::current(), serving_height }
    }

    /// Publishes the progress of catch-up and submits its evidence, until the inbox is closed.
    pub fn run(self, core: &CoreHandle) {
        while let Some(queued) = core.inbox.take_first(None) {
            let mut status = Status::clone(&core.get_status());
            match queued.event {
                Event::CaughtUp(_, state) => status = describe_ledger(&state, status.peers),
                Event::Evidence(evidence) => {
                    let client = self.client.clone();
                    self.runtime.spawn(async move { client.submit_evidence(&evidence).await });
                }
                _ => {}
            }
            if self.serving_height.get().is_some_and(|&height| status.height >= height) {
                status.phase = Phase::Replica;
            }
            core.publish_status(Arc::new(status));
        }
    }
}

/// A replica may start from an old disk, so it serves only once it has this height (D3).
async fn read_latest_height(client: &Client) -> Height {
    loop {
        match client.get_latest_head().await {
            Ok(head) => return head.map_or(Height(0), |head| head.header.height),
            Err(error) => tracing::warn!(%error, "cannot read the latest head"),
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Starts catch-up sessions with every other validator as a source. It never returns.
pub(crate) async fn request_blocks(
    goal: watch::Sender<CatchUpGoal>,
    committee: Arc<Committee>,
    own_key: PublicKey,
) {
    let own_index = committee.find_validator(&own_key);
    let sources = committee.iter_validators().filter(|&index| Some(index) != own_index);
    let sources: Vec<_> = sources.collect();
    loop {
        goal.send_replace(CatchUpGoal {
            target_height: Height(u64::MAX),
            sources: sources.clone(),
        });
        sleep(SESSION_INTERVAL).await;
    }
}
