//! The owner rule for each release, role, key history and set of lost files.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use kiravale_consensus::LogIdentity;
use kiravale_ledger::{Ledger, LedgerOptions, Recovery, store_committee};
use kiravale_proto::KeySuccession;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::key_file::{read_key_file, write_key_file};
use kiravale_types::{Height, ValidatorIndex};
use rayon::prelude::*;
use tempfile::TempDir;

use super::*;
use crate::storage::data_directory::OwnKeys;
use crate::storage::key_replacement::store_key_succession;
use crate::storage::log_recovery::replace_empty_log_key;
use crate::{KeyPlacement, NodeConfig, init_data_directory};

const LEDGER: &str = DataDirectory::LEDGER_DIRECTORY;
const VOTE_LOG: &str = DataDirectory::VOTE_LOG_DIRECTORY;
const STATE_NAMES: [&str; 4] = [LEDGER, VOTE_LOG, SECRET_FILE, OWNER_FILE];

/// The release that has last written the directory. Its value is the version in `ledger/format`.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
enum Release {
    Second = 2,
    Third = 3,
    Fourth = 4,
    Current,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum KeyHistory {
    Validator {
        rotation_count: usize,
        /// Whether `validator.key` still holds the key before the last rotation.
        is_unmoved: bool,
    },
    Replica {
        /// Whether the operator has overwritten the key of `init`, under release 0.4.0 or earlier.
        is_replaced: bool,
    },
}

#[derive(Debug, Clone)]
struct Case {
    release: Release,
    history: KeyHistory,
    has_random_secret: bool,
    lost_names: Vec<&'static str>,
}

/// The data directory of a [`Case`], whose validator has index 0.
struct CaseDirectory {
    root: TempDir,
    consortium: TestConsortium,
    key: SecretKey,
    secret: StorageKey,
}

fn list_cases() -> Vec<Case> {
    let validators = [(0, false), (1, false), (1, true), (2, false), (2, true)]
        .map(|(rotation_count, is_unmoved)| KeyHistory::Validator { rotation_count, is_unmoved });
    let replicas = [false, true].map(|is_replaced| KeyHistory::Replica { is_replaced });
    let mut cases = Vec::new();
    for release in [Release::Second, Release::Third, Release::Fourth, Release::Current] {
        let names = match release {
            Release::Current => &STATE_NAMES[..],
            Release::Fourth => &STATE_NAMES[..3],
            _ => &STATE_NAMES[..2],
        };
        for history in validators.into_iter().chain(replicas) {
            for has_random_secret in [false].into_iter().chain((names.len() > 2).then_some(true)) {
                cases.extend((0..1 << names.len()).map(|mask| {
                    let indexes = (0..names.len()).filter(|index| mask >> index & 1 == 1);
                    let lost_names = indexes.map(|index| names[index]).collect();
                    Case { release, history, has_random_secret, lost_names }
                }));
            }
        }
    }
    cases
}

impl Case {
    fn has_file(&self, name: &str) -> bool {
        !self.lost_names.contains(&name) && (name != OWNER_FILE || self.release == Release::Current)
    }

    fn has_votes(&self) -> bool {
        matches!(self.history, KeyHistory::Validator { .. }) && self.has_file(VOTE_LOG)
    }

    /// Returns the last validator set, and the keys of the directory in order.
    fn build_keys(&self) -> (TestConsortium, Vec<SecretKey>) {
        let mut set = TestConsortium::new(4, 1);
        let keys = match self.history {
            KeyHistory::Replica { is_replaced } => {
                (0..=u8::from(is_replaced)).map(|_| SecretKey::generate()).collect()
            }
            KeyHistory::Validator { rotation_count, .. } => {
                let mut keys = vec![set.validator_keys[0].clone()];
                for height in 1..=rotation_count as u64 {
                    let names = set.committee.get_validators().iter().map(|it| it.name.clone());
                    let mut members = Vec::from_iter(names.zip(set.validator_keys.clone()));
                    members[0].1 = SecretKey::generate();
                    keys.push(members[0].1.clone());
                    set = set.replace_validators(Height(height), members, None).0;
                }
                keys
            }
        };
        (set, keys)
    }

