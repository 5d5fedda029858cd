//! The control messages between validators. Batches travel apart from them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_kernel::{
    Attestation, BftProposal, LogIdentity, Notarization, OptimisticProposal, SignedHistory, Skip,
    SkipCertificate,
};
use kiravale_types::evidence::{Evidence, Statement};
use kiravale_types::{
    AbortCertificate, BatchId, BatchSummary, Block, CertifiedHead, Committee, Complaint, Digest,
    Epoch, Height, Incarnation, LedgerMatch, PositionRange, Request, Signed, Timestamp,
    ValidatorIndex, ValidatorSet, View, Vote, VoteCertificate, VoteKind,
};

use crate::dissemination::peers::SyncStage;
use crate::reindexing::IndexMap;

/// A control message, in the canonical encoding on the wire. Nothing in it is verified yet. The vote
/// log stores that encoding, so a new variant goes last.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Liveness, progress and round-trip measurement.
    Heartbeat(Heartbeat),
    /// Batches that the sender holds (L3) or has verified (L4).
    Announcements(Vec<Announcement>),
    /// A request for data that the receiver holds (L3).
    Fetch(Vec<FetchItem>),
    /// The answer to [`FetchItem::Block`].
    Block(Arc<Block>),
    /// The sender's committed head, for a peer that lags.
    Head(Arc<CertifiedHead>),
    /// The sender's own vote.
    Vote(Signed<Vote>),
    /// The votes of a quorum.
    Certificate(Arc<VoteCertificate>),
    /// O1.
    OptimisticProposal(OptimisticProposal),
    /// A1.
    Complaint(Signed<Complaint>),
    /// A2.
    Abort(Arc<AbortCertificate>),
    /// A3.
    AbortHistory(Arc<SignedHistory>),
    /// B1.
    BftProposal(Arc<BftProposal>),
    /// S2.
    Match(Signed<LedgerMatch>),
    /// D4: the sender's Rejoin entry, for the receiver's lane.
    Rejoin(Request),
    /// D3: asks for the receiver's head and for the last votes that it saw from the sender.
    RecoveryQuery {
        /// Fresh at each start.
        nonce: [u8; 16],
        /// The identity of the sender's vote log.
        log_identity: Signed<LogIdentity>,
    },
    /// D3.
    RecoveryAnswer {
        /// The nonce of the query.
        nonce: [u8; 16],
        /// The sender's committed head.
        head: Option<Arc<CertifiedHead>>,
        /// The receiver's highest known vote of each kind.
        votes: Vec<Signed<Vote>>,
        /// The first log identity that the receiver has sent under its key.
        log_identity: Option<Signed<LogIdentity>>,
        /// The sender's [`kiravale_types::ReadBarrier::last_vote`], whose block may have committed.
        barrier_vote: Option<((Epoch, u64), Digest)>,
    },
    /// T2: new evidence that has not committed.
    Evidence(Arc<Evidence>),
    /// T3.
    DamageReport(DamageReport),
    /// F7: the sender's unloaded round trip to each validator, in milliseconds.
    RoundTrips(Vec<u16>),
    /// B1: the sender's own statement.
    Skip(Signed<Skip>),
    /// B1.
    SkipCertificate(Arc<SkipCertificate>),
    /// O4.
    VotePlan(Arc<VotePlan>),
    /// T2: votes that the sender holds, and that lack the certified digest of their slot.
    VoteReport(Vec<ReportedVote>),
    /// T2: a vote that conflicts with one that the receiver has reported.
    ConflictingVote(Signed<Vote>),
    /// T2: a batch that the receiver has announced, and another one with its sequence number.
    ConflictingBatch(BatchId, Box<Statement<BatchSummary>>),
    /// C2: the sender's own.
    Attestation(Signed<Attestation>),
    /// C3: a notarization with header votes. Any other is a `Certificate`.
    Notarization(Arc<Notarization>),
}

/// T2: one vote of several validators, without their signatures.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportedVote {
    /// The statement.
    pub vote: Vote,
    /// The validators in whose name it has arrived.
    pub signers: ValidatorSet,
}

/// O4: the sequencer's routes for the votes on its next proposal.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VotePlan {
    /// The epoch of the block.
    pub epoch: Epoch,
    /// Its height.
    pub height: Height,
    /// By validator, the one that combines the votes and sends it the certificates.
    pub collectors: Vec<ValidatorIndex>,
    /// The validators that vote commit as soon as the block is prepared.
    pub commit_voters: ValidatorSet,
}

