use std::fs;
use std::time::Duration;

use kiravale_consensus::{Record, StateRecord};
use kiravale_ledger::{
    FileFault, FileOperation, Ledger, LedgerOptions, Recovery, VoteLog, store_committee,
};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::key_file::{read_key_file, write_key_file};
use tempfile::TempDir;

use super::*;
use crate::common::clock::{WallClock, store_held_step};
use crate::storage::hint_files::HintFiles;
use crate::storage::last_vote_log::record_vote;
use crate::storage::log_recovery::replace_log_key;
use crate::{NodeConfig, init_data_directory, replace_storage_secret};

/// A data directory with one logged record, whose next key has replaced its own in the second set.
struct PendingRotation {
    consortium: TestConsortium,
    directory: TempDir,
    first_secret: StorageKey,
}

impl PendingRotation {
    fn new(has_current_format: bool) -> Self {
        let (first_set, directory) = (TestConsortium::new(4, 1), tempfile::tempdir().unwrap());
        let (path, key) = (directory.path(), &first_set.validator_keys[0]);
        let consortium = rotate_first_key(&first_set);
        init_data_directory(path, &consortium.genesis, key, &NodeConfig::default()).unwrap();
        store_committee(&Disk::default(), &path.join("vote-log"), consortium.committee.clone())
            .unwrap();
        let first_secret = StorageKey::new(key, consortium.committee.get_ledger_id());
        let (mut log, _) =
            VoteLog::open(Disk::default(), &path.join("vote-log"), &first_secret).unwrap();
        log.rotate([Record::State(StateRecord::Started(7)).encode()]).unwrap();
        if has_current_format {
            let options = LedgerOptions { key: first_secret.clone(), ..Default::default() };
            Ledger::open(&path.join("ledger"), consortium.committee.clone(), options).unwrap();
        }
        write_key_file(&path.join(DataDirectory::NEXT_KEY_FILE), &consortium.validator_keys[0])
            .unwrap();
        Self { consortium, directory, first_secret }
    }

    fn load_secret(&self) -> Result<StorageKey> {
        Ok(DataDirectory::open(self.directory.path())?
            .load_keys(&self.consortium.committee)?
            .storage)
    }

    /// Completes the rotation, and returns a secret that only the secret file holds.
    fn store_random_secret(&self) -> StorageKey {
        replace_storage_secret(self.directory.path()).unwrap();
        let secret = self.load_secret().unwrap();
        assert_ne!(secret, self.derive_next_secret());
        secret
    }

    fn derive_next_secret(&self) -> StorageKey {
        StorageKey::new(
            &self.consortium.validator_keys[0],
            self.consortium.committee.get_ledger_id(),
        )
    }

    fn has_record_under(&self, secret: &StorageKey) -> bool {
        let path = self.directory.path().join("vote-log");
        let (_, recovery) = VoteLog::open(Disk::default(), &path, secret).unwrap();
        matches!(recovery, Recovery::Records(records) if records.len() == 1)
    }
}

/// Returns the next set, in which validator 0 has another key.
fn rotate_first_key(set: &TestConsortium) -> TestConsortium {
    let names = set.committee.get_validators().iter().map(|it| it.name.clone());
    let mut members = Vec::from_iter(names.zip(set.validator_keys.clone()));
    members[0].1 = SecretKey::generate();
    set.replace_validators(kiravale_types::Height(set.committee.get_number() + 1), members, None).0
}

/// Ends `change` at each of its file operations, and passes the secret of the later starts to `check`.
fn interrupt_each_step(
    create_directory: impl Fn() -> PendingRotation,
    change: impl Fn(&PendingRotation) -> bool,
    check: impl Fn(&PendingRotation, &StorageKey, bool),
) {
    for operation in [FileOperation::Write, FileOperation::Sync, FileOperation::Rename] {
        for call_index in 0.. {
            let test = create_directory();
            let path = test.directory.path().to_owned();
            let fault =
                FileFault { path, operation, call_indexes: call_index..u64::MAX }.inject_fault();
            let has_succeeded = change(&test);
            let has_failed_call = fault.has_failed_call();
            drop(fault);
            let secret = test.load_secret().unwrap();
            assert!(!test.directory.path().join(DataDirectory::NEXT_KEY_FILE).exists());
            assert_eq!(test.load_secret().unwrap(), secret);
            assert!(test.has_record_under(&secret), "{operation:?} failed from call {call_index}");
            check(&test, &secret, has_succeeded);
            if !has_failed_call {
                assert!(has_succeeded && call_index > 0);
                break;
            }
        }
    }
}

