//! The files of a local cluster.
//!
//! | Path | Content |
//! |---|---|
//! | `cluster.json` | The data directories and key counts. It is written last. |
//! | `genesis.json` | The genesis file |
//! | `keys/client-N.key`, `keys/auditor-N.key` | The keys of member systems and auditors |
//! | `keys/monitor.key` | An additional auditor key, for status queries |
//! | `logs/validator-N.log` | Standard output and standard error of each validator |
//! | `validator-N/` | The data directory of each validator without another one in the options |

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kiravale_ledger::Disk;
use kiravale_node::{DataDirectory, DirectoryLock, NodeConfig, init_data_directory};
use kiravale_types::encoding::{format_json, parse_json};
use kiravale_types::key_file::{read_key_file, write_key_file};
use kiravale_types::limits::DEFAULT_LANE_QUOTA_BYTES;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Auditor, Genesis, Member, SecretKey, ValidatorDescriptor, ValidatorIndex};
use serde::{Deserialize, Serialize};

use crate::ClusterOptions;
use crate::ports::PortReservation;

const MANIFEST_FILE_NAME: &str = "cluster.json";
const GENESIS_FILE_NAME: &str = DataDirectory::GENESIS_FILE;
/// The peer port, the API port and two spare ports.
const PORTS_PER_VALIDATOR: usize = 4;
const MANIFEST_VERSION: u8 = 1;

/// The keys, genesis file, data directories and ports of a cluster, locked by this process.
#[derive(Debug)]
pub struct ClusterDirectory {
    path: PathBuf,
    manifest: Manifest,
    genesis: Genesis,
    client_keys: Vec<SecretKey>,
    auditor_keys: Vec<SecretKey>,
    monitor_key: SecretKey,
    ports: PortReservation,
    lock: File,
}

impl Drop for ClusterDirectory {
    /// Closing is not enough: a child that another thread is starting holds a copy of the descriptor.
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    version: u8,
    /// Absolute, or relative to the cluster directory.
    data_directories: Vec<PathBuf>,
    client_count: usize,
    auditor_count: usize,
}

impl ClusterDirectory {
    /// Returns whether `path` holds a completely created cluster.
    pub fn contains_cluster(path: &Path) -> bool {
        path.join(MANIFEST_FILE_NAME).exists()
    }

    /// Generates the keys and the genesis file in `path`, and initializes every data directory.
    /// It overwrites nothing.
    pub fn create(path: &Path, options: &ClusterOptions) -> Result<Self> {
        options.validate()?;
        fs::create_dir_all(path).with_context(|| format!("cannot create directory {path:?}"))?;
        let lock = lock_directory(path)?;
        for name in [MANIFEST_FILE_NAME, GENESIS_FILE_NAME, "keys", "logs"] {
            ensure!(
                !path.join(name).exists(),
                "{path:?} already contains {name}; use an empty directory"
            );
        }
        let generate_keys = |count| (0..count).map(|_| SecretKey::generate()).collect::<Vec<_>>();
        let validator_keys = generate_keys(options.validator_count);
        let governance_keys = generate_keys(options.validator_count);
        let client_keys = generate_keys(options.client_members.len());
        let auditor_keys = generate_keys(options.auditor_count);
        let monitor_key = SecretKey::generate();
        let mut genesis = build_genesis(
            options,
            &validator_keys,
            &governance_keys,
            &client_keys,
            &auditor_keys,
            &monitor_key,
        );
        let ports = assign_ports(&mut genesis)?;
        for (member, addresses) in genesis.members.iter_mut().zip(&options.addresses) {
            (member.validator.peer_address, member.validator.api_address) = addresses.clone();
        }
        genesis.members.truncate(options.validator_count.saturating_sub(options.candidate_count));
        genesis.validate()?;
        let manifest = Manifest::new(options)?;
        let path = path.to_owned();
        let directory =
            Self { path, manifest, genesis, client_keys, auditor_keys, monitor_key, ports, lock };
        directory.write_files(options, &validator_keys, &governance_keys)?;
        Ok(directory)
    }

