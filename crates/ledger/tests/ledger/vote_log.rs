//! D1 and the log's part of D4.

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use kiravale_ledger::{
    Disk, DiskFaults, FileSystem, MemoryFileSystem, Recovery, VoteLog, emulate_power_loss,
};
use proptest::prelude::*;

use crate::support::create_directory;

const DIRECTORY: &str = "vote-log";
const FILE_HEADER_BYTES: usize = 44;
/// The stored length of a result of `build_record`.
const RECORD_BYTES: usize = 28 + 10;

type MemoryLog = VoteLog<MemoryFileSystem>;

fn build_record(number: u8) -> [Bytes; 3] {
    [vec![number].into(), Bytes::new(), vec![!number; 9].into()]
}

fn build_recovery(numbers: impl IntoIterator<Item = u8>) -> Recovery {
    Recovery::Records(
        numbers.into_iter().map(|number| build_record(number).concat().into()).collect(),
    )
}

fn get_path(sequence: u64) -> PathBuf {
    format!("{DIRECTORY}/{sequence:012}.log").into()
}

/// Creates a log in which each of `record_count` records has its own sync.
fn create_log(record_count: u8) -> (MemoryFileSystem, MemoryLog) {
    let disk = MemoryFileSystem::default();
    let mut log = VoteLog::create(disk.clone(), Path::new(DIRECTORY)).unwrap();
    for number in 0..record_count {
        log.append(build_record(number)).unwrap();
        log.sync().unwrap();
    }
    (disk, log)
}

fn open_log(disk: &MemoryFileSystem) -> (MemoryLog, Recovery) {
    VoteLog::open(disk.clone(), Path::new(DIRECTORY)).unwrap()
}

fn is_lost(disk: &MemoryFileSystem) -> bool {
    matches!(open_log(disk).1, Recovery::Lost(_))
}

fn edit_copy(
    disk: &MemoryFileSystem,
    sequence: u64,
    edit: impl FnOnce(&mut Vec<u8>),
) -> MemoryFileSystem {
    let mut bytes = disk.read_file(&get_path(sequence)).unwrap().to_vec();
    edit(&mut bytes);
    let copy = disk.copy_files();
    copy.write_file(&get_path(sequence), &bytes);
    copy
}

#[test]
fn cut_at_every_byte_keeps_the_whole_records_through_crashes_in_recovery() {
    let (disk, _) = create_log(3);
    for length in 0..=FILE_HEADER_BYTES + 3 * RECORD_BYTES {
        for operation_count in 0..5 {
            let disk = edit_copy(&disk, 1, |bytes| bytes.truncate(length));
            let Some(record_bytes) = length.checked_sub(FILE_HEADER_BYTES) else {
                assert!(is_lost(&disk));
                continue;
            };
            disk.set_operation_limit(Some(operation_count));
            let result = VoteLog::open(disk.clone(), Path::new(DIRECTORY));
            assert_eq!(result.is_ok(), operation_count >= 3);
            disk.lose_power(length as u64);
            let kept = 0..(record_bytes / RECORD_BYTES) as u8;
            let (mut log, recovery) = open_log(&disk);
            assert_eq!(recovery, build_recovery(kept.clone()));
            log.append(build_record(9)).unwrap();
            log.sync().unwrap();
            assert_eq!(open_log(&disk).1, build_recovery(kept.chain([9])));
        }
    }
}

#[test]
fn damage_is_corruption_exactly_if_a_later_record_names_it_synced() {
    let (disk, mut log) = create_log(2);
    (2..5).for_each(|number| log.append(build_record(number)).unwrap());
    log.sync().unwrap();
    for offset in 0..FILE_HEADER_BYTES + 5 * RECORD_BYTES {
        let disk = edit_copy(&disk, 1, |bytes| bytes[offset] ^= 0x40);
        match offset.saturating_sub(FILE_HEADER_BYTES) / RECORD_BYTES {
            0 | 1 => assert!(is_lost(&disk), "offset {offset}"),
            index => assert_eq!(open_log(&disk).1, build_recovery(0..index as u8)),
        }
    }
}

