//! D1 and the log's part of D4.

mod parity;

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use kiravale_ledger::{
    Disk, DiskFaults, FileSystem, MemoryFileSystem, Recovery, StorageKey, UnauthenticatedLog,
    VoteLog, emulate_power_loss, emulate_unreadable_block,
};
use proptest::prelude::*;

use crate::support::create_directory;

const DIRECTORY: &str = "vote-log";
const FILE_HEADER_BYTES: usize = 44;
/// The stored length of a result of `build_record`.
const RECORD_BYTES: usize = RECORD_HEADER_BYTES + 53 + 10;
const RECORD_HEADER_BYTES: usize = 28;
const SECTOR_BYTES: usize = 4096;
/// The offsets of the parity slots in a file whose first records fit into one sector.
pub const PARITY_AREA: std::ops::Range<usize> = SECTOR_BYTES..5 * SECTOR_BYTES;
const KEY: &StorageKey = &StorageKey::PUBLIC;

type Payloads = Vec<Vec<u8>>;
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
    let mut log = VoteLog::create(disk.clone(), Path::new(DIRECTORY), KEY).unwrap();
    for number in 0..record_count {
        log.append(build_record(number)).unwrap();
        log.sync().unwrap();
    }
    (disk, log)
}

fn open_log(disk: &MemoryFileSystem) -> (MemoryLog, Recovery) {
    VoteLog::open(disk.clone(), Path::new(DIRECTORY), KEY).unwrap()
}

fn is_lost(disk: &MemoryFileSystem) -> bool {
    matches!(open_log(disk).1, Recovery::Lost(_))
}

/// Returns a copy with one edited file and, as after a careful edit, no sync mark and no parity.
/// `edit` gets the file without its parity area.
fn edit_copy(
    disk: &MemoryFileSystem,
    sequence: u64,
    edit: impl FnOnce(&mut Vec<u8>),
) -> MemoryFileSystem {
    let mut bytes = disk.read_file(&get_path(sequence)).unwrap().to_vec();
    bytes.drain(PARITY_AREA);
    edit(&mut bytes);
    if bytes.len() >= PARITY_AREA.start {
        bytes.splice(PARITY_AREA.start..PARITY_AREA.start, PARITY_AREA.map(|_| 0));
    }
    let copy = disk.copy_files();
    copy.write_file(&get_path(sequence), &bytes);
    copy.write_file(&Path::new(DIRECTORY).join("sync-mark"), &[]);
    copy
}

/// Edits the header and the payloads of a file, and recomputes its lengths and checksums.
fn edit_payloads(file: &mut Vec<u8>, edit: impl FnOnce(&mut [u8], &mut Payloads)) {
    let mut payloads = split_payloads(file);
    file.truncate(FILE_HEADER_BYTES - 4);
    edit(file, &mut payloads);
    file.extend(crc32fast::hash(file).to_le_bytes());
    for payload in payloads {
        let fields = [0, 0, payload.len() as u32, crc32fast::hash(&payload)].map(u32::to_le_bytes);
        let header = [&file[16..24], fields.as_flattened()].concat();
        let parity_bytes = if file.len() < PARITY_AREA.start { 0 } else { PARITY_AREA.len() };
        let checksum = crc32fast::hash(&header) ^ (file.len() + parity_bytes) as u32;
        file.extend([header, checksum.to_le_bytes().into(), payload].concat());
    }
}

fn split_payloads(file: &[u8]) -> Payloads {
    let mut records = &file[FILE_HEADER_BYTES..];
    Vec::from_iter(std::iter::from_fn(|| {
        let header = records.split_off(..RECORD_HEADER_BYTES)?;
        let length = u32::from_le_bytes(header[16..20].try_into().unwrap());
        Some(records.split_off(..length as usize)?.to_vec())
    }))
}