#[test]
fn rotation_replaces_the_secret_and_keeps_the_log_after_a_crash_at_any_step() {
    // What the first and the next key have wrapped before: nothing, a random secret, or as in release 0.4.0.
    for (has_random_secret, is_wrapped_by_next_key) in
        [(false, false), (true, false), (false, true)]
    {
        let create_directory = || {
            let test = PendingRotation::new(true);
            let (path, committee) = (test.directory.path(), &test.consortium.committee);
            if has_random_secret {
                let secret = StorageKey::generate();
                replace_log_key(path, committee, &test.first_secret, &secret, &Default::default())
                    .unwrap();
                fs::write(path.join(SECRET_FILE), test.first_secret.wrap_keys([&secret])).unwrap();
            } else if is_wrapped_by_next_key {
                let content = test.derive_next_secret().wrap_keys([&test.first_secret]);
                fs::write(path.join(SECRET_FILE), content).unwrap();
            }
            test
        };
        interrupt_each_step(
            create_directory,
            |test| {
                let has_succeeded = test.load_secret().is_ok();
                // An editor can keep the file of this moment, and put it back later.
                let content = fs::read(test.directory.path().join(SECRET_FILE)).unwrap_or_default();
                let secrets = test.derive_next_secret().unwrap_keys(&content).unwrap_or_default();
                assert!(
                    is_wrapped_by_next_key
                        || secrets.iter().all(|it| *it == test.derive_next_secret())
                );
                has_succeeded
            },
            |test, secret, _| {
                assert_eq!(*secret, test.derive_next_secret());
                assert!(!test.has_record_under(&test.first_secret));
            },
        );
    }
}

/// Without both directories, only `key-succession` proves the rotation.
#[test]
fn interrupted_rotation_survives_the_loss_of_the_ledger_and_the_log() {
    for call_index in 0.. {
        let test = PendingRotation::new(true);
        let path = test.directory.path();
        let key_files = [DataDirectory::KEY_FILE, DataDirectory::NEXT_KEY_FILE]
            .map(|name| (path.join(name), read_key_file(&path.join(name)).unwrap()));
        let (operation, call_indexes) = (FileOperation::Rename, call_index..u64::MAX);
        let fault = FileFault { path: path.to_owned(), operation, call_indexes }.inject_fault();
        _ = test.load_secret();
        let has_failed_call = fault.has_failed_call();
        drop(fault);
        // The move of the key is the last step, and no fault reaches it.
        for (path, key) in key_files {
            _ = fs::remove_file(&path);
            write_key_file(&path, &key).unwrap();
        }
        for name in ["ledger", "vote-log"] {
            fs::remove_dir_all(path.join(name)).unwrap();
        }
        let directory = DataDirectory::open(path).unwrap();
        let error = directory.load_keys(&directory.load_committee()).err();
        assert!(error.is_none(), "renames failed from call {call_index}: {error:?}");
        if !has_failed_call {
            assert!(call_index > 0);
            break;
        }
    }
}

#[test]
fn secret_file_that_only_an_unapproved_next_key_wraps_is_not_used() {
    let (test, editor_key) = (PendingRotation::new(true), SecretKey::generate());
    test.load_secret().unwrap();
    let (path, committee) = (test.directory.path(), &test.consortium.committee);
    write_key_file(&path.join(DataDirectory::NEXT_KEY_FILE), &editor_key).unwrap();
    let content =
        StorageKey::new(&editor_key, committee.get_ledger_id()).wrap_keys([&test.first_secret]);
    fs::write(path.join(SECRET_FILE), content).unwrap();
    assert_ne!(test.load_secret().ok(), Some(test.first_secret.clone()));
}

#[test]
fn secret_that_a_rotation_of_release_0_4_0_has_kept_stays_in_use() {
    let test = PendingRotation::new(true);
    let path = test.directory.path();
    fs::write(path.join(SECRET_FILE), test.derive_next_secret().wrap_keys([&test.first_secret]))
        .unwrap();
    fs::rename(path.join(DataDirectory::NEXT_KEY_FILE), path.join(DataDirectory::KEY_FILE))
        .unwrap();
    assert_eq!(test.load_secret().unwrap(), test.first_secret);
    assert!(test.has_record_under(&test.first_secret));
}

