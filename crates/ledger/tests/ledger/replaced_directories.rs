//! An open store changes no directory that replaces its own, and cuts no history that appears in it.

use std::fs;
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use kiravale_ledger::{CheckHandler, Damage, DamageLog, Disk, ScanError, VerifiedRange, VoteLog};

use crate::repair::Peer;
use crate::support::*;

const BLOCK_COUNT: u64 = 120;

fn read_files(directory: &Path) -> Vec<(Vec<u8>, PathBuf)> {
    let names = list_files(directory).into_iter();
    names.map(|name| (fs::read(directory.join(&name)).unwrap(), name)).collect()
}

#[test]
fn directory_that_appears_after_the_start_is_not_changed() {
    let source = TestLedger::new(BLOCK_COUNT).reopen_ledger();
    let names = ["data", "data/ledger", "data/ledger/segments"];
    for (name, is_link) in itertools::iproduct!(names, [false, true]) {
        let root = create_directory();
        let [ledger_path, path, volume_path] =
            ["data/ledger", name, "volume"].map(|name| root.path().join(name));
        fs::create_dir_all(&ledger_path).unwrap();
        fs::rename(copy_directory(source.directory.path()).path(), &ledger_path).unwrap();
        fs::rename(&path, &volume_path).unwrap();
        let files = read_files(&volume_path);
        let ledger = open_ledger(&ledger_path, build_options());
        fs::rename(&path, root.path().join("hidden")).unwrap();
        match is_link {
            true => symlink(&volume_path, &path).unwrap(),
            false => fs::rename(&volume_path, &path).unwrap(),
        }
        let result = ledger.get_reader().create_checker(Peer::new(&source)).check_ledger(None);
        assert!(read_files(&path) == files, "{name} was changed");
        assert!(result.is_err() && ledger.get_syncer().sync().is_err());
        drop(ledger);
        assert_contents(&open_ledger(&ledger_path, build_options()), &source.blocks);
    }
}

#[test]
fn history_that_is_copied_into_an_open_ledger_is_recovered() {
    let source = TestLedger::new(BLOCK_COUNT).reopen_ledger();
    let orders = [["segments", "certificates"], ["certificates", "segments"]];
    for (prefixes, keeps_inodes) in itertools::iproduct!(orders, [false, true]) {
        let mut test = TestLedger::new(0);
        for prefix in prefixes {
            let files = read_files(source.directory.path()).into_iter();
            for (content, name) in files.filter(|(_, name)| name.starts_with(prefix)) {
                let path = test.directory.path().join(name);
                if !keeps_inodes && path.exists() {
                    fs::remove_file(&path).unwrap();
                }
                fs::write(path, content).unwrap();
            }
            drop(test.ledger.get_reader().create_checker(Peer::new(&source)).check_ledger(None));
            test = test.reopen_ledger();
        }
        assert_contents(&test.ledger, &source.blocks);
    }
}

#[test]
fn start_without_the_segments_keeps_the_durable_length() {
    let (directory, _) = TestLedger::new(BLOCK_COUNT).reopen_ledger().close_ledger();
    let expected_length = open_source(directory.path()).get_durable_bytes().unwrap();
    fs::remove_dir_all(directory.path().join("segments")).unwrap();
    for _ in 0..2 {
        drop(open_ledger(directory.path(), build_options()));
        assert_eq!(open_source(directory.path()).get_durable_bytes().unwrap(), expected_length);
    }
}

#[test]
fn vote_log_fails_instead_of_changing_another_directory() {
    for is_rotation in [true, false] {
        let (root, key) = (create_directory(), build_options().key);
        let [path, volume_path] = ["vote-log", "volume"].map(|name| root.path().join(name));
        for path in [&path, &volume_path] {
            VoteLog::create(Disk::default(), path, &key).unwrap();
        }
        let files = read_files(&volume_path);
        let disk = Disk::default().pin_directories(&[&path]).unwrap();
        let (mut log, _) = VoteLog::open(disk, &path, &key).unwrap();
        fs::rename(&path, root.path().join("hidden")).unwrap();
        fs::rename(&volume_path, &path).unwrap();
        let result = match is_rotation {
            true => log.rotate::<[Bytes; 0]>([]).and_then(|pruner| pruner.prune()),
            false => log.append(["vote".into()]).and_then(|()| log.sync()),
        };
        assert!(read_files(&path) == files);
        result.unwrap_err();
    }
}

/// Puts an empty directory at `path` after a number of reads.
struct Outage {
    path: PathBuf,
    hidden_path: PathBuf,
    remaining_call_count: i64,
}

impl CheckHandler for Outage {
    fn handle_progress(&mut self, _: u64) -> io::Result<()> {
        match std::mem::replace(&mut self.remaining_call_count, 0) {
            0 => {}
            1 => fs::rename(&self.path, &self.hidden_path)
                .and_then(|()| fs::create_dir(&self.path))?,
            count => self.remaining_call_count = count - 1,
        }
        Ok(())
    }

    fn fetch_range(&mut self, damage: &Damage) -> Result<VerifiedRange, ScanError> {
        panic!("the check took an outage of {:?} for damage: {}", self.path, damage.corruption)
    }
}

/// The check must not even see damage, because the directory may be back before that is recorded.
#[test]
fn outage_that_begins_at_any_step_of_a_check_is_no_finding() {
    let (template, _) = TestLedger::new(60).reopen_ledger().close_ledger();
    for name in ["ledger", "ledger/segments", "ledger/index"] {
        for call_count in 1.. {
            let root = create_directory();
            let [ledger_path, path, hidden_path] =
                ["ledger", name, "hidden"].map(|name| root.path().join(name));
            fs::rename(copy_directory(template.path()).path(), &ledger_path).unwrap();
            let ledger = open_ledger(&ledger_path, build_options());
            let outage = Outage { path, hidden_path, remaining_call_count: call_count };
            let mut checker = ledger.get_reader().create_checker(outage);
            let result = checker.scrub_ledger();
            let damage_log = ledger.get_reader().get_damage_log().clone();
            assert_eq!(damage_log.take_record(), None, "{name}, call {call_count}: {result:?}");
            assert!(!matches!(result, Err(ScanError::Corrupt(_))), "{name}: {result:?}");
            if checker.get_handler().remaining_call_count > 0 {
                assert!(result.is_ok() && call_count > 3);
                break;
            }
        }
    }
}

#[test]
fn damage_log_ignores_findings_only_during_an_outage() {
    let root = create_directory();
    let [path, hidden_path] = ["vote-log", "hidden"].map(|name| root.path().join(name));
    fs::create_dir(&path).unwrap();
    let log = DamageLog::default().bind_to_disk(Disk::default().pin_directories(&[&path]).unwrap());
    fs::rename(&path, &hidden_path).unwrap();
    log.record_file(Path::new("during"));
    fs::rename(&hidden_path, &path).unwrap();
    log.record_file(Path::new("after"));
    assert_eq!(log.take_record().unwrap().files, ["after"]);
}
