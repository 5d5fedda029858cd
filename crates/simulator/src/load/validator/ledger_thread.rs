//! The ledger's thread.

use std::time::Duration;

use kiravale_consensus::{BuildId, Event};
use kiravale_types::BlockDraft;

use super::{Process, Work};
use crate::load::processors::Thread;
use crate::load::{Environment, costs};

pub(in crate::load) struct LedgerThread {
    /// The height of the last stored block.
    pub(in crate::load) height: usize,
    /// The height after the queued work.
    queued_height: usize,
}

pub(in crate::load) enum LedgerWork {
    Build(BuildId, BlockDraft),
    /// Stores the built blocks up to this height.
    Commit(usize),
    /// Stores the downloaded blocks up to this height.
    Import(usize),
    Check,
}

impl LedgerThread {
    pub(super) fn new(height: usize) -> Self {
        Self { height, queued_height: height }
    }
}

impl Process {
    pub(super) fn push_ledger_work(&mut self, work: LedgerWork, env: &mut Environment) {
        let cost = match &work {
            LedgerWork::Build(_, draft) => {
                let counts = draft.batches.iter().map(|batch| batch.get_requests().len());
                costs::BUILD.compute_time(counts.sum(), 0)
            }
            LedgerWork::Commit(height) => self.queue_append(costs::COMMIT, *height, env),
            LedgerWork::Import(height) => self.queue_append(costs::IMPORT, *height, env),
            LedgerWork::Check => Duration::ZERO,
        };
        self.push_work(Thread::Ledger, cost, Work::Ledger(Box::new(work)), env);
    }

    pub(super) fn finish_ledger_work(&mut self, work: LedgerWork, env: &mut Environment) {
        match work {
            LedgerWork::Build(id, draft) => {
                self.push_event(Event::BlockBuilt(id, env.ledger.build_block(&draft)), env)
            }
            LedgerWork::Commit(height) => self.append_blocks(height, env),
            LedgerWork::Import(height) => {
                if height > self.ledger.height
                    && let (state, Some(head)) = env.ledger.get_head(height)
                {
                    self.append_blocks(height, env);
                    self.push_event(Event::CaughtUp(head, state), env);
                }
                self.poll_download(env);
            }
            LedgerWork::Check => {
                let (state, _) = env.ledger.get_head(self.ledger.height);
                let event = Event::LedgerChecked { height: state.header.height, head: state.head };
                self.push_event(event, env);
            }
        }
    }

    /// Queues the disk writes of the blocks up to `height`, and returns their processor time.
    fn queue_append(
        &mut self,
        cost: costs::Cost,
        height: usize,
        env: &mut Environment,
    ) -> Duration {
        let blocks = env.ledger.blocks.get(self.ledger.queued_height..height).unwrap_or_default();
        let request_count = blocks.iter().map(|block| block.requests.len()).sum();
        let byte_count = blocks.iter().map(|block| block.byte_count).sum();
        self.ledger.queued_height = self.ledger.queued_height.max(height);
        env.write_to_disk(self.id.validator, byte_count);
        cost.compute_time(request_count, byte_count)
    }

    fn append_blocks(&mut self, height: usize, env: &mut Environment) {
        while self.ledger.height < height {
            self.ledger.height += 1;
            let requests = env.ledger.blocks[self.ledger.height - 1].requests.clone();
            self.answer_committed(&requests, env);
        }
    }
}
