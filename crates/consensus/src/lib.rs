//! The consensus core, with no I/O and no clock.
//!
//! A driver passes each [`Event`] to the core and performs the [`Action`]s that it returns. Rule
//! numbers such as O2 refer to `docs/protocol.md`.

#[cfg(feature = "fault-injection")]
pub mod adversary;
mod config;
mod interface;
mod message;
mod record;
mod status;

#[cfg(feature = "fault-injection")]
pub use adversary::{Adversary, Behavior};
pub use config::{Config, Parameters};
pub use interface::{
    Action, BuildId, Event, Now, Recipient, RecoveredState, RefusalReason, SyncTicket,
};
pub use message::{
    AbortHistory, Announcement, BftProposal, FetchItem, Heartbeat, Message, OptimisticProposal,
    SignedHistory,
};
pub use record::{Record, StateRecord};
pub use status::{PeerStatus, Phase, Status};
