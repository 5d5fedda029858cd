//! Changes of the validator set under load keep the connections of clients (G4).

use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use anyhow::Result;
use futures::TryStreamExt;
use futures::future::{BoxFuture, try_join, try_join_all};
use kiravale_client::{
    Client, ClientConfig, Connector, Consortium, Error, Record, RefusalReason, Replica, Transport,
};
use kiravale_cluster::{ClusterDirectory, ClusterOptions, LocalCluster, ModeKind, check_ledgers};
use kiravale_node::{DataDirectory, NodeConfig, init_data_directory};
use kiravale_types::governance::{
    Addresses, GovernanceAction, GovernanceEntry, Proposal, ProvenKey, ValidatorKeys,
};
use kiravale_types::key_file::write_key_file;
use kiravale_types::{CommitCertificate, Entry, EntryKind, Position, SecretKey, ValidatorIndex};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::loaded_cluster::{AFFECTED, LoadedCluster, VALIDATORS};
use crate::support::{EXECUTABLE, TIMEOUT, Workspace, lock_cluster_tests, poll_until};

/// The submissions that each [`ObservedClient`] has pending at any time.
const PENDING_COUNT: usize = 4;

/// A member's client that learns each set by itself.
struct ObservedClient {
    client: Client,
    counter: ConnectionCounter,
}

#[derive(Clone, Default)]
struct ConnectionCounter {
    /// The address of each connection, and whether a validator has closed it.
    connections: Arc<Mutex<Vec<(String, bool)>>>,
}

impl ConnectionCounter {
    /// Returns how many connections were opened, and how many of them a validator has closed.
    fn get_counts(&self) -> (usize, usize) {
        self.count_connections(|_| true)
    }

    /// Like [`Self::get_counts`], for the addresses that `is_counted` accepts.
    fn count_connections(&self, is_counted: impl Fn(&str) -> bool) -> (usize, usize) {
        let connections = self.connections.lock().unwrap();
        let counted = connections.iter().filter(|(address, _)| is_counted(address));
        (counted.clone().count(), counted.filter(|(_, is_closed)| *is_closed).count())
    }
}

impl Connector for ConnectionCounter {
    fn connect<'a>(
        &'a self,
        _: ValidatorIndex,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        let (connections, index) = {
            let mut connections = self.connections.lock().unwrap();
            connections.push((address.to_owned(), false));
            (self.connections.clone(), connections.len() - 1)
        };
        Box::pin(async move {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            let (client_end, relay_end) = tokio::io::duplex(1 << 16);
            let (mut server_input, mut server_output) = socket.into_split();
            let (mut client_input, mut client_output) = tokio::io::split(relay_end);
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    Ok(_) = tokio::io::copy(&mut client_input, &mut server_output) => {}
                    _ = tokio::io::copy(&mut server_input, &mut client_output) => {
                        connections.lock().unwrap()[index].1 = true;
                    }
                }
            });
            Ok(Box::new(client_end) as _)
        })
    }
}

impl ObservedClient {
    fn new(cluster: &LocalCluster, home: ValidatorIndex) -> Result<Self> {
        let (directory, counter) = (cluster.get_directory(), ConnectionCounter::default());
        let connector = Arc::new(counter.clone());
        // It hedges no request, so each must be answered by the validator that admitted it.
        let config =
            ClientConfig { connector, response_timeout: TIMEOUT, ..ClientConfig::default() };
        let key = Arc::new(directory.get_client_keys()[home.as_usize()].clone());
        let client = Client::new(Consortium::new(directory.get_genesis().clone()), key, config)?;
        Ok(Self { client, counter })
    }

    /// Fails if the client has had a reason to leave its validator.
    async fn submit_record(&self) -> Result<CommitCertificate> {
        let record = Record::new(EntryKind::LetterOfCredit, "LC-1", "issued");
        let certificate = self.client.submit(record).await?;
        match self.client.get_last_failure() {
            None | Some(Error::Refused { reason: RefusalReason::Overloaded, .. }) => {
                Ok(certificate)
            }
            Some(error) => Err(error.into()),
        }
    }

