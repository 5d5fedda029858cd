//! The consensus core, with no I/O and no clock.
//!
//! A driver passes each [`Event`] to the core and performs the [`Action`]s that it returns. Rule
//! numbers such as O2 refer to `docs/protocol.md`.
//!
//! This crate is the policy: it decides when to ask for which vote. `kiravale-kernel` holds the
//! safety rules, and signs a vote only if they permit it.

#[cfg(feature = "fault-injection")]
pub mod adversary;
mod bft;
mod chain;
mod clock;
mod config;
mod dissemination;
mod evidence;
mod handover;
mod instance;
mod interface;
mod link;
mod message;
mod optimistic;
mod own_votes;
mod policy;
mod recent_cache;
mod record;
mod recovery;
mod reindexing;
mod route;
mod switch_policy;
mod tally;
mod validator;

#[cfg(feature = "fault-injection")]
pub use adversary::{Adversary, Behavior};
pub use bft::{get_leader_order, predict_leaders};
pub use config::{Config, Parameters};
pub use dissemination::Diagnostics;
pub use interface::{
    Action, Backlogs, BuildId, CheckRequest, Event, LinkRates, Now, Recipient, RecoveredState,
};
use kiravale_kernel::readiness;
pub use kiravale_kernel::{
    AbortHistory, Attestation, BftProposal, BlockReference, LogIdentity, Notarization,
    OptimisticProposal, SignedHistory, Skip, SkipCertificate, SyncTicket, TermLength, ValidatorKey,
};
pub use kiravale_types::status::{PeerStatus, Phase, RefusalReason, Status};
pub use link::LinkEvent;
pub use message::{
    Announcement, DamageReport, FetchItem, FlowReport, Heartbeat, Message, ReportedVote, VotePlan,
};
pub use record::{LogError, Record, StateRecord, create_replay_filter, decode_log};
pub use recovery::{
    ReconstructionError, has_completed_start, is_state_lost, reconstruct_log, verify_logged_message,
};
pub use route::{RelayHeader, Route};
pub use validator::{CoreMetrics, Validator};
