//! Stored files that another program has replaced by links, FIFOs, directories or protected files.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use kiravale_ledger::{DirectoryKind, Disk, Ledger, LedgerOptions, LogCheck, Recovery, VoteLog};
use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

use crate::file_editor::list_stored_files;
use crate::repair::{Peer, catch_up, repair_ledger};
use crate::support::*;

const BLOCK_COUNT: u64 = 30;
const SECRET: &[u8] = b"the private key of the validator";

/// No checkpoint is due, so no background thread writes during an edit.
fn open_idle_ledger(directory: &Path) -> Ledger {
    open_ledger(directory, LedgerOptions { checkpoint_interval_bytes: 1 << 20, ..build_options() })
}

/// Replaces each file of an open and of a closed ledger by `create_entry`, and expects a repair that
/// copies [`SECRET`] nowhere.
fn replace_every_file(create_entry: impl Fn(&Path)) {
    let source = TestLedger::new(BLOCK_COUNT + 2);
    let (original, _) = TestLedger::new(BLOCK_COUNT).reopen_ledger().close_ledger();
    let mut names = list_stored_files(original.path());
    names.extend(["manifest.tmp", "validator-sets.json", "retained-certificates"].map(Into::into));
    for (name, is_closed) in itertools::iproduct!(names, [false, true]) {
        println!("{name:?}: is_closed {is_closed}");
        let directory = copy_directory(original.path());
        let (directory, path) = (directory.path(), directory.path().join(name));
        let ledger = (!is_closed).then(|| open_idle_ledger(directory));
        _ = fs::remove_file(&path);
        create_entry(&path);
        if let Some(ledger) = ledger {
            // Damage to the request index stops the ledger.
            _ = ledger.get_reader().create_checker(Peer::new(&source)).check_ledger(None);
        }
        let mut ledger = open_idle_ledger(directory);
        catch_up(&mut ledger, &source);
        repair_ledger(&ledger, &source);
        assert_contents(&ledger, &source.blocks);
        for path in list_files(directory).iter().map(|name| directory.join(name)) {
            if path.symlink_metadata().unwrap().is_file() {
                let bytes = fs::read(&path).unwrap();
                assert_eq!(memchr::memmem::find(&bytes, &SECRET[4..20]), None, "{path:?}");
            }
        }
    }
}

#[test]
fn target_of_a_symbolic_link_is_neither_copied_nor_changed() {
    let outside = create_directory();
    let key_path = outside.path().join("validator.key");
    fs::write(&key_path, SECRET).unwrap();
    replace_every_file(|path| symlink(&key_path, path).unwrap());
    assert!(fs::read(key_path).unwrap() == SECRET);
}

#[test]
fn fifo_is_replaced() {
    replace_every_file(|path| mkfifoat(CWD, path, Mode::RWXU).unwrap());
}

#[test]
fn directory_is_replaced() {
    replace_every_file(|path| fs::create_dir_all(path.join("child")).unwrap());
}

#[test]
fn foreign_files_in_a_linked_index_or_discarded_directory_are_unchanged() {
    let source = TestLedger::new(BLOCK_COUNT);
    for (name, target) in
        itertools::iproduct!(["index", "discarded"], [".", "validator.key", "absent"])
    {
        let (test, outside) = (TestLedger::new(BLOCK_COUNT).reopen_ledger(), create_directory());
        let foreign_paths = ["validator.key", "bank.keys", "mail.filter", "000000000001.log"]
            .map(|name| outside.path().join(name));
        foreign_paths.iter().for_each(|path| fs::write(path, SECRET).unwrap());
        let path = test.directory.path().join(name);
        flip_stream_byte(test.directory.path(), 7);
        _ = fs::rename(&path, path.with_extension("moved"));
        symlink(outside.path().join(target), path).unwrap();
        _ = test.ledger.get_reader().create_checker(Peer::new(&source)).check_ledger(None);
        let (directory, _) = test.close_ledger();
        open_ledger(directory.path(), build_options());
        for path in foreign_paths {
            assert!(fs::read(&path).is_ok_and(|bytes| bytes == SECRET), "{name}: {path:?}");
        }
        assert!(!outside.path().join("absent").exists());
    }
}

