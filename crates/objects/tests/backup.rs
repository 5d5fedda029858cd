//! Backups through interruptions, damage and changes of the source, in a store in memory.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use anyhow::Result;
use futures::TryStreamExt;
use futures::executor::block_on;
use kiravale_ledger::{Ledger, LedgerOptions, LedgerScanner, LedgerSource};
use kiravale_objects::{BackupWriter, Bucket, Completeness, Location, SnapshotFiles, StoredBackup};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    Batch, BatchHeader, BlockDraft, BlockInputs, Digest, Epoch, Header, MemberId, Timestamp,
};
use object_store::memory::InMemory;
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStore, ObjectStoreExt};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

static CONSORTIUM: LazyLock<TestConsortium> = LazyLock::new(|| TestConsortium::new(4, 1));

struct Store {
    memory: Arc<InMemory>,
    bucket: Bucket,
}

fn create_directory() -> TempDir {
    TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap()
}

fn open_ledger(directory: &Path) -> Ledger {
    let options = LedgerOptions { certificate_interval_bytes: 1000, ..LedgerOptions::default() };
    Ledger::open(directory, CONSORTIUM.committee.clone(), options).unwrap()
}

/// Extends the ledger in `directory` to `height`, in commits of `commit_length` blocks. All ledgers with one
/// `payload` have one chain.
fn extend_ledger(directory: &Path, height: u64, commit_length: u64, payload: &[u8]) -> Header {
    let mut ledger = open_ledger(directory);
    let mut header = ledger.get_chain_state().header;
    while let sequence = header.height.0
        && sequence < height
    {
        let sign_request = |index: u64| {
            let content = TestConsortium::build_content((10 * sequence + index).into(), payload);
            CONSORTIUM.sign_request(0, &content)
        };
        let batch_header = BatchHeader {
            owner: MemberId(0),
            incarnation: Default::default(),
            sequence,
            parent: Digest::ZERO,
            clearance_head: Digest::ZERO,
        };
        let (ledger_id, key) =
            (CONSORTIUM.committee.get_ledger_id(), &CONSORTIUM.validator_keys[0]);
        let requests = Vec::from_iter((0..sequence % 3).map(sign_request));
        let draft = BlockDraft {
            parent: header.compute_hash(),
            epoch: Epoch(0),
            timestamp: Timestamp(sequence),
            inputs: BlockInputs::default(),
            batches: vec![Batch::sign(batch_header, &requests, ledger_id, key)],
            voted_hash: None,
        };
        header = ledger.build(&draft).unwrap().unwrap().header;
        if header.height.0 == height || header.height.0.is_multiple_of(commit_length) {
            ledger.commit(&Arc::new(CONSORTIUM.certify_header(header))).unwrap();
        }
    }
    ledger.get_syncer().confirm_height(header.height);
    ledger.close().unwrap();
    header
}

impl Store {
    fn new() -> Self {
        let (memory, location) = (Arc::new(InMemory::new()), Location::parse_url("s3://bucket/a"));
        Self { bucket: Bucket::with_store(location.unwrap(), memory.clone()).unwrap(), memory }
    }

    /// Returns the version of each object, which every write changes.
    fn list_objects(&self) -> BTreeMap<ObjectPath, Option<String>> {
        block_on(self.memory.list(None).map_ok(|it| (it.location, it.e_tag)).try_collect()).unwrap()
    }

    fn list_packs(&self) -> Vec<ObjectPath> {
        self.list_objects().into_keys().filter(|it| it.as_ref().contains("packs")).collect()
    }

    fn edit_object(&self, path: &ObjectPath, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes =
            block_on(async { self.memory.get(path).await?.bytes().await }).unwrap().to_vec();
        edit(&mut bytes);
        block_on(self.memory.put(path, bytes.into())).unwrap();
    }

