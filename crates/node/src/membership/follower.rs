//! What replaces the consensus core in an instance that does not vote.

use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{Event, PeerStatus, RefusalReason, Status};
use kiravale_types::{ChainState, Committee, Height, PublicKey};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::catch_up::CatchUpGoal;
use crate::core_handle::CoreHandle;

/// The time between two catch-up sessions, and so roughly the lag of a follower.
const SESSION_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the status of a follower whose ledger ends at `state`. Its phase is `Starting`, so the
/// API takes no request and serves no read.
pub(crate) fn build_follower_status(state: &ChainState, committee: &Committee) -> Status {
    Status {
        epoch: state.epoch,
        mode: state.mode,
        height: state.header.height,
        entry_count: state.header.entry_count,
        refusal: Some(RefusalReason::NotReady),
        peers: vec![PeerStatus::default(); committee.get_size()],
        ..Status::default()
    }
}

/// Publishes the progress of catch-up, and discards the other events, until the inbox is closed.
pub(crate) fn run_follower_thread(core: &CoreHandle, committee: &Committee) {
    while let Some(queued) = core.inbox.take_first(None) {
        if let Event::CaughtUp(_, state) = queued.event {
            core.publish_status(Arc::new(build_follower_status(&state, committee)));
        }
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
