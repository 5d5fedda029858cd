//! Every stored file, edited in every way, while its ledger is open and while it is closed (S1, T3).
//!
//! `KIRAVALE_EDIT_SEED` selects other offsets.

use std::path::Path;
use std::{fs, io};

use kiravale_ledger::{
    Disk, Ledger, LedgerOptions, LogCheck, Recovery, StorageKey, TradeIndex, VoteLog,
    emulate_unreadable_block, read_from_device, store_committee,
};
use kiravale_types::Position;
use kiravale_types::encoding::encode;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tempfile::TempDir;

use crate::file_editor::{EditMethod, list_stored_files};
use crate::repair::{Peer, assert_no_wrong_answer, catch_up, scan_directory};
use crate::support::*;
use crate::vote_log::PARITY_AREA;

const STORED_BLOCK_COUNT: u64 = 50;
/// The blocks that the edited ledger commits before the edit, and again after it.
const NEW_BLOCK_COUNT: u64 = 2;

/// What a validator opens in one directory.
struct Store {
    ledger: Ledger,
    trade_index: std::sync::Arc<TradeIndex>,
}

#[test]
fn no_edit_of_an_open_ledger_gives_a_wrong_answer_or_passes_the_check_unrepaired() {
    edit_every_file(false);
}

#[test]
fn no_edit_of_a_closed_ledger_gives_a_wrong_answer_or_passes_the_check_unrepaired() {
    edit_every_file(true);
}

#[test]
fn unreadable_block_of_any_file_is_repaired() {
    let source = TestLedger::new(STORED_BLOCK_COUNT + 2 * NEW_BLOCK_COUNT);
    let [_, newest] = create_snapshots(build_options());
    for name in list_stored_files(newest.path()) {
        for (is_closed, is_last_block) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            println!("{name:?}: is_closed {is_closed}, is_last_block {is_last_block}");
            let (directory, store) = open_copy(&newest, &source);
            let (path, store) = (directory.path().join(&name), (!is_closed).then_some(store));
            let Some(last_offset) = path.metadata().unwrap().len().checked_sub(1) else { break };
            emulate_unreadable_block(&path, if is_last_block { last_offset } else { 0 }).unwrap();
            let is_readable = || {
                read_from_device(&path, 0..u64::MAX).unwrap() == fs::read(&path).unwrap_or_default()
            };
            assert!(!is_readable());
            let store = store.unwrap_or_else(|| Store::open(directory.path()).unwrap());
            let store = run_until_match(store, directory.path(), &source);
            assert!(is_readable());
            assert_contents(&store.ledger, &source.blocks);
            assert_restart_finds_no_damage(directory.path(), &source);
        }
    }
}

#[test]
fn vote_log_with_an_unreadable_block_is_lost() {
    let (directory, key) = (create_directory(), build_options().key);
    VoteLog::create(Disk::default(), directory.path(), &key).unwrap();
    emulate_unreadable_block(&directory.path().join("000000000001.log"), 0).unwrap();
    let (_, recovery) = VoteLog::open(Disk::default(), directory.path(), &key).unwrap();
    assert!(matches!(recovery, Recovery::Lost(_)));
}