#[test]
fn rotation_that_an_earlier_release_began_keeps_the_log() {
    for has_converted_log in [false, true] {
        let create_directory = || {
            let test = PendingRotation::new(false);
            let committee = &test.consortium.committee;
            if has_converted_log {
                let next_secret = test.derive_next_secret();
                replace_log_key(
                    test.directory.path(),
                    committee,
                    &test.first_secret,
                    &next_secret,
                    &Default::default(),
                )
                .unwrap();
            }
            test
        };
        interrupt_each_step(
            create_directory,
            |test| test.load_secret().is_ok(),
            |test, _, _| assert!(!test.has_record_under(&test.first_secret)),
        );
    }
}

#[test]
fn replacement_keeps_the_log_after_a_crash_at_any_step() {
    interrupt_each_step(
        || PendingRotation::new(true),
        |test| replace_storage_secret(test.directory.path()).is_ok(),
        |test, _, has_succeeded| {
            assert!(!test.has_record_under(&test.first_secret));
            assert!(!has_succeeded || !test.has_record_under(&test.derive_next_secret()))
        },
    );
}

#[test]
fn replacement_refuses_the_substitute_of_an_unmounted_log() {
    let test = PendingRotation::new(true);
    let (path, secret) = (test.directory.path(), test.load_secret().unwrap());
    let log_path = path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let (mut log, _) = VoteLog::open(Disk::default(), &log_path, &secret).unwrap();
    log.rotate([Record::State(StateRecord::StateLost).encode()]).unwrap();
    drop(log);
    let error = replace_storage_secret(path).unwrap_err();
    assert!(error.to_string().contains("let the validator rejoin first"), "{error}");
    assert!(test.load_secret().unwrap() == secret);
}

#[test]
fn replacement_refuses_a_log_of_another_secret() {
    let test = PendingRotation::new(true);
    let (path, secret) = (test.directory.path(), test.load_secret().unwrap());
    let log_path = path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let (mut log, _) = VoteLog::open(Disk::default(), &log_path, &StorageKey::generate()).unwrap();
    log.rotate([Record::State(StateRecord::Started(7)).encode()]).unwrap();
    drop(log);
    replace_storage_secret(path).unwrap_err();
    assert!(test.load_secret().unwrap() == secret);
}

#[test]
fn replacement_keeps_a_clock_step_held_back_after_a_crash_at_any_step() {
    const STEP: Duration = Duration::from_secs(86_400);
    let assert_step_held = |test: &PendingRotation| {
        let path = test.directory.path();
        let keys = DataDirectory::read_unlocked(path).unwrap().read_storage_keys().unwrap();
        let clock = WallClock::load(path, &keys, Duration::ZERO);
        assert!(clock.read_time().get_held_step() > STEP / 2);
    };
    interrupt_each_step(
        || {
            let test = PendingRotation::new(true);
            store_held_step(test.directory.path(), &test.first_secret, STEP);
            test
        },
        |test| {
            let result = replace_storage_secret(test.directory.path());
            // A start loads the clock before it completes the replacement.
            assert_step_held(test);
            result.is_ok()
        },
        |test, _, _| assert_step_held(test),
    );
}

#[test]
fn key_file_that_is_overwritten_in_a_running_process_does_not_wrap_the_secret() {
    let test = PendingRotation::new(true);
    let secret = test.store_random_secret();
    let TestConsortium { committee, validator_keys, .. } = &test.consortium;
    let directory = DataDirectory::open(test.directory.path()).unwrap();
    directory.load_keys(committee).unwrap();
    let key_path = test.directory.path().join(DataDirectory::KEY_FILE);
    for key in [&SecretKey::generate(), &validator_keys[1], &validator_keys[0]] {
        fs::remove_file(&key_path).unwrap();
        write_key_file(&key_path, key).unwrap();
        let is_own_key = key.get_public_key() == validator_keys[0].get_public_key();
        assert_eq!(directory.load_keys(committee).is_ok(), is_own_key);
    }
    drop(directory);
    assert_eq!(test.load_secret().unwrap(), secret);
}

#[test]
fn vote_log_that_returns_after_a_rotation_is_intact() {
    for (has_substitute, has_restart) in [(false, false), (true, false), (true, true)] {
        let test = PendingRotation::new(true);
        let (path, committee) = (test.directory.path(), &test.consortium.committee);
        let [log_path, volume_path] = ["vote-log", "volume"].map(|name| path.join(name));
        fs::rename(&log_path, &volume_path).unwrap();
        fs::create_dir(&log_path).unwrap();
        if has_substitute {
            let (mut log, _) =
                VoteLog::open(Disk::default(), &log_path, &test.first_secret).unwrap();
            log.rotate([Record::State(StateRecord::StateLost).encode()]).unwrap();
        }
        let mut directory = DataDirectory::open(path).unwrap();
        directory.load_keys(committee).unwrap();
        if has_restart {
            drop(directory);
            test.load_secret().unwrap();
            directory = DataDirectory::open(path).unwrap();
        }
        fs::remove_dir_all(&log_path).unwrap();
        fs::rename(&volume_path, &log_path).unwrap();
        let secret = directory.load_keys(committee).unwrap().storage;
        assert!(test.has_record_under(&secret), "has_substitute is {has_substitute}");
        let content = fs::read(path.join(SECRET_FILE)).unwrap();
        assert_eq!(test.derive_next_secret().unwrap_keys(&content), Some(vec![secret]));
    }
}

