//! Four validators in this process, on loopback sockets and temporary directories.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kiravale_client::{Client, ClientConfig, Consortium, Record};
use kiravale_consensus::{Phase, Status};
use kiravale_node::{Node, NodeConfig, init_data_directory};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    Auditor, CommitCertificate, EntryKind, Mode, Position, SecretKey, ValidatorIndex,
};
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::runtime::Runtime;

pub const VALIDATOR_COUNT: usize = 4;
pub const AUDITOR_SEED: [u8; 32] = [0xa1; 32];
const TIMEOUT: Duration = Duration::from_secs(90);

pub struct Cluster {
    pub consortium: TestConsortium,
    /// By validator index. A stopped validator is `None`.
    nodes: Vec<Option<Node>>,
    /// Client `i` has validator `i` as its home.
    clients: Vec<Client>,
    /// Every certificate that [`Cluster::submit_records`] has received.
    certificates: Vec<CommitCertificate>,
    runtime: Runtime,
    directory: TempDir,
    /// Bound but not listening, which keeps a stopped validator's ports from other tests.
    _port_reservations: Vec<TcpSocket>,
}

impl Cluster {
    /// Starts every validator, and waits until they vote.
    pub fn start(config: NodeConfig) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let mut consortium = TestConsortium::new(VALIDATOR_COUNT, VALIDATOR_COUNT);
        let public_key = SecretKey::from_seed(AUDITOR_SEED).get_public_key();
        consortium.genesis.auditors.push(Auditor { name: "auditor".to_owned(), public_key });
        let mut port_reservations = Vec::new();
        let mut reserve_address = || {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            socket.set_reuseaddr(true).unwrap();
            let address = socket.local_addr().unwrap().to_string();
            port_reservations.push(socket);
            address
        };
        for member in &mut consortium.genesis.members {
            member.validator.peer_address = reserve_address();
            member.validator.api_address = reserve_address();
        }
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).enable_all().build().unwrap();
        let _runtime_context = runtime.enter();
        let shared = Consortium::new(consortium.genesis.clone());
        let clients = consortium.client_keys.iter().map(|key| {
            Client::new(shared.clone(), Arc::new(key.clone()), ClientConfig::default()).unwrap()
        });
        consortium.committee = shared.get_committee();
        let mut cluster = Self {
            nodes: (0..VALIDATOR_COUNT).map(|_| None).collect(),
            clients: clients.collect(),
            consortium,
            certificates: Vec::new(),
            runtime,
            directory: tempfile::tempdir().unwrap(),
            _port_reservations: port_reservations,
        };
        for index in 0..VALIDATOR_COUNT {
            let TestConsortium { genesis, validator_keys, .. } = &cluster.consortium;
            init_data_directory(&cluster.get_path(index), genesis, &validator_keys[index], &config)
                .unwrap();
            cluster.start_node(index);
        }
        cluster.wait_until_voting();
        cluster
    }

    pub fn get_path(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    pub fn get_node(&self, index: usize) -> &Node {
        self.nodes[index].as_ref().expect("the validator is running")
    }

    pub fn start_node(&mut self, index: usize) {
        self.try_start_node(index).unwrap();
    }

    pub fn try_start_node(&mut self, index: usize) -> anyhow::Result<()> {
        Node::start(&self.get_path(index)).map(|node| self.nodes[index] = Some(node))
    }

    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index] = None;
    }

    /// Submits records from all clients concurrently, and waits for every certificate.
    pub fn submit_records(&mut self, record_count: usize, payload_bytes: usize) {
        let submissions = self.clients.iter().cycle().take(record_count).map(|client| {
            client.submit(Record::new(EntryKind::LetterOfCredit, "LC-1", vec![7; payload_bytes]))
        });
        let certificates = self.run_with_timeout(futures::future::try_join_all(submissions));
        self.certificates.extend(certificates.unwrap());
    }

    /// Queues one record, calls `action`, and then waits for the certificate.
    #[cfg(feature = "fault-injection")]
    pub fn submit_record_during(&mut self, action: impl FnOnce(&mut Self)) {
        let record = Record::new(EntryKind::LetterOfCredit, "LC-1", "issued");
        let submission = self.run_with_timeout(self.clients[0].start_submission(record)).unwrap();
        action(self);
        self.certificates.push(self.run_with_timeout(submission).unwrap());
    }

    /// Waits until every running validator has a status that satisfies `condition`.
    #[track_caller]
    pub fn wait_for_status(&self, condition: impl Fn(&Status) -> bool) {
        self.wait_until(|| {
            self.get_statuses().iter().all(|status| status.as_deref().is_some_and(&condition))
        });
    }

    #[track_caller]
    pub fn wait_until_voting(&self) {
        self.wait_for_status(|status| status.phase == Phase::Voting && status.refusal.is_none());
    }

    /// Waits for optimistic mode, and returns the index of the sequencer.
    #[track_caller]
    pub fn wait_for_optimistic_mode(&self) -> usize {
        let sequencer = std::cell::Cell::new(0);
        self.wait_for_status(|status| {
            let Mode::Optimistic { sequencer: index } = status.mode else { return false };
            sequencer.set(index.as_usize());
            status.phase == Phase::Voting
        });
        sequencer.get()
    }

    #[track_caller]
    pub fn wait_until(&self, condition: impl Fn() -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !condition() {
            assert!(Instant::now() < deadline, "timeout with statuses {:?}", self.get_statuses());
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Asserts that every running validator serves each certified entry at its position, and
    /// holds no other record.
    #[track_caller]
    pub fn assert_ledgers_match_certificates(&self) {
        let mut expected: Vec<_> =
            self.certificates.iter().map(|certificate| certificate.entry.clone()).collect();
        expected.sort_by_key(|entry| entry.position);
        let entry_count = expected.last().expect("a record is certified").position.0 + 1;
        self.wait_for_status(|status| {
            status.phase == Phase::Voting && status.entry_count >= entry_count
        });
        for index in (0..VALIDATOR_COUNT).filter(|&index| self.nodes[index].is_some()) {
            let client = self.clients[0].select_validator(ValidatorIndex(index as u16));
            let mut entries = Vec::new();
            self.run_with_timeout(async {
                while (entries.len() as u64) < entry_count {
                    // The client's connection may still be the one from before a restart.
                    match client.read_range(Position(entries.len() as u64), 1000).await {
                        Ok(range) => entries.extend(range.entries),
                        Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
                    }
                }
            });
            entries.retain(|entry| !entry.request.get_kind().is_system());
            assert!(entries == expected, "the records of validator {index} differ");
        }
    }

    /// Asserts that every validator finds each certified request by its id. All must have caught up.
    #[cfg(feature = "fault-injection")]
    pub fn assert_ids_are_found(&self) {
        use kiravale_client::RequestOutcome::Committed;
        for validator in self.consortium.committee.iter_validators() {
            let client = self.clients[0].select_validator(validator);
            for CommitCertificate { entry, .. } in &self.certificates {
                let outcome = self.run_with_timeout(async {
                    loop {
                        match client.get_outcome(entry.request.get_key()).await {
                            Ok(outcome) => return outcome,
                            Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
                        }
                    }
                });
                let is_found = matches!(outcome, Committed(found) if found.entry == *entry);
                assert!(is_found, "validator {validator} lacks the id at {}", entry.position);
            }
        }
    }

    pub fn run_with_timeout<T>(&self, future: impl Future<Output = T>) -> T {
        let result = self.runtime.block_on(async { tokio::time::timeout(TIMEOUT, future).await });
        result.unwrap_or_else(|_| panic!("timeout with statuses {:?}", self.get_statuses()))
    }

    fn get_statuses(&self) -> Vec<Option<Arc<Status>>> {
        self.nodes.iter().flatten().map(Node::get_status).collect()
    }
}