    /// Returns the head and the number of repairs. It requires that every earlier object is unchanged.
    fn back_up(&self, directory: &Path, verifies_all: bool) -> Result<(Header, usize)> {
        let (committee, earlier) = (&CONSORTIUM.committee, self.list_objects());
        let mut writer = BackupWriter::open(&self.bucket, committee)?;
        writer.target_pack_bytes = 2500;
        if !verifies_all {
            writer.skip_verified_packs(committee)?;
        }
        writer.copy_blocks(
            &LedgerSource::open(directory, committee.clone())?,
            committee,
            || |_| {},
        )?;
        let result = (writer.get_header(), writer.repairs.len());
        writer.write_snapshot(Completeness::Complete, SnapshotFiles::default())?;
        let objects = self.list_objects();
        assert!(earlier.iter().all(|(path, version)| objects[path] == *version));
        Ok(result)
    }

    /// Returns the head of the restored ledger, whose files it has verified.
    fn restore(&self) -> Result<Header> {
        let directory = create_directory();
        let mut ledger = open_ledger(directory.path());
        StoredBackup::open(&self.bucket)?.restore_blocks(&mut ledger, |_| {})?;
        ledger.close()?;
        let scanner = LedgerScanner::open(directory.path(), CONSORTIUM.committee.clone())?;
        let last_block = scanner.map(Result::unwrap).last();
        Ok(last_block.map_or(Header::new_genesis(&CONSORTIUM.committee), |it| *it.get_header()))
    }
}

#[test]
fn every_run_repairs_the_backup_and_no_restore_is_false() {
    let mut repair_count = 0;
    for seed in 0..12 {
        println!("seed {seed}");
        let (mut random, store, mut height) = (StdRng::seed_from_u64(seed), Store::new(), 0);
        // The sources have their certificates at other blocks. The packs of the last end without one.
        let sources = [1, 4, 45].map(|commit_length| (create_directory(), commit_length));
        let mut last_header = None;
        for _ in 0..8 {
            height += random.random_range(0..50);
            let (directory, commit_length) = sources.choose(&mut random).unwrap();
            let header = extend_ledger(directory.path(), height, *commit_length, b"payload");
            let (earlier, is_interrupted) = (store.list_objects(), random.random_bool(0.3));
            let (found, count) = store.back_up(directory.path(), true).unwrap();
            assert_eq!((found, store.restore().unwrap()), (header, header));
            repair_count += count;
            if is_interrupted && count == 0 {
                for path in store.list_objects().into_keys().filter(|it| !earlier.contains_key(it))
                {
                    let name = path.as_ref();
                    if name.contains("snapshots")
                        || name.contains("packs") && random.random_bool(0.4)
                    {
                        block_on(store.memory.delete(&path)).unwrap();
                    }
                }
                assert!(last_header.is_none_or(|it| it == store.restore().unwrap()));
                continue;
            }
            last_header = Some(header);
            for path in store.list_packs().into_iter().sample(&mut random, 2) {
                match random.random_range(0..6) {
                    0 => block_on(store.memory.delete(&path)).unwrap(),
                    1 => store
                        .edit_object(&path, |it| it.truncate(random.random_range(0..=it.len()))),
                    2 => store.edit_object(&path, |it| {
                        it.iter_mut().choose(&mut random).into_iter().for_each(|byte| *byte ^= 1)
                    }),
                    _ => {}
                }
            }
            match store.restore() {
                Ok(restored) => assert_eq!(restored, header),
                Err(error) => assert!(error.to_string().contains("repairs it"), "{error:#}"),
            }
            if store.restore().is_err() && random.random_bool(0.5) {
                assert_eq!(store.back_up(directory.path(), true).unwrap().0, header);
            }
        }
    }
    assert!(repair_count > 10, "{repair_count}");
}

#[test]
fn an_edit_of_any_byte_of_a_pack_fails_the_restore() {
    let (directory, store) = (create_directory(), Store::new());
    extend_ledger(directory.path(), 3, 2, b"");
    store.back_up(directory.path(), true).unwrap();
    let [path] = &store.list_packs()[..] else { panic!("expected one pack") };
    let length = block_on(store.memory.head(path)).unwrap().size as usize;
    let restored = create_directory();
    let mut ledger = open_ledger(restored.path());
    for index in 0..length {
        store.edit_object(path, |bytes| bytes[index] ^= 1);
        let result = StoredBackup::open(&store.bucket).unwrap().restore_blocks(&mut ledger, |_| {});
        assert!(result.is_err() && ledger.get_head().is_none(), "byte {index} of {length}");
        store.edit_object(path, |bytes| bytes[index] ^= 1);
    }
}

