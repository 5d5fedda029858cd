//! Real API servers over one shared ledger. A thread stands in for consensus.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use futures::future::join_all;
use kiravale_client::{Client, ClientConfig, Consortium, Record};
use kiravale_consensus::{Event, PeerStatus, Phase, RefusalReason, Status};
use kiravale_ledger::{Ledger, LedgerOptions, LedgerReader, TradeIndex};
use kiravale_network::socket::bind_listener;
use kiravale_types::evidence::Evidence;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    Auditor, Batch, BatchHeader, BlockDraft, BlockInputs, CommitCertificate, Committee, Digest,
    EntryKind, Epoch, Incarnation, MemberId, Request, SecretKey, Timestamp, ValidatorIndex, View,
};
use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::JoinHandle;

use super::lying_server::{LyingService, Tampering};
use crate::NodeConfig;
use crate::api::grpc::GrpcService;
use crate::api::{Api, ApiContext, ConnectionThreads, listener};
use crate::common::core_handle::CoreHandle;
use crate::common::membership::OwnMembership;
use crate::common::quorum_client::create_quorum_client;
use crate::common::verification::VerificationPool;
use crate::storage::ledger_thread::LedgerObserver;

/// It only turns a hang into a failure.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const BLOCK_INTERVAL: Duration = Duration::from_millis(10);
pub const RESPONSE_TIMEOUT: Duration = Duration::from_millis(300);

pub struct Cluster {
    pub fixture: TestConsortium,
    pub auditor_key: SecretKey,
    pub consortium: Arc<Consortium>,
    pub ledger: LedgerReader,
    pub validators: Vec<Arc<FakeValidator>>,
    /// While set, requests stay in their lanes, as during a mode switch.
    pub is_stalled: Arc<AtomicBool>,
    is_stopped: Arc<AtomicBool>,
    servers: Vec<JoinHandle<()>>,
    consensus_thread: Option<thread::JoinHandle<()>>,
    pub directory: tempfile::TempDir,
}

pub struct FakeValidator {
    pub api: Api,
    pub membership: tokio::sync::watch::Sender<Arc<OwnMembership>>,
    pub behavior: Mutex<LaneBehavior>,
    pub tampering: Arc<Mutex<Option<Tampering>>>,
    /// The calls of `GetLatestHead` so far.
    pub head_query_count: Arc<AtomicU64>,
    /// The number of requests that admission has passed to the core.
    lane_request_count: Mutex<usize>,
    status_lock: Mutex<()>,
    /// What the API has handed to the core.
    pub evidence: Mutex<Vec<Arc<Evidence>>>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum LaneBehavior {
    Order,
    Drop,
    Refuse,
    /// Requests are ordered, but the validator learns of blocks only through catch-up.
    CatchUp,
}

impl Cluster {
    /// Starts four validators. Client `i` belongs to member `i`.
    pub async fn start() -> Self {
        Self::start_sized(4, 4).await
    }

    pub async fn start_sized(validator_count: usize, client_count: usize) -> Self {
        Self::start_configured(validator_count, client_count, NodeConfig::default()).await
    }

    pub async fn start_configured(
        validator_count: usize,
        client_count: usize,
        config: NodeConfig,
    ) -> Self {
        Self::start_with_ledger(validator_count, client_count, config, LedgerOptions::default())
            .await
    }

    pub async fn start_with_ledger(
        validator_count: usize,
        client_count: usize,
        config: NodeConfig,
        options: LedgerOptions,
    ) -> Self {
        let mut fixture = TestConsortium::new(validator_count, client_count);
        let auditor_key = SecretKey::from_seed([7; 32]);
        let public_key = auditor_key.get_public_key();
        fixture.genesis.auditors.push(Auditor { name: "auditor".to_owned(), public_key });
        fixture.committee = Arc::new(Committee::new(&fixture.genesis));
        let mut listeners = Vec::new();
        for member in &mut fixture.genesis.members {
            let listener = bind_listener("127.0.0.1:0").await.unwrap();
            member.validator.api_address = listener.local_addr().unwrap().to_string();
            listeners.push(listener);
        }
        let directory = tempfile::tempdir().unwrap();
        let committee = fixture.committee.clone();
        let ledger = Ledger::open(directory.path(), committee, options).unwrap();
        let indexes = fixture.committee.iter_validators();
        let validators: Vec<_> = indexes
            .map(|index| {
                Arc::new(FakeValidator::new(&fixture, index, &ledger, directory.path(), &config))
            })
            .collect();
        let servers = validators.iter().zip(listeners).map(|(validator, listener)| {
            let handlers = validator.api.0.clone();
            let service = LyingService {
                honest: GrpcService(handlers.clone()),
                tampering: validator.tampering.clone(),
                head_query_count: validator.head_query_count.clone(),
            };
            let (consortium, membership) =
                (Consortium::new(fixture.genesis.clone()), handlers.context.get_membership());
            let client = create_quorum_client(consortium, &membership.key, &config).unwrap();
            let threads = match Handle::current().runtime_flavor() {
                RuntimeFlavor::CurrentThread => ConnectionThreads::from_current_runtime(),
                _ => Api(handlers.clone()).start_threads().unwrap(),
            };
            tokio::spawn(async move {
                let connections = listener::accept_connections(
                    &handlers,
                    &threads,
                    service,
                    listener::accept_streams(listener),
                    |it| it,
                );
                tokio::join!(
                    connections,
                    handlers.run_tasks(&threads),
                    handlers.query_latest_heads(client)
                );
            })
        });
        let (is_stalled, is_stopped) = <(Arc<AtomicBool>, Arc<AtomicBool>)>::default();
        let consensus = FakeConsensus {
            fixture: fixture.clone(),
            validators: validators.clone(),
            is_stalled: is_stalled.clone(),
            is_stopped: is_stopped.clone(),
        };
        Self {
            consortium: Consortium::new(fixture.genesis.clone()),
            servers: servers.collect(),
            ledger: ledger.get_reader(),
            consensus_thread: Some(thread::spawn(move || consensus.run(ledger))),
            directory,
            fixture,
            auditor_key,
            validators,
            is_stalled,
            is_stopped,
        }
    }