    fn create_directory(&self) -> CaseDirectory {
        let (consortium, keys) = self.build_keys();
        // The cases call fsync thousands of times.
        let root = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        let (path, committee, key) = (root.path(), &consortium.committee, &keys[keys.len() - 1]);
        let derive_secret = |key| StorageKey::new(key, committee.get_ledger_id());
        let is_validator = matches!(self.history, KeyHistory::Validator { .. });
        let config = NodeConfig { is_replica: !is_validator, ..NodeConfig::default() };
        init_data_directory(path, &consortium.genesis, &keys[0], &config).unwrap();

        let is_rotated = is_validator && keys.len() > 1;
        let secret = match (self.has_random_secret, self.release) {
            (true, _) => StorageKey::generate(),
            (false, Release::Fourth) if is_rotated => derive_secret(&keys[0]),
            _ => derive_secret(key),
        };
        if self.has_random_secret || is_rotated && self.release >= Release::Fourth {
            fs::write(path.join(SECRET_FILE), derive_secret(key).wrap_keys([&secret])).unwrap();
        }
        if is_rotated && self.release >= Release::Third {
            let mut succession = KeySuccession::default();
            for pair in keys.windows(2) {
                let next_key = pair[1].get_public_key();
                succession.add_rotation(committee.get_ledger_id(), &pair[0], next_key);
            }
            store_key_succession(path, &succession).unwrap();
        }
        let stored_key = match self.history {
            KeyHistory::Validator { is_unmoved: true, .. } => {
                write_key_file(&path.join(DataDirectory::NEXT_KEY_FILE), key).unwrap();
                &keys[keys.len() - 2]
            }
            _ => key,
        };
        replace_key_file(path, stored_key);
        fs::write(path.join(OWNER_FILE), stored_key.get_public_key().to_string()).unwrap();
        write_ledger(&path.join(LEDGER), committee, &secret, self.release);
        if is_validator {
            write_vote_log(&path.join(VOTE_LOG), &consortium, &secret);
        } else if self.has_random_secret {
            replace_empty_log_key(path, &derive_secret(key), &secret).unwrap();
        }
        for name in STATE_NAMES.into_iter().filter(|name| !self.has_file(name)) {
            _ = fs::remove_dir_all(path.join(name)).or_else(|_| fs::remove_file(path.join(name)));
        }
        CaseDirectory { key: key.clone(), root, consortium, secret }
    }
}

fn replace_key_file(data_path: &Path, key: &SecretKey) {
    let path = data_path.join(DataDirectory::KEY_FILE);
    fs::remove_file(&path).unwrap();
    write_key_file(&path, key).unwrap();
}

/// Writes an empty ledger with the `format` file of `release`.
fn write_ledger(path: &Path, committee: &Arc<Committee>, secret: &StorageKey, release: Release) {
    let options = LedgerOptions { key: secret.clone(), ..Default::default() };
    Ledger::open(path, committee.clone(), options).unwrap();
    store_committee(&Disk::default(), path, committee.clone()).unwrap();
    if release != Release::Current {
        let mut content = fs::read(path.join("format")).unwrap();
        content[7] = release as u8;
        let (fields, checksum) = content.split_last_chunk_mut().unwrap();
        *checksum = crc32fast::hash(fields).to_le_bytes();
        fs::write(path.join("format"), content).unwrap();
    }
}

fn write_vote_log(path: &Path, consortium: &TestConsortium, secret: &StorageKey) {
    let set_number = consortium.committee.get_number();
    let identity = consortium.sign(LogIdentity { set_number, nonce: [1; 16] }, ValidatorIndex(0));
    let records = [StateRecord::ValidatorSet(set_number), StateRecord::LogIdentity(identity)];
    fs::remove_dir_all(path).unwrap();
    let mut log = VoteLog::create(Disk::default(), path, secret).unwrap();
    log.rotate(records.map(|record| Record::State(record).encode())).unwrap();
    store_committee(&Disk::default(), path, consortium.committee.clone()).unwrap();
}

fn load_keys(path: &Path) -> Result<OwnKeys> {
    let directory = DataDirectory::open(path)?;
    directory.load_keys(&directory.load_committee())
}

fn read_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for path in fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            files.extend(read_files(&path));
        } else if !path.ends_with("lock") {
            files.insert(path.clone(), fs::read(path).unwrap());
        }
    }
    files
}