#[test]
fn a_restore_continues_a_ledger_that_ends_inside_a_pack() {
    let ([directory, restored], store) = ([(); 2].map(|()| create_directory()), Store::new());
    let header = extend_ledger(directory.path(), 60, 4, b"payload");
    store.back_up(directory.path(), true).unwrap();
    extend_ledger(restored.path(), 31, 1, b"payload");
    block_on(store.memory.delete(&store.list_packs()[0])).unwrap();
    let mut ledger = open_ledger(restored.path());
    StoredBackup::open(&store.bucket).unwrap().restore_blocks(&mut ledger, |_| {}).unwrap();
    assert_eq!(ledger.get_chain_state().header, header);
}

#[test]
fn a_run_stores_only_what_is_missing() {
    let (directory, store) = (create_directory(), Store::new());
    extend_ledger(directory.path(), 60, 1, b"payload");
    store.back_up(directory.path(), true).unwrap();
    let (objects, packs) = (store.list_objects(), store.list_packs());
    assert_eq!(store.back_up(directory.path(), true).unwrap().1, 0);
    assert_eq!(store.list_objects(), objects);

    // Only a whole verification finds an edit, but any run finds a deletion.
    store.edit_object(&packs[1], |bytes| bytes[300] ^= 1);
    let header = extend_ledger(directory.path(), 61, 1, b"payload");
    assert_eq!(store.back_up(directory.path(), false).unwrap(), (header, 0));
    assert_eq!(store.list_packs().len(), packs.len() + 1);
    block_on(store.memory.delete(&packs[3])).unwrap();
    assert_eq!(store.back_up(directory.path(), false).unwrap(), (header, 2));
    assert_eq!(store.list_packs().len(), packs.len() + 2);
    assert_eq!(store.restore().unwrap(), header);
}

#[test]
fn no_other_history_extends_a_backup_and_no_shorter_source_hides_a_loss() {
    let ([directory, shorter, fork], store) = ([(); 3].map(|()| create_directory()), Store::new());
    let header = extend_ledger(directory.path(), 40, 1, b"payload");
    extend_ledger(shorter.path(), 10, 1, b"payload");
    extend_ledger(fork.path(), 60, 1, b"PAYLOAD");
    store.back_up(directory.path(), true).unwrap();
    let objects = store.list_objects();
    store.back_up(fork.path(), true).unwrap_err();
    assert_eq!(store.back_up(shorter.path(), true).unwrap(), (header, 0));
    let error =
        BackupWriter::open(&store.bucket, &TestConsortium::new(5, 1).committee).err().unwrap();
    assert!(error.to_string().contains("holds ledger"), "{error}");
    assert_eq!(store.list_objects(), objects);

    block_on(store.memory.delete(store.list_packs().last().unwrap())).unwrap();
    let error = store.back_up(shorter.path(), true).unwrap_err();
    assert!(error.to_string().contains("the source lacks those blocks"), "{error}");
    store.restore().unwrap_err();
}

#[test]
fn a_damaged_snapshot_fails_the_restore_until_the_next_run() {
    let (directory, store) = (create_directory(), Store::new());
    let header = extend_ledger(directory.path(), 10, 1, b"payload");
    store.back_up(directory.path(), true).unwrap();
    store.edit_object(store.list_objects().keys().next_back().unwrap(), |bytes| bytes.truncate(20));
    assert!(store.restore().unwrap_err().to_string().ends_with(".json is damaged"));
    assert_eq!(store.back_up(directory.path(), false).unwrap(), (header, 1));
    assert_eq!(store.restore().unwrap(), header);
}
