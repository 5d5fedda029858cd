//! The consensus core, with no I/O and no clock.
//!
//! A driver passes each [`Event`] to the core and performs the [`Action`]s that it returns. Rule
//! numbers such as O2 refer to `docs/protocol.md`.

#[cfg(feature = "fault-injection")]
pub mod adversary;
mod bft;
mod chain;
mod clock;
mod config;
mod environment;
mod evidence;
mod fetcher;
mod handover;
mod instance;
mod interface;
mod lane;
mod message;
mod optimistic;
mod peers;
mod readiness;
mod recent_cache;
mod record;
mod recovery;
mod route;
mod switch_policy;
mod tally;
mod validator;
mod voter;

#[cfg(feature = "fault-injection")]
pub use adversary::{Adversary, Behavior};
pub use bft::{TermLength, get_leader_order};
pub use config::{Config, Parameters};
pub use environment::Diagnostics;
pub use handover::{BlockReference, select_init_head};
pub use interface::{Action, BuildId, Event, Now, Recipient, RecoveredState, SyncTicket};
pub use kiravale_types::status::{PeerStatus, Phase, RefusalReason, Status};
pub use message::{
    AbortHistory, Announcement, BftProposal, DamageReport, FetchItem, Heartbeat, Message,
    OptimisticProposal, SignedHistory,
};
pub use record::{LogError, Record, StateRecord, decode_log};
pub use recovery::{ReconstructionError, is_state_lost, reconstruct_log};
pub use route::{Route, decode_lane_frame};
pub use validator::Validator;