#[test]
fn key_files_of_an_earlier_rotation_do_not_wrap_the_secret_of_a_running_process() {
    let test = PendingRotation::new(true);
    let (path, first_set) = (test.directory.path(), &test.consortium);
    let write_key = |name: &str, key: &SecretKey| {
        _ = fs::remove_file(path.join(name));
        write_key_file(&path.join(name), key).unwrap();
    };
    let next_set = rotate_first_key(first_set);
    let directory = DataDirectory::open(path).unwrap();
    directory.load_keys(&first_set.committee).unwrap();
    write_key(DataDirectory::NEXT_KEY_FILE, &next_set.validator_keys[0]);
    let secret = directory.load_keys(&next_set.committee).unwrap().storage;

    write_key(DataDirectory::KEY_FILE, &SecretKey::generate());
    write_key(DataDirectory::NEXT_KEY_FILE, &first_set.validator_keys[0]);
    assert!(directory.load_keys(&next_set.committee).is_err());
    assert!(test.has_record_under(&secret));
}

#[test]
fn process_keeps_its_secret_and_restores_the_file() {
    let test = PendingRotation::new(true);
    let secret = test.store_random_secret();
    let (path, committee) = (test.directory.path().join(SECRET_FILE), &test.consortium.committee);
    let directory = DataDirectory::open(test.directory.path()).unwrap();
    directory.load_keys(committee).unwrap();
    fs::remove_file(&path).unwrap();
    assert_eq!(directory.load_keys(committee).unwrap().storage, secret);
    for is_restored in [true, false] {
        assert_eq!(directory.secret_file.restore_file(&Disk::default()).unwrap(), is_restored);
    }
    drop(directory);

    let fault = FileFault { path, operation: FileOperation::Open, call_indexes: 0..u64::MAX }
        .inject_fault();
    assert!(test.load_secret().is_err(), "an outage was taken for a loss");
    drop(fault);
    assert_eq!(test.load_secret().unwrap(), secret);
}

#[test]
fn start_with_the_retired_key_keeps_the_secret_file() {
    let test = PendingRotation::new(true);
    let key_path = test.directory.path().join(DataDirectory::KEY_FILE);
    let retired_key = fs::read(&key_path).unwrap();
    let secret = test.store_random_secret();
    let current_key = fs::read(&key_path).unwrap();
    fs::write(&key_path, retired_key).unwrap();
    assert!(test.load_secret().unwrap_err().to_string().contains("belong to another key"));
    fs::write(&key_path, current_key).unwrap();
    assert_eq!(test.load_secret().unwrap(), secret);
}

/// Gives `test` a second intact log of `secret`, and returns the path of the one with the last vote.
fn unmount_log_over_substitute(test: &PendingRotation, secret: &StorageKey) -> PathBuf {
    let path = test.directory.path();
    let [log_path, volume_path] = ["vote-log", "volume"].map(|name| path.join(name));
    record_vote(&Disk::default(), &HintFiles::new(path), &Default::default()).unwrap();
    fs::rename(&log_path, &volume_path).unwrap();
    let mut log = VoteLog::create(Disk::default(), &log_path, secret).unwrap();
    log.rotate([Record::State(StateRecord::Started(3)).encode()]).unwrap();
    store_committee(&Disk::default(), &log_path, test.consortium.committee.clone()).unwrap();
    volume_path
}

fn read_stored_secrets(test: &PendingRotation) -> Vec<StorageKey> {
    let content = fs::read(test.directory.path().join(SECRET_FILE)).unwrap();
    test.derive_next_secret().unwrap_keys(&content).unwrap()
}

#[test]
fn hidden_log_of_the_same_key_does_not_complete_a_rotation() {
    let test = PendingRotation::new(true);
    let volume_path = unmount_log_over_substitute(&test, &test.first_secret);
    // The second start finds the substitute converted.
    assert_eq!(test.load_secret().unwrap(), test.load_secret().unwrap());
    let log_path = volume_path.with_file_name("vote-log");
    fs::remove_dir_all(&log_path).unwrap();
    fs::rename(volume_path, log_path).unwrap();
    let secret = test.load_secret().unwrap();
    assert!(test.has_record_under(&secret));
    assert_eq!(read_stored_secrets(&test), [secret]);
}

