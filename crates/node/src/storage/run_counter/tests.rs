use std::fs;
use std::process::Command;

use kiravale_ledger::{DamageLog, FileFault, FileOperation, StorageKey, VoteLog};
use kiravale_types::fixtures::TestConsortium;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::*;
use crate::storage::hint_files::HintFiles;
use crate::storage::last_vote_log::{TOKEN_FILE, record_missing_log, record_vote};
use crate::storage::state_replacement::replace_state;
use crate::storage::substitute_log::update_links;
use crate::storage::vote_recorder::VoteRecorder;
use crate::{KeyPlacement, NodeConfig, init_data_directory};

/// The token of a run whose clock was centuries ahead.
const FUTURE_TOKEN: u64 = u64::MAX / 2;
const OPERATIONS: [FileOperation; 3] =
    [FileOperation::Write, FileOperation::Sync, FileOperation::Rename];

/// Has the key directory `keys`, the data directory `data`, and their copies.
struct Host {
    root: TempDir,
    consortium: TestConsortium,
}

impl Host {
    fn new() -> Self {
        let host = Self { root: TempDir::new().unwrap(), consortium: TestConsortium::new(4, 1) };
        host.init_directory("data");
        host
    }

    fn init_directory(&self, name: &str) {
        let TestConsortium { genesis, validator_keys, .. } = &self.consortium;
        let path = self.get_path("keys");
        let placement = KeyPlacement { key: &validator_keys[0], key_directory: Some(&path) };
        init_data_directory(&self.get_path(name), genesis, placement, &NodeConfig::default())
            .unwrap();
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().canonicalize().unwrap().join(name)
    }

    fn get_ledger_id(&self) -> &Digest {
        self.consortium.committee.get_ledger_id()
    }

    fn get_counter_path(&self) -> PathBuf {
        find_counter_path(&self.get_path("data"), self.get_ledger_id()).unwrap().unwrap()
    }

    fn copy_directory(&self, source: &str, destination: &str) {
        let paths = [source, destination].map(|name| self.get_path(name));
        _ = fs::remove_dir_all(&paths[1]);
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }

    fn store_future_token(&self) {
        add_log_token(&Disk::default(), &self.get_path("data"), FUTURE_TOKEN).unwrap();
    }

    fn create_log(&self, name: &str) {
        let path = self.get_path(name).join(DataDirectory::VOTE_LOG_DIRECTORY);
        VoteLog::create(Disk::default(), &path, &StorageKey::PUBLIC).unwrap();
    }

    fn create_recorder(&self, name: &str) -> VoteRecorder {
        let directory = DataDirectory::read_unlocked(&self.get_path(name)).unwrap();
        VoteRecorder::new(&directory, Disk::default(), DamageLog::default())
    }

    fn run_with_vote(&self, name: &str) {
        self.create_recorder(name).record_votes(|handle_votes| handle_votes()).unwrap();
    }

    /// Returns whether the vote was sent. No call follows a failed one, so the files are those of a crash.
    fn run_with_fault(&self, name: &str, operation: FileOperation, call_index: u64) -> bool {
        let (recorder, call_indexes) = (self.create_recorder(name), call_index..u64::MAX);
        let _fault = FileFault { path: self.get_path(""), operation, call_indexes }.inject_fault();
        recorder.record_votes(|handle_votes| handle_votes()).is_ok()
    }

    fn is_refused(&self, name: &str) -> bool {
        let error = check_run_counter(&self.get_path(name), self.get_ledger_id()).err();
        error.inspect(|it| assert!(it.to_string().contains("outdated copy"), "{it:#}")).is_some()
    }
}

