//! One caller's sequence of submissions, and their outcomes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kiravale_consensus::{RefusalReason, Status};
use kiravale_flow::MAX_STREAM_REQUEST_COUNT;
pub(super) use kiravale_flow::RefusalCause;
use kiravale_types::governance::GovernanceError;
use kiravale_types::status::PeerStatus;
use kiravale_types::{
    CertifiedHead, CommitCertificate, Position, Request, RequestError, Role, ValidatorIndex,
};
use rand::seq::SliceRandom;
use tokio::sync::mpsc;

use super::Handlers;
use super::grpc::encode_refusal;

/// The most request bytes of one session without an outcome.
const MAX_SESSION_BYTES: usize = 16 << 20;
/// This many of the newest entries, 26 s at peak load, are expected in memory or in the page cache
/// and are read without a change of thread. The backlog of a mode switch and its duplicates must
/// not take the slower path (`journal/client-failover.md`).
const CACHED_ENTRY_COUNT: u64 = 1 << 20;
/// A hint names this many validators, drawn from the nearest ones.
const ALTERNATIVE_COUNT: usize = 3;
/// A peer that lags more than this is not named in a hint.
const MAX_ALTERNATIVE_LAG: Duration = Duration::from_secs(1);

/// Passes requests to the lane in the order of submission. Each gets exactly one outcome.
pub(super) struct Session {
    handlers: Arc<Handlers>,
    role: Role,
    /// `open_count` bounds this queue.
    sender: mpsc::UnboundedSender<Decided>,
    receiver: mpsc::UnboundedReceiver<Decided>,
    open_count: usize,
    open_bytes: usize,
}

/// The obligation to answer one submission. Dropping it sends [`RefusalCause::Overloaded`].
pub(super) struct Ticket {
    tag: u64,
    byte_count: usize,
    /// `None` once the decision is sent.
    sender: Option<mpsc::UnboundedSender<Decided>>,
}

/// A submission whose outcome is known but not built yet.
pub(super) struct Decided {
    pub tag: u64,
    byte_count: usize,
    decision: Decision,
}

/// What became of a submission. It is cheap to produce: it holds no proof and no hint.
pub(super) enum Decision {
    /// The ledger holds the key of `submitted`.
    Recorded {
        submitted: Request,
        position: Position,
        head: Arc<CertifiedHead>,
    },
    Refused(RefusalCause),
    Rejected(Rejection),
}

/// The answer to a submission.
pub(super) enum Outcome {
    /// The ledger holds the id of `submitted`, with the same content or with other content.
    Recorded {
        submitted: Request,
        certificate: CommitCertificate,
    },
    Refused {
        cause: RefusalCause,
        retry_after: Duration,
        alternatives: Vec<ValidatorIndex>,
    },
    Rejected(Rejection),
}

/// A reason that this validator never records a request.
#[derive(Debug, Clone, thiserror::Error)]
pub(super) enum Rejection {
    #[error(transparent)]
    Invalid(RequestError),
    #[error("the access token's key may only read")]
    UnauthorizedCaller,
    #[error("the request's key is not registered for its kind, or is revoked")]
    UnauthorizedAuthor,
    #[error(transparent)]
    Governance(GovernanceError),
    #[error("expires_at has passed")]
    Expired,
}

