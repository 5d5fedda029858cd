//! The memory that opening a ledger takes. It counts all allocations, so it has its own process.

use std::fs::File;
use std::io::{self, Read};

use kiravale_ledger::{Ledger, LedgerOptions};
use kiravale_types::fixtures::TestConsortium;
use peak_alloc::PeakAlloc;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const FILE_BYTES: usize = 64 << 20;

#[test]
fn an_extended_file_is_reported_and_not_read_into_memory() {
    let committee = TestConsortium::new(4, 0).committee;
    for (name, prefix, fill_byte) in [
        ("index/checkpoint", "", b'x'),
        ("validator-sets.json", r#"{"version": 1, "changes": []}"#, b'x'),
        ("validator-sets.json", r#"{"version": 1, "changes": []}"#, b' '),
        ("validator-sets.json", r#"{"version": 1, "changes": [{""#, b'x'),
    ] {
        let (directory, options) = (tempfile::tempdir().unwrap(), LedgerOptions::default());
        let open_ledger = || Ledger::open(directory.path(), committee.clone(), options.clone());
        open_ledger().unwrap();
        let mut content = prefix.as_bytes().chain(io::repeat(fill_byte)).take(FILE_BYTES as u64);
        io::copy(&mut content, &mut File::create(directory.path().join(name)).unwrap()).unwrap();
        ALLOCATOR.reset_peak_usage();
        open_ledger().unwrap();
        let peak_bytes = ALLOCATOR.peak_usage();
        assert!(peak_bytes < FILE_BYTES / 2, "{name} took {peak_bytes} bytes");
        assert!(options.damage_log.take_record().is_some(), "{name}");
    }
}
