//! Consecutive entries with a read receipt (T1): the unit in which a range's entries travel.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_ledger::LedgerReader;
use kiravale_types::evidence::Evidence;
use kiravale_types::receipt::{
    FalseRead, ReadReceipt, ServedContent, ServedRange, SignedReceipt, Verdict,
};
use kiravale_types::{
    CertifiedHead, Committee, Digest, Entry, Height, Position, Request, SecretKey, Timestamp,
    ValidatorIndex,
};

use super::MAX_CHUNK_BYTES;

/// The certificate whose hash a request carries. It dates evidence (T2).
pub(super) type RecentHead = Option<Arc<CertifiedHead>>;

/// A chunk as it is sent.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct EncodedChunk {
    /// The height, the timestamp and the number of entries of each block.
    blocks: Vec<(Height, Timestamp, u32)>,
    /// The concatenated requests.
    requests: Bytes,
    receipt: Box<SignedReceipt>,
}

/// A chunk as it was received. Nothing in it is verified.
#[derive(Clone)]
pub(super) struct Chunk {
    pub source: ValidatorIndex,
    pub start: Position,
    /// There is at least one.
    pub requests: Vec<Request>,
    pub byte_count: u64,
    encoded_requests: Bytes,
    blocks: Vec<(Height, Timestamp, u32)>,
    receipt: Box<SignedReceipt>,
    recent_head: RecentHead,
}

/// The result of [`Chunk::judge_source`].
pub(super) enum ChunkVerdict {
    Certified,
    /// The receipt's head names an unknown validator set, as that of release 0.4.0 does after a change.
    Undecided,
    /// With evidence if the receipt proves its signer faulty.
    Wrong(Option<Box<Evidence>>),
}

/// Entries that [`LedgerReader::read_range`] has checked against the head's root (T3).
pub(super) struct ChunkContent {
    pub entries: Vec<Entry>,
    pub receipt: ReadReceipt,
}

pub(super) fn get_recent_hash(head: &RecentHead) -> Digest {
    head.as_ref().map_or(Digest::ZERO, |head| head.votes.body.digest)
}

impl ChunkContent {
    /// Reads at most `count` entries from `start`, and fails if there is none. A client whose newest set is
    /// `set_number` can verify no later head than that set's seal, so the receipt names that if it covers them.
    pub fn read(
        reader: &LedgerReader,
        start: Position,
        count: u64,
        (set_number, recent_head): (u64, Digest),
    ) -> io::Result<Self> {
        let committee = reader.get_committee();
        let next_set = committee.get_set_by_number(set_number.saturating_add(1));
        let seal = next_set.and_then(Committee::get_opening_seal).map(|seal| seal.head.clone());
        let seal = seal.filter(|head| start.0.saturating_add(count) <= head.header.entry_count);
        let head = seal.or(reader.get_head()).filter(|head| start.0 < head.header.entry_count);
        let head = head.ok_or(io::ErrorKind::UnexpectedEof)?;
        let range = reader.read_range(start, count, MAX_CHUNK_BYTES, &head.header)?;
        let end = Position(start.0 + range.entries.len() as u64);
        let (subtree_hashes, proof) = (range.subtree_hashes, range.proof);
        let content = ServedContent::Range(ServedRange { start, end, subtree_hashes, proof });
        let receipt = ReadReceipt { recent_head, head: Some(head), content };
        Ok(Self { entries: range.entries, receipt })
    }

    pub fn sign(self, ledger_id: &Digest, key: &SecretKey) -> EncodedChunk {
        let blocks = self.entries.chunk_by(|first, second| first.height == second.height);
        let blocks = blocks.map(|block| (block[0].height, block[0].timestamp, block.len() as u32));
        let requests: Vec<_> = self.entries.iter().map(|it| &it.request.as_bytes()[..]).collect();
        EncodedChunk {
            blocks: blocks.collect(),
            requests: requests.concat().into(),
            receipt: Box::new(self.receipt.sign(ledger_id, key)),
        }
    }

