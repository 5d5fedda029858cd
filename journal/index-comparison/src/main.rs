//! CPU time per request of fjall and redb as the request index, without fsync.
//!
//! Usage: `index-comparison fjall|redb increasing|random BLOCK_COUNT`

use std::error::Error;
use std::time::Duration;

use redb::ReadableTable;
use rustix::time::{ClockId, clock_gettime};

const TABLE: redb::TableDefinition<[u8; 20], u64> = redb::TableDefinition::new("requests");

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let (is_random, block_count) = (arguments[1] == "random", arguments[2].parse::<u64>()?);
    let directory = tempfile::TempDir::with_prefix_in("ledger-index-", "/dev/shm")?;
    let blocks = (0..block_count).map(|block| {
        let build_record = |position: u64| {
            let id = if is_random { rand::random() } else { u128::from(position) };
            let mut key = [0; 20];
            key[..4].copy_from_slice(&rand::random_range(0..2000u32).to_be_bytes());
            key[4..].copy_from_slice(&id.to_be_bytes());
            (key, position)
        };
        (block * 400..(block + 1) * 400).map(build_record).collect::<Vec<_>>()
    });
    if arguments[0] == "fjall" {
        let database = fjall::Database::builder(directory.path()).manual_journal_persist(true).open()?;
        let keyspace = database.keyspace("requests", fjall::KeyspaceCreateOptions::default)?;
        for records in blocks {
            let mut batch = database.batch();
            for (key, position) in records {
                assert!(!is_random || !keyspace.contains_key(key)?);
                batch.insert(&keyspace, key, position.to_le_bytes());
            }
            batch.commit()?;
        }
    } else {
        let database = redb::Database::create(directory.path().join("index"))?;
        for (index, records) in blocks.enumerate() {
            let mut transaction = database.begin_write()?;
            if index % 225 != 0 {
                transaction.set_durability(redb::Durability::None)?;
            }
            let mut table = transaction.open_table(TABLE)?;
            for (key, position) in records {
                assert!(!is_random || table.get(key)?.is_none());
                table.insert(key, position)?;
            }
            drop(table);
            transaction.commit()?;
        }
    }
    let time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
    println!("{arguments:?}: {:.2} us", time.as_secs_f64() * 1e6 / (400 * block_count) as f64);
    Ok(())
}