    /// Submits one record after another until a later set than the first has certified one.
    async fn submit_until_set_change(&self) -> Result<Vec<CommitCertificate>> {
        let mut certificates: Vec<CommitCertificate> = Vec::new();
        while certificates.last().is_none_or(|last| self.is_of_first_set(&last.entry)) {
            certificates.push(self.submit_record().await?);
        }
        Ok(certificates)
    }

    fn is_of_first_set(&self, entry: &Entry) -> bool {
        self.client.get_consortium().get_committee().get_set_at_height(entry.height).get_number()
            == 0
    }

    /// Follows `server` alone, so that any error ends the stream, until an entry of a later set.
    async fn follow_until_set_change(&self, server: ValidatorIndex) -> Result<()> {
        let mut ranges = self.client.select_validator(server).follow(Some(Position(0)));
        let mut expected_position = 0;
        loop {
            for entry in ranges.try_next().await?.expect("the stream never ends").entries {
                assert_eq!(entry.position.0, expected_position);
                expected_position += 1;
                if !self.is_of_first_set(&entry) {
                    return Ok(());
                }
            }
        }
    }
}

#[tokio::test]
async fn rotation_keeps_the_connections_of_other_validators() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    let [follower, retired] =
        [VALIDATORS[0], AFFECTED].map(|it| ObservedClient::new(&cluster.processes, it).unwrap());
    let retired_connection = retired.client.select_validator(AFFECTED);
    retired_connection.get_status().await?;
    let actions = [prepare_rotation(&cluster, AFFECTED)?];
    let follow = async { timeout(TIMEOUT, follower.follow_until_set_change(VALIDATORS[0])).await? };
    let change = change_set(&cluster.processes, &actions, &VALIDATORS[..3]);
    cluster.certificates.extend(tokio::try_join!(follow, change)?.1);
    let is_closed = || retired.counter.get_counts() == (1, 1);
    poll_until("the connection of the retired key closes", is_closed).await;
    assert_eq!(follower.counter.get_counts(), (1, 0));
    cluster.processes.wait_for_mode(ModeKind::Optimistic, TIMEOUT).await?;
    cluster.require_votes_of_affected().await?;
    cluster.stop_and_check().await.map(drop)
}

#[tokio::test]
async fn commits_continue_after_all_keys_rotate_at_once_and_all_validators_crash() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    let actions: Result<Vec<_>> =
        VALIDATORS.iter().map(|&it| prepare_rotation(&cluster, it)).collect();
    change_set(&cluster.processes, &actions?, &[]).await?;
    for validator in VALIDATORS {
        cluster.wait_for_log_line(validator, "rotated the validator key", 0).await;
    }
    cluster.require_progress().await?;
    assert_eq!(VALIDATORS.map(|it| cluster.count_log_lines(it, "validator started")), [1; 4]);
    cluster.processes.kill_validators(&VALIDATORS).await?;
    cluster.processes.start_all()?;
    cluster.require_progress().await?;
    assert_eq!(VALIDATORS.map(|it| cluster.count_log_lines(it, "Rejoining")), [0; 4]);
    cluster.stop_and_check().await.map(drop)
}

#[tokio::test]
async fn addition_keeps_all_connections() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    let directory = cluster.processes.get_directory();
    let [key, governance_key] = [(); 2].map(|()| SecretKey::generate());
    let [path, log_path] = ["candidate", "candidate.log"].map(|it| cluster.workspace.get_path(it));
    init_data_directory(&path, directory.get_genesis(), &key, &NodeConfig::default())?;
    let _candidate = cluster.processes.spawn_process(&path, &log_path)?;
    let [peer_address, api_address] =
        directory.get_spare_addresses(AFFECTED).map(|it| it.to_string());
    let (member, ledger_id) =
        ("candidate".to_owned(), cluster.processes.get_consortium().get_ledger_id());
    let proven_key = ProvenKey::prove_governance_possession(&governance_key, ledger_id, &member);
    let addition = GovernanceAction::AddValidator {
        member,
        governance_key: proven_key.public_key,
        governance_proof: proven_key.proof,
        keys: ValidatorKeys::derive(&key),
        addresses: Addresses { peer_address, api_address },
    };
    cluster.certificates.extend(change_set(&cluster.processes, &[addition], &VALIDATORS).await?);
    // With one of five validators down, every quorum needs the new one.
    cluster.require_votes_of_affected().await?;
    cluster.stop_and_check().await.map(drop)
}