    pub fn create_client(&self, index: usize) -> Client {
        self.create_configured_client(&self.fixture.client_keys[index], build_config())
    }

    /// Returns a client that does not fail over because a loaded test machine is slow.
    pub fn create_client_without_timeout(&self, index: usize) -> Client {
        let config = ClientConfig { response_timeout: TEST_TIMEOUT, ..build_config() };
        self.create_configured_client(&self.fixture.client_keys[index], config)
    }

    pub fn create_configured_client(&self, key: &SecretKey, config: ClientConfig) -> Client {
        Client::new(self.consortium.clone(), Arc::new(key.clone()), config).unwrap()
    }

    /// Signs a request of client 0 with `number` as its id.
    pub fn sign_request(&self, number: u128, payload: &[u8]) -> Request {
        self.fixture.sign_request(0, &TestConsortium::build_content(number, payload))
    }

    /// Pipelines `count` records, and verifies their certificates offline.
    pub async fn submit_records(&self, client: &Client, count: usize) -> Vec<CommitCertificate> {
        let mut submissions = Vec::new();
        for index in 0..count {
            submissions.push(client.start_submission(build_record(index)).await.unwrap());
        }
        let outcomes = wait_for(join_all(submissions)).await;
        let certificates: Vec<_> = outcomes.into_iter().map(Result::unwrap).collect();
        let committee = Committee::new(&self.fixture.genesis);
        for (index, certificate) in certificates.iter().enumerate() {
            certificate.verify(&committee).unwrap();
            assert_eq!(certificate.entry.request.get_payload(), build_record(index).payload);
        }
        certificates
    }

    pub async fn crash_validator(&self, index: usize) {
        self.servers[index].abort();
        wait_until(|| self.servers[index].is_finished()).await;
    }

    pub fn get_entry_count(&self) -> u64 {
        self.ledger.get_head().map_or(0, |head| head.header.entry_count)
    }

    pub fn get_lane_request_counts(&self) -> Vec<usize> {
        self.validators.iter().map(|validator| *validator.lane_request_count.lock()).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.servers.iter().for_each(JoinHandle::abort);
        self.validators.iter().for_each(|validator| validator.api.0.context.verification.close());
        let result = self.consensus_thread.take().unwrap().join();
        assert!(result.is_ok() || thread::panicking(), "the consensus thread panicked");
    }
}

impl FakeValidator {
    fn new(
        fixture: &TestConsortium,
        own_index: ValidatorIndex,
        ledger: &Ledger,
        directory: &Path,
        config: &NodeConfig,
    ) -> Self {
        let index_path = directory.join(format!("trade-index-{own_index}"));
        let core = CoreHandle::new(build_status(fixture.committee.get_size()));
        let verification = VerificationPool::new(fixture.committee.clone(), core.clone());
        let worker = verification.clone();
        thread::spawn(move || worker.run_primary_worker());
        let membership = tokio::sync::watch::Sender::new(
            OwnMembership::create_receiver(
                &fixture.committee,
                &fixture.validator_keys[own_index.as_usize()],
            )
            .borrow()
            .clone(),
        );
        let api = Api::new(ApiContext {
            clock: Arc::new(crate::common::clock::WallClock::load(
                directory,
                &[kiravale_ledger::StorageKey::PUBLIC],
                Duration::ZERO,
            )),
            ledger_id: *fixture.committee.get_ledger_id(),
            membership: membership.subscribe(),
            ledger: ledger.get_reader(),
            core,
            verification,
            transport: None,
            link_mbit_s: config.get_uplink_mbit_s(),
            read_limits: config.get_read_limits(),
            directory_id: 0,
            trade_index: Arc::new(
                TradeIndex::open(&index_path, kiravale_ledger::StorageKey::PUBLIC, 64).unwrap(),
            ),
        });
        let behavior = Mutex::new(LaneBehavior::Order);
        Self {
            api,
            membership,
            behavior,
            tampering: Arc::default(),
            head_query_count: Arc::default(),
            lane_request_count: Mutex::new(0),
            status_lock: Mutex::default(),
            evidence: Mutex::default(),
        }
    }

