//! A power loss during an fsync loses no log, and a bad sector after that fsync loses no record.

use std::ops::Range;

use itertools::{EitherOrBoth, Itertools};

use super::*;

/// What a power loss leaves of a sector that was being written.
#[derive(Debug, Clone, Copy, PartialEq)]
enum SectorState {
    Written,
    NotWritten,
    Torn,
    Unreadable,
}

/// A file with the synced records 0 and 1, before and after the sync of one more record.
struct LastSync {
    before: Bytes,
    after: Bytes,
    record: Bytes,
}

impl LastSync {
    fn new(record: Vec<u8>, is_reopened: bool) -> Self {
        let (disk, mut log) = create_log(2);
        if is_reopened {
            log = open_log(&disk).0;
        }
        let (before, record) = (disk.read_file(&get_path(1)).unwrap(), Bytes::from(record));
        // The flush makes the writer compute the parity from parts that end within a sector.
        log.append([record.clone()]).and_then(|()| log.flush()).and_then(|()| log.sync()).unwrap();
        Self { before, after: disk.read_file(&get_path(1)).unwrap(), record }
    }

    fn list_written_sectors(&self) -> Vec<Range<usize>> {
        let slots = PARITY_AREA.step_by(2 * SECTOR_BYTES).map(|it| it..it + 2 * SECTOR_BYTES);
        let slots = slots.filter(|slot| self.before[slot.clone()] != self.after[slot.clone()]);
        let ranges = [slots.exactly_one().unwrap(), self.before.len()..self.after.len()];
        let offsets = ranges.into_iter().flat_map(|range| range.step_by(SECTOR_BYTES));
        offsets.map(|offset| offset..offset + SECTOR_BYTES).collect()
    }

    /// Returns a disk without a sync mark. `states` applies to [`Self::list_written_sectors`].
    fn build_disk(&self, states: &[SectorState]) -> MemoryFileSystem {
        let (disk, mut bytes) = (MemoryFileSystem::default(), self.after.to_vec());
        let sectors = Vec::from_iter(self.list_written_sectors().into_iter().zip_eq(states));
        for (sector, state) in sectors.iter().cloned() {
            match state {
                SectorState::NotWritten => bytes[sector.clone()]
                    .copy_from_slice(self.before.get(sector).unwrap_or(&[0; SECTOR_BYTES])),
                SectorState::Torn => bytes[sector][64..].fill(0xa5),
                SectorState::Written | SectorState::Unreadable => {}
            }
        }
        disk.write_file(&get_path(1), &bytes);
        for (sector, _) in sectors.iter().filter(|(_, it)| **it == SectorState::Unreadable) {
            disk.set_unreadable_sector(&get_path(1), sector.start).unwrap();
        }
        disk
    }

    /// Returns whether recovery keeps the last record, or `None` if the log is lost. It asserts that
    /// the earlier records are kept, and that a later recovery finds the same records.
    fn recover_last_record(&self, states: &[SectorState]) -> Option<bool> {
        let disk = self.build_disk(states);
        let (mut log, Recovery::Records(mut records)) = open_log(&disk) else { return None };
        assert_eq!(Recovery::Records(records[..2].to_vec()), build_recovery(0..2));
        let is_kept = records.len() > 2;
        assert!(!is_kept || records[2..] == [self.record.clone()], "{states:?}");
        for number in 0..2 {
            log.append(build_record(number)).and_then(|()| log.sync()).unwrap();
            records.push(build_record(number).concat().into());
        }
        assert!(open_log(&disk).1 == Recovery::Records(records), "{states:?}");
        Some(is_kept)
    }
}

#[test]
fn every_state_of_the_sectors_of_one_sync_is_recovered_or_reported() {
    use SectorState::{NotWritten, Torn, Unreadable, Written};
    for (record_bytes, is_reopened) in itertools::iproduct!([10, 5000, 9000], [false, true]) {
        let record = (0..record_bytes).map(|index| (index % 251) as u8).collect();
        let sync = LastSync::new(record, is_reopened);
        let choices = [Written, NotWritten, Torn, Unreadable];
        for states in sync.list_written_sectors().iter().map(|_| choices).multi_cartesian_product()
        {
            let (slot_states, group_states) = states.split_at(2);
            let result = sync.recover_last_record(&states);
            // Such a group may have been synced, and its parity cannot restore it.
            let is_ambiguous = slot_states.iter().all(|&it| it == Written)
                && group_states.iter().filter(|&&it| it == Unreadable).count() > 1;
            assert_eq!(result.is_none(), is_ambiguous, "{states:?}");
            if states.iter().filter(|&&it| it != Written).count() <= 1 {
                assert_eq!(result, Some(true), "{states:?}");
            }
        }
    }
}