#[tokio::test]
async fn removal_that_shifts_every_index_keeps_the_other_connections() -> Result<()> {
    let (_lock, workspace) = (lock_cluster_tests(), Workspace::new());
    let directory =
        ClusterDirectory::create(&workspace.get_path("cluster"), &ClusterOptions::new(5))?;
    let validators: Vec<_> = directory.iter_validators().collect();
    let member = directory.get_genesis().members[0].name.clone();
    let [removed_ledger, other_ledger] = [0, 1].map(|it| {
        directory.get_data_directory(validators[it]).join(DataDirectory::LEDGER_DIRECTORY)
    });
    let cluster = LocalCluster::new(directory, EXECUTABLE.as_ref())?;
    cluster.start_all()?;
    cluster.wait_for_mode(ModeKind::Optimistic, TIMEOUT).await?;
    let certificates =
        change_set(&cluster, &[GovernanceAction::RemoveValidator { member }], &validators[1..])
            .await?;
    let log_path = cluster.get_directory().get_log_path(validators[0]);
    let is_follower = || fs::read_to_string(&log_path).unwrap().contains("without a vote");
    poll_until("the removed validator stops voting", is_follower).await;
    let last_position = certificates.iter().map(|it| it.entry.position.0).max().unwrap();
    cluster.wait_for_equal_heights(last_position + 1, TIMEOUT).await?;
    cluster.stop_all().await?;
    // The check expects every record in each directory, and the removed ledger ends at the seal.
    fs::remove_dir_all(&removed_ledger)?;
    std::os::unix::fs::symlink(other_ledger, removed_ledger)?;
    check_ledgers(cluster.get_directory(), &certificates).map(drop)
}

#[tokio::test]
async fn a_replica_keeps_its_subscriptions() -> Result<()> {
    let cluster = LoadedCluster::start(ModeKind::Bft).await?;
    let directory = cluster.processes.get_directory();
    let (key, [_, address]) =
        (&directory.get_auditor_keys()[0], directory.get_spare_addresses(AFFECTED));
    let config =
        NodeConfig { is_replica: true, api_listen_address: Some(address), ..NodeConfig::default() };
    let [path, log_path] = ["replica", "replica.log"].map(|it| cluster.workspace.get_path(it));
    init_data_directory(&path, directory.get_genesis(), key, &config)?;
    let _replica = cluster.processes.spawn_process(&path, &log_path)?;
    let replica = Some(Replica { address: address.to_string(), public_key: key.get_public_key() });
    let config = ClientConfig { replica, ..ClientConfig::default() };
    let client = Client::new(
        Consortium::new(directory.get_genesis().clone()),
        Arc::new(key.clone()),
        config,
    )?;
    let wait_until_serving = async {
        while client.select_validator(Replica::INDEX).read_range(Position(0), 1).await.is_err() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, wait_until_serving).await?;
    let follower = ObservedClient { client, counter: ConnectionCounter::default() };
    let actions = [prepare_rotation(&cluster, AFFECTED)?];
    let change = execute_actions(&cluster.processes, &actions);
    timeout(TIMEOUT, try_join(follower.follow_until_set_change(Replica::INDEX), change)).await??;
    cluster.stop_and_check().await.map(drop)
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn power_loss_on_all_validators_after_each_write_of_a_rotation_loses_nothing() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Bft).await?;
    let mut slow_disk = kiravale_node::FaultSettings::default();
    slow_disk.disk.fsync_delay = Duration::from_millis(30);
    cluster.set_faults(&VALIDATORS, &slow_disk)?;
    for name in [
        "ledger/validator-sets.json",
        "key-succession",
        "validator.key",
        "vote-log/validator-sets.json",
    ] {
        let (actions, path) =
            ([prepare_rotation(&cluster, AFFECTED)?], cluster.get_path(AFFECTED, name));
        let initial_content = fs::read(&path).ok();
        let cut_power = async {
            while fs::read(&path).ok() == initial_content {
                sleep(Duration::from_millis(1)).await;
            }
            cluster.processes.kill_validators(&VALIDATORS).await?;
            for validator in VALIDATORS {
                kiravale_ledger::emulate_power_loss(&cluster.get_path(validator, ""))?;
            }
            cluster.processes.start_all()
        };
        timeout(TIMEOUT, try_join(cut_power, execute_actions(&cluster.processes, &actions)))
            .await??;
        cluster.require_votes_of_affected().await?;
    }
    assert_eq!(VALIDATORS.map(|it| cluster.count_log_lines(it, "Rejoining")), [0; 4]);
    cluster.stop_and_check().await.map(drop)
}

