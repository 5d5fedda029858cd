//! A block together with its entries.

use kiravale_types::governance::GovernanceError;
use kiravale_types::merkle::Frontier;
use kiravale_types::stream::{StreamId, StreamState};
use kiravale_types::{
    Block, Digest, Entry, Header, Height, Position, Request, Timestamp, TradeIdError,
};

/// A block with the entries that it expands to (R1).
#[derive(Debug, Clone)]
pub struct LedgerBlock {
    /// The header and the inputs.
    pub block: Block,
    /// The hash of the header.
    pub hash: Digest,
    /// The recorded requests, in ledger order.
    pub entries: Vec<Request>,
    /// The requests of its batches that it does not record. The list is not stored, so it is empty
    /// unless this process built the block.
    pub skipped: Vec<SkippedRequest>,
    pub(crate) tree: TreeExtension,
}

/// A request that block building left out.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SkippedRequest {
    /// The request.
    pub request: Request,
    /// The first rule that excludes it, in the order of [`SkipReason`]'s variants.
    pub reason: SkipReason,
}

/// Why block building leaves a request out (R1).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SkipReason {
    /// The entry at this position, which may be in the same block, has its client and request id.
    Duplicate(Position),
    /// Its key may not submit its kind through a lane, or it is evidence that is invalid or not new.
    Unauthorized,
    /// Its `expires_at` is before the block's timestamp.
    Expired,
    /// Its trade id breaks the rule for a new record (G8).
    TradeId(TradeIdError),
    /// An update has `may_create`, which the block's protocol cannot encode (G8).
    EarlyMayCreate,
    /// No entry satisfies its `after`.
    AfterMissing,
    /// Its payload is encrypted for a retired key (G8).
    RetiredRecipient,
    /// It is a governance entry that is not valid at this position.
    Governance(GovernanceError),
    /// It is a governance entry beyond its signer's limit for one block.
    GovernanceLimit,
    /// Its member's quota is exhausted (R7).
    QuotaExhausted,
}

/// What a block adds to the Merkle tree.
#[derive(Debug, Clone)]
pub(crate) struct TreeExtension {
    /// The hashes of the subtrees that the block completes, by level.
    pub levels: Vec<Vec<Digest>>,
    /// The tree after the block.
    pub frontier: Frontier,
}

impl LedgerBlock {
    /// Returns the header.
    pub fn get_header(&self) -> &Header {
        &self.block.header
    }

    /// Returns the position of the first entry.
    pub fn get_first_position(&self) -> Position {
        Position(self.block.header.entry_count - self.entries.len() as u64)
    }

    /// Iterates over the entries with their positions.
    pub fn iter_entries(&self) -> impl Iterator<Item = Entry> {
        self.iter_entries_from(Position(0))
    }

    /// Iterates over the state after each update of a stream, in ledger order.
    pub fn iter_stream_states(&self) -> impl Iterator<Item = (StreamId, StreamState)> {
        let entries = (self.get_first_position().0..).zip(&self.entries);
        (entries.filter(|(_, entry)| entry.has_updates()))
            .flat_map(|(position, entry)| entry.iter_stream_states(Position(position)))
    }

    /// Iterates over the entries whose position is at least `start`.
    pub fn iter_entries_from(&self, start: Position) -> impl Iterator<Item = Entry> {
        let Header { height, timestamp, entry_count, .. } = self.block.header;
        let first = self.get_first_position().0;
        (start.0.max(first)..entry_count).map(move |position| {
            let request = self.entries[(position - first) as usize].clone();
            Entry { position: Position(position), height, timestamp, request }
        })
    }
}

impl TreeExtension {
    /// Appends the leaves of `entries` to `frontier`.
    pub fn compute(
        mut frontier: Frontier,
        height: Height,
        timestamp: Timestamp,
        entries: &[Request],
    ) -> Self {
        let levels = frontier.append_leaves(Entry::hash_leaves(height, timestamp, entries));
        Self { levels, frontier }
    }
}
