//! What replaces the consensus core in a validator that does not vote.

use std::sync::Arc;
use std::time::Duration;

use kiravale_client::Client;
use kiravale_consensus::{Event, PeerStatus, Phase, RefusalReason, Status};
use kiravale_types::{ChainState, Committee, Height};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::api::Api;
use crate::common::core_handle::CoreHandle;

const RETRY_DELAY: Duration = Duration::from_secs(2);

/// The thread that takes the events of a follower.
pub(crate) struct Follower {
    pub api: Api,
    pub client: Client,
    pub runtime: Handle,
    pub serving_height: ServingHeight,
}

/// The height from which a replica serves reads, if any. A set change keeps it.
#[derive(Clone, Default)]
pub(crate) struct ServingHeight(Arc<Mutex<Option<Height>>>);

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
    /// Publishes the progress of catch-up and submits its evidence, until it is stopped.
    pub fn run(self, core: &CoreHandle) {
        while let Some(events) = core.inbox.take_all(None) {
            let mut status = Status::clone(&core.get_status());
            for queued in events {
                match queued.event {
                    Event::CaughtUp(_, state) => status = describe_ledger(&state, status.peers),
                    Event::Evidence(evidence) => {
                        let client = self.client.clone();
                        self.runtime.spawn(async move { client.submit_evidence(&evidence).await });
                    }
                    Event::Requests(requests) => {
                        self.api.notify_refused(requests, RefusalReason::NotReady)
                    }
                    _ => {}
                }
            }
            status.phase = self.serving_height.get_phase(core, status.height);
            core.publish_status(Arc::new(status));
        }
    }
}

impl ServingHeight {
    pub fn build_status(
        &self,
        core: &CoreHandle,
        state: &ChainState,
        committee: &Committee,
    ) -> Status {
        Status {
            phase: self.get_phase(core, state.header.height),
            ..build_follower_status(state, committee)
        }
    }

    fn get_phase(&self, core: &CoreHandle, height: Height) -> Phase {
        let is_serving =
            !core.is_release_incompatible() && self.0.lock().is_some_and(|it| height >= it);
        if is_serving { Phase::Replica } else { Phase::Starting }
    }

    /// A replica whose key is refused receives no revocation, so it serves nothing until it has caught up again.
    pub async fn track_access(self, client: Client, core: CoreHandle) {
        let set_height = |height| {
            *self.0.lock() = height;
            // Any event makes the thread publish its status.
            core.request_fresh_head();
        };
        let mut refusals = core.is_key_refused.subscribe();
        loop {
            if self.0.lock().is_none() {
                set_height(Some(read_latest_height(&client).await));
            }
            let _ = refusals.wait_for(|&is_refused| is_refused).await;
            set_height(None);
            tracing::error!(
                "the validators refuse this replica's access token, so it serves no reads: its auditor \
             is suspended or removed, or its clock is wrong"
            );
            let _ = refusals.wait_for(|&is_refused| !is_refused).await;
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

#[cfg(test)]
mod tests {
    use std::thread;

    use kiravale_client::Consortium;
    use kiravale_ledger::{Ledger, LedgerOptions, StorageKey, TradeIndex};
    use kiravale_types::fixtures::TestConsortium;
    use tokio::sync::oneshot;

    use super::*;
    use crate::NodeConfig;
    use crate::api::ApiContext;
    use crate::common::clock::WallClock;
    use crate::common::membership::{OwnMembership, create_client};
    use crate::common::verification::VerificationPool;
    use crate::storage::ledger_thread::{
        LedgerCommand, LedgerQueue, LedgerThread, run_append_thread,
    };
    use crate::sync::catch_up::tests::{TEST_TIMEOUT, certify_range, sign_refused_entry};

    #[tokio::test]
    async fn a_replica_that_cannot_apply_a_certified_block_stops_serving() {
        let (fixture, directory) = (TestConsortium::new(4, 1), tempfile::tempdir().unwrap());
        let (committee, key) = (&fixture.committee, &fixture.validator_keys[0]);
        let (path, config) = (directory.path(), NodeConfig::default());
        let ledger =
            Ledger::open(&path.join("ledger"), committee.clone(), LedgerOptions::default());
        let ledger = ledger.unwrap();
        let core = CoreHandle::new(build_follower_status(&ledger.get_chain_state(), committee));
        let api = Api::new(ApiContext {
            clock: Arc::new(WallClock::load(path, &[StorageKey::PUBLIC], Duration::ZERO)),
            ledger_id: *committee.get_ledger_id(),
            membership: OwnMembership::create_receiver(committee, key),
            ledger: ledger.get_reader(),
            core: core.clone(),
            verification: VerificationPool::new(committee.clone(), core.clone()),
            transport: None,
            link_mbit_s: config.get_uplink_mbit_s(),
            read_limits: config.get_read_limits(),
            directory_id: 0,
            trade_index: TradeIndex::open(&path.join("index"), StorageKey::PUBLIC, 64)
                .unwrap()
                .into(),
        });
        let (append_jobs, log_pruners, checks) = Default::default();
        let ledger_thread = LedgerThread {
            membership: api.get_context().membership.clone(),
            ledger,
            core: core.clone(),
            observer: Arc::new(api.clone()),
            append_jobs,
            log_pruners,
            checks,
        };
        let (queue, jobs) = (Arc::new(LedgerQueue::default()), ledger_thread.append_jobs.clone());
        let client = create_client(Consortium::new(fixture.genesis.clone()), key).unwrap();
        let serving_height = ServingHeight(Arc::new(Some(Height(1)).into()));
        let follower =
            Follower { api: api.clone(), client, runtime: Handle::current(), serving_height };
        let (thread_queue, thread_jobs) = (queue.clone(), jobs.clone());
        let (thread_api, thread_core) = (api.clone(), core.clone());
        let ledger_thread = thread::spawn(move || ledger_thread.run(&thread_queue));
        thread::spawn(move || {
            run_append_thread(
                &thread_jobs,
                &thread_api,
                &thread_api.get_context().core.metrics.stages,
            )
        });
        thread::spawn(move || follower.run(&thread_core));

        let sign_record =
            |number| fixture.sign_request(0, &TestConsortium::build_content(number, b"x"));
        let requests = [sign_record(1), sign_record(2), sign_refused_entry(&fixture)];
        for (block_count, expected_phase) in [(1, Phase::Replica), (3, Phase::Starting)] {
            let range = certify_range(&fixture, &requests[..block_count]);
            queue.push(LedgerCommand::Import(range.into(), oneshot::channel().0));
            while core.get_status().phase != expected_phase {
                tokio::time::timeout(TEST_TIMEOUT, core.wait_for_status()).await.unwrap();
            }
            assert_eq!(api.check_readiness().is_ok(), expected_phase == Phase::Replica);
        }
        queue.close();
        ledger_thread.join().unwrap().expect("the refusal is no disk failure");
        jobs.close();
        core.inbox.close();
    }
}
