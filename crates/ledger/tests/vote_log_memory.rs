//! The memory that reading the vote log takes. It counts all allocations, so it has its own process.

use bytes::Bytes;
use kiravale_ledger::{Disk, LogCheck, Recovery, StorageKey, VoteLog};
use peak_alloc::PeakAlloc;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const FILE_BYTES: usize = 16 << 20;

#[test]
fn check_and_recovery_hold_no_whole_file_in_memory() {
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

    let vote = Bytes::from_static(b"vote");
    log.rotate([[vote.clone()]]).unwrap();
    std::fs::write(directory.path().join("sync-mark"), vec![1; FILE_BYTES]).unwrap();
    ALLOCATOR.reset_peak_usage();
    let initial_bytes = ALLOCATOR.current_usage();
    let create_filter = || |record: &Bytes| record[0] != 7;
    let (path, key) = (directory.path(), &StorageKey::PUBLIC);
    let (_, recovery) =
        VoteLog::open_with_filter(Disk::default(), path, key, create_filter).unwrap();
    assert_eq!(recovery, Recovery::Records(vec![vote]));
    let peak_bytes = ALLOCATOR.peak_usage() - initial_bytes;
    assert!(peak_bytes < FILE_BYTES * 3 / 4, "the recovery took {peak_bytes} bytes");
}