#[test]
fn copy_is_refused_once_another_directory_has_voted() {
    for (earlier_run_count, (voter, other)) in
        [0, 1, 3].into_iter().flat_map(|it| [(it, ("data", "copy")), (it, ("copy", "data"))])
    {
        let host = Host::new();
        (0..earlier_run_count).for_each(|_| host.run_with_vote("data"));
        host.copy_directory("data", "copy");
        assert!(!host.is_refused(voter) && !host.is_refused(other));
        host.run_with_vote(voter);
        assert!(!host.is_refused(voter) && host.is_refused(other));
    }
}

#[test]
fn snapshot_of_a_running_validator_is_refused_after_later_votes() {
    let host = Host::new();
    let run_log = |handle_votes: &mut dyn FnMut() -> io::Result<()>| {
        handle_votes()?;
        host.copy_directory("data", "snapshot");
        handle_votes()
    };
    host.create_recorder("data").record_votes(run_log).unwrap();
    assert!(!host.is_refused("data") && host.is_refused("snapshot"));
}

/// With tokens ahead of the clock, only the reservation orders those of two directories.
#[test]
fn crash_at_any_step_refuses_no_current_directory_and_admits_no_outdated_one() {
    for operation in OPERATIONS {
        let has_completed = |call_index| {
            let host = Host::new();
            host.store_future_token();
            host.run_with_vote("data");
            host.copy_directory("data", "copy");
            let is_sent = (0..8).any(|_| host.run_with_fault("copy", operation, call_index));
            assert!(!host.is_refused("copy"), "{operation:?} {call_index}");
            if !host.is_refused("data") {
                assert!(!is_sent, "{operation:?} {call_index}");
                host.run_with_vote("data");
                assert!(host.is_refused("copy"), "{operation:?} {call_index}");
            }
            is_sent
        };
        assert!((0..20).position(has_completed).unwrap() >= 4, "an advance writes four files");
    }
}

#[test]
fn random_copies_and_crashes_admit_only_directories_with_every_sent_vote() {
    const NAMES: [&str; 3] = ["data", "first", "second"];
    for seed in 0..4 {
        let (host, mut random) = (Host::new(), StdRng::seed_from_u64(seed));
        host.store_future_token();
        NAMES[1..].iter().for_each(|name| host.copy_directory("data", name));
        let (mut vote_counts, mut sent_count, mut last_index) = ([0; 3], 0, 0);
        for _ in 0..30 {
            let (index, offset) = (random.random_range(0..3), random.random_range(1..3));
            if index != last_index && random.random_bool(0.5) {
                host.copy_directory(NAMES[(index + offset) % 3], NAMES[index]);
                vote_counts[index] = vote_counts[(index + offset) % 3];
            } else if !host.is_refused(NAMES[index]) {
                assert_eq!(vote_counts[index], sent_count, "seed {seed}");
                let operation = OPERATIONS[random.random_range(0..3)];
                sent_count += u32::from(host.run_with_fault(
                    NAMES[index],
                    operation,
                    random.random_range(0..12),
                ));
                (vote_counts[index], last_index) = (sent_count, index);
            }
            assert!(!host.is_refused(NAMES[last_index]), "seed {seed}");
        }
    }
}

#[test]
fn lost_or_old_counter_refuses_nothing_and_the_next_vote_renews_it() {
    for is_lost in [false, true] {
        let host = Host::new();
        host.run_with_vote("data");
        let (path, content) = (host.get_counter_path(), fs::read(host.get_counter_path()).unwrap());
        host.run_with_vote("data");
        host.copy_directory("data", "copy");
        if is_lost { fs::remove_file(path) } else { fs::write(path, content) }.unwrap();
        assert!(!host.is_refused("data"));
        host.run_with_vote("data");
        assert!(!host.is_refused("data") && host.is_refused("copy"));
    }
}

#[test]
fn invalid_counter_is_an_error_that_names_its_remedy() {
    let host = Host::new();
    fs::write(host.get_counter_path(), "?").unwrap();
    let error = check_run_counter(&host.get_path("data"), host.get_ledger_id()).unwrap_err();
    assert!(error.to_string().contains("delete the file"), "{error}");
}

