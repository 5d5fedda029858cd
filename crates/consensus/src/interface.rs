//! The events and actions that connect the core to its driver.

use std::sync::Arc;
use std::time::Duration;

use kiravale_types::evidence::Evidence;
use kiravale_types::{
    Batch, BatchId, BlockDraft, CertifiedHead, ChainState, Digest, Height, PositionRange,
    PublicKey, Request, Timestamp, ValidatorIndex,
};

use crate::{LinkEvent, Message, Record, RefusalReason, RelayHeader, Route, SyncTicket};

/// The driver's clocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. It never decreases, and every timeout uses it (R5).
    pub monotonic: Duration,
    /// The wall clock, used only for timestamps.
    pub wall: Timestamp,
}

/// What a validator found on its disk.
#[derive(Debug, Clone)]
pub struct RecoveredState {
    /// The state after the ledger's last block.
    pub chain_state: Arc<ChainState>,
    /// That block's certificate, or `None` at height 0.
    pub head: Option<Arc<CertifiedHead>>,
    /// The vote log's records in order, all synced, or `None` if the log is missing or corrupt (D4).
    pub records: Option<Vec<Record>>,
}

/// An input to the core. Indexes are those of its current validator set.
#[derive(Debug, Clone)]
pub enum Event {
    /// Input from the link that this key has authenticated. The key may be of any validator set (G5).
    Link(PublicKey, LinkEvent),
    /// The process is about to end. It should wait for [`crate::Validator::is_ready_to_stop`] (A4).
    StopRequested,
    /// A control message arrived on the authenticated link from a peer.
    Message(ValidatorIndex, Message),
    /// A batch arrived on the authenticated link from its owner, or from a holder that was asked.
    Batch(ValidatorIndex, Batch),
    /// A batch arrived from its owner, which asks for copies, or as such a copy from a relay (F7).
    RelayedBatch(ValidatorIndex, Batch, RelayHeader),
    /// The peer closed its control connection.
    PeerDisconnected(ValidatorIndex),
    /// The peer has just sent messages that its link has not delivered yet.
    MessagesDelayed(ValidatorIndex),
    /// The state of the driver's queues (F3). It holds until the next report.
    Backlog(Backlogs),
    /// The bytes per second that this validator's clients would send, their backlog included (F3).
    /// It holds until the next report.
    Demand(u64),
    /// Messages to the peer may have been lost, and new ones can be delivered.
    PeerConnected(ValidatorIndex),
    /// Requests for this validator's lane. The driver has verified each with `Request::verify`.
    Requests(Vec<Request>),
    /// A client needs a certified head with a current timestamp (R3). The core limits the rate.
    FreshHeadRequested,
    /// Asks for an [`Action::RotateLog`] also at a seal. The log's directory must name the next set (D6).
    SealedLogRotationRequested,
    /// The result of [`Action::VerifyBatch`].
    BatchVerified {
        /// The batch.
        id: BatchId,
        /// Its result from `Batch::verify_each`.
        is_valid: bool,
    },
    /// The result of [`Action::Build`]: the state after the block, or `None` if its parent is
    /// unknown or `ChainState::apply_block` refuses it.
    BlockBuilt(BuildId, Option<Arc<ChainState>>),
    /// Every record up to the [`Action::Sync`] with this ticket is durable. A later ticket stands
    /// for the earlier ones.
    Synced(SyncTicket),
    /// Catch-up durably advanced the ledger to this head. The driver reports it in order with the
    /// results of [`Action::Build`].
    CaughtUp(Arc<CertifiedHead>, Arc<ChainState>),
    /// Catch-up has received entries that it never had before. They are not verified yet.
    DownloadAdvanced,
    /// The result of [`Action::CheckLedger`]: the stored ledger up to this block is intact.
    LedgerChecked {
        /// The height of the block.
        height: Height,
        /// Its header hash.
        head: Digest,
    },
    /// The other result of [`Action::CheckLedger`]. The core asks again later.
    LedgerCheckFailed,
    /// The stored entries at these positions are damaged (T3).
    DamageFound(PositionRange),
    /// All reported damage is repaired.
    DamageRepaired,
    /// A client or this validator's own reads found evidence (T2). The core verifies it.
    Evidence(Arc<Evidence>),
    /// The same, if it names a validator set that this validator may have missed.
    UndecidedEvidence(Arc<Evidence>),
    /// A challenge of a peer has ended (T4).
    ChallengeFinished {
        /// The peer's key. A challenge can outlast the validator set.
        peer: PublicKey,
        /// The positions that it served, or failed to serve.
        range: PositionRange,
        /// False after wrong bytes or repeated refusal.
        is_passed: bool,
    },
}

