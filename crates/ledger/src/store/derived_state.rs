//! Compares what only a MAC authenticates with a replay of the certified blocks: the chain state in the
//! checkpoint, the request index and the streams.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use borsh::BorshSerialize;
use kiravale_types::encoding::encode;
use kiravale_types::merkle::Frontier;

use super::checkpoint::Checkpoint;
use super::index::{KeyHasher, ReadMode, RunSet};
use super::layout::new_damage_error;
use super::scan::{BlockScan, ScanStart};
use super::shared::Shared;
use super::workers::Workers;
use crate::{BlockBuilder, ScanError};

/// The time between two looks at the repair of the blocks.
const REPAIR_WAIT_INTERVAL: Duration = Duration::from_millis(200);

/// An order-independent hash of index records. Its key is random, so a forger cannot make two collide.
#[derive(Clone, Copy)]
struct RecordSum {
    hasher: KeyHasher,
    value: u64,
}

impl RecordSum {
    fn add_record(&mut self, record: &impl BorshSerialize) {
        self.value = self.value.wrapping_add(self.hasher.hash_bytes(&encode(record)));
    }
}

impl Shared {
    /// Fails with a damage error unless the checkpoint and its runs are those that a rebuild would write.
    /// It waits for the repair of damaged blocks.
    pub fn verify_derived_state(&self) -> io::Result<()> {
        let catalog = self.catalog.lock();
        let (checkpoint, runs) = (catalog.get_checkpoint().clone(), self.state.read().runs.clone());
        drop(catalog);
        let empty_sum = RecordSum { hasher: KeyHasher::generate(), value: 0 };
        let stored_sum = self.sum_runs(&checkpoint, &runs, empty_sum)?;
        loop {
            match self.replay_blocks(&checkpoint, &runs, empty_sum)? {
                Some(sum) if sum.value == stored_sum.value => return Ok(()),
                Some(_) => return Err(build_error("indexes")),
                None => self.integrity.request_full_check(),
            }
            while self.integrity.is_full_check_due() {
                self.check_usable()?;
                thread::sleep(REPAIR_WAIT_INTERVAL);
            }
        }
    }

    /// Adds each request, and the newest state of each stream. It fails if a look-up would miss a request.
    fn sum_runs(
        &self,
        checkpoint: &Checkpoint,
        runs: &RunSet,
        mut sum: RecordSum,
    ) -> io::Result<RecordSum> {
        for run in runs.iter().filter(|run| run.descriptor.get_id_times().is_some()) {
            let mut previous_hash = 0;
            for record in self.run_directory.iter_requests(run, || self.check_usable())? {
                let (hash, (key, position)) = record?;
                let client = checkpoint.clients.get(key.client_number as usize);
                // A look-up relies on the order and on both bounds.
                let reachable_client = client.filter(|(_, bounds)| {
                    std::mem::replace(&mut previous_hash, hash) <= hash
                        && bounds.may_contain(key.request_id)
                        && run.descriptor.may_contain_id(&key.request_id)
                });
                let (client, _) = reachable_client.ok_or_else(|| build_error("request index"))?;
                sum.add_record(&(client, key.request_id, key.link_hash, position));
            }
        }
        for record in self.run_directory.iter_streams(runs, || self.check_usable())? {
            sum.add_record(&record?);
        }
        Ok(sum)
    }

    /// Adds each request of the blocks up to `checkpoint`, and each stream state that `runs` return as the
    /// newest. It returns `None` if the stored blocks do not lead to the checkpoint's certified header.
    fn replay_blocks(
        &self,
        checkpoint: &Checkpoint,
        runs: &RunSet,
        mut sum: RecordSum,
    ) -> io::Result<Option<RecordSum>> {
        let committee = self.get_committee();
        let (mut builder, start) =
            (BlockBuilder::new(committee.clone()), ScanStart::new_genesis(&committee));
        let segments = self.segments.without_cache();
        let mut has_outdated_stream = false;
        for block in
            BlockScan::new(segments, &committee, start, checkpoint.end_offset, Workers::default())
        {
            self.check_usable()?;
            let block = match block {
                Ok(block) => builder.import_block(Arc::new(block)).ok(),
                Err(ScanError::Corrupt(_)) => None,
                Err(ScanError::Io(error)) => return Err(error),
            };
            let Some(block) = block else { return Ok(None) };
            for (position, entry) in (block.get_first_position().0..).zip(&block.entries) {
                let (key, link_hash) = (entry.get_key(), entry.compute_link().get_link_hash());
                sum.add_record(&(key.client, key.request_id, link_hash, position));
            }
            let (ids, states): (Vec<_>, Vec<_>) = block.iter_stream_states().unzip();
            let stored = runs.find_streams(&self.run_directory.hasher, &ids, ReadMode::Blocking)?;
            for (id, state, stored) in itertools::izip!(ids, states, stored) {
                let stored_version = stored.map(|stored| stored.version);
                has_outdated_stream |= stored_version < Some(state.version);
                if stored_version == Some(state.version) {
                    sum.add_record(&(id, state));
                }
            }
        }
        let replayed = builder.get_chain_state().clone();
        if replayed.header != checkpoint.chain_state.header {
            return Ok(None);
        }
        // After a seal the builder enters the next set, which the checkpoint may precede.
        builder.set_head(checkpoint.chain_state.clone(), Frontier::default());
        match (replayed == *builder.get_chain_state(), has_outdated_stream) {
            (false, _) => Err(build_error("chain state")),
            (_, true) => Err(build_error("streams")),
            _ => Ok(Some(sum)),
        }
    }
}

fn build_error(name: &str) -> io::Error {
    new_damage_error(format!("the certified blocks contradict the stored {name}"))
}
