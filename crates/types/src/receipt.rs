//! Read receipts (T1): a server's signed statement of what it served, and their offline judgment.
//!
//! A receipt names entries by their *served leaves* ([`hash_served_entries`]), which cover every
//! served byte and equal the Merkle leaves for certified history. So an honest server signs hashes
//! that it already has, and a false receipt proves the fault without the entries, in a few KiB.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::limits::MAX_RECEIPT_BYTES;
use crate::stream::{StreamId, StreamOutcome};
use crate::{
    CertificateError, CertifiedHead, CommitCertificate, Committee, Digest, Entry, EntryKind,
    Envelope, Height, Position, PublicKey, Request, RequestId, RequestKey, SecretKey, Signable,
    Signature, Timestamp, merkle,
};

/// The first byte of the served leaf of an entry whose payload does not match its envelope.
const PAYLOAD_MISMATCH_PREFIX: u8 = 2;

/// The statement of one read response.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadReceipt {
    /// The header hash that the reader sent. The receipt is younger than that header.
    pub recent_head: Digest,
    /// The head that was served, or `None` at height 0.
    pub head: Option<Arc<CertifiedHead>>,
    /// What was served under `head`.
    pub content: ServedContent,
}

/// The part of a response that its head must prove.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum ServedContent {
    /// No entry.
    Head,
    /// Consecutive entries.
    Range(ServedRange),
    /// One entry.
    Entry(ServedEntry),
    /// The result of an index look-up.
    Search(ServedSearch),
}

/// Consecutive entries with their range proof.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServedRange {
    /// The position of the first entry.
    pub start: Position,
    /// The position after the last entry.
    pub end: Position,
    /// The hashes of the subtrees of `merkle::split_range(start, end)` over the served leaves.
    pub subtree_hashes: Vec<Digest>,
    /// The result of [`merkle::build_range_proof`].
    pub proof: Vec<Digest>,
}

/// One entry with its audit path.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServedEntry {
    /// The position of the entry.
    pub position: Position,
    /// Its served leaf.
    pub leaf: Digest,
    /// Its RFC 6962 audit path.
    pub merkle_path: Vec<Digest>,
}

/// The claim that `positions` holds every entry from `start` to `end` that matches `query`. No
/// proof supports it, but an [`OmittedEntry`] refutes it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServedSearch {
    /// What was looked up.
    pub query: SearchQuery,
    /// The first position searched.
    pub start: Position,
    /// The position after the last one searched.
    pub end: Position,
    /// The positions found, in increasing order.
    pub positions: Vec<Position>,
    /// The entries served with them, if the reader asked for entries.
    pub entries: Vec<ServedEntry>,
}

/// The key of an index look-up.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum SearchQuery {
    /// The request with this client and id.
    Request(RequestKey),
    /// The records with this `trade_id`.
    Trade(String),
    /// The entries that change the registry: those of kind `governance` and `set_change`.
    Governance,
    /// The record with this id, under any client key of a member (R2).
    MemberRequest {
        /// The name of the member.
        member: String,
        /// The id.
        request_id: RequestId,
    },
    /// The records that made a version of this stream.
    Stream(StreamId),
}

/// A receipt with its server's signature. It names the signer by key, so that it needs no
/// validator set and a read replica can sign one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedReceipt {
    /// The statement.
    pub body: ReadReceipt,
    /// The server's key.
    pub signer: PublicKey,
    /// The signature.
    pub signature: Signature,
}

/// A commit certificate without the payload, which could exceed the size limit of evidence.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct OmittedEntry {
    pub position: Position,
    pub height: Height,
    pub timestamp: Timestamp,
    pub envelope: Envelope,
    pub signature: Signature,
    /// Present, also in the binary form, exactly if `envelope` has stream updates.
    #[borsh(serialize_with = "serialize_outcome")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outcome: Option<StreamOutcome>,
    pub merkle_path: Vec<Digest>,
    pub head: Arc<CertifiedHead>,
}

/// The accusation that a receipt is false (T2).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FalseRead {
    /// The receipt.
    pub receipt: SignedReceipt,
    /// An entry that its search omits. Other faults need only the receipt.
    pub omitted: Option<Box<OmittedEntry>>,
}

/// The result of judging a receipt.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing shows a fault of the signer.
    Correct,
    /// No honest server signs the receipt.
    Faulty(ReadFault),
    /// The signature is invalid, so the receipt proves nothing.
    Unsigned,
    /// A head names this validator set, which may be later than those that the verifier knows.
    Undecided(Digest),
}

/// Why a receipt is false.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReadFault {
    #[error("the served head is not certified: {0}")]
    Head(CertificateError),
    #[error("the entries served for positions {} to {} are not certified history", .0.start, .0.end.saturating_sub(1))]
    Entries(Range<u64>),
    #[error("the search result omits the certified entry at position {0}")]
    Omission(Position),
}

