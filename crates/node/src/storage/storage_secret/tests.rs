use std::fs;

use kiravale_consensus::{Record, StateRecord};
use kiravale_ledger::{FileFault, FileOperation, Ledger, LedgerOptions, Recovery, VoteLog};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::key_file::write_key_file;
use tempfile::TempDir;

use super::*;
use crate::{NodeConfig, init_data_directory, replace_storage_secret};

/// A data directory with one logged record, whose next key is a validator's and whose own key is not.
struct PendingRotation {
    consortium: TestConsortium,
    directory: TempDir,
    first_secret: StorageKey,
}

impl PendingRotation {
    fn new(has_current_format: bool) -> Self {
        let (consortium, directory) = (TestConsortium::new(4, 1), tempfile::tempdir().unwrap());
        let (path, key) = (directory.path(), SecretKey::generate());
        init_data_directory(path, &consortium.genesis, &key, &NodeConfig::default()).unwrap();
        let first_secret = StorageKey::new(&key, consortium.committee.get_ledger_id());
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

    fn has_record_under(&self, secret: &StorageKey) -> bool {
        let path = self.directory.path().join("vote-log");
        let (_, recovery) = VoteLog::open(Disk::default(), &path, secret).unwrap();
        matches!(recovery, Recovery::Records(records) if records.len() == 1)
    }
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
fn rotation_keeps_the_secret_after_a_crash_at_any_step() {
    interrupt_each_step(
        || PendingRotation::new(true),
        |test| test.load_secret().is_ok(),
        |test, secret, _| assert_eq!(*secret, test.first_secret),
    );
}

#[test]
fn rotation_that_an_earlier_release_began_keeps_the_log() {
    for has_converted_log in [false, true] {
        let create_directory = || {
            let test = PendingRotation::new(false);
            let TestConsortium { committee, validator_keys, .. } = &test.consortium;
            if has_converted_log {
                let next_secret = StorageKey::new(&validator_keys[0], committee.get_ledger_id());
                replace_log_key(test.directory.path(), committee, &test.first_secret, &next_secret)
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
            assert!(!has_succeeded || !test.has_record_under(&test.first_secret))
        },
    );
}

#[test]
fn process_keeps_its_secret_and_restores_the_file() {
    let test = PendingRotation::new(true);
    let (path, committee) = (test.directory.path().join(SECRET_FILE), &test.consortium.committee);
    let directory = DataDirectory::open(test.directory.path()).unwrap();
    directory.load_keys(committee).unwrap();
    fs::remove_file(&path).unwrap();
    assert_eq!(directory.load_keys(committee).unwrap().storage, test.first_secret);
    for is_restored in [true, false] {
        assert_eq!(directory.secret_file.restore_file(&Disk::default()).unwrap(), is_restored);
    }
    drop(directory);

    let fault = FileFault { path, operation: FileOperation::Open, call_indexes: 0..u64::MAX }
        .inject_fault();
    assert!(test.load_secret().is_err(), "an outage was taken for a loss");
    drop(fault);
    assert_eq!(test.load_secret().unwrap(), test.first_secret);
}