#[test]
fn records_inside_a_torn_payload_do_not_turn_it_into_corruption() {
    let other_log = create_log(5).0.read_file(&get_path(1)).unwrap();
    let (disk, mut log) = create_log(0);
    // The embedded records keep their offsets, so their checksums are valid.
    log.append([other_log.slice(FILE_HEADER_BYTES + 28..)]).unwrap();
    log.flush().unwrap();
    let disk = edit_copy(&disk, 1, |bytes| bytes[FILE_HEADER_BYTES + 10] ^= 1);
    assert_eq!(open_log(&disk).1, build_recovery([]));
}

#[test]
fn recovery_syncs_what_a_killed_process_left_unsynced() {
    for seed in 0..16 {
        let (disk, mut log) = create_log(1);
        log.append(build_record(1)).unwrap();
        log.flush().unwrap();
        assert_eq!(open_log(&disk).1, build_recovery(0..2));
        disk.lose_power(seed);
        assert_eq!(open_log(&disk).1, build_recovery(0..2));
    }
}

#[test]
fn crash_at_every_operation_keeps_synced_records_and_rotates_atomically() {
    // Records 2, 3 and 5 are written by rotations. `durable_count` counts the acknowledged ones.
    let run_writer = |log: &mut MemoryLog, durable_count: &mut u8| -> io::Result<()> {
        log.append(build_record(1))?;
        log.rotate([2, 3].map(build_record))?;
        *durable_count = 4;
        log.append(build_record(4))?;
        log.sync()?;
        *durable_count = 5;
        let pruner = log.rotate([build_record(5)])?;
        *durable_count = 6;
        pruner.prune()
    };
    for (operation_count, seed) in (0..32).flat_map(|count| (0..24).map(move |seed| (count, seed)))
    {
        let (disk, mut log) = create_log(1);
        let mut durable_count = 1;
        disk.set_operation_limit(Some(operation_count));
        let is_complete = run_writer(&mut log, &mut durable_count).is_ok();
        assert!(is_complete || operation_count < 31);
        disk.lose_power(seed);
        disk.set_operation_limit(Some(seed / 2));
        drop(VoteLog::open(disk.clone(), Path::new(DIRECTORY)));
        disk.lose_power(!seed);
        let recovery = open_log(&disk).1;
        let starts: &[u8] = if durable_count == 6 { &[0, 2, 5] } else { &[0] };
        let ends = [1, 2, 4, 5, 6].into_iter().filter(|&end| end >= durable_count);
        let mut allowed = ends.flat_map(|end| starts.iter().map(move |&start| start..end));
        assert!(allowed.any(|range| recovery == build_recovery(range)), "{recovery:?}");
        assert!(!is_complete || recovery == build_recovery([5]));
    }
}

#[test]
fn reused_file_yields_no_old_record_after_a_crash_at_any_operation() {
    for (operation_count, seed) in (0..16).flat_map(|count| (0..16).map(move |seed| (count, seed)))
    {
        let (disk, mut log) = create_log(9);
        log.rotate([build_record(0)]).unwrap().prune().unwrap();
        disk.set_operation_limit(Some(operation_count));
        let is_complete = log.rotate([build_record(1)]).is_ok()
            && log.append(build_record(2)).and_then(|()| log.sync()).is_ok();
        assert!(is_complete || operation_count < 15);
        disk.lose_power(seed);
        if is_complete {
            let reused_bytes = disk.read_file(&get_path(3)).unwrap().len();
            assert!(reused_bytes > FILE_HEADER_BYTES + 9 * RECORD_BYTES);
        }
        let recovery = open_log(&disk).1;
        let mut ends = if is_complete { 3..=3 } else { 1..=3 };
        assert!(ends.any(|end| recovery == build_recovery(0..end)), "{recovery:?}");
    }
}