/// Returns the served leaves of `entries`: for each its leaf hash or, if its payload does not
/// match its envelope, a hash of the leaf and of that payload.
pub fn hash_served_entries(entries: &[Entry]) -> Vec<Digest> {
    let payloads = entries.iter().map(|entry| [entry.request.get_payload()]);
    let payload_digests = Digest::hash_messages(payloads);
    let mut leaves = Entry::compute_leaf_hashes(entries);
    for ((leaf, entry), digest) in leaves.iter_mut().zip(entries).zip(payload_digests) {
        if !entry.request.matches_payload_digest(&digest) {
            *leaf = Digest::hash_parts(&[&[PAYLOAD_MISMATCH_PREFIX], &leaf.0, &digest.0]);
        }
    }
    leaves
}

impl Signable for ReadReceipt {
    const DOMAIN: &str = "kiravale/read-receipt/v1";
}

impl ReadReceipt {
    /// Signs the receipt. An honest server first calls [`ReadReceipt::verify_content`] (T3).
    pub fn sign(self, ledger_id: &Digest, key: &SecretKey) -> SignedReceipt {
        let signature = key.sign(&self.get_signing_message(ledger_id));
        SignedReceipt { body: self, signer: key.get_public_key(), signature }
    }

    /// Verifies the proofs against the head's root, in logarithmic time. It verifies no vote.
    pub fn verify_content(&self) -> Result<(), ReadFault> {
        let header = self.head.as_ref().map(|head| &head.header);
        let (entry_count, root) =
            header.map_or((0, &Digest::ZERO), |header| (header.entry_count, &header.tree_root));
        let mut cursor = merkle::PathCursor::new(entry_count, *root);
        let mut verify_entry = |entry: &ServedEntry| {
            let (index, path) = (entry.position.0, &entry.merkle_path);
            cursor
                .verify_path(entry.leaf, index, path)
                .then_some(())
                .ok_or(ReadFault::Entries(index..index.saturating_add(1)))
        };
        match &self.content {
            ServedContent::Head => Ok(()),
            ServedContent::Range(ServedRange { start, end, subtree_hashes, proof }) => {
                merkle::verify_subtrees(start.0..end.0, subtree_hashes, proof, entry_count, root)
                    .then_some(())
                    .ok_or(ReadFault::Entries(start.0..end.0))
            }
            ServedContent::Entry(entry) => verify_entry(entry),
            ServedContent::Search(search) => search.entries.iter().try_for_each(verify_entry),
        }
    }
}

impl ServedRange {
    /// Describes `entries`, served from `start` with `proof`, by hashing all of their bytes.
    pub fn hash_entries(start: Position, entries: &[Entry], proof: Vec<Digest>) -> Self {
        Self::hash_leaves(start, &hash_served_entries(entries), proof)
    }

    /// Like [`ServedRange::hash_entries`], from the served leaves.
    pub fn hash_leaves(start: Position, leaves: &[Digest], proof: Vec<Digest>) -> Self {
        let end = Position(start.0.saturating_add(leaves.len() as u64));
        let subtree_hashes = merkle::hash_subtrees(leaves, start.0);
        Self { start, end, subtree_hashes, proof }
    }

    /// Returns the roots of the trees of the entries before `start` and before `end`. Consecutive
    /// ranges belong to one history if these agree. The range must be verified.
    pub fn compute_prefix_roots(&self) -> [Digest; 2] {
        [self.start, self.end].map(|end| {
            merkle::Frontier::from_subtrees(self.start.0..end.0, &self.subtree_hashes, &self.proof)
                .compute_root()
        })
    }
}

impl ServedEntry {
    /// Describes `entry`, served with `merkle_path`, by hashing all of its bytes.
    pub fn hash_entry(entry: &Entry, merkle_path: Vec<Digest>) -> Self {
        let leaf = hash_served_entries(std::slice::from_ref(entry))[0];
        Self { position: entry.position, leaf, merkle_path }
    }
}

impl ServedSearch {
    /// Returns the claim that no entry before `end` matches `query`.
    pub fn new_empty(query: SearchQuery, end: Position) -> Self {
        Self { query, start: Position(0), end, positions: Vec::new(), entries: Vec::new() }
    }
}

impl SearchQuery {
    /// Returns whether a search must find `entry`, whatever its signer's member.
    pub fn matches(&self, entry: &Request) -> bool {
        self.matches_with_member(&entry.to_envelope(), entry.get_stream_outcome().as_ref(), None)
    }

    /// A look-up of a request finds its rejection, which is its outcome. No other search lists one.
    fn matches_with_member(
        &self,
        envelope: &Envelope,
        outcome: Option<&StreamOutcome>,
        signer_member: Option<&str>,
    ) -> bool {
        let Envelope { ledger_id, client, request_id, kind, trade_id, streams, .. } = envelope;
        match self {
            Self::Governance => matches!(kind, EntryKind::Governance | EntryKind::SetChange),
            _ if kind.is_system() => false,
            Self::Request(key) => key.client == *client && key.request_id == *request_id,
            Self::MemberRequest { member, request_id: expected } => {
                signer_member == Some(member) && expected == request_id
            }
            _ if matches!(outcome, Some(StreamOutcome::Rejected(_))) => false,
            Self::Trade(expected) => expected == trade_id,
            Self::Stream(id) => streams.iter().any(|it| it.compute_stream_id(ledger_id) == *id),
        }
    }
}