/// Executes `actions` while a client of each of `homes` submits records, and returns their
/// certificates. It asserts that each client submits through one connection to its home validator.
/// A client also opens a standby connection to another one, 1 to 3 s after its first certificate.
async fn change_set(
    cluster: &LocalCluster,
    actions: &[GovernanceAction],
    homes: &[ValidatorIndex],
) -> Result<Vec<CommitCertificate>> {
    let clients = homes.iter().map(|&home| ObservedClient::new(cluster, home));
    let clients = clients.collect::<Result<Vec<_>>>()?;
    let first_certificates =
        try_join_all(clients.iter().map(ObservedClient::submit_record)).await?;
    let submitters = clients.iter().cycle().take(PENDING_COUNT * clients.len());
    let submissions = try_join_all(submitters.map(ObservedClient::submit_until_set_change));
    let (certificates, ()) =
        timeout(TIMEOUT, try_join(submissions, execute_actions(cluster, actions))).await??;
    for (client, home) in clients.iter().zip(homes) {
        let member = &cluster.get_directory().get_genesis().members[home.as_usize()];
        let counts = client.counter.count_connections(|it| it == member.validator.api_address);
        assert_eq!(counts, (1, 0), "connections of member {home}");
    }
    Ok([first_certificates, certificates.concat()].concat())
}

/// The approvals of each member are concurrent, so that the actions share a seal.
pub async fn execute_actions(cluster: &LocalCluster, actions: &[GovernanceAction]) -> Result<()> {
    let directory = cluster.get_directory();
    let members =
        directory.iter_validators().take(cluster.get_consortium().get_committee().get_quorum());
    let clients = members.map(|it| cluster.create_client(&directory.read_governance_key(it)?));
    let clients = clients.collect::<Result<Vec<_>>>()?;
    let mut approvals = Vec::new();
    for action in actions {
        let certificate =
            clients[0].submit_governance(&GovernanceEntry::Propose(action.clone())).await?;
        approvals.push(GovernanceEntry::Approve(Proposal::compute_id(
            certificate.entry.position,
            action,
        )));
    }
    for client in &clients[1..] {
        try_join_all(approvals.iter().map(|approval| client.submit_governance(approval))).await?;
    }
    Ok(())
}

pub fn prepare_rotation(
    cluster: &LoadedCluster,
    validator: ValidatorIndex,
) -> Result<GovernanceAction> {
    let key = SecretKey::generate();
    write_key_file(&cluster.get_path(validator, DataDirectory::NEXT_KEY_FILE), &key)?;
    let member =
        cluster.processes.get_directory().get_genesis().members[validator.as_usize()].name.clone();
    Ok(GovernanceAction::RotateValidatorKey { member, keys: ValidatorKeys::derive(&key) })
}
