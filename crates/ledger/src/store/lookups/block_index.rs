//! The index that the builder of a [`crate::Ledger`] sees. It reads no file on the builder's thread.

use std::cell::{Cell, RefCell};
use std::io;
use std::sync::Arc;

use ahash::AHashMap;
use kiravale_types::stream::{StreamId, StreamState};
use kiravale_types::{Batch, Position, RequestId};

use super::pool::Priority;
use super::queries::Answers;
use crate::store::index::ReadMode;
use crate::store::shared::Shared;
use crate::{IdEntries, IdQuery, RequestIndex};

/// Serves one build. It answers from memory until a key needs a file, and then collects the results of
/// all `batches`. Keys that no batch states, such as that of the system entry, take a task each.
pub struct BlockIndex<'a> {
    shared: &'a Arc<Shared>,
    batches: &'a [Batch],
    answers: RefCell<Answers>,
    is_loaded: Cell<bool>,
    /// Those of the entries that its look-ups have returned.
    link_hashes: RefCell<AHashMap<Position, [u8; 8]>>,
}

impl<'a> BlockIndex<'a> {
    pub fn new(shared: &'a Arc<Shared>, batches: &'a [Batch]) -> Self {
        let (answers, is_loaded, link_hashes) = Default::default();
        Self { shared, batches, answers, is_loaded, link_hashes }
    }

    /// Returns the result of `look_up`, or `None` if that needs a file despite the results of the batches.
    fn look_up_in_memory<T>(
        &self,
        look_up: impl Fn(&Answers) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        loop {
            match look_up(&self.answers.borrow()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return result.map(Some),
            }
            // Checkpoints can outdate the results during a build, but only those of commits that precede it.
            let entry_count = self.answers.borrow().entry_count;
            if self.is_loaded.replace(true)
                && self.shared.state.read().has_entries_after(entry_count)
            {
                return Ok(None);
            }
            self.answers.replace(self.load_answers());
        }
    }

    fn load_answers(&self) -> Answers {
        let start_job = |batch| self.shared.start_batch_job(batch, Priority::Builder);
        let jobs = Vec::from_iter(self.batches.iter().filter_map(start_job));
        let entry_count = self.shared.state.read().get_entry_count();
        let mut answers = Answers { entry_count, ..Answers::default() };
        jobs.iter().for_each(|job| job.collect_results(&mut answers));
        answers
    }

    fn run_task<T: Send + 'static>(
        &self,
        task: impl FnOnce(&Shared, &Answers) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let shared = self.shared.clone();
        self.shared.lookups.pool.run_task(move || task(&shared, &Answers::default()))
    }
}

impl RequestIndex for BlockIndex<'_> {
    fn find_entries(&self, queries: &[IdQuery]) -> io::Result<Vec<IdEntries>> {
        let look_up = |it: &_| self.shared.find_id_records(queries, it, ReadMode::MemoryOnly);
        let records = match self.look_up_in_memory(look_up)? {
            Some(records) => records,
            None => {
                let queries = queries.to_vec();
                self.run_task(move |it, none| {
                    it.find_id_records(&queries, none, ReadMode::Blocking)
                })?
            }
        };
        let link_hashes =
            records.iter().flatten().map(|(key, position)| (*position, key.link_hash));
        self.link_hashes.borrow_mut().extend(link_hashes);
        self.shared.resolve_clients(records)
    }

    fn find_link_hash(&self, _: RequestId, position: Position) -> io::Result<[u8; 8]> {
        Ok(*self.link_hashes.borrow().get(&position).expect("a look-up returned `position`"))
    }

    fn find_stream(&self, &id: &StreamId) -> io::Result<Option<StreamState>> {
        let look_up = |it: &_| self.shared.find_streams(&[id], it, ReadMode::MemoryOnly);
        let states = match self.look_up_in_memory(look_up)? {
            Some(states) => states,
            None => {
                self.run_task(move |it, none| it.find_streams(&[id], none, ReadMode::Blocking))?
            }
        };
        Ok(states[0])
    }
}

#[cfg(test)]
mod tests {
    use kiravale_types::fixtures::TestConsortium;
    use kiravale_types::stream::StreamUpdate;
    use kiravale_types::{
        BatchHeader, BlockDraft, BlockInputs, Digest, Epoch, MemberId, Timestamp,
    };

    use super::*;
    use crate::{Ledger, LedgerOptions};

    /// The thread that appends can finish any number of checkpoints between two look-ups of one build.
    #[test]
    fn results_that_become_outdated_during_a_build_are_replaced() {
        let (directory, consortium) = (tempfile::tempdir().unwrap(), TestConsortium::new(4, 1));
        let options = LedgerOptions { checkpoint_interval_bytes: 1, ..LedgerOptions::default() };
        let mut ledger =
            Ledger::open(directory.path(), consortium.committee.clone(), options).unwrap();
        let (shared, ledger_id) = (ledger.shared.clone(), consortium.committee.get_ledger_id());
        let mut commit_update = |number, name: &str| {
            let content = TestConsortium::build_content(number, b"");
            let request =
                consortium.sign_updates(0, &content, &[StreamUpdate::new(name).with_may_create()]);
            let header = BatchHeader {
                owner: MemberId(0),
                incarnation: Default::default(),
                sequence: 0,
                parent: Digest::ZERO,
                clearance_head: Digest::ZERO,
            };
            let draft = BlockDraft {
                parent: ledger.get_chain_state().head,
                epoch: Epoch(0),
                timestamp: Timestamp(0),
                inputs: BlockInputs::default(),
                batches: vec![Batch::sign(
                    header,
                    &[request],
                    ledger_id,
                    &consortium.validator_keys[0],
                )],
                voted_hash: None,
            };
            let header = ledger.build(&draft).unwrap().unwrap().header;
            ledger.commit(&Arc::new(consortium.certify_header(header))).unwrap();
            ledger.appender.wait_for_checkpoint();
            draft.batches
        };
        let batches = commit_update(0, "a");
        let update = batches[0].get_requests()[0].iter_updates().next().unwrap();
        let (id, index) = (update.compute_stream_id(ledger_id), BlockIndex::new(&shared, &batches));
        for checkpoint_count in 1..4 {
            assert_eq!(index.find_stream(&id).unwrap().unwrap().version.0, checkpoint_count);
            commit_update((10 * checkpoint_count).into(), "a");
            for number in 1..checkpoint_count {
                commit_update((10 * checkpoint_count + number).into(), "b");
            }
        }
        assert_eq!(index.find_stream(&id).unwrap().unwrap().version.0, 4);
    }
}
