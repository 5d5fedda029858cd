//! What a coalition of faulty validators does. No value depends on the validator count, so a
//! strategy that a search finds on a small cluster also runs on a large one.

use serde::{Deserialize, Serialize};
use strum::VariantArray;

use crate::load::Kind;

/// Each colluder runs the real core, and deviates from it by these settings and moves.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Strategy {
    /// The choice of the f colluders.
    pub members: Members,
    /// Added to their timestamps. Their heartbeats report the true time.
    pub clock_offset_ms: i64,
    /// Whether they propose as often and as far ahead as the protocol permits.
    pub fills_pipeline: bool,
    /// Whether they reset the streams of honest members' clients, instead of serving them.
    pub refuses_clients: bool,
    /// A rewrite of their proposals or votes.
    pub behavior: Option<kiravale_consensus::Behavior>,
    /// All of them apply.
    pub moves: Vec<Move>,
}

/// The colluders, as of time 0.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Members {
    /// Whether the sequencer, or the leader, is one of them.
    pub includes_leader: bool,
    /// The order from which the others are taken.
    pub order: MemberOrder,
    /// Where `adjacent` and `spread` start among the validators.
    pub start_percent: u8,
}

/// An order of all validators.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum MemberOrder {
    /// By index, and so by site.
    #[default]
    Adjacent,
    /// Every third index.
    Spread,
    /// The scheduled leaders of the next BFT terms (C8).
    NextLeaders,
}

/// One deviation, by some colluders, toward some honest validators, for some time.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Move {
    #[serde(default)]
    pub actors: Actors,
    #[serde(default)]
    pub targets: Targets,
    /// From the first request. A move with 0 is active from time 0, except for a chain.
    #[serde(default)]
    pub start_ms: u32,
    pub duration_ms: Option<u32>,
    pub effect: Effect,
}

/// The colluders that make a move.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, VariantArray)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Actors {
    #[default]
    All,
    /// Whichever leads at the time.
    Leader,
    /// All that do not lead at the time.
    Followers,
    Last,
    AllButLast,
}

/// A cyclic range of the honest validators, in order of index.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Targets {
    /// Its length.
    pub size: TargetSize,
    /// Its start.
    pub start_percent: u8,
    /// Added to the start for each further colluder, and for each repetition of a chain.
    pub step_percent: u8,
    /// Whether the start counts from the current leader, instead of from index 0.
    pub follows_leader: bool,
    /// Whether the targets are the honest validators outside the range.
    pub is_inverted: bool,
}

/// A number of honest validators, in terms of f.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, VariantArray)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum TargetSize {
    Zero,
    One,
    FaultLimit,
    WeakQuorum,
    AllButOne,
    #[default]
    All,
}

/// What a move does.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs)]
pub enum Effect {
    Withhold {
        kinds: Vec<Kind>,
    },
    Delay {
        kinds: Vec<Kind>,
        delay_ms: u32,
    },
    /// Sends at most one of each kind per interval, in order.
    Pace {
        kinds: Vec<Kind>,
        interval_ms: u32,
    },
    /// The actor's core gets what the targets send only after `delay_ms`, or never. A leader then
    /// proposes blocks without those batches.
    Ignore {
        kinds: Vec<Kind>,
        delay_ms: Option<u32>,
    },
    /// Sends `count` copies.
    Repeat {
        kinds: Vec<Kind>,
        count: u8,
    },
    Claim(Claim),
    Chain(Chain),
    Forge(Forgery),
}

/// A message that the actor signs beside those of its core.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Forgery {
    /// A header vote replaces each notarize vote (C1).
    HeaderVote,
    /// A nullify vote follows its first vote of each term, in which it still votes and proposes (C10).
    Resignation,
    /// Its blocks name an honest validator as the failed leader, which only attesters check (C8).
    FailedLeader,
}

/// A false statement in heartbeats.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Claim {
    /// Added to the round trip that the target measures.
    AddedRoundTripMs(i64),
    /// The actor's own round trips: to a quorum, to the verifiers, and to each validator.
    ReportedRoundTripMs(u32),
    AddedHeight(i64),
    NotVoting,
    GrantBytesS(u32),
    DemandBytesS(u32),
    RelayQuotaBytesS(u32),
    /// That it has none of the target's batches.
    NothingReceived,
    Unsubscribed,
    Behind,
    Stopping,
}

/// Batches that the actors sign for their lanes, beside those of their cores.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Chain {
    /// The batches of each repetition.
    pub length: u16,
    /// What each batch holds.
    pub padding: Padding,
    /// The number of repetitions.
    pub count: u16,
    /// The time between them.
    pub interval_ms: u32,
    /// How a repetition relates to the previous one.
    pub succession: Succession,
    /// Which of its batches the targets receive, and in which order.
    pub delivery: Delivery,
    /// Who is told that the batches are held.
    pub announcements: Audience,
    /// Whether the other colluders get the batches, and so announce, order and serve them.
    pub is_shared: bool,
    /// Whether each target is asked to forward them (F7).
    pub is_relayed: bool,
    /// The validators that it forwards them to.
    pub relay_recipients: Targets,
}

/// The content of a batch of a [`Chain`].
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Padding {
    /// No request.
    #[default]
    Empty,
    /// 64 requests without a payload.
    Signatures,
    /// As many requests without a payload as fit.
    MaxSignatures,
    /// Two requests that fill the batch.
    MaxBytes,
}

/// The incarnation of a repetition of a [`Chain`].
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Succession {
    /// That of the previous one, which it extends.
    #[default]
    Extension,
    /// A higher one than any so far.
    HigherFork,
    /// A lower one than that of any earlier chain.
    LowerFork,
}

/// The batches of a [`Chain`] that are sent.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, VariantArray)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Delivery {
    #[default]
    InOrder,
    FirstAtEnd,
    WithoutFirst,
    OnlyLast,
}

/// The recipients of the announcements of a [`Chain`].
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, VariantArray)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Audience {
    #[default]
    Targets,
    All,
    Nobody,
}
