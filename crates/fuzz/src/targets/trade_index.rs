//! A run of the trade index with arbitrary content.

use std::fs;

use kiravale_ledger::{StorageKey, TradeIndex};
use kiravale_types::Position;
use tempfile::TempDir;

use crate::Target;
use crate::samples::{self, CONSORTIUM};

/// The number of entries of four sample blocks, all of one trade.
const ENTRY_COUNT: u64 = 7;
const FILE_NAME: &str = "0-7.trades1";

/// The input is the file.
pub struct TradeIndexTarget(TempDir);

impl TradeIndexTarget {
    pub fn new() -> Self {
        Self(samples::create_directory())
    }

    fn open_index(&self) -> TradeIndex {
        let ledger_id = CONSORTIUM.committee.get_ledger_id();
        let key = StorageKey::new(&CONSORTIUM.validator_keys[0], ledger_id);
        TradeIndex::open(self.0.path(), key, 1).unwrap()
    }
}

impl Target for TradeIndexTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let (ledger, _directory) = samples::create_ledger(4);
        let (index, header) = (self.open_index(), ledger.get_head().unwrap().header);
        let range = ledger.get_reader().read_range(Position(0), ENTRY_COUNT, u64::MAX, &header);
        index.clear_entries().unwrap();
        index.append_entries(&range.unwrap().entries).unwrap();
        vec![fs::read(self.0.path().join(FILE_NAME)).unwrap()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        fs::write(self.0.path().join(FILE_NAME), input).unwrap();
        let found = self.open_index().find_positions(b"LC-1", 0..ENTRY_COUNT, usize::MAX);
        let expected: Vec<_> = (0..ENTRY_COUNT).map(Position).collect();
        found.ok().flatten().inspect(|found| assert_eq!(*found, expected)).is_some()
    }
}