/// An output of the core. The driver performs the log actions in order, and the ledger actions
/// (`Build`, `Commit`, `DiscardBlocks`, `RotateLog`, `CheckLedger`) in order.
#[derive(Debug, Clone)]
pub enum Action {
    /// Send a control message. It may be lost.
    Send(Recipient, Message),
    /// Send a batch. It may be lost. Batches that are due sooner may delay it by the duration, its
    /// slack (F7).
    SendBatch(Recipient, Batch, Route, Duration),
    /// Append a record to the vote log.
    Log(Record),
    /// Make the appended records durable, then report [`Event::Synced`]. After a failed write or
    /// sync the driver never reports it again (D1).
    Sync(SyncTicket),
    /// Atomically start a new vote log file with these records; this also creates a lost log. The
    /// older files may be deleted once every earlier [`Action::Commit`] is durable in the ledger.
    RotateLog(Vec<Record>),
    /// Verify a batch's signatures, then report [`Event::BatchVerified`].
    VerifyBatch {
        /// The batch.
        batch: Batch,
        /// Whether a proposal or a vote waits for the result.
        is_urgent: bool,
    },
    /// Build a block without committing it, then report [`Event::BlockBuilt`].
    Build(BuildId, BlockDraft),
    /// Append the built blocks up to this head to the ledger, unless it already has them. Built
    /// blocks that do not descend from the head are discarded.
    Commit(Arc<CertifiedHead>),
    /// Forget these uncommitted blocks, if they are built.
    DiscardBlocks(Vec<Digest>),
    /// These requests were not admitted to the lane (L5).
    Refuse(Vec<Request>, RefusalReason),
    /// Download certified blocks (D5) and report [`Event::CaughtUp`]. The core repeats this action
    /// while it is behind.
    CatchUp {
        /// A height that is known to be committed.
        target_height: Height,
        /// Whether the batches of later blocks are stored, so that their download would be a duplicate.
        is_target_final: bool,
        /// Peers that claim to be ahead, nearest first.
        sources: Vec<ValidatorIndex>,
    },
    /// Re-read the stored ledger (S1), then report [`Event::LedgerChecked`] or
    /// [`Event::LedgerCheckFailed`].
    CheckLedger(CheckRequest),
}

/// The argument of [`Action::CheckLedger`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CheckRequest {
    /// Every stored byte must have been read since the first request with this number. A later request
    /// with the same number extends that read to the new blocks.
    pub reread_number: u64,
}

/// The destination of a message. It is never the sender.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Recipient {
    /// Every other validator.
    All,
    /// One peer.
    One(ValidatorIndex),
}

/// Matches [`Event::BlockBuilt`] to [`Action::Build`]. The core counts up from 0.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BuildId(pub u64);

/// How long the oldest work has waited for each resource.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Backlogs {
    /// Input that waits for a thread.
    pub processor: Duration,
    /// Batches that wait for the link.
    pub uplink: Duration,
    /// The rates at which the link drains its queues, if the driver measures them.
    pub link_rates: Option<LinkRates>,
}

/// The estimated rates of a validator's link, in bytes per second with packet headers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct LinkRates {
    pub uplink: u64,
    pub downlink: u64,
    /// The part of `uplink` that the replies to clients use.
    pub replies: u64,
}