/// Returns the disk of a log whose last group has the complete length, a valid slot, and only unreadable
/// sectors. `edit_mark` gets the marks before and after that group's sync, and returns the stored one.
fn build_unreadable_group(
    is_rotated: bool,
    edit_mark: impl FnOnce([Bytes; 2]) -> Vec<u8>,
) -> MemoryFileSystem {
    let (disk, mut log) = create_log(2);
    if is_rotated {
        log.rotate((0..2).map(build_record)).and_then(|pruner| pruner.prune()).unwrap();
    }
    let mark_path = Path::new(DIRECTORY).join("sync-mark");
    let (start, previous_mark) = (log.get_file_bytes(), disk.read_file(&mark_path).unwrap());
    log.append([Bytes::from(vec![7; 9000])]).and_then(|()| log.sync()).unwrap();
    disk.write_file(&mark_path, &edit_mark([previous_mark, disk.read_file(&mark_path).unwrap()]));
    for offset in (start..log.get_file_bytes()).step_by(SECTOR_BYTES) {
        disk.set_unreadable_sector(&get_path(1 + u64::from(is_rotated)), offset as usize).unwrap();
    }
    disk
}

#[test]
fn log_survives_a_power_loss_that_leaves_several_unsynced_sectors_unreadable() {
    for is_rotated in [false, true] {
        let disk = build_unreadable_group(is_rotated, |[previous, _]| previous.to_vec());
        let (mut log, recovery) = open_log(&disk);
        assert_eq!(recovery, build_recovery(0..2));
        log.append(build_record(2)).and_then(|()| log.sync()).unwrap();
        assert_eq!(open_log(&disk).1, build_recovery(0..3));
    }
}

#[test]
fn several_unreadable_sectors_lose_the_log_unless_the_mark_shows_that_no_vote_was_sent() {
    // Release 0.4.0 does not sync its mark, and so can leave the previous one after a completed sync.
    let convert_to_earlier_release = |[previous, _]: [Bytes; 2]| {
        [&previous[..16], &crc32fast::hash(&previous[..16]).to_le_bytes()].concat()
    };
    for is_rotated in [false, true] {
        assert!(is_lost(&build_unreadable_group(is_rotated, |[_, last]| last.to_vec())));
        assert!(is_lost(&build_unreadable_group(is_rotated, |_| Vec::new())));
        assert!(is_lost(&build_unreadable_group(is_rotated, |_| vec![0xa5; 20])));
        assert!(is_lost(&build_unreadable_group(is_rotated, convert_to_earlier_release)));
    }
}

#[test]
fn synced_record_is_not_dropped_silently_after_a_power_loss_and_any_bad_sectors() {
    let mark_path = Path::new(DIRECTORY).join("sync-mark");
    for (record_count, seed, is_mark_bad) in itertools::iproduct!([0, 2], 0..8, [false, true]) {
        let (disk, mut log) = create_log(record_count);
        let start = log.get_file_bytes() as usize;
        let record = Bytes::from_iter((0..9000).map(|index| (index % 251) as u8));
        log.append([record.clone()]).and_then(|()| log.sync()).unwrap();
        disk.lose_power(seed);
        let content = disk.read_file(&get_path(1)).unwrap();
        // The mark and the slots each state the group's end, so one of them stays intact.
        let slot_offsets = PARITY_AREA.step_by(2 * SECTOR_BYTES).filter(|_| !is_mark_bad);
        for offsets in (start..content.len()).step_by(SECTOR_BYTES).chain(slot_offsets).powerset() {
            let (disk, mut bytes) = (disk.copy_files(), content.to_vec());
            offsets.iter().for_each(|&offset| bytes[offset..][..SECTOR_BYTES].fill(0xa5));
            disk.write_file(&get_path(1), &bytes);
            if is_mark_bad {
                disk.write_file(&mark_path, &[0xa5; 20]);
            }
            match open_log(&disk).1 {
                Recovery::Records(records) => {
                    assert!(records.last() == Some(&record), "bad sectors at {offsets:?}")
                }
                Recovery::Lost(reason) => assert!(offsets.len() > 1, "{reason}"),
            }
        }
    }
}

/// Returns whether the record of group number `group_count` is dropped unnoticed once its sectors, their slot
/// and the mark hold only `byte`.
fn is_dropped_with_its_slot_and_mark(group_count: usize, byte: u8) -> bool {
    let (disk, mut log) = create_log(0);
    let mut start = 0;
    for _ in 0..group_count {
        start = log.get_file_bytes() as usize;
        log.append([Bytes::from(vec![7; 9000])]).and_then(|()| log.sync()).unwrap();
    }
    let mut bytes = disk.read_file(&get_path(1)).unwrap().to_vec();
    bytes[start..].fill(byte);
    bytes[PARITY_AREA.start + group_count % 2 * 2 * SECTOR_BYTES..][..2 * SECTOR_BYTES].fill(byte);
    disk.write_file(&get_path(1), &bytes);
    disk.write_file(&Path::new(DIRECTORY).join("sync-mark"), &[byte; 20]);
    !is_lost(&disk)
}