#[test]
fn check_of_an_open_vote_log_finds_every_edit_of_its_records() {
    let mut rng = SmallRng::seed_from_u64(1);
    // Bytes after the last record are a torn tail, which the next record overwrites.
    let methods = EditMethod::ALL.into_iter().filter(|&method| method != EditMethod::Extension);
    let edits = methods.flat_map(|method| [(method, 1), (method, 2)]);
    // The removal of the older file is what pruning does next.
    for (method, sequence) in edits.filter(|&edit| edit != (EditMethod::Removal, 1)) {
        let directory = create_directory();
        let mut log =
            VoteLog::create(Disk::default(), directory.path(), &build_options().key).unwrap();
        let path = directory.path().join(format!("{sequence:012}.log"));
        let older = fs::read(&path);
        log.append(["before the rotation".into()]).unwrap();
        log.rotate([["first".into()]]).unwrap();
        let older = older.or_else(|_| fs::read(&path)).unwrap();
        log.append(["second".into()]).unwrap();
        let checker = log.create_checker().unwrap();
        log.append(["third".into()]).unwrap();
        log.sync().unwrap();
        assert_eq!(checker.check_files().unwrap(), LogCheck::Intact);
        // The parity area holds no record.
        let remove_parity = |bytes: Vec<u8>| {
            let bytes = bytes.into_iter().enumerate();
            Vec::from_iter(bytes.map(|(offset, it)| (!PARITY_AREA.contains(&offset)).then_some(it)))
        };
        let original = remove_parity(fs::read(&path).unwrap());
        while remove_parity(method.edit_file(&path, &older, &mut rng).unwrap()) == original {}
        let result = log.create_checker().unwrap().check_files().unwrap();
        assert!(matches!(result, LogCheck::Damaged(_)), "{method:?} of {path:?}: {result:?}");
    }
}

fn edit_every_file(is_closed: bool) {
    let seed = std::env::var("KIRAVALE_EDIT_SEED").map_or(1, |text| text.parse().unwrap());
    let mut rng = SmallRng::seed_from_u64(seed);
    let source = TestLedger::new(STORED_BLOCK_COUNT + 2 * NEW_BLOCK_COUNT);
    let [older, newest] = create_snapshots(build_options());
    let [_, foreign] =
        create_snapshots(LedgerOptions { key: StorageKey::PUBLIC, ..build_options() });
    let edits = EditMethod::ALL.map(|method| (method, &older));
    for name in list_stored_files(newest.path()) {
        let mut edit_count = 0;
        for (method, snapshot) in edits.into_iter().chain([(EditMethod::Replacement, &foreign)]) {
            println!("seed {seed}: {method:?} of {name:?}");
            let (directory, store) = open_copy(&newest, &source);
            let (path, store) = (directory.path().join(&name), (!is_closed).then_some(store));
            let replacement = fs::read(snapshot.path().join(&name)).unwrap_or_default();
            let Some(edited) = method.edit_file(&path, &replacement, &mut rng) else { continue };
            edit_count += 1;
            let store = match store.map_or_else(|| Store::open(directory.path()), Ok) {
                Err(error) if is_refusal(&name, &error) => continue,
                store => run_until_match(store.unwrap(), directory.path(), &source),
            };
            // A start continues from an older checkpoint. Without one, the index is in memory.
            let checkpoint = fs::read(directory.path().join("index/checkpoint")).ok();
            let is_true_state = match checkpoint {
                None => name.starts_with("index") && edited.is_empty(),
                checkpoint => is_closed && checkpoint == fs::read(older.path().join(&name)).ok(),
            };
            assert!(is_true_state || fs::read(&path).ok() != Some(edited));
            assert_contents(&store.ledger, &source.blocks);
            assert_restart_finds_no_damage(directory.path(), &source);
        }
        assert!(edit_count > 0, "{name:?}");
    }
}

/// Returns a directory at half of [`STORED_BLOCK_COUNT`] blocks, and at all of them.
fn create_snapshots(options: LedgerOptions) -> [TempDir; 2] {
    let directory = create_directory();
    store_committee(&Disk::default(), directory.path(), CONSORTIUM.committee.clone()).unwrap();
    [(); 2].map(|()| {
        let mut store = Store::open_with_options(directory.path(), options.clone()).unwrap();
        commit_blocks(&mut store.ledger, STORED_BLOCK_COUNT / 2);
        store.extend_trade_index().unwrap();
        drop(store);
        // Opening removes the output of a merge that closing has cancelled.
        drop(open_ledger(directory.path(), options.clone()));
        copy_directory(directory.path())
    })
}