#[test]
fn each_subdirectory_may_be_a_link() {
    let source = TestLedger::new(BLOCK_COUNT);
    for name in ["segments", "index", "discarded"] {
        let (directory, blocks) = TestLedger::new(BLOCK_COUNT).reopen_ledger().close_ledger();
        let (volume, options) = (create_directory(), build_options());
        let [link_path, target] = [&directory, &volume].map(|it| it.path().join(name));
        fs::create_dir_all(&link_path).unwrap();
        fs::rename(&link_path, &target).and_then(|()| symlink(&target, &link_path)).unwrap();
        let ledger = open_ledger(directory.path(), options.clone());
        ledger.get_reader().check_ledger().unwrap();
        assert_eq!(options.damage_log.take_record(), None, "{name}");
        flip_stream_byte(directory.path(), 7);
        repair_ledger(&ledger, &source);
        assert_contents(&ledger, &blocks);
        drop(ledger);
        assert!(link_path.is_symlink() && !list_files(&target).is_empty(), "{name}");
    }
}

/// Capabilities belong to a thread. Without them, permissions apply to root too.
fn run_without_capabilities(function: impl FnOnce() + Send) {
    let run_function = || {
        let sets =
            CapabilitySets { effective: CapabilitySet::empty(), ..capabilities(None).unwrap() };
        set_capabilities(None, sets).unwrap();
        function();
    };
    std::thread::scope(|scope| scope.spawn(run_function).join().unwrap());
}

#[test]
fn copy_fails_without_read_permission_for_unsynced_blocks() {
    let ((directory, _), mut copy) = (TestLedger::new(2).close_ledger(), TestLedger::new(0));
    let (source, directory) = (open_source(directory.path()), directory.path());
    fs::set_permissions(get_segment_path(directory, 0), Permissions::from_mode(0o000)).unwrap();
    run_without_capabilities(|| {
        let errors = [
            copy.ledger.copy_blocks(&source, |_| {}).unwrap_err(),
            copy.ledger.copy_blocks(&source.accept_torn_writes(), |_| {}).unwrap_err(),
        ];
        for error in errors {
            assert!(error.to_string().contains("Permission denied"), "{error}");
        }
    });
}

#[test]
fn repaired_segment_stays_readable_for_the_backup_user() {
    let (source, test) =
        (TestLedger::new(BLOCK_COUNT), TestLedger::new(BLOCK_COUNT).reopen_ledger());
    let path = get_segment_path(test.directory.path(), 0);
    let get_read_bits = || path.metadata().unwrap().permissions().mode() & 0o444;
    let expected = get_read_bits();
    flip_byte(&path, 7);
    fs::set_permissions(&path, Permissions::from_mode(expected)).unwrap();
    run_without_capabilities(|| assert!(repair_ledger(&test.ledger, &source) > 0));
    assert_eq!(get_read_bits(), expected);
}

#[test]
fn segment_without_write_or_read_permission_is_repaired() {
    let source = TestLedger::new(BLOCK_COUNT);
    run_without_capabilities(|| {
        let last_index = source.ledger.get_reader().get_byte_count() / SEGMENT_BYTES;
        for (mode, index, is_closed) in
            itertools::iproduct!([0o444, 0], [0, last_index], [false, true])
        {
            println!("mode {mode:o}, index {index}, is_closed {is_closed}");
            let mut test = TestLedger::new(BLOCK_COUNT).reopen_ledger();
            let path = get_segment_path(test.directory.path(), index);
            flip_byte(&path, 7);
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            if is_closed {
                test = test.reopen_ledger();
                catch_up(&mut test.ledger, &source);
            }
            repair_ledger(&test.ledger, &source);
            assert!(read_stream(test.directory.path()) == read_stream(source.directory.path()));
        }
    });
}