impl SignedReceipt {
    /// Returns whether `signer` signed the receipt for the ledger `ledger_id`. An oversized receipt
    /// counts as unsigned, so every false receipt that a reader takes fits the limit of evidence.
    pub fn verify_signature(&self, ledger_id: &Digest) -> bool {
        borsh::object_length(&self.body).is_ok_and(|length| length <= MAX_RECEIPT_BYTES)
            && self.signer.verify(&self.body.get_signing_message(ledger_id), &self.signature)
    }
}

impl From<&CommitCertificate> for OmittedEntry {
    fn from(CommitCertificate { entry, merkle_path, head, .. }: &CommitCertificate) -> Self {
        Self {
            position: entry.position,
            height: entry.height,
            timestamp: entry.timestamp,
            envelope: entry.request.to_envelope(),
            signature: entry.request.get_signature(),
            outcome: entry.request.get_stream_outcome(),
            merkle_path: merkle_path.clone(),
            head: head.clone(),
        }
    }
}

fn serialize_outcome(
    outcome: &Option<StreamOutcome>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    outcome.iter().try_for_each(|outcome| BorshSerialize::serialize(outcome, writer))
}

impl BorshDeserialize for OmittedEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (position, height, timestamp) = BorshDeserialize::deserialize_reader(reader)?;
        let (envelope, signature) = <(Envelope, _)>::deserialize_reader(reader)?;
        let outcome = (!envelope.streams.is_empty())
            .then(|| StreamOutcome::deserialize_reader(reader))
            .transpose()?;
        let (merkle_path, head) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { position, height, timestamp, envelope, signature, outcome, merkle_path, head })
    }
}

impl OmittedEntry {
    /// Returns whether `search` should list this entry and does not. It verifies no vote.
    fn is_omitted_from(&self, search: &ServedSearch, signer_member: Option<&str>) -> bool {
        let outcome = self.outcome.as_ref().map(encode).unwrap_or_default();
        let signed_envelope = [&self.envelope.to_bytes()[..], &self.signature.0, &outcome].concat();
        let leaf = Entry::hash_envelope(self.height, self.timestamp, &signed_envelope);
        let (path, header) = (&self.merkle_path, &self.head.header);
        (search.start..search.end).contains(&self.position)
            && !search.positions.contains(&self.position)
            && search.query.matches_with_member(
                &self.envelope,
                self.outcome.as_ref(),
                signer_member,
            )
            && merkle::verify_inclusion_proof(
                leaf,
                self.position.0,
                path,
                header.entry_count,
                &header.tree_root,
            )
    }
}

impl From<SignedReceipt> for FalseRead {
    fn from(receipt: SignedReceipt) -> Self {
        Self { receipt, omitted: None }
    }
}

impl FalseRead {
    /// Judges the receipt offline, with `committee` as the newest known validator set. The caller
    /// decides whether the signer is a validator, and whether the evidence is new.
    pub fn judge_receipt(&self, committee: &Committee) -> Verdict {
        self.judge_with_member(committee, None)
    }

    /// Like [`FalseRead::judge_receipt`], with the proven member of the signer of `omitted`.
    pub fn judge_with_member(&self, committee: &Committee, signer_member: Option<&str>) -> Verdict {
        let receipt = &self.receipt.body;
        if !self.receipt.verify_signature(committee.get_ledger_id()) {
            return Verdict::Unsigned;
        }
        if let Err(fault) = receipt.verify_content() {
            return Verdict::Faulty(fault);
        }
        match receipt.head.as_ref().map(|head| head.verify(committee)) {
            Some(Err(CertificateError::ValidatorSet(hash))) => return Verdict::Undecided(hash),
            Some(Err(error)) => return Verdict::Faulty(ReadFault::Head(error)),
            Some(Ok(())) | None => {}
        }
        match (&receipt.content, &self.omitted) {
            (ServedContent::Search(search), Some(omitted))
                if omitted.is_omitted_from(search, signer_member) =>
            {
                match omitted.head.verify(committee) {
                    Ok(()) => Verdict::Faulty(ReadFault::Omission(omitted.position)),
                    Err(CertificateError::ValidatorSet(hash)) => Verdict::Undecided(hash),
                    Err(_) => Verdict::Correct,
                }
            }
            _ => Verdict::Correct,
        }
    }
}

impl ReadFault {
    /// Returns the positions that the signer must serve correctly before a switch back (S2).
    pub fn get_positions(&self) -> Option<Range<u64>> {
        match self {
            Self::Head(_) => None,
            Self::Entries(positions) => Some(positions.clone()),
            Self::Omission(position) => Some(position.0..position.0 + 1),
        }
    }
}