    /// Changes one entry, and makes the receipt state what is then served.
    #[cfg(feature = "fault-injection")]
    pub fn falsify_entry(mut self) -> Self {
        let index = rand::random_range(0..self.entries.len());
        let request = &mut self.entries[index].request;
        let mut bytes = request.as_bytes().to_vec();
        *bytes.last_mut().expect("a request has a signature") ^= 1;
        *request = Request::parse(bytes.into()).expect("the last byte is in no parsed field");
        if let ServedContent::Range(range) = &mut self.receipt.content {
            *range = ServedRange::hash_entries(range.start, &self.entries, range.proof.clone());
        }
        self
    }
}

impl EncodedChunk {
    /// Returns `None` unless the chunk has well-formed entries for a prefix of `positions`, within
    /// the limit, and echoes the hash of `recent_head`.
    pub fn decode(
        self,
        source: ValidatorIndex,
        positions: Range<Position>,
        recent_head: RecentHead,
    ) -> Option<Chunk> {
        let Self { blocks, requests: mut bytes, receipt } = self;
        let (byte_count, encoded_requests) = (bytes.len() as u64, bytes.clone());
        let count: u64 = blocks.iter().map(|&(_, _, count)| u64::from(count)).sum();
        if byte_count > MAX_CHUNK_BYTES
            || !(1..=positions.end.0 - positions.start.0).contains(&count)
            || receipt.body.recent_head != get_recent_hash(&recent_head)
        {
            return None;
        }
        let requests = (0..count).map(|_| Request::parse_prefix(&mut bytes).ok());
        let requests = requests.collect::<Option<_>>().filter(|_| bytes.is_empty())?;
        Some(Chunk {
            source,
            start: positions.start,
            requests,
            byte_count,
            encoded_requests,
            blocks,
            receipt,
            recent_head,
        })
    }
}

impl Chunk {
    pub fn get_end(&self) -> Position {
        Position(self.start.0 + self.requests.len() as u64)
    }

    /// Returns the head that the receipt names. [`Chunk::judge_source`] verifies it.
    pub fn get_head(&self) -> Option<&Arc<CertifiedHead>> {
        self.receipt.body.head.as_ref()
    }

    /// Returns the chunk with a receipt of `key`. [`Chunk::judge_source`] must have found it certified.
    pub fn sign_again(
        self,
        recent_head: Digest,
        ledger_id: &Digest,
        key: &SecretKey,
    ) -> EncodedChunk {
        let receipt = ReadReceipt { recent_head, ..self.receipt.body }.sign(ledger_id, key);
        EncodedChunk {
            blocks: self.blocks,
            requests: self.encoded_requests,
            receipt: Box::new(receipt),
        }
    }

    /// Hashes the entries and judges the receipt.
    pub fn judge_source(&self, committee: &Committee) -> ChunkVerdict {
        let stamps = self.blocks.iter().flat_map(|&(height, timestamp, count)| {
            std::iter::repeat_n((height, timestamp), count as usize)
        });
        let entries = (self.start.0..).map(Position).zip(stamps).zip(self.requests.iter().cloned());
        let entries: Vec<_> = entries
            .map(|((position, (height, timestamp)), request)| Entry {
                position,
                height,
                timestamp,
                request,
            })
            .collect();
        let accusation = FalseRead::from((*self.receipt).clone());
        let is_described = matches!(&self.receipt.body.content, ServedContent::Range(range)
            if *range == ServedRange::hash_entries(self.start, &entries, range.proof.clone()));
        match accusation.judge_receipt(committee) {
            Verdict::Correct if is_described => ChunkVerdict::Certified,
            Verdict::Faulty(_) => ChunkVerdict::Wrong(Some(Box::new(Evidence::from_false_read(
                committee,
                accusation,
                self.recent_head.clone(),
            )))),
            Verdict::Undecided(_) => ChunkVerdict::Undecided,
            _ => ChunkVerdict::Wrong(None),
        }
    }
}