    /// Opens the cluster that [`ClusterDirectory::create`] left in `path`. If another program has
    /// taken one of its ports, it writes new addresses to every copy of the genesis file. It
    /// changes nothing if a validator still runs or has an invalid file.
    pub fn open(path: &Path) -> Result<Self> {
        let lock = lock_directory(path)?;
        let manifest = Manifest::read_file(path)?;
        let stored_genesis = parse_text_file(&path.join(GENESIS_FILE_NAME), Genesis::from_json)?;
        ensure!(
            manifest.version == MANIFEST_VERSION
                && manifest.data_directories.len() == stored_genesis.members.len(),
            "{MANIFEST_FILE_NAME} in {path:?} must have version {MANIFEST_VERSION} and one data \
             directory per member"
        );
        let read_keys = |role: &str, count: usize| -> Result<Vec<_>> {
            (0..count).map(|index| Self::read_key(path, &format!("{role}-{index}"))).collect()
        };
        let mut genesis = stored_genesis.clone();
        let directory = Self {
            path: path.to_owned(),
            client_keys: read_keys("client", manifest.client_count)?,
            auditor_keys: read_keys("auditor", manifest.auditor_count)?,
            monitor_key: Self::read_key(path, "monitor")?,
            manifest,
            ports: assign_ports(&mut genesis)?,
            genesis,
            lock,
        };
        let data_paths =
            Vec::from_iter(directory.iter_validators().map(|it| directory.get_data_directory(it)));
        let locks = data_paths.iter().map(|path| DirectoryLock::acquire_without_writing(path));
        let _locks =
            locks.collect::<Result<Vec<_>>>().context("every validator must be stopped")?;
        // Each copy is compared, because an earlier update may have been interrupted.
        let mut outdated_paths = Vec::new();
        for data_path in &data_paths {
            let copy = DataDirectory::read_genesis(data_path)?;
            ensure!(
                copy.compute_ledger_id() == stored_genesis.compute_ledger_id(),
                "{data_path:?} belongs to another ledger"
            );
            outdated_paths.extend((copy != directory.genesis).then_some(data_path.as_path()));
        }
        outdated_paths.extend((stored_genesis != directory.genesis).then_some(path));
        for parent in outdated_paths {
            replace_file(&parent.join(GENESIS_FILE_NAME), &directory.genesis.to_json())?;
        }
        Ok(directory)
    }

    /// Reads the number of validators without opening the cluster in `path`.
    pub fn read_validator_count(path: &Path) -> Result<usize> {
        Ok(Manifest::read_file(path)?.data_directories.len())
    }

    /// Reads the key called `name`, such as `client-3`, without opening the cluster in `path`.
    pub fn read_key(path: &Path, name: &str) -> Result<SecretKey> {
        Ok(read_key_file(&get_key_path(path, name))?)
    }

    /// Returns the genesis.
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the path of the genesis file.
    pub fn get_genesis_path(&self) -> PathBuf {
        self.path.join(GENESIS_FILE_NAME)
    }

    /// Iterates over all validator indexes, those of candidates included.
    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorIndex> + Clone + use<> {
        (0..self.manifest.data_directories.len() as u16).map(ValidatorIndex)
    }

    /// Returns the client keys, in the order of [`ClusterOptions::client_members`].
    pub fn get_client_keys(&self) -> &[SecretKey] {
        &self.client_keys
    }

    /// Returns the path of the key file of client `client_index`.
    pub fn get_client_key_path(&self, client_index: usize) -> PathBuf {
        get_key_path(&self.path, &format!("client-{client_index}"))
    }

    /// Returns the [`ClusterOptions::auditor_count`] auditor keys.
    pub fn get_auditor_keys(&self) -> &[SecretKey] {
        &self.auditor_keys
    }

    /// Returns the additional auditor key that status queries use.
    pub fn get_monitor_key(&self) -> &SecretKey {
        &self.monitor_key
    }

    /// Returns the data directory of `validator`.
    pub fn get_data_directory(&self, validator: ValidatorIndex) -> PathBuf {
        self.path.join(&self.manifest.data_directories[validator.as_usize()])
    }

    /// Reads the private key of `validator` from its data directory.
    pub fn read_validator_key(&self, validator: ValidatorIndex) -> Result<SecretKey> {
        Ok(read_key_file(&self.get_data_directory(validator).join(DataDirectory::KEY_FILE))?)
    }

    /// Returns the name of the member of `validator`.
    pub fn get_member_name(validator: ValidatorIndex) -> String {
        format!("member-{validator}")
    }

    /// Returns the reserved peer and API addresses of `validator`.
    pub fn get_addresses(&self, validator: ValidatorIndex) -> [SocketAddr; 2] {
        let addresses = &self.ports.get_addresses()[PORTS_PER_VALIDATOR * validator.as_usize()..];
        [addresses[0], addresses[1]]
    }

    /// Returns two reserved addresses, for a second process with the key of `validator`.
    pub fn get_spare_addresses(&self, validator: ValidatorIndex) -> [SocketAddr; 2] {
        let addresses = &self.ports.get_addresses()[PORTS_PER_VALIDATOR * validator.as_usize()..];
        [addresses[2], addresses[3]]
    }

    /// Reads the governance key of the member of `validator`.
    pub fn read_governance_key(&self, validator: ValidatorIndex) -> Result<SecretKey> {
        Self::read_key(&self.path, &format!("governance-{validator}"))
    }

    /// Returns the log file of `validator`. Restarts append to it.
    pub fn get_log_path(&self, validator: ValidatorIndex) -> PathBuf {
        self.path.join(format!("logs/validator-{validator}.log"))
    }