impl VotePlan {
    pub(crate) fn is_well_formed(&self, committee: &Committee) -> bool {
        self.collectors.len() == committee.get_size()
            && self.collectors.iter().all(|it| self.collectors.get(it.as_usize()) == Some(it))
    }

    pub(crate) fn list_collectors(&self) -> ValidatorSet {
        self.collectors.iter().copied().collect()
    }
}

/// The sender's statement that its stored ledger was damaged. It is repeated until the next seal.
#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DamageReport {
    /// Changes with each finding.
    pub serial: u64,
    /// The positions of the last findings.
    pub ranges: Vec<PositionRange>,
    /// Whether all of them are repaired.
    pub is_repaired: bool,
}

/// A periodic report to one peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The sender's epoch.
    pub epoch: Epoch,
    /// Its view, or 0 in optimistic mode.
    pub view: View,
    /// Its committed height.
    pub height: Height,
    /// The timestamp of that block.
    pub head_timestamp: Timestamp,
    /// D5: how long ago it committed the block above the receiver's last reported height.
    pub receiver_lag_ms: u32,
    /// D5: whether it has fallen behind, and has not reached the live path again.
    pub is_behind: bool,
    /// Whether it votes: it is neither starting nor rejoining.
    pub is_voting: bool,
    /// Whether it would propose a seal into optimistic mode as the leader (S3).
    pub can_seal: bool,
    /// O4: whether it has recently waited too long for a block's n accept votes.
    pub needs_all_votes: bool,
    /// F8: whether its next heartbeat to the receiver may wait for its next report of round trips.
    pub is_link_quiet: bool,
    /// A4: whether it is about to stop, and proposes no more.
    pub is_stopping: bool,
    /// Its rates.
    pub flow: FlowReport,
    /// The round trip within which it reaches f others. It ranks the sender as a verifier (L4).
    pub verifier_round_trip_us: u32,
    /// The round trip within which a quorum answers it (B7).
    pub quorum_round_trip_us: u32,
    /// How long its votes wait for its disk (A1, B7).
    pub sync_duration_ms: u32,
    /// How long they wait for the build of their block (B7).
    pub build_duration_ms: u32,
    /// The interval that its queueing delay calls for between blocks (F8).
    pub pacing_interval_ms: u8,
    /// C7: the share of its recent time in which it did not get a processor.
    pub lost_percent: u8,
    /// Its wall clock (R5).
    pub wall_clock: Timestamp,
    /// Its monotonic clock.
    pub sent_at_us: u64,
    /// The `sent_at_us` of the receiver's last heartbeat, plus the time since that arrived.
    pub echo_us: Option<u64>,
}

impl Heartbeat {
    pub(crate) fn get_stage(&self) -> SyncStage {
        match (self.is_behind, self.flow.is_subscribed) {
            (false, _) => SyncStage::Live,
            (true, true) => SyncStage::Subscribed,
            (true, false) => SyncStage::Downloading,
        }
    }

    /// D5: returns whether the sender downloads and cannot vote. It then detects no failure, and
    /// leaves the bandwidth of frequent heartbeats to its download.
    pub(crate) fn is_download_only(&self) -> bool {
        self.flow.is_downloading && (!self.is_voting || self.get_stage() == SyncStage::Downloading)
    }

    pub(crate) fn reindex(&mut self, indexes: &IndexMap) {
        self.flow.refused_lanes = indexes.map_set(self.flow.refused_lanes);
        self.flow.fetched_lanes = indexes.map_set(self.flow.fetched_lanes);
    }
}

/// The part of a heartbeat that controls the lanes' rates (F3) and routes (F7).
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FlowReport {
    /// The rate that the sender's lane would use.
    pub demand_bytes_s: u32,
    /// The rate that the sender grants to each lane.
    pub grant_bytes_s: u32,
    /// The rate at which the sender forwards copies of the receiver's batches.
    pub relay_quota_bytes_s: u32,
    /// What the sender's queues add to a batch that it forwards.
    pub relay_delay_ms: u16,
    /// The owners whose batches no relay may forward to the sender.
    pub refused_lanes: ValidatorSet,
    /// The owners whose batches the sender has recently fetched, and whose holders it needs to know (L3).
    pub fetched_lanes: ValidatorSet,
    /// The incarnation and sequence number up to which the sender has the receiver's lane.
    pub received_slot: Option<(Incarnation, u64)>,
    /// How many of the last of those batches wait for their validity, or behind older work (F3).
    pub unprocessed_count: u16,
    /// Whether the sender's lane has for seconds been far busier than the average one (L4).
    pub is_lane_dominant: bool,
    /// Whether the sender uses others' verifications instead of verifying every batch (L4).
    pub needs_statements: bool,
    /// False while the sender is so far behind that it has no use for new batches (F4).
    pub is_subscribed: bool,
    /// Whether it downloads blocks, and so has little use for repeated certificates (D5).
    pub is_downloading: bool,
}