#[test]
fn missing_or_shortened_file_loses_the_log() {
    let (disk, mut log) = create_log(2);
    log.rotate([build_record(2)]).unwrap();
    log.rotate([build_record(3)]).unwrap();
    assert_eq!(open_log(&disk).1, build_recovery(0..4));
    for sequence in [2, 3] {
        let copy = disk.copy_files();
        copy.remove_file(&get_path(sequence)).unwrap();
        assert!(is_lost(&copy));
    }
    assert!(
        is_lost(&edit_copy(&disk, 1, |bytes| bytes.truncate(FILE_HEADER_BYTES + RECORD_BYTES)))
    );
    assert!(is_lost(&edit_copy(&disk, 3, |bytes| bytes.truncate(FILE_HEADER_BYTES))));
    assert!(is_lost(&MemoryFileSystem::default()));
}

#[test]
fn lost_log_stays_lost_until_its_rotation_and_keeps_the_damaged_file() {
    let damaged = edit_copy(&create_log(2).0, 1, |bytes| bytes[FILE_HEADER_BYTES] ^= 1);
    assert!(open_log(&damaged).0.append(build_record(0)).is_err());
    for (operation_count, seed) in (0..12).flat_map(|count| (0..8).map(move |seed| (count, seed))) {
        let disk = damaged.copy_files();
        let mut log = open_log(&disk).0;
        disk.set_operation_limit(Some(operation_count));
        let is_rotated = log.rotate([build_record(7)]).is_ok();
        assert!(is_rotated || operation_count < 11);
        disk.lose_power(seed);
        match open_log(&disk) {
            (_, Recovery::Lost(_)) => assert!(!is_rotated),
            (mut log, recovery) => {
                assert_eq!(recovery, build_recovery([7]));
                log.rotate([build_record(8)]).unwrap().prune().unwrap();
                let kept = disk.read_file(&get_path(1).with_extension("damaged")).unwrap();
                assert_eq!(kept, damaged.read_file(&get_path(1)).unwrap());
            }
        }
    }
}

#[test]
fn failed_write_or_fsync_poisons_the_log() {
    let none = DiskFaults::default();
    for faults in
        [DiskFaults { is_full: true, ..none }, DiskFaults { is_fsync_failing: true, ..none }]
    {
        let (disk, mut log) = create_log(1);
        disk.set_faults(faults);
        log.append(build_record(1)).unwrap();
        assert!(log.sync().is_err());
        disk.set_faults(none);
        assert!(log.sync().is_err() && log.append(build_record(2)).is_err());
        assert!(log.rotate([build_record(2)]).is_err());
        assert_eq!(open_log(&disk).1, build_recovery(0..if faults.is_full { 1 } else { 2 }));
    }
}

#[test]
fn real_disk_loses_only_unsynced_records_in_emulated_power_loss() {
    let data_directory = create_directory();
    let directory = data_directory.path().join(DIRECTORY);
    let mut log = VoteLog::create(Disk::default(), &directory).unwrap();
    assert!(VoteLog::create(Disk::default(), &directory).is_err());
    log.append(build_record(200)).unwrap();
    let pruner = log.rotate([build_record(0)]).unwrap();
    std::thread::spawn(|| pruner.prune()).join().unwrap().unwrap();
    // More parts than one vectored write accepts.
    (1..=255).chain(0..=255).for_each(|number| log.append(build_record(number)).unwrap());
    log.sync().unwrap();
    log.append(build_record(1)).unwrap();
    log.flush().unwrap();
    emulate_power_loss(data_directory.path()).unwrap();
    let recovery = VoteLog::open(Disk::default(), &directory).unwrap().1;
    assert_eq!(recovery, build_recovery((0..=255).chain(0..=255)));
}

proptest! {
    #[test]
    fn arbitrary_tail_is_dropped(tail in prop::collection::vec(any::<u8>(), 0..200)) {
        let disk = edit_copy(&create_log(2).0, 1, |bytes| bytes.extend(tail));
        prop_assert_eq!(open_log(&disk).1, build_recovery(0..2));
    }
}
