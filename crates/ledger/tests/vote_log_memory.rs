//! The memory that a check of the vote log takes. It counts all allocations, so it has its own process.

use bytes::Bytes;
use kiravale_ledger::{Disk, LogCheck, StorageKey, VoteLog};
use peak_alloc::PeakAlloc;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const FILE_BYTES: usize = 16 << 20;

#[test]
fn a_check_holds_neither_a_whole_file_nor_its_unused_part_in_memory() {
    let directory = tempfile::tempdir().unwrap();
    let mut log = VoteLog::create(Disk::default(), directory.path(), &StorageKey::PUBLIC).unwrap();
    let mut write_file = |record_bytes, record_count| {
        let record = [Bytes::from(vec![7; record_bytes])];
        (0..record_count).for_each(|_| log.append(&record).unwrap());
        log.rotate([&record]).unwrap()
    };
    write_file(1 << 20, FILE_BYTES >> 20).prune().unwrap();
    write_file(1 << 20, FILE_BYTES >> 20);
    // This file overwrites the start of the pruned one.
    write_file(100, 1);
    write_file(100, FILE_BYTES / 100);

    let checker = log.create_checker().unwrap();
    ALLOCATOR.reset_peak_usage();
    let initial_bytes = ALLOCATOR.current_usage();
    assert_eq!(checker.check_files().unwrap(), LogCheck::Intact);
    let peak_bytes = ALLOCATOR.peak_usage() - initial_bytes;
    assert!(peak_bytes < FILE_BYTES / 2, "the check took {peak_bytes} bytes");
}