/// The statement that the sender holds a batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The batch.
    pub id: BatchId,
    /// Whether the sender itself verified the batch and found it valid.
    pub is_verified: bool,
}

/// Data that can be fetched from a peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum FetchItem {
    /// An announced batch.
    Batch(BatchId),
    /// A batch that a proposal needs, followed by this many of its ancestors (F6).
    Chain(BatchId, u8),
    /// The block with this header hash.
    Block(Digest),
    /// The proposal that an accept or notarize vote supports. A header vote is named as the latter.
    Proposal(Vote),
    /// The abort history with this signer and digest.
    AbortHistory(ValidatorIndex, Digest),
    /// The certificates that ended a view.
    ViewCertificates(Epoch, View),
    /// The committed head, if it is at least this high (O4).
    Head(Height),
}

impl Message {
    /// Upper bound of an encoded message that an honest validator sends.
    pub const MAX_BYTES: usize = 512 << 10;

    /// Computes the bytes that the message occupies, roughly.
    pub(crate) fn compute_size(&self) -> usize {
        size_of::<Self>() + borsh::object_length(self).unwrap_or(Self::MAX_BYTES)
    }

    /// Returns the vote that the message is or carries.
    pub fn get_vote(&self) -> Option<&Signed<Vote>> {
        match self {
            Self::Vote(vote) => Some(vote),
            Self::OptimisticProposal(proposal) => Some(&proposal.vote),
            Self::BftProposal(proposal) => Some(&proposal.vote),
            Self::AbortHistory(history) => Some(&history.vote),
            _ => None,
        }
    }

    /// Returns the certified statement if the message is a certificate of votes. That of every
    /// notarization has the kind `Notarize`.
    pub fn get_certified_vote(&self) -> Option<Vote> {
        match self {
            Self::Certificate(certificate) => Some(certificate.body),
            Self::Notarization(it) => Some(it.attestations.body.to_vote(VoteKind::Notarize)),
            _ => None,
        }
    }

    /// Returns whether only a protocol with header votes has such a message.
    pub(crate) fn needs_header_votes(&self) -> bool {
        match self {
            Self::Attestation(_) | Self::Notarization(_) => true,
            Self::Vote(vote) | Self::ConflictingVote(vote) => vote.body.kind == VoteKind::Header,
            Self::Certificate(certificate) => certificate.body.kind == VoteKind::Header,
            Self::Evidence(evidence) => evidence.has_header_vote(),
            _ => false,
        }
    }

    /// Returns the vote of `signer` that the message is, carries or certifies.
    pub fn find_signed_vote(&self, signer: ValidatorIndex) -> Option<Signed<Vote>> {
        match self {
            Self::Certificate(certificate) => certificate.get_signed(signer),
            Self::Notarization(it) => it.list_votes().iter().find_map(|it| it.get_signed(signer)),
            _ => self.get_vote().copied().filter(|vote| vote.signer == signer),
        }
    }

    /// Returns the epoch whose instance handles the message, or `None` if no instance does.
    pub fn get_epoch(&self) -> Option<Epoch> {
        match self {
            Self::AbortHistory(history) => Some(history.vote.body.epoch.next()),
            Self::Certificate(certificate) => Some(certificate.body.epoch),
            Self::Attestation(attestation) => Some(attestation.body.epoch),
            Self::Notarization(notarization) => Some(notarization.attestations.body.epoch),
            Self::Complaint(complaint) => Some(complaint.body.epoch),
            Self::Abort(abort) => Some(abort.get_epoch()),
            Self::Skip(statement) => Some(statement.body.epoch),
            Self::SkipCertificate(certificate) => Some(certificate.skip.epoch),
            Self::VotePlan(plan) => Some(plan.epoch),
            Self::Match(statement) => Some(statement.body.epoch),
            _ => self.get_vote().map(|vote| vote.body.epoch),
        }
    }
}