/// Returns a copy of `snapshot` that has committed further blocks and passed a check.
fn open_copy(snapshot: &TempDir, source: &TestLedger) -> (TempDir, Store) {
    let directory = copy_directory(snapshot.path());
    let mut store = Store::open(directory.path()).unwrap();
    commit_blocks(&mut store.ledger, NEW_BLOCK_COUNT);
    assert!(store.check_files(source).unwrap());
    (directory, store)
}

/// A start refuses a format file that names a later version.
fn is_refusal(name: &Path, error: &io::Error) -> bool {
    name == "format" && error.kind() == io::ErrorKind::Unsupported
}

/// Serves, catches up, checks and restarts as a validator does, until it would sign a Match. The
/// first check precedes every read, which would reveal the damage to it.
fn run_until_match(mut store: Store, directory: &Path, source: &TestLedger) -> Store {
    let snapshot = copy_directory(directory);
    if let Ok(restarted) = Store::open(snapshot.path()) {
        restarted.assert_no_wrong_answer(source);
    }
    for _ in 0..4 {
        catch_up(&mut store.ledger, source);
        let result = store.check_files(source);
        store.assert_no_wrong_answer(source);
        match result {
            Ok(true) => return store,
            Ok(false) => {}
            Err(_) => {
                drop(store);
                store = Store::open(directory).unwrap();
            }
        }
    }
    panic!("the edit is not repaired");
}

fn assert_restart_finds_no_damage(directory: &Path, source: &TestLedger) {
    let copy = copy_directory(directory);
    assert!(read_stream(copy.path()) == read_stream(source.directory.path()));
    scan_directory(copy.path()).unwrap();
    let store = Store::open(copy.path()).unwrap();
    assert_eq!(store.ledger.get_lost_positions(), None);
    assert_eq!(encode(&store.ledger.get_chain_state()), encode(&source.ledger.get_chain_state()));
    assert_contents(&store.ledger, &source.blocks);
    let is_intact = store.check_files(source).unwrap();
    assert_eq!((is_intact, store.ledger.get_reader().get_damage_log().take_record()), (true, None));
}

impl Store {
    /// No checkpoint is due, so no background thread writes during an edit.
    fn open(directory: &Path) -> io::Result<Self> {
        let options = LedgerOptions { checkpoint_interval_bytes: 1 << 20, ..build_options() };
        Self::open_with_options(directory, options)
    }

    fn open_with_options(directory: &Path, options: LedgerOptions) -> io::Result<Self> {
        let (committee, key) = (&CONSORTIUM.committee, &CONSORTIUM.validator_keys[0]);
        Ok(Self {
            ledger: Ledger::open(directory, committee.clone(), options)?,
            trade_index: TradeIndex::open(
                &directory.join("trade-index"),
                kiravale_ledger::StorageKey::new(key, committee.get_ledger_id()),
                32,
            )?
            .into(),
        })
    }

    fn extend_trade_index(&self) -> io::Result<()> {
        let start = Position(self.trade_index.get_entry_count());
        let header = self.ledger.get_chain_state().header;
        let range = self.ledger.get_reader().read_range(start, u64::MAX, u64::MAX, &header)?;
        self.trade_index.append_entries(&range.entries)?;
        self.trade_index.merge_runs()
    }

    /// Returns whether the validator would sign a Match.
    fn check_files(&self, source: &TestLedger) -> io::Result<bool> {
        let checker = self.ledger.get_reader().create_checker(Peer::new(source));
        let mut checker = checker.with_trade_index(self.trade_index.clone());
        Ok(checker.check_ledger(None).map_err(io::Error::other)?.is_some())
    }

    fn assert_no_wrong_answer(&self, source: &TestLedger) {
        assert_no_wrong_answer(&self.ledger, source);
        let (request, count) = (sign_request_at(0), self.trade_index.get_entry_count());
        let found = self.trade_index.find_positions(
            request.get_trade_id().as_bytes(),
            0..count,
            usize::MAX,
        );
        assert!(found.into_iter().all(|found| found == Some((0..count).map(Position).collect())));
    }
}