    /// Reports the evidence so far as durable.
    pub fn sync_evidence(&self) {
        let (context, evidence) = (&self.api.0.context, self.evidence.lock());
        let accused = evidence
            .iter()
            .filter_map(|it| context.get_membership().committee.find_validator(&it.accused));
        *context.core.durably_accused.lock() = accused.collect();
    }

    pub fn update_status(&self, update: impl FnOnce(&mut Status)) {
        let (core, _guard) = (&self.api.0.context.core, self.status_lock.lock());
        let mut status = Status::clone(&core.get_status());
        update(&mut status);
        core.publish_status(Arc::new(status));
    }

    /// Moves admitted requests to `lane`, and returns whether a fresh head was requested.
    fn drain_events(&self, lane: &mut Vec<Request>) -> bool {
        let events = self.api.0.context.core.inbox.take_all(Some(Instant::now()));
        let mut is_head_requested = false;
        for queued in events.unwrap() {
            let Event::Requests(requests) = queued.event else {
                match queued.event {
                    Event::Evidence(evidence) => {
                        self.evidence.lock().push(evidence);
                        if *self.behavior.lock() != LaneBehavior::Drop {
                            self.sync_evidence();
                        }
                    }
                    Event::Demand(_) => {}
                    _ => is_head_requested = true,
                }
                continue;
            };
            *self.lane_request_count.lock() += requests.len();
            match *self.behavior.lock() {
                LaneBehavior::Order | LaneBehavior::CatchUp => lane.extend(requests),
                LaneBehavior::Refuse => {
                    self.api.notify_refused(requests, RefusalReason::WindowFull)
                }
                LaneBehavior::Drop => {}
            }
        }
        self.update_status(|_| {});
        is_head_requested
    }
}

struct FakeConsensus {
    fixture: TestConsortium,
    validators: Vec<Arc<FakeValidator>>,
    is_stalled: Arc<AtomicBool>,
    is_stopped: Arc<AtomicBool>,
}

impl FakeConsensus {
    fn run(self, mut ledger: Ledger) {
        let (mut requests, mut is_head_requested) = (Vec::new(), false);
        while !self.is_stopped.load(Ordering::Relaxed) {
            let next_block_at = Instant::now() + BLOCK_INTERVAL;
            for validator in &self.validators {
                is_head_requested |= validator.drain_events(&mut requests);
            }
            if (is_head_requested || !requests.is_empty())
                && !self.is_stalled.load(Ordering::Relaxed)
            {
                self.commit_block(&mut ledger, &std::mem::take(&mut requests));
                is_head_requested = false;
            }
            thread::sleep(next_block_at.saturating_duration_since(Instant::now()));
        }
    }

    fn commit_block(&self, ledger: &mut Ledger, requests: &[Request]) {
        let header = BatchHeader {
            owner: MemberId(0),
            incarnation: Incarnation::default(),
            sequence: 0,
            parent: Digest::ZERO,
            clearance_head: Digest::ZERO,
        };
        let largest = requests.iter().map(|request| request.as_bytes().len()).max().unwrap_or(1);
        let (ledger_id, key) =
            (self.fixture.committee.get_ledger_id(), &self.fixture.validator_keys[0]);
        let chunks = requests.chunks(Batch::MAX_CONTENT_BYTES / largest);
        let draft = BlockDraft {
            parent: ledger.get_chain_state().head,
            epoch: Epoch(0),
            timestamp: Timestamp::read_system_clock(),
            inputs: BlockInputs::default(),
            batches: chunks.map(|chunk| Batch::sign(header, chunk, ledger_id, key)).collect(),
            voted_hash: None,
        };
        let state = ledger.build(&draft).unwrap().unwrap();
        let head = Arc::new(self.fixture.certify_header(state.header));
        let blocks = ledger.commit(&head).unwrap();
        for validator in &self.validators {
            validator.api.notify_state(state.clone());
            match *validator.behavior.lock() {
                LaneBehavior::CatchUp => validator.api.notify_caught_up(),
                _ => validator.api.notify_committed(&head, &blocks),
            }
        }
    }
}

pub fn build_config() -> ClientConfig {
    ClientConfig { response_timeout: RESPONSE_TIMEOUT, ..ClientConfig::default() }
}

pub fn build_record(index: usize) -> Record {
    Record::new(EntryKind::LetterOfCredit, "LC-1", format!("record {index}"))
}

pub async fn wait_for<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the test timed out")
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    wait_for(async {
        while !condition() {
            tokio::time::sleep(BLOCK_INTERVAL).await;
        }
    })
    .await;
}

fn build_status(validator_count: usize) -> Status {
    let round_trip = Some(Duration::from_millis(1));
    let peer = PeerStatus { is_alive: true, round_trip, ..PeerStatus::default() };
    Status {
        phase: Phase::Voting,
        view: View(1),
        free_window_bytes: 64 << 20,
        lane_rate_bytes_s: 1 << 20,
        peers: vec![peer; validator_count],
        ..Status::default()
    }
}