    fn write_files(
        &self,
        options: &ClusterOptions,
        validator_keys: &[SecretKey],
        governance_keys: &[SecretKey],
    ) -> Result<()> {
        for subdirectory in ["keys", "logs"].map(|name| self.path.join(name)) {
            fs::create_dir(&subdirectory)
                .with_context(|| format!("cannot create directory {subdirectory:?}"))?;
        }
        let write_key = |name: &str, key| {
            let key_path = get_key_path(&self.path, name);
            write_key_file(&key_path, key).with_context(|| format!("cannot write {key_path:?}"))
        };
        for (role, keys) in [
            ("governance", governance_keys),
            ("client", &self.client_keys),
            ("auditor", &self.auditor_keys),
        ] {
            for (index, key) in keys.iter().enumerate() {
                write_key(&format!("{role}-{index}"), key)?;
            }
        }
        write_key("monitor", &self.monitor_key)?;
        let config = NodeConfig {
            pin_bft_mode: options.pin_bft_mode,
            uplink_mbit_s: Some(options.uplink_mbit_s),
            ..NodeConfig::default()
        };
        for (validator, key) in self.iter_validators().zip(validator_keys) {
            init_data_directory(&self.get_data_directory(validator), &self.genesis, key, &config)?;
        }
        replace_file(&self.get_genesis_path(), &self.genesis.to_json())?;
        replace_file(&self.path.join(MANIFEST_FILE_NAME), &format_json(&self.manifest))
    }
}

impl Manifest {
    fn read_file(cluster_path: &Path) -> Result<Self> {
        Ok(parse_text_file(&cluster_path.join(MANIFEST_FILE_NAME), parse_json)?)
    }

    fn new(options: &ClusterOptions) -> Result<Self> {
        let data_directories = (0..options.validator_count as u16).map(|index| {
            match options.data_directories.get(&ValidatorIndex(index)) {
                Some(path) => std::path::absolute(path)
                    .with_context(|| format!("invalid data directory {path:?}")),
                None => Ok(PathBuf::from(format!("validator-{index}"))),
            }
        });
        Ok(Self {
            version: MANIFEST_VERSION,
            data_directories: data_directories.collect::<Result<_>>()?,
            client_count: options.client_members.len(),
            auditor_count: options.auditor_count,
        })
    }
}

/// Builds a genesis whose addresses are empty.
fn build_genesis(
    options: &ClusterOptions,
    validator_keys: &[SecretKey],
    governance_keys: &[SecretKey],
    client_keys: &[SecretKey],
    auditor_keys: &[SecretKey],
    monitor_key: &SecretKey,
) -> Genesis {
    let members = validator_keys.iter().enumerate().map(|(index, key)| Member {
        name: ClusterDirectory::get_member_name(ValidatorIndex(index as u16)),
        governance_key: governance_keys[index].get_public_key(),
        validator: ValidatorDescriptor::derive(key),
        clients: Vec::new(),
    });
    let mut members: Vec<_> = members.collect();
    for (member, key) in options.client_members.iter().zip(client_keys) {
        members[member.as_usize()].clients.push(key.get_public_key());
    }
    let auditor_names = (0..).map(|index| format!("auditor-{index}"));
    let auditors = auditor_names.zip(auditor_keys).chain([("monitor".to_owned(), monitor_key)]);
    Genesis {
        version: Genesis::VERSION,
        name: options.ledger_name.clone(),
        lane_quota_bytes: DEFAULT_LANE_QUOTA_BYTES,
        members,
        auditors: auditors
            .map(|(name, key)| Auditor { name, public_key: key.get_public_key() })
            .collect(),
    }
}

/// Reserves ports, the ones in `genesis` if they are free, and sets the addresses.
fn assign_ports(genesis: &mut Genesis) -> Result<PortReservation> {
    let first_address = genesis.members[0].validator.peer_address.parse::<SocketAddr>();
    let first_port = first_address.ok().map(|address| address.port());
    let ports = PortReservation::reserve(PORTS_PER_VALIDATOR * genesis.members.len(), first_port)?;
    for (member, addresses) in
        genesis.members.iter_mut().zip(ports.get_addresses().chunks(PORTS_PER_VALIDATOR))
    {
        member.validator.peer_address = addresses[0].to_string();
        member.validator.api_address = addresses[1].to_string();
    }
    Ok(ports)
}

fn get_key_path(cluster_path: &Path, name: &str) -> PathBuf {
    cluster_path.join(format!("keys/{name}.key"))
}

fn lock_directory(path: &Path) -> Result<File> {
    let directory = File::open(path).with_context(|| format!("cannot open directory {path:?}"))?;
    directory
        .try_lock()
        .with_context(|| format!("another process uses the cluster in {path:?}"))?;
    Ok(directory)
}

fn replace_file(path: &Path, text: &str) -> Result<()> {
    Disk::default()
        .replace_file(path, text.as_bytes())
        .with_context(|| format!("cannot write {path:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_ends_although_a_starting_child_holds_its_descriptor() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("cluster");
        let directory = ClusterDirectory::create(&path, &ClusterOptions::new(4)).unwrap();
        let _inherited = directory.lock.try_clone().unwrap();
        assert!(ClusterDirectory::open(&path).is_err());
        drop(directory);
        ClusterDirectory::open(&path).unwrap();
    }
}