/// Runs `check` on the directory of each case that `is_selected` accepts, and lists all failures.
fn check_cases(
    is_selected: impl Fn(&Case) -> bool,
    check: impl Fn(&Case, &CaseDirectory) -> Result<()> + Sync,
) {
    let cases = Vec::from_iter(list_cases().into_iter().filter(is_selected));
    let find_failure = |case: &Case| {
        let error = check(case, &case.create_directory()).err()?;
        Some(format!("{case:?}: {:.60}", error.to_string()))
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(4).build().unwrap();
    let failures: Vec<_> = pool.install(|| cases.par_iter().filter_map(find_failure).collect());
    assert!(!cases.is_empty() && failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn own_key_starts_and_keeps_each_vote_log_whose_secret_remains() {
    check_cases(
        |_| true,
        |case, CaseDirectory { root, consortium, key, secret }| {
            let is_derived = *secret == StorageKey::new(key, consortium.committee.get_ledger_id());
            let has_secret = is_derived || case.has_file(SECRET_FILE);
            let is_replica = matches!(case.history, KeyHistory::Replica { .. });
            // No file names the key, and the ledger names another, as for a wrong key.
            if is_replica && !has_secret && case.has_file(LEDGER) && !case.has_file(OWNER_FILE) {
                ensure!(load_keys(root.path()).is_err(), "the start was accepted");
                return Ok(());
            }
            // Release 0.2.0 signed no rotation, so the validator uses its old key until it learns the set.
            let is_rotation_unknown = case.release == Release::Second
                && case.lost_names == [LEDGER, VOTE_LOG]
                && matches!(case.history, KeyHistory::Validator { is_unmoved: true, .. });
            load_keys(root.path())?;
            let keys = load_keys(root.path())?;
            let is_own_key = keys.secret.get_public_key() == key.get_public_key();
            ensure!(is_own_key != is_rotation_unknown, "is_own_key is {is_own_key}");
            if case.has_votes() && has_secret {
                let (_, recovery) =
                    VoteLog::open(Disk::default(), &root.path().join(VOTE_LOG), &keys.storage)?;
                let is_intact = matches!(recovery, Recovery::Records(it) if it.len() == 2);
                ensure!(is_intact, "the vote log is lost");
            }
            Ok(())
        },
    );
}

#[test]
fn other_key_is_refused_beside_votes_or_a_secret_file_and_changes_no_file() {
    check_cases(
        |_| true,
        |case, CaseDirectory { root, consortium, .. }| {
            let path = root.path();
            let has_next_key = path.join(DataDirectory::NEXT_KEY_FILE).exists();
            // Only a validator's key would overwrite the empty log of a replica.
            let has_empty_log = !case.has_votes() && case.has_file(VOTE_LOG);
            for (key, is_validator) in
                [(&SecretKey::generate(), false), (&consortium.validator_keys[1], true)]
            {
                if case.has_votes()
                    || path.join(SECRET_FILE).exists()
                    || has_empty_log && (is_validator || case.has_file(OWNER_FILE))
                    || has_next_key && case.has_file(LEDGER)
                {
                    replace_key_file(path, key);
                    let files = read_files(path);
                    ensure!(load_keys(path).is_err(), "accepted; is_validator is {is_validator}");
                    ensure!(read_files(path) == files, "a file has changed");
                }
            }
            Ok(())
        },
    );
}

/// The editor also writes every file that its key can authenticate.
#[test]
fn next_key_that_nobody_has_approved_is_never_used() {
    let is_selected = |case: &Case| {
        case.release == Release::Current
            && !matches!(case.history, KeyHistory::Validator { is_unmoved: true, .. })
    };
    check_cases(is_selected, |_, CaseDirectory { root, consortium, key, .. }| {
        let (path, ledger_id) = (root.path(), consortium.committee.get_ledger_id());
        let (editor_key, editor_secret) = (SecretKey::generate(), StorageKey::generate());
        write_key_file(&path.join(DataDirectory::NEXT_KEY_FILE), &editor_key)?;
        let content = StorageKey::new(&editor_key, ledger_id).wrap_keys([&editor_secret]);
        fs::write(path.join(SECRET_FILE), content)?;
        let mut succession = load_key_succession(path);
        succession.add_rotation(ledger_id, &SecretKey::generate(), editor_key.get_public_key());
        store_key_succession(path, &succession)?;
        if let Ok(OwnKeys { secret, storage }) = load_keys(path) {
            ensure!(secret.get_public_key() == key.get_public_key(), "it uses the editor's key");
            ensure!(storage != editor_secret, "it uses the editor's secret");
        }
        Ok(())
    });
}

/// Without the later sets, the live key looks like that of `init --join`.
#[test]
fn key_of_the_genesis_set_as_next_key_never_destroys_the_live_key() {
    let is_selected = |case: &Case| {
        matches!(case.history, KeyHistory::Validator { rotation_count: 1.., is_unmoved: false })
    };
    for has_succession in [true, false] {
        check_cases(is_selected, |case, CaseDirectory { root, consortium, key, .. }| {
            let (path, key_directory) = (root.path(), root.path().join("keys"));
            let [key_path, next_path] =
                [DataDirectory::KEY_FILE, DataDirectory::NEXT_KEY_FILE].map(|it| path.join(it));
            fs::create_dir(&key_directory)?;
            fs::rename(&key_path, key_directory.join("target"))?;
            let names = ["ledger/validator-sets.json", "vote-log/validator-sets.json"];
            for name in names.into_iter().chain((!has_succession).then_some("key-succession")) {
                _ = fs::remove_file(path.join(name));
            }
            let find_live_key = || find_key_file(&key_directory, key);
            // In the second attempt, the link leads to the file that the first has left.
            for _ in 0..2 {
                _ = [&key_path, &next_path].map(fs::remove_file);
                std::os::unix::fs::symlink(find_live_key().unwrap(), &key_path)?;
                write_key_file(&next_path, &consortium.validator_keys[1])?;
                let result = load_keys(path);
                ensure!(find_live_key().is_some(), "the live key is deleted");
                // Without the sets and the secret, no file may prove the owner.
                if has_succession && case.release > Release::Second && case.has_file(SECRET_FILE) {
                    let is_used = result?.secret.get_public_key() == key.get_public_key();
                    ensure!(is_used, "the live key is not in use");
                }
            }
            Ok(())
        });
    }
}

/// K1011. Both consortia have the first key of validator 0, and the other one has rotated it.
#[test]
fn data_volume_of_another_consortium_never_destroys_the_live_key() {
    let (own_set, own_root) = (TestConsortium::new(5, 1), TempDir::new().unwrap());
    let [own_path, key_directory] = ["data", "keys"].map(|name| own_root.path().join(name));
    let (key, target_path) = (&own_set.validator_keys[0], key_directory.join("target"));
    let link_key = |path: &Path| {
        fs::remove_file(path.join(DataDirectory::KEY_FILE)).unwrap();
        std::os::unix::fs::symlink(&target_path, path.join(DataDirectory::KEY_FILE)).unwrap();
    };
    init_data_directory(&own_path, &own_set.genesis, key, &NodeConfig::default()).unwrap();
    fs::create_dir(&key_directory).unwrap();
    write_key_file(&target_path, key).unwrap();
    link_key(&own_path);
    load_keys(&own_path).unwrap();

    let history = KeyHistory::Validator { rotation_count: 1, is_unmoved: true };
    let lost_names = Vec::new();
    let case = Case { release: Release::Current, history, has_random_secret: false, lost_names };
    let other_root = case.create_directory().root;
    // The editor lacks the live key, and so its signature of the next one.
    fs::remove_file(other_root.path().join("key-succession")).unwrap();
    link_key(other_root.path());
    _ = load_keys(other_root.path());
    let is_live_key = |path: PathBuf| {
        read_key_file(&path).is_ok_and(|it| it.get_public_key() == key.get_public_key())
    };
    assert!(read_files(&key_directory).into_keys().any(is_live_key), "the live key is deleted");
}

/// Returns the data directory of validator 0 before the move of its next key. Its `validator.key` links to
/// `target_path`, and so does `next-validator.key` to `next_target_path`, if there is one.
fn create_linked_rotation(target_path: &Path, next_target_path: Option<&Path>) -> CaseDirectory {
    let history = KeyHistory::Validator { rotation_count: 1, is_unmoved: true };
    let lost_names = Vec::new();
    let case = Case { release: Release::Current, history, has_random_secret: false, lost_names };
    let directory = case.create_directory();
    let links = [
        (DataDirectory::KEY_FILE, Some(target_path)),
        (DataDirectory::NEXT_KEY_FILE, next_target_path),
    ];
    for (name, target_path) in links.into_iter().filter_map(|(name, it)| Some((name, it?))) {
        let path = directory.root.path().join(name);
        if !target_path.exists() {
            fs::copy(&path, target_path).unwrap();
        }
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(target_path, path).unwrap();
    }
    directory
}

fn find_key_file(directory: &Path, key: &SecretKey) -> Option<PathBuf> {
    let has_key = |path: &PathBuf| {
        read_key_file(path).is_ok_and(|it| it.get_public_key() == key.get_public_key())
    };
    read_files(directory).into_keys().find(has_key)
}

/// The editor repeats its rotation with a link to the file that the last one has left.
#[test]
fn only_a_rotation_in_the_ledger_of_init_deletes_a_key_of_the_key_directory() {
    for (validator_count, is_next_key_linked) in [(4, false), (4, true), (5, false), (5, true)] {
        let (own_set, root) = (TestConsortium::new(validator_count, 1), TempDir::new().unwrap());
        let (key, key_directory) = (&own_set.validator_keys[0], root.path().join("keys"));
        let placement = KeyPlacement { key, key_directory: Some(&key_directory) };
        let (own_path, config) = (root.path().join("data"), NodeConfig::default());
        init_data_directory(&own_path, &own_set.genesis, placement, &config).unwrap();
        for attempt in 0..3 {
            let Some(target_path) = find_key_file(&key_directory, key) else { break };
            let next_target_path = key_directory.join(format!("next-{attempt}"));
            let next_target_path = is_next_key_linked.then_some(next_target_path.as_path());
            let CaseDirectory { root, consortium, .. } =
                create_linked_rotation(&target_path, next_target_path);
            load_keys(root.path()).unwrap();
            let is_own_ledger =
                consortium.committee.get_ledger_id() == own_set.committee.get_ledger_id();
            assert_eq!(is_own_ledger, validator_count == 4);
            assert_eq!(find_key_file(&key_directory, key).is_none(), is_own_ledger);
        }
    }
}

/// K1011. The key directory is one of release 0.4.0, and its first two starts have the editor's volume.
#[test]
fn foreign_data_volume_at_the_first_start_never_destroys_the_live_key() {
    let (own_set, key_directory) = (TestConsortium::new(5, 1), TempDir::new().unwrap());
    let (key, key_directory) = (&own_set.validator_keys[0], key_directory.path());
    write_key_file(&key_directory.join(DataDirectory::KEY_FILE), key).unwrap();
    for _ in 0..2 {
        let target_path = find_key_file(key_directory, key).unwrap();
        let next_target_path =
            key_directory.join(SecretKey::generate().get_public_key().to_string());
        load_keys(create_linked_rotation(&target_path, Some(&next_target_path)).root.path())
            .unwrap();
    }
    assert!(find_key_file(key_directory, key).is_some(), "the live key is deleted");
}