#[test]
fn synced_record_is_not_dropped_silently_with_its_slot_and_the_mark() {
    for (group_count, byte) in itertools::iproduct!(1..6, [0xa5, 0]) {
        assert!(
            !is_dropped_with_its_slot_and_mark(group_count, byte),
            "group {group_count}, filled with {byte}"
        );
    }
}

#[test]
fn log_with_a_torn_mark_survives_a_power_loss_at_every_operation_of_its_recovery() {
    for (operation_count, seed) in itertools::iproduct!(0..16, 0..16) {
        let (disk, _log) = create_log(3);
        disk.write_file(&Path::new(DIRECTORY).join("sync-mark"), &[0xa5; 20]);
        disk.set_operation_limit(Some(operation_count));
        _ = VoteLog::open(disk.clone(), Path::new(DIRECTORY), KEY);
        disk.lose_power(seed);
        assert_eq!(open_log(&disk).1, build_recovery(0..3), "{operation_count}, seed {seed}");
    }
}

/// The check of S1 reads the whole file, and would report such a sector as damage.
#[test]
fn recovery_rewrites_both_sectors_of_a_slot_that_a_power_loss_has_destroyed() {
    use SectorState::{Unreadable, Written};
    let disk = LastSync::new(vec![7; 10], false).build_disk(&[Unreadable, Unreadable, Written]);
    assert!(!is_lost(&disk));
    let length = disk.measure_file(&get_path(1)).unwrap();
    assert_eq!(disk.read_prefix(&get_path(1), 0..length).unwrap().len() as u64, length);
}

#[test]
fn sync_of_a_short_record_writes_two_sectors() {
    let LastSync { before, after, .. } = LastSync::new(vec![7; 3000], false);
    let sectors = before.chunks(SECTOR_BYTES).zip_longest(after.chunks(SECTOR_BYTES));
    let is_written =
        |pair: &EitherOrBoth<_>| pair.clone().both().is_none_or(|(old, new)| old != new);
    assert_eq!(sectors.filter(is_written).count(), 2);
}

#[test]
fn unreadable_sector_before_the_last_group_loses_the_log() {
    let sync = LastSync::new(vec![7; 10], false);
    let offsets = (0..sync.before.len()).step_by(SECTOR_BYTES);
    for offset in offsets.filter(|offset| !PARITY_AREA.contains(offset)) {
        // Only the slot states that the sector was synced.
        let disk = MemoryFileSystem::default();
        disk.write_file(&get_path(1), &sync.after[..sync.before.len()]);
        disk.set_unreadable_sector(&get_path(1), offset).unwrap();
        assert!(is_lost(&disk), "offset {offset}");
    }
}

#[test]
fn record_that_only_a_recovery_has_synced_is_not_dropped_silently() {
    let (disk, mut log) = create_log(1);
    let offset = log.get_file_bytes() as usize;
    log.append(build_record(1)).and_then(|()| log.flush()).unwrap();
    assert_eq!(open_log(&disk).1, build_recovery(0..2));
    disk.write_file(&Path::new(DIRECTORY).join("sync-mark"), &[]);
    disk.set_unreadable_sector(&get_path(1), offset).unwrap();
    assert!(is_lost(&disk));
}

#[test]
fn restored_sector_survives_a_crash_at_every_operation_of_the_recovery() {
    let sync = LastSync::new(build_record(2).concat(), false);
    for (operation_count, seed) in itertools::iproduct!(0..12, 0..8) {
        let disk =
            sync.build_disk(&[SectorState::Written, SectorState::Written, SectorState::Torn]);
        disk.set_operation_limit(Some(operation_count));
        let result = VoteLog::open(disk.clone(), Path::new(DIRECTORY), KEY);
        assert!(result.is_ok() || operation_count < 11);
        disk.lose_power(seed);
        assert_eq!(open_log(&disk).1, build_recovery(0..3));
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 32,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn any_sector_of_a_long_group_is_restored(
        record_bytes in 0..5_000_000_usize,
        sector: prop::sample::Index,
        is_readable: bool,
    ) {
        let sync = LastSync::new((0..record_bytes).map(|it| (it % 251) as u8).collect(), false);
        let mut states = vec![SectorState::Written; sync.list_written_sectors().len()];
        *sector.get_mut(&mut states) =
            if is_readable { SectorState::Torn } else { SectorState::Unreadable };
        prop_assert_eq!(sync.recover_last_record(&states), Some(true));
    }
}
