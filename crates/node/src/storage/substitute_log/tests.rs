use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use kiravale_ledger::{FileFault, FileOperation, Recovery, StorageKey, emulate_power_loss};
use tempfile::TempDir;

use super::*;
use crate::storage::directory_guard::DirectoryGuard;
use crate::storage::last_vote_log::{LAST_VOTE_LOG_FILE, TOKEN_FILE, is_log_outdated, record_vote};

const KEY: &StorageKey = &StorageKey::PUBLIC;
const VOLUME_VOTE: u8 = 1;
const LAST_VOTE: u8 = 3;

/// A validator has voted on its volume, and then in two files of a substitute. Each vote is one byte.
struct Outage {
    root: TempDir,
    /// That of the process which has run without the volume.
    guard: DirectoryGuard,
    log: VoteLog,
}

impl Outage {
    fn new() -> Self {
        let root = TempDir::new().unwrap();
        let (path, log_path) = (root.path(), root.path().join("vote-log"));
        let run_process = |vote| {
            let (guard, disk) = (DirectoryGuard::new(path), Disk::default());
            let create_log = || Ok(VoteLog::create(disk.clone(), &log_path, KEY)?);
            let mut log = guard.guard_recovery(&disk, &DamageLog::default(), create_log).unwrap();
            update_links(&disk, path, is_substitute(path).unwrap()).unwrap();
            log.track_votes(guard.vote_tracker.clone(), |_| true);
            append_vote(&mut log, vote);
            record_vote(&disk, &guard.hint_files, &DamageLog::default()).unwrap();
            (guard, log)
        };
        run_process(VOLUME_VOTE);
        assert!(!path.join(LINK_DIRECTORY).exists());
        set_write_time(&log_path, SystemTime::now() - Duration::from_secs(3600));
        fs::rename(&log_path, path.join("volume")).unwrap();
        let (guard, mut log) = run_process(2);
        log.rotate([[Bytes::from_static(&[2])]]).unwrap();
        update_links(&Disk::default(), path, is_substitute(path).unwrap()).unwrap();
        append_vote(&mut log, LAST_VOTE);
        Self { root, guard, log }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn mount_volume(&self) {
        fs::rename(self.get_path("vote-log"), self.get_path("hidden")).unwrap();
        fs::rename(self.get_path("volume"), self.get_path("vote-log")).unwrap();
    }

    fn restore_log(&self) -> io::Result<()> {
        let files = HintFiles::new(self.root.path());
        restore_linked_log(&Disk::default(), &files, &DamageLog::default())
    }

    /// Returns the last vote that a new process finds, or `None` if its log is lost.
    fn restart_process(&self) -> Option<u8> {
        self.restore_log().unwrap();
        match VoteLog::open(Disk::default(), &self.get_path("vote-log"), KEY).unwrap().1 {
            Recovery::Records(records) => Some(records.last().unwrap()[0]),
            Recovery::Lost(_) => None,
        }
    }
}

fn append_vote(log: &mut VoteLog, vote: u8) {
    log.append([Bytes::from(vec![vote])]).and_then(|()| log.sync()).unwrap();
}

fn set_write_time(directory: &Path, time: SystemTime) {
    for entry in fs::read_dir(directory).unwrap() {
        File::open(entry.unwrap().path()).unwrap().set_modified(time).unwrap();
    }
}

#[test]
fn process_that_starts_after_the_mount_finds_the_last_vote() {
    let outage = Outage::new();
    outage.mount_volume();
    assert_eq!(outage.restart_process(), Some(LAST_VOTE));
    let path = outage.root.path();
    update_links(&Disk::default(), path, is_substitute(path).unwrap()).unwrap();
    assert!(!outage.get_path(LINK_DIRECTORY).exists());
}

#[test]
fn links_that_may_be_out_of_date_replace_no_log() {
    let edits: [fn(&mut Outage); 3] = [
        // A crash follows a rotation at once.
        |it| drop(it.log.rotate([[Bytes::from_static(&[LAST_VOTE])]]).unwrap()),
        // The data volume is back from a snapshot, and the log's volume has later votes.
        |it| set_write_time(&it.get_path("volume"), SystemTime::now() + Duration::from_secs(3600)),
        // The links are those of a third directory, in which the validator has not voted.
        |it| {
            fs::rename(it.get_path("vote-log"), it.get_path("last")).unwrap();
            VoteLog::create(Disk::default(), &it.get_path("vote-log"), KEY).unwrap();
            update_links(&Disk::default(), it.root.path(), true).unwrap();
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut outage = Outage::new();
        edit(&mut outage);
        outage.mount_volume();
        assert_eq!(outage.restart_process(), Some(VOLUME_VOTE), "edit {index}");
    }
}

/// The copy is made by the process that has voted, or by the next one.
#[test]
fn power_loss_during_or_after_the_copy_leaves_the_last_vote() {
    for is_same_process in [true, false] {
        for operation in [FileOperation::Write, FileOperation::Sync, FileOperation::Rename] {
            for call_index in 0.. {
                let outage = Outage::new();
                outage.mount_volume();
                let (path, call_indexes) = (outage.root.path().to_owned(), call_index..u64::MAX);
                let fault = FileFault { path, operation, call_indexes }.inject_fault();
                let (disk, damage_log) = (Disk::default(), DamageLog::default());
                let has_copied = match is_same_process {
                    true => outage.guard.guard_recovery(&disk, &damage_log, || Ok(())).is_ok(),
                    false => outage.restore_log().is_ok(),
                };
                let has_failed_call = fault.has_failed_call();
                drop(fault);
                emulate_power_loss(outage.root.path()).unwrap();
                let label =
                    format!("{is_same_process}, {operation:?} failed from call {call_index}");
                assert!(has_failed_call || !is_last_vote_elsewhere(outage.root.path()).unwrap());
                assert_eq!(outage.restart_process(), Some(LAST_VOTE), "{label}");
                assert!(!is_log_outdated(outage.root.path()).unwrap(), "{label}");
                if !has_failed_call {
                    assert!(has_copied && call_index > 0, "{label}");
                    break;
                }
            }
        }
    }
}

#[test]
fn symbolic_link_in_place_of_the_links_is_not_followed() {
    for name in [LINK_DIRECTORY, "vote-log-links.tmp"] {
        let outage = Outage::new();
        fs::rename(outage.get_path(LINK_DIRECTORY), outage.get_path("outside")).unwrap();
        std::os::unix::fs::symlink("outside", outage.get_path(name)).unwrap();
        let list_files = || Disk::default().list_files(&outage.get_path("outside")).unwrap();
        let names = list_files();
        outage.mount_volume();
        assert_eq!(outage.restart_process(), Some(VOLUME_VOTE));
        update_links(&Disk::default(), outage.root.path(), true).unwrap();
        assert_eq!(list_files(), names);
    }
}

/// The hidden files stay an intact log, because the copy reaches only their links.
#[test]
fn substitute_is_outdated_at_the_next_outage() {
    let outage = Outage::new();
    let is_outdated = || is_log_outdated(outage.root.path()).unwrap();
    assert!(!is_outdated());
    outage.mount_volume();
    assert!(is_outdated());
    assert_eq!(outage.restart_process(), Some(LAST_VOTE));
    assert!(!is_outdated());
    fs::rename(outage.get_path("vote-log"), outage.get_path("volume")).unwrap();
    fs::rename(outage.get_path("hidden"), outage.get_path("vote-log")).unwrap();
    assert_eq!(outage.restart_process(), Some(LAST_VOTE));
    assert!(is_outdated());
}

#[test]
fn copy_is_current_only_until_a_later_process_votes() {
    for has_later_vote in [false, true] {
        let outage = Outage::new();
        let [path, copy_path] = ["vote-log", "copy"].map(|name| outage.get_path(name));
        fs::create_dir(&copy_path).unwrap();
        for name in Disk::default().list_files(&path).unwrap() {
            fs::copy(path.join(&name), copy_path.join(&name)).unwrap();
        }
        if has_later_vote {
            let files = HintFiles::new(outage.root.path());
            record_vote(&Disk::default(), &files, &DamageLog::default()).unwrap();
        }
        fs::rename(&path, outage.get_path("hidden")).unwrap();
        fs::rename(copy_path, path).unwrap();
        assert_eq!(is_log_outdated(outage.root.path()).unwrap(), has_later_vote);
    }
}

/// A block-level copy keeps the directory's id, as do files that are put back.
#[test]
fn log_with_the_same_directory_id_is_outdated_only_with_an_earlier_token() {
    for (name, is_outdated) in [(TOKEN_FILE, true), (LAST_VOTE_LOG_FILE, false)] {
        let outage = Outage::new();
        let (path, content) = (outage.root.path(), fs::read(outage.get_path(name)).unwrap());
        for _ in 0..2 {
            record_vote(&Disk::default(), &HintFiles::new(path), &DamageLog::default()).unwrap();
        }
        fs::write(outage.get_path(name), content).unwrap();
        assert_eq!(is_log_outdated(path).unwrap(), is_outdated, "{name} is old");
        fs::remove_file(outage.get_path(TOKEN_FILE)).unwrap();
        assert!(!is_log_outdated(path).unwrap());
    }
}

/// K1045.
#[test]
#[should_panic(expected = "the current log counts as outdated")]
fn record_from_before_a_move_does_not_discard_the_current_log() {
    let outage = Outage::new();
    let path = outage.root.path();
    let old_record = fs::read(outage.get_path(LAST_VOTE_LOG_FILE)).unwrap();
    outage.mount_volume();
    outage.restore_log().unwrap();
    record_vote(&Disk::default(), &HintFiles::new(path), &DamageLog::default()).unwrap();
    assert!(!is_log_outdated(path).unwrap());
    fs::write(outage.get_path(LAST_VOTE_LOG_FILE), old_record).unwrap();
    assert!(!is_log_outdated(path).unwrap(), "the current log counts as outdated");
}

#[test]
fn token_increases_after_the_loss_of_either_file_or_both() {
    // A token that is ahead of the clock must be continued from the remaining file.
    let cases = [(&[LAST_VOTE_LOG_FILE][..], true), (&[TOKEN_FILE], true)];
    for (names, is_ahead) in
        cases.into_iter().chain([(&[LAST_VOTE_LOG_FILE, TOKEN_FILE][..], false)])
    {
        let outage = Outage::new();
        let record_token = || {
            let files = HintFiles::new(outage.root.path());
            record_vote(&Disk::default(), &files, &DamageLog::default()).unwrap();
            let content = fs::read(outage.get_path(TOKEN_FILE)).unwrap();
            serde_json::from_slice::<Vec<u64>>(&content).unwrap().pop().unwrap()
        };
        if is_ahead {
            fs::write(outage.get_path(TOKEN_FILE), format_json(&[u64::MAX / 2])).unwrap();
        }
        let earlier_token = (0..10).map(|_| record_token()).max().unwrap();
        names.iter().for_each(|name| fs::remove_file(outage.get_path(name)).unwrap());
        // It exceeds the sum of the random steps.
        std::thread::sleep(Duration::from_millis(2));
        assert!(record_token() > earlier_token, "without {names:?}");
    }
}

#[test]
fn lost_links_of_a_substitute_are_recreated() {
    let outage = Outage::new();
    let path = outage.root.path();
    fs::remove_dir_all(outage.get_path(LINK_DIRECTORY)).unwrap();
    update_links(&Disk::default(), path, is_substitute(path).unwrap()).unwrap();
    outage.mount_volume();
    assert_eq!(outage.restart_process(), Some(LAST_VOTE));
}