#[test]
fn replaceable_file_without_read_permission_is_replaced() {
    let source = TestLedger::new(BLOCK_COUNT);
    run_without_capabilities(|| {
        for name in ["manifest", "index/checkpoint", "index/blocks", "certificates"] {
            let (directory, blocks) = TestLedger::new(BLOCK_COUNT).reopen_ledger().close_ledger();
            let (path, options) = (directory.path().join(name), build_options());
            fs::set_permissions(&path, Permissions::from_mode(0o000)).unwrap();
            let result =
                Ledger::open(directory.path(), CONSORTIUM.committee.clone(), options.clone());
            if name == "certificates" {
                assert!(result.unwrap_err().to_string().contains(name) && path.exists());
                continue;
            }
            let ledger = result.unwrap();
            assert_contents(&ledger, &blocks);
            repair_ledger(&ledger, &source);
            assert!(options.damage_log.take_record().is_some(), "{name}");
        }
    });
}

/// Extends `path` to 1 TiB, with or without a last byte that is no hole.
fn extend_sparsely(path: &Path, has_last_byte: bool) {
    let file = fs::File::options().create(true).append(true).open(path).unwrap();
    file.set_len(1 << 40).unwrap();
    std::io::Write::write_all(&mut &file, &[7][..has_last_byte.into()]).unwrap();
}

#[test]
fn holes_in_certificate_files_are_not_read() {
    let (source, names) =
        (TestLedger::new(BLOCK_COUNT), ["manifest", "certificates", "retained-certificates"]);
    for (name, has_last_byte) in itertools::iproduct!(names, [false, true]) {
        let (directory, blocks) = TestLedger::new(BLOCK_COUNT).close_ledger();
        let path = directory.path().join(name);
        extend_sparsely(&path, has_last_byte);
        crate::repair::scan_directory(directory.path()).unwrap();
        let ledger = open_ledger(directory.path(), build_options());
        assert_contents(&ledger, &blocks);
        repair_ledger(&ledger, &source);
        assert!(path.metadata().map_or(0, |it| it.len()) < 1 << 20, "{name}");
    }
}

fn count_thread_read_bytes() -> u64 {
    let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
    counters.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

#[test]
fn holes_in_the_checkpoint_and_the_set_history_are_not_read() {
    let names = ["index/checkpoint", "validator-sets.json"];
    for (name, has_last_byte) in itertools::iproduct!(names, [false, true]) {
        let (directory, blocks) = TestLedger::new(BLOCK_COUNT).close_ledger();
        extend_sparsely(&directory.path().join(name), has_last_byte);
        let earlier_bytes = count_thread_read_bytes();
        let ledger = open_ledger(directory.path(), build_options());
        let read_bytes = count_thread_read_bytes() - earlier_bytes;
        assert!(read_bytes < 16 << 20, "{name}: {read_bytes}");
        assert_contents(&ledger, &blocks);
    }
}

#[test]
fn holes_in_the_vote_log_are_not_read() {
    let names = ["sync-mark", "000000000001.log", "000000000002.log"];
    for (name, has_last_byte) in itertools::iproduct!(names, [false, true]) {
        let (directory, key) = (create_directory(), build_options().key);
        let mut log = VoteLog::create(Disk::default(), directory.path(), &key).unwrap();
        log.rotate([["vote".into()]]).unwrap();
        drop(log);
        extend_sparsely(&directory.path().join(name), has_last_byte);
        let (mut log, recovery) = VoteLog::open(Disk::default(), directory.path(), &key).unwrap();
        assert_eq!(recovery, Recovery::Records(vec!["vote".into()]), "{name}");
        assert_eq!(log.create_checker().unwrap().check_files().unwrap(), LogCheck::Intact);
    }
}

#[test]
fn every_stored_file_has_a_known_name() {
    let (directory, _) = TestLedger::new(BLOCK_COUNT).reopen_ledger().close_ledger();
    for path in list_files(directory.path()) {
        let kind = match path.parent().and_then(Path::to_str).unwrap() {
            "segments" => DirectoryKind::Segments,
            "index" => DirectoryKind::Index,
            _ => DirectoryKind::Ledger,
        };
        let name = path.file_name().unwrap().to_str().unwrap();
        assert!(kind.has_file_name(name), "{path:?}");
        assert!(!kind.has_file_name(&format!("{name}.bak")), "{path:?}");
    }
}

/// Like SquashFS and ISO 9660, procfs has neither direct I/O nor fsync.
#[cfg(target_os = "linux")]
#[test]
fn file_system_without_fsync_is_readable() {
    kiravale_ledger::read_from_device("/proc/self/status".as_ref(), 0..1).unwrap();
}