#[test]
fn cut_at_every_byte_keeps_the_whole_records_through_crashes_in_recovery() {
    let (disk, _) = create_log(3);
    for length in 0..=4 * SECTOR_BYTES {
        for operation_count in 0..12 {
            let disk = edit_copy(&disk, 1, |bytes| bytes.truncate(length));
            if length < SECTOR_BYTES {
                assert!(is_lost(&disk));
                continue;
            }
            disk.set_operation_limit(Some(operation_count));
            let result = VoteLog::open(disk.clone(), Path::new(DIRECTORY), KEY);
            let needs_padding = length % SECTOR_BYTES >= RECORD_BYTES;
            assert_eq!(result.is_ok(), operation_count >= if needs_padding { 11 } else { 9 });
            disk.lose_power(length as u64);
            let kept = 0..((length - RECORD_BYTES) / SECTOR_BYTES) as u8;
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
    for offset in 0..4 * SECTOR_BYTES {
        let disk = edit_copy(&disk, 1, |bytes| bytes[offset] ^= 0x40);
        match offset.checked_sub(3 * SECTOR_BYTES).map(|offset| offset / RECORD_BYTES) {
            None => assert!(is_lost(&disk), "offset {offset}"),
            Some(index) => assert_eq!(open_log(&disk).1, build_recovery(0..2 + index.min(3) as u8)),
        }
    }
}

#[test]
fn power_loss_that_destroys_every_sector_of_an_append_keeps_the_synced_records() {
    // The lengths leave every possible remainder in the last sector.
    for (length, is_recovered) in (0..=SECTOR_BYTES).flat_map(|it| [(it, false), (it, true)]) {
        let (disk, mut log) = create_log(0);
        let record = Bytes::from(vec![1; length]);
        log.append([record.clone()]).and_then(|()| log.flush()).unwrap();
        if is_recovered {
            log = open_log(&disk).0;
        } else {
            log.sync().unwrap();
        }
        let synced_length = disk.read_file(&get_path(1)).unwrap().len();
        log.append(build_record(1)).and_then(|()| log.flush()).unwrap();
        let mut bytes = disk.read_file(&get_path(1)).unwrap().to_vec();
        bytes[synced_length / SECTOR_BYTES * SECTOR_BYTES..].fill(0);
        disk.write_file(&get_path(1), &bytes);
        assert_eq!(open_log(&disk).1, Recovery::Records(vec![record]));
    }
}

#[test]
fn loss_of_the_last_synced_groups_is_repaired_or_reported() {
    let (disk, _) = create_log(200);
    let original = disk.read_file(&get_path(1)).unwrap();
    let last_sector = (original.len() - 1) / SECTOR_BYTES * SECTOR_BYTES;
    for length in [last_sector, last_sector + 30, original.len() / 2] {
        for zero_count in [original.len() - length, 0] {
            disk.write_file(&get_path(1), &[&original[..length], &vec![0; zero_count]].concat());
            if (1..=SECTOR_BYTES).contains(&zero_count) {
                assert_eq!(open_log(&disk).1, build_recovery(0..200));
            } else {
                assert!(is_lost(&disk), "{length} bytes and {zero_count} zeros");
            }
        }
    }
}

#[test]
fn edits_with_recomputed_checksums_lose_the_log() {
    let (disk, mut log) = create_log(2);
    // The same file with another continuation, as after a truncated tail.
    let fork = disk.copy_files();
    for (log, number) in [(&mut log, 2), (&mut open_log(&fork).0, 7)] {
        log.append(build_record(number)).and_then(|()| log.sync()).unwrap();
    }
    let read_payloads = |disk: &MemoryFileSystem| {
        let file = disk.read_file(&get_path(1)).unwrap();
        split_payloads(&[&file[..PARITY_AREA.start], &file[PARITY_AREA.end..]].concat())
    };
    let is_lost_after = |edit: &dyn Fn(&mut [u8], &mut Payloads)| {
        is_lost(&edit_copy(&disk, 1, |file| edit_payloads(file, edit)))
    };
    assert!(!is_lost_after(&|_, _| {}));
    let payloads = read_payloads(&disk);
    let candidates = [&disk, &fork, &create_log(3).0].map(read_payloads).concat();
    for (index, payload) in payloads.iter().enumerate() {
        for offset in 0..payload.len().min(RECORD_BYTES) {
            assert!(is_lost_after(&|_, it| it[index][offset] ^= 1), "{index}, {offset}");
        }
        for other in candidates.iter().filter(|&other| other != payload) {
            assert!(is_lost_after(&|_, it| it[index] = other.clone()), "{index}");
            assert!(is_lost_after(&|_, it| it.insert(index + 1, other.clone())), "{index}");
        }
        if index > 0 {
            assert!(is_lost_after(&|_, it| it.swap(index - 1, index)), "{index}");
            assert!(is_lost_after(&|_, it| _ = it.remove(index - 1)), "{index}");
            assert!(is_lost_after(&|_, it| _ = it.drain(..index)), "{index}");
        }
    }
    // Bytes 24 to 32 of the header are the length at creation.
    assert!(is_lost_after(&|header, _| header[24..32].fill(0)));
    assert!(is_lost_after(&|header, payloads| {
        header[24..32].fill(0);
        payloads.clear();
    }));

    log.rotate([build_record(3)]).unwrap();
    assert!(is_lost(&edit_copy(&disk, 1, |it| *it = fork.read_file(&get_path(1)).unwrap().into())));
}

/// `edits_with_recomputed_checksums_lose_the_log` edits the payloads.
#[test]
fn edit_of_any_header_slot_or_mark_field_keeps_every_record_or_loses_the_log() {
    let (disk, mut log) = create_log(2);
    log.rotate([build_record(2)]).unwrap();
    for number in 3..5 {
        log.append(build_record(number)).and_then(|()| log.sync()).unwrap();
    }
    // Each part has a file, an offset, the length of its fields, the length that its checksum covers, and
    // the address in that checksum.
    let mut parts = vec![(Path::new(DIRECTORY).join("sync-mark"), 0, 16, 16, 0)];
    for path in [1, 2].map(get_path) {
        let file = disk.read_file(&path).unwrap();
        parts.push((path.clone(), 0, FILE_HEADER_BYTES - 4, FILE_HEADER_BYTES - 4, 0));
        for offset in memchr::memmem::find_iter(&file, &file[16..24]) {
            if offset >= FILE_HEADER_BYTES && !PARITY_AREA.contains(&offset) {
                let length = RECORD_HEADER_BYTES - 4;
                parts.push((path.clone(), offset, length, length, offset as u32));
            }
        }
        for offset in PARITY_AREA.step_by(2 * SECTOR_BYTES) {
            let is_checked = |length: &usize| {
                let slot = &file[offset..][..length + 4];
                slot.ends_with(&crc32fast::hash(&slot[..*length]).to_le_bytes())
            };
            let length = [SECTOR_BYTES - 4, 2 * SECTOR_BYTES - 4].into_iter().find(is_checked);
            parts.push((path.clone(), offset, 40, length.unwrap(), 0));
        }
    }
    for (path, offset, field_bytes, length, address) in parts {
        for (index, mask) in itertools::iproduct!(0..field_bytes, [1, 0x10, 0xff]) {
            let (copy, mut file) = (disk.copy_files(), disk.read_file(&path).unwrap().to_vec());
            file[offset + index] ^= mask;
            let checksum = crc32fast::hash(&file[offset..][..length]) ^ address;
            file[offset + length..][..4].copy_from_slice(&checksum.to_le_bytes());
            copy.write_file(&path, &file);
            let label = format!("{path:?}, part at {offset}, byte {index} ^ {mask}");
            match VoteLog::open(copy, Path::new(DIRECTORY), KEY) {
                Ok((_, Recovery::Lost(_))) => {}
                Ok((_, recovery)) => assert_eq!(recovery, build_recovery(0..5), "{label}"),
                Err(error) => assert_eq!(error.kind(), io::ErrorKind::Unsupported, "{label}"),
            }
        }
    }
}

#[test]
fn change_of_the_key_is_atomic_through_a_crash_at_every_operation() {
    let next_key = KEY.derive_key("next", &());
    for (operation_count, seed) in (0..15).flat_map(|count| (0..8).map(move |seed| (count, seed))) {
        let (disk, mut log) = create_log(2);
        log.rotate([build_record(2)]).unwrap();
        let records = UnauthenticatedLog::read(disk.clone(), Path::new(DIRECTORY));
        disk.set_operation_limit(Some(operation_count));
        let is_complete = log.rewrite_records(&next_key, records.unwrap().unwrap().records).is_ok();
        assert!(is_complete || operation_count < 14);
        disk.lose_power(seed);
        let is_intact = [KEY, &next_key].map(|key| {
            VoteLog::open(disk.clone(), Path::new(DIRECTORY), key).unwrap().1
                == build_recovery(0..3)
        });
        assert!(is_intact == [false, true] || (is_intact == [true, false] && !is_complete));
    }
}

#[test]
fn records_inside_a_torn_payload_do_not_turn_it_into_corruption() {
    let other_log = create_log(5).0.read_file(&get_path(1)).unwrap();
    let (disk, mut log) = create_log(0);
    // The embedded records keep their offsets, so their checksums are valid.
    log.append([other_log.slice(PARITY_AREA.end + RECORD_BYTES - 10..)]).unwrap();
    log.flush().unwrap();
    let disk = edit_copy(&disk, 1, |bytes| bytes[SECTOR_BYTES + 10] ^= 1);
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
    for (operation_count, seed) in (0..35).flat_map(|count| (0..24).map(move |seed| (count, seed)))
    {
        let (disk, mut log) = create_log(1);
        let mut durable_count = 1;
        disk.set_operation_limit(Some(operation_count));
        let is_complete = run_writer(&mut log, &mut durable_count).is_ok();
        assert!(is_complete || operation_count < 34);
        disk.lose_power(seed);
        disk.set_operation_limit(Some(seed / 2));
        drop(VoteLog::open(disk.clone(), Path::new(DIRECTORY), KEY));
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
    for (operation_count, seed) in (0..18).flat_map(|count| (0..16).map(move |seed| (count, seed)))
    {
        let (disk, mut log) = create_log(9);
        log.rotate([build_record(0)]).unwrap().prune().unwrap();
        disk.set_operation_limit(Some(operation_count));
        let is_complete = log.rotate([build_record(1)]).is_ok()
            && log.append(build_record(2)).and_then(|()| log.sync()).is_ok();
        assert!(is_complete || operation_count < 17);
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
        // A full disk takes half of the write, so the record must be longer than its padding.
        let record = Bytes::from(vec![1; 3000]);
        log.append([record]).unwrap();
        assert!(log.sync().is_err());
        disk.set_faults(none);
        assert!(log.sync().is_err() && log.append(build_record(2)).is_err());
        assert!(log.rotate([build_record(2)]).is_err());
        assert_eq!(open_log(&disk).1, build_recovery([0]));
    }
}

/// Creates a log with the synced record 0, and passes it to `write_tail`. It then makes each sector
/// after that record's unreadable, and recovers the log.
fn recover_with_unreadable_tail(write_tail: impl FnOnce(&Disk, &Path, VoteLog)) -> Recovery {
    let (disk, directory) = (Disk::default(), create_directory());
    let mut log = VoteLog::create(disk.clone(), directory.path(), KEY).unwrap();
    log.append(build_record(0)).and_then(|()| log.sync()).unwrap();
    let synced_length = log.get_file_bytes();
    write_tail(&disk, directory.path(), log);
    let path = directory.path().join("000000000001.log");
    for offset in (synced_length..path.metadata().unwrap().len()).step_by(SECTOR_BYTES) {
        emulate_unreadable_block(&path, offset).unwrap();
    }
    VoteLog::open(Disk::default(), directory.path(), KEY).unwrap().1
}

#[test]
fn log_survives_a_failed_write_that_leaves_its_sectors_unreadable() {
    let none = DiskFaults::default();
    for faults in
        [DiskFaults { is_full: true, ..none }, DiskFaults { is_fsync_failing: true, ..none }]
    {
        let recovery = recover_with_unreadable_tail(|disk, _, mut log| {
            log.append(build_record(1)).and_then(|()| log.flush()).unwrap();
            disk.set_faults(faults);
            assert!(log.sync().is_err());
        });
        assert_eq!(recovery, build_recovery([0]));
    }
}

#[test]
fn unreadable_synced_group_after_an_outdated_sync_mark_is_restored() {
    let recovery = recover_with_unreadable_tail(|_, directory, mut log| {
        let mark_path = directory.join("sync-mark");
        let outdated_mark = std::fs::read(&mark_path).unwrap();
        log.append(build_record(1)).and_then(|()| log.sync()).unwrap();
        std::fs::write(mark_path, outdated_mark).unwrap();
    });
    assert_eq!(recovery, build_recovery(0..2));
}

#[test]
fn log_survives_a_power_loss_that_leaves_an_unsynced_sector_unreadable() {
    let recovery = recover_with_unreadable_tail(|_, _, mut log| {
        log.append(build_record(1)).and_then(|()| log.flush()).unwrap();
    });
    assert_eq!(recovery, build_recovery([0]));
}

#[test]
fn real_disk_loses_only_unsynced_records_in_emulated_power_loss() {
    let data_directory = create_directory();
    let directory = data_directory.path().join(DIRECTORY);
    let mut log = VoteLog::create(Disk::default(), &directory, KEY).unwrap();
    assert!(VoteLog::create(Disk::default(), &directory, KEY).is_err());
    log.append(build_record(200)).unwrap();
    let pruner = log.rotate([build_record(0)]).unwrap();
    std::thread::spawn(|| pruner.prune()).join().unwrap().unwrap();
    // More parts than one vectored write accepts.
    (1..=255).chain(0..=255).for_each(|number| log.append(build_record(number)).unwrap());
    log.sync().unwrap();
    log.append(build_record(1)).unwrap();
    log.flush().unwrap();
    emulate_power_loss(data_directory.path()).unwrap();
    let recovery = VoteLog::open(Disk::default(), &directory, KEY).unwrap().1;
    assert_eq!(recovery, build_recovery((0..=255).chain(0..=255)));
}

proptest! {
    #[test]
    fn arbitrary_tail_is_dropped(tail in prop::collection::vec(any::<u8>(), 0..200)) {
        let disk = edit_copy(&create_log(2).0, 1, |bytes| bytes.extend(tail));
        prop_assert_eq!(open_log(&disk).1, build_recovery(0..2));
    }
}