impl Session {
    pub fn new(handlers: Arc<Handlers>, role: Role) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self { handlers, role, sender, receiver, open_count: 0, open_bytes: 0 }
    }

    /// Returns whether the caller may submit before it takes another outcome.
    pub fn has_capacity(&self) -> bool {
        self.open_count < MAX_STREAM_REQUEST_COUNT && self.open_bytes < MAX_SESSION_BYTES
    }

    pub fn is_idle(&self) -> bool {
        self.open_count == 0
    }

    pub fn submit_request(&mut self, tag: u64, bytes: Bytes) {
        self.open_count += 1;
        self.open_bytes += bytes.len();
        let ticket = Ticket { tag, byte_count: bytes.len(), sender: Some(self.sender.clone()) };
        self.handlers.admit_request(self.role, bytes, ticket);
    }

    /// Waits for the next decision. It is cancel safe.
    pub async fn receive_decision(&mut self) -> Decided {
        let decided = self.receiver.recv().await.expect("the session holds a sender");
        self.open_count -= 1;
        self.open_bytes -= decided.byte_count;
        decided
    }

    pub async fn build_outcome(&self, decided: Decided) -> Outcome {
        match decided.decision {
            Decision::Recorded { submitted, position, head } => {
                let entry_count = self.handlers.context.core.get_status().entry_count;
                let newer_count =
                    entry_count.max(head.header.entry_count).saturating_sub(position.0);
                let is_cached = newer_count <= CACHED_ENTRY_COUNT;
                let read = self.handlers.read_certificate(position, head, is_cached);
                // Only the index vouches for `position`.
                let has_key = |it: &CommitCertificate| {
                    let registry = &self.handlers.context.ledger.get_chain_state().registry;
                    registry.is_same_request(&submitted.get_key(), &it.entry.request.get_key())
                };
                let Some(certificate) = read.await.ok().flatten().filter(has_key) else {
                    return self.build_refusal(RefusalCause::NotReady);
                };
                Outcome::Recorded { submitted, certificate }
            }
            Decision::Refused(cause) => self.build_refusal(cause),
            Decision::Rejected(rejection) => Outcome::Rejected(rejection),
        }
    }

    /// Draws the alternatives from the nearer half of the live peers, so that refused clients
    /// spread out without crossing the world.
    fn build_refusal(&self, cause: RefusalCause) -> Outcome {
        let context = &self.handlers.context;
        context.core.metrics.count_refusal(encode_refusal(cause));
        let status = context.core.get_status();
        let peers = context.committee.iter_validators().zip(&status.peers);
        let mut peers: Vec<_> = peers
            .filter(|&(index, _)| index != context.own_index)
            .filter(|(_, peer)| is_alternative(peer, cause))
            .map(|(index, peer)| (peer.round_trip.unwrap_or(Duration::MAX), index))
            .collect();
        if cause == RefusalCause::Overloaded && !has_spare_lanes(&status) {
            peers.clear();
        }
        peers.sort_unstable();
        peers.truncate((peers.len() / 2).max(ALTERNATIVE_COUNT));
        let (chosen, _) = peers.partial_shuffle(&mut rand::rng(), ALTERNATIVE_COUNT);
        let alternatives = chosen.iter().map(|&(_, index)| index).collect();
        Outcome::Refused { cause, retry_after: cause.get_retry_delay(), alternatives }
    }
}

/// Returns whether `peer` can take requests that this validator refuses for `cause`.
fn is_alternative(peer: &PeerStatus, cause: RefusalCause) -> bool {
    let has_capacity = !peer.is_busy || cause != RefusalCause::Overloaded;
    peer.is_alive && peer.lag <= MAX_ALTERNATIVE_LAG && has_capacity
}

/// If most lanes are busy the whole ledger is, and a change of validator only adds load.
pub(super) fn has_spare_lanes(status: &Status) -> bool {
    let live_peers = status.peers.iter().filter(|peer| peer.is_alive);
    let spare_peers = live_peers.clone().filter(|it| is_alternative(it, RefusalCause::Overloaded));
    2 * (1 + spare_peers.count()) >= live_peers.count()
}

impl Ticket {
    pub fn send_decision(mut self, decision: Decision) {
        self.send_once(decision);
    }

    /// A session that has ended needs no answer.
    fn send_once(&mut self, decision: Decision) {
        if let Some(sender) = self.sender.take() {
            let _ = sender.send(Decided { tag: self.tag, byte_count: self.byte_count, decision });
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.send_once(Decision::Refused(RefusalCause::Overloaded));
    }
}

pub(super) fn convert_refusal(reason: RefusalReason) -> RefusalCause {
    match reason {
        RefusalReason::NotReady => RefusalCause::NotReady,
        RefusalReason::NoQuorum => RefusalCause::NoQuorum,
        RefusalReason::WindowFull => RefusalCause::Overloaded,
    }
}