#[test]
fn counter_of_another_ledger_is_ignored() {
    let mut host = Host::new();
    host.run_with_vote("data");
    host.consortium = TestConsortium::new(5, 1);
    host.init_directory("other");
    assert!(has_log_file(&host.get_path("other")) && !host.is_refused("other"));
}

#[test]
fn init_after_a_vote_creates_no_log_and_the_log_of_the_rejoin_can_restart() {
    let host = Host::new();
    host.init_directory("unused");
    assert!(has_log_file(&host.get_path("unused")));
    host.run_with_vote("data");
    host.init_directory("new");
    assert!(!has_log_file(&host.get_path("new")) && !host.is_refused("new"));
    for name in ["unused", "new"] {
        admit_replacement_log(&Disk::default(), &host.get_path(name), host.get_ledger_id())
            .unwrap();
    }
    host.create_log("new");
    assert!(host.is_refused("unused") && !host.is_refused("new"));
}

#[test]
fn old_log_in_the_current_data_directory_is_lost_and_not_refused() {
    let host = Host::new();
    host.run_with_vote("data");
    host.copy_directory("data/vote-log", "old-log");
    host.run_with_vote("data");
    host.copy_directory("old-log", "data/vote-log");
    // A copy of the data directory has other directory ids than its record names.
    host.copy_directory("data", "copy");
    for name in ["data", "copy"] {
        assert!(!host.is_refused(name) && is_log_outdated(&host.get_path(name)).unwrap(), "{name}");
    }
}

#[test]
fn old_data_directory_with_the_current_log_is_accepted() {
    let host = Host::new();
    host.run_with_vote("data");
    host.copy_directory("data", "copy");
    host.run_with_vote("data");
    host.copy_directory("data/vote-log", "copy/vote-log");
    assert!(!host.is_refused("copy") && !is_log_outdated(&host.get_path("copy")).unwrap());
}

/// A start could copy the linked log to `vote-log/`, and give it a new token.
#[test]
fn outdated_directory_with_only_a_linked_log_is_refused() {
    let host = Host::new();
    host.run_with_vote("data");
    update_links(&Disk::default(), &host.get_path("data"), true).unwrap();
    host.copy_directory("data", "copy");
    fs::rename(host.get_path("data/vote-log"), host.get_path("hidden")).unwrap();
    assert!(!host.is_refused("data"));
    host.run_with_vote("copy");
    assert!(host.is_refused("data"));
}

/// K1060. It uses no run counter. The old log returns in a directory with the id of the current one.
#[test]
fn log_from_before_its_loss_is_outdated_although_its_clock_was_ahead() {
    for is_restore in [true, false] {
        let host = Host::new();
        let (path, disk, log) = (host.get_path("data"), Disk::default(), DamageLog::default());
        let (files, log_path) = (HintFiles::new(&path), path.join("vote-log"));
        // It keeps the directory, like a mount point.
        fs::create_dir(log_path.join("lost+found")).unwrap();
        host.store_future_token();
        record_vote(&disk, &files, &log).unwrap();
        let old_tokens = fs::read(path.join(TOKEN_FILE)).unwrap();
        if is_restore {
            let build_ledger = |staging_path: &Path| {
                Ok(["segments", "index"].map(|name| {
                    fs::create_dir_all(staging_path.join("ledger").join(name)).unwrap()
                }))
            };
            replace_state(&path, None, build_ledger).unwrap();
        } else {
            fs::remove_file(path.join(TOKEN_FILE)).unwrap();
            record_missing_log(&disk, &files, &log).unwrap();
        }
        assert!(!path.join(TOKEN_FILE).exists());
        record_vote(&disk, &files, &log).unwrap();
        assert!(!is_log_outdated(&path).unwrap());
        fs::write(path.join(TOKEN_FILE), old_tokens).unwrap();
        assert!(is_log_outdated(&path).unwrap(), "is_restore is {is_restore}");
    }
}