#[test]
fn replacement_refuses_a_hidden_log_of_the_same_key() {
    let test = PendingRotation::new(true);
    let secret = test.load_secret().unwrap();
    unmount_log_over_substitute(&test, &secret);
    let error = replace_storage_secret(test.directory.path()).unwrap_err();
    assert!(error.to_string().contains("another than that of the last vote"), "{error}");
    assert_eq!(read_stored_secrets(&test), [secret]);
}

/// Anybody who can write to the directory can provide such a key, and a log of its secret.
#[test]
fn key_that_no_set_has_had_authenticates_only_an_empty_log() {
    for (record_count, is_mounted) in [(0, true), (1, true), (1, false)] {
        let (test, key) = (PendingRotation::new(false), SecretKey::generate());
        let directory = tempfile::tempdir().unwrap();
        let (path, TestConsortium { genesis, committee, validator_keys, .. }) =
            (directory.path(), &test.consortium);
        init_data_directory(path, genesis, &key, &NodeConfig::default()).unwrap();
        let (log_path, volume_path) = (path.join("vote-log"), path.join("volume"));
        let secret = StorageKey::new(&key, committee.get_ledger_id());
        let (mut log, _) = VoteLog::open(Disk::default(), &log_path, &secret).unwrap();
        log.rotate(vec![Record::State(StateRecord::Started(7)).encode(); record_count]).unwrap();
        drop(log);
        write_key_file(&path.join(DataDirectory::NEXT_KEY_FILE), &validator_keys[0]).unwrap();
        let load_secret =
            || DataDirectory::open(path).unwrap().load_keys(committee).unwrap().storage;
        if !is_mounted {
            fs::rename(&log_path, &volume_path).unwrap();
            load_secret();
            fs::rename(&volume_path, &log_path).unwrap();
        }
        assert_eq!(load_secret(), test.derive_next_secret());
        assert!(!path.join(DataDirectory::NEXT_KEY_FILE).exists());
        let (_, recovery) = VoteLog::open(Disk::default(), &log_path, &load_secret()).unwrap();
        match recovery {
            Recovery::Records(records) => assert!(records.is_empty() && record_count == 0),
            Recovery::Lost(reason) => assert!(record_count > 0, "{reason}"),
        }
    }
}

#[test]
fn secret_file_from_before_the_rotation_refuses_no_start_and_loses_no_log() {
    let test = PendingRotation::new(true);
    let secret = test.load_secret().unwrap();
    let content = test.first_secret.wrap_keys([&test.first_secret]);
    fs::write(test.directory.path().join(SECRET_FILE), content).unwrap();
    assert_eq!(test.load_secret().unwrap(), secret);
    assert!(test.has_record_under(&secret));
}

#[test]
fn log_that_release_0_4_0_has_kept_under_an_unmoved_key_of_no_set_is_intact_at_each_start() {
    let (test, key) = (PendingRotation::new(false), SecretKey::generate());
    let (path, TestConsortium { committee, .. }) = (test.directory.path(), &test.consortium);
    let secret = StorageKey::new(&key, committee.get_ledger_id());
    replace_log_key(path, committee, &test.first_secret, &secret, &Default::default()).unwrap();
    let open_ledger = |key| {
        let options = LedgerOptions { key, ..Default::default() };
        Ledger::open(&path.join("ledger"), committee.clone(), options).unwrap();
    };
    open_ledger(secret.clone());
    fs::write(path.join(SECRET_FILE), test.derive_next_secret().wrap_keys([&secret])).unwrap();
    for _ in 0..2 {
        // Both key files are as before, because the first is a read-only mount.
        for name in [DataDirectory::KEY_FILE, DataDirectory::NEXT_KEY_FILE, "owner-public-key"] {
            _ = fs::remove_file(path.join(name));
        }
        write_key_file(&path.join(DataDirectory::KEY_FILE), &key).unwrap();
        let next_key = &test.consortium.validator_keys[0];
        write_key_file(&path.join(DataDirectory::NEXT_KEY_FILE), next_key).unwrap();
        assert_eq!(test.load_secret().unwrap(), test.derive_next_secret());
        assert!(test.has_record_under(&test.derive_next_secret()));
        open_ledger(test.derive_next_secret());
    }
}
