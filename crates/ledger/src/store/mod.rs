//! The ledger on disk (D2).
#![allow(unused_variables, missing_docs)]

use std::io;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::*;

use crate::{Disk, LedgerBlock};

/// Sizes. Production uses `LedgerOptions::default()`.
#[derive(Debug, Clone, Default)]
pub struct LedgerOptions {
    pub disk: Disk,
    pub segment_bytes: u64,
    pub certificate_interval_bytes: u64,
    pub checkpoint_interval_bytes: u64,
    pub cache_bytes: u64,
    pub filter_cache_bytes: u64,
}

/// The single writer. It owns the block builder. After an I/O error, drop it and open it again.
pub struct Ledger;
impl Ledger {
    /// Opens or creates the ledger in `directory` (`DIR/ledger`), recovered and synced.
    pub fn open(
        directory: &Path,
        genesis: &Genesis,
        committee: Arc<Committee>,
        options: LedgerOptions,
    ) -> io::Result<Self> {
        unimplemented!()
    }
    /// `None` at height 0.
    pub fn get_head(&self) -> Option<Arc<CertifiedHead>> {
        unimplemented!()
    }
    pub fn get_chain_state(&self) -> Arc<ChainState> {
        unimplemented!()
    }
    pub fn get_reader(&self) -> LedgerReader {
        unimplemented!()
    }
    pub fn get_syncer(&self) -> LedgerSyncer {
        unimplemented!()
    }
    /// `Action::Build`.
    pub fn build(&mut self, draft: &BlockDraft) -> io::Result<Option<Arc<ChainState>>> {
        unimplemented!()
    }
    /// `Action::Commit`, without fsync. Readers see the blocks when it returns. A head that was never built is `ErrorKind::NotFound` and changes nothing.
    pub fn commit(&mut self, head: &Arc<CertifiedHead>) -> io::Result<Vec<Arc<LedgerBlock>>> {
        unimplemented!()
    }
    /// Appends the blocks of `range` that are above the head (maybe none), without fsync.
    pub fn import(&mut self, range: VerifiedRange) -> Result<Vec<Arc<LedgerBlock>>, ImportError> {
        unimplemented!()
    }
}

#[derive(Clone)]
pub struct LedgerSyncer;
impl LedgerSyncer {
    /// Makes every commit and import that has returned durable. Any thread; does not block appends.
    pub fn sync(&self) -> io::Result<()> {
        unimplemented!()
    }
}

/// Consecutive entries with their `merkle::build_range_proof` under a head.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EntryRange {
    pub entries: Vec<Entry>,
    pub proof: Vec<Digest>,
}

/// Recent entries come from memory; older ones block on the disk. Every `head` must be one that this ledger has reached.
#[derive(Clone)]
pub struct LedgerReader;
impl LedgerReader {
    /// `None` at height 0.
    pub fn get_head(&self) -> Option<Arc<CertifiedHead>> {
        unimplemented!()
    }
    /// The length of the block stream, which is the same on every validator at one height.
    pub fn get_byte_count(&self) -> u64 {
        unimplemented!()
    }
    /// The entry and its proof under `head`; `None` if `head` does not cover `position`.
    pub fn read_certificate(
        &self,
        position: Position,
        head: &Arc<CertifiedHead>,
    ) -> io::Result<Option<CommitCertificate>> {
        unimplemented!()
    }
    /// At most `max_count` entries from `start`, of at most `max_bytes` request bytes, but at least one; empty (no proof) if `head` does not cover `start`.
    pub fn read_range(
        &self,
        start: Position,
        max_count: u64,
        max_bytes: u64,
        head: &Header,
    ) -> io::Result<EntryRange> {
        unimplemented!()
    }
    /// The position of `key` among the entries that `head` covers.
    pub fn find_request(&self, key: &RequestKey, head: &Header) -> io::Result<Option<Position>> {
        unimplemented!()
    }
    /// D5. Describes the blocks from the one that contains byte `start_offset` to the first stored certificate at or after `start_offset + byte_count` (or the head). `None` if the ledger ends at or before `start_offset`.
    /// To catch up, ask peers for (own get_byte_count() + i * N, N), i = 0, 1, ...; import in order (overlaps are skipped).
    pub fn export_range(
        &self,
        start_offset: u64,
        byte_count: u64,
    ) -> io::Result<Option<RangeHeader>> {
        unimplemented!()
    }
    /// Reads at most `max_bytes` (capped at `RangeHeader::MAX_CHUNK_BYTES`) of the block stream from `offset`.
    pub fn read_chunk(&self, offset: u64, max_bytes: u64) -> io::Result<Bytes> {
        unimplemented!()
    }
    /// S1. Slow: run it on its own thread.
    pub fn check_ledger(&self, is_full: bool) -> Result<CheckReport, ScanError> {
        unimplemented!()
    }
}

#[derive(Debug, Clone, Copy)]
pub struct CheckReport {
    pub height: Height,
    pub head: Digest,
    pub read_bytes: u64,
}

/// Sent to the peer, followed by bytes `start_offset..start_offset + byte_count` in chunks.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeHeader {
    pub start_offset: u64,
    pub byte_count: u64,
    pub first_position: Position,
    pub frontier_hashes: Vec<Digest>,
    pub heads: Vec<CertifiedHead>,
}
impl RangeHeader {
    pub const MAX_CHUNK_BYTES: u64 = 4 << 20;
    /// Refuse a header whose `byte_count` is larger.
    pub const MAX_RANGE_BYTES: u64 = 1 << 30;
}

pub struct VerifiedRange;
impl VerifiedRange {
    /// Needs no ledger, so any thread can run it. `bytes` is the concatenated chunks. An error is the peer's fault.
    pub fn verify(
        committee: &Committee,
        header: RangeHeader,
        bytes: Bytes,
    ) -> Result<Self, Corruption> {
        unimplemented!()
    }
    pub fn get_head(&self) -> &Arc<CertifiedHead> {
        unimplemented!()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// The range does not connect to the head: out of order, or the peer lied about its offset. Nothing changed.
    #[error(transparent)]
    Disconnected(#[from] crate::UnknownBlock),
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("block {height}, position {position}: {reason}")]
pub struct Corruption {
    pub height: Height,
    pub position: Position,
    pub reason: String,
}

#[derive(Debug, thiserror::Error)]
pub enum ScanError {
    #[error(transparent)]
    Corrupt(#[from] Corruption),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Offline, read-only: yields each verified block of a stopped validator's `DIR/ledger`, from height 1 to its certified head.
pub struct LedgerScanner;
impl LedgerScanner {
    pub fn open(directory: &Path, committee: Arc<Committee>) -> io::Result<Self> {
        unimplemented!()
    }
    /// The verified certificate of the last block; `None` for an empty ledger.
    pub fn get_head(&self) -> Option<&Arc<CertifiedHead>> {
        unimplemented!()
    }
}
impl Iterator for LedgerScanner {
    type Item = Result<LedgerBlock, ScanError>;
    fn next(&mut self) -> Option<Self::Item> {
        unimplemented!()
    }
}
