//! No vote or attestation leaves before its record and the data that it vouches for are durable (D1, C2).

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard};

use kiravale_consensus::{Record, StateRecord};
use kiravale_types::{Digest, Height, Vote, VoteKind};

use super::{BlockTree, Violation};
use crate::trace::{describe_batch, describe_vote, shorten};

/// What one vote log file states.
#[derive(Debug, Default, Clone)]
pub(crate) struct LogIndex(HashSet<Item>);

/// Every vote that one disk's log has ever held durably. Clones share the set.
#[derive(Debug, Default, Clone)]
pub(crate) struct SyncedVotes(Arc<Mutex<HashSet<Vote>>>);

/// The part of a node's disk that survives a power loss.
pub(crate) struct DurableState<'a> {
    pub(crate) log_files: &'a [LogIndex],
    pub(crate) synced_votes: &'a SyncedVotes,
    pub(crate) ledger_height: Height,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Item {
    Vote(Vote),
    Block(Digest),
    /// The digest covers the owner's member id and signature, and outlasts a shift of indexes.
    Batch(Digest),
}

impl LogIndex {
    pub(crate) fn insert_record(&mut self, record: &Record) {
        self.0.extend(match record {
            Record::Batch(batch) => Some(Item::Batch(batch.get_id().digest)),
            Record::State(StateRecord::Block(block)) => {
                Some(Item::Block(block.header.compute_hash()))
            }
            Record::State(StateRecord::Message(message)) => {
                message.get_vote().map(|vote| Item::Vote(vote.body))
            }
            Record::State(_) => None,
        });
    }
}

impl SyncedVotes {
    pub(crate) fn insert_records(&self, records: &[Record]) {
        self.lock_votes().extend(records.iter().filter_map(|record| match record {
            Record::State(StateRecord::Message(message)) => Some(message.get_vote()?.body),
            _ => None,
        }));
    }

    pub(crate) fn copy_votes(&self) -> Self {
        Self(Arc::new(Mutex::new(self.lock_votes().clone())))
    }

    fn lock_votes(&self) -> MutexGuard<'_, HashSet<Vote>> {
        self.0.lock().expect("no thread panics with the lock")
    }
}

impl DurableState<'_> {
    pub(super) fn check_vote(&self, vote: &Vote, tree: &BlockTree) -> Result<(), Violation> {
        // A vote that was logged but not sent before a crash can first appear in a certificate, after
        // a rotation has replaced its record by a higher mark.
        let has_higher_mark = |file: &LogIndex| {
            file.0.iter().any(|item| matches!(item, Item::Vote(later) if later.kind.get_mark_kind() == vote.kind.get_mark_kind() && later.get_slot() > vote.get_slot()))
        };
        if let Err(violation) =
            self.require_item(vote, Item::Vote(*vote), || "its record".to_owned())
            && !(self.synced_votes.lock_votes().contains(vote)
                && self.log_files.iter().any(has_higher_mark))
        {
            return Err(violation);
        }
        match vote.kind {
            VoteKind::Accept | VoteKind::Notarize => self.check_data(vote, tree),
            _ => Ok(()),
        }
    }

    /// Checks that the head of `vote`, its ancestors and all their batches are durable.
    pub(super) fn check_data(&self, vote: &Vote, tree: &BlockTree) -> Result<(), Violation> {
        let (mut hash, mut unsynced_blocks) = (vote.digest, Vec::new());
        while let block = tree.get_block(&hash)?
            && block.header.height > self.ledger_height
        {
            unsynced_blocks.push((std::mem::replace(&mut hash, block.header.parent), block));
        }
        // A vote that waited for its sync may name a block that the ledger has since ruled out.
        if !tree.is_committed(&hash) {
            return Ok(());
        }
        for (hash, block) in unsynced_blocks {
            self.require_item(vote, Item::Block(hash), || format!("block {}", shorten(&hash)))?;
            for id in &block.batches {
                self.require_item(vote, Item::Batch(id.digest), || describe_batch(id))?;
            }
        }
        Ok(())
    }

    fn require_item(
        &self,
        vote: &Vote,
        item: Item,
        describe: impl FnOnce() -> String,
    ) -> Result<(), Violation> {
        let is_durable = self.log_files.iter().any(|file| file.0.contains(&item));
        let violation = || Violation::NotDurable { vote: describe_vote(vote), item: describe() };
        is_durable.then_some(()).ok_or_else(violation)
    }
}
